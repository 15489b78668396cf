//! Estimates from scheduled audits which part of its claimed chunks an operator has.
//!
//! If a holder has `n` chunks of a range, and the `m`-th lowest of their keyed hashes is the fraction `u` of the hash
//! space, then `(m - 1) / u` estimates `n` without bias, with a relative variance under `1 / (m - 2)`. An answer with
//! other chunks only lowers the result. See `journal/decisions/storage-estimate.md`.
//!
//! That needs at least three hits. A range with few uses `2 - (length + 1) * u / m` instead, which has a mean of one for an
//! intact range, a mean below the stored part otherwise, and a variance under `1 / m`. See `journal/decisions/audit-budget.md`.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::parameters::{PARTS_PER_MILLION, multiply_divide};
use crate::rules::Rules;

/// Below this estimate, an operator's pay and weight fall.
pub const MIN_STORED_PPM: u64 = 870_000;
/// The hits of one audit, beside [`EXTRA_HITS_PER_RANGE`]. Its estimate has a relative variance of one over this.
const AUDIT_HIT_COUNT: u64 = 128;
/// The hits that each range spends on making its own estimate unbiased.
const EXTRA_HITS_PER_RANGE: u64 = 2;
/// With an audit budget, a range with fewer hits than this uses the estimate for few hits.
const MIN_UNBIASED_HIT_COUNT: u64 = 10;
/// The hits of an audit of such ranges. Their estimate has a heavier lower tail, and so needs more than the other.
const SPARSE_AUDIT_HIT_COUNT: u64 = 160;
/// The time constant of the moving average, in audits.
const AVERAGED_AUDIT_COUNT: u64 = 8;
/// The limits and the time constants of the averages in [`LongTermEstimate`]. Each limit is about seven standard
/// deviations below the mean.
const MIN_LONG_TERM_PPMS: [u64; 2] = [970_000, 992_000];
const LONG_TERM_AUDIT_COUNTS: [u64; 2] = [256, 4_096];
/// A range counts for at most this multiple of its length, which bounds the gain from a lucky or ground key.
const MAX_RANGE_ESTIMATE_FACTOR: u64 = 16;

/// Computes how many hits answer for `range_length` chunks, in an audit of `audited_chunk_count` chunks.
pub fn compute_required_hit_count(range_length: u64, audited_chunk_count: u64, rules: &Rules) -> u64 {
    let [share, sparse_share] = [AUDIT_HIT_COUNT, SPARSE_AUDIT_HIT_COUNT]
        .map(|hit_count| hit_count.saturating_mul(range_length).div_ceil(audited_chunk_count.max(range_length).max(1)));
    if is_sparse(sparse_share, rules) { sparse_share } else { share + EXTRA_HITS_PER_RANGE }.min(range_length)
}

fn is_sparse(hit_count: u64, rules: &Rules) -> bool {
    rules.has_audit_budget && hit_count < MIN_UNBIASED_HIT_COUNT
}

/// Computes how many chunks of an intact range are under its threshold on average. Fewer than `required_hit_count` are
/// with odds below 1e-11.
pub fn compute_expected_hit_count(required_hit_count: u64, rules: &Rules) -> u64 {
    if is_sparse(required_hit_count, rules) { required_hit_count * 3 + 24 } else { required_hit_count * 3 / 2 + 40 }
}

/// Estimates the stored part of `range_length` chunks from `hit_count` hits, whose highest hash is `highest_hash`.
/// The estimate for few hits may be negative.
pub fn estimate_range_ppm(range_length: u64, hit_count: u64, highest_hash: u64, rules: &Rules) -> i64 {
    if hit_count >= range_length {
        return PARTS_PER_MILLION as i64;
    }
    if is_sparse(hit_count, rules) {
        let expected_millionths = multiply_divide((range_length + 1) * PARTS_PER_MILLION, highest_hash, u64::MAX);
        return 2 * PARTS_PER_MILLION as i64 - (expected_millionths / hit_count.max(1)) as i64;
    }
    let stored_millionths = multiply_divide(hit_count.saturating_sub(1) * PARTS_PER_MILLION, u64::MAX, highest_hash);
    (stored_millionths / range_length).min(MAX_RANGE_ESTIMATE_FACTOR * PARTS_PER_MILLION) as i64
}

/// An exponential moving average over an operator's audited ranges.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct StorageEstimate {
    /// The part of its claimed chunks that the operator has. With intact copies it varies around one million.
    pub stored_ppm: u64,
    /// The total length of the ranges of the latest audit.
    pub audited_chunk_count: u64,
}

impl Default for StorageEstimate {
    fn default() -> Self {
        Self { stored_ppm: PARTS_PER_MILLION, audited_chunk_count: 0 }
    }
}

impl StorageEstimate {
    /// Starts an audit of `audited_chunk_count` chunks. An operator that claims none starts anew.
    pub fn start_audit(&mut self, audited_chunk_count: u64) {
        *self = if audited_chunk_count == 0 { Self::default() } else { Self { audited_chunk_count, ..*self } };
    }

    /// Averages in one range of the latest audit. An unanswered range has a `range_ppm` of zero.
    pub fn record_range(&mut self, range_length: u64, range_ppm: i64) {
        self.stored_ppm -= self.weigh_range(range_length, self.stored_ppm);
        self.amend_range(range_length, range_ppm);
    }

    /// Adds a late answer for a range that was recorded as unanswered.
    pub fn amend_range(&mut self, range_length: u64, range_ppm: i64) {
        let change_ppm = range_ppm.signum() * self.weigh_range(range_length, range_ppm.unsigned_abs()) as i64;
        self.stored_ppm = self.stored_ppm.saturating_add_signed(change_ppm);
    }

    /// A range of no known audit, such as one that version 1 opened, has no weight.
    fn weigh_range(&self, range_length: u64, value_ppm: u64) -> u64 {
        let counted_length = range_length.min(self.audited_chunk_count);
        multiply_divide(value_ppm, counted_length, self.audited_chunk_count * AVERAGED_AUDIT_COUNT)
    }

    /// Returns whether the estimate is below [`MIN_STORED_PPM`].
    pub fn is_deficient(&self) -> bool {
        self.stored_ppm < MIN_STORED_PPM
    }

    /// Reduces a payment or a weight by twice the missing part, so that dropping chunks loses more than it saves.
    pub fn discount_amount(&self, amount: u64) -> u64 {
        if !self.is_deficient() {
            return amount;
        }
        compute_discounted_amount(amount, self.stored_ppm)
    }
}

fn compute_discounted_amount(amount: u64, stored_ppm: u64) -> u64 {
    multiply_divide(amount, (2 * stored_ppm).saturating_sub(PARTS_PER_MILLION), PARTS_PER_MILLION)
}

/// Slower averages, which show smaller missing parts. They leave out unanswered ranges, so an outage does not lower them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct LongTermEstimate {
    /// In millionths of a ppm, since one range can weigh less than a ppm.
    averages_ppt: [u64; 2],
}

impl Default for LongTermEstimate {
    fn default() -> Self {
        Self { averages_ppt: [PARTS_PER_MILLION * PARTS_PER_MILLION; 2] }
    }
}

impl LongTermEstimate {
    /// Returns the part of its claimed chunks that the operator has: the average that reduces its pay, or else the faster.
    pub fn get_stored_ppm(&self) -> u64 {
        self.find_deficient_ppm().unwrap_or(self.averages_ppt[0] / PARTS_PER_MILLION)
    }

    /// Finds the lowest of the averages that are below their limits.
    fn find_deficient_ppm(&self) -> Option<u64> {
        let averages_ppm = self.averages_ppt.into_iter().map(|ppt| ppt / PARTS_PER_MILLION);
        averages_ppm.zip(MIN_LONG_TERM_PPMS).filter_map(|(ppm, min_ppm)| (ppm < min_ppm).then_some(ppm)).min()
    }

    /// Averages in one answered range of an audit of `audited_chunk_count` chunks.
    pub fn record_range(&mut self, range_length: u64, audited_chunk_count: u64, range_ppm: i64) {
        let counted_length = range_length.min(audited_chunk_count);
        for (average_ppt, audit_count) in self.averages_ppt.iter_mut().zip(LONG_TERM_AUDIT_COUNTS) {
            let weigh_value = |ppt| multiply_divide(ppt, counted_length, audited_chunk_count * audit_count);
            let change_ppt = range_ppm.signum() * weigh_value(range_ppm.unsigned_abs() * PARTS_PER_MILLION) as i64;
            *average_ppt = (*average_ppt - weigh_value(*average_ppt)).saturating_add_signed(change_ppt);
        }
    }

    /// Like [`StorageEstimate::discount_amount`].
    pub fn discount_amount(&self, amount: u64) -> u64 {
        self.find_deficient_ppm().map_or(amount, |stored_ppm| compute_discounted_amount(amount, stored_ppm))
    }
}
