//! Manifests: public lists of paths. Release 0.1.0 stored one for each `put` of a directory.

use std::ffi::OsStr;
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use zinvault_client::FileDigest;
use zinvault_ledger::Hash;
use zinvault_ledger::ids::FileId;

const MAGIC: [u8; 20] = *b"zinvault-manifest/1\n";
const MAX_HEADER_LENGTH: u64 = 16 << 20;
const MAX_PATH_LENGTH: usize = 8192;

/// A relative path that stays below the directory it is joined to. Its bytes are kept exactly, UTF-8 or not.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
pub struct ArchivePath(Vec<u8>);

impl ArchivePath {
    /// Accepts names joined by `/`, of which none is empty, `.` or `..`, or contains a zero byte.
    pub fn new(bytes: Vec<u8>) -> io::Result<Self> {
        let is_name = |name: &[u8]| !matches!(name, b"" | b"." | b"..") && !name.contains(&0);
        if bytes.len() <= MAX_PATH_LENGTH && bytes.split(|&byte| byte == b'/').all(is_name) {
            return Ok(Self(bytes));
        }
        let message = format!("{:?} is not a plain relative path", OsStr::from_bytes(&bytes));
        Err(io::Error::new(io::ErrorKind::InvalidData, message))
    }

    /// Returns the path.
    pub fn as_path(&self) -> &Path {
        Path::new(OsStr::from_bytes(&self.0))
    }

    /// Returns the path's bytes.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Returns the path's bytes.
    pub fn into_bytes(self) -> Vec<u8> {
        self.0
    }
}

impl BorshDeserialize for ArchivePath {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Self::new(Vec::deserialize_reader(&mut reader.take((size_of::<u32>() + MAX_PATH_LENGTH) as u64))?)
    }
}

/// One stored file.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ManifestEntry {
    pub path: ArchivePath,
    pub digest: FileDigest,
}

/// The start of a manifest. It has no timestamp, so an interrupted run produces the same manifest again.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ManifestHeader {
    /// The account's manifest before this one.
    pub previous_manifest_id: Option<FileId>,
    /// The first names of all paths.
    pub root_names: Vec<ArchivePath>,
    pub entry_count: u64,
    pub entries_hash: Hash,
}

/// Encodes a manifest that extends the one with `previous_manifest_id`.
pub fn encode_manifest(previous_manifest_id: Option<FileId>, entries: &[ManifestEntry]) -> io::Result<Vec<u8>> {
    let mut body = Vec::new();
    entries.iter().try_for_each(|entry| entry.serialize(&mut body))?;
    let (entry_count, entries_hash) = (entries.len() as u64, blake3::hash(&body).into());
    let header = ManifestHeader { previous_manifest_id, root_names: Vec::new(), entry_count, entries_hash };
    Ok([borsh::to_vec(&(MAGIC, header))?, body].concat())
}

/// Iterates over the entries of a manifest.
pub(crate) struct ManifestReader {
    pub header: ManifestHeader,
    reader: io::Cursor<Bytes>,
    remaining_count: u64,
}

impl ManifestReader {
    /// Reads the header at the start of `file`.
    pub fn new(file: Bytes) -> io::Result<Self> {
        let mut reader = io::Cursor::new(file);
        if <[u8; MAGIC.len()]>::deserialize_reader(&mut reader)? != MAGIC {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "it is no catalog or manifest of version 1"));
        }
        let header = ManifestHeader::deserialize_reader(&mut reader.by_ref().take(MAX_HEADER_LENGTH))?;
        Ok(Self { remaining_count: header.entry_count, header, reader })
    }
}

impl Iterator for ManifestReader {
    type Item = io::Result<ManifestEntry>;

    fn next(&mut self) -> Option<Self::Item> {
        self.remaining_count = self.remaining_count.checked_sub(1)?;
        Some(ManifestEntry::deserialize_reader(&mut self.reader))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn round_trip_path(path: ArchivePath) -> io::Result<ArchivePath> {
        let entry = ManifestEntry { path, digest: FileDigest::from_bytes(b"") };
        let mut reader = ManifestReader::new(encode_manifest(None, &[entry])?.into())?;
        Ok(reader.next().unwrap()?.path)
    }

    #[test]
    fn released_manifest_still_opens() {
        let file = Bytes::from_static(include_bytes!("../tests/release-0.1.0/manifest"));
        let entries: Vec<_> = ManifestReader::new(file).unwrap().map(Result::unwrap).collect();
        let path = ArchivePath::new(b"tree/filing.txt".into()).unwrap();
        assert_eq!(entries, [ManifestEntry { path, digest: FileDigest::from_bytes(b"A filing.\n") }]);
    }

    #[test]
    fn unusual_names_keep_their_bytes() {
        for bytes in [&b"a b/c\nd"[..], b"\xff\xfe", "caf\u{e9}".as_bytes(), "cafe\u{301}".as_bytes(), b"...", b"a\\b"]
        {
            assert_eq!(round_trip_path(ArchivePath::new(bytes.to_vec()).unwrap()).unwrap().0, bytes);
        }
    }

    #[test]
    fn path_that_could_leave_the_output_directory_does_not_decode() {
        for path in ["", "/absolute", "..", "../sibling", "a/../../b", "a//b", "./a", "a/", "a\0b"] {
            assert!(round_trip_path(ArchivePath(path.into())).is_err(), "{path:?}");
        }
    }
}
