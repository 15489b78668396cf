//! The upgrade of a running network from the previous release.

use std::time::Instant;

use zinvault_ledger::version::PROTOCOL_VERSION;

use super::load::Load;
use super::office::Office;
use super::{
    NEW_BINARY, assert_no_damage, assert_same_chain, assert_saved_and_paid_once, get_old_binary,
    kill_nodes_between_writes, replace_gateway, start_new_binary, tear_logs, wait_for_current_version, wait_for_status,
};
use crate::harness::{Devnet, parse_success};

/// A minute in the production profile.
const MAX_PAUSE_UNITS: u32 = 6;
/// Is dead when the upgrade starts, and is the last to be ready.
const DEAD_NODE: usize = 8;
/// Keeps the old binary until after the activation.
const LAGGARD: usize = 9;
/// An observer that starts with an empty disk after the activation.
const NEWCOMER: usize = 10;

#[test]
#[ignore = "needs the previous release in ZINVAULT_OLD_BINARY; see docs/operations/upgrading.md"]
fn released_network_is_upgraded_one_process_at_a_time_under_load() {
    let old_binary = get_old_binary();
    let mut devnet = Devnet::start_with_binary(&old_binary, "--operators 10 --observers 1");
    devnet.kill_nodes(&[NEWCOMER]);
    std::fs::remove_dir_all(&devnet.cluster.nodes[NEWCOMER].data_dir).unwrap();
    let (initial_balance, load) = (devnet.get_balance(), Load::start(&devnet));
    let office = Office::store_files(&devnet, &old_binary);
    kill_nodes_between_writes(&devnet, &[DEAD_NODE]);
    replace_gateway(&mut devnet);
    crate::repair::wait_for_record(&devnet, LAGGARD, |record| record["type"] == "repair_assigned");

    let start_time = Instant::now();
    for index in 0..DEAD_NODE {
        match index {
            3 => devnet.partition_nodes(&[1], &[0, 2, 3, 4, 5, 6, 7, 8, 9, 10]),
            5 => {
                devnet.heal_partition();
                parse_success(put_with_old_client(&devnet, "in the mixed network"));
            }
            6 => kill_nodes_between_writes(&devnet, &[2]),
            7 => {
                start_new_binary(&mut devnet, 2);
                // The dead node may have lost its weight, and then the next upgrade activates the new version.
                assert_mixed_network_works(&devnet);
            }
            _ => {}
        }
        kill_nodes_between_writes(&devnet, &[index]);
        start_new_binary(&mut devnet, index);
        std::thread::sleep(devnet.get_intervals(3));
    }
    start_new_binary(&mut devnet, DEAD_NODE);
    let ready_time = Instant::now();
    (0..LAGGARD).for_each(|index| wait_for_current_version(&devnet, index));
    println!("version {PROTOCOL_VERSION} was final {:.1?} after the last node was ready", ready_time.elapsed());
    std::thread::sleep(devnet.get_intervals(20));

    let height = devnet.get_tip_height(0);
    kill_nodes_between_writes(&devnet, &[LAGGARD]);
    for index in [LAGGARD, NEWCOMER] {
        start_new_binary(&mut devnet, index);
        wait_for_status(&devnet, index, "follows the new version", |it| {
            it["finalized_height"].as_u64() >= Some(height)
        });
    }
    let end_time = Instant::now();
    let uploads = load.wait_for_receipts();
    assert_saved_and_paid_once(&devnet, &uploads, initial_balance);
    office.assert_intact(&devnet);
    assert_same_chain(&devnet);
    assert_no_damage(&devnet, &[]);

    let receipt_times = uploads.iter().map(|upload| upload.receipt_time.clamp(start_time, end_time));
    let times: Vec<_> = [start_time].into_iter().chain(receipt_times).chain([end_time]).collect();
    let (pause, pause_time) = times.windows(2).map(|pair| (pair[1] - pair[0], pair[0])).max().unwrap();
    let [pause_start, ready, end] = [pause_time, ready_time, end_time].map(|time| time - start_time);
    println!(
        "{} receipts; longest pause {pause:.1?} at {pause_start:.0?}; ready at {ready:.0?} of {end:.0?}",
        uploads.len()
    );
    assert!(pause <= devnet.get_intervals(MAX_PAUSE_UNITS));
}

/// The load leaves uploads recorded, staged on their holders, and only in the gateway's spool.
#[test]
#[ignore = "needs the previous release in ZINVAULT_OLD_BINARY; see docs/operations/upgrading.md"]
fn released_network_that_was_killed_under_load_resumes_with_the_new_binary() {
    let mut devnet = Devnet::start_with_binary(&get_old_binary(), "--operators 4");
    let (initial_balance, load) = (devnet.get_balance(), Load::start(&devnet));
    let office = Office::store_files(&devnet, &get_old_binary());
    kill_nodes_between_writes(&devnet, &[0, 1, 2, 3]);
    // The last append of each log lacks its last byte.
    let torn_paths = tear_logs(&devnet, 3, |bytes| bytes.truncate(bytes.len() - 1));
    std::thread::sleep(devnet.get_intervals(2));
    replace_gateway(&mut devnet);
    devnet.cluster.nodes.iter_mut().for_each(|node| NEW_BINARY.clone_into(&mut node.process.command[0]));
    devnet.restart_nodes(&[0, 1, 2, 3]);
    wait_for_current_version(&devnet, 0);
    assert_saved_and_paid_once(&devnet, &load.wait_for_receipts(), initial_balance);
    office.assert_intact(&devnet);
    assert_same_chain(&devnet);
    assert_no_damage(&devnet, &torn_paths);
}

fn assert_mixed_network_works(devnet: &Devnet) {
    let height = devnet.get_tip_height(0);
    wait_for_status(devnet, LAGGARD, "follows the mixed network", |it| it["finalized_height"].as_u64() >= Some(height));
    for node in &devnet.cluster.nodes {
        let log = std::fs::read_to_string(&node.process.log).unwrap();
        assert!(!log.contains("rejected a"), "node {} rejected a message in the mixed network", node.index);
    }
}

/// Stores a file as the third client.
fn put_with_old_client(devnet: &Devnet, content: &str) -> std::process::Output {
    let path = devnet.get_path("old-client-file");
    std::fs::write(&path, content).unwrap();
    let mut command = std::process::Command::new(get_old_binary());
    command.args(["put", "--json", "--config"]).arg(&devnet.cluster.clients[2].config).arg(path);
    command.arg("--receipt-dir").arg(devnet.get_path("old-client-receipts")).output().unwrap()
}
