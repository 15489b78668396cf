//! Turns the state of version 1 into that of version 2, at the start of the first block of version 2.

use std::sync::Arc;

use crate::state::State;

impl State {
    /// Returns the same ledger under version 2. It no longer matches the tip's `state_root`.
    ///
    /// A new field needs a step here only if the value that `encoding` gives it is not its initial value.
    pub fn migrate(&self) -> Self {
        let Some(old_parameters) = self.parameters().version1 else { return self.clone() };
        let mut state = self.clone();
        state.globals.protocol_version = 2;
        state.globals.parameters = Arc::new(old_parameters.migrate());

        state.rebuild_derived_data();
        state
    }
}
