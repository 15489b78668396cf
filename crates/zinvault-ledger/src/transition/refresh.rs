//! Which volume each operator refreshes. One without a job draws its tickets from the founding file.

use super::Transition;
use crate::deal::VolumePrefix;
use crate::ids::OperatorId;
use crate::operator::{Operator, RefreshJob};
use crate::random::RandomStream;
use crate::volume::Volume;

/// Returns whether `prefix` has chunks, and the operator is a holder whose recorded copy covers them.
fn has_sealed(volume: &Volume, operator_id: &OperatorId, prefix: &VolumePrefix) -> bool {
    let replica = volume.find_replica(operator_id).filter(|replica| replica.is_holder());
    replica.is_some_and(|holder| (1..=holder.version.sealed_chunk_count).contains(&prefix.chunk_count))
}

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
                self.get_operator_mut(&operator_id).refresh = job;
            }
        }
    }

    fn needs_refresh_job(&self, operator: &Operator) -> bool {
        // Every change that gives an operator a volume to refresh has an outcome.
        let Some(job) = operator.refresh else { return self.is_version1() || !self.outcomes.is_empty() };
        let is_held = |volume: &Volume| match self.is_version1() {
            true => volume.holder_ids().contains(&operator.id),
            false => !volume.is_founding() && has_sealed(volume, &operator.id, &job.prefix),
        };
        job.is_finished(&self.state) || !self.state.get_volume(job.volume_id).is_some_and(is_held)
    }

    /// Lists the saved prefixes of the operator's client volumes: the closed ones, or else the open ones.
    fn list_refresh_choices(&self, operator_id: &OperatorId) -> Vec<(&Volume, VolumePrefix)> {
        let (open, closed): (Vec<_>, Vec<_>) = (self.state.list_operator_volumes(operator_id))
            .filter(|volume| !volume.is_founding() && !volume.is_shard())
            .filter(|volume| has_sealed(volume, operator_id, &volume.saved_prefix))
            .map(|volume| (volume, volume.saved_prefix))
            .partition(|(volume, _)| volume.is_open());
        if closed.is_empty() { open } else { closed }
    }

    fn choose_refresh_job(&self, operator: &Operator) -> Option<RefreshJob> {
        let choices = match self.is_version1() {
            true => self.list_version1_refresh_choices(&operator.id),
            false => self.list_refresh_choices(&operator.id),
        };
        let seed = (self.state.network_id(), operator.registration_index, self.height());
        let mut random = RandomStream::new("refresh", &seed);
        let (volume, prefix) = random.draw_item(&choices)?;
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
