//! Renews a file for a new path, if the balance covers that renewal and all concurrent ones with their entries.

use std::time::Duration;

use tokio::sync::{Mutex, watch};
use zinvault_catalog::CatalogTerms;
use zinvault_client::term::has_most_of_term_left;
use zinvault_client::time::get_current_time_ms;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::{Credits, FileId};

use super::{Archive, ArchiveError};

/// The prices of the running renewals.
#[derive(Default)]
pub(super) struct Reservations {
    /// Held from the check of the balance until the reservation.
    admission_lock: Mutex<()>,
    total_price: watch::Sender<Credits>,
}

struct Reservation<'a>(&'a Reservations, Credits);

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.0.total_price.send_modify(|total_price| *total_price -= self.1);
    }
}

impl Archive {
    /// Returns the file's last deal, after a published renewal unless most of its term is left. A new path for it needs that.
    pub async fn ensure_most_of_term(&self, file_id: FileId, timeout: Duration) -> Result<DealEntry, ArchiveError> {
        let mut total_price = self.reservations.total_price.subscribe();
        loop {
            let mut renewals = [self.plan_renewal(file_id).await?];
            renewals[0].is_due = true;
            let last_deal = *renewals[0].last_deal();
            if has_most_of_term_left(&last_deal, get_current_time_ms()) {
                return Ok(last_deal);
            }
            let quote = Box::pin(self.quote_batch(&renewals, &CatalogTerms::default())).await?;
            let admission_guard = self.reservations.admission_lock.lock().await;
            let reserved_price = *total_price.borrow_and_update();
            // An interrupted request may have left a deal that is paid for and has no receipt yet.
            let is_paid = reserved_price == 0 && self.client.find_live_deal(self.account.id, file_id).await?.is_some();
            // The price of an empty file covers the new path's entry.
            let price =
                if is_paid { quote.manifest_price } else { quote.price } + self.client.network().compute_price(0);
            let detail = format!("a new path for file {file_id} needs its renewal");
            match self.check_balance(reserved_price + price, &detail).await {
                Err(_) if reserved_price > 0 => {
                    // A running renewal may be of this file, or have paid a part of its price.
                    drop(admission_guard);
                    let _ = total_price.changed().await;
                    continue;
                }
                result => result?,
            }
            self.reservations.total_price.send_modify(|total_price| *total_price += price);
            let _reservation = Reservation(&self.reservations, price);
            drop(admission_guard);
            let deal = *self.renew_file(&renewals[0], timeout).await?.entry();
            Box::pin(self.catalog()?.publish_changes()).await?;
            return Ok(deal);
        }
    }
}
