//! What a client asks of a layer that keeps its accounts' deals for longer than their holders do.

use std::any::Any;
use std::path::PathBuf;
use std::sync::Weak;

use async_trait::async_trait;

use zinvault_ledger::ids::{AccountId, FileId};

use crate::receipt::ReceiptProofs;
use crate::{Client, ClientError};

/// One account's past deals for one file. The client verifies the receipts before it uses them.
#[derive(Default)]
pub struct PastDeals {
    pub first_receipt: Option<Box<ReceiptProofs>>,
    /// The receipts between the first and the last.
    pub renewal_receipts: Vec<ReceiptProofs>,
    /// When each saved deal expires.
    pub expiry_times_ms: Vec<u64>,
    /// Why deals may be missing.
    pub error: Option<ClientError>,
}

/// The deals of some accounts. `zinvault-catalog` implements it with the catalogs that a client has opened.
#[async_trait]
pub trait DealHistory: Any + Send + Sync {
    /// Returns whether the history covers `account_id`.
    fn has_account(&self, account_id: &AccountId) -> bool;
    /// Returns whether `account_id` had stored `file_id` in the last known state.
    async fn has_known_file(&self, account_id: &AccountId, file_id: &FileId) -> bool;
    /// Fetches the deals of `account_id` for `file_id`. An account that the history does not cover has none.
    async fn fetch_past_deals(&self, account_id: &AccountId, file_id: &FileId) -> PastDeals;
    /// Lists the files of `account_id`, and the total price of its saved deals, those of the history itself included.
    /// Returns `None` if there are over `max_file_count` files, or if some cannot be read.
    async fn list_paid_files(&self, account_id: &AccountId, max_file_count: usize) -> Option<(Vec<FileId>, i128)>;
}

impl Client {
    /// Returns the client's history. The first call creates it from the client's handle and its data directory.
    ///
    /// # Panics
    ///
    /// If an earlier call has created a history of another type than `T`.
    pub fn get_or_create_deal_history<T: DealHistory>(
        &self,
        create_history: impl FnOnce(Weak<Client>, Option<PathBuf>) -> T,
    ) -> &T {
        let create_box = || Box::new(create_history(self.handle.clone(), self.data_directory.clone())) as _;
        let history: &dyn Any = self.deal_history.get_or_init(create_box).as_ref();
        history.downcast_ref().expect("a client has one type of deal history")
    }

    /// Returns the history, if it covers `account_id`.
    pub(crate) fn find_deal_history(&self, account_id: &AccountId) -> Option<&dyn DealHistory> {
        self.deal_history.get().map(Box::as_ref).filter(|history| history.has_account(account_id))
    }
}
