//! Long requests and responses between operators.

use futures::future::{join_all, try_join_all};
use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};
use tokio::net::{TcpListener, TcpStream};

use super::*;

const MIB: usize = 1 << 20;

/// Starts two nodes that know each other as operators. Only the first can dial.
async fn start_operator_pair(config: NetworkConfig) -> [TestNode; 2] {
    let [first, second] = [0, 1].map(|index| start_node(index, config.clone()));
    second.network.set_addresses([(first.key, "127.0.0.1:0".into())]);
    first.set_addresses(&[&second]);
    wait_for_round_trip(&first, &second).await;
    [first, second]
}

/// A node sends its offer of data connections before it answers a ping.
async fn wait_for_round_trip(first: &TestNode, second: &TestNode) {
    let is_measured = |node: &TestNode, peer: &TestNode| node.network.get_round_trip(&peer.key).is_some();
    wait_until(|| is_measured(first, second) && is_measured(second, first)).await;
}

#[tokio::test]
async fn either_side_gets_a_data_connection_on_demand_and_it_closes_when_idle() {
    for requester_index in [0, 1] {
        let nodes = start_operator_pair(make_config()).await;
        let (requester, server) = (&nodes[requester_index], &nodes[1 - requester_index]);
        assert_eq!(requester.network.get_link_revision(&server.key), Some(zinvault_net::LINK_REVISION));
        requester.request_echo(server.key, 300_000).await.unwrap();
        assert_eq!(requester.network.count_data_connections(), 0);
        try_join_all((1..40).map(|index| requester.request_echo(server.key, index * 50_000))).await.unwrap();
        assert!(requester.network.count_data_connections() > 0);
        if requester_index == 1 {
            wait_until(|| nodes.iter().all(|node| node.network.count_data_connections() == 0)).await;
            assert_eq!(requester.request_echo(server.key, MAX_BODY_LENGTH).await, Ok(()));
        }
    }
}

/// The bytes that arrive while the way back is cut were sent without any credit.
#[tokio::test]
async fn first_requests_to_a_data_peer_need_no_window_update_after_another_protocol_has_used_the_link() {
    let directory = tempfile::tempdir().unwrap();
    let [client, server] = start_linked_pair_with_time_unit(20, directory.path(), Duration::from_secs(10)).await;
    server.network.set_addresses([(client.key, "127.0.0.1:0".into())]);
    server.network.set_data_peers([client.key]);
    wait_until(|| server.network.count_data_connections() == 1).await;
    wait_for_round_trip(&client, &server).await;
    assert!(client.network.get_round_trip(&server.key).unwrap() >= Duration::from_millis(40));
    try_join_all((0..16).map(|_| client.request_echo(server.key, 4 * MIB))).await.unwrap();

    let partition = Partition { groups: vec![[1].into(), [0].into()], is_one_way: true };
    std::fs::write(directory.path().join("partition.json"), serde_json::to_vec(&partition).unwrap()).unwrap();
    sleep(4 * zinvault_net::faults::PARTITION_POLL_INTERVAL).await;
    let requests =
        join_all((0..20).map(|_| client.network.request(server.key, Protocol::Ingest, vec![0; MIB], TIMEOUT)));
    let receive_requests = async {
        for _ in 0..20 {
            assert_eq!(server.network.next_request(Protocol::Ingest).await.body.len(), MIB);
        }
    };
    tokio::select! {
        results = requests => panic!("the requests ended with {results:?}"),
        () = receive_requests => {}
    }
}

#[tokio::test]
async fn unserved_protocol_is_refused_above_its_window_and_stalls_no_other() {
    let [client, server] = start_operator_pair(make_config()).await;
    let send_unserved = |timeout| client.network.request(server.key, Protocol::Index, vec![0; MIB], timeout);
    // Each request that times out frees its part of the sender's window, but still waits at the server.
    let started_at = Instant::now();
    while server.network.statistics().dropped_inbound_count.load(Ordering::Relaxed) == 0 {
        assert!(started_at.elapsed() < TIMEOUT, "no refusal after {:?}", server.network.statistics());
        join_all((0..16).map(|_| send_unserved(Duration::from_millis(100)))).await;
    }
    assert_eq!(send_unserved(TIMEOUT).await, Err(RequestError::Refused));
    assert_eq!(client.request_echo(server.key, MAX_BODY_LENGTH).await, Ok(()));
    let received_count = server.network.statistics().received_request_count.load(Ordering::Relaxed);
    assert!(received_count <= 9, "received_count is {received_count}");
}

#[tokio::test]
async fn requests_beyond_the_window_in_both_directions_wait_and_are_answered() {
    let [first, second] = start_operator_pair(make_config()).await;
    let send_requests = async |client: &TestNode, peer| {
        let body = bytes::Bytes::from(vec![1; MIB]);
        let request = async |_| client.network.request(peer, Protocol::Replica, body.clone(), TIMEOUT).await.map(drop);
        try_join_all((0..150).map(request)).await
    };
    tokio::try_join!(send_requests(&first, second.key), send_requests(&second, first.key)).unwrap();
}

#[tokio::test]
async fn stranger_and_unknown_token_get_no_data_connection() {
    let (client, server) = (start_node(0, make_config()), start_node(1, make_config()));
    client.set_addresses(&[&server]);
    client.network.set_data_peers([server.key]);
    wait_for_round_trip(&client, &server).await;
    assert_eq!(client.request_echo(server.key, MAX_BODY_LENGTH).await, Ok(()));
    let mut socket = TcpStream::connect(server.network.listen_address()).await.unwrap();
    socket.write_all(b"ZVDC12345678").await.unwrap();
    assert_eq!(timeout(TIMEOUT, socket.read(&mut [0])).await.unwrap().unwrap(), 0);
    assert_eq!(server.network.count_data_connections(), 0);
}

#[tokio::test]
async fn long_frames_use_the_control_connection_if_no_further_connection_can_be_made() {
    let (client, server) = (start_node(0, make_config()), start_node(1, make_config()));
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    server.network.set_addresses([(client.key, "127.0.0.1:0".into())]);
    client.network.set_addresses([(server.key, proxy.local_addr().unwrap().to_string())]);
    let mut inbound = proxy.accept().await.unwrap().0;
    drop(proxy);
    let mut outbound = TcpStream::connect(server.network.listen_address()).await.unwrap();
    let forward_bytes = async move { tokio::io::copy_bidirectional(&mut inbound, &mut outbound).await };
    let _proxy_task = AbortOnDropHandle::new(tokio::spawn(forward_bytes));
    wait_for_round_trip(&client, &server).await;
    assert_eq!(server.request_echo(client.key, MAX_BODY_LENGTH).await, Ok(()));
    assert_eq!(server.network.count_data_connections(), 0);
}

#[tokio::test]
async fn data_connections_stay_within_the_connection_limit() {
    let hub = start_node(0, NetworkConfig { max_connection_count: 4, topics: Vec::new(), ..make_config() });
    let peers = Vec::from_iter((1..=6).map(|index| start_node(index, make_config())));
    peers.iter().for_each(|peer| peer.network.set_addresses([(hub.key, "127.0.0.1:0".into())]));
    hub.set_addresses(&Vec::from_iter(&peers));
    hub.network.set_data_peers(peers.iter().map(|peer| peer.key));
    wait_until(|| hub.network.count_data_connections() == 4).await;
    try_join_all(peers.iter().map(|peer| hub.request_echo(peer.key, MIB))).await.unwrap();
    assert_eq!(hub.network.count_data_connections(), 4);
}

#[tokio::test]
async fn only_the_side_that_names_a_data_peer_sends_padding() {
    let directory = tempfile::tempdir().unwrap();
    let [client, server] = start_linked_pair_with_time_unit(60, directory.path(), Duration::from_secs(10)).await;
    server.network.set_addresses([(client.key, "127.0.0.1:0".into())]);
    wait_for_round_trip(&client, &server).await;
    client.network.set_data_peers([server.key]);
    let get_sent_bytes = |node: &TestNode| node.network.statistics().sent_bytes.load(Ordering::Relaxed) as usize;
    wait_until(|| get_sent_bytes(&client) > MIB).await;
    assert_eq!(client.request_echo(server.key, 100_000).await, Ok(()));
    let sent_bytes = [&client, &server].map(get_sent_bytes);
    assert!(sent_bytes[0] < 3 * MIB && sent_bytes[1] < 200_000, "sent_bytes is {sent_bytes:?}");
    assert_eq!(server.network.statistics().received_request_count.load(Ordering::Relaxed), 1);
}
