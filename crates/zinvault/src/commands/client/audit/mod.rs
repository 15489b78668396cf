//! `zinvault audit`.

mod auditor;
mod premis;
mod progress;
mod record;
mod report;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use serde_json::json;
use tokio_util::task::AbortOnDropHandle;
use zinvault_client::AuditScope;

use self::auditor::Auditor;
use self::progress::ProgressFile;
use self::record::{FileResult, Record, Summary};
use self::report::Format;
use super::history::DealArguments;
use super::report::{format_path, merge_fields};
use super::selection::Selection;
use super::session::read_optional_key;
use crate::output::Output;

/// High enough to fill look-up batches on distant links. The client bounds the memory of their transfers.
const MAX_CONCURRENT_FILES: usize = 1024;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    deal: DealArguments,
    /// The number of random 1 KiB chunks that each holder must prove.
    #[arg(long, value_name = "COUNT", default_value_t = 64, value_parser = clap::value_parser!(u64).range(1..))]
    samples: u64,
    /// Also read every byte of each holder's copy, and compute its SHA-256.
    #[arg(long)]
    full: bool,
    /// Write each file's result to this file, and print only failures. An interrupted run resumes from `FILE.partial`.
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// The report's format [default: by its extension, `.csv`, `.json` or `.xml`].
    #[arg(long, requires = "report")]
    format: Option<Format>,
}

pub async fn audit_files(arguments: Arguments, output: Output) -> Result<()> {
    let Arguments { deal: DealArguments { source, account, config }, samples, full, report, format } = arguments;
    let select_format = |path: PathBuf| {
        let format = format.or_else(|| Format::from_extension(&path));
        anyhow::Ok((format.context("--report needs --format, or the extension .csv, .json or .xml")?, path))
    };
    let report = report.map(select_format).transpose()?;
    let operation = config.run_with_client(async |client, config| {
        let reader = read_optional_key(config).unwrap_or_default();
        let selection = Selection::resolve(client, config, &source).await?;
        let parameters = json!({
            "network_id": client.network().id(),
            "source": format_path(source.as_ref()),
            "auditor_account_id": reader.as_ref().map(|reader| reader.id),
            "account_id": account,
            "full": full,
            "samples": samples,
        });
        let scope = AuditScope { sample_count: samples, reads_all_bytes: full };
        let auditor = Arc::new(Auditor::new(client.clone(), reader, account, scope));
        let Some((format, path)) = report else { return print_audits(&auditor, &selection, output).await };
        let mut progress = ProgressFile::open(&path, &parameters)?;
        let previous_path = progress.get_last_path();
        let handle_record = |record: Record| {
            if record.result != FileResult::Passed {
                output.print_result(&record, &record)?;
            }
            progress.append_record(&record)
        };
        let result = audit_selection(&auditor, &selection, previous_path.as_deref(), handle_record).await;
        result.context("the report is not written yet; the same command resumes")?;
        let summary = progress.finish_report(|progress, file| format.write_report(&parameters, progress, file))?;
        let fields = merge_fields(json!(summary), json!({"report_path": path.to_string_lossy()}));
        output.print_result(&fields, format_args!("{summary}; wrote {}", format_path(&path)))?;
        summary.check_no_failures()
    });
    operation.await
}

async fn print_audits(auditor: &Arc<Auditor>, selection: &Selection, output: Output) -> Result<()> {
    if let Selection::File(file) = selection {
        let record = auditor.audit_file(file).await?;
        output.print_result(&record, &record)?;
        ensure!(record.result != FileResult::Failed, "{}", record.cause.unwrap_or_default());
        return Ok(());
    }
    let mut summary = Summary::default();
    let print_record = |record: Record| {
        summary.add_record(&record);
        output.print_result(&record, &record)
    };
    audit_selection(auditor, selection, None, print_record).await?;
    tracing::info!("{summary}");
    summary.check_no_failures()
}

/// Passes the record of each file after `previous_path` to `handle_record`, in order.
///
/// A record for an incomplete catalog precedes that of any file after the gap, so a resumed run cannot hide the gap.
async fn audit_selection(
    auditor: &Arc<Auditor>,
    selection: &Selection,
    previous_path: Option<&[u8]>,
    mut handle_record: impl FnMut(Record) -> Result<()>,
) -> Result<()> {
    let start_audit = |file| AbortOnDropHandle::new(tokio::spawn(auditor.clone().build_record(file)));
    let records = selection.list_files(previous_path).map(start_audit).buffered(MAX_CONCURRENT_FILES);
    let (mut records, mut is_complete) = (std::pin::pin!(records), true);
    loop {
        let record = records.next().await.transpose()?.transpose()?;
        if is_complete && let Err(error) = selection.check_complete() {
            is_complete = false;
            handle_record(Record::for_incomplete_catalog(&error))?;
        }
        match record {
            Some(record) => handle_record(record)?,
            None => return Ok(()),
        }
    }
}
