//! What the gateway's cache saves, and what it must not hide.

use std::sync::atomic::Ordering;

use futures::future::join_all;
use tokio::time::sleep;
use zinvault_client::time::get_current_time_ms;

use super::*;

/// With production's time unit, a proof of the orders counts for 2 s.
async fn start_fixture(limits: GatewayLimits) -> Fixture {
    let network = MockNetwork::start_with(false, 10_000).await;
    network.has_read_route.store(true, Ordering::Relaxed);
    network.chain.lock().state_version = Some(zinvault_ledger::version::PROTOCOL_VERSION);
    Fixture::start_on(network, limits).await
}

impl Fixture {
    async fn save_file(&self, bytes: &[u8]) {
        self.expect_receipt(self.build_upload("first", "", bytes), 201, bytes).await;
    }

    async fn expect_content(&self, bytes: &[u8]) {
        assert!(expect_status(self.build_read(bytes, ""), 200).await.bytes().await.unwrap() == bytes);
    }

    /// Returns the bytes that holders have sent since the last call.
    fn take_sent_bytes(&self) -> usize {
        self.network.sent_file_bytes.swap(0, Ordering::Relaxed)
    }

    async fn get_cache_statistic(&self, name: &str) -> u64 {
        let response = expect_status(self.build_request(Method::GET, "/v1/status"), 200).await;
        response.json::<Value>().await.unwrap()["read_cache"][name].as_u64().unwrap()
    }

    /// A receipt does not wait for the cache.
    async fn wait_for_cached_bytes(&self, byte_count: usize) {
        let wait_for_bytes = async {
            while self.get_cache_statistic("cached_bytes").await < byte_count as u64 {
                sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), wait_for_bytes).await.expect("the upload is not cached");
    }

    fn list_requests_without_content(&self, bytes: &[u8]) -> [(RequestBuilder, u16); 2] {
        let path = format!("/v1/files/{}", FileDigest::from_bytes(bytes).file_id);
        [(self.build_request(Method::HEAD, &path), 200), (self.build_read(bytes, "").header("if-none-match", "*"), 304)]
    }
}

#[tokio::test]
async fn uploaded_or_read_file_needs_no_holder_unless_the_request_demands_one() {
    let (mut fixture, bytes) = (start_fixture(GatewayLimits::default()).await, generate_bytes(1, 2 * MIB + 5));
    fixture.save_file(&bytes).await;
    fixture.wait_for_cached_bytes(bytes.len()).await;
    for is_uploaded in [true, false] {
        if !is_uploaded {
            fixture.restart_gateway().await;
            fixture.expect_content(&bytes).await;
            assert!(fixture.take_sent_bytes() >= bytes.len());
        }
        let fetch_count = fixture.get_cache_statistic("fetch_count").await;
        fixture.expect_content(&bytes).await;
        let response = expect_status(fixture.build_read(&bytes, "").header("range", "bytes=5-9"), 206).await;
        assert_eq!(response.bytes().await.unwrap(), bytes[5..10]);
        for (request, status) in fixture.list_requests_without_content(&bytes) {
            expect_status(request, status).await;
        }
        assert_eq!(fixture.get_cache_statistic("fetch_count").await, fetch_count);
        assert!(!is_uploaded || fixture.take_sent_bytes() == 0);
    }
    fixture.network.set_behavior(HOLDERS, Behavior::WrongBytes);
    expect_error(fixture.build_read(&bytes, "").header("cache-control", "max-age=0, No-Cache"), 503, "unavailable")
        .await;
}

#[tokio::test]
async fn first_head_or_revalidation_fetches_only_a_verified_size() {
    let (mut fixture, bytes) = (start_fixture(GatewayLimits::default()).await, generate_bytes(1, 900_000));
    fixture.save_file(&bytes).await;
    for index in 0..2 {
        fixture.restart_gateway().await;
        let (request, status) = fixture.list_requests_without_content(&bytes).into_iter().nth(index).unwrap();
        let response = expect_status(request, status).await;
        assert!(status == 304 || response.headers()["content-length"] == "900000");
        assert!(fixture.take_sent_bytes() <= HOLDERS.len() * 1024);
    }
    fixture.restart_gateway().await;
    fixture.network.set_behavior(HOLDERS, Behavior::WrongSize);
    let [(request, _), _] = fixture.list_requests_without_content(&bytes);
    expect_status(request, 503).await;
}

#[tokio::test]
async fn equal_requests_share_one_fetch() {
    let (mut fixture, bytes) = (start_fixture(GatewayLimits::default()).await, generate_bytes(1, MIB + 1));
    fixture.save_file(&bytes).await;
    fixture.restart_gateway().await;
    join_all((0..50).map(|_| fixture.expect_content(&bytes))).await;
    assert_eq!(fixture.get_cache_statistic("fetch_count").await, 2);
}

#[tokio::test]
async fn status_and_repeated_upload_see_the_loss_of_a_cached_file() {
    let (fixture, bytes) = (start_fixture(GatewayLimits::default()).await, generate_bytes(1, 5000));
    fixture.save_file(&bytes).await;
    fixture.wait_for_cached_bytes(bytes.len()).await;
    fixture.network.set_behavior(HOLDERS, Behavior::WrongBytes);
    fixture.expect_content(&bytes).await;
    let status: Value = expect_status(fixture.build_read(&bytes, "/status"), 200).await.json().await.unwrap();
    assert_eq!(status["availability"], "unreachable", "{status}");
    fixture.save_file(&bytes).await;
    assert_eq!(fixture.network.count_deals(), 2);
}

#[tokio::test]
async fn hit_needs_orders_that_were_proven_within_two_seconds() {
    let (fixture, bytes) = (start_fixture(GatewayLimits::default()).await, generate_bytes(1, 5000));
    fixture.save_file(&bytes).await;
    fixture.wait_for_cached_bytes(bytes.len()).await;
    fixture.expect_content(&bytes).await;
    fixture.network.set_behavior(0..OPERATOR_COUNT, Behavior::Unavailable);
    fixture.network.set_behavior([HOLDERS.start], Behavior::Syncing);
    assert_eq!(fixture.take_sent_bytes(), 0);
    sleep(Duration::from_secs(2)).await;
    for _ in 0..2 {
        fixture.expect_content(&bytes).await;
        assert_eq!(fixture.take_sent_bytes(), bytes.len());
    }
    fixture.network.set_behavior([HOLDERS.start], Behavior::Unavailable);
    expect_error(fixture.build_read(&bytes, ""), 503, "unavailable").await;
    for (request, _) in fixture.list_requests_without_content(&bytes) {
        expect_status(request, 503).await;
    }

    fixture.network.set_behavior(0..OPERATOR_COUNT, Behavior::Honest);
    let hit_count = fixture.get_cache_statistic("hit_count").await;
    let wait_for_hit = async {
        while fixture.get_cache_statistic("hit_count").await == hit_count {
            fixture.expect_content(&bytes).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait_for_hit).await.expect("the cache stays off");
}

#[tokio::test]
async fn expired_file_is_not_served_from_the_cache() {
    let check_expiry = async |is_uploaded: bool| {
        let (mut fixture, bytes) = (start_fixture(GatewayLimits::default()).await, generate_bytes(1, 5000));
        fixture.network.chain.lock().term_ms = 5000;
        fixture.save_file(&bytes).await;
        if !is_uploaded {
            fixture.restart_gateway().await;
        }
        fixture.expect_content(&bytes).await;
        let expires_at_ms = fixture.network.chain.lock().entries[0].expires_at_ms;
        sleep(Duration::from_millis(expires_at_ms.saturating_sub(get_current_time_ms()) + 1)).await;
        let hit_count = fixture.get_cache_statistic("hit_count").await;
        // Holders serve it until they drop its volume.
        fixture.expect_content(&bytes).await;
        fixture.network.set_behavior(0..OPERATOR_COUNT, Behavior::DeniesFiles);
        expect_error(fixture.build_read(&bytes, ""), 404, "not_found").await;
        assert_eq!(fixture.get_cache_statistic("hit_count").await, hit_count);
    };
    join_all([true, false].map(check_expiry)).await;
}

#[tokio::test]
async fn file_without_a_receipt_is_not_served() {
    let (fixture, bytes) = (start_fixture(GatewayLimits::default()).await, generate_bytes(1, 5000));
    fixture.network.set_behavior(0..OPERATOR_COUNT, Behavior::DropsUploads);
    expect_status(fixture.build_upload("first", "?wait_ms=500", &bytes), 202).await;
    expect_error(fixture.build_read(&bytes, ""), 503, "unavailable").await;
}

#[tokio::test]
async fn cache_stays_within_its_capacity() {
    for max_cache_bytes in [0, MIB as u64] {
        let fixture = start_fixture(GatewayLimits { max_cache_bytes, ..GatewayLimits::default() }).await;
        let files = Vec::from_iter((0..12).map(|seed| generate_bytes(seed, 200_000)));
        join_all(files.iter().map(|bytes| fixture.save_file(bytes))).await;
        join_all(files.iter().chain(&files).map(|bytes| fixture.expect_content(bytes))).await;
        let cached_bytes = fixture.get_cache_statistic("cached_bytes").await;
        assert!((max_cache_bytes / 2..=max_cache_bytes).contains(&cached_bytes), "{cached_bytes} bytes");
    }
}

#[tokio::test]
async fn gateway_without_reads_asks_for_no_orders() {
    let (fixture, bytes) = (start_fixture(GatewayLimits::default()).await, generate_bytes(1, 5000));
    let take_request_count = || fixture.network.order_request_count.swap(0, Ordering::Relaxed);
    fixture.save_file(&bytes).await;
    take_request_count();
    sleep(Duration::from_secs(2)).await;
    assert_eq!(take_request_count(), 0);
    fixture.expect_content(&bytes).await;
    // The proofs go on for 15 s, and the last one has 2 s.
    sleep(Duration::from_secs(17)).await;
    assert!(take_request_count() > 0);
    sleep(Duration::from_secs(2)).await;
    assert_eq!(take_request_count(), 0);
}
