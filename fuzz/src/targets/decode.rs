//! Wire and file formats decode canonically or fail. The other targets check the same of the types that they decode.

use serde::Serialize;
use serde::de::DeserializeOwned;
use zinvault_client::wire::{self, Request};
use zinvault_consensus::{JournalRecord, SigningMark, UpgradePlan};
use zinvault_ledger::codec;
use zinvault_ledger::crypto::Signature;
use zinvault_ledger::deal::{Deal, SignedDeal};
use zinvault_ledger::genesis::Genesis;
use zinvault_ledger::state::State;
use zinvault_store::chain::BlockRecord;
use zinvault_store::index::IndexEntry;

use super::{Case, build_borsh_case, engine, private_file};
use crate::fixture::{FIXTURE, FixtureBlock};
use crate::private_modules;

pub fn list_cases() -> Vec<Case> {
    let FixtureBlock { block, witness, proof, .. } = FIXTURE.get_tip();
    let (state, anchor) = (block.state(), proof.as_ref().clone());
    let operator = state.list_operators().next().unwrap();
    let state_response = wire::StateResponse {
        anchor: wire::StateAnchor::New(Box::new(anchor.clone())),
        accounts: vec![state.prove_account(&operator.owner_id)],
        volumes: vec![state.prove_volume(0)],
        operators: vec![(operator.id, state.prove_operator(&operator.id))],
    };
    let routes = [
        build_route_cases::<wire::TipRequest>(None),
        build_route_cases::<wire::UploadOffsetRequest>(None),
        build_route_cases::<wire::EventsRequest>(Some(vec![Default::default()])),
        build_route_cases::<wire::NextEventsRequest>(None),
        build_route_cases::<wire::ReceiptsRequest>(Some(Default::default())),
        build_route_cases::<wire::ActivityRequest>(None),
        build_route_cases::<wire::FinalityRequest>(Some(anchor.clone())),
        build_route_cases::<wire::HeaderProofRequest>(Some(wire::HeaderProofResponse {
            anchor: anchor.clone(),
            headers: Vec::new(),
        })),
        build_route_cases::<wire::ChainProofRequest>(None),
        build_route_cases::<wire::LookupRequest>(None),
        build_route_cases::<wire::LookupPageRequest>(None),
        build_route_cases::<wire::DealsRequest>(Some(Default::default())),
        build_route_cases::<wire::SegmentRequest>(None),
        build_route_cases::<wire::ReadRequest>(None),
        build_route_cases::<wire::HistoryRequest>(Some(wire::HistoryResponse { anchor, events: Vec::new() })),
        build_route_cases::<wire::ChunkProofRequest>(Some(vec![block.block.ticket.proof.clone()])),
        build_route_cases::<wire::StateRequest>(Some(state_response)),
        build_route_cases::<wire::SubmitRequest>(None),
        build_route_cases::<wire::CatalogTipRequest>(None),
    ];
    let (account_id, hash) = (operator.owner_id, state.tip_hash());
    let deal = Deal {
        account_id,
        file_id: hash,
        sha256: hash,
        size: 1,
        sequence: 0,
        expiry_tick: 0,
        catalog_entry: None,
        reservation: None,
    };
    let early_upload = [vec![1, 0], codec::encode(&SignedDeal { deal, signature: Signature::ZERO })].concat();
    let upload_group = wire::UploadGroup(vec![(SignedDeal { deal, signature: Signature::ZERO }, vec![0])]);
    let formats = [
        build_borsh_case(engine::list_messages()),
        build_borsh_case(FIXTURE.blocks.iter().map(build_block_record)),
        // A signing mark also decodes from the form of earlier releases, so only its second encoding is canonical.
        Case::new(
            [
                codec::encode(&JournalRecord::Block(block.to_stored(*witness))),
                codec::encode(&JournalRecord::Signer {
                    mark: SigningMark::default(),
                    rounds: Some(Default::default()),
                }),
            ],
            |input| {
                let encode_again =
                    |bytes: &[u8]| Some(codec::encode(&codec::decode::<JournalRecord>(bytes, bytes.len()).ok()?));
                encode_again(input).inspect(|bytes| assert!(encode_again(bytes).as_ref() == Some(bytes))).is_some()
            },
        ),
        build_borsh_case([UpgradePlan { later_blocks: vec![block.to_stored(*witness)], ..UpgradePlan::default() }]),
        build_borsh_case::<Vec<IndexEntry>>([]),
        build_borsh_case([zinvault_holder::ingest::HolderCondition::default()]),
        Case::new([early_upload], check_early_upload),
        Case::new([codec::encode(&upload_group)], |input| wire::UploadGroup::decode(input).is_ok()),
        build_json_case([FIXTURE.trust_founders()]),
        build_json_case([wire::WireError::new(wire::ErrorCode::Busy, "message")]),
        Case::new([FIXTURE.genesis.to_json().into_bytes()], check_genesis),
    ];
    routes
        .into_iter()
        .flatten()
        .chain(formats)
        .chain(private_modules::list_cases())
        .chain(private_file::list_cases())
        .collect()
}

/// The first byte is the offset of the deal in the others.
fn check_early_upload(input: &[u8]) -> bool {
    let Some((offset, body)) = input.split_first() else { return false };
    let header = (wire::DEAL_OFFSET_HEADER.try_into().unwrap(), u16::from(*offset).into());
    wire::split_early_upload(&[header].into_iter().collect(), &mut body.to_vec()).is_ok()
}

fn build_route_cases<R: Request>(response: Option<R::Response>) -> [Case; 2] {
    [build_borsh_case::<R>([]), build_borsh_case(response)]
}

fn build_json_case<T: Serialize + DeserializeOwned>(seeds: impl IntoIterator<Item = T>) -> Case {
    let seeds = seeds.into_iter().map(|seed| serde_json::to_vec(&seed).unwrap());
    Case::new(seeds, |input| serde_json::from_slice::<T>(input).is_ok())
}

fn build_block_record(FixtureBlock { block, witness, proof, .. }: &FixtureBlock) -> BlockRecord {
    BlockRecord {
        stored: block.to_stored(*witness),
        certificate: Some(proof.certificate.clone().into()),
        outcomes: block.applied.outcomes.clone(),
        appended: block.applied.appended.clone(),
    }
}

/// An accepted genesis file survives a round trip, and its state conserves credits.
fn check_genesis(input: &[u8]) -> bool {
    let Ok(genesis) = Genesis::from_json(&String::from_utf8_lossy(input)) else { return false };
    assert_eq!(Genesis::from_json(&genesis.to_json()).as_ref(), Ok(&genesis));
    State::from_genesis(&genesis).inspect(|state| assert_eq!(state.sum_credits(), state.supply())).is_ok()
}
