//! The search for an account's earlier deal, which a caller can start before the rest of the upload.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;
use zinvault_ledger::ids::{AccountId, FileId};
use zinvault_upload::ChainPosition;

use super::UploadRequest;
use crate::Client;
use crate::known_deals::Absence;
use crate::lookup::{DealSearch, Lookup};

/// The operators' indexes are asked too if a near node's state takes longer.
const STATE_HEDGE_DELAY: Duration = Duration::from_millis(150);

pub(super) struct SearchResult {
    /// The last block that the search covers.
    pub position: ChainPosition,
    /// `None` if the account's [known deals](crate::known_deals) have cleared the file.
    pub search: Option<DealSearch>,
}

/// A running look-up for [`UploadRequest::early_lookup`]. Only the first upload that has a clone of it uses it.
#[derive(Clone)]
pub struct EarlyLookup {
    key: (FileId, AccountId),
    task: Arc<Mutex<Option<AbortOnDropHandle<SearchResult>>>>,
}

impl Client {
    /// Starts the look-up of an upload and its request for the order of volumes, which then run while the caller makes
    /// the content durable. From now on the client tracks the account's deals, so that most look-ups need no request.
    pub fn start_lookup(self: &Arc<Self>, file_id: FileId, account_id: AccountId) -> EarlyLookup {
        self.spawn_lookup(file_id, account_id, false)
    }

    /// Like [`Self::start_lookup`], for a file of a migration. The look-ups of other files never wait behind it.
    pub fn start_bulk_lookup(self: &Arc<Self>, file_id: FileId, account_id: AccountId) -> EarlyLookup {
        self.spawn_lookup(file_id, account_id, true)
    }

    fn select_lookup(&self, is_bulk: bool) -> &Lookup {
        if is_bulk { &self.bulk_lookup } else { &self.lookup }
    }

    fn spawn_lookup(self: &Arc<Self>, file_id: FileId, account_id: AccountId, is_bulk: bool) -> EarlyLookup {
        let client = self.clone();
        let task = tokio::spawn(async move {
            let search = client.search_known_deals_first(client.select_lookup(is_bulk), file_id, account_id);
            tokio::join!(search, client.sender.prepare_order()).0
        });
        EarlyLookup { key: (file_id, account_id), task: Arc::new(Mutex::new(Some(AbortOnDropHandle::new(task)))) }
    }

    /// Returns the result of the early look-up of `request` if that is unused, and otherwise runs one.
    pub(super) async fn finish_lookup(&self, request: &UploadRequest) -> SearchResult {
        let key = (request.digest.file_id, request.account.id);
        let task = request.early_lookup.as_ref().filter(|it| it.key == key).and_then(|it| it.task.lock().take());
        if let Some(task) = task
            && let Ok(result) = task.await
        {
            return result;
        }
        let lookup = self.select_lookup(self.is_migrating(request.account.id, request.flow_id));
        self.search_duplicates(lookup, key.0, key.1).await
    }

    async fn search_known_deals_first(&self, lookup: &Lookup, file_id: FileId, account_id: AccountId) -> SearchResult {
        self.light_client.wait_for_status(|_| true).await;
        match self.check_known_deals(&file_id, account_id) {
            Absence::Proven(position) => return SearchResult { position, search: None },
            Absence::NeedsLookup => return self.search_duplicates(lookup, file_id, account_id).await,
            Absence::NeedsState => {}
        }
        let mut refresh = std::pin::pin!(async {
            self.refresh_known_deals(account_id).await;
            match self.check_known_deals(&file_id, account_id) {
                Absence::Proven(position) => Some(SearchResult { position, search: None }),
                Absence::NeedsState | Absence::NeedsLookup => None,
            }
        });
        let search = self.search_duplicates(lookup, file_id, account_id);
        match tokio::time::timeout(STATE_HEDGE_DELAY, &mut refresh).await {
            Ok(Some(result)) => result,
            Ok(None) => search.await,
            Err(_) => tokio::select! {
                Some(result) = refresh => result,
                result = search => result,
            },
        }
    }

    async fn search_duplicates(&self, lookup: &Lookup, file_id: FileId, account_id: AccountId) -> SearchResult {
        let position = self.light_client.wait_for_status(|_| true).await.to_position();
        SearchResult { position, search: Some(lookup.find_duplicates(file_id, account_id).await) }
    }
}
