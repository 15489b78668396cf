//! Long-running tasks. The failure of one stops the node, since a node that runs in part would miss its duties.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use anyhow::{Context, anyhow};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

/// Runs services until shutdown, and keeps the first failure.
#[derive(Clone)]
pub(crate) struct Supervisor {
    shutdown: CancellationToken,
    tracker: TaskTracker,
    first_failure: Arc<Mutex<Option<anyhow::Error>>>,
}

impl Supervisor {
    pub fn new(shutdown: CancellationToken) -> Self {
        Self { shutdown, tracker: TaskTracker::new(), first_failure: Arc::default() }
    }

    /// Spawns `service`, which is dropped at shutdown. Its error or panic starts the shutdown.
    pub fn spawn_service(
        &self,
        name: &'static str,
        service: impl Future<Output = anyhow::Result<()>> + Send + 'static,
    ) {
        let supervisor = self.clone();
        self.tracker.spawn(async move {
            let service = AssertUnwindSafe(service).catch_unwind();
            if let Some(result) = supervisor.shutdown.run_until_cancelled(service).await {
                supervisor.record_result(name, result);
            }
        });
    }

    /// Runs `service` on its own thread. It must return when the shutdown starts.
    pub fn spawn_thread(
        &self,
        name: &'static str,
        service: impl FnOnce() -> anyhow::Result<()> + Send + 'static,
    ) -> anyhow::Result<()> {
        let (supervisor, token) = (self.clone(), self.tracker.token());
        let run_service = move || {
            supervisor.record_result(name, std::panic::catch_unwind(AssertUnwindSafe(service)));
            drop(token);
        };
        let thread = std::thread::Builder::new().name(name.to_owned()).spawn(run_service);
        thread.map(drop).with_context(|| format!("cannot start thread {name}"))
    }

    fn record_result(&self, name: &str, result: std::thread::Result<anyhow::Result<()>>) {
        if let Err(error) = result.unwrap_or_else(|_| Err(anyhow!("panic"))) {
            self.first_failure.lock().get_or_insert(error.context(format!("service {name} failed")));
            self.shutdown.cancel();
        }
    }

    /// Waits for the shutdown and then for every service, and returns the first failure.
    pub async fn join_services(&self) -> anyhow::Result<()> {
        self.shutdown.cancelled().await;
        self.tracker.close();
        self.tracker.wait().await;
        self.first_failure.lock().take().map_or(Ok(()), Err)
    }
}
