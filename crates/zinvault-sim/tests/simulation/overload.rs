//! Admission when sealing is the bottleneck.

use zinvault_sim::actors::{Clients, Load};
use zinvault_sim::checks::check_recovery;
use zinvault_sim::config::WorldConfig;
use zinvault_sim::report::Report;
use zinvault_sim::simulation::Simulation;

/// Eight operators that seal half of their declared rate save 8,600 files of 280 KB a minute, in five copies each.
#[test]
fn twice_the_sealing_capacity_is_delayed_and_nothing_is_released() {
    let load = Load { phases: vec![(60_000, 0), (30_000, 17_200)], mean_file_bytes: 280_000 };
    let mut simulation = Simulation::new(WorldConfig { link_delay_ms: 0..=200, ..WorldConfig::new(0, 8, 8) });
    simulation.world.nodes.iter_mut().for_each(|node| node.sealing_rate /= 2);
    let clients = Clients::new(&mut simulation.world, &load);
    simulation.add_actor(clients);
    simulation.run_for(load.compute_duration_ms());
    check_recovery(&mut simulation);
    let report = Report::from(simulation.into_metrics());
    println!("{report:#?}");
    assert!(report.violations == 0 && report.receipt_max_s > 25.0);
    assert_eq!(report.extra_figures["released_deal_share"], 0.0);
}

/// Ten operators seal their declared rate divided by `rate_divisor`.
fn assert_nothing_is_released(rate_divisor: u64, load_phase: (u64, u64)) {
    let load = Load { phases: vec![(60_000, 0), load_phase], mean_file_bytes: 280_000 };
    let mut simulation = Simulation::new(WorldConfig { link_delay_ms: 0..=200, ..WorldConfig::new(0, 10, 10) });
    simulation.world.nodes.iter_mut().for_each(|node| node.sealing_rate /= rate_divisor);
    let clients = Clients::new(&mut simulation.world, &load);
    simulation.add_actor(clients);
    simulation.run_for(load.compute_duration_ms());
    check_recovery(&mut simulation);
    let report = Report::from(simulation.into_metrics());
    println!("{report:#?}");
    assert_eq!((report.violations, report.extra_figures["released_deal_share"]), (0, 0.0));
}

#[test]
fn operators_that_declare_eight_times_their_sealing_rate_release_nothing() {
    assert_nothing_is_released(8, (40_000, 12_000));
}

#[test]
fn burst_on_slow_sealers_releases_nothing() {
    assert_nothing_is_released(16, (10_000, 20_000));
}
