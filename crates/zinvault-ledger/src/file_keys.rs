//! The keys of the file index, and each volume's commitment to them.
//!
//! With it, a new node verifies its index from 8 bytes for each deal instead of the whole entry.

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_seal::Hash;

use crate::deal::DealEntry;
use crate::ids::FileId;
use crate::volume::Volume;

/// The first 64 bits of a file id. Files may share a key, so readers compare the full id in the deal's entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct FileKey(pub u64);

impl FileKey {
    /// The key of a leaf that nobody looks up. The index covers it without an entry.
    pub const NONE: Self = Self(u64::MAX - 1);
}

impl From<&FileId> for FileKey {
    fn from(file_id: &FileId) -> Self {
        let key = Self(u64::from_be_bytes(file_id.0.as_chunks().0[0]));
        if key == Self::NONE { Self(u64::MAX) } else { key }
    }
}

impl From<&DealEntry> for FileKey {
    fn from(entry: &DealEntry) -> Self {
        if entry.is_attached_entry() { Self::NONE } else { (&entry.file_id).into() }
    }
}

/// A hash chain over the keys of a volume's first deals. The default is that of no deals.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyDigest {
    pub deal_count: u32,
    pub(crate) hash: Hash,
}

impl KeyDigest {
    /// Returns the digest with `keys` appended.
    #[must_use]
    pub fn extend(self, keys: impl IntoIterator<Item = FileKey>) -> Self {
        keys.into_iter().fold(self, |Self { deal_count, hash }, key| {
            let mut input = [0; 49];
            input[..9].copy_from_slice(b"file-keys");
            input[9..41].copy_from_slice(&hash.0);
            input[41..].copy_from_slice(&key.0.to_le_bytes());
            Self { deal_count: deal_count + 1, hash: blake3::hash(&input).into() }
        })
    }
}

impl Volume {
    /// Returns the digest of all recorded deals. A volume that took a deal before protocol version 5 has none.
    pub fn get_key_digest(&self) -> Option<KeyDigest> {
        self.key_digests.last().copied().filter(|digest| digest.deal_count == self.prefix.deal_count)
    }

    /// Adds the digest that includes `entries`, before they are appended.
    pub(crate) fn push_key_digest(&mut self, entries: &[DealEntry]) {
        let previous = if self.prefix.deal_count == 0 { Some(KeyDigest::default()) } else { self.get_key_digest() };
        self.key_digests.extend(previous.map(|digest| digest.extend(entries.iter().map(FileKey::from))));
    }

    /// Keeps the digests of the prefixes to which a release could return the volume.
    pub(crate) fn prune_key_digests(&mut self) {
        let deal_counts = self.saved_prefix.deal_count..=self.prefix.deal_count;
        self.key_digests.retain(|digest| deal_counts.contains(&digest.deal_count));
    }
}
