//! Checks a holder's copy of a presealed append without waiting for its root. See `journal/decisions/early-checks.md`.
//!
//! Samples must stay secret until the chunks are fixed, which normally takes an announcement. A preseal has fixed them
//! already, so the request leaves with the deals' block, and is answered once they are stored. The answer has all their
//! leaves. Those must yield the presealed roots, and they determine how the append changes the replica root.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use rand::Rng;
use zinvault_ledger::chunk_proof::{ChunkProof, ReplicaVersion};
use zinvault_ledger::deal::VolumePrefix;
use zinvault_ledger::ids::{NetworkId, OperatorId, VolumeId};
use zinvault_ledger::preseal::compute_presealed_root;
use zinvault_ledger::volume::{Append, Replica, Volume};
use zinvault_seal::Hash;
use zinvault_seal::merkle::{self, Accumulator};

use super::preseals::compute_presealed_leaves;
use super::samples::sample_presealed_chunks;
use super::{PresealCheck, get_check_timeout_ms};
use crate::Action;
use crate::context::Context;

/// A longer append is checked after its announcement, because its leaves would take over 512 KiB.
pub const MAX_CHECKED_APPEND_CHUNKS: u64 = 16 << 10;
/// The most chunks of an answer that the holder has sealed again as tickets. Each needs a proof.
pub const MAX_RESEALED_CHUNKS: usize = 160;

/// A request for the chunks of `preseal`, which the driver sends to `holder_id`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct AppendCheck {
    pub volume_id: VolumeId,
    pub holder_id: OperatorId,
    /// The volume's content after the append.
    pub prefix: VolumePrefix,
    pub preseal: PresealCheck,
    /// In increasing order, from the append's first chunk on.
    pub positions: Vec<u64>,
}

/// The answer to an [`AppendCheck`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AppendProof {
    /// The root and the length of a stored version with the append, to which `proofs` lead.
    pub replica_root: Hash,
    pub sealed_chunk_count: u64,
    /// The leaves under each presealed root.
    pub presealed_leaves: Vec<Vec<Hash>>,
    /// For the samples, and for the chunks whose stored leaves are not the presealed ones, in increasing order.
    pub proofs: Vec<ChunkProof>,
}

/// The replica roots before and after a checked append.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RootExtension {
    pub previous_root: Hash,
    pub replica_root: Hash,
}

impl AppendCheck {
    /// Verifies `answer`, and computes what the checked chunks make of the root before them.
    pub fn verify_answer(
        &self,
        network_id: &NetworkId,
        seal_rounds: u32,
        answer: &AppendProof,
    ) -> Option<RootExtension> {
        let AppendProof { replica_root, sealed_chunk_count, ref presealed_leaves, ref proofs } = *answer;
        let PresealCheck { positions, roots, .. } = &self.preseal;
        let (version, first) =
            (ReplicaVersion { replica_root, sealed_chunk_count, prefix: self.prefix }, proofs.first()?);
        let mut leaves = presealed_leaves.concat();
        let compute_root =
            |it: &Vec<Hash>| compute_presealed_root(&merkle::compute_root(it.iter().copied()), it.len() as u64);
        let is_valid = leaves.len() == positions.clone().count()
            && presealed_leaves.iter().map(compute_root).eq(roots.iter().copied())
            && first.position == positions.start
            && proofs.len() <= self.positions.len().saturating_add(MAX_RESEALED_CHUNKS)
            && proofs.is_sorted_by(|left, right| left.position < right.position)
            && self.positions.iter().all(|it| proofs.binary_search_by_key(it, |proof| proof.position).is_ok())
            && proofs.iter().all(|proof| proof.verify(network_id, &self.holder_id, &version, seal_rounds).is_ok());
        is_valid.then_some(())?;
        let proven_leaves =
            compute_presealed_leaves(network_id, &self.holder_id, seal_rounds, &Vec::from_iter(proofs))?;
        for (proof, proven_leaf) in proofs.iter().zip(proven_leaves) {
            let leaf = leaves.get_mut(usize::try_from(proof.position.checked_sub(positions.start)?).ok()?)?;
            (std::mem::replace(leaf, proof.chunk.compute_leaf()) == proven_leaf).then_some(())?;
        }
        let mut accumulator = Accumulator::from_path(first.position, sealed_chunk_count, &first.replica_path);
        let previous_root = accumulator.compute_root();
        leaves.into_iter().for_each(|leaf| accumulator.push(leaf));
        Some(RootExtension { previous_root, replica_root: accumulator.compute_root() })
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum CheckStatus {
    Running,
    Passed(RootExtension),
    /// The append is checked again after its announcement, with new samples.
    Failed,
}

struct CheckedAppend {
    preseal_id: Hash,
    first_chunk: u64,
    status: CheckStatus,
}

/// The checks of one holder's unsaved appends on the tip's chain, by the position at which each append ends.
#[derive(Default)]
pub(super) struct AppendChecks(BTreeMap<u64, CheckedAppend>);

impl AppendChecks {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Starts a check for each new append that `holder` has presealed, and forgets those that the tip lacks.
    pub fn handle_tip(&mut self, rng: &mut impl Rng, context: &mut Context, volume: &Volume, holder: &Replica) {
        let mut previous = std::mem::take(&mut self.0);
        for append in &volume.appends {
            let Some(preseal) = PresealCheck::new(append, &holder.operator_id) else { continue };
            let (end, preseal_id) = (append.prefix.chunk_count, preseal.id);
            let status = match previous.remove(&end).filter(|it| it.preseal_id == preseal_id) {
                Some(known) => known.status,
                None if is_checkable(append, holder, &preseal) => {
                    let positions = sample_presealed_chunks(rng, append.positions());
                    let check = AppendCheck {
                        volume_id: volume.id,
                        holder_id: holder.operator_id,
                        prefix: append.prefix,
                        preseal,
                        positions,
                    };
                    // On a congested link, the ordinary check after a timeout would repeat bytes that are on their way.
                    let timeout_ms = get_check_timeout_ms(context.parameters()).saturating_mul(2);
                    context.push_action(Action::RunAppendCheck { check, timeout_ms });
                    CheckStatus::Running
                }
                None => continue,
            };
            self.0.insert(end, CheckedAppend { preseal_id, first_chunk: append.first_chunk, status });
        }
    }

    pub fn handle_result(&mut self, check: &AppendCheck, result: Option<RootExtension>) {
        let append = self
            .0
            .get_mut(&check.prefix.chunk_count)
            .filter(|it| it.preseal_id == check.preseal.id && it.status == CheckStatus::Running);
        append.into_iter().for_each(|it| it.status = result.map_or(CheckStatus::Failed, CheckStatus::Passed));
    }

    /// Returns whether the check of an append within the first `chunk_count` chunks still runs.
    pub fn is_running(&self, chunk_count: u64) -> bool {
        self.0.range(..=chunk_count).any(|(_, append)| append.status == CheckStatus::Running)
    }

    /// Returns whether `version` consists of `base` and of appends that have passed.
    pub fn proves_extension(&self, base: &ReplicaVersion, version: &ReplicaVersion) -> bool {
        let (mut chunk_count, mut replica_root) = (version.sealed_chunk_count, version.replica_root);
        while chunk_count > base.sealed_chunk_count {
            match self.0.get(&chunk_count) {
                Some(&CheckedAppend { first_chunk, status: CheckStatus::Passed(roots), .. })
                    if roots.replica_root == replica_root =>
                {
                    (chunk_count, replica_root) = (first_chunk, roots.previous_root);
                }
                _ => return false,
            }
        }
        (chunk_count, replica_root) == (base.sealed_chunk_count, base.replica_root)
    }
}

/// Once the append has a record, an ordinary check is as fast, and needs no leaves.
fn is_checkable(append: &Append, holder: &Replica, preseal: &PresealCheck) -> bool {
    holder.version.sealed_chunk_count <= append.first_chunk
        && preseal.positions.clone().count() as u64 <= MAX_CHECKED_APPEND_CHUNKS
}
