//! The JSON form of a receipt.

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use zinvault_ledger::ids::{AccountId, Credits, DealId, FileId, Height, NetworkId, OperatorId, VolumeId};
use zinvault_ledger::{Hash, codec};

use super::{AcceptanceDocument, BundleDocument, RECEIPT_VERSION, Receipt};
use crate::time::format_timestamp;

/// Whether a receipt's JSON form embeds the chain proof.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReceiptForm {
    /// The document and the genesis file are all that a verifier needs.
    #[default]
    Standalone,
    /// The document names the chain proof by its hash.
    Compact,
}

/// The JSON form of a receipt. Nothing in it is verified.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReceiptDocument {
    pub version: u32,
    pub network_id: NetworkId,
    pub file_id: FileId,
    pub size: u64,
    pub sha256: Hash,
    pub account_id: AccountId,
    pub deal_id: DealId,
    pub price: Credits,
    /// The time of the deal's block, in RFC 3339 form.
    pub recorded_at: String,
    /// The end of the paid retention term, in RFC 3339 form.
    pub expires_at: String,
    /// The block that records the last of the three copies.
    pub block_height: Height,
    pub block_hash: Hash,
    pub confirmation_depth: u64,
    pub volume_id: VolumeId,
    pub replicas: Vec<ReplicaDocument>,
    pub proofs: ProofsDocument,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub acceptance: Option<AcceptanceDocument>,
    /// Present if the file is a bundle's index.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bundle: Option<BundleDocument>,
}

/// One sealed copy in a [`ReceiptDocument`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaDocument {
    pub operator_id: OperatorId,
    pub replica_root: Hash,
    /// The block that holds the seal record.
    pub block_height: Height,
}

/// The encoded proofs of a [`ReceiptDocument`], in Base64. Exactly one of `chain` and `chain_hash` is present.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProofsDocument {
    pub deal: String,
    pub saved: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub chain: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub chain_hash: Option<Hash>,
}

impl Receipt {
    /// Describes what the receipt proves: its fields without the proofs, and the time of the block with the last copy.
    pub fn to_summary(&self) -> Value {
        let mut summary = serde_json::json!(self.to_plain().to_document(ReceiptForm::Compact));
        summary.as_object_mut().and_then(|fields| fields.remove("proofs"));
        summary["valid"] = true.into();
        summary["saved_at"] = format_timestamp(self.compute_saved_at_ms()).into();
        summary["expires_at"] = format_timestamp(self.compute_expires_at_ms()).into();
        if let Some(signed) = self.get_acceptance() {
            summary["acceptance"] = signed.to_summary(signed.has_first_key());
        }
        if let Some(saved) = self.get_bundle() {
            summary["bundle"] = saved.to_summary(self.entry());
        }
        summary
    }

    /// Builds the JSON form.
    pub fn to_document(&self, form: ReceiptForm) -> ReceiptDocument {
        let (entry, saved, shared) = (self.entry(), self.saved(), self.shared_proof());
        let replicas = saved.seals.iter().map(|seal| ReplicaDocument {
            operator_id: seal.operator_id,
            replica_root: seal.replica_root,
            block_height: seal.height,
        });
        ReceiptDocument {
            version: RECEIPT_VERSION,
            network_id: shared.network_id,
            file_id: entry.file_id,
            size: entry.size,
            sha256: entry.sha256,
            account_id: entry.account_id,
            deal_id: entry.compute_deal_id(),
            price: entry.price,
            recorded_at: format_timestamp(entry.recorded_at_ms),
            expires_at: format_timestamp(entry.expires_at_ms),
            block_height: shared.seal_block().height,
            block_hash: shared.seal_block().hash,
            confirmation_depth: shared.confirmation_depth,
            volume_id: saved.volume_id,
            replicas: replicas.collect(),
            proofs: ProofsDocument {
                deal: BASE64.encode(codec::encode(&*self.deal)),
                saved: BASE64.encode(codec::encode(&self.volume.proof)),
                chain: (form == ReceiptForm::Standalone).then(|| shared.base64.clone()),
                chain_hash: (form == ReceiptForm::Compact).then_some(shared.hash),
            },
            acceptance: self.get_acceptance().map(|signed| signed.to_document()),
            bundle: self.get_bundle().map(|saved| saved.to_document(shared.hash)),
        }
    }
}
