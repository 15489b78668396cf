//! The gateway through the tools that people really use: `curl`, a browser and S3 clients.

use std::process::Command;

use zinvault_client::config::{GatewayConfig, write_toml_file};

use crate::harness::{Devnet, generate_content, run_command};

/// Runs `command` in the test's directory, with the gateway in `URL` and the first client's token in `TOKEN`.
#[track_caller]
fn run_against_gateway(devnet: &Devnet, command: &mut Command) {
    command.env("URL", &devnet.cluster.gateways[0].url).env("TOKEN", &devnet.cluster.clients[0].token);
    let output = command.env("no_proxy", "127.0.0.1").current_dir(devnet.get_path("")).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
}

#[test]
#[ignore = "needs curl, jq and openssl; .ci/run installs them and runs it"]
fn curl_examples_of_the_manual_work() {
    let manual = include_str!("../../../../docs/guide/gateway.md");
    let script = manual.split_once("```bash\n").unwrap().1.split_once("```").unwrap().0;
    let (devnet, filing) = (Devnet::start("--operators 4"), generate_content(1, 280_000));
    std::fs::write(devnet.get_path("filing.pdf"), &filing).unwrap();
    std::fs::write(devnet.get_path("scan.tiff"), generate_content(2, 3_000_000)).unwrap();
    run_against_gateway(&devnet, Command::new("bash").args(["-euxo", "pipefail", "-c", script]));

    assert!(std::fs::read(devnet.get_path("copy.pdf")).unwrap() == filing);
    assert_eq!(std::fs::read(devnet.get_path("first-100-bytes")).unwrap(), filing[..100]);
    for names in
        [["receipt.json", "filing.pdf"], ["scan-receipt.json", "scan.tiff"], ["bundle-receipt.json", "scan.tiff"]]
    {
        let [receipt, file] = names.map(|name| devnet.get_path(name));
        run_command(&[&"verify", &receipt, &"--genesis", &devnet.cluster.genesis, &"--file", &file]);
    }
}

#[test]
#[ignore = "needs Chromium, Python and `npm ci` in crates/zinvault-gateway/web; .ci/run installs them and runs it"]
fn web_page_works_in_chromium() {
    run_browser_test("page.test.js", "--operators 7");
}

#[test]
#[ignore = "needs Chromium, Python and `npm ci` in crates/zinvault-gateway/web; .ci/run installs them and runs it"]
fn web_page_shows_true_prices_and_verdicts() {
    run_browser_test("answers.test.js", "--operators 4");
}

#[test]
#[ignore = "needs Chromium and `npm ci` in crates/zinvault-gateway/web; .ci/run installs them and runs it"]
fn web_page_stores_and_shares_private_files() {
    let mut devnet = Devnet::start("--operators 4");
    let config_path = devnet.cluster.gateways[0].command.last().unwrap().as_ref();
    let mut config = GatewayConfig::read_file(config_path).unwrap();
    config.accounts[0].encrypt_prefixes.push("sealed/".into());
    write_toml_file(config_path, &config).unwrap();
    devnet.crash_and_restart_gateway();
    run_browser_script("private.test.js", &devnet);
}

#[test]
#[ignore = "needs Chromium and `npm ci` in crates/zinvault-gateway/web; .ci/run installs them and runs it"]
fn web_page_stores_filings_and_works_in_an_outage() {
    run_browser_test("filings.test.js", "--operators 7");
}

fn run_browser_test(file_name: &str, devnet_options: &str) {
    run_browser_script(file_name, &Devnet::start(devnet_options));
}

fn run_browser_script(file_name: &str, devnet: &Devnet) {
    let script = format!("{}/../zinvault-gateway/web/test/{file_name}", env!("CARGO_MANIFEST_DIR"));
    let screenshot_directory = concat!(env!("CARGO_TARGET_TMPDIR"), "/screenshots");
    let mut command = Command::new("node");
    command.env("CLUSTER_FILE", devnet.get_path("cluster.json")).env("SCREENSHOT_DIRECTORY", screenshot_directory);
    run_against_gateway(devnet, command.arg(script));
}

#[test]
#[ignore = "needs boto3, the AWS CLI, rclone and openssl; .ci/run installs them and runs it"]
fn s3_clients_work() {
    let (script, devnet) =
        (concat!(env!("CARGO_MANIFEST_DIR"), "/tests/s3/main.py"), Devnet::start("--operators 4 --clients 5"));
    run_against_gateway(&devnet, Command::new("python3").arg("-B").arg(script).arg(devnet.get_path("cluster.json")));
}
