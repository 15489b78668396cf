//! A client's open catalogs, and the uploads that it lists in them.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::path::PathBuf;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::AccountId;

use super::store::NetworkStore;
use super::{Catalog, Change, Naming};
use crate::receipt::Receipt;
use crate::{AccountKey, Client, ClientError, UploadRequest};

struct OpenCatalog {
    catalog: Arc<Catalog>,
    publisher: Option<AbortOnDropHandle<()>>,
}

/// The catalogs that one client has opened.
pub(crate) struct Catalogs {
    client: Weak<Client>,
    data_directory: Option<PathBuf>,
    by_account: Mutex<HashMap<AccountId, OpenCatalog>>,
}

impl Catalogs {
    pub fn new(client: Weak<Client>, data_directory: Option<PathBuf>) -> Self {
        Self { client, data_directory, by_account: Mutex::default() }
    }

    pub fn find_catalog(&self, account_id: &AccountId) -> Option<Arc<Catalog>> {
        self.by_account.lock().get(account_id).map(|open| open.catalog.clone())
    }

    /// Networks that share a data directory and a key still have separate catalogs.
    pub fn get_directory(&self, client: &Client, account_id: &AccountId) -> Option<PathBuf> {
        let name = format!("{account_id}-{:.16}", client.network().id());
        self.data_directory.as_ref().map(|directory| directory.join("catalog").join(name))
    }

    fn start_publisher(&self, account_id: &AccountId) {
        if let Some(OpenCatalog { catalog, publisher: publisher @ None }) = self.by_account.lock().get_mut(account_id) {
            let catalog = catalog.clone();
            *publisher = Some(AbortOnDropHandle::new(tokio::spawn(async move { catalog.run_publisher().await })));
        }
    }
}

impl Client {
    /// Returns this client's one handle of the catalog of `account`.
    pub fn open_catalog(&self, account: &Arc<AccountKey>) -> Result<Arc<Catalog>, ClientError> {
        let is_current = |open: &OpenCatalog| open.catalog.account.keyring.public_key() == account.keyring.public_key();
        match self.catalogs.by_account.lock().entry(account.id) {
            Entry::Occupied(entry) if is_current(entry.get()) => Ok(entry.get().catalog.clone()),
            entry => {
                let (client, network) = (self.catalogs.client.clone(), self.network().clone());
                let store = Arc::new(NetworkStore { client, network, newest_account: Mutex::default() });
                let directory = self.catalogs.get_directory(self, &account.id);
                let catalog = Arc::new(Catalog::open(store, account.clone(), directory)?);
                entry.insert_entry(OpenCatalog { catalog: catalog.clone(), publisher: None });
                Ok(catalog)
            }
        }
    }

    /// Like [`Client::upload_named_file`], for a file that the catalog lists as `unnamed/FILE_ID`.
    pub async fn upload_file(&self, request: &UploadRequest) -> Result<Receipt, ClientError> {
        self.upload_named_file(request, Naming::default()).await
    }

    /// Stores a file, waits for its verified receipt and lists it in the account's catalog.
    ///
    /// If the account has stored it before, nothing is charged. Temporary failures are retried without limit, so apply
    /// a timeout if you need one. Dropping the future is safe: the deal may still be recorded, and a later call finds
    /// it. An error means that the account was not charged.
    ///
    /// With a data directory, the catalog's entry is on disk on return and is published in the background; see
    /// [`Client::publish_catalogs`]. Without one, this call waits for the publication.
    pub async fn upload_named_file(&self, request: &UploadRequest, naming: Naming) -> Result<Receipt, ClientError> {
        let catalog = self.open_catalog(&request.account)?;
        let load_catalog = async {
            Box::pin(catalog.get_recent_view()).await;
            std::future::pending().await
        };
        let receipt = tokio::select! {
            result = self.upload_unlisted_file(request) => result?,
            never = load_catalog => never,
        };
        Box::pin(self.list_upload(&catalog, receipt.entry(), naming)).await;
        Ok(receipt)
    }

    /// Like [`Client::upload_named_file`], for a caller that lists the deal itself.
    pub async fn upload_unlisted_file(&self, request: &UploadRequest) -> Result<Receipt, ClientError> {
        Box::pin(crate::secrets::check_content(&request.content, request.digest.size)).await?;
        self.save_deal(request).await
    }

    async fn list_upload(&self, catalog: &Catalog, deal: &DealEntry, naming: Naming) {
        let change = catalog.get_local_view().describe_upload(deal, naming).await;
        let is_durable = catalog.apply_change(change).await.is_ok() && catalog.has_directory();
        self.catalogs.start_publisher(&deal.account_id);
        if !is_durable && let Err(error) = catalog.publish_changes().await {
            tracing::error!(%error, file_id = %deal.file_id, "a saved file is not in the published catalog yet");
        }
    }

    /// Waits until other clients can see every upload of this one. Call it before the program ends.
    ///
    /// Otherwise the next upload, `put` or `renew` with the same data directory publishes the remaining entries.
    pub async fn publish_catalogs(&self) -> Result<(), ClientError> {
        let catalogs: Vec<_> = self.catalogs.by_account.lock().values().map(|open| open.catalog.clone()).collect();
        futures::future::try_join_all(catalogs.iter().map(|catalog| catalog.publish_changes())).await.map(drop)
    }

    /// Lists `deal`, which the ledger has refunded, with the account's next changes.
    pub(crate) fn record_refund(&self, deal: &DealEntry) {
        if let Some(catalog) = self.catalogs.find_catalog(&deal.account_id) {
            let mut change = Change::default();
            change.add_refund(deal);
            catalog.outbox.insert_records(change.0);
        }
    }
}
