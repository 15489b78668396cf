//! One network on three hosts, which are loopback addresses with a copy of the directory each.

use std::process::Command;

use serde_json::{Value, json};
use tempfile::TempDir;
use zinvault_devnet::cluster::{Cluster, GatewayInfo};
use zinvault_devnet::processes::ProcessSet;

use crate::harness::{
    Devnet, acquire_slot, build_command, parse_success, run_command, run_failing_command, start_network,
};

fn run_in_directory(directory: &TempDir, arguments: &str) -> Value {
    let mut command = build_command(&[]);
    parse_success(command.args(arguments.split_whitespace()).current_dir(directory).output().unwrap()).remove(0)
}

/// Creates a network with `options`, and runs each host from a copy of its directory.
fn start_three_hosts(base_port: usize, options: &str) -> ([TempDir; 3], [(Cluster, ProcessSet); 3]) {
    let original = TempDir::new().unwrap();
    let options = format!("--base-port {base_port} --hosts 127.0.0.2,127.0.0.3,127.0.0.4 {options}");
    run_in_directory(&original, &format!("devnet --data-dir . --create-only {options}"));
    assert!(run_failing_command(&[&"devnet", &"--data-dir", &original.path()]).contains("--host-index is required"));
    let copies = [(); 3].map(|()| TempDir::new().unwrap());
    for copy in &copies {
        assert!(
            Command::new("cp").arg("-a").arg(original.path().join(".")).arg(copy.path()).status().unwrap().success()
        );
    }
    drop(original);
    let start_host = |index: usize| {
        let mut processes = ProcessSet::default();
        (start_network(&mut processes, &copies[index], &format!("--host-index {index}")), processes)
    };
    let hosts = std::thread::scope(|scope| {
        [0, 1, 2].map(|index| scope.spawn(move || start_host(index))).map(|thread| thread.join().unwrap())
    });
    (copies, hosts)
}

#[test]
fn network_on_three_hosts_takes_phased_load_and_each_host_kills_its_own_nodes() {
    let (base_port, _slot_lock) = acquire_slot();
    let (copies, hosts) = start_three_hosts(base_port, "--operators 4 --observers 2 --dedicated-gateway-host");
    let local_counts = hosts.each_ref().map(|(cluster, _)| cluster.list_processes().filter(|it| it.is_local()).count());
    assert_eq!(local_counts, [1, 3, 3]);

    let killed = copies.each_ref().map(|copy| run_in_directory(copy, "devnet kill --data-dir . 4-5")["killed"].take());
    assert_eq!(killed, [json!([]), json!([4]), json!([5])]);

    let bench = "bench --cluster cluster.json --connections 4";
    let report = run_in_directory(&copies[0], &format!("{bench} --phases 1200:2,0:1,1200:1 --record record.jsonl"));
    println!("{report}");
    assert_eq!(report["receipts"], report["uploads"]);
    assert_eq!((&report["nodes_reachable"], &report["nodes_agreeing"]), (&json!(4), &json!(4)));
    assert!(report["phases"][1]["receipt_p99_s"].is_null() && report["phases"][2]["receipt_p99_s"].is_number());
    for field in ["node_mean_cpu_cores", "node_mean_memory_mib", "node_max_sent_mbit_s", "block_interval_mean_s"] {
        assert!(report[field].as_f64().unwrap() > 0.0, "{field}");
    }
    let check = run_in_directory(&copies[0], &format!("{bench} --check-record record.jsonl"));
    assert_eq!(check["earlier_receipts"], report["receipts"]);

    let [cluster_file, record_file] = ["cluster.json", "record.jsonl"].map(|name| copies[0].path().join(name));
    let record = std::fs::read_to_string(&record_file).unwrap();
    let mut entry: Value = serde_json::from_str(record.lines().next().unwrap()).unwrap();
    entry["block_hash"] = entry["file_id"].clone();
    std::fs::write(&record_file, format!("{entry}\n")).unwrap();
    let message = run_failing_command(&[&"bench", &"--cluster", &cluster_file, &"--check-record", &record_file]);
    assert!(message.contains("names block"), "{message}");
}

#[test]
fn each_host_loads_its_own_gateways_and_the_merged_samples_cover_all() {
    let (base_port, _slot_lock) = acquire_slot();
    let options = "--operators 4 --clients 8 --gateways 4 --gateway-hosts 2 --split-accounts --dedicated-gateway-host \
                   --link-model sphere --link-delay-ms 20 --client-delay-ms 20";
    let (copies, hosts) = start_three_hosts(base_port, options);
    let local_counts = hosts.each_ref().map(|(cluster, _)| cluster.list_processes().filter(|it| it.is_local()).count());
    assert_eq!(local_counts, [2, 2, 4]);
    let (cluster, http) = (&hosts[0].0, reqwest::blocking::Client::builder().no_proxy().build().unwrap());
    let get_account_status = |gateway: &GatewayInfo| {
        http.get(format!("{}/v1/account", gateway.url)).bearer_auth(&cluster.clients[5].token).send().unwrap().status()
    };
    assert_eq!(Vec::from_iter(cluster.gateways.iter().map(get_account_status)), [401, 200, 401, 401]);

    let start_s = zinvault_client::time::get_current_time_ms() / 1000 + 5;
    let bench = format!("bench --cluster cluster.json --rate 1200 --duration 5 --start-at {start_s} --samples s.json");
    let reports = std::thread::scope(|scope| {
        copies.each_ref().map(|copy| scope.spawn(|| run_in_directory(copy, &bench))).map(|it| it.join().unwrap())
    });
    let upload_counts = reports.each_ref().map(|report| report["uploads"].as_u64().unwrap());
    assert!(upload_counts[0] > 0 && upload_counts[1] > 0 && upload_counts[2] == 0, "{upload_counts:?}");
    let paths = copies.each_ref().map(|copy| copy.path().join("s.json"));
    let table = run_command(&[&"bench", &"--merge", &paths[0], &paths[1], &paths[2]]).remove(0);
    println!("{table}");
    assert_eq!(table["receipts"], upload_counts[0] + upload_counts[1]);
    assert_eq!((&table["nodes"]["process_count"], &table["gateways"]["process_count"]), (&json!(4), &json!(4)));
    for figure in [&table["blocks"]["finalized_s"][0], &table["nodes"]["mean_cores"], &table["stages"][0]["p50_s"]] {
        assert!(figure.as_f64().unwrap() > 0.0);
    }
}

#[test]
fn host_without_a_gateway_is_ready_only_once_a_block_is_final() {
    let devnet = Devnet::start("--operators 4 --gateways 0");
    for index in 0..4 {
        assert_ne!(devnet.get_node_json(index, "/v1/status").unwrap()["finalized_height"], 0);
    }
    run_command(&[&"ls", &"--config", &devnet.cluster.clients[0].config]);
}
