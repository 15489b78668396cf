//! An operator's entry in the state.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::batch::{MAX_TEXT_LENGTH, check_length};
use crate::crypto::{Keyring, PublicKey, VrfPublicKey};
use crate::deal::VolumePrefix;
use crate::declaration::{Declaration, Placement};
use crate::error::{FormatError, ensure};
use crate::ids::{AccountId, Credits, Height, OperatorId, Tick, VolumeId};
use crate::parameters::Parameters;
use crate::random::RandomStream;
use crate::state::State;
use crate::storage_estimate::{LongTermEstimate, StorageEstimate};

/// The most capacity or sealing rate that one operator may declare. It keeps sums over operators within 64 bits.
const MAX_DECLARED_BYTES: u64 = 1 << 48;

/// The public keys of an operator's node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorKeys {
    pub signing_key: PublicKey,
    pub vrf_key: VrfPublicKey,
    pub transport_key: PublicKey,
}

impl From<&Keyring> for OperatorKeys {
    fn from(keyring: &Keyring) -> Self {
        Self {
            signing_key: keyring.public_key(),
            vrf_key: keyring.vrf_public_key(),
            transport_key: keyring.transport_public_key(),
        }
    }
}

impl OperatorKeys {
    pub(crate) fn validate(&self) -> Result<(), FormatError> {
        let is_valid = self.signing_key.is_valid() && self.vrf_key.is_valid() && self.transport_key.is_valid();
        is_valid.then_some(()).ok_or(FormatError::InvalidKey)
    }
}

/// What an operator declares about itself.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorProfile {
    /// Where peers connect, as `host:port`.
    pub p2p_address: String,
    /// The base URL of the node's HTTP API.
    pub url: String,
    pub capacity_bytes: u64,
    /// The bytes a second that the operator can fetch and seal.
    pub sealing_rate: u64,
}

impl OperatorProfile {
    pub(crate) fn validate_format(&self) -> Result<(), FormatError> {
        check_length("p2p_address", self.p2p_address.len(), 1, MAX_TEXT_LENGTH)?;
        check_length("url", self.url.len(), 1, MAX_TEXT_LENGTH)
    }

    pub(crate) fn validate_limits(&self, parameters: &Parameters) -> Result<(), FormatError> {
        let max = MAX_DECLARED_BYTES;
        for (field, value, min) in [
            ("capacity_bytes", self.capacity_bytes, parameters.volume_bytes),
            ("sealing_rate", self.sealing_rate, parameters.min_sealing_rate),
        ] {
            ensure!((min..=max).contains(&value), FormatError::OutOfRange { field, value, min, max });
        }
        Ok(())
    }
}

/// How far an operator is on its way out of the network.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Membership {
    Active,
    /// It keeps its copies until they are replaced, and gets no new ones.
    Draining,
    /// It has no copies and no weight. At `release_ms` of ledger time its bond returns and its entry is removed.
    Unbonding {
        release_ms: u64,
    },
}

/// Seals the saved prefix of one volume again, one window per block. The windows are tickets.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct RefreshJob {
    pub volume_id: VolumeId,
    /// The part of the volume that the windows cover.
    pub prefix: VolumePrefix,
    /// The first tip whose state lists a window of this job.
    pub start_height: Height,
    /// The job lasts at least until this tick.
    pub end_tick: Tick,
    /// The number of chunks in the windows of all tips below `start_height`.
    pub start_offset: u64,
}

impl RefreshJob {
    /// Returns whether the windows add up to a new copy that the holder records. A volume that can grow gets none.
    pub fn renews_copy(&self, state: &State) -> bool {
        state.get_volume(self.volume_id).is_some_and(|volume| !volume.is_open() && volume.prefix == self.prefix)
    }

    /// Returns the positions that are sealed on top of the tip of `state`.
    pub fn get_window(&self, state: &State) -> Range<u64> {
        let chunk_count = self.prefix.chunk_count;
        let (start, length) = if state.protocol_version() == 1 {
            let length = state.parameters().refresh_window_chunks;
            (state.height().saturating_sub(self.start_height) % chunk_count.div_ceil(length).max(1) * length, length)
        } else {
            let offsets = &state.globals.clock.refresh_offsets;
            (offsets.start.saturating_sub(self.start_offset) % chunk_count.max(1), offsets.end - offsets.start)
        };
        start..chunk_count.min(start + length)
    }

    /// Returns whether the windows below the tip of `state` have covered the volume and `end_tick` is reached. The holder
    /// then records the finished copy. The next job starts at once, or from version 5 one block later.
    pub fn is_finished(&self, state: &State) -> bool {
        let is_covered = state.globals.clock.refresh_offsets.start >= self.start_offset + self.prefix.chunk_count;
        state.tick() >= self.end_tick && (is_covered || state.protocol_version() == 1)
    }
}

/// Sums over an operator's copies.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Usage {
    /// The capacity in use. An open volume counts as full.
    pub reserved_bytes: u64,
    /// The sealing work on record that is attested and saved. A copy counts for at most one volume size.
    pub sealed_bytes: u64,
    /// What is assigned and not yet recorded as sealed.
    pub backlog_bytes: u64,
    pub open_volume_count: u64,
    /// The copies that the genesis document assigned and that have not been replaced.
    pub founding_copy_count: u64,
}

/// Obliges an operator to record `OperatorAction::Resume` within `deadline_ms`, or be suspended.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct HeartbeatRequest {
    pub height: Height,
    /// In ledger time.
    pub time_ms: u64,
    pub is_answered: bool,
}

/// The slots for open volumes that an operator cannot use, because volumes of its have stalled.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct SlotFreeze {
    pub slot_count: u64,
    /// In ledger time.
    pub end_ms: u64,
    /// How often the duration has doubled.
    pub doubling_count: u8,
}

impl SlotFreeze {
    /// Counts the slots that are frozen at ledger time `now_ms`.
    pub fn count_slots(&self, now_ms: u64) -> u64 {
        if now_ms < self.end_ms { self.slot_count } else { 0 }
    }
}

/// A bonded storage provider.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Operator {
    pub id: OperatorId,
    /// The number of operators that registered earlier.
    pub registration_index: u32,
    /// The account that pays the bond, receives the earnings and may change this entry.
    pub owner_id: AccountId,
    pub keys: OperatorKeys,
    pub profile: OperatorProfile,
    pub membership: Membership,
    pub bond: Credits,
    /// The part of the declared capacity that the growth limit has admitted.
    pub active_capacity_bytes: u64,
    /// Bytes ever assigned per byte of active capacity, with 32 fractional bits.
    pub queue_position: u64,
    pub usage: Usage,
    /// Whether the newest voter set gives the operator a founder's starting weight.
    pub has_founder_weight: bool,
    /// Set when the operator misses a deadline in silence, and cleared by `OperatorAction::Resume`.
    pub is_suspended: bool,
    /// The ledger time at which `is_suspended` was last set, or 0 if that was under protocol version 4.
    #[borsh(skip)]
    pub suspension_ms: u64,
    #[borsh(skip)]
    pub maintenance: Option<crate::maintenance::Maintenance>,
    /// The ledger time at which the operator's budget for maintenance is full again.
    #[borsh(skip)]
    pub maintenance_refill_ms: u64,
    #[borsh(skip)]
    #[serde(skip)]
    pub(crate) rate_limit: crate::transition::RateLimit,
    pub is_disk_full: bool,
    /// Set by proven fraud. None of the operator's copies counts again.
    pub is_expelled: bool,
    /// The height at which `is_suspended` or `is_disk_full` last changed.
    pub status_height: Height,
    /// The tick of that block.
    pub status_tick: Tick,
    /// The ledger time of the operator's last record or block.
    pub last_active_ms: u64,
    /// The ledger time of the next scheduled audit.
    pub next_audit_ms: u64,
    /// The ledger time until which assignment prefers others, after the operator failed at a copy.
    pub probation_end_ms: u64,
    pub freeze: SlotFreeze,
    pub refresh: Option<RefreshJob>,
    /// All that has been paid to the owner for storage.
    pub storage_earnings: Credits,
    /// All that has been paid to the owner for blocks.
    pub block_earnings: Credits,
    /// In the order in which the months began for the operator.
    #[borsh(skip)]
    #[serde(skip)]
    pub monthly_earnings: std::sync::Arc<Vec<crate::earnings::MonthlyEarnings>>,
    pub passed_audit_count: u64,
    pub failed_audit_count: u64,
    pub storage_estimate: StorageEstimate,
    #[borsh(skip)]
    pub long_term_estimate: LongTermEstimate,
    pub last_heartbeat_request: Option<HeartbeatRequest>,
    /// The ledger time at which the operator's budget for demands is full again.
    pub demand_refill_ms: u64,
    /// The height at which one of the operator's own demands was last closed. Those signed up to it are stale.
    pub demand_close_height: Height,
    /// Rises with each repair that the operator stalls, falls with each that it finishes, and halves at each audit.
    pub stalled_repair_count: u32,
    /// The bytes a second of the operator's last conclusive rate test since it declared its rate.
    #[borsh(skip)]
    pub tested_sealing_rate: Option<u64>,
    #[borsh(skip)]
    #[serde(skip)]
    pub(crate) rate_test: Option<crate::transition::RateTest>,
    /// The ledger time at which the operator's budget for false alarms of a failure is full again.
    pub disruption_refill_ms: u64,
    #[borsh(skip)]
    pub declaration: Declaration,
    #[borsh(skip)]
    #[serde(skip)]
    pub placement: Placement,
}

impl Operator {
    /// Returns whether the owner may replace the keys. A draining operator still votes and is audited.
    pub(crate) fn may_rotate_keys(&self, rules: &crate::rules::Rules) -> bool {
        self.membership == Membership::Active
            || (self.membership == Membership::Draining && rules.rotates_draining_keys)
    }

    /// Creates an operator without copies or active capacity.
    pub(crate) fn new(
        registration_index: u32,
        owner_id: AccountId,
        keys: OperatorKeys,
        profile: OperatorProfile,
        parameters: &Parameters,
        now_ms: u64,
    ) -> Self {
        // The offset spreads the operators' audits over the period.
        let period_ms = parameters.audit_period_ms;
        let audit_offset_ms = RandomStream::new("audit-offset", &registration_index).draw_below(period_ms);
        Self {
            id: OperatorId::from_first_key(&keys.signing_key),
            registration_index,
            owner_id,
            keys,
            membership: Membership::Active,
            bond: parameters.compute_bond(profile.capacity_bytes),
            profile,
            active_capacity_bytes: 0,
            queue_position: 0,
            usage: Usage::default(),
            has_founder_weight: false,
            is_suspended: false,
            suspension_ms: 0,
            maintenance: None,
            rate_limit: Default::default(),
            maintenance_refill_ms: 0,
            monthly_earnings: Default::default(),
            is_disk_full: false,
            is_expelled: false,
            status_height: 0,
            status_tick: 0,
            last_active_ms: now_ms,
            next_audit_ms: now_ms + period_ms / 4 + audit_offset_ms,
            probation_end_ms: 0,
            freeze: SlotFreeze::default(),
            refresh: None,
            storage_earnings: 0,
            block_earnings: 0,
            passed_audit_count: 0,
            failed_audit_count: 0,
            storage_estimate: StorageEstimate::default(),
            long_term_estimate: LongTermEstimate::default(),
            last_heartbeat_request: None,
            demand_refill_ms: 0,
            demand_close_height: 0,
            stalled_repair_count: 0,
            tested_sealing_rate: None,
            rate_test: None,
            disruption_refill_ms: 0,
            declaration: Declaration::default(),
            placement: Placement::default(),
        }
    }

    /// Gives a new operator its declaration, whose site counts at once.
    pub(crate) fn with_declaration(self, declaration: &Declaration) -> Self {
        Self { declaration: declaration.clone(), placement: Placement::new(declaration), ..self }
    }

    /// Returns the request for a heartbeat that the operator has yet to answer, unless it is suspended already.
    pub fn find_open_heartbeat_request(&self) -> Option<HeartbeatRequest> {
        self.last_heartbeat_request.filter(|request| !request.is_answered && !self.is_suspended)
    }

    /// Returns whether that request is so old at ledger time `time_ms` that a failure is likely.
    pub(crate) fn has_late_heartbeat(&self, parameters: &Parameters, time_ms: u64) -> bool {
        self.find_open_heartbeat_request()
            .is_some_and(|request| request.time_ms + parameters.early_repair_ms() <= time_ms)
    }

    /// Counts the sealing work on record, as far as the bond and the audits support it.
    pub fn count_work_bytes(&self) -> u64 {
        self.discount_amount(self.usage.sealed_bytes.min(self.active_capacity_bytes))
    }

    /// Reduces a payment or a weight by the greater discount of the two storage estimates.
    pub fn discount_amount(&self, amount: u64) -> u64 {
        self.storage_estimate.discount_amount(amount).min(self.long_term_estimate.discount_amount(amount))
    }

    /// Returns whether the ledger waits for the operator's `OperatorAction::Resume`.
    pub fn must_resume(&self) -> bool {
        !self.is_expelled && (self.is_suspended || self.find_open_heartbeat_request().is_some())
    }

    /// Returns whether none of the operator's copies counts, whatever their volumes state before its sweep.
    pub fn has_suspended_copies(&self) -> bool {
        self.is_suspended || self.is_expelled
    }

    /// Returns whether the operator may be assigned new copies, given free capacity.
    pub fn is_assignable(&self) -> bool {
        let has_capacity = self.active_capacity_bytes > 0 && !self.is_disk_full;
        self.membership == Membership::Active && !self.is_suspended && self.maintenance.is_none() && has_capacity
    }
}
