//! Every change of an account's balance that its catalog and the ledger know.

use std::path::{Path, PathBuf};

use futures::StreamExt;
use serde::Serialize;
use zinvault_catalog::{ListedDeal, ListedFile, View};
use zinvault_client::ClientError;
use zinvault_ledger::account::Account;
use zinvault_ledger::balance::BalanceCause;
use zinvault_ledger::ids::FileId;
use zinvault_ledger::state::{Transfer, TransferKind};

use super::{Archive, ArchiveError, MAX_CONCURRENT_LOOKUPS};

/// Why the balance changed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum LineKind {
    Genesis,
    Deposit,
    Deal,
    /// It has the time of its deal.
    Refund,
    /// One entry or checkpoint of the catalog, or the entries that a checkpoint has absorbed.
    Catalog,
    Withdrawal,
    WithholdingFees,
    AuditDeposits,
    Bonds,
    StoragePay,
    BlockRewards,
    FraudRewards,
    /// What the ledger has charged for deals beyond the listed ones, such as those of a running or killed `put`.
    UnlistedDeals,
    /// The amount by which the listed deals and commits exceed what the ledger has charged.
    OverstatedCharges,
    /// In place of `UnlistedDeals` if the balance changed before the ledger kept totals, so it may include pay and bonds.
    Unitemized,
}

/// The causes of which the ledger keeps only the total.
const TOTAL_LINES: [(BalanceCause, LineKind); 6] = [
    (BalanceCause::WithholdingFee, LineKind::WithholdingFees),
    (BalanceCause::AuditDeposit, LineKind::AuditDeposits),
    (BalanceCause::Bond, LineKind::Bonds),
    (BalanceCause::StoragePay, LineKind::StoragePay),
    (BalanceCause::BlockReward, LineKind::BlockRewards),
    (BalanceCause::FraudReward, LineKind::FraudRewards),
];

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

/// Adds the lines that come from the ledger's totals.
fn add_total_lines(lines: &mut Vec<StatementLine>, account: &Account, genesis_balance: i128) {
    let (balance, totals) = (i128::from(account.balance), &account.balance_totals);
    let amounts = TOTAL_LINES.map(|(cause, kind)| (kind, totals.get_total(cause)));
    let amounts = amounts.into_iter().chain([(LineKind::Genesis, genesis_balance)]).filter(|(_, amount)| *amount != 0);
    lines.extend(amounts.map(|(kind, amount)| StatementLine::new(kind, None, amount)));
    let difference = balance - lines.iter().map(|line| line.amount).sum::<i128>();
    if difference != 0 {
        tracing::warn!("the listed deals and transfers differ from the ledger by {difference} credits");
        let has_all_causes = genesis_balance + totals.compute_sum() == balance;
        let kind = match (has_all_causes, difference < 0) {
            (true, true) => LineKind::UnlistedDeals,
            (true, false) => LineKind::OverstatedCharges,
            (false, _) => LineKind::Unitemized,
        };
        lines.push(StatementLine::new(kind, None, difference));
    }
}

impl Archive {
    /// Lists the lines in the order of their times. Their amounts add up to the balance.
    pub async fn build_statement(&self, view: &View) -> Result<Vec<StatementLine>, ArchiveError> {
        let (mut lines, mut files_without_deals, mut cursor) = (Vec::new(), Vec::new(), view.list_files());
        let mut receipt_ids = self.list_receipt_file_ids().await?;
        while let Some(file) = cursor.read_file().await {
            receipt_ids.remove(&file.file_id);
            add_deal_lines(&mut lines, &file);
            files_without_deals.extend(file.deals.is_empty().then_some(file));
        }
        files_without_deals.extend(receipt_ids.into_iter().map(ListedFile::from));
        let mut results = futures::stream::iter(files_without_deals)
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
        if let Some(account) = self.client.get_account_entry(self.account.id).await? {
            add_total_lines(&mut lines, &account, self.client.network().get_genesis_balance(&self.account.id).into());
        }
        lines.sort_by_key(|line| (line.time_ms, line.kind));
        Ok(lines)
    }
}

#[cfg(test)]
mod tests {
    use zinvault_catalog::memory_store::MemoryStore;

    use super::*;

    #[test]
    fn charge_that_was_never_made_is_no_unlisted_deal() {
        let mut account = Account::new(zinvault_ledger::crypto::PublicKey([0; 32]));
        account.balance = 90;
        account.balance_totals.add_change(BalanceCause::Storage, -10);
        for (listed, expected) in [(-7, (LineKind::UnlistedDeals, -3)), (-14, (LineKind::OverstatedCharges, 4))] {
            let mut lines = vec![StatementLine::new(LineKind::Catalog, Some(1), listed)];
            add_total_lines(&mut lines, &account, 100);
            assert_eq!(lines.last().map(|line| (line.kind, line.amount)), Some(expected));
        }
    }

    #[test]
    fn refund_offsets_its_deal() {
        let (deal, mut lines) = (ListedDeal::from(&MemoryStore::build_deal(1)), Vec::new());
        let deals = vec![ListedDeal { is_saved: false, ..deal }, deal];
        add_deal_lines(&mut lines, &ListedFile { deals, ..ListedFile::default() });
        let expected = [(LineKind::Deal, -10_001), (LineKind::Refund, 10_001), (LineKind::Deal, -10_001)];
        assert_eq!(Vec::from_iter(lines.iter().map(|line| (line.kind, line.amount))), expected);
    }
}
