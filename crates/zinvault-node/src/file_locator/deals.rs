//! A holder's answer to a batch of deal queries: the per-file and per-volume parts of receipts.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use zinvault_ledger::deal::{DealEntry, DealProof};
use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::saved::SavedProof;
use zinvault_ledger::state::State;
use zinvault_ledger::volume::Volume;
use zinvault_store::StoreResult;
use zinvault_store::replica::{StoredVersion, StoredVolume};
use zinvault_wire::{DealQuery, DealsResponse, MAX_QUERY_DEALS, StoredDeal};

use super::FileLocator;
use super::recent_saves::{BlockReader, VolumeProver};

/// This node's copy of a volume, matched with the final state.
struct FinalCopy<'a> {
    volume: &'a Volume,
    stored: Arc<StoredVolume>,
    version: Arc<StoredVersion>,
    /// This many of the version's first deals are those of the final chain.
    final_deal_count: u32,
}

/// Collects each distinct proof once.
#[derive(Default)]
struct SavedProofTable {
    proofs: Vec<SavedProof>,
    indices: BTreeMap<(VolumeId, u64), u32>,
}

impl SavedProofTable {
    fn insert_proof(&mut self, proof: &SavedProof) -> u32 {
        *self.indices.entry((proof.saved.volume_id, proof.saved.saved_chunk_count)).or_insert_with(|| {
            self.proofs.push(proof.clone());
            self.proofs.len() as u32 - 1
        })
    }
}

/// Lists a saved deal and, for a query of its own account, its catalog entry. `build_proof` takes a deal index.
pub(crate) fn describe_saved_deal(
    query: &DealQuery,
    proof: DealProof,
    saved_proof_index: u32,
    build_proof: impl FnOnce(u32) -> Option<DealProof>,
) -> Vec<StoredDeal> {
    let next_proof = query.account_id.and_then(|_| build_proof(proof.deal_index + 1));
    let is_attached =
        |next: &DealProof| next.entry.is_attached_entry() && next.entry.account_id == proof.entry.account_id;
    let entry = next_proof.filter(is_attached).map(StoredDeal::AttachedEntry);
    [StoredDeal::Saved { proof, saved_proof_index }].into_iter().chain(entry).collect()
}

impl FileLocator {
    /// Answers `queries` as of `final_state`. It reports a deal absent only if it has seen all deals of the volume.
    pub(crate) fn find_deals(
        &self,
        final_state: &State,
        queries: &[DealQuery],
        read_block: &mut BlockReader<'_>,
    ) -> StoreResult<DealsResponse> {
        let reset_count = self.index.get_reset_count();
        let (mut table, mut results) = (SavedProofTable::default(), Vec::with_capacity(queries.len()));
        for queries in queries.chunk_by(|left, right| left.volume_id == right.volume_id) {
            let volume = final_state.get_volume(queries[0].volume_id);
            let is_removed = volume.is_none() && queries[0].volume_id < final_state.next_volume_id();
            let copy = volume.map(|volume| self.find_final_copy(volume)).transpose()?.flatten();
            let mut prover = LazyCell::new(|| self.recent_saves.find_prover(queries[0].volume_id));
            for query in queries {
                let mut result = match &copy {
                    Some(copy) => copy.describe_deals(query, &self.list_matches(final_state, copy, query)?, &mut table),
                    None => is_removed.then(Vec::new),
                };
                if result.is_none()
                    && let Some(prover) = &mut *prover
                {
                    result = self.prove_from_blocks(prover, query, read_block, &mut table)?;
                }
                results.push(result);
            }
        }
        if self.index.get_reset_count() != reset_count {
            results.fill(None);
        }
        Ok(DealsResponse { saved_proofs: table.proofs, results })
    }

    /// Finds recently saved deals without a copy. The blocks do not show that there is none.
    fn prove_from_blocks(
        &self,
        prover: &mut VolumeProver,
        query: &DealQuery,
        read_block: &mut BlockReader<'_>,
        table: &mut SavedProofTable,
    ) -> StoreResult<Option<Vec<StoredDeal>>> {
        let deals: Vec<_> = (self.index.look_up(&query.file_id)?.iter().rev())
            .filter(|candidate| candidate.volume_id == query.volume_id)
            .take(MAX_QUERY_DEALS)
            .filter_map(|candidate| {
                let proofs = prover.prove_deal(candidate.deal_index, read_block);
                let (proof, saved_proof) = proofs.filter(|(proof, _)| query.is_match(&proof.entry))?;
                let build_proof = |deal_index| Some(prover.prove_deal(deal_index, read_block)?.0);
                Some(describe_saved_deal(query, proof, table.insert_proof(&saved_proof), build_proof))
            })
            .flatten()
            .collect();
        Ok((!deals.is_empty()).then_some(deals))
    }

    fn find_final_copy<'a>(&self, volume: &'a Volume) -> StoreResult<Option<FinalCopy<'a>>> {
        let Some(stored) = self.replicas.get_volume(volume.id)? else { return Ok(None) };
        let mut prefixes = volume.appends.iter().rev().map(|append| &append.prefix).chain([&volume.saved_prefix]);
        let longest = prefixes.find_map(|prefix| Some((stored.find_version_with(prefix)?.clone(), prefix.deal_count)));
        Ok(longest.map(|(version, final_deal_count)| FinalCopy { volume, stored, version, final_deal_count }))
    }

    /// Lists the deals of `copy` that match `query`, saved ones first, then public ones, then newer ones.
    fn list_matches(
        &self,
        state: &State,
        copy: &FinalCopy<'_>,
        query: &DealQuery,
    ) -> StoreResult<Vec<(u32, DealEntry)>> {
        // Gaps are searched first, so that a deal that is indexed in between is found by the look-up.
        let mut candidates: Vec<_> = self.search_gaps(&copy.version, copy.final_deal_count, &query.file_id).collect();
        candidates.extend(self.index.look_up(&query.file_id)?);
        let mut matches: Vec<_> = (candidates.iter().filter(|candidate| candidate.volume_id == query.volume_id))
            .filter_map(|candidate| Some((candidate.deal_index, *copy.version.deals().get(candidate.deal_index)?)))
            .filter(|(_, entry)| query.is_match(entry))
            .collect();
        matches.sort_by_key(|&(deal_index, ref entry)| {
            Reverse((deal_index < copy.volume.saved_prefix.deal_count, !state.is_withheld(entry), deal_index))
        });
        matches.dedup();
        // The first deal proves the filing date, so later ones must not displace it.
        let omitted_matches = matches.split_off(matches.len().min(MAX_QUERY_DEALS - 1));
        matches.extend(omitted_matches.into_iter().min_by_key(|&(deal_index, _)| deal_index));
        Ok(matches)
    }
}

impl FinalCopy<'_> {
    fn describe_deals(
        &self,
        query: &DealQuery,
        matches: &[(u32, DealEntry)],
        table: &mut SavedProofTable,
    ) -> Option<Vec<StoredDeal>> {
        // A released deal is simply absent, so that the client sends it again under the same id.
        let mut deals = Vec::new();
        for &(deal_index, entry) in matches {
            if deal_index < self.volume.saved_prefix.deal_count {
                // Without the proofs there is no answer, because `Pending` would keep the client from other holders.
                let saved_proof = self.stored.find_saved_proof(entry.end_chunk())?;
                let build_proof = |index| self.version.deals().build_proof(index, saved_proof.saved.prefix.deal_count);
                let (proof, saved_proof_index) = (build_proof(deal_index)?, table.insert_proof(saved_proof));
                deals.extend(describe_saved_deal(query, proof, saved_proof_index, build_proof));
            } else if deal_index < self.final_deal_count {
                deals.push(StoredDeal::Pending(entry));
            }
        }
        (!deals.is_empty() || self.final_deal_count == self.volume.prefix.deal_count).then_some(deals)
    }
}
