//! Reads orders from the state of a recent final block.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use tokio::time::Instant;
use zinvault_ledger::certificate::BlockRef;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::{AccountId, FileId, Height};
use zinvault_ledger::withholding::{OrderScope, OrderStatus};

use super::lease::{OrderLease, PublicStatus, WithheldSetProof};
use crate::ClientError;
use crate::chain::{LightClient, MAX_STATE_LAG_BLOCKS, list_distinct_keys, send_results};
use crate::time::get_current_time_ms;
use crate::transport::{Batcher, CallError, Hedge, Node};
use crate::wire::OrdersRequest;

/// The nearest nodes that are asked first.
const NEAREST_NODE_COUNT: usize = 2;

/// Batches concurrent reads of orders.
pub(crate) struct OrderReader {
    source: Arc<OrderSource>,
    batcher: Batcher<OrderScope, OrderStatus>,
    /// For files with withheld deals, an account whose deal was public at the last check.
    public_owner_ids: Mutex<BTreeMap<FileId, AccountId>>,
    /// For the same files, the `expires_at_ms` of each account's latest verified receipt.
    deal_expiries: Mutex<BTreeMap<(FileId, AccountId), u64>>,
}

struct OrderSource {
    light_client: Arc<LightClient>,
    /// No block below this height has an order.
    min_order_height: AtomicU64,
    /// The newest proven status, with its height, of each scope whose file this process has seen withheld.
    known_statuses: Mutex<BTreeMap<OrderScope, (Height, OrderStatus)>>,
    lease: RwLock<OrderLease>,
}

impl OrderReader {
    /// Spawns the batching task.
    pub fn spawn(light_client: &Arc<LightClient>) -> Self {
        let source = Arc::new(OrderSource {
            light_client: light_client.clone(),
            min_order_height: 0.into(),
            known_statuses: Mutex::default(),
            lease: RwLock::new(OrderLease::new(light_client.network.time_unit())),
        });
        let shared_source = source.clone();
        let batcher = Batcher::spawn(move |batch| {
            let (source, scopes) = (shared_source.clone(), list_distinct_keys(&batch));
            async move { send_results(batch, &scopes, source.fetch_statuses(&scopes).await) }
        });
        Self { source, batcher, public_owner_ids: Mutex::default(), deal_expiries: Mutex::default() }
    }

    pub async fn read_status(&self, scope: OrderScope) -> Result<OrderStatus, ClientError> {
        self.batcher.run_query(scope).await
    }

    /// Returns how long a proof that a file is public counts, from the time of its request.
    pub fn get_lease(&self) -> Duration {
        self.source.lease.read().duration
    }

    /// Returns whether the file is proven to have no withheld deal, without any I/O.
    pub fn get_public_status(&self, file_id: FileId) -> PublicStatus {
        let lease = self.source.lease.read();
        if lease.is_proven_public(&file_id) {
            PublicStatus::Proven
        } else if lease.has_failed || self.had_withheld_deals(file_id) {
            PublicStatus::Unprovable
        } else {
            PublicStatus::Unproven
        }
    }

    fn had_withheld_deals(&self, file_id: FileId) -> bool {
        let known_statuses = self.source.known_statuses.lock();
        known_statuses.get(&OrderScope { file_id, account_id: None }).is_some_and(|(_, it)| it.has_withheld_deals)
    }

    /// Records that no proof has arrived within the lease. Files are unprovable until one does.
    pub fn record_failed_proof(&self) {
        self.source.lease.write().has_failed = true;
    }

    /// Selects up to `max_count` of `file_ids` that need a proof of their own.
    pub fn select_unproven_files(&self, file_ids: impl Iterator<Item = FileId>, max_count: usize) -> Vec<FileId> {
        if self.source.lease.read().covers_all_files() {
            return Vec::new();
        }
        let is_unproven = |id: &FileId| !self.source.lease.read().covers_file(id) && !self.had_withheld_deals(*id);
        file_ids.filter(is_unproven).take(max_count).collect()
    }

    /// Renews the lease of all proven files, and proves the status of `file_ids`.
    pub async fn prove_public_files(&self, file_ids: Vec<FileId>) -> Result<(), ClientError> {
        let scopes = Vec::from_iter(file_ids.into_iter().map(|file_id| OrderScope { file_id, account_id: None }));
        self.source.fetch_statuses(&scopes).await.map(drop)
    }

    /// Returns whether the file last had withheld deals, and no known deal to which no known order applies.
    pub fn is_known_withheld(&self, file_id: FileId) -> bool {
        let owner_id = self.public_owner_ids.lock().get(&file_id).copied();
        let known_statuses = self.source.known_statuses.lock();
        let get_status = |account_id| known_statuses.get(&OrderScope { file_id, account_id }).map(|(_, status)| status);
        let has_active_order = |account_id| get_status(account_id).and_then(OrderStatus::find_active_order).is_some();
        get_status(None).is_some_and(|status| status.has_withheld_deals)
            && (owner_id.is_none() || has_active_order(None) || has_active_order(owner_id))
    }

    /// Records that `owner_id` has a deal for the file that is not withheld.
    pub fn set_public_owner(&self, file_id: FileId, owner_id: AccountId) {
        self.public_owner_ids.lock().insert(file_id, owner_id);
    }

    /// Removes the account that [`Self::set_public_owner`] recorded, unless it satisfies `predicate`.
    pub fn retain_public_owner(&self, file_id: FileId, predicate: impl Fn(&AccountId) -> bool) {
        let mut owner_ids = self.public_owner_ids.lock();
        if !owner_ids.get(&file_id).is_some_and(predicate) {
            owner_ids.remove(&file_id);
        }
    }

    /// Records the deal of a verified receipt.
    pub fn record_deal(&self, entry: &DealEntry) {
        let mut expiries = self.deal_expiries.lock();
        let expires_at_ms = expiries.entry((entry.file_id, entry.account_id)).or_default();
        *expires_at_ms = entry.expires_at_ms.max(*expires_at_ms);
    }

    /// Returns whether [`Self::record_deal`] has recorded a deal of `account_id` for the file that has not expired.
    pub fn has_unexpired_deal(&self, file_id: FileId, account_id: AccountId) -> bool {
        self.deal_expiries.lock().get(&(file_id, account_id)).is_some_and(|&it| it > get_current_time_ms())
    }

    /// Lists the files that had withheld deals in their last proven status.
    pub fn list_files_with_withheld_deals(&self) -> Vec<FileId> {
        let known_statuses = self.source.known_statuses.lock();
        let entries =
            known_statuses.iter().filter(|(scope, (_, it))| scope.account_id.is_none() && it.has_withheld_deals);
        entries.map(|(scope, _)| scope.file_id).collect()
    }

    /// Returns false if the ledger had no order at all as of the checkpoint, which may be one time unit old.
    pub fn may_have_orders(&self) -> bool {
        self.source.light_client.get_finalized_height() >= self.source.min_order_height.load(Ordering::Relaxed)
    }
}

impl OrderSource {
    /// Records `status`, which is proven at `height`, and returns the newest known status of `scope`.
    fn merge_status(&self, scope: OrderScope, height: Height, status: OrderStatus) -> OrderStatus {
        let mut known_statuses = self.known_statuses.lock();
        match known_statuses.get(&scope) {
            Some((known_height, known_status)) if *known_height > height => return known_status.clone(),
            None if !status.has_withheld_deals => {}
            _ => drop(known_statuses.insert(scope, (height, status.clone()))),
        }
        status
    }

    /// Fetches the statuses from a state that is as recent as [`LightClient::get_recent_final_block`] requires.
    async fn fetch_statuses(&self, scopes: &[OrderScope]) -> Result<Vec<OrderStatus>, ClientError> {
        let light_client = &self.light_client;
        // A near node's answer brings its own finality proof, which saves the round trip that verifies the reported height.
        let known_block = light_client.get_known_final_block().await;
        let min_height = light_client.status.borrow().reported_final_height.saturating_sub(MAX_STATE_LAG_BLOCKS);
        let call_node =
            |node: Arc<Node>| async move { self.request_statuses(&node, scopes, known_block, min_height).await };
        let mut hedge = Hedge::new(
            light_client.directory.list_nearest_nodes(NEAREST_NODE_COUNT),
            &light_client.query_delay,
            call_node,
        );
        let timeout = NEAREST_NODE_COUNT as u32 * light_client.query_delay.get_delay();
        if let Ok(Some((_, Some(statuses)))) = tokio::time::timeout(timeout, hedge.wait_for_response()).await {
            return Ok(statuses);
        }
        drop(hedge);
        let known_block = light_client.get_recent_final_block().await;
        let call_node = |node: Arc<Node>| async move {
            Ok(self.request_statuses(&node, scopes, known_block, 0).await?.expect("no height is below 0"))
        };
        light_client.hedge_across_nodes(call_node).get_first_response("the withholding orders").await
    }

    /// Returns `None` if the state of `node` is below `min_height`, which is a hint and thus no fault of the node.
    async fn request_statuses(
        &self,
        node: &Node,
        scopes: &[OrderScope],
        known_block: BlockRef,
        min_height: Height,
    ) -> Result<Option<Vec<OrderStatus>>, CallError> {
        let request_time = Instant::now();
        let request = OrdersRequest { known_anchor_hash: known_block.hash, scopes: scopes.to_vec() };
        let (anchor, proof) = node.send_request(&request).await?;
        let header = self.light_client.verify_state_anchor(node, &anchor, known_block).await?;
        if header.height < min_height {
            return Ok(None);
        }
        let statuses = proof.verify(&header.state_root, scopes).map_err(CallError::from_invalid)?;
        let root = proof.get_withheld_root();
        let public_scopes = scopes.iter().zip(&statuses).filter(|(_, status)| !status.has_withheld_deals);
        let public_file_ids = public_scopes.map(|(scope, _)| scope.file_id);
        self.lease
            .write()
            .record_proof(WithheldSetProof { request_time, height: header.height, root }, public_file_ids);
        if !proof.has_orders() {
            self.min_order_height.fetch_max(header.height + 1, Ordering::Relaxed);
        }
        Ok(Some(scopes.iter().zip(statuses).map(|(scope, it)| self.merge_status(*scope, header.height, it)).collect()))
    }
}
