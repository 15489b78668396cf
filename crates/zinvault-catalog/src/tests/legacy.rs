//! Data that the catalog code of release fe01e26 has written. Never regenerate these fixtures.
//!
//! `catalogs` has states from that release's own tests: entries that were saved late, series, confirmations, adopted and
//! unverified commits, key rotations, and heads of protocol version 2. Each has the hash of what that release read.

use super::*;
use crate::time::set_current_time_ms;

/// The account's key seed, a time, the network's data, and what release fe01e26 has read from it.
#[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
struct RecordedCatalog {
    test_name: String,
    seed_byte: u8,
    now_ms: u64,
    min_term_ms: u64,
    account: (zinvault_ledger::crypto::PublicKey, Option<FileId>, zinvault_ledger::catalog_log::CatalogLog),
    files: Vec<Vec<u8>>,
    entries: Vec<zinvault_client::wire::StoredEntry>,
    deals: Vec<DealEntry>,
    expected_hash: [u8; 32],
}

/// Describes every name, version, deletion, deal, setting and earlier state.
async fn describe_all_records(catalog: &Catalog) -> String {
    let view = catalog.fetch_view().await.unwrap();
    let (mut lines, mut entries, mut files) = (Vec::new(), view.list_entries(b""), view.list_files());
    while let Some(entry) = entries.read_entry().await {
        lines.push(format!("{entry:?}"));
    }
    let mut times = std::collections::BTreeSet::new();
    while let Some(file) = files.read_file().await {
        lines.push(format!("{} {:?} {:?}", file.file_id, file.deals, file.history));
        times.extend(file.history.iter().map(|version| version.modified_at_ms));
    }
    let settings = (view.read_renewal_rules().await.0, view.read_buckets(b"").await);
    lines.push(format!("{:?} {settings:?} {:?}", view.list_deletions().await, view.check_complete().is_ok()));
    for time_ms in times.into_iter().take(8).flat_map(|time_ms| [time_ms, time_ms + 5]) {
        if let Ok(earlier_view) = view.rewind_tree(catalog, b"", time_ms).await {
            lines.push(format!("{time_ms} {:?}", list_sizes(&earlier_view, "").await));
        }
    }
    // The expected hashes are from the release, whose versions had no such field. A token's name would still differ.
    lines.join("\n").replace(", token: None", "")
}

fn read_fixture<T: borsh::BorshDeserialize>(name: &str) -> T {
    let path = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/release-fe01e26").join(name);
    borsh::from_slice(&std::fs::read(path).unwrap()).unwrap()
}

impl RecordedCatalog {
    async fn open_fixture(&self) -> Fixture {
        let fixture = Fixture::new();
        let account = AccountKey::new(Keyring::from_seed(&[self.seed_byte; 32]), Some(fixture.account.id));
        set_current_time_ms(self.now_ms);
        for file in &self.files {
            fixture.store.write_file(&account, file.clone().into(), 0).await.unwrap();
        }
        let (key, manifest, catalog_log) = self.account.clone();
        {
            let state = &mut *fixture.store.0.lock();
            state.account = Some(zinvault_ledger::account::Account {
                manifest,
                catalog_log,
                ..zinvault_ledger::account::Account::new(key)
            });
            (state.entries, state.deals, state.min_term_ms, state.height) =
                (self.entries.clone(), self.deals.clone(), self.min_term_ms, 1 << 20);
        }
        Fixture { account, ..fixture }
    }
}

#[tokio::test]
async fn released_catalogs_open_whole_before_and_after_a_checkpoint() {
    let recordings: Vec<RecordedCatalog> = read_fixture("catalogs");
    assert!(recordings.len() > 20);
    for recording in recordings {
        let (fixture, name) = (recording.open_fixture().await, &recording.test_name);
        let sum_charges = async || {
            fixture.open_catalog().fetch_view().await.unwrap().list_charges().await.iter().map(|it| it.1).sum::<u64>()
        };
        let (listed_price, paid_price) = (sum_charges().await, fixture.store.0.lock().paid_credits);
        let description = describe_all_records(&fixture.open_catalog()).await;
        assert_eq!(blake3::hash(description.as_bytes()), recording.expected_hash, "{name}: {description}");
        let catalog = fixture.open_catalog();
        if catalog.fetch_view().await.unwrap().check_complete().is_ok() {
            catalog.apply_write(&catalog.begin_write(Write::default()), None).await.unwrap();
            catalog.commit_changes().await;
            assert_eq!(describe_all_records(&fixture.open_catalog()).await, description, "{name}");
            assert_eq!(sum_charges().await - listed_price, fixture.store.0.lock().paid_credits - paid_price, "{name}");
        }
    }
}

/// All paths had file 1. A killed `put` has file 2 for `kept`, `overtaken` and `new`. A killed gateway has two writes of
/// `spooled`, one of `late`, and a saved one of `sent`. Another writer has then put file 3 at `overtaken`, `late` and `sent`.
#[tokio::test]
async fn released_outbox_and_spool_replace_only_what_preceded_them() {
    let (recording, outbox_name, outbox, spool): (RecordedCatalog, String, Vec<u8>, Vec<LegacyWrite>) =
        read_fixture("interrupted");
    let (fixture, directory) = (recording.open_fixture().await, tempfile::tempdir().unwrap());
    set_current_time_ms(recording.now_ms + 1000);
    // The second iteration restores both from a backup.
    for _ in 0..2 {
        let (catalog, outbox_path) = (fixture.open_catalog_in(&directory), directory.path().join(&outbox_name));
        std::fs::write(&outbox_path, &outbox).unwrap();
        catalog.publish_changes().await.unwrap();
        assert!(!outbox_path.exists());
        for (stamped, number) in spool.iter().zip(5..) {
            let write = catalog.resume_legacy_write(stamped.clone());
            assert!(catalog.apply_write(&write, Some(make_deal(number))).await.unwrap());
        }
        fixture.assert_listing("kept=2 late=3 new=2 overtaken=3 sent=3 spooled=6").await;
        let file = catalog.fetch_view().await.unwrap().find_file(&make_deal(2).file_id).await.unwrap();
        assert_eq!((file.deals.len(), file.history.len(), file.rejected_versions.len()), (1, 2, 1));
    }
}

/// Under protocol version 2, `deed` had file 1 from time 10, was deleted at 20, and had file 2 from 30.
#[tokio::test]
async fn overwritten_deletion_of_version_2_is_found_in_earlier_heads_or_reported() {
    let recordings: Vec<RecordedCatalog> = read_fixture("catalogs");
    let fixture =
        recordings.iter().find(|it| it.test_name.starts_with("overwritten_deletion")).unwrap().open_fixture().await;
    let catalog = fixture.open_catalog();
    let last_head_id = catalog.fetch_view().await.unwrap().revision_id().unwrap();
    let deleting_head_id = catalog.read_revision(last_head_id).await.unwrap().previous_id.unwrap();
    fixture.publish_file("map", &make_deal(3)).await;
    let list_sizes_at = async |time_ms| {
        let reader = fixture.open_catalog();
        let view = reader.fetch_view().await.unwrap().rewind_tree(&reader, b"deed", time_ms).await.ok()?;
        Some(Vec::from_iter(list_sizes(&view, "").await.into_iter().map(|(_, size)| size)))
    };
    for (time_ms, expected) in [(5, vec![]), (15, vec![1]), (25, vec![]), (35, vec![2])] {
        assert_eq!(list_sizes_at(time_ms).await, Some(expected), "{time_ms}");
    }
    fixture.store.0.lock().files.remove(&deleting_head_id);
    assert_eq!([list_sizes_at(25).await, list_sizes_at(35).await], [None, Some(vec![2])]);
}
