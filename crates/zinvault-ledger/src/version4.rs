//! Turns the state of version 4 into that of version 5, at the start of the first block of version 5.

use std::sync::Arc;

use crate::batch::Batch;
use crate::parameters::Parameters;
use crate::state::State;
use crate::version2::records::is_among_variants;

impl State {
    pub(crate) fn migrate_version4(&self) -> Self {
        let mut state = self.clone();
        state.globals.protocol_version = 5;
        state.globals.parameters = Arc::new(self.parameters().to_version(5));
        state.globals.deferred_work.unresponsive_ids = Arc::new(self.list_unresponsive_holder_ids().collect());
        state.migrate_upload_ticket_limit();
        state.initialize_renewal_quotas();
        state.rebuild_derived_data();
        state.update_archive_limit();
        state
    }

    /// With the earlier default, a holder seals nearly every chunk after its block, and so cannot seal on arrival.
    fn migrate_upload_ticket_limit(&mut self) {
        const EARLIER_DEFAULT: u64 = 8_192;

        let limit = &mut Arc::make_mut(&mut self.globals.parameters).upload_ticket_limit;
        if *limit >= EARLIER_DEFAULT {
            *limit = Parameters::production().upload_ticket_limit;
        }
    }
}

impl Batch {
    /// Returns whether a release of version 4 can decode the batch. Later variants follow the counted ones.
    pub(crate) fn has_version4_encoding(&self) -> bool {
        match self {
            Self::Deals(batch) => {
                !batch.has_presealed_roots() && batch.deals.iter().all(|it| it.deal.reservation.is_none())
            }
            Self::Seals(signed) => signed.body.list_record_runs().all(|run| run.len() == 1),
            Self::Operator(signed) => is_among_variants(&signed.body.action, 14),
            Self::Account(signed) => is_among_variants(&signed.body.action, 13),
            _ => is_among_variants(self, 6),
        }
    }
}
