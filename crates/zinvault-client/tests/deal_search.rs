//! A search for a file's deals reports no partial or outdated result as the whole.

mod mock_network;

use std::sync::Arc;
use std::sync::atomic::Ordering;

use mock_network::{Behavior, MockNetwork, OPERATOR_COUNT};
use zinvault_client::receipt::Receipt;
use zinvault_client::{AccountKey, Client, ClientError, UploadRequest};
use zinvault_ledger::crypto::Keyring;
use zinvault_ledger::deal::DealEntry;

async fn store_file(client: &Client) -> Receipt {
    let request = UploadRequest::from_bytes(AccountKey::new(Keyring::from_seed(&[7; 32]), None), b"form".to_vec());
    client.upload_unlisted_file(&request).await.unwrap()
}

/// Stores a file, after which all operators change to `behavior`.
async fn start_with_file(behavior: Behavior) -> (Arc<MockNetwork>, DealEntry) {
    // With production's timeouts, a busy machine fails no query.
    let network = MockNetwork::start_with(false, 10_000).await;
    let entry = *store_file(&network.start_client()).await.entry();
    network.set_behavior(0..OPERATOR_COUNT, behavior);
    (network, entry)
}

#[tokio::test]
async fn deal_beyond_a_full_list_of_volumes_is_found_and_not_paid_again() {
    let (network, entry) = start_with_file(Behavior::ListsManyVolumes).await;
    let client = network.start_client();
    assert_eq!(*client.get_receipt(entry.file_id, Some(entry.account_id)).await.unwrap().entry(), entry);
    assert_eq!((*store_file(&client).await.entry(), network.count_deals()), (entry, 1));
}

#[tokio::test]
async fn unreachable_volume_allows_no_claim_of_earliest_or_all() {
    let (network, entry) = start_with_file(Behavior::ListsUnreachableVolume).await;
    let (client, DealEntry { file_id, account_id, .. }) = (network.start_client(), entry);
    assert!(matches!(client.get_receipt(file_id, None).await, Err(ClientError::Unavailable(_))));
    assert!(matches!(client.list_receipts(file_id, Some(account_id)).await, Err(ClientError::Unavailable(_))));
    assert_eq!(*client.get_receipt(file_id, Some(account_id)).await.unwrap().entry(), entry, "it has sequence 0");
    assert_eq!(*client.get_latest_receipt(file_id, None).await.unwrap().entry(), entry);
}

#[tokio::test]
async fn lagging_holders_do_not_make_a_saved_file_pending() {
    let (network, entry) = start_with_file(Behavior::LagsBehindFinality).await;
    network.is_paused.store(true, Ordering::SeqCst);
    let client = network.start_client();
    assert!(client.find_deal(entry.file_id, None).await.unwrap().receipt.is_some());
    assert!(client.find_receipt(entry.file_id, None).await.unwrap().is_some());
}
