//! Catalogs of several processes over one store in memory.

mod expiry;
mod history;
mod legacy;
mod log;
mod model;
mod renewal;

mod settings;
mod write_order;

use std::collections::BTreeMap;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use zinvault_ledger::crypto::Keyring;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::records::AccountAction;

use super::memory_store::MemoryStore;
use super::*;

struct Fixture {
    store: Arc<MemoryStore>,
    account: Arc<AccountKey>,
}

impl Fixture {
    /// Parts have 16 KiB.
    fn new() -> Self {
        let store = Arc::<MemoryStore>::default();
        store.0.lock().max_file_size = Some(64 << 10);
        Self { store, account: AccountKey::new(Keyring::from_seed(&[1; 32]), None) }
    }

    fn open_catalog(&self) -> Catalog {
        Catalog::open(self.store.clone(), self.account.clone(), None).unwrap()
    }

    fn open_catalog_in(&self, directory: &TempDir) -> Catalog {
        Catalog::open(self.store.clone(), self.account.clone(), Some(directory.path().into())).unwrap()
    }

    /// Publishes one file and a checkpoint from a new process, and returns the head's id.
    async fn publish_file(&self, path: &str, deal: &DealEntry) -> FileId {
        let catalog = self.open_catalog();
        add_file(&catalog, path, deal).await;
        catalog.commit_changes().await;
        self.store.0.lock().account.as_ref().unwrap().manifest.unwrap()
    }

    async fn publish_manifest(&self, files: &[(&str, u64)]) -> FileId {
        let build_entry = |&(path, number): &(&str, u64)| ManifestEntry {
            path: ArchivePath::new(path.into()).unwrap(),
            digest: (&make_deal(number)).into(),
        };
        let account = self.store.read_account(&self.account, 0).await.unwrap().account;
        let bytes = encode_manifest(account.manifest, &Vec::from_iter(files.iter().map(build_entry))).unwrap();
        let manifest = blake3::hash(&bytes).into();
        self.store.write_file(&self.account, bytes.into(), 0).await.unwrap();
        self.store.submit_action(&self.account, account.nonce, AccountAction::SetManifest { manifest }).await.unwrap();
        manifest
    }

    /// Lists `PATH=SIZE` as a new process sees it, with `!` at the end if the listing is incomplete.
    async fn describe_catalog(&self) -> String {
        let catalog = self.open_catalog();
        let view = catalog.fetch_view().await.unwrap();
        let entries: Vec<_> = list_sizes(&view, "").await.iter().map(|(path, size)| format!("{path}={size}")).collect();
        entries.join(" ") + if view.check_complete().is_ok() { "" } else { "!" }
    }
}

impl Catalog {
    /// Publishes the queued changes, and stores a checkpoint if the catalog is complete.
    async fn commit_changes(&self) {
        self.publish_changes().await.unwrap();
        let view = self.fetch_view().await.unwrap();
        if let (Some(position), Ok(())) = (view.snapshot.end_position.checked_sub(1), view.check_complete()) {
            self.absorb_location(position).await.unwrap();
        }
        // A lost race leaves charges.
        self.publish_changes().await.unwrap();
        self.fetch_view().await.unwrap();
    }
}

fn make_deal(number: u64) -> DealEntry {
    MemoryStore::build_deal(number)
}

async fn add_file(catalog: &Catalog, path: &str, deal: &DealEntry) {
    let naming = Naming { path: Some(path.into()), ..Naming::default() };
    catalog.queue_change(catalog.fetch_view().await.unwrap().describe_upload(deal, naming).await);
}

async fn list_sizes(view: &View, prefix: &str) -> Vec<(String, u64)> {
    let (mut cursor, mut sizes) = (view.list_entries(prefix.as_bytes()), Vec::new());
    while let Some(entry) = cursor.read_entry().await {
        sizes.push((String::from_utf8(entry.path).unwrap(), entry.digest.size));
    }
    sizes
}

#[tokio::test]
async fn random_changes_match_a_map_and_each_commit_costs_its_quote() {
    let (fixture, mut random) = (Fixture::new(), rand::rngs::StdRng::seed_from_u64(1));
    let (writers, mut expected, mut number) = ([fixture.open_catalog(), fixture.open_catalog()], BTreeMap::new(), 0);
    let (mut deal_count, mut has_resumed_merge) = (0, false);
    for _ in 0..150 {
        let catalog = &writers[random.random_range(0..2)];
        let change_count = if random.random_ratio(1, 10) { 100 } else { random.random_range(1..5) };
        let mut change = Change::default();
        for _ in 0..change_count {
            let path = format!("{}/{}", random.random_range(0..10), random.random_range(0..100));
            number += 1;
            if random.random_ratio(1, 5) {
                change.add_deletion(path.as_bytes(), number, None);
                expected.remove(&path);
            } else {
                change.add_deal(&make_deal(number));
                change.repeat_entry(&Entry::new(
                    path.clone().into(),
                    &make_deal(number),
                    Attributes::default(),
                    number,
                ));
                expected.insert(path, number);
                deal_count += 1;
            }
        }
        let (mut quote, paid_before) =
            (catalog.quote_write(&change.clone().into(), false).unwrap(), fixture.store.0.lock().paid_credits);
        catalog.queue_change(change);
        catalog.publish_changes().await.unwrap();
        quote += catalog.quote_checkpoint().await.unwrap();
        catalog.commit_changes().await;
        assert_eq!(fixture.store.0.lock().paid_credits - paid_before, quote);
        assert!(quote < 100_000 + 8000 * change_count, "{change_count} changes cost {quote}");
        let head = &catalog.get_local_view().snapshot.head;
        has_resumed_merge |= head.merges.iter().any(|merge| merge.output.is_some_and(|run| run.part_count > 1));
        assert!(head.list_runs().count() < 40);
    }
    assert!(has_resumed_merge);
    let reader = fixture.open_catalog();
    let view = reader.fetch_view().await.unwrap();
    assert_eq!(list_sizes(&view, "").await, Vec::from_iter(expected.clone()));
    expected.retain(|path, _| path.starts_with("3/1"));
    assert_eq!(list_sizes(&view, "3/1").await, Vec::from_iter(expected));
    let mut files = view.list_files();
    while let Some(file) = files.read_file().await {
        assert_eq!((&file.deals[..], file.versions.len()), (&[(&make_deal(file.size)).into()][..], 1));
        deal_count -= 1;
    }
    let charged: u64 = view.list_charges().await.iter().map(|(_, price)| price).sum();
    assert_eq!((deal_count, charged, view.check_complete()), (0, fixture.store.0.lock().paid_credits, Ok(())));
}

#[tokio::test(start_paused = true)]
async fn concurrent_writers_lose_no_entry_and_store_no_plaintext() {
    let fixture = Fixture::new();
    fixture.store.0.lock().write_delay = Duration::from_secs(1);
    let publish_file = async |number| fixture.publish_file(&format!("confidential{number}"), &make_deal(number)).await;
    futures::future::join_all((1..=4).map(publish_file)).await;
    assert_eq!(fixture.describe_catalog().await, "confidential1=1 confidential2=2 confidential3=3 confidential4=4");
    let state = fixture.store.0.lock();
    assert!(
        state
            .files
            .values()
            .map(|file| &file[..])
            .chain(state.entries.iter().map(|entry| &entry.bytes[..]))
            .all(|bytes| memchr::memmem::find(bytes, b"confidential").is_none())
    );
}

#[tokio::test(start_paused = true)]
async fn checkpoint_that_is_killed_at_any_step_is_paid_for_once() {
    for kill_time_ms in [0, 500, 1500] {
        let fixture = Fixture::new();
        log::write_file(&fixture.open_catalog(), "a", 1).await;
        fixture.store.0.lock().write_delay = Duration::from_secs(1);
        tokio::time::timeout(Duration::from_millis(kill_time_ms), fixture.open_catalog().absorb_location(0))
            .await
            .unwrap_err();
        fixture.assert_listing("a=1").await;
        let charges = fixture.open_catalog().fetch_view().await.unwrap().list_charges().await;
        assert_eq!(fixture.store.0.lock().paid_credits, charges[0].1 + charges[1].1, "kill_time_ms {kill_time_ms}");
    }
}

#[tokio::test]
async fn checkpoints_of_one_time_have_separate_charges() {
    let fixture = Fixture::new();
    crate::time::set_current_time_ms(1 << 41);
    for path in ["a", "b"] {
        fixture.publish_file(path, &make_deal(1)).await;
    }
    // Each checkpoint also has the sum of its entries.
    assert_eq!(fixture.open_catalog().fetch_view().await.unwrap().list_charges().await.len(), 4);
}

#[tokio::test]
async fn commit_without_changes_is_charged_on_the_current_day() {
    let fixture = Fixture::new();
    fixture.publish_file("a", &make_deal(1)).await;
    let (catalog, first_day) = (fixture.open_catalog(), crate::time::get_current_time_ms() / 86_400_000);
    catalog.rotate_key(&Keyring::from_seed(&[9; 32])).await.unwrap();
    let charges = catalog.fetch_view().await.unwrap().list_charges().await;
    assert_eq!(charges.iter().filter(|(time_ms, _)| time_ms / 86_400_000 >= first_day).count(), 3, "{charges:?}");
}

#[tokio::test]
async fn flipped_bit_in_the_cache_loses_nothing() {
    let (fixture, directory) = (Fixture::new(), tempfile::tempdir().unwrap());
    fixture.publish_file("published", &make_deal(1)).await;
    fixture.open_catalog_in(&directory).fetch_view().await.unwrap();
    let files = walkdir::WalkDir::new(directory.path()).into_iter().flatten().filter(|it| it.file_type().is_file());
    let paths: Vec<_> = files.map(walkdir::DirEntry::into_path).collect();
    assert_eq!(paths.len(), 1);
    for path in paths {
        let intact = std::fs::read(&path).unwrap();
        for offset in (0..intact.len()).step_by(7) {
            let mut damaged = intact.clone();
            damaged[offset] ^= 1 << (offset % 8);
            std::fs::write(&path, damaged).unwrap();
            let view = fixture.open_catalog_in(&directory).fetch_view().await.unwrap();
            let expected = [("published".into(), 1)];
            assert_eq!(list_sizes(&view, "").await, expected, "offset {offset} of {path:?}");
        }
        std::fs::write(&path, intact).unwrap();
    }
}

#[tokio::test]
async fn manifests_migrate_around_expired_and_unavailable_ones() {
    let fixture = Fixture::new();
    let expired_id = fixture.publish_manifest(&[("gone", 1)]).await;
    let unavailable_id = fixture.publish_manifest(&[("a", 2), ("b", 3)]).await;
    let newest_id = fixture.publish_manifest(&[("b", 4), ("c", 5)]).await;
    fixture.store.0.lock().files.remove(&expired_id);
    assert_eq!(fixture.describe_catalog().await, "a=2 b=4 c=5");

    fixture.store.0.lock().unavailable_ids.insert(unavailable_id);
    fixture.publish_file("c", &make_deal(6)).await;
    assert_eq!(fixture.describe_catalog().await, "b=4 c=6!");
    fixture.store.0.lock().unavailable_ids.clear();
    fixture.publish_file("d", &make_deal(7)).await;
    fixture.store.0.lock().files.retain(|file_id, _| ![unavailable_id, newest_id].contains(file_id));
    assert_eq!(fixture.describe_catalog().await, "a=2 b=4 c=6 d=7");
    let catalog = fixture.open_catalog();
    let replaced_file = catalog.fetch_view().await.unwrap().find_file(&make_deal(3).file_id).await.unwrap();
    assert_eq!(replaced_file.versions[0].path, b"b");
}

#[tokio::test]
async fn unreadable_files_block_no_writer_and_no_merge_drops_their_records() {
    let fixture = Fixture::new();
    let denied_id = fixture.publish_file("a", &make_deal(1)).await;
    let unavailable_id = fixture.publish_file("b", &make_deal(2)).await;
    fixture.store.0.lock().unavailable_ids.insert(unavailable_id);
    fixture.publish_file("c", &make_deal(3)).await;
    assert_eq!(fixture.describe_catalog().await, "b=2 c=3!");

    fixture.store.0.lock().unavailable_ids.clear();
    let denied_file = fixture.store.0.lock().files.remove(&denied_id).unwrap();
    for number in 4..=20 {
        fixture.publish_file("c", &make_deal(number)).await;
    }
    assert_eq!(fixture.describe_catalog().await, "b=2 c=20!");
    fixture.store.0.lock().files.insert(denied_id, denied_file);
    assert_eq!(fixture.describe_catalog().await, "a=1 b=2 c=20");
}

#[tokio::test]
async fn renewed_files_keep_their_paths_when_the_old_catalog_files_expire() {
    let fixture = Fixture::new();
    for (path, number) in [("renewed", 1), ("replaced", 2), ("replaced", 3), ("dropped", 4)] {
        fixture.publish_file(path, &DealEntry { expires_at_ms: 1000, ..make_deal(number) }).await;
    }
    let (catalog, old_files) = (fixture.open_catalog(), fixture.store.0.lock().files.clone());
    let view = catalog.fetch_view().await.unwrap();
    for number in [1, 2] {
        let renewal = DealEntry { sequence: 1, height: 100, ..make_deal(number) };
        catalog.queue_change(view.describe_renewal(&renewal).await);
    }
    catalog.publish_changes().await.unwrap();
    fixture.store.0.lock().files.retain(|file_id, _| !old_files.contains_key(file_id));
    fixture.store.0.lock().entries[3].leaves.entry.expires_at_ms = 0;
    assert_eq!(fixture.describe_catalog().await, "renewed=1 replaced=3");
}

#[tokio::test(start_paused = true)]
async fn rotation_beside_a_writer_keeps_every_entry_and_hides_later_ones_from_the_old_key() {
    let (fixture, new_keyring) = (Fixture::new(), Keyring::from_seed(&[2; 32]));

    fixture.publish_file("a", &make_deal(1)).await;
    fixture.store.0.lock().write_delay = Duration::from_secs(1);
    let catalog = fixture.open_catalog();
    // This writer replaces the head that the new key can read, just before the rotation is submitted.
    let write_file = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        fixture.store.0.lock().write_delay = Duration::ZERO;
        fixture.publish_file("b", &make_deal(2)).await
    };
    tokio::join!(catalog.rotate_key(&new_keyring), write_file).0.unwrap();
    let account = AccountKey::new(new_keyring, Some(fixture.account.id));
    let rotated = Fixture { store: fixture.store.clone(), account };
    rotated.publish_file("c", &make_deal(3)).await;
    assert_eq!(rotated.describe_catalog().await, "a=1 b=2 c=3");
    assert_eq!(fixture.describe_catalog().await, "!");
}

#[tokio::test]
async fn rotation_while_the_head_is_unreachable_loses_no_name() {
    let (fixture, new_keyring) = (Fixture::new(), Keyring::from_seed(&[2; 32]));
    let head_id = fixture.publish_file("a", &make_deal(1)).await;
    for path in ["b", "c"] {
        log::write_file(&fixture.open_catalog(), path, 2).await;
    }
    fixture.store.0.lock().unavailable_ids.insert(head_id);
    fixture.open_catalog().rotate_key(&new_keyring).await.unwrap();
    fixture.store.0.lock().unavailable_ids.clear();
    let rotated = Fixture { account: AccountKey::new(new_keyring, Some(fixture.account.id)), ..fixture };
    rotated.assert_listing("a=1 b=2 c=2").await;
}

#[tokio::test]
async fn record_that_this_release_does_not_know_survives_checkpoints() {
    let (fixture, mut change) = (Fixture::new(), Change::default());
    let (catalog, key) = (fixture.open_catalog(), [&b"F"[..], &make_deal(1).file_id.0, &[200]].concat());
    change.add_record(key.clone(), 0, 0, &7_u8);
    catalog.queue_change(change);
    catalog.commit_changes().await;
    for _ in 0..10 {
        fixture.publish_file("a", &make_deal(1)).await;
    }
    let view = fixture.open_catalog().fetch_view().await.unwrap();
    assert_eq!(
        (
            view.sources.get_value(key).await.unwrap()[17],
            view.find_file(&make_deal(1).file_id).await.unwrap().deals.len()
        ),
        (7, 1)
    );
}

#[tokio::test]
async fn listed_upload_changes_nothing() {
    let fixture = Fixture::new();
    fixture.publish_file("a", &make_deal(1)).await;
    let catalog = fixture.open_catalog();
    let view = catalog.fetch_view().await.unwrap();
    assert!(view.describe_upload(&make_deal(1), Naming::default()).await.0.is_empty());
    assert!(view.describe_upload(&make_deal(1), log::build_write("a").naming.unwrap()).await.only_keeps_paths());
    assert_eq!(view.describe_upload(&make_deal(2), Naming::default()).await.0.len(), 3);
}

#[test]
fn newest_rule_decides_and_one_renewed_path_keeps_a_file() {
    let rules = [("a/b/old", true), ("a", false), ("a/b/new", true)].into_iter().zip(1..);
    let rules = rules.map(|((path, is_enabled), time_ms)| (path.into(), Setting { time_ms, is_enabled }));
    let rules = RenewalRules(rules.collect());
    for (paths, expected) in [("a", false), ("a/b/old", false), ("a/b/new/c", true), ("ab", true), ("a/c d", true)] {
        let versions =
            paths.split(' ').map(|path| PathVersion { path: path.into(), modified_at_ms: 0, token: None }).collect();
        assert_eq!(rules.is_renewed(&ListedFile { versions, ..ListedFile::default() }), expected, "{paths}");
    }
}

#[tokio::test]
async fn catalog_that_version_2_wrote_is_listed_and_extended() {
    let directory = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/release-09a35f1");
    let key_file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&key_file, std::fs::read(directory.join("test-account.key")).unwrap()).unwrap();
    let keyring = zinvault_client::key_file::read_key_file(key_file.path()).unwrap();
    let mut account = zinvault_ledger::account::Account::new(keyring.public_key());
    account.manifest = "3840a1030e9f352caac3a00aff6896f69b79426c679aaaff38cd213f3f41a726".parse().ok();
    account.nonce = 2;
    let fixture = Fixture { account: AccountKey::new(keyring, None), ..Fixture::new() };
    fixture.store.0.lock().account = Some(account);
    for entry in directory.join("catalog").read_dir().unwrap() {
        let bytes = std::fs::read(entry.unwrap().path()).unwrap();
        fixture.store.write_file(&fixture.account, bytes.into(), 0).await.unwrap();
    }
    fixture.publish_file("new", &make_deal(1)).await;
    assert_eq!(fixture.describe_catalog().await, "new=1 tree/filing.txt=10 tree/Übersicht 2.txt=17");
}
