//! The encodings of headers and state entries in version 1.

use std::collections::{BTreeMap, VecDeque};
use std::io::{Read, Result, Write};
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_seal::Hash;
use zinvault_seal::merkle::Accumulator;

use crate::account::Account;
use crate::chunk_proof::ReplicaVersion;
use crate::crypto::PublicKey;
use crate::deal::VolumePrefix;
use crate::header::{Header, WitnessProof};
use crate::ids::{AccountId, Credits, Height, OperatorId, REPLICA_COUNT};
use crate::obligation::{Demander, Obligation, Scan};
use crate::operator::{Membership, Operator, OperatorKeys, OperatorProfile, RefreshJob, Usage};
use crate::saved::RecordedSeal;
use crate::state::Globals;
use crate::volume::{Append, Replica, ReplicaStatus, SuspensionReason, Volume};
use crate::voters::VoterSet;

/// A type that version 1 has, possibly with fewer fields.
pub trait Version1Encoding: Sized {
    /// Writes the fields of version 1.
    fn write_version1(&self, writer: &mut impl Write) -> Result<()>;

    /// Reads the fields of version 1, and gives the others their initial values.
    fn read_version1(reader: &mut impl Read) -> Result<Self>;
}

/// Makes Borsh write the encoding of version 1.
pub(crate) struct AsVersion1<'a, T>(pub(crate) &'a T);

impl<T: Version1Encoding> BorshSerialize for AsVersion1<'_, T> {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        self.0.write_version1(writer)
    }
}

/// Each row lists the fields of version 1 in their order, and then each later field with its value in version 1,
/// which may depend on the former.
macro_rules! define_layouts {
    ($($type:ident { $($field:ident),* } added { $($added:ident: $value:expr),* $(,)? };)*) => {$(
        impl Version1Encoding for $type {
            fn write_version1(&self, writer: &mut impl Write) -> Result<()> {
                $(self.$field.write_version1(writer)?;)*
                Ok(())
            }

            fn read_version1(reader: &mut impl Read) -> Result<Self> {
                $(let $field = Version1Encoding::read_version1(reader)?;)*
                Ok(Self { $($added: $value,)* $($field,)* })
            }
        }
    )*};
}

define_layouts! {
    Header {
        height, parent_hash, parent_witness, timestamp_ms, producer_id, producer_key, records_root, proofs_root,
        outcomes_root, outcome_count, state_root, voter_set_hash, next_voter_set_hash, history_root
    } added {
        tick: height,
        set_id: 0,
        handover_height: None,
        protocol_version: 1,
    };

    Globals {
        height, timestamp_ms, ledger_time_ms, recent_challenges, history, voters, next_voters, last_work_height,
        volume_count, registration_count, obligation_count, assignment_count, deposit_count, supply, producer_pool,
        lost_operator_ids
    } added {
        clock: Default::default(),
        link_delays: Default::default(),
        proposals: Arc::default(),
        handover_height: None,
        protocol_version: 1,
        shared_demand_refill_ms: 0,
        forming_groups: Arc::default(),
        parameters: Arc::default(),
        transfers: Default::default(),
    };

    Account {
        key, balance, nonce, manifest, last_deposit_sequence
    } added {
        last_transfer_index: None,
        withdrawal_refill_ms: 0,
        former_keys: Default::default(),
    };

    Operator {
        id, registration_index, owner_id, keys, profile, membership, bond, active_capacity_bytes, queue_position, usage,
        has_founder_weight, is_suspended, is_disk_full, is_expelled, status_height, last_active_ms, next_audit_ms,
        probation_end_ms, refresh, storage_earnings, block_earnings, passed_audit_count, failed_audit_count
    } added {
        freeze: Default::default(),
        storage_estimate: Default::default(),
        last_heartbeat_request: None,
        demand_refill_ms: 0,
        demand_close_height: 0,
        stalled_repair_count: 0,
        status_tick: status_height,
    };

    Usage {
        reserved_bytes, sealed_bytes, backlog_bytes, open_volume_count, founding_copy_count
    } added {
    };

    RefreshJob {
        volume_id, prefix, start_height, end_tick
    } added {
        start_offset: 0,
    };

    Volume {
        id, prefix, accumulator, saved_prefix, appends, replicas, opened_ms, closed_height, is_truncated,
        void_deadline_ms, expires_at_ms
    } added {
        progress: None,
        former_holder_ids: Vec::new(),
        silence_reports: Vec::new(),
        closed_tick: closed_height,
        parity: Default::default(),
        standbys: Default::default(),
    };

    Append {
        height, ledger_time_ms, first_chunk, previous_accumulator, prefix, charges, seals, is_demanded
    } added {
        deal_ids: Vec::new(),
        first_recorded_ms: 0,
    };

    Replica {
        operator_id, status, version, seal_height, assigned_height, seal_deadline_ms, fault, last_loss_ms, obligations,
        answer_height, escrow, paid_until_ms
    } added {
        unsettled: None,
        attestations: Vec::new(),
    };

    Obligation {
        id, height, version, positions, scan, demander, deposit, deadline_ms, is_overdue
    } added {
    };

    Scan {
        positions, key, threshold, required_hit_count
    } added {
        is_scheduled: true,
    };
}

/// Lists the types whose Borsh encoding is that of version 1. They may gain enum variants at the end, but no fields.
macro_rules! define_unchanged {
    ($($type:ty),* $(,)?) => {$(
        impl Version1Encoding for $type {
            fn write_version1(&self, writer: &mut impl Write) -> Result<()> {
                self.serialize(writer)
            }

            fn read_version1(reader: &mut impl Read) -> Result<Self> {
                Self::deserialize_reader(reader)
            }
        }
    )*};
}

define_unchanged! {
    bool, u32, u64, Range<u64>, Hash, AccountId, OperatorId, PublicKey, Accumulator, WitnessProof, VoterSet,
    OperatorKeys, OperatorProfile, Membership, VolumePrefix, ReplicaVersion, ReplicaStatus, SuspensionReason, Demander,
    VecDeque<(Hash, Height)>, BTreeMap<AccountId, Credits>, [RecordedSeal; REPLICA_COUNT], [bool; REPLICA_COUNT],
}

// Version 1 has no transfers, but every value of a Merkle map needs this encoding.
define_unchanged!(crate::state::Transfer);

impl<T: Version1Encoding> Version1Encoding for Arc<T> {
    fn write_version1(&self, writer: &mut impl Write) -> Result<()> {
        T::write_version1(self, writer)
    }

    fn read_version1(reader: &mut impl Read) -> Result<Self> {
        T::read_version1(reader).map(Self::new)
    }
}

impl<T: Version1Encoding> Version1Encoding for Option<T> {
    fn write_version1(&self, writer: &mut impl Write) -> Result<()> {
        self.as_ref().map(AsVersion1).serialize(writer)
    }

    fn read_version1(reader: &mut impl Read) -> Result<Self> {
        bool::deserialize_reader(reader)?.then(|| T::read_version1(reader)).transpose()
    }
}

impl<T: Version1Encoding> Version1Encoding for Vec<T> {
    fn write_version1(&self, writer: &mut impl Write) -> Result<()> {
        (self.len() as u32).serialize(writer)?;
        self.iter().try_for_each(|item| item.write_version1(writer))
    }

    fn read_version1(reader: &mut impl Read) -> Result<Self> {
        (0..u32::deserialize_reader(reader)?).map(|_| T::read_version1(reader)).collect()
    }
}
