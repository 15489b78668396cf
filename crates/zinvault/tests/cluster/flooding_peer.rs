//! Mock peers flood one node of the test's network, on every topic and protocol, while uploads continue.

use std::sync::LazyLock;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures::future::join_all;
use tokio::time::sleep;
use zinvault_client::wire::ChunkProofRequest;
use zinvault_consensus::finality::{FinalityMessage, VoteBatch};
use zinvault_consensus::{Message, Request, Response, Status};
use zinvault_devnet::bench::resources::sample_processes;
use zinvault_ledger::certificate::{BlockRef, VoteKind};
use zinvault_ledger::chunk_proof::ReplicaVersion;
use zinvault_ledger::codec::{encode, hash_value};
use zinvault_ledger::crypto::{Keyring, PublicKey};
use zinvault_ledger::genesis::Genesis;
use zinvault_ledger::state::State;
use zinvault_net::{NetworkConfig, PeerNetwork, Protocol, Topic};
use zinvault_node::config::NodeConfig;

use crate::harness::{Devnet, generate_content, wait_until};

const TARGET_NODE: usize = 0;
const UPLOAD_COUNT: u64 = 9;
const AWAITED_RECEIPT_COUNT: u64 = 3;
const FILE_SIZE: usize = 30_000;
/// More than the requests of one protocol that a node reads from a peer at a time.
const CONCURRENT_REQUEST_COUNT: u64 = 32;
const MESSAGES_PER_MILLISECOND: u64 = 8;
/// More than the malformed gossip that causes a ban. A peer that queues more spends its CPU time on messages that it drops.
const MAX_GOSSIP_BACKLOG_BYTES: u64 = 4 << 20;
const MAX_MEMORY_GROWTH_MIB: u64 = 128;

/// Shared by all malformed messages. Generating each one would use up the peers' CPU time.
static MALFORMED_SUFFIX: LazyLock<Vec<u8>> = LazyLock::new(|| generate_content(0, 512 << 10));

#[derive(Debug, Clone, Copy)]
enum Channel {
    Gossip(Topic),
    Direct,
    Request(Protocol),
}

/// Builds the message with a sequence number for a channel.
type BodyBuilder = fn(Channel, u64) -> Vec<u8>;

/// Builds up to 512 KiB of random bytes after a valid format version.
fn build_malformed_body(_: Channel, sequence: u64) -> Vec<u8> {
    let suffix = &MALFORMED_SUFFIX[16..16 << (sequence % 16)];
    [&encode(&u8::MAX), &generate_content(sequence, 16), suffix].concat()
}

/// Builds a message that decodes and is no offense, so that the node must handle it and cannot ban its sender.
///
/// The request types are private to the node, so tuples with the same encoding replace them.
fn build_valid_body(channel: Channel, sequence: u64) -> Vec<u8> {
    let hash = hash_value("flood", &sequence);
    let block = BlockRef { height: sequence, hash };
    match channel {
        Channel::Gossip(_) => {
            let votes = VoteBatch {
                set_id: u64::MAX,
                round: 1,
                kind: VoteKind::Prevote,
                target: block,
                signatures: Vec::new(),
            };
            Message::Finality(FinalityMessage::Votes(votes)).encode()
        }
        Channel::Direct => encode(&match sequence % 4 {
            0 => Message::Status {
                status: Status { finalized: block, tip: block, tip_witness_rank: 0 },
                expects_reply: true,
            },
            1 => Message::Request(Request::FinalBlocks { height: 1, first_batch_index: 0 }),
            2 => Message::Response {
                request: Request::SnapshotInfo,
                response: Response::SnapshotBytes(vec![0; 64 << 10]).into(),
            },
            _ => Message::GetBlocks { hash, above_height: 0 },
        }),
        // The header at height 1.
        Channel::Request(Protocol::Sync) => encode(&(0u8, 1u64, 1u64)),
        // The first segment of an unknown deal.
        Channel::Request(Protocol::Ingest | Protocol::IngestRange | Protocol::Relay) => encode(&(hash, 0u64)),
        // All receipt proofs of volume 0.
        Channel::Request(Protocol::Replica) => encode(&(0u32, 1u8, 0u64)),
        Channel::Request(Protocol::Audit) => {
            let version = ReplicaVersion { replica_root: hash, sealed_chunk_count: 1, prefix: Default::default() };
            encode(&ChunkProofRequest { volume_id: 0, version, positions: vec![0] })
        }
        // An announcement for volume 0.
        Channel::Request(Protocol::Attestation) => encode(&(0u8, 0u32, ReplicaVersion::default())),
        // The whole index of volume 0.
        Channel::Request(Protocol::Index) => encode(&(0u8, vec![0u32], 0u32, 1u32)),
        // All orders.
        Channel::Request(Protocol::IngestPush) => encode(&([7u8; 32], 0u64, 1u8, 0u64, vec![7u8; 1 << 10])),
        Channel::Request(Protocol::Decoding) => encode(&(0u32, 0u64)),
        Channel::Request(Protocol::Withholding) => encode(&(0u8, 0u64, 0u64)),
    }
}

/// One identity, which floods one channel of the target node. Its gossip also reaches the other nodes.
struct FloodingPeer {
    network: PeerNetwork,
    channel: Channel,
    build_body: BodyBuilder,
}

impl FloodingPeer {
    async fn flood_node(self, node_key: PublicKey) {
        let sender_count = if matches!(self.channel, Channel::Request(_)) { CONCURRENT_REQUEST_COUNT } else { 1 };
        join_all((0..sender_count).map(|index| self.send_messages(node_key, index << 32))).await;
    }

    async fn send_messages(&self, node_key: PublicKey, first_sequence: u64) {
        let mut large_gossip_bytes = 0;
        for sequence in first_sequence.. {
            let body = (self.build_body)(self.channel, sequence);
            if matches!(self.channel, Channel::Gossip(_)) && body.len() > 16 << 10 {
                large_gossip_bytes += body.len() as u64;
                let sent_bytes = self.network.statistics().sent_bytes.load(Ordering::Relaxed);
                if large_gossip_bytes > sent_bytes + MAX_GOSSIP_BACKLOG_BYTES {
                    sleep(Duration::from_millis(50)).await;
                }
            }
            match self.channel {
                Channel::Gossip(topic) => self.network.publish(topic, body),
                Channel::Direct => self.network.send(node_key, body),
                Channel::Request(protocol) => {
                    drop(self.network.request(node_key, protocol, body, Duration::from_secs(5)).await)
                }
            }
            if !self.network.is_connected(&node_key) {
                sleep(Duration::from_millis(500)).await;
            } else if sequence % MESSAGES_PER_MILLISECOND == 0 {
                sleep(Duration::from_millis(1)).await;
            }
        }
    }
}

fn list_channels() -> impl Iterator<Item = Channel> {
    Topic::ALL.map(Channel::Gossip).into_iter().chain([Channel::Direct]).chain(Protocol::ALL.map(Channel::Request))
}

/// Lists a malformed flood for each channel, and then the valid floods.
fn list_floods() -> Vec<(Channel, BodyBuilder)> {
    // An unregistered peer cannot make valid messages for the other channels.
    let has_valid_body = |channel: &Channel| {
        !matches!(channel, Channel::Gossip(Topic::Blocks | Topic::Batches) | Channel::Request(Protocol::Ingest))
    };
    let valid_floods = list_channels().filter(has_valid_body).map(|channel| (channel, build_valid_body as BodyBuilder));
    list_channels().map(|channel| (channel, build_malformed_body as BodyBuilder)).chain(valid_floods).collect()
}

/// Fetches one of the target node's network counters.
fn get_counter(devnet: &Devnet, name: &str) -> u64 {
    devnet.get_counter(TARGET_NODE, &format!("p2p_{name}")).unwrap()
}

/// Starts a peer that is no operator, and has it dial the target node.
pub fn start_mock_peer(devnet: &Devnet, runtime: &tokio::runtime::Runtime, keyring: &Keyring) -> PeerNetwork {
    let (node, genesis) =
        (&devnet.cluster.nodes[TARGET_NODE], zinvault_client::read_genesis(&devnet.cluster.genesis).unwrap());
    let config = NetworkConfig {
        network_id: genesis.compute_network_id(),
        listen_address: ([127, 0, 0, 1], 0).into(),
        advertise_address: None,
        founder_addresses: vec!["127.0.0.1:0".into()],
        bootstrap_addresses: vec![format!("127.0.0.1:{}", node.p2p_port)],
        max_connection_count: 2 * devnet.cluster.nodes.len(),
        max_gossip_bytes_per_second: None,
        topics: Vec::new(),
        time_unit: devnet.get_intervals(1),
        // A devnet's connections start with the header of its fault injection.
        faults: NodeConfig::read_file(&node.config).unwrap().devnet,
    };
    let _guard = runtime.enter();
    let (network, service) = PeerNetwork::start(config, keyring).unwrap();
    runtime.spawn(service);
    network
}

#[test]
fn block_interval_receipts_and_memory_hold_under_floods_and_malformed_messages() {
    let devnet = Devnet::start("--operators 4");
    let build_runtime = |thread_count| {
        tokio::runtime::Builder::new_multi_thread().worker_threads(thread_count).enable_all().build().unwrap()
    };
    let runtime = build_runtime(2);
    // Each malformed flood has its own thread, so that the endless valid floods cannot delay its ban.
    let malformed_runtimes = Vec::from_iter(list_channels().map(|_| build_runtime(1)));
    let node = &devnet.cluster.nodes[TARGET_NODE];
    let genesis = Genesis::from_json(&std::fs::read_to_string(&devnet.cluster.genesis).unwrap()).unwrap();
    let node_key =
        State::from_genesis(&genesis).unwrap().get_operator(&node.operator_id.unwrap()).unwrap().keys.transport_key;
    let get_runtime = |index: u8| malformed_runtimes.get(usize::from(index)).unwrap_or(&runtime);
    let start_peer = |(index, (channel, build_body))| {
        let network = start_mock_peer(&devnet, get_runtime(index), &Keyring::from_seed(&[index; 32]));
        FloodingPeer { network, channel, build_body }
    };
    let peers: Vec<_> = (0..).zip(list_floods()).map(start_peer).collect();
    wait_until("the peers connect", Duration::from_secs(30), || {
        peers.iter().all(|peer| peer.network.is_connected(&node_key))
    });
    let measure_memory_mib =
        || runtime.block_on(sample_processes([&node.process].into_iter(), devnet.get_intervals(1))).1;
    let start_memory_mib = measure_memory_mib();

    let (start_height, started_at) = (devnet.get_tip_height(TARGET_NODE), Instant::now());
    (0..).zip(peers).for_each(|(index, peer)| drop(get_runtime(index).spawn(peer.flood_node(node_key))));
    // One upload in each interval keeps the chain at its full pace.
    let (mut file_ids, mut max_memory_mib) = (Vec::new(), 0);
    for seed in 0..UPLOAD_COUNT {
        file_ids.push(devnet.start_upload(&generate_content(seed, FILE_SIZE)));
        max_memory_mib = max_memory_mib.max(measure_memory_mib());
    }
    for (seed, file_id) in (0..AWAITED_RECEIPT_COUNT).zip(&file_ids) {
        assert!(devnet.poll_receipt(file_id, devnet.get_intervals(15)).is_some(), "upload {seed} has no receipt");
        devnet.assert_readable(&generate_content(seed, FILE_SIZE));
    }
    let (block_count, elapsed) = (devnet.get_tip_height(TARGET_NODE) - start_height, started_at.elapsed());
    let [ban_count, message_count, request_count] =
        ["bans", "received_messages", "received_requests"].map(|name| get_counter(&devnet, name));
    let summary = format!(
        "{block_count} blocks in {elapsed:?}, memory from {start_memory_mib} to {max_memory_mib} MiB, \
         {ban_count} bans, {message_count} messages, {request_count} requests"
    );
    println!("{summary}");
    assert!(elapsed <= devnet.get_intervals(2 * block_count as u32), "{summary}");
    assert!(max_memory_mib <= start_memory_mib + MAX_MEMORY_GROWTH_MIB, "{summary}");
    assert!(ban_count >= list_channels().count() as u64 && request_count > 1_000, "{summary}");
}
