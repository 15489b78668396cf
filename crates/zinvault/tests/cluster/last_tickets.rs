//! The chain outlives its founding file, and the loss of every copy.

use std::time::{Duration, Instant};

use serde_json::Value;

use crate::harness::{Devnet, generate_content, wait_until};

/// Waits for `block_count` more blocks, and returns the file id of the last one's ticket.
fn wait_for_ticket(devnet: &Devnet, block_count: u64) -> Value {
    let height = devnet.get_tip_height(0) + block_count;
    wait_until("the chain grows", devnet.get_intervals(90), || devnet.get_tip_height(0) >= height);
    devnet.get_node_json(0, &format!("/v1/blocks/{height}")).unwrap()["ticket"]["file_id"].clone()
}

#[test]
fn founding_file_gives_tickets_only_while_no_client_file_can() {
    let devnet = Devnet::start("--operators 3 --set retention_ms=25000 --set idle_delay_ms=1000");
    let expiry_time = Instant::now() + Duration::from_secs(25);
    let founding_id = wait_for_ticket(&devnet, 1);
    std::thread::sleep(expiry_time.saturating_duration_since(Instant::now()));
    assert_eq!(wait_for_ticket(&devnet, 2), founding_id);

    devnet.save_file(&generate_content(0, 20_000));
    assert_ne!(wait_for_ticket(&devnet, 1), founding_id);

    for file in devnet.cluster.nodes.iter().flat_map(|node| crate::harness::list_files(&node.replica_dir)) {
        drop(std::fs::write(file, []));
    }
    assert_eq!(wait_for_ticket(&devnet, 3), founding_id);
}
