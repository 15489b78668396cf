//! `zinvault bench` against a running network.

use serde_json::Value;

use crate::harness::{Devnet, parse_success};

fn run_load(devnet_options: &str, rate: u64, duration_s: u64) {
    let devnet = Devnet::start(devnet_options);
    let bench = devnet.start_bench(&format!("--rate {rate} --duration {duration_s}"));
    let report = parse_success(bench.wait_with_output().unwrap()).remove(0);
    println!("{report}");
    assert!(report["uploads"].as_u64().unwrap() > rate * duration_s / 120);
    assert_eq!(report["receipts"], report["uploads"]);
    assert!((1.0..150.0).contains(&report["batches_per_second"].as_f64().unwrap()));
    assert!(report["upload_ticket_share"].as_f64().unwrap() > 0.0);
    assert!(report["reads"].as_u64().unwrap() > 0);
    assert_eq!((&report["violations"], &report["read_errors"]), (&0.into(), &0.into()));
}

#[test]
fn load_over_delayed_links_has_no_violation() {
    run_load("--operators 7 --observers 1 --gateways 2 --link-delay-ms 100 --client-delay-ms 100", 600, 15);
}

#[test]
#[ignore = "long run"]
fn ten_operators_sustain_two_thousand_uploads_a_minute() {
    run_load("--operators 10 --clients 100", 2_000, 300);
}

#[test]
fn bench_fails_when_receipts_do_not_come() {
    // The first receipts would come after 7 s: well after the kill, and before the timeout.
    let devnet = Devnet::start("--operators 4 --set confirmation_depth=32");
    let bench = devnet.start_bench(
        "--rate 1200 --duration 2 --timeout-intervals 10 --kill-operators 2 --kill-after 1 --fault-duration 10",
    );
    let output = bench.wait_with_output().unwrap();
    assert!(!output.status.success());
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["violations"], report["uploads"]);
}

#[test]
fn bench_freezes_an_active_holder_and_times_the_repair_of_every_volume() {
    let devnet = Devnet::start("--operators 7");
    let bench = devnet.start_bench("--rate 600 --duration 10 --fault freeze --fault-after 5");
    let report = parse_success(bench.wait_with_output().unwrap()).pop().unwrap();
    let fault = &report["time_table"]["fault"];
    assert!(fault["node_count"] == 1 && fault["hit_volumes"] != 0, "{fault}");
    assert_eq!(fault["onset"]["receipts"], report["uploads"]);
    assert!(report["damaged_volumes"] != 0 && report["unrepaired_volumes"] == 0, "{report}");
    assert!(report["repair_s"].as_f64().unwrap() > 0.0, "{report}");
    assert!((0..7).all(|index| devnet.get_node_json(index, "/v1/status").is_some()));
}
