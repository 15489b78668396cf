//! Checks of what gateways answered about saved files.

use std::collections::{BTreeMap, BTreeSet};

use super::{COPY_COUNT, History};
use crate::history::{Event, Process, Replica};

/// A process counts as up once it has listened for this long.
const STARTUP_ALLOWANCE_MS: u64 = 2000;

/// A read returns the uploaded bytes or a temporary error, and a saved file never gets 404 or 410.
pub fn check_answers(history: &History) -> Vec<String> {
    let violations = history.entries.iter().filter(|entry| {
        let is_saved =
            |file_id| history.list_receipts(file_id).iter().any(|(arrival_ms, _)| *arrival_ms < entry.start_ms);
        match &entry.event {
            Event::Read { expected_hash, received_hash, .. } if expected_hash != received_hash => true,
            Event::Read { file_id, status, .. } | Event::FileStatus { file_id, status, .. } => {
                is_saved(file_id) && !matches!(status, 0 | 200 | 206 | 429 | 503)
            }
            Event::ReceiptPoll { account_id, file_id, status: 404 | 410, .. } => {
                history.has_receipt_before(account_id, file_id, entry.start_ms)
            }
            _ => false,
        }
    });
    violations.map(|entry| format!("wrong answer: {entry:?}")).collect()
}

fn collect_last_replicas<'a>(history: &History<'a>) -> BTreeMap<&'a str, &'a [Replica]> {
    let statuses = history.entries.iter().filter_map(|entry| match &entry.event {
        Event::FileStatus { file_id, status: 200, replicas, .. } => Some((file_id.as_str(), replicas.as_slice())),
        _ => None,
    });
    statuses.collect()
}

fn lists_node(history: &History, replicas: &[Replica], node: usize) -> bool {
    replicas.iter().any(|replica| replica.operator_id == history.setup.operator_ids[node])
}

/// A read succeeds if its gateway and one holder are up throughout.
///
/// A holder counts if both the receipt and the file's last status list it, and its disk has not been replaced.
pub fn check_availability(history: &History) -> Vec<String> {
    let (last_replicas, mut damaged_nodes, mut violations) =
        (collect_last_replicas(history), BTreeSet::new(), Vec::new());
    for entry in history.entries {
        if let Event::DataLoss { node } = entry.event {
            damaged_nodes.insert(node);
        }
        let Event::Read { gateway, file_id, status: 0 | 429 | 503, .. } = &entry.event else { continue };
        let Some((_, receipt)) = history.list_receipts(file_id).first() else { continue };
        let is_up = |process| {
            history.is_up_throughout(process, entry.start_ms.saturating_sub(STARTUP_ALLOWANCE_MS), entry.end_ms)
        };
        let holder = (0..history.setup.operator_ids.len()).find(|&node| {
            lists_node(history, &receipt.replicas, node)
                && last_replicas.get(file_id.as_str()).is_none_or(|replicas| lists_node(history, replicas, node))
                && !damaged_nodes.contains(&node)
                && is_up(Process::Node(node))
        });
        if let Some(node) = holder
            && is_up(Process::Gateway(*gateway))
        {
            violations.push(format!("a read failed while its holder, node {node}, was up: {entry:?}"));
        }
    }
    violations
}

/// After the faults, each saved file is read whole, and has three copies on survivors by the recovery deadline.
pub fn check_repair(history: &History) -> Vec<String> {
    let (mut repaired, mut readable, mut violations) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
    for entry in history.entries.iter().filter(|entry| entry.start_ms >= history.faults_end_ms) {
        match &entry.event {
            Event::FileStatus { file_id, is_saved: true, replicas, .. } => {
                let copy_count = history.list_survivors().filter(|&node| lists_node(history, replicas, node)).count();
                if copy_count >= COPY_COUNT && entry.end_ms <= history.get_recovery_deadline_ms() {
                    repaired.insert(file_id.as_str());
                }
            }
            Event::Read { file_id, range: None, status: 200, .. } => _ = readable.insert(file_id.as_str()),
            _ => {}
        }
    }
    for file_id in history.receipts.keys() {
        if !repaired.contains(file_id) {
            violations
                .push(format!("file {file_id} is not at {COPY_COUNT} copies on running operators by the deadline"));
        }
        if !readable.contains(file_id) {
            violations.push(format!("file {file_id} was not readable after the faults"));
        }
    }
    violations
}
