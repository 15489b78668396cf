//! The parameters in a genesis document of version 1, which states durations in blocks and block intervals.

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};

use crate::ids::Height;
use crate::parameters::{
    CATCH_UP_VOLUMES, EARLY_REPAIR_UNITS, FOUNDER_RETENTION_UNITS, ParameterError, Parameters as CurrentParameters,
    check_range,
};
use crate::version2::parameters::{DEV_PACE, PRODUCTION_PACE};

fn is_zero(value: &u64) -> bool {
    *value == 0
}

/// The last five enable optional rules. Zero disables a rule and is encoded by omission.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    pub confirmation_depth: u64,
    pub min_delay_ms: u64,
    pub lottery_mean_ms: u64,
    pub witness_timeout_ms: u64,
    pub delay_bound_ms: u64,
    pub idle_intervals: u64,
    pub epoch_length: u64,
    pub challenge_lifetime_blocks: u64,
    pub seal_rounds: u64,
    pub volume_bytes: u64,
    pub volume_deal_limit: u64,
    pub volume_age_intervals: u64,
    pub max_open_volumes: u64,
    pub assignment_band_volumes: u64,
    pub max_file_bytes: u64,
    pub deal_lifetime_blocks: u64,
    pub deal_lifetime_bytes_per_block: u64,
    pub max_block_deals: u64,
    pub upload_ticket_limit: u64,
    pub refresh_window_chunks: u64,
    pub refresh_min_blocks: u64,
    pub deadline_intervals: u64,
    pub grace_intervals: u64,
    pub void_intervals: u64,
    pub repair_backlog_intervals: u64,
    pub audit_period_intervals: u64,
    pub audits_per_scan: u64,
    pub audit_sample_count: u64,
    pub demand_sample_count: u64,
    pub audit_expected_hits: u64,
    pub audit_required_hits: u64,
    pub max_open_demands: u64,
    pub demand_deposit: u64,
    pub retention_ms: u64,
    pub price_per_file: u64,
    pub price_per_byte: u64,
    pub producer_cut_ppm: u64,
    pub producer_payout_ppm: u64,
    pub bond_per_gib: u64,
    pub min_bond: u64,
    pub unbonding_intervals: u64,
    pub min_sealing_rate: u64,
    pub capacity_growth_ppm: u64,
    pub weight_step_ppm: u64,
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "is_zero")]
    pub early_repair_intervals: u64,
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "is_zero")]
    pub founder_retention_blocks: u64,
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "is_zero")]
    pub catch_up_volumes: u64,
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "is_zero")]
    pub retain_last_tickets: u64,
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "is_zero")]
    pub demander_limit: u64,
}

/// Defines the conversions of the parameters that both versions have.
macro_rules! define_conversions {
    (unchanged: $($name:ident),*; renamed: $($old:ident => $new:ident),*; durations: $($intervals:ident => $ms:ident),*;) => {
        impl Parameters {
            fn write_shared(&self, current: &mut CurrentParameters) {
                $(current.$name = self.$name;)*
                $(current.$new = self.$old;)*
                $(current.$ms = self.$intervals.saturating_mul(self.block_interval_ms());)*
            }

            fn read_shared(current: &CurrentParameters) -> Self {
                let unchanged = Self { $($name: current.$name,)* $($old: current.$new,)* ..Self::default() };
                Self { $($intervals: current.to_ticks(current.$ms),)* ..unchanged }
            }

            /// Returns the current name of the parameter `name`, and the factor that converts its value.
            pub(crate) fn translate_name(name: &str, time_unit_ms: u64) -> (&str, u64) {
                match name {
                    $(stringify!($old) => (stringify!($new), 1),)*
                    $(stringify!($intervals) => (stringify!($ms), time_unit_ms),)*
                    "void_intervals" => ("release_ms", time_unit_ms),
                    _ => (name, 1),
                }
            }
        }
    };
}

define_conversions! {
    unchanged:
        confirmation_depth, min_delay_ms, lottery_mean_ms, witness_timeout_ms, delay_bound_ms,
        seal_rounds, volume_bytes, volume_deal_limit, max_open_volumes,
        assignment_band_volumes, max_file_bytes, max_block_deals,
        upload_ticket_limit, refresh_window_chunks, audits_per_scan, audit_sample_count,
        demand_sample_count, max_open_demands, demand_deposit, retention_ms,
        price_per_file, price_per_byte, producer_cut_ppm, producer_payout_ppm, bond_per_gib, min_bond, min_sealing_rate,
        capacity_growth_ppm, weight_step_ppm;
    renamed:
        deal_lifetime_bytes_per_block => deal_lifetime_bytes_per_unit;
    durations:
        epoch_length => epoch_ms,
        challenge_lifetime_blocks => challenge_lifetime_ms,
        deal_lifetime_blocks => deal_lifetime_ms,
        refresh_min_blocks => refresh_min_ms,
        idle_intervals => idle_delay_ms,
        volume_age_intervals => volume_age_ms,
        deadline_intervals => deadline_ms,
        grace_intervals => grace_ms,
        repair_backlog_intervals => repair_backlog_ms,
        audit_period_intervals => audit_period_ms,
        unbonding_intervals => unbonding_ms;
}

impl Parameters {
    /// Returns the mean time between blocks while there is work.
    pub fn block_interval_ms(&self) -> u64 {
        self.min_delay_ms.saturating_add(self.lottery_mean_ms)
    }

    /// Returns the id of the voter set that finalizes the block at `height`.
    pub fn get_set_id(&self, height: Height) -> u64 {
        height.saturating_sub(1) / self.epoch_length
    }

    /// Returns the last height of that set, if the block at `height` names the next set.
    pub(crate) fn find_handover_height(&self, height: Height) -> Option<Height> {
        let handover_height = (self.get_set_id(height) + 1).saturating_mul(self.epoch_length);
        (handover_height - height <= self.confirmation_depth).then_some(handover_height)
    }

    /// Returns the parameters of a network that runs version 1. Those that it lacks have their production values.
    pub fn to_current(self) -> CurrentParameters {
        let mut current = CurrentParameters::production().scale_durations(self.block_interval_ms());
        self.write_shared(&mut current);
        // Only test networks are faster than production.
        if current.time_unit_ms < CurrentParameters::production().time_unit_ms {
            current.notice_ms = CurrentParameters::dev().scale_durations(current.time_unit_ms).notice_ms;
        }
        CurrentParameters { version1: Some(self), ..current }
    }

    /// Returns the parameters with which version 2 starts.
    pub fn migrate(self) -> CurrentParameters {
        let is_dev = self.block_interval_ms() < CurrentParameters::production().time_unit_ms / 2;
        let [min_delay_ms, lottery_mean_ms, witness_timeout_ms] = if is_dev { DEV_PACE } else { PRODUCTION_PACE };
        CurrentParameters { min_delay_ms, lottery_mean_ms, witness_timeout_ms, ..self.to_current().to_version2() }
    }

    /// Disables the optional rules, as in a genesis document that has none.
    pub fn disable_optional_rules(self) -> Self {
        Self {
            early_repair_intervals: 0,
            founder_retention_blocks: 0,
            catch_up_volumes: 0,
            retain_last_tickets: 0,
            demander_limit: 0,
            ..self
        }
    }

    /// Lists the optional parameters that are not 0. The binary encoding omits them.
    pub(crate) fn list_enabled_rules(&self) -> Vec<(&'static str, u64)> {
        let rules = [
            ("early_repair_intervals", self.early_repair_intervals),
            ("founder_retention_blocks", self.founder_retention_blocks),
            ("catch_up_volumes", self.catch_up_volumes),
            ("retain_last_tickets", self.retain_last_tickets),
            ("demander_limit", self.demander_limit),
        ];
        rules.into_iter().filter(|(_, value)| !is_zero(value)).collect()
    }

    /// Bounds the parameters that the current version lacks.
    pub(crate) fn validate(&self) -> Result<(), ParameterError> {
        check_range("confirmation_depth", self.confirmation_depth, 2, self.epoch_length.saturating_sub(1))?;
        check_range("audit_expected_hits", self.audit_expected_hits, 1, 1_024)?;
        check_range("audit_required_hits", self.audit_required_hits, 1, self.audit_expected_hits.min(128))?;
        self.list_enabled_rules().into_iter().try_for_each(|(name, value)| check_range(name, value, 0, 1 << 28))
    }
}

impl From<&CurrentParameters> for Parameters {
    /// Returns the nearest parameters of version 1: one block per time unit, and all optional rules.
    fn from(current: &CurrentParameters) -> Self {
        let lottery_mean_ms = current.time_unit_ms / 5;
        Self {
            min_delay_ms: current.time_unit_ms - lottery_mean_ms,
            lottery_mean_ms,
            witness_timeout_ms: 2 * lottery_mean_ms,
            void_intervals: 3 * current.deadline_ms / current.time_unit_ms,
            early_repair_intervals: EARLY_REPAIR_UNITS,
            founder_retention_blocks: FOUNDER_RETENTION_UNITS,
            catch_up_volumes: CATCH_UP_VOLUMES,
            retain_last_tickets: 1,
            demander_limit: 16,
            audit_expected_hits: 64,
            audit_required_hits: 24,
            epoch_length: current.to_ticks(current.epoch_ms).max(current.confirmation_depth + 1),
            ..Self::read_shared(current)
        }
    }
}

impl CurrentParameters {
    /// Returns the nearest parameters for a network that starts at version 1.
    pub fn to_version1(&self) -> Self {
        Parameters::from(self).to_current()
    }
}
