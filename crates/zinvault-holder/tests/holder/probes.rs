//! An entry holder's probes of its co-holders, on a chain that makes four blocks a second.

use std::collections::BTreeSet;

use zinvault_holder::ingest::{HolderCondition, IngestAction, IngestEvent, OfferId, OfferRefusal, ProbeResult};
use zinvault_holder::{Action, Event};
use zinvault_ledger::Hash;
use zinvault_ledger::batch::Batch;
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::OperatorAction;
use zinvault_ledger::test_utils::derive_account_id;
use zinvault_ledger::upload_order::MIN_ACTIVE_VOLUMES;

use crate::support::{TestHolder, ViewedChain, list_batches};

const STEP_MS: u64 = 50;
const STEPS_PER_BLOCK: u64 = 5;

/// How a co-holder answers. The default is at once.
#[derive(Clone, Copy, Default)]
struct Behavior {
    round_trip_ms: u64,
    sync_ms: u32,
    queue_delay_ms: u32,
    lag_block_count: u64,
}

const FROZEN: Behavior = Behavior { round_trip_ms: 1_000_000, sync_ms: 0, queue_delay_ms: 0, lag_block_count: 0 };

struct ProbedVolume {
    viewed: ViewedChain,
    volume_id: VolumeId,
    entry: TestHolder,
    co_holder_id: OperatorId,
    co_holder: Behavior,
    others: Behavior,
    makes_blocks: bool,
    /// The start times of the unanswered probes.
    probes: Vec<(OperatorId, u64)>,
    /// The unanswered offers to `co_holder_id`.
    offer_ids: Vec<OfferId>,
    /// Those that the holder has reported alone.
    reported_ids: BTreeSet<OperatorId>,
    /// Those whose reports need the other holders.
    failed_ids: BTreeSet<OperatorId>,
    /// A record is submitted again at every tip.
    seen_hashes: BTreeSet<Hash>,
    disk_reports: Vec<bool>,
}

impl ProbedVolume {
    /// The probes start because another volume has a deal. The observed one has had no upload.
    fn start(operator_count: usize, behavior: Behavior) -> Self {
        let parameters =
            Parameters { time_unit_ms: 10_000, delay_bound_ms: 2_000, release_ms: 3_600_000, ..Parameters::dev() };
        let mut viewed = ViewedChain::start(parameters, operator_count);
        let (used_id, _) = viewed.record_upload(8);
        let state = &viewed.chain.state;
        let unused = state.list_upload_volumes().into_iter().filter(|it| !it.is_bulk && it.volume_id != used_id);
        let listed = unused.take(MIN_ACTIVE_VOLUMES).last().unwrap();
        let holder_ids = state.get_volume(listed.volume_id).unwrap().holder_ids();
        let co_holder_id = holder_ids.into_iter().find(|id| *id != listed.entry_holder_id).unwrap();
        let mut fixture = Self {
            entry: viewed.start_holders().remove(&listed.entry_holder_id).unwrap(),
            viewed,
            volume_id: listed.volume_id,
            co_holder_id,
            co_holder: behavior,
            others: behavior,
            makes_blocks: true,
            probes: Vec::new(),
            offer_ids: Vec::new(),
            failed_ids: BTreeSet::new(),
            seen_hashes: BTreeSet::new(),
            reported_ids: BTreeSet::new(),
            disk_reports: Vec::new(),
        };
        fixture.entry.answers_probes = false;
        fixture.run_for(behavior.round_trip_ms + 1_000);
        fixture
    }

    /// The holder's records are noted and enter no block, so the volume stays open.
    fn run_for(&mut self, duration_ms: u64) {
        for step in 1..=duration_ms / STEP_MS {
            let actions = self.entry.advance_time(STEP_MS);
            self.record_actions(&actions);
            self.deliver_inputs(self.makes_blocks && step % STEPS_PER_BLOCK == 0);
        }
    }

    /// Runs the holder `run_count` times, each after `pause_ms` in which its process gets no CPU.
    fn run_with_pauses(&mut self, run_count: usize, pause_ms: u64) {
        for _ in 0..run_count {
            self.entry.now_ms += pause_ms;
            self.deliver_inputs(true);
        }
    }

    /// Gives the holder the answers to its probes that are due, and optionally a new block.
    fn deliver_inputs(&mut self, makes_block: bool) {
        let now_ms = self.entry.now_ms;
        if makes_block {
            self.viewed.run_block(Vec::new());
            let unix_ms = self.viewed.chain.state.timestamp_ms();
            self.entry.holder.handle_view(now_ms, unix_ms, self.viewed.build_view());
        }
        let get_behavior = |id: &OperatorId| if *id == self.co_holder_id { self.co_holder } else { self.others };
        let is_answered = |(id, start_ms): &mut (OperatorId, u64)| *start_ms + get_behavior(id).round_trip_ms <= now_ms;
        let answers = self.probes.extract_if(.., is_answered).map(|(operator_id, _)| {
            let Behavior { sync_ms, queue_delay_ms, lag_block_count, .. } = get_behavior(&operator_id);
            let tip_height = self.viewed.chain.state.height().saturating_sub(lag_block_count);
            let result = ProbeResult::Answered(Some(HolderCondition {
                tip_height,
                sync_ms,
                queue_delay_ms,
                sealing_wait_ms: 0,
            }));
            Event::Ingest(IngestEvent::HolderProbed { operator_id, result })
        });
        let actions = self.entry.give_events(answers);
        self.record_actions(&actions);
    }

    fn record_actions(&mut self, actions: &[Action]) {
        for action in actions {
            match action {
                Action::Ingest(IngestAction::ProbeHolder { operator_id, .. }) => {
                    self.probes.push((*operator_id, self.entry.now_ms));
                }
                Action::Ingest(IngestAction::SendOffer { requests, .. }) => {
                    self.offer_ids.extend(requests.iter().filter(|(_, it)| it.id == self.co_holder_id).map(|it| it.0));
                }
                _ => {}
            }
        }
        for batch in list_batches(actions) {
            let Batch::Operator(record) = batch.batch() else { continue };
            match record.body.action {
                OperatorAction::ReportSilentHolder { holder_id, .. } => _ = self.reported_ids.insert(holder_id),
                OperatorAction::ReportFailedSealer { sealer_id, .. } if self.seen_hashes.insert(batch.hash()) => {
                    self.failed_ids.insert(sealer_id);
                }
                OperatorAction::SetDiskFull(is_full) => self.disk_reports.push(is_full),
                _ => {}
            }
        }
    }

    fn find_refusal(&mut self) -> Option<String> {
        let deal = self.viewed.chain.build_deal(derive_account_id(0), b"a filing");
        let result =
            self.entry.holder.access_ingest(self.entry.now_ms).admit_upload(&deal, Some(self.volume_id), |_| true);
        result.err().map(|error| error.message)
    }

    #[track_caller]
    fn assert_unaffected(&mut self) {
        assert_eq!(self.failed_ids, [].into());
        assert_eq!((self.find_refusal(), &self.reported_ids, &self.disk_reports), (None, &[].into(), &Vec::new()));
    }

    fn set_own_sync_time(&mut self, duration_ms: u64) {
        let actions = self.entry.give_events([Event::SyncMeasured { duration_ms }]);
        self.record_actions(&actions);
    }
}

#[test]
fn unused_volume_of_a_frozen_co_holder_refuses_within_a_few_round_trips_and_is_reported() {
    let normal = Behavior { round_trip_ms: 200, ..Behavior::default() };
    let mut fixture = ProbedVolume::start(10, normal);
    fixture.co_holder = FROZEN;
    fixture.run_for(1_250);
    assert!(fixture.find_refusal().unwrap().ends_with("is silent"));
    // That report has no effect unless the other co-holder agrees.
    assert_eq!(std::mem::take(&mut fixture.failed_ids), [fixture.co_holder_id].into());
    fixture.co_holder = normal;
    fixture.run_for(2_000);
    fixture.assert_unaffected();

    fixture.co_holder = FROZEN;
    // The longest permitted round trip is 4 s.
    fixture.run_for(5_250);
    assert_eq!(fixture.reported_ids, [fixture.co_holder_id].into());
}

#[test]
fn frozen_co_holder_or_standby_is_reported_as_failed_within_a_second() {
    for is_standby in [false, true] {
        let mut fixture = ProbedVolume::start(10, Behavior { round_trip_ms: 200, ..Behavior::default() });
        if is_standby {
            let volume = fixture.viewed.chain.state.get_volume(fixture.volume_id).unwrap();
            fixture.co_holder_id = volume.list_sealer_ids().last().unwrap();
        }
        fixture.co_holder = FROZEN;
        fixture.run_for(250);
        assert_eq!(fixture.failed_ids, [].into());
        fixture.run_for(750);
        assert_eq!((&fixture.failed_ids, &fixture.reported_ids), (&[fixture.co_holder_id].into(), &[].into()));
    }
}

#[test]
fn nobody_is_reported_as_failed_while_most_operators_are_overloaded_or_silent() {
    let overloaded = Behavior { queue_delay_ms: 500, ..Behavior::default() };
    for (others, co_holder) in
        [(overloaded, FROZEN), (overloaded, Behavior { sync_ms: 2_500, ..overloaded }), (FROZEN, FROZEN)]
    {
        let mut fixture = ProbedVolume::start(10, Behavior::default());
        (fixture.others, fixture.co_holder) = (others, co_holder);
        fixture.run_for(2_500);
        assert_eq!(fixture.failed_ids, [].into());
    }
}

#[test]
fn co_holder_that_answers_probes_and_no_offer_is_reported() {
    let mut fixture = ProbedVolume::start(10, Behavior::default());
    let deal = fixture.viewed.chain.build_deal(derive_account_id(0), b"a filing");
    let (deal, volume_id) = (fixture.viewed.chain.sign_deal(deal), fixture.volume_id);
    let upload = IngestEvent::UploadReceived { upload_id: 0, deal, volume_id, is_streamed: false };
    fixture.entry.give_events([Event::Ingest(upload)]);
    let tolerated_ms = 3 * fixture.viewed.chain.state.pace().round_trip_ms;
    fixture.run_for(tolerated_ms + 1_000);
    assert_eq!(fixture.reported_ids, [].into());
    fixture.run_for(1_000);
    assert!(fixture.reported_ids.contains(&fixture.co_holder_id));
}

#[test]
fn co_holder_that_holds_back_a_deal_is_reported_unless_many_volumes_are_late() {
    for is_overloaded in [false, true] {
        let mut fixture = ProbedVolume::start(10, Behavior::default());
        let chain = &mut fixture.viewed.chain;
        let mut volume_ids = vec![fixture.volume_id];
        chain.non_sealer_ids.insert(fixture.co_holder_id);
        if is_overloaded {
            chain.non_attester_ids.extend(chain.state.list_operators().map(|operator| operator.id));
            volume_ids = chain.state.list_open_volumes().map(|volume| volume.id).collect();
        }
        let uploads =
            volume_ids.iter().map(|id| chain.build_upload(derive_account_id(0), *id, &id.to_le_bytes())).collect();
        fixture.viewed.run_block(uploads);
        let state = fixture.viewed.chain.state.clone();
        for round_trip_count in [5, 9] {
            assert_eq!(fixture.failed_ids, [].into());
            let end_ms = state.ledger_time_ms() + round_trip_count * state.pace().round_trip_ms;
            while fixture.viewed.chain.state.ledger_time_ms() < end_ms {
                assert!(fixture.viewed.chain.state.height() < state.height() + 100, "ledger time stands still");
                fixture.run_for(STEP_MS * STEPS_PER_BLOCK);
            }
        }
        assert_eq!(fixture.failed_ids, BTreeSet::from_iter((!is_overloaded).then_some(fixture.co_holder_id)));
    }
}

#[test]
fn connection_that_returns_after_the_votes_of_a_healed_partition_causes_no_report() {
    let mut fixture = ProbedVolume::start(10, Behavior::default());
    (fixture.co_holder, fixture.makes_blocks) = (FROZEN, false);
    fixture.run_for(10_000);
    fixture.makes_blocks = true;
    fixture.run_for(1_500);
    fixture.co_holder = Behavior::default();
    fixture.run_for(2_000);
    fixture.assert_unaffected();
}

#[test]
fn nobody_is_reported_during_a_partition_or_after_a_pause_of_the_own_process() {
    let mut fixture = ProbedVolume::start(10, Behavior::default());
    (fixture.co_holder, fixture.makes_blocks) = (FROZEN, false);
    fixture.run_for(10_000);
    (fixture.co_holder, fixture.makes_blocks) = (Behavior::default(), true);
    fixture.run_for(2_000);
    fixture.assert_unaffected();

    fixture.co_holder = FROZEN;
    fixture.run_for(250);
    fixture.entry.now_ms += 10_000;
    (0..8).for_each(|_| fixture.viewed.run_block(Vec::new()));
    fixture.entry.holder.handle_view(fixture.entry.now_ms, 0, fixture.viewed.build_view());
    let actions = fixture.entry.take_actions();
    fixture.record_actions(&actions);
    fixture.co_holder = Behavior::default();
    fixture.run_for(2_000);
    fixture.assert_unaffected();
}

#[test]
fn short_pauses_of_the_own_process_do_not_count_as_silence_and_do_not_prevent_a_report() {
    let mut fixture = ProbedVolume::start(10, Behavior { round_trip_ms: 200, ..Behavior::default() });
    fixture.co_holder = FROZEN;
    // Without pauses, the report leaves within this time.
    fixture.run_with_pauses(4, 250);
    assert_eq!(fixture.failed_ids, [].into());
    fixture.run_with_pauses(4, 250);
    assert_eq!(fixture.failed_ids, [fixture.co_holder_id].into());
}

#[test]
fn offers_that_time_out_in_a_pause_of_the_own_process_cause_no_report() {
    let mut fixture = ProbedVolume::start(10, Behavior::default());
    for upload_id in 0..3 {
        let deal = fixture.viewed.chain.build_deal(derive_account_id(0), &[upload_id as u8]);
        let (deal, volume_id) = (fixture.viewed.chain.sign_deal(deal), fixture.volume_id);
        let upload = IngestEvent::UploadReceived { upload_id, deal, volume_id, is_streamed: true };
        let actions = fixture.entry.give_events([Event::Ingest(upload)]);
        fixture.record_actions(&actions);
    }
    assert_eq!(fixture.offer_ids.len(), 3);
    fixture.entry.now_ms += 8_000;
    let result = Err(OfferRefusal { is_busy: false, reason: "timeout".into() });
    let timeouts =
        fixture.offer_ids.drain(..).map(|offer_id| IngestEvent::OfferAnswered { offer_id, result: result.clone() });
    let actions = fixture.entry.give_events(timeouts.map(Event::Ingest));
    fixture.record_actions(&actions);
    fixture.run_for(2_000);
    assert_eq!((fixture.reported_ids, fixture.failed_ids), ([].into(), [].into()));
}

#[test]
#[should_panic(expected = "known issue: a healthy co-holder is reported")]
fn co_holder_that_gets_no_cpu_for_a_second_is_not_reported() {
    let normal = Behavior { round_trip_ms: 200, ..Behavior::default() };
    let mut fixture = ProbedVolume::start(10, normal);
    fixture.co_holder = FROZEN;
    fixture.run_for(1_000);
    fixture.co_holder = normal;
    fixture.run_for(2_000);
    assert_eq!(fixture.find_refusal(), None);
    assert!(fixture.failed_ids.is_empty(), "known issue: a healthy co-holder is reported");
}

#[test]
fn slow_co_holder_is_avoided_unless_all_are_slow_or_the_network_is_small() {
    let slow_disk = Behavior { sync_ms: 1_000, ..Behavior::default() };
    let lagging = Behavior { lag_block_count: 12, ..Behavior::default() };
    for behavior in [slow_disk, lagging] {
        let mut fixture = ProbedVolume::start(10, Behavior::default());
        fixture.co_holder = behavior;
        fixture.run_for(1_500);
        assert!(fixture.find_refusal().unwrap().ends_with("is slow") && fixture.reported_ids.is_empty());
        fixture.run_for(3_000);
        assert_eq!([&fixture.reported_ids, &fixture.failed_ids], [&[fixture.co_holder_id].into(); 2]);

        let mut busy_network = ProbedVolume::start(10, behavior);
        busy_network.set_own_sync_time(behavior.sync_ms.into());
        busy_network.run_for(8_000);
        busy_network.assert_unaffected();

        let mut small_network = ProbedVolume::start(5, Behavior::default());
        small_network.co_holder = behavior;
        small_network.run_for(8_000);
        small_network.assert_unaffected();
    }
}

#[test]
fn co_holder_on_the_slowest_link_is_not_avoided() {
    let mut fixture = ProbedVolume::start(10, Behavior { round_trip_ms: 4_000, ..Behavior::default() });
    fixture.others = Behavior::default();
    for _ in 0..20 {
        fixture.run_for(750);
        fixture.assert_unaffected();
    }
}

#[test]
fn co_holder_whose_link_becomes_longer_within_the_delay_bound_is_not_reported() {
    let mut fixture = ProbedVolume::start(10, Behavior::default());
    fixture.co_holder = Behavior { round_trip_ms: 4_000, ..Behavior::default() };
    fixture.run_for(30_000);
    assert_eq!(fixture.reported_ids, [].into());
}

#[test]
fn operator_with_a_slow_disk_withdraws_and_returns() {
    let mut fixture = ProbedVolume::start(10, Behavior::default());
    fixture.set_own_sync_time(1_000);
    fixture.run_for(2_000);
    assert!(fixture.find_refusal().unwrap().ends_with("is slow") && fixture.disk_reports.is_empty());
    fixture.run_for(1_000);
    assert_eq!((fixture.disk_reports.first(), fixture.reported_ids.len()), (Some(&true), 0));

    let operator_id = fixture
        .viewed
        .chain
        .state
        .list_upload_volumes()
        .into_iter()
        .find(|it| it.volume_id == fixture.volume_id)
        .unwrap()
        .entry_holder_id;
    let report = fixture.viewed.chain.sign_operator_action(operator_id, OperatorAction::SetDiskFull(true));
    fixture.viewed.run_block(vec![report]);
    fixture.run_for(250);
    fixture.set_own_sync_time(0);
    fixture.makes_blocks = false;
    fixture.run_for(55_000);
    assert!(!fixture.disk_reports.contains(&false));
    fixture.run_for(6_000);
    assert_eq!(fixture.disk_reports.last(), Some(&false));
}
