//! Which volume each operator refreshes. One without a job draws its tickets from the founding file.

use super::Transition;
use crate::ids::OperatorId;
use crate::operator::{Operator, RefreshJob};
use crate::random::RandomStream;
use crate::state::AssignedCopy;
use crate::volume::Volume;

impl Transition<'_> {
    pub(crate) fn update_refresh_jobs(&mut self) {
        let mut operator_ids = match self.state.rules().bounds_block_work && self.height() > 0 {
            true => self.state.list_refresh_candidate_ids(self.parent),
            false => self.state.list_operators().map(|operator| operator.id).collect(),
        };
        operator_ids.retain(|operator_id| self.needs_refresh_job(self.get_operator(operator_id)));
        for operator_id in operator_ids {
            let job = self.choose_refresh_job(self.get_operator(&operator_id));
            if job != self.get_operator(&operator_id).refresh {
                self.state.schedule_refresh_job(operator_id, job);
            }
        }
    }

    fn needs_refresh_job(&self, operator: &Operator) -> bool {
        // Every change that gives an operator a volume to refresh has an outcome.
        let Some(job) = operator.refresh else { return self.is_version1() || !self.outcomes.is_empty() };
        let is_held = |volume: &Volume| match self.is_version1() {
            true => volume.holder_ids().contains(&operator.id),
            false => {
                !volume.is_founding()
                    && volume.find_replica(&operator.id).is_some_and(|it| it.holds_prefix(&job.prefix))
            }
        };
        job.is_finished(&self.state) || !self.state.get_volume(job.volume_id).is_some_and(is_held)
    }

    /// Lists the operator's client volumes that it can refresh: the closed ones, or else the open ones.
    fn list_refresh_choices(&self, operator_id: &OperatorId) -> Vec<AssignedCopy> {
        let copies = self.state.list_operator_copies(operator_id).filter(|copy| copy.is_refreshable);
        let (open, closed): (Vec<_>, Vec<_>) = copies.partition(|copy| copy.is_open);
        if closed.is_empty() { open } else { closed }
    }

    fn choose_refresh_job(&self, operator: &Operator) -> Option<RefreshJob> {
        let seed = (self.state.network_id(), operator.registration_index, self.height());
        let mut random = RandomStream::new("refresh", &seed);
        let (volume, prefix) = if self.is_version1() {
            random.draw_item(&self.list_version1_refresh_choices(&operator.id))?
        } else {
            let volume =
                self.state.get_volume(random.draw_item(&self.list_refresh_choices(&operator.id))?.volume_id)?;
            (volume, volume.saved_prefix)
        };
        let min_ticks = self.parameters.to_ticks(self.parameters.refresh_min_ms);
        // The random part keeps jobs that start together from ending together.
        let tick_count = (prefix.chunk_count.div_ceil(self.parameters.refresh_window_chunks)).max(min_ticks)
            + random.draw_below(min_ticks / 4);
        Some(RefreshJob {
            volume_id: volume.id,
            prefix,
            start_height: self.height(),
            end_tick: self.state.tick() + tick_count,
            start_offset: self.state.globals.clock.refresh_offsets.start,
        })
    }
}
