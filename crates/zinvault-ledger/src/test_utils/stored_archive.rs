//! The state of an archive whose files and copies exist, from which real nodes can start.
//!
//! The planned state names every copy's operator. The copies are then sealed, and their roots complete the state.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_seal::{Hash, merkle};

use super::{TestChain, close_open_volumes, protect_closed_volumes};
use crate::chunk_proof::ReplicaVersion;
use crate::deal::{DealEntry, VolumePrefix};
use crate::genesis::Genesis;
use crate::header::SignedHeader;
use crate::ids::{Height, OperatorId, Tick, VolumeId};
use crate::outcome::Outcome;
use crate::parity::ShardDigest;
use crate::saved::Saved;
use crate::state::State;
use crate::transition::{BlockTemplate, build_saved_proofs, to_recorded_seal};
use crate::volume::Volume;

/// The block that stands for all deals, seal records and `Saved` outcomes of the archive.
pub const STORED_ARCHIVE_HEIGHT: Height = 1;

/// What sealing one copy of a planned volume yields.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct SealedCopy {
    pub volume_id: VolumeId,
    pub operator_id: OperatorId,
    pub replica_root: Hash,
    /// The hashes of the volume's content, if it is a shard.
    pub shard_digest: Option<ShardDigest>,
}

/// Builds a state at height 0 with `volume_count` closed volumes in parity groups, whose deals `list_entries` returns.
pub fn plan_stored_archive(
    genesis: &Genesis,
    volume_count: usize,
    list_entries: impl Fn(VolumeId) -> Vec<DealEntry>,
) -> State {
    let state = State::from_genesis(genesis).expect("the genesis document is valid");
    protect_closed_volumes(&close_open_volumes(state, volume_count, |volume, state| {
        volume.append_entries(&list_entries(volume.id), state);
        volume.appends.clear();
    }))
}

fn set_shard_digest(volume: &mut Volume, ShardDigest { file_id, sha256 }: ShardDigest) {
    let shard = Arc::make_mut(volume.parity.shard.as_mut().expect("only a shard has a `shard_digest`"));
    shard.entry = DealEntry { file_id, sha256, ..shard.entry };
    volume.accumulator = merkle::Accumulator::default();
    volume.accumulator.push(shard.entry.compute_leaf());
    volume.prefix = VolumePrefix { deal_root: volume.accumulator.compute_root(), ..volume.prefix };
    volume.saved_prefix = volume.prefix;
}

impl TestChain {
    /// Records `copies` in the result of [`plan_stored_archive`], and extends the chain by the block that has saved them.
    ///
    /// No node can apply that block, so all must start from a later snapshot.
    pub fn save_stored_archive(&mut self, copies: &[SealedCopy], template: BlockTemplate) -> SignedHeader {
        let mut volumes = BTreeMap::new();
        for &SealedCopy { volume_id, operator_id, replica_root, shard_digest } in copies {
            let get_volume = || self.state.get_volume(volume_id).expect("the volume was planned").clone();
            let volume = volumes.entry(volume_id).or_insert_with(get_volume);
            shard_digest.into_iter().for_each(|digest| set_shard_digest(volume, digest));
            let index = volume.find_replica_index(&operator_id).expect("the copy was planned");
            let (prefix, holder) = (volume.prefix, &mut volume.replicas[index]);
            holder.version = ReplicaVersion { replica_root, sealed_chunk_count: prefix.chunk_count, prefix };
            holder.seal_height = STORED_ARCHIVE_HEIGHT;
        }
        let outcomes = Vec::from_iter(volumes.values().filter(|volume| !volume.is_shard()).map(|volume| {
            let (prefix, seals) = (volume.prefix, std::array::from_fn(|it| to_recorded_seal(&volume.replicas[it])));
            Outcome::Saved(Saved { volume_id: volume.id, prefix, saved_chunk_count: prefix.chunk_count, seals })
        }));
        for mut volume in volumes.into_values() {
            volume.drop_final_accumulator(Tick::MAX, &self.genesis.parameters);
            self.state.put_volume(volume);
        }
        for proof in build_saved_proofs(STORED_ARCHIVE_HEIGHT, &outcomes) {
            self.state.set_last_saved(Arc::new(proof));
        }

        let built = self.build_block(template, Vec::new());
        let mut header = built.block.header().clone();
        header.outcomes_root = merkle::compute_root(outcomes.iter().map(Outcome::compute_leaf));
        header.outcome_count = outcomes.len() as u32;
        self.state = built.applied.state;
        self.state.tip_hash = header.compute_hash();
        let keyring = self.get_keyring(&header.producer_key);
        header.sign(self.state.network_id(), keyring)
    }
}
