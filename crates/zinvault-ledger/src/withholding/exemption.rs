//! The positions of a volume whose chunks would reveal withheld bytes, and what an audit asks for without them.
//!
//! An answer stays valid while the exemption grows, and an obligation's exemption never shrinks. No sequence of orders
//! can therefore make an honest holder miss a deadline.

use std::ops::Range;

use crate::deal::VolumePrefix;
use crate::ids::{Height, VolumeId};
use crate::obligation::{Obligation, Scan};
use crate::parameters::{PARTS_PER_MILLION, multiply_divide};
use crate::random::RandomStream;
use crate::rules::Rules;
use crate::state::State;
use crate::storage_estimate::estimate_range_ppm;
use crate::volume::Volume;

/// Whatever custodians confirm, exempt chunks count at most this much. The estimate of a short range varies widely, so a
/// bound of one million would bias that of an honest holder.
const MAX_EXEMPT_PPM: i64 = 1_500_000;

/// Disjoint ranges of positions, in increasing order.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Exemption(Vec<Range<u64>>);

impl Exemption {
    fn from_ranges(mut ranges: Vec<Range<u64>>) -> Self {
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(|next, merged| {
            let is_overlapping = next.start <= merged.end;
            merged.end = if is_overlapping { merged.end.max(next.end) } else { merged.end };
            is_overlapping
        });
        Self(ranges)
    }

    /// Returns whether no position is exempt.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether `position` is exempt.
    pub fn contains(&self, position: u64) -> bool {
        self.0.get(self.0.partition_point(|range| range.end <= position)).is_some_and(|range| range.start <= position)
    }

    /// Lists the parts of `positions` that are not exempt.
    pub fn list_public_ranges(&self, positions: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let starts = std::iter::once(0).chain(self.0.iter().map(|range| range.end));
        let ends = self.0.iter().map(|range| range.start).chain([u64::MAX]);
        let gaps = starts.zip(ends).map(move |(start, end)| start.max(positions.start)..end.min(positions.end));
        gaps.filter(|gap| !gap.is_empty())
    }

    fn count_public_chunks(&self, scan: &Scan) -> u64 {
        self.list_public_ranges(scan.positions.clone()).map(|range| range.end - range.start).sum()
    }

    /// Returns the scan that the public chunks alone satisfy, with the odds that all chunks have for `scan`.
    pub fn narrow_scan(&self, scan: &Scan) -> Scan {
        let public_count = self.count_public_chunks(scan);
        Scan {
            threshold: multiply_divide(scan.threshold, scan.chunk_count(), public_count),
            required_hit_count: u64::from(scan.required_hit_count).min(public_count) as u32,
            ..scan.clone()
        }
    }

    /// Draws `sample_count` of the exempt positions in the range of `scan`, if there are any.
    pub(crate) fn draw_samples(&self, scan: &Scan, sample_count: u64, random: &mut RandomStream) -> Vec<u64> {
        let Range { start, end } = scan.positions;
        let exempt_count = scan.chunk_count() - self.count_public_chunks(scan);
        let list_positions = || self.0.iter().flat_map(|range| range.start.max(start)..range.end.min(end));
        let draw_position = |_| list_positions().nth(random.draw_below(exempt_count) as usize);
        (0..sample_count.min(exempt_count)).filter_map(draw_position).collect()
    }

    /// Estimates the stored part of the range of `scan`, from the highest keyed hashes of an answer's public part and
    /// of the complete answer. The first bounds what a false confirmation of the second can gain.
    ///
    /// Without `complete_hash`, exempt chunks count as stored.
    pub fn estimate_stored_ppm(&self, scan: &Scan, public_hash: u64, complete_hash: Option<u64>, rules: &Rules) -> i64 {
        let (chunk_count, public_count) = (scan.chunk_count(), self.count_public_chunks(scan));
        let public_ppm = estimate_range_ppm(public_count, scan.required_hit_count.into(), public_hash, rules);
        let average_with = |exempt_ppm: i64| {
            (public_count as i64 * public_ppm + (chunk_count - public_count) as i64 * exempt_ppm)
                / chunk_count.max(1) as i64
        };
        complete_hash.map_or(average_with(PARTS_PER_MILLION as i64), |hash| {
            estimate_range_ppm(chunk_count, scan.required_hit_count.into(), hash, rules)
                .min(average_with(MAX_EXEMPT_PPM))
        })
    }

    /// Like [`Self::estimate_stored_ppm`] without its bound, which lowers an honest holder's mean by several percent.
    pub fn estimate_unbiased_ppm(
        &self,
        scan: &Scan,
        public_hash: u64,
        complete_hash: Option<u64>,
        rules: &Rules,
    ) -> i64 {
        match complete_hash {
            Some(hash) => estimate_range_ppm(scan.chunk_count(), scan.required_hit_count.into(), hash, rules),
            None => self.estimate_stored_ppm(scan, public_hash, None, rules),
        }
    }
}

impl State {
    /// Finds the positions that a confirmed answer to `obligation` may leave out.
    pub fn find_audit_exemption(&self, volume_id: VolumeId, obligation: &Obligation) -> Exemption {
        let withheld = self.find_exemption(volume_id, 0..obligation.version.sealed_chunk_count, obligation.height);
        let salvage = self.get_volume(volume_id).and_then(|volume| volume.find_audited_salvage(obligation.id));
        let gaps = salvage.into_iter().flat_map(|copy| copy.record.gaps.iter().cloned());
        Exemption::from_ranges(withheld.0.into_iter().chain(gaps).collect())
    }

    /// Finds the located deals that overlap `positions` and that some state from `min_height` on has withheld.
    ///
    /// A shard has those of all its members, since its chunk and the public members' chunks yield the withheld one.
    pub fn find_exemption(&self, volume_id: VolumeId, positions: Range<u64>, min_height: Height) -> Exemption {
        let shard = self.get_volume(volume_id).and_then(|volume| volume.parity.shard.as_ref());
        let member_ids = shard.into_iter().flat_map(|shard| &shard.members).map(|member| member.volume_id);
        let deals = member_ids.chain([volume_id]).flat_map(|id| self.list_located_deals(id, positions.clone()));
        let withheld_deals = deals.filter(|deal| self.is_exempt(deal, min_height));
        Exemption::from_ranges(withheld_deals.map(|deal| deal.positions.clone()).collect())
    }
}

impl Volume {
    /// Lists the prefixes that the copies and their obligations name. Those of obligations are first, and last longest.
    pub fn list_recorded_prefixes(&self) -> impl Iterator<Item = VolumePrefix> {
        let obligations = self.replicas.iter().flat_map(|replica| &replica.obligations);
        let versions = obligations.map(|it| it.version).chain(self.replicas.iter().map(|replica| replica.version));
        versions.map(|version| version.prefix)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn unbiased_estimate_of_an_intact_copy_with_a_withheld_part_has_a_mean_of_one() {
        let (exemption, mut rng) = (Exemption(Vec::from_iter(Some(0..25))), StdRng::seed_from_u64(1));
        let (positions, key) = (0..200, crate::Hash::ZERO);
        let scan = Scan { positions, key, threshold: u64::MAX, required_hit_count: 9, is_scheduled: true };
        let draw_estimate = |_| {
            let hashes = Vec::from_iter((0..200).map(|_| rng.random::<u64>()));
            let [public_hash, complete_hash] = [25, 0].map(|start| *hashes[start..].to_vec().select_nth_unstable(8).1);
            exemption.estimate_unbiased_ppm(&scan, public_hash, Some(complete_hash), Rules::for_version(4))
        };
        let mean_ppm = (0..40_000).map(draw_estimate).sum::<i64>() / 40_000;
        assert!((990_000..1_010_000).contains(&mean_ppm), "{mean_ppm}");
    }
}
