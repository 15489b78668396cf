//! After any mix of outages and false reports, every file returns to three copies and to its protection.

use rand::prelude::*;
use zinvault_ledger::batch::VerifiedBatch;
use zinvault_ledger::records::{AccountAction, AuditDemand, OperatorAction};
use zinvault_ledger::standby::Protection;
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::derive_operator_id;

use crate::*;

const OPERATOR_COUNT: usize = 12;

fn draw_batch(network: &ModelNetwork, random: &mut StdRng) -> Option<VerifiedBatch> {
    let volume = network.state().list_volumes().filter(|volume| volume.prefix.deal_count > 0).choose(random)?;
    let (volume_id, replica) = (volume.id, volume.replicas.choose(random)?);
    let operator = get_operator(network, replica.operator_id);
    let other_id = *volume.list_source_ids().choose(random)?;
    let action = match random.random_range(0..100) {
        0..20 => OperatorAction::ReportLoss { volume_id, replica_root: replica.version.replica_root },
        20..30 => OperatorAction::DemandAudit(AuditDemand { volume_id, holder_id: other_id, positions: Vec::new() }),
        30..50 => OperatorAction::ReportStandby { volume_id, standby_id: other_id },
        50..60 => OperatorAction::SetDiskFull(random.random_bool(0.2)),
        60 if operator.registration_index >= 10 => {
            let action = AccountAction::ExitOperator { operator_id: operator.id };
            return Some(network.chain.sign_account_action(operator.owner_id, action));
        }
        _ => OperatorAction::RequestHeartbeats(vec![other_id]),
    };
    let is_last_copy = matches!(action, OperatorAction::ReportLoss { .. }) && volume.count_good_copies() < 2;
    (!is_last_copy).then(|| network.chain.sign_operator_action(operator.id, action))
}

/// A volume that reports parity must be decodable without its own copies.
fn assert_parity_is_real(state: &State) {
    let has_copy = |volume: &Volume| volume.count_good_copies() + volume.list_current_standbys().count() > 0;
    for volume in state.list_volumes().filter(|volume| volume.find_protection() == Some(Protection::Parity)) {
        assert!(state.can_decode(volume, has_copy), "volume {} at height {}", volume.id, state.height());
    }
}

fn run_seed(seed: u64) {
    println!("seed {seed}");
    let mut random = StdRng::seed_from_u64(seed);
    let parameters = Parameters { parity_wait_ms: 2 * MINUTE_MS, volume_age_ms: 20 * MINUTE_MS, ..build_parameters() };
    let mut network = start_network(parameters.to_version2(), OPERATOR_COUNT, 0);
    network.encoding_ms = 20_000;
    let migration_index = random.random_range(0..100) * (seed % 2);
    for block_index in 0..300 {
        if block_index == migration_index {
            migrate_network(&mut network);
        }
        if random.random_bool(0.04) {
            let offline_indices = (1..OPERATOR_COUNT).filter(|_| random.random_bool(0.25));
            network.chain.offline_ids = offline_indices.map(derive_operator_id).collect();
        }
        if random.random_bool(0.2) {
            network.upload_file(random.random_range(GIB / 2..2 * GIB));
        }
        network.run_block(Vec::from_iter(draw_batch(&network, &mut random)));
        if migration_index == 0 {
            assert_parity_is_real(network.state());
        }
    }

    network.chain.offline_ids.clear();
    network.run_for(5 * MINUTE_MS);
    let full_ids = Vec::from_iter(network.state().list_operators().filter(|it| it.is_disk_full).map(|it| it.id));
    full_ids.into_iter().for_each(|operator_id| network.run_action(operator_id, OperatorAction::SetDiskFull(false)));
    let is_settled = |state: &State| state.is_idle() && state.count_volumes_by_protection().none == 0;
    assert!(network.run_until(10 * MINUTE_MS, is_settled), "{:?}", network.state().list_busy_volumes().next());
    assert_eq!(network.count_degraded_volumes(), 0);
    assert_parity_is_real(network.state());
}

/// `ZINVAULT_TEST_SEEDS` raises the number of seeds.
#[test]
fn every_volume_recovers_from_random_faults() {
    (0..std::env::var("ZINVAULT_TEST_SEEDS").map_or(6, |text| text.parse().unwrap())).for_each(run_seed);
}
