//! Selects the volume for an upload.
//!
//! A receipt needs all three replicas to be sealed past the file's end, so a small file that follows a bulk file in its
//! volume waits for it. Bulk files therefore go to the oldest quarter of the open volumes, which every operator can
//! compute, and small files avoid a volume while it has a bulk file in transfer or unsealed. An operator without a
//! suitable volume refuses the upload, so that the client tries another; if the deal comes back later, it is accepted.
//!
//! The same holds for an untried volume whose co-holders have stalled others, while enough volumes are known to work.

use std::collections::{BTreeMap, BTreeSet};

use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::deal::Deal;
use zinvault_ledger::ids::{DealId, OperatorId, VolumeId};
use zinvault_ledger::operator::OperatorKeys;
use zinvault_ledger::records::OperatorAction;
use zinvault_ledger::state::State;
use zinvault_ledger::volume::{Replica, Volume};
use zinvault_seal::Hash;
use zinvault_wire::{ErrorCode, WireError};

use super::co_holders::CoHolders;
use crate::admission::{ReservationTable, get_bulk_threshold, is_overdue};
use crate::context::Context;
use crate::outbox::Outbox;

/// One in this many open volumes takes bulk files.
const BULK_VOLUME_DIVISOR: usize = 4;
/// Above this many remembered deals, no further upload is redirected.
const MAX_REDIRECTED_DEALS: usize = 1 << 16;
const REDIRECT_MEMORY_UNITS: u64 = 8;
/// Uploads avoid suspect volumes while at least one in this many open volumes is not suspect.
const TRUSTED_VOLUME_DIVISOR: usize = 4;

/// Another holder of a volume.
#[derive(Debug, Clone, Copy)]
pub struct CoHolder {
    pub id: OperatorId,
    pub keys: OperatorKeys,
}

/// One of the operator's open volumes whose holders are all in good standing.
pub(super) struct OpenVolume {
    pub id: VolumeId,
    pub co_holders: Vec<CoHolder>,
    takes_bulk_files: bool,
    /// `is_wrong_class` is not set.
    rank: Rank,
}

/// Orders volumes from best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    /// Whether the volume is suspect, and the network has enough others.
    is_avoided: bool,
    /// Whether the upload would put a bulk file and small files into the same volume.
    is_wrong_class: bool,
    /// Whether some holder is late with its seal record or an attestation.
    is_lagging: bool,
    /// See [`count_suspicious_stalls`].
    stall_count: u64,
    has_frozen_co_holder: bool,
}

/// The bulk files of one volume.
#[derive(Default)]
struct BulkLoad {
    /// The deals that were reserved at the last tip.
    deal_ids: BTreeSet<DealId>,
    /// The recorded bulk files end at or before this position.
    end_chunk: u64,
}

#[derive(Default)]
pub(super) struct VolumeSelector {
    tip_hash: Hash,
    open_volumes: Vec<OpenVolume>,
    pub co_holders: CoHolders,
    bulk_loads: BTreeMap<VolumeId, BulkLoad>,
    redirect_times_ms: BTreeMap<DealId, u64>,
}

pub(super) fn is_bulk(context: &Context, deal: &Deal) -> bool {
    deal.size > get_bulk_threshold(context.parameters())
}

pub(super) fn build_no_volume_error() -> WireError {
    WireError::new(ErrorCode::NoWritableVolume, "the operator has no open volume whose other holders are available")
}

impl VolumeSelector {
    pub fn update_for_tip(&mut self, context: &Context, reservations: &ReservationTable) {
        let (state, now_ms) = (context.tip(), context.now_ms);
        if std::mem::replace(&mut self.tip_hash, state.tip_hash()) == state.tip_hash() {
            return;
        }
        self.open_volumes = list_open_volumes(context);
        let memory_ms = context.time_unit_ms().saturating_mul(REDIRECT_MEMORY_UNITS);
        self.redirect_times_ms.retain(|_, time_ms| now_ms.saturating_sub(*time_ms) < memory_ms);
        self.bulk_loads.retain(|volume_id, load| {
            let Some(volume) = state.get_volume(*volume_id).filter(|volume| volume.is_open()) else { return false };
            if load.deal_ids.extract_if(.., |deal_id| !reservations.is_reserved(deal_id)).count() > 0 {
                load.end_chunk = volume.prefix.chunk_count;
            }
            !load.deal_ids.is_empty()
                || volume.holders().iter().any(|holder| holder.version.sealed_chunk_count < load.end_chunk)
        });
    }

    pub fn update_connections(&mut self, context: &Context, is_connected: impl Fn(&PublicKey) -> bool) {
        let co_holders = self.open_volumes.iter().flat_map(|volume| &volume.co_holders);
        let disconnected_ids = co_holders.filter(|it| !is_connected(&it.keys.transport_key)).map(|it| it.id).collect();
        self.co_holders.set_disconnected_ids(context, disconnected_ids);
    }

    /// Asks the ledger to close the open volumes of the co-holders that have become silent.
    pub fn report_silent_co_holders(&mut self, context: &Context, outbox: &mut Outbox) {
        let is_blocked = |co_holders: &CoHolders| {
            let is_available = |co_holder: &CoHolder| co_holders.is_available(context.now_ms, &co_holder.id, false);
            !self.open_volumes.iter().any(|volume| volume.co_holders.iter().all(is_available))
        };
        for holder_id in self.co_holders.take_silent_ids(context, is_blocked) {
            for volume in self.open_volumes.iter().filter_map(|volume| context.tip().get_volume(volume.id)) {
                if volume.holder_ids().contains(&holder_id)
                    && !volume.silence_reports.contains(&(context.operator_id, holder_id))
                {
                    outbox.push_record(OperatorAction::ReportSilentHolder { volume_id: volume.id, holder_id });
                }
            }
        }
    }

    pub fn check_entry_holder(&mut self, context: &Context, deal: &Deal) -> Result<(), WireError> {
        let best_rank = self.rank_volumes(context, deal).map(|(rank, _)| rank).min();
        let Rank { is_avoided, is_wrong_class, .. } = best_rank.ok_or_else(build_no_volume_error)?;
        if (is_avoided || is_wrong_class) && self.redirect_times_ms.len() < MAX_REDIRECTED_DEALS {
            let unit_ms = context.time_unit_ms();
            let duration_ms = if is_bulk(context, deal) { unit_ms.saturating_mul(3) } else { unit_ms / 8 };
            let first_ms = *self.redirect_times_ms.entry(deal.compute_id()).or_insert(context.now_ms);
            if context.now_ms.saturating_sub(first_ms) < duration_ms {
                let message = format!("other operators have the volumes for files of {} bytes", deal.size);
                return Err(WireError::new(ErrorCode::NoWritableVolume, message));
            }
        }
        Ok(())
    }

    /// Selects a volume outside `excluded_ids` for files of the class of `deal`.
    ///
    /// The result changes with the tip only, so that one block appends an entry holder's files to one volume.
    pub fn select_volume(&self, context: &Context, deal: &Deal, excluded_ids: &[VolumeId]) -> Option<&OpenVolume> {
        let list_ranked = || self.rank_volumes(context, deal).filter(|(_, volume)| !excluded_ids.contains(&volume.id));
        let best_rank = list_ranked().map(|(rank, _)| rank).min()?;
        let list_best = || list_ranked().filter_map(|(rank, volume)| (rank == best_rank).then_some(volume));
        let rotation = (context.tip().height() as usize).wrapping_add(context.operator_id.0[0].into());
        list_best().nth(rotation.checked_rem(list_best().count())?)
    }

    /// Notes that the reserved `deal` is on its way into a volume.
    pub fn register_transfer(&mut self, context: &Context, volume_id: VolumeId, deal: &Deal) {
        if is_bulk(context, deal) {
            self.bulk_loads.entry(volume_id).or_default().deal_ids.insert(deal.compute_id());
        }
    }

    /// Lists the available volumes, each after its rank.
    fn rank_volumes(&self, context: &Context, deal: &Deal) -> impl Iterator<Item = (Rank, &OpenVolume)> + use<'_> {
        let (is_bulk, now_ms) = (is_bulk(context, deal), context.now_ms);
        let is_available = move |co_holder: &CoHolder| self.co_holders.is_available(now_ms, &co_holder.id, is_bulk);
        self.open_volumes.iter().filter(move |volume| volume.co_holders.iter().all(is_available)).map(move |volume| {
            let is_wrong_class =
                if is_bulk { !volume.takes_bulk_files } else { self.bulk_loads.contains_key(&volume.id) };
            (Rank { is_wrong_class, ..volume.rank }, volume)
        })
    }
}

/// Counts the recent stalls of the worst holder of a volume that has saved nothing yet. Above 0, it is *suspect*.
fn count_suspicious_stalls(state: &State, volume: &Volume) -> u64 {
    let holders = volume.holders().iter().filter(|_| volume.saved_prefix.deal_count == 0);
    holders.map(|holder| state.count_recent_stalls(&holder.operator_id)).max().unwrap_or(0)
}

fn list_open_volumes(context: &Context) -> Vec<OpenVolume> {
    let state = context.tip();
    let is_writable = |volume: &&Volume| volume.holders().iter().all(Replica::is_in_good_standing);
    let writable_volumes: Vec<&Volume> = state.list_open_volumes().filter(is_writable).collect();
    let bulk_volume_count = writable_volumes.len().div_ceil(BULK_VOLUME_DIVISOR);
    let has_alternatives = std::cell::LazyCell::new(|| {
        let mut trusted_volumes = writable_volumes.iter().filter(|volume| count_suspicious_stalls(state, volume) == 0);
        trusted_volumes.nth(writable_volumes.len() / TRUSTED_VOLUME_DIVISOR).is_some()
    });
    let is_frozen = |id| state.get_operator(&id).is_some_and(|it| it.freeze.count_slots(state.ledger_time_ms()) > 0);
    let describe_volume = |(age_rank, volume): (usize, &Volume)| {
        let holder_ids = Some(volume.holder_ids()).filter(|ids| ids.contains(&context.operator_id))?;
        let other_ids = holder_ids.into_iter().filter(|id| *id != context.operator_id);
        let find_co_holder = |id| Some(CoHolder { id, keys: state.get_operator(&id)?.keys });
        let (stall_count, covered_count) = (count_suspicious_stalls(state, volume), volume.count_covered_chunks());
        let rank = Rank {
            is_avoided: stall_count > 0 && *has_alternatives,
            is_wrong_class: false,
            is_lagging: volume.appends.iter().any(|it| is_overdue(state, it) && it.prefix.chunk_count > covered_count),
            stall_count,
            has_frozen_co_holder: other_ids.clone().any(is_frozen),
        };
        Some(OpenVolume {
            id: volume.id,
            co_holders: other_ids.map(find_co_holder).collect::<Option<_>>()?,
            takes_bulk_files: age_rank < bulk_volume_count,
            rank,
        })
    };
    writable_volumes.iter().copied().enumerate().filter_map(describe_volume).collect()
}
