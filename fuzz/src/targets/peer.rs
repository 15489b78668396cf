//! Frames, control messages, and the requests and responses between nodes decode canonically or fail.
//!
//! The types are private, so their source files are compiled here. Those must import neither libp2p nor their crate.

#![allow(dead_code, reason = "the included modules define limits that only their crates use")]

use bytes::Bytes;
use futures::executor::block_on;
use zinvault_holder::attestation::{AppendProof, PresealPath};
use zinvault_ledger::batch::Batch;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::history::OutcomePosition;
use zinvault_ledger::records::Acknowledgement;
use zinvault_seal::Hash;

use self::control::{ControlMessage, DataOffer, Heartbeat};
use self::index::{HistorySyncRequest, PeerRequest, ShardRequest};
use self::transfer::{FileRef, Query, Refusal};
use super::verify::{build_receipt_proofs, prove_outcomes};
use super::{Case, build_borsh_case};
use crate::fixture::{CONTENT, FIXTURE};

#[path = "../../../crates/zinvault-node/src/audit/messages.rs"]
mod attestation;
#[path = "../../../crates/zinvault-node/src/chain/messages.rs"]
mod backfill;
#[path = "../../../crates/zinvault-net/src/link/control_message.rs"]
mod control;
#[path = "../../../crates/zinvault-net/src/link/frame.rs"]
mod frame;
#[path = "../../../crates/zinvault-node/src/query/messages.rs"]
mod index;
#[path = "../../../crates/zinvault-node/src/ingest/messages.rs"]
mod ingest;
#[path = "../../../crates/zinvault-node/src/transfer/messages.rs"]
mod transfer;

const HASH: Hash = Hash([7; 32]);

/// The `decode` target covers the audit request and the list of index entries.
pub fn list_cases() -> Vec<Case> {
    [list_link_cases(), list_ingest_cases(), list_backfill_cases(), list_transfer_cases(), list_index_cases()]
        .into_iter()
        .flatten()
        .collect()
}

fn list_link_cases() -> Vec<Case> {
    let address = "node.invalid:9000".to_owned();
    let stream = encode_frames(vec![(0, Bytes::from_static(b"body")), (1, Bytes::new())]);
    vec![
        // `read_frame` allocates the declared length before it reads the body.
        Case { extra_allocation_bytes: frame::MAX_BODY_LENGTH, ..Case::new([stream], check_frames) },
        build_borsh_case([
            ControlMessage::Hello {
                advertise_address: Some(address.clone()),
                peers: vec![(PublicKey(HASH.0), address)],
            },
            ControlMessage::Heartbeat(Heartbeat { is_receiving: true, is_needed: false }),
            ControlMessage::Ping(1),
            ControlMessage::Pong(1),
            ControlMessage::DataOffer(DataOffer { token: 1, permitted_count: 8, needed_count: 1 }),
        ]),
    ]
}

fn encode_frames(frames: Vec<(u64, Bytes)>) -> Vec<u8> {
    let (outbox, receiver) = frame::FrameOutbox::new();
    assert!(frames.into_iter().all(|(tag, body)| outbox.try_push(tag, body)), "the outbox is full");
    drop(outbox);
    let mut stream = Vec::new();
    block_on(frame::write_frames(&mut stream, receiver)).unwrap();
    stream
}

/// The frames before the first error encode to the bytes that they were read from.
fn check_frames(input: &[u8]) -> bool {
    let (mut reader, mut frames, mut decoded_length) = (input, Vec::new(), 0);
    while let Ok(frame) = block_on(frame::read_frame(&mut reader)) {
        frames.push(frame);
        decoded_length = input.len() - reader.len();
    }
    assert!(encode_frames(frames) == input[..decoded_length], "{decoded_length} bytes of frames have two encodings");
    decoded_length == input.len()
}

fn list_ingest_cases() -> Vec<Case> {
    let Some(Batch::Deals(batch)) = FIXTURE.list_batches().find(|batch| matches!(batch, Batch::Deals(_))) else {
        panic!("the fixture has no deal batch");
    };
    let request = ingest::AcknowledgeRequest {
        offer: zinvault_holder::ingest::DealOffer { volume_id: 0, tip_height: 1, deals: batch.deals.clone() }.into(),
        contents: vec![CONTENT.into()],
    };
    vec![
        build_borsh_case([request]),
        build_borsh_case([
            ingest::AcknowledgeResponse::Acknowledged(batch.acknowledgements[0].clone()),
            ingest::AcknowledgeResponse::Acknowledged(Acknowledgement {
                presealed_root: Some(HASH),
                ..batch.acknowledgements[0].clone()
            }),
            ingest::AcknowledgeResponse::Refused { is_busy: true, reason: "busy".into() },
        ]),
        build_borsh_case([attestation::AttestationRequest::ProvePresealed {
            request: zinvault_wire::ChunkProofRequest { volume_id: 0, version: Default::default(), positions: vec![0] },
            roots: vec![HASH],
        }]),
        build_borsh_case([AppendProof {
            replica_root: HASH,
            sealed_chunk_count: 1,
            presealed_leaves: vec![vec![HASH]],
            proofs: Vec::new(),
        }]),
        build_borsh_case([vec![Some(PresealPath { leaf_index: 0, leaf_count: 2, siblings: vec![HASH] }), None]]),
        build_borsh_case::<ingest::RangeRequest>([]),
        build_borsh_case::<ingest::RelayRequest>([]),
        build_borsh_case(
            [
                ingest::PushStep::Begin { volume_id: 0, keyed: batch.deals[0].into() },
                ingest::PushStep::Segment { segment_index: 1, bytes: CONTENT.into() },
                ingest::PushStep::Cancel,
            ]
            .map(|step| ingest::PushRequest {
                deal_id: batch.deals[0].deal.compute_id(),
                source_id: 1,
                step,
            }),
        ),
    ]
}

fn list_backfill_cases() -> Vec<Case> {
    let (tip, first, last) = (FIXTURE.get_tip(), 1, 2);
    vec![
        build_borsh_case([
            backfill::BackfillRequest::Headers { first, last },
            backfill::BackfillRequest::Proofs { first, last },
        ]),
        build_borsh_case([vec![tip.block.block.signed_header.clone()]]),
        build_borsh_case([vec![tip.proof.as_ref().clone()]]),
    ]
}

/// Covers repair and audits.
fn list_transfer_cases() -> Vec<Case> {
    let (deal, saved_proof, _) = build_receipt_proofs();
    let file = FileRef { deal_index: 0, file_id: deal.entry.file_id };
    let queries = [
        Query::DealEntries { prefix: saved_proof.saved.prefix, first_index: 0 },
        Query::SavedProofs { min_chunk_count: 1 },
        Query::Outboard { file, offset: 0 },
        Query::Segments(vec![(file, 0)]),
    ];
    vec![
        build_borsh_case(queries.map(|query| transfer::Request { volume_id: 0, query })),
        build_borsh_case([Ok(vec![deal.entry]), Err(Refusal::NotStored)]),
        build_borsh_case([Ok(vec![saved_proof]), Err(Refusal::Unreadable)]),
        build_borsh_case([Ok(HASH.0.to_vec()), Err(Refusal::NotStored)]),
        build_borsh_case([Ok(vec![(CONTENT.to_vec(), vec![HASH])]), Err(Refusal::TooLarge)]),
        build_borsh_case([Ok(vec![FIXTURE.get_tip().block.block.ticket.proof.clone()]), Err(Refusal::TooLarge)]),
    ]
}

fn list_index_cases() -> Vec<Case> {
    let after = OutcomePosition { height: 1, index: 0 };
    vec![
        build_borsh_case([
            PeerRequest::IndexShard(ShardRequest { volume_ids: [1, 2].into(), shard_index: 0, shard_count: 2 }),
            PeerRequest::SavedProofs { volume_id: 0, first_height: 1 },
            PeerRequest::History(HistorySyncRequest { volume_id: 0, known_digest: HASH, after }),
        ]),
        build_borsh_case([vec![build_receipt_proofs().1]]),
        build_borsh_case([prove_outcomes().take(2).collect::<Vec<_>>()]),
    ]
}
