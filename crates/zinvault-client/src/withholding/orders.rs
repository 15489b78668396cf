//! Reads orders from the state of a recent final block.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::{AccountId, FileId, Height};
use zinvault_ledger::rules::Rules;
use zinvault_ledger::withholding::{OrderScope, OrderStatus};

use crate::ClientError;
use crate::chain::{LightClient, list_distinct_keys, send_results};
use crate::time::get_current_time_ms;
use crate::transport::{Batcher, CallError, Node};
use crate::wire::{ErrorCode, OrdersRequest, StateRequest};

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
}

impl OrderReader {
    /// Spawns the batching task.
    pub fn spawn(light_client: &Arc<LightClient>) -> Self {
        let source = Arc::new(OrderSource {
            light_client: light_client.clone(),
            min_order_height: 0.into(),
            known_statuses: Mutex::default(),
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

    async fn fetch_statuses(&self, scopes: &[OrderScope]) -> Result<Vec<OrderStatus>, ClientError> {
        let light_client = &self.light_client;
        let known_block = light_client.get_recent_final_block().await;
        let request = &OrdersRequest { known_anchor_hash: known_block.hash, scopes: scopes.to_vec() };
        let call_node = |node: Arc<Node>| async move {
            let (anchor, proof) = match node.send_request(request).await {
                Ok((anchor, proof)) => (anchor, Some(proof)),
                Err(CallError::Refused(refusal)) if refusal.code == ErrorCode::NotFound => {
                    let request = StateRequest { known_anchor_hash: known_block.hash, ..Default::default() };
                    (node.send_request(&request).await?.anchor, None)
                }
                Err(error) => return Err(error),
            };
            let header = light_client.verify_state_anchor(&node, &anchor, known_block).await?;
            let statuses = match &proof {
                Some(proof) => proof.verify(&header.state_root, scopes).map_err(CallError::from_invalid)?,
                None if Rules::for_version(header.protocol_version).has_withholding => {
                    return Err(CallError::from_invalid("the proof of the orders is missing"));
                }
                None => vec![OrderStatus::default(); scopes.len()],
            };
            if proof.is_none_or(|proof| !proof.has_orders()) {
                self.min_order_height.fetch_max(header.height + 1, Ordering::Relaxed);
            }
            Ok(scopes.iter().zip(statuses).map(|(scope, it)| self.merge_status(*scope, header.height, it)).collect())
        };
        light_client.hedge_across_nodes(call_node).get_first_response("the withholding orders").await
    }
}
