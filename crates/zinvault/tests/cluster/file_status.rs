//! A file's status stays true when its copies are lost and when operators move.

use crate::harness::{Devnet, compute_file_id, generate_content, run_command, wait_until};

#[test]
fn file_whose_holders_answer_without_a_copy_is_unreachable() {
    let mut devnet = Devnet::start("--operators 4 --set standby_count=0 --set parity_group_size=0");
    let content = generate_content(1, 50_000);
    let (holders, file_id) = (devnet.list_holders(&devnet.save_file(&content)), compute_file_id(&content));
    assert_eq!(devnet.get_file_status(&file_id)["availability"], "available");
    devnet.kill_nodes(&holders);
    for node in holders.iter().map(|&index| &devnet.cluster.nodes[index]) {
        for directory in [node.replica_dir.clone(), node.data_dir.join("volumes"), node.data_dir.join("staging")] {
            std::fs::remove_dir_all(directory).unwrap();
        }
    }
    devnet.restart_nodes(&holders);
    wait_until("the holders are synced", devnet.get_intervals(60), || {
        holders.iter().all(|&index| devnet.get_node_json(index, "/v1/status").is_some_and(|it| it["synced"] == true))
    });
    assert_eq!(devnet.get_file_status(&file_id)["availability"], "unreachable");
}

#[test]
fn lookup_follows_operators_that_have_all_moved() {
    let (mut devnet, content) = (Devnet::start("--operators 4"), generate_content(1, 5000));
    devnet.save_file(&content);
    let first_port = devnet.unused_port;
    let urls = Vec::from_iter((0..4).map(|offset| format!("http://127.0.0.1:{}", first_port + offset)));
    for (index, url) in urls.iter().enumerate() {
        let node = &devnet.cluster.nodes[index];
        let (operator_id, config) = (node.operator_id.unwrap().to_string(), node.config.with_file_name("owner.toml"));
        run_command(&[&"operator", &"update", &operator_id, &"--url", url, &"--config", &config]);
        devnet.kill_nodes(&[index]);
        let node = &mut devnet.cluster.nodes[index];
        let old_url = std::mem::replace(&mut node.process.url, url.clone());
        let [old_address, address] = [&old_url, url].map(|url| url.trim_start_matches("http://"));
        let config_text = std::fs::read_to_string(&node.config).unwrap().replace(old_address, address);
        std::fs::write(&node.config, config_text).unwrap();
        devnet.restart_nodes(&[index]);
        wait_until("the node is synced", devnet.get_intervals(60), || {
            devnet.get_node_json(index, "/v1/status").is_some_and(|it| it["synced"] == true)
        });
    }
    let config = devnet.get_path("reader.toml");
    std::fs::write(&config, format!("genesis = {:?}\nnodes = {urls:?}\n", devnet.cluster.genesis)).unwrap();
    assert_eq!(run_command(&[&"status", &compute_file_id(&content), &"--config", &config])[0]["state"], "saved");
}

#[test]
fn url_is_corrected_while_one_operator_is_reachable_at_its_own() {
    let devnet = Devnet::start("--operators 4");
    let (node_urls, genesis) =
        (Vec::from_iter(devnet.cluster.nodes.iter().map(|it| &it.process.url)), &devnet.cluster.genesis);
    let update_url = |index: usize, url: &str| {
        let node = &devnet.cluster.nodes[index];
        let (key_file, config) = (node.config.with_file_name("owner.key"), devnet.get_path("mover.toml"));
        std::fs::write(
            &config,
            format!("genesis = {genesis:?}\nkey_file = {key_file:?}\nnodes = {node_urls:?}\ndata_dir = \"mover\"\n"),
        )
        .unwrap();
        run_command(&[
            &"operator",
            &"update",
            &node.operator_id.unwrap().to_string(),
            &"--url",
            &url,
            &"--config",
            &config,
        ])
        .remove(0)
    };
    (0..3).for_each(|index| drop(update_url(index, &format!("http://127.0.0.1:{}", devnet.unused_port))));
    assert!(update_url(0, node_urls[0]).to_string().contains(node_urls[0]));
}
