//! Starts, signals and stops the processes of a local network.

use std::fs::OpenOptions;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System, UpdateKind};

use crate::cluster::ProcessInfo;

const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);

/// Child processes, which stop when this is dropped.
#[derive(Default)]
pub struct ProcessSet {
    children: Vec<(Child, ProcessInfo)>,
}

impl ProcessSet {
    /// Runs `process.command` and sets `process.pid`.
    pub fn start_process(&mut self, process: &mut ProcessInfo) -> Result<()> {
        let log = OpenOptions::new().create(true).append(true).open(&process.log);
        let log = log.with_context(|| format!("cannot open log file {}", process.log.display()))?;
        let (program, arguments) = process.command.split_first().context("command is empty")?;
        let child = Command::new(program)
            .args(arguments)
            .envs([("NO_PROXY", "*"), ("no_proxy", "*")])
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn();
        let child = child.with_context(|| format!("cannot run {program}"))?;
        process.pid = child.id();
        self.children.push((child, process.clone()));
        Ok(())
    }

    /// Collects the processes that have exited, and describes each with the last line of its log.
    pub fn collect_exited(&mut self) -> Vec<String> {
        let mut descriptions = Vec::new();
        self.children.retain_mut(|(child, process)| {
            let Ok(Some(status)) = child.try_wait() else { return true };
            let log = std::fs::read_to_string(&process.log).unwrap_or_default();
            let (log_path, last_line) = (process.log.display(), log.lines().last().unwrap_or_default());
            descriptions
                .push(format!("the process for {} ended ({status}); {log_path} ends: {last_line}", process.url));
            false
        });
        descriptions
    }
}

impl Drop for ProcessSet {
    fn drop(&mut self) {
        for (child, _) in &self.children {
            // A paused process handles SIGTERM only after SIGCONT. Both fail only if the process has exited.
            let _ = kill_process(Pid::from_child(child), Signal::TERM);
            let _ = kill_process(Pid::from_child(child), Signal::CONT);
        }
        let deadline = Instant::now() + SHUTDOWN_TIMEOUT;
        for (child, _) in &mut self.children {
            while matches!(child.try_wait(), Ok(None)) && Instant::now() < deadline {
                std::thread::sleep(Duration::from_millis(10));
            }
            let _ = child.kill();
            let _ = child.wait();
        }
    }
}

/// Sends `signal` to `process`. Fails if its pid now belongs to another program, as in an outdated cluster file.
pub fn signal_if_running(process: &ProcessInfo, signal: Signal) -> Result<()> {
    let (mut system, pid) = (System::new(), sysinfo::Pid::from_u32(process.pid));
    let refresh_kind = ProcessRefreshKind::nothing().without_tasks().with_cmd(UpdateKind::Always);
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), true, refresh_kind);
    let is_running =
        system.process(pid).is_some_and(|found| found.cmd().iter().eq(process.command.iter().map(String::as_str)));
    ensure!(is_running, "process {pid} for {} is no longer running", process.url);
    let pid = Pid::from_raw(process.pid.try_into()?).context("pid is 0")?;
    kill_process(pid, signal).with_context(|| format!("cannot signal process {}", process.pid))
}
