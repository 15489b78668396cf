//! [`Protocol::Decoding`], by which the holders of a parity group decode stripes for a replacement of one member.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use zinvault_holder::sealing::list_decoding_peers;
use zinvault_ledger::codec;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::parity::Region;
use zinvault_ledger::state::State;
use zinvault_ledger::volume::Volume;
use zinvault_net::{PeerNetwork, Protocol};

use super::stripe_decoder::StripeDecoder;
use crate::NodeContext;
use crate::transfer::source::compute_request_timeout;
use crate::transfer::{PeerError, Refusal, send_request, serve_protocol};

const MAX_REQUEST_LENGTH: usize = 64;
/// A decoder has the deal entries of a whole group.
const MAX_CACHED_DECODERS: usize = 32;
/// The time units after its last request for which a decoder is cached.
const DECODER_IDLE_UNITS: u32 = 6;

/// Yields the `Vec<u8>` of one stripe of a member's content.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct StripeRequest {
    volume_id: VolumeId,
    pub stripe_index: u64,
}

/// An operator that decodes stripes of one volume for this node.
pub(super) struct DecodingPeer {
    pub network: PeerNetwork,
    pub key: PublicKey,
    pub volume_id: VolumeId,
    pub timeout: Duration,
}

impl DecodingPeer {
    /// Returns `None` if this node is no operator.
    pub fn list_for_volume(context: &NodeContext, state: &State, volume: &Volume) -> Option<Vec<Self>> {
        // The peer makes requests of its own.
        let (volume_id, timeout) = (volume.id, 2 * compute_request_timeout(state));
        let peer_ids = list_decoding_peers(state, volume, &context.operator_id?);
        let keys = peer_ids.iter().filter_map(|id| Some(state.get_operator(id)?.keys.transport_key));
        Some(keys.map(|key| Self { network: context.network.clone(), key, volume_id, timeout }).collect())
    }

    /// Fetches a stripe without verifying it.
    pub async fn fetch_stripe(&self, stripe_index: u64) -> Result<Vec<u8>, PeerError> {
        let request = StripeRequest { volume_id: self.volume_id, stripe_index };
        send_request(&self.network, self.key, Protocol::Decoding, &request, self.timeout).await
    }
}

/// A decoder with the time of its last request.
type CachedDecoder = (Instant, Arc<StripeDecoder>);

struct StripeServer {
    context: Arc<NodeContext>,
    /// By volume and group.
    decoders: Mutex<BTreeMap<[VolumeId; 2], CachedDecoder>>,
}

impl StripeServer {
    /// Returns `None` unless the ledger expects `peer` to seal the volume, which also entitles it to withheld bytes.
    fn find_decoder(&self, peer: PublicKey, volume_id: VolumeId) -> Option<Arc<StripeDecoder>> {
        let view = self.context.chain.get_view();
        let (state, volume) = (&view.tip.state, view.tip.state.get_volume(volume_id)?);
        let mut operators = volume.replicas.iter().filter_map(|replica| state.get_operator(&replica.operator_id));
        let sender = operators.find(|operator| operator.keys.transport_key == peer)?;
        volume.needs_sealing_by(&sender.id).then_some(())?;

        let (key, mut decoders) = ([volume_id, volume.parity.coverage?.group_id], self.decoders.lock());
        let decoder = match decoders.remove(&key) {
            Some((_, decoder)) => decoder,
            None => StripeDecoder::from_state(&self.context, state, volume)?.into(),
        };
        // An eviction would make each further stripe fetch its group's deal entries again.
        (decoders.len() < MAX_CACHED_DECODERS).then_some(())?;
        decoders.insert(key, (Instant::now(), decoder.clone()));
        Some(decoder)
    }

    async fn decode_stripe(&self, peer: PublicKey, request: StripeRequest) -> Result<Vec<u8>, Refusal> {
        let StripeRequest { volume_id, stripe_index } = request;
        let decoder = self.find_decoder(peer, volume_id).ok_or(Refusal::NotStored)?;
        let range = decoder.find_stripe_range(stripe_index).ok_or(Refusal::NotStored)?;
        decoder.fetch_and_decode(Region::Content, range).await.map_err(|error| {
            tracing::debug!(volume_id, stripe_index, "cannot decode a stripe for a peer: {error:#}");
            // Its sources may have been replaced.
            self.decoders.lock().retain(|[id, _], _| *id != volume_id);
            Refusal::Unreadable
        })
    }

    async fn evict_idle_decoders(&self) -> anyhow::Result<()> {
        let time_unit = Duration::from_millis(self.context.chain.get_view().tip.state.parameters().time_unit_ms());
        loop {
            tokio::time::sleep(time_unit).await;
            self.decoders.lock().retain(|_, (time, _)| time.elapsed() < DECODER_IDLE_UNITS * time_unit);
        }
    }
}

/// Serves the protocol until the future is dropped.
pub(crate) async fn serve_stripes(context: Arc<NodeContext>) -> anyhow::Result<()> {
    let stripe_count = &context.metrics.register_counter("decoded_stripes", "Stripes decoded for other operators");
    let server = &StripeServer { context: context.clone(), decoders: Mutex::default() };
    let answer = |peer, request| async move {
        codec::encode(&server.decode_stripe(peer, request).await.inspect(|_| _ = stripe_count.inc()))
    };
    let requests = serve_protocol(&context.network, Protocol::Decoding, MAX_REQUEST_LENGTH, answer);
    futures::try_join!(requests, server.evict_idle_decoders()).map(drop)
}
