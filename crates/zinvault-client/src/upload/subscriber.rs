//! Receives the receipts of sent deals from a few near nodes, as soon as one of them can prove them.
//!
//! It only shortens an upload, which meanwhile goes on as if there were no subscription.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{SetOnce, watch};
use zinvault_ledger::codec;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::{AccountId, DealId, Height};
use zinvault_ledger::light::{ChainProof, FinalityProof};
use zinvault_ledger::signers::SignerSet;

use super::near_nodes::{NearNodes, SLOT_COUNT};
use crate::chain::{ChainStatus, LightClient, ProofCache};
use crate::receipt::{Receipt, SharedProof, VolumeProof};
use crate::transport::{CallError, Node};
use crate::wire::{
    ChainProofRequest, MAX_BATCH_LENGTH, ProofPosition, ReceiptGroup, ReceiptsRequest, Request,
    SUBSCRIPTION_WAIT_TIME_UNITS, SavedDeal, SavedDeals,
};

/// After this many responses a slot selects its node again, since a nearer one may have been measured.
const POLLS_PER_SELECTION: usize = 32;

/// An upload that has sent its deal.
struct Waiter {
    /// An earlier deal with the same id has expired or is unreadable.
    min_height: Height,
    receipt: Arc<SetOnce<Receipt>>,
}

#[derive(Default)]
struct Waiters {
    by_deal: HashMap<DealId, Vec<Waiter>>,
    account_counts: HashMap<AccountId, usize>,
}

/// The parts that nodes leave out of the chain proofs that they push.
#[derive(Clone)]
struct KnownParts {
    voters: Arc<SignerSet>,
    trust_steps: Arc<[FinalityProof]>,
}

/// The subscriptions of one client.
pub(crate) struct Subscriber {
    light_client: Arc<LightClient>,
    proofs: Arc<ProofCache>,
    pub(super) near_nodes: NearNodes,
    /// Notifies when the first waiter arrives.
    waiters: watch::Sender<Waiters>,
    /// From the last valid proof.
    known_parts: Mutex<Option<KnownParts>>,
}

/// Ends the wait for one deal on drop.
pub(super) struct Subscription<'a> {
    subscriber: &'a Subscriber,
    pub deal_id: DealId,
    account_id: AccountId,
    receipt: Arc<SetOnce<Receipt>>,
}

impl Drop for Subscription<'_> {
    fn drop(&mut self) {
        self.subscriber.waiters.send_if_modified(|Waiters { by_deal, account_counts }| {
            let waiters = by_deal.entry(self.deal_id).or_default();
            waiters.retain(|waiter| !Arc::ptr_eq(&waiter.receipt, &self.receipt));
            if waiters.is_empty() {
                by_deal.remove(&self.deal_id);
            }
            if let Some(count @ 2..) = account_counts.remove(&self.account_id) {
                account_counts.insert(self.account_id, count - 1);
            }
            false
        });
    }
}

impl Subscriber {
    /// Creates a subscriber, which does nothing until [`Subscriber::run_subscriptions`] runs.
    pub fn new(light_client: Arc<LightClient>, proofs: Arc<ProofCache>) -> Self {
        let (near_nodes, (waiters, known_parts)) = (NearNodes::new(light_client.clone()), Default::default());
        Self { light_client, proofs, near_nodes, waiters, known_parts }
    }

    /// Sets `receipt` once a node proves that `deal_id` is saved, in a block at `min_height` or above.
    pub(super) fn subscribe_to_deal(
        &self,
        account_id: AccountId,
        deal_id: DealId,
        min_height: Height,
        receipt: &Arc<SetOnce<Receipt>>,
    ) -> Subscription<'_> {
        self.waiters.send_if_modified(|Waiters { by_deal, account_counts }| {
            let was_empty = by_deal.is_empty();
            let waiters = by_deal.entry(deal_id).or_insert_with(|| Vec::with_capacity(1));
            waiters.push(Waiter { min_height, receipt: receipt.clone() });
            *account_counts.entry(account_id).or_default() += 1;
            was_empty
        });
        Subscription { subscriber: self, deal_id, account_id, receipt: receipt.clone() }
    }

    /// Returns whether some node is expected to push the receipts of all sent deals.
    pub(super) fn is_active(&self) -> bool {
        self.waiters.borrow().account_counts.len() <= MAX_BATCH_LENGTH
            && self.near_nodes.find_confirmed_slot().is_some()
    }

    /// Returns whether `account_ids` has the account of every sent deal.
    pub(super) fn covers_sent_deals(&self, account_ids: &[AccountId]) -> bool {
        self.waiters.borrow().account_counts.keys().all(|account_id| account_ids.contains(account_id))
    }

    /// Returns a future that completes when a deal is sent while no other one is pending.
    pub(super) fn wait_for_first_deal(&self) -> impl Future<Output = ()> + use<> {
        let mut receiver = self.waiters.subscribe();
        async move { drop(receiver.changed().await) }
    }

    /// Holds requests at the near nodes while deals are pending. They share a task, so each proof is verified once.
    pub async fn run_subscriptions(self: Arc<Self>) {
        futures::future::join_all((0..SLOT_COUNT).map(|index| self.run_slot(index))).await;
    }

    async fn run_slot(&self, index: usize) {
        let mut position = None;
        loop {
            if self.waiters.borrow().by_deal.is_empty() {
                position = None;
                drop(self.waiters.subscribe().wait_for(|waiters| !waiters.by_deal.is_empty()).await);
            }
            if let Some(slot) = self.near_nodes.fill_slot(index) {
                match slot.replacement.run_until_cancelled(self.follow_node(index, &slot.node, &mut position)).await {
                    Some(Ok(())) => continue,
                    Some(Err(error)) => {
                        slot.node.record_error(&error);
                        self.near_nodes.record_failure(index);
                    }
                    None => {}
                }
            }
            // The position is the last node's claim.
            position = None;
            tokio::time::sleep(self.light_client.network.time_unit() / 50).await;
        }
    }

    async fn follow_node(
        &self,
        index: usize,
        node: &Node,
        position: &mut Option<ProofPosition>,
    ) -> Result<(), CallError> {
        let light_client = &self.light_client;
        let (time_unit, depth) = (light_client.network.time_unit(), light_client.network.confirmation_depth());
        for _ in 0..POLLS_PER_SELECTION {
            let account_ids =
                Vec::from_iter(self.waiters.borrow().account_counts.keys().copied().take(MAX_BATCH_LENGTH));
            if account_ids.is_empty() {
                break;
            }
            let (status, known_parts) = (light_client.status.borrow().clone(), self.get_known_parts());
            let height = status.reported_final_height;
            let request = ReceiptsRequest {
                account_ids,
                known_position: position
                    .unwrap_or(ProofPosition { certified_height: height, finalized_height: height }),
                known_voter_set_hash: known_parts.voters.compute_hash(),
                trusted_set_id: known_parts.trust_steps.last().map_or(0, |step| step.voters.set_id),
            };
            // A node answers once a block above its tip is certified, so this one is frozen or cut off.
            let is_overdue = |now: &ChainStatus| now.reported_final_height > status.tip_height + depth;
            let start_time = tokio::time::Instant::now();
            let response = tokio::select! {
                biased;
                response = node.send_long_poll(&request, SUBSCRIPTION_WAIT_TIME_UNITS * time_unit) => response?,
                _ = light_client.wait_for_status(is_overdue) => return Err(CallError::Timeout),
            };
            for group in response.groups {
                self.deliver_group(node, group, &known_parts).await?;
            }
            self.near_nodes.confirm_slot(index);
            *position = Some(response.position);
            // Neither a node that repeats its position nor one that invents positions is asked without a pause.
            let (new, old) = (response.position, request.known_position);
            let has_advanced = new.certified_height >= old.certified_height
                && new.finalized_height >= old.finalized_height
                && new != old;
            let max_height = light_client.status.borrow().tip_height + depth;
            if !has_advanced || new.certified_height.max(new.finalized_height) > max_height {
                tokio::time::sleep_until(start_time + time_unit / 20).await;
            }
        }
        Ok(())
    }

    fn get_known_parts(&self) -> KnownParts {
        let build_parts =
            || KnownParts { voters: self.light_client.get_checkpoint().voters.clone().into(), trust_steps: [].into() };
        self.known_parts.lock().clone().unwrap_or_else(build_parts)
    }

    fn list_waiters(&self, entry: &DealEntry) -> Vec<Arc<SetOnce<Receipt>>> {
        let waiters = self.waiters.borrow();
        let waiters = waiters.by_deal.get(&entry.compute_deal_id()).into_iter().flatten();
        let is_waiting = |waiter: &&Waiter| waiter.min_height <= entry.height && !waiter.receipt.initialized();
        waiters.filter(is_waiting).map(|waiter| waiter.receipt.clone()).collect()
    }

    /// Verifies the receipts that uploads wait for. The copies from the slower nodes thus cost no verification.
    async fn deliver_group(
        &self,
        node: &Node,
        mut group: ReceiptGroup,
        known_parts: &KnownParts,
    ) -> Result<(), CallError> {
        for SavedDeals { proof, mut deals } in std::mem::take(&mut group.outcomes) {
            deals.retain(|deal| !self.list_waiters(&deal.proof.entry).is_empty());
            if deals.is_empty() {
                continue;
            }
            let request = ChainProofRequest::from(&proof);
            let chain = match self.proofs.find_proof(request) {
                Some(chain) => chain,
                None => self.complete_chain_proof(node, request, &group, known_parts).await?,
            };
            let volume = VolumeProof::verify(proof, chain).map_err(CallError::from_invalid)?;
            self.light_client.record_burial(request);
            for SavedDeal { proof, catalog_entry } in deals {
                let receipt =
                    Receipt::new(proof, volume.clone()).and_then(|it| it.with_catalog_entry(catalog_entry.as_ref()));
                let receipt = receipt.map_err(CallError::from_invalid)?;
                self.list_waiters(receipt.entry()).iter().for_each(|waiter| drop(waiter.set(receipt.clone())));
            }
        }
        Ok(())
    }

    async fn complete_chain_proof(
        &self,
        node: &Node,
        request: ChainProofRequest,
        group: &ReceiptGroup,
        known_parts: &KnownParts,
    ) -> Result<Arc<SharedProof>, CallError> {
        let mut proof: ChainProof = codec::decode(&group.partial_chain_proof, ChainProofRequest::MAX_RESPONSE_LENGTH)
            .map_err(CallError::from_invalid)?;
        proof.anchor.voters = group.voters.as_ref().unwrap_or(&known_parts.voters).clone();
        proof.trust_steps = group.trust_steps.as_deref().unwrap_or(&known_parts.trust_steps).to_vec();
        let result = self.proofs.add_proof(node, request, &proof).await;
        // The client's steps may not reach the signers of this anchor. After a failure, nodes send their own.
        *self.known_parts.lock() = (result.is_ok())
            .then(|| KnownParts { voters: proof.anchor.voters.into(), trust_steps: proof.trust_steps.into() });
        result
    }
}
