//! Sends one large file over several connections, since Linux allows each only 4 MiB in flight.
//!
//! A connection takes the file's next segment whenever it has room. See `journal/decisions/parallel-uploads.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;
use zinvault_ledger::deal::{Deal, SignedDeal};

use super::transfer::{STREAM_CHUNK_LENGTH, Transfer};
use super::{Content, UploadRequest};
use crate::transport::{CallError, Node, stream_body};
use crate::wire::{ErrorCode, MAX_SEGMENT_CONNECTIONS, Resumption, SEGMENT_LENGTH, UploadOffsetRequest};

/// A file gets one connection for each of these in its round trip. One connection then carries up to 200 MB/s.
const ROUND_TRIP_PER_CONNECTION: Duration = Duration::from_millis(20);
/// A further connection pays for its slow start only if it carries this much.
const MIN_BYTES_PER_CONNECTION: u64 = 4 << 20;
/// The connections of all files of a client, beyond one for each.
const MAX_EXTRA_CONNECTIONS: usize = 24;
/// After its slow start, a file keeps one connection for each this many bytes that it sends in a round trip.
const BYTES_IN_FLIGHT_PER_CONNECTION: f64 = 400e3;
const SLOW_START_ROUND_TRIPS: u32 = 16;
/// After a file has needed only one connection, others get only one for this long, and so leave the link to filings.
const SLOW_LINK_DURATION: Duration = Duration::from_secs(60);

/// The connections that the large files of one client share.
pub(super) struct ConnectionBudget {
    permits: Semaphore,
    slow_link_time: Mutex<Option<Instant>>,
}

/// The connections of one file.
pub(super) struct Connections<'a> {
    budget: &'a ConnectionBudget,
    round_trip: Duration,
    /// One for each connection but the first.
    permits: Vec<SemaphorePermit<'a>>,
}

impl Default for ConnectionBudget {
    fn default() -> Self {
        Self { permits: Semaphore::new(MAX_EXTRA_CONNECTIONS), slow_link_time: Mutex::default() }
    }
}

impl ConnectionBudget {
    /// Reserves the connections for sending `byte_count` bytes to `node`, or returns `None` if one is all they get.
    pub fn reserve_connections(&self, node: &Node, byte_count: u64) -> Option<Connections<'_>> {
        let is_link_slow = self.slow_link_time.lock().is_some_and(|time| time.elapsed() < SLOW_LINK_DURATION);
        let round_trip = node.round_trip.get_minimum().filter(|_| !is_link_slow)?;
        let extra_count = count_connections(round_trip, byte_count) - 1;
        let permits = Vec::from_iter((0..extra_count).map_while(|_| self.permits.try_acquire().ok()));
        (!permits.is_empty()).then_some(Connections { budget: self, round_trip, permits })
    }
}

fn count_connections(round_trip: Duration, byte_count: u64) -> usize {
    let count = round_trip.div_duration_f64(ROUND_TRIP_PER_CONNECTION).ceil() as u64;
    count.min(byte_count / MIN_BYTES_PER_CONNECTION).clamp(1, MAX_SEGMENT_CONNECTIONS as u64) as usize
}

/// The segments of one attempt, which its connections take in order.
struct SegmentSource {
    transfer: Arc<Transfer>,
    content: Content,
    deal: Deal,
    /// Where the next segment starts. The lock makes the reads sequential, which the hash of the file needs.
    position: tokio::sync::Mutex<u64>,
    start_offset: u64,
    /// The bytes that the connections have taken.
    taken_length: AtomicU64,
    start_time: Instant,
    round_trip: Duration,
    is_link_slow: AtomicBool,
}

impl SegmentSource {
    /// Returns whether the rate so far makes the connection with `index` useful.
    fn needs_connection(&self, index: usize) -> bool {
        let round_trip_count = self.start_time.elapsed().div_duration_f64(self.round_trip);
        let bytes_in_flight = self.taken_length.load(Ordering::Relaxed) as f64 / round_trip_count;
        round_trip_count < f64::from(SLOW_START_ROUND_TRIPS)
            || bytes_in_flight >= index as f64 * BYTES_IN_FLIGHT_PER_CONNECTION
    }

    async fn take_segment(&self, connection_index: usize) -> std::io::Result<Option<(u64, Bytes)>> {
        let mut position = self.position.lock().await;
        if *position == self.deal.size {
            return Ok(None);
        } else if !self.needs_connection(connection_index) {
            self.is_link_slow.fetch_or(connection_index == 1, Ordering::Relaxed);
            return Ok(None);
        }
        let segment = self.transfer.read_next_chunk(&self.content, &self.deal, *position, SEGMENT_LENGTH).await?;
        let segment_index = *position / SEGMENT_LENGTH;
        *position += segment.len() as u64;
        Ok(Some((segment_index, segment)))
    }

    /// Streams the body of one connection. It sets `has_segment` once that has taken one.
    fn stream_segments(
        self: Arc<Self>,
        connection_index: usize,
        has_segment: Arc<AtomicBool>,
    ) -> impl Stream<Item = std::io::Result<Bytes>> {
        let segments = stream::try_unfold(self, move |source| {
            let has_segment = has_segment.clone();
            async move {
                let Some((index, segment)) = source.take_segment(connection_index).await? else {
                    return std::io::Result::Ok(None);
                };
                has_segment.store(true, Ordering::Relaxed);
                let index_bytes = stream::iter([Bytes::copy_from_slice(&index.to_le_bytes())]);
                Ok(Some((index_bytes.chain(source.clone().stream_chunks(segment)).map(Ok), source)))
            }
        });
        segments.try_flatten()
    }

    /// Counts each chunk when the connection takes it, so that even a slow link shows progress.
    fn stream_chunks(self: Arc<Self>, segment: Bytes) -> impl Stream<Item = Bytes> {
        stream::iter((0..segment.len()).step_by(STREAM_CHUNK_LENGTH as usize)).map(move |start| {
            let chunk = segment.slice(start..segment.len().min(start + STREAM_CHUNK_LENGTH as usize));
            let taken_length = self.taken_length.fetch_add(chunk.len() as u64, Ordering::Relaxed) + chunk.len() as u64;
            self.transfer.sent_length.fetch_max(self.start_offset + taken_length, Ordering::Relaxed);
            chunk
        })
    }
}

/// Sends the file from the offset of `resumption` on. Only the operator's answer to the deal counts as a refusal.
pub(super) async fn send_file(
    transfer: &Arc<Transfer>,
    node: &Node,
    deal: &SignedDeal,
    request: &UploadRequest,
    resumption: Resumption,
    Connections { budget, round_trip, permits }: Connections<'_>,
) -> Result<(), CallError> {
    let source = Arc::new(SegmentSource {
        transfer: transfer.clone(),
        content: request.content.clone(),
        deal: deal.deal,
        position: resumption.offset.into(),
        start_offset: resumption.offset,
        taken_length: AtomicU64::new(0),
        start_time: Instant::now(),
        round_trip,
        is_link_slow: AtomicBool::new(false),
    });
    let upload = UploadOffsetRequest { deal_id: deal.deal.compute_id(), token: resumption.token };
    let permits = [None].into_iter().chain(permits.into_iter().map(Some));
    let connections = permits.enumerate().map(async |(index, _permit)| {
        let has_segment = Arc::new(AtomicBool::new(false));
        let body = stream_body(source.clone().stream_segments(index, has_segment.clone()));
        let result = node.send_segments(&upload, body).await;
        if source.is_link_slow.load(Ordering::Relaxed) {
            *budget.slow_link_time.lock() = Some(Instant::now());
        }
        // The first connection takes whatever the others leave.
        if index == 0 || has_segment.load(Ordering::Relaxed) { result } else { Ok(()) }
    });
    let connections = try_join_all(connections);
    let main_request = node.send_parallel_upload(deal, transfer.volume_id, resumption, request.catalog_entry.clone());
    // The segments come first, so that one of their requests gets the connection that is already open.
    let result = tokio::select! {
        biased;
        Err(error) = connections => Err(CallError::Interrupted(error.to_string())),
        result = main_request => result,
    };
    match result {
        Err(CallError::Refused(refusal)) if matches!(refusal.code, ErrorCode::NotFound | ErrorCode::Unavailable) => {
            Err(CallError::Interrupted(refusal.to_string()))
        }
        result => result.map(drop),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_file_on_a_long_link_gets_several_connections() {
        for (round_trip_ms, byte_count, expected_count) in
            [(1, 1 << 30, 1), (50, 1 << 30, 3), (150, 35_000_000, 8), (150, 9_000_000, 2), (4_000, 0, 1)]
        {
            assert_eq!(count_connections(Duration::from_millis(round_trip_ms), byte_count), expected_count);
        }
    }
}
