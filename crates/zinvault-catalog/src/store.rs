//! What a catalog needs from the network.

use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use zinvault_client::receipt::Receipt;
use zinvault_client::{
    AccountHint, AccountKey, AccountState, Client, ClientError, LocationResult, Network, UploadRequest,
};
use zinvault_ledger::catalog_log::{LogLocation, STANDALONE_ENTRY_SEQUENCE};
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::{AccountId, Credits, FileId, Height, VolumeId};
use zinvault_ledger::records::AccountAction;
use zinvault_ledger::reservation::ReservationTag;

/// A wait for the state of some height ends after this many reads, which take six time units.
const MAX_STATE_READS: usize = 120;

/// Where a saved catalog entry lies.
pub struct SavedEntry {
    pub volume_id: VolumeId,
    /// The index of its file's leaf, or of its own if it has no file.
    pub first_deal_index: u32,
    pub recorded_height: Height,
    /// The log has the entry in the state of this block.
    pub log_height: Height,
    /// It proves some blocks from `log_height` on.
    pub receipt: Option<Receipt>,
}

impl From<&Receipt> for SavedEntry {
    fn from(receipt: &Receipt) -> Self {
        Self {
            volume_id: receipt.saved().volume_id,
            first_deal_index: receipt.deal_index(),
            recorded_height: receipt.entry().height,
            log_height: receipt.get_chain_request().outcome_height,
            receipt: Some(receipt.clone()),
        }
    }
}

/// Files by their ids, and one account's entry and log on the ledger.
#[async_trait]
pub trait CatalogStore: Send + Sync {
    /// Reads the account's final state. Its height is at least `min_height` and that of any earlier result.
    async fn read_account(&self, account: &AccountKey, min_height: Height) -> Result<AccountState, ClientError>;
    /// Returns a hint of the last block, final or not, that changed the account's catalog.
    async fn find_last_change(&self, account: &AccountKey) -> Height;
    /// See [`Client::fetch_account_hint`].
    async fn fetch_hint(&self) -> Option<AccountHint> {
        None
    }

    /// Returns the height of some final block, without any I/O.
    fn get_final_height(&self) -> Height;
    /// Reads and verifies the entries of `locations`. An expired location has none.
    async fn read_log(&self, account: &AccountKey, locations: &[LogLocation]) -> Vec<LocationResult>;
    /// Returns once `entry` is saved: attached to the deal of the new file `listing`, or else standalone.
    async fn write_entry(
        &self,
        account: &Arc<AccountKey>,
        entry: Bytes,
        listing: Option<Bytes>,
        reservation: Option<ReservationTag>,
    ) -> Result<SavedEntry, ClientError>;

    /// Returns once `action` or another record has used `nonce`.
    async fn submit_action(&self, account: &AccountKey, nonce: u64, action: AccountAction) -> Result<(), ClientError>;
    /// See [`Client::find_deal`].
    async fn find_deal(&self, account_id: AccountId, file_id: FileId) -> Result<DealEntry, ClientError>;
    /// Reads and verifies a whole file.
    async fn read_file(&self, file_id: FileId) -> Result<Bytes, ClientError>;
    /// Returns a deal for the file, of `min_sequence` or later, once it has a receipt.
    async fn write_file(
        &self,
        account: &Arc<AccountKey>,
        bytes: Bytes,
        min_sequence: u32,
    ) -> Result<DealEntry, ClientError>;
    /// See [`Network::compute_price`].
    fn compute_price(&self, size: u64) -> Credits;
    /// See [`Network::compute_entry_price`].
    fn compute_entry_price(&self, size: u64, is_attached: bool) -> Credits;

    /// Returns the size of the largest file that can be stored.
    fn max_file_size(&self) -> u64;
    /// Returns the lowest known `retention_ms`.
    fn get_min_term_ms(&self) -> u64;
    /// See [`Network::time_unit`].
    fn time_unit(&self) -> Duration;
}

pub(crate) struct NetworkStore {
    /// The client owns its catalogs.
    pub client: Weak<Client>,
    pub network: Network,
    /// It can read its own withheld files.
    pub account: Arc<AccountKey>,
    pub newest_account: Mutex<Option<AccountState>>,
}

impl NetworkStore {
    pub fn new(client: Weak<Client>, network: &Network, account: &Arc<AccountKey>) -> Arc<Self> {
        Arc::new(Self { client, network: network.clone(), account: account.clone(), newest_account: Mutex::default() })
    }

    fn get_client(&self) -> Result<Arc<Client>, ClientError> {
        self.client.upgrade().ok_or_else(|| ClientError::Catalog("the catalog's client has been dropped".into()))
    }
}

#[async_trait]
impl CatalogStore for NetworkStore {
    async fn read_account(&self, account: &AccountKey, min_height: Height) -> Result<AccountState, ClientError> {
        let client = self.get_client()?;
        for _ in 0..MAX_STATE_READS {
            let state = client.fetch_account_state(account).await?;
            let height = state.height;
            let state = {
                let mut newest_state = self.newest_account.lock();
                newest_state.take_if(|newest_state| newest_state.height < height);
                newest_state.get_or_insert(state).clone()
            };
            if state.height >= min_height {
                return Ok(state);
            }
            tokio::time::sleep(self.time_unit() / 20).await;
        }
        Err(ClientError::Unavailable(format!("no node has proven the state of height {min_height}")))
    }

    async fn find_last_change(&self, account: &AccountKey) -> Height {
        let Ok(client) = self.get_client() else { return 0 };
        client.find_last_log_change(account.id).await
    }

    async fn fetch_hint(&self) -> Option<AccountHint> {
        self.get_client().ok()?.fetch_account_hint(self.account.id).await
    }

    fn get_final_height(&self) -> Height {
        self.get_client().map_or(0, |client| client.get_finalized_height())
    }

    async fn read_log(&self, account: &AccountKey, locations: &[LogLocation]) -> Vec<LocationResult> {
        match self.get_client() {
            Ok(client) => client.read_log(account.id, locations).await,
            Err(error) => locations.iter().map(|location| (*location, Err(error.clone()))).collect(),
        }
    }

    async fn write_entry(
        &self,
        account: &Arc<AccountKey>,
        entry: Bytes,
        listing: Option<Bytes>,
        reservation: Option<ReservationTag>,
    ) -> Result<SavedEntry, ClientError> {
        let request = match listing {
            Some(file) => {
                UploadRequest { catalog_entry: Some(entry), ..UploadRequest::from_bytes(account.clone(), file) }
            }
            None => UploadRequest {
                min_sequence: STANDALONE_ENTRY_SEQUENCE,
                ..UploadRequest::from_bytes(account.clone(), entry)
            },
        };
        Ok((&self.get_client()?.save_catalog_file(UploadRequest { reservation, ..request }).await?).into())
    }

    async fn submit_action(&self, account: &AccountKey, nonce: u64, action: AccountAction) -> Result<(), ClientError> {
        self.get_client()?.submit_account_action(account, nonce, action).await.map(drop)
    }

    async fn find_deal(&self, account_id: AccountId, file_id: FileId) -> Result<DealEntry, ClientError> {
        Ok(self.get_client()?.find_deal(file_id, Some(account_id)).await?.entry)
    }

    async fn read_file(&self, file_id: FileId) -> Result<Bytes, ClientError> {
        Ok(self.get_client()?.open_file_as(file_id, Some(self.account.clone())).await?.read_to_vec().await?.into())
    }

    async fn write_file(
        &self,
        account: &Arc<AccountKey>,
        bytes: Bytes,
        min_sequence: u32,
    ) -> Result<DealEntry, ClientError> {
        let request = UploadRequest { min_sequence, ..UploadRequest::from_bytes(account.clone(), bytes) };
        Ok(*self.get_client()?.save_catalog_file(request).await?.entry())
    }

    fn compute_price(&self, size: u64) -> Credits {
        self.network.compute_price(size)
    }

    fn compute_entry_price(&self, size: u64, is_attached: bool) -> Credits {
        self.network.compute_entry_price(size, is_attached)
    }

    fn max_file_size(&self) -> u64 {
        self.network.parameters().max_file_bytes
    }

    fn get_min_term_ms(&self) -> u64 {
        self.network.parameters().retention_ms.min(self.network.get_current_parameters().retention_ms)
    }

    fn time_unit(&self) -> Duration {
        self.network.time_unit()
    }
}
