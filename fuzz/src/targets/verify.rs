//! Receipts, snapshots and proofs: whatever verifies states only what is true of the fixture.

use std::sync::Arc;

use zinvault_client::receipt::{Receipt, ReceiptForm, ReceiptVerifier, SharedProof, VolumeProof};
use zinvault_client::wire::Segment;
use zinvault_ledger::chunk_proof::ChunkProof;
use zinvault_ledger::deal::DealProof;
use zinvault_ledger::history::{HistoryProof, OutcomePosition};
use zinvault_ledger::light::ChainProof;
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::saved::SavedProof;
use zinvault_ledger::state::{self, State};
use zinvault_seal::content::{Subtree, hash_content, verify_outboard};
use zinvault_seal::merkle::MerkleTree;

use super::Case;
use crate::fixture::{CONTENT, FIXTURE};

type ReceiptProofs = (DealProof, SavedProof, ChainProof);

pub fn list_cases() -> Vec<Case> {
    let tip = &FIXTURE.get_tip().block;
    let (state, snapshot) = (tip.state(), tip.state().encode_snapshot());
    let mut cases = vec![
        Case::new([snapshot.clone()], move |input| {
            let result = State::from_snapshot(&FIXTURE.genesis, tip.header(), input);
            result.inspect(|_| assert!(input == snapshot, "an altered snapshot verifies")).is_ok()
        }),
        Case::from_values([0, 999].map(|id| (id, state.prove_volume(id))), |(id, proof): (u32, state::VolumeProof)| {
            let result = proof.verify(&tip.header().state_root, &id);
            result.inspect(|volume| assert_eq!(*volume, state.get_volume(id))).is_ok()
        }),
        build_history_case(),
        build_chunk_case(),
    ];
    cases.extend(build_receipt_cases().into_iter().chain(build_bundle_cases()).chain(build_content_cases()));
    cases
}

/// Proves every outcome of every block.
pub fn prove_outcomes() -> impl DoubleEndedIterator<Item = HistoryProof> {
    FIXTURE.blocks.iter().flat_map(|entry| {
        let (height, outcomes) = (entry.block.header().height, &entry.block.applied.outcomes);
        let tree: MerkleTree = outcomes.iter().map(Outcome::compute_leaf).collect();
        outcomes.iter().enumerate().map(move |(index, outcome)| HistoryProof {
            position: OutcomePosition { height, index: index as u32 },
            outcome: outcome.clone(),
            path: tree.build_path_at(index as u64, outcomes.len() as u64).unwrap(),
        })
    })
}

/// Proves the last saved deal.
pub fn build_receipt_proofs() -> ReceiptProofs {
    let saved_proof = prove_outcomes().rev().find_map(|HistoryProof { position, outcome, path }| match outcome {
        Outcome::Saved(saved) => {
            Some(SavedProof { saved, outcome_height: position.height, outcome_index: position.index, path })
        }
        _ => None,
    });
    let (saved_proof, tip) = (saved_proof.unwrap(), FIXTURE.get_tip());
    let saved = saved_proof.saved;
    let block_hashes = FIXTURE.blocks.iter().map(|entry| entry.block.to_ref().hash);
    let history: MerkleTree = [*FIXTURE.genesis_state.network_id()].into_iter().chain(block_hashes).collect();
    let heights = saved.seal_height()..=saved.seal_height() + FIXTURE.genesis.parameters.confirmation_depth;
    let chain_proof = ChainProof {
        trust_steps: vec![FIXTURE.blocks[0].proof.as_ref().clone()],
        anchor: tip.proof.as_ref().clone(),
        next_voters: None,
        history_path: history.build_path_at(*heights.end(), tip.proof.header.height).unwrap(),
        headers: heights.map(|height| FIXTURE.get_block(height).unwrap().block.block.signed_header.clone()).collect(),
        outcome_block: None,
    };
    (
        tip.parent.holdings.prove_deal(saved.volume_id, saved.saved_chunk_count - 1, &saved.prefix),
        saved_proof,
        chain_proof,
    )
}

fn verify_receipt((deal, saved, chain): ReceiptProofs) -> Option<Receipt> {
    let shared = SharedProof::verify(&chain, &FIXTURE.trust_founders(), FIXTURE.genesis.parameters.confirmation_depth);
    Receipt::new(deal, VolumeProof::verify(saved, Arc::new(shared.ok()?)).ok()?).ok()
}

/// A bundle's index, and a gateway's response for a pending bundle.
fn build_bundle_cases() -> [Case; 2] {
    use zinvault_client::bundle::Bundle;
    use zinvault_client::receipt::{Acceptance, BundleDocument, verify_acceptance_json};

    let account = zinvault_client::AccountKey::new(zinvault_ledger::crypto::Keyring::from_seed(&[1; 32]), None);
    let files = ["a", "b/c"].map(|path| (path.to_owned(), zinvault_client::FileDigest::from_bytes(path.as_bytes())));
    let (bundle, network_id) = (Bundle::new(&account, files.into()).unwrap(), *FIXTURE.genesis_state.network_id());
    let acceptance = Acceptance { account_id: account.id, digest: bundle.compute_digest(), accepted_at_ms: 1 };
    let response = serde_json::json!({
        "file_id": acceptance.digest.file_id,
        "acceptance": acceptance.sign(network_id, &account.keyring).to_document(),
        "bundle": BundleDocument::from(&bundle),
    });
    [
        Case::new([bundle.encode_index().into()], |input| {
            Bundle::decode_index(input).inspect(|found| assert!(found.encode_index().as_bytes() == input)).is_some()
        }),
        Case::new([response.to_string().into()], move |input| {
            let Ok((signed, found)) = verify_acceptance_json(input, network_id) else { return false };
            assert_eq!(signed.acceptance, acceptance);
            assert!(found.is_none_or(|found| found == bundle || found == bundle.without_paths()));
            true
        }),
    ]
}

/// The binary case reaches the proofs without Base64 in between.
fn build_receipt_cases() -> [Case; 2] {
    let receipt = verify_receipt(build_receipt_proofs()).unwrap();
    let json = serde_json::to_vec(&receipt.to_document(ReceiptForm::Standalone)).unwrap();
    let check_receipt = move |found: Option<Receipt>| {
        found.inspect(|found| assert_eq!(found.to_summary(), receipt.to_summary())).is_some()
    };
    let check_json_receipt = check_receipt.clone();
    [
        Case::from_values([build_receipt_proofs()], move |proofs| check_receipt(verify_receipt(proofs))),
        Case::new([json], move |input| {
            let verifier =
                ReceiptVerifier::new(FIXTURE.trust_founders(), FIXTURE.genesis.parameters.confirmation_depth);
            check_json_receipt(verifier.verify_json(input).ok())
        }),
    ]
}

fn build_history_case() -> Case {
    let verify_event = |proof: &HistoryProof| {
        let Some(entry) = FIXTURE.get_block(proof.position.height) else { return false };
        let is_valid = proof.verify(0, entry.block.header());
        assert!(!is_valid || entry.block.applied.outcomes[proof.position.index as usize] == proof.outcome);
        is_valid
    };
    Case::from_values(prove_outcomes().filter(verify_event), move |proof| verify_event(&proof))
}

fn build_chunk_case() -> Case {
    let chain = &FIXTURE.get_tip().parent;
    let volume = chain.state.get_volume(build_receipt_proofs().1.saved.volume_id).unwrap();
    let holder_id = volume.holder_ids()[0];
    let version = volume.find_replica(&holder_id).unwrap().version;
    let expected = chain.holdings.prove_chunk(volume.id, &version, 0);
    Case::from_values([expected], move |proof: ChunkProof| {
        let is_valid = proof
            .verify(chain.state.network_id(), &holder_id, &version, chain.state.parameters().seal_rounds())
            .is_ok();
        assert!(!is_valid || proof == chain.holdings.prove_chunk(volume.id, &version, proof.position));
        is_valid
    })
}

fn build_content_cases() -> [Case; 2] {
    let segment = Segment { file_size: CONTENT.len() as u64, path: Vec::new(), bytes: CONTENT.to_vec() };
    let (file_id, large_file) = (hash_content(CONTENT).file_id, hash_content(&CONTENT.repeat(100)));
    [
        Case::from_values([(0, segment)], move |(index, Segment { file_size, path, bytes })| {
            let result =
                Subtree::for_segment(file_size, index).and_then(|subtree| subtree.verify(&file_id, &bytes, &path));
            result.inspect(|()| assert_eq!(bytes, CONTENT)).is_ok()
        }),
        Case::from_values([(large_file.size, large_file.outboard.clone())], move |(size, outboard)| {
            verify_outboard(&large_file.file_id, size, &outboard)
                .inspect(|()| assert!(size != large_file.size || outboard == large_file.outboard))
                .is_ok()
        }),
    ]
}
