//! Files that parity protects survive the destruction of all their holders.

use std::time::Instant;

use crate::harness::{Devnet, list_files, poll_until, wait_until};
use crate::repair::{assert_repaired, save_files, wait_for_record};

#[test]
fn three_destroyed_holders_lose_no_file_and_no_receipt() {
    let devnet =
        Devnet::start("--operators 12 --set volume_bytes=200000 --set standby_count=0 --set parity_wait_ms=3000");
    let files = [save_files(&devnet, 4, 2_300_000), save_files(&devnet, 12, 250_000)].into_iter().flatten();
    let mut files = Vec::from_iter(files);
    let dead_nodes = files[0].holders.clone();
    // Another volume with the same holders may have no parity yet, and this network has no standbys.
    let first_id = files[0].file_id.clone();
    files.retain(|file| file.file_id == first_id || file.holders.iter().any(|index| !dead_nodes.contains(index)));
    let observer = (0..12).find(|index| !dead_nodes.contains(index)).unwrap();
    let status = devnet.build_get(&format!("/v1/files/{}/status", files[0].file_id)).send();
    let volume_id = status.unwrap().json::<serde_json::Value>().unwrap()["volume_id"].clone();
    let (block, _) =
        wait_for_record(&devnet, observer, |it| it["type"] == "parity_started" && it["volume_id"] == volume_id);
    wait_until("the parity is final", devnet.get_intervals(30), || {
        let status = devnet.get_node_json(observer, "/v1/status");
        status.is_some_and(|status| status["finalized_height"].as_u64() >= block["height"].as_u64())
    });

    let failure_time = Instant::now();
    devnet.kill_nodes(&dead_nodes);
    for &index in &dead_nodes {
        std::fs::remove_dir_all(&devnet.cluster.nodes[index].data_dir).unwrap();
    }
    let mut packs = devnet.cluster.nodes.iter().flat_map(|node| list_files(&node.replica_dir));
    let pack_prefix = format!("{volume_id}.");
    assert_eq!(packs.find(|path| path.file_name().unwrap().to_string_lossy().starts_with(&pack_prefix)), None);

    devnet.assert_readable(&files[0].content);
    println!("the first read ended {:.1} s after the failure", failure_time.elapsed().as_secs_f64());
    // A new client reports `saved` only after it has fetched and verified a receipt.
    let fetch_receipt = || {
        let config = &devnet.cluster.clients[1].config;
        let mut command = crate::harness::build_command(&[&"status", &files[0].file_id, &"--config", config]);
        let output = Some(command.output().unwrap()).filter(|output| output.status.success())?;
        Some(crate::harness::parse_success(output).remove(0)["state"].clone())
    };
    assert_eq!(poll_until(devnet.get_intervals(6), fetch_receipt), Some("saved".into()), "before the repair");
    assert_repaired(&devnet, &files, &dead_nodes, failure_time);
    assert_eq!(poll_until(devnet.get_intervals(6), fetch_receipt), Some("saved".into()), "after the repair");
}
