//! Lists each upload in its account's catalog. The spool keeps the upload until the network has that entry.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::sync::oneshot;
use zinvault_client::catalog::{Attributes, Catalog, Naming, PendingWrite, Repetition, StampedWrite, Write};
use zinvault_client::receipt::Receipt;
use zinvault_client::wire::WireError;
use zinvault_client::{Client, ClientError, UploadRequest};
use zinvault_ledger::codec;

/// After this time without a waiting client, the name of a [`Commitment::WhileAwaited`] upload is no longer sent.
const ABANDONMENT_TIME_UNITS: u32 = 3;
const RETRY_TIME_UNITS: u32 = 6;

/// A spool record's metadata. The release of protocol version 2 wrote the first three variants.
#[derive(BorshSerialize, BorshDeserialize)]
enum StoredListing {
    Unnamed { content_type: Option<String> },
    Named { path: String, content_type: Option<String>, accepted_at_ms: u64 },
    DealOnly,
    Write(Box<StampedWrite>),
}

/// How long the gateway pursues an upload's name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Commitment {
    /// Beyond a disconnect and a restart, as status 202 promises.
    Durable,
    /// While its client waits. Otherwise the file is saved without the name, unless that has been sent already.
    WhileAwaited,
}

/// Gives `false` if the write's guard has failed. After an error, a write that was not sent yet is given up.
pub(crate) type ListingReceiver = oneshot::Receiver<Result<bool, WireError>>;

/// The write of one upload.
pub(crate) struct Listing {
    catalog: Arc<Catalog>,
    write: PendingWrite,
    commitment: Commitment,
    result_sender: oneshot::Sender<Result<bool, WireError>>,
}

/// Builds the write of `POST /v1/files`.
pub(crate) fn build_write(path: Option<String>, content_type: Option<String>) -> Write {
    Naming { path: path.map(Vec::from), attributes: Attributes { content_type, ..Attributes::default() } }.into()
}

impl Listing {
    pub fn new(catalog: Arc<Catalog>, write: PendingWrite, commitment: Commitment) -> (Self, ListingReceiver) {
        let (result_sender, result_receiver) = oneshot::channel();
        (Self { catalog, write, commitment, result_sender }, result_receiver)
    }

    /// Restores the listing of a spool record. Records of release 0.1.0 have no `metadata`.
    pub(super) fn resume(catalog: &Arc<Catalog>, metadata: &[u8]) -> Self {
        let write = match codec::decode(metadata, metadata.len())
            .unwrap_or(StoredListing::Unnamed { content_type: None })
        {
            StoredListing::Write(stamped) => catalog.resume_write(*stamped),
            StoredListing::DealOnly => catalog.begin_write(Write::default()),
            StoredListing::Unnamed { content_type } => catalog.begin_write(build_write(None, content_type)),
            StoredListing::Named { path, content_type, accepted_at_ms } => catalog
                .begin_write(Write { accepted_at_ms: Some(accepted_at_ms), ..build_write(Some(path), content_type) }),
        };
        Self::new(catalog.clone(), write, Commitment::Durable).0
    }

    pub(super) fn encode_metadata(&self) -> Vec<u8> {
        codec::encode(&match self.commitment {
            Commitment::Durable => StoredListing::Write(self.write.as_stamped().clone().into()),
            Commitment::WhileAwaited => StoredListing::DealOnly,
        })
    }

    pub(super) fn has_path(&self) -> bool {
        self.write.as_stamped().write.naming.as_ref().is_some_and(|naming| naming.path.is_some())
    }

    /// Estimates what the write adds to the price of a new file.
    pub(super) fn quote_price(&self, client: &Client) -> Result<u64, ClientError> {
        client.quote_write(&self.catalog, &self.write.as_stamped().write, true)
    }

    fn remove_name(&mut self) {
        (self.write, self.commitment) = (self.catalog.begin_write(Write::default()), Commitment::Durable);
    }

    /// Stores the file, with the write's entry in its deal.
    pub(super) async fn upload_file(
        &mut self,
        client: &Client,
        request: &UploadRequest,
    ) -> Result<Receipt, ClientError> {
        let upload = Box::pin(client.upload_with_write(&self.catalog, request, &self.write));
        if let Some(result) = run_while_committed(client, self.commitment, &mut self.result_sender, upload).await {
            return result;
        }
        self.remove_name();
        let request = UploadRequest { is_resumed: true, ..request.clone() };
        Box::pin(client.upload_with_write(&self.catalog, &request, &self.write)).await
    }

    /// Returns once the network has the write, or once the client has been told that it failed.
    ///
    /// A client whose upload has just been paid for is not told, since an error promises that nothing was charged.
    pub(super) async fn finish_write(mut self, client: &Client, receipt: &Receipt, is_sender: bool) {
        loop {
            let is_durable = self.commitment == Commitment::Durable;
            let repetition = if is_durable { Repetition::Skip } else { Repetition::Write };
            let write = Box::pin(self.catalog.finish_upload(&self.write, receipt, repetition));
            let error = match run_while_committed(client, self.commitment, &mut self.result_sender, write).await {
                Some(Ok(is_applied)) => return drop(self.result_sender.send(Ok(is_applied))),
                Some(Err(error)) => error,
                None => {
                    self.remove_name();
                    continue;
                }
            };
            tracing::warn!(%error, file_id = %receipt.entry().file_id, "cannot list a saved file yet");
            let is_paid = is_sender && !client.network().has_catalog_log();
            if !(is_paid && is_durable) {
                let is_told =
                    std::mem::replace(&mut self.result_sender, oneshot::channel().0).send(Err(error.into())).is_ok();
                if is_told && !is_paid {
                    return;
                } else if !is_durable {
                    self.remove_name();
                }
            }
            tokio::time::sleep(RETRY_TIME_UNITS * client.network().time_unit()).await;
        }
    }
}

/// Returns `None` if `operation` was dropped because its client has left.
async fn run_while_committed<T>(
    client: &Client,
    commitment: Commitment,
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
        tokio::time::sleep(ABANDONMENT_TIME_UNITS * client.network().time_unit()).await;
    };
    tokio::select! {
        result = operation => Some(result),
        () = abandonment => None,
    }
}
