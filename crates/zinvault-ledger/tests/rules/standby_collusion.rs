//! What two or three colluding holders can do to the standbys of their volume.

use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::records::OperatorAction;
use zinvault_ledger::test_utils::TestChain;

use crate::support::*;

fn list_protecting_ids(chain: &TestChain, volume_id: VolumeId) -> Vec<OperatorId> {
    get_volume(chain, volume_id).list_protecting_standbys().map(|standby| standby.operator_id).collect()
}

/// Records the reports, and runs until the standbys that they cause are checked.
fn report_standby(chain: &mut TestChain, volume_id: VolumeId, standby_id: OperatorId, reporter_ids: &[OperatorId]) {
    let action = OperatorAction::ReportStandby { volume_id, standby_id };
    chain.run_block(reporter_ids.iter().map(|id| chain.sign_operator_action(*id, action.clone())).collect());
    run_for_intervals(chain, 10);
}

#[test]
fn standby_that_two_holders_shield_is_supplemented_once() {
    let count_standbys = |version| {
        let mut chain = start_chain_with(build_parameters().to_version(version), 9);
        let (volume_id, holder_ids) = save_upload(&mut chain, 5 << 10);
        for index in [0, 1] {
            let standby_id = list_protecting_ids(&chain, volume_id)[index];
            report_standby(&mut chain, volume_id, standby_id, &holder_ids[..1]);
        }
        list_protecting_ids(&chain, volume_id).len()
    };
    assert_eq!([3, 4].map(count_standbys), [2, 3]);
}

#[test]
fn three_holders_cannot_dismiss_standbys_until_only_their_own_have_the_files() {
    let count_honest_sources = |version| {
        let parameters = zinvault_ledger::parameters::Parameters { parity_group_size: 0, ..build_parameters() };
        let mut chain = start_chain_with(parameters.to_version(version), 16);
        let (volume_id, holder_ids) = save_upload(&mut chain, 64 << 10);
        let dismiss_standby =
            |chain: &mut TestChain, standby_id| report_standby(chain, volume_id, standby_id, &holder_ids);
        // The coalition's two other members are none of the first five standbys.
        let mut drawn_ids = [&holder_ids[..], &list_protecting_ids(&chain, volume_id)].concat();
        for _ in 0..3 {
            let standby_id = list_protecting_ids(&chain, volume_id)[0];
            dismiss_standby(&mut chain, standby_id);
            drawn_ids.extend(list_protecting_ids(&chain, volume_id));
        }
        let other_ids = chain.state.list_operators().map(|operator| operator.id).filter(|id| !drawn_ids.contains(id));
        let coalition_ids = Vec::from_iter(other_ids.take(2).chain(holder_ids));
        let is_honest = |id: &OperatorId| !coalition_ids.contains(id);
        while let Some(standby_id) = list_protecting_ids(&chain, volume_id).into_iter().find(is_honest) {
            dismiss_standby(&mut chain, standby_id);
        }
        assert_eq!(list_protecting_ids(&chain, volume_id).len(), 2);
        get_volume(&chain, volume_id).list_source_ids().into_iter().filter(is_honest).count()
    };
    let [old_count, new_count] = [3, 4].map(count_honest_sources);
    assert!(old_count == 0 && (1..=6).contains(&new_count), "the counts are {old_count} and {new_count}");
}

#[test]
fn volume_closes_if_its_holders_keep_making_standbys_lapse() {
    let count_uploads = |version| {
        let mut chain = start_chain_with(build_parameters().to_version(version), 9);
        let (volume_id, _) = save_upload(&mut chain, 1 << 10);
        let mut upload_count = 0;
        while upload_count < 6 && get_volume(&chain, volume_id).is_open() {
            let starved_id = list_protecting_ids(&chain, volume_id)[1];
            chain.non_sealer_ids = [starved_id].into();
            assert_eq!(record_upload(&mut chain, 1 << 10).0, volume_id);
            chain.run_until(|state| {
                let standbys = state.get_volume(volume_id).unwrap().list_protecting_standbys();
                standbys.filter(|standby| standby.operator_id != starved_id).count() == 2
            });
            upload_count += 1;
        }
        upload_count
    };
    assert_eq!([3, 4].map(count_uploads), [6, 4]);
}
