//! The documented restart from the last final block, after three of seven operators are permanently lost.

use serde_json::{Value, from_value};
use zinvault_ledger::Hash;

use crate::harness::{Devnet, compute_file_id, generate_content, run_command, wait_until};

fn verify_receipt(devnet: &Devnet, receipt: &Value) {
    let path = devnet.get_path("receipt.json");
    std::fs::write(&path, receipt.to_string()).unwrap();
    run_command(&[&"verify", &path, &"--genesis", &devnet.cluster.genesis]);
}

#[test]
fn survivors_restart_from_the_last_final_block_and_keep_receipts_and_files() {
    let mut devnet = Devnet::start("--operators 7");
    let content = generate_content(1, 100_000);
    let (file_id, old_receipt) = (compute_file_id(&content), devnet.save_file(&content));
    let holders = devnet.list_holders(&old_receipt);
    let lost = [holders[0], holders[1], (0..7).find(|index| !holders.contains(index)).unwrap()];
    let survivors: Vec<_> = (0..7).filter(|index| !lost.contains(index)).collect();
    devnet.kill_nodes(&lost);
    let list_statuses = || survivors.iter().map(|&index| devnet.get_node_json(index, "/v1/status").unwrap());
    wait_until("all survivors wait for a quorum", devnet.get_intervals(90), || {
        list_statuses().all(|status| status["pause_reason"].as_str().is_some_and(|reason| reason.contains("votes")))
    });

    let base = list_statuses().max_by_key(|status| status["finalized_height"].as_u64()).unwrap();
    let (height, hash): (u64, Hash) =
        (base["finalized_height"].as_u64().unwrap(), from_value(base["finalized_hash"].clone()).unwrap());
    let lost_ids = lost.map(|index| devnet.cluster.nodes[index].operator_id.unwrap().to_string());
    let restart = format!(
        "[[chain.restarts]]\nbase = {{ height = {height}, hash = \"{hash}\" }}\nlost_operators = {lost_ids:?}\n"
    );
    devnet.kill_nodes(&survivors);
    for path in survivors.iter().map(|&index| &devnet.cluster.nodes[index].config) {
        let config = std::fs::read_to_string(path).unwrap();
        std::fs::write(path, format!("{config}\n{restart}")).unwrap();
    }
    devnet.restart_nodes(&survivors);

    verify_receipt(&devnet, &devnet.save_file(&generate_content(2, 100)));
    wait_until("the old file has three copies on survivors", devnet.get_intervals(90), || {
        devnet.get_holders(&file_id).iter().filter(|holder| survivors.contains(holder)).count() == 3
    });
    devnet.assert_readable(&content);
    verify_receipt(&devnet, &old_receipt);
}
