//! The encodings of headers and state entries in the released protocol versions.
//!
//! The types in memory are always those of the current version. While a network runs an older one, the fields that it
//! lacks keep the values that this table gives them.

use std::collections::{BTreeMap, VecDeque};
use std::io::{Read, Result, Write};
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_seal::Hash;
use zinvault_seal::merkle::Accumulator;

use crate::account::Account;
use crate::attestation::UnsettledVersions;
use crate::chunk_proof::ReplicaVersion;
use crate::crypto::PublicKey;
use crate::deal::VolumePrefix;
use crate::header::{Header, WitnessProof};
use crate::ids::{AccountId, Credits, Height, OperatorId, REPLICA_COUNT};
use crate::obligation::{Demander, Obligation, Scan};
use crate::operator::{Membership, Operator, OperatorKeys, OperatorProfile, RefreshJob, Usage};
use crate::saved::RecordedSeal;
use crate::state::Globals;
use crate::version::ProtocolVersion;
use crate::volume::{Append, Replica, ReplicaStatus, SuspensionReason, Volume};
use crate::voters::VoterSet;

/// A type whose fields depend on the protocol version.
pub trait Layout: Sized {
    /// Writes the fields that `version` has.
    fn write_layout(&self, version: ProtocolVersion, writer: &mut impl Write) -> Result<()>;

    /// Reads the fields that `version` has, and gives the others their initial values.
    fn read_layout(version: ProtocolVersion, reader: &mut impl Read) -> Result<Self>;
}

/// The fields that version 5 adds to a type and to the types in it. They follow the encoding of version 4.
trait Version5Fields {
    fn write_version5_fields(&self, version: ProtocolVersion, writer: &mut impl Write) -> Result<()>;

    fn read_version5_fields(&mut self, version: ProtocolVersion, reader: &mut impl Read) -> Result<()>;
}

/// Makes Borsh write a value's encoding in one version.
pub(crate) struct InVersion<'a, T>(pub(crate) ProtocolVersion, pub(crate) &'a T);

impl<T: Layout> BorshSerialize for InVersion<'_, T> {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        self.1.write_layout(self.0, writer)
    }
}

macro_rules! read_fields {
    ($version:ident, $reader:ident, [$($field:ident),*], $({ $($lacked:ident: $value:expr),* $(,)? })*) => {{
        $(let $field = Layout::read_layout($version, $reader)?;)*
        Ok(Self { $($($lacked: $value,)*)* $($field,)* })
    }};
}

/// Each row lists the fields of a version in their order, and then each field that the next version adds, with its
/// initial value. That value may depend on the listed fields. A type that version 1 lacks omits that part.
///
/// Version 3 has the Borsh encoding. The fields that version 4 adds follow it, and are marked `#[borsh(skip)]`, so only
/// a type that no other one contains can gain any. Those of version 5 are marked likewise, and any type can gain them:
/// `within` lists the fields of the Borsh encoding whose types have some.
macro_rules! define_layouts {
    ($($type:ident {
        $(version1 { $($field1:ident),* } lacks $lacked1:tt)?
        version2 { $($field2:ident),* } lacks $lacked2:tt
        $(version4 adds { $($field4:ident),* })?
        $(version5 adds { $($field5:ident),* $(,)? } $(within { $($container5:ident),* })?)?
    })*) => {$(
        #[allow(unused_variables, reason = "most types gain no field")]
        impl Version5Fields for $type {
            fn write_version5_fields(&self, version: ProtocolVersion, writer: &mut impl Write) -> Result<()> {
                $($(self.$field5.write_layout(version, writer)?;)*
                $($(self.$container5.write_version5_fields(version, writer)?;)*)?)?
                Ok(())
            }

            fn read_version5_fields(&mut self, version: ProtocolVersion, reader: &mut impl Read) -> Result<()> {
                $($(self.$field5 = Layout::read_layout(version, reader)?;)*
                $($(self.$container5.read_version5_fields(version, reader)?;)*)?)?
                Ok(())
            }
        }

        impl Layout for $type {
            fn write_layout(&self, version: ProtocolVersion, writer: &mut impl Write) -> Result<()> {
                match version {
                    3.. => self.serialize(writer)?,
                    $(1 => { $(self.$field1.write_layout(version, writer)?;)* })?
                    _ => { $(self.$field2.write_layout(version, writer)?;)* }
                }
                $(if version >= 4 { $(self.$field4.write_layout(version, writer)?;)* })?
                if version >= 5 {
                    self.write_version5_fields(version, writer)?;
                }
                Ok(())
            }

            fn read_layout(version: ProtocolVersion, reader: &mut impl Read) -> Result<Self> {
                match version {
                    3.. => {
                        let mut value = Self::deserialize_reader(reader)?;
                        $(if version >= 4 { $(value.$field4 = Layout::read_layout(version, reader)?;)* })?
                        if version >= 5 {
                            value.read_version5_fields(version, reader)?;
                        }
                        Ok(value)
                    }
                    $(1 => read_fields!(version, reader, [$($field1),*], $lacked1 $lacked2),)?
                    _ => read_fields!(version, reader, [$($field2),*], $lacked2),
                }
            }
        }
    )*};
}

define_layouts! {
    Header {
        version1 {
            height, parent_hash, parent_witness, timestamp_ms, producer_id, producer_key, records_root, proofs_root,
            outcomes_root, outcome_count, state_root, voter_set_hash, next_voter_set_hash, history_root
        }
        lacks {
            tick: height,
            set_id: 0,
            handover_height: None,
        }
        version2 {
            height, parent_hash, parent_witness, timestamp_ms, producer_id, producer_key, records_root, proofs_root,
            outcomes_root, outcome_count, state_root, voter_set_hash, next_voter_set_hash, history_root, tick, set_id,
            handover_height
        }
        lacks {
            // A header's own encoding states its version.
            protocol_version: 1,
        }
    }

    Globals {
        version1 {
            height, timestamp_ms, ledger_time_ms, recent_challenges, history, voters, next_voters, last_work_height,
            volume_count, registration_count, obligation_count, assignment_count, deposit_count, supply,
            producer_pool, lost_operator_ids
        }
        lacks {
            clock: Default::default(),
            link_delays: Default::default(),
            proposals: Arc::default(),
            handover_height: None,
            protocol_version: 1,
            shared_demand_refill_ms: 0,
            forming_groups: Arc::default(),
            parameters: Arc::default(),
            transfers: Default::default(),
        }
        version2 {
            protocol_version, parameters, proposals, height, timestamp_ms, ledger_time_ms, clock, link_delays,
            recent_challenges, history, voters, next_voters, handover_height, last_work_height, volume_count,
            forming_groups, registration_count, obligation_count, shared_demand_refill_ms, assignment_count,
            deposit_count, transfers, supply, producer_pool, lost_operator_ids
        }
        lacks {
            max_archive_bytes: None,
            rate_drills: Default::default(),
            deferred_work: Default::default(),
            withholdings: Default::default(),
            queue_cursors: Default::default(),
            volume_queue: Default::default(),
            queue_growth: Default::default(),
            expiry_lag_ms: 0,
            moves: Default::default(),
            challenge_seed: None,
            mean_block_interval_us: 0,
            ticket_schedule: Default::default(),
        }
        version4 adds { expiry_lag_ms }
        version5 adds {
            max_archive_bytes, rate_drills,
            deferred_work,
            moves,
            queue_growth,
            challenge_seed, mean_block_interval_us, ticket_schedule,
        } within { forming_groups }
    }

    Account {
        version1 { key, balance, nonce, manifest, last_deposit_sequence }
        lacks {
            last_transfer_index: None,
            withdrawal_refill_ms: 0,
            former_keys: Default::default(),
        }
        version2 {
            key, balance, nonce, manifest, last_deposit_sequence, last_transfer_index, withdrawal_refill_ms,
            former_keys
        }
        lacks {
            balance_totals: Default::default(),
            catalog_log: Default::default(),
            renewal_quota: Default::default(),
            reservations: Vec::new(),
        }
        version5 adds { renewal_quota, reservations }
    }

    Operator {
        version1 {
            id, registration_index, owner_id, keys, profile, membership, bond, active_capacity_bytes, queue_position,
            usage, has_founder_weight, is_suspended, is_disk_full, is_expelled, status_height, last_active_ms,
            next_audit_ms, probation_end_ms, refresh, storage_earnings, block_earnings, passed_audit_count,
            failed_audit_count
        }
        lacks {
            freeze: Default::default(),
            storage_estimate: Default::default(),
            last_heartbeat_request: None,
            demand_refill_ms: 0,
            demand_close_height: 0,
            stalled_repair_count: 0,
            status_tick: status_height,
        }
        version2 {
            id, registration_index, owner_id, keys, profile, membership, bond, active_capacity_bytes, queue_position,
            usage, has_founder_weight, is_suspended, is_disk_full, is_expelled, status_height, status_tick,
            last_active_ms, next_audit_ms, probation_end_ms, freeze, refresh, storage_earnings, block_earnings,
            passed_audit_count, failed_audit_count, storage_estimate, last_heartbeat_request, demand_refill_ms,
            demand_close_height, stalled_repair_count
        }
        lacks {
            rate_test: None,
            tested_sealing_rate: None,
            suspension_ms: 0,
            maintenance: None,
            rate_limit: Default::default(),
            maintenance_refill_ms: 0,
            monthly_earnings: Default::default(),
            disruption_refill_ms: 0,
            long_term_estimate: Default::default(),
            declaration: Default::default(),
            placement: Default::default(),
        }
        version4 adds { long_term_estimate }
        version5 adds {
            rate_test,
            tested_sealing_rate,
            suspension_ms,
            maintenance, maintenance_refill_ms, monthly_earnings, rate_limit,
            declaration, placement,
        }
    }

    Usage {
        version1 { reserved_bytes, sealed_bytes, backlog_bytes, open_volume_count, founding_copy_count }
        lacks {
        }
        version2 { reserved_bytes, sealed_bytes, backlog_bytes, open_volume_count, founding_copy_count }
        lacks {
        }
    }

    RefreshJob {
        version1 { volume_id, prefix, start_height, end_tick }
        lacks {
            start_offset: 0,
        }
        version2 { volume_id, prefix, start_height, end_tick, start_offset }
        lacks {
        }
    }

    Volume {
        version1 {
            id, prefix, accumulator, saved_prefix, appends, replicas, opened_ms, closed_height, is_truncated,
            void_deadline_ms, expires_at_ms
        }
        lacks {
            progress: None,
            former_holder_ids: Vec::new(),
            silence_reports: Vec::new(),
            closed_tick: closed_height,
            parity: Default::default(),
            standbys: Default::default(),
        }
        version2 {
            id, prefix, accumulator, saved_prefix, appends, replicas, former_holder_ids, progress, silence_reports,
            opened_ms, closed_height, closed_tick, is_truncated, void_deadline_ms, expires_at_ms, parity, standbys
        }
        lacks {
            key_digests: Vec::new(),
            history: Default::default(),
            departed_chunk_count: 0,
            min_removal_ms: None,
            time_disputes: Default::default(),
            salvaged_copies: Vec::new(),
            standby_grace_count: 0,
            has_extra_standby: false,
            standby_replicas: Vec::new(),
            saved_seals: Vec::new(),
            group_saved_proofs: Vec::new(),
            wide_group_ids: Vec::new(),
            failure_reports: Vec::new(),
        }
        version4 adds {
            standby_grace_count, has_extra_standby, standby_replicas, salvaged_copies, time_disputes, min_removal_ms,
            group_saved_proofs
        }
        version5 adds {
            saved_seals,
            wide_group_ids,
            failure_reports,
            key_digests,
        } within { appends, replicas }
    }

    Append {
        version1 { height, ledger_time_ms, first_chunk, previous_accumulator, prefix, charges, seals, is_demanded }
        lacks {
            deal_ids: Vec::new(),
            first_recorded_ms: 0,
        }
        version2 {
            height, ledger_time_ms, first_chunk, previous_accumulator, prefix, charges, deal_ids, first_recorded_ms,
            seals, is_demanded
        }
        lacks {
            log_locations: BTreeMap::new(),
            preseals: Vec::new(),
        }
        version5 adds { preseals }
    }

    Replica {
        version1 {
            operator_id, status, version, seal_height, assigned_height, seal_deadline_ms, fault, last_loss_ms,
            obligations, answer_height, escrow, paid_until_ms
        }
        lacks {
            unsettled: None,
            attestations: Vec::new(),
        }
        version2 {
            operator_id, status, version, seal_height, unsettled, attestations, assigned_height, seal_deadline_ms,
            fault, last_loss_ms, obligations, answer_height, escrow, paid_until_ms
        }
        lacks {
        }
    }

    UnsettledVersions {
        version2 { saved, attested, unattested, recorded_ms, scan_id }
        lacks {
            superseded: Vec::new(),
        }
    }

    Obligation {
        version1 { id, height, version, positions, scan, demander, deposit, deadline_ms, is_overdue }
        lacks {
        }
        version2 { id, height, version, positions, scan, demander, deposit, deadline_ms, is_overdue }
        lacks {
        }
    }

    Scan {
        version1 { positions, key, threshold, required_hit_count }
        lacks {
            is_scheduled: true,
        }
        version2 { positions, key, threshold, required_hit_count, is_scheduled }
        lacks {
        }
    }
}

/// Lists the types that have one encoding in all versions. They may gain enum variants at the end, but no fields.
macro_rules! define_unchanged {
    ($($type:ty),* $(,)?) => {$(
        impl Layout for $type {
            fn write_layout(&self, _: ProtocolVersion, writer: &mut impl Write) -> Result<()> {
                self.serialize(writer)
            }

            fn read_layout(_: ProtocolVersion, reader: &mut impl Read) -> Result<Self> {
                Self::deserialize_reader(reader)
            }
        }
    )*};
}

define_unchanged! {
    bool, u8, u32, u64, Range<u64>, Hash, AccountId, OperatorId, PublicKey, Accumulator, WitnessProof, VoterSet,
    OperatorKeys, OperatorProfile, Membership, VolumePrefix, ReplicaVersion, ReplicaStatus, SuspensionReason, Demander,
    VecDeque<(Hash, Height)>, BTreeMap<AccountId, Credits>, [RecordedSeal; REPLICA_COUNT], [bool; REPLICA_COUNT],
    (Hash, Height), (OperatorId, OperatorId), [Option<PublicKey>; 4],
    crate::ids::DealId,
    crate::declaration::Declaration,
    crate::declaration::Placement,
    crate::transition::Moves,
    crate::parameters::Parameters,
    crate::preseal::Preseal,
    crate::saved::RecordedSeal,
    crate::proposal::Proposal,
    crate::reservation::Reservation,
    crate::state::Clock,
    crate::file_keys::KeyDigest,
    crate::transition::RateTest,
    crate::transition::RateDrills,
    crate::renewal_quota::RenewalQuota,
    crate::state::DeferredWork,
    crate::pace::LinkDelays,
    crate::ticket_schedule::TicketSchedule,
    crate::upload_order::QueueGrowth,
    crate::parity::FormingGroups,
    crate::parity::VolumeParity,
    crate::state::Transfer,
    crate::state::TransferList,
    crate::salvage::SalvagedCopy,
    crate::transition::FailureReport,
    crate::saved::SavedProof,
    BTreeMap<Height, u64>,
    crate::standby::VolumeStandbys,
    crate::storage_estimate::LongTermEstimate,
    crate::storage_estimate::StorageEstimate,
    crate::maintenance::Maintenance,
    crate::transition::RateLimit,
    crate::earnings::MonthlyEarnings,
    crate::operator::SlotFreeze,
    crate::operator::HeartbeatRequest,
    crate::volume::ProgressMark,
    crate::state::Withholdings,
    crate::withholding::LocatedDeal,
    crate::withholding::RecordedOrder,
    crate::attestation::RecordedVersion,
}

impl<T: Layout> Layout for Arc<T> {
    fn write_layout(&self, version: ProtocolVersion, writer: &mut impl Write) -> Result<()> {
        T::write_layout(self, version, writer)
    }

    fn read_layout(version: ProtocolVersion, reader: &mut impl Read) -> Result<Self> {
        T::read_layout(version, reader).map(Self::new)
    }
}

impl<T: Layout> Layout for Box<T> {
    fn write_layout(&self, version: ProtocolVersion, writer: &mut impl Write) -> Result<()> {
        T::write_layout(self, version, writer)
    }

    fn read_layout(version: ProtocolVersion, reader: &mut impl Read) -> Result<Self> {
        T::read_layout(version, reader).map(Self::new)
    }
}

impl<T: Layout> Layout for Option<T> {
    fn write_layout(&self, version: ProtocolVersion, writer: &mut impl Write) -> Result<()> {
        self.as_ref().map(|value| InVersion(version, value)).serialize(writer)
    }

    fn read_layout(version: ProtocolVersion, reader: &mut impl Read) -> Result<Self> {
        bool::deserialize_reader(reader)?.then(|| T::read_layout(version, reader)).transpose()
    }
}

impl<T: Layout> Layout for Vec<T> {
    fn write_layout(&self, version: ProtocolVersion, writer: &mut impl Write) -> Result<()> {
        (self.len() as u32).serialize(writer)?;
        self.iter().try_for_each(|item| item.write_layout(version, writer))
    }

    fn read_layout(version: ProtocolVersion, reader: &mut impl Read) -> Result<Self> {
        (0..u32::deserialize_reader(reader)?).map(|_| T::read_layout(version, reader)).collect()
    }
}

impl Version5Fields for crate::parity::FormingGroups {
    fn write_version5_fields(&self, _: ProtocolVersion, writer: &mut impl Write) -> Result<()> {
        self.groups.iter().try_for_each(|group| group.signers.serialize(writer))
    }

    fn read_version5_fields(&mut self, _: ProtocolVersion, reader: &mut impl Read) -> Result<()> {
        self.groups.iter_mut().try_for_each(|group| Vec::deserialize_reader(reader).map(|it| group.signers = it))
    }
}

impl<T: Version5Fields> Version5Fields for Vec<T> {
    fn write_version5_fields(&self, version: ProtocolVersion, writer: &mut impl Write) -> Result<()> {
        self.iter().try_for_each(|item| item.write_version5_fields(version, writer))
    }

    fn read_version5_fields(&mut self, version: ProtocolVersion, reader: &mut impl Read) -> Result<()> {
        self.iter_mut().try_for_each(|item| item.read_version5_fields(version, reader))
    }
}

impl<T: Version5Fields + Clone> Version5Fields for Arc<T> {
    fn write_version5_fields(&self, version: ProtocolVersion, writer: &mut impl Write) -> Result<()> {
        T::write_version5_fields(self, version, writer)
    }

    fn read_version5_fields(&mut self, version: ProtocolVersion, reader: &mut impl Read) -> Result<()> {
        Self::make_mut(self).read_version5_fields(version, reader)
    }
}
