//! The model of bandwidth, CPU time and gossip.

use zinvault_sim::actors::{Clients, Load};
use zinvault_sim::checks::check_recovery;
use zinvault_sim::config::{Detail, WorldConfig};
use zinvault_sim::report::Report;
use zinvault_sim::simulation::Simulation;

use crate::run_in_parallel;

/// Lets the pace of blocks settle.
const WARM_UP_MS: u64 = 120_000;

/// Offers 600 small uploads a minute for `duration_ms`.
fn run_load(config: WorldConfig, duration_ms: u64) -> Report {
    let load = Load { phases: vec![(WARM_UP_MS, 0), (duration_ms, 600)], mean_file_bytes: 16_000 };
    let mut simulation = Simulation::new(config);
    let clients = Clients::new(&mut simulation.world, &load);
    simulation.add_actor(clients);
    simulation.run_for(load.compute_duration_ms());
    check_recovery(&mut simulation);
    let report = Report::from(simulation.into_metrics());
    assert_eq!(report.violations, 0, "{report:#?}");
    report
}

fn build_ordinary_network(node_count: usize) -> WorldConfig {
    WorldConfig { link_delay_ms: 0..=200, ..WorldConfig::new(0, node_count, node_count) }
}

#[test]
fn a_narrow_link_or_a_slow_processor_delays_receipts() {
    let config = build_ordinary_network(8);
    let normal_s = run_load(config.clone(), 20_000).receipt_p50_s;
    for config in [WorldConfig { link_mbit_s: 1, ..config.clone() }, WorldConfig { millicores: 10, ..config }] {
        let report = run_load(config, 20_000);
        assert!(report.receipt_p50_s > 1.5 * normal_s, "the median is normally {normal_s} s: {report:#?}");
    }
}

#[test]
fn bulk_delivery_changes_neither_receipt_times_nor_traffic_by_much() {
    let [exact, bulk] = run_in_parallel([Detail::Exact, Detail::Bulk], |detail| {
        run_load(WorldConfig { detail, ..build_ordinary_network(30) }, 100_000)
    });
    let traffic_ratio = bulk.extra_figures["node_received_mbit_s"] / exact.extra_figures["node_received_mbit_s"];
    let is_close = (bulk.receipt_p50_s - exact.receipt_p50_s).abs() < 0.6 && (0.8..1.25).contains(&traffic_ratio);
    assert!(is_close, "{exact:#?} {bulk:#?}");
}
