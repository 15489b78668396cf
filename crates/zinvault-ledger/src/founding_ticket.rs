//! The ticket of last resort. Every voter has the founding file in the genesis document, so none runs out of tickets.
//!
//! See `journal/decisions/last-tickets.md`.

use zinvault_seal::{Hash, SealedChunk};

use crate::block::{TicketKind, TicketProof};
use crate::chunk_proof::{ChunkProof, derive_seal_key};
use crate::deal::DealProof;
use crate::ids::OperatorId;
use crate::lottery::TicketRange;
use crate::state::State;

impl State {
    /// Returns the chunk of the founding file that any voter may seal on top of the tip. Version 1 has none.
    pub fn find_founding_range(&self) -> Option<TicketRange> {
        let deals = Some(&self.constants.founding_deals).filter(|_| self.protocol_version() > 1)?;
        let position = self.height() % deals.prefix.chunk_count;
        let (volume_id, prefix) = (deals.volume_id, deals.prefix);
        Some(TicketRange { kind: TicketKind::Refresh, volume_id, prefix, positions: position..position + 1 })
    }

    /// Returns whether `ticket` comes from the founding file although the operator has a refresh job, or no copy of that file.
    /// Such a ticket is due `idle_delay_ms` later, so it wins only if too few voters have another ticket.
    pub fn is_fallback_ticket(&self, operator_id: &OperatorId, ticket: &TicketProof) -> bool {
        self.find_founding_range().is_some_and(|range| range.volume_id == ticket.volume_id)
            && (self.get_operator(operator_id).is_some_and(|operator| operator.refresh.is_some())
                || self.lacks_founding_copy(operator_id))
    }

    /// Returns whether an ordinary ticket of the founding file needs a copy that the operator does not hold.
    pub(crate) fn lacks_founding_copy(&self, operator_id: &OperatorId) -> bool {
        // Founding volumes have the lowest ids.
        let mut volumes = self.list_operator_volumes(operator_id).take_while(|volume| volume.is_founding());
        self.rules().requires_founding_copy && !volumes.any(|volume| volume.holder_ids().contains(operator_id))
    }

    /// Seals the operator's ticket from [`State::find_founding_range`] under `challenge`.
    pub fn seal_founding_ticket(&self, operator_id: &OperatorId, challenge: Hash) -> Option<TicketProof> {
        let TicketRange { kind, volume_id, positions, .. } = self.find_founding_range()?;
        let (entry, position) = (*self.constants.founding_deals.entries.first()?, positions.start);
        let key = derive_seal_key(self.network_id(), operator_id, &entry);
        let content = self.constants.founding_content.as_bytes();
        let chunk = SealedChunk::from_file(&key, challenge, content, position, self.parameters().seal_rounds()).ok()?;
        let deal = DealProof { entry, deal_index: 0, path: Vec::new() };
        Some(TicketProof { kind, volume_id, proof: ChunkProof { position, chunk, deal, replica_path: Vec::new() } })
    }
}
