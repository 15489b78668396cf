//! Validates a BagIt bag (RFC 8493) before it is stored.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use futures::StreamExt;
use sha2::digest::DynDigest;
use walkdir::WalkDir;
use zinvault_catalog::View;
use zinvault_client::FileVersion;
use zinvault_client::time::get_current_time_ms;

use super::scan::Root;
use super::{ArchiveError, ArchivePath, IoContext, run_blocking};

const MAX_CONCURRENT_HASHES: usize = 8;
/// An error names this many problems, and counts the others.
const MAX_REPORTED_PROBLEMS: usize = 20;
const MAX_TAG_FILE_LENGTH: u64 = 1 << 30;
const PAYLOAD_DIRECTORY: &str = "data";

/// The version at which each file of the validated bags has matched its manifests.
pub type ValidatedFiles = BTreeMap<PathBuf, FileVersion>;

fn create_hasher(algorithm: &str) -> Option<Box<dyn DynDigest + Send>> {
    Some(match algorithm {
        "md5" => Box::new(md5::Md5::default()),
        "sha1" => Box::new(sha1::Sha1::default()),
        "sha224" => Box::new(sha2::Sha224::default()),
        "sha256" => Box::new(sha2::Sha256::default()),
        "sha384" => Box::new(sha2::Sha384::default()),
        "sha512" => Box::new(sha2::Sha512::default()),
        _ => return None,
    })
}

/// One line of a manifest.
struct Checksum {
    manifest_name: String,
    algorithm: String,
    hex_digest: String,
}

/// Reads the tag files of one bag, and collects what is wrong with it.
struct Bag {
    directory: PathBuf,
    is_latin1: bool,
    /// By the path in the bag.
    checksums: BTreeMap<PathBuf, Vec<Checksum>>,
    problems: Vec<String>,
}

/// Finds the value of `label` in a tag file.
fn find_tag<'a>(text: &'a str, label: &str) -> Option<&'a str> {
    let mut tags = text.split(['\r', '\n']).filter_map(|line| line.split_once(':'));
    tags.find(|(name, _)| name.trim_end().eq_ignore_ascii_case(label)).map(|(_, value)| value.trim())
}

impl Bag {
    fn read_tag_file(&self, name: &str) -> io::Result<String> {
        let mut bytes = Vec::new();
        File::open(self.directory.join(name))?.take(MAX_TAG_FILE_LENGTH).read_to_end(&mut bytes)?;
        Ok(if self.is_latin1 {
            bytes.into_iter().map(char::from).collect()
        } else {
            zinvault_fs::decode_text(&bytes)?.into()
        })
    }

    /// Reads `bagit.txt`, and returns whether the bag has version 1.0 or later.
    fn read_declaration(&mut self) -> io::Result<bool> {
        let text = self.read_tag_file("bagit.txt")?;
        let version = find_tag(&text, "BagIt-Version").and_then(|version| version.split_once('.'));
        let version = version.and_then(|(major, minor)| major.parse::<u32>().ok().zip(minor.parse::<u32>().ok()));
        let encoding = find_tag(&text, "Tag-File-Character-Encoding").unwrap_or_default().to_ascii_uppercase();
        self.is_latin1 = encoding == "ISO-8859-1";
        match version {
            Some((major, _)) if self.is_latin1 || ["UTF-8", "UTF-16"].contains(&&*encoding) => Ok(major > 0),
            _ => Err(io::Error::other("it needs a BagIt-Version, and UTF-8, UTF-16 or ISO-8859-1 as its encoding")),
        }
    }

    /// Adds the checksums of the manifest `name`, and returns the paths in it.
    fn read_manifest(&mut self, name: &str, algorithm: &str, is_version1: bool) -> io::Result<BTreeSet<PathBuf>> {
        create_hasher(algorithm).ok_or_else(|| io::Error::other("its algorithm is not supported"))?;
        let mut paths = BTreeSet::new();
        for line in self.read_tag_file(name)?.split(['\r', '\n']).filter(|line| !line.is_empty()) {
            let (hex_digest, text) = line.split_once([' ', '\t']).unwrap_or((line, ""));
            // `md5sum` marks a binary file with an asterisk.
            let text = text.trim_start_matches([' ', '\t']).trim_start_matches('*').trim_start_matches("./");
            let text = text.replace("%0A", "\n").replace("%0a", "\n").replace("%0D", "\r").replace("%0d", "\r");
            // Many tools leave a percent sign as it is, although version 1.0 encodes it.
            let is_encoded = is_version1 && self.directory.join(&text).symlink_metadata().is_err();
            let path = ArchivePath::new(if is_encoded { text.replace("%25", "%") } else { text }.into());
            let is_payload = |path: &ArchivePath| path.as_path().starts_with(PAYLOAD_DIRECTORY);
            let Some(path) = path.ok().filter(|path| is_payload(path) != name.starts_with("tag")) else {
                self.problems.push(format!("{name} has the invalid line {line:.200?}"));
                continue;
            };
            let (manifest_name, algorithm) = (name.to_owned(), algorithm.to_owned());
            let checksum = Checksum { manifest_name, algorithm, hex_digest: hex_digest.to_ascii_lowercase() };
            self.checksums.entry(path.as_path().to_owned()).or_default().push(checksum);
            paths.insert(path.as_path().to_owned());
        }
        Ok(paths)
    }

    /// Returns the size of each file of the payload.
    fn list_payload(&self) -> io::Result<BTreeMap<PathBuf, u64>> {
        let (payload_directory, mut sizes) = (self.directory.join(PAYLOAD_DIRECTORY), BTreeMap::new());
        std::fs::read_dir(&payload_directory)?;
        for entry in WalkDir::new(payload_directory).min_depth(1) {
            let entry = entry?;
            if !entry.file_type().is_dir() {
                let path = entry.path().strip_prefix(&self.directory).map_err(io::Error::other)?;
                sizes.insert(path.to_owned(), entry.path().metadata()?.len());
            }
        }
        Ok(sizes)
    }

    /// Makes every check but that of the checksums. Blocks the thread.
    fn check_structure(&mut self) -> Result<(), ArchiveError> {
        let directory = self.directory.clone();
        let is_version1 = self.read_declaration().with_path("read", &directory.join("bagit.txt"))?;
        let sizes = self.list_payload().with_path("list", &directory.join(PAYLOAD_DIRECTORY))?;
        let names = std::fs::read_dir(&directory).and_then(Iterator::collect::<io::Result<Vec<_>>>);
        let names =
            names.with_path("list", &directory)?.into_iter().filter_map(|entry| entry.file_name().into_string().ok());
        let mut manifest_count = 0;
        for name in BTreeSet::from_iter(names) {
            let algorithm = name.strip_prefix("tag").unwrap_or(&name).strip_prefix("manifest-");
            let Some(algorithm) = algorithm.and_then(|rest| rest.strip_suffix(".txt")) else { continue };
            let paths = self.read_manifest(&name, algorithm, is_version1).with_path("read", &directory.join(&name))?;
            if !name.starts_with("tag") {
                manifest_count += 1;
                // Before version 1.0, one manifest suffices for a file.
                let unlisted_paths = sizes.keys().filter(|path| is_version1 && !paths.contains(*path));
                self.problems.extend(unlisted_paths.map(|path| format!("{name} lacks {path:?}")));
            }
        }
        self.problems.extend((manifest_count == 0).then(|| "it has no payload manifest".to_owned()));
        let unlisted_paths = sizes.keys().filter(|path| !is_version1 && !self.checksums.contains_key(*path));
        self.problems.extend(unlisted_paths.map(|path| format!("every manifest lacks {path:?}")));
        let oxum = format!("{}.{}", sizes.values().sum::<u64>(), sizes.len());
        let metadata = self.read_tag_file("bag-info.txt").unwrap_or_default();
        if let Some(expected) = find_tag(&metadata, "Payload-Oxum").filter(|expected| *expected != oxum) {
            self.problems.push(format!("its Payload-Oxum is {expected:.40?}, but the payload has {oxum}"));
        }
        Ok(())
    }
}

/// Returns the version of the file at `path` if it has all `checksums`. Blocks the thread.
fn check_file(path: &Path, checksums: &[Checksum]) -> io::Result<FileVersion> {
    let metadata = path.metadata()?;
    let mut file =
        metadata.is_file().then(|| File::open(path)).ok_or_else(|| io::Error::other("it is no regular file"))??;
    let mut hashers = Vec::from_iter(checksums.iter().filter_map(|checksum| create_hasher(&checksum.algorithm)));
    let mut buffer = Vec::new();
    while file.by_ref().take(256 << 10).read_to_end(&mut buffer)? > 0 {
        hashers.iter_mut().for_each(|hasher| hasher.update(&buffer));
        buffer.clear();
    }
    for (hasher, Checksum { manifest_name, algorithm, hex_digest }) in hashers.into_iter().zip(checksums) {
        let found = hex::encode(hasher.finalize());
        if found != *hex_digest {
            return Err(io::Error::other(format!(
                "its {algorithm} is {found}, but {manifest_name} has {hex_digest:.200}"
            )));
        }
    }
    Ok(FileVersion::from(&metadata))
}

/// Checks that the bag in `directory` is complete, and that each file matches all manifests and tag manifests.
pub async fn validate_bag(directory: &Path) -> Result<ValidatedFiles, ArchiveError> {
    let mut bag =
        Bag { directory: directory.to_owned(), is_latin1: false, checksums: BTreeMap::new(), problems: Vec::new() };
    let Bag { checksums, mut problems, .. } = run_blocking(move || bag.check_structure().map(|()| bag)).await?;
    let start_check = |(path, checksums): (PathBuf, Vec<Checksum>)| {
        let local_path = directory.join(&path);
        run_blocking(move || (check_file(&local_path, &checksums), path))
    };
    let (mut results, mut files) =
        (futures::stream::iter(checksums).map(start_check).buffered(MAX_CONCURRENT_HASHES), ValidatedFiles::new());
    while let Some((result, path)) = results.next().await {
        match result {
            Ok(version) => drop(files.insert(directory.join(path), version)),
            Err(error) => problems.push(format!("{path:?}: {error}")),
        }
    }
    if problems.is_empty() {
        return Ok(files);
    }
    let problem_count = problems.len();
    problems.truncate(MAX_REPORTED_PROBLEMS);
    Err(ArchiveError::InvalidBag { path: directory.to_owned(), problem_count, problems: problems.join("\n  ") })
}

/// Fails if `view` has a file below the name of the bag `root` that the bag lacks. `put` deletes no such name, so
/// `restore` would give an invalid bag.
pub(super) async fn check_no_former_files(view: &View, root: &Root) -> Result<(), ArchiveError> {
    let mut entries = view.list_entries(&[root.name.as_bytes(), b"/"].concat());
    while let Some(entry) = entries.read_entry().await {
        let is_in_bag =
            entry.as_path().strip_prefix(root.name.as_path()).is_ok_and(|path| root.path.join(path).exists());
        if !is_in_bag && !entry.is_expired(get_current_time_ms()) {
            return Err(ArchiveError::FormerBagFile { path: entry.as_path().to_owned() });
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const MD5_OF_ABC: &str = "900150983cd24fb0d6963f7d28e17f72";
    const SHA1_OF_ABC: &str = "A9993E364706816ABA3E25717850C26C9CD0D89D";

    /// Validates a bag of two files after writing `changes`, of which an empty one deletes its file.
    async fn validate_changed_bag(changes: &[(&str, &str)]) -> Result<usize, String> {
        let directory = tempfile::tempdir().unwrap();
        let files = [
            ("bagit.txt", "BagIt-Version: 1.0\r\nTag-File-Character-Encoding: UTF-8\r\n"),
            ("bag-info.txt", "Source-Organization: State Library\nPayload-Oxum: 6.2\n"),
            ("notes.txt", "abc"),
            ("data/a b.txt", "abc"),
            ("data/scans/100%\n.tif", "abc"),
            ("manifest-md5.txt", &format!("{MD5_OF_ABC}  data/a b.txt\r{MD5_OF_ABC} *data/scans/100%25%0A.tif")),
            ("manifest-sha1.txt", &format!("{SHA1_OF_ABC}\t./data/a b.txt\n{SHA1_OF_ABC} data/scans/100%%0A.tif\n")),
            ("tagmanifest-md5.txt", &format!("{MD5_OF_ABC} notes.txt\n")),
        ];
        for (name, content) in files.iter().chain(changes) {
            let path = directory.path().join(name);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            if content.is_empty() { std::fs::remove_file(path) } else { std::fs::write(path, content) }.unwrap();
        }
        validate_bag(directory.path()).await.map(|files| files.len()).map_err(|error| error.to_string())
    }

    #[tokio::test]
    async fn bag_is_valid_only_if_it_is_complete_and_matches_every_manifest() {
        assert_eq!(validate_changed_bag(&[]).await, Ok(3));
        let short_manifest = format!("{MD5_OF_ABC} data/a b.txt");
        for (changes, expected) in [
            (&[("data/a b.txt", "abd")][..], "its md5 is"),
            (&[("notes.txt", "abd")], "tagmanifest-md5.txt has"),
            (&[("data/a b.txt", ""), ("bag-info.txt", "")], "No such file"),
            (&[("data/extra", "x"), ("bag-info.txt", "")], "lacks \"data/extra\""),
            (&[("manifest-md5.txt", &*short_manifest)], "manifest-md5.txt lacks"),
            (&[("bag-info.txt", "Payload-Oxum: 7.2")], "Payload-Oxum"),
            (&[("manifest-md5.txt", ""), ("manifest-sha1.txt", "")], "no payload manifest"),
            (&[("manifest-crc32.txt", "0 data/a b.txt")], "not supported"),
            (&[("tagmanifest-md5.txt", "0 ../outside")], "invalid line"),
            (&[("tagmanifest-md5.txt", "0 /etc/hostname")], "invalid line"),
            (&[("bagit.txt", "")], "bagit.txt"),
            (&[("bagit.txt", "BagIt-Version: 1.0")], "encoding"),
        ] {
            let message = validate_changed_bag(changes).await.unwrap_err();
            assert!(message.contains(expected), "{changes:?}: {message}");
        }
    }

    #[tokio::test]
    async fn one_manifest_suffices_for_a_file_before_version_1() {
        let declaration = ("bagit.txt", "BagIt-Version: 0.97\nTag-File-Character-Encoding: UTF-8\n");
        let manifest = ("manifest-md5.txt", &*format!("{MD5_OF_ABC} data/a b.txt"));
        assert_eq!(validate_changed_bag(&[declaration, manifest]).await, Ok(3));
        let message = validate_changed_bag(&[declaration, manifest, ("manifest-sha1.txt", "")]).await.unwrap_err();
        assert!(message.contains("every manifest lacks"), "{message}");
    }
}
