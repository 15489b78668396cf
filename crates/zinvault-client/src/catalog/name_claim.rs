//! Keeps a commit from hiding the files that another local path has stored under the same name meanwhile.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use super::adoption::remove_change;
use super::records::NAME_SECTION;
use super::snapshot::Snapshot;
use super::tree::{PROVISIONAL_TIME_FLAG, Record, Table, split_time};
use super::{Catalog, Entry, Origin, is_at_or_below};

/// A writer's assumption that its files at and below `name` replace none of another local path.
pub(crate) struct NameClaim {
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
    pub(crate) fn claim_name(&self, name: &[u8], origin: Origin) -> Arc<NameClaim> {
        let claim = Arc::new(NameClaim { name: name.to_vec(), origin, is_revoked: false.into() });
        let mut claims = self.name_claims.lock();
        claims.retain(|claim| claim.strong_count() > 0);
        claims.push(Arc::downgrade(&claim));
        claim
    }

    /// Revokes the claims that `snapshot` contradicts, and removes the names of all revoked claims from `table`.
    pub(super) async fn check_name_claims(&self, snapshot: &Snapshot, table: &Table) {
        let claims = Vec::from_iter(self.name_claims.lock().iter().filter_map(Weak::upgrade));
        for claim in claims {
            let view = self.build_view(Arc::new(snapshot.clone()), Vec::new());
            for (key, value) in claim.list_records(table) {
                if let Some((own, current)) = Entry::decode(&key[1..], &value).zip(view.find_entry(&key[1..]).await)
                    && matches!(current.attributes.origin, origin @ Origin::LocalPath(_) if origin != claim.origin)
                    && current.digest != own.digest
                {
                    claim.mark_revoked();
                    break;
                }
            }
            if claim.is_revoked() {
                claim.list_records(table).for_each(|record| drop(remove_change(table, &record)));
            }
        }
    }
}
