//! Measures one real node whose data directory holds the ledger and file index of many deals. Prints one JSON object.
//!
//! The network has 600 voters. The node restarts just before its next snapshot, so it replays the most blocks, and it
//! has three real peers. The other voters report their status and have nothing to download. It is an observer. The files go under
//! `TMPDIR`, which must be on a disk. Linux only.

#[path = "../common/mod.rs"]
mod common;
mod stand_in_voters;

use std::net::TcpListener;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use serde_json::{Value, json};
use zinvault_client::wire::LookupRequest;
use zinvault_ledger::file_keys::KeyDigest;
use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::{build_aged_state, replace_volume};
use zinvault_ledger::version::{PROTOCOL_VERSION, ProtocolVersion};
use zinvault_ledger::volume::Volume;
use zinvault_node::config::Role;
use zinvault_store::chain::ChainStore;
use zinvault_store::index::FileKey;
use zinvault_store::index::test_utils::*;

use common::generator::{BLOCKS_ABOVE_SNAPSHOT, Generator, OPERATOR_COUNT};
use common::node_process::NodeProcess;

/// The generator's full volumes have one deal for this many bytes.
const MEAN_FILE_BYTES: u64 = 400_000;
const PEER_NAMES: [&str; 3] = ["peer-0", "peer-1", "peer-2"];
/// Lower key indices belong to the real nodes.
const FIRST_STAND_IN_INDEX: usize = 5;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 10_000_000)]
    deals: u64,
    /// The full volumes that contain the deals. At the mean file size, a production volume has about 2,500.
    #[arg(long, default_value_t = 40_000, value_parser = clap::value_parser!(u64).range(1..))]
    volumes: u64,
    #[arg(long, default_value_t = 2_000, value_parser = clap::value_parser!(u64).range(100..))]
    chain_blocks: u64,
    /// The load during the blocks that a restart replays.
    #[arg(long, default_value_t = 2_000)]
    uploads_per_minute: usize,
    /// The look-ups of each kind.
    #[arg(long, default_value_t = 5_000, value_parser = clap::value_parser!(u32).range(1..))]
    lookups: u32,
    /// The part of the stand-in voters that claim the last final block and never answer a request for it.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=100))]
    silent_percent: u8,
    /// An earlier version lets `ZINVAULT_PROGRAM` name an earlier release.
    #[arg(long, default_value_t = PROTOCOL_VERSION)]
    protocol_version: ProtocolVersion,
    /// Ends after the restarts.
    #[arg(long)]
    restarts_only: bool,
    /// Passed by Cargo.
    #[arg(long, hide = true)]
    bench: bool,
}

/// The deals of the full volumes, and the state that the answers are checked against.
struct Workload {
    volumes: Vec<(VolumeId, u32)>,
    final_state: State,
    lookup_count: u32,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let directory = tempfile::tempdir()?;
    zinvault::process::raise_file_limit();
    let listeners = (FIRST_STAND_IN_INDEX..OPERATOR_COUNT).map(|_| TcpListener::bind("127.0.0.1:0"));
    let listeners = listeners.collect::<Result<Vec<_>, _>>()?;
    let arguments = Arguments::parse();
    let workload = fill_directories(directory.path(), &arguments, &listeners)?;
    let peers = (2..)
        .zip(PEER_NAMES)
        .map(|(key_index, name)| NodeProcess::start(directory.path(), name, key_index, Role::Observer, None));
    let peers = peers.collect::<Result<Vec<_>>>()?;
    let mut voter_tasks = tokio::task::JoinSet::new();
    for (key_index, listener) in (FIRST_STAND_IN_INDEX..).zip(listeners) {
        stand_in_voters::start_voter(
            key_index,
            key_index % 100 < arguments.silent_percent.into(),
            listener,
            &workload.final_state,
            peers[0].config.devnet.clone(),
            &mut voter_tasks,
        )?;
    }
    let mut node = NodeProcess::start(
        directory.path(),
        "measured",
        0,
        Role::Observer,
        peers.iter().map(|peer| peer.config.p2p.listen),
    )?;
    for process in peers.iter().chain([&node]) {
        process.wait_for_metric("finalized_height", workload.final_state.height()).await?;
    }
    let mut report = json!({
        "volume_count": workload.final_state.next_volume_id(),
        "uncached_restart": measure_restart(&mut node, &workload, false).await?,
        "cached_restart": measure_restart(&mut node, &workload, true).await?,
    });
    report["restarted_memory_mib"] = json!(read_process_counter(node.info.pid, "status", "VmRSS").map(|kib| kib >> 10));
    if arguments.restarts_only {
        println!("{report}");
        return Ok(());
    }
    report["join"] = measure_join(directory.path(), &peers, &workload).await?;
    // Their 600 threads would compete with the node and with the timing of its look-ups.
    voter_tasks.shutdown().await;
    for (name, is_cached) in [("cached_lookup", true), ("uncached_lookup", false)] {
        report[name] = json!({
            "hit": measure_lookups(&node, &workload, true, is_cached).await?,
            "miss": measure_lookups(&node, &workload, false, is_cached).await?,
        });
    }
    report["deal_count"] = json!(node.get_metric("file_index_entries").await);
    for (name, field) in [("memory_mib", "VmRSS"), ("peak_memory_mib", "VmHWM")] {
        report[name] = json!(read_process_counter(node.info.pid, "status", field).map(|kib| kib >> 10));
    }
    report["damaged_page"] = measure_index_repair(&mut node, &workload).await?;
    println!("{report}");
    Ok(())
}

/// Gives the full volumes the digests of the keys that [`fill_index`] writes, if their protocol version has digests.
fn commit_to_generated_keys(mut state: State) -> State {
    let volumes = Vec::from_iter(state.list_volumes().filter(|it| it.get_key_digest().is_some() && !it.is_founding()));
    let replace_digest = |volume: &Volume| {
        let keys = (0..volume.prefix.deal_count).map(|index| FileKey::from(&generate_file_id(volume.id, index)));
        Volume { key_digests: vec![KeyDigest::default().extend(keys)], ..volume.clone() }
    };
    let volumes: Vec<_> = volumes.into_par_iter().map(replace_digest).collect();
    volumes.into_iter().for_each(|volume| replace_volume(&mut state, volume));
    state
}

/// Writes the genesis file and all nodes' data.
fn fill_directories(directory: &Path, arguments: &Arguments, listeners: &[TcpListener]) -> Result<Workload> {
    eprintln!("generating {} deals in {}", arguments.deals, directory.display());
    let volume_bytes = arguments.deals.div_ceil(arguments.volumes) * MEAN_FILE_BYTES;
    let parameters = Parameters { volume_bytes, ..Parameters::production() }.to_version(arguments.protocol_version);
    let find_address = |index: usize| listeners[index.checked_sub(FIRST_STAND_IN_INDEX)?].local_addr().ok();
    let mut generator = Generator::with_state(
        |genesis| commit_to_generated_keys(build_aged_state(genesis, arguments.volumes as usize)),
        parameters,
        find_address,
    );
    std::fs::write(directory.join("genesis.json"), generator.chain.genesis.to_json())?;

    let volumes = generator.chain.state.list_volumes().filter(|volume| !volume.is_founding() && !volume.is_shard());
    let volumes: Vec<_> =
        volumes.map(|volume| (volume.id, volume.prefix.deal_count)).filter(|&(_, count)| count > 0).collect();
    fill_index(&directory.join("measured/index"), &volumes)?;

    let (store, _) = ChainStore::open(&directory.join("measured/chain"), &generator.chain.genesis, None)?;
    generator.write_pruned_blocks(&store, arguments.chain_blocks - BLOCKS_ABOVE_SNAPSHOT)?;
    for _ in 0..BLOCKS_ABOVE_SNAPSHOT {
        let block = generator.produce_block(arguments.uploads_per_minute / 6);
        generator.finalize_tip(&store, block)?;
    }
    store.sync()?;
    for name in PEER_NAMES {
        std::fs::create_dir(directory.join(name))?;
        // No file of an index is ever modified, so hard links serve as copies.
        for options in [["-r", "measured/chain"], ["-rl", "measured/index"]] {
            let status = std::process::Command::new("cp").args(options).arg(name).current_dir(directory).status()?;
            ensure!(status.success(), "cp {options:?} {name} ended with {status}");
        }
    }
    Ok(Workload { volumes, final_state: generator.chain.state, lookup_count: arguments.lookups })
}

/// Times a restart from SIGKILL to the first HTTP response, after which file bytes are served, and to the first look-up.
async fn measure_restart(node: &mut NodeProcess, workload: &Workload, is_cached: bool) -> Result<Value> {
    let started_at = Instant::now();
    node.kill_process()?;
    if !is_cached {
        evict_directory(&node.config.data_dir)?;
    }
    node.restart_process()?;
    node.wait_for_metric("finalized_height", workload.final_state.height()).await?;
    let http_s = started_at.elapsed().as_secs_f64();
    node.wait_for_response(LookupRequest { file_ids: vec![generate_file_id(workload.volumes[0].0, 0)] }).await?;
    Ok(json!({"http_s": http_s, "lookup_s": started_at.elapsed().as_secs_f64()}))
}

/// Times a node with an empty disk from its start until it has the last final block, through a peer's snapshot, and then
/// until its file index is complete. Under protocol version 4 the stand-in voters cannot supply that.
async fn measure_join(directory: &Path, peers: &[NodeProcess], workload: &Workload) -> Result<Value> {
    let started_at = Instant::now();
    let node =
        NodeProcess::start(directory, "joiner", 1, Role::Observer, peers.iter().map(|peer| peer.config.p2p.listen))?;
    node.wait_for_metric("finalized_height", workload.final_state.height()).await?;
    let mut report = json!({
        "final_block_s": started_at.elapsed().as_secs_f64(),
        "snapshot_bytes": node.config.data_dir.join("chain/snapshot").metadata()?.len(),
    });
    let volume_id = workload.volumes[0].0;
    if workload.final_state.get_volume(volume_id).is_some_and(|volume| volume.get_key_digest().is_some()) {
        node.wait_for_response(LookupRequest { file_ids: vec![generate_file_id(volume_id, 0)] }).await?;
        report["complete_index_s"] = json!(started_at.elapsed().as_secs_f64());
        report["received_bytes"] = json!(node.get_metric("p2p_received_bytes_total").await);
        report["hit"] = measure_lookups(&node, workload, true, true).await?;
    }
    report["peak_memory_mib"] = json!(read_process_counter(node.info.pid, "status", "VmHWM").map(|kib| kib >> 10));
    Ok(report)
}

/// Damages the index page of one file, and times the look-up of that file from its first failure until it succeeds.
async fn measure_index_repair(node: &mut NodeProcess, workload: &Workload) -> Result<Value> {
    const SEARCH_LENGTH: u64 = 4 << 20;

    node.kill_process()?;
    // The first volume is in the oldest run, whose file the peers share.
    let paths = std::fs::read_dir(node.config.data_dir.join("index"))?.filter_map(|entry| Some(entry.ok()?.path()));
    let (run_path, copy_path) = (paths.min().context("the index has no run")?, node.config.data_dir.join("run"));
    let run_length = std::fs::copy(&run_path, &copy_path)?;
    std::fs::rename(copy_path, &run_path)?;
    let (run, file_id) =
        (std::fs::File::options().read(true).write(true).open(run_path)?, generate_file_id(workload.volumes[0].0, 0));
    let key = FileKey::from(&file_id).0;
    let start = run_length.carrying_mul(key, 0).1.saturating_sub(SEARCH_LENGTH / 2);
    let mut bytes = vec![0; SEARCH_LENGTH.min(run_length - start) as usize];
    run.read_exact_at(&mut bytes, start)?;
    let offset = bytes.windows(8).position(|window| window == key.to_le_bytes()).context("the run lacks the key")?;
    run.write_all_at(&(!key).to_le_bytes(), start + offset as u64)?;
    node.restart_process()?;
    node.wait_for_response(LookupRequest { file_ids: vec![generate_file_id(workload.volumes[0].0, 1)] }).await?;

    let (request, started_at) = (LookupRequest { file_ids: vec![file_id] }, Instant::now());
    let initial_bytes = node.get_metric("p2p_received_bytes_total").await;
    ensure!(node.send_request(&request).await.is_err(), "the look-up in the damaged page succeeded");
    node.wait_for_response(LookupRequest { file_ids: vec![file_id] }).await?;
    let response = node.send_request(&request).await?;
    ensure!(response.files[0].len() == 1, "the look-up returned {response:?}, expected one volume");
    let received_bytes =
        node.get_metric("p2p_received_bytes_total").await.zip(initial_bytes).map(|(end, start)| end - start);
    Ok(json!({"repair_s": started_at.elapsed().as_secs_f64(), "received_bytes": received_bytes}))
}

/// Times look-ups of one file each over HTTP, and checks every answer.
async fn measure_lookups(node: &NodeProcess, workload: &Workload, is_hit: bool, is_cached: bool) -> Result<Value> {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(is_cached.into());
    let mut durations = Vec::new();
    for _ in 0..workload.lookup_count {
        let (volume_id, deal_count) = workload.volumes[rng.random_range(0..workload.volumes.len())];
        let deal_index = rng.random_range(if is_hit { 0..deal_count } else { deal_count..u32::MAX });
        let request = LookupRequest { file_ids: vec![generate_file_id(volume_id, deal_index)] };
        if is_cached {
            node.send_request(&request).await?;
        } else {
            evict_directory(&node.config.data_dir.join("index"))?;
        }
        let started_at = Instant::now();
        let response = node.send_request(&request).await?;
        durations.push(started_at.elapsed());

        let holder_ids = workload.final_state.get_volume(volume_id).context("a full volume has expired")?.holder_ids();
        let found = response.files[0].iter().map(|location| (location.volume_id, &location.operator_ids[..]));
        let expected = is_hit.then_some((volume_id, &holder_ids[..]));
        ensure!(found.eq(expected), "the look-up returned {response:?}, expected {expected:?}");
    }
    let [p50_ms, p99_ms] = compute_percentiles_ms(durations);
    Ok(json!({"p50_ms": p50_ms, "p99_ms": p99_ms}))
}
