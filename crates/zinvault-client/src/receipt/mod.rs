//! Receipts, and the verified proofs that they consist of.

mod acceptance;
mod bundle;
mod current_deals;
mod document;
mod search;
mod verifier;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use zinvault_ledger::certificate::BlockRef;
use zinvault_ledger::crypto::{SignatureCheck, verify_signatures};
use zinvault_ledger::deal::{DealEntry, DealProof};
use zinvault_ledger::ids::{AccountId, Credits, FileId, NetworkId};
use zinvault_ledger::light::{ChainProof, ChainProofError, TrustedVoters, VerifiedChain};
use zinvault_ledger::saved::{Saved, SavedError, SavedProof, VerifiedSaved};
use zinvault_ledger::{Hash, codec};

pub use self::acceptance::{Acceptance, AcceptanceDocument, SignedAcceptance, verify_acceptance_json};
pub use self::bundle::{BundleDocument, BundleFileDocument, SavedBundle};
pub use self::document::{ProofsDocument, ReceiptDocument, ReceiptForm, ReplicaDocument};
pub(crate) use self::search::{ReceiptSearch, build_pending_error};
pub use self::verifier::ReceiptVerifier;
use self::verifier::compare_fields;
pub use crate::time::{format_timestamp, get_current_time_ms};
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
    #[error("the receipt is for a catalog entry, which has not paid the price of a file")]
    CatalogEntry,
    #[error(transparent)]
    Chain(#[from] ChainProofError),
    #[error(transparent)]
    Saved(#[from] SavedError),
    #[error("the acceptance has been altered: its signature does not cover its fields")]
    InvalidAcceptance,
    #[error("the acceptance is for another upload: that of file {file_id} by account {account_id}")]
    ForeignAcceptance { account_id: AccountId, file_id: FileId },
    #[error("the bundle is invalid: {0}")]
    InvalidBundle(&'static str),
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
        Self::verify_with(proof, trusted, confirmation_depth, verify_signatures)
    }

    /// Does [`SharedProof::verify`] with `verify_votes` as the check of each certificate's signatures.
    pub(crate) fn verify_with(
        proof: &ChainProof,
        trusted: &TrustedVoters,
        confirmation_depth: u64,
        verify_votes: impl Fn(&[SignatureCheck]) -> bool,
    ) -> Result<Self, ReceiptError> {
        let chain = proof.verify_with(trusted, confirmation_depth, verify_votes)?;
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

    pub(crate) fn find_final_state_root(&self, height: zinvault_ledger::ids::Height) -> Option<Hash> {
        Some(self.chain.find_final_header(height)?.state_root)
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

/// The parts of a receipt that no node can rebuild once its volume has expired.
#[derive(Debug, Clone, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct ReceiptProofs {
    pub deal: DealProof,
    pub saved: SavedProof,
}

/// The parts that few receipts have.
#[derive(Debug, Clone, Default)]
struct Annex {
    acceptance: Option<SignedAcceptance>,
    bundle: Option<SavedBundle>,
}

/// Verified evidence that a file is saved.
#[derive(Debug, Clone)]
pub struct Receipt {
    deal: Arc<DealProof>,
    volume: Arc<VolumeProof>,
    catalog_entry_id: Option<Hash>,
    catalog_entry_price: Credits,
    annex: Option<Arc<Annex>>,
}

impl Receipt {
    /// Checks that the three copies of `volume` cover `deal`.
    pub fn new(deal: DealProof, volume: Arc<VolumeProof>) -> Result<Self, SavedError> {
        volume.verified.verify_deal(&deal)?;
        Ok(Self { deal: Arc::new(deal), volume, catalog_entry_id: None, catalog_entry_price: 0, annex: None })
    }

    /// Checks that the three copies also cover the catalog entry of `proof`, if there is one.
    pub(crate) fn with_catalog_entry(self, proof: Option<&DealProof>) -> Result<Self, SavedError> {
        let is_attached = |it: &&DealProof| it.entry.is_attached_entry() && it.deal_index == self.deal.deal_index + 1;
        let Some(proof) = proof.filter(is_attached) else { return Ok(self) };
        self.volume.verified.verify_deal(proof)?;
        Ok(Self { catalog_entry_id: Some(proof.entry.file_id), catalog_entry_price: proof.entry.price, ..self })
    }

    /// Adds `acceptance`, if there is one. It must be that of the receipt's account and file.
    pub fn with_acceptance(mut self, acceptance: Option<SignedAcceptance>) -> Result<Self, ReceiptError> {
        if let Some(Acceptance { account_id, digest, .. }) = acceptance.map(|signed| signed.acceptance) {
            if (account_id, digest) != (self.entry().account_id, self.entry().into()) {
                return Err(ReceiptError::ForeignAcceptance { account_id, file_id: digest.file_id });
            }
            Arc::make_mut(self.annex.get_or_insert_default()).acceptance = acceptance;
        }
        Ok(self)
    }

    /// Returns the organization's own statement of when it accepted the file, if the receipt has one.
    pub fn get_acceptance(&self) -> Option<SignedAcceptance> {
        self.annex.as_ref()?.acceptance
    }

    /// Returns the receipt without an acceptance, and that of a bundle's index without its files.
    pub fn to_plain(&self) -> Self {
        Self { annex: None, ..self.clone() }
    }

    /// Returns the hash of the catalog entry that is proven to be saved with the file.
    pub fn catalog_entry_id(&self) -> Option<Hash> {
        self.catalog_entry_id
    }

    /// Returns the price of the entry of [`Receipt::catalog_entry_id`], or zero.
    pub(crate) fn catalog_entry_price(&self) -> Credits {
        self.catalog_entry_price
    }

    pub fn deal_index(&self) -> u32 {
        self.deal.deal_index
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

    pub fn to_proofs(&self) -> ReceiptProofs {
        ReceiptProofs { deal: DealProof::clone(&self.deal), saved: self.volume.proof.clone() }
    }

    /// Returns the request that a newer chain proof for this receipt answers.
    pub fn get_chain_request(&self) -> ChainProofRequest {
        ChainProofRequest { seal_height: self.saved().seal_height(), outcome_height: self.volume.proof.outcome_height }
    }

    /// Lists the requests for the chain proofs of the receipt, and of the files of its bundle.
    pub(crate) fn list_chain_requests(&self) -> BTreeSet<ChainProofRequest> {
        let file_receipts = self.get_bundle().into_iter().flat_map(|saved| &saved.receipts);
        file_receipts.chain([self]).map(Self::get_chain_request).collect()
    }

    /// Proves the same deals and copies with `chains`, which answers [`Self::list_chain_requests`]. Fails unless they
    /// have the receipt's blocks.
    pub(crate) fn replace_chain_proofs(
        &self,
        chains: &BTreeMap<ChainProofRequest, Arc<SharedProof>>,
    ) -> Result<Self, ReceiptError> {
        let chain = chains[&self.get_chain_request()].clone();
        let [found, expected] = [self.shared_proof(), &chain].map(|proof| proof.seal_block().hash.to_string().into());
        compare_fields("block_hash", &found, &expected)?;
        let receipt = Self::new(DealProof::clone(&self.deal), VolumeProof::verify(self.volume.proof.clone(), chain)?)?;
        let receipt = receipt.with_acceptance(self.get_acceptance())?;
        let Some(SavedBundle { bundle, receipts }) = self.get_bundle() else { return Ok(receipt) };
        let receipts: Vec<_> = receipts.iter().map(|it| it.replace_chain_proofs(chains)).collect::<Result<_, _>>()?;
        receipt.with_bundle(bundle.clone(), &receipts)
    }
}
