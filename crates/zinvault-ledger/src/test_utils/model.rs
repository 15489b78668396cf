//! A network without bytes, for tests and benchmarks of archives that are too large to seal.

use zinvault_seal::Hash;

use super::{TestChain, build_state_with_full_volumes, derive_account_id, derive_shard_digests, trust_audit_answer};
use crate::attestation::Attestation;
use crate::batch::{Batch, VerifiedBatch};
use crate::codec::hash_value;
use crate::deal::Deal;
use crate::genesis::Genesis;
use crate::ids::{OperatorId, REPLICA_COUNT, VolumeId};
use crate::outcome::Outcome;
use crate::records::{AuditAnswer, OperatorAction, OperatorRecord, SealRecord, Signable};
use crate::state::State;
use crate::transition::BlockTemplate;
use crate::volume::Volume;

/// Produces blocks at a fixed rate, with unchecked tickets. Each online operator records one copy a block if it has a
/// source, attests, answers audits and heartbeats, and signs shards.
#[derive(Clone)]
pub struct ModelNetwork {
    pub chain: TestChain,
    pub block_interval_ms: u64,
    /// The time that a signer takes for the shards of a group.
    pub encoding_ms: u64,
    /// The online operators whose heartbeats the test supplies.
    pub manual_heartbeat_ids: Vec<OperatorId>,
    /// The outcomes of all blocks so far.
    pub outcomes: Vec<Outcome>,
    template: BlockTemplate,
}

impl ModelNetwork {
    /// Starts with `volume_count` full volumes, and one block in each time unit.
    pub fn new(genesis: Genesis, volume_count: usize) -> Self {
        let mut chain = TestChain::from_genesis(genesis);
        let (template, unit_ms) = (chain.run_lottery(), chain.genesis.parameters.time_unit_ms);
        chain.state = build_state_with_full_volumes(&chain.genesis, volume_count);
        let (manual_heartbeat_ids, outcomes) = Default::default();
        Self { chain, block_interval_ms: unit_ms, encoding_ms: 30 * unit_ms, manual_heartbeat_ids, outcomes, template }
    }

    /// Returns the state after the tip.
    pub fn state(&self) -> &State {
        &self.chain.state
    }

    fn is_online(&self, operator_id: &OperatorId) -> bool {
        !self.chain.offline_ids.contains(operator_id)
    }

    fn is_readable(&self, volume: &Volume) -> bool {
        let is_complete = |operator_id: &OperatorId| {
            let version = volume.find_recorded_version(operator_id).filter(|_| self.is_online(operator_id));
            version.is_some_and(|version| version.sealed_chunk_count >= volume.saved_prefix.chunk_count)
        };
        volume.is_founding() || volume.list_source_ids().iter().any(is_complete)
    }

    fn build_seal_batch(&self, operator_id: OperatorId) -> Option<VerifiedBatch> {
        let state = self.state();
        let has_source = |volume: &&Volume| {
            let is_signer = volume.is_shard() && volume.holder_ids().contains(&operator_id);
            is_signer || self.is_readable(volume) || state.can_decode(volume, |other| self.is_readable(other))
        };
        let (uploads, copies): (Vec<_>, Vec<_>) = (state.list_unsealed_volumes(&operator_id))
            .chain(state.list_incomplete_standby_volumes(&operator_id))
            .filter(|volume| has_source(volume) && !self.chain.non_sealer_ids.contains(&operator_id))
            .partition(|volume| volume.has_waiting_receipts() || volume.is_founding());
        let mut records = Vec::from_iter(uploads.iter().chain(copies.first()).map(|volume| SealRecord {
            volume_id: volume.id,
            prefix: volume.prefix,
            sealed_chunk_count: volume.prefix.chunk_count,
            previous_root: volume.find_recorded_version(&operator_id).map_or(Hash::ZERO, |it| it.replica_root),
            replica_root: hash_value("test-replica", &(volume.id, operator_id, state.height())),
        }));
        records.sort_by_key(|record| record.volume_id);
        let mut attestations = Vec::new();
        for volume in state.list_operator_volumes(&operator_id).filter(|it| it.holder_ids().contains(&operator_id)) {
            for replica in volume.list_attestable_replicas().filter(|replica| replica.operator_id != operator_id) {
                let version_id = replica.unattested().last().map(|it| it.version.compute_id(&replica.operator_id));
                attestations.extend(version_id.map(|version_id| Attestation { volume_id: volume.id, version_id }));
            }
        }
        let is_empty = records.is_empty() && attestations.is_empty();
        (!is_empty).then(|| self.chain.sign_seal_batch(operator_id, records, attestations))
    }

    fn list_actions(&self, operator_id: OperatorId) -> Vec<OperatorAction> {
        let state = self.state();
        let mut actions = Vec::from_iter(state.list_obligations(&operator_id).map(|(volume_id, obligation)| {
            let (samples, hits) = Default::default();
            OperatorAction::AnswerAudit(AuditAnswer { volume_id, obligation_id: obligation.id, samples, hits })
        }));
        let must_resume = state.get_operator(&operator_id).is_some_and(|operator| operator.must_resume());
        actions.extend(
            (must_resume && !self.manual_heartbeat_ids.contains(&operator_id)).then_some(OperatorAction::Resume),
        );
        for group in state.forming_groups() {
            let start_ms = group.deadline_ms - group.compute_timeout_ms(state.parameters());
            if group.find_signer_index(&operator_id).is_some_and(|index| group.signers[index].digests.is_none())
                && state.ledger_time_ms() >= start_ms + self.encoding_ms
            {
                let digests = derive_shard_digests(&group.hash, group.count_shards());
                actions.extend(OperatorAction::from_shard_digests(group.hash, &digests));
            }
        }
        actions
    }

    /// Builds what the online operators send at this tip.
    pub fn perform_duties(&self) -> Vec<VerifiedBatch> {
        let (state, mut batches) = (self.state(), Vec::new());
        for operator_id in state.list_operators().map(|operator| operator.id).filter(|id| self.is_online(id)) {
            batches.extend(self.build_seal_batch(operator_id));
            for action in self.list_actions(operator_id) {
                let record = OperatorRecord { operator_id, challenge: state.latest_challenge(), action };
                let signed = record.sign(state.network_id(), self.chain.get_operator_keyring(&operator_id));
                batches.push(trust_audit_answer(VerifiedBatch::assume_verified(Batch::Operator(signed))));
            }
        }
        batches
    }

    /// Builds the template of the next block. The online voters take turns.
    pub fn build_template(&self) -> BlockTemplate {
        let voter_ids = self.state().child_voters().voters.iter().map(|voter| voter.operator_id);
        let online_ids = Vec::from_iter(voter_ids.filter(|operator_id| self.is_online(operator_id)));
        BlockTemplate {
            producer_id: online_ids[self.state().height() as usize % online_ids.len()],
            timestamp_ms: self.state().timestamp_ms() + self.block_interval_ms,
            parent_witness: self.chain.witness_tip(0),
            ..self.template.clone()
        }
    }

    /// Extends the chain by a block with the operators' duties and those of `batches` that apply.
    pub fn run_block(&mut self, mut batches: Vec<VerifiedBatch>) {
        batches.extend(self.perform_duties());
        let applied = self.chain.build_block(self.build_template(), batches).applied;
        self.chain.adopt_block(&applied);
        self.outcomes.extend(applied.outcomes);
    }

    /// Runs blocks until `predicate` holds or `timeout_ms` has passed, and returns whether it holds.
    #[must_use]
    pub fn run_until(&mut self, timeout_ms: u64, mut predicate: impl FnMut(&State) -> bool) -> bool {
        let end_ms = self.state().timestamp_ms() + timeout_ms;
        while !predicate(self.state()) {
            if self.state().timestamp_ms() >= end_ms {
                return false;
            }
            self.run_block(Vec::new());
        }
        true
    }

    /// Runs blocks for `duration_ms`.
    pub fn run_for(&mut self, duration_ms: u64) {
        let _ = self.run_until(duration_ms, |_| false);
    }

    /// Runs a block with one action of the operator.
    pub fn run_action(&mut self, operator_id: OperatorId, action: OperatorAction) {
        self.run_block(vec![self.chain.sign_operator_action(operator_id, action)]);
    }

    /// Runs a block that records a new file of `size` bytes, unless no open volume takes it.
    pub fn upload_file(&mut self, size: u64) -> Option<VolumeId> {
        let content = self.state().height().to_le_bytes();
        let deal = Deal { size, ..self.chain.build_deal(derive_account_id(0), &content) };
        let (volume_id, batch) = self.state().list_open_volumes().find_map(|volume| {
            let deals = self.chain.acknowledge_deals(volume.id, vec![self.chain.sign_deal(deal)]);
            let batch = VerifiedBatch::assume_verified(Batch::Deals(deals));
            self.state().check_batch(&batch).is_ok().then_some((volume.id, batch))
        })?;
        self.run_block(vec![batch]);
        Some(volume_id)
    }

    /// Signs an online operator's request for the heartbeat of each of `operator_ids`.
    pub fn sign_heartbeat_requests(&self, operator_ids: &[OperatorId]) -> Vec<VerifiedBatch> {
        let mut sender_ids = self.state().list_operators().map(|operator| operator.id);
        let sender_id = sender_ids.find(|id| self.is_online(id) && !operator_ids.contains(id));
        let sender_id = sender_id.expect("another operator is online");
        let build_action = |operator_id: &OperatorId| OperatorAction::RequestHeartbeats(vec![*operator_id]);
        operator_ids.iter().map(|id| self.chain.sign_operator_action(sender_id, build_action(id))).collect()
    }

    /// Takes `operator_ids` offline, and runs a block that requests their heartbeats.
    pub fn stop_operators(&mut self, operator_ids: &[OperatorId]) {
        self.chain.offline_ids.extend(operator_ids);
        self.run_block(self.sign_heartbeat_requests(operator_ids));
    }

    /// Counts the volumes with saved files that have fewer than three good copies on online operators.
    pub fn count_degraded_volumes(&self) -> usize {
        let is_degraded = |volume: &&Volume| {
            let copies = volume.list_good_copies(volume.saved_prefix.chunk_count).chain(volume.list_substitutes());
            copies.filter(|holder| self.is_online(&holder.operator_id)).count() < REPLICA_COUNT
        };
        self.state().list_volumes().filter(|volume| volume.saved_prefix.deal_count > 0).filter(is_degraded).count()
    }

    /// Counts the outcomes so far that satisfy `predicate`.
    pub fn count_outcomes(&self, predicate: impl Fn(&Outcome) -> bool) -> usize {
        self.outcomes.iter().filter(|outcome| predicate(outcome)).count()
    }
}
