//! Stores a [bundle](zinvault_client::bundle), and then lists all of its paths in one atomic write.

use std::collections::HashMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_client::bundle::{Bundle, BundlePaths, DealGroup};
use zinvault_client::receipt::{Acceptance, Receipt, SignedAcceptance};
use zinvault_client::wire::{ErrorCode, WireError};
use zinvault_client::{Client, ClientError, Content, FileDigest, FlowId, ProgressObserver, UploadRequest};
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::Credits;

use crate::records::{PRIVATE_ORIGIN_SECTION, build_bundle_key, decode_value};
use crate::{ArchivePath, Attributes, Catalog, Change, Entry, LogEntry, PendingWrite, View, Write};

/// One file of a bundle that is about to be stored.
pub struct BundleFile {
    pub path: String,
    pub digest: FileDigest,
    pub attributes: Attributes,
}

/// What a catalog keeps of a bundle beside its files' entries.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
struct BundleRecord {
    /// The inverted time of the acceptance, so that the earliest one wins.
    rank: [u8; 8],
    paths: BundlePaths,
    acceptance: Option<SignedAcceptance>,
}

/// All that a later process needs to continue a bundle, apart from its files' bytes.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct BundlePlan {
    pub bundle: Bundle,
    /// One for each file.
    attributes: Vec<Attributes>,
    acceptance: Option<SignedAcceptance>,
    first_attempt: LogEntry,
}

/// Why a bundle has no receipt.
#[derive(Debug, thiserror::Error)]
pub enum BundleError {
    /// The account was not charged.
    #[error(transparent)]
    Refused(ClientError),
    #[error("the bundle is not listed, although the account has paid for some of its files: {0}")]
    Incomplete(ClientError),
    #[error("the bundle's files are saved, but a concurrent write has taken one of its paths, so it has none of them")]
    Conflict,
}

/// The upload of one bundle.
pub struct BundleUpload {
    catalog: Arc<Catalog>,
    plan: BundlePlan,
    write: PendingWrite,
    /// The deals of the files and of the index.
    pub group: DealGroup,
}

impl BundlePlan {
    fn get_paths(&self) -> &BundlePaths {
        self.bundle.get_paths().expect("a plan is made from paths")
    }

    /// Builds the change that lists the bundle, with the deal that `find_deal` gives for each file and for the index.
    fn build_change(&self, find_deal: impl Fn(FileDigest) -> DealEntry) -> Change {
        let (mut change, index_digest, paths) = (Change::default(), self.bundle.compute_digest(), self.get_paths());
        for ((&digest, path), attributes) in self.bundle.files.iter().zip(&paths.paths).zip(&self.attributes) {
            let deal = find_deal(digest);
            change.add_deal(&deal);
            change.set_entry(&Entry::new(path.clone().into(), &deal, attributes.clone(), 0));
        }
        change.add_deal(&find_deal(index_digest));
        change
            .0
            .extend(self.first_attempt.change.0.iter().filter(|(key, _)| key[0] == PRIVATE_ORIGIN_SECTION).cloned());
        let rank = self.acceptance.map_or(0, |signed| !signed.acceptance.accepted_at_ms).to_be_bytes();
        let record = BundleRecord { rank, paths: paths.clone(), acceptance: self.acceptance };
        change.add_record(build_bundle_key(&index_digest.file_id), 0, 0, &record);
        change
    }

    fn quote_listing(&self, catalog: &Catalog) -> Result<Credits, ClientError> {
        let build_deal = |FileDigest { file_id, sha256, size }| DealEntry {
            account_id: self.bundle.account_id,
            file_id,
            sha256,
            size,
            sequence: 0,
            price: 0,
            first_chunk: 0,
            height: 0,
            recorded_at_ms: 0,
            expires_at_ms: 0,
        };
        catalog.quote_write(&self.build_change(build_deal).into(), false)
    }
}

impl BundleUpload {
    /// Checks the paths of `files`, and orders the bundle among the process's writes, without any I/O.
    ///
    /// `private_origins` has any results of [`View::describe_private_origin`](crate::View::describe_private_origin).
    pub fn begin(catalog: &Arc<Catalog>, files: Vec<BundleFile>, private_origins: Change) -> Result<Self, ClientError> {
        let (mut change, account) = (private_origins, &catalog.account);
        for BundleFile { path, .. } in &files {
            let to_error = |error| ClientError::Refused(WireError::new(ErrorCode::BadRequest, error));
            change.keep_path(ArchivePath::new(path.clone().into()).map_err(to_error)?.as_bytes());
        }
        let (files, attributes) = files.into_iter().map(|file| ((file.path, file.digest), file.attributes)).unzip();
        let bundle = Bundle::new(account, files).map_err(ClientError::Refused)?;
        let write = catalog.begin_write(Write { is_atomic: true, ..change.into() });
        Self::new(
            catalog,
            BundlePlan { bundle, attributes, acceptance: None, first_attempt: write.entry.clone() },
            write,
        )
    }

    /// Continues the bundle of an earlier process. It fails if one of its paths has changed since that process began it.
    pub fn resume(catalog: &Arc<Catalog>, plan: BundlePlan) -> Result<Self, ClientError> {
        let write = catalog.resume_write(plan.first_attempt.clone());
        Self::new(catalog, plan, write)
    }

    fn new(catalog: &Arc<Catalog>, plan: BundlePlan, write: PendingWrite) -> Result<Self, ClientError> {
        let index_digest = plan.bundle.compute_digest();
        let reservation_id = u64::from_le_bytes(*index_digest.file_id.0.first_chunk().expect("an id has 32 bytes"));
        let group = DealGroup::new(
            catalog.account.clone(),
            reservation_id,
            [&[index_digest], &plan.bundle.files[..]].concat(),
            plan.quote_listing(catalog)?,
            write.entry.start_height,
            write.is_resumed,
        );
        Ok(Self { catalog: catalog.clone(), plan, write, group })
    }

    /// Returns the bundle, with its paths.
    pub fn get_bundle(&self) -> &Bundle {
        &self.plan.bundle
    }

    /// Gives the bundle's receipt an acceptance of `accepted_at_ms`. Call it before the price is reserved.
    pub fn sign_acceptance(&mut self, client: &Client, accepted_at_ms: u64) -> Result<SignedAcceptance, ClientError> {
        let (account, digest) = (&self.catalog.account, self.plan.bundle.compute_digest());
        let signed =
            Acceptance { account_id: account.id, digest, accepted_at_ms }.sign(client.network().id(), &account.keyring);
        self.plan.acceptance = Some(signed);
        self.group.closing_price = self.plan.quote_listing(&self.catalog)?;
        Ok(signed)
    }

    /// Returns the acceptance that the receipt will have.
    pub fn get_acceptance(&self) -> Option<SignedAcceptance> {
        self.plan.acceptance
    }

    /// Returns what [`Self::resume`] needs. The first write in a while waits for one read of the account.
    pub async fn get_plan(&self) -> BundlePlan {
        BundlePlan { first_attempt: self.catalog.get_first_attempt(&self.write).await, ..self.plan.clone() }
    }

    /// Stores the files, whose bytes `get_content` locates by their index, and then lists them. It waits out an outage,
    /// and once the account has paid for a file, also a lack of credits.
    ///
    /// The caller must have checked the bytes for secrets.
    pub async fn save_bundle(
        &mut self,
        client: &Client,
        get_content: impl Fn(usize) -> Content,
        flow_id: FlowId,
        observer: Option<Arc<dyn ProgressObserver>>,
    ) -> Result<Receipt, BundleError> {
        let (bundle, account) = (self.plan.bundle.clone(), self.catalog.account.clone());
        let build_request = |digest: FileDigest| {
            let content = bundle.files.iter().position(|file| *file == digest).map(&get_content);
            let content = content.unwrap_or_else(|| Content::Memory(bundle.encode_index().into()));
            UploadRequest { flow_id, is_scanned: true, ..UploadRequest::new(account.clone(), digest, content) }
        };
        let result = async {
            let receipts = self.group.save_deals(client, build_request, observer).await?;
            Ok(self.list_files(client, &receipts).await?.then_some(receipts))
        };
        let receipts = match result.await {
            Err(error) if self.group.is_charged() => return Err(BundleError::Incomplete(error)),
            result => result.map_err(BundleError::Refused)?.ok_or(BundleError::Conflict)?,
        };
        let receipt = receipts[0].clone().with_bundle(bundle, &receipts);
        let receipt = receipt.and_then(|receipt| receipt.with_acceptance(self.plan.acceptance));
        receipt.map_err(|error| BundleError::Incomplete(ClientError::Unavailable(error.to_string())))
    }

    /// Returns whether each of the bundle's paths has its file.
    async fn is_listed(&self) -> bool {
        let view = self.catalog.fetch_view().await.unwrap_or_else(|_| self.catalog.get_local_view());
        for (path, digest) in self.plan.get_paths().paths.iter().zip(&self.plan.bundle.files) {
            if view.find_entry(path.as_bytes()).await.is_none_or(|entry| entry.digest.file_id != digest.file_id) {
                return false;
            }
        }
        true
    }

    /// Returns whether the paths have got their files.
    async fn list_files(&mut self, client: &Client, receipts: &[Receipt]) -> Result<bool, ClientError> {
        let deals: HashMap<_, _> = receipts.iter().map(|receipt| (receipt.entry().file_id, *receipt.entry())).collect();
        self.write.replace_naming(self.plan.build_change(|digest| deals[&digest.file_id]));
        self.write.reservation = Some(self.group.get_closing_tag());
        loop {
            if self.write.is_resumed && self.catalog.is_write_applied(&self.write).await {
                return Ok(true);
            }
            match self.catalog.apply_write(&self.write, None).await {
                Err(error) if self.group.is_charged() => tracing::warn!(%error, "cannot list a saved bundle yet"),
                // The concurrent write may be a copy of this one.
                Ok(false) => return Ok(self.is_listed().await),
                result => return result,
            }
            self.group.release_reservation();
            tokio::time::sleep(client.network().time_unit() / 4).await;
        }
    }
}

impl View {
    /// Adds its paths to the public `bundle` and finds its earliest acceptance, unless no write has listed those paths.
    async fn find_bundle(&self, bundle: Bundle) -> Option<(Bundle, Option<SignedAcceptance>)> {
        let value = self.sources.get_value(build_bundle_key(&bundle.compute_digest().file_id)).await?;
        let (_, BundleRecord { paths, acceptance, .. }) = decode_value(&value)?;
        for (path, digest) in paths.paths.iter().zip(&bundle.files) {
            let history = self.find_file(&digest.file_id).await?.history;
            history.iter().find(|version| version.path == path.as_bytes())?;
        }
        Some((bundle.with_paths(paths)?, acceptance))
    }
}

/// Builds the receipt of the public `bundle` from the network.
///
/// With the `catalog` of its account, it fails unless that lists the bundle, and the receipt has the paths and the acceptance.
pub async fn fetch_bundle_receipt(
    client: &Client,
    mut bundle: Bundle,
    catalog: Option<&Catalog>,
) -> Result<Receipt, ClientError> {
    let (file_id, mut acceptance) = (bundle.compute_digest().file_id, None);
    if let Some(catalog) = catalog.filter(|catalog| catalog.account_id() == bundle.account_id) {
        let view = catalog.fetch_view().await?;
        let listed_bundle = view.find_bundle(bundle).await;
        (bundle, acceptance) =
            listed_bundle.ok_or_else(|| view.check_complete().err().unwrap_or(ClientError::NotFound { file_id }))?;
    }
    let receipt = client.get_bundle_receipt(bundle).await?.with_acceptance(acceptance);
    receipt.map_err(|error| ClientError::Catalog(error.to_string()))
}
