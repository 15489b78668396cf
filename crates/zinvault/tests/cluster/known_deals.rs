//! A gateway that knows all deals of an account looks up no new file, and still pays for no file twice.

use std::time::Duration;

use reqwest::StatusCode;
use serde_json::Value;

use crate::harness::{Devnet, compute_file_id, generate_content, run_command, wait_until};

const OPERATOR_COUNT: usize = 4;

fn count_lookups(devnet: &Devnet) -> u64 {
    (0..OPERATOR_COUNT).map(|index| devnet.get_counter(index, "lookup_requests").unwrap()).sum()
}

/// Returns the receipt in the response, since a later request for it looks up the deals of other accounts.
fn post_file(devnet: &Devnet, content: &[u8]) -> Value {
    let url = format!("{}/v1/files?wait_ms=60000", devnet.cluster.gateways[0].url);
    let request = devnet.http.post(url).bearer_auth(&devnet.cluster.clients[0].token).body(content.to_vec());
    let response = request.timeout(Duration::from_secs(90)).send().unwrap();
    assert_eq!(response.status(), StatusCode::CREATED);
    response.json().unwrap()
}

/// Uploads new files until one of them causes no look-up.
fn wait_for_upload_without_lookup(devnet: &Devnet, seeds: &mut impl Iterator<Item = u64>) {
    wait_until("an upload needs no look-up", Duration::from_secs(180), || {
        let first_count = count_lookups(devnet);
        post_file(devnet, &generate_content(seeds.next().unwrap(), 1_000));
        count_lookups(devnet) == first_count
    });
}

fn put_file(devnet: &Devnet, content: &[u8]) -> Value {
    let path = devnet.get_path(&compute_file_id(content));
    std::fs::write(&path, content).unwrap();
    let lines = run_command(&[&"put", &path, &"--config", &devnet.cluster.clients[0].config]);
    serde_json::from_slice(&std::fs::read(lines[0]["receipt_path"].as_str().unwrap()).unwrap()).unwrap()
}

#[test]
fn gateway_skips_lookups_of_new_files_and_finds_the_deals_of_other_processes() {
    let (mut devnet, mut seeds) = (Devnet::start(&format!("--operators {OPERATOR_COUNT}")), 10..);
    let contents = [0, 1, 2].map(|seed| generate_content(seed, 1_000));
    let own_receipt = post_file(&devnet, &contents[0]);
    wait_for_upload_without_lookup(&devnet, &mut seeds);

    // The gateway's last matched state is older than the second of these deals, and still recent.
    let receipts = [own_receipt, put_file(&devnet, &contents[1]), put_file(&devnet, &contents[2])];
    let repeat_upload = |devnet: &Devnet, index: usize| {
        assert_eq!(post_file(devnet, &contents[index])["block_hash"], receipts[index]["block_hash"], "file {index}");
    };
    repeat_upload(&devnet, 2);
    wait_for_upload_without_lookup(&devnet, &mut seeds);

    devnet.crash_and_restart_gateway();
    wait_for_upload_without_lookup(&devnet, &mut seeds);
    (0..contents.len()).for_each(|index| repeat_upload(&devnet, index));
    for file_id in contents.map(|content| compute_file_id(&content)) {
        assert_eq!(devnet.count_paid_deals(&file_id), 1);
    }
}
