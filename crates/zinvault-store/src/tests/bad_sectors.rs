//! Files whose reads fail with EIO. Linux gives that error for the unmapped first pages of a process's own memory file.

use std::path::Path;

use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::test_utils::TestChain;

use crate::chain::ChainStore;
use crate::index::FileIndex;

fn create_unreadable_file(path: &Path) {
    std::fs::create_dir_all(path.parent().unwrap()).unwrap();
    std::os::unix::fs::symlink("/proc/self/mem", path).unwrap();
    assert!(zinvault_fs::is_bad_sector(&std::fs::read(path).unwrap_err()));
}

#[test]
fn index_replaces_an_unreadable_manifest() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("manifest");
    create_unreadable_file(&path);
    assert_eq!(FileIndex::open(directory.path()).unwrap().count_entries(), 0);
    assert!(!path.is_symlink());
}

#[test]
fn chain_store_treats_unreadable_blocks_as_missing() {
    let directory = tempfile::tempdir().unwrap();
    create_unreadable_file(&directory.path().join("blocks/000000000000"));
    let genesis = TestChain::new(Parameters::dev(), 4, 1).genesis;
    let (store, _) = ChainStore::open(directory.path(), &genesis, None).unwrap();
    assert_eq!(store.read_block(1).unwrap(), None);
}
