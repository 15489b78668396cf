//! Expiry dates and renewals. A renewal is a new deal for the same bytes, under the next sequence number.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::StreamExt;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::FileId;

use super::download::download_to_temporary_file;
use super::put::{apply_timeout, scale_timeout};
use super::{Archive, ArchiveError, MAX_CONCURRENT_LOOKUPS, StoredFile};
use crate::catalog::{Change, Naming, View, compute_next_time};
use crate::receipt::{Receipt, ReceiptForm};
use crate::time::get_current_time_ms;
use crate::{ClientError, Content, UploadRequest};

/// One of the account's files.
#[derive(Debug, Clone)]
pub struct OwnedFile {
    pub file_id: FileId,
    pub size: u64,
    /// The path that got this content last.
    pub path: Option<PathBuf>,
    pub expires_at_ms: u64,
    /// Unset after [`Archive::add_renewal_rule`] stopped its renewal.
    pub is_renewed: bool,
}

/// A file's first and last deal.
#[derive(Debug, Clone)]
pub struct Renewal {
    first_receipt: Receipt,
    last_receipt: Receipt,
    /// Unset if the file needs no new deal.
    pub is_due: bool,
}

impl Renewal {
    /// Returns the deal that expires last.
    pub fn last_deal(&self) -> &DealEntry {
        self.last_receipt.entry()
    }

    /// Returns whether the last deal is a renewal with over half of its term left, as after a repeated command.
    pub fn is_recently_renewed(&self) -> bool {
        let deal = self.last_deal();
        deal != self.first_receipt.entry() && get_current_time_ms() < deal.recorded_at_ms.midpoint(deal.expires_at_ms)
    }
}

impl Archive {
    /// Lists the files in `view` or in the receipt directory whose term ends by `end_ms`, earliest first.
    ///
    /// Files that the network has dropped are left out. Those whose term is unknown go to `report_failure`.
    pub async fn list_expiring_files(
        &self,
        view: &View,
        end_ms: u64,
        report_failure: impl Fn(FileId, ClientError),
    ) -> Result<Vec<OwnedFile>, ArchiveError> {
        let (rules, mut cursor, mut files) = (view.read_renewal_rules().await, view.list_files(), Vec::new());
        let mut unlisted_ids = BTreeSet::from_iter(self.receipts.list_file_ids()?);
        while let Some(file) = cursor.read_file().await.or_else(|| unlisted_ids.first().map(|&id| id.into())) {
            unlisted_ids.remove(&file.file_id);
            let expires_at_ms = file.get_latest_deal().map_or(0, |deal| deal.expires_at_ms);
            if expires_at_ms <= end_ms {
                let (path, is_renewed) = (file.get_latest_path().map(Path::to_owned), rules.is_renewed(&file));
                files.push(OwnedFile { file_id: file.file_id, size: file.size, path, expires_at_ms, is_renewed });
            }
        }
        let now_ms = get_current_time_ms();
        let uncertain_files: Vec<_> = files.extract_if(.., |file| file.expires_at_ms <= now_ms).collect();
        let mut results = futures::stream::iter(uncertain_files)
            .map(|file| async move { (self.client.find_deal(file.file_id, Some(self.account.id)).await, file) })
            .buffer_unordered(MAX_CONCURRENT_LOOKUPS);
        let mut dropped_count = 0;
        while let Some((result, file)) = results.next().await {
            match result.map(|deal| deal.entry) {
                Ok(deal) if deal.expires_at_ms > end_ms => {}
                Ok(DealEntry { size, expires_at_ms, .. }) => files.push(OwnedFile { size, expires_at_ms, ..file }),
                Err(ClientError::NotFound { .. }) => dropped_count += u64::from(file.is_renewed),
                Err(error) => report_failure(file.file_id, error),
            }
        }
        if dropped_count > 0 {
            tracing::warn!("{dropped_count} files have expired and are no longer stored; see `ls --versions`");
        }
        files.sort_by_key(|file| (file.expires_at_ms, file.file_id));
        Ok(files)
    }

    /// Fetches the account's receipts for `file_id`. The result is due unless the file was renewed recently.
    pub async fn plan_renewal(&self, file_id: FileId) -> Result<Renewal, ArchiveError> {
        let receipts = self.client.list_receipts(file_id, Some(self.account.id)).await?;
        let last_receipt = receipts.iter().max_by_key(|receipt| receipt.entry().sequence).unwrap_or(&receipts[0]);
        let renewal = Renewal { first_receipt: receipts[0].clone(), last_receipt: last_receipt.clone(), is_due: true };
        Ok(Renewal { is_due: !renewal.is_recently_renewed(), ..renewal })
    }

    /// Builds a change of the size that [`Archive::renew_file`] would apply.
    pub async fn predict_renewal(&self, renewal: &Renewal) -> Result<Change, ArchiveError> {
        let deal = if renewal.is_due { self.predict_deal(&renewal.last_deal().into()) } else { *renewal.last_deal() };
        self.describe_last_deal(renewal, &deal).await
    }

    /// Stores the file for a new term if `renewal` is due. In any case it lists the last deal and saves the receipts.
    pub async fn renew_file(&self, renewal: &Renewal, timeout: Duration) -> Result<StoredFile, ArchiveError> {
        self.keep_receipt(renewal.first_receipt.clone(), ReceiptForm::Compact).await?;
        let receipt = match renewal.is_due {
            true => self.renew_deal(renewal.last_deal(), timeout).await?,
            false => renewal.last_receipt.clone(),
        };
        self.catalog()?.apply_change(self.describe_last_deal(renewal, receipt.entry()).await?).await?;
        self.keep_receipt(receipt, ReceiptForm::Compact).await
    }

    async fn describe_last_deal(&self, renewal: &Renewal, deal: &DealEntry) -> Result<Change, ArchiveError> {
        let view = self.catalog()?.get_local_view();
        if deal == renewal.first_receipt.entry() || view.has_deal(deal).await {
            return Ok(Change::default());
        }
        let mut change = match view.find_file(&deal.file_id).await {
            Some(_) => view.describe_renewal(deal).await,
            None => view.describe_upload(deal, Naming::default()).await,
        };
        // A listed renewal counts as finished, so it must not lack one of the file's paths.
        view.check_runs_readable()?;
        change.add_deal(renewal.first_receipt.entry());
        change.add_first_receipt(&renewal.first_receipt.to_proofs());
        Ok(change)
    }

    /// Reads the file of `deal` from the network and stores it again. The bytes wait in a temporary file.
    async fn renew_deal(&self, deal: &DealEntry, timeout: Duration) -> Result<Receipt, ArchiveError> {
        let permit = self.reserve_download(deal.size).await;
        let path = std::env::temp_dir().join(deal.file_id.to_string());
        let path =
            download_to_temporary_file(self.client.open_file(deal.file_id).await?, &path).await?.into_temp_path();
        drop(permit);
        let content = Content::File { path: (*path).into(), offset: 0 };
        let mut request = UploadRequest::new(self.account.clone(), deal.into(), content);
        request.min_sequence = deal.sequence.saturating_add(1);
        apply_timeout(scale_timeout(timeout, deal.size), self.client.save_deal(&request)).await
    }

    /// Adds a rule to `change` that resumes or stops the renewal of `name`, a path or a file id.
    pub async fn add_renewal_rule(
        &self,
        view: &View,
        change: &mut Change,
        name: &[u8],
        is_renewed: bool,
    ) -> Result<(), ArchiveError> {
        let file_id = str::from_utf8(name).ok().and_then(|text| text.parse::<FileId>().ok());
        let name = file_id.map_or(name.strip_suffix(b"/").unwrap_or(name).to_vec(), |id| id.to_string().into());
        let is_known = match file_id {
            Some(id) => view.find_file(&id).await.is_some() || self.receipts.get_receipt_path(&id).exists(),
            None if view.find_entry(&name).await.is_some() => true,
            None => view.list_entries(&[&name[..], b"/"].concat()).read_entry().await.is_some(),
        };
        if !is_known {
            view.check_complete()?;
            return Err(ArchiveError::UnknownPath { path: String::from_utf8_lossy(&name).into() });
        }
        let last_time_ms = view.read_renewal_rules().await.0.values().map(|rule| rule.time_ms).max();
        change.set_renewal(&name, is_renewed, compute_next_time(last_time_ms));
        Ok(())
    }
}
