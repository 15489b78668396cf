//! The durable copy of every pending upload.
//!
//! Small uploads share append-only files, and a large one has its own. A file is deleted when all of its uploads have
//! ended. The end of an upload is marked but not synced: after a power loss, an upload that already has a receipt may
//! be resumed. It then finds its deal by look-up and ends at no charge.

mod failures;
mod file;
mod format;
mod growing_file;
mod log;
#[cfg(test)]
mod tests;
mod version1;

use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tokio::sync::oneshot;
use zinvault_client::{FileDigest, FileHasher};
use zinvault_fs::append_log::LogWriter;
use zinvault_fs::{
    DEFAULT_MODE, commit_file, create_temporary_file, is_random_name, list_own_files, parse_padded_number,
};
use zinvault_ledger::codec;

pub(crate) use failures::{Failure, FailureStore};
use file::SpoolFile;
pub(crate) use file::SpoolRecord;
use format::Entry;
pub(crate) use format::{UploadAttributes, UploadHeader};
pub(crate) use growing_file::GrowingFile;

const NUMBER_WIDTH: usize = 20;
const RANDOM_PART_WIDTH: usize = 16;

/// Durably creates `directory`, and deletes the temporary files that a crash left in it.
///
/// Only its owner may enter it, also if it exists, because its files have unpublished paths and metadata.
pub(crate) fn prepare_directory(directory: &Path) -> io::Result<()> {
    zinvault_fs::create_directory(directory)?;
    std::fs::set_permissions(directory, std::fs::Permissions::from_mode(0o700))?;
    zinvault_fs::sync_directory(zinvault_fs::get_parent_directory(directory))?;
    zinvault_fs::remove_temporary_files(directory)
}

struct SpoolDirectory {
    path: PathBuf,
    next_file_number: AtomicU64,
}

impl SpoolDirectory {
    /// The name has a random part, because it keys the checksums that tell records from clients' bytes.
    fn allocate_path(&self) -> io::Result<PathBuf> {
        let number = self.next_file_number.fetch_add(1, Ordering::Relaxed);
        let random_part = getrandom::u64().map_err(|error| io::Error::other(error.to_string()))?;
        Ok(self.path.join(format!("{number:0NUMBER_WIDTH$}-{random_part:0RANDOM_PART_WIDTH$x}.spool")))
    }
}

fn parse_file_number(name: &str) -> Option<u64> {
    let (number, random_part) = name.strip_suffix(".spool")?.split_once('-')?;
    parse_padded_number(number, NUMBER_WIDTH).filter(|_| is_random_name(random_part, RANDOM_PART_WIDTH))
}

/// The directory of spool files.
pub(crate) struct Spool {
    directory: Arc<SpoolDirectory>,
    /// Admission control bounds the bytes in this queue.
    append_sender: std::sync::mpsc::Sender<log::Append>,
    release_sender: std::sync::mpsc::Sender<SpoolRecord>,
}

impl Spool {
    /// Opens or creates the spool, and lists its records, oldest first.
    pub fn open(path: &Path) -> io::Result<(Self, Vec<SpoolRecord>)> {
        prepare_directory(path)?;
        let files = list_own_files(path, parse_file_number)?;
        let next_file_number = files.last().map_or(0, |(number, _)| number + 1).into();
        let (directory, mut records) =
            (Arc::new(SpoolDirectory { path: path.to_owned(), next_file_number }), Vec::new());
        for (_, path) in list_own_files(path, |name| parse_padded_number(name.strip_suffix(".spool")?, NUMBER_WIDTH))? {
            records.extend(version1::convert_file(&directory, &path)?);
        }
        for (_, path) in files {
            match SpoolFile::recover_records(&path) {
                // The release thread of a stopped gateway in this process has just deleted the file.
                Err(error) if error.kind() == io::ErrorKind::NotFound && path.symlink_metadata().is_err() => {}
                result => records.extend(result?),
            }
        }
        let (append_sender, receiver) = std::sync::mpsc::channel();
        let (release_sender, release_receiver) = std::sync::mpsc::channel();
        let spool = Self { directory: directory.clone(), append_sender, release_sender };
        let release_records = move || log::release_groups(&release_receiver);
        std::thread::Builder::new().name("spool-release".into()).spawn(release_records)?;
        std::thread::Builder::new().name("spool".into()).spawn(move || log::write_groups(&directory, &receiver))?;
        Ok((spool, records))
    }

    /// Stores a small upload, and returns once it is durable.
    pub async fn append(&self, header: UploadHeader, bytes: impl Into<bytes::Bytes>) -> io::Result<SpoolRecord> {
        let (result_sender, result_receiver) = oneshot::channel();
        let _ = self.append_sender.send(log::Append { header, bytes: bytes.into(), result_sender });
        result_receiver.await.map_err(io::Error::other)?
    }

    /// Ends the upload of `record` in the background, so that a restart does not resume it.
    pub fn release_record(&self, record: SpoolRecord) {
        let _ = self.release_sender.send(record);
    }

    /// Starts the file of a large upload. Blocks the thread.
    pub fn create_writer(&self) -> io::Result<SpoolWriter> {
        let mut writer = self.create_plaintext_writer()?;
        writer.file.enable_background_sync();
        Ok(writer)
    }

    /// Like [`Self::create_writer`], for a private file's plaintext, which is never synced.
    pub fn create_plaintext_writer(&self) -> io::Result<SpoolWriter> {
        SpoolWriter::create(&self.directory)
    }
}

/// A large upload that is being received. Dropping it deletes the bytes. Every method blocks the thread.
pub(crate) struct SpoolWriter {
    file: GrowingFile,
    path: PathBuf,
    hasher: FileHasher,
}

impl SpoolWriter {
    fn create(directory: &SpoolDirectory) -> io::Result<Self> {
        let path = directory.allocate_path()?;
        let file = create_temporary_file(&path, DEFAULT_MODE)?;
        LogWriter::begin_streamed_record(file.as_file())?;
        Ok(Self { file: GrowingFile::new(file)?, path, hasher: FileHasher::default() })
    }

    /// Appends `bytes`.
    pub fn write_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.hasher.update(bytes);
        self.file.append_bytes(bytes)
    }

    /// Computes the digest of the bytes written so far.
    pub fn compute_digest(&self) -> FileDigest {
        self.hasher.clone().finalize()
    }

    /// Returns the file, positioned at the end of the bytes. No start resumes it, and dropping it deletes it.
    pub fn into_temporary_file(self) -> io::Result<tempfile::NamedTempFile> {
        self.file.into_open_file()
    }

    /// Like [`Self::compute_digest`]. The next digest covers only the bytes that follow.
    pub fn take_digest(&mut self) -> FileDigest {
        std::mem::take(&mut self.hasher).finalize()
    }

    /// Makes the upload durable.
    pub fn commit(self, header: UploadHeader) -> io::Result<SpoolRecord> {
        let (file, payload) = (self.file.into_open_file()?, codec::encode(&Entry::Upload(header.clone())));
        let (mut writer, record) = LogWriter::finish_streamed_record(&self.path, file.as_file(), payload)?;
        writer.append_records(file.as_file(), [codec::encode(&Entry::Synced).into()])?;
        commit_file(file, &self.path).inspect_err(|_| drop(std::fs::remove_file(&self.path)))?;
        Ok(SpoolFile::new(&self.path, writer, false).create_record(header, record.index, record.content.start))
    }
}
