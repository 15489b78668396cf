//! A network changes its parameters and its protocol version.

pub mod load;
mod office;
mod offline;
mod protected_files;
mod rolling;
mod transfers;

use std::ffi::OsStr;
use std::path::PathBuf;

use serde_json::Value;
use zinvault_ledger::version::PROTOCOL_VERSION;

use self::load::Upload;
use crate::harness::{
    Devnet, build_command, compute_file_id, generate_content, list_files, parse_success, run_command,
    run_failing_command, stop_between_writes, wait_until,
};

const NEW_BINARY: &str = env!("CARGO_BIN_EXE_zinvault");

fn get_old_binary() -> PathBuf {
    std::env::var_os("ZINVAULT_OLD_BINARY").expect("ZINVAULT_OLD_BINARY is not set").into()
}

fn wait_for_status(devnet: &Devnet, index: usize, description: &str, predicate: impl Fn(&Value) -> bool) {
    wait_until(&format!("node {index} {description}"), devnet.get_intervals(120), || {
        devnet.get_node_json(index, "/v1/status").is_some_and(|status| status["synced"] == true && predicate(&status))
    });
}

fn wait_for_current_version(devnet: &Devnet, index: usize) {
    wait_for_status(devnet, index, "runs the current version", |it| it["protocol_version"] == PROTOCOL_VERSION);
}

fn start_new_binary(devnet: &mut Devnet, index: usize) {
    NEW_BINARY.clone_into(&mut devnet.cluster.nodes[index].process.command[0]);
    devnet.restart_nodes(&[index]);
    wait_for_status(devnet, index, "catches up", |_| true);
}

/// A write that SIGKILL tears would be logged like the damage that [`assert_no_damage`] looks for.
fn kill_nodes_between_writes(devnet: &Devnet, indices: &[usize]) {
    stop_between_writes(&Vec::from_iter(indices.iter().map(|&index| &devnet.cluster.nodes[index].process)));
    devnet.kill_nodes(indices);
}

/// Like [`kill_nodes_between_writes`] for the gateway, which then runs the new binary.
fn replace_gateway(devnet: &mut Devnet) {
    stop_between_writes(&[&devnet.cluster.gateways[0]]);
    devnet.crash_and_restart_gateway();
}

/// Applies `tear_log` to the bytes of a killed node's journal and staging logs, and returns their paths.
fn tear_logs(devnet: &Devnet, index: usize, tear_log: impl Fn(&mut Vec<u8>)) -> Vec<PathBuf> {
    let data_directory = &devnet.cluster.nodes[index].data_dir;
    let mut paths = list_files(&data_directory.join("staging"));
    paths.retain(|path| path.extension().is_some_and(|it| it == "log") && path.metadata().unwrap().len() > 0);
    paths.push(data_directory.join("chain/journal"));
    for path in &paths {
        let mut bytes = std::fs::read(path).unwrap();
        tear_log(&mut bytes);
        std::fs::write(path, bytes).unwrap();
    }
    paths
}

/// A node replaces unreadable data from its peers, which would hide a broken format. Only `torn_paths` may be damaged.
fn assert_no_damage(devnet: &Devnet, torn_paths: &[PathBuf]) {
    for process in devnet.cluster.list_processes() {
        let log = std::fs::read_to_string(&process.log).unwrap();
        let is_damage = |line: &&str| {
            ["corrupt", "damaged", "ignoring the snapshot", "panicked"]
                .iter()
                .any(|it| line.to_lowercase().contains(it))
                && !torn_paths.iter().any(|path| line.contains(path.to_str().unwrap()))
        };
        assert_eq!(log.lines().find(is_damage), None, "{}", process.log.display());
    }
}

fn assert_saved_and_paid_once(devnet: &Devnet, uploads: &[Upload], initial_balance: u64) {
    let verifier = zinvault_client::Network::read_genesis_file(&devnet.cluster.genesis).unwrap().create_verifier();
    let mut total_price = 0;
    for Upload { content, receipt, .. } in uploads {
        let (entry, file_id) =
            (*verifier.verify_json(receipt.to_string().as_bytes()).unwrap().entry(), compute_file_id(content));
        assert_eq!(entry.file_id.to_string(), file_id);
        total_price += entry.price;
        devnet.assert_readable(content);
        wait_until("the file has three copies", devnet.get_intervals(90), || devnet.get_holders(&file_id).len() == 3);
    }
    devnet.assert_charged(initial_balance, total_price);
}

fn assert_same_chain(devnet: &Devnet) {
    let height = devnet.get_tip_height(0);
    let get_hash = |index| {
        wait_for_status(devnet, index, "finalizes the tip", |it| it["finalized_height"].as_u64() >= Some(height));
        devnet.get_node_json(index, &format!("/v1/blocks/{height}")).unwrap()["hash"].clone()
    };
    (1..devnet.cluster.nodes.len()).for_each(|index| assert_eq!(get_hash(index), get_hash(0)));
}

#[test]
fn price_changes_when_two_thirds_of_the_weight_approve() {
    let devnet = Devnet::start("--operators 4");
    let owner_configs: Vec<_> =
        devnet.cluster.nodes.iter().map(|node| node.config.with_file_name("owner.toml")).collect();
    let client_config = &devnet.cluster.clients[0].config;
    let start_as_owner = |index: usize, verb: &str, argument: &str| {
        let operator_id = devnet.cluster.nodes[index].operator_id.unwrap().to_string();
        let mut command = build_command(&[&"parameters", &verb, &argument, &"--operator", &operator_id]);
        command.arg("--config").arg(&owner_configs[index]).stdout(std::process::Stdio::piped()).spawn().unwrap()
    };
    let show_parameters = || run_command(&[&"parameters", &"show", &"--config", client_config]).remove(0);
    let old_content = generate_content(1, 1_000);
    let old_file_id = devnet.start_upload(&old_content);

    let minority = [0, 1].map(|index| start_as_owner(index, "propose", "price_per_byte=5"));
    let [proposal, _] = minority.map(|child| parse_success(child.wait_with_output().unwrap()).remove(0));
    let old_receipt = devnet.wait_for_receipt(&old_file_id);
    std::thread::sleep(devnet.get_intervals(4));
    let report = show_parameters();
    assert_eq!(
        (&report["parameters"]["price_per_byte"], &report["proposals"][0]["state"]),
        (&1.into(), &"open".into())
    );
    let operator_id = devnet.cluster.nodes[2].operator_id.unwrap().to_string();
    for (change, cause) in [("price_per_byte=5", "does not own"), ("confirmation_depth=2", "cannot change")] {
        let arguments: [&dyn AsRef<OsStr>; 7] =
            [&"parameters", &"propose", &change, &"--operator", &operator_id, &"--config", client_config];
        let stderr = run_failing_command(&arguments);
        assert!(stderr.contains(cause), "{stderr}");
    }

    parse_success(start_as_owner(2, "approve", proposal["proposal_id"].as_str().unwrap()).wait_with_output().unwrap());
    wait_until("the price changes", devnet.get_intervals(30), || {
        show_parameters()["parameters"]["price_per_byte"] == 5
    });
    let path = devnet.get_path("new-file");
    std::fs::write(&path, generate_content(2, 1_000)).unwrap();
    let quote = run_command(&[&"put", &path, &"--dry-run", &"--config", client_config]).remove(0);
    assert_eq!(quote["price"], 15_000 + quote["manifest_price"].as_u64().unwrap());
    assert_eq!(devnet.save_file(&generate_content(2, 1_000))["price"], 15_000);
    let receipt = devnet.save_file(&old_content);
    assert_eq!((&receipt["price"], &receipt["expires_at"]), (&11_000.into(), &old_receipt["expires_at"]));
}
