//! Processes in the environments that hosts give them: few file descriptors, a full log disk, a proxy, other files.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::time::Duration;

use rustix::process::{Resource, Signal, getrlimit};
use serde_json::Value;
use zinvault_client::config::ClientConfig;
use zinvault_client::{Availability, Client};
use zinvault_devnet::cluster::ProcessInfo;
use zinvault_devnet::processes::ProcessSet;

use crate::harness::{
    Devnet, build_command, generate_content, parse_success, poll_until, run_failing_command, wait_until,
};

/// Runs its arguments with 256 file descriptors, and with a stderr on which every write fails.
const RESTRICTED_SHELL: [&str; 4] = ["bash", "-c", r#"ulimit -n 256 && exec "$@" 2>/dev/full"#, "bash"];

#[test]
fn processes_work_within_their_environment() {
    let mut devnet = Devnet::start("--operators 7");
    check_restricted_processes(&mut devnet);
    check_stalled_log_reader(&mut devnet);
    check_gateway_without_descriptors(&mut devnet);
    check_proxy(&devnet);
    check_documented_node(&devnet);
    check_status_without_holders(&devnet);
}

fn check_restricted_processes(devnet: &mut Devnet) {
    devnet.kill_nodes(&[0]);
    devnet.cluster.nodes[0].process.command.splice(..0, RESTRICTED_SHELL.map(String::from));
    devnet.restart_nodes(&[0]);
    devnet.cluster.nodes[0].process.command.drain(..RESTRICTED_SHELL.len());
    let is_synced = || devnet.get_node_json(0, "/v1/status").is_some_and(|status| status["synced"] == true);
    wait_until("node 0 is synced", Duration::from_secs(60), is_synced);
    let node = &devnet.cluster.nodes[0];
    let addresses = [node.process.url.replace("http://", ""), format!("127.0.0.1:{}", node.p2p_port)];
    let _idle_connections: Vec<_> = (0..600).map(|index| TcpStream::connect(&addresses[index % 2]).unwrap()).collect();

    let directory = devnet.get_path("files");
    std::fs::create_dir(&directory).unwrap();
    (0..400).for_each(|seed| std::fs::write(directory.join(seed.to_string()), generate_content(seed, 100)).unwrap());
    let mut command = Command::new(RESTRICTED_SHELL[0]);
    command.args(&RESTRICTED_SHELL[1..]).args([env!("CARGO_BIN_EXE_zinvault"), "put", "files", "--json", "--config"]);
    parse_success(command.arg(&devnet.cluster.clients[0].config).current_dir(devnet.get_path("")).output().unwrap());
    let height = devnet.get_tip_height(1);
    // A node that is short of descriptors may close this request's connection.
    let get_height = || devnet.get_node_json(0, "/v1/status")?["tip_height"].as_u64();
    wait_until("node 0 follows the chain", Duration::from_secs(30), || get_height() >= Some(height));
}

fn check_stalled_log_reader(devnet: &mut Devnet) {
    devnet.kill_nodes(&[1]);
    let (mut reader, mut writer) = std::io::pipe().unwrap();
    let (mut command, node_command) = (Command::new(env!("CARGO_BIN_EXE_zinvault")), &devnet.cluster.nodes[1].process);
    let mut child = command.args(&node_command.command[1..]).stderr(writer.try_clone().unwrap()).spawn().unwrap();
    drop(command);
    let filling = std::thread::spawn(move || writer.write_all(&vec![b'\n'; 2 << 20]));
    devnet.save_file(b"a filing that makes blocks");
    let height = devnet.get_tip_height(2) + 1;
    let get_height = || devnet.get_node_json(1, "/v1/status").and_then(|status| status["tip_height"].as_u64());
    let result = poll_until(Duration::from_secs(60), || get_height().filter(|it| *it >= height));

    rustix::process::kill_process(rustix::process::Pid::from_child(&child), Signal::TERM).unwrap();
    let mut log = String::new();
    reader.read_to_string(&mut log).unwrap();
    assert!(child.wait().unwrap().success() && filling.join().unwrap().is_ok());
    assert!(result.is_some() && log.contains("node started") && log.contains("node stopped"), "{}", log.trim());
    devnet.restart_nodes(&[1]);
}

fn check_gateway_without_descriptors(devnet: &mut Devnet) {
    let gateway = devnet.cluster.gateways[0].clone();
    let set_file_limit = |limit| {
        let limits = rustix::process::Rlimit { current: limit, ..getrlimit(Resource::Nofile) };
        rustix::process::prlimit(rustix::process::Pid::from_raw(gateway.pid as i32), Resource::Nofile, limits).unwrap()
    };
    let open_count = std::fs::read_dir(format!("/proc/{}/fd", gateway.pid)).unwrap().count() as u64;
    let original_limit = set_file_limit(Some(open_count + 100)).current;
    let address = gateway.url.replace("http://", "");
    let _idle_connections = Vec::from_iter((0..200).map(|_| TcpStream::connect(&address).unwrap()));
    let is_logged = || std::fs::read_to_string(&gateway.log).unwrap().contains("Too many open files");
    wait_until("the gateway logs the shortage", Duration::from_secs(30), is_logged);
    let new_client = reqwest::blocking::Client::builder().no_proxy().timeout(Duration::from_secs(60)).build().unwrap();
    assert!(new_client.get(format!("{}/v1/status", gateway.url)).send().unwrap().status().is_success());
    set_file_limit(original_limit);
}

fn check_proxy(devnet: &Devnet) {
    let (proxy, (sender, request_lines)) = (TcpListener::bind("127.0.0.1:0").unwrap(), std::sync::mpsc::channel());
    let mut command = build_command(&[&"status", &"--config", &devnet.cluster.clients[0].config]);
    command.env_clear().env("http_proxy", format!("http://localhost:{}", proxy.local_addr().unwrap().port()));
    std::thread::spawn(move || {
        let lines = proxy.incoming().filter_map(|socket| BufReader::new(socket.ok()?).lines().next()?.ok());
        lines.map(|line| sender.send(line)).find(Result::is_err)
    });
    parse_success(command.env("no_proxy", "127.0.0.1").output().unwrap());
    assert!(request_lines.try_recv().is_err());
    assert!(!command.env_remove("no_proxy").output().unwrap().status.success());
    assert!(request_lines.recv_timeout(Duration::from_secs(30)).unwrap().contains(" http://127.0.0.1:"));
}

/// Starts an observer without a `[devnet]` section, once with the right genesis file and once with a wrong one.
fn check_documented_node(devnet: &Devnet) {
    let mut genesis = zinvault_client::read_genesis(&devnet.cluster.genesis).unwrap();
    genesis.timestamp_ms += 1;
    std::fs::write(devnet.get_path("other.json"), genesis.to_json()).unwrap();
    zinvault_client::key_file::generate_key_file(&devnet.get_path("observer.key")).unwrap();
    let (config_path, port) = (devnet.get_path("extra.toml"), devnet.unused_port);
    let url = format!("http://127.0.0.1:{port}");
    for (name, field, expected) in [("genesis", "synced", "true"), ("other", "unsynced_reason", "genesis file")] {
        let config = format!(
            "genesis = '{name}.json'\nkey_file = 'observer.key'\ndata_dir = '{name}-data'\nrole = 'observer'\n\
             http_listen = '127.0.0.1:{port}'\n[p2p]\nlisten = '127.0.0.1:0'\n"
        );
        std::fs::write(&config_path, config).unwrap();
        let command = [env!("CARGO_BIN_EXE_zinvault"), "node", "--config", config_path.to_str().unwrap()];
        let (command, mut processes) = (command.map(String::from).into(), ProcessSet::default());
        let mut process = ProcessInfo { pid: 0, url: url.clone(), command, log: devnet.get_path("observer.log") };
        processes.start_process(&mut process).unwrap();
        wait_until(&format!("{field} is {expected}"), Duration::from_secs(60), || {
            let status = devnet.http.get(format!("{url}/v1/status")).send().and_then(|body| body.json::<Value>());
            status.is_ok_and(|status| status[field].to_string().contains(expected))
        });
        let metrics = devnet.http.get(format!("{url}/metrics")).send().unwrap();
        assert!(metrics.headers()["content-type"].as_bytes().starts_with(b"application/openmetrics-text"));
        assert!(metrics.text().unwrap().ends_with("# EOF\n"));
    }
    std::fs::write(&config_path, "genesis = 'other.json'").unwrap();
    let message = run_failing_command(&[&"status", &"0".repeat(64), &"--config", &config_path]);
    assert!(message.contains("the genesis file is that of network"), "{message}");
}

fn check_status_without_holders(devnet: &Devnet) {
    let receipt = devnet.save_file(b"a filing");
    let (file_id, runtime) = (receipt["file_id"].as_str().unwrap(), tokio::runtime::Runtime::new().unwrap());
    let fetch_json = |path: &str| devnet.build_get(path).send().unwrap().json::<Value>().unwrap();
    let status_path = format!("/v1/files/{file_id}/status");
    assert_eq!(fetch_json(&status_path)["availability"], "available");
    runtime.block_on(async {
        let client = Client::from_config(&ClientConfig::read_file(&devnet.cluster.clients[0].config).unwrap()).unwrap();
        let verifier = client.network().create_verifier();
        let mut deal = zinvault_client::FileDeal::from(verifier.verify_json(receipt.to_string().as_bytes()).unwrap());
        deal.entry.expires_at_ms = 1;
        assert_eq!(client.get_deal_status(&deal).await.unwrap().availability, Some(Availability::Expired));
    });
    // A receipt does not wait for the last standby, and the status lists only attested copies.
    let get_standbys = || Some(devnet.get_standbys(file_id)).filter(|standbys| standbys.len() >= 2);
    let standbys = poll_until(devnet.get_intervals(90), get_standbys).expect("the file has fewer than two standbys");
    devnet.kill_nodes(&devnet.list_holders(&receipt));
    assert_eq!(fetch_json(&status_path)["availability"], "available");
    devnet.kill_nodes(&standbys);
    assert_eq!(fetch_json(&status_path)["availability"], "unreachable");
    let is_paused = || fetch_json("/v1/status")["pause_reason"].is_string();
    wait_until("the gateway reports the pause", Duration::from_secs(60), is_paused);
}
