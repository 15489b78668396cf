//! Sends the segments of a large file on to a co-holder or a standby while they arrive.
//!
//! A push is only an optimization. After its failure, the receiver fetches the rest when it gets the offer or the block.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use zinvault_ledger::codec;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::ids::{DealId, VolumeId};
use zinvault_ledger::records::KeyedDeal;
use zinvault_net::{Protocol, RequestError};
use zinvault_seal::content::count_segments;

use super::Ingest;
use super::messages::{MAX_CONTROL_LENGTH, PushRequest, PushResponse, PushStep};
use super::segment_window::WindowError;
use crate::incoming_file::IncomingFile;
use crate::run_blocking;

/// Completes at the end of a push, and tells whether the receiver has stalled.
type PushEnd = Shared<BoxFuture<'static, bool>>;

/// The running pushes, each with its `source_id`.
#[derive(Default)]
pub(super) struct Pushes(HashMap<(PublicKey, DealId), (u64, PushEnd)>);

impl Pushes {
    /// Returns a future that waits for the push of `deal_id` to `peer`, if there is one, and tells whether it stalled.
    pub fn wait_for_push(&self, peer: PublicKey, deal_id: DealId) -> impl Future<Output = bool> + use<> {
        let end = self.0.get(&(peer, deal_id)).map(|(_, end)| end.clone());
        futures::future::OptionFuture::from(end).map(|has_stalled| has_stalled == Some(true))
    }
}

struct Push {
    ingest: Arc<Ingest>,
    peer: PublicKey,
    deal_id: DealId,
    source_id: u64,
    file: Arc<IncomingFile>,
}

pub(super) fn start_push(
    ingest: &Arc<Ingest>,
    peer: PublicKey,
    volume_id: VolumeId,
    keyed: KeyedDeal,
    file: &Arc<IncomingFile>,
) {
    if !ingest.takes_early_copies(&peer) {
        return;
    }
    let (deal_id, source_id, mut pushes) = (keyed.deal.compute_id(), rand::random(), ingest.pushes.lock());
    let push = Push { ingest: ingest.clone(), peer, deal_id, source_id, file: file.clone() };
    let task = tokio::spawn(async move {
        let has_stalled = push.run(volume_id, keyed).await;
        let mut pushes = push.ingest.pushes.lock();
        if pushes.0.get(&(peer, deal_id)).is_some_and(|(id, _)| *id == source_id) {
            pushes.0.remove(&(peer, deal_id));
        }
        has_stalled
    });
    pushes.0.insert((peer, deal_id), (source_id, task.map(Result::unwrap_or_default).boxed().shared()));
}

impl Push {
    /// Resumes after each lost connection, for as long as that adds segments. Returns whether the receiver has stalled.
    async fn run(&self, volume_id: VolumeId, keyed: KeyedDeal) -> bool {
        let (timeout, mut previous_count) = (self.ingest.get_request_timeout(), None);
        loop {
            let result = self.send_step(PushStep::Begin { volume_id, keyed: keyed.into() }, timeout).await;
            let Ok(segment_count) = result else { return false };
            if previous_count.replace(segment_count) >= Some(segment_count) {
                return false;
            }
            let indices = segment_count..count_segments(keyed.deal.size);
            let send_segment = |index| self.send_segment(index);
            match self.ingest.transfer_segments(self.peer, Some(&self.file), indices, send_segment).await {
                Err(WindowError::Request(RequestError::Disconnected)) => {}
                Ok(()) | Err(WindowError::Request(_)) => return false,
                Err(WindowError::Stalled) => return true,
                Err(WindowError::SourceFailed) => {
                    let _ = self.send_step(PushStep::Cancel, timeout).await;
                    return false;
                }
            }
        }
    }

    async fn send_segment(&self, segment_index: u64) -> Result<(), RequestError> {
        let reader = self.file.reader.clone();
        let bytes = run_blocking(move || reader.read_segment(segment_index)).await.map_err(|error| {
            tracing::warn!(%error, segment_index, "cannot pass on a segment of an upload");
            RequestError::Refused
        })?;
        self.send_step(PushStep::Segment { segment_index, bytes: bytes.into() }, Duration::MAX).await.map(drop)
    }

    /// Returns the number of the file's first segments that the receiver has.
    async fn send_step(&self, step: PushStep, timeout: Duration) -> Result<u64, RequestError> {
        let body = codec::encode(&PushRequest { deal_id: self.deal_id, source_id: self.source_id, step });
        let response = self.ingest.context.network.request(self.peer, Protocol::IngestPush, body, timeout).await?;
        codec::decode::<PushResponse>(&response, MAX_CONTROL_LENGTH).ok().flatten().ok_or(RequestError::Refused)
    }
}
