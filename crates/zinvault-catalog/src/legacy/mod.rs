//! Reads what earlier releases have stored: their log entries, commits with changes of their own, spools and outboxes.
//!
//! They ordered changes by times, which readers corrected. The rules here give their data the meaning that it had in
//! the last of those releases. The next checkpoint stores the result.

mod confirmation;
mod entry;
mod name_claim;
mod order;
mod outbox;

use std::sync::Arc;

use zinvault_client::{Client, ClientError};
use zinvault_ledger::catalog_log::LogPosition;

pub(crate) use entry::LogEntry;
pub use entry::StampedWrite;

use crate::records::CHARGE_SECTION;
use crate::snapshot::Snapshot;
use crate::tree::{RunTime, Sources, Table, split_time};
use crate::{Catalog, Change, PendingWrite, Write};

impl Catalog {
    /// Sets the clock past all times that writers' clocks gave before the network had catalog logs.
    pub(crate) async fn start_clock(&self, snapshot: &mut Snapshot) -> Result<(), ClientError> {
        let sources = Sources::new(&self.reader, snapshot.head.list_runs(), Vec::new());
        let state = snapshot.head.log_state.get_or_insert_default();
        if std::mem::take(&mut snapshot.has_writer_times) {
            let times = sources.read_records(vec![CHARGE_SECTION]).await.into_iter().map(|it| split_time(&it.1).0);
            state.clock_ms =
                times.chain(snapshot.head.charges.iter().map(|it| it.time_ms)).fold(state.clock_ms, u64::max);
        }
        sources.first_error.get().cloned().map_or(Ok(()), Err)
    }

    /// Adds the own changes of the commits that precede the location at `position`.
    pub(crate) async fn apply_legacy_commits(
        &self,
        snapshot: &mut Snapshot,
        position: LogPosition,
        new_records: &Arc<Table>,
    ) {
        while let Some((mark, mut run)) = snapshot.unplaced_runs.pop_if(|(mark, _)| mark.position <= position) {
            let mut change = Change::default();
            if let RunTime::Assigned { time_ms, is_late } = &mut run.order.time {
                let time_ms = *time_ms.insert(snapshot.advance_clock(mark.time_ms));
                if !*is_late {
                    change.add_commit_order(mark.time_ms, time_ms);
                }
            }
            if snapshot.has_unverified_commit {
                change.append(Box::pin(self.verify_claims(snapshot, run, new_records)).await);
            }
            snapshot.head.idle_runs.push(run);
            new_records.insert_records(change.0);
        }
    }

    /// Like [`Catalog::resume_write`], for a spooled write of an earlier release. It is sent in that release's format.
    pub fn resume_legacy_write(&self, stamped: StampedWrite) -> PendingWrite {
        let guard = stamped.write.guard.as_ref().map(|_| crate::Guard(0));
        let write = Write { naming: stamped.write.naming.clone(), guard, ..Write::default() };
        let mut write = self.resume_write(crate::LogEntry::new(stamped.get_id(), write));
        write.legacy_write = write.get_path().is_some().then(|| stamped.into());
        write
    }
}

impl PendingWrite {
    /// Gives a legacy write without a time of acceptance the time of its stamp's block, so that it replaces no later
    /// change. It waits out an outage of the network.
    pub async fn limit_legacy_write(&mut self, client: &Client) {
        let Some(StampedWrite { stamp, write }) = self.legacy_write.as_deref_mut() else { return };
        while write.accepted_at_ms.is_none() && write.guard.is_none() {
            match Box::pin(client.fetch_block_time(stamp.series_id.height.max(1))).await {
                Ok(time_ms) => write.accepted_at_ms = Some(time_ms),
                Err(_) => tokio::time::sleep(client.network().time_unit()).await,
            }
        }
    }
}
