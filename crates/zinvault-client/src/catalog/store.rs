//! What a catalog needs from the network.

use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use zinvault_ledger::account::Account;
use zinvault_ledger::ids::{Credits, FileId};
use zinvault_ledger::records::AccountAction;

use crate::{AccountKey, Client, ClientError, Network, UploadRequest};

/// Files by their ids, and one account's entry on the ledger.
#[async_trait]
pub trait CatalogStore: Send + Sync {
    /// Reads the account's final state. Its nonce is never below that of an earlier result.
    async fn read_account(&self, account: &AccountKey) -> Result<Account, ClientError>;
    /// Returns once `action` or another record has used `nonce`.
    async fn submit_action(&self, account: &AccountKey, nonce: u64, action: AccountAction) -> Result<(), ClientError>;
    /// Reads and verifies a whole file.
    async fn read_file(&self, file_id: FileId) -> Result<Bytes, ClientError>;
    /// Returns once the file has a receipt.
    async fn write_file(&self, account: &Arc<AccountKey>, bytes: Bytes) -> Result<(), ClientError>;
    /// See [`Network::compute_price`].
    fn compute_price(&self, size: u64) -> Credits;
    /// Returns the size of the largest file that can be stored.
    fn max_file_size(&self) -> u64;
    /// See [`Network::time_unit`].
    fn time_unit(&self) -> Duration;
}

pub(super) struct NetworkStore {
    /// The client owns its catalogs.
    pub client: Weak<Client>,
    pub network: Network,
    pub newest_account: Mutex<Option<Account>>,
}

impl NetworkStore {
    fn get_client(&self) -> Result<Arc<Client>, ClientError> {
        self.client.upgrade().ok_or_else(|| ClientError::Catalog("the catalog's client has been dropped".into()))
    }
}

#[async_trait]
impl CatalogStore for NetworkStore {
    async fn read_account(&self, account: &AccountKey) -> Result<Account, ClientError> {
        let entry = self.get_client()?.check_account_id(account).await?;
        let mut newest_account = self.newest_account.lock();
        *newest_account = newest_account.take().into_iter().chain(entry).max_by_key(|entry| entry.nonce);
        Ok(newest_account.clone().unwrap_or_else(|| Account::new(account.keyring.public_key())))
    }

    async fn submit_action(&self, account: &AccountKey, nonce: u64, action: AccountAction) -> Result<(), ClientError> {
        self.get_client()?.submit_account_action(account, nonce, action).await.map(drop)
    }

    async fn read_file(&self, file_id: FileId) -> Result<Bytes, ClientError> {
        Ok(self.get_client()?.open_file(file_id).await?.read_to_vec().await?.into())
    }

    async fn write_file(&self, account: &Arc<AccountKey>, bytes: Bytes) -> Result<(), ClientError> {
        self.get_client()?.save_deal(&UploadRequest::from_bytes(account.clone(), bytes)).await.map(drop)
    }

    fn compute_price(&self, size: u64) -> Credits {
        self.network.compute_price(size)
    }

    fn max_file_size(&self) -> u64 {
        self.network.parameters().max_file_bytes
    }

    fn time_unit(&self) -> Duration {
        self.network.time_unit()
    }
}
