//! The threads that serve connections: one for all control connections, and two for data connections.
//!
//! On a runtime with several workers, each arriving message also wakes a second one. On the application's runtime, its
//! load would delay gossip. See journal/decisions/node-threads.md.

use std::io;

use tokio::runtime::{Builder, Handle, Runtime};

/// Unlike a [`Runtime`], it may be dropped in an async task.
pub(crate) struct PeerRuntime(Option<Runtime>);

impl PeerRuntime {
    pub fn start(thread_name: &str, thread_count: usize) -> io::Result<Self> {
        let mut builder = Builder::new_multi_thread();
        Ok(Self(Some(builder.worker_threads(thread_count).thread_name(thread_name).enable_all().build()?)))
    }

    pub fn handle(&self) -> &Handle {
        self.0.as_ref().expect("only `drop` takes the runtime").handle()
    }

    /// Runs `task` to its end, and passes on its panic. Dropping the future stops every task of the runtime.
    pub async fn run_task(self, task: impl Future<Output = ()> + Send + 'static) {
        if let Err(error) = self.handle().spawn(task).await {
            std::panic::resume_unwind(error.into_panic());
        }
    }
}

impl Drop for PeerRuntime {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
