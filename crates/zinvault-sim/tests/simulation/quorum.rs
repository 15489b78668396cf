//! Fixed partitions and outages with a known outcome.

use zinvault_sim::actors::{Clients, Load};
use zinvault_sim::checks::check_recovery;
use zinvault_sim::config::WorldConfig;
use zinvault_sim::report::{Property, Report};
use zinvault_sim::simulation::Simulation;
use zinvault_sim::world::Disk;

const LOAD_DURATION_MS: u64 = 300_000;

/// Runs ten operators for two minutes, applies `inject_fault`, and then offers uploads for five minutes.
fn run_uploads_after(inject_fault: impl FnOnce(&mut Simulation)) -> Simulation {
    let mut simulation = Simulation::new(WorldConfig::new(0, 10, 10));
    simulation.run_for(120_000);
    inject_fault(&mut simulation);
    let load = Load { phases: vec![(LOAD_DURATION_MS, 20)], mean_file_bytes: 16_000 };
    let clients = Clients::new(&mut simulation.world, &load);
    simulation.add_actor(clients);
    simulation.run_for(LOAD_DURATION_MS);
    simulation
}

fn assert_recovery(mut simulation: Simulation) {
    simulation.world.heal_network();
    check_recovery(&mut simulation);
    let report = Report::from(simulation.into_metrics());
    assert!(report.violations == 0 && report.receipt_count > 0, "{report:#?}");
}

#[test]
fn even_partition_issues_no_receipt_until_it_heals() {
    let sides = [[0; 5], [1; 5]].concat();
    let simulation = run_uploads_after(|simulation| simulation.world.partition_network(sides, false));
    assert_eq!(simulation.world.metrics.receipt_latencies_ms, [0; 0]);
    assert_recovery(simulation);
}

#[test]
fn only_the_side_with_a_quorum_finalizes() {
    let sides = (0..10).map(|index| u8::from(index >= 7)).collect();
    let simulation = run_uploads_after(|simulation| simulation.world.partition_network(sides, false));
    let [majority, minority] =
        [0, 9].map(|index| simulation.world.nodes[index].get_view().unwrap().finalized.block.height);
    assert!(majority > minority + 12, "final heights {majority} and {minority}");
    assert!(!simulation.world.metrics.receipt_latencies_ms.is_empty());
    assert_recovery(simulation);
}

/// Seven of ten voters are a quorum but no lock quorum, so six blocks fit into each conflict wait of 16 s.
#[test]
fn blocks_are_spread_over_the_conflict_wait() {
    let simulation = run_uploads_after(|simulation| {
        (7..10).for_each(|index| simulation.world.stop_node(index));
        simulation.world.metrics.block_intervals_ms.clear();
    });
    let intervals_ms = &simulation.world.metrics.block_intervals_ms[12..36];
    assert!(intervals_ms.iter().all(|&interval_ms| interval_ms >= 16_000 / 6), "{intervals_ms:?}");
}

#[test]
fn network_resumes_a_day_after_losing_power() {
    let simulation = run_uploads_after(|simulation| {
        (0..10).for_each(|index| simulation.world.stop_node(index));
        simulation.run_for(86_400_000);
        (0..10).for_each(|index| simulation.world.start_node(index));
    });
    assert_recovery(simulation);
}

#[test]
fn loss_of_every_copy_is_reported_as_a_violation() {
    let mut simulation = run_uploads_after(|_| ());
    for index in 0..10 {
        simulation.world.stop_node(index);
        simulation.world.nodes[index].disk.files = Disk::default().files;
        simulation.world.start_node(index);
    }
    check_recovery(&mut simulation);
    let report = Report::from(simulation.into_metrics());
    assert!(report.violated_properties.contains(&Property::Durability), "{report:#?}");
}
