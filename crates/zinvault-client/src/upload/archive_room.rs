//! Refuses a new file that the archive has no room for, before a deal is signed.
//!
//! An operator's refusal is certain only once the deal has expired, which takes minutes.

use tokio::time::Instant;
use zinvault_ledger::ids::Credits;
use zinvault_ledger::state::RepairCapacity;

use super::UploadRequest;
use crate::receipt::Receipt;
use crate::wire::{ErrorCode, WireError};
use crate::{AccountKey, Client, ClientError};

/// The median of all operators' reports, with the time of that survey.
#[derive(Default)]
pub(crate) struct CapacitySurvey(tokio::sync::Mutex<Option<(Instant, Option<RepairCapacity>)>>);

impl Client {
    /// Does [`Client::check_price`] for a new file of `size` bytes, and also fails if the archive has no room for it.
    pub async fn check_new_file(&self, account: &AccountKey, size: u64, price: Credits) -> Result<(), WireError> {
        Box::pin(self.check_archive_room(size)).await?;
        self.check_price(account, price).await
    }

    /// The hints of the followed nodes cost no request. They only start a survey, at most once in a time unit, so a
    /// minority of the operators cannot cause a refusal.
    pub(crate) async fn check_archive_room(&self, size: u64) -> Result<(), WireError> {
        let nodes = self.light_client.list_followed_nodes();
        let mut hints = Vec::from_iter(nodes.iter().filter_map(|node| *node.archive_room_bytes.lock()));
        hints.sort_unstable();
        if hints.get(hints.len() / 2).is_none_or(|&room_bytes| size < room_bytes) {
            return Ok(());
        }
        let mut survey = self.capacity_survey.0.lock().await;
        if survey.is_none_or(|(time, _)| time.elapsed() >= self.network().time_unit()) {
            let capacity = Box::pin(self.get_network_status()).await.ok().and_then(|status| status.repair_capacity);
            *survey = Some((Instant::now(), capacity));
        }
        let result = survey.and_then(|(_, capacity)| capacity).map_or(Ok(()), |it| it.check_new_file(size));
        result.map_err(|refusal| WireError::new(ErrorCode::ArchiveFull, refusal))
    }

    /// Does [`Client::save_deal`] for a file of a catalog, which a full archive takes under the `sequence` of a renewal.
    pub async fn save_catalog_file(&self, mut request: UploadRequest) -> Result<Receipt, ClientError> {
        match self.save_deal(&request).await {
            Err(ClientError::Refused(refusal)) if refusal.code == ErrorCode::ArchiveFull => {
                request.min_sequence = request.min_sequence.max(1);
                self.save_deal(&request).await
            }
            result => result,
        }
    }
}
