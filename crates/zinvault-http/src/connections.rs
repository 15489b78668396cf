//! The open connections of a server, what each occupies, and which of them are closed when a resource runs out.
//!
//! A connection *lags* by the time that it has waited for its client, less the time that its bytes would take at
//! [`EXPECTED_BYTES_PER_SECOND`]. While resources last, lag costs a client nothing. When connections or buffers run
//! out, the source that holds the most loses first, starting with its connection that lags most.
//!
//! A download reserves its buffer before its status is sent, and then loses it only if it lags.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};

const EXPECTED_BYTES_PER_SECOND: f64 = (64 << 10) as f64;
/// A request that lags less is closed only for a source that holds less, or at twice the limit on buffers.
const TOLERATED_LAG: Duration = Duration::from_secs(1);
/// The same for a connection without a request. It lets the server read a request head that has already arrived.
pub(crate) const TOLERATED_IDLE_TIME: Duration = Duration::from_millis(50);
/// A client's socket accepts a download in bursts, so bytes that it took early excuse a later wait of up to this.
const MAX_DOWNLOAD_LEAD: Duration = Duration::from_secs(16);
/// Downloads may exceed the limit on buffers by this fraction, for sources that have less than its square.
const SPARE_RESERVATION_DIVISOR: usize = 4;
/// One eviction frees this fraction of a limit, so that the cost of ranking all connections is shared.
const EVICTION_BATCH_DIVISOR: usize = 64;

struct Entry {
    source: IpAddr,
    buffered_bytes: usize,
    /// Not zero during a download.
    reserved_bytes: usize,
    has_request: bool,
    lag: Duration,
    /// How far a download is ahead of [`EXPECTED_BYTES_PER_SECOND`].
    lead: Duration,
    wait_start_time: Option<Instant>,
    /// Removing the entry closes the connection.
    _close_guard: DropGuard,
}

impl Entry {
    fn compute_total_wait(&self, now: Instant) -> Duration {
        self.lag + self.wait_start_time.map_or(Duration::ZERO, |start_time| now - start_time)
    }

    fn compute_lag(&self, now: Instant) -> Duration {
        self.compute_total_wait(now).saturating_sub(self.lead)
    }

    fn is_lagging(&self, now: Instant) -> bool {
        let is_idle = !self.has_request && self.buffered_bytes == 0;
        self.compute_lag(now) >= if is_idle { TOLERATED_IDLE_TIME } else { TOLERATED_LAG }
    }
}

struct Candidate {
    id: u64,
    is_lagging: bool,
    /// Whether it would lag without its lead, which protects a download's buffer but not its connection slot.
    is_stalled: bool,
    is_download: bool,
    /// What the connection and those of its source that are evicted after it hold.
    source_usage: usize,
}

#[derive(Default)]
struct Entries {
    by_id: HashMap<u64, Entry>,
    source_counts: HashMap<IpAddr, usize>,
    buffered_bytes: usize,
    reserved_bytes: usize,
    next_id: u64,
    /// The connections that were closed to make room for others, since this was last taken.
    eviction_count: u64,
    /// When a ranking last found too few lagging connections.
    failed_eviction_time: Option<Instant>,
}

impl Entries {
    fn remove_entry(&mut self, id: u64) {
        let Some(entry) = self.by_id.remove(&id) else { return };
        self.buffered_bytes -= entry.buffered_bytes;
        self.reserved_bytes -= entry.reserved_bytes;
        if let Some(count @ 2..) = self.source_counts.remove(&entry.source) {
            self.source_counts.insert(entry.source, count - 1);
        }
    }

    /// Lists the connections that hold any of a resource, in the order of their eviction.
    fn rank_connections(&self, get_usage: fn(&Entry) -> usize) -> Vec<Candidate> {
        let now = Instant::now();
        let mut entries: Vec<_> = self.by_id.iter().filter(|(_, entry)| get_usage(entry) > 0).collect();
        entries.sort_by_cached_key(|(_, entry)| (entry.is_lagging(now), !entry.has_request, entry.compute_lag(now)));
        let mut usages = HashMap::<IpAddr, usize>::new();
        let to_candidate = |(&id, entry): (&u64, &Entry)| {
            let usage = usages.entry(entry.source).or_default();
            *usage += get_usage(entry);
            Candidate {
                id,
                is_lagging: entry.is_lagging(now),
                is_stalled: entry.is_lagging(now) || entry.compute_total_wait(now) >= TOLERATED_LAG,
                is_download: entry.reserved_bytes > 0,
                source_usage: *usage,
            }
        };
        let mut candidates: Vec<_> = entries.into_iter().map(to_candidate).collect();
        candidates.sort_by_key(|candidate| Reverse((candidate.is_lagging, candidate.source_usage)));
        candidates
    }

    fn may_have_lagging_connections(&self) -> bool {
        self.failed_eviction_time.is_none_or(|time| time.elapsed() >= TOLERATED_IDLE_TIME)
    }

    fn free_connections(&mut self, max_count: usize, new_source: IpAddr) {
        let new_source_count = self.source_counts.get(&new_source).map_or(1, |count| count + 1);
        let is_below_average = new_source_count * self.source_counts.len() < max_count;
        if is_below_average || self.may_have_lagging_connections() {
            self.evict_connections(max_count.div_ceil(EVICTION_BATCH_DIVISOR), new_source_count);
            self.failed_eviction_time = (self.by_id.len() >= max_count).then(Instant::now);
        }
    }

    /// Closes up to `max_count` connections that are stalled, or whose source holds more than `max_source_count`.
    fn evict_connections(&mut self, max_count: usize, max_source_count: usize) {
        let candidates = self.rank_connections(|_| 1).into_iter();
        for candidate in candidates.filter(|it| it.is_stalled || it.source_usage > max_source_count).take(max_count) {
            self.remove_entry(candidate.id);
            self.eviction_count += 1;
        }
    }

    fn free_buffers(&mut self, max_bytes: usize) {
        if self.buffered_bytes > 2 * max_bytes || self.may_have_lagging_connections() {
            for candidate in self.rank_connections(|entry| entry.buffered_bytes) {
                let limit = if candidate.is_lagging { max_bytes } else { 2 * max_bytes };
                let is_evictable = candidate.is_lagging || !candidate.is_download;
                if is_evictable && self.buffered_bytes > limit - limit / EVICTION_BATCH_DIVISOR {
                    self.remove_entry(candidate.id);
                }
            }
            self.failed_eviction_time = (self.buffered_bytes > max_bytes).then(Instant::now);
        }
    }

    /// Returns whether a download of `source` may reserve `length` bytes, after evicting lagging ones if necessary.
    fn free_reservations(&mut self, max_bytes: usize, source: IpAddr, length: usize) -> bool {
        if self.reserved_bytes + length <= max_bytes {
            return true;
        }
        for candidate in self.rank_connections(|entry| entry.reserved_bytes) {
            if candidate.is_lagging && self.reserved_bytes + length > max_bytes {
                self.remove_entry(candidate.id);
            }
        }
        let source_bytes: usize =
            self.by_id.values().filter(|it| it.source == source).map(|it| it.reserved_bytes).sum();
        let spare_bytes = max_bytes / SPARE_RESERVATION_DIVISOR;
        let may_use_spare = source_bytes < spare_bytes / SPARE_RESERVATION_DIVISOR;
        self.reserved_bytes + length <= max_bytes + if may_use_spare { spare_bytes } else { 0 }
    }
}

/// All open connections of one server.
pub(crate) struct ConnectionTable {
    pub max_connection_count: usize,
    max_buffered_bytes: usize,
    entries: Mutex<Entries>,
}

impl ConnectionTable {
    pub fn new(max_connection_count: usize, max_buffered_bytes: usize) -> Arc<Self> {
        Arc::new(Self { max_connection_count, max_buffered_bytes, entries: Mutex::default() })
    }

    /// Closes lagging connections, up to a quarter of all, to free their descriptors.
    pub fn close_lagging_connections(&self) {
        let mut entries = self.entries.lock();
        let max_count = entries.by_id.len().div_ceil(4);
        entries.evict_connections(max_count, usize::MAX);
    }

    /// Returns how many connections have been closed for a lack of descriptors since the previous call.
    pub fn take_eviction_count(&self) -> u64 {
        std::mem::take(&mut self.entries.lock().eviction_count)
    }

    /// Adds a connection from `source`, evicting others if necessary. Returns `None` if none may be evicted.
    pub fn admit_connection(self: &Arc<Self>, source: IpAddr) -> Option<Arc<Connection>> {
        let mut entries = self.entries.lock();
        if entries.by_id.len() >= self.max_connection_count {
            entries.free_connections(self.max_connection_count, source);
            if entries.by_id.len() >= self.max_connection_count {
                return None;
            }
        }
        let (id, eviction) = (entries.next_id, CancellationToken::new());
        let entry = Entry {
            source,
            buffered_bytes: 0,
            reserved_bytes: 0,
            has_request: false,
            lag: Duration::ZERO,
            lead: Duration::ZERO,
            wait_start_time: Some(Instant::now()),
            _close_guard: eviction.clone().drop_guard(),
        };
        entries.next_id += 1;
        entries.by_id.insert(id, entry);
        *entries.source_counts.entry(source).or_default() += 1;
        Some(Arc::new(Connection { table: self.clone(), id, eviction }))
    }
}

/// One connection's entry in the table, which is removed on drop.
pub(crate) struct Connection {
    table: Arc<ConnectionTable>,
    id: u64,
    /// Cancelled when the connection must close.
    pub eviction: CancellationToken,
}

impl Connection {
    fn update_entry(&self, update: impl FnOnce(&mut Entry, Instant)) {
        let now = Instant::now();
        if let Some(entry) = self.table.entries.lock().by_id.get_mut(&self.id) {
            update(entry, now);
        }
    }

    /// Records that a request head has arrived.
    pub fn start_request(&self) {
        self.update_entry(|entry, _| {
            (entry.has_request, entry.wait_start_time) = (true, None);
            (entry.lag, entry.lead) = (Duration::ZERO, Duration::ZERO);
        });
    }

    /// Reserves a buffer of `length` bytes for a download. Returns `None` if other downloads need the memory.
    pub fn reserve_download(self: &Arc<Self>, length: usize) -> Option<Arc<DownloadReservation>> {
        let mut entries = self.table.entries.lock();
        let source = entries.by_id.get(&self.id)?.source;
        entries.free_reservations(self.table.max_buffered_bytes, source, length).then_some(())?;
        entries.by_id.get_mut(&self.id)?.reserved_bytes += length;
        entries.reserved_bytes += length;
        Some(Arc::new(DownloadReservation { connection: self.clone(), length }))
    }

    /// Records that the whole response has been produced.
    pub fn finish_request(&self) {
        self.update_entry(|entry, now| {
            entry.has_request = false;
            entry.wait_start_time.get_or_insert(now);
        });
    }

    /// Records that the server cannot continue until the client sends or accepts bytes.
    pub fn start_wait(&self) {
        self.update_entry(|entry, now| entry.wait_start_time = entry.wait_start_time.or(Some(now)));
    }

    /// Records that the client sent or accepted `length` bytes.
    pub fn record_transfer(&self, length: usize) {
        self.update_entry(|entry, now| {
            let expected_time = Duration::from_secs_f64(length as f64 / EXPECTED_BYTES_PER_SECOND);
            let (total_wait, excused_wait) = (entry.compute_total_wait(now), entry.lead + expected_time);
            let max_lead = if entry.reserved_bytes > 0 { MAX_DOWNLOAD_LEAD } else { Duration::ZERO };
            entry.lag = total_wait.saturating_sub(excused_wait);
            entry.lead = excused_wait.saturating_sub(total_wait).min(max_lead);
            entry.wait_start_time = (!entry.has_request).then_some(now);
        });
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.table.entries.lock().remove_entry(self.id);
    }
}

/// The right of a download to its buffer, until drop.
pub(crate) struct DownloadReservation {
    connection: Arc<Connection>,
    length: usize,
}

impl Drop for DownloadReservation {
    fn drop(&mut self) {
        let mut entries = self.connection.table.entries.lock();
        let Some(entry) = entries.by_id.get_mut(&self.connection.id) else { return };
        (entry.reserved_bytes, entry.lead) = (entry.reserved_bytes - self.length, Duration::ZERO);
        entries.reserved_bytes -= self.length;
    }
}

/// Memory that is held for a connection's client until drop.
pub(crate) struct BufferCharge {
    pub connection: Arc<Connection>,
    length: usize,
}

impl BufferCharge {
    pub fn new(connection: Arc<Connection>, length: usize) -> Self {
        let mut charge = Self { connection, length: 0 };
        charge.set_length(length);
        charge
    }

    /// Changes the charge, which may evict connections, this one included.
    pub fn set_length(&mut self, length: usize) {
        let (old_length, table) = (std::mem::replace(&mut self.length, length), &self.connection.table);
        if length == old_length {
            return;
        }
        let mut entries = table.entries.lock();
        let Some(entry) = entries.by_id.get_mut(&self.connection.id) else { return };
        entry.buffered_bytes = entry.buffered_bytes + length - old_length;
        entries.buffered_bytes = entries.buffered_bytes + length - old_length;
        if length > old_length && entries.buffered_bytes > table.max_buffered_bytes {
            entries.free_buffers(table.max_buffered_bytes);
        }
    }
}

impl Drop for BufferCharge {
    fn drop(&mut self) {
        self.set_length(0);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    fn start_request(table: &Arc<ConnectionTable>, source_index: u8) -> Option<Arc<Connection>> {
        table.admit_connection([203, 0, 113, source_index].into()).inspect(|connection| connection.start_request())
    }

    fn list_evicted(connections: &[Arc<Connection>]) -> Vec<usize> {
        (0..connections.len()).filter(|&index| connections[index].eviction.is_cancelled()).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn source_that_holds_every_connection_yields_half_to_another() {
        let table = ConnectionTable::new(10, 100);
        let fill_table = |source_index| Vec::from_iter(std::iter::from_fn(|| start_request(&table, source_index)));
        let (first, second) = (fill_table(1), fill_table(2));
        assert_eq!((first.len(), list_evicted(&first).len(), second.len()), (10, 5, 5));
        assert!(start_request(&table, 1).is_none() && start_request(&table, 3).is_some());
        drop((first, second));
        assert!(table.entries.lock().source_counts.is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn slow_transfer_is_evicted_and_fast_transfer_and_long_poll_stay() {
        let table = ConnectionTable::new(3, 100);
        let connections = [1, 1, 1].map(|source_index| start_request(&table, source_index).unwrap());
        for _ in 0..20 {
            connections[..2].iter().for_each(|connection| connection.start_wait());
            advance(Duration::from_millis(100)).await;
            connections[0].record_transfer(100_000);
            connections[1].record_transfer(1);
        }
        let admitted = start_request(&table, 1);
        assert!(admitted.is_some() && start_request(&table, 1).is_none());
        assert_eq!(list_evicted(&connections), [1]);
    }

    #[tokio::test(start_paused = true)]
    async fn download_is_refused_first_and_then_evicted_only_if_it_lags() {
        let table = ConnectionTable::new(1000, 160);
        let start_download = |source_index| {
            let connection = start_request(&table, source_index).unwrap();
            let buffer = (connection.reserve_download(10)?, BufferCharge::new(connection.clone(), 10));
            connection.record_transfer(4 * EXPECTED_BYTES_PER_SECOND as usize);
            connection.start_wait();
            Some((connection, buffer))
        };
        let (connections, _buffers): (Vec<_>, Vec<_>) = std::iter::from_fn(|| start_download(1)).take(100).unzip();
        assert_eq!(connections.len(), 16);
        assert!(start_download(2).is_some());

        advance(4 * TOLERATED_LAG).await;
        let _uploads = Vec::from_iter((0..50).map(|_| BufferCharge::new(start_request(&table, 1).unwrap(), 10)));
        assert!(start_download(1).is_none() && list_evicted(&connections).is_empty());
        connections[1..].iter().for_each(|connection| connection.record_transfer(1 << 20));
        advance(TOLERATED_LAG).await;
        assert!(start_download(1).is_some());
        assert_eq!(list_evicted(&connections), [0]);
    }

    #[tokio::test(start_paused = true)]
    async fn buffers_are_taken_from_the_largest_source_and_never_exceed_twice_the_limit() {
        let table = ConnectionTable::new(100, 30);
        let connections = [1, 2, 2].map(|source_index| start_request(&table, source_index).unwrap());
        let mut charges = Vec::new();
        for connection in &connections {
            charges.push(BufferCharge::new(connection.clone(), 10));
            connection.start_wait();
            advance(TOLERATED_LAG).await;
        }
        charges.push(BufferCharge::new(start_request(&table, 2).unwrap(), 10));
        assert_eq!(list_evicted(&connections), [1]);
        charges.extend((0..50).map(|_| BufferCharge::new(start_request(&table, 2).unwrap(), 10)));
        assert_eq!(table.entries.lock().buffered_bytes, 60);
        drop(charges);
        assert_eq!(table.entries.lock().buffered_bytes, 0);
    }
}
