//! One upload, from the look-up for an earlier deal to the verified receipt.
//!
//! Every failure leads back to the look-up. That one path serves deduplication, resends, reorgs, voided deals and
//! the resumption of an upload after a crash.

mod content;
mod progress;
mod sender;
mod table;
mod tracker;

use std::sync::Arc;

use zinvault_ledger::ids::{DealId, Height, Tick};
use zinvault_ledger::parameters::Parameters;

pub use content::{Content, FileDigest, FileHasher};
pub use progress::{Progress, ProgressObserver};
pub(crate) use sender::Sender;
use table::{DealPosition, SavedEvent, TrackedDeal, Wakeup};
use tracker::Registration;
pub(crate) use tracker::Tracker;

use crate::chain::ChainStatus;
use crate::lookup::{DealState, FoundDeal, MAX_LAG_BLOCKS, UnverifiedReceipt};
use crate::receipt::Receipt;
use crate::time::get_current_time_ms;
use crate::wire::VolumeLocation;
use crate::{AccountKey, Client, ClientError};

/// An acknowledged deal may just miss the next block. If it misses the one after that too, it is sent again.
const RECORD_DEADLINE_BLOCKS: u64 = 2;
/// How long an upload waits for the holders of a volume that may contain the account's earlier deal. After that it
/// stores the file anew, since the earlier copies may be lost.
const UNREACHABLE_HOLDERS_TIMEOUT_TICKS: u64 = 90;
/// Counts from the last final block, which on an idle chain is several ticks behind the tip.
const SHORT_DEAL_LIFETIME_TICKS: u64 = 30;

/// Returns how many blocks a recorded deal may wait for its final outcome before its holders are asked about it.
fn get_save_deadline_blocks(confirmation_depth: u64) -> u64 {
    confirmation_depth + 1
}

/// Computes the lifetime of a deal that this client signs, in ticks.
///
/// A failure after an unanswered send is certain only once the deal has expired. So a file that needs no extra time
/// for its transfer gets less than the ledger allows.
fn compute_deal_lifetime(parameters: &Parameters, size: u64) -> u64 {
    let max_lifetime = parameters.compute_deal_lifetime(size);
    if max_lifetime > parameters.compute_deal_lifetime(0) {
        max_lifetime
    } else {
        max_lifetime.min(SHORT_DEAL_LIFETIME_TICKS)
    }
}

/// A file to store, and the account that pays.
#[derive(Clone)]
pub struct UploadRequest {
    pub account: Arc<AccountKey>,
    pub digest: FileDigest,
    pub content: Content,
    /// Deals with a lower sequence number do not count as duplicates. A renewal sets it above that of the last deal.
    pub min_sequence: u32,
    /// Set if an earlier process may have sent the deal, so that a failure is reported only after that deal expired.
    pub is_resumed: bool,
    pub observer: Option<Arc<dyn ProgressObserver>>,
}

impl UploadRequest {
    /// Describes the first upload of `content`, whose digest is `digest`.
    pub fn new(account: Arc<AccountKey>, digest: FileDigest, content: Content) -> Self {
        Self { account, digest, content, min_sequence: 0, is_resumed: false, observer: None }
    }

    /// Describes the first upload of `bytes`.
    pub fn from_bytes(account: Arc<AccountKey>, bytes: impl Into<bytes::Bytes>) -> Self {
        let bytes = bytes.into();
        Self::new(account, FileDigest::from_bytes(&bytes), Content::Memory(bytes))
    }
}

impl Client {
    /// Does the work of [`Client::upload_named_file`] on the network, without any check of the content or the catalog.
    pub(crate) async fn save_deal(&self, request: &UploadRequest) -> Result<Receipt, ClientError> {
        self.network().check_file_size(request.digest.size).map_err(ClientError::Refused)?;
        let deal_id = DealId::new(&request.account.id, &request.digest.file_id, request.min_sequence);
        let mut upload = Upload {
            client: self,
            request,
            registration: self.tracker.register_deal(TrackedDeal::new(
                deal_id,
                request.account.id,
                request.observer.clone(),
            )),
            sequence: request.min_sequence,
            send_count: 0,
            retry_count: 0,
            live_expiry_tick: None,
            expired_height: None,
            holders_deadline_tick: None,
        };
        // The steps are boxed so that an upload occupies little memory while it waits for blocks.
        let mut step = Step::LookUp;
        loop {
            step = match step {
                Step::LookUp => Box::pin(upload.look_up_or_send()).await?,
                Step::Wait { block_count } => match upload.registration.wait_for_wakeup(block_count).await {
                    Wakeup::Saved(outcome) => Box::pin(upload.fetch_deal_proof(&outcome)).await,
                    Wakeup::Overdue => Step::LookUp,
                },
                Step::Verify(receipt) => match Box::pin(upload.verify_when_buried(receipt)).await {
                    Ok(receipt) => return Ok(receipt),
                    Err(error) => Box::pin(upload.back_off(error)).await,
                },
            };
        }
    }
}

enum Step {
    LookUp,
    Wait { block_count: u64 },
    Verify(Box<UnverifiedReceipt>),
}

struct Upload<'a> {
    client: &'a Client,
    request: &'a UploadRequest,
    registration: Registration<'a>,
    sequence: u32,
    send_count: u32,
    retry_count: u32,
    /// The last tick at which a deal that an operator may hold can still be recorded.
    live_expiry_tick: Option<Tick>,
    /// The height of the first final block that was seen to be past that tick.
    expired_height: Option<Height>,
    /// See [`UNREACHABLE_HOLDERS_TIMEOUT_TICKS`].
    holders_deadline_tick: Option<Tick>,
}

impl Upload<'_> {
    async fn look_up_or_send(&mut self) -> Result<Step, ClientError> {
        let (client, request) = (self.client, self.request);
        let ChainStatus { finalized_height, finalized_tick, .. } = client.light_client.wait_for_status(|_| true).await;
        if request.is_resumed && self.live_expiry_tick.is_none() {
            let lifetime = compute_deal_lifetime(client.network().parameters(), request.digest.size);
            self.live_expiry_tick = Some(finalized_tick + lifetime);
        }
        let search = client.lookup.find_deals(request.digest.file_id, Some(request.account.id)).await;
        if let Some(step) = self.adopt_deal(search.deals) {
            self.holders_deadline_tick = None;
            return Ok(step);
        }
        if let Some(error) = search.index_error {
            return Ok(self.back_off(error).await);
        }
        if let Some(error) = search.holder_error {
            let deadline_tick = finalized_tick + UNREACHABLE_HOLDERS_TIMEOUT_TICKS;
            if finalized_tick < *self.holders_deadline_tick.get_or_insert(deadline_tick) {
                return Ok(self.back_off(error).await);
            }
        }

        let deal_id = DealId::new(&request.account.id, &request.digest.file_id, self.sequence);
        self.registration.update_deal(|deal| {
            if deal.deal_id != deal_id {
                (deal.deal_id, deal.position) = (deal_id, None);
            }
        });
        let report = Box::pin(client.sender.send_deal(request, self.sequence, finalized_tick)).await;
        self.live_expiry_tick = self.live_expiry_tick.max(report.live_expiry_tick);
        let has_expired = self.live_expiry_tick < Some(finalized_tick);
        self.expired_height = has_expired.then(|| self.expired_height.unwrap_or(finalized_height));
        // A failure is certain only if the look-up above covered every block that could record the deal.
        let is_failure_certain = self.live_expiry_tick.is_none()
            || self.expired_height.is_some_and(|height| height + MAX_LAG_BLOCKS <= finalized_height + 1);
        match report.result {
            Ok(()) => {
                self.registration.update_deal(|deal| {
                    if deal.position.is_none() {
                        deal.set_progress(Progress::Sent);
                    }
                });
                let block_count = RECORD_DEADLINE_BLOCKS << (self.send_count / 2).min(3);
                (self.send_count, self.retry_count) = (self.send_count + 1, 0);
                Ok(Step::Wait { block_count })
            }
            Err(error @ ClientError::Unavailable(_)) => Ok(self.back_off(error).await),
            Err(error) if is_failure_certain => Err(error),
            Err(_) => Ok(Step::Wait { block_count: client.network().confirmation_depth() }),
        }
    }

    /// Continues with the best of the account's recorded deals. If none is usable, selects the next sequence number.
    fn adopt_deal(&mut self, mut deals: Vec<FoundDeal>) -> Option<Step> {
        let now_ms = get_current_time_ms();
        deals.retain(|deal| deal.entry.sequence >= self.request.min_sequence);
        let last_sequence = deals.iter().map(|deal| deal.entry.sequence).max()?;
        if !deals.iter().any(|deal| deal.is_live(now_ms)) {
            let voided_deals = deals.iter().filter(|deal| matches!(deal.state, DealState::Voided));
            voided_deals.for_each(|deal| self.client.record_refund(&deal.entry));
        }
        deals.retain(|deal| deal.is_live(now_ms));
        let Some(FoundDeal { volume_id, entry, state }) = deals.into_iter().max_by_key(FoundDeal::get_rank) else {
            self.sequence = self.sequence.max(last_sequence.saturating_add(1));
            return None;
        };
        let position = DealPosition { volume_id, end_chunk: entry.end_chunk(), height: entry.height };
        self.registration.update_deal(|deal| (deal.deal_id, deal.position) = (entry.compute_deal_id(), Some(position)));
        Some(match state {
            DealState::Saved(receipt) => Step::Verify(receipt),
            _ => Step::Wait { block_count: 2 * RECORD_DEADLINE_BLOCKS },
        })
    }

    /// Runs while the block is still being buried, so that only the shared chain proof remains to be fetched.
    async fn fetch_deal_proof(&mut self, outcome: &SavedEvent) -> Step {
        let location = VolumeLocation { volume_id: outcome.volume_id, operator_ids: outcome.operator_ids.to_vec() };
        let (file_id, account_id) = (self.request.digest.file_id, Some(self.request.account.id));
        let deals = self.client.lookup.find_deals_in_volume(file_id, account_id, location, outcome.outcome_height);
        match self.adopt_deal(deals.await.unwrap_or_default()) {
            Some(step) => step,
            None => Step::LookUp,
        }
    }

    async fn verify_when_buried(&self, receipt: Box<UnverifiedReceipt>) -> Result<Receipt, ClientError> {
        let network = self.client.network();
        let confirmation_depth = network.confirmation_depth();
        let burial = self.client.light_client.wait_for_status(|status| receipt.is_buried(status, confirmation_depth));
        // The heights are one holder's claim, so the wait for them is bounded.
        if tokio::time::timeout(2 * confirmation_depth as u32 * network.time_unit(), burial).await.is_err() {
            return Err(ClientError::Unavailable(format!("block {} is not buried yet", receipt.seal_height())));
        }
        receipt.verify(&self.client.proofs).await
    }

    async fn back_off(&mut self, error: ClientError) -> Step {
        const MAX_DOUBLINGS: u32 = 4;
        if self.retry_count == MAX_DOUBLINGS {
            self.client.report_delay(&error);
        }
        let max_delay = self.client.network().time_unit() / (1 << (MAX_DOUBLINGS - self.retry_count));
        self.retry_count = (self.retry_count + 1).min(MAX_DOUBLINGS);
        tokio::time::sleep(max_delay.mul_f64(rand::random_range(0.5..1.0))).await;
        Step::LookUp
    }
}
