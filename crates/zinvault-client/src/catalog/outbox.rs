//! The changes that are not published yet.
//!
//! Each process appends to logs of its own and keeps them locked. The next process adopts those that have no lock.
//! A log becomes read-only when its publication starts. An interrupted publication is thus repeated with the same
//! records, produces the same files and pays for them once.

use std::fs::{File, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use zinvault_fs::append_log::{LogWriter, scan_log};
use zinvault_fs::{OWNER_ONLY_MODE, commit_file, create_temporary_file, list_own_files, lock_path};
use zinvault_ledger::{Hash, codec};

use super::tree::{PROVISIONAL_TIME_FLAG, Record, Table, replace_time};
use crate::{ClientError, run_blocking};

const LOG_SUFFIX: &str = ".outbox";
const FROZEN_MODE: u32 = 0o400;

type Append = (Vec<Record>, oneshot::Sender<Result<(), ClientError>>);

struct LockedLog {
    path: PathBuf,
    file: File,
    is_damaged: bool,
}

/// Every method blocks the thread.
#[derive(Default)]
struct Logs {
    /// `None` keeps changes in memory only.
    directory: Option<PathBuf>,
    active: Option<(LockedLog, LogWriter)>,
    /// Logs that receive no more appends, and whose records are in the active table.
    closed: Vec<LockedLog>,
    /// Logs whose records are in the frozen table.
    frozen: Vec<LockedLog>,
}

impl Logs {
    fn adopt_logs(&mut self, tables: &Tables) -> io::Result<()> {
        let Some(directory) = &self.directory else { return Ok(()) };
        for (_, path) in list_own_files(directory, |name| name.strip_suffix(LOG_SUFFIX)?.parse::<Hash>().ok())? {
            let file = match lock_path(&path) {
                Err(error) if matches!(error.kind(), io::ErrorKind::ResourceBusy | io::ErrorKind::NotFound) => continue,
                result => result?,
            };
            let scan = scan_log(&path, &file)?;
            scan.integrity.log_fault(&path);
            // Newer changes may have been published since, so the records keep the times of their writer's clock.
            let (table, logs, time_mask) = match file.metadata()?.permissions().readonly() {
                true => (&tables.frozen, &mut self.frozen, u64::MAX),
                false => (&tables.active, &mut self.closed, !PROVISIONAL_TIME_FLAG),
            };
            for record in scan.records {
                let records = codec::decode::<Vec<Record>>(&record.payload, usize::MAX);
                let convert_record = |(key, value)| (key, replace_time(&value, |time_ms| time_ms & time_mask));
                table.insert_records(records.map_err(io::Error::other)?.into_iter().map(convert_record));
            }
            logs.push(LockedLog { path, file, is_damaged: scan.integrity.may_hide_records() });
        }
        Ok(())
    }

    fn append_changes(&mut self, changes: &[Vec<Record>]) -> io::Result<()> {
        let Some(directory) = &self.directory else { return Ok(()) };
        let (log, mut writer) = self.active.take().map_or_else(|| create_log(directory), Ok)?;
        let records = changes.iter().map(|change| codec::encode(change).into());
        let result = writer.append_records(&log.file, records).and_then(|_| log.file.sync_data());
        match result {
            Ok(()) => self.active = Some((log, writer)),
            Err(_) => self.closed.push(log),
        }
        result
    }

    fn build_error(&self, cause: io::Error) -> ClientError {
        let directory = self.directory.clone().unwrap_or_default();
        ClientError::Catalog(format!("cannot use the catalog's directory {directory:?}: {cause}"))
    }
}

/// The lock is taken before the log has its name, so that no other process adopts it.
fn create_log(directory: &Path) -> io::Result<(LockedLog, LogWriter)> {
    let path = directory.join(format!("{}{LOG_SUFFIX}", Hash(rand::random())));
    let temporary_file = create_temporary_file(&path, OWNER_ONLY_MODE)?;
    let (file, writer) = (temporary_file.as_file().try_clone()?, LogWriter::new(&path));
    file.lock()?;
    commit_file(temporary_file, &path)?;
    Ok((LockedLog { path, file, is_damaged: false }, writer))
}

#[derive(Clone, Default)]
struct Tables {
    active: Arc<Table>,
    /// The records that are being published.
    frozen: Arc<Table>,
    is_frozen_adopted: bool,
}

/// The records of one publication.
#[derive(Default)]
pub(super) struct Batch {
    pub table: Arc<Table>,
    /// Set if an earlier attempt froze them. It may have published them, and newer records may wait behind them.
    pub is_resumed: bool,
    /// Set if that attempt was another process's.
    pub is_adopted: bool,
}

#[derive(Default)]
pub(super) struct Outbox {
    tables: Mutex<Tables>,
    /// The changes that wait for the next group commit.
    queue: Mutex<Vec<Append>>,
    logs: Arc<tokio::sync::Mutex<Logs>>,
}

impl Outbox {
    /// Adopts the abandoned logs in `directory`. Blocks the thread.
    pub fn open(directory: Option<PathBuf>) -> Result<Arc<Self>, ClientError> {
        let (mut logs, mut tables) = (Logs { directory, ..Logs::default() }, Tables::default());
        logs.adopt_logs(&tables).map_err(|cause| logs.build_error(cause))?;
        tables.is_frozen_adopted = !tables.frozen.is_empty();
        Ok(Arc::new(Self { tables: tables.into(), logs: Arc::new(logs.into()), ..Self::default() }))
    }

    pub fn list_tables(&self) -> Vec<Arc<Table>> {
        let Tables { active, frozen, .. } = self.tables.lock().clone();
        vec![active, frozen]
    }

    pub fn count_records(&self) -> usize {
        self.list_tables().iter().map(|table| table.count_records()).sum()
    }

    pub fn has_adopted_batch(&self) -> bool {
        self.tables.lock().is_frozen_adopted
    }

    /// Adds `records` in memory only.
    pub fn insert_records(&self, records: impl IntoIterator<Item = Record>) {
        self.tables.lock().active.insert_records(records);
    }

    /// Adds `records` durably. After an error they are in memory only.
    pub async fn append_records(self: &Arc<Self>, records: Vec<Record>) -> Result<(), ClientError> {
        let (sender, mut receiver) = oneshot::channel();
        self.queue.lock().push((records, sender));
        let mut logs = tokio::select! {
            biased;
            result = &mut receiver => return result.expect("the writer answers every append"),
            logs = self.logs.clone().lock_owned() => logs,
        };
        let outbox = self.clone();
        run_blocking(move || {
            let (changes, senders): (Vec<_>, Vec<_>) = std::mem::take(&mut *outbox.queue.lock()).into_iter().unzip();
            let result = logs.append_changes(&changes).map_err(|cause| logs.build_error(cause));
            outbox.insert_records(changes.into_iter().flatten());
            senders.into_iter().for_each(|sender| drop(sender.send(result.clone())));
        })
        .await;
        receiver.await.expect("the writer answers every append")
    }

    /// Returns the unfinished batch, or else all records. One caller at a time may use this and `remove_batch`.
    pub async fn freeze_batch(&self) -> Batch {
        let logs = &mut *self.logs.lock().await;
        let (table, is_resumed) = {
            let mut tables = self.tables.lock();
            let is_resumed = !tables.frozen.is_empty();
            if !is_resumed {
                tables.frozen = std::mem::take(&mut tables.active);
                logs.frozen.extend(logs.closed.drain(..).chain(logs.active.take().map(|(log, _)| log)));
            }
            (tables.frozen.clone(), is_resumed)
        };
        // Without the mark, a crash at worst publishes the records twice.
        logs.frozen.iter().for_each(|log| drop(log.file.set_permissions(Permissions::from_mode(FROZEN_MODE))));
        Batch { table, is_resumed, is_adopted: self.has_adopted_batch() }
    }

    /// Forgets the published batch.
    pub async fn remove_batch(&self) {
        let mut logs = self.logs.lock().await;
        self.tables.lock().frozen = Arc::default();
        self.tables.lock().is_frozen_adopted = false;
        let frozen_logs = std::mem::take(&mut logs.frozen);
        let remove_log = |LockedLog { path, is_damaged, .. }: &LockedLog| {
            if *is_damaged { zinvault_fs::set_damaged_file_aside(path) } else { std::fs::remove_file(path) }
        };
        if let Err(error) = run_blocking(move || frozen_logs.iter().try_for_each(remove_log)).await {
            tracing::warn!(%error, "cannot delete a log of published catalog changes");
        }
    }
}
