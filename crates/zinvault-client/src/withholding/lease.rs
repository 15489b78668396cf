//! Remembers for a short time which files are proven to have no withheld deal.
//!
//! A state has one hash of all withheld files. A file that is absent under that hash stays absent while it is unchanged,
//! so one small proof renews the lease of every file.

use std::collections::HashSet;
use std::time::Duration;

use tokio::time::Instant;
use zinvault_ledger::Hash;
use zinvault_ledger::ids::{FileId, Height};

use crate::wire::compute_order_lease;

const MAX_LEASE: Duration = Duration::from_secs(2);
const MAX_PUBLIC_FILE_COUNT: usize = 1 << 18;

/// Whether anybody may read a file, as far as that is known without a request.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum PublicStatus {
    /// A proof that was requested within the lease shows no withheld deal.
    Proven,
    /// A new proof may show that.
    Unproven,
    /// The file had withheld deals at its last check, or the last attempt at a proof failed.
    Unprovable,
}

/// What one verified response shows.
#[derive(Debug, Clone, Copy)]
pub(super) struct WithheldSetProof {
    /// Before the request was sent.
    pub request_time: Instant,
    pub height: Height,
    /// [`Hash::ZERO`] if no file is withheld.
    pub root: Hash,
}

pub(super) struct OrderLease {
    /// At most the time for which the author of an order waits until nobody serves the file.
    pub duration: Duration,
    last_proof: Option<WithheldSetProof>,
    /// These are absent under the root of `last_proof`.
    public_file_ids: HashSet<FileId>,
    pub has_failed: bool,
}

impl OrderLease {
    pub fn new(time_unit: Duration) -> Self {
        let duration = compute_order_lease(time_unit).min(MAX_LEASE);
        Self { duration, last_proof: None, public_file_ids: HashSet::new(), has_failed: false }
    }

    /// Records `proof`, which shows that `public_file_ids` have no withheld deal.
    pub fn record_proof(&mut self, mut proof: WithheldSetProof, public_file_ids: impl Iterator<Item = FileId>) {
        match self.last_proof {
            Some(last) if last.root == proof.root => {
                (proof.request_time, proof.height) =
                    (proof.request_time.max(last.request_time), proof.height.max(last.height));
            }
            Some(last) if last.height > proof.height => return,
            _ => self.public_file_ids = HashSet::new(),
        }
        if self.public_file_ids.len() >= MAX_PUBLIC_FILE_COUNT {
            self.public_file_ids.clear();
        }
        self.public_file_ids.extend(public_file_ids.filter(|_| proof.root != Hash::ZERO));
        self.last_proof = Some(proof);
        self.has_failed &= proof.request_time.elapsed() >= self.duration;
    }

    /// Returns whether the last proof shows that the file has no withheld deal, however old that proof is.
    pub fn covers_file(&self, file_id: &FileId) -> bool {
        self.covers_all_files() || self.public_file_ids.contains(file_id)
    }

    pub fn covers_all_files(&self) -> bool {
        self.last_proof.is_some_and(|proof| proof.root == Hash::ZERO)
    }

    pub fn is_proven_public(&self, file_id: &FileId) -> bool {
        self.last_proof.is_some_and(|proof| proof.request_time.elapsed() < self.duration) && self.covers_file(file_id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn lease_ends_two_seconds_after_the_request_or_when_the_withheld_files_change() {
        let (mut lease, [file_id, other_id]) =
            (OrderLease::new(Duration::from_secs(10)), [Hash([1; 32]), Hash([2; 32])]);
        let build_proof =
            |height, root| WithheldSetProof { request_time: Instant::now(), height, root: Hash([root; 32]) };
        let list_verdicts = |lease: &OrderLease| [file_id, other_id].map(|id| lease.is_proven_public(&id));
        assert_eq!(list_verdicts(&lease), [false, false]);

        let proof = build_proof(5, 0);
        tokio::time::advance(Duration::from_millis(1999)).await;
        lease.record_proof(proof, [].into_iter());
        assert_eq!(list_verdicts(&lease), [true, true]);
        tokio::time::advance(Duration::from_millis(1)).await;
        assert_eq!(list_verdicts(&lease), [false, false]);

        for (height, root, public_ids, expected) in [
            (6, 1, vec![file_id], [true, false]),
            (7, 1, vec![], [true, false]),
            // A lagging node shows an earlier state.
            (6, 0, vec![other_id], [true, false]),
            (8, 2, vec![other_id], [false, true]),
        ] {
            lease.record_proof(build_proof(height, root), public_ids.into_iter());
            assert_eq!(list_verdicts(&lease), expected, "height {height}, root {root}");
        }
        assert_eq!(OrderLease::new(Duration::from_secs(1)).duration, Duration::from_millis(500));
    }
}
