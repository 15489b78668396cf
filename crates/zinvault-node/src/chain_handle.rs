//! How services read the chain and submit to it.

use std::sync::Arc;

use tokio::sync::{mpsc, oneshot, watch};
use zinvault_consensus::{ChainView, LocalTicket};
use zinvault_ledger::batch::VerifiedBatch;
use zinvault_ledger::error::BatchError;
use zinvault_wire::{ErrorCode, WireError};

/// What a service hands to the engine.
pub(crate) enum LocalInput {
    Batch(VerifiedBatch, Option<oneshot::Sender<Result<(), BatchError>>>),
    Ticket(Box<LocalTicket>),
}

/// Why a batch did not enter the pool.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SubmitError {
    #[error(transparent)]
    Invalid(#[from] BatchError),
    #[error("the node is shutting down")]
    Stopped,
}

impl From<SubmitError> for WireError {
    fn from(error: SubmitError) -> Self {
        match error {
            SubmitError::Invalid(_) => Self::new(ErrorCode::InvalidRecord, error),
            SubmitError::Stopped => Self::new(ErrorCode::Unavailable, error),
        }
    }
}

/// The services' side of the engine thread.
#[derive(Clone)]
pub struct ChainHandle {
    pub(crate) views: watch::Sender<Arc<ChainView>>,
    pub(crate) inputs: mpsc::Sender<LocalInput>,
}

impl ChainHandle {
    /// Returns the latest view.
    pub fn get_view(&self) -> Arc<ChainView> {
        self.views.borrow().clone()
    }

    /// Returns a receiver of the latest view. It skips views that its reader is too slow for, and never closes.
    pub fn subscribe(&self) -> watch::Receiver<Arc<ChainView>> {
        self.views.subscribe()
    }

    /// Adds `batch` to the pool. The engine gossips it for as long as it applies and is in no block.
    pub async fn submit_batch(&self, batch: VerifiedBatch) -> Result<(), SubmitError> {
        let (reply, result) = oneshot::channel();
        self.inputs.send(LocalInput::Batch(batch, Some(reply))).await.map_err(|_| SubmitError::Stopped)?;
        Ok(result.await.map_err(|_| SubmitError::Stopped)??)
    }

    /// Like [`Self::submit_batch`], without waiting for the result. Returns false if the engine's queue is full.
    pub fn queue_batch(&self, batch: VerifiedBatch) -> bool {
        self.inputs.try_send(LocalInput::Batch(batch, None)).is_ok()
    }

    /// Offers `ticket` for the next block. It is dropped if the engine's queue is full.
    pub fn submit_ticket(&self, ticket: LocalTicket) {
        let _ = self.inputs.try_send(LocalInput::Ticket(Box::new(ticket)));
    }
}
