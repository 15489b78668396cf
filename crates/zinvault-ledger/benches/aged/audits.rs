//! Measures the answers to scheduled audits that every node receives.

use zinvault_ledger::batch::Batch;
use zinvault_ledger::chunk_proof::ChunkProof;
use zinvault_ledger::obligation::Obligation;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::{AuditAnswer, OperatorAction, OperatorRecord, Signed};
use zinvault_ledger::test_utils::{ModelNetwork, list_scheduled_obligations};
use zinvault_ledger::{Hash, codec};

/// The depth of a chunk in a file of 400 KB, the mean of the generated volumes.
const CONTENT_PATH_LENGTH: usize = 9;

/// Encodes an answer whose paths have their greatest length.
fn measure_answer(mut proof: ChunkProof, obligation: &Obligation) -> usize {
    let build_path = |leaf_count: u64| vec![Hash::ZERO; leaf_count.next_power_of_two().ilog2() as usize];
    proof.chunk.content_path = vec![Hash::ZERO; CONTENT_PATH_LENGTH];
    proof.deal.path = build_path(obligation.version.prefix.deal_count.into());
    proof.replica_path = build_path(obligation.version.sealed_chunk_count);
    let hits = vec![proof.clone(); obligation.scan.as_ref().map_or(0, |scan| scan.required_hit_count as usize)];
    let answer = AuditAnswer { volume_id: 0, obligation_id: 0, samples: vec![proof; obligation.positions.len()], hits };
    let action = OperatorAction::AnswerAudit(answer);
    let body = OperatorRecord { operator_id: Default::default(), challenge: Hash::ZERO, action };
    codec::encode(&Batch::Operator(Signed { body, signer: Default::default() })).len()
}

/// Opens one audit of each operator, and prints the bytes of a day of them.
pub fn print_audit_bytes(network: &ModelNetwork) {
    let (state, proof) = (network.state(), network.build_template().ticket.proof);
    let obligations = Vec::from_iter(state.list_operators().flat_map(|it| list_scheduled_obligations(state, it.id)));
    let byte_count: usize = obligations.iter().map(|obligation| measure_answer(proof.clone(), obligation)).sum();
    let audits_per_day = 86_400_000 / Parameters::production().audit_period_ms as usize;
    println!(
        "    audits: {} copies and {:.1} GB of answers a day",
        obligations.len() * audits_per_day,
        (byte_count * audits_per_day) as f64 / 1e9
    );
}
