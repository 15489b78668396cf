//! Load, restarts and a stalled chain cost an honest operator nothing.

use rustix::process::Signal;

use crate::harness::{Devnet, generate_content, parse_success, wait_until};

const PENALTY_TYPES: [&str; 4] = ["audit_failed", "copy_suspended", "operator_suspended", "repair_assigned"];
/// Longer than the 20 intervals in which a demand must be answered.
const STALL_INTERVALS: u32 = 25;

fn reboot_node(devnet: &mut Devnet, index: usize, downtime_intervals: u32) {
    devnet.kill_nodes(&[index]);
    std::thread::sleep(devnet.get_intervals(downtime_intervals));
    devnet.restart_nodes(&[index]);
    let is_synced = || devnet.get_node_json(index, "/v1/status").is_some_and(|status| status["synced"] == true);
    wait_until("the restarted node is synced", devnet.get_intervals(30), is_synced);
}

#[test]
fn a_rolling_restart_a_long_reboot_and_a_stall_under_load_penalize_nobody() {
    let mut devnet = Devnet::start("--operators 5");
    let bench = devnet.start_bench("--rate 1200 --duration 30");
    for index in 0..5 {
        std::thread::sleep(devnet.get_intervals(2));
        reboot_node(&mut devnet, index, if index == 2 { 12 } else { 0 });
    }
    println!("{}", parse_success(bench.wait_with_output().unwrap())[0]);

    // Two of five operators are over a third of the weight, so the chain stalls with their heartbeats due.
    let file_id = devnet.start_upload(&generate_content(0, 10_000));
    for signal in [Signal::STOP, Signal::CONT] {
        (3..5).for_each(|index| devnet.signal_node(index, signal));
        std::thread::sleep(devnet.get_intervals(STALL_INTERVALS));
    }
    devnet.wait_for_receipt(&file_id);

    let blocks = (1..devnet.get_tip_height(0)).map(|height| devnet.get_node_json(0, &format!("/v1/blocks/{height}")));
    let records: Vec<_> = blocks.flat_map(|block| block.unwrap()["records"].as_array().unwrap().clone()).collect();
    let demand_count = records.iter().filter(|record| !record["demander"].is_null()).count();
    println!("{demand_count} demands were recorded");
    assert!(records.iter().any(|record| record["type"] == "heartbeat_requested"), "nobody noticed the reboot");
    let penalties: Vec<_> =
        records.iter().filter(|record| PENALTY_TYPES.iter().any(|name| record["type"] == *name)).collect();
    assert!(penalties.is_empty(), "{penalties:#?}");
}
