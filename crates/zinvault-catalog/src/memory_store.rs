//! A [`CatalogStore`] without a network, for tests and benchmarks.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use zinvault_client::LocationResult;
use zinvault_client::wire::StoredEntry;
use zinvault_client::{AccountKey, ClientError, FileDigest};
use zinvault_ledger::account::Account;
use zinvault_ledger::catalog_log::{CommitMark, EntryLeaves, LogLocation};
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::{AccountId, Credits, FileId, Height};
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::AccountAction;

use super::{AccountState, CatalogStore, SavedEntry};
use crate::time::get_current_time_ms;

/// The ledger's limit under protocol version 4.
const MAX_LOG_LOCATIONS: usize = 512;

/// One account and its files.
#[derive(Default)]
pub struct MemoryState {
    pub account: Option<Account>,
    pub files: HashMap<FileId, Bytes>,
    /// The last deal that `write_file` made for each file.
    pub file_deals: HashMap<FileId, DealEntry>,
    /// The start and the end of the term of new files and entries. By default they outlast every deal of `build_deal`.
    pub new_term_ms: Option<(u64, u64)>,
    pub min_term_ms: u64,
    /// The results of `find_deal` for other files.
    pub deals: Vec<DealEntry>,
    pub unavailable_ids: HashSet<FileId>,
    /// Set to make `read_account` fail.
    pub is_account_unavailable: bool,
    /// What stale nodes report, unless a reader asks for a later block.
    pub stale_state: Option<AccountState>,
    /// How long a write or an action takes.
    pub write_delay: Duration,
    /// How long an action takes to reach the ledger.
    pub submission_delay: Duration,
    /// A low limit makes runs of many parts.
    pub max_file_size: Option<u64>,
    pub paid_credits: Credits,
    pub read_byte_count: u64,
    /// Every saved entry. Each has a location of its own.
    pub entries: Vec<StoredEntry>,
    /// Grows with each entry and each action.
    pub height: Height,
    /// How often an entry has found the log full.
    pub refusal_count: u64,
}

impl MemoryState {
    fn authenticate_account(&mut self, account: &AccountKey) -> Result<&mut Account, ClientError> {
        let key = account.keyring.public_key();
        let account = Some(self.account.get_or_insert(Account::new(key))).filter(|account| account.key == key);
        account.ok_or_else(|| ClientError::Catalog("the key is not the account's current key".into()))
    }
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

    /// Builds a standalone entry with the content `bytes`.
    pub fn build_entry(deal_index: u32, bytes: Vec<u8>, height: Height) -> StoredEntry {
        let (file_id, size, recorded_at_ms) = (blake3::hash(&bytes).into(), bytes.len() as u64, get_current_time_ms());
        let price = Parameters::production().compute_entry_price(size, false);
        let entry = DealEntry { file_id, size, price, height, recorded_at_ms, ..Self::build_deal(0) };
        StoredEntry { deal_index, leaves: EntryLeaves { entry, file: None }, bytes }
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
    async fn read_account(&self, account: &AccountKey, min_height: Height) -> Result<AccountState, ClientError> {
        let mut state = self.0.lock();
        if state.is_account_unavailable {
            return Err(ClientError::Unavailable("no node answers".into()));
        }
        if let Some(stale_state) = state.stale_state.clone().filter(|it| it.height >= min_height) {
            return Ok(stale_state);
        }
        state.stale_state = None;
        let account = state.account.get_or_insert(Account::new(account.keyring.public_key())).clone();
        Ok(AccountState { account, height: state.height })
    }

    async fn find_last_change(&self, _: &AccountKey) -> Height {
        let state = self.0.lock();
        state.stale_state.as_ref().map_or(state.height, |stale_state| stale_state.height)
    }

    fn get_final_height(&self) -> Height {
        self.0.lock().height
    }

    async fn read_log(&self, _: &AccountKey, locations: &[LogLocation]) -> Vec<LocationResult> {
        let state = self.0.lock();
        let read_location = |location: &LogLocation| match &state.entries[location.first_deal_index as usize] {
            entry if state.unavailable_ids.contains(&entry.leaves.entry.file_id) => {
                (*location, Err(ClientError::Unavailable("no holder answers".into())))
            }
            entry if entry.leaves.entry.expires_at_ms <= get_current_time_ms() => (*location, Ok(Vec::new())),
            entry => (*location, Ok(vec![entry.clone()])),
        };
        locations.iter().map(read_location).collect()
    }

    async fn write_entry(
        &self,
        account: &Arc<AccountKey>,
        bytes: Bytes,
        listing: Option<Bytes>,
        _: Option<zinvault_ledger::reservation::ReservationTag>,
    ) -> Result<SavedEntry, ClientError> {
        while self.0.lock().authenticate_account(account)?.catalog_log.count_locations() >= MAX_LOG_LOCATIONS {
            self.0.lock().refusal_count += 1;
            tokio::time::sleep(self.time_unit()).await;
        }
        self.0.lock().authenticate_account(account)?.catalog_log.unsaved_count += 1;
        let (recorded_height, size) = (self.0.lock().height + 1, bytes.len() as u64);
        let file = match listing {
            Some(file) => Some(self.write_file(account, file, 0).await?),
            None => {
                self.wait_for_write().await;
                None
            }
        };
        let MemoryState { account, entries, height, paid_credits, new_term_ms, .. } = &mut *self.0.lock();
        *height += 1;
        let (first_deal_index, log) = (entries.len() as u32, &mut account.as_mut().expect("it was read").catalog_log);
        let mut entry = Self::build_entry(first_deal_index, bytes.into(), *height);
        (entry.leaves.file, entry.leaves.entry.price) = (file, self.compute_entry_price(size, file.is_some()));
        if let Some((_, expires_at_ms)) = *new_term_ms {
            entry.leaves.entry.expires_at_ms = expires_at_ms;
        }
        *paid_credits += entry.leaves.entry.price;
        entries.push(entry);
        log.unsaved_count -= 1;
        log.locations.push(LogLocation::new(0, first_deal_index));
        Ok(SavedEntry { volume_id: 0, first_deal_index, recorded_height, log_height: *height, receipt: None })
    }

    async fn submit_action(&self, account: &AccountKey, nonce: u64, action: AccountAction) -> Result<(), ClientError> {
        let delay = self.0.lock().submission_delay;
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        self.0.lock().height += 1;
        if let Some(entry) = Some(self.0.lock().authenticate_account(account)?).filter(|entry| entry.nonce == nonce) {
            entry.nonce += 1;
            match action {
                AccountAction::SetManifest { manifest } => entry.manifest = Some(manifest),
                AccountAction::RotateKey { new_key } => entry.key = new_key,
                AccountAction::CommitCatalog { manifest, absorbed_end, new_key } => {
                    let log = &mut entry.catalog_log;
                    log.last_commit = CommitMark { position: log.end_position(), time_ms: get_current_time_ms() };
                    log.locations.drain(..(absorbed_end - log.start_position) as usize);
                    (log.start_position, entry.manifest) = (absorbed_end, Some(manifest));
                    entry.key = new_key.unwrap_or(entry.key);
                }
                _ => {}
            }
        }
        self.wait_for_write().await;
        Ok(())
    }

    async fn find_deal(&self, _: AccountId, file_id: FileId) -> Result<DealEntry, ClientError> {
        let state = self.0.lock();
        if state.unavailable_ids.contains(&file_id) {
            return Err(ClientError::Unavailable("no holder answers".into()));
        }
        let file_deal = state.file_deals.get(&file_id).filter(|_| state.files.contains_key(&file_id));
        state
            .deals
            .iter()
            .find(|deal| deal.file_id == file_id)
            .or(file_deal)
            .copied()
            .ok_or(ClientError::NotFound { file_id })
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

    async fn write_file(&self, _: &Arc<AccountKey>, bytes: Bytes, sequence: u32) -> Result<DealEntry, ClientError> {
        let (file_id, size) = (blake3::hash(&bytes).into(), bytes.len() as u64);
        let deal = {
            let (price, mut state) = (self.compute_price(size), self.0.lock());
            let ((recorded_at_ms, expires_at_ms), height) =
                (state.new_term_ms.unwrap_or((0, 1 << 51)), state.height + 1);
            let is_stored = state.files.insert(file_id, bytes).is_some();
            if !is_stored || state.file_deals.get(&file_id).is_none_or(|deal| deal.sequence < sequence) {
                state.paid_credits += price;
                let deal = DealEntry { file_id, size, sequence, price, height, ..Self::build_deal(0) };
                state.file_deals.insert(file_id, DealEntry { recorded_at_ms, expires_at_ms, ..deal });
            }
            state.file_deals[&file_id]
        };
        self.wait_for_write().await;
        Ok(deal)
    }

    fn compute_price(&self, size: u64) -> Credits {
        Parameters::production().compute_price(size)
    }

    fn compute_entry_price(&self, size: u64, is_attached: bool) -> Credits {
        Parameters::production().compute_entry_price(size, is_attached)
    }

    fn max_file_size(&self) -> u64 {
        self.0.lock().max_file_size.unwrap_or(u64::MAX)
    }

    fn get_min_term_ms(&self) -> u64 {
        self.0.lock().min_term_ms
    }

    fn time_unit(&self) -> Duration {
        Duration::from_secs(1)
    }
}
