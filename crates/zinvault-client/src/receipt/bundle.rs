//! The receipt of a bundle: that of its index, with the receipt of each of its files.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use zinvault_ledger::Hash;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::{AccountId, Credits, FileId};

use super::{Receipt, ReceiptDocument, ReceiptError, ReceiptForm};
use crate::bundle::{Bundle, BundlePaths, MAX_INDEX_LENGTH};
use crate::time::format_timestamp;
use crate::{AccountKey, Client, ClientError, FileDigest};

/// A bundle whose files are all saved.
#[derive(Debug, Clone)]
pub struct SavedBundle {
    pub bundle: Bundle,
    /// One for each of the bundle's files, in their order.
    pub receipts: Vec<Receipt>,
}

/// The JSON form of a [`Bundle`] or of a [`SavedBundle`]. Nothing in it is verified.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BundleDocument {
    pub files: Vec<BundleFileDocument>,
    pub paths_hash: Hash,
    /// Present if the files have their paths.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub paths_key: Option<Hash>,
    /// The chain proofs that the files' compact receipts name, apart from the one of the bundle's own receipt.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub chain_proofs: BTreeMap<Hash, String>,
}

/// One file of a [`BundleDocument`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BundleFileDocument {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub path: Option<String>,
    pub file_id: FileId,
    pub sha256: Hash,
    pub size: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub receipt: Option<Box<ReceiptDocument>>,
}

impl From<&Bundle> for BundleDocument {
    fn from(bundle: &Bundle) -> Self {
        let describe_file = |(index, &FileDigest { file_id, sha256, size }): (usize, _)| {
            let path = bundle.get_paths().map(|paths| paths.paths[index].clone());
            BundleFileDocument { path, file_id, sha256, size, receipt: None }
        };
        Self {
            files: bundle.files.iter().enumerate().map(describe_file).collect(),
            paths_hash: bundle.paths_hash,
            paths_key: bundle.get_paths().map(|paths| paths.key),
            chain_proofs: BTreeMap::new(),
        }
    }
}

impl BundleDocument {
    /// Checks that the files and their paths are those of the index with `digest`.
    pub(super) fn verify_index(&self, account_id: AccountId, digest: FileDigest) -> Result<Bundle, ReceiptError> {
        let files =
            self.files.iter().map(|file| FileDigest { file_id: file.file_id, sha256: file.sha256, size: file.size });
        let bundle = Bundle::from_digests(account_id, files.collect(), self.paths_hash);
        let paths = Vec::from_iter(self.files.iter().filter_map(|file| file.path.clone()));
        let bundle = match self.paths_key {
            Some(key) => bundle.with_paths(BundlePaths { key, paths }),
            None => paths.is_empty().then_some(bundle),
        };
        let bundle = bundle.filter(|bundle| bundle.compute_digest() == digest);
        bundle.ok_or(ReceiptError::InvalidBundle("its files or paths are not those of the index that `file_id` names"))
    }
}

impl SavedBundle {
    /// Computes the price of the deals of the files and of the index, whose deal is `index_deal`.
    pub fn compute_price(&self, index_deal: &DealEntry) -> Credits {
        let deals = self.receipts.iter().map(Receipt::entry).chain([index_deal]);
        BTreeMap::from_iter(deals.map(|deal| (deal.file_id, deal.price))).into_values().fold(0, Credits::saturating_add)
    }

    /// Describes the files and their terms, without the proofs.
    pub(super) fn to_summary(&self, index_deal: &DealEntry) -> Value {
        let describe_file = |(file, receipt): (BundleFileDocument, &Receipt)| {
            let mut summary = json!(file);
            summary["expires_at"] = format_timestamp(receipt.entry().expires_at_ms).into();
            summary
        };
        let files = BundleDocument::from(&self.bundle).files.into_iter().zip(&self.receipts).map(describe_file);
        json!({"files": Value::from_iter(files), "price": self.compute_price(index_deal)})
    }

    /// Builds the JSON form, beside a receipt that has the chain proof with `outer_chain_hash`.
    pub(super) fn to_document(&self, outer_chain_hash: Hash) -> BundleDocument {
        let mut document = BundleDocument::from(&self.bundle);
        for (file, receipt) in document.files.iter_mut().zip(&self.receipts) {
            let proof = receipt.shared_proof();
            file.receipt = Some(receipt.to_document(ReceiptForm::Compact).into());
            if proof.hash() != outer_chain_hash {
                document.chain_proofs.entry(proof.hash()).or_insert_with(|| proof.as_base64().to_owned());
            }
        }
        document
    }
}

impl Receipt {
    fn list_with_bundle_files(&self) -> impl Iterator<Item = &Self> {
        self.get_bundle().into_iter().flat_map(|saved| &saved.receipts).chain([self])
    }

    /// Returns the time by which three copies were recorded: of the file, or of every file of the bundle.
    pub fn compute_saved_at_ms(&self) -> u64 {
        self.list_with_bundle_files().map(|receipt| receipt.shared_proof().seal_time_ms()).fold(0, u64::max)
    }

    /// Returns the end of the paid term, which for a bundle is the earliest of its files'.
    pub fn compute_expires_at_ms(&self) -> u64 {
        self.list_with_bundle_files().map(|receipt| receipt.entry().expires_at_ms).fold(u64::MAX, u64::min)
    }

    /// Turns the receipt of the index of `bundle` into the bundle's. `receipts` must have one of the account for each file.
    pub fn with_bundle(mut self, bundle: Bundle, receipts: &[Receipt]) -> Result<Self, ReceiptError> {
        let find_receipt = |digest: &FileDigest| {
            let is_match = |it: &&Receipt| (it.entry().account_id, it.entry().into()) == (bundle.account_id, *digest);
            receipts.iter().find(is_match).map(Self::to_plain)
        };
        if (self.entry().account_id, self.entry().into()) != (bundle.account_id, bundle.compute_digest()) {
            return Err(ReceiptError::InvalidBundle("the receipt is not the account's for the bundle's index"));
        }
        let receipts = bundle.files.iter().map(find_receipt).collect::<Option<_>>();
        let receipts = receipts.ok_or(ReceiptError::InvalidBundle("one of its files has no receipt of the account"))?;
        Arc::make_mut(self.annex.get_or_insert_default()).bundle = Some(SavedBundle { bundle, receipts });
        Ok(self)
    }

    /// Returns the bundle that the receipt is for, if any.
    pub fn get_bundle(&self) -> Option<&SavedBundle> {
        self.annex.as_ref()?.bundle.as_ref()
    }

    /// Removes the paths from a bundle's receipt. It stays valid.
    pub fn without_paths(mut self) -> Self {
        if let Some(saved) = self.annex.as_mut().and_then(|annex| Arc::make_mut(annex).bundle.as_mut()) {
            saved.bundle = saved.bundle.without_paths();
        }
        self
    }
}

impl Client {
    /// Reads the index `bundle_id`. `account` lets its owner read a withheld one.
    pub async fn read_bundle(
        self: &Arc<Self>,
        bundle_id: FileId,
        account: Option<Arc<AccountKey>>,
    ) -> Result<Bundle, ClientError> {
        let reader = self.open_file_as(bundle_id, account).await?;
        let index = if reader.size() <= MAX_INDEX_LENGTH { reader.read_to_vec().await? } else { Vec::new() };
        Bundle::decode_index(&index).ok_or(ClientError::NotFound { file_id: bundle_id })
    }

    /// Fetches and verifies the receipt of `bundle`. It fails unless all of its files are saved.
    pub async fn get_bundle_receipt(&self, bundle: Bundle) -> Result<Receipt, ClientError> {
        let account_id = Some(bundle.account_id);
        let index_receipt = self.get_receipt(bundle.compute_digest().file_id, account_id).await?;
        let filing_time_ms = index_receipt.entry().recorded_at_ms;
        let fetch_receipt = async |file_id| match self.get_receipt(file_id, account_id).await? {
            receipt if receipt.entry().expires_at_ms > filing_time_ms => Ok(receipt),
            _ => self.get_latest_receipt(file_id, account_id).await,
        };
        let receipts =
            try_join_all(Vec::from_iter(bundle.files.iter().map(|file| fetch_receipt(file.file_id)))).await?;
        index_receipt.with_bundle(bundle, &receipts).map_err(|error| ClientError::Unavailable(error.to_string()))
    }
}
