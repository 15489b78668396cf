//! The state transition under records and blocks that any key holder could sign.

use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::block::Block;
use zinvault_ledger::error::FormatError;
use zinvault_ledger::records::{AccountAction, AuditDemand, BadChunkReport, OperatorAction, ProvenKeys};
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::{TestChain, build_declaration, build_profile, derive_operator_keyring};
use zinvault_ledger::transition::{BlockTemplate, apply_block};

use super::Case;
use crate::fixture::{FIXTURE, FixtureBlock, OPERATOR_COUNT};

/// Each input starts with the index of the fixture block that it replaces.
pub fn list_cases() -> Vec<Case> {
    let indexed_blocks = (0..).zip(&FIXTURE.blocks);
    let batch_seeds = indexed_blocks.clone().flat_map(|(index, entry)| {
        let batches = entry
            .block
            .batches
            .iter()
            .cloned()
            .chain(sign_actions(&entry.parent).into_iter().filter(move |_| index % 6 == 5));
        batches.map(move |batch| (index, vec![batch.batch().clone()]))
    });
    let block_seeds = indexed_blocks.map(|(index, entry)| (index, entry.block.block.as_ref().clone()));
    vec![Case::from_values(batch_seeds, check_batches), Case::from_values(block_seeds, check_block)]
}

/// Signs the kinds of record that the fixture's blocks lack.
fn sign_actions(chain: &TestChain) -> Vec<VerifiedBatch> {
    let volume = chain.state.get_volume(0).unwrap();
    let [operator_id, holder_id, _] = volume.holder_ids();
    let get_root = |id| volume.find_replica(&id).unwrap().version.replica_root;
    let (owner_id, keyring) =
        (chain.state.get_operator(&operator_id).unwrap().owner_id, derive_operator_keyring(OPERATOR_COUNT));
    let prove_keys = || ProvenKeys::new(chain.state.network_id(), &keyring, &owner_id);
    let account_actions = [
        AccountAction::Withdraw { amount: 1, reference: "reference".to_owned() },
        AccountAction::RotateKey { new_key: keyring.public_key() },
        AccountAction::SetManifest { manifest: chain.state.tip_hash() },
        AccountAction::DemandAudit(AuditDemand { volume_id: 0, holder_id, positions: vec![0] }),
        AccountAction::RegisterOperator { keys: prove_keys(), profile: build_profile(OPERATOR_COUNT) },
        AccountAction::UpdateOperator { operator_id, profile: build_profile(OPERATOR_COUNT) },
        AccountAction::RegisterDeclaredOperator {
            keys: prove_keys(),
            profile: build_profile(OPERATOR_COUNT),
            declaration: build_declaration(0),
        },
        AccountAction::UpdateDeclaredOperator {
            operator_id,
            profile: build_profile(OPERATOR_COUNT),
            declaration: build_declaration(1),
        },
        AccountAction::RotateOperatorKeys { operator_id, keys: prove_keys() },
        AccountAction::ExitOperator { operator_id },
    ];
    let proof = FIXTURE.blocks[0].block.block.ticket.proof.clone();
    let report =
        BadChunkReport { volume_id: 0, holder_id, replica_root: get_root(holder_id), proof, plaintext: vec![0; 64] };
    let version = chain.state.get_volume(0).unwrap().find_replica(&holder_id).unwrap().version;
    let operator_actions = [
        OperatorAction::ReportFraud { version, report: Box::new(report) },
        OperatorAction::ReportSilentHolder { volume_id: 0, holder_id },
        OperatorAction::ReportFailedSealer {
            volume_id: 0,
            sealer_id: holder_id,
            timestamp_ms: chain.state.timestamp_ms(),
        },
        OperatorAction::ReportLoss { volume_id: 0, replica_root: get_root(operator_id) },
        OperatorAction::Resume,
        OperatorAction::SetDiskFull(true),
    ];
    (account_actions.map(|action| chain.sign_account_action(owner_id, action)).into_iter())
        .chain(operator_actions.map(|action| chain.sign_operator_action(operator_id, action)))
        .chain([chain.sign_deposit(keyring.public_key(), 1, 2)])
        .collect()
}

/// A block with well-formed batches conserves credits, and its state survives a snapshot. Signatures count as valid.
fn check_batches((index, batches): (u8, Vec<Batch>)) -> bool {
    let Some(FixtureBlock { parent, block, .. }) = FIXTURE.blocks.get(usize::from(index)) else { return false };
    let is_well_formed = |batch: &Batch| {
        matches!(batch.clone().verify(parent.state.network_id()), Ok(_) | Err(FormatError::BadSignature))
    };
    if !batches.iter().all(is_well_formed) {
        return false;
    }
    let batches: Vec<_> = batches.into_iter().map(VerifiedBatch::assume_verified).collect();
    batches.iter().for_each(|batch| drop(parent.state.check_batch(batch)));
    let (header, ticket) = (block.header(), block.block.ticket.clone());
    let template = BlockTemplate {
        parent_witness: header.parent_witness,
        timestamp_ms: header.timestamp_ms,
        producer_id: header.producer_id,
        ticket,
        activation: None,
    };
    let built = parent.build_block(template, batches);
    let state = &built.applied.state;
    assert_eq!(state.sum_credits(), state.supply());
    State::from_snapshot(&FIXTURE.genesis, built.block.header(), &state.encode_snapshot()).unwrap();
    true
}

/// A block that its producer has signed conserves credits or is rejected.
fn check_block((index, mut block): (u8, Block)) -> bool {
    let Some(FixtureBlock { parent, block: original, .. }) = FIXTURE.blocks.get(usize::from(index)) else {
        return false;
    };
    let keyring = parent.get_keyring(&original.header().producer_key);
    block.signed_header = block.header().clone().sign(parent.state.network_id(), keyring);
    let result = apply_block(&parent.state, &block, &original.batches);
    result.inspect(|applied| assert_eq!(applied.state.sum_credits(), applied.state.supply())).is_ok()
}
