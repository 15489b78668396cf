//! A saved file's history: its deal and seals from its receipt, and the audits and repairs of its volume since then.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use serde::Serialize;
use zinvault_ledger::history::OutcomePosition;
use zinvault_ledger::ids::{AccountId, Credits, FileId, Height, REPLICA_COUNT, VolumeId};
use zinvault_ledger::light::verify_ancestor;
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::saved::RecordedSeal;

use crate::receipt::Receipt;
use crate::time::format_timestamp;
use crate::transport::{CallError, Node};
use crate::wire::{HISTORY_PAGE_LENGTH, HistoryRequest, Request};
use crate::{Client, ClientError};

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
    /// The number of nodes whose events were merged. An event is missing only if all of them left it out.
    pub source_count: usize,
}

impl Client {
    /// Fetches the history of the deal of [`Client::get_receipt`] from all holders, standbys and configured nodes.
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

        let request = HistoryRequest { volume_id, after: OutcomePosition { height: entry.height, index: u32::MAX } };
        let (mut events, mut source_count, mut failures) = (BTreeMap::new(), 0, Vec::new());
        for (node, result) in
            nodes.iter().zip(join_all(nodes.iter().map(|node| self.fetch_events(node, request))).await)
        {
            match result {
                Ok(node_events) => {
                    events.extend(node_events);
                    source_count += 1;
                }
                Err(error) => failures.push(format!("{}: {error}", node.url)),
            }
        }
        if source_count == 0 {
            let message = format!("no holder supplied the history of volume {volume_id} ({})", failures.join("; "));
            return Err(ClientError::Unavailable(message));
        }
        let (deal, deals) = ((&receipts[0]).into(), receipts.iter().map(HistoryDeal::from).collect());
        let (seals, events) = (receipts[0].saved().seals, events.into_values().collect());
        Ok(FileHistory { file_id, volume_id, deal, deals, seals, events, source_count })
    }

    /// Fetches and verifies every page of one node. Positions must rise, so a node cannot repeat pages for ever.
    async fn fetch_events(
        &self,
        node: &Node,
        mut request: HistoryRequest,
    ) -> Result<BTreeMap<OutcomePosition, HistoryEvent>, CallError> {
        let mut events = BTreeMap::new();
        loop {
            let page = self.send_unhedged_request(node, &request).await?;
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
                let (height, recorded_at) = (block.header.height, format_timestamp(block.header.timestamp_ms));
                events.insert(proof.position, HistoryEvent { height, recorded_at, outcome: proof.outcome });
            }
            if is_last_page {
                return Ok(events);
            }
        }
    }

    /// Sends a request that no other node can answer instead. A frozen node delays the caller for a few blocks.
    pub(crate) async fn send_unhedged_request<R: Request>(
        &self,
        node: &Node,
        request: &R,
    ) -> Result<R::Response, CallError> {
        let response = tokio::time::timeout(3 * self.network().time_unit(), node.send_request(request));
        response.await.map_err(|_| CallError::Timeout)?
    }
}
