//! Reads published manifests without an account.

use std::sync::Arc;

use zinvault_client::{AccountKey, Client, ClientError};
use zinvault_ledger::ids::FileId;

use crate::snapshot::Snapshot;
use crate::store::NetworkStore;
use crate::{Catalog, View};

/// Returns the paths of the published manifest `manifest_id`. It fails for a state of a catalog, which is encrypted.
pub async fn fetch_manifest_view(client: &Arc<Client>, manifest_id: FileId) -> Result<View, ClientError> {
    let account = AccountKey::generate_anonymous();
    let catalog = Catalog::open(NetworkStore::new(Arc::downgrade(client), client.network(), &account), account, None)?;
    catalog.read_revision(manifest_id).await?;
    let snapshot = Snapshot { head_id: Some(manifest_id), ..Snapshot::default() };
    let view = catalog.build_view(Arc::new(catalog.load_snapshot(snapshot, Default::default()).await));
    view.check_complete().map(|()| view)
}
