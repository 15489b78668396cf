//! Several writers of the same names, under faults.

mod checker;
mod late_copies;
mod measurements;
mod model;
pub mod name_ids;
mod recorder;
pub mod s3_client;

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::process::Signal;
use zinvault_client::config::{ClientConfig, GatewayConfig, write_toml_file};
use zinvault_devnet::cluster::ProcessInfo;
use zinvault_devnet::processes::{ProcessSet, signal_if_running};

use self::checker::{Effect, is_linearizable};
use self::recorder::Recorder;
use crate::harness::{Devnet, poll_until, run_command, wait_until};
use crate::records_office::{build_client_command, run_as_first_client};

const KEYS: [&str; 3] = ["a", "b", "c"];
const CLOCK_OFFSETS: [&str; 3] = ["+0m", "+4m", "-4m"];
const TIMEOUT: Duration = Duration::from_secs(120);

/// The gateways, with clocks that are minutes apart.
struct Gateways {
    infos: Vec<ProcessInfo>,
    processes: ProcessSet,
}

impl Gateways {
    /// Kills a gateway, deletes its disk, and starts it with the key that the first client has now.
    fn replace_gateway(&mut self, devnet: &Devnet, index: usize) {
        let info = &mut self.infos[index];
        signal_if_running(info, Signal::KILL).unwrap();
        wait_until("the gateway has ended", TIMEOUT, || {
            devnet.http.get(&info.url).send().is_err_and(|it| it.is_connect())
        });
        let config_path = Path::new(info.command.last().unwrap());
        let client = ClientConfig::read_file(&devnet.cluster.clients[0].config).unwrap();
        let mut config = GatewayConfig::read_file(config_path).unwrap();
        (config.accounts[0].key_file, config.accounts[0].account_id) = (client.key_file.unwrap(), client.account_id);
        write_toml_file(config_path, &config).unwrap();
        std::fs::remove_dir_all(&config.data_dir).unwrap();

        let library = format!("/usr/lib/{}-linux-gnu/faketime/libfaketimeMT.so.1", std::env::consts::ARCH);
        assert!(Path::new(&library).exists(), "{library} is missing");
        let prefix =
            format!("env LD_PRELOAD={library} FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME={}", CLOCK_OFFSETS[index]);
        let command = prefix.split(' ').map(str::to_owned).chain(info.command.clone()).collect();
        let mut started = ProcessInfo { command, ..info.clone() };
        self.processes.start_process(&mut started).unwrap();
        info.pid = started.pid;
        wait_until("the gateway answers", TIMEOUT, || devnet.http.get(&info.url).send().is_ok());
    }
}

/// Half of the contents come from a small set, so that writes often equal their gateway's view of the key.
fn run_s3_operation(recorder: &Recorder, gateway_index: usize, random: &mut StdRng) {
    let (key, content_count) = (KEYS[random.random_range(0..KEYS.len())], if random.random() { 2 } else { u32::MAX });
    let text = format!("s3 {}", random.random_range(0..content_count));
    let expected = recorder.read_key(gateway_index, key).filter(|_| random.random());
    let is_deletion = expected != Some(None) && random.random_ratio(1, 4);
    recorder.write_key(gateway_index, key, (!is_deletion).then_some(text), expected);
    recorder.read_key(gateway_index, key);
}

fn race_conditional_writes(recorder: &Recorder) {
    let mut expected = None;
    for round in 0..3 {
        let write_key =
            |index| recorder.write_key(index, "race", Some(format!("{round} {index}")), Some(expected.clone()));
        let statuses = std::thread::scope(|scope| {
            [0, 1, 2].map(|index| scope.spawn(move || write_key(index))).map(|thread| thread.join().unwrap().unwrap())
        });
        assert_eq!(statuses.iter().sum::<u16>(), 200 + 2 * 412, "{statuses:?}");
        expected = recorder.read_key(statuses.iter().position(|&status| status == 200).unwrap(), "race").unwrap();
    }
}

/// Pauses each node but the first in turn, until the ledger has released some deals.
fn cause_release(devnet: &Devnet) {
    let has_release = || devnet.list_records().iter().any(|record| record["type"] == "deals_released");
    let mut indices = (1..devnet.cluster.nodes.len()).cycle();
    wait_until("deals are released", 2 * TIMEOUT, || {
        let index = indices.next().unwrap();
        devnet.signal_node(index, Signal::STOP);
        let result = poll_until(devnet.get_intervals(6), || has_release().then_some(()));
        devnet.signal_node(index, Signal::CONT);
        std::thread::sleep(devnet.get_intervals(2));
        result.is_some()
    });
}

/// Leaves the price of about ten uploads, waits until a write is refused, and deposits again.
fn exhaust_balance(recorder: &Recorder) {
    let (devnet, config) = (recorder.devnet, &recorder.devnet.cluster.clients[0].config);
    wait_until("the withdrawal succeeds", TIMEOUT, || {
        let arguments = format!("withdraw {} --reference all", devnet.get_balance() - 150_000);
        build_client_command(devnet, config, &arguments).output().unwrap().status.success()
    });
    let mut contents = (0..).map(|number| format!("unaffordable {number}"));
    wait_until("a write is refused", TIMEOUT, || recorder.write_key(0, KEYS[0], contents.next(), None) == Some(403));
    let key = run_command(&[&"key", &"show", &config.with_extension("key")]).remove(0);
    let (deposit_path, cluster) = (devnet.get_path("deposit.json"), &devnet.cluster);
    let mut command = crate::harness::build_command(&[&"deposit", &"sign", &"--sequence=0", &"--amount=1000000000"]);
    command.args(["--reference=wire", "--account-key", key["public_key"].as_str().unwrap(), "--treasury-key"]);
    command.arg(&cluster.treasury_key).arg("--genesis").arg(&cluster.genesis).arg("--output").arg(deposit_path);
    crate::harness::parse_success(command.output().unwrap());
    run_as_first_client(devnet, "deposit submit deposit.json");
}

fn rotate_key(devnet: &Devnet) {
    let (key_path, client) = (devnet.get_path("new.key"), &devnet.cluster.clients[0]);
    run_command(&[&"key", &"generate", &key_path]);
    run_as_first_client(devnet, "key rotate new.key");
    let (key_file, account_id) = (Some(key_path), Some(client.account_id));
    let config = ClientConfig { key_file, account_id, ..ClientConfig::read_file(&client.config).unwrap() };
    write_toml_file(&client.config, &config).unwrap();
}

/// Ends the writers, also if the test panics.
struct StopOnDrop<'a>(&'a AtomicBool);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

#[test]
#[ignore = "needs libfaketime; .ci/run installs it and runs it"]
fn acknowledged_changes_have_one_order_under_faults() {
    let devnet = &Devnet::start("--operators 7 --gateways 3 --clients 1");
    let infos = devnet.cluster.gateways.iter().map(|gateway| gateway.process.clone()).collect();
    let mut gateways = Gateways { infos, processes: ProcessSet::default() };
    let mut replace_gateways = || (0..3).for_each(|index| gateways.replace_gateway(devnet, index));
    replace_gateways();
    let (recorder, is_stopped) = (&Recorder::new(devnet), &AtomicBool::new(false));
    race_conditional_writes(recorder);
    std::thread::scope(|scope| {
        let _stop_guard = StopOnDrop(is_stopped);
        for writer_index in 0..7 {
            let mut random = StdRng::seed_from_u64(writer_index as u64);
            scope.spawn(move || {
                while !is_stopped.load(Ordering::Relaxed) {
                    if writer_index < 6 {
                        run_s3_operation(recorder, writer_index % 3, &mut random);
                    } else {
                        let (key, number) = (KEYS[random.random_range(0..KEYS.len())], random.random_range(0..2));
                        recorder.put_key(key, format!("put {number}"), random.random());
                    }
                    std::thread::sleep(Duration::from_millis(random.random_range(200..1500)));
                }
            });
        }
        let wait_for_changes = || {
            let target_count = recorder.count_acknowledged_changes() + 12;
            wait_until("changes are acknowledged", TIMEOUT, || recorder.count_acknowledged_changes() >= target_count);
        };
        wait_for_changes();
        replace_gateways();
        cause_release(devnet);
        wait_for_changes();
        rotate_key(devnet);
        replace_gateways();
        wait_for_changes();
        exhaust_balance(recorder);
        wait_for_changes();
    });
    replace_gateways();
    std::thread::sleep(Duration::from_secs(2));
    for (gateway_index, key) in KEYS.into_iter().enumerate() {
        wait_until("the key is readable", TIMEOUT, || recorder.read_key(gateway_index, key).is_some());
    }
    println!("{} acknowledged changes", recorder.count_acknowledged_changes());
    for (key, mut operations) in std::mem::take(&mut *recorder.operations_by_key.lock().unwrap()) {
        let unanswered_count = operations.iter().filter(|operation| operation.end_ms.is_none()).count();
        println!("key {key}: {} operations, {unanswered_count} unanswered", operations.len());
        assert!(is_linearizable(&operations), "key {key}: {operations:#?}");
        operations.last_mut().unwrap().effect = Effect::Read(Some("never written".into()));
        assert!(!is_linearizable(&operations), "the checker accepts a forged read of key {key}");
    }
}
