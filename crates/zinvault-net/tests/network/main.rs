//! Drives several networks over loopback sockets.

mod data_connections;

use std::path::Path;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures::{AsyncWriteExt, FutureExt};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use zinvault_ledger::Hash;
use zinvault_ledger::crypto::{Keyring, PublicKey};
use zinvault_net::faults::{FaultConfig, Partition};
use zinvault_net::{
    MAX_BODY_LENGTH, MAX_GOSSIP_LENGTH, NetworkConfig, PeerNetwork, Protocol, RequestError, Topic, Verdict,
};

const TIMEOUT: Duration = Duration::from_secs(30);

thread_local! {
    /// Tests share their keys, and a node that redials a released port may reach a node of another test.
    static NETWORK_ID: Hash = Hash(rand::random());
}

struct TestNode {
    network: PeerNetwork,
    key: PublicKey,
    _tasks: [AbortOnDropHandle<()>; 2],
}

fn make_config() -> NetworkConfig {
    NetworkConfig {
        network_id: NETWORK_ID.with(Hash::clone),
        listen_address: ([127, 0, 0, 1], 0).into(),
        advertise_address: None,
        founder_addresses: vec!["127.0.0.1:0".into()],
        bootstrap_addresses: Vec::new(),
        max_connection_count: 64,
        max_gossip_bytes_per_second: None,
        topics: Topic::ALL.into(),
        time_unit: Duration::from_secs(1),
        faults: None,
    }
}

/// Starts a node that echoes `Replica` requests, and refuses empty ones.
fn start_node(index: u8, config: NetworkConfig) -> TestNode {
    let (network, service) = PeerNetwork::start(config, &Keyring::from_seed(&[index; 32])).unwrap();
    let server = network.clone();
    let echo_task = tokio::spawn(async move {
        loop {
            let request = server.next_request(Protocol::Replica).await;
            if !request.body.is_empty() {
                request.responder.respond(request.body);
            }
        }
    });
    TestNode {
        key: network.local_key(),
        network,
        _tasks: [tokio::spawn(service), echo_task].map(AbortOnDropHandle::new),
    }
}

impl TestNode {
    fn set_addresses(&self, peers: &[&Self]) {
        self.network.set_addresses(peers.iter().map(|peer| (peer.key, peer.network.listen_address().to_string())));
    }

    fn get_ban_count(&self) -> u64 {
        self.network.statistics().ban_count.load(Ordering::Relaxed)
    }

    async fn request_echo(&self, peer: PublicKey, length: usize) -> Result<(), RequestError> {
        let body: Vec<u8> = (0..length).map(|index| (index % 251) as u8).collect();
        let response = self.network.request(peer, Protocol::Replica, body.clone(), TIMEOUT).await?;
        assert!(response == body);
        Ok(())
    }
}

async fn wait_until(condition: impl Fn() -> bool) {
    let started_at = Instant::now();
    while !condition() {
        assert!(started_at.elapsed() < TIMEOUT, "the condition is still false after {TIMEOUT:?}");
        sleep(Duration::from_millis(10)).await;
    }
}

async fn wait_for_connectivity(first: &TestNode, second: &TestNode, expected: bool) {
    let get_states = || [first.network.is_connected(&second.key), second.network.is_connected(&first.key)];
    wait_until(|| get_states() == [expected; 2]).await;
}

async fn start_linked_pair(delay_ms: u64, directory: &Path) -> [TestNode; 2] {
    start_linked_pair_with_time_unit(delay_ms, directory, make_config().time_unit).await
}

async fn start_linked_pair_with_time_unit(delay_ms: u64, directory: &Path, time_unit: Duration) -> [TestNode; 2] {
    let [first, second] = [0, 1].map(|index| {
        let faults = FaultConfig {
            node_index: index.into(),
            seed: 1,
            min_link_delay_ms: delay_ms,
            max_link_delay_ms: delay_ms,
            partition_file: directory.join("partition.json"),
            ..FaultConfig::default()
        };
        start_node(index, NetworkConfig { faults: Some(faults), time_unit, ..make_config() })
    });
    first.set_addresses(&[&second]);
    wait_for_connectivity(&first, &second, true).await;
    [first, second]
}

#[tokio::test]
async fn requests_report_each_failure_and_work_again_after_a_restart() {
    let (client, server) = (start_node(0, make_config()), start_node(1, make_config()));
    let (peer, listen_address) = (server.key, server.network.listen_address());
    assert_eq!(client.request_echo(peer, 1).await, Err(RequestError::Unreachable));
    client.set_addresses(&[&server]);
    assert_eq!(client.request_echo(peer, MAX_BODY_LENGTH).await, Ok(()));
    assert_eq!(client.request_echo(peer, 0).await, Err(RequestError::Refused));
    let length = MAX_BODY_LENGTH + 1;
    assert_eq!(client.request_echo(peer, length).await, Err(RequestError::TooLong { length }));
    futures::future::try_join_all((1..500).map(|length| client.request_echo(peer, length))).await.unwrap();

    // Nothing serves `Index`, so these requests fill their stream. That must not stall `Replica`.
    let send_unserved = |timeout| client.network.request(peer, Protocol::Index, vec![0; 64 << 10], timeout);
    let results = futures::future::join_all((0..100).map(|_| send_unserved(Duration::from_millis(200)))).await;
    assert!(results.iter().all(|result| *result == Err(RequestError::Timeout)));
    assert_eq!(client.request_echo(peer, 1).await, Ok(()));

    // Keeps the kernel from assigning the port to another test during the restart.
    let port_reservation = tokio::net::TcpSocket::new_v4().unwrap();
    port_reservation.set_reuseaddr(true).and(port_reservation.set_reuseport(true)).unwrap();
    port_reservation.bind(listen_address).unwrap();
    let (result, ()) = tokio::join!(send_unserved(TIMEOUT), async { drop(server) });
    assert_eq!(result, Err(RequestError::Disconnected));
    // The dropped server's thread closes its listener in the background.
    wait_until(|| std::net::TcpListener::bind(listen_address).is_ok()).await;
    let server = start_node(1, NetworkConfig { listen_address, ..make_config() });
    wait_for_connectivity(&client, &server, true).await;
    assert_eq!(client.request_echo(peer, 1).await, Ok(()));
}

#[tokio::test]
async fn port_in_use_and_foreign_network_are_refused() {
    let node = start_node(0, make_config());
    let config = NetworkConfig { listen_address: node.network.listen_address(), ..make_config() };
    let error = PeerNetwork::start(config, &Keyring::from_seed(&[1; 32])).err().unwrap();
    assert_eq!(error.cause.kind(), std::io::ErrorKind::AddrInUse);

    let foreign_node = start_node(1, NetworkConfig { network_id: Hash([1; 32]), ..make_config() });
    foreign_node.set_addresses(&[&node]);
    assert_eq!(foreign_node.request_echo(node.key, 1).await, Err(RequestError::Unreachable));
}

#[tokio::test]
async fn message_takes_one_link_delay_and_first_request_two_beside_a_bulk_transfer() {
    // A stall of the machine that is as long as this would count as a further link delay. Forty fit in `TIMEOUT`.
    const DELAY_MS: u128 = 750;
    let directory = tempfile::tempdir().unwrap();
    let [client, server] =
        start_linked_pair_with_time_unit(DELAY_MS as u64, directory.path(), Duration::from_secs(10)).await;
    let measure_delays = async {
        let started_at = Instant::now();
        client.network.send(server.key, vec![7]);
        assert_eq!(server.network.next_direct_message().await.body, vec![7]);
        assert_eq!(started_at.elapsed().as_millis() / DELAY_MS, 1);

        let started_at = Instant::now();
        let serve = async { server.network.next_request(Protocol::Sync).await.responder.respond(vec![2]) };
        let (response, ()) = tokio::join!(client.network.request(server.key, Protocol::Sync, vec![1], TIMEOUT), serve);
        assert_eq!(response.unwrap(), vec![2]);
        assert_eq!(started_at.elapsed().as_millis() / DELAY_MS, 2);
    };
    let started_at = Instant::now();
    let (result, ()) = tokio::join!(client.request_echo(server.key, MAX_BODY_LENGTH), measure_delays);
    assert_eq!(result, Ok(()));
    // Yamux's initial window of 256 KiB would need 128 link delays for 8 MiB each way.
    assert!(started_at.elapsed().as_millis() / DELAY_MS < 40, "{:?}", started_at.elapsed());
}

#[tokio::test]
async fn both_sides_detect_a_one_way_partition_and_its_end() {
    let directory = tempfile::tempdir().unwrap();
    let [first, second] = start_linked_pair(0, directory.path()).await;
    let path = directory.path().join("partition.json");
    let partition = Partition { groups: vec![[0].into(), [1].into()], is_one_way: true };
    first.request_echo(second.key, 1).await.unwrap();
    std::fs::write(&path, serde_json::to_vec(&partition).unwrap()).unwrap();
    wait_for_connectivity(&first, &second, false).await;
    first.network.send(second.key, vec![1]);
    second.network.send(first.key, vec![2]);
    assert_eq!(timeout(TIMEOUT, first.network.next_direct_message()).await.unwrap().body, vec![2]);
    assert!(timeout(Duration::from_secs(5), second.network.next_direct_message()).await.is_err());

    std::fs::remove_file(&path).unwrap();
    wait_for_connectivity(&first, &second, true).await;
    assert_eq!(first.request_echo(second.key, 1).await, Ok(()));
}

#[tokio::test]
async fn one_bootstrap_address_leads_to_the_other_nodes() {
    let nodes = [0, 1, 2].map(|index| start_node(index, make_config()));
    nodes[0].set_addresses(&[&nodes[1], &nodes[2]]);
    wait_until(|| nodes[0].network.list_peers().len() == 2).await;
    let bootstrap_addresses = vec![nodes[0].network.listen_address().to_string()];
    let new_node = start_node(3, NetworkConfig { bootstrap_addresses, ..make_config() });
    wait_until(|| new_node.network.list_peers().len() == 3).await;
}

/// The author and the receiver advertise no address, so all gossip between them passes through the relay.
#[tokio::test]
async fn only_accepted_gossip_is_relayed_and_rejected_gossip_leads_to_a_ban() {
    let [author, relay, receiver] = [0, 1, 2].map(|index| start_node(index, make_config()));
    author.set_addresses(&[&relay]);
    receiver.set_addresses(&[&relay]);
    let relay_network = relay.network.clone();
    let _validator = AbortOnDropHandle::new(tokio::spawn(async move {
        loop {
            let message = relay_network.next_gossip(Topic::Blocks).await;
            let verdict = [Verdict::Ignore, Verdict::Accept, Verdict::Reject][usize::from(message.body[0])];
            message.validation.unwrap().report(verdict);
        }
    }));
    let mut received_count = 0;
    for sequence in 0..=u8::MAX {
        author.network.publish(Topic::Blocks, vec![0, sequence]);
        author.network.publish(Topic::Blocks, vec![1, sequence]);
        if let Ok(message) = timeout(Duration::from_millis(100), receiver.network.next_gossip(Topic::Blocks)).await {
            assert_eq!((message.peer, message.body[0]), (relay.key, 1));
            received_count += 1;
        }
    }
    assert!(received_count > 100, "received_count is {received_count}");

    (0..40).for_each(|sequence| author.network.publish(Topic::Blocks, vec![2, sequence]));
    wait_until(|| relay.get_ban_count() > 0).await;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(relay.network.list_peers(), [receiver.key]);
}

/// Starts a server and two clients that are connected only to it.
async fn start_server_with_clients() -> [TestNode; 3] {
    // A busy machine cannot send the default rate.
    let config = NetworkConfig { max_gossip_bytes_per_second: std::num::NonZeroU32::new(1 << 20), ..make_config() };
    let nodes = [0, 1, 2].map(|index| start_node(index, config.clone()));
    for client in &nodes[1..] {
        client.set_addresses(&[&nodes[0]]);
        wait_for_connectivity(client, &nodes[0], true).await;
    }
    nodes
}

/// Asserts that `server` refuses the redials of `banned_client`, and still serves `honest_client`.
async fn assert_banned(server: &TestNode, banned_client: &TestNode, honest_client: &TestNode) {
    sleep(Duration::from_secs(1)).await;
    assert!(banned_client.request_echo(server.key, 1).await.is_err());
    assert_eq!(honest_client.request_echo(server.key, 1).await, Ok(()));
    assert_eq!(server.network.list_peers(), [honest_client.key]);
}

/// The server gives no verdict, so only the rate limit can cause the ban.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn gossip_flood_leads_to_a_ban_and_does_not_exclude_other_gossip() {
    let [server, flooding_client, honest_client] = start_server_with_clients().await;
    wait_for_subscription(&honest_client, &server, Topic::Batches).await;
    let started_at = Instant::now();
    for sequence in (0u64..).take_while(|_| server.get_ban_count() == 0) {
        assert!(started_at.elapsed() < TIMEOUT, "no ban after {:?}", server.network.statistics());
        let mut body = sequence.to_le_bytes().to_vec();
        body.resize(MAX_GOSSIP_LENGTH / 2, 0);
        flooding_client.network.publish(Topic::Batches, body);
        // Slowing down while many messages are in transit bounds the test's memory.
        let received_count = server.network.statistics().received_message_count.load(Ordering::Relaxed);
        sleep(Duration::from_millis(sequence.saturating_sub(received_count) / 8)).await;
    }
    assert_banned(&server, &flooding_client, &honest_client).await;

    honest_client.network.publish(Topic::Batches, vec![1]);
    let receive_message = || timeout(TIMEOUT, server.network.next_gossip(Topic::Batches));
    let mut queued_bytes = 0;
    while let Some(message) = Some(receive_message().await.unwrap()).filter(|message| message.peer != honest_client.key)
    {
        queued_bytes += message.body.len();
    }
    assert!(queued_bytes <= 32 << 20, "queued_bytes is {queued_bytes}");
}

#[tokio::test]
async fn burst_of_more_than_32_invalid_messages_leads_to_a_ban() {
    let [server, faulty_client, honest_client] = start_server_with_clients().await;
    (0..32).for_each(|_| server.network.report_misbehavior(faulty_client.key));
    assert_eq!(server.get_ban_count(), 0);
    (0..8).for_each(|_| server.network.report_misbehavior(faulty_client.key));
    assert_banned(&server, &faulty_client, &honest_client).await;
}

#[tokio::test]
async fn flood_of_direct_messages_fills_only_the_queue_of_its_sender() {
    let [server, flooding_client, honest_client] = start_server_with_clients().await;
    let statistics = server.network.statistics();
    wait_until(|| {
        (0..16).for_each(|_| flooding_client.network.send(server.key, vec![0; 64 << 10]));
        statistics.dropped_inbound_count.load(Ordering::Relaxed) > 0
    })
    .await;
    honest_client.network.send(server.key, vec![1]);
    let mut flood_message_count = 0;
    while timeout(TIMEOUT, server.network.next_direct_message()).await.unwrap().peer != honest_client.key {
        flood_message_count += 1;
        sleep(Duration::from_millis(100)).await;
        assert!(flood_message_count < 100, "the honest message waits behind the flood");
    }
}

/// Gossipsub applies its length limit to its read buffer, which also holds the start of the next message.
#[tokio::test]
async fn consecutive_gossip_messages_of_the_maximum_length_arrive() {
    let [server, client, _] = start_server_with_clients().await;
    wait_for_subscription(&client, &server, Topic::Batches).await;
    (0..3).for_each(|byte| client.network.publish(Topic::Batches, vec![byte; MAX_GOSSIP_LENGTH]));
    for _ in 0..3 {
        let message = timeout(TIMEOUT, server.network.next_gossip(Topic::Batches)).await.unwrap();
        assert_eq!(message.body.len(), MAX_GOSSIP_LENGTH);
    }
}

/// The first long message of a connection opens a stream, which spawns a task.
#[tokio::test]
async fn first_messages_of_a_connection_can_be_sent_from_outside_the_runtime() {
    let (client, server) = (start_node(0, make_config()), start_node(1, make_config()));
    client.set_addresses(&[&server]);
    for length in [1, 1, MAX_BODY_LENGTH] {
        let network = client.network.clone();
        std::thread::spawn(move || network.send(server.key, vec![0; length])).join().unwrap();
        assert_eq!(timeout(TIMEOUT, server.network.next_direct_message()).await.unwrap().body.len(), length);
    }
}

#[tokio::test]
async fn public_network_does_not_dial_a_loopback_address() {
    let client = start_node(0, NetworkConfig { founder_addresses: Vec::new(), ..make_config() });
    let server = start_node(1, make_config());
    for host in ["127.0.0.1", "localhost", "[::ffff:127.0.0.1]"] {
        client.network.set_addresses([(server.key, format!("{host}:{}", server.network.listen_address().port()))]);
        sleep(Duration::from_millis(600)).await;
        assert_eq!(client.request_echo(server.key, 1).await, Err(RequestError::Unreachable));
    }
    assert_eq!(server.network.statistics().received_bytes.load(Ordering::Relaxed), 0);
}

#[tokio::test]
async fn nodes_with_and_without_faults_connect_over_ipv4_to_an_ipv6_wildcard() {
    for faults in [[Some(FaultConfig::default()), None], [None, Some(FaultConfig::default())]] {
        let [client, server] = [0, 1].map(|index| {
            let (listen_address, faults) = ("[::]:0".parse().unwrap(), faults[usize::from(index)].clone());
            start_node(index, NetworkConfig { listen_address, faults, ..make_config() })
        });
        client.network.set_addresses([(server.key, format!("127.0.0.1:{}", server.network.listen_address().port()))]);
        assert_eq!(client.request_echo(server.key, 1).await, Ok(()));
    }
}

#[tokio::test]
async fn node_of_another_network_knows_why_it_has_no_peer() {
    let (node, foreign_node) =
        (start_node(0, make_config()), start_node(1, NetworkConfig { network_id: Hash([1; 32]), ..make_config() }));
    assert!(!foreign_node.network.has_only_foreign_peers());
    foreign_node.set_addresses(&[&node]);
    wait_until(|| foreign_node.network.has_only_foreign_peers()).await;
}

#[tokio::test]
async fn silent_connections_of_one_address_leave_handshakes_for_others() {
    let (client, server) = (start_node(0, make_config()), start_node(1, make_config()));
    let mut connections = Vec::new();
    for _ in 0..600 {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
        connections.push(socket.connect(server.network.listen_address()).await.unwrap());
    }
    client.set_addresses(&[&server]);
    assert_eq!(client.request_echo(server.key, 1).await, Ok(()));
}

#[tokio::test]
async fn silent_connections_of_many_addresses_leave_handshakes_for_operators() {
    let client = start_node(0, make_config());
    let server = start_node(1, NetworkConfig { max_connection_count: 8, ..make_config() });
    // Nothing listens there, so only the client can open the connection.
    server.network.set_addresses([(client.key, "127.0.0.1:0".into())]);
    let mut connections = Vec::new();
    for host in 2..=200 {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, host], 0).into()).unwrap();
        connections.push(socket.connect(server.network.listen_address()).await.unwrap());
    }
    client.set_addresses(&[&server]);
    assert_eq!(client.request_echo(server.key, 1).await, Ok(()));
}

/// Connects with libp2p's own Yamux adapter. Returns a gossip stream, and a task that ends with the connection.
async fn open_gossip_stream(server: &TestNode) -> (libp2p::yamux::Stream, tokio::task::JoinHandle<()>) {
    use futures::future::poll_fn;
    use libp2p::core::muxing::StreamMuxerExt;
    use libp2p::core::transport::{DialOpts, PortUse, Transport};
    use libp2p::core::{Endpoint, upgrade::Version};

    let noise = libp2p::noise::Config::new(&libp2p::identity::Keypair::generate_ed25519()).unwrap();
    let mut transport = (libp2p::tcp::tokio::Transport::default().upgrade(Version::V1))
        .authenticate(noise.with_prologue(make_config().network_id.0.to_vec()))
        .multiplex(libp2p::yamux::Config::default());
    let address = format!("/ip4/127.0.0.1/tcp/{}", server.network.listen_address().port()).parse().unwrap();
    let options = DialOpts { role: Endpoint::Dialer, port_use: PortUse::New };
    let (_, mut muxer) = transport.dial(address, options).unwrap().await.unwrap();
    let mut stream = poll_fn(|context| muxer.poll_outbound_unpin(context)).await.unwrap();
    let connection_task = tokio::spawn(poll_fn(move |context| muxer.poll_unpin(context).map(drop)));
    stream.write_all(b"\x13/multistream/1.0.0\n\x0f/meshsub/1.1.0\n").await.unwrap();
    (stream, connection_task)
}

#[tokio::test]
async fn failed_gossip_stream_closes_the_connection() {
    // With this `time_unit`, the silence timeout exceeds the duration of the test.
    let server = start_node(0, NetworkConfig { time_unit: Duration::from_secs(60), ..make_config() });
    // A malformed RPC ends the inbound stream. Without one, the outbound stream's negotiation times out after 10 s,
    // since the peer never answers it. That of the control stream would close the connection only after 20 s.
    for (bytes, timeout_seconds) in [(&[1, 0xff][..], 9), (&[], 19)] {
        let (mut stream, connection_task) = open_gossip_stream(&server).await;
        stream.write_all(bytes).await.unwrap();
        let result = timeout(Duration::from_secs(timeout_seconds), connection_task).await;
        assert!(result.is_ok(), "the connection is still open {timeout_seconds} s after bytes {bytes:?}");
    }
}

/// The server accepts the new connection before it sees the old one close.
#[tokio::test]
async fn gossip_resumes_after_a_reconnection_that_overlaps_the_old_connection() {
    let (server, old_client) = (start_node(0, make_config()), start_node(1, make_config()));
    old_client.set_addresses(&[&server]);
    wait_for_gossip(&old_client, &server, Topic::Blocks).await;
    let new_client = start_node(1, make_config());
    new_client.set_addresses(&[&server]);
    new_client.request_echo(server.key, 1).await.unwrap();
    drop(old_client);
    wait_for_gossip(&new_client, &server, Topic::Votes).await;
    wait_for_gossip(&server, &new_client, Topic::Batches).await;
}

/// Gossipsub publishes a body of this length, but with its framing the RPC exceeds the receiver's limit.
#[tokio::test]
async fn gossip_resumes_after_an_rpc_above_the_length_limit() {
    let (server, client) = (start_node(0, make_config()), start_node(1, make_config()));
    client.set_addresses(&[&server]);
    wait_for_gossip(&client, &server, Topic::Blocks).await;
    client.network.publish(Topic::Batches, vec![0; MAX_GOSSIP_LENGTH + (32 << 10)]);
    wait_for_gossip(&client, &server, Topic::Votes).await;
}

/// Publishes distinct messages on `topic` until `receiver` gets one.
async fn wait_for_gossip(author: &TestNode, receiver: &TestNode, topic: Topic) {
    let started_at = Instant::now();
    wait_until(|| {
        author.network.publish(topic, started_at.elapsed().as_nanos().to_le_bytes().to_vec());
        receiver.network.next_gossip(topic).now_or_never().is_some()
    })
    .await;
}

/// Waits until `author` knows that `receiver` subscribes to `topic`, and leaves that topic's inbox empty.
async fn wait_for_subscription(author: &TestNode, receiver: &TestNode, topic: Topic) {
    const LAST_PROBE: &[u8] = b"last probe";
    wait_for_gossip(author, receiver, topic).await;
    author.network.publish(topic, LAST_PROBE.into());
    while timeout(TIMEOUT, receiver.network.next_gossip(topic)).await.unwrap().body != LAST_PROBE {}
}

#[tokio::test]
async fn gossip_of_an_unknown_topic_leads_to_a_ban() {
    let server = start_node(0, make_config());
    let (mut stream, _) = open_gossip_stream(&server).await;
    // Each RPC publishes one byte on the topic `x`.
    let frames: Vec<u8> = (0..40).flat_map(|byte| [8, 0x12, 6, 0x12, 1, byte, 0x22, 1, b'x']).collect();
    stream.write_all(&frames).await.unwrap();
    wait_until(|| server.get_ban_count() > 0).await;
}

#[tokio::test]
async fn peer_that_disconnects_before_the_verdicts_is_banned() {
    let [server, client, _] = start_server_with_clients().await;
    wait_for_subscription(&client, &server, Topic::Batches).await;
    let (client_key, mut validations) = (client.key, Vec::new());
    for byte in 0..40 {
        client.network.publish(Topic::Batches, vec![byte]);
        validations.extend(timeout(TIMEOUT, server.network.next_gossip(Topic::Batches)).await.unwrap().validation);
    }
    drop(client);
    wait_until(|| !server.network.is_connected(&client_key)).await;
    validations.into_iter().for_each(|validation| validation.report(Verdict::Reject));
    wait_until(|| server.get_ban_count() == 1).await;
}

#[tokio::test]
async fn low_connection_limit_allows_concurrent_handshakes_of_one_address() {
    let server = start_node(0, NetworkConfig { max_connection_count: 8, ..make_config() });
    let _pending_handshake = std::net::TcpStream::connect(server.network.listen_address()).unwrap();
    let client = start_node(1, make_config());
    client.set_addresses(&[&server]);
    assert_eq!(client.request_echo(server.key, 1).await, Ok(()));
}

#[tokio::test]
async fn probes_find_more_operators_than_the_connection_limit() {
    let config = NetworkConfig { topics: Vec::new(), max_connection_count: 3, ..make_config() };
    let prober = start_node(0, config.clone());
    // Every second peer is at its own limit, and closes each link at once. The peers dial no loopback address, since
    // their handshakes with each other would occupy the slots of the source address that they share with `prober`.
    let start_peer = |index: u8| {
        let max_connection_count = config.max_connection_count * usize::from(index % 2);
        start_node(index, NetworkConfig { max_connection_count, founder_addresses: Vec::new(), ..config.clone() })
    };
    let mut peers = Vec::from_iter((1..=24).map(start_peer));
    prober.set_addresses(&Vec::from_iter(&peers));
    let keys = Vec::from_iter(peers.iter().map(|peer| peer.key));
    let probe_until = async |expected: &[_]| {
        for _ in 0..20 {
            keys.iter().for_each(|key| prober.network.connect(*key));
            sleep(config.time_unit).await;
            if keys.iter().filter(|key| prober.network.was_recently_connected(key)).eq(expected) {
                return;
            }
            let missing_indices = (0..keys.len()).filter(|&index| !prober.network.was_recently_connected(&keys[index]));
            println!("missing operators: {:?}", Vec::from_iter(missing_indices));
        }
        panic!("20 probes did not find exactly the {} running operators", expected.len());
    };
    probe_until(&keys).await;
    peers.pop();
    probe_until(&keys[..peers.len()]).await;
}
