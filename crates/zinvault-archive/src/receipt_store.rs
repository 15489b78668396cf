//! Receipts on the local disk. A compact receipt's chain proof lies in the `proofs` directory beside it.

use std::collections::{BTreeSet, HashSet};
use std::io;
use std::path::{Path, PathBuf};

use serde::Deserialize;
use tokio::sync::{Mutex, Semaphore};
use zinvault_client::receipt::{MAX_RECEIPT_LENGTH, Receipt, ReceiptForm, ReceiptVerifier};

use zinvault_client::time::format_timestamp;
use zinvault_fs::{DEFAULT_MODE, FileWrite, get_parent_directory, replace_file};
use zinvault_ledger::Hash;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::{AccountId, FileId, NetworkId};

use super::group_writer::{GroupWriter, MAX_GROUP_LENGTH};
use super::{ArchiveError, IoContext, run_blocking};

/// Bounds the encoded receipts in memory: one group is written while the next fills.
const MAX_CONCURRENT_WRITES: usize = 2 * MAX_GROUP_LENGTH;
const PROOF_DIRECTORY_NAME: &str = "proofs";

fn get_proof_path(receipt_directory: &Path, chain_hash: &Hash) -> PathBuf {
    receipt_directory.join(PROOF_DIRECTORY_NAME).join(format!("{chain_hash}.proof"))
}

fn format_name_infix(account_id: &AccountId) -> String {
    format!("-{account_id:.8}.")
}

fn read_bounded_text(path: &Path) -> io::Result<String> {
    zinvault_fs::read_text(std::fs::File::open(path)?, MAX_RECEIPT_LENGTH)
}

fn encode_document(receipt: &Receipt, form: ReceiptForm) -> serde_json::Result<Vec<u8>> {
    Ok((serde_json::to_string_pretty(&receipt.to_document(form))? + "\n").into_bytes())
}

/// Reads and verifies a receipt of either form.
pub fn read_receipt_file(path: &Path, verifier: &ReceiptVerifier) -> Result<Receipt, ArchiveError> {
    let json = read_bounded_text(path).with_path("read", path)?;
    let read_chain_proof = |hash: &Hash| read_bounded_text(&get_proof_path(get_parent_directory(path), hash));
    Ok(verifier.verify_json_with(json.as_bytes(), read_chain_proof)?)
}

/// Writes a receipt that needs no other file.
pub fn write_standalone_receipt(path: &Path, receipt: &Receipt) -> Result<(), ArchiveError> {
    let content = encode_document(receipt, ReceiptForm::Standalone).with_path("write", path)?;
    replace_file(path, &content, DEFAULT_MODE).with_path("write", path)
}

/// The fields that say whose file a receipt, or a gateway's response for a pending upload, is about.
#[derive(Deserialize)]
struct ReceiptSubject {
    file_id: FileId,
    account_id: Option<AccountId>,
    network_id: Option<NetworkId>,
    recorded_at: Option<String>,
}

/// Reads one or more concatenated receipts without verifying them.
fn read_subjects(path: &Path) -> io::Result<Vec<ReceiptSubject>> {
    let text = read_bounded_text(path)?;
    let subjects: Vec<_> = serde_json::Deserializer::from_str(&text).into_iter().collect::<Result<_, _>>()?;
    if subjects.is_empty() { Err(io::Error::other("it is empty")) } else { Ok(subjects) }
}

/// Returns a path for the receipt of `deal` that holds no other deal's. Sequences start again after an expiry.
fn select_receipt_path(directory: &Path, deal: &DealEntry) -> PathBuf {
    let prefix = format!("{}{}", deal.file_id, format_name_infix(&deal.account_id));
    let path = match deal.sequence {
        0 => directory.join(format!("{prefix}json")),
        sequence => directory.join(format!("{prefix}{sequence}.json")),
    };
    let mut saved_times = read_subjects(&path).unwrap_or_default().into_iter().filter_map(|it| it.recorded_at);
    if saved_times.all(|time| time == format_timestamp(deal.recorded_at_ms)) {
        return path;
    }
    directory.join(format!("{prefix}{}-{}.json", deal.sequence, deal.recorded_at_ms))
}

/// One account's receipts in a directory, which other accounts may share.
pub struct ReceiptStore {
    directory: PathBuf,
    account_id: AccountId,
    verifier: ReceiptVerifier,
    written_proofs: Mutex<HashSet<Hash>>,
    write_permits: Semaphore,
    writer: GroupWriter,
}

impl ReceiptStore {
    /// Creates the handle. `directory` is created when the first receipt is saved.
    pub fn new(directory: &Path, account_id: AccountId, verifier: ReceiptVerifier) -> Self {
        let directory = std::path::absolute(directory).unwrap_or_else(|_| directory.to_owned());
        let write_permits = Semaphore::new(MAX_CONCURRENT_WRITES);
        Self {
            directory,
            account_id,
            verifier,
            written_proofs: Mutex::default(),
            write_permits,
            writer: GroupWriter::default(),
        }
    }

    /// Returns the directory.
    pub fn directory(&self) -> &Path {
        &self.directory
    }

    /// Lists the directories that receive files.
    pub(super) fn list_directories(&self) -> [PathBuf; 2] {
        [self.directory.clone(), self.directory.join(PROOF_DIRECTORY_NAME)]
    }

    /// Returns the path of the receipt of the first deal for `file_id`.
    pub fn get_receipt_path(&self, file_id: &FileId) -> PathBuf {
        self.directory.join(format!("{file_id}{}json", format_name_infix(&self.account_id)))
    }

    /// Returns whether the receipt for `file_id` is another account's. Earlier releases gave those this account's name.
    pub(super) fn is_foreign(&self, file_id: &FileId) -> bool {
        let is_foreign = |subject: &ReceiptSubject| subject.account_id.is_some_and(|id| id != self.account_id);
        read_subjects(&self.get_receipt_path(file_id)).is_ok_and(|subjects| subjects.iter().all(is_foreign))
    }

    /// Fails if the receipt for `file_id` could not be saved. Blocks the thread.
    pub(super) fn check_receipt_path(&self, file_id: &FileId) -> Result<(), ArchiveError> {
        let path = self.get_receipt_path(file_id);
        if path.is_dir() { Err(io::ErrorKind::IsADirectory).with_path("write", &path) } else { Ok(()) }
    }

    /// Returns the stored receipt of the first deal for `file_id`, if it verifies. Blocks the thread.
    pub fn find_first_receipt(&self, file_id: &FileId) -> Option<Receipt> {
        let receipt = read_receipt_file(&self.get_receipt_path(file_id), &self.verifier).ok()?;
        ((receipt.entry().file_id, receipt.entry().account_id) == (*file_id, self.account_id)).then_some(receipt)
    }

    /// Lists the account's files that have a receipt in or below the directory, under any name. Blocks the thread.
    ///
    /// It warns of each file that it does not use.
    pub fn list_file_ids(&self, network_id: NetworkId) -> Result<BTreeSet<FileId>, ArchiveError> {
        let (infix, mut file_ids, mut foreign_count) = (format_name_infix(&self.account_id), BTreeSet::new(), 0);
        if !self.directory.try_exists().with_path("list", &self.directory)? {
            return Ok(file_ids);
        }
        for entry in walkdir::WalkDir::new(&self.directory).follow_links(true) {
            let entry = match entry {
                Err(error) if error.depth() > 0 => {
                    tracing::warn!("skipping a part of the receipt directory: {error}");
                    continue;
                }
                result => result.with_path("list", &self.directory)?,
            };
            let name = entry.file_name().to_string_lossy();
            if let Some(file_id) = name.split_once(&infix).and_then(|(text, _)| text.parse().ok()) {
                file_ids.insert(file_id);
            } else if entry.file_type().is_file()
                && name.strip_suffix(".proof").is_none_or(|it| it.parse::<Hash>().is_err())
            {
                let warn =
                    |error: &io::Error| tracing::warn!("skipping {:?}, which is no receipt: {error}", entry.path());
                for subject in read_subjects(entry.path()).inspect_err(warn).unwrap_or_default() {
                    let is_own = subject.account_id.is_none_or(|id| id == self.account_id)
                        && subject.network_id.is_none_or(|id| id == network_id);
                    file_ids.extend(is_own.then_some(subject.file_id));
                    foreign_count += u64::from(!is_own);
                }
            }
        }
        if foreign_count > 0 {
            tracing::warn!("skipping {foreign_count} receipts of other accounts or networks in {:?}", self.directory);
        }
        Ok(file_ids)
    }

    /// Writes `receipt` durably and returns its path. Each deal has its own, so a renewal replaces no receipt.
    pub async fn save_receipt(&self, receipt: Receipt, form: ReceiptForm) -> Result<PathBuf, ArchiveError> {
        let _permit = self.write_permits.acquire().await;
        let (entry, path) = (receipt.entry(), select_receipt_path(&self.directory, receipt.entry()));
        if form == ReceiptForm::Compact {
            // The saved receipt may be standalone.
            if read_receipt_file(&path, &self.verifier).is_ok_and(|saved| saved.entry() == entry) {
                return Ok(path);
            }
            self.save_chain_proof(&receipt).await?;
        }
        let content = encode_document(&receipt, form).with_path("write", &path)?;
        let write = FileWrite { path: path.clone(), content, may_replace: true, modified_time: None };
        self.writer.write_file(write).await.with_path("write", &path).map(|()| path)
    }

    async fn save_chain_proof(&self, receipt: &Receipt) -> Result<(), ArchiveError> {
        // The lock is held during the write, so that no receipt reaches the disk before its proof.
        let (proof, mut written_proofs) = (receipt.shared_proof(), self.written_proofs.lock().await);
        if !written_proofs.contains(&proof.hash()) {
            let (path, text) = (get_proof_path(&self.directory, &proof.hash()), proof.as_base64().to_owned());
            run_blocking(move || replace_file(&path, text.as_bytes(), DEFAULT_MODE).with_path("write", &path)).await?;
            written_proofs.insert(proof.hash());
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use zinvault_catalog::memory_store::MemoryStore;

    use super::*;

    #[test]
    fn later_deal_with_the_same_sequence_gets_another_path() {
        let (directory, deal) = (tempfile::tempdir().unwrap(), MemoryStore::build_deal(1));
        let path = select_receipt_path(directory.path(), &deal);
        let document =
            serde_json::json!({"file_id": deal.file_id, "recorded_at": format_timestamp(deal.recorded_at_ms)});
        std::fs::write(&path, document.to_string()).unwrap();
        assert_eq!(select_receipt_path(directory.path(), &deal), path);
        assert_ne!(select_receipt_path(directory.path(), &DealEntry { recorded_at_ms: 60_000, ..deal }), path);
    }

    #[test]
    fn receipt_is_named_after_the_account_of_its_deal() {
        let directory = tempfile::tempdir().unwrap();
        let deal = DealEntry { account_id: borsh::from_slice(&[0xab; 32]).unwrap(), ..MemoryStore::build_deal(1) };
        let expected = directory.path().join(format!("{}-{:.8}.json", deal.file_id, deal.account_id));
        assert_eq!(select_receipt_path(directory.path(), &deal), expected);
    }
}
