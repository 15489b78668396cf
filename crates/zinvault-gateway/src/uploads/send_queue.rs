//! Bounds the uploads that wait for their transfer: by their number, and by the time that a further one would wait.
//!
//! An account's uploads form *flows*, one for each program and top-level directory. A migration's flow is refused once
//! its backlog is long, while a filing of the same account is accepted and passes it.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::Duration;

use axum::http::{HeaderMap, header};
use parking_lot::Mutex;
use tokio::time::Instant;
use zinvault_client::FlowId;
use zinvault_client::config::GatewayLimits;
use zinvault_client::wire::{RetryScope, WireError};
use zinvault_ledger::codec::hash_value;
use zinvault_ledger::ids::AccountId;

use crate::admission::{Quota, Reservation};

/// A flow with fewer uploads is never refused for its waiting time.
const MIN_BACKLOG_COUNT: u64 = 64;
/// A flow with fewer uploads is accepted even if another one has the account's share of the slots.
const MAX_LIGHT_COUNT: u64 = 4;
/// The time constant of a flow's rate, and the least time for which it is measured.
const RATE_PERIOD: Duration = Duration::from_secs(5);
/// After this time without a delivery the network counts as paused, and the spool takes what the other limits allow.
const PAUSE_TIMEOUT: Duration = Duration::from_secs(10);

/// Computes the flow of a request with `headers` for the catalog path `path`.
pub(crate) fn compute_flow_id(headers: &HeaderMap, path: &[u8]) -> FlowId {
    let directory = path.iter().position(|&byte| byte == b'/').map(|length| &path[..length]);
    BuildHasherDefault::<DefaultHasher>::default().hash_one((headers.get(header::USER_AGENT), directory))
}

struct Flow {
    upload_count: u64,
    /// Those that are in the spool.
    spooled_count: u64,
    start_time: Instant,
    /// The uploads delivered so far, each decayed by its age at the last delivery, and that time.
    deliveries: Option<(f64, Instant)>,
}

fn compute_decay(start_time: Instant) -> f64 {
    (-start_time.elapsed().div_duration_f64(RATE_PERIOD)).exp()
}

impl Flow {
    /// Estimates the seconds until the queue is empty, if it is long and moving. It counts files, because
    /// one large file has a lane of its own and delays no small ones.
    fn estimate_wait_s(&self) -> Option<f64> {
        let (count, time) = self.deliveries.filter(|(_, time)| time.elapsed() < PAUSE_TIMEOUT)?;
        let rate = count * compute_decay(time) / (RATE_PERIOD.as_secs_f64() * (1.0 - compute_decay(self.start_time)));
        let is_measured = self.spooled_count >= MIN_BACKLOG_COUNT && self.start_time.elapsed() >= RATE_PERIOD;
        is_measured.then(|| self.spooled_count as f64 / rate)
    }
}

/// The uploads that three holders have not acknowledged yet.
pub(crate) struct SendQueue {
    pub quota: Arc<Quota>,
    max_wait: Duration,
    flows: Mutex<HashMap<AccountId, HashMap<FlowId, Flow>>>,
}

/// One upload's entry, which is removed on drop.
pub(crate) struct QueueSlot {
    queue: Arc<SendQueue>,
    account_id: AccountId,
    pub flow_id: FlowId,
    is_spooled: bool,
    _reservation: Reservation,
}

impl SendQueue {
    pub fn new(limits: &GatewayLimits) -> Arc<Self> {
        let quota = Quota::new("send queue slots", limits.max_unsent_uploads as u64);
        Arc::new(Self { quota, max_wait: Duration::from_millis(limits.max_send_wait_ms), flows: Mutex::default() })
    }

    /// Adds an upload, or refuses it with the time after which its flow has room.
    pub fn try_reserve(self: &Arc<Self>, account_id: AccountId, flow_id: FlowId) -> Result<QueueSlot, WireError> {
        let (wait_s, is_light_beside_backlog) = self.flows.lock().get(&account_id).map_or((None, false), |flows| {
            let is_light = flows.get(&flow_id).is_none_or(|flow| flow.upload_count < MAX_LIGHT_COUNT);
            let has_backlog = || flows.values().any(|flow| flow.upload_count >= MIN_BACKLOG_COUNT);
            (flows.get(&flow_id).and_then(Flow::estimate_wait_s), is_light && has_backlog())
        });
        let max_wait_s = self.max_wait.as_secs_f64();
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
        Ok(self.add_slot(account_id, flow_id, self.quota.try_reserve(share_id, 1)?))
    }

    /// Adds an upload that was accepted before a restart.
    pub fn force_reserve(self: &Arc<Self>, account_id: AccountId) -> QueueSlot {
        self.add_slot(account_id, FlowId::default(), self.quota.force_reserve(account_id, 1))
    }

    fn add_slot(self: &Arc<Self>, account_id: AccountId, flow_id: FlowId, reservation: Reservation) -> QueueSlot {
        let new_flow = Flow { upload_count: 0, spooled_count: 0, start_time: Instant::now(), deliveries: None };
        self.flows.lock().entry(account_id).or_default().entry(flow_id).or_insert(new_flow).upload_count += 1;
        QueueSlot { queue: self.clone(), account_id, flow_id, is_spooled: false, _reservation: reservation }
    }
}

impl QueueSlot {
    /// Notes that the upload is in the spool. Until then its own client is the cause of its wait.
    pub fn mark_spooled(&mut self) {
        if !std::mem::replace(&mut self.is_spooled, true) {
            self.update_flow(|flow| flow.spooled_count += 1);
        }
    }

    /// Removes an upload that the network now has.
    pub fn mark_delivered(self) {
        self.update_flow(|flow| {
            let earlier_count = flow.deliveries.map_or(0.0, |(count, time)| count * compute_decay(time));
            flow.deliveries = Some((earlier_count + 1.0, Instant::now()));
        });
    }

    fn update_flow(&self, update: impl FnOnce(&mut Flow)) {
        let mut accounts = self.queue.flows.lock();
        let flows = accounts.get_mut(&self.account_id).expect("a slot keeps its account");
        let flow = flows.get_mut(&self.flow_id).expect("a slot keeps its flow");
        update(flow);
        if flow.upload_count == 0 && flows.remove(&self.flow_id).is_some() && flows.is_empty() {
            accounts.remove(&self.account_id);
        }
    }
}

impl Drop for QueueSlot {
    fn drop(&mut self) {
        self.update_flow(|flow| {
            flow.upload_count -= 1;
            flow.spooled_count -= u64::from(self.is_spooled);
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
        let mut slot = queue.try_reserve(AccountId::ZERO, flow_id)?;
        slot.mark_spooled();
        Ok(slot)
    }

    /// Offers 30 uploads a second, of which the network takes 10.
    #[tokio::test(start_paused = true)]
    async fn overload_is_refused_at_the_waiting_time_and_a_pause_is_not() {
        let queue = SendQueue::new(&GatewayLimits::default());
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

        tokio::time::advance(PAUSE_TIMEOUT * 9 / 10).await;
        assert_eq!(add_upload(&queue, MIGRATION).err().unwrap().retry.unwrap().after_ms, 20_000);
        tokio::time::advance(PAUSE_TIMEOUT / 10).await;
        slots.extend((0..1_000).map(|_| add_upload(&queue, MIGRATION).unwrap()));
        drop(slots);
        assert_eq!((queue.quota.get_usage(), queue.flows.lock().len()), (0, 0));
    }

    #[tokio::test]
    async fn filings_are_accepted_while_a_migration_has_the_share_of_their_account() {
        let queue = SendQueue::new(&GatewayLimits { max_unsent_uploads: 200, ..GatewayLimits::default() });
        let migration = Vec::from_iter(std::iter::from_fn(|| add_upload(&queue, MIGRATION).ok()));
        let filings = Vec::from_iter((FILING..).map_while(|flow_id| add_upload(&queue, flow_id).ok()));
        assert_eq!((migration.len(), filings.len()), (100, 50));
        assert!(queue.try_reserve(AccountId([1; 32]), MIGRATION).is_ok());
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
