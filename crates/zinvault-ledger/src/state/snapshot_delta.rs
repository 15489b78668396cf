//! The difference between two states, which a node stores instead of a whole snapshot. It is never sent to a peer.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

use super::volume_entry::VolumeEntry;
use super::{SnapshotError, State};
use crate::codec::DecodeError;
use crate::genesis::Genesis;
use crate::header::Header;
use crate::ids::VolumeId;
use crate::layout::InVersion;

/// What turns one state into a later one of the same protocol version.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct SnapshotDelta {
    removed_volume_ids: Vec<VolumeId>,
    /// The encoding of a map of the new and the changed volumes.
    changed_volumes: Vec<u8>,
    /// The body of a snapshot of the later state without any volume.
    other_parts: Vec<u8>,
}

impl State {
    /// Encodes the difference to the earlier state `base`, unless over `max_volume_count` volumes or the version differ.
    pub fn encode_snapshot_delta(&self, base: &Self, max_volume_count: usize) -> Option<SnapshotDelta> {
        let (version, volume_ids) = (self.protocol_version(), self.list_changed_volume_ids(base));
        if version != base.protocol_version() || volume_ids.len() > max_volume_count {
            return None;
        }
        let entries = volume_ids.iter().filter_map(|&id| Some((id, InVersion(version, self.volumes.get(id)?))));
        let mut other_parts = Vec::new();
        Self { volumes: Default::default(), ..self.clone() }.write_snapshot_body(&mut other_parts).ok()?;
        Some(SnapshotDelta {
            changed_volumes: borsh::to_vec(&Vec::from_iter(entries)).ok()?,
            removed_volume_ids: volume_ids.into_iter().filter(|&id| self.volumes.get(id).is_none()).collect(),
            other_parts,
        })
    }

    /// Does [`Self::read_snapshot`], and applies `deltas`, each with the header of the state that it leads to.
    ///
    /// Only the resulting state is checked against its header.
    pub fn read_snapshot_with_deltas(
        genesis: &Genesis,
        header: &Header,
        reader: &mut dyn Read,
        deltas: impl IntoIterator<Item = (Header, SnapshotDelta)>,
    ) -> Result<Self, SnapshotError> {
        let to_decode_error = |error: io::Error| DecodeError::Malformed(error.to_string());
        let (mut state, mut last_delta) = (Self::read_unverified_snapshot(genesis, header, reader)?, None);
        for (header, delta) in deltas {
            let changed = VolumeEntry::read_map(header.protocol_version, &mut &delta.changed_volumes[..]);
            state.volumes.extend_from(&changed.map_err(to_decode_error)?);
            delta.removed_volume_ids.into_iter().for_each(|volume_id| drop(state.volumes.remove(volume_id)));
            last_delta = Some((header, delta.other_parts));
        }
        let Some((header, other_parts)) = last_delta else { return state.verify_and_index(header) };
        let later_state = Self::read_snapshot_body(genesis, &header, &mut &other_parts[..]).map_err(to_decode_error)?;
        Self { volumes: state.volumes, ..later_state }.verify_and_index(&header)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::parameters::Parameters;
    use crate::test_utils::{ModelNetwork, build_genesis, derive_operator_id};

    #[test]
    fn deltas_lead_to_the_later_state_through_new_changed_and_removed_volumes() {
        let mut network = ModelNetwork::new(build_genesis(Parameters::production(), 16, 1), 40);
        let run_step = |network: &mut ModelNetwork| {
            network.run_for(100_000);
            let built = network.chain.build_block(network.build_template(), Vec::new());
            network.chain.adopt_block(&built.applied);
            (built.block.header().clone(), built.applied.state)
        };
        let ((base_header, base), mut deltas) = (run_step(&mut network), Vec::new());
        network.stop_operators(&[derive_operator_id(1)]);
        let mut previous = base.clone();
        for _ in 0..6 {
            let (header, state) = run_step(&mut network);
            deltas.push((header, state.encode_snapshot_delta(&previous, usize::MAX).unwrap()));
            previous = state;
        }
        assert!(deltas.iter().any(|(_, delta)| !delta.removed_volume_ids.is_empty()));
        assert!(previous.encode_snapshot_delta(&base, 1).is_none());
        let load_state = |deltas: &[(Header, SnapshotDelta)]| {
            let (genesis, snapshot) = (&network.chain.genesis, base.encode_snapshot());
            State::read_snapshot_with_deltas(genesis, &base_header, &mut &snapshot[..], deltas.to_vec())
        };
        assert_eq!(load_state(&deltas).unwrap().encode_snapshot(), previous.encode_snapshot());
        assert!(matches!(load_state(&deltas[5..]), Err(SnapshotError::WrongRoot(_))));
    }
}
