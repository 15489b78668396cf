//! What a process knows of its own unfinished writes, and of the end of the log.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::sync::SetOnce;
use tokio::time::Instant;
use zinvault_ledger::catalog_log::LogPosition;

use crate::records::{KeyHash, hash_path};
use crate::replay::WriteId;
use crate::{Attributes, Catalog};

/// A write does not take its `if_version` from an older read of the log, unless the network does not answer.
const MAX_VERSION_AGE: Duration = Duration::from_secs(3);

/// What other writes of the process see of an unfinished write.
#[derive(Default)]
pub(crate) struct WriteState {
    /// The length of the log for its first attempt. It is no greater than that of any later write.
    pub if_version: Arc<SetOnce<LogPosition>>,

    /// Whether a later conditional write may make it fail instead of waiting for it.
    pub is_preemptible: AtomicBool,
    /// Set once the process no longer sends the write.
    pub end_signal: SetOnce<()>,
}

#[derive(Default)]
pub(crate) struct Session {
    id: Option<[u8; 12]>,
    next_counter: u64,
    /// The unconditional ones, by key and by the counter at their start.
    pub pending_writes: BTreeMap<(KeyHash, u64), Arc<WriteState>>,
    /// The path and the attributes of the writes that have ended while their entries may still be saved.
    pub abandoned_writes: HashMap<WriteId, (Vec<u8>, Attributes)>,
    /// The `if_version` of the next write. It is unset while writes wait for a read of the log.
    version: Arc<SetOnce<LogPosition>>,
    pub end_position: LogPosition,
    read_time: Option<Instant>,
    pub last_write_time: Option<Instant>,
}

impl Session {
    pub fn allocate_id(&mut self) -> WriteId {
        self.next_counter += 1;
        WriteId { session_id: *self.id.get_or_insert_with(rand::random), counter: self.next_counter }
    }

    pub fn get_version(&mut self) -> Arc<SetOnce<LogPosition>> {
        if self.version.initialized() && self.read_time.is_none_or(|time| time.elapsed() > MAX_VERSION_AGE) {
            self.version = Arc::default();
        }
        self.version.clone()
    }

    /// Notes that the log has at least `end_position` locations, and gives the waiting writes their `if_version`.
    pub fn set_end_position(&mut self, end_position: LogPosition) {
        (self.end_position, self.read_time) = (self.end_position.max(end_position), Some(Instant::now()));
        if self.version.set(self.end_position).is_err() {
            self.version = Arc::new(SetOnce::new_with(Some(self.end_position)));
        }
    }

    fn list_writes(&self, path: &[u8], end_counter: u64) -> Vec<Arc<WriteState>> {
        let key = hash_path(path);
        let writes = self.pending_writes.range((key, 0)..(key, end_counter)).map(|(_, write)| write.clone());
        writes.filter(|write| !write.end_signal.initialized()).collect()
    }
}

impl Catalog {
    /// Returns whether the process is sending an unconditional write to `path`.
    pub fn has_pending_write(&self, path: &[u8]) -> bool {
        !self.session.lock().list_writes(path, u64::MAX).is_empty()
    }

    /// Waits until the process's current unconditional writes to `path` have ended, so that a condition sees their
    /// effect. With `may_preempt` it skips the preemptible ones, which fail if the conditional write applies first.
    ///
    /// Returns the id for [`Catalog::begin_write_as`], which orders that write as of this call.
    pub async fn wait_for_writes(&self, path: &[u8], may_preempt: bool) -> WriteId {
        let write_id = self.session.lock().allocate_id();
        let writes = self.session.lock().list_writes(path, write_id.counter);
        for write in writes {
            if !(may_preempt && write.is_preemptible.load(Ordering::Relaxed)) {
                write.end_signal.wait().await;
            }
        }
        write_id
    }

    /// Lists the attributes of the abandoned writes to `path` that may still take effect.
    pub fn list_abandoned_writes(&self, path: &[u8]) -> Vec<Attributes> {
        self.session.lock().abandoned_writes.values().filter(|it| it.0 == path).map(|it| it.1.clone()).collect()
    }
}
