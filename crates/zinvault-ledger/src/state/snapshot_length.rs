//! Since version 4 the state root commits to the length of the state's encoding, and a snapshot starts with the proof.
//!
//! A node that downloads a snapshot can thus refuse a false length after the first part.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_seal::Hash;

use super::{OrderProof, SnapshotError, State, StateRootMismatch, Withholdings};
use crate::codec::{COUNT_PREFIX_LENGTH, DecodeError, FORMAT_VERSION, hash_value};
use crate::error::ensure;
use crate::header::Header;
use crate::version::ProtocolVersion;

const FIRST_VERSION: ProtocolVersion = 4;

/// What the state root has in place of the hash of the plain globals.
#[derive(BorshSerialize, BorshDeserialize)]
struct LengthCommitment {
    plain_globals_hash: Hash,
    /// The length of the snapshot after its prefix.
    body_length: u64,
}

impl LengthCommitment {
    fn compute_hash(&self) -> Hash {
        hash_value("state-length", self)
    }
}

impl State {
    /// Hashes the globals without the transfers and the withholdings, which have Merkle roots of their own.
    pub(super) fn hash_plain_globals(&self) -> Hash {
        match self.protocol_version() {
            FIRST_VERSION.. => self.build_length_commitment().compute_hash(),
            _ => self.hash_and_measure_plain_globals().0,
        }
    }

    fn build_length_commitment(&self) -> LengthCommitment {
        let version = self.protocol_version();
        let (plain_globals_hash, plain_globals_length) = self.hash_and_measure_plain_globals();
        let Withholdings { scope_counts, orders, located_deals } = &self.globals.withholdings;
        // `plain_globals_length` includes the count prefixes of the globals' maps, but not those of the other three.
        let body_length = plain_globals_length
            + self.globals.transfers.entries.sum_entry_lengths(version)
            + scope_counts.sum_entry_lengths(version)
            + orders.sum_entry_lengths(version)
            + located_deals.sum_entry_lengths(version)
            + 3 * COUNT_PREFIX_LENGTH
            + self.accounts.sum_entry_lengths(version)
            + self.operators.sum_entry_lengths(version)
            + self.volumes.sum_entry_lengths(version)
            + self.recent_ids.compute_encoded_length();
        LengthCommitment { plain_globals_hash, body_length }
    }

    /// Writes the format version and, since `FIRST_VERSION`, the proof of the length of what follows.
    pub(super) fn write_snapshot_prefix(&self, writer: &mut impl Write) -> io::Result<()> {
        FORMAT_VERSION.serialize(writer)?;
        let proof = self.prove_orders(&[]).filter(|_| self.protocol_version() >= FIRST_VERSION);
        proof.map_or(Ok(()), |proof| (proof, self.build_length_commitment()).serialize(writer))
    }
}

/// Reads the output of [`State::write_snapshot_prefix`], and returns the body's length if `header` commits to one.
pub(super) fn read_snapshot_prefix(header: &Header, reader: &mut impl Read) -> Result<Option<u64>, SnapshotError> {
    let to_decode_error = |error: io::Error| DecodeError::Malformed(error.to_string());
    let found = u8::deserialize_reader(reader).map_err(to_decode_error)?;
    ensure!(found == FORMAT_VERSION, SnapshotError::Decode(DecodeError::UnsupportedVersion { found }));
    if header.protocol_version < FIRST_VERSION {
        return Ok(None);
    }
    let (proof, commitment) = <(OrderProof, LengthCommitment)>::deserialize_reader(reader).map_err(to_decode_error)?;
    proof.verify(&header.state_root, &[])?;
    let (found, [expected, ..]) = (commitment.compute_hash(), proof.parts);
    ensure!(found == expected, SnapshotError::WrongRoot(StateRootMismatch { found, expected }));
    Ok(Some(commitment.body_length))
}

/// Checks that `first_part` starts a snapshot of `claimed_length` bytes of the state after `header`, which the caller has
/// verified. Before version 4, every length passes.
pub fn verify_snapshot_length(header: &Header, first_part: &[u8], claimed_length: u64) -> Result<(), SnapshotError> {
    let mut body = first_part;
    let Some(body_length) = read_snapshot_prefix(header, &mut body)? else { return Ok(()) };
    let expected = body_length.saturating_add((first_part.len() - body.len()) as u64);
    ensure!(claimed_length == expected, SnapshotError::WrongLength { found: claimed_length, expected });
    Ok(())
}
