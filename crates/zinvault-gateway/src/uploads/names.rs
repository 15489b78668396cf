//! The names that the gateway has accepted and the network does not have yet.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use tokio::sync::SetOnce;
use zinvault_client::wire::{ErrorCode, WireError};
use zinvault_ledger::Hash;
use zinvault_ledger::ids::{AccountId, FileId};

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

/// Computes the id from the `metadata` of a spool record, which has a unique stamp.
pub(super) fn compute_name_id(metadata: &[u8]) -> NameId {
    Hash(blake3::derive_key("zinvault gateway name id", metadata))
}

pub(crate) fn build_name_taken_error() -> WireError {
    WireError::new(ErrorCode::NameTaken, "another upload has given `name` other content than `replaces`")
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
            return Err(build_name_taken_error());
        }
        let state = Arc::new(NameState { request, is_polled: false.into(), end_signal: SetOnce::new() });
        states.insert(id, state.clone());
        Ok(PendingName { id, state, names: self.clone() })
    }

    /// Waits until the name is no longer pending, and notes that a client reads its result.
    pub async fn wait_for_name(&self, id: &NameId) {
        let Some(state) = self.0.lock().get(id).cloned() else { return };
        state.is_polled.store(true, Ordering::Relaxed);
        state.end_signal.wait().await;
    }
}

impl PendingName {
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
