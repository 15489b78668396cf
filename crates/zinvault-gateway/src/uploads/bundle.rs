//! Takes a bundle from its acceptance to its receipt. It is one spool record, so a crash keeps all of its files or none.
//!
//! The registry has it as the upload of its index.

use std::sync::Arc;
use std::time::Duration;

use hashlink::LruCache;
use parking_lot::Mutex;
use zinvault_catalog::{BundleError, BundleFile, BundlePlan, BundleUpload};
use zinvault_client::bundle::Bundle;
use zinvault_client::receipt::Receipt;
use zinvault_client::wire::{ErrorCode, WireError};
use zinvault_client::{ClientError, FlowId};
use zinvault_ledger::ids::{Credits, FileId};

use super::spooled_request::SpooledRequest;
use super::{Admission, Upload, Uploads, run_blocking, to_disk_error};
use crate::accounts::QUOTE_TIMEOUT;
use crate::admission::Reservation;
use crate::authorization::Grant;
use crate::spool::{SpoolRecord, SpoolWriter, UploadAttributes, UploadHeader};
use crate::tokens::budget::BudgetReservation;

/// Older receipts are built from the network and the catalog again.
const MAX_CACHED_RECEIPTS: usize = 256;
/// A bundle that the balance covers only if other uploads fail waits this long for their results.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(15);

/// The receipts of the latest bundles.
pub(super) struct BundleReceipts(Mutex<LruCache<FileId, Receipt>>);

impl Default for BundleReceipts {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(MAX_CACHED_RECEIPTS)))
    }
}

/// An admitted bundle whose body has arrived. `writer` has the files in their order.
pub(crate) struct ReceivedBundle {
    pub files: Vec<BundleFile>,
    pub writer: Box<SpoolWriter>,
    pub admission: Admission,
    pub received_at_ms: u64,
}

struct BundleTask {
    bundle_upload: BundleUpload,
    upload: Arc<Upload>,
    /// The pending upload of the same bundle, which this one follows.
    earlier_upload: Option<Arc<Upload>>,
    /// Keeps [`Upload::bundle`] alive.
    bundle: Arc<Bundle>,
    flow_id: FlowId,
    record: SpoolRecord,
    budget: Option<BudgetReservation>,
    _quotas: [Reservation; 2],
}

fn convert_error(error: BundleError) -> WireError {
    match error {
        BundleError::Refused(error) => error.into(),
        BundleError::Incomplete(_) => WireError::new(ErrorCode::UploadFailed, error),
        BundleError::Conflict => WireError::new(ErrorCode::NameTaken, error),
    }
}

impl Uploads {
    /// Returns the receipt of a bundle that this gateway has recently saved.
    pub fn find_bundle_receipt(&self, bundle_id: &FileId) -> Option<Receipt> {
        self.bundle_receipts.0.lock().get(bundle_id).cloned()
    }

    /// Reserves the bundle's price, makes it durable and starts its upload.
    ///
    /// While the network does not answer, the bundle is accepted, and its task reserves the price before it sends a file.
    pub async fn submit_bundle(
        self: &Arc<Self>,
        grant: &Grant,
        ReceivedBundle { files, writer, admission, received_at_ms }: ReceivedBundle,
    ) -> Result<Arc<Upload>, WireError> {
        let account_id = grant.key.id;
        let mut bundle_upload = BundleUpload::begin(self.get_catalog(&account_id), files, Default::default())?;
        let digest = bundle_upload.get_bundle().compute_digest();
        let earlier_upload = self.find_upload(&digest.file_id, &account_id).filter(|upload| upload.is_pending());
        let accepted_at_ms =
            earlier_upload.as_ref().and_then(|upload| upload.acceptance.get()).map(|it| it.accepted_at_ms);
        bundle_upload.sign_acceptance(&self.client, accepted_at_ms.unwrap_or(received_at_ms))?;
        let mut budget = self.reserve_bundle_budget(grant, &mut bundle_upload).await?;
        if earlier_upload.is_none() {
            let reservation = bundle_upload.group.reserve_price(&self.client, QUOTE_TIMEOUT);
            match tokio::time::timeout(RESERVATION_TIMEOUT, Box::pin(reservation)).await {
                Ok(Err(ClientError::Refused(refusal))) => return Err(refusal),
                Ok(_) => {}
                Err(_) => {
                    let message = "whether the account can pay for the bundle depends on its pending uploads";
                    return Err(WireError::new(ErrorCode::Busy, message));
                }
            }
        }
        let (uploads, metadata) =
            (self.clone(), SpooledRequest::Bundle(bundle_upload.get_plan().await.into()).encode());
        // A separate task, so that a disconnect cannot leave a spool record without an upload.
        let task = tokio::spawn(async move {
            uploads.clear_failure(digest.file_id, account_id).await?;
            if let Some(budget) = &mut budget {
                budget.persist_for_record(&metadata).await?;
            }
            let attributes = UploadAttributes { metadata, ..UploadAttributes::default() };
            let record = run_blocking(move || writer.commit(UploadHeader { account_id, digest, attributes })).await?;
            Ok(uploads.start_bundle(bundle_upload, record, budget, admission))
        });
        task.await.map_err(|error| to_disk_error(error.into()))?
    }

    /// Reserves the whole price in the token's budget, or if that is too much, the price without the stored files.
    async fn reserve_bundle_budget(
        &self,
        grant: &Grant,
        bundle_upload: &mut BundleUpload,
    ) -> Result<Option<BudgetReservation>, WireError> {
        let group = &mut bundle_upload.group;
        let refusal = match grant.reserve_budget(group.compute_max_price(&self.client)) {
            Err(refusal) => refusal,
            result => return result,
        };
        match tokio::time::timeout(QUOTE_TIMEOUT, Box::pin(group.list_new_files(&self.client))).await {
            Ok(Ok(new_files)) => grant.reserve_budget(group.sum_prices(&self.client, &new_files)),
            _ => Err(refusal),
        }
    }

    /// Continues the bundle of an earlier process.
    pub(super) fn resume_bundle(
        self: &Arc<Self>,
        plan: BundlePlan,
        record: SpoolRecord,
        budget: Option<BudgetReservation>,
        mut admission: Admission,
    ) -> Result<(), ClientError> {
        let size = plan.bundle.files.iter().map(|file| file.size).sum();
        admission.spool_bytes = self.spool_quota.force_reserve(record.account_id, size);
        let bundle_upload = BundleUpload::resume(self.get_catalog(&record.account_id), plan)?;
        self.start_bundle(bundle_upload, record, budget, admission);
        Ok(())
    }

    fn start_bundle(
        self: &Arc<Self>,
        bundle_upload: BundleUpload,
        record: SpoolRecord,
        mut budget: Option<BudgetReservation>,
        Admission { spool_bytes, pending_slot, unsent_slot, stage_timer, .. }: Admission,
    ) -> Arc<Upload> {
        budget.iter_mut().for_each(BudgetReservation::mark_spooled);
        let (SpoolRecord { account_id, digest, .. }, flow_id) = (&record, unsent_slot.flow_id);
        let upload = Upload::new(digest.file_id, *account_id, digest.size, Some(unsent_slot), stage_timer);
        let bundle = Arc::new(bundle_upload.get_bundle().clone());
        let _ = upload.bundle.set(Arc::downgrade(&bundle));
        bundle_upload.get_acceptance().into_iter().for_each(|signed| _ = upload.acceptance.set(signed.acceptance));
        let earlier_upload = {
            let mut registry = self.registry.lock();
            let earlier_upload = registry.find_upload(&digest.file_id, account_id).filter(|upload| upload.is_pending());
            registry.insert_upload(upload.clone());
            earlier_upload
        };
        let _quotas = [spool_bytes, pending_slot];
        let task = BundleTask {
            bundle_upload,
            upload: upload.clone(),
            earlier_upload,
            bundle,
            flow_id,
            record,
            budget,
            _quotas,
        };
        self.spawn_task(self.clone().run_bundle(Box::new(task)));
        upload
    }

    async fn run_bundle(self: Arc<Self>, mut task: Box<BundleTask>) {
        let (bundle_id, account_id) = (task.upload.file_id, task.upload.account_id);
        let start_time = tokio::time::Instant::now();
        if let Some(earlier_upload) = task.earlier_upload.take() {
            task.bundle_upload.group.release_reservation();
            earlier_upload.result.wait().await;
        }
        // With the marker of an earlier upload, a restart would drop this one after it has paid for a file.
        while self.clear_failure(bundle_id, account_id).await.is_err() {
            tokio::time::sleep(self.client.network().time_unit()).await;
        }
        let BundleTask { bundle_upload, bundle, record, upload, flow_id, .. } = &mut *task;
        let get_content = |index: usize| record.to_content_at(bundle.files[..index].iter().map(|file| file.size).sum());
        let result = bundle_upload.save_bundle(&self.client, get_content, *flow_id, Some(upload.clone())).await;
        let (group, is_closed) = (&task.bundle_upload.group, matches!(result, Ok(_) | Err(BundleError::Conflict)));
        let file_prices = group.list_paid_deals().map(|deal| self.counted_deals.claim_price(deal));
        let charge = file_prices.fold(if is_closed { group.closing_price } else { 0 }, Credits::saturating_add);
        task.bundle_upload.group.release_reservation();
        let settlement = task.budget.take().map(|budget| budget.settle_price(charge));
        let result = result.map_err(convert_error);
        self.metrics.record_result(result.is_ok(), start_time.elapsed());
        match &result {
            Ok(receipt) => drop(self.bundle_receipts.0.lock().insert(bundle_id, receipt.clone())),
            Err(error) => self.record_failure(bundle_id, account_id, error).await,
        }
        self.registry.lock().finish_upload(task.upload.clone(), result.map(|receipt| receipt.to_plain()));
        if let Some(settlement) = settlement {
            let _ = settlement.wait_until_durable().await;
        }
        self.spool.release_record(task.record);
    }
}
