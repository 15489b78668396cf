//! A full archive refuses new files by every route, and goes on with renewals and catalog writes.

use std::time::Instant;

use reqwest::Method;
use serde_json::Value;

use crate::harness::{
    Devnet, build_command, compute_file_id, generate_content, parse_success, run_command, wait_until,
};
use crate::names::s3_client::build_s3_request;

pub fn declare_rate(devnet: &Devnet, index: usize, sealing_rate: &str) {
    let node = &devnet.cluster.nodes[index];
    let (operator_id, config) = (node.operator_id.unwrap().to_string(), node.config.with_file_name("owner.toml"));
    run_command(&[&"operator", &"update", &operator_id, &"--sealing-rate", &sealing_rate, &"--config", &config]);
}

pub fn wait_for_limit(devnet: &Devnet, is_full: bool) {
    wait_until("the limit follows the rates", devnet.get_intervals(60), || {
        (0..4).all(|index| devnet.get_metric(index, "archive_full") == Some(is_full.into()))
    });
    let height = devnet.get_tip_height(0);
    // The ledger updates the limit in each tick, and the gateway its survey in each time unit.
    std::thread::sleep(devnet.get_intervals(2));
    wait_until("a further block", devnet.get_intervals(60), || devnet.get_tip_height(0) > height);
}

#[test]
fn full_archive_refuses_new_files_at_once_and_takes_renewals_and_catalog_writes() {
    let devnet = Devnet::start("--operators 4 --set min_sealing_rate=1000");
    let run_client = |line: &str| {
        let mut command = build_command(&[]);
        command.args(line.split(' ')).arg("--config").arg(&devnet.cluster.clients[0].config);
        command.current_dir(devnet.get_path("")).output().unwrap()
    };
    let (stored_content, new_content) = (generate_content(1, 1_000), generate_content(2, 1_000));
    std::fs::write(devnet.get_path("stored"), &stored_content).unwrap();
    std::fs::write(devnet.get_path("new"), &new_content).unwrap();
    parse_success(run_client("put stored"));
    devnet.save_file(&generate_content(4, 14_000_000));

    declare_rate(&devnet, 0, "4000B");
    devnet.save_file(&generate_content(3, 1_000));
    (1..3).for_each(|index| declare_rate(&devnet, index, "4000B"));
    wait_for_limit(&devnet, true);

    let start = Instant::now();
    let response = devnet.build_upload(&devnet.cluster.clients[0].token, &new_content).send().unwrap();
    let (status, error) = (response.status().as_u16(), response.json::<Value>().unwrap()["error"].take());
    assert!(status == 507 && error["code"] == "archive_full", "{status} {error}");
    assert!(error["message"].as_str().unwrap().contains("can repair 13280000 within 15 minutes"), "{error}");
    assert!(build_s3_request(&devnet, 0, Method::PUT, "bucket", b"", None).send().unwrap().status().is_success());
    let response = build_s3_request(&devnet, 0, Method::PUT, "bucket/new", &new_content, None).send().unwrap();
    let (status, body) = (response.status().as_u16(), response.text().unwrap());
    assert!(status == 507 && body.contains("<Code>ArchiveFull</Code>"), "{status} {body}");
    let output = run_client("put new");
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(!output.status.success() && text.contains("the archive is full"), "{text}");
    // A signed deal would fail only at its expiry.
    assert!(start.elapsed() < devnet.get_intervals(40));
    assert_eq!(parse_success(run_client("status"))[0]["repair_capacity"]["is_enforced"], true);

    parse_success(run_client("put stored --as second-name"));
    parse_success(run_client(&format!("renew {}", compute_file_id(&stored_content))));
    assert_eq!(devnet.count_paid_deals(&compute_file_id(&stored_content)), 2);
    assert!(devnet.list_deals().iter().all(|(file_id, _)| *file_id != compute_file_id(&new_content)));
    assert!(String::from_utf8(run_client("ls").stdout).unwrap().contains("second-name"));
    devnet.assert_readable(&stored_content);

    (0..2).for_each(|index| declare_rate(&devnet, index, "50MB"));
    wait_for_limit(&devnet, false);
    devnet.save_file(&new_content);
}
