//! The evidence that makes a copy count: attestations by two other holders, or a passed scan audit.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use zinvault_seal::Hash;

use crate::chunk_proof::ReplicaVersion;
use crate::codec::hash_value;
use crate::ids::{Height, OperatorId, VolumeId};
use crate::obligation::{Obligation, ObligationId};
use crate::rules::Rules;
use crate::volume::{Replica, Volume};

/// A further record displaces the oldest one that is not pinned. A large file gets a record in every block.
const MAX_UNATTESTED_VERSIONS: usize = 24;

/// A holder's statement that all chunks of one version of another operator's copy have passed its spot checks: either
/// under that root, or under an earlier root that this one provably extends.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Attestation {
    pub volume_id: VolumeId,
    /// See [`ReplicaVersion::compute_id`], or for a preseal [`crate::volume::Append::compute_preseal_id`].
    pub version_id: Hash,
}

impl ReplicaVersion {
    /// Hashes the root, the prefix and the range of chunks, with the operator whose copy this is.
    pub fn compute_id(&self, operator_id: &OperatorId) -> Hash {
        hash_value("replica-version", &(operator_id, self))
    }
}

/// A version of a copy, with the height of its seal record.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct RecordedVersion {
    pub version: ReplicaVersion,
    pub height: Height,
}

/// The earlier versions of a copy whose last record is not both attested and saved.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct UnsettledVersions {
    /// The version to which a release returns the copy.
    pub saved: RecordedVersion,
    pub attested: RecordedVersion,
    /// The records after `attested`, oldest first.
    pub unattested: Vec<RecordedVersion>,
    /// The ledger time of the last record.
    pub recorded_ms: u64,
    /// The open scan audit that stands in for missing attesters.
    pub scan_id: Option<ObligationId>,
    /// The attested records before `attested` that cover unsaved deals, oldest first.
    pub superseded: Vec<RecordedVersion>,
}

impl Replica {
    /// Returns what the last seal record states.
    pub fn recorded(&self) -> RecordedVersion {
        RecordedVersion { version: self.version, height: self.seal_height }
    }

    /// Returns the newest version that has been checked. Only this one counts for receipts, weight and repair.
    pub fn attested(&self) -> RecordedVersion {
        self.unsettled.as_ref().map_or(self.recorded(), |unsettled| unsettled.attested)
    }

    /// Finds the first attested record with `chunk_count` chunks, or else the last one.
    pub(crate) fn find_first_attested(&self, chunk_count: u64) -> RecordedVersion {
        let mut superseded = self.unsettled.iter().flat_map(|unsettled| &unsettled.superseded);
        superseded.find(|record| record.version.sealed_chunk_count >= chunk_count).copied().unwrap_or(self.attested())
    }

    /// Returns the version to which a release would return the copy.
    pub fn saved(&self) -> RecordedVersion {
        self.unsettled.as_ref().map_or(self.recorded(), |unsettled| unsettled.saved)
    }

    /// Returns the recorded versions that wait for attestations, oldest first.
    pub fn unattested(&self) -> &[RecordedVersion] {
        self.unsettled.as_ref().map_or(&[], |unsettled| &unsettled.unattested)
    }

    /// Returns the length of [`Replica::attested`].
    pub fn attested_chunk_count(&self) -> u64 {
        self.attested().version.sealed_chunk_count
    }

    /// Lists every version that the operator must keep provable, some of them repeatedly.
    pub fn list_provable_versions(&self) -> impl Iterator<Item = ReplicaVersion> {
        let records = [self.saved(), self.attested()].into_iter().chain(self.unattested().iter().copied());
        records.map(|record| record.version).chain(self.obligations.iter().map(|obligation| obligation.version))
    }

    /// Returns whether the ledger has this holder's attestation of `version_id`, and still needs it.
    pub fn has_attested(&self, version_id: &Hash) -> bool {
        self.attestations.iter().any(|(id, _)| id == version_id)
    }

    /// Makes `record` the last one, at ledger time `now_ms`.
    pub(crate) fn push_unattested(&mut self, record: RecordedVersion, now_ms: u64, rules: &Rules) {
        let settled = UnsettledVersions { saved: self.recorded(), attested: self.recorded(), ..Default::default() };
        let unsettled = self.unsettled.get_or_insert_with(|| settled.into());
        if unsettled.unattested.len() == MAX_UNATTESTED_VERSIONS {
            unsettled.unattested.remove(rules.pinned_record_count);
        }
        unsettled.unattested.push(record);
        unsettled.recorded_ms = now_ms;
        (self.version, self.seal_height) = (record.version, record.height);
    }

    /// Makes the unattested `version` count, which supersedes all records before it.
    pub(crate) fn mark_attested(&mut self, version: &ReplicaVersion) {
        if let Some(unsettled) = &mut self.unsettled
            && let Some(index) = unsettled.unattested.iter().rposition(|record| record.version == *version)
        {
            unsettled.attested = unsettled.unattested[index];
            unsettled.unattested.drain(..=index);
        }
    }

    /// Makes the version of the passed `obligation` count, if that is the scan which stands in for attesters.
    pub(crate) fn pass_scan(&mut self, obligation: &Obligation) {
        if self.unsettled.as_mut().and_then(|unsettled| unsettled.scan_id.take_if(|id| *id == obligation.id)).is_some()
        {
            self.mark_attested(&obligation.version);
        }
    }
}

impl Volume {
    /// Lists the copies that the holders attest: their own, the replacements' and then the standbys'.
    pub fn list_attestable_replicas(&self) -> impl Iterator<Item = &Replica> {
        self.replicas.iter().chain(&self.standby_replicas)
    }

    /// Lists the other holders that have not attested `version` of `replica`.
    pub fn list_missing_attesters(&self, replica: &Replica, version: &ReplicaVersion) -> Vec<OperatorId> {
        let version_id = version.compute_id(&replica.operator_id);
        let missing = self.holders().iter().filter(|holder| !holder.has_attested(&version_id));
        missing.map(|holder| holder.operator_id).filter(|id| *id != replica.operator_id).collect()
    }

    /// Counts the chunks of which three holders in good standing have attested copies, and a standby has one.
    pub fn count_covered_chunks(&self) -> u64 {
        let count_chunks =
            |holder: &Replica| if holder.is_in_good_standing() { holder.attested_chunk_count() } else { 0 };
        self.holders().iter().map(count_chunks).min().unwrap_or(0).min(self.count_standby_chunks())
    }

    /// Returns whether `replica` is checked up to the volume's end.
    pub fn is_fully_attested(&self, replica: &Replica) -> bool {
        replica.attested_chunk_count() >= self.prefix.chunk_count
    }

    /// Returns whether a record of `chunk_count` chunks extends a holder's intact copy over unsaved deals. No repair,
    /// refresh or loss can outdate such a record, so it need not name the root that it replaces.
    pub fn is_upload_record(&self, operator_id: &OperatorId, chunk_count: u64) -> bool {
        let holder = self.holders().iter().find(|holder| holder.operator_id == *operator_id && holder.fault.is_none());
        holder.is_some_and(|holder| chunk_count > holder.version.sealed_chunk_count.max(self.saved_prefix.chunk_count))
    }

    /// Returns whether a stall would release deals. Founding deals wait for replacements instead.
    pub fn has_releasable_deals(&self) -> bool {
        self.has_waiting_receipts() && !self.is_founding()
    }
}
