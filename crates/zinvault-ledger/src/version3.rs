//! Turns the state of version 3 into that of version 4, at the start of the first block of version 4.

use std::sync::Arc;

use crate::state::State;

impl State {
    pub(crate) fn migrate_version3(&self) -> Self {
        let mut state = self.clone();
        state.globals.protocol_version = 4;
        state.globals.parameters = Arc::new(self.parameters().to_version(4));
        state.set_min_removal_times();
        state.rebuild_derived_data();
        state
    }
}
