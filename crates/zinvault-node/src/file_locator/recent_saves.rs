//! Lets any node prove the last deals that a volume saved.
//!
//! The account has paid by then. If the three holders fail before the client has fetched its receipt, the proofs exist
//! only in blocks, and they need the volume's accumulator at the time, which no block contains.

use std::collections::{BTreeMap, VecDeque};

use parking_lot::Mutex;
use zinvault_ledger::deal::{DealEntry, DealProof};
use zinvault_ledger::ids::{Height, VolumeId};
use zinvault_ledger::outcome::{AppendedDeals, Outcome};
use zinvault_ledger::saved::SavedProof;
use zinvault_ledger::transition::{AppliedBlock, build_saved_proofs};
use zinvault_seal::merkle::{Accumulator, build_path};

/// The round trips before a volume's last block that are remembered. Receipts follow their deals much sooner.
const REMEMBERED_ROUND_TRIPS: u64 = 64;
/// A volume that has not changed for this many blocks is forgotten.
const MAX_IDLE_BLOCKS: u64 = 8_192;

/// Reads the deals and outcomes of a final block, unless the node lacks it or the request has read enough.
pub(crate) type BlockReader<'a> = dyn FnMut(Height) -> Option<(Vec<AppendedDeals>, Vec<Outcome>)> + 'a;

#[derive(Clone, Default)]
struct VolumeBlocks {
    /// The blocks that appended deals, each with the accumulator before them.
    appends: VecDeque<(Height, Accumulator)>,
    /// The blocks with a `Saved` outcome, each with the number of saved deals.
    saves: VecDeque<(Height, u32)>,
}

#[derive(Default)]
pub(crate) struct RecentSaves {
    volumes: Mutex<BTreeMap<VolumeId, VolumeBlocks>>,
}

/// Proves deals of one volume, and reads each block once.
pub(crate) struct VolumeProver {
    volume_id: VolumeId,
    blocks: VolumeBlocks,
    contents: BTreeMap<Height, (Vec<DealEntry>, Vec<SavedProof>)>,
}

impl RecentSaves {
    /// Notes the next final block.
    pub(crate) fn add_block(&self, applied: &AppliedBlock) {
        let (height, mut volumes) = (applied.state.height(), self.volumes.lock());
        for volume in applied.appended.iter().filter_map(|deals| applied.state.get_volume(deals.volume_id)) {
            let VolumeBlocks { appends, saves } = volumes.entry(volume.id).or_default();
            let remembered_heights =
                height.saturating_sub(applied.state.pace().count_blocks(REMEMBERED_ROUND_TRIPS))..height;
            appends.retain(|(height, _)| remembered_heights.contains(height));
            saves.retain(|(height, _)| remembered_heights.contains(height));
            let first = volume.appends.iter().find(|append| append.height == height);
            appends.extend(first.map(|append| (height, append.previous_accumulator.clone())));
        }
        for outcome in &applied.outcomes {
            if let Outcome::Saved(saved) = outcome {
                volumes.entry(saved.volume_id).and_modify(|it| it.saves.push_back((height, saved.prefix.deal_count)));
            }
        }
        volumes.retain(|_, blocks| blocks.appends.back().is_some_and(|(last, _)| last + MAX_IDLE_BLOCKS > height));
    }

    pub(crate) fn find_prover(&self, volume_id: VolumeId) -> Option<VolumeProver> {
        Some(VolumeProver {
            volume_id,
            blocks: self.volumes.lock().get(&volume_id)?.clone(),
            contents: BTreeMap::new(),
        })
    }
}

impl VolumeProver {
    /// Builds the proofs of a saved deal.
    pub(crate) fn prove_deal(
        &mut self,
        deal_index: u32,
        read_block: &mut BlockReader<'_>,
    ) -> Option<(DealProof, SavedProof)> {
        let Self { volume_id, blocks: VolumeBlocks { appends, saves }, contents } = self;
        let &(save_height, deal_count) = saves.iter().find(|(_, deal_count)| *deal_count > deal_index)?;
        let start = appends.iter().rposition(|(_, previous)| previous.leaf_count() <= deal_index.into())?;
        let append_heights =
            appends.range(start..).map(|(height, _)| *height).take_while(|height| *height < save_height);
        for height in append_heights.clone().chain([save_height]) {
            if let std::collections::btree_map::Entry::Vacant(content) = contents.entry(height) {
                let (appended, outcomes) = read_block(height)?;
                let deals = appended.into_iter().find(|deals| deals.volume_id == *volume_id);
                let mut proofs = build_saved_proofs(height, &outcomes);
                proofs.retain(|proof| proof.saved.volume_id == *volume_id);
                content.insert((deals.map(|deals| deals.entries).unwrap_or_default(), proofs));
            }
        }

        let saved_proof =
            contents[&save_height].1.iter().find(|proof| proof.saved.prefix.deal_count >= deal_count)?.clone();
        let (mut accumulator, mut found_entry) = (appends[start].1.clone(), None);
        let mut nodes = BTreeMap::from_iter(accumulator.list_peak_nodes());
        for entry in append_heights.flat_map(|height| &contents[&height].0) {
            found_entry = found_entry.or((accumulator.leaf_count() == u64::from(deal_index)).then_some(*entry));
            accumulator.push_and_report(entry.compute_leaf(), |id, node| nodes.extend([(id, node)]));
        }
        let prefix = saved_proof.saved.prefix;
        let path =
            build_path(deal_index.into(), prefix.deal_count.into(), |id| nodes.get(&id).copied().ok_or(())).ok()?;
        let proof = DealProof { entry: found_entry?, deal_index, path };
        // A node that was catching up has not noted every block.
        proof.verify(&prefix).then_some((proof, saved_proof))
    }
}
