//! A [`CatalogStore`] without a network, for tests and benchmarks.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use zinvault_ledger::account::Account;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::{Credits, FileId};
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::AccountAction;

use super::CatalogStore;
use crate::{AccountKey, ClientError, FileDigest};

/// One account and its files.
#[derive(Default)]
pub struct MemoryState {
    pub account: Option<Account>,
    pub files: HashMap<FileId, Bytes>,
    pub unavailable_ids: HashSet<FileId>,
    /// How long a write or an action takes.
    pub write_delay: Duration,
    /// A low limit makes runs of many parts.
    pub max_file_size: Option<u64>,
    pub paid_credits: Credits,
    pub read_byte_count: u64,
}

#[derive(Default)]
pub struct MemoryStore(pub Mutex<MemoryState>);

impl MemoryStore {
    /// Builds a deal that expires far in the future, and whose size and height are `number`.
    pub fn build_deal(number: u64) -> DealEntry {
        let FileDigest { file_id, sha256, .. } = FileDigest::from_bytes(&number.to_le_bytes());
        DealEntry {
            account_id: Default::default(),
            file_id,
            sha256,
            size: number,
            sequence: 0,
            price: 10_000 + number,
            first_chunk: 0,
            height: number,
            recorded_at_ms: number,
            expires_at_ms: (1 << 50) + number,
        }
    }

    async fn wait_for_write(&self) {
        let delay = self.0.lock().write_delay;
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
    }
}

#[async_trait]
impl CatalogStore for MemoryStore {
    async fn read_account(&self, account: &AccountKey) -> Result<Account, ClientError> {
        Ok(self.0.lock().account.get_or_insert(Account::new(account.keyring.public_key())).clone())
    }

    async fn submit_action(&self, account: &AccountKey, nonce: u64, action: AccountAction) -> Result<(), ClientError> {
        if let Some(entry) = self.0.lock().account.as_mut().filter(|entry| entry.nonce == nonce) {
            if entry.key != account.keyring.public_key() {
                return Err(ClientError::Catalog("the key is not the account's current key".into()));
            }
            entry.nonce += 1;
            match action {
                AccountAction::SetManifest { manifest } => entry.manifest = Some(manifest),
                AccountAction::RotateKey { new_key } => entry.key = new_key,
                _ => {}
            }
        }
        self.wait_for_write().await;
        Ok(())
    }

    async fn read_file(&self, file_id: FileId) -> Result<Bytes, ClientError> {
        let mut state = self.0.lock();
        if state.unavailable_ids.contains(&file_id) {
            return Err(ClientError::Unavailable("no holder answers".into()));
        }
        let bytes = state.files.get(&file_id).cloned().ok_or(ClientError::NotFound { file_id })?;
        state.read_byte_count += bytes.len() as u64;
        Ok(bytes)
    }

    async fn write_file(&self, _: &Arc<AccountKey>, bytes: Bytes) -> Result<(), ClientError> {
        {
            let (price, mut state) = (self.compute_price(bytes.len() as u64), self.0.lock());
            if state.files.insert(blake3::hash(&bytes).into(), bytes).is_none() {
                state.paid_credits += price;
            }
        }
        self.wait_for_write().await;
        Ok(())
    }

    fn compute_price(&self, size: u64) -> Credits {
        Parameters::production().compute_price(size)
    }

    fn max_file_size(&self) -> u64 {
        self.0.lock().max_file_size.unwrap_or(u64::MAX)
    }

    fn time_unit(&self) -> Duration {
        Duration::from_secs(1)
    }
}
