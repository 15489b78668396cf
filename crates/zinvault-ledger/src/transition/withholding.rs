//! Applies orders, and records where the deals lie that they withhold.

use super::Transition;
use crate::balance::BalanceCause;
use crate::error::{BatchError, FormatError, ProofError, ensure};
use crate::records::KeyedSignature;
use crate::withholding::{
    DealLocations, EXPIRED_ACCOUNT_ID, Order, OrderKind, OrderScope, RecordedOrder, WithholdingBatch,
    WithholdingRecord, strip_repetition,
};

/// Bounds the length of a proof. A scope's earlier orders remain only in their blocks.
const MAX_KEPT_ORDERS: usize = 16;

impl Transition<'_> {
    pub(crate) fn apply_withholding(&mut self, batch: &WithholdingBatch) -> Result<(), BatchError> {
        let key = batch.signers.first().ok_or(FormatError::BadSignature)?.key;
        match batch.record {
            WithholdingRecord::Order(ref order @ Order { account_id: Some(account_id), .. }) => {
                let account = self.state.get_account(&account_id).ok_or(BatchError::UnknownAccount { account_id })?;
                ensure!(account.key == key, BatchError::WrongKey { key });
                self.apply_order(order)
            }
            WithholdingRecord::Order(ref order) => {
                self.authenticate_treasury(&batch.signers)?;
                self.apply_order(order)
            }
            WithholdingRecord::Locations(ref locations) => {
                self.authenticate_operator(locations.operator_id, key)?;
                self.apply_locations(locations)
            }
        }?;
        self.require_burial();
        Ok(())
    }

    pub(crate) fn authenticate_treasury(&self, signers: &[KeyedSignature]) -> Result<(), FormatError> {
        let treasury = &self.state.constants.treasury;
        let found = signers.iter().filter(|signer| treasury.keys.contains(&signer.key)).count();
        let threshold = treasury.threshold;
        (found >= threshold as usize).then_some(()).ok_or(FormatError::BelowTreasuryThreshold { found, threshold })
    }

    fn apply_order(&mut self, order: &Order) -> Result<(), BatchError> {
        // Every node has the founding file, and the chain depends on its tickets.
        let mut founding_entries = self.state.constants.founding_deals.entries.iter();
        ensure!(founding_entries.all(|entry| entry.file_id != order.file_id), BatchError::Stale);
        let mut orders = self.state.list_orders(order.scope()).to_vec();
        let (found, expected) = (order.sequence, self.state.compute_next_order_sequence(order.scope()));
        ensure!(found == expected, BatchError::WrongNonce { found, expected });
        orders.truncate(strip_repetition(&orders).len());
        let last_kind = orders.last().map_or(OrderKind::Reinstate, |last| last.order.kind);
        // A repetition is free, so an account must not add a scope to the state with each one.
        let is_repeatable = !orders.is_empty()
            || order.account_id.is_none_or(|account_id| order.scope() == OrderScope::for_cancellations(account_id));
        let (height, timestamp_ms) = (self.height(), self.state.timestamp_ms());
        orders.push(RecordedOrder { order: order.clone(), height, timestamp_ms });
        if last_kind == order.kind && is_repeatable && self.parameters.rules().cancels_pending_records {
            self.state.globals.withholdings.orders.insert(order.scope().compute_key(), orders);
            return Ok(());
        }
        ensure!(order.kind != last_kind, BatchError::Stale);
        if let (OrderKind::Withhold, Some(account_id)) = (order.kind, order.account_id) {
            let fee = self.parameters.compute_withholding_fee();
            self.debit_account(&account_id, fee, BalanceCause::WithholdingFee)?;
            self.state.globals.producer_pool += fee;
        }

        orders.drain(..orders.len().saturating_sub(MAX_KEPT_ORDERS));
        let withholdings = &mut self.state.globals.withholdings;
        let old_count = withholdings.scope_counts.remove(order.file_id).map_or(0, |count| *count);
        let new_count = if order.kind == OrderKind::Withhold { old_count + 1 } else { old_count - 1 };
        if new_count > 0 {
            withholdings.scope_counts.insert(order.file_id, new_count);
        } else if order.account_id.is_some() && self.parameters.rules().withholds_expired_deals {
            // Open obligations keep their exemption of the expired deals, whose records name no author.
            let scope = OrderScope { file_id: order.file_id, account_id: Some(EXPIRED_ACCOUNT_ID) };
            withholdings.orders.insert(scope.compute_key(), orders[orders.len() - 2..].to_vec());
        }
        withholdings.orders.insert(order.scope().compute_key(), orders);
        Ok(())
    }

    /// Skips the deals that are located already, or are not withheld.
    fn apply_locations(&mut self, locations: &DealLocations) -> Result<(), BatchError> {
        let DealLocations { volume_id, prefix, ref deals, .. } = *locations;
        let volume = self.state.get_volume(volume_id).ok_or(BatchError::UnknownVolume { volume_id })?;
        ensure!(volume.list_recorded_prefixes().any(|it| it == prefix), BatchError::UnknownPrefix { volume_id });
        let mut located_deals = Vec::new();
        for proof in deals {
            let (entry, file_id) = (&proof.entry, proof.entry.file_id);
            if self.state.is_withheld(entry) && !self.state.is_located(volume_id, entry) {
                ensure!(proof.verify(&prefix), ProofError::UnrecordedDeal { file_id });
                located_deals.push(self.state.build_located_deal(entry));
            }
        }
        ensure!(!located_deals.is_empty(), BatchError::Stale);
        located_deals.extend_from_slice(self.state.list_located_deals(volume_id, 0..u64::MAX));
        located_deals.sort_by_key(|deal| deal.positions.start);
        // The sort is stable, so a new record replaces the one from before the expiry.
        located_deals.dedup_by_key(|deal| deal.positions.start);
        self.state.globals.withholdings.located_deals.insert(volume_id, located_deals);
        Ok(())
    }
}
