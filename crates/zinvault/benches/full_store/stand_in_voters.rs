//! Voters that listen on loopback ports and report their status, so that a restarted node can sample them. They
//! also serve the generated keys of every volume, as its holders would.

use std::net::TcpListener;
use std::time::Duration;

use anyhow::Result;
use tokio::task::JoinSet;
use zinvault_consensus::{Message, Response, Status};
use zinvault_ledger::certificate::BlockRef;
use zinvault_ledger::codec;
use zinvault_ledger::file_keys::FileKey;
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::derive_operator_keyring;
use zinvault_net::faults::FaultConfig;
use zinvault_net::{NetworkConfig, PeerNetwork, Protocol};
use zinvault_node::transfer::{MAX_ITEM_COUNT, Query, Refusal, Request};
use zinvault_store::index::test_utils::generate_file_id;

/// Replaces `listener` by test operator `key_index`, whose last final block has `state`. It runs in `tasks`.
///
/// Unless `is_silent`, it refuses each request. A joining node waits for a timeout at each silent voter that it asks.
pub fn start_voter(
    key_index: usize,
    is_silent: bool,
    listener: TcpListener,
    state: &State,
    faults: Option<FaultConfig>,
    tasks: &mut JoinSet<()>,
) -> Result<()> {
    let config = NetworkConfig {
        network_id: *state.network_id(),
        listen_address: listener.local_addr()?,
        advertise_address: None,
        founder_addresses: vec!["127.0.0.1:0".into()],
        bootstrap_addresses: Vec::new(),
        max_connection_count: 16,
        max_gossip_bytes_per_second: None,
        topics: Vec::new(),
        time_unit: Duration::from_millis(state.parameters().time_unit_ms()),
        faults,
    };
    drop(listener);
    let (network, service) = PeerNetwork::start(config, &derive_operator_keyring(key_index))?;
    let tip = BlockRef { height: state.height(), hash: state.tip_hash() };
    let reply = Message::Status { status: Status { finalized: tip, tip, tip_witness_rank: 0 }, expects_reply: false };
    tasks.spawn(service);
    tasks.spawn(serve_file_keys(network.clone()));
    tasks.spawn(async move {
        loop {
            let message = network.next_direct_message().await;
            match Message::decode(&message.body) {
                Ok(Message::Status { expects_reply: true, .. }) => network.send(message.peer, reply.encode()),
                Ok(Message::Request(request)) if !is_silent => {
                    network.send(
                        message.peer,
                        Message::Response { request, response: Response::Unavailable.into() }.encode(),
                    );
                }
                _ => {}
            }
        }
    });
    Ok(())
}

async fn serve_file_keys(network: PeerNetwork) {
    loop {
        let inbound = network.next_request(Protocol::Replica).await;
        tokio::task::spawn_blocking(move || {
            let response = match codec::decode(&inbound.body, inbound.body.len()) {
                Ok(Request { volume_id, query: Query::FileKeys { prefix, first_index } }) => {
                    let deal_indices = (first_index..prefix.deal_count).take(MAX_ITEM_COUNT);
                    Ok(Vec::from_iter(deal_indices.map(|index| FileKey::from(&generate_file_id(volume_id, index)))))
                }
                _ => Err(Refusal::NotStored),
            };
            inbound.responder.respond(codec::encode(&response));
        });
    }
}
