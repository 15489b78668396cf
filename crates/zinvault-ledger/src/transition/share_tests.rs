//! A month of volumes under the real queue, draws and penalties. The volumes are filled without deals or seals.

use std::collections::BTreeMap;

use super::Transition;
use crate::genesis::Genesis;
use crate::ids::{CHUNK_BYTES, OperatorId, REPLICA_COUNT, VolumeId};
use crate::outcome::AppendedDeals;
use crate::parameters::Parameters;
use crate::state::State;
use crate::test_utils::build_genesis;
use crate::upload_order::{BASE_OPEN_VOLUMES, MAX_OPEN_VOLUMES};
use crate::volume::Volume;

const MONTH_MS: u64 = 30 * 86_400_000;
/// At 2,000 uploads of 280 KB a minute on 600 operators.
const COPIES_PER_OPERATOR: usize = 112;

/// What a coalition of every fourth operator does.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Strategy {
    Nothing,
    /// For each volume of the clients, it pays to fill the open one in which it has the most members.
    FillOwnVolumes,
    /// The same with the fewest members, so that the clients' files go to its volumes.
    FillOtherVolumes,
    /// It lets no volume with an honest holder and a member save anything.
    StallMixedVolumes,
    /// It keeps the queue at its greatest length and moves its own volumes to the front, both at no cost.
    InflateQueue,
}

pub(super) struct Month {
    pub(super) state: State,
    copy_counts: BTreeMap<OperatorId, u64>,
    /// As they were when clients had filled them.
    pub(super) client_volumes: Vec<Volume>,
}

impl Month {
    pub(super) fn is_member(&self, operator_id: &OperatorId) -> bool {
        self.state.get_operator(operator_id).unwrap().registration_index.is_multiple_of(4)
    }

    fn count_members(&self, volume_id: VolumeId) -> usize {
        self.state.get_volume(volume_id).unwrap().holder_ids().iter().filter(|id| self.is_member(id)).count()
    }

    /// Fills or loses the volume in one block, and forgets it.
    fn end_turn(&mut self, volume_id: VolumeId, is_filled: bool) {
        let mut transition = Transition::new(&self.state);
        transition.state.globals.height += 1;
        let mut volume = transition.load_volume(volume_id).unwrap();
        let mut holder_ids = volume.holder_ids();
        if is_filled {
            holder_ids.iter().for_each(|holder_id| *self.copy_counts.entry(*holder_id).or_default() += 1);
            volume.prefix.chunk_count = transition.parameters.volume_bytes / CHUNK_BYTES;
            let appended = AppendedDeals { volume_id, first_deal_index: 0, entries: Vec::new(), prefix: volume.prefix };
            transition.appended.insert(volume_id, appended);
            transition.store_volume(volume);
        } else {
            holder_ids.sort_by_key(|holder_id| self.is_member(holder_id));
            transition.apply_silence_report(holder_ids[0], volume_id, holder_ids[2]).unwrap();
        }
        transition.update_volume_queue();
        std::mem::take(&mut transition.dirty_volume_ids).into_iter().for_each(|id| transition.state.remove_volume(id));
        transition.assign_copies(Vec::new());
        self.state = transition.state;
    }
}

/// Every third operator has twice the capacity of the others.
pub(super) fn build_uneven_genesis(parameters: Parameters, operator_count: usize) -> Genesis {
    let mut genesis = build_genesis(parameters, operator_count, 0);
    genesis.founders.iter_mut().step_by(3).for_each(|founder| founder.profile.capacity_bytes *= 2);
    genesis
}

pub(super) fn run_month(genesis: &Genesis, strategy: Strategy) -> Month {
    let state = State::from_genesis(genesis).unwrap();
    let mut month = Month { state, copy_counts: BTreeMap::new(), client_volumes: Vec::new() };
    let volume_count = COPIES_PER_OPERATOR * genesis.founders.len() / REPLICA_COUNT;
    while month.client_volumes.len() < volume_count {
        let order = month.state.list_upload_volumes();
        let ordinary_ids = || order.iter().filter(|volume| !volume.is_bulk).map(|volume| volume.volume_id);
        let mut volume_id = ordinary_ids().next().unwrap();
        if strategy == Strategy::InflateQueue {
            month.state.globals.volume_queue.rates[0] = 1 << 40;
            // The other volumes of the queue stay unused, so that they are drawn again.
            let own_id = ordinary_ids().find(|&id| month.count_members(id) == REPLICA_COUNT);
            volume_id = own_id.or(ordinary_ids().next_back()).unwrap();
        }
        if strategy == Strategy::StallMixedVolumes && (1..REPLICA_COUNT).contains(&month.count_members(volume_id)) {
            month.end_turn(volume_id, false);
            continue;
        }
        month.state.globals.ledger_time_ms += MONTH_MS / volume_count as u64;
        month.client_volumes.push(month.state.get_volume(volume_id).unwrap().clone());
        month.end_turn(volume_id, true);
        let volume_ids = month.state.list_open_volumes().map(|volume| volume.id);
        let junk_id = match strategy {
            Strategy::FillOwnVolumes => volume_ids.max_by_key(|&id| month.count_members(id)),
            Strategy::FillOtherVolumes => volume_ids.min_by_key(|&id| month.count_members(id)),
            Strategy::Nothing | Strategy::StallMixedVolumes | Strategy::InflateQueue => continue,
        };
        month.end_turn(junk_id.unwrap(), true);
    }
    month
}

impl Month {
    /// Returns the least and the greatest ratio of an honest operator's copies to its share by capacity.
    pub(super) fn compute_honest_share_range(&self) -> (f64, f64) {
        let total_bytes: u64 = self.state.list_operators().map(|operator| operator.active_capacity_bytes).sum();
        let copies_per_byte = self.copy_counts.values().sum::<u64>() as f64 / total_bytes as f64;
        (self.state.list_operators().filter(|operator| !self.is_member(&operator.id)))
            .map(|it| self.copy_counts[&it.id] as f64 / (it.active_capacity_bytes as f64 * copies_per_byte))
            .fold((f64::MAX, 0f64), |(min_share, max_share), share| (min_share.min(share), max_share.max(share)))
    }

    /// Computes the fraction of the clients' volumes whose holders are all members.
    pub(super) fn compute_whole_volume_share(&self) -> f64 {
        let is_whole = |volume: &&Volume| volume.holder_ids().iter().all(|id| self.is_member(id));
        self.client_volumes.iter().filter(is_whole).count() as f64 / self.client_volumes.len() as f64
    }
}

fn is_month_fair(operator_count: usize, strategy: Strategy) -> bool {
    let parameters = Parameters { standby_count: 0, ..Parameters::production() };
    let month = run_month(&build_uneven_genesis(parameters, operator_count), strategy);
    let ((min_share, max_share), own_share) = (month.compute_honest_share_range(), month.compute_whole_volume_share());
    let (draw_count, volume_count) = (month.state.next_volume_id() as usize, month.client_volumes.len());
    println!("{draw_count} draws for {volume_count} volumes");
    // Version 4 allowed a third more draws than fills, and those of volumes that reach their age limit.
    let aged_count = BASE_OPEN_VOLUMES * (MONTH_MS / month.state.parameters().volume_age_ms) as usize;
    assert!(strategy != Strategy::InflateQueue || draw_count <= volume_count * 4 / 3 + aged_count + MAX_OPEN_VOLUMES);
    println!("{strategy:?}: {min_share:.3} to {max_share:.3} of the share; {own_share:.3} in the coalition's volumes");
    // The honest operators get the bytes that a stalling coalition gives up.
    min_share >= 0.9 && (max_share <= 1.1 || strategy == Strategy::StallMixedVolumes) && own_share <= 0.05
}

fn check_strategies(operator_count: usize) {
    use Strategy::*;

    let strategies = [Nothing, FillOwnVolumes, FillOtherVolumes, StallMixedVolumes, InflateQueue];
    assert_eq!(strategies.map(|strategy| is_month_fair(operator_count, strategy)), [true; 5]);
}

#[test]
fn honest_operators_get_their_share_of_a_month_although_a_quarter_fills_or_stalls_volumes() {
    check_strategies(96);
}

#[test]
#[ignore = "takes half a minute"]
fn honest_operators_get_their_share_of_a_month_at_full_size() {
    check_strategies(600);
}
