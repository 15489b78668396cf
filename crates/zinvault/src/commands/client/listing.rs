//! `zinvault ls` and `zinvault restore`, which need only the account's key and the genesis file.

use std::path::PathBuf;

use anyhow::{Context, Result};
use futures::TryStreamExt;
use serde_json::json;
use zinvault_client::FileDigest;
use zinvault_client::archive::{Archive, ManifestSummary};
use zinvault_ledger::ids::FileId;

use super::report::{Reporter, describe_path, format_path, merge_fields};
use super::session::ArchiveArguments;
use crate::output::Output;

#[derive(clap::Args)]
struct ManifestArguments {
    #[command(flatten)]
    archive: ArchiveArguments,
    /// Use the files as of this manifest, from `ls --manifests`, instead of the newest.
    #[arg(long, value_name = "MANIFEST_ID")]
    manifest: Option<FileId>,
}

impl ManifestArguments {
    async fn select_manifest(&self, archive: &Archive) -> Result<Option<FileId>> {
        Ok(if self.manifest.is_some() { self.manifest } else { archive.get_newest_manifest_id().await? })
    }
}

#[derive(clap::Args)]
pub struct ListArguments {
    #[command(flatten)]
    selection: ManifestArguments,
    /// List the manifests, newest first, instead of their files.
    #[arg(long)]
    manifests: bool,
}

pub async fn list_files(ListArguments { selection, manifests }: ListArguments, output: Output) -> Result<()> {
    let operation = selection.archive.run_with_archive(async |archive, _| {
        let manifest_id = selection.select_manifest(archive).await?;
        if manifests {
            return archive
                .list_manifests(manifest_id)
                .err_into()
                .try_for_each(async |it| print_manifest(it, output))
                .await;
        }
        let mut entries = archive.list_entries(manifest_id);
        while let Some(entry) = entries.try_next().await? {
            let (path, FileDigest { file_id, sha256, size }) = (entry.path.as_path(), entry.digest);
            let fields = merge_fields(describe_path(path), json!({"file_id": file_id, "sha256": sha256, "size": size}));
            output.print_result(&fields, format_args!("{file_id} {size:>12}  {}", format_path(path)))?;
        }
        Ok(())
    });
    operation.await
}

fn print_manifest(
    ManifestSummary { manifest_id, root_names, file_count }: ManifestSummary,
    output: Output,
) -> Result<()> {
    let roots: Vec<_> = root_names.iter().map(|name| format_path(name.as_path())).collect();
    let fields = json!({"manifest_id": manifest_id, "file_count": file_count, "roots": roots});
    output.print_result(&fields, format_args!("{manifest_id} {file_count:>9} files  {}", roots.join(", ")))
}

#[derive(clap::Args)]
pub struct RestoreArguments {
    #[command(flatten)]
    selection: ManifestArguments,
    /// The directory to restore into. Files that exist in it are never replaced.
    #[arg(long, short, value_name = "DIR")]
    output: PathBuf,
}

pub async fn restore_files(arguments: RestoreArguments, output: Output) -> Result<()> {
    let operation = arguments.selection.archive.run_with_archive(async |archive, _| {
        let manifest_id = (arguments.selection.select_manifest(archive).await?)
            .with_context(|| format!("account {} has stored no manifest", archive.account.id))?;
        let reporter = Reporter::new(output);
        archive.restore_files(manifest_id, &arguments.output, |report| reporter.report_file(report)).await?;
        reporter.check_no_failures()
    });
    operation.await
}
