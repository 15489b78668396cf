//! Only a side with two thirds of the weight issues receipts.

use std::time::Duration;

use crate::harness::{Devnet, generate_content};

fn start_uploads(devnet: &Devnet, first_seed: u64) -> Vec<(Vec<u8>, String)> {
    let contents = (first_seed..first_seed + 20).map(|seed| generate_content(seed, 5_000));
    contents.map(|content| (content.clone(), devnet.start_upload(&content))).collect()
}

#[test]
fn even_partition_issues_no_receipt_until_it_heals() {
    // The gateway's routine survey comes after two idle intervals, which is too late here.
    let devnet = Devnet::start("--operators 10 --set idle_delay_ms=15000");
    let earlier_content = generate_content(0, 5_000);
    devnet.save_file(&earlier_content);
    devnet.partition_nodes(&[0, 1, 2, 3, 4], &[5, 6, 7, 8, 9]);
    let uploads = start_uploads(&devnet, 1);
    std::thread::sleep(devnet.get_intervals(25));
    let fetch_gateway_status = || devnet.build_get("/v1/status").send().unwrap().json::<serde_json::Value>().unwrap();
    assert!(fetch_gateway_status()["pause_reason"].is_string());
    for (_, file_id) in &uploads {
        assert_eq!(devnet.poll_receipt(file_id, Duration::ZERO), None);
    }
    devnet.assert_readable(&earlier_content);

    devnet.heal_partition();
    for (content, file_id) in &uploads {
        devnet.wait_for_receipt(file_id);
        devnet.assert_readable(content);
    }
    let is_resumed = || fetch_gateway_status()["pause_reason"].is_null();
    crate::harness::wait_until("the gateway reports no pause", devnet.get_intervals(30), is_resumed);
}

#[test]
fn only_the_larger_side_of_a_seven_to_three_partition_issues_receipts() {
    let devnet = Devnet::start("--operators 10");
    devnet.save_file(&generate_content(0, 5_000));
    devnet.partition_nodes(&[0, 1, 2, 3, 4, 5, 6], &[7, 8, 9]);
    let partition_height = devnet.get_tip_height(0);
    let mut last_receipt = None;
    for (_, file_id) in start_uploads(&devnet, 1) {
        let receipt = last_receipt.insert(devnet.wait_for_receipt(&file_id));
        assert!(devnet.list_holders(receipt).iter().all(|&index| index < 7));
    }
    for index in 7..10 {
        let status = devnet.get_node_json(index, "/v1/status").unwrap();
        assert!(status["finalized_height"].as_u64().unwrap() <= partition_height, "{status}");
        assert!(status["tip_height"].as_u64().unwrap() <= partition_height + 6, "{status}");
    }

    let pending_uploads = start_uploads(&devnet, 100);
    devnet.heal_partition();
    pending_uploads.iter().for_each(|(_, file_id)| drop(devnet.wait_for_receipt(file_id)));
    let receipt = last_receipt.unwrap();
    let has_block = |index| {
        let block = devnet.get_node_json(index, &format!("/v1/blocks/{}", receipt["block_height"]));
        block.is_some_and(|block| block["hash"] == receipt["block_hash"])
    };
    crate::harness::wait_until("the smaller side adopts the chain", devnet.get_intervals(30), || {
        (7..10).all(has_block)
    });
}
