//! Repeated and mistaken commands of a treasurer, an office and an operator move no credits.

use std::path::Path;
use std::time::Instant;

use serde_json::Value;

use crate::harness::{Devnet, build_command, parse_success, run_command, run_failing_command, wait_until};
use crate::records_office::run_as_first_client;

#[test]
fn repeated_and_mistaken_commands_move_no_credits() {
    let devnet = Devnet::start("--operators 4 --set idle_intervals=1");
    let config = &devnet.cluster.clients[0].config;
    let get_text = |value: &Value| value.as_str().unwrap().to_owned();
    let get_balance = || run_command(&[&"balance", &"--config", config])[0]["balance"].as_u64().unwrap();
    let build_withdrawal =
        |amount: u64| build_command(&[&"withdraw", &amount.to_string(), &"--reference=bank", &"--config", config]);
    let assert_refused = |mut command: std::process::Command, expected: &str| {
        let (start, output) = (Instant::now(), command.output().unwrap());
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains(expected), "{command:?}: {message}");
        assert!(start.elapsed().as_secs() < 10, "{command:?} waited for blocks");
    };

    let initial_balance = get_balance();
    assert_refused(build_withdrawal(initial_balance + 1), "credits are available");
    std::thread::scope(|scope| {
        (0..2).for_each(|_| drop(scope.spawn(|| parse_success(build_withdrawal(7).output().unwrap()))))
    });
    assert_eq!(parse_success(build_withdrawal(7).output().unwrap())[0]["already_applied"], true);
    assert_refused(build_withdrawal(8), "needs a new reference");

    let (first_key_path, new_key_path) = (config.with_extension("key"), devnet.get_path("new.key"));
    let first_key = run_command(&[&"key", &"show", &first_key_path]).remove(0);
    let new_key = get_text(&run_command(&[&"key", &"generate", &new_key_path])[0]["public_key"]);
    run_command(&[&"key", &"rotate", &new_key_path, &"--config", config]);
    assert_refused(build_command(&[&"withdraw", &"1", &"--reference=x", &"--config", config]), "not the current key");
    let (rotated_config, account_id) = (devnet.get_path("rotated.toml"), get_text(&first_key["account_id"]));
    std::fs::write(&rotated_config, format!("genesis = {:?}\nkey_file = 'new.key'", devnet.cluster.genesis)).unwrap();
    for line in ["balance", "ls", "expiries", "renew --within 1d", "withdraw 1 --reference x"] {
        let mut command = build_command(&[]);
        command.args(line.split(' ')).arg("--config").arg(&rotated_config).current_dir(devnet.get_path(""));
        assert_refused(command, &account_id);
    }

    let signature_path = devnet.get_path("deposit.json");
    let build_signing = |account_key: &str, output_path: &Path| {
        let mut command = build_command(&[&"deposit", &"sign", &"--sequence=0", &"--amount=5", &"--reference=wire"]);
        command.args(["--account-key", account_key, "--treasury-key"]).arg(&devnet.cluster.treasury_key);
        command.arg("--genesis").arg(&devnet.cluster.genesis).arg("--output").arg(output_path);
        command
    };
    let build_submission = || build_command(&[&"deposit", &"submit", &signature_path, &"--config", config]);
    assert_refused(build_signing(&account_id, &signature_path), "not a public key");
    assert_refused(build_signing(&new_key, &new_key_path), "another kind");
    parse_success(build_signing(&new_key, &signature_path).output().unwrap());
    assert_refused(build_submission(), &account_id);
    parse_success(build_signing(&get_text(&first_key["public_key"]), &signature_path).output().unwrap());
    parse_success(build_submission().output().unwrap());
    assert_refused(build_submission(), "already credited");

    assert_eq!(get_balance(), initial_balance - 7 + 5);
    assert_eq!(run_command(&[&"treasury", &"status", &"--config", config])[0]["next_deposit_sequence"], 1);
    for (subcommand, amount, reference) in [("withdrawals", 7, "bank"), ("deposits", 5, "wire")] {
        let [line] = run_command(&[&"treasury", &subcommand, &"--config", config]).try_into().unwrap();
        assert!(
            line["amount"] == amount && line["reference"] == reference && line["account_id"] == account_id,
            "{line}"
        );
    }

    // A node with a new key and no `operator_id` would be another operator.
    let node = &devnet.cluster.nodes[0];
    devnet.kill_nodes(&[0]);
    std::fs::copy(&new_key_path, node.config.with_extension("key")).unwrap();
    let message = run_failing_command(&[&"node", &"--config", &node.config]);
    assert!(message.contains("operator_id") && message.contains(&node.operator_id.unwrap().to_string()), "{message}");
}

#[test]
fn further_name_that_the_account_cannot_pay_for_is_refused() {
    let mut devnet = Devnet::start("--operators 4");
    let send_upload = |devnet: &Devnet, name: &str| {
        let url = format!("{}/v1/files?name={name}&wait_ms=25000", devnet.cluster.gateways[0].url);
        devnet.http.post(url).bearer_auth(&devnet.cluster.clients[0].token).body("content").send().unwrap()
    };
    assert_eq!(send_upload(&devnet, "first").status(), 201);
    let (price, balance) =
        (run_as_first_client(&devnet, "publish first --dry-run")[0]["price"].clone(), devnet.get_balance());
    run_as_first_client(&devnet, "publish first");
    wait_until("the quote is charged", devnet.get_intervals(60), || price == balance - devnet.get_balance());

    // The rest pays for one name, and both are accepted before it is charged.
    run_as_first_client(&devnet, &format!("withdraw {} --reference=all", devnet.get_balance() - 2000));
    wait_until("a low balance", devnet.get_intervals(60), || devnet.get_balance() == 2000);
    let responses = ["second&wait=false", "third&wait=false"].map(|name| send_upload(&devnet, name));
    let locations = responses.map(|it| format!("{}&wait_ms=120000", it.headers()["location"].to_str().unwrap()));
    let location_without_name = locations[0].split('&').next().unwrap();
    wait_until("a request without `name_id` reports the unpaid name", devnet.get_intervals(240), || {
        devnet.build_get(location_without_name).send().unwrap().status() == 402
    });
    for _ in 0..2 {
        let mut statuses = locations.each_ref().map(|it| devnet.build_get(it).send().unwrap().status());
        statuses.sort();
        assert_eq!(statuses, [200, 410]);
        assert_eq!(send_upload(&devnet, "fourth&wait=false").status(), 402);
        assert_eq!(send_upload(&devnet, "first").status(), 402);
        devnet.save_file(b"content");
        devnet.crash_and_restart_gateway();
    }
}
