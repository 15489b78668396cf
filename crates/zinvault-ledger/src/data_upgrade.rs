//! How a stopped network of protocol version 1, 2 or 3 moves to version 4 without a block of the versions between.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::certificate::BlockRef;
use crate::crypto::verify_signatures;
use crate::ids::NetworkId;
use crate::records::{Signable, Signed};
use crate::state::State;
use crate::version::is_live;
use crate::voters::{VoterSet, sum_weights};

/// A voter's statement that `base` covers all of its precommits, and that it signs nothing more under the old version.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UpgradeApproval {
    pub base: BlockRef,
}

impl Signable for UpgradeApproval {
    const DOMAIN: &'static str = "data-upgrade";
}

impl VoterSet {
    /// Sums the weights of the voters with a valid approval of `base` among `approvals`.
    pub fn sum_approving_weights(
        &self,
        network_id: &NetworkId,
        base: BlockRef,
        approvals: &[Signed<UpgradeApproval>],
    ) -> u64 {
        let is_valid = |signed: &&Signed<UpgradeApproval>| {
            signed.body.base == base && verify_signatures(&[signed.to_check(network_id)])
        };
        let keys = BTreeSet::from_iter(approvals.iter().filter(is_valid).map(|signed| signed.signer.key));
        sum_weights(self.voters.iter().filter(|voter| keys.contains(&voter.signing_key)))
    }
}

impl State {
    /// Returns the same ledger under the oldest version that a node runs. It no longer matches the tip's `state_root`.
    ///
    /// The voter sets keep their ids and members but get other hashes, so no earlier vote counts in them.
    pub fn migrate_to_live_version(&self) -> Self {
        let mut state = self.clone();
        while !is_live(state.protocol_version()) {
            state = state.migrate();
            let (protocol_version, globals) = (state.protocol_version(), &mut state.globals);
            for set in globals.next_voters.iter_mut().chain([&mut globals.voters]) {
                Arc::make_mut(set).protocol_version = protocol_version;
            }
        }
        state
    }
}
