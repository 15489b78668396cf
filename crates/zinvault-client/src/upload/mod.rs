//! Performs the steps of one [`Upload`]: its look-ups, its transfers, its wait for blocks and its receipt.

pub(crate) mod archive_room;
mod content;
mod early_lookup;
mod early_transfer;
mod funds;
mod near_nodes;
mod parallel_transfer;
mod payments;
mod progress;
mod sender;
pub(crate) mod stages;
mod subscriber;
mod table;
mod tracker;
mod transfer;

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::OptionFuture;
use tokio::sync::SetOnce;
use zinvault_ledger::catalog_log::{AttachedEntry, STANDALONE_ENTRY_SEQUENCE};
use zinvault_ledger::deal::Deal;
use zinvault_ledger::ids::{DealId, Height};
use zinvault_ledger::reservation::ReservationTag;
use zinvault_upload::{DealStatus, FlowId, KnownDeal, LookupResult, MAX_LAG_BLOCKS, Step, Upload, UploadError};

pub use content::{Content, FileDigest, FileHasher, FileVersion};
pub use early_lookup::EarlyLookup;
use early_lookup::SearchResult;
use early_transfer::EarlyTransfer;
pub use payments::CreditReservation;
use payments::Payment;
pub use progress::{Progress, ProgressObserver};
pub(crate) use sender::Sender;
use sender::WindowPermit;
pub(crate) use subscriber::Subscriber;
use subscriber::Subscription;
use table::{DealPosition, SavedEvent, TrackedDeal, Wakeup};
use tracker::Registration;
pub(crate) use tracker::Tracker;

use crate::chain::ChainStatus;
use crate::lookup::{DealState, FoundDeal};
use crate::receipt::Receipt;
use crate::term::has_most_of_term_left;
use crate::time::get_current_time_ms;
use crate::transport::clock;
use crate::wire::{VolumeLocation, WireError};
use crate::{AccountKey, Client, ClientError};

/// The longest wait for the near nodes after a final block has saved the deal.
const MAX_PUSH_WAIT_TIME_UNITS: u32 = 2;
/// The near nodes may lag behind the followed ones by this fraction of the time unit.
const PUSH_TOLERANCE_DIVISOR: u32 = 25;

/// A file to store, and the account that pays.
#[derive(Clone)]
pub struct UploadRequest {
    pub account: Arc<AccountKey>,
    pub digest: FileDigest,
    pub content: Content,
    /// A copy of `content` in memory, which spares reading it for as long as the caller keeps that copy.
    pub buffer: Weak<bytes::Bytes>,
    /// An encrypted catalog entry, which is stored with the file unless the account has stored that before.
    pub catalog_entry: Option<bytes::Bytes>,
    /// Set for a deal of a group whose whole price the caller has reserved with [`Client::reserve_credits`].
    pub reservation: Option<ReservationTag>,
    /// Deals with a lower sequence number do not count as duplicates. A renewal sets it above that of the last deal.
    pub min_sequence: u32,
    /// Set if an earlier process may have sent the deal, so that a failure is reported only after that deal expired.
    pub is_resumed: bool,
    /// Set if a [`crate::SecretScanner`] has accepted the content, which is then not read for that again.
    pub is_scanned: bool,
    /// The first few uploads of a flow pass the waiting ones of the account's other flows.
    pub flow_id: FlowId,
    /// The result of [`Client::start_lookup`] for this file and account.
    pub early_lookup: Option<EarlyLookup>,
    pub observer: Option<Arc<dyn ProgressObserver>>,
}

impl UploadRequest {
    /// Describes the first upload of `content`, whose digest is `digest`.
    pub fn new(account: Arc<AccountKey>, digest: FileDigest, content: Content) -> Self {
        Self {
            account,
            digest,
            content,
            buffer: Weak::new(),
            catalog_entry: None,
            reservation: None,
            min_sequence: 0,
            is_resumed: false,
            is_scanned: false,
            flow_id: FlowId::default(),
            early_lookup: None,
            observer: None,
        }
    }

    pub(crate) fn get_content(&self) -> Content {
        self.buffer.upgrade().map_or_else(|| self.content.clone(), |bytes| Content::Memory((*bytes).clone()))
    }

    fn compute_price(&self, network: &crate::Network) -> zinvault_ledger::ids::Credits {
        let entry_price =
            network.compute_entry_price(self.catalog_entry.as_ref().map_or(0, |it| it.len() as u64), true);
        match self.min_sequence {
            STANDALONE_ENTRY_SEQUENCE => network.compute_entry_price(self.digest.size, false),
            _ => network.compute_price(self.digest.size).saturating_add(entry_price),
        }
    }

    /// Describes the first upload of `bytes`.
    pub fn from_bytes(account: Arc<AccountKey>, bytes: impl Into<bytes::Bytes>) -> Self {
        let bytes = bytes.into();
        Self::new(account, FileDigest::from_bytes(&bytes), Content::Memory(bytes))
    }
}

impl Client {
    /// Returns whether the flow's backlog is so long that its small files go to the bulk volumes.
    pub fn is_migrating(&self, account_id: zinvault_ledger::ids::AccountId, flow_id: FlowId) -> bool {
        self.sender.lock_context().window.is_migrating(account_id, flow_id)
    }

    /// Estimates how long a small file waits for the sealers, from the acknowledgements of the last moments.
    pub fn estimate_sealing_wait(&self) -> Option<Duration> {
        let context = self.sender.lock_context();
        context.router.estimate_sealing_wait_ms(context.now_ms).map(Duration::from_millis)
    }

    /// Stores a file and waits for its verified receipt, without listing it in the account's catalog.
    ///
    /// Temporary failures are retried without limit. Dropping the future is safe: a later call finds the deal.
    pub async fn upload_unlisted_file(&self, request: &UploadRequest) -> Result<Receipt, ClientError> {
        Box::pin(crate::check_content(request)).await?;
        self.save_deal(request).await
    }

    /// Like [`Client::upload_unlisted_file`], without the check of the content for secrets.
    pub async fn save_deal(&self, request: &UploadRequest) -> Result<Receipt, ClientError> {
        self.network().check_file_size(request.digest.size).map_err(ClientError::Refused)?;
        let (account_id, FileDigest { file_id, sha256, size, .. }) = (request.account.id, request.digest);
        let (sequence, catalog_entry) =
            (request.min_sequence, request.catalog_entry.as_deref().map(AttachedEntry::from_bytes));
        let reservation =
            request.reservation.filter(|_| self.network().get_current_parameters().rules().max_reservations > 0);
        let deal = Deal { account_id, file_id, sha256, size, sequence, expiry_tick: 0, catalog_entry, reservation };
        let tracked = TrackedDeal::new(deal.compute_id(), account_id, request.observer.clone());
        let upload = Upload::new(deal, request.is_resumed).with_flow(request.flow_id);
        let registration = self.tracker.register_deal(tracked);
        let pushed_receipt = Arc::new(SetOnce::new());
        let mut driver = Driver {
            client: self,
            request,
            upload,
            registration,
            found_deals: Vec::new(),
            has_checked_funds: false,
            payment: None,
            min_reusable_sequence: 0,
            permit: None,
            early_transfer: None,
            first_lookup_height: None,
            has_skipped_lookup: false,
            subscription: None,
            pushed_receipt: pushed_receipt.clone(),
            has_missed_push: false,
        };
        let receipt = tokio::select! {
            biased;
            receipt = pushed_receipt.wait() => receipt.clone(),
            result = driver.run_steps() => return result.inspect(|receipt| self.known_deals.add_receipt(receipt)),
        };
        self.known_deals.add_receipt(&receipt);
        let confirmation_depth = self.network().confirmation_depth() as u16;
        let progress = Progress::Buried { depth: confirmation_depth, confirmation_depth };
        driver.registration.update_deal(|deal| deal.set_progress(progress));
        Ok(receipt)
    }
}

struct Driver<'a> {
    client: &'a Client,
    request: &'a UploadRequest,
    upload: Upload,
    registration: Registration<'a>,
    /// The deals to which the next step's `deal_index` refers.
    found_deals: Vec<FoundDeal>,
    has_checked_funds: bool,
    payment: Option<Payment>,
    /// The deals below it had under half of their term left before this upload sent its own.
    min_reusable_sequence: u32,
    /// Kept during a look-up that is repeated after a long wait for it.
    permit: Option<WindowPermit<'a>>,
    /// Runs from the first look-up to the first pass, and has `permit`.
    early_transfer: Option<Box<EarlyTransfer>>,
    /// The final height when the first look-up began. That look-up has covered the deals that lie far below it.
    first_lookup_height: Option<Height>,
    /// Set if the known deals have replaced the first look-up. They lack another process's deals of the last minute.
    has_skipped_lookup: bool,
    /// For the deal that was sent last. It sets `pushed_receipt`.
    subscription: Option<Subscription<'a>>,
    pushed_receipt: Arc<SetOnce<Receipt>>,
    /// Set once the near nodes are late with the receipt.
    has_missed_push: bool,
}

impl Driver<'_> {
    async fn run_steps(&mut self) -> Result<Receipt, ClientError> {
        // The steps are boxed so that an upload occupies little memory while it waits for blocks.
        let (client, mut step) = (self.client, Step::LookUp);
        loop {
            step = match step {
                Step::LookUp => Box::pin(self.look_up_deals()).await,
                Step::Send { deal_id } => self.send_deal(deal_id).await,
                Step::Wait { deal_index } => self.wait_for_blocks(deal_index).await,
                Step::Verify { deal_index, timeout_ms } => {
                    match Box::pin(self.verify_receipt(deal_index, Duration::from_millis(timeout_ms))).await {
                        Ok(receipt) => return Ok(receipt),
                        Err(error) => self.upload.back_off(&mut client.sender.lock_context(), error.to_string()),
                    }
                }
                Step::BackOff { delay_ms, lasting_cause } => {
                    lasting_cause.into_iter().for_each(|cause| client.report_delay(&ClientError::Unavailable(cause)));
                    tokio::time::sleep(Duration::from_millis(delay_ms)).await;
                    Step::LookUp
                }
                Step::Fail(UploadError::Unavailable(cause)) => return Err(ClientError::Unavailable(cause)),
                Step::Fail(UploadError::Refused(refusal)) => return Err(ClientError::Refused(refusal)),
                Step::Fail(UploadError::Content(cause)) => return Err(ClientError::Content(cause)),
            };
        }
    }

    async fn look_up_deals(&mut self) -> Step {
        let (client, request) = (self.client, self.request);
        let is_first = self.first_lookup_height.is_none();
        let prepare_pass = async {
            client.light_client.wait_for_status(|_| true).await;
            client.sender.prepare_order().await;
            if is_first
                && let Some((permit, transfer)) = client.sender.start_early_transfer(request, &self.upload).await
            {
                (self.permit, self.early_transfer) = (Some(permit), Some(transfer.into()));
            }
        };
        let estimate_balance = OptionFuture::from(is_first.then(|| client.prefetch_balance(&request.account)));
        let SearchResult { position, search } =
            tokio::join!(client.finish_lookup(request), prepare_pass, estimate_balance).0;
        self.has_skipped_lookup |= search.is_none();
        let start_height = if search.is_none() { client.get_finalized_height() } else { position.finalized_height };
        self.first_lookup_height.get_or_insert(start_height);
        let search = search.unwrap_or_default();
        {
            let mut context = client.sender.lock_context();
            // The look-up covers no more than the blocks at its start.
            context.chain = position;
            self.upload.start_lookup(&context);
        }
        let [index_error, holder_error] = [search.index_error, search.holder_error].map(|it| Some(it?.to_string()));
        if !search.deals.is_empty() && self.early_transfer.take().is_some() {
            self.permit = None;
        }
        let mut deals = self.store_deals(search.deals);
        self.mark_unreadable_deals(&mut deals).await;
        let result = LookupResult { deals, index_error, holder_error };
        let step = self.upload.handle_lookup(&mut client.sender.lock_context(), result);
        if !matches!(step, Step::Send { .. }) {
            (self.permit, self.early_transfer) = (None, None);
        }
        step
    }

    /// Any node can prove a deal, so one that this upload has not sent counts as saved only if the file is readable.
    async fn mark_unreadable_deals(&self, deals: &mut [KnownDeal]) {
        let UploadRequest { account, min_sequence, .. } = self.request;
        if *min_sequence == STANDALONE_ENTRY_SEQUENCE {
            return;
        }
        let max_foreign_height = self.first_lookup_height.filter(|_| self.has_skipped_lookup);
        for (deal, FoundDeal { volume_id, entry, .. }) in deals.iter_mut().zip(&self.found_deals) {
            if deal.status == DealStatus::Saved
                && deal.sequence >= *min_sequence
                && (!self.has_checked_funds || Some(entry.height) <= max_foreign_height)
                && !Box::pin(self.client.is_deal_readable(*volume_id, entry, account)).await
            {
                deal.status = DealStatus::Unreadable;
            }
        }
    }

    async fn send_deal(&mut self, deal_id: DealId) -> Step {
        self.registration.update_deal(|deal| {
            deal.report_finished_stage(stages::Stage::Lookup);
            deal.is_reported_as_recorded = false;
            if deal.deal_id != deal_id {
                (deal.deal_id, deal.position) = (deal_id, None);
            }
        });
        if self.subscription.as_ref().is_none_or(|subscription| subscription.deal_id != deal_id) {
            let min_height = self.first_lookup_height.unwrap_or(0).saturating_sub(MAX_LAG_BLOCKS);
            let (subscriber, account_id) = (&self.client.subscriber, self.request.account.id);
            self.subscription =
                Some(subscriber.subscribe_to_deal(account_id, deal_id, min_height, &self.pushed_receipt));
        }
        let is_first_send = !std::mem::replace(&mut self.has_checked_funds, true);
        let funds = match self.payment.is_none() && self.request.reservation.is_none() {
            true => Box::pin(self.start_payment()).await,
            false => Ok(()),
        };
        let (permit, early_transfer) = (self.permit.take(), self.early_transfer.take());
        let pass = match funds {
            Ok(()) => {
                let sender = &self.client.sender;
                let is_repeated_lookup = permit.is_some() && early_transfer.is_none();
                let permit = match permit {
                    Some(permit) => permit,
                    None => sender.acquire_permit(&self.upload).await,
                };
                if !is_repeated_lookup && self.upload.is_lookup_stale(&sender.lock_context()) {
                    self.permit = Some(permit);
                    return Step::LookUp;
                }
                Box::pin(sender.run_pass(self.request, &self.upload, permit, early_transfer.map(|it| *it))).await
            }
            // The account may have paid for the file already.
            Err(_) if std::mem::take(&mut self.has_skipped_lookup) => {
                self.has_checked_funds = false;
                return Step::LookUp;
            }
            Err(refusal) => {
                let mut pass = self.upload.start_pass(&mut self.client.sender.lock_context());
                pass.abort_with(UploadError::Refused(refusal));
                pass
            }
        };
        let has_foreign_deal = is_first_send && self.has_skipped_lookup && pass.is_already_recorded();
        let (step, is_acknowledged) = self.upload.finish_pass(&mut self.client.sender.lock_context(), pass);
        self.registration.update_deal(|deal| {
            if is_acknowledged && deal.position.is_none() {
                deal.set_progress(Progress::Sent);
            }
        });
        if has_foreign_deal { Step::LookUp } else { step }
    }

    /// Checks that the account can pay for the deal, beside the other deals that this client is sending.
    async fn start_payment(&mut self) -> Result<(), WireError> {
        let (client, account) = (self.client, &self.request.account);
        let price = self.request.compute_price(client.network());
        match self.upload.deal() {
            Deal { sequence: 0, size, .. } => client.check_new_file(account, *size, price).await?,
            _ => client.check_price(account, price).await?,
        }
        self.payment = client.try_start_payment(account.id, price, false);
        if self.payment.is_none() {
            // Those deals need the window.
            (self.permit, self.early_transfer) = (None, None);
            self.payment = Some(client.start_contended_payment(account, price).await?);
        }
        Ok(())
    }

    async fn wait_for_blocks(&mut self, deal_index: Option<usize>) -> Step {
        drop(deal_index.map(|deal_index| self.track_deal(deal_index)));
        let mut release_signal = self.client.sender.release_signal.subscribe();
        let mut has_void_batch = self.upload.has_void_batch(&self.client.sender.lock_context());
        self.registration.update_deal(|deal| has_void_batch &= deal.position.is_none());
        let wakeup = tokio::select! {
            biased;
            () = std::future::ready(()), if has_void_batch => Some(Wakeup::Released),
            wakeup = self.registration.wait_for_wakeup(clock::measure_until(self.upload.poll_timeout())) => wakeup,
            _ = release_signal.changed() => None,
        };
        match wakeup {
            Some(Wakeup::Saved(outcome)) => {
                Box::pin(self.wait_for_push(&outcome)).await;
                return Box::pin(self.fetch_deal_proof(&outcome)).await;
            }
            Some(Wakeup::RecordingChanged { is_recorded }) => {
                self.upload.handle_recording(&self.client.sender.lock_context(), is_recorded);
            }
            Some(Wakeup::Released) => return self.upload.handle_release(&mut self.client.sender.lock_context()),
            None => {}
        }
        let step = self.upload.handle_timeout(&self.client.sender.lock_context());
        if step == Step::LookUp && self.subscription.is_some() {
            // The nearest node may have hidden the deal's events.
            self.client.subscriber.near_nodes.replace_nodes();
        }
        step
    }

    /// Returns once the near nodes are late: the followed ones have finalized the block whose certificate they await.
    async fn wait_for_push(&mut self, outcome: &SavedEvent) {
        let (subscriber, network) = (&self.client.subscriber, self.client.network());
        if self.subscription.is_some() && subscriber.is_active() {
            let last_height = outcome.seal_height.saturating_add(network.confirmation_depth());
            let is_final = |status: &ChainStatus| status.reported_final_height >= last_height;
            // The heights are a hint, so they may never be reached.
            let finality = self.client.light_client.wait_for_status(is_final);
            drop(tokio::time::timeout(MAX_PUSH_WAIT_TIME_UNITS * network.time_unit(), finality).await);
            tokio::time::sleep(network.time_unit() / PUSH_TOLERANCE_DIVISOR).await;
            self.has_missed_push = true;
        }
    }

    /// Runs before the block is confirmed, so that only the shared chain proof remains to be fetched.
    async fn fetch_deal_proof(&mut self, outcome: &SavedEvent) -> Step {
        let location = VolumeLocation { volume_id: outcome.volume_id, operator_ids: outcome.operator_ids.to_vec() };
        let (file_id, account_id) = (self.request.digest.file_id, Some(self.request.account.id));
        let deals = self.client.lookup.find_deals_in_volume(file_id, account_id, location, outcome.outcome_height);
        let mut deals = std::pin::pin!(deals);
        let deals = tokio::select! {
            deals = &mut deals => deals,
            () = self.client.proofs.prefetch_proof(outcome.seal_height) => deals.await,
        };
        let deals = self.store_deals(deals.unwrap_or_default());
        self.upload.handle_saved_deals(&mut self.client.sender.lock_context(), &deals)
    }

    async fn verify_receipt(&mut self, deal_index: usize, timeout: Duration) -> Result<Receipt, ClientError> {
        let DealState::Saved(receipt) = self.track_deal(deal_index) else {
            unreachable!("an upload verifies only a saved deal")
        };
        let depth = self.client.network().confirmation_depth();
        let confirmation = self.client.light_client.wait_for_status(|status| receipt.is_buried(status, depth));
        if tokio::time::timeout(timeout, confirmation).await.is_err() {
            return Err(ClientError::Unavailable(format!("block {} is not confirmed yet", receipt.seal_height())));
        }
        let receipt = receipt.verify(&self.client.proofs).await?;
        self.client.light_client.record_burial(receipt.get_chain_request());
        if self.has_missed_push {
            self.client.subscriber.near_nodes.replace_nodes();
        }
        Ok(receipt)
    }

    /// Keeps `deals` for the next step, and describes them for the upload.
    fn store_deals(&mut self, deals: Vec<FoundDeal>) -> Vec<KnownDeal> {
        let now_ms = get_current_time_ms();
        // A deal of this upload always counts, so that a fast clock cannot cause a second payment.
        for deal in deals.iter().filter(|deal| !self.has_checked_funds && !has_most_of_term_left(&deal.entry, now_ms)) {
            self.min_reusable_sequence = self.min_reusable_sequence.max(deal.entry.sequence.saturating_add(1));
        }
        let describe_deal = |deal: &FoundDeal| {
            let status = match deal.state {
                _ if !deal.is_live(now_ms) || deal.entry.sequence < self.min_reusable_sequence => DealStatus::Ended,
                DealState::Saved(_) => DealStatus::Saved,
                _ => DealStatus::Pending,
            };
            KnownDeal { sequence: deal.entry.sequence, status, expires_at_ms: deal.entry.expires_at_ms }
        };
        self.found_deals = deals;
        self.found_deals.iter().map(describe_deal).collect()
    }

    /// Makes the tracker watch one of the found deals, and frees the others.
    fn track_deal(&mut self, deal_index: usize) -> DealState {
        let FoundDeal { volume_id, entry, state } = std::mem::take(&mut self.found_deals).swap_remove(deal_index);
        let position = DealPosition { volume_id, end_chunk: entry.end_chunk(), height: entry.height };
        self.registration.update_deal(|deal| {
            (deal.deal_id, deal.position) = (entry.compute_deal_id(), Some(position));
            deal.is_reported_as_recorded = true;
        });
        state
    }
}
