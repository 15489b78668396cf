//! Proves the deals that a recent block has saved, from blocks alone, so that a node needs no copy of their volumes.

use std::collections::{BTreeMap, HashMap};

use zinvault_ledger::deal::{DealEntry, DealProof};
use zinvault_ledger::ids::{AccountId, Height, VolumeId};
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::saved::SavedProof;
use zinvault_ledger::state::State;
use zinvault_ledger::transition::build_saved_proofs;
use zinvault_seal::Hash;
use zinvault_seal::merkle::{NodeId, build_path};
use zinvault_wire::{SavedDeal, SavedDeals};

/// One `Saved` outcome with the deals that it is the first to cover.
pub(super) struct OutcomeProver {
    pub proof: SavedProof,
    first_deal_index: u32,
    entries: Vec<DealEntry>,
    /// Indices into `entries`, without those of attached catalog entries.
    offsets_by_account: HashMap<AccountId, Vec<u32>>,
    /// The peaks of the volume's accumulator before `entries`, and all nodes that they add.
    nodes: BTreeMap<NodeId, Hash>,
}

/// Prepares the proofs for the `outcomes` of the child of `parent`. `read_entries` gives the deals that the block at a
/// height has appended to a volume. An outcome is left out if that fails.
pub(super) fn build_outcome_provers(
    parent: &State,
    outcomes: &[Outcome],
    mut read_entries: impl FnMut(Height, VolumeId) -> Option<Vec<DealEntry>>,
) -> Vec<OutcomeProver> {
    // One block may have several outcomes for a volume.
    let mut saved_counts = HashMap::new();
    let build_prover = |proof: SavedProof| {
        let (volume, end_index) = (parent.get_volume(proof.saved.volume_id)?, proof.saved.prefix.deal_count);
        let first_deal_index = saved_counts.insert(volume.id, end_index).unwrap_or(volume.saved_prefix.deal_count);
        let is_covered = |deal_count| first_deal_index < deal_count && deal_count <= end_index;
        let appends = Vec::from_iter(volume.appends.iter().filter(|append| is_covered(append.prefix.deal_count)));
        let mut accumulator = appends.first()?.previous_accumulator.clone();
        let (mut nodes, mut entries) = (BTreeMap::from_iter(accumulator.list_peak_nodes()), Vec::new());
        let mut heights = Vec::from_iter(appends.iter().map(|append| append.height));
        heights.dedup();
        for height in heights {
            entries.extend(read_entries(height, volume.id)?);
        }
        entries.retain(|entry| (appends[0].first_chunk..proof.saved.prefix.chunk_count).contains(&entry.first_chunk));
        let mut offsets_by_account = HashMap::<_, Vec<_>>::new();
        for (offset, entry) in (0..).zip(&entries) {
            accumulator.push_and_report(entry.compute_leaf(), |id, node| nodes.extend([(id, node)]));
            if !entry.is_attached_entry() {
                offsets_by_account.entry(entry.account_id).or_default().push(offset);
            }
        }
        let is_complete = accumulator.compute_root() == proof.saved.prefix.deal_root;
        is_complete.then_some(OutcomeProver { proof, first_deal_index, entries, offsets_by_account, nodes })
    };
    build_saved_proofs(parent.height() + 1, outcomes).into_iter().filter_map(build_prover).collect()
}

impl OutcomeProver {
    /// Returns whether the outcome has a deal of any of `account_ids`.
    pub fn has_deal_of(&self, account_ids: &[AccountId]) -> bool {
        account_ids.iter().any(|account_id| self.offsets_by_account.contains_key(account_id))
    }

    /// Proves up to `max_count` deals of `account_ids`.
    pub fn prove_deals(&self, account_ids: &[AccountId], max_count: usize) -> SavedDeals {
        let offsets = account_ids.iter().filter_map(|account_id| self.offsets_by_account.get(account_id)).flatten();
        let prove_deal = |&offset: &u32| {
            let has_entry = self.entries.get(offset as usize + 1).is_some_and(DealEntry::is_attached_entry);
            let catalog_entry = has_entry.then(|| self.build_proof(offset + 1)).flatten();
            Some(SavedDeal { proof: self.build_proof(offset)?, catalog_entry })
        };
        SavedDeals { proof: self.proof.clone(), deals: offsets.take(max_count).filter_map(prove_deal).collect() }
    }

    fn build_proof(&self, offset: u32) -> Option<DealProof> {
        let (deal_index, deal_count) = (self.first_deal_index + offset, self.proof.saved.prefix.deal_count);
        let path =
            build_path(deal_index.into(), deal_count.into(), |id| self.nodes.get(&id).copied().ok_or(())).ok()?;
        Some(DealProof { entry: *self.entries.get(offset as usize)?, deal_index, path })
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use zinvault_ledger::outcome::AppendedDeals;
    use zinvault_ledger::parameters::Parameters;
    use zinvault_ledger::test_utils::{TestChain, derive_account_id};

    use super::*;

    /// Holders seal in only some blocks, so an outcome covers the deals of several.
    #[test]
    fn each_deal_is_proven_once_and_only_for_its_account() {
        for seed in 0..4 {
            let (mut chain, mut rng) =
                (TestChain::new(Parameters::dev(), 7, 2), rand::rngs::StdRng::seed_from_u64(seed));
            chain.run_until(|state| state.is_idle());
            let (volume_id, mut blocks) =
                (chain.find_writable_volume().unwrap(), BTreeMap::<_, Vec<AppendedDeals>>::new());
            let (mut recorded_entries, mut proven_entries) = (Vec::new(), Vec::new());
            for block_index in 0..20u8 {
                let deal_count = if block_index < 10 { rng.random_range(0..5) } else { 0 };
                let build_upload = |index: u8| {
                    chain.build_upload(derive_account_id(usize::from(index % 2)), volume_id, &[block_index, index])
                };
                let (batches, parent) = (Vec::from_iter((0..deal_count).map(build_upload)), chain.state.clone());
                let is_sealing = block_index >= 10 || rng.random();
                let applied = if is_sealing { chain.run_block(batches) } else { chain.produce_block(batches) }.applied;
                recorded_entries.extend(applied.appended.iter().flat_map(|deals| deals.entries.clone()));
                blocks.insert(applied.state.height(), applied.appended);
                let read_entries = |height, _| Some(blocks[&height].first()?.entries.clone());
                for prover in build_outcome_provers(&parent, &applied.outcomes, read_entries) {
                    for account_id in [0, 1].map(derive_account_id) {
                        let SavedDeals { proof, deals } = prover.prove_deals(&[account_id], usize::MAX);
                        assert_eq!(prover.has_deal_of(&[account_id]), !deals.is_empty());
                        assert!(deals.iter().all(|it| it.proof.verify(&proof.saved.prefix)));
                        assert!(deals.iter().all(|it| it.proof.entry.account_id == account_id));
                        proven_entries.extend(deals.iter().map(|deal| deal.proof.entry));
                    }
                }
                assert!(build_outcome_provers(&parent, &applied.outcomes, |_, _| Some(Vec::new())).is_empty());
            }
            proven_entries.sort_by_key(|entry| entry.first_chunk);
            assert!(!recorded_entries.is_empty());
            assert_eq!(proven_entries, recorded_entries, "seed {seed}");
        }
    }
}
