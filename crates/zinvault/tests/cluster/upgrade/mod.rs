//! A running network changes its parameters and its protocol version.

mod load;
mod office;
mod protected_files;
mod transfers;

use std::ffi::OsStr;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use serde_json::Value;
use zinvault_ledger::version::PROTOCOL_VERSION;

use self::load::{Load, Upload};
use self::office::Office;
use self::protected_files::ProtectedFiles;
use crate::harness::{
    Devnet, build_command, compute_file_id, generate_content, parse_success, run_command, run_failing_command,
    wait_until,
};

const NEW_BINARY: &str = env!("CARGO_BIN_EXE_zinvault");
/// A minute in the production profile.
const MAX_PAUSE_UNITS: u32 = 6;
/// Is dead when the upgrade starts, and is the last to be ready.
const DEAD_NODE: usize = 8;
/// Keeps the old binary until after the activation.
const LAGGARD: usize = 9;
/// An observer that starts with an empty disk after the activation.
const NEWCOMER: usize = 10;

fn get_old_binary() -> PathBuf {
    std::env::var_os("ZINVAULT_OLD_BINARY").expect("ZINVAULT_OLD_BINARY is not set").into()
}

fn wait_for_status(devnet: &Devnet, index: usize, description: &str, predicate: impl Fn(&Value) -> bool) {
    wait_until(&format!("node {index} {description}"), devnet.get_intervals(120), || {
        devnet.get_node_json(index, "/v1/status").is_some_and(|status| status["synced"] == true && predicate(&status))
    });
}

fn wait_for_current_version(devnet: &Devnet, index: usize) {
    for version in 2..=u64::from(PROTOCOL_VERSION) {
        wait_for_status(devnet, index, &format!("runs version {version}"), |it| {
            it["protocol_version"].as_u64() >= Some(version)
        });
    }
}

fn start_new_binary(devnet: &mut Devnet, index: usize) {
    NEW_BINARY.clone_into(&mut devnet.cluster.nodes[index].process.command[0]);
    devnet.restart_nodes(&[index]);
    wait_for_status(devnet, index, "catches up", |_| true);
}

#[test]
#[ignore = "needs a release of version 2 or later in ZINVAULT_OLD_BINARY; see docs/upgrading.md"]
fn released_network_is_upgraded_one_process_at_a_time_under_load() {
    let (pause, max_pause) = run_rolling_upgrade();
    assert!(pause <= max_pause);
}

#[test]
#[ignore = "needs the release of version 1 in ZINVAULT_OLD_BINARY; see docs/upgrading.md"]
#[should_panic(expected = "known issue: receipts wait for a catalog commit of version 1")]
fn receipts_do_not_pause_in_a_rolling_upgrade_from_version_1() {
    let (pause, max_pause) = run_rolling_upgrade();
    assert!(pause <= max_pause, "known issue: receipts wait for a catalog commit of version 1");
}

/// Returns the longest time without a receipt, and its limit.
fn run_rolling_upgrade() -> (Duration, Duration) {
    let old_binary = get_old_binary();
    let mut devnet = Devnet::start_with_binary(&old_binary, "--operators 10 --observers 1");
    devnet.kill_nodes(&[NEWCOMER]);
    std::fs::remove_dir_all(&devnet.cluster.nodes[NEWCOMER].data_dir).unwrap();
    let (initial_balance, load) = (devnet.get_balance(), Load::start(&devnet));
    let office = Office::store_files(&devnet, &old_binary);
    devnet.kill_nodes(&[DEAD_NODE]);
    devnet.crash_and_restart_gateway();
    crate::repair::wait_for_record(&devnet, LAGGARD, |record| record["type"] == "repair_assigned");

    let start_time = Instant::now();
    for index in 0..DEAD_NODE {
        match index {
            3 => devnet.partition_nodes(&[1], &[0, 2, 3, 4, 5, 6, 7, 8, 9, 10]),
            5 => {
                devnet.heal_partition();
                parse_success(put_with_old_client(&devnet, "in the mixed network"));
            }
            6 => devnet.kill_nodes(&[2]),
            7 => {
                start_new_binary(&mut devnet, 2);
                // The dead node may have lost its weight, and then the next upgrade activates the new version.
                assert_mixed_network_works(&devnet);
            }
            _ => {}
        }
        devnet.kill_nodes(&[index]);
        start_new_binary(&mut devnet, index);
        std::thread::sleep(devnet.get_intervals(3));
    }
    start_new_binary(&mut devnet, DEAD_NODE);
    let ready_time = Instant::now();
    (0..LAGGARD).for_each(|index| wait_for_current_version(&devnet, index));
    println!("version {PROTOCOL_VERSION} was final {:.1?} after the last node was ready", ready_time.elapsed());
    std::thread::sleep(devnet.get_intervals(20));

    let height = devnet.get_tip_height(0);
    devnet.kill_nodes(&[LAGGARD]);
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
    assert_no_damage(&devnet);

    let receipt_times = uploads.iter().map(|upload| upload.receipt_time.clamp(start_time, end_time));
    let times: Vec<_> = [start_time].into_iter().chain(receipt_times).chain([end_time]).collect();
    let (pause, pause_time) = times.windows(2).map(|pair| (pair[1] - pair[0], pair[0])).max().unwrap();
    let [pause_start, ready, end] = [pause_time, ready_time, end_time].map(|time| time - start_time);
    println!(
        "{} receipts; longest pause {pause:.1?} at {pause_start:.0?}; ready at {ready:.0?} of {end:.0?}",
        uploads.len()
    );
    (pause, devnet.get_intervals(MAX_PAUSE_UNITS))
}

/// The load leaves uploads recorded, staged on their holders, and only in the gateway's spool.
#[test]
#[ignore = "needs the previous release in ZINVAULT_OLD_BINARY; see docs/upgrading.md"]
fn released_network_that_was_killed_under_load_resumes_with_the_new_binary() {
    let mut devnet = Devnet::start_with_binary(&get_old_binary(), "--operators 4");
    let (initial_balance, load) = (devnet.get_balance(), Load::start(&devnet));
    let office = Office::store_files(&devnet, &get_old_binary());
    devnet.kill_nodes(&[0, 1, 2, 3]);
    std::thread::sleep(devnet.get_intervals(2));
    devnet.crash_and_restart_gateway();
    devnet.cluster.nodes.iter_mut().for_each(|node| NEW_BINARY.clone_into(&mut node.process.command[0]));
    devnet.restart_nodes(&[0, 1, 2, 3]);
    wait_for_current_version(&devnet, 0);
    assert_saved_and_paid_once(&devnet, &load.wait_for_receipts(), initial_balance);
    office.assert_intact(&devnet);
    assert_same_chain(&devnet);
    assert_no_damage(&devnet);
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

#[test]
#[ignore = "needs the release of version 2 in ZINVAULT_OLD_BINARY; see docs/upgrading.md"]
fn names_standbys_and_parity_of_version_2_outlast_the_upgrade_and_three_holders() {
    let options = "--operators 12 --set volume_bytes=400000 --set parity_wait_ms=2000";
    let mut devnet = Devnet::start_with_binary(&get_old_binary(), options);
    let files = ProtectedFiles::store_files(&devnet);
    let indices = Vec::from_iter(0..devnet.cluster.nodes.len());
    devnet.kill_nodes(&indices);
    devnet.cluster.nodes.iter_mut().for_each(|node| NEW_BINARY.clone_into(&mut node.process.command[0]));
    devnet.restart_nodes(&indices);
    // The old gateway uploads to new nodes during the notice period.
    devnet.save_file(b"through the old gateway");
    devnet.crash_and_restart_gateway();
    wait_for_current_version(&devnet, 0);
    let mut old_client = std::process::Command::new(get_old_binary());
    let output = old_client.args(["balance", "--config"]).arg(&devnet.cluster.clients[2].config).output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert!(stderr.contains("install a newer release"), "{stderr}");
    assert_no_damage(&devnet);
    files.assert_intact_without_holders(&mut devnet);
}

/// A node replaces unreadable data from its peers, which would hide a broken format.
fn assert_no_damage(devnet: &Devnet) {
    for process in devnet.cluster.list_processes() {
        let log = std::fs::read_to_string(&process.log).unwrap().to_lowercase();
        let is_damage = |line: &&str| {
            ["corrupt", "damaged", "ignoring the snapshot", "panicked"].iter().any(|it| line.contains(it))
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
