//! How far the response to a call has arrived. [`Node`](super::Node) reports it to whoever observes the call.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::Instant;

tokio::task_local! {
    static OBSERVED_CALL: Arc<CallProgress>;
}

/// The body of a response whose headers have arrived.
#[derive(Debug, Clone, Copy)]
pub(crate) struct BodyProgress {
    pub start_time: Instant,
    /// When the last bytes arrived.
    pub update_time: Instant,
    pub received_length: u64,
    pub expected_length: u64,
}

/// The latest response of one call, which may send several requests in sequence.
#[derive(Debug, Default)]
pub(crate) struct CallProgress(Mutex<Option<BodyProgress>>);

impl CallProgress {
    /// Runs `call`, and records the progress of the responses that it awaits.
    pub async fn observe_call<F: Future>(self: Arc<Self>, call: F) -> F::Output {
        OBSERVED_CALL.scope(self, call).await
    }

    /// Returns `None` until the first response's headers have arrived.
    pub fn get_body(&self) -> Option<BodyProgress> {
        *self.0.lock()
    }
}

/// Reports the headers of a response whose body has at most `expected_length` bytes.
pub(super) fn report_headers(expected_length: u64) {
    let _ = OBSERVED_CALL.try_with(|progress| {
        let now = Instant::now();
        *progress.0.lock() =
            Some(BodyProgress { start_time: now, update_time: now, received_length: 0, expected_length });
    });
}

/// Reports `length` further bytes of the body.
pub(super) fn report_bytes(length: usize) {
    let _ = OBSERVED_CALL.try_with(|progress| {
        if let Some(body) = &mut *progress.0.lock() {
            (body.update_time, body.received_length) = (Instant::now(), body.received_length + length as u64);
        }
    });
}
