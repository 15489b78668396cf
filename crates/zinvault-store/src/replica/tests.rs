//! Compares stored versions with an in-memory model, across restarts, reorgs, damage and torn writes.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use rand::{Rng, SeedableRng};
use zinvault_seal::content::count_segments;
use zinvault_seal::test_data::BOUNDARY_SIZES;
use zinvault_seal::{Chunk, Hash, merkle, pad_to_chunks};

use super::test_utils::{SealedFile, derive_key, open_store, seal_files};
use super::*;
use crate::StoreError;

const VOLUME_ID: VolumeId = 7;

struct Fixture {
    directory: tempfile::TempDir,
    store: ReplicaStore,
}

impl Fixture {
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        Self { store: open_store(directory.path(), DEFAULT_CACHE_BYTES), directory }
    }

    fn reopen(&mut self) {
        self.store = open_store(self.directory.path(), DEFAULT_CACHE_BYTES);
    }

    fn get_volume(&self) -> Arc<StoredVolume> {
        self.store.get_volume(VOLUME_ID).unwrap().unwrap()
    }

    fn get_latest_version(&self) -> Arc<StoredVersion> {
        self.get_volume().versions().last().unwrap().clone()
    }

    fn list_packs(&self) -> Vec<PathBuf> {
        fs::read_dir(self.directory.path().join("replicas")).unwrap().map(|entry| entry.unwrap().path()).collect()
    }

    fn get_metadata_path(&self, extension: &str) -> PathBuf {
        self.directory.path().join(format!("volumes/{VOLUME_ID}.{extension}"))
    }

    fn append_files(&self, base: Option<&StoredVersion>, files: &[SealedFile]) -> Arc<StoredVersion> {
        let mut writer = self.store.begin_version(VOLUME_ID, base).unwrap();
        files.iter().for_each(|file| file.append_to(&mut writer));
        writer.commit().unwrap()
    }
}

fn pad_files(files: &[SealedFile]) -> Vec<Chunk> {
    files.iter().flat_map(|file| pad_to_chunks(&file.content)).collect()
}

fn assert_version_holds(version: &StoredVersion, files: &[SealedFile]) {
    assert_eq!(version.root(), merkle::compute_root(files.iter().flat_map(|file| file.sealed.leaves.clone())));
    assert!(version.find_damage(None).unwrap().is_empty());
    let chunk_count = version.chunk_count();
    let start = chunk_count / 3;
    assert!(version.read_plaintext(start..chunk_count).unwrap() == pad_files(files)[start as usize..]);
    let prefix = version.deals().get_prefix(files.len() as u32).unwrap();
    for ((deal_index, entry), file) in version.deals().iter_from(0).zip(files) {
        assert!(version.compute_outboard(deal_index).unwrap() == file.outboard);
        let segments = (0..count_segments(entry.size)).map(|index| version.read_segment(deal_index, index).unwrap());
        assert!(segments.map(|segment| segment.content).collect::<Vec<_>>().concat() == file.content);
        for proof in version.build_chunk_proofs(prefix.deal_count, &[entry.first_chunk, entry.end_chunk() - 1]).unwrap()
        {
            let leaf =
                proof.chunk.verify(&derive_key(entry), entry.size, proof.position - entry.first_chunk, 1).unwrap();
            assert!(merkle::verify_path(&version.root(), leaf, proof.position, chunk_count, &proof.replica_path));
            assert!(proof.deal.verify(&prefix));
        }
    }
}

fn flip_middle_byte(path: &PathBuf) {
    let mut bytes = fs::read(path).unwrap();
    let index = bytes.len() / 2;
    bytes[index] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[test]
fn every_version_of_boundary_sized_files_survives_a_restart() {
    let mut fixture = Fixture::new();
    let files = seal_files(&BOUNDARY_SIZES, 1);
    files.chunks(4).fold(None, |base: Option<Arc<_>>, batch| Some(fixture.append_files(base.as_deref(), batch)));
    fixture.reopen();
    assert_eq!(fixture.get_volume().versions().len(), 4);
    for (index, version) in fixture.get_volume().versions().iter().enumerate() {
        assert_version_holds(version, &files[..4 * (index + 1)]);
    }
}

#[test]
fn random_reorgs_and_retirements_keep_every_live_version_provable() {
    let mut fixture = Fixture::new();
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let first_files = seal_files(&[70_000], 0);
    let mut models = BTreeMap::from([(fixture.append_files(None, &first_files).number(), first_files)]);
    for step in 1..60 {
        let volume = fixture.get_volume();
        let base = &volume.versions()[rng.random_range(0..volume.versions().len())];
        let old_files = &models[&base.number()];
        let kept_count = old_files.len().saturating_sub(rng.random_range(0..3));
        let mut writer = fixture.store.begin_version(VOLUME_ID, Some(base)).unwrap();
        writer.truncate(kept_count as u32, u64::MAX).unwrap();
        let new_file = SealedFile::new(step, rng.random_range(0..90_000), step as u8);
        new_file.append_to(&mut writer);
        for (index, entry) in base.deals().iter_from(kept_count as u32) {
            old_files[index as usize].push_deal(&mut writer);
            writer.reuse_chunks(base, entry.first_chunk..entry.end_chunk()).unwrap();
        }
        let files = [&old_files[..kept_count], &[new_file], &old_files[kept_count..]].concat();
        let number = writer.commit().unwrap().number();
        models.insert(number, files);
        models.retain(|other, _| *other == number || rng.random_bool(0.7));
        fixture.store.retain_versions(VOLUME_ID, |version| models.contains_key(&version.number())).unwrap();
        if step % 7 == 0 {
            flip_middle_byte(&fixture.get_metadata_path("log"));
            assert!(fixture.store.heal_log(VOLUME_ID).unwrap());
        }
        if step % 3 == 0 {
            fixture.reopen();
        }
        assert_eq!(fixture.get_volume().versions().len(), models.len());
        for version in fixture.get_volume().versions() {
            assert_version_holds(version, &models[&version.number()]);
        }
    }
}

#[test]
fn a_prefix_of_a_large_file_is_provable_and_can_be_extended() {
    let fixture = Fixture::new();
    let file = SealedFile::new(0, 100_000, 1);
    let commit_prefix = |chunk_count: usize| {
        let mut writer = fixture.store.begin_version(VOLUME_ID, None).unwrap();
        file.push_deal(&mut writer);
        writer
            .append_sealed(file.salt, &file.sealed.chunks[..chunk_count], &file.sealed.leaves[..chunk_count])
            .unwrap();
        writer.commit()
    };
    assert!(matches!(commit_prefix(33), Err(StoreError::InvalidArgument(_))));
    assert!(fixture.list_packs().is_empty(), "an abandoned version leaves no pack");
    let prefix = commit_prefix(32).unwrap();
    let proof = prefix.build_chunk_proofs(1, &[31]).unwrap().remove(0);
    proof.chunk.verify(&derive_key(&file.entry), file.entry.size, 31, 1).unwrap();
    assert!(matches!(prefix.read_segment(0, 0), Err(StoreError::InvalidArgument(_))));
    assert!(prefix.build_chunk_proofs(1, &[u64::MAX]).is_err());

    let mut writer = fixture.store.begin_version(VOLUME_ID, Some(&prefix)).unwrap();
    writer.append_sealed(file.salt, &file.sealed.chunks[32..], &file.sealed.leaves[32..]).unwrap();
    assert_version_holds(&writer.commit().unwrap(), &[file]);
}

#[test]
fn flipped_truncated_and_deleted_files_are_detected_and_healed_under_the_same_root() {
    let damage_functions: [fn(&PathBuf); 3] = [
        flip_middle_byte,
        |path| fs::File::options().write(true).open(path).unwrap().set_len(100).unwrap(),
        |path| fs::remove_file(path).unwrap(),
    ];
    for damage_file in damage_functions {
        let mut fixture = Fixture::new();
        let files = [seal_files(&[5, 600_000], 1), seal_files(&[40_000], 2)].concat();
        let version = fixture.append_files(None, &files);
        assert_version_holds(&version, &files);
        damage_file(&fixture.list_packs()[0]);
        damage_file(&fixture.get_metadata_path("outboards"));

        assert!(matches!(version.read_segment(1, 0), Err(StoreError::Damaged { .. })));
        assert_eq!(fixture.store.take_damaged_volumes(), [VOLUME_ID].into());
        let damage = version.find_damage(None).unwrap();
        for range in damage.position_ranges {
            let plaintext = pad_files(&files)[range.start as usize..range.end as usize].to_vec();
            assert!(fixture.store.heal_chunks(&version, range.start, vec![[1; 1024]; plaintext.len()]).is_err());
            fixture.store.heal_chunks(&version, range.start, plaintext).unwrap();
        }
        let outboards = damage.outboard_indices.iter().map(|&index| (index, files[index as usize].outboard.clone()));
        fixture.store.heal_outboards(&version, &outboards.collect::<Vec<_>>()).unwrap();
        fixture.reopen();
        assert_version_holds(&fixture.get_latest_version(), &files);
    }
}

#[test]
fn a_torn_log_tail_loses_only_the_unfinished_version() {
    let mut fixture = Fixture::new();
    let files = seal_files(&[50_000, 30_000, 20_000], 1);
    let first = fixture.append_files(None, &files[..1]);
    let first_length = fs::read(fixture.get_metadata_path("log")).unwrap().len();
    fixture.append_files(Some(&first), &files[2..]);
    let log = fs::read(fixture.get_metadata_path("log")).unwrap();
    fs::write(fixture.get_metadata_path("log"), &log[..first_length.midpoint(log.len()) - 9]).unwrap();
    fixture.reopen();
    assert_version_holds(&fixture.get_latest_version(), &files[..1]);
    fixture.append_files(Some(&fixture.get_latest_version()), &files[1..]);
    fixture.reopen();
    assert_version_holds(&fixture.get_latest_version(), &files);
}

#[test]
fn a_refresh_copy_wraps_survives_lost_writes_and_replaces_the_old_pack() {
    let mut fixture = Fixture::new();
    let sizes = [60 << 10, 100 << 10];
    let old = fixture.append_files(None, &seal_files(&sizes, 1));
    let old_pack = fixture.list_packs().remove(0);
    let write_window = |store: &ReplicaStore, index: usize, salt_byte| {
        let chunks: Vec<_> = seal_files(&sizes, salt_byte).into_iter().flat_map(|file| file.sealed.chunks).collect();
        store
            .write_refresh_window(VOLUME_ID, 40 * index as u64, Hash([salt_byte; 32]), &chunks[40 * index..][..40])
            .unwrap();
    };
    [(0, 2), (1, 3), (3, 3), (0, 3)].into_iter().for_each(|(index, salt)| write_window(&fixture.store, index, salt));
    assert!(fixture.store.commit_refresh(&old).unwrap().is_none());
    write_window(&fixture.store, 2, 3);
    flip_middle_byte(fixture.list_packs().iter().find(|path| **path != old_pack).unwrap());
    fixture.reopen();
    assert!(fixture.store.commit_refresh(&fixture.get_latest_version()).unwrap().is_none());
    assert!(fixture.get_volume().list_missing_refresh_ranges(160).into_iter().flatten().eq(80..120));

    write_window(&fixture.store, 2, 3);
    let new = fixture.store.commit_refresh(&fixture.get_latest_version()).unwrap().unwrap();
    write_window(&fixture.store, 0, 4);
    assert_version_holds(&old, &seal_files(&sizes, 1));
    fixture.store.retain_versions(VOLUME_ID, |version| version.root() == new.root()).unwrap();
    fixture.store.discard_refresh(VOLUME_ID).unwrap();
    assert_eq!(fixture.list_packs().len(), 1);
    assert_version_holds(&new, &seal_files(&sizes, 3));

    fixture.store.remove_volume(VOLUME_ID).unwrap();
    assert_eq!(fixture.store.get_usage().unwrap().used_bytes, 0);
}

#[test]
fn an_open_writer_survives_the_eviction_of_other_volumes() {
    let mut fixture = Fixture::new();
    fixture.store = open_store(fixture.directory.path(), 0);
    let files = seal_files(&[300_000], 1);
    let mut open_writer = fixture.store.begin_version(VOLUME_ID, None).unwrap();
    files[0].append_to(&mut open_writer);
    let mut snapshots = Vec::new();
    for volume_id in 0..3 {
        let mut writer = fixture.store.begin_version(volume_id, None).unwrap();
        files[0].append_to(&mut writer);
        snapshots.push(Arc::downgrade(&writer.commit().unwrap()));
    }
    assert!(snapshots[0].upgrade().is_none(), "the least recently used volume is unloaded");
    open_writer.commit().unwrap();
    for volume_id in [0, 1, 2, VOLUME_ID] {
        assert_version_holds(&fixture.store.get_volume(volume_id).unwrap().unwrap().versions()[0], &files);
    }
}

#[test]
fn log_that_was_unreadable_for_a_moment_is_restored() {
    let (mut fixture, files) = (Fixture::new(), seal_files(&[5_000], 1));
    fixture.append_files(None, &files);
    let path = fixture.get_metadata_path("log");
    let (bytes, file) = (fs::read(&path).unwrap(), fs::File::options().write(true).open(&path).unwrap());
    // An unreadable page reads as zeros.
    std::os::unix::fs::FileExt::write_all_at(&file, &vec![0; bytes.len()], 0).unwrap();
    fixture.reopen();
    assert!(fixture.store.heal_log(VOLUME_ID).unwrap());
    assert!(fixture.get_volume().versions().is_empty());
    std::os::unix::fs::FileExt::write_all_at(&file, &bytes, 0).unwrap();
    fixture.reopen();
    assert_version_holds(&fixture.get_latest_version(), &files);
}

#[test]
fn records_that_were_unreadable_for_a_while_are_restored() {
    let (mut fixture, files) = (Fixture::new(), seal_files(&[300_000, 400_000, 350_000], 1));
    let first_version = fixture.append_files(None, &files[..1]);
    let path = fixture.get_metadata_path("log");
    let offset = fs::metadata(&path).unwrap().len();
    fixture.append_files(Some(&first_version), &files[1..2]);
    let (bytes, file) = (fs::read(&path).unwrap(), fs::File::options().write(true).open(&path).unwrap());
    std::os::unix::fs::FileExt::write_all_at(&file, &vec![0; bytes.len() - offset as usize], offset).unwrap();
    fixture.reopen();
    assert!(fixture.store.heal_log(VOLUME_ID).unwrap());
    assert_version_holds(&fixture.get_latest_version(), &files[..1]);
    // A write in between must overwrite nothing that the hidden record refers to.
    fixture.reopen();
    let other_version = fixture.append_files(Some(&fixture.get_latest_version()), &files[2..]);

    std::os::unix::fs::FileExt::write_all_at(&file, &bytes, 0).unwrap();
    assert!(fixture.store.heal_log(VOLUME_ID).unwrap());
    assert!(!fixture.store.heal_log(VOLUME_ID).unwrap());
    assert!(other_version.find_damage(None).unwrap().is_empty());
    fixture.reopen();
    assert_version_holds(&fixture.get_latest_version(), &files[..2]);
}

#[test]
fn copy_whose_first_file_is_a_gap_is_not_foreign() {
    let (fixture, files) = (Fixture::new(), seal_files(&[5_000, 6_000], 1));
    let mut writer = fixture.store.begin_version(VOLUME_ID, None).unwrap();
    files[0].push_deal(&mut writer);
    writer.append_gap(files[0].sealed.chunks.len()).unwrap();
    files[1].append_to(&mut writer);
    writer.commit().unwrap();
    assert!(!fixture.store.has_foreign_copies());
}

#[test]
fn outboard_is_recomputed_beside_a_damaged_file() {
    let (fixture, files) = (Fixture::new(), seal_files(&[1_076 << 10, 1_077 << 10], 1));
    let version = fixture.append_files(None, &files);
    let pack = version.files.get_pack(version.extents[0].pack_number);
    pack.write_at(1_076 << 10, &[!files[1].sealed.chunks[0][0]]).unwrap();
    assert_eq!(version.compute_outboard(0).unwrap(), files[0].outboard);
    assert!(version.compute_outboard(1).unwrap_err().is_data_loss());
}
