//! Decoders that their crates do not export. Compiling the source files here also avoids linking libp2p.

#![allow(dead_code, reason = "only the decoding half of each module is used")]

use std::io::Write;
use std::path::Component;

use zinvault_client::FileDigest;
use zinvault_fs::append_log::{LogWriter, NewRecord};
use zinvault_ledger::codec;

use crate::fixture::CONTENT;
use crate::targets::Case;

#[path = "../../crates/zinvault-catalog/src/manifest.rs"]
mod manifest;
#[path = "../../crates/zinvault-gateway/src/http/range.rs"]
mod range;
#[path = "../../crates/zinvault-gateway/src/spool/format.rs"]
mod spool;

const SPOOL_FILE_NAME: &str = "spool";

pub fn list_cases() -> Vec<Case> {
    let digest = FileDigest::from_bytes(CONTENT);
    vec![
        Case::new([build_manifest(digest)], check_manifest),
        Case::new([build_spool_file(digest)], check_spool_file),
        Case::new(["dbytes=0-9", "dbytes=-5", "dbytes=7-"].map(Vec::from), check_range_header),
    ]
}

fn write_temporary_file(content: &[u8]) -> tempfile::NamedTempFile {
    let mut file = tempfile::NamedTempFile::new().unwrap();
    file.write_all(content).unwrap();
    file
}

fn build_manifest(digest: FileDigest) -> Vec<u8> {
    let path = manifest::ArchivePath::new("a/.b/c./..d".into()).unwrap();
    manifest::encode_manifest(None, &[manifest::ManifestEntry { path, digest }]).unwrap()
}

/// No path in a manifest leaves the output directory.
fn check_manifest(input: &[u8]) -> bool {
    let Ok(reader) = manifest::ManifestReader::new(input.to_vec().into()) else { return false };
    let root_names = reader.header.root_names.clone();
    for path in reader.map_while(Result::ok).map(|entry| entry.path).chain(root_names) {
        assert!(path.as_path().components().all(|component| matches!(component, Component::Normal(_))), "{path:?}");
    }
    true
}

fn build_spool_file(digest: FileDigest) -> Vec<u8> {
    let header = spool::UploadHeader { account_id: Default::default(), digest, attributes: Default::default() };
    let record = NewRecord { payload: codec::encode(&spool::Entry::Upload(header)), content: CONTENT };
    let mut file = std::io::Cursor::new(Vec::new());
    LogWriter::new(SPOOL_FILE_NAME.as_ref()).append_records(&mut file, [record.clone(), record]).unwrap();
    file.into_inner()
}

/// Every recovered upload lies within the file.
fn check_spool_file(input: &[u8]) -> bool {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join(SPOOL_FILE_NAME);
    std::fs::write(&path, input).unwrap();
    let uploads = spool::recover_file(&path).map(|file| file.uploads).unwrap_or_default();
    assert!(uploads.values().all(|(header, offset)| offset + header.digest.size <= input.len() as u64), "{uploads:?}");
    !uploads.is_empty()
}

/// A selected range is not empty and lies within the file, whose size is the first byte of `input`.
fn check_range_header(input: &[u8]) -> bool {
    let Some((&size, header)) = input.split_first() else { return false };
    let range::Selection::Part(range) = range::select_range(&String::from_utf8_lossy(header), size.into()) else {
        return false;
    };
    assert!(!range.is_empty() && range.end <= size.into(), "range is {range:?}, and size is {size}");
    true
}
