//! Administrative commands that overlap report only what took effect.

use std::process::{Child, Stdio};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Devnet, build_command, parse_success, run_command};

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
