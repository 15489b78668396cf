//! One network on three hosts, which are loopback addresses with a copy of the directory each.

use std::process::Command;

use serde_json::{Value, json};
use tempfile::TempDir;
use zinvault_devnet::processes::ProcessSet;

use crate::harness::{
    Devnet, acquire_slot, build_command, parse_success, run_command, run_failing_command, start_network,
};

fn run_in_directory(directory: &TempDir, arguments: &str) -> Value {
    let mut command = build_command(&[]);
    parse_success(command.args(arguments.split_whitespace()).current_dir(directory).output().unwrap()).remove(0)
}

#[test]
fn network_on_three_hosts_takes_phased_load_and_each_host_kills_its_own_nodes() {
    let (base_port, _slot_lock) = acquire_slot();
    let original = TempDir::new().unwrap();
    let options = "--operators 4 --observers 2 --hosts 127.0.0.2,127.0.0.3,127.0.0.4 --dedicated-gateway-host";
    run_in_directory(&original, &format!("devnet --data-dir . --create-only --base-port {base_port} {options}"));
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
fn host_without_a_gateway_is_ready_only_once_a_block_is_final() {
    let devnet = Devnet::start("--operators 4 --gateways 0");
    for index in 0..4 {
        assert_ne!(devnet.get_node_json(index, "/v1/status").unwrap()["finalized_height"], 0);
    }
    run_command(&[&"ls", &"--config", &devnet.cluster.clients[0].config]);
}
