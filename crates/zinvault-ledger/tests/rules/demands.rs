//! What demands and requests for heartbeats cost, and that floods of them harm nobody else.

use zinvault_ledger::batch::VerifiedBatch;
use zinvault_ledger::error::BatchError;
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::{AccountAction, AuditDemand, OperatorAction};
use zinvault_ledger::test_utils::*;

use crate::support::*;

fn sign_account_demand(chain: &TestChain, account_index: usize, volume_id: VolumeId, position: u64) -> VerifiedBatch {
    let [holder_id, ..] = get_volume(chain, volume_id).holder_ids();
    let demand = AuditDemand { volume_id, holder_id, positions: vec![position] };
    chain.sign_account_action(derive_account_id(account_index), AccountAction::DemandAudit(demand))
}

/// Has `demander_count` of 60 operators demand an audit of each of the others.
fn flood_with_demands(parameters: Parameters, demander_count: usize) -> TestChain {
    let mut chain = start_chain_with(parameters, 60);
    let ids: Vec<_> = (0..60).map(derive_operator_id).collect();
    let pairs = (0..demander_count).flat_map(|demander| (0..60).map(move |holder| (demander, holder)));
    let demands = pairs.map(|(demander, holder)| sign_demand(&chain, ids[demander], holder as u32, ids[holder]));
    let demands = demands.collect();
    chain.produce_block(demands);
    chain
}

fn list_remaining_times_ms(chain: &TestChain) -> Vec<u64> {
    let obligations = chain.state.list_operators().flat_map(|operator| chain.state.list_obligations(&operator.id));
    obligations.map(|(_, obligation)| obligation.deadline_ms - chain.state.ledger_time_ms()).collect()
}

#[test]
fn flood_of_demands_lengthens_deadlines_in_version_1() {
    let flood = |demander_limit, demander_count| {
        let mut parameters = Parameters { max_open_demands: 64, ..build_parameters() }.to_version1();
        parameters.version1.as_mut().unwrap().demander_limit = demander_limit;
        list_remaining_times_ms(&flood_with_demands(parameters, demander_count))
    };
    assert_eq!(flood(16, 1), [20_000; 16]);
    assert_eq!(flood(0, 40), [20_000; 40 * 59]);
    let times_ms = flood(64, 40);
    assert_eq!((times_ms.iter().min(), times_ms.iter().max()), (Some(&20_000), Some(&24_000)));
}

#[test]
fn flood_of_demands_ends_at_its_budgets_and_leaves_those_of_others() {
    let chain = flood_with_demands(build_parameters(), 40);
    assert_eq!(list_remaining_times_ms(&chain), [20_000; 40 * 20 + 100]);
    let account_demand = sign_account_demand(&chain, 0, 50, 0);
    assert_eq!(chain.state.check_batch(&account_demand), Err(BatchError::DemandBudgetExhausted));
    let [co_holder_id, flooded_id, _] = get_volume(&chain, 59).holder_ids();
    assert!(chain.state.list_obligations(&flooded_id).count() >= 32);
    assert_eq!(chain.state.check_batch(&sign_demand(&chain, co_holder_id, 59, flooded_id)), Ok(()));
}

#[test]
fn answered_demand_costs_an_operator_only_in_version_2() {
    for (parameters, fee) in [(build_parameters().to_version1(), 0), (build_parameters(), 100_000)] {
        let mut chain = start_chain_with(parameters, 7);
        let [holder_id, demander_id, _] = get_volume(&chain, 0).holder_ids();
        let (bond, demand) = (get_operator(&chain, demander_id).bond, sign_demand(&chain, demander_id, 0, holder_id));
        chain.produce_block(vec![demand.clone(), sign_account_demand(&chain, 0, 0, 3)]);
        assert_eq!(chain.state.check_batch(&demand), Err(BatchError::Stale));
        chain.run_block(Vec::new());
        assert_eq!(chain.state.check_batch(&demand), Err(BatchError::Stale));
        assert_eq!(get_operator(&chain, demander_id).bond, bond - fee);
        assert_eq!(get_balance(&chain, derive_account_id(0)), INITIAL_BALANCE - 100_000);
        assert_eq!(get_operator(&chain, holder_id).storage_earnings, 100_000 - fee);
    }
}

#[test]
fn demands_of_an_accomplice_shield_a_holder_only_in_version_1() {
    let parameters = Parameters { max_open_demands: 1, ..build_parameters() };
    for (parameters, expected) in [(parameters.to_version1(), Err(BatchError::Stale)), (parameters, Ok(()))] {
        let mut chain = start_chain_with(parameters, 7);
        let [holder_id, co_holder_id, _] = get_volume(&chain, 0).holder_ids();
        let check_demand =
            |chain: &TestChain, position| chain.state.check_batch(&sign_account_demand(chain, 1, 0, position));
        assert_matches!(check_demand(&chain, 4), Err(BatchError::PositionNotSealed { .. }));
        chain.produce_block(vec![sign_account_demand(&chain, 0, 0, 3)]);
        assert_matches!(check_demand(&chain, 3), Err(BatchError::TooManyDemands { .. }));
        let demand = sign_demand(&chain, co_holder_id, 0, holder_id);
        assert_eq!(chain.state.check_batch(&demand), Ok(()));
        chain.run_block(Vec::new());
        assert_eq!(chain.state.check_batch(&demand), expected);
    }
}

fn has_open_request(chain: &TestChain, operator_id: OperatorId) -> bool {
    get_operator(chain, operator_id).find_open_heartbeat_request().is_some()
}

#[test]
fn request_for_a_heartbeat_costs_a_fee_and_can_be_neither_replayed_nor_repeated_at_once() {
    let mut chain = start_chain();
    let [sender_id, operator_id] = [0, 1].map(derive_operator_id);
    let bond = get_operator(&chain, sender_id).bond;
    let request = sign_heartbeat_requests(&chain, sender_id, &[sender_id, operator_id, derive_operator_id(99)]);
    include_batch(&mut chain, request.clone());
    assert_eq!([sender_id, operator_id].map(|id| has_open_request(&chain, id)), [false, true]);
    assert_eq!(get_operator(&chain, sender_id).bond, bond - 1_000);

    let heartbeat = chain.sign_operator_action(operator_id, OperatorAction::Resume);
    assert!(chain.state.find_answer_deadline_ms(heartbeat.batch()).is_some(), "witnesses must protect the heartbeat");
    include_batch(&mut chain, heartbeat);
    let check_new_request =
        |chain: &TestChain| chain.state.check_batch(&sign_heartbeat_requests(chain, sender_id, &[operator_id]));
    assert_eq!(check_new_request(&chain), Err(BatchError::Stale));
    run_for_intervals(&mut chain, 22);
    assert_eq!((chain.state.check_batch(&request), check_new_request(&chain)), (Err(BatchError::Stale), Ok(())));
    assert!(!get_operator(&chain, operator_id).is_suspended);
}

#[test]
fn withheld_records_of_a_dead_operator_do_not_delay_its_suspension() {
    let mut chain = start_chain();
    let [sender_id, dead_id] = [0, 1].map(derive_operator_id);
    let withheld = vec![
        chain.sign_operator_action(dead_id, OperatorAction::Resume),
        sign_heartbeat_requests(&chain, dead_id, &[sender_id]),
    ];
    chain.offline_ids.insert(dead_id);
    chain.run_block(vec![sign_heartbeat_requests(&chain, sender_id, &[dead_id])]);
    let request_ms = chain.state.ledger_time_ms();
    run_for_intervals(&mut chain, 15);
    assert_eq!(chain.run_block(withheld).batches.len(), 1);
    chain.run_until(|state| state.get_operator(&dead_id).unwrap().is_suspended);
    assert_matches!(chain.state.ledger_time_ms() - request_ms, 20_000..=23_000);
}
