//! The look-up of an upload runs beside its transfer and asks few operators, but still prevents a second charge.

mod mock_network;

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use mock_network::{Behavior, MockNetwork};
use zinvault_client::{AccountKey, Client, ClientError, UploadRequest};
use zinvault_ledger::crypto::Keyring;
use zinvault_ledger::deal::DealEntry;

const TIMEOUT: Duration = Duration::from_secs(60);

fn make_request(size: usize) -> UploadRequest {
    UploadRequest::from_bytes(AccountKey::new(Keyring::from_seed(&[7; 32]), None), vec![1; size])
}

async fn store_file(client: &Client, request: &UploadRequest) -> DealEntry {
    *tokio::time::timeout(TIMEOUT, client.upload_unlisted_file(request)).await.unwrap().unwrap().entry()
}

/// A running mock's ticks are so short that a look-up may become stale, which ends its early transfer.
async fn resume_at_first_deal(network: Arc<MockNetwork>) {
    while network.chain.lock().pool.is_empty() {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    network.is_paused.store(false, SeqCst);
}

async fn start_network(supports_early_uploads: bool) -> Arc<MockNetwork> {
    let network = MockNetwork::start_with(false, 10_000).await;
    network.is_paused.store(true, SeqCst);
    tokio::spawn(resume_at_first_deal(network.clone()));
    network.early_uploads.has_order.store(true, SeqCst);
    network.early_uploads.is_supported.store(supports_early_uploads, SeqCst);
    network
}

#[tokio::test]
async fn bytes_go_ahead_of_the_lookup_and_only_a_new_file_gets_a_signature() {
    let (network, request) = (start_network(true).await, make_request(300_000));
    let (counts, mut entries) = (&network.early_uploads, Vec::new());
    // The second upload finds the deal of the first.
    for earlier_count in 0..2 {
        let (client, lookup_guard) = (network.start_client(), network.lookup_gate.write().await);
        let first_length = counts.received_length.load(SeqCst);
        let answer_lookups = async {
            while counts.received_length.load(SeqCst) < first_length + 300_000 {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
            assert_eq!(counts.received_length.load(SeqCst), first_length + 300_000);
            assert_eq!((counts.deal_count.load(SeqCst), network.count_deals()), (earlier_count, earlier_count));
            drop(lookup_guard);
        };
        entries.push(tokio::join!(store_file(&client, &request), answer_lookups).0);
    }
    assert_eq!((counts.deal_count.load(SeqCst), network.count_deals(), entries[0]), (1, 1, entries[1]));
}

#[tokio::test]
async fn entry_holder_of_an_earlier_release_is_tried_once_and_then_gets_ordinary_uploads() {
    let network = start_network(false).await;
    let client = network.start_client();
    for size in [1_000_000, 1, 2] {
        store_file(&client, &make_request(size)).await;
    }
    assert_eq!((network.early_uploads.request_count.load(SeqCst), network.count_deals()), (1, 3));
}

#[tokio::test]
async fn early_lookup_of_another_file_does_not_clear_a_stored_one() {
    let (network, request) = (start_network(true).await, make_request(1));
    let client = network.start_client();
    let entry = store_file(&client, &request).await;
    let early_lookup = Some(client.start_lookup(make_request(2).digest.file_id, request.account.id));
    assert_eq!(store_file(&client, &UploadRequest { early_lookup, ..request }).await, entry);
    assert_eq!(network.count_deals(), 1);
}

#[tokio::test]
async fn lookup_of_a_filing_shares_no_batch_with_those_of_a_migration() {
    let (network, filing) = (start_network(true).await, make_request(1));
    let (client, file_id, account_id) = (network.start_client(), filing.digest.file_id, filing.account.id);
    let start_bulk_lookup = |size| client.start_bulk_lookup(make_request(size).digest.file_id, account_id);
    let mut bulk_lookups = Vec::from_iter((2..50).map(start_bulk_lookup));
    let early_lookup = Some(client.start_lookup(file_id, account_id));
    bulk_lookups.extend((50..100).map(start_bulk_lookup));
    store_file(&client, &UploadRequest { early_lookup, ..filing }).await;
    assert_eq!(*network.lookup_batches.lock()[&file_id], [file_id]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sample_clears_a_new_file_but_a_third_of_liars_hides_no_stored_one() {
    const OPERATOR_COUNT: usize = 330;
    let network = MockNetwork::start_operators(OPERATOR_COUNT, false, 10_000).await;
    let count_lookups = || network.lookup_count.swap(0, SeqCst);
    // On a busy machine a sample may time out, and a quorum is then asked.
    let mut size = 0;
    let (client, entry) = loop {
        size += 1;
        network.is_paused.store(true, SeqCst);
        let (client, request) = (network.start_client(), make_request(size));
        let count_first_lookups = async {
            resume_at_first_deal(network.clone()).await;
            count_lookups()
        };
        if let (entry, ..=120) = tokio::join!(store_file(&client, &request), count_first_lookups) {
            break (client, entry);
        }
        assert!(size < 10, "each of {size} uploads has asked a quorum");
        count_lookups();
    };

    network.is_paused.store(true, SeqCst);
    network.set_behavior(OPERATOR_COUNT * 2 / 3..OPERATOR_COUNT, Behavior::DeniesFiles);
    assert_eq!(store_file(&network.start_client(), &make_request(size)).await, entry);
    assert_eq!(network.count_deals(), size);

    count_lookups();
    let result = client.get_receipt(make_request(100).digest.file_id, None).await;
    assert!(matches!(result, Err(ClientError::NotFound { .. })) && count_lookups() > OPERATOR_COUNT / 3);
}
