//! A write, and the format of the log entry that carries one attempt of it.

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::catalog_log::LogPosition;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::Height;

use crate::records::{KeyHash, hash_path};
use crate::replay::{self, PathChange, WriteId};
use crate::tree::Listing;
use crate::{Attributes, Change, Entry};

/// Follows the write id, where earlier releases read the length of a list. They thus fail instead of skipping the
/// entry. The last byte is the version of the format.
const FORMAT_MARKER: [u8; 5] = [u8::MAX, u8::MAX, u8::MAX, u8::MAX, 1];

/// The name of an upload.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Naming {
    /// `None` lists a new deal as `unnamed/FILE_ID`.
    pub path: Option<Vec<u8>>,
    pub attributes: Attributes,
}

impl Naming {
    pub(crate) fn into_entry(self, deal: &DealEntry, time_ms: u64) -> Entry {
        let path = self.path.unwrap_or_else(|| format!("unnamed/{}", deal.file_id).into());
        Entry::new(path, deal, self.attributes, time_ms)
    }
}

/// The state in which a writer has checked its condition, as the number of log locations.
#[derive(Debug, Clone, Copy)]
pub struct Guard(pub(crate) LogPosition);

/// Changes that take effect at one position of the account's log.
#[derive(Debug, Clone, Default)]
pub struct Write {
    /// The name of the file that goes with the write. Without one, only its deal is listed.
    pub naming: Option<Naming>,
    pub change: Change,
    /// Makes the write a compare-and-swap: it fails for each path that has changed since that state.
    pub guard: Option<Guard>,
    /// Whether it changes all of its paths or none. Otherwise each path succeeds or fails by itself.
    pub is_atomic: bool,
}

impl From<Naming> for Write {
    fn from(naming: Naming) -> Self {
        Self { naming: Some(naming), ..Self::default() }
    }
}

impl From<Change> for Write {
    fn from(change: Change) -> Self {
        Self { change, ..Self::default() }
    }
}

/// The plaintext of a log entry. [`replay::Entry`] explains the fields of its condition.
///
/// Readers keep the records and the attributes that they do not know, so new ones need no new format.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct LogEntry {
    pub(crate) write_id: WriteId,
    pub(crate) marker: [u8; FORMAT_MARKER.len()],
    /// Encryption is deterministic. A repeated plaintext would find its earlier deal, and get no new position.
    pub(crate) attempt_nonce: u32,
    pub(crate) if_version: LogPosition,
    pub(crate) start_height: Height,
    pub(crate) is_conditional: bool,
    pub(crate) is_atomic: bool,
    pub(crate) is_history_only: bool,
    pub(crate) naming: Option<Naming>,
    pub(crate) change: Change,
    /// Replaces a long `change`. It lies in the file to which the entry is attached.
    pub(crate) listing: Option<Listing>,
    /// An attached entry omits it, since the log names the deal.
    pub(crate) deal: Option<DealEntry>,
}

impl LogEntry {
    pub(crate) fn new(write_id: WriteId, Write { naming, change, guard, is_atomic }: Write) -> Self {
        let (if_version, is_conditional) = (guard.map_or(0, |guard| guard.0), guard.is_some());
        Self {
            write_id,
            marker: FORMAT_MARKER,
            if_version,
            is_conditional,
            is_atomic,
            naming,
            change,
            ..Self::default()
        }
    }

    /// Returns whether `plaintext` has this format.
    pub(crate) fn has_marker(plaintext: &[u8]) -> bool {
        // The codec's version byte precedes the write id.
        plaintext.get(1 + WriteId::LENGTH..).is_some_and(|rest| rest.starts_with(&FORMAT_MARKER))
    }

    pub(crate) fn get_path(&self) -> Option<&[u8]> {
        self.naming.as_ref()?.path.as_deref()
    }

    /// Lists the keys that the condition covers, in ascending order, except those of a listing.
    ///
    /// The path of an unnamed upload has none, since it is derived from the content.
    pub(crate) fn list_keys(&self) -> Vec<KeyHash> {
        let mut keys = Vec::from_iter(self.change.list_keys().chain(self.get_path().map(hash_path)));
        keys.sort_unstable();
        keys.dedup();
        keys
    }

    pub(crate) fn to_replay_entry(&self, keys: &[KeyHash]) -> replay::Entry<KeyHash, ()> {
        let &Self { write_id, if_version, start_height, is_conditional, is_atomic, is_history_only, .. } = self;
        let changes = keys.iter().map(|&path| PathChange { path, content: None, is_history_only }).collect();
        replay::Entry { write_id, if_version, start_height, is_conditional, is_atomic, changes }
    }
}
