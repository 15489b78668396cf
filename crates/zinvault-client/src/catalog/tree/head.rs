//! The head: the file that the ledger names, and that lists the runs.
//!
//! Its layout is [`MAGIC`], the blocks of small runs, the encrypted [`Head`] and a [`Trailer`].

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::ids::{Credits, FileId};
use zinvault_ledger::{Hash, codec};

use super::block::{BlockPointer, Secret, decrypt_value, encrypt_bytes};

/// Starts every file of a catalog.
pub(super) const MAGIC: &[u8] = b"zinvault-catalog/1\n";
/// A format version, a key and an authentication tag.
const KEY_SLOT_LENGTH: usize = 1 + 32 + 16;
const TRAILER_LENGTH: usize = 4 + 2 * KEY_SLOT_LENGTH;

/// Sorted records in one or more files, its *parts*. Each part ends with a root over itself and all earlier parts.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Run {
    pub root: BlockPointer,
    pub part_count: u32,
    pub byte_count: u64,
    /// No deal in the run expires later. Its files were stored after those deals, so they do not expire earlier.
    pub max_expiry_ms: u64,
}

/// A merge that continues over many commits. Readers use `inputs` until it is complete.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Merge {
    pub inputs: Vec<Run>,
    pub output: Option<Run>,
}

/// A head or manifest that a writer could not read. Whoever can read it later adds its content.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct UnreadFile {
    pub file_id: FileId,
    /// The number of newer manifests.
    pub depth: u32,
}

/// What one commit paid for its files.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Charge {
    /// The time of the commit's newest change.
    pub time_ms: u64,
    pub previous_id: Option<FileId>,
    pub price: Credits,
}

/// One state of a catalog.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Head {
    pub previous_id: Option<FileId>,
    /// Some first components of the paths that the commit changed.
    pub root_names: Vec<Vec<u8>>,
    pub changed_path_count: u64,
    pub idle_runs: Vec<Run>,
    pub merges: Vec<Merge>,
    /// The bytes that merges may still write.
    pub merge_allowance: u64,
    pub unread_files: Vec<UnreadFile>,
    /// The charges that are in no run yet.
    pub charges: Vec<Charge>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Trailer {
    head_offset: u32,
    /// The head's key, encrypted to the account's key and, before a key rotation, to its next key.
    key_slots: [[u8; KEY_SLOT_LENGTH]; 2],
}

fn derive_slot_key(secret: &Secret, encrypted_head: &[u8]) -> Hash {
    secret.derive_key("catalog-key-slot", encrypted_head)
}

impl Head {
    /// Lists the runs that together hold all records.
    pub fn list_runs(&self) -> impl Iterator<Item = Run> {
        self.idle_runs.iter().chain(self.merges.iter().flat_map(|merge| &merge.inputs)).copied()
    }

    /// Returns whether `file` belongs to a catalog.
    pub fn has_magic(file: &[u8]) -> bool {
        file.starts_with(MAGIC)
    }

    /// Completes `file`. Its length does not depend on the values of integers.
    pub(super) fn encode_file(&self, mut file: Vec<u8>, secrets: &[Secret; 2]) -> Vec<u8> {
        let pointer = BlockPointer::append_value(&mut file, &secrets[0], self);
        let key_slots = secrets.map(|secret| {
            let slot_key = derive_slot_key(&secret, &file[pointer.offset as usize..]);
            encrypt_bytes(&slot_key, codec::encode(&pointer.key)).try_into().expect("a key slot has a fixed length")
        });
        Trailer { head_offset: pointer.offset, key_slots }.serialize(&mut file).expect("a Vec accepts every write");
        file
    }

    /// Decrypts the head in `file`, whose id is `file_id`.
    pub fn decode_file(file_id: FileId, file: &[u8], secret: &Secret) -> io::Result<Self> {
        let (body, trailer) = file.split_last_chunk::<TRAILER_LENGTH>().ok_or(io::ErrorKind::UnexpectedEof)?;
        let Trailer { head_offset, key_slots } = borsh::from_slice(trailer)?;
        let encrypted_head = body.get(head_offset as usize..).ok_or(io::ErrorKind::UnexpectedEof)?;
        let [first, second] =
            key_slots.map(|slot| decrypt_value(&derive_slot_key(secret, encrypted_head), slot.into()));
        let mut head: Self = decrypt_value(&first.or(second)?, encrypted_head.to_vec())?;
        head.idle_runs.iter_mut().for_each(|run| run.root = run.root.resolve_file(Some(file_id)));
        Ok(head)
    }
}
