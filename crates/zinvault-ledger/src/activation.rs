//! How a running network moves to the next protocol version.
//!
//! The state of the old version cannot record who is ready, so the first block of the new one carries the proof.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::crypto::verify_signatures;
use crate::error::ensure;
use crate::records::{Signable, Signed};
use crate::state::State;
use crate::version::ProtocolVersion;
use crate::voters::VoterSet;

/// An operator's statement that its node executes `version`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Readiness {
    pub version: ProtocolVersion,
    /// The end of the notice period, in milliseconds since the Unix epoch.
    pub not_before_ms: u64,
}

impl Signable for Readiness {
    const DOMAIN: &'static str = "readiness";
}

/// Why a block may not start the next version.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ActivationError {
    #[error("its parent is not the last block of a voter set")]
    NotAfterHandover,
    #[error("a signer is listed twice, out of order, or not in the voter set")]
    WrongSigner,
    #[error("a signer is ready for version {found}, expected {expected}")]
    WrongVersion { found: ProtocolVersion, expected: ProtocolVersion },
    #[error("a signer's notice period ends at {not_before_ms}, after the parent's time {timestamp_ms}")]
    DuringNotice { not_before_ms: u64, timestamp_ms: u64 },
    #[error("the signers have weight {ready_weight}, below the required {required_weight}")]
    InsufficientWeight { ready_weight: u64, required_weight: u64 },
    #[error("a signature is invalid")]
    BadSignature,
}

/// The readiness of five sixths of the weight, in increasing order of key.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Activation {
    pub statements: Vec<Signed<Readiness>>,
}

/// Computes five sixths of the weight. Finality then survives the loss of all laggards and of another sixth.
pub fn compute_activation_weight(voters: &VoterSet) -> u64 {
    let total_weight = voters.compute_total_weight();
    total_weight - total_weight / 6
}

impl Activation {
    /// Checks that a child of the tip of `parent` may start the next version.
    pub fn verify(&self, parent: &State) -> Result<(), ActivationError> {
        self.verify_structure(parent)?;
        let checks: Vec<_> = self.statements.iter().map(|signed| signed.to_check(parent.network_id())).collect();
        verify_signatures(&checks).then_some(()).ok_or(ActivationError::BadSignature)
    }

    /// Does [`Activation::verify`] without the signatures.
    pub fn verify_structure(&self, parent: &State) -> Result<(), ActivationError> {
        ensure!(parent.is_handover(), ActivationError::NotAfterHandover);
        let is_sorted = self.statements.is_sorted_by(|left, right| left.signer.key < right.signer.key);
        ensure!(is_sorted, ActivationError::WrongSigner);
        // Since version 4, this time does not follow a step of the clocks.
        let (voters, expected, timestamp_ms) =
            (parent.child_voters(), parent.protocol_version() + 1, parent.get_expiry_time_ms());
        let weights: BTreeMap<_, _> = voters.voters.iter().map(|voter| (voter.signing_key, voter.weight)).collect();
        let mut ready_weight = 0;
        for &Signed { body: Readiness { version, not_before_ms }, signer } in &self.statements {
            ensure!(version == expected, ActivationError::WrongVersion { found: version, expected });
            ensure!(not_before_ms <= timestamp_ms, ActivationError::DuringNotice { not_before_ms, timestamp_ms });
            ready_weight += weights.get(&signer.key).ok_or(ActivationError::WrongSigner)?;
        }
        let required_weight = compute_activation_weight(voters);
        ensure!(ready_weight >= required_weight, ActivationError::InsufficientWeight { ready_weight, required_weight });
        Ok(())
    }
}
