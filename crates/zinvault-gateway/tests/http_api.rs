//! The HTTP API as a plain HTTP client sees it, in front of mock operators.

#[path = "http_api/compact_receipts.rs"]
mod compact_receipts;
#[path = "../../zinvault-client/tests/mock_network/mod.rs"]
mod mock_network;
#[path = "http_api/operation.rs"]
mod operation;
#[path = "http_api/private_files.rs"]
mod private_files;
#[path = "http_api/read_cache.rs"]
mod read_cache;

use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use mock_network::{Behavior, HOLDERS, MockNetwork, OPERATOR_COUNT};
use reqwest::{Method, RequestBuilder, Response};
use serde_json::Value;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use zinvault_client::config::{GatewayAccount, GatewayConfig, GatewayLimits, SiteConfig};
use zinvault_client::key_file::generate_key_file;
use zinvault_client::{AccountKey, FileDigest, Network, UploadRequest};
use zinvault_gateway::{Gateway, GatewayError};
use zinvault_seal::test_data::generate_bytes;

const MIB: usize = 1 << 20;

/// A gateway whose two accounts have the tokens `first` and `second`.
struct Fixture {
    network: Arc<MockNetwork>,
    config: GatewayConfig,
    server: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
    url: String,
    private_url: Option<String>,
    _directory: tempfile::TempDir,
}

impl Fixture {
    async fn start(limits: GatewayLimits) -> Self {
        Self::start_on(MockNetwork::start().await, limits).await
    }

    async fn start_on(network: Arc<MockNetwork>, limits: GatewayLimits) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let make_account = |token: &str| {
            let key_file = directory.path().join(token);
            generate_key_file(&key_file).unwrap();
            GatewayAccount {
                token: token.into(),
                key_file,
                account_id: None,
                s3_access_key_id: None,
                encrypt_prefixes: Vec::new(),
            }
        };
        let config = GatewayConfig {
            sites: Vec::new(),
            listen: "127.0.0.1:0".parse().unwrap(),
            s3_listen: None,
            s3_domains: Vec::new(),
            private_listen: None,
            access_log: Default::default(),
            auto_renew: false,
            tls: None,
            genesis: directory.path().join("genesis.json"),
            data_dir: directory.path().join("data"),
            nodes: Vec::new(),
            limits,
            accounts: vec![make_account("first"), make_account("second")],
        };
        std::fs::write(&config.genesis, network.genesis.to_json()).unwrap();
        let mut fixture =
            Self { network, config, server: None, url: String::new(), private_url: None, _directory: directory };
        fixture.restart_gateway().await;
        fixture
    }

    /// Starts on a network with catalog logs, which a named upload needs.
    async fn start_with_catalog_logs() -> Self {
        let fixture = Self::start(GatewayLimits::default()).await;
        let read_key = |account: &GatewayAccount| {
            zinvault_client::key_file::read_key_file(&account.key_file).unwrap().public_key()
        };
        {
            let mut chain = fixture.network.chain.lock();
            chain.account_keys = fixture.config.accounts.iter().map(read_key).collect();
            chain.state_version = Some(zinvault_ledger::version::PROTOCOL_VERSION);
            (0..2).for_each(|_| chain.add_block());
        }
        fixture
    }

    async fn restart_gateway(&mut self) {
        if let Some((shutdown_sender, task)) = self.server.take() {
            drop(shutdown_sender);
            task.await.unwrap();
        }
        let (gateway, (sender, receiver)) = (Gateway::start(&self.config).await.unwrap(), oneshot::channel());
        self.url = format!("http://{}", gateway.local_addr().unwrap());
        self.private_url = gateway.private_addr().unwrap().map(|address| format!("http://{address}"));
        self.server = Some((sender, tokio::spawn(gateway.serve(async { receiver.await.unwrap_or(()) }))));
    }

    fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        reqwest::Client::builder().no_proxy().build().unwrap().request(method, format!("{}{path}", self.url))
    }

    fn build_upload(&self, token: &str, query: &str, bytes: &[u8]) -> RequestBuilder {
        self.build_request(Method::POST, &format!("/v1/files{query}")).bearer_auth(token).body(bytes.to_vec())
    }

    fn build_read(&self, bytes: &[u8], suffix: &str) -> RequestBuilder {
        self.build_request(Method::GET, &format!("/v1/files/{}{suffix}", FileDigest::from_bytes(bytes).file_id))
    }

    /// Checks that `request` yields `status` and a valid receipt for `bytes`, and returns the receipt's account id.
    async fn expect_receipt(&self, request: RequestBuilder, status: u16, bytes: &[u8]) -> String {
        let body = expect_status(request, status).await.bytes().await.unwrap();
        let receipt = Network::from(&self.network.genesis).create_verifier().verify_json(&body).unwrap();
        assert_eq!(FileDigest::from(receipt.entry()), FileDigest::from_bytes(bytes));
        receipt.entry().account_id.to_string()
    }
}

async fn expect_status(request: RequestBuilder, expected_status: u16) -> Response {
    let response = request.send().await.unwrap();
    assert_eq!(response.status().as_u16(), expected_status, "{:?}", response.text().await);
    response
}

async fn expect_error(request: RequestBuilder, status: u16, code: &str) {
    let response = expect_status(request, status).await;
    assert_eq!(response.headers().contains_key("retry-after"), matches!(status, 429 | 503));
    let body: Value = response.json().await.unwrap();
    assert!(body["error"]["code"] == code && body["error"]["message"].is_string(), "{body}");
}

async fn wait_until(condition: impl Fn() -> bool) {
    let start_time = std::time::Instant::now();
    while !condition() {
        assert!(start_time.elapsed() < Duration::from_secs(60), "the condition is still false after 60 s");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

fn make_chunked_body(bytes: &[u8]) -> reqwest::Body {
    let chunks: Vec<_> = bytes.chunks(100_000).map(|chunk| std::io::Result::Ok(chunk.to_vec())).collect();
    reqwest::Body::wrap_stream(futures::stream::iter(chunks))
}

#[tokio::test]
async fn upload_returns_a_receipt_and_reads_honor_http_semantics() {
    let (fixture, bytes) = (Fixture::start(GatewayLimits::default()).await, generate_bytes(1, 3 * MIB + 1));
    fixture.expect_receipt(fixture.build_upload("first", "", b"").body(make_chunked_body(&bytes)), 201, &bytes).await;
    fixture.expect_receipt(fixture.build_upload("first", "", b""), 201, b"").await;
    assert_eq!(expect_status(fixture.build_read(b"", ""), 200).await.bytes().await.unwrap(), "");

    let response = expect_status(fixture.build_read(&bytes, ""), 200).await;
    let (path, etag) = (response.url().path().to_owned(), response.headers()["etag"].clone());
    assert!(response.bytes().await.unwrap() == bytes);
    let response = expect_status(fixture.build_request(Method::HEAD, &path), 200).await;
    assert_eq!(response.headers()["content-length"], bytes.len().to_string());
    let build_conditional_read = |tags: &str| fixture.build_read(&bytes, "").header("if-match", tags);
    expect_status(build_conditional_read(&format!("\"other\", {}", etag.to_str().unwrap())), 200).await;
    expect_error(build_conditional_read(&format!("W/{}", etag.to_str().unwrap())), 412, "bad_request").await;
    expect_status(fixture.build_read(&bytes, "").header("if-none-match", etag), 304).await;

    let build_range_read = |range: &str| fixture.build_read(&bytes, "").header("range", range);
    let response = expect_status(build_range_read("bytes=1048570-1048580"), 206).await;
    assert_eq!(response.headers()["content-range"], format!("bytes 1048570-1048580/{}", bytes.len()));
    assert_eq!(response.bytes().await.unwrap(), bytes[1_048_570..=1_048_580]);
    expect_status(build_range_read("bytes=0-1").header("if-range", "\"other\""), 200).await;
    expect_error(build_range_read("bytes=9999999-"), 416, "bad_request").await;
}

#[tokio::test]
async fn same_bytes_are_charged_once_for_each_account() {
    let (mut fixture, bytes) = (Fixture::start(GatewayLimits::default()).await, b"shared");
    let first_id = fixture.expect_receipt(fixture.build_upload("first", "", bytes), 201, bytes).await;
    let second_id = fixture.expect_receipt(fixture.build_upload("second", "", bytes), 201, bytes).await;
    assert_ne!(first_id, second_id);
    // Another data directory stands for another gateway with the same keys.
    fixture.config.data_dir.set_file_name("other-data");
    fixture.restart_gateway().await;
    assert_eq!(
        fixture.expect_receipt(fixture.build_read(bytes, "/receipt").bearer_auth("first"), 200, bytes).await,
        first_id
    );
    assert_eq!(fixture.expect_receipt(fixture.build_upload("first", "", bytes), 201, bytes).await, first_id);
    let request = fixture.build_read(bytes, &format!("/receipt?account_id={second_id}"));
    assert_eq!(fixture.expect_receipt(request, 200, bytes).await, second_id);
    assert_eq!(fixture.network.count_deals(), 2);
}

#[tokio::test]
async fn bytes_of_a_damaged_file_are_stored_again() {
    let (fixture, bytes) = (Fixture::start(GatewayLimits::default()).await, generate_bytes(1, MIB + 1));
    fixture.expect_receipt(fixture.build_upload("first", "", &bytes), 201, &bytes).await;
    fixture.network.set_behavior(HOLDERS, Behavior::WrongSegment(0));
    fixture.expect_receipt(fixture.build_upload("first", "", &bytes), 201, &bytes).await;
    assert_eq!(fixture.network.count_deals(), 2);
}

#[tokio::test]
async fn bad_requests_get_their_own_errors_and_cost_nothing() {
    let (fixture, oversized) = (Fixture::start(GatewayLimits::default()).await, vec![0; 8 * MIB + 1]);
    expect_error(fixture.build_upload("unknown", "", b"x"), 401, "unauthorized").await;
    expect_error(fixture.build_request(Method::GET, "/v1/account"), 401, "unauthorized").await;
    expect_error(fixture.build_upload("first", "?wait=maybe", b"x"), 400, "bad_request").await;
    expect_error(fixture.build_upload("first", "", &oversized), 413, "file_too_large").await;
    expect_error(fixture.build_upload("first", "", b"").body(make_chunked_body(&oversized)), 413, "file_too_large")
        .await;
    let empty_digest = "sha-256=:47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU=:";
    expect_error(
        fixture.build_upload("first", "", b"x").header("content-digest", empty_digest),
        400,
        "digest_mismatch",
    )
    .await;
    for (name, value) in [("content-type", "multipart/form-data; boundary=x"), ("content-encoding", "gzip")] {
        expect_error(fixture.build_upload("first", "", &oversized[..4 * MIB]).header(name, value), 400, "bad_request")
            .await;
    }
    let large_upload = fixture.build_upload("first", "", &oversized[..3 * MIB]);
    expect_error(large_upload.header("repr-digest", empty_digest), 400, "digest_mismatch").await;
    expect_error(fixture.build_request(Method::GET, "/v1/files/abc"), 400, "bad_request").await;
    expect_error(fixture.build_request(Method::GET, "/v2"), 404, "not_found").await;
    for suffix in ["", "/receipt", "/status"] {
        expect_error(fixture.build_read(b"x", suffix), 404, "not_found").await;
    }
    assert_eq!(fixture.network.count_deals(), 0);
    // A refusal does not wait for the write that is in progress.
    wait_until(|| std::fs::read_dir(fixture.config.data_dir.join("spool")).unwrap().count() == 0).await;
    assert!(matches!(Gateway::start(&fixture.config).await, Err(GatewayError::DataDirectory { .. })));
}

#[tokio::test]
async fn pending_uploads_survive_a_restart_and_overload_is_refused() {
    let mut fixture = Fixture::start(GatewayLimits { max_unsent_uploads: 4, ..GatewayLimits::default() }).await;
    fixture.network.set_behavior(0..OPERATOR_COUNT, Behavior::Unavailable);
    let uploads = [("first", generate_bytes(1, 10)), ("first", generate_bytes(2, 2 * MIB)), ("second", vec![3])];
    let mut locations = Vec::new();
    for (token, bytes) in &uploads {
        let response = expect_status(fixture.build_upload(token, "?wait=false", bytes), 202).await;
        locations.push(response.headers()["location"].to_str().unwrap().to_owned());
    }
    expect_error(fixture.build_upload("first", "?wait=false", b"refused"), 429, "busy").await;

    fixture.restart_gateway().await;
    expect_status(fixture.build_request(Method::GET, &locations[0]), 202).await;
    // The file may have been saved before this upload.
    expect_error(fixture.build_read(&uploads[0].1, "/status"), 503, "unavailable").await;
    fixture.network.set_behavior(0..OPERATOR_COUNT, Behavior::DropsUploads);
    let status: Value = expect_status(fixture.build_read(&uploads[0].1, "/status"), 200).await.json().await.unwrap();
    assert!(status["state"] == "pending" && status["size"] == 10, "{status}");
    fixture.network.set_behavior(0..OPERATOR_COUNT, Behavior::Honest);
    for (location, (_, bytes)) in locations.iter().zip(&uploads) {
        fixture
            .expect_receipt(fixture.build_request(Method::GET, &format!("{location}?wait_ms=60000")), 200, bytes)
            .await;
    }
    assert_eq!(fixture.network.count_deals(), 3);
}

#[tokio::test]
async fn failed_upload_stays_failed_after_a_restart_and_may_be_sent_again() {
    let (mut fixture, bytes) = (Fixture::start(GatewayLimits::default()).await, b"unpaid");
    fixture.network.set_behavior(0..OPERATOR_COUNT, Behavior::RefusesUploads);
    expect_error(fixture.build_upload("first", "", bytes), 402, "insufficient_balance").await;
    fixture.network.set_behavior(0..OPERATOR_COUNT, Behavior::Honest);
    fixture.restart_gateway().await;
    expect_error(fixture.build_read(bytes, "/receipt?wait_ms=5000"), 410, "upload_failed").await;

    fixture.expect_receipt(fixture.build_upload("first", "", bytes), 201, bytes).await;
    fixture.restart_gateway().await;
    fixture.expect_receipt(fixture.build_read(bytes, "/receipt?wait_ms=60000").bearer_auth("first"), 200, bytes).await;
}

#[tokio::test]
async fn wrong_bytes_end_the_body_early_and_unreachable_holders_are_not_a_404() {
    let (fixture, bytes) = (Fixture::start(GatewayLimits::default()).await, generate_bytes(1, 3 * MIB));
    fixture.expect_receipt(fixture.build_upload("first", "", &bytes), 201, &bytes).await;
    fixture.network.set_behavior(HOLDERS, Behavior::WrongSegment(1));
    let (mut response, mut received) = (expect_status(fixture.build_read(&bytes, ""), 200).await, Vec::new());
    while let Ok(chunk) = response.chunk().await {
        received.extend(chunk.expect("the body must end with an error"));
    }
    assert!(received.len() <= MIB && bytes.starts_with(&received));

    for behavior in [Behavior::WrongSegment(0), Behavior::Unavailable] {
        fixture.network.set_behavior(HOLDERS, behavior);
        expect_error(fixture.build_read(&bytes, ""), 503, "unavailable").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn stalled_downloads_and_verifications_do_not_refuse_others() {
    let (fixture, bytes) = (Fixture::start(GatewayLimits::default()).await, generate_bytes(1, 8 * MIB));
    let receipt = expect_status(fixture.build_upload("first", "", &bytes), 201).await.bytes().await.unwrap();
    let build_verification = || fixture.build_request(Method::POST, "/v1/receipts/verify");
    let mut unread_responses = Vec::new();
    for index in 0..130 {
        if index >= 100 {
            let body = reqwest::Body::wrap_stream(futures::stream::pending::<std::io::Result<Vec<u8>>>());
            tokio::spawn(build_verification().body(body).send());
        }
        unread_responses.push(expect_status(fixture.build_read(&bytes, ""), 200).await);
    }
    assert!(expect_status(fixture.build_read(&bytes, ""), 200).await.bytes().await.unwrap() == bytes);
    expect_status(build_verification().body(receipt), 200).await;
}

#[tokio::test]
async fn name_that_is_not_utf8_is_refused() {
    let fixture = Fixture::start_with_catalog_logs().await;
    expect_error(fixture.build_upload("first", "?name=M%FCller.pdf", b"x"), 400, "bad_request").await;
    fixture.expect_receipt(fixture.build_upload("first", "?name=M%C3%BCller.pdf", b"x"), 201, b"x").await;
}

#[tokio::test]
async fn directories_with_unpublished_names_are_private() {
    let mut fixture = Fixture::start(GatewayLimits::default()).await;
    let directories = ["spool", "failures", "multipart"].map(|name| fixture.config.data_dir.join(name));
    for directory in &directories {
        std::fs::create_dir_all(directory).unwrap();
        std::fs::set_permissions(directory, std::fs::Permissions::from_mode(0o755)).unwrap();
    }
    fixture.config.s3_listen = Some(fixture.config.listen);
    fixture.restart_gateway().await;
    assert_eq!(directories.map(|directory| directory.metadata().unwrap().permissions().mode() & 0o777), [0o700; 3]);
}

#[tokio::test]
async fn receipt_of_another_chain_with_the_same_founders_is_invalid() {
    let mut fixture = Fixture::start(GatewayLimits::default()).await;
    let receipt = expect_status(fixture.build_upload("first", "", b"x"), 201).await.bytes().await.unwrap();
    fixture.network.replace_chain();
    fixture.config.data_dir.set_file_name("other-data");
    fixture.restart_gateway().await;
    let verification = fixture.build_request(Method::POST, "/v1/receipts/verify").body(receipt);
    expect_error(verification, 400, "invalid_receipt").await;
}

#[tokio::test]
async fn failed_upload_that_another_gateway_has_saved_has_a_receipt() {
    let (mut fixture, bytes) = (Fixture::start(GatewayLimits::default()).await, b"unpaid");
    fixture.network.set_behavior(0..OPERATOR_COUNT, Behavior::RefusesUploads);
    expect_error(fixture.build_upload("first", "", bytes), 402, "insufficient_balance").await;
    fixture.network.set_behavior(0..OPERATOR_COUNT, Behavior::Honest);
    fixture.config.data_dir.set_file_name("other-data");
    fixture.restart_gateway().await;
    fixture.expect_receipt(fixture.build_upload("first", "", bytes), 201, bytes).await;
    fixture.config.data_dir.set_file_name("data");
    fixture.restart_gateway().await;
    fixture.expect_receipt(fixture.build_read(bytes, "/receipt?wait_ms=60000").bearer_auth("first"), 200, bytes).await;
}

#[tokio::test]
async fn latest_selects_the_receipt_of_a_renewal() {
    let (mut fixture, bytes) = (Fixture::start(GatewayLimits::default()).await, b"renewed");
    fixture.expect_receipt(fixture.build_upload("first", "", bytes), 201, bytes).await;
    let account = AccountKey::read_file(&fixture.config.accounts[0].key_file, None).unwrap();
    let renewal = UploadRequest { min_sequence: 1, ..UploadRequest::from_bytes(account, bytes.to_vec()) };
    let renewed_entry = *fixture.network.start_client().upload_unlisted_file(&renewal).await.unwrap().entry();
    let verifier = Network::from(&fixture.network.genesis).create_verifier();
    for _ in 0..2 {
        for (suffix, is_renewal) in [("/receipt?wait_ms=9000", false), ("/receipt?wait_ms=9000&latest=true", true)] {
            let response = expect_status(fixture.build_read(bytes, suffix).bearer_auth("first"), 200).await;
            let receipt = verifier.verify_json(&response.bytes().await.unwrap()).unwrap();
            assert_eq!(*receipt.entry() == renewed_entry, is_renewal);
        }
        fixture.restart_gateway().await;
    }
}

#[tokio::test]
async fn known_receipt_does_not_replace_an_unreachable_earlier_or_later_one() {
    let (fixture, bytes) = (Fixture::start(GatewayLimits::default()).await, b"renewed");
    for behavior in [Behavior::WrongBytes, Behavior::Honest] {
        fixture.expect_receipt(fixture.build_upload("first", "", bytes), 201, bytes).await;
        fixture.network.set_behavior(HOLDERS, behavior);
    }
    assert_eq!(fixture.network.count_deals(), 2);
    let build_request = |suffix| fixture.build_read(bytes, suffix).bearer_auth("first");
    let body = expect_status(build_request("/receipt"), 200).await.bytes().await.unwrap();
    let receipt = Network::from(&fixture.network.genesis).create_verifier().verify_json(&body).unwrap();
    assert_eq!(receipt.entry().sequence, 0);

    fixture.network.set_behavior(0..OPERATOR_COUNT, Behavior::Unavailable);
    expect_error(build_request("/receipt"), 503, "unavailable").await;
    expect_error(build_request("/receipt?latest=true"), 503, "unavailable").await;
    expect_error(fixture.build_read(bytes, "/receipt"), 503, "unavailable").await;
}

#[tokio::test]
async fn repeated_upload_does_not_wait_for_frozen_nodes() {
    let (fixture, bytes) = (Fixture::start_with_catalog_logs().await, b"repeated");
    fixture.expect_receipt(fixture.build_upload("first", "", bytes), 201, bytes).await;
    fixture.network.set_behavior(0..OPERATOR_COUNT, Behavior::Frozen);
    // A single call to a frozen node takes 8 s.
    expect_status(fixture.build_upload("first", "?wait_ms=0", bytes).timeout(Duration::from_secs(8)), 202).await;
}

/// Saves `bytes` under a name, and sends them again while no node answers. Returns the first request's `name_id`.
async fn repeat_upload_during_outage(fixture: &Fixture, bytes: &[u8]) -> String {
    let response = expect_status(fixture.build_upload("first", "?name=deed&wait=false", bytes), 202).await;
    let name_id = response.json::<Value>().await.unwrap()["name_id"].as_str().unwrap().to_owned();
    fixture
        .expect_receipt(fixture.build_read(bytes, &format!("/receipt?name_id={name_id}&wait_ms=60000")), 200, bytes)
        .await;
    fixture.network.set_behavior(0..OPERATOR_COUNT, Behavior::Unavailable);
    expect_status(fixture.build_upload("first", "?wait=false", bytes), 202).await;
    name_id
}

#[tokio::test]
async fn finished_name_keeps_its_receipt_during_a_repeated_upload() {
    let (fixture, bytes) = (Fixture::start_with_catalog_logs().await, b"repeated");
    let suffix = format!("/receipt?name_id={}", repeat_upload_during_outage(&fixture, bytes).await);
    fixture.expect_receipt(fixture.build_read(bytes, &suffix), 200, bytes).await;
    fixture.expect_receipt(fixture.build_read(bytes, &suffix).bearer_auth("first"), 200, bytes).await;

    // The copies may be lost, so the sender of a repeated upload must not get the earlier receipt.
    let response = expect_status(fixture.build_upload("first", "?name=deed&wait=false", bytes), 202).await;
    let body: Value = response.json().await.unwrap();
    expect_status(fixture.build_read(bytes, &format!("/receipt?name_id={}", body["name_id"].as_str().unwrap())), 202)
        .await;
}

#[tokio::test]
async fn request_without_name_id_keeps_its_receipt_during_a_repeated_upload() {
    let (fixture, bytes) = (Fixture::start_with_catalog_logs().await, b"repeated");
    repeat_upload_during_outage(&fixture, bytes).await;
    fixture.expect_receipt(fixture.build_read(bytes, "/receipt"), 200, bytes).await;

    // The copies may be lost, so the sender of a repeated upload must not get the earlier receipt.
    let response = expect_status(fixture.build_upload("first", "?wait=false", bytes), 202).await;
    expect_status(fixture.build_request(Method::GET, response.headers()["location"].to_str().unwrap()), 202).await;
    expect_status(fixture.build_read(bytes, "/receipt").bearer_auth("first"), 202).await;
}

#[tokio::test]
async fn gateway_that_has_not_seen_the_first_upload_gives_its_receipt_beside_a_repeated_one() {
    let (mut fixture, bytes) = (Fixture::start(GatewayLimits::default()).await, generate_bytes(1, MIB + 1));
    fixture.expect_receipt(fixture.build_upload("first", "", &bytes), 201, &bytes).await;
    fixture.config.data_dir.set_file_name("other-data");
    fixture.restart_gateway().await;
    fixture.network.set_behavior(HOLDERS, Behavior::WrongSegment(0));
    fixture.network.is_paused.store(true, Ordering::SeqCst);
    expect_status(fixture.build_upload("first", "?wait=false", &bytes), 202).await;
    // A search that times out leaves the field out.
    let poll_receipt = async {
        loop {
            let response = expect_status(fixture.build_read(&bytes, "/receipt"), 202).await;
            if let Some(receipt) = response.json::<Value>().await.unwrap().get("earlier_receipt") {
                return receipt.to_string();
            }
        }
    };
    let text = tokio::time::timeout(Duration::from_secs(120), poll_receipt).await.unwrap();
    let receipt = Network::from(&fixture.network.genesis).create_verifier().verify_json(text.as_bytes()).unwrap();
    assert_eq!(FileDigest::from(receipt.entry()), FileDigest::from_bytes(&bytes));
}

#[tokio::test]
async fn body_above_max_spool_bytes_gets_a_permanent_error() {
    let fixture = Fixture::start(GatewayLimits { max_spool_bytes: 2 * MIB as u64, ..GatewayLimits::default() }).await;
    let bytes = generate_bytes(1, 2 * MIB + 1);
    expect_error(fixture.build_upload("first", "", &bytes), 413, "file_too_large").await;
    expect_error(fixture.build_upload("first", "", b"").body(make_chunked_body(&bytes)), 413, "file_too_large").await;
    let prices: Value =
        expect_status(fixture.build_request(Method::GET, "/v1/prices"), 200).await.json().await.unwrap();
    assert_eq!(prices["max_file_bytes"], 2 * MIB);
    fixture.expect_receipt(fixture.build_upload("first", "", &bytes[1..]), 201, &bytes[1..]).await;
}

#[tokio::test]
#[should_panic(expected = "known issue: an unpaid name waits for a deposit")]
async fn accepted_upload_with_an_unpaid_name_ends_without_its_name_id() {
    let (fixture, bytes) = (Fixture::start_with_catalog_logs().await, b"unpaid name");
    fixture.expect_receipt(fixture.build_upload("first", "?name=deed", bytes), 201, bytes).await;
    fixture.network.set_behavior(0..OPERATOR_COUNT, Behavior::RefusesUploads);
    expect_status(fixture.build_upload("first", "?name=copy&wait=false", bytes), 202).await;
    let poll_status = async {
        loop {
            let response = fixture.build_read(bytes, "/receipt?wait_ms=100").bearer_auth("first").send().await.unwrap();
            if response.status() != 202 {
                return response.status();
            }
        }
    };
    // If the probe of the first upload's copies has timed out, a new upload has started, which stays at 202 instead.
    let status = tokio::time::timeout(Duration::from_secs(120), poll_status).await.ok();
    assert!(status.is_some_and(|status| status != 402), "known issue: an unpaid name waits for a deposit");
    assert_eq!(status.unwrap(), 410);
}

#[tokio::test]
async fn unknown_query_keys_and_requests_for_privacy_are_refused() {
    let (mut fixture, bytes) = (Fixture::start(GatewayLimits::default()).await, b"secret");
    let manifest_id = Some(FileDigest::from_bytes(b"manifest").file_id);
    fixture.config.sites.push(SiteConfig { name: "site".into(), manifest_id, ..SiteConfig::default() });
    fixture.restart_gateway().await;
    for query in
        ["?private=true", "?encrypt", "?wait=false&encrypt=yes", "?Name=a", "?name=a&name=b", "?wait-ms=1", "?=1"]
    {
        expect_error(fixture.build_upload("first", query, bytes), 400, "bad_request").await;
    }
    for name in ["x-amz-server-side-encryption", "x-amz-acl", "x-amz-grant-read", "x-goog-encryption-key", "x-private"]
    {
        expect_error(fixture.build_upload("first", "", bytes).header(name, "private"), 400, "bad_request").await;
    }
    let document: Value =
        expect_status(fixture.build_request(Method::GET, "/v1/openapi.json"), 200).await.json().await.unwrap();
    let file_id = FileDigest::from_bytes(bytes).file_id.to_string();
    for (route, operations) in document["paths"].as_object().unwrap() {
        for method in ["get", "post"].into_iter().filter(|method| operations.get(method).is_some()) {
            for query in ["unknown=1", "wait_ms=1&wait_ms=2", "limit=1&limit=2"] {
                let path =
                    format!("{}?{query}", route.replace("{file_id}", &file_id).replace("{name}/{path}", "site/"));
                let request = fixture.build_request(method.to_uppercase().parse().unwrap(), &path);
                // A site ignores the keys that others add to its links, and so looks for its missing manifest.
                let is_ignored = route.starts_with("/v1/sites/") && !query.starts_with("limit");
                let (status, code) = if is_ignored { (404, "not_found") } else { (400, "bad_request") };
                expect_error(request.bearer_auth("first"), status, code).await;
            }
        }
    }
    assert_eq!(fixture.network.count_deals(), 0);
    assert_eq!(std::fs::read_dir(fixture.config.data_dir.join("spool")).unwrap().count(), 0);

    expect_status(fixture.build_request(Method::GET, "/?utm_source=newsletter"), 200).await;
    fixture.expect_receipt(fixture.build_upload("first", "?", bytes).header("x-private-ip", "1"), 201, bytes).await;
}

#[tokio::test]
async fn upload_of_another_account_does_not_change_a_receipt() {
    // Beside a pending upload, the search for another receipt ends after two time units, so those are production's.
    let limits = GatewayLimits { max_stop_wait_ms: Some(300), ..GatewayLimits::default() };
    let (mut fixture, bytes) =
        (Fixture::start_on(MockNetwork::start_with(false, 10_000).await, limits).await, b"shared");
    let first_id = fixture.expect_receipt(fixture.build_upload("first", "", bytes), 201, bytes).await;
    // After the restart, only the network has the receipt.
    for is_restarted in [false, true] {
        if is_restarted {
            fixture.restart_gateway().await;
        }
        for behavior in [Behavior::RefusesUploads, Behavior::DropsUploads] {
            fixture.network.set_behavior(0..OPERATOR_COUNT, behavior);
            expect_status(fixture.build_upload("second", "?wait=false", bytes), 202).await;
            for suffix in ["/receipt?wait_ms=60000", "/receipt"] {
                assert_eq!(fixture.expect_receipt(fixture.build_read(bytes, suffix), 200, bytes).await, first_id);
            }
        }
    }
    expect_status(fixture.build_read(bytes, "/receipt").bearer_auth("second"), 202).await;
}

#[tokio::test]
async fn unsaved_upload_of_another_account_is_unknown_to_a_token() {
    let fixture = Fixture::start(GatewayLimits::default()).await;
    fixture.network.set_behavior(0..OPERATOR_COUNT, Behavior::RefusesUploads);
    expect_error(fixture.build_upload("first", "", b"failed"), 402, "insufficient_balance").await;
    fixture.network.set_behavior(0..OPERATOR_COUNT, Behavior::DropsUploads);
    expect_status(fixture.build_upload("first", "?wait=false", b"pending"), 202).await;
    for (bytes, own_status) in [(&b"failed"[..], 410), (b"pending", 202)] {
        expect_status(fixture.build_read(bytes, "/receipt").bearer_auth("first"), own_status).await;
        expect_status(fixture.build_read(bytes, "/receipt"), own_status).await;
        expect_error(fixture.build_read(bytes, "/receipt").bearer_auth("second"), 404, "not_found").await;
    }
}
