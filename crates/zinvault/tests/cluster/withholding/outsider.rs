//! Asks the nodes of the test's network for a file's bytes by every route, without an operator's key.

use std::collections::BTreeSet;

use tokio::runtime::Runtime;
use zinvault_client::wire::*;
use zinvault_client::{AccountKey, read_genesis};
use zinvault_ledger::codec;
use zinvault_ledger::crypto::Keyring;
use zinvault_ledger::genesis::Genesis;
use zinvault_ledger::ids::{FileId, VolumeId};
use zinvault_ledger::records::Signable;
use zinvault_ledger::state::State;
use zinvault_ledger::volume::Volume;
use zinvault_net::{PeerNetwork, Protocol, RequestError};

use crate::flooding_peer::start_mock_peer;
use crate::harness::{Devnet, poll_until};

/// Every route of a node that holds the file.
pub const ALL_ROUTES: [&str; 5] = ["audit", "chunk-proofs", "recover-segment", "replica", "segment"];

/// Where one chunk lies.
#[derive(Clone, Copy)]
pub struct Target {
    pub file_id: FileId,
    pub volume_id: VolumeId,
    pub deal_index: u32,
    pub position: u64,
}

pub fn call_node<R: Request>(devnet: &Devnet, node_index: usize, request: &R) -> Result<R::Response, u16> {
    let url = format!("{}{}", devnet.cluster.nodes[node_index].process.url, R::PATH);
    let response = devnet.http.post(url).body(codec::encode(request)).send().map_err(|_| 0u16)?;
    match response.status().as_u16() {
        200 => Ok(codec::decode(&response.bytes().unwrap(), R::MAX_RESPONSE_LENGTH).unwrap()),
        status => Err(status),
    }
}

/// Reads a volume from the final state of the first node that answers.
pub fn fetch_volume(devnet: &Devnet, volume_id: VolumeId) -> Volume {
    let request = StateRequest { volume_ids: vec![volume_id], ..StateRequest::default() };
    let response = (0..devnet.cluster.nodes.len()).find_map(|index| call_node(devnet, index, &request).ok()).unwrap();
    let StateAnchor::New(anchor) = &response.anchor else { panic!("the request names no known anchor") };
    response.volumes[0].verify(&anchor.header.state_root, &volume_id).unwrap().unwrap().clone()
}

/// Asks a holder where the first chunk of a saved file lies.
pub fn locate_file(devnet: &Devnet, holder_index: usize, volume_id: VolumeId, file_id: FileId) -> Target {
    let request = DealsRequest { min_height: 0, queries: vec![DealQuery { volume_id, file_id, account_id: None }] };
    let find_target = || match call_node(devnet, holder_index, &request).ok()?.results.pop()??.pop()? {
        StoredDeal::Saved { proof, .. } => {
            Some(Target { file_id, volume_id, deal_index: proof.deal_index, position: proof.entry.first_chunk })
        }
        _ => None,
    };
    poll_until(devnet.get_intervals(10), find_target).expect("the holder has no saved deal")
}

pub struct Outsider<'a> {
    runtime: &'a Runtime,
    genesis: Genesis,
    network: PeerNetwork,
}

impl<'a> Outsider<'a> {
    pub fn start(devnet: &Devnet, runtime: &'a Runtime) -> Self {
        let genesis = read_genesis(&devnet.cluster.genesis).unwrap();
        let network = start_mock_peer(devnet, runtime, &Keyring::from_seed(&[7; 32]));
        let state = State::from_genesis(&genesis).unwrap();
        network.set_addresses(devnet.cluster.nodes.iter().map(|node| {
            (
                state.get_operator(&node.operator_id.unwrap()).unwrap().keys.transport_key,
                format!("127.0.0.1:{}", node.p2p_port),
            )
        }));
        Self { runtime, genesis, network }
    }

    /// Lists the routes by which a node hands out the chunk.
    pub fn list_open_routes(&self, devnet: &Devnet, node_index: usize, target: Target) -> BTreeSet<&'static str> {
        let Target { file_id, volume_id, deal_index, position } = target;
        let operator_id = devnet.cluster.nodes[node_index].operator_id.unwrap();
        let peer = State::from_genesis(&self.genesis).unwrap().get_operator(&operator_id).unwrap().keys.transport_key;
        let version = fetch_volume(devnet, volume_id).find_recorded_version(&operator_id).unwrap_or_default();
        let proof_request = ChunkProofRequest { volume_id, version, positions: vec![position] };
        let segment_request = SegmentRequest { file_id, segment_index: 0 };
        let has_chunk = |protocol, body: Vec<u8>| {
            // Either side may close a stranger's connection. Only a response shows whether the route is open.
            let timeout = devnet.get_intervals(30);
            let send_request = || self.runtime.block_on(self.network.request(peer, protocol, body.clone(), timeout));
            let response =
                poll_until(timeout, || Some(send_request()).filter(|it| *it != Err(RequestError::Disconnected)));
            response.expect("the node closes every connection").unwrap().len() > 1024
        };
        // The type of this request is private to the node.
        let replica_request = (volume_id, 3u8, vec![(deal_index, file_id, 0u64)]);
        let results = [
            has_chunk(Protocol::Audit, codec::encode(&proof_request)),
            call_node(devnet, node_index, &proof_request).is_ok(),
            call_node(devnet, node_index, &RecoverSegmentRequest(segment_request)).is_ok(),
            has_chunk(Protocol::Replica, codec::encode(&replica_request)),
            matches!(call_node(devnet, node_index, &segment_request), Ok(SegmentResponse::Segment(_))),
        ];
        ALL_ROUTES.into_iter().zip(results).filter_map(|(route, is_open)| is_open.then_some(route)).collect()
    }

    #[track_caller]
    pub fn assert_no_open_route(&self, devnet: &Devnet, dead_nodes: &[usize], target: Target) {
        for index in (0..devnet.cluster.nodes.len()).filter(|index| !dead_nodes.contains(index)) {
            assert_eq!(self.list_open_routes(devnet, index, target), BTreeSet::new(), "node {index}");
        }
    }

    /// Signs a read for the node at `receiver_index`.
    pub fn sign_read(
        &self,
        devnet: &Devnet,
        key: &AccountKey,
        receiver_index: usize,
        file_id: FileId,
    ) -> SignedOwnerRequest<SegmentRequest> {
        let operator_id = devnet.cluster.nodes[receiver_index].operator_id.unwrap();
        let request =
            OwnerRequest { account_id: key.id, operator_id, request: SegmentRequest { file_id, segment_index: 0 } };
        request.sign(&self.genesis.compute_network_id(), &key.keyring)
    }
}
