//! Sends a small file's bytes while its look-up runs. The signed deal follows them in the same request.
//!
//! Without the signature an operator can charge nothing, so dropping an early transfer has no effect.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;
use zinvault_ledger::codec;
use zinvault_ledger::deal::SignedDeal;
use zinvault_upload::{DeliveryMark, Target, TransferError, TransferFailure};

use super::UploadRequest;
use super::transfer::convert_call_error;
use crate::transport::{CallError, Node, SealingWait, stream_body};
use crate::wire::ErrorCode;

/// A request whose body lacks only the signed deal.
pub(super) struct EarlyTransfer {
    pub target: Target,
    pub start_mark: DeliveryMark,
    /// The file, which has been checked against its id.
    pub bytes: Bytes,
    node: Arc<Node>,
    deal_sender: oneshot::Sender<Bytes>,
    task: AbortOnDropHandle<Result<SealingWait, CallError>>,
}

impl EarlyTransfer {
    /// Starts to send the catalog entry of `request` and `bytes` to `node`, the operator of `target`.
    pub fn start(
        target: Target,
        start_mark: DeliveryMark,
        node: Arc<Node>,
        request: &UploadRequest,
        bytes: Bytes,
    ) -> Self {
        let (deal_sender, deal_receiver) = oneshot::channel();
        let contents = Vec::from_iter(request.catalog_entry.clone().into_iter().chain([bytes.clone()]));
        let body_length = contents.iter().map(Bytes::len).sum();
        let chunks = futures::stream::iter(contents).map(Ok).chain(futures::stream::once(deal_receiver));
        let (body, receiver) = (stream_body(chunks.map_err(std::io::Error::other)), node.clone());
        let task = tokio::spawn(async move { receiver.send_early_upload(target.volume_id, body_length, body).await });
        Self { target, start_mark, bytes, node, deal_sender, task: AbortOnDropHandle::new(task) }
    }

    /// Completes the request with `deal`. If that is of no use, it runs `send_again`, which is an ordinary upload.
    pub async fn finish(
        self,
        deal: &SignedDeal,
        send_again: impl Future<Output = Result<SealingWait, TransferFailure>>,
    ) -> Result<SealingWait, TransferFailure> {
        let is_deal_sent = !self.task.is_finished() && self.deal_sender.send(codec::encode(deal).into()).is_ok();
        match self.task.await {
            Ok(Ok(wait)) if is_deal_sent => return Ok(wait),
            Ok(Err(CallError::Refused(refusal))) if is_deal_sent && refusal.code != ErrorCode::NotFound => {
                return Err(convert_call_error(&self.node, CallError::Refused(refusal)));
            }
            Ok(Err(error @ CallError::Connect(_))) => return Err(convert_call_error(&self.node, error)),
            // An earlier release lacks the route. It may close the connection before the client has read that.
            _ => self.node.suspend_early_uploads(),
        }
        send_again.await.map_err(|failure| match failure.error {
            TransferError::NotSent if is_deal_sent => TransferFailure { error: TransferError::Interrupted, ..failure },
            _ => failure,
        })
    }
}
