//! The head: the file that the ledger names, and that lists the runs.
//!
//! Its layout is [`MAGIC`], the blocks of small runs, the encrypted [`Head`] and a [`Trailer`].

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::catalog_log::{CommitMark, LogLocation, LogPosition};
use zinvault_ledger::ids::{Credits, FileId};
use zinvault_ledger::{Hash, codec};

use super::RunTime;
use super::block::{BlockPointer, Secret, decrypt_value, encrypt_bytes};

/// Starts every file of a catalog.
pub(super) const MAGIC: &[u8] = b"zinvault-catalog/1\n";
/// A format version, a key and an authentication tag.
const KEY_SLOT_LENGTH: usize = 1 + 32 + 16;
const TRAILER_LENGTH: usize = 4 + 2 * KEY_SLOT_LENGTH;

/// Sorted records in one or more files, its *parts*. Each part ends with a root over itself and all earlier parts.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Run {
    pub root: BlockPointer,
    pub part_count: u32,
    pub byte_count: u64,
    /// No deal in the run expires later. Its files were stored after those deals, so they do not expire earlier.
    pub max_expiry_ms: u64,
    #[borsh(skip)]
    pub order: RunOrder,
}

/// Where a run's records stand in the account's log.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RunOrder {
    pub time: RunTime,
    /// The run has the summary of no location from this one on.
    pub end_position: LogPosition,
}

/// The locations that a checkpoint covers. Earlier releases fail on a head that has it.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct LogRange {
    /// Its runs have the effect of the locations below this one.
    pub end_position: LogPosition,
    /// The locations that its writer took from the ledger while the catalog was incomplete. Readers apply them.
    pub deferred_locations: Vec<(LogPosition, LogLocation)>,
}

/// What a head has on a network with catalog logs. Without it, the head has the format of protocol version 2.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct LogState {
    /// The time of the last position that the head has absorbed.
    pub clock_ms: u64,
    /// The secrets of the account's earlier keys.
    pub former_secrets: Vec<Secret>,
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
    /// The position of that head's commit.
    #[borsh(skip)]
    pub mark: CommitMark,
}

/// What one commit paid for one of its files.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Charge {
    /// The time of the commit's newest change. Without changes, it is a time on the commit's day.
    pub time_ms: u64,
    /// Identifies the charge: the previous head's id for a head, and any other file's own id.
    pub previous_id: Option<FileId>,
    pub price: Credits,
}

/// One state of a catalog.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Head {
    pub previous_id: Option<FileId>,
    /// Some first components of the paths that an earlier release's commit changed.
    pub root_names: Vec<Vec<u8>>,
    pub changed_path_count: u64,
    pub idle_runs: Vec<Run>,
    pub merges: Vec<Merge>,
    /// The bytes that merges may still write.
    pub merge_allowance: u64,
    pub unread_files: Vec<UnreadFile>,
    /// The charges that are in no run yet.
    pub charges: Vec<Charge>,
    #[borsh(skip)]
    pub log_state: Option<LogState>,
    #[borsh(skip)]
    pub log_range: Option<LogRange>,
}

/// A head, followed by all of its skipped fields if it has a `log_state`.
struct StoredHead(Head);

impl BorshSerialize for StoredHead {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self(head) = self;
        head.serialize(writer)?;
        let Some(log_state) = &head.log_state else { return Ok(()) };
        let marks = Vec::from_iter(head.unread_files.iter().map(|file| file.mark));
        (log_state, Vec::from_iter(head.list_runs().map(|run| run.order)), marks).serialize(writer)?;
        head.log_range.iter().try_for_each(|range| range.serialize(writer))
    }
}

impl BorshDeserialize for StoredHead {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (mut head, mut extension) = (Head::deserialize_reader(reader)?, Vec::new());
        if reader.read_to_end(&mut extension)? > 0 {
            let mut rest = &extension[..];
            let (log_state, mut orders, marks) = <(LogState, Vec<RunOrder>, Vec<CommitMark>)>::deserialize(&mut rest)?;
            (head.log_state, head.log_range) =
                (Some(log_state), (!rest.is_empty()).then(|| borsh::from_slice(rest)).transpose()?);
            // Earlier releases stored a block height there.
            orders.iter_mut().filter(|_| head.log_range.is_none()).for_each(|order| order.end_position = 0);
            let runs = head.idle_runs.iter_mut().chain(head.merges.iter_mut().flat_map(|merge| &mut merge.inputs));
            runs.zip(orders).for_each(|(run, order)| run.order = order);
            head.unread_files.iter_mut().zip(marks).for_each(|(file, mark)| file.mark = mark);
        }
        Ok(Self(head))
    }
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
        let pointer = BlockPointer::append_value(&mut file, &secrets[0], &StoredHead(self.clone()));
        let key_slots = secrets.map(|secret| {
            let slot_key = derive_slot_key(&secret, &file[pointer.offset as usize..]);
            encrypt_bytes(&slot_key, codec::encode(&pointer.key)).try_into().expect("a key slot has a fixed length")
        });
        Trailer { head_offset: pointer.offset, key_slots }.serialize(&mut file).expect("a Vec accepts every write");
        file
    }

    /// Decrypts the head in `file`, whose id is `file_id`, with any of `secrets`.
    pub fn decode_file(file_id: FileId, file: &[u8], secrets: &[Secret]) -> io::Result<Self> {
        let (body, trailer) = file.split_last_chunk::<TRAILER_LENGTH>().ok_or(io::ErrorKind::UnexpectedEof)?;
        let Trailer { head_offset, key_slots } = borsh::from_slice(trailer)?;
        let encrypted_head = body.get(head_offset as usize..).ok_or(io::ErrorKind::UnexpectedEof)?;
        let mut slot_keys = secrets.iter().map(|secret| derive_slot_key(secret, encrypted_head));
        let key = slot_keys.find_map(|key| key_slots.iter().find_map(|slot| decrypt_value(&key, slot.into()).ok()));
        let key = key.ok_or_else(|| io::Error::other("it is damaged or encrypted to another key"))?;
        let StoredHead(mut head) = decrypt_value(&key, encrypted_head.to_vec())?;
        head.idle_runs.iter_mut().for_each(|run| run.root = run.root.resolve_file(Some(file_id)));
        Ok(head)
    }
}
