//! Bundles: files that are stored all or none, under one filing time and one receipt.
//!
//! A bundle's *index* is a small public file that lists the digests of the others. Its id is the bundle's id, and the
//! time of its deal is the filing time. It commits to the files' paths without revealing them.

mod group;

use std::collections::BTreeSet;
use std::fmt::Write;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::ids::AccountId;
use zinvault_ledger::{Hash, codec};

pub use group::DealGroup;

use crate::wire::{ErrorCode, WireError};
use crate::{AccountKey, FileDigest};

/// The most files in a bundle.
pub const MAX_BUNDLE_FILES: usize = 256;
/// The longest path of a bundle's file, in bytes.
pub const MAX_BUNDLE_PATH_LENGTH: usize = 1024;
/// Above the length of any index.
pub(crate) const MAX_INDEX_LENGTH: u64 = 256 + 160 * MAX_BUNDLE_FILES as u64;

const INDEX_HEADER: &str = "zinvault-bundle 1";

/// The paths of a bundle's files, which only its account and those who get its receipt know.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BundlePaths {
    /// Keeps the index from confirming a guess of the paths.
    pub key: Hash,
    pub paths: Vec<String>,
}

impl BundlePaths {
    /// Computes the keyed BLAKE3 hash of the paths, each followed by a zero byte.
    fn compute_hash(&self) -> Hash {
        let mut hasher = blake3::Hasher::new_keyed(&self.key.0);
        for path in &self.paths {
            hasher.update(path.as_bytes()).update(&[0]);
        }
        hasher.finalize().into()
    }
}

/// What a bundle consists of.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bundle {
    pub account_id: AccountId,
    /// In the order in which they were given. Several paths may have one content.
    pub files: Vec<FileDigest>,
    pub paths_hash: Hash,
    paths: Option<BundlePaths>,
}

fn build_refusal(message: String) -> WireError {
    WireError::new(ErrorCode::BadRequest, message)
}

/// Fails if a bundle cannot have `file_count` files.
pub fn check_file_count(file_count: usize) -> Result<(), WireError> {
    let code = if file_count == 0 { ErrorCode::BadRequest } else { ErrorCode::FileTooLarge };
    let build_error =
        || WireError::new(code, format!("a bundle has 1 to {MAX_BUNDLE_FILES} files, but got {file_count}"));
    (1..=MAX_BUNDLE_FILES).contains(&file_count).then_some(()).ok_or_else(build_error)
}

/// Fails unless all of `paths` can exist in one directory tree.
fn check_paths(paths: &[String]) -> Result<(), WireError> {
    let mut distinct_paths = BTreeSet::new();
    for path in paths {
        if path.len() > MAX_BUNDLE_PATH_LENGTH || path.contains('\0') {
            let message = format!("the path {path:.100?} has a zero byte or over {MAX_BUNDLE_PATH_LENGTH} bytes");
            return Err(build_refusal(message));
        } else if !distinct_paths.insert(&**path) {
            return Err(build_refusal(format!("the bundle has two files with the path {path:?}")));
        }
    }
    let mut directories = paths.iter().flat_map(|path| path.match_indices('/').map(|(end, _)| &path[..end]));
    let conflict = directories.find(|directory| distinct_paths.contains(directory));
    conflict.map_or(Ok(()), |path| Err(build_refusal(format!("the bundle has {path:?} as a file and as a directory"))))
}

impl Bundle {
    /// Describes `files` with their paths. The same files and paths give the same bundle under the same account key.
    pub fn new(account: &AccountKey, files: Vec<(String, FileDigest)>) -> Result<Self, WireError> {
        check_file_count(files.len())?;
        let key = blake3::keyed_hash(&account.keyring.derive_secret("bundle-paths"), &codec::encode(&files)).into();
        let (paths, files) = files.into_iter().unzip();
        let paths = BundlePaths { key, paths };
        check_paths(&paths.paths)?;
        Ok(Self { account_id: account.id, files, paths_hash: paths.compute_hash(), paths: Some(paths) })
    }

    /// Describes a bundle whose paths are unknown.
    pub(crate) fn from_digests(account_id: AccountId, files: Vec<FileDigest>, paths_hash: Hash) -> Self {
        Self { account_id, files, paths_hash, paths: None }
    }

    /// Returns the paths if they are known. They match `paths_hash` and the number of files.
    pub fn get_paths(&self) -> Option<&BundlePaths> {
        self.paths.as_ref()
    }

    /// Adds `paths`, unless they are not those of the index.
    pub fn with_paths(self, paths: BundlePaths) -> Option<Self> {
        let is_match = paths.paths.len() == self.files.len() && paths.compute_hash() == self.paths_hash;
        is_match.then_some(Self { paths: Some(paths), ..self })
    }

    /// Returns what the public can know of the bundle.
    pub fn without_paths(&self) -> Self {
        Self::from_digests(self.account_id, self.files.clone(), self.paths_hash)
    }

    /// Encodes the lines with which every index of `account_id` starts.
    pub fn encode_index_start(account_id: AccountId) -> String {
        format!("{INDEX_HEADER}\naccount {account_id}\n")
    }

    /// Encodes the index.
    pub fn encode_index(&self) -> String {
        let mut text = format!("{}paths {}\n", Self::encode_index_start(self.account_id), self.paths_hash);
        for FileDigest { file_id, sha256, size } in &self.files {
            let _ = writeln!(text, "{file_id} {sha256} {size}");
        }
        text
    }

    /// Parses exactly the output of [`Bundle::encode_index`].
    pub fn decode_index(bytes: &[u8]) -> Option<Self> {
        let mut lines = str::from_utf8(bytes).ok()?.strip_prefix(INDEX_HEADER)?.lines().skip(1);
        let account_id = lines.next()?.strip_prefix("account ")?.parse().ok()?;
        let paths_hash = lines.next()?.strip_prefix("paths ")?.parse().ok()?;
        let parse_file = |line: &str| {
            let mut words = line.split(' ');
            let (file_id, sha256) = (words.next()?.parse().ok()?, words.next()?.parse().ok()?);
            Some(FileDigest { file_id, sha256, size: words.next()?.parse().ok()? })
        };
        let bundle = Self::from_digests(account_id, lines.map(parse_file).collect::<Option<_>>()?, paths_hash);
        (check_file_count(bundle.files.len()).is_ok() && bundle.encode_index().as_bytes() == bytes).then_some(bundle)
    }

    /// Computes the digest of the index, whose `file_id` is the bundle's id.
    pub fn compute_digest(&self) -> FileDigest {
        FileDigest::from_bytes(self.encode_index().as_bytes())
    }
}

#[cfg(test)]
mod tests {
    use zinvault_ledger::crypto::Keyring;

    use super::*;

    fn build_bundle(seed: u8, paths: &[&str]) -> Result<Bundle, WireError> {
        let files = paths.iter().map(|path| (path.to_string(), FileDigest::from_bytes(b"exhibit")));
        Bundle::new(&AccountKey::new(Keyring::from_seed(&[seed; 32]), None), files.collect())
    }

    #[test]
    fn id_depends_on_the_account_and_on_the_paths_but_the_index_shows_no_path() {
        let bundle = build_bundle(1, &["case-7/main.pdf", "case-7/exhibit.pdf"]).unwrap();
        assert_eq!(build_bundle(1, &["case-7/main.pdf", "case-7/exhibit.pdf"]).unwrap(), bundle);
        for (seed, paths) in
            [(2, ["case-7/main.pdf", "case-7/exhibit.pdf"]), (1, ["case-8/main.pdf", "case-7/exhibit.pdf"])]
        {
            assert_ne!(build_bundle(seed, &paths).unwrap().paths_hash, bundle.paths_hash);
        }
        let public_bundle = Bundle::decode_index(bundle.encode_index().as_bytes()).unwrap();
        assert_eq!(public_bundle, bundle.without_paths());
        let mut paths = bundle.get_paths().unwrap().clone();
        assert_eq!(public_bundle.clone().with_paths(paths.clone()), Some(bundle));
        paths.paths.reverse();
        assert_eq!(public_bundle.with_paths(paths), None);
    }

    #[test]
    fn index_has_one_encoding_and_a_bounded_length() {
        let mut bundle = build_bundle(1, &["a"]).unwrap();
        let index = bundle.encode_index();
        for altered in [index.trim_end().to_owned(), index.replace('\n', "\r\n"), index.replace(" 7\n", " 07\n")] {
            assert_eq!(Bundle::decode_index(altered.as_bytes()), None, "{altered:?}");
        }
        bundle.files = vec![FileDigest { size: u64::MAX, ..bundle.files[0] }; MAX_BUNDLE_FILES];
        assert!(bundle.encode_index().len() as u64 <= MAX_INDEX_LENGTH);
    }

    #[test]
    fn paths_must_fit_into_one_tree() {
        let long_path = "a".repeat(MAX_BUNDLE_PATH_LENGTH + 1);
        for paths in [&[][..], &["a", "b", "a"], &["a/b/c", "a/b"], &["a\0b"], &[&*long_path]] {
            assert_eq!(build_bundle(1, paths).unwrap_err().code, ErrorCode::BadRequest, "{paths:?}");
        }
        assert!(build_bundle(1, &["a/b", "a/b.pdf", "a/bc/d"]).is_ok());
    }
}
