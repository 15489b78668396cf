//! The one write path: takes a write through its attempts, until the network has it or has refused it.
//!
//! `tests/write_model` checks these rules, and journal/decisions/catalog-as-log-replay.md has the counterexample for each.

use std::collections::HashSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;

use tokio::sync::SetOnce;
use tokio::time::Instant;
use zinvault_client::ClientError;
use zinvault_client::wire::{ErrorCode, WireError};
use zinvault_ledger::catalog_log::{LogPosition, MAX_ENTRY_BYTES};
use zinvault_ledger::codec;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::{Credits, FileId, Height};
use zinvault_ledger::reservation::ReservationTag;

use crate::entry::LogEntry;
use crate::records::{KeyHash, hash_path};
use crate::replay::{Status, WriteId};
use crate::session::{Session, WriteState};
use crate::store::SavedEntry;
use crate::tree::build_listing;
use crate::versions::{Versions, load_versions};
use crate::{Attributes, Catalog, CatalogStore, Change, Naming, Write, legacy};

/// An entry that has been sent is saved within this many time units with blocks, or never, since its deal expires.
const ABANDONED_WRITE_TIME_UNITS: u32 = 60;
/// After this time without a read of the log, a new write takes the last known length.
const VERSION_TIMEOUT: Duration = Duration::from_secs(1);
/// A longer change becomes a listing, which pays the price of a file but is not copied by a checkpoint.
const MAX_INLINE_BYTES: usize = 16 << 10;

/// A write that has begun. Later writes of the process to the same path take effect after it.
pub struct PendingWrite {
    /// The first attempt. Unless the write is resumed or conditional, `state` has its `if_version`.
    pub(crate) entry: LogEntry,
    /// Replaces `entry` on the network, for a write that an earlier release has spooled.
    pub(crate) legacy_write: Option<Box<legacy::StampedWrite>>,
    pub(crate) is_resumed: bool,
    /// Set if its entries are paid from the reservation of a bundle.
    pub(crate) reservation: Option<ReservationTag>,
    /// The hash of the entry that was sent last, while it may be on its way to the log.
    sent_entry_id: Mutex<Option<FileId>>,
    /// What its saved attempts have cost, except one that is attached to a file's deal.
    pub standalone_price: Arc<AtomicU64>,
    may_retry: AtomicBool,
    refused_keys: OnceLock<HashSet<KeyHash>>,
    /// Its keys, and its counter in [`Session::pending_writes`].
    registration: (Vec<KeyHash>, u64),
    state: Arc<WriteState>,
    session: Arc<Mutex<Session>>,
    store: Arc<dyn CatalogStore>,
}

/// The result of an attempt.
#[derive(Default)]
struct Outcome {
    rejected_keys: HashSet<KeyHash>,
    /// The keys for which a later write of the process makes it fail.
    preempted_keys: HashSet<KeyHash>,
    is_undecided: bool,
    /// The length of the log that shows this result.
    end_position: LogPosition,
}

impl PendingWrite {
    /// Returns the write's id, which is the same after a restart or a key rotation.
    pub fn get_id(&self) -> WriteId {
        self.entry.write_id
    }

    pub fn get_path(&self) -> Option<&[u8]> {
        self.entry.get_path()
    }

    pub fn is_conditional(&self) -> bool {
        self.entry.is_conditional
    }

    /// Returns whether the write has ended without changing `path`, which is one of its paths.
    pub fn is_refused(&self, path: &[u8]) -> bool {
        self.refused_keys.get().is_some_and(|keys| keys.contains(&hash_path(path)))
    }

    /// Lets a later conditional write of the process make this one fail, instead of waiting for it.
    pub fn allow_preemption(&self) {
        self.state.is_preemptible.store(true, Ordering::Relaxed);
    }

    /// Declares that the client has left. A rejected attempt is then not repeated, since it could replace a later write.
    pub fn stop_retries(&self) {
        self.may_retry.store(false, Ordering::Relaxed);
    }

    /// Declares that the write is not sent again, so that no later write waits for it.
    pub fn mark_abandoned(&self) {
        if let (Some(Naming { path: Some(path), attributes }), true) = (self.entry.naming.clone(), self.is_in_flight())
        {
            self.session.lock().abandoned_writes.insert(self.get_id(), (path, attributes));
        }
        let _ = self.state.end_signal.set(());
    }

    /// Replaces the attributes of the naming. Call it before the write is sent.
    pub fn set_attributes(&mut self, attributes: Attributes) {
        self.entry.naming.get_or_insert_default().attributes = attributes;
    }

    /// Returns the attributes of the naming, which may change until the write is sent.
    pub fn get_attributes_mut(&mut self) -> Option<&mut Attributes> {
        self.entry.naming.as_mut().map(|naming| &mut naming.attributes)
    }

    /// Replaces the naming by `change`, which must have the same path. Call it before the write is sent.
    pub fn replace_naming(&mut self, change: Change) {
        (self.entry.naming, self.entry.change) = (None, change);
    }

    /// Adds `change`, which must have no path. Call it before the write is sent.
    pub fn add_change(&mut self, change: Change) {
        self.entry.change.append(change);
    }

    fn is_in_flight(&self) -> bool {
        self.sent_entry_id.lock().is_some()
    }

    pub(crate) fn is_last_entry(&self, entry_id: Option<FileId>) -> bool {
        entry_id.is_some() && *self.sent_entry_id.lock() == entry_id
    }

    pub(crate) fn mark_settled(&self) {
        *self.sent_entry_id.lock() = None;
    }

    /// Judges the attempts from `if_version` on. The first of them is in the block of `first_height`.
    fn judge_attempts(
        &self,
        versions: &Versions,
        keys: &[KeyHash],
        if_version: LogPosition,
        first_height: Height,
    ) -> Outcome {
        let (mut outcome, may_yield) = (Outcome::default(), !self.entry.is_conditional && !self.is_resumed);
        for key in keys {
            let successor = || versions.find_successor(key, self.get_id(), if_version, Some(first_height));
            match versions.find_outcome(key, self.get_id(), if_version) {
                Status::Applied => {}
                Status::Rejected if let Some(successor) = successor().filter(|_| may_yield) => {
                    // Otherwise this write counts as the version before its successor.
                    outcome.preempted_keys.extend((successor.is_conditional || self.entry.is_atomic).then_some(key));
                }
                status => {
                    outcome.is_undecided |= status == Status::Undecided;
                    outcome.rejected_keys.insert(*key);
                }
            }
        }
        outcome
    }
}

impl Drop for PendingWrite {
    fn drop(&mut self) {
        self.mark_abandoned();
        let (write_id, session, store) = (self.get_id(), self.session.clone(), self.store.clone());
        let (keys, counter) = &self.registration;
        keys.iter().for_each(|key| drop(session.lock().pending_writes.remove(&(*key, *counter))));
        match tokio::runtime::Handle::try_current().ok().filter(|_| self.is_in_flight()) {
            Some(runtime) => drop(runtime.spawn(async move {
                let mut unit_count = 0;
                while unit_count < ABANDONED_WRITE_TIME_UNITS {
                    let height = store.get_final_height();
                    tokio::time::sleep(store.time_unit()).await;
                    unit_count += u32::from(store.get_final_height() > height);
                }
                session.lock().abandoned_writes.remove(&write_id);
            })),
            None => drop(session.lock().abandoned_writes.remove(&write_id)),
        }
    }
}

impl Catalog {
    /// Orders `write` among the process's writes, without any I/O.
    pub fn begin_write(&self, write: Write) -> PendingWrite {
        self.track_write(LogEntry::new(WriteId::default(), write), None)
    }

    /// Like [`Catalog::begin_write`], for a conditional write with an id from [`Catalog::wait_for_writes`].
    pub fn begin_write_as(&self, write_id: WriteId, write: Write) -> PendingWrite {
        self.track_write(LogEntry::new(write_id, write), Some(write_id))
    }

    /// Continues a write of an earlier process, from the result of [`Catalog::get_first_attempt`].
    ///
    /// It takes effect at most once, and fails if its path has changed since that process accepted it.
    pub fn resume_write(&self, entry: LogEntry) -> PendingWrite {
        let (write_id, start_height) = (entry.write_id, entry.start_height);
        let mut write = self.track_write(entry, Some(write_id));
        (write.is_resumed, write.entry.start_height) = (true, start_height);
        write
    }

    fn track_write(&self, mut entry: LogEntry, write_id: Option<WriteId>) -> PendingWrite {
        let (keys, is_conditional, mut session) = (entry.list_keys(), entry.is_conditional, self.session.lock());
        let own_id = session.allocate_id();
        (entry.write_id, entry.start_height) = (write_id.unwrap_or(own_id), self.store.get_final_height());
        let mut state = Arc::<WriteState>::default();
        if is_conditional || keys.is_empty() {
            let _ = state.if_version.set(entry.if_version);
        } else {
            state = Arc::new(WriteState { if_version: session.get_version(), ..WriteState::default() });
            session.pending_writes.extend(keys.iter().map(|key| ((*key, own_id.counter), state.clone())));
            session.last_write_time = Some(Instant::now());
            self.tail.poll_signals.iter().for_each(tokio::sync::Notify::notify_one);
        }
        PendingWrite {
            entry,
            legacy_write: None,
            is_resumed: false,
            reservation: None,
            sent_entry_id: Mutex::default(),
            standalone_price: Arc::default(),
            may_retry: true.into(),
            refused_keys: OnceLock::new(),
            registration: (keys, own_id.counter),
            state,
            session: self.session.clone(),
            store: self.store.clone(),
        }
    }

    /// Returns the first attempt of `write`, which is what [`Catalog::resume_write`] needs after a restart.
    pub async fn get_first_attempt(&self, write: &PendingWrite) -> LogEntry {
        if write.is_resumed {
            return write.entry.clone();
        }
        LogEntry { if_version: self.wait_for_version(&write.state.if_version).await, ..write.entry.clone() }
    }

    /// Reads the log's length unless it is recent, so that a write which begins soon need not wait for that.
    pub async fn prefetch_version(&self) {
        let version = self.session.lock().get_version();
        self.wait_for_version(&version).await;
    }

    async fn wait_for_version(&self, version: &SetOnce<LogPosition>) -> LogPosition {
        let read_log = async {
            let _guard = self.tail.read_lock.lock().await;
            Box::pin(self.extend_tail(0)).await
        };
        tokio::select! {
            biased;
            _ = version.wait() => {}
            _ = tokio::time::timeout(VERSION_TIMEOUT, read_log) => self.session.lock().set_end_position(0),
        }
        *version.wait().await
    }

    /// Builds the attempt that this process sends first.
    ///
    /// A resumed write saves an entry even if its condition has failed, which cancels the attempts of its first process.
    pub(crate) async fn prepare_attempt(&self, write: &PendingWrite) -> LogEntry {
        let (mut entry, keys) = (self.get_first_attempt(write).await, &write.registration.0);
        while write.is_resumed && write.legacy_write.is_none() && !keys.is_empty() {
            let (versions, end_position, result) = self.read_versions(keys, entry.if_version).await;
            let evaluate_key =
                |key| versions.evaluate_condition(key, entry.write_id, entry.if_version, entry.is_conditional);
            let status = keys.iter().map(evaluate_key).max().unwrap_or(Status::Applied);
            if end_position >= entry.if_version && (status != Status::Undecided || result.is_ok()) {
                (entry.if_version, entry.is_history_only) = (end_position, status != Status::Applied);
                entry.attempt_nonce = rand::random();
                break;
            }
            tokio::time::sleep(self.store.time_unit() / 4).await;
        }
        entry
    }

    /// Loads the versions of `keys` from a recent view. Returns the view's length, and whether it is complete.
    async fn read_versions(
        &self,
        keys: &[KeyHash],
        if_version: LogPosition,
    ) -> (Versions, LogPosition, Result<(), ClientError>) {
        let (view, keys) = (self.get_recent_view().await, keys.iter().copied().collect());
        let end_position = view.snapshot.end_position;
        let mut versions = Box::pin(load_versions(&view.sources, &keys, if_version..end_position)).await;
        if view.snapshot.height < self.min_height.load(Ordering::Relaxed) {
            versions.horizon = LogPosition::MAX;
        }
        (versions, end_position, view.check_complete())
    }

    /// Returns whether an attempt of the resumed `write` is known to have changed all of its paths.
    pub(crate) async fn is_write_applied(&self, write: &PendingWrite) -> bool {
        let (keys, if_version) = (&write.registration.0, write.entry.if_version);
        let (versions, ..) = self.read_versions(keys, if_version).await;
        keys.iter().all(|key| versions.find_outcome(key, write.get_id(), if_version) == Status::Applied)
    }

    pub(crate) fn encrypt_entry(&self, plaintext: Vec<u8>) -> Result<Bytes, ClientError> {
        let entry = self.secret.encrypt_entry(plaintext);
        if entry.len() as u64 > MAX_ENTRY_BYTES {
            let message = format!("the catalog entry has {} bytes, above the limit of {MAX_ENTRY_BYTES}", entry.len());
            return Err(ClientError::Refused(WireError::new(ErrorCode::BadRequest, message)));
        }
        Ok(entry.into())
    }

    /// Encrypts `attempt`, which is about to be sent for `write`.
    pub(crate) fn start_entry(&self, write: &PendingWrite, attempt: &LogEntry) -> Result<Bytes, ClientError> {
        let legacy_plaintext = write.legacy_write.as_ref().map(|stamped| codec::encode(&(stamped, attempt.deal)));
        let entry = self.encrypt_entry(legacy_plaintext.unwrap_or_else(|| codec::encode(attempt)))?;
        *write.sent_entry_id.lock() = Some(blake3::hash(&entry).into());
        Ok(entry)
    }

    /// Declares that the first process of the resumed `write` may have sent it, and that this one does not.
    pub fn abandon_resumed_write(&self, write: &PendingWrite) {
        drop(self.start_entry(write, &write.entry));
        write.mark_abandoned();
    }

    /// Moves a long change of `attempt` into a listing, and returns the listing's file.
    fn extract_listing(&self, attempt: &LogEntry) -> Option<(LogEntry, Bytes)> {
        (attempt.naming.is_none() && attempt.change.count_bytes() > MAX_INLINE_BYTES).then(|| {
            // Its absence is an error until all that the catalog lists has expired, since it may replace any of that.
            let min_expiry_ms = self.snapshot.lock().clone().compute_max_expiry();
            let (listing, file) = build_listing(&self.secret, &attempt.change, &attempt.list_keys(), min_expiry_ms);
            (LogEntry { change: Change::default(), listing: Some(listing), ..attempt.clone() }, file)
        })
    }

    /// Computes the price of one attempt of `write`. `is_attached` says that it goes with a new file's deal.
    pub fn quote_write(&self, write: &Write, is_attached: bool) -> Result<Credits, ClientError> {
        self.quote_attempt(&LogEntry::new(WriteId::default(), write.clone()), is_attached)
    }

    /// Like [`Catalog::quote_write`], for a write that has begun.
    pub fn quote_pending_write(&self, write: &PendingWrite, is_attached: bool) -> Result<Credits, ClientError> {
        self.quote_attempt(&write.entry, is_attached)
    }

    fn quote_attempt(&self, attempt: &LogEntry, is_attached: bool) -> Result<Credits, ClientError> {
        let measure_entry =
            |entry: &LogEntry| Ok::<_, ClientError>(self.encrypt_entry(codec::encode(entry))?.len() as u64);
        if let Some((entry, file)) = &self.extract_listing(attempt) {
            return Ok(self.store.compute_price(file.len() as u64)
                + self.store.compute_entry_price(measure_entry(entry)?, true));
        }
        let deal_length = if attempt.naming.is_some() && !is_attached { DEAL_ENTRY_BYTES } else { 0 };
        Ok(self.store.compute_entry_price(measure_entry(attempt)? + deal_length, is_attached))
    }

    async fn send_attempt(&self, write: &PendingWrite, attempt: &LogEntry) -> Result<SavedEntry, ClientError> {
        let (entry, listing_file) = match self.extract_listing(attempt) {
            Some((entry, file)) => (self.start_entry(write, &entry)?, Some(file)),
            None => (self.start_entry(write, attempt)?, None),
        };
        let price = self.store.compute_entry_price(entry.len() as u64, listing_file.is_some())
            + listing_file.as_ref().map_or(0, |file| self.store.compute_price(file.len() as u64));
        let saving = self.store.write_entry(&self.account, entry, listing_file.clone(), write.reservation);
        let saved = self.compaction.watch_write(saving).await.inspect_err(|_| write.mark_settled())?;
        write.standalone_price.fetch_add(price, Ordering::Relaxed);
        if let Some(file) = listing_file {
            self.reader.cache_file(blake3::hash(&file).into(), file).await;
        }
        Ok(saved)
    }

    /// Returns once the network has `write`, which names the saved `deal` if it has a naming. The result is `false` if
    /// it has failed for some path, because it is conditional, resumed, preempted or abandoned.
    ///
    /// It waits out an outage of the network. After the future is dropped, the write may still take effect, but it
    /// replaces no write that begins afterwards.
    pub async fn apply_write(&self, write: &PendingWrite, deal: Option<DealEntry>) -> Result<bool, ClientError> {
        let attempt = LogEntry { deal, ..Box::pin(self.prepare_attempt(write)).await };
        let saved = Box::pin(self.send_attempt(write, &attempt)).await?;
        self.finish_write(write, attempt, saved).await
    }

    pub(crate) fn note_saved_entry(&self, write: &PendingWrite, saved: &SavedEntry) {
        write.mark_settled();
        self.min_height.fetch_max(saved.log_height, Ordering::Relaxed);
        self.compaction.count_entry(saved);
    }

    /// Reads the result of the `saved` attempt of `write`, and sends its rejected keys again while that is allowed.
    pub(crate) async fn finish_write(
        &self,
        write: &PendingWrite,
        mut attempt: LogEntry,
        mut saved: SavedEntry,
    ) -> Result<bool, ClientError> {
        let (first_height, mut refused_keys) = (saved.recorded_height, HashSet::new());
        loop {
            self.note_saved_entry(write, &saved);
            let if_version = if write.is_resumed { write.entry.if_version } else { attempt.if_version };
            let Outcome { rejected_keys, preempted_keys, end_position, .. } =
                Box::pin(self.read_outcome(write, &attempt.list_keys(), if_version, first_height, &saved)).await;
            refused_keys.extend(preempted_keys);
            let may_retry = write.may_retry.load(Ordering::Relaxed) && !write.is_resumed && !attempt.is_conditional;
            if rejected_keys.is_empty() || !may_retry || attempt.is_atomic && !refused_keys.is_empty() {
                refused_keys.extend(rejected_keys);
                return Ok(write.refused_keys.get_or_init(|| refused_keys).is_empty());
            }
            attempt.change.retain_keys(|key| rejected_keys.contains(key));
            attempt
                .naming
                .take_if(|naming| naming.path.as_deref().is_none_or(|it| !rejected_keys.contains(&hash_path(it))));
            (attempt.if_version, attempt.attempt_nonce) = (end_position, attempt.attempt_nonce + 1);
            attempt.deal.take_if(|_| attempt.naming.is_none());
            saved = Box::pin(self.send_attempt(write, &attempt)).await?;
        }
    }

    /// Waits until the result is known, or until its evidence has expired, which readers count as a rejection.
    async fn read_outcome(
        &self,
        write: &PendingWrite,
        keys: &[KeyHash],
        if_version: LogPosition,
        first_height: Height,
        saved: &SavedEntry,
    ) -> Outcome {
        while !keys.is_empty() {
            if write.legacy_write.is_some() {
                let view = self.get_recent_view().await;
                if view.has_successful_write(write.get_id()).await {
                    break;
                } else if view.check_complete().is_ok() {
                    return Outcome { rejected_keys: keys.iter().copied().collect(), ..Outcome::default() };
                }
            } else {
                // A conditional writer has a view already, and its next condition needs one with this write.
                if !write.is_conditional() && self.wait_for_tail(saved).await.is_ok() {
                    let (versions, end_position) = &*self.tail.state.lock();
                    let outcome = write.judge_attempts(versions, keys, if_version, first_height);
                    if !outcome.is_undecided {
                        return Outcome { end_position: *end_position, ..outcome };
                    }
                }
                let (versions, end_position, result) = self.read_versions(keys, if_version).await;
                let outcome = write.judge_attempts(&versions, keys, if_version, first_height);
                if !outcome.is_undecided || result.is_ok() && versions.horizon <= end_position {
                    return Outcome { end_position, ..outcome };
                }
            }
            tokio::time::sleep(self.store.time_unit() / 4).await;
        }
        Outcome::default()
    }
}

/// The encoded length of a [`DealEntry`].
const DEAL_ENTRY_BYTES: u64 = 148;
