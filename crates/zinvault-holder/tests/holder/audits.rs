//! Spot checks, demands and loss reports, with some holders failing their checks.

use std::collections::{BTreeMap, BTreeSet};

use zinvault_holder::audit::{CheckFailure, SpotCheck};
use zinvault_holder::sealing::SealedVersion;
use zinvault_holder::{Action, Event};
use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::obligation::Demander;
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::derive_account_keyring;
use zinvault_ledger::withholding::{DealLocations, Order, OrderKind, WithholdingRecord};

use crate::support::{TestHolder, ViewedChain, list_batches};

struct AuditedChain {
    viewed: ViewedChain,
    holders: BTreeMap<OperatorId, TestHolder>,
}

fn list_checks(actions: &[Action]) -> Vec<SpotCheck> {
    let find_check = |action: &Action| match action {
        Action::RunSpotCheck { check, .. } => Some(check.clone()),
        _ => None,
    };
    actions.iter().filter_map(find_check).collect()
}

fn finish_check(check: SpotCheck, has_passed: bool) -> Event {
    let failure = CheckFailure { cause: "a chunk is missing".to_owned(), report: None };
    Event::SpotCheckFinished { check, result: has_passed.then_some(()).ok_or(failure) }
}

impl AuditedChain {
    fn start_with(parameters: Parameters, operator_count: usize) -> Self {
        let viewed = ViewedChain::start(parameters, operator_count);
        Self { holders: viewed.start_holders(), viewed }
    }

    fn state(&self) -> &State {
        &self.viewed.chain.state
    }

    /// Runs the checks that are due, which fail for offline holders and wherever `has_chunk` is false.
    fn collect_batches(&mut self, has_chunk: impl Fn(&SpotCheck, u64) -> bool) -> Vec<VerifiedBatch> {
        let (view, offline_ids) = (self.viewed.build_view(), &self.viewed.chain.offline_ids);
        let run_check = |check: SpotCheck| {
            let has_chunks = check.positions.iter().all(|&position| has_chunk(&check, position));
            let has_passed = has_chunks && !offline_ids.contains(&check.holder_id);
            finish_check(check, has_passed)
        };
        let mut batches = Vec::new();
        for (_, holder) in self.holders.iter_mut().filter(|(id, _)| !offline_ids.contains(id)) {
            let mut actions = holder.give_view(view.clone());
            actions.extend(holder.give_events(list_checks(&actions).into_iter().map(run_check)));
            batches.extend(list_batches(&actions));
        }
        batches
    }

    fn run_block(&mut self) {
        let batches = self.collect_batches(|_, _| true);
        self.viewed.run_block(batches);
    }

    fn run_for_time_units(&mut self, unit_count: u64) {
        let end_ms = self.state().timestamp_ms() + unit_count * self.state().parameters().time_unit_ms();
        while self.state().timestamp_ms() < end_ms {
            self.run_block();
        }
    }

    /// Runs while the volume's holders pass only each other's checks, and then drops their state machines.
    fn run_with_colluders(&mut self, volume_id: VolumeId, duration_ms: u64) {
        let holder_ids = self.state().get_volume(volume_id).unwrap().holder_ids();
        let mut colluders = BTreeMap::from_iter(self.holders.extract_if(.., |id, _| holder_ids.contains(id)));
        let end_ms = self.state().timestamp_ms() + duration_ms;
        while self.state().timestamp_ms() < end_ms {
            let mut batches = self.collect_batches(|check, _| check.volume_id != volume_id);
            std::mem::swap(&mut self.holders, &mut colluders);
            batches.extend(self.collect_batches(|_, _| true));
            std::mem::swap(&mut self.holders, &mut colluders);
            self.viewed.run_block(batches);
        }
    }

    fn is_suspended(&self, operator_id: &OperatorId) -> bool {
        self.state().get_operator(operator_id).unwrap().is_suspended
    }

    fn count_demands(&self) -> usize {
        self.list_demanders().len()
    }

    fn list_demanders(&self) -> Vec<Demander> {
        let outcomes = self.viewed.blocks.iter().flat_map(|block| &block.applied.outcomes);
        let find_demander = |outcome: &Outcome| match outcome {
            Outcome::AuditOpened { demander, .. } => *demander,
            _ => None,
        };
        outcomes.filter_map(find_demander).collect()
    }

    /// Returns one holder with the routine checks of its first minute, which include one of every co-holder's replica.
    fn start_routine_checks(&mut self) -> (&mut TestHolder, Vec<SpotCheck>) {
        let holder = self.holders.values_mut().next().unwrap();
        holder.take_actions();
        holder.now_ms += 60_000;
        holder.holder.handle_timeout(holder.now_ms);
        let checks = list_checks(&holder.take_actions());
        (holder, checks)
    }
}

#[test]
fn a_volume_whose_holders_all_die_on_an_idle_network_is_detected_and_they_can_resume() {
    let mut audited = AuditedChain::start_with(Parameters::dev(), 12);
    let holder_ids = audited.state().get_volume(0).unwrap().holder_ids();
    audited.viewed.chain.offline_ids.extend(holder_ids);
    audited.run_for_time_units(45);
    assert!(holder_ids.iter().all(|id| audited.is_suspended(id)));
    assert_eq!(audited.count_demands(), 0);

    audited.viewed.chain.offline_ids.clear();
    let batches = audited.collect_batches(|_, _| true);
    audited.viewed.produce_block(batches);
    assert!(!holder_ids.iter().any(|id| audited.is_suspended(id)));
}

#[test]
fn repeated_reboots_draw_only_requests_for_heartbeats() {
    let mut audited = AuditedChain::start_with(Parameters::dev(), 7);
    let [holder_id, ..] = audited.state().get_volume(0).unwrap().holder_ids();
    for _ in 0..3 {
        audited.viewed.chain.offline_ids.insert(holder_id);
        audited.run_for_time_units(12);
        assert!(audited.state().get_operator(&holder_id).unwrap().must_resume());
        audited.viewed.chain.offline_ids.clear();
        let batches = audited.collect_batches(|_, _| true);
        audited.viewed.produce_block(batches);
        assert!(!audited.state().get_operator(&holder_id).unwrap().must_resume());
        audited.run_for_time_units(10);
    }
    assert_eq!(audited.count_demands(), 0);
}

#[test]
fn a_holder_that_sends_heartbeats_but_fails_its_checks_gets_ever_fewer_demands() {
    let mut audited = AuditedChain::start_with(Parameters::dev(), 7);
    let [cheater_id, co_holder_ids @ ..] = audited.state().get_volume(0).unwrap().holder_ids();
    let start_ms = audited.state().timestamp_ms();
    let demand_counts = [35_000, 150_000].map(|elapsed_ms| {
        while audited.state().timestamp_ms() < start_ms + elapsed_ms {
            let batches = audited.collect_batches(|check, _| (check.volume_id, check.holder_id) != (0, cheater_id));
            audited.viewed.run_block(batches);
        }
        let (co_holders, outsiders): (Vec<_>, Vec<_>) =
            audited.list_demanders().into_iter().partition(|it| co_holder_ids.map(Demander::Operator).contains(it));
        let outsider_ids = BTreeSet::from_iter(outsiders.iter().map(|it| it.to_operator_id()));
        assert_eq!(outsiders.len(), outsider_ids.len(), "an outsider has repeated its demand");
        co_holders.len()
    });
    assert!(matches!(demand_counts, [2..=4, 5..=8]), "{demand_counts:?}");
}

/// Lets a volume's holders pass only each other's checks. Returns them, and the operators that get a demand.
fn run_colluding_holders(parameters: Parameters, duration_ms: u64) -> ([OperatorId; 3], BTreeSet<OperatorId>) {
    let mut audited = AuditedChain::start_with(parameters, 7);
    let (volume_id, holder_ids) = audited.viewed.record_upload(5_000);
    audited.run_with_colluders(volume_id, duration_ms);
    let outcomes = audited.viewed.blocks.iter().flat_map(|block| &block.applied.outcomes);
    let audited_ids = BTreeSet::from_iter(outcomes.filter_map(|outcome| match outcome {
        Outcome::AuditOpened { operator_id, demander: Some(_), .. } => Some(*operator_id),
        _ => None,
    }));
    let is_suspected = |id| audited.state().get_operator(id).unwrap().last_heartbeat_request.is_some();
    assert!(holder_ids.iter().all(is_suspected));
    (holder_ids, audited_ids)
}

#[test]
fn standby_demands_audits_of_three_holders_that_excuse_each_other() {
    let (holder_ids, audited_ids) = run_colluding_holders(Parameters::dev(), 35_000);
    assert_eq!(audited_ids, holder_ids.into());
}

#[test]
fn outsider_demands_audits_of_three_holders_that_excuse_each_other() {
    let (holder_ids, audited_ids) =
        run_colluding_holders(Parameters { standby_count: 0, ..Parameters::dev() }, 150_000);
    assert!(!audited_ids.is_empty() && audited_ids.is_subset(&holder_ids.into()), "{audited_ids:?}");
}

#[test]
fn holders_that_refuse_only_outsiders_cost_each_one_deposit_in_an_audit_period() {
    let mut audited = AuditedChain::start_with(Parameters { standby_count: 0, ..Parameters::dev() }, 7);
    let (volume_id, holder_ids) = audited.viewed.record_upload(5_000);
    audited.run_with_colluders(volume_id, audited.state().parameters().audit_period_ms);
    assert_eq!(audited.count_demands(), 7 - holder_ids.len());
}

#[test]
fn outsider_requests_no_withheld_chunk() {
    let mut audited = AuditedChain::start_with(Parameters { standby_count: 0, ..Parameters::dev() }, 7);
    let (volume_id, holder_ids @ [operator_id, ..]) = audited.viewed.record_upload(5_000);
    audited.run_for_time_units(10);
    let chain = &audited.viewed.chain;
    let prefix = chain.state.get_volume(volume_id).unwrap().prefix;
    let deal = chain.holdings.prove_deal(volume_id, 0, &prefix);
    let (file_id, account_id) = (deal.entry.file_id, Some(deal.entry.account_id));
    let order = Order { kind: OrderKind::Withhold, file_id, account_id, sequence: 0, reason: "sealed".into() };
    let locations = DealLocations { operator_id, volume_id, prefix, deals: vec![deal] };
    let batches = [
        (WithholdingRecord::Order(order), &derive_account_keyring(0)),
        (WithholdingRecord::Locations(locations), chain.get_operator_keyring(&operator_id)),
    ]
    .map(|(record, keyring)| chain.verify_batch(record.sign_batch(chain.state.network_id(), &[keyring])));
    for batch in batches {
        audited.viewed.run_block(vec![batch]);
    }

    audited.holders.retain(|id, _| !holder_ids.contains(id));
    let mut checks = Vec::new();
    for outsider in audited.holders.values_mut() {
        outsider.give_view(audited.viewed.build_view());
        checks.extend(list_checks(&outsider.advance_time(150_000)).into_iter().filter(|it| it.volume_id == volume_id));
    }
    assert!(!checks.is_empty() && checks.iter().all(|check| check.positions.is_empty()), "{checks:?}");
}

#[test]
#[should_panic(expected = "known issue: passed spot checks are not recorded")]
fn passed_spot_checks_are_recorded() {
    let mut audited = AuditedChain::start_with(Parameters::dev(), 7);
    let (holder, checks) = audited.start_routine_checks();
    assert!(!checks.is_empty());
    let mut actions = holder.give_events(checks.into_iter().map(|check| finish_check(check, true)));
    actions.extend(holder.advance_time(10_000));
    assert!(!list_batches(&actions).is_empty(), "known issue: passed spot checks are not recorded");
}

#[test]
fn a_demand_is_submitted_again_after_a_reorg_but_not_once_it_is_recorded() {
    let mut audited = AuditedChain::start_with(Parameters::dev(), 7);
    let [cheater_id, ..] = audited.state().get_volume(0).unwrap().holder_ids();
    let mut fork = audited.viewed.clone();
    while audited.count_demands() == 0 {
        let batches = audited.collect_batches(|check, _| (check.volume_id, check.holder_id) != (0, cheater_id));
        fork = audited.viewed.clone();
        audited.viewed.run_block(batches);
    }
    let demanders = audited.list_demanders();
    audited.run_block();
    assert_eq!(audited.list_demanders(), demanders);

    (0..4).for_each(|_| fork.run_block(Vec::new()));
    audited.viewed = fork;
    assert_eq!(audited.count_demands(), 0);
    audited.run_for_time_units(20);
    assert_eq!(audited.count_demands(), demanders.len());
}

#[test]
fn a_lost_replica_is_reported_and_an_unchanged_one_is_searched_only_once() {
    let mut viewed = ViewedChain::start(Parameters::dev(), 7);
    let (operator_id, mut holder) = viewed.start_holders().pop_first().unwrap();
    let list_searched = |actions: Vec<Action>| -> Vec<_> {
        let find_versions = |action| if let Action::FindVersions(versions) = action { versions } else { Vec::new() };
        actions.into_iter().flat_map(find_versions).collect()
    };
    let versions = list_searched(holder.take_actions());
    assert!(versions.len() > 1);
    let actions = holder.give_events([Event::VersionsSearched { missing_versions: vec![versions[0]] }]);
    viewed.produce_block(list_batches(&actions));
    let replica = viewed.chain.state.get_volume(versions[0].0).unwrap().find_replica(&operator_id).unwrap();
    assert_eq!(replica.version.sealed_chunk_count, 0);
    assert_eq!(list_searched(holder.give_view(viewed.build_view())), []);
}

#[test]
fn unusable_copy_is_reported_and_recorded_again_only_after_a_passed_scan() {
    let mut viewed = ViewedChain::start(Parameters::dev(), 7);
    let (volume_id, [operator_id, ..]) = viewed.record_upload(4_000);
    (0..4).for_each(|_| viewed.run_block(Vec::new()));
    let find_replica =
        |viewed: &ViewedChain| viewed.chain.state.get_volume(volume_id).unwrap().find_replica(&operator_id).cloned();
    let recorded = find_replica(&viewed).unwrap().version;
    let mut holder = viewed.start_holders().remove(&operator_id).unwrap();
    holder.take_actions();
    viewed.produce_block(list_batches(&holder.give_events([Event::CopyScanned { volume_id, is_usable: false }])));
    assert!(!find_replica(&viewed).unwrap().is_in_good_standing());

    // The sealing task finds the damaged version in the store.
    let count_records = |holder: &mut TestHolder| {
        let (replica_root, chunk_count) = (recorded.replica_root, recorded.sealed_chunk_count);
        let has_deals = std::sync::Arc::new(|_: &_| true);
        let version = SealedVersion { volume_id, replica_root, chunk_count, has_deals, ticket: None };
        let actions = [holder.give_events([Event::VersionSealed(version)]), holder.advance_time(1_000)].concat();
        list_batches(&actions).iter().filter(|batch| matches!(batch.batch(), Batch::Seals(_))).count()
    };
    holder.give_view(viewed.build_view());
    assert_eq!(count_records(&mut holder), 0);

    let mut restarted = viewed.start_holders().remove(&operator_id).unwrap();
    assert!(
        restarted.take_actions().iter().any(|it| matches!(it, Action::ScanCopy { volume_id: id } if *id == volume_id))
    );
    assert_eq!(count_records(&mut restarted), 0);
    restarted.give_events([Event::CopyScanned { volume_id, is_usable: true }]);
    assert_eq!(count_records(&mut restarted), 1);
}
