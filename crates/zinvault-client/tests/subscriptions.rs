//! Receipts that near nodes push. They must be verified like any other, and no node may withhold them for long.

mod mock_network;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use mock_network::{Behavior, MockNetwork, OPERATOR_COUNT, PushBehavior};
use zinvault_client::receipt::ReceiptForm;
use zinvault_client::{AccountKey, Client, Network, UploadRequest};
use zinvault_ledger::crypto::Keyring;

async fn start_network(rotates_keys: bool, time_unit_ms: u64, behavior: PushBehavior) -> Arc<MockNetwork> {
    let network = MockNetwork::start_with(rotates_keys, time_unit_ms).await;
    network.set_push_behavior(0..OPERATOR_COUNT, behavior);
    network
}

/// Stores the files `indices` at once, from three accounts, and verifies their receipts offline.
async fn store_files(network: &MockNetwork, client: &Client, indices: std::ops::Range<u8>) {
    let verifier = Network::from(&network.genesis).create_verifier();
    let store_file = async |index: u8| {
        let request =
            UploadRequest::from_bytes(AccountKey::new(Keyring::from_seed(&[index % 3; 32]), None), vec![index]);
        let receipt = tokio::time::timeout(Duration::from_secs(60), client.upload_unlisted_file(&request)).await;
        let document = receipt.expect("the upload timed out").unwrap().to_document(ReceiptForm::Standalone);
        let entry = *verifier.verify_json(&serde_json::to_vec(&document).unwrap()).unwrap().entry();
        assert_eq!(
            (entry.file_id, entry.account_id, entry.price),
            (request.digest.file_id, request.account.id, 10_001)
        );
        let position = client.get_chain_position();
        assert!(position.tip_height >= document.block_height + document.confirmation_depth, "{position:?}");
    };
    futures::future::join_all(indices.map(store_file)).await;
}

#[tokio::test]
async fn receipts_need_no_holder_and_each_voter_set_comes_once_from_a_node() {
    // A client learns new keys once in a time unit, and with a short one it may not wait for a push.
    for (rotates_keys, time_unit_ms, holders) in [(false, 10_000, Behavior::LacksDeals), (true, 200, Behavior::Honest)]
    {
        let network = start_network(rotates_keys, time_unit_ms, PushBehavior::Honest).await;
        network.set_behavior(0..OPERATOR_COUNT, holders);
        if holders == Behavior::LacksDeals {
            network.pace_blocks_by_subscriptions();
        }
        let (client, first_height) = (network.start_client(), network.chain.lock().get_tip().height);
        for index in 0..6 {
            store_files(&network, &client, index..index + 1).await;
        }
        // The mock's voter sets last 24 blocks, and a client subscribes at three nodes.
        let max_count = 3 * (2 + (network.chain.lock().get_tip().height - first_height) as usize / 24);
        let voter_set_count = network.push_counts.voter_set_count.load(Ordering::SeqCst);
        assert!(voter_set_count <= max_count, "{voter_set_count} voter sets were sent, expected {max_count}");
        assert_eq!(network.count_deals(), 6);
    }
}

#[tokio::test]
async fn client_without_pending_uploads_does_not_subscribe() {
    let network = start_network(false, 10_000, PushBehavior::Honest).await;
    let client = network.start_client();
    let count_requests_after = async |block_count: u64| {
        let height = client.get_chain_position().tip_height + block_count;
        while let position = client.get_chain_position()
            && position.tip_height < height
        {
            client.wait_for_chain_change(position).await;
        }
        network.push_counts.request_count.load(Ordering::SeqCst)
    };
    assert_eq!(count_requests_after(10).await, 0);
    store_files(&network, &client, 0..1).await;
    let request_count = count_requests_after(5).await;
    assert!(request_count > 0);
    assert_eq!(count_requests_after(10).await, request_count);
}

#[tokio::test]
async fn uploads_end_with_one_charge_whatever_all_subscribed_nodes_do() {
    use PushBehavior::*;
    let check_behavior = async |behavior| {
        let network = start_network(false, 500, behavior).await;
        let (client, start_time) = (network.start_client(), tokio::time::Instant::now());
        for first_index in [0, 10] {
            store_files(&network, &client, first_index..first_index + 10).await;
        }
        assert_eq!(network.count_deals(), 20, "{behavior:?}");
        // Four requests for each block of 50 ms are normal. A node that answers at once must not cause many more.
        let (request_count, elapsed) = (network.push_counts.request_count.load(Ordering::SeqCst), start_time.elapsed());
        assert!(request_count as u128 <= 50 + elapsed.as_millis() / 4, "{behavior:?}: {request_count} in {elapsed:?}");
    };
    let behaviors = [Honest, Frozen, OmitsDeals, InventsPositions, WrongDealProofs, WrongCertificates, WrongVoters];
    futures::future::join_all(behaviors.map(check_behavior)).await;
}

#[tokio::test]
async fn one_honest_node_of_three_delivers_every_receipt() {
    let network = MockNetwork::start_operators(3, false, 10_000).await;
    network.set_behavior(0..3, Behavior::LacksDeals);
    network.pace_blocks_by_subscriptions();
    for (index, behavior) in
        [PushBehavior::WrongDealProofs, PushBehavior::OmitsDeals, PushBehavior::Honest].into_iter().enumerate()
    {
        network.set_push_behavior([index], behavior);
    }
    store_files(&network, &network.start_client(), 0..10).await;
    assert_eq!(network.count_deals(), 10);
}
