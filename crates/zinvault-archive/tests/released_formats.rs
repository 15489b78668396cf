//! Files that a released version wrote must keep opening. Never regenerate these fixtures.
//!
//! Commit 88ff936 wrote `release-0.1.0` on a local network of three operators, for `put tree` with one file. The key
//! is that network's first client key, and protects nothing. Commit 09a35f1 wrote `release-09a35f1` in the same
//! way, and its catalog after a second `put` with one more file.

use std::path::{Path, PathBuf};

use zinvault_archive::read_receipt_file;
use zinvault_client::key_file::read_key_file;
use zinvault_client::receipt::ReceiptVerifier;
use zinvault_client::{AccountKey, FileDigest, Network, read_checkpoint};
use zinvault_fs::{OWNER_ONLY_MODE, create_new_file};

/// Copies the text fixtures to `directory` through `encode_json`, with the mode that a key file needs.
fn copy_fixtures(release: &str, directory: &Path, encode_json: impl Fn(String) -> Vec<u8>) {
    let fixture_directory =
        PathBuf::from(env!("CARGO_MANIFEST_DIR")).join(format!("../zinvault-catalog/tests/release-{release}"));
    for name in ["genesis.json", "checkpoint.json", "receipt.json", "test-account.key"] {
        let json = std::fs::read_to_string(fixture_directory.join(name)).unwrap();
        create_new_file(&directory.join(name), &encode_json(json), OWNER_ONLY_MODE).unwrap();
    }
    std::os::unix::fs::symlink(fixture_directory.join("proofs"), directory.join("proofs")).unwrap();
}

fn check_fixtures(release: &str, encode_json: impl Fn(String) -> Vec<u8>) {
    let directory = tempfile::tempdir().unwrap();
    copy_fixtures(release, directory.path(), encode_json);
    let get_path = |name| directory.path().join(name);
    let network = Network::read_genesis_file(&get_path("genesis.json")).unwrap();
    let checkpoint = read_checkpoint(&get_path("checkpoint.json"), &network).unwrap();
    let account = AccountKey::new(read_key_file(&get_path("test-account.key")).unwrap(), None);
    for verifier in [network.create_verifier(), ReceiptVerifier::new(checkpoint, network.confirmation_depth())] {
        let receipt = read_receipt_file(&get_path("receipt.json"), &verifier).unwrap();
        assert_eq!(FileDigest::from(receipt.entry()), FileDigest::from_bytes(b"A filing.\n"));
        assert_eq!(receipt.entry().account_id, account.id);
    }
}

#[test]
fn released_receipt_genesis_checkpoint_and_key_still_open() {
    check_fixtures("0.1.0", String::into_bytes);
    check_fixtures("09a35f1", String::into_bytes);
}

#[test]
fn files_saved_by_windows_programs_open() {
    let convert_text = |json: String| format!("\u{feff}{}\r\n", json.replace('\n', "\r\n"));
    check_fixtures("0.1.0", |json| convert_text(json).into_bytes());
    check_fixtures("0.1.0", |json| convert_text(json).encode_utf16().flat_map(u16::to_le_bytes).collect());
}
