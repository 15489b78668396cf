//! The uploads that a gateway knows: all pending ones, and the most recent results.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{SetOnce, watch};
use zinvault_client::bundle::Bundle;
use zinvault_client::receipt::{Acceptance, Receipt};
use zinvault_client::term::has_most_of_term_left;
use zinvault_client::wire::WireError;
use zinvault_client::{AccountKey, Client, Progress, ProgressObserver, Stage, StageDurations, StageTimer};
use zinvault_ledger::ids::{AccountId, FileId};

use super::QueueSlot;

/// Older receipts are fetched from the network again.
const MAX_RECEIPTS: usize = 100_000;
/// Older failures are reported as unknown files.
const MAX_FAILURES: usize = 262_144;

/// One account's upload of one file.
pub(crate) struct Upload {
    pub file_id: FileId,
    pub account_id: AccountId,
    /// Zero for a failure that was restored from its marker.
    pub size: u64,
    pub result: SetOnce<Result<Receipt, WireError>>,
    /// The receipt of the saved upload that this one repeats.
    pub earlier_receipt: OnceLock<Receipt>,
    /// That of its first request, unless an earlier release has accepted that.
    pub acceptance: OnceLock<Acceptance>,
    /// Set if the file is the index of a bundle that the gateway uploads. It lives until that has its result.
    pub bundle: OnceLock<Weak<Bundle>>,
    /// Each further request for these bytes has a receiver until the network has its name.
    pub pending_names: watch::Sender<()>,
    /// Set if the last [`Self::probe_copies`] could not read the whole file.
    is_unreadable: AtomicBool,
    progress: Mutex<Progress>,
    stage_timer: Mutex<StageTimer>,
    /// Held until three holders have acknowledged the bytes.
    unsent_slot: Mutex<Option<QueueSlot>>,
}

impl Upload {
    /// Creates a pending upload whose content is in the spool.
    pub(super) fn new(
        file_id: FileId,
        account_id: AccountId,
        size: u64,
        mut unsent_slot: Option<QueueSlot>,
        mut stage_timer: StageTimer,
    ) -> Arc<Self> {
        stage_timer.finish_stage(Stage::Spool);
        unsent_slot.iter_mut().for_each(|slot| slot.mark_spooled(size));
        Arc::new(Self {
            file_id,
            account_id,
            size,
            result: SetOnce::new(),
            earlier_receipt: OnceLock::new(),
            acceptance: OnceLock::new(),
            bundle: OnceLock::new(),
            pending_names: watch::Sender::new(()),
            is_unreadable: AtomicBool::new(false),
            progress: Mutex::default(),
            stage_timer: Mutex::new(stage_timer),
            unsent_slot: Mutex::new(unsent_slot),
        })
    }

    pub fn is_pending(&self) -> bool {
        self.result.get().is_none()
    }

    /// Returns the last reported progress.
    pub fn get_progress(&self) -> Progress {
        *self.progress.lock()
    }

    /// Returns the time that each finished stage took.
    pub fn get_stage_durations(&self) -> StageDurations {
        self.stage_timer.lock().get_durations()
    }

    /// Tests whether a saved file is still readable, which its receipt does not show.
    ///
    /// After `timeout` it counts as unreadable. The upload that then starts reads it again before it pays.
    pub async fn probe_copies(&self, client: &Client, account: &Arc<AccountKey>, timeout: Duration) {
        if let Some(Ok(receipt)) = self.result.get() {
            let probe = client.is_deal_readable(receipt.saved().volume_id, receipt.entry(), account);
            let is_readable = tokio::time::timeout(timeout, probe).await.unwrap_or(false);
            self.is_unreadable.store(!is_readable, Ordering::Relaxed);
        }
    }

    /// Returns whether the upload is pending, or is readable and has a receipt with most of its term left at `now_ms`.
    pub fn is_live(&self, now_ms: u64) -> bool {
        let is_reusable = |receipt: &Receipt| {
            has_most_of_term_left(receipt.entry(), now_ms) && !self.is_unreadable.load(Ordering::Relaxed)
        };
        self.result.get().is_none_or(|result| result.as_ref().is_ok_and(is_reusable))
    }
}

impl ProgressObserver for Upload {
    fn report_progress(&self, progress: Progress) {
        *self.progress.lock() = progress;
        if progress != Progress::Sending {
            self.unsent_slot.lock().take().into_iter().for_each(QueueSlot::mark_delivered);
        }
    }

    fn report_finished_stage(&self, stage: Stage) {
        self.stage_timer.lock().finish_stage(stage);
    }
}

/// Finds uploads by file and account.
#[derive(Default)]
pub(super) struct Registry {
    /// At most one upload per account, oldest first.
    uploads_by_file: HashMap<FileId, Vec<Arc<Upload>>>,
    saved_uploads: VecDeque<Arc<Upload>>,
    failed_uploads: VecDeque<Arc<Upload>>,
}

impl Registry {
    /// Lists the uploads of `file_id`, oldest first.
    pub fn list_uploads(&self, file_id: &FileId) -> &[Arc<Upload>] {
        self.uploads_by_file.get(file_id).map_or(&[], Vec::as_slice)
    }

    /// Finds the upload of `file_id` by `account_id`.
    pub fn find_upload(&self, file_id: &FileId, account_id: &AccountId) -> Option<Arc<Upload>> {
        self.list_uploads(file_id).iter().find(|upload| upload.account_id == *account_id).cloned()
    }

    /// Adds `upload`, replacing the account's earlier upload of that file.
    pub fn insert_upload(&mut self, upload: Arc<Upload>) {
        let uploads = self.uploads_by_file.entry(upload.file_id).or_insert_with(|| Vec::with_capacity(1));
        for earlier in uploads.extract_if(.., |earlier| earlier.account_id == upload.account_id) {
            let receipt =
                earlier.result.get().and_then(|result| result.as_ref().ok()).or(earlier.earlier_receipt.get());
            receipt.into_iter().for_each(|receipt| drop(upload.earlier_receipt.set(receipt.clone())));
        }
        uploads.push(upload);
    }

    /// Publishes the result of `upload`, and evicts the oldest result of that kind if there are too many.
    pub fn finish_upload(&mut self, upload: Arc<Upload>, result: Result<Receipt, WireError>) {
        let (queue, capacity) = match result {
            Ok(_) => (&mut self.saved_uploads, MAX_RECEIPTS),
            Err(_) => (&mut self.failed_uploads, MAX_FAILURES),
        };
        upload.unsent_slot.lock().take().filter(|_| result.is_ok()).into_iter().for_each(QueueSlot::mark_delivered);
        upload.report_finished_stage(Stage::Proof);
        let _ = upload.result.set(result);
        if queue.len() == capacity
            && let Some(oldest) = queue.pop_front()
            && let Entry::Occupied(mut entry) = self.uploads_by_file.entry(oldest.file_id)
        {
            entry.get_mut().retain(|upload| !Arc::ptr_eq(upload, &oldest));
            if entry.get().is_empty() {
                entry.remove();
            }
        }
        queue.push_back(upload);
    }
}
