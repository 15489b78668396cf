//! A node rebuilds its file index, and holders recover their receipt proofs, without the blocks that held them.

use std::path::Path;

use reqwest::StatusCode;
use zinvault_client::config::{ClientConfig, write_toml_file};
use zinvault_client::wire::{LookupRequest, LookupResponse, Request};
use zinvault_client::{AccountKey, Client, ClientError};
use zinvault_ledger::codec;
use zinvault_node::config::NodeConfig;

use crate::harness::{Devnet, compute_file_id, generate_content, wait_until};

/// Deletes a killed node's index, and keeps the node from indexing its older blocks again.
fn remove_index(devnet: &Devnet, node_index: usize) {
    let node = &devnet.cluster.nodes[node_index];
    std::fs::remove_dir_all(node.data_dir.join("index")).unwrap();
    let path = Path::new(node.process.command.iter().find(|argument| argument.ends_with(".toml")).unwrap());
    let mut config = NodeConfig::read_file(path).unwrap();
    config.storage.retained_block_count = std::num::NonZeroU64::MIN;
    write_toml_file(path, &config).unwrap();
}

/// Asserts that the first look-up that the node answers lists the file.
fn assert_first_lookup_finds(devnet: &Devnet, node_index: usize, content: &[u8]) {
    let url = format!("{}{}", devnet.cluster.nodes[node_index].process.url, LookupRequest::PATH);
    let body = codec::encode(&LookupRequest { file_ids: vec![compute_file_id(content).parse().unwrap()] });
    wait_until("the node answers look-ups", devnet.get_intervals(90), || {
        let response = devnet.http.post(&url).body(body.clone()).send();
        let Some(response) = response.ok().filter(|response| response.status() == StatusCode::OK) else { return false };
        let response: LookupResponse = codec::decode(&response.bytes().unwrap(), usize::MAX).unwrap();
        assert_eq!(response.files[0].len(), 1);
        true
    });
}

#[test]
fn lost_index_is_refilled_from_holders_or_else_from_other_indexes() {
    const OBSERVER_INDEX: usize = 10;
    let mut devnet = Devnet::start("--operators 10 --observers 1");
    let content = generate_content(1, 5000);
    let holders = devnet.list_holders(&devnet.save_file(&content));
    for killed_holders in [&[][..], &holders] {
        devnet.kill_nodes(&[killed_holders, &[OBSERVER_INDEX]].concat());
        remove_index(&devnet, OBSERVER_INDEX);
        devnet.restart_nodes(&[OBSERVER_INDEX]);
        assert_first_lookup_finds(&devnet, OBSERVER_INDEX, &content);
    }
}

#[test]
fn receipt_arrives_although_no_holder_processed_the_block_that_saved_the_file() {
    let mut devnet = Devnet::start("--operators 10");
    let content = generate_content(2, 5000);
    let file_id = devnet.start_upload(&content);
    let mut holders = Vec::new();
    wait_until("three seal records are final", devnet.get_intervals(60), || {
        holders = devnet.get_holders(&file_id);
        holders.len() == 3
    });
    devnet.kill_nodes(&holders);
    let survivor = (0..10).find(|index| !holders.contains(index)).unwrap();
    let height = devnet.get_tip_height(survivor) + 8;
    wait_until("the outcome is final", devnet.get_intervals(90), || devnet.get_tip_height(survivor) >= height);
    holders.iter().for_each(|&index| remove_index(&devnet, index));
    devnet.restart_nodes(&holders);
    devnet.wait_for_receipt(&file_id);
    devnet.assert_readable(&content);
}

#[test]
fn absence_of_a_deal_is_proven_while_a_holder_is_down() {
    let (devnet, content) = (Devnet::start("--operators 4"), generate_content(3, 5000));
    let holders = devnet.list_holders(&devnet.save_file(&content));
    devnet.kill_nodes(&holders[..1]);
    let config = ClientConfig::read_file(&devnet.cluster.clients[1].config).unwrap();
    let (file_id, account_id) =
        (compute_file_id(&content).parse().unwrap(), AccountKey::from_config(&config).unwrap().id);
    let find_deal = async { Client::from_config(&config).unwrap().find_deal(file_id, Some(account_id)).await };
    let error = tokio::runtime::Runtime::new().unwrap().block_on(find_deal).err();
    assert!(matches!(error, Some(ClientError::NotFound { .. })), "{error:?}");
}
