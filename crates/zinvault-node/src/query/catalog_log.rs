//! Serves the entries of catalog logs. Clients verify them, so any version of a copy may supply them.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use zinvault_ledger::Hash;
use zinvault_ledger::catalog_log::{EntryLeaves, list_entries};
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::{AccountId, Height};
use zinvault_ledger::state::{AccountProof, State};
use zinvault_wire::{CatalogChangeRequest, CatalogLogRequest, CatalogTipRequest, ErrorCode, StoredEntry, WireError};

use super::QueryService;
use super::routes::check_batch_length;
use crate::context::report_store_error;
use crate::withholding::{Access, Reader};

/// The most chunks that one response decodes.
const MAX_PAGE_CHUNKS: u64 = 2048;
const MAX_RECOVERED_PAGE_CHUNKS: u64 = 64;
const MAX_CONCURRENT_FETCHES: usize = 8;

/// Lists the first entries that `request` selects.
fn list_page<'a>(
    request: &CatalogLogRequest,
    get_leaf: impl Fn(u32) -> Option<&'a DealEntry>,
    mut remaining_chunks: u64,
) -> Vec<(u32, EntryLeaves)> {
    let entries = request.deal_indices.iter().flat_map(|indices| {
        list_entries(indices.clone().map_while(|deal_index| Some((deal_index, get_leaf(deal_index)?))))
    });
    let fit_entry = |entry: (u32, EntryLeaves)| {
        remaining_chunks = remaining_chunks.checked_sub(entry.1.entry.chunk_count())?;
        Some(entry)
    };
    entries.filter(|(_, leaves)| leaves.entry.account_id == request.account_id).map_while(fit_entry).collect()
}

pub(super) async fn handle_log(
    service: Arc<QueryService>,
    request: CatalogLogRequest,
) -> Result<Vec<StoredEntry>, WireError> {
    check_batch_length("deal_indices", &request.deal_indices)?;
    if !request.deal_indices.iter().flat_map(|indices| [indices.start, indices.end]).is_sorted() {
        return Err(WireError::new(ErrorCode::BadRequest, "deal_indices are not ascending and disjoint"));
    }
    // Any small file can be stored as an entry.
    let access = Access::wait_until_current(&service.context, Reader::Public).await?;
    let (view, volume_id) = (service.context.chain.get_view(), request.volume_id);
    let build_error =
        move || WireError::new(ErrorCode::NotFound, format!("this node has no copy of volume {volume_id}"));
    let volume = view.tip.state.get_volume(volume_id).ok_or_else(build_error)?;
    let check_access = move |page: Vec<(u32, EntryLeaves)>| {
        page.iter().try_for_each(|(_, leaves)| access.check_chunks(volume_id, &leaves.entry, 0..0)).map(|()| page)
    };
    if request.may_recover {
        let _permit = service.recovery.permits.acquire().await;
        let remote = &service.recovery.open_volume(&service.context, &view.tip.state, volume).await?;
        let page =
            check_access(list_page(&request, |index| remote.entries.get(index as usize), MAX_RECOVERED_PAGE_CHUNKS))?;
        let fetch_entry = |(deal_index, leaves): (u32, EntryLeaves)| async move {
            let segment = remote.source.fetch_proven_segment(deal_index, leaves.entry, 0).await;
            segment.map(|segment| StoredEntry { deal_index, leaves, bytes: segment.bytes })
        };
        let entries = futures::stream::iter(page).map(fetch_entry).buffered(MAX_CONCURRENT_FETCHES).try_collect();
        return entries.await.map_err(|error| service.recovery.report_failure(remote, error));
    }
    let prefix = volume.saved_prefix;
    let read_page = move |service: &QueryService| {
        let stored = service.context.replicas.get_volume(volume_id).map_err(report_store_error)?;
        let version = stored.as_ref().and_then(|it| it.find_version_with(&prefix)).ok_or_else(build_error)?;
        let read_entry = |(deal_index, leaves)| {
            let bytes = version.read_segment(deal_index, 0).map_err(report_store_error)?.content;
            Ok(StoredEntry { deal_index, leaves, bytes })
        };
        check_access(list_page(&request, |index| version.deals().get(index), MAX_PAGE_CHUNKS))?
            .into_iter()
            .map(read_entry)
            .collect()
    };
    service.run_query(read_page).await
}

pub(super) async fn handle_change(
    service: Arc<QueryService>,
    request: CatalogChangeRequest,
) -> Result<Height, WireError> {
    Ok(find_last_change(&service, request.account_id)?.height())
}

pub(super) async fn handle_tip(
    service: Arc<QueryService>,
    request: CatalogTipRequest,
) -> Result<(Height, Hash, AccountProof), WireError> {
    let state = find_last_change(&service, request.account_id)?;
    Ok((state.height(), state.compute_root(), state.prove_account(&request.account_id)))
}

/// Finds the state of the lowest final or later block at which the account's catalog is that of the tip.
fn find_last_change(service: &QueryService, account_id: AccountId) -> Result<State, WireError> {
    let view = service.context.require_synced()?;
    let describe_catalog = |state: &State| {
        state.get_account(&account_id).map(|account| (account.manifest, account.catalog_log.end_position()))
    };
    let (states, tip) = (view.recent_blocks.iter().rev().map(|block| &block.applied.state), &view.tip.state);
    let equal_states = states.take_while(|state| {
        state.height() >= view.finalized.block.height && describe_catalog(state) == describe_catalog(tip)
    });
    Ok(equal_states.last().unwrap_or(tip).clone())
}
