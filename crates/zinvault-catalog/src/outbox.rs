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
use zinvault_client::{ClientError, run_blocking};
use zinvault_fs::append_log::{LogWriter, scan_log};
use zinvault_fs::{OWNER_ONLY_MODE, commit_file, create_temporary_file, list_own_files, lock_path};
use zinvault_ledger::{Hash, codec};

use super::adoption::AdoptedRecords;
use super::commit_content::get_batch_marker;
use super::records::RENEWAL_SECTION;
use super::tree::{PROVISIONAL_TIME_FLAG, Record, Table, replace_time, split_time};

const LOG_SUFFIX: &str = ".outbox";
const FROZEN_MODE: u32 = 0o400;
/// Replaces [`FROZEN_MODE`] for a log with `has_writer_times`.
const FROZEN_WRITER_TIMES_MODE: u32 = 0o500;

/// A change with its guard records, and the receiver of the result.
type Append = ([Vec<Record>; 2], oneshot::Sender<Result<(), ClientError>>);

struct LockedLog {
    path: PathBuf,
    file: File,
    is_damaged: bool,
    /// Set if it has joined the batch of a process other than its writer, where its times are not provisional.
    has_writer_times: bool,
}

impl LockedLog {
    fn mark_frozen(&self) -> io::Result<()> {
        let mode = if self.has_writer_times { FROZEN_WRITER_TIMES_MODE } else { FROZEN_MODE };
        self.file.set_permissions(Permissions::from_mode(mode))
    }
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
    fn adopt_logs(&mut self, tables: &Tables, adopted: &mut AdoptedRecords) -> io::Result<()> {
        let Some(directory) = &self.directory else { return Ok(()) };
        for (_, path) in list_own_files(directory, |name| name.strip_suffix(LOG_SUFFIX)?.parse::<Hash>().ok())? {
            let file = match lock_path(&path) {
                Err(error) if matches!(error.kind(), io::ErrorKind::ResourceBusy | io::ErrorKind::NotFound) => continue,
                result => result?,
            };
            let scan = scan_log(&path, &file)?;
            scan.integrity.log_fault(&path);
            let changes = scan.records.iter().map(|record| codec::decode::<Vec<Record>>(&record.payload, usize::MAX));
            let changes = changes.collect::<Result<Vec<_>, _>>().map_err(io::Error::other)?;
            // The rules of one commit have no order, so an adopted rule must not share a commit with a later one.
            let is_new_rule = |(key, value): &Record| {
                key.starts_with(&[RENEWAL_SECTION]) && split_time(value).0 >= PROVISIONAL_TIME_FLAG
            };
            let permissions = file.metadata()?.permissions();
            let is_frozen = permissions.readonly() || changes.iter().flatten().any(is_new_rule);
            // Records that join this process's batch keep their writer's times, so that they precede its changes.
            let has_writer_times = !is_frozen || permissions.mode() & 0o777 == FROZEN_WRITER_TIMES_MODE;
            let time_mask = if has_writer_times { !PROVISIONAL_TIME_FLAG } else { u64::MAX };
            let (table, logs) = match is_frozen {
                true => (&tables.frozen, &mut self.frozen),
                false => (&tables.active, &mut self.closed),
            };
            for records in changes {
                let convert_record = |(key, value)| (key, replace_time(&value, |time_ms| time_ms & time_mask));
                table.insert_records(adopted.add_change(records).into_iter().map(convert_record));
            }
            logs.push(LockedLog { path, file, is_damaged: scan.integrity.may_hide_records(), has_writer_times });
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
    Ok((LockedLog { path, file, is_damaged: false, has_writer_times: false }, writer))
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
pub(crate) struct Batch {
    pub table: Arc<Table>,
    /// Set if an earlier attempt froze them. It may have published them, and newer records may wait behind them.
    pub is_resumed: bool,
    /// Set if that attempt was another process's.
    pub is_adopted: bool,
}

#[derive(Default)]
pub(crate) struct Outbox {
    tables: Mutex<Tables>,
    /// The changes that wait for the next group commit.
    queue: Mutex<Vec<Append>>,
    /// The records of the active table that no log has yet.
    unlogged_records: Mutex<Vec<Record>>,
    logs: Arc<tokio::sync::Mutex<Logs>>,
    pub adopted: Mutex<AdoptedRecords>,
}

impl Outbox {
    /// Adopts the abandoned logs in `directory`. Blocks the thread.
    pub fn open(directory: Option<PathBuf>) -> Result<Arc<Self>, ClientError> {
        let (mut logs, mut tables) = (Logs { directory, ..Logs::default() }, Tables::default());
        let mut adopted = AdoptedRecords::default();
        logs.adopt_logs(&tables, &mut adopted).map_err(|cause| logs.build_error(cause))?;
        tables.is_frozen_adopted = !tables.frozen.is_empty();
        // The marker must identify the batch as its writer froze it, before any record is superseded.
        tables.frozen.insert_records(get_batch_marker(&tables.frozen));
        Ok(Arc::new(Self {
            tables: tables.into(),
            adopted: adopted.into(),
            logs: Arc::new(logs.into()),
            ..Self::default()
        }))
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

    /// Adds `records` in memory only, until their publication starts.
    pub fn insert_records(&self, records: Vec<Record>) {
        let mut unlogged_records = self.unlogged_records.lock();
        unlogged_records.extend_from_slice(&records);
        self.tables.lock().active.insert_records(records);
    }

    /// Adds `records` durably. After an error they are in memory only.
    pub async fn append_records(
        self: &Arc<Self>,
        records: Vec<Record>,
        guard_records: Vec<Record>,
    ) -> Result<(), ClientError> {
        let (sender, mut receiver) = oneshot::channel();
        self.queue.lock().push(([records, guard_records], sender));
        let mut logs = tokio::select! {
            biased;
            result = &mut receiver => return result.expect("the writer answers every append"),
            logs = self.logs.clone().lock_owned() => logs,
        };
        let outbox = self.clone();
        run_blocking(move || {
            let (changes, senders): (Vec<_>, Vec<_>) = std::mem::take(&mut *outbox.queue.lock()).into_iter().unzip();
            let logged_changes = Vec::from_iter(changes.iter().map(|parts| parts.concat()));
            let result = logs.append_changes(&logged_changes).map_err(|cause| logs.build_error(cause));
            outbox.tables.lock().active.insert_records(changes.into_iter().flat_map(|[records, _]| records));
            senders.into_iter().for_each(|sender| drop(sender.send(result.clone())));
        })
        .await;
        receiver.await.expect("the writer answers every append")
    }

    /// Writes `changes` to a new log without a lock, which the next process adopts.
    pub async fn postpone_changes(&self, changes: Vec<Vec<Record>>) -> Result<(), ClientError> {
        let mut logs = Logs { directory: self.logs.lock().await.directory.clone(), ..Logs::default() };
        run_blocking(move || logs.append_changes(&changes).map_err(|cause| logs.build_error(cause))).await
    }

    /// Returns the unfinished batch, or else all records. One caller at a time may use this and `remove_batch`.
    pub async fn freeze_batch(&self) -> Batch {
        let logs = &mut *self.logs.lock().await;
        let (table, unlogged_records) = {
            let (mut unlogged_records, mut tables) = (self.unlogged_records.lock(), self.tables.lock());
            let is_resumed = !tables.frozen.is_empty();
            if !is_resumed {
                tables.frozen = std::mem::take(&mut tables.active);
            }
            (tables.frozen.clone(), (!is_resumed).then(|| std::mem::take(&mut *unlogged_records)))
        };
        let is_resumed = unlogged_records.is_none();
        if let Some(records) = unlogged_records {
            // This rare append blocks the thread, since an await could leave the table frozen without its logs.
            if !records.is_empty()
                && let Err(error) = logs.append_changes(&[records])
            {
                tracing::warn!(%error, "cannot log catalog changes");
            }
            logs.frozen.extend(logs.closed.drain(..).chain(logs.active.take().map(|(log, _)| log)));
        }
        // Without the mark, a crash at worst publishes the records twice.
        logs.frozen.iter().for_each(|log| drop(log.mark_frozen()));
        Batch { table, is_resumed, is_adopted: self.has_adopted_batch() }
    }

    /// Forgets the published batch.
    pub async fn remove_batch(&self) {
        let mut logs = self.logs.lock().await;
        self.tables.lock().frozen = Arc::default();
        self.tables.lock().is_frozen_adopted = false;
        let active_table = self.tables.lock().active.clone();
        self.adopted.lock().retain_records_in(&active_table);
        let frozen_logs = std::mem::take(&mut logs.frozen);
        let remove_log = |LockedLog { path, is_damaged, .. }: &LockedLog| {
            if *is_damaged { zinvault_fs::set_damaged_file_aside(path) } else { std::fs::remove_file(path) }
        };
        if let Err(error) = run_blocking(move || frozen_logs.iter().try_for_each(remove_log)).await {
            tracing::warn!(%error, "cannot delete a log of published catalog changes");
        }
    }
}
