//! Tests whether a saved file can still be read, which its receipt does not show.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt};
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::standby::Protection;
use zinvault_ledger::volume::Volume;
use zinvault_seal::CHUNK_LENGTH;
use zinvault_seal::content::count_segments;

use super::compute_segment_length;
use super::source::{LAST_SEGMENT, PartAnswer, SegmentSource};
use crate::transport::{CallError, Node, TransferHedge};
use crate::wire::{DealAddress, ErrorCode, FilePart, SEGMENT_LENGTH, WireError};
use crate::{AccountKey, Client};

/// A status reads this many segments at the end of a file.
const PROBED_SEGMENT_COUNT: usize = 4;
/// A referral and a segment each take a new connection and one request: four round trips of up to 4 s.
const PROBE_TIMEOUT: Duration = Duration::from_secs(18);
/// The most segments of one file that are checked at once, if the link's window has room for them.
const MAX_CHECKED_SEGMENTS: usize = 16;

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
            let reservation = self.reads.downlink.force_reserve(compute_segment_length(deal.size, segment_index));
            let segment = source.fetch_part(FilePart::Segment(segment_index), reservation).boxed();
            if !matches!(tokio::time::timeout(PROBE_TIMEOUT, segment).await, Ok(Ok(_))) {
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
        let source = &source;
        let check_segment = |segment_index| async move {
            let reservation = self.reads.downlink.reserve(compute_segment_length(deal.size, segment_index)).await;
            source.fetch_part(FilePart::Segment(segment_index), reservation).boxed().await.is_ok()
        };
        let checks = futures::stream::iter(0..count_segments(deal.size) - u64::from(has_copy)).map(check_segment);
        checks.buffer_unordered(MAX_CHECKED_SEGMENTS).all(std::future::ready).await
    }

    /// Returns whether an operator of the volume `volume_id` supplies the last segment of the file of `deal`.
    async fn has_copy(
        &self,
        source: &SegmentSource<&Self>,
        volume_id: VolumeId,
        deal: &DealEntry,
        reader: &AccountKey,
    ) -> bool {
        let file_id = deal.file_id;
        let call_node = |node: Arc<Node>| async move {
            match source.request_part(&node, LAST_SEGMENT, false).await? {
                PartAnswer::Part(_) => Ok(()),
                _ => Err(CallError::Refused(WireError::new(ErrorCode::NotFound, "the node has no copy"))),
            }
        };
        let volumes = self.lookup.find_deals(file_id, Some(reader.id)).await.volumes;
        let operator_ids = volumes.into_iter().filter(|it| it.volume_id == volume_id).flat_map(|it| it.operator_ids);
        let operator_ids = BTreeSet::from_iter(operator_ids);
        let nodes = self.light_client.resolve_operators(&operator_ids).await;
        source.add_holders(&nodes);
        let length = compute_segment_length(deal.size, count_segments(deal.size) - 1);
        let reservation = self.reads.downlink.reserve(length).await;
        let mut hedge = TransferHedge::new(&self.reads.timers, &reservation, std::iter::empty(), call_node);
        hedge.add_holders(nodes);
        hedge.wait_for_response().await.inspect(|_| hedge.record_delivery(length as usize)).is_some()
    }
}
