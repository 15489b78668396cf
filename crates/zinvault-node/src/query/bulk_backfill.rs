//! Fetches the file keys of many volumes for the file index, holder by holder.
//!
//! A few dozen holders serve all their missing volumes at a time, so connections are reused and no holder is overloaded.
//! The bytes in flight follow the response times, so a slow link is not flooded. It makes one attempt at most volumes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::seq::SliceRandom;
use tokio::task::JoinSet;
use tokio::time::Instant;
use zinvault_ledger::deal::VolumePrefix;
use zinvault_ledger::file_keys::KeyDigest;
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::parity::ENTRY_BYTES;
use zinvault_ledger::state::State;
use zinvault_store::index::FileKey;

use crate::transfer::VolumeSource;
use crate::{NodeContext, run_blocking};

const MAX_ACTIVE_HOLDERS: usize = 32;
/// Half of the requests that a peer accepts on one protocol, which repairs share.
const MAX_REQUESTS_PER_HOLDER: usize = 12;
/// After this many requests without a valid answer, a holder's volumes are left to their other holders.
const MAX_HOLDER_FAILURES: u32 = 3;
const MIN_WINDOW_BYTES: u64 = 4 << 20;
const MAX_WINDOW_BYTES: u64 = 64 << 20;
/// A request counts as at least this, which bounds their number.
const MIN_REQUEST_BYTES: u64 = 32 << 10;
/// A response is late if it takes this much more than twice its holder's fastest one.
const LATENCY_MARGIN: Duration = Duration::from_millis(100);
/// The same margin over twice the fastest response of any holder. A holder's own may already include a queue on the link.
const DISTANCE_MARGIN: Duration = Duration::from_millis(500);
/// The keys that are written as one run of the index.
const BATCH_KEY_COUNT: usize = 1 << 20;
const BATCH_VOLUME_COUNT: usize = 4_096;

#[derive(Debug, Clone, Copy)]
struct Fetch {
    holder_id: OperatorId,
    volume_id: VolumeId,
    prefix: VolumePrefix,
    digest: Option<KeyDigest>,
    byte_count: u64,
}

#[derive(Clone, Copy)]
enum FetchResult {
    Verified { latency: Duration },
    Refused,
    Failed,
}

#[derive(Default)]
struct ActiveHolder {
    /// Some may have been fetched from other holders since.
    volume_ids: Vec<VolumeId>,
    request_count: usize,
    failure_count: u32,
    /// `None` until its first valid answer, before which it gets one request at a time.
    min_latency: Option<Duration>,
}

/// Decides what to request next. It does no I/O.
struct Schedule<'a> {
    state: &'a State,
    /// The missing volumes that are not in flight.
    open_ids: BTreeSet<VolumeId>,
    waiting_holder_ids: Vec<OperatorId>,
    active_holders: BTreeMap<OperatorId, ActiveHolder>,
    window_bytes: u64,
    in_flight_bytes: u64,
    min_latency: Duration,
}

impl<'a> Schedule<'a> {
    fn new(state: &'a State, open_ids: BTreeSet<VolumeId>, waiting_holder_ids: Vec<OperatorId>) -> Self {
        let (active_holders, window_bytes) = (BTreeMap::new(), MIN_WINDOW_BYTES);
        Self {
            state,
            open_ids,
            waiting_holder_ids,
            active_holders,
            window_bytes,
            in_flight_bytes: 0,
            min_latency: Duration::MAX,
        }
    }

    fn start_fetch(&mut self) -> Option<Fetch> {
        while self.in_flight_bytes < self.window_bytes {
            self.active_holders.retain(|_, holder| holder.request_count > 0 || !holder.volume_ids.is_empty());
            if self.active_holders.len() < MAX_ACTIVE_HOLDERS
                && let Some(holder_id) = self.waiting_holder_ids.pop()
            {
                let copies = self.state.list_operator_copies(&holder_id).filter(|copy| copy.audited_chunk_count > 0);
                let volume_ids = copies.map(|copy| copy.volume_id).filter(|id| self.open_ids.contains(id)).collect();
                self.active_holders.insert(holder_id, ActiveHolder { volume_ids, ..ActiveHolder::default() });
                continue;
            }
            let ready_holders = self.active_holders.iter_mut().filter(|(_, holder)| {
                let max_count = if holder.min_latency.is_some() { MAX_REQUESTS_PER_HOLDER } else { 1 };
                holder.request_count < max_count && !holder.volume_ids.is_empty()
            });
            let (&holder_id, holder) = ready_holders.min_by_key(|(_, holder)| holder.request_count)?;
            if let Some(volume_id) = holder.volume_ids.pop().filter(|volume_id| self.open_ids.remove(volume_id)) {
                let volume = self.state.peek_volume(volume_id);
                let (prefix, digest) = volume.map(|it| (it.prefix, it.get_key_digest())).unwrap_or_default();
                let item_bytes = if digest.is_some() { size_of::<FileKey>() as u64 } else { ENTRY_BYTES };
                let byte_count = MIN_REQUEST_BYTES.max(u64::from(prefix.deal_count) * item_bytes);
                holder.request_count += 1;
                self.in_flight_bytes += byte_count;
                return Some(Fetch { holder_id, volume_id, prefix, digest, byte_count });
            }
        }
        None
    }

    /// Returns how long to wait for the last requests, if some holder has answered and none of theirs ever has.
    fn get_tail_timeout(&self) -> Option<Duration> {
        let is_silent_or_idle = |holder: &ActiveHolder| holder.min_latency.is_none() || holder.request_count == 0;
        let is_tail = self.waiting_holder_ids.is_empty() && self.active_holders.values().all(is_silent_or_idle);
        (is_tail && self.min_latency < Duration::MAX).then(|| 2 * self.min_latency + DISTANCE_MARGIN)
    }

    /// The window doubles in a round trip of timely responses, and halves in one of late responses or failures.
    fn finish_fetch(&mut self, fetch: Fetch, result: FetchResult) {
        let holder = self.active_holders.get_mut(&fetch.holder_id).expect("a holder with requests stays active");
        holder.request_count -= 1;
        self.in_flight_bytes -= fetch.byte_count;
        let mut is_timely = false;
        if let FetchResult::Verified { latency } = result {
            let min_latency = *holder.min_latency.insert(latency.min(holder.min_latency.unwrap_or(latency)));
            self.min_latency = self.min_latency.min(latency);
            is_timely = latency <= (2 * min_latency + LATENCY_MARGIN).min(2 * self.min_latency + DISTANCE_MARGIN);
        } else {
            self.open_ids.insert(fetch.volume_id);
        }
        holder.failure_count += u32::from(matches!(result, FetchResult::Failed));
        if holder.failure_count >= MAX_HOLDER_FAILURES {
            holder.volume_ids.clear();
        }
        let window_bytes = match is_timely {
            true => self.window_bytes + fetch.byte_count,
            false => self.window_bytes.saturating_sub(fetch.byte_count / 2),
        };
        self.window_bytes = window_bytes.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    }
}

/// Indexes those of `volume_ids` whose keys a holder supplies. They are verified against `state`.
pub(super) async fn fill_from_holders(context: &Arc<NodeContext>, state: &State, volume_ids: BTreeSet<VolumeId>) {
    let operators = state.list_operators().filter(|it| !it.is_suspended && Some(it.id) != context.operator_id);
    let mut holder_ids = Vec::from_iter(operators.map(|operator| operator.id));
    holder_ids.shuffle(&mut rand::rng());
    let (mut schedule, mut tasks) = (Schedule::new(state, volume_ids, holder_ids), JoinSet::new());
    let (mut batch, mut batch_key_count) = (Vec::new(), 0);
    let mut insertion: Option<tokio::task::JoinHandle<bool>> = None;
    loop {
        while let Some(fetch) = schedule.start_fetch() {
            let source = VolumeSource::new(&context.network, state, fetch.volume_id, &[fetch.holder_id]);
            tasks.spawn(async move {
                let start = Instant::now();
                match source.fetch_file_keys(fetch.prefix, fetch.digest).await {
                    Ok(keys) => (fetch, FetchResult::Verified { latency: start.elapsed() }, Some(keys)),
                    Err(error) if error.is_incomplete_copy() => (fetch, FetchResult::Refused, None),
                    Err(_) => (fetch, FetchResult::Failed, None),
                }
            });
        }
        // The caller asks the other holders for the volumes that a silent one was asked for.
        let next = tokio::time::timeout(schedule.get_tail_timeout().unwrap_or(Duration::MAX), tasks.join_next());
        let Ok(Some(Ok((fetch, result, keys)))) = next.await else { break };
        schedule.finish_fetch(fetch, result);
        batch_key_count += keys.as_ref().map_or(0, Vec::len);
        batch.extend(keys.map(|keys| (fetch.volume_id, keys)));
        if batch_key_count >= BATCH_KEY_COUNT || batch.len() >= BATCH_VOLUME_COUNT {
            // One batch is written while the next is fetched.
            if let Some(previous) = insertion.take()
                && !previous.await.unwrap_or(false)
            {
                return;
            }
            insertion = Some(tokio::spawn(insert_volumes(context.clone(), std::mem::take(&mut batch))));
            batch_key_count = 0;
        }
    }
    insert_volumes(context.clone(), batch).await;
    if let Some(insertion) = insertion {
        let _ = insertion.await;
    }
}

/// Indexes the deals of `volumes` that the index lacks, and returns whether that succeeded.
pub(super) async fn insert_volumes(context: Arc<NodeContext>, volumes: Vec<(VolumeId, Vec<FileKey>)>) -> bool {
    let result = run_blocking(move || context.file_locator.index.fill_gaps(&volumes)).await;
    result.inspect_err(|error| tracing::warn!(%error, "cannot backfill the file index")).is_ok()
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use zinvault_ledger::parameters::Parameters;
    use zinvault_ledger::test_utils::{build_genesis, build_state_with_full_volumes, derive_operator_id};

    use super::*;

    /// Answers the requests in order, and returns the volumes that stay missing and the most bytes in flight.
    fn run_schedule(get_result: impl Fn(&Fetch, u64) -> FetchResult) -> (usize, u64) {
        let state = build_state_with_full_volumes(&build_genesis(Parameters::production(), 50, 1), 3_000);
        let full_volumes = state.list_client_deal_counts().filter(|&(_, deal_count)| deal_count > 1);
        let mut missing_ids = BTreeSet::from_iter(full_volumes.map(|(volume_id, _)| volume_id));
        let mut schedule = Schedule::new(&state, missing_ids.clone(), (0..50).map(derive_operator_id).collect());
        let (mut in_flight, mut max_bytes) = (VecDeque::new(), 0);
        loop {
            while let Some(fetch) = schedule.start_fetch() {
                in_flight.push_back((fetch, get_result(&fetch, schedule.in_flight_bytes)));
                let holder_count = in_flight.iter().filter(|(other, _)| other.holder_id == fetch.holder_id).count();
                assert!(holder_count <= MAX_REQUESTS_PER_HOLDER);
                assert!(schedule.in_flight_bytes < MAX_WINDOW_BYTES + fetch.byte_count);
            }
            max_bytes = schedule.in_flight_bytes.max(max_bytes);
            let Some((fetch, result)) = in_flight.pop_front() else { return (missing_ids.len(), max_bytes) };
            if matches!(result, FetchResult::Verified { .. }) {
                assert!(missing_ids.remove(&fetch.volume_id), "volume {} was fetched twice", fetch.volume_id);
            }
            schedule.finish_fetch(fetch, result);
        }
    }

    /// Models a link with round trips of 200 ms.
    fn respond_at_rate(in_flight_bytes: u64, bytes_per_ms: u64) -> FetchResult {
        FetchResult::Verified { latency: Duration::from_millis(200.max(in_flight_bytes / bytes_per_ms)) }
    }

    #[test]
    fn window_opens_on_a_fast_link_and_stays_small_on_a_slow_one() {
        let (missing_count, max_bytes) = run_schedule(|_, byte_count| respond_at_rate(byte_count, 1_000_000));
        assert!(missing_count == 0 && max_bytes >= MAX_WINDOW_BYTES, "{missing_count} missing, {max_bytes} bytes");
        let (missing_count, max_bytes) = run_schedule(|_, byte_count| respond_at_rate(byte_count, 12_500));
        assert!(missing_count == 0 && max_bytes < 2_000 * 12_500, "{missing_count} missing, {max_bytes} bytes");
    }

    #[test]
    fn wait_for_a_silent_holder_is_limited_once_all_others_have_finished() {
        let state = build_state_with_full_volumes(&build_genesis(Parameters::production(), 50, 1), 300);
        let volume_ids = state.list_client_deal_counts().map(|(volume_id, _)| volume_id).collect();
        let mut schedule = Schedule::new(&state, volume_ids, (0..50).map(derive_operator_id).collect());
        let (silent_fetch, mut in_flight) = (schedule.start_fetch().unwrap(), VecDeque::new());
        loop {
            in_flight.extend(std::iter::from_fn(|| schedule.start_fetch()));
            let Some(fetch) = in_flight.pop_front() else { break };
            if schedule.min_latency == Duration::MAX || schedule.active_holders[&fetch.holder_id].min_latency.is_some()
            {
                assert_eq!(schedule.get_tail_timeout(), None);
            }
            schedule.finish_fetch(fetch, respond_at_rate(0, 1));
        }
        assert_eq!(schedule.in_flight_bytes, silent_fetch.byte_count);
        assert_eq!(schedule.get_tail_timeout(), Some(Duration::from_millis(900)));
    }

    #[test]
    fn dead_holders_leave_at_most_their_failed_requests_missing() {
        let dead_ids = Vec::from_iter((0..2).map(derive_operator_id));
        let (missing_count, _) = run_schedule(|fetch, byte_count| match dead_ids.contains(&fetch.holder_id) {
            true => FetchResult::Failed,
            false => respond_at_rate(byte_count, 1_000_000),
        });
        assert!(missing_count <= dead_ids.len() * MAX_HOLDER_FAILURES as usize, "{missing_count} missing");
    }
}
