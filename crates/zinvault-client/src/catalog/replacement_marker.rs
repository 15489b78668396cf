//! Tells later processes with the same directory that an entry in flight may replace a path's content.
//!
//! Until its deal is final, the entry of an interrupted `put` is in no view. A later write of the path's current
//! content must not be skipped then, because only a new record makes that entry's guard fail.
//!
//! A marker is an empty file. It names one version of a path, so the path's next write makes it obsolete.

use std::path::{Path, PathBuf};

use zinvault_ledger::codec;

use super::{Catalog, Entry, View};
use crate::ClientError;

fn build_marker_path(directory: Option<&Path>, entry: &Entry) -> Option<PathBuf> {
    let hash = blake3::hash(&codec::encode(&(entry.modified_at_ms, &entry.path)));
    Some(directory?.join(hash.to_hex().as_str()))
}

impl View {
    pub(super) fn has_replacement_marker(&self, entry: &Entry) -> bool {
        build_marker_path(self.marker_directory.as_deref(), entry).is_some_and(|path| path.exists())
    }
}

impl Catalog {
    /// Call it before a write that replaces `entry` is sent.
    pub(crate) async fn create_replacement_marker(&self, entry: &Entry) -> Result<(), ClientError> {
        let Some(path) = build_marker_path(self.marker_directory.as_deref(), entry) else { return Ok(()) };
        let message = format!("cannot create the marker file {path:?}");
        let task = tokio::task::spawn_blocking(move || {
            let directory = zinvault_fs::get_parent_directory(&path);
            zinvault_fs::create_directory(directory)?;
            std::fs::File::create(&path)?;
            zinvault_fs::sync_directory(directory)
        });
        let result = task.await.map_err(std::io::Error::from).flatten();
        result.map_err(|cause| ClientError::Catalog(format!("{message}: {cause}")))
    }

    /// Call it once `entry` has been replaced. A marker that cannot be removed has no effect.
    pub(crate) async fn remove_replacement_marker(&self, entry: &Entry) {
        if let Some(path) = build_marker_path(self.marker_directory.as_deref(), entry) {
            drop(tokio::fs::remove_file(path).await);
        }
    }
}
