//! `zinvault treasury submit`.
//!
//! The command has no key, so repeating a recorded order cannot cancel its signed successor, which may be in a pool.
//! A repetition therefore says that it has changed nothing, and fails if `data_dir` shows that a successor was sent.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use zinvault_client::Client;
use zinvault_ledger::codec::hash_value;
use zinvault_ledger::ids::NetworkId;
use zinvault_ledger::records::KeyedSignature;
use zinvault_ledger::withholding::{Order, OrderKind, compute_next_sequence};

use crate::commands::client::withholding::describe_order;
use crate::output::Output;

/// The orders whose submission has begun and not succeeded. Each is an empty file, if there is a `data_dir`.
struct UnfinishedOrders {
    directory: Option<PathBuf>,
    network_id: NetworkId,
}

impl UnfinishedOrders {
    fn new(data_directory: Option<&Path>, network_id: NetworkId) -> Self {
        Self { directory: data_directory.map(|directory| directory.join("treasury-orders")), network_id }
    }

    fn get_path(&self, order: &Order) -> Option<PathBuf> {
        let id = hash_value("unfinished-order", &(self.network_id, order.file_id, order.kind, order.sequence));
        Some(self.directory.as_ref()?.join(id.to_string()))
    }

    fn insert_order(&self, order: &Order) -> Result<()> {
        let Some(path) = self.get_path(order) else { return Ok(()) };
        zinvault_fs::replace_file(&path, &[], zinvault_fs::DEFAULT_MODE)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// A file that stays has no effect, since the order's sequence is used.
    fn remove_order(&self, order: &Order) {
        let _ = self.get_path(order).map(std::fs::remove_file);
    }

    /// Fails if an order that undoes the recorded `order` was sent with `next_sequence`.
    fn check_no_reversal(&self, order: &Order, next_sequence: u64) -> Result<()> {
        let (kind, command) = match order.kind {
            OrderKind::Withhold => (OrderKind::Reinstate, "withhold"),
            OrderKind::Reinstate => (OrderKind::Withhold, "reinstate"),
        };
        let path = self.get_path(&Order { kind, sequence: next_sequence, ..order.clone() });
        ensure!(
            !path.map_or(Ok(false), |path| path.try_exists())?,
            "this order is in force, but an unfinished `treasury submit` has sent the opposite one, which may still \
             take effect; to cancel that, sign and submit `treasury {command} {} --sequence {next_sequence}`",
            order.file_id
        );
        Ok(())
    }
}

/// Submits `order`, and prints its effect once it is final.
pub async fn submit_order(
    client: &Client,
    data_directory: Option<&Path>,
    (order, signers): (Order, Vec<KeyedSignature>),
    output: Output,
) -> Result<()> {
    let unfinished_orders = UnfinishedOrders::new(data_directory, client.network().id());
    let next_sequence = compute_next_sequence(&client.get_order_status(order.file_id, order.account_id).await?.orders);
    let is_repetition = order.sequence < next_sequence;
    if !is_repetition {
        unfinished_orders.insert_order(&order)?;
    }
    let document = client.submit_order(order.clone(), signers).await?;
    unfinished_orders.remove_order(&order);
    if is_repetition {
        unfinished_orders.check_no_reversal(&order, next_sequence)?;
    }
    let (mut fields, mut text) = describe_order(client, document).await;
    fields["already_applied"] = is_repetition.into();
    if is_repetition {
        text += "\nThe order was recorded before. Submitting it again CANCELS NO LATER ORDER that the treasurers have signed.";
    }
    output.print_result(&fields, text)
}

#[cfg(test)]
mod tests {
    use zinvault_ledger::Hash;

    use super::*;

    #[test]
    fn repeated_order_fails_while_its_unfinished_reversal_has_the_next_sequence() {
        let directory = tempfile::tempdir().unwrap();
        let open_orders = |network_id| UnfinishedOrders::new(Some(directory.path()), network_id);
        let build_order = |kind, sequence| Order {
            kind,
            file_id: Hash([1; 32]),
            account_id: None,
            sequence,
            reason: "sealed".into(),
        };
        let (repeated, orders) = (build_order(OrderKind::Withhold, 0), open_orders(Hash::ZERO));
        orders.insert_order(&build_order(OrderKind::Withhold, 1)).unwrap();
        orders.check_no_reversal(&repeated, 1).unwrap();

        open_orders(Hash::ZERO).insert_order(&build_order(OrderKind::Reinstate, 1)).unwrap();
        let message = orders.check_no_reversal(&repeated, 1).unwrap_err().to_string();
        assert!(message.contains(&format!("treasury withhold {} --sequence 1", repeated.file_id)), "{message}");
        orders.check_no_reversal(&repeated, 2).unwrap();
        orders.check_no_reversal(&Order { file_id: Hash::ZERO, ..repeated.clone() }, 1).unwrap();
        open_orders(Hash([2; 32])).check_no_reversal(&repeated, 1).unwrap();
    }
}
