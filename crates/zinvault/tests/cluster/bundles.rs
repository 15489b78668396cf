//! Bundles are stored all or none, and the time at which a gateway accepts an upload survives an outage.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::path::PathBuf;

use reqwest::StatusCode;
use reqwest::blocking::{RequestBuilder, Response};
use serde_json::{Value, json};
use zinvault_client::time::{format_timestamp, get_current_time_ms};

use crate::harness::*;

type Files = Vec<(String, Vec<u8>)>;

fn generate_files(first_seed: u64, sizes: &[usize]) -> Files {
    (first_seed..).zip(sizes).map(|(seed, &size)| (format!("{seed}.pdf"), generate_content(seed, size))).collect()
}

/// Builds a request for the gateway at `gateway_index`. Each of `parts` has its headers and its content.
fn build_form(devnet: &Devnet, gateway_index: usize, query: &str, parts: &[(String, Vec<u8>)]) -> RequestBuilder {
    let mut body = Vec::new();
    for (headers, content) in parts {
        body.extend([format!("--BOUNDARY\r\n{headers}\r\n\r\n").as_bytes(), content, b"\r\n"].concat());
    }
    body.extend(b"--BOUNDARY--\r\n");
    let request = devnet.http.post(format!("{}/v1/bundles?{query}", devnet.cluster.gateways[gateway_index].url));
    request.header("content-type", "multipart/form-data; boundary=BOUNDARY").body(body)
}

fn format_disposition(file_name: &str) -> String {
    format!("Content-Disposition: form-data; name=\"file\"; filename=\"{file_name}\"")
}

pub fn build_bundle(devnet: &Devnet, gateway_index: usize, query: &str, files: &[(String, Vec<u8>)]) -> RequestBuilder {
    let parts = Vec::from_iter(files.iter().map(|(name, content)| (format_disposition(name), content.clone())));
    build_form(devnet, gateway_index, query, &parts)
}

#[track_caller]
fn send_request(devnet: &Devnet, request: RequestBuilder, expected_status: u16) -> Value {
    parse_response(request.bearer_auth(&devnet.cluster.clients[0].token).send().unwrap(), expected_status)
}

#[track_caller]
fn parse_response(response: Response, expected_status: u16) -> Value {
    assert_eq!(response.status(), expected_status, "{:?}", response.text());
    response.json().unwrap()
}

/// Polls `path` of the first gateway, which may have just started, until it answers with a receipt.
#[track_caller]
fn wait_for_document(devnet: &Devnet, path: &str) -> Value {
    let is_result =
        |response: &Response| ![StatusCode::ACCEPTED, StatusCode::SERVICE_UNAVAILABLE].contains(&response.status());
    let get_result =
        || devnet.build_get(path).bearer_auth(&devnet.cluster.clients[0].token).send().ok().filter(is_result);
    parse_response(poll_until(devnet.get_intervals(180), get_result).expect("the upload has no result"), 200)
}

fn write_file(devnet: &Devnet, name: &str, content: impl AsRef<[u8]>) -> PathBuf {
    let path = devnet.get_path(name);
    std::fs::create_dir_all(path.parent().unwrap()).unwrap();
    std::fs::write(&path, content).unwrap();
    path
}

fn build_verification(devnet: &Devnet, arguments: &[&dyn AsRef<OsStr>]) -> std::process::Command {
    let mut command = build_command(&[&"verify", &"--genesis", &devnet.cluster.genesis]);
    command.args(arguments);
    command
}

#[track_caller]
fn verify_offline(devnet: &Devnet, arguments: &[&dyn AsRef<OsStr>]) -> Value {
    parse_success(build_verification(devnet, arguments).output().unwrap()).remove(0)
}

#[track_caller]
fn assert_rejected(devnet: &Devnet, arguments: &[&dyn AsRef<OsStr>], expected_message: &str) {
    let output = build_verification(devnet, arguments).output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && message.contains(expected_message), "{message}");
}

fn list_paths(devnet: &Devnet, prefix: &str) -> Vec<Value> {
    let page = wait_for_document(devnet, &format!("/v1/account/files?limit=1000&prefix={prefix}"));
    page["files"].as_array().unwrap().clone()
}

fn list_paid_ids(devnet: &Devnet) -> BTreeSet<String> {
    devnet.list_deals().into_iter().map(|(file_id, _)| file_id).collect()
}

/// Lists the JSON pointers of all values in `value`.
fn list_pointers(value: &Value, pointer: String) -> Vec<String> {
    let children: Vec<_> = match value {
        Value::Object(fields) => fields.iter().map(|(name, field)| (name.clone(), field)).collect(),
        Value::Array(items) => items.iter().enumerate().map(|(index, item)| (index.to_string(), item)).collect(),
        _ => return vec![pointer],
    };
    children.into_iter().flat_map(|(name, child)| list_pointers(child, format!("{pointer}/{name}"))).collect()
}

fn assert_every_field_is_verified(devnet: &Devnet, receipt: &Value) {
    let verifier = zinvault_client::Network::read_genesis_file(&devnet.cluster.genesis).unwrap().create_verifier();
    let mut shortened = receipt.clone();
    shortened["bundle"]["files"].as_array_mut().unwrap().pop();
    assert!(verifier.verify_json(shortened.to_string().as_bytes()).is_err());
    for pointer in list_pointers(receipt, String::new()) {
        let (mut altered, mut incomplete) = (receipt.clone(), receipt.clone());
        let field = altered.pointer_mut(&pointer).unwrap();
        *field = match field.as_str() {
            Some(text) => format!("{}{}", if text.starts_with('3') { '4' } else { '3' }, &text[1..]).into(),
            None => (field.as_u64().unwrap() + 1).into(),
        };
        let (parent, name) = pointer.rsplit_once('/').unwrap();
        incomplete.pointer_mut(parent).unwrap().as_object_mut().unwrap().remove(name);
        for document in [altered, incomplete] {
            assert!(verifier.verify_json(document.to_string().as_bytes()).is_err(), "{pointer}");
        }
    }
}

#[test]
fn bundle_has_one_time_and_one_receipt_for_all_of_its_files() {
    let devnet = Devnet::start("--operators 4 --gateways 2");
    let (client, first_balance) = (&devnet.cluster.clients[0], devnet.get_balance());
    let mut files = generate_files(1, &[300_000, 5_000_000, 0]);
    files.push(("exhibits/Müller.pdf".into(), files[0].1.clone()));
    let post_bundle = || send_request(&devnet, build_bundle(&devnet, 0, "name=cases/7&wait_ms=180000", &files), 201);
    let receipt = post_bundle();
    let (bundle_id, receipt_path) =
        (receipt["file_id"].as_str().unwrap(), write_file(&devnet, "r.json", receipt.to_string()));
    assert_every_field_is_verified(&devnet, &receipt);
    for (index, (name, content)) in files[..3].iter().enumerate() {
        let result = verify_offline(&devnet, &[&receipt_path, &"--file", &write_file(&devnet, name, content)]);
        let expected = json!({"index": index, "path": format!("cases/7/{name}"), "file_id": compute_file_id(content)});
        assert_eq!(result["bundle_file"], expected);
        devnet.assert_readable(content);
    }
    assert_rejected(&devnet, &[&receipt_path, &"--file", &receipt_path], "does not match");
    let entries = list_paths(&devnet, "");
    assert_eq!(
        (entries.len(), BTreeSet::from_iter(entries.iter().map(|it| it["modified_at"].to_string())).len()),
        (4, 1)
    );

    let repeated_receipt = post_bundle();
    assert_eq!(
        (&repeated_receipt["file_id"], &repeated_receipt["recorded_at"]),
        (&receipt["file_id"], &receipt["recorded_at"])
    );
    let summary = verify_offline(&devnet, &[&receipt_path]);
    devnet.assert_charged(first_balance, summary["bundle"]["price"].as_u64().unwrap());

    run_command(&[&"withhold", &compute_file_id(&files[1].1), &"--reason=sealed", &"--config", &client.config]);
    assert_eq!(devnet.build_uncached_read(&compute_file_id(&files[1].1)).send().unwrap().status(), 451);
    devnet.assert_readable(&files[0].1);

    for (token, is_owner) in [(&client.token, true), (&devnet.cluster.clients[1].token, false)] {
        for gateway in &devnet.cluster.gateways {
            let request = devnet.http.get(format!("{}/v1/bundles/{bundle_id}/receipt", gateway.url));
            let text = parse_response(request.bearer_auth(token).send().unwrap(), 200).to_string();
            assert_eq!(text.contains("cases/7"), is_owner);
            let result = verify_offline(
                &devnet,
                &[&write_file(&devnet, "fetched.json", text), &"--file", &devnet.get_path("2.pdf")],
            );
            assert_eq!(
                (&result["recorded_at"], &result["acceptance"]["key_confirmed"]),
                (&receipt["recorded_at"], &true.into())
            );
        }
    }
    let (refreshed_path, exported_path) = (devnet.get_path("refreshed.json"), devnet.get_path("exported.json"));
    run_command(&[&"verify", &receipt_path, &"--config", &client.config, &"--output", &refreshed_path]);
    assert_eq!(verify_offline(&devnet, &[&refreshed_path]), summary);
    run_command(&[
        &"export-receipt",
        &"--bundle",
        &bundle_id,
        &"--config",
        &client.config,
        &"--output",
        &exported_path,
    ]);
    assert_eq!(verify_offline(&devnet, &[&exported_path]), summary);
}

#[test]
fn bundle_past_a_limit_is_refused_whole_and_the_largest_one_is_stored() {
    let devnet = Devnet::start("--operators 4 --set max_file_bytes=3000000");
    let main_part = (format_disposition("main.pdf"), generate_content(1, 2_000_000));
    let key = std::fs::read(devnet.cluster.clients[0].config.with_extension("key")).unwrap();
    let add_header = |header: &str| format!("{}\r\n{header}", format_disposition("exhibit.pdf"));
    for (headers, content, expected_status) in [
        (format_disposition("main.pdf"), vec![1], 400),
        (format_disposition("main.pdf/page"), vec![1], 400),
        (format_disposition("../exhibit.pdf"), vec![1], 400),
        (format_disposition(""), vec![1], 400),
        (format_disposition(&"n".repeat(1024)), vec![1], 400),
        ("Content-Disposition: form-data; name=\"encrypt\"".into(), b"true".to_vec(), 400),
        (add_header("Content-Transfer-Encoding: base64"), b"AQ==".to_vec(), 400),
        (add_header("Content-MD5: 1B2M2Y8AsgTpgAmY7PhCfg=="), vec![1], 400),
        (add_header("X-Encrypt: true"), vec![1], 400),
        (format_disposition("account.key"), key, 400),
        (format_disposition("exhibit.pdf"), vec![1; 1_000_001], 413),
    ] {
        let request = build_form(&devnet, 0, "name=case", &[main_part.clone(), (headers.clone(), content)]);
        let response = request.bearer_auth(&devnet.cluster.clients[0].token).send().unwrap();
        assert_eq!(response.status(), expected_status, "{headers}");
    }
    let files = generate_files(1000, &[10; 257]);
    for (query, file_count, expected_status) in [
        ("name=case", 0, 400),
        ("name=case", 257, 413),
        ("", 1, 400),
        ("name=/", 1, 400),
        ("name=a&private=true", 1, 400),
    ] {
        send_request(&devnet, build_bundle(&devnet, 0, query, &files[..file_count]), expected_status);
    }
    let request = build_bundle(&devnet, 0, "name=case", &files[..2]);
    send_request(&devnet, request.header("content-md5", "1B2M2Y8AsgTpgAmY7PhCfg=="), 400);

    let query = format!("name={}&wait_ms=180000", "d".repeat(1015));
    let receipt = send_request(&devnet, build_bundle(&devnet, 0, &query, &files[..256]), 201);
    verify_offline(&devnet, &[&write_file(&devnet, "receipt.json", receipt.to_string())]);
    assert_eq!(list_paths(&devnet, "").len(), 256);
    assert!(!list_paid_ids(&devnet).contains(&compute_file_id(&main_part.1)));
    let is_spool_empty = || send_request(&devnet, devnet.build_get("/v1/status"), 200)["spool_bytes"] == 0;
    wait_until("no refused bundle occupies the spool", devnet.get_intervals(30), is_spool_empty);
}

#[test]
fn balance_for_one_bundle_pays_for_one_whole_bundle_across_gateways() {
    let devnet = Devnet::start("--operators 4 --gateways 2 --link-delay-ms 50 --set idle_intervals=1");
    let (client, amount) = (&devnet.cluster.clients[0], devnet.get_balance() - 1_500_000);
    run_command(&[&"withdraw", &amount.to_string(), &"--reference=bank", &"--config", &client.config]);
    let unaffordable_files = generate_files(1, &[1_000_000, 600_000]);
    send_request(&devnet, build_bundle(&devnet, 0, "name=large&wait=false", &unaffordable_files), 402);

    let bundles = Vec::from_iter((1..=4).map(|index| generate_files(10 * index, &[200_000; 5])));
    let statuses = std::thread::scope(|scope| {
        let start_request = |(index, files): (usize, &Files)| {
            let request = build_bundle(&devnet, index % 2, &format!("name=case-{index}&wait_ms=280000"), files);
            scope.spawn(|| request.bearer_auth(&client.token).send().unwrap().status().as_u16())
        };
        Vec::from_iter(
            Vec::from_iter(bundles.iter().enumerate().map(start_request)).into_iter().map(|it| it.join().unwrap()),
        )
    });
    let paid_ids = list_paid_ids(&devnet);
    let count_paid_files = |files: &Files| files.iter().filter(|it| paid_ids.contains(&compute_file_id(&it.1))).count();
    let mut results = Vec::from_iter(bundles.iter().map(count_paid_files).zip(statuses));
    results.sort_unstable();
    assert_eq!(results.pop(), Some((5, 201)));
    assert!(results.iter().all(|result| [(0, 402), (0, 429)].contains(result)), "{results:?}");
    wait_until("the names are visible", devnet.get_intervals(30), || list_paths(&devnet, "").len() == 5);
    assert_eq!(paid_ids.len(), 6);
}

#[test]
fn accepted_bundle_keeps_its_credits_from_later_uploads() {
    let devnet = Devnet::start("--operators 4 --link-delay-ms 50");
    let (client, amount) = (&devnet.cluster.clients[0], devnet.get_balance() - 6_500_000);
    run_command(&[&"withdraw", &amount.to_string(), &"--reference=bank", &"--config", &client.config]);
    let files = generate_files(1, &[6_000_000, 100]);
    let accepted = send_request(&devnet, build_bundle(&devnet, 0, "name=case&wait=false", &files), 202);
    let contents = Vec::from_iter((10..14).map(|seed| generate_content(seed, 300_000)));
    for content in &contents {
        let status = devnet.build_upload(&client.token, content).send().unwrap().status();
        assert!([202, 402].contains(&status.as_u16()), "{status}");
    }
    wait_for_document(&devnet, &format!("/v1/bundles/{}/receipt", accepted["file_id"].as_str().unwrap()));
    let paid_ids = list_paid_ids(&devnet);
    assert!(contents.iter().filter(|content| paid_ids.contains(&compute_file_id(content))).count() <= 1);
}

#[test]
fn acceptance_time_survives_a_partition_and_gateway_crashes() {
    let mut devnet = Devnet::start("--operators 4");
    let (first_balance, files, content) =
        (devnet.get_balance(), generate_files(1, &[100, 6_000_000]), generate_content(9, 100));
    devnet.partition_nodes(&[0, 1], &[2, 3]);
    let start_time = format_timestamp(get_current_time_ms());
    let file_upload =
        devnet.http.post(format!("{}/v1/files?wait=false", devnet.cluster.gateways[0].url)).body(content.clone());
    let responses = [("bundles", build_bundle(&devnet, 0, "name=case&wait=false", &files)), ("files", file_upload)]
        .map(|(route, request)| (route, send_request(&devnet, request, 202)));
    let get_path =
        |route: &str, response: &Value| format!("/v1/{route}/{}/receipt", response["file_id"].as_str().unwrap());
    devnet.crash_and_restart_gateway();
    for (route, response) in &responses {
        assert_eq!(
            send_request(&devnet, devnet.build_get(&get_path(route, response)), 202)["acceptance"],
            response["acceptance"]
        );
    }
    let heal_time = format_timestamp(get_current_time_ms());
    devnet.heal_partition();
    let file_receipt = wait_for_document(&devnet, &(get_path("files", &responses[1].1) + "?acceptance=true"));
    wait_until("a file of the bundle is paid", devnet.get_intervals(90), || list_paid_ids(&devnet).len() > 1);
    devnet.crash_and_restart_gateway();
    let bundle_receipt = wait_for_document(&devnet, &get_path("bundles", &responses[0].1));
    assert_eq!(list_paths(&devnet, "case/").len(), 2);

    let mut price = 0;
    for (((_, response), receipt), content) in
        responses.iter().zip([&bundle_receipt, &file_receipt]).zip([&files[1].1, &content])
    {
        let accepted_at = response["acceptance"]["accepted_at"].as_str().unwrap();
        assert!(
            *start_time <= *accepted_at
                && *accepted_at <= *heal_time
                && *heal_time <= *receipt["recorded_at"].as_str().unwrap()
        );
        let [response_path, receipt_path] =
            [("202.json", response), ("200.json", receipt)].map(|(name, it)| write_file(&devnet, name, it.to_string()));
        let claim = verify_offline(
            &devnet,
            &[&"--acceptance", &response_path, &"--file", &write_file(&devnet, "file", content)],
        );
        assert_eq!((&claim["acceptance"]["accepted_at"], &claim["valid"]), (&accepted_at.into(), &Value::Null));
        let summary = verify_offline(&devnet, &[&receipt_path]);
        assert_eq!((&summary["acceptance"], &summary["recorded_at"]), (&claim["acceptance"], &receipt["recorded_at"]));
        assert_eq!(verify_offline(&devnet, &[&receipt_path, &"--acceptance", &response_path]), summary);
        price += summary["bundle"]["price"].as_u64().or(summary["price"].as_u64()).unwrap();
        assert_rejected(&devnet, &[&response_path], "pass it as --acceptance");
        let backdated_path = write_file(
            &devnet,
            "backdated.json",
            response.to_string().replace(accepted_at, "2020-01-01T00:00:00.000Z"),
        );
        assert_rejected(&devnet, &[&"--acceptance", &backdated_path], "has been altered");
    }
    let bundle_response_path = write_file(&devnet, "202.json", responses[0].1.to_string());
    assert_rejected(
        &devnet,
        &[&devnet.get_path("200.json"), &"--acceptance", &bundle_response_path],
        "for another upload",
    );
    devnet.assert_charged(first_balance, price);
}

#[test]
fn put_stores_a_bundle_whole_at_its_quoted_price_or_not_at_all() {
    let devnet = Devnet::start("--operators 4");
    let (config, receipt_directory) = (&devnet.cluster.clients[0].config, devnet.get_path("receipts"));
    let paths =
        ["main.pdf", "exhibits/1.pdf", "exhibits/2.pdf"].map(|name| write_file(&devnet, name, name.repeat(1000)));
    let build_put = |options: &[&str]| {
        let mut command =
            build_command(&[&"put", &"--bundle", &paths[0], &devnet.get_path("exhibits"), &"--config", config]);
        command.arg("--receipt-dir").arg(&receipt_directory).args(options);
        command
    };
    std::os::unix::fs::symlink("absent", devnet.get_path("exhibits/3.pdf")).unwrap();
    assert!(!build_put(&[]).output().unwrap().status.success());
    std::fs::remove_file(devnet.get_path("exhibits/3.pdf")).unwrap();
    assert_eq!(list_paid_ids(&devnet).len(), 0);

    for (options, is_private) in [(&["--as", "cases/7/"][..], false), (&["--as", "sealed/8", "--encrypt"], true)] {
        let (balance, quote) =
            (devnet.get_balance(), parse_success(build_put(options).arg("--dry-run").output().unwrap()).remove(0));
        let lines = parse_success(build_put(options).output().unwrap());
        assert_eq!(lines.len(), paths.len());
        for (line, path) in lines.iter().zip(&paths) {
            let (receipt_path, key_path) = (line["receipt_path"].as_str().unwrap(), config.with_extension("key"));
            let result = verify_offline(&devnet, &[&receipt_path, &"--file", path, &"--key-file", &key_path]);
            assert_eq!((&result["bundle_file"]["file_id"], &result["file_id"]), (&line["file_id"], &line["bundle_id"]));
            assert_eq!(result["file_encrypted"], is_private);
        }
        let is_charged = || balance - devnet.get_balance() == quote["price"].as_u64().unwrap();
        wait_until("the charge is that of the quote", devnet.get_intervals(30), is_charged);
    }
    let output_directory = devnet.get_path("restored");
    run_command(&[
        &"restore",
        &"--output",
        &output_directory,
        &"--config",
        config,
        &"--receipt-dir",
        &receipt_directory,
    ]);
    assert_eq!(list_files(&output_directory).len(), 6);
    for name in ["cases/7/exhibits/2.pdf", "sealed/8/exhibits/2.pdf"] {
        assert!(std::fs::read(output_directory.join(name)).unwrap() == std::fs::read(&paths[2]).unwrap());
    }
}

#[test]
fn bundle_obeys_the_prefix_budget_and_encryption_of_its_token() {
    let devnet = Devnet::start("--operators 4");
    let (gateway, client) = (&devnet.cluster.gateways[0], &devnet.cluster.clients[0]);
    let config = gateway.command.iter().skip_while(|argument| *argument != "--config").nth(1).unwrap();
    let mut command = build_command(&[&"gateway", &"token", &"create", &"clerk", &"--config", config]);
    command.args(["--account", &client.account_id.to_string(), "--scopes", "read,write", "--prefix", "sealed/7/a"]);
    let created = parse_success(command.args(["--budget", "4000000", "--encrypt"]).output().unwrap()).remove(0);
    let token = created["token"].as_str().unwrap();
    let get_spent = || {
        devnet.build_get("/v1/account").bearer_auth(token).send().unwrap().json::<Value>().unwrap()["token"]["spent"]
            .take()
    };
    wait_until("the gateway knows the token", devnet.get_intervals(30), || get_spent() == 0);
    let post_bundle = |query: &str, files: &[(&str, &[u8])], expected_status| {
        let files = Vec::from_iter(files.iter().map(|(name, content)| (name.to_string(), content.to_vec())));
        parse_response(build_bundle(&devnet, 0, query, &files).bearer_auth(token).send().unwrap(), expected_status)
    };
    let (balance, main, exhibit) = (devnet.get_balance(), generate_content(1, 2_500_000), generate_content(2, 100));
    let files = [("a/1.pdf", &main[..]), ("a/2.pdf", &exhibit), ("a/3.pdf", b"")];
    post_bundle("name=sealed/7", &[files[1], ("b.pdf", b"outside the prefix")], 403);
    post_bundle("name=sealed/7&encrypt=false", &files[1..], 403);
    let refusal = post_bundle("name=sealed/7", &[files[0], ("a/4.pdf", &generate_content(3, 2_000_000))], 402);
    assert_eq!(refusal["error"]["code"], "budget_exceeded");

    let receipt = post_bundle("name=sealed/7&wait_ms=180000", &files, 201);
    let copies = std::thread::scope(|scope| {
        let post_copy = || post_bundle("name=sealed/7&wait_ms=180000", &[("a/copy.pdf", b"sent four times")], 201);
        [(); 4].map(|()| scope.spawn(post_copy)).map(|thread| thread.join().unwrap())
    });
    assert!(copies.iter().all(|copy| copy["recorded_at"] == copies[0]["recorded_at"]));
    let (receipt_path, key_path) =
        (write_file(&devnet, "r.json", receipt.to_string()), client.config.with_extension("key"));
    for ((name, content), file) in files.iter().zip(receipt["bundle"]["files"].as_array().unwrap()) {
        let read_file = |request: RequestBuilder| request.send().unwrap().error_for_status().unwrap().bytes().unwrap();
        let build_read = || devnet.build_uncached_read(file["file_id"].as_str().unwrap());
        assert!(read_file(build_read().bearer_auth(token)) == content && read_file(build_read()) != content);
        assert!(!receipt.to_string().contains(&compute_file_id(content)) && file["size"] != content.len());
        let arguments: [&dyn AsRef<OsStr>; 5] =
            [&receipt_path, &"--file", &write_file(&devnet, name, content), &"--key-file", &key_path];
        assert_eq!(verify_offline(&devnet, &arguments)["bundle_file"]["file_id"], file["file_id"]);
    }
    wait_until("the budget shows the charge", devnet.get_intervals(30), || {
        get_spent() == balance - devnet.get_balance()
    });
    let query = "name=sealed/7/a/own&encrypt=true&wait_ms=180000";
    let other_receipt = send_request(&devnet, build_bundle(&devnet, 0, query, &[("e".into(), exhibit)]), 201);
    let get_first_path = |receipt: &Value| {
        let request = devnet.build_get(&format!("/v1/bundles/{}/receipt", receipt["file_id"].as_str().unwrap()));
        parse_response(request.bearer_auth(token).send().unwrap(), 200)["bundle"]["files"][0]["path"].take()
    };
    assert_eq!((get_first_path(&receipt), get_first_path(&other_receipt)), ("sealed/7/a/1.pdf".into(), Value::Null));
    let receipt = other_receipt;
    assert_eq!(
        (&list_paths(&devnet, "sealed/7/a/own/")[0]["encrypted"], receipt["bundle"]["files"][0]["size"] == 100),
        (&true.into(), false)
    );
}
