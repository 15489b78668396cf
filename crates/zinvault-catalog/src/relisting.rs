//! Builds the changes that repeat records, so that they last as long as a renewed file or a renewal rule.

use zinvault_client::ClientError;
use zinvault_ledger::deal::DealEntry;

use super::records::{
    BUCKET_SECTION, DELETION_SECTION, EMPTY_DIRECTORY_SECTION, FILE_SECTION, NAME_SECTION, PRIVATE_ORIGIN_SECTION,
    RENEWAL_SECTION, build_key,
};
use super::tree::Record;
use super::{Change, Entry, ListedFile, View, is_at_or_below};
use crate::time::get_current_time_ms;

/// Returns whether `entry` expired with an earlier term of `file`. Its deletion may have expired too, so no renewal
/// extends it.
fn is_stale(entry: &Entry, file: &ListedFile) -> bool {
    entry.is_expired(get_current_time_ms())
        && entry.expires_at_ms < file.get_latest_deal().map(|deal| deal.expires_at_ms)
}

/// Returns the path of a record of the file section, if it is a version.
fn decode_version_path((key, value): &Record) -> Option<Vec<u8>> {
    let mut file = ListedFile::default();
    file.add_record(ListedFile::split_key(key)?.1, value);
    file.history.pop().or(file.rejected_versions.pop()).map(|version| version.path)
}

impl View {
    /// Builds the change that repeats all buckets, deletions and renewal rules, so that they last as long as renewed files.
    pub async fn copy_settings(&self) -> Change {
        let mut change = Change::default();
        for section in
            [PRIVATE_ORIGIN_SECTION, BUCKET_SECTION, DELETION_SECTION, EMPTY_DIRECTORY_SECTION, RENEWAL_SECTION]
        {
            change.append(self.copy_records(vec![section], |_| true).await);
        }
        change
    }

    /// Builds the change that repeats the versions at and below `tree_path`. A rule for it finds its files by them.
    pub async fn copy_versions(&self, tree_path: &[u8]) -> Change {
        let is_in_tree = |record: &Record| decode_version_path(record).is_some_and(|it| is_at_or_below(&it, tree_path));
        self.copy_records(vec![FILE_SECTION], is_in_tree).await
    }

    async fn copy_records(&self, prefix: Vec<u8>, is_selected: impl Fn(&Record) -> bool) -> Change {
        let (mut cursor, mut change) = (self.sources.open_cursor(prefix), Change::default());
        while let Some(record) = cursor.read_record().await {
            change.0.extend(is_selected(&record).then_some(record));
        }
        change
    }

    /// Builds the change that lists the renewal `deal`, with the file's records and its current paths.
    pub async fn describe_renewal(&self, deal: &DealEntry) -> Change {
        let mut change = self.copy_records(build_key(FILE_SECTION, &deal.file_id.0), |_| true).await;
        let (file, mut names) = (self.find_file(&deal.file_id).await.unwrap_or_default(), Change::default());
        for version in &file.versions {
            let key = build_key(NAME_SECTION, &version.path);
            let Some(value) = self.sources.get_value(key.clone()).await else { continue };
            match Entry::decode(&version.path, &value).filter(|entry| entry.digest.file_id == deal.file_id) {
                Some(entry) if is_stale(&entry, &file) => {
                    change.0.retain(|record| decode_version_path(record).is_none_or(|path| path != entry.path));
                }
                Some(entry) => {
                    let expires_at_ms = entry.expires_at_ms.max(Some(deal.expires_at_ms));
                    names.repeat_entry(&Entry { expires_at_ms, ..entry });
                }
                None => names.0.push((key.into(), value)),
            }
        }
        change.add_deal(deal);
        change.append(names);
        change
    }

    /// Returns whether the first receipt of `file` is listed, and each of its current paths until `expires_at_ms`.
    pub async fn is_listed_until(&self, file: &ListedFile, expires_at_ms: u64) -> bool {
        for version in &file.versions {
            let entry = self.find_entry(&version.path).await.filter(|entry| entry.digest.file_id == file.file_id);
            if entry.is_some_and(|entry| entry.expires_at_ms < Some(expires_at_ms) && !is_stale(&entry, file)) {
                return false;
            }
        }
        file.first_receipt.is_some()
    }

    /// Fails if a query of this view has needed an unreadable block. Unreadable heads and log entries do not count.
    pub fn check_queried_blocks(&self) -> Result<(), ClientError> {
        self.sources.first_error.get().cloned().map_or(Ok(()), Err)
    }
}
