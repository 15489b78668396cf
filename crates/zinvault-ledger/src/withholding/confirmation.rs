//! Audits of withheld chunks. The holder sends its complete answer to the custodians, who may have those bytes anyway.
//! The ledger gets the public part of the answer, and their signatures in place of the rest.

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_seal::Hash;

use super::Exemption;
use crate::codec::hash_value;
use crate::error::{BatchError, ensure};
use crate::ids::{OperatorId, VolumeId};
use crate::obligation::Obligation;
use crate::operator::OperatorKeys;
use crate::records::{AuditAnswer, KeyedSignature, Signable};
use crate::state::State;

/// The part of the other custodians that must confirm an answer. `journal/bugs/withholding/withheld-chunks-not-audited.md` has the odds.
const REQUIRED_PERCENT: usize = 40;
/// Up to this many other custodians, as in a volume without parity, a demand needs no confirmation. A coalition that
/// has all of them could otherwise repeat demands until it has every copy.
const MAX_EXCUSED_CUSTODIAN_COUNT: usize = 4;

/// A custodian's statement that it has verified the complete answer to an obligation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Confirmation {
    /// Covers the holder and all that the obligation asks of it.
    obligation_hash: Hash,
    /// The highest keyed hash among the answer's hits.
    pub highest_hash: u64,
}

impl Signable for Confirmation {
    const DOMAIN: &'static str = "audit-confirmation";
}

impl Confirmation {
    /// Builds the statement without verifying anything.
    pub fn new(holder_id: &OperatorId, obligation: &Obligation, highest_hash: u64) -> Self {
        let Obligation { id, height, version, positions, scan, .. } = obligation;
        let obligation_hash = hash_value("confirmed-obligation", &(holder_id, id, height, version, positions, scan));
        Self { obligation_hash, highest_hash }
    }
}

/// An answer without the chunks of its obligation's [`Exemption`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ConfirmedAnswer {
    pub public_part: AuditAnswer,
    pub confirmation: Confirmation,
    /// The custodians' signatures of `confirmation`.
    pub signers: Vec<KeyedSignature>,
}

/// The operators that may confirm one answer.
#[derive(Debug)]
pub struct Confirmers {
    pub keys: Vec<OperatorKeys>,
    pub required_count: usize,
}

impl State {
    /// Finds who may confirm the holder's answer to `obligation`. Suspended operators do not count.
    pub fn find_confirmers(&self, volume_id: VolumeId, holder_id: &OperatorId, obligation: &Obligation) -> Confirmers {
        let custodians = self.list_custodian_ids(volume_id).into_iter().filter_map(|id| self.get_operator(&id));
        let confirmers = custodians.filter(|it| it.id != *holder_id && !it.is_suspended && !it.is_expelled);
        let keys = Vec::from_iter(confirmers.map(|operator| operator.keys));
        let required_count = match keys.len() {
            ..=MAX_EXCUSED_CUSTODIAN_COUNT if obligation.demander.is_some() => 0,
            count => (count * REQUIRED_PERCENT / 100).max(1).min(count),
        };
        Confirmers { keys, required_count }
    }

    /// Verifies a complete answer, as a custodian does before it signs the result.
    pub fn confirm_answer(
        &self,
        holder_id: &OperatorId,
        obligation: &Obligation,
        answer: &AuditAnswer,
    ) -> Result<Confirmation, BatchError> {
        let highest_hash = self.verify_answer(holder_id, obligation, &Exemption::default(), answer)?;
        Ok(Confirmation::new(holder_id, obligation, highest_hash))
    }

    /// Checks that enough custodians have signed for `obligation`. [`crate::batch::Batch::verify`] checks the signatures.
    pub(crate) fn check_confirmation(
        &self,
        holder_id: &OperatorId,
        obligation: &Obligation,
        answer: &ConfirmedAnswer,
    ) -> Result<(), BatchError> {
        let Confirmers { keys, required_count } =
            self.find_confirmers(answer.public_part.volume_id, holder_id, obligation);
        let expected = Confirmation::new(holder_id, obligation, answer.confirmation.highest_hash);
        let signers = if answer.confirmation == expected { &answer.signers[..] } else { &[] };
        let count = keys.iter().filter(|keys| signers.iter().any(|signer| signer.key == keys.signing_key)).count();
        ensure!(count >= required_count, BatchError::TooFewConfirmations { count, required_count });
        Ok(())
    }
}
