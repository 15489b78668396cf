//! A node with several disks loses only the copies of one that fails, and can add and drain disks.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Instant;

use crate::harness::{Devnet, list_files, wait_until};
use crate::repair::{SavedFile, assert_repaired, save_files};

/// Restarts node 0 with the disks `names`, of which `drained_name` is drained.
fn configure_disks(devnet: &mut Devnet, original_config: &str, names: &[&str], drained_name: &str) {
    let format_disk = |name: &&str| {
        format!("\n[[storage.disks]]\npath = {:?}\ndrain = {}\n", devnet.get_path(name), *name == drained_name)
    };
    let config = original_config.to_owned() + &String::from_iter(names.iter().map(format_disk));
    fs::write(&devnet.cluster.nodes[0].config, config).unwrap();
    devnet.kill_nodes(&[0]);
    devnet.restart_nodes(&[0]);
    wait_until("the node is synced", devnet.get_intervals(60), || is_synced(devnet));
}

fn is_synced(devnet: &Devnet) -> bool {
    devnet.get_node_json(0, "/v1/status").is_some_and(|status| status["synced"] == true)
}

fn list_packs(directory: &Path) -> Vec<PathBuf> {
    list_files(directory).into_iter().filter(|path| path.extension().is_some_and(|it| it == "pack")).collect()
}

/// Each file fills a volume. Returns those that node 0 holds, with their volume ids.
fn save_held_files(devnet: &Devnet, first_size: usize, min_count: usize) -> Vec<(SavedFile, String)> {
    let mut held_files = Vec::new();
    for round in 0.. {
        let files = save_files(devnet, 4, first_size + 4 * round).into_iter().filter(|file| file.holders.contains(&0));
        held_files.extend(files.map(|file| (devnet.get_file_status(&file.file_id)["volume_id"].to_string(), file)));
        if std::collections::BTreeSet::from_iter(held_files.iter().map(|(volume_id, _)| volume_id)).len() >= min_count {
            break;
        }
    }
    held_files.into_iter().map(|(volume_id, file)| (file, volume_id)).collect()
}

fn has_pack(directory: &Path, volume_id: &str) -> bool {
    list_packs(directory)
        .iter()
        .any(|path| path.file_name().unwrap().to_string_lossy().starts_with(&format!("{volume_id}.")))
}

#[test]
fn disks_are_added_lost_and_drained_and_only_the_copies_of_the_lost_ones_move() {
    let mut devnet =
        Devnet::start("--operators 5 --set volume_bytes=20000 --set parity_group_size=0 --set standby_count=0");
    let (original_config, replica_dir) =
        (fs::read_to_string(&devnet.cluster.nodes[0].config).unwrap(), devnet.cluster.nodes[0].replica_dir.clone());
    let mut files = save_held_files(&devnet, 20_000, 3);
    configure_disks(&mut devnet, &original_config, &["a", "b", "c", "d"], "");
    wait_until("data_dir is drained", devnet.get_intervals(60), || list_packs(&replica_dir).is_empty());
    files.extend(save_held_files(&devnet, 21_000, 12));
    let [absent_path, hung_path] = ["a", "b"].map(|name| devnet.get_path(name));
    assert!(["a", "b", "c", "d"].iter().all(|name| list_packs(&devnet.get_path(name)).len() >= 3));

    let is_on_disks =
        |names: [&str; 2], volume_id: &str| names.iter().any(|it| has_pack(&devnet.get_path(it), volume_id));
    let (affected, kept): (Vec<_>, Vec<_>) = files.into_iter().partition(|(_, id)| is_on_disks(["a", "b"], id));
    // A refresh copy that starts during a move may lie on another disk. Its volume is then either replaced or intact.
    let (split, lost): (Vec<_>, Vec<_>) = affected.into_iter().partition(|(_, id)| is_on_disks(["c", "d"], id));
    assert!(lost.len() > split.len());
    let failure_time = Instant::now();
    fs::rename(&absent_path, devnet.get_path("detached")).unwrap();
    // Opening a FIFO blocks until it has a writer.
    for path in list_files(&hung_path) {
        assert!(std::process::Command::new("mkfifo").arg(devnet.get_path("fifo")).status().unwrap().success());
        fs::rename(devnet.get_path("fifo"), path).unwrap();
    }
    assert_repaired(&devnet, &Vec::from_iter(lost.into_iter().map(|(file, _)| file)), &[0], failure_time);
    let faults = [0, 1, 2, 3].map(|index| devnet.get_metric(0, &format!("replica_disk_fault{{disk=\"{index}\"}}")));
    assert_eq!(faults, [1, 1, 0, 0].map(Some));
    assert!(is_synced(&devnet) && !absent_path.exists());
    let new_files = save_held_files(&devnet, 22_000, 2);

    configure_disks(&mut devnet, &original_config, &["c", "d", "e"], "c");
    wait_until("the disk is drained", devnet.get_intervals(60), || list_packs(&devnet.get_path("c")).is_empty());
    configure_disks(&mut devnet, &original_config, &["d", "e"], "");
    for (file, volume_id) in kept.iter().chain(&new_files) {
        assert!(devnet.get_holders(&file.file_id).contains(&0), "node 0 has lost volume {volume_id}");
        assert!(["d", "e"].iter().any(|name| has_pack(&devnet.get_path(name), volume_id)));
    }
    for (file, _) in split.iter().chain(&kept[..1]) {
        assert_eq!(devnet.get_holders(&file.file_id).len(), 3);
        crate::harness::run_command(&[&"audit", &file.file_id, &"--config", &devnet.cluster.clients[0].config]);
    }
    // The node may heal a lost copy onto another disk before it deletes that copy.
    let log = fs::read_to_string(devnet.get_path("nodes/0/node.log")).unwrap();
    assert!(log.contains("node started"));
    for (_, volume_id) in kept.iter().chain(&new_files) {
        assert!(!log.contains(&format!("healed a damaged copy volume_id={volume_id} ")), "volume {volume_id}");
    }
}
