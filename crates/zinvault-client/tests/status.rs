//! What the client reports about the network, and which addresses it contacts.

mod mock_network;

use mock_network::{Behavior, MockNetwork};
use zinvault_client::{Client, Network};

#[tokio::test]
async fn pause_is_reported_once_no_quorum_makes_progress() {
    let network = MockNetwork::start().await;
    let client = network.start_client();
    network.set_behavior(0..2, Behavior::ReportsPause);
    assert_eq!(client.get_network_status().await.unwrap().pause_reason, None);
    network.set_behavior(0..3, Behavior::ReportsPause);
    assert!(client.get_network_status().await.unwrap().pause_reason.unwrap().ends_with("the mock has halted"));
}

#[tokio::test]
async fn wrong_genesis_file_is_named() {
    let mut genesis = MockNetwork::start().await.genesis.clone();
    genesis.timestamp_ms += 1;
    let error = Client::start(Network::from(&genesis), &[], None).unwrap().get_network_status().await.unwrap_err();
    assert!(error.to_string().contains("the genesis file is that of network"), "{error}");
}

#[tokio::test]
async fn operator_urls_with_a_path_or_an_internal_name_are_not_contacted() {
    let mut genesis = MockNetwork::start().await.genesis.clone();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let port = listener.local_addr().unwrap().port();
    for url in [
        format!("http://127.0.0.1:{port}/admin#"),
        format!("http://127.0.0.1:{port}?"),
        format!("http://localhost:{port}"),
    ] {
        // One founder's name does not make the network private.
        genesis.founders.iter_mut().for_each(|founder| founder.profile.url = "unusable".into());
        genesis.founders[0].profile.url = url.clone();
        assert!(Client::start(Network::from(&genesis), &[], None).unwrap().check_reachable().await.is_err());
        assert!(listener.accept().is_err(), "{url} was contacted");
    }
}

#[tokio::test]
async fn outdated_client_asks_for_a_newer_release() {
    let network = MockNetwork::start().await;
    network.set_behavior(0..mock_network::OPERATOR_COUNT, Behavior::NewerVersion);
    let error = network.start_client().fetch_checkpoint().await.unwrap_err().to_string();
    let expected = format!("protocol version is {}", zinvault_ledger::version::PROTOCOL_VERSION + 1);
    assert!(error.contains(&expected) && error.contains("install a newer release"), "{error}");
}

#[tokio::test]
async fn account_is_not_read_from_a_lone_operator() {
    let network = MockNetwork::start().await;
    network.set_behavior(1..mock_network::OPERATOR_COUNT, Behavior::Unavailable);
    let error = network.start_client().get_account_entry(Default::default()).await.unwrap_err().to_string();
    assert!(error.contains("the last final block from 3 operators"), "{error}");
}
