//! A records office's work through the command line: quote, store, resume, list, restore, export and renew.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use serde_json::Value;
use zinvault_client::config::{ClientConfig, write_toml_file};

use crate::harness::{
    Devnet, build_command, compute_file_id, generate_content, list_files, parse_success, run_command,
    run_failing_command, wait_until,
};

/// Builds a command that runs in the test's directory with the configuration file `config`.
pub fn build_client_command(devnet: &Devnet, config: &Path, arguments: &str) -> Command {
    let mut command = build_command(&[]);
    command.args(arguments.split_whitespace()).arg("--config").arg(config).current_dir(devnet.get_path(""));
    command
}

#[track_caller]
pub fn run_as_first_client(devnet: &Devnet, arguments: &str) -> Vec<Value> {
    parse_success(build_client_command(devnet, &devnet.cluster.clients[0].config, arguments).output().unwrap())
}

pub fn write_file(path: &Path, content: &[u8]) {
    std::fs::create_dir_all(path.parent().unwrap()).unwrap();
    std::fs::write(path, content).unwrap();
}

pub fn read_tree(root: &Path) -> BTreeMap<PathBuf, String> {
    let hash_file =
        |path: PathBuf| (path.strip_prefix(root).unwrap().to_owned(), compute_file_id(&std::fs::read(path).unwrap()));
    list_files(root).into_iter().map(hash_file).collect()
}

#[test]
fn interrupted_put_costs_the_quote_and_the_key_alone_restores_the_tree() {
    let devnet = Devnet::start("--operators 4");
    let (root, config_path) = (devnet.get_path("records"), &devnet.cluster.clients[0].config);
    let names =
        [&b"with space"[..], b"line\nbreak", b"\xff\xfe/latin\xe9", "caf\u{e9}".as_bytes(), "cafe\u{301}".as_bytes()];
    for (index, name) in names.into_iter().enumerate() {
        write_file(&root.join(OsStr::from_bytes(name)), &generate_content(1000, index * 400_000));
    }
    for index in 0..100 {
        write_file(&root.join(format!("cases/{}/{index}.pdf", index % 7)), &generate_content(index / 2, 3000));
    }
    let initial_balance = devnet.get_balance();
    let quote = &run_as_first_client(&devnet, "put records --dry-run")[0];
    assert!(quote["file_count"] == 105 && quote["new_file_count"] == 55, "{quote}");

    let mut child = build_client_command(&devnet, config_path, "put records").stderr(Stdio::null()).spawn().unwrap();
    wait_until("deals are paid", devnet.get_intervals(90), || devnet.get_balance() < initial_balance);
    child.kill().unwrap();
    assert!(!child.wait().unwrap().success());
    let mut expected_balance = initial_balance;
    let mut assert_put_price = |price: &Value| {
        assert_eq!(run_as_first_client(&devnet, "put records").len(), 105);
        expected_balance -= price.as_u64().unwrap();
        assert_eq!(run_as_first_client(&devnet, "balance")[0]["balance"], expected_balance);
    };
    assert_put_price(&quote["price"]);
    let quote = &run_as_first_client(&devnet, "put records --dry-run --receipt-dir none")[0];
    assert!(
        quote["new_file_count"] == 0 && quote["price"].as_u64() < Some(1_500 + 105 * 21),
        "one small entry: {quote}"
    );
    assert_put_price(&quote["price"]);

    let ClientConfig { genesis, key_file, .. } = ClientConfig::read_file(config_path).unwrap();
    let new_config_path = devnet.get_path("key-only.toml");
    write_toml_file(&new_config_path, &ClientConfig { genesis, key_file, ..ClientConfig::default() }).unwrap();
    let run_with_key_only =
        |arguments| parse_success(build_client_command(&devnet, &new_config_path, arguments).output().unwrap());
    assert_eq!(run_with_key_only("ls").len(), 105);
    let restored = run_with_key_only("restore --output restored --receipt-dir restored-receipts");
    assert_eq!(read_tree(&devnet.get_path("restored/records")), read_tree(&root));

    let report = restored.iter().find(|report| report["path"] == "restored/records/line\nbreak").unwrap();
    run_as_first_client(
        &devnet,
        &format!("export-receipt {} --output alone.json", report["receipt_path"].as_str().unwrap()),
    );
    let (receipt_path, genesis) = (devnet.get_path("alone.json"), &devnet.cluster.genesis);
    run_command(&[&"verify", &receipt_path, &"--genesis", genesis, &"--file", &root.join("line\nbreak")]);
    let error =
        run_failing_command(&[&"verify", &receipt_path, &"--genesis", genesis, &"--file", &root.join("with space")]);
    assert!(error.contains("does not match the receipt"), "{error}");
}

#[test]
fn failed_files_are_named_and_later_runs_extend_the_listing() {
    let devnet = Devnet::start("--operators 4");
    let config_path = &devnet.cluster.clients[0].config;
    write_file(&devnet.get_path("office/kept"), b"kept");
    write_file(&devnet.get_path("office/edited"), b"first version");
    std::os::unix::fs::symlink("missing", devnet.get_path("office/dangling")).unwrap();
    std::fs::hard_link(ClientConfig::read_file(config_path).unwrap().key_file.unwrap(), devnet.get_path("office/key"))
        .unwrap();
    let output = build_client_command(&devnet, config_path, "put office absent").output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && stderr.contains("office/dangling") && stderr.contains("absent"), "{stderr}");

    ["office/dangling", "office/kept"].iter().for_each(|name| std::fs::remove_file(devnet.get_path(name)).unwrap());
    write_file(&devnet.get_path("office/edited"), b"second version");
    run_as_first_client(&devnet, "put office");
    let list_file_ids = |arguments: &str| -> Vec<_> {
        run_as_first_client(&devnet, arguments).iter().map(|entry| entry["file_id"].clone()).collect()
    };
    assert_eq!(list_file_ids("ls"), [compute_file_id(b"second version"), compute_file_id(b"kept")]);
    let manifests = run_as_first_client(&devnet, "ls --manifests");
    let arguments = format!("ls --manifest {}", manifests[1]["manifest_id"].as_str().unwrap());
    assert_eq!(list_file_ids(&arguments), [compute_file_id(b"first version"), compute_file_id(b"kept")]);
}

#[test]
fn renewal_extends_the_term_at_the_quoted_price() {
    let devnet = Devnet::start("--operators 4");
    write_file(&devnet.get_path("deed"), b"a deed");
    let initial_balance = devnet.get_balance();
    let stored = &run_as_first_client(&devnet, "put deed")[0];
    assert!(run_as_first_client(&devnet, "expiries --within 1day").is_empty());
    assert_eq!(run_as_first_client(&devnet, "expiries --within 20years")[0]["expires_at"], stored["expires_at"]);

    let price = run_as_first_client(&devnet, "renew --within 20years --dry-run")[0]["price"].as_u64().unwrap();
    let balance = devnet.get_balance();
    let renewed = &run_as_first_client(&devnet, &format!("renew {}", compute_file_id(b"a deed")))[0];
    assert!(renewed["expires_at"].as_str() > stored["expires_at"].as_str());
    assert_eq!(run_as_first_client(&devnet, "expiries --within 20years")[0]["expires_at"], renewed["expires_at"]);
    let file_id = compute_file_id(b"a deed");
    assert_eq!(run_as_first_client(&devnet, &format!("renew {file_id}"))[0]["renewed"], false);
    assert_eq!(devnet.get_balance(), balance - price);
    let statement = run_as_first_client(&devnet, "statement");
    let types: Vec<_> = statement.iter().map(|line| line["type"].as_str().unwrap()).collect();
    assert!(
        types == ["genesis", "deal", "catalog", "catalog", "deal", "catalog"]
            && statement[0]["amount"] == initial_balance
    );

    let first_receipt = std::fs::read(stored["receipt_path"].as_str().unwrap()).unwrap();
    assert_eq!(serde_json::from_slice::<Value>(&first_receipt).unwrap()["expires_at"], stored["expires_at"]);
    assert_eq!(devnet.wait_for_receipt(&file_id)["expires_at"], stored["expires_at"]);

    run_as_first_client(&devnet, "checkpoint --output checkpoint.json");
    let (receipt_path, checkpoint_path) =
        (renewed["receipt_path"].as_str().unwrap(), devnet.get_path("checkpoint.json"));
    run_command(&[&"verify", &receipt_path, &"--genesis", &devnet.cluster.genesis, &"--checkpoint", &checkpoint_path]);
}

#[test]
fn restore_waits_for_the_receipt_of_a_listed_file() {
    let devnet = Devnet::start("--operators 4 --set confirmation_depth=32");
    devnet.start_upload(b"deed");
    wait_until("the file is listed", devnet.get_intervals(240), || !run_as_first_client(&devnet, "ls").is_empty());
    assert_eq!(run_as_first_client(&devnet, "restore --output restored")[0]["file_id"], compute_file_id(b"deed"));
}

#[test]
fn put_of_a_renewed_file_saves_its_first_receipt_in_a_new_directory() {
    let devnet = Devnet::start("--operators 4");
    write_file(&devnet.get_path("land/deed"), b"deed");
    let stored = run_as_first_client(&devnet, "put land").remove(0);
    assert_eq!(run_as_first_client(&devnet, "renew --within 20years")[0]["renewed"], true);
    for arguments in ["put land --receipt-dir second", "put land/deed --receipt-dir third"] {
        let repeated = run_as_first_client(&devnet, arguments).remove(0);
        let receipt = std::fs::read(repeated["receipt_path"].as_str().unwrap()).unwrap();
        assert_eq!(serde_json::from_slice::<Value>(&receipt).unwrap()["expires_at"], stored["expires_at"]);
    }
}

#[test]
fn unchanged_put_succeeds_with_an_empty_balance() {
    let devnet = Devnet::start("--operators 4");
    write_file(&devnet.get_path("land/deed"), b"deed");
    run_as_first_client(&devnet, "put land");
    let balance = run_as_first_client(&devnet, "balance").remove(0);
    run_as_first_client(&devnet, &format!("withdraw {} --reference all", balance["balance"]));
    assert_eq!(run_as_first_client(&devnet, "put land")[0]["file_id"], compute_file_id(b"deed"));
}
