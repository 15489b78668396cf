//! Proven lists of deposits and withdrawals.

use zinvault_ledger::ids::AccountId;
use zinvault_ledger::state::{Transfer, TransferCounters, TransferCursor};

use crate::{Client, ClientError};

impl Client {
    /// Reads the counters and one page of transfers.
    pub async fn fetch_transfer_page(
        &self,
        cursor: TransferCursor,
    ) -> Result<(TransferCounters, Vec<Transfer>), ClientError> {
        self.light_client.fetch_transfers(cursor).await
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
