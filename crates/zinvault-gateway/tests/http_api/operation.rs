//! What an administrator needs of a gateway: tokens, metrics, the access log and an orderly stop.

use zinvault_gateway::tokens::{Rights, Scope, create_token, list_tokens, revoke_token};

use super::*;

impl Fixture {
    fn create_token(&self, name: &str, rights: Rights) -> String {
        let account = AccountKey::read_file(&self.config.accounts[0].key_file, None).unwrap();
        create_token(&self.config, Some(account.id), name, rights).unwrap().token
    }

    /// Returns the metrics of `url` once they have `line`.
    async fn wait_for_metric(&self, url: &str, line: &str) -> String {
        let (client, start_time) = (reqwest::Client::builder().no_proxy().build().unwrap(), std::time::Instant::now());
        loop {
            let text = expect_status(client.get(format!("{url}/metrics")), 200).await.text().await.unwrap();
            if text.lines().any(|found| found.strip_prefix("zinvault_gateway_") == Some(line)) {
                return text;
            }
            assert!(start_time.elapsed() < Duration::from_secs(60), "{line} is not in {text}");
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }
}

#[tokio::test]
async fn metrics_and_the_access_log_count_requests_without_their_secrets() {
    let mut fixture = Fixture::start(GatewayLimits::default()).await;
    let token = fixture.create_token("anna", Rights { monthly_budget: Some(1 << 40), ..Rights::new_unlimited() });
    fixture.expect_receipt(fixture.build_upload(&token, "", b"logged"), 201, b"logged").await;
    expect_status(fixture.build_upload("unknown-secret", "?name=a%0A%C2%9Bb&token=other-secret", b""), 401).await;
    expect_status(fixture.build_request(Method::from_bytes(b"INVENTED").unwrap(), "/v1/files"), 405).await;
    for line in [
        r#"requests_total{api="http",operation="POST /v1/files",status="201"} 1"#,
        r#"requests_total{api="http",operation="POST /v1/files",status="401"} 1"#,
        r#"requests_total{api="http",operation="other",status="405"} 1"#,
        r#"uploads_total{result="saved"} 1"#,
        "receipt_wait_seconds_count 1",
    ] {
        let text = fixture.wait_for_metric(&fixture.url, line).await;
        assert!(!text.contains("anna") && !text.contains("bytes_total"), "{text}");
    }

    fixture.config.private_listen = Some("127.0.0.1:0".parse().unwrap());
    fixture.restart_gateway().await;
    expect_error(fixture.build_request(Method::GET, "/metrics"), 404, "not_found").await;
    let spent = list_tokens(&fixture.config).unwrap()[0].spent.filter(|&spent| spent > 0).unwrap();
    let line = format!(r#"token_spent_credits{{token="anna"}} {spent}"#);
    fixture.wait_for_metric(fixture.private_url.as_ref().unwrap(), &line).await;
    fixture.expect_receipt(fixture.build_upload("first", "", b"counted"), 201, b"counted").await;
    fixture.wait_for_metric(fixture.private_url.as_ref().unwrap(), r#"received_bytes_total{api="http"} 7"#).await;

    let log = std::fs::read_to_string(fixture.config.data_dir.join("access.log")).unwrap();
    assert!(!log.contains(&token) && !log.contains("secret") && !log.contains('\u{9b}'), "{log}");
    let records = Vec::from_iter(log.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
    let [saved, refused] = [201, 401].map(|status| records.iter().find(|record| record["status"] == status).unwrap());
    assert_eq!(saved["token"], "anna");
    assert_eq!(saved["file_id"], FileDigest::from_bytes(b"logged").file_id.to_string());
    assert!(saved["client"].as_str().unwrap().starts_with("127.0.0.1:") && saved["sent_bytes"].as_u64() > Some(0));
    assert_eq!((&refused["token"], &refused["name"]), (&Value::Null, &"a\n\u{9b}b".into()));
}

#[tokio::test]
async fn failed_upload_returns_its_budget_and_a_pending_one_keeps_it_over_a_restart() {
    let mut fixture = Fixture::start(GatewayLimits::default()).await;
    let budget = fixture.network.genesis.parameters.compute_price(1) * 3 / 2;
    let token = fixture.create_token("anna", Rights { monthly_budget: Some(budget), ..Rights::new_unlimited() });
    fixture.network.set_behavior(0..OPERATOR_COUNT, Behavior::RefusesUploads);
    expect_error(fixture.build_upload(&token, "", b"a"), 402, "insufficient_balance").await;
    fixture.network.set_behavior(0..OPERATOR_COUNT, Behavior::Unavailable);
    expect_status(fixture.build_upload(&token, "?wait=false", b"b"), 202).await;
    fixture.restart_gateway().await;
    expect_error(fixture.build_upload(&token, "?wait=false", b"c"), 402, "budget_exceeded").await;
    fixture.network.set_behavior(0..OPERATOR_COUNT, Behavior::Honest);
    fixture.expect_receipt(fixture.build_read(b"b", "/receipt?wait_ms=60000"), 200, b"b").await;
    expect_error(fixture.build_upload(&token, "", b"c"), 402, "budget_exceeded").await;
    assert_eq!(fixture.network.count_deals(), 1);
}

/// Submits a bundle of `contents` under `name`, and returns its `Location`.
async fn start_bundle(fixture: &Fixture, token: &str, name: &str, contents: [&str; 2]) -> String {
    let format_part =
        |text| format!("--x\r\ncontent-disposition: form-data; name=\"file\"; filename=\"{text}\"\r\n\r\n{text}\r\n");
    let request = fixture.build_request(Method::POST, &format!("/v1/bundles?name={name}&wait=false"));
    let request = request.bearer_auth(token).header("content-type", "multipart/form-data; boundary=x");
    let response = expect_status(request.body(contents.map(format_part).concat() + "--x--\r\n"), 202).await;
    response.headers()["location"].to_str().unwrap().to_owned()
}

#[tokio::test]
async fn budget_counts_a_file_of_concurrent_bundles_once() {
    let mut fixture = Fixture::start_with_catalog_logs().await;
    fixture.config.private_listen = Some("127.0.0.1:0".parse().unwrap());
    fixture.restart_gateway().await;
    let token = fixture.create_token("anna", Rights { monthly_budget: Some(1 << 39), ..Rights::new_unlimited() });
    fixture.network.set_behavior(0..OPERATOR_COUNT, Behavior::Unavailable);
    let locations = [
        start_bundle(&fixture, &token, "a", ["motion", "exhibit"]).await,
        start_bundle(&fixture, &token, "b", ["answer", "exhibit"]).await,
    ];
    fixture.network.set_behavior(0..OPERATOR_COUNT, Behavior::Honest);
    for location in locations {
        let request = fixture.build_request(Method::GET, &format!("{location}?wait_ms=120000"));
        expect_status(request.bearer_auth(&token), 200).await;
    }
    // The mock's price of a catalog entry is not the quoted one, which the budget counts.
    let deals = fixture.network.chain.lock().entries.clone();
    let file_prices = Vec::from_iter(deals.iter().filter(|deal| deal.sequence == 0).map(|deal| deal.price));
    assert_eq!(file_prices.len(), 5, "three files and two indexes");
    let text =
        fixture.wait_for_metric(fixture.private_url.as_ref().unwrap(), r#"uploads_total{result="saved"} 2"#).await;
    let spent =
        text.lines().find_map(|line| line.strip_prefix(r#"zinvault_gateway_token_spent_credits{token="anna"} "#));
    let entry_credits = spent.unwrap().parse::<u64>().unwrap() - file_prices.iter().sum::<u64>();
    assert!(file_prices.iter().all(|&price| entry_credits < price), "{entry_credits} credits beside {file_prices:?}");
}

#[tokio::test]
async fn token_file_changes_apply_at_once_and_a_damaged_one_admits_nobody() {
    let fixture = Fixture::start(GatewayLimits::default()).await;
    let rights = Rights { scopes: [Scope::Read].into(), ..Rights::default() };
    let token = fixture.create_token("anna", rights.clone());
    expect_error(fixture.build_upload(&token, "", b"a"), 403, "forbidden").await;
    let account_id = Some(list_tokens(&fixture.config).unwrap()[0].account_id);
    for (account_id, name, rights, expected_text) in [
        (account_id, "anna", rights.clone(), "revoke it first"),
        (account_id, "a b", rights.clone(), "ASCII letters"),
        (None, "bob", rights.clone(), "--account"),
        (account_id, "bob", Rights::default(), "scope"),
        (account_id, "bob", Rights { prefix: "/".into(), ..rights.clone() }, "invalid prefix"),
        (account_id, "bob", Rights { expires_at_ms: Some(1), ..rights.clone() }, "has passed"),
    ] {
        let message = create_token(&fixture.config, account_id, name, rights).err().unwrap().to_string();
        assert!(message.contains(expected_text), "{message}");
    }

    let path = fixture.config.data_dir.join("tokens.json");
    let content = std::fs::read(&path).unwrap();
    std::fs::write(&path, &content[1..]).unwrap();
    expect_error(fixture.build_upload(&token, "", b"a"), 503, "unavailable").await;
    assert!(revoke_token(&fixture.config, "anna").is_err());
    fixture.expect_receipt(fixture.build_upload("first", "", b"a"), 201, b"a").await;
    std::fs::write(&path, content).unwrap();
    revoke_token(&fixture.config, "anna").unwrap();
    let new_token = fixture.create_token("anna", rights);
    expect_error(fixture.build_upload(&token, "", b"a"), 401, "unauthorized").await;
    expect_error(fixture.build_upload(&new_token, "", b"a"), 403, "forbidden").await;
}

#[tokio::test]
async fn stop_answers_waiting_requests_and_hands_their_upload_to_the_next_start() {
    let mut fixture =
        Fixture::start(GatewayLimits { max_stop_wait_ms: Some(60_000), ..GatewayLimits::default() }).await;
    fixture.network.set_behavior(0..OPERATOR_COUNT, Behavior::Unavailable);
    let upload = tokio::spawn(expect_status(fixture.build_upload("first", "?wait_ms=600000", b"a"), 202));
    fixture.wait_for_metric(&fixture.url, "spool_bytes 1.0").await;
    // The upload is admitted before it is spooled.
    while fixture.build_read(b"a", "/receipt").send().await.unwrap().status() != 202 {}
    let poll = tokio::spawn(expect_status(fixture.build_read(b"a", "/receipt?wait_ms=600000"), 202));
    fixture.wait_for_metric(&fixture.url, "requests_in_progress 3").await;

    fixture.restart_gateway().await;
    let location = upload.await.unwrap().headers()["location"].to_str().unwrap().to_owned();
    poll.await.unwrap();
    fixture.network.set_behavior(0..OPERATOR_COUNT, Behavior::Honest);
    fixture.expect_receipt(fixture.build_request(Method::GET, &format!("{location}?wait_ms=60000")), 200, b"a").await;
}

#[tokio::test]
async fn check_accepts_an_access_log_only_in_a_directory_that_a_start_has() {
    let fixture = Fixture::start(GatewayLimits::default()).await;
    let mut config = fixture.config.clone();
    config.data_dir.set_file_name("new-data");
    for (path, expected) in [("requests.log", true), ("logs/requests.log", false)] {
        config.access_log.path = Some(config.data_dir.join(path));
        let config = config.clone();
        let result = tokio::task::spawn_blocking(move || Gateway::check_config(&config)).await.unwrap();
        assert_eq!(result.is_ok(), expected, "{path}: {result:?}");
    }
}
