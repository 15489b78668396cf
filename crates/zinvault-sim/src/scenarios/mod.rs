//! The named scenarios. Each builds a world, adds its actors and runs to its end.

mod attacks;
mod dishonest_holders;
mod faults;
mod finality;
mod large_partition;
mod latency;
mod load_swing;
mod mass_failure;
mod old_keys;

use clap::{Args, ValueEnum};
use zinvault_ledger::parameters::Parameters;
use zinvault_links::LinkModel;

pub use self::latency::Condition;
use self::mass_failure::Hindrance;
use crate::actors::{Clients, Load};
use crate::adversaries::HolderStrategy;
use crate::config::WorldConfig;
use crate::report::Metrics;
use crate::simulation::Simulation;
use zinvault_ledger::version::{MIN_LIVE_VERSION, PROTOCOL_VERSION};

/// The uploads a minute at a filing deadline.
const PEAK_UPLOADS_PER_MINUTE: u64 = 20_000;

/// What to simulate.
#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Scenario {
    /// Random partitions of 4 to 30 nodes under load
    Partition,
    /// Partitions, message loss, power losses, pauses, clock skew, and old and empty disks, on 4 to 30 nodes
    RandomFaults,
    /// Operators join and founders leave during random faults
    Membership,
    /// A network of the previous protocol version upgrades, one node at a time, during random faults
    Upgrade,
    /// An operator offers blocks whose tickets it did not seal
    ForgedTickets,
    /// 20,000 uploads a minute, then none, and back, on 1,000 nodes
    LoadSwing,
    /// 20,000 uploads a minute on 1,000 nodes with link delays of 0 to 200 ms, under --condition
    Latency,
    /// 1,000 nodes split in half for a minute at peak load
    LargePartition,
    /// A tenth of the operators vanishes at peak load, on 1,000 nodes with 40,000 volumes
    MassFailure,
    /// The same, and short even partitions force reorgs throughout the repair
    MassFailureReorgs,
    /// A tenth vanishes while a quarter lies about its rates, stalls repairs, floods demands and keeps 80% of its chunks
    MassFailureSabotage,
    /// The same, and the saboteurs record false progress for the repairs that they stall
    MassFailureFalseProgress,
    /// One of five declared sites vanishes instead, with a fifth of the operators
    SiteFailure,
    /// 20% of the weight uploads, steers, withholds and replays its own paid junk, on 30 nodes
    JunkMining,
    /// 20% of the weight, with unlimited CPU, abuses its turns as witness, on 30 nodes
    Grinding,
    /// 33% of the weight signs rival blocks and votes and releases backdated private chains, on 31 nodes
    DoubleSigning,
    /// The same coalition first cuts off a third of the operators for 15 minutes, so that their weight goes
    WeightShift,
    /// 30% of the weight neither votes nor witnesses at peak load, on 1,000 nodes
    SilentVoters,
    /// 33% of the weight releases backdated private chains after a stall of ten minutes, on 31 nodes
    Backdating,
    /// 20% of the capacity is split into 90 identities, which get junk steered to them, beside 30 founders
    SmallIdentities,
    /// Founders that have left certify another chain, against online, restarted and joining nodes
    OldKeys,
    /// 25% of the operators fake seals, or never attest or acknowledge, at peak load on 40 nodes
    DishonestHolders,
}

/// Overrides of a scenario's defaults.
#[derive(Debug, Clone, Default, Args)]
pub struct ScenarioOptions {
    /// Number of nodes, operators included
    #[arg(long, value_parser = clap::value_parser!(u16).range(4..=4_096))]
    pub nodes: Option<u16>,
    /// Number of operators
    #[arg(long, value_parser = clap::value_parser!(u16).range(4..=4_096))]
    pub operators: Option<u16>,
    /// Length of the load or of the faults, in time units of 10 s
    #[arg(long)]
    pub blocks: Option<u32>,
    /// Greatest one-way link delay
    #[arg(long)]
    pub max_delay_ms: Option<u16>,
    /// Least one-way link delay
    #[arg(long, default_value_t = 0)]
    pub min_delay_ms: u16,
    /// `independent` draws each link's delay by itself; `sphere` scales the distances between random points
    #[arg(long, default_value_t)]
    pub link_model: LinkModel,
    /// Greatest one-way delay between a client and a node [default: as between nodes]
    #[arg(long)]
    pub client_delay_ms: Option<u16>,
    /// Bandwidth of each node in each direction [default: 1000]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub link_mbit_s: Option<u32>,
    /// First receive window of a stream between holders, which doubles in each round trip [default: no limit]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub initial_window_kib: Option<u32>,
    /// CPU with which each node follows the ledger, in thousandths of a core [default: 1000]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub millicores: Option<u32>,
    /// Sealing rate that each operator declares [default: 48 MiB/s]
    #[arg(long, value_parser = clap::value_parser!(u16).range(2..))]
    pub sealing_mb_s: Option<u16>,
    /// The part of the declared sealing rate that nodes reach [default: 100]
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=100))]
    pub sealing_percent: Option<u8>,
    /// Full volumes for each 600 operators in the mass failures [default: 40000]
    #[arg(long, value_parser = clap::value_parser!(u32).range(..=3_000_000))]
    pub archive_volumes: Option<u32>,
    /// Peak load [default: 20000, and less with under 60 operators]
    #[arg(long, value_parser = clap::value_parser!(u32).range(..=1_000_000))]
    pub uploads_per_minute: Option<u32>,
    /// Mean file size of the peak load [default: 280000]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=1 << 24))]
    pub file_bytes: Option<u32>,
    /// Rules with which the network starts [default: the latest]
    #[arg(long, value_parser = clap::value_parser!(u8).range(i64::from(MIN_LIVE_VERSION)..=i64::from(PROTOCOL_VERSION)))]
    pub protocol_version: Option<u8>,
    /// The attacker's share of the weight, above 0 and below 1
    #[arg(long, value_parser = parse_share)]
    pub attacker_weight: Option<f64>,
    /// The share of the operators that fail in the scenario `latency` [default: 0.1]
    #[arg(long, value_parser = parse_share)]
    pub fault_fraction: Option<f64>,
    /// What the members of `dishonest-holders` do, in equal groups [default: all]
    #[arg(long, value_delimiter = ',')]
    pub strategies: Vec<HolderStrategy>,
    /// In `dishonest-holders`, every check for an attestation passes unread. This control must violate `receipt`
    #[arg(long)]
    pub skip_attestation_checks: bool,
    /// Set a ledger parameter, unless the scenario sets it itself
    #[arg(long = "set", value_name = "PARAMETER=VALUE", value_parser = parse_override)]
    pub overrides: Vec<(String, String)>,
    /// What happens in the scenario `latency`
    #[arg(long, value_enum, default_value_t)]
    pub condition: Condition,
    /// Simulate plain EPoW instead of Zinvault
    #[arg(long)]
    pub baseline: bool,
}

fn parse_share(text: &str) -> Result<f64, String> {
    let share = text.parse().ok().filter(|&share| 0.0 < share && share < 1.0);
    share.ok_or_else(|| "expected a number above 0 and below 1".to_owned())
}

fn parse_override(text: &str) -> Result<(String, String), String> {
    let (name, value) = text.split_once('=').ok_or("expected PARAMETER=VALUE")?;
    Ok((name.to_owned(), value.to_owned()))
}

impl ScenarioOptions {
    /// Checks the names and values of `overrides`.
    pub fn validate(&self) -> Result<(), String> {
        self.override_parameters(Parameters::production())?.validate().map_err(|error| error.to_string())
    }

    fn override_parameters(&self, mut parameters: Parameters) -> Result<Parameters, String> {
        let result = self.overrides.iter().try_for_each(|(name, value)| parameters.set_by_name(name, value));
        result.map(|()| parameters).map_err(|error| error.to_string())
    }

    /// Builds the settings of a network whose default size is `node_count` nodes with `operator_count` operators.
    fn build_config(&self, seed: u64, node_count: usize, operator_count: usize) -> WorldConfig {
        let scale_operators = |nodes: u16| (usize::from(nodes) * operator_count / node_count).max(4);
        let operators = self.operators.map(usize::from).or(self.nodes.map(scale_operators)).unwrap_or(operator_count);
        let nodes = self.nodes.map_or(operators * node_count / operator_count, usize::from).max(operators);
        let mut config = WorldConfig::new(seed, nodes, operators);
        config.link_mbit_s = self.link_mbit_s.map_or(config.link_mbit_s, u64::from);
        config.initial_window_bytes = self.initial_window_kib.map(|kib| u64::from(kib) << 10);
        config.client_delay_ms = self.client_delay_ms.map(|max_ms| 0..=max_ms.into());
        config.millicores = self.millicores.map_or(config.millicores, u64::from);
        config.declared_sealing_rate =
            self.sealing_mb_s.map_or(config.declared_sealing_rate, |mb_s| 1_000_000 * u64::from(mb_s));
        config.sealing_percent = self.sealing_percent.map_or(config.sealing_percent, u64::from);
        config.peak_uploads_per_minute = self.uploads_per_minute.map(u64::from);
        config.mean_file_bytes = self.file_bytes.map_or(config.mean_file_bytes, u64::from);
        config.parameters = self.override_parameters(config.parameters).expect("the options have been validated");
        config.parameters = config.parameters.to_version(self.protocol_version.unwrap_or(PROTOCOL_VERSION));
        let (min_ms, max_ms) =
            (self.min_delay_ms.into(), self.max_delay_ms.map_or(*config.link_delay_ms.end(), u64::from));
        WorldConfig { link_delay_ms: min_ms..=max_ms.max(min_ms), link_model: self.link_model, ..config }
    }

    /// Returns the duration of `--blocks`, or else of `default_block_count` time units.
    fn compute_duration_ms(&self, config: &WorldConfig, default_block_count: u32) -> u64 {
        config.parameters.intervals_to_ms(self.blocks.unwrap_or(default_block_count).into())
    }
}

/// Builds a load of court filings. Each of `phases` is a duration and whether it is at the peak rate or quiet.
///
/// The rate is scaled down in a network of under 60 operators, which could not seal the full rate.
fn build_filing_load(config: &WorldConfig, phases: impl IntoIterator<Item = (u64, bool)>) -> Load {
    let peak_rate =
        config.peak_uploads_per_minute.unwrap_or(PEAK_UPLOADS_PER_MINUTE * config.operator_count.min(60) as u64 / 60);
    let phases =
        phases.into_iter().map(|(duration_ms, is_peak)| (duration_ms, peak_rate * u64::from(is_peak))).collect();
    Load { phases, mean_file_bytes: config.mean_file_bytes }
}

/// Builds a load that keeps the chain from idling for `duration_ms`.
fn build_light_load(duration_ms: u64) -> Load {
    Load { phases: vec![(duration_ms, 20)], mean_file_bytes: 16_000 }
}

fn start_under_load(config: WorldConfig, load: &Load) -> Simulation {
    let mut simulation = Simulation::new(config);
    let clients = Clients::new(&mut simulation.world, load);
    simulation.add_actor(clients);
    simulation
}

impl Scenario {
    /// Returns whether the scenario can run on plain EPoW.
    pub fn has_baseline(self) -> bool {
        matches!(self, Self::Partition | Self::LoadSwing | Self::MassFailure | Self::JunkMining | Self::Grinding)
    }

    /// Runs the scenario once.
    pub fn run(self, seed: u64, options: &ScenarioOptions) -> Metrics {
        match self {
            Self::Partition => faults::run_partitions(seed, options),
            Self::RandomFaults => faults::run_random_faults(seed, options),
            Self::Upgrade => faults::run_upgrade(seed, options),
            Self::ForgedTickets => faults::run_forged_tickets(seed, options),
            Self::LargePartition => large_partition::run_large_partition(seed, options),
            Self::Latency => latency::run_latency(seed, options),
            Self::LoadSwing => load_swing::run_load_swing(seed, options),
            Self::MassFailure => mass_failure::run_mass_failure(seed, options, Hindrance::None),
            Self::SiteFailure => mass_failure::run_mass_failure(seed, options, Hindrance::WholeSite),
            Self::MassFailureReorgs => mass_failure::run_mass_failure(seed, options, Hindrance::Reorgs),
            Self::MassFailureSabotage | Self::MassFailureFalseProgress => {
                let records_false_progress = matches!(self, Self::MassFailureFalseProgress);
                mass_failure::run_mass_failure(seed, options, Hindrance::Sabotage { records_false_progress })
            }
            Self::JunkMining => attacks::run_junk_mining(seed, options),
            Self::Grinding => attacks::run_grinding(seed, options),
            Self::DoubleSigning => finality::run_double_signing(seed, options),
            Self::WeightShift => finality::run_weight_shift(seed, options),
            Self::SilentVoters => finality::run_silent_voters(seed, options),
            Self::Backdating => attacks::run_backdating(seed, options),
            Self::SmallIdentities => attacks::run_small_identities(seed, options),
            Self::DishonestHolders => dishonest_holders::run_dishonest_holders(seed, options),
            Self::OldKeys => old_keys::run_old_keys(seed, options),
            Self::Membership => faults::run_membership(seed, options),
        }
    }
}
