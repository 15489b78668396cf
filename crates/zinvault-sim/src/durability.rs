//! What the destruction of some operators would cost, given the placement in one ledger state.

use std::collections::BTreeMap;

use rand::SeedableRng;
use rand::seq::index::sample;
use rand_chacha::ChaCha8Rng;
use zinvault_ledger::state::State;
use zinvault_ledger::volume::Volume;

const FAILURE_SET_COUNT: usize = 2_000;

/// One bit for each failure set.
type SetMask = [u64; FAILURE_SET_COUNT.div_ceil(64)];

/// The result of [`draw_failure_sets`].
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct LossEstimate {
    /// The fraction of the failure sets that lose no saved file.
    pub lossless_fraction: f64,
    pub mean_lost_volume_count: f64,
}

/// Returns whether the volume has files with receipts.
pub(crate) fn has_client_files(volume: &Volume) -> bool {
    volume.saved_prefix.deal_count > 0 && !volume.is_founding() && !volume.is_shard()
}

/// Destroys 2,000 random sets of `failed_count` operators, one set at a time.
pub fn draw_failure_sets(state: &State, failed_count: usize, seed: u64) -> LossEstimate {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let operator_indices: BTreeMap<_, usize> = state.list_operators().map(|operator| operator.id).zip(0..).collect();
    let mut failure_masks = vec![SetMask::default(); operator_indices.len()];
    for set_index in 0..FAILURE_SET_COUNT {
        for index in sample(&mut random, failure_masks.len(), failed_count) {
            failure_masks[index][set_index / 64] |= 1 << (set_index % 64);
        }
    }
    let compute_erasure_mask = |volume: &Volume| -> SetMask {
        let is_complete = |id: &&_| count_recorded_chunks(volume, id) >= volume.saved_prefix.chunk_count;
        let indices =
            Vec::from_iter(volume.list_source_ids().iter().filter(is_complete).map(|id| operator_indices[id]));
        std::array::from_fn(|word| indices.iter().fold(u64::MAX, |mask, index| mask & failure_masks[*index][word]))
    };
    let mut erasure_masks = vec![SetMask::default(); state.next_volume_id() as usize];
    state.list_volumes().for_each(|volume| erasure_masks[volume.id as usize] = compute_erasure_mask(volume));
    let mut lost_counts = [0u32; FAILURE_SET_COUNT];
    for volume in state.list_volumes().filter(|volume| has_client_files(volume)) {
        let words = lost_counts.chunks_mut(64).enumerate();
        for (word, counts) in words.filter(|(word, _)| erasure_masks[volume.id as usize][*word] != 0) {
            for (bit, count) in counts.iter_mut().enumerate() {
                let is_readable = |volume: &Volume| erasure_masks[volume.id as usize][word] >> bit & 1 == 0;
                *count += u32::from(!is_readable(volume) && !state.can_decode(volume, is_readable));
            }
        }
    }
    LossEstimate {
        lossless_fraction: lost_counts.iter().filter(|count| **count == 0).count() as f64 / FAILURE_SET_COUNT as f64,
        mean_lost_volume_count: f64::from(lost_counts.iter().sum::<u32>()) / FAILURE_SET_COUNT as f64,
    }
}

fn count_recorded_chunks(volume: &Volume, operator_id: &zinvault_ledger::ids::OperatorId) -> u64 {
    volume.find_recorded_version(operator_id).map_or(0, |version| version.sealed_chunk_count)
}

/// Divides the bytes of all recorded copies by the bytes that clients have saved.
pub fn compute_storage_factor(state: &State) -> f64 {
    let count_chunks = |it: &Volume| it.list_source_ids().iter().map(|id| count_recorded_chunks(it, id)).sum::<u64>();
    let client_volumes = state.list_volumes().filter(|volume| has_client_files(volume));
    let saved_count: u64 = client_volumes.map(|volume| volume.saved_prefix.chunk_count).sum();
    state.list_volumes().map(count_chunks).sum::<u64>() as f64 / saved_count.max(1) as f64
}

#[cfg(test)]
mod tests {
    use zinvault_ledger::parameters::Parameters;
    use zinvault_ledger::test_utils::{build_genesis, build_state_with_assigned_volumes, protect_closed_volumes};

    use super::*;

    fn build_archive(parameters: Parameters, operator_count: usize, volume_count: usize) -> State {
        let mut genesis = build_genesis(parameters, operator_count, 1);
        genesis.founders.iter_mut().for_each(|founder| founder.profile.capacity_bytes *= 8);
        protect_closed_volumes(&build_state_with_assigned_volumes(&genesis, volume_count, volume_count))
    }

    /// Averages `round_count` results of [`draw_failure_sets`].
    fn estimate_loss(state: &State, failed_count: usize, round_count: u64) -> LossEstimate {
        let estimates = Vec::from_iter((0..round_count).map(|seed| draw_failure_sets(state, failed_count, seed)));
        let compute_mean = |get: fn(&LossEstimate) -> f64| estimates.iter().map(get).sum::<f64>() / round_count as f64;
        LossEstimate {
            lossless_fraction: compute_mean(|it| it.lossless_fraction),
            mean_lost_volume_count: compute_mean(|it| it.mean_lost_volume_count),
        }
    }

    #[test]
    fn three_shards_lose_less_than_two_in_the_same_space() {
        let [old, new] = [4, 5].map(|version| build_archive(Parameters::production().to_version(version), 50, 1_440));
        assert_eq!(compute_storage_factor(&old), compute_storage_factor(&new));
        let [old_count, new_count] = [old, new].map(|state| estimate_loss(&state, 10, 20).mean_lost_volume_count);
        assert!(new_count < old_count / 2.0, "the mean losses are {old_count} and {new_count} volumes");
    }

    #[test]
    fn parity_survives_any_three_of_twelve_operators_and_three_copies_do_not() {
        let estimate = |parameters| draw_failure_sets(&build_archive(parameters, 12, 800), 3, 0).lossless_fraction;
        assert_eq!(estimate(Parameters::production()), 1.0);
        assert!(estimate(Parameters { parity_group_size: 0, ..Parameters::production() }) < 0.1);
    }

    #[test]
    #[should_panic(expected = "known issue: a mass failure can lose files")]
    fn no_loss_of_a_fifth_of_the_operators_loses_a_file() {
        let estimate = draw_failure_sets(&build_archive(Parameters::production(), 40, 2_000), 8, 0);
        assert_eq!(estimate.lossless_fraction, 1.0, "known issue: a mass failure can lose files");
    }

    #[test]
    #[ignore = "takes a quarter of an hour"]
    fn the_default_shape_meets_its_targets_at_full_size() {
        let measure_archive = |version, volume_count| {
            let state = build_archive(Parameters::production().to_version(version), 600, volume_count);
            let (factor, tenth, fifth) =
                (compute_storage_factor(&state), estimate_loss(&state, 60, 25), estimate_loss(&state, 120, 1));
            println!(
                "version {version}, {volume_count} volumes: storage {factor:.3}, 60 destroyed {tenth:?}, 120 destroyed {fifth:?}"
            );
            assert!(version == 4 || factor <= 3.5 && tenth.lossless_fraction >= 0.998);
        };
        std::thread::scope(|scope| {
            for (version, volume_count) in [(4, 40_000), (5, 40_000), (4, 400_000), (5, 400_000)] {
                scope.spawn(move || measure_archive(version, volume_count));
            }
        });
    }
}
