//! Blocks and finality continue through the loss of disks, marks and the quorum, and all nodes agree afterwards.

use std::process::Command;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::Value;
use zinvault_client::Network;
use zinvault_client::config::write_toml_file;
use zinvault_client::wire::{ChainProofRequest, FinalityRequest, Request};
use zinvault_ledger::codec;
use zinvault_node::config::NodeConfig;

use crate::harness::{Devnet, poll_until, wait_until};

/// Blocks of 0.3 s, also while idle. Three of the four operators are a quorum. The long deadlines keep a
/// stopped operator in the voter set.
const FAST_NETWORK: &str = "--operators 4 --set time_unit_ms=300 \
    --set min_delay_ms=240 --set lottery_mean_ms=60 --set idle_intervals=1 \
                            --set delay_bound_ms=60 --set deadline_intervals=1000 --set void_intervals=1000 \
                            --set grace_intervals=1000";
const TIMEOUT: Duration = Duration::from_secs(60);

fn get_status(devnet: &Devnet, index: usize) -> Value {
    devnet.get_node_json(index, "/v1/status").unwrap_or_default()
}

fn get_finalized_height(devnet: &Devnet, index: usize) -> u64 {
    get_status(devnet, index)["finalized_height"].as_u64().unwrap_or(0)
}

/// Waits until each of `indices` has finalized `block_count` blocks above the highest of them, and compares the chains.
#[track_caller]
fn assert_progress(devnet: &Devnet, indices: &[usize], block_count: u64) {
    let started_at = Instant::now();
    let start_height = indices.iter().map(|&index| get_finalized_height(devnet, index)).max().unwrap();
    let end_height = start_height + block_count;
    for height in start_height + 1..=end_height {
        let is_final = || indices.iter().all(|&index| get_finalized_height(devnet, index) >= height);
        wait_until(&format!("nodes {indices:?} finalize height {height}"), TIMEOUT, is_final);
    }
    eprintln!("{}: {block_count} final blocks took {:?}", std::panic::Location::caller(), started_at.elapsed());
    let get_hash = |&index: &usize| {
        poll_until(TIMEOUT, || devnet.get_node_json(index, &format!("/v1/blocks/{end_height}"))).unwrap()["hash"]
            .clone()
    };
    assert!(indices.iter().all(|index| get_hash(index) == get_hash(&indices[0])));
}

pub fn call_node<R: Request>(devnet: &Devnet, index: usize, request: &R) -> R::Response {
    let url = format!("{}{}", devnet.cluster.nodes[index].process.url, R::PATH);
    let send_request = || devnet.http.post(&url).body(codec::encode(request)).send().ok()?.error_for_status().ok();
    let response = poll_until(TIMEOUT, send_request).unwrap_or_else(|| panic!("{url} does not succeed"));
    codec::decode(&response.bytes().unwrap(), R::MAX_RESPONSE_LENGTH).unwrap()
}

/// Shows that node 0 votes again, by making its vote necessary.
#[track_caller]
fn assert_first_node_votes(devnet: &Devnet) {
    assert_progress(devnet, &[0, 1, 2, 3], 2);
    wait_until("node 0 stops abstaining", TIMEOUT, || get_status(devnet, 0)["abstaining"] == false);
    devnet.signal_node(3, Signal::STOP);
    assert_progress(devnet, &[0, 1, 2], 8);
    devnet.signal_node(3, Signal::CONT);
}

#[test]
fn node_votes_again_after_an_empty_disk_a_lost_mark_and_an_old_disk() {
    let mut devnet = Devnet::start(FAST_NETWORK);
    // Peers that have pruned the first blocks force a snapshot on the node that catches up.
    for node in &devnet.cluster.nodes {
        let mut config = NodeConfig::read_file(&node.config).unwrap();
        config.storage.retained_block_count = std::num::NonZeroU64::MIN;
        write_toml_file(&node.config, &config).unwrap();
    }
    devnet.resume_network();
    assert_progress(&devnet, &[0, 1, 2, 3], 74);

    devnet.kill_nodes(&[0]);
    std::fs::remove_dir_all(&devnet.cluster.nodes[0].data_dir).unwrap();
    devnet.restart_nodes(&[0]);
    assert_first_node_votes(&devnet);
    let first_block = poll_until(TIMEOUT, || devnet.get_node_json(0, "/v1/blocks/1")).unwrap();
    assert_eq!(first_block["pruned"], true);
    let network = Network::read_genesis_file(&devnet.cluster.genesis).unwrap();
    let proof = call_node(&devnet, 0, &ChainProofRequest { seal_height: 1, outcome_height: 3 });
    proof.verify(network.founders(), network.confirmation_depth()).unwrap();
    network.founders().verify_finality(&call_node(&devnet, 0, &FinalityRequest { set_id: Some(0) })).unwrap();

    let (data_directory, old_copy) = (devnet.cluster.nodes[0].data_dir.clone(), devnet.get_path("old-disk"));
    assert_progress(&devnet, &[0, 1, 2, 3], 4);
    devnet.kill_nodes(&[0]);
    assert!(Command::new("cp").arg("-r").args([&data_directory, &old_copy]).status().unwrap().success());
    std::fs::remove_file(data_directory.with_file_name("node.key.mark")).unwrap();
    devnet.restart_nodes(&[0]);
    assert_first_node_votes(&devnet);
    assert_progress(&devnet, &[0, 1, 2, 3], 74);

    devnet.kill_nodes(&[0]);
    std::fs::remove_dir_all(&data_directory).unwrap();
    std::fs::rename(&old_copy, &data_directory).unwrap();
    devnet.restart_nodes(&[0]);
    assert_first_node_votes(&devnet);
}

#[test]
fn lost_quorum_pauses_the_chain_and_a_lone_restarted_node_is_not_synced() {
    let mut devnet = Devnet::start(FAST_NETWORK);
    assert_progress(&devnet, &[0, 1, 2, 3], 4);
    devnet.kill_nodes(&[2, 3]);
    let is_paused = |status: &Value| status["pause_reason"].as_str().is_some_and(|reason| reason.contains("votes"));
    let status = poll_until(TIMEOUT, || Some(get_status(&devnet, 0)).filter(is_paused));
    let status = status.expect("node 0 does not report the lost quorum");
    assert_eq!(status["tip_height"], status["finalized_height"].as_u64().unwrap() + devnet.cluster.confirmation_depth);

    devnet.kill_nodes(&[0, 1]);
    devnet.restart_nodes(&[0]);
    wait_until("node 0 answers", TIMEOUT, || get_status(&devnet, 0)["synced"] == false);
    let get_code =
        |path| devnet.http.get(format!("{}{path}", devnet.cluster.nodes[0].process.url)).send().unwrap().status();
    assert_eq!(["/metrics", "/v1/blocks/1"].map(get_code), [200, 503]);

    devnet.restart_nodes(&[1, 2]);
    assert_progress(&devnet, &[0, 1, 2], 8);
}
