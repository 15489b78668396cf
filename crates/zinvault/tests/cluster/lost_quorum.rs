//! The documented recoveries that involve every node: from a lost quorum, and from conflicting chains.

use std::fs;
use std::process::Command;

use serde_json::{Value, from_value};
use zinvault_client::wire::FinalityRequest;
use zinvault_ledger::Hash;

use crate::harness::{
    Devnet, compute_file_id, generate_content, poll_until, run_command, run_failing_command, wait_until,
};
use crate::pruning::call_node;

fn verify_receipt(devnet: &Devnet, receipt: &Value) {
    let path = devnet.get_path("receipt.json");
    std::fs::write(&path, receipt.to_string()).unwrap();
    run_command(&[&"verify", &path, &"--genesis", &devnet.cluster.genesis]);
}

/// Restarts from the survivors' highest final block, or with `is_base_uncertified` from their highest tip.
pub(crate) fn restart_survivors(devnet: &mut Devnet, lost: &[usize], survivors: &[usize], is_base_uncertified: bool) {
    devnet.kill_nodes(lost);
    let list_statuses = || survivors.iter().map(|&index| devnet.get_node_json(index, "/v1/status").unwrap());
    wait_until("all survivors wait for a quorum", devnet.get_intervals(90), || {
        list_statuses().all(|status| status["pause_reason"].as_str().is_some_and(|reason| reason.contains("votes")))
    });

    let [height_key, hash_key] =
        if is_base_uncertified { ["tip_height", "tip_hash"] } else { ["finalized_height", "finalized_hash"] };
    let base = list_statuses().max_by_key(|status| status[height_key].as_u64()).unwrap();
    let (height, hash): (u64, Hash) = (base[height_key].as_u64().unwrap(), from_value(base[hash_key].clone()).unwrap());
    let lost_ids =
        Vec::from_iter(lost.iter().map(|&index| devnet.cluster.nodes[index].operator_id.unwrap().to_string()));
    let restart = format!(
        "[[chain.restarts]]\nbase = {{ height = {height}, hash = \"{hash}\" }}\nlost_operators = {lost_ids:?}\n\
         is_base_uncertified = {is_base_uncertified}\n"
    );
    devnet.kill_nodes(survivors);
    for path in survivors.iter().map(|&index| &devnet.cluster.nodes[index].config) {
        let config = std::fs::read_to_string(path).unwrap();
        std::fs::write(path, format!("{config}\n{restart}")).unwrap();
    }
    devnet.restart_nodes(survivors);
}

#[test]
fn survivors_restart_from_the_last_final_block_and_keep_receipts_and_files() {
    let mut devnet = Devnet::start("--operators 7");
    let content = generate_content(1, 100_000);
    let (file_id, old_receipt) = (compute_file_id(&content), devnet.save_file(&content));
    let holders = devnet.list_holders(&old_receipt);
    let lost = [holders[0], holders[1], (0..7).find(|index| !holders.contains(index)).unwrap()];
    let survivors: Vec<_> = (0..7).filter(|index| !lost.contains(index)).collect();
    restart_survivors(&mut devnet, &lost, &survivors, false);

    verify_receipt(&devnet, &devnet.save_file(&generate_content(2, 100)));
    wait_until("the old file has three copies on survivors", devnet.get_intervals(90), || {
        devnet.get_holders(&file_id).iter().filter(|holder| survivors.contains(holder)).count() == 3
    });
    devnet.assert_readable(&content);
    verify_receipt(&devnet, &old_receipt);
}

#[test]
fn survivors_restart_from_an_uncertified_block() {
    let mut devnet = Devnet::start("--operators 6");
    let old_receipt = devnet.save_file(&generate_content(1, 100));
    restart_survivors(&mut devnet, &[4, 5], &[0, 1, 2, 3], true);
    verify_receipt(&devnet, &devnet.save_file(&generate_content(2, 100)));
    verify_receipt(&devnet, &old_receipt);
}

#[test]
fn proof_of_a_set_with_an_uncertified_handover_is_served_and_backfilled() {
    // Every seventh block is a handover.
    let mut devnet = Devnet::start("--operators 4 --set idle_delay_ms=200 --set epoch_ms=1");
    let get_proof = |devnet: &Devnet, index, set_id| call_node(devnet, index, &FinalityRequest { set_id });
    let wait_for_set_after = |devnet: &Devnet, set_id| {
        let find_set_id = || get_proof(devnet, 0, None).map(|proof| proof.voters.set_id).filter(|&id| id > set_id);
        poll_until(devnet.get_intervals(90), find_set_id).expect("no later voter set finalizes a block")
    };
    let set_id = wait_for_set_after(&devnet, 0);
    restart_survivors(&mut devnet, &[2, 3], &[0, 1], true);
    wait_for_set_after(&devnet, set_id);

    devnet.kill_nodes(&[1]);
    fs::remove_dir_all(devnet.cluster.nodes[1].data_dir.join("chain/proofs")).unwrap();
    devnet.restart_nodes(&[1]);
    for index in [0, 1] {
        let proof = poll_until(devnet.get_intervals(60), || get_proof(&devnet, index, Some(set_id)));
        assert_eq!(proof.map(|proof| proof.voters.set_id), Some(set_id), "node {index}");
    }
}

#[test]
fn clients_follow_a_third_of_the_weight_once_the_genesis_file_lists_its_restart() {
    let mut devnet = Devnet::start("--operators 6");
    let old_receipt = devnet.save_file(&generate_content(1, 1_000));
    let survivors = &devnet.list_holders(&old_receipt)[..2];
    restart_survivors(
        &mut devnet,
        &Vec::from_iter((0..6).filter(|index| !survivors.contains(index))),
        survivors,
        false,
    );
    let get_set_hashes = || devnet.get_node_json(survivors[0], "/v1/status")?.get("restart_set_hashes").cloned();
    let set_hashes = poll_until(devnet.get_intervals(90), get_set_hashes).expect("the survivors finalize no block");

    let (genesis_path, old_genesis_path) = (&devnet.cluster.genesis, devnet.get_path("old-genesis.json"));
    fs::copy(genesis_path, &old_genesis_path).unwrap();
    let genesis = fs::read_to_string(genesis_path).unwrap();
    fs::write(genesis_path, genesis.replacen('{', &format!("{{\"restart_set_hashes\": {set_hashes},"), 1)).unwrap();
    verify_receipt(&devnet, &old_receipt);
    let [old_path, new_path] = ["receipt.json", "refreshed.json"].map(|name| devnet.get_path(name));
    run_command(&[&"verify", &old_path, &"--config", &devnet.cluster.clients[0].config, &"--output", &new_path]);
    run_command(&[&"verify", &new_path, &"--genesis", genesis_path]);
    let error = run_failing_command(&[&"verify", &new_path, &"--genesis", &old_genesis_path]);
    assert!(error.contains("restart_set_hashes"), "{error}");
    // The directory of six operators would require three answers.
    run_command(&[&"ls", &"--config", &devnet.cluster.clients[0].config]);
}

#[test]
fn conflict_recovery_on_all_nodes_keeps_the_ledger() {
    const ALL_NODES: [usize; 5] = [0, 1, 2, 3, 4];
    let mut devnet = Devnet::start("--operators 4 --observers 1 --set epoch_ms=2400000");
    let (operators, observer) = (&ALL_NODES[..4], 4);
    let content = generate_content(1, 1_000);
    devnet.save_file(&content);
    let get_final_height = |devnet: &Devnet, index| {
        devnet.get_node_json(index, "/v1/status").and_then(|status| status["finalized_height"].as_u64()).unwrap_or(0)
    };
    let wait_until_final = |devnet: &Devnet, index, height| {
        wait_until("the height is final", devnet.get_intervals(120), || get_final_height(devnet, index) >= height);
    };

    // Operators that return to old signing marks sign a second chain, while the observer keeps the first.
    let fork_height = devnet.get_tip_height(0) + 4;
    let data_paths = ALL_NODES.map(|index| devnet.cluster.nodes[index].data_dir.clone());
    let node_paths = ALL_NODES.map(|index| devnet.cluster.nodes[index].config.parent().unwrap().to_owned());
    devnet.kill_nodes(&ALL_NODES);
    for path in &node_paths[..observer] {
        assert!(Command::new("cp").arg("-a").args([path, &path.with_extension("backup")]).status().unwrap().success());
    }
    devnet.restart_nodes(&ALL_NODES);
    wait_until_final(&devnet, observer, fork_height);
    devnet.kill_nodes(operators);
    let rejected_height = get_final_height(&devnet, observer);
    devnet.kill_nodes(&[observer]);
    for path in &node_paths[..observer] {
        fs::remove_dir_all(path).unwrap();
        fs::rename(path.with_extension("backup"), path).unwrap();
    }
    devnet.restart_nodes(operators);
    wait_until_final(&devnet, 0, rejected_height);
    devnet.restart_nodes(&[observer]);
    let evidence_paths = data_paths.each_ref().map(|path| path.join("conflict-evidence"));
    wait_until("a node has halted", devnet.get_intervals(120), || evidence_paths.iter().any(|path| path.exists()));

    devnet.kill_nodes(&ALL_NODES);
    evidence_paths.iter().filter(|path| path.exists()).for_each(|path| fs::remove_file(path).unwrap());
    devnet.restart_nodes(operators);
    verify_receipt(&devnet, &devnet.save_file(&generate_content(2, 1_000)));
    fs::rename(data_paths[observer].join("chain"), data_paths[observer].join("chain.old")).unwrap();
    devnet.restart_nodes(&[observer]);
    wait_until_final(&devnet, observer, get_final_height(&devnet, 0));
    devnet.assert_readable(&content);
}
