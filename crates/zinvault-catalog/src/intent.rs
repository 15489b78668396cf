//! Tells other writers that an outbox may replace published content.
//!
//! A write of a path's current content is skipped and leaves no record, so the guard of a killed process's change
//! would still hold. A writer thus saves an *intent* in the log before its outbox gets a replacement, and the commit
//! of that outbox closes it. No write is skipped that an open intent covers.
//!
//! The key of an intent is `I`, a time, a nonce and a root name. It covers the paths at and below that name whose
//! content is not newer than that time. Its value says whether it is closed.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use tokio::sync::{OnceCell, RwLockReadGuard};
use zinvault_client::ClientError;
use zinvault_ledger::catalog_log::MAX_LOG_LOCATIONS;
use zinvault_ledger::ids::Credits;

use super::records::{INTENT_SECTION, NAME_SECTION, decode_value, get_root_name};
use super::snapshot::{NEWEST_MANIFEST_TIME_MS, Snapshot};
use super::tree::{PROVISIONAL_TIME_FLAG, Record, split_time};
use super::write::LogEntry;
use super::{Catalog, Change, Entry, StampedWrite, View};

/// Covers every path. Each intent waits for a receipt, so an outbox uses this name from its second root name on.
const WILDCARD_ROOT_NAME: &[u8] = b"/";

#[derive(Clone)]
pub(crate) struct Intent {
    max_time_ms: u64,
    nonce: [u8; 8],
    root_name: Vec<u8>,
}

/// The intents that are open in one snapshot.
pub(crate) type OpenIntents = Arc<OnceCell<Vec<Intent>>>;

/// The latest intent of the outbox's active table for each root name: its time, and whether the log has it.
pub(crate) type OwnIntents = HashMap<Vec<u8>, (u64, bool)>;

impl Intent {
    fn to_key(&self) -> Vec<u8> {
        [&[INTENT_SECTION][..], &self.max_time_ms.to_be_bytes(), &self.nonce, &self.root_name].concat()
    }

    fn from_key(key: &[u8]) -> Option<Self> {
        let (time, rest) = key.get(1..)?.split_first_chunk()?;
        let (&nonce, root_name) = rest.split_first_chunk()?;
        Some(Self { max_time_ms: u64::from_be_bytes(*time), nonce, root_name: root_name.to_vec() })
    }

    fn to_change(&self, is_closed: bool) -> Change {
        let mut change = Change::default();
        change.add_record(self.to_key(), 0, 0, &is_closed);
        change
    }
}

/// Returns whether the log has an intent that covers `root_name` up to `max_time_ms`, or `None` if none was sent.
fn find_intent_state(intents: &OwnIntents, root_name: &[u8], max_time_ms: u64) -> Option<bool> {
    let candidates = [root_name, WILDCARD_ROOT_NAME].into_iter().filter_map(|name| intents.get(name));
    candidates.filter_map(|&(time_ms, is_saved)| (time_ms >= max_time_ms).then_some(is_saved)).max()
}

fn is_closed(value: &[u8]) -> bool {
    matches!(decode_value(value), Some((_, true)))
}

impl View {
    /// Returns whether an unpublished change of another process may replace `entry`.
    pub(crate) async fn has_open_intent(&self, entry: &Entry) -> bool {
        let list_open_intents = || async {
            let (mut published, mut intents) = (self.sources.clone(), Vec::new());
            published.tables = vec![self.snapshot.log.records.clone()];
            let mut cursor = published.open_cursor(vec![INTENT_SECTION]);
            while let Some((key, value)) = cursor.read_record().await {
                intents.extend(Intent::from_key(&key).filter(|_| !is_closed(&value)));
            }
            self.check_queried_blocks().map(|()| intents)
        };
        let Ok(intents) = self.snapshot.open_intents.get_or_try_init(list_open_intents).await else { return true };
        for intent in intents {
            if entry.modified_at_ms <= intent.max_time_ms
                && (intent.root_name == get_root_name(&entry.path) || intent.root_name == WILDCARD_ROOT_NAME)
                && !self.sources.get_value(intent.to_key()).await.is_some_and(|value| is_closed(&value))
            {
                return true;
            }
        }
        false
    }

    /// Returns the root name of the path whose content the new `record` replaces or deletes.
    async fn find_replaced_root<'a>(&self, (key, value): &'a Record) -> Option<&'a [u8]> {
        let is_new = self.snapshot.has_log && split_time(value).0 >= PROVISIONAL_TIME_FLAG;
        let path = key.strip_prefix(&[NAME_SECTION]).filter(|_| is_new)?;
        let old_entry = Entry::decode(path, &self.sources.get_value(key.to_vec()).await?)?;
        Entry::decode(path, value).is_none_or(|entry| entry.digest != old_entry.digest).then(|| get_root_name(path))
    }
}

impl Catalog {
    /// Saves the intents that `records` need if they are applied to the published state of `view`.
    ///
    /// Returns whether the log has them all, and a lock that keeps them open until `records` are in the outbox.
    pub(crate) async fn save_intents(
        &self,
        view: &View,
        records: &[Record],
    ) -> (bool, RwLockReadGuard<'_, OwnIntents>) {
        let (max_time_ms, mut root_names) = (view.snapshot.get_clock().max(NEWEST_MANIFEST_TIME_MS), BTreeSet::new());
        for record in records {
            root_names.extend(view.find_replaced_root(record).await);
        }
        let list_uncovered_names = |intents: &OwnIntents| {
            let is_uncovered = |name: &&[u8]| find_intent_state(intents, name, max_time_ms).is_none();
            Vec::from_iter(root_names.iter().copied().filter(is_uncovered))
        };
        let mut intents = self.own_intents.read().await;
        if !list_uncovered_names(&intents).is_empty() {
            drop(intents);
            let mut locked_intents = self.own_intents.write().await;
            while let Some(name) = list_uncovered_names(&locked_intents).pop() {
                let root_name = if locked_intents.keys().all(|it| it == name) { name } else { WILDCARD_ROOT_NAME };
                let intent = Intent { max_time_ms, nonce: rand::random(), root_name: root_name.to_vec() };
                let is_saved = can_append_entry(&view.snapshot) && Box::pin(self.save_intent(&intent)).await;
                locked_intents.insert(intent.root_name, (max_time_ms, is_saved));
            }
            intents = locked_intents.downgrade();
        }
        (root_names.iter().all(|name| find_intent_state(&intents, name, max_time_ms) == Some(true)), intents)
    }

    /// The outbox gets the closing record first, so that a process that adopts it closes the intent.
    async fn save_intent(&self, intent: &Intent) -> bool {
        self.outbox.append_records(intent.to_change(true).0, Vec::new()).await.is_ok()
            && self.try_append_entry(intent.to_change(false)).await
    }

    /// Returns the price of the intents that `records` need, and their closing records. `snapshot` gets their entries.
    pub(crate) async fn quote_intents(
        &self,
        snapshot: &mut Snapshot,
        records: impl Iterator<Item = Record>,
    ) -> Result<(Credits, Change), ClientError> {
        let (view, mut root_names) = (self.build_view(Arc::new(snapshot.clone()), Vec::new()), BTreeSet::new());
        for record in records {
            root_names.extend(view.find_replaced_root(&record).await.map(<[u8]>::to_vec));
        }
        let (mut total_price, mut closing_records) = (0, Change::default());
        root_names.retain(|_| can_append_entry(snapshot));
        // Any name may be the first to be replaced, and the longest costs the most.
        let wildcard_name = (root_names.len() > 1).then(|| WILDCARD_ROOT_NAME.to_vec());
        for root_name in root_names.into_iter().max_by_key(Vec::len).into_iter().chain(wildcard_name) {
            let intent = Intent { max_time_ms: 0, nonce: [0; 8], root_name };
            let stamped: StampedWrite = self.begin_write(intent.to_change(false).into()).as_stamped().clone();
            let price = self.store.compute_entry_price(self.encrypt_entry(stamped.clone(), None)?.len() as u64);
            let time_ms = snapshot.advance_clock(0);
            snapshot
                .log
                .records
                .insert_records(LogEntry { stamped, deal: None }.evaluate_at(&view.sources, time_ms).await.0);
            snapshot.log.charges.push((time_ms, price));
            closing_records.append(intent.to_change(true));
            total_price += price;
        }
        Ok((total_price, closing_records))
    }
}

/// Only a commit makes room in a full log, so a writer must not wait for an entry then.
pub(crate) fn can_append_entry(snapshot: &Snapshot) -> bool {
    snapshot.ledger_log.count_locations() < MAX_LOG_LOCATIONS
}
