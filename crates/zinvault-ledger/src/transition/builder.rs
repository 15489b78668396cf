//! Builds a block for a producer.

use std::collections::BTreeSet;
use std::sync::Arc;

use zinvault_seal::Hash;

use super::{AppliedBlock, Transition};
use crate::activation::Activation;
use crate::batch::{Batch, VerifiedBatch};
use crate::block::{Block, MAX_BLOCK_BATCHES, MAX_BODY_LENGTH, TicketKind, TicketProof};
use crate::crypto::Keyring;
use crate::error::{BatchError, BlockError, ensure};
use crate::header::{Header, WitnessProof};
use crate::ids::OperatorId;
use crate::records::OperatorAction;
use crate::state::State;

/// Audit answers precede deals, the earliest deadline first, until they take this much of a block. Further answers get
/// only the room that is left, so that the demands which follow a partition do not stop uploads.
pub const ANSWER_RESERVE_BYTES: usize = MAX_BODY_LENGTH / 2;
/// The same for seal batches, which must leave the answers their reserve.
const SEAL_RESERVE_BYTES: usize = MAX_BODY_LENGTH / 4;
/// A seal batch counts as at least this, so that the reserve also bounds their number.
const MIN_SEAL_BATCH_COST: usize = MAX_BODY_LENGTH / MAX_BLOCK_BATCHES;

/// What the producer decides about a block, apart from its batches.
#[derive(Debug, Clone)]
pub struct BlockTemplate {
    /// `None` only on top of block 0.
    pub parent_witness: Option<WitnessProof>,
    pub timestamp_ms: u64,
    pub producer_id: OperatorId,
    pub ticket: TicketProof,
    /// Makes the block the first of the next protocol version.
    pub activation: Option<Arc<Activation>>,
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

/// Fraud reports precede the seal records that would replace the roots they name. Audit answers come next, because
/// witnesses refuse a block that omits them. Then follow the other records with deadlines, ahead of the deals.
fn get_priority(batch: &Batch) -> u8 {
    match batch {
        Batch::Operator(signed) => match signed.body.action {
            OperatorAction::ReportBadChunk(_) | OperatorAction::ReportFraud { .. } => 0,
            OperatorAction::AnswerAudit(_) | OperatorAction::AnswerWithheldAudit(_) | OperatorAction::Resume => 2,
            _ => 3,
        },
        Batch::Seals(_) => 1,
        Batch::Deposit(_) | Batch::Withholding(_) => 4,
        Batch::Deals(_) => 5,
        Batch::Account(_) => 6,
    }
}

/// Returns whether `batch` reports fraud in the copy that an upload `ticket` comes from. The seal record that the ticket
/// needs cannot follow that report, so it is left to the next block.
fn is_voiding_ticket(batch: &Batch, producer_id: &OperatorId, ticket: &TicketProof) -> bool {
    let Batch::Operator(signed) = batch else { return false };
    let (OperatorAction::ReportBadChunk(report) | OperatorAction::ReportFraud { report, .. }) = &signed.body.action
    else {
        return false;
    };
    ticket.kind == TicketKind::Upload && (report.holder_id, report.volume_id) == (*producer_id, ticket.volume_id)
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
    let BlockTemplate { parent_witness, timestamp_ms, producer_id, ticket, activation } = template;
    let migrated = activation.is_some().then(|| parent.migrate());
    let parent = migrated.as_ref().unwrap_or(parent);
    let producer_key = keyring.public_key();
    let voter_key = parent.child_voters().find_voter(&producer_id).map(|(_, voter)| voter.signing_key);
    ensure!(voter_key == Some(producer_key), BlockError::UnknownProducer { producer_id });
    let (height, parent_hash) = (parent.height() + 1, parent.tip_hash());
    let header = Header {
        protocol_version: parent.protocol_version(),
        height,
        parent_hash,
        parent_witness,
        timestamp_ms,
        producer_id,
        producer_key,
        ..Header::default()
    };

    let mut seen_hashes = BTreeSet::new();
    let mut offered: Vec<_> = (offered_batches.into_iter())
        .filter(|batch| seen_hashes.insert(batch.hash()) && !is_voiding_ticket(batch.batch(), &producer_id, &ticket))
        .map(|batch| (parent.find_answer_deadline_ms(batch.batch()), batch))
        .collect();
    offered.sort_by_key(|(answer_deadline_ms, batch)| (get_priority(batch.batch()), *answer_deadline_ms));
    let mut transition = Transition::begin_block(parent, &header);
    let (mut batches, mut skipped) = (Vec::new(), Vec::new());
    let mut include_batch = |batch: VerifiedBatch| {
        let result = transition.apply_batch(&batch).map_err(|error| skipped.push((batch.hash(), error)));
        result.map(|()| batches.push(batch)).is_ok()
    };
    let (mut answer_reserve, mut seal_reserve, mut deferred) = (ANSWER_RESERVE_BYTES, SEAL_RESERVE_BYTES, Vec::new());
    for (answer_deadline_ms, batch) in offered {
        let (reserve, cost) = match batch.batch() {
            Batch::Seals(_) => (&mut seal_reserve, batch.encoded_length().max(MIN_SEAL_BATCH_COST)),
            _ if answer_deadline_ms.is_some() => (&mut answer_reserve, batch.encoded_length()),
            _ => {
                include_batch(batch);
                continue;
            }
        };
        if *reserve == 0 {
            deferred.push(batch);
        } else if include_batch(batch) {
            *reserve = reserve.saturating_sub(cost);
        }
    }
    for batch in deferred {
        include_batch(batch);
    }

    let (header, applied) = transition.finish_block(header, &ticket, activation.as_deref(), &batches);
    let batch_hashes = batches.iter().map(VerifiedBatch::hash).collect();
    let block = Block { signed_header: header.sign(parent.network_id(), keyring), ticket, batch_hashes, activation };
    Ok(BuiltBlock { block, batches, applied, skipped })
}
