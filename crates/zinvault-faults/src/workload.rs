//! The clients: load while faults are active, and the final observations after they end.

use std::collections::VecDeque;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::api::{Api, Upload};
use crate::checks::{COPY_COUNT, RECOVERY_INTERVALS};
use crate::cluster::{run_command, wait_until};
use crate::faults::GATEWAY_COUNT;
use crate::history::{Event, Process};
use crate::refusals::{LimitedAccount, LimitedClient};

/// Threads for each of uploads, receipt polls and reads.
const THREAD_COUNT: usize = 4;
const POLL_INTERVAL: Duration = Duration::from_secs(2);

pub struct Workload<'a> {
    api: &'a Api<'a>,
    limited_account: LimitedAccount,
    /// Uploads without a result, each with the time of its next poll and whether the gateway accepted it.
    poll_queue: Mutex<VecDeque<(Instant, Upload, bool)>>,
    pending_count: AtomicUsize,
    saved_uploads: Mutex<Vec<Upload>>,
    /// For each node, the lowest height that has not been recorded at depth k.
    next_heights: Vec<AtomicU64>,
    have_faults_ended: AtomicBool,
    is_finished: AtomicBool,
}

fn run_in_parallel<T: Sync>(items: &[T], process_item: impl Fn(&T) + Sync) {
    thread::scope(|scope| {
        for chunk in items.chunks(items.len().div_ceil(4 * THREAD_COUNT).max(1)) {
            scope.spawn(|| chunk.iter().for_each(&process_item));
        }
    });
}

impl<'a> Workload<'a> {
    pub fn new(api: &'a Api<'a>, limited_account: LimitedAccount) -> Self {
        let next_heights = api.info.nodes.iter().map(|_| AtomicU64::new(0)).collect();
        let (poll_queue, pending_count, saved_uploads, have_faults_ended, is_finished) = Default::default();
        Self {
            api,
            limited_account,
            poll_queue,
            pending_count,
            saved_uploads,
            next_heights,
            have_faults_ended,
            is_finished,
        }
    }

    /// Runs the clients during `inject_faults`, which returns the surviving processes, and then observes the recovery.
    pub fn run_clients(
        &self,
        seed: u64,
        uploads_per_minute: u32,
        inject_faults: impl FnOnce() -> Result<Vec<Process>>,
    ) -> Result<()> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let upload_interval = Duration::from_secs(60 * THREAD_COUNT as u64) / uploads_per_minute;
        self.record_balances();
        thread::scope(|scope| {
            let mut upload_threads = Vec::new();
            for _ in 0..THREAD_COUNT {
                let (upload_rng, read_rng) = (ChaCha8Rng::from_rng(&mut rng), ChaCha8Rng::from_rng(&mut rng));
                upload_threads.push(scope.spawn(move || self.send_uploads(upload_rng, upload_interval)));
                scope.spawn(move || self.send_reads(read_rng));
                scope.spawn(|| self.poll_receipts());
            }
            self.pending_count.fetch_add(1, SeqCst);
            scope.spawn(move || self.run_limited_client(rng));
            for node in 0..self.next_heights.len() {
                scope.spawn(move || self.follow_chain(node));
            }
            let survivors = inject_faults();
            self.api.recorder.record_event(Event::FaultsEnded);
            let deadline = Instant::now() + self.get_recovery_timeout();
            self.have_faults_ended.store(true, SeqCst);
            wait_until(self.get_recovery_timeout(), || upload_threads.iter().all(|thread| thread.is_finished()));
            let result = survivors.map(|survivors| self.observe_recovery(&survivors, deadline));
            self.is_finished.store(true, SeqCst);
            result
        })
    }

    fn get_recovery_timeout(&self) -> Duration {
        Duration::from_millis(RECOVERY_INTERVALS * self.api.info.block_interval_ms)
    }

    fn record_balances(&self) {
        let account_count = self.api.info.clients.len();
        wait_until(self.get_recovery_timeout(), || {
            (0..account_count).all(|account| self.api.record_balance(account).is_some())
        });
    }

    /// Counts as one pending upload until its last round has ended.
    fn run_limited_client(&self, rng: ChaCha8Rng) {
        let Self { api, limited_account: account, have_faults_ended, is_finished, .. } = self;
        let record_saved_upload = &|upload| self.saved_uploads.lock().push(upload);
        LimitedClient { api, account, have_faults_ended, is_finished, record_saved_upload }.run_rounds(rng);
        self.pending_count.fetch_sub(1, SeqCst);
    }

    fn send_uploads(&self, mut rng: ChaCha8Rng, interval: Duration) {
        let mut sent_uploads: Vec<Upload> = Vec::new();
        while !self.have_faults_ended.load(SeqCst) {
            let start = Instant::now();
            let account = draw_skewed_index(&mut rng, self.limited_account.index);
            let gateway = rng.random_range(0..GATEWAY_COUNT);
            let upload = match rng.random_range(0..100) {
                // The same bytes again, through any gateway, from the same or any account.
                percentile @ 0..10 if !sent_uploads.is_empty() => {
                    let earlier = &sent_uploads[draw_skewed_index(&mut rng, sent_uploads.len())];
                    let mut upload = earlier.clone();
                    (upload.gateway, upload.account) =
                        (gateway, if percentile < 6 { earlier.account } else { account });
                    upload
                }
                10 => Upload::new(account, gateway, rng.random(), rng.random_range(1 << 20..3 << 20)),
                11..15 => Upload::new(account, gateway, rng.random(), [0, 1, 1023, 1024, 1025][rng.random_range(0..5)]),
                _ => Upload::new(account, gateway, rng.random(), rng.random_range(8..40_000)),
            };
            sent_uploads.push(upload.clone());
            let is_accepted = matches!(self.api.send_upload(&upload), 201 | 202);
            self.pending_count.fetch_add(1, SeqCst);
            self.poll_queue.lock().push_back((Instant::now() + POLL_INTERVAL, upload, is_accepted));
            sleep(interval.saturating_sub(start.elapsed()));
        }
    }

    /// Sends an upload again until the gateway accepts it, and never after that.
    fn poll_receipts(&self) {
        while !self.is_finished.load(SeqCst) {
            let Some((due_time, upload, mut is_accepted)) = self.poll_queue.lock().pop_front() else {
                sleep(POLL_INTERVAL / 10);
                continue;
            };
            sleep(due_time.saturating_duration_since(Instant::now()));
            if !is_accepted {
                is_accepted = matches!(self.api.send_upload(&upload), 201 | 202);
            } else if let status @ (200 | 410) = self.api.poll_receipt(upload.gateway, &upload) {
                self.saved_uploads.lock().extend((status == 200).then_some(upload));
                self.pending_count.fetch_sub(1, SeqCst);
                continue;
            }
            self.poll_queue.lock().push_back((Instant::now() + POLL_INTERVAL, upload, is_accepted));
        }
    }

    fn send_reads(&self, mut rng: ChaCha8Rng) {
        while !self.is_finished.load(SeqCst) {
            sleep(Duration::from_millis(150));
            let upload = match &self.saved_uploads.lock()[..] {
                [] => continue,
                uploads => uploads[draw_skewed_index(&mut rng, uploads.len())].clone(),
            };
            let gateway = rng.random_range(0..GATEWAY_COUNT);
            match rng.random_range(0..40) {
                0 => _ = self.api.poll_receipt(gateway, &upload),
                1..10 => _ = self.api.get_replicas(gateway, &upload),
                10..25 if upload.size > 0 => {
                    let first = rng.random_range(0..upload.size);
                    self.api.read_file(gateway, &upload, Some((first, rng.random_range(first..upload.size))));
                }
                _ => _ = self.api.read_file(gateway, &upload, None),
            }
        }
    }

    /// Records each block of `node` once it is at depth k, and the current block at that depth on every poll.
    fn follow_chain(&self, node: usize) {
        let (confirmation_depth, next_height) = (self.api.info.confirmation_depth, &self.next_heights[node]);
        while !self.is_finished.load(SeqCst) {
            sleep(Duration::from_millis(self.api.info.block_interval_ms / 2));
            let Some(tip_height) = self.api.get_tip_height(node) else { continue };
            let buried_height = tip_height.saturating_sub(confirmation_depth);
            for height in next_height.load(SeqCst).min(buried_height)..=buried_height {
                if self.api.record_block(node, height).is_none_or(|depth| depth < confirmation_depth) {
                    break;
                }
                next_height.store(height + 1, SeqCst);
            }
        }
    }

    /// Retries each observation until `deadline`. The checks decide what a missing one means.
    fn observe_recovery(&self, survivors: &[Process], deadline: Instant) {
        let get_timeout = || deadline.saturating_duration_since(Instant::now());
        let nodes: Vec<usize> =
            (0..self.next_heights.len()).filter(|&node| survivors.contains(&Process::Node(node))).collect();
        let is_running =
            |operator_id: &str| nodes.iter().any(|&node| self.api.info.nodes[node].operator_id == operator_id);
        let wait_for_copies = |upload: &Upload| {
            wait_until(get_timeout(), || {
                let replicas = self.api.get_replicas(upload.gateway, upload);
                replicas.iter().filter(|replica| is_running(&replica.operator_id)).count() >= COPY_COUNT
            });
        };
        eprintln!("faults ended; waiting for repairs and for {} uploads", self.pending_count.load(SeqCst));
        let early_uploads = self.saved_uploads.lock().clone();
        run_in_parallel(&early_uploads, wait_for_copies);
        wait_until(get_timeout(), || self.pending_count.load(SeqCst) == 0);
        let uploads = self.saved_uploads.lock().clone();
        run_in_parallel(&uploads[early_uploads.len()..], wait_for_copies);
        run_in_parallel(&uploads, |upload| {
            wait_until(get_timeout(), || self.api.read_file((upload.gateway + 1) % GATEWAY_COUNT, upload, None));
        });
        // Gateways still pay for their catalogs, so the history needs every block that the balances include.
        self.record_balances();
        let tip_height = nodes.iter().filter_map(|&node| self.api.get_tip_height(node)).max().unwrap_or(0);
        wait_until(self.get_recovery_timeout(), || {
            nodes.iter().all(|&node| self.next_heights[node].load(SeqCst) > tip_height + 1)
        });
        let mut unsent_files = self.api.list_unsent_files();
        wait_until(self.get_recovery_timeout(), || {
            unsent_files.retain(|file_id| !self.api.classify_file(file_id));
            unsent_files.is_empty()
        });
    }

    /// Runs `zinvault verify` on every receipt that arrived.
    pub fn verify_receipts(&self, binary: &Path) {
        run_in_parallel(&self.api.receipts.lock(), |(receipt, path)| {
            let mut command = Command::new(binary);
            command.arg("verify").arg(path).arg("--genesis").arg(&self.api.info.genesis);
            let error = run_command(&mut command).err().map(|error| error.to_string());
            let (account_id, file_id) = (receipt.account_id.clone(), receipt.file_id.clone());
            self.api.recorder.record_event(Event::Verification { account_id, file_id, error });
        });
    }
}

/// Draws an index below `count`, the highest ones most often.
fn draw_skewed_index(rng: &mut ChaCha8Rng, count: usize) -> usize {
    count - 1 - (rng.random::<f64>().powi(3) * count as f64) as usize
}
