//! Writes that overlap, or that outlive their process.

use zinvault_client::wire::StoredEntry;
use zinvault_ledger::catalog_log::LogLocation;

use super::log::{build_write, write_file};
use super::*;

/// Makes the next reading of the clock later than all times so far.
pub(super) fn advance_clock() {
    std::thread::sleep(Duration::from_millis(20));
}

impl Fixture {
    /// Puts the entry of `write` in a block, and leaves it unsaved.
    pub(super) fn record_entry(&self, catalog: &Catalog, write: &PendingWrite, number: u64) -> StoredEntry {
        let bytes = catalog.start_entry(write, Some(make_deal(number))).unwrap();
        let mut state = self.store.0.lock();
        state.height += 1;
        state.account.as_mut().unwrap().catalog_log.unsaved_count += 1;
        MemoryStore::build_entry(0, bytes.into(), state.height)
    }

    pub(super) fn save_entry(&self, entry: StoredEntry) {
        let mut state = self.store.0.lock();
        let deal_index = state.entries.len() as u32;
        state.height += 1;
        state.entries.push(StoredEntry { deal_index, ..entry });
        let log = &mut state.account.as_mut().unwrap().catalog_log;
        log.unsaved_count -= 1;
        log.locations.push(LogLocation::new(0, deal_index));
    }

    pub(super) async fn count_versions(&self, number: u64) -> usize {
        let view = self.open_catalog().fetch_view().await.unwrap();
        view.find_file(&make_deal(number).file_id).await.unwrap_or_default().versions.len()
    }
}

#[tokio::test]
async fn entry_that_is_saved_late_replaces_no_change_of_a_later_block() {
    for (is_commit, compaction_count) in [(false, 0), (false, 1), (true, 0), (true, 1), (false, 20)] {
        let fixture = Fixture::new();
        let (killed, reader) = (fixture.open_catalog(), fixture.open_catalog());
        write_file(&killed, "b", 1).await;
        let entries = [("a", 2), ("b", 3)]
            .map(|(path, number)| fixture.record_entry(&killed, &killed.begin_write(build_write(path)), number));
        advance_clock();
        match is_commit {
            true => drop(fixture.publish_file("a", &make_deal(4)).await),
            false => write_file(&fixture.open_catalog(), "a", 4).await,
        }
        for _ in 0..compaction_count {
            write_file(&fixture.open_catalog(), "c", 5).await;
            fixture.compact_log().await;
        }
        write_file(&fixture.open_catalog(), "c", 5).await;
        reader.fetch_view().await.unwrap();
        entries.into_iter().for_each(|entry| fixture.save_entry(entry));
        assert_eq!(list_sizes(&reader.fetch_view().await.unwrap(), "a").await, [("a".into(), 4)]);
        fixture.assert_listing("a=4 b=3 c=5").await;
        assert_eq!(fixture.count_versions(2).await, 1);
    }
}

#[tokio::test]
async fn entry_of_an_earlier_release_keeps_the_order_of_the_log() {
    let fixture = Fixture::new();
    let catalog = fixture.open_catalog();
    write_file(&catalog, "a", 1).await;
    let mut write = catalog.begin_write(build_write("a"));
    write.stamped.write.accepted_at_ms = None;
    let entry = fixture.record_entry(&catalog, &write, 2);
    write_file(&fixture.open_catalog(), "a", 3).await;
    fixture.save_entry(entry);
    fixture.assert_listing("a=2").await;
}

#[tokio::test]
async fn resumed_write_replaces_only_what_preceded_it() {
    for has_log in [true, false] {
        let fixture = Fixture::with_log(has_log);
        let (crashed, restarted) = (fixture.open_catalog(), fixture.open_catalog());
        write_file(&fixture.open_catalog(), "b", 1).await;
        advance_clock();
        let [overtaken, spooled, first, second] =
            ["a", "b", "c", "c"].map(|path| crashed.begin_write(build_write(path)));
        advance_clock();
        write_file(&fixture.open_catalog(), "a", 2).await;
        crashed.apply_write(&first, Some(make_deal(3))).await.unwrap();
        for (write, number) in [overtaken, spooled, second].iter().zip(4..) {
            let write = restarted.resume_write(write.to_resumable());
            restarted.apply_write(&write, Some(make_deal(number))).await.unwrap();
        }
        fixture.assert_listing("a=2 b=5 c=6").await;
        assert_eq!(fixture.count_versions(4).await, 1);
    }
}

#[tokio::test]
async fn write_from_before_the_log_is_not_repeated_or_unsuperseded_in_it() {
    let fixture = Fixture::with_log(false);
    let catalog = fixture.open_catalog();
    fixture.publish_file("c", &make_deal(1)).await;
    let [repeated, superseded] = ["a", "b"].map(|path| catalog.begin_write(build_write(path)));
    catalog.apply_write(&repeated, Some(make_deal(2))).await.unwrap();
    write_file(&fixture.open_catalog(), "a", 3).await;
    write_file(&catalog, "b", 4).await;
    fixture.store.0.lock().lacks_log = false;
    catalog.apply_write(&repeated, Some(make_deal(2))).await.unwrap();
    catalog.apply_write(&superseded, Some(make_deal(5))).await.unwrap();
    fixture.assert_listing("a=3 b=4 c=1").await;
}

#[tokio::test(start_paused = true)]
async fn write_follows_a_pending_deletion_of_several_paths() {
    let (fixture, mut change) = (Fixture::new(), Change::default());
    let catalog = fixture.open_catalog();
    write_file(&catalog, "b", 1).await;
    [b"a", b"b"].into_iter().for_each(|path| change.remove_entry(path, compute_next_time(None)));
    let deletion = catalog.begin_write(change.into());
    let delete_late = async {
        tokio::time::sleep(Duration::from_secs(9)).await;
        catalog.apply_write(&deletion, None).await.unwrap();
        drop(deletion);
    };
    tokio::join!(write_file(&catalog, "a", 2), delete_late);
    fixture.assert_listing("a=2").await;
}

#[tokio::test(start_paused = true)]
async fn abandoned_write_is_superseded_after_a_long_stall() {
    let fixture = Fixture::new();
    let catalog = fixture.open_catalog();
    let write = catalog.begin_write(build_write("a"));
    let entry = catalog.start_entry(&write, Some(make_deal(1))).unwrap();
    drop(write);
    tokio::time::sleep(Duration::from_secs(600)).await;
    write_file(&catalog, "a", 2).await;
    fixture.store.write_entry(&fixture.account, entry).await.unwrap();
    fixture.assert_listing("a=2").await;
}

#[tokio::test]
async fn superseded_copy_stays_a_version() {
    let (fixture, mut change) = (Fixture::new(), Change::default());
    let catalog = fixture.open_catalog();
    change.set_entry(&Entry::new(b"a".into(), &make_deal(1), Attributes::default(), compute_next_time(None)));
    let copy = catalog.begin_write(change.into());
    write_file(&catalog, "a", 2).await;
    catalog.apply_write(&copy, None).await.unwrap();
    fixture.assert_listing("a=2").await;
    assert_eq!(fixture.count_versions(1).await, 1);
}

#[tokio::test]
async fn resumed_write_of_unchanged_content_is_skipped_only_once_it_has_applied() {
    let fixture = Fixture::new();
    let catalog = fixture.open_catalog();
    write_file(&catalog, "a", 1).await;
    let [earlier, repeat] = [(); 2].map(|()| {
        advance_clock();
        fixture.open_catalog().begin_write(build_write("a")).to_resumable()
    });
    assert!(catalog.fetch_view().await.unwrap().needs_new_time(&repeat).await);
    for (stamped, number) in [(repeat.clone(), 1), (earlier, 2)] {
        catalog.apply_write(&catalog.resume_write(stamped), Some(make_deal(number))).await.unwrap();
    }
    fixture.assert_listing("a=1").await;
    assert!(!catalog.fetch_view().await.unwrap().needs_new_time(&repeat).await);
}

#[tokio::test]
async fn resumed_write_follows_the_earlier_requests_of_its_process() {
    for has_guard in [false, true] {
        let (fixture, mut deletion) = (Fixture::new(), Change::default());
        let (crashed, restarted) = (fixture.open_catalog(), fixture.open_catalog());
        for path in ["a", "b"] {
            write_file(&crashed, path, 1).await;
            deletion.remove_entry(path.as_bytes(), compute_next_time(None));
        }
        let guard = has_guard.then_some(crashed.fetch_view().await.unwrap().find_guarded_entry(b"a").await.1);
        let earlier = crashed.begin_write(Write { guard, ..deletion.into() });
        let spooled = crashed.begin_write(build_write("a")).to_resumable();
        advance_clock();
        assert!(crashed.apply_write(&earlier, None).await.unwrap());
        restarted.apply_write(&restarted.resume_write(spooled), Some(make_deal(2))).await.unwrap();
        fixture.assert_listing("a=2").await;
    }
}

#[tokio::test]
async fn every_process_knows_which_writes_have_succeeded() {
    for has_log in [true, false] {
        let fixture = Fixture::with_log(has_log);
        let (catalog, restarted) = (fixture.open_catalog(), fixture.open_catalog());
        write_file(&catalog, "a", 1).await;
        let guard = Some(catalog.fetch_view().await.unwrap().find_guarded_entry(b"a").await.1);
        let [loser, equal_loser] =
            [(); 2].map(|()| catalog.begin_write(Write { guard: guard.clone(), ..build_write("a") }));
        let [first, unsent, superseded, last] = [(); 4].map(|()| catalog.begin_write(build_write("a")));
        for (write, number) in [(&first, 2), (&loser, 1), (&equal_loser, 2), (&last, 3), (&superseded, 4)] {
            catalog.apply_write(write, Some(make_deal(number))).await.unwrap();
        }
        let _resumed = restarted.resume_write(last.to_resumable());
        write_file(&restarted, "a", 5).await;
        fixture.assert_listing("a=5").await;
        let view = fixture.open_catalog().fetch_view().await.unwrap();
        let ids = [first, superseded, last, equal_loser, loser, unsent].map(|write| write.as_stamped().get_id());
        let results = futures::future::join_all(ids.iter().map(|id| view.has_successful_write(id))).await;
        assert_eq!(results, [true, true, true, true, false, false]);
    }
}
