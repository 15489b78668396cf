//! `zinvault statement`.

use anyhow::{Context, Result};
use serde::Serialize;
use zinvault_archive::{LineKind, StatementLine};
use zinvault_client::time::format_timestamp;
use zinvault_ledger::ids::FileId;

use super::report::{escape_cell, format_path};
use super::session::ArchiveArguments;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    archive: ArchiveArguments,
    /// Print CSV with a header line.
    #[arg(long)]
    csv: bool,
}

const CSV_HEADER: [&str; 8] = ["time", "type", "amount", "file_id", "size", "expires_at", "path", "reference"];

#[derive(Serialize)]
struct Row {
    time: Option<String>,
    r#type: LineKind,
    amount: i128,
    file_id: Option<FileId>,
    size: Option<u64>,
    expires_at: Option<String>,
    path: Option<String>,
    reference: Option<String>,
}

impl From<StatementLine> for Row {
    fn from(line: StatementLine) -> Self {
        let (file_id, deal) = line.deal.unzip();
        Self {
            time: line.time_ms.map(format_timestamp),
            r#type: line.kind,
            amount: line.amount,
            file_id,
            size: deal.map(|deal| deal.size),
            expires_at: deal.filter(|deal| deal.is_saved).map(|deal| format_timestamp(deal.expires_at_ms)),
            path: line.path.map(|path| path.to_string_lossy().into()),
            reference: line.reference,
        }
    }
}

fn write_csv(rows: impl Iterator<Item = Row>, destination: impl std::io::Write) -> csv::Result<()> {
    let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(destination);
    writer.write_record(CSV_HEADER)?;
    for row in rows {
        writer.serialize(Row { path: row.path.map(escape_cell), reference: row.reference.map(escape_cell), ..row })?;
    }
    Ok(writer.flush()?)
}

fn format_row(row: &Row) -> String {
    let subject = row.path.clone().or(row.reference.clone()).or(row.file_id.map(|file_id| file_id.to_string()));
    let (time, kind) = (row.time.as_deref().unwrap_or("-"), serde_json::json!(row.r#type));
    let kind = kind.as_str().unwrap_or_default();
    let text =
        format!("{time:24}  {kind:16} {:>+20}  {}", row.amount, format_path(subject.unwrap_or_default().as_ref()));
    text.trim_end().to_owned()
}

pub async fn show_statement(arguments: Arguments, output: Output) -> Result<()> {
    anyhow::ensure!(!(arguments.csv && output.is_json()), "--csv and --json exclude each other");
    let operation = arguments.archive.run_with_archive(async |archive, _| {
        let view = archive.catalog()?.fetch_view().await?;
        let mut rows = archive.build_statement(&view).await?.into_iter().map(Row::from);
        if arguments.csv {
            write_csv(rows, std::io::stdout().lock()).context("cannot write to stdout")?;
        } else {
            rows.try_for_each(|row| output.print_result(&row, format_row(&row)))?;
        }
        view.check_complete()?;
        Ok(view.check_unexpired().await?)
    });
    operation.await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_stay_text_in_a_spreadsheet() {
        let (path, reference) = (Some("=SUM(A1),\"x\"".into()), Some("\t@bank".into()));
        let line = StatementLine { kind: LineKind::Deal, time_ms: None, amount: -5, deal: None, path, reference };
        let mut text = Vec::new();
        write_csv([line.into()].into_iter(), &mut text).unwrap();
        let expected = format!("{}\n,deal,-5,,,,\"'=SUM(A1),\"\"x\"\"\",\t'@bank\n", CSV_HEADER.join(","));
        assert_eq!(String::from_utf8(text).unwrap(), expected);
    }
}
