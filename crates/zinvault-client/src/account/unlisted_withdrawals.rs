//! Finds the withdrawals that were paid under protocol version 1, which only its blocks show.

use futures::{StreamExt, TryStreamExt};
use serde::Deserialize;
use serde_json::Value;
use zinvault_ledger::ids::{AccountId, Credits, Height};
use zinvault_ledger::version::{ProtocolVersion, lists_transfers};

use crate::transport::CallError;
use crate::{Client, ClientError};

const MAX_BLOCK_DOCUMENT_LENGTH: usize = 64 << 20;
/// A day of blocks, which is what nodes retain.
const MAX_SEARCHED_BLOCK_COUNT: usize = 8_640;
const MAX_CONCURRENT_BLOCKS: usize = 8;

/// The fields of a node's `/v1/blocks/{height}` that show a withdrawal.
#[derive(Deserialize)]
struct BlockDocument {
    finalized: bool,
    pruned: bool,
    /// Absent in the genesis block.
    protocol_version: Option<ProtocolVersion>,
    records: Vec<Value>,
}

impl BlockDocument {
    /// Returns the amount of the matching withdrawal.
    fn find_withdrawal(&self, account_id: &str, reference: &str) -> Option<Credits> {
        let is_match = |record: &&Value| {
            record["type"] == "withdrawn" && record["account_id"] == account_id && record["reference"] == reference
        };
        self.records.iter().find(is_match)?["amount"].as_u64()
    }
}

impl Client {
    /// Searches the final blocks from `first_height` on for a withdrawal, which protocol version 1 lists nowhere else.
    ///
    /// A quorum of operators must agree on each block, since the answer has no proof.
    pub async fn has_withdrawal_in_blocks(
        &self,
        account_id: AccountId,
        reference: &str,
        first_height: Height,
    ) -> Result<bool, ClientError> {
        let (light_client, account_id) = (&self.light_client, &account_id.to_string());
        let last_height = light_client.get_recent_final_block().await.height;
        self.wait_until_state_is_visible().await;
        let quorum = light_client.resolve_quorum().await;
        for height in first_height..=last_height {
            let path = &format!("/v1/blocks/{height}");
            let mut hedge = light_client.hedge_across_quorum(&quorum, |node| async move {
                let block: BlockDocument = node.fetch_json(path, MAX_BLOCK_DOCUMENT_LENGTH).await?;
                let has_match =
                    (block.finalized && !block.pruned).then(|| block.find_withdrawal(account_id, reference).is_some());
                has_match.ok_or(CallError::from_invalid("the block is pruned or not final"))
            });
            let mut voters = [Vec::new(), Vec::new()];
            while !voters.iter().any(|nodes| quorum.is_reached(nodes)) {
                let response = hedge.wait_for_response().await;
                let (node, has_match) = response.ok_or_else(|| hedge.build_error(&format!("block {height}")))?;
                voters[usize::from(has_match)].push(node);
            }
            if quorum.is_reached(&voters[1]) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn fetch_block_document(&self, height: Height) -> Result<BlockDocument, ClientError> {
        let path = &format!("/v1/blocks/{height}");
        let hedge = self.light_client.hedge_across_nodes(|node| async move {
            let block: BlockDocument = node.fetch_json(path, MAX_BLOCK_DOCUMENT_LENGTH).await?;
            block.finalized.then_some(block).ok_or(CallError::from_invalid("the block is not final"))
        });
        hedge.get_first_response(&format!("block {height}")).await
    }

    /// Finds the last block up to `max_height` that has protocol version 1 or is pruned, or else returns 0.
    ///
    /// The steps back double, so that the search needs no header that is much older than the retained blocks.
    async fn find_last_version1_height(&self, max_height: Height) -> Result<Height, ClientError> {
        let (mut heights, mut step) = (0..max_height + 1, 1);
        while heights.start + 1 < heights.end {
            let height = heights.end.saturating_sub(step).max(heights.start.midpoint(heights.end));
            let block = self.fetch_block_document(height).await?;
            if block.pruned || block.protocol_version.is_some_and(|version| !lists_transfers(version)) {
                heights.start = height;
            } else {
                (heights.end, step) = (height, step.saturating_mul(2));
            }
        }
        Ok(heights.start)
    }

    /// Searches the retained blocks of protocol version 1, newest first, for the height and amount of a withdrawal.
    /// The result is one node's word.
    pub async fn find_recent_withdrawal(
        &self,
        account_id: AccountId,
        reference: &str,
    ) -> Result<Option<(Height, Credits)>, ClientError> {
        if lists_transfers(self.network().parameters().protocol_version()) {
            return Ok(None);
        }
        let final_height = self.light_client.get_recent_final_block().await.height;
        self.wait_until_state_is_visible().await;
        let last_height = self.find_last_version1_height(final_height).await?;
        let heights = futures::stream::iter((1..=last_height).rev().take(MAX_SEARCHED_BLOCK_COUNT));
        let fetch_block = async |height| self.fetch_block_document(height).await.map(|block| (height, block));
        let mut blocks = heights.map(fetch_block).buffered(MAX_CONCURRENT_BLOCKS);
        while let Some((height, block)) = blocks.try_next().await?.filter(|(_, block)| !block.pruned) {
            if let Some(amount) = block.find_withdrawal(&account_id.to_string(), reference) {
                return Ok(Some((height, amount)));
            }
        }
        Ok(None)
    }
}
