//! Lists each upload in its account's catalog. The spool keeps the upload until the network has that entry.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::sync::oneshot;
use zinvault_catalog::{Attributes, Catalog, CatalogClient, LegacyWrite, LogEntry, Naming, PendingWrite, Write};
use zinvault_client::receipt::Receipt;
use zinvault_client::wire::{ErrorCode, WireError};
use zinvault_client::{AccountKey, Client, ClientError, UploadRequest};
use zinvault_ledger::codec;
use zinvault_ledger::ids::FileId;

use super::names::{NameRequest, PendingName, PendingNames, build_concurrent_write_error, compute_name_id};
use crate::accounts::QUOTE_TIMEOUT;
use crate::tokens::budget::BudgetReservation;

/// After this time without a waiting client, the name of a [`Commitment::WhileAwaited`] upload is no longer sent.
const ABANDONMENT_TIME_UNITS: u32 = 3;
const RETRY_TIME_UNITS: u32 = 6;

/// A spool record's metadata. Only earlier releases wrote the first five variants.
#[derive(BorshSerialize, BorshDeserialize)]
enum StoredListing {
    Unnamed {
        content_type: Option<String>,
    },
    Named {
        path: String,
        content_type: Option<String>,
        accepted_at_ms: u64,
    },
    DealOnly,
    LegacyWrite(Box<LegacyWrite>),
    LegacyAwaitedWrite(Box<LegacyWrite>),
    Write(Box<LogEntry>),
    /// A write that a restart does not send again. It may have been sent.
    AwaitedWrite(Box<LogEntry>),
}

/// How long the gateway pursues an upload's name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Commitment {
    /// Beyond a disconnect and a restart, as status 202 promises.
    Durable,
    /// While its client waits. Otherwise the file is saved without the name, unless that has been sent already.
    WhileAwaited,
}

/// Gives `false` if a concurrent write has made it fail. After an error, an unsent write is given up.
pub(crate) type ListingReceiver = oneshot::Receiver<Result<bool, WireError>>;

/// The write of one upload.
pub(crate) struct Listing {
    /// Set to refuse the upload while other content is pending for its name.
    pub is_exclusive: bool,
    /// Set if the request's token has a budget.
    pub(super) budget: Option<BudgetReservation>,
    pub(super) catalog: Arc<Catalog>,
    pub(super) write: PendingWrite,
    /// The write that `write` has replaced.
    pub(super) abandoned_write: Option<Box<PendingWrite>>,
    commitment: Commitment,
    result_sender: oneshot::Sender<Result<bool, WireError>>,
}

/// Builds the write of `POST /v1/files`.
pub(crate) fn build_write(path: Option<String>, content_type: Option<String>) -> Write {
    build_naming(path, content_type).into()
}

fn build_naming(path: Option<String>, content_type: Option<String>) -> Naming {
    Naming { path: path.map(Vec::from), attributes: Attributes { content_type, ..Attributes::default() } }
}

impl Listing {
    pub fn new(catalog: Arc<Catalog>, write: PendingWrite, commitment: Commitment) -> (Self, ListingReceiver) {
        let (result_sender, result_receiver) = oneshot::channel();
        (
            Self {
                is_exclusive: false,
                budget: None,
                catalog,
                write,
                abandoned_write: None,
                commitment,
                result_sender,
            },
            result_receiver,
        )
    }

    /// Restores the listing of a spool record. Records of release 0.1.0 have no `metadata`.
    pub(super) fn resume(catalog: &Arc<Catalog>, metadata: &[u8]) -> Self {
        let stored = codec::decode(metadata, metadata.len()).unwrap_or(StoredListing::Unnamed { content_type: None });
        let is_awaited = matches!(stored, StoredListing::AwaitedWrite(_) | StoredListing::LegacyAwaitedWrite(_));
        let write = match stored {
            StoredListing::Write(entry) | StoredListing::AwaitedWrite(entry) => catalog.resume_write(*entry),
            StoredListing::LegacyWrite(write) | StoredListing::LegacyAwaitedWrite(write) => {
                catalog.resume_legacy_write(*write)
            }
            StoredListing::DealOnly => catalog.begin_write(Write::default()),
            StoredListing::Unnamed { content_type } => catalog.begin_write(build_write(None, content_type)),
            StoredListing::Named { path, content_type, accepted_at_ms } => catalog
                .resume_legacy_write(LegacyWrite::from_naming(build_naming(Some(path), content_type), accepted_at_ms)),
        };
        let (mut listing, _) = Self::new(catalog.clone(), write, Commitment::Durable);
        if is_awaited {
            catalog.abandon_resumed_write(&listing.write);
            listing.remove_name();
        }
        listing
    }

    /// Encodes the write for the spool. The first named write in a while waits for one read of the account.
    pub(super) async fn encode_metadata(&self) -> Vec<u8> {
        let entry = Box::pin(self.catalog.get_first_attempt(&self.write)).await.into();
        codec::encode(&match self.commitment {
            Commitment::Durable => StoredListing::Write(entry),
            Commitment::WhileAwaited => StoredListing::AwaitedWrite(entry),
        })
    }

    pub(super) fn has_path(&self) -> bool {
        self.get_path().is_some()
    }

    fn get_path(&self) -> Option<&[u8]> {
        self.write.get_path()
    }

    /// Estimates what the write adds to the price of a new file.
    pub(super) fn quote_price(&self) -> Result<u64, ClientError> {
        self.catalog.quote_pending_write(&self.write, true)
    }

    /// Refuses a further name for the stored `file_id` that the account provably cannot pay for.
    ///
    /// That includes a repeated name: without a new record, an earlier write that is resumed later would replace it.
    pub(super) async fn check_name_balance(
        &self,
        client: &Client,
        account: &AccountKey,
        file_id: &FileId,
    ) -> Result<(), WireError> {
        let price = self.catalog.quote_pending_write(&self.write, false)?;
        let Err(refusal) = client.check_price_now(account, price).await else { return Ok(()) };
        let is_free = !self.has_path()
            && tokio::time::timeout(QUOTE_TIMEOUT, self.catalog.may_have_path(file_id)).await.unwrap_or(true);
        if is_free { Ok(()) } else { Err(refusal) }
    }

    /// Adds the write's name to `names`, if it has one.
    pub(super) fn register_name(
        &self,
        names: &PendingNames,
        file_id: FileId,
    ) -> Result<Option<PendingName>, WireError> {
        let Some(path) = self.get_path().map(Vec::from) else { return Ok(None) };
        let id = compute_name_id(self.write.get_id(), &file_id);
        let request = NameRequest { account_id: self.catalog.account_id(), path, file_id };
        names.insert_name(id, request, self.is_exclusive).map(Some)
    }

    pub(super) fn is_durable_with_guard(&self) -> bool {
        self.commitment == Commitment::Durable && self.write.is_conditional()
    }

    /// Returns whether the write took effect. A guard that a repeat of the same request has failed does not count.
    async fn send_write(&self, receipt: &Receipt) -> Result<bool, ClientError> {
        let is_applied = self.catalog.finish_upload(&self.write, receipt).await?;
        if is_applied || self.commitment != Commitment::Durable {
            return Ok(is_applied);
        }
        let view = self.catalog.get_recent_view().await;
        let has_succeeded = view.has_successful_write(self.write.get_id()).await;
        view.check_complete().map(|()| has_succeeded)
    }

    fn remove_name(&mut self) {
        self.write.mark_abandoned();
        let write = std::mem::replace(&mut self.write, self.catalog.begin_write(Write::default()));
        (self.abandoned_write, self.commitment) = (Some(write.into()), Commitment::Durable);
    }

    /// Stores the file, with the write's entry in its deal.
    pub(super) async fn upload_file(
        &mut self,
        client: &Client,
        request: &UploadRequest,
    ) -> Result<Receipt, ClientError> {
        self.write.limit_legacy_write(client).await;
        let upload = Box::pin(client.upload_with_write(&self.catalog, request, &self.write));
        if let Some(result) =
            run_while_committed(client, self.commitment, &self.write, &mut self.result_sender, upload).await
        {
            return result;
        }
        self.remove_name();
        let request = UploadRequest { is_resumed: true, ..request.clone() };
        Box::pin(client.upload_with_write(&self.catalog, &request, &self.write)).await
    }

    /// Returns once the network has the write, or once it has failed and its client can learn that. The error is
    /// the result for a client that polls `name`.
    pub(super) async fn finish_write(
        mut self,
        client: &Client,
        receipt: &Receipt,
        name: Option<&PendingName>,
    ) -> Result<(), WireError> {
        self.write.limit_legacy_write(client).await;
        if let Some(abandoned_write) = self.abandoned_write.take() {
            self.catalog.release_abandoned_write(*abandoned_write, &self.write, receipt);
        }
        loop {
            let is_durable = self.commitment == Commitment::Durable;
            let mut result_sender = std::mem::replace(&mut self.result_sender, oneshot::channel().0);
            let write = Box::pin(self.send_write(receipt));
            let result = run_while_committed(client, self.commitment, &self.write, &mut result_sender, write).await;
            self.result_sender = result_sender;
            let error = match result {
                Some(Ok(is_applied)) => {
                    let is_taken = !is_applied && is_durable;
                    let _ = self.result_sender.send(Ok(is_applied));
                    return if is_taken { Err(build_concurrent_write_error()) } else { Ok(()) };
                }
                Some(Err(error)) => error,
                None => {
                    self.remove_name();
                    continue;
                }
            };
            tracing::warn!(%error, file_id = %receipt.entry().file_id, "cannot list a saved file yet");
            let (is_refused, error) = (matches!(error, ClientError::Refused(_)), WireError::from(error));
            name.filter(|_| error.code == ErrorCode::InsufficientBalance).inspect(|name| name.mark_unpaid());
            let is_told =
                std::mem::replace(&mut self.result_sender, oneshot::channel().0).send(Err(error.clone())).is_ok();
            if is_told || is_refused && name.is_some_and(PendingName::is_polled) {
                return if is_durable { Err(error) } else { Ok(()) };
            } else if !is_durable {
                self.remove_name();
            }
            tokio::time::sleep(RETRY_TIME_UNITS * client.network().time_unit()).await;
        }
    }
}

/// Returns `None` if `operation` was dropped because its client has left.
async fn run_while_committed<T>(
    client: &Client,
    commitment: Commitment,
    write: &PendingWrite,
    result_sender: &mut oneshot::Sender<Result<bool, WireError>>,
    operation: impl Future<Output = T>,
) -> Option<T> {
    if commitment == Commitment::Durable {
        return Some(operation.await);
    } else if result_sender.is_closed() {
        return None;
    }
    let abandonment = async {
        result_sender.closed().await;
        write.stop_retries();
        tokio::time::sleep(ABANDONMENT_TIME_UNITS * client.network().time_unit()).await;
    };
    tokio::select! {
        biased;
        () = abandonment => None,
        result = operation => Some(result),
    }
}

#[cfg(test)]
mod tests {
    use zinvault_catalog::memory_store::MemoryStore;
    use zinvault_ledger::crypto::Keyring;

    use super::*;

    fn open_catalogs() -> [Arc<Catalog>; 2] {
        let (store, account) = (Arc::<MemoryStore>::default(), AccountKey::new(Keyring::from_seed(&[1; 32]), None));
        [(); 2].map(|()| Catalog::open(store.clone(), account.clone(), None).unwrap().into())
    }

    fn begin_write(catalog: &Catalog) -> PendingWrite {
        catalog.begin_write(build_write(Some("a".into()), None))
    }

    async fn apply_write(catalog: &Catalog, write: &PendingWrite, size: u64) {
        catalog.apply_write(write, Some(MemoryStore::build_deal(size))).await.unwrap();
    }

    async fn read_size(catalog: &Catalog) -> u64 {
        catalog.fetch_view().await.unwrap().find_entry(b"a").await.unwrap().digest.size
    }

    #[tokio::test]
    async fn resumed_upload_replaces_no_newer_version() {
        let [crashed, restarted] = open_catalogs();
        let metadata =
            Listing::new(crashed.clone(), begin_write(&crashed), Commitment::Durable).0.encode_metadata().await;
        apply_write(&restarted, &begin_write(&restarted), 2).await;
        apply_write(&restarted, &Listing::resume(&restarted, &metadata).write, 1).await;
        assert_eq!(read_size(&restarted).await, 2);
    }

    #[tokio::test]
    async fn name_id_outlasts_a_key_rotation() {
        let (store, account) = (Arc::<MemoryStore>::default(), AccountKey::new(Keyring::from_seed(&[1; 32]), None));
        let new_account = AccountKey::new(Keyring::from_seed(&[2; 32]), Some(account.id));
        let [old, new] =
            [&account, &new_account].map(|it| Arc::new(Catalog::open(store.clone(), it.clone(), None).unwrap()));
        let (listing, _) = Listing::new(old.clone(), begin_write(&old), Commitment::Durable);
        let (names, file_id, metadata) =
            (PendingNames::default(), MemoryStore::build_deal(1).file_id, listing.encode_metadata().await);
        let name_id = listing.register_name(&names, file_id).unwrap().unwrap().id;
        apply_write(&old, &listing.write, 1).await;
        old.rotate_key(&new_account.keyring).await.unwrap();
        assert!(super::super::names::has_name(&new, name_id, &file_id).await.unwrap());
        assert_eq!(Listing::resume(&new, &metadata).register_name(&names, file_id).unwrap().unwrap().id, name_id);
    }

    #[tokio::test]
    async fn write_after_a_restart_supersedes_an_interrupted_one() {
        let [crashed, restarted] = open_catalogs();
        let (interrupted, _) = Listing::new(crashed.clone(), begin_write(&crashed), Commitment::WhileAwaited);
        let resumed = Listing::resume(&restarted, &interrupted.encode_metadata().await);
        assert!(!resumed.has_path());
        apply_write(&restarted, &begin_write(&restarted), 2).await;
        interrupted.write.stop_retries();
        apply_write(&crashed, &interrupted.write, 1).await;
        assert_eq!(read_size(&restarted).await, 2);
    }

    #[tokio::test]
    async fn interrupted_write_is_known_after_a_restart_with_or_without_a_guard() {
        for has_guard in [false, true] {
            let [crashed, restarted] = open_catalogs();
            let guard = has_guard.then_some(crashed.fetch_view().await.unwrap().get_guard());
            let write = crashed.begin_write(Write { guard, ..build_write(Some("a".into()), None) });
            let metadata = Listing::new(crashed, write, Commitment::WhileAwaited).0.encode_metadata().await;
            let _resumed = Listing::resume(&restarted, &metadata);
            assert_eq!(restarted.list_abandoned_writes(b"a").len(), 1);
        }
    }
}
