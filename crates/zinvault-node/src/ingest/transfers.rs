//! The large files that are arriving or have been interrupted, and the work that follows each one's segments.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use zinvault_holder::ingest::SegmentRoute;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::ids::DealId;
use zinvault_ledger::records::KeyedDeal;
use zinvault_seal::Hash;
use zinvault_wire::{ErrorCode, WireError};

use super::errors::{convert_content_mismatch, convert_store_error};
use super::{Ingest, MAX_STREAMED_FILES, push_sender};
use crate::incoming_file::{IncomingFile, WriteError};

/// Beyond this many transfers, the one that has been idle for longest is abandoned.
const MAX_TRANSFER_COUNT: usize = 2 * MAX_STREAMED_FILES as usize;
/// How long an interrupted transfer can be resumed. It exceeds the time that a client has for one segment.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

/// Each sender has a file of its own, so that none can spoil another's.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Sender {
    Client { token: Hash },
    Peer(PublicKey),
}

pub(super) struct Transfer {
    key: (Sender, DealId),
    pub file: Arc<IncomingFile>,
    /// Names the file at a peer that pushes it. Another one for the same deal may have other bytes.
    pub source_id: Option<u64>,
    activity_time: parking_lot::Mutex<Instant>,
}

impl Transfer {
    /// Waits until other requests have completed the file, or have written no segment for `idle_timeout`.
    pub async fn wait_for_segments(&self, idle_timeout: Duration) -> Result<(), WireError> {
        *self.activity_time.lock() = Instant::now();
        let message = loop {
            let idle_time = self.activity_time.lock().elapsed();
            let Some(remainder) = idle_timeout.checked_sub(idle_time) else {
                break format!("no segment has arrived for {idle_timeout:?}");
            };
            match tokio::time::timeout(remainder, self.file.wait_for_end()).await {
                Ok(true) => return Ok(()),
                Ok(false) => break "the transfer has failed".to_owned(),
                Err(_) => {}
            }
        };
        Err(WireError::new(ErrorCode::Unavailable, message))
    }
}

/// A transfer is in use while a request holds a reference to it.
#[derive(Default)]
pub(super) struct Transfers(HashMap<(Sender, DealId), Arc<Transfer>>);

impl Transfers {
    fn insert_transfer(&mut self, transfer: Arc<Transfer>) {
        let mut removed = self.0.insert(transfer.key, transfer);
        if removed.is_none() && self.0.len() > MAX_TRANSFER_COUNT {
            let unused = self.0.values().filter(|it| Arc::strong_count(it) == 1);
            let key = unused.min_by_key(|it| *it.activity_time.lock()).map(|it| it.key);
            removed = key.and_then(|key| self.0.remove(&key));
        }
        removed.inspect(|transfer| transfer.file.clone().abandon());
    }
}

impl Ingest {
    pub(super) fn find_transfer(&self, sender: Sender, deal_id: DealId) -> Option<Arc<Transfer>> {
        self.transfers.lock().0.get(&(sender, deal_id)).cloned()
    }

    /// Waits until the transfer exists.
    pub(super) async fn wait_for_transfer(&self, sender: Sender, deal_id: DealId) -> Arc<Transfer> {
        loop {
            let notification = self.transfer_started.notified();
            match self.find_transfer(sender, deal_id) {
                Some(transfer) => return transfer,
                None => notification.await,
            }
        }
    }

    /// Starts to receive the file of `keyed` from its first byte, and to pass it on and preseal it along `route`.
    pub(super) async fn start_transfer(
        self: &Arc<Self>,
        sender: Sender,
        source_id: Option<u64>,
        keyed: KeyedDeal,
        route: Option<SegmentRoute>,
    ) -> Result<Arc<Transfer>, WireError> {
        let file = IncomingFile::create(&self.context, keyed.deal).await.map_err(convert_store_error)?;
        let (key, activity_time) = ((sender, keyed.deal.compute_id()), Instant::now().into());
        let transfer = Arc::new(Transfer { key, file: file.clone(), source_id, activity_time });
        self.transfers.lock().insert_transfer(transfer.clone());
        self.transfer_started.notify_waiters();
        if let Some(SegmentRoute { volume_id, role, receivers }) = route {
            self.sealer.preseal_large_file(role, &file);
            for receiver in receivers {
                push_sender::start_push(self, receiver.keys.transport_key, volume_id, keyed, &file);
            }
        }
        let ingest = self.clone();
        tokio::spawn(async move {
            file.wait_for_end().await;
            let mut transfers = ingest.transfers.lock();
            if transfers.0.get(&key).is_some_and(|transfer| Arc::ptr_eq(&transfer.file, &file)) {
                transfers.0.remove(&key);
            }
        });
        Ok(transfer)
    }

    /// See [`IncomingFile::write_segment`].
    pub(super) async fn write_segment(&self, transfer: &Transfer, index: u64, bytes: Bytes) -> Result<(), WireError> {
        *transfer.activity_time.lock() = Instant::now();
        transfer.file.write_segment(&self.context, index, bytes).await.map_err(|error| match error {
            WriteError::Store(error @ zinvault_store::StoreError::InvalidArgument(_)) => {
                WireError::new(ErrorCode::BadRequest, error)
            }
            WriteError::Store(error) => convert_store_error(error),
            WriteError::Mismatch(error) => convert_content_mismatch(error),
            WriteError::Abandoned => WireError::new(ErrorCode::Unavailable, error),
        })
    }
}

/// Deletes the files that nobody resumes.
pub(super) async fn abandon_idle_transfers(ingest: Arc<Ingest>) -> anyhow::Result<()> {
    loop {
        tokio::time::sleep(IDLE_TIMEOUT / 8).await;
        for transfer in ingest.transfers.lock().0.values() {
            if Arc::strong_count(transfer) == 1 && transfer.activity_time.lock().elapsed() > IDLE_TIMEOUT {
                transfer.file.clone().abandon();
            }
        }
    }
}
