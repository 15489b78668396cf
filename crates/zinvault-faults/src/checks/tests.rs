//! Each check accepts a valid history and rejects that history with one field changed.

use serde_json::{Value, json};

use super::{CHECKS, History};
use crate::history::Entry;

/// Returns labelled entries. Node 3 is killed permanently, and one read fails while gateway 1 is down.
fn build_valid_history() -> Vec<(&'static str, Value)> {
    let replicas = json!(["a", "b", "c"].map(|operator_id| json!({"operator_id": operator_id, "replica_root": "r"})));
    let build_deal = |file_id, account_id| json!([{"type": "deal", "file_id": file_id, "account_id": account_id, "price": 10, "volume_id": 1}]);
    let build_seal = |id| json!({"type": "seal", "operator_id": id, "volume_id": 1, "replica_root": "r"});
    let seals = json!(["a", "b", "c"].map(build_seal));
    let build_block = |node: usize, height: u64, records: Value| {
        json!({"block": {"node": node, "block": {
            "height": height, "hash": format!("h{height}"), "depth": 6, "finalized": true, "pruned": false,
            "parent_hash": height.checked_sub(1).map(|parent| format!("h{parent}")),
            "ticket": {"kind": "refresh", "file_id": "founding"}, "records": records,
        }}})
    };
    let build_read = |gateway: usize, status: u16| {
        json!({"read": {
            "gateway": gateway, "file_id": "f", "status": status, "expected_hash": "x", "received_hash": "x",
        }})
    };
    let poll = json!({"receipt_poll": {"gateway": 0, "account_id": "u", "file_id": "f", "status": 200}});
    let setup = json!({"confirmation_depth": 6, "block_interval_ms": 1000, "operator_ids": ["a", "b", "c", "d"]});
    let upload = json!({"gateway": 0, "account_id": "u", "file_id": "f", "sha256": "s", "size": 5, "status": 202});
    let refusal = json!({"gateway": 0, "account_id": "u", "file_id": "f", "sha256": "s", "size": 5, "status": 402});
    let receipt = json!({
        "file_id": "f", "size": 5, "sha256": "s", "account_id": "u", "price": 10,
        "block_height": 2, "block_hash": "h2", "replicas": replicas,
    });
    let status = json!({"gateway": 0, "file_id": "f", "status": 200, "is_saved": true, "replicas": replicas});
    let events = [
        ("setup", json!({"setup": setup})),
        ("first_balance", json!({"balance": {"account_id": "u", "balance": 70}})),
        ("refusal", json!({"upload": refusal})),
        ("deposit", json!({"deposit": {"account_id": "u", "amount": 30}})),
        ("resend", json!({"resend": {"account_id": "u", "file_id": "f"}})),
        ("upload", json!({"upload": upload})),
        ("genesis", build_block(0, 0, build_deal("founding", "founders"))),
        ("deal_block", build_block(0, 1, build_deal("f", "u"))),
        ("seal_block", build_block(0, 2, seals)),
        ("poll", poll),
        ("receipt", json!({"receipt": receipt})),
        ("fault", json!({"fault": "kill"})),
        ("node_kill", json!({"availability": {"process": {"node": 3}, "is_up": false}})),
        ("gateway_kill", json!({"availability": {"process": {"gateway": 1}, "is_up": false}})),
        ("failed_read", build_read(1, 0)),
        ("faults_end", json!("faults_ended")),
        ("status", json!({"file_status": status})),
        ("read", build_read(0, 200)),
        ("late_block_0", build_block(0, 20, json!([]))),
        ("late_block_1", build_block(1, 20, json!([]))),
        ("late_block_2", build_block(2, 20, json!([]))),
        ("last_balance", json!({"balance": {"account_id": "u", "balance": 90}})),
        ("verification", json!({"verification": {"account_id": "u", "file_id": "f", "error": null}})),
    ];
    let build_entry =
        |((label, event), time_ms)| (label, json!({"start_ms": time_ms, "end_ms": time_ms, "event": event}));
    events.into_iter().zip((0..).step_by(1000)).map(build_entry).collect()
}

fn list_failed_checks(entries: Vec<(&str, Value)>) -> Vec<&'static str> {
    let entries: Vec<Entry> = entries.into_iter().map(|(_, entry)| serde_json::from_value(entry).unwrap()).collect();
    let history = History::new(&entries).unwrap();
    CHECKS.iter().filter(|(_, check)| !check(&history).is_empty()).map(|(name, _)| *name).collect()
}

/// Sets the field at `pointer` in the entry with `label`, and expects the check named `expected_check` to fail.
#[track_caller]
fn assert_violation(expected_check: &str, label: &str, pointer: &str, value: Value) {
    let mut entries = build_valid_history();
    *entries.iter_mut().find(|entry| entry.0 == label).unwrap().1.pointer_mut(pointer).unwrap() = value;
    let failed_checks = list_failed_checks(entries);
    assert!(failed_checks.contains(&expected_check), "expected {expected_check} among {failed_checks:?}");
}

#[test]
fn valid_history_passes_every_check() {
    assert_eq!(list_failed_checks(build_valid_history()), [""; 0]);
}

#[test]
fn unsupported_receipts_are_violations() {
    assert_violation("receipt", "receipt", "/event/receipt/replicas/2/operator_id", json!("a"));
    assert_violation("receipt", "receipt", "/event/receipt/replicas/2/operator_id", json!("d"));
    assert_violation("receipt", "receipt", "/event/receipt/replicas/2/replica_root", json!("other"));
    assert_violation("receipt", "receipt", "/event/receipt/sha256", json!("other"));
    assert_violation("receipt", "seal_block", "/event/block/block/depth", json!(5));
    assert_violation("receipt", "verification", "/event/verification/error", json!("bad proof"));
}

#[test]
fn lost_late_and_rejected_uploads_are_violations() {
    assert_violation("upload-result", "poll", "/event/receipt_poll/status", json!(202));
    assert_violation("upload-result", "poll", "/end_ms", json!(200_000));
    assert_violation("upload-result", "upload", "/event/upload/status", json!(500));
    let poll = json!({"receipt_poll": {"gateway": 0, "account_id": "u", "file_id": "f", "status": 404}});
    assert_violation("upload-result", "fault", "/event", poll.clone());
    assert_violation("read", "fault", "/event", poll);
}

#[test]
fn wrong_charges_are_violations() {
    assert_violation("charge", "last_balance", "/event/balance/balance", json!(80));
    assert_violation("charge", "last_balance", "/event/balance/balance", json!(100));
    let deals = json!([{"type": "deal", "file_id": "f", "account_id": "u", "price": 10, "volume_id": 2}]);
    assert_violation("charge", "late_block_0", "/event/block/block/records", deals);
}

#[test]
fn paid_failures_unjustified_refusals_and_failed_resends_are_violations() {
    let poll = json!({"receipt_poll": {"gateway": 0, "account_id": "founders", "file_id": "founding", "status": 410}});
    assert_violation("refusal", "fault", "/event", poll);
    assert_violation("refusal", "resend", "/event/resend/file_id", json!("other"));
    assert_violation("charge", "deposit", "/event/deposit/amount", json!(40));
    assert_violation("upload-result", "deposit", "/event/deposit/account_id", json!("other"));
}

#[test]
fn wrong_bytes_and_404_for_a_saved_file_are_violations() {
    assert_violation("read", "read", "/event/read/received_hash", json!("y"));
    assert_violation("read", "failed_read", "/event/read/received_hash", json!("y"));
    assert_violation("read", "read", "/event/read/status", json!(404));
    assert_violation("read", "status", "/event/file_status/status", json!(404));
}

#[test]
fn failed_read_with_a_running_holder_is_a_violation() {
    assert_violation("availability", "failed_read", "/event/read/gateway", json!(0));
}

#[test]
fn missing_and_late_repairs_are_violations() {
    assert_violation("repair", "status", "/event/file_status/replicas/2/operator_id", json!("d"));
    assert_violation("repair", "status", "/end_ms", json!(200_000));
    assert_violation("repair", "read", "/event/read/status", json!(503));
}

#[test]
fn conflicting_blocks_are_violations() {
    assert_violation("agreement", "late_block_1", "/event/block/block/hash", json!("fork"));
    assert_violation("agreement", "seal_block", "/event/block/block/parent_hash", json!("fork"));
    assert_violation("agreement", "receipt", "/event/receipt/block_hash", json!("fork"));
}

#[test]
fn unpaid_and_stale_tickets_are_violations() {
    assert_violation("useful-work", "deal_block", "/event/block/block/ticket/file_id", json!("f"));
    assert_violation("useful-work", "seal_block", "/event/block/block/ticket/kind", json!("upload"));
    assert_violation("useful-work", "genesis", "/event/block/block/records/0/price", json!(0));
}

#[test]
fn stalled_node_is_a_violation() {
    assert_violation("progress", "late_block_2", "/event/block/block/height", json!(8));
}

#[test]
fn crash_is_a_violation() {
    assert_violation("process", "fault", "/event", json!({"process_failure": {"process": {"node": 0}, "reason": ""}}));
}

#[test]
fn second_deal_is_valid_only_if_it_is_released() {
    let build_records = |volume_id: u32| {
        json!([
            {"type": "deal", "file_id": "f", "account_id": "u", "price": 10, "volume_id": 2},
            {"type": "deals_released", "volume_id": volume_id, "deal_count": 1},
        ])
    };
    assert_violation("charge", "late_block_0", "/event/block/block/records", build_records(3));
    let mut entries = build_valid_history();
    entries.iter_mut().find(|entry| entry.0 == "late_block_0").unwrap().1["event"]["block"]["block"]["records"] =
        build_records(2);
    assert_eq!(list_failed_checks(entries), [""; 0]);
}

#[test]
fn file_that_no_client_sent_may_be_paid_for_only_if_it_belongs_to_a_catalog() {
    let mut entries = build_valid_history();
    for (label, entry) in &mut entries {
        if label.starts_with("late_block") {
            entry["event"]["block"]["block"]["records"] =
                json!([{"type": "deal", "file_id": "unsent", "account_id": "u", "price": 7, "volume_id": 2}]);
        } else if *label == "last_balance" {
            entry["event"]["balance"]["balance"] = json!(83);
        }
    }
    assert_eq!(list_failed_checks(entries.clone()), ["charge"]);
    entries.push(("catalog", json!({"start_ms": 0, "end_ms": 0, "event": {"catalog_file": {"file_id": "unsent"}}})));
    assert_eq!(list_failed_checks(entries), [""; 0]);
}
