//! Spot checks of the voters that should have an old segment.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use rand::Rng;
use zinvault_ledger::codec;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::header::SignedHeader;
use zinvault_ledger::light::{FinalityProof, TrustedVoters};
use zinvault_net::{MAX_BODY_LENGTH, Protocol};
use zinvault_store::chain::{Segment, SegmentKind};

use super::fetch::REQUEST_TIMEOUT;
use super::load::{PAGE_LENGTH, get_page_heights, verify_pages};
use super::{Urgency, fill_page_roots, use_store};
use crate::NodeContext;
use crate::chain::messages::BackfillRequest;

/// Returns whether more than half of `header_copy_count` among `peers` supply a random page or proof of `segment`.
pub(super) async fn has_enough_copies(context: &Arc<NodeContext>, segment: Segment, peers: Vec<PublicKey>) -> bool {
    let key = rand::rng().random_range(context.chain_store.get_segment_keys(segment));
    let required_count = context.config.storage.header_copy_count.get() / 2 + 1;
    let checks = futures::stream::iter(peers).map(|peer| async move {
        let result = check_copy(context, peer, segment.kind, key).await;
        result.inspect_err(|error| tracing::debug!(%peer, ?segment, key, "a keeper fails its check: {error:#}")).is_ok()
    });
    let passes = checks.buffer_unordered(required_count).filter(|&has_passed| std::future::ready(has_passed));
    passes.take(required_count).count().await == required_count
}

/// A proof is verified only against its own voters, since its header may be old too. Nothing is stored.
async fn check_copy(context: &Arc<NodeContext>, peer: PublicKey, kind: SegmentKind, key: u64) -> Result<()> {
    let send_request = |request: BackfillRequest| {
        context.network.request(peer, Protocol::Sync, codec::encode(&request), REQUEST_TIMEOUT)
    };
    if kind == SegmentKind::Headers {
        let indices = key / PAGE_LENGTH..key / PAGE_LENGTH + 1;
        let (first, last) = get_page_heights(&indices).into_inner();
        fill_page_roots(context, first..last + 1, Urgency::OnDemand).await?;
        let response = send_request(BackfillRequest::Headers { first, last }).await?;
        let verify_response = use_store(context, move |context, _| {
            verify_pages(context, indices, &codec::decode::<Vec<SignedHeader>>(&response, MAX_BODY_LENGTH)?)
        });
        return verify_response.await;
    }
    let response = send_request(BackfillRequest::Proofs { first: key, last: key }).await?;
    let verify_response = use_store(context, move |context, _| {
        let proofs: Vec<FinalityProof> = codec::decode(&response, MAX_BODY_LENGTH)?;
        let proof = proofs.first().context("the peer lacks the proof")?;
        ensure!(proof.voters.set_id == key, "got the proof of voter set {}, expected {key}", proof.voters.set_id);
        TrustedVoters::from_genesis(context.network_id, proof.voters.clone()).verify_finality(proof)?;
        Ok(())
    });
    verify_response.await
}
