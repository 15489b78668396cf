//! One catalog for all interfaces, and uploads that must not happen.

use std::io::Write;
use std::time::Duration;

use serde_json::Value;
use zinvault_catalog::CatalogClient;
use zinvault_client::config::ClientConfig;
use zinvault_client::{AccountKey, Client, UploadRequest};

use crate::harness::{Devnet, compute_file_id, parse_success, wait_until};
use crate::records_office::{build_client_command, read_tree, run_as_first_client, write_file};

#[track_caller]
fn assert_command_fails(devnet: &Devnet, arguments: &str, expected_text: &str) {
    let output = build_client_command(devnet, &devnet.cluster.clients[0].config, arguments).output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && stderr.contains(expected_text), "`{arguments}`: {stderr}");
}

fn list_field(rows: &[Value], field: &str) -> Vec<String> {
    rows.iter().map(|row| row[field].as_str().unwrap().to_owned()).collect()
}

fn get_page(devnet: &Devnet, query: &str) -> (Vec<String>, Value) {
    let request = devnet.build_get(&format!("/v1/account/files?{query}")).bearer_auth(&devnet.cluster.clients[0].token);
    let page: Value = request.send().unwrap().error_for_status().unwrap().json().unwrap();
    (list_field(page["files"].as_array().unwrap(), "path"), page["next_cursor"].clone())
}

/// Uploads as a program of release 0.1.0 does, which ends as soon as it has the receipt.
#[tokio::main]
async fn upload_through_library(devnet: &Devnet, content: Vec<u8>) -> Result<(), String> {
    let config = ClientConfig::read_file(&devnet.cluster.clients[0].config).unwrap();
    let request = UploadRequest::from_bytes(AccountKey::from_config(&config).unwrap(), content);
    Client::from_config(&config).unwrap().upload_file(&request).await.map(drop).map_err(|error| error.to_string())
}

fn check_wrong_uploads_cost_nothing(devnet: &Devnet) {
    let key = std::fs::read(devnet.cluster.clients[1].config.with_extension("key")).unwrap();
    let archive = [&vec![0; (1 << 20) - 30][..], &key, &[0; 9000]].concat();
    for content in [key, archive] {
        write_file(&devnet.get_path("backup/file"), &content);
        assert_command_fails(devnet, "put backup", "secret key");
        assert_eq!(devnet.build_upload(&devnet.cluster.clients[0].token, &content).send().unwrap().status(), 400);
        assert!(upload_through_library(devnet, content).unwrap_err().contains("secret key"));
    }
    std::fs::create_dir_all(devnet.get_path("unmounted/empty")).unwrap();
    assert_command_fails(devnet, "put unmounted", "no files");
    write_file(&devnet.get_path("blocked/proofs"), b"not a directory");
    assert_command_fails(devnet, "put blocked/proofs --receipt-dir blocked", "cannot write to");

    let mut growing_file = std::fs::File::create(devnet.get_path("scan.tif")).unwrap();
    std::thread::scope(|scope| {
        let put_thread = scope.spawn(|| assert_command_fails(devnet, "put scan.tif", "still being written"));
        while !put_thread.is_finished() {
            growing_file.write_all(b"a line of pixels").unwrap();
            std::thread::sleep(Duration::from_millis(200));
        }
    });
    assert_eq!(list_field(&run_as_first_client(devnet, "statement"), "type"), ["genesis"]);
}

#[test]
fn all_interfaces_share_one_catalog_and_refuse_the_wrong_bytes() {
    let mut devnet = Devnet::start("--operators 4");
    check_wrong_uploads_cost_nothing(&devnet);
    for (name, content) in [("web/a b.pdf", "first"), ("web/a b.pdf", "second"), ("web/copy", "second")] {
        let request = devnet.build_upload(&devnet.cluster.clients[0].token, content.as_bytes());
        assert_eq!(request.query(&[("name", name)]).send().unwrap().status(), 202);
    }
    devnet.crash_and_restart_gateway();
    for (path, content) in [("a/scans/1", "a"), ("a/scans/shape", "file"), ("b/scans/1", "b")] {
        write_file(&devnet.get_path(path), content.as_bytes());
    }
    std::thread::scope(|scope| {
        scope.spawn(|| upload_through_library(&devnet, "library".into()).unwrap());
        run_as_first_client(&devnet, "put a/scans");
    });
    std::fs::remove_file(devnet.get_path("a/scans/shape")).unwrap();
    write_file(&devnet.get_path("a/scans/shape/page"), b"directory");
    run_as_first_client(&devnet, "put b/scans a/scans");

    let unnamed_path = format!("unnamed/{}", compute_file_id(b"library"));
    let paths = ["scans/1", "scans/shape/page", "scans~2/1", &unnamed_path, "web/a b.pdf", "web/copy"];
    wait_until("both see all paths", devnet.get_intervals(90), || {
        get_page(&devnet, "").0 == paths && list_field(&run_as_first_client(&devnet, "ls"), "path") == paths
    });
    run_as_first_client(&devnet, "restore --output restored");
    let file_ids = ["a", "directory", "b", "library", "second", "second"].map(|it| compute_file_id(it.as_bytes()));
    assert_eq!(read_tree(&devnet.get_path("restored")), paths.map(Into::into).into_iter().zip(file_ids).collect());
    assert_eq!(run_as_first_client(&devnet, "expiries --within 20years --receipt-dir none").len(), 7);
    assert_eq!(run_as_first_client(&devnet, "ls --versions web").len(), 3);
    let versions = run_as_first_client(&devnet, "ls --versions scans/shape");
    assert!(versions[0]["deleted"] == true && versions[1]["file_id"] == compute_file_id(b"file"), "{versions:?}");
    let time = versions[1]["modified_at"].as_str().unwrap();
    run_as_first_client(&devnet, &format!("restore scans --as-of {time} --output earlier"));
    assert_eq!(std::fs::read(devnet.get_path("earlier/scans/shape")).unwrap(), b"file");
    assert_eq!(run_as_first_client(&devnet, "audit scans/1")[0]["file_id"], compute_file_id(b"a"));
    assert!(run_as_first_client(&devnet, "history scans/1")[0].to_string().contains(&compute_file_id(b"a")));
    let types = list_field(&run_as_first_client(&devnet, "statement"), "type");
    assert!(types.iter().all(|kind| ["genesis", "deal", "refund", "catalog"].contains(&kind.as_str())), "{types:?}");

    let (first_page, cursor) = get_page(&devnet, "prefix=scans&limit=2");
    let (second_page, last_cursor) = get_page(&devnet, &format!("prefix=scans&cursor={}", cursor.as_str().unwrap()));
    assert!([first_page, second_page].concat() == paths[..3] && last_cursor.is_null());
    assert_eq!(get_page(&devnet, "search=PDF+web").0, ["web/a b.pdf"]);
    assert_eq!(get_page(&devnet, &format!("search={}", compute_file_id(b"second"))).0, paths[4..]);

    std::os::unix::fs::symlink("b/scans/1", devnet.get_path("link")).unwrap();
    run_as_first_client(&devnet, "get web/copy --output link");
    assert!(devnet.get_path("link").is_symlink() && std::fs::read(devnet.get_path("b/scans/1")).unwrap() == b"second");
    assert_command_fails(&devnet, "get web --output link", "no path");
}

#[test]
#[ignore = "waits for a term of 90 s to end"]
fn first_receipt_and_paths_outlive_the_first_term() {
    let devnet = Devnet::start("--operators 4 --set retention_ms=90000 --set volume_age_ms=5000");
    ["kept", "dropped"].iter().for_each(|name| write_file(&devnet.get_path(&format!("deeds/{name}")), name.as_bytes()));
    run_as_first_client(&devnet, "put deeds");
    let file_id = compute_file_id(b"kept");
    let first_receipt = devnet.wait_for_receipt(&file_id);
    run_as_first_client(&devnet, "renew --stop deeds/dropped");
    let run_as_second_client = |arguments| {
        parse_success(build_client_command(&devnet, &devnet.cluster.clients[1].config, arguments).output().unwrap())
    };
    write_file(&devnet.get_path("repeated"), b"repeated");
    run_as_second_client("put repeated");
    // Nothing renews this file, whose term ends after the first term of every catalog file so far.
    devnet.build_upload(&devnet.cluster.clients[2].token, b"marker").send().unwrap().error_for_status().unwrap();
    let marker_path = format!("/v1/files/{}", compute_file_id(b"marker"));
    // The next three commands must run in the second half of both terms, and end before the first one does.
    let is_due = || !run_as_second_client("expiries --within 40s").is_empty();
    wait_until("over half of the later term has passed", Duration::from_secs(90), is_due);
    assert_eq!(run_as_first_client(&devnet, "renew --within 1year").len(), 1);
    run_as_second_client("put repeated --as second");
    let expiries = list_field(&run_as_second_client("ls"), "expires_at");
    assert!(expiries[0] < expiries[1], "the new path has the old term: {expiries:?}");
    run_as_second_client("put deeds/kept");
    let has_expired = || devnet.build_get(&marker_path).send().unwrap().status() == 404;
    wait_until("the first term of the old catalog files ends", Duration::from_secs(90), has_expired);

    let config = ClientConfig::read_file(&devnet.cluster.clients[0].config).unwrap();
    std::fs::remove_dir_all(config.data_dir.unwrap().join("catalog")).unwrap();
    let restored = run_as_first_client(&devnet, "restore --output restored --receipt-dir new-receipts");
    assert_eq!(list_field(&restored, "path"), ["restored/deeds/kept"]);
    assert_eq!(restored[0]["expires_at"], first_receipt["expires_at"]);
    assert_eq!(devnet.wait_for_receipt(&file_id)["recorded_at"], first_receipt["recorded_at"]);
    let history = &run_as_first_client(&devnet, &format!("history {file_id}"))[0];
    assert!(history["deal"]["recorded_at"] == first_receipt["recorded_at"] && history["deals"][2].is_object());
    assert_ne!(history["volume_id"], first_receipt["volume_id"]);
    let is_first_term = |event: &serde_json::Value| event["volume_id"] == first_receipt["volume_id"];
    assert!(history["events"].as_array().unwrap().iter().any(is_first_term), "{history}");
}

#[test]
fn concurrent_puts_of_one_name_hide_no_file() {
    let devnet = &Devnet::start("--operators 4");
    let roots = ["north/records", "south/records", "north/index.txt", "south/index.txt"];
    let paths = ["north/records/deed", "south/records/deed", roots[2], roots[3]];
    paths.iter().for_each(|path| write_file(&devnet.get_path(path), path.as_bytes()));
    std::thread::scope(|scope| {
        for root in roots {
            scope.spawn(move || assert_eq!(run_as_first_client(devnet, &format!("put {root}")).len(), 1));
        }
    });
    let rows = run_as_first_client(devnet, "ls");
    assert_eq!(list_field(&rows, "path"), ["index.txt", "index.txt~2", "records/deed", "records~2/deed"]);
    let file_ids = list_field(&rows, "file_id");
    assert!(paths.iter().all(|path| file_ids.contains(&compute_file_id(path.as_bytes()))), "{rows:?}");
}

#[test]
fn chosen_name_deletes_no_other_name_of_the_same_local_file() {
    let devnet = Devnet::start("--operators 4");
    write_file(&devnet.get_path("scan"), b"page");
    for name in ["cases/17", "cases/17/answer", "cases"] {
        run_as_first_client(&devnet, &format!("put scan --as {name}"));
    }
    assert_eq!(list_field(&run_as_first_client(&devnet, "ls"), "path"), ["cases", "cases/17", "cases/17/answer"]);
    assert_command_fails(&devnet, "put scan --as cases/18/", "ends in a slash");
}

#[test]
fn file_replaces_a_directory_whose_deletions_exceed_an_entry() {
    let devnet = Devnet::start("--operators 4");
    (0..400).for_each(|index| write_file(&devnet.get_path(&format!("scans/{index:0100}")), b"page"));
    run_as_first_client(&devnet, "put scans");
    std::fs::remove_dir_all(devnet.get_path("scans")).unwrap();
    write_file(&devnet.get_path("scans"), b"archive");
    run_as_first_client(&devnet, "put scans");
    assert_eq!(list_field(&run_as_first_client(&devnet, "ls"), "path"), ["scans"]);
}

#[test]
fn equal_file_of_another_directory_does_not_take_over_its_path() {
    let devnet = Devnet::start("--operators 4");
    for office in ["north", "south"] {
        write_file(&devnet.get_path(&format!("{office}/records/form")), b"blank");
    }
    run_as_first_client(&devnet, "put north/records");
    run_as_first_client(&devnet, "put south/records");
    write_file(&devnet.get_path("south/records/form"), b"signed");
    run_as_first_client(&devnet, "put south/records");
    let rows = run_as_first_client(&devnet, "ls");
    assert_eq!(list_field(&rows, "path"), ["records/form", "records~2/form"]);
    assert_eq!(list_field(&rows, "file_id"), [compute_file_id(b"blank"), compute_file_id(b"signed")]);
}

#[test]
fn path_of_64_hexadecimal_digits_can_be_read_and_stopped() {
    let devnet = Devnet::start("--operators 4");
    let (unused_id, used_id) = ("ab".repeat(32), compute_file_id(b"first"));
    write_file(&devnet.get_path(&unused_id), b"first");
    write_file(&devnet.get_path(&used_id), b"second");
    run_as_first_client(&devnet, &format!("put {unused_id} {used_id}"));
    for (source, expected) in [(&unused_id, "first"), (&used_id, "first"), (&format!("./{used_id}"), "second")] {
        run_as_first_client(&devnet, &format!("get {source} --output download"));
        assert_eq!(std::fs::read_to_string(devnet.get_path("download")).unwrap(), expected, "{source}");
    }
    run_as_first_client(&devnet, &format!("renew --stop {unused_id}"));
}

#[test]
fn own_directories_are_not_stored_when_they_are_arguments() {
    let devnet = Devnet::start("--operators 4");
    write_file(&devnet.get_path("records/deed"), b"deed");
    run_as_first_client(&devnet, "put records --receipt-dir receipts");
    let data_directory = ClientConfig::read_file(&devnet.cluster.clients[0].config).unwrap().data_dir.unwrap();
    let arguments = format!("put records receipts {0} {0}/catalog --receipt-dir receipts", data_directory.display());
    run_as_first_client(&devnet, &arguments);
    assert_eq!(list_field(&run_as_first_client(&devnet, "ls"), "path"), ["records/deed"]);
}

#[test]
fn path_that_is_written_after_a_forced_renewal_gets_its_term() {
    let devnet = Devnet::start("--operators 4");
    write_file(&devnet.get_path("deed"), b"deed");
    run_as_first_client(&devnet, "put deed");
    let renewal = run_as_first_client(&devnet, &format!("renew --force {}", compute_file_id(b"deed"))).remove(0);
    run_as_first_client(&devnet, "put deed --as second");
    assert_eq!(run_as_first_client(&devnet, "ls second")[0]["expires_at"], renewal["expires_at"]);
}

#[test]
fn put_of_an_unreadable_file_does_not_succeed_on_its_local_receipt() {
    let devnet = Devnet::start("--operators 10 --set standby_count=0 --set parity_group_size=0");
    write_file(&devnet.get_path("records/deed"), b"deed");
    run_as_first_client(&devnet, "put records/deed --no-manifest");
    devnet.kill_nodes(&devnet.get_holders(&compute_file_id(b"deed")));
    for path in ["records", "records/deed"] {
        let arguments = format!("put {path} --timeout 3s");
        let output = build_client_command(&devnet, &devnet.cluster.clients[0].config, &arguments).output().unwrap();
        let is_reported_as_saved = String::from_utf8_lossy(&output.stdout).contains("receipt_path");
        assert!(!output.status.success() && !is_reported_as_saved, "`{arguments}`: {output:?}");
    }
}

#[test]
fn tree_takes_over_the_files_of_its_own_subdirectory() {
    let devnet = Devnet::start("--operators 4");
    write_file(&devnet.get_path("docs/new/deed"), b"draft");
    run_as_first_client(&devnet, "put docs/new --as docs/new");
    run_as_first_client(&devnet, "put docs");
    write_file(&devnet.get_path("docs/new/deed"), b"final");
    run_as_first_client(&devnet, "put docs");
    assert_eq!(list_field(&run_as_first_client(&devnet, "ls"), "file_id"), [compute_file_id(b"final")]);
}

#[test]
#[ignore = "waits for a term of 90 s to end"]
#[should_panic(expected = "known issue: only the catalog names expired terms")]
fn history_of_a_renewed_file_is_complete_for_another_account() {
    let devnet = Devnet::start("--operators 4 --set retention_ms=90000 --set volume_age_ms=5000");
    write_file(&devnet.get_path("deed"), b"deed");
    run_as_first_client(&devnet, "put deed");
    let (config, arguments) = (&devnet.cluster.clients[1].config, format!("history {}", compute_file_id(b"deed")));
    let get_history = || parse_success(build_client_command(&devnet, config, &arguments).output().unwrap()).remove(0);
    let first_volume_id = get_history()["volume_id"].clone();
    let is_due = || !run_as_first_client(&devnet, "expiries --within 30s").is_empty();
    wait_until("the term nearly ends", Duration::from_secs(90), is_due);
    run_as_first_client(&devnet, "renew --within 1year");
    wait_until("the first volume expires", Duration::from_secs(90), || get_history()["volume_id"] != first_volume_id);
    assert_eq!(get_history()["is_complete"], true, "known issue: only the catalog names expired terms");
}

#[test]
#[ignore = "waits for two terms of 90 s to end"]
fn history_of_a_renewed_file_is_complete() {
    let devnet = Devnet::start("--operators 4 --set retention_ms=90000 --set volume_age_ms=5000");
    write_file(&devnet.get_path("deed"), b"deed");
    run_as_first_client(&devnet, "put deed");
    let get_history = || run_as_first_client(&devnet, "history deed").remove(0);
    for deal_count in [2, 3] {
        let is_due = || !run_as_first_client(&devnet, "expiries --within 30s").is_empty();
        wait_until("the term nearly ends", Duration::from_secs(90), is_due);
        let earlier_history = get_history();
        run_as_first_client(&devnet, "renew --within 1year");
        let is_expired = || get_history()["volume_id"] != earlier_history["volume_id"];
        wait_until("the oldest volume expires", Duration::from_secs(90), is_expired);
        let history = get_history();
        assert_eq!(history["is_complete"], true, "{history}");
        assert_eq!(history["deals"].as_array().unwrap().len(), deal_count);
        let events = history["events"].as_array().unwrap();
        assert!(earlier_history["events"].as_array().unwrap().iter().all(|event| events.contains(event)));
    }
}

#[test]

fn put_of_a_file_that_changes_after_its_last_read_lists_the_bytes_that_it_paid_for() {
    let devnet = Devnet::start("--operators 4 --set confirmation_depth=16");
    write_file(&devnet.get_path("draft"), b"draft");
    let mut put = build_client_command(&devnet, &devnet.cluster.clients[0].config, "put draft").spawn().unwrap();
    let path = format!("/v1/files/{}/status", compute_file_id(b"draft"));
    wait_until("the deal is final", Duration::from_secs(60), || {
        devnet.build_get(&path).send().unwrap().status() == 200
    });
    std::fs::write(devnet.get_path("draft"), b"final text").unwrap();
    assert!(put.wait().unwrap().success());
    assert_eq!(list_field(&run_as_first_client(&devnet, "ls draft"), "file_id"), [compute_file_id(b"draft")]);
}

#[test]
fn receipt_proves_only_a_hint_of_its_own_blocks() {
    let devnet = Devnet::start("--operators 4");
    let config = ClientConfig::read_file(&devnet.cluster.clients[0].config).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (client, account) = (Client::from_config(&config).unwrap(), AccountKey::from_config(&config).unwrap());
        let upload_file = async |number: u64| {
            client.upload_file(&UploadRequest::from_bytes(account.clone(), number.to_string())).await.unwrap()
        };
        let first_receipt = upload_file(0).await;
        // On a loaded machine, the polling may miss the few blocks of one receipt.
        for number in 1..=10 {
            let mut hints = Vec::new();
            let collect_hints = async {
                loop {
                    hints.extend(client.fetch_account_hint(account.id).await);
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
            };
            let receipt = tokio::select! {
                receipt = upload_file(number) => receipt,
                () = collect_hints => unreachable!("the polling never ends"),
            };
            hints.retain(|hint| hint.state.account.catalog_log.end_position() == number + 1);
            assert!(hints.iter().all(|hint| !hint.is_proven_by(&first_receipt)));
            if hints.iter().any(|hint| hint.is_proven_by(&receipt)) {
                return;
            }
        }
        panic!("none of 10 receipts has proven a hint with its entry");
    });
}
