//! Ends a pass of a run: publishes its changes, and keeps earlier writes from replacing the paths that it has skipped.

use super::{Run, apply_timeout};
use crate::archive::naming::describe_local_file;
use crate::archive::scan::Scan;
use crate::archive::{ArchiveError, ArchivePath};

impl Run {
    /// A skipped path that has changed meanwhile is written after all, since that change may have begun before the run.
    pub(super) async fn publish_and_confirm(&self, scan: &Scan) -> Result<(), ArchiveError> {
        let (paths, catalog) = (std::mem::take(&mut *self.paths.lock()), &self.catalog);
        let publication = async {
            let prefixes = scan.list_root_prefixes();
            catalog.confirm_paths(&paths, &prefixes).await?;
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
