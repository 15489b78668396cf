//! Expiry dates and renewals. A renewal is a new deal for the same bytes, under the next sequence number.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{Stream, StreamExt, TryStreamExt};
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::FileId;

use super::download::download_to_temporary_file;
use super::put::{apply_timeout, scale_timeout};
use super::{Archive, ArchiveError, ArchivePath, StoredFile};
use crate::receipt::ReceiptForm;
use crate::{ClientError, Content, UploadRequest};

const MAX_CONCURRENT_LOOKUPS: usize = 2048;

/// One of the account's files.
#[derive(Debug, Clone)]
pub struct OwnedFile {
    pub file_id: FileId,
    /// One of the file's paths, if a manifest lists it.
    pub path: Option<ArchivePath>,
    /// The account's proven deal with the latest expiry.
    pub deal: Result<DealEntry, ClientError>,
}

impl Archive {
    /// Lists the account's manifests, the files in them, and the files that have a receipt in the receipt directory.
    pub async fn list_owned_files(&self) -> Result<BTreeMap<FileId, Option<ArchivePath>>, ArchiveError> {
        let mut files: BTreeMap<_, _> = self.receipts.list_file_ids()?.into_iter().map(|id| (id, None)).collect();
        let manifest_id = self.get_newest_manifest_id().await?;
        let (mut manifests, mut entries) = (self.list_manifests(manifest_id), self.list_entries(manifest_id));
        while let Some(manifest) = manifests.try_next().await? {
            files.insert(manifest.manifest_id, None);
        }
        while let Some(entry) = entries.try_next().await? {
            files.insert(entry.digest.file_id, Some(entry.path));
        }
        Ok(files)
    }

    /// Finds the account's latest deal for each of `files`, in no particular order.
    pub fn find_latest_deals(&self, files: BTreeMap<FileId, Option<ArchivePath>>) -> impl Stream<Item = OwnedFile> {
        let find_deal = move |(file_id, path)| async move {
            let receipt = self.client.get_receipt(file_id, Some(self.account.id)).await;
            OwnedFile { file_id, path, deal: receipt.map(|receipt| *receipt.entry()) }
        };
        futures::stream::iter(files).map(find_deal).buffer_unordered(MAX_CONCURRENT_LOOKUPS)
    }

    /// Reads the file of `deal` from the network and stores it for a new term. The bytes wait in a temporary file.
    pub async fn renew_deal(&self, deal: &DealEntry, timeout: Duration) -> Result<StoredFile, ArchiveError> {
        let permit = self.reserve_download(deal.size).await;
        let path = std::env::temp_dir().join(deal.file_id.to_string());
        let path =
            download_to_temporary_file(self.client.open_file(deal.file_id).await?, &path).await?.into_temp_path();
        drop(permit);
        let content = Content::File { path: (*path).into(), offset: 0 };
        let mut request = UploadRequest::new(self.account.clone(), deal.into(), content);
        request.min_sequence = deal.sequence.saturating_add(1);
        let receipt = apply_timeout(scale_timeout(timeout, deal.size), self.client.upload_file(&request)).await?;
        self.keep_receipt(receipt, ReceiptForm::Compact).await
    }
}
