//! `zinvault audit`.

use anyhow::{Result, ensure};
use zinvault_client::{AuditVerdict, CopyAudit, FileAudit};
use zinvault_ledger::ids::REPLICA_COUNT;

use super::history::DealArguments;
use super::read::resolve_file_id;
use super::session::read_optional_key;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    deal: DealArguments,
    /// The number of random 1 KiB chunks that each holder must prove.
    #[arg(long, value_name = "COUNT", default_value_t = 64, value_parser = clap::value_parser!(u64).range(1..))]
    samples: u64,
}

pub async fn audit_file(arguments: Arguments, output: Output) -> Result<()> {
    let Arguments { deal: DealArguments { source, account, config }, samples } = arguments;
    let audit = config
        .run_with_client(async |client, config| {
            let reader = read_optional_key(config).unwrap_or_default();
            Ok(client
                .audit_file(resolve_file_id(client, config, &source).await?, account, samples, reader.as_deref())
                .await?)
        })
        .await?;
    output.print_result(&audit, format_audit(&audit))?;
    let (file_id, failure_count) = (audit.file_id, audit.count_failures());
    ensure!(failure_count == 0, "{failure_count} of {REPLICA_COUNT} copies of file {file_id} did not pass the audit");
    Ok(())
}

fn format_audit(audit: &FileAudit) -> String {
    let format_copy = |CopyAudit { operator_id, verdict }: &CopyAudit| match verdict {
        AuditVerdict::Passed => format!("\n  operator {operator_id}: passed"),
        AuditVerdict::InvalidProof { cause } => format!("\n  operator {operator_id}: invalid proof: {cause}"),
        AuditVerdict::NoProof { cause } => format!("\n  operator {operator_id}: no proof: {cause}"),
    };
    let title = format!("{}: {} of {} chunks of each copy", audit.file_id, audit.sample_count, audit.chunk_count);
    std::iter::once(title).chain(audit.replicas.iter().map(format_copy)).collect()
}
