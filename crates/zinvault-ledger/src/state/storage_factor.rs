//! The space that the archive takes for each client's byte, which decides whether a new volume gets a third standby.

use super::State;
use crate::ids::{CHUNK_BYTES, REPLICA_COUNT};
use crate::parameters::Parameters;
use crate::volume::Volume;

/// The `standby_count` of the networks in which a volume can have one more.
const BASE_STANDBY_COUNT: u64 = 2;
/// From this many operators on, a tenth of them can have all five copies, so every new volume gets an extra standby.
const LARGE_NETWORK_OPERATOR_COUNT: usize = 50;
/// In smaller networks, extra standbys never raise the stored bytes above this percentage of the clients' bytes.
const MAX_STORAGE_PERCENT: i128 = 360;

impl Volume {
    /// Computes what the volume leaves of [`MAX_STORAGE_PERCENT`], in hundredths of a byte.
    ///
    /// A volume without parity counts with an extra standby, and as full while it is open.
    pub(super) fn compute_storage_margin(&self, parameters: &Parameters) -> i128 {
        let standby_count = if self.is_shard() || self.is_protected_by_parity() { 0 } else { BASE_STANDBY_COUNT + 1 };
        let stored_percent = 100 * i128::from(REPLICA_COUNT as u64 + standby_count);
        let allowed_percent = if self.is_shard() { 0 } else { MAX_STORAGE_PERCENT };
        let min_byte_count = if self.is_open() { parameters.volume_bytes } else { 0 };
        (allowed_percent - stored_percent) * i128::from(min_byte_count.max(self.prefix.chunk_count * CHUNK_BYTES))
    }
}

impl State {
    /// Returns whether the new `volume` needs an extra standby, or the parity of older ones has saved the space for it.
    pub(crate) fn allows_extra_standby(&self, volume: &Volume) -> bool {
        self.rules().has_extra_standbys
            && self.parameters().standby_count == BASE_STANDBY_COUNT
            && (self.index.storage_margin + volume.compute_storage_margin(self.parameters()) > 0
                || self.list_operators().nth(LARGE_NETWORK_OPERATOR_COUNT - 1).is_some())
    }
}
