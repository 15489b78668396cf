//! Files that parity protects survive the destruction of all their holders.

use std::collections::BTreeSet;
use std::time::Instant;

use serde_json::Value;
use zinvault_client::wire::{DealQuery, RecoverDealsRequest};

use crate::chain::call_node;
use crate::harness::{Devnet, build_command, generate_content, list_files, poll_until, wait_until};
use crate::repair::{REPAIR_DEADLINE_INTERVALS, assert_repaired, save_files};

#[test]
fn three_destroyed_holders_lose_no_file_and_no_receipt() {
    let devnet = Devnet::start("--operators 12 --set volume_bytes=200000 --set parity_wait_ms=3000");
    // Each file fills a volume, and four volumes of a size are worth their shards.
    let save_round = |round| [2_300_000, 250_000].map(|size| save_files(&devnet, 1, size + round).remove(0));
    let mut files = Vec::from_iter((0..4).flat_map(save_round));
    let (dead_nodes, file_id, start_time) = (files[0].holders.clone(), files[0].file_id.clone(), Instant::now());
    let get_status = || devnet.get_file_status(&file_id);
    wait_until("the parity is final", devnet.get_intervals(90), || {
        // A volume that has just closed still takes files, and a group excludes some holders, so four may not suffice.
        if start_time.elapsed() > devnet.get_intervals(20) && files.len() < 24 {
            files.extend(save_round(files.len() / 2));
        }
        get_status()["protection"] == "parity"
    });
    let pack_prefix = format!("{}.", get_status()["volume_id"]);
    wait_until("the standbys have deleted their copies", devnet.get_intervals(90), || {
        let survivors = devnet.cluster.nodes.iter().filter(|node| !dead_nodes.contains(&node.index));
        let mut packs = survivors.flat_map(|node| list_files(&node.replica_dir));
        !packs.any(|path| path.file_name().unwrap().to_string_lossy().starts_with(&pack_prefix))
    });

    let failure_time = Instant::now();
    devnet.kill_nodes(&dead_nodes);
    for &index in &dead_nodes {
        std::fs::remove_dir_all(&devnet.cluster.nodes[index].data_dir).unwrap();
    }

    devnet.assert_readable(&files[0].content);
    println!("the first read ended {:.1} s after the failure", failure_time.elapsed().as_secs_f64());
    // A new client reports `saved` only after it has fetched and verified a receipt.
    let fetch_receipt = || {
        let config = &devnet.cluster.clients[1].config;
        let mut command = build_command(&[&"status", &files[0].file_id, &"--config", config]);
        let output = Some(command.output().unwrap()).filter(|output| output.status.success())?;
        Some(crate::harness::parse_success(output).remove(0)["state"].clone())
    };
    assert_eq!(poll_until(devnet.get_intervals(6), fetch_receipt), Some("saved".into()), "before the repair");
    assert_repaired(&devnet, &files, &dead_nodes, failure_time);
    assert_eq!(poll_until(devnet.get_intervals(6), fetch_receipt), Some("saved".into()), "after the repair");
}

#[test]
#[ignore = "starts fifty nodes"]
fn a_large_network_forms_three_shards_and_decodes_from_them() {
    let devnet =
        Devnet::start("--operators 50 --set volume_bytes=200000 --set parity_group_size=2 --set standby_count=0");
    // Each file fills a volume, and the three form one group.
    let files = Vec::from_iter((0..3).flat_map(|round| save_files(&devnet, 1, 250_000 + round)));
    wait_until("the parity is final", devnet.get_intervals(200), || {
        files.iter().all(|file| devnet.get_file_status(&file.file_id)["protection"] == "parity")
    });
    let dead_nodes = Vec::from_iter(BTreeSet::from_iter(files.iter().flat_map(|file| file.holders.iter().copied())));
    let failure_time = Instant::now();
    devnet.kill_nodes(&dead_nodes);
    dead_nodes.iter().for_each(|&index| std::fs::remove_dir_all(&devnet.cluster.nodes[index].data_dir).unwrap());
    assert_repaired(&devnet, &files, &dead_nodes, failure_time);
}

#[test]
fn shard_holders_decode_stripes_for_a_repair_that_no_holder_serves() {
    let mut devnet =
        Devnet::start("--operators 10 --set volume_bytes=200000 --set parity_group_size=1 --set standby_count=0");
    let file = save_files(&devnet, 1, 17 << 20).remove(0);
    wait_until("the parity is final", devnet.get_intervals(120), || {
        devnet.get_file_status(&file.file_id)["protection"] == "parity"
    });
    devnet.kill_nodes(&file.holders);
    let holder = &devnet.cluster.nodes[file.holders[0]];
    for directory in [&holder.replica_dir, &holder.data_dir.join("volumes")] {
        std::fs::remove_dir_all(directory).unwrap();
    }
    let get_sealed_bytes = |devnet: &Devnet, index| devnet.get_counter(index, "sealed_bytes").unwrap_or(0);
    let earlier_bytes = Vec::from_iter((0..10).map(|index| get_sealed_bytes(&devnet, index)));
    devnet.restart_nodes(&file.holders[..1]);
    let restart_time = Instant::now();
    wait_until("the holder or a replacement has sealed the file again", devnet.get_intervals(90), || {
        (0..10).any(|index| get_sealed_bytes(&devnet, index) >= earlier_bytes[index] + file.content.len() as u64)
    });
    // The repair of a shard of the same size may have ended first.
    wait_until("a shard holder has decoded a stripe", devnet.get_intervals(90), || {
        (0..10).any(|index| devnet.get_counter(index, "decoded_stripes") > Some(0))
    });
    wait_until("the file has three copies on running nodes", devnet.get_intervals(90), || {
        devnet.get_holders(&file.file_id).iter().filter(|index| !file.holders[1..].contains(index)).count() == 3
    });
    assert!(restart_time.elapsed() <= devnet.get_intervals(90));
}

#[test]
fn receipt_names_the_same_block_after_its_holders_are_destroyed() {
    let devnet =
        Devnet::start("--operators 10 --set standby_count=0 --set volume_bytes=100000 --set parity_wait_ms=2000");
    let strip_proofs = |mut receipt: Value| receipt.as_object_mut().unwrap().remove("proofs").map(|_| receipt).unwrap();
    // A second file closes the volume, and replaces the first one's proof on the ledger.
    let mut receipts: Vec<Value> = Vec::new();
    let first_receipt = loop {
        let receipt = strip_proofs(devnet.save_file(&generate_content(receipts.len() as u64, 60_000)));
        match receipts.iter().find(|earlier| earlier["volume_id"] == receipt["volume_id"]) {
            Some(earlier) => break earlier,
            None => receipts.push(receipt),
        }
    };
    let (file_id, holders) = (first_receipt["file_id"].as_str().unwrap(), devnet.list_holders(first_receipt));
    let other_node = (0..).find(|index| !holders.contains(index)).unwrap();
    let query = DealQuery {
        volume_id: first_receipt["volume_id"].as_u64().unwrap() as u32,
        file_id: file_id.parse().unwrap(),
        account_id: None,
    };
    let request = RecoverDealsRequest { queries: vec![query] };
    let proof = poll_until(devnet.get_intervals(30), || call_node(&devnet, other_node, &request).saved_proofs.pop());
    let proof = proof.expect("the node recovers no proof");
    assert_eq!(proof.saved.seal_height(), first_receipt["block_height"]);

    wait_until("the parity is final", devnet.get_intervals(200), || {
        devnet.get_file_status(file_id)["protection"] == "parity"
    });
    devnet.kill_nodes(&holders);
    let (config, output_path) = (&devnet.cluster.clients[1].config, devnet.get_path("exported.json"));
    let check_receipt = || {
        let mut command = build_command(&[&"export-receipt", &file_id, &"--config", config, &"--output", &output_path]);
        let is_exported = command.output().unwrap().status.success();
        if is_exported {
            let receipt = serde_json::from_slice(&std::fs::read(&output_path).unwrap()).unwrap();
            assert_eq!(&strip_proofs(receipt), first_receipt);
            std::fs::remove_file(&output_path).unwrap();
        }
        is_exported
    };
    wait_until("new holders supply the receipt", devnet.get_intervals(REPAIR_DEADLINE_INTERVALS), || {
        let is_repaired = devnet.get_holders(file_id).iter().filter(|index| !holders.contains(index)).count() == 3;
        check_receipt() && is_repaired
    });
}
