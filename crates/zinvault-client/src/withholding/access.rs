//! Decides who may read a file, from proven orders or, while the ledger does not answer, from the last known ones.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all, try_join_all};
use zinvault_ledger::ids::{AccountId, FileId};
use zinvault_ledger::withholding::OrderStatus;

use super::{OrderDocument, PublicStatus};
use crate::time::get_current_time_ms;
use crate::{AccountKey, Client, ClientError, FileReader};

/// The most files whose access [`refresh_known_orders`] checks in one interval.
const REFRESH_BATCH_LENGTH: usize = 32;
/// The production profile's time unit. A shorter one does not make a busy node answer sooner.
const MIN_REFUSAL_WAIT: Duration = Duration::from_secs(10);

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
        let check_file =
            |file_id| join(client.check_read_access(file_id, None), client.record_local_deals(file_id)).boxed();
        let checks = join_all(batch.into_iter().map(check_file));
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
        let reader_id = reader.as_ref().map(|reader| reader.id);
        self.run_permitted_read(file_id, reader_id, self.open_file_as(file_id, reader)).await
    }

    /// Like [`Client::check_read_access`] without a reader. A proof from the last 2 s may answer it.
    pub async fn check_public_access(&self, file_id: FileId) -> Result<(), ClientError> {
        match self.state.orders.get_public_status(file_id) {
            PublicStatus::Proven => Ok(()),
            _ => Box::pin(self.check_read_access(file_id, None)).await,
        }
    }

    /// Runs `read` beside [`Client::check_read_access`], unless the result of that check is known.
    pub(crate) async fn run_permitted_read<T>(
        &self,
        file_id: FileId,
        reader_id: Option<AccountId>,
        read: impl Future<Output = Result<T, ClientError>>,
    ) -> Result<T, ClientError> {
        let orders = &self.state.orders;
        if !orders.may_have_orders() || orders.get_public_status(file_id) == PublicStatus::Proven {
            return read.await;
        }
        let (access, result) = tokio::join!(Box::pin(self.check_read_access(file_id, reader_id)), read);
        access.and(result)
    }

    /// Fails if every unexpired deal for the file is withheld, and none belongs to `reader_id`.
    ///
    /// If the ledger does not answer within a time unit, the last proven orders apply, since one holder alone must
    /// suffice for a read. If they would refuse it, the ledger gets [`MIN_REFUSAL_WAIT`].
    pub async fn check_read_access(&self, file_id: FileId, reader_id: Option<AccountId>) -> Result<(), ClientError> {
        let (time_unit, mut query) = (self.network().time_unit(), Box::pin(self.get_order_status(file_id, None)));
        let mut status = tokio::time::timeout(time_unit, &mut query).await;
        if status.is_err() && self.check_known_orders(file_id, reader_id).boxed().await.is_err() {
            status = tokio::time::timeout(MIN_REFUSAL_WAIT.saturating_sub(time_unit), query).await;
        }
        match status {
            Ok(Ok(status)) if status.has_withheld_deals => {
                match Box::pin(self.find_readable_deal(file_id, reader_id, &status)).await {
                    // The last known order says more than which node has not answered.
                    Err(error @ ClientError::Unavailable(_)) => {
                        self.check_known_orders(file_id, reader_id).boxed().await.and(Err(error))
                    }
                    result => result,
                }
            }
            Ok(Ok(_)) => Ok(()),
            _ => self.check_known_orders(file_id, reader_id).boxed().await,
        }
    }

    /// Fails if the file was withheld when the ledger last answered, unless `reader_id` is known to have stored it.
    async fn check_known_orders(&self, file_id: FileId, reader_id: Option<AccountId>) -> Result<(), ClientError> {
        let orders = &self.state.orders;
        if !orders.is_known_withheld(file_id) || reader_id.is_some_and(|id| orders.has_unexpired_deal(file_id, id)) {
            return Ok(());
        }
        if let Some(reader_id) = reader_id
            && let Some(history) = self.find_deal_history(&reader_id)
            && let Ok(true) =
                tokio::time::timeout(self.network().time_unit(), history.has_known_file(&reader_id, &file_id)).await
        {
            return Ok(());
        }
        // The gateway's web page looks for "was withheld".
        Err(ClientError::Unavailable(format!("file {file_id} was withheld, and no node proves its current orders")))
    }

    /// Verifies the receipts of the accounts with an open catalog, so that they can read the file during an outage.
    async fn record_local_deals(&self, file_id: FileId) {
        let deals = self.lookup.search_volumes(file_id, None, usize::MAX).await.deals;
        let live_deals = deals.iter().filter(|deal| deal.is_live(get_current_time_ms()));
        for account_id in BTreeSet::from_iter(live_deals.map(|deal| deal.entry.account_id)) {
            if self.find_deal_history(&account_id).is_some()
                && !self.state.orders.has_unexpired_deal(file_id, account_id)
            {
                let _ = self.record_latest_deal(file_id, account_id).await;
            }
        }
    }

    /// Records the latest receipt of `account_id`, and returns whether there is one.
    async fn record_latest_deal(&self, file_id: FileId, account_id: AccountId) -> Result<bool, ClientError> {
        match Box::pin(self.find_deal(file_id, Some(account_id))).await {
            Ok(deal) => Ok(deal.receipt.inspect(|receipt| self.state.orders.record_deal(receipt.entry())).is_some()),
            Err(ClientError::NotFound { .. }) => Ok(false),
            Err(error) => Err(error),
        }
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
        if reader_id.is_some_and(|id| self.state.orders.has_unexpired_deal(file_id, id)) {
            return Ok(());
        }
        let mut search = self.lookup.search_volumes(file_id, None, usize::MAX).await;
        let is_search_complete = search.index_error.is_none() && search.holder_error.is_none();
        let account_ids = BTreeSet::from_iter(search.deals.iter().map(|deal| deal.entry.account_id));
        let find_order = async |id| Ok::<_, ClientError>((id, self.find_active_order(file_id, id).await?));
        let (mut public_ids, now_ms) = (Vec::new(), get_current_time_ms());
        for (account_id, order) in try_join_all(account_ids.into_iter().map(find_order)).await? {
            let has_live_deal = search.deals.iter().any(|it| it.entry.account_id == account_id && it.is_live(now_ms));
            public_ids.extend((order.is_none() && has_live_deal).then_some(account_id));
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
            match self.record_latest_deal(file_id, account_id).await {
                Ok(true)
                    if public_ids.contains(&account_id)
                        && self.state.orders.has_unexpired_deal(file_id, account_id) =>
                {
                    self.state.orders.set_public_owner(file_id, account_id);
                    return Ok(());
                }
                Ok(true) if reader_id == Some(account_id) => return Ok(()),
                Ok(_) => {}
                Err(error) => search.holder_error = Some(error),
            }
        }
        match (search.into_error(file_id), active_order) {
            (ClientError::NotFound { .. }, Some(order)) => Err(order.build_read_error()),
            (error, _) => Err(error),
        }
    }
}
