//! What happens to files and their paths at the end of a term.

use std::process::Output;
use std::time::Duration;

use serde_json::Value;
use zinvault_archive::Archive;
use zinvault_client::config::{ClientConfig, GatewayConfig, write_toml_file};
use zinvault_client::receipt::{Receipt, ReceiptForm};
use zinvault_client::{AccountKey, Client, UploadRequest};

use crate::harness::{Devnet, compute_file_id, parse_success, wait_until};
use crate::records_office::{build_client_command, run_as_first_client, write_file};

const TERM: Duration = Duration::from_secs(100);

/// Runs a command without a `data_dir`, so that no cache hides the expiry of a catalog file.
fn run_as_client(devnet: &Devnet, client_index: usize, arguments: &str) -> Output {
    let config = ClientConfig::read_file(&devnet.cluster.clients[client_index].config).unwrap();
    let config_path = devnet.get_path(&format!("stateless-{client_index}.toml"));
    write_toml_file(&config_path, &ClientConfig { data_dir: None, ..config }).unwrap();
    build_client_command(devnet, &config_path, arguments).output().unwrap()
}

#[track_caller]
fn assert_failure(output: Output, expected_text: &str) {
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && stderr.contains(expected_text), "{}: {stderr}", output.status);
}

fn get_expiry_warning(devnet: &Devnet, path: &str, client_index: usize) -> String {
    let request = devnet.build_get(path).bearer_auth(&devnet.cluster.clients[client_index].token);
    request.send().unwrap().json::<Value>().unwrap()["expiry_warning"].as_str().unwrap_or_default().to_owned()
}

/// Stores a file as a gateway of release 0.1.0 did, so that its receipt is its only record.
#[tokio::main]
async fn upload_unlisted_file(devnet: &Devnet, client_index: usize, content: &'static str) -> Receipt {
    let config = ClientConfig::read_file(&devnet.cluster.clients[client_index].config).unwrap();
    let request = UploadRequest::from_bytes(AccountKey::from_config(&config).unwrap(), content);
    Client::from_config(&config).unwrap().upload_unlisted_file(&request).await.unwrap()
}

/// Client 0 renews by hand, and too late for one file.
fn check_manual_renewal(devnet: &Devnet) {
    let receipt = upload_unlisted_file(devnet, 0, "unlisted");
    let document = serde_json::to_vec(&receipt.to_document(ReceiptForm::Standalone)).unwrap();
    write_file(&devnet.get_path("saved/2027/Deed 7.txt"), &[b"\xef\xbb\xbf", &document[..]].concat());
    assert_eq!(run_as_first_client(devnet, "expiries --receipt-dir saved")[0]["file_id"], compute_file_id(b"unlisted"));

    write_file(&devnet.get_path("deed"), b"deed");
    let first = run_as_first_client(devnet, "put deed").remove(0);
    wait_until("half of the term has passed", TERM, || {
        !run_as_first_client(devnet, "expiries --within 48s").is_empty()
    });
    let second = run_as_first_client(devnet, "put deed --as second").remove(0);
    assert!(second["expires_at"].as_str() > first["expires_at"].as_str());
    assert!(run_as_first_client(devnet, "expiries --within 48s").iter().any(|row| row["partly_renewed"] == true));
    assert_eq!(run_as_first_client(devnet, "renew --within 48s")[0]["renewed"], false);

    let mut output = run_as_client(devnet, 0, "balance");
    wait_until("the unlisted file is dropped", TERM, || {
        std::thread::sleep(Duration::from_secs(1));
        output = run_as_client(devnet, 0, "renew --within 1s --receipt-dir saved --dry-run");
        !output.status.success()
    });
    let row: Value = serde_json::from_slice(output.stdout.split(|&byte| byte == b'\n').next().unwrap()).unwrap();
    assert!(row["expired"] == true && row.get("expires_at").is_some(), "{row}");
    assert_failure(output, "it has expired");
    let entries = parse_success(run_as_client(devnet, 0, "ls"));
    assert_eq!(Vec::from_iter(entries.iter().map(|entry| &entry["expires_at"])), [&second["expires_at"]; 2]);
}

/// Client 1 never renews.
fn check_expiry_is_reported(devnet: &Devnet) {
    write_file(&devnet.get_path("forgotten"), b"forgotten");
    parse_success(run_as_client(devnet, 1, "put forgotten"));
    wait_until("the catalog expires", 2 * TERM, || {
        std::thread::sleep(Duration::from_secs(2));
        !run_as_client(devnet, 1, "ls").status.success()
    });
    for arguments in ["ls", "expiries", "renew --within 1day", "restore --output restored"] {
        assert_failure(run_as_client(devnet, 1, &format!("{arguments} --receipt-dir none")), "catalog has expired");
    }
}

/// Client 3 pays for a renewal without listing it, as a killed writer does.
fn check_unlisted_renewal(devnet: &Devnet) {
    let run_command = |arguments| parse_success(run_as_client(devnet, 3, &format!("{arguments} --receipt-dir maps")));
    write_file(&devnet.get_path("atlas/map"), b"map");
    write_file(&devnet.get_path("later/index"), b"index");
    run_command("put atlas");
    wait_until("half of the term has passed", TERM, || !run_command("expiries --within 48s").is_empty());
    assert_eq!(upload_unlisted_file(devnet, 3, "map").entry().sequence, 1);
    // A rule repeats the records of its files, so that they outlive the first term.
    run_command("put later");
    run_command("renew --resume atlas");
    wait_until("the unlisted renewal is reported", TERM, || {
        std::thread::sleep(Duration::from_secs(1));
        run_command("expiries --within 1s")
            .iter()
            .any(|row| row["partly_renewed"] == true && row["path"] == "atlas/map")
    });
}

/// The gateway renews the files of client 2, except one whose renewal was stopped.
fn check_automatic_renewal(devnet: &Devnet) {
    for name in ["kept", "stopped"] {
        let request = devnet.build_upload(&devnet.cluster.clients[2].token, name.as_bytes());
        request.query(&[("name", name)]).send().unwrap().error_for_status().unwrap();
    }
    let [kept_id, stopped_id] = ["kept", "stopped"].map(|name| compute_file_id(name.as_bytes()));
    let first_receipt = devnet.wait_for_receipt(&kept_id);
    wait_until("both paths are listed", TERM, || parse_success(run_as_client(devnet, 2, "ls")).len() == 2);
    parse_success(run_as_client(devnet, 2, "renew --stop stopped"));
    assert_eq!(get_expiry_warning(devnet, "/v1/status", 2), "");
    wait_until("the gateway warns", TERM, || get_expiry_warning(devnet, "/v1/status", 2).starts_with("1 files expire"));
    wait_until("the warning ends", TERM, || get_expiry_warning(devnet, "/v1/account", 2).is_empty());

    let get_status = || devnet.build_get(&format!("/v1/files/{stopped_id}")).send().unwrap().status();
    wait_until("the stopped file is reported as absent", TERM, || get_status() == 404);
    parse_success(run_as_client(devnet, 2, "get kept --output kept"));
    parse_success(run_as_client(devnet, 2, "export-receipt kept --output kept.json"));
    let receipt: Value = serde_json::from_slice(&std::fs::read(devnet.get_path("kept.json")).unwrap()).unwrap();
    assert_eq!(receipt["recorded_at"], first_receipt["recorded_at"]);
}

#[test]
#[ignore = "waits for a term of 100 s to end"]
fn files_are_renewed_or_reported_at_the_end_of_their_term() {
    let options = format!("--operators 4 --clients 4 --set retention_ms={} --set volume_age_ms=5000", TERM.as_millis());
    let mut devnet = Devnet::start(&options);
    let config_path = std::path::PathBuf::from(devnet.cluster.gateways[0].command.last().unwrap());
    let config = GatewayConfig::read_file(&config_path).unwrap();
    let accounts = vec![config.accounts[2].clone()];
    write_toml_file(&config_path, &GatewayConfig { auto_renew: true, accounts, ..config }).unwrap();
    devnet.crash_and_restart_gateway();
    std::thread::scope(|scope| {
        scope.spawn(|| check_manual_renewal(&devnet));
        scope.spawn(|| check_expiry_is_reported(&devnet));
        scope.spawn(|| check_unlisted_renewal(&devnet));
        check_automatic_renewal(&devnet);
    });
}

#[test]
fn stop_rule_that_the_balance_does_not_cover_is_not_queued() {
    let devnet = Devnet::start("--operators 4");
    write_file(&devnet.get_path("land/deed"), b"deed");
    run_as_first_client(&devnet, "put land");
    let balance = run_as_first_client(&devnet, "balance").remove(0);
    run_as_first_client(&devnet, &format!("withdraw {} --reference all", balance["balance"]));
    let output = build_client_command(&devnet, &devnet.cluster.clients[0].config, "renew --stop land").output();
    assert_failure(output.unwrap(), "balance");
    assert_eq!(run_as_first_client(&devnet, "expiries --within 20years")[0]["renew"], true);
}

/// Renews `file_id` without a commit, as a killed `renew` does. Counts the files that are due by the end of the old
/// term, before and after the commit.
#[tokio::main]
async fn count_due_files_around_commit(devnet: &Devnet, file_id: &str) -> [usize; 2] {
    let config = ClientConfig::read_file(&devnet.cluster.clients[0].config).unwrap();
    let (client, account) = (Client::from_config(&config).unwrap(), AccountKey::from_config(&config).unwrap());
    let archive = Archive::new(client, account, &devnet.get_path("unused"));
    let (catalog, renewal) =
        (archive.catalog().unwrap(), archive.plan_renewal(file_id.parse().unwrap()).await.unwrap());
    catalog.fetch_view().await.unwrap();
    archive.renew_file(&renewal, TERM).await.unwrap();
    let count_due_files = async || {
        let (view, end_ms) = (catalog.fetch_view().await.unwrap(), renewal.last_deal().expires_at_ms);
        archive.find_expiries(&view, end_ms).await.unwrap().list_renewable_ids().len()
    };
    let unpublished_count = count_due_files().await;
    archive.publish_catalog(TERM).await.unwrap();
    [unpublished_count, count_due_files().await]
}

#[test]
fn file_stays_due_until_its_renewal_is_published() {
    let devnet = Devnet::start("--operators 4 --gateways 0");
    write_file(&devnet.get_path("deed"), b"deed");
    run_as_first_client(&devnet, "put deed");
    assert_eq!(count_due_files_around_commit(&devnet, &compute_file_id(b"deed")), [1, 0]);
}

#[test]
fn uploading_gateway_reports_the_term_of_a_renewal() {
    let (devnet, file_id) = (Devnet::start("--operators 4"), compute_file_id(b"deed"));
    devnet.save_file(b"deed");
    let renewal = run_as_first_client(&devnet, &format!("renew {file_id}")).remove(0);
    wait_until("the status has the renewal's expires_at", devnet.get_intervals(30), || {
        devnet.get_file_status(&file_id)["expires_at"] == renewal["expires_at"]
    });
}

#[test]
fn status_says_that_an_unreachable_renewal_may_be_missing() {
    let devnet =
        Devnet::start("--operators 10 --set volume_bytes=20000 --set parity_group_size=0 --set standby_count=0");
    let content = crate::harness::generate_content(1, 30_000);
    let (file_id, first_holders) = (compute_file_id(&content), devnet.list_holders(&devnet.save_file(&content)));
    let (renewal, holders) = loop {
        let renewal = run_as_first_client(&devnet, &format!("renew {file_id}")).remove(0);
        wait_until("the status has the renewal, and no doubt", devnet.get_intervals(30), || {
            let status = devnet.get_file_status(&file_id);
            status["expires_at"] == renewal["expires_at"] && status["may_be_renewed"].is_null()
        });
        let holders = devnet.get_holders(&file_id);
        if first_holders.iter().any(|index| !holders.contains(index)) {
            break (renewal, holders);
        }
    };
    devnet.kill_nodes(&holders);
    for status in
        [devnet.get_file_status(&file_id), run_as_first_client(&devnet, &format!("status {file_id}")).remove(0)]
    {
        assert!(status["expires_at"] == renewal["expires_at"] || status["may_be_renewed"] == true, "{status}");
    }
}

/// Stores a file again after the network has dropped it, and returns `is_complete` of its history for `client_index`.
fn is_history_complete_after_lapse(client_index: usize) -> bool {
    let devnet = &Devnet::start("--operators 4 --gateways 0 --set retention_ms=30000 --set volume_age_ms=5000");
    let file_id = compute_file_id(b"deed");
    write_file(&devnet.get_path("land/deed"), b"deed");
    run_as_first_client(devnet, "put land");
    wait_until("the file is dropped", TERM, || {
        std::thread::sleep(Duration::from_secs(2));
        !run_as_client(devnet, 0, &format!("status {file_id}")).status.success()
    });
    run_as_first_client(devnet, "put land");
    let config = &devnet.cluster.clients[client_index].config;
    let output = build_client_command(devnet, config, &format!("history {file_id}")).output().unwrap();
    let history = parse_success(output).remove(0);
    println!("the deals are {}", history["deals"]);
    history["is_complete"].as_bool().unwrap()
}

#[test]
fn history_reports_a_lapsed_deal_that_the_catalog_lists() {
    assert!(!is_history_complete_after_lapse(0));
}

#[test]
#[ignore = "waits for a term of 30 s to end"]
fn history_reports_a_lapsed_deal_to_another_account() {
    assert!(!is_history_complete_after_lapse(1));
}
