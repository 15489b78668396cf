//! Takes CPU time from processes by stopping and continuing them, as a quota of the scheduler would. That needs no
//! privileges.

use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::process::{Pid, Signal, kill_process};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

const PERIOD: Duration = Duration::from_millis(50);
/// The periods between two measurements of the processes.
const ADJUSTMENT_PERIOD_COUNT: u32 = 10;
const MIN_RUNNING_SHARE: f64 = 0.02;

#[derive(Debug, Clone, Copy)]
pub enum CpuLimit {
    /// The processes run for this share of the time.
    Share(f64),
    /// They get this many cores together.
    Cores(f64),
}

/// Measures the CPU time of some processes.
pub struct CpuMeter {
    system: System,
    pids: Vec<sysinfo::Pid>,
    last_sample: (Instant, u64),
}

impl CpuMeter {
    pub fn start(pids: impl Iterator<Item = u32>) -> Self {
        let pids = pids.map(sysinfo::Pid::from_u32).collect();
        let mut meter = Self { system: System::new(), pids, last_sample: (Instant::now(), 0) };
        meter.measure_cores();
        meter
    }

    /// Returns the cores that were used since the previous call, and forgets the processes that have exited.
    pub fn measure_cores(&mut self) -> f64 {
        let refresh_kind = ProcessRefreshKind::nothing().without_tasks().with_cpu();
        self.system.refresh_processes_specifics(ProcessesToUpdate::Some(&self.pids), true, refresh_kind);
        self.pids.retain(|pid| self.system.process(*pid).is_some());
        let cpu_ms = self.system.processes().values().map(sysinfo::Process::accumulated_cpu_time).sum();
        let (previous_time, previous_ms) = std::mem::replace(&mut self.last_sample, (Instant::now(), cpu_ms));
        cpu_ms.saturating_sub(previous_ms) as f64 / 1e3 / previous_time.elapsed().as_secs_f64()
    }

    fn signal_processes(&self, signal: Signal) {
        for pid in self.pids.iter().filter_map(|pid| Pid::from_raw(pid.as_u32().try_into().ok()?)) {
            // Fails only if the process has exited.
            let _ = kill_process(pid, signal);
        }
    }
}

/// Limits processes until it is dropped.
pub struct Throttle {
    thread: Option<(Sender<()>, JoinHandle<()>)>,
}

impl Throttle {
    pub fn start(meter: CpuMeter, limit: CpuLimit) -> Result<Self> {
        let (sender, receiver) = channel();
        let thread = std::thread::Builder::new().spawn(move || run_periods(meter, limit, &receiver))?;
        Ok(Self { thread: Some((sender, thread)) })
    }
}

impl Drop for Throttle {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.thread.take() {
            drop(sender);
            let _ = thread.join();
        }
    }
}

fn run_periods(mut meter: CpuMeter, limit: CpuLimit, stop: &Receiver<()>) {
    let mut share = if let CpuLimit::Share(share) = limit { share } else { 0.5 };
    loop {
        for _ in 0..ADJUSTMENT_PERIOD_COUNT {
            meter.signal_processes(Signal::STOP);
            std::thread::sleep(PERIOD.mul_f64(1.0 - share));
            meter.signal_processes(Signal::CONT);
            if stop.recv_timeout(PERIOD.mul_f64(share)) != Err(RecvTimeoutError::Timeout) {
                return;
            }
        }
        if let (used_cores, CpuLimit::Cores(cores)) = (meter.measure_cores(), limit) {
            share = (share * (cores / used_cores.max(cores / 4.0)).sqrt()).clamp(MIN_RUNNING_SHARE, 1.0);
        }
    }
}
