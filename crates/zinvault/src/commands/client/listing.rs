//! `zinvault ls`, `zinvault restore` and `zinvault publish`, which need only the account's key and the genesis file.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use zinvault_archive::{Archive, ArchiveError, ArchivePath};
use zinvault_catalog::{
    Catalog, CatalogClient, ManifestEntry, PathVersion, Revision, View, encode_manifest, get_real_time, is_at_or_below,
};
use zinvault_client::UploadRequest;
use zinvault_client::time::{format_timestamp, get_current_time_ms};
use zinvault_ledger::ids::FileId;

use super::report::{Reporter, describe_path, format_path, merge_fields};
use super::session::{ArchiveArguments, PaymentArguments};
use crate::output::Output;

#[derive(clap::Args)]
struct SelectionArguments {
    /// Only this path of the catalog and the paths below it.
    #[arg(value_name = "PATH")]
    path: Option<OsString>,
    #[command(flatten)]
    archive: ArchiveArguments,
    /// Use this earlier state of the catalog, from `ls --manifests`, or this published manifest.
    #[arg(long, value_name = "MANIFEST_ID")]
    manifest: Option<FileId>,
    /// Use the versions that were current at this time in UTC, such as `2027-01-08T17:00:00Z`.
    #[arg(long, value_name = "TIME", value_parser = parse_time_ms, conflicts_with = "manifest")]
    as_of: Option<u64>,
}

fn parse_time_ms(text: &str) -> Result<u64> {
    let time = humantime::parse_rfc3339(text).context("expected a time in UTC, such as 2027-01-08T17:00:00Z")?;
    Ok(time.duration_since(std::time::UNIX_EPOCH)?.as_millis().try_into()?)
}

impl SelectionArguments {
    async fn fetch_view(&self, archive: &Archive) -> Result<View> {
        Ok(match (self.manifest, self.as_of) {
            (Some(revision_id), _) => archive.catalog()?.fetch_revision_view(revision_id).await?,
            (_, Some(time_ms)) => {
                let view = archive.catalog()?.fetch_view().await?;
                report_expired_part(&view).await;
                view.rewind_tree(&*archive.catalog()?, self.get_path(), time_ms).await?
            }
            _ => archive.catalog()?.fetch_view().await?,
        })
    }

    async fn run_with_view(&self, operation: impl AsyncFnOnce(&Archive, View) -> Result<()>) -> Result<()> {
        self.archive.run_with_view(self.manifest, async |archive| self.fetch_view(archive).await, operation).await
    }

    fn get_path(&self) -> &[u8] {
        let path = self.path.as_deref().unwrap_or_default().as_bytes();
        path.strip_suffix(b"/").unwrap_or(path)
    }

    /// Fails if `view` was incomplete or has expired, or if the selected path has no entries.
    async fn check_results(&self, view: &View, has_entries: bool) -> Result<()> {
        view.check_complete()?;
        view.check_unexpired().await?;
        let path = String::from_utf8_lossy(self.get_path()).into_owned();
        ensure!(has_entries || path.is_empty(), ArchiveError::UnknownPath { path });
        Ok(())
    }
}

async fn report_expired_part(view: &View) {
    if view.has_expired_part().await {
        tracing::warn!(
            "a part of the catalog has expired with all its files, so its versions and deletions are missing"
        );
    }
}

fn to_path(bytes: &[u8]) -> &Path {
    Path::new(OsStr::from_bytes(bytes))
}

#[derive(clap::Args)]
pub struct ListArguments {
    #[command(flatten)]
    selection: SelectionArguments,
    /// List the catalog's states after each `put` of a directory, newest first, instead of its files.
    #[arg(long, conflicts_with_all = ["versions", "path", "as_of"])]
    manifests: bool,
    /// List every version of each path with its deals, and every deletion.
    #[arg(long, conflicts_with = "as_of")]
    versions: bool,
}

pub async fn list_files(arguments: ListArguments, output: Output) -> Result<()> {
    let ListArguments { selection, manifests, versions } = arguments;
    let operation = selection.run_with_view(async |archive, view| {
        let path = selection.get_path();
        let has_entries = match (manifests, versions) {
            (true, _) => return print_revisions(&*archive.catalog()?, &view, output).await,
            (_, true) => print_versions(&view, path, output).await?,
            // A published manifest may list the deals of another account.
            _ if selection.manifest.is_some() => print_entries(&view, path, output).await?,
            _ => print_entries(&view.clone().with_manifest_terms(), path, output).await?,
        };
        selection.check_results(&view, has_entries).await
    });
    operation.await
}

async fn print_entries(view: &View, path: &[u8], output: Output) -> Result<bool> {
    let (mut entries, mut has_entries) = (view.list_tree(path), false);
    while let Some(entry) = entries.read_entry().await {
        let (file_id, size, path) =
            (entry.digest.file_id, entry.get_content_digest().size, format_path(entry.as_path()));
        let remarks = [(entry.is_private(), "  (private)"), (entry.is_expired(get_current_time_ms()), "  (expired)")];
        let remark = String::from_iter(remarks.into_iter().filter_map(|(is_shown, text)| is_shown.then_some(text)));
        output.print_result(&entry.to_document(), format_args!("{file_id} {size:>12}  {path}{remark}"))?;
        has_entries = true;
    }
    Ok(has_entries)
}

async fn print_versions(view: &View, path: &[u8], output: Output) -> Result<bool> {
    report_expired_part(view).await;
    let (rules, mut files, mut rows) = (view.read_renewal_rules().await, view.list_files(), Vec::new());
    while let Some(mut file) = files.read_file().await {
        let (is_renewed, mut versions) = (rules.is_renewed(&file), std::mem::take(&mut file.history));
        versions.append(&mut file.rejected_versions);
        if versions.is_empty() && file.get_latest_deal().is_some() {
            versions.push(PathVersion { path: Vec::new(), modified_at_ms: 0, token: None });
        }
        file.versions.clear();
        versions.retain(|version| is_at_or_below(&version.path, path));
        rows.extend(versions.into_iter().map(|version| (version, is_renewed, Some(file.clone()))));
    }
    let deletions = view.list_deletions().await.into_iter().filter(|deletion| is_at_or_below(&deletion.path, path));
    rows.extend(deletions.map(|deletion| (deletion, false, None)));
    rows.sort_by(|(left, ..), (right, ..)| (&left.path, right.modified_at_ms).cmp(&(&right.path, left.modified_at_ms)));
    rows.dedup_by_key(|(version, _, file)| (version.path.clone(), file.as_ref().map(|file| file.file_id)));
    let mut previous_path = None;
    for (version, is_renewed, file) in &rows {
        let (modified_at, path) = (get_real_time(version.modified_at_ms).map(format_timestamp), to_path(&version.path));
        let time = modified_at.as_deref().unwrap_or("-");
        let author = version.token.as_ref().map_or(String::new(), |token| format!("  (by {})", token.escape_debug()));
        let Some(file) = file else {
            let fields = json!({"modified_at": modified_at, "current": false, "deleted": true, "token": version.token});
            let text = format!("{:64} {:>12}  {time:24}  deleted  {}{author}", "-", "-", format_path(path));
            output.print_result(&merge_fields(describe_path(path), fields), text)?;
            continue;
        };
        // Of a path's rows with the current content, only the newest is current.
        let is_current = view.find_entry(&version.path).await.is_some_and(|entry| entry.digest.file_id == file.file_id)
            && previous_path.replace(&version.path) != Some(&version.path);
        let deals = file.deals.iter().filter(|deal| deal.is_saved).map(|deal| {
            let [recorded_at, expires_at] = [deal.recorded_at_ms, deal.expires_at_ms].map(format_timestamp);
            json!({"recorded_at": recorded_at, "expires_at": expires_at, "height": deal.height, "price": deal.price})
        });
        let (file_id, size) = (file.file_id, file.size);
        let fields = json!({
            "file_id": file_id,
            "size": size,
            "modified_at": modified_at,
            "expires_at": file.get_latest_deal().map(|deal| format_timestamp(deal.expires_at_ms)),
            "current": is_current,
            "renew": is_renewed,
            "token": version.token,
            "deals": Vec::from_iter(deals),
        });
        let state = if is_current { "current" } else { "earlier" };
        let remark = if *is_renewed { "" } else { "  (not renewed)" };
        let text = format!("{file_id} {size:>12}  {time:24}  {state}  {}{author}{remark}", format_path(path));
        output.print_result(&merge_fields(describe_path(path), fields), text)?;
    }
    Ok(!rows.is_empty())
}

async fn print_revisions(catalog: &Catalog, view: &View, output: Output) -> Result<()> {
    for Revision { file_id: revision_id, root_names, changed_path_count, .. } in catalog.list_revisions(view).await? {
        let roots: Vec<_> = root_names.iter().map(|name| format_path(to_path(name))).collect();
        let fields = json!({"manifest_id": revision_id, "file_count": changed_path_count, "roots": roots});
        output.print_result(&fields, format!("{revision_id} {changed_path_count:>9} files  {}", roots.join(", ")))?;
    }
    Ok(())
}

#[derive(clap::Args)]
pub struct RestoreArguments {
    #[command(flatten)]
    selection: SelectionArguments,
    /// The directory to restore into. Files that exist in it are never replaced.
    #[arg(long, short, value_name = "DIR")]
    output: PathBuf,
}

pub async fn restore_files(arguments: RestoreArguments, output: Output) -> Result<()> {
    let RestoreArguments { selection, output: output_directory } = arguments;
    let operation = selection.run_with_view(async |archive, view| {
        let (path, reporter) = (selection.get_path(), Reporter::new(output));
        if view.list_tree(path).read_entry().await.is_none() && view.list_empty_directories(path).await.is_empty() {
            selection.check_results(&view, false).await?;
            anyhow::bail!("the catalog of account {} lists no files", archive.account.id);
        }
        archive.restore_files(&view, path, &output_directory, |report| reporter.report_file(report)).await?;
        view.check_complete()?;
        reporter.check_no_failures()
    });
    operation.await
}

#[derive(clap::Args)]
pub struct PublishArguments {
    #[command(flatten)]
    selection: SelectionArguments,
    /// Publish every path of the catalog.
    #[arg(long, required_unless_present = "path", conflicts_with = "path")]
    all: bool,
    #[command(flatten)]
    payment: PaymentArguments,
}

pub async fn publish_listing(arguments: PublishArguments, output: Output) -> Result<()> {
    let PublishArguments { selection, all, payment } = arguments;
    ensure!(all || !selection.get_path().is_empty(), "PATH is empty; pass --all to publish every path");
    let operation = selection.archive.run_with_archive(async |archive, _| {
        let (view, client) = (selection.fetch_view(archive).await?, &archive.client);
        let path = selection.get_path();
        let stored_entries = archive.list_stored_entries(&view, path).await?;
        selection.check_results(&view, view.list_tree(path).read_entry().await.is_some()).await?;
        let mut entries = Vec::new();
        for entry in stored_entries.into_iter().filter(|entry| !entry.is_directory_marker()) {
            if archive.is_private_entry(&entry).await? {
                tracing::warn!("skipping {:?}, which is private", entry.as_path());
                continue;
            }
            // An S3 key may have components such as `..`, which a manifest cannot hold.
            match ArchivePath::new(entry.path) {
                Ok(path) => entries.push(ManifestEntry { path, digest: entry.digest }),
                Err(error) => tracing::warn!("skipping a file, since {error}"),
            }
        }
        ensure!(!entries.is_empty(), "the catalog of account {} lists no files to publish", archive.account.id);
        let request = UploadRequest::from_bytes(archive.account.clone(), encode_manifest(None, &entries)?);
        let (manifest_id, file_count) = (request.digest.file_id, entries.len());
        if payment.dry_run {
            let price = client.quote_unnamed_upload(&request).await?;
            let text = format!("a manifest of {file_count} paths costs {price} credits");
            return output.print_result(&json!({"file_count": file_count, "price": price}), text);
        }
        tokio::time::timeout(payment.get_timeout(client), client.upload_file(&request)).await??;
        archive.publish_catalog(payment.get_timeout(client)).await?;
        let text = format!("published {file_count} paths; anyone lists them with `ls --manifest {manifest_id}`");
        output.print_result(&json!({"manifest_id": manifest_id, "file_count": file_count}), text)
    });
    operation.await
}
