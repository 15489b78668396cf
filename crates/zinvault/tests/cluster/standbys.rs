//! A file outlasts the loss of its three holders from the moment of its receipt.

use std::time::Instant;

use serde_json::{Value, json};

use crate::harness::{Devnet, generate_content, run_command, wait_until};
use crate::repair::{SavedFile, assert_repaired, save_files};

/// 60 s in the production profile.
const READ_DEADLINE_INTERVALS: u32 = 6;

#[test]
fn three_holders_are_destroyed_at_the_moment_of_a_receipt() {
    let mut devnet = Devnet::start("--operators 12");
    let config = devnet.cluster.clients[0].config.clone();
    let mut files = save_files(&devnet, 12, 50_000);
    let content = generate_content(100, 3_000_000);
    let receipt = devnet.save_file(&content);
    let (holders, failure_time) = (devnet.list_holders(&receipt), Instant::now());
    devnet.kill_nodes(&holders);
    holders.iter().for_each(|&index| std::fs::remove_dir_all(&devnet.cluster.nodes[index].data_dir).unwrap());

    devnet.assert_readable(&content);
    println!("the file was read {:.1} s after the failure", failure_time.elapsed().as_secs_f64());
    assert!(failure_time.elapsed() < devnet.get_intervals(READ_DEADLINE_INTERVALS));
    let file_id = receipt["file_id"].as_str().unwrap().to_owned();
    let get_status = || -> Value { run_command(&[&"status", &file_id, &"--config", &config]).remove(0) };
    let status = get_status();
    assert_eq!((&status["protection"], &status["availability"]), (&json!("standbys"), &json!("available")));
    let standbys = devnet.list_holders(&json!({ "replicas": status["standbys"] }));

    // A new gateway process has to fetch the receipt from the network.
    devnet.crash_and_restart_gateway();
    assert_eq!(devnet.wait_for_receipt(&file_id)["recorded_at"], receipt["recorded_at"]);

    files.push(SavedFile { content, file_id: file_id.clone(), holders: holders.clone() });
    assert_repaired(&devnet, &files, &holders, failure_time);
    let new_holders = devnet.get_holders(&file_id);
    assert!(standbys.iter().all(|index| new_holders.contains(index)), "{standbys:?} are not among {new_holders:?}");
    devnet.crash_and_restart_gateway();
    assert_eq!(devnet.wait_for_receipt(&file_id)["recorded_at"], receipt["recorded_at"]);

    wait_until("every volume is protected again", devnet.get_intervals(60), || {
        run_command(&[&"status", &"--config", &config])[0]["volumes_by_protection"]["none"] == 0
    });
    let history = run_command(&[&"history", &file_id, &"--config", &config]).remove(0);
    assert!(history["events"].as_array().unwrap().iter().any(|event| event["type"] == "standby_ended"), "{history}");
}
