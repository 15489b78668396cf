//! Checks a history against the promises. Each check returns its violations as text.

mod chain;
mod reads;
#[cfg(test)]
mod tests;
mod uploads;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};

use crate::history::{Block, Entry, Event, Process, Receipt, Record, Setup};

pub const COPY_COUNT: usize = 3;
/// The promised 15 minutes, in block intervals.
pub const RECOVERY_INTERVALS: u64 = 90;

type Check = fn(&History) -> Vec<String>;

pub const CHECKS: [(&str, Check); 11] = [
    ("receipt", uploads::check_receipts),
    ("upload-result", uploads::check_results),
    ("charge", uploads::check_charges),
    ("refusal", uploads::check_refusals),
    ("read", reads::check_answers),
    ("availability", reads::check_availability),
    ("repair", reads::check_repair),
    ("agreement", chain::check_agreement),
    ("useful-work", chain::check_useful_work),
    ("progress", chain::check_progress),
    ("process", check_processes),
];

/// A deal in a buried block.
struct Deal<'a> {
    height: u64,
    account_id: &'a str,
    price: u64,
    volume_id: u32,
    is_released: bool,
}

impl Deal<'_> {
    fn is_charged_to(&self, account_id: &str) -> bool {
        self.account_id == account_id && !self.is_released
    }
}

/// A history with the indexes that several checks use. Deals and receipts are keyed by file id.
pub struct History<'a> {
    entries: &'a [Entry],
    setup: &'a Setup,
    faults_end_ms: u64,
    /// For each height, the first unpruned block seen at depth k or more.
    buried_blocks: BTreeMap<u64, &'a Block>,
    deals: BTreeMap<&'a str, Vec<Deal<'a>>>,
    catalog_entries: Vec<Deal<'a>>,
    /// Each receipt with its arrival time.
    receipts: BTreeMap<&'a str, Vec<(u64, &'a Receipt)>>,
    /// The times at which each process went down or up. All start up.
    transitions: BTreeMap<Process, Vec<(u64, bool)>>,
}

impl<'a> History<'a> {
    pub fn new(entries: &'a [Entry]) -> Result<Self> {
        let Some(Event::Setup(setup)) = entries.first().map(|entry| &entry.event) else {
            bail!("the history does not start with a `setup` event");
        };
        let Some(faults_end) = entries.iter().find(|entry| matches!(entry.event, Event::FaultsEnded)) else {
            bail!("the history has no `faults_ended` event");
        };
        let (buried_blocks, deals, receipts, transitions) = Default::default();
        let mut history = Self {
            catalog_entries: Vec::new(),
            entries,
            setup,
            faults_end_ms: faults_end.end_ms,
            buried_blocks,
            deals,
            receipts,
            transitions,
        };
        for Entry { end_ms, event, .. } in entries {
            match event {
                Event::Block { block, .. } if block.depth >= setup.confirmation_depth && !block.pruned => {
                    history.buried_blocks.entry(block.height).or_insert(block);
                }
                Event::Receipt(receipt) => {
                    history.receipts.entry(&receipt.file_id).or_default().push((*end_ms, receipt))
                }
                Event::Availability { process, is_up } => {
                    history.transitions.entry(*process).or_default().push((*end_ms, *is_up))
                }
                _ => {}
            }
        }
        history.index_deals();
        Ok(history)
    }

    /// Reads the records in reverse order, so that each release precedes the deals that it refunds.
    fn index_deals(&mut self) {
        let mut released_counts = BTreeMap::<u32, usize>::new();
        for (&height, block) in self.buried_blocks.iter().rev() {
            for record in block.records.iter().rev() {
                match record {
                    Record::DealsReleased { volume_id, deal_count } => {
                        *released_counts.entry(*volume_id).or_default() += deal_count
                    }
                    &(Record::Deal { ref account_id, price, volume_id, .. }
                    | Record::CatalogEntry { ref account_id, price, volume_id, .. }) => {
                        let released_count = released_counts.entry(volume_id).or_default();
                        let deal = Deal { height, account_id, price, volume_id, is_released: *released_count > 0 };
                        *released_count = released_count.saturating_sub(1);
                        match record {
                            Record::Deal { file_id, .. } => self.deals.entry(file_id).or_default().insert(0, deal),
                            _ => self.catalog_entries.push(deal),
                        }
                    }
                    _ => {}
                }
            }
        }
    }

    fn list_deals(&self, file_id: &str) -> &[Deal<'a>] {
        self.deals.get(file_id).map_or(&[], Vec::as_slice)
    }

    fn list_receipts(&self, file_id: &str) -> &[(u64, &'a Receipt)] {
        self.receipts.get(file_id).map_or(&[], Vec::as_slice)
    }

    fn has_receipt_before(&self, account_id: &str, file_id: &str, time_ms: u64) -> bool {
        self.list_receipts(file_id)
            .iter()
            .any(|(arrival_ms, receipt)| *arrival_ms < time_ms && receipt.account_id == account_id)
    }

    /// Returns whether the account depends on deposits, so that its balance may be too low for an upload.
    fn has_deposits(&self, account_id: &str) -> bool {
        self.entries
            .iter()
            .any(|entry| matches!(&entry.event, Event::Deposit { account_id: id, .. } if id == account_id))
    }

    fn is_up_throughout(&self, process: Process, start_ms: u64, end_ms: u64) -> bool {
        let transitions = self.transitions.get(&process).map_or(&[][..], Vec::as_slice);
        transitions.iter().rfind(|(time_ms, _)| *time_ms < start_ms).is_none_or(|(_, is_up)| *is_up)
            && !transitions.iter().any(|(time_ms, _)| (start_ms..=end_ms).contains(time_ms))
    }

    /// Lists the nodes that run at the end of the history.
    fn list_survivors(&self) -> impl Iterator<Item = usize> {
        (0..self.setup.operator_ids.len())
            .filter(|&node| self.is_up_throughout(Process::Node(node), u64::MAX, u64::MAX))
    }

    fn get_recovery_deadline_ms(&self) -> u64 {
        self.faults_end_ms + RECOVERY_INTERVALS * self.setup.block_interval_ms
    }

    /// Counts the responses by kind and status, which shows how much the checks covered.
    pub fn count_observations(&self) -> BTreeMap<String, usize> {
        let mut counts = BTreeMap::from([
            ("saved_files".into(), self.receipts.len()),
            ("buried_heights".into(), self.buried_blocks.len()),
        ]);
        for entry in self.entries {
            let name = match entry.event {
                Event::Upload { status, .. } => format!("upload_{status}"),
                Event::ReceiptPoll { status, .. } => format!("receipt_{status}"),
                Event::Read { status, .. } => format!("read_{status}"),
                Event::FileStatus { status, .. } => format!("status_{status}"),
                Event::Resend { .. } => "resent_files".to_owned(),
                Event::Fault(_) => "fault_episodes".to_owned(),
                _ => continue,
            };
            *counts.entry(name).or_default() += 1;
        }
        counts
    }
}

/// No process exits by itself or sends a malformed response.
fn check_processes(history: &History) -> Vec<String> {
    let events = history.entries.iter().map(|entry| &entry.event);
    let failures =
        events.filter(|event| matches!(event, Event::ProcessFailure { .. } | Event::MalformedResponse { .. }));
    failures.map(|event| format!("{event:?}")).collect::<BTreeSet<_>>().into_iter().collect()
}
