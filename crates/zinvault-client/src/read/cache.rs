//! A bounded cache of verified segments, through which equal requests also share one fetch.
//!
//! A *hit* needs a file that has not expired, and a recent proof that none of its deals is withheld. Any other read
//! goes to the holders. See `journal/decisions/read-cache.md`.

mod shared_fetch;

use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, select};
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use serde::Serialize;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::{AccountId, FileId};
use zinvault_seal::content::count_segments;

use self::shared_fetch::SharedFetches;
use super::read_ahead::Priority;
use super::source::{LAST_SEGMENT, SegmentSource, VerifiedPart};
use super::{ASSUMED_SEGMENT_LENGTH, FileReader, compute_segment_length};
use crate::receipt::Receipt;
use crate::time::get_current_time_ms;
use crate::transport::{Reservation, clock};
use crate::wire::{FilePart, MAX_BATCH_LENGTH};
use crate::withholding::PublicStatus;
use crate::{AccountKey, Client, ClientError, Content, FileDigest, UploadRequest};

/// What an entry takes beside its bytes, with the allocator's and the table's unused space.
const ENTRY_OVERHEAD_BYTES: u64 = 256;
/// Bounds the number of files of which the size and the expiry are known.
const BYTES_PER_FILE_RECORD: u64 = 4096;
const BYTES_PER_SHARD: u64 = 32 << 20;
/// The share of the capacity that a scan of many files, or of one large file, cannot evict.
const HOT_SHARE: f64 = 0.8;
/// An upload is cached if it takes at most this fraction of the capacity.
const MAX_UPLOAD_DIVISOR: u64 = 4;
/// A holder does not prove the expiry that it reports, so it is believed for at most this long.
const MAX_REPORTED_TERM_MS: u64 = 3_600_000;
/// The orders are proven ahead of time for this long after a read. An idle cache sends nothing.
const ACTIVE_PERIOD_MS: u64 = 15_000;

#[derive(Debug, Clone, Copy)]
struct FileRecord {
    size: u64,
    expires_at_ms: u64,
}

#[derive(Clone)]
struct SegmentWeighter;

impl Weighter<(FileId, u64), Bytes> for SegmentWeighter {
    fn weight(&self, _: &(FileId, u64), bytes: &Bytes) -> u64 {
        bytes.len() as u64 + ENTRY_OVERHEAD_BYTES
    }
}

/// How a [`ReadCache`] has been used.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct CacheStatistics {
    /// The memory that the segments take.
    pub cached_bytes: u64,
    /// The segments that were served from memory.
    pub hit_count: u64,
    /// The segments and size proofs that were requested from holders.
    pub fetch_count: u64,
}

/// When the cache was last read, and the signal that wakes its idle task.
#[derive(Default)]
struct Activity {
    /// On [`clock::read_ms`].
    active_until_ms: AtomicU64,
    signal: Notify,
}

/// Serves the public's reads of files that have been read or uploaded before.
///
/// It cannot tell whether the network still has a file. Whatever checks that must use the [`Client`].
pub struct ReadCache {
    client: Arc<Client>,
    files: Cache<FileId, FileRecord>,
    segments: Cache<(FileId, u64), Bytes, SegmentWeighter>,
    fetches: SharedFetches<(FileId, FilePart, Option<AccountId>), Result<VerifiedPart, ClientError>>,
    /// Bounds the bytes of uploads that wait for their verification.
    upload_permits: Arc<Semaphore>,
    max_upload_size: u32,
    activity: Arc<Activity>,
    hit_count: AtomicU64,
    fetch_count: AtomicU64,
    _proof_task: AbortOnDropHandle<()>,
}

impl ReadCache {
    /// Creates a cache of up to `capacity_bytes` of segments. With 0, every read goes to the holders.
    pub fn new(client: Arc<Client>, capacity_bytes: u64) -> Arc<Self> {
        let shard_count = (capacity_bytes / BYTES_PER_SHARD).clamp(1, 16) as usize;
        let mut options = OptionsBuilder::new();
        options.shards(shard_count).hot_allocation(HOT_SHARE).weight_capacity(capacity_bytes);
        let options = options.estimated_items_capacity((capacity_bytes / ASSUMED_SEGMENT_LENGTH) as usize).build();
        let options = options.expect("both capacities are set");
        let max_upload_size = u32::try_from(capacity_bytes / MAX_UPLOAD_DIVISOR).unwrap_or(u32::MAX);
        let activity = Arc::new(Activity::default());
        Arc::new_cyclic(|cache| Self {
            client,
            files: Cache::new((capacity_bytes / BYTES_PER_FILE_RECORD) as usize),
            segments: Cache::with_options(options, SegmentWeighter, Default::default(), DefaultLifecycle::default()),
            fetches: SharedFetches::default(),
            upload_permits: Semaphore::new(max_upload_size as usize).into(),
            max_upload_size,
            hit_count: 0.into(),
            fetch_count: 0.into(),
            _proof_task: AbortOnDropHandle::new(tokio::spawn(renew_proofs(cache.clone(), activity.clone()))),
            activity,
        })
    }

    /// Returns the current counts.
    pub fn get_statistics(&self) -> CacheStatistics {
        CacheStatistics {
            cached_bytes: self.segments.weight(),
            hit_count: self.hit_count.load(Ordering::Relaxed),
            fetch_count: self.fetch_count.load(Ordering::Relaxed),
        }
    }

    /// Opens a file without asking a holder, if that is a hit.
    ///
    /// It may first wait for another caller that is opening the file, and for a proof of the withholding orders.
    pub async fn find_file(self: &Arc<Self>, file_id: FileId, reader: Option<Arc<AccountKey>>) -> Option<FileReader> {
        if !self.files.contains_key(&file_id) {
            let reader_id = reader.as_ref().map(|reader| reader.id);
            for part in [LAST_SEGMENT, FilePart::LastChunk] {
                self.fetches.wait_for_fetch((file_id, part, reader_id)).await;
            }
        }
        let size = self.prove_hit(file_id).await?;
        Some(self.build_reader(Arc::new(self.build_source(file_id, reader)), size, None))
    }

    /// Like [`Client::open_permitted_file`]. Without `needs_content`, it fetches only the proof of the file's size.
    pub async fn open_file(
        self: &Arc<Self>,
        file_id: FileId,
        reader: Option<Arc<AccountKey>>,
        needs_content: bool,
    ) -> Result<FileReader, ClientError> {
        let (part, reader_id) =
            (if needs_content { LAST_SEGMENT } else { FilePart::LastChunk }, reader.as_ref().map(|it| it.id));
        let source = Arc::new(self.build_source(file_id, reader));
        let find_size = async || self.prove_hit(file_id).await.map(|size| (size, None));
        let to_size = |part: VerifiedPart| (part.file_size, part.segment_index.map(|_| part.bytes));
        let open = self.fetch_part(&source, part, None, find_size, to_size);
        let (size, last_segment) = self.client.run_permitted_read(file_id, reader_id, open).await?;
        Ok(self.build_reader(source, size, last_segment))
    }

    fn build_source(&self, file_id: FileId, reader: Option<Arc<AccountKey>>) -> SegmentSource<Arc<Client>> {
        SegmentSource::new(self.client.clone(), file_id, reader).with_expiry()
    }

    fn build_reader(
        self: &Arc<Self>,
        source: Arc<SegmentSource<Arc<Client>>>,
        size: u64,
        last_segment: Option<Bytes>,
    ) -> FileReader {
        FileReader {
            source,
            size,
            cipher: None,
            last_segment,
            priority: Priority::Immediate,
            cache: Some(self.clone()),
        }
    }

    fn find_unexpired_record(&self, file_id: FileId) -> Option<FileRecord> {
        self.files.get(&file_id).filter(|record| get_current_time_ms() < record.expires_at_ms)
    }

    /// Returns the file's size, if a read of it is a hit.
    async fn prove_hit(&self, file_id: FileId) -> Option<u64> {
        let (record, orders) = (self.find_unexpired_record(file_id)?, &self.client.state.orders);
        self.record_activity();
        match orders.get_public_status(file_id) {
            PublicStatus::Proven => Some(record.size),
            PublicStatus::Unproven => {
                let proof = Box::pin(timeout(orders.get_lease(), self.client.get_order_status(file_id, None)));
                if !matches!(proof.await, Ok(Ok(_))) {
                    orders.record_failed_proof();
                }
                let record = self.find_unexpired_record(file_id)?;
                (orders.get_public_status(file_id) == PublicStatus::Proven).then_some(record.size)
            }
            PublicStatus::Unprovable => None,
        }
    }

    fn record_activity(&self) {
        let (Activity { active_until_ms, signal }, now_ms) = (&*self.activity, clock::read_ms());
        // Most hits only read the value, so that the cores do not contend for it.
        if active_until_ms.load(Ordering::Relaxed) + 100 < now_ms + ACTIVE_PERIOD_MS {
            active_until_ms.store(now_ms + ACTIVE_PERIOD_MS, Ordering::Relaxed);
            signal.notify_one();
        }
    }

    /// Returns the segment if reading it is a hit without any request.
    pub(super) fn find_segment(&self, file_id: FileId, segment_index: u64) -> Option<Bytes> {
        self.find_unexpired_record(file_id)?;
        let is_public = self.client.state.orders.get_public_status(file_id) == PublicStatus::Proven;
        let bytes = self.segments.get(&(file_id, segment_index)).filter(|_| is_public)?;
        self.hit_count.fetch_add(1, Ordering::Relaxed);
        Some(bytes)
    }

    /// Returns the segment from memory, or else from a holder.
    pub(super) async fn read_segment(
        &self,
        source: &SegmentSource<Arc<Client>>,
        segment_index: u64,
        reservation: Reservation,
    ) -> Result<Bytes, ClientError> {
        let find_segment = async || {
            self.segments.contains_key(&(source.file_id, segment_index)).then_some(())?;
            self.prove_hit(source.file_id).await?;
            self.find_segment(source.file_id, segment_index)
        };
        self.fetch_part(source, FilePart::Segment(segment_index), Some(reservation), find_segment, |part| part.bytes)
            .await
    }

    /// Returns the result of `find_hit`, or else that of a fetch that begins after this call.
    ///
    /// A fetch that is already running may predate an order or an upload, so its result counts only as a hit.
    async fn fetch_part<T, H: Future<Output = Option<T>>>(
        &self,
        source: &SegmentSource<Arc<Client>>,
        part: FilePart,
        mut reservation: Option<Reservation>,
        find_hit: impl Fn() -> H,
        convert_part: impl FnOnce(VerifiedPart) -> T,
    ) -> Result<T, ClientError> {
        let (key, call_time) = ((source.file_id, part, source.get_reader_id()), Instant::now());
        loop {
            if let Some(hit) = find_hit().await {
                return Ok(hit);
            }
            let fetch = self.fetches.join_fetch(key);
            // The fetch that is already running has its own.
            let reservation = reservation.take().filter(|_| fetch.is_new);
            let fetch_and_insert = || async {
                let downlink = &self.client.reads.downlink;
                let reservation = reservation.unwrap_or_else(|| downlink.force_reserve(ASSUMED_SEGMENT_LENGTH));
                self.fetch_count.fetch_add(1, Ordering::Relaxed);
                let result = Box::pin(source.fetch_part(part, reservation)).await;
                result.inspect(|part| self.insert_part(source.file_id, part))
            };
            let (start_time, result) = fetch.run_once(fetch_and_insert).await;
            if start_time >= call_time {
                return result.map(convert_part);
            }
        }
    }

    fn insert_part(&self, file_id: FileId, part: &VerifiedPart) {
        let now_ms = get_current_time_ms();
        let Some(expires_at_ms) = part.expires_at_ms.filter(|expiry_ms| now_ms < *expiry_ms) else { return };
        if let Some(segment_index) = part.segment_index {
            self.segments.insert((file_id, segment_index), part.bytes.clone());
        }
        if part.segment_index.is_none_or(|index| index + 1 == count_segments(part.file_size)) {
            self.insert_record(file_id, part.file_size, expires_at_ms.min(now_ms + MAX_REPORTED_TERM_MS));
            self.record_activity();
        }
    }

    fn insert_record(&self, file_id: FileId, size: u64, expires_at_ms: u64) {
        if self.files.peek(&file_id).is_none_or(|record| record.expires_at_ms < expires_at_ms) {
            self.files.insert(file_id, FileRecord { size, expires_at_ms });
        }
    }

    /// Runs `upload`, which saves the file of `request`, and meanwhile keeps that file's bytes.
    ///
    /// They are served only once the upload has its receipt, which never waits for them. `content_guard` keeps the
    /// content readable until they are in memory.
    pub async fn cache_upload(
        self: &Arc<Self>,
        request: &UploadRequest,
        content_guard: impl Send + 'static,
        upload: Pin<&mut impl Future<Output = Result<Receipt, ClientError>>>,
    ) -> Result<Receipt, ClientError> {
        let start_insertion = Box::pin(async {
            let size = u32::try_from(request.digest.size).ok().filter(|size| *size <= self.max_upload_size)?;
            let permit = self.upload_permits.clone().acquire_many_owned(size).await.ok()?;
            let (cache, digest, content) = (self.clone(), request.digest, request.get_content());
            // A task, since one slow read of the disk can outlast the upload.
            Some(tokio::spawn(async move {
                cache.insert_content(&digest, &content).await;
                drop((permit, content_guard));
            }))
        });
        let result = match select(start_insertion, upload).await {
            Either::Left((_, upload)) => upload.await,
            Either::Right((result, _)) => result,
        };
        result.inspect(|receipt| {
            let DealEntry { file_id, size, expires_at_ms, .. } = *receipt.entry();
            self.insert_record(file_id, size, expires_at_ms);
        })
    }

    /// Keeps `content` if it matches `digest`.
    async fn insert_content(&self, digest: &FileDigest, content: &Content) {
        let (mut hasher, mut segments) = (blake3::Hasher::new(), Vec::new());
        for segment_index in 0..count_segments(digest.size) {
            let length = compute_segment_length(digest.size, segment_index) as usize;
            let Ok(bytes) = content.read_range(hasher.count(), length).await else { return };
            hasher.update(&bytes);
            // A slice would keep more memory than its weight says.
            segments.push(if matches!(content, Content::Memory(_)) { Bytes::copy_from_slice(&bytes) } else { bytes });
        }
        if FileId::from(hasher.finalize()) == digest.file_id {
            (0..).zip(segments).for_each(|(index, bytes)| self.segments.insert((digest.file_id, index), bytes));
        }
    }

    /// Proves the orders once more, with the status of some files that the last proof does not cover.
    async fn renew_proof(&self) {
        let orders = &self.client.state.orders;
        let file_ids = orders.select_unproven_files(self.files.iter().map(|(file_id, _)| file_id), MAX_BATCH_LENGTH);
        if !matches!(timeout(orders.get_lease(), orders.prove_public_files(file_ids)).await, Ok(Ok(()))) {
            orders.record_failed_proof();
        }
    }
}

/// Keeps the proof of the orders current while `cache` is being read, so that no hit waits for one.
async fn renew_proofs(cache: Weak<ReadCache>, activity: Arc<Activity>) {
    loop {
        activity.signal.notified().await;
        while clock::read_ms() < activity.active_until_ms.load(Ordering::Relaxed) {
            let Some(cache) = cache.upgrade() else { return };
            let next_time = Instant::now() + (cache.client.state.orders.get_lease() / 2).max(Duration::from_millis(10));
            cache.renew_proof().await;
            drop(cache);
            sleep_until(next_time).await;
        }
    }
}
