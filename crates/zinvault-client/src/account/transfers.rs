//! Proven lists of deposits and withdrawals. The ledger keeps them from protocol version 2 on.

use serde::Deserialize;
use serde_json::Value;
use zinvault_ledger::ids::{AccountId, Height};
use zinvault_ledger::state::{Transfer, TransferCounters, TransferCursor};

use crate::transport::{CallError, Hedge};
use crate::{Client, ClientError};

const MAX_BLOCK_DOCUMENT_LENGTH: usize = 64 << 20;

/// The fields of a node's `/v1/blocks/{height}` that show a withdrawal.
#[derive(Deserialize)]
struct BlockDocument {
    finalized: bool,
    pruned: bool,
    records: Vec<Value>,
}

impl Client {
    /// Reads the counters and one page of transfers. Returns `None` while the network runs protocol version 1.
    pub async fn fetch_transfer_page(
        &self,
        cursor: TransferCursor,
    ) -> Result<Option<(TransferCounters, Vec<Transfer>)>, ClientError> {
        // A node of version 1 does not know the request.
        if self.light_client.fetch_state_version().await? == 1 {
            return Ok(None);
        }
        self.light_client.fetch_transfers(cursor).await.map(Some)
    }

    /// Searches the final blocks from `first_height` on for a withdrawal, which protocol version 1 lists nowhere else.
    ///
    /// A quorum of operators must agree on each block, since the answer has no proof.
    pub async fn has_withdrawal_in_blocks(
        &self,
        account_id: AccountId,
        reference: &str,
        first_height: Height,
    ) -> Result<bool, ClientError> {
        let (light_client, account_id) = (&self.light_client, account_id.to_string());
        let is_match = |record: &Value| {
            record["type"] == "withdrawn" && record["account_id"] == account_id && record["reference"] == reference
        };
        let last_height = light_client.get_recent_final_block().await.height;
        self.wait_until_state_is_visible().await;
        for height in first_height..=last_height {
            let path = &format!("/v1/blocks/{height}");
            let mut hedge =
                Hedge::new(light_client.directory.list_operators(), &light_client.query_delay, |node| async move {
                    let block: BlockDocument = node.fetch_json(path, MAX_BLOCK_DOCUMENT_LENGTH).await?;
                    let has_match = (block.finalized && !block.pruned).then(|| block.records.iter().any(is_match));
                    has_match.ok_or(CallError::from_invalid("the block is pruned or not final"))
                });
            let mut vote_counts = [0; 2];
            while !vote_counts.contains(&light_client.directory.get_quorum()) {
                let response = hedge.wait_for_response().await;
                let (_, has_match) = response.ok_or_else(|| hedge.build_error(&format!("block {height}")))?;
                vote_counts[usize::from(has_match)] += 1;
            }
            if vote_counts[1] > vote_counts[0] {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Lists all transfers of an account, oldest first.
    pub async fn list_transfers(&self, account_id: AccountId) -> Result<Vec<Transfer>, ClientError> {
        let last_index = self.get_account_entry(account_id).await?.and_then(|account| account.last_transfer_index);
        let (mut next_index, mut transfers) = (last_index, Vec::new());
        while let Some(index) = next_index {
            let (_, page) = self.light_client.fetch_transfers(TransferCursor::Account(index)).await?;
            next_index = page.last().and_then(|transfer| transfer.previous_index);
            transfers.extend(page);
        }
        transfers.reverse();
        Ok(transfers)
    }
}
