//! Ends a pass of a run: publishes its changes, and keeps earlier writes from replacing the paths that it has skipped.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use zinvault_catalog::PutPaths;
use zinvault_client::{FileDigest, run_blocking};

use super::{Run, apply_timeout};
use crate::naming::describe_local_file;
use crate::scan::Scan;
use crate::{ArchiveError, ArchivePath};

impl Run {
    /// A skipped path is written after all if a write from before the run has replaced it, and its local file is unchanged.
    pub(super) async fn publish_and_confirm(&self, scan: &Scan) -> Result<(), ArchiveError> {
        let (paths, catalog) =
            (std::mem::replace(&mut *self.paths.lock(), PutPaths::new(&self.catalog)), &self.catalog);
        let publication = async {
            let prefixes = scan.list_root_prefixes();
            if self.confirms_paths {
                catalog.confirm_paths(&paths, &prefixes).await?;
            }
            catalog.publish_changes().await?;
            if !paths.has_skipped_path() {
                return Ok(());
            }
            let view = catalog.fetch_view().await?;
            for (root, prefix) in scan.roots.iter().zip(&prefixes) {
                if root.is_revoked() {
                    continue;
                }
                for (path, file_id) in paths.list_replaced_paths(&view, prefix).await? {
                    let local_path = [root.path.as_os_str().as_bytes(), &path[root.name.as_bytes().len()..]].concat();
                    let digest =
                        run_blocking(move || FileDigest::from_file(OsStr::from_bytes(&local_path).as_ref())).await;
                    if digest.is_ok_and(|digest| digest.file_id != file_id) {
                        continue;
                    }
                    let deal = self.archive.client.find_deal(file_id, Some(catalog.account_id())).await?.entry;
                    self.count_replacement(view.find_entry(&path).await, &deal);
                    let path = ArchivePath::new(path).ok();
                    catalog.apply_change(describe_local_file(&view, &deal, path.as_ref(), root).await).await?;
                }
            }
            catalog.publish_changes().await
        };
        let result = apply_timeout(self.options.timeout, Box::pin(publication)).await;
        result.map_err(|error| ArchiveError::Unpublished(error.into()))
    }
}
