//! The voters have signed two chains, and the observer returns with the higher one.

use std::sync::Arc;

use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::test_utils::TestChain;

use super::network::{ALL_NODES, OBSERVER, TestNetwork};
use super::{CONFIRMATION_DEPTH, OPERATOR_COUNT, start_chain};
use crate::*;

/// Starts a network whose voter set outlasts the test.
fn start_network(snapshot_interval: u64) -> TestNetwork {
    let parameters = Parameters { epoch_ms: 240_000, ..start_chain().genesis.parameters };
    let mut network = TestNetwork::start_from_chain(TestChain::new(parameters, OPERATOR_COUNT, 1));
    network.nodes.iter_mut().for_each(|node| node.config.snapshot_interval = snapshot_interval);
    network.start_nodes(ALL_NODES);
    network
}

/// Restarts the observer over `2 * CONFIRMATION_DEPTH` blocks above the voters, on another chain.
/// `filter` applies to the messages that the observer sends or receives.
fn run_conflict(snapshot_interval: u64, filter: fn(Message) -> Option<Message>) -> TestNetwork {
    let mut higher = start_network(snapshot_interval);
    higher.wait_until_final(ALL_NODES, 6 * CONFIRMATION_DEPTH);
    let mut network = start_network(snapshot_interval);
    network.wait_until_final(ALL_NODES, 1);
    let volume_id = network.upload_file(0);
    network.wait_until_saved(ALL_NODES, volume_id);
    assert!(network.get_view(0).tip.block.height < 3 * CONFIRMATION_DEPTH);

    network.stop_nodes(ALL_NODES);
    network.run_for(higher.now_ms - network.now_ms);
    network.nodes[OBSERVER].store = higher.nodes[OBSERVER].store.clone();
    network.is_conflict_expected = true;
    network.filter = Box::new(
        move |from, to, message| if from == OBSERVER || to == OBSERVER { filter(message) } else { Some(message) },
    );
    network.start_nodes(ALL_NODES);
    network.run_for(10_000);
    network
}

fn count_halted_nodes(network: &TestNetwork) -> usize {
    network.nodes.iter().filter(|node| node.has_conflict_evidence).count()
}

#[test]
fn restarted_node_proves_a_conflict_with_its_stored_headers() {
    let network = run_conflict(1_000, |message| match message {
        Message::Request(Request::FinalBlocks { .. }) => None,
        _ => Some(message),
    });
    assert_eq!(count_halted_nodes(&network), ALL_NODES.len());
}

#[test]
fn lower_node_proves_a_conflict_with_downloaded_blocks() {
    // The observer starts from a recent snapshot, so it lacks the headers.
    let network = run_conflict(4, Some);
    assert_eq!(count_halted_nodes(&network), ALL_NODES.len());
}

#[test]
fn downloaded_fork_with_invalid_certificates_halts_no_voter() {
    let network = run_conflict(4, |mut message| {
        if let Message::Response { response, .. } = &mut message
            && let Response::FinalBlocks(blocks) = Arc::make_mut(response)
        {
            let certificates = blocks.iter_mut().filter_map(|block| block.certificate.as_mut());
            certificates.for_each(|certificate| Arc::make_mut(certificate).groups[0].signatures.truncate(1));
        }
        Some(message)
    });
    assert!(network.rejections.contains(&MessageError::Finality));
    assert_eq!(count_halted_nodes(&network), 0);
}

#[test]
#[should_panic(expected = "known issue: a snapshot replaces a conflicting chain")]
fn conflict_with_pruned_blocks_is_proven() {
    let network = run_conflict(4, |message| match message {
        Message::Response { request: request @ Request::FinalBlocks { .. }, .. } => {
            Some(Message::Response { request, response: Arc::new(Response::Unavailable) })
        }
        _ => Some(message),
    });
    let snapshot_count: usize = network.nodes.iter().map(|node| node.installed_snapshot_count).sum();
    assert_eq!(snapshot_count, 0, "known issue: a snapshot replaces a conflicting chain");
    assert_eq!(count_halted_nodes(&network), ALL_NODES.len());
}
