//! Fixes the tickets for a block's child one block in advance.
//!
//! A producer that colludes with its witness knows the next challenge while it chooses its records and its timestamp.
//! If those changed anybody's tickets or their count, it would get several draws. See `journal/decisions/grinding.md`.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::deal::VolumePrefix;
use crate::ids::{OperatorId, REPLICA_COUNT, VolumeId};
use crate::operator::RefreshJob;
use crate::state::State;
use crate::volume::Volume;

/// The deals that one block has added to one volume.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct TicketAppend {
    pub volume_id: VolumeId,
    holder_ids: [OperatorId; REPLICA_COUNT],
    pub first_chunk: u64,
    pub prefix: VolumePrefix,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct TicketSchedule {
    /// The deals of the tip's parent, which yield the upload tickets for the tip's child.
    parent_appends: Arc<Vec<TicketAppend>>,
    tip_appends: Arc<Vec<TicketAppend>>,
    /// The refresh jobs that the tip has chosen. They start with its child.
    next_jobs: Arc<Vec<(OperatorId, Option<RefreshJob>)>>,
}

impl State {
    /// Returns the deals that the tip has added to `volume`. Founding copies yield tickets as refresh work only.
    fn find_tip_append(&self, volume: &Volume) -> Option<TicketAppend> {
        let append = volume.appends.iter().find(|append| append.height == self.height() && append.height > 0)?;
        let (volume_id, holder_ids) = (volume.id, volume.holder_ids());
        Some(TicketAppend { volume_id, holder_ids, first_chunk: append.first_chunk, prefix: volume.prefix })
    }

    /// Lists the deals whose first sealing gives the operator tickets for the tip's child, by volume id.
    pub(crate) fn list_ticket_appends(&self, operator_id: &OperatorId) -> Vec<TicketAppend> {
        let mut appends = match self.rules().derives_challenge_from_ticket {
            true => self.globals.ticket_schedule.parent_appends.to_vec(),
            false => self.list_unsealed_volumes(operator_id).filter_map(|it| self.find_tip_append(it)).collect(),
        };
        appends.retain(|append| append.holder_ids.contains(operator_id));
        appends
    }

    /// Records the tip's deals in `volume_ids` as tickets for its grandchild.
    pub(crate) fn schedule_upload_tickets(&mut self, volume_ids: impl Iterator<Item = VolumeId>) {
        if self.rules().derives_challenge_from_ticket {
            let appends = volume_ids.filter_map(|volume_id| self.find_tip_append(self.get_volume(volume_id)?));
            self.globals.ticket_schedule.tip_appends = Arc::new(appends.collect());
        }
    }

    /// Replaces the operator's refresh job with `job`, whose start is the tip. From version 5 it starts a block later.
    pub(crate) fn schedule_refresh_job(&mut self, operator_id: OperatorId, job: Option<RefreshJob>) {
        if self.rules().derives_challenge_from_ticket && self.height() > 0 {
            let (start_height, start_offset) = (self.height() + 1, self.globals.clock.refresh_offsets.end);
            let job = job.map(|job| RefreshJob { start_height, start_offset, ..job });
            Arc::make_mut(&mut self.globals.ticket_schedule.next_jobs).push((operator_id, job));
        } else {
            self.set_refresh_job(operator_id, job);
        }
    }

    /// Puts into effect what the previous block has scheduled.
    pub(crate) fn advance_ticket_schedule(&mut self) {
        let TicketSchedule { tip_appends, next_jobs, .. } = std::mem::take(&mut self.globals.ticket_schedule);
        self.globals.ticket_schedule.parent_appends = tip_appends;
        next_jobs.iter().for_each(|&(operator_id, job)| self.set_refresh_job(operator_id, job));
    }

    fn set_refresh_job(&mut self, operator_id: OperatorId, job: Option<RefreshJob>) {
        if let Some(operator) = self.operators.get_mut(operator_id) {
            operator.refresh = job;
        }
    }
}
