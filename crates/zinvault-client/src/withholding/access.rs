//! Decides who may read a file, from proven orders or, while the ledger does not answer, from the last known ones.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use zinvault_ledger::ids::{AccountId, FileId};
use zinvault_ledger::withholding::OrderStatus;

use super::OrderDocument;
use crate::lookup::DealState;
use crate::{AccountKey, Client, ClientError, FileReader};

/// The most files whose access [`refresh_known_orders`] checks in one interval.
const REFRESH_BATCH_LENGTH: usize = 32;

/// Checks the files with known orders in rotation, so that an outage finds a recent verdict. It never returns.
pub(crate) async fn refresh_known_orders(client: Weak<Client>, interval: Duration) {
    let mut file_ids = Vec::new();
    loop {
        tokio::time::sleep(interval).await;
        let Some(client) = client.upgrade() else { continue };
        if file_ids.is_empty() {
            file_ids = client.state.orders.list_files_with_withheld_deals();
        }
        let batch = file_ids.split_off(file_ids.len().saturating_sub(REFRESH_BATCH_LENGTH));
        let checks = join_all(batch.into_iter().map(|file_id| client.check_read_access(file_id, None).boxed()));
        // The checks record their verdicts. The timeout bounds how long this task keeps a dropped client alive.
        let _ = tokio::time::timeout(3 * interval, checks).await;
    }
}

impl Client {
    /// Like [`Client::open_file_as`], but it also fails if a holder serves a withheld deal.
    pub async fn open_permitted_file(
        self: &Arc<Self>,
        file_id: FileId,
        reader: Option<Arc<AccountKey>>,
    ) -> Result<FileReader, ClientError> {
        if !self.state.orders.may_have_orders() {
            return self.open_file_as(file_id, reader).await;
        }
        let check = Box::pin(self.check_read_access(file_id, reader.as_ref().map(|reader| reader.id)));
        let (access, file) = tokio::join!(check, self.open_file_as(file_id, reader));
        access.and(file)
    }

    /// Fails if every deal for the file is withheld, and none belongs to `reader_id`.
    ///
    /// If the ledger does not answer within a time unit, the last proven orders apply, since one holder alone must
    /// suffice for a read.
    pub async fn check_read_access(&self, file_id: FileId, reader_id: Option<AccountId>) -> Result<(), ClientError> {
        let status = tokio::time::timeout(self.network().time_unit(), self.get_order_status(file_id, None)).await;
        match status {
            Ok(Ok(status)) if status.has_withheld_deals => {
                Box::pin(self.find_readable_deal(file_id, reader_id, &status)).await
            }
            Ok(Ok(_)) => Ok(()),
            _ => self.check_known_orders(file_id, reader_id).boxed().await,
        }
    }

    /// Fails if the file was withheld when the ledger last answered, unless the catalog of `reader_id` lists it.
    async fn check_known_orders(&self, file_id: FileId, reader_id: Option<AccountId>) -> Result<(), ClientError> {
        if !self.state.orders.is_known_withheld(file_id) {
            return Ok(());
        }
        if let Some(catalog) = reader_id.and_then(|id| self.catalogs.find_catalog(&id))
            && let Ok(Some(_)) =
                tokio::time::timeout(self.network().time_unit(), catalog.get_local_view().find_file(&file_id)).await
        {
            return Ok(());
        }
        Err(ClientError::Unavailable(format!("file {file_id} was withheld, and no node proves its current orders")))
    }

    async fn find_readable_deal(
        &self,
        file_id: FileId,
        reader_id: Option<AccountId>,
        treasury_status: &OrderStatus,
    ) -> Result<(), ClientError> {
        let mut active_order = treasury_status.find_active_order().map(OrderDocument::from);
        if let Some(order) = active_order.take_if(|_| reader_id.is_none()) {
            return Err(order.build_read_error());
        }
        let mut search = self.lookup.search_volumes(file_id, None, usize::MAX).await;
        let is_search_complete = search.index_error.is_none() && search.holder_error.is_none();
        let deals = search.deals.iter().filter(|deal| !matches!(deal.state, DealState::Voided));
        let account_ids = BTreeSet::from_iter(deals.map(|deal| deal.entry.account_id));
        let find_order = async |id| Ok::<_, ClientError>((id, self.find_active_order(file_id, id).await?));
        let mut public_ids = Vec::new();
        for (account_id, order) in try_join_all(account_ids.into_iter().map(find_order)).await? {
            public_ids.extend(order.is_none().then_some(account_id));
            active_order = active_order.or(order);
        }
        self.state.orders.retain_public_owner(file_id, |owner_id| public_ids.contains(owner_id) || !is_search_complete);
        if active_order.is_none() && is_search_complete {
            // No author of an order has a deal.
            if let Some(&owner_id) = public_ids.first() {
                self.state.orders.set_public_owner(file_id, owner_id);
            }
            return Ok(());
        }
        for account_id in public_ids.iter().copied().chain(reader_id) {
            // A holder can invent a deal, but not its receipt.
            match self.find_receipt(file_id, Some(account_id)).await {
                Ok(Some(_)) => {
                    if public_ids.contains(&account_id) {
                        self.state.orders.set_public_owner(file_id, account_id);
                    }
                    return Ok(());
                }
                Ok(None) | Err(ClientError::NotFound { .. }) => {}
                Err(error) => search.holder_error = Some(error),
            }
        }
        match (search.into_error(file_id), active_order) {
            (ClientError::NotFound { .. }, Some(order)) => Err(order.build_read_error()),
            (error, _) => Err(error),
        }
    }
}
