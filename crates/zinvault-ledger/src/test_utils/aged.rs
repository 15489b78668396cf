//! The state of an archive that has run for a long time.

use std::sync::Arc;

use super::{build_state_with_full_volumes, protect_closed_volumes};
use crate::codec::hash_value;
use crate::file_keys::KeyDigest;
use crate::genesis::Genesis;
use crate::saved::{Saved, SavedProof};
use crate::state::State;
use crate::transition::to_recorded_seal;

/// The depth of the tree over the outcomes of a block at the peak rate.
const OUTCOME_PATH_LENGTH: u32 = 10;

/// Extends [`build_state_with_full_volumes`] by what a real closed volume also has: the proof of its last `Saved`
/// outcome, a minimum removal time and a parity group.
///
/// No two volumes share a hash in their accumulators, copies or proofs, so the state compresses no better than a real one.
pub fn build_aged_state(genesis: &Genesis, volume_count: usize) -> State {
    let mut state = build_state_with_full_volumes(genesis, volume_count);
    let full_volumes = state.list_volumes().filter(|volume| !volume.is_founding() && volume.prefix.deal_count > 0);
    for volume_id in Vec::from_iter(full_volumes.map(|volume| volume.id)) {
        let mut volume = state.get_volume(volume_id).expect("the volume was just listed").clone();
        let derive_hash = |purpose: &str, index: u32| hash_value("test-aged", &(purpose, volume_id, index));
        let get_node =
            |id: zinvault_seal::merkle::NodeId| Ok::<_, std::convert::Infallible>(derive_hash("deal", id.level));
        let Ok(accumulator) = zinvault_seal::merkle::Accumulator::from_nodes(volume.prefix.deal_count.into(), get_node);
        volume.prefix.deal_root = accumulator.compute_root();
        let prefix = volume.prefix;
        (volume.accumulator, volume.saved_prefix) = (accumulator, prefix);
        for (index, replica) in (0..).zip(&mut volume.replicas) {
            (replica.version.prefix, replica.version.replica_root) = (prefix, derive_hash("first-root", index));
        }
        let seals = std::array::from_fn(|index| to_recorded_seal(&volume.replicas[index]));
        // A refresh has replaced the roots that the proof names.
        for (index, replica) in (0..).zip(&mut volume.replicas) {
            replica.version.replica_root = derive_hash("refreshed-root", index);
        }
        volume.parity.last_saved = Some(Arc::new(SavedProof {
            saved: Saved { volume_id, prefix, saved_chunk_count: prefix.chunk_count, seals },
            outcome_height: 1,
            outcome_index: 0,
            path: (0..OUTCOME_PATH_LENGTH).map(|level| derive_hash("path", level)).collect(),
        }));
        if state.rules().commits_to_file_keys {
            volume.key_digests = vec![KeyDigest { deal_count: prefix.deal_count, hash: derive_hash("keys", 0) }];
        }
        volume.drop_final_accumulator(crate::ids::Tick::MAX, &genesis.parameters);
        volume.min_removal_ms = state.compute_min_removal_ms(genesis.parameters.retention_ms);
        state.put_volume(volume);
    }
    protect_closed_volumes(&state)
}
