//! Sends one request of the sync protocol to peer after peer, until a response is valid.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use borsh::BorshDeserialize;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use zinvault_ledger::codec;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::state::State;
use zinvault_net::{MAX_BODY_LENGTH, Protocol};
use zinvault_store::chain::{Segment, SegmentKind};

use super::keepers::Keepers;
use super::use_store;
use crate::NodeContext;
use crate::chain::messages::BackfillRequest;

pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// Later ranks are asked too, up to this multiple of `header_copy_count`, because former keepers delete nothing.
const ASKED_RANK_FACTOR: usize = 4;
const RANDOM_PEER_COUNT: usize = 2;
/// A background fetch ends with this many other operators. A former keeper may have a late rank by now, or none.
const FALLBACK_OPERATOR_COUNT: usize = 64;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(in crate::chain) enum Urgency {
    /// A small response that somebody waits for. Keepers are asked first, and the next one after a link delay.
    OnDemand,
    /// A large response. Connected peers are asked first, and the next one after two time units.
    Background,
}

fn list_peers(context: &NodeContext, request: BackfillRequest, urgency: Urgency) -> VecDeque<PublicKey> {
    let segment = match request {
        BackfillRequest::Proofs { last, .. } => context.chain_store.get_segment(SegmentKind::Proofs, last),
        BackfillRequest::Headers { last, .. } | BackfillRequest::Nodes { last, .. } => {
            context.chain_store.get_segment(SegmentKind::Headers, last)
        }
    };
    let copy_count = context.config.storage.header_copy_count.get();
    let (state, network) = (context.chain.get_view().finalized.state.clone(), &context.network);
    order_peers(&state, segment, copy_count, urgency, network.local_key(), &network.list_peers(), |peer| {
        network.is_connected(peer)
    })
}

fn order_peers(
    state: &State,
    segment: Segment,
    copy_count: usize,
    urgency: Urgency,
    local_key: PublicKey,
    known_peers: &[PublicKey],
    is_connected: impl Fn(&PublicKey) -> bool,
) -> VecDeque<PublicKey> {
    let keepers = Keepers::new(state);
    let mut ranked = Vec::from_iter(keepers.rank_peers(segment).take(ASKED_RANK_FACTOR.saturating_mul(copy_count)));
    for group in ranked.chunks_mut(copy_count) {
        group.shuffle(&mut rand::rng());
        group.sort_by_cached_key(|peer| !is_connected(peer));
    }
    let mut peers: VecDeque<_> = ranked.into_iter().filter(|peer| *peer != local_key).collect();
    for &peer in known_peers.choose_multiple(&mut rand::rng(), RANDOM_PEER_COUNT) {
        if urgency == Urgency::OnDemand { peers.push_back(peer) } else { peers.push_front(peer) }
    }
    if urgency == Urgency::Background {
        let operators = state.list_operators().filter(|operator| !operator.is_suspended);
        let other_peers = (operators.map(|operator| operator.keys.transport_key))
            .filter(|peer| *peer != local_key && !peers.contains(peer));
        peers.extend(other_peers.choose_multiple(&mut rand::rng(), FALLBACK_OPERATOR_COUNT));
    }
    peers
}

/// Returns the result of `store_items`, which runs on a blocking thread, for the first response that it accepts.
pub(in crate::chain) async fn fetch_items<T: BorshDeserialize, R: Send + 'static>(
    context: &Arc<NodeContext>,
    request: BackfillRequest,
    urgency: Urgency,
    store_items: impl FnOnce(&Arc<NodeContext>, &[T]) -> Result<R> + Clone + Send + 'static,
) -> Result<R> {
    let hedge_delay = match urgency {
        Urgency::OnDemand => Duration::from_millis(context.parameters().delay_bound_ms),
        Urgency::Background => 2 * context.time_unit(),
    };
    let (mut peers, mut calls) = (list_peers(context, request, urgency), FuturesUnordered::new());
    let mut last_error = anyhow!("no peer is known");
    loop {
        if let Some(peer) = peers.pop_front() {
            calls.push(context.network.request(peer, Protocol::Sync, codec::encode(&request), REQUEST_TIMEOUT));
        }
        let Ok(response) = tokio::time::timeout(hedge_delay, calls.next()).await else { continue };
        let Some(response) = response else { return Err(last_error.context(format!("no peer supplies {request:?}"))) };
        let store_items = store_items.clone();
        let result = use_store(context, move |context, _| {
            let items: Vec<T> = codec::decode(&response?, MAX_BODY_LENGTH)?;
            ensure!(!items.is_empty(), "the peer lacks the first item");
            store_items(context, &items)
        });
        match result.await {
            Ok(value) => return Ok(value),
            Err(error) => last_error = error,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use zinvault_ledger::parameters::Parameters;
    use zinvault_ledger::test_utils::TestChain;

    use super::*;

    #[test]
    fn only_a_background_fetch_ends_with_the_operators_beyond_the_asked_ranks() {
        let state = TestChain::new(Parameters::dev(), 12, 1).state;
        let segment = Segment { kind: SegmentKind::Headers, index: 0 };
        let mut ranked = Vec::from_iter(Keepers::new(&state).rank_peers(segment));
        let local_key = ranked.pop().unwrap();
        let list_asked_peers = |urgency| Vec::from(order_peers(&state, segment, 1, urgency, local_key, &[], |_| false));
        let (first_ranks, later_ranks) = ranked.split_at(ASKED_RANK_FACTOR);
        assert_eq!(list_asked_peers(Urgency::OnDemand), first_ranks);

        let peers = list_asked_peers(Urgency::Background);
        assert_eq!((&peers[..ASKED_RANK_FACTOR], peers.len()), (first_ranks, 11));
        assert_eq!(BTreeSet::from_iter(&peers[ASKED_RANK_FACTOR..]), BTreeSet::from_iter(later_ranks));
    }
}
