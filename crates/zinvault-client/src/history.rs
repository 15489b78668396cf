//! A saved file's history: its deal and seals from its receipt, and the audits and repairs of its volume since then.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use serde::Serialize;
use zinvault_ledger::history::{HistoryGap, HistoryProof, OutcomePosition};
use zinvault_ledger::ids::{AccountId, Credits, FileId, Height, REPLICA_COUNT, VolumeId};
use zinvault_ledger::light::verify_ancestor;
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::saved::RecordedSeal;
use zinvault_ledger::volume::Volume;

use crate::receipt::Receipt;
use crate::time::format_timestamp;
use crate::transport::{CallError, Node};
use crate::wire::{HISTORY_PAGE_LENGTH, HistoryRequest};
use crate::{Client, ClientError, OrderDocument};

/// The attempts to fill a gap that may be due only to keepers that have not indexed the latest blocks.
const MAX_RECENT_GAP_RETRY_COUNT: usize = 3;

/// A deal of a [`FileHistory`]. Times are RFC 3339.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct HistoryDeal {
    pub account_id: AccountId,
    pub size: u64,
    pub price: Credits,
    pub height: Height,
    pub recorded_at: String,
    pub expires_at: String,
    pub volume_id: VolumeId,
}

impl From<&Receipt> for HistoryDeal {
    fn from(receipt: &Receipt) -> Self {
        let entry = receipt.entry();
        Self {
            account_id: entry.account_id,
            size: entry.size,
            price: entry.price,
            height: entry.height,
            recorded_at: format_timestamp(entry.recorded_at_ms),
            expires_at: format_timestamp(entry.expires_at_ms),
            volume_id: receipt.saved().volume_id,
        }
    }
}

/// An audit or repair outcome in a final block.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct HistoryEvent {
    pub height: Height,
    /// The block's time, in RFC 3339.
    pub recorded_at: String,
    #[serde(flatten)]
    pub outcome: Outcome,
}

/// All that the ledger has recorded for one file. Every part is proven against a final header.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct FileHistory {
    pub file_id: FileId,
    /// The volume of `events`: that of the earliest deal whose volume still exists.
    pub volume_id: VolumeId,
    /// The earliest deal.
    pub deal: HistoryDeal,
    /// All deals, earliest first.
    pub deals: Vec<HistoryDeal>,
    /// The seal records in the receipt of `deal`.
    pub seals: [RecordedSeal; REPLICA_COUNT],
    /// Oldest first.
    pub events: Vec<HistoryEvent>,
    /// The blocks in which the ledger has counted more events than any node supplied. Oldest first. The first gap may
    /// start below the deal, and then its count includes events that precede the file.
    pub gaps: Vec<HistoryGap>,
    /// Events below this height may be missing without a gap. `None` before protocol version 3, which counts none.
    pub counted_from_height: Option<Height>,
    /// Whether `events` is proven to have every event since the deal.
    pub is_complete: bool,
    /// The orders that withhold or reinstate any of `deals`, oldest first.
    pub orders: Vec<OrderDocument>,
    /// The number of nodes whose events were merged.
    pub source_count: usize,
}

/// The verified responses of the nodes asked so far.
#[derive(Default)]
struct MergedEvents {
    /// Each with its block's timestamp.
    proofs: BTreeMap<OutcomePosition, (HistoryProof, u64)>,
    source_urls: BTreeSet<String>,
    failures: Vec<String>,
}

impl MergedEvents {
    /// Finds the gaps that may have events above `deal_height`.
    fn find_gaps(&self, volume: &Volume, deal_height: Height) -> Vec<HistoryGap> {
        let mut gaps = volume.history.find_gaps(self.proofs.values().map(|(proof, _)| proof));
        gaps.retain(|gap| gap.last_height > deal_height);
        gaps
    }

    fn is_complete(&self, volume: &Volume, deal_height: Height) -> bool {
        volume.history.first_height.is_some_and(|height| height <= deal_height + 1)
            && self.find_gaps(volume, deal_height).is_empty()
    }
}

impl Client {
    /// Fetches the history of the deal of [`Client::get_receipt`] from all holders, standbys and configured nodes,
    /// and unless that proves complete, from the holders of its parity shards.
    pub async fn get_file_history(
        &self,
        file_id: FileId,
        account_id: Option<AccountId>,
    ) -> Result<FileHistory, ClientError> {
        let (receipts, mut stored_deal) = (self.list_receipts(file_id, account_id).await?, None);
        for receipt in &receipts {
            if let Some(volume) = self.state.volumes.run_query(receipt.saved().volume_id).await? {
                stored_deal = Some((receipt.entry(), receipt.saved().volume_id, volume));
                break;
            }
        }
        let (entry, volume_id, volume) = stored_deal.ok_or(ClientError::NotFound { file_id })?;
        let holder_ids = BTreeSet::from_iter(volume.list_source_ids());
        let mut nodes = self.light_client.resolve_operators(&holder_ids).await;
        nodes.extend(self.light_client.directory.list_nodes().into_iter().filter(|node| node.operator_id.is_none()));

        let account_ids = receipts.iter().map(|receipt| receipt.entry().account_id).collect();
        let orders = self.list_orders(file_id, account_ids).await?;
        let mut merged = MergedEvents::default();
        self.merge_events(&nodes, volume_id, &mut merged).await;
        if !merged.is_complete(&volume, entry.height) {
            let shards = join_all(volume.list_shard_ids().map(|id| self.state.volumes.run_query(id))).await;
            let mut keeper_ids = BTreeSet::new();
            for shard in shards.into_iter().flatten().flatten() {
                keeper_ids.extend(shard.list_source_ids());
            }
            let keepers = self.light_client.resolve_operators(&(&keeper_ids - &holder_ids)).await;
            self.merge_events(&keepers, volume_id, &mut merged).await;
            nodes.extend(keepers);
        }
        nodes.retain(|node| merged.source_urls.contains(&node.url.to_string()));
        let recent_height =
            self.light_client.get_finalized_height().saturating_sub(self.network().parameters().confirmation_depth);
        for _ in 0..MAX_RECENT_GAP_RETRY_COUNT {
            if !merged.find_gaps(&volume, recent_height).is_empty() {
                tokio::time::sleep(self.network().time_unit() / 10).await;
                self.merge_events(&nodes, volume_id, &mut merged).await;
            }
        }
        if merged.source_urls.is_empty() {
            let message =
                format!("no node supplied the history of volume {volume_id} ({})", merged.failures.join("; "));
            return Err(ClientError::Unavailable(message));
        }
        let events = (merged.proofs.values())
            .filter(|(it, _)| {
                it.position.height > entry.height && !matches!(it.outcome, Outcome::HistoryCounted { .. })
            })
            .map(|(proof, timestamp_ms)| HistoryEvent {
                height: proof.position.height,
                recorded_at: format_timestamp(*timestamp_ms),
                outcome: proof.outcome.clone(),
            });
        Ok(FileHistory {
            orders,
            file_id,
            volume_id,
            deal: (&receipts[0]).into(),
            deals: receipts.iter().map(HistoryDeal::from).collect(),
            seals: receipts[0].saved().seals,
            events: events.collect(),
            gaps: merged.find_gaps(&volume, entry.height),
            counted_from_height: volume.history.first_height,
            is_complete: merged.is_complete(&volume, entry.height),
            source_count: merged.source_urls.len(),
        })
    }

    async fn merge_events(&self, nodes: &[std::sync::Arc<Node>], volume_id: VolumeId, merged: &mut MergedEvents) {
        let results = join_all(nodes.iter().map(|node| self.fetch_events(node, volume_id))).await;
        for (node, result) in nodes.iter().zip(results) {
            match result {
                Ok(proofs) => {
                    merged.proofs.extend(proofs);
                    merged.source_urls.insert(node.url.to_string());
                }
                Err(error) => merged.failures.push(format!("{}: {error}", node.url)),
            }
        }
    }

    /// Fetches and verifies every page of one node. Positions must rise, so a node cannot repeat pages indefinitely.
    async fn fetch_events(
        &self,
        node: &Node,
        volume_id: VolumeId,
    ) -> Result<BTreeMap<OutcomePosition, (HistoryProof, u64)>, CallError> {
        let (mut request, mut events) =
            (HistoryRequest { volume_id, after: OutcomePosition::default() }, BTreeMap::new());
        loop {
            let page = self.limit_unhedged_call(node.send_request(&request)).await?;
            self.light_client.verify_anchor(node, &page.anchor).await?;
            let is_last_page = page.events.len() < HISTORY_PAGE_LENGTH;
            for (proof, block) in page.events {
                verify_ancestor(&page.anchor.header, &block.header, &block.history_path)
                    .map_err(CallError::from_invalid)?;
                if proof.position <= request.after || !proof.verify(request.volume_id, &block.header) {
                    return Err(CallError::Invalid(format!(
                        "the event at {:?} is unproven or out of order",
                        proof.position
                    )));
                }
                request.after = proof.position;
                events.insert(proof.position, (proof, block.header.timestamp_ms));
            }
            if is_last_page {
                return Ok(events);
            }
        }
    }

    /// Awaits a call that no other node can answer instead. A frozen node delays the caller for a few blocks.
    pub(crate) async fn limit_unhedged_call<T>(
        &self,
        call: impl Future<Output = Result<T, CallError>>,
    ) -> Result<T, CallError> {
        let response = tokio::time::timeout(3 * self.network().time_unit(), call);
        response.await.map_err(|_| CallError::Timeout)?
    }
}
