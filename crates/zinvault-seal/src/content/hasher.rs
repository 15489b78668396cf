//! Streaming hashers that compute a file's id and outboard in one pass.

use blake3::hazmat::{ChainingValue, HasherExt};
use sha2::{Digest, Sha256};

use super::GROUP_LENGTH;
use super::outboard::append_parent_levels;
use crate::Hash;

/// Computes the file id and the outboard. Its memory is one group plus the outboard.
#[derive(Debug, Clone, Default)]
pub struct OutboardHasher {
    group_nodes: Vec<ChainingValue>,
    /// The last group so far. It is hashed only when more input follows, because a file's only group is the root.
    last_group: Vec<u8>,
}

impl OutboardHasher {
    /// Appends `bytes` to the file.
    pub fn update(&mut self, mut bytes: &[u8]) {
        if !self.last_group.is_empty() {
            let head;
            (head, bytes) = bytes.split_at(bytes.len().min(GROUP_LENGTH - self.last_group.len()));
            self.last_group.extend_from_slice(head);
            if bytes.is_empty() {
                return;
            }
            append_group(&mut self.group_nodes, &self.last_group);
            self.last_group.clear();
        }
        while bytes.len() > GROUP_LENGTH {
            append_group(&mut self.group_nodes, &bytes[..GROUP_LENGTH]);
            bytes = &bytes[GROUP_LENGTH..];
        }
        self.last_group.extend_from_slice(bytes);
    }

    /// Returns the number of bytes appended so far.
    pub fn size(&self) -> u64 {
        self.group_nodes.len() as u64 * GROUP_LENGTH as u64 + self.last_group.len() as u64
    }

    /// Returns the file id and the outboard.
    pub fn finalize(mut self) -> (Hash, Vec<u8>) {
        if self.group_nodes.is_empty() {
            return (blake3::hash(&self.last_group).into(), Vec::new());
        }
        append_group(&mut self.group_nodes, &self.last_group);
        (append_parent_levels(&mut self.group_nodes), self.group_nodes.into_flattened())
    }
}

fn append_group(group_nodes: &mut Vec<ChainingValue>, content: &[u8]) {
    let offset = group_nodes.len() as u64 * GROUP_LENGTH as u64;
    group_nodes.push(blake3::Hasher::new().set_input_offset(offset).update(content).finalize_non_root());
}

/// All that a deal and its holders need to know about a file's bytes.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ContentDigest {
    /// The BLAKE3 hash.
    pub file_id: Hash,
    /// The SHA-256 hash.
    pub sha256: Hash,
    /// The length in bytes.
    pub size: u64,
    /// See the [module documentation](super).
    pub outboard: Vec<u8>,
}

/// An [`OutboardHasher`] that also computes SHA-256.
#[derive(Debug, Clone, Default)]
pub struct ContentHasher {
    tree: OutboardHasher,
    sha256: Sha256,
}

impl ContentHasher {
    /// Creates the hasher of an empty file.
    pub fn new() -> Self {
        Self::default()
    }

    /// Appends `bytes` to the file.
    pub fn update(&mut self, bytes: &[u8]) {
        self.tree.update(bytes);
        self.sha256.update(bytes);
    }

    /// Returns the number of bytes appended so far.
    pub fn size(&self) -> u64 {
        self.tree.size()
    }

    /// Returns the file's hashes and outboard.
    pub fn finalize(self) -> ContentDigest {
        let size = self.size();
        let (file_id, outboard) = self.tree.finalize();
        ContentDigest { file_id, sha256: Hash(self.sha256.finalize().into()), size, outboard }
    }
}

/// Hashes a file that is in memory.
pub fn hash_content(file: &[u8]) -> ContentDigest {
    let mut hasher = ContentHasher::new();
    hasher.update(file);
    hasher.finalize()
}
