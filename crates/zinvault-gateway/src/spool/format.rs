//! The records of a spool file, which is an append log.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_client::FileDigest;
use zinvault_fs::append_log::{Integrity, LogWriter, scan_log};
use zinvault_ledger::ids::AccountId;
use zinvault_ledger::{Hash, codec};

/// What the spool keeps with an upload beside its bytes.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct UploadAttributes {
    /// The file's name, content type and metadata for the account's catalog. The spool does not interpret it.
    pub metadata: Vec<u8>,
    /// No release has set it, but every record has its byte.
    pub reserved: Option<u64>,
}

/// Describes the content of its record.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct UploadHeader {
    pub account_id: AccountId,
    pub digest: FileDigest,
    pub attributes: UploadAttributes,
}

/// The payload of a record. `index` is that of an earlier `Upload` record.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) enum Entry {
    Upload(UploadHeader),
    /// All earlier uploads are durable, so wrong bytes in them are damage and not a torn write.
    Synced,
    /// No release has written it. It keeps the tag of `Ended`.
    Reserved,
    Ended {
        index: u32,
    },
}

/// What a spool file holds.
#[derive(Debug)]
pub(super) struct RecoveredFile {
    /// The uploads that have not ended, by index, each with the offset of its bytes.
    pub uploads: BTreeMap<u32, (UploadHeader, u64)>,
    pub integrity: Integrity,
    pub writer: LogWriter,
}

/// Reads the file at `path` and makes it durable. Uploads that a crash tore, and so were never accepted, are left out.
pub(super) fn recover_file(path: &Path) -> io::Result<RecoveredFile> {
    let file = File::open(path)?;
    file.sync_data()?;
    let scan = scan_log(path, &file)?;
    let (mut uploads, mut integrity, mut first_unsynced_index) = (BTreeMap::new(), scan.integrity, 0);
    for record in scan.records {
        match codec::decode(&record.payload, record.payload.len()).map_err(io::Error::other)? {
            Entry::Upload(header) => drop(uploads.insert(record.index, (header, record.content.start))),
            Entry::Synced => first_unsynced_index = record.index,
            Entry::Reserved => {}
            Entry::Ended { index } => drop(uploads.remove(&index)),
        }
    }
    for (index, (header, offset)) in uploads.split_off(&first_unsynced_index) {
        if has_content(&file, offset, &header.digest)? {
            uploads.insert(index, (header, offset));
        } else {
            integrity = integrity.max(Integrity::TornTail);
        }
    }
    Ok(RecoveredFile { uploads, integrity, writer: scan.writer })
}

/// Returns whether `file` has the bytes of `digest` at `offset`.
fn has_content(mut file: &File, offset: u64, digest: &FileDigest) -> io::Result<bool> {
    file.seek(SeekFrom::Start(offset))?;
    Ok(Hash::from(blake3::Hasher::new().update_reader(file.take(digest.size))?.finalize()) == digest.file_id)
}
