//! Nodes with limits on their bandwidth.

use std::fs;
use std::time::{Duration, Instant};

use crate::harness::{Devnet, generate_content, run_command, run_failing_command, wait_until};

const TIMEOUT: Duration = Duration::from_secs(120);
const LIMIT: u64 = 4_000_000;
const FILE_BYTES: usize = 12_000_000;
const READER_COUNT: usize = 8;

fn count_bytes(devnet: &Devnet, index: usize, direction: &str) -> u64 {
    let count = |protocol| devnet.get_counter(index, &format!("{protocol}_{direction}_bytes")).unwrap();
    count("p2p") + count("http")
}

#[test]
fn limited_nodes_save_and_serve_files_within_their_limits_and_one_below_the_least_rate_takes_no_work() {
    let mut devnet = Devnet::start("--operators 5 --set release_ms=15000");
    for node in &devnet.cluster.nodes {
        let config = fs::read_to_string(&node.config).unwrap();
        fs::write(&node.config, format!("{config}[bandwidth]\nsend_bytes_per_second = 1\n")).unwrap();
        let message = run_failing_command(&[&"node", &"--check", &"--config", &node.config]);
        assert!(message.contains("bandwidth.send_bytes_per_second is 1, expected at least 250000"), "{message}");
        let limit = if node.index == 4 { LIMIT / 4 } else { LIMIT };
        let section = format!("[bandwidth]\nsend_bytes_per_second = {limit}\nreceive_bytes_per_second = {limit}\n");
        fs::write(&node.config, config + &section).unwrap();
    }
    devnet.resume_network();
    wait_until("the ledger has the limits", TIMEOUT, || {
        let operators = run_command(&[&"operator", &"list", &"--config", &devnet.cluster.clients[0].config]);
        operators[..4].iter().all(|operator| operator["limited_sealing_rate"] == LIMIT * 3 / 8)
            && operators[4]["idle_reasons"].as_array().unwrap().contains(&"disk_full".into())
            && operators[4]["open_volume_count"] == 0
    });

    let start_time = Instant::now();
    let read_counters = || [0, 1, 2, 3].map(|index| ["sent", "received"].map(|it| count_bytes(&devnet, index, it)));
    let (first_counters, content) = (read_counters(), generate_content(0, FILE_BYTES));
    let holders = devnet.list_holders(&devnet.save_file(&content));
    assert!(!holders.contains(&4));
    let read_time = Instant::now();
    std::thread::scope(|scope| {
        let readers = Vec::from_iter((0..READER_COUNT).map(|_| scope.spawn(|| devnet.assert_readable(&content))));
        for seed in 1.. {
            devnet.save_file(&generate_content(seed, 100_000));
            if readers.iter().all(|reader| reader.is_finished()) {
                println!("{seed} files were saved during {:?} of reads", read_time.elapsed());
                break;
            }
        }
    });
    let counters = read_counters();
    // The bucket holds half a second, and received bytes are counted before they wait.
    let [max_sent_bytes, max_received_bytes] =
        [1.0, 4.0].map(|slack_s| (start_time.elapsed().as_secs_f64() + slack_s) * LIMIT as f64);
    let growths =
        Vec::from_iter(counters.iter().zip(first_counters).map(|(new, old)| [new[0] - old[0], new[1] - old[1]]));
    println!("{growths:?} bytes in {:?}", start_time.elapsed());
    assert!(
        growths.iter().all(|&[sent, received]| sent as f64 <= max_sent_bytes && received as f64 <= max_received_bytes)
    );
    assert!(growths.iter().map(|[sent, _]| sent).sum::<u64>() > 4 * FILE_BYTES as u64);
}
