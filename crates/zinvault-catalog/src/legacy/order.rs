//! Orders the concurrent legacy writes of a path by the blocks that recorded them, instead of the order of saving.
//!
//! | key | value |
//! | --- | --- |
//! | `O` 0, block time | the time of the commit in that block |
//! | `O` 0, block time + 1, time | the time of an entry with confirmations, which also follows the entries of its block |
//! | `O` 1, path | the height, start time, series and time of the path's last recorded write |

use std::collections::HashMap;

use zinvault_ledger::deal::DealEntry;

use super::confirmation::{CONFIRMATION_SECTION, find_confirmation};
use super::entry::{LogEntry, SeriesId};
use crate::Change;
use crate::records::{NAME_SECTION, build_key, decode_value};
use crate::tree::{Sources, split_time};

const ORDER_SECTION: u8 = b'O';
const COMMIT_TAG: u8 = 0;
const PATH_TAG: u8 = 1;

/// The writer's clock at the start, which orders the entries of one block; the series; the time of the change.
type PathOrder = ([u8; 8], SeriesId, u64);

fn build_order_key(tag: u8, name: &[u8]) -> Vec<u8> {
    [&[ORDER_SECTION, tag], name].concat()
}

impl Change {
    /// Records that the commit in the block of `block_time_ms` gave its changes `time_ms`.
    pub(crate) fn add_commit_order(&mut self, block_time_ms: u64, time_ms: u64) {
        self.add_record(build_order_key(COMMIT_TAG, &block_time_ms.to_be_bytes()), time_ms, 0, &());
    }
}

impl LogEntry {
    /// Finds the paths that a write or commit recorded after `leaf` has changed or confirmed, each with the time of its content.
    /// Adds the entry's own order records, for `time_ms`, to `change`.
    pub(super) async fn find_later_changes(
        &self,
        sources: &Sources,
        leaf: &DealEntry,
        time_ms: u64,
        change: &mut Change,
    ) -> HashMap<&[u8], u64> {
        let (stamp, write, mut later_times) = (&self.stamped.stamp, &self.stamped.write, HashMap::new());
        if write.change.0.iter().any(|(key, _)| key.first() == Some(&CONFIRMATION_SECTION)) {
            let name = [(leaf.recorded_at_ms + 1).to_be_bytes(), time_ms.to_be_bytes()].concat();
            change.add_record(build_order_key(COMMIT_TAG, &name), time_ms, 0, &());
        }
        let Some(start_time) = write.get_start_time().map(u64::to_be_bytes) else { return later_times };
        let (mut commits, mut commit_times) = (sources.open_cursor(build_order_key(COMMIT_TAG, &[])), Vec::new());
        commits.skip_to_key(build_order_key(COMMIT_TAG, &(leaf.recorded_at_ms + 1).to_be_bytes()));
        while let Some((_, value)) = commits.read_record().await {
            commit_times.push(split_time(&value).0);
        }
        for path in Vec::from_iter(write.list_paths()) {
            let key = build_order_key(PATH_TAG, path);
            if let Some(value) = sources.get_value(key.clone()).await
                && let Some((rank, (other_start_time, series_id, other_time_ms))) = decode_value::<PathOrder>(&value)
                && (rank.time_ms, other_start_time) > (leaf.height, start_time)
                && series_id != stamp.series_id
                && !stamp.superseded_ids.contains(&series_id)
            {
                later_times.insert(path, other_time_ms);
            } else if !commit_times.is_empty()
                && let Some(value) = sources.get_value(build_key(NAME_SECTION, path)).await
                && commit_times.contains(&split_time(&value).0)
            {
                later_times.insert(path, split_time(&value).0);
            } else if !commit_times.is_empty()
                && let Some(confirmation) = Box::pin(find_confirmation(sources, path)).await
                && commit_times.contains(&confirmation.time_ms)
                && confirmation.start_time_ms >= u64::from_be_bytes(start_time)
            {
                later_times.insert(path, confirmation.content_time_ms);
            } else {
                change.add_record(key, leaf.height, 0, &(start_time, stamp.series_id, time_ms));
            }
        }
        later_times
    }
}
