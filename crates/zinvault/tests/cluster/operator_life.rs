//! An operator's whole life under load, through the documented commands.

use std::collections::BTreeSet;
use std::fs;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::Value;
use zinvault_devnet::cluster::{NodeInfo, ProcessInfo};

use crate::harness::{Devnet, build_command, list_files, parse_success, run_command, run_failing_command, wait_until};
use crate::repair::{REPAIR_DEADLINE_INTERVALS, SavedFile, save_files};
use crate::upgrade::load::Load;

const TIMEOUT: Duration = Duration::from_secs(300);
const FOUNDER_COUNT: usize = 6;
/// The new operator's index among the nodes.
const NEWCOMER_INDEX: usize = FOUNDER_COUNT;
const VOLUME_BYTES: usize = 200_000;

/// The new operator, which a client of the network owns.
struct Newcomer {
    devnet: Devnet,
    /// Its copies of files that each fill a volume, with the ids of those volumes.
    files: Vec<(SavedFile, String)>,
    round_count: usize,
    start_time: Instant,
}

impl Newcomer {
    /// Runs `zinvault operator` with the owner's configuration.
    #[track_caller]
    fn run_line(&self, line: &str) -> Vec<Value> {
        let mut command = build_command(&[&"operator"]);
        command.args(line.split_whitespace()).arg("--config").arg(&self.devnet.cluster.clients[1].config);
        parse_success(command.current_dir(self.devnet.get_path("")).output().unwrap())
    }

    fn get_status(&self) -> Value {
        self.run_line("status").remove(0)
    }

    fn describe_node(devnet: Devnet) -> Self {
        let (port, get_path) = (devnet.unused_port, |name| devnet.get_path(name));
        let owner = zinvault_client::config::ClientConfig::read_file(&devnet.cluster.clients[1].config).unwrap();
        let owner_key = run_command(&[&"key", &"show", &owner.key_file.unwrap()]).remove(0)["public_key"].clone();
        run_command(&[&"key", &"generate", &"--node", &get_path("node.key")]);
        let (url, config) = (format!("http://127.0.0.1:{port}"), get_path("node.toml"));
        let options = format!(
            "operator describe --node-key node.key --owner-key {} --p2p-address 127.0.0.1:{} --url {url} --capacity 200GiB \
             --sealing-rate 96MiB --genesis {} --output operator.json",
            owner_key.as_str().unwrap(),
            port + 1,
            devnet.cluster.genesis.display()
        );
        let output = build_command(&[]).args(options.split_whitespace()).current_dir(get_path("")).output().unwrap();
        let operator_id = parse_success(output)[0]["operator_id"].as_str().unwrap().parse().ok();
        let command = [env!("CARGO_BIN_EXE_zinvault"), "node", "--config", config.to_str().unwrap()];
        let process =
            ProcessInfo { pid: 0, url, command: command.map(str::to_owned).into(), log: get_path("node.log") };
        let node = NodeInfo { index: NEWCOMER_INDEX, operator_id, process, config, ..devnet.cluster.nodes[0].clone() };
        let mut newcomer = Self { devnet, files: Vec::new(), round_count: 0, start_time: Instant::now() };
        newcomer.devnet.cluster.nodes.push(node);
        newcomer
    }

    fn start_node(&mut self, disk_names: &[&str]) {
        let (port, config) = (self.devnet.unused_port, &self.devnet.cluster.nodes[NEWCOMER_INDEX].config);
        let disks = String::from_iter(disk_names.iter().map(|name| format!("[[storage.disks]]\npath = '{name}'\n")));
        let text = format!(
            "genesis = {:?}\nkey_file = 'node.key'\ndata_dir = 'data'\nhttp_listen = '127.0.0.1:{port}'\n\
             p2p.listen = '127.0.0.1:{}'\nthreads.sealing = 2\n{disks}",
            self.devnet.cluster.genesis,
            port + 1
        );
        fs::write(config, text).unwrap();
        run_command(&[&"node", &"--check", &"--config", config]);
        self.devnet.restart_nodes(&[NEWCOMER_INDEX]);
        let is_synced =
            || self.devnet.get_node_json(NEWCOMER_INDEX, "/v1/status").is_some_and(|it| it["synced"] == true);
        wait_until("the node is synced", TIMEOUT, is_synced);
    }

    fn stop_node(&self) {
        self.devnet.signal_node(NEWCOMER_INDEX, Signal::TERM);
        self.devnet.wait_until_closed(&self.devnet.cluster.nodes[NEWCOMER_INDEX].process);
    }

    fn list_packs(&self, disk_name: &str) -> Vec<String> {
        let paths = list_files(&self.devnet.get_path(disk_name));
        let names = paths.iter().map(|path| path.file_name().unwrap().to_string_lossy().into_owned());
        names.filter(|name| name.ends_with(".pack")).collect()
    }

    fn has_pack(&self, disk_name: &str, volume_id: &str) -> bool {
        self.list_packs(disk_name).iter().any(|name| name.starts_with(&format!("{volume_id}.")))
    }

    /// Lists those of `disk_names` that have a copy of one of `files`.
    fn list_used_disks<'a>(&self, disk_names: &[&'a str]) -> Vec<&'a str> {
        let is_used = |name: &&str| self.files.iter().any(|(_, volume_id)| self.has_pack(name, volume_id));
        disk_names.iter().copied().filter(is_used).collect()
    }

    /// Saves files until each of the disks has a copy of some volume, and `min_used_count` have one of `files`.
    fn fill_disks(&mut self, disk_names: &[&str], min_used_count: usize) {
        wait_until("each disk has a copy", TIMEOUT, || {
            self.round_count += 1;
            for file in save_files(&self.devnet, 8, VOLUME_BYTES + 8 * self.round_count) {
                let volume_id = self.devnet.get_file_status(&file.file_id)["volume_id"].to_string();
                self.files.extend(file.holders.contains(&NEWCOMER_INDEX).then_some((file, volume_id)));
            }
            disk_names.iter().all(|name| !self.list_packs(name).is_empty())
                && self.list_used_disks(disk_names).len() >= min_used_count
        });
        println!("{:5.1} s: each disk has a copy", self.start_time.elapsed().as_secs_f64());
    }

    /// Waits, at most as long as a repair may take, until each file has three copies whose nodes satisfy `predicate`.
    #[track_caller]
    fn wait_for_copies(&self, description: &str, predicate: impl Fn(&[usize], &str) -> bool) {
        let mut files = Vec::from_iter(&self.files);
        wait_until(description, self.devnet.get_intervals(REPAIR_DEADLINE_INTERVALS), || {
            files.retain(|(file, volume_id)| {
                let holders = self.devnet.get_holders(&file.file_id);
                BTreeSet::from_iter(&holders).len() != 3 || !predicate(&holders, volume_id)
            });
            files.is_empty()
        });
        println!("{:5.1} s: {description}", self.start_time.elapsed().as_secs_f64());
        self.files.iter().for_each(|(file, _)| self.devnet.assert_readable(&file.content));
    }

    fn start_maintenance(&self) {
        let status = self.run_line("maintenance --for 10m").remove(0);
        assert!(status["maintenance"] == "ready" && status["open_volume_count"] == 0, "{status}");
        assert!(status["idle_reasons"].as_array().unwrap().contains(&"maintenance".into()), "{status}");
        self.stop_node();
        println!("{:5.1} s: the node has stopped for maintenance", self.start_time.elapsed().as_secs_f64());
    }

    fn wait_for_return(&self) {
        wait_until("the restart ends the maintenance", TIMEOUT, || self.get_status()["maintenance"].is_null());
        self.wait_for_copies("the operator has its copies", |holders, _| holders.contains(&NEWCOMER_INDEX));
    }
}

#[test]
fn operator_joins_with_four_disks_loses_one_adds_one_goes_through_maintenance_and_leaves() {
    let devnet = Devnet::start(&format!(
        "--operators {FOUNDER_COUNT} --set volume_bytes={VOLUME_BYTES} --set max_open_volumes=4 \
         --set epoch_ms=4000 --set unbonding_ms=2000"
    ));
    let load = Load::start(&devnet);
    let mut newcomer = Newcomer::describe_node(devnet);
    let mut disk_names = vec!["a", "b", "c", "d"];
    newcomer.start_node(&disk_names);
    assert_eq!(newcomer.devnet.get_metric(NEWCOMER_INDEX, "operator_registered"), Some(0));
    let bond = newcomer.run_line("register operator.json")[0]["bond"].as_u64().unwrap();
    newcomer.fill_disks(&disk_names, 2);
    assert!(newcomer.devnet.get_metric(NEWCOMER_INDEX, "operator_active_capacity_bytes") > Some(0));

    // A copy on the lost disk is replaced, or healed onto another disk.
    let lost_name = newcomer.list_used_disks(&disk_names)[0];
    let lost_index = disk_names.iter().position(|name| *name == lost_name).unwrap();
    disk_names.remove(lost_index);
    let is_kept = |newcomer: &Newcomer, volume_id: &str| disk_names.iter().any(|it| newcomer.has_pack(it, volume_id));
    fs::rename(newcomer.devnet.get_path(lost_name), newcomer.devnet.get_path("detached")).unwrap();
    newcomer.wait_for_copies("the copies of the lost disk are repaired", |holders, volume_id| {
        !newcomer.has_pack("detached", volume_id) || !holders.contains(&NEWCOMER_INDEX) || is_kept(&newcomer, volume_id)
    });
    let fault_name = format!("replica_disk_fault{{disk=\"{lost_index}\"}}");
    wait_until("the metrics show the fault", TIMEOUT, || {
        newcomer.devnet.get_metric(NEWCOMER_INDEX, &fault_name) == Some(1)
    });
    let (lost_files, kept_files) =
        std::mem::take(&mut newcomer.files).into_iter().partition(|(_, id)| newcomer.has_pack("detached", id));
    newcomer.files = kept_files;

    // A short restart adds a disk.
    let owner_config = newcomer.devnet.cluster.clients[1].config.clone();
    let message = run_failing_command(&[&"operator", &"maintenance", &"--for", &"13m", &"--config", &owner_config]);
    assert!(message.contains("expected 1 to 720 s"), "{message}");
    newcomer.start_maintenance();
    disk_names.push("e");
    newcomer.start_node(&disk_names);
    newcomer.wait_for_return();
    newcomer.fill_disks(&["e"], 0);

    // In a long absence, substitutes keep every file at three copies.
    newcomer.start_maintenance();
    newcomer.wait_for_copies("substitutes have the copies", |holders, _| !holders.contains(&NEWCOMER_INDEX));
    let before = newcomer.get_status();
    assert!(before["suspended"] == true && before["maintenance"] == "ready", "{before}");
    newcomer.start_node(&disk_names);
    newcomer.wait_for_return();
    let after = newcomer.get_status();
    let get_growth = |field: &str| after[field].as_i64().unwrap() - before[field].as_i64().unwrap();
    assert!(get_growth("passed_audit_count") > 0 && get_growth("storage_earnings") >= 0 && get_growth("bond") < 0);
    let months = newcomer.run_line("earnings");
    assert!(months.iter().map(|month| month["fees"].as_i64().unwrap()).sum::<i64>() >= -get_growth("bond"));

    let get_balance = || run_command(&[&"balance", &"--config", &owner_config])[0]["balance"].as_u64().unwrap();
    let (balance, operator_id) = (get_balance(), after["operator_id"].as_str().unwrap());
    newcomer.run_line(&format!("exit {operator_id}"));
    wait_until("the bond has returned", TIMEOUT, || get_balance() > balance + bond / 100 * 99);
    newcomer.stop_node();
    newcomer.files.extend::<Vec<_>>(lost_files);
    newcomer.wait_for_copies("others have the copies", |holders, _| !holders.contains(&NEWCOMER_INDEX));
    let uploads = load.wait_for_receipts();
    assert!(uploads.len() > 100);
    uploads.iter().for_each(|upload| newcomer.devnet.assert_readable(&upload.content));
}
