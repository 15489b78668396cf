//! Submits orders so that no earlier, pending order of the same author overrides them.

use zinvault_ledger::batch::Batch;
use zinvault_ledger::ids::{Credits, FileId};
use zinvault_ledger::records::KeyedSignature;
use zinvault_ledger::withholding::{
    Order, OrderKind, OrderScope, RecordedOrder, WithholdingBatch, WithholdingRecord, compute_next_sequence,
    strip_repetition,
};

use super::{OrderDocument, OrderResult};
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
        if order.scope() == OrderScope::for_cancellations(account.id) {
            return Err(build_refusal(format!("file id {file_id} is reserved, and no file has it")));
        }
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
            orders = if orders.is_empty() {
                self.finalize_first_sequence(account, &order).await?
            } else {
                order.sequence = compute_next_sequence(&orders);
                self.finalize_sequence(&order, self.sign_order(account, order.clone()), orders).await?
            };
            if let Some(effective) = find_effective_order(&orders, kind) {
                self.wait_until_order_is_enforced().await;
                return Ok(effective);
            }
            if orders.is_empty() && kind == OrderKind::Reinstate {
                return Err(build_conflict_error(&order, &orders));
            }
        }
    }

    /// Computes what the account of `order` would pay for it now.
    pub async fn quote_order(&self, order: &Order) -> Result<Credits, ClientError> {
        let is_free = order.kind == OrderKind::Reinstate
            || find_effective_order(&self.fetch_scope_orders(order).await?, order.kind).is_some();
        Ok(if is_free { 0 } else { self.get_recent_parameters().await.compute_withholding_fee() })
    }

    /// Finds out whether the file of the final `order` is public.
    pub async fn describe_order_effect(&self, order: OrderDocument) -> OrderResult {
        let is_public = match self.check_read_access(order.order.file_id, None).await {
            Ok(()) => Some(true),
            Err(error) => error.is_withheld().then_some(false),
        };
        OrderResult { order, is_public }
    }

    /// Submits `order`, again after each block, until it or an order of the same kind and `sequence` is final.
    pub async fn submit_order(&self, order: Order, signers: Vec<KeyedSignature>) -> Result<OrderDocument, ClientError> {
        let batch = Batch::Withholding(WithholdingBatch { record: WithholdingRecord::Order(order.clone()), signers });
        let orders = self.finalize_sequence(&order, batch, self.fetch_scope_orders(&order).await?).await?;
        let effective = find_effective_order(&orders, order.kind).filter(|it| it.order.sequence <= order.sequence);
        let recorded = effective.or_else(|| orders.last().filter(|last| last.order == order).map(OrderDocument::from));
        let document = recorded.ok_or_else(|| build_conflict_error(&order, &orders))?;
        self.wait_until_order_is_enforced().await;
        Ok(document)
    }

    fn sign_order(&self, account: &AccountKey, order: Order) -> Batch {
        WithholdingRecord::Order(order).sign_batch(&self.network().id(), &[&account.keyring])
    }

    async fn wait_until_order_is_enforced(&self) {
        let lease_end = tokio::time::sleep(compute_order_lease(self.network().time_unit()));
        tokio::join!(self.wait_until_state_is_visible(), lease_end);
    }

    /// Like [`Self::finalize_sequence`], in a scope without orders. There a reinstatement only cancels pending ones.
    async fn finalize_first_sequence(
        &self,
        account: &AccountKey,
        order: &Order,
    ) -> Result<Vec<RecordedOrder>, ClientError> {
        let OrderScope { file_id, account_id } = OrderScope::for_cancellations(account.id);
        let cancellation =
            Order { kind: OrderKind::Reinstate, file_id, account_id, sequence: 0, reason: String::new() };
        let sequence = compute_next_sequence(&self.fetch_scope_orders(&cancellation).await?);
        let submitted = if order.kind == OrderKind::Withhold { order } else { &cancellation };
        order.validate_format().map_err(build_refusal)?;
        self.submit_until_final(self.sign_order(account, Order { sequence, ..submitted.clone() }), || async {
            let is_cancelled = compute_next_sequence(&self.fetch_scope_orders(&cancellation).await?) > sequence;
            if is_cancelled {
                self.wait_until_state_is_visible().await;
            }
            Ok(Some(self.fetch_scope_orders(order).await?).filter(|orders| is_cancelled || !orders.is_empty()))
        })
        .await
    }

    async fn fetch_scope_orders(&self, order: &Order) -> Result<Vec<RecordedOrder>, ClientError> {
        Ok(self.get_order_status(order.file_id, order.account_id).await?.orders)
    }

    /// Submits `order` after `orders` until any final order has its `sequence`, and returns the orders of its scope.
    async fn finalize_sequence(
        &self,
        order: &Order,
        batch: Batch,
        mut orders: Vec<RecordedOrder>,
    ) -> Result<Vec<RecordedOrder>, ClientError> {
        batch.clone().verify(&self.network().id()).map_err(build_refusal)?;
        let is_applicable = |orders: &[RecordedOrder]| order.sequence == compute_next_sequence(orders);
        if !is_applicable(&orders) {
            self.wait_for_pending_records().await?;
            orders = self.fetch_scope_orders(order).await?;
        }
        if is_applicable(&orders) { self.submit_until_sequence_is_used(order, batch).await } else { Ok(orders) }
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
