//! Transfers under protocol version 1, which the ledger does not list, are not repeated after the upgrade.

use zinvault_client::config::ClientConfig;

use super::{NEW_BINARY, get_old_binary, wait_for_current_version};
use crate::harness::{Devnet, build_command, parse_success, run_command, run_failing_command};

fn remove_withdrawal_records(config: &std::path::Path) {
    std::fs::remove_dir_all(ClientConfig::read_file(config).unwrap().data_dir.unwrap().join("withdrawals")).unwrap();
}

fn upgrade_nodes(devnet: &mut Devnet) {
    devnet.kill_nodes(&[0, 1, 2, 3]);
    devnet.cluster.nodes.iter_mut().for_each(|node| NEW_BINARY.clone_into(&mut node.process.command[0]));
    devnet.restart_nodes(&[0, 1, 2, 3]);
    wait_for_current_version(devnet, 0);
}

#[test]
#[ignore = "needs the release of version 1 in ZINVAULT_OLD_BINARY; see docs/upgrading.md"]
fn transfers_of_version_1_are_applied_once() {
    let mut devnet = Devnet::start_with_binary(&get_old_binary(), "--operators 4");
    let (config, signature_path) = (devnet.cluster.clients[0].config.clone(), devnet.get_path("deposit.json"));
    let key = run_command(&[&"key", &"show", &config.with_extension("key")]).remove(0);
    let mut signing = build_command(&[&"deposit", &"sign", &"--sequence=0", &"--amount=5", &"--reference=wire"]);
    signing.args(["--account-key", key["public_key"].as_str().unwrap(), "--output"]).arg(&signature_path);
    signing.arg("--treasury-key").arg(&devnet.cluster.treasury_key).arg("--genesis").arg(&devnet.cluster.genesis);
    parse_success(signing.output().unwrap());
    let balance = run_command(&[&"deposit", &"submit", &signature_path, &"--config", &config])[0]["balance"].as_u64();
    let assert_withdrawn = |already_applied: bool| {
        let result = run_command(&[&"withdraw", &"7", &"--reference=bank", &"--config", &config]).remove(0);
        assert_eq!(result["balance"].as_u64(), balance.map(|balance| balance - 7));
        assert_eq!(result["already_applied"], already_applied);
    };
    assert_withdrawn(false);
    assert_withdrawn(true);
    remove_withdrawal_records(&config);
    assert_withdrawn(true);

    upgrade_nodes(&mut devnet);
    assert_withdrawn(true);
    let message = run_failing_command(&[&"deposit", &"submit", &signature_path, &"--config", &config]);
    assert!(message.contains("is already credited"), "{message}");
}

#[test]
#[ignore = "needs the release of version 1 in ZINVAULT_OLD_BINARY; see docs/upgrading.md"]
fn withdrawal_of_version_1_is_recognized_after_the_upgrade_without_its_record() {
    let mut devnet = Devnet::start_with_binary(&get_old_binary(), "--operators 4");
    let config = devnet.cluster.clients[0].config.clone();
    let run_withdrawal = || run_command(&[&"withdraw", &"7", &"--reference=bank", &"--config", &config]).remove(0);
    run_withdrawal();
    remove_withdrawal_records(&config);
    upgrade_nodes(&mut devnet);
    assert_eq!(run_withdrawal()["already_applied"], true);
}
