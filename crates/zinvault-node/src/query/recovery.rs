//! Serves saved files and their receipts to clients that reach no holder: from any other copy, or else from parity.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use zinvault_ledger::deal::{DealEntry, DealProof, VolumePrefix};
use zinvault_ledger::saved::SavedProof;
use zinvault_ledger::state::State;
use zinvault_ledger::volume::Volume;
use zinvault_seal::content::count_segments;
use zinvault_seal::merkle::{Accumulator, MerkleTree};
use zinvault_store::index::IndexEntry;
use zinvault_wire::{
    DealAddress, DealQuery, DealsResponse, ErrorCode, MAX_QUERY_DEALS, RecoverDealsRequest, RecoverSegmentRequest,
    Segment, SegmentRequest, SignedOwnerRequest, WireError,
};

use super::QueryService;
use super::first_proofs::FirstProofs;
use super::proof_recovery::read_saved_proofs;
use super::routes::check_batch_length;
use crate::context::report_store_error;
use crate::file_locator::describe_saved_deal;
use crate::transfer::VolumeSource;
use crate::withholding::{Access, Reader};
use crate::{NodeContext, run_blocking};

/// Bounds the traffic that clients can cause, since a decoded byte is fetched from each volume of its group.
const MAX_CONCURRENT_RECOVERIES: usize = 4;
/// The volumes of one file that a request tries.
const MAX_TRIED_VOLUMES: usize = 3;

/// The saved part of one volume.
pub(super) struct RemoteVolume {
    prefix: VolumePrefix,
    pub source: VolumeSource,
    pub entries: Vec<DealEntry>,
    tree: MerkleTree,
}

impl RemoteVolume {
    fn has_prefix(&self, prefix: &VolumePrefix) -> bool {
        self.build_proof(0, prefix.deal_count).is_some_and(|proof| proof.verify(prefix))
    }

    /// Proves a deal among the first `deal_count`.
    fn build_proof(&self, deal_index: u32, deal_count: u32) -> Option<DealProof> {
        let entry = *self.entries.get(deal_index as usize)?;
        Some(DealProof { entry, deal_index, path: self.tree.build_path_at(deal_index.into(), deal_count.into())? })
    }
}

pub(super) struct Recovery {
    pub permits: Semaphore,
    /// The newest is first.
    volumes: Mutex<VecDeque<Arc<RemoteVolume>>>,
}

impl Default for Recovery {
    fn default() -> Self {
        Self { permits: Semaphore::new(MAX_CONCURRENT_RECOVERIES), volumes: Mutex::default() }
    }
}

fn build_error(cause: impl std::fmt::Display) -> WireError {
    WireError::new(ErrorCode::Unavailable, format!("cannot recover the data: {cause}"))
}

impl Recovery {
    /// Forgets `remote`, whose sources may have been replaced.
    pub fn report_failure(&self, remote: &RemoteVolume, cause: impl std::fmt::Display) -> WireError {
        self.volumes.lock().retain(|cached| cached.prefix != remote.prefix);
        build_error(cause)
    }

    pub async fn open_volume(
        &self,
        context: &NodeContext,
        state: &State,
        volume: &Volume,
    ) -> Result<Arc<RemoteVolume>, WireError> {
        self.open_prefix(context, state, volume, volume.saved_prefix).await
    }

    async fn open_prefix(
        &self,
        context: &NodeContext,
        state: &State,
        volume: &Volume,
        prefix: VolumePrefix,
    ) -> Result<Arc<RemoteVolume>, WireError> {
        if let Some(cached) = self.volumes.lock().iter().find(|cached| cached.prefix == prefix) {
            return Ok(cached.clone());
        }
        let source = VolumeSource::new(&context.network, state, volume.id, &volume.list_source_ids());
        let source = source.with_own_copy(context, volume).with_parity(context, state, volume, false);
        source.wait_for_connection().await;
        let entries = source.fetch_deal_entries(Accumulator::default(), prefix).await.map_err(build_error)?;
        let build_volume = move || {
            let tree = entries.iter().map(DealEntry::compute_leaf).collect();
            Arc::new(RemoteVolume { prefix, source, entries, tree })
        };
        let remote = run_blocking(build_volume).await;
        let mut volumes = self.volumes.lock();
        volumes.push_front(remote.clone());
        volumes.truncate(MAX_CONCURRENT_RECOVERIES);
        Ok(remote)
    }
}

/// Selects the newest of `candidates` that are saved, each with its volume and a prefix that contains it.
///
/// That is the prefix of the volume's parity group if possible, since the group cannot decode later entries.
pub(super) fn select_saved_deals<'a>(
    state: &'a State,
    candidates: &'a [IndexEntry],
) -> Vec<(&'a IndexEntry, &'a Volume, VolumePrefix)> {
    let find_prefix = |candidate: &'a IndexEntry| {
        let volume = state.get_volume(candidate.volume_id)?;
        let mut prefixes = state.find_parity_prefix(volume.id).into_iter().chain([volume.saved_prefix]);
        Some((candidate, volume, prefixes.find(|prefix| candidate.deal_index < prefix.deal_count)?))
    };
    candidates.iter().rev().filter_map(find_prefix).take(MAX_TRIED_VOLUMES).collect()
}

pub(super) async fn handle_owner_segment(
    service: Arc<QueryService>,
    signed: SignedOwnerRequest<RecoverSegmentRequest>,
) -> Result<Segment, WireError> {
    let reader = Reader::authenticate_owner(&service.context, &signed)?;
    handle_segment(service, signed.body.request.0, None, reader).await
}

/// Recovers from the copies or the parity of `deal`, or of any deal if it is `None`.
pub(super) async fn handle_segment(
    service: Arc<QueryService>,
    SegmentRequest { file_id, segment_index }: SegmentRequest,
    deal: Option<DealAddress>,
    reader: Reader,
) -> Result<Segment, WireError> {
    let QueryService { context, recovery, .. } = &*service;
    let access = Access::wait_until_current(context, reader).await?;
    let _permit = recovery.permits.acquire().await;
    let look_up =
        move |service: &QueryService| service.context.file_locator.index.look_up(&file_id).map_err(report_store_error);
    let (mut candidates, view) = (service.run_query(look_up).await?, context.chain.get_view());
    candidates.retain(|candidate| deal.is_none_or(|deal| deal.volume_id == candidate.volume_id));
    let mut result = Err(build_error(format_args!("no saved deal of file {file_id} is indexed")));
    for (candidate, volume, prefix) in select_saved_deals(&view.finalized.state, &candidates) {
        let fetch_segment = async {
            let remote = recovery.open_prefix(context, &view.finalized.state, volume, prefix).await?;
            let entry = remote.entries.get(candidate.deal_index as usize).filter(|entry| entry.file_id == file_id);
            let entry = entry.filter(|entry| deal.is_none_or(|deal| deal.first_chunk == entry.first_chunk));
            let entry = entry.ok_or_else(|| build_error(format_args!("volume {} lacks file {file_id}", volume.id)))?;
            access.check_chunks(volume.id, entry, entry.first_chunk..entry.end_chunk())?;
            let segment_index = segment_index.min(count_segments(entry.size) - 1);
            remote
                .source
                .fetch_proven_segment(candidate.deal_index, *entry, segment_index)
                .await
                .map_err(|error| recovery.report_failure(&remote, error))
        };
        result = fetch_segment.await;
        if result.is_ok() {
            break;
        }
    }
    result
}

pub(super) async fn handle_deals(
    service: Arc<QueryService>,
    request: RecoverDealsRequest,
    accepts_later_proofs: bool,
) -> Result<DealsResponse, WireError> {
    check_batch_length("queries", &request.queries)?;
    let Some(&DealQuery { volume_id, .. }) = request.queries.first() else { return Ok(DealsResponse::default()) };
    let _permit = service.recovery.permits.acquire().await;
    let view = service.context.require_synced()?;
    let state = &view.finalized.state;
    let volume = (state.get_volume(volume_id).filter(|volume| volume.parity.last_saved.is_some()))
        .ok_or_else(|| build_error(format_args!("the ledger has no receipt proof for volume {volume_id}")))?;
    let look_up = move |service: &QueryService| {
        let list_indices = |query: DealQuery| {
            let candidates = service.context.file_locator.index.look_up(&query.file_id).map_err(report_store_error)?;
            Ok((
                query,
                Vec::from_iter(candidates.iter().filter(|it| it.volume_id == volume_id).map(|it| it.deal_index)),
            ))
        };
        request.queries.into_iter().map(list_indices).collect::<Result<Vec<_>, _>>()
    };
    let queries = Arc::new(service.run_query(look_up).await?);
    let mut response = DealsResponse { saved_proofs: Vec::new(), results: vec![None; queries.len()] };
    let is_stalled = service.context.stall_probe.get_reachable_ids(view.finalized.block.height).is_some();
    let mut first_proofs = FirstProofs::new(volume, accepts_later_proofs || is_stalled);
    for (deal_indices, saved_proof) in list_saved_proofs(volume) {
        if !queries.iter().flat_map(|(_, indices)| indices).any(|index| deal_indices.contains(index)) {
            continue;
        }
        let remote = match service.recovery.open_prefix(&service.context, state, volume, saved_proof.saved.prefix).await
        {
            // The entries of a late upload may be lost.
            Err(_) if response.results.iter().any(Option::is_some) => break,
            result => result?,
        };
        let (queries, ledger_proof) = (queries.clone(), saved_proof.clone());
        let prove_deals = move |service: &QueryService| {
            let read_proofs = |height| read_saved_proofs(&service.context.chain_store, height);
            for ((query, indices), result) in queries.iter().zip(&mut response.results) {
                let prove_deal = |&deal_index: &u32| {
                    let entry = remote.entries.get(deal_index as usize).filter(|entry| query.is_match(entry))?;
                    let first_proof = first_proofs.select_proof(entry, &ledger_proof, read_proofs)?;
                    // A first proof's prefix may have deals that were released later, and that no copy has.
                    let is_usable = |proof: &SavedProof| remote.has_prefix(&proof.saved.prefix);
                    let saved_proof =
                        Some(first_proof).filter(is_usable).or_else(|| first_proofs.get_replacement(&ledger_proof))?;
                    let build_proof = |index| remote.build_proof(index, saved_proof.saved.prefix.deal_count);
                    let (proof, saved_proofs) = (build_proof(deal_index)?, &mut response.saved_proofs);
                    let proof_index =
                        saved_proofs.iter().position(|it| *it == saved_proof).unwrap_or(saved_proofs.len());
                    let deals = describe_saved_deal(query, proof, proof_index as u32, build_proof);
                    saved_proofs.extend((proof_index == saved_proofs.len()).then_some(saved_proof));
                    Some(deals)
                };
                let indices = indices.iter().filter(|index| deal_indices.contains(index));
                for deals in indices.filter_map(prove_deal).take(MAX_QUERY_DEALS) {
                    result.get_or_insert_default().extend(deals);
                }
            }
            Ok((response, first_proofs))
        };
        (response, first_proofs) = service.run_query(prove_deals).await?;
    }
    Ok(response)
}

/// Lists the ledger's `Saved` proofs of `volume`, each with the deal indices that no earlier one covers.
///
/// A deal's path needs all entries of the proof's prefix, and parity cannot decode those of a late upload.
pub(super) fn list_saved_proofs(volume: &Volume) -> Vec<(Range<u32>, &SavedProof)> {
    let (proofs, mut first_index) = (volume.group_saved_proofs.iter().chain(&volume.parity.last_saved), 0);
    Vec::from_iter(proofs.map(|proof| {
        let deal_count = proof.saved.prefix.deal_count;
        (std::mem::replace(&mut first_index, deal_count)..deal_count, &**proof)
    }))
}
