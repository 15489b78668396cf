//! Receipts on the local disk. A compact receipt's chain proof lies in the `proofs` directory beside it.

use std::collections::HashSet;
use std::io;
use std::path::{Path, PathBuf};

use tokio::sync::{Mutex, Semaphore};
use zinvault_ledger::Hash;
use zinvault_ledger::ids::{AccountId, FileId};

use super::group_writer::{GroupWriter, MAX_GROUP_LENGTH};
use super::{ArchiveError, IoContext, run_blocking};
use crate::receipt::{MAX_RECEIPT_LENGTH, Receipt, ReceiptForm, ReceiptVerifier, get_current_time_ms};
use zinvault_fs::{DEFAULT_MODE, FileWrite, get_parent_directory, replace_file};

/// Bounds the encoded receipts in memory: one group is written while the next fills.
const MAX_CONCURRENT_WRITES: usize = 2 * MAX_GROUP_LENGTH;
const PROOF_DIRECTORY_NAME: &str = "proofs";

fn get_proof_path(receipt_directory: &Path, chain_hash: &Hash) -> PathBuf {
    receipt_directory.join(PROOF_DIRECTORY_NAME).join(format!("{chain_hash}.proof"))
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
        self.directory.join(format!("{file_id}{}json", self.get_name_infix()))
    }

    fn get_name_infix(&self) -> String {
        format!("-{:.8}.", self.account_id)
    }

    /// Fails if the receipt for `file_id` could not be saved. Blocks the thread.
    pub(super) fn check_receipt_path(&self, file_id: &FileId) -> Result<(), ArchiveError> {
        let path = self.get_receipt_path(file_id);
        if path.is_dir() { Err(io::ErrorKind::IsADirectory).with_path("write", &path) } else { Ok(()) }
    }

    /// Returns the stored receipt for `file_id` if it verifies and has not expired. Blocks the thread.
    pub fn find_valid_receipt(&self, file_id: &FileId) -> Option<Receipt> {
        read_receipt_file(&self.get_receipt_path(file_id), &self.verifier).ok().filter(|receipt| {
            let entry = receipt.entry();
            (entry.file_id, entry.account_id) == (*file_id, self.account_id)
                && entry.expires_at_ms > get_current_time_ms()
        })
    }

    /// Lists the files that have a receipt here, by name only. Blocks the thread.
    pub fn list_file_ids(&self) -> Result<Vec<FileId>, ArchiveError> {
        let entries = match std::fs::read_dir(&self.directory) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            result => result.with_path("list", &self.directory)?,
        };
        let (infix, mut file_ids) = (self.get_name_infix(), Vec::new());
        for entry in entries {
            let name = entry.with_path("list", &self.directory)?.file_name();
            file_ids.extend(name.to_str().and_then(|name| name.split_once(&infix)?.0.parse::<FileId>().ok()));
        }
        Ok(file_ids)
    }

    /// Writes `receipt` durably and returns its path. Each deal has its own, so a renewal replaces no receipt.
    pub async fn save_receipt(&self, receipt: Receipt, form: ReceiptForm) -> Result<PathBuf, ArchiveError> {
        let _permit = self.write_permits.acquire().await;
        let (entry, mut path) = (receipt.entry(), self.get_receipt_path(&receipt.entry().file_id));
        if entry.sequence > 0 {
            path.set_extension(format!("{}.json", entry.sequence));
        }
        if form == ReceiptForm::Compact {
            // The saved receipt may be standalone.
            if read_receipt_file(&path, &self.verifier).is_ok_and(|saved| saved.entry() == entry) {
                return Ok(path);
            }
            self.save_chain_proof(&receipt).await?;
        }
        let content = encode_document(&receipt, form).with_path("write", &path)?;
        let write = FileWrite { path: path.clone(), content, may_replace: true };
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
