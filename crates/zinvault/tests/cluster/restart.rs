//! SIGKILL and a restart lose no saved file and no accepted upload.

use crate::harness::{Devnet, compute_file_id, generate_content, wait_until};

#[test]
fn killing_one_node_or_all_processes_loses_nothing() {
    let mut devnet = Devnet::start("--operators 7");
    let contents: Vec<_> = (0..60).map(|seed| generate_content(seed, 20_000)).collect();
    let initial_balance = devnet.get_balance();
    let start_uploads = |devnet: &Devnet, contents: &[Vec<u8>]| -> Vec<String> {
        contents.iter().map(|content| devnet.start_upload(content)).collect()
    };

    let file_ids = start_uploads(&devnet, &contents[..30]);
    std::thread::sleep(devnet.get_intervals(2));
    devnet.kill_nodes(&[0]);
    devnet.restart_nodes(&[0]);
    let receipts: Vec<_> = file_ids.iter().map(|file_id| devnet.wait_for_receipt(file_id)).collect();

    start_uploads(&devnet, &contents[30..45]);
    std::thread::sleep(devnet.get_intervals(3));
    start_uploads(&devnet, &contents[45..]);
    let all_nodes: Vec<_> = (0..7).collect();
    devnet.kill_nodes(&all_nodes);
    devnet.crash_and_restart_gateway();
    devnet.restart_nodes(&all_nodes);

    let mut total_price = 0;
    for content in &contents {
        total_price += devnet.wait_for_receipt(&compute_file_id(content))["price"].as_u64().unwrap();
        devnet.assert_readable(content);
    }
    for (file_id, receipt) in file_ids.iter().zip(receipts) {
        assert_eq!(devnet.wait_for_receipt(file_id)["block_hash"], receipt["block_hash"]);
        assert_eq!(devnet.get_holders(file_id).len(), 3);
    }
    devnet.assert_charged(initial_balance, total_price);
}

#[test]
fn resumed_network_keeps_its_files_and_a_lone_restarted_holder_serves_them() {
    let mut devnet = Devnet::start("--operators 4");
    let content = generate_content(1, 100_000);
    let holder = devnet.list_holders(&devnet.save_file(&content))[0];
    devnet.resume_network();
    devnet.assert_readable(&content);
    devnet.save_file(&generate_content(2, 100));

    devnet.kill_nodes(&[0, 1, 2, 3]);
    devnet.restart_nodes(&[holder]);
    wait_until("the holder answers", devnet.get_intervals(30), || devnet.get_node_json(holder, "/v1/status").is_some());
    devnet.crash_and_restart_gateway();
    devnet.assert_readable(&content);
}
