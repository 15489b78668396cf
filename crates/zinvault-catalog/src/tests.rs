//! Catalogs of several processes over one store in memory.

mod adoption;
mod confirmation;
mod expiry;
mod history;
mod log;
mod model;
mod renewal;
mod resumed_price;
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

    /// Publishes one file from a new process, and returns the head's id.
    async fn publish_file(&self, path: &str, deal: &DealEntry) -> FileId {
        let catalog = self.open_catalog();
        add_file(&catalog, path, deal).await;
        catalog.publish_changes().await.unwrap();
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

fn make_deal(number: u64) -> DealEntry {
    MemoryStore::build_deal(number)
}

async fn add_file(catalog: &Catalog, path: &str, deal: &DealEntry) {
    let naming = Naming { path: Some(path.into()), ..Naming::default() };
    catalog.apply_change(catalog.fetch_view().await.unwrap().describe_upload(deal, naming).await).await.unwrap();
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
        let (catalog, draft) = (&writers[random.random_range(0..2)], Draft::default());
        let change_count = if random.random_ratio(1, 10) { 100 } else { random.random_range(1..5) };
        let mut change = Change::default();
        for _ in 0..change_count {
            let path = format!("{}/{}", random.random_range(0..10), random.random_range(0..100));
            number += 1;
            if random.random_ratio(1, 5) {
                change.remove_entry(path.as_bytes(), number);
                expected.remove(&path);
            } else {
                change.add_deal(&make_deal(number));
                change.set_entry(&Entry::new(path.clone().into(), &make_deal(number), Attributes::default(), number));
                expected.insert(path, number);
                deal_count += 1;
            }
        }
        draft.add_change(change.clone());
        let (quote, paid_before) = (catalog.quote_draft(draft).await.unwrap(), fixture.store.0.lock().paid_credits);
        catalog.apply_change(change).await.unwrap();
        catalog.publish_changes().await.unwrap();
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
    let files = &fixture.store.0.lock().files;
    assert!(files.len() > 4, "no writer lost a race");
    assert!(files.values().all(|bytes| memchr::memmem::find(bytes, b"confidential").is_none()));
}

#[tokio::test(start_paused = true)]
async fn writer_that_is_killed_at_any_step_is_resumed_and_pays_once() {
    for (kill_time_ms, lacks_log) in [0, 500, 1500].into_iter().flat_map(|time_ms| [(time_ms, false), (time_ms, true)])
    {
        let (fixture, directory) = (Fixture::new(), tempfile::tempdir().unwrap());
        fixture.store.0.lock().lacks_log = lacks_log;
        fixture.store.0.lock().write_delay = Duration::from_secs(1);
        let catalog = fixture.open_catalog_in(&directory);
        add_file(&catalog, "a", &make_deal(1)).await;
        assert_eq!(fixture.open_catalog_in(&directory).count_unpublished_records(), 0, "a live log was adopted");
        tokio::time::timeout(Duration::from_millis(kill_time_ms), catalog.publish_changes()).await.unwrap_err();
        add_file(&catalog, "b", &make_deal(2)).await;
        drop(catalog);
        fixture.open_catalog_in(&directory).publish_changes().await.unwrap();
        assert_eq!(fixture.describe_catalog().await, "a=1 b=2");
        let charges = fixture.open_catalog().fetch_view().await.unwrap().list_charges().await;
        let expected_price = charges[0].1 + charges[1].1;
        assert_eq!(fixture.store.0.lock().paid_credits, expected_price, "kill_time_ms {kill_time_ms}");
        assert_eq!(fixture.open_catalog_in(&directory).count_unpublished_records(), 0);
    }
}

#[tokio::test]
async fn commits_of_changes_with_one_time_have_separate_charges() {
    let catalog = Fixture::new().open_catalog();
    let time_ms = compute_next_time(None);
    for path in ["a", "b"] {
        log::add_timed_file(&catalog, path, 1, time_ms).await;
        catalog.publish_changes().await.unwrap();
    }
    assert_eq!(catalog.get_local_view().list_charges().await.len(), 2);
}

#[tokio::test]
async fn commit_without_changes_is_charged_on_the_current_day() {
    let fixture = Fixture::new();
    fixture.publish_file("a", &make_deal(1)).await;
    let (catalog, first_day) = (fixture.open_catalog(), crate::time::get_current_time_ms() / 86_400_000);
    catalog.rotate_key(&Keyring::from_seed(&[9; 32])).await.unwrap();
    let charges = catalog.fetch_view().await.unwrap().list_charges().await;
    assert_eq!(charges.iter().filter(|(time_ms, _)| time_ms / 86_400_000 >= first_day).count(), 2, "{charges:?}");
}

#[tokio::test]
async fn flipped_bit_in_the_outbox_or_the_cache_loses_nothing() {
    let (fixture, directory) = (Fixture::new(), tempfile::tempdir().unwrap());
    fixture.publish_file("published", &make_deal(1)).await;
    add_file(&fixture.open_catalog_in(&directory), "unpublished", &make_deal(2)).await;
    let files = walkdir::WalkDir::new(directory.path()).into_iter().flatten().filter(|it| it.file_type().is_file());
    let paths: Vec<_> = files.map(walkdir::DirEntry::into_path).collect();
    assert_eq!(paths.len(), 2);
    for path in paths {
        let intact = std::fs::read(&path).unwrap();
        for offset in (0..intact.len()).step_by(7) {
            let mut damaged = intact.clone();
            damaged[offset] ^= 1 << (offset % 8);
            std::fs::write(&path, damaged).unwrap();
            let view = fixture.open_catalog_in(&directory).fetch_view().await.unwrap();
            let expected = [("published".into(), 1), ("unpublished".into(), 2)];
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
    assert_eq!(fixture.describe_catalog().await, "c=3!");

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
        catalog.apply_change(view.describe_renewal(&renewal).await).await.unwrap();
    }
    // The publication is one that was interrupted and is resumed.
    catalog.outbox.freeze_batch().await;
    catalog.publish_changes().await.unwrap();
    fixture.store.0.lock().files.retain(|file_id, _| !old_files.contains_key(file_id));
    assert_eq!(fixture.describe_catalog().await, "renewed=1 replaced=3");
}

#[tokio::test(start_paused = true)]
async fn rotation_beside_a_writer_keeps_every_entry_and_hides_later_ones_from_the_old_key() {
    let (fixture, new_keyring) = (Fixture::new(), Keyring::from_seed(&[2; 32]));
    fixture.store.0.lock().lacks_log = true;
    fixture.publish_file("a", &make_deal(1)).await;
    fixture.store.0.lock().write_delay = Duration::from_secs(1);
    let catalog = fixture.open_catalog();
    // This writer replaces the head that the new key can read, just before the rotation is submitted.
    let write_file = async {
        tokio::time::sleep(Duration::from_millis(1500)).await;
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
async fn listed_upload_changes_nothing() {
    let fixture = Fixture::new();
    fixture.publish_file("a", &make_deal(1)).await;
    let catalog = fixture.open_catalog();
    add_file(&catalog, "a", &make_deal(1)).await;
    let view = catalog.get_local_view();
    assert!(view.describe_upload(&make_deal(1), Naming::default()).await.0.is_empty());
    assert_eq!(catalog.count_unpublished_records(), 0);
    assert_eq!(view.describe_upload(&make_deal(2), Naming::default()).await.0.len(), 3);
}

#[test]
fn newest_rule_decides_and_one_renewed_path_keeps_a_file() {
    let rules = [("a/b/old", true), ("a", false), ("a/b/new", true)].into_iter().zip(1..);
    let rules = rules.map(|((path, is_enabled), time_ms)| (path.into(), Setting { time_ms, is_enabled }));
    let rules = RenewalRules(rules.collect());
    for (paths, expected) in [("a", false), ("a/b/old", false), ("a/b/new/c", true), ("ab", true), ("a/c d", true)] {
        let versions = paths.split(' ').map(|path| PathVersion { path: path.into(), modified_at_ms: 0 }).collect();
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
