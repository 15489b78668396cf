//! Remembers which sets of votes have been verified, which takes most of a proof's time.
//!
//! One certificate proves several blocks, and every chain proof repeats the same trust steps.

use std::collections::VecDeque;

use parking_lot::Mutex;
use zinvault_ledger::Hash;
use zinvault_ledger::codec::hash_value;
use zinvault_ledger::crypto::{SignatureCheck, verify_signatures};

/// When the cache is full, the entry that was used least recently is evicted.
const CAPACITY: usize = 64;

/// The hashes of recent valid lists of signature checks.
#[derive(Debug, Default)]
pub(crate) struct VerifiedVotes(Mutex<VecDeque<Hash>>);

impl VerifiedVotes {
    /// Returns whether all of `checks` hold.
    pub fn verify_votes(&self, checks: &[SignatureCheck]) -> bool {
        let hash = hash_value("verified-votes", checks);
        let is_known = self.0.lock().contains(&hash);
        if !is_known && !verify_signatures(checks) {
            return false;
        }
        let mut hashes = self.0.lock();
        hashes.retain(|known_hash| *known_hash != hash);
        hashes.push_front(hash);
        hashes.truncate(CAPACITY);
        true
    }
}

#[cfg(test)]
mod tests {
    use zinvault_ledger::crypto::{Keyring, SigningDigest};

    use super::*;

    #[test]
    fn verified_votes_vouch_for_no_other_key_digest_or_signature() {
        let (keyring, other_keyring) = (Keyring::from_seed(&[1; 32]), Keyring::from_seed(&[2; 32]));
        let [digest, other_digest] = [0u8, 1].map(|value| SigningDigest::new("test", &Hash::ZERO, &value));
        let check = SignatureCheck { key: keyring.public_key(), digest, signature: keyring.sign(&digest) };
        let votes = VerifiedVotes::default();
        for _ in 0..2 {
            assert!(votes.verify_votes(&[check]));
            assert!(!votes.verify_votes(&[SignatureCheck { key: other_keyring.public_key(), ..check }]));
            assert!(!votes.verify_votes(&[SignatureCheck { digest: other_digest, ..check }]));
            assert!(!votes.verify_votes(&[check, SignatureCheck { signature: keyring.sign(&other_digest), ..check }]));
        }
    }
}
