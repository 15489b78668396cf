//! Saved files return to three copies after operators fail.

use std::time::Instant;

use serde_json::{Value, json};
use zinvault_client::config::write_toml_file;
use zinvault_node::config::NodeConfig;

use crate::harness::{Devnet, generate_content, list_files, parse_success, poll_until, wait_until};

/// 15 minutes in the production profile.
pub const REPAIR_DEADLINE_INTERVALS: u32 = 90;
/// The ledger fixes the next voter set once in each `epoch_ms`, at any block rate.
const EPOCH_TICK_COUNT: u64 = 24;
/// That set takes over `confirmation_depth` blocks later.
const HANDOVER_BLOCK_COUNT: u64 = 6;
/// A minority makes only k blocks, which must last until its replacement has sealed.
const SLOW_PACE_OPTIONS: &str = "--set min_delay_ms=800 --set lottery_mean_ms=200 --set witness_timeout_ms=400";

pub struct SavedFile {
    pub content: Vec<u8>,
    pub file_id: String,
    pub holders: Vec<usize>,
}

/// Saves `file_count` files of about `size` bytes, in a few blocks.
pub fn save_files(devnet: &Devnet, file_count: u64, size: usize) -> Vec<SavedFile> {
    let start_upload = |seed| {
        let content = generate_content(seed, size + seed as usize);
        (devnet.start_upload(&content), content)
    };
    let uploads: Vec<_> = (0..file_count).map(start_upload).collect();
    let wait_for_file = |(file_id, content): (String, _)| SavedFile {
        holders: devnet.list_holders(&devnet.wait_for_receipt(&file_id)),
        content,
        file_id,
    };
    uploads.into_iter().map(wait_for_file).collect()
}

fn list_other_nodes(devnet: &Devnet, excluded: &[usize]) -> Vec<usize> {
    (0..devnet.cluster.nodes.len()).filter(|index| !excluded.contains(index)).collect()
}

/// Asserts that `files` stay readable, and have three final copies outside `dead_nodes` by the deadline.
#[track_caller]
pub fn assert_repaired(devnet: &Devnet, files: &[SavedFile], dead_nodes: &[usize], failure_time: Instant) {
    let mut degraded_files: Vec<&SavedFile> = files.iter().collect();
    let timeout = devnet.get_intervals(REPAIR_DEADLINE_INTERVALS).saturating_sub(failure_time.elapsed());
    wait_until("every file has three live copies", timeout, || {
        degraded_files.retain(|file| {
            devnet.assert_readable(&file.content);
            devnet.get_holders(&file.file_id).iter().filter(|index| !dead_nodes.contains(index)).count() < 3
        });
        degraded_files.is_empty()
    });
    println!("repair was final {:.1} s after the failure", failure_time.elapsed().as_secs_f64());
}

/// Waits for a record that satisfies `is_match` on the chain of one node, and returns its block and the record.
#[track_caller]
pub fn wait_for_record(devnet: &Devnet, node_index: usize, is_match: impl Fn(&Value) -> bool) -> (Value, Value) {
    let mut first_height = 1;
    let result = poll_until(devnet.get_intervals(REPAIR_DEADLINE_INTERVALS), || {
        for block in
            (first_height..).map_while(|height| devnet.get_node_json(node_index, &format!("/v1/blocks/{height}")))
        {
            if let Some(record) = block["records"].as_array().unwrap().iter().find(|record| is_match(record)) {
                return Some((block.clone(), record.clone()));
            }
            first_height += u64::from(block["finalized"] == true);
        }
        None
    });
    result.expect("no block has the expected record")
}

fn find_volume_id(devnet: &Devnet, file: &SavedFile) -> Value {
    wait_for_record(devnet, file.holders[0], |record| record["file_id"] == file.file_id).1["volume_id"].clone()
}

fn check_mass_failure(devnet_options: &str, upload_rate: u64, killed_count: usize) {
    let devnet = Devnet::start(devnet_options);
    let duration_s = devnet.get_intervals(70).as_secs();
    let bench = devnet.start_bench(&format!("--rate {upload_rate} --duration {duration_s}"));
    let mut files = save_files(&devnet, 40, 50_000);
    let mut dead_nodes = files[0].holders[..2].to_vec();
    dead_nodes.extend(&list_other_nodes(&devnet, &files[0].holders)[..killed_count - 2]);
    files.retain(|file| file.holders.iter().any(|index| !dead_nodes.contains(index)));

    let failure_time = Instant::now();
    devnet.kill_nodes(&dead_nodes);
    assert_repaired(&devnet, &files, &dead_nodes, failure_time);
    let report = parse_success(bench.wait_with_output().unwrap()).remove(0);
    println!("{report}");
    assert_eq!(report["receipts"], report["uploads"]);
}

#[test]
fn two_of_ten_operators_fail_under_load() {
    check_mass_failure("--operators 10", 600, 2);
}

#[test]
#[ignore = "long run"]
fn a_tenth_of_thirty_operators_fail_at_peak_load() {
    check_mass_failure("--operators 30 --clients 100", 20_000, 3);
}

#[test]
#[ignore = "needs about 350 GB of disk"]
fn a_tenth_of_thirty_operators_fail_at_peak_load_with_production_timing() {
    check_mass_failure("--operators 30 --clients 100 --profile production", 20_000, 3);
}

/// The replacement can reach a holder only inside a minority, so its first seal record lands on a fork that loses.
#[test]
fn repair_without_uploads_survives_a_reorg_that_drops_its_record() {
    // The minority needs up to 20 s to reconnect, to record the copy and to pass its scan audit. It must not reach the
    // cap before, and its blocks are nearly as fast as the majority's.
    let devnet =
        Devnet::start(&format!("--operators 10 --set standby_count=0 --set confirmation_depth=18 {SLOW_PACE_OPTIONS}"));
    let files = save_files(&devnet, 1, 3_000_000);
    let [dead_node, first_holder, second_holder] = files[0].holders[..] else { panic!("expected three holders") };
    let other_nodes = list_other_nodes(&devnet, &files[0].holders);
    let volume_id = find_volume_id(&devnet, &files[0]);
    let wait_for_type = |node_index, record_type: &str| {
        wait_for_record(&devnet, node_index, |record| record["type"] == record_type && record["volume_id"] == volume_id)
    };

    let failure_time = Instant::now();
    devnet.kill_nodes(&[dead_node]);
    wait_for_heartbeat_request(&devnet, other_nodes[0], dead_node);
    // The request expires after 20 intervals. The holders must not be cut off for that long themselves.
    std::thread::sleep(devnet.get_intervals(14));
    devnet.partition_nodes(&[first_holder, second_holder], &other_nodes);
    let (_, assignment) = wait_for_type(other_nodes[0], "repair_assigned");
    let replacement = devnet.list_holders(&json!({ "replicas": [assignment] }))[0];
    let minority = [replacement, first_holder];
    devnet.partition_nodes(&minority, &list_other_nodes(&devnet, &minority));
    let (fork_block, _) = wait_for_type(replacement, "repair_completed");
    assert_repaired_without_block(&devnet, &files, failure_time, &fork_block);
}

/// The same with standbys: both are cut off just before the suspension, and one records its copy on their own fork.
#[test]
fn a_standby_takes_over_although_a_reorg_drops_its_record() {
    let devnet = Devnet::start(&format!("--operators 10 {SLOW_PACE_OPTIONS}"));
    let files = save_files(&devnet, 1, 3_000_000);
    let (dead_node, observer, standbys) =
        (files[0].holders[0], files[0].holders[1], devnet.get_standbys(&files[0].file_id));
    let (volume_id, failure_time) = (find_volume_id(&devnet, &files[0]), Instant::now());
    devnet.kill_nodes(&[dead_node]);
    wait_for_heartbeat_request(&devnet, observer, dead_node);
    std::thread::sleep(devnet.get_intervals(17));
    devnet.partition_nodes(&standbys, &list_other_nodes(&devnet, &standbys));
    let standby_ids = Vec::from_iter(standbys.iter().map(|&index| json!(devnet.cluster.nodes[index].operator_id)));
    let (fork_block, _) = wait_for_record(&devnet, standbys[0], |record| {
        record["type"] == "seal" && record["volume_id"] == volume_id && standby_ids.contains(&record["operator_id"])
    });
    assert_repaired_without_block(&devnet, &files, failure_time, &fork_block);
}

fn wait_for_heartbeat_request(devnet: &Devnet, node_index: usize, dead_node: usize) {
    let dead_id = json!(devnet.cluster.nodes[dead_node].operator_id);
    wait_for_record(devnet, node_index, |it| it["type"] == "heartbeat_requested" && it["operator_id"] == dead_id);
}

/// Heals the partition, and asserts that the first holder of `files` is replaced on a chain without `fork_block`.
#[track_caller]
fn assert_repaired_without_block(devnet: &Devnet, files: &[SavedFile], failure_time: Instant, fork_block: &Value) {
    devnet.heal_partition();
    assert_repaired(devnet, files, &files[0].holders[..1], failure_time);
    let final_block = devnet.get_node_json(files[0].holders[2], &format!("/v1/blocks/{}", fork_block["height"]));
    assert_ne!(final_block.unwrap()["hash"], fork_block["hash"]);
}

/// Waits for one epoch of ledger time and the blocks up to the handover, whether or not any weight has moved.
fn wait_for_next_voter_set(devnet: &Devnet, node_index: usize) {
    let get_tip_tick = || devnet.get_node_json(node_index, "/v1/status").unwrap()["tip_tick"].as_u64().unwrap();
    let end_tick = get_tip_tick() + EPOCH_TICK_COUNT;
    let timeout = devnet.get_intervals(5 * (EPOCH_TICK_COUNT + HANDOVER_BLOCK_COUNT) as u32);
    let mut handover_height = None;
    wait_until("the next voter set has taken over", timeout, || {
        let (tip_tick, tip_height) = (get_tip_tick(), devnet.get_tip_height(node_index));
        tip_tick >= end_tick && tip_height >= *handover_height.get_or_insert(tip_height + HANDOVER_BLOCK_COUNT)
    });
}

#[test]
fn receipts_continue_after_two_holders_and_then_two_more_operators_fail() {
    let devnet = Devnet::start("--operators 10");
    let files = save_files(&devnet, 1, 300_000);
    let mut dead_nodes = files[0].holders[..2].to_vec();
    let survivor = files[0].holders[2];
    let failure_time = Instant::now();
    devnet.kill_nodes(&dead_nodes);
    assert_repaired(&devnet, &files, &dead_nodes, failure_time);

    wait_for_next_voter_set(&devnet, survivor);
    dead_nodes.extend(&list_other_nodes(&devnet, &files[0].holders)[..2]);
    let failure_time = Instant::now();
    devnet.kill_nodes(&dead_nodes[2..]);
    devnet.save_file(&generate_content(100, 5000));
    assert_repaired(&devnet, &files, &dead_nodes, failure_time);
}

#[test]
fn a_stalled_ledger_still_gets_three_sealed_copies() {
    let mut devnet = Devnet::start("--operators 10");
    let files = save_files(&devnet, 1, 3_000_000);
    let pack_prefix = format!("{}.", find_volume_id(&devnet, &files[0]));
    let standbys = devnet.get_standbys(&files[0].file_id);
    let other_nodes = list_other_nodes(&devnet, &[&files[0].holders[..], &standbys].concat());
    let (returning_node, dead_nodes) = (standbys[0], [&files[0].holders[..2], &standbys[1..]].concat());
    devnet.kill_nodes(&[&dead_nodes[..], &[returning_node]].concat());

    let has_sealed_copy = |index: &&usize| {
        list_files(&devnet.cluster.nodes[**index].replica_dir).iter().any(|path| {
            path.file_name().unwrap().to_string_lossy().starts_with(&pack_prefix)
                && path.metadata().is_ok_and(|metadata| metadata.len() >= files[0].content.len() as u64)
        })
    };
    wait_until("two more operators have sealed copies", devnet.get_intervals(REPAIR_DEADLINE_INTERVALS), || {
        devnet.assert_readable(&files[0].content);
        other_nodes.iter().filter(has_sealed_copy).count() >= 2
    });

    let return_time = Instant::now();
    devnet.restart_nodes(&[returning_node]);
    assert_repaired(&devnet, &files, &dead_nodes, return_time);
}

/// Restarts `indices` one at a time with a disk quota of `quota_bytes`.
fn set_disk_quota(devnet: &mut Devnet, indices: &[usize], quota_bytes: Option<u64>) {
    for &index in indices {
        devnet.kill_nodes(&[index]);
        let mut config = NodeConfig::read_file(&devnet.cluster.nodes[index].config).unwrap();
        config.storage.disk_quota_bytes = quota_bytes;
        write_toml_file(&devnet.cluster.nodes[index].config, &config).unwrap();
        devnet.restart_nodes(&[index]);
        let is_synced = || devnet.get_node_json(index, "/v1/status").is_some_and(|status| status["synced"] == true);
        wait_until("the restarted node is synced", devnet.get_intervals(30), is_synced);
    }
}

#[test]
fn full_disks_get_no_repairs_refuse_uploads_and_serve_reads() {
    let mut devnet = Devnet::start("--operators 7");
    let files = save_files(&devnet, 1, 300_000);
    let other_nodes = list_other_nodes(&devnet, &files[0].holders);
    set_disk_quota(&mut devnet, &other_nodes[1..], Some(1));
    let failure_time = Instant::now();
    devnet.kill_nodes(&files[0].holders[..1]);
    assert_repaired(&devnet, &files, &files[0].holders[..1], failure_time);
    let holders = devnet.get_holders(&files[0].file_id);
    assert!(holders.contains(&other_nodes[0]), "the holders are {holders:?}");

    set_disk_quota(&mut devnet, &holders, Some(1));
    let file_id = devnet.start_upload(&generate_content(100, 5000));
    assert!(devnet.poll_receipt(&file_id, devnet.get_intervals(20)).is_none());
    assert!(devnet.list_deals().iter().all(|(paid_id, _)| *paid_id != file_id));
    devnet.assert_readable(&files[0].content);

    set_disk_quota(&mut devnet, &holders, None);
    devnet.wait_for_receipt(&file_id);
}
