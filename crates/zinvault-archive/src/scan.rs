//! Lists and hashes the files under the paths given to `put`, in an order that is the same on every run.

use std::collections::HashSet;
use std::fs::Metadata;
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::{FutureExt, Stream, StreamExt};
use walkdir::WalkDir;
use zinvault_catalog::Origin;
use zinvault_client::encryption::{AccountSecret, Plaintext, compute_stored_size};
use zinvault_client::receipt::Receipt;
use zinvault_client::term::has_most_of_term_left;
use zinvault_client::time::get_current_time_ms;
use zinvault_client::{Content, FileDigest, Network};
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::{Credits, FileId};

use super::stable_file::{QUIET_PERIOD, hash_stable_file};
use super::{
    Archive, ArchiveError, ArchivePath, IoContext, MAX_CONCURRENT_LOOKUPS, Privacy, ReceiptStore, ValidatedFiles,
    run_blocking,
};

const MAX_CONCURRENT_HASHES: usize = 8;
const WALK_QUEUE_LENGTH: usize = 256;

/// A file that the scan found, or an entry that it could not read.
pub(super) struct ScannedFile {
    pub path: PathBuf,
    /// Set if the file itself was given, and not a directory above it.
    pub is_root: bool,
    pub root: Arc<Root>,
    pub content: Result<ScannedContent, ArchiveError>,
}

pub(super) struct ScannedContent {
    pub archive_path: ArchivePath,
    /// With `content`, that of the stored file.
    pub digest: FileDigest,
    pub content: Content,
    /// Set for a private file.
    pub plaintext: Option<Box<FileDigest>>,
    pub version: zinvault_client::FileVersion,
    /// The valid receipt that an earlier run left.
    pub local_receipt: Option<Receipt>,
    /// The deal of such a receipt whose term has ended. The network keeps nothing of it.
    pub expired_deal: Option<Box<DealEntry>>,
}

/// What the catalog keeps of a local file beside its stored content.
#[derive(Default)]
pub(crate) struct LocalFile {
    /// Set for a private file.
    pub plaintext: Option<Box<FileDigest>>,
    /// Since the Unix epoch.
    pub modified_ns: i128,
}

pub(super) struct WalkedFile {
    pub path: PathBuf,
    pub size: u64,
    is_private: bool,
    pub archive_path: io::Result<ArchivePath>,
    is_root: bool,
    root: Arc<Root>,
}

/// A given path with its name in the catalog.
#[derive(Clone)]
pub(super) struct Root {
    pub path: PathBuf,
    pub name: ArchivePath,
    pub origin: Origin,
    /// Whether another local path has taken the name meanwhile. `None` if the user has chosen the name.
    pub claim: Option<Arc<AtomicBool>>,
    /// Set if all of its files are private on request.
    pub is_encrypted: bool,
}

pub(super) struct Scan {
    pub roots: Vec<Arc<Root>>,
    /// Device and inode numbers.
    excluded_files: Vec<(u64, u64)>,
    pub network: Network,
    pub privacy: Privacy,
    /// The local paths that earlier runs have encrypted.
    pub private_origins: Arc<HashSet<Origin>>,
    /// A file that has another version fails.
    pub validated_files: Arc<ValidatedFiles>,
    pub quiet_period: Duration,
    /// The account's current secret, and then its former ones. Empty if no file is private.
    pub secrets: Arc<[AccountSecret]>,
}

/// The totals of a scan without hashing.
#[derive(Default)]
pub(super) struct ScanTotals {
    /// The number of items that [`Scan::hash_files`] yields.
    pub file_count: u64,
    pub byte_count: u64,
    pub path_byte_count: u64,
    /// The price if every file is new.
    pub max_price: Credits,
}

fn get_identity(metadata: &Metadata) -> (u64, u64) {
    (metadata.dev(), metadata.ino())
}

impl WalkedFile {
    fn compute_stored_size(&self) -> u64 {
        if self.is_private { compute_stored_size(self.size) } else { self.size }
    }
}

impl ScannedContent {
    pub fn to_local_file(&self) -> LocalFile {
        LocalFile { plaintext: self.plaintext.clone(), modified_ns: self.version.get_modified_ns() }
    }

    /// Returns the hash of the local file.
    pub fn get_content_id(&self) -> FileId {
        self.plaintext.as_deref().unwrap_or(&self.digest).file_id
    }
}

impl Root {
    /// Returns whether another local path has taken its name.
    pub fn is_revoked(&self) -> bool {
        self.claim.as_ref().is_some_and(|claim| claim.load(Ordering::Relaxed))
    }

    pub fn revoke_name(&self) {
        self.claim.iter().for_each(|claim| claim.store(true, Ordering::Relaxed));
    }
}

impl Scan {
    /// Creates a scan without roots.
    pub fn new(excluded_paths: &[PathBuf], network: &Network) -> Self {
        let excluded_files = excluded_paths.iter().filter_map(|path| Some(get_identity(&path.metadata().ok()?)));
        let (excluded_files, privacy) = (excluded_files.collect(), Privacy::default());
        Self {
            roots: Vec::new(),
            excluded_files,
            network: network.clone(),
            privacy,
            private_origins: Arc::default(),
            quiet_period: QUIET_PERIOD,
            validated_files: Arc::default(),
            secrets: Arc::default(),
        }
    }

    /// Returns `paths` without the excluded ones and those in `private_directory`, of which it warns.
    pub fn remove_excluded_paths(&self, paths: &[PathBuf], private_directory: Option<&Path>) -> Vec<PathBuf> {
        let private_directory = private_directory.and_then(|directory| directory.canonicalize().ok());
        let is_private = |path: &Path| {
            private_directory.as_ref().zip(path.canonicalize().ok()).is_some_and(|(it, path)| path.starts_with(it))
        };
        let (skipped_paths, paths): (Vec<_>, _) =
            paths.iter().cloned().partition(|path| self.is_excluded(path) || is_private(path));
        for path in skipped_paths {
            tracing::warn!("skipping {path:?}, since the key file, data_dir and the receipt directory are not stored");
        }
        paths
    }

    pub fn with_roots(&self, roots: Vec<Root>) -> Self {
        let roots = roots.into_iter().map(Arc::new).collect();
        Self {
            quiet_period: self.quiet_period,
            roots,
            excluded_files: self.excluded_files.clone(),
            network: self.network.clone(),
            privacy: self.privacy.clone(),
            private_origins: self.private_origins.clone(),
            validated_files: self.validated_files.clone(),
            secrets: self.secrets.clone(),
        }
    }

    pub async fn compute_totals(self: Arc<Self>) -> ScanTotals {
        run_blocking(move || {
            self.walk_files().fold(ScanTotals::default(), |totals, file| ScanTotals {
                file_count: totals.file_count + 1,
                byte_count: totals.byte_count.saturating_add(file.compute_stored_size()),
                max_price: totals.max_price.saturating_add(self.network.compute_price(file.compute_stored_size())),
                path_byte_count: totals.path_byte_count + file.archive_path.map_or(0, |it| it.as_bytes().len() as u64),
            })
        })
        .await
    }

    pub fn list_files(self: Arc<Self>) -> impl Stream<Item = WalkedFile> + Unpin {
        let (sender, mut receiver) = tokio::sync::mpsc::channel(WALK_QUEUE_LENGTH);
        tokio::task::spawn_blocking(move || self.walk_files().all(|file| sender.blocking_send(file).is_ok()));
        futures::stream::poll_fn(move |context| receiver.poll_recv(context))
    }

    /// Hashes every file, encrypts the private ones, and finds their receipts in `archive`.
    pub fn hash_files(self: Arc<Self>, archive: &Archive) -> impl Stream<Item = ScannedFile> + Unpin + use<> {
        let (archive, receipts, secrets) = (archive.clone(), archive.receipts.clone(), self.secrets.clone());
        let lookup_count = if secrets.len() > 1 { MAX_CONCURRENT_LOOKUPS } else { 1 };
        let quiet_period = self.quiet_period;
        let start_hash = move |file: WalkedFile| {
            let (receipts, secrets) = (receipts.clone(), secrets.clone());
            run_blocking(move || {
                let WalkedFile { path, archive_path, is_private, is_root, root, .. } = file;
                let secrets = is_private.then_some(&*secrets);
                (hash_file(&path, quiet_period, archive_path, secrets, &receipts), path, is_root, root)
            })
        };
        let validated_files = self.validated_files.clone();
        let select_content = move |(candidates, path, is_root, root): (Result<_, _>, PathBuf, _, _)| {
            let (archive, validated_version) = (archive.clone(), validated_files.get(&path).copied());
            async move {
                let content = match async { archive.select_ciphertext(candidates?).await }.await {
                    Ok(content) if validated_version.is_some_and(|version| version != content.version) => {
                        Err(io::Error::other("it has changed since its bag was validated")).with_path("store", &path)
                    }
                    result => result,
                };
                ScannedFile { path, is_root, root, content }
            }
            .boxed()
        };
        self.list_files().map(start_hash).buffered(MAX_CONCURRENT_HASHES).map(select_content).buffered(lookup_count)
    }

    fn walk_files(&self) -> impl Iterator<Item = WalkedFile> {
        self.roots.iter().flat_map(move |root| {
            let walk = WalkDir::new(&root.path).sort_by_file_name().into_iter();
            let walk = walk.filter_entry(|entry| entry.depth() == 0 || !self.is_excluded(entry.path()));
            walk.filter_map(move |entry| {
                let (is_root, result, path) = match entry {
                    Ok(entry) if entry.file_type().is_dir() || (entry.depth() == 0 && root.path.is_dir()) => {
                        return None;
                    }
                    Ok(entry) => (entry.depth() == 0, self.inspect_file(root, entry.path()), entry.into_path()),
                    Err(error) => {
                        let path = error.path().unwrap_or(&root.path).to_owned();
                        let cause = error.into_io_error();
                        (false, Err(cause.unwrap_or_else(|| io::Error::other("symbolic links form a loop"))), path)
                    }
                };
                let (size, is_private) =
                    result.as_ref().map_or((0, false), |&(_, size, is_private)| (size, is_private));
                let archive_path = result.map(|(path, ..)| path);
                Some(WalkedFile { path, size, is_private, archive_path, is_root, root: root.clone() })
            })
        })
    }

    pub fn is_excluded(&self, path: &Path) -> bool {
        path.metadata().is_ok_and(|metadata| self.excluded_files.contains(&get_identity(&metadata)))
    }

    /// Returns the file's path in the catalog, its size, and whether it is private.
    fn inspect_file(&self, root: &Root, path: &Path) -> io::Result<(ArchivePath, u64, bool)> {
        let metadata = path.metadata()?;
        if !metadata.is_file() {
            return Err(io::Error::other("it is neither a regular file nor a symbolic link to one"));
        }
        let names = root.name.as_path().iter().chain(path.strip_prefix(&root.path).map_err(io::Error::other)?);
        let archive_path = ArchivePath::new(PathBuf::from_iter(names).into_os_string().into_vec())?;
        let (size, is_private) = (metadata.len(), self.privacy.is_private(root, archive_path.as_bytes()));
        if !is_private {
            self.check_public_file(root, path, &archive_path)?;
        }
        self.network
            .check_file_size(if is_private { compute_stored_size(size) } else { size })
            .map_err(io::Error::other)?;
        Ok((archive_path, size, is_private))
    }
}

/// Returns the file as it is stored in public, or else under each of `secrets`.
fn hash_file(
    path: &Path,
    quiet_period: Duration,
    archive_path: io::Result<ArchivePath>,
    secrets: Option<&[AccountSecret]>,
    receipts: &ReceiptStore,
) -> Result<Vec<ScannedContent>, ArchiveError> {
    let archive_path = archive_path.with_path("store", path)?;
    let (digest, version) = hash_stable_file(path, quiet_period, secrets.is_some()).with_path("store", path)?;
    let local_file = Plaintext { digest, content: Content::VersionedFile { path: path.into(), version } };
    let describe_content = |(digest, content): (FileDigest, Content)| {
        let (receipt, now_ms) = (receipts.find_first_receipt(&digest.file_id), get_current_time_ms());
        let expired_deal = receipt.as_ref().map(|it| Box::new(*it.entry())).filter(|deal| deal.expires_at_ms <= now_ms);
        let local_receipt = receipt.filter(|receipt| has_most_of_term_left(receipt.entry(), now_ms));
        receipts.check_receipt_path(&digest.file_id)?;
        let (archive_path, plaintext) = (archive_path.clone(), secrets.map(|_| Box::new(local_file.digest)));
        Ok(ScannedContent { archive_path, digest, content, plaintext, version, local_receipt, expired_deal })
    };
    let encrypt_file = |secret| local_file.encrypt_content(local_file.derive_key(secret)).with_path("store", path);
    match secrets {
        Some(secrets) => secrets.iter().map(|secret| describe_content(encrypt_file(secret)?)).collect(),
        None => Ok(vec![describe_content((digest, local_file.content.clone()))?]),
    }
}
