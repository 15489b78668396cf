//! Selects the volume for an upload.
//!
//! A receipt needs all three copies to be sealed past the file's end, so a small file that follows a bulk file in its
//! volume waits for it. Bulk files therefore go to the oldest quarter of the open volumes, which every operator can
//! compute, and small files avoid a volume while it has a bulk file in transfer or unsealed. An operator without a
//! suitable volume refuses the upload, so that the client tries another; if the deal comes back later, it is accepted.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use zinvault_holder::admission::get_bulk_threshold;
use zinvault_ledger::deal::Deal;
use zinvault_ledger::ids::{DealId, Height, OperatorId, VolumeId};
use zinvault_ledger::operator::OperatorKeys;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::state::State;
use zinvault_ledger::volume::{Replica, Volume};
use zinvault_net::Network;
use zinvault_wire::{ErrorCode, WireError};

/// One in this many open volumes takes bulk files.
const BULK_VOLUME_DIVISOR: usize = 4;
/// Above this many remembered deals, no further upload is redirected.
const MAX_REDIRECTED_DEALS: usize = 1 << 16;
const REDIRECT_MEMORY_INTERVALS: u32 = 8;
/// The blocks within which an acknowledged bulk file is expected to be recorded.
const BULK_RECORDING_BLOCKS: u64 = 2;

/// Another holder of a volume.
#[derive(Debug, Clone, Copy)]
pub(super) struct CoHolder {
    pub id: OperatorId,
    pub keys: OperatorKeys,
}

/// Keeps small files away from a volume while it exists.
pub(super) struct BulkTransfer;

pub(super) struct SelectedVolume {
    pub id: VolumeId,
    pub co_holders: [CoHolder; 2],
    _bulk_transfer: Option<Arc<BulkTransfer>>,
}

/// The bulk files of one volume.
struct BulkLoad {
    /// Each transfer holds a clone.
    transfers: Arc<BulkTransfer>,
    /// The last tip at which a transfer was seen. `None` if one has started since the last update.
    transfer_height: Option<Height>,
    /// The bulk files end at or before this position.
    end_chunk: u64,
}

struct Candidate {
    id: VolumeId,
    co_holders: [CoHolder; 2],
    /// Whether the upload would put a bulk file and small files into the same volume.
    is_wrong_class: bool,
    /// Whether some holder has missed a block with its seal record.
    is_lagging: bool,
}

pub(super) struct VolumeSelector {
    operator_id: OperatorId,
    time_unit: Duration,
    bulk_threshold: u64,
    tip_height: Height,
    /// The time until which a co-holder is not asked to acknowledge bulk (`true`) or other files.
    backoff_deadlines: HashMap<(OperatorId, bool), Instant>,
    bulk_loads: HashMap<VolumeId, BulkLoad>,
    redirect_times: HashMap<DealId, Instant>,
}

impl VolumeSelector {
    pub fn new(operator_id: OperatorId, parameters: &Parameters) -> Self {
        Self {
            operator_id,
            time_unit: Duration::from_millis(parameters.time_unit_ms()),
            bulk_threshold: get_bulk_threshold(parameters),
            tip_height: 0,
            backoff_deadlines: HashMap::new(),
            bulk_loads: HashMap::new(),
            redirect_times: HashMap::new(),
        }
    }

    /// Checks, before the body of `deal` is read, that this operator should be its entry holder.
    pub fn check_entry_holder(&mut self, state: &State, network: &Network, deal: &Deal) -> Result<(), WireError> {
        let is_bulk = deal.size > self.bulk_threshold;
        let candidates = self.list_candidates(state, network, is_bulk);
        if candidates.is_empty() {
            return Err(build_no_volume_error());
        }
        if candidates.iter().all(|candidate| candidate.is_wrong_class)
            && self.redirect_times.len() < MAX_REDIRECTED_DEALS
        {
            let redirect_duration = if is_bulk { 3 * self.time_unit } else { self.time_unit / 8 };
            if self.redirect_times.entry(deal.compute_id()).or_insert_with(Instant::now).elapsed() < redirect_duration {
                let message = format!("other operators have the volumes for files of {} bytes", deal.size);
                return Err(WireError::new(ErrorCode::NoWritableVolume, message));
            }
        }
        Ok(())
    }

    /// Selects a volume outside `excluded_ids` for files of `size` bytes.
    ///
    /// The result changes with the tip only, so that one block appends an entry holder's files to one volume.
    pub fn select_volume(
        &mut self,
        state: &State,
        network: &Network,
        size: u64,
        excluded_ids: &[VolumeId],
    ) -> Option<SelectedVolume> {
        let mut candidates = self.list_candidates(state, network, size > self.bulk_threshold);
        candidates.retain(|candidate| !excluded_ids.contains(&candidate.id));
        let get_rank = |candidate: &Candidate| (candidate.is_wrong_class, candidate.is_lagging);
        let best_rank = candidates.iter().map(get_rank).min()?;
        candidates.retain(|candidate| get_rank(candidate) == best_rank);
        let rotation = state.height() as usize + usize::from(self.operator_id.0[0]);
        let Candidate { id, co_holders, .. } = candidates[rotation % candidates.len()];
        Some(SelectedVolume { id, co_holders, _bulk_transfer: self.register_transfer(id, size) })
    }

    /// Notes that a file of `size` bytes is on its way into a volume. Keep the result until the transfer ends.
    pub fn register_transfer(&mut self, volume_id: VolumeId, size: u64) -> Option<Arc<BulkTransfer>> {
        (size > self.bulk_threshold).then(|| {
            let create_load = || BulkLoad { transfers: Arc::new(BulkTransfer), transfer_height: None, end_chunk: 0 };
            let load = self.bulk_loads.entry(volume_id).or_insert_with(create_load);
            load.transfer_height = None;
            load.transfers.clone()
        })
    }

    /// Avoids the volumes of a co-holder that did not acknowledge a file of `size` bytes.
    pub fn record_failure(&mut self, co_holder_id: OperatorId, size: u64, is_busy: bool) {
        // A busy co-holder may have refused only one account, whose uploads must not exclude those of the others.
        if !is_busy {
            let deadline = Instant::now() + self.time_unit;
            self.backoff_deadlines.insert((co_holder_id, size > self.bulk_threshold), deadline);
        }
    }

    fn list_candidates(&mut self, state: &State, network: &Network, is_bulk: bool) -> Vec<Candidate> {
        self.update_for_tip(state);
        let is_writable = |volume: &&Volume| volume.holders().iter().all(Replica::is_in_good_standing);
        let writable_volumes: Vec<&Volume> = state.list_open_volumes().filter(is_writable).collect();
        let bulk_volume_count = writable_volumes.len().div_ceil(BULK_VOLUME_DIVISOR);
        let build_candidate = |(age_rank, volume): (usize, &Volume)| {
            let is_wrong_class =
                if is_bulk { age_rank >= bulk_volume_count } else { self.bulk_loads.contains_key(&volume.id) };
            Some(Candidate {
                id: volume.id,
                co_holders: self.find_available_co_holders(state, network, volume, is_bulk)?,
                is_wrong_class,
                is_lagging: volume
                    .appends
                    .iter()
                    .any(|append| append.height < state.height() && append.seals.is_none()),
            })
        };
        writable_volumes.into_iter().enumerate().filter_map(build_candidate).collect()
    }

    fn find_available_co_holders(
        &self,
        state: &State,
        network: &Network,
        volume: &Volume,
        is_bulk: bool,
    ) -> Option<[CoHolder; 2]> {
        let holder_ids = volume.holder_ids();
        let own_index = holder_ids.iter().position(|id| *id == self.operator_id)?;
        let [first, second] = [1, 2].map(|offset| {
            let id = holder_ids[(own_index + offset) % holder_ids.len()];
            let keys = state.get_operator(&id)?.keys;
            let is_backed_off = self.backoff_deadlines.get(&(id, is_bulk)).is_some_and(|end| *end > Instant::now());
            (!is_backed_off && network.is_connected(&keys.transport_key)).then_some(CoHolder { id, keys })
        });
        Some([first?, second?])
    }

    fn update_for_tip(&mut self, state: &State) {
        let height = state.height();
        let previous_height = std::mem::replace(&mut self.tip_height, height);
        if previous_height == height {
            return;
        }
        self.backoff_deadlines.retain(|_, deadline| *deadline > Instant::now());
        self.redirect_times.retain(|_, time| time.elapsed() < REDIRECT_MEMORY_INTERVALS * self.time_unit);
        self.bulk_loads.retain(|volume_id, load| {
            let Some(volume) = state.get_volume(*volume_id).filter(|volume| volume.is_open()) else { return false };
            if Arc::strong_count(&load.transfers) > 1 {
                load.transfer_height = Some(height);
            }
            let transfer_height = *load.transfer_height.get_or_insert(height.saturating_sub(1));
            let is_recording = height <= transfer_height + BULK_RECORDING_BLOCKS;
            if is_recording {
                load.end_chunk = volume.prefix.chunk_count;
            }
            is_recording || volume.holders().iter().any(|holder| holder.version.sealed_chunk_count < load.end_chunk)
        });
    }
}

pub(super) fn build_no_volume_error() -> WireError {
    WireError::new(ErrorCode::NoWritableVolume, "the operator has no open volume whose other holders are available")
}
