//! The results and durations of spot checks and audit answers.

use rand::Rng;
use rand_distr::Beta;
use zinvault_holder::Event;
use zinvault_holder::audit::{CheckFailure, SpotCheck};
use zinvault_ledger::chunk_proof::{ChunkProof, ReplicaVersion};
use zinvault_ledger::deal::DealProof;
use zinvault_ledger::ids::{CHUNK_BYTES, OperatorId, VolumeId};
use zinvault_ledger::obligation::Obligation;
use zinvault_ledger::records::AuditAnswer;
use zinvault_ledger::records::OperatorAction;
use zinvault_seal::{CHUNK_LENGTH, Hash, SealedChunk};

use crate::world::{NodeIndex, StreamKind, World};

/// The rate at which a disk is scanned, which is 200 MB/s.
const SCAN_BYTES_PER_MS: u64 = 200_000;
/// The time to read the chunk proofs of one check or answer.
pub(super) const PROOF_READ_MS: u64 = 3;
pub(super) const PROOF_BYTES: u64 = 1_700;
const PRESEAL_PATH_BYTES: u64 = 340;
const ANNOUNCEMENT_BYTES: u64 = 100;

impl World {
    pub(super) fn announce_version(
        &mut self,
        index: NodeIndex,
        volume_id: VolumeId,
        receiver_id: &OperatorId,
        version: ReplicaVersion,
    ) {
        let receiver = self.get_operator_index(receiver_id);
        if let Some((holder_id, delay_ms)) = self.nodes[index].operator_id.zip(self.send_bytes(
            index,
            receiver,
            StreamKind::Attestation,
            ANNOUNCEMENT_BYTES,
        )) {
            self.schedule_holder_event(receiver, delay_ms, Event::VersionAnnounced { volume_id, holder_id, version });
        }
    }

    fn can_prove(&self, index: NodeIndex, volume_id: VolumeId, version: &ReplicaVersion, positions: &[u64]) -> bool {
        self.nodes[index].disk.files.has_version(version)
            && self.nodes[index].sealing_log.has_chunks(volume_id, positions)
    }

    pub(super) fn run_spot_check(&mut self, index: NodeIndex, mut check: SpotCheck, timeout_ms: u64) {
        let holder = self.get_operator_index(&check.holder_id);
        let path_bytes = if check.preseals.is_empty() { 0 } else { PRESEAL_PATH_BYTES };
        let proof_bytes = check.positions.len() as u64 * (PROOF_BYTES + path_bytes);
        check.preseals.retain(|preseal| self.has_preseal_trees(holder, &preseal.roots));
        let response_ms = self
            .can_exchange(index, holder)
            .then(|| self.send_bytes(holder, index, StreamKind::Attestation, proof_bytes))
            .flatten();
        let round_trip_ms =
            response_ms.map_or(u64::MAX, |it| self.network.get_delay_ms(index, holder) + PROOF_READ_MS + it);
        let (delay_ms, cause) = if round_trip_ms > timeout_ms {
            (timeout_ms, Some("the request timed out"))
        } else {
            let is_stored = self.can_prove(holder, check.volume_id, &check.version, &check.positions);
            (round_trip_ms, (!is_stored).then_some("the version is not stored"))
        };
        let result = cause.map_or(Ok(()), |cause| Err(CheckFailure { cause: cause.to_owned(), report: None }));
        self.schedule_holder_event(index, delay_ms, Event::SpotCheckFinished { check, result });
    }

    pub(super) fn build_answer(&mut self, index: NodeIndex, volume_id: VolumeId, obligation: &Obligation) {
        let obligation_id = obligation.id;
        let answer = AuditAnswer {
            volume_id,
            obligation_id,
            samples: Vec::new(),
            hits: vec![self.build_stand_in_proof(index, obligation)],
        };
        let is_stored = self.can_prove(index, volume_id, &obligation.version, &obligation.positions);
        let result = is_stored
            .then_some(OperatorAction::AnswerAudit(answer))
            .ok_or_else(|| "the version is not stored".to_owned());
        let scanned_count = obligation.scan.as_ref().map_or(0, |scan| scan.chunk_count());
        let delay_ms = PROOF_READ_MS + scanned_count * CHUNK_BYTES / SCAN_BYTES_PER_MS;
        self.schedule_holder_event(index, delay_ms, Event::AnswerBuilt { obligation_id, result });
    }

    /// Builds the only proof of a simulated answer. Its `deal_index` is the real number of proofs, and its `position` the
    /// highest keyed hash among the hits, drawn from its exact distribution.
    fn build_stand_in_proof(&mut self, index: NodeIndex, obligation: &Obligation) -> ChunkProof {
        let (hit_count, chunk_count) =
            obligation.scan.as_ref().map_or((0, 0), |it| (it.required_hit_count, it.chunk_count()));
        let miss_count = (chunk_count * self.nodes[index].stored_percent / 100).saturating_sub(hit_count.into());
        let highest_hash =
            Beta::new(f64::from(hit_count), miss_count as f64 + 1.0).map_or(0.0, |it| self.random.sample(it));
        let deal_index = hit_count + obligation.positions.len() as u32;
        ChunkProof {
            position: (highest_hash * u64::MAX as f64) as u64,
            chunk: SealedChunk { sealed: Box::new([0; CHUNK_LENGTH]), salt: Hash::ZERO, content_path: Vec::new() },
            deal: DealProof { entry: self.content.founding_entry, deal_index, path: Vec::new() },
            replica_path: Vec::new(),
        }
    }
}
