//! Each operator's best ticket. All operators' chunks are sealed together, which fills the vector lanes.

use std::collections::BTreeMap;

use zinvault_consensus::ChainView;
use zinvault_ledger::block::TicketProof;
use zinvault_ledger::certificate::BlockRef;
use zinvault_ledger::ids::{Height, OperatorId};
use zinvault_seal::Hash;

use crate::world::Content;

/// The best tickets by tip and challenge.
#[derive(Default)]
pub(super) struct TicketCache(BTreeMap<(BlockRef, Hash), BTreeMap<OperatorId, TicketProof>>);

impl TicketCache {
    pub fn get_best_ticket(
        &mut self,
        content: &Content,
        view: &ChainView,
        operator_id: &OperatorId,
    ) -> Option<TicketProof> {
        let best_tickets = self.0.entry((view.tip.block, view.challenge)).or_insert_with(|| {
            let operator_ids = view.tip.state.child_voters().voters.iter().map(|voter| voter.operator_id);
            let mut tickets = content.seal_tickets(&view.tip.state, view.challenge, operator_ids);
            // Of the entries with one key, the map keeps the last.
            tickets.sort_by_cached_key(|(_, ticket)| std::cmp::Reverse(ticket.compute_ticket()));
            tickets.into_iter().collect()
        });
        best_tickets.get(operator_id).cloned()
    }

    pub fn prune_below(&mut self, height: Height) {
        self.0.retain(|(tip, _), _| tip.height >= height);
    }
}
