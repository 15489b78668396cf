//! Decides which files of a `put` are private, and recognizes private files among the stored ones.

use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;

use zinvault_catalog::{Change, Entry, View, normalize_text};
use zinvault_client::encryption::{Plaintext, has_private_prefix, is_possible_stored_size};
use zinvault_client::{ClientError, Content, FileDigest, FileReader};

use super::naming::{build_root, hash_local_path, resolve_local_path};
use super::scan::{Root, Scan, ScannedContent};
use super::{Archive, ArchiveError, ArchivePath, PutOptions};

/// Which files a `put` encrypts.
#[derive(Debug, Clone, Default)]
pub struct Privacy {
    pub encrypts_all: bool,
    /// A file is private if its path in the catalog starts with any of these.
    pub prefixes: Vec<String>,
    /// Allows public files whose catalog tree or local path suggests that they should be private.
    pub allows_public: bool,
}

/// Lists the name of `root`, and the one that it would have without a suffix such as `~2`.
fn list_root_names(root: &Root) -> Vec<Vec<u8>> {
    let base_root = root.claim.as_ref().and_then(|_| build_root(&root.path, None).ok());
    let base_name = base_root.map(|it| it.name).filter(|name| *name != root.name);
    [root.name.clone()].into_iter().chain(base_name).map(|name| name.into_bytes()).collect()
}

impl Privacy {
    /// Returns whether the file at `path`, which is at or below the name of `root`, is private.
    pub(super) fn is_private(&self, root: &Root, path: &[u8]) -> bool {
        let has_prefix =
            |name: &Vec<u8>| has_private_prefix(&self.prefixes, &[name, &path[root.name.as_bytes().len()..]].concat());
        self.encrypts_all || !self.prefixes.is_empty() && list_root_names(root).iter().any(has_prefix)
    }

    /// Returns whether `path` starts with one of the prefixes, regardless of case and Unicode composition.
    fn has_similar_prefix(&self, path: &[u8]) -> bool {
        let path = normalize_text(&String::from_utf8_lossy(path));
        self.prefixes.iter().any(|prefix| path.starts_with(&normalize_text(prefix)))
    }

    /// Fails if `root` has a private file that this run would not encrypt, as when `--encrypt` was forgotten.
    async fn check_root(&self, root: &Root, view: &View) -> Result<(), ArchiveError> {
        for name in list_root_names(root).iter().filter(|_| !self.encrypts_all && !self.allows_public) {
            let mut entries = view.list_tree(name);
            while let Some(entry) = entries.read_entry().await {
                if entry.is_private() && !has_private_prefix(&self.prefixes, &entry.path) {
                    return Err(ArchiveError::PrivateTree { path: entry.as_path().to_owned() });
                }
            }
        }
        Ok(())
    }
}

impl Root {
    /// Builds the change that lets later runs recognize the local files of an encrypted root.
    pub(super) async fn describe_privacy(&self, view: &View) -> Change {
        if self.is_encrypted { view.describe_private_origin(self.origin).await } else { Change::default() }
    }
}

impl Scan {
    /// Fails if the local file at `path` would be private, had the run named another of the directories above it, or
    /// if it or its `archive_path` differs from a private one only in its spelling.
    pub(super) fn check_public_file(&self, root: &Root, path: &Path, archive_path: &ArchivePath) -> io::Result<()> {
        let Privacy { prefixes, allows_public, .. } = &self.privacy;
        if *allows_public || prefixes.is_empty() && self.private_origins.is_empty() {
            return Ok(());
        }
        let relative_path = path.strip_prefix(&root.path).map_err(io::Error::other)?;
        let linked_path = std::path::PathBuf::from_iter(resolve_local_path(&root.path).iter().chain(relative_path));
        for local_path in [linked_path, path.canonicalize()?] {
            let bytes = local_path.as_os_str().as_bytes();
            let mut suffixes = memchr::memchr_iter(b'/', bytes).map(|index| &bytes[index + 1..]);
            let is_encrypted = |ancestor: &&Path| self.private_origins.contains(&hash_local_path(ancestor));
            let reason = match local_path.ancestors().find(is_encrypted) {
                Some(ancestor) => format!("{ancestor:?} was stored with --encrypt"),
                None if suffixes.any(|suffix| self.privacy.has_similar_prefix(suffix)) => {
                    "its local path has one of encrypt_prefixes".into()
                }
                None if self.privacy.has_similar_prefix(archive_path.as_bytes()) => {
                    "its path differs from one of encrypt_prefixes only in case or Unicode composition".into()
                }
                None => continue,
            };
            return Err(io::Error::other(format!(
                "it would be public, but {reason}; pass --encrypt, or --allow-public"
            )));
        }
        Ok(())
    }
}

/// Describes the local file at `path`. Blocks the thread.
pub fn hash_plaintext(path: &Path) -> io::Result<Plaintext> {
    Ok(Plaintext { digest: FileDigest::from_file(path)?, content: Content::File { path: path.into(), offset: 0 } })
}

impl Archive {
    /// Makes `scan` encrypt what `options` select, after checking its roots against `view`.
    pub(super) async fn apply_privacy(
        &self,
        mut scan: Scan,
        options: &PutOptions,
        view: &View,
    ) -> Result<Scan, ArchiveError> {
        let mut privacy = options.privacy.clone();
        privacy.encrypts_all |= !options.store_manifest && has_private_prefix(&privacy.prefixes, b"");
        for root in &scan.roots {
            privacy.check_root(root, view).await?;
        }
        if privacy.encrypts_all || !privacy.prefixes.is_empty() {
            scan.secrets = self.catalog()?.fetch_secrets().await?.into();
        }
        if privacy.encrypts_all {
            scan.roots.iter_mut().for_each(|root| Arc::make_mut(root).is_encrypted = true);
        } else if !privacy.allows_public {
            scan.private_origins = view.list_private_origins().await.into();
        }
        scan.privacy = privacy;
        Ok(scan)
    }

    /// Selects among the ciphertexts of one file, of which the first is under the current key. One that the account
    /// has paid for takes precedence, even if a killed run has not listed it.
    pub(super) async fn select_ciphertext(
        &self,
        mut candidates: Vec<ScannedContent>,
    ) -> Result<ScannedContent, ArchiveError> {
        for index in 1..candidates.len() {
            let (view, file_id) = (self.catalog()?.get_local_view(), candidates[index].digest.file_id);
            if candidates[index].local_receipt.is_some()
                || view.has_unexpired_deal(&file_id).await
                || self.client.find_live_deal(self.account.id, file_id).await?.is_some()
            {
                return Ok(candidates.swap_remove(index));
            }
        }
        Ok(candidates.swap_remove(0))
    }

    /// Returns the reader of the plaintext, if `reader` has a private file of this account.
    pub(super) async fn decrypt_own_file(&self, reader: &FileReader) -> Result<Option<FileReader>, ClientError> {
        let Some(trailer) = reader.read_trailer().await? else { return Ok(None) };
        let Some(key) = self.catalog()?.recover_file_key(&trailer).await? else { return Ok(None) };
        reader.clone().decrypt(&key, &trailer).map(Some)
    }

    /// Like [`Entry::is_private`], also for an earlier version, which has no attributes.
    pub async fn is_private_entry(&self, entry: &Entry) -> Result<bool, ClientError> {
        if entry.is_private() || !is_possible_stored_size(entry.digest.size) {
            return Ok(entry.is_private());
        }
        let reader = self.client.open_file_as(entry.digest.file_id, Some(self.account.clone())).await?;
        Ok(self.decrypt_own_file(&reader).await?.is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefix_in_another_case_or_composition_is_similar() {
        let privacy = Privacy { prefixes: vec!["Sealed/".into(), "M\u{fc}ller/".into()], ..Privacy::default() };
        for (path, expected) in
            [("sealed/a", true), ("Mu\u{308}ller/a", true), ("unsealed/a", false), ("Muller/a", false)]
        {
            assert_eq!(privacy.has_similar_prefix(path.as_bytes()), expected, "{path}");
        }
    }
}
