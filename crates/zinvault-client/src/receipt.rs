//! Receipts, their JSON form and its verification.
//!
//! Every readable field of the JSON form is a function of the proofs in it. Verification checks the proofs, writes the
//! document again from them and compares, so no field can be altered, added or removed.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use borsh::BorshDeserialize;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use zinvault_ledger::certificate::BlockRef;
use zinvault_ledger::deal::{DealEntry, DealProof};
use zinvault_ledger::ids::{AccountId, Credits, DealId, FileId, Height, NetworkId, OperatorId, VolumeId};
use zinvault_ledger::light::{ChainProof, ChainProofError, TrustedVoters, VerifiedChain};
use zinvault_ledger::saved::{Saved, SavedError, SavedProof, VerifiedSaved};
use zinvault_ledger::{Hash, codec};

use crate::wire::{ChainProofRequest, Request};

const RECEIPT_VERSION: u32 = 1;
/// The longest receipt or chain proof file that a verifier needs to read.
pub const MAX_RECEIPT_LENGTH: usize = 2 * ChainProofRequest::MAX_RESPONSE_LENGTH;

/// Why a receipt is rejected.
#[derive(Debug, thiserror::Error)]
pub enum ReceiptError {
    #[error("the receipt is malformed: {0}")]
    Json(serde_json::Error),
    #[error("the receipt has version {found}, expected {RECEIPT_VERSION}")]
    UnsupportedVersion { found: u32 },
    #[error("the receipt is for network {found}, but the genesis file is that of network {expected}")]
    WrongNetwork { found: NetworkId, expected: NetworkId },
    #[error("field proofs.{field} is invalid: {cause}")]
    MalformedProof { field: &'static str, cause: String },
    #[error("cannot read the shared chain proof {chain_hash}: {cause}")]
    MissingChainProof { chain_hash: Hash, cause: std::io::Error },
    #[error(transparent)]
    Chain(#[from] ChainProofError),
    #[error(transparent)]
    Saved(#[from] SavedError),
    #[error("field {field} is {found}, but the proofs give {expected}")]
    FieldMismatch { field: String, found: String, expected: String },
}

/// A verified chain proof, which the receipts of one block share.
#[derive(Debug)]
pub struct SharedProof {
    network_id: NetworkId,
    confirmation_depth: u64,
    chain: VerifiedChain,
    seal_time_ms: u64,
    base64: String,
    hash: Hash,
}

impl SharedProof {
    /// Verifies `proof` against `trusted`.
    pub fn verify(proof: &ChainProof, trusted: &TrustedVoters, confirmation_depth: u64) -> Result<Self, ReceiptError> {
        let chain = proof.verify(trusted, confirmation_depth)?;
        let seal_time_ms = proof.headers.first().map_or(0, |signed| signed.header.timestamp_ms);
        let base64 = BASE64.encode(codec::encode(proof));
        let hash = blake3::hash(base64.as_bytes()).into();
        Ok(Self { network_id: trusted.network_id, confirmation_depth, chain, seal_time_ms, base64, hash })
    }

    /// Returns the text that a standalone receipt embeds and a chain proof file holds.
    pub fn as_base64(&self) -> &str {
        &self.base64
    }

    /// Returns the BLAKE3 hash of [`SharedProof::as_base64`].
    pub fn hash(&self) -> Hash {
        self.hash
    }

    /// Returns the block that records the last copy.
    pub fn seal_block(&self) -> BlockRef {
        self.chain.seal_block()
    }

    /// Returns the timestamp of the block that records the last copy.
    pub fn seal_time_ms(&self) -> u64 {
        self.seal_time_ms
    }

    pub(crate) fn matches_request(&self, request: &ChainProofRequest) -> bool {
        self.chain.seal_block().height == request.seal_height
            && self.chain.find_final_header(request.outcome_height).is_some()
    }
}

/// A verified proof of three copies, which the receipts of one volume and block share.
#[derive(Debug)]
pub struct VolumeProof {
    proof: SavedProof,
    verified: VerifiedSaved,
    chain: Arc<SharedProof>,
}

impl VolumeProof {
    /// Verifies `proof` against `chain`.
    pub fn verify(proof: SavedProof, chain: Arc<SharedProof>) -> Result<Arc<Self>, SavedError> {
        Ok(Arc::new(Self { verified: proof.verify(&chain.chain)?, proof, chain }))
    }
}

/// Verified evidence that a file is saved.
#[derive(Debug, Clone)]
pub struct Receipt {
    deal: Arc<DealProof>,
    volume: Arc<VolumeProof>,
}

/// Whether a receipt's JSON form embeds the chain proof.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ReceiptForm {
    /// The document and the genesis file are all that a verifier needs.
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
    /// Checks that the three copies of `volume` cover `deal`.
    pub fn new(deal: DealProof, volume: Arc<VolumeProof>) -> Result<Self, SavedError> {
        volume.verified.verify_deal(&deal)?;
        Ok(Self { deal: Arc::new(deal), volume })
    }

    /// Returns the recorded deal.
    pub fn entry(&self) -> &DealEntry {
        &self.deal.entry
    }

    /// Returns the volume and its three seal records.
    pub fn saved(&self) -> &Saved {
        self.volume.verified.saved()
    }

    /// Returns the chain proof.
    pub fn shared_proof(&self) -> &Arc<SharedProof> {
        &self.volume.chain
    }

    /// Returns the request that a newer chain proof for this receipt answers.
    pub(crate) fn get_chain_request(&self) -> ChainProofRequest {
        ChainProofRequest { seal_height: self.saved().seal_height(), outcome_height: self.volume.proof.outcome_height }
    }

    /// Proves the same deal and copies with `chain`. Fails unless `chain` has the receipt's blocks.
    pub(crate) fn replace_chain_proof(&self, chain: Arc<SharedProof>) -> Result<Self, ReceiptError> {
        let [found, expected] = [self.shared_proof(), &chain].map(|proof| proof.seal_block().hash.to_string().into());
        compare_fields("block_hash", &found, &expected)?;
        Ok(Self::new(DealProof::clone(&self.deal), VolumeProof::verify(self.volume.proof.clone(), chain)?)?)
    }

    /// Describes what the receipt proves: its fields without the proofs, and the time of the block with the last copy.
    pub fn to_summary(&self) -> Value {
        let mut summary = serde_json::json!(self.to_document(ReceiptForm::Compact));
        summary.as_object_mut().and_then(|fields| fields.remove("proofs"));
        summary["valid"] = true.into();
        summary["saved_at"] = format_timestamp(self.shared_proof().seal_time_ms).into();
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
        }
    }
}

/// Verifies receipts offline. It verifies a chain proof that recent receipts share only once.
#[derive(Debug)]
pub struct ReceiptVerifier {
    trusted: TrustedVoters,
    confirmation_depth: u64,
    recent_proofs: Mutex<VecDeque<Arc<SharedProof>>>,
}

impl ReceiptVerifier {
    const CACHE_CAPACITY: usize = 32;

    /// Creates a verifier that trusts the founders or a checkpoint.
    pub fn new(trusted: TrustedVoters, confirmation_depth: u64) -> Self {
        Self { trusted, confirmation_depth, recent_proofs: Default::default() }
    }

    /// Verifies every field of a standalone receipt.
    pub fn verify_json(&self, json: &[u8]) -> Result<Receipt, ReceiptError> {
        self.verify_json_with(json, |_| Err(std::io::Error::other("the receipt is not standalone")))
    }

    /// Verifies every field of a receipt. For a compact one, `read_chain_proof` supplies the proof with a given hash.
    pub fn verify_json_with(
        &self,
        json: &[u8],
        read_chain_proof: impl FnOnce(&Hash) -> std::io::Result<String>,
    ) -> Result<Receipt, ReceiptError> {
        let document: ReceiptDocument = serde_json::from_slice(json).map_err(ReceiptError::Json)?;
        if document.version != RECEIPT_VERSION {
            return Err(ReceiptError::UnsupportedVersion { found: document.version });
        }
        if document.network_id != self.trusted.network_id {
            return Err(ReceiptError::WrongNetwork { found: document.network_id, expected: self.trusted.network_id });
        }
        let ProofsDocument { deal, saved, chain, chain_hash } = document.proofs;
        let (form, chain) = match (chain, chain_hash) {
            (Some(chain), _) => (ReceiptForm::Standalone, chain),
            (None, Some(chain_hash)) => {
                let to_error = |cause| ReceiptError::MissingChainProof { chain_hash, cause };
                (ReceiptForm::Compact, read_chain_proof(&chain_hash).map_err(to_error)?)
            }
            (None, None) => return Err(ReceiptError::MalformedProof { field: "chain", cause: "it is missing".into() }),
        };
        let volume = VolumeProof::verify(decode_proof("saved", &saved)?, self.verify_chain_proof(&chain)?)?;
        let receipt = Receipt::new(decode_proof("deal", &deal)?, volume)?;

        let found = serde_json::from_slice(json).map_err(ReceiptError::Json)?;
        let expected = serde_json::to_value(receipt.to_document(form)).map_err(ReceiptError::Json)?;
        compare_fields("", &found, &expected)?;
        Ok(receipt)
    }

    fn verify_chain_proof(&self, base64: &str) -> Result<Arc<SharedProof>, ReceiptError> {
        if let Some(proof) = self.recent_proofs.lock().iter().find(|proof| proof.base64 == base64) {
            return Ok(proof.clone());
        }
        let proof =
            Arc::new(SharedProof::verify(&decode_proof("chain", base64)?, &self.trusted, self.confirmation_depth)?);
        let mut recent_proofs = self.recent_proofs.lock();
        recent_proofs.push_front(proof.clone());
        recent_proofs.truncate(Self::CACHE_CAPACITY);
        Ok(proof)
    }
}

fn decode_proof<T: BorshDeserialize>(field: &'static str, base64: &str) -> Result<T, ReceiptError> {
    let to_error = |cause: String| ReceiptError::MalformedProof { field, cause };
    let bytes = BASE64.decode(base64).map_err(|error| to_error(error.to_string()))?;
    codec::decode(&bytes, ChainProofRequest::MAX_RESPONSE_LENGTH).map_err(|error| to_error(error.to_string()))
}

/// Fails with the innermost field under `path` in which the values differ.
fn compare_fields(path: &str, found: &Value, expected: &Value) -> Result<(), ReceiptError> {
    if found == expected {
        return Ok(());
    }
    for (name, expected_field) in expected.as_object().into_iter().flatten() {
        compare_fields(format!("{path}.{name}").trim_start_matches('.'), &found[name], expected_field)?;
    }
    let abbreviate = |value: &Value| format!("{:.400}", value.to_string());
    Err(ReceiptError::FieldMismatch {
        field: path.to_owned(),
        found: abbreviate(found),
        expected: abbreviate(expected),
    })
}

/// Formats milliseconds since the Unix epoch in RFC 3339 form, which ends with the year 9999.
pub fn format_timestamp(timestamp_ms: u64) -> String {
    const MAX_TIMESTAMP_MS: u64 = 253_402_300_799_999;
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(timestamp_ms.min(MAX_TIMESTAMP_MS))).to_string()
}

/// Returns the local clock in milliseconds since the Unix epoch.
pub fn get_current_time_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |elapsed| elapsed.as_millis() as u64)
}
