//! The durable copy of every pending upload.
//!
//! Small uploads share append-only files, and a large one has its own. A file is deleted when all of its uploads have
//! ended. The end of an upload is marked but not synced: after a power loss, an upload that already has a receipt may
//! be resumed. It then finds its deal by look-up and ends at no charge.

mod failures;
mod format;
mod log;

use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use tempfile::NamedTempFile;
use tokio::sync::oneshot;
use zinvault_client::{Content, FileDigest, FileHasher};
use zinvault_fs::{DEFAULT_MODE, commit_file, create_temporary_file, get_parent_directory, sync_directory};
use zinvault_ledger::ids::AccountId;

pub(crate) use failures::{Failure, FailureStore};
use format::{HEADER_LENGTH, RecordHeader};

const EXTENSION: &str = "spool";

/// Creates `directory` if needed, deletes the temporary files that a crash left in it, and lists the others.
fn list_files(directory: &Path, extension: &str) -> io::Result<Vec<PathBuf>> {
    zinvault_fs::create_directory(directory)?;
    sync_directory(get_parent_directory(directory))?;
    let mut paths = Vec::new();
    for entry in std::fs::read_dir(directory)? {
        let path = entry?.path();
        if path.extension().is_some_and(|found| found == extension) {
            paths.push(path);
        } else {
            std::fs::remove_file(path)?;
        }
    }
    paths.sort();
    Ok(paths)
}

struct SpoolDirectory {
    path: PathBuf,
    next_file_number: AtomicU64,
}

impl SpoolDirectory {
    fn allocate_path(&self) -> PathBuf {
        self.path.join(format!("{:020}.{EXTENSION}", self.next_file_number.fetch_add(1, Ordering::Relaxed)))
    }
}

struct SpoolFile {
    path: Arc<Path>,
    /// The records that have not been released. Dropping a record, as a shutdown does, leaves it counted.
    live_record_count: AtomicUsize,
}

impl SpoolFile {
    fn new(path: &Path) -> Arc<Self> {
        Arc::new(Self { path: path.into(), live_record_count: AtomicUsize::new(0) })
    }

    fn create_record(self: &Arc<Self>, account_id: AccountId, digest: FileDigest, offset: u64) -> SpoolRecord {
        self.live_record_count.fetch_add(1, Ordering::Relaxed);
        SpoolRecord { account_id, digest, file: self.clone(), offset }
    }
}

impl Drop for SpoolFile {
    fn drop(&mut self) {
        if *self.live_record_count.get_mut() == 0
            && let Err(error) = std::fs::remove_file(&self.path)
        {
            tracing::warn!(%error, path = %self.path.display(), "cannot delete a spool file");
        }
    }
}

/// One upload that is durable in the spool. It is resumed at every start until its file is deleted.
pub(crate) struct SpoolRecord {
    pub account_id: AccountId,
    pub digest: FileDigest,
    file: Arc<SpoolFile>,
    offset: u64,
}

impl SpoolRecord {
    /// Returns the location of the bytes.
    pub fn to_content(&self) -> Content {
        Content::File { path: self.file.path.clone(), offset: self.offset }
    }

    /// Marks the upload as ended. Dropping the last record of a file then deletes the file.
    fn mark_ended(self) {
        self.file.live_record_count.fetch_sub(1, Ordering::Relaxed);
        if let Err(error) = format::mark_record_ended(&self.file.path, self.offset) {
            tracing::warn!(%error, path = %self.file.path.display(), "cannot mark a spool record as ended");
        }
    }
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
        let (mut records, mut next_file_number) = (Vec::new(), 0);
        for file_path in list_files(path, EXTENSION)? {
            let file_number = file_path.file_stem().and_then(|stem| stem.to_str()?.parse::<u64>().ok());
            next_file_number = next_file_number.max(file_number.map_or(0, |number| number + 1));
            let headers = format::recover_records(&file_path)?;
            let file = SpoolFile::new(&file_path);
            for (header, offset) in headers {
                records.push(file.create_record(header.account_id, header.digest, offset));
            }
        }
        let directory = Arc::new(SpoolDirectory { path: path.to_owned(), next_file_number: next_file_number.into() });
        let (append_sender, receiver) = std::sync::mpsc::channel();
        let (release_sender, release_receiver) = std::sync::mpsc::channel();
        let spool = Self { directory: directory.clone(), append_sender, release_sender };
        let release_records = move || release_receiver.into_iter().for_each(SpoolRecord::mark_ended);
        std::thread::Builder::new().name("spool-release".into()).spawn(release_records)?;
        std::thread::Builder::new().name("spool".into()).spawn(move || log::write_groups(&directory, &receiver))?;
        Ok((spool, records))
    }

    /// Stores a small upload, and returns once it is durable.
    pub async fn append(&self, account_id: AccountId, digest: FileDigest, bytes: Vec<u8>) -> io::Result<SpoolRecord> {
        let (result_sender, result_receiver) = oneshot::channel();
        let _ = self.append_sender.send(log::Append { account_id, digest, bytes, result_sender });
        result_receiver.await.map_err(io::Error::other)?
    }

    /// Ends the upload of `record` in the background, so that a restart does not resume it.
    pub fn release_record(&self, record: SpoolRecord) {
        let _ = self.release_sender.send(record);
    }

    /// Starts the file of a large upload. Blocks the thread.
    pub fn create_writer(&self) -> io::Result<SpoolWriter> {
        let path = self.directory.allocate_path();
        let mut file = create_temporary_file(&path, DEFAULT_MODE)?;
        file.write_all(&[0; HEADER_LENGTH as usize])?;
        Ok(SpoolWriter { file, path, hasher: FileHasher::default() })
    }
}

/// A large upload that is being received. Dropping it deletes the bytes. Every method blocks the thread.
pub(crate) struct SpoolWriter {
    file: NamedTempFile,
    path: PathBuf,
    hasher: FileHasher,
}

impl SpoolWriter {
    /// Appends `bytes`.
    pub fn write_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.hasher.update(bytes);
        self.file.write_all(bytes)
    }

    /// Computes the digest of the bytes written so far.
    pub fn compute_digest(&self) -> FileDigest {
        self.hasher.clone().finalize()
    }

    /// Makes the upload durable.
    pub fn commit(self, account_id: AccountId) -> io::Result<SpoolRecord> {
        let digest = self.compute_digest();
        let header = RecordHeader { account_id, digest, synced_length: HEADER_LENGTH + digest.size };
        self.file.as_file().write_all_at(&header.encode(), 0)?;
        commit_file(self.file, &self.path).inspect_err(|_| drop(std::fs::remove_file(&self.path)))?;
        Ok(SpoolFile::new(&self.path).create_record(account_id, digest, HEADER_LENGTH))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn append_bytes(spool: &Spool, bytes: &[u8]) -> SpoolRecord {
        spool.append(AccountId::ZERO, FileDigest::from_bytes(bytes), bytes.to_vec()).await.unwrap()
    }

    async fn recover_contents(path: &Path) -> Vec<Vec<u8>> {
        let mut contents = Vec::new();
        for record in Spool::open(path).unwrap().1 {
            contents.push(record.to_content().read_range(0, record.digest.size as usize).await.unwrap().to_vec());
        }
        contents
    }

    #[tokio::test]
    async fn records_survive_a_restart_until_they_are_released() {
        let directory = tempfile::tempdir().unwrap();
        let (spool, _) = Spool::open(directory.path()).unwrap();
        append_bytes(&spool, b"").await;
        append_bytes(&spool, b"small").await;
        let (mut committed, mut interrupted) = (spool.create_writer().unwrap(), spool.create_writer().unwrap());
        committed.write_bytes(b"large").unwrap();
        committed.commit(AccountId::ZERO).unwrap();
        interrupted.write_bytes(b"partial").unwrap();
        std::mem::forget(interrupted);
        drop(spool);
        assert_eq!(recover_contents(directory.path()).await, [&b""[..], b"small", b"large"]);

        Spool::open(directory.path()).unwrap().1.remove(0).mark_ended();
        assert_eq!(recover_contents(directory.path()).await, [b"small", b"large"]);
        Spool::open(directory.path()).unwrap().1.into_iter().for_each(SpoolRecord::mark_ended);
        assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 0);
    }

    #[tokio::test]
    async fn torn_last_write_loses_no_earlier_record() {
        let directory = tempfile::tempdir().unwrap();
        let (spool, _) = Spool::open(directory.path()).unwrap();
        append_bytes(&spool, b"first").await;
        let second = append_bytes(&spool, b"second").await;
        let complete = std::fs::read(&second.file.path).unwrap();
        for written_length in ((second.offset - HEADER_LENGTH) as usize..complete.len()).step_by(3) {
            // A crash truncates the file, or leaves its new length with zeros in it.
            for file_length in [written_length, complete.len()] {
                let mut torn = complete[..written_length].to_vec();
                torn.resize(file_length, 0);
                std::fs::write(&second.file.path, torn).unwrap();
                assert_eq!(recover_contents(directory.path()).await, [b"first"], "written_length {written_length}");
            }
        }
    }

    #[test]
    fn file_of_another_release_is_an_error_and_is_kept() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("1.spool");
        std::fs::write(&path, [2; 200]).unwrap();
        assert!(Spool::open(directory.path()).is_err() && path.exists());
    }
}
