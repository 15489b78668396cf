//! The OpenAPI document against a running gateway: every response must be as documented, and every documented success
//! and every kind of error must occur.

use std::collections::BTreeSet;

use reqwest::blocking::{RequestBuilder, Response};
use rustix::process::Signal;
use serde_json::Value;
use zinvault_client::config::{GatewayConfig, SiteConfig, write_toml_file};

use crate::archive_limit::{declare_rate, wait_for_limit};
use crate::bundles::build_bundle;
use crate::harness::{Devnet, compute_file_id, run_command};

const DOCUMENT_URL: &str = "urn:zinvault:openapi";

struct Checker {
    document: Value,
    /// JSON pointers to the response descriptions that have been matched.
    seen_responses: BTreeSet<String>,
}

impl Checker {
    /// Returns the JSON pointer to the description of a response, after following its reference.
    fn locate_response(&self, route: &str, method: &str, status: &str) -> String {
        let pointer = format!("/paths/{}/{method}/responses/{status}", route.replace('/', "~1"));
        let description = self.document.pointer(&pointer).unwrap_or_else(|| panic!("{pointer} is not documented"));
        description["$ref"].as_str().map_or(pointer, |reference| reference[1..].to_owned())
    }

    fn list_responses(&self) -> BTreeSet<String> {
        let mut pointers = BTreeSet::new();
        for (route, operations) in self.document["paths"].as_object().unwrap() {
            for (method, operation) in operations.as_object().unwrap() {
                let statuses = operation["responses"].as_object().into_iter().flat_map(|responses| responses.keys());
                pointers.extend(
                    statuses
                        .filter(|status| *status != "default")
                        .map(|status| self.locate_response(route, method, status)),
                );
            }
        }
        pointers
    }

    /// Sends `request`, checks the response against the document, and returns its body if that is JSON.
    #[track_caller]
    fn check_request(&mut self, request: RequestBuilder, expected_status: u16) -> Value {
        let method = request.try_clone().unwrap().build().unwrap().method().as_str().to_lowercase();
        self.check_response(&method, request.send().unwrap(), expected_status)
    }

    #[track_caller]
    fn check_response(&mut self, method: &str, response: Response, expected_status: u16) -> Value {
        assert_eq!(response.status(), expected_status, "{:?}", response.text());
        let mut segments: Vec<_> = response.url().path().split('/').collect();
        if let [_, _, "files" | "bundles", file_id, ..] = &mut segments[..] {
            *file_id = "{file_id}";
        } else if let [_, _, "proofs", chain_hash] = &mut segments[..] {
            *chain_hash = "{chain_hash}";
        }
        if segments[2] == "sites" {
            segments.splice(3.., ["{name}", "{path}"]);
        }
        let pointer = self.locate_response(&segments.join("/"), method, response.status().as_str());
        let description = self.document.pointer(&pointer).unwrap();
        self.seen_responses.insert(pointer.clone());
        for name in description["headers"].as_object().into_iter().flat_map(|headers| headers.keys()) {
            assert!(response.headers().contains_key(name), "{pointer} lacks header {name}");
        }
        let Some(content) = description["content"].as_object() else { return Value::Null };
        let media_type = response.headers()["content-type"].to_str().unwrap();
        let Some(reference) = content[media_type]["schema"]["$ref"].as_str() else { return Value::Null };

        let (mut compiler, mut schemas) = (boon::Compiler::new(), boon::Schemas::new());
        compiler.enable_format_assertions();
        compiler.add_resource(DOCUMENT_URL, self.document.clone()).unwrap();
        let schema = compiler.compile(&format!("{DOCUMENT_URL}{reference}"), &mut schemas).unwrap();
        let body = response.json().unwrap();
        schemas.validate(&body, schema).unwrap_or_else(|error| panic!("{pointer}: {error:#}"));
        body
    }
}

/// Gives the second client a key without a deposit and the third a wrong key, and limits the spool to 1,200 bytes.
fn reconfigure_gateway(devnet: &mut Devnet) {
    let command = &devnet.cluster.gateways[0].command;
    let path = command.iter().skip_while(|argument| *argument != "--config").nth(1).unwrap().as_ref();
    let mut config = GatewayConfig::read_file(path).unwrap();
    config.limits.max_spool_bytes = 1200;
    config.accounts[1].key_file = devnet.get_path("unfunded.key");
    zinvault_client::key_file::generate_key_file(&config.accounts[1].key_file).unwrap();
    config.accounts[2].key_file = config.accounts[1].key_file.clone();
    config.accounts[2].account_id = Some(devnet.cluster.clients[2].account_id);
    let (account_id, prefix) = (Some(devnet.cluster.clients[0].account_id), Some(String::new()));
    config.sites.push(SiteConfig { name: "all".into(), account_id, prefix, ..SiteConfig::default() });
    write_toml_file(path, &config).unwrap();
    devnet.crash_and_restart_gateway();
}

#[test]
fn gateway_responds_as_its_openapi_document_says() {
    let mut devnet = Devnet::start("--operators 4 --set max_file_bytes=2000 --set min_sealing_rate=1");
    reconfigure_gateway(&mut devnet);
    let document = devnet.build_get("/v1/openapi.json").send().unwrap().json().unwrap();
    let mut checker = Checker { document, seen_responses: BTreeSet::new() };
    let (url, clients) = (&devnet.cluster.gateways[0].url, &devnet.cluster.clients);
    let (token, file_path) = (&clients[0].token, format!("/v1/files/{}", compute_file_id(b"content")));
    let build_read = |suffix: &str| devnet.build_get(&format!("{file_path}{suffix}"));
    let build_post = |path: &str, body: &str| devnet.http.post(format!("{url}{path}")).body(body.to_owned());

    // Compiling a schema takes about as long as a block, so the checks follow all requests about a pending upload.
    let requests = [devnet.build_upload(token, b"content"), build_read("/receipt"), build_read("/status")];
    let [upload, pending_receipt, pending_status] = requests.map(|request| request.send().unwrap());
    checker.check_response("post", upload, 202);
    checker.check_response("get", pending_receipt, 202);
    assert_eq!(checker.check_response("get", pending_status, 200)["state"], "pending");
    let receipt = checker.check_request(build_post("/v1/files?wait_ms=90000", "content").bearer_auth(token), 201);
    let compact_receipt = checker.check_request(build_read("/receipt?form=compact"), 200);
    let private_upload = build_post("/v1/files?wait_ms=90000&encrypt=true", "sealed").bearer_auth(token);
    let key_path = format!("/v1/files/{}/key", checker.check_request(private_upload, 201)["file_id"].as_str().unwrap());
    let proof_path = format!("/v1/proofs/{}", compact_receipt["proofs"]["chain_hash"].as_str().unwrap());
    let post_bundle =
        |query: &str| build_bundle(&devnet, 0, query, &[("main.pdf".into(), b"main".to_vec())]).bearer_auth(token);
    let bundle_id = checker.check_request(post_bundle("name=case&wait=false"), 202)["file_id"].take();
    let build_bundle_read = || devnet.build_get(&format!("/v1/bundles/{}/receipt", bundle_id.as_str().unwrap()));
    checker.check_request(build_bundle_read(), 202);
    let bundle_receipt = checker.check_request(post_bundle("name=case&wait_ms=90000"), 201);
    for (request, expected_status) in [
        (build_bundle_read(), 200),
        (build_post("/v1/receipts/verify", &bundle_receipt.to_string()), 200),
        (build_read("/receipt?acceptance=true"), 200),
        (devnet.build_get(&proof_path), 200),
        (devnet.build_get(&key_path).bearer_auth(token), 200),
        (build_post("/v1/receipts/verify", &compact_receipt.to_string()), 200),
        (build_read(""), 200),
        (build_read("").header("range", "bytes=1-2"), 206),
        (build_read("").header("if-none-match", "*"), 304),
        (build_read("").header("if-match", "\"other\""), 412),
        (build_read("").header("range", "bytes=7-"), 416),
        (devnet.http.head(format!("{url}{file_path}")), 200),
        (build_read("/receipt"), 200),
        (build_read("/status"), 200),
        (build_read("/history"), 200),
        (build_post("/v1/receipts/verify", &receipt.to_string()), 200),
        (build_post("/v1/receipts/verify", "{}"), 400),
        (devnet.build_get("/v1/account").bearer_auth(token), 200),
        (devnet.build_get("/v1/account"), 401),
        (devnet.build_get("/v1/account/token").bearer_auth(token), 200),
        (devnet.build_get("/v1/account/token"), 401),
        (devnet.build_get("/v1/account/files").bearer_auth(token), 200),
        (devnet.build_get("/v1/account/files"), 401),
        (devnet.build_get("/v1/sites/all/unnamed/?format=json"), 200),
        (devnet.build_get("/v1/network"), 200),
        (devnet.build_get("/v1/prices"), 200),
        (devnet.build_get("/v1/status"), 200),
        (devnet.build_get(&format!("/v1/files/{}", compute_file_id(b"unknown"))), 404),
        (devnet.build_upload(token, &[0; 2001]), 413),
        (devnet.build_upload(token, &[0; 1201]), 413),
        (devnet.build_upload(&clients[1].token, b"unpaid"), 402),
        (devnet.build_upload(&clients[2].token, b"unsigned"), 400),
    ] {
        checker.check_request(request, expected_status);
    }
    let file_id = compute_file_id(b"content");
    for (replaces, expected_status) in [("none", 409), ("latest", 400)] {
        let path = format!("/v1/files?name=unnamed/{file_id}&replaces={replaces}");
        checker.check_request(build_post(&path, "other").bearer_auth(token), expected_status);
    }
    let (config, account_id) = (devnet.cluster.gateways[0].command.last().unwrap(), clients[0].account_id.to_string());
    let created = run_command(&[
        &"gateway",
        &"token",
        &"create",
        &"a",
        &"--scopes=read",
        &"--account",
        &account_id,
        &"--config",
        config,
    ]);
    let build_order = |suffix: &str, token: &str| build_post(&format!("{file_path}/{suffix}"), "").bearer_auth(token);
    checker.check_request(build_order("withhold?reason=order+17", created[0]["token"].as_str().unwrap()), 403);
    checker.check_request(build_order("withhold?reason=order+17", token), 200);
    for (suffix, expected_status) in [("", 451), ("/status", 200), ("/history", 200)] {
        checker.check_request(build_read(suffix), expected_status);
    }
    checker.check_request(build_order("reinstate", token), 200);
    // While no node answers, the gateway cannot know that the key is wrong.
    (0..4).for_each(|index| devnet.signal_node(index, Signal::STOP));
    checker.check_request(devnet.build_upload(&clients[2].token, b"accepted"), 202);
    // That upload occupies a part of the spool.
    checker.check_request(devnet.build_upload(token, &[0; 1200]), 429);
    (0..4).for_each(|index| devnet.signal_node(index, Signal::CONT));
    let receipt_path = format!("/v1/files/{}/receipt?wait_ms=90000", compute_file_id(b"accepted"));
    checker.check_request(devnet.build_get(&receipt_path), 410);
    (1..=3).for_each(|byte| drop(devnet.save_file(&[byte; 100])));
    (0..3).for_each(|index| declare_rate(&devnet, index, "1B"));
    wait_for_limit(&devnet, true);
    checker.check_request(devnet.build_upload(token, &[0; 500]), 507);
    devnet.kill_nodes(&[0, 1, 2, 3]);
    checker.check_request(build_read("").header("cache-control", "no-cache"), 503);
    assert_eq!(checker.seen_responses, checker.list_responses());
}
