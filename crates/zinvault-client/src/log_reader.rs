//! Fetches the entries of a catalog log from their holders, and verifies them against the ledger's digests.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::StreamExt;
use hashlink::LruCache;
use parking_lot::Mutex;
use zinvault_ledger::account::Account;
use zinvault_ledger::catalog_log::LogLocation;
use zinvault_ledger::ids::{AccountId, Height, OperatorId, VolumeId};

use crate::chain::StateOrigin;
use crate::transport::{CallError, Hedge, Node};
use crate::wire::{CatalogChangeRequest, CatalogLogRequest, CatalogTipRequest, StoredEntry};
use crate::{AccountKey, Client, ClientError};

const MAX_CACHED_VOLUMES: usize = 256;
const MAX_CONCURRENT_VOLUMES: usize = 32;
/// The operators that are asked to recover a volume whose holders do not answer.
const MAX_RECOVERING_NODES: usize = 3;

/// An account in the state of a final block.
#[derive(Clone)]
pub struct AccountState {
    pub account: Account,
    pub height: Height,
}

/// An account in the state of a block that may not be final. One node has sent it, so it proves nothing by itself.
pub struct AccountHint {
    pub state: AccountState,
    state_root: zinvault_ledger::Hash,
}

impl AccountHint {
    /// Returns whether `receipt` proves that the hint's block is final.
    pub fn is_proven_by(&self, receipt: &crate::receipt::Receipt) -> bool {
        receipt.shared_proof().find_final_state_root(self.state.height) == Some(self.state_root)
    }
}

/// The operators that last had the volumes of recently read log entries.
pub(crate) struct LogSources(Mutex<LruCache<VolumeId, BTreeSet<OperatorId>>>);

impl Default for LogSources {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(MAX_CACHED_VOLUMES)))
    }
}

/// The entries of a location, or why they cannot be read.
pub type LocationResult = (LogLocation, Result<Vec<StoredEntry>, ClientError>);

/// Splits `entries` among `locations`, unless one of them is missing, added, moved or altered.
fn verify_entries(locations: &[LogLocation], entries: Vec<StoredEntry>) -> Result<Vec<Vec<StoredEntry>>, CallError> {
    let mut entries = entries.into_iter().peekable();
    let verify_location = |expected: &LogLocation| {
        let (mut found, mut verified) = (LogLocation::new(expected.volume_id, expected.first_deal_index), Vec::new());
        while let Some(entry) = entries.next_if(|entry| {
            expected.deal_indices().contains(&entry.deal_index)
                && entry.leaves.entry.file_id == blake3::hash(&entry.bytes).into()
        }) {
            found.add_entry(entry.deal_index, &entry.leaves);
            verified.push(entry);
        }
        let build_error = || CallError::Invalid(format!("the catalog entries give {found:?}, expected {expected:?}"));
        (found == *expected).then_some(verified).ok_or_else(build_error)
    };
    locations.iter().map(verify_location).collect()
}

/// Fetches all pages of `request`.
async fn fetch_entries(node: &Node, mut request: CatalogLogRequest) -> Result<Vec<StoredEntry>, CallError> {
    let mut entries = Vec::new();
    while !request.deal_indices.is_empty() {
        let page = node.send_request(&request).await?;
        if page.is_empty() {
            break;
        }
        for entry in page {
            match request.deal_indices.first_mut() {
                Some(indices) if indices.contains(&entry.deal_index) => indices.start = entry.deal_index + 1,
                _ => return Err(CallError::Invalid(format!("deal_index {} is out of order", entry.deal_index))),
            }
            request.deal_indices.retain(|indices| !indices.is_empty());
            entries.push(entry);
        }
    }
    Ok(entries)
}

impl Client {
    /// Fetches `account`, which has the positions of its log, from the state of a recent final block.
    pub async fn fetch_account_state(&self, account: &AccountKey) -> Result<AccountState, ClientError> {
        let (StateOrigin { height, .. }, entry) = self.state.accounts.run_query(account.id).await?;
        if entry.is_none() {
            self.check_account_id(account).await?;
        }
        let account = entry.unwrap_or_else(|| Account::new(account.keyring.public_key()));
        Ok(AccountState { account, height })
    }

    /// Asks the nearest node for `account_id` as of the last change of its log. Nodes of earlier releases do not answer.
    pub async fn fetch_account_hint(&self, account_id: AccountId) -> Option<AccountHint> {
        let node = self.light_client.directory.list_nearest_nodes(1).pop()?;
        let (height, state_root, proof) = node.send_request(&CatalogTipRequest { account_id }).await.ok()?;
        let account = crate::chain::verify_entries(&state_root, &[account_id], &[proof]).ok()?.pop()??;
        Some(AccountHint { state: AccountState { account, height }, state_root })
    }

    /// Returns a hint of the last block, final or not, that changed the log of `account_id`.
    pub async fn find_last_log_change(&self, account_id: AccountId) -> Height {
        let request = &CatalogChangeRequest { account_id };
        let mut hedge = self.light_client.hedge_across_nodes(|node| async move { node.send_request(request).await });
        let (quorum, mut max_height) = (self.light_client.directory.get_quorum(), 0);
        hedge.start_calls(quorum);
        for _ in 0..quorum {
            max_height = hedge.wait_for_response().await.map_or(0, |(_, height)| height).max(max_height);
        }
        max_height
    }

    /// Reads and verifies the entries of `locations`. An expired location has none.
    pub async fn read_log(&self, account_id: AccountId, locations: &[LogLocation]) -> Vec<LocationResult> {
        let mut locations = locations.to_vec();
        locations.sort_by_key(|location| (location.volume_id, location.first_deal_index));
        let groups = Vec::from_iter(locations.chunk_by(|left, right| left.volume_id == right.volume_id).map(Vec::from));
        let read_group = |locations: Vec<LogLocation>| async move {
            match self.read_volume_log(account_id, &locations).await {
                Ok(entries) => Vec::from_iter(locations.into_iter().zip(entries.into_iter().map(Ok))),
                Err(error) => locations.into_iter().map(|location| (location, Err(error.clone()))).collect(),
            }
        };
        futures::stream::iter(groups).map(read_group).buffer_unordered(MAX_CONCURRENT_VOLUMES).concat().await
    }

    /// `locations` are in one volume, in ascending order.
    async fn read_volume_log(
        &self,
        account_id: AccountId,
        locations: &[LogLocation],
    ) -> Result<Vec<Vec<StoredEntry>>, ClientError> {
        let (volume_id, light_client) = (locations[0].volume_id, &self.light_client);
        let subject = &format!("the catalog entries in volume {volume_id}");
        let ask_nodes = |nodes: Vec<Arc<Node>>, may_recover: bool| {
            let call_node = move |node: Arc<Node>| async move {
                let deal_indices = locations.iter().map(LogLocation::deal_indices).collect();
                let request = CatalogLogRequest { account_id, volume_id, deal_indices, may_recover };
                verify_entries(locations, fetch_entries(&node, request).await?)
            };
            Hedge::new(nodes, &light_client.query_delay, call_node).get_first_response(subject)
        };
        let known_ids = self.log_sources.0.lock().get(&volume_id).cloned().unwrap_or_default();
        if let Ok(entries) = ask_nodes(light_client.directory.find_operators(&known_ids), false).await {
            return Ok(entries);
        }
        let Some(volume) = self.state.volumes.run_query(volume_id).await? else {
            return Ok(vec![Vec::new(); locations.len()]);
        };
        let source_ids = BTreeSet::<OperatorId>::from_iter(volume.list_source_ids());
        let sources = light_client.resolve_operators(&source_ids).await;
        self.log_sources.0.lock().insert(volume_id, source_ids);
        match ask_nodes(sources, false).await {
            Ok(entries) => Ok(entries),
            Err(error) => {
                let nodes = light_client.directory.list_operators().into_iter().take(MAX_RECOVERING_NODES).collect();
                ask_nodes(nodes, true).await.or(Err(error))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use zinvault_ledger::catalog_log::EntryLeaves;
    use zinvault_ledger::deal::DealEntry;

    use super::*;
    use crate::FileDigest;

    fn build_deal(bytes: &[u8]) -> DealEntry {
        let FileDigest { file_id, sha256, size, .. } = FileDigest::from_bytes(bytes);
        DealEntry {
            account_id: Default::default(),
            file_id,
            sha256,
            size,
            sequence: 0,
            price: 1,
            first_chunk: 0,
            height: 0,
            recorded_at_ms: 0,
            expires_at_ms: 1,
        }
    }

    fn build_entry(deal_index: u32) -> StoredEntry {
        let bytes = vec![deal_index as u8];
        StoredEntry { deal_index, leaves: EntryLeaves { entry: build_deal(&bytes), file: None }, bytes }
    }

    #[test]
    fn holder_cannot_withhold_reorder_repeat_or_alter_entries() {
        let entries = [3, 5, 6].map(build_entry);
        let mut location = LogLocation::new(7, 3);
        entries.iter().for_each(|entry| location.add_entry(entry.deal_index, &entry.leaves));
        let select = |indices: &[usize]| Vec::from_iter(indices.iter().map(|&index| entries[index].clone()));
        assert_eq!(verify_entries(&[location], select(&[0, 1, 2])).unwrap(), [entries.to_vec()]);
        let [mut other_bytes, mut other_time, mut other_file] = [(); 3].map(|()| entries.to_vec());
        other_bytes[1].bytes = entries[0].bytes.clone();
        other_time[1].leaves.entry.recorded_at_ms += 1;
        other_file[1].leaves.file = Some(build_deal(b"file"));
        let selections = [&[][..], &[0, 1], &[0, 2], &[1, 2], &[1, 0, 2], &[0, 0, 1, 2]].map(select);
        for forged in selections.into_iter().chain([other_bytes, other_time, other_file]) {
            assert!(verify_entries(&[location], forged.clone()).is_err(), "{forged:?}");
        }
    }
}
