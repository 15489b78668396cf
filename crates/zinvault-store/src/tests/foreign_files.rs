use super::*;
use crate::history::HistoryStore;
use crate::index::FileIndex;
use crate::replica::test_utils::open_store;
use crate::staging::StagingStore;

#[test]
fn stores_neither_list_nor_delete_files_that_they_did_not_write() {
    let directory = tempfile::tempdir().unwrap();
    let get_path = |name| directory.path().join(name);
    let names = ["README", "node.log", "scan.file", "scan.partial", "1.run", "007.log", "7.txt", "7.0.pack.bak"];
    let directories = ["staging", "index", "history", "replicas", "volumes"].map(get_path);
    for directory in &directories {
        ["lost+found", "8.log"].iter().for_each(|name| fs::create_dir_all(directory.join(name)).unwrap());
        names.iter().for_each(|name| fs::write(directory.join(name), name).unwrap());
    }
    assert_eq!(StagingStore::open(&get_path("staging")).unwrap().get_staged_bytes(), 0);
    assert_eq!(FileIndex::open(&get_path("index")).unwrap().count_entries(), 0);
    assert!(HistoryStore::open(&get_path("history")).unwrap().list_volumes().unwrap().is_empty());
    assert!(open_store(directory.path(), 0).list_volumes().is_empty());
    assert_eq!(directories.map(|directory| list_paths(&directory).len()), [names.len() + 2; 5]);
}
