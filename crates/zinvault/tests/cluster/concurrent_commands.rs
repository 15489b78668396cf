//! Administrative commands that overlap report only what took effect.

use std::path::Path;
use std::process::{Child, Stdio};

use rustix::process::Signal;
use serde_json::{Value, json};
use zinvault_client::config::ClientConfig;

use crate::harness::{Devnet, build_command, compute_file_id, generate_content, parse_success, run_command};

#[test]
fn commands_that_overlap_a_pause_of_finality_all_take_effect() {
    let devnet = Devnet::start("--operators 4 --set idle_intervals=1");
    let start_as_owner = |index: usize, line: &str| {
        let node = &devnet.cluster.nodes[index];
        let mut command = build_command(&[]);
        command.args(line.replace("OPERATOR", &node.operator_id.unwrap().to_string()).split(' '));
        command.arg("--config").arg(node.config.with_file_name("owner.toml")).current_dir(devnet.get_path(""));
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    };
    let wait_for_result = |child: Child| parse_success(child.wait_with_output().unwrap()).remove(0);
    let proposal = wait_for_result(start_as_owner(0, "parameters propose price_per_byte=2 --operator OPERATOR"));
    let key = run_command(&[&"key", &"generate", &devnet.get_path("office.key")]).remove(0);
    let mut signing = build_command(&[&"deposit", &"sign", &"--sequence=0", &"--amount=5", &"--reference=wire"]);
    signing.args(["--account-key", key["public_key"].as_str().unwrap(), "--output"]).arg(devnet.get_path("wire.json"));
    signing.arg("--treasury-key").arg(&devnet.cluster.treasury_key).arg("--genesis").arg(&devnet.cluster.genesis);
    parse_success(signing.output().unwrap());

    // Each second command starts while the record of the first is in a block that is not final.
    [2, 3].into_iter().for_each(|index| devnet.signal_node(index, Signal::STOP));
    let first_commands = [
        start_as_owner(0, "operator update OPERATOR --sealing-rate 7MB"),
        start_as_owner(1, "operator update OPERATOR --sealing-rate 7MB"),
        start_as_owner(2, "deposit submit wire.json"),
    ];
    std::thread::sleep(devnet.get_intervals(5));
    let proposal_id = proposal["proposal_id"].as_str().unwrap();
    let second_commands = [
        start_as_owner(0, &format!("parameters withdraw {proposal_id} --operator OPERATOR")),
        start_as_owner(1, "operator update OPERATOR --capacity 900MB"),
        start_as_owner(2, "deposit submit wire.json"),
    ];
    std::thread::sleep(devnet.get_intervals(5));
    [2, 3].into_iter().for_each(|index| devnet.signal_node(index, Signal::CONT));
    let outputs =
        Vec::from_iter(first_commands.into_iter().chain(second_commands).map(|it| it.wait_with_output().unwrap()));

    let proposals = wait_for_result(start_as_owner(0, "parameters show"))["proposals"].take();
    let operator: Value = wait_for_result(start_as_owner(1, "operator status OPERATOR"));
    let errors = outputs.iter().filter(|it| !it.status.success()).map(|it| String::from_utf8_lossy(&it.stderr));
    assert_eq!(
        json!([proposals, operator["sealing_rate"], operator["capacity_bytes"], Vec::from_iter(errors)]),
        json!([[], 7_000_000, 900_000_000, []])
    );
}

#[test]
fn killed_commands_do_not_override_later_ones_that_match_the_final_state() {
    let (devnet, content) = (Devnet::start("--operators 4 --set idle_intervals=1"), generate_content(1, 2000));
    devnet.save_file(&content);
    let (file_id, node) = (compute_file_id(&content), &devnet.cluster.nodes[0]);
    let (owner_config, operator_id) = (node.config.with_file_name("owner.toml"), node.operator_id.unwrap().to_string());
    let configs = [&devnet.cluster.clients[0].config, &owner_config, &devnet.cluster.clients[1].config];
    let start_commands = |lines: [String; 3]| {
        Vec::from_iter(lines.iter().zip(configs).map(|(line, config)| {
            let mut command = build_command(&[]);
            command.args(line.split(' ')).arg("--config").arg(config).current_dir(devnet.get_path(""));
            command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
        }))
    };
    let wait_for_success = |child: Child| drop(parse_success(child.wait_with_output().unwrap()));
    let key_path = ClientConfig::read_file(configs[2]).unwrap().key_file.unwrap();
    let intended_lines = [
        format!("withhold {file_id} --reason sealed"),
        format!("operator update {operator_id} --sealing-rate 7MB"),
        format!("key rotate {}", key_path.display()),
    ];
    run_command(&[&"key", &"generate", &devnet.get_path("other.key")]);
    start_commands(intended_lines.clone()).into_iter().for_each(wait_for_success);

    [2, 3].into_iter().for_each(|index| devnet.signal_node(index, Signal::STOP));
    let killed_commands = start_commands([
        format!("reinstate {file_id}"),
        format!("operator update {operator_id} --sealing-rate 6MB"),
        "key rotate other.key".into(),
    ]);
    std::thread::sleep(devnet.get_intervals(10));
    for mut child in killed_commands {
        child.kill().unwrap();
        child.wait().unwrap();
    }
    let mut later_commands = start_commands(intended_lines);
    std::thread::sleep(devnet.get_intervals(5));
    [2, 3].into_iter().for_each(|index| devnet.signal_node(index, Signal::CONT));
    // If the killed rotation is applied first, the configured key cannot revert it, and the command must fail.
    let is_key_confirmed = later_commands.pop().unwrap().wait_with_output().unwrap().status.success();
    later_commands.into_iter().for_each(wait_for_success);

    // The receipt shows that the records of the stall are final.
    devnet.save_file(&generate_content(2, 2000));
    let read_status = devnet.build_get(&format!("/v1/files/{file_id}")).send().unwrap().status().as_u16();
    let operator = run_command(&[&"operator", &"status", &operator_id, &"--config", &owner_config]).remove(0);
    let withdrawal = build_command(&[&"withdraw", &"1", &"--reference=key", &"--config", configs[2]]).output();
    assert_eq!(
        json!([read_status, operator["sealing_rate"], withdrawal.unwrap().status.success()]),
        json!([451, 7_000_000, is_key_confirmed])
    );
}

#[test]
fn reversals_supersede_a_killed_first_order_and_a_killed_approval() {
    let (devnet, content) = (Devnet::start("--operators 4 --set idle_intervals=1"), generate_content(1, 2000));
    devnet.save_file(&content);
    let (file_id, nodes) = (compute_file_id(&content), &devnet.cluster.nodes);
    let start_command = |line: String, config: &Path| {
        let mut command = build_command(&[]);
        command.args(line.split(' ')).arg("--config").arg(config);
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    };
    let start_vote = |index: usize, line: &str| {
        let line = format!("parameters {line} --operator {}", nodes[index].operator_id.unwrap());
        start_command(line, &nodes[index].config.with_file_name("owner.toml"))
    };
    let proposal = parse_success(start_vote(0, "propose price_per_byte=2").wait_with_output().unwrap()).remove(0);
    let client_config = &devnet.cluster.clients[0].config;
    let start_commands = |order_kind: &str, vote_kind: &str| {
        [
            start_command(format!("{order_kind} {file_id} --reason mistake"), client_config),
            start_vote(1, &format!("{vote_kind} {}", proposal["proposal_id"].as_str().unwrap())),
        ]
    };

    [2, 3].into_iter().for_each(|index| devnet.signal_node(index, Signal::STOP));
    let killed_commands = start_commands("withhold", "approve");
    std::thread::sleep(devnet.get_intervals(10));
    for mut child in killed_commands {
        child.kill().unwrap();
        child.wait().unwrap();
    }
    let reversals = start_commands("reinstate", "withdraw");
    std::thread::sleep(devnet.get_intervals(5));
    [2, 3].into_iter().for_each(|index| devnet.signal_node(index, Signal::CONT));
    // A reversal whose record is applied first has nothing to undo, and says so.
    for (child, expected) in reversals.into_iter().zip(["has no order", "has not approved"]) {
        let output = child.wait_with_output().unwrap();
        assert!(output.status.success() || String::from_utf8_lossy(&output.stderr).contains(expected), "{output:?}");
    }

    // The receipt shows that the records of the stall are final.
    devnet.save_file(&generate_content(2, 2000));
    let read_status = devnet.build_get(&format!("/v1/files/{file_id}")).send().unwrap().status().as_u16();
    let status = run_command(&[&"parameters", &"show", &"--config", client_config]).remove(0);
    assert_eq!(json!([read_status, status["proposals"][0]["approver_ids"]]), json!([200, [nodes[0].operator_id]]));
}
