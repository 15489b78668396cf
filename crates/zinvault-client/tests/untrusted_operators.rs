//! The client against mock operators that fail, stall and lie. It must return the right answer or an explicit error.

mod mock_network;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use futures::{StreamExt, TryStreamExt};
use mock_network::{Behavior, HOLDERS, MockNetwork, OPERATOR_COUNT};
use parking_lot::Mutex;
use serde_json::{Value, json};
use zinvault_archive::download_file;
use zinvault_catalog::CatalogClient;
use zinvault_client::receipt::{Receipt, ReceiptError, ReceiptForm, ReceiptVerifier};
use zinvault_client::wire::ErrorCode;
use zinvault_client::{AccountKey, Client, ClientError, Content, Network, Progress, UploadRequest, read_checkpoint};
use zinvault_ledger::crypto::Keyring;
use zinvault_ledger::ids::FileId;
use zinvault_ledger::light::{ChainProof, ChainProofError};
use zinvault_ledger::saved::{SavedError, SavedProof};
use zinvault_ledger::{Hash, codec};
use zinvault_seal::test_data::{BOUNDARY_SIZES, generate_bytes};

const MIB: usize = 1 << 20;
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(60);

fn make_request(bytes: &[u8]) -> UploadRequest {
    UploadRequest::from_bytes(AccountKey::new(Keyring::from_seed(&[7; 32]), None), bytes.to_vec())
}

async fn run_upload(client: &Client, request: UploadRequest) -> Result<Receipt, ClientError> {
    tokio::time::timeout(UPLOAD_TIMEOUT, client.upload_unlisted_file(&request)).await.expect("the upload timed out")
}

async fn store_bytes(client: &Client, bytes: &[u8]) -> FileId {
    run_upload(client, make_request(bytes)).await.unwrap().entry().file_id
}

async fn store_many(client: &Client, file_count: u32) -> Vec<Receipt> {
    let uploads = (0..file_count).map(|index| run_upload(client, make_request(&index.to_le_bytes())));
    futures::future::try_join_all(uploads).await.unwrap()
}

async fn read_file(client: &Arc<Client>, file_id: FileId) -> Result<Vec<u8>, ClientError> {
    client.open_file(file_id).await?.read_to_vec().await
}

#[tokio::test]
async fn expired_file_is_not_published() {
    use zinvault_catalog::{Catalog, Change, Entry, memory_store::MemoryStore};

    let (client, request) = (MockNetwork::start().await.start_client(), make_request(b"renewed elsewhere"));
    let (account, directory) = (request.account.clone(), tempfile::tempdir().unwrap());
    let stored_deal = *run_upload(&client, request).await.unwrap().entry();
    let catalog = Catalog::open(Arc::<MemoryStore>::default(), account.clone(), None).unwrap();
    let mut change = Change::default();
    for (path, deal) in [("dropped", MemoryStore::build_deal(1)), ("stored", stored_deal)] {
        change.set_entry(&Entry { expires_at_ms: Some(1), ..Entry::new(path.into(), &deal, Default::default(), 1) });
    }
    catalog.apply_write(&catalog.begin_write(change.into()), None).await.unwrap();
    catalog.fetch_view().await.unwrap();
    let archive = zinvault_archive::Archive::new(client, account, directory.path());
    let entries = archive.list_stored_entries(&catalog.get_local_view(), b"").await.unwrap();
    assert_eq!(Vec::from_iter(entries.iter().map(|entry| &entry.path[..])), [b"stored"]);
}

#[tokio::test]
async fn files_of_boundary_sizes_read_back_whole_and_by_range() {
    let client = &MockNetwork::start().await.start_client();
    let check_size = async |size: usize| {
        let bytes = generate_bytes(1, size);
        let reader = client.open_file(store_bytes(client, &bytes).await).await.unwrap();
        for range in [0..size, 0..size.min(1), size / 2..size, size / 3..size - size / 3, size..size] {
            let parts = reader.clone().read_range(range.start as u64..range.end as u64);
            assert!(parts.map_ok(Vec::from).try_concat().await.unwrap() == bytes[range.clone()], "{range:?} of {size}");
        }
    };
    futures::future::join_all(BOUNDARY_SIZES.map(check_size)).await;
}

#[tokio::test]
async fn queued_read_needs_no_right_answer_to_its_look_up() {
    let (network, bytes) = (MockNetwork::start().await, generate_bytes(1, MIB + 1));
    let file_id = store_bytes(&network.start_client(), &bytes).await;
    for behavior in [Behavior::Honest, Behavior::Unavailable, Behavior::ListsManyVolumes, Behavior::Syncing] {
        network.set_behavior(0..OPERATOR_COUNT, behavior);
        network.set_behavior([HOLDERS.start], Behavior::Syncing);
        // The expected size only paces the read.
        let reader = network.start_client().open_queued_file(file_id, None, 0).await.unwrap();
        assert!(reader.read_to_vec().await.unwrap() == bytes, "{behavior:?}");
    }
}

#[tokio::test]
async fn last_reachable_node_is_asked_to_decode_from_parity() {
    let (network, bytes) = (MockNetwork::start().await, generate_bytes(1, 2 * MIB + 1));
    let client = network.start_client();
    let file_id = store_bytes(&client, &bytes).await;
    network.set_behavior(0..OPERATOR_COUNT, Behavior::Unavailable);
    network.set_behavior([OPERATOR_COUNT - 1], Behavior::DecodesParity);
    assert!(read_file(&client, file_id).await.unwrap() == bytes);
}

#[tokio::test]
async fn uploads_end_with_one_charge_whatever_one_holder_does() {
    use Behavior::*;
    let check_behavior = async |behavior| {
        let network = MockNetwork::start().await;
        network.set_behavior([0], behavior);
        let verifier = Network::from(&network.genesis).create_verifier();
        // The second client sends the same files again, after the mock's replay window.
        for _ in 0..2 {
            for receipt in store_many(&network.start_client(), 30).await {
                let json = serde_json::to_vec(&receipt.to_document(ReceiptForm::Standalone)).unwrap();
                assert_eq!(verifier.verify_json(&json).unwrap().entry().price, 10_004, "{behavior:?}");
            }
            assert_eq!(network.count_deals(), 30, "{behavior:?}");
        }
        println!("{behavior:?} has passed");
    };
    let behaviors = [
        Frozen,
        Unavailable,
        Syncing,
        WrongDealProofs,
        WrongChainProofs,
        WrongTip,
        WrongFinalHeight(5),
        WrongFinalHeight(u64::MAX),
        NewerVersion,
        DeniesFiles,
        DropsUploads,
        RefusesUploads,
    ];
    // All networks share this thread, so an upload's timeout covers the CPU time of all that run beside it.
    futures::stream::iter(behaviors).for_each_concurrent(2, check_behavior).await;
}

#[tokio::test]
async fn many_uploads_share_their_queries() {
    // With production's timeouts, a busy machine causes no hedged queries.
    let network = MockNetwork::start_with(false, 10_000).await;
    // Each block with deals costs queries, so the deals pace the blocks. By the clock, a slow machine would use more.
    network.is_paused.store(true, Ordering::SeqCst);
    let add_blocks = async {
        while network.count_deals() < 400 {
            tokio::time::sleep(Duration::from_millis(50)).await;
            let mut chain = network.chain.lock();
            if chain.pool.len() >= 25.min(400 - chain.entries.len()) {
                chain.add_block();
            }
        }
        network.is_paused.store(false, Ordering::SeqCst);
    };
    let client = network.start_client();
    tokio::join!(store_many(&client, 400), add_blocks);
    let event_request_count = network.event_request_count.load(Ordering::Relaxed) as u64;
    let block_count = network.chain.lock().get_tip().height;
    assert!(event_request_count <= 2 * block_count, "{block_count} blocks took {event_request_count} requests");
    let query_count = network.query_count.load(Ordering::Relaxed);
    assert!(query_count < 160, "400 uploads made {query_count} queries");
}

#[tokio::test]
async fn finality_proofs_are_rare_until_a_read_needs_a_current_one() {
    let network = MockNetwork::start_with(false, 10_000).await;
    let client = network.start_client();
    let mut last_receipt = None;
    for index in 0..4 {
        last_receipt = Some(run_upload(&client, make_request(&[index])).await.unwrap());
    }
    let (receipt, block_count) = (last_receipt.unwrap(), network.chain.lock().get_tip().height);
    let request_count = network.finality_request_count.load(Ordering::Relaxed) as u64;
    assert!(request_count < block_count / 3, "{block_count} blocks took {request_count} finality proofs");

    client.get_receipt(receipt.entry().file_id, None).await.unwrap();
    assert!(client.get_chain_position().finalized_height >= receipt.saved().seal_height() + 2);
}

#[tokio::test]
async fn progress_advances_from_sent_to_buried() {
    let (client, stages) = (MockNetwork::start().await.start_client(), Arc::new(Mutex::new(Vec::new())));
    let (mut request, reported_stages) = (make_request(b"progress"), stages.clone());
    request.observer = Some(Arc::new(move |stage| reported_stages.lock().push(stage)));
    run_upload(&client, request).await.unwrap();
    let stages = stages.lock();
    assert!(stages.is_sorted() && matches!(stages[..], [_, .., Progress::Buried { .. }]), "{stages:?}");
}

#[tokio::test]
async fn renewal_is_a_new_deal_and_is_charged_once() {
    let network = MockNetwork::start().await;
    let client = network.start_client();
    store_bytes(&client, b"renewed").await;
    for _ in 0..2 {
        let receipt = run_upload(&client, UploadRequest { min_sequence: 1, ..make_request(b"renewed") }).await.unwrap();
        assert_eq!((receipt.entry().sequence, network.count_deals()), (1, 2));
    }
}

#[tokio::test]
async fn permanent_failures_are_reported_and_cost_nothing() {
    let (network, directory) = (MockNetwork::start().await, tempfile::tempdir().unwrap());
    let client = network.start_client();
    let changed = UploadRequest { content: Content::Memory("edited".into()), ..make_request(b"hashed") };
    let error = run_upload(&client, changed).await.unwrap_err();
    assert!(matches!(&error, ClientError::Refused(refusal) if refusal.code == ErrorCode::DigestMismatch), "{error}");

    let content = Content::File { path: directory.path().join("deleted").into(), offset: 0 };
    let error = run_upload(&client, UploadRequest { content, ..make_request(&vec![1; 2 * MIB]) }).await.unwrap_err();
    assert!(matches!(error, ClientError::Content(_)), "{error}");
    assert_eq!(network.count_deals(), 0);
}

#[tokio::test]
async fn one_honest_holder_is_enough_for_a_read_and_none_is_an_error() {
    use Behavior::*;
    let (network, bytes) = (MockNetwork::start().await, generate_bytes(2, 3 * MIB + 5));
    let file_id = store_bytes(&network.start_client(), &bytes).await;
    for behavior in [WrongBytes, WrongSegment(1), WrongSize, Frozen, Unavailable] {
        network.set_behavior([0, 1], behavior);
        for _ in 0..4 {
            assert!(read_file(&network.start_client(), file_id).await.unwrap() == bytes, "{behavior:?}");
        }
    }
    let directory = tempfile::tempdir().unwrap();
    for behavior in [WrongBytes, WrongSegment(1), WrongSize, Unavailable] {
        network.set_behavior(HOLDERS, behavior);
        let client = network.start_client();
        assert!(matches!(read_file(&client, file_id).await, Err(ClientError::Unavailable(_))), "{behavior:?}");
        assert!(download_file(&client, file_id, None, &directory.path().join("output")).await.is_err());
        assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 0, "{behavior:?}");
    }
}

#[tokio::test]
async fn lone_unsynced_holder_serves_reads() {
    let network = MockNetwork::start().await;
    let file_id = store_bytes(&network.start_client(), b"last copy").await;
    network.set_behavior(0..OPERATOR_COUNT, Behavior::Frozen);
    network.set_behavior([2], Behavior::Syncing);
    assert_eq!(read_file(&network.start_client(), file_id).await.unwrap(), b"last copy");
}

#[tokio::test]
async fn not_found_takes_the_word_of_several_operators() {
    let (network, unknown_id) = (MockNetwork::start().await, Hash([9; 32]));
    let client = network.start_client();
    let file_id = store_bytes(&client, b"denied").await;
    assert_eq!(read_file(&client, unknown_id).await, Err(ClientError::NotFound { file_id: unknown_id }));

    for denying_operators in [0..1, 0..2] {
        network.set_behavior(denying_operators, Behavior::DeniesFiles);
        for _ in 0..20 {
            assert_eq!(read_file(&client, file_id).await.unwrap(), b"denied");
            client.get_receipt(file_id, None).await.unwrap();
        }
    }
    network.set_behavior(1..OPERATOR_COUNT, Behavior::Unavailable);
    assert!(matches!(read_file(&client, file_id).await, Err(ClientError::Unavailable(_))));
    assert!(matches!(client.find_deal(file_id, None).await, Err(ClientError::Unavailable(_))));
}

#[tokio::test]
async fn forged_proofs_from_every_operator_yield_no_receipt() {
    let network = MockNetwork::start().await;
    let file_id = store_bytes(&network.start_client(), b"forged").await;
    for behavior in [Behavior::WrongDealProofs, Behavior::WrongChainProofs] {
        network.set_behavior(0..OPERATOR_COUNT, behavior);
        let result = network.start_client().get_receipt(file_id, None).await;
        assert!(matches!(result, Err(ClientError::Unavailable(_))), "{behavior:?}");
    }
}

#[tokio::test]
async fn checkpoint_follows_disjoint_voter_sets_and_is_kept() {
    let (mock, directory) = (MockNetwork::start_with_key_rotation(true).await, tempfile::tempdir().unwrap());
    let network = Network::from(&mock.genesis);
    let client = Client::start(network.clone(), &[], Some(directory.path().to_owned())).unwrap();
    store_bytes(&client, b"after three handovers").await;
    client.save_checkpoint().await;
    let path = directory.path().join("checkpoint.json");
    assert!(read_checkpoint(&path, &network).unwrap().voters.set_id >= 3);
    assert!(read_checkpoint(&path, &Network::from(&MockNetwork::start().await.genesis)).is_err());
}

#[tokio::test]
async fn refreshed_receipt_verifies_against_a_checkpoint_that_shares_no_key_with_its_signers() {
    let mock = MockNetwork::start_with_key_rotation(true).await;
    let client = mock.start_client();
    let old_receipt = run_upload(&client, make_request(b"an old filing")).await.unwrap();
    (0..72).for_each(|_| mock.chain.lock().add_block());
    // No operator knows the deal any longer, as after its expiry.
    mock.chain.lock().entries.clear();

    let verifier = ReceiptVerifier::new(client.fetch_checkpoint().await.unwrap(), 6);
    let encode_receipt = |receipt: &Receipt| serde_json::to_vec(&receipt.to_document(ReceiptForm::Standalone)).unwrap();
    let error = verifier.verify_json(&encode_receipt(&old_receipt)).unwrap_err();
    assert!(matches!(error, ReceiptError::Chain(ChainProofError::UntrustedVoters { .. })), "{error}");

    let json = encode_receipt(&client.refresh_receipt(&old_receipt).await.unwrap());
    for verifier in [verifier, client.network().create_verifier()] {
        assert_eq!(verifier.verify_json(&json).unwrap().to_summary(), old_receipt.to_summary());
    }
}

#[tokio::test]
async fn receipt_of_another_chain_with_the_same_founders_is_not_refreshed() {
    let mock = MockNetwork::start().await;
    let receipt = run_upload(&mock.start_client(), make_request(b"on a fork")).await.unwrap();
    mock.replace_chain();
    let error = mock.start_client().refresh_receipt(&receipt).await.unwrap_err();
    assert!(matches!(&error, ClientError::Refused(refusal) if refusal.code == ErrorCode::InvalidReceipt), "{error}");
}

/// Lists every document that differs from `value` by one altered, added or removed field or item.
fn list_mutations(value: &Value) -> Vec<Value> {
    let mutate = |change: &dyn Fn(&mut Value)| {
        let mut copy = value.clone();
        change(&mut copy);
        copy
    };
    let mut mutations = vec![Value::Null];
    match value {
        Value::Number(number) => mutations.push(json!(number.as_u64().unwrap() + 1)),
        Value::String(text) => {
            for index in (0..text.len()).step_by(1 + text.len() / 200) {
                let replacement = if &text[index..=index] == "1" { "2" } else { "1" };
                mutations.push(json!(format!("{}{replacement}{}", &text[..index], &text[index + 1..])));
            }
        }
        Value::Array(items) => {
            mutations.extend([json!(items[1..]), json!([&items[..], &items[..1]].concat())]);
            for (index, item) in items.iter().enumerate() {
                mutations.extend(list_mutations(item).iter().map(|new| mutate(&|copy| copy[index] = new.clone())));
            }
        }
        Value::Object(fields) => {
            mutations.extend(["note", "chain_hash"].map(|name| mutate(&|copy| copy[name] = Value::Null)));
            for (name, field) in fields {
                mutations.push(mutate(&|copy| drop(copy.as_object_mut().unwrap().remove(name))));
                mutations.extend(list_mutations(field).iter().map(|new| mutate(&|copy| copy[name] = new.clone())));
            }
        }
        Value::Null | Value::Bool(_) => unreachable!("a receipt has no such field"),
    }
    mutations
}

fn edit_proof<T: borsh::BorshSerialize + borsh::BorshDeserialize>(
    document: &Value,
    field: &str,
    edit: impl FnOnce(&mut T),
) -> Value {
    let mut proof = codec::decode(&BASE64.decode(document["proofs"][field].as_str().unwrap()).unwrap(), MIB).unwrap();
    edit(&mut proof);
    let mut document = document.clone();
    document["proofs"][field] = json!(BASE64.encode(codec::encode(&proof)));
    document
}

#[tokio::test]
async fn receipt_with_any_change_is_rejected() {
    let network = MockNetwork::start().await;
    let document = json!(store_many(&network.start_client(), 3).await[1].to_document(ReceiptForm::Standalone));
    let verifier = Network::from(&network.genesis).create_verifier();
    let verify_document = |document: &Value| verifier.verify_json(document.to_string().as_bytes());
    verify_document(&document).unwrap();
    for mutation in list_mutations(&document) {
        assert!(verify_document(&mutation).is_err(), "accepted {mutation}");
    }
    let repeated_field = document.to_string().replacen('{', "{\"size\":5,", 1);
    assert!(verifier.verify_json(repeated_field.as_bytes()).is_err());

    let too_shallow = edit_proof(&document, "chain", |proof: &mut ChainProof| proof.headers.truncate(6));
    assert!(matches!(verify_document(&too_shallow), Err(ReceiptError::Chain(ChainProofError::WrongDepth { .. }))));
    let repeated = edit_proof(&document, "saved", |proof: &mut SavedProof| proof.saved.seals[1] = proof.saved.seals[0]);
    assert!(matches!(verify_document(&repeated), Err(ReceiptError::Saved(SavedError::RepeatedOperator { .. }))));

    let other_network = Network::from(&MockNetwork::start().await.genesis);
    let mut relabelled = document.clone();
    relabelled["network_id"] = json!(other_network.id());
    for document in [document, relabelled] {
        assert!(other_network.create_verifier().verify_json(document.to_string().as_bytes()).is_err());
    }
}

#[tokio::test]
async fn deal_is_reused_only_if_its_bytes_are_readable() {
    let network = MockNetwork::start().await;
    let client = network.start_client();
    store_bytes(&client, b"filing").await;
    assert_eq!(run_upload(&client, make_request(b"filing")).await.unwrap().entry().sequence, 0);
    network.set_behavior(HOLDERS, Behavior::WrongBytes);
    assert_eq!(run_upload(&client, make_request(b"filing")).await.unwrap().entry().sequence, 1);
    assert_eq!(network.count_deals(), 2);
}

#[tokio::test]
async fn renewal_is_not_the_earliest_receipt_while_no_operator_supplies_the_catalog() {
    let (network, account) =
        (MockNetwork::start_with(false, 10_000).await, AccountKey::new(Keyring::from_seed(&[7; 32]), None));
    let request = UploadRequest { min_sequence: 1, ..UploadRequest::from_bytes(account.clone(), b"deed".to_vec()) };
    let (client, file_id) = (network.start_client(), request.digest.file_id);
    client.upload_unlisted_file(&request).await.unwrap();
    client.open_catalog(&account).unwrap();
    let error = client.get_receipt(file_id, Some(account.id)).await.unwrap_err();
    assert!(error.to_string().contains("may have the first receipt"), "{error}");
    assert_eq!(client.get_latest_receipt(file_id, Some(account.id)).await.unwrap().entry().sequence, 1);
}
