//! Process-wide setup that commands share: logging, limits, the async runtime and signals.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::IsTerminal;

use anyhow::{Context, Result};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::writer::BoxMakeWriter;

use crate::log_queue::LogQueue;

/// Sends logs to stderr, filtered by the `ZINVAULT_LOG` environment variable.
///
/// With a `queue`, no thread waits for the reader of stderr, not even to report a panic.
pub fn initialize_logging(is_json: bool, queue: Option<LogQueue>) {
    // Gossipsub warns about each repeated publication, which is routine.
    // `s3s` logs every refusal as an error, even that of a missing key.
    let parse_filter = |directives| EnvFilter::try_new(format!("s3s=off,{directives}")).ok();
    let filter = std::env::var("ZINVAULT_LOG").ok().and_then(parse_filter);
    let filter = filter.unwrap_or_else(|| EnvFilter::new("info,libp2p=error,s3s=off"));
    let writer = match queue {
        Some(queue) => {
            let panic_queue = queue.clone();
            std::panic::set_hook(Box::new(move |info| panic_queue.push_line(format_panic(info).as_bytes())));
            BoxMakeWriter::new(move || queue.clone())
        }
        None => BoxMakeWriter::new(std::io::stderr),
    };
    // The report of a failed write would go to stderr too, and panic.
    let subscriber = tracing_subscriber::fmt().log_internal_errors(false).with_env_filter(filter).with_writer(writer);
    if is_json {
        subscriber.json().init();
    } else {
        subscriber.with_ansi(std::io::stderr().is_terminal()).init();
    }
}

fn format_panic(info: &std::panic::PanicHookInfo<'_>) -> String {
    let (thread, backtrace) = (std::thread::current(), Backtrace::capture());
    let frames = if backtrace.status() == BacktraceStatus::Captured { backtrace.to_string() } else { String::new() };
    format!("thread '{}' {info}\n{frames}", thread.name().unwrap_or("<unnamed>"))
}

/// Raises the soft limit on open files to the hard limit. The usual 1,024 is too low for a node or a gateway.
pub fn raise_file_limit() {
    if let Err(error) = rlimit::increase_nofile_limit(u64::MAX) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

/// Runs `future` on a new multi-threaded runtime. A command that limits its threads uses [`build_runtime`].
pub fn run_async<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Runtime::new().context("cannot start the async runtime")?.block_on(future)
}

/// Builds a runtime with `worker_count` threads for tasks, and up to `max_blocking_count` that start on demand.
pub fn build_runtime(worker_count: usize, max_blocking_count: usize) -> Result<tokio::runtime::Runtime> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(worker_count).max_blocking_threads(max_blocking_count).enable_all();
    builder.build().context("cannot start the async runtime")
}

/// Installs handlers for SIGINT and SIGTERM at once, and returns a future that completes on the first of them.
pub fn listen_for_shutdown() -> Result<impl Future<Output = ()> + Send + 'static> {
    let mut interrupt = signal(SignalKind::interrupt()).context("cannot handle SIGINT")?;
    let mut terminate = signal(SignalKind::terminate()).context("cannot handle SIGTERM")?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}
