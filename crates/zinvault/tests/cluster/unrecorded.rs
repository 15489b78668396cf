//! Copies, audits and repairs that a file's history should show and does not.

use std::os::unix::fs::FileExt;

use crate::harness::{Devnet, generate_content, list_files, run_command, wait_until};
use crate::history::get_events;

/// No scheduled audit falls into a test.
const OPTIONS: &str = "--operators 4 --set standby_count=0 --set audit_period_intervals=100000";

/// Returns a network with one saved file, that file's id and its holders.
fn start_with_file() -> (Devnet, String, Vec<usize>) {
    let devnet = Devnet::start(OPTIONS);
    let receipt = devnet.save_file(&generate_content(1, 300_000));
    let (file_id, holders) = (receipt["file_id"].as_str().unwrap().to_owned(), devnet.list_holders(&receipt));
    (devnet, file_id, holders)
}

/// Counts the file's events that name node `index`, once everything that was submitted before is final.
fn count_final_events(devnet: &Devnet, file_id: &str, index: usize) -> usize {
    devnet.save_file(&generate_content(devnet.get_tip_height(index), 100));
    let operator_id = devnet.cluster.nodes[index].operator_id.unwrap().to_string();
    get_events(devnet, file_id).iter().filter(|event| event["operator_id"] == operator_id).count()
}

fn wait_for_metric(devnet: &Devnet, index: usize, name: &str) {
    wait_until(&format!("{name} is above 0"), devnet.get_intervals(120), || devnet.get_metric(index, name) > Some(0));
}

#[test]
#[should_panic(expected = "known issue: a client's audit is not recorded")]
fn history_shows_the_audit_of_a_client() {
    let (devnet, file_id, holders) = start_with_file();
    run_command(&[&"audit", &file_id, &"--config", &devnet.cluster.clients[0].config]);
    assert!(count_final_events(&devnet, &file_id, holders[0]) > 0, "known issue: a client's audit is not recorded");
}

#[test]
#[should_panic(expected = "known issue: the healing of a copy is not recorded")]
fn history_shows_the_healing_of_a_copy() {
    let (devnet, file_id, holders) = start_with_file();
    for path in list_files(&devnet.cluster.nodes[holders[0]].replica_dir) {
        let Ok(file) = std::fs::File::options().write(true).open(path) else { continue };
        file.write_all_at(&[0x55; 2048], file.metadata().unwrap().len() / 2).unwrap();
    }
    wait_for_metric(&devnet, holders[0], "healed_chunks_total");
    let event_count = count_final_events(&devnet, &file_id, holders[0]);
    assert!(event_count > 0, "known issue: the healing of a copy is not recorded");
}

#[test]
#[ignore = "long run"]
#[should_panic(expected = "known issue: an interim copy is not recorded")]
fn history_shows_an_interim_copy() {
    let (mut devnet, file_id, holders) = start_with_file();
    let other_index = (0..4).find(|index| !holders.contains(index)).unwrap();
    devnet.kill_nodes(&holders[1..]);
    wait_for_metric(&devnet, other_index, "interim_copies");
    devnet.restart_nodes(&holders[1..]);
    assert!(count_final_events(&devnet, &file_id, other_index) > 0, "known issue: an interim copy is not recorded");
}
