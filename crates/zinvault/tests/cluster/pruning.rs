//! A file, its receipt and its history outlive the blocks that recorded them, on every node.

use std::collections::BTreeMap;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use serde_json::Value;
use zinvault_client::config::{GatewayConfig, write_toml_file};
use zinvault_client::wire::{FinalityRequest, HeaderProofRequest, Request};
use zinvault_ledger::codec;
use zinvault_ledger::light::verify_ancestor;
use zinvault_node::config::NodeConfig;

use crate::harness::{Devnet, build_command, generate_content, poll_until, run_command, wait_until};
use crate::history::get_events;
use crate::lost_quorum::restart_survivors;

/// Blocks of 0.4 s, also while idle, because nodes prune only at a snapshot, every 64 blocks.
const OPTIONS: &str = "--operators 9 --set time_unit_ms=400 \
    --set min_delay_ms=320 --set lottery_mean_ms=80 --set idle_intervals=1 \
                       --set delay_bound_ms=80 --set audit_period_intervals=8 --set audits_per_scan=1";

fn wait_for_event(devnet: &Devnet, file_id: &str, is_expected: impl Fn(&Value) -> bool) -> Vec<Value> {
    let find_events = || Some(get_events(devnet, file_id)).filter(|events| events.iter().any(&is_expected));
    poll_until(devnet.get_intervals(200), find_events).expect("the history lacks the expected event")
}

/// Waits for as long as the chain grows, but for at most `max_block_count` blocks.
fn wait_within_blocks(devnet: &Devnet, description: &str, max_block_count: u64, is_done: impl Fn() -> bool) {
    let max_height = devnet.get_tip_height(0) + max_block_count;
    while !is_done() {
        let height = devnet.get_tip_height(0);
        assert!(height < max_height, "timeout after {max_block_count} blocks: {description}");
        wait_until("a further block", devnet.get_intervals(120), || devnet.get_tip_height(0) > height);
    }
}

/// Starts a network whose nodes keep no block below their last snapshot.
fn start_pruning_network(options: &str) -> Devnet {
    let mut devnet = Devnet::start(options);
    for node in &devnet.cluster.nodes {
        let mut config = NodeConfig::read_file(&node.config).unwrap();
        (config.storage.archive, config.storage.retained_block_count) = (false, std::num::NonZeroU64::MIN);
        write_toml_file(&node.config, &config).unwrap();
    }
    devnet.resume_network();
    devnet
}

/// The deadline keeps the ledger from recording the loss of the holders. A volume waits half of it for its parity.
#[test]
#[should_panic(expected = "known issue: no receipt while all copies of a pruned file are unreachable")]
fn status_and_receipt_of_a_pruned_file_are_served_while_its_holders_are_down() {
    let mut devnet = start_pruning_network(&format!(
        "{} --set standby_count=0 --set volume_bytes=10000 --set parity_wait_ms=2000 --set deadline_ms=120000",
        OPTIONS.replace("--operators 9", "--operators 10")
    ));
    let receipt = devnet.save_file(&generate_content(1, 20_000));
    let (file_id, holders) = (receipt["file_id"].as_str().unwrap(), devnet.list_holders(&receipt));
    let survivors = Vec::from_iter((0..devnet.cluster.nodes.len()).filter(|index| !holders.contains(index)));
    let block_path = format!("/v1/blocks/{}", devnet.get_tip_height(survivors[0]));
    let is_pruned = |index: &usize| devnet.get_node_json(*index, &block_path).is_some_and(|it| it["pruned"] == true);
    wait_until("the parity is final", devnet.get_intervals(600), || {
        devnet.get_file_status(file_id)["protection"] == "parity"
    });
    wait_until("the file's blocks are pruned", devnet.get_intervals(400), || survivors.iter().all(is_pruned));
    // No node may answer from its memory.
    devnet.kill_nodes(&[&holders[..], &survivors].concat());
    devnet.restart_nodes(&survivors);

    let (config, output_path) = (&devnet.cluster.clients[1].config, devnet.get_path("exported.json"));
    wait_until("the status says that the file is saved", devnet.get_intervals(200), || {
        let output = build_command(&[&"status", &file_id, &"--config", config]).output().unwrap();
        serde_json::from_slice::<Value>(&output.stdout).is_ok_and(|status| status["state"] == "saved")
    });
    let mut command = build_command(&[&"export-receipt", &file_id, &"--config", config, &"--output", &output_path]);
    let is_exported = command.output().unwrap().status.success();
    assert!(is_exported, "known issue: no receipt while all copies of a pruned file are unreachable");
    let exported: Value = serde_json::from_slice(&std::fs::read(&output_path).unwrap()).unwrap();
    assert_eq!(exported["block_hash"], receipt["block_hash"]);
}

#[test]
fn file_receipt_and_history_are_served_after_every_node_has_pruned_their_blocks() {
    let mut devnet = start_pruning_network(OPTIONS);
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
    let dead_nodes = [holders, devnet.get_standbys(file_id)].concat();
    devnet.kill_nodes(&dead_nodes[1..]);
    let survivors: Vec<_> = (0..devnet.cluster.nodes.len()).filter(|index| !dead_nodes.contains(index)).collect();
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

/// Makes the next start of node `index` prune all blocks that it can.
fn set_header_copy_count(devnet: &Devnet, index: usize, copy_count: usize) {
    let path = &devnet.cluster.nodes[index].config;
    let mut config = NodeConfig::read_file(path).unwrap();
    (config.storage.archive, config.storage.retained_block_count) = (false, std::num::NonZeroU64::MIN);
    config.storage.header_copy_count = copy_count.try_into().unwrap();
    write_toml_file(path, &config).unwrap();
}

/// Four nodes, of which only the keepers still have the header of block 5.
struct OldHeaderNetwork {
    devnet: Devnet,
    parent_hash: zinvault_ledger::Hash,
}

fn fetch_parent_hash(devnet: &Devnet) -> Option<zinvault_ledger::Hash> {
    devnet.get_node_json(0, "/v1/blocks/5")?["parent_hash"].as_str()?.parse().ok()
}

impl OldHeaderNetwork {
    fn start(copy_count: usize) -> Self {
        let mut devnet = Devnet::start("--operators 4 --set idle_delay_ms=200 --set epoch_ms=2000");
        (0..4).for_each(|index| set_header_copy_count(&devnet, index, copy_count));
        devnet.resume_network();
        let timeout = devnet.get_intervals(400);
        let parent_hash = poll_until(devnet.get_intervals(90), || fetch_parent_hash(&devnet)).unwrap();
        wait_until("every node has pruned the block", timeout, || {
            let has_blocks =
                |index: usize| devnet.cluster.nodes[index].data_dir.join("chain/blocks/000000000000").exists();
            (0..4).all(|index| devnet.get_tip_height(index) > 12 && !has_blocks(index))
        });
        let network = Self { devnet, parent_hash };
        wait_until("only the keepers have the header", timeout, || network.list_copies().len() == copy_count);
        network
    }

    fn get_chain_path(&self, index: usize, name: &str) -> PathBuf {
        self.devnet.cluster.nodes[index].data_dir.join("chain").join(name)
    }

    /// Maps each node that has the header to the offset of its `parent_hash`.
    fn list_copies(&self) -> BTreeMap<usize, u64> {
        BTreeMap::from_iter((0..4).filter_map(|index| {
            let content = std::fs::read(self.get_chain_path(index, "headers")).unwrap();
            Some((index, content.windows(32).position(|it| it == self.parent_hash.0)? as u64))
        }))
    }

    fn damage_copy(&self, index: usize, offset: u64) {
        let file = std::fs::File::options().write(true).open(self.get_chain_path(index, "headers")).unwrap();
        file.write_all_at(&[0; 32], offset).unwrap();
    }
}

#[test]
#[ignore = "long run"]
#[should_panic(expected = "known issue: an old header is lost once all its keepers delete it")]
fn old_header_outlasts_its_deletion_by_its_keepers() {
    let network = OldHeaderNetwork::start(1);
    network.list_copies().into_iter().for_each(|(index, offset)| network.damage_copy(index, offset));
    let served_hash = poll_until(network.devnet.get_intervals(10), || fetch_parent_hash(&network.devnet));
    assert!(served_hash.is_some(), "known issue: an old header is lost once all its keepers delete it");
}

#[test]
fn damaged_and_deleted_copies_of_an_old_header_are_replaced() {
    let mut network = OldHeaderNetwork::start(2);
    let (copies, timeout) = (network.list_copies(), network.devnet.get_intervals(90));
    for (&index, &offset) in &copies {
        network.damage_copy(index, offset);
        wait_until("the keeper restores its header", timeout, || network.list_copies().contains_key(&index));
    }

    // A check may have sampled the damaged page, so all nodes start again without kept segments.
    let all_indices = [0, 1, 2, 3];
    network.devnet.kill_nodes(&all_indices);
    for (index, offset) in network.list_copies() {
        std::fs::remove_file(network.get_chain_path(index, "kept-segments")).unwrap();
        if copies.contains_key(&index) {
            // The second keeper now deletes the segment, and stays a voter.
            set_header_copy_count(&network.devnet, index, 1);
        } else {
            network.damage_copy(index, offset);
        }
    }
    network.devnet.restart_nodes(&all_indices);
    wait_until("another voter keeps the header", timeout, || {
        network.list_copies().keys().any(|index| !copies.contains_key(index))
    });
}

#[test]
#[ignore = "long run"]
fn status_lists_a_restart_whose_header_is_old() {
    let mut devnet = Devnet::start("--operators 4 --set idle_delay_ms=200 --set epoch_ms=2000");
    (0..2).for_each(|index| set_header_copy_count(&devnet, index, 1));
    restart_survivors(&mut devnet, &[2, 3], &[0, 1], false);
    let get_set_hashes =
        |devnet: &Devnet, index| devnet.get_node_json(index, "/v1/status")?.get("restart_set_hashes").cloned();
    let expected = poll_until(devnet.get_intervals(90), || get_set_hashes(&devnet, 0)).unwrap();
    assert!(expected[0].is_string(), "{expected}");

    // This header is in the same segment as that of the restart, but in another page.
    let fetch_hash = || devnet.get_node_json(0, "/v1/blocks/60")?["parent_hash"].as_str()?.parse().ok();
    let timeout = devnet.get_intervals(400);
    let mut network = OldHeaderNetwork { parent_hash: poll_until(timeout, fetch_hash).unwrap(), devnet };
    wait_until("only the keeper has the segment", timeout, || network.list_copies().len() == 1);
    let index = (0..2).find(|index| !network.list_copies().contains_key(index)).unwrap();
    let devnet = &mut network.devnet;
    assert_eq!(get_set_hashes(devnet, index).as_ref(), Some(&expected));

    // A node that starts from a snapshot has to fetch the header.
    devnet.kill_nodes(&[index]);
    std::fs::remove_dir_all(devnet.cluster.nodes[index].data_dir.join("chain")).unwrap();
    devnet.restart_nodes(&[index]);
    wait_until("the status has the hash", timeout, || get_set_hashes(devnet, index).as_ref() == Some(&expected));
}

/// Posts `request` to one node, and returns `None` unless it succeeds.
pub(crate) fn call_node<R: Request>(devnet: &Devnet, index: usize, request: &R) -> Option<R::Response> {
    let url = format!("{}{}", devnet.cluster.nodes[index].process.url, R::PATH);
    let response = devnet.http.post(url).body(codec::encode(request)).send().ok()?.error_for_status().ok()?;
    Some(codec::decode(&response.bytes().ok()?, R::MAX_RESPONSE_LENGTH).unwrap())
}

#[test]
fn receipt_and_history_outlast_their_three_holders_when_few_nodes_keep_each_header() {
    const NODE_COUNT: usize = 10;
    // Epochs of 2 s give segments of 64 headers, and soon a whole segment of finality proofs.
    let mut devnet = Devnet::start(
        "--operators 10 --set standby_count=0 --set volume_bytes=100000 --set parity_wait_ms=2000 \
         --set idle_delay_ms=200 --set epoch_ms=2000",
    );
    for node in &devnet.cluster.nodes {
        let mut config = NodeConfig::read_file(&node.config).unwrap();
        (config.storage.archive, config.storage.retained_block_count) = (false, std::num::NonZeroU64::MIN);
        config.storage.header_copy_count = 4.try_into().unwrap();
        write_toml_file(&node.config, &config).unwrap();
    }
    devnet.resume_network();
    let receipt = devnet.save_file(&generate_content(2, 120_000));
    let (file_id, holders) = (receipt["file_id"].as_str().unwrap(), devnet.list_holders(&receipt));
    let events = wait_for_event(&devnet, file_id, |event| event["type"] == "parity_started");

    let directories: Vec<_> = devnet.cluster.nodes.iter().map(|node| node.data_dir.clone()).collect();
    let event_height = events.last().unwrap()["height"].as_u64().unwrap();
    let block = devnet.get_node_json(0, &format!("/v1/blocks/{event_height}")).unwrap();
    let parent_hash: zinvault_ledger::Hash = block["parent_hash"].as_str().unwrap().parse().unwrap();
    // The 32 proofs of a segment and two segments of headers take about 450 blocks, however slow those are.
    wait_within_blocks(&devnet, "nodes delete the first proofs and the header of the last event", 900, || {
        let lacks_proofs = |directory: &&PathBuf| !directory.join("chain/proofs/000000000000").exists();
        let lacks_header = |directory: &&PathBuf| {
            !std::fs::read(directory.join("chain/headers")).unwrap().windows(32).any(|it| it == parent_hash.0)
        };
        directories.iter().filter(lacks_proofs).count() >= 5 && directories.iter().filter(lacks_header).count() >= 5
    });

    devnet.kill_nodes(&holders);
    for &index in &holders {
        std::fs::remove_dir_all(&directories[index]).unwrap();
    }
    devnet.restart_nodes(&holders);
    let config = &devnet.cluster.clients[1].config;
    let get_history = || {
        let output = build_command(&[&"history", &file_id, &"--config", config]).output().unwrap();
        serde_json::from_slice::<Value>(&output.stdout).unwrap_or(String::from_utf8_lossy(&output.stderr).into())
    };
    let is_repair = |it: &Value| ["repair_completed", "copy_reinstated"].contains(&it["type"].as_str().unwrap());
    wait_for_event(&devnet, file_id, is_repair);
    let history = get_history();
    assert!(history["is_complete"] == true && history["events"].as_array().unwrap().starts_with(&events), "{history}");

    let exported_path = devnet.get_path("exported.json");
    run_command(&[&"export-receipt", &file_id, &"--config", config, &"--output", &exported_path]);
    run_command(&[&"verify", &exported_path, &"--genesis", &devnet.cluster.genesis]);
    for index in 0..NODE_COUNT {
        let request = HeaderProofRequest { heights: (1..=event_height).step_by(7).collect() };
        let response = poll_until(devnet.get_intervals(30), || call_node(&devnet, index, &request)).unwrap();
        for proof in &response.headers {
            verify_ancestor(&response.anchor.header, &proof.header, &proof.history_path).unwrap();
        }
        let request = FinalityRequest { set_id: Some(1) };
        let proof = poll_until(devnet.get_intervals(10), || call_node(&devnet, index, &request)).unwrap();
        assert_eq!(proof.voters.set_id, 1);
    }

    let all_indices = Vec::from_iter(0..NODE_COUNT);
    devnet.kill_nodes(&all_indices);
    directories.iter().for_each(|directory| std::fs::remove_dir_all(directory.join("history")).unwrap());
    devnet.restart_nodes(&all_indices);
    let get_gaps = || {
        let history = devnet.build_get(&format!("/v1/files/{file_id}/history")).send().ok()?.json::<Value>().ok()?;
        assert_ne!(history["is_complete"], true);
        history["gaps"].as_array().cloned()
    };
    let gaps = poll_until(devnet.get_intervals(60), get_gaps).unwrap();
    let missing_count: u64 = gaps.iter().map(|gap| gap["missing_count"].as_u64().unwrap()).sum();
    assert!(missing_count >= events.len() as u64, "{gaps:?} for {events:?}");
}
