//! Takes each upload from admission through the spool to its receipt or failure, whether or not its client waits.

mod bundle;
mod charge;
mod cpu_overload;
mod flow_shares;
mod listing;
mod names;
mod registry;
mod send_queue;
mod spooled_request;

use std::collections::{HashMap, HashSet};
use std::io;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::SetOnce;
use tokio::task::spawn_blocking;
use zinvault_catalog::{Catalog, CatalogClient};
use zinvault_client::config::GatewayLimits;
use zinvault_client::receipt::{Acceptance, Receipt};
use zinvault_client::time::get_current_time_ms;
use zinvault_client::wire::{ErrorCode, WireError};
use zinvault_client::{AccountKey, Client, EarlyLookup, FileDigest, FlowId, ReadCache, StageTimer, UploadRequest};
use zinvault_ledger::ids::{AccountId, FileId};

use bundle::BundleReceipts;
pub(crate) use bundle::ReceivedBundle;
use charge::{Charge, CountedDeals};
use cpu_overload::{CpuGuard, CpuSlot};
pub(crate) use listing::{Commitment, Listing, ListingReceiver, build_write};
use names::{ListedNames, PendingName, PendingNames};
pub(crate) use names::{NameId, build_concurrent_write_error, build_name_taken_error};
use registry::Registry;
pub(crate) use registry::Upload;
pub(crate) use send_queue::compute_flow_id;
use send_queue::{PendingFiling, QueueSlot, SendQueue};
use spooled_request::SpooledRequest;

use crate::accounts::Accounts;
use crate::admission::{Quota, Reservation};
use crate::authorization::Grant;
use crate::metrics::UploadMetrics;
use crate::spool::{Failure, FailureStore, Spool, SpoolRecord, SpoolWriter, UploadAttributes, UploadHeader};
use crate::tokens::budget::Budgets;

/// A start deletes older failure markers, unless their uploads are still in the spool.
const FAILURE_RETENTION_MS: u64 = 30 * 24 * 3600 * 1000;

/// What one upload may occupy.
pub(crate) struct Admission {
    pub spool_bytes: Reservation,
    pending_slot: Reservation,
    unsent_slot: QueueSlot,
    filing: Option<PendingFiling>,
    cpu_slot: Option<CpuSlot>,
    stage_timer: StageTimer,
    early_lookup: Option<EarlyLookup>,
    /// When the whole body had arrived. Unknown for the spool record of an earlier release.
    accepted_at_ms: Option<u64>,
}

/// A complete request body that is not durable yet.
pub(crate) enum ReceivedBody {
    Memory(Vec<u8>),
    File(Box<SpoolWriter>),
}

/// An admitted upload whose body has arrived.
pub(crate) struct ReceivedUpload {
    pub digest: FileDigest,
    pub body: ReceivedBody,
    /// Set if `body` is the ciphertext of a private file.
    pub plaintext: Option<FileDigest>,
    pub admission: Admission,
    pub buffer_bytes: Reservation,
}

/// A durable upload request.
pub(crate) struct Submission {
    pub upload: Arc<Upload>,
    pub acceptance: Acceptance,
    pub name_id: Option<NameId>,
    /// Whether the file is known to get its receipt even if the name fails.
    pub has_separate_name: bool,
}

/// The upload pipeline of a gateway.
pub(crate) struct Uploads {
    pub spool: Spool,
    pub pending_quota: Arc<Quota>,
    pub send_queue: Arc<SendQueue>,
    pub spool_quota: Arc<Quota>,
    pub pending_names: PendingNames,
    pub read_cache: Arc<ReadCache>,
    pub metrics: UploadMetrics,
    cpu_guard: Arc<CpuGuard>,
    listed_names: ListedNames,
    bundle_receipts: BundleReceipts,
    counted_deals: CountedDeals,
    client: Arc<Client>,
    catalogs: HashMap<AccountId, Arc<Catalog>>,
    failures: FailureStore,
    /// The uploads that have a marker in `failures`.
    failure_keys: Mutex<HashSet<(FileId, AccountId)>>,
    registry: Mutex<Registry>,
    stop_signal: SetOnce<()>,
}

/// Converts an error of the gateway's own disk.
pub(crate) fn to_disk_error(error: io::Error) -> WireError {
    tracing::error!(%error, "cannot write to the data directory");
    WireError::new(ErrorCode::Unavailable, format!("the gateway cannot store the upload: {error}"))
}

/// Runs disk I/O off the async threads.
pub(crate) async fn run_blocking<T: Send + 'static>(
    operation: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Result<T, WireError> {
    spawn_blocking(operation).await.map_err(io::Error::from).flatten().map_err(to_disk_error)
}

impl Uploads {
    /// Opens the spool under `data_directory` and restarts its uploads.
    pub fn resume(
        client: Arc<Client>,
        accounts: &Accounts,
        budgets: &Arc<Budgets>,
        data_directory: &Path,
        limits: GatewayLimits,
    ) -> io::Result<Arc<Self>> {
        let (spool, records) = Spool::open(&data_directory.join("spool"))?;
        let (failure_store, failures) = FailureStore::open(&data_directory.join("failures"))?;
        let open_catalog = |key: &Arc<AccountKey>| client.open_catalog(key).map(|catalog| (key.id, catalog));
        let catalogs = accounts.list_keys().map(open_catalog).collect::<Result<_, _>>().map_err(io::Error::other)?;
        let uploads = Arc::new(Self {
            catalogs,
            spool,
            pending_quota: Quota::new("pending upload slots", limits.max_pending_uploads as u64),
            send_queue: SendQueue::new(&limits),
            spool_quota: Quota::new("spool bytes", limits.max_spool_bytes),
            pending_names: PendingNames::default(),
            read_cache: ReadCache::new(client.clone(), limits.max_cache_bytes),
            metrics: UploadMetrics::default(),
            cpu_guard: Arc::default(),
            listed_names: ListedNames::new(),
            bundle_receipts: BundleReceipts::default(),
            counted_deals: CountedDeals::default(),
            client,
            failures: failure_store,
            failure_keys: Mutex::default(),
            registry: Mutex::default(),
            stop_signal: SetOnce::new(),
        });
        uploads.restore_failures(failures, &records)?;
        tracing::info!(upload_count = records.len(), "resuming spooled uploads");
        for record in records {
            let (file_id, account_id) = (record.digest.file_id, record.account_id);
            if uploads.failure_keys.lock().contains(&(file_id, account_id)) {
                uploads.spool.release_record(record);
            } else if let Some(account) = accounts.find_by_id(&account_id) {
                let mut admission = Admission {
                    spool_bytes: uploads.spool_quota.force_reserve(account_id, record.digest.size),
                    pending_slot: uploads.pending_quota.force_reserve(account_id, 1),
                    filing: None,
                    cpu_slot: None,
                    unsent_slot: uploads.send_queue.force_reserve(account_id),
                    stage_timer: StageTimer::start(),
                    early_lookup: None,
                    accepted_at_ms: None,
                };
                let budget = budgets.resume_reservation(&record.attributes.metadata);
                let mut listing = match SpooledRequest::decode(&record.attributes.metadata)? {
                    SpooledRequest::File { accepted_at_ms, listing } => {
                        admission.accepted_at_ms = accepted_at_ms;
                        Listing::resume(&uploads.catalogs[&account_id], &listing)
                    }
                    SpooledRequest::Bundle(plan) => {
                        uploads.resume_bundle(*plan, record, budget, admission).map_err(io::Error::other)?;
                        continue;
                    }
                };
                listing.budget = budget;
                let name = listing.register_name(&uploads.pending_names, file_id).map_err(io::Error::other)?;
                if name.as_ref().is_some_and(|name| uploads.failure_keys.lock().contains(&(name.id, account_id))) {
                    listing.budget.take().map(|budget| budget.settle_price(0));
                    uploads.spool.release_record(record);
                } else {
                    uploads.start_upload(account.key.clone(), record, listing, name, admission, true);
                }
            } else {
                // Its reservation stays too.
                drop(budgets.resume_reservation(&record.attributes.metadata));
                tracing::warn!(%file_id, %account_id, "an upload stays in the spool until its account is configured");
            }
        }
        budgets.cancel_unresumed_reservations();
        for catalog in uploads.catalogs.values() {
            let catalog = catalog.clone();
            uploads.spawn_task(async move { catalog.run_publisher().await });
        }
        Ok(uploads)
    }

    fn restore_failures(&self, mut failures: Vec<Failure>, records: &[SpoolRecord]) -> io::Result<()> {
        let spooled_keys: HashSet<_> =
            records.iter().map(|record| (record.digest.file_id, record.account_id)).collect();
        failures.sort_by_key(|failure| failure.failed_at_ms);
        for Failure { file_id, account_id, failed_at_ms, error } in failures {
            let is_expired = get_current_time_ms().saturating_sub(failed_at_ms) > FAILURE_RETENTION_MS;
            if is_expired && !spooled_keys.contains(&(file_id, account_id)) {
                self.failures.remove_failure(&file_id, &account_id)?;
                continue;
            }
            self.failure_keys.lock().insert((file_id, account_id));
            self.register_failure(file_id, account_id, error);
        }
        Ok(())
    }

    /// Stops all uploads and leaves them in the spool.
    pub fn stop_tasks(&self) {
        let _ = self.stop_signal.set(());
    }

    fn spawn_task(self: &Arc<Self>, task: impl Future<Output = ()> + Send + 'static) {
        let (uploads, task) = (self.clone(), Box::pin(task));
        tokio::spawn(async move {
            tokio::select! {
                () = task => {}
                _ = uploads.stop_signal.wait() => {}
            }
        });
    }

    /// Returns the catalog of a configured account.
    pub fn get_catalog(&self, account_id: &AccountId) -> &Arc<Catalog> {
        &self.catalogs[account_id]
    }

    /// Lists the uploads of `file_id`, oldest first.
    pub fn list_uploads(&self, file_id: &FileId) -> Vec<Arc<Upload>> {
        self.registry.lock().list_uploads(file_id).to_vec()
    }

    /// Finds the upload of `file_id` by `account_id`.
    pub fn find_upload(&self, file_id: &FileId, account_id: &AccountId) -> Option<Arc<Upload>> {
        self.registry.lock().find_upload(file_id, account_id)
    }

    /// Fails with a permanent error if the network or an empty spool cannot take a file of `size` bytes.
    pub fn check_file_size(&self, size: u64) -> Result<(), WireError> {
        self.check_size_limit(size, self.spool_quota.get_limit(), "the gateway's `max_spool_bytes`")
    }

    /// Like [`Self::check_file_size`], for the parts of a multipart upload. Their assembled copy needs as much space
    /// again, which an account gets only while it holds less than what is free.
    pub fn check_multipart_size(&self, size: u64) -> Result<(), WireError> {
        let max_size = self.spool_quota.get_limit().saturating_sub(1) / 2;
        self.check_size_limit(size, max_size, "the parts must total under half of the gateway's `max_spool_bytes`")
    }

    fn check_size_limit(&self, size: u64, max_size: u64, limit_description: &str) -> Result<(), WireError> {
        self.client.network().check_file_size(size)?;
        if size > max_size {
            let message = format!("the file's {size} bytes exceed the limit of {max_size} ({limit_description})");
            return Err(WireError::new(ErrorCode::FileTooLarge, message));
        }
        Ok(())
    }

    /// Reserves room for an upload of `size` bytes, before any of them is read.
    pub fn admit_upload(&self, account_id: AccountId, flow_id: FlowId, size: u64) -> Result<Admission, WireError> {
        self.cpu_guard.check_flow((account_id, flow_id))?;
        self.send_queue.record_finalized_height(self.client.get_finalized_height());
        let admit_filing = || self.send_queue.admit_filing((account_id, flow_id), self.client.estimate_sealing_wait());
        Ok(Admission {
            unsent_slot: self.send_queue.try_reserve(account_id, flow_id)?,
            pending_slot: self.pending_quota.try_reserve(account_id, 1)?,
            spool_bytes: self.spool_quota.try_reserve(account_id, size)?,
            filing: (!self.client.is_migrating(account_id, flow_id)).then(admit_filing).transpose()?,
            cpu_slot: Some(self.cpu_guard.add_upload((account_id, flow_id))),
            stage_timer: StageTimer::start(),
            early_lookup: None,
            accepted_at_ms: None,
        })
    }

    /// Makes `body` durable and starts its upload, unless it has no name and joins a pending upload.
    ///
    /// See [`Upload::probe_copies`] for `probe_timeout`.
    pub async fn submit_upload(
        self: &Arc<Self>,
        account: &Grant,
        ReceivedUpload { digest, body, mut admission, buffer_bytes, .. }: ReceivedUpload,
        mut listing: Listing,
        probe_timeout: Duration,
    ) -> Result<Submission, WireError> {
        listing.apply_grant(account)?;
        let earlier_upload = self.find_upload(&digest.file_id, &account.key.id);
        // A request that is repeated while its file is pending keeps its first time.
        let first_acceptance = earlier_upload.as_ref().filter(|it| it.is_pending()).and_then(|it| it.acceptance.get());
        let accepted_at_ms = first_acceptance.map_or_else(get_current_time_ms, |it| it.accepted_at_ms);
        let acceptance = Acceptance { account_id: account.key.id, digest, accepted_at_ms };
        admission.accepted_at_ms = Some(accepted_at_ms);
        if let Some(upload) = &earlier_upload {
            upload.probe_copies(&self.client, &account.key, probe_timeout).await;
        }
        let live_upload = earlier_upload.filter(|upload| upload.is_live(get_current_time_ms()));
        let is_joining = live_upload.is_some();
        let is_paid = match live_upload {
            Some(upload) if !listing.has_path() && upload.result.get().is_none() => {
                return Ok(Submission { upload, acceptance, name_id: None, has_separate_name: false });
            }
            Some(_) => true,
            None => {
                let (file_id, account_id) = (digest.file_id, account.key.id);
                admission.early_lookup = Some(match admission.unsent_slot.is_bulk_work(digest.size) {
                    true => self.client.start_bulk_lookup(file_id, account_id),
                    false => self.client.start_lookup(file_id, account_id),
                });
                account.check_balance(&self.client, &digest, listing.quote_price()?).await?
            }
        };
        if is_paid {
            Box::pin(listing.check_name_balance(&self.client, &account.key, &digest.file_id)).await?;
        }
        listing.reserve_budget(&self.client, account, &digest, is_joining).await?;
        let request =
            SpooledRequest::File { accepted_at_ms: Some(accepted_at_ms), listing: listing.encode_metadata().await };
        let (uploads, account, metadata) = (self.clone(), account.key.clone(), request.encode());
        let name = listing.register_name(&self.pending_names, digest.file_id)?;
        let (name_id, has_separate_name) =
            (name.as_ref().map(|name| name.id), is_paid || listing.is_durable_with_guard());
        // A separate task, so that a disconnect cannot leave a spool record without an upload.
        let task = tokio::spawn(async move {
            let account_id = account.id;
            uploads.clear_failure(digest.file_id, account_id).await?;
            if let Some(budget) = &mut listing.budget {
                budget.persist_for_record(&metadata).await?;
            }
            let attributes = UploadAttributes { metadata, ..UploadAttributes::default() };
            let header = UploadHeader { account_id, digest, attributes };
            let record = match body {
                ReceivedBody::Memory(bytes) => {
                    uploads.spool.append(header, admission.unsent_slot.share_bytes(bytes)).await.map_err(to_disk_error)
                }
                ReceivedBody::File(writer) => run_blocking(move || writer.commit(header)).await,
            };
            drop(buffer_bytes);
            let upload = uploads.start_upload(account, record?, listing, name, admission, false);
            Ok(Submission { upload, acceptance, name_id, has_separate_name })
        });
        task.await.map_err(|error| to_disk_error(error.into()))?
    }

    /// Starts the upload of `record`, or joins the account's running upload of the same file.
    fn start_upload(
        self: &Arc<Self>,
        account: Arc<AccountKey>,
        record: SpoolRecord,
        mut listing: Listing,
        name: Option<PendingName>,
        admission: Admission,
        is_resumed: bool,
    ) -> Arc<Upload> {
        listing.budget.iter_mut().for_each(|budget| budget.mark_spooled());
        let (file_id, mut registry) = (record.digest.file_id, self.registry.lock());
        // If the running upload failed while this one was being spooled, its marker applies to both.
        let has_marker = self.failure_keys.lock().contains(&(file_id, account.id));
        let is_cached = !admission.unsent_slot.is_bulk_work(record.digest.size);
        let earlier_upload = registry.find_upload(&file_id, &account.id);
        let (upload, request) = match earlier_upload.filter(|it| has_marker || it.is_live(get_current_time_ms())) {
            Some(upload) => (upload, None),
            None => {
                let (flow_id, buffer) = (admission.unsent_slot.flow_id, admission.unsent_slot.get_buffer());
                let upload = Upload::new(
                    file_id,
                    account.id,
                    record.digest.size,
                    Some(admission.unsent_slot),
                    admission.stage_timer,
                );
                if let Some(accepted_at_ms) = admission.accepted_at_ms {
                    let _ = upload.acceptance.set(Acceptance {
                        account_id: account.id,
                        digest: record.digest,
                        accepted_at_ms,
                    });
                }
                registry.insert_upload(upload.clone());
                let request = UploadRequest {
                    is_resumed,
                    // An earlier release may have spooled the content without a scan.
                    is_scanned: !is_resumed,
                    flow_id,
                    buffer,
                    early_lookup: admission.early_lookup,
                    observer: Some(upload.clone()),
                    ..UploadRequest::new(account, record.digest, record.to_content())
                };
                (upload, Some(request))
            }
        };
        let Admission { pending_slot, spool_bytes, filing, cpu_slot, .. } = admission;
        let _pending_name = (request.is_none() && listing.has_path()).then(|| upload.pending_names.subscribe());
        let task = UploadTask {
            upload: upload.clone(),
            _pending_name,
            request,
            is_cached,
            filing,
            _cpu_slot: cpu_slot,
            listing,
            name,
            record,
            pending_slot,
            spool_bytes,
        };
        self.spawn_task(self.clone().run_upload(Box::new(task)));
        upload
    }

    /// Clients get the receipt only once the network also has the sender's write.
    async fn run_upload(self: Arc<Self>, mut task: Box<UploadTask>) {
        let settlement;
        if let Some(request) = &task.request {
            let start_time = std::time::Instant::now();
            let result = {
                let upload = pin!(task.listing.upload_file(&self.client, request));
                if task.is_cached {
                    self.read_cache.cache_upload(request, task.record.hold_content(), upload).await
                } else {
                    upload.await
                }
            };
            let result = result.map_err(WireError::from);
            task.filing.take().filter(|_| result.is_ok()).into_iter().for_each(PendingFiling::mark_saved);
            let charge =
                task.listing.take_charge(&self.client, &self.counted_deals, result.as_ref().ok(), Some(request));
            match &result {
                Ok(receipt) => {
                    Box::pin(self.finish_listing(task.listing, &task.upload, receipt, task.name.as_ref())).await
                }
                Err(error) => Box::pin(self.record_failure(task.upload.file_id, task.upload.account_id, error)).await,
            }
            settlement = charge.map(Charge::settle_budget);
            self.metrics.record_result(result.is_ok(), start_time.elapsed());
            drop(task.pending_slot);
            self.registry.lock().finish_upload(task.upload.clone(), result);
        } else {
            let receipt = task.upload.result.wait().await.as_ref().ok();
            let charge = task.listing.take_charge(&self.client, &self.counted_deals, receipt, None);
            if let Some(receipt) = receipt {
                Box::pin(self.finish_listing(task.listing, &task.upload, receipt, task.name.as_ref())).await;
            }
            settlement = charge.map(Charge::settle_budget);
        }
        if let Some(settlement) = settlement {
            let _ = settlement.wait_until_durable().await;
        }
        self.spool.release_record(task.record);
        drop(task.spool_bytes);
    }

    /// The failure of a name is kept like that of a file, under the name's id.
    async fn finish_listing(
        &self,
        listing: Listing,
        upload: &Arc<Upload>,
        receipt: &Receipt,
        name: Option<&PendingName>,
    ) {
        let result = listing.finish_write(&self.client, receipt, name).await;
        let Some(name) = name else { return };
        if let Err(error) = result {
            self.record_failure(name.id, receipt.entry().account_id, &error).await;
            self.register_failure(name.id, receipt.entry().account_id, error);
        } else {
            self.listed_names.insert_name(name.id, upload);
        }
    }

    fn register_failure(&self, file_id: FileId, account_id: AccountId, error: WireError) {
        let (upload, mut registry) =
            (Upload::new(file_id, account_id, 0, None, StageTimer::start()), self.registry.lock());
        registry.insert_upload(upload.clone());
        registry.finish_upload(upload, Err(error));
    }

    /// Returns once the failure is durable. Until then the upload counts as pending.
    async fn record_failure(&self, file_id: FileId, account_id: AccountId, error: &WireError) {
        tracing::warn!(%file_id, %account_id, %error, "upload failed");
        loop {
            let failure = Failure { file_id, account_id, failed_at_ms: get_current_time_ms(), error: error.clone() };
            let store = self.failures.clone();
            if run_blocking(move || store.insert_failure(&failure)).await.is_ok() {
                self.failure_keys.lock().insert((file_id, account_id));
                return;
            }
            tokio::time::sleep(Duration::from_secs(5)).await;
        }
    }

    async fn clear_failure(&self, file_id: FileId, account_id: AccountId) -> Result<(), WireError> {
        if self.failure_keys.lock().contains(&(file_id, account_id)) {
            let store = self.failures.clone();
            run_blocking(move || store.remove_failure(&file_id, &account_id)).await?;
            self.failure_keys.lock().remove(&(file_id, account_id));
        }
        Ok(())
    }
}

struct UploadTask {
    upload: Arc<Upload>,
    /// `None` if another task sends the same bytes.
    request: Option<UploadRequest>,
    is_cached: bool,
    filing: Option<PendingFiling>,
    _cpu_slot: Option<CpuSlot>,
    listing: Listing,
    name: Option<PendingName>,
    /// See [`Upload::pending_names`].
    _pending_name: Option<tokio::sync::watch::Receiver<()>>,
    record: SpoolRecord,
    pending_slot: Reservation,
    spool_bytes: Reservation,
}
