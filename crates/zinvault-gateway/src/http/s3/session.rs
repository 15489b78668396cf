//! One authenticated request with its account's catalog.

use std::collections::HashSet;
use std::sync::Arc;

use parking_lot::Mutex;
use s3s::dto::Owner;
use s3s::{S3Request, S3Result, s3_error};
use zinvault_catalog::{Catalog, Entry, Guard, PendingWrite, View, Write};
use zinvault_client::ClientError;
use zinvault_client::time::get_current_time_ms;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::AccountId;

use super::authorization::get_grant;
pub(super) use super::keys::build_path;
use super::object::get_header;
use super::{Backend, to_s3_error};
use crate::authorization::Grant;

/// An expired object counts as absent, so that a client's next sync stores it again.
pub(super) fn is_live(entry: &Entry) -> bool {
    !entry.is_expired(get_current_time_ms())
}

pub(super) async fn has_objects(view: &View, bucket: &str) -> bool {
    let mut entries = view.list_entries(&build_path(bucket, ""));
    while let Some(entry) = entries.read_entry().await {
        if is_live(&entry) {
            return true;
        }
    }
    false
}

/// Accepts only the version id that S3 gives the objects of a bucket without versioning.
pub(super) fn check_version_id(version_id: Option<&str>) -> S3Result {
    match version_id {
        None | Some("null") => Ok(()),
        Some(_) => Err(s3_error!(NotImplemented, "versionId is not implemented; see `zinvault ls --versions`")),
    }
}

/// The paths with a conditional upload that has no receipt yet.
#[derive(Default)]
pub(super) struct PathLocks {
    claimed_paths: Mutex<HashSet<(AccountId, Vec<u8>)>>,
}

/// Keeps a second conditional upload to a path from paying for a file whose condition would then fail.
pub(super) struct PathClaim<'a>(&'a PathLocks, (AccountId, Vec<u8>));

impl Drop for PathClaim<'_> {
    fn drop(&mut self) {
        self.0.claimed_paths.lock().remove(&self.1);
    }
}

impl PathLocks {
    pub fn claim_path(&self, account_id: AccountId, path: &[u8]) -> S3Result<PathClaim<'_>> {
        if !self.claimed_paths.lock().insert((account_id, path.to_vec())) {
            return Err(s3_error!(ConditionalRequestConflict, "another conditional upload to this key is pending"));
        }
        Ok(PathClaim(self, (account_id, path.to_vec())))
    }
}

pub(super) struct Session<'a> {
    pub backend: &'a Backend,
    pub grant: Grant,
    pub catalog: &'a Arc<Catalog>,
    /// The catalog at the start of the request.
    pub view: View,
}

impl Backend {
    /// Returns the catalog of the account of `request`, without waiting for the network.
    pub(super) fn find_catalog<T>(&self, request: &S3Request<T>) -> S3Result<&Arc<Catalog>> {
        Ok(self.services.uploads.get_catalog(&get_grant(request)?.key.id))
    }

    pub(super) async fn open_session<T>(&self, request: &S3Request<T>) -> S3Result<Session<'_>> {
        self.check_host(request, self.open_account(get_grant(request)?).await).await
    }

    /// Does not wait for the network, during which a running completion would end.
    pub(super) async fn open_session_to_abort<T>(&self, request: &S3Request<T>) -> S3Result<Session<'_>> {
        match self.check_host(request, self.open_local_session(get_grant(request)?)).await {
            Ok(session) => Ok(session),
            Err(_) => self.open_session(request).await,
        }
    }

    async fn check_host<'a, T>(&self, request: &S3Request<T>, session: Session<'a>) -> S3Result<Session<'a>> {
        let host = get_header(&request.headers, "host").unwrap_or_default();
        for bucket in self.domains.list_possible_buckets(host) {
            if session.has_bucket(&bucket).await? {
                let advice = "add the gateway's host name to its s3_domains";
                return Err(s3_error!(InvalidRequest, "the host {host} may address the bucket {bucket}; {advice}"));
            }
        }
        Ok(session)
    }

    pub(super) async fn open_account(&self, grant: &Grant) -> Session<'_> {
        let catalog = self.services.uploads.get_catalog(&grant.key.id);
        Session {
            backend: self,
            grant: grant.clone(),
            catalog,
            view: catalog.get_recent_view().await.with_manifest_terms(),
        }
    }

    /// Opens the last known state of the catalog, without waiting for the network.
    pub(super) fn open_local_session(&self, grant: &Grant) -> Session<'_> {
        let catalog = self.services.uploads.get_catalog(&grant.key.id);
        Session { backend: self, grant: grant.clone(), catalog, view: catalog.get_local_view() }
    }

    /// Like [`Backend::open_bucket`], for a request that reads nothing else from the session's view. If the last
    /// known state has the bucket, it does not wait for the network.
    pub(super) async fn open_bucket_to_write<T>(&self, request: &S3Request<T>, bucket: &str) -> S3Result<Session<'_>> {
        let mut session = self.open_local_session(get_grant(request)?);
        if session.check_bucket(bucket).await.and_then(|()| session.check_view()).is_err() {
            session.view = Box::pin(session.catalog.fetch_view()).await.map_err(to_s3_error)?.with_manifest_terms();
        }
        let session = self.check_host(request, session).await?;
        session.check_bucket(bucket).await.map(|()| session)
    }

    /// Like [`Backend::open_session`], and fails unless `bucket` exists.
    pub(super) async fn open_bucket<T>(&self, request: &S3Request<T>, bucket: &str) -> S3Result<Session<'_>> {
        let session = self.open_session(request).await?;
        session.check_bucket(bucket).await.map(|()| session)
    }
}

impl Session<'_> {
    pub fn account_id(&self) -> AccountId {
        self.grant.key.id
    }

    pub fn build_owner(&self) -> Owner {
        Owner { id: Some(self.account_id().to_string()), display_name: Some(format!("{:.12}", self.account_id())) }
    }

    /// Fails if an answer from [`Session::view`] may lack an entry.
    pub fn check_view(&self) -> S3Result {
        self.view.check_complete().map_err(to_s3_error)
    }

    pub async fn has_objects(&self, bucket: &str) -> bool {
        has_objects(&self.view, bucket).await
    }

    /// A bucket exists if it was created, or if any interface has stored a path in it.
    pub async fn has_bucket(&self, bucket: &str) -> S3Result<bool> {
        let is_created = self.find_bucket_setting(bucket).await.is_some_and(|setting| setting.is_enabled);
        if is_created || self.has_objects(bucket).await {
            return Ok(true);
        }
        self.check_view().map(|()| false)
    }

    pub async fn check_bucket(&self, bucket: &str) -> S3Result {
        let exists = self.has_bucket(bucket).await?;
        exists.then_some(()).ok_or_else(|| s3_error!(NoSuchBucket, "the account has no bucket {bucket}"))
    }

    /// Like [`Session::check_bucket`], in a recent view. It waits out an outage of the network.
    pub async fn check_current_bucket(&self, bucket: &str) -> S3Result {
        loop {
            let session = self.backend.open_account(&self.grant).await;
            if !matches!(session.view.check_runs_readable(), Err(ClientError::Unavailable(_))) {
                return session.check_bucket(bucket).await;
            }
            tokio::time::sleep(self.backend.services.client.network().time_unit()).await;
        }
    }

    pub async fn find_object(&self, path: &[u8]) -> S3Result<Option<Entry>> {
        let entry = self.view.find_entry(path).await.filter(is_live);
        self.check_view().map(|()| entry)
    }

    pub async fn get_entry(&self, bucket: &str, key: &str, version_id: Option<&str>) -> S3Result<Entry> {
        check_version_id(version_id)?;
        match self.find_object(&build_path(bucket, key)).await? {
            Some(entry) => Ok(entry),
            None => {
                self.check_bucket(bucket).await.and(Err(s3_error!(NoSuchKey, "bucket {bucket} has no key {key:?}")))
            }
        }
    }

    /// Returns once the network has `write`. The result is `false` if its guard has failed.
    pub async fn apply_write(&self, write: Write) -> S3Result<bool> {
        self.apply_pending_write(&self.catalog.begin_write(write), None).await
    }

    /// Does [`Catalog::apply_write`] at the expense of the token's budget.
    pub async fn apply_pending_write(&self, write: &PendingWrite, deal: Option<DealEntry>) -> S3Result<bool> {
        let price = self.catalog.quote_pending_write(write, false).map_err(to_s3_error)?;
        self.grant.pay_for(price, Box::pin(self.catalog.apply_write(write, deal))).await.map_err(to_s3_error)
    }

    /// Begins `write` if `check_entry` accepts the object at `path`, after the gateway's earlier writes to it have ended.
    /// With `may_preempt`, it does not wait for uploads, which fail if `write` applies first.
    pub async fn begin_guarded_write(
        &self,
        path: &[u8],
        write: Write,
        may_preempt: bool,
        check_entry: impl Fn(Option<&Entry>) -> S3Result,
    ) -> S3Result<PendingWrite> {
        let write_id = self.catalog.wait_for_writes(path, may_preempt).await;
        let guard = Some(self.guard_path(path, check_entry).await?);
        Ok(self.catalog.begin_write_as(write_id, Write { guard, ..write }))
    }

    /// Returns the guard of a write to `path`, if `check_entry` accepts its current object.
    ///
    /// A view that lags can only make the guard fail. A refusal needs one with every acknowledged change.
    pub async fn guard_path(&self, path: &[u8], check_entry: impl Fn(Option<&Entry>) -> S3Result) -> S3Result<Guard> {
        let mut view = self.catalog.get_recent_view().await.with_manifest_terms();
        let mut entry = view.find_entry(path).await;
        if check_entry(entry.as_ref().filter(|entry| is_live(entry))).is_err() {
            view = Box::pin(self.catalog.fetch_view()).await.map_err(to_s3_error)?.with_manifest_terms();
            entry = view.find_entry(path).await;
        }
        view.check_complete().map_err(to_s3_error)?;
        check_entry(entry.filter(is_live).as_ref()).map(|()| view.get_guard())
    }
}
