//! Measures the ledger of an aged archive: 600 operators, 9,000 accounts, and volumes of 1 GiB in parity groups.
//!
//! `cargo bench -p zinvault-ledger --bench aged -- [VOLUME_COUNT ...]`, by default 40000 and 400000. Linux only.
//!
//! Each state is generated and then loaded from its snapshot by a process of its own, so that the memory is that of a
//! restarted node. The snapshots are kept under `ZINVAULT_AGED_DIRECTORY` if that is set. Signatures are not checked.
//! The operators seal fast enough for the archive to be near its limit. `ZINVAULT_AGED_BLOCK_MS` sets the block interval,
//! by default 250, and `ZINVAULT_AGED_TRACE` prints each block's times.
//! The printed state roots are equal for all builds that follow the same rules.

mod audits;
mod workload;

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Instant;

use cpu_time::ProcessTime;
use zinvault_ledger::codec;
use zinvault_ledger::genesis::{Founder, Genesis};
use zinvault_ledger::header::Header;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::{ModelNetwork, build_aged_state, build_genesis};

use self::workload::{Counts, Workload};

const OPERATOR_COUNT: usize = 600;
const ACCOUNT_COUNT: usize = 9_000;
const PEAK_SECONDS: u64 = 200;
/// The early repair starts at 31 s, the suspensions at 200 s, and the promotions at 280 s.
const MAX_FAILURE_SECONDS: u64 = 1_800;
/// The operators' sealing rate for this many volumes, with which the archive is at 90% of its limit.
const REFERENCE_RATE: (u64, u64) = (320_000_000, 400_000);
const SLOW_BLOCK_MS: f64 = 30.0;

/// The elapsed time and the CPU time of all threads.
#[derive(Clone, Copy)]
struct Cost {
    wall_ms: f64,
    cpu_ms: f64,
}

fn measure_cost<T>(operation: impl FnOnce() -> T) -> (T, Cost) {
    let (wall_start, cpu_start) = (Instant::now(), ProcessTime::now());
    let result = std::hint::black_box(operation());
    (
        result,
        Cost { wall_ms: wall_start.elapsed().as_secs_f64() * 1e3, cpu_ms: cpu_start.elapsed().as_secs_f64() * 1e3 },
    )
}

fn read_resident_mib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
}

fn build_aged_genesis(volume_count: u64) -> Genesis {
    // The generated volumes have no bytes with which to answer scheduled audits.
    let parameters = Parameters { audit_period_ms: 1 << 38, refresh_window_chunks: 1, ..Parameters::production() };
    let mut genesis = build_genesis(parameters, OPERATOR_COUNT, ACCOUNT_COUNT);
    let capacity_bytes = (8 * volume_count * genesis.parameters.volume_bytes / OPERATOR_COUNT as u64).max(1 << 40);
    for Founder { profile, .. } in &mut genesis.founders {
        profile.capacity_bytes = capacity_bytes;
        profile.sealing_rate = profile.sealing_rate.max(REFERENCE_RATE.0 * volume_count / REFERENCE_RATE.1);
    }
    genesis
}

fn start_workload(network: ModelNetwork) -> Workload {
    Workload::new(network, std::env::var("ZINVAULT_AGED_BLOCK_MS").map_or(250, |text| text.parse().unwrap()))
}

/// Writes the snapshot to `path`, and its header beside it.
fn generate_snapshot(volume_count: u64, path: &Path) {
    let mut network = ModelNetwork::new(build_aged_genesis(volume_count), 0);
    network.chain.state = build_aged_state(&network.chain.genesis, volume_count as usize);
    let mut workload = start_workload(network);
    let header =
        (0..workload.count_blocks(PEAK_SECONDS)).map(|_| workload.run_block().0).reduce(|_, next| next).unwrap();
    let mut writer = BufWriter::new(File::create(path).unwrap());
    workload.get_state().write_snapshot(&mut writer).unwrap();
    writer.flush().unwrap();
    std::fs::write(path.with_extension("header"), codec::encode(&header)).unwrap();
}

/// Runs blocks for `max_duration_s`, or until `is_finished` holds.
fn measure_blocks(name: &str, workload: &mut Workload, max_duration_s: u64, is_finished: impl Fn(&State) -> bool) {
    workload.counts = Counts::default();
    let (start_ms, max_count) = (workload.get_state().timestamp_ms(), workload.count_blocks(max_duration_s));
    let run_block = |_| (!is_finished(workload.get_state())).then(|| workload.run_block().1);
    let costs = Vec::from_iter((0..max_count).map_while(run_block));
    let (block_count, duration_s) = (costs.len(), (workload.get_state().timestamp_ms() - start_ms) / 1_000);
    let mut times_ms = Vec::from_iter(costs.iter().map(|cost| cost.wall_ms));
    times_ms.sort_by(f64::total_cmp);
    let [median_ms, p99_ms, max_ms] = [50, 99, 100].map(|percent| times_ms[(block_count - 1) * percent / 100]);
    if std::env::var_os("ZINVAULT_AGED_TRACE").is_some() {
        costs
            .iter()
            .enumerate()
            .for_each(|(index, it)| eprintln!("{name}\t{index}\t{:.1}\t{:.1}", it.wall_ms, it.cpu_ms));
    }
    let slow_count = times_ms.iter().filter(|&&time_ms| time_ms > SLOW_BLOCK_MS).count();
    let max_cpu_ms = costs.iter().map(|cost| cost.cpu_ms).fold(0.0, f64::max);
    let total_cpu_s = costs.iter().map(|cost| cost.cpu_ms).sum::<f64>() / 1e3;
    println!(
        "{name}, {duration_s} s: median {median_ms:.1} ms, p99 {p99_ms:.1} ms, maximum {max_ms:.1} ms, {slow_count} of {block_count} \
         above {SLOW_BLOCK_MS} ms; CPU maximum {max_cpu_ms:.1} ms, total {total_cpu_s:.1} s; {} MiB; root {:.12}",
        read_resident_mib(),
        workload.get_state().compute_root().to_string()
    );
    println!("    {:?}", workload.counts);
}

fn load_snapshot(genesis: &Genesis, path: &Path) -> State {
    let header: Header = codec::decode(&std::fs::read(path.with_extension("header")).unwrap(), usize::MAX).unwrap();
    State::read_snapshot(genesis, &header, &mut File::open(path).unwrap()).unwrap()
}

fn measure_state(volume_count: u64, path: &Path, failed_count: usize) {
    let mut network = ModelNetwork::new(build_aged_genesis(volume_count), 0);
    let initial_mib = read_resident_mib();
    let (state, load) = measure_cost(|| load_snapshot(&network.chain.genesis, path));
    let state_mib = read_resident_mib() - initial_mib;
    let (_, encoding) = measure_cost(|| state.write_snapshot(&mut BufWriter::new(std::io::sink())).unwrap());
    println!(
        "{volume_count} volumes: {state_mib} MiB of state; snapshot of {} MB, loaded in {:.0} ms ({:.0} ms of CPU), \
         encoded in {:.0} ms",
        path.metadata().unwrap().len() / 1_000_000,
        load.wall_ms,
        load.cpu_ms,
        encoding.wall_ms
    );
    network.chain.state = state.clone();
    let mut workload = start_workload(network);
    measure_blocks("peak load", &mut workload, PEAK_SECONDS, |_| false);
    let delta = workload.get_state().encode_snapshot_delta(&state, usize::MAX).unwrap();
    println!("    snapshot delta over these blocks: {} kB", borsh::object_length(&delta).unwrap() / 1_000);
    drop((state, delta));
    workload.stop_operators(failed_count);
    let is_repaired = |state: &State| {
        state.list_operators().any(|it| it.is_suspended)
            && state.count_sweeps() + state.count_short_volumes() as usize == 0
    };
    measure_blocks(&format!("{failed_count} operators fail"), &mut workload, MAX_FAILURE_SECONDS, is_repaired);
}

fn measure_audits(volume_count: u64, path: &Path) {
    let mut network = ModelNetwork::new(build_aged_genesis(volume_count), 0);
    network.chain.state = load_snapshot(&network.chain.genesis, path);
    audits::print_audit_bytes(&network);
}

fn run_step(step: &[&str], path: &Path) {
    let status = Command::new(std::env::current_exe().unwrap()).args(step).arg(path).status().unwrap();
    assert!(status.success(), "step {step:?} ended with {status}");
}

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1).filter(|argument| argument != "--bench"));
    let volume_counts = match Vec::from_iter(arguments.iter().map(String::as_str))[..] {
        ["generate", volume_count, path] => return generate_snapshot(volume_count.parse().unwrap(), path.as_ref()),
        ["audits", volume_count, path] => return measure_audits(volume_count.parse().unwrap(), path.as_ref()),
        ["measure", volume_count, failed_count, path] => {
            return measure_state(volume_count.parse().unwrap(), path.as_ref(), failed_count.parse().unwrap());
        }
        [] => vec!["40000", "400000"],
        ref volume_counts => volume_counts.to_vec(),
    };
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory =
        std::env::var_os("ZINVAULT_AGED_DIRECTORY").map_or(temporary_directory.path().into(), PathBuf::from);
    for volume_count in volume_counts {
        let path = directory.join(format!("{volume_count}.snapshot"));
        if !path.with_extension("header").exists() {
            run_step(&["generate", volume_count], &path);
        }
        for failed_count in ["60", "120"] {
            run_step(&["measure", volume_count, failed_count], &path);
        }
        run_step(&["audits", volume_count], &path);
    }
}
