//! Deals: what an account signs, and what a volume records of it.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use zinvault_seal::{Hash, merkle};

use crate::catalog_log::{ATTACHED_ENTRY_SEQUENCE, AttachedEntry};
use crate::codec::hash_value;
use crate::crypto::{Keyring, Signature, SigningDigest};
use crate::ids::{AccountId, Credits, DealId, FileId, Height, NetworkId, Tick};
use crate::reservation::ReservationTag;

/// An account's order to store one file for the network's retention term.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Deal {
    pub account_id: AccountId,
    pub file_id: FileId,
    /// The SHA-256 of the file.
    pub sha256: Hash,
    pub size: u64,
    /// Zero at first, and one more for each renewal, or for a new attempt after version 1 has voided the deal.
    pub sequence: u32,
    /// The last tick at which a block may include the deal.
    pub expiry_tick: Tick,
    /// It is recorded, saved and released with the file.
    pub catalog_entry: Option<AttachedEntry>,
    /// Set for a deal of a group that the ledger records wholly or not at all.
    pub reservation: Option<ReservationTag>,
}

/// The optional fields of a [`Deal`]. The first two variants have the encoding of an `Option<AttachedEntry>`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum DealExtension {
    #[default]
    None,
    Entry(AttachedEntry),
    Reservation(Option<AttachedEntry>, ReservationTag),
}

/// The fields of a [`Deal`] without its extension, which are its encoding in versions 1 and 2.
pub(crate) type DealFields = (AccountId, FileId, Hash, u64, u32, Tick);

/// A size that no file has. It announces that the real size and the extension follow the other fields.
const EXTENDED_DEAL_SIZE: u64 = u64::MAX;

impl BorshSerialize for Deal {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        if self.to_extension() == DealExtension::None && self.size != EXTENDED_DEAL_SIZE {
            return BorshSerialize::serialize(&self.to_fields(), writer);
        }
        (Self { size: EXTENDED_DEAL_SIZE, ..*self }.to_fields(), self.size, self.to_extension()).serialize(writer)
    }
}

impl BorshDeserialize for Deal {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let deal = Self::from_fields(BorshDeserialize::deserialize_reader(reader)?, DealExtension::None);
        if deal.size != EXTENDED_DEAL_SIZE {
            return Ok(deal);
        }
        let (size, extension) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { size, ..Self::from_fields(deal.to_fields(), extension) })
    }
}

impl Deal {
    pub(crate) fn to_fields(self) -> DealFields {
        (self.account_id, self.file_id, self.sha256, self.size, self.sequence, self.expiry_tick)
    }

    pub(crate) fn to_extension(self) -> DealExtension {
        match self.reservation {
            Some(tag) => DealExtension::Reservation(self.catalog_entry, tag),
            None => self.catalog_entry.map_or(DealExtension::None, DealExtension::Entry),
        }
    }

    pub(crate) fn from_fields(fields: DealFields, extension: DealExtension) -> Self {
        let (catalog_entry, reservation) = match extension {
            DealExtension::None => (None, None),
            DealExtension::Entry(entry) => (Some(entry), None),
            DealExtension::Reservation(entry, tag) => (entry, Some(tag)),
        };
        let (account_id, file_id, sha256, size, sequence, expiry_tick) = fields;
        Self { account_id, file_id, sha256, size, sequence, expiry_tick, catalog_entry, reservation }
    }

    /// Returns the size of the attached catalog entry, or zero.
    pub fn entry_size(&self) -> u64 {
        self.catalog_entry.map_or(0, |entry| entry.size.into())
    }

    /// Returns the length of an upload's body: the catalog entry, followed by the file.
    pub fn body_length(&self) -> u64 {
        self.size.saturating_add(self.entry_size())
    }

    /// Describes the attached catalog entry as holders store it. It has no SHA-256.
    pub fn to_entry_deal(self) -> Option<Self> {
        let AttachedEntry { file_id, size } = self.catalog_entry?;
        let (sha256, size, sequence) = (Hash::ZERO, size.into(), ATTACHED_ENTRY_SEQUENCE);
        Some(Self { file_id, sha256, size, sequence, catalog_entry: None, reservation: None, ..self })
    }

    /// Computes the id, which a retry under another `expiry_tick` keeps.
    pub fn compute_id(&self) -> DealId {
        DealId::new(&self.account_id, &self.file_id, self.sequence)
    }

    /// Computes what the account signs.
    pub fn compute_digest(&self, network_id: &NetworkId) -> SigningDigest {
        match self.to_extension() {
            DealExtension::None => SigningDigest::new("deal", network_id, &self.to_fields()),
            DealExtension::Entry(entry) => SigningDigest::new("named-deal", network_id, &(self.to_fields(), entry)),
            extension => SigningDigest::new("grouped-deal", network_id, &(self.to_fields(), extension)),
        }
    }

    /// Signs the deal with the account's current key.
    pub fn sign(self, network_id: &NetworkId, keyring: &Keyring) -> SignedDeal {
        SignedDeal { deal: self, signature: keyring.sign(&self.compute_digest(network_id)) }
    }
}

/// A deal with its account's signature.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedDeal {
    pub deal: Deal,
    pub signature: Signature,
}

/// A recorded deal: one leaf of its volume's accumulator.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct DealEntry {
    pub account_id: AccountId,
    pub file_id: FileId,
    /// The SHA-256 of the file.
    pub sha256: Hash,
    pub size: u64,
    /// See [`Deal::sequence`].
    pub sequence: u32,
    pub price: Credits,
    /// The position of the file's first chunk in the volume.
    pub first_chunk: u64,
    /// The height of the block that recorded the deal.
    pub height: Height,
    /// That block's timestamp, in milliseconds since the Unix epoch.
    pub recorded_at_ms: u64,
    /// The end of the paid retention term.
    pub expires_at_ms: u64,
}

impl DealEntry {
    /// Computes the id of the deal.
    pub fn compute_deal_id(&self) -> DealId {
        DealId::new(&self.account_id, &self.file_id, self.sequence)
    }

    /// Returns whether the content is a catalog entry and not a file.
    pub fn is_catalog_entry(&self) -> bool {
        self.sequence >= ATTACHED_ENTRY_SEQUENCE
    }

    /// Returns whether the content is the catalog entry of the preceding deal.
    pub fn is_attached_entry(&self) -> bool {
        self.sequence == ATTACHED_ENTRY_SEQUENCE
    }

    /// Computes the accumulator leaf.
    pub fn compute_leaf(&self) -> Hash {
        hash_value("deal-entry", self)
    }

    /// Returns the number of chunk positions that the file occupies.
    pub fn chunk_count(&self) -> u64 {
        zinvault_seal::count_chunks(self.size)
    }

    /// Returns the position after the file's last chunk.
    pub fn end_chunk(&self) -> u64 {
        self.first_chunk.saturating_add(self.chunk_count())
    }
}

/// The content of a volume up to some deal.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct VolumePrefix {
    /// The Merkle root over the first `deal_count` deal entries.
    pub deal_root: Hash,
    pub deal_count: u32,
    /// The number of chunk positions that those deals occupy.
    pub chunk_count: u64,
}

/// A deal entry with its path in a volume's accumulator.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DealProof {
    pub entry: DealEntry,
    pub deal_index: u32,
    pub path: Vec<Hash>,
}

impl DealProof {
    /// Returns whether the entry is part of `prefix`.
    pub fn verify(&self, prefix: &VolumePrefix) -> bool {
        let leaf = self.entry.compute_leaf();
        merkle::verify_path(&prefix.deal_root, leaf, self.deal_index.into(), prefix.deal_count.into(), &self.path)
    }
}
