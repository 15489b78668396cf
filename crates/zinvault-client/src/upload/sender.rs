//! Queues uploads in the client's window, keeps the order of volumes current, and runs the requests of a [`SendPass`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{AbortHandle, abortable};
use futures::stream::{FuturesUnordered, StreamExt};
use futures::{FutureExt, TryFutureExt};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{oneshot, watch};
use tokio::time::Instant;
use zinvault_ledger::ids::{Height, OperatorId, VolumeId};
use zinvault_upload::{
    Context, MAX_ORDER_AGE_MS, ORDER_REFRESH_AGE_MS, PassAction, SendPass, Slot, Target, Upload, UploadError,
};

use super::UploadRequest;
use super::early_transfer::EarlyTransfer;
use super::funds::BalanceEstimates;
use super::parallel_transfer::ConnectionBudget;
use super::payments::Payments;
use super::transfer::{Transfer, check_file_id, convert_read_error};
use crate::chain::LightClient;
use crate::transport::{CallError, Node, clock};
use crate::wire::{MAX_BUFFERED_FILE_SIZE, MAX_DEAL_OFFSET, UploadOrder, UploadOrderRequest};

/// After this time an upload goes on with the order that the client has.
const ORDER_TIMEOUT: Duration = Duration::from_secs(8);
/// How often an observer learns the progress of a streamed file.
const REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// The random nodes that are asked at once for an order that is too old to use.
const URGENT_ORDER_CALL_COUNT: usize = 3;

/// What the transfers of one client share.
pub(crate) struct Sender {
    light_client: Arc<LightClient>,
    context: Mutex<Context>,
    pub(super) balance_estimates: BalanceEstimates,
    pub(super) payments: Payments,
    /// Wakes the uploads whose slots have not started. It is locked after `context`.
    slot_wakers: Mutex<BTreeMap<Slot, oneshot::Sender<()>>>,
    order_fetch_time: Mutex<Option<Instant>>,
    order_fetch_lock: tokio::sync::Mutex<()>,
    connection_budget: ConnectionBudget,
    /// Changes after `context` has learned of a release.
    pub(super) release_signal: watch::Sender<()>,
}

/// A slot of the window, which is released on drop.
pub(super) struct WindowPermit<'a> {
    sender: &'a Sender,
    slot: Slot,
}

impl Drop for WindowPermit<'_> {
    fn drop(&mut self) {
        let mut context = self.sender.context.lock();
        context.window.release_slot(self.slot);
        self.sender.slot_wakers.lock().remove(&self.slot);
        self.sender.start_slots(&mut context);
    }
}

impl Sender {
    /// Creates a sender with no running transfers.
    pub fn new(light_client: Arc<LightClient>) -> Self {
        let context = Mutex::new(Context::new(light_client.network.parameters().clone(), rand::random()));
        let (balance_estimates, slot_wakers, order_fetch_time, order_fetch_lock, connection_budget, release_signal) =
            Default::default();
        Self {
            light_client,
            context,
            balance_estimates,
            payments: Payments::default(),
            slot_wakers,
            order_fetch_time,
            order_fetch_lock,
            connection_budget,
            release_signal,
        }
    }

    /// Moves the uploads away from the volumes that the blocks at these heights have released.
    pub(super) fn record_releases(&self, releases: &[(VolumeId, Height)]) {
        if !releases.is_empty() {
            let mut context = self.lock_context();
            releases.iter().for_each(|&(volume_id, height)| context.record_release(volume_id, height));
            self.release_signal.send_replace(());
        }
    }

    /// Returns the context of all uploads, with the current time and chain position.
    pub(super) fn lock_context(&self) -> MutexGuard<'_, Context> {
        let mut context = self.context.lock();
        (context.now_ms, context.chain) = (clock::read_ms(), self.light_client.status.borrow().to_position());
        context
    }

    /// Waits until the window has room for `upload`.
    pub(super) async fn acquire_permit(&self, upload: &Upload) -> WindowPermit<'_> {
        let (waker, start_signal) = oneshot::channel();
        let permit = {
            let mut context = self.context.lock();
            let slot = upload.enqueue_pass(&mut context);
            self.slot_wakers.lock().insert(slot, waker);
            self.start_slots(&mut context);
            WindowPermit { sender: self, slot }
        };
        let _ = start_signal.await;
        permit
    }

    fn start_slots(&self, context: &mut Context) {
        while let Some(slot) = context.window.poll_slot() {
            let _ = self.slot_wakers.lock().remove(&slot).map(|waker| waker.send(()));
        }
    }

    /// Returns once the order of volumes is usable. One that is merely not recent is fetched in the background.
    pub(super) async fn prepare_order(self: &Arc<Self>) {
        if self.is_order_older(MAX_ORDER_AGE_MS) {
            self.refresh_order().await;
        } else if self.is_order_older(ORDER_REFRESH_AGE_MS) && self.order_fetch_lock.try_lock().is_ok() {
            let sender = self.clone();
            tokio::spawn(async move { sender.refresh_order().await });
        }
    }

    /// Fetches the order of volumes unless it is recent. It waits for another upload's fetch only if the order is old.
    async fn refresh_order(&self) {
        let _guard = match self.order_fetch_lock.try_lock() {
            Ok(guard) => guard,
            Err(_) if self.is_order_older(MAX_ORDER_AGE_MS) => self.order_fetch_lock.lock().await,
            Err(_) => return,
        };
        if !self.is_order_older(ORDER_REFRESH_AGE_MS) {
            return;
        }
        let order = tokio::time::timeout(ORDER_TIMEOUT, Box::pin(self.fetch_order())).await;
        let operator_ids = self.light_client.directory.get_operator_urls().into_keys().collect();
        let mut context = self.lock_context();
        context.router.set_operator_ids(operator_ids);
        order.into_iter().flatten().for_each(|order| context.set_upload_order(order));
        *self.order_fetch_time.lock() = Some(Instant::now());
    }

    fn is_order_older(&self, max_age_ms: u64) -> bool {
        self.order_fetch_time.lock().is_none_or(|time| time.elapsed() > Duration::from_millis(max_age_ms))
    }

    async fn fetch_order(&self) -> Option<UploadOrder> {
        let status = self.light_client.status.borrow().clone();
        let min_height = status.finalized_height;
        let call_node = |node: Arc<Node>| async move {
            match node.send_request(&UploadOrderRequest).await {
                Ok(UploadOrder { tip_height, .. }) if tip_height < min_height => {
                    Err(CallError::Invalid(format!("tip_height is {tip_height}, expected at least {min_height}")))
                }
                result => result,
            }
        };
        let mut hedge = self.light_client.hedge_across_nodes(call_node);
        // Uploads wait for an old order. A nearest node that is always asked could direct all of them.
        hedge.start_calls(if self.is_order_older(MAX_ORDER_AGE_MS) { URGENT_ORDER_CALL_COUNT } else { 1 });
        let order = hedge.get_first_response("the upload order").await.ok()?;
        self.light_client
            .resolve_operators(&BTreeSet::from_iter(order.volumes.iter().map(|it| it.entry_holder_id)))
            .await;
        Some(order)
    }

    /// Starts to send a small file whose look-up is running, if its account is not busy and the window has room.
    pub(super) async fn start_early_transfer(
        &self,
        request: &UploadRequest,
        upload: &Upload,
    ) -> Option<(WindowPermit<'_>, EarlyTransfer)> {
        let body_length = request.digest.size + request.catalog_entry.as_ref().map_or(0, |entry| entry.len() as u64);
        let target = upload.find_early_target(&self.lock_context()).filter(|_| body_length <= MAX_DEAL_OFFSET)?;
        let node = self.light_client.directory.find_operators([&target.operator_id]).pop();
        let node = node.filter(|node| node.accepts_early_uploads() && !node.upload_groups.should_group(body_length))?;
        let permit = self.acquire_permit(upload).now_or_never().filter(|permit| permit.slot.is_light())?;
        let bytes = read_buffered_file(request).await.ok()?;
        let start_mark = self.context.lock().window.mark_delivery(clock::read_ms());
        Some((permit, EarlyTransfer::start(target, start_mark, node, request, bytes)))
    }

    /// Runs one pass of `upload` to its end.
    pub(super) async fn run_pass(
        &self,
        request: &UploadRequest,
        upload: &Upload,
        _permit: WindowPermit<'_>,
        early_transfer: Option<EarlyTransfer>,
    ) -> SendPass {
        let mut pass = upload.start_pass(&mut self.lock_context());
        early_transfer.iter().for_each(|transfer| pass.set_early_start(transfer.start_mark));
        // A buffered file is read once for all of its transfers.
        let bytes = match &early_transfer {
            Some(transfer) => Ok(Some(transfer.bytes.clone())),
            None if request.digest.size <= MAX_BUFFERED_FILE_SIZE => read_buffered_file(request).await.map(Some),
            None => Ok(None),
        };
        match bytes {
            Ok(bytes) => self.run_requests(&mut pass, request, bytes, early_transfer).await,
            Err(error) => pass.abort_with(error),
        }
        pass
    }

    /// Returns `operator_id` if that operator answers a short request.
    async fn probe_operator(&self, operator_id: OperatorId) -> Option<OperatorId> {
        let node = self.light_client.directory.find_operators([&operator_id]).pop()?;
        matches!(node.send_request(&UploadOrderRequest).await, Ok(_) | Err(CallError::Refused(_)))
            .then_some(operator_id)
    }

    async fn run_requests(
        &self,
        pass: &mut SendPass,
        request: &UploadRequest,
        bytes: Option<Bytes>,
        mut early_transfer: Option<EarlyTransfer>,
    ) {
        let deal = pass.deal().sign(&self.light_client.network.id(), &request.account.keyring);
        let mut transfers = BTreeMap::<Target, (Arc<Transfer>, AbortHandle)>::new();
        let (mut requests, mut probes) = (FuturesUnordered::new(), FuturesUnordered::new());
        let mut release_signal = self.release_signal.subscribe();
        while !pass.is_finished() {
            if requests.is_empty()
                && self.is_order_older(MAX_ORDER_AGE_MS)
                && !pass.accepts_old_order(&self.lock_context())
            {
                self.refresh_order().await;
            }
            let actions: Vec<_> = std::iter::from_fn(|| pass.poll_action(&mut self.lock_context())).collect();
            for action in actions {
                let (PassAction::RequestAdmission(target)
                | PassAction::StartTransfer(target)
                | PassAction::CancelRequest(target)) = action;
                let node = self.light_client.directory.find_operators([&target.operator_id]).pop();
                if let (PassAction::StartTransfer(_), Some(node)) = (action, &node) {
                    node.upload_groups.record_upload(deal.deal.body_length());
                }
                let transfer = Transfer::new(node, target.volume_id);
                let call = match action {
                    PassAction::RequestAdmission(_) => {
                        transfer.clone().request_admission(&deal).map_ok(|()| None).boxed()
                    }
                    PassAction::StartTransfer(_) => {
                        let send = transfer.clone().send_deal(&deal, request, bytes.clone(), &self.connection_budget);
                        match early_transfer.take().filter(|early| early.target == target) {
                            Some(early) => early.finish(&deal, send).boxed(),
                            None => send.boxed(),
                        }
                    }
                    PassAction::CancelRequest(_) => {
                        transfers[&target].1.abort();
                        continue;
                    }
                };
                let (call, abort_handle) = abortable(call.map(move |result| (target, result)));
                requests.push(call);
                transfers.insert(target, (transfer, abort_handle));
            }
            if pass.is_finished() {
                return;
            }
            if let Some(node) = self.light_client.directory.find_operators(&pass.take_cold_spare()).pop() {
                tokio::spawn(async move { node.open_upload_connection().await });
            }
            let observer = request.observer.as_ref().filter(|_| bytes.is_none());
            let timeout =
                clock::measure_until(pass.poll_timeout()).min(observer.map_or(Duration::MAX, |_| REPORT_INTERVAL));
            probes.extend(pass.take_probes().into_iter().map(|operator_id| self.probe_operator(operator_id).boxed()));
            let completion = tokio::select! {
                Some(answer) = probes.next() => {
                    answer.inspect(|operator_id| pass.handle_probe_answer(&self.lock_context(), operator_id));
                    None
                }
                Some(completion) = requests.next() => completion.ok(),
                () = tokio::time::sleep(timeout) => None,
                _ = release_signal.changed() => None,
            };
            transfers
                .iter()
                .for_each(|(target, (transfer, _))| pass.handle_progress(target, transfer.get_sent_length()));
            let sent_lengths = transfers.values().map(|(transfer, _)| transfer.get_sent_length());
            observer.zip(sent_lengths.max()).into_iter().for_each(|(it, length)| it.report_sent_length(length));
            if let Some((target, result)) = completion {
                let context = &mut *self.lock_context();
                if let Ok(Some(wait_ms)) = result {
                    context.router.record_sealing_wait(context.now_ms, target, wait_ms);
                }
                pass.handle_result(context, &target, result.map(drop));
            }
        }
    }
}

async fn read_buffered_file(request: &UploadRequest) -> Result<Bytes, UploadError> {
    let bytes = request.get_content().read_range(0, request.digest.size as usize).await;
    let bytes = bytes.map_err(|error| convert_read_error(&error))?;
    check_file_id(request.digest.file_id, blake3::hash(&bytes)).map(|()| bytes)
}
