//! Verified reads. No byte is returned before its segment is checked against the file id.
//!
//! The methods of [`Client`] always ask the holders. Only a [`ReadCache`] answers from memory.

mod cache;
mod copy_check;
mod decryption;
mod locator;
mod read_ahead;
mod readability;
mod source;

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt};
use hashlink::LruCache;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;
use zinvault_encryption::FileCipher;
use zinvault_ledger::ids::{FileId, OperatorId};
use zinvault_seal::content::count_segments;

pub use self::cache::{CacheStatistics, ReadCache};
pub(crate) use self::copy_check::AuditedHolder;
use self::decryption::{PLAINTEXT_SEGMENT_LENGTH, decrypt_segment};
use self::read_ahead::{MAX_READ_AHEAD_PARTS, Priority, ReadLimits, read_ahead};
use self::source::{LAST_SEGMENT, SegmentSource, VerifiedPart};
use crate::chain::LightClient;
use crate::transport::{Batcher, Downlink, TransferTimers};
use crate::wire::{FilePart, SEGMENT_LENGTH};
use crate::{AccountKey, Client, ClientError};

/// What a segment counts in the link's window while the file's size is unknown.
const ASSUMED_SEGMENT_LENGTH: u64 = 64 << 10;
/// The files whose holders a client remembers.
const MAX_LOCATED_FILES: usize = 32_768;
/// A read of more segments learns all of the file's holders, in order to spread its requests.
const MAX_SINGLE_HOLDER_SEGMENTS: u64 = 8;

/// What all reads of one client share.
pub(crate) struct ReadState {
    downlink: Arc<Downlink>,
    timers: Arc<TransferTimers>,
    locator: Batcher<FileId, Vec<OperatorId>>,
    read_ahead_permits: Arc<Semaphore>,
    copy_checks: copy_check::CopyChecks,
    /// A hint.
    holder_ids: Mutex<LruCache<FileId, Box<[OperatorId]>>>,
    /// When each of these operators was last found to lack the route of a [`crate::wire::ReadRequest`].
    earlier_release_times: Mutex<HashMap<OperatorId, Instant>>,
}

impl ReadState {
    /// Spawns the batching task.
    pub fn spawn(light_client: Arc<LightClient>) -> Self {
        let (downlink, timers) = (Downlink::new(), Arc::<TransferTimers>::default());
        Self {
            downlink: downlink.clone(),
            timers: timers.clone(),
            locator: Batcher::spawn(move |batch| {
                locator::locate_files(light_client.clone(), downlink.clone(), timers.clone(), batch)
            }),
            read_ahead_permits: Arc::new(Semaphore::new(MAX_READ_AHEAD_PARTS)),
            copy_checks: Default::default(),
            holder_ids: Mutex::new(LruCache::new(MAX_LOCATED_FILES)),
            earlier_release_times: Mutex::default(),
        }
    }
}

/// A file whose size is verified.
#[derive(Clone)]
pub struct FileReader {
    source: Arc<SegmentSource<Arc<Client>>>,
    /// That of the stored file.
    size: u64,
    /// Set if the reader returns a private file's plaintext.
    cipher: Option<Arc<FileCipher>>,
    /// Set if the file was opened by fetching it.
    last_segment: Option<Bytes>,
    priority: Priority,
    cache: Option<Arc<ReadCache>>,
}

impl Client {
    /// Opens a file by fetching its last segment, which proves the size. For most files that is the only one.
    pub async fn open_file(self: &Arc<Self>, file_id: FileId) -> Result<FileReader, ClientError> {
        self.open_file_as(file_id, None).await
    }

    /// Like [`Client::open_file`], and also from the withheld deals of `reader`.
    pub async fn open_file_as(
        self: &Arc<Self>,
        file_id: FileId,
        reader: Option<Arc<AccountKey>>,
    ) -> Result<FileReader, ClientError> {
        SegmentSource::new(self.clone(), file_id, reader).open_file(Priority::Immediate, ASSUMED_SEGMENT_LENGTH).await
    }

    /// Like [`Client::open_file_as`], for one of many files. Its segments wait until the link has room for them.
    pub async fn open_queued_file(
        self: &Arc<Self>,
        file_id: FileId,
        reader: Option<Arc<AccountKey>>,
        expected_size: u64,
    ) -> Result<FileReader, ClientError> {
        let length = compute_segment_length(expected_size, count_segments(expected_size) - 1);
        let source = SegmentSource::new(self.clone(), file_id, reader);
        source.add_holders(&self.light_client.directory.find_operators(&self.reads.locator.run_query(file_id).await?));
        source.open_file(Priority::Queued, length).await
    }
}

impl SegmentSource<Arc<Client>> {
    async fn open_file(self, priority: Priority, expected_length: u64) -> Result<FileReader, ClientError> {
        let reservation = priority.reserve(&self.client.reads.downlink, expected_length).await;
        let source = Arc::new(self);
        let VerifiedPart { file_size, bytes, .. } = Box::pin(source.fetch_part(LAST_SEGMENT, reservation)).await?;
        Ok(FileReader { source, size: file_size, cipher: None, last_segment: Some(bytes), priority, cache: None })
    }
}

fn compute_segment_length(file_size: u64, segment_index: u64) -> u64 {
    (file_size - segment_index * SEGMENT_LENGTH).min(SEGMENT_LENGTH)
}

/// Returns the part of `range` that lies in `segment`, which has the index `segment_index`.
fn select_bytes(
    cipher: Option<&FileCipher>,
    file_id: FileId,
    segment: Bytes,
    segment_index: u64,
    range: &Range<u64>,
) -> Result<Bytes, ClientError> {
    if let Some(cipher) = cipher {
        return decrypt_segment(cipher, file_id, &segment, segment_index, range.clone());
    }
    let offset = segment_index * SEGMENT_LENGTH;
    let part = &segment[range.start.saturating_sub(offset) as usize..segment.len().min((range.end - offset) as usize)];
    // A slice would keep the whole segment in memory.
    Ok(if part.len() < segment.len() { Bytes::copy_from_slice(part) } else { segment })
}

impl FileReader {
    /// Returns the file's size in bytes.
    pub fn size(&self) -> u64 {
        self.cipher.as_ref().map_or(self.size, |cipher| cipher.plaintext_size())
    }

    /// Returns the part of `range` that lies in the file, and the indices of its segments.
    fn locate_range(&self, range: Range<u64>) -> (Range<u64>, Range<u64>) {
        let (start, end) = (range.start, range.end.min(self.size()));
        let length = if self.cipher.is_some() { PLAINTEXT_SEGMENT_LENGTH } else { SEGMENT_LENGTH };
        (start..end, if start < end { start / length..end.div_ceil(length) } else { 0..0 })
    }

    /// Returns the part of `range` that lies in the file, if that is within one segment and needs no request.
    pub fn find_buffered_range(&self, range: Range<u64>) -> Option<Bytes> {
        let (range, Range { start: segment_index, end }) = self.locate_range(range);
        let segment = match end - segment_index {
            0 => return Some(Bytes::new()),
            1 => self.last_segment.clone().filter(|_| end == count_segments(self.size)),
            _ => return None,
        };
        let segment = segment.or_else(|| self.cache.as_ref()?.find_segment(self.source.file_id, segment_index))?;
        select_bytes(self.cipher.as_deref(), self.source.file_id, segment, segment_index, &range).ok()
    }

    /// Streams the part of `range` that lies in the file.
    pub fn read_range(self, range: Range<u64>) -> impl Stream<Item = Result<Bytes, ClientError>> + Send + Unpin {
        if let Some(bytes) = self.find_buffered_range(range.clone()) {
            return futures::stream::iter((!bytes.is_empty()).then_some(Ok(bytes))).left_stream();
        }
        let (range, segment_indices) = self.locate_range(range);
        let Self { source, size, cipher, mut last_segment, priority, cache } = self;
        let ReadState { downlink, read_ahead_permits, .. } = &source.client.reads;
        let limits = ReadLimits { downlink: downlink.clone(), permits: read_ahead_permits.clone(), priority };
        let last_index = count_segments(size) - 1;
        let is_long = segment_indices.end - segment_indices.start > MAX_SINGLE_HOLDER_SEGMENTS;
        last_segment.take_if(|_| !segment_indices.contains(&last_index));
        // A long read holds its last segment throughout only while memory is plentiful.
        let has_memory =
            is_long && last_segment.is_some() && read_ahead_permits.available_permits() > MAX_READ_AHEAD_PARTS / 2;
        let mut last_permit = has_memory.then(|| read_ahead_permits.clone().try_acquire_owned().ok()).flatten();
        last_segment.take_if(|_| is_long && last_permit.is_none());
        if is_long {
            source.start_holder_lookup();
        }
        let prepare_fetch = move |segment_index| {
            let (source, cache, cipher, range) = (source.clone(), cache.clone(), cipher.clone(), range.clone());
            let known_bytes = last_segment.take_if(|_| segment_index == last_index);
            last_permit.take_if(|_| known_bytes.is_some());
            let length = if known_bytes.is_some() { 0 } else { compute_segment_length(size, segment_index) };
            let fetch_segment = move |reservation| async move {
                let segment = match (known_bytes, cache) {
                    (Some(bytes), _) => bytes,
                    (None, Some(cache)) => cache.read_segment(&source, segment_index, reservation).await?,
                    (None, None) => source.fetch_part(FilePart::Segment(segment_index), reservation).await?.bytes,
                };
                select_bytes(cipher.as_deref(), source.file_id, segment, segment_index, &range)
            };
            (length, fetch_segment)
        };
        read_ahead(segment_indices.map(prepare_fetch), limits)
            .map(|result| result.map_err(|error| ClientError::Unavailable(error.to_string()))?)
            .right_stream()
    }

    /// Reads the whole file into memory.
    pub async fn read_to_vec(self) -> Result<Vec<u8>, ClientError> {
        self.read_range(0..u64::MAX).map_ok(Vec::from).try_concat().await
    }
}
