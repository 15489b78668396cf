//! A search for a file's deals reports no partial or outdated result as the whole.

mod mock_network;

use std::sync::Arc;
use std::sync::atomic::Ordering;

use mock_network::{Behavior, MockNetwork, OPERATOR_COUNT};
use zinvault_client::receipt::Receipt;
use zinvault_client::{AccountKey, Client, ClientError, UploadRequest};
use zinvault_ledger::crypto::Keyring;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::test_utils::derive_account_id;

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

#[tokio::test]
async fn damage_is_not_hidden_by_the_bytes_of_another_deal() {
    let network = MockNetwork::start_with(false, 10_000).await;
    let account = AccountKey::new(Keyring::from_seed(&[7; 32]), None);
    let request = UploadRequest::from_bytes(account.clone(), vec![1; 1_500_000]);
    let entry = *network.start_client().upload_unlisted_file(&request).await.unwrap().entry();
    network.set_behavior([0], Behavior::SelectsDamagedDeal);
    for (behavior, expected) in [(Behavior::Honest, true), (Behavior::SelectsDamagedDeal, false)] {
        network.set_behavior(1..OPERATOR_COUNT, behavior);
        assert_eq!(network.start_client().is_deal_readable(0, &entry, &account).await, expected, "{behavior:?}");
    }
}

const LARGE_OPERATOR_COUNT: usize = 19;
/// Just under a third of the large network. None of them is a holder.
const MINORITY: std::ops::Range<usize> = 13..LARGE_OPERATOR_COUNT;

async fn start_large_network() -> (Arc<MockNetwork>, DealEntry) {
    let network = MockNetwork::start_operators(LARGE_OPERATOR_COUNT, false, 10_000).await;
    let entry = *store_file(&network.start_client()).await.entry();
    (network, entry)
}

#[tokio::test]
async fn receipt_that_only_a_shard_holder_can_decode_is_recovered() {
    let network = MockNetwork::start_operators(LARGE_OPERATOR_COUNT, false, 10_000).await;
    let shard_holder_index = LARGE_OPERATOR_COUNT - 1;
    network.chain.lock().shard_holder_index = Some(shard_holder_index);
    network.chain.lock().state_version = Some(zinvault_ledger::version::PROTOCOL_VERSION);
    let entry = *store_file(&network.start_client()).await.entry();
    network.is_paused.store(true, Ordering::SeqCst);
    // If another file of the parity group is withheld, recovery fails on every operator that is no custodian.
    network.set_behavior(0..LARGE_OPERATOR_COUNT, Behavior::LacksDeals);
    network.set_behavior([shard_holder_index], Behavior::DecodesDeals);
    // Each client first asks four random operators, which may include the shard's holder.
    for _ in 0..12 {
        let receipt = network.start_client().get_receipt(entry.file_id, None).await.unwrap();
        assert_eq!(*receipt.entry(), entry);
    }
}

#[tokio::test]
async fn minority_of_the_weight_neither_hides_a_file_nor_confirms_an_account() {
    let (network, entry) = start_large_network().await;
    network.set_behavior(0..MINORITY.start, Behavior::Unavailable);
    network.set_behavior(MINORITY, Behavior::DeniesFiles);
    let client = network.start_client();
    let error = client.open_file(entry.file_id).await.err();
    assert!(matches!(error, Some(ClientError::Unavailable(_))), "{error:?}");
    let error = client.get_account_entry(entry.account_id).await.unwrap_err().to_string();
    assert!(error.contains("the last final block"), "{error}");

    // The client now avoids the honest operators, which have failed.
    network.set_behavior(0..MINORITY.start, Behavior::Honest);
    assert_eq!((*store_file(&client).await.entry(), network.count_deals()), (entry, 1));
}

#[tokio::test]
async fn volume_that_a_minority_invents_is_ignored() {
    let (network, entry) = start_large_network().await;
    network.set_behavior(MINORITY, Behavior::ListsUnreachableVolume);
    for _ in 0..4 {
        assert_eq!(*network.start_client().get_receipt(entry.file_id, None).await.unwrap().entry(), entry);
    }
}

/// Stores a file, after which two holders deny it and the third is down.
async fn start_with_denying_holders() -> (Arc<Client>, DealEntry) {
    let (network, entry) = start_with_file(Behavior::LacksDeals).await;
    network.set_behavior([0, 1], Behavior::DeniesFiles);
    network.set_behavior([2], Behavior::Unavailable);
    (network.start_client(), entry)
}

#[tokio::test]
async fn two_holders_do_not_hide_a_file() {
    let (client, entry) = start_with_denying_holders().await;
    let error = client.find_deal(entry.file_id, None).await.err();
    assert!(matches!(error, Some(ClientError::Unavailable(_))), "{error:?}");
}

#[tokio::test]
async fn two_holders_do_not_hide_the_deal_of_an_account() {
    let (client, entry) = start_with_denying_holders().await;
    let error = client.find_deal(entry.file_id, Some(entry.account_id)).await.err();
    assert!(matches!(error, Some(ClientError::Unavailable(_))), "{error:?}");
}

/// Stores a file on a ledger with provable state, after which the third holder is down.
async fn start_with_two_holders() -> (Arc<MockNetwork>, DealEntry) {
    let network = MockNetwork::start_with(false, 10_000).await;
    network.chain.lock().state_version = Some(zinvault_ledger::version::PROTOCOL_VERSION);
    let entry = *store_file(&network.start_client()).await.entry();
    network.set_behavior(3..OPERATOR_COUNT, Behavior::LacksDeals);
    network.set_behavior([2], Behavior::Unavailable);
    (network, entry)
}

#[tokio::test]
async fn two_holders_prove_only_a_true_absence() {
    let (network, entry) = start_with_two_holders().await;
    let error = network.start_client().find_deal(entry.file_id, Some(derive_account_id(1))).await.err();
    assert!(matches!(error, Some(ClientError::NotFound { .. })), "{error:?}");
    for (behavior, third_behavior, expected_text) in [
        (Behavior::DeniesFiles, Behavior::Unavailable, "omit a deal"),
        (Behavior::WrongAccounts, Behavior::Unavailable, "cannot get the deal proofs of volume 0"),
        // The error names only the last holder's failure, and the order of the holders is random.
        (Behavior::WrongAccounts, Behavior::OnlyWrongAccounts, "the deals of volume 0 are unproven"),
    ] {
        network.set_behavior([0, 1], behavior);
        network.set_behavior([2], third_behavior);
        let error = network.start_client().find_deal(entry.file_id, Some(entry.account_id)).await.err();
        assert!(matches!(&error, Some(ClientError::Unavailable(text)) if text.contains(expected_text)), "{error:?}");
    }
}

#[tokio::test]
#[should_panic(expected = "known issue: liars and cut-off operators add up")]
async fn two_liars_and_one_cut_off_operator_do_not_hide_a_file() {
    let (network, entry) = start_with_file(Behavior::Unavailable).await;
    // The client reaches three of seven operators, which all show a stalled chain without the deal.
    network.is_paused.store(true, Ordering::SeqCst);
    network.replace_chain();
    network.set_behavior(4..OPERATOR_COUNT, Behavior::Honest);
    let error = network.start_client().find_deal(entry.file_id, None).await.err();
    assert!(!matches!(error, Some(ClientError::NotFound { .. })), "known issue: liars and cut-off operators add up");
}
