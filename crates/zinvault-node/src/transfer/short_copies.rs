//! Finds how much of a volume its sources have, if none has all of its deal entries.

use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::saved::SavedProof;

use super::messages::{Query, Refusal};
use super::request::PeerError;
use super::source::VolumeSource;

/// Bounds what one source can make this node read. A volume has fewer proofs than these pages hold.
const MAX_PAGE_COUNT: usize = 64;

impl VolumeSource {
    /// Lists, longest first, each source's last receipt proof whose prefix it stores. The proofs are not verified.
    pub(crate) async fn list_last_stored_proofs(&self) -> Vec<SavedProof> {
        let searches = (0..self.count_peers()).map(|peer_index| self.find_last_stored_proof(peer_index));
        let mut proofs = Vec::from_iter(futures::future::join_all(searches).await.into_iter().flatten().flatten());
        proofs.sort_by_key(|proof| std::cmp::Reverse(proof.saved.prefix.deal_count));
        proofs.dedup();
        proofs
    }

    async fn find_last_stored_proof(&self, peer_index: usize) -> Result<Option<SavedProof>, PeerError> {
        let mut last_stored = None::<SavedProof>;
        for _ in 0..MAX_PAGE_COUNT {
            let min_chunk_count = last_stored.as_ref().map_or(0, |it| it.saved.saved_chunk_count.saturating_add(1));
            let page: Vec<SavedProof> = self.request(peer_index, Query::SavedProofs { min_chunk_count }).await?;
            // A damaged log may keep proofs of versions that it has lost.
            let mut unknown = &page[..];
            while let Some(proof) = unknown.get(unknown.len() / 2) {
                let (prefix, middle) = (proof.saved.prefix, unknown.len() / 2);
                let query = Query::DealEntries { prefix, first_index: prefix.deal_count };
                unknown = match self.request::<Vec<DealEntry>>(peer_index, query).await {
                    Ok(_) => {
                        last_stored = Some(proof.clone());
                        &unknown[middle + 1..]
                    }
                    Err(PeerError::Refused(Refusal::NotStored)) => &unknown[..middle],
                    Err(error) => return Err(error),
                };
            }
            if page.last().is_none_or(|last| Some(last) != last_stored.as_ref()) {
                break;
            }
        }
        Ok(last_stored)
    }
}
