//! A saboteur neither delays the repair of a dead operator nor keeps its pay.

use std::time::Instant;

use super::operator::{CheatingOperator, Misbehavior};
use crate::harness::{Devnet, run_command, wait_until};
use crate::repair::{assert_repaired, save_files};

#[test]
fn a_holder_that_lies_about_its_rate_stalls_floods_and_keeps_four_fifths_gains_nothing() {
    let devnet = Devnet::start("--operators 7 --set audit_period_ms=2500 --set audits_per_scan=1");
    let files = save_files(&devnet, 20, 300_000);
    // Uploads go to few volumes. A cheater in none of them has only short founding copies, which it keeps whole.
    let [cheater_index, dead_index, _] = files[0].holders[..] else { panic!("expected three holders") };
    let node = &devnet.cluster.nodes[cheater_index];
    let (cheater_id, owner_config) = (node.operator_id.unwrap(), node.config.with_file_name("owner.toml"));
    let rate = (1u64 << 48).to_string();
    run_command(&[
        &"operator",
        &"update",
        &cheater_id.to_string(),
        &"--sealing-rate",
        &rate,
        &"--config",
        &owner_config,
    ]);
    let cheater = CheatingOperator::start(&devnet, cheater_index, Misbehavior::Sabotages);
    let get_cheater = || cheater.get_final_state().get_operator(&cheater_id).unwrap().clone();
    let bond = get_cheater().bond;

    let failure_time = Instant::now();
    devnet.kill_nodes(&[dead_index]);
    assert_repaired(&devnet, &files, &[dead_index], failure_time);
    wait_until("the cheater's pay falls", devnet.get_intervals(60), || get_cheater().storage_estimate.is_deficient());
    assert!(get_cheater().bond < bond - 100 * cheater.get_final_state().parameters().demand_deposit);
    let faulty_ids = [cheater_index, dead_index].map(|index| devnet.cluster.nodes[index].operator_id.unwrap());
    for operator in cheater.get_final_state().list_operators() {
        println!("operator {}: {:?}", operator.registration_index, operator.storage_estimate);
        let is_penalized = operator.failed_audit_count > 0 || operator.storage_estimate.is_deficient();
        assert!(!is_penalized || faulty_ids.contains(&operator.id), "{operator:?} is penalized");
    }
}
