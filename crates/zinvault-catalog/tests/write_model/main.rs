//! A model check of the write model in `zinvault_catalog::replay`. See journal/decisions/catalog-as-log-replay.md.
//!
//! The large search: `cargo test --release -p zinvault-catalog --test write_model -- --ignored --nocapture`.

mod monitor;
mod network;
mod scenario;
mod search;
mod world;
mod writer;

use rayon::prelude::*;
use scenario::{Faults, Rule, Scenario, Write};
use search::explore_states;
use world::Violation;

const ALL_KINDS: usize = 6;
const NO_FAULTS: Faults = Faults {
    kill_count: 0,
    resume_count: 0,
    abort_count: 0,
    duplicate_count: 0,
    release_count: 0,
    outage_count: 0,
    checkpoint_count: 0,
    epoch_count: 0,
};
const CRASH: Faults = Faults { kill_count: 1, resume_count: 1, ..NO_FAULTS };
const ABORT: Faults = Faults { abort_count: 1, ..NO_FAULTS };
const OUTAGE: Faults = Faults { outage_count: 1, checkpoint_count: 1, ..NO_FAULTS };
const EXPIRY: Faults = Faults { epoch_count: 1, checkpoint_count: 1, ..NO_FAULTS };

/// Lists each rule with a scenario that needs it, and with what goes wrong without it.
fn list_rule_cases() -> Vec<(Rule, Scenario, Violation)> {
    use Rule::*;
    use Violation::*;
    let (put, delete, renew, create) = (Write::put, Write::delete, Write::renew, Scenario::new);
    let (two_gateways, one_gateway) = ([put(0, 1), put(1, 2)], [put(0, 1), put(0, 2)]);
    let with_start_order = |scenario| Scenario { has_start_order: true, ..scenario };
    let with_ledger = |scenario| Scenario { max_location_count: Some(2), ..scenario };
    vec![
        (LiveWriteHasCondition, create(&two_gateways, CRASH), LaterWriteReplaced),
        (
            ResumedWriteKeepsCondition,
            create(&[put(0, 1), delete(1)], Faults { resume_count: 1, ..NO_FAULTS }),
            DeletedPathReturns,
        ),
        (RejectedLiveWriteRetries, create(&two_gateways, NO_FAULTS), NotLinearizable),
        (AbortEndsRetries, create(&two_gateways, ABORT), LaterWriteReplaced),
        (
            RetryOmitsAppliedPaths,
            create(&[put(0, 1).with_paths(&[0, 1]), put(1, 2), put(1, 3).with_paths(&[1])], NO_FAULTS),
            NotLinearizable,
        ),
        (RetryNeedsKnownOutcome, create(&two_gateways, OUTAGE), NotLinearizable),
        (WriteYieldsToItsSuccessor, create(&one_gateway, NO_FAULTS), LaterWriteReplaced),
        (WriteReplacesItsPredecessor, create(&one_gateway, CRASH), NeedlessRefusal),
        (
            ConditionalWriteHasNoPredecessor,
            create(&[put(0, 1), put(0, 2).with_condition(None)], NO_FAULTS),
            NotLinearizable,
        ),
        (
            NoYieldToConditionalWrite,
            with_start_order(create(&[put(0, 1), put(1, 2).with_condition(None)], CRASH)),
            NotLinearizable,
        ),
        (
            ResumedWriteNeverYields,
            with_start_order(create(&[put(0, 1), put(0, 2).with_condition(None), put(0, 3)], CRASH)),
            LaterWriteReplaced,
        ),
        (RefusalNeedsCurrentView, create(&[put(0, 1), put(1, 2).with_condition(Some(1))], NO_FAULTS), NotLinearizable),
        (UnchangedWriteHasEntry, create(&[put(0, 1), delete(1)], CRASH), LaterWriteReplaced),
        (UnchangedWriteHasEntry, create(&[put(0, 1), renew(0, 1)], EXPIRY), NotLinearizable),
        (
            AcknowledgementNeedsSavedEntry,
            with_ledger(create(&two_gateways, Faults { release_count: 1, duplicate_count: 1, ..NO_FAULTS })),
            NotLinearizable,
        ),
        (ResumedWriteSavesEntryBeforeRefusal, create(&two_gateways, CRASH), NotLinearizable),
        (
            ResumedWriteRenewsCondition,
            create(&[put(0, 1), put(1, 2).with_paths(&[1])], Faults { epoch_count: 1, ..CRASH }),
            NameLostBeforeFile,
        ),
        (ConditionIsRecent, create(&two_gateways, EXPIRY), Deadlock),
        (UnreachableLocationIsGap, create(&two_gateways, OUTAGE), NotLinearizable),
        (ExpiredLocationIsGap, create(&[put(0, 1), delete(1)], EXPIRY), DeletedPathReturns),
        (ExpiryIsNoError, create(&[put(0, 1), put(0, 2).with_paths(&[1])], EXPIRY), NameLostBeforeFile),
        (CheckpointStopsAtUnreachableLocation, create(&two_gateways, OUTAGE), NotLinearizable),
        (CheckpointOutlivesItsEntries, create(&two_gateways, EXPIRY), NotLinearizable),
    ]
}

/// Asserts that no scenario has a counterexample.
fn check_scenarios(label: &str, scenarios: &[Scenario]) {
    let count_states = |scenario| explore_states(scenario).map_err(|it| format!("{scenario:?} has {it:?}"));
    let state_count = scenarios.par_iter().map(count_states).sum::<Result<usize, _>>().unwrap();
    println!("{label}: {} scenarios, {state_count} states", scenarios.len());
}

/// Lists all sequences of `write_count` writes of the first `kind_count` kinds by up to three processes.
fn list_write_sequences(write_count: usize, kind_count: usize) -> Vec<Vec<Write>> {
    let extend_sequence = |writes: Vec<Write>| {
        let (content, used_count) =
            (writes.len() as u8 + 1, writes.iter().map(|it| it.process_index + 1).max().unwrap_or(0));
        let list_kinds = move |process_index| {
            let put = Write::put(process_index, content);
            let (delete, renew) = (Write::delete(process_index), Write::renew(process_index, 1));
            let two_paths = put.with_paths(&[0, 1]);
            let kinds: [_; ALL_KINDS] =
                [put, delete, put.with_condition(None), two_paths, renew, Write { is_atomic: true, ..two_paths }];
            kinds.into_iter().take(kind_count)
        };
        (0..=used_count.min(2)).flat_map(list_kinds).map(move |write| [&writes[..], &[write]].concat())
    };
    (0..write_count).fold(vec![Vec::new()], |sequences, _| sequences.into_iter().flat_map(extend_sequence).collect())
}

fn check_sequences(write_count: usize, kind_count: usize, faults: Faults, max_location_count: Option<usize>) {
    let create_scenarios = |writes: Vec<Write>| {
        [false, true].map(|has_start_order| Scenario {
            has_start_order,
            max_location_count,
            ..Scenario::new(&writes, faults)
        })
    };
    let scenarios =
        Vec::from_iter(list_write_sequences(write_count, kind_count).into_iter().flat_map(create_scenarios));
    check_scenarios(&format!("{write_count} writes, {faults:?}, {max_location_count:?}"), &scenarios);
}

#[test]
fn each_rule_prevents_a_counterexample() {
    for (rule, scenario, expected_violation) in list_rule_cases() {
        let result = explore_states(&Scenario { disabled_rule: Some(rule), ..scenario.clone() });
        let counterexample = result.expect_err(&format!("{scenario:?} holds without {rule:?}"));
        println!("without {rule:?}: {:?} after {:?}", counterexample.violation, counterexample.actions);
        assert_eq!(counterexample.violation, expected_violation, "without {rule:?}");
        check_scenarios("with it", &[scenario]);
    }
}

#[test]
fn two_writes_survive_each_kind_of_fault() {
    for faults in [CRASH, ABORT, OUTAGE, EXPIRY, Faults { duplicate_count: 1, ..NO_FAULTS }] {
        check_sequences(2, ALL_KINDS, faults, None);
    }
}

/// An outcome that depends on an undecided one takes three writes.
#[test]
fn undecided_versions_give_no_wrong_answer() {
    let create_scenario = |process_indices: [usize; 3], faults| {
        Scenario::new(
            &Vec::from_iter((1..).zip(process_indices).map(|(content, index)| Write::put(index, content))),
            faults,
        )
    };
    let (outage, expiry) = (Faults { outage_count: 1, ..NO_FAULTS }, Faults { epoch_count: 1, ..NO_FAULTS });
    let scenarios =
        [[0, 1, 2], [0, 1, 1], [0, 0, 1]].map(|indices| [outage, expiry].map(|it| create_scenario(indices, it)));
    check_scenarios("three puts", scenarios.as_flattened());
}

#[test]
#[ignore = "takes minutes in a release build"]
fn three_writes_survive_each_kind_of_fault() {
    for faults in [CRASH, Faults { duplicate_count: 1, ..ABORT }, OUTAGE, Faults { epoch_count: 2, ..EXPIRY }] {
        check_sequences(3, ALL_KINDS, faults, None);
    }
}

#[test]
#[ignore = "takes minutes in a release build"]
fn short_histories_survive_combined_faults() {
    check_sequences(2, ALL_KINDS, Faults { kill_count: 2, resume_count: 2, ..NO_FAULTS }, None);
    check_sequences(2, ALL_KINDS, Faults { release_count: 1, ..CRASH }, Some(2));
    check_sequences(2, ALL_KINDS, Faults { abort_count: 1, duplicate_count: 1, ..CRASH }, None);
    check_sequences(2, ALL_KINDS, Faults { outage_count: 1, checkpoint_count: 1, epoch_count: 1, ..CRASH }, None);
    check_sequences(3, ALL_KINDS, Faults { release_count: 1, ..NO_FAULTS }, Some(2));
    check_sequences(3, 3, Faults { resume_count: 1, ..ABORT }, None);
    check_sequences(3, 2, Faults { epoch_count: 1, ..CRASH }, None);
}

#[test]
#[ignore = "takes minutes in a release build"]
fn four_writes_survive_races() {
    check_sequences(4, 3, NO_FAULTS, None);
}
