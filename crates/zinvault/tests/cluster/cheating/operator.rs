//! A misbehaving operator: an observer node in the test's process, with an operator's key and its own services.
//!
//! It proves the copies that the honest node left on its disk, attests without checking and seals no repair, so only
//! its misbehavior can get it caught.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use zinvault_ledger::attestation::Attestation;
use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::chunk_proof::{ChunkProof, ReplicaVersion};
use zinvault_ledger::codec;
use zinvault_ledger::ids::{Height, OperatorId, VolumeId};
use zinvault_ledger::obligation::{HitSelector, Obligation};
use zinvault_ledger::outcome::AppendedDeals;
use zinvault_ledger::records::{
    Acknowledgement, AuditAnswer, AuditDemand, DealBatch, KeyedDeal, OperatorAction, OperatorRecord, SealBatch,
    SealRecord, Signable,
};
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::Holdings;
use zinvault_ledger::volume::Volume;
use zinvault_net::Protocol;
use zinvault_node::config::{NodeConfig, Role};
use zinvault_node::transfer::Refusal;
use zinvault_node::{AttestationRequest, Node, NodeContext};

use crate::harness::{Devnet, wait_until};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Misbehavior {
    /// Records a root over chunks of zeros, and sends those as proofs.
    SealsNothing,
    /// Omits every fifth chunk, and answers only the requests that avoid those.
    SealsFourFifths,
    /// Is honest until [`CheatingOperator::delete_copies`].
    DeletesLater,
    /// Acknowledges uploads and records no seal.
    Withholds,
    /// Seals and proves its own copies, and attests no other.
    NeverAttests,
    /// Leaves every request for an acknowledgement pending.
    NeverAcknowledges,
    /// The same, and it floods demands and scans only four fifths of its chunks.
    Sabotages,
}

pub struct CheatingOperator {
    services: Arc<Services>,
    node: Node,
    runtime: tokio::runtime::Runtime,
}

struct Services {
    context: Arc<NodeContext>,
    operator_id: OperatorId,
    misbehavior: Misbehavior,
    contents: Mutex<Vec<Vec<u8>>>,
    copies: Mutex<Vec<(ReplicaVersion, Holdings)>>,
}

impl CheatingOperator {
    /// Kills the node at `node_index` and takes over its key, ports and disk.
    pub fn start(devnet: &Devnet, node_index: usize, misbehavior: Misbehavior) -> Self {
        devnet.kill_nodes(&[node_index]);
        let info = &devnet.cluster.nodes[node_index];
        let read_config = || NodeConfig { role: Role::Observer, ..NodeConfig::read_file(&info.config).unwrap() };
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        // A process that another test spawns shares this one's sockets and locks until its `exec`, so a bind can fail.
        let start_node = || runtime.block_on(async { Node::start(read_config()) });
        let node = crate::harness::poll_until(devnet.get_intervals(5), || start_node().ok())
            .unwrap_or_else(|| start_node().unwrap());
        let (context, operator_id) = (node.context().clone(), info.operator_id.unwrap());
        let (contents, copies) = Default::default();
        let services = Arc::new(Services { context, operator_id, misbehavior, contents, copies });
        runtime.spawn(services.clone().serve_acknowledgements());
        runtime.spawn(services.clone().serve_spot_checks());
        runtime.spawn(services.clone().serve_attesters());
        runtime.spawn(services.clone().follow_chain());
        wait_until("the cheater is synced", devnet.get_intervals(60), || node.context().require_synced().is_ok());
        Self { services, node, runtime }
    }

    pub fn get_final_state(&self) -> State {
        self.services.context.chain.get_view().finalized.state.clone()
    }

    pub fn holds_volume(&self, volume_id: VolumeId) -> bool {
        let view = self.services.context.chain.get_view();
        view.tip.state.list_operator_volumes(&self.services.operator_id).any(|volume| volume.id == volume_id)
    }

    pub fn delete_copies(&self) {
        self.services.copies.lock().clear();
    }
}

impl Drop for CheatingOperator {
    /// The node's threads must end before its runtime does.
    fn drop(&mut self) {
        let result = self.runtime.block_on(self.node.run_until(std::future::ready(())));
        assert!(result.is_ok() || std::thread::panicking(), "the cheater's node failed: {result:?}");
    }
}

impl Services {
    async fn serve_acknowledgements(self: Arc<Self>) {
        let (context, mut pending_responders) = (&self.context, Vec::new());
        loop {
            let inbound = context.network.next_request(Protocol::Ingest).await;
            if matches!(self.misbehavior, Misbehavior::NeverAcknowledges | Misbehavior::Sabotages) {
                pending_responders.push(inbound.responder);
                continue;
            }
            let (volume_id, _, deals, contents): (VolumeId, Height, Vec<KeyedDeal>, Vec<Vec<u8>>) =
                codec::decode(&inbound.body, usize::MAX).unwrap();
            self.contents.lock().extend(contents);
            let (hash, accepted) = (DealBatch::hash_deals(volume_id, &deals), vec![true; deals.len()]);
            let signed = Acknowledgement::new(
                &context.chain.get_view().tip.state,
                &context.keyring,
                self.operator_id,
                &hash,
                &accepted,
                0,
            );
            const ACKNOWLEDGED_VARIANT: u8 = 0;
            inbound.responder.respond(codec::encode(&(ACKNOWLEDGED_VARIANT, signed)));
        }
    }

    async fn serve_spot_checks(self: Arc<Self>) {
        loop {
            let inbound = self.context.network.next_request(Protocol::Audit).await;
            let (volume_id, version, positions): (_, _, Vec<u64>) = codec::decode(&inbound.body, usize::MAX).unwrap();
            let proofs = self.build_proofs(volume_id, &version, &positions).ok_or(Refusal::Unreadable);
            inbound.responder.respond(codec::encode(&proofs));
        }
    }

    async fn serve_attesters(self: Arc<Self>) {
        loop {
            let inbound = self.context.network.next_request(Protocol::Attestation).await;
            if let AttestationRequest::Prove(request) = codec::decode(&inbound.body, usize::MAX).unwrap() {
                let proofs = self.build_proofs(request.volume_id, &request.version, &request.positions);
                inbound.responder.respond(codec::encode(&proofs.ok_or(Refusal::Unreadable)));
            }
        }
    }

    async fn follow_chain(self: Arc<Self>) {
        let mut views = self.context.chain.subscribe();
        let (mut tip_hash, mut deals_by_height) = (None, BTreeMap::new());
        loop {
            let view = views.wait_for(|view| Some(view.tip.block.hash) != tip_hash).await.unwrap().clone();
            tip_hash = Some(view.tip.block.hash);
            deals_by_height
                .extend(view.recent_blocks.iter().map(|block| (block.header().height, block.applied.appended.clone())));
            let deals: Vec<_> =
                deals_by_height.range(..=view.tip.block.height).flat_map(|(_, deals)| deals.clone()).collect();
            self.submit_records(&view.tip.state, &deals);
        }
    }

    fn submit_records(&self, state: &State, deals: &[AppendedDeals]) {
        let NodeContext { network_id, keyring, chain, .. } = &*self.context;
        let (operator_id, challenge) = (self.operator_id, state.latest_challenge());
        let is_sealing = !matches!(self.misbehavior, Misbehavior::Withholds | Misbehavior::Sabotages);
        let volumes = state.list_unsealed_volumes(&operator_id).filter(|_| is_sealing);
        let held_volumes = volumes.filter(|volume| volume.holder_ids().contains(&operator_id));
        let records = Vec::from_iter(held_volumes.map(|volume| self.seal_volume(volume, deals)));
        let mut attestations = Vec::new();
        for volume in
            state.list_operator_volumes(&operator_id).filter(|_| self.misbehavior != Misbehavior::NeverAttests)
        {
            for replica in volume.replicas.iter().filter(|replica| replica.operator_id != operator_id) {
                let version_ids = replica.unattested().iter().map(|it| it.version.compute_id(&replica.operator_id));
                attestations.extend(version_ids.map(|version_id| Attestation { volume_id: volume.id, version_id }));
            }
        }
        attestations.sort_unstable();
        if !(records.is_empty() && attestations.is_empty()) {
            let batch = SealBatch { operator_id, challenge, records, attestations };
            chain.queue_batch(VerifiedBatch::assume_verified(Batch::Seals(batch.sign(network_id, keyring))));
        }
        let answers =
            state.list_obligations(&operator_id).filter_map(|(volume_id, it)| self.build_answer(volume_id, it));
        let mut actions = Vec::from_iter(answers.map(OperatorAction::AnswerAudit).chain([OperatorAction::Resume]));
        for volume in state.list_volumes().filter(|_| self.misbehavior == Misbehavior::Sabotages) {
            let build_demand = |holder_id| AuditDemand { volume_id: volume.id, holder_id, positions: Vec::new() };
            actions.extend(volume.replicas.iter().map(|it| OperatorAction::DemandAudit(build_demand(it.operator_id))));
        }
        for action in actions {
            let record = OperatorRecord { operator_id, challenge, action };
            let batch = VerifiedBatch::assume_verified(Batch::Operator(record.sign(network_id, keyring)));
            if state.check_batch(&batch).is_ok() {
                chain.queue_batch(batch);
            }
        }
    }

    fn build_answer(&self, volume_id: VolumeId, obligation: &Obligation) -> Option<AuditAnswer> {
        let (version, mut hit_positions) = (&obligation.version, Vec::new());
        if let Some(scan) = &obligation.scan {
            let stored = self.context.replicas.find_version(volume_id, version).unwrap()?;
            let mut selector = HitSelector::new(scan);
            for (first_position, sealed) in stored.scan_sealed(scan.positions.clone()).flatten() {
                // A short range needs nearly all of its chunks, so a cheater seals it again.
                let is_kept = |position: u64| position % 5 != 4 || scan.chunk_count() < 50;
                let chunks = (first_position..).zip(sealed.chunks).filter(|(position, _)| is_kept(*position));
                chunks.for_each(|(position, chunk)| selector.push_chunks(position, &[chunk]));
            }
            hit_positions = selector.into_positions();
        }
        let samples = self.build_proofs(volume_id, version, &obligation.positions)?;
        let hits = self.build_proofs(volume_id, version, &hit_positions)?;
        Some(AuditAnswer { volume_id, obligation_id: obligation.id, samples, hits })
    }

    fn seal_volume(&self, volume: &Volume, deals: &[AppendedDeals]) -> SealRecord {
        let mut holdings = Holdings::new(&self.context.genesis);
        holdings.add_deals(deals);
        self.contents.lock().iter().for_each(|content| holdings.add_file(content));
        let mut chunks = holdings.extend_copy(&self.operator_id, volume, self.context.network_id);
        for (position, chunk) in (0..).zip(&mut chunks).filter(|_| !volume.is_founding()) {
            if self.misbehavior == Misbehavior::SealsNothing || self.is_omitted(position) {
                chunk.sealed.fill(0);
            }
        }
        let record = holdings.store_copy(&self.operator_id, volume, chunks);
        self.copies.lock().push((record.to_version(), holdings));
        record
    }

    fn build_proofs(
        &self,
        volume_id: VolumeId,
        version: &ReplicaVersion,
        positions: &[u64],
    ) -> Option<Vec<ChunkProof>> {
        if let Some(stored) = self.context.replicas.find_version(volume_id, version).unwrap() {
            return stored.build_chunk_proofs(version.prefix.deal_count, positions).ok();
        }
        let copies = self.copies.lock();
        let (_, holdings) = copies.iter().find(|(claimed, _)| claimed == version)?;
        let prove_position =
            |&position| (!self.is_omitted(position)).then(|| holdings.prove_chunk(volume_id, version, position));
        positions.iter().map(prove_position).collect()
    }

    fn is_omitted(&self, position: u64) -> bool {
        self.misbehavior == Misbehavior::SealsFourFifths && position % 5 == 4
    }
}
