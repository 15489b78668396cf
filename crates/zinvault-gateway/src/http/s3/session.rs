//! One authenticated request with its account's catalog.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use parking_lot::Mutex;
use s3s::dto::Owner;
use s3s::{S3Request, S3Result, s3_error};
use zinvault_client::catalog::{Change, Entry, View};
use zinvault_client::time::get_current_time_ms;
use zinvault_ledger::ids::AccountId;

use super::object::get_header;
use super::{Backend, to_s3_error};
use crate::accounts::Account;
use crate::uploads::Lister;

/// Paths that share a lock wait for each other's disk syncs, so there are about as many as parallel transfers.
const PATH_LOCK_COUNT: usize = 4096;

pub(super) fn build_path(bucket: &str, key: &str) -> Vec<u8> {
    format!("{bucket}/{key}").into()
}

/// An expired object counts as absent, so that a client's next sync stores it again.
pub(super) fn is_live(entry: &Entry) -> bool {
    !entry.is_expired(get_current_time_ms())
}

/// Accepts only the version id that S3 gives the objects of a bucket without versioning.
pub(super) fn check_version_id(version_id: Option<&str>) -> S3Result {
    match version_id {
        None | Some("null") => Ok(()),
        Some(_) => Err(s3_error!(NotImplemented, "versionId is not implemented; see `zinvault ls --versions`")),
    }
}

/// Orders this gateway's writes to one path.
pub(super) struct PathLocks {
    hasher: RandomState,
    locks: Vec<tokio::sync::Mutex<()>>,
    /// The paths with a conditional upload that has no receipt yet.
    claimed_paths: Mutex<HashSet<(AccountId, Vec<u8>)>>,
}

impl Default for PathLocks {
    fn default() -> Self {
        let locks = (0..PATH_LOCK_COUNT).map(|_| Default::default()).collect();
        Self { hasher: RandomState::new(), locks, claimed_paths: Mutex::default() }
    }
}

/// Keeps a second conditional upload to a path from paying for a file whose condition would then fail.
pub(super) struct PathClaim<'a>(&'a PathLocks, (AccountId, Vec<u8>));

impl Drop for PathClaim<'_> {
    fn drop(&mut self) {
        self.0.claimed_paths.lock().remove(&self.1);
    }
}

impl PathLocks {
    pub async fn lock_path(&self, path: &[u8]) -> tokio::sync::MutexGuard<'_, ()> {
        self.locks[self.hasher.hash_one(path) as usize % PATH_LOCK_COUNT].lock().await
    }

    pub fn claim_path(&self, account_id: AccountId, path: &[u8]) -> S3Result<PathClaim<'_>> {
        if !self.claimed_paths.lock().insert((account_id, path.to_vec())) {
            return Err(s3_error!(ConditionalRequestConflict, "another conditional upload to this key is pending"));
        }
        Ok(PathClaim(self, (account_id, path.to_vec())))
    }
}

pub(super) struct Session<'a> {
    pub backend: &'a Backend,
    pub account: &'a Arc<Account>,
    pub lister: &'a Arc<Lister>,
    /// The catalog at the start of the request.
    pub view: View,
}

impl Backend {
    pub(super) async fn open_session<T>(&self, request: &S3Request<T>) -> S3Result<Session<'_>> {
        let access_key_id = request.credentials.as_ref().map(|credentials| &credentials.access_key);
        let account = access_key_id.and_then(|id| self.services.accounts.find_by_access_key(id));
        let session = self.open_account(account.ok_or_else(|| s3_error!(AccessDenied))?).await;
        let host = get_header(&request.headers, "host").unwrap_or_default();
        for bucket in self.domains.list_possible_buckets(host) {
            if session.has_bucket(&bucket).await? {
                let advice = "add the gateway's host name to its s3_domains";
                return Err(s3_error!(InvalidRequest, "the host {host} may address the bucket {bucket}; {advice}"));
            }
        }
        Ok(session)
    }

    pub(super) async fn open_account<'a>(&'a self, account: &'a Arc<Account>) -> Session<'a> {
        let lister = self.services.uploads.get_lister(&account.key.id);
        Session { backend: self, account, lister, view: lister.catalog.get_recent_view().await }
    }

    /// Like [`Backend::open_session`], and fails unless `bucket` exists.
    pub(super) async fn open_bucket<T>(&self, request: &S3Request<T>, bucket: &str) -> S3Result<Session<'_>> {
        let session = self.open_session(request).await?;
        session.check_bucket(bucket).await.map(|()| session)
    }
}

impl Session<'_> {
    pub fn account_id(&self) -> AccountId {
        self.account.key.id
    }

    pub fn build_owner(&self) -> Owner {
        Owner { id: Some(self.account_id().to_string()), display_name: Some(format!("{:.12}", self.account_id())) }
    }

    /// Fails if an answer from [`Session::view`] may lack an entry.
    pub fn check_view(&self) -> S3Result {
        self.view.check_complete().map_err(to_s3_error)
    }

    pub async fn has_objects(&self, bucket: &str) -> bool {
        let mut entries = self.view.list_entries(&build_path(bucket, ""));
        while let Some(entry) = entries.read_entry().await {
            if is_live(&entry) {
                return true;
            }
        }
        false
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

    /// Returns once `change` survives a crash of the gateway.
    pub async fn apply_change(&self, change: Change) -> S3Result {
        self.lister.catalog.apply_change(change).await.map_err(to_s3_error)
    }
}
