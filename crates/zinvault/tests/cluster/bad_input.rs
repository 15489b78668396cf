//! Bad input gets a clear error, and nothing is charged or lost.

use std::net::TcpListener;

use serde_json::Value;

use crate::harness::{Devnet, generate_content, run_command, run_failing_command};

#[test]
fn refused_requests_name_their_cause_and_cost_nothing() {
    let mut devnet = Devnet::start("--operators 4 --set max_file_bytes=100000");
    let content = generate_content(1, 100_000);
    let balance = devnet.get_balance();
    let first_price = devnet.save_file(&content)["price"].as_u64().unwrap();

    // The second client's key is replaced by one that has no deposit.
    let unfunded_key = devnet.cluster.clients[1].config.with_extension("key");
    std::fs::remove_file(&unfunded_key).unwrap();
    zinvault_client::key_file::generate_key_file(&unfunded_key).unwrap();
    devnet.crash_and_restart_gateway();

    let [funded, unfunded, ..] = &devnet.cluster.clients[..] else { panic!("the network has four clients") };
    for (token, size, expected_status) in
        [("wrong", 10, 401), (&unfunded.token, 10, 402), (&funded.token, 100_001, 413)]
    {
        let response = devnet.build_upload(token, &generate_content(2, size)).send().unwrap();
        assert_eq!(response.status(), expected_status);
        let body: Value = response.json().unwrap();
        assert!(body["error"]["code"].is_string() && body["error"]["message"].is_string(), "{body}");
    }
    let (path, receipt_directory) = (devnet.get_path("input"), devnet.get_path("receipts"));
    for (client, size, expected_text) in [(unfunded, 10, "balance"), (funded, 100_001, "100000")] {
        std::fs::write(&path, generate_content(3, size)).unwrap();
        let message =
            run_failing_command(&[&"put", &path, &"--config", &client.config, &"--receipt-dir", &receipt_directory]);
        assert!(message.contains(expected_text), "{message}");
    }

    let node = &devnet.cluster.nodes[0];
    let message = run_failing_command(&[&"node", &"--config", &node.config]);
    assert!(message.contains(node.data_dir.to_str().unwrap()), "{message}");
    let message = run_failing_command(&[&"devnet", &"--data-dir", &devnet.get_path("")]);
    assert!(message.contains("another process"), "{message}");

    let _listener = TcpListener::bind(("127.0.0.1", devnet.unused_port)).unwrap();
    let (directory, base_port) = (devnet.get_path("second"), format!("--base-port={}", devnet.unused_port));
    let message =
        run_failing_command(&[&"devnet", &"--data-dir", &directory, &base_port, &"--operators=3", &"--gateways=0"]);
    assert!(message.contains("in use") && message.contains(&devnet.unused_port.to_string()), "{message}");

    // The same bytes again are free, and a later receipt shows that every earlier charge is final.
    std::fs::write(&path, &content).unwrap();
    run_command(&[&"put", &path, &"--config", &funded.config, &"--receipt-dir", &receipt_directory]);
    let price = devnet.save_file(&generate_content(4, 10))["price"].as_u64().unwrap();
    devnet.assert_charged(balance, first_price + price);
    devnet.assert_readable(&content);
}
