//! Runs the library's futures for a blocking Python call.

use std::time::Duration;

use pyo3::{PyResult, Python};

use crate::errors::ZinvaultError;

/// The longest time until a waiting call notices a signal such as SIGINT.
const SIGNAL_INTERVAL: Duration = Duration::from_millis(100);

/// The threads of one client.
pub struct Runtime {
    runtime: Option<tokio::runtime::Runtime>,
    process_id: u32,
}

impl Runtime {
    pub fn start() -> PyResult<Self> {
        Ok(Self { runtime: Some(tokio::runtime::Runtime::new()?), process_id: std::process::id() })
    }

    /// Returns whether this process is a fork of the one that has the threads.
    pub fn is_inherited(&self) -> bool {
        self.process_id != std::process::id()
    }

    /// Runs `future` without the interpreter's lock. An exception of a signal handler cancels it.
    pub fn run_future<T: Send>(&self, python: Python, future: impl Future<Output = PyResult<T>> + Send) -> PyResult<T> {
        let Some(runtime) = self.runtime.as_ref().filter(|_| !self.is_inherited()) else {
            return Err(ZinvaultError::new_err("the client was created before a fork; create one in each process"));
        };
        let (_context, mut future) = (runtime.enter(), Box::pin(future));
        loop {
            let poll_future = async { tokio::time::timeout(SIGNAL_INTERVAL, &mut future).await };
            match python.detach(|| runtime.block_on(poll_future)) {
                Ok(result) => return result,
                Err(_) => python.check_signals()?,
            }
        }
    }
}

impl Drop for Runtime {
    /// Waits for no thread, since a forked process has none of them.
    fn drop(&mut self) {
        match self.runtime.take() {
            Some(runtime) if !self.is_inherited() => runtime.shutdown_background(),
            inherited => std::mem::forget(inherited),
        }
    }
}

#[cfg(test)]
impl Runtime {
    /// Creates a runtime without threads, which the process with `process_id` has started.
    pub fn for_process(process_id: u32) -> Self {
        Self { runtime: None, process_id }
    }
}
