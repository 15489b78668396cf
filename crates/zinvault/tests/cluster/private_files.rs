//! Private files through the command line. `tests/s3/private_checks.py` covers the gateway.

use std::path::Path;

use serde_json::Value;
use zinvault_client::config::{ClientConfig, write_toml_file};

use crate::harness::{Devnet, compute_file_id, expect_failure, generate_content, list_files, run_call};

const SECRET_TEXT: &[u8] = b"The witness is Erika Mustermann.";

fn read_file(devnet: &Devnet, name: &str) -> Vec<u8> {
    std::fs::read(devnet.get_path(name)).unwrap()
}

/// Returns the id and the receipt's path of the reported file whose path ends with `name`.
fn find_report(reports: &[Value], name: &str) -> (String, String) {
    let report = reports.iter().find(|it| it["path"].as_str().is_some_and(|path| path.ends_with(name))).unwrap();
    let [file_id, receipt_path] = ["file_id", "receipt_path"].map(|field| report[field].as_str().unwrap().to_owned());
    (file_id, receipt_path)
}

/// Writes `owner.toml`, which encrypts `mixed/sealed/`, `other.toml` of another account, and `reader.toml` without one.
fn write_configs(devnet: &Devnet) -> ClientConfig {
    let [owner, other] = [0, 1].map(|index| ClientConfig::read_file(&devnet.cluster.clients[index].config).unwrap());
    let owner = ClientConfig { encrypt_prefixes: vec!["mixed/sealed/".into()], ..owner };
    let reader = ClientConfig { genesis: owner.genesis.clone(), ..ClientConfig::default() };
    for (name, config) in [("owner.toml", &owner), ("other.toml", &other), ("reader.toml", &reader)] {
        write_toml_file(&devnet.get_path(name), config).unwrap();
    }
    std::fs::copy(&owner.genesis, devnet.get_path("founding.json")).unwrap();
    owner
}

fn write_files(devnet: &Devnet, files: &[(&str, &[u8])]) {
    for (name, content) in files {
        let path = devnet.get_path(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, content).unwrap();
    }
}

fn contains_secret_text(path: &Path) -> bool {
    std::fs::read(path).is_ok_and(|bytes| bytes.windows(SECRET_TEXT.len()).any(|window| window == SECRET_TEXT))
}

#[test]
fn only_the_owner_and_the_holder_of_its_key_read_a_private_file() {
    let (devnet, scan) = (Devnet::start("--operators 4"), [SECRET_TEXT, &generate_content(1, 2_500_000)].concat());
    write_configs(&devnet);
    let files = [("mixed/sealed/order", SECRET_TEXT), ("mixed/sealed/scan", &scan), ("mixed/sealed/empty", b"")];
    write_files(&devnet, &[&files[..], &[("mixed/docket", b"public"), ("altered", &SECRET_TEXT[1..])]].concat());
    let price = run_call(&devnet, "put mixed --dry-run --config owner.toml")[0]["price"].as_u64().unwrap();
    let get_balance = || run_call(&devnet, "balance --config owner.toml")[0]["balance"].as_u64().unwrap();
    let (first_balance, reports) = (get_balance(), run_call(&devnet, "put mixed --config owner.toml"));
    crate::harness::wait_until("the quoted price is paid", devnet.get_intervals(60), || {
        first_balance - get_balance() == price
    });
    let ((file_id, receipt_path), (scan_id, _)) = (find_report(&reports, "order"), find_report(&reports, "scan"));
    assert_eq!(find_report(&reports, "docket").0, compute_file_id(b"public"));
    let ciphertext = devnet.build_uncached_read(&file_id).send().unwrap().bytes().unwrap();
    assert_eq!((compute_file_id(&ciphertext), ciphertext.len()), (file_id.clone(), 1128));
    let mut node_files = devnet.cluster.nodes.iter().flat_map(|node| list_files(&node.data_dir));
    let is_small = |path: &Path| path.metadata().is_ok_and(|metadata| metadata.len() < 4 << 20);
    assert_eq!(node_files.find(|path| is_small(path) && contains_secret_text(path)), None);
    let listed = &run_call(&devnet, "ls mixed/sealed/order --config owner.toml")[0];
    assert!(listed["encrypted"] == true && listed["size"] == SECRET_TEXT.len(), "{listed}");

    run_call(&devnet, &format!("get {scan_id} --config owner.toml --output scan"));
    assert!(read_file(&devnet, "scan") == scan);
    for config in ["other.toml", "reader.toml"] {
        expect_failure(&devnet, &format!("get {file_id} --config {config} --output order"), "is private");
    }
    assert!(!devnet.get_path("order").exists());
    run_call(&devnet, &format!("get {file_id} --ciphertext --config reader.toml --output stored"));
    assert_eq!(read_file(&devnet, "stored"), ciphertext);

    run_call(&devnet, "export-key mixed/sealed/order --config owner.toml --output order.key");
    expect_failure(&devnet, "export-key mixed/docket --config owner.toml --output unused", "is not private");
    expect_failure(&devnet, &format!("export-key {file_id} --config other.toml --output unused"), "another account");
    let options = "--file-key order.key --config reader.toml --output order";
    expect_failure(&devnet, &format!("get {scan_id} {options}"), "the key belongs to another file");
    run_call(&devnet, &format!("get {file_id} {options}"));
    assert_eq!(read_file(&devnet, "order"), SECRET_TEXT);

    let verify = format!("verify {receipt_path} --genesis founding.json --file");
    assert_eq!(run_call(&devnet, &format!("{verify} order --file-key order.key"))[0]["file_encrypted"], true);
    assert_eq!(run_call(&devnet, &format!("{verify} stored"))[0]["file_encrypted"], false);
    run_call(&devnet, &format!("verify {receipt_path} --config owner.toml --file order"));
    expect_failure(&devnet, &format!("{verify} order"), "pass --file-key or --key-file");
    expect_failure(&devnet, &format!("{verify} altered --file-key order.key"), "does not match the receipt");
    expect_failure(&devnet, &format!("verify {receipt_path} --config other.toml --file order"), "does not match");

    // The second run finds the plaintexts of the first.
    for _ in 0..2 {
        run_call(&devnet, "restore --config owner.toml --output restored");
        assert!(files.iter().all(|(name, content)| read_file(&devnet, &format!("restored/{name}")) == *content));
    }
    let manifest_id = run_call(&devnet, "publish --all --config owner.toml")[0]["manifest_id"].clone();
    let published = run_call(&devnet, &format!("ls --manifest {} --config reader.toml", manifest_id.as_str().unwrap()));
    assert_eq!(Vec::from_iter(published.iter().map(|entry| &entry["path"])), ["mixed/docket"]);
}

#[test]
fn private_file_stays_private_and_paid_through_versions_renewal_and_rotation() {
    let (devnet, scan) = (Devnet::start("--operators 4"), generate_content(1, 1_200_000));
    let owner = write_configs(&devnet);
    write_files(&devnet, &[("case/order", SECRET_TEXT), ("case/scan", &scan), ("moved/case/scan", b"other")]);
    let reports = run_call(&devnet, "put case --encrypt --config owner.toml");
    let ((file_id, receipt_path), (scan_id, _)) = (find_report(&reports, "order"), find_report(&reports, "scan"));
    for arguments in ["put case", "put moved/case", "put case/order --as case/order", "put case --dry-run"] {
        expect_failure(&devnet, &format!("{arguments} --config owner.toml"), "pass --encrypt, or --allow-public");
    }
    // These have other paths in the catalog.
    write_files(&devnet, &[("single/order", b"single"), ("mixed/sealed/new/order", b"new"), ("case/new", b"new")]);
    run_call(&devnet, "put single/order --as renamed --encrypt --config owner.toml");
    write_files(&devnet, &[("filing/main", b"main")]);
    run_call(&devnet, "put --bundle filing --as bundled --encrypt --config owner.toml");
    std::os::unix::fs::symlink("case/order", devnet.get_path("link")).unwrap();
    for arguments in
        ["case/order", "case/new --as case/new", "case --as other", "link", "single", "filing/main", "mixed/sealed/new"]
    {
        expect_failure(&devnet, &format!("put {arguments} --config owner.toml"), "pass --encrypt, or --allow-public");
    }
    std::fs::remove_file(devnet.get_path("case/new")).unwrap();
    let entries = run_call(&devnet, "ls --config owner.toml");
    assert!(entries.len() == 4 && entries.iter().all(|entry| entry["encrypted"] == true), "{entries:?}");
    run_call(&devnet, "put case --allow-public --dry-run --config owner.toml");
    let first_time = run_call(&devnet, "ls case/order --config owner.toml")[0]["modified_at"].clone();
    run_call(&devnet, &format!("renew {scan_id} --force --config owner.toml"));

    run_call(&devnet, "key generate new.key");
    std::fs::copy(devnet.get_path("new.key"), devnet.get_path("backup.key")).unwrap();
    run_call(&devnet, "key rotate new.key --config owner.toml");
    // The backup precedes the rotation, so it has the former secret only through the catalog.
    let (key_file, account_id) = (Some("backup.key".into()), Some(devnet.cluster.clients[0].account_id));
    let config = ClientConfig { key_file, account_id, data_dir: None, ..owner };
    write_toml_file(&devnet.get_path("rotated.toml"), &config).unwrap();
    let verify = format!("verify {receipt_path} --genesis founding.json --file case/order --key-file");
    run_call(&devnet, &format!("{verify} new.key"));
    expect_failure(&devnet, &format!("{verify} backup.key"), "does not match the receipt");
    run_call(&devnet, &format!("get {file_id} --config rotated.toml --output order"));
    assert_eq!(read_file(&devnet, "order"), SECRET_TEXT);
    // No catalog has this account id.
    let config = ClientConfig { key_file: Some("new.key".into()), account_id: None, ..config };
    write_toml_file(&devnet.get_path("key-only.toml"), &config).unwrap();
    run_call(&devnet, &format!("get {scan_id} --config key-only.toml --output scan"));
    assert!(read_file(&devnet, "scan") == scan);

    write_files(&devnet, &[("case/order", b"The second version.")]);
    let put = "put case --encrypt --config rotated.toml --receipt-dir new-receipts";
    assert_eq!(run_call(&devnet, &format!("{put} --dry-run"))[0]["new_file_count"], 1);
    let reports = run_call(&devnet, put);
    assert_eq!(find_report(&reports, "scan").0, scan_id);
    let new_id = find_report(&reports, "order").0;
    expect_failure(&devnet, "put case/scan --config rotated.toml", "was stored with --encrypt");
    expect_failure(&devnet, &format!("get {new_id} --config owner.toml --output unused"), "is private");

    let earlier_state = format!("--as-of {} --config rotated.toml", first_time.as_str().unwrap());
    run_call(&devnet, &format!("restore case/order {earlier_state} --output restored"));
    assert_eq!(read_file(&devnet, "restored/case/order"), SECRET_TEXT);
    expect_failure(&devnet, &format!("publish case {earlier_state}"), "lists no files to publish");
}
