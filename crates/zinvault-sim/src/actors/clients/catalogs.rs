//! The traffic with which gateways keep their accounts' catalogs: an entry in each deal, and commits.
//!
//! A commit is the upload of a small file, followed by an account record that names it.

use std::collections::BTreeSet;

use rand::Rng;
use rand::seq::IteratorRandom;
use zinvault_ledger::batch::Batch;
use zinvault_ledger::catalog_log::AttachedEntry;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::ids::AccountId;
use zinvault_ledger::records::{AccountAction, AccountRecord, Signed};

use super::Arrival;
use crate::world::{World, make_signer, trust_batch};

const ENTRY_BYTES: u16 = 256;
const COMMIT_BYTES: u64 = 2_048;
/// The length of the log at which a gateway compacts it.
const COMMIT_LOCATION_COUNT: usize = 32;

/// Builds the entry that names an uploaded file, if the run has catalog traffic.
pub(super) fn build_entry(world: &mut World) -> Option<AttachedEntry> {
    world.config.has_catalog_traffic.then(|| AttachedEntry {
        file_id: world.content.get_file_digest(ENTRY_BYTES.into()).file_id,
        size: ENTRY_BYTES,
    })
}

/// The commits that are scheduled or under way. An account has one at a time.
#[derive(Default)]
pub(super) struct Commits {
    account_keys: BTreeSet<PublicKey>,
    scheduled: Vec<Arrival>,
}

impl Commits {
    /// Takes the commits whose upload starts now.
    pub fn take_due_commits(&mut self, now_ms: u64) -> Vec<Arrival> {
        self.scheduled.extract_if(.., |commit| commit.time_ms <= now_ms).collect()
    }

    pub fn handle_receipt(&mut self, world: &mut World, arrival: Arrival) {
        let key = arrival.account_key;
        let account = world.final_state.get_account(&AccountId::from_first_key(&key));
        let is_log_long = account.is_some_and(|account| account.catalog_log.locations.len() >= COMMIT_LOCATION_COUNT);
        if arrival.is_commit {
            submit_commit(world, key);
            self.account_keys.remove(&key);
        } else if is_log_long && world.config.has_catalog_traffic && self.account_keys.insert(key) {
            let time_unit_ms = world.config.parameters.time_unit_ms;
            let time_ms = world.now_ms() + world.random.random_range(time_unit_ms / 2..time_unit_ms);
            self.scheduled.push(Arrival { time_ms, size: COMMIT_BYTES, is_commit: true, ..arrival });
        }
    }
}

/// Gives the account record to a random synced node. If it is lost, a later commit absorbs the same entries.
fn submit_commit(world: &mut World, key: PublicKey) -> Option<()> {
    let manifest = world.content.get_file_digest(COMMIT_BYTES).file_id;
    let node = world.nodes.iter().filter(|node| node.get_synced_view().is_some()).choose(&mut world.random)?;
    let account_id = AccountId::from_first_key(&key);
    let state = &node.get_synced_view()?.finalized.state;
    let account = state.get_account(&account_id)?;
    let action =
        AccountAction::CommitCatalog { manifest, absorbed_end: account.catalog_log.end_position(), new_key: None };
    let body = AccountRecord { account_id, nonce: account.nonce, action };
    let batch = trust_batch(Batch::Account(Signed { body, signer: make_signer(key) }));
    world.call_engine(node.index, |engine, now_ms| drop(engine.submit_batch(now_ms, batch)))
}
