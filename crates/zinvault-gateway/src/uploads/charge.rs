//! Applies a token's limits to an upload, and charges the token's budget with what the account has paid for it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use hashlink::LruCache;
use parking_lot::Mutex;
use zinvault_client::receipt::Receipt;
use zinvault_client::wire::WireError;
use zinvault_client::{Client, FileDigest, UploadRequest};
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::{Credits, DealId, Height};

use super::Listing;
use crate::accounts::QUOTE_TIMEOUT;
use crate::authorization::Grant;
use crate::tokens::budget::{BudgetReservation, PendingSync};

/// A request that shares an older deal counts its price again.
const MAX_COUNTED_DEALS: usize = 65_536;

/// The latest deals whose price a request has counted. Concurrent requests for the same bytes share one deal, and a
/// bundle cannot tell which of them has sent it.
pub(super) struct CountedDeals(Mutex<LruCache<(DealId, Height), ()>>);

impl Default for CountedDeals {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(MAX_COUNTED_DEALS)))
    }
}

impl CountedDeals {
    /// Returns the price of `deal` to its first caller, and zero to later ones.
    pub fn claim_price(&self, deal: &DealEntry) -> Credits {
        // A file that has expired and is stored again gets the same deal id.
        if self.0.lock().insert((deal.compute_deal_id(), deal.height), ()).is_none() { deal.price } else { 0 }
    }
}

impl Listing {
    /// Checks the write's path, and names the token in its version.
    pub(super) fn apply_grant(&mut self, grant: &Grant) -> Result<(), WireError> {
        self.write.get_attributes_mut().into_iter().for_each(|attributes| grant.label_attributes(attributes));
        grant.check_path(self.write.get_path().unwrap_or_default())
    }

    /// Reserves the price of a new file. If that is too much, or if the request joins another upload, it reserves
    /// only the name of a file that the account has stored before.
    pub(super) async fn reserve_budget(
        &mut self,
        client: &Client,
        grant: &Grant,
        digest: &FileDigest,
        is_joining: bool,
    ) -> Result<(), WireError> {
        if grant.get_caller().get_rights().monthly_budget.is_none() {
            return Ok(());
        }
        let name_price = self.catalog.quote_pending_write(&self.write, false)?;
        let full_price = client.network().compute_price(digest.size).saturating_add(self.quote_price()?);
        self.budget = match grant.reserve_budget(if is_joining { name_price } else { full_price }) {
            Err(refusal) if !is_joining => {
                match tokio::time::timeout(QUOTE_TIMEOUT, Box::pin(client.quote_price(grant.key.id, digest))).await {
                    Ok(Ok(0)) => grant.reserve_budget(name_price)?,
                    _ => return Err(refusal),
                }
            }
            result => result?,
        };
        Ok(())
    }

    /// Takes the reservation once the file has its result. A failed upload has no `receipt`, and one that has joined
    /// another has no `request`.
    pub(super) fn take_charge(
        &mut self,
        client: &Client,
        counted_deals: &CountedDeals,
        receipt: Option<&Receipt>,
        request: Option<&UploadRequest>,
    ) -> Option<Charge> {
        let budget = self.budget.take()?;
        // An interrupted upload finds its own deal by look-up, and then only the deal's time shows who has made it.
        let is_interrupted = request.is_some_and(|request| request.is_resumed || self.abandoned_write.is_some());
        let min_time_ms = budget.get_time_ms().saturating_sub(client.network().time_unit().as_millis() as u64);
        let new_receipt = receipt.filter(|receipt| {
            self.catalog.is_attached(&self.write, receipt)
                || is_interrupted && receipt.entry().recorded_at_ms >= min_time_ms
        });
        let name_price = self.catalog.quote_pending_write(&self.write, new_receipt.is_some()).unwrap_or(0);
        let (deal_price, min_standalone_price) = match new_receipt {
            Some(receipt) => (counted_deals.claim_price(receipt.entry()).saturating_add(name_price), 0),
            None => (0, if receipt.is_some() && self.has_path() { name_price } else { 0 }),
        };
        Some(Charge { budget, deal_price, min_standalone_price, standalone_price: self.write.standalone_price.clone() })
    }
}

/// The price of an upload whose name may still need entries of its own.
pub(super) struct Charge {
    budget: BudgetReservation,
    deal_price: Credits,
    /// An earlier process may have paid for the name.
    min_standalone_price: Credits,
    standalone_price: Arc<AtomicU64>,
}

impl Charge {
    /// Call it once the name has its result.
    pub fn settle_budget(self) -> PendingSync {
        let standalone_price = self.standalone_price.load(Ordering::Relaxed).max(self.min_standalone_price);
        self.budget.settle_price(self.deal_price.saturating_add(standalone_price))
    }
}
