//! The first step of a look-up: the union of the volumes that a quorum of operators list for each file.

use std::sync::Arc;

use zinvault_ledger::ids::{FileId, Height, VolumeId};

use crate::ClientError;
use crate::chain::LightClient;
use crate::transport::{Batch, CallError, Hedge, Node};
use crate::wire::{LookupRequest, MAX_FILE_VOLUMES, NEWEST_FILE_VOLUMES, VolumeLocation};

/// One certificate can finalize several blocks, and the client may get it just before a healthy node does.
const MAX_LAG_RETRIES: u32 = 3;

/// The volumes that may contain a file, newest first.
#[derive(Default)]
pub(super) struct FileVolumes {
    pub volumes: Vec<VolumeLocation>,
    /// Set if an operator's list was full. It may omit volumes below this one.
    pub page_volume_id: Option<VolumeId>,
    /// Set if fewer than a quorum of operators answered.
    pub error: Option<ClientError>,
    /// Set with `error` if the operators' URLs have changed since the query began.
    pub is_directory_outdated: bool,
}

pub(super) async fn query_indexes(light_client: Arc<LightClient>, batch: Batch<(FileId, Height), FileVolumes>) {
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
    let quorum = light_client.directory.get_quorum();
    let operators = light_client.directory.list_operators();
    let mut hedge = Hedge::new(operators.clone(), &light_client.query_delay, call_node);
    hedge.start_calls(quorum);

    let mut volumes_by_file = vec![(Vec::new(), None); batch.len()];
    let mut error = None;
    for _ in 0..quorum {
        let Some((_, files)) = hedge.wait_for_response().await else {
            error = Some(hedge.build_error(&format!("the file index of {quorum} operators")));
            break;
        };
        for ((volumes, page_volume_id), listed_volumes) in volumes_by_file.iter_mut().zip(files) {
            if listed_volumes.len() >= MAX_FILE_VOLUMES {
                *page_volume_id = Some(listed_volumes[NEWEST_FILE_VOLUMES - 1].volume_id).max(*page_volume_id);
            }
            volumes.extend(listed_volumes.into_iter().take(MAX_FILE_VOLUMES));
        }
    }
    let is_directory_outdated = error.is_some() && {
        light_client.refresh_directory_briefly().await;
        let was_listed = |node: &Arc<Node>| operators.iter().any(|listed| Arc::ptr_eq(listed, node));
        !light_client.directory.list_operators().iter().all(was_listed)
    };
    for ((_, sender), (volumes, page_volume_id)) in batch.into_iter().zip(volumes_by_file) {
        let _ = sender.send(Ok(FileVolumes {
            volumes: merge_locations(volumes),
            page_volume_id,
            error: error.clone(),
            is_directory_outdated,
        }));
    }
}

pub(super) fn merge_locations(mut locations: Vec<VolumeLocation>) -> Vec<VolumeLocation> {
    locations.sort_by_key(|location| std::cmp::Reverse(location.volume_id));
    locations.dedup_by(|duplicate, kept| {
        let is_same_volume = duplicate.volume_id == kept.volume_id;
        if is_same_volume && duplicate.operator_ids != kept.operator_ids {
            kept.operator_ids.append(&mut duplicate.operator_ids);
        }
        is_same_volume
    });
    locations
}
