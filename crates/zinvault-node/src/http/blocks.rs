//! `GET /v1/blocks/{height}`: one block of the node's best chain, as JSON.
//!
//! `records` lists what took effect. A deal or seal record that the block skipped does not appear.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use zinvault_consensus::ChainView;
use zinvault_ledger::batch::Batch;
use zinvault_ledger::block::{Block, TicketKind};
use zinvault_ledger::chunk_proof::ReplicaVersion;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::header::Header;
use zinvault_ledger::ids::{AccountId, FileId, Height, OperatorId, VolumeId};
use zinvault_ledger::outcome::{AppendedDeals, Outcome};
use zinvault_ledger::records::AccountAction;
use zinvault_ledger::version::ProtocolVersion;
use zinvault_seal::Hash;
use zinvault_wire::{ErrorCode, WireError};

use crate::{NodeContext, report_store_error, run_blocking};

/// Block 0 has no parent, producer, protocol version or ticket.
#[derive(Default, Serialize)]
struct BlockDocument<'a> {
    height: Height,
    hash: Hash,
    parent_hash: Option<Hash>,
    timestamp_ms: u64,
    producer_id: Option<OperatorId>,
    protocol_version: Option<ProtocolVersion>,
    depth: u64,
    finalized: bool,
    /// The node has only the header, so `ticket` is null and `records` is empty.
    pruned: bool,
    ticket: Option<TicketDocument>,
    batch_count: usize,
    records: Vec<RecordDocument<'a>>,
}

#[derive(Serialize)]
struct TicketDocument {
    kind: TicketKind,
    file_id: FileId,
    volume_id: VolumeId,
}

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum RecordDocument<'a> {
    Deal {
        volume_id: VolumeId,
        #[serde(flatten)]
        entry: &'a DealEntry,
    },
    CatalogEntry {
        volume_id: VolumeId,
        account_id: AccountId,
        /// The hash of the entry, by which a ticket names it.
        file_id: FileId,
        size: u64,
        price: u64,
    },
    Seal {
        volume_id: VolumeId,
        operator_id: OperatorId,
        #[serde(flatten)]
        version: ReplicaVersion,
    },
    /// A holder's root of the chunks that it has sealed before their block.
    #[serde(rename = "seal")]
    Preseal {
        volume_id: VolumeId,
        operator_id: OperatorId,
        replica_root: Hash,
        first_chunk: u64,
        sealed_chunk_count: u64,
        is_preseal: bool,
    },
    #[serde(untagged)]
    Outcome(&'a Outcome),
    /// An account's record that has no outcome.
    #[serde(untagged)]
    Account { r#type: &'static str, account_id: AccountId, operator_id: Option<OperatorId> },
}

fn describe_leaf(volume_id: VolumeId, entry: &DealEntry) -> RecordDocument<'_> {
    let DealEntry { account_id, file_id, size, price, .. } = *entry;
    match entry.is_catalog_entry() {
        true => RecordDocument::CatalogEntry { volume_id, account_id, file_id, size, price },
        false => RecordDocument::Deal { volume_id, entry },
    }
}

pub(super) async fn get_block(
    State(context): State<Arc<NodeContext>>,
    Path(height): Path<String>,
) -> Result<Response, WireError> {
    let view = context.require_synced()?;
    let to_error =
        |_| WireError::new(ErrorCode::BadRequest, format!("height is `{height}`, expected an unsigned integer"));
    let height = height.parse().map_err(to_error)?;
    crate::chain::load_headers(&context, [height].into()).await;
    run_blocking(move || render_block(&context, &view, height)).await
}

fn render_block(context: &NodeContext, view: &ChainView, height: Height) -> Result<Response, WireError> {
    let tip_height = view.tip.block.height;
    let Some(depth) = tip_height.checked_sub(height) else {
        return Err(WireError::new(ErrorCode::NotFound, format!("height {height} is above the tip at {tip_height}")));
    };
    let finalized = height <= view.finalized.block.height;
    let respond =
        |document: BlockDocument| Ok(Json(BlockDocument { height, depth, finalized, ..document }).into_response());
    if height == 0 {
        let (deals, timestamp_ms) = (context.genesis.list_founding_deals(), context.genesis.timestamp_ms);
        let records = list_deals(&deals).collect();
        respond(BlockDocument { hash: context.network_id, timestamp_ms, records, ..BlockDocument::default() })
    } else if let Some(recent) = view.find_recent_block(height) {
        let batches = recent.batches.iter().map(|batch| batch.batch());
        respond(describe_block(&recent.block, batches, &recent.applied.outcomes, &recent.applied.appended))
    } else if let Some(record) = context.chain_store.read_block(height).map_err(report_store_error)? {
        let batches = record.stored.batches.iter().map(Arc::as_ref);
        respond(describe_block(&record.stored.block, batches, &record.outcomes, &record.appended))
    } else if let Some(signed) = context.chain_store.read_header(height).map_err(report_store_error)? {
        respond(BlockDocument { pruned: true, ..describe_header(&signed.header) })
    } else {
        Err(WireError::new(ErrorCode::Syncing, format!("the node is still fetching the header at height {height}")))
    }
}

fn describe_block<'a>(
    block: &Block,
    batches: impl Iterator<Item = &'a Batch>,
    outcomes: &'a [Outcome],
    appended: &'a [AppendedDeals],
) -> BlockDocument<'a> {
    let outcome_records = outcomes.iter().filter_map(|outcome| match *outcome {
        Outcome::DealsAppended { .. } => None,
        Outcome::SealRecorded { volume_id, operator_id, version } => {
            Some(RecordDocument::Seal { volume_id, operator_id, version })
        }
        Outcome::PresealRecorded { volume_id, operator_id, replica_root, first_chunk, sealed_chunk_count } => {
            let is_preseal = true;
            Some(RecordDocument::Preseal {
                volume_id,
                operator_id,
                replica_root,
                first_chunk,
                sealed_chunk_count,
                is_preseal,
            })
        }
        _ => Some(RecordDocument::Outcome(outcome)),
    });
    let ticket = &block.ticket;
    let file_id = ticket.proof.deal.entry.file_id;
    BlockDocument {
        ticket: Some(TicketDocument { kind: ticket.kind, file_id, volume_id: ticket.volume_id }),
        batch_count: block.batch_hashes.len(),
        records: list_deals(appended)
            .chain(batches.filter_map(describe_account_record))
            .chain(outcome_records)
            .collect(),
        ..describe_header(block.header())
    }
}

fn describe_header(header: &Header) -> BlockDocument<'static> {
    BlockDocument {
        hash: header.compute_hash(),
        parent_hash: Some(header.parent_hash),
        timestamp_ms: header.timestamp_ms,
        producer_id: Some(header.producer_id),
        protocol_version: Some(header.protocol_version),
        ..BlockDocument::default()
    }
}

fn list_deals(appended: &[AppendedDeals]) -> impl Iterator<Item = RecordDocument<'_>> {
    appended.iter().flat_map(|deals| deals.entries.iter().map(|entry| describe_leaf(deals.volume_id, entry)))
}

fn describe_account_record(batch: &Batch) -> Option<RecordDocument<'_>> {
    let Batch::Account(signed) = batch else { return None };
    let (r#type, operator_id) = match signed.body.action {
        AccountAction::RotateKey { .. } => ("key_rotation", None),
        AccountAction::SetManifest { .. }
        | AccountAction::CommitCatalog { .. }
        | AccountAction::CommitWholeLog { .. } => ("manifest", None),
        AccountAction::UpdateOperator { operator_id, .. }
        | AccountAction::UpdateDeclaredOperator { operator_id, .. } => ("operator_update", Some(operator_id)),
        AccountAction::RotateOperatorKeys { operator_id, .. } => ("key_rotation", Some(operator_id)),
        AccountAction::ApproveChanges { operator_id, .. } => ("approval", Some(operator_id)),
        AccountAction::WithdrawApproval { operator_id, .. } => ("approval_withdrawal", Some(operator_id)),
        AccountAction::ExitOperator { operator_id } => ("operator_exit", Some(operator_id)),
        AccountAction::StartMaintenance { operator_id, .. } => ("maintenance_start", Some(operator_id)),
        AccountAction::EndMaintenance { operator_id } => ("maintenance_end", Some(operator_id)),
        AccountAction::Withdraw { .. }
        | AccountAction::DemandAudit(_)
        | AccountAction::RegisterOperator { .. }
        | AccountAction::RegisterDeclaredOperator { .. }
        | AccountAction::ConsumeNonce => {
            return None;
        }
    };
    Some(RecordDocument::Account { r#type, account_id: signed.body.account_id, operator_id })
}
