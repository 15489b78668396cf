//! Fetches the entries of a catalog log from their holders, and verifies them against the ledger's digests.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::StreamExt;
use zinvault_ledger::catalog_log::LogLocation;
use zinvault_ledger::ids::{AccountId, OperatorId};

use crate::transport::{CallError, Hedge, Node};
use crate::wire::{CatalogLogRequest, StoredEntry};
use crate::{Client, ClientError};

const MAX_CONCURRENT_VOLUMES: usize = 32;
/// The operators that are asked to recover a volume whose holders do not answer.
const MAX_RECOVERING_NODES: usize = 3;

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
    pub(super) async fn read_log(&self, account_id: AccountId, locations: &[LogLocation]) -> Vec<LocationResult> {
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
        let known_ids = self.catalogs.source_ids.lock().get(&volume_id).cloned().unwrap_or_default();
        if let Ok(entries) = ask_nodes(light_client.directory.find_operators(&known_ids), false).await {
            return Ok(entries);
        }
        let Some(volume) = self.state.volumes.run_query(volume_id).await? else {
            return Ok(vec![Vec::new(); locations.len()]);
        };
        let source_ids = BTreeSet::<OperatorId>::from_iter(volume.list_source_ids());
        let sources = light_client.resolve_operators(&source_ids).await;
        self.catalogs.source_ids.lock().insert(volume_id, source_ids);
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
    use super::*;
    use crate::catalog::memory_store::MemoryStore;

    #[test]
    fn holder_cannot_withhold_reorder_repeat_or_alter_entries() {
        let entries = [3, 5, 6].map(|index| MemoryStore::build_entry(index, vec![index as u8], 0));
        let mut location = LogLocation::new(7, 3);
        entries.iter().for_each(|entry| location.add_entry(entry.deal_index, &entry.leaves));
        let select = |indices: &[usize]| Vec::from_iter(indices.iter().map(|&index| entries[index].clone()));
        assert_eq!(verify_entries(&[location], select(&[0, 1, 2])).unwrap(), [entries.to_vec()]);
        let [mut other_bytes, mut other_time, mut other_file] = [(); 3].map(|()| entries.to_vec());
        other_bytes[1].bytes = entries[0].bytes.clone();
        other_time[1].leaves.entry.recorded_at_ms += 1;
        other_file[1].leaves.file = Some(MemoryStore::build_deal(1));
        let selections = [&[][..], &[0, 1], &[0, 2], &[1, 2], &[1, 0, 2], &[0, 0, 1, 2]].map(select);
        for forged in selections.into_iter().chain([other_bytes, other_time, other_file]) {
            assert!(verify_entries(&[location], forged.clone()).is_err(), "{forged:?}");
        }
    }
}
