//! The thread that appends small uploads to a shared spool file, with one `fdatasync` for each group.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use tokio::sync::oneshot;
use zinvault_client::FileDigest;
use zinvault_fs::sync_directory;
use zinvault_ledger::ids::AccountId;

use super::format::{HEADER_LENGTH, RecordHeader};
use super::{SpoolDirectory, SpoolFile, SpoolRecord};

/// A file is deleted only when all of its uploads have ended, so it takes no more after this length or age.
const MAX_LOG_LENGTH: u64 = 64 << 20;
const MAX_LOG_AGE: Duration = Duration::from_secs(5);

/// An upload to append, with the channel that reports it durable.
pub(super) struct Append {
    pub account_id: AccountId,
    pub digest: FileDigest,
    pub bytes: Vec<u8>,
    pub result_sender: oneshot::Sender<io::Result<SpoolRecord>>,
}

/// Runs until the channel closes.
pub(super) fn write_groups(directory: &SpoolDirectory, receiver: &Receiver<Append>) {
    let mut open_log: Option<Log> = None;
    loop {
        let first_append = receiver.recv_timeout(MAX_LOG_AGE);
        open_log.take_if(|log| log.length >= MAX_LOG_LENGTH || log.creation_time.elapsed() >= MAX_LOG_AGE);
        let group: Vec<_> = match first_append {
            Ok(append) => std::iter::once(append).chain(receiver.try_iter()).collect(),
            Err(RecvTimeoutError::Timeout) => continue,
            Err(RecvTimeoutError::Disconnected) => return,
        };
        let result = open_log.take().map_or_else(|| Log::create(directory), Ok).and_then(|mut log| {
            let records = log.append_group(&group)?;
            open_log = Some(log);
            Ok(records)
        });
        let senders = group.into_iter().map(|append| append.result_sender);
        match result {
            Ok(records) => senders.zip(records).for_each(|(sender, record)| drop(sender.send(Ok(record)))),
            Err(error) => senders.for_each(|sender| drop(sender.send(Err(io::Error::other(error.to_string()))))),
        }
    }
}

struct Log {
    file: File,
    spool_file: Arc<SpoolFile>,
    /// The synced length.
    length: u64,
    creation_time: Instant,
}

impl Log {
    fn create(directory: &SpoolDirectory) -> io::Result<Self> {
        let path = directory.allocate_path();
        let file = File::create_new(&path)?;
        let log = Self { file, spool_file: SpoolFile::new(&path), length: 0, creation_time: Instant::now() };
        sync_directory(&directory.path)?;
        Ok(log)
    }

    fn append_group(&mut self, group: &[Append]) -> io::Result<Vec<SpoolRecord>> {
        if let Err(error) = self.write_and_sync(group) {
            // These uploads are refused, so a restart must not resume them.
            let _ = self.file.set_len(self.length).and_then(|()| self.file.sync_data());
            return Err(error);
        }
        let create_record = |append: &Append| {
            let offset = self.length + HEADER_LENGTH;
            self.length = offset + append.digest.size;
            self.spool_file.create_record(append.account_id, append.digest, offset)
        };
        Ok(group.iter().map(create_record).collect())
    }

    fn write_and_sync(&self, group: &[Append]) -> io::Result<()> {
        let mut writer = BufWriter::with_capacity(32 << 10, &self.file);
        for &Append { account_id, digest, ref bytes, .. } in group {
            writer.write_all(&RecordHeader { account_id, digest, synced_length: self.length }.encode())?;
            writer.write_all(bytes)?;
        }
        writer.flush()?;
        self.file.sync_data()
    }
}
