//! Lets any process of the account find out whether one write has succeeded.
//!
//! A series' record shows that only for its last write. A *success record* shows it for the others, and for a write
//! whose guard has failed while the path had the write's own content.

use std::collections::HashSet;

use zinvault_ledger::ids::Height;

use super::{SeriesId, StampedWrite};
use crate::records::{Rank, WRITE_SECTION, decode_value};
use crate::{Change, View};

/// The series and the counter of a write. It reveals nothing about the write's content.
pub type WriteId = [u8; 20];

fn build_success_key(series_id: SeriesId, counter: u32) -> Vec<u8> {
    [&series_id.to_key()[..], &counter.to_be_bytes()].concat()
}

impl StampedWrite {
    /// Returns the write's id, which is the same after a restart or a key rotation.
    pub fn get_id(&self) -> WriteId {
        let mut id = WriteId::default();
        borsh::to_writer(&mut id[..], &(self.stamp.series_id, self.stamp.counter)).expect("the fields have 20 bytes");
        id
    }
}

impl Change {
    pub(super) fn add_success(&mut self, series_id: SeriesId, counter: u32) {
        self.add_record(build_success_key(series_id, counter), 0, 0, &());
    }

    /// Keeps the result of `last_write`. Call it before the series' record is replaced.
    pub(super) fn keep_last_success(&mut self, series_id: SeriesId, last_write: Option<(u32, Option<u64>)>) {
        if let Some((counter, Some(_))) = last_write
            && counter != u32::MAX
        {
            self.add_success(series_id, counter);
        }
    }
}

impl View {
    /// Selects those of `times` that belong to a write which began before the block after `height` was final.
    pub(crate) async fn select_earlier_writes(&self, height: Height, times: &HashSet<u64>) -> HashSet<u64> {
        let [start_key, end_key] = [1, height + 1].map(|height| SeriesId { height, nonce: 0 }.to_key());
        let (mut cursor, mut selected_times) = (self.sources.open_cursor(vec![WRITE_SECTION]), HashSet::new());
        cursor.skip_to_key(start_key);
        while selected_times.len() < times.len()
            && let Some((key, value)) = cursor.read_record().await.filter(|(key, _)| *key < end_key)
        {
            // The height is that of a series' first write.
            if let Some((Rank { time_ms: 0, .. }, Some(time_ms))) = decode_value::<Option<u64>>(&value)
                && key.len() == end_key.len()
            {
                selected_times.extend(times.get(&time_ms));
            }
        }
        selected_times
    }

    /// Returns whether the write `id` has listed its content, as the current or as an earlier version.
    pub async fn has_successful_write(&self, id: &WriteId) -> bool {
        let Ok((series_id, counter)) = borsh::from_slice::<(SeriesId, u32)>(id) else { return false };
        matches!(series_id.search_all_runs(&self.sources).await, Some((last_counter, Some(_))) if last_counter == counter)
            || self.sources.get_value(build_success_key(series_id, counter)).await.is_some()
    }
}
