use std::fs;
use std::path::Path;

use super::*;
use crate::replica::test_utils::{build_config, seal_files};

const FILE_SIZE: usize = 100 << 10;

/// Each disk is a name below `root`, a quota and whether it is drained.
fn open_store(root: &Path, disks: &[(&str, Option<u64>, bool)]) -> StoreResult<ReplicaStore> {
    let disks =
        disks.iter().map(|&(name, quota_bytes, drain)| DiskConfig { path: root.join(name), quota_bytes, drain });
    ReplicaStore::open(ReplicaStoreConfig { disks: disks.collect(), ..build_config(root, 1 << 20) })
}

fn open_pair(root: &Path) -> ReplicaStore {
    open_store(root, &[("a", Some(1 << 30), false), ("b", Some(1 << 30), false)]).unwrap()
}

/// Keeps the measurements of the start. A later one may miss a concurrent write, or find a disk slow.
fn stop_monitors(store: &ReplicaStore) {
    store.environment.disks.iter().flat_map(|it| &it.disks).for_each(|disk| disk.monitor_stop.set(()).unwrap());
}

fn write_volumes(store: &ReplicaStore, volume_ids: std::ops::Range<VolumeId>) {
    for volume_id in volume_ids {
        let mut writer = store.begin_version(volume_id, None).unwrap();
        seal_files(&[FILE_SIZE], 1)[0].append_to(&mut writer);
        writer.commit().unwrap();
    }
}

fn list_intact_volumes(store: &ReplicaStore) -> Vec<VolumeId> {
    let is_intact = |volume_id: &VolumeId| {
        let volume = store.get_volume(*volume_id).unwrap().unwrap();
        volume.versions().last().is_some_and(|it| it.find_damage(None).is_ok_and(|damage| damage.is_empty()))
    };
    store.list_volumes().into_iter().filter(is_intact).collect()
}

fn list_pack_volumes(directory: &Path) -> Vec<VolumeId> {
    durable::list_own_files(directory, FileName::parse).unwrap().into_iter().map(|(name, _)| name.volume_id).collect()
}

#[track_caller]
fn wait_for_fault(store: &ReplicaStore, disk_index: usize, predicate: impl Fn(Option<DiskFault>) -> bool) {
    let start_time = Instant::now();
    while !predicate(store.list_disks().remove(disk_index).fault.map(|(fault, _)| fault)) {
        assert!(start_time.elapsed().as_secs() < 60, "the disks are {:?}", store.list_disks());
        std::thread::sleep(Duration::from_millis(20));
    }
}

fn create_root() -> tempfile::TempDir {
    // Syncs of a shared disk can exceed `PROBE_TIMEOUT` on a loaded machine.
    tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap()
}

#[test]
fn packs_spread_by_free_space_and_stop_at_the_quotas() {
    let root = create_root();
    let store = open_store(root.path(), &[("a", Some(1 << 20), false), ("b", Some(3 << 20), false)]).unwrap();
    stop_monitors(&store);
    write_volumes(&store, 0..16);
    assert_eq!(store.count_disk_packs(), [4, 12]);
    assert_eq!(store.measure_free_bytes().unwrap(), (4 << 20) - 16 * FILE_SIZE as u64);
    write_volumes(&store, 16..42);
    assert_eq!(store.measure_free_bytes().unwrap(), 0);
    let mut writer = store.begin_version(42, None).unwrap();
    seal_files(&[FILE_SIZE], 1)[0].append_to(&mut writer);
    assert_eq!(writer.commit().err().unwrap().io_kind(), Some(std::io::ErrorKind::StorageFull));
    drop(store);

    // A lowered quota moves packs to a new disk.
    let disks = [("a", Some(1 << 19), false), ("b", Some(3 << 20), false), ("c", None, false)];
    let store = open_store(root.path(), &disks).unwrap();
    stop_monitors(&store);
    assert!(store.move_packs(&|| false) > 0 && store.move_packs(&|| false) == 0);
    assert!(store.list_disks()[0].used_bytes <= 1 << 19);
    assert_eq!(list_intact_volumes(&store), Vec::from_iter(0..42));
}

#[test]
fn the_default_directory_and_a_drained_disk_are_emptied_beside_reads_and_writes() {
    let root = create_root();
    write_volumes(&open_store(root.path(), &[]).unwrap(), 0..8);
    let store = open_pair(root.path());
    stop_monitors(&store);
    let base = store.get_volume(0).unwrap().unwrap().versions()[0].clone();
    let mut writer = store.begin_version(0, Some(&base)).unwrap();
    std::thread::scope(|scope| {
        let mover = scope.spawn(|| store.move_packs(&|| false));
        while !mover.is_finished() {
            assert_eq!(list_intact_volumes(&store).len(), 8);
        }
    });
    assert_eq!(list_pack_volumes(&root.path().join("replicas")), [0], "an open writer keeps its pack");
    seal_files(&[FILE_SIZE, FILE_SIZE], 1)[1].append_to(&mut writer);
    writer.commit().unwrap();
    assert_eq!((store.move_packs(&|| false), store.count_disk_packs()), (1, vec![4, 4, 0]));
    drop((store, base));

    let store = open_store(root.path(), &[("a", None, true), ("b", None, false)]).unwrap();
    write_volumes(&store, 8..10);
    assert_eq!((store.move_packs(&|| true), store.move_packs(&|| false)), (0, 4));
    drop(store);
    fs::remove_dir_all(root.path().join("a")).unwrap();
    assert_eq!(list_intact_volumes(&open_store(root.path(), &[("b", None, false)]).unwrap()), Vec::from_iter(0..10));
}

#[test]
fn the_file_that_an_interrupted_move_leaves_is_deleted_only_after_a_check_of_the_other() {
    let root = create_root();
    write_volumes(&open_store(root.path(), &[("a", None, false)]).unwrap(), 0..1);
    drop(open_pair(root.path()));
    let (_, path) = durable::list_own_files(&root.path().join("a"), FileName::parse).unwrap().remove(0);
    let (copy_path, content) = (root.path().join("b").join(path.file_name().unwrap()), fs::read(&path).unwrap());
    for is_intact in [false, true] {
        fs::write(&copy_path, if is_intact { content.clone() } else { vec![1; content.len()] }).unwrap();
        let store = open_store(root.path(), &[("a", None, true), ("b", None, false)]).unwrap();
        let prefix = store.get_volume(0).unwrap().unwrap().versions()[0].deals().get_prefix(1).unwrap();
        store.remove_unreferenced_files(0, &prefix).unwrap();
        assert_eq!((path.exists(), copy_path.exists()), (!is_intact, true));
    }
}

#[test]
fn an_absent_disk_costs_only_its_packs_and_is_never_recreated() {
    let root = create_root();
    let (path, detached_path, store) = (root.path().join("a"), root.path().join("detached"), open_pair(root.path()));
    write_volumes(&store, 0..6);
    let (lost_ids, kept_ids) = (list_pack_volumes(&path), list_pack_volumes(&root.path().join("b")));
    fs::rename(&path, &detached_path).unwrap();
    let pack = store
        .get_files(lost_ids[0])
        .get_pack(store.get_files(lost_ids[0]).list_pack_files().unwrap().pop_first().unwrap());
    assert!(pack.write_at(0, &[0]).is_err() && !path.exists());
    wait_for_fault(&store, 0, |fault| matches!(fault, Some(DiskFault::Unavailable(_))));
    assert_eq!(list_intact_volumes(&store), kept_ids);
    drop((store, pack));

    let store = open_pair(root.path());
    let is_faulty = |volume_id| store.is_on_disk(volume_id, |disk| disk.fault.is_some());
    assert_eq!([is_faulty(lost_ids[0]), is_faulty(kept_ids[0])], [Some(true), Some(false)]);
    write_volumes(&store, 6..8);
    store.remove_volume(lost_ids[0]).unwrap();
    assert!(!path.exists() && !store.contains_volume(lost_ids[0]));
    fs::rename(&detached_path, &path).unwrap();
    wait_for_fault(&store, 0, |fault| fault.is_none());
    assert_eq!(list_intact_volumes(&store), Vec::from_iter((0..8).filter(|id| *id != lost_ids[0])));
    store.remove_volume(lost_ids[0]).unwrap();
    assert_eq!(list_pack_volumes(&path), lost_ids[1..]);
}

fn write_refresh_copy(store: &ReplicaStore, volume_id: VolumeId) {
    let chunks = seal_files(&[FILE_SIZE], 2).remove(0).sealed.chunks;
    store.write_refresh_window(volume_id, 0, zinvault_seal::Hash([2; 32]), &chunks).unwrap();
}

#[test]
fn a_refresh_copy_lies_on_the_disk_of_its_volume_also_after_a_move() {
    let root = create_root();
    let store = open_store(root.path(), &[]).unwrap();
    write_volumes(&store, 0..2);
    (0..2).for_each(|volume_id| write_refresh_copy(&store, volume_id));
    drop(store);
    let store = open_pair(root.path());
    assert_eq!(store.move_packs(&|| false), 4);
    write_volumes(&store, 2..3);
    write_refresh_copy(&store, 2);
    let mut volume_ids = ["a", "b"].map(|name| list_pack_volumes(&root.path().join(name)));
    volume_ids.iter_mut().for_each(Vec::dedup);
    assert_eq!(volume_ids.concat().len(), 3, "{volume_ids:?}");
}

#[test]
fn a_refresh_copy_restarts_if_only_its_own_disk_fails() {
    let root = create_root();
    write_volumes(&open_store(root.path(), &[("a", None, false)]).unwrap(), 0..1);
    write_refresh_copy(&open_store(root.path(), &[("a", Some(1), false), ("b", None, false)]).unwrap(), 0);
    let store = open_pair(root.path());
    assert_eq!(store.count_disk_packs(), [1, 1]);
    fs::remove_dir_all(root.path().join("b")).unwrap();
    wait_for_fault(&store, 1, |fault| fault.is_some());
    let source = store.get_volume(0).unwrap().unwrap().versions()[0].clone();
    assert!(store.commit_refresh(&source).unwrap().is_none());
    write_refresh_copy(&store, 0);
    assert!(store.commit_refresh(&source).unwrap().unwrap().find_damage(None).unwrap().is_empty());
}

#[test]
fn an_empty_mount_point_is_no_new_disk() {
    let root = create_root();
    drop(open_store(root.path(), &[("a", None, false)]).unwrap());
    let mut records = fs::read_dir(root.path().join("volumes")).unwrap();
    let (record_path, marker_path) =
        (records.next().unwrap().unwrap().path(), root.path().join("a").join(DISK_MARKER_NAME));
    fs::write(&record_path, root.path().join("a").to_str().unwrap()).unwrap();
    fs::remove_file(&marker_path).unwrap();
    let store = open_pair(root.path());
    assert!(store.list_disks()[0].fault.as_ref().unwrap().0.to_string().contains("nothing is mounted"));
    assert!(!marker_path.exists());
    fs::remove_file(record_path).unwrap();
    wait_for_fault(&store, 0, |fault| fault.is_none());
}

#[test]
fn a_hung_disk_releases_its_callers_and_blocks_no_other() {
    let root = create_root();
    let store = open_pair(root.path());
    write_volumes(&store, 0..4);
    let kept_ids = list_pack_volumes(&root.path().join("b"));
    // Opening a FIFO blocks until it has a writer.
    let paths = Vec::from_iter(fs::read_dir(root.path().join("a")).unwrap().map(|entry| entry.unwrap().path()));
    for path in &paths {
        let fifo_path = root.path().join("fifo");
        assert!(std::process::Command::new("mkfifo").arg(&fifo_path).status().unwrap().success());
        fs::rename(fifo_path, path).unwrap();
    }
    assert_eq!(list_intact_volumes(&store), kept_ids);
    assert_eq!(store.list_disks()[0].fault.as_ref().unwrap().0, DiskFault::Hung);
    write_volumes(&store, 4..8);
    assert_eq!(store.count_disk_packs(), [2, 6]);
    assert_eq!(list_intact_volumes(&open_pair(root.path())).len(), 6);
}

#[test]
fn a_directory_of_another_node_or_a_repeated_one_is_refused() {
    let (root, other) = (create_root(), create_root());
    write_volumes(&open_store(other.path(), &[]).unwrap(), 0..1);
    let get_error = |names: &[&str]| {
        open_store(root.path(), &Vec::from_iter(names.iter().map(|name| (*name, None, false))))
            .err()
            .unwrap()
            .to_string()
    };
    assert!(get_error(&[other.path().join("replicas").to_str().unwrap()]).contains("did not put there"));
    drop(open_pair(root.path()));
    std::os::unix::fs::symlink("a", root.path().join("link")).unwrap();
    assert!(get_error(&["a", "link"]).contains("the same directory"));
    fs::write(root.path().join("a").join(DISK_MARKER_NAME), "network 1\n").unwrap();
    assert!(get_error(&["a"]).contains("names another operator"));
}
