//! A file, its receipt and its history outlive the blocks that recorded them, on every node.

use serde_json::Value;
use zinvault_client::config::{GatewayConfig, write_toml_file};
use zinvault_node::config::NodeConfig;

use crate::harness::{Devnet, generate_content, poll_until, run_command, wait_until};
use crate::history::get_events;

/// Blocks of 0.4 s, also while idle, because nodes prune only at a snapshot, every 64 blocks.
const OPTIONS: &str = "--operators 7 --set standby_count=0 --set time_unit_ms=400 \
    --set min_delay_ms=320 --set lottery_mean_ms=80 --set idle_intervals=1 \
                       --set delay_bound_ms=80 --set audit_period_intervals=8 --set audits_per_scan=1";

fn wait_for_event(devnet: &Devnet, file_id: &str, is_expected: impl Fn(&Value) -> bool) -> Vec<Value> {
    let find_events = || Some(get_events(devnet, file_id)).filter(|events| events.iter().any(&is_expected));
    poll_until(devnet.get_intervals(200), find_events).expect("the history lacks the expected event")
}

#[test]
fn file_receipt_and_history_are_served_after_every_node_has_pruned_their_blocks() {
    let mut devnet = Devnet::start(OPTIONS);
    for node in &devnet.cluster.nodes {
        let mut config = NodeConfig::read_file(&node.config).unwrap();
        (config.storage.archive, config.storage.retained_block_count) = (false, std::num::NonZeroU64::MIN);
        write_toml_file(&node.config, &config).unwrap();
    }
    devnet.resume_network();
    let content = generate_content(1, 20_000);
    let receipt = devnet.save_file(&content);
    let (file_id, holders) = (receipt["file_id"].as_str().unwrap(), devnet.list_holders(&receipt));
    wait_for_event(&devnet, file_id, |event| event["type"] == "audit_passed");
    devnet.kill_nodes(&holders[..1]);
    let events =
        wait_for_event(&devnet, file_id, |event| event["replaced_id"] == receipt["replicas"][0]["operator_id"]);

    let last_block_path = format!("/v1/blocks/{}", events.last().unwrap()["height"]);
    let is_pruned = |index| devnet.get_node_json(index, &last_block_path).is_some_and(|block| block["pruned"] == true);
    wait_until("every node prunes the block of the last event", devnet.get_intervals(400), || {
        (0..devnet.cluster.nodes.len()).filter(|&index| index != holders[0]).all(is_pruned)
    });

    // No process may answer from its memory, nor the gateway from its disk. Only the replacement has the volume.
    devnet.kill_nodes(&holders[1..]);
    let survivors: Vec<_> = (0..devnet.cluster.nodes.len()).filter(|index| !holders.contains(index)).collect();
    devnet.kill_nodes(&survivors);
    devnet.restart_nodes(&survivors);
    let config_path = devnet.cluster.gateways[0].command.iter().find(|argument| argument.ends_with(".toml")).unwrap();
    let config = GatewayConfig::read_file(config_path.as_ref()).unwrap();
    write_toml_file(config_path.as_ref(), &GatewayConfig { data_dir: devnet.get_path("new-gateway"), ..config })
        .unwrap();
    devnet.crash_and_restart_gateway();

    // The harness verifies the receipt from the genesis file. Only its chain proof may differ.
    let mut fetched_receipt = devnet.wait_for_receipt(file_id);
    assert_ne!(fetched_receipt["proofs"]["chain"], receipt["proofs"]["chain"]);
    fetched_receipt["proofs"]["chain"] = receipt["proofs"]["chain"].clone();
    assert_eq!(fetched_receipt, receipt);
    devnet.assert_readable(&content);

    // The command verifies every event against a final header.
    let history = run_command(&[&"history", &file_id, &"--config", &devnet.cluster.clients[0].config]).remove(0);
    assert!(history["events"].as_array().unwrap().starts_with(&events), "{history} does not start with {events:?}");
    assert_eq!(history["source_count"], 1);
}
