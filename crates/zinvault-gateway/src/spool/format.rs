//! The format of a spool file, which is a sequence of records: a fixed-length header, then one upload's bytes.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_client::FileDigest;
use zinvault_ledger::ids::AccountId;
use zinvault_ledger::{Hash, codec};

/// The encoded length of a [`RecordHeader`] with its format version, checksum and state byte.
pub(super) const HEADER_LENGTH: u64 = 146;
const STATE_PENDING: u8 = 0;
const STATE_ENDED: u8 = 0xed;

/// Describes the bytes that follow it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct RecordHeader {
    pub account_id: AccountId,
    pub digest: FileDigest,
    /// If this header can be read, the file is durable up to this length. Recovery hashes only the records beyond it.
    pub synced_length: u64,
}

impl RecordHeader {
    /// Encodes the header in [`HEADER_LENGTH`] bytes.
    pub fn encode(&self) -> Vec<u8> {
        codec::encode(&(self, self.compute_checksum(), STATE_PENDING))
    }

    fn compute_checksum(&self) -> Hash {
        codec::hash_value("spool-record", self)
    }
}

/// Marks the record whose bytes start at `offset` as ended, without syncing.
pub(super) fn mark_record_ended(path: &Path, offset: u64) -> io::Result<()> {
    File::options().write(true).open(path)?.write_all_at(&[STATE_ENDED], offset - 1)
}

/// Lists the complete, pending records of the file at `path`, each with the offset of its bytes, and makes them durable.
pub(super) fn recover_records(path: &Path) -> io::Result<Vec<(RecordHeader, u64)>> {
    let file = File::open(path)?;
    file.sync_data()?;
    let records = read_headers(&file)?;
    let synced_length = records.last().map_or(0, |(header, _)| header.synced_length);
    let mut complete_records = Vec::with_capacity(records.len());
    for (header, offset) in records {
        let FileDigest { file_id, size, .. } = header.digest;
        if offset + size <= synced_length || hash_range(&file, offset, size)? == file_id {
            complete_records.push((header, offset));
        }
    }
    Ok(complete_records)
}

/// Reads the headers of pending records, up to the end of the file or the first torn write.
fn read_headers(file: &File) -> io::Result<Vec<(RecordHeader, u64)>> {
    let file_length = file.metadata()?.len();
    let (mut records, mut position) = (Vec::new(), 0);
    while position + HEADER_LENGTH <= file_length {
        let mut bytes = [0; HEADER_LENGTH as usize];
        file.read_exact_at(&mut bytes, position)?;
        let offset = position + HEADER_LENGTH;
        match codec::decode::<(RecordHeader, Hash, u8)>(&bytes, bytes.len()) {
            Ok((header, checksum, state))
                if checksum == header.compute_checksum() && header.digest.size <= file_length - offset =>
            {
                records.extend((state != STATE_ENDED).then_some((header, offset)));
                position = offset + header.digest.size;
            }
            // An unwritten block reads as zeros. Any other version is another release's, and must not be discarded.
            Err(error @ codec::DecodeError::UnsupportedVersion { found: 1.. }) if position == 0 => {
                return Err(io::Error::new(io::ErrorKind::InvalidData, error));
            }
            _ => break,
        }
    }
    Ok(records)
}

fn hash_range(mut file: &File, offset: u64, length: u64) -> io::Result<Hash> {
    file.seek(SeekFrom::Start(offset))?;
    Ok(blake3::Hasher::new().update_reader(file.take(length))?.finalize().into())
}
