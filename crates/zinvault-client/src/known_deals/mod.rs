//! Lets a long-running client skip the look-up of a new file, because it knows all deals of the account.
//!
//! It learns them from its own receipts and from the account's [`crate::DealHistory`], and checks regularly against a
//! final state that none is missing. See `journal/decisions/known-deals.md`.

mod account;

use std::collections::HashMap;
use std::sync::Weak;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use zinvault_ledger::balance::BalanceCause;
use zinvault_ledger::ids::{AccountId, FileId, Tick};
use zinvault_upload::ChainPosition;

use self::account::{AccountDeals, PaidState};
use crate::Client;
use crate::receipt::Receipt;

/// A deal's lifetime counts from the state that clears it, so an older state clears nothing.
const MAX_STATE_AGE_TICKS: Tick = 5;
/// The states of all active accounts are read together, at this interval.
const REFRESH_TIME_UNITS: u32 = 2;
/// An account is active for this long after an upload.
const ACTIVE_TIME_UNITS: u32 = 360;
/// The files and deals of all accounts that are kept, in about 70 MB. Beyond it, the largest account's are dropped.
const MAX_ITEM_COUNT: usize = 4 << 20;
/// An account with more files is not imported.
const MAX_IMPORTED_FILES: usize = 1 << 20;
/// The time units between the first two imports of an account. Each further one waits twice as long.
const FIRST_IMPORT_DELAY_UNITS: u32 = 4;
const MAX_IMPORT_DOUBLINGS: u32 = 11;
/// An import may take this many time units.
const IMPORT_TIMEOUT_UNITS: u32 = 60;

struct TrackedAccount {
    deals: AccountDeals,
    upload_time: Instant,
    import_count: u32,
    next_import_time: Instant,
}

/// The accounts for which [`Client::start_lookup`] has been called.
#[derive(Default)]
pub(crate) struct KnownDeals(Mutex<HashMap<AccountId, TrackedAccount>>);

impl KnownDeals {
    /// Adds the deal of `receipt`, if its account is tracked.
    pub fn add_receipt(&self, receipt: &Receipt) {
        let entry = receipt.entry();
        let price = entry.price.saturating_add(receipt.catalog_entry_price());
        self.update_deals(&entry.account_id, |deals| {
            deals.add_deal(&entry.file_id, entry.compute_deal_id(), entry.height, price);
        });
    }

    fn update_deals(&self, account_id: &AccountId, update: impl FnOnce(&mut AccountDeals)) {
        if let Some(account) = self.0.lock().get_mut(account_id) {
            update(&mut account.deals);
        }
    }

    /// Lists the accounts that have had an upload within `duration`, and enforces [`MAX_ITEM_COUNT`].
    fn list_active_accounts(&self, duration: Duration) -> Vec<AccountId> {
        let mut accounts = self.0.lock();
        if accounts.values().map(|account| account.deals.count_items()).sum::<usize>() > MAX_ITEM_COUNT
            && let Some(largest) = accounts.values_mut().max_by_key(|account| account.deals.count_items())
        {
            largest.deals = AccountDeals::default();
        }
        accounts.iter().filter(|(_, account)| account.upload_time.elapsed() < duration).map(|(id, _)| *id).collect()
    }

    /// Selects an active account that lacks deals, and schedules its next import.
    fn take_due_import(&self, time_unit: Duration) -> Option<AccountId> {
        let (now, mut accounts) = (Instant::now(), self.0.lock());
        let (account_id, account) = accounts.iter_mut().find(|(_, account)| {
            account.deals.lacks_deals()
                && account.next_import_time <= now
                && account.upload_time.elapsed() < ACTIVE_TIME_UNITS * time_unit
        })?;
        let delay_units = FIRST_IMPORT_DELAY_UNITS << account.import_count.min(MAX_IMPORT_DOUBLINGS);
        (account.import_count, account.next_import_time) = (account.import_count + 1, now + delay_units * time_unit);
        Some(*account_id)
    }
}

/// What the known deals say about a file.
pub(crate) enum Absence {
    /// The account has no deal for the file up to this position.
    Proven(ChainPosition),
    /// A current state may prove it.
    NeedsState,
    NeedsLookup,
}

impl Client {
    /// Checks `file_id` against the known deals, without I/O, and tracks the account from now on.
    pub(crate) fn check_known_deals(&self, file_id: &FileId, account_id: AccountId) -> Absence {
        if !self.network().parameters().has_balance_totals() {
            return Absence::NeedsLookup;
        }
        let (now, position) = (Instant::now(), self.light_client.status.borrow().to_position());
        let mut accounts = self.known_deals.0.lock();
        let account = accounts.entry(account_id).or_insert_with(|| TrackedAccount {
            deals: AccountDeals::default(),
            upload_time: now,
            import_count: 0,
            next_import_time: now,
        });
        account.upload_time = now;
        match account.deals.find_absence(file_id) {
            Some(PaidState { height, tick, .. }) if position.finalized_tick <= tick + MAX_STATE_AGE_TICKS => {
                Absence::Proven(ChainPosition { finalized_height: height, finalized_tick: tick, ..position })
            }
            _ if account.deals.lacks_deals() || account.deals.has_file(file_id) => Absence::NeedsLookup,
            _ => Absence::NeedsState,
        }
    }

    /// Compares the known deals of `account_id` with a near node's proof of a final state.
    pub(crate) async fn refresh_known_deals(&self, account_id: AccountId) {
        if let Ok(entry) = self.state.unconfirmed_accounts.run_query(account_id).await
            && let Some(state) = convert_to_paid_state(entry)
        {
            self.known_deals.update_deals(&account_id, |deals| deals.add_state(state));
        }
    }

    async fn import_deals(&self, account_id: AccountId) -> Option<()> {
        let history = self.find_deal_history(&account_id)?;
        let (file_ids, paid_credits) = history.list_paid_files(&account_id, MAX_IMPORTED_FILES).await?;
        // A quorum confirms that this state is current, so it has every listed deal.
        let state = convert_to_paid_state(self.state.accounts.run_query(account_id).await.ok()?)?;
        self.known_deals.update_deals(&account_id, |deals| deals.import_deals(&file_ids, paid_credits, state));
        Some(())
    }
}

fn convert_to_paid_state((origin, account): crate::chain::AccountEntry) -> Option<PaidState> {
    let paid_credits = -account?.balance_totals.get_total(BalanceCause::Storage);
    Some(PaidState { height: origin.height, tick: origin.tick, paid_credits })
}

/// Keeps the states of the active accounts recent, until `client` is dropped.
pub(crate) async fn refresh_states(client: Weak<Client>, time_unit: Duration) {
    loop {
        tokio::time::sleep(REFRESH_TIME_UNITS * time_unit).await;
        let Some(client) = client.upgrade() else { return };
        let account_ids = client.known_deals.list_active_accounts(ACTIVE_TIME_UNITS * time_unit);
        let refreshes = account_ids.into_iter().map(|account_id| client.refresh_known_deals(account_id));
        drop(tokio::time::timeout(time_unit, futures::future::join_all(refreshes)).await);
    }
}

/// Imports the deals that other processes have made, one account at a time, until `client` is dropped.
pub(crate) async fn import_histories(client: Weak<Client>, time_unit: Duration) {
    loop {
        tokio::time::sleep(time_unit).await;
        while let Some(client) = client.upgrade()
            && let Some(account_id) = client.known_deals.take_due_import(time_unit)
        {
            tokio::time::timeout(IMPORT_TIMEOUT_UNITS * time_unit, Box::pin(client.import_deals(account_id)))
                .await
                .ok();
        }
    }
}
