//! One late standby delays a filing for a round trip, and nobody can make a file rest on fewer standbys than that leaves.

use zinvault_ledger::ids::{Height, OperatorId, VolumeId};
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::standby::{Standby, StandbyStatus};
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::{TestChain, derive_account_id};
use zinvault_ledger::version::ProtocolVersion;

use crate::support::*;

/// An open volume whose standbys have its first file.
struct Fixture {
    chain: TestChain,
    volume_id: VolumeId,
    standby_ids: Vec<OperatorId>,
}

impl Fixture {
    fn start(operator_count: usize, version: ProtocolVersion, is_bulk: bool) -> Self {
        let parameters =
            Parameters { min_delay_ms: 100, lottery_mean_ms: 50, delay_bound_ms: 50, ..build_parameters() };
        let chain = start_chain_with(parameters.to_version(version), operator_count);
        let listed = chain.state.list_upload_volumes().into_iter().find(|it| it.is_bulk == is_bulk).unwrap();
        let mut fixture = Self { chain, volume_id: listed.volume_id, standby_ids: Vec::new() };
        fixture.save_file();
        fixture.chain.run_until(State::is_idle);
        let standbys = get_volume(&fixture.chain, fixture.volume_id).list_current_standbys();
        fixture.standby_ids = standbys.map(|standby| standby.operator_id).collect();
        fixture
    }

    fn record_file(&mut self) {
        let content = generate_file(self.chain.state.height(), 1 << 10);
        let upload = self.chain.build_upload(derive_account_id(0), self.volume_id, &content);
        include_batch(&mut self.chain, upload);
    }

    /// Returns the blocks from the deal to `Saved`, and the standbys that then have the file.
    fn save_file(&mut self) -> (Height, usize) {
        self.record_file();
        let (volume_id, deal_height) = (self.volume_id, self.chain.state.height());
        let deal_count = get_volume(&self.chain, volume_id).prefix.deal_count;
        self.chain.run_until(|state| !state.get_volume(volume_id).unwrap().has_waiting_receipts());
        let volume = get_volume(&self.chain, volume_id);
        assert_eq!(volume.saved_prefix.deal_count, deal_count);
        (self.chain.state.height() - deal_height, volume.list_current_standbys().count())
    }

    fn get_standby(&self, index: usize) -> &Standby {
        get_volume(&self.chain, self.volume_id).find_standby(&self.standby_ids[index]).unwrap()
    }
}

#[test]
fn late_standby_delays_one_filing_for_a_round_trip_and_counts_again_once_it_has_caught_up() {
    let mut fixture = Fixture::start(7, 5, false);
    for _ in 0..4 {
        fixture.chain.non_sealer_ids.insert(fixture.standby_ids[0]);
        assert_eq!([fixture.save_file(), fixture.save_file()], [(2, 1), (1, 1)]);
        assert_eq!(get_volume(&fixture.chain, fixture.volume_id).list_following_standbys().count(), 2);
        fixture.chain.non_sealer_ids.clear();
        assert_eq!(fixture.save_file(), (1, 2));
        assert_eq!(
            (fixture.get_standby(0).status, fixture.get_standby(0).catch_up_deadline_ms),
            (StandbyStatus::Active, None)
        );
    }
}

#[test]
fn trailing_standby_is_replaced_after_three_time_units_whatever_is_saved_meanwhile() {
    let mut fixture = Fixture::start(7, 5, false);
    fixture.chain.non_sealer_ids.insert(fixture.standby_ids[0]);
    fixture.save_file();
    let deadline_ms = fixture.chain.state.ledger_time_ms() + 3 * fixture.chain.state.parameters().time_unit_ms;
    while fixture.chain.state.ledger_time_ms() < deadline_ms {
        assert_eq!(fixture.get_standby(0).status, StandbyStatus::Active);
        fixture.save_file();
    }
    let volume_id = fixture.volume_id;
    assert!(
        get_volume(&fixture.chain, volume_id).list_good_standbys(0).all(|it| it.operator_id != fixture.standby_ids[0])
    );
    fixture.chain.run_until(|state| state.get_volume(volume_id).unwrap().list_protecting_standbys().count() == 2);
    assert!(get_volume(&fixture.chain, volume_id).find_standby(&fixture.standby_ids[0]).is_none());
}

#[test]
fn holders_cannot_make_a_second_standby_trail() {
    for is_sequential in [false, true] {
        let mut fixture = Fixture::start(50, 5, false);
        assert_eq!(fixture.standby_ids.len(), 3);
        fixture.chain.non_sealer_ids.insert(fixture.standby_ids[0]);
        if is_sequential {
            assert_eq!(fixture.save_file(), (2, 2));
        }
        fixture.chain.non_sealer_ids.insert(fixture.standby_ids[1]);
        let (block_count, _) = fixture.save_file();
        assert!(block_count > 3, "the file was saved after {block_count} blocks");
        assert_eq!(fixture.get_standby(1).status, StandbyStatus::Lapsed);
    }
}

#[test]
fn nothing_is_saved_while_the_only_other_standby_is_late_too() {
    let mut fixture = Fixture::start(7, 5, false);
    fixture.chain.non_sealer_ids.insert(fixture.standby_ids[0]);
    fixture.save_file();
    fixture.chain.non_sealer_ids.insert(fixture.standby_ids[1]);
    fixture.record_file();
    let volume_id = fixture.volume_id;
    let blocks = fixture.chain.run_until(|state| !state.get_volume(volume_id).unwrap().has_waiting_receipts());
    assert!(blocks.len() > 3);
    let volume = get_volume(&fixture.chain, volume_id);
    assert!(volume.list_protecting_standbys().next().is_some(), "no standby has the saved files of {volume:?}");
}

#[test]
fn bulk_volume_waits_for_the_whole_timeout_and_replaces_a_standby_that_is_late_a_third_time() {
    // For each delay, whether the standby then sends its record, and whether it is expected to stay.
    for delays in [&[(false, false)][..], &[(true, true), (true, true), (true, false)]] {
        let mut fixture = Fixture::start(7, 5, true);
        let (volume_id, late_id) = (fixture.volume_id, fixture.standby_ids[0]);
        for &(is_returning, is_kept) in delays {
            fixture.chain.offline_ids.insert(late_id);
            assert!(fixture.save_file().0 > 3);
            assert_eq!(fixture.get_standby(0).status, StandbyStatus::Lapsed);
            fixture.chain.offline_ids.retain(|_| !is_returning);
            let chain = &mut fixture.chain;
            chain.run_until(|state| state.get_volume(volume_id).unwrap().list_protecting_standbys().count() == 2);
            assert_eq!(
                get_volume(chain, volume_id).list_current_standbys().any(|it| it.operator_id == late_id),
                is_kept
            );
        }
    }
}

#[test]
fn deal_that_waits_for_a_standby_is_saved_across_the_upgrade() {
    let mut fixture = Fixture::start(7, 4, false);
    let mut fork = fixture.chain.clone();
    fork.run_until(State::is_handover);
    fixture.chain.run_until(|state| state.height() + 2 >= fork.state.height());
    fixture.chain.non_sealer_ids.insert(fixture.standby_ids[0]);
    fixture.record_file();
    fixture.chain.activate_next_version();
    let volume_id = fixture.volume_id;
    fixture.chain.run_until(|state| !state.get_volume(volume_id).unwrap().has_waiting_receipts());
    assert_eq!(get_volume(&fixture.chain, volume_id).saved_prefix.deal_count, 2);
    assert!(fixture.get_standby(0).catch_up_deadline_ms.is_some());
    fixture.chain.non_sealer_ids.clear();
    fixture.chain.run_block(Vec::new());
    assert_eq!(fixture.save_file(), (1, 2));
}
