//! Publishes the changes that a killed command of an earlier release has left in its *outbox*, once.
//!
//! Each name, bucket and renewal rule there has a *guard record*: the published time that its writer saw.

use std::collections::{HashMap, HashSet};
use std::io;
use std::path::{Path, PathBuf};

use zinvault_client::{ClientError, run_blocking};
use zinvault_fs::append_log::scan_log;
use zinvault_fs::{list_own_files, lock_path};
use zinvault_ledger::{Hash, codec};

use crate::records::{BUCKET_SECTION, NAME_SECTION, RENEWAL_SECTION, hash_record_key};
use crate::tree::{Record, UNASSIGNED_TIME, split_time};
use crate::{Catalog, Change, Write};

const GUARD_SECTION: u8 = b'G';
/// Guards, intents, confirmations and markers of batches.
const OBSOLETE_SECTIONS: &[u8] = b"GIKW";

/// A locked log with its records.
struct OutboxLog {
    path: PathBuf,
    _lock: std::fs::File,
    is_damaged: bool,
    records: Vec<Record>,
}

/// Reads the logs in `directory` whose writers have ended.
fn read_logs(directory: &Path) -> io::Result<Vec<OutboxLog>> {
    let mut logs = Vec::new();
    for (_, path) in list_own_files(directory, |name| name.strip_suffix(".outbox")?.parse::<Hash>().ok())? {
        let file = match lock_path(&path) {
            Err(error) if matches!(error.kind(), io::ErrorKind::ResourceBusy | io::ErrorKind::NotFound) => continue,
            result => result?,
        };
        let (scan, mut records) = (scan_log(&path, &file)?, Vec::new());
        scan.integrity.log_fault(&path);
        for record in &scan.records {
            records.extend(codec::decode::<Vec<Record>>(&record.payload, usize::MAX).map_err(io::Error::other)?);
        }
        logs.push(OutboxLog { path, _lock: file, is_damaged: scan.integrity.may_hide_records(), records });
    }
    Ok(logs)
}

impl Catalog {
    /// A change whose key has a later value than its writer saw becomes a version that was never current.
    ///
    /// An incomplete catalog cannot show that, so the outbox then stays for a later call.
    pub(crate) async fn import_outbox(&self) -> Result<(), ClientError> {
        let directory = self.directory.clone();
        let build_error =
            |cause| ClientError::Catalog(format!("cannot use the catalog's directory {:?}: {cause}", self.directory));
        for log in run_blocking(move || read_logs(&directory)).await.map_err(build_error)? {
            let guards = log.records.iter().filter(|(key, _)| key[0] == GUARD_SECTION);
            let observed_times =
                HashMap::<_, _>::from_iter(guards.map(|(key, value)| (key.slice(1..), split_time(value).0)));
            let change =
                Change(log.records.into_iter().filter(|(key, _)| !OBSOLETE_SECTIONS.contains(&key[0])).collect());
            loop {
                let (view, mut replaced_keys) = (self.fetch_view().await?, HashSet::new());
                for (key, _) in change.0.iter().filter(|(_, value)| split_time(value).0 >= UNASSIGNED_TIME) {
                    let time_ms = match key[0] {
                        NAME_SECTION | BUCKET_SECTION => {
                            view.sources.get_value(key.to_vec()).await.map(|it| split_time(&it).0)
                        }
                        RENEWAL_SECTION => view.read_renewal_rules().await.0.values().map(|rule| rule.time_ms).max(),
                        _ => None,
                    };
                    replaced_keys.extend(
                        hash_record_key(key).filter(|_| time_ms > Some(observed_times.get(key).copied().unwrap_or(0))),
                    );
                }
                if let Err(error) = view.check_complete() {
                    tracing::warn!(%error, "postponing the catalog changes of an interrupted command");
                    return Ok(());
                }
                let mut change = change.clone();
                change.reject_keys(|key| replaced_keys.contains(key));
                let write = self.begin_write(Write { guard: Some(view.get_guard()), ..change.into() });
                if self.apply_write(&write, None).await? {
                    break;
                }
            }
            let remove_log = if log.is_damaged {
                zinvault_fs::set_damaged_file_aside
            } else {
                |path: &Path| std::fs::remove_file(path)
            };
            remove_log(&log.path).map_err(build_error)?;
        }
        Ok(())
    }
}
