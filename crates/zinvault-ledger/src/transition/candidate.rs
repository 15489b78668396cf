//! The checks of a block's header, witness proof and ticket. None reads a stored file.

use crate::block::{Block, TicketKind, TicketProof};
use crate::error::{BlockError, ensure};
use crate::header::Header;
use crate::outcome::Outcome;
use crate::state::State;

pub(crate) fn check_parent(parent: &State, block: &Block) -> Result<(), BlockError> {
    let header = block.header();
    let Header { height, parent_hash, .. } = *header;
    let is_child = parent_hash == parent.tip_hash() && height == parent.height() + 1;
    ensure!(is_child, BlockError::WrongParent { height, parent_hash });
    let (found, expected) = (header.protocol_version, parent.protocol_version() + u8::from(block.activation.is_some()));
    ensure!(found == expected, BlockError::WrongVersion { found, expected });
    Ok(())
}

/// Checks everything that does not need the block's batches: that its producer has won the lottery on this parent.
pub fn verify_candidate(parent: &State, block: &Block) -> Result<(), BlockError> {
    let header = block.header();
    let Header { producer_id, timestamp_ms, .. } = *header;
    // First, or a relay that strips the activation would make the block's hash count as invalid.
    ensure!(block.is_body_committed(), BlockError::BodyNotCommitted);
    check_parent(parent, block)?;

    let producer_key = parent.child_voters().find_voter(&producer_id).map(|(_, voter)| voter.signing_key);
    ensure!(producer_key == Some(header.producer_key), BlockError::UnknownProducer { producer_id });
    let digest = header.compute_digest(parent.network_id());
    ensure!(header.producer_key.verify(&digest, &block.signed_header.signature), BlockError::BadSignature);

    let witness_rank = match (&header.parent_witness, parent.height()) {
        (None, 0) => 0,
        (None, _) => return Err(BlockError::Unwitnessed),
        (Some(proof), 0) => return Err(BlockError::BadWitness { rank: proof.rank, height: 0 }),
        (Some(proof), _) => parent.verify_witness(proof).map(|()| proof.rank)?,
    };
    verify_ticket(parent, header, &block.ticket)?;
    let due_ms = parent.compute_due_ms(&producer_id, &block.ticket, witness_rank).unwrap_or(u64::MAX);
    let due_ms = if block.batch_hashes.is_empty() { due_ms } else { due_ms - parent.idle_exemption_ms() };
    ensure!(timestamp_ms >= due_ms, BlockError::Early { timestamp_ms, due_ms });
    Ok(block.activation.iter().try_for_each(|activation| activation.verify(parent))?)
}

fn verify_ticket(parent: &State, header: &Header, ticket: &TicketProof) -> Result<(), BlockError> {
    let (volume_id, proof) = (ticket.volume_id, &ticket.proof);
    let (position, file_id) = (proof.position, proof.deal.entry.file_id);
    let unrecorded_error = BlockError::UnrecordedFile { file_id, volume_id };
    let range = (parent.list_ticket_ranges(&header.producer_id).into_iter().chain(parent.find_founding_range()))
        .find(|range| range.kind == ticket.kind && range.volume_id == volume_id && range.positions.contains(&position));
    let Some(range) = range else {
        let is_recorded = parent.get_volume(volume_id).is_some_and(|volume| position < volume.prefix.chunk_count);
        return Err(if is_recorded { BlockError::UnlistedChunk { volume_id, position } } else { unrecorded_error });
    };
    ensure!(proof.deal.verify(&range.prefix), unrecorded_error);

    let (salt, challenge) = (proof.chunk.salt, header.compute_challenge());
    ensure!(salt == challenge, BlockError::WrongTip { salt, challenge });

    if parent.is_withheld(&proof.deal.entry) {
        let is_valid = parent.rules().has_blank_tickets && proof.is_blank(parent, &header.producer_id);
        ensure!(is_valid, BlockError::UnlistedChunk { volume_id, position });
        return Ok(());
    }
    let verify_sealing = |id| proof.verify_sealing(parent.network_id(), &id, parent.parameters().seal_rounds());
    verify_sealing(header.producer_id).map_err(|cause| {
        let mut holder_ids = parent.get_volume(volume_id).into_iter().flat_map(|volume| volume.holder_ids());
        let sealer_id = holder_ids.find(|&holder_id| verify_sealing(holder_id).is_ok());
        sealer_id.map_or(BlockError::NotSealed(cause), |operator_id| BlockError::ForeignCopy { operator_id })
    })
}

/// Checks that a block won on an upload chunk records its producer's seal of that chunk, given the block's outcomes.
pub fn verify_ticket_record(block: &Block, outcomes: &[Outcome]) -> Result<(), BlockError> {
    let ticket = &block.ticket;
    let covers_ticket = |outcome: &Outcome| {
        matches!(outcome, Outcome::SealRecorded { volume_id, operator_id, version }
            if *volume_id == ticket.volume_id
                && *operator_id == block.header().producer_id
                && ticket.proof.verify_replica_path(&version.replica_root, version.sealed_chunk_count).is_ok())
    };
    let is_recorded = ticket.kind == TicketKind::Refresh || outcomes.iter().any(covers_ticket);
    is_recorded.then_some(()).ok_or(BlockError::TicketNotRecorded { volume_id: ticket.volume_id })
}
