//! Applies a token's limits to an upload, and charges the token's budget with what the account has paid for it.

use zinvault_client::receipt::Receipt;
use zinvault_client::wire::WireError;
use zinvault_client::{Client, FileDigest, UploadRequest};

use super::Listing;
use crate::accounts::QUOTE_TIMEOUT;
use crate::authorization::Grant;
use crate::tokens::budget::PendingSync;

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

    /// Ends the reservation. A failed upload has no `receipt`, and one that has joined another has no `request`.
    pub(super) fn settle_budget(
        &mut self,
        client: &Client,
        receipt: Option<&Receipt>,
        request: Option<&UploadRequest>,
    ) -> Option<PendingSync> {
        let budget = self.budget.take()?;
        let Some(receipt) = receipt else { return Some(budget.settle_price(0)) };
        // An interrupted upload finds its own deal by look-up, and then only the deal's time shows who has made it.
        let is_interrupted = request.is_some_and(|request| request.is_resumed || self.abandoned_write.is_some());
        let min_time_ms = budget.get_time_ms().saturating_sub(client.network().time_unit().as_millis() as u64);
        let is_new_deal = self.catalog.is_attached(&self.write, receipt)
            || is_interrupted && receipt.entry().recorded_at_ms >= min_time_ms;
        let name_price = self.catalog.quote_pending_write(&self.write, is_new_deal).unwrap_or(0);
        Some(budget.settle_price(match is_new_deal {
            true => receipt.entry().price.saturating_add(name_price),
            false if self.has_path() => name_price,
            false => 0,
        }))
    }
}
