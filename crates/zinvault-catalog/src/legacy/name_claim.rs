//! A `put` of an earlier release could take a name while the catalog was incomplete. It then left a record, `U` and
//! the name, by which readers move its files to `NAME~2` if they hide those of another local path.

use std::sync::Arc;

use crate::records::decode_value;
use crate::snapshot::Snapshot;
use crate::tree::{Run, Sources, Table};
use crate::{Catalog, Change, Entry, Origin, View};

const UNVERIFIED_NAME_SECTION: u8 = b'U';

impl Catalog {
    /// Builds the change that corrects the claims in `run`, which follows `snapshot` and `new_records`.
    pub(super) async fn verify_claims(&self, snapshot: &mut Snapshot, run: Run, new_records: &Arc<Table>) -> Change {
        let base = View { sources: self.open_sources(snapshot, new_records), ..self.build_view(Arc::default()) };
        let (commit, mut change) =
            (View { sources: Sources::new(&self.reader, [run], Vec::new()), ..base.clone() }, Change::default());
        for (key, value) in commit.sources.read_records(vec![UNVERIFIED_NAME_SECTION]).await {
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
                change.append(rename_entries(entries, key.len() - 1, &new_name, snapshot.advance_clock(0)));
            }
        }
        change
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
            Some(old_entry) => change.repeat_entry(&Entry { modified_at_ms: time_ms, ..old_entry }),
            None => change.add_deletion(&entry.path, time_ms, None),
        }
        change.repeat_entry(&Entry { path: [new_name, &entry.path[name_length..]].concat(), ..entry });
    }
    change
}
