//! Finds a file's deals, in two batched steps: any operators' indexes name volumes, and their holders name deals.

mod absence;
mod holders;
mod index;
mod pages;
mod sample;

use std::sync::Arc;

use futures::StreamExt;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::{AccountId, FileId, Height, VolumeId};
use zinvault_upload::MAX_LAG_BLOCKS;

pub(crate) use holders::{DealState, FoundDeal, UnverifiedReceipt};
use holders::{HolderQuery, VolumeDeals};
use index::FileVolumes;

use crate::ClientError;
use crate::chain::{LightClient, StateReader};
use crate::time::get_current_time_ms;
use crate::transport::Batcher;
use crate::wire::{DealQuery, MAX_QUERY_DEALS, VolumeLocation};

const MAX_CONCURRENT_VOLUMES: usize = 32;

/// The deals that a search found.
#[derive(Debug, Default)]
pub(crate) struct DealSearch {
    pub deals: Vec<FoundDeal>,
    /// Set if fewer than a quorum of indexes answered, so that there may be deals in other volumes.
    pub index_error: Option<ClientError>,
    /// Set if too few holders of some volume answered, so that there may be other deals in it.
    pub holder_error: Option<ClientError>,
    /// Set, with `holder_error`, if the indexes did not list the rest of a full list of volumes.
    pub page_error: Option<ClientError>,
    /// Whether a search for the deals of any account may have omitted some, because there are too many.
    pub is_truncated: bool,
    /// The volumes that the indexes listed.
    pub volumes: Vec<VolumeLocation>,
    /// Those whose holders did not answer.
    pub failed_volumes: Vec<(VolumeLocation, ClientError)>,
    /// See [`VolumeDeals::is_unconfirmed`].
    unconfirmed_volumes: Vec<VolumeLocation>,
}

impl DealSearch {
    /// Returns the error for a search that found no usable deal: `NotFound` only if the search was complete.
    pub fn into_error(self, file_id: FileId) -> ClientError {
        self.index_error.or(self.holder_error).unwrap_or(ClientError::NotFound { file_id })
    }
}

/// Returns the number of saved deals among which one with the latest expiry is chosen.
pub(crate) fn get_max_saved_count(account_id: Option<AccountId>) -> usize {
    if account_id.is_some() { usize::MAX } else { MAX_CONCURRENT_VOLUMES }
}

/// The batch queues of all steps.
pub(crate) struct Lookup {
    light_client: Arc<LightClient>,
    sampled_index: sample::SampledIndex,
    index_batcher: Batcher<(FileId, Height), FileVolumes>,
    holder_batcher: Batcher<HolderQuery, VolumeDeals>,
    proof_batcher: Batcher<HolderQuery, Vec<DealEntry>>,
}

impl Lookup {
    /// Spawns the batching tasks.
    pub fn spawn(light_client: &Arc<LightClient>, state: Arc<StateReader>) -> Self {
        let (index_client, holder_client) = (light_client.clone(), light_client.clone());
        let (interval_client, proof_client) = (light_client.clone(), light_client.clone());
        let holder_state = state.clone();
        let compute_interval = move || index::compute_batch_interval(&interval_client);
        Self {
            light_client: light_client.clone(),
            sampled_index: sample::SampledIndex::spawn(light_client),
            index_batcher: Batcher::spawn_with_interval(compute_interval.clone(), move |batch| {
                index::query_indexes(index_client.clone(), batch)
            }),
            holder_batcher: Batcher::spawn(move |batch| {
                holders::query_holders(holder_client.clone(), holder_state.clone(), batch)
            }),
            proof_batcher: Batcher::spawn_with_interval(compute_interval, move |batch| {
                absence::prove_deals(proof_client.clone(), state.clone(), batch)
            }),
        }
    }

    /// Finds the final deals for `file_id`: all of those of `account_id`, or else some of any account.
    pub async fn find_deals(&self, file_id: FileId, account_id: Option<AccountId>) -> DealSearch {
        self.search_volumes(file_id, account_id, get_max_saved_count(account_id)).await
    }

    /// Searches the newest volumes first, and stops once it has found `max_saved_count` saved deals.
    pub async fn search_volumes(
        &self,
        file_id: FileId,
        account_id: Option<AccountId>,
        max_saved_count: usize,
    ) -> DealSearch {
        let min_height = self.get_min_height().await;
        let mut search = self.search_final_deals(file_id, account_id, max_saved_count, min_height).await;
        if let Some(account_id) = account_id
            && !search.deals.iter().any(|deal| deal.is_live(get_current_time_ms()))
        {
            Box::pin(self.confirm_absence(&mut search, file_id, account_id, min_height)).await;
        }
        search
    }

    /// Returns the height that a node must have indexed to know every deal with a receipt.
    pub async fn get_min_height(&self) -> Height {
        let finalized_height = self.light_client.get_recent_final_block().await.height;
        // The deal of every file with a receipt lies below a final block that has k others on top.
        let tip_height = self.light_client.status.borrow().tip_height;
        let confirmed_height =
            tip_height.saturating_sub(self.light_client.network.confirmation_depth()).min(finalized_height);
        finalized_height.saturating_sub(MAX_LAG_BLOCKS).max(confirmed_height.saturating_sub(1))
    }

    /// Like [`Self::find_deals`], for an upload. It may omit the newest deals, whose ids the ledger still remembers.
    pub async fn find_duplicates(&self, file_id: FileId, account_id: AccountId) -> DealSearch {
        let min_height = self.light_client.get_known_final_block().await.height.saturating_sub(MAX_LAG_BLOCKS);
        if self.sampled_index.is_file_absent(file_id, min_height).await {
            return DealSearch::default();
        }
        let mut search = self.search_final_deals(file_id, Some(account_id), usize::MAX, min_height).await;
        if !search.deals.iter().any(|deal| deal.is_reusable(get_current_time_ms())) {
            Box::pin(self.confirm_absence(&mut search, file_id, account_id, min_height)).await;
        }
        search
    }

    /// Marks each unconfirmed volume as failed unless it is proven to have no deal that outlasts those of `search`.
    async fn confirm_absence(
        &self,
        search: &mut DealSearch,
        file_id: FileId,
        account_id: AccountId,
        min_height: Height,
    ) {
        if search.unconfirmed_volumes.is_empty() || search.index_error.is_some() {
            return;
        }
        let max_expiry_ms = search.deals.iter().map(|deal| deal.entry.expires_at_ms).max();
        let check_volume = |location: VolumeLocation| async move {
            let VolumeLocation { volume_id, operator_ids } = location.clone();
            let query = DealQuery { volume_id, file_id, account_id: Some(account_id) };
            let error = match self
                .proof_batcher
                .run_query(HolderQuery { query, operator_ids, min_height, accepts_later_proof: false })
                .await
            {
                Ok(entries) if entries.iter().all(|entry| Some(entry.expires_at_ms) <= max_expiry_ms) => return None,
                Ok(_) => ClientError::Unavailable(format!(
                    "the holders of volume {volume_id} omit a deal for file {file_id}"
                )),
                Err(error) => error,
            };
            Some((location, error))
        };
        let checks = std::mem::take(&mut search.unconfirmed_volumes).into_iter().map(check_volume);
        for (location, error) in futures::future::join_all(checks).await.into_iter().flatten() {
            search.holder_error = Some(error.clone());
            search.failed_volumes.push((location, error));
        }
    }

    async fn find_volumes(&self, file_id: FileId, min_height: Height) -> FileVolumes {
        let mut result = self.index_batcher.run_query((file_id, min_height)).await;
        if result.as_ref().is_ok_and(|found| found.is_directory_outdated) {
            result = self.index_batcher.run_query((file_id, min_height)).await;
        }
        result.unwrap_or_else(|error| FileVolumes { error: Some(error), ..FileVolumes::default() })
    }

    async fn search_final_deals(
        &self,
        file_id: FileId,
        account_id: Option<AccountId>,
        max_saved_count: usize,
        min_height: Height,
    ) -> DealSearch {
        let FileVolumes { mut volumes, page_volume_id, error, .. } =
            Box::pin(self.find_volumes(file_id, min_height)).await;
        let mut search = DealSearch { index_error: error, ..DealSearch::default() };
        // A full list has the oldest and the newest volumes, but one account's deal may lie in any.
        if let Some(volume_id) = page_volume_id.filter(|_| account_id.is_some()) {
            let pages = pages::fetch_pages(&self.light_client, file_id, volume_id, min_height, &mut volumes);
            search.page_error = Box::pin(pages).await.err();
            (search.holder_error, volumes) = (search.page_error.clone(), index::merge_locations(volumes));
        }
        (search.is_truncated, search.volumes) = (page_volume_id.is_some() && account_id.is_none(), volumes.clone());
        let query_volume = |location: VolumeLocation| async move {
            (self.query_holders(file_id, account_id, location.clone(), min_height).await, location)
        };
        let mut results = futures::stream::iter(volumes).map(query_volume).buffer_unordered(MAX_CONCURRENT_VOLUMES);
        while let Some((result, location)) = results.next().await {
            match result {
                Ok(VolumeDeals { deals, is_unconfirmed }) => {
                    search.unconfirmed_volumes.extend(is_unconfirmed.then_some(location));
                    search.is_truncated |= deals.len() >= MAX_QUERY_DEALS;
                    search.deals.extend(deals);
                }
                Err(error) => {
                    search.holder_error = Some(error.clone());
                    search.failed_volumes.push((location, error));
                }
            }
            let saved_deals = search.deals.iter().filter(|deal| matches!(deal.state, DealState::Saved(_)));
            if saved_deals.count() >= max_saved_count {
                break;
            }
        }
        search
    }

    /// Asks the holders at `location`, once they have processed the final block at `min_height`.
    pub async fn find_deals_in_volume(
        &self,
        file_id: FileId,
        account_id: Option<AccountId>,
        location: VolumeLocation,
        min_height: Height,
    ) -> Result<Vec<FoundDeal>, ClientError> {
        Ok(self.query_holders(file_id, account_id, location, min_height).await?.deals)
    }

    async fn query_holders(
        &self,
        file_id: FileId,
        account_id: Option<AccountId>,
        location: VolumeLocation,
        min_height: Height,
    ) -> Result<VolumeDeals, ClientError> {
        let query = DealQuery { volume_id: location.volume_id, file_id, account_id };
        self.holder_batcher
            .run_query(HolderQuery {
                query,
                operator_ids: location.operator_ids,
                min_height,
                accepts_later_proof: false,
            })
            .await
    }

    /// Asks nodes other than its holders for any proof that the file is saved in the volume.
    pub async fn recover_saved_deals(
        &self,
        file_id: FileId,
        volume_id: VolumeId,
    ) -> Result<Vec<FoundDeal>, ClientError> {
        let query = DealQuery { volume_id, file_id, account_id: None };
        let query = HolderQuery { query, operator_ids: Vec::new(), min_height: 0, accepts_later_proof: true };
        Ok(self.holder_batcher.run_query(query).await?.deals)
    }
}
