//! Keeps as many segments of one file in flight to or from a peer as the link carries.

use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use zinvault_ledger::crypto::PublicKey;

use super::Ingest;
use crate::incoming_file::IncomingFile;
use crate::transfer::RequestWindow;

/// The first window. The link's limit is reached three round trips later.
const INITIAL_WINDOW: usize = 8;
/// A file may have this many segments in flight whatever the others use, so that stalled peers cannot stop it.
const RESERVED_SEGMENT_COUNT: usize = 2;

/// Why [`Ingest::transfer_segments`] has ended early.
pub(super) enum WindowError<E> {
    /// No request has finished for the stall timeout.
    Stalled,
    SourceFailed,
    Request(E),
}

impl Ingest {
    /// Returns the time without any finished segment after which a transfer between operators fails.
    pub(super) fn get_stall_timeout(&self) -> Duration {
        self.get_request_timeout() + Duration::from_secs(8)
    }

    /// Runs `request` for each of `segment_indices`, but not before `source` has that segment.
    pub(super) async fn transfer_segments<E, F: Future<Output = Result<(), E>>>(
        &self,
        peer: PublicKey,
        source: Option<&IncomingFile>,
        mut segment_indices: std::ops::Range<u64>,
        request: impl Fn(u64) -> F,
    ) -> Result<(), WindowError<E>> {
        let (mut window, mut requests) = (RequestWindow::new(INITIAL_WINDOW), FuturesUnordered::new());
        let mut progress_time = tokio::time::Instant::now();
        while !(segment_indices.is_empty() && requests.is_empty()) {
            let (index, needs_permit) = (segment_indices.start, requests.len() >= RESERVED_SEGMENT_COUNT);
            let prepare_request = async {
                if let Some(source) = source
                    && !source.wait_for_segment(index).await
                {
                    return Err(WindowError::SourceFailed);
                }
                Ok(if needs_permit { self.segment_permits.acquire().await.ok() } else { None })
            };
            tokio::select! {
                permit = prepare_request, if !segment_indices.is_empty() && requests.len() < window.size() => {
                    let (permit, response, start_time) = (permit?, request(index), Instant::now());
                    if requests.is_empty() {
                        progress_time = start_time.into();
                    }
                    requests.push(async move { (response.await.map(|()| start_time.elapsed()), permit).0 });
                    segment_indices.start += 1;
                }
                Some(result) = requests.next() => {
                    let round_trip = self.context.network.get_round_trip(&peer).unwrap_or_default();
                    let is_limiting = requests.len() * 2 >= window.size();
                    window.record_response(result.map_err(WindowError::Request)?, round_trip, is_limiting.into());
                    progress_time = tokio::time::Instant::now();
                }
                () = tokio::time::sleep_until(progress_time + self.get_stall_timeout()), if !requests.is_empty() => {
                    return Err(WindowError::Stalled);
                }
            }
        }
        Ok(())
    }
}
