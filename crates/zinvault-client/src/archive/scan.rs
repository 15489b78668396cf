//! Lists and hashes the files under the paths given to `put`, in an order that is the same on every run.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::Metadata;
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures::{Stream, StreamExt};
use walkdir::WalkDir;

use super::{ArchiveError, ArchivePath, IoContext, ManifestEntry, ReceiptStore, run_blocking};
use crate::receipt::Receipt;
use crate::{FileDigest, Network};

const MAX_CONCURRENT_HASHES: usize = 8;
const WALK_QUEUE_LENGTH: usize = 256;

/// A file that the scan found, or an entry that it could not read.
pub(super) struct ScannedFile {
    pub path: PathBuf,
    /// Set if the file itself was given, and not a directory above it.
    pub is_root: bool,
    pub entry: Result<ManifestEntry, ArchiveError>,
    /// The valid receipt that an earlier run left.
    pub local_receipt: Option<Receipt>,
}

struct WalkedFile {
    path: PathBuf,
    is_root: bool,
    archive_path: io::Result<ArchivePath>,
}

/// The given paths, each with its name in the manifest.
pub(super) struct Scan {
    roots: Vec<(PathBuf, ArchivePath)>,
    /// Device and inode numbers.
    excluded_files: Vec<(u64, u64)>,
    network: Network,
}

fn get_identity(metadata: &Metadata) -> (u64, u64) {
    (metadata.dev(), metadata.ino())
}

impl Scan {
    /// Names each of `paths` by its last component, with a suffix such as `~2` if that name is taken.
    pub fn new(paths: &[PathBuf], excluded_paths: &[PathBuf], network: &Network) -> Result<Arc<Self>, ArchiveError> {
        let (mut roots, mut used_names) = (Vec::new(), BTreeSet::new());
        for path in paths {
            let get_canonical_name = || Some(path.canonicalize().ok()?.file_name()?.to_owned());
            let base_name = path.file_name().map(OsString::from).or_else(get_canonical_name).unwrap_or("root".into());
            let (mut name, mut copy_number) = (base_name.clone(), 1);
            while !used_names.insert(name.clone()) {
                copy_number += 1;
                name = OsString::from_iter([base_name.clone(), format!("~{copy_number}").into()]);
            }
            roots.push((path.clone(), ArchivePath::new(name.into_vec()).with_path("store", path)?));
        }
        let excluded_files = excluded_paths.iter().filter_map(|path| Some(get_identity(&path.metadata().ok()?)));
        Ok(Arc::new(Self { roots, excluded_files: excluded_files.collect(), network: network.clone() }))
    }

    /// Lists the names of the given paths.
    pub fn list_root_names(&self) -> Vec<ArchivePath> {
        self.roots.iter().map(|(_, name)| name.clone()).collect()
    }

    /// Counts the items that [`Scan::hash_files`] yields.
    pub async fn count_files(self: Arc<Self>) -> u64 {
        run_blocking(move || self.walk_files().count() as u64).await
    }

    /// Hashes every file, and finds its receipt in `receipts`.
    pub fn hash_files(self: Arc<Self>, receipts: Arc<ReceiptStore>) -> impl Stream<Item = ScannedFile> + Unpin {
        let (sender, mut receiver) = tokio::sync::mpsc::channel(WALK_QUEUE_LENGTH);
        tokio::task::spawn_blocking(move || self.walk_files().all(|file| sender.blocking_send(file).is_ok()));
        let start_hash = move |file| {
            let receipts = receipts.clone();
            run_blocking(move || hash_file(file, &receipts))
        };
        futures::stream::poll_fn(move |context| receiver.poll_recv(context))
            .map(start_hash)
            .buffered(MAX_CONCURRENT_HASHES)
    }

    fn walk_files(&self) -> impl Iterator<Item = WalkedFile> {
        self.roots.iter().flat_map(move |(root, root_name)| {
            let walk = WalkDir::new(root).sort_by_file_name().into_iter();
            let walk = walk.filter_entry(|entry| entry.depth() == 0 || !self.is_excluded(entry.path()));
            walk.filter_map(move |entry| match entry {
                Ok(entry) if entry.file_type().is_dir() || (entry.depth() == 0 && root.is_dir()) => None,
                Ok(entry) => {
                    let archive_path = self.build_archive_path(root, root_name, entry.path());
                    Some(WalkedFile { is_root: entry.depth() == 0, path: entry.into_path(), archive_path })
                }
                Err(error) => {
                    let path = error.path().unwrap_or(root).to_owned();
                    let cause = error.into_io_error().unwrap_or_else(|| io::Error::other("symbolic links form a loop"));
                    Some(WalkedFile { path, is_root: false, archive_path: Err(cause) })
                }
            })
        })
    }

    fn is_excluded(&self, path: &Path) -> bool {
        path.metadata().is_ok_and(|metadata| self.excluded_files.contains(&get_identity(&metadata)))
    }

    fn build_archive_path(&self, root: &Path, root_name: &ArchivePath, path: &Path) -> io::Result<ArchivePath> {
        let metadata = path.metadata()?;
        if !metadata.is_file() {
            return Err(io::Error::other("it is neither a regular file nor a symbolic link to one"));
        }
        if self.excluded_files.contains(&get_identity(&metadata)) {
            return Err(io::Error::other("it is the account's key file, and stored files are public"));
        }
        self.network.check_file_size(metadata.len()).map_err(io::Error::other)?;
        let names = root_name.as_path().iter().chain(path.strip_prefix(root).map_err(io::Error::other)?);
        ArchivePath::new(PathBuf::from_iter(names).into_os_string().into_vec())
    }
}

fn hash_file(file: WalkedFile, receipts: &ReceiptStore) -> ScannedFile {
    let entry =
        file.archive_path.and_then(|path| Ok(ManifestEntry { path, digest: FileDigest::from_file(&file.path)? }));
    let local_receipt = entry.as_ref().ok().and_then(|entry| receipts.find_valid_receipt(&entry.digest.file_id));
    ScannedFile { entry: entry.with_path("store", &file.path), path: file.path, is_root: file.is_root, local_receipt }
}
