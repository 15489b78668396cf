//! Submits orders so that no earlier, pending order of the same author overrides them.

use zinvault_ledger::batch::Batch;
use zinvault_ledger::ids::FileId;
use zinvault_ledger::records::{KeyedSignature, Signable};
use zinvault_ledger::rules::Rules;
use zinvault_ledger::withholding::{
    Order, OrderKind, RecordedOrder, WithholdingBatch, WithholdingRecord, compute_next_sequence, strip_repetition,
};

use super::OrderDocument;
use crate::wire::{ErrorCode, WireError, compute_order_lease};
use crate::{AccountKey, Client, ClientError};

fn build_refusal(message: impl ToString) -> ClientError {
    ClientError::Refused(WireError::new(ErrorCode::InvalidRecord, message))
}

/// Returns the one of `orders` that is in force, if it has `kind`.
fn find_effective_order(orders: &[RecordedOrder], kind: OrderKind) -> Option<OrderDocument> {
    strip_repetition(orders).last().filter(|last| last.order.kind == kind).map(OrderDocument::from)
}

impl Client {
    /// Withholds or reinstates the account's deals for a file, and returns the order once it is final.
    ///
    /// If such an order is in force already, it cancels any pending order, returns the one in force and pays nothing.
    pub async fn issue_order(
        &self,
        account: &AccountKey,
        file_id: FileId,
        kind: OrderKind,
        reason: String,
    ) -> Result<OrderDocument, ClientError> {
        let mut order = Order { kind, file_id, account_id: Some(account.id), sequence: 0, reason };
        let mut orders = self.fetch_scope_orders(&order).await?;
        if kind == OrderKind::Withhold
            && find_effective_order(&orders, kind).is_none()
            && let Err(ClientError::NotFound { .. }) = self.find_deal(file_id, Some(account.id)).await
        {
            let message =
                format!("account {} has no deal for file {file_id}, and can withhold only its own", account.id);
            return Err(build_refusal(message));
        }
        loop {
            order.sequence = compute_next_sequence(&orders);
            let signer = WithholdingRecord::Order(order.clone()).sign(&self.network().id(), &account.keyring).signer;
            orders = self.finalize_sequence(&order, vec![signer], orders).await?;
            if let Some(effective) = find_effective_order(&orders, kind) {
                return Ok(effective);
            }
        }
    }

    /// Submits `order`, again after each block, until it or an order of the same kind and `sequence` is final.
    pub async fn submit_order(&self, order: Order, signers: Vec<KeyedSignature>) -> Result<OrderDocument, ClientError> {
        let orders = self.finalize_sequence(&order, signers, self.fetch_scope_orders(&order).await?).await?;
        let effective = find_effective_order(&orders, order.kind).filter(|it| it.order.sequence <= order.sequence);
        effective.ok_or_else(|| build_conflict_error(&order, &orders))
    }

    async fn fetch_scope_orders(&self, order: &Order) -> Result<Vec<RecordedOrder>, ClientError> {
        Ok(self.get_order_status(order.file_id, order.account_id).await?.orders)
    }

    /// Submits `order` after `orders` until any final order has its `sequence`, and returns the orders of its scope.
    async fn finalize_sequence(
        &self,
        order: &Order,
        signers: Vec<KeyedSignature>,
        mut orders: Vec<RecordedOrder>,
    ) -> Result<Vec<RecordedOrder>, ClientError> {
        let version = self.light_client.fetch_state_version().await?;
        let rules = Rules::for_version(version);
        if !rules.has_withholding {
            return Err(build_refusal(format!(
                "the network runs protocol version {version}, which has no withholding"
            )));
        }
        let batch = Batch::Withholding(WithholdingBatch { record: WithholdingRecord::Order(order.clone()), signers });
        batch.clone().verify(&self.network().id()).map_err(build_refusal)?;
        let next_sequence = compute_next_sequence(&orders);
        let is_repetition = find_effective_order(&orders, order.kind).is_some();
        if order.sequence > next_sequence || (orders.is_empty() && order.kind == OrderKind::Reinstate) {
            return Err(build_conflict_error(order, &orders));
        }
        if order.sequence < next_sequence || (is_repetition && !rules.cancels_pending_records) {
            self.wait_for_pending_records().await?;
            orders = self.fetch_scope_orders(order).await?;
        } else {
            orders = self.submit_until_sequence_is_used(order, batch).await?;
        }
        if find_effective_order(&orders, order.kind).is_some() {
            let lease_end = tokio::time::sleep(compute_order_lease(self.network().time_unit()));
            tokio::join!(self.wait_until_state_is_visible(), lease_end);
        }
        Ok(orders)
    }

    async fn submit_until_sequence_is_used(
        &self,
        order: &Order,
        batch: Batch,
    ) -> Result<Vec<RecordedOrder>, ClientError> {
        self.submit_until_final(batch, || async {
            let orders = self.fetch_scope_orders(order).await?;
            Ok((compute_next_sequence(&orders) > order.sequence).then_some(orders))
        })
        .await
    }
}

/// Explains why `order` is neither in force nor the successor of `orders`.
fn build_conflict_error(order: &Order, orders: &[RecordedOrder]) -> ClientError {
    let Order { kind, file_id, sequence, .. } = *order;
    build_refusal(match (kind, find_effective_order(orders, OrderKind::Withhold)) {
        (OrderKind::Withhold, Some(_)) => format!("this author withholds file {file_id} already"),
        (OrderKind::Reinstate, None) => format!("this author has no order that withholds file {file_id}"),
        _ => format!("the order's sequence is {sequence}, expected {}", compute_next_sequence(orders)),
    })
}
