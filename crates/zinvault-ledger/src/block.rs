//! Blocks and the tickets that win them.

use std::io::{Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use zinvault_seal::Hash;

use crate::activation::Activation;
use crate::chunk_proof::ChunkProof;
use crate::codec::hash_value;
use crate::header::{Header, SignedHeader, WitnessSubject};
use crate::ids::VolumeId;
use crate::rules::Rules;

/// The most batches in one block.
pub const MAX_BLOCK_BATCHES: usize = 16_384;
/// The limit on the encoding of a [`Block`], which excludes its batches.
pub const MAX_BLOCK_LENGTH: usize = 1 << 20;
/// The limit on the total encoded length of one block's batches.
pub const MAX_BODY_LENGTH: usize = 32 << 20;

/// The work that a ticket comes from.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum TicketKind {
    Upload,
    Refresh,
}

/// A winning ticket.
///
/// The deal proof leads to the `prefix` of the ticket's range. An upload ticket's replica path leads to the root in
/// the producer's seal record for the volume, which the block must contain.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TicketProof {
    pub kind: TicketKind,
    pub volume_id: VolumeId,
    pub proof: ChunkProof,
}

impl TicketProof {
    /// Computes the ticket, which is the sealed chunk's leaf hash. A lower hash is due no later.
    pub fn compute_ticket(&self) -> Hash {
        self.proof.chunk.compute_leaf()
    }

    /// Computes [`WitnessSubject::challenge_seed`] for the block of `header`, which this ticket wins.
    pub(crate) fn compute_challenge_seed(&self, header: &Header) -> Option<Hash> {
        (Rules::for_version(header.protocol_version).derives_challenge_from_ticket)
            .then(|| hash_value("challenge-seed", &(header.parent_hash, self.compute_ticket())))
    }

    /// Computes the first leaf under a header's `records_root`.
    pub fn compute_record_leaf(&self) -> Hash {
        let file_id = self.proof.deal.entry.file_id;
        hash_value("ticket-leaf", &(self.kind, self.volume_id, self.proof.position, file_id, self.compute_ticket()))
    }
}

/// A block. Its batches travel apart, and apply in the listed order.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Block {
    pub signed_header: SignedHeader,
    pub ticket: TicketProof,
    pub batch_hashes: Vec<Hash>,
    /// Present in the first block of a protocol version.
    pub activation: Option<Arc<Activation>>,
}

impl BorshSerialize for Block {
    fn serialize<W: Write>(&self, writer: &mut W) -> std::io::Result<()> {
        BorshSerialize::serialize(&(&self.signed_header, &self.ticket, &self.batch_hashes), writer)?;
        if self.header().protocol_version == 1 { Ok(()) } else { BorshSerialize::serialize(&self.activation, writer) }
    }
}

impl BorshDeserialize for Block {
    fn deserialize_reader<R: Read>(reader: &mut R) -> std::io::Result<Self> {
        let (signed_header, ticket, batch_hashes): (SignedHeader, _, _) = BorshDeserialize::deserialize_reader(reader)?;
        let activation =
            if signed_header.header.protocol_version == 1 { None } else { Option::deserialize_reader(reader)? };
        Ok(Self { signed_header, ticket, batch_hashes, activation })
    }
}

impl Block {
    /// Returns the header.
    pub fn header(&self) -> &Header {
        &self.signed_header.header
    }

    /// Computes the block hash.
    pub fn compute_hash(&self) -> Hash {
        self.header().compute_hash()
    }

    /// Computes what a witness signs.
    pub fn compute_witness_subject(&self) -> WitnessSubject {
        let challenge_seed = self.ticket.compute_challenge_seed(self.header());
        WitnessSubject { block_hash: self.compute_hash(), challenge_seed }
    }

    /// Returns whether the header commits to the other fields. If not, the sender altered them, and
    /// another block with the same hash may be valid.
    pub fn is_body_committed(&self) -> bool {
        self.header().proofs_root
            == commit_to_activation(compute_proofs_root(&self.ticket, &self.batch_hashes), self.activation.as_deref())
    }
}

pub(crate) fn commit_to_activation(proofs_root: Hash, activation: Option<&Activation>) -> Hash {
    activation.map_or(proofs_root, |activation| hash_value("block-activation", &(proofs_root, activation)))
}

/// Computes the `proofs_root` of a block that has no activation.
pub fn compute_proofs_root(ticket: &TicketProof, batch_hashes: &[Hash]) -> Hash {
    hash_value("block-proofs", &(ticket, batch_hashes))
}
