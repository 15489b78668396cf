//! Offline verification of a receipt's JSON form.
//!
//! Every readable field of the JSON form is a function of the proofs in it. Verification checks the proofs, writes the
//! document again from them and compares, so no field can be altered, added or removed.

use std::collections::VecDeque;
use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use borsh::BorshDeserialize;
use parking_lot::Mutex;
use serde_json::Value;
use zinvault_ledger::light::TrustedVoters;
use zinvault_ledger::{Hash, codec};

use super::{
    BundleDocument, ProofsDocument, RECEIPT_VERSION, Receipt, ReceiptDocument, ReceiptError, ReceiptForm, SharedProof,
    VolumeProof,
};
use crate::wire::{ChainProofRequest, Request};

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
        let mut receipt = self.verify_proofs(&document, read_chain_proof)?;
        if let Some(bundle) = &document.bundle {
            receipt = self.verify_bundle(receipt, bundle)?;
        }
        let acceptance = document.acceptance.as_ref().map(|acceptance| acceptance.verify(self.trusted.network_id));
        let receipt = receipt.with_acceptance(acceptance.transpose()?)?;

        let form = if document.proofs.chain.is_some() { ReceiptForm::Standalone } else { ReceiptForm::Compact };
        let found = serde_json::from_slice(json).map_err(ReceiptError::Json)?;
        let expected = serde_json::to_value(receipt.to_document(form)).map_err(ReceiptError::Json)?;
        compare_fields("", &found, &expected)?;
        Ok(receipt)
    }

    fn verify_bundle(&self, index_receipt: Receipt, document: &BundleDocument) -> Result<Receipt, ReceiptError> {
        let bundle = document.verify_index(index_receipt.entry().account_id, index_receipt.entry().into())?;
        let read_chain_proof = |hash: &Hash| match index_receipt.shared_proof() {
            proof if proof.hash == *hash => Ok(proof.base64.clone()),
            _ => document.chain_proofs.get(hash).cloned().ok_or_else(|| std::io::Error::other("the bundle lacks it")),
        };
        let file_documents = document.files.iter().filter_map(|file| file.receipt.as_deref());
        let receipts: Result<Vec<_>, _> = file_documents.map(|it| self.verify_proofs(it, read_chain_proof)).collect();
        index_receipt.with_bundle(bundle, &receipts?)
    }

    /// Verifies the proofs of `document`, and none of its readable fields.
    fn verify_proofs(
        &self,
        document: &ReceiptDocument,
        read_chain_proof: impl FnOnce(&Hash) -> std::io::Result<String>,
    ) -> Result<Receipt, ReceiptError> {
        if document.version != RECEIPT_VERSION {
            return Err(ReceiptError::UnsupportedVersion { found: document.version });
        }
        if document.network_id != self.trusted.network_id {
            return Err(ReceiptError::WrongNetwork { found: document.network_id, expected: self.trusted.network_id });
        }
        let ProofsDocument { deal, saved, chain, chain_hash } = &document.proofs;
        let chain = match (chain, *chain_hash) {
            (Some(chain), _) => self.verify_chain_proof(chain)?,
            (None, Some(chain_hash)) => {
                let to_error = |cause| ReceiptError::MissingChainProof { chain_hash, cause };
                self.verify_chain_proof(&read_chain_proof(&chain_hash).map_err(to_error)?)?
            }
            (None, None) => return Err(ReceiptError::MalformedProof { field: "chain", cause: "it is missing".into() }),
        };
        let volume = VolumeProof::verify(decode_proof("saved", saved)?, chain)?;
        let receipt = Receipt::new(decode_proof("deal", deal)?, volume)?;
        if receipt.entry().is_catalog_entry() {
            return Err(ReceiptError::CatalogEntry);
        }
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
pub(super) fn compare_fields(path: &str, found: &Value, expected: &Value) -> Result<(), ReceiptError> {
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
