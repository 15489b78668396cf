//! Damage to one holder's disk is found and mended, and every read meanwhile returns the right bytes.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use zinvault_client::wire::{HeaderProofRequest, Request};
use zinvault_store::replica::{DEFAULT_CACHE_BYTES, ReplicaStore, ReplicaStoreConfig};

use crate::harness::{Devnet, generate_content, list_files, run_command, wait_until};
use crate::repair::{REPAIR_DEADLINE_INTERVALS, SavedFile, assert_repaired, save_files};

/// Skips the files that a running node removes meanwhile.
fn copy_directory(source: &Path, target: &Path) {
    for path in list_files(source) {
        let target_path = target.join(path.strip_prefix(source).unwrap());
        fs::create_dir_all(target_path.parent().unwrap()).unwrap();
        let _ = fs::copy(path, target_path);
    }
}

/// Lists the ids of the files in the undamaged versions on a node's disk. It opens a copy, since opening may write.
fn list_intact_files(devnet: &Devnet, node_index: usize) -> Vec<String> {
    let (node, directory) = (&devnet.cluster.nodes[node_index], tempfile::tempdir().unwrap());
    let config = ReplicaStoreConfig {
        replica_directory: directory.path().join("replicas"),
        disks: Vec::new(),
        metadata_directory: directory.path().join("volumes"),
        network_id: Default::default(),
        operator_id: node.operator_id.unwrap(),
        seal_rounds: 1,
        cache_bytes: DEFAULT_CACHE_BYTES,
    };
    copy_directory(&node.data_dir.join("volumes"), &config.metadata_directory);
    copy_directory(&node.replica_dir, &config.replica_directory);
    let store = ReplicaStore::open(config).unwrap();
    let mut file_ids = Vec::new();
    for volume in store.list_volumes().into_iter().filter_map(|volume_id| store.get_volume(volume_id).unwrap()) {
        for version in volume.versions().iter().filter(|version| version.find_damage(None).unwrap().is_empty()) {
            let sealed = version.deals().iter_from(0).filter(|(_, entry)| entry.end_chunk() <= version.chunk_count());
            file_ids.extend(sealed.map(|(_, entry)| entry.file_id.to_string()));
        }
    }
    file_ids
}

/// Waits until the ledger lists three holders for each file, and each has an intact copy on disk.
#[track_caller]
fn assert_mended(devnet: &Devnet, files: &[SavedFile], fault: &str, reads_files: bool) {
    let start = std::time::Instant::now();
    wait_until(&format!("{fault} is mended"), devnet.get_intervals(REPAIR_DEADLINE_INTERVALS), || {
        std::thread::sleep(devnet.get_intervals(1) / 2);
        files.iter().filter(|_| reads_files).for_each(|file| devnet.assert_readable(&file.content));
        let intact: Vec<_> = (0..devnet.cluster.nodes.len()).map(|index| list_intact_files(devnet, index)).collect();
        files.iter().all(|file| {
            let holders = devnet.get_holders(&file.file_id);
            holders.iter().filter(|&&index| intact[index].contains(&file.file_id)).count() == 3
        })
    });
    println!("{fault} was mended after {:.1} s", start.elapsed().as_secs_f64());
}

fn flip_middle_bytes(directory: &Path) {
    for path in list_files(directory) {
        let Ok(file) = fs::File::options().read(true).write(true).open(path) else { continue };
        let (offset, mut byte) = (file.metadata().unwrap().len() / 2, [0]);
        if file.read_exact_at(&mut byte, offset).is_ok() {
            file.write_all_at(&[!byte[0]], offset).unwrap();
        }
    }
}

#[test]
fn flipped_bytes_and_deleted_files_of_a_running_node_are_healed() {
    let devnet = Devnet::start("--operators 5");
    let files = save_files(&devnet, 4, 300_000);
    let node = &devnet.cluster.nodes[files[0].holders[0]];

    flip_middle_bytes(&node.replica_dir);
    assert_mended(&devnet, &files, "a flipped byte that no client reads", false);
    flip_middle_bytes(&node.replica_dir);
    flip_middle_bytes(&node.data_dir.join("volumes"));
    assert_mended(&devnet, &files, "a flipped byte in every file", true);
    fs::rename(&node.replica_dir, devnet.get_path("deleted")).unwrap();
    assert_mended(&devnet, &files, "a deleted replica directory", true);
    assert!(devnet.get_holders(&files[0].file_id).contains(&node.index), "the holder was replaced");

    // These bytes hold the first few headers, which old receipts need.
    let headers = fs::File::options().write(true).open(node.data_dir.join("chain/headers")).unwrap();
    headers.write_all_at(&[0; 2048], 0).unwrap();
    let url = format!("{}{}", node.process.url, HeaderProofRequest::PATH);
    let body = zinvault_ledger::codec::encode(&HeaderProofRequest { heights: vec![1, 2, 3] });
    let is_provable = || devnet.http.post(&url).body(body.clone()).send().unwrap().status().is_success();
    wait_until("the damaged headers are fetched again", devnet.get_intervals(60), is_provable);
}

#[test]
fn a_rolled_back_disk_and_an_emptied_disk_are_refilled() {
    let mut devnet = Devnet::start("--operators 5 --set volume_bytes=1000000");
    let mut files = save_files(&devnet, 2, 300_000);
    let index = files[0].holders[0];
    let (data_dir, backup) = (devnet.cluster.nodes[index].data_dir.clone(), devnet.get_path("backup"));
    devnet.kill_nodes(&[index]);
    copy_directory(&data_dir, &backup);
    devnet.restart_nodes(&[index]);
    let is_synced = || devnet.get_node_json(index, "/v1/status").is_some_and(|status| status["synced"] == true);
    wait_until("the restarted node is synced", devnet.get_intervals(60), is_synced);
    // An account keeps to one volume, which may lack the node, so each of these files fills its volume.
    while !files[2..].iter().any(|file| file.holders.contains(&index)) {
        assert!(files.len() < 30, "the restarted node is given no upload");
        let content = generate_content(files.len() as u64, 1_000_000);
        let file_id = devnet.start_upload(&content);
        files.push(SavedFile { holders: devnet.list_holders(&devnet.wait_for_receipt(&file_id)), content, file_id });
    }

    for (fault, restored) in [("a rolled-back disk", Some(&backup)), ("an emptied disk", None)] {
        devnet.kill_nodes(&[index]);
        fs::remove_dir_all(&data_dir).unwrap();
        restored.inspect(|backup| copy_directory(backup, &data_dir));
        devnet.restart_nodes(&[index]);
        assert_mended(&devnet, &files, fault, true);
    }
}

fn is_reported_faulty(devnet: &Devnet, index: usize, cause: &str) -> bool {
    let status = devnet.get_node_json(index, "/v1/status").unwrap();
    let metrics = devnet.http.get(format!("{}/metrics", devnet.cluster.nodes[index].process.url)).send().unwrap();
    let (metrics, log) = (metrics.text().unwrap(), fs::read_to_string(&devnet.cluster.nodes[index].process.log));
    status["synced"] == false
        && status["unsynced_reason"].as_str().is_some_and(|reason| reason.contains(cause))
        && ["zinvault_disk_fault 1", "zinvault_synced 0"].iter().all(|line| metrics.contains(line))
        && log.unwrap().contains(cause)
}

/// File modes do not restrain root, so a file of the wrong type makes reads and writes fail.
#[test]
fn unwritable_pack_and_failed_replica_disk_are_replaced() {
    let devnet = Devnet::start("--operators 7");
    let files = save_files(&devnet, 8, 100_000);
    let [first_index, second_index, ..] = files[0].holders[..] else { unreachable!() };
    let failure_time = std::time::Instant::now();
    for path in list_files(&devnet.cluster.nodes[first_index].replica_dir) {
        fs::remove_file(&path).and_then(|()| fs::create_dir(&path)).unwrap();
    }
    let replica_dir = &devnet.cluster.nodes[second_index].replica_dir;
    fs::rename(replica_dir, devnet.get_path("detached")).unwrap();
    // The node creates a missing directory again.
    while fs::write(replica_dir, "").is_err() {
        fs::remove_dir_all(replica_dir).unwrap();
    }
    // The first node's disk works, so it may replace the second in a volume that it did not hold.
    let (held_files, other_files): (Vec<_>, Vec<_>) =
        files.into_iter().partition(|file| file.holders.contains(&first_index));
    assert_repaired(&devnet, &held_files, &[first_index, second_index], failure_time);
    assert_repaired(&devnet, &other_files, &[second_index], failure_time);
    assert!(is_reported_faulty(&devnet, second_index, "the replica directory cannot be written"));
    assert_eq!(devnet.get_node_json(first_index, "/v1/status").unwrap()["synced"], true);
    assert!(save_files(&devnet, 8, 1_000).iter().all(|file| !file.holders.contains(&second_index)));

    fs::remove_file(replica_dir).and_then(|()| fs::rename(devnet.get_path("detached"), replica_dir)).unwrap();
    let is_synced = || devnet.get_node_json(second_index, "/v1/status").unwrap()["synced"] == true;
    wait_until("the node notices the recovery", devnet.get_intervals(30), is_synced);
}

#[test]
fn node_with_hung_syncs_says_so_and_takes_no_uploads() {
    let devnet = Devnet::start("--operators 7");
    let (index, directory) = (save_files(&devnet, 1, 1_000)[0].holders[0], devnet.get_path(""));
    run_command(&[&"devnet", &"slow", &"--data-dir", &directory, &"--sync-ms", &"1000000", &index.to_string()]);
    let is_reported = || is_reported_faulty(&devnet, index, "has not completed a sync");
    wait_until("the node reports its disk", devnet.get_intervals(60), is_reported);
    assert_eq!(devnet.get_node_json(index, "/v1/blocks/1"), None);
    assert!(save_files(&devnet, 8, 2_000).iter().all(|file| !file.holders.contains(&index)));

    run_command(&[&"devnet", &"resume", &"--data-dir", &directory, &index.to_string()]);
    let height = devnet.get_tip_height((index + 1) % 7);
    wait_until("the node follows the chain again", devnet.get_intervals(60), || {
        devnet.get_node_json(index, "/v1/status").unwrap()["synced"] == true && devnet.get_tip_height(index) >= height
    });
}
