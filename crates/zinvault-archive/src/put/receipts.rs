//! Saves the receipts of a stored file. An upload of a renewed file returns only the latest.

use zinvault_client::receipt::{Receipt, ReceiptForm};
use zinvault_client::term::has_most_of_term_left;
use zinvault_client::time::get_current_time_ms;

use super::{Run, StoredFile, apply_timeout};
use crate::{Archive, ArchiveError};

impl Run {
    /// Saves `receipt`, and the file's first receipt if the directory lacks it.
    ///
    /// The result has the first receipt only while most of its term is left and its deal is readable.
    pub(super) async fn save_receipts(&self, receipt: Receipt, form: ReceiptForm) -> Result<StoredFile, ArchiveError> {
        let latest = self.archive.keep_receipt(receipt, form).await?;
        let Some(receipt) = Box::pin(self.fetch_missing_first_receipt(&latest.receipt)).await else {
            return Ok(latest);
        };
        let first = self.archive.keep_receipt(receipt, form).await?;
        let is_recent = has_most_of_term_left(first.receipt.entry(), get_current_time_ms());
        Ok(if is_recent && Box::pin(self.is_still_stored(&first.receipt)).await { first } else { latest })
    }

    /// A failure is only a warning, since the file is stored and the next run repeats the request.
    async fn fetch_missing_first_receipt(&self, latest_receipt: &Receipt) -> Option<Receipt> {
        let (Archive { client, account, receipts, .. }, deal) = (&self.archive, latest_receipt.entry());
        if deal.sequence == 0 || receipts.get_receipt_path(&deal.file_id).exists() {
            return None;
        }
        let _permit = self.read_permits.acquire().await;
        match apply_timeout(self.options.timeout, client.get_receipt(deal.file_id, Some(account.id))).await {
            Ok(receipt) => (receipt.entry().sequence < deal.sequence).then_some(receipt),
            Err(error) => {
                tracing::warn!(%error, "cannot fetch the first receipt of file {}; run `put` again", deal.file_id);
                None
            }
        }
    }
}
