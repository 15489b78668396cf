//! Tests whether a saved file can still be read, which its receipt does not show.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::FutureExt;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::standby::Protection;
use zinvault_ledger::volume::Volume;
use zinvault_seal::CHUNK_LENGTH;
use zinvault_seal::content::count_segments;

use super::{LAST_SEGMENT_INDEX, PROBE_TIMEOUT, SegmentSource, verify_segment};
use crate::transport::{CallError, Hedge, Node, sort_by_health};
use crate::wire::{DealAddress, ErrorCode, SEGMENT_LENGTH, SegmentResponse, WireError};
use crate::{AccountKey, Client};

/// A status reads this many segments at the end of a file.
const PROBED_SEGMENT_COUNT: usize = 4;

impl Client {
    /// Returns whether the network supplies the file's last segments, and the first one that a salvaged copy in
    /// `volume` lacks.
    pub(crate) async fn probe_segments(&self, deal: &DealEntry, volume: Option<&Volume>) -> bool {
        let gaps = volume.iter().flat_map(|it| &it.salvaged_copies).flat_map(|copy| &copy.record.gaps);
        let gaps = gaps.filter(|gap| deal.first_chunk < gap.end && gap.start < deal.end_chunk());
        let gap_offset = gaps.map(|gap| gap.start.saturating_sub(deal.first_chunk) * CHUNK_LENGTH as u64).min();
        let last_indices = (0..count_segments(deal.size)).rev().take(PROBED_SEGMENT_COUNT);
        let indices = BTreeSet::from_iter(last_indices.chain(gap_offset.map(|offset| offset / SEGMENT_LENGTH)));
        let source = SegmentSource::new(self, deal.file_id, None);
        for segment_index in indices {
            let segment = tokio::time::timeout(PROBE_TIMEOUT, source.fetch_segment(segment_index).boxed());
            if !matches!(segment.await, Ok(Ok(_))) {
                return false;
            }
        }
        true
    }

    /// Returns whether `reader` gets every segment of the file of `deal`, which this downloads and verifies.
    ///
    /// Another deal for the same bytes may expire or be withheld, so only this deal's copies and parity count.
    pub async fn is_deal_readable(&self, volume_id: VolumeId, deal: &DealEntry, reader: &Arc<AccountKey>) -> bool {
        let mut source = SegmentSource::new(self, deal.file_id, Some(reader.clone()));
        source.deal = Some(DealAddress { volume_id, first_chunk: deal.first_chunk });
        let has_copy = Box::pin(self.has_copy(&source, volume_id, deal, reader)).await;
        if !has_copy {
            let Ok(Some(volume)) = self.state.volumes.run_query(volume_id).await else { return false };
            if volume.find_protection() != Some(Protection::Parity) {
                return false;
            }
        }
        for segment_index in 0..count_segments(deal.size) - u64::from(has_copy) {
            if source.fetch_segment(segment_index).boxed().await.is_err() {
                return false;
            }
        }
        true
    }

    /// Returns whether an operator of the volume `volume_id` supplies the last segment of the file of `deal`.
    ///
    /// An earlier release may read that from another volume with the same file, if there is one. `source` then uses
    /// earlier releases only if no other node has a copy, and a copy must also pass an audit.
    async fn has_copy(
        &self,
        source: &SegmentSource<&Self>,
        volume_id: VolumeId,
        deal: &DealEntry,
        reader: &AccountKey,
    ) -> bool {
        let file_id = deal.file_id;
        let call_node = |node: Arc<Node>| async move {
            match source.request_segment(&node, LAST_SEGMENT_INDEX, false).await? {
                SegmentResponse::Segment(segment) => {
                    verify_segment(&file_id, LAST_SEGMENT_INDEX, segment).map(drop).map_err(CallError::from_invalid)
                }
                _ => Err(CallError::Refused(WireError::new(ErrorCode::NotFound, "the node has no copy"))),
            }
        };
        let volumes = self.lookup.find_deals(file_id, Some(reader.id)).await.volumes;
        let has_other_deal = volumes.len() > 1
            && self.lookup.find_deals(file_id, None).await.deals.iter().any(|it| it.volume_id != volume_id);
        let operator_ids = volumes.into_iter().filter(|it| it.volume_id == volume_id).flat_map(|it| it.operator_ids);
        let operator_ids = BTreeSet::from_iter(operator_ids);
        let nodes = sort_by_health(self.light_client.resolve_operators(&operator_ids).await);
        source.add_holders(&nodes);
        if has_other_deal {
            source.allows_fallback.store(false, Ordering::Relaxed);
            if Hedge::new(nodes.clone(), &self.segment_delay, call_node).wait_for_response().await.is_some() {
                return true;
            }
            source.allows_fallback.store(true, Ordering::Relaxed);
            if !self.has_proven_copy(volume_id, deal, reader).boxed().await {
                return false;
            }
        }
        Hedge::new(nodes, &self.segment_delay, call_node).wait_for_response().await.is_some()
    }
}
