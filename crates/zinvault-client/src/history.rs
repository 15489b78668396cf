//! A saved file's history: its deal and seals from its receipt, and the audits and repairs of its volumes since then.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use futures::future::join_all;
use serde::Serialize;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::history::{EventCount, HistoryGap, HistoryProof, OutcomePosition};
use zinvault_ledger::ids::{AccountId, Credits, FileId, Height, OperatorId, REPLICA_COUNT, VolumeId};
use zinvault_ledger::light::verify_ancestor;
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::saved::RecordedSeal;
use zinvault_ledger::volume::Volume;

use crate::receipt::{Receipt, ReceiptSearch, build_pending_error};
use crate::time::format_timestamp;
use crate::transport::{CallError, Node};
use crate::wire::{HISTORY_PAGE_LENGTH, HistoryRequest};
use crate::{Client, ClientError, OrderDocument};

/// The attempts to fill a gap that may be due only to keepers that have not indexed the latest blocks.
const MAX_RECENT_GAP_RETRY_COUNT: usize = 3;
/// The operators that one step of the search for an expired volume's keepers asks.
const MAX_CONCURRENT_SOURCES: usize = 64;
/// That search starts no further step after this time.
const MAX_KEEPER_SEARCH_TIME_UNITS: u32 = 4;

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
    /// The volume of the earliest deal whose volume still exists.
    pub volume_id: VolumeId,
    /// The earliest deal.
    pub deal: HistoryDeal,
    /// All deals, earliest first.
    pub deals: Vec<HistoryDeal>,
    /// The seal records in the receipt of `deal`.
    pub seals: [RecordedSeal; REPLICA_COUNT],
    /// The events of the volumes of `deal` and of its account's renewals, oldest first.
    pub events: Vec<HistoryEvent>,
    /// The blocks in which the ledger has counted more events than any node supplied. Oldest first. The first gap may
    /// start below the deal, and then its count includes events that precede the file.
    pub gaps: Vec<HistoryGap>,
    /// Events below this height may be missing without a gap. `None` if the ledger does not count them.
    pub counted_from_height: Option<Height>,
    /// Describes the deals and terms that may be missing, and that the ledger cannot count as `gaps`.
    pub omissions: Vec<String>,
    /// Whether `deals` has every deal, and `events` is proven to have every event since the first.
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
    fn find_gaps(&self, count: &EventCount, deal_height: Height) -> Vec<HistoryGap> {
        let mut gaps = count.find_gaps(self.proofs.values().map(|(proof, _)| proof));
        gaps.retain(|gap| gap.last_height > deal_height);
        gaps
    }

    fn list_events(&self, deal_height: Height) -> impl Iterator<Item = HistoryEvent> {
        (self.proofs.values())
            .filter(move |(it, _)| {
                it.position.height > deal_height
                    && !matches!(it.outcome, Outcome::HistoryCounted { .. } | Outcome::HistoryClosed { .. })
            })
            .map(|(proof, timestamp_ms)| HistoryEvent {
                height: proof.position.height,
                recorded_at: format_timestamp(*timestamp_ms),
                outcome: proof.outcome.clone(),
            })
    }

    fn find_final_count(&self) -> Option<EventCount> {
        self.proofs.values().rev().find_map(|(proof, _)| proof.get_final_count())
    }

    fn is_complete(&self, count: &EventCount, deal_height: Height) -> bool {
        count.first_height.is_some_and(|height| height <= deal_height + 1)
            && self.find_gaps(count, deal_height).is_empty()
    }
}

/// Describes an account's missing deals, given the `sequences` of those whose events are counted.
fn describe_missing_terms(sequences: BTreeSet<u32>) -> Option<String> {
    let deal_count = sequences.last().map_or(0, |&sequence| u64::from(sequence) + 1);
    let missing_count = deal_count - sequences.len() as u64;
    (missing_count > 0).then(|| {
        format!("the events of {missing_count} of the account's {deal_count} deals may be missing: their volumes have expired or cannot be reached")
    })
}

/// Returns whether the network was older than one term when a deal with `term_ms` was recorded.
///
/// Of the values that `retention_ms` has had, a client knows only `genesis_term_ms` and the length of `term_ms`.
fn may_follow_expired_deal(term_ms: Range<u64>, genesis_time_ms: u64, genesis_term_ms: u64) -> bool {
    term_ms.start.saturating_sub(genesis_time_ms) >= term_ms.end.saturating_sub(term_ms.start).min(genesis_term_ms)
}

impl Client {
    /// Fetches the history of the deal of [`Client::get_receipt`], and of its renewals.
    pub async fn get_file_history(
        &self,
        file_id: FileId,
        account_id: Option<AccountId>,
    ) -> Result<FileHistory, ClientError> {
        let ReceiptSearch { mut receipts, error, mut omissions } =
            self.search_receipts(file_id, account_id, usize::MAX).await?;
        Box::pin(self.add_expired_renewals(&mut receipts)).await;
        let first_receipt = receipts.first().ok_or_else(|| error.unwrap_or_else(|| build_pending_error(file_id)))?;
        let own_receipts =
            Vec::from_iter(receipts.iter().filter(|it| it.entry().account_id == first_receipt.entry().account_id));
        let (mut volumes, mut first_volume_id) = (BTreeMap::new(), None);
        for receipt in &own_receipts {
            if let Some(volume) = self.state.volumes.run_query(receipt.saved().volume_id).await? {
                first_volume_id.get_or_insert(volume.id);
                volumes.insert(volume.id, volume);
            }
        }
        let volume_id = first_volume_id.ok_or(ClientError::NotFound { file_id })?;
        let (mut logs, mut counted_ids) = (BTreeMap::new(), BTreeSet::new());
        for receipt in &own_receipts {
            let Entry::Vacant(slot) = logs.entry(receipt.saved().volume_id) else { continue };
            let (deal_height, volume) = (receipt.entry().height, volumes.get(slot.key()));
            let merged = match volume {
                Some(volume) => self.collect_events(volume, deal_height).await?,
                None => self.collect_expired_events(receipt).await,
            };
            let count = volume.map(|volume| volume.history).or_else(|| merged.find_final_count());
            counted_ids.extend(count.map(|_| *slot.key()));
            slot.insert((merged, count, deal_height));
        }
        let kept_receipts = own_receipts.iter().filter(|receipt| counted_ids.contains(&receipt.saved().volume_id));
        omissions.extend(describe_missing_terms(kept_receipts.map(|receipt| receipt.entry().sequence).collect()));
        omissions.extend(Box::pin(self.describe_lapsed_deals(first_receipt.entry())).await);

        let account_ids = receipts.iter().map(|receipt| receipt.entry().account_id).collect();
        let mut history = FileHistory {
            orders: self.list_orders(file_id, account_ids).await?,
            file_id,
            volume_id,
            deal: first_receipt.into(),
            deals: receipts.iter().map(HistoryDeal::from).collect(),
            seals: first_receipt.saved().seals,
            events: Vec::new(),
            gaps: Vec::new(),
            counted_from_height: volumes[&volume_id].history.first_height,
            is_complete: omissions.is_empty(),
            omissions,
            source_count: 0,
        };
        let mut source_urls = BTreeSet::new();
        for (merged, count, deal_height) in logs.into_values() {
            history.events.extend(merged.list_events(deal_height));
            history.gaps.extend(count.iter().flat_map(|count| merged.find_gaps(count, deal_height)));
            history.is_complete &= count.is_some_and(|count| merged.is_complete(&count, deal_height));
            source_urls.extend(merged.source_urls);
        }
        history.events.sort_by_key(|event| event.height);
        history.gaps.sort_by_key(|gap| gap.first_height);
        Ok(FileHistory { source_count: source_urls.len(), ..history })
    }

    /// Describes the deals that may precede `first_deal`. Sequences start at zero again once all deals have expired.
    async fn describe_lapsed_deals(&self, first_deal: &DealEntry) -> Option<String> {
        if first_deal.sequence > 0 {
            return None;
        }
        if let Some(history) = self.find_deal_history(&first_deal.account_id) {
            let deals = history.fetch_past_deals(&first_deal.account_id, &first_deal.file_id).await;
            let deal_count = deals.expiry_times_ms.iter().filter(|&&it| it <= first_deal.recorded_at_ms).count();
            if deal_count > 0 {
                return Some(format!(
                    "the events of {deal_count} earlier deals are missing: they expired before the file was stored again"
                ));
            }
        }
        let (genesis_time_ms, genesis_term_ms) =
            (self.network().get_genesis_time_ms(), self.network().parameters().retention_ms);
        may_follow_expired_deal(first_deal.recorded_at_ms..first_deal.expires_at_ms, genesis_time_ms, genesis_term_ms)
            .then(|| {
                "deals that expired before the first listed one would be missing: the ledger keeps nothing of them"
                    .into()
            })
    }

    /// Fetches the events of `volume` from all holders, standbys and configured nodes, and unless that proves complete
    /// above `deal_height`, from the holders of its parity shards.
    async fn collect_events(&self, volume: &Volume, deal_height: Height) -> Result<MergedEvents, ClientError> {
        let volume_id = volume.id;
        let holder_ids = BTreeSet::from_iter(volume.list_source_ids());
        let mut nodes = self.list_history_sources(&holder_ids).await;

        let mut merged = MergedEvents::default();
        self.merge_events(&nodes, volume_id, &mut merged).await;
        if !merged.is_complete(&volume.history, deal_height) {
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
            if !merged.find_gaps(&volume.history, recent_height).is_empty() {
                tokio::time::sleep(self.network().time_unit() / 10).await;
                self.merge_events(&nodes, volume_id, &mut merged).await;
            }
        }
        if merged.source_urls.is_empty() {
            let message =
                format!("no node supplied the history of volume {volume_id} ({})", merged.failures.join("; "));
            return Err(ClientError::Unavailable(message));
        }
        Ok(merged)
    }

    /// Fetches the events of the removed volume of `receipt` from its sealers and the configured nodes. Unless they
    /// prove complete, it asks all operators, since the state no longer names those that replaced the sealers.
    async fn collect_expired_events(&self, receipt: &Receipt) -> MergedEvents {
        let (volume_id, mut merged) = (receipt.saved().volume_id, MergedEvents::default());
        let mut nodes = self.list_history_sources(&receipt.saved().seals.map(|seal| seal.operator_id).into()).await;
        let mut other_nodes = self.light_client.directory.list_operators();
        other_nodes.retain(|other| !other.is_backing_off() && nodes.iter().all(|node| node.url != other.url));
        let deadline = tokio::time::Instant::now() + MAX_KEEPER_SEARCH_TIME_UNITS * self.network().time_unit();
        loop {
            self.merge_events(&nodes, volume_id, &mut merged).await;
            let is_complete =
                merged.find_final_count().is_some_and(|it| merged.is_complete(&it, receipt.entry().height));
            if is_complete || other_nodes.is_empty() || tokio::time::Instant::now() > deadline {
                return merged;
            }
            nodes = other_nodes.split_off(other_nodes.len().saturating_sub(MAX_CONCURRENT_SOURCES));
        }
    }

    /// Lists the nodes of `holder_ids` and the configured nodes.
    async fn list_history_sources(&self, holder_ids: &BTreeSet<OperatorId>) -> Vec<std::sync::Arc<Node>> {
        let mut nodes = self.light_client.resolve_operators(holder_ids).await;
        nodes.extend(self.light_client.directory.list_nodes().into_iter().filter(|node| node.operator_id.is_none()));
        nodes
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
    async fn limit_unhedged_call<T>(&self, call: impl Future<Output = Result<T, CallError>>) -> Result<T, CallError> {
        let response = tokio::time::timeout(3 * self.network().time_unit(), call);
        response.await.map_err(|_| CallError::Timeout)?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn history_names_each_term_whose_volume_is_gone() {
        assert_eq!(describe_missing_terms([0, 1].into()), None);
        assert!(describe_missing_terms([1, 3].into()).unwrap().contains("2 of the account's 4 deals"));
    }

    #[test]
    fn expired_deal_is_ruled_out_only_in_the_first_term_of_the_network() {
        for (term_ms, expected) in
            [(1_099..1_199, false), (1_100..1_200, true), (1_100..9_000, true), (1_050..1_060, true)]
        {
            assert_eq!(may_follow_expired_deal(term_ms.clone(), 1_000, 100), expected, "{term_ms:?}");
        }
    }
}
