//! Divides the stripes of one member among this node and its decoding peers, since one link limits a decoder's rate.
//!
//! Each stripe goes to whichever of them is idle, so a slow one gets few.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, anyhow};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, select_ok};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;
use zinvault_ledger::parity::Region;

use super::STRIPE_BYTES;
use super::peer_protocol::DecodingPeer;
use super::stripe_decoder::StripeDecoder;

/// The most stripes that are decoded ahead of the reader, for each worker.
const READ_AHEAD_PER_WORKER: u64 = 2;
/// The stripes that stay cached before the one being read. It exceeds what the requests of one `SegmentStream` span.
const RETAINED_STRIPE_COUNT: u64 = 16;
/// A peer that fails a request gets no other for this multiple of its timeout.
const BACKOFF_FACTOR: u32 = 4;

struct Worker {
    /// `None` for this node.
    peer: Option<DecodingPeer>,
    /// Has a permit while the worker is idle. It is closed after a wrong byte.
    permits: Arc<Semaphore>,
}

struct Stripe {
    worker_index: usize,
    bytes: Vec<u8>,
}

type StripeTask = Shared<BoxFuture<'static, Result<Arc<Stripe>, String>>>;

#[derive(Default)]
struct StripeWindow {
    tasks: BTreeMap<u64, StripeTask>,
    /// The latest run of consecutive stripes that were read. The read-ahead grows with it, so a single gap costs none.
    read_indices: Range<u64>,
}

pub(super) struct DecoderPool {
    local: Arc<StripeDecoder>,
    workers: Arc<[Worker]>,
    window: Mutex<StripeWindow>,
}

impl DecoderPool {
    pub fn new(local: Arc<StripeDecoder>, peers: Vec<DecodingPeer>) -> Self {
        let peers = [None].into_iter().chain(peers.into_iter().map(Some));
        let workers = peers.map(|peer| Worker { peer, permits: Semaphore::new(1).into() }).collect();
        Self { local, workers, window: Mutex::default() }
    }

    /// Reads `range` of the member's content. The caller must verify it.
    pub async fn read_range(&self, range: Range<u64>) -> anyhow::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        for (stripe_index, part) in split_range(range) {
            let stripe = self.request_stripe(stripe_index)?.await.map_err(|error| anyhow!(error))?;
            bytes.extend_from_slice(stripe.bytes.get(part).context("the range exceeds the member's content")?);
        }
        Ok(bytes)
    }

    /// Gives no further stripe to the peers whose content at `offset` differs from `expected`.
    pub fn exclude_wrong_peers(&self, offset: u64, mut expected: &[u8]) {
        let mut window = self.window.lock();
        for (stripe_index, part) in split_range(offset..offset + expected.len() as u64) {
            let expected_part = expected.split_off(..part.len());
            if let Some(Ok(stripe)) = window.tasks.get(&stripe_index).and_then(Shared::peek)
                && let Worker { peer: Some(_), permits } = &self.workers[stripe.worker_index]
                && stripe.bytes.get(part) != expected_part
            {
                permits.close();
                window.tasks.remove(&stripe_index);
            }
        }
    }

    /// Starts the stripe and those after it, unless they are cached or running.
    fn request_stripe(&self, stripe_index: u64) -> anyhow::Result<StripeTask> {
        let StripeWindow { tasks, read_indices } = &mut *self.window.lock();
        if stripe_index > read_indices.end {
            read_indices.start = stripe_index;
        }
        read_indices.end = read_indices.end.max(stripe_index + 1);
        let run_length = stripe_index.saturating_sub(read_indices.start);
        let read_ahead_count = READ_AHEAD_PER_WORKER * (run_length * run_length).min(self.workers.len() as u64);
        tasks.retain(|index, task| {
            index + RETAINED_STRIPE_COUNT >= stripe_index && !matches!(task.peek(), Some(Err(_)))
        });
        for index in stripe_index..=stripe_index + read_ahead_count {
            let Some(range) = self.local.find_stripe_range(index) else { break };
            tasks.entry(index).or_insert_with(|| {
                let task = tokio::spawn(decode_on_idle_worker(self.local.clone(), self.workers.clone(), range));
                let result = AbortOnDropHandle::new(task).map(|joined| joined?);
                result.map(|result| result.map(Arc::new).map_err(|error| format!("{error:#}"))).boxed().shared()
            });
        }
        tasks.get(&stripe_index).cloned().with_context(|| format!("the member has no stripe {stripe_index}"))
    }
}

/// Splits `range` into stripe indices, each with its range within that stripe.
fn split_range(range: Range<u64>) -> impl Iterator<Item = (u64, Range<usize>)> {
    let indices = range.start / STRIPE_BYTES..range.end.div_ceil(STRIPE_BYTES);
    indices.map(move |index| {
        let to_stripe_offset = |offset: u64| offset.saturating_sub(index * STRIPE_BYTES).min(STRIPE_BYTES) as usize;
        (index, to_stripe_offset(range.start)..to_stripe_offset(range.end))
    })
}

/// Tries further workers until one has decoded the stripe at `range`, or this node has failed to.
async fn decode_on_idle_worker(
    local: Arc<StripeDecoder>,
    workers: Arc<[Worker]>,
    range: Range<u64>,
) -> anyhow::Result<Stripe> {
    loop {
        let acquire_worker = |index: usize| {
            workers[index].permits.clone().acquire_owned().map(move |permit| permit.map(|it| (index, it))).boxed()
        };
        let acquisitions = Vec::from_iter((0..workers.len()).map(acquire_worker));
        let ((worker_index, permit), _) = select_ok(acquisitions).await?;
        let Some(peer) = &workers[worker_index].peer else {
            return Ok(Stripe { worker_index, bytes: local.fetch_and_decode(Region::Content, range).await? });
        };
        match peer.fetch_stripe(range.start / STRIPE_BYTES).await {
            Ok(bytes) if bytes.len() as u64 == range.end - range.start => return Ok(Stripe { worker_index, bytes }),
            result => {
                tracing::debug!(?range, error = ?result.err(), "a peer did not decode a stripe");
                tokio::spawn(tokio::time::sleep(BACKOFF_FACTOR * peer.timeout).map(move |()| drop(permit)));
            }
        }
    }
}
