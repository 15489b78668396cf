//! The state of the network as a whole.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::Serialize;
use zinvault_ledger::ids::{Height, NetworkId, OperatorId};
use zinvault_ledger::light::{TrustedVoters, verify_ancestor};
use zinvault_ledger::signers::{Signer, SignerSet};
use zinvault_ledger::standby::ProtectionCounts;
use zinvault_ledger::state::RepairCapacity;

use crate::chain::ChainStatus;
use crate::transport::{CallError, Node};
use crate::wire::{ActivityRequest, BlockActivity, HeaderProofRequest};
use crate::{Client, ClientError};

/// An operator that takes longer to report its tip counts as unreachable.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(5);

/// How far the chain has come, as far as the client knows.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ChainPosition {
    /// Reported by operators, but at most 4k above `finalized_height`.
    pub tip_height: Height,
    /// Verified. It may be one time unit old.
    pub finalized_height: Height,
}

impl From<&ChainStatus> for ChainPosition {
    fn from(status: &ChainStatus) -> Self {
        Self { tip_height: status.tip_height, finalized_height: status.finalized_height }
    }
}

/// The result of [`Client::get_network_status`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct NetworkStatus {
    pub network_id: NetworkId,
    pub tip_height: Height,
    pub finalized_height: Height,
    pub confirmation_depth: u64,
    pub voter_count: usize,
    /// The voters that answered this client and are not catching up.
    pub synced_voter_count: usize,
    /// Why no new receipts are issued, if that is so.
    pub pause_reason: Option<String>,
    /// What keeps the volumes if their three holders are lost. It is the median of the operators' unproven reports.
    pub volumes_by_protection: Option<ProtectionCounts>,
    /// How fast the network can repair the loss of a tenth. It is the median of the operators' unproven reports.
    pub repair_capacity: Option<RepairCapacity>,
}

impl Client {
    /// Returns the latest known position, without any I/O.
    pub fn get_chain_position(&self) -> ChainPosition {
        ChainPosition::from(&*self.light_client.status.borrow())
    }

    /// Waits until the position differs from `position`.
    pub async fn wait_for_chain_change(&self, position: ChainPosition) {
        self.light_client.wait_for_status(|status| ChainPosition::from(status) != position).await;
    }

    /// Waits until a further final block has been verified.
    pub async fn wait_for_final_block(&self) {
        let height = self.get_chain_position().finalized_height;
        self.light_client.wait_for_status(|status| status.finalized_height > height).await;
    }

    /// Returns whether one of the followed nodes reports a pause, or none answers as a synced node.
    pub async fn has_pause_hint(&self) -> bool {
        let call_node = |node: Arc<Node>| async move { node.fetch_report().await };
        let hedge = self.light_client.hedge_across_followed_nodes(call_node);
        let report = tokio::time::timeout(SURVEY_TIMEOUT, hedge.get_first_response("the network's status")).await;
        !matches!(report, Ok(Ok(report)) if report.synced && report.pause_reason.is_none())
    }

    /// Fails if no node of this network answers at all.
    pub async fn check_reachable(&self) -> Result<(), ClientError> {
        let call_node = |node: Arc<Node>| async move { node.fetch_report().await.map(drop) };
        self.light_client.hedge_across_nodes(call_node).get_first_response("the network's status").await
    }

    /// Fetches one node's unverified figures of the recent final blocks from `first_height` on.
    pub async fn fetch_block_activity(&self, first_height: Height) -> Result<Vec<BlockActivity>, ClientError> {
        let call_node = |node: Arc<Node>| async move { node.send_request(&ActivityRequest { first_height }).await };
        self.light_client.hedge_across_followed_nodes(call_node).get_first_response("block activity").await
    }

    /// Fetches the verified timestamp of the final block at `height`.
    pub async fn fetch_block_time(&self, height: Height) -> Result<u64, ClientError> {
        let call_node = |node: Arc<Node>| async move {
            let response = node.send_request(&HeaderProofRequest { heights: vec![height] }).await?;
            self.light_client.verify_anchor(&node, &response.anchor).await?;
            let proof = response.headers.iter().find(|proof| proof.header.height == height);
            let proof = proof.ok_or_else(|| CallError::Invalid(format!("the header of height {height} is missing")))?;
            verify_ancestor(&response.anchor.header, &proof.header, &proof.history_path)
                .map_err(CallError::from_invalid)?;
            Ok(proof.header.timestamp_ms)
        };
        self.light_client.hedge_across_nodes(call_node).get_first_response("a block header").await
    }

    /// Returns the newest verified checkpoint, after asking several nodes for theirs.
    pub async fn fetch_checkpoint(&self) -> Result<TrustedVoters, ClientError> {
        self.light_client.update_checkpoint().await?;
        Ok(TrustedVoters::clone(&self.light_client.get_checkpoint()))
    }

    /// Finds an operator in `voters`. Its id derives from its first key, so only a rotated key needs a request.
    async fn find_signer<'a>(&self, voters: &'a SignerSet, operator_id: OperatorId) -> Option<&'a Signer> {
        let get_id =
            |voter: &Signer| voter.operator_id.unwrap_or_else(|| OperatorId::from_first_key(&voter.signing_key));
        if let Some(voter) = voters.voters.iter().find(|voter| get_id(voter) == operator_id) {
            return Some(voter);
        }
        let request = Box::pin(self.light_client.fetch_operator(operator_id));
        let operator = tokio::time::timeout(SURVEY_TIMEOUT, request).await.ok()?.ok()??;
        voters.voters.iter().find(|voter| voter.signing_key == operator.keys.signing_key)
    }

    /// Asks every operator for its position, and explains a pause of receipts.
    pub async fn get_network_status(&self) -> Result<NetworkStatus, ClientError> {
        self.check_reachable().await?;
        // Both fail while no block is final or no node is synced, which the survey then reports.
        let _ = tokio::join!(self.fetch_checkpoint(), self.light_client.refresh_directory_briefly());
        let ask_operator = async |node: Arc<Node>| {
            let report = tokio::time::timeout(SURVEY_TIMEOUT, node.fetch_report()).await.ok()?.ok()?;
            Some((node.operator_id?, report))
        };
        let calls: FuturesUnordered<_> =
            self.light_client.directory.list_operators().into_iter().map(ask_operator).collect();
        let reports: Vec<_> = calls.filter_map(std::future::ready).collect().await;

        let (checkpoint, confirmation_depth) =
            (self.light_client.get_checkpoint(), self.network().confirmation_depth());
        let (voters, finalized_height) = (&checkpoint.voters, checkpoint.block.height);
        let max_height = finalized_height + confirmation_depth;
        let tip_height =
            reports.iter().fold(finalized_height, |height, (_, report)| height.max(report.tip_height)).min(max_height);
        let lookups = reports.iter().filter(|(_, report)| report.synced).map(async |(id, report)| {
            Some((self.find_signer(voters, *id).await?.weight, report.pause_reason.as_deref()))
        });
        let synced_voters: Vec<_> = futures::future::join_all(lookups).await.into_iter().flatten().collect();
        let pause_reason = explain_pause(voters, &synced_voters);
        let synced_reports = reports.iter().map(|(_, report)| report).filter(|report| report.synced);
        let mut capacities = Vec::from_iter(synced_reports.clone().filter_map(|report| report.repair_capacity));
        capacities.sort_by_key(|capacity| (capacity.repair_seconds, capacity.get_room_bytes()));
        let mut counts = Vec::from_iter(synced_reports.filter_map(|report| report.volumes_by_protection));
        counts.sort_by_key(|counts| (counts.none, counts.standbys, counts.parity));
        Ok(NetworkStatus {
            volumes_by_protection: counts.get(counts.len() / 2).copied(),
            repair_capacity: capacities.get(capacities.len() / 2).copied(),
            network_id: self.network().id(),
            tip_height,
            finalized_height,
            confirmation_depth,
            voter_count: voters.voters.len(),
            synced_voter_count: synced_voters.len(),
            pause_reason,
        })
    }
}

/// Explains why no receipts are issued, from the weight and the own pause reason of each synced voter.
///
/// Receipts need a quorum that makes progress, so no minority can cause a report of a pause or hide one.
fn explain_pause(voters: &SignerSet, synced_voters: &[(u64, Option<&str>)]) -> Option<String> {
    let mut weights_by_reason = BTreeMap::<_, u64>::new();
    synced_voters.iter().for_each(|(weight, reason)| *weights_by_reason.entry(*reason).or_default() += weight);
    let synced_weight: u64 = weights_by_reason.values().sum();
    if synced_weight < voters.compute_quorum_weight() {
        let percent = 100.0 * synced_weight as f64 / voters.compute_total_weight() as f64;
        return Some(format!(
            "only {percent:.0}% of the voting weight is reachable and up to date, and finality needs over two thirds"
        ));
    }
    if weights_by_reason.remove(&None) >= Some(voters.compute_quorum_weight()) {
        return None;
    }
    let reason = weights_by_reason.into_iter().max_by_key(|(_, weight)| *weight)?.0?;
    Some(format!("operators report that {}", reason.replace(char::is_control, "")))
}
