//! The keys and values of a catalog.
//!
//! | key | value |
//! | --- | --- |
//! | `B` name | whether the bucket exists |
//! | `C` time, previous head | the price of one commit |
//! | `D` nonce, path | perhaps a token's name; the path was deleted |
//! | `E` path | nothing; `put` has found that directory empty |
//! | `F` file id, 0, height | a [`ListedDeal`] |
//! | `F` file id, 1, path | as with 3, in a catalog of protocol version 2 |
//! | `F` file id, 2 | the proofs of the first receipt |
//! | `F` file id, 3, nonce, path | the file's size and perhaps a token's name; the path got this content |
//! | `F` file id, 4, height | the proofs of the receipt of a renewal that was renewed again |
//! | `F` file id, 5, nonce, path | as with 3, for a write that was rejected |
//! | `F` file id, 6 | the paths and the acceptance of the bundle whose index it is |
//! | `L` id | a [`Revision`](crate::Revision) |
//! | `N` path | the current content, or none after a deletion |
//! | `P` hash of a local path | nothing; `put --encrypt` has stored that file or directory |
//! | `R` path | whether the files at and below the path are renewed |
//! | `S` write id | nothing; that named upload has succeeded |
//! | `V` position | the keys and the results of that location's entries |
//!
//! A value starts with a [`Rank`], which decides between the values of one key. A record with
//! [`UNASSIGNED_TIME`] is subject to its entry's condition. Any other is a *fact*, whose position does not matter.
//! The module `legacy` reads further sections.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_client::FileDigest;
use zinvault_client::receipt::ReceiptProofs;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::{Credits, FileId, Height};
use zinvault_ledger::{Hash, codec};

use super::replay::WriteId;
use super::tree::{Charge, Record, UNASSIGNED_TIME, replace_time, split_time};
use crate::time::format_timestamp;

pub(crate) const BUCKET_SECTION: u8 = b'B';
pub(crate) const CHARGE_SECTION: u8 = b'C';
pub(crate) const DELETION_SECTION: u8 = b'D';
pub(crate) const EMPTY_DIRECTORY_SECTION: u8 = b'E';
pub(crate) const FILE_SECTION: u8 = b'F';
pub(crate) const NAME_SECTION: u8 = b'N';
pub(crate) const PRIVATE_ORIGIN_SECTION: u8 = b'P';
pub(crate) const RENEWAL_SECTION: u8 = b'R';
pub(crate) const REVISION_SECTION: u8 = b'L';
pub(crate) const SUCCESS_SECTION: u8 = b'S';
pub(crate) const LOCATION_SECTION: u8 = b'V';
/// Precedes the [`KeyHash`] of a path that an entry covers without changing it. No run has such a record.
pub(crate) const KEPT_KEY_SECTION: u8 = b'=';
const DEAL_TAG: u8 = 0;
const PATH_TAG: u8 = 1;
const RECEIPT_TAG: u8 = 2;
const VERSION_TAG: u8 = 3;
const RENEWAL_RECEIPT_TAG: u8 = 4;
const REJECTED_VERSION_TAG: u8 = 5;
const BUNDLE_TAG: u8 = 6;
/// A nonce keeps a change apart from other changes of the same path.
pub(crate) const NONCE_LENGTH: usize = 4;

fn add_nonce(path: &[u8], time_ms: u64) -> Vec<u8> {
    let nonce = if time_ms == UNASSIGNED_TIME { rand::random() } else { time_ms };
    [&nonce.to_le_bytes()[..NONCE_LENGTH], path].concat()
}

/// Stands for a path, a bucket or all renewal rules in the condition of an entry.
pub(crate) type KeyHash = [u8; 12];

fn hash_key(section: u8, name: &[u8]) -> KeyHash {
    *blake3::Hasher::new().update(&[section]).update(name).finalize().as_bytes().first_chunk().expect("it has 32 bytes")
}

pub(crate) fn hash_path(path: &[u8]) -> KeyHash {
    hash_key(NAME_SECTION, path)
}

/// Returns the path in the `key` of a name, a deletion or a version.
pub(crate) fn get_record_path(key: &[u8]) -> Option<&[u8]> {
    match *key.first()? {
        NAME_SECTION => key.get(1..),
        DELETION_SECTION => key.get(1 + NONCE_LENGTH..),
        FILE_SECTION => ListedFile::split_key(key)?.1.strip_prefix(&[VERSION_TAG])?.get(NONCE_LENGTH..),
        _ => None,
    }
}

/// Renewal rules override each other across paths, so they share one hash.
pub(crate) fn hash_record_key(key: &[u8]) -> Option<KeyHash> {
    match key.split_first()? {
        (&BUCKET_SECTION, name) => Some(hash_key(BUCKET_SECTION, name)),
        (&RENEWAL_SECTION, _) => Some(hash_key(RENEWAL_SECTION, &[])),
        (&KEPT_KEY_SECTION, hash) => hash.try_into().ok(),
        _ => get_record_path(key).map(hash_path),
    }
}

/// Returns `None` for a fact.
fn get_condition_key((key, value): &Record) -> Option<KeyHash> {
    hash_record_key(key).filter(|_| key[0] == KEPT_KEY_SECTION || split_time(value).0 >= UNASSIGNED_TIME)
}

pub(crate) fn build_record(key: Vec<u8>, time_ms: u64, expiry_ms: u64, body: &impl BorshSerialize) -> Record {
    (key.into(), [&time_ms.to_be_bytes()[..], &expiry_ms.to_be_bytes(), &codec::encode(body)].concat().into())
}

pub(crate) fn build_key(section: u8, name: &[u8]) -> Vec<u8> {
    [&[section], name].concat()
}

/// Returns the first component of `path`.
pub fn get_root_name(path: &[u8]) -> &[u8] {
    path.split(|&byte| byte == b'/').next().unwrap_or_default()
}

fn build_file_key(file_id: &FileId, tag: u8, suffix: &[u8]) -> Vec<u8> {
    [&[FILE_SECTION][..], &file_id.0, &[tag], suffix].concat()
}

pub(crate) fn build_bundle_key(bundle_id: &FileId) -> Vec<u8> {
    build_file_key(bundle_id, BUNDLE_TAG, &[])
}

pub(crate) fn build_deal_key(deal: &DealEntry) -> Vec<u8> {
    build_file_key(&deal.file_id, DEAL_TAG, &deal.height.to_be_bytes())
}

/// The later change wins, and of two copies of one change, that with the later expiry.
#[derive(Clone, Copy, Default)]
pub(crate) struct Rank {
    pub time_ms: u64,
    /// Zero if there is none, or if it is not known.
    pub expiry_ms: u64,
}

impl Rank {
    /// Splits `value` into its rank and its body.
    pub fn split_value(value: &[u8]) -> Option<(Self, &[u8])> {
        let (rank, body) = value.split_first_chunk()?;
        let rank = u128::from_be_bytes(*rank);
        Some((Self { time_ms: (rank >> 64) as u64, expiry_ms: rank as u64 }, body))
    }
}

pub(crate) fn decode_value<T: BorshDeserialize>(value: &[u8]) -> Option<(Rank, T)> {
    let (rank, body) = Rank::split_value(value)?;
    // Commits of protocol version 2 have left the flag in some times.
    Some((Rank { time_ms: rank.time_ms & !UNASSIGNED_TIME, ..rank }, codec::decode(body, body.len()).ok()?))
}

/// Decodes the value of a version or a deletion, whose body may end with the name of a token.
pub(crate) fn decode_labelled_value<T: BorshDeserialize>(value: &[u8]) -> Option<(Rank, T, Option<String>)> {
    let decode_labelled = || decode_value(value).map(|(rank, (body, token))| (rank, body, Some(token)));
    decode_value(value).map(|(rank, body)| (rank, body, None)).or_else(decode_labelled)
}

/// How a path got its content.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Origin {
    /// Through a gateway or the library.
    #[default]
    Upload,
    /// From a manifest of release 0.1.0.
    Manifest,
    /// From the argument of `put` whose absolute path has this hash.
    LocalPath(u64),
}

/// What a writer states about a path, beside its content.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attributes {
    pub origin: Origin,
    pub content_type: Option<String>,
    /// The other stored headers of an S3 object by their lower-case names, such as `etag` and `x-amz-meta-mtime`.
    pub headers: BTreeMap<String, String>,
}

impl Attributes {
    /// The key in `headers` for the length of the path's prefix that `put --as` has chosen. It is no S3 header.
    pub const ROOT_LENGTH_KEY: &str = "x-zinvault-root-length";
    /// The key in `headers` for the local file's modification time, in nanoseconds since the Unix epoch. It is no S3 header.
    pub const MODIFIED_TIME_KEY: &str = "x-zinvault-mtime";

    /// Returns the modification time of the local file that `put` has stored.
    pub fn get_modified_time(&self) -> Option<SystemTime> {
        let time_ns: i128 = self.headers.get(Self::MODIFIED_TIME_KEY)?.parse().ok()?;
        let distance = Duration::from_nanos(time_ns.unsigned_abs().try_into().ok()?);
        if time_ns < 0 { UNIX_EPOCH.checked_sub(distance) } else { UNIX_EPOCH.checked_add(distance) }
    }
    /// The key in `headers` for the name of the gateway's token that has written the version. It is no S3 header.
    pub const TOKEN_KEY: &str = "x-zinvault-token";

    pub(crate) fn get_token(&self) -> Option<&str> {
        self.headers.get(Self::TOKEN_KEY).map(String::as_str)
    }
}

/// A path with its current content.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Entry {
    /// Any bytes. Only those of an [`ArchivePath`](super::ArchivePath) can be restored.
    pub path: Vec<u8>,
    pub digest: FileDigest,
    /// When the path got this content. For [`Origin::Manifest`] it only orders the manifests.
    pub modified_at_ms: u64,
    /// Unknown for [`Origin::Manifest`] until a renewal.
    pub expires_at_ms: Option<u64>,
    pub attributes: Attributes,
}

/// The JSON form of an [`Entry`]. Times are RFC 3339.
#[derive(Debug, serde::Serialize)]
pub struct EntryDocument {
    path: String,
    /// The exact bytes of a path that is not UTF-8.
    #[serde(skip_serializing_if = "Option::is_none")]
    path_hex: Option<String>,
    file_id: FileId,
    /// With `size`, that of a private file's plaintext.
    sha256: Hash,
    size: u64,
    encrypted: bool,
    content_type: String,
    modified_at: Option<String>,
    expires_at: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    token: Option<String>,
}

impl Entry {
    /// Describes the file of `deal` at `path`.
    pub fn new(path: Vec<u8>, deal: &DealEntry, attributes: Attributes, modified_at_ms: u64) -> Self {
        Self { path, digest: deal.into(), modified_at_ms, expires_at_ms: Some(deal.expires_at_ms), attributes }
    }

    /// Returns the path.
    pub fn as_path(&self) -> &Path {
        Path::new(OsStr::from_bytes(&self.path))
    }

    /// Returns the stated content type, or else the usual one of the path's extension.
    pub fn get_content_type(&self) -> &str {
        match &self.attributes.content_type {
            Some(content_type) => content_type,
            None => mime_guess::from_path(self.as_path()).first_raw().unwrap_or("application/octet-stream"),
        }
    }

    /// Returns whether the paid term is known to have ended at `now_ms`.
    pub fn is_expired(&self, now_ms: u64) -> bool {
        self.expires_at_ms.is_some_and(|expiry_ms| expiry_ms <= now_ms)
    }

    /// Returns whether it is an empty object by which an S3 client represents a directory.
    pub fn is_directory_marker(&self) -> bool {
        self.path.ends_with(b"/") && self.get_content_digest().size == 0
    }

    /// Builds the JSON form.
    pub fn to_document(&self) -> EntryDocument {
        let FileDigest { sha256, size, .. } = self.get_content_digest();
        EntryDocument {
            path: String::from_utf8_lossy(&self.path).into(),
            path_hex: str::from_utf8(&self.path).is_err().then(|| hex::encode(&self.path)),
            file_id: self.digest.file_id,
            sha256,
            size,
            encrypted: self.is_private(),
            content_type: self.get_content_type().into(),
            modified_at: super::get_real_time(self.modified_at_ms).map(format_timestamp),
            expires_at: self.expires_at_ms.map(format_timestamp),
            token: self.attributes.get_token().map(str::to_owned),
        }
    }

    /// Returns `None` for a deleted path.
    pub(crate) fn decode(path: &[u8], value: &[u8]) -> Option<Self> {
        let (Rank { time_ms, expiry_ms }, content) = decode_value::<Option<_>>(value)?;
        let ((digest, attributes), expires_at_ms) = (content?, (expiry_ms > 0).then_some(expiry_ms));
        Some(Self { path: path.to_vec(), digest, modified_at_ms: time_ms, expires_at_ms, attributes })
    }
}

/// One of the account's deals. The fields are those of [`DealEntry`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ListedDeal {
    /// Otherwise the deal was removed from its volume and refunded.
    pub is_saved: bool,
    pub size: u64,
    pub sequence: u32,
    pub price: Credits,
    pub height: Height,
    #[borsh(skip)]
    pub recorded_at_ms: u64,
    #[borsh(skip)]
    pub expires_at_ms: u64,
}

impl From<&DealEntry> for ListedDeal {
    fn from(&DealEntry { size, sequence, price, height, recorded_at_ms, expires_at_ms, .. }: &DealEntry) -> Self {
        Self { is_saved: true, size, sequence, price, height, recorded_at_ms, expires_at_ms }
    }
}

/// A path that has or had a file's content.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct PathVersion {
    pub path: Vec<u8>,
    /// See [`Entry::modified_at_ms`].
    pub modified_at_ms: u64,
    /// See [`Attributes::TOKEN_KEY`].
    pub token: Option<String>,
}

/// All that a catalog has about one content.
#[derive(Debug, Clone, Default)]
pub struct ListedFile {
    pub file_id: FileId,
    pub size: u64,
    /// Oldest first. Empty for a file that only a manifest listed.
    pub deals: Vec<ListedDeal>,
    /// The last time at which each path got this content, in the order of the paths. It includes `rejected_versions`.
    pub versions: Vec<PathVersion>,
    /// Every time at which a path got this content, in the order of the paths and then of the times.
    pub history: Vec<PathVersion>,
    /// The last rejected write of each path that has never had this content.
    pub rejected_versions: Vec<PathVersion>,
    /// The versions that were written under protocol version 2.
    pub version2_history: Vec<PathVersion>,
    /// Kept from the first renewal on, since holders keep it only for the first term.
    pub first_receipt: Option<Box<ReceiptProofs>>,
    /// The receipts between the first and the last. They name the volumes of the file's history.
    pub renewal_receipts: Vec<ReceiptProofs>,
}

impl From<FileId> for ListedFile {
    fn from(file_id: FileId) -> Self {
        Self { file_id, ..Self::default() }
    }
}

impl ListedFile {
    /// Returns the saved deal that expires last.
    pub fn get_latest_deal(&self) -> Option<&ListedDeal> {
        self.deals.iter().filter(|deal| deal.is_saved).max_by_key(|deal| deal.expires_at_ms)
    }

    /// Returns the path that got this content last.
    pub fn get_latest_path(&self) -> Option<&Path> {
        let version = self.versions.iter().max_by_key(|version| version.modified_at_ms)?;
        Some(Path::new(OsStr::from_bytes(&version.path)))
    }

    /// Returns the file id in `key`, and the bytes after it.
    pub(crate) fn split_key(key: &[u8]) -> Option<(FileId, &[u8])> {
        key.get(1..)?.split_first_chunk().map(|(file_id, suffix)| (Hash(*file_id), suffix))
    }

    /// Call it after the last record.
    pub(crate) fn sort_versions(&mut self) {
        let list_last_versions = |versions: &mut Vec<PathVersion>| {
            versions.sort();
            versions.dedup();
            Vec::from_iter(versions.chunk_by(|left, right| left.path == right.path).filter_map(|it| it.last().cloned()))
        };
        (self.versions, self.rejected_versions) =
            (list_last_versions(&mut self.history), list_last_versions(&mut self.rejected_versions));
        self.rejected_versions
            .retain(|rejected| self.versions.binary_search_by(|it| it.path.cmp(&rejected.path)).is_err());
        self.versions.extend(self.rejected_versions.clone());
        self.versions.sort();
    }

    pub(crate) fn add_record(&mut self, key_suffix: &[u8], value: &[u8]) -> Option<()> {
        match key_suffix.split_first()? {
            (&DEAL_TAG, _) => {
                let (Rank { time_ms, expiry_ms }, deal) = decode_value::<ListedDeal>(value)?;
                self.deals.push(ListedDeal { recorded_at_ms: time_ms, expires_at_ms: expiry_ms, ..deal });
                self.size = deal.size;
            }
            (&tag @ (PATH_TAG | VERSION_TAG | REJECTED_VERSION_TAG), suffix) => {
                let path = if tag == PATH_TAG { suffix } else { suffix.get(NONCE_LENGTH..)? };
                let (rank, size, token) = decode_labelled_value(value)?;
                let versions =
                    if tag == REJECTED_VERSION_TAG { &mut self.rejected_versions } else { &mut self.history };
                versions.push(PathVersion { path: path.to_vec(), modified_at_ms: rank.time_ms, token });
                self.version2_history.extend(self.history.last().filter(|_| tag == PATH_TAG).cloned());
                self.size = size;
            }
            (&RECEIPT_TAG, _) => self.first_receipt = Some(decode_value::<([u8; 8], _)>(value)?.1.1),
            (&RENEWAL_RECEIPT_TAG, _) => self.renewal_receipts.push(decode_value(value)?.1),
            _ => {}
        }
        Some(())
    }
}

/// Records that reach a catalog together.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Change(pub(crate) Vec<Record>);

impl Change {
    pub(crate) fn add_record(&mut self, key: Vec<u8>, time_ms: u64, expiry_ms: u64, body: &impl BorshSerialize) {
        self.0.push(build_record(key, time_ms, expiry_ms, body));
    }

    fn add_labelled_record(&mut self, key: Vec<u8>, time_ms: u64, body: &impl BorshSerialize, token: Option<&str>) {
        match token {
            Some(token) => self.add_record(key, time_ms, 0, &(body, token)),
            None => self.add_record(key, time_ms, 0, body),
        }
    }

    /// Lists the keys that are subject to the condition, some of them repeatedly.
    pub(crate) fn list_keys(&self) -> impl Iterator<Item = KeyHash> {
        self.0.iter().filter_map(get_condition_key)
    }

    /// Keeps the records of the selected keys, and the description of a revision. It removes the facts.
    pub(crate) fn retain_keys(&mut self, is_selected: impl Fn(&KeyHash) -> bool) {
        self.0.retain(|record| {
            get_condition_key(record).map_or(record.0[0] == REVISION_SECTION, |key| is_selected(&key))
        });
    }

    /// Removes the changes of the rejected keys. Their contents remain as versions that were never current.
    pub(crate) fn reject_keys(&mut self, is_rejected: impl Fn(&KeyHash) -> bool) {
        let is_all_rejected = self.list_keys().all(|key| is_rejected(&key));
        self.0.retain_mut(|record| {
            match (get_condition_key(record).is_some_and(|key| is_rejected(&key)), record.0[0]) {
                (true, FILE_SECTION) => {
                    let mut key = record.0.to_vec();
                    key[1 + size_of::<FileId>()] = REJECTED_VERSION_TAG;
                    record.0 = key.into();
                    true
                }
                (_, REVISION_SECTION) => !is_all_rejected,
                (is_rejected, _) => !is_rejected,
            }
        });
    }

    /// Converts the change of an entry to the records of its position, which has `time_ms`.
    pub(crate) fn assign_time(mut self, time_ms: u64, is_rejected: impl Fn(&KeyHash) -> bool) -> Self {
        self.reject_keys(is_rejected);
        self.0.retain(|(key, _)| key[0] != KEPT_KEY_SECTION);
        self.0.iter_mut().for_each(|(_, value)| *value = replace_time(value, |own_time_ms| own_time_ms.min(time_ms)));
        self
    }

    /// Returns whether the change has no records.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether all of it is from [`Change::keep_path`].
    pub fn only_keeps_paths(&self) -> bool {
        self.0.iter().all(|(key, _)| key[0] == KEPT_KEY_SECTION)
    }

    /// Adds the records of `other`.
    pub fn append(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    /// Returns the length of the change in a catalog entry.
    pub fn count_bytes(&self) -> usize {
        borsh::object_length(self).unwrap_or(usize::MAX)
    }

    /// Lists a deal that has a receipt.
    pub fn add_deal(&mut self, deal: &DealEntry) {
        self.add_record(build_deal_key(deal), deal.recorded_at_ms, deal.expires_at_ms, &ListedDeal::from(deal));
    }

    /// Makes `entry` the current version of its path. It gets the time of the write's position.
    pub fn set_entry(&mut self, entry: &Entry) {
        self.repeat_entry(&Entry { modified_at_ms: UNASSIGNED_TIME, ..entry.clone() });
    }

    /// Counts as a write of `path`, which rejects the writes that began earlier, but adds no version.
    pub fn keep_path(&mut self, path: &[u8]) {
        self.0.push((build_key(KEPT_KEY_SECTION, &hash_path(path)).into(), Default::default()));
    }

    /// States as a fact that `entry` became a version of its path at its `modified_at_ms`.
    pub fn repeat_entry(&mut self, entry: &Entry) {
        let Entry { path, digest, modified_at_ms, expires_at_ms, attributes } = entry;
        let content = Some((digest, attributes));
        self.add_record(build_key(NAME_SECTION, path), *modified_at_ms, expires_at_ms.unwrap_or(0), &content);
        self.add_version(entry, *modified_at_ms);
    }

    pub(crate) fn add_version(&mut self, Entry { path, digest, attributes, .. }: &Entry, time_ms: u64) {
        let key = build_file_key(&digest.file_id, VERSION_TAG, &add_nonce(path, time_ms));
        self.add_labelled_record(key, time_ms, &digest.size, attributes.get_token());
    }

    pub(crate) fn add_rejected_version(&mut self, Entry { path, digest, modified_at_ms, attributes, .. }: &Entry) {
        let key = build_file_key(&digest.file_id, REJECTED_VERSION_TAG, &add_nonce(path, *modified_at_ms));
        self.add_labelled_record(key, *modified_at_ms, &digest.size, attributes.get_token());
    }

    pub(crate) fn add_success(&mut self, write_id: WriteId) {
        self.0.push((build_key(SUCCESS_SECTION, &write_id.to_bytes()).into(), Default::default()));
    }

    /// Deletes the name `path`. Its versions stay stored and listed.
    pub fn remove_entry(&mut self, path: &[u8]) {
        self.remove_entry_as(path, None);
    }

    /// Like [`Change::remove_entry`], and keeps the name of `token` with the deletion.
    pub fn remove_entry_as(&mut self, path: &[u8], token: Option<&str>) {
        self.add_deletion(path, UNASSIGNED_TIME, token);
    }

    pub(crate) fn add_deletion(&mut self, path: &[u8], time_ms: u64, token: Option<&str>) {
        self.add_record(build_key(NAME_SECTION, path), time_ms, 0, &None::<()>);
        self.add_labelled_record(build_key(DELETION_SECTION, &add_nonce(path, time_ms)), time_ms, &(), token);
    }

    /// Creates or deletes a bucket, which is a first path component that exists without any path below it.
    pub fn set_bucket(&mut self, name: &str, exists: bool) {
        self.add_record(build_key(BUCKET_SECTION, name.as_bytes()), UNASSIGNED_TIME, 0, &exists);
    }

    /// Resumes or stops the renewal of the files at and below `path`, or of the file with that id.
    pub fn set_renewal(&mut self, path: &[u8], is_renewed: bool) {
        self.add_record(build_key(RENEWAL_SECTION, path), UNASSIGNED_TIME, 0, &is_renewed);
    }

    /// States that the directory `path` exists without any path below it. It gets the time of the write's position.
    pub fn add_empty_directory(&mut self, path: &[u8]) {
        self.add_record(build_key(EMPTY_DIRECTORY_SECTION, path), UNASSIGNED_TIME, 0, &());
    }

    /// The inverted height makes the earliest receipt win.
    pub fn add_first_receipt(&mut self, proofs: &ReceiptProofs) {
        let DealEntry { file_id, height, .. } = proofs.deal.entry;
        self.add_record(build_file_key(&file_id, RECEIPT_TAG, &[]), 0, 0, &((!height).to_be_bytes(), proofs));
    }

    pub fn add_renewal_receipt(&mut self, proofs: &ReceiptProofs) {
        let DealEntry { file_id, height, .. } = proofs.deal.entry;
        self.add_record(build_file_key(&file_id, RENEWAL_RECEIPT_TAG, &height.to_be_bytes()), 0, 0, proofs);
    }

    pub(crate) fn add_charge(&mut self, charge: &Charge) {
        let name = [&charge.time_ms.to_be_bytes()[..], &charge.previous_id.unwrap_or_default().0].concat();
        self.add_record(build_key(CHARGE_SECTION, &name), charge.time_ms, 0, &charge.price);
    }
}
