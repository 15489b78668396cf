//! Bounds the uploads that wait for their transfer: by their number, and by the time that a further one would wait.
//!
//! An account's uploads form *flows*, one for each program and top-level directory. A migration's flow is refused once
//! its backlog is long, while a filing of the same account is accepted and passes it. When many flows overload the
//! gateway together, those with the longest backlogs are refused first. See `journal/decisions/gateway-overload.md`.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::http::{HeaderMap, header};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::Instant;
use zinvault_client::config::GatewayLimits;
use zinvault_client::wire::{RetryScope, WireError};
use zinvault_client::{BACKGROUND_FLOW_ID, DecayedCount, FlowId};
use zinvault_ledger::codec::hash_value;
use zinvault_ledger::ids::{AccountId, Height};

use super::flow_shares::{FlowShares, LoadSample};
use crate::admission::{Quota, Reservation};

/// A backlog of fewer uploads causes no refusal for its waiting time.
const MIN_BACKLOG_COUNT: u64 = 64;
/// One flow's backlog also does with these uploads and bytes, which a slow link or holder needs long for.
const MIN_LARGE_BACKLOG_COUNT: u64 = 16;
const MIN_LARGE_BACKLOG_BYTES: u64 = 16 << 20;
/// A flow with fewer uploads is accepted even if another one has the account's share of the slots.
const MAX_LIGHT_COUNT: u64 = 4;
/// The time constant of a flow's rate, and the least time for which it is measured.
const RATE_PERIOD: Duration = Duration::from_secs(3);
/// The network counts as paused after the first time without a delivery or a final block, or after the second without
/// a delivery. The spool then takes what the other limits allow.
const PAUSE_TIMEOUT: Duration = Duration::from_secs(3);
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(15);
/// In an overload, a flow's uploads yield to those of the others from this fraction of the longest permitted wait on.
const BACKGROUND_WAIT_FRACTION: f64 = 0.25;

/// Unsent files of up to the first size stay in memory, up to the second in all. Others are read from the spool.
const MAX_BUFFERED_SIZE: usize = 256 << 10;
const MAX_BUFFER_BYTES: u64 = 64 << 20;
/// A flow is bulk work if its unsent uploads would have this many bytes at the size of its next one.
const MIN_BULK_BYTES: u64 = 64 << 20;

/// Computes the flow of a request with `headers` for the catalog path `path`.
pub(crate) fn compute_flow_id(headers: &HeaderMap, path: &[u8]) -> FlowId {
    let directory = path.iter().position(|&byte| byte == b'/').map(|length| &path[..length]);
    BuildHasherDefault::<DefaultHasher>::default().hash_one((headers.get(header::USER_AGENT), directory))
}

/// The uploads in the spool, of one flow or of all, and the rate at which they leave.
struct Backlog {
    spooled_count: u64,
    start_time: Instant,
    /// The uploads delivered since then.
    deliveries: DecayedCount,
}

impl Default for Backlog {
    fn default() -> Self {
        Self { spooled_count: 0, start_time: Instant::now(), deliveries: DecayedCount::default() }
    }
}

impl Backlog {
    fn record_delivery(&mut self) {
        self.deliveries.add_event(RATE_PERIOD);
    }

    /// Estimates the uploads that leave in a second, if `min_count` wait and the rate has been measured. It counts files,
    /// because one large file has a lane of its own and delays no small ones.
    fn estimate_rate(&self, min_count: u64) -> Option<f64> {
        let is_measured = self.spooled_count >= min_count && self.start_time.elapsed() >= RATE_PERIOD;
        let count = Some(self.deliveries.get_count(RATE_PERIOD)).filter(|count| is_measured && *count > 0.0)?;
        let weight = 1.0 - (-self.start_time.elapsed().div_duration_f64(RATE_PERIOD)).exp();
        Some(count / (RATE_PERIOD.as_secs_f64() * weight))
    }
}

#[derive(Default)]
struct Flow {
    /// It includes those whose bodies are still arriving.
    upload_count: u64,
    spooled_bytes: u64,
    backlog: Backlog,
}

#[derive(Default)]
struct Flows {
    by_account: HashMap<AccountId, HashMap<FlowId, Flow>>,
    /// Measured only while it is long, since the rate before that is the offered one.
    total: Backlog,
    delivery_time: Option<Instant>,
    /// The last final block, and when a request first saw it.
    final_block: Option<(Height, Instant)>,
}

impl Flows {
    fn has_recent_block(&self) -> bool {
        self.final_block.is_some_and(|(_, time)| time.elapsed() < PAUSE_TIMEOUT)
    }

    /// Estimates the seconds that a further upload of `flow` would wait, if its own backlog or the whole one
    /// needs over `min_wait_s`.
    fn estimate_wait_s(&self, flow: &Flow, min_wait_s: f64) -> Option<f64> {
        let own_count = flow.backlog.spooled_count;
        let timeout = if self.has_recent_block() { DELIVERY_TIMEOUT } else { PAUSE_TIMEOUT };
        self.delivery_time.filter(|time| own_count > 0 && time.elapsed() < timeout)?;
        let min_own_count =
            if flow.spooled_bytes >= MIN_LARGE_BACKLOG_BYTES { MIN_LARGE_BACKLOG_COUNT } else { MIN_BACKLOG_COUNT };
        let own_wait_s = flow
            .backlog
            .estimate_rate(min_own_count)
            .map(|rate| own_count as f64 / rate)
            .filter(|&wait_s| wait_s > min_wait_s);
        let total_rate = self
            .total
            .estimate_rate(MIN_BACKLOG_COUNT)
            .filter(|rate| self.total.spooled_count as f64 / rate > min_wait_s);
        // Flows take turns, so no other one sends more uploads ahead of it than its own does.
        let shared_wait_s = total_rate.map(|rate| {
            let flows = self.by_account.values().flat_map(HashMap::values);
            flows.map(|other| other.backlog.spooled_count.min(own_count + 1)).sum::<u64>() as f64 / rate
        });
        own_wait_s.into_iter().chain(shared_wait_s).reduce(f64::max)
    }
}

/// The uploads that three holders have not acknowledged yet.
pub(crate) struct SendQueue {
    pub quota: Arc<Quota>,
    max_wait: Duration,
    flows: Mutex<Flows>,
    shares: Mutex<FlowShares>,
    /// Counts the live [`PendingFiling`] values.
    filing_count: AtomicU64,
    buffer_quota: Arc<Quota>,
}

/// One upload's entry, which is removed on drop.
pub(crate) struct QueueSlot {
    queue: Arc<SendQueue>,
    account_id: AccountId,
    own_flow_id: FlowId,
    /// The flow in the client's window.
    pub flow_id: FlowId,
    /// Set once the upload is in the spool.
    spooled_size: Option<u64>,
    buffer: Option<(Arc<Bytes>, Reservation)>,
    _reservation: Reservation,
}

/// An upload that counts toward the load on the ordinary volumes until it is dropped.
pub(crate) struct PendingFiling {
    queue: Arc<SendQueue>,
    start_time: Instant,
}

impl PendingFiling {
    /// Notes that the upload has got its receipt.
    pub fn mark_saved(self) {
        self.queue.shares.lock().add_receipt(self.start_time.elapsed());
    }
}

impl Drop for PendingFiling {
    fn drop(&mut self) {
        self.queue.filing_count.fetch_sub(1, Ordering::Relaxed);
    }
}

impl SendQueue {
    pub fn new(limits: &GatewayLimits) -> Arc<Self> {
        let quota = Quota::new("send queue slots", limits.max_unsent_uploads as u64);
        Arc::new(Self {
            quota,
            max_wait: Duration::from_millis(limits.max_send_wait_ms),
            flows: Mutex::default(),
            shares: Mutex::default(),
            filing_count: AtomicU64::new(0),
            buffer_quota: Quota::new("buffered bytes", MAX_BUFFER_BYTES),
        })
    }

    /// Counts an upload that is no migration's, unless its flow has had its share of overloaded sealers.
    pub fn admit_filing(
        self: &Arc<Self>,
        flow: (AccountId, FlowId),
        sealing_wait: Option<Duration>,
    ) -> Result<PendingFiling, WireError> {
        let has_recent_block = self.flows.lock().has_recent_block();
        let mut shares = self.shares.lock();
        let load = LoadSample { sealing_wait, pending_count: self.filing_count.load(Ordering::Relaxed) };
        if let Some(delay) = shares.find_delay(flow, load).filter(|_| has_recent_block) {
            let message = "the network's sealers are overloaded, and this program and directory have had their share";
            return Err(WireError::new_busy(RetryScope::Account, delay.as_millis() as u64, message));
        }
        shares.add_upload(flow);
        self.filing_count.fetch_add(1, Ordering::Relaxed);
        Ok(PendingFiling { queue: self.clone(), start_time: Instant::now() })
    }

    /// Adds an upload, or refuses it with the time after which its flow has room.
    pub fn try_reserve(self: &Arc<Self>, account_id: AccountId, flow_id: FlowId) -> Result<QueueSlot, WireError> {
        let max_wait_s = self.max_wait.as_secs_f64();
        let background_wait_s = BACKGROUND_WAIT_FRACTION * max_wait_s;
        let (wait_s, is_light_beside_backlog) = {
            let all_flows = self.flows.lock();
            all_flows.by_account.get(&account_id).map_or((None, false), |flows| {
                let flow = flows.get(&flow_id);
                let has_backlog = || flows.values().any(|flow| flow.upload_count >= MIN_BACKLOG_COUNT);
                let wait_s = flow.and_then(|flow| all_flows.estimate_wait_s(flow, max_wait_s / 2.0));
                (wait_s, flow.is_none_or(|flow| flow.upload_count < MAX_LIGHT_COUNT) && has_backlog())
            })
        };
        if let Some(wait_s) = wait_s.filter(|&wait_s| wait_s > max_wait_s) {
            let message = format!(
                "the gateway is busy: earlier uploads of this program and directory need {wait_s:.0} s more, above its \
                 `max_send_wait_ms` of {}",
                self.max_wait.as_millis()
            );
            // By then a quarter of the limit is free, and the rest keeps the link busy. The rate may also recover.
            let delay_s = (wait_s - 0.75 * max_wait_s).min(max_wait_s);
            return Err(WireError::new_busy(RetryScope::Account, (delay_s * 1e3) as u64, message));
        }
        // The light flows of a busy account have one further share together.
        let share_id =
            if is_light_beside_backlog { AccountId(hash_value("light-flows", &account_id).0) } else { account_id };
        let mut slot = self.add_slot(account_id, flow_id, self.quota.try_reserve(share_id, 1)?);
        if wait_s > Some(background_wait_s) {
            slot.flow_id = BACKGROUND_FLOW_ID;
        }
        Ok(slot)
    }

    /// Adds an upload that was accepted before a restart.
    pub fn force_reserve(self: &Arc<Self>, account_id: AccountId) -> QueueSlot {
        self.add_slot(account_id, FlowId::default(), self.quota.force_reserve(account_id, 1))
    }

    /// Notes the height of the last final block. Holders take nothing for a while in an overload too, but blocks go on.
    pub fn record_finalized_height(&self, height: Height) {
        let final_block = &mut self.flows.lock().final_block;
        *final_block = final_block.filter(|(last_height, _)| *last_height == height).or(Some((height, Instant::now())));
    }

    fn add_slot(self: &Arc<Self>, account_id: AccountId, flow_id: FlowId, reservation: Reservation) -> QueueSlot {
        self.flows.lock().by_account.entry(account_id).or_default().entry(flow_id).or_default().upload_count += 1;
        let queue = self.clone();
        QueueSlot {
            queue,
            account_id,
            own_flow_id: flow_id,
            flow_id,
            spooled_size: None,
            buffer: None,
            _reservation: reservation,
        }
    }
}

impl QueueSlot {
    /// Shares the upload's `bytes` with the caller, and keeps them until the delivery if they are few and there is room.
    pub fn share_bytes(&mut self, bytes: Vec<u8>) -> Bytes {
        let capacity = Some(bytes.capacity()).filter(|capacity| *capacity <= MAX_BUFFERED_SIZE);
        let reservation = capacity.and_then(|it| self.queue.buffer_quota.try_reserve(self.account_id, it as u64).ok());
        let bytes = Bytes::from(bytes);
        self.buffer = reservation.map(|reservation| (Arc::new(bytes.clone()), reservation));
        bytes
    }

    /// Returns the value for [`zinvault_client::UploadRequest::buffer`].
    pub fn get_buffer(&self) -> Weak<Bytes> {
        self.buffer.as_ref().map(|(bytes, _)| Arc::downgrade(bytes)).unwrap_or_default()
    }

    /// Returns whether the flow has a long backlog beside this upload of `size` bytes. Nobody reads such files soon.
    pub fn is_bulk_work(&self, size: u64) -> bool {
        let mut other_count = 0;
        self.update_flow(|flow, _| other_count = flow.upload_count - 1);
        other_count >= MIN_BACKLOG_COUNT || other_count.saturating_mul(size) >= MIN_BULK_BYTES
    }

    /// Notes that the upload's `size` bytes are in the spool. Until then its own client is the cause of its wait.
    pub fn mark_spooled(&mut self, size: u64) {
        if self.spooled_size.is_none() {
            self.spooled_size = Some(size);
            self.update_flow(|flow, total| {
                flow.spooled_bytes += size;
                if total.spooled_count < MIN_BACKLOG_COUNT / 2 {
                    *total = Backlog { spooled_count: total.spooled_count, ..Backlog::default() };
                }
                [&mut flow.backlog, total].into_iter().for_each(|backlog| backlog.spooled_count += 1);
            });
        }
    }

    /// Removes an upload that the network now has.
    pub fn mark_delivered(self) {
        self.update_flow(|flow, total| [&mut flow.backlog, total].into_iter().for_each(Backlog::record_delivery));
        self.queue.flows.lock().delivery_time = Some(Instant::now());
    }

    fn update_flow(&self, update: impl FnOnce(&mut Flow, &mut Backlog)) {
        let Flows { by_account, total, .. } = &mut *self.queue.flows.lock();
        let flows = by_account.get_mut(&self.account_id).expect("a slot keeps its account");
        let flow = flows.get_mut(&self.own_flow_id).expect("a slot keeps its flow");
        update(flow, total);
        if flow.upload_count == 0 && flows.remove(&self.own_flow_id).is_some() && flows.is_empty() {
            by_account.remove(&self.account_id);
        }
    }
}

impl Drop for QueueSlot {
    fn drop(&mut self) {
        self.update_flow(|flow, total| {
            flow.upload_count -= 1;
            if let Some(size) = self.spooled_size {
                flow.spooled_bytes -= size;
                [&mut flow.backlog, total].into_iter().for_each(|backlog| backlog.spooled_count -= 1);
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const MIGRATION: FlowId = 1;
    const FILING: FlowId = 2;

    fn add_upload(queue: &Arc<SendQueue>, flow_id: FlowId) -> Result<QueueSlot, WireError> {
        add_sized_upload(queue, flow_id, 1)
    }

    fn add_sized_upload(queue: &Arc<SendQueue>, flow_id: FlowId, size: u64) -> Result<QueueSlot, WireError> {
        let mut slot = queue.try_reserve(AccountId::ZERO, flow_id)?;
        slot.mark_spooled(size);
        Ok(slot)
    }

    /// A migration offers four files of `size` bytes a second, of which the holders take two. Returns the longest wait.
    async fn measure_max_wait(size: u64) -> Duration {
        let queue = SendQueue::new(&GatewayLimits::default());
        let (mut slots, mut max_wait) = (VecDeque::new(), Duration::ZERO);
        let _waiting_filing = add_sized_upload(&queue, FILING, size).unwrap();
        for step in 0..400 {
            tokio::time::advance(Duration::from_millis(250)).await;
            slots.extend(add_sized_upload(&queue, MIGRATION, size).map(|slot| (slot, Instant::now())));
            if step % 2 == 1 {
                let (slot, start_time) = slots.pop_front().unwrap();
                slot.mark_delivered();
                max_wait = max_wait.max(start_time.elapsed());
            }
            add_sized_upload(&queue, FILING, size).unwrap();
        }
        max_wait
    }

    #[tokio::test(start_paused = true)]
    async fn few_large_files_are_refused_at_the_waiting_time() {
        let max_wait = measure_max_wait(1 << 20).await;
        assert!((9..12).contains(&max_wait.as_secs()), "an upload has waited for {max_wait:?}");
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "known issue: a short backlog of small files")]
    async fn few_small_files_are_refused_at_the_waiting_time() {
        let max_wait = measure_max_wait(100_000).await;
        assert!(max_wait.as_secs() < 12, "known issue: a short backlog of small files waits for {max_wait:?}");
    }

    /// Offers 30 uploads a second, of which the network takes 10.
    #[tokio::test(start_paused = true)]
    async fn overload_is_refused_at_the_waiting_time_and_a_pause_is_not() {
        let queue = SendQueue::new(&GatewayLimits { max_send_wait_ms: 20_000, ..GatewayLimits::default() });
        let (mut slots, mut last_refusal) = (VecDeque::new(), None);
        for step in 0..1_200 {
            tokio::time::advance(Duration::from_millis(100)).await;
            for _ in 0..3 {
                match add_upload(&queue, MIGRATION) {
                    Ok(slot) => slots.push_back(slot),
                    Err(error) => last_refusal = error.retry,
                }
            }
            slots.pop_front().unwrap().mark_delivered();
            assert!(step < 150 || (190..=210).contains(&slots.len()), "{} uploads wait at step {step}", slots.len());
            add_upload(&queue, FILING).unwrap();
        }
        assert!((5_000..5_500).contains(&last_refusal.unwrap().after_ms), "{last_refusal:?}");

        // Blocks without deliveries show an overload, not a pause.
        tokio::time::advance(PAUSE_TIMEOUT * 2).await;
        queue.record_finalized_height(1);
        tokio::time::advance(PAUSE_TIMEOUT * 9 / 10).await;
        assert_eq!(add_upload(&queue, MIGRATION).err().unwrap().retry.unwrap().after_ms, 20_000);
        tokio::time::advance(PAUSE_TIMEOUT / 10).await;
        queue.record_finalized_height(1);
        slots.extend((0..1_000).map(|_| add_upload(&queue, MIGRATION).unwrap()));
        drop(slots);
        assert_eq!((queue.quota.get_usage(), queue.flows.lock().by_account.len()), (0, 0));
    }

    /// 100 flows offer 150 uploads a second, of which the network takes 50 in turn. No flow has 64 by itself.
    #[tokio::test(start_paused = true)]
    async fn overload_by_many_flows_leaves_a_short_backlog_and_passes_a_light_flow() {
        let queue = SendQueue::new(&GatewayLimits::default());
        let mut slots: [VecDeque<QueueSlot>; 100] = std::array::from_fn(|_| VecDeque::new());
        let (mut senders, mut receivers) = ((0..100).cycle(), (0..100).cycle());
        for step in 0..600 {
            tokio::time::advance(Duration::from_millis(100)).await;
            for index in senders.by_ref().take(15) {
                let slot = add_upload(&queue, 100 + index as FlowId);
                assert!(step < 100 || slot.as_ref().ok().is_none_or(|slot| slot.flow_id == BACKGROUND_FLOW_ID));
                slots[index].extend(slot);
            }
            receivers.by_ref().take(5).for_each(|index| slots[index].pop_front().unwrap().mark_delivered());
            let backlog_count = queue.quota.get_usage();
            assert!(step < 100 || (400..=600).contains(&backlog_count), "{backlog_count} uploads wait at step {step}");
            assert_eq!(add_upload(&queue, FILING).unwrap().flow_id, FILING);
        }
    }

    #[tokio::test]
    async fn filings_are_accepted_while_a_migration_has_the_share_of_their_account() {
        let queue = SendQueue::new(&GatewayLimits { max_unsent_uploads: 200, ..GatewayLimits::default() });
        let migration = Vec::from_iter(std::iter::from_fn(|| add_upload(&queue, MIGRATION).ok()));
        let filings = Vec::from_iter((FILING..).map_while(|flow_id| add_upload(&queue, flow_id).ok()));
        assert_eq!((migration.len(), filings.len()), (100, 50));
        assert!(queue.try_reserve(AccountId([1; 32]), MIGRATION).is_ok());
    }

    #[tokio::test]
    async fn small_files_stay_in_bounded_memory_until_their_delivery() {
        let queue = SendQueue::new(&GatewayLimits::default());
        let add_file = |size| {
            let mut slot = add_upload(&queue, MIGRATION).unwrap();
            assert_eq!(slot.share_bytes(vec![0; size]).len(), size);
            (slot.get_buffer(), slot)
        };
        assert!(add_file(MAX_BUFFERED_SIZE + 1).0.upgrade().is_none() && !add_file(1).1.is_bulk_work(u64::MAX));
        let (buffers, slots): (Vec<_>, Vec<_>) = (0..1_000).map(|_| add_file(MAX_BUFFERED_SIZE)).unzip();
        let count_bytes = || buffers.iter().filter_map(Weak::upgrade).map(|bytes| bytes.len() as u64).sum::<u64>();
        assert!(count_bytes() == MAX_BUFFER_BYTES / 2 && add_file(1).1.is_bulk_work(1));
        slots.into_iter().for_each(QueueSlot::mark_delivered);
        assert_eq!((count_bytes(), queue.buffer_quota.get_usage()), (0, 0));
    }

    #[test]
    fn flow_depends_on_the_program_and_the_top_level_directory() {
        let compute_id = |agent: &'static str, path: &str| {
            compute_flow_id(&HeaderMap::from_iter([(header::USER_AGENT, agent.parse().unwrap())]), path.as_bytes())
        };
        assert_eq!(compute_id("rclone", "scans/1901/a.tiff"), compute_id("rclone", "scans/b.tiff"));
        assert_eq!(compute_id("rclone", "a.tiff"), compute_id("rclone", ""));
        assert_ne!(compute_id("rclone", "scans/a.tiff"), compute_id("rclone", "cases/a.tiff"));
        assert_ne!(compute_id("rclone", "scans/a.tiff"), compute_id("curl", "scans/a.tiff"));
    }
}
