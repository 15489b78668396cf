//! The transfers of an audit. Each goes to one holder, since no other node can answer for its copy.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use tokio::sync::{Semaphore, SemaphorePermit};
use zinvault_ledger::Hash;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_seal::content::count_segments;

use super::compute_segment_length;
use super::source::{PartAnswer, SegmentSource};
use crate::transport::{CallError, Node};
use crate::wire::{DealAddress, ErrorCode, FilePart, WireError};
use crate::{AccountKey, Client};

/// Bounds the responses that all audits of a client wait for or hold.
const MAX_BUFFERED_BYTES: usize = 32 << 20;
const MAX_SEGMENTS_PER_COPY: usize = 8;

/// An operator, as audits reach it.
pub(crate) struct AuditedHolder {
    pub node: Arc<Node>,
    /// Its last call has timed out. Its calls then take no share of the window, which they would keep until their timeouts.
    is_silent: AtomicBool,
}

/// What all audits of one client share.
pub(super) struct CopyChecks {
    buffer_permits: Semaphore,
    holders: Mutex<HashMap<OperatorId, Arc<AuditedHolder>>>,
}

impl Default for CopyChecks {
    fn default() -> Self {
        Self { buffer_permits: Semaphore::new(MAX_BUFFERED_BYTES), holders: Mutex::default() }
    }
}

impl Client {
    /// Fails if the operator has no address.
    pub(crate) async fn resolve_holder(&self, operator_id: OperatorId) -> Result<Arc<AuditedHolder>, CallError> {
        let node = self.light_client.resolve_operators(&BTreeSet::from([operator_id])).await.pop();
        let node = node.ok_or_else(|| CallError::Connect("the operator has no address on the ledger".to_owned()))?;
        let mut holders = self.reads.copy_checks.holders.lock();
        if holders.get(&operator_id).is_none_or(|holder| holder.node.url != node.url) {
            let holder = AuditedHolder { node: node.clone_for_audits(), is_silent: false.into() };
            holders.insert(operator_id, holder.into());
        }
        Ok(holders[&operator_id].clone())
    }

    /// Runs `call_node`, whose response has about `length` bytes, once the link has room for that. A failed connection
    /// is tried once more. The permit counts the response's memory.
    pub(crate) async fn run_holder_call<T, F: Future<Output = Result<T, CallError>>>(
        &self,
        holder: &AuditedHolder,
        length: u64,
        call_node: impl Fn() -> F,
    ) -> Result<(T, Option<SemaphorePermit<'_>>), CallError> {
        let is_silent = || holder.is_silent.load(Ordering::Relaxed);
        let permit =
            self.reads.copy_checks.buffer_permits.acquire_many(length as u32).await.ok().filter(|_| !is_silent());
        let mut share = (permit, Some(self.reads.downlink.reserve(length).await));
        let mut is_last_attempt = is_silent();
        loop {
            if is_silent() {
                share = (None, None);
            }
            let result = call_node().await;
            holder.is_silent.store(matches!(result, Err(CallError::Timeout)), Ordering::Relaxed);
            match result {
                Ok(response) => {
                    share.1.inspect(|reservation| reservation.record_response(length, &holder.node));
                    return Ok((response, share.0));
                }
                Err(CallError::Timeout | CallError::Interrupted(_)) if !is_last_attempt => is_last_attempt = true,
                Err(error) => return Err(error),
            }
        }
    }

    /// Reads the whole file of `deal` from the copy of `holder`. Each segment is verified against the file id, and the
    /// SHA-256 of them all against the deal.
    pub(crate) async fn check_whole_copy(
        &self,
        holder: &AuditedHolder,
        volume_id: VolumeId,
        deal: &DealEntry,
        reader: Option<&Arc<AccountKey>>,
    ) -> Result<(), CallError> {
        let mut source = SegmentSource::new(self, deal.file_id, reader.cloned());
        source.deal = Some(DealAddress { volume_id, first_chunk: deal.first_chunk });
        let source = &source;
        let read_segment = |index| {
            let call_node = move || source.request_part(&holder.node, FilePart::Segment(index), false);
            self.run_holder_call(holder, compute_segment_length(deal.size, index), call_node).boxed()
        };
        let segments = futures::stream::iter(0..count_segments(deal.size)).map(read_segment);
        let (mut segments, mut hasher) = (segments.buffered(MAX_SEGMENTS_PER_COPY), Sha256::new());
        while let Some(result) = segments.next().await {
            let (code, message) = match result? {
                (PartAnswer::Part(part), _permit) => {
                    hasher.update(&part.bytes);
                    continue;
                }
                (PartAnswer::NotHeld(_), _) => (ErrorCode::NotFound, "the holder has no copy of a segment"),
                (PartAnswer::Withheld, _) => (ErrorCode::Withheld, "the holder says that the file is withheld"),
            };
            return Err(CallError::Refused(WireError::new(code, message)));
        }
        match Hash(hasher.finalize().into()) {
            sha256 if sha256 == deal.sha256 => Ok(()),
            sha256 => Err(CallError::from_invalid(format!("the copy's SHA-256 is {sha256}, expected {}", deal.sha256))),
        }
    }
}
