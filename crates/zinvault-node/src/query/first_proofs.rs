//! Selects the `Saved` proof for a deal whose holders do not answer. See journal/bugs/catalog/recovered-receipt-names-later-block.md.
//!
//! The ledger keeps only a volume's latest proofs. They cover every saved file, but name later blocks than most first
//! receipts, whose proofs are in the holders' logs and in the blocks.

use std::collections::BTreeMap;

use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::{Height, VolumeId};
use zinvault_ledger::saved::SavedProof;
use zinvault_ledger::volume::Volume;

/// Bounds the disk reads of one request. A small file is saved within a few blocks of its deal.
const MAX_BLOCK_READS: usize = 1024;

/// Finds the proofs of one volume's first receipts, and reads each block once.
pub(super) struct FirstProofs {
    volume_id: VolumeId,
    /// Whether the ledger's proofs may replace the first ones.
    allows_replacement: bool,
    /// `None` for a block that the node lacks.
    proofs_by_height: BTreeMap<Height, Option<Vec<SavedProof>>>,
}

impl FirstProofs {
    /// The ledger's proofs may replace the first ones once no holder is expected to return, or if `is_forced`: for a
    /// status, and while a stalled ledger cannot record the loss of a copy.
    pub fn new(volume: &Volume, is_forced: bool) -> Self {
        let allows_replacement = is_forced || volume.count_good_copies() == 0;
        Self { volume_id: volume.id, allows_replacement, proofs_by_height: BTreeMap::new() }
    }

    /// Returns `ledger_proof` if it may replace a first proof that this node cannot supply.
    pub fn get_replacement(&self, ledger_proof: &SavedProof) -> Option<SavedProof> {
        self.allows_replacement.then(|| ledger_proof.clone())
    }

    /// Returns the first proof that covers `entry`. Without its blocks, that is `ledger_proof` if it may replace it.
    ///
    /// `read_proofs` returns the proofs of all volumes in the final block at a height.
    pub fn select_proof(
        &mut self,
        entry: &DealEntry,
        ledger_proof: &SavedProof,
        read_proofs: impl Fn(Height) -> Option<Vec<SavedProof>>,
    ) -> Option<SavedProof> {
        for height in entry.height + 1..=ledger_proof.outcome_height {
            let may_read = self.proofs_by_height.len() < MAX_BLOCK_READS;
            let proofs = self.proofs_by_height.entry(height).or_insert_with(|| {
                let proofs = may_read.then(|| read_proofs(height))??;
                Some(proofs.into_iter().filter(|proof| proof.saved.volume_id == self.volume_id).collect())
            });
            let Some(proofs) = proofs else { return self.get_replacement(ledger_proof) };
            if let Some(proof) = proofs.iter().find(|proof| proof.saved.saved_chunk_count >= entry.end_chunk()) {
                return Some(proof.clone());
            }
        }
        Some(ledger_proof.clone())
    }
}

#[cfg(test)]
mod tests {
    use zinvault_ledger::parameters::Parameters;
    use zinvault_ledger::transition::build_saved_proofs;

    use super::*;
    use crate::SealerFixture;

    #[tokio::test(flavor = "multi_thread")]
    async fn ledger_proof_replaces_a_first_one_only_without_its_block_and_its_holders() {
        let (mut fixture, mut blocks) = (SealerFixture::start(Parameters::dev(), 1), Vec::new());
        for content in [&b"first"[..], b"second"] {
            let batch = fixture.build_upload(content);
            blocks.push(fixture.chain.produce_block(vec![batch]).applied);
            blocks.extend(fixture.chain.run_until(|state| state.is_idle()).into_iter().map(|block| block.applied));
        }
        let read_proofs = |height| {
            blocks
                .iter()
                .find(|block| block.state.height() == height)
                .map(|it| build_saved_proofs(height, &it.outcomes))
        };
        let volume = fixture.chain.state.get_volume(fixture.volume_id).unwrap();
        let (entry, ledger_proof) = (blocks[0].appended[0].entries[0], volume.parity.last_saved.as_deref().unwrap());
        let first_proof = (entry.height..).find_map(|height| read_proofs(height).unwrap().pop()).unwrap();
        assert_ne!(&first_proof, ledger_proof);

        // No copy covers this volume.
        let mut lost_volume = volume.clone();
        lost_volume.saved_prefix.chunk_count += 1;
        for (volume, is_forced, expected_without_blocks) in
            [(volume, false, None), (volume, true, Some(ledger_proof)), (&lost_volume, false, Some(ledger_proof))]
        {
            let create_selector = || FirstProofs::new(volume, is_forced);
            assert_eq!(create_selector().select_proof(&entry, ledger_proof, read_proofs).as_ref(), Some(&first_proof));
            assert_eq!(
                create_selector().select_proof(&entry, ledger_proof, |_| None).as_ref(),
                expected_without_blocks
            );
        }
    }
}
