//! The names that the gateway has accepted and the network does not have yet.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use hashlink::LruCache;
use parking_lot::Mutex;
use tokio::sync::SetOnce;
use zinvault_catalog::{Catalog, WriteId};
use zinvault_client::ClientError;
use zinvault_client::wire::{ErrorCode, WireError};
use zinvault_ledger::Hash;
use zinvault_ledger::ids::{AccountId, FileId};

use super::{Upload, Uploads};

const MAX_CACHED_NAMES: usize = 65_536;

/// Identifies the name of one upload request, also after a restart.
pub(crate) type NameId = Hash;

/// What one request wants the catalog to list.
pub(super) struct NameRequest {
    pub account_id: AccountId,
    pub path: Vec<u8>,
    pub file_id: FileId,
}

struct NameState {
    request: NameRequest,
    is_polled: AtomicBool,
    is_unpaid: AtomicBool,
    end_signal: SetOnce<()>,
}

#[derive(Clone, Default)]
pub(crate) struct PendingNames(Arc<Mutex<HashMap<NameId, Arc<NameState>>>>);

/// Keeps a name pending until it is dropped.
pub(super) struct PendingName {
    pub id: NameId,
    state: Arc<NameState>,
    names: PendingNames,
}

/// The latest names that have succeeded at this gateway, with their uploads.
pub(super) struct ListedNames(Mutex<LruCache<NameId, Weak<Upload>>>);

impl ListedNames {
    pub fn new() -> Self {
        Self(Mutex::new(LruCache::new(MAX_CACHED_NAMES)))
    }

    pub fn insert_name(&self, id: NameId, upload: &Arc<Upload>) {
        self.0.lock().insert(id, Arc::downgrade(upload));
    }
}

/// Returns `write_id`, followed by part of a hash that binds it to `file_id`.
pub(super) fn compute_name_id(write_id: WriteId, file_id: &FileId) -> NameId {
    let write_id = write_id.to_bytes();
    let mut id = blake3::derive_key("zinvault gateway name id", &[&write_id[..], &file_id.0].concat());
    id[..WriteId::LENGTH].copy_from_slice(&write_id);
    Hash(id)
}

pub(super) async fn has_name(catalog: &Catalog, id: NameId, file_id: &FileId) -> Result<bool, ClientError> {
    let write_id = borsh::from_slice(&id.0[..WriteId::LENGTH]).ok();
    let Some(write_id) = write_id.filter(|&it| compute_name_id(it, file_id) == id) else { return Ok(false) };
    let view = catalog.fetch_view().await?;
    if view.has_successful_write(write_id).await {
        return Ok(true);
    }
    view.check_complete().map(|()| false)
}

impl Uploads {
    /// Lists the uploads that answer for the name `id` of `file_id`, which is not pending.
    ///
    /// A pending upload belongs to a later request, and may have replaced the name's own in the registry.
    pub fn list_name_uploads(&self, id: &NameId, file_id: &FileId) -> Vec<Arc<Upload>> {
        let mut uploads = self.list_uploads(file_id);
        uploads.retain(|upload| upload.result.get().is_some());
        let own_upload = self.listed_names.0.lock().get(id).and_then(Weak::upgrade);
        if let Some(own_upload) = own_upload.filter(|upload| upload.file_id == *file_id) {
            uploads.retain(|upload| matches!(upload.result.get(), Some(Ok(_))));
            uploads.push(own_upload);
        }
        uploads
    }

    /// Fails unless the name `id` of `file_id` has succeeded, here or at another gateway.
    pub async fn check_name_listed(
        &self,
        id: NameId,
        file_id: &FileId,
        account_id: Option<AccountId>,
    ) -> Result<(), WireError> {
        if self.listed_names.0.lock().contains_key(&id) {
            return Ok(());
        }
        let message = format!("`name_id` {id} is not listed: it has failed, or is pending at another gateway");
        let mut error = WireError::new(ErrorCode::NotFound, message);
        for catalog in self.catalogs.values().filter(|catalog| account_id.is_none_or(|it| it == catalog.account_id())) {
            match has_name(catalog, id, file_id).await {
                Ok(true) => return Ok(()),
                Ok(false) => {}
                Err(cause) => {
                    error = WireError::new(ErrorCode::Unavailable, format!("cannot look up `name_id`: {cause}"))
                }
            }
        }
        Err(error)
    }
}

pub(crate) fn build_name_taken_error() -> WireError {
    WireError::new(ErrorCode::NameTaken, "another upload has given `name` other content than `replaces`")
}

/// Builds the error for a conflict with another write. The name may still have the content of `replaces`.
pub(crate) fn build_concurrent_write_error() -> WireError {
    let message = "a concurrent write to `name` conflicts with this upload; look up the name before sending it again";
    WireError::new(ErrorCode::NameTaken, message)
}

impl PendingNames {
    /// Adds `request`. If `is_exclusive`, it fails while other content is pending for the same path.
    pub(super) fn insert_name(
        &self,
        id: NameId,
        request: NameRequest,
        is_exclusive: bool,
    ) -> Result<PendingName, WireError> {
        let mut states = self.0.lock();
        let is_conflict = |other: &NameRequest| {
            (other.account_id, &other.path) == (request.account_id, &request.path) && other.file_id != request.file_id
        };
        if is_exclusive && states.values().any(|state| is_conflict(&state.request)) {
            return Err(build_concurrent_write_error());
        }
        let state = Arc::new(NameState {
            request,
            is_polled: false.into(),
            is_unpaid: false.into(),
            end_signal: SetOnce::new(),
        });
        states.insert(id, state.clone());
        Ok(PendingName { id, state, names: self.clone() })
    }

    /// Fails if a name of `file_id` waits for a deposit to `account_id`.
    pub fn check_names_paid(&self, file_id: &FileId, account_id: &AccountId) -> Result<(), WireError> {
        let is_unpaid = |NameState { request, is_unpaid, .. }: &NameState| {
            (&request.file_id, &request.account_id) == (file_id, account_id) && is_unpaid.load(Ordering::Relaxed)
        };
        if self.0.lock().values().any(|state| is_unpaid(state)) {
            let message = format!(
                "file {file_id} is saved, but one of its names waits for a deposit to account {account_id}; \
                 pass `name_id` for the result of one name"
            );
            return Err(WireError::new(ErrorCode::InsufficientBalance, message));
        }
        Ok(())
    }

    /// Waits until the name is no longer pending, and notes that a client reads its result.
    pub async fn wait_for_name(&self, id: &NameId) {
        let Some(state) = self.0.lock().get(id).cloned() else { return };
        state.is_polled.store(true, Ordering::Relaxed);
        state.end_signal.wait().await;
    }
}

impl PendingName {
    /// Notes that the account's balance does not cover the name.
    pub fn mark_unpaid(&self) {
        self.state.is_unpaid.store(true, Ordering::Relaxed);
    }

    /// Returns whether a failure would reach a client. Others would take the file's receipt for a success.
    pub fn is_polled(&self) -> bool {
        self.state.is_polled.load(Ordering::Relaxed)
    }
}

impl Drop for PendingName {
    fn drop(&mut self) {
        self.names.0.lock().remove(&self.id);
        let _ = self.state.end_signal.set(());
    }
}
