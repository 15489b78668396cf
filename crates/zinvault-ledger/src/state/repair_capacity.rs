//! How long the operators would take to repair the loss of a tenth of them, and how much more they could repair in time.
//!
//! From protocol version 5 on, the ledger refuses new files beyond that. See `journal/decisions/repair-capacity.md`.

use serde::{Deserialize, Serialize};

use super::State;
use crate::account::Account;
use crate::deal::Deal;
use crate::error::{DealError, ensure};
use crate::ids::{Credits, REPLICA_COUNT};
use crate::operator::{Membership, Operator};
use crate::transition::find_weighted_median;

/// The time in which the network promises to repair the loss of a tenth of its operators.
pub const REPAIR_TARGET_SECONDS: u64 = 900;
/// The part of a repair in which nothing is sealed: noticing the loss, and recording and attesting the last copies.
const FIXED_REPAIR_SECONDS: u64 = 70;
/// One of four equal operators has less, and one of three more.
const MAX_LOST_PERCENT: u128 = 30;
const WARNING_PERCENT: u128 = 80;
/// Refusals leave a remainder, so an archive with at most this fraction of room counts as full.
const FULL_ROOM_DIVISOR: u64 = 100;
/// Sealing rates are compared as the rate of this much capacity.
const REFERENCE_CAPACITY_BYTES: u128 = 1 << 40;

/// The refusal of a new file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error(
    "the archive is full: it has {stored_bytes} bytes, its operators can repair {max_stored_bytes} within 15 minutes of \
     a failure, and the file has {size}; until it gains operators or sealing rate, it takes only renewals and catalog writes"
)]
pub struct ArchiveFull {
    pub size: u64,
    pub stored_bytes: u64,
    pub max_stored_bytes: u64,
}

fn check_room(size: u64, stored_bytes: u64, max_stored_bytes: u64) -> Result<(), ArchiveFull> {
    ensure!(
        stored_bytes.saturating_add(size) <= max_stored_bytes,
        ArchiveFull { size, stored_bytes, max_stored_bytes }
    );
    Ok(())
}

/// The result of [`State::estimate_repair_capacity`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairCapacity {
    /// The time from the loss of a tenth of the operators until every file has three copies again.
    pub repair_seconds: u64,
    /// The recorded bytes of clients, counted once.
    pub stored_bytes: u64,
    /// The most `stored_bytes` for which `repair_seconds` is within [`REPAIR_TARGET_SECONDS`], apart from some full disks.
    pub max_stored_bytes: u64,
    /// Whether new files beyond `max_stored_bytes` are refused.
    #[serde(default)]
    pub is_enforced: bool,
}

impl RepairCapacity {
    /// Checks that the archive takes a new file of `size` bytes.
    pub fn check_new_file(&self, size: u64) -> Result<(), ArchiveFull> {
        if self.is_enforced { check_room(size, self.stored_bytes, self.max_stored_bytes) } else { Ok(()) }
    }

    /// Returns the bytes that clients can add within the target.
    pub fn get_room_bytes(&self) -> u64 {
        self.max_stored_bytes.saturating_sub(self.stored_bytes)
    }

    /// Describes an archive that is near or beyond `max_stored_bytes`.
    pub fn find_warning(&self) -> Option<&'static str> {
        if self.is_enforced && self.get_room_bytes() <= self.max_stored_bytes / FULL_ROOM_DIVISOR {
            return Some(
                "the archive is full, and refuses new files that its operators could not repair in 15 minutes; add \
                 operators or sealing rate, or space on full disks",
            );
        }
        if self.stored_bytes > self.max_stored_bytes {
            return Some(
                "the archive is larger than its operators can repair in 15 minutes; add operators or sealing rate",
            );
        }
        if self.repair_seconds > REPAIR_TARGET_SECONDS {
            return Some(
                "so many disks are full that a repair would take over 15 minutes; add operators or disk space",
            );
        }
        (100 * u128::from(self.stored_bytes) >= WARNING_PERCENT * u128::from(self.max_stored_bytes)).then_some(
            "the archive is near the size that its operators can repair in 15 minutes; add operators or sealing rate",
        )
    }
}

impl State {
    pub(crate) fn update_archive_limit(&mut self) {
        let capacity = self.rules().limits_archive_size.then(|| self.estimate_repair_capacity()).flatten();
        self.globals.max_archive_bytes = capacity.map(|capacity| capacity.max_stored_bytes);
    }

    /// Returns the bytes of new files that the tip's child takes, if there is a limit.
    pub fn get_archive_room_bytes(&self) -> Option<u64> {
        Some(self.globals.max_archive_bytes?.saturating_sub(self.index.client_bytes))
    }

    /// Returns the recorded bytes of clients, counted once.
    pub(crate) fn get_client_bytes(&self) -> u64 {
        self.index.client_bytes
    }

    /// Checks that the file of `deal` stays within the limit.
    pub(crate) fn check_room(&self, deal: &Deal) -> Result<(), ArchiveFull> {
        let limit = self.globals.max_archive_bytes;
        limit.map_or(Ok(()), |max_stored_bytes| check_room(deal.size, self.index.client_bytes, max_stored_bytes))
    }

    /// Only an account's first deal for a file is a new file. Renewals and catalog writes have a higher `sequence`, and
    /// pass the limit within the account's quota.
    pub(super) fn check_archive_limit(&self, deal: &Deal, account: &Account, price: Credits) -> Result<(), DealError> {
        match self.check_room(deal) {
            Err(_) if deal.sequence > 0 => account.renewal_quota.check_excess_deal(price, self),
            result => Ok(result?),
        }
    }

    /// Returns whether `operator_count` equal operators that seal at `min_sealing_rate` could not repair the archive in
    /// time. Until then, no declared rate matters.
    pub(crate) fn exceeds_min_rate_limit(&self, operator_count: u64) -> bool {
        let survivors_rate = u128::from(self.parameters().min_sealing_rate) * u128::from(operator_count) * 9 / 10;
        let lost_bytes = u128::from(self.index.client_bytes) * REPLICA_COUNT as u128 / 10;
        lost_bytes > survivors_rate * u128::from(REPAIR_TARGET_SECONDS - FIXED_REPAIR_SECONDS)
    }

    /// Returns `None` if most of the capacity is that of up to three operators, who could not replace one of themselves.
    ///
    /// The loss is a tenth of the capacity, or the median operator's if that is more. All capacity counts with the median
    /// sealing rate for each byte. So under half of the capacity cannot move the result beyond the others' values, by its
    /// declarations, its tests or its number of operators.
    ///
    /// A full disk takes no repair, and lengthens `repair_seconds`. Anybody can report one, so only the full capacity
    /// beyond a third of all lowers `max_stored_bytes`.
    pub fn estimate_repair_capacity(&self) -> Option<RepairCapacity> {
        let saturate = |value: u128| u64::try_from(value).unwrap_or(u64::MAX);
        // An operator in maintenance is part of the lost tenth.
        let is_present = |it: &Operator| !it.is_suspended || it.maintenance.is_some();
        let is_counted =
            |it: &&Operator| it.membership == Membership::Active && is_present(it) && it.active_capacity_bytes > 0;
        let rates = Vec::from_iter(self.list_operators().filter(is_counted).map(|operator| {
            let rate = u128::from(operator.get_counted_sealing_rate());
            let capacity_bytes = operator.active_capacity_bytes;
            (saturate(rate * REFERENCE_CAPACITY_BYTES / u128::from(capacity_bytes)), capacity_bytes)
        }));
        let capacity_bytes: u128 = rates.iter().map(|&(_, capacity_bytes)| u128::from(capacity_bytes)).sum();
        let median_bytes = find_weighted_median(rates.iter().map(|&(_, bytes)| (bytes, bytes)).collect(), 1);
        let lost_bytes = u128::from(median_bytes).max(capacity_bytes.div_ceil(10));
        if 100 * lost_bytes >= MAX_LOST_PERCENT * capacity_bytes {
            return None;
        }
        let survivors_rate = u128::from(find_weighted_median(rates, 1)).saturating_mul(capacity_bytes - lost_bytes)
            / REFERENCE_CAPACITY_BYTES;
        // The survivors seal the lost operators' part of all three copies.
        let stored_bytes_per_second =
            (survivors_rate.saturating_mul(capacity_bytes) / (REPLICA_COUNT as u128 * lost_bytes)).max(1);
        let full_operators = self.list_operators().filter(is_counted).filter(|operator| operator.is_disk_full);
        let full_bytes: u128 = full_operators.map(|operator| u128::from(operator.active_capacity_bytes)).sum();
        let compute_rate = |excluded_bytes: u128| {
            (stored_bytes_per_second.saturating_mul(capacity_bytes - excluded_bytes) / capacity_bytes).max(1)
        };
        let stored_bytes = self.index.client_bytes;
        Some(RepairCapacity {
            repair_seconds: saturate(
                u128::from(FIXED_REPAIR_SECONDS) + u128::from(stored_bytes).div_ceil(compute_rate(full_bytes)),
            ),
            stored_bytes,
            is_enforced: self.rules().limits_archive_size,
            max_stored_bytes: saturate(
                compute_rate(full_bytes.saturating_sub(capacity_bytes / 3))
                    * u128::from(REPAIR_TARGET_SECONDS - FIXED_REPAIR_SECONDS),
            ),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::parameters::Parameters;
    use crate::test_utils::{build_aged_state, build_genesis};

    /// Estimates an archive of 1,000 GiB on operators of equal capacity with `sealing_rates`.
    fn estimate_with_rates(sealing_rates: &[u64]) -> Option<RepairCapacity> {
        let mut genesis = build_genesis(Parameters::production(), sealing_rates.len(), 1);
        genesis.founders.iter_mut().zip(sealing_rates).for_each(|(founder, &rate)| founder.profile.sealing_rate = rate);
        build_aged_state(&genesis, 1_000).estimate_repair_capacity()
    }

    #[test]
    fn estimate_follows_the_survivors_rates_and_warns_before_the_target_is_missed() {
        // Each of 18 survivors seals a sixth of 100 GiB.
        let [fast, near, slow] = [48, 24, 16].map(|mib| estimate_with_rates(&[mib << 20; 20]).unwrap());
        assert_eq!([fast, near, slow].map(|capacity| capacity.repair_seconds), [426, 782, 1_137]);
        assert_eq!((fast.stored_bytes, fast.get_room_bytes() >> 30, slow.get_room_bytes()), (1_000 << 30, 1_334, 0));
        assert_eq!(fast.find_warning(), None);
        assert!(near.find_warning().unwrap().contains("near") && slow.find_warning().unwrap().contains("full"));
        assert!(RepairCapacity { is_enforced: false, ..slow }.find_warning().unwrap().contains("larger"));
    }

    #[test]
    fn declarations_of_a_minority_do_not_move_the_estimate() {
        for false_rate in [Parameters::production().min_sealing_rate, 1 << 40] {
            let rates = [[false_rate; 9].as_slice(), &[48 << 20; 11]].concat();
            assert_eq!(estimate_with_rates(&rates), estimate_with_rates(&[48 << 20; 20]));
        }
    }

    /// Returns the limit in GiB for operators with `capacities_gib`, of which the first `full_count` report full disks.
    fn compute_limit_gib(capacities_gib: &[u64], full_count: usize) -> u64 {
        let mut genesis = build_genesis(Parameters::production(), capacities_gib.len(), 1);
        genesis.founders.iter_mut().zip(capacities_gib).for_each(|(it, gib)| it.profile.capacity_bytes = gib << 30);
        let mut state = State::from_genesis(&genesis).unwrap();
        for founder in &genesis.founders[..full_count] {
            state.operators.get_mut(founder.compute_id()).unwrap().is_disk_full = true;
        }
        state.estimate_repair_capacity().unwrap().max_stored_bytes >> 30
    }

    #[test]
    fn further_operator_never_lowers_the_limit() {
        let limits_gib = Vec::from_iter((4..=32).map(|count| compute_limit_gib(&vec![1_024; count], 0)));
        assert!(limits_gib.is_sorted(), "{limits_gib:?}");
        assert!(compute_limit_gib(&[[1_024; 10].as_slice(), &[4_096]].concat(), 0) >= limits_gib[6]);
    }

    #[test]
    fn tiny_operators_do_not_move_the_limit() {
        let expected_gib = compute_limit_gib(&[1_024; 11], 0);
        for tiny_count in [1, 9, 40] {
            let limit_gib = compute_limit_gib(&[vec![1_024; 11], vec![4; tiny_count]].concat(), 0);
            assert!(limit_gib.abs_diff(expected_gib) < expected_gib / 50, "{limit_gib} and {expected_gib} GiB");
        }
    }

    #[test]
    fn full_disks_lower_the_limit_only_beyond_a_third_of_the_capacity() {
        let limits_gib = [0, 4, 6, 12].map(|full_count| compute_limit_gib(&[1_024; 12], full_count));
        assert_eq!(limits_gib.map(|gib| (12 * gib + limits_gib[0] / 2) / limits_gib[0]), [12, 12, 10, 4]);
    }

    #[test]
    fn every_full_disk_lengthens_the_estimate_and_can_cause_a_warning() {
        let mut genesis = build_genesis(Parameters::production(), 20, 1);
        genesis.founders.iter_mut().for_each(|founder| founder.profile.sealing_rate = 26 << 20);
        let mut state = build_aged_state(&genesis, 1_000);
        let before = state.estimate_repair_capacity().unwrap();
        for founder in &genesis.founders[..6] {
            state.operators.get_mut(founder.compute_id()).unwrap().is_disk_full = true;
        }
        let after = state.estimate_repair_capacity().unwrap();
        assert_eq!((before.repair_seconds, after.repair_seconds), (727, 1_008));
        assert_eq!(after.max_stored_bytes, before.max_stored_bytes);
        assert!(after.find_warning().unwrap().contains("disks are full"));
    }

    #[test]
    fn three_operators_have_no_estimate() {
        let genesis = build_genesis(Parameters::production(), 3, 1);
        assert_eq!(State::from_genesis(&genesis).unwrap().estimate_repair_capacity(), None);
    }
}
