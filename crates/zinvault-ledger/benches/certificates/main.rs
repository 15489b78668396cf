//! Compares the ledger's lists of Ed25519 signatures with BLS12-381 aggregates, at 600 voters.
//!
//! `cargo bench -p zinvault-ledger --bench certificates` prints one JSON object for each scheme. Times are medians of
//! one thread's CPU time. A round has two steps, in each of which every voter signs the same digest.

mod bls;
mod ed25519;

use std::hint::black_box;

use cpu_time::ThreadTime;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::test_utils::TestChain;

const VOTER_COUNT: usize = 600;
/// A quorum of equal weights.
const SIGNER_COUNT: usize = 401;
const STEP_COUNT: f64 = 2.0;
/// Votes that are checked together: each on arrival, those of 50 ms if a step takes 2 s, and a whole step.
const GROUP_LENGTHS: [usize; 3] = [1, 15, VOTER_COUNT];
/// Under attack, one in this many votes has an invalid signature.
const FORGERY_PERIOD: usize = 10;
const REPETITION_COUNT: usize = 7;

/// Returns the median CPU time of `work`.
fn measure_ms<T>(mut work: impl FnMut() -> T) -> f64 {
    let mut durations = [(); REPETITION_COUNT].map(|()| {
        let start = ThreadTime::now();
        black_box(work());
        start.elapsed()
    });
    durations.sort_unstable();
    durations[REPETITION_COUNT / 2].as_micros() as f64 / 1e3
}

/// Counts the invalid ones of `votes` by bisection.
fn count_invalid_votes<V>(votes: &[V], verify_group: &impl Fn(&[V]) -> bool) -> usize {
    if verify_group(votes) {
        return 0;
    }
    match votes.split_at(votes.len() / 2) {
        ([], _) => 1,
        (left, right) => count_invalid_votes(left, verify_group) + count_invalid_votes(right, verify_group),
    }
}

/// Times one node's checks of a round for each group length, with valid `votes` only and with some of `forged_votes`.
fn measure_round<V: Copy>(votes: &[V], forged_votes: &[V], verify_group: impl Fn(&[V]) -> bool) -> serde_json::Value {
    let select_vote =
        |index: usize| if index.is_multiple_of(FORGERY_PERIOD) { forged_votes[index] } else { votes[index] };
    let mixed_votes: Vec<V> = (0..VOTER_COUNT).map(select_vote).collect();
    let measure_groups = |group_length| {
        let measure_votes = |votes: &[V], expected_count: usize| {
            let counts = votes.chunks(group_length).map(|group| count_invalid_votes(group, &verify_group));
            STEP_COUNT * measure_ms(|| assert_eq!(counts.clone().sum::<usize>(), expected_count))
        };
        serde_json::json!({
            "group_length": group_length,
            "valid_ms": measure_votes(votes, 0),
            "under_attack_ms": measure_votes(&mixed_votes, VOTER_COUNT / FORGERY_PERIOD),
        })
    };
    GROUP_LENGTHS.map(measure_groups).into()
}

fn main() {
    let mut chain = TestChain::new(Parameters::production(), VOTER_COUNT, 0);
    let round = ed25519::Round::new(&mut chain);
    println!("{}", round.measure_scheme(&chain));
    println!("{}", bls::min_pk::measure_scheme(&round));
    println!("{}", bls::min_sig::measure_scheme(&round));
}
