//! The owner of a lost file stores it again.

use std::collections::HashMap;
use std::ops::Range;
use std::path::PathBuf;

use zinvault_seal::CHUNK_LENGTH;
use zinvault_store::replica::{DEFAULT_CACHE_BYTES, ReplicaStore, ReplicaStoreConfig};

use crate::harness::{Devnet, compute_file_id, generate_content, list_files, parse_success, wait_until};
use crate::records_office::{build_client_command, run_as_first_client, write_file};

fn list_packs(devnet: &Devnet, index: usize, volume_id: u64) -> Vec<PathBuf> {
    let is_pack = |path: &PathBuf| {
        let name = path.file_name().unwrap().to_str().unwrap();
        name.starts_with(&format!("{volume_id}.")) && name.ends_with(".pack")
    };
    list_files(&devnet.cluster.nodes[index].replica_dir).into_iter().filter(is_pack).collect()
}

/// Maps each sealed chunk that a version of a stopped node's copy has at `offsets` to its offset in the volume.
fn find_sealed_chunks(
    devnet: &Devnet,
    index: usize,
    volume_id: u64,
    offsets: &Range<usize>,
) -> HashMap<Vec<u8>, usize> {
    let node = &devnet.cluster.nodes[index];
    let config = ReplicaStoreConfig {
        replica_directory: node.replica_dir.clone(),
        disks: Vec::new(),
        metadata_directory: node.data_dir.join("volumes"),
        network_id: Default::default(),
        operator_id: node.operator_id.unwrap(),
        seal_rounds: 1,
        cache_bytes: DEFAULT_CACHE_BYTES,
    };
    let (volume, mut chunks) =
        (ReplicaStore::open(config).unwrap().get_volume(volume_id as u32).unwrap(), HashMap::new());
    for version in volume.iter().flat_map(|volume| volume.versions()) {
        for position in
            offsets.start / CHUNK_LENGTH..offsets.end.div_ceil(CHUNK_LENGTH).min(version.chunk_count() as usize)
        {
            let sealed = version.read_sealed(position as u64..position as u64 + 1).unwrap();
            chunks.insert(sealed.chunks[0].to_vec(), position * CHUNK_LENGTH);
        }
    }
    chunks
}

/// Writes zeros to `offsets` in every copy of the volumes `volume_ids`. After a reorg, those lie elsewhere in a pack.
fn damage_copies(devnet: &mut Devnet, volume_ids: &[u64], offsets: Range<usize>) {
    let indices = Vec::from_iter(0..devnet.cluster.nodes.len());
    devnet.kill_nodes(&indices);
    for &index in &indices {
        std::fs::remove_dir_all(devnet.cluster.nodes[index].data_dir.join("staging")).unwrap();
        for &volume_id in volume_ids {
            let chunk_offsets = find_sealed_chunks(devnet, index, volume_id, &offsets);
            for path in list_packs(devnet, index, volume_id) {
                let mut content = std::fs::read(&path).unwrap();
                for (pack_offset, chunk) in (0..).step_by(CHUNK_LENGTH).zip(content.chunks_mut(CHUNK_LENGTH)) {
                    // An unfinished refresh copy has no version, and each of its chunks lies at its position.
                    let bytes = (chunk_offsets.get(&*chunk).copied().unwrap_or(pack_offset)..).zip(chunk);
                    bytes.filter(|(offset, _)| offsets.contains(offset)).for_each(|(_, byte)| *byte = 0);
                }
                std::fs::write(path, content).unwrap();
            }
        }
    }
    devnet.restart_nodes(&indices);
    wait_until("the nodes are synced", devnet.get_intervals(60), || {
        indices.iter().all(|&index| devnet.get_node_json(index, "/v1/status").is_some_and(|it| it["synced"] == true))
    });
}

/// A file gets a new deal once it has been unreadable for 90 time units.
#[track_caller]
fn assert_put_waits(devnet: &Devnet, arguments: &str) {
    let arguments = format!("put {arguments} --timeout 3s");
    let output = build_client_command(devnet, &devnet.cluster.clients[0].config, &arguments).output().unwrap();
    let is_reported_as_saved = String::from_utf8_lossy(&output.stdout).contains("receipt_path");
    assert!(!output.status.success() && !is_reported_as_saved, "`{arguments}`: {output:?}");
}

#[test]
fn file_of_a_directory_with_a_damaged_first_segment_does_not_count_as_stored() {
    let mut devnet = Devnet::start("--operators 4");
    let content = generate_content(1, 2_500_000);
    write_file(&devnet.get_path("scans/page"), &content);
    run_as_first_client(&devnet, "put scans");
    let file_id = compute_file_id(&content);
    let volume_id = devnet.get_file_status(&file_id)["volume_id"].as_u64().unwrap();
    damage_copies(&mut devnet, &[volume_id], 500_000..500_016);
    assert_put_waits(&devnet, "scans");
    assert_eq!(devnet.get_file_status(&file_id)["availability"], "unreachable");
}

#[test]
fn copy_of_another_account_does_not_count_for_a_lost_deal() {
    // Each deal fills a volume.
    check_lost_deal_beside_other_account("--set volume_bytes=200000", 250_000);
}

#[test]
fn copy_of_another_account_does_not_count_for_a_lost_deal_in_an_open_volume() {
    check_lost_deal_beside_other_account("", 5_000);
}

fn check_lost_deal_beside_other_account(options: &str, file_size: usize) {
    let devnet = Devnet::start(
        format!("--operators 10 --clients 16 --set standby_count=0 --set parity_group_size=0 {options}").trim(),
    );
    let store_file = |client_index: usize| {
        let arguments = format!("put deed --no-manifest --receipt-dir receipts-{client_index}");
        let mut command = build_client_command(&devnet, &devnet.cluster.clients[client_index].config, &arguments);
        let line = parse_success(command.output().unwrap()).remove(0);
        let receipt = std::fs::read(devnet.get_path(line["receipt_path"].as_str().unwrap())).unwrap();
        devnet.list_holders(&serde_json::from_slice(&receipt).unwrap())
    };
    // An account keeps to one open volume, so each attempt needs another account.
    let store_twice = |other_index: usize| {
        let content = generate_content(other_index as u64, file_size);
        write_file(&devnet.get_path("deed"), &content);
        let [own_holders, other_holders] = [0, other_index].map(store_file);
        other_holders.iter().any(|index| !own_holders.contains(index)).then_some((content, own_holders))
    };
    let (content, own_holders) = (1..16).find_map(store_twice).expect("two deals have different holders");
    devnet.kill_nodes(&own_holders);
    devnet.assert_readable(&content);
    for receipt_directory in ["receipts-0", "no-receipts"] {
        assert_put_waits(&devnet, &format!("deed --no-manifest --receipt-dir {receipt_directory}"));
    }
}

#[test]
fn copy_in_another_volume_of_the_same_operators_does_not_count_for_a_lost_deal() {
    let mut devnet = Devnet::start("--operators 4 --set volume_bytes=200000");
    let content = generate_content(1, 250_000);
    write_file(&devnet.get_path("deed"), &content);
    run_as_first_client(&devnet, "put deed");
    let volume_id = devnet.get_file_status(&compute_file_id(&content))["volume_id"].as_u64().unwrap();
    parse_success(build_client_command(&devnet, &devnet.cluster.clients[1].config, "put deed").output().unwrap());
    damage_copies(&mut devnet, &[volume_id], 0..240_000);
    devnet.assert_readable(&content);
    assert_put_waits(&devnet, "deed");
}

#[test]
fn copy_of_another_account_does_not_hide_a_damaged_segment() {
    let mut devnet = Devnet::start("--operators 4 --set volume_bytes=1048576");
    let content = generate_content(1, 2_500_000);
    write_file(&devnet.get_path("deed"), &content);
    run_as_first_client(&devnet, "put deed");
    let volume_id = devnet.get_file_status(&compute_file_id(&content))["volume_id"].as_u64().unwrap();
    parse_success(build_client_command(&devnet, &devnet.cluster.clients[1].config, "put deed").output().unwrap());
    damage_copies(&mut devnet, &[volume_id], 500_000..500_016);
    devnet.assert_readable(&content);
    assert_put_waits(&devnet, "deed");
}

#[test]
fn put_reports_the_renewal_of_a_file_whose_first_deal_is_lost() {
    // Each deal fills a volume.
    let mut devnet = Devnet::start("--operators 4 --set volume_bytes=200000 --set parity_group_size=0");
    let content = generate_content(1, 250_000);
    write_file(&devnet.get_path("deed"), &content);
    let stored = run_as_first_client(&devnet, "put deed").remove(0);
    let volume_id = devnet.get_file_status(&compute_file_id(&content))["volume_id"].as_u64().unwrap();
    let renewed = run_as_first_client(&devnet, "renew --within 20years").remove(0);
    assert_ne!(renewed["expires_at"], stored["expires_at"]);
    damage_copies(&mut devnet, &[volume_id], 0..240_000);
    let repeated = run_as_first_client(&devnet, "put deed --receipt-dir new-receipts").remove(0);
    assert_eq!(repeated["expires_at"], renewed["expires_at"]);
    assert_ne!(
        PathBuf::from(repeated["receipt_path"].as_str().unwrap()).file_name(),
        PathBuf::from(stored["receipt_path"].as_str().unwrap()).file_name()
    );
}

/// Returns the status of a file of `size` bytes, after damage at one offset of its volume and of both parity shards.
fn get_status_of_undecodable_file(size: usize) -> serde_json::Value {
    let mut devnet =
        Devnet::start("--operators 7 --set volume_bytes=200000 --set parity_group_size=1 --set standby_count=0");
    let receipt = devnet.save_file(&generate_content(1, size));
    let file_id = receipt["file_id"].as_str().unwrap();
    wait_until("the parity is final", devnet.get_intervals(120), || {
        devnet.get_file_status(file_id)["protection"] == "parity"
    });
    let has_large_pack = |volume_id: &u64| {
        let mut packs = (0..7).flat_map(|index| list_packs(&devnet, index, *volume_id));
        packs.any(|path| path.metadata().is_ok_and(|metadata| metadata.len() >= size as u64))
    };
    let first_id = devnet.get_file_status(file_id)["volume_id"].as_u64().unwrap();
    let volume_ids = Vec::from_iter((first_id..first_id + 200).filter(has_large_pack));
    assert_eq!(volume_ids.len(), 3);
    damage_copies(&mut devnet, &volume_ids, 100_000..600_000);
    devnet.get_file_status(file_id)
}

#[test]
fn status_reports_no_parity_for_a_file_that_it_cannot_decode() {
    let status = get_status_of_undecodable_file(900_000);
    assert_eq!([&status["availability"], &status["protection"]], ["unreachable", "none"]);
}

#[test]
#[should_panic(expected = "known issue: the status reports parity despite damage that nobody has read")]
fn status_reports_no_parity_for_undecodable_bytes_outside_its_probe() {
    let status = get_status_of_undecodable_file(6 << 20);
    assert_ne!(
        status["protection"], "parity",
        "known issue: the status reports parity despite damage that nobody has read"
    );
}
