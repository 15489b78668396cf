//! Stands in for a node's gossip neighbors, and replays a network's messages to it in real time.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::time::{Instant, sleep_until};
use zinvault_consensus::finality::{FinalityMessage, VoteBatch};
use zinvault_consensus::{ChainBlock, Message};
use zinvault_ledger::certificate::VoteKind;
use zinvault_ledger::genesis::Genesis;
use zinvault_ledger::test_utils::derive_operator_keyring;
use zinvault_net::{NetworkConfig, PeerNetwork, Topic};
use zinvault_node::config::NodeConfig;

use crate::common::generator::Generator;
use crate::common::node_process::LINK_DELAY_MS;

pub const BLOCK_INTERVAL: Duration = Duration::from_secs(10);
/// A mesh has 3 to 6 peers.
pub const NEIGHBOR_COUNT: usize = 5;
/// One neighbor has each message first. The node's relayed copies cross those of the others on the link, so every
/// link carries every message in both directions, which is the worst case.
const DUPLICATE_DELAY: Duration = Duration::from_millis(LINK_DELAY_MS / 2);

/// A message and its offset in the time unit.
pub type ScheduledMessage = (Duration, Topic, Vec<u8>);

/// Schedules one interval: the votes for the tip, audit answers, the batches of its child, and that child.
pub fn schedule_interval(
    generator: &mut Generator,
    parent: &mut Option<Arc<ChainBlock>>,
    deal_count: usize,
) -> Vec<ScheduledMessage> {
    let mut schedule = Vec::new();
    let mut spread_messages = |start_s: f64, end_s: f64, topic, messages: Vec<Message>| {
        let step_s = (end_s - start_s) / messages.len() as f64;
        for (index, message) in messages.iter().enumerate() {
            schedule.push((Duration::from_secs_f64(start_s + step_s * index as f64), topic, message.encode()));
        }
    };
    if let Some(parent) = parent {
        for (start_s, kind) in [(0.2, VoteKind::Prevote), (2.2, VoteKind::Precommit)] {
            // Voter 0 is the measured node.
            let votes = generator.sign_votes(kind, generator.get_round(), parent.state().voters().voters.len() - 1);
            let to_message =
                |&entry| Message::Finality(FinalityMessage::Votes(VoteBatch { signatures: vec![entry], ..votes }));
            spread_messages(start_s, start_s + 2.0, Topic::Votes, votes.signatures.iter().map(to_message).collect());
        }
        let certificate = Arc::new(generator.certify_tip(parent).certificate.clone());
        spread_messages(4.2, 4.2, Topic::Blocks, vec![Message::Finality(FinalityMessage::Certificate(certificate))]);
    }
    let child = parent.insert(generator.produce_block(deal_count));
    for batches in [&child.batches, &generator.sign_audit_answers(child)] {
        spread_messages(
            0.0,
            9.0,
            Topic::Batches,
            batches.iter().map(|batch| Message::Batch(batch.to_shared())).collect(),
        );
    }
    spread_messages(
        9.3,
        9.3,
        Topic::Blocks,
        vec![Message::Candidate { block: child.block.clone(), batches: Vec::new() }],
    );
    let block = Message::Block { block: child.block.clone(), witness: generator.witness_tip() };
    spread_messages(9.8, 9.8, Topic::Blocks, vec![block]);
    schedule
}

/// Connects the neighbors to the node of `config`.
pub fn start_neighbors(genesis: &Genesis, config: &NodeConfig) -> Result<Vec<PeerNetwork>> {
    let network_config = NetworkConfig {
        network_id: genesis.compute_network_id(),
        listen_address: ([127, 0, 0, 1], 0).into(),
        advertise_address: None,
        founder_addresses: vec!["127.0.0.1:0".into()],
        bootstrap_addresses: vec![config.p2p.listen.to_string()],
        max_connection_count: 8,
        max_gossip_bytes_per_second: None,
        topics: Topic::ALL.into(),
        time_unit: BLOCK_INTERVAL,
        faults: config.devnet.clone(),
    };
    let start_neighbor = |index| {
        let (network, service) = PeerNetwork::start(network_config.clone(), &derive_operator_keyring(index))?;
        tokio::spawn(service);
        Ok(network)
    };
    (1..=NEIGHBOR_COUNT).map(start_neighbor).collect()
}

/// Publishes one interval's messages from every neighbor.
pub async fn replay_interval(neighbors: &[PeerNetwork], schedule: &[ScheduledMessage], started_at: Instant) {
    let mut sends = Vec::new();
    for (message_index, (offset, topic, body)) in schedule.iter().enumerate() {
        for (index, neighbor) in neighbors.iter().enumerate() {
            let delay = if index == message_index % neighbors.len() { Duration::ZERO } else { DUPLICATE_DELAY };
            sends.push((started_at + *offset + delay, neighbor, *topic, body));
        }
    }
    sends.sort_by_key(|send| send.0);
    for (time, neighbor, topic, body) in sends {
        if time > Instant::now() {
            sleep_until(time).await;
        }
        neighbor.publish(topic, body.clone());
    }
}
