//! Turns a look-up into the deals that a status or a receipt may rest on: current ones, with what may be missing.

use futures::StreamExt;
use zinvault_ledger::ids::{AccountId, FileId, Height};
use zinvault_ledger::standby::Protection;
use zinvault_ledger::volume::Volume;

use crate::lookup::{DealState, FoundDeal};
use crate::wire::VolumeLocation;
use crate::{Client, ClientError};

const MAX_CONCURRENT_VOLUMES: usize = 32;

/// A file's deals, none of them voided. Only one that has a receipt is [`DealState::Saved`].
pub(crate) struct CurrentDeals {
    pub deals: Vec<FoundDeal>,
    /// Set if a later search may find further saved deals.
    pub error: Option<ClientError>,
    /// Describes each place that may have further deals, including those that no later search reaches.
    pub omissions: Vec<String>,
}

/// Returns whether the ledger knows no copy of `volume` in good standing, and no standby or parity for it.
fn is_lost(volume: &Volume) -> bool {
    volume.count_good_copies() == 0 && volume.find_protection() == Some(Protection::None)
}

impl Client {
    /// Finds at least one deal, and stops once it has `max_saved_count` saved ones.
    pub(crate) async fn find_current_deals(
        &self,
        file_id: FileId,
        account_id: Option<AccountId>,
        max_saved_count: usize,
    ) -> Result<CurrentDeals, ClientError> {
        let mut search = self.lookup.search_volumes(file_id, account_id, max_saved_count).await;
        let mut current = CurrentDeals {
            deals: std::mem::take(&mut search.deals),
            error: search.index_error.clone().or(search.page_error.clone()),
            omissions: Vec::new(),
        };
        current.omissions.extend(current.error.iter().map(|error| format!("deals may be missing: {error}")));
        if search.is_truncated {
            current.omissions.push("the file has more deals than one look-up lists; select an account".into());
        }
        Box::pin(self.retry_volumes(file_id, account_id, &search.failed_volumes, &mut current)).await;
        if current.deals.is_empty() {
            return Err(search.into_error(file_id));
        }
        Box::pin(self.update_states(file_id, account_id, &search.volumes, &mut current.deals)).await?;
        Ok(current)
    }

    /// Checks the volumes that gave no answer against the ledger, since an index may invent a volume or its holders.
    async fn retry_volumes(
        &self,
        file_id: FileId,
        account_id: Option<AccountId>,
        failed_volumes: &[(VolumeLocation, ClientError)],
        current: &mut CurrentDeals,
    ) {
        let retry_volume = async |VolumeLocation { volume_id, operator_ids: asked_ids }: VolumeLocation,
                                  error: ClientError| {
            let volume = match self.state.volumes.run_query(volume_id).await {
                Ok(Some(volume)) if volume.find_protection().is_some() => volume,
                // The volume does not exist, or has no saved file.
                Ok(_) => return Ok(Vec::new()),
                Err(_) => return Err((error, false)),
            };
            let location = VolumeLocation { volume_id, operator_ids: volume.list_source_ids() };
            if location.operator_ids.iter().all(|id| asked_ids.contains(id)) {
                return Err((error, is_lost(&volume)));
            }
            let min_height = self.lookup.get_min_height().await;
            let deals = self.lookup.find_deals_in_volume(file_id, account_id, location, min_height).await;
            deals.map_err(|error| (error, is_lost(&volume)))
        };
        let retries =
            Vec::from_iter(failed_volumes.iter().cloned().map(|(location, error)| retry_volume(location, error)));
        for result in futures::stream::iter(retries).buffered(MAX_CONCURRENT_VOLUMES).collect::<Vec<_>>().await {
            match result {
                Ok(deals) => current.deals.extend(deals),
                Err((error, is_lost)) => {
                    current.omissions.push(format!("deals may be missing: {error}"));
                    // A lost volume must not block the receipt of the deal that replaces it.
                    current.error = current.error.take().or((!is_lost).then_some(error));
                }
            }
        }
    }

    /// Marks the deals without a receipt as pending. Another client may have a receipt although the holder that
    /// answered or the followed nodes lag, so `Pending` needs a position that was read after the search began.
    async fn update_states(
        &self,
        file_id: FileId,
        account_id: Option<AccountId>,
        volumes: &[VolumeLocation],
        deals: &mut Vec<FoundDeal>,
    ) -> Result<(), ClientError> {
        let has_receipt = |deal: &FoundDeal, tip_height: Height| match &deal.state {
            DealState::Saved(receipt) => receipt.is_buried_at(tip_height, self.network().confirmation_depth()),
            _ => false,
        };
        let status = self.light_client.get_status().await?;
        if deals.iter().all(|deal| has_receipt(deal, status.tip_height)) {
            return Ok(());
        }
        let status = self.light_client.fetch_status(status).await;
        let is_pending = |deal: &&FoundDeal| matches!(deal.state, DealState::Pending);
        let pending_ids = Vec::from_iter(deals.iter().filter(is_pending).map(|deal| deal.volume_id));
        let queries = volumes.iter().filter(|location| pending_ids.contains(&location.volume_id)).map(|location| {
            self.lookup.find_deals_in_volume(file_id, account_id, location.clone(), status.reported_final_height)
        });
        let newer_deals = futures::future::join_all(queries).await.into_iter().flatten().flatten();
        for newer in newer_deals.filter(|deal| matches!(deal.state, DealState::Saved(_))) {
            deals.retain(|deal| (deal.volume_id, deal.entry) != (newer.volume_id, newer.entry));
            deals.push(newer);
        }
        for deal in deals.iter_mut().filter(|deal| !has_receipt(deal, status.tip_height)) {
            deal.state = DealState::Pending;
        }
        Ok(())
    }
}
