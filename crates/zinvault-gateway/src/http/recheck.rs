//! Reads a name again between the transfer of a conditional upload and its payment.

use std::time::Duration;

use tokio::time::timeout;
use zinvault_catalog::{Catalog, Entry};
use zinvault_client::time::get_current_time_ms;

use crate::accounts::QUOTE_TIMEOUT;

/// Finds the unexpired entry of `path`. After `refresh_timeout` it uses the last known state, which is no older than
/// the one that accepted the upload.
///
/// Also returns `None` if the catalog is unreadable, since the write's guard enforces the condition in any case.
pub(super) async fn find_current_entry(catalog: &Catalog, path: &[u8], refresh_timeout: Duration) -> Option<Entry> {
    let view = timeout(refresh_timeout, catalog.get_recent_view()).await;
    let view = view.unwrap_or_else(|_| catalog.get_local_view()).with_manifest_terms();
    let entry = timeout(QUOTE_TIMEOUT, view.find_entry(path)).await.ok()??;
    (view.check_complete().is_ok() && !entry.is_expired(get_current_time_ms())).then_some(entry)
}
