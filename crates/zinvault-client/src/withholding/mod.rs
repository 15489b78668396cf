//! Withholds and reinstates files, and decides from proven ledger state who may read one.

mod orders;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join_all;
use serde::Serialize;
use zinvault_ledger::batch::Batch;
use zinvault_ledger::ids::{AccountId, FileId, Height};
use zinvault_ledger::records::{KeyedSignature, Signable};
use zinvault_ledger::rules::Rules;
use zinvault_ledger::withholding::{
    Order, OrderKind, OrderScope, OrderStatus, RecordedOrder, WithholdingBatch, WithholdingRecord,
    compute_next_sequence,
};

pub(crate) use self::orders::OrderReader;
use crate::lookup::DealState;
use crate::time::format_timestamp;
use crate::transport::{CallError, Node};
use crate::wire::{ErrorCode, OwnerRequest, Request, SignedOwnerRequest, WireError, compute_order_lease};
use crate::{AccountKey, Client, ClientError, FileReader};

/// An order in a final block.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct OrderDocument {
    #[serde(flatten)]
    pub order: Order,
    pub height: Height,
    /// The block's time, in RFC 3339.
    pub recorded_at: String,
}

impl From<&RecordedOrder> for OrderDocument {
    fn from(RecordedOrder { order, height, timestamp_ms }: &RecordedOrder) -> Self {
        Self { order: order.clone(), height: *height, recorded_at: format_timestamp(*timestamp_ms) }
    }
}

impl OrderDocument {
    /// Builds the error for a read that this order forbids.
    pub(crate) fn build_read_error(&self) -> ClientError {
        ClientError::Refused(WireError::new(ErrorCode::Withheld, format!("file {} is {self}", self.order.file_id)))
    }
}

impl std::fmt::Display for OrderDocument {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { order: Order { kind, account_id, reason, .. }, recorded_at, .. } = self;
        let verb = if *kind == OrderKind::Withhold { "withheld" } else { "reinstated" };
        let author = account_id.map_or_else(|| "the treasury".into(), |id| format!("account {id:.12}"));
        write!(formatter, "{verb} by {author} ({recorded_at})")?;
        // The debug format escapes control characters.
        if reason.is_empty() { Ok(()) } else { write!(formatter, ": {reason:?}") }
    }
}

impl ClientError {
    /// Returns whether the ledger forbids the read.
    pub fn is_withheld(&self) -> bool {
        matches!(self, Self::Refused(refusal) if refusal.code == ErrorCode::Withheld)
    }
}

fn build_refusal(message: impl ToString) -> ClientError {
    ClientError::Refused(WireError::new(ErrorCode::InvalidRecord, message))
}

impl Node {
    /// Sends `request`, and again with the signature of `reader` if the node answers that the file is withheld.
    ///
    /// The node may hold each request for `wait`.
    pub(crate) async fn send_read_request<R: Request + Clone>(
        &self,
        client: &Client,
        request: &R,
        reader: Option<&AccountKey>,
        wait: Duration,
    ) -> Result<R::Response, CallError>
    where
        OwnerRequest<R>: Signable,
        SignedOwnerRequest<R>: Request<Response = R::Response>,
    {
        match (self.send_long_poll(request, wait).await, reader.zip(self.operator_id)) {
            (Err(CallError::Refused(refusal)), Some((reader, operator_id))) if refusal.code == ErrorCode::Withheld => {
                let request = OwnerRequest { account_id: reader.id, operator_id, request: request.clone() };
                Box::pin(self.send_long_poll(&request.sign(&client.network().id(), &reader.keyring), wait)).await
            }
            (result, _) => result,
        }
    }
}

impl Client {
    /// Reads the orders of `account_id`, or of the treasury, for a file.
    pub async fn get_order_status(
        &self,
        file_id: FileId,
        account_id: Option<AccountId>,
    ) -> Result<OrderStatus, ClientError> {
        self.state.orders.read_status(OrderScope { file_id, account_id }).await
    }

    /// Lists the orders that apply to the deals of `account_ids` for a file, oldest first.
    pub async fn list_orders(
        &self,
        file_id: FileId,
        account_ids: BTreeSet<AccountId>,
    ) -> Result<Vec<OrderDocument>, ClientError> {
        let authors = account_ids.into_iter().map(Some).chain([None]);
        let statuses = try_join_all(authors.map(|author| self.get_order_status(file_id, author))).await?;
        let mut orders = Vec::from_iter(statuses.iter().flat_map(|status| &status.orders).map(OrderDocument::from));
        orders.sort_by_key(|order| order.height);
        Ok(orders)
    }

    /// Finds the order that withholds the deals of `account_id` for a file. That of the treasury has precedence.
    pub async fn find_active_order(
        &self,
        file_id: FileId,
        account_id: AccountId,
    ) -> Result<Option<OrderDocument>, ClientError> {
        let statuses =
            try_join_all([None, Some(account_id)].map(|author| self.get_order_status(file_id, author))).await?;
        Ok(statuses.iter().find_map(OrderStatus::find_active_order).map(OrderDocument::from))
    }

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

    /// Fails if the file had withheld deals when the ledger last answered, unless the catalog of `reader_id` lists it.
    async fn check_known_orders(&self, file_id: FileId, reader_id: Option<AccountId>) -> Result<(), ClientError> {
        let status = self.state.orders.get_known_status(&OrderScope { file_id, account_id: None });
        if !status.is_some_and(|status| status.has_withheld_deals) {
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
        let deals = search.deals.iter().filter(|deal| !matches!(deal.state, DealState::Voided));
        let account_ids = BTreeSet::from_iter(deals.map(|deal| deal.entry.account_id));
        let find_order = async |id| Ok::<_, ClientError>((id, self.find_active_order(file_id, id).await?));
        let mut readable_ids = Vec::from_iter(reader_id);
        for (account_id, order) in try_join_all(account_ids.into_iter().map(find_order)).await? {
            readable_ids.extend(order.is_none().then_some(account_id));
            active_order = active_order.or(order);
        }
        if active_order.is_none() && search.index_error.is_none() && search.holder_error.is_none() {
            // No author of an order has a deal.
            return Ok(());
        }
        for account_id in readable_ids {
            // A holder can invent a deal, but not its receipt.
            match self.find_receipt(file_id, Some(account_id)).await {
                Ok(Some(_)) => return Ok(()),
                Ok(None) | Err(ClientError::NotFound { .. }) => {}
                Err(error) => search.holder_error = Some(error),
            }
        }
        match (search.into_error(file_id), active_order) {
            (ClientError::NotFound { .. }, Some(order)) => Err(order.build_read_error()),
            (error, _) => Err(error),
        }
    }

    /// Withholds or reinstates the account's deals for a file, and returns the order once it is final.
    ///
    /// If such an order is in force already, it returns that one and pays nothing.
    pub async fn issue_order(
        &self,
        account: &AccountKey,
        file_id: FileId,
        kind: OrderKind,
        reason: String,
    ) -> Result<OrderDocument, ClientError> {
        let orders = self.get_order_status(file_id, Some(account.id)).await?.orders;
        if let Some(last) = orders.last().filter(|last| last.order.kind == kind) {
            return Ok(last.into());
        }
        let order =
            Order { kind, file_id, account_id: Some(account.id), sequence: compute_next_sequence(&orders), reason };
        if kind == OrderKind::Withhold
            && let Err(ClientError::NotFound { .. }) = self.find_deal(file_id, Some(account.id)).await
        {
            let message =
                format!("account {} has no deal for file {file_id}, and can withhold only its own", account.id);
            return Err(build_refusal(message));
        }
        let signer = WithholdingRecord::Order(order.clone()).sign(&self.network().id(), &account.keyring).signer;
        self.submit_order(order, vec![signer]).await
    }

    /// Submits `order`, again after each block, until it or an order of the same kind and `sequence` is final.
    pub async fn submit_order(&self, order: Order, signers: Vec<KeyedSignature>) -> Result<OrderDocument, ClientError> {
        let version = self.light_client.fetch_state_version().await?;
        if !Rules::for_version(version).has_withholding {
            return Err(build_refusal(format!(
                "the network runs protocol version {version}, which has no withholding"
            )));
        }
        let batch = Batch::Withholding(WithholdingBatch { record: WithholdingRecord::Order(order.clone()), signers });
        batch.clone().verify(&self.network().id()).map_err(build_refusal)?;
        let mut was_accepted = false;
        loop {
            let position = self.get_chain_position();
            let submission = match self.get_order_status(order.file_id, order.account_id).await {
                Ok(status) => match find_recorded_order(&order, &status)? {
                    Some(recorded) => {
                        let lease_end = tokio::time::sleep(compute_order_lease(self.network().time_unit()));
                        tokio::join!(self.wait_until_state_is_visible(), lease_end);
                        return Ok(recorded.into());
                    }
                    None => self.submit_batch(batch.clone()).await,
                },
                Err(error) => Err(error),
            };
            match submission {
                Ok(()) => was_accepted = true,
                Err(error) if !was_accepted => return Err(error),
                // Nodes also refuse the order while a block that is not final yet has it.
                Err(_) => {}
            }
            self.wait_for_chain_change(position).await;
        }
    }
}

/// Returns `None` if `order` can be the next one of its scope, and fails if it is neither that nor the last one.
fn find_recorded_order<'a>(order: &Order, status: &'a OrderStatus) -> Result<Option<&'a RecordedOrder>, ClientError> {
    let Order { kind, file_id, sequence, .. } = *order;
    let (last, next_sequence) = (status.orders.last(), compute_next_sequence(&status.orders));
    if last.is_some_and(|last| (last.order.kind, last.order.sequence) == (kind, sequence)) {
        return Ok(last);
    }
    Err(build_refusal(match (kind, status.find_active_order()) {
        (OrderKind::Withhold, Some(_)) => format!("this author withholds file {file_id} already"),
        (OrderKind::Reinstate, None) => format!("this author has no order that withholds file {file_id}"),
        _ if sequence != next_sequence => format!("the order's sequence is {sequence}, expected {next_sequence}"),
        _ => return Ok(None),
    }))
}
