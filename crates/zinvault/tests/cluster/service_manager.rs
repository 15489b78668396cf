//! What a service manager or a container needs of a node and a gateway.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use reqwest::StatusCode;
use rustix::process::Signal;

use crate::harness::{Devnet, list_files, parse_success, run_command, run_failing_command, wait_until};

fn get_status_code(devnet: &Devnet, url: &str, path: &str) -> Option<StatusCode> {
    Some(devnet.http.get(format!("{url}{path}")).send().ok()?.status())
}

fn wait_until_ready(devnet: &Devnet, url: &str) {
    let is_ready = || get_status_code(devnet, url, "/readyz") == Some(StatusCode::OK);
    wait_until(&format!("{url} is ready"), Duration::from_secs(60), is_ready);
    assert_eq!(get_status_code(devnet, url, "/healthz"), Some(StatusCode::OK));
}

#[test]
fn configurations_are_checked_and_a_key_needs_no_writable_directory() {
    let mut devnet = Devnet::start("--operators 4");
    let (config, url) = (devnet.cluster.nodes[0].config.clone(), devnet.cluster.nodes[0].process.url.clone());
    let gateway = devnet.cluster.gateways[0].clone();
    [&url, &gateway.url].into_iter().for_each(|url| wait_until_ready(&devnet, url));
    let gateway_config = &gateway.command[gateway.command.iter().position(|it| it == "--config").unwrap() + 1];
    for (command, config) in [("node", config.as_path()), ("gateway", gateway_config.as_ref())] {
        assert_eq!(run_command(&[&command, &"--check", &"--config", &config])[0]["valid"], true);
        let invalid_config = config.with_file_name("invalid.toml");
        fs::write(&invalid_config, fs::read_to_string(config).unwrap().replace(".key\"", ".missing\"")).unwrap();
        let message = run_failing_command(&[&command, &"--check", &"--config", &invalid_config]);
        assert!(message.contains("cannot read key file"), "{message}");
    }

    devnet.kill_nodes(&[0, 1]);
    let [secret_directory, mark_directory] = ["secret", "marks"].map(|name| config.with_file_name(name));
    [&secret_directory, &mark_directory].into_iter().for_each(|directory| fs::create_dir(directory).unwrap());
    for name in ["node.key", "node.key.mark"] {
        fs::rename(config.with_file_name(name), secret_directory.join(name)).unwrap();
    }
    let text = fs::read_to_string(&config).unwrap().replace("node.key\"", "secret/node.key\"");
    fs::write(&config, format!("mark_dir = 'marks'\n{text}")).unwrap();
    let message = run_failing_command(&[&"node", &"--config", &config]);
    assert!(message.contains("move") && message.contains("secret/node.key.mark"), "{message}");
    fs::rename(secret_directory.join("node.key.mark"), mark_directory.join("node.key.mark")).unwrap();
    fs::set_permissions(secret_directory.join("node.key"), fs::Permissions::from_mode(0o400)).unwrap();

    // The quorum needs node 0, which would abstain without its mark.
    devnet.restart_nodes(&[0]);
    wait_until_ready(&devnet, &url);
    let height = devnet.get_tip_height(2) + 12;
    wait_until("blocks become final", Duration::from_secs(60), || devnet.get_tip_height(0) > height);
    assert_eq!(list_files(&secret_directory), [secret_directory.join("node.key")]);
    let log = fs::read_to_string(&devnet.cluster.nodes[2].process.log).unwrap();
    assert!(!log.contains("new tip"), "{log}");

    devnet.kill_nodes(&[0, 2, 3]);
    devnet.restart_nodes(&[0]);
    wait_until("the node answers", Duration::from_secs(60), || get_status_code(&devnet, &url, "/healthz").is_some());
    let codes = ["/healthz", "/readyz"].map(|path| get_status_code(&devnet, &url, path).unwrap());
    assert_eq!(codes, [StatusCode::OK, StatusCode::SERVICE_UNAVAILABLE]);
}

#[test]
fn node_that_is_stopped_under_load_first_saves_its_uploads() {
    let devnet = Devnet::start("--operators 7");
    let bench = devnet.start_bench("--phases 1200:15 --mean-size 20000");
    wait_until("the load has started", Duration::from_secs(60), || devnet.list_deals().len() > 40);
    let (file_id, _) = devnet.list_deals().pop().unwrap();
    devnet.wait_for_receipt(&file_id);
    let index = devnet.get_holders(&file_id)[0];
    let log_path = &devnet.cluster.nodes[index].process.log;
    devnet.signal_node(index, Signal::TERM);
    let read_log = || fs::read_to_string(log_path).unwrap();
    wait_until("the node stops", Duration::from_secs(60), || read_log().contains("node stopped"));
    assert!(read_log().contains("all accepted uploads are saved"), "{}", read_log());
    parse_success(bench.wait_with_output().unwrap());
    let records = devnet.list_records();
    assert_eq!(records.iter().find(|record| record["type"] == "deals_released"), None);
}
