//! The thread that appends small uploads to a shared spool file, with one `fdatasync` for each group.

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use tokio::sync::oneshot;
use zinvault_fs::append_log::{LogWriter, NewRecord, Record};
use zinvault_fs::sync_directory;
use zinvault_ledger::codec;

use super::file::SpoolFile;
use super::format::{Entry, UploadHeader};
use super::{SpoolDirectory, SpoolRecord};

/// A file is deleted only when all of its uploads have ended, so it takes no more after this length or age.
const MAX_LOG_LENGTH: u64 = 64 << 20;
const MAX_LOG_AGE: Duration = Duration::from_secs(5);

/// The least time between two groups while uploads overlap. A group's uploads share a sync, and the wake-ups after it.
const GROUP_INTERVAL: Duration = Duration::from_millis(20);
/// Uploads count as overlapping until this many groups in a row had only one, so a sequential client does not wait.
const MAX_SINGLE_GROUPS: u32 = 8;

/// An upload to append, with the channel that reports it durable.
pub(super) struct Append {
    pub header: UploadHeader,
    pub bytes: bytes::Bytes,
    pub result_sender: oneshot::Sender<io::Result<SpoolRecord>>,
}

/// Runs until the channel closes.
pub(super) fn write_groups(directory: &SpoolDirectory, receiver: &Receiver<Append>) {
    let mut open_log: Option<Log> = None;
    let (mut group_time, mut single_group_count) = (Instant::now(), MAX_SINGLE_GROUPS);
    loop {
        let first_append = receiver.recv_timeout(MAX_LOG_AGE);
        if single_group_count < MAX_SINGLE_GROUPS {
            std::thread::sleep(GROUP_INTERVAL.saturating_sub(group_time.elapsed()));
        }
        group_time = Instant::now();
        open_log.take_if(|log| log.file.get_length() >= MAX_LOG_LENGTH || log.creation_time.elapsed() >= MAX_LOG_AGE);
        let group = match first_append {
            Ok(append) => std::iter::once(append).chain(receiver.try_iter()),
            Err(RecvTimeoutError::Timeout) => continue,
            Err(RecvTimeoutError::Disconnected) => return,
        };
        let (uploads, senders): (Vec<_>, Vec<_>) =
            group.map(|append| ((append.header, append.bytes), append.result_sender)).unzip();
        single_group_count = if senders.len() > 1 { 0 } else { single_group_count.saturating_add(1) };
        let result = open_log.take().map_or_else(|| Log::create(directory), Ok).and_then(|log| {
            let records = log.append_group(uploads)?;
            open_log = Some(log);
            Ok(records)
        });
        let senders = senders.into_iter();
        match result {
            Ok(records) => senders.zip(records).for_each(|(sender, record)| drop(sender.send(Ok(record)))),
            Err(error) => senders.for_each(|sender| drop(sender.send(Err(io::Error::other(error.to_string()))))),
        }
    }
}

/// Marks uploads as ended, with one write for each file and group. Runs until the channel closes.
pub(super) fn release_groups(receiver: &Receiver<SpoolRecord>) {
    for first_record in receiver {
        SpoolRecord::mark_ended(std::iter::once(first_record).chain(receiver.try_iter()).collect());
        std::thread::sleep(GROUP_INTERVAL);
    }
}

/// A spool file that takes new uploads.
pub(super) struct Log {
    file: Arc<SpoolFile>,
    creation_time: Instant,
}

impl Log {
    pub fn create(directory: &SpoolDirectory) -> io::Result<Self> {
        let path = directory.allocate_path()?;
        File::create_new(&path)?;
        let file = SpoolFile::new(&path, LogWriter::new(&path), false);
        sync_directory(&directory.path)?;
        Ok(Self { file, creation_time: Instant::now() })
    }

    /// Appends `uploads`, and returns once they are durable.
    pub fn append_group(&self, uploads: Vec<(UploadHeader, impl AsRef<[u8]>)>) -> io::Result<Vec<SpoolRecord>> {
        let new_records = (uploads.iter()).map(|(header, content)| NewRecord {
            payload: codec::encode(&Entry::Upload(header.clone())),
            content: content.as_ref(),
        });
        let records = self.file.append_records(new_records, File::sync_data)?;
        // Without this entry, the next start hashes the group's bytes.
        let _ = self.file.append_entry(&Entry::Synced);
        let create_record =
            |((header, _), record): (_, Record)| self.file.create_record(header, record.index, record.content.start);
        Ok(uploads.into_iter().zip(records).map(create_record).collect())
    }
}
