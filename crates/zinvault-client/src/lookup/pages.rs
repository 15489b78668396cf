//! Lists the volumes that a full answer of an index omits.

use std::sync::Arc;

use zinvault_ledger::ids::{FileId, Height, VolumeId};

use crate::ClientError;
use crate::chain::LightClient;
use crate::transport::{CallError, Node};
use crate::wire::{LookupPageRequest, MAX_FILE_VOLUMES, VolumeLocation};

/// Bounds what a lying index can cause. It allows three times the 40,000 volumes of a full archive.
const MAX_PAGE_COUNT: usize = 128;

/// Appends to `volumes` all those below `before_volume_id` that a quorum of operators list.
pub(super) async fn fetch_pages(
    light_client: &LightClient,
    file_id: FileId,
    mut before_volume_id: VolumeId,
    min_height: Height,
    volumes: &mut Vec<VolumeLocation>,
) -> Result<(), ClientError> {
    let quorum = light_client.resolve_quorum().await;
    for _ in 0..MAX_PAGE_COUNT {
        let request = &LookupPageRequest { file_id, before_volume_id };
        let call_node = |node: Arc<Node>| async move {
            let mut response = node.send_request(request).await?;
            let page = response.files.pop().filter(|page| page.len() <= MAX_FILE_VOLUMES);
            let page = page.filter(|page| page.iter().all(|location| location.volume_id < request.before_volume_id));
            page.filter(|_| response.indexed_height >= min_height).ok_or_else(|| {
                CallError::Invalid(format!("the page does not answer {request:?} at height {min_height}"))
            })
        };
        let mut hedge = light_client.hedge_across_quorum(&quorum, call_node);
        let (responses, true) = hedge.wait_for_quorum(&quorum).await else {
            return Err(hedge.build_error(&format!("the volumes of file {file_id} below {before_volume_id}")));
        };
        let mut next_volume_id = None;
        for (_, page) in responses {
            next_volume_id = next_volume_id.max(page.get(MAX_FILE_VOLUMES - 1).map(|location| location.volume_id));
            volumes.extend(page);
        }
        drop(hedge);
        let Some(next_volume_id) = next_volume_id else { return Ok(()) };
        before_volume_id = next_volume_id;
    }
    Err(ClientError::Unavailable(format!("the volumes of file {file_id} fill over {MAX_PAGE_COUNT} pages")))
}
