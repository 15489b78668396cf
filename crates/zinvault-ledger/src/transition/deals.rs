//! Charges for acknowledged deals and appends them to their volume.

use super::Transition;
use crate::balance::BalanceCause;
use crate::deal::{Deal, DealEntry};
use crate::error::{BatchError, DealError, ensure};
use crate::ids::{Credits, Tick};
use crate::outcome::AppendedDeals;
use crate::records::{DealBatch, KeyedDeal};
use crate::volume::Volume;

/// A retry that is signed up to one lifetime after the deal's block expires within two.
const REPLAY_WINDOW_LIFETIMES: u64 = 2;

impl Transition<'_> {
    pub(crate) fn apply_deal_batch(&mut self, batch: &DealBatch) -> Result<(), BatchError> {
        let volume_id = batch.volume_id;
        let mut volume = self.load_volume(volume_id)?;
        for acknowledgement in &batch.acknowledgements {
            let operator_id = acknowledgement.operator_id;
            self.authenticate_operator(operator_id, acknowledgement.signer.key)?;
            let holder = volume.find_replica(&operator_id).filter(|holder| holder.is_in_good_standing());
            ensure!(
                holder.is_some_and(|holder| holder.fault.is_none()),
                BatchError::NotHolder { operator_id, volume_id }
            );
        }
        let (timestamp_ms, clock_ms) = (self.state.timestamp_ms(), batch.compute_median_clock_ms().unwrap_or(0));
        let is_backdated = timestamp_ms.saturating_add(self.parameters.clock_tolerance_ms) < clock_ms;
        ensure!(self.is_timestamp_unknown || !is_backdated, BatchError::Backdated { timestamp_ms, clock_ms });

        let mut entries: Vec<DealEntry> = Vec::with_capacity(batch.deals.len());
        let mut reported_error = DealError::NotAcknowledged;
        for deal in batch.list_acknowledged_deals() {
            let first_chunk = entries.last().map_or(volume.prefix.chunk_count, DealEntry::end_chunk);
            match self.charge_deal(deal, &volume, first_chunk) {
                Ok(leaves) => entries.extend(leaves.into_iter().flatten()),
                // One deal that may apply later makes the whole batch worth keeping.
                Err(error) if reported_error.is_permanent() => reported_error = error,
                Err(_) => {}
            }
        }
        ensure!(!entries.is_empty(), BatchError::NoDealApplies(reported_error));

        let (first_deal_index, first_chunk) = (volume.prefix.deal_count, volume.prefix.chunk_count);
        volume.append_entries(&entries, &self.state);
        volume.record_preseals(first_chunk, &batch.acknowledgements);
        self.record_time_dispute(&mut volume, batch);
        self.reserve_log_locations(&mut volume, &entries);
        let prefix = volume.prefix;
        let empty = AppendedDeals { volume_id, first_deal_index, entries: Vec::new(), prefix };
        let appended = self.appended.entry(volume_id).or_insert(empty);
        appended.entries.append(&mut entries);
        appended.prefix = prefix;
        self.store_volume(volume);
        Ok(())
    }

    /// Computes the last tick at which the ledger remembers a deal for `size` bytes that this block records or releases.
    pub(crate) fn compute_last_replay_tick(&self, size: u64) -> Tick {
        self.state.tick() + REPLAY_WINDOW_LIFETIMES * self.parameters.compute_deal_lifetime(size)
    }

    fn count_renewal_quota(&mut self, deal: &Deal, price: Credits) {
        let (parameters, now_ms, is_excess) = (self.parameters, self.now_ms(), self.state.check_room(deal).is_err());
        if parameters.rules().limits_archive_size {
            self.get_account_mut(&deal.account_id).renewal_quota.add_deal(price, is_excess, now_ms, parameters);
        }
    }

    /// Returns the leaves of the file and of its catalog entry.
    #[expect(clippy::expect_used, reason = "`check_deal_at` has checked the balance")]
    fn charge_deal(
        &mut self,
        keyed: &KeyedDeal,
        volume: &Volume,
        first_chunk: u64,
    ) -> Result<[Option<DealEntry>; 2], DealError> {
        let Deal { account_id, file_id, sha256, size, sequence, .. } = keyed.deal;
        let (deal_id, height, tick) = (keyed.deal.compute_id(), self.height(), self.state.tick());
        ensure!(!self.new_ids.deals.contains_key(&deal_id), DealError::Replay);
        let (price, account) = self.state.check_deal_at(&keyed.deal, &deal_id, tick)?;
        ensure!(account.key == keyed.signer.key, DealError::WrongKey { key: keyed.signer.key });
        ensure!(volume.can_append(size, tick, self.parameters), DealError::VolumeClosed { volume_id: volume.id });
        self.state.check_capacity(volume, first_chunk, &keyed.deal)?;

        self.get_account_mut(&account_id).draw_on_reservation(keyed.deal.reservation, price, tick);
        self.debit_account(&account_id, price, BalanceCause::Storage).expect("the balance was checked");
        self.count_renewal_quota(&keyed.deal, price);
        self.new_ids.deals.insert(deal_id, self.compute_last_replay_tick(size));
        let timestamp_ms = self.state.timestamp_ms();
        let recorded_at_ms = self.compute_recorded_ms(&deal_id);
        let expires_at_ms = timestamp_ms.saturating_add(self.parameters.retention_ms);
        let entry_price = self.parameters.compute_entry_price(keyed.deal.entry_size(), true);
        let file = DealEntry {
            account_id,
            file_id,
            sha256,
            size,
            sequence,
            price: price - entry_price,
            first_chunk,
            height,
            recorded_at_ms,
            expires_at_ms,
        };
        let entry = keyed.deal.to_entry_deal().map(|Deal { file_id, sha256, size, sequence, .. }| {
            let (price, first_chunk, recorded_at_ms) = (entry_price, file.end_chunk(), timestamp_ms);
            DealEntry { file_id, sha256, size, sequence, price, first_chunk, recorded_at_ms, ..file }
        });
        Ok([Some(file), entry])
    }
}
