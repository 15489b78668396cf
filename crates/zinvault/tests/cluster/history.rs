//! `zinvault history` and `zinvault audit` while a file's holders fail.

use std::ops::RangeInclusive;

use serde_json::{Value, json};

use crate::harness::{Devnet, build_command, generate_content, poll_until, run_command, wait_until};

pub fn get_events(devnet: &Devnet, file_id: &str) -> Vec<Value> {
    let response = devnet.build_get(&format!("/v1/files/{file_id}/history")).send().unwrap();
    response.json::<Value>().unwrap()["events"].as_array().cloned().unwrap_or_default()
}

/// Lists the height and type of a volume's audit and repair records in one node's blocks.
fn list_block_records(
    devnet: &Devnet,
    node_index: usize,
    volume_id: &Value,
    heights: RangeInclusive<u64>,
) -> Vec<Value> {
    let mut records = Vec::new();
    for height in heights {
        let block = devnet.get_node_json(node_index, &format!("/v1/blocks/{height}")).unwrap();
        for record in block["records"].as_array().unwrap().iter().filter(|record| record["volume_id"] == *volume_id) {
            if ["audit_", "copy_", "repair_", "standby_", "parity_"]
                .iter()
                .any(|prefix| record["type"].as_str().unwrap().starts_with(prefix))
                && record["type"] != "audit_answer"
                && record["type"] != "audit_demand"
            {
                records.push(json!([height, record["type"]]));
            }
        }
    }
    records
}

#[test]
fn failure_and_repair_show_in_the_audit_and_stay_in_the_history() {
    let devnet = Devnet::start("--operators 10 --set audit_period_intervals=8 --set audits_per_scan=1");
    let receipt = devnet.save_file(&generate_content(1, 200_000));
    let (file_id, config) = (receipt["file_id"].as_str().unwrap(), &devnet.cluster.clients[0].config);
    let (holders, failed_id) = (devnet.list_holders(&receipt), &receipt["replicas"][0]["operator_id"]);
    let audit = run_command(&[&"audit", &file_id, &"--samples", &"1000", &"--config", config]).remove(0);
    assert_eq!(audit["sample_count"], 196);
    wait_until("a scheduled audit passes", devnet.get_intervals(60), || {
        get_events(&devnet, file_id).iter().any(|event| event["type"] == "audit_passed")
    });

    devnet.kill_nodes(&holders[..1]);
    let output = build_command(&[&"audit", &file_id, &"--config", config]).output().unwrap();
    assert!(!output.status.success());
    for copy in serde_json::from_slice::<Value>(&output.stdout).unwrap()["replicas"].as_array().unwrap() {
        assert_eq!(copy["result"], if copy["operator_id"] == *failed_id { "no_proof" } else { "passed" });
    }

    let is_repaired = |events: &Vec<Value>| events.iter().any(|event| event["replaced_id"] == *failed_id);
    let events = poll_until(devnet.get_intervals(90), || Some(get_events(&devnet, file_id)).filter(is_repaired));
    let events = events.expect("the history shows no repair");
    for expected_type in ["audit_opened", "copy_suspended", "repair_assigned", "repair_completed"] {
        assert!(events.iter().any(|event| event["type"] == expected_type), "no {expected_type} in {events:?}");
    }

    // Only the replacement is left, and the first events precede its assignment.
    devnet.kill_nodes(&holders[1..]);
    wait_until("the replacement serves every event", devnet.get_intervals(10), || {
        get_events(&devnet, file_id).starts_with(&events)
    });
    let history = run_command(&[&"history", &file_id, &"--config", config]).remove(0);
    assert!(history["events"].as_array().unwrap().starts_with(&events));
    assert_eq!((&history["is_complete"], &history["gaps"]), (&json!(true), &json!([])));
    assert_eq!(history["deal"]["recorded_at"], receipt["recorded_at"]);
    assert_eq!(history["seals"][0]["operator_id"], *failed_id);

    let heights = history["deal"]["height"].as_u64().unwrap() + 1..=events.last().unwrap()["height"].as_u64().unwrap();
    let listed_events = history["events"].as_array().unwrap().iter();
    let listed: Vec<_> = (listed_events.filter(|event| heights.contains(&event["height"].as_u64().unwrap())))
        .map(|event| json!([event["height"], event["type"]]))
        .collect();
    let survivor = (0..10).find(|index| !holders.contains(index)).unwrap();
    assert_eq!(listed, list_block_records(&devnet, survivor, &history["volume_id"], heights));
}
