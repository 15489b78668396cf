//! Seal records that travel in the holders' acknowledgements, and so are in the block of their deals.
//!
//! A holder that has sealed a batch's files on arrival signs the Merkle root over their leaves. Such a *preseal* saves
//! nothing: that still takes an attested seal record. But once both other holders have found their samples under its
//! roots too, the k blocks of a receipt count from the deals' own block. See `journal/decisions/preseal-records.md`.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_seal::{Hash, merkle};

use crate::codec::hash_value;
use crate::ids::{Height, OperatorId, REPLICA_COUNT};
use crate::outcome::Outcome;
use crate::records::Acknowledgement;
use crate::saved::RecordedSeal;
use crate::volume::{Append, Volume};

/// The salt of every presealed chunk. A ticket's salt is a challenge, so no such chunk is ever a ticket.
pub const PRESEALING_SALT: Hash = Hash::ZERO;
/// An append of more batches than this has no preseals.
pub const MAX_PRESEAL_ROOTS: usize = 16;

/// Computes what an acknowledgement states of the tree with `leaf_count` leaves under `tree_root`.
pub fn compute_presealed_root(tree_root: &Hash, leaf_count: u64) -> Hash {
    hash_value("presealed-root", &(tree_root, leaf_count))
}

/// One holder's statement that it had sealed all files of an [`Append`] when it acknowledged them.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Preseal {
    pub operator_id: OperatorId,
    /// One for each batch. A tree may have further leaves, such as those of skipped deals, in any order.
    pub roots: Vec<Hash>,
    /// The other holders that have attested it.
    pub attester_ids: Vec<OperatorId>,
}

impl Preseal {
    /// Computes the root that the block's record and a receipt name.
    pub fn compute_root(&self) -> Hash {
        merkle::compute_root(self.roots.iter().copied())
    }
}

impl Append {
    /// Returns the positions of the deals' chunks.
    pub fn positions(&self) -> Range<u64> {
        self.first_chunk..self.prefix.chunk_count
    }

    /// Finds the preseal of the holder `operator_id`.
    pub fn find_preseal(&self, operator_id: &OperatorId) -> Option<&Preseal> {
        self.preseals.iter().find(|preseal| preseal.operator_id == *operator_id)
    }

    /// Computes the `version_id` of an attestation of `preseal`.
    pub fn compute_preseal_id(&self, preseal: &Preseal) -> Hash {
        hash_value("preseal", &(preseal.operator_id, self.first_chunk, self.prefix, &preseal.roots))
    }
}

impl Volume {
    /// Adds the roots of a batch whose deals have just been appended from position `first_chunk` on.
    pub(crate) fn record_preseals(&mut self, first_chunk: u64, acknowledgements: &[Acknowledgement]) {
        let find_root = |id| acknowledgements.iter().find(|holder| holder.operator_id == id)?.presealed_root;
        let holder_ids = self.holder_ids();
        for append in self.appends.iter_mut().rev().take_while(|append| append.prefix.chunk_count > first_chunk) {
            let append = Arc::make_mut(append);
            if append.first_chunk >= first_chunk {
                let start = |operator_id| Preseal { operator_id, roots: Vec::new(), attester_ids: Vec::new() };
                append.preseals = holder_ids.map(start).into();
            }
            append.preseals.retain_mut(|preseal| {
                let root = find_root(preseal.operator_id).filter(|_| preseal.roots.len() < MAX_PRESEAL_ROOTS);
                preseal.roots.extend(root);
                preseal.attester_ids.clear();
                root.is_some()
            });
        }
    }

    /// Removes the preseals of a holder that has lost its copy, so that receipts name its later records instead.
    pub(crate) fn remove_preseals(&mut self, operator_id: &OperatorId) {
        for append in self.appends.iter_mut().filter(|append| append.find_preseal(operator_id).is_some()) {
            Arc::make_mut(append).preseals.retain(|preseal| preseal.operator_id != *operator_id);
        }
    }

    /// Lists an outcome for each preseal of the deals that the block at `height` has appended.
    pub(crate) fn list_preseal_records(&self, height: Height) -> impl Iterator<Item = Outcome> {
        self.appends.iter().filter(move |append| append.height == height).flat_map(|append| {
            append.preseals.iter().map(|preseal| Outcome::PresealRecorded {
                volume_id: self.id,
                operator_id: preseal.operator_id,
                replica_root: preseal.compute_root(),
                first_chunk: append.first_chunk,
                sealed_chunk_count: append.prefix.chunk_count,
            })
        })
    }

    /// Lists the preseals of unsaved deals, each as its id, its append's index and its own index there.
    pub(crate) fn list_preseal_ids(&self) -> impl Iterator<Item = (Hash, usize, usize)> {
        self.appends.iter().enumerate().flat_map(|(append_index, append)| {
            let preseals = append.preseals.iter().enumerate();
            preseals.map(move |(index, preseal)| (append.compute_preseal_id(preseal), append_index, index))
        })
    }

    /// Adds the holder `attester_id` to the attesters of a preseal. Returns whether that changes anything.
    pub(crate) fn attest_preseal(&mut self, append_index: usize, index: usize, attester_id: OperatorId) -> bool {
        let Preseal { operator_id, attester_ids, .. } = &self.appends[append_index].preseals[index];
        let is_new = *operator_id != attester_id && !attester_ids.contains(&attester_id);
        if is_new {
            Arc::make_mut(&mut self.appends[append_index]).preseals[index].attester_ids.push(attester_id);
        }
        is_new
    }

    /// Extends `previous`, a seal of all chunks before `append`, by the same holder's attested preseal of `append`.
    ///
    /// The result names the root and the block of the later of the two records. A `Saved` also proves the earlier deals
    /// of its volume, so it must not name a block in which those had no record yet.
    pub(crate) fn extend_seal(&self, previous: RecordedSeal, append: &Append) -> Option<RecordedSeal> {
        let preseal = append.find_preseal(&previous.operator_id)?;
        let attester_count = self.holder_ids().iter().filter(|id| preseal.attester_ids.contains(id)).count();
        let (replica_root, height) = match previous.height > append.height {
            true => (previous.replica_root, previous.height),
            false => (preseal.compute_root(), append.height),
        };
        (attester_count == REPLICA_COUNT - 1 && previous.sealed_chunk_count >= append.first_chunk)
            .then_some(RecordedSeal { replica_root, sealed_chunk_count: append.prefix.chunk_count, height, ..previous })
    }
}
