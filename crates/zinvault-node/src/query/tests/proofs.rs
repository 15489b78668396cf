//! Chain proofs at every distance from the anchor and from a handover.

use std::sync::Arc;

use parking_lot::Mutex;
use zinvault_consensus::{ChainBlock, ChainPoint, ChainView, StoreWrite};
use zinvault_ledger::certificate::{BlockRef, Certificate, PrecommitGroup, VoteKind, compute_vote_digest};
use zinvault_ledger::header::Header;
use zinvault_ledger::light::{ChainProof, ChainProofError, FinalityProof, TrustedVoters};
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::test_utils::TestChain;
use zinvault_ledger::voters::VoterSet;
use zinvault_seal::Hash;
use zinvault_store::chain::ChainStore;
use zinvault_wire::{ChainProofRequest, ErrorCode};

use crate::query::proofs::{Prover, TrustPath};

pub(crate) fn certify_header(chain: &TestChain, header: &Header, voters: &VoterSet) -> Arc<FinalityProof> {
    let target = BlockRef::from(header);
    let digest = compute_vote_digest(chain.state.network_id(), &header.voter_set_hash, 1, VoteKind::Precommit, &target);
    let signatures = voters.voters.iter().map(|voter| chain.get_keyring(&voter.signing_key).sign(&digest));
    let groups = vec![PrecommitGroup { target, signatures: (0..).zip(signatures).collect() }];
    let certificate = Certificate { set_id: voters.set_id, round: 1, target, groups, ancestry: Vec::new() };
    Arc::new(FinalityProof { header: header.clone(), voters: voters.into(), certificate })
}

/// Builds the view in which only the first of `blocks` is final.
fn build_view(blocks: &[Arc<ChainBlock>], proof: &Arc<FinalityProof>) -> ChainView {
    let build_point = |block: &ChainBlock| ChainPoint {
        block: block.to_ref(),
        signed_header: Some(block.block.signed_header.clone()),
        state: block.state().clone(),
    };
    ChainView {
        peer_progress: Default::default(),
        upgrade: None,
        queue_delay_ms: 0,
        unsynced_reason: None,
        pause_reason: None,
        fault: None,
        certificates: Vec::new(),
        uncertified_precommit: None,
        is_abstaining: false,
        tip: build_point(&blocks[blocks.len() - 1]),
        challenge: Hash::ZERO,
        witness_rank: 0,
        finalized: build_point(&blocks[0]),
        finality_proof: Some(proof.clone()),
        recent_blocks: blocks.to_vec(),
    }
}

#[test]
fn chain_proof_verifies_exactly_when_its_blocks_are_buried_and_final() {
    const DEPTH: u64 = 3;
    let mut chain =
        TestChain::new(Parameters { confirmation_depth: DEPTH, epoch_ms: 5_000, ..Parameters::dev() }, 4, 1);
    let produce_block = |_| {
        let built = chain.run_block(Vec::new());
        (ChainBlock::new(built.block.into(), built.batches, built.applied), chain.witness_tip(0).unwrap())
    };
    let (blocks, witnesses): (Vec<_>, Vec<_>) = (0..11 + DEPTH).map(produce_block).unzip();
    let directory = tempfile::tempdir().unwrap();
    let (store, _) = ChainStore::open(directory.path(), &chain.genesis, None).unwrap();
    let founders = chain.genesis.build_trusted_voters();
    let trust_path = Mutex::new(TrustPath::new(founders.clone()));

    for (index, (block, witness)) in blocks.iter().zip(witnesses).take(11).enumerate() {
        let (final_height, proof) =
            (block.header().height, certify_header(&chain, block.header(), block.state().voters()));
        store
            .apply_write(&StoreWrite::Finalize { blocks: vec![(block.clone(), witness)], proof: proof.clone() })
            .unwrap();
        for finality_lag in 0..=DEPTH {
            // The tip is at the cap, and the certified block `finality_lag` above the last final one.
            let mut view = build_view(&blocks[index..][..=DEPTH as usize], &proof);
            let is_certified = |block: &&Arc<ChainBlock>| {
                block.state().is_handover() || block.header().height == final_height + finality_lag
            };
            let certify = |block: &Arc<ChainBlock>| {
                Arc::new(certify_header(&chain, block.header(), block.state().voters()).certificate.clone())
            };
            view.certificates =
                blocks[index + 1..][..finality_lag as usize].iter().filter(is_certified).map(certify).collect();
            for (seal_height, outcome_height) in (1..13).flat_map(|height| [(height, height + 1), (height, height + 4)])
            {
                let request = ChainProofRequest { seal_height, outcome_height };
                let result = Prover::new(&store, &view).unwrap().prove_chain(request, &trust_path);
                if seal_height + DEPTH > final_height + finality_lag || outcome_height > final_height {
                    assert_eq!(result.unwrap_err().code, ErrorCode::NotFound);
                    continue;
                }
                let verified = result.unwrap().verify(&founders, DEPTH).unwrap();
                assert_eq!(verified.seal_block().height, seal_height);
                assert!(verified.find_final_header(outcome_height).is_some());
            }
        }
    }
}

#[test]
fn headers_that_one_voter_has_signed_on_top_of_a_final_block_prove_no_depth() {
    let mut chain = TestChain::new(Parameters::dev(), 4, 1);
    let mut headers = vec![chain.run_block(Vec::new()).block.signed_header];
    let (anchor, depth) =
        (certify_header(&chain, &headers[0].header, chain.state.voters()), Parameters::dev().confirmation_depth);
    for index in 0..depth as usize {
        let parent = &headers[index].header;
        let header = Header { height: parent.height + 1, parent_hash: parent.compute_hash(), ..parent.clone() };
        headers.push(header.sign(chain.state.network_id(), chain.get_keyring(&parent.producer_key)));
    }
    let (anchor, trust_steps, history_path) = (Arc::unwrap_or_clone(anchor), Vec::new(), Vec::new());
    let proof = ChainProof { trust_steps, anchor, next_voters: None, headers, history_path, outcome_block: None };
    let expected = ChainProofError::UncertifiedHeader { height: 2, anchor_height: 1 };
    assert_eq!(proof.verify(&chain.genesis.build_trusted_voters(), depth), Err(expected));
}

/// Each set replaces one of four voters, or all of them, so the founders soon have no weight left.
#[test]
fn trust_steps_lead_from_the_founders_through_changing_voters() {
    let chain = TestChain::new(Parameters::dev(), 36, 1);
    let all_voters = chain.genesis.build_voter_set().voters;
    for (replaced_count, max_step_count) in [(1, 4), (4, 7)] {
        let build_set = |set_id: u64| VoterSet {
            set_id,
            protocol_version: 2,
            voters: all_voters[set_id as usize * replaced_count..][..4].to_vec(),
        };
        let prove_handover = |set_id: u64| {
            let (voter_set_hash, next_voter_set_hash) =
                (build_set(set_id).compute_hash(), build_set(set_id + 1).compute_hash());
            let header = Header { height: 24 * (set_id + 1), voter_set_hash, next_voter_set_hash, ..Header::default() };
            certify_header(&chain, &header, &build_set(set_id))
        };
        let (mut trusted, anchor) =
            (TrustedVoters::from_genesis(*chain.state.network_id(), (&build_set(0)).into()), prove_handover(7));
        let mut trust_path = TrustPath::new(trusted.clone());
        let without_later_sets =
            trust_path.extend_to(&anchor, |set_id| Ok((set_id < 2).then(|| prove_handover(set_id))));
        assert_eq!(without_later_sets.unwrap_err().code, ErrorCode::Unavailable);

        let steps = trust_path.extend_to(&anchor, |set_id| Ok(Some(prove_handover(set_id)))).unwrap();
        assert!(steps.len() <= max_step_count, "{} steps", steps.len());
        steps.iter().for_each(|step| trusted.advance_to(step).unwrap());
        trusted.verify_finality(&anchor).unwrap();
    }
}
