//! The first step of a look-up: the volumes that any operator of a quorum lists for a file, and no quorum omits.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use zinvault_ledger::ids::{FileId, Height, VolumeId};

use crate::ClientError;
use crate::chain::{LightClient, Quorum};
use crate::transport::{CallError, Node, QueryBatch};
use crate::wire::{LookupRequest, MAX_FILE_VOLUMES, NEWEST_FILE_VOLUMES, VolumeLocation};

/// One certificate can finalize several blocks, and the client may get it just before a healthy node does.
const MAX_LAG_RETRIES: u32 = 3;
/// Exceeds the number of operators in an honest location, and bounds the work that a false one causes.
const MAX_COMPARED_IDS: usize = 64;
/// Further operators get at least this long to settle whether a volume is invented.
pub(super) const MIN_DISPUTE_TIMEOUT: Duration = Duration::from_secs(1);
/// With a third of the operators in a quorum, a client sends about 1,000 look-ups a second at most.
const BATCH_INTERVAL_PER_VOTER: Duration = Duration::from_micros(333);

/// An operator's list of volumes for each file of a batch.
type IndexResponse = (Arc<Node>, Vec<Vec<VolumeLocation>>);

/// The volumes that may contain a file, newest first.
#[derive(Default)]
pub(super) struct FileVolumes {
    pub volumes: Vec<VolumeLocation>,
    /// Set if an operator's list was full. It may omit volumes below this one.
    pub page_volume_id: Option<VolumeId>,
    /// Set if fewer than a quorum of operators answered.
    pub error: Option<ClientError>,
    /// Set with `error` if the operators' URLs or weights have changed since the query began.
    pub is_directory_outdated: bool,
}

pub(super) async fn query_indexes(light_client: Arc<LightClient>, batch: QueryBatch<(FileId, Height), FileVolumes>) {
    let request = &LookupRequest { file_ids: batch.iter().map(|((file_id, _), _)| *file_id).collect() };
    let min_height = batch.iter().map(|((_, min_height), _)| *min_height).max().unwrap_or(0);
    let retry_delay = light_client.network.time_unit() / 50;
    let call_node = |node: Arc<Node>| async move {
        let (mut response, mut retries) = (node.send_request(request).await?, 0..MAX_LAG_RETRIES);
        while response.indexed_height < min_height && retries.next().is_some() {
            tokio::time::sleep(retry_delay).await;
            response = node.send_request(request).await?;
        }
        if response.indexed_height < min_height {
            let found = response.indexed_height;
            return Err(CallError::Invalid(format!("indexed_height is {found}, expected at least {min_height}")));
        }
        if response.files.len() != request.file_ids.len() {
            let (found, expected) = (response.files.len(), request.file_ids.len());
            return Err(CallError::Invalid(format!("the look-up has {found} results, expected {expected}")));
        }
        Ok(response.files)
    };
    let quorum = light_client.resolve_quorum().await;
    let operators = light_client.directory.list_operators();
    let mut hedge = light_client.hedge_across_quorum(&quorum, call_node);
    let (mut responses, is_reached) = hedge.wait_for_quorum(&quorum).await;
    let error = (!is_reached).then(|| hedge.build_error(&format!("the file index of {quorum}")));

    // Most quorums of a large network include a liar, whose invented volumes must not fail or delay a look-up.
    let deadline = tokio::time::Instant::now() + light_client.query_delay.get_delay().max(MIN_DISPUTE_TIMEOUT);
    let mut files = Vec::new();
    for file_index in 0..batch.len() {
        let (mut file, mut is_disputed) = merge_responses(&quorum, &responses, file_index);
        while is_disputed && let Ok(Some(response)) = tokio::time::timeout_at(deadline, hedge.wait_for_response()).await
        {
            hedge.start_calls(2);
            responses.push(response);
            (file, is_disputed) = merge_responses(&quorum, &responses, file_index);
        }
        files.push(file);
    }
    drop(hedge);
    let is_directory_outdated = error.is_some() && {
        light_client.refresh_directory_briefly().await;
        let was_listed = |node: &Arc<Node>| operators.iter().any(|listed| Arc::ptr_eq(listed, node));
        !light_client.directory.list_operators().iter().all(was_listed) || light_client.build_quorum() != quorum
    };
    for ((_, sender), file) in batch.into_iter().zip(files) {
        let _ = sender.send(Ok(FileVolumes { error: error.clone(), is_directory_outdated, ..file }));
    }
}

/// Returns the least time between two batches.
pub(super) fn compute_batch_interval(light_client: &LightClient) -> Duration {
    BATCH_INTERVAL_PER_VOTER * light_client.get_checkpoint().voters.voters.len() as u32
}

/// Merges the lists for one file. Also returns whether some volume is neither listed nor omitted by a quorum.
fn merge_responses(quorum: &Quorum, responses: &[IndexResponse], file_index: usize) -> (FileVolumes, bool) {
    let (mut locations_by_volume, mut page_volume_id) = (BTreeMap::<_, BTreeMap<_, _>>::new(), None);
    let mut complete_indices = Vec::new();
    for (response_index, (_, files)) in responses.iter().enumerate() {
        let locations = &files[file_index];
        if locations.len() >= MAX_FILE_VOLUMES {
            page_volume_id = page_volume_id.max(Some(locations[NEWEST_FILE_VOLUMES - 1].volume_id));
        } else {
            complete_indices.push(response_index);
        }
        for location in locations.iter().take(MAX_FILE_VOLUMES) {
            locations_by_volume.entry(location.volume_id).or_default().insert(response_index, location);
        }
    }
    let get_node = |response_index: &usize| &responses[*response_index].0;
    page_volume_id.take_if(|_| quorum.is_reached(complete_indices.iter().map(get_node)));
    let (mut volumes, mut is_disputed) = (Vec::new(), false);
    for locations in locations_by_volume.into_values() {
        if !quorum.is_reached(complete_indices.iter().filter(|index| !locations.contains_key(index)).map(get_node)) {
            is_disputed |= !quorum.is_reached(locations.keys().map(get_node));
            volumes.extend(locations.into_values().cloned());
        }
    }
    (FileVolumes { volumes: merge_locations(volumes), page_volume_id, ..FileVolumes::default() }, is_disputed)
}

pub(super) fn merge_locations(mut locations: Vec<VolumeLocation>) -> Vec<VolumeLocation> {
    locations.sort_by_key(|location| std::cmp::Reverse(location.volume_id));
    locations.dedup_by(|duplicate, kept| {
        let is_same_volume = duplicate.volume_id == kept.volume_id;
        if is_same_volume && duplicate.operator_ids != kept.operator_ids {
            duplicate.operator_ids.retain(|id| !kept.operator_ids.iter().take(MAX_COMPARED_IDS).any(|it| it == id));
            kept.operator_ids.append(&mut duplicate.operator_ids);
        }
        is_same_volume
    });
    locations
}
