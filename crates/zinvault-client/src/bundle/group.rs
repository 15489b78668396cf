//! Stores a group of files all or none: it sends no deal before it has reserved the price of all, and once one is paid
//! for, it waits for a deposit instead of failing.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::{Credits, FileId, Height};
use zinvault_ledger::reservation::{ReservationId, ReservationTag};
use zinvault_upload::MAX_LAG_BLOCKS;

use crate::receipt::Receipt;
use crate::wire::ErrorCode;
use crate::{
    AccountKey, Client, ClientError, CreditReservation, FileDigest, Progress, ProgressObserver, Stage, UploadRequest,
};

/// The files of one account that are stored together.
pub struct DealGroup {
    account: Arc<AccountKey>,
    id: ReservationId,
    /// Distinct.
    digests: Vec<FileDigest>,
    /// The price of the deal that ends the reservation, which the caller sends.
    pub closing_price: Credits,
    /// The deals above this block are the group's own. Earlier ones are those of files that were stored before.
    start_height: Height,
    /// Whether an earlier process may have sent deals that no look-up finds yet.
    is_resumed: bool,
    /// The deals above `start_height`, as far as they are known. A concurrent upload may have sent some of them.
    paid_deals: HashMap<FileId, DealEntry>,
    reservation: Option<CreditReservation>,
}

/// Reports the progress of the slowest of `requests` to `observer`.
fn observe_slowest(requests: &mut [UploadRequest], observer: &Arc<dyn ProgressObserver>) {
    let progresses = Arc::new(Mutex::new(vec![Progress::default(); requests.len()]));
    for (index, request) in requests.iter_mut().enumerate() {
        let (progresses, observer) = (progresses.clone(), observer.clone());
        request.observer = Some(Arc::new(move |progress| {
            let mut progresses = progresses.lock();
            let old_minimum = progresses.iter().min().copied();
            progresses[index] = progress;
            if let Some(&minimum) = progresses.iter().min().filter(|it| Some(**it) != old_minimum) {
                observer.report_progress(minimum);
                Stage::from_progress(minimum).into_iter().for_each(|stage| observer.report_finished_stage(stage));
            }
        }));
    }
}

impl DealGroup {
    /// Groups the files with `digests`. The block of `start_height` was final before any of them was sent.
    pub fn new(
        account: Arc<AccountKey>,
        id: ReservationId,
        mut digests: Vec<FileDigest>,
        closing_price: Credits,
        start_height: Height,
        is_resumed: bool,
    ) -> Self {
        let mut file_ids = HashSet::new();
        digests.retain(|digest| file_ids.insert(digest.file_id));
        let (paid_deals, reservation) = Default::default();
        Self { account, id, digests, closing_price, start_height, is_resumed, paid_deals, reservation }
    }

    /// Returns whether the account is known to have paid for a file of the group since `start_height`.
    pub fn is_charged(&self) -> bool {
        !self.paid_deals.is_empty()
    }

    /// Lists the deals of the group's files that the account is known to have paid for since `start_height`.
    pub fn list_paid_deals(&self) -> impl Iterator<Item = &DealEntry> {
        self.paid_deals.values()
    }

    /// Returns the tag for the deal that ends the reservation.
    pub fn get_closing_tag(&self) -> ReservationTag {
        ReservationTag { id: self.id, total_price: 0 }
    }

    /// Computes the price if every file is new.
    pub fn compute_max_price(&self, client: &Client) -> Credits {
        self.sum_prices(client, &self.digests)
    }

    /// Computes the price if only `new_files` are new.
    pub fn sum_prices(&self, client: &Client, new_files: &[FileDigest]) -> Credits {
        new_files
            .iter()
            .map(|file| client.network().compute_price(file.size))
            .fold(self.closing_price, Credits::saturating_add)
    }

    fn note_deal(&mut self, deal: &DealEntry) {
        self.paid_deals.extend((deal.height > self.start_height).then_some((deal.file_id, *deal)));
    }

    /// Lists the files for which the account has no deal.
    pub async fn list_new_files(&mut self, client: &Client) -> Result<Vec<FileDigest>, ClientError> {
        let find_deal = |digest: &FileDigest| client.find_live_deal(self.account.id, digest.file_id);
        let deals = try_join_all(self.digests.iter().map(find_deal)).await?;
        deals.iter().flatten().for_each(|deal| self.note_deal(deal));
        Ok(self.digests.iter().zip(deals).filter(|(_, deal)| deal.is_none()).map(|(digest, _)| *digest).collect())
    }

    async fn reserve_files(
        &mut self,
        client: &Client,
        new_files: &[FileDigest],
        read_timeout: Duration,
    ) -> Result<(), ClientError> {
        if !self.is_charged() && !new_files.is_empty() {
            client
                .check_archive_room(new_files.iter().map(|file| file.size).sum())
                .await
                .map_err(ClientError::Refused)?;
        }
        // An earlier process may have paid for the closing deal too.
        let price = if self.is_resumed && self.is_charged() && new_files.is_empty() {
            0
        } else {
            self.sum_prices(client, new_files)
        };
        self.reservation = Some(client.reserve_credits(&self.account, self.id, price, read_timeout).await?);
        Ok(())
    }

    /// Reserves the group's price, or refuses it. See [`Client::reserve_credits`] for the wait and for `read_timeout`.
    pub async fn reserve_price(&mut self, client: &Client, read_timeout: Duration) -> Result<(), ClientError> {
        let refusal = match self.reserve_files(client, &self.digests.clone(), read_timeout).await {
            Err(refusal @ ClientError::Refused(_)) => refusal,
            result => return result,
        };
        // Files that the account has stored before cost nothing.
        let new_files = tokio::time::timeout(read_timeout, self.list_new_files(client)).await;
        match new_files.map_err(|_| ClientError::Unavailable("the look-up of earlier deals has timed out".into()))?? {
            new_files if new_files.len() == self.digests.len() => Err(refusal),
            new_files => self.reserve_files(client, &new_files, read_timeout).await,
        }
    }

    /// Returns once the price is reserved. A refusal ends the wait only if no deal of the group is or will be recorded.
    async fn wait_for_reservation(&mut self, client: &Client) -> Result<(), ClientError> {
        let max_size = self.digests.iter().map(|digest| digest.size).max().unwrap_or(0);
        let mut expiry_tick = None;
        while self.reservation.is_none() {
            let tick = client.light_client.wait_for_status(|_| true).await.finalized_tick;
            let result = async { client.refresh_prices().await.and(self.reserve_price(client, Duration::MAX).await) };
            let Err(error) = result.await else { break };
            let parameters = client.network().parameters();
            let lifetime =
                parameters.compute_deal_lifetime(max_size) + MAX_LAG_BLOCKS * parameters.max_ticks_per_block();
            let is_settled = !self.is_resumed || tick > *expiry_tick.get_or_insert(tick.saturating_add(lifetime));
            if matches!(error, ClientError::Refused(_)) && is_settled && !self.is_charged() {
                return Err(error);
            }
            client.report_delay(&error);
            tokio::time::sleep(client.network().time_unit() / 4).await;
        }
        Ok(())
    }

    /// Gives up the reservation after the refusal of a deal, so that the next one is made for the remaining price.
    pub fn release_reservation(&mut self) {
        self.reservation = None;
    }

    /// Stores all files at once, and returns their receipts. `observer` gets the progress of the slowest.
    ///
    /// After an error the account was not charged, unless [`Self::is_charged`]: then a content has become unreadable.
    pub async fn save_deals(
        &mut self,
        client: &Client,
        build_request: impl Fn(FileDigest) -> UploadRequest,
        observer: Option<Arc<dyn ProgressObserver>>,
    ) -> Result<Vec<Receipt>, ClientError> {
        let build_request = |&digest| UploadRequest { is_resumed: self.is_resumed, ..build_request(digest) };
        let mut requests = Vec::from_iter(self.digests.iter().map(build_request));
        observer.iter().for_each(|observer| observe_slowest(&mut requests, observer));
        let mut receipts = vec![None; requests.len()];
        loop {
            self.wait_for_reservation(client).await?;
            if client.network().get_current_parameters().rules().max_reservations == 0 {
                // The network may have been upgraded.
                client.get_recent_parameters().await;
            }
            let reservation = self.reservation.as_ref().map(|reservation| reservation.tag);
            let save_deal = async |(request, receipt): (&mut UploadRequest, &mut Option<Receipt>)| {
                request.reservation = reservation;
                let error = client.save_deal(request).await.map(|saved| *receipt = Some(saved)).err()?;
                // A full archive takes the rest of a group under the `sequence` of a renewal.
                let is_full = matches!(&error, ClientError::Refused(refusal) if refusal.code == ErrorCode::ArchiveFull);
                request.min_sequence = request.min_sequence.max(is_full.into());
                Some(error)
            };
            let mut uploads = Vec::new();
            for pair in requests.iter_mut().zip(&mut receipts).filter(|(_, receipt)| receipt.is_none()) {
                uploads.push(save_deal(pair));
            }
            let errors = join_all(uploads).await.into_iter().flatten();
            receipts.iter().flatten().for_each(|receipt| self.note_deal(receipt.entry()));
            let Some(error) = errors.max_by_key(|error| matches!(error, ClientError::Content(_))) else {
                return Ok(receipts.into_iter().flatten().collect());
            };
            if !self.is_charged() || matches!(error, ClientError::Content(_)) {
                return Err(error);
            }
            tracing::warn!(%error, "a part of a bundle is stored, so the rest is sent again");
            self.release_reservation();
            tokio::time::sleep(client.network().time_unit() / 4).await;
        }
    }
}
