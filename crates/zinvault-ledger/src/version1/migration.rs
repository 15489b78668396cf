//! Turns the state of version 1 into that of version 2, at the start of the first block of version 2.

use std::sync::Arc;

use crate::state::{Clock, State};

impl State {
    /// A new field needs a step here only if the value that `layout` gives it is not its initial value.
    pub(crate) fn migrate_version1(&self, old_parameters: super::Parameters) -> Self {
        let mut state = self.clone();
        state.globals.handover_height = self.handover_height();
        state.globals.protocol_version = 2;
        state.globals.parameters = Arc::new(old_parameters.migrate());
        state.migrate_clock();
        // The set that version 1 fixed has no fast finality, so its epoch is as short as possible.
        state.globals.clock.epoch_end_ms = self.ledger_time_ms();

        state.rebuild_derived_data();
        state.require_attestations();
        state
    }

    /// Ticks continue from the height, so that signed deals and challenges keep their expiry.
    fn migrate_clock(&mut self) {
        let (height, window_chunks) = (self.height(), self.parameters().refresh_window_chunks);
        let heights = height.saturating_sub(self.parameters().count_remembered_ticks())..=height;
        self.globals.clock = Clock {
            tick_starts: Arc::new(heights.map(|height| (height, height)).collect()),
            // The replay window has already dropped the ids that expire with the tip.
            tick_age_ms: self.parameters().time_unit_ms,
            confirmed_time_ms: self.ledger_time_ms(),
            refresh_offsets: height * window_chunks..(height + 1) * window_chunks,
            ..Clock::default()
        };
        for operator_id in self.list_operators().map(|operator| operator.id).collect::<Vec<_>>() {
            if let Some(job) = self.operators.get_mut(operator_id).and_then(|operator| operator.refresh.as_mut()) {
                job.start_offset = job.start_height * window_chunks;
            }
        }
    }
}
