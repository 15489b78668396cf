//! Builds a block for a producer.

use std::collections::BTreeSet;

use zinvault_seal::Hash;

use super::{AppliedBlock, Transition};
use crate::batch::{Batch, VerifiedBatch};
use crate::block::{Block, TicketProof};
use crate::crypto::Keyring;
use crate::error::{BatchError, BlockError, ensure};
use crate::header::{Header, WitnessProof};
use crate::ids::OperatorId;
use crate::records::OperatorAction;
use crate::state::State;

/// Audit answers precede deals, the earliest deadline first, until they take this much of a block. Further answers get
/// only the room that is left, so that the demands which follow a partition do not stop uploads.
pub const ANSWER_RESERVE_BYTES: usize = crate::block::MAX_BODY_LENGTH / 2;

/// What the producer decides about a block, apart from its batches.
#[derive(Debug, Clone)]
pub struct BlockTemplate {
    /// `None` only on top of block 0.
    pub parent_witness: Option<WitnessProof>,
    pub timestamp_ms: u64,
    pub producer_id: OperatorId,
    pub ticket: TicketProof,
}

/// The result of [`build_block`].
#[derive(Debug, Clone)]
pub struct BuiltBlock {
    pub block: Block,
    /// The batches that the block names, in order.
    pub batches: Vec<VerifiedBatch>,
    pub applied: AppliedBlock,
    /// The hashes of the offered batches that did not apply. See [`BatchError::classify_rejection`].
    pub skipped: Vec<(Hash, BatchError)>,
}

/// Fraud reports precede the seal records that would replace the roots they name. Records with deadlines come next,
/// so that a block full of deals still has room for them.
fn get_priority(batch: &Batch) -> u8 {
    match batch {
        Batch::Operator(signed) if matches!(signed.body.action, OperatorAction::ReportBadChunk(_)) => 0,
        Batch::Seals(_) => 1,
        Batch::Operator(_) => 2,
        Batch::Deposit(_) => 3,
        Batch::Deals(_) => 4,
        Batch::Account(_) => 5,
    }
}

/// Builds and signs a child of `parent`'s tip from those `offered_batches` that apply and fit.
///
/// Other batches of one kind keep their order, so the seal batch that covers an upload ticket should come first. The
/// template is not checked: see [`super::verify_candidate`] and [`super::verify_ticket_record`].
pub fn build_block(
    parent: &State,
    template: BlockTemplate,
    offered_batches: impl IntoIterator<Item = VerifiedBatch>,
    keyring: &Keyring,
) -> Result<BuiltBlock, BlockError> {
    let BlockTemplate { parent_witness, timestamp_ms, producer_id, ticket } = template;
    let producer_key = keyring.public_key();
    let voter_key = parent.child_voters().find_voter(&producer_id).map(|(_, voter)| voter.signing_key);
    ensure!(voter_key == Some(producer_key), BlockError::UnknownProducer { producer_id });
    let (height, parent_hash) = (parent.height() + 1, parent.tip_hash());
    let header =
        Header { height, parent_hash, parent_witness, timestamp_ms, producer_id, producer_key, ..Header::default() };

    let mut seen_hashes = BTreeSet::new();
    let mut offered: Vec<_> = (offered_batches.into_iter())
        .filter(|batch| seen_hashes.insert(batch.hash()))
        .map(|batch| (parent.find_answer_deadline_ms(batch.batch()), batch))
        .collect();
    offered.sort_by_key(|(answer_deadline_ms, batch)| (get_priority(batch.batch()), *answer_deadline_ms));
    let mut transition = Transition::begin_block(parent, &header);
    let (mut batches, mut skipped) = (Vec::new(), Vec::new());
    let mut include_batch = |batch: VerifiedBatch| {
        let result = transition.apply_batch(&batch).map_err(|error| skipped.push((batch.hash(), error)));
        result.map(|()| batches.push(batch)).is_ok()
    };
    let (mut answer_bytes, mut deferred_answers) = (0, Vec::new());
    for (answer_deadline_ms, batch) in offered {
        let (is_answer, length) = (answer_deadline_ms.is_some(), batch.encoded_length());
        if is_answer && answer_bytes >= ANSWER_RESERVE_BYTES {
            deferred_answers.push(batch);
        } else if include_batch(batch) && is_answer {
            answer_bytes += length;
        }
    }
    for answer in deferred_answers {
        include_batch(answer);
    }

    let (header, applied) = transition.finish_block(header, &ticket, &batches);
    let batch_hashes = batches.iter().map(VerifiedBatch::hash).collect();
    let block = Block { signed_header: header.sign(parent.network_id(), keyring), ticket, batch_hashes };
    Ok(BuiltBlock { block, batches, applied, skipped })
}
