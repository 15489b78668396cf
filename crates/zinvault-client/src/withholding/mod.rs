//! Withholds and reinstates files, and decides from proven ledger state who may read one.

mod access;
mod lease;
mod orders;
mod submission;

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::try_join_all;
use serde::Serialize;
use zinvault_ledger::ids::{AccountId, FileId, Height};
use zinvault_ledger::records::Signable;
use zinvault_ledger::withholding::{Order, OrderKind, OrderScope, OrderStatus, RecordedOrder, strip_repetition};

pub(crate) use self::access::refresh_known_orders;
pub(crate) use self::lease::PublicStatus;
pub(crate) use self::orders::OrderReader;
use crate::time::format_timestamp;
use crate::transport::{CallError, Node};
use crate::wire::{ErrorCode, OwnerRequest, Request, SignedOwnerRequest, WireError};
use crate::{AccountKey, Client, ClientError};

/// An order in a final block.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct OrderDocument {
    #[serde(flatten)]
    pub order: Order,
    pub height: Height,
    /// The block's time, in RFC 3339.
    pub recorded_at: String,
}

/// A final order, and its effect together with other deals and orders.
#[derive(Debug, Serialize)]
pub struct OrderResult {
    #[serde(flatten)]
    pub order: OrderDocument,
    /// Whether anybody may read the file now. `None` if too few operators answer.
    pub is_public: Option<bool>,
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
        let mut orders = Vec::from_iter(
            statuses.iter().flat_map(|status| strip_repetition(&status.orders)).map(OrderDocument::from),
        );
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
}
