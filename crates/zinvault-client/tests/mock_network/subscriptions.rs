//! A mock operator's routes for subscriptions. Without a [`PushBehavior`] it lacks them, like earlier releases.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use axum::Router;
use zinvault_client::wire::*;
use zinvault_http::RouterExt;
use zinvault_ledger::codec;

use super::MockNetwork;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PushBehavior {
    Honest,
    /// Never answers.
    Frozen,
    /// Answers in time, but without deals and receipts.
    OmitsDeals,
    /// Answers at once, with ever higher positions.
    InventsPositions,
    /// Lowers the price in deal proofs.
    WrongDealProofs,
    /// Omits votes from each certificate.
    WrongCertificates,
    /// Gives the voters other weights.
    WrongVoters,
}

#[derive(Default)]
pub struct PushCounts {
    pub request_count: AtomicUsize,
    pub voter_set_count: AtomicUsize,
}

type Operator = (Arc<MockNetwork>, usize);

pub fn build_router(network: Arc<MockNetwork>, index: usize) -> Router {
    Router::new().route_request(get_next_events).route_request(get_receipts).with_state((network, index))
}

/// Returns the operator's behavior once the tip is at least `height`.
async fn wait_for_height((network, index): &Operator, height: u64) -> Result<PushBehavior, WireError> {
    let behavior = network.push_behaviors.lock()[*index];
    let behavior = behavior.ok_or(WireError::new(ErrorCode::NotFound, "the mock lacks the route"))?;
    network.push_counts.request_count.fetch_add(1, Ordering::SeqCst);
    loop {
        let next_block = network.block_signal.notified();
        let has_block = network.chain.lock().get_tip().height >= height;
        if behavior == PushBehavior::InventsPositions || has_block && behavior != PushBehavior::Frozen {
            return Ok(behavior);
        }
        next_block.await;
    }
}

async fn get_next_events(operator: Operator, request: NextEventsRequest) -> Result<Vec<BlockEvents>, WireError> {
    let (behavior, chain) = (wait_for_height(&operator, request.0.first_height).await?, operator.0.chain.lock());
    let events = chain.events.iter().filter(|events| events.block.height >= request.0.first_height);
    let mut blocks = Vec::from_iter(events.take(MAX_EVENT_BLOCKS).cloned());
    blocks.iter_mut().for_each(|events| events.deals.retain(|_| behavior != PushBehavior::OmitsDeals));
    Ok(blocks)
}

async fn get_receipts(operator: Operator, request: ReceiptsRequest) -> Result<ReceiptsResponse, WireError> {
    let (network, known) = (&operator.0, request.known_position);
    if network.push_behaviors.lock()[operator.1] == Some(PushBehavior::Honest) {
        network.max_height.fetch_max(known.certified_height + 1, Ordering::SeqCst);
    }
    let (behavior, chain) = (wait_for_height(&operator, known.certified_height + 1).await?, network.chain.lock());
    let (certified_height, finalized_height) = (chain.get_tip().height, chain.get_finalized_height());
    let (mut position, depth) =
        (ProofPosition { certified_height, finalized_height }, network.genesis.parameters.confirmation_depth);
    if behavior == PushBehavior::InventsPositions {
        position = ProofPosition { certified_height: known.certified_height + 1, ..known };
    }
    let mut groups = Vec::new();
    for entry in
        chain.entries.iter().filter(|it| !it.is_attached_entry() && request.account_ids.contains(&it.account_id))
    {
        let key = ChainProofRequest { seal_height: entry.height + 1, outcome_height: entry.height + 3 };
        let is_omitted = matches!(behavior, PushBehavior::OmitsDeals | PushBehavior::InventsPositions);
        if is_omitted || !position.can_prove(key, depth) || known.can_prove(key, depth) {
            continue;
        }
        let mut deals = chain.find_deals(&[DealQuery { volume_id: 0, file_id: entry.file_id, account_id: None }]);
        let mut proofs = deals.results.remove(0).unwrap().into_iter();
        let Some(StoredDeal::Saved { mut proof, .. }) = proofs.next() else { continue };
        let catalog_entry = if let Some(StoredDeal::AttachedEntry(proof)) = proofs.next() { Some(proof) } else { None };
        let mut chain_proof = chain.prove_burial(key).unwrap();
        let (mut voters, steps) =
            (std::mem::take(&mut chain_proof.anchor.voters), std::mem::take(&mut chain_proof.trust_steps));
        match behavior {
            PushBehavior::WrongDealProofs => proof.entry.price -= 1,
            PushBehavior::WrongCertificates => chain_proof.anchor.certificate.groups[0].signatures.truncate(4),
            PushBehavior::WrongVoters => voters.voters[0].weight += 1,
            _ => {}
        }
        let voters = Some(voters).filter(|voters| voters.compute_hash() != request.known_voter_set_hash);
        network.push_counts.voter_set_count.fetch_add(voters.is_some().into(), Ordering::SeqCst);
        let has_newer_steps = steps.last().is_none_or(|step| step.voters.set_id > request.trusted_set_id);
        let outcome =
            SavedDeals { proof: deals.saved_proofs.remove(0), deals: vec![SavedDeal { proof, catalog_entry }] };
        groups.push(ReceiptGroup {
            partial_chain_proof: codec::encode(&chain_proof),
            voters,
            trust_steps: has_newer_steps.then_some(steps),
            outcomes: vec![outcome],
        });
    }
    Ok(ReceiptsResponse { position, groups })
}
