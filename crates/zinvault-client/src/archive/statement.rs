//! Every change of an account's balance that its catalog and the ledger know.

use std::path::{Path, PathBuf};

use futures::StreamExt;
use serde::Serialize;
use zinvault_ledger::ids::FileId;
use zinvault_ledger::state::{Transfer, TransferKind};

use super::{Archive, ArchiveError, MAX_CONCURRENT_LOOKUPS};
use crate::ClientError;
use crate::catalog::{ListedDeal, ListedFile, View};

/// Why the balance changed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum LineKind {
    Deposit,
    Deal,
    /// It has the time of its deal.
    Refund,
    /// The deals of one commit of the catalog.
    Catalog,
    Withdrawal,
    /// The balance less all other lines: a genesis balance, bonds, operators' pay and deals that are not listed yet.
    Other,
}

/// One line of a statement.
#[derive(Debug, Clone)]
pub struct StatementLine {
    pub kind: LineKind,
    pub time_ms: Option<u64>,
    /// Negative for a payment.
    pub amount: i128,
    pub deal: Option<(FileId, ListedDeal)>,
    pub path: Option<PathBuf>,
    /// The reference of a deposit or withdrawal.
    pub reference: Option<String>,
}

impl StatementLine {
    fn new(kind: LineKind, time_ms: Option<u64>, amount: i128) -> Self {
        Self { kind, time_ms, amount, deal: None, path: None, reference: None }
    }
}

fn add_deal_lines(lines: &mut Vec<StatementLine>, file: &ListedFile) {
    for deal in &file.deals {
        let build_line = |kind, amount| StatementLine {
            deal: Some((file.file_id, *deal)),
            path: file.get_latest_path().map(Path::to_owned),
            ..StatementLine::new(kind, Some(deal.recorded_at_ms), amount)
        };
        lines.push(build_line(LineKind::Deal, -i128::from(deal.price)));
        lines.extend((!deal.is_saved).then(|| build_line(LineKind::Refund, deal.price.into())));
    }
}

impl Archive {
    /// Lists the lines in the order of their times. Their amounts add up to the balance.
    pub async fn build_statement(&self, view: &View) -> Result<Vec<StatementLine>, ArchiveError> {
        let (mut lines, mut migrated_files, mut cursor) = (Vec::new(), Vec::new(), view.list_files());
        while let Some(file) = cursor.read_file().await {
            add_deal_lines(&mut lines, &file);
            migrated_files.extend(file.deals.is_empty().then_some(file));
        }
        let mut results = futures::stream::iter(migrated_files)
            .map(|file| async move { (self.client.list_receipts(file.file_id, Some(self.account.id)).await, file) })
            .buffered(MAX_CONCURRENT_LOOKUPS);
        while let Some((result, file)) = results.next().await {
            if !matches!(result, Err(ClientError::NotFound { .. })) {
                let deals = result?.iter().map(|receipt| receipt.entry().into()).collect();
                add_deal_lines(&mut lines, &ListedFile { deals, ..file });
            }
        }
        for (time_ms, price) in view.list_charges().await {
            lines.push(StatementLine::new(LineKind::Catalog, Some(time_ms), -i128::from(price)));
        }
        for Transfer { kind, amount, reference, timestamp_ms, .. } in
            self.client.list_transfers(self.account.id).await?
        {
            let (kind, amount) = match kind {
                TransferKind::Deposit { .. } => (LineKind::Deposit, amount.into()),
                TransferKind::Withdrawal => (LineKind::Withdrawal, -i128::from(amount)),
            };
            lines.push(StatementLine {
                reference: Some(reference),
                ..StatementLine::new(kind, Some(timestamp_ms), amount)
            });
        }
        let balance = self.client.get_account(self.account.id).await?.balance;
        let other_amount = i128::from(balance) - lines.iter().map(|line| line.amount).sum::<i128>();
        lines.extend((other_amount != 0).then(|| StatementLine::new(LineKind::Other, None, other_amount)));
        lines.sort_by_key(|line| (line.time_ms, line.kind));
        Ok(lines)
    }
}
