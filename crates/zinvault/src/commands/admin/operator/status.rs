//! `zinvault operator status` and `list`.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use serde_json::{Value, json};
use zinvault_client::{Client, DeclaredFields};
use zinvault_ledger::ids::{OperatorId, REPLICA_COUNT};
use zinvault_ledger::operator::{Membership, Operator};
use zinvault_ledger::parameters::Parameters;

use crate::output::{Output, format_declaration};

/// All operators as of a recent final block, with what the ledger's decisions about one of them depend on.
pub struct Roster {
    pub operators: Vec<Operator>,
    weights: BTreeMap<OperatorId, u64>,
    pub parameters: Parameters,
    pub ledger_time_ms: u64,
}

impl Roster {
    pub async fn fetch(client: &Client) -> Result<Self> {
        let (operators, status, checkpoint) =
            tokio::try_join!(client.list_operators(), client.fetch_parameters(), client.fetch_checkpoint())?;
        let ids_by_key = BTreeMap::from_iter(operators.iter().map(|it| (it.keys.signing_key, it.id)));
        // The voter set follows a key rotation only with the next epoch.
        let weights = BTreeMap::from_iter(checkpoint.voters.voters.iter().map(|voter| {
            let operator_id = ids_by_key.get(&voter.signing_key).copied();
            (operator_id.unwrap_or_else(|| OperatorId::from_first_key(&voter.signing_key)), voter.weight)
        }));
        Ok(Self { operators, weights, parameters: status.parameters, ledger_time_ms: status.ledger_time_ms })
    }

    pub fn get_operator(&self, operator_id: OperatorId) -> Result<&Operator> {
        let operator = self.operators.iter().find(|operator| operator.id == operator_id);
        operator.with_context(|| format!("operator {operator_id} is not on the ledger"))
    }

    /// Lists the voters with their weights.
    pub fn list_voters(&self) -> impl Iterator<Item = (&Operator, u64)> {
        self.operators.iter().filter_map(|operator| Some((operator, *self.weights.get(&operator.id)?)))
    }

    /// Returns the seconds for which the operator's node may still be down, or `None` without a finished handover.
    pub fn get_remaining_maintenance_s(&self, operator: &Operator) -> Option<u64> {
        let window = operator.maintenance?;
        Some((window.ready_ms? + window.duration_ms).saturating_sub(self.ledger_time_ms) / 1_000)
    }

    /// Says whether the operator gets new files, and if not, why.
    fn explain_work(&self, operator: &Operator) -> (Vec<&'static str>, String) {
        let reasons = operator.list_idle_reasons(&self.operators, &self.parameters, self.ledger_time_ms);
        let (names, explanations): (Vec<_>, Vec<_>) = reasons.iter().map(|reason| reason.get_texts()).unzip();
        let assignable = self.operators.iter().filter(|it| it.is_assignable());
        let total_bytes: f64 = assignable.map(|it| it.active_capacity_bytes as f64).sum();
        let share = operator.active_capacity_bytes as f64 / total_bytes;
        let text = match (names.is_empty(), operator.usage.open_volume_count) {
            (false, _) => explanations.join("; "),
            (true, 0) => format!(
                "it is eligible, but holds none of the few open volumes; with {:.2}% of the capacity it gets about one \
                 in {:.0} new volumes, and one opens after each {} of uploads",
                100.0 * share,
                (1.0 / (REPLICA_COUNT as f64 * share)).max(1.0),
                ByteSize(self.parameters.volume_bytes)
            ),
            (true, volume_count) => format!("it holds {volume_count} of the open volumes, which take uploads in turn"),
        };
        (names, text)
    }

    fn list_fields(&self, operator: &Operator) -> Vec<(&'static str, Value)> {
        let DeclaredFields { name, site, region } = (&operator.declaration).into();
        let (idle_reasons, work) = self.explain_work(operator);
        let phase = operator.maintenance.map(|window| if window.ready_ms.is_some() { "ready" } else { "handover" });
        vec![
            ("operator_id", json!(operator.id)),
            ("owner_id", json!(operator.owner_id)),
            ("name", json!(name)),
            ("site", json!(site)),
            ("region", json!(region)),
            ("signing_key", json!(operator.keys.signing_key)),
            ("membership", json!(get_membership_name(operator))),
            ("suspended", json!(operator.is_suspended)),
            ("disk_full", json!(operator.is_disk_full)),
            ("maintenance", json!(phase)),
            ("maintenance_remaining_s", json!(self.get_remaining_maintenance_s(operator))),
            ("p2p_address", json!(operator.profile.p2p_address)),
            ("url", json!(operator.profile.url)),
            ("sealing_rate", json!(operator.profile.sealing_rate)),
            ("limited_sealing_rate", json!(operator.get_rate_limit())),
            ("tested_sealing_rate", json!(operator.tested_sealing_rate)),
            ("capacity_bytes", json!(operator.profile.capacity_bytes)),
            ("active_capacity_bytes", json!(operator.active_capacity_bytes)),
            ("reserved_bytes", json!(operator.usage.reserved_bytes)),
            ("sealed_bytes", json!(operator.usage.sealed_bytes)),
            ("backlog_bytes", json!(operator.usage.backlog_bytes)),
            ("weight", json!(self.weights.get(&operator.id).unwrap_or(&0))),
            ("bond", json!(operator.bond)),
            ("storage_earnings", json!(operator.storage_earnings)),
            ("block_earnings", json!(operator.block_earnings)),
            ("passed_audit_count", json!(operator.passed_audit_count)),
            ("failed_audit_count", json!(operator.failed_audit_count)),
            ("stored_ppm", json!(operator.storage_estimate.stored_ppm)),
            ("long_term_stored_ppm", json!(operator.long_term_estimate.get_stored_ppm())),
            ("open_volume_count", json!(operator.usage.open_volume_count)),
            ("idle_reasons", json!(idle_reasons)),
            ("new_work", json!(work)),
        ]
    }

    pub fn print_status(&self, operator: &Operator, output: Output) -> Result<()> {
        let fields = self.list_fields(operator);
        // Values stay in JSON form, which escapes control characters in the addresses that the operator chose.
        let text = Vec::from_iter(fields.iter().map(|(name, value)| format!("{name:25}{value}"))).join("\n");
        output.print_result(&Value::from_iter(fields), text)
    }

    /// Prints one line for each operator. Its JSON form has the fields of `status`.
    pub fn print_operators(&self, output: Output) -> Result<()> {
        for operator in &self.operators {
            let standing = match operator.maintenance {
                Some(_) => "maintenance",
                None if operator.is_suspended => "suspended",
                None => get_membership_name(operator),
            };
            let (owner_id, capacity) =
                (operator.owner_id.to_string(), ByteSize(operator.active_capacity_bytes).to_string());
            let declared = format_declaration(&(&operator.declaration).into());
            let text = format!("{}  {standing:11}  {capacity:>10}  owner {owner_id:.16}{declared}", operator.id);
            output.print_result(&Value::from_iter(self.list_fields(operator)), text)?;
        }
        Ok(())
    }
}

fn get_membership_name(operator: &Operator) -> &'static str {
    match operator.membership {
        Membership::Active => "active",
        Membership::Draining => "draining",
        Membership::Unbonding { .. } => "unbonding",
    }
}
