//! Watches when the accounts' files expire, and renews them if the configuration says so.
//!
//! It always renews a catalog that a paid file would outlive.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use zinvault_archive::{Archive, ArchiveError, Expiries, RenewalOptions};
use zinvault_catalog::Entry;
use zinvault_client::Client;
use zinvault_client::term::compute_renewal_window_ms;
use zinvault_client::time::{format_timestamp, get_current_time_ms};
use zinvault_client::wire::{ErrorCode, WireError};
use zinvault_ledger::ids::AccountId;

use crate::accounts::Accounts;
use crate::authorization::Grant;

/// A failed renewal is tried at least this often before its file expires.
const CHECKS_PER_WINDOW: u64 = 8;
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(6 * 3600);
/// The first delay after a failure, in time units. It doubles up to the normal interval.
const RETRY_TIME_UNITS: u32 = 6;
const UPLOAD_TIMEOUT_TIME_UNITS: u32 = 360;
/// Each reads a whole catalog.
const MAX_CONCURRENT_SCANS: usize = 2;

/// What the last check found for one account, or for several.
#[derive(Clone, Default)]
struct Finding {
    expiring_count: usize,
    first_expiry_ms: Option<u64>,
    expired_count: usize,
    catalog_expiry_ms: Option<u64>,
    error: Option<String>,
}

impl Finding {
    fn merge_with(self, other: &Self) -> Self {
        Self {
            expiring_count: self.expiring_count + other.expiring_count,
            first_expiry_ms: self.first_expiry_ms.into_iter().chain(other.first_expiry_ms).min(),
            expired_count: self.expired_count + other.expired_count,
            catalog_expiry_ms: self.catalog_expiry_ms.into_iter().chain(other.catalog_expiry_ms).min(),
            error: self.error.or_else(|| other.error.clone()),
        }
    }

    fn format_warning(&self) -> Option<String> {
        let describe_expiring =
            |time_ms| format!("{} files expire soon, the first at {}", self.expiring_count, format_timestamp(time_ms));
        let parts = [
            self.first_expiry_ms.map(describe_expiring),
            (self.expired_count > 0).then(|| format!("{} files have expired", self.expired_count)),
            self.catalog_expiry_ms
                .map(|time_ms| format!("a part of the catalog expires at {}", format_timestamp(time_ms))),
            self.error.clone(),
        ];
        parts.into_iter().flatten().reduce(|text, part| format!("{text}; {part}"))
    }
}

pub(crate) struct RenewalService {
    archives: Vec<Archive>,
    is_automatic: bool,
    findings: Mutex<BTreeMap<AccountId, Finding>>,
    /// The last known `retention_ms`. A lower one makes the next checks due sooner.
    term_ms: watch::Sender<u64>,
    scan_permits: Semaphore,
    /// One account renews at a time, since each run has its own bound on temporary files.
    renewal_lock: tokio::sync::Mutex<()>,
}

impl RenewalService {
    /// It also covers the files whose receipts an administrator has put into `data_directory/receipts`.
    pub fn new(client: &Arc<Client>, accounts: &Accounts, data_directory: &Path, is_automatic: bool) -> Self {
        let open_archive =
            |key: &Arc<_>| Archive::new(client.clone(), Arc::clone(key), &data_directory.join("receipts"));
        Self {
            archives: accounts.list_keys().map(open_archive).collect(),
            is_automatic,
            findings: Mutex::default(),
            term_ms: watch::Sender::new(u64::MAX),
            scan_permits: Semaphore::new(MAX_CONCURRENT_SCANS),
            renewal_lock: Default::default(),
        }
    }

    /// Describes the files of one account that expire soon or have expired.
    pub fn get_account_warning(&self, account_id: &AccountId) -> Option<String> {
        self.findings.lock().get(account_id)?.format_warning()
    }

    /// Like [`RenewalService::get_account_warning`] for all accounts, without the errors that name them or their files.
    pub fn get_public_warning(&self) -> Option<String> {
        let total = self.findings.lock().values().fold(Finding::default(), Finding::merge_with);
        let error =
            total.error.as_ref().map(|_| "checking or renewing an account's files failed; see /v1/account".into());
        Finding { error, ..total }.format_warning()
    }

    /// Returns the expiry for a new path of the file of `entry`, after a renewal unless most of its term is left.
    pub async fn ensure_most_of_term(&self, grant: &Grant, entry: &Entry) -> Result<u64, WireError> {
        let archive = self.archives.iter().find(|it| it.account.id == grant.key.id).expect("the account is configured");
        let term_ms = archive.client.get_recent_parameters().await.retention_ms;
        if let Some(expiry_ms) = entry.expires_at_ms.filter(|&it| it > get_current_time_ms() + term_ms / 2) {
            return Ok(expiry_ms);
        }
        let timeout = UPLOAD_TIMEOUT_TIME_UNITS * archive.client.network().time_unit();
        let renewal =
            Box::pin(archive.ensure_most_of_term(entry.digest.file_id, timeout)).map_err(|error| match error {
                ArchiveError::Client(error) => error.into(),
                error => WireError::new(ErrorCode::Unavailable, error),
            });
        let deal = grant.pay_for(archive.client.network().compute_price(entry.digest.size), renewal).await?;
        Ok(Box::pin(archive.catalog()?.publish_changes()).await.map(|()| deal.expires_at_ms)?)
    }

    /// Checks each account regularly. Never returns.
    pub async fn run_checks(&self) {
        tokio::join!(self.watch_term(), join_all(self.archives.iter().map(|archive| self.watch_account(archive))));
        std::future::pending().await
    }

    async fn watch_term(&self) {
        let Some(archive) = self.archives.first() else { return };
        loop {
            tokio::time::sleep(RETRY_TIME_UNITS * archive.client.network().time_unit()).await;
            self.refresh_term(archive).await;
        }
    }

    async fn refresh_term(&self, archive: &Archive) -> u64 {
        let term_ms = archive.client.get_recent_parameters().await.retention_ms;
        self.term_ms.send_if_modified(|known_term_ms| std::mem::replace(known_term_ms, term_ms) != term_ms);
        term_ms
    }

    async fn watch_account(&self, archive: &Archive) {
        let (account_id, time_unit) = (archive.account.id, archive.client.network().time_unit());
        let mut retry_delay = RETRY_TIME_UNITS * time_unit;
        loop {
            let term_ms = self.refresh_term(archive).await;
            let window_ms = compute_renewal_window_ms(term_ms);
            let error = Box::pin(self.check_account(archive, window_ms)).await.err().map(|error| error.to_string());
            let mut delay = Duration::from_millis(window_ms / CHECKS_PER_WINDOW).min(MAX_CHECK_INTERVAL).max(time_unit);
            (delay, retry_delay) = match error {
                Some(_) => (delay.min(retry_delay), delay.min(2 * retry_delay)),
                None => (delay, RETRY_TIME_UNITS * time_unit),
            };
            self.findings.lock().entry(account_id).or_default().error = error;
            if let Some(warning) = self.get_account_warning(&account_id) {
                tracing::warn!(%account_id, "{warning}");
            }
            drop(
                tokio::time::timeout(delay, self.term_ms.subscribe().wait_for(|&new_term_ms| new_term_ms < term_ms))
                    .await,
            );
        }
    }

    async fn check_account(&self, archive: &Archive, window_ms: u64) -> Result<(), ArchiveError> {
        let end_ms = get_current_time_ms().saturating_add(window_ms);
        let (expiries, completeness) = self.scan_account(archive, end_ms).await?;
        let file_ids = if self.is_automatic { expiries.list_renewable_ids() } else { Vec::new() };
        if file_ids.is_empty() && !expiries.catalog_terms.is_due() {
            return completeness;
        }
        let _guard = self.renewal_lock.lock().await;
        let timeout = UPLOAD_TIMEOUT_TIME_UNITS * archive.client.network().time_unit();
        let options =
            RenewalOptions { end_ms, renews_withheld_files: false, is_forced: false, saves_receipts: false, timeout };
        let last_result = Mutex::new(Ok(()));
        let report_file = |file_id, result| match result {
            Ok(_) => tracing::debug!(%file_id, "renewed a file"),
            Err(error) => *last_result.lock() = Err(error),
        };
        archive.renew_files(&file_ids, options, &report_file).await?;
        last_result.into_inner().and(self.scan_account(archive, end_ms).await?.1)
    }

    /// Updates the account's finding. Returns what expires, and an error if that may be incomplete.
    async fn scan_account(
        &self,
        archive: &Archive,
        end_ms: u64,
    ) -> Result<(Expiries, Result<(), ArchiveError>), ArchiveError> {
        let _permit = self.scan_permits.acquire().await;
        let view = archive.catalog()?.fetch_view().await?;
        let expiries = archive.find_expiries(&view, end_ms).await?;
        let Expiries { expired_files, failures, catalog_terms, .. } = &expiries;
        let expiry_times = expiries.list_renewable_files().map(|file| file.expires_at_ms);
        let mut findings = self.findings.lock();
        let finding = findings.entry(archive.account.id).or_default();
        finding.expiring_count = expiries.list_renewable_files().count();
        finding.first_expiry_ms = expiry_times.min();
        finding.expired_count = expired_files.len();
        finding.catalog_expiry_ms = expiries.catalog_expiry_ms;
        let completeness = failures.first().map_or_else(|| view.check_complete(), |(_, error)| Err(error.clone()));
        let completeness = completeness.and(catalog_terms.error.clone().map_or(Ok(()), Err));
        Ok((expiries, completeness.map_err(ArchiveError::from)))
    }
}
