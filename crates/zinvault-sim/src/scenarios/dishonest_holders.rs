//! A coalition that cheats on storage under load.

use clap::ValueEnum;
use zinvault_holder::audit::SpotCheckKind;
use zinvault_holder::{Action, Event};

use super::{ScenarioOptions, build_filing_load, start_under_load};
use crate::adversaries::{Coalition, DishonestHolders, DishonestSigners, HolderStrategy, ShareMeter};
use crate::checks::check_recovery;
use crate::report::{Metrics, compute_percentile_s};
use crate::simulation::Actor;
use crate::world::{NodeIndex, World};

/// Uploads are reported apart once the network has had this long to find the coalition's members.
const SETTLING_MS: u64 = 600_000;

/// Volumes are small, so that the run has many draws of holders.
pub(super) fn run_dishonest_holders(seed: u64, options: &ScenarioOptions) -> Metrics {
    let mut config = options.build_config(seed, 40, 40);
    if options.overrides.iter().all(|(name, _)| name != "volume_bytes") {
        config.parameters.volume_bytes = 256 << 20;
    }
    config.has_one_shot_clients = true;
    let duration_ms = options.compute_duration_ms(&config, 120);
    let load = build_filing_load(&config, [(duration_ms, true)]);
    let coalition = Coalition::with_weight(config.operator_count, options.attacker_weight.unwrap_or(0.25));
    let strategies = if options.strategies.is_empty() { HolderStrategy::value_variants() } else { &options.strategies };

    let mut simulation = start_under_load(config, &load);
    let meter = ShareMeter::new(&mut simulation.world, coalition);
    simulation.add_actor(meter);
    simulation.add_actor(DishonestSigners);
    DishonestHolders::add_to(&mut simulation, coalition, strategies.to_vec());
    if options.skip_attestation_checks {
        simulation.add_actor(UncheckedAttestations);
    }
    simulation.run_for(SETTLING_MS.min(duration_ms));
    let early_count = simulation.world.metrics.receipt_latencies_ms.len();
    simulation.run_for(duration_ms.saturating_sub(SETTLING_MS));
    check_recovery(&mut simulation);

    let metrics = &mut simulation.world.metrics;
    let p99_s = compute_percentile_s(&mut metrics.receipt_latencies_ms[early_count..], 99);
    metrics.extra_figures.insert("settled_receipt_p99_s", p99_s);
    simulation.into_metrics()
}

/// Makes the checks of all attesters pass, which shows that nothing else keeps a false copy out of a receipt.
struct UncheckedAttestations;

impl Actor for UncheckedAttestations {
    fn filter_holder_action(&mut self, world: &mut World, index: NodeIndex, action: Action) -> Option<Action> {
        match action {
            Action::RunSpotCheck { check, .. } if matches!(check.kind, SpotCheckKind::Attestation { .. }) => {
                world.schedule_holder_event(index, 0, Event::SpotCheckFinished { check, result: Ok(()) });
                None
            }
            action => Some(action),
        }
    }
}
