//! Converts spool files of format version 1: a sequence of fixed-length headers, each followed by one upload's bytes.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use zinvault_client::FileDigest;
use zinvault_fs::append_log::Integrity;
use zinvault_fs::version1::decode_with_correction;
use zinvault_ledger::ids::AccountId;
use zinvault_ledger::{Hash, codec};

use super::file::remove_spool_file;
use super::format::{UploadAttributes, UploadHeader};
use super::log::Log;
use super::{SpoolDirectory, SpoolRecord, SpoolWriter};

const HEADER_LENGTH: usize = 146;
const STATE_ENDED: u8 = 0xed;
/// Version 1 gave a longer upload a file of its own, and closed a shared file at 64 MiB.
const MAX_SHARED_SIZE: u64 = 1 << 20;

/// Copies the pending uploads of the file at `path` to new files, and removes it once those are durable.
pub(super) fn convert_file(directory: &SpoolDirectory, path: &Path) -> io::Result<Vec<SpoolRecord>> {
    let file = File::open(path)?;
    let (uploads, integrity) = read_headers(&file)?;
    integrity.log_fault(path);
    let read_bytes = |offset, length: u64| {
        let mut bytes = vec![0; length as usize];
        file.read_exact_at(&mut bytes, offset).map(|()| bytes)
    };
    let (mut records, mut small_uploads) = (Vec::new(), Vec::new());
    for (header, offset) in uploads {
        let size = header.digest.size;
        if size <= MAX_SHARED_SIZE {
            small_uploads.push((header, read_bytes(offset, size)?));
            continue;
        }
        let mut writer = SpoolWriter::create(directory)?;
        for start in (0..size).step_by(MAX_SHARED_SIZE as usize) {
            writer.write_bytes(&read_bytes(offset + start, MAX_SHARED_SIZE.min(size - start))?)?;
        }
        records.push(writer.commit(header)?);
    }
    records.extend(Log::create(directory)?.append_group(small_uploads)?);
    remove_spool_file(path, integrity.may_hide_records())?;
    Ok(records)
}

/// Lists the pending uploads, each with the offset of its bytes.
///
/// It stops at a header with several wrong bits. A search for the next one could find a header that a client forged.
fn read_headers(file: &File) -> io::Result<(Vec<(UploadHeader, u64)>, Integrity)> {
    let file_length = file.metadata()?.len();
    let (mut uploads, mut integrity, mut position) = (Vec::new(), Integrity::Intact, 0);
    while position + HEADER_LENGTH as u64 <= file_length {
        let (mut bytes, offset) = ([0; HEADER_LENGTH], position + HEADER_LENGTH as u64);
        file.read_exact_at(&mut bytes, position)?;
        let decoded = decode_with_correction(&mut bytes, HEADER_LENGTH, &mut integrity, decode_header);
        let Some((header, state)) = decoded.filter(|(header, _)| header.digest.size <= file_length - offset) else {
            break;
        };
        position = offset + header.digest.size;
        uploads.extend((state != STATE_ENDED).then_some((header, offset)));
    }
    Ok((uploads, if position < file_length { Integrity::TornTail } else { integrity }))
}

fn decode_header(bytes: &[u8]) -> Option<(UploadHeader, u8)> {
    let (fields, checksum, state): ((AccountId, FileDigest, u64), Hash, u8) = codec::decode(bytes, bytes.len()).ok()?;
    let (account_id, digest, _synced_length) = fields;
    let header = UploadHeader { account_id, digest, attributes: UploadAttributes::default() };
    (checksum == codec::hash_value("spool-record", &fields)).then_some((header, state))
}
