//! Private files over HTTP. `private_checks.py` has the checks that need a catalog, a limited token or S3.

use zinvault_client::encryption::compute_stored_size;

use super::*;

const SECRET_TEXT: &[u8] = b"The witness is Erika Mustermann.";

fn generate_plaintext(size: usize) -> Vec<u8> {
    SECRET_TEXT.iter().copied().cycle().take(size).collect()
}

fn contains_secret_text(bytes: &[u8]) -> bool {
    bytes.windows(SECRET_TEXT.len()).any(|window| window == SECRET_TEXT)
}

fn list_file_contents(directory: &std::path::Path) -> Vec<Vec<u8>> {
    let read_path = |path: std::path::PathBuf| match path.is_dir() {
        true => list_file_contents(&path),
        false => Vec::from_iter(std::fs::read(path)),
    };
    std::fs::read_dir(directory).unwrap().flat_map(|entry| read_path(entry.unwrap().path())).collect()
}

impl Fixture {
    /// Sends `request`, and returns the path of its file.
    async fn send_upload(&self, request: RequestBuilder, status: u16) -> String {
        let body: Value = expect_status(request, status).await.json().await.unwrap();
        format!("/v1/files/{}", body["file_id"].as_str().unwrap())
    }

    async fn read_bytes(&self, request: RequestBuilder) -> Vec<u8> {
        expect_status(request, 200).await.bytes().await.unwrap().into()
    }
}

#[tokio::test]
async fn owner_reads_the_plaintext_and_everybody_else_the_ciphertext() {
    let fixture = Fixture::start(GatewayLimits::default()).await;
    // The last size frees the disk space of its plaintext in between.
    for size in [0, 100, MIB - 256, MIB, 7 * MIB + 1] {
        let plaintext = generate_plaintext(size);
        let path = fixture.send_upload(fixture.build_upload("first", "?encrypt=true", &plaintext), 201).await;
        let build_read = || fixture.build_request(Method::GET, &path);
        assert!(fixture.read_bytes(build_read().bearer_auth("first")).await == plaintext, "{size} bytes");
        for request in [build_read(), build_read().bearer_auth("second")] {
            let ciphertext = fixture.read_bytes(request).await;
            assert!(path.ends_with(&FileDigest::from_bytes(&ciphertext).file_id.to_string()));
            assert!(ciphertext.len() as u64 == compute_stored_size(size as u64) && !contains_secret_text(&ciphertext));
        }
        let repetition = fixture.build_upload("first", "?encrypt=true", b"").body(make_chunked_body(&plaintext));
        assert_eq!(fixture.send_upload(repetition, 201).await, path);
        expect_error(fixture.build_read(&plaintext, "/status"), 404, "not_found").await;
    }
    assert_eq!(fixture.network.count_deals(), 5);
    let upload_as = |token| fixture.send_upload(fixture.build_upload(token, "?encrypt=true", SECRET_TEXT), 201);
    assert_ne!(upload_as("first").await, upload_as("second").await);
}

#[tokio::test]
async fn ranges_and_validators_refer_to_the_plaintext_and_no_cache_may_keep_it() {
    let (fixture, plaintext) = (Fixture::start(GatewayLimits::default()).await, generate_bytes(1, 2 * MIB + 77));
    let path = fixture.send_upload(fixture.build_upload("first", "?encrypt=true", &plaintext), 201).await;
    let build_read = || fixture.build_request(Method::GET, &path).bearer_auth("first");
    let public_headers = expect_status(fixture.build_request(Method::HEAD, &path), 200).await.headers().clone();
    let response = expect_status(fixture.build_request(Method::HEAD, &path).bearer_auth("first"), 200).await;
    let get_headers = |name: &str| [&public_headers, response.headers()].map(|it| it[name].to_str().unwrap());
    assert_eq!(get_headers("zinvault-content"), ["ciphertext", "plaintext"]);
    assert_eq!(get_headers("cache-control"), ["public, no-cache", "private, no-store"]);
    assert_eq!(get_headers("content-length")[1], plaintext.len().to_string());
    let [public_etag, etag] = get_headers("etag");
    expect_status(build_read().header("if-none-match", etag), 304).await;
    assert!(fixture.read_bytes(build_read().header("if-none-match", public_etag)).await == plaintext);
    expect_status(build_read().header("range", "bytes=0-1").header("if-range", public_etag), 200).await;
    expect_status(fixture.build_request(Method::GET, &path).header("if-none-match", etag), 200).await;

    let size = plaintext.len();
    for (range, expected) in [
        ("0-0", 0..1),
        ("65519-65520", 65_519..65_521),
        ("1048319-1048576", 1_048_319..1_048_577),
        ("5-", 5..size),
        ("-78", size - 78..size),
    ] {
        let response = expect_status(build_read().header("range", format!("bytes={range}")), 206).await;
        let content_range = format!("bytes {}-{}/{size}", expected.start, expected.end - 1);
        assert_eq!(response.headers()["content-range"], content_range);
        assert!(response.bytes().await.unwrap() == plaintext[expected], "{range}");
    }
    expect_error(build_read().header("range", format!("bytes={size}-")), 416, "bad_request").await;
    expect_error(fixture.build_request(Method::GET, &path).bearer_auth("revoked"), 401, "unauthorized").await;
}

#[tokio::test]
async fn exported_key_opens_one_file_at_a_gateway_without_accounts() {
    let mut fixture = Fixture::start(GatewayLimits::default()).await;
    let mut paths = Vec::new();
    for (query, bytes) in [("?encrypt=true", SECRET_TEXT), ("?encrypt=true", b"other"), ("?encrypt=false", b"public")] {
        paths.push(fixture.send_upload(fixture.build_upload("first", query, bytes), 201).await);
    }
    let build_export = |index: usize| fixture.build_request(Method::GET, &format!("{}/key", paths[index]));
    expect_error(build_export(0), 401, "unauthorized").await;
    expect_error(build_export(0).bearer_auth("second"), 403, "forbidden").await;
    expect_error(build_export(2).bearer_auth("first"), 400, "bad_request").await;
    let body: Value = expect_status(build_export(0).bearer_auth("first"), 200).await.json().await.unwrap();
    let key = body["file_key"].as_str().unwrap();
    expect_error(fixture.build_upload("first", "", b"a").header("zinvault-file-key", key), 400, "bad_request").await;

    fixture.config.accounts.clear();
    fixture.restart_gateway().await;
    let build_read =
        |index: usize, key| fixture.build_request(Method::GET, &paths[index]).header("zinvault-file-key", key);
    assert_eq!(fixture.read_bytes(build_read(0, key)).await, SECRET_TEXT);
    for (index, key) in [(1, key), (2, key), (0, &key[1..])] {
        expect_error(build_read(index, key), 400, "bad_request").await;
    }
}

#[tokio::test]
async fn pending_upload_has_only_ciphertext_on_disk_and_resumes_as_that() {
    let mut fixture = Fixture::start(GatewayLimits::default()).await;
    // The prefix holds for all tokens of its account.
    let first_account = fixture.config.accounts[0].clone();
    fixture.config.accounts.push(GatewayAccount {
        token: "third".into(),
        encrypt_prefixes: vec![String::new()],
        ..first_account
    });
    fixture.restart_gateway().await;
    fixture.network.set_behavior(0..OPERATOR_COUNT, Behavior::Unavailable);
    let (plaintexts, mut paths) = ([5000, 3 * MIB].map(generate_plaintext), Vec::new());
    for plaintext in &plaintexts {
        expect_error(fixture.build_upload("first", "?encrypt=false", &plaintext[..5000]), 403, "forbidden").await;
        paths.push(fixture.send_upload(fixture.build_upload("first", "?wait=false", plaintext), 202).await);
    }
    let files = list_file_contents(&fixture.config.data_dir);
    assert!(files.iter().any(|bytes| bytes.len() > 3 * MIB) && !files.iter().any(|it| contains_secret_text(it)));

    fixture.config.accounts.pop();
    fixture.restart_gateway().await;
    fixture.network.set_behavior(0..OPERATOR_COUNT, Behavior::Honest);
    for (path, plaintext) in paths.iter().zip(plaintexts) {
        expect_status(fixture.build_request(Method::GET, &format!("{path}/receipt?wait_ms=120000")), 200).await;
        assert!(!contains_secret_text(&fixture.read_bytes(fixture.build_request(Method::GET, path)).await));
        assert!(fixture.read_bytes(fixture.build_request(Method::GET, path).bearer_auth("first")).await == plaintext);
    }
}

#[tokio::test]
async fn limits_apply_to_the_ciphertext_and_a_refused_body_leaves_nothing() {
    let max_spool_bytes = compute_stored_size(2 * MIB as u64);
    let fixture = Fixture::start(GatewayLimits { max_spool_bytes, ..GatewayLimits::default() }).await;
    let plaintext = generate_plaintext(max_spool_bytes as usize - 100);
    let build_upload = |bytes: &[u8]| fixture.build_upload("first", "?encrypt=true", bytes);
    expect_error(build_upload(&plaintext), 413, "file_too_large").await;
    expect_error(build_upload(b"").body(make_chunked_body(&plaintext)), 413, "file_too_large").await;
    let wrong_digest = format!("sha-256=:{}=:", "A".repeat(43));
    expect_error(build_upload(&plaintext[..2 * MIB]).header("content-digest", wrong_digest), 400, "digest_mismatch")
        .await;
    assert_eq!(fixture.network.count_deals(), 0);
    let has_plaintext = || list_file_contents(&fixture.config.data_dir).iter().any(|it| contains_secret_text(it));
    // A refusal does not wait for the write that is in progress.
    wait_until(|| !has_plaintext()).await;
    expect_status(build_upload(&plaintext[..2 * MIB]), 201).await;
}

#[tokio::test]
async fn exported_key_is_accepted_only_in_a_private_file() {
    let (fixture, key) = (Fixture::start_with_catalog_logs().await, format!("zinvault-file-key-1:{}", "7".repeat(128)));
    expect_error(fixture.build_upload("first", "", key.as_bytes()), 400, "bad_request").await;
    expect_status(fixture.build_upload("first", "?encrypt=true&wait_ms=120000", key.as_bytes()), 201).await;
}
