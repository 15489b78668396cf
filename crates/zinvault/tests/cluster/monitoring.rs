//! The alert rules and the dashboard in `deploy/`, against a real Prometheus that scrapes a local network with faults.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};
use zinvault_devnet::cluster::ProcessInfo;
use zinvault_devnet::processes::{ProcessSet, signal_if_running};

use crate::harness::{Devnet, generate_content, poll_until, run_command, wait_until};

const TIMEOUT: Duration = Duration::from_secs(120);
const ALERTS: &str = include_str!("../../../../deploy/prometheus/alerts.yml");
const DASHBOARD: &str = include_str!("../../../../deploy/grafana-dashboard.json");

struct Prometheus {
    url: String,
    http: reqwest::blocking::Client,
    _process: ProcessSet,
}

impl Prometheus {
    /// Alerts fire without their delays, and their ranges of five minutes last ten seconds.
    fn start(devnet: &Devnet, node_targets: &[String], gateway_target: &str) -> Self {
        let rules = Vec::from_iter(ALERTS.lines().filter(|line| !line.trim_start().starts_with("for:")));
        fs::write(devnet.get_path("alerts.yml"), rules.join("\n").replace("[5m]", "[10s]")).unwrap();
        let config = include_str!("../../../../deploy/prometheus/prometheus.yml")
            .replace("15s", "2s")
            .replace("[\"localhost:9000\"]", &json!(node_targets).to_string())
            .replace("localhost:9100", gateway_target);
        fs::write(devnet.get_path("prometheus.yml"), config).unwrap();
        let address = format!("127.0.0.1:{}", devnet.unused_port + 2);
        let command = vec![
            "prometheus".to_owned(),
            format!("--config.file={}", devnet.get_path("prometheus.yml").display()),
            format!("--storage.tsdb.path={}", devnet.get_path("prometheus").display()),
            format!("--web.listen-address={address}"),
        ];
        let (url, log, mut process) =
            (format!("http://{address}"), devnet.get_path("prometheus.log"), ProcessSet::default());
        process.start_process(&mut ProcessInfo { pid: 0, url: url.clone(), command, log }).unwrap();
        Self { url, http: devnet.http.clone(), _process: process }
    }

    /// Returns the series of `expression`, or none while the server starts.
    fn run_query(&self, expression: &str) -> Vec<Value> {
        let mut url = reqwest::Url::parse(&format!("{}/api/v1/query", self.url)).unwrap();
        url.query_pairs_mut().append_pair("query", expression);
        let Ok(response) = self.http.get(url).send().and_then(|it| it.json::<Value>()) else { return Vec::new() };
        assert_eq!(response["status"], "success", "{expression}: {response}");
        response["data"]["result"].as_array().unwrap().clone()
    }

    /// Lists the name and the instance of each alert whose labels match `selector`.
    fn list_alerts(&self, selector: &str) -> BTreeSet<(String, String)> {
        let get_label = |series: &Value, name: &str| series["metric"][name].as_str().unwrap().to_owned();
        let series = self.run_query(&format!("ALERTS{{{selector}}}"));
        series.iter().map(|it| (get_label(it, "alertname"), get_label(it, "instance"))).collect()
    }

    #[track_caller]
    fn wait_for_alert(&self, name: &str, instance: &str) {
        let expected = (format!("Zinvault{name}"), instance.to_owned());
        wait_until(&format!("{expected:?} fires"), TIMEOUT, || self.list_alerts("").contains(&expected));
    }
}

/// Lists each query of the dashboard, and each metric that a rule names.
fn list_expressions() -> Vec<String> {
    let dashboard: Value = serde_json::from_str(DASHBOARD).unwrap();
    let targets = dashboard["panels"].as_array().unwrap().iter().flat_map(|it| it["targets"].as_array()).flatten();
    let queries = targets.map(|target| {
        let query = target["expr"].as_str().unwrap();
        query.replace("$node", ".+").replace("$gateway", ".+").replace("$__rate_interval", "5m")
    });
    let words = ALERTS.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    queries.chain(words.filter(|word| word.starts_with("zinvault_")).map(str::to_owned)).collect()
}

fn edit_config(path: &Path, first_line: &str, sections: &str) {
    fs::write(path, format!("{first_line}\n{}\n{sections}", fs::read_to_string(path).unwrap())).unwrap();
}

#[test]
#[ignore = "needs Prometheus; .ci/run installs it and runs it"]
fn every_panel_has_data_and_each_fault_fires_its_alert() {
    let mut devnet = Devnet::start("--operators 5");
    let mut targets = Vec::from_iter(devnet.cluster.nodes.iter().map(|node| node.process.url.replace("http://", "")));
    let (gateway, gateway_target) =
        (devnet.cluster.gateways[0].clone(), format!("127.0.0.1:{}", devnet.unused_port + 1));
    targets[0] = format!("127.0.0.1:{}", devnet.unused_port);
    let disks =
        String::from_iter(["a", "b"].map(|it| format!("[[storage.disks]]\npath = {:?}\n", devnet.get_path(it))));
    edit_config(&devnet.cluster.nodes[0].config, &format!("private_listen = '{}'", targets[0]), &disks);
    // This limit is below the least sealing rate.
    edit_config(&devnet.cluster.nodes[4].config, "", "[bandwidth]\nsend_bytes_per_second = 2_000_000\n");
    let gateway_config = &gateway.command[gateway.command.iter().position(|it| it == "--config").unwrap() + 1];
    edit_config(gateway_config.as_ref(), &format!("private_listen = '{gateway_target}'"), "");
    devnet.resume_network();
    let prometheus = Prometheus::start(&devnet, &targets, &gateway_target);
    prometheus.wait_for_alert("OperatorGetsNoWork", &targets[4]);
    devnet.save_file(&generate_content(0, 10_000));
    assert_eq!(devnet.get_metric(0, "synced"), None, "http_listen serves the metrics");

    let mut expressions = list_expressions();
    assert!(expressions.len() > 70);
    poll_until(TIMEOUT, || {
        expressions.retain(|expression| prometheus.run_query(expression).is_empty());
        expressions.is_empty().then_some(())
    });
    assert_eq!(expressions, [""; 0], "these have no data");
    wait_until("no critical alert fires", TIMEOUT, || prometheus.list_alerts("severity=\"critical\"").is_empty());

    let owner_config = devnet.cluster.nodes[1].config.with_file_name("owner.toml");
    run_command(&[&"operator", &"maintenance", &"--for", &"10m", &"--config", &owner_config]);
    wait_until("the maintenance is scraped", TIMEOUT, || {
        !prometheus.run_query("zinvault_operator_maintenance == 1").is_empty()
    });
    devnet.kill_nodes(&[1]);
    fs::rename(devnet.get_path("a"), devnet.get_path("detached")).unwrap();
    prometheus.wait_for_alert("MaintenanceOverrun", &targets[1]);
    prometheus.wait_for_alert("DiskFault", &targets[0]);

    // Without a second node, the others are no quorum.
    devnet.kill_nodes(&[2]);
    devnet.start_upload(&generate_content(1, 10_000));
    prometheus.wait_for_alert("NodeDown", &targets[2]);
    assert!(prometheus.list_alerts(&format!("alertname=\"ZinvaultNodeDown\",instance=\"{}\"", targets[1])).is_empty());
    prometheus.wait_for_alert("FinalityStalled", &targets[0]);
    prometheus.wait_for_alert("ReceiptsPaused", &gateway_target);
    devnet.kill_nodes(&[3, 4]);
    signal_if_running(&devnet.cluster.gateways[0], Signal::KILL).unwrap();
    prometheus.wait_for_alert("NodeHasNoPeers", &targets[0]);
    prometheus.wait_for_alert("GatewayDown", &gateway_target);
    let failures = prometheus.http.get(format!("{}/api/v1/rules", prometheus.url)).send().unwrap().text().unwrap();
    assert!(!failures.contains("\"health\":\"err\""), "{failures}");
}
