//! The copies of a file have distinct owners and sites, which the commands show.

use std::collections::BTreeSet;
use std::time::Instant;

use serde_json::{Value, json};

use crate::harness::{Devnet, run_command, run_failing_command};
use crate::repair::{SavedFile, assert_repaired, save_files};

fn count_distinct(status: &Value, field: &str) -> usize {
    let replicas = status["replicas"].as_array().unwrap();
    BTreeSet::from_iter(replicas.iter().map(|replica| replica[field].as_str().unwrap())).len()
}

#[test]
fn destroying_one_site_of_five_loses_no_file_and_no_volume_has_an_owner_twice() {
    // Without standbys and parity, only the placement keeps the files.
    let devnet = Devnet::start(
        "--operators 15 --sites 5 --owner-sizes 4 --set volume_bytes=20000 --set standby_count=0 --set parity_group_size=0",
    );
    // A volume that is just full still takes small files, so several rounds may share one.
    let (mut files, mut volume_ids) = (Vec::<SavedFile>::new(), BTreeSet::new());
    while files.len() < 48 || volume_ids.len() < 12 && files.len() < 400 {
        let new_files = save_files(&devnet, 4, 20_000 + files.len());
        volume_ids.extend(new_files.iter().map(|file| devnet.get_file_status(&file.file_id)["volume_id"].as_u64()));
        files.extend(new_files);
    }
    let check_placement = |min_site_count| {
        let statuses = Vec::from_iter(files.iter().map(|file| devnet.get_file_status(&file.file_id)));
        for status in &statuses {
            assert!(
                count_distinct(status, "owner_id") == 3 && count_distinct(status, "site") >= min_site_count,
                "{status}"
            );
        }
        BTreeSet::from_iter(statuses.iter().map(|status| status["volume_id"].as_u64())).len()
    };
    assert!(check_placement(2) >= 12);

    let (dead_nodes, failure_time) = ([0, 5, 10], Instant::now());
    assert!(files.iter().any(|file| file.holders.iter().any(|index| dead_nodes.contains(index))));
    devnet.kill_nodes(&dead_nodes);
    dead_nodes.iter().for_each(|&index| std::fs::remove_dir_all(&devnet.cluster.nodes[index].data_dir).unwrap());
    assert_repaired(&devnet, &files, &dead_nodes, failure_time);
    check_placement(2);
}

#[test]
fn a_declaration_is_shown_as_text_and_a_bad_one_is_refused() {
    let devnet = Devnet::start("--operators 3 --owner-sizes 2");
    let file = save_files(&devnet, 1, 1_000).remove(0);
    let (node, client_config) = (&devnet.cluster.nodes[2], &devnet.cluster.clients[0].config);
    let (operator_id, config) = (node.operator_id.unwrap().to_string(), node.config.with_file_name("owner.toml"));
    let name = "<b>Bibliothèque</b> \"1\"";
    run_command(&[&"operator", &"update", &operator_id, &"--name", &name, &"--site", &"a", &"--config", &config]);
    run_command(&[&"operator", &"update", &operator_id, &"--site", &"Lyon, rack 7", &"--config", &config]);
    for (site, message) in [("a\u{1b}[2J", "site has a control"), (&"a".repeat(65), "site has length 65")] {
        let error =
            run_failing_command(&[&"operator", &"update", &operator_id, &"--site", &site, &"--config", &config]);
        assert!(error.contains(message), "{error}");
    }

    let get_fields = |document: &Value| ["operator_id", "name", "site", "region"].map(|field| document[field].clone());
    let expected = [json!(operator_id), json!(name), json!("Lyon, rack 7"), Value::Null];
    let operators = run_command(&[&"operator", &"list", &"--config", client_config]);
    assert_eq!((operators.len(), get_fields(&operators[2])), (3, expected.clone()));
    assert!(operators[0]["owner_id"] == operators[1]["owner_id"] && operators[0]["site"].is_null());
    let status = run_command(&[&"status", &file.file_id, &"--config", client_config]).remove(0);
    assert!(status["replicas"].as_array().unwrap().iter().any(|replica| get_fields(replica) == expected), "{status}");
    assert_eq!(count_distinct(&status, "owner_id"), 2);
}
