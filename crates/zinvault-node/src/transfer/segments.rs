//! A pipeline of requests that yields verified plaintext in order.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use tokio_util::task::AbortOnDropHandle;
use zinvault_ledger::deal::DealEntry;
use zinvault_seal::Hash;
use zinvault_seal::content::{OutboardHasher, Subtree, count_segments};

use super::messages::{FileRef, MAX_CONTENT_LENGTH, MAX_ITEM_COUNT, Query};
use super::request::PeerError;
use super::source::{REQUEST_SPACING, TransferError, VolumeSource};
use super::window::{MIN_WINDOW, RequestWindow};
use crate::run_blocking;

/// The least first window of a standby, which holds the uploads of a few blocks. It also feeds eight sealing threads.
const STANDBY_WINDOW: usize = 16;

/// Consecutive segments of one file.
#[derive(Debug, Clone)]
pub struct SegmentRange {
    pub deal_index: u32,
    pub entry: DealEntry,
    pub segments: Range<u64>,
    /// Whether the first segment of the range must carry the file's outboard.
    pub needs_outboard: bool,
}

/// One segment, verified against the file id.
#[derive(Debug, Clone)]
pub struct FetchedSegment {
    pub deal_index: u32,
    pub entry: DealEntry,
    pub segment_index: u64,
    /// The plaintext, without padding.
    pub content: Vec<u8>,
    /// See [`SegmentRange::needs_outboard`].
    pub outboard: Option<Vec<u8>>,
}

/// A failed batch is requested again in this many parts, since each source may lack a different segment.
const SPLIT_PART_COUNT: usize = 8;

type BatchResult = Result<Vec<FetchedSegment>, TransferError>;

struct RunningBatch {
    /// With empty contents.
    segments: Vec<FetchedSegment>,
    task: AbortOnDropHandle<(BatchResult, Duration)>,
}

/// Yields the segments of a list of ranges in order. Requests proceed in the background until it is dropped.
pub struct SegmentStream {
    source: VolumeSource,
    unrequested: VecDeque<SegmentRange>,
    in_flight: VecDeque<RunningBatch>,
    ready: std::vec::IntoIter<FetchedSegment>,
    window: RequestWindow,
}

impl VolumeSource {
    /// Starts to fetch `ranges`. Small files share a request, and the requests are spread over the holders.
    pub fn fetch_segments(&self, ranges: impl IntoIterator<Item = SegmentRange>) -> SegmentStream {
        let mut stream = SegmentStream {
            source: self.clone(),
            unrequested: ranges.into_iter().filter(|range| !range.segments.is_empty()).collect(),
            in_flight: VecDeque::new(),
            ready: Default::default(),
            window: RequestWindow::new(MIN_WINDOW),
        };
        stream.fill_window();
        stream
    }

    /// Fills in the content of each of `batch`, and each outboard that is `Some`.
    async fn fetch_batch(&self, batch: Vec<FetchedSegment>) -> BatchResult {
        // The outboard of a file of one segment is computed from its content. A batch has at most one other.
        let large_index = batch.iter().position(needs_fetched_outboard);
        let fetch_outboard = async {
            let Some(segment) = large_index.map(|index| &batch[index]) else { return Ok(None) };
            self.fetch_outboard(segment.deal_index, segment.entry).await.map(Some)
        };
        let fetch_contents = self.try_peers(|peer| {
            let batch = batch.clone();
            async move {
                let contents =
                    self.request(peer, Query::Segments(batch.iter().map(describe_segment).collect())).await?;
                run_blocking(move || verify_contents(batch, contents)).await
            }
        });
        let (outboard, mut segments) = futures::try_join!(fetch_outboard, fetch_contents)?;
        if let Some(index) = large_index {
            segments[index].outboard = outboard;
        }
        Ok(segments)
    }
}

impl SegmentStream {
    /// Starts with a window for the nearest holder's link, so that the uploads of a few blocks take one round trip.
    pub fn skip_slow_start(&mut self) {
        let round_trip = self.source.find_round_trip_range().unwrap_or_default().0;
        self.window = RequestWindow::new(STANDBY_WINDOW.max(round_trip.div_duration_f32(REQUEST_SPACING) as usize));
        self.fill_window();
    }

    /// Returns the next segment, or `None` after the last one. Drop the stream after a cancellation.
    ///
    /// An error that [`TransferError::is_unreadable`] stands for one segment. Drop the stream after any other.
    pub async fn next_segment(&mut self) -> Result<Option<FetchedSegment>, TransferError> {
        while self.ready.as_slice().is_empty()
            && let Some(RunningBatch { segments, task }) = self.in_flight.pop_front()
        {
            let is_waiting = !task.is_finished();
            let (result, duration) = match task.await {
                Ok(output) => output,
                Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                Err(_runtime_shutdown) => std::future::pending().await,
            };
            if segments.len() > 1 && result.as_ref().is_err_and(TransferError::is_incomplete_copy) {
                for part in segments.chunks(segments.len().div_ceil(SPLIT_PART_COUNT)).rev() {
                    self.in_flight.push_front(self.start_batch(part.to_vec()));
                }
                continue;
            }
            self.ready = result.inspect_err(|_| self.fill_window())?.into_iter();
            self.adjust_window(duration, is_waiting);
            self.fill_window();
        }
        Ok(self.ready.next())
    }

    /// Widens the window while the reader `is_waiting` for responses, unless they queue at their sources or here.
    fn adjust_window(&mut self, duration: Duration, is_waiting: bool) {
        let (size, round_trip) = (self.window.size(), self.source.find_round_trip_range().unwrap_or_default().1);
        let is_reader_behind = size > STANDBY_WINDOW && self.in_flight.iter().all(|it| it.task.is_finished());
        // The responses of one round trip arrive together, so the reader waits only about once for each window.
        let change = if is_waiting { size.div_ceil(2) as isize } else { -isize::from(is_reader_behind) };
        self.window.record_response(duration, round_trip, change);
    }

    fn fill_window(&mut self) {
        while self.in_flight.len() < self.window.size() && !self.unrequested.is_empty() {
            let batch = self.take_batch();
            self.in_flight.push_back(self.start_batch(batch));
        }
    }

    fn start_batch(&self, segments: Vec<FetchedSegment>) -> RunningBatch {
        let (source, batch) = (self.source.clone(), segments.clone());
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            let start = Instant::now();
            (source.fetch_batch(batch).await, start.elapsed())
        }));
        RunningBatch { segments, task }
    }

    /// Takes as many segments as one response can hold, with empty contents.
    fn take_batch(&mut self) -> Vec<FetchedSegment> {
        let (mut batch, mut content_length) = (Vec::new(), 0);
        while let Some(range) = self.unrequested.front_mut() {
            let (deal_index, entry, segment_index) = (range.deal_index, range.entry, range.segments.start);
            let outboard = range.needs_outboard.then(Vec::new);
            let segment = FetchedSegment { deal_index, entry, segment_index, content: Vec::new(), outboard };
            content_length += Subtree::for_segment(entry.size, segment_index).map_or(0, |subtree| subtree.byte_count());
            let is_full = batch.len() == MAX_ITEM_COUNT || content_length > MAX_CONTENT_LENGTH;
            if is_full || (needs_fetched_outboard(&segment) && !batch.is_empty()) {
                break;
            }
            batch.push(segment);
            (range.segments.start, range.needs_outboard) = (segment_index + 1, false);
            if range.segments.is_empty() {
                self.unrequested.pop_front();
            }
        }
        batch
    }
}

fn needs_fetched_outboard(segment: &FetchedSegment) -> bool {
    segment.outboard.is_some() && count_segments(segment.entry.size) > 1
}

fn describe_segment(segment: &FetchedSegment) -> (FileRef, u64) {
    (FileRef { deal_index: segment.deal_index, file_id: segment.entry.file_id }, segment.segment_index)
}

fn verify_contents(
    mut batch: Vec<FetchedSegment>,
    contents: Vec<(Vec<u8>, Vec<Hash>)>,
) -> Result<Vec<FetchedSegment>, PeerError> {
    if contents.len() != batch.len() {
        return Err(PeerError::invalid(format_args!("it has {} segments, expected {}", contents.len(), batch.len())));
    }
    for (segment, (content, path)) in batch.iter_mut().zip(contents) {
        Subtree::for_segment(segment.entry.size, segment.segment_index)
            .and_then(|subtree| subtree.verify(&segment.entry.file_id, &content, &path))
            .map_err(PeerError::invalid)?;
        if segment.outboard.is_some() && !needs_fetched_outboard(segment) {
            let mut hasher = OutboardHasher::default();
            hasher.update(&content);
            segment.outboard = Some(hasher.finalize().1);
        }
        segment.content = content;
    }
    Ok(batch)
}
