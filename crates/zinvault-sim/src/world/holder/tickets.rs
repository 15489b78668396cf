//! Each operator's tickets. All operators' chunks are sealed together, which fills the vector lanes.

use std::collections::BTreeMap;
use std::convert::Infallible;

use zinvault_consensus::{ChainView, LocalTicket};
use zinvault_holder::Event;
use zinvault_holder::sealing::{TicketOffer, UploadTicket};
use zinvault_ledger::block::{TicketKind, TicketProof};
use zinvault_ledger::certificate::BlockRef;
use zinvault_ledger::codec::hash_value;
use zinvault_ledger::ids::{Height, OperatorId, VolumeId};
use zinvault_ledger::records::SealRecord;
use zinvault_seal::{Hash, merkle};

use crate::world::{NodeIndex, World};

/// Each operator's tickets, best first, by tip and challenge.
#[derive(Default)]
pub(in crate::world) struct TicketCache(BTreeMap<(BlockRef, Hash), BTreeMap<OperatorId, Vec<TicketProof>>>);

impl TicketCache {
    pub fn prune_below(&mut self, height: Height) {
        self.0.retain(|(tip, _), _| tip.height >= height);
    }
}

impl World {
    /// Finds the best ticket of node `index` on top of `view` for which `predicate` holds.
    fn find_ticket(
        &mut self,
        index: NodeIndex,
        view: &ChainView,
        predicate: impl Fn(&&TicketProof) -> bool,
    ) -> Option<&TicketProof> {
        let tickets = self.tickets.0.entry((view.tip.block, view.challenge)).or_insert_with(|| {
            let operator_ids = view.tip.state.child_voters().voters.iter().map(|voter| voter.operator_id);
            let mut sealed_tickets = self.content.seal_tickets(&view.tip.state, view.challenge, operator_ids);
            sealed_tickets.sort_by_cached_key(|(_, ticket)| ticket.compute_ticket());
            let mut tickets = BTreeMap::<_, Vec<_>>::new();
            sealed_tickets.into_iter().for_each(|(id, ticket)| tickets.entry(id).or_default().push(ticket));
            tickets
        });
        tickets.get(&self.nodes[index].operator_id?)?.iter().find(predicate)
    }

    pub(super) fn find_upload_ticket(
        &mut self,
        index: NodeIndex,
        view: &ChainView,
        volume_id: VolumeId,
    ) -> Option<&TicketProof> {
        self.find_ticket(index, view, |ticket| (ticket.kind, ticket.volume_id) == (TicketKind::Upload, volume_id))
    }

    pub(super) fn offer_upload_ticket(&mut self, index: NodeIndex, offer: TicketOffer) {
        let Some(ticket) = self.find_upload_ticket(index, &offer.view, offer.record.volume_id) else { return };
        let mut proof = ticket.proof.clone();
        proof.replica_path = build_replica_path(proof.position, offer.record.sealed_chunk_count);
        self.call_engine(index, |engine, now_ms| engine.submit_ticket(now_ms, offer.into_ticket(proof)));
    }

    pub(super) fn seal_refresh_window(&mut self, index: NodeIndex, view: &ChainView) {
        let (node, state, challenge) = (&self.nodes[index], &view.tip.state, view.challenge);
        let Some(operator) = node.operator_id.and_then(|operator_id| state.get_operator(&operator_id)) else { return };
        // A volume that was full at genesis has no deals, so its job names a prefix that the node need not have.
        let is_readable = operator.refresh.is_none_or(|job| {
            let replica = state.get_volume(job.volume_id).and_then(|volume| volume.find_replica(&operator.id));
            node.disk.files.sealed_prefixes.contains(&job.prefix.deal_root)
                || replica.is_some_and(|replica| node.disk.files.has_version(&replica.version))
        });
        let proof = if !is_readable {
            self.deliver_holder_event(index, Event::RefreshWindowFailed { challenge });
            state.seal_founding_ticket(&operator.id, challenge)
        } else {
            self.find_ticket(index, view, |ticket| ticket.kind != TicketKind::Upload).cloned()
        };
        if let Some(proof) = proof {
            let ticket = LocalTicket { parent_hash: view.tip.block.hash, challenge, proof, seal_batch: None };
            self.call_engine(index, |engine, now_ms| engine.submit_ticket(now_ms, ticket));
        }
    }
}

/// Builds the path of `position` in a tree whose other nodes are made up from `leaf_count`.
fn build_replica_path(position: u64, leaf_count: u64) -> Vec<Hash> {
    let sibling = hash_value("simulated-sibling", &leaf_count);
    let Ok(path) = merkle::build_path(position.min(leaf_count - 1), leaf_count, |_| Ok::<_, Infallible>(sibling));
    path
}

/// Computes a replica root over `leaf_count` chunks that commits to `ticket`, if that lies among them.
pub(super) fn compute_ticket_root(ticket: &UploadTicket, leaf_count: u64) -> Option<Hash> {
    merkle::compute_path_root(
        ticket.leaf,
        ticket.position,
        leaf_count,
        &build_replica_path(ticket.position, leaf_count),
    )
}

/// Makes the record of an upload ticket's volume commit to the ticket.
pub(crate) fn commit_to_ticket(mut ticket: TicketProof, records: &mut [SealRecord]) -> Option<TicketProof> {
    if ticket.kind == TicketKind::Upload {
        let record = records.iter_mut().find(|record| record.volume_id == ticket.volume_id)?;
        let (position, leaf_count) = (ticket.proof.position, record.sealed_chunk_count);
        ticket.proof.replica_path = build_replica_path(position, leaf_count);
        record.replica_root =
            merkle::compute_path_root(ticket.compute_ticket(), position, leaf_count, &ticket.proof.replica_path)?;
    }
    Some(ticket)
}
