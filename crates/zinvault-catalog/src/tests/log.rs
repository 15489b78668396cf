//! The log: conditions, unreachable entries, checkpoints and their prices.

use std::cell::Cell;

use futures::future::join_all;

use super::super::compaction::COMPACTION_THRESHOLD;

use super::*;

pub(super) fn build_write(path: &str) -> Write {
    Naming { path: Some(path.into()), ..Naming::default() }.into()
}

pub(super) async fn write_file(catalog: &Catalog, path: &str, number: u64) {
    assert!(catalog.apply_write(&catalog.begin_write(build_write(path)), Some(make_deal(number))).await.unwrap());
}

async fn begin_guarded_write(catalog: &Catalog, path: &str) -> PendingWrite {
    let guard = catalog.fetch_view().await.unwrap().get_guard();
    catalog.begin_write(Write { guard: Some(guard), ..build_write(path) })
}

impl Fixture {
    fn get_account(&self) -> zinvault_ledger::account::Account {
        self.store.0.lock().account.clone().unwrap()
    }

    pub(super) async fn compact_log(&self) {
        self.open_catalog().commit_changes().await;
        assert!(self.get_account().catalog_log.locations.len() <= 1);
    }

    /// Checks the listing before and after a compaction.
    pub(super) async fn assert_listing(&self, expected: &str) {
        assert_eq!(self.describe_catalog().await, expected);
        self.compact_log().await;
        assert_eq!(self.describe_catalog().await, expected, "after a compaction");
    }
}

#[tokio::test]
async fn later_change_wins_whatever_the_clocks_say() {
    let fixture = Fixture::new();
    for (number, hour_count) in [(1, 9), (2, 0), (3, 5)] {
        crate::time::set_current_time_ms((1 << 41) + hour_count * 3_600_000);
        write_file(&fixture.open_catalog(), "a", number).await;
        fixture.assert_listing(&format!("a={number}")).await;
    }
}

#[tokio::test(start_paused = true)]
async fn exactly_one_of_racing_guarded_writes_applies() {
    let fixture = Fixture::new();
    fixture.store.0.lock().write_delay = Duration::from_secs(1);
    let catalogs = [(); 4].map(|()| fixture.open_catalog());
    let writes = join_all(catalogs.iter().map(|catalog| begin_guarded_write(catalog, "lock"))).await;
    let apply_write = |index: usize| catalogs[index].apply_write(&writes[index], Some(make_deal(index as u64)));
    let results = join_all((0..4).map(apply_write)).await;
    let winners = Vec::from_iter((0..4).filter(|&index| results[index].clone().unwrap()));
    assert_eq!(winners.len(), 1, "{results:?}");
    fixture.assert_listing(&format!("lock={}", winners[0])).await;
}

#[tokio::test(start_paused = true)]
async fn checkpoint_changes_no_result() {
    let fixture = Fixture::new();
    let (committer, writer) = (fixture.open_catalog(), fixture.open_catalog());
    let (early_write, late_write) = (begin_guarded_write(&writer, "a").await, begin_guarded_write(&writer, "b").await);
    write_file(&committer, "b", 2).await;
    fixture.store.0.lock().write_delay = Duration::from_secs(1);
    let write_during_checkpoint = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        fixture.store.0.lock().write_delay = Duration::ZERO;
        assert!(writer.apply_write(&early_write, Some(make_deal(3))).await.unwrap());
        write_file(&writer, "c", 4).await;
    };
    tokio::join!(committer.absorb_location(0), write_during_checkpoint).0.unwrap();
    fixture.assert_listing("a=3 b=2 c=4").await;
    assert!(!writer.apply_write(&late_write, Some(make_deal(5))).await.unwrap());
    fixture.assert_listing("a=3 b=2 c=4").await;
}

#[tokio::test]
async fn repeated_or_superseded_entry_changes_no_name() {
    for is_compacted in [false, true] {
        let fixture = Fixture::new();
        let (crashed, restarted) = (fixture.open_catalog(), fixture.open_catalog());
        let [repeated, late, spooled] = ["a", "b", "c"].map(|path| crashed.begin_write(build_write(path)));
        crashed.apply_write(&repeated, Some(make_deal(1))).await.unwrap();
        write_file(&fixture.open_catalog(), "a", 4).await;
        write_file(&crashed, "b", 5).await;
        let attempts = join_all([&repeated, &late, &spooled].map(|write| crashed.get_first_attempt(write))).await;
        let resumed = Vec::from_iter(attempts.into_iter().map(|attempt| restarted.resume_write(attempt)));
        write_file(&restarted, "c", 6).await;
        if is_compacted {
            fixture.compact_log().await;
        }
        for (write, number) in resumed.iter().zip(1..) {
            restarted.apply_write(write, Some(make_deal(number))).await.unwrap();
        }
        fixture.assert_listing("a=4 b=5 c=6").await;
        let file = restarted.fetch_view().await.unwrap().find_file(&make_deal(2).file_id).await.unwrap();
        assert_eq!((file.deals.len(), &file.versions[0].path[..]), (1, &b"b"[..]));
    }
}

#[tokio::test]
async fn withheld_entry_is_reported_and_no_commit_drops_it() {
    let fixture = Fixture::new();
    fixture.publish_file("a", &make_deal(1)).await;
    for (path, number) in [("a", 2), ("b", 3), ("c", 4)] {
        write_file(&fixture.open_catalog(), path, number).await;
    }
    let withheld_id = fixture.store.0.lock().entries[2].leaves.entry.file_id;
    fixture.store.0.lock().unavailable_ids.insert(withheld_id);
    assert!(fixture.open_catalog().absorb_location(1).await.is_err());
    fixture.publish_file("c", &make_deal(5)).await;
    assert_eq!(fixture.describe_catalog().await, "a=2 c=5!");
    fixture.store.0.lock().unavailable_ids.clear();
    fixture.assert_listing("a=2 b=3 c=5").await;
}

#[tokio::test(start_paused = true)]
async fn unreachable_entry_never_fills_the_log() {
    let fixture = Fixture::new();
    write_file(&fixture.open_catalog(), "first", 1).await;
    let (catalog, entry_id) = (fixture.open_catalog(), fixture.store.0.lock().entries[0].leaves.entry.file_id);
    fixture.store.0.lock().unavailable_ids.insert(entry_id);
    for number in 0..600 {
        write_file(&catalog, "second", number).await;
        if number % 100 == 0 {
            catalog.fetch_view().await.unwrap();
            catalog.absorb_listings().await.unwrap();
        }
    }
    assert_eq!((fixture.describe_catalog().await, fixture.store.0.lock().refusal_count), ("second=599!".into(), 0));
    fixture.store.0.lock().unavailable_ids.clear();
    fixture.assert_listing("first=1 second=599").await;
}

#[tokio::test(start_paused = true)]
async fn recent_view_is_incomplete_while_the_account_cannot_be_read() {
    let fixture = Fixture::new();
    let (reader, writer) = (fixture.open_catalog(), fixture.open_catalog());
    write_file(&writer, "a", 1).await;
    assert_eq!(reader.get_recent_view().await.check_complete(), Ok(()));
    write_file(&writer, "a", 2).await;

    fixture.store.0.lock().is_account_unavailable = true;
    tokio::time::sleep(2 * MAX_VIEW_AGE).await;
    assert!(matches!(reader.get_recent_view().await.check_complete(), Err(ClientError::Unavailable(_))));

    fixture.store.0.lock().is_account_unavailable = false;
    tokio::time::sleep(2 * MAX_VIEW_AGE).await;
    let view = reader.get_recent_view().await;
    assert_eq!((list_sizes(&view, "").await, view.check_complete()), (vec![("a".into(), 2)], Ok(())));
}

#[tokio::test(start_paused = true)]
async fn new_key_reads_an_entry_that_is_saved_after_the_rotation() {
    let (fixture, new_keyring) = (Fixture::new(), Keyring::from_seed(&[2; 32]));
    let (writer, rotator) = (fixture.open_catalog(), fixture.open_catalog());
    fixture.store.0.lock().write_delay = Duration::from_secs(9);
    let rotate_key = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        fixture.store.0.lock().write_delay = Duration::ZERO;
        rotator.rotate_key(&new_keyring).await.unwrap();
    };
    tokio::join!(write_file(&writer, "a", 1), rotate_key);
    let rotated =
        Fixture { store: fixture.store.clone(), account: AccountKey::new(new_keyring, Some(fixture.account.id)) };
    write_file(&rotated.open_catalog(), "b", 2).await;
    assert_eq!(fixture.describe_catalog().await, "a=1!");
    rotated.assert_listing("a=1 b=2").await;
}

#[tokio::test]
async fn history_has_every_write_and_deletion_in_order() {
    let (fixture, mut deletion) = (Fixture::new(), Change::default());
    let catalog = fixture.open_catalog();
    deletion.remove_entry(b"a");
    write_file(&catalog, "a", 1).await;
    catalog.apply_write(&catalog.begin_write(deletion.into()), None).await.unwrap();
    fixture.publish_file("a", &make_deal(1)).await;
    let view = catalog.fetch_view().await.unwrap();
    let (file, deletions) = (view.find_file(&make_deal(1).file_id).await.unwrap(), view.list_deletions().await);
    assert_eq!((file.history.len(), file.versions.len(), deletions.len()), (2, 1, 1));
    assert!(file.history[0] < deletions[0] && deletions[0] < file.history[1]);
}

/// Three writers fill four locations in each block of 0.47 s, and each of a commit's two steps takes 8 s.
#[tokio::test(start_paused = true)]
async fn busy_account_never_finds_its_log_full() {
    const WRITE_COUNT: u64 = 3000;
    let (fixture, max_length) = (Fixture::new(), Cell::new(0));
    *fixture.store.0.lock() = memory_store::MemoryState { write_delay: Duration::from_secs(8), ..Default::default() };
    let catalogs = [(); 3].map(|()| fixture.open_catalog());
    let write_in_turn = async |number: u64| {
        tokio::time::sleep(Duration::from_millis(number / 4 * 470)).await;
        write_file(&catalogs[number as usize % 3], &number.to_string(), number).await;
        max_length.set(max_length.get().max(fixture.get_account().catalog_log.count_locations()));
    };
    tokio::select! {
        _ = join_all((0..WRITE_COUNT).map(write_in_turn)) => {}
        _ = join_all(catalogs.iter().map(Catalog::run_publisher)) => {}
    }
    let (commit_count, refusal_count) = (fixture.get_account().nonce, fixture.store.0.lock().refusal_count);
    println!("{commit_count} commits, at most {} locations", max_length.get());
    assert!(
        refusal_count == 0 && commit_count <= WRITE_COUNT / COMPACTION_THRESHOLD as u64,
        "{refusal_count} refusals"
    );
    assert_eq!(list_sizes(&catalogs[0].fetch_view().await.unwrap(), "").await.len() as u64, WRITE_COUNT);
}

#[tokio::test]
async fn names_add_under_3_percent_to_documents_that_are_filed_one_at_a_time() {
    const DOCUMENT_COUNT: u64 = 1024;
    let fixture = Fixture::new();
    fixture.store.0.lock().max_file_size = None;
    let (catalog, mut attached_price) = (fixture.open_catalog(), 0);
    for number in 0..DOCUMENT_COUNT {
        let path = format!("filings/2027/case-{number:06}.pdf");
        attached_price += catalog.quote_write(&build_write(&path), true).unwrap();
        write_file(&catalog, &path, number).await;
        catalog.compact_if_due().await.unwrap();
    }
    let listed_price: u64 = catalog.fetch_view().await.unwrap().list_charges().await.iter().map(|it| it.1).sum();
    assert_eq!(fixture.get_account().nonce, DOCUMENT_COUNT / COMPACTION_THRESHOLD as u64);
    let state = fixture.store.0.lock();
    assert_eq!(listed_price, state.paid_credits);
    // This store has only standalone entries.
    let price = listed_price - state.entries.iter().map(|entry| entry.leaves.entry.price).sum::<u64>() + attached_price;
    let share = price as f64 / (DOCUMENT_COUNT * fixture.store.compute_price(32_000)) as f64;
    println!("names add {share:.4}");
    assert!(share < 0.03, "{share}");
}

#[tokio::test(start_paused = true)]
async fn charges_of_racing_writers_add_up_to_what_the_account_paid() {
    let fixture = Fixture::new();
    let catalogs = [(); 2].map(|()| fixture.open_catalog());
    fixture.store.0.lock().write_delay = Duration::from_secs(1);
    for number in 0..60 {
        write_file(&catalogs[0], &number.to_string(), number).await;
    }
    // The second checkpoint has one more entry, and loses.
    let compact_later = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        fixture.store.0.lock().write_delay = Duration::ZERO;
        write_file(&catalogs[1], "last", 0).await;
        fixture.store.0.lock().write_delay = Duration::from_secs(1);
        catalogs[1].commit_changes().await;
    };
    tokio::join!(catalogs[0].absorb_location(0), compact_later).0.unwrap();
    assert!(fixture.store.0.lock().entries.len() > 61, "no writer lost a race");
    let charges = fixture.open_catalog().fetch_view().await.unwrap().list_charges().await;
    assert_eq!(charges.iter().map(|(_, price)| price).sum::<u64>(), fixture.store.0.lock().paid_credits);
}

#[tokio::test]
async fn entry_of_a_later_format_is_an_error_and_is_never_absorbed() {
    let fixture = Fixture::new();
    fixture.publish_file("a", &make_deal(1)).await;
    let (entry, secret) = (fixture.store.0.lock().entries[0].bytes.clone(), fixture.open_catalog().secret);
    let as_earlier_release =
        zinvault_ledger::codec::decode::<crate::legacy::LogEntry>(&secret.decrypt_entry(&entry).unwrap(), usize::MAX);
    assert!(as_earlier_release.is_err() && fixture.get_account().catalog_log.locations.len() == 1);
    let plaintext = [&[1; 21][..], &u32::MAX.to_le_bytes(), &[2], &[0; 200]].concat();
    let entry = fixture.open_catalog().secret.encrypt_entry(plaintext);
    fixture.store.write_entry(&fixture.account, entry.into(), None, None).await.unwrap();
    assert_eq!(fixture.describe_catalog().await, "a=1!");

    fixture.publish_file("b", &make_deal(2)).await;
    assert!(fixture.open_catalog().absorb_location(1).await.is_err());
    assert_eq!(fixture.describe_catalog().await, "a=1 b=2!");
}
