//! The two records of withholding, and their checks that need no state.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::OrderScope;
use crate::batch::{Batch, MAX_TEXT_LENGTH, check_distinct, check_length};
use crate::crypto::{Keyring, SignatureCheck};
use crate::deal::{DealProof, VolumePrefix};
use crate::error::FormatError;
use crate::ids::{AccountId, FileId, NetworkId, OperatorId, VolumeId};
use crate::records::{KeyedSignature, Signable};

/// The most deals in one [`DealLocations`].
pub const MAX_LOCATED_DEALS: usize = 1_024;

/// Whether an order stops or resumes the serving of a file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OrderKind {
    Withhold,
    Reinstate,
}

/// Applies to all present and future deals in its scope.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Order {
    #[serde(rename = "type")]
    pub kind: OrderKind,
    pub file_id: FileId,
    /// See [`OrderScope::account_id`].
    pub account_id: Option<AccountId>,
    /// Must equal [`crate::state::State::compute_next_order_sequence`].
    pub sequence: u64,
    pub reason: String,
}

impl Order {
    /// Returns which deals the order applies to.
    pub fn scope(&self) -> OrderScope {
        OrderScope { file_id: self.file_id, account_id: self.account_id }
    }

    /// Checks the length of `reason`, which only a reinstatement may leave empty.
    pub fn validate_format(&self) -> Result<(), FormatError> {
        check_length("reason", self.reason.len(), (self.kind == OrderKind::Withhold).into(), MAX_TEXT_LENGTH)
    }
}

/// Proves where withheld deals lie. The state lists no deals, so it learns their positions from their holders.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DealLocations {
    /// The signer.
    pub operator_id: OperatorId,
    pub volume_id: VolumeId,
    /// One of [`crate::volume::Volume::list_recorded_prefixes`].
    pub prefix: VolumePrefix,
    pub deals: Vec<DealProof>,
}

/// What a [`WithholdingBatch`] records.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum WithholdingRecord {
    Order(Order),
    Locations(DealLocations),
}

impl Signable for WithholdingRecord {
    const DOMAIN: &'static str = "withholding";
}

impl WithholdingRecord {
    /// Signs the record with each of `keyrings`.
    pub fn sign_batch(self, network_id: &NetworkId, keyrings: &[&Keyring]) -> Batch {
        let digest = self.compute_digest(network_id);
        let signers = keyrings.iter().map(|keyring| KeyedSignature::new(keyring, &digest)).collect();
        Batch::Withholding(WithholdingBatch { record: self, signers })
    }
}

/// A record with the signature of its account or operator, or with those of a threshold of the treasury keys.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WithholdingBatch {
    pub record: WithholdingRecord,
    pub signers: Vec<KeyedSignature>,
}

impl WithholdingBatch {
    pub(crate) fn list_signature_checks(&self, network_id: &NetworkId) -> Vec<SignatureCheck> {
        let digest = self.record.compute_digest(network_id);
        self.signers.iter().map(|signer| signer.to_check(digest)).collect()
    }

    pub(crate) fn validate_format(&self) -> Result<(), FormatError> {
        let is_treasury = matches!(self.record, WithholdingRecord::Order(Order { account_id: None, .. }));
        check_length("signers", self.signers.len(), 1, if is_treasury { usize::MAX } else { 1 })?;
        check_distinct("signers", self.signers.iter().map(|signer| signer.key))?;
        match &self.record {
            WithholdingRecord::Order(order) => order.validate_format(),
            WithholdingRecord::Locations(locations) => {
                check_length("deals", locations.deals.len(), 1, MAX_LOCATED_DEALS)
            }
        }
    }
}
