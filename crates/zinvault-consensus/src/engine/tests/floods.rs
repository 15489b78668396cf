//! Floods share one verification, which must not let one sender harm another. Nothing circulates in the mesh.

use std::sync::Arc;

use zinvault_ledger::batch::Batch;
use zinvault_ledger::certificate::{VoteKind, compute_vote_digest};
use zinvault_ledger::crypto::Signature;
use zinvault_ledger::test_utils::{derive_account_id, derive_operator_keyring};

use super::probe::{Probe, build_delayed_block, get_block_ref, witness_block};
use super::{CONFIRMATION_DEPTH, OPERATOR_COUNT, derive_peer_id, start_chain};
use crate::engine::admission::MAX_UNREQUESTED_PER_WITNESS;
use crate::finality::VoteBatch;
use crate::{Action, Delivery, Flood, MeshMessage, Message, PeerId};

/// Delivers each flood from the operator at its index, all in one exchange, and returns the penalized peers.
fn exchange_floods(probe: &mut Probe, floods: impl IntoIterator<Item = (usize, Flood)>) -> Vec<PeerId> {
    for (index, flood) in floods {
        let message = Message::Mesh(MeshMessage::Flood(Arc::new(flood)));
        probe.engine.handle_message(probe.now_ms, derive_peer_id(index), Delivery::Direct, &message);
    }
    probe.advance_to(probe.now_ms + 20);
    let get_peer = |action| if let Action::Penalize { peer, .. } = action { Some(peer) } else { None };
    let mut peers = Vec::from_iter(probe.take_actions().into_iter().filter_map(get_peer));
    peers.sort_unstable();
    peers
}

#[test]
fn forged_batch_under_an_honest_hash_neither_hides_the_honest_one_nor_goes_unpunished() {
    let mut chain = start_chain();
    let mut probe = Probe::start(&chain, Vec::new());
    let upload = chain.build_upload(derive_account_id(0), chain.find_writable_volume().unwrap(), b"file");
    let mut forged = upload.to_shared();
    let Batch::Deals(deals) = Arc::make_mut(&mut forged) else { panic!("an upload is a batch of deals") };
    deals.acknowledgements[2].signer.signature.0[0] ^= 1;
    let build_flood = |hash, batch| Flood { batches: vec![(hash, batch)], votes: Vec::new() };

    let stranger_flood = (OPERATOR_COUNT, build_flood(upload.hash(), upload.to_shared()));
    assert_eq!(exchange_floods(&mut probe, [stranger_flood]), []);
    assert_eq!(probe.engine.get_pool_usage().batch_count, 0);
    let floods = [
        (1, build_flood(upload.hash(), forged.clone())),
        (2, build_flood(forged.compute_hash(), forged)),
        (3, build_flood(upload.hash(), upload.to_shared())),
    ];
    let mut expected_peers = [1, 2].map(derive_peer_id);
    expected_peers.sort_unstable();
    assert_eq!(exchange_floods(&mut probe, floods), expected_peers);
    assert_eq!(probe.engine.get_pool_usage().batch_count, 1);
}

#[test]
fn forged_votes_do_not_displace_the_real_ones_of_the_same_voters() {
    let mut chain = start_chain();
    let mut probe = Probe::start(&chain, vec![derive_operator_keyring(0)]);
    let built = chain.produce_block(Vec::new());
    let (target, voters) = (get_block_ref(&built), built.applied.state.voters());
    let digest = compute_vote_digest(chain.state.network_id(), &voters.compute_hash(), 1, VoteKind::Prevote, &target);
    let others = (0..).zip(&voters.voters).filter(|(_, it)| it.signing_key != derive_operator_keyring(0).public_key());
    let signatures =
        others.map(|(index, voter)| (index, chain.get_keyring(&voter.signing_key).sign(&digest))).collect();
    let votes = VoteBatch { set_id: voters.set_id, round: 1, kind: VoteKind::Prevote, target, signatures };
    let mut forged = votes.clone();
    forged.signatures.iter_mut().for_each(|(_, signature)| *signature = Signature([1; 64]));

    let floods = [(1, forged), (2, votes)].map(|(index, it)| (index, Flood { batches: Vec::new(), votes: vec![it] }));
    assert_eq!(exchange_floods(&mut probe, floods), [derive_peer_id(1)]);
    let status = probe.engine.finality.get_status();
    assert!(status.prevote_weight >= status.quorum_weight, "{status:?}");
    assert!(status.prevote_weight < status.total_weight * 6 / 7, "votes beyond the quorum were verified: {status:?}");
}

#[test]
fn blocks_of_an_equivocating_witness_that_displace_each_other_above_the_cap_do_not_circulate() {
    let mut chain = start_chain();
    let mut probe = Probe::start(&chain, vec![derive_operator_keyring(0)]);
    for _ in 0..CONFIRMATION_DEPTH {
        let built = chain.produce_block(Vec::new());
        probe.deliver_block(&chain, &built, 0);
    }
    let siblings = [0, 1, 2].map(|delay_ms| build_delayed_block(&chain, delay_ms));
    probe.advance_to(siblings[2].block.header().timestamp_ms);
    let join = Message::Mesh(MeshMessage::Join { nonce: 0 });
    probe.engine.handle_message(probe.now_ms, derive_peer_id(1), Delivery::Direct, &join);
    probe.take_actions();

    let mut flood_count = 0;
    for built in siblings.iter().cycle().take(30) {
        let witness = witness_block(&chain, built, 0);
        probe.deliver_message(&Message::Block { block: Arc::new(built.block.clone()), witness });
        probe.engine.handle_timeout(probe.now_ms);
        let is_flood = |action: &&Action| matches!(action, Action::Relay { message: Message::Block { .. }, .. });
        flood_count += probe.take_actions().iter().filter(is_flood).count();
    }
    assert_eq!(flood_count, MAX_UNREQUESTED_PER_WITNESS);
}
