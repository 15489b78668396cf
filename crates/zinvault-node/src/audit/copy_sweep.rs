//! Finds the copies that a faulty disk no longer reads, with one small read of each.
//!
//! Healing would find them too, but it fetches bytes before its write fails, and it never returns from a hung read.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::sync::mpsc;
use zinvault_ledger::ids::VolumeId;
use zinvault_store::replica::{ReplicaStore, is_process_limit};
use zinvault_store::{StoreError, StoreResult};

/// Runs at most one reading thread, however long that hangs.
#[derive(Default)]
pub(super) struct CopySweep {
    thread: Option<std::thread::JoinHandle<()>>,
}

impl CopySweep {
    /// Lists those of `volume_ids` whose read fails. If one takes `read_timeout`, all that are left count as failed.
    pub async fn list_unreadable_copies(
        &mut self,
        replicas: &Arc<ReplicaStore>,
        volume_ids: Vec<VolumeId>,
        read_timeout: Duration,
    ) -> anyhow::Result<BTreeSet<VolumeId>> {
        let mut unreadable_ids = BTreeSet::from_iter(volume_ids);
        if self.thread.as_ref().is_some_and(|thread| !thread.is_finished()) {
            return Ok(BTreeSet::new());
        }
        let (replicas, volume_ids, (sender, mut results)) =
            (replicas.clone(), unreadable_ids.clone(), mpsc::channel(1));
        let read_copies = move || {
            let mut results = volume_ids.into_iter().map(|id| (id, read_sample(&replicas, id)));
            let _ = results.try_for_each(|result| sender.blocking_send(result).map_err(drop));
        };
        let thread = std::thread::Builder::new().name("copy-sweep".into()).spawn(read_copies);
        self.thread = Some(thread.context("cannot start a thread")?);
        while let Ok(Some((volume_id, result))) = tokio::time::timeout(read_timeout, results.recv()).await {
            if !result.is_err_and(|error| is_copy_failure(&error)) {
                unreadable_ids.remove(&volume_id);
            }
        }
        Ok(unreadable_ids)
    }
}

/// Returns whether `error` shows that a copy cannot be read or written, and not only that the process is at a limit.
pub(super) fn is_copy_failure(error: &StoreError) -> bool {
    match error {
        StoreError::Io { source, .. } => !is_process_limit(source),
        other => !matches!(other, StoreError::InvalidArgument(_)),
    }
}

fn read_sample(replicas: &ReplicaStore, volume_id: VolumeId) -> StoreResult<()> {
    let Some(volume) = replicas.get_volume(volume_id)? else { return Ok(()) };
    let version = volume.versions().iter().rfind(|version| version.chunk_count() > 0 && !version.has_gaps());
    version.map_or(Ok(()), |version| {
        let position = rand::random_range(0..version.chunk_count());
        version.read_sealed(position..position + 1).map(drop)
    })
}

#[cfg(test)]
mod tests {
    use zinvault_store::replica::DEFAULT_CACHE_BYTES;
    use zinvault_store::replica::test_utils::{open_store, seal_files};

    use super::*;

    #[tokio::test]
    async fn failed_and_hung_reads_are_listed() {
        let directory = tempfile::tempdir().unwrap();
        let replicas = Arc::new(open_store(directory.path(), DEFAULT_CACHE_BYTES));
        for volume_id in 0..5 {
            let mut writer = replicas.begin_version(volume_id, None).unwrap();
            seal_files(&[5_000], 1)[0].append_to(&mut writer);
            writer.commit().unwrap();
        }
        let get_pack_path = |volume_id| directory.path().join(format!("replicas/{volume_id}.{volume_id}.pack"));
        std::fs::remove_file(get_pack_path(1)).unwrap();
        let list_unreadable = async |timeout_s| {
            CopySweep::default()
                .list_unreadable_copies(&replicas, replicas.list_volumes(), Duration::from_secs(timeout_s))
                .await
                .unwrap()
        };
        assert_eq!(list_unreadable(60).await, [1].into());

        // Opening a FIFO blocks until it has a writer.
        std::fs::remove_file(get_pack_path(0)).unwrap();
        assert!(std::process::Command::new("mkfifo").arg(get_pack_path(0)).status().unwrap().success());
        assert_eq!(list_unreadable(1).await, [0, 1, 2, 3, 4].into());
    }
}
