//! Files go in, receipts come out, and the same bytes are read back.

use std::collections::HashSet;

use reqwest::StatusCode;
use serde_json::Value;

use crate::harness::{
    Devnet, compute_file_id, generate_content, list_files, run_command, run_failing_command, wait_until,
};

fn assert_ranges_readable(devnet: &Devnet, content: &[u8]) {
    devnet.assert_readable(content);
    let Some(last) = content.len().checked_sub(1) else { return };
    for (start, end) in [(0, 0), (last, last), (last / 3, last / 2), (1023.min(last), 1024.min(last))] {
        let file_id = compute_file_id(content);
        for request in [devnet.build_uncached_read(&file_id), devnet.build_get(&format!("/v1/files/{file_id}"))] {
            let response = request.header("range", format!("bytes={start}-{end}")).send().unwrap();
            assert_eq!(response.status(), StatusCode::PARTIAL_CONTENT);
            assert!(response.bytes().unwrap() == content[start..=end], "bytes {start}-{end} of {}", content.len());
        }
    }
}

/// Each holder stores at least the file's length in 32-byte strings that occur nowhere else.
fn assert_copies_differ(devnet: &Devnet, holders: &[usize], content: &[u8]) {
    let read_replicas = |&index: &usize| -> Vec<u8> {
        let paths = list_files(&devnet.cluster.nodes[index].replica_dir);
        paths.iter().flat_map(|path| std::fs::read(path).unwrap_or_default()).collect()
    };
    let copies: Vec<_> = holders.iter().map(read_replicas).collect();
    for (index, copy) in copies.iter().enumerate() {
        let strings: HashSet<_> = copy.windows(32).collect();
        assert!(!content.chunks_exact(32).any(|string| strings.contains(string)), "a replica holds plaintext");
        let other_copy = &copies[(index + 1) % copies.len()];
        assert!(other_copy.chunks_exact(32).filter(|string| !strings.contains(string)).count() >= content.len() / 32);
    }
}

fn check_sizes(devnet: &mut Devnet, sizes: &[usize]) -> Vec<(Vec<u8>, Vec<usize>)> {
    let contents: Vec<_> = sizes.iter().map(|&size| generate_content(size as u64, size)).collect();
    let file_ids: Vec<_> = contents.iter().map(|content| devnet.start_upload(content)).collect();
    let get_holders =
        |file_id: &String| devnet.list_holders(&devnet.poll_receipt(file_id, devnet.get_intervals(600)).unwrap());
    let files: Vec<_> = contents.into_iter().zip(file_ids.iter().map(get_holders)).collect();
    for (content, holders) in &files {
        assert_ranges_readable(devnet, content);
        devnet.kill_nodes(&holders[..2]);
        assert_ranges_readable(devnet, content);
        devnet.restart_nodes(&holders[..2]);
        let is_running = |&index: &usize| devnet.get_node_json(index, "/v1/status").is_some();
        wait_until("the holders restart", devnet.get_intervals(30), || holders.iter().all(is_running));
    }
    files
}

#[test]
fn boundary_sizes_are_read_back_with_two_holders_killed() {
    let mut devnet = Devnet::start("--operators 10");
    let files = check_sizes(&mut devnet, &[0, 1, 1023, 1024, 1025, (2 << 20) + 1, 280_000]);
    let (content, holders) = files.last().unwrap();
    assert_copies_differ(&devnet, holders, content);
}

#[test]
#[ignore = "long run"]
fn large_files_are_read_back_with_two_holders_killed() {
    check_sizes(&mut Devnet::start("--operators 10"), &[72_000_000, 1 << 30]);
}

#[test]
fn lone_upload_on_an_idle_network_gets_a_receipt_and_blocks_slow_again() {
    let devnet = Devnet::start("--operators 10");
    let get_block = |height: u64| {
        wait_until("the chain grows", devnet.get_intervals(60), || devnet.get_tip_height(0) >= height);
        devnet.get_node_json(0, &format!("/v1/blocks/{height}")).unwrap()
    };
    let get_time_ms = |height| get_block(height)["timestamp_ms"].as_u64().unwrap();
    let idle_interval_ms = 3 * devnet.cluster.block_interval_ms;
    // A new network first confirms its founders' seal records, which takes more blocks the faster they come.
    let is_idle_after = |height| get_time_ms(height + 1) - get_time_ms(height) >= idle_interval_ms;
    let mut first_heights =
        (2..).take_while(|&height| get_time_ms(height) < get_time_ms(1) + 16 * devnet.cluster.block_interval_ms);
    assert!(first_heights.any(|height| is_idle_after(height) && is_idle_after(height + 1)));

    let (input, output, config) =
        (devnet.get_path("in.pdf"), devnet.get_path("out.pdf"), &devnet.cluster.clients[0].config);
    let content = generate_content(1, 280_000);
    std::fs::write(&input, &content).unwrap();
    let saved =
        run_command(&[&"put", &input, &"--config", config, &"--receipt-dir", &devnet.get_path("receipts")]).remove(0);
    let (file_id, receipt_path) = (compute_file_id(&content), saved["receipt_path"].as_str().unwrap());
    assert_eq!(saved["file_id"], file_id);
    run_command(&[&"verify", &receipt_path, &"--genesis", &devnet.cluster.genesis, &"--file", &input]);
    run_failing_command(&[&"verify", &receipt_path, &"--genesis", &devnet.cluster.genesis, &"--file", config]);
    let (refreshed, checkpoint) = (devnet.get_path("refreshed.json"), devnet.get_path("checkpoint.json"));
    run_command(&[&"verify", &receipt_path, &"--config", config, &"--output", &refreshed]);
    run_command(&[&"checkpoint", &"--config", config, &"--output", &checkpoint]);
    run_command(&[&"verify", &refreshed, &"--genesis", &devnet.cluster.genesis, &"--checkpoint", &checkpoint]);
    run_command(&[&"get", &file_id, &"--config", config, &"--output", &output]);
    assert!(std::fs::read(output).unwrap() == content);

    let receipt: Value = serde_json::from_slice(&std::fs::read(receipt_path).unwrap()).unwrap();
    let height = receipt["block_height"].as_u64().unwrap();
    let block = get_block(height);
    assert_eq!(block["hash"], receipt["block_hash"]);
    assert!(block["depth"].as_u64().unwrap() >= 6);
    assert!(get_time_ms(height + 6) - get_time_ms(height) < 4 * idle_interval_ms);
    let saves_file =
        |&height: &u64| get_block(height)["records"].as_array().unwrap().iter().any(|it| it["type"] == "saved");
    let saved_height = (height..=devnet.get_tip_height(0)).find(saves_file).unwrap();
    // A busy machine makes holders suspect each other, and the records of that must be confirmed too.
    let (mut last_record_height, mut height) = (saved_height, saved_height);
    while height < last_record_height + 8 {
        height += 1;
        if get_block(height)["records"] != serde_json::json!([]) {
            last_record_height = height;
        }
        assert!(last_record_height < saved_height + 100, "the chain has new records without any upload");
    }
    let records = devnet.list_records();
    let has_suspected_operator = records.iter().any(|record| record["type"] == "heartbeat_requested");
    assert!(is_idle_after(if has_suspected_operator { last_record_height } else { saved_height } + 7), "{records:?}");
}
