//! A network that starts at a released version moves to the next one.

use zinvault_ledger::activation::Readiness;
use zinvault_ledger::codec::DecodeError;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::Signable;
use zinvault_ledger::test_utils::{TestChain, derive_account_id, derive_operator_id, derive_operator_keyring};
use zinvault_ledger::version::PROTOCOL_VERSION;

use super::network::{ALL_NODES, OBSERVER, TestNetwork};
use super::{OPERATOR_COUNT, derive_peer_id};
use crate::*;

const OLD_VERSION: u8 = PROTOCOL_VERSION - 1;
const NEXT_VERSION: u8 = PROTOCOL_VERSION + 1;

fn start_old_network(notice_ms: u64) -> TestNetwork {
    let parameters = Parameters { epoch_ms: 12_000, ..Parameters::dev() }.to_version(OLD_VERSION);
    let mut network = TestNetwork::start_from_chain(TestChain::new(parameters, OPERATOR_COUNT, 1));
    network.nodes.iter_mut().for_each(|node| node.config.upgrade_notice_ms = Some(notice_ms));
    network.start_nodes(ALL_NODES);
    network
}

/// Makes the first `laggard_count` nodes act as the old release: they see no readiness and no block of a later version.
fn set_laggards(network: &mut TestNetwork, laggard_count: usize) {
    network.filter = Box::new(move |from, to, message| {
        let is_unknown = match &message {
            Message::Readiness(_) | Message::Response { .. } => true,
            Message::Candidate { block, .. } | Message::Block { block, .. } => {
                block.header().protocol_version > OLD_VERSION
            }
            _ => false,
        };
        (!is_unknown || from.min(to) >= laggard_count).then_some(message)
    });
}

fn deliver_readiness(network: &mut TestNetwork, message: &Message) -> Verdict {
    let handle =
        |engine: &mut Engine, now_ms| engine.handle_message(now_ms, derive_peer_id(0), Delivery::Gossip, message);
    network.drive_node(OBSERVER, handle).unwrap()
}

fn sign_readiness(network: &TestNetwork, index: usize, version: u8, not_before_ms: u64) -> Message {
    Message::Readiness(
        Readiness { version, not_before_ms }.sign(network.chain.state.network_id(), &derive_operator_keyring(index)),
    )
}

#[test]
fn five_sixths_activate_and_a_laggard_and_an_empty_node_catch_up() {
    let is_upgraded = |view: &ChainView| view.finalized.state.protocol_version() > OLD_VERSION;
    let mut network = start_old_network(0);
    set_laggards(&mut network, 2);
    network.stop_nodes([OBSERVER]);
    network.wait_until_final(0..OPERATOR_COUNT, 26);
    assert!(!is_upgraded(&network.get_view(6)));

    set_laggards(&mut network, 1);
    network.wait_for_views(1..OPERATOR_COUNT, is_upgraded);
    let state = network.get_view(1).finalized.state.clone();
    let volume_id = state.list_open_volumes().find(|it| it.find_replica(&derive_operator_id(0)).is_none()).unwrap().id;
    network.chain.state = state;
    let batch = network.chain.build_upload(derive_account_id(0), volume_id, b"file");
    network.drive_node(1, |engine, now_ms| engine.submit_batch(now_ms, batch).unwrap());
    network.wait_until_saved(1..OPERATOR_COUNT, volume_id);
    network.run_for(40_000);
    assert!(!is_upgraded(&network.get_view(0)));

    set_laggards(&mut network, 0);
    network.start_nodes([0, 1, OBSERVER]);
    network.wait_for_views(ALL_NODES, |view| is_upgraded(view) && view.is_synced() && !view.is_abstaining);
    // The quorum now needs the former laggard.
    network.stop_nodes([5, 6]);
    network.wait_until_final(0..5, network.get_view(2).tip.block.height + 8);
    assert_eq!(network.rejections, []);
}

#[test]
fn notice_is_kept_despite_backdating_voters_and_is_not_extended_by_restarts() {
    let is_upgraded = |view: &ChainView| view.finalized.state.protocol_version() > OLD_VERSION;
    let mut network = start_old_network(100_000);
    let start_ms = network.now_ms;
    (0..2).for_each(|index| network.nodes[index].config.upgrade_notice_ms = Some(0));
    for index in 0..OPERATOR_COUNT {
        network.run_for(10_000);
        network.start_nodes([index]);
    }
    network.run_for(15_000);
    for index in ALL_NODES {
        let not_before_ms = network.get_view(index).upgrade.unwrap().not_before_ms.unwrap();
        assert!((100_000..105_000).contains(&(not_before_ms - start_ms)), "node {index}: {not_before_ms}");
    }
    network.wait_for_views(ALL_NODES, is_upgraded);
    assert!((100_000..150_000).contains(&(network.now_ms - start_ms)));
}

/// The smaller side has no readiness and extends the old version from the same handover. Neither side has a quorum.
#[test]
fn forks_of_both_versions_converge() {
    let is_upgraded = |view: &ChainView| view.finalized.state.protocol_version() > OLD_VERSION;
    let mut network = start_old_network(0);
    network.filter =
        Box::new(|_, to, message| (to >= 3 || !matches!(message, Message::Readiness(_))).then_some(message));
    network.wait_for_views(ALL_NODES, |view| view.tip.state.is_handover());
    let handover_height = network.get_view(0).tip.block.height;
    network.partition_at(3);
    network.wait_for_views(ALL_NODES, |view| view.tip.block.height >= handover_height + 3);
    assert_eq!(
        [0, 3].map(|index| network.get_view(index).tip.state.protocol_version()),
        [OLD_VERSION, OLD_VERSION + 1]
    );
    network.partition_at(0);
    network.wait_for_views(ALL_NODES, is_upgraded);
    assert_eq!(network.rejections, []);
}

#[test]
fn forged_and_flooded_statements_are_not_relayed() {
    let mut network = TestNetwork::start();
    let Message::Readiness(mut forged) = sign_readiness(&network, 0, NEXT_VERSION, 5) else { unreachable!() };
    forged.body.not_before_ms = 0;
    assert_eq!(deliver_readiness(&mut network, &Message::Readiness(forged)), Verdict::Reject(MessageError::Readiness));
    let irrelevant = [sign_readiness(&network, 99, NEXT_VERSION, 0), sign_readiness(&network, 1, NEXT_VERSION + 1, 0)];
    let flood = (0..100).rev().map(|not_before_ms| sign_readiness(&network, 0, NEXT_VERSION, not_before_ms));
    let messages: Vec<_> = flood.chain(irrelevant).collect();
    let verdicts: Vec<_> = messages.iter().map(|message| deliver_readiness(&mut network, message)).collect();
    assert_eq!(verdicts[0], Verdict::Accept);
    assert!(verdicts[1..].iter().all(|verdict| *verdict == Verdict::Ignore));
}

#[test]
fn outdated_release_says_so_before_and_after_the_activation() {
    let mut network = TestNetwork::start();
    for index in 0..3 {
        assert!(!network.get_view(OBSERVER).upgrade.is_some_and(|upgrade| upgrade.is_release_outdated()));
        let message = sign_readiness(&network, index, NEXT_VERSION, 0);
        deliver_readiness(&mut network, &message);
    }
    assert!(network.get_view(OBSERVER).upgrade.unwrap().is_release_outdated());

    let mut block = network.chain.clone().run_block(Vec::new()).block;
    block.signed_header.header.protocol_version = NEXT_VERSION;
    let bytes = Message::Candidate { block: block.into(), batches: Vec::new() }.encode();
    let Err(DecodeError::Protocol(error)) = Message::decode(&bytes) else { panic!("the version is not reported") };
    network.stop_nodes(0..OPERATOR_COUNT);
    network.drive_node(OBSERVER, |engine, now_ms| engine.handle_unsupported_version(now_ms, error));
    assert_eq!(network.get_view(OBSERVER).pause_reason, None);
    network.run_for(10_000);
    assert!(network.get_view(OBSERVER).pause_reason.unwrap().to_string().contains("install a newer release"));
}
