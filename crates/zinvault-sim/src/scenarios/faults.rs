//! Small networks under faults. The seed draws the network as well as the faults.

use rand::seq::{IndexedRandom, index::sample};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zinvault_ledger::version::{MIN_LIVE_VERSION, PROTOCOL_VERSION, is_latest};

use super::{ScenarioOptions, start_under_load};
use crate::actors::{Fault, Load, MembershipChange, Owners, RandomFaults, RollingUpgrade, has_spare_weight};
use crate::adversaries::TicketForger;
use crate::baseline::{Conditions, run_baseline};
use crate::checks::{REPAIR_DEADLINE_MS, check_exits, check_minimal_quorum, check_recovery};
use crate::config::WorldConfig;
use crate::report::{Metrics, Property};
use crate::simulation::Simulation;
use crate::world::World;

const ALL_FAULTS: &[Fault] = &[
    Fault::Partition,
    Fault::LossyLinks,
    Fault::Heal,
    Fault::Heal,
    Fault::PowerLoss,
    Fault::PowerLoss,
    Fault::PowerLoss,
    Fault::NetworkPowerLoss,
    Fault::Pause,
    Fault::ClockSkew,
    Fault::OldDisk,
    Fault::OldDisk,
    Fault::EmptyDisk,
];

fn draw_small_network(seed: u64, options: &ScenarioOptions) -> (WorldConfig, Load) {
    let mut random = ChaCha8Rng::seed_from_u64(!seed);
    let node_count = random.random_range(4..=30).min(random.random_range(4..=30));
    let operator_count = (node_count - random.random_range(0..=node_count / 3)).max(4);
    let max_delay_ms = options.max_delay_ms.or([50, 500, 2_000, 2_000].choose(&mut random).copied());
    let mut config = ScenarioOptions { max_delay_ms, ..options.clone() }.build_config(seed, node_count, operator_count);
    // Short epochs, small volumes and frequent audits bring rare events within a short run.
    config.parameters.epoch_ms = random.random_range(7..=24) * config.parameters.time_unit_ms;
    config.parameters.volume_bytes = 1 << random.random_range(16..=22);
    config.parameters.audit_period_ms = random.random_range(30..=120) * config.parameters.time_unit_ms;
    config.parameters.refresh_min_ms = random.random_range(4..=60) * config.parameters.time_unit_ms;
    config.snapshot_interval = random.random_range(4..=16);
    config.retained_block_count = random.random_range(8..=80);
    config.account_count = 8;
    tracing::info!("{config:?}");

    let duration_ms = options.compute_duration_ms(&config, random.random_range(20..=90));
    let phases = (0..4).map(|_| (duration_ms / 4, [0, 2, 10, 30][random.random_range(0..4)])).collect();
    (config, Load { phases, mean_file_bytes: 16_000 })
}

/// Starts a small random network under load. Returns it with the duration of the load.
fn start_small_network(seed: u64, options: &ScenarioOptions) -> (Simulation, u64) {
    let (config, load) = draw_small_network(seed, options);
    (start_under_load(config, &load), load.compute_duration_ms())
}

pub(super) fn run_partitions(seed: u64, options: &ScenarioOptions) -> Metrics {
    if options.baseline {
        let (config, load) = draw_small_network(seed, options);
        let partition_ms = 0..load.compute_duration_ms() / 2;
        return run_baseline(&config, &load, &Conditions { partition_ms, ..Conditions::default() });
    }
    let (mut simulation, duration_ms) = start_small_network(seed, options);
    let mean_gap_ms = simulation.world.random.random_range(10_000..200_000);
    simulation.add_actor(RandomFaults::new(
        &[Fault::Partition, Fault::Partition, Fault::Heal],
        mean_gap_ms,
        duration_ms,
    ));
    simulation.run_for(duration_ms);
    check_recovery(&mut simulation);
    simulation.into_metrics()
}

pub(super) fn run_random_faults(seed: u64, options: &ScenarioOptions) -> Metrics {
    let (mut simulation, duration_ms) = start_small_network(seed, options);
    let mean_gap_ms = simulation.world.random.random_range(3_000..40_000);
    simulation.add_actor(RandomFaults::new(ALL_FAULTS, mean_gap_ms, duration_ms));
    simulation.run_for(duration_ms);
    check_recovery(&mut simulation);

    // One run in four goes on to lose an operator permanently, and the others run on a minimal quorum.
    let world = &mut simulation.world;
    let index = world.random.random_range(0..world.config.operator_count);
    if world.metrics.violation_counts.is_empty()
        && world.random.random_bool(0.25)
        && has_spare_weight(world, &[index], true)
    {
        world.stop_node(index);
        check_recovery(&mut simulation);
    } else if world.metrics.violation_counts.is_empty() {
        check_minimal_quorum(&mut simulation);
    }
    simulation.into_metrics()
}

/// Starts at the previous protocol version, and ends at the current one. The load and the faults go on for long enough
/// that most seeds activate it among them.
pub(super) fn run_upgrade(seed: u64, options: &ScenarioOptions) -> Metrics {
    let options = ScenarioOptions {
        protocol_version: Some(MIN_LIVE_VERSION),
        blocks: options.blocks.or(Some(180)),
        ..options.clone()
    };
    let (config, load) = draw_small_network(seed, &options);
    let duration_ms = load.compute_duration_ms();
    let mut simulation = start_under_load(WorldConfig { upgrade_notice_ms: 60_000, ..config }, &load);
    let upgrade = RollingUpgrade::new(&mut simulation.world, duration_ms);
    simulation.add_actor(upgrade);
    let mean_gap_ms = simulation.world.random.random_range(3_000..40_000);
    simulation.add_actor(RandomFaults::new(ALL_FAULTS, mean_gap_ms, duration_ms));
    simulation.run_for(duration_ms);

    let activated_share = f64::from(is_upgraded(&simulation.world));
    simulation.world.metrics.set_figure("mean_activated_during_faults", activated_share);
    check_recovery(&mut simulation);
    check_activation(&mut simulation);
    check_recovery(&mut simulation);
    simulation.into_metrics()
}

fn is_upgraded(world: &World) -> bool {
    is_latest(world.final_state.protocol_version())
}

/// Checks that the new version starts within the deadline, and within two handovers of the end of its notice.
fn check_activation(simulation: &mut Simulation) {
    /// The notice, the greatest clock offset at its signing, and one period of announcements.
    const READINESS_MS: u64 = 60_000 + 90_000 + 40_000;

    let get_set_id = |world: &World| world.final_state.voters().set_id;
    // The notice runs in expiry time, which has not counted the recent stalls.
    let state = &simulation.world.final_state;
    let stalled_ms = state.timestamp_ms() - state.get_expiry_time_ms();
    simulation.run_until(READINESS_MS + stalled_ms, is_upgraded);
    let last_set_id = get_set_id(&simulation.world) + 2;
    simulation
        .run_until(REPAIR_DEADLINE_MS - READINESS_MS, |world| is_upgraded(world) || get_set_id(world) >= last_set_id);
    if !is_upgraded(&simulation.world) {
        simulation.world.report_violation(Property::Progress, format!("version {PROTOCOL_VERSION} has not activated"));
    }
}

/// Disks stay intact, because the weight that a damaged node will hold after the exits is not known in advance.
pub(super) fn run_membership(seed: u64, options: &ScenarioOptions) -> Metrics {
    const FAULTS: &[Fault] = &[
        Fault::Partition,
        Fault::LossyLinks,
        Fault::Heal,
        Fault::Heal,
        Fault::PowerLoss,
        Fault::PowerLoss,
        Fault::NetworkPowerLoss,
        Fault::Pause,
        Fault::ClockSkew,
    ];

    let (mut config, load) = draw_small_network(seed, options);
    let (founder_count, duration_ms) = (config.operator_count, load.compute_duration_ms());
    config.add_joiners(1 + seed as usize % founder_count);
    let joiners = config.list_joiners();
    let mut simulation = start_under_load(config, &load);
    let random = &mut simulation.world.random;
    let exit_count = random.random_range(0..=joiners.len());
    let leavers = sample(random, founder_count, exit_count).into_vec();
    let changes = joiners.chain(leavers.iter().copied()).map(|index| {
        let join = MembershipChange::Join { capacity_bytes: 1 << random.random_range(38..=41) };
        (
            random.random_range(0..duration_ms.div_ceil(2).max(1)),
            index,
            if index < founder_count { MembershipChange::Exit } else { join },
        )
    });
    let owners = Owners { pending_changes: changes.collect() };
    let mean_gap_ms = random.random_range(3_000..40_000);
    simulation.add_actor(owners);
    simulation.add_actor(RandomFaults::new(FAULTS, mean_gap_ms, duration_ms));
    simulation.run_for(duration_ms);
    check_recovery(&mut simulation);
    simulation.run_until(REPAIR_DEADLINE_MS.saturating_sub(simulation.world.now_ms() - duration_ms), |world| {
        world.final_state.list_operators().count() == world.config.list_joiners().end
    });
    check_exits(&mut simulation, &leavers);
    simulation.into_metrics()
}

pub(super) fn run_forged_tickets(seed: u64, options: &ScenarioOptions) -> Metrics {
    let (mut simulation, duration_ms) = start_small_network(seed, options);
    let forger = TicketForger::new(&mut simulation.world, 0);
    simulation.add_actor(forger);
    simulation.run_for(duration_ms);
    check_recovery(&mut simulation);
    simulation.into_metrics()
}
