//! Compares a reader that has only its key with a model, after each operation of a seeded sequence on real processes.
//!
//! The client's `catalog::tests::model` covers the passing of terms, changes of retention and unreachable entries.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::Stdio;

use rand::rngs::StdRng;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use reqwest::Method;
use rustix::process::Signal;
use serde_json::Value;
use zinvault_client::config::{ClientConfig, GatewayConfig, write_toml_file};
use zinvault_devnet::processes::signal_if_running;

use super::s3_client::build_s3_request;
use crate::harness::{Devnet, compute_file_id, list_files, parse_success, poll_until};
use crate::records_office::{build_client_command, write_file};

const DIRECTORIES: [&str; 2] = ["land", "maps"];
const OPERATIONS: [fn(&mut Scenario, &str); 11] = [
    Scenario::put_directory,
    Scenario::put_file,
    Scenario::upload_file,
    Scenario::put_object,
    Scenario::copy_object,
    Scenario::delete_object,
    Scenario::kill_put,
    Scenario::kill_gateway,
    Scenario::renew_file,
    Scenario::toggle_renewal_rule,
    Scenario::rotate_key,
];

#[derive(Default)]
struct Model {
    contents: BTreeMap<String, String>,
    /// The path and the file id of each version.
    versions: BTreeSet<(String, String)>,
    /// The versions of killed writers, which may be listed or not.
    optional_versions: BTreeSet<(String, String)>,
    /// The `recorded_at` of each file's first deal.
    filing_dates: BTreeMap<String, Value>,
    stopped_directories: BTreeSet<String>,
}

struct Scenario {
    devnet: Devnet,
    model: Model,
    random: StdRng,
}

fn get_directory(path: &str) -> &str {
    path.split_once('/').unwrap().0
}

fn get_version(row: &Value) -> (String, String) {
    (row["path"].as_str().unwrap().to_owned(), row["file_id"].as_str().unwrap().to_owned())
}

impl Scenario {
    /// Writes the configuration of a machine. `data_dir` is `None` for one without a cache.
    fn write_config(&self, data_dir: Option<&str>) -> PathBuf {
        let config = ClientConfig::read_file(&self.devnet.cluster.clients[0].config).unwrap();
        let (path, data_dir) = (self.devnet.get_path("machine.toml"), data_dir.map(|name| self.devnet.get_path(name)));
        write_toml_file(&path, &ClientConfig { data_dir, ..config }).unwrap();
        path
    }

    #[track_caller]
    fn run_command(&self, data_dir: Option<&str>, arguments: &str) -> Vec<Value> {
        parse_success(build_client_command(&self.devnet, &self.write_config(data_dir), arguments).output().unwrap())
    }

    fn set_content(&mut self, path: &str, content: &str) {
        self.model.contents.insert(path.into(), content.into());
        self.model.versions.insert((path.into(), compute_file_id(content.as_bytes())));
    }

    /// Gives `path` new bytes in the model, or the current bytes of any path.
    fn choose_content(&mut self, path: &str) -> String {
        let stored = self.model.contents.values().choose(&mut self.random).cloned();
        let content = stored.filter(|_| self.random.random()).unwrap_or(self.random.random::<u64>().to_string());
        self.set_content(path, &content);
        content
    }

    /// Makes `path` the only file of its local directory, and returns the command that stores the directory.
    fn prepare_directory(&self, path: &str, content: &str) -> String {
        drop(std::fs::remove_dir_all(self.devnet.get_path(get_directory(path))));
        write_file(&self.devnet.get_path(path), content.as_bytes());
        format!("put {0} --as {0}", get_directory(path))
    }

    fn put_directory(&mut self, path: &str) {
        let content = self.choose_content(path);
        self.run_command(Some("office"), &self.prepare_directory(path, &content));
    }

    fn put_file(&mut self, path: &str) {
        write_file(&self.devnet.get_path("single"), self.choose_content(path).as_bytes());
        self.run_command(Some("office"), &format!("put single --as {path}"));
    }

    /// Returns the path at which the gateway answers for the upload and its name.
    fn start_upload(&mut self, path: &str) -> String {
        let content = self.choose_content(path);
        let request = self.devnet.build_upload(&self.devnet.cluster.clients[0].token, content.as_bytes());
        let body: Value = request.query(&[("name", path)]).send().unwrap().error_for_status().unwrap().json().unwrap();
        let [file_id, name_id] = ["file_id", "name_id"].map(|field| body[field].as_str().unwrap());
        format!("/v1/files/{file_id}/receipt?name_id={name_id}&wait_ms=120000")
    }

    fn wait_for_upload(&self, receipt_path: &str) {
        assert_eq!(self.devnet.build_get(receipt_path).send().unwrap().status(), 200);
    }

    fn upload_file(&mut self, path: &str) {
        let receipt_path = self.start_upload(path);
        self.wait_for_upload(&receipt_path);
    }

    fn send_s3_request(&self, method: Method, path: &str, body: &str, copy_source: Option<&str>) {
        let response = build_s3_request(&self.devnet, 0, method, path, body.as_bytes(), copy_source).send().unwrap();
        assert!(response.status().is_success(), "{}", response.text().unwrap());
    }

    fn put_object(&mut self, path: &str) {
        let content = self.choose_content(path);
        self.send_s3_request(Method::PUT, path, &content, None);
    }

    fn copy_object(&mut self, path: &str) {
        let sources = self.model.contents.clone().into_iter().filter(|(source, _)| source != path);
        let Some((source, content)) = sources.choose(&mut self.random) else { return };
        self.send_s3_request(Method::PUT, path, "", Some(&source));
        self.set_content(path, &content);
    }

    fn delete_object(&mut self, path: &str) {
        self.send_s3_request(Method::DELETE, path, "", None);
        self.model.contents.remove(path);
    }

    /// Kills a `put` at a random step. Another machine then confirms the old content, before the outbox is adopted.
    fn kill_put(&mut self, path: &str) {
        self.put_directory(path);
        let (old_content, content) = (self.model.contents[path].clone(), self.random.random::<u64>().to_string());
        self.model.optional_versions.insert((path.into(), compute_file_id(content.as_bytes())));
        let (config, arguments) = (self.write_config(Some("office")), self.prepare_directory(path, &content));
        let (balance, step_index) = (self.devnet.get_balance(), self.random.random_range(0..3));
        let mut child = build_client_command(&self.devnet, &config, &arguments)
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .unwrap();
        poll_until(super::TIMEOUT, || {
            let files = list_files(&self.devnet.get_path("office"));
            let mut logs = files.iter().filter(|file| file.extension().is_some_and(|it| it == "outbox"));
            let has_reached_step = match step_index {
                0 => self.devnet.get_balance() < balance,
                1 => logs.next().is_some(),
                _ => logs.any(|log| log.metadata().is_ok_and(|it| it.permissions().readonly())),
            };
            (has_reached_step || child.try_wait().unwrap().is_some()).then_some(())
        });
        child.kill().unwrap();
        child.wait().unwrap();
        self.run_command(Some("branch"), &self.prepare_directory(path, &old_content));
        self.toggle_renewal_rule(path);
    }

    /// Kills the gateway after a 202. After a later write of the path, it restores that spool.
    fn kill_gateway(&mut self, path: &str) {
        let receipt_path = self.start_upload(path);
        signal_if_running(&self.devnet.cluster.gateways[0], Signal::STOP).unwrap();
        let files = list_files(&self.read_gateway_config().data_dir.join("spool")).into_iter();
        let backup = Vec::from_iter(files.map(|file| (std::fs::read(&file).unwrap(), file)));
        self.devnet.crash_and_restart_gateway();
        self.wait_for_upload(&receipt_path);
        if self.random.random() {
            self.put_object(path)
        } else {
            self.delete_object(path)
        }
        signal_if_running(&self.devnet.cluster.gateways[0], Signal::STOP).unwrap();
        std::fs::remove_dir_all(self.read_gateway_config().data_dir.join("spool")).unwrap();
        backup.iter().for_each(|(bytes, file)| write_file(file, bytes));
        self.devnet.crash_and_restart_gateway();
        self.wait_for_upload(&receipt_path);
    }

    fn renew_file(&mut self, _: &str) {
        let (_, file_id) = self.model.versions.iter().choose(&mut self.random).unwrap();
        self.run_command(None, &format!("renew --force {file_id}"));
    }

    fn toggle_renewal_rule(&mut self, path: &str) {
        let (directory, stopped_directories) = (get_directory(path), &mut self.model.stopped_directories);
        let option = if stopped_directories.remove(directory) { "resume" } else { "stop" };
        stopped_directories.extend((option == "stop").then(|| directory.to_owned()));
        self.run_command(Some("office"), &format!("renew --{option} {directory}"));
    }

    fn get_gateway_config_path(&self) -> &Path {
        Path::new(self.devnet.cluster.gateways[0].command.last().unwrap())
    }

    fn read_gateway_config(&self) -> GatewayConfig {
        GatewayConfig::read_file(self.get_gateway_config_path()).unwrap()
    }

    fn rotate_key(&mut self, _: &str) {
        super::rotate_key(&self.devnet);
        let client = ClientConfig::read_file(&self.devnet.cluster.clients[0].config).unwrap();
        let mut config = self.read_gateway_config();
        (config.accounts[0].key_file, config.accounts[0].account_id) = (client.key_file.unwrap(), client.account_id);
        write_toml_file(self.get_gateway_config_path(), &config).unwrap();
        self.devnet.crash_and_restart_gateway();
    }

    fn check_reader(&mut self, context: &str) {
        let mut rows = self.run_command(None, "ls --versions");
        rows.retain(|row| row["deleted"] != true);
        let (expiries, model) =
            (self.run_command(None, "expiries --within 100years --receipt-dir none"), &mut self.model);
        let expected = model.contents.iter().map(|(path, content)| (path.clone(), compute_file_id(content.as_bytes())));
        let current_versions = rows.iter().filter(|row| row["current"] == true).map(get_version);
        assert_eq!(Vec::from_iter(current_versions), Vec::from_iter(expected), "{context}");
        let versions = BTreeSet::from_iter(rows.iter().map(get_version));
        assert_eq!(&versions - &model.optional_versions, model.versions, "{context}");
        for row in &rows {
            let (file_id, date) = (get_version(row).1, &row["deals"][0]["recorded_at"]);
            assert!(date.is_string(), "{context}: {row}");
            assert_eq!(model.filing_dates.entry(file_id.clone()).or_insert(date.clone()), date, "{context}: {row}");
            let mut paths = versions.iter().filter(|version| version.1 == file_id).map(|(path, _)| path);
            let is_renewed = paths.any(|path| !model.stopped_directories.contains(get_directory(path)));
            let expiry = expiries.iter().find(|expiry| expiry["file_id"] == file_id).expect(context);
            assert_eq!(
                (&expiry["expires_at"], &expiry["renew"]),
                (&row["expires_at"], &is_renewed.into()),
                "{context}"
            );
        }
    }
}

fn run_scenario(seed: u64) {
    let devnet = Devnet::start("--operators 4 --clients 1");
    let mut scenario = Scenario { devnet, model: Model::default(), random: StdRng::seed_from_u64(seed) };
    for directory in DIRECTORIES {
        scenario.send_s3_request(Method::PUT, directory, "", None);
        scenario.upload_file(&format!("{directory}/0"));
    }
    let mut indices = Vec::from_iter(0..OPERATIONS.len());
    indices.shuffle(&mut scenario.random);
    for index in indices {
        let path =
            format!("{}/{}", DIRECTORIES[scenario.random.random_range(0..2)], scenario.random.random_range(0..2));
        OPERATIONS[index](&mut scenario, &path);
        scenario.check_reader(&format!("seed {seed}, operation {index} on {path}"));
    }
    for (file_id, date) in &scenario.model.filing_dates {
        scenario.run_command(None, &format!("export-receipt {file_id} --output {file_id}.json"));
        let receipt = std::fs::read(scenario.devnet.get_path(&format!("{file_id}.json"))).unwrap();
        assert_eq!(&serde_json::from_slice::<Value>(&receipt).unwrap()["recorded_at"], date, "seed {seed}");
    }
}

/// `MODEL_SEED` selects another sequence.
#[test]
fn paths_versions_and_filing_dates_match_a_model() {
    run_scenario(std::env::var("MODEL_SEED").map_or(0, |seed| seed.parse().unwrap()));
}
