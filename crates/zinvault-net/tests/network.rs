//! Drives several networks over loopback sockets.

use std::path::Path;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use zinvault_ledger::Hash;
use zinvault_ledger::crypto::{Keyring, PublicKey};
use zinvault_net::faults::{FaultConfig, Partition};
use zinvault_net::{MAX_BODY_LENGTH, Network, NetworkConfig, Protocol, RequestError, Topic, Verdict};

const TIMEOUT: Duration = Duration::from_secs(30);

struct TestNode {
    network: Network,
    key: PublicKey,
    _tasks: [AbortOnDropHandle<()>; 2],
}

fn make_config() -> NetworkConfig {
    NetworkConfig {
        network_id: Hash::ZERO,
        listen_address: ([127, 0, 0, 1], 0).into(),
        advertise_address: None,
        bootstrap_addresses: Vec::new(),
        max_connection_count: 64,
        topics: Topic::ALL.into(),
        block_interval: Duration::from_secs(1),
        faults: None,
    }
}

/// Starts a node that echoes `Replica` requests, and refuses empty ones.
fn start_node(index: u8, config: NetworkConfig) -> TestNode {
    let (network, service) = Network::start(config, &Keyring::from_seed(&[index; 32])).unwrap();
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
    let [first, second] = [0, 1].map(|index| {
        let faults = FaultConfig {
            node_index: index.into(),
            seed: 1,
            min_link_delay_ms: delay_ms,
            max_link_delay_ms: delay_ms,
            partition_file: directory.join("partition.json"),
        };
        start_node(index, NetworkConfig { faults: Some(faults), ..make_config() })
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

    let (result, ()) = tokio::join!(send_unserved(TIMEOUT), async { drop(server) });
    assert_eq!(result, Err(RequestError::Disconnected));
    let server = start_node(1, NetworkConfig { listen_address, ..make_config() });
    wait_for_connectivity(&client, &server, true).await;
    assert_eq!(client.request_echo(peer, 1).await, Ok(()));
}

#[tokio::test]
async fn port_in_use_and_foreign_network_are_refused() {
    let node = start_node(0, make_config());
    let config = NetworkConfig { listen_address: node.network.listen_address(), ..make_config() };
    let error = Network::start(config, &Keyring::from_seed(&[1; 32])).err().unwrap();
    assert_eq!(error.cause.kind(), std::io::ErrorKind::AddrInUse);

    let foreign_node = start_node(1, NetworkConfig { network_id: Hash([1; 32]), ..make_config() });
    foreign_node.set_addresses(&[&node]);
    assert_eq!(foreign_node.request_echo(node.key, 1).await, Err(RequestError::Unreachable));
}

#[tokio::test]
async fn message_takes_one_link_delay_and_first_request_two_beside_a_bulk_transfer() {
    const DELAY_MS: u128 = 400;
    let directory = tempfile::tempdir().unwrap();
    let [client, server] = start_linked_pair(DELAY_MS as u64, directory.path()).await;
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
    wait_until(|| relay.network.statistics().ban_count.load(Ordering::Relaxed) > 0).await;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(relay.network.list_peers(), [receiver.key]);
}
