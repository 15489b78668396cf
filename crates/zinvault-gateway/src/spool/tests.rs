use std::fs;
use std::io::Write;

use zinvault_client::wire::{ErrorCode, WireError};
use zinvault_ledger::ids::AccountId;

use super::*;

fn build_header(bytes: &[u8]) -> UploadHeader {
    let attributes = UploadAttributes { metadata: bytes.to_ascii_uppercase(), reserved: None };
    UploadHeader { account_id: AccountId::ZERO, digest: FileDigest::from_bytes(bytes), attributes }
}

async fn append_bytes(spool: &Spool, bytes: &[u8]) -> SpoolRecord {
    spool.append(build_header(bytes), bytes.to_vec()).await.unwrap()
}

fn stream_bytes(spool: &Spool, bytes: &[u8]) -> SpoolRecord {
    let mut writer = spool.create_writer().unwrap();
    writer.write_bytes(bytes).unwrap();
    writer.commit(build_header(bytes)).unwrap()
}

async fn recover_contents(path: &Path) -> Vec<Vec<u8>> {
    let mut contents = Vec::new();
    for record in Spool::open(path).unwrap().1 {
        contents.push(record.to_content().read_range(0, record.digest.size as usize).await.unwrap().to_vec());
    }
    contents
}

fn list_paths(directory: &Path) -> Vec<PathBuf> {
    list_own_files(directory, |_| Some(())).unwrap().into_iter().map(|((), path)| path).collect()
}

/// Yields `bytes` once for each byte, with one bit of that byte inverted.
fn flip_each_byte(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    (0..bytes.len()).map(|index| [&bytes[..index], &[bytes[index] ^ 1 << (index % 8)], &bytes[index + 1..]].concat())
}

#[tokio::test]
async fn records_and_their_attributes_survive_a_restart_until_they_are_released() {
    let directory = tempfile::tempdir().unwrap();
    let (spool, _) = Spool::open(directory.path()).unwrap();
    append_bytes(&spool, b"").await;
    append_bytes(&spool, b"small").await;
    stream_bytes(&spool, b"large");
    std::mem::forget(spool.create_writer().unwrap());
    drop(spool);
    assert_eq!(recover_contents(directory.path()).await, [&b""[..], b"small", b"large"]);

    SpoolRecord::mark_ended(vec![Spool::open(directory.path()).unwrap().1.remove(0)]);
    assert_eq!(recover_contents(directory.path()).await, [b"small", b"large"]);
    let records = Spool::open(directory.path()).unwrap().1;
    assert_eq!(records[0].attributes, UploadAttributes { metadata: b"SMALL".into(), reserved: None });
    SpoolRecord::mark_ended(records);
    assert_eq!(list_paths(directory.path()), Vec::<PathBuf>::new());
}

#[tokio::test]
async fn torn_last_write_loses_no_earlier_record() {
    let directory = tempfile::tempdir().unwrap();
    let (spool, _) = Spool::open(directory.path()).unwrap();
    append_bytes(&spool, b"first").await;
    let path = list_paths(directory.path()).remove(0);
    let first_length = fs::read(&path).unwrap().len();
    append_bytes(&spool, b"second").await;
    let complete = fs::read(&path).unwrap();
    let content_end = complete.windows(6).position(|window| window == b"second").unwrap() + 6;
    for written_length in (first_length..content_end).step_by(3) {
        // A crash truncates the file, or leaves its new length with zeros in it.
        for file_length in [written_length, complete.len()] {
            let mut torn = complete[..written_length].to_vec();
            torn.resize(file_length, 0);
            fs::write(&path, torn).unwrap();
            assert_eq!(recover_contents(directory.path()).await, [b"first"], "written_length {written_length}");
        }
    }
}

/// An upload with wrong bytes is resumed too: it may have a deal already, and otherwise ends in a reported failure.
#[tokio::test]
async fn flipped_bit_anywhere_drops_no_accepted_upload() {
    let directory = tempfile::tempdir().unwrap();
    let (spool, _) = Spool::open(directory.path()).unwrap();
    let records =
        [append_bytes(&spool, b"first").await, append_bytes(&spool, b"last").await, stream_bytes(&spool, b"large")];
    let expected = records.map(|record| (record.digest, record.attributes));
    for path in list_paths(directory.path()) {
        let original = fs::read(&path).unwrap();
        for (index, damaged) in flip_each_byte(&original).chain([original.clone()]).enumerate() {
            fs::write(&path, damaged).unwrap();
            let records =
                list_paths(directory.path()).into_iter().flat_map(|path| SpoolFile::recover_records(&path).unwrap());
            assert_eq!(
                Vec::from_iter(records.map(|record| (record.digest, record.attributes))),
                expected,
                "byte {index}"
            );
        }
    }
}

#[tokio::test]
async fn file_with_an_unreadable_record_yields_the_later_ones_and_is_kept() {
    let directory = tempfile::tempdir().unwrap();
    let (spool, _) = Spool::open(directory.path()).unwrap();
    append_bytes(&spool, b"first").await;
    let path = list_paths(directory.path()).remove(0);
    let zeros = vec![0; fs::read(&path).unwrap().len()];
    append_bytes(&spool, b"second").await;
    fs::File::options().write(true).open(&path).unwrap().write_all(&zeros).unwrap();
    assert_eq!(recover_contents(directory.path()).await, [b"second"]);
    SpoolRecord::mark_ended(vec![Spool::open(directory.path()).unwrap().1.remove(0)]);
    assert_eq!(list_paths(directory.path()), [path.with_added_extension("damaged")]);
}

#[tokio::test]
async fn spool_of_version_1_is_converted_even_with_a_flipped_bit() {
    let shared = include_bytes!("../../tests/release-0.1.0/shared.spool");
    let large_content = vec![6; (1 << 20) + 1];
    let large = [include_bytes!("../../tests/release-0.1.0/large.spool-header"), &large_content[..]].concat();
    let directory = tempfile::tempdir().unwrap();
    let get_path = |number: u64| directory.path().join(format!("{number:020}.spool"));
    let expected = [&b"first"[..], b"second", b"third", &large_content];
    for damaged in flip_each_byte(shared).step_by(7) {
        fs::write(get_path(1), damaged).unwrap();
        let records = Spool::open(directory.path()).unwrap().1;
        assert!(
            records.iter().map(|record| record.digest).eq(expected[..3].iter().copied().map(FileDigest::from_bytes))
        );
        SpoolRecord::mark_ended(records);
    }
    fs::write(get_path(1), shared).and_then(|()| fs::write(get_path(2), large)).unwrap();
    for _ in 0..2 {
        assert!(recover_contents(directory.path()).await == expected && !get_path(1).exists());
    }
}

#[test]
fn foreign_files_are_neither_read_nor_deleted() {
    let directory = tempfile::tempdir().unwrap();
    let names = [".zinvault-notes.txt", "1.spool", "README", "backup.json", "backup.spool"];
    let paths = names.map(|name| directory.path().join(name));
    paths.iter().for_each(|path| fs::write(path, [2; 200]).unwrap());
    fs::create_dir(directory.path().join("lost+found")).unwrap();
    assert!(Spool::open(directory.path()).unwrap().1.is_empty());
    assert!(FailureStore::open(directory.path()).unwrap().1.is_empty());
    assert_eq!(list_paths(directory.path()), paths);
}

#[test]
fn failure_marker_with_a_flipped_bit_still_marks_its_upload() {
    let directory = tempfile::tempdir().unwrap();
    let (file_id, account_id) = (FileDigest::from_bytes(b"").file_id, AccountId::ZERO);
    let failure =
        Failure { file_id, account_id, failed_at_ms: 1, error: WireError::new(ErrorCode::BadRequest, "cause") };
    FailureStore::open(directory.path()).unwrap().0.insert_failure(&failure).unwrap();
    let path = list_paths(directory.path()).remove(0);
    for damaged in flip_each_byte(&fs::read(&path).unwrap()) {
        fs::write(&path, damaged).unwrap();
        let [found] = FailureStore::open(directory.path()).unwrap().1.try_into().unwrap();
        assert_eq!((found.file_id, found.account_id), (file_id, account_id));
    }
}

#[tokio::test]
async fn spool_of_version_2_keeps_its_uploads_and_their_names() {
    let directory = tempfile::tempdir().unwrap();
    for path in list_paths(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/release-09a35f1")) {
        fs::copy(&path, directory.path().join(path.file_name().unwrap())).unwrap();
    }
    assert_eq!(recover_contents(directory.path()).await, [&b"first"[..], b"second"]);
    let record = Spool::open(directory.path()).unwrap().1.remove(1);
    assert!(String::from_utf8_lossy(&record.attributes.metadata).contains("cases/second.txt"));
}
