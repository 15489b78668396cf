//! The state transition: validating, applying and building blocks.
//!
//! A block's batches apply in order, each atomically. The end of the block then reconciles every volume that a
//! record touched or whose timer is due, assigns copies, and advances the operators' schedules.

mod accounts;
pub(crate) mod assignment;
mod attestations;
mod audits;
mod builder;
mod candidate;
pub(crate) mod capacity;
mod catalog_log;
mod context;
mod deals;
mod demands;
mod disputed_times;
mod disruptions;
mod early_repair;
mod epoch;
mod failure_reports;
#[cfg(test)]
mod false_declaration_tests;
mod founders;
mod fraud;
mod group_coverage;
mod group_formation;
mod group_selection;
mod heartbeats;
mod maintenance;
mod money;
mod moves;
mod operators;
pub(crate) mod placement;
mod proposals;
mod queues;
mod rate_drills;
mod rate_limits;
mod rate_tests;
mod reconcile;
mod refresh;
mod release;
pub(crate) mod repair;
mod replacement_placement;
mod replacements;
mod salvage;
mod saving;
mod seal_records;
pub(crate) mod seals;
#[cfg(test)]
mod share_tests;
mod stalls;
mod standby_assignment;
mod standby_attestations;
mod standbys;
mod transfers;
mod visits;
mod volume_queue;
mod withholding;

use zinvault_seal::merkle;

pub(crate) use self::assignment::find_weighted_median;
pub(crate) use self::attestations::find_scan_time_ms;
pub use self::builder::{ANSWER_RESERVE_BYTES, BlockTemplate, BuiltBlock, build_block};
pub use self::candidate::{verify_candidate, verify_ticket_record};
pub(crate) use self::context::Transition;
pub use self::epoch::RestartError;
pub use self::failure_reports::FailureReport;
pub(crate) use self::moves::Moves;
pub(crate) use self::queues::QueueCursors;
pub(crate) use self::rate_drills::RateDrills;
pub(crate) use self::rate_limits::RateLimit;
pub(crate) use self::rate_tests::RateTest;
pub use self::replacements::MAX_CONCURRENT_REPAIRS;
pub(crate) use self::saving::to_recorded_seal;
use crate::batch::{Batch, VerifiedBatch};
use crate::block::Block;
use crate::error::{BatchError, BlockError, ensure};
use crate::header::Header;
use crate::outcome::{AppendedDeals, Outcome};
use crate::records::OperatorAction;
use crate::saved::SavedProof;
use crate::state::State;

/// The result of applying a block.
#[derive(Debug, Clone)]
pub struct AppliedBlock {
    pub state: State,
    /// The leaves under the header's `outcomes_root`.
    pub outcomes: Vec<Outcome>,
    /// In order of volume id.
    pub appended: Vec<AppendedDeals>,
}

/// Builds the proof of each `Saved` among `outcomes`, which are all those of the block at `outcome_height`.
pub fn build_saved_proofs(outcome_height: u64, outcomes: &[Outcome]) -> Vec<SavedProof> {
    let tree: merkle::MerkleTree = outcomes.iter().map(Outcome::compute_leaf).collect();
    let build_proof = |(outcome_index, outcome): (u32, &Outcome)| {
        let &Outcome::Saved(saved) = outcome else { return None };
        Some(SavedProof { saved, outcome_height, outcome_index, path: tree.build_path(outcome_index.into())? })
    };
    (0..).zip(outcomes).filter_map(build_proof).collect()
}

/// Checks every rule for `block` as a child of `parent`'s tip, and applies it.
///
/// Whether the timestamp is near the wall clock and whether the block itself is witnessed are not checked.
pub fn apply_block(parent: &State, block: &Block, batches: &[VerifiedBatch]) -> Result<AppliedBlock, BlockError> {
    verify_candidate(parent, block)?;
    apply_candidate(parent, block, batches)
}

/// Does the rest of [`apply_block`] for a block that has passed [`verify_candidate`].
pub fn apply_candidate(parent: &State, block: &Block, batches: &[VerifiedBatch]) -> Result<AppliedBlock, BlockError> {
    let applied = execute_block(parent, block, batches)?;
    verify_ticket_record(block, &applied.outcomes)?;
    Ok(applied)
}

/// Applies `block` and checks the header's commitments, but not its signature, witness proof, ticket or timestamp.
pub fn execute_block(parent: &State, block: &Block, batches: &[VerifiedBatch]) -> Result<AppliedBlock, BlockError> {
    let header = block.header();
    candidate::check_parent(parent, block)?;
    let migrated = block.activation.is_some().then(|| parent.migrate());
    let parent = migrated.as_ref().unwrap_or(parent);
    ensure!(batches.iter().map(VerifiedBatch::hash).eq(block.batch_hashes.iter().copied()), BlockError::WrongBatches);
    let mut transition = Transition::begin_block(parent, header);
    for (index, batch) in batches.iter().enumerate() {
        transition.apply_batch(batch).map_err(|cause| BlockError::Batch { index, cause })?;
    }
    let (expected, applied) =
        transition.finish_block(header.clone(), &block.ticket, block.activation.as_deref(), batches);
    check_commitments(header, &expected)?;
    Ok(applied)
}

fn check_commitments(header: &Header, expected: &Header) -> Result<(), BlockError> {
    for (field, found, expected) in [
        ("records_root", header.records_root, expected.records_root),
        ("proofs_root", header.proofs_root, expected.proofs_root),
        ("outcomes_root", header.outcomes_root, expected.outcomes_root),
        ("state_root", header.state_root, expected.state_root),
        ("voter_set_hash", header.voter_set_hash, expected.voter_set_hash),
        ("next_voter_set_hash", header.next_voter_set_hash, expected.next_voter_set_hash),
        ("history_root", header.history_root, expected.history_root),
    ] {
        ensure!(found == expected, BlockError::WrongCommitment { field, found, expected });
    }
    for (field, found, expected) in [
        ("tick", header.tick, expected.tick),
        ("set_id", header.set_id, expected.set_id),
        ("handover_height", header.handover_height.unwrap_or(0), expected.handover_height.unwrap_or(0)),
        ("handover flag", header.handover_height.is_some().into(), expected.handover_height.is_some().into()),
    ] {
        ensure!(found == expected, BlockError::WrongPosition { field, found, expected });
    }
    let (found, expected) = (header.outcome_count, expected.outcome_count);
    ensure!(found == expected, BlockError::WrongOutcomeCount { found, expected });
    Ok(())
}

/// Opens the first volumes for uploads and starts the founders' refresh jobs.
pub(crate) fn open_first_volumes(state: State) -> State {
    let mut transition = Transition::new(&state);
    transition.assign_copies(Vec::new());
    transition.advance_operators();
    transition.state
}

impl State {
    /// Checks that `batch` would apply as the first batch of the tip's child.
    pub fn check_batch(&self, batch: &VerifiedBatch) -> Result<(), BatchError> {
        let mut transition = Transition::new(self);
        transition.state.globals.height += 1;
        transition.is_timestamp_unknown = true;
        transition.apply_batch(batch)
    }

    /// If `batch` answers an open obligation or a request for a heartbeat, returns its deadline in ledger time.
    pub fn find_answer_deadline_ms(&self, batch: &Batch) -> Option<u64> {
        let Batch::Operator(signed) = batch else { return None };
        if signed.body.action == OperatorAction::Resume {
            return self.find_heartbeat_deadline_ms(&signed.body.operator_id);
        }
        let answer = signed.body.action.as_answer()?;
        let obligations = &self.get_volume(answer.volume_id)?.find_replica(&signed.body.operator_id)?.obligations;
        Some(obligations.iter().find(|obligation| obligation.id == answer.obligation_id)?.deadline_ms)
    }
}
