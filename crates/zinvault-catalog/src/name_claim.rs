//! Keeps a commit from hiding the files that another local path has stored under the same name meanwhile.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use zinvault_ledger::catalog_log::LogPosition;

use super::adoption::remove_change;
use super::records::{NAME_SECTION, UNVERIFIED_NAME_SECTION, build_key, decode_value};
use super::snapshot::Snapshot;
use super::tree::{PROVISIONAL_TIME_FLAG, Record, Sources, Table, split_time};
use super::{Catalog, Change, Entry, Origin, View, is_at_or_below};

/// A writer's assumption that its files at and below `name` replace none of another local path.
pub struct NameClaim {
    name: Vec<u8>,
    origin: Origin,
    is_revoked: AtomicBool,
}

impl NameClaim {
    /// Returns whether the assumption has failed. The writer must then list its files again, under a new claim.
    pub fn is_revoked(&self) -> bool {
        self.is_revoked.load(Ordering::Relaxed)
    }

    pub fn mark_revoked(&self) {
        self.is_revoked.store(true, Ordering::Relaxed);
    }

    /// Lists the writer's names and deletions in `table`.
    fn list_records(&self, table: &Table) -> impl Iterator<Item = Record> + Send {
        table.list_records_below([&[NAME_SECTION], &self.name[..]].concat()).filter(|(key, value)| {
            let is_new = split_time(value).0 >= PROVISIONAL_TIME_FLAG;
            is_at_or_below(&key[1..], &self.name)
                && Entry::decode(&key[1..], value).map_or(is_new, |entry| entry.attributes.origin == self.origin)
        })
    }
}

impl Catalog {
    /// Has every commit check the claim, until the result is dropped.
    pub fn claim_name(&self, name: &[u8], origin: Origin) -> Arc<NameClaim> {
        let claim = Arc::new(NameClaim { name: name.to_vec(), origin, is_revoked: false.into() });
        let mut claims = self.name_claims.lock();
        claims.retain(|claim| claim.strong_count() > 0);
        claims.push(Arc::downgrade(&claim));
        claim
    }

    /// Revokes the claims that `snapshot` contradicts, and removes the names of all revoked claims from `table`.
    ///
    /// A claim that an unreadable part may contradict gets a record in `table`. `snapshot` then becomes incomplete, so
    /// that the commit leaves the check to its readers.
    pub(crate) async fn check_name_claims(&self, snapshot: &mut Snapshot, table: &Table) {
        let claims = Vec::from_iter(self.name_claims.lock().iter().filter_map(Weak::upgrade));
        for claim in claims {
            let view = self.build_view(Arc::new(snapshot.clone()), Vec::new());
            for (key, value) in claim.list_records(table) {
                if let Some((own, current)) = Entry::decode(&key[1..], &value).zip(view.find_entry(&key[1..]).await)
                    && is_hidden_by(&current, &own)
                {
                    claim.mark_revoked();
                    break;
                }
            }
            if claim.is_revoked() {
                claim.list_records(table).for_each(|record| drop(remove_change(table, &record)));
            } else if let (Err(error), true) = (view.check_complete(), snapshot.has_log) {
                let mut change = Change::default();
                change.add_record(build_key(UNVERIFIED_NAME_SECTION, &claim.name), 0, 0, &claim.origin);
                table.insert_records(change.0);
                snapshot.log.error.get_or_insert(error);
            }
        }
    }

    /// Like [`Snapshot::apply_commits`], and checks the claims that their writers could not. It adds to `new_records`.
    pub(crate) async fn verify_and_apply_commits(
        &self,
        snapshot: &mut Snapshot,
        position: LogPosition,
        new_records: &Arc<Table>,
    ) -> Change {
        let mut orders = Change::default();
        while snapshot.has_unverified_commit
            && let Some(next_commit) = snapshot.unplaced_runs.pop_if(|(mark, _)| mark.position <= position)
        {
            let base = self.build_view(Arc::new(snapshot.clone()), vec![new_records.clone()]);
            let later_commits = std::mem::replace(&mut snapshot.unplaced_runs, vec![next_commit]);
            orders.0.extend(snapshot.apply_commits(position).0);
            snapshot.unplaced_runs = later_commits;
            let run = snapshot.head.idle_runs.last().copied();
            let commit = View { sources: Sources::new(&self.reader, run, Vec::new()), ..base.clone() };
            let mut claims = commit.sources.open_cursor(vec![UNVERIFIED_NAME_SECTION]);
            while let Some((key, value)) = claims.read_record().await {
                let Some((_, origin)) = decode_value::<Origin>(&value) else { continue };
                let (mut cursor, mut entries, mut has_conflict) = (commit.list_tree(&key[1..]), Vec::new(), false);
                while let Some(entry) = cursor.read_entry().await {
                    let old_entry = base.find_entry(&entry.path).await;
                    if entry.attributes.origin == origin {
                        has_conflict |= old_entry.as_ref().is_some_and(|old_entry| is_hidden_by(old_entry, &entry));
                        entries.push((entry, old_entry));
                    }
                }
                if has_conflict {
                    let new_name = find_free_name(&base, &key[1..], origin).await;
                    let change = rename_entries(entries, key.len() - 1, &new_name, snapshot.advance_clock(0));
                    new_records.insert_records(change.0);
                }
            }
        }
        orders.0.extend(snapshot.apply_commits(position).0);
        orders
    }
}

/// Returns whether `new_entry` would replace `entry` with a file of another local path.
fn is_hidden_by(entry: &Entry, new_entry: &Entry) -> bool {
    matches!(entry.attributes.origin, origin @ Origin::LocalPath(_) if origin != new_entry.attributes.origin)
        && entry.digest != new_entry.digest
}

/// Finds the first of `NAME~2`, `NAME~3` and so on that has no entries but those of `origin`.
async fn find_free_name(view: &View, name: &[u8], origin: Origin) -> Vec<u8> {
    let mut copy_number = 1;
    'names: loop {
        copy_number += 1;
        let candidate = [name, format!("~{copy_number}").as_bytes()].concat();
        let mut entries = view.list_tree(&candidate);
        while let Some(entry) = entries.read_entry().await {
            if entry.attributes.origin != origin {
                continue 'names;
            }
        }
        return candidate;
    }
}

/// Replaces the first `name_length` bytes of each path by `new_name`, and gives the old path its old entry again.
fn rename_entries(entries: Vec<(Entry, Option<Entry>)>, name_length: usize, new_name: &[u8], time_ms: u64) -> Change {
    let mut change = Change::default();
    for (entry, old_entry) in entries {
        match old_entry {
            Some(old_entry) => change.set_entry(&Entry { modified_at_ms: time_ms, ..old_entry }),
            None => change.remove_entry(&entry.path, time_ms),
        }
        change.set_entry(&Entry { path: [new_name, &entry.path[name_length..]].concat(), ..entry });
    }
    change
}
