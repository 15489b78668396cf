//! Produces blocks at the peak upload rate. Unlike `ModelNetwork::run_block`, it reads only the volumes
//! that have work.

use std::collections::{BTreeMap, BTreeSet};

use zinvault_ledger::Hash;
use zinvault_ledger::attestation::Attestation;
use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::codec::hash_value;
use zinvault_ledger::crypto::{PublicKey, Signature};
use zinvault_ledger::deal::Deal;
use zinvault_ledger::header::Header;
use zinvault_ledger::ids::{AccountId, OperatorId, VolumeId};
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::records::{
    Acknowledgement, AuditAnswer, DealBatch, KeyedDeal, KeyedSignature, OperatorAction, OperatorRecord, SealBatch,
    SealRecord, Signed,
};
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::{ModelNetwork, derive_operator_id, trust_audit_answer};
use zinvault_ledger::volume::Volume;

use crate::{Cost, measure_cost};

/// 20,000 uploads a minute.
const DEALS_PER_SECOND: u64 = 336;
const UPLOAD_VOLUME_COUNT: usize = 12;

/// Shows that the blocks did the intended work.
#[derive(Debug, Clone, Default)]
pub struct Counts {
    deals: usize,
    saves: usize,
    suspended_copies: usize,
    assigned_repairs: usize,
    completed_repairs: usize,
}

pub struct Workload {
    pub counts: Counts,
    network: ModelNetwork,
    /// The volumes with unsaved deals or with a seal record in the last block.
    active_ids: BTreeSet<VolumeId>,
    /// Requests for heartbeats, and answers to the audits that stand in for a missing attester.
    pending_batches: Vec<VerifiedBatch>,
}

fn omit_signature(key: PublicKey) -> KeyedSignature {
    KeyedSignature { key, signature: Signature::ZERO }
}

impl Workload {
    pub fn new(mut network: ModelNetwork, block_interval_ms: u64) -> Self {
        network.block_interval_ms = block_interval_ms;
        let active_ids = network.state().list_busy_volumes().map(|volume| volume.id).collect();
        Self { counts: Counts::default(), network, active_ids, pending_batches: Vec::new() }
    }

    pub fn get_state(&self) -> &State {
        self.network.state()
    }

    /// Counts the blocks of `duration_s` seconds.
    pub fn count_blocks(&self, duration_s: u64) -> u64 {
        duration_s * 1_000 / self.network.block_interval_ms
    }

    /// Takes `failed_count` operators offline. The next block requests their heartbeats.
    pub fn stop_operators(&mut self, failed_count: usize) {
        let operator_ids = Vec::from_iter((1..=failed_count).map(derive_operator_id));
        self.network.chain.offline_ids.extend(&operator_ids);
        self.pending_batches = self.network.sign_heartbeat_requests(&operator_ids);
    }

    /// Extends the chain. The cost includes freeing the parent state, and excludes preparing the batches.
    pub fn run_block(&mut self) -> (Header, Cost) {
        let mut batches = std::mem::take(&mut self.pending_batches);
        let new_batches = self.build_seal_batches().into_iter().chain(self.build_deal_batches());
        batches.extend(new_batches.map(VerifiedBatch::assume_verified));
        let (template, chain) = (self.network.build_template(), &mut self.network.chain);
        let (built, cost) = measure_cost(|| {
            let built = chain.build_block(template, batches);
            chain.state = built.applied.state.clone();
            built
        });
        let state = &built.applied.state;
        self.active_ids.retain(|&volume_id| state.get_volume(volume_id).is_some_and(Volume::has_waiting_receipts));
        self.counts.deals += built.applied.appended.iter().map(|deals| deals.entries.len()).sum::<usize>();
        for outcome in &built.applied.outcomes {
            match *outcome {
                Outcome::DealsAppended { volume_id, .. } | Outcome::SealRecorded { volume_id, .. } => {
                    self.active_ids.insert(volume_id);
                }
                Outcome::AuditOpened { volume_id, operator_id, obligation_id, .. } if self.is_online(&operator_id) => {
                    let answer = AuditAnswer { volume_id, obligation_id, samples: Vec::new(), hits: Vec::new() };
                    let action = OperatorAction::AnswerAudit(answer);
                    let body = OperatorRecord { operator_id, challenge: state.latest_challenge(), action };
                    let batch = Batch::Operator(Signed { body, signer: self.omit_operator_signature(&operator_id) });
                    self.pending_batches.push(trust_audit_answer(VerifiedBatch::assume_verified(batch)));
                }
                Outcome::Saved(_) => self.counts.saves += 1,
                Outcome::CopySuspended { .. } => self.counts.suspended_copies += 1,
                Outcome::RepairAssigned { .. } => self.counts.assigned_repairs += 1,
                Outcome::RepairCompleted { .. } => self.counts.completed_repairs += 1,
                _ => {}
            }
        }
        (built.block.header().clone(), cost)
    }

    fn is_online(&self, operator_id: &OperatorId) -> bool {
        !self.network.chain.offline_ids.contains(operator_id)
    }

    fn omit_operator_signature(&self, operator_id: &OperatorId) -> KeyedSignature {
        omit_signature(self.get_state().get_operator(operator_id).unwrap().keys.signing_key)
    }

    fn build_deal_batches(&self) -> Vec<Batch> {
        let (state, accounts) = (self.get_state(), &self.network.chain.genesis.accounts);
        let volumes = state.list_open_volumes().filter(|it| it.holder_ids().iter().all(|id| self.is_online(id)));
        let volumes = Vec::from_iter(volumes.take(UPLOAD_VOLUME_COUNT));
        let deal_count = (DEALS_PER_SECOND * self.network.block_interval_ms / 1_000) as usize / volumes.len().max(1);
        let build_batch = |volume: &&Volume| {
            let build_deal = |index: usize| {
                let file_id = hash_value("bench-file", &(state.height(), volume.id, index as u64));
                let key = accounts[usize::from(u16::from_le_bytes([file_id.0[0], file_id.0[1]])) % accounts.len()].key;
                let (account_id, expiry_tick) = (AccountId::from_first_key(&key), state.tick() + 10);
                let (sha256, size) = (file_id, 400_000);
                let deal = Deal {
                    account_id,
                    file_id,
                    sha256,
                    size,
                    sequence: 0,
                    expiry_tick,
                    catalog_entry: None,
                    reservation: None,
                };
                KeyedDeal { deal, signer: omit_signature(key) }
            };
            let acknowledgements = volume.holder_ids().map(|operator_id| Acknowledgement {
                clock_ms: Some(state.timestamp_ms()),
                presealed_root: None,
                operator_id,
                accepted_bitmap: vec![u8::MAX; deal_count.div_ceil(8)],
                signer: self.omit_operator_signature(&operator_id),
            });
            let deals = (0..deal_count).map(build_deal).collect();
            Batch::Deals(DealBatch { volume_id: volume.id, deals, acknowledgements })
        };
        volumes.iter().map(build_batch).collect()
    }

    /// Records and attests all new deals, and each operator's repairs at its sealing rate.
    fn build_seal_batches(&self) -> Vec<Batch> {
        let state = self.get_state();
        let mut duties = BTreeMap::<OperatorId, (BTreeSet<VolumeId>, BTreeSet<Attestation>)>::new();
        for volume in self.active_ids.iter().filter_map(|&volume_id| state.get_volume(volume_id)) {
            let standby_ids = volume.standbys.copies.iter().map(|standby| standby.operator_id);
            for operator_id in volume.holder_ids().into_iter().chain(standby_ids) {
                if volume.needs_sealing_by(&operator_id) || volume.needs_standby_copy_by(&operator_id) {
                    duties.entry(operator_id).or_default().0.insert(volume.id);
                }
            }
            for replica in volume.list_attestable_replicas() {
                let Some(record) = replica.unattested().last() else { continue };
                let version_id = record.version.compute_id(&replica.operator_id);
                for attester_id in volume.holder_ids().into_iter().filter(|id| *id != replica.operator_id) {
                    duties.entry(attester_id).or_default().1.insert(Attestation { volume_id: volume.id, version_id });
                }
            }
        }
        let sealing_rate = self.network.chain.genesis.founders[0].profile.sealing_rate;
        let block_count = state.parameters().volume_bytes * 1_000 / sealing_rate / self.network.block_interval_ms;
        let first_index = (state.height() % block_count) as usize;
        for operator in state.list_operators().skip(first_index).step_by(block_count as usize) {
            if let Some(volume) = state.list_unsealed_volumes(&operator.id).find(|it| !it.has_waiting_receipts()) {
                duties.entry(operator.id).or_default().0.insert(volume.id);
            }
        }
        let online_duties = duties.into_iter().filter(|(operator_id, _)| self.is_online(operator_id));
        Vec::from_iter(online_duties.map(|(operator_id, (volume_ids, attestations))| {
            let build_record = |volume: &Volume| SealRecord {
                volume_id: volume.id,
                prefix: volume.prefix,
                sealed_chunk_count: volume.prefix.chunk_count,
                previous_root: volume.find_recorded_version(&operator_id).map_or(Hash::ZERO, |it| it.replica_root),
                replica_root: hash_value("bench-replica", &(volume.id, operator_id, state.height())),
            };
            let records = volume_ids.into_iter().filter_map(|id| state.get_volume(id)).map(build_record).collect();
            let (challenge, attestations) = (state.latest_challenge(), attestations.into_iter().collect());
            let body = SealBatch { operator_id, challenge, records, attestations };
            Batch::Seals(Signed { body, signer: self.omit_operator_signature(&operator_id) })
        }))
    }
}
