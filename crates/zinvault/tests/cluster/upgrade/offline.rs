//! `zinvault upgrade-data` on the data of the releases of protocol versions 1 to 3.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;

use super::load::Load;
use super::office::Office;
use super::protected_files::ProtectedFiles;
use super::transfers::Transfers;
use super::{
    NEW_BINARY, assert_no_damage, assert_same_chain, assert_saved_and_paid_once, get_old_binary,
    kill_nodes_between_writes, replace_gateway, start_new_binary, tear_logs, wait_for_current_version, wait_for_status,
};
use crate::harness::{Devnet, build_command, list_files, run_command, run_failing_command, wait_until};

/// Stops early, and does not approve.
const LAGGARD: usize = 4;
/// An observer that starts with an empty disk after the migration.
const NEWCOMER: usize = 5;
/// An observer that stops below the plan's snapshot.
const STALE_OBSERVER: usize = 6;

/// Hashes the node's data, key and signing mark.
fn hash_node_files(devnet: &Devnet, index: usize) -> BTreeMap<PathBuf, blake3::Hash> {
    let paths = list_files(devnet.cluster.nodes[index].config.parent().unwrap());
    assert!(paths.iter().any(|path| path.ends_with("chain/journal")), "{paths:?}");
    paths.into_iter().map(|path| (path.clone(), blake3::hash(&std::fs::read(path).unwrap()))).collect()
}

/// Has the node with the latest precommit propose a plan, which `indices` approve. Returns the plan and the approvals.
fn agree_on_plan(devnet: &Devnet, indices: &[usize]) -> Vec<PathBuf> {
    let configs = Vec::from_iter(indices.iter().map(|&index| &devnet.cluster.nodes[index].config));
    let read_precommit = |config: &&&PathBuf| {
        let precommit = &run_command(&[&"upgrade-data", &"status", &"--config", config])[0]["precommit"];
        [&precommit["set_id"], &precommit["round"], &precommit["block"]["height"]].map(|number| number.as_u64())
    };
    let (proposer_config, plan) = (configs.iter().max_by_key(read_precommit).unwrap(), devnet.get_path("plan"));
    run_command(&[&"upgrade-data", &"propose", &"--config", proposer_config, &"--output", &plan]);
    let approve_plan = |(index, config): (usize, &&PathBuf)| {
        let approval = devnet.get_path(&format!("approval-{index}.json"));
        run_command(&[&"upgrade-data", &"approve", &plan, &"--config", config, &"--output", &approval]);
        approval
    };
    [plan.clone()].into_iter().chain(configs.iter().enumerate().map(approve_plan)).collect()
}

fn build_apply_command(devnet: &Devnet, index: usize, files: &[PathBuf]) -> Command {
    let mut command = build_command(&[&"upgrade-data", &"apply", &"--config", &devnet.cluster.nodes[index].config]);
    command.args(files).stdout(Stdio::null()).stderr(Stdio::piped());
    command
}

/// Kills `apply` ever later, until one run completes.
fn apply_with_kills(devnet: &Devnet, index: usize, files: &[PathBuf]) {
    let mut delay = Duration::from_millis(5);
    loop {
        let mut child = build_apply_command(devnet, index, files).spawn().unwrap();
        std::thread::sleep(delay);
        child.kill().unwrap();
        let output = child.wait_with_output().unwrap();
        if let Some(code) = output.status.code() {
            return assert_eq!(code, 0, "{}", String::from_utf8_lossy(&output.stderr));
        }
        delay = delay.mul_f64(1.2);
    }
}

fn migrate_and_start_nodes(devnet: &mut Devnet, indices: &[usize], files: &[PathBuf]) {
    let shared_devnet = &*devnet;
    std::thread::scope(|scope| {
        indices.iter().for_each(|&index| drop(scope.spawn(move || apply_with_kills(shared_devnet, index, files))));
    });
    indices.iter().for_each(|&index| NEW_BINARY.clone_into(&mut devnet.cluster.nodes[index].process.command[0]));
    devnet.restart_nodes(indices);
}

/// The load leaves uploads recorded, staged on their holders, and only in the gateway's spool.
#[test]
#[ignore = "needs a release of version 1 to 3 in ZINVAULT_OLD_BINARY; see docs/operations/upgrading.md"]
fn network_that_was_killed_under_load_keeps_every_file_name_receipt_and_balance() {
    let old_binary = get_old_binary();
    let mut devnet = Devnet::start_with_binary(&old_binary, "--operators 5 --observers 2");
    devnet.kill_nodes(&[NEWCOMER]);
    std::fs::remove_dir_all(&devnet.cluster.nodes[NEWCOMER].data_dir).unwrap();
    let (initial_balance, load) = (devnet.get_balance(), Load::start(&devnet));
    let office = Office::store_files(&devnet, &old_binary);
    kill_nodes_between_writes(&devnet, &[STALE_OBSERVER]);
    let read_snapshots = || {
        Vec::from_iter(
            (0..LAGGARD).map(|index| std::fs::read(devnet.cluster.nodes[index].data_dir.join("chain/snapshot")).ok()),
        )
    };
    let old_snapshots = read_snapshots();
    wait_until("the approvers have later snapshots", devnet.get_intervals(180), || {
        read_snapshots().iter().zip(&old_snapshots).all(|(new, old)| new != old)
    });
    kill_nodes_between_writes(&devnet, &[LAGGARD]);
    let transfers = Transfers::make_transfers(&devnet, &old_binary);
    kill_nodes_between_writes(&devnet, &[0, 1, 2, 3]);
    // Each log ends with the start of a further frame.
    let torn_paths = tear_logs(&devnet, 3, |bytes| bytes.extend_from_within(..bytes.len().min(16)));
    std::thread::sleep(devnet.get_intervals(2));
    replace_gateway(&mut devnet);

    let (config, file_hashes) = (devnet.cluster.nodes[0].config.clone(), hash_node_files(&devnet, 0));
    let message = run_failing_command(&[&"node", &"--config", &config]);
    assert!(message.contains("`zinvault upgrade-data`"), "{message}");
    run_command(&[&"upgrade-data", &"propose", &"--config", &config, &"--output", &devnet.get_path("unused-plan")]);
    assert_eq!(hash_node_files(&devnet, 0), file_hashes);

    let files = agree_on_plan(&devnet, &[0, 1, 2, 3]);
    let old_node = Command::new(&old_binary).args(["node", "--config"]).arg(&config).output().unwrap();
    assert!(String::from_utf8_lossy(&old_node.stderr).contains("conflict-evidence"), "{old_node:?}");
    let output = build_apply_command(&devnet, 0, &files[..3]).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("the valid approvals have weight"), "{output:?}");

    // The quorum needs the laggard until node 3 follows.
    let old_height = run_command(&[&"upgrade-data", &"status", &"--config", &config])[0]["finalized_height"].as_u64();
    migrate_and_start_nodes(&mut devnet, &[0, 1, 2, LAGGARD], &files);
    wait_for_status(&devnet, LAGGARD, "finalizes new blocks", |it| {
        it["finalized_height"].as_u64() > old_height.map(|height| height + 12)
    });
    migrate_and_start_nodes(&mut devnet, &[3, STALE_OBSERVER], &files);
    start_new_binary(&mut devnet, NEWCOMER);
    wait_for_current_version(&devnet, 0);

    transfers.assert_not_repeated();
    assert_saved_and_paid_once(&devnet, &load.wait_for_receipts(), initial_balance);
    office.assert_intact(&devnet);
    assert_same_chain(&devnet);
    for index in [NEWCOMER, STALE_OBSERVER] {
        wait_for_status(&devnet, index, "indexes the old files", |it| it["index_complete"] == true);
        assert_eq!(
            devnet.get_node_json(index, "/v1/blocks/20").unwrap()["hash"],
            devnet.get_node_json(0, "/v1/blocks/20").unwrap()["hash"]
        );
    }
    assert_no_damage(&devnet, &torn_paths);
}

#[test]
#[ignore = "needs the release of version 2 in ZINVAULT_OLD_BINARY; see docs/operations/upgrading.md"]
fn names_standbys_and_parity_of_version_2_outlast_the_migration_and_three_holders() {
    let options = "--operators 12 --set volume_bytes=400000 --set parity_wait_ms=2000";
    let mut devnet = Devnet::start_with_binary(&get_old_binary(), options);
    let protected_files = ProtectedFiles::store_files(&devnet);
    let indices = Vec::from_iter(0..devnet.cluster.nodes.len());
    kill_nodes_between_writes(&devnet, &indices);
    let files = agree_on_plan(&devnet, &indices);
    migrate_and_start_nodes(&mut devnet, &indices, &files);
    replace_gateway(&mut devnet);
    wait_for_current_version(&devnet, 0);
    let mut old_client = Command::new(get_old_binary());
    let output = old_client.args(["balance", "--config"]).arg(&devnet.cluster.clients[2].config).output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert!(stderr.contains("install a newer release"), "{stderr}");
    assert_no_damage(&devnet, &[]);
    protected_files.assert_intact_without_holders(&mut devnet);
}
