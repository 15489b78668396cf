//! A client's open catalogs, and the uploads that it lists in them.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};

use async_trait::async_trait;
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;
use zinvault_client::receipt::Receipt;
use zinvault_client::{AccountKey, Client, ClientError, DealHistory, PastDeals, UploadRequest};
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::{AccountId, Credits, FileId};

use super::store::{NetworkStore, SavedEntry};
use super::{Catalog, ListedFile, LogEntry, Naming, PendingWrite};

struct OpenCatalog {
    catalog: Arc<Catalog>,
    publisher: Option<AbortOnDropHandle<()>>,
}

/// The catalogs that one client has opened.
struct Catalogs {
    client: Weak<Client>,
    data_directory: Option<PathBuf>,
    by_account: Mutex<HashMap<AccountId, OpenCatalog>>,
}

impl Catalogs {
    fn find_catalog(&self, account_id: &AccountId) -> Option<Arc<Catalog>> {
        self.by_account.lock().get(account_id).map(|open| open.catalog.clone())
    }

    fn start_publisher(&self, account_id: &AccountId) {
        if let Some(OpenCatalog { catalog, publisher: publisher @ None }) = self.by_account.lock().get_mut(account_id) {
            let catalog = catalog.clone();
            *publisher = Some(AbortOnDropHandle::new(tokio::spawn(async move { catalog.run_publisher().await })));
        }
    }
}

#[async_trait]
impl DealHistory for Catalogs {
    fn has_account(&self, account_id: &AccountId) -> bool {
        self.by_account.lock().contains_key(account_id)
    }

    async fn has_known_file(&self, account_id: &AccountId, file_id: &FileId) -> bool {
        let Some(catalog) = self.find_catalog(account_id) else { return false };
        catalog.get_local_view().find_file(file_id).await.is_some()
    }

    async fn fetch_past_deals(&self, account_id: &AccountId, file_id: &FileId) -> PastDeals {
        let Some(catalog) = self.find_catalog(account_id) else { return PastDeals::default() };
        let view = catalog.get_recent_view().await;
        let ListedFile { deals, first_receipt, renewal_receipts, .. } =
            view.find_file(file_id).await.unwrap_or_default();
        let expiry_times_ms = deals.iter().filter(|deal| deal.is_saved).map(|deal| deal.expires_at_ms).collect();
        PastDeals { first_receipt, renewal_receipts, expiry_times_ms, error: view.check_complete().err() }
    }

    async fn list_paid_files(&self, account_id: &AccountId, max_file_count: usize) -> Option<(Vec<FileId>, i128)> {
        let view = self.find_catalog(account_id)?.get_recent_view().await;
        let (mut file_ids, mut cursor) = (Vec::new(), view.list_files());
        let mut prices = Vec::from_iter(view.list_charges().await.into_iter().map(|(_, price)| price));
        while let Some(file) = cursor.read_file().await {
            (file_ids.len() < max_file_count).then(|| file_ids.push(file.file_id))?;
            prices.extend(file.deals.iter().filter(|deal| deal.is_saved).map(|deal| deal.price));
        }
        view.check_complete().ok().map(|()| (file_ids, prices.into_iter().map(i128::from).sum()))
    }
}

fn get_catalogs(client: &Client) -> &Catalogs {
    client.get_or_create_deal_history(|client, data_directory| Catalogs {
        client,
        data_directory,
        by_account: Mutex::default(),
    })
}

/// The operations of a [`Client`] that use its accounts' catalogs.
pub trait CatalogClient {
    /// Returns this client's one handle of the catalog of `account`.
    fn open_catalog(&self, account: &Arc<AccountKey>) -> Result<Arc<Catalog>, ClientError>;

    /// Like [`Self::upload_named_file`], for a file that the catalog lists as `unnamed/FILE_ID`.
    fn upload_file(&self, request: &UploadRequest) -> impl Future<Output = Result<Receipt, ClientError>> + Send;

    /// Stores a file, waits for its verified receipt and lists it in the account's catalog.
    ///
    /// If the account has stored it before, only a path is charged. Temporary failures are retried without limit, so apply
    /// a timeout if you need one. Dropping the future is safe: the deal may still be recorded, and a later call finds
    /// it. On return the network has the file and its name.
    fn upload_named_file(
        &self,
        request: &UploadRequest,
        naming: Naming,
    ) -> impl Future<Output = Result<Receipt, ClientError>> + Send;

    /// Stores a file with the entry of `write` in its deal. Call [`Catalog::finish_upload`] next.
    ///
    /// An error means that the account was not charged.
    fn upload_with_write(
        &self,
        catalog: &Catalog,
        request: &UploadRequest,
        write: &PendingWrite,
    ) -> impl Future<Output = Result<Receipt, ClientError>> + Send;

    /// Like [`Self::upload_with_write`], without a check of the content.
    fn save_with_write(
        &self,
        catalog: &Catalog,
        request: &UploadRequest,
        write: &PendingWrite,
    ) -> impl Future<Output = Result<Receipt, ClientError>> + Send;

    /// Computes the price of [`Self::upload_file`] with its entry, and of a compaction that the entry makes due.
    fn quote_unnamed_upload(
        &self,
        request: &UploadRequest,
    ) -> impl Future<Output = Result<Credits, ClientError>> + Send;

    /// Publishes all queued changes, and finishes the compactions that are due. Call it before the program ends.
    fn publish_catalogs(&self) -> impl Future<Output = Result<(), ClientError>> + Send;

    /// Returns the directory of the cache of `account_id`, if there is a data directory.
    fn get_catalog_directory(&self, account_id: &AccountId) -> Option<PathBuf>;
}

impl CatalogClient for Client {
    fn open_catalog(&self, account: &Arc<AccountKey>) -> Result<Arc<Catalog>, ClientError> {
        let is_current = |open: &OpenCatalog| open.catalog.account.keyring.public_key() == account.keyring.public_key();
        match get_catalogs(self).by_account.lock().entry(account.id) {
            Entry::Occupied(entry) if is_current(entry.get()) => Ok(entry.get().catalog.clone()),
            entry => {
                let store = NetworkStore::new(get_catalogs(self).client.clone(), self.network(), account);
                let directory = self.get_catalog_directory(&account.id);
                let catalog = Arc::new(Catalog::open(store, account.clone(), directory)?);
                entry.insert_entry(OpenCatalog { catalog: catalog.clone(), publisher: None });
                Ok(catalog)
            }
        }
    }

    async fn upload_file(&self, request: &UploadRequest) -> Result<Receipt, ClientError> {
        self.upload_named_file(request, Naming::default()).await
    }

    async fn upload_named_file(&self, request: &UploadRequest, naming: Naming) -> Result<Receipt, ClientError> {
        let catalog = self.open_catalog(&request.account)?;
        get_catalogs(self).start_publisher(&request.account.id);
        let write = catalog.begin_write(naming.into());
        let receipt = self.upload_with_write(&catalog, request, &write).await?;
        catalog.finish_upload(&write, &receipt).await.map(|_| receipt)
    }

    async fn upload_with_write(
        &self,
        catalog: &Catalog,
        request: &UploadRequest,
        write: &PendingWrite,
    ) -> Result<Receipt, ClientError> {
        Box::pin(zinvault_client::check_content(request)).await?;
        self.save_with_write(catalog, request, write).await
    }

    async fn save_with_write(
        &self,
        catalog: &Catalog,
        request: &UploadRequest,
        write: &PendingWrite,
    ) -> Result<Receipt, ClientError> {
        let catalog_entry = Some(catalog.start_entry(write, &Box::pin(catalog.prepare_attempt(write)).await)?);
        let request = UploadRequest { catalog_entry, ..request.clone() };
        catalog.compaction.watch_write(Box::pin(self.save_deal(&request))).await.inspect_err(|_| write.mark_settled())
    }

    async fn quote_unnamed_upload(&self, request: &UploadRequest) -> Result<Credits, ClientError> {
        let catalog = self.open_catalog(&request.account)?;
        let file_price = self.quote_price(request.account.id, &request.digest).await?;
        if catalog.may_have_path(&request.digest.file_id).await && file_price == 0 {
            return Ok(0);
        }
        let entry_price = catalog.quote_write(&Naming::default().into(), file_price > 0)?;
        Ok(file_price + entry_price + catalog.quote_compaction().await?)
    }

    async fn publish_catalogs(&self) -> Result<(), ClientError> {
        let catalogs: Vec<_> = get_catalogs(self).by_account.lock().values().map(|open| open.catalog.clone()).collect();

        futures::future::try_join_all(catalogs.iter().map(|catalog| catalog.compact_if_due())).await.map(drop)
    }

    fn get_catalog_directory(&self, account_id: &AccountId) -> Option<PathBuf> {
        // Networks that share a data directory and a key still have separate catalogs.
        let name = format!("{account_id}-{:.16}", self.network().id());
        get_catalogs(self).data_directory.as_ref().map(|directory| directory.join("catalog").join(name))
    }
}

impl Catalog {
    /// Returns whether `file_id` may be the content of some path, so that an unnamed upload of it adds none.
    pub async fn may_have_path(&self, file_id: &FileId) -> bool {
        let view = self.get_recent_view().await;
        view.has_path(file_id).await || view.check_complete().is_err()
    }

    /// Returns whether `receipt` proves the last entry that was sent for `write`.
    pub fn is_attached(&self, write: &PendingWrite, receipt: &Receipt) -> bool {
        write.is_last_entry(receipt.catalog_entry_id())
    }

    /// Ends the `abandoned` write. It is forgotten at once if `receipt` has its entry or that of its `replacement`.
    pub fn release_abandoned_write(&self, abandoned: PendingWrite, replacement: &PendingWrite, receipt: &Receipt) {
        if self.is_attached(&abandoned, receipt) || self.is_attached(replacement, receipt) {
            self.note_saved_entry(&abandoned, &receipt.into());
        }
    }

    /// Like [`Catalog::apply_write`], for the file of `receipt`.
    ///
    /// If the receipt proves the write's entry, it sends none unless that was rejected. Otherwise the file was stored before.
    pub async fn finish_upload(&self, write: &PendingWrite, receipt: &Receipt) -> Result<bool, ClientError> {
        let deal = receipt.entry();
        if self.is_attached(write, receipt) {
            let attempt = LogEntry { deal: Some(*deal), ..self.get_first_attempt(write).await };
            return self.finish_write(write, attempt, receipt.into()).await;
        }
        if write.is_resumed {
            // The deal may have the entry of the first process. A view from before its block would pay for a second.
            self.min_height.fetch_max(SavedEntry::from(receipt).log_height, Ordering::Relaxed);
        }
        if Box::pin(self.is_listed(write, deal)).await {
            write.mark_settled();
            return Ok(true);
        }
        // `receipt` may precede a renewal.
        let deal = Box::pin(self.get_recent_view().await.find_latest_deal(deal)).await;
        Box::pin(self.apply_write(write, Some(deal))).await
    }

    /// Returns whether `write` needs no entry. A new write of a path always does, since it must reject the earlier ones.
    async fn is_listed(&self, write: &PendingWrite, deal: &DealEntry) -> bool {
        if write.get_path().is_some() {
            return write.is_resumed && self.get_recent_view().await.has_successful_write(write.get_id()).await;
        }
        let Ok(view) = self.fetch_view().await else { return false };
        let is_listed = match &write.entry.naming {
            // Its path may have been deleted since its first process listed it.
            Some(_) if write.is_resumed => {
                view.has_deal(deal).await
                    && view.find_file(&deal.file_id).await.is_some_and(|file| !file.history.is_empty())
            }
            Some(naming) => view.has_upload(deal, naming).await,
            None => view.has_deal(deal).await,
        };
        is_listed && write.entry.change.is_empty() && view.check_complete().is_ok()
    }
}
