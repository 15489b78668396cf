//! A month of volumes under the real queue, draws and penalties. The volumes are filled without deals or seals.

use std::collections::BTreeMap;

use super::Transition;
use crate::ids::{CHUNK_BYTES, OperatorId, REPLICA_COUNT, VolumeId};
use crate::outcome::AppendedDeals;
use crate::parameters::Parameters;
use crate::state::State;
use crate::test_utils::build_genesis;

const MONTH_MS: u64 = 30 * 86_400_000;
/// At 2,000 uploads of 280 KB a minute on 600 operators.
const COPIES_PER_OPERATOR: usize = 112;

/// What a coalition of every fourth operator does.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Strategy {
    Nothing,
    /// For each volume of the clients, it pays to fill the open one in which it has the most members.
    FillOwnVolumes,
    /// The same with the fewest members, so that the clients' files go to its volumes.
    FillOtherVolumes,
    /// It lets no volume with an honest holder and a member save anything.
    StallMixedVolumes,
}

struct Month {
    state: State,
    copy_counts: BTreeMap<OperatorId, u64>,
    /// The volumes that clients filled, by their number of members.
    client_volume_counts: [usize; REPLICA_COUNT + 1],
}

impl Month {
    fn is_member(&self, operator_id: &OperatorId) -> bool {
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
fn is_month_fair(operator_count: usize, strategy: Strategy) -> bool {
    let mut genesis = build_genesis(Parameters { standby_count: 0, ..Parameters::production() }, operator_count, 0);
    genesis.founders.iter_mut().step_by(3).for_each(|founder| founder.profile.capacity_bytes *= 2);
    let state = State::from_genesis(&genesis).unwrap();
    let mut month = Month { state, copy_counts: BTreeMap::new(), client_volume_counts: [0; _] };
    let volume_count = COPIES_PER_OPERATOR * operator_count / REPLICA_COUNT;
    while month.client_volume_counts.iter().sum::<usize>() < volume_count {
        let order = month.state.list_upload_volumes();
        let volume_id = order.iter().find(|volume| !volume.is_bulk).unwrap().volume_id;
        let member_count = month.count_members(volume_id);
        if strategy == Strategy::StallMixedVolumes && (1..REPLICA_COUNT).contains(&member_count) {
            month.end_turn(volume_id, false);
            continue;
        }
        month.state.globals.ledger_time_ms += MONTH_MS / volume_count as u64;
        month.client_volume_counts[member_count] += 1;
        month.end_turn(volume_id, true);
        let volume_ids = month.state.list_open_volumes().map(|volume| volume.id);
        let junk_id = match strategy {
            Strategy::FillOwnVolumes => volume_ids.max_by_key(|&id| month.count_members(id)),
            Strategy::FillOtherVolumes => volume_ids.min_by_key(|&id| month.count_members(id)),
            Strategy::Nothing | Strategy::StallMixedVolumes => continue,
        };
        month.end_turn(junk_id.unwrap(), true);
    }

    let total_bytes: u64 = month.state.list_operators().map(|operator| operator.active_capacity_bytes).sum();
    let copies_per_byte = month.copy_counts.values().sum::<u64>() as f64 / total_bytes as f64;
    let honest_operators = month.state.list_operators().filter(|operator| !month.is_member(&operator.id));
    let (min_share, max_share) = honest_operators
        .map(|it| month.copy_counts[&it.id] as f64 / (it.active_capacity_bytes as f64 * copies_per_byte))
        .fold((f64::MAX, 0f64), |(min_share, max_share), share| (min_share.min(share), max_share.max(share)));
    let own_share = month.client_volume_counts[REPLICA_COUNT] as f64 / volume_count as f64;
    println!("{strategy:?}: {min_share:.3} to {max_share:.3} of the share; {own_share:.3} in the coalition's volumes");
    // The honest operators get the bytes that a stalling coalition gives up.
    min_share >= 0.9 && (max_share <= 1.1 || strategy == Strategy::StallMixedVolumes) && own_share <= 0.05
}

fn check_strategies(operator_count: usize) {
    use Strategy::*;

    let strategies = [Nothing, FillOwnVolumes, FillOtherVolumes, StallMixedVolumes];
    assert_eq!(strategies.map(|strategy| is_month_fair(operator_count, strategy)), [true; 4]);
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
