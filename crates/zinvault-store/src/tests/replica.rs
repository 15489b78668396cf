use std::sync::Arc;

use super::*;
use crate::replica::test_utils::{build_config, open_store, seal_files};
use crate::replica::{ReplicaStore, ReplicaStoreConfig, StoredVersion};

const VOLUME_ID: u32 = 5;

fn get_latest_version(store: &ReplicaStore) -> Option<Arc<StoredVersion>> {
    store.get_volume(VOLUME_ID).unwrap()?.versions().last().cloned()
}

pub(super) fn build_released_config(directory: &Path) -> ReplicaStoreConfig {
    let genesis = read_genesis(directory);
    let (network_id, operator_id) = (genesis.compute_network_id(), genesis.founders[0].compute_id());
    ReplicaStoreConfig { network_id, operator_id, ..build_config(directory, 1 << 20) }
}

#[test]
fn volume_log_of_either_version_loses_nothing_to_a_flipped_bit() {
    let directory = copy_released_files();
    let config = build_released_config(directory.path());
    let open_whole_store = || {
        let store = ReplicaStore::open(config.clone()).unwrap();
        let version = get_latest_version(&store).unwrap();
        let mut contents = [0, 1].map(|index| version.read_segment(index, 0).unwrap().content);
        contents.sort();
        assert!(contents == [vec![1; 700], vec![2; 20_000]]);
        assert_eq!(store.get_volume(VOLUME_ID).unwrap().unwrap().saved_chunk_count(), 21);
        store
    };
    let path = directory.path().join("volumes/5.log");
    let released_length = fs::read(&path).unwrap().len();
    for step in [7, 1] {
        flip_bits(&path, step, |offset| {
            assert!(!open_whole_store().take_damaged_volumes().is_empty(), "offset {offset}")
        });
        let store = open_whole_store();
        // Volume 2 has an unfinished refresh copy.
        assert!(store.get_volume(2).unwrap().unwrap().has_refresh() && !store.has_foreign_copies());
        assert!(!store.heal_log(VOLUME_ID).unwrap() && !store.heal_log(2).unwrap());
        assert!(store.take_damaged_volumes().is_empty() && fs::read(&path).unwrap().len() > 2 * released_length);
    }
}

#[test]
fn flipped_bit_in_a_pack_or_an_outboard_is_found() {
    let directory = copy_released_files();
    let version = get_latest_version(&ReplicaStore::open(build_released_config(directory.path())).unwrap()).unwrap();
    for (name, step) in [("replicas/5.4.pack", 101), ("volumes/5.outboards", 1)] {
        let check = |offset| assert!(!version.find_damage(None).unwrap().is_empty(), "offset {offset} of {name}");
        flip_bits(&directory.path().join(name), step, check);
    }
}

fn append_files(store: &ReplicaStore, sizes: &[usize]) -> Arc<StoredVersion> {
    let mut writer = store.begin_version(VOLUME_ID, get_latest_version(store).as_deref()).unwrap();
    seal_files(sizes, 1).iter().for_each(|file| file.append_to(&mut writer));
    writer.commit().unwrap()
}

#[test]
fn compacted_log_survives_the_loss_of_any_page() {
    let directory = tempfile::tempdir().unwrap();
    let (store, path) = (open_store(directory.path(), 0), directory.path().join("volumes/5.log"));
    let root = (1..40).fold(None, |_, size| Some(append_files(&store, &[size]).root()));
    store.heal_log(VOLUME_ID).unwrap();
    let original = fs::read(&path).unwrap();
    for page_index in 0..original.len().div_ceil(4096) {
        let mut damaged = original.clone();
        damaged.chunks_mut(4096).nth(page_index).unwrap().fill(0);
        fs::write(&path, damaged).unwrap();
        assert_eq!(get_latest_version(&open_store(directory.path(), 0)).map(|version| version.root()), root);
    }
}

#[test]
fn sealed_bytes_outlast_their_log_until_a_replacement_is_verified() {
    let damage_functions: [fn(&Path); 4] = [
        |path| fs::remove_file(path).unwrap(),
        |path| fs::write(path, [0; 2000]).unwrap(),
        |path| fs::write(path, [0xa5; 2000]).unwrap(),
        |path| fs::File::options().write(true).open(path).unwrap().set_len(500).unwrap(),
    ];
    for damage_log in damage_functions {
        let directory = tempfile::tempdir().unwrap();
        let (store, pack_path) = (open_store(directory.path(), 0), directory.path().join("replicas/5.0.pack"));
        let sizes = [3000, 4000, 5000];
        append_files(&store, &sizes[..1]);
        let prefix = append_files(&store, &sizes[1..]).deals().get_prefix(3).unwrap();
        let original_pack = fs::read(&pack_path).unwrap();
        damage_log(&directory.path().join("volumes/5.log"));

        let store = open_store(directory.path(), 0);
        let kept_count = get_latest_version(&store).map_or(0, |version| version.deals().deal_count() as usize);
        append_files(&store, &sizes[kept_count..2]);
        store.remove_unreferenced_files(VOLUME_ID, &prefix).unwrap();
        assert!(fs::read(&pack_path).unwrap().starts_with(&original_pack));

        let version = append_files(&store, &sizes[2..]);
        store.remove_unreferenced_files(VOLUME_ID, &prefix).unwrap();
        assert_eq!(["replicas", "volumes"].map(|name| list_paths(&directory.path().join(name)).len()), [1, 1]);
        assert!(version.find_damage(None).unwrap().is_empty());
    }
}
