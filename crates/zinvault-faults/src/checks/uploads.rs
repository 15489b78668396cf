//! Checks of uploads, their receipts and their charges.

use std::collections::{BTreeMap, BTreeSet};

use super::History;
use crate::history::{Event, Receipt, Record, Replica};

/// Each receipt passes `zinvault verify` and matches its upload and the nodes' blocks.
pub fn check_receipts(history: &History) -> Vec<String> {
    let (mut uploads, mut verified, mut violations) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
    for entry in history.entries {
        match &entry.event {
            Event::Upload { account_id, file_id, sha256, size, .. } => {
                _ = uploads.insert((account_id, file_id, sha256, size))
            }
            Event::Verification { account_id, file_id, error: None } => _ = verified.insert((account_id, file_id)),
            Event::Verification { .. } => violations.push(format!("{:?}", entry.event)),
            _ => {}
        }
    }
    for (_, receipt) in history.receipts.values().flatten() {
        let Receipt { account_id, file_id, sha256, size, .. } = receipt;
        let operator_ids: BTreeSet<_> = receipt.replicas.iter().map(|replica| &replica.operator_id).collect();
        let conditions = [
            (uploads.contains(&(account_id, file_id, sha256, size)), "matches no upload"),
            (verified.contains(&(account_id, file_id)), "was not verified"),
            (operator_ids.len() >= super::COPY_COUNT, "has too few distinct operators"),
            (history.buried_blocks.contains_key(&receipt.block_height), "names a block that no node buried"),
            (is_recorded(history, receipt), "names a deal or seal record that the blocks lack"),
        ];
        let failures = conditions.iter().filter(|(is_met, _)| !is_met);
        violations.extend(failures.map(|(_, reason)| format!("{receipt:?} {reason}")));
    }
    violations
}

/// Each copy of the receipt is a `seal` record with that root, in the deal's block or later. The last is in the receipt's block.
fn is_recorded(history: &History, receipt: &Receipt) -> bool {
    history.list_deals(&receipt.file_id).iter().any(|deal| {
        let find_height = |replica: &Replica| {
            let is_seal = |record: &Record| {
                matches!(record, Record::Seal { operator_id, volume_id, replica_root }
                    if (operator_id, *volume_id, replica_root) == (&replica.operator_id, deal.volume_id, &replica.replica_root))
            };
            let mut blocks = history.buried_blocks.range(deal.height..);
            blocks.find(|(_, block)| block.records.iter().any(is_seal)).map(|(height, _)| *height)
        };
        let heights: Option<Vec<_>> = receipt.replicas.iter().map(find_height).collect();
        (deal.account_id, deal.price) == (&receipt.account_id, receipt.price)
            && heights.and_then(|heights| heights.into_iter().max()) == Some(receipt.block_height)
    })
}

/// A valid upload is accepted or refused as temporary. An accepted one stays known to its gateway, and ends in a
/// receipt or 410 by the recovery deadline.
pub fn check_results(history: &History) -> Vec<String> {
    let (mut accepted, mut ended, mut violations) = (BTreeMap::new(), BTreeSet::new(), Vec::new());
    for entry in history.entries {
        match &entry.event {
            Event::Upload { gateway, account_id, file_id, status: 201 | 202, .. } => {
                accepted.entry((gateway, account_id, file_id)).or_insert(entry);
            }
            Event::Upload { status: 0 | 429 | 503, .. } => {}
            Event::Upload { account_id, status: 402, .. } if history.has_deposits(account_id) => {}
            Event::Upload { .. } => violations.push(format!("a valid upload was rejected: {entry:?}")),
            Event::ReceiptPoll { gateway, account_id, file_id, status } => {
                let key = (gateway, account_id, file_id);
                let is_accepted = accepted.get(&key).is_some_and(|upload| upload.end_ms < entry.start_ms);
                match status {
                    200 | 410 if entry.end_ms <= history.get_recovery_deadline_ms() => _ = ended.insert(key),
                    404 if is_accepted => violations.push(format!("an accepted upload is unknown: {entry:?}")),
                    _ => {}
                }
            }
            _ => {}
        }
    }
    accepted.retain(|key, _| !ended.contains(key));
    violations.extend(accepted.values().map(|upload| format!("no receipt or 410 by the deadline: {upload:?}")));
    violations
}

/// An account has one unreleased deal for a file, and its balance changes by exactly its deposits, the prices of its
/// receipts, and the deals and entries of its catalog up to some block.
pub fn check_charges(history: &History) -> Vec<String> {
    let (mut balances, mut violations) = (BTreeMap::<&String, Vec<u64>>::new(), Vec::new());
    let mut deposits = BTreeMap::<&String, u64>::new();
    for entry in history.entries {
        match &entry.event {
            Event::Balance { account_id, balance } => balances.entry(account_id).or_default().push(*balance),
            Event::Deposit { account_id, amount } => *deposits.entry(account_id).or_default() += amount,
            Event::Upload { account_id, .. } => _ = balances.entry(account_id).or_default(),
            _ => {}
        }
    }
    for (account_id, balances) in balances {
        let receipts = history
            .receipts
            .values()
            .filter_map(|receipts| receipts.iter().find(|(_, receipt)| receipt.account_id == *account_id));
        let expected_charge: u64 = receipts.map(|(_, receipt)| receipt.price).sum();
        let deposited = deposits.get(account_id).unwrap_or(&0);
        let catalog_charges = list_catalog_charges(history, account_id);
        let is_exact =
            |charge| matches!(balances[..], [first, .., last] if first + deposited == last + expected_charge + charge);
        if !catalog_charges.iter().any(is_exact) {
            violations.push(format!(
                "account {account_id} has balances {balances:?}, expected deposits of {deposited} \
                 and a charge of {expected_charge} plus one of {catalog_charges:?} for its catalog"
            ));
        }
        for (file_id, deals) in &history.deals {
            let heights: Vec<_> =
                deals.iter().filter(|deal| deal.is_charged_to(account_id)).map(|deal| deal.height).collect();
            if heights.len() > 1 {
                violations.push(format!("account {account_id} paid for file {file_id} at heights {heights:?}"));
            }
        }
    }
    violations
}

/// Lists what the account's catalog has cost before its first deal and after each.
fn list_catalog_charges(history: &History, account_id: &str) -> Vec<u64> {
    let first_deals = history.entries.iter().filter_map(|entry| match &entry.event {
        Event::CatalogFile { file_id } => {
            history.list_deals(file_id).iter().find(|deal| deal.is_charged_to(account_id))
        }
        _ => None,
    });
    let mut deals: Vec<_> =
        first_deals.chain(history.catalog_entries.iter().filter(|it| it.is_charged_to(account_id))).collect();
    deals.sort_by_key(|deal| deal.height);
    (0..=deals.len()).map(|count| deals[..count].iter().map(|deal| deal.price).sum()).collect()
}

/// A refused or failed upload has no deal unless it later gets a receipt, and one that is sent again gets a receipt.
pub fn check_refusals(history: &History) -> Vec<String> {
    let violations = history.entries.iter().filter_map(|entry| match &entry.event {
        Event::Upload { account_id, file_id, status: 402 | 429, .. }
        | Event::ReceiptPoll { account_id, file_id, status: 410, .. } => {
            let is_paid = history.list_deals(file_id).iter().any(|deal| deal.is_charged_to(account_id));
            (is_paid && !history.has_receipt_before(account_id, file_id, u64::MAX))
                .then(|| format!("a refused or failed upload was paid for: {entry:?}"))
        }
        Event::Resend { account_id, file_id } => {
            (!history.has_receipt_before(account_id, file_id, history.get_recovery_deadline_ms()))
                .then(|| format!("a file that was sent again has no receipt by the deadline: {entry:?}"))
        }
        _ => None,
    });
    violations.collect()
}
