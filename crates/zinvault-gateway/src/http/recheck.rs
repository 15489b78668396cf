//! Reads a name again between the transfer of a conditional upload and its payment.

use std::time::Duration;

use tokio::time::timeout;
use zinvault_catalog::{Catalog, Entry};
use zinvault_client::time::get_current_time_ms;

use crate::accounts::QUOTE_TIMEOUT;

/// Reads the entry of `path`, which is `Some(None)` if it has none. After `refresh_timeout` it uses the last known
/// state, which is no older than the one that accepted the upload.
///
/// Returns `None` if the entry has expired or the catalog is unreadable. The write's guard enforces the condition in
/// any case.
pub(super) async fn read_current_entry(
    catalog: &Catalog,
    path: &[u8],
    refresh_timeout: Duration,
) -> Option<Option<Entry>> {
    let view = timeout(refresh_timeout, catalog.get_recent_view()).await;
    let view = view.unwrap_or_else(|_| catalog.get_local_view()).with_manifest_terms();
    let entry = timeout(QUOTE_TIMEOUT, view.find_entry(path)).await.ok()?;
    let is_expired = entry.as_ref().is_some_and(|entry| entry.is_expired(get_current_time_ms()));
    (view.check_complete().is_ok() && !is_expired).then_some(entry)
}
