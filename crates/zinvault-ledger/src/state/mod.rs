//! The state after one block. Clones share all that they have in common.

mod clock;
mod commitment;
mod deferred_work;
mod founding;
mod id_window;
mod index;
mod merkle_map;
mod operator_timers;
mod recent_ids;
mod repair_capacity;
pub(crate) mod repair_queue;
mod replica_set;
mod snapshot_delta;
mod snapshot_length;
mod storage_factor;
mod terms;
mod transfers;
mod usage;
mod volume_entry;
mod withholdings;

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_seal::Hash;
use zinvault_seal::merkle::Accumulator;

pub(crate) use self::clock::Clock;
pub use self::commitment::{
    AccountProof, OperatorProof, ParametersProof, SnapshotError, StateProof, StateRootMismatch, VolumeProof,
};
pub(crate) use self::deferred_work::DeferredWork;
use self::index::VolumeIndex;
use self::merkle_map::MerkleMap;
pub use self::merkle_map::{MapKey, MapValue};
use self::recent_ids::RecentIds;
pub(crate) use self::recent_ids::{DISPUTED_TIME_MS, NewIds};
pub use self::repair_capacity::{ArchiveFull, REPAIR_TARGET_SECONDS, RepairCapacity};
pub use self::replica_set::AssignedCopy;
use self::replica_set::ReplicaSet;
pub use self::snapshot_delta::SnapshotDelta;
pub use self::snapshot_length::verify_snapshot_length;
pub(crate) use self::transfers::TransferList;
pub use self::transfers::{Transfer, TransferCounters, TransferCursor, TransferIndex, TransferKind, TransferProof};
pub(crate) use self::usage::compute_queue_distance;
use self::volume_entry::VolumeEntry;
pub(crate) use self::volume_entry::{VolumeSummary, get_operator_bit};
pub use self::withholdings::OrderProof;
pub(crate) use self::withholdings::Withholdings;
use crate::account::Account;
use crate::deal::Deal;
use crate::error::{DealError, ensure};
use crate::genesis::Treasury;
use crate::ids::{AccountId, Credits, DealId, Height, NetworkId, OperatorId, Tick, VolumeId};
use crate::obligation::{Demander, Obligation, ObligationId};
use crate::operator::Operator;
use crate::outcome::AppendedDeals;
use crate::pace::LinkDelays;
use crate::parameters::Parameters;
use crate::proposal::Proposal;
use crate::version::ProtocolVersion;
use crate::volume::Volume;
use crate::voters::VoterSet;

/// What the genesis document fixes.
pub(crate) struct Constants {
    pub(crate) network_id: NetworkId,
    pub(crate) treasury: Treasury,
    /// The deal of volume 0.
    pub(crate) founding_deals: AppendedDeals,
    pub(crate) founding_content: String,
    /// See [`Parameters::has_balance_totals`].
    pub(crate) has_complete_balance_totals: bool,
}

/// The part of the state that belongs to no account, operator or volume.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Globals {
    pub(crate) protocol_version: ProtocolVersion,
    pub(crate) parameters: Arc<Parameters>,
    pub(crate) proposals: Arc<Vec<Proposal>>,
    pub(crate) height: Height,
    pub(crate) timestamp_ms: u64,
    pub(crate) ledger_time_ms: u64,
    pub(crate) clock: Clock,
    pub(crate) link_delays: LinkDelays,
    /// The challenges that recent headers commit to, with those headers' heights, newest first.
    pub(crate) recent_challenges: Arc<VecDeque<(Hash, Height)>>,
    /// The hashes of the blocks below the tip.
    pub(crate) history: Accumulator,
    pub(crate) voters: Arc<VoterSet>,
    pub(crate) next_voters: Option<Arc<VoterSet>>,
    pub(crate) handover_height: Option<Height>,
    /// The last block that must be buried before the chain can be idle.
    pub(crate) last_work_height: Height,
    pub(crate) volume_count: u32,
    pub(crate) volume_queue: crate::upload_order::VolumeQueue,
    pub(crate) forming_groups: Arc<crate::parity::FormingGroups>,
    pub(crate) queue_cursors: crate::transition::QueueCursors,
    pub(crate) registration_count: u32,
    pub(crate) obligation_count: u64,
    /// The ledger time at which the shared budget for demands is full again.
    pub(crate) shared_demand_refill_ms: u64,
    pub(crate) assignment_count: u64,
    pub(crate) deposit_count: u64,
    pub(crate) transfers: transfers::TransferList,
    pub(crate) withholdings: Withholdings,
    /// Deposits less withdrawals.
    pub(crate) supply: Credits,
    pub(crate) producer_pool: Credits,
    /// The operators that the next block suspends, after a restart without them.
    pub(crate) lost_operator_ids: Vec<OperatorId>,
    #[borsh(skip)]
    pub(crate) deferred_work: DeferredWork,
    /// [`RepairCapacity::max_stored_bytes`] as of the tick's first block, if the rules enforce it.
    #[borsh(skip)]
    pub(crate) max_archive_bytes: Option<u64>,
    #[borsh(skip)]
    pub(crate) rate_drills: crate::transition::RateDrills,
    /// See [`State::get_expiry_time_ms`].
    #[borsh(skip)]
    pub(crate) expiry_lag_ms: u64,
    #[borsh(skip)]
    pub(crate) moves: crate::transition::Moves,
    #[borsh(skip)]
    pub(crate) queue_growth: crate::upload_order::QueueGrowth,
    /// The tip's [`crate::header::WitnessSubject::challenge_seed`].
    #[borsh(skip)]
    pub(crate) challenge_seed: Option<Hash>,
    /// The moving average of the time between blocks while there is work, or zero before the first such block.
    #[borsh(skip)]
    pub(crate) mean_block_interval_us: u64,
    #[borsh(skip)]
    pub(crate) ticket_schedule: crate::ticket_schedule::TicketSchedule,
}

/// The ledger after the block `tip_hash`.
#[derive(Clone)]
pub struct State {
    pub(crate) constants: Arc<Constants>,
    pub(crate) tip_hash: Hash,
    pub(crate) globals: Globals,
    pub(crate) accounts: MerkleMap<AccountId, Account>,
    pub(crate) operators: MerkleMap<OperatorId, Operator>,
    /// Written only through `put_volume` and `remove_volume`, which maintain `index` and each operator's usage.
    volumes: MerkleMap<VolumeId, VolumeEntry>,
    pub(crate) recent_ids: RecentIds,
    index: VolumeIndex,
}

impl State {
    /// Returns the genesis hash.
    pub fn network_id(&self) -> &NetworkId {
        &self.constants.network_id
    }

    /// Returns the version of the tip.
    pub fn protocol_version(&self) -> ProtocolVersion {
        self.globals.protocol_version
    }

    /// Returns the network's current parameters.
    pub fn parameters(&self) -> &Parameters {
        &self.globals.parameters
    }

    /// Returns the open and the scheduled changes of parameters, oldest first.
    pub fn proposals(&self) -> &[Proposal] {
        &self.globals.proposals
    }

    /// Returns the tip's height.
    pub fn height(&self) -> Height {
        self.globals.height
    }

    /// Returns the tip's hash.
    pub fn tip_hash(&self) -> Hash {
        self.tip_hash
    }

    /// Returns the tip's timestamp.
    pub fn timestamp_ms(&self) -> u64 {
        self.globals.timestamp_ms
    }

    /// Returns the challenge that the tip's header commits to, which new records should name.
    pub fn latest_challenge(&self) -> Hash {
        self.globals.recent_challenges.front().map_or(*self.network_id(), |(challenge, _)| *challenge)
    }

    /// Finds the height of the header that commits to `challenge`, if records may still name it.
    pub fn find_challenge_height(&self, challenge: &Hash) -> Option<Height> {
        self.globals
            .recent_challenges
            .iter()
            .rev()
            .find_map(|(recent, height)| (recent == challenge).then_some(*height))
    }

    /// Returns whether no later block can contain a record that was signed at a tip of `height`.
    pub fn has_challenge_expired(&self, height: Height) -> bool {
        self.globals.recent_challenges.back().is_some_and(|(_, oldest_height)| *oldest_height > height)
    }

    /// Returns the accumulator over the hashes of the blocks below the tip.
    pub fn history(&self) -> &Accumulator {
        &self.globals.history
    }

    /// Returns the voter set that is responsible for the tip.
    pub fn voters(&self) -> &Arc<VoterSet> {
        &self.globals.voters
    }

    /// Returns the set after [`State::voters`], which is known from `confirmation_depth` blocks before the handover.
    pub fn next_voters(&self) -> Option<&Arc<VoterSet>> {
        self.globals.next_voters.as_ref()
    }

    /// Returns the voter set that is responsible for the tip's children.
    pub fn child_voters(&self) -> &Arc<VoterSet> {
        self.next_voters().filter(|_| self.is_handover()).unwrap_or(self.voters())
    }

    /// Returns the last height of [`State::voters`], which is known together with [`State::next_voters`].
    pub fn handover_height(&self) -> Option<Height> {
        match &self.parameters().version1 {
            Some(old) => old.find_handover_height(self.height()),
            None => self.globals.handover_height,
        }
    }

    /// Returns whether the tip is the last block of its voter set.
    pub fn is_handover(&self) -> bool {
        self.handover_height() == Some(self.height())
    }

    /// Returns whether there is nothing to seal, repair or bury.
    pub fn is_idle(&self) -> bool {
        let burial_height = self.globals.last_work_height + self.parameters().confirmation_depth;
        self.index.busy.is_empty() && !self.globals.deferred_work.has_pending_visits() && self.height() >= burial_height
    }

    /// Returns all deposits less all withdrawals.
    pub fn supply(&self) -> Credits {
        self.globals.supply
    }

    /// Returns the credits that later blocks pay to their producers.
    pub fn producer_pool(&self) -> Credits {
        self.globals.producer_pool
    }

    /// Returns the `sequence` of the next deposit.
    pub fn next_deposit_sequence(&self) -> u64 {
        self.globals.deposit_count
    }

    /// Sums the credits in every part of the state, which always gives [`State::supply`].
    pub fn sum_credits(&self) -> Credits {
        let replicas = || self.list_volumes().flat_map(|volume| &volume.replicas);
        let appends = self.list_volumes().flat_map(|volume| &volume.appends);
        (self.accounts.values().map(|account| account.balance))
            .chain(self.list_operators().map(|operator| operator.bond))
            .chain(appends.flat_map(|append| append.charges.values().copied()))
            .chain(replicas().map(|replica| replica.escrow))
            .chain(replicas().flat_map(|replica| &replica.obligations).map(|obligation| obligation.deposit))
            .fold(self.producer_pool(), Credits::saturating_add)
    }

    /// Looks up an account.
    pub fn get_account(&self, account_id: &AccountId) -> Option<&Account> {
        self.accounts.get(*account_id)
    }

    /// Looks up an operator.
    pub fn get_operator(&self, operator_id: &OperatorId) -> Option<&Operator> {
        self.operators.get(*operator_id)
    }

    /// Looks up a volume.
    pub fn get_volume(&self, volume_id: VolumeId) -> Option<&Volume> {
        self.volumes.get(volume_id).map(VolumeEntry::get_volume)
    }

    /// Returns the id of the next volume to open. A lower id that has no volume was removed.
    pub fn next_volume_id(&self) -> VolumeId {
        self.globals.volume_count
    }

    /// Lists all operators in order of id.
    pub fn list_operators(&self) -> impl Iterator<Item = &Operator> {
        self.operators.values()
    }

    /// Lists all volumes. This and every other list of volumes is in order of id.
    ///
    /// It decodes each of them, which triples their memory until later blocks have packed them again.
    pub fn list_volumes(&self) -> impl Iterator<Item = &Volume> {
        self.volumes.values().map(VolumeEntry::get_volume)
    }

    /// Lists the volumes that take new uploads.
    pub fn list_open_volumes(&self) -> impl Iterator<Item = &Volume> {
        self.index.open.iter().filter_map(|&volume_id| self.get_volume(volume_id))
    }

    /// Lists the volumes with waiting receipts, an open demand, or a holder that is to be replaced.
    pub fn list_busy_volumes(&self) -> impl Iterator<Item = &Volume> {
        self.index.busy.iter().filter_map(|&volume_id| self.get_volume(volume_id))
    }

    /// Lists the volumes in which the operator is a holder or a replacement.
    pub fn list_operator_volumes(&self, operator_id: &OperatorId) -> impl Iterator<Item = &Volume> + use<'_> {
        self.list_operator_copies(operator_id).filter_map(|copy| self.get_volume(copy.volume_id))
    }

    /// Lists the operator's copies in those volumes, without decoding them.
    pub fn list_operator_copies(&self, operator_id: &OperatorId) -> impl Iterator<Item = AssignedCopy> + use<'_> {
        self.index.assigned.list_copies(operator_id)
    }

    /// Lists the volumes for which [`Volume::needs_sealing_by`] holds.
    pub fn list_unsealed_volumes(&self, operator_id: &OperatorId) -> impl Iterator<Item = &Volume> + use<'_> {
        self.list_indexed_volumes(&self.index.unsealed, *operator_id)
    }

    /// Lists the operator's unanswered obligations, overdue ones included.
    pub fn list_obligations(
        &self,
        operator_id: &OperatorId,
    ) -> impl Iterator<Item = (VolumeId, &Obligation)> + use<'_> {
        let operator_id = *operator_id;
        self.list_indexed_volumes(&self.index.obligated, operator_id).flat_map(move |volume| {
            let obligations = volume.find_replica(&operator_id).into_iter().flat_map(|replica| &replica.obligations);
            obligations.map(|obligation| (volume.id, obligation))
        })
    }

    fn list_indexed_volumes<'a>(
        &'a self,
        set: &'a ReplicaSet,
        operator_id: OperatorId,
    ) -> impl Iterator<Item = &'a Volume> {
        set.list_copies(&operator_id).filter_map(|volume_id| self.get_volume(volume_id))
    }

    /// Counts the demands that are neither answered nor overdue.
    pub(crate) fn count_pending_demands(&self) -> u64 {
        self.index.demands.len() as u64
    }

    /// Counts those of `demander`.
    pub(crate) fn count_pending_demands_by(&self, demander: Demander) -> u64 {
        self.index.demands.range((demander, 0)..=(demander, ObligationId::MAX)).count() as u64
    }

    pub(crate) fn count_open_volumes(&self) -> usize {
        self.index.open.len()
    }

    /// Returns whether the deal was recorded within the last two deal lifetimes, and has not been released.
    pub fn has_recent_deal(&self, deal_id: &DealId) -> bool {
        self.recent_ids.deals.contains(deal_id)
    }

    /// Checks that the tip's child could charge for `deal`, and returns the price.
    ///
    /// The signature, the account's key and the volume are not checked.
    pub fn check_deal(&self, deal: &Deal) -> Result<Credits, DealError> {
        self.check_deal_at(deal, &deal.compute_id(), self.min_child_tick()).map(|(price, _)| price)
    }

    pub(crate) fn check_deal_at(
        &self,
        deal: &Deal,
        deal_id: &DealId,
        tick: Tick,
    ) -> Result<(Credits, &Account), DealError> {
        let Deal { account_id, size, expiry_tick, .. } = *deal;
        let max_file_bytes = self.parameters().max_file_bytes;
        ensure!(size <= max_file_bytes, DealError::TooLarge { size, max_file_bytes });
        ensure!(!self.has_recent_deal(deal_id), DealError::Replay);
        ensure!(tick <= expiry_tick, DealError::Expired { expiry_tick, tick });
        let max_expiry_tick = tick + self.parameters().compute_deal_lifetime(size);
        ensure!(expiry_tick <= max_expiry_tick, DealError::ExpiryTooFar { expiry_tick, max_expiry_tick });
        let account = self.get_account(&account_id).ok_or(DealError::UnknownAccount { account_id })?;
        account.catalog_log.check_deal(deal, self.parameters())?;
        let price = self.parameters().compute_deal_price(deal);
        self.check_archive_limit(deal, account, price)?;
        account.check_payment(deal, price, tick, self.rules().max_reservations)?;
        Ok((price, account))
    }
}

impl std::fmt::Debug for State {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let mut fields = formatter.debug_struct("State");
        fields.field("height", &self.height()).field("tip_hash", &self.tip_hash).finish_non_exhaustive()
    }
}
