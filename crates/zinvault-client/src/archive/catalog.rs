//! An account's manifests. The ledger names the newest, and each names the one before it.

use std::collections::HashSet;
use std::path::Path;

use futures::{Stream, StreamExt, TryStreamExt};
use tempfile::NamedTempFile;
use zinvault_ledger::ids::FileId;

use super::download::download_to_temporary_file;
use super::manifest::{ManifestBuilder, ManifestReader};
use super::{Archive, ArchiveError, ArchivePath, IoContext, ManifestEntry};
use crate::{Content, FileDigest, UploadRequest};

/// Describes one manifest.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ManifestSummary {
    pub manifest_id: FileId,
    pub root_names: Vec<ArchivePath>,
    pub file_count: u64,
}

fn add_manifest_context<T>(manifest_id: FileId, result: std::io::Result<T>) -> Result<T, ArchiveError> {
    result.or_else(|error| Err(error).with_path("read manifest", Path::new(&manifest_id.to_string())))
}

impl Archive {
    /// Returns the id of the account's newest manifest, as of the last final block.
    pub async fn get_newest_manifest_id(&self) -> Result<Option<FileId>, ArchiveError> {
        Ok(self.client.get_account(self.account.id).await?.manifest_id)
    }

    /// Lists `manifest_id` and the manifests before it, newest first.
    pub fn list_manifests(
        &self,
        manifest_id: Option<FileId>,
    ) -> impl Stream<Item = Result<ManifestSummary, ArchiveError>> + Unpin {
        self.open_manifests(manifest_id).map_ok(|(manifest_id, ManifestReader { header, .. })| ManifestSummary {
            manifest_id,
            root_names: header.root_names,
            file_count: header.entry_count,
        })
    }

    /// Lists the newest version of every path in `manifest_id` and the manifests before it.
    pub fn list_entries(
        &self,
        manifest_id: Option<FileId>,
    ) -> impl Stream<Item = Result<ManifestEntry, ArchiveError>> + Unpin {
        let mut seen_paths = HashSet::new();
        self.open_manifests(manifest_id)
            .map_ok(|(id, reader)| futures::stream::iter(reader.map(move |entry| add_manifest_context(id, entry))))
            .try_flatten()
            .try_filter(move |entry| std::future::ready(seen_paths.insert(entry.path.compute_hash())))
    }

    fn open_manifests(
        &self,
        manifest_id: Option<FileId>,
    ) -> impl Stream<Item = Result<(FileId, ManifestReader), ArchiveError>> + Unpin {
        let open_manifest = move |manifest_id: Option<FileId>| async move {
            let Some(manifest_id) = manifest_id else { return Ok(None) };
            let path = std::env::temp_dir().join(manifest_id.to_string());
            let file = download_to_temporary_file(self.client.open_file(manifest_id).await?, &path).await?;
            let reader = add_manifest_context(manifest_id, ManifestReader::new(file.into_file()))?;
            let previous_manifest_id = reader.header.previous_manifest_id;
            Ok(Some(((manifest_id, reader), previous_manifest_id)))
        };
        futures::stream::try_unfold(manifest_id, open_manifest).boxed()
    }

    /// Writes the manifest that would follow `newest_id`, unless the last manifest of these roots has the same entries.
    pub(super) async fn prepare_manifest(
        &self,
        builder: &mut ManifestBuilder,
        newest_id: Option<FileId>,
    ) -> Result<PreparedManifest, ArchiveError> {
        let header = builder.build_header(newest_id);
        let mut manifests = self.open_manifests(newest_id);
        while let Some((manifest_id, earlier)) = manifests.try_next().await? {
            if earlier.header.entries_hash == header.entries_hash {
                return Ok(PreparedManifest::Unchanged(manifest_id));
            }
            if earlier.header.root_names.iter().any(|name| header.root_names.contains(name)) {
                break;
            }
        }
        let (file, digest) = builder.write_file(newest_id).with_path("write a manifest in", &std::env::temp_dir())?;
        Ok(PreparedManifest::New(file, digest))
    }

    /// Stores the manifest and makes it the account's newest. The ledger never names a manifest that is not saved.
    pub(super) async fn publish_manifest(&self, mut builder: ManifestBuilder) -> Result<FileId, ArchiveError> {
        loop {
            let newest_id = self.get_newest_manifest_id().await?;
            let (file, digest) = match self.prepare_manifest(&mut builder, newest_id).await? {
                PreparedManifest::Unchanged(manifest_id) => return Ok(manifest_id),
                PreparedManifest::New(file, digest) => (file, digest),
            };
            let content = Content::File { path: file.path().into(), offset: 0 };
            self.client.upload_file(&UploadRequest::new(self.account.clone(), digest, content)).await?;
            if self.client.replace_manifest_id(&self.account, newest_id, digest.file_id).await? {
                return Ok(digest.file_id);
            }
            tracing::info!("another run stored a manifest meanwhile; appending this one after it");
        }
    }
}

/// See [`Archive::prepare_manifest`].
pub(super) enum PreparedManifest {
    Unchanged(FileId),
    New(NamedTempFile, FileDigest),
}
