//! This process's resource use, and percentiles.

use std::time::Duration;

use serde_json::{Value, json};

/// Sums the CPU time of this process's running threads whose names start with `name_prefix`.
pub fn read_cpu_time(name_prefix: &str) -> Duration {
    let read_thread = |task: std::fs::DirEntry| {
        std::fs::read_to_string(task.path().join("comm")).ok().filter(|name| name.starts_with(name_prefix))?;
        std::fs::read_to_string(task.path().join("schedstat")).ok()?.split(' ').next()?.parse::<u64>().ok()
    };
    let tasks = std::fs::read_dir("/proc/self/task").expect("the benchmark needs Linux's /proc");
    Duration::from_nanos(tasks.flatten().filter_map(read_thread).sum())
}

pub fn read_resident_kib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").expect("the benchmark needs Linux's /proc");
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:"));
    line.and_then(|line| line.split_whitespace().next()?.parse().ok()).expect("the status has VmRSS")
}

pub fn round_figure(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}

/// Returns the median, the 99th percentile and the maximum, in milliseconds.
pub fn summarize_durations(mut durations: Vec<Duration>) -> Value {
    durations.sort_unstable();
    let get_percentile = |percent: usize| {
        let duration = durations.get(durations.len().saturating_sub(1) * percent / 100)?;
        Some(round_figure(duration.as_secs_f64() * 1e3))
    };
    json!([50, 99, 100].map(get_percentile))
}
