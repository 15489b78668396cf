//! The parameters of one network. Its genesis document has their first values, and its state the current ones.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::ids::{CHUNK_BYTES, Credits};
use crate::version::{PROTOCOL_VERSION, ProtocolVersion};
use crate::version1;

const MIB: u64 = 1 << 20;
const GIB: u64 = 1 << 30;
const DAY_MS: u64 = 86_400_000;
pub(crate) const MAX_DURATION_MS: u64 = 365_000 * DAY_MS;
/// The denominator of every `_ppm` parameter.
pub const PARTS_PER_MILLION: u64 = 1_000_000;

pub(crate) const EARLY_REPAIR_UNITS: u64 = 3;
pub(crate) const FOUNDER_RETENTION_UNITS: u64 = 8_640;
pub(crate) const CATCH_UP_VOLUMES: u64 = 8;

/// Why parameters are not accepted.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ParameterError {
    #[error("unknown profile `{0}`, expected `production` or `dev`")]
    UnknownProfile(String),
    #[error("unknown parameter `{0}`")]
    UnknownName(String),
    #[error("a proposal cannot change {0:?}, only {names}", names = crate::proposal::CHANGEABLE_PARAMETERS.join(", "))]
    NotChangeable(String),
    #[error("the proposal changes no parameter")]
    NoChanges,
    #[error("parameter {name} is `{value}`, expected an unsigned integer")]
    NotAnInteger { name: String, value: String },
    #[error("parameter {name} is {value}, expected {min} to {max}")]
    OutOfRange { name: &'static str, value: u64, min: u64, max: u64 },
}

/// The name and help text of one parameter, and its value in one [`Parameters`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ParameterDescription {
    pub name: &'static str,
    pub help: &'static str,
    pub value: u64,
}

pub(crate) fn check_range(name: &'static str, value: u64, min: u64, max: u64) -> Result<(), ParameterError> {
    (min..=max).contains(&value).then_some(()).ok_or(ParameterError::OutOfRange { name, value, min, max })
}

/// Each row is `name: production value, dev value, [minimum, maximum];`.
macro_rules! define_parameters {
    ($(#[doc = $help:literal] $name:ident: $production:expr, $dev:expr, [$min:expr, $max:expr];)*) => {
        /// The parameters of one network. Deadlines and periods run in ledger time.
        #[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        #[serde(deny_unknown_fields)]
        pub struct Parameters {
            $(#[doc = $help] pub $name: u64,)*
            /// The genesis document's values, from which the others derive, while the network runs version 1.
            #[borsh(skip)]
            #[serde(skip)]
            pub version1: Option<version1::Parameters>,
            /// The version that the network runs, if that is neither version 1 nor the current one.
            #[borsh(skip)]
            #[serde(skip)]
            pub earlier_version: Option<ProtocolVersion>,
        }

        impl Parameters {
            /// Returns the profile for real networks.
            pub fn production() -> Self {
                Self { $($name: $production,)* version1: None, earlier_version: None }
            }

            /// Returns the profile with every time divided by ten, small volumes and one sealing round.
            pub fn dev() -> Self {
                Self { $($name: $dev,)* version1: None, earlier_version: None }
            }

            /// Lists every parameter.
            pub fn list_descriptions(&self) -> Vec<ParameterDescription> {
                vec![$(ParameterDescription { name: stringify!($name), help: $help.trim(), value: self.$name },)*]
            }

            /// Changes the time unit, and every duration in proportion.
            pub fn scale_durations(self, time_unit_ms: u64) -> Self {
                let scale = |name: &str, value| {
                    if name.ends_with("_ms") { multiply_divide(value, time_unit_ms, self.time_unit_ms) } else { value }
                };
                Self { $($name: scale(stringify!($name), self.$name),)* ..self }
            }

            fn find_field(&mut self, name: &str) -> Option<&mut u64> {
                match name {
                    $(stringify!($name) => Some(&mut self.$name),)*
                    _ => None,
                }
            }

            fn validate_ranges(&self) -> Result<(), ParameterError> {
                $(check_range(stringify!($name), self.$name, $min, $max)?;)*
                Ok(())
            }
        }
    };
}

define_parameters! {
    /// Blocks on top of a block before it yields receipts (k)
    confirmation_depth: 6, 6, [2, 1_000];
    /// Unit of timeouts, retry periods and fixed durations; it does not depend on the block rate
    time_unit_ms: 10_000, 1_000, [1, 2 * DAY_MS];
    /// Least time between a block and its child
    min_delay_ms: 125, 200, [1, DAY_MS];
    /// With `min_delay_ms`, the round trip between operators that timeouts allow on fast links; it rises with the median link delay
    lottery_mean_ms: 250, 100, [1, DAY_MS];
    /// Time after which the next witness rank may sign on fast links; it scales with `lottery_mean_ms`
    witness_timeout_ms: 500, 200, [1, DAY_MS];
    /// Assumed bound on the one-way delay of a link
    delay_bound_ms: 2_000, 200, [0, DAY_MS];
    /// Minimum delay while idle, and the most that ledger time advances in one block
    idle_delay_ms: 30_000, 3_000, [1, 100 * DAY_MS];
    /// Time for which one voter set is responsible
    epoch_ms: 240_000, 24_000, [1, MAX_DURATION_MS];
    /// Time for which a record may name a challenge
    challenge_lifetime_ms: 320_000, 32_000, [1, MAX_DURATION_MS];
    /// Passes of the sealing permutation
    seal_rounds: 4, 1, [1, 64];
    /// Size at which a volume closes
    volume_bytes: GIB, 32 * MIB, [CHUNK_BYTES, 64 * GIB];
    /// Number of deals at which a volume closes
    volume_deal_limit: 65_536, 65_536, [1, 1 << 24];
    /// Age at which a volume closes
    volume_age_ms: 2 * DAY_MS, 2 * DAY_MS / 10, [1, MAX_DURATION_MS];
    /// Most open volumes of an operator with the mean capacity; the limit scales with capacity
    max_open_volumes: 8, 8, [1, 64];
    /// Lead over the median queue position, in volumes, up to which an operator is assigned more
    assignment_band_volumes: 2, 2, [1, 64];
    /// Largest file
    max_file_bytes: 16 * GIB, 16 * GIB, [1, 1_024 * GIB];
    /// Longest lifetime of a small file's deal
    deal_lifetime_ms: 400_000, 40_000, [1, MAX_DURATION_MS];
    /// File bytes that add one time unit to a deal's longest lifetime
    deal_lifetime_bytes_per_unit: 4 * MIB, MIB, [CHUNK_BYTES, 1_024 * GIB];
    /// Most deals in the batches of one block
    max_block_deals: 100_000, 100_000, [1, 1 << 24];
    /// Most upload chunks that are one operator's tickets for one block
    upload_ticket_limit: 32, 512, [1, 1 << 24];
    /// Chunks that an operator refreshes in one time unit
    refresh_window_chunks: 256, 32, [1, 1 << 20];
    /// Least duration of a refresh job
    refresh_min_ms: 3_600_000, 360_000, [1, MAX_DURATION_MS];
    /// Time to answer a demand (twice that for a scheduled audit), and to record a seal beyond the time that sealing takes
    deadline_ms: 200_000, 20_000, [1, MAX_DURATION_MS];
    /// Time after a suspension in which the holder of a volume with two other copies can return
    grace_ms: 80_000, 8_000, [0, MAX_DURATION_MS];
    /// Time without attested progress at `min_sealing_rate` after which a volume's unsaved deals are released
    release_ms: 15_000, 1_500, [1, MAX_DURATION_MS];
    /// Blocks, and round trips between operators, that must also pass before a release
    release_blocks: 12, 12, [2, 1_000_000];
    /// Most that the block of a deal may precede the median of its holders' clocks
    clock_tolerance_ms: 15_000, 1_500, [1, MAX_DURATION_MS];
    /// Most repair work that an operator is assigned at a time, at its declared rate
    repair_backlog_ms: 150_000, 15_000, [1, MAX_DURATION_MS];
    /// Further copies of a volume until parity covers it; with 0, losing its three holders loses its files
    standby_count: 2, 2, [0, 2];
    /// Volumes that share two parity shards; 0 forms no groups
    parity_group_size: 16, 16, [0, 32];
    /// Time after which closed volumes form a smaller parity group
    parity_wait_ms: 2_400_000, 20_000, [0, MAX_DURATION_MS];
    /// Time between an operator's scheduled audits
    audit_period_ms: 3_600_000, 360_000, [1, MAX_DURATION_MS];
    /// Scheduled audits that together cover as many chunks as an operator claims
    audits_per_scan: 24, 24, [1, 10_000];
    /// Randomly sampled chunks in an answer to a scheduled audit
    audit_sample_count: 8, 8, [1, 32];
    /// Chunks in an answer to a demand, unless the demand names more
    demand_sample_count: 24, 24, [1, 64];
    /// Open demands on one operator above which only its co-holders may add more
    max_open_demands: 32, 32, [1, 10_000];
    /// Credits locked by a demand, which its sender loses if the holder answers
    demand_deposit: 100_000, 100_000, [0, 1 << 40];
    /// Time between the approval of new parameters or a new protocol version and its effect
    notice_ms: 7 * DAY_MS, 3_000, [1, MAX_DURATION_MS];
    /// Paid storage term of a deal
    retention_ms: 3_650 * DAY_MS, 365 * DAY_MS, [1, MAX_DURATION_MS];
    /// Credits per deal
    price_per_file: 10_000, 10_000, [1, 1 << 40];
    /// Credits per byte for the retention term
    price_per_byte: 1, 1, [0, 1 << 20];
    /// Part of each price that pays block producers
    producer_cut_ppm: 100_000, 100_000, [0, PARTS_PER_MILLION];
    /// Part of the producers' pool that is paid out in one time unit
    producer_payout_ppm: 2_000, 2_000, [1, PARTS_PER_MILLION];
    /// Credits bonded per GiB of capacity
    bond_per_gib: 100_000_000, 100_000_000, [0, 1 << 32];
    /// Least bond of an operator
    min_bond: 10_000_000_000, 100_000_000, [1, 1 << 56];
    /// Time from an operator's last duty to the return of its bond
    unbonding_ms: 30 * DAY_MS, 3 * DAY_MS, [1, MAX_DURATION_MS];
    /// Least sealing rate that an operator may declare, in bytes a second
    min_sealing_rate: MIB, MIB, [1, 1 << 40];
    /// Most that the total active capacity grows in one epoch
    capacity_growth_ppm: 200, 100_000, [1, 100 * PARTS_PER_MILLION];
    /// Most weight that moves at one handover, as a part of the total
    weight_step_ppm: 100_000, 100_000, [1, PARTS_PER_MILLION];
}

impl Parameters {
    /// Returns the profile called `name`.
    pub fn from_profile(name: &str) -> Result<Self, ParameterError> {
        match name {
            "production" => Ok(Self::production()),
            "dev" => Ok(Self::dev()),
            _ => Err(ParameterError::UnknownProfile(name.to_owned())),
        }
    }

    /// Sets the parameter `name`. Call [`Parameters::validate`] after the last change.
    ///
    /// A duration's name in version 1, such as `deadline_intervals`, sets that duration in time units.
    pub fn set_by_name(&mut self, name: &str, value: &str) -> Result<(), ParameterError> {
        let (field_name, factor) = version1::Parameters::translate_name(name, self.time_unit_ms);
        let field = self.find_field(field_name).ok_or_else(|| ParameterError::UnknownName(name.to_owned()))?;
        let number: u64 = value
            .parse()
            .map_err(|_| ParameterError::NotAnInteger { name: name.to_owned(), value: value.to_owned() })?;
        *field = number.saturating_mul(factor);
        Ok(())
    }

    /// Checks each parameter's range and the relations between parameters.
    pub fn validate(&self) -> Result<(), ParameterError> {
        self.version1.iter().try_for_each(version1::Parameters::validate)?;
        self.validate_ranges()?;
        check_range("deadline_ms", self.deadline_ms, self.idle_delay_ms + 1, MAX_DURATION_MS)?;
        let unit_ms = self.time_unit_ms;
        check_range("challenge_lifetime_ms", self.challenge_lifetime_ms, 2 * unit_ms, 1_000 * unit_ms)?;
        check_range("deal_lifetime_ms", self.deal_lifetime_ms, 2 * unit_ms, 10_000 * unit_ms)
    }

    /// Returns the unit of local timers and timeouts: 10 s in production.
    pub fn time_unit_ms(&self) -> u64 {
        self.time_unit_ms
    }

    /// Converts a duration to ticks, rounded up.
    pub fn to_ticks(&self, duration_ms: u64) -> u64 {
        duration_ms.div_ceil(self.time_unit_ms)
    }

    /// Returns the most ticks between a block and its child.
    pub fn max_ticks_per_block(&self) -> u64 {
        self.to_ticks(self.idle_delay_ms)
    }

    /// Returns the version of the network that has these parameters.
    pub fn protocol_version(&self) -> ProtocolVersion {
        if self.version1.is_some() { 1 } else { self.earlier_version.unwrap_or(PROTOCOL_VERSION) }
    }

    /// Returns the same values for a network that runs `version`, which is at least 2.
    pub fn to_version(&self, version: ProtocolVersion) -> Self {
        Self { version1: None, earlier_version: (version < PROTOCOL_VERSION).then_some(version), ..self.clone() }
    }

    /// Returns the silence under a demand after which replacements start sealing in a mass failure, or 0 for never.
    pub fn early_repair_ms(&self) -> u64 {
        self.version1.as_ref().map_or(EARLY_REPAIR_UNITS, |old| old.early_repair_intervals) * self.time_unit_ms
    }

    /// Returns the ticks for which a suspended founder keeps its starting weight while the quorum has a reserve.
    pub fn founder_retention_ticks(&self) -> u64 {
        self.version1.as_ref().map_or(FOUNDER_RETENTION_UNITS, |old| old.founder_retention_blocks)
    }

    /// Returns the most further open volumes of an operator that is behind in the queue.
    pub fn catch_up_volumes(&self) -> u64 {
        self.version1.as_ref().map_or(CATCH_UP_VOLUMES, |old| old.catch_up_volumes)
    }

    /// Converts a number of time units to milliseconds.
    pub fn intervals_to_ms(&self, interval_count: u64) -> u64 {
        interval_count * self.time_unit_ms
    }

    /// Returns the minimum delay after a block whose state is idle.
    pub fn idle_interval_ms(&self) -> u64 {
        self.idle_delay_ms
    }

    /// Returns `deadline_ms`.
    pub fn deadline_ms(&self) -> u64 {
        self.deadline_ms
    }

    /// Returns `seal_rounds` in the type that the sealing functions take.
    pub fn seal_rounds(&self) -> u32 {
        self.seal_rounds as u32
    }

    /// Computes the price of a deal for a file of `size` bytes.
    pub fn compute_price(&self, size: u64) -> Credits {
        self.price_per_byte.saturating_mul(size).saturating_add(self.price_per_file)
    }

    /// Computes how many ticks after the including block the expiry of a deal for `size` bytes may lie.
    ///
    /// The result is `deal_lifetime_ms` times a power of two, so that the replay window has few classes.
    pub fn compute_deal_lifetime(&self, size: u64) -> u64 {
        let transfer_ticks = size.min(self.max_file_bytes) / self.deal_lifetime_bytes_per_unit;
        let base_ticks = self.to_ticks(self.deal_lifetime_ms);
        (1 + transfer_ticks.div_ceil(base_ticks)).next_power_of_two() * base_ticks
    }

    /// Computes the bond for `capacity_bytes`.
    pub fn compute_bond(&self, capacity_bytes: u64) -> Credits {
        multiply_divide(capacity_bytes, self.bond_per_gib, GIB).max(self.min_bond)
    }

    /// Computes an upper bound on the capacity that `bond` pays for.
    pub(crate) fn compute_max_capacity(&self, bond: Credits) -> u64 {
        if self.bond_per_gib == 0 { u64::MAX } else { multiply_divide(bond.saturating_add(1), GIB, self.bond_per_gib) }
    }

    /// Computes what a copy of `chunk_count` chunks counts for in assignment and in weight.
    pub fn compute_counted_bytes(&self, chunk_count: u64) -> u64 {
        chunk_count.saturating_mul(CHUNK_BYTES).min(self.volume_bytes)
    }

    /// Computes a founder's starting weight, in chunks: five times the largest lead that assignment permits.
    ///
    /// Two of seven founders with that lead stay under a third of the weight if the factor is above four.
    pub fn compute_founder_weight(&self) -> u64 {
        5 * (self.assignment_band_volumes + self.max_open_volumes + 1) * (self.volume_bytes / CHUNK_BYTES)
    }
}

/// Computes `value * numerator / denominator`, rounded down and saturated. A zero `denominator` counts as one.
pub(crate) fn multiply_divide(value: u64, numerator: u64, denominator: u64) -> u64 {
    (u128::from(value) * u128::from(numerator) / u128::from(denominator.max(1))).try_into().unwrap_or(u64::MAX)
}
