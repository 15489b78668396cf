//! Decides where the files of a `put` appear in the catalog.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures::StreamExt;
use zinvault_catalog::{Attributes, Change, Entry, Naming, Origin, View, Write, get_root_name};
use zinvault_client::FileDigest;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::FileId;

use super::scan::{LocalFile, Root, Scan, ScannedContent};
use super::{ArchiveError, ArchivePath, IoContext, run_blocking};

/// What storing a tree under some name would do to the current entries.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Overlap {
    /// The name is not in the catalog.
    UnusedName,
    None,
    /// It has entries from this same local path.
    OwnEntries,
    /// It would replace a file from another local path, or contradict one that was stored under another name.
    Conflict,
}

/// Identifies the local file or directory at `path`.
pub(super) fn compute_origin(path: &Path) -> Origin {
    hash_local_path(&resolve_local_path(path))
}

/// Makes `path` absolute, and resolves the links above its last component.
pub(super) fn resolve_local_path(path: &Path) -> PathBuf {
    // A link such as `latest` stays one origin while its target changes.
    let resolve_parent = || Some(zinvault_fs::get_parent_directory(path).canonicalize().ok()?.join(path.file_name()?));
    resolve_parent().or_else(|| path.canonicalize().ok()).unwrap_or_else(|| path.to_owned())
}

/// Like [`compute_origin`], for a result of [`resolve_local_path`].
pub(super) fn hash_local_path(path: &Path) -> Origin {
    let mut hash = [0; 8];
    blake3::Hasher::new().update(path.as_os_str().as_bytes()).finalize_xof().fill(&mut hash);
    Origin::LocalPath(u64::from_le_bytes(hash))
}

fn get_base_name(path: &Path) -> OsString {
    let get_canonical_name = || Some(path.canonicalize().ok()?.file_name()?.to_owned());
    path.file_name().map(OsString::from).or_else(get_canonical_name).unwrap_or("root".into())
}

/// Names each of `paths` by its last component. It adds a suffix such as `~2` if an earlier one of `paths` has that
/// name, or if the name would hide files that came from another local path.
///
/// While the catalog is incomplete, it accepts only a name that has entries from the same local path.
pub(super) async fn select_roots(scan: &Scan, paths: &[PathBuf], view: &View) -> Result<Vec<Root>, ArchiveError> {
    let (mut roots, mut used_names) = (Vec::new(), BTreeSet::new());
    for path in paths {
        let (base_root, mut candidate) = (build_root(path, None)?, None);
        for copy_number in 1.. {
            let suffix = if copy_number == 1 { String::new() } else { format!("~{copy_number}") };
            let name = ArchivePath::new([base_root.name.as_bytes(), suffix.as_bytes()].concat());
            let root = Root { name: name.with_path("store", path)?, ..base_root.clone() };
            if used_names.contains(&root.name) {
                continue;
            }
            match find_overlap(scan, &root, view).await {
                Overlap::Conflict => {}
                Overlap::None => candidate = candidate.or(Some(root)),
                overlap => {
                    let is_established = overlap == Overlap::OwnEntries;
                    if !is_established {
                        view.check_complete()
                            .map_err(|cause| ArchiveError::UnverifiedName { path: path.clone(), cause })?;
                    }
                    let root = candidate.filter(|_| !is_established).unwrap_or(root);
                    if root.name != base_root.name {
                        let name = root.name.as_path();
                        tracing::warn!("listing {path:?} as {name:?}, since other files have its name; see --as");
                    }
                    used_names.insert(root.name.clone());
                    roots.push(Root { claim: Some(Arc::default()), ..root });
                    break;
                }
            }
        }
    }
    Ok(roots)
}

/// Gives `path` the `name`, or else its last component, regardless of the catalog.
pub(super) fn build_root(path: &Path, name: Option<ArchivePath>) -> Result<Root, ArchiveError> {
    let name = name.map_or_else(|| ArchivePath::new(get_base_name(path).into_vec()), Ok).with_path("store", path)?;
    Ok(Root { path: path.to_owned(), name, origin: compute_origin(path), claim: None, is_encrypted: false })
}

/// Gives `path` its last component in `directory`.
pub(super) fn build_nested_root(path: &Path, directory: &ArchivePath) -> Result<Root, ArchiveError> {
    let name = ArchivePath::new([directory.as_bytes(), b"/", get_base_name(path).as_bytes()].concat());
    build_root(path, Some(name.with_path("store", path)?))
}

/// A manifest does not record its local path. Its entries count as those of `root` if most of those that `root`
/// overlaps have equal content.
async fn find_overlap(scan: &Scan, root: &Root, view: &View) -> Overlap {
    let name = root.name.as_bytes();
    if view.find_entry(name).await.is_none() && !is_directory(view, name).await {
        return Overlap::UnusedName;
    }
    let (mut files, mut overlap) = (Arc::new(scan.with_roots(vec![root.clone()])).list_files(), Overlap::None);
    let (mut equal_count, mut different_count) = (0, 0);
    while let Some(file) = files.next().await {
        let Ok(archive_path) = file.archive_path else { continue };
        let hidden_entries = match view.find_entry(archive_path.as_bytes()).await {
            None => list_contradicted_entries(view, archive_path.as_bytes()).await,
            Some(entry) if [root.origin, Origin::Upload].contains(&entry.attributes.origin) => vec![entry],
            Some(entry) => {
                let digest = entry.get_content_digest();
                let is_equal =
                    move || file.size == digest.size && FileDigest::from_file(&file.path).ok() == Some(digest);
                if run_blocking(is_equal).await {
                    equal_count += u64::from(entry.attributes.origin == Origin::Manifest);
                    continue;
                }
                vec![entry]
            }
        };
        let path = archive_path.as_bytes();
        for entry in hidden_entries {
            let is_own_entry = entry.attributes.origin == root.origin
                && (entry.path == path || has_root_name(view, &entry, path, root).await);
            match entry.attributes.origin {
                _ if is_own_entry => overlap = Overlap::OwnEntries,
                Origin::LocalPath(_) => return Overlap::Conflict,
                Origin::Manifest => different_count += 1,
                Origin::Upload => {}
            }
        }
    }
    if different_count >= equal_count.max(1) { Overlap::Conflict } else { overlap }
}

/// Returns whether `view` has entries below `path`.
async fn is_directory(view: &View, path: &[u8]) -> bool {
    view.list_entries(&[path, b"/"].concat()).read_entry().await.is_some()
}

/// Lists the entries that a file at `path` contradicts: files in place of its directories, and files below it.
async fn list_contradicted_entries(view: &View, path: &[u8]) -> Vec<Entry> {
    let mut entries = Vec::new();
    for end in memchr::memchr_iter(b'/', path).collect::<Vec<_>>() {
        entries.extend(view.find_entry(&path[..end]).await);
    }
    let mut descendants = view.list_entries(&[path, b"/"].concat());
    while let Some(entry) = descendants.read_entry().await {
        entries.push(entry);
    }
    entries
}

/// Returns whether a file at `path` may contradict an entry, so that listing it needs deletions.
pub(super) async fn has_other_shape(view: &View, path: &[u8]) -> bool {
    is_directory(view, path).await || !list_contradicted_entries(view, path).await.is_empty()
}

/// Returns whether `entry` is from another local path than `root`, whose name the user has not chosen.
fn is_foreign(entry: &Entry, root: &Root) -> bool {
    root.claim.is_some() && matches!(entry.attributes.origin, origin @ Origin::LocalPath(_) if origin != root.origin)
}

/// Returns whether listing the local file with the hash `content_id` in place of `entry` would hide one of another path.
pub(super) fn is_name_taken(entry: &Entry, content_id: FileId, root: &Root) -> bool {
    entry.get_content_digest().file_id != content_id && is_foreign(entry, root)
}

/// Returns whether `entry` was stored from the local file that `root` has at its path, or from a directory between them.
fn is_from_subtree(entry: &Entry, root: &Root) -> bool {
    let relative_path = entry.as_path().strip_prefix(root.name.as_path()).unwrap_or(Path::new(""));
    let mut subtree_paths = relative_path.ancestors().filter(|path| !path.as_os_str().is_empty());
    subtree_paths.any(|path| compute_origin(&root.path.join(path)) == entry.attributes.origin)
}

/// An equal file of another local path keeps its origin. Otherwise the next version from `root` would replace it.
pub(super) fn build_naming(
    path: Option<&ArchivePath>,
    old_entry: Option<&Entry>,
    file_id: FileId,
    local_file: &LocalFile,
    root: &Root,
) -> Naming {
    let is_shared = |entry: &&Entry| entry.digest.file_id == file_id && is_foreign(entry, root);
    let shared_entry = old_entry.filter(is_shared).filter(|entry| !is_from_subtree(entry, root));
    let equal_entry = old_entry.filter(|entry| entry.digest.file_id == file_id);
    let mut attributes =
        shared_entry.map_or_else(|| build_attributes(root, equal_entry), |entry| entry.attributes.clone());
    attributes.set_plaintext(local_file.plaintext.as_deref());
    if shared_entry.is_none() {
        attributes.headers.insert(Attributes::MODIFIED_TIME_KEY.into(), local_file.modified_ns.to_string());
    }
    Naming { path: path.map(|path| path.as_bytes().into()), attributes }
}

/// A local file has no content type or metadata, so it keeps those of `equal_entry`, which has its path and its bytes.
fn build_attributes(root: &Root, equal_entry: Option<&Entry>) -> Attributes {
    let old_attributes = equal_entry.map(|entry| entry.attributes.clone()).unwrap_or_default();
    let (name, mut attributes) = (root.name.as_bytes(), Attributes { origin: root.origin, ..old_attributes });
    attributes.headers.remove(Attributes::ROOT_LENGTH_KEY);
    if root.claim.is_none() && !is_default_name(name, root) {
        attributes.headers.insert(Attributes::ROOT_LENGTH_KEY.into(), name.len().to_string());
    }
    attributes
}

/// Returns whether [`select_roots`] could give `name` to the local path of `root`.
fn is_default_name(name: &[u8], root: &Root) -> bool {
    match name.strip_prefix(get_base_name(&root.path).as_bytes()) {
        Some([b'~', copy_number @ ..]) => copy_number.iter().all(u8::is_ascii_digit),
        suffix => suffix == Some(&[]),
    }
}

/// Returns whether `entry`, which lacks `ROOT_LENGTH_KEY`, may be from an earlier release's `put --as NAME/PATH`.
///
/// Every release that records modification times also records a chosen name. For other entries, only a later `put` of
/// the whole directory `name` shows that they are files of that directory.
async fn may_have_chosen_name(view: &View, entry: &Entry, name: &[u8]) -> bool {
    !entry.attributes.headers.contains_key(Attributes::MODIFIED_TIME_KEY)
        && !view.is_confirmed_with_directory(entry, name).await
}

/// Returns whether `entry`, which has the origin of `root` and which a file at `path` contradicts, was stored under
/// the name of `root`.
///
/// Earlier releases did not record a chosen name, so their entries match any, except for a file that is `root` itself.
async fn has_root_name(view: &View, entry: &Entry, path: &[u8], root: &Root) -> bool {
    let (name, first_component) = (root.name.as_bytes(), get_root_name(&entry.path));
    match entry.attributes.headers.get(Attributes::ROOT_LENGTH_KEY) {
        Some(length) => length.parse() == Ok(name.len()),
        None if path == name && may_have_chosen_name(view, entry, name).await => false,
        None => first_component == name || !is_default_name(first_component, root),
    }
}

/// Returns whether `entry`, which a file at `path` contradicts, is from an earlier state of the tree of `root`.
///
/// One local path can be stored under several chosen names, so only a contradiction inside such a name shows that.
async fn is_from_earlier_shape(view: &View, entry: &Entry, path: &[u8], root: &Root) -> bool {
    let has_local_name = root.claim.is_some() || root.name.as_path().file_name() == Some(&get_base_name(&root.path));
    let min_length = root.name.as_bytes().len() + usize::from(!has_local_name);
    entry.attributes.origin == root.origin
        && entry.path.len().min(path.len()) >= min_length
        && has_root_name(view, entry, path, root).await
}

/// Builds the change that lists `deal` at `path`. It deletes the names of `root` that the tree's new shape contradicts.
pub(super) async fn describe_local_file(
    view: &View,
    deal: &DealEntry,
    local_file: &LocalFile,
    path: Option<&ArchivePath>,
    root: &Root,
) -> Change {
    let (mut change, mut old_entry) = (Change::default(), None);
    if let Some(path) = path.map(ArchivePath::as_bytes) {
        for entry in list_contradicted_entries(view, path).await {
            if is_from_earlier_shape(view, &entry, path, root).await {
                change.remove_entry(&entry.path);
            }
        }
        old_entry = view.find_entry(path).await;
    }
    change.append(
        view.describe_upload(deal, build_naming(path, old_entry.as_ref(), deal.file_id, local_file, root)).await,
    );
    change
}

/// Builds the write that lists `content` at `path`, which has `old_entry` in `view`.
pub(super) async fn build_local_write(
    view: &View,
    path: Option<&ArchivePath>,
    old_entry: Option<&Entry>,
    content: &ScannedContent,
    root: &Root,
) -> Write {
    let naming = build_naming(path, old_entry, content.digest.file_id, &content.to_local_file(), root);
    Write { guard: path.map(|_| view.get_guard()), change: root.describe_privacy(view).await, ..naming.into() }
}

#[cfg(test)]
mod tests {
    use zinvault_catalog::Catalog;
    use zinvault_catalog::memory_store::MemoryStore;
    use zinvault_client::{AccountKey, Network};
    use zinvault_ledger::crypto::Keyring;

    use super::*;
    use crate::put::listing::{SavedFile, describe_files};

    fn open_catalog() -> Catalog {
        let account = AccountKey::new(Keyring::from_seed(&[1; 32]), None);
        Catalog::open(Arc::<MemoryStore>::default(), account, None).unwrap()
    }

    fn build_scan() -> Scan {
        let genesis_path =
            Path::new(env!("CARGO_MANIFEST_DIR")).join("../zinvault-catalog/tests/release-0.1.0/genesis.json");
        Scan::new(&[], &Network::read_genesis_file(&genesis_path).unwrap())
    }

    /// Lists a file at `path`, as `put LOCAL_PATH --as ROOT_NAME` does.
    async fn list_file(catalog: &Catalog, local_path: &Path, root_name: &str, path: &str) {
        let root = build_root(local_path, ArchivePath::new(root_name.into()).ok()).unwrap();
        let (view, path) = (catalog.fetch_view().await.unwrap(), ArchivePath::new(path.into()).unwrap());
        let files = [SavedFile {
            deal: MemoryStore::build_deal(1),
            path: Some(path),
            root: root.into(),
            local_file: LocalFile::default(),
            expired_deal: None,
        }];
        write_change(catalog, describe_files(&view, &files, true).await).await;
    }

    async fn write_change(catalog: &Catalog, change: Change) {
        assert!(catalog.apply_write(&catalog.begin_write(change.into()), None).await.unwrap());
        catalog.fetch_view().await.unwrap();
    }

    /// Lists a file at `path` as an earlier release does: without `ROOT_LENGTH_KEY` and `MODIFIED_TIME_KEY`.
    async fn list_legacy_file(catalog: &Catalog, local_path: &Path, path: &str) -> Entry {
        let attributes = Attributes { origin: compute_origin(local_path), ..Attributes::default() };
        let (entry, mut change) =
            (Entry::new(path.into(), &MemoryStore::build_deal(1), attributes, 1), Change::default());
        change.repeat_entry(&entry);
        write_change(catalog, change).await;
        entry
    }

    #[tokio::test]
    async fn new_shape_deletes_only_entries_of_the_same_root_name() {
        for (first_put, second_put, is_kept) in [
            (("backup/monday", "backup/monday"), ("backup", "backup"), true),
            (("cases/17", "cases/17/a"), ("cases", "cases/17"), true),
            (("cases", "cases/17/a"), ("cases/17", "cases/17/a/b"), true),
            (("backup", "backup/17/a"), ("backup/17", "backup/17/a/b"), true),
            (("backup~2", "backup~2/17/a"), ("backup~2/17", "backup~2/17/a/b"), true),
            (("backup", "backup/a"), ("backup", "backup"), false),
            (("cases", "cases/a"), ("cases", "cases/a/b"), false),
            (("cases/17", "cases/17/a/b"), ("cases/17", "cases/17/a"), false),
        ] {
            let catalog = open_catalog();
            for (root_name, path) in [first_put, second_put] {
                list_file(&catalog, Path::new("backup"), root_name, path).await;
            }
            let entry = catalog.get_local_view().find_entry(first_put.1.as_bytes()).await;
            assert_eq!(entry.is_some(), is_kept, "{first_put:?}, then {second_put:?}");
        }
    }

    #[tokio::test]
    async fn local_name_gets_a_suffix_if_it_contradicts_a_chosen_name() {
        let (catalog, directory) = (open_catalog(), tempfile::tempdir().unwrap());
        let paths = [directory.path().join("backup")];
        std::fs::write(&paths[0], "tuesday").unwrap();
        for name in ["backup/monday", "backup~2"] {
            list_file(&catalog, &paths[0], name, name).await;
            let roots = select_roots(&build_scan(), &paths, &catalog.get_local_view()).await.unwrap();
            assert_eq!(roots[0].name.as_path(), Path::new("backup~2"));
        }
    }

    #[tokio::test]
    async fn chosen_name_of_an_earlier_release_stays_unchanged_until_its_shape_changes() {
        let (catalog, local_path) = (open_catalog(), Path::new("inbox"));
        let entry = list_legacy_file(&catalog, local_path, "cases/17/a").await;
        for (path, expected) in [("cases/17/a", Some(&entry)), ("cases/17/a/b", None)] {
            list_file(&catalog, local_path, "cases/17", path).await;
            assert_eq!(catalog.get_local_view().find_entry(&entry.path).await.as_ref(), expected);
        }
    }

    #[tokio::test]
    async fn file_keeps_the_names_that_an_earlier_release_has_chosen_below_it() {
        let (catalog, directory) = (open_catalog(), tempfile::tempdir().unwrap());
        let paths = [directory.path().join("backup")];
        std::fs::write(&paths[0], "tuesday").unwrap();
        for name in ["backup", "office/backup"] {
            let entry = list_legacy_file(&catalog, &paths[0], &format!("{name}/monday")).await;
            let view = catalog.fetch_view().await.unwrap();
            let roots = select_roots(&build_scan(), &paths, &view).await.unwrap();
            list_file(&catalog, &paths[0], name, name).await;
            assert_eq!(catalog.get_local_view().find_entry(&entry.path).await, Some(entry));
            // In the second iteration, `backup` is an entry of the same local file.
            assert_eq!(roots[0].name.as_path(), Path::new(if name == "backup" { "backup~2" } else { "backup" }));
        }
    }

    #[tokio::test]
    #[should_panic(expected = "known issue: a name that an earlier release has chosen keeps its old shape")]
    async fn new_shape_replaces_an_entry_of_an_earlier_release_below_the_local_name() {
        let (catalog, local_path) = (open_catalog(), Path::new("backup"));
        let entry = list_legacy_file(&catalog, local_path, "backup/monday/a").await;
        list_file(&catalog, local_path, "backup/monday", "backup/monday/a/b").await;
        let old_entry = catalog.get_local_view().find_entry(&entry.path).await;
        assert_eq!(old_entry, None, "known issue: a name that an earlier release has chosen keeps its old shape");
    }

    /// Lists the file `file_number` at `records/filing`, as a gateway does.
    async fn list_object(catalog: &Catalog, file_number: u64) -> Entry {
        let headers = [("x-amz-meta-case".into(), "17".into())].into();
        let attributes = Attributes { origin: Origin::Upload, content_type: Some("application/pdf".into()), headers };
        let entry = Entry::new("records/filing".into(), &MemoryStore::build_deal(file_number), attributes, 1);
        let mut change = Change::default();
        change.repeat_entry(&entry);
        write_change(catalog, change).await;
        entry
    }

    #[tokio::test]
    async fn local_file_keeps_the_metadata_only_of_an_object_with_its_bytes() {
        for (file_number, is_equal) in [(1, true), (2, false)] {
            let catalog = open_catalog();
            let object = list_object(&catalog, file_number).await;
            for local_path in ["restored", "records"] {
                list_file(&catalog, Path::new(local_path), "records", "records/filing").await;
            }
            let mut expected = if is_equal { object.attributes } else { Attributes::default() };
            expected.headers.insert(Attributes::MODIFIED_TIME_KEY.into(), "0".into());
            let entry = catalog.get_local_view().find_entry(&object.path).await.unwrap();
            assert_eq!(entry.attributes, Attributes { origin: compute_origin(Path::new("records")), ..expected });
        }
    }

    #[tokio::test]
    async fn local_file_keeps_the_time_of_an_object_with_its_bytes() {
        let catalog = open_catalog();
        let object = list_object(&catalog, 1).await;
        list_file(&catalog, Path::new("records"), "records", "records/filing").await;
        let time_ms = catalog.get_local_view().find_entry(&object.path).await.unwrap().modified_at_ms;
        assert_eq!(time_ms, object.modified_at_ms);
    }

    #[tokio::test]
    async fn file_keeps_a_name_that_an_earlier_release_has_chosen_in_a_stored_directory() {
        let (catalog, local_path) = (open_catalog(), Path::new("backup"));
        list_file(&catalog, local_path, "backup", "backup/a").await;
        let entry = list_legacy_file(&catalog, local_path, "backup/monday/a").await;
        list_file(&catalog, local_path, "backup", "backup").await;
        let view = catalog.get_local_view();
        assert_eq!(view.find_entry(b"backup/a").await, None);
        assert_eq!(view.find_entry(&entry.path).await, Some(entry));
    }

    #[tokio::test]
    async fn manifest_entries_belong_only_to_a_tree_with_mostly_equal_files() {
        let (scan, catalog, mut change) = (build_scan(), open_catalog(), Change::default());
        for name in ["a", "b", "c"] {
            let (path, digest) = (format!("records/{name}").into(), FileDigest::from_bytes(name.as_bytes()));
            let attributes = Attributes { origin: Origin::Manifest, ..Attributes::default() };
            change.repeat_entry(&Entry { path, digest, modified_at_ms: 1, expires_at_ms: None, attributes });
        }
        write_change(&catalog, change).await;
        let view = catalog.fetch_view().await.unwrap();
        for (files, expected) in [
            (&[("records/a", "a"), ("records/b", "b"), ("records/c", "edited")][..], "records"),
            (&[("records/a", "other")], "records~2"),
            (&[("records", "a file")], "records~2"),
        ] {
            let directory = tempfile::tempdir().unwrap();
            for (path, content) in files {
                zinvault_fs::replace_file(&directory.path().join(path), content.as_bytes(), 0o600).unwrap();
            }
            let roots = select_roots(&scan, &[directory.path().join("records")], &view).await.unwrap();
            assert_eq!(roots[0].name.as_bytes(), expected.as_bytes(), "{files:?}");
        }
    }
}
