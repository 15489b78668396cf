//! The peers of the measured node.

use std::net::SocketAddr;

use bytes::Bytes;
use zinvault_net::{PeerNetwork, Protocol, Topic, Verdict};

use crate::measure::read_cpu_time;
use crate::{FIRST_SERVER_INDEX, get_key, start_node};

pub const SEGMENT_LENGTH: usize = 1 << 20;

/// Runs `count` nodes that know the clients as operators, but cannot dial them.
pub async fn run_servers(listen: SocketAddr, count: u32, delay_ms: Option<u64>) -> anyhow::Result<()> {
    let (mut addresses, mut services) = (Vec::new(), Vec::new());
    for index in FIRST_SERVER_INDEX..FIRST_SERVER_INDEX + count {
        let (network, service) = start_node(index, listen, listen, delay_ms)?;
        network.set_addresses((0..FIRST_SERVER_INDEX).map(|index| (get_key(index), "127.0.0.1:0".into())));
        addresses.push(network.listen_address());
        services.push(service);
        tokio::spawn(answer_client(network));
    }
    println!("{}", serde_json::to_string(&addresses)?);
    std::future::pending().await
}

/// Echoes direct messages, acknowledges `Ingest`, and answers `Replica` with a segment and `Index` with the CPU time.
async fn answer_client(network: PeerNetwork) {
    let segment = Bytes::from(vec![1; SEGMENT_LENGTH]);
    loop {
        tokio::select! {
            message = network.next_direct_message() => network.send(message.peer, message.body),
            message = network.next_gossip(Topic::Batches) => {
                message.validation.expect("gossip has a validation").report(Verdict::Ignore);
            }
            request = network.next_request(Protocol::Ingest) => request.responder.respond(vec![0; 100]),
            request = network.next_request(Protocol::Replica) => request.responder.respond(segment.clone()),
            request = network.next_request(Protocol::Index) => {
                request.responder.respond(read_cpu_time("").as_secs_f64().to_le_bytes().to_vec());
            }
        }
    }
}
