//! The checks of presealed appends, whose answers wait until the holder has stored them.

use std::collections::BTreeMap;

use zinvault_holder::Event;
use zinvault_holder::attestation::{AppendCheck, RootExtension, get_append_wait_ms};
use zinvault_ledger::chunk_proof::ReplicaVersion;
use zinvault_ledger::ids::VolumeId;
use zinvault_seal::Hash;

use super::HolderInput;
use super::audits::{PROOF_BYTES, PROOF_READ_MS};
use super::sealing::SYNC_DURATION_MS;
use crate::world::events::Event as WorldEvent;
use crate::world::{NodeIndex, StreamKind, World};

const LEAF_BYTES: u64 = 32;
/// The proofs of a production network's tickets.
const RESEALED_CHUNK_COUNT: u64 = 32;

pub(in crate::world) struct AppendRequest {
    attester: NodeIndex,
    attester_process_id: u64,
    check: AppendCheck,
    /// When the holder refuses it, unless it has stored the append.
    refusal_ms: u64,
}

#[derive(Default)]
pub(super) struct AppendProver {
    waiting_requests: Vec<AppendRequest>,
    /// The root of the latest version of each length. A simulated version has no roots for its shorter parts, so
    /// those count as zero.
    roots: BTreeMap<(VolumeId, u64), Hash>,
}

impl World {
    pub(super) fn run_append_check(&mut self, index: NodeIndex, check: AppendCheck, timeout_ms: u64) {
        let holder = self.get_operator_index(&check.holder_id);
        let Some(attester_process_id) = self.get_holder_process(index).map(|process| process.id) else { return };
        let request_bytes = 8 * check.positions.len() as u64;
        if let Some(delay_ms) = self.send_bytes(index, holder, StreamKind::Attestation, request_bytes) {
            let wait_ms = get_append_wait_ms(&self.final_state);
            let refusal_ms = self.now_ms() + delay_ms + wait_ms;
            let request = AppendRequest { attester: index, attester_process_id, check: check.clone(), refusal_ms };
            self.schedule_holder_input(holder, delay_ms, HolderInput::AppendRequest(Some(Box::new(request))));
            self.schedule_holder_input(holder, delay_ms + wait_ms, HolderInput::AppendRequest(None));
        }
        // The attester ignores this after an answer.
        self.schedule_holder_event(index, timeout_ms, Event::AppendCheckFinished { check, result: None });
    }

    /// Answers the requests that wait for `version` once it is durable.
    pub(super) fn record_provable_version(&mut self, index: NodeIndex, volume_id: VolumeId, version: &ReplicaVersion) {
        let Some(prover) = self.get_holder_process(index).map(|process| &mut process.append_prover) else { return };
        prover.roots.insert((volume_id, version.sealed_chunk_count), version.replica_root);
        if !prover.waiting_requests.is_empty() {
            self.schedule_holder_input(index, SYNC_DURATION_MS, HolderInput::AppendRequest(None));
        }
    }

    /// Answers those of the waiting requests and `new_request` that are due.
    pub(super) fn answer_append_requests(&mut self, index: NodeIndex, new_request: Option<AppendRequest>) {
        let Some(prover) = self.get_holder_process(index).map(|process| &mut process.append_prover) else { return };
        let mut requests = std::mem::take(&mut prover.waiting_requests);
        requests.extend(new_request);
        let mut waiting_requests = Vec::new();
        for request in requests {
            let (AppendCheck { volume_id, prefix, preseal, positions, .. }, node) =
                (&request.check, &self.nodes[index]);
            let has_trees = self.has_preseal_trees(index, &preseal.roots);
            let is_stored = node.disk.files.sealed_prefixes.contains(&prefix.deal_root);
            if has_trees && !is_stored && self.now_ms() < request.refusal_ms {
                waiting_requests.push(request);
            } else {
                let is_proven = has_trees && is_stored && node.sealing_log.has_chunks(*volume_id, positions);
                self.send_append_answer(index, request, is_proven);
            }
        }
        self.get_holder_process(index).expect("an answer stops no process").append_prover.waiting_requests =
            waiting_requests;
    }

    fn send_append_answer(&mut self, index: NodeIndex, request: AppendRequest, is_proven: bool) {
        let AppendRequest { attester, attester_process_id, check, .. } = request;
        let (start, end) = (check.preseal.positions.start, check.preseal.positions.end);
        let roots = &self.get_holder_process(index).expect("the holder is answering").append_prover.roots;
        let [previous_root, replica_root] =
            [start, end].map(|it| roots.get(&(check.volume_id, it)).copied().unwrap_or_default());
        let proof_count = (check.positions.len() as u64 + RESEALED_CHUNK_COUNT).min(end - start);
        let byte_count = u64::from(is_proven) * (proof_count * PROOF_BYTES + (end - start) * LEAF_BYTES);
        if let Some(delay_ms) = self.send_bytes(index, attester, StreamKind::Attestation, byte_count.max(1)) {
            let result = is_proven.then_some(RootExtension { previous_root, replica_root });
            let input = HolderInput::Event(Box::new(Event::AppendCheckFinished { check, result }));
            self.events.schedule(
                PROOF_READ_MS + delay_ms,
                WorldEvent::Holder { index: attester, process_id: attester_process_id, input },
            );
        }
    }
}
