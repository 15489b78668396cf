//! Keeps the accounts' catalog logs. An entry reserves a location when it is recorded, and gets its position when it
//! is saved, so a release leaves no gap and a stalled volume delays no other entry.

use std::sync::Arc;

use super::Transition;
use crate::catalog_log::{CommitMark, LogLocation, LogPosition, list_entries};
use crate::deal::DealEntry;
use crate::error::{BatchError, ensure};
use crate::ids::{AccountId, FileId};
use crate::volume::{Append, Volume};

impl Transition<'_> {
    /// Notes the catalog entries among `leaves`, which are the last ones of `volume`.
    pub(crate) fn reserve_log_locations(&mut self, volume: &mut Volume, leaves: &[DealEntry]) {
        if !self.state.rules().has_catalog_log {
            return;
        }
        let first_deal_index = volume.prefix.deal_count - leaves.len() as u32;
        for (deal_index, leaves) in list_entries((first_deal_index..).zip(leaves)) {
            let append_index = volume.appends.partition_point(|append| append.prefix.deal_count <= deal_index);
            let (append, account_id) = (Arc::make_mut(&mut volume.appends[append_index]), leaves.entry.account_id);
            let location = append.log_locations.entry(account_id).or_insert_with(|| {
                self.get_account_mut(&account_id).catalog_log.unsaved_count += 1;
                LogLocation::new(volume.id, deal_index - u32::from(leaves.file.is_some()))
            });
            location.add_entry(deal_index, &leaves);
        }
    }

    /// Adds the locations of a saved `append` to their logs, or frees those of a released one.
    pub(crate) fn settle_log_locations(&mut self, append: &Append, is_saved: bool) {
        for (account_id, location) in &append.log_locations {
            let log = &mut self.get_account_mut(account_id).catalog_log;
            log.unsaved_count -= 1;
            log.locations.extend(is_saved.then_some(*location));
        }
    }

    /// Makes `manifest` the account's catalog, which contains the locations below `absorbed_end`.
    pub(crate) fn commit_catalog(
        &mut self,
        account_id: &AccountId,
        manifest: FileId,
        absorbed_end: LogPosition,
    ) -> Result<(), BatchError> {
        let time_ms = self.state.timestamp_ms();
        let account = self.get_account_mut(account_id);
        let log = &mut account.catalog_log;
        let (start, end) = (log.start_position, log.end_position());
        ensure!((start..=end).contains(&absorbed_end), BatchError::OutsideCatalogLog { absorbed_end, start, end });
        log.locations = log.locations.split_off((absorbed_end - start) as usize);
        (log.start_position, log.last_commit) = (absorbed_end, CommitMark { position: end, time_ms });
        account.manifest = Some(manifest);
        Ok(())
    }

    /// Refuses a record that does not account for the log, unless that is empty.
    pub(crate) fn require_empty_log(&mut self, account_id: &AccountId) -> Result<(), BatchError> {
        let log = &self.get_account_mut(account_id).catalog_log;
        let location_count = log.count_locations();
        ensure!(location_count == 0, BatchError::CatalogLogNotEmpty { location_count });
        Ok(())
    }
}
