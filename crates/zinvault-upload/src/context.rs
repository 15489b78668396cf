//! What all uploads of one client share.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use zinvault_ledger::ids::{Height, Tick, VolumeId};
use zinvault_ledger::pace::Pace;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::upload_order::VolumeRole;
use zinvault_wire::UploadOrder;

use crate::{Router, Window};

/// How far the answer to a look-up may lag behind the client's last final block.
pub const MAX_LAG_BLOCKS: u64 = 3;
/// An older upload order is fetched again beside an upload's look-up.
pub const ORDER_REFRESH_AGE_MS: u64 = 300;
/// A pass waits for a new upload order rather than use an older one.
pub const MAX_ORDER_AGE_MS: u64 = 2_000;
const MAX_QUORUM: usize = 5;

/// Computes how many of `operator_count` operators must agree on a statement that has no proof.
///
/// In a small network this exceeds a third of the operators, which is the most that can be cut off while the others
/// finalize blocks.
pub fn compute_quorum(operator_count: usize) -> usize {
    (operator_count / 3).saturating_add(1).clamp(2, MAX_QUORUM).min(operator_count.max(1))
}

/// How far the chain has come, as the client knows it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ChainPosition {
    pub tip_height: Height,
    pub finalized_height: Height,
    pub finalized_tick: Tick,
}

/// The driver sets `now_ms` and `chain` before each input.
#[derive(Debug)]
pub struct Context {
    /// The time of a monotonic clock with any origin.
    pub now_ms: u64,
    pub chain: ChainPosition,
    pub(crate) parameters: Parameters,
    pub(crate) rng: ChaCha8Rng,
    pub router: Router,
    pub window: Window,
}

impl Context {
    /// `seed` selects operators and back-off delays.
    pub fn new(parameters: Parameters, seed: u64) -> Self {
        let (rng, router) = (ChaCha8Rng::seed_from_u64(seed), Router::default());
        Self { now_ms: 0, chain: ChainPosition::default(), parameters, rng, router, window: Window::default() }
    }

    /// Takes a node's answer to an `UploadOrderRequest`.
    pub fn set_upload_order(&mut self, order: UploadOrder) {
        let max_round_trip_ms = Pace::new(&self.parameters, u64::MAX).round_trip_ms;
        self.window.round_trip_ms = order.round_trip_ms.min(max_round_trip_ms);
        self.window.active_volume_count =
            order.volumes.iter().filter(|volume| !volume.is_bulk && volume.role == VolumeRole::Active).count();
        let is_listed = |volume_id| order.volumes.iter().any(|volume| volume.volume_id == volume_id);
        self.router.released_volumes.check_order(self.now_ms, order.tip_height, is_listed);
        self.router.set_volumes(order.volumes);
    }

    /// Takes the news that the block at `height` has released a volume, which then records no further batch.
    ///
    /// Afterwards, poll every [`crate::SendPass`], and check [`crate::Upload::has_void_batch`] of every waiting upload.
    pub fn record_release(&mut self, volume_id: VolumeId, height: Height) {
        let settled_height = height.saturating_add(self.parameters.confirmation_depth);
        self.router.released_volumes.record_release(self.now_ms, volume_id, settled_height);
    }

    pub(crate) fn time_unit_ms(&self) -> u64 {
        self.parameters.time_unit_ms()
    }

    pub(crate) fn add_delay(&self, delay_ms: u64) -> u64 {
        self.now_ms.saturating_add(delay_ms.max(1))
    }
}
