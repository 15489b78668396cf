//! Queries of a catalog.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::OptionFuture;
use zinvault_client::ClientError;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::{Credits, FileId};

use super::manifest_terms::TermCache;
use super::records::{
    BUCKET_SECTION, CHARGE_SECTION, EMPTY_DIRECTORY_SECTION, FILE_SECTION, NAME_SECTION, RENEWAL_SECTION, Rank,
    SUCCESS_SECTION, build_deal_key, build_key, decode_value,
};
use super::snapshot::Snapshot;
use super::tree::{Cursor, Sources};
use super::{Attributes, Change, Entry, Guard, ListedDeal, ListedFile, Naming, Origin, WriteId};
use crate::time::get_current_time_ms;

/// The sections with records that a user can list. The others only order writes or record prices.
const LISTED_SECTIONS: [u8; 4] = [BUCKET_SECTION, FILE_SECTION, NAME_SECTION, RENEWAL_SECTION];

/// A cursor looks up the terms of this many paths for each entry that it has returned.
const PREFETCH_FACTOR: usize = 8;

/// One state of a catalog.
///
/// A query leaves out the records of a catalog file that it cannot read. [`View::check_complete`] reports that.
#[derive(Clone)]
pub struct View {
    pub(crate) snapshot: Arc<Snapshot>,
    pub(crate) sources: Sources,
    pub(crate) terms: Arc<TermCache>,
    /// See [`View::with_manifest_terms`].
    pub(crate) resolves_terms: bool,
}

/// When a setting changed last, and its value.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Setting {
    pub time_ms: u64,
    pub is_enabled: bool,
}

/// The paths and file ids whose renewal was stopped or resumed.
pub struct RenewalRules(pub BTreeMap<Vec<u8>, Setting>);

impl RenewalRules {
    /// A file is renewed while any of its paths is. For a path, the newest rule at or above it, or for the id, decides.
    pub fn is_renewed(&self, file: &ListedFile) -> bool {
        let id_rule = self.0.get(file.file_id.to_string().as_bytes());
        let is_path_renewed = |path: &[u8]| {
            let ends = (0..=path.len()).filter(|&end| path.get(end).is_none_or(|&byte| byte == b'/'));
            ends.filter_map(|end| self.0.get(&path[..end])).chain(id_rule).max().is_none_or(|rule| rule.is_enabled)
        };
        match &file.versions[..] {
            [] => is_path_renewed(&[]),
            versions => versions.iter().any(|version| is_path_renewed(&version.path)),
        }
    }
}

/// Returns whether `path` equals `tree_path` or lies below it. Every path lies below the empty one.
pub fn is_at_or_below(path: &[u8], tree_path: &[u8]) -> bool {
    tree_path.is_empty() || matches!(path.strip_prefix(tree_path), Some([] | [b'/', ..]))
}

/// Removes the differences of case and of Unicode composition.
pub fn normalize_text(text: &str) -> String {
    icu_normalizer::ComposingNormalizerBorrowed::new_nfc().normalize(text).to_lowercase()
}

/// Current entries in the byte order of their paths.
pub struct EntryCursor {
    records: Cursor,
    tree_path: Vec<u8>,
    view: View,
    read_count: usize,
}

impl EntryCursor {
    /// Returns the next entry.
    pub async fn read_entry(&mut self) -> Option<Entry> {
        loop {
            let (key, value) = self.records.read_record().await?;
            if is_at_or_below(&key[1..], &self.tree_path)
                && let Some(entry) = Entry::decode(&key[1..], &value)
            {
                self.read_count += 1;
                return Some(self.view.resolve_term(entry, PREFETCH_FACTOR * self.read_count).await);
            }
        }
    }

    /// Skips the paths below `path` in byte order.
    pub fn skip_to_path(&mut self, path: &[u8]) {
        self.records.skip_to_key(build_key(NAME_SECTION, path));
    }

    /// Skips the paths up to and including `path`.
    pub fn skip_past_path(&mut self, path: &[u8]) {
        self.skip_to_path(&super::tree::get_next_key(path));
    }

    /// Skips the paths up to and including all that start with `prefix`.
    pub fn skip_past_prefix(&mut self, prefix: &[u8]) {
        let mut key = build_key(NAME_SECTION, prefix);
        while key.pop_if(|byte| *byte == u8::MAX).is_some() {}
        key.last_mut().into_iter().for_each(|byte| *byte += 1);
        self.records.skip_to_key(key);
    }
}

/// Files in the order of their ids.
pub struct FileCursor(Cursor);

impl FileCursor {
    pub(crate) fn get_expired_run_expiry(&self) -> Option<u64> {
        self.0.get_expired_run_expiry()
    }

    /// Returns the next file.
    pub async fn read_file(&mut self) -> Option<ListedFile> {
        let (file_id, _) = ListedFile::split_key(&self.0.peek_record().await?.0)?;
        let mut file = ListedFile::from(file_id);
        while let Some((key, value)) = self.0.peek_record().await
            && let Some((_, key_suffix)) = ListedFile::split_key(&key).filter(|(id, _)| *id == file_id)
        {
            file.add_record(key_suffix, &value);
            self.0.skip_to_key(super::tree::get_next_key(&key));
        }
        file.sort_versions();
        Some(file)
    }
}

impl View {
    /// Returns the id of the checkpoint.
    pub fn revision_id(&self) -> Option<FileId> {
        self.snapshot.head_id
    }

    /// Fails if any query of this view or its clones may have left out a record.
    pub fn check_complete(&self) -> Result<(), ClientError> {
        self.snapshot.error.clone().map_or_else(|| self.check_runs_readable(), Err)
    }

    /// Like [`View::check_complete`], but accepts a head or manifest that is unreadable, which may be permanent.
    pub fn check_runs_readable(&self) -> Result<(), ClientError> {
        self.snapshot.log.error.as_ref().or(self.sources.first_error.get()).cloned().map_or(Ok(()), Err)
    }

    /// Fails if the account had a catalog, and the network has dropped all of it but commits and log entries that list
    /// nothing.
    pub async fn check_unexpired(&self) -> Result<(), ClientError> {
        if self.has_expired_clock() || self.have_listed_records_expired().await {
            return Err(ClientError::Catalog("the account's catalog has expired, and its paths are lost".into()));
        }
        Ok(())
    }

    async fn have_listed_records_expired(&self) -> bool {
        let Snapshot { head, migrated_records, log, .. } = &*self.snapshot;
        if head.list_runs().any(|run| run.max_expiry_ms > get_current_time_ms()) {
            return false;
        }
        // `self.sources` may have only the entries of an earlier time.
        let tables = vec![migrated_records.clone(), log.records.clone()];
        let published = Self { sources: Sources::new(&self.sources.reader, head.list_runs(), tables), ..self.clone() };
        for section in LISTED_SECTIONS {
            if published.sources.open_cursor(vec![section]).peek_record().await.is_some() {
                return false;
            }
        }
        published.has_expired_part().await && published.check_complete().is_ok()
    }

    /// Returns whether the account had a catalog, and no head or log entry is left to give its time.
    fn has_expired_clock(&self) -> bool {
        let Snapshot { head_id, ledger_log, file_ids, log, .. } = &*self.snapshot;
        let was_used = head_id.is_some() || ledger_log.end_position() > 0;
        was_used && file_ids.is_empty() && log.charges.is_empty() && self.snapshot.is_complete()
    }

    /// Lists the current entries whose paths start with `prefix`.
    pub fn list_entries(&self, prefix: &[u8]) -> EntryCursor {
        let records = self.sources.open_cursor(build_key(NAME_SECTION, prefix));
        EntryCursor { records, tree_path: Vec::new(), view: self.clone(), read_count: 0 }
    }

    /// Lists the current entries at and below `path`.
    pub fn list_tree(&self, path: &[u8]) -> EntryCursor {
        EntryCursor { tree_path: path.to_vec(), ..self.list_entries(path) }
    }

    /// Finds the current entry at `path`.
    pub async fn find_entry(&self, path: &[u8]) -> Option<Entry> {
        self.find_last_change(path).await.0
    }

    /// Like [`View::find_entry`], and returns the time of the entry or its deletion, or else zero.
    pub(crate) async fn find_last_change(&self, path: &[u8]) -> (Option<Entry>, u64) {
        let value = self.sources.get_value(build_key(NAME_SECTION, path)).await.unwrap_or_default();
        let time_ms = Rank::split_value(&value).map_or(0, |(rank, _)| rank.time_ms);
        let entry = OptionFuture::from(Entry::decode(path, &value).map(|entry| Box::pin(self.resolve_term(entry, 0))));
        (entry.await, time_ms)
    }

    /// Returns the guard for a write that depends on what this view shows.
    pub fn get_guard(&self) -> Guard {
        Guard(self.snapshot.end_position)
    }

    /// Returns whether the named upload `write_id` has listed its content, as the current or as an earlier version.
    pub async fn has_successful_write(&self, write_id: WriteId) -> bool {
        self.sources.get_value(build_key(SUCCESS_SECTION, &write_id.to_bytes())).await.is_some()
            || Box::pin(self.has_legacy_success(write_id)).await
    }

    /// Returns whether [`Change::add_empty_directory`] has added `path`.
    pub async fn has_empty_directory(&self, path: &[u8]) -> bool {
        self.sources.get_value(build_key(EMPTY_DIRECTORY_SECTION, path)).await.is_some()
    }

    /// Lists the paths of [`Change::add_empty_directory`] at and below `tree_path`. Files may have joined or replaced them.
    pub async fn list_empty_directories(&self, tree_path: &[u8]) -> Vec<Vec<u8>> {
        let records = self.sources.read_records(build_key(EMPTY_DIRECTORY_SECTION, tree_path)).await.into_iter();
        records.map(|(key, _)| key[1..].to_vec()).filter(|path| is_at_or_below(path, tree_path)).collect()
    }

    /// Lists every file with its deals and paths.
    pub fn list_files(&self) -> FileCursor {
        FileCursor(self.sources.open_cursor(vec![FILE_SECTION]))
    }

    /// Finds one file with its deals and paths.
    pub async fn find_file(&self, file_id: &FileId) -> Option<ListedFile> {
        FileCursor(self.sources.open_cursor(build_key(FILE_SECTION, &file_id.0))).read_file().await
    }

    /// Reads all rules of [`Change::set_renewal`].
    pub async fn read_renewal_rules(&self) -> RenewalRules {
        RenewalRules(self.read_settings(RENEWAL_SECTION, &[]).await)
    }

    /// Reads the results of [`Change::set_bucket`] for the names that start with `prefix`.
    pub async fn read_buckets(&self, prefix: &[u8]) -> BTreeMap<Vec<u8>, Setting> {
        self.read_settings(BUCKET_SECTION, prefix).await
    }

    async fn read_settings(&self, section: u8, prefix: &[u8]) -> BTreeMap<Vec<u8>, Setting> {
        let records = self.sources.read_records(build_key(section, prefix)).await.into_iter();
        let settings = records.filter_map(|(key, value)| Some((key[1..].to_vec(), decode_value(&value)?)));
        settings.map(|(name, (Rank { time_ms, .. }, is_enabled))| (name, Setting { time_ms, is_enabled })).collect()
    }

    /// Lists the time of each checkpoint, and what it paid for the catalog's own files. Log entries are listed one by one,
    /// and as one sum once a checkpoint has absorbed them.
    pub async fn list_charges(&self) -> Vec<(u64, Credits)> {
        let head_charges = self.snapshot.head.charges.iter();
        let mut charges =
            Vec::from_iter(head_charges.map(|it| (it.time_ms, it.previous_id.unwrap_or_default(), it.price)));
        for (key, value) in self.sources.read_records(vec![CHARGE_SECTION]).await {
            let id = key.last_chunk().map_or(FileId::ZERO, |bytes| zinvault_ledger::Hash(*bytes));
            charges.extend(decode_value(&value).map(|(rank, price)| (rank.time_ms, id, price)));
        }
        charges.sort_unstable();
        // Racing writers may store the same file, for which the account pays once.
        let (mut listed_ids, mut prices) = (std::collections::HashSet::new(), BTreeMap::<_, Credits>::new());
        for (time_ms, id, price) in charges {
            let is_for_entries = id == super::checkpoint::ENTRY_CHARGE_ID;
            if is_for_entries || listed_ids.insert(id) {
                *prices.entry((time_ms, !is_for_entries)).or_default() += price;
            }
        }
        let charges = prices.into_iter().map(|((time_ms, _), price)| (time_ms, price));
        charges.chain(self.snapshot.log.charges.iter().copied()).collect()
    }

    /// Builds the change that lists the saved `deal` under `naming`. If the catalog says so already, it adds no version.
    pub async fn describe_upload(&self, deal: &DealEntry, naming: Naming) -> Change {
        let (mut change, is_listed) = (Change::default(), self.has_upload(deal, &naming).await);
        let old_entry = OptionFuture::from(naming.path.as_deref().map(|path| self.find_entry(path))).await.flatten();
        if let Some(path) = naming.path.as_deref().filter(|_| is_listed) {
            change.keep_path(path);
        } else if !is_listed {
            let entry = naming.into_entry(&self.find_latest_deal(deal).await, 0);
            change.add_deal(deal);
            match old_entry
                .filter(|old_entry| differs_only_in_origin(old_entry, &entry) && self.check_complete().is_ok())
            {
                Some(Entry { modified_at_ms, .. }) => {
                    // Of two values with one rank, that with the greater origin wins.
                    change.keep_path(&entry.path);
                    change.repeat_entry(&Entry { modified_at_ms, ..entry });
                }
                None => change.set_entry(&entry),
            }
        }
        change
    }

    /// Returns `deal`, or the listed renewal of its file that expires last. For a new deal it reads no file.
    pub(crate) async fn find_latest_deal(&self, deal: &DealEntry) -> DealEntry {
        let runs = self.sources.runs.iter().filter(|run| run.max_expiry_ms > deal.expires_at_ms).copied().collect();
        let view = Self { sources: Sources { runs, ..self.sources.clone() }, ..self.clone() };
        let file = view.find_file(&deal.file_id).await.unwrap_or_default();
        match file.get_latest_deal().filter(|latest| latest.expires_at_ms > deal.expires_at_ms) {
            Some(&ListedDeal { sequence, price, height, recorded_at_ms, expires_at_ms, .. }) => {
                DealEntry { sequence, price, height, recorded_at_ms, expires_at_ms, ..*deal }
            }
            None => *deal,
        }
    }

    /// Returns whether the catalog is known to list `deal` under `naming` now, and no unreadable change may replace it.
    pub async fn has_upload(&self, deal: &DealEntry, naming: &Naming) -> bool {
        match &naming.path {
            Some(path) => {
                let Some(entry) = self.find_entry(path).await else { return false };
                is_unchanged(&entry, deal, &naming.attributes) && self.check_complete().is_ok()
            }
            None => self.has_deal(deal).await && Box::pin(self.has_path(&deal.file_id)).await,
        }
    }

    /// Returns whether `file_id` is the current content of any path.
    pub(crate) async fn has_path(&self, file_id: &FileId) -> bool {
        for version in self.find_file(file_id).await.unwrap_or_default().versions {
            if self.find_entry(&version.path).await.is_some_and(|entry| entry.digest.file_id == *file_id) {
                return true;
            }
        }
        false
    }

    /// Returns whether `deal` is listed. For a new deal it reads no file, since older runs cannot contain it.
    pub async fn has_deal(&self, deal: &DealEntry) -> bool {
        let runs = self.sources.runs.iter().filter(|run| run.max_expiry_ms >= deal.expires_at_ms).copied().collect();
        Sources { runs, ..self.sources.clone() }.get_value(build_deal_key(deal)).await.is_some()
    }
}

fn is_unchanged(entry: &Entry, deal: &DealEntry, attributes: &Attributes) -> bool {
    let has_deal = entry.expires_at_ms.map_or(deal.sequence == 0, |expiry_ms| expiry_ms >= deal.expires_at_ms);
    let has_attributes = match (entry.attributes.origin, attributes.origin) {
        (Origin::Manifest, Origin::LocalPath(_)) => true,
        // Earlier releases did not record `ROOT_LENGTH_KEY`, which is the only other attribute that `put` sets.
        (Origin::LocalPath(old_hash), Origin::LocalPath(new_hash)) => old_hash == new_hash,
        _ => entry.attributes == *attributes,
    };
    entry.digest.file_id == deal.file_id && has_deal && has_attributes
}

/// Returns whether `new_entry` is what `put` lists for the unchanged upload `old_entry`.
fn differs_only_in_origin(old_entry: &Entry, new_entry: &Entry) -> bool {
    old_entry.attributes.origin == Origin::Upload
        && matches!(new_entry.attributes.origin, Origin::LocalPath(_))
        && (old_entry.digest, old_entry.expires_at_ms) == (new_entry.digest, new_entry.expires_at_ms)
}
