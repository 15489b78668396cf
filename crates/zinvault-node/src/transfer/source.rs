//! Verified requests for one volume, with load balancing and failover among its holders.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use borsh::BorshDeserialize;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use zinvault_ledger::codec;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::deal::{DealEntry, VolumePrefix};
use zinvault_ledger::file_keys::{FileKey, KeyDigest};
use zinvault_ledger::header::Header;
use zinvault_ledger::ids::{Height, OperatorId, VolumeId};
use zinvault_ledger::saved::SavedProof;
use zinvault_ledger::state::State;
use zinvault_ledger::volume::Volume;
use zinvault_net::{PeerNetwork, Protocol};
use zinvault_seal::content::{ContentError, Subtree, get_outboard_length, verify_outboard};
use zinvault_seal::merkle::{self, Accumulator};
use zinvault_store::replica::ReplicaStore;
use zinvault_wire::Segment;

use super::messages::{FileRef, MAX_CONTENT_LENGTH, MAX_ITEM_COUNT, Query, Refusal, Request};
use super::parity::Decoder;
use super::request::{PeerError, send_request};
use super::server::answer_locally;
use crate::file_locator::list_keys;
use crate::{NodeContext, run_blocking};

/// The time that a request may take beyond the link delays of the dial and of its own round trip.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(8);
/// The pages of deal entries or of an outboard that are requested at a time.
const PAGE_WINDOW: usize = 8;
/// The wait for a first connection lasts at most this fraction of the timeout.
const DIAL_WAIT_DIVISOR: u32 = 8;
const DIAL_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The assumed time in which a holder sends one full response, which is about 40 MB/s.
pub(super) const REQUEST_SPACING: Duration = Duration::from_millis(25);
/// Makes equally near holders share the requests.
const MIN_SERVICE_TIME: Duration = Duration::from_millis(1);

const NOT_STORED: PeerError = PeerError::Refused(Refusal::NotStored);

/// Why no holder supplied the requested data.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum TransferError {
    #[error("volume {volume_id} has no other holder to fetch from")]
    NoPeers { volume_id: VolumeId },
    #[error("all {peer_count} other holders of volume {volume_id} failed, one of them with: {last_error}")]
    AllPeersFailed { volume_id: VolumeId, peer_count: usize, last_error: PeerError },
    #[error("a holder of volume {volume_id} cannot read the requested data, and no other source supplied it")]
    Unreadable { volume_id: VolumeId },
}

impl TransferError {
    /// Returns whether a source has the data but cannot read it.
    pub(crate) fn is_unreadable(&self) -> bool {
        matches!(self, Self::Unreadable { .. })
    }

    /// Returns whether a source answered, and may have a part of the requested data.
    pub(crate) fn is_incomplete_copy(&self) -> bool {
        self.is_unreadable() || matches!(self, Self::AllPeersFailed { last_error: NOT_STORED, .. })
    }
}

pub(super) fn compute_request_timeout(state: &State) -> Duration {
    TRANSFER_TIMEOUT + Duration::from_millis(8 * state.parameters().delay_bound_ms)
}

/// What answers queries.
#[derive(Clone)]
enum Origin {
    Remote(PublicKey),
    OwnCopy(Arc<ReplicaStore>),
    Parity(Arc<Decoder>),
}

struct Peer {
    origin: Origin,
    /// A moving average of the response time. A failure counts as a timeout.
    latency: Option<Duration>,
    /// Has one more owner for each request in flight.
    in_flight: Arc<()>,
}

impl From<Origin> for Peer {
    fn from(origin: Origin) -> Self {
        Self { origin, latency: None, in_flight: Arc::default() }
    }
}

/// The other holders of one volume. Clones share what is known of the holders' speed.
#[derive(Clone)]
pub struct VolumeSource {
    network: PeerNetwork,
    volume_id: VolumeId,
    timeout: Duration,
    peers: Arc<Mutex<Vec<Peer>>>,
}

impl VolumeSource {
    /// Fetches from those of `holder_ids` that are registered in `state`, except this node.
    pub fn new(network: &PeerNetwork, state: &State, volume_id: VolumeId, holder_ids: &[OperatorId]) -> Self {
        let keys = holder_ids.iter().filter_map(|holder_id| Some(state.get_operator(holder_id)?.keys.transport_key));
        Self::from_keys(network, volume_id, keys, compute_request_timeout(state))
    }

    pub(crate) fn from_keys(
        network: &PeerNetwork,
        volume_id: VolumeId,
        keys: impl Iterator<Item = PublicKey>,
        timeout: Duration,
    ) -> Self {
        let keys = keys.filter(|key| *key != network.local_key());
        let peers = keys.inspect(|key| network.connect(*key)).map(|key| Origin::Remote(key).into()).collect();
        Self { network: network.clone(), volume_id, timeout, peers: Arc::new(Mutex::new(peers)) }
    }

    /// Also reads this node's copy, if the ledger lists one.
    pub(crate) fn with_own_copy(self, context: &NodeContext, volume: &Volume) -> Self {
        let is_source = context.operator_id.is_some_and(|id| volume.list_source_ids().contains(&id));
        self.peers.lock().extend(is_source.then(|| Origin::OwnCopy(context.replicas.clone()).into()));
        self
    }

    /// Decodes from the volume's parity group what no connected holder serves. `reads_ahead` suits a whole volume.
    pub(crate) fn with_parity(self, context: &NodeContext, state: &State, volume: &Volume, reads_ahead: bool) -> Self {
        self.with_decoder(Decoder::from_state(context, state, volume, reads_ahead))
    }

    pub(super) fn with_decoder(self, decoder: Option<Decoder>) -> Self {
        self.peers.lock().extend(decoder.map(|decoder| Origin::Parity(decoder.into()).into()));
        self
    }

    /// Waits briefly for the first dial to succeed, so that no request waits for a dead holder while another is up.
    pub(crate) async fn wait_for_connection(&self) {
        let deadline = Instant::now() + self.timeout / DIAL_WAIT_DIVISOR;
        while Instant::now() < deadline && !self.peers.lock().iter().any(|peer| self.rank_origin(&peer.origin) == 0) {
            tokio::time::sleep(DIAL_POLL_INTERVAL).await;
        }
    }

    /// Fetches one segment with its path.
    pub(crate) async fn fetch_proven_segment(
        &self,
        deal_index: u32,
        entry: DealEntry,
        segment_index: u64,
    ) -> Result<Segment, TransferError> {
        let file = FileRef { deal_index, file_id: entry.file_id };
        self.try_peers(|peer| async move {
            let mut segments: Vec<(Vec<u8>, Vec<_>)> =
                self.request(peer, Query::Segments(vec![(file, segment_index)])).await?;
            let (bytes, path) = segments.pop().ok_or(Refusal::NotStored)?;
            let verify = move || {
                Subtree::for_segment(entry.size, segment_index)?.verify(&entry.file_id, &bytes, &path)?;
                Ok::<_, ContentError>(Segment { file_size: entry.size, path, bytes })
            };
            run_blocking(verify).await.map_err(PeerError::invalid)
        })
        .await
    }

    /// Fetches the entries that extend the accumulator `known` to `target`.
    pub async fn fetch_deal_entries(
        &self,
        known: Accumulator,
        target: VolumePrefix,
    ) -> Result<Vec<DealEntry>, TransferError> {
        let known = &known;
        self.try_peers(|peer| async move {
            let first_indices = (known.leaf_count() as u32..target.deal_count).step_by(MAX_ITEM_COUNT);
            let queries = first_indices.map(|first_index| Query::DealEntries { prefix: target, first_index });
            let entries: Vec<DealEntry> = self.request_pages(peer, queries.collect(), MAX_ITEM_COUNT).await?;
            let mut accumulator = known.clone();
            run_blocking(move || {
                entries.iter().for_each(|entry| accumulator.push(entry.compute_leaf()));
                let (root, expected) = (accumulator.compute_root(), target.deal_root);
                (root == expected).then_some(entries).ok_or_else(|| {
                    PeerError::invalid(format_args!("the entries have root {root}, expected {expected}"))
                })
            })
            .await
        })
        .await
    }

    /// Fetches the keys of the deals of `prefix`. Without their `digest`, only the whole entries can be verified.
    pub(crate) async fn fetch_file_keys(
        &self,
        prefix: VolumePrefix,
        digest: Option<KeyDigest>,
    ) -> Result<Vec<FileKey>, TransferError> {
        let Some(expected) = digest else {
            return Ok(list_keys(&self.fetch_deal_entries(Accumulator::default(), prefix).await?));
        };
        self.try_peers(|peer| async move {
            let first_indices = (0..prefix.deal_count).step_by(MAX_ITEM_COUNT);
            let queries = first_indices.map(|first_index| Query::FileKeys { prefix, first_index });
            let keys: Vec<FileKey> = self.request_pages(peer, queries.collect(), MAX_ITEM_COUNT).await?;
            let verify = move || (KeyDigest::default().extend(keys.iter().copied()) == expected).then_some(keys);
            run_blocking(verify).await.ok_or_else(|| PeerError::invalid("the keys do not match the volume's digest"))
        })
        .await
    }

    /// Fetches the outboard of the file of `entry`.
    pub async fn fetch_outboard(&self, deal_index: u32, entry: DealEntry) -> Result<Vec<u8>, TransferError> {
        let file = FileRef { deal_index, file_id: entry.file_id };
        self.try_peers(|peer| async move {
            let offsets = (0..get_outboard_length(entry.size)).step_by(MAX_CONTENT_LENGTH);
            let queries = offsets.map(|offset| Query::Outboard { file, offset });
            let outboard = self.request_pages(peer, queries.collect(), MAX_CONTENT_LENGTH).await?;
            let verify = move || verify_outboard(&entry.file_id, entry.size, &outboard).map(|()| outboard);
            run_blocking(verify).await.map_err(PeerError::invalid)
        })
        .await
    }

    /// Fetches the receipt proofs whose `saved_chunk_count` is in `chunk_counts`, from a holder that has the last one.
    ///
    /// `read_headers` returns the headers of final blocks. It runs on a blocking thread.
    pub async fn fetch_saved_proofs(
        &self,
        chunk_counts: RangeInclusive<u64>,
        read_headers: impl Fn(BTreeSet<Height>) -> BTreeMap<Height, Header> + Clone + Send + Sync + 'static,
    ) -> Result<Vec<SavedProof>, TransferError> {
        let ((first_count, last_count), volume_id) = (chunk_counts.into_inner(), self.volume_id);
        let read_headers = &read_headers;
        self.try_peers(|peer| async move {
            let (mut proofs, mut min_chunk_count) = (Vec::new(), first_count);
            while min_chunk_count <= last_count {
                let mut page: Vec<SavedProof> = self.request(peer, Query::SavedProofs { min_chunk_count }).await?;
                page.retain(|proof| (min_chunk_count..=last_count).contains(&proof.saved.saved_chunk_count));
                min_chunk_count = page.last().ok_or(Refusal::NotStored)?.saved.saved_chunk_count + 1;
                let read_headers = read_headers.clone();
                let verify = move || verify_saved_proofs(volume_id, &page, read_headers).map(|()| page);
                proofs.extend(run_blocking(verify).await?);
            }
            Ok(proofs)
        })
        .await
    }

    pub(super) fn count_peers(&self) -> usize {
        self.peers.lock().len()
    }

    pub(super) async fn request<T: BorshDeserialize>(&self, peer_index: usize, query: Query) -> Result<T, PeerError> {
        let request = Request { volume_id: self.volume_id, query };
        let origin = self.peers.lock()[peer_index].origin.clone();
        let bytes = match origin {
            Origin::Remote(peer) => {
                return send_request(&self.network, peer, Protocol::Replica, &request, self.timeout).await;
            }
            Origin::OwnCopy(replicas) => run_blocking(move || answer_locally(&replicas, request)).await?,
            Origin::Parity(decoder) => decoder.answer_query(request.query).await.map_err(PeerError::invalid)?,
        };
        codec::decode(&bytes, bytes.len()).map_err(PeerError::invalid)
    }

    /// Runs `fetch` on each peer's index until it succeeds, starting with the peer that should finish first.
    pub(super) async fn try_peers<T, F: Future<Output = Result<T, PeerError>>>(
        &self,
        fetch: impl Fn(usize) -> F,
    ) -> Result<T, TransferError> {
        let volume_id = self.volume_id;
        let mut failure = TransferError::NoPeers { volume_id };
        let mut tried_indices = Vec::new();
        while let Some((index, _in_flight)) = self.select_peer(&tried_indices) {
            tried_indices.push(index);
            let start = Instant::now();
            let result = fetch(index).await;
            self.record_latency(index, if result.is_ok() { start.elapsed() } else { self.timeout });
            match result {
                Ok(value) => return Ok(value),
                Err(last_error) => {
                    tracing::debug!(volume_id, peer_index = index, error = %last_error, "a holder failed a request");
                    failure = if failure.is_unreadable() || last_error == PeerError::Refused(Refusal::Unreadable) {
                        TransferError::Unreadable { volume_id }
                    } else {
                        let last_error = if failure.is_incomplete_copy() { NOT_STORED } else { last_error };
                        TransferError::AllPeersFailed { volume_id, peer_count: tried_indices.len(), last_error }
                    };
                }
            }
        }
        Err(failure)
    }

    /// Decoding costs many times the traffic of a copy, but less time than a holder that may be dead.
    fn rank_origin(&self, origin: &Origin) -> u8 {
        match origin {
            Origin::Remote(key) if !self.network.is_connected(key) => 2,
            Origin::Parity(_) => 1,
            Origin::Remote(_) | Origin::OwnCopy(_) => 0,
        }
    }

    fn find_round_trip(&self, peer: &Peer) -> Option<Duration> {
        let Origin::Remote(key) = &peer.origin else { return None };
        self.network.get_round_trip(key)
    }

    /// Returns the round trips of the nearest and of the farthest holder whose link has been measured.
    pub(crate) fn find_round_trip_range(&self) -> Option<(Duration, Duration)> {
        let round_trips = Vec::from_iter(self.peers.lock().iter().filter_map(|peer| self.find_round_trip(peer)));
        round_trips.iter().copied().min().zip(round_trips.iter().copied().max())
    }

    fn select_peer(&self, tried_indices: &[usize]) -> Option<(usize, Arc<()>)> {
        let estimate_cost = |peer: &Peer| {
            let queue_length = Arc::strong_count(&peer.in_flight) as u32;
            // Requests overlap on the link, so only the rest of the response time grows with their number.
            let round_trip = self.find_round_trip(peer).unwrap_or_default();
            let service_time = peer.latency.map_or(REQUEST_SPACING, |latency| latency.saturating_sub(round_trip));
            (self.rank_origin(&peer.origin), round_trip + service_time.max(MIN_SERVICE_TIME) * queue_length)
        };
        let peers = self.peers.lock();
        let untried = peers.iter().enumerate().filter(|(index, _)| !tried_indices.contains(index));
        untried.min_by_key(|(_, peer)| estimate_cost(peer)).map(|(index, peer)| (index, peer.in_flight.clone()))
    }

    fn record_latency(&self, peer_index: usize, sample: Duration) {
        let latency = &mut self.peers.lock()[peer_index].latency;
        *latency = Some(latency.map_or(sample, |average| (average + sample) / 2));
    }

    async fn request_pages<T: BorshDeserialize>(
        &self,
        peer_index: usize,
        queries: Vec<Query>,
        max_page_length: usize,
    ) -> Result<Vec<T>, PeerError> {
        let pages = stream::iter(queries).map(|query| async move {
            let mut page: Vec<T> = self.request(peer_index, query).await?;
            page.truncate(max_page_length);
            Ok(page)
        });
        pages.buffered(PAGE_WINDOW).try_concat().await
    }
}

pub(crate) fn verify_saved_proofs(
    volume_id: VolumeId,
    proofs: &[SavedProof],
    read_headers: impl Fn(BTreeSet<Height>) -> BTreeMap<Height, Header>,
) -> Result<(), PeerError> {
    if !proofs.is_sorted_by(|left, right| left.saved.saved_chunk_count < right.saved.saved_chunk_count) {
        return Err(PeerError::invalid("the receipt proofs are not in ascending order"));
    }
    let headers = read_headers(proofs.iter().map(|proof| proof.outcome_height).collect());
    proofs.iter().try_for_each(|proof| {
        let (height, leaf, index) = (proof.outcome_height, proof.saved.compute_leaf(), proof.outcome_index.into());
        let is_in_block = headers.get(&height).is_some_and(|header| {
            merkle::verify_path(&header.outcomes_root, leaf, index, header.outcome_count.into(), &proof.path)
        });
        (is_in_block && proof.saved.volume_id == volume_id).then_some(()).ok_or_else(|| {
            PeerError::invalid(format_args!("a receipt proof matches no outcome of the final block at height {height}"))
        })
    })
}
