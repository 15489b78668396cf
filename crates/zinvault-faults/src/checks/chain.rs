//! Checks of the blocks that nodes reported.

use std::collections::BTreeMap;

use zinvault_ledger::rules::Rules;

use super::History;
use crate::history::{Event, Receipt, Record};

/// All final or buried blocks, their parents and all receipts name one hash for each height, and the receipts of one
/// upload name one block.
pub fn check_agreement(history: &History) -> Vec<String> {
    let (mut hashes, mut violations) = (BTreeMap::new(), Vec::new());
    let mut compare_hash = |height: u64, hash: &String, source: String| {
        let (first_hash, first_source) = hashes.entry(height).or_insert_with(|| (hash.clone(), source.clone()));
        if first_hash != hash {
            violations.push(format!("height {height} is {first_hash} for {first_source} and {hash} for {source}"));
        }
    };
    for entry in history.entries {
        match &entry.event {
            Event::Block { node, block } if block.finalized || block.depth >= history.setup.confirmation_depth => {
                compare_hash(block.height, &block.hash, format!("node {node}"));
                if let Some(parent_hash) = &block.parent_hash {
                    compare_hash(block.height.saturating_sub(1), parent_hash, format!("the child on node {node}"));
                }
            }
            Event::Receipt(receipt) => {
                compare_hash(receipt.block_height, &receipt.block_hash, format!("receipt {}", receipt.file_id))
            }
            _ => {}
        }
    }
    let mut receipt_heights = BTreeMap::new();
    for (_, Receipt { file_id, account_id, block_height, .. }) in history.receipts.values().flatten() {
        let first_height = *receipt_heights.entry((file_id, account_id)).or_insert(block_height);
        if first_height != block_height {
            violations.push(format!("receipts of file {file_id} name heights {first_height} and {block_height}"));
        }
    }
    violations
}

/// Each buried block's ticket is of a file paid in an earlier block; an upload ticket's file is paid in the grandparent,
/// or before protocol version 5 in the parent.
pub fn check_useful_work(history: &History) -> Vec<String> {
    let mut violations = Vec::new();
    for (&height, block) in history.buried_blocks.range(1..) {
        let is_paid = block.ticket.as_ref().is_some_and(|ticket| {
            let rules = Rules::for_version(block.protocol_version.unwrap_or(1));
            let deal_height = height.saturating_sub(rules.get_ticket_deal_depth());
            let heights = if ticket.kind == "upload" { deal_height..deal_height + 1 } else { 0..height };
            let mut records = history.buried_blocks.range(heights).rev().flat_map(|(_, block)| &block.records);
            records.any(|record| match record {
                Record::Deal { file_id, price, .. } | Record::CatalogEntry { file_id, price, .. } => {
                    *file_id == ticket.file_id && *price > 0
                }
                _ => false,
            })
        });
        if !is_paid {
            violations.push(format!("block {height} has no paid deal for its ticket {:?}", block.ticket));
        }
    }
    violations
}

/// Files were saved, and by the recovery deadline each survivor buried a block that did not exist when faults ended.
pub fn check_progress(history: &History) -> Vec<String> {
    let (mut tip_height, mut buried_heights) = (0, BTreeMap::new());
    for entry in history.entries.iter().filter(|entry| entry.end_ms <= history.get_recovery_deadline_ms()) {
        let Event::Block { node, block } = &entry.event else { continue };
        if entry.end_ms <= history.faults_end_ms {
            tip_height = tip_height.max(block.height + block.depth);
        } else if block.depth >= history.setup.confirmation_depth {
            buried_heights.insert(*node, block.height);
        }
    }
    history
        .list_survivors()
        .filter(|node| buried_heights.get(node).is_none_or(|&height| height <= tip_height))
        .map(|node| format!("node {node} buried no block above height {tip_height} after the faults"))
        .chain(history.receipts.is_empty().then(|| "no file was saved".to_owned()))
        .collect()
}
