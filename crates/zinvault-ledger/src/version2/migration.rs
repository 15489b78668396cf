//! Turns the state of version 2 into that of version 3, at the start of the first block of version 3.

use std::sync::Arc;

use crate::state::State;

impl State {
    /// Returns the same ledger under the next version. It no longer matches the tip's `state_root`.
    pub fn migrate(&self) -> Self {
        match self.parameters().version1 {
            Some(old_parameters) => self.migrate_version1(old_parameters),
            None if self.protocol_version() == 2 => self.migrate_version2(),
            None if self.protocol_version() == 3 => self.migrate_version3(),
            None if self.protocol_version() == 4 => self.migrate_version4(),
            None => self.clone(),
        }
    }

    /// A new field needs a step here only if the value that `layout` gives it is not its initial value.
    fn migrate_version2(&self) -> Self {
        let mut state = self.clone();
        state.globals.protocol_version = 3;
        state.globals.parameters = Arc::new(self.parameters().migrate_version2());
        state.start_counting_history_events();
        state.rebuild_derived_data();
        state.start_volume_queue();
        state
    }
}
