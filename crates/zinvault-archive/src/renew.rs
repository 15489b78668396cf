//! Renews one file. A renewal is a new deal for the same bytes, under the next sequence number.

use std::time::Duration;

use zinvault_catalog::{Change, Naming, View};
use zinvault_client::receipt::Receipt;
use zinvault_client::term::has_most_of_term_left;
use zinvault_client::time::get_current_time_ms;
use zinvault_client::{Content, UploadRequest};
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::FileId;

use super::download::download_to_temporary_file;
use super::put::{apply_timeout, scale_timeout};
use super::{Archive, ArchiveError};

/// A file's first and last deal.
#[derive(Debug, Clone)]
pub struct Renewal {
    pub(super) first_receipt: Receipt,
    /// The others that holders still have.
    intermediate_receipts: Vec<Receipt>,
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
        deal != self.first_receipt.entry() && has_most_of_term_left(deal, get_current_time_ms())
    }
}

impl Archive {
    /// Fetches the account's receipts for `file_id`. The result is due unless the file was renewed recently.
    pub async fn plan_renewal(&self, file_id: FileId) -> Result<Renewal, ArchiveError> {
        let receipts = self.client.list_readable_receipts(file_id, self.account.id).await?;
        let last_receipt = receipts.iter().max_by_key(|receipt| receipt.entry().sequence).unwrap_or(&receipts[0]);
        let intermediate_receipts =
            receipts[1..].iter().filter(|it| it.entry() != last_receipt.entry()).cloned().collect();
        let renewal = Renewal {
            first_receipt: receipts[0].clone(),
            intermediate_receipts,
            last_receipt: last_receipt.clone(),
            is_due: true,
        };
        Ok(Renewal { is_due: !renewal.is_recently_renewed(), ..renewal })
    }

    /// Builds a change of the size that [`Archive::renew_file`] would apply.
    pub async fn predict_renewal(&self, renewal: &Renewal) -> Result<Change, ArchiveError> {
        let deal = if renewal.is_due { self.predict_deal(&renewal.last_deal().into()) } else { *renewal.last_deal() };
        Ok(describe_last_deal(&self.catalog()?.get_local_view(), renewal, &deal).await)
    }

    /// Stores the file for a new term if `renewal` is due. In any case it queues the change that lists the last deal, and returns its receipt.
    pub async fn renew_file(&self, renewal: &Renewal, timeout: Duration) -> Result<Receipt, ArchiveError> {
        let receipt = match renewal.is_due {
            true => self.renew_deal(renewal.last_deal(), timeout).await?,
            false => renewal.last_receipt.clone(),
        };
        let catalog = self.catalog()?;
        let view = catalog.get_local_view();
        catalog.queue_change(describe_last_deal(&view, renewal, receipt.entry()).await);
        view.check_queried_blocks()?;
        Ok(receipt)
    }

    /// Reads the file of `deal` from the network and stores it again. The bytes wait in a temporary file.
    async fn renew_deal(&self, deal: &DealEntry, timeout: Duration) -> Result<Receipt, ArchiveError> {
        let permit = self.reserve_download(deal.size).await;
        let path = std::env::temp_dir().join(deal.file_id.to_string());
        let path = download_to_temporary_file(
            self.client.open_queued_file(deal.file_id, Some(self.account.clone()), deal.size).await?,
            &path,
        )
        .await?
        .into_temp_path();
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
        let file_id = match file_id {
            Some(id) if view.find_file(&id).await.is_some() => Some(id),
            Some(id) => self.list_receipt_file_ids().await?.take(&id),
            None => None,
        };
        let name = file_id.map_or(name.strip_suffix(b"/").unwrap_or(name).to_vec(), |id| id.to_string().into());
        let is_known = match file_id {
            Some(_) => true,
            None if name.is_empty() => false,
            None => {
                let versions = view.copy_versions(&name).await;
                let is_known = !versions.is_empty() || view.list_tree(&name).read_entry().await.is_some();
                if !is_renewed {
                    change.append(versions);
                }
                is_known
            }
        };
        if !is_known {
            view.check_complete()?;
            return Err(ArchiveError::UnknownPath { path: String::from_utf8_lossy(&name).into() });
        }
        change.set_renewal(&name, is_renewed);
        Ok(())
    }
}

/// Lists `deal` with all that `view` can read of its file. Paths that it cannot read keep their term, and so stay due.
async fn describe_last_deal(view: &View, renewal: &Renewal, deal: &DealEntry) -> Change {
    let first_deal = renewal.first_receipt.entry();
    if deal == first_deal && deal.sequence == 0 {
        return Change::default();
    }
    let mut change = match view.find_file(&deal.file_id).await {
        Some(file) if view.has_deal(deal).await && view.is_listed_until(&file, deal.expires_at_ms).await => {
            return Change::default();
        }
        None if view.check_runs_readable().is_ok() => view.describe_upload(deal, Naming::default()).await,
        _ => view.describe_renewal(deal).await,
    };
    // Of several first receipts the earliest wins, so this hides none in an unreadable part.
    change.add_deal(first_deal);
    change.add_first_receipt(&renewal.first_receipt.to_proofs());
    for receipt in renewal.intermediate_receipts.iter().chain([&renewal.last_receipt]) {
        if ![first_deal, deal].contains(&receipt.entry()) {
            change.add_renewal_receipt(&receipt.to_proofs());
        }
    }
    change
}
