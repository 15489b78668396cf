//! The parts of multipart uploads on the gateway's disk. Nothing is sent or paid before an upload is completed.
//!
//! An upload is the file `ID.upload` or `ID.private`, and each of its parts `ID.NUMBER.MD5`. Completion checks that MD5.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use s3s::{S3Result, s3_error};
use tempfile::NamedTempFile;
use zinvault_catalog::Attributes;
use zinvault_client::encryption::compute_stored_size;
use zinvault_fs::append_log::{LogWriter, scan_log};
use zinvault_fs::{DEFAULT_MODE, commit_file, create_temporary_file, list_own_files};
use zinvault_ledger::ids::AccountId;
use zinvault_ledger::{Hash, codec};

use super::completion::Completion;
use super::to_s3_error;
use crate::admission::Reservation;
use crate::uploads::{Uploads, run_blocking};

const UPLOAD_SUFFIX: &str = ".upload";
/// Earlier releases ignore such a file, so they cannot complete the upload as a public object.
const PRIVATE_UPLOAD_SUFFIX: &str = ".private";

/// What `CreateMultipartUpload` stated.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct UploadDescription {
    pub account_id: AccountId,
    pub bucket: String,
    pub key: String,
    pub attributes: Attributes,
    pub checksum_algorithm: Option<String>,
    /// Whether the checksum is that of the parts' checksums, and not that of the content.
    pub is_checksum_composite: bool,
    pub started_at_ms: u64,
    /// The name of the upload's file has it.
    #[borsh(skip)]
    pub is_private: bool,
}

impl UploadDescription {
    /// Returns what `size` bytes count in the spool's usage. That is public, so it has no plaintext's exact size.
    pub fn compute_spool_size(&self, size: u64) -> u64 {
        if self.is_private { compute_stored_size(size) } else { size }
    }

    /// Fails if parts of `part_sizes` are too large to be completed.
    pub fn check_part_sizes(&self, part_sizes: &[u64], pipeline: &Uploads) -> S3Result {
        let total_size = part_sizes.iter().copied().fold(0, u64::saturating_add);
        let spool_size = part_sizes.iter().map(|size| self.compute_spool_size(*size)).fold(0, u64::saturating_add);
        pipeline.check_multipart_size(spool_size.max(self.compute_spool_size(total_size))).map_err(to_s3_error)
    }
}

/// Returns an upload's id, and whether it is private.
fn parse_upload_name(name: &str) -> Option<(Hash, bool)> {
    let id = name.strip_suffix(UPLOAD_SUFFIX).or_else(|| name.strip_suffix(PRIVATE_UPLOAD_SUFFIX))?;
    Some((id.parse().ok()?, name.ends_with(PRIVATE_UPLOAD_SUFFIX)))
}

/// A durable part.
#[derive(Clone)]
pub(super) struct StoredPart {
    pub path: PathBuf,
    /// In hexadecimal.
    pub md5: String,
    pub size: u64,
    pub stored_at: SystemTime,
    _spool_bytes: Arc<Reservation>,
}

/// Makes aborting and completing an upload exclude each other.
pub(super) enum UploadState {
    AcceptingParts,
    Completing(Arc<Completion>),
    Aborted,
}

pub(super) struct OpenUpload {
    pub id: Hash,
    pub description: UploadDescription,
    pub state: Mutex<UploadState>,
    /// Held while the upload's files change.
    parts: Mutex<BTreeMap<i32, StoredPart>>,
    path: PathBuf,
    _pending_slot: Reservation,
}

fn remove_file(path: &Path) {
    if let Err(error) = std::fs::remove_file(path) {
        tracing::warn!(%error, ?path, "cannot delete a file of a multipart upload");
    }
}

impl OpenUpload {
    fn new(id: Hash, description: UploadDescription, path: PathBuf, pending_slot: Reservation) -> Arc<Self> {
        let state = Mutex::new(UploadState::AcceptingParts);
        Arc::new(Self { id, description, state, parts: Mutex::default(), path, _pending_slot: pending_slot })
    }

    pub async fn read_parts(self: &Arc<Self>) -> BTreeMap<i32, StoredPart> {
        let upload = self.clone();
        zinvault_client::run_blocking(move || upload.parts.lock().clone()).await
    }

    /// Blocks the thread.
    pub fn create_part_file(&self) -> io::Result<NamedTempFile> {
        create_temporary_file(&self.path, DEFAULT_MODE)
    }

    /// Makes `file` the part with `number`. Returns `false` if the upload accepts no parts. Blocks the thread.
    pub fn commit_part(
        &self,
        file: NamedTempFile,
        number: i32,
        md5: String,
        spool_bytes: Reservation,
    ) -> io::Result<bool> {
        file.as_file().sync_all()?;
        let parts = &mut *self.parts.lock();
        if !matches!(*self.state.lock(), UploadState::AcceptingParts) {
            return Ok(false);
        }
        let (path, size) = (self.path.with_extension(format!("{number}.{md5}")), file.as_file().metadata()?.len());
        commit_file(file, &path)?;
        insert_part(
            parts,
            number,
            StoredPart { path, md5, size, stored_at: SystemTime::now(), _spool_bytes: spool_bytes.into() },
        );
        Ok(true)
    }

    /// Returns once no restart can resume the upload. A start deletes the parts that are left.
    fn remove_files(&self) -> io::Result<()> {
        let mut parts = self.parts.lock();
        if self.path.try_exists()? {
            std::fs::remove_file(&self.path)?;
        }
        zinvault_fs::sync_directory(zinvault_fs::get_parent_directory(&self.path))?;
        std::mem::take(&mut *parts).values().for_each(|part| remove_file(&part.path));
        Ok(())
    }
}

fn insert_part(parts: &mut BTreeMap<i32, StoredPart>, number: i32, part: StoredPart) {
    if let Some(replaced_part) = parts.insert(number, part).filter(|replaced| replaced.path != parts[&number].path) {
        remove_file(&replaced_part.path);
    }
}

fn parse_part_name(name: &str) -> Option<(Hash, i32, String)> {
    let [id, number, md5] = name.split('.').collect::<Vec<_>>()[..] else { return None };
    hex::decode_to_slice(md5, &mut [0; 16]).ok()?;
    Some((id.parse().ok()?, number.parse().ok()?, md5.to_owned()))
}

pub(super) struct PartStore {
    directory: PathBuf,
    uploads: Mutex<HashMap<Hash, Arc<OpenUpload>>>,
}

impl PartStore {
    /// Reads the uploads in `directory`, and counts them against the limits of `pipeline`. Blocks the thread.
    pub fn open(directory: PathBuf, pipeline: &Uploads) -> io::Result<Self> {
        crate::spool::prepare_directory(&directory)?;
        let mut uploads = HashMap::new();
        for ((id, is_private), path) in list_own_files(&directory, parse_upload_name)? {
            let scan = scan_log(&path, &std::fs::File::open(&path)?)?;
            scan.integrity.log_fault(&path);
            let Some(record) = scan.records.first() else { continue };
            let description = codec::decode(&record.payload, usize::MAX).map_err(io::Error::other)?;
            let description = UploadDescription { is_private, ..description };
            let pending_slot = pipeline.pending_quota.force_reserve(description.account_id, 1);
            uploads.insert(id, OpenUpload::new(id, description, path, pending_slot));
        }
        let mut part_files = list_own_files(&directory, parse_part_name)?;
        // A crash can leave a replaced part beside its successor.
        part_files.sort_by_cached_key(|(_, path)| path.metadata().and_then(|metadata| metadata.modified()).ok());
        for ((id, number, md5), path) in part_files {
            let Some(upload) = uploads.get(&id) else {
                remove_file(&path);
                continue;
            };
            let metadata = path.metadata()?;
            let spool_size = upload.description.compute_spool_size(metadata.len());
            let _spool_bytes = pipeline.spool_quota.force_reserve(upload.description.account_id, spool_size).into();
            let part = StoredPart { path, md5, size: metadata.len(), stored_at: metadata.modified()?, _spool_bytes };
            insert_part(&mut upload.parts.lock(), number, part);
        }
        Ok(Self { directory, uploads: uploads.into() })
    }

    /// Returns the id of the new upload once it is durable.
    pub async fn create_upload(&self, description: UploadDescription, pipeline: &Uploads) -> S3Result<Hash> {
        let pending_slot = pipeline.pending_quota.try_reserve(description.account_id, 1).map_err(to_s3_error)?;
        // Ids are in the order of their starts, as S3 lists them.
        let mut id = Hash(rand::random());
        id.0[..8].copy_from_slice(&description.started_at_ms.to_be_bytes());
        let suffix = if description.is_private { PRIVATE_UPLOAD_SUFFIX } else { UPLOAD_SUFFIX };
        let (path, payload) = (self.directory.join(format!("{id}{suffix}")), codec::encode(&description));
        let write_file = move || LogWriter::replace_log(&path, [payload.into()]).map(|_| path);
        let path = run_blocking(write_file).await.map_err(to_s3_error)?;
        self.uploads.lock().insert(id, OpenUpload::new(id, description, path, pending_slot));
        Ok(id)
    }

    pub fn find_upload(&self, id: &str) -> S3Result<Arc<OpenUpload>> {
        id.parse()
            .ok()
            .and_then(|id: Hash| self.uploads.lock().get(&id).cloned())
            .ok_or_else(|| s3_error!(NoSuchUpload))
    }

    pub fn list_uploads(&self, is_selected: impl Fn(&UploadDescription) -> bool) -> Vec<Arc<OpenUpload>> {
        self.uploads.lock().values().filter(|upload| is_selected(&upload.description)).cloned().collect()
    }

    /// After `Ok`, the upload never becomes an object. Fails while it is being completed.
    pub async fn abort_upload(&self, upload: Arc<OpenUpload>) -> S3Result {
        match &mut *upload.state.lock() {
            UploadState::Completing(_) => {
                return Err(s3_error!(OperationAborted, "the multipart upload {} is being completed", upload.id));
            }
            state => *state = UploadState::Aborted,
        }
        self.remove_upload(upload).await
    }

    pub async fn remove_upload(&self, upload: Arc<OpenUpload>) -> S3Result {
        self.uploads.lock().remove(&upload.id);
        run_blocking(move || upload.remove_files()).await.map_err(to_s3_error)
    }
}
