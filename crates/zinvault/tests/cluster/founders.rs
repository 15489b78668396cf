//! Founders and operators run a network from the commands alone, each on its own address and without `devnet`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use serde_json::Value;
use zinvault_devnet::cluster::ProcessInfo;
use zinvault_devnet::processes::ProcessSet;

use crate::harness::{build_command, compute_file_id, generate_content, parse_success, wait_until};

const TIMEOUT: Duration = Duration::from_secs(180);

/// Each party has its own subdirectory, and commands take only public files from the others'.
struct Site {
    directory: PathBuf,
}

impl Site {
    /// Runs `line`, split at spaces, and returns its last result.
    #[track_caller]
    fn run_line(&self, line: &str) -> Value {
        let output = build_command(&[]).args(line.split_whitespace()).current_dir(&self.directory).output().unwrap();
        parse_success(output).pop().unwrap()
    }

    #[track_caller]
    fn get_field(&self, line: &str, field: &str) -> String {
        self.run_line(line)[field].as_str().unwrap().to_owned()
    }

    fn write_file(&self, path: impl AsRef<Path>, content: impl AsRef<[u8]>) {
        std::fs::write(self.directory.join(path), content).unwrap();
    }

    /// Writes `PARTY/client.toml`, and returns the account's public key.
    fn create_account(&self, party: &str) -> String {
        let public_key = self.get_field(&format!("key generate {party}/account.key"), "public_key");
        self.write_file(format!("{party}/client.toml"), "genesis = '../genesis.json'\nkey_file = 'account.key'\n");
        public_key
    }

    /// Writes `INDEX.json` for a new key `INDEX/KEY_NAME`, and returns the operator id of that key.
    fn describe_operator(&self, index: u8, key_name: &str, owner_key: &str, options: &str) -> String {
        self.run_line(&format!("key generate --node {index}/{key_name}"));
        let line = format!(
            "operator describe --node-key {index}/{key_name} --owner-key {owner_key} --p2p-address 127.0.9.{index}:19001 \
             --url http://127.0.9.{index}:19000 --capacity 2GiB --sealing-rate 2MiB --output {index}.json {options}"
        );
        self.get_field(&line, "operator_id")
    }

    fn start_node(&self, index: u8, host_number: u8, key_settings: &str) -> ProcessSet {
        let config_path = self.directory.join(format!("{index}/node.toml"));
        let config = format!(
            "genesis = '../genesis.json'\ndata_dir = 'data'\nhttp_listen = '127.0.9.{host_number}:19000'\n\
             p2p.listen = '127.0.9.{host_number}:19001'\n{key_settings}\n"
        );
        self.write_file(&config_path, config);
        let command = [env!("CARGO_BIN_EXE_zinvault"), "node", "--config", config_path.to_str().unwrap()];
        let (command, log) = (command.map(str::to_owned).into(), config_path.with_extension("log"));
        let mut processes = ProcessSet::default();
        processes.start_process(&mut ProcessInfo { pid: 0, url: index.to_string(), command, log }).unwrap();
        processes
    }
}

fn wait_until_synced(host_number: u8) {
    let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    let get_status = || http.get(format!("http://127.0.9.{host_number}:19000/v1/status")).send()?.json::<Value>();
    let is_synced = || get_status().is_ok_and(|status| status["synced"] == true && status["finalized_height"] != 0);
    wait_until("the node is synced", TIMEOUT, is_synced);
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "needs all of 127.0.0.0/8 on the loopback interface")]
fn founders_start_a_network_that_operators_join_change_and_leave() {
    let site = Site { directory: tempfile::Builder::new().prefix("zinvault-test-").tempdir().unwrap().keep() };
    println!("the logs are in {}", site.directory.display());
    let describe_founder =
        |index: u8| site.describe_operator(index, "node.key", &site.create_account(&index.to_string()), "");
    let founder_ids = [1, 2, 3, 4].map(describe_founder);
    let treasury_options =
        ["a", "b", "c"].map(|party| format!("--treasury-key {}", site.create_account(party))).join(" ");
    site.write_file("charter.txt", "The charter.\n");
    site.run_line(&format!(
        "genesis 1.json 2.json 3.json 4.json {treasury_options} --founding-file charter.txt --output genesis.json \
         --profile dev --set idle_intervals=1 --set epoch_length=8 --set audit_period_intervals=10 \
         --set retention_ms=3600000 --set volume_bytes=65536"
    ));
    let mut founder_nodes = Vec::from([1, 2, 3, 4].map(|index| site.start_node(index, index, "key_file = 'node.key'")));
    (1..=4).for_each(wait_until_synced);

    // Two of three treasurers fund a records office and a new operator's owner.
    let (office_key, owner_key) = (site.create_account("office"), site.create_account("5"));
    for (sequence, account_key) in [&office_key, &owner_key].into_iter().enumerate() {
        for party in ["a", "c"] {
            site.run_line(&format!(
                "deposit sign --sequence {sequence} --account-key {account_key} --amount 1000000000 --reference wire \
                 --treasury-key {party}/account.key --genesis genesis.json --output {party}.json"
            ));
        }
        assert_eq!(site.run_line("deposit submit a.json c.json --config office/client.toml")["balance"], 1_000_000_000);
    }
    let content = generate_content(1, 300_000);
    let file_id = compute_file_id(&content);
    site.write_file("office/filing.pdf", &content);
    site.run_line("put office/filing.pdf --config office/client.toml");

    // The new operator joins, then moves to another address under a new key.
    let operator_id = site.describe_operator(5, "node.key", &owner_key, "--genesis genesis.json");
    let first_node = site.start_node(5, 5, "key_file = 'node.key'");
    assert_eq!(site.run_line("operator register 5.json --config 5/client.toml")["bond"], 200_000_000);
    site.describe_operator(5, "next.key", &owner_key, "--genesis genesis.json");
    site.run_line(&format!("operator rotate-keys {operator_id} 5.json --config 5/client.toml"));
    let status = site.run_line(&format!(
        "operator update {operator_id} --p2p-address 127.0.9.6:19001 --url http://127.0.9.6:19000 --capacity 3GiB \
         --config 5/client.toml"
    ));
    assert_eq!(status["bond"], 300_000_000);
    drop(first_node);
    let key_settings =
        format!("key_file = 'next.key'\nchain.previous_key_file = 'node.key'\noperator_id = '{operator_id}'");
    let moved_node = site.start_node(5, 6, &key_settings);
    wait_until_synced(6);

    // A founder drains, is paid and stops.
    assert_eq!(
        site.run_line(&format!("operator exit {} --config 1/client.toml", founder_ids[0]))["membership"],
        "draining"
    );
    let get_status =
        |operator_id: &str| site.run_line(&format!("operator status {operator_id} --config office/client.toml"));
    wait_until("the founder has drained", TIMEOUT, || get_status(&founder_ids[0])["membership"] == "unbonding");
    assert!(get_status(&founder_ids[0])["storage_earnings"].as_u64().unwrap() > 0);
    let balance = site.run_line("balance --config 1/client.toml")["balance"].as_u64().unwrap();
    assert!(balance > 0);
    assert_eq!(site.run_line(&format!("withdraw {balance} --reference bank --config 1/client.toml"))["balance"], 0);
    founder_nodes.remove(0);

    // The office continues under a new key, and the new operator holds audited copies.
    site.run_line("key generate office/next.key");
    let account_id = site.get_field("key rotate office/next.key --config office/client.toml", "account_id");
    site.write_file(
        "office/client.toml",
        format!("genesis = '../genesis.json'\nkey_file = 'next.key'\naccount_id = '{account_id}'"),
    );
    site.write_file("office/second.pdf", generate_content(2, 1_000));
    site.run_line("put office/second.pdf --config office/client.toml");
    site.run_line(&format!("get {file_id} --config office/client.toml --output copy.pdf"));
    assert!(std::fs::read(site.directory.join("copy.pdf")).unwrap() == content);
    // Each file fills a volume, so that the turn of the new operator's volumes comes.
    let mut seeds = 3..;
    wait_until("the new operator holds a file", TIMEOUT, || {
        site.write_file("office/further.pdf", generate_content(seeds.next().unwrap(), 65_536));
        site.run_line("put office/further.pdf --config office/client.toml");
        let file_id = compute_file_id(&std::fs::read(site.directory.join("office/further.pdf")).unwrap());
        site.run_line(&format!("status {file_id} --config office/client.toml"))["replicas"]
            .to_string()
            .contains(&operator_id)
    });
    wait_until("the new operator passes an audit", TIMEOUT, || get_status(&operator_id)["passed_audit_count"] != 0);
    assert_eq!(get_status(&operator_id)["failed_audit_count"], 0);

    drop((founder_nodes, moved_node));
    std::fs::remove_dir_all(site.directory).unwrap();
}
