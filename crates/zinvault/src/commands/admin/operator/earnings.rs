//! `zinvault operator earnings`.

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use zinvault_ledger::earnings::MonthlyEarnings;
use zinvault_ledger::ids::Credits;

use super::{OwnTarget, get_registered_operator};
use crate::output::Output;

const COLUMNS: [&str; 5] = ["month", "storage", "blocks", "fees", "net"];

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    target: OwnTarget,
    /// Print CSV with a header line.
    #[arg(long)]
    csv: bool,
}

#[derive(Debug, PartialEq, Serialize)]
struct Row {
    /// `YYYY-MM`, or `earlier` for what the ledger has only as a total.
    month: String,
    storage: Credits,
    blocks: Credits,
    /// Unknown for `earlier`.
    fees: Option<Credits>,
    net: i128,
}

impl Row {
    fn new(month: String, storage: Credits, blocks: Credits, fees: Option<Credits>) -> Self {
        let net = i128::from(storage) + i128::from(blocks) - i128::from(fees.unwrap_or(0));
        Self { month, storage, blocks, fees, net }
    }
}

/// Builds rows in order of time, which add up to the operator's totals.
fn build_rows(months: &[MonthlyEarnings], total_storage: Credits, total_blocks: Credits) -> Vec<Row> {
    let storage = months.iter().fold(total_storage, |rest, month| rest.saturating_sub(month.storage));
    let blocks = months.iter().fold(total_blocks, |rest, month| rest.saturating_sub(month.blocks));
    let earlier = (storage > 0 || blocks > 0).then(|| Row::new("earlier".to_owned(), storage, blocks, None));
    let mut months = months.to_vec();
    months.sort_unstable_by_key(|entry| (entry.year, entry.month));
    let build_row = |entry: &MonthlyEarnings| {
        Row::new(format!("{:04}-{:02}", entry.year, entry.month), entry.storage, entry.blocks, Some(entry.fees))
    };
    earlier.into_iter().chain(months.iter().map(build_row)).collect()
}

fn write_csv(rows: &[Row], destination: impl std::io::Write) -> csv::Result<()> {
    let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(destination);
    writer.write_record(COLUMNS)?;
    rows.iter().try_for_each(|row| writer.serialize(row))?;
    Ok(writer.flush()?)
}

fn format_line([month, storage, blocks, fees, net]: [&dyn std::fmt::Display; 5]) -> String {
    format!("{month:7} {storage:>17} {blocks:>17} {fees:>17} {net:>17}")
}

pub async fn run(Arguments { target, csv }: Arguments, output: Output) -> Result<()> {
    ensure!(!(csv && output.is_json()), "--csv and --json exclude each other");
    let operator = (target.config)
        .run_with_client(async |client, config| {
            get_registered_operator(client, target.resolve_id(client, config).await?).await
        })
        .await?;
    let rows = build_rows(&operator.monthly_earnings, operator.storage_earnings, operator.block_earnings);
    if csv {
        return write_csv(&rows, std::io::stdout().lock()).context("cannot write to stdout");
    }
    if !output.is_json() {
        output.print_result(&(), format_line(COLUMNS.each_ref().map(|name| name as _)))?;
    }
    rows.iter().try_for_each(|row| {
        let fees = row.fees.map_or("-".to_owned(), |fees| fees.to_string());
        output.print_result(row, format_line([&row.month, &row.storage, &row.blocks, &fees, &row.net]))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_are_sorted_and_add_up_to_the_totals() {
        let months = [
            MonthlyEarnings { year: 2028, month: 1, storage: 5, blocks: 7, fees: 20 },
            MonthlyEarnings { year: 2027, month: 12, storage: 1, blocks: 2, fees: 0 },
        ];
        let mut text = Vec::new();
        write_csv(&build_rows(&months, 106, 9), &mut text).unwrap();
        let expected = "month,storage,blocks,fees,net\nearlier,100,0,,100\n2027-12,1,2,0,3\n2028-01,5,7,20,-8\n";
        assert_eq!(String::from_utf8(text).unwrap(), expected);
        assert_eq!(build_rows(&months, 6, 9).len(), 2);
    }
}
