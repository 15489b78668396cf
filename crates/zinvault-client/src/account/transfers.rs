//! Proven lists of deposits and withdrawals. The ledger keeps them from protocol version 2 on.

use zinvault_ledger::ids::AccountId;
use zinvault_ledger::state::{Transfer, TransferCounters, TransferCursor};

use crate::{Client, ClientError};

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
