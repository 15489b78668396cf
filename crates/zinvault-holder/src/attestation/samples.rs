//! Which chunks the check for an attestation asks for.

use std::collections::BTreeSet;
use std::ops::Range;

use rand::Rng;

/// A version that lacks a fifth of its new chunks passes this many samples with a chance of at most 6.3e-7.
const SAMPLE_COUNT: usize = 64;
/// Each other version of the replica that has not passed adds this many, which divides that chance by six. Trying
/// many roots therefore keeps the sum of the chances under 1e-6.
const EXTRA_SAMPLE_COUNT: usize = 8;
const MAX_SAMPLE_COUNT: usize = 96;
/// The most positions in one request: one segment with its first chunk, and the saved and unsaved older chunks.
pub const MAX_ATTESTATION_POSITIONS: usize = MAX_SAMPLE_COUNT + 1 + 2 * SAMPLE_COUNT;

/// Draws the samples of a version's `new_positions`. They include the first, whose path proves the older chunks' root.
///
/// Each segment between `boundaries` gets the full number, or intact neighbors would dilute the gaps of a short one.
pub(super) fn sample_new_chunks(
    rng: &mut impl Rng,
    new_positions: Range<u64>,
    boundaries: &BTreeSet<u64>,
    unpassed_count: usize,
) -> Vec<u64> {
    let sample_count = EXTRA_SAMPLE_COUNT.saturating_mul(unpassed_count).saturating_add(SAMPLE_COUNT);
    let (mut samples, mut start) = (vec![new_positions.start], new_positions.start.saturating_add(1));
    let inner_positions = start..new_positions.end;
    for &end in boundaries.iter().filter(|it| inner_positions.contains(it)).chain([&new_positions.end]) {
        samples.extend(draw_positions(rng, start..end, sample_count.min(MAX_SAMPLE_COUNT)));
        start = end;
    }
    samples
}

/// Draws the first of `positions` and the samples of a preseal. If they fail, an ordinary check is the holder's second chance.
pub(super) fn sample_presealed_chunks(rng: &mut impl Rng, positions: Range<u64>) -> Vec<u64> {
    sample_new_chunks(rng, positions, &BTreeSet::new(), 1)
}

/// Draws samples of the chunks before `end`, for a root that may not extend the one under which they were checked.
pub(super) fn sample_older_chunks(rng: &mut impl Rng, saved_chunk_count: u64, end: u64) -> Vec<u64> {
    let boundary = saved_chunk_count.min(end);
    [0..boundary, boundary..end]
        .into_iter()
        .flat_map(|positions| draw_positions(rng, positions, SAMPLE_COUNT))
        .collect()
}

/// Draws uniformly without replacement. Strata of unequal sizes would let a holder hide its gaps in the larger ones.
fn draw_positions(rng: &mut impl Rng, positions: Range<u64>, sample_count: usize) -> Vec<u64> {
    let length = positions.end.saturating_sub(positions.start) as usize;
    let offsets = rand::seq::index::sample(rng, length, sample_count.min(length));
    let mut samples = Vec::from_iter(offsets.iter().map(|offset| positions.start.saturating_add(offset as u64)));
    samples.sort_unstable();
    samples
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn omitting_a_fifth_passes_less_than_once_in_a_million_however_many_roots_are_tried() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let count_random_samples =
            |unpassed_count| sample_new_chunks(&mut rng, 0..1 << 30, &BTreeSet::new(), unpassed_count).len() - 1;
        // The check of a preseal has the samples of one unpassed version.
        let chance: f64 =
            [1].into_iter().chain(0..200).map(count_random_samples).map(|count| 0.8f64.powi(count as i32)).sum();
        assert!(chance < 1e-6, "the chance is {chance}");
    }

    #[test]
    fn short_segment_between_long_ones_is_checked_completely() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let samples = sample_new_chunks(&mut rng, 100..9_000, &BTreeSet::from([0, 100, 5_000, 5_012, 9_000]), 0);
        assert!(samples.is_sorted() && samples.len() == 1 + 64 + 12 + 64);
        assert!((5_000..5_012).all(|position| samples.contains(&position)));
    }

    #[test]
    fn every_new_chunk_is_equally_likely_to_be_sampled() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        assert_eq!(sample_new_chunks(&mut rng, 10..75, &BTreeSet::new(), 0), Vec::from_iter(10..75));
        let mut hit_counts = [0; 81];
        (0..2_000)
            .flat_map(|_| sample_new_chunks(&mut rng, 0..81, &BTreeSet::new(), 0))
            .for_each(|position| hit_counts[position as usize] += 1);
        assert!(hit_counts[0] == 2_000 && hit_counts[1..].iter().all(|count| (1_520..1_680).contains(count)));
    }
}
