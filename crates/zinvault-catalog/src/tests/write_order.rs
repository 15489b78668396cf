//! Writes that overlap, or that outlive their process.

use super::log::{build_write, write_file};
use super::*;

impl Fixture {
    /// Builds the first entry of `write`, which a killed process has sent and the network has not saved yet.
    pub(super) async fn delay_entry(&self, catalog: &Catalog, write: Write, number: Option<u64>) -> bytes::Bytes {
        let write = catalog.begin_write(write);
        catalog
            .start_entry(&write, &LogEntry { deal: number.map(make_deal), ..catalog.get_first_attempt(&write).await })
            .unwrap()
    }

    pub(super) async fn save_entry(&self, entry: bytes::Bytes) {
        self.store.write_entry(&self.account, entry, None, None).await.unwrap();
    }

    pub(super) async fn count_versions(&self, number: u64) -> usize {
        let view = self.open_catalog().fetch_view().await.unwrap();
        view.find_file(&make_deal(number).file_id).await.unwrap_or_default().versions.len()
    }

    /// Returns what a killed gateway has in its spool.
    async fn spool_upload(&self, path: &str) -> LogEntry {
        let catalog = self.open_catalog();
        catalog.get_first_attempt(&catalog.begin_write(build_write(path))).await
    }

    async fn resume_upload(&self, spooled: LogEntry, number: u64) -> bool {
        let gateway = self.open_catalog();
        gateway.apply_write(&gateway.resume_write(spooled), Some(make_deal(number))).await.unwrap()
    }

    /// Stores file 1 at `paths` as `put` does, from a new process.
    pub(super) async fn put_files(&self, paths: &[impl AsRef<str>]) {
        let (catalog, mut change) = (self.open_catalog(), Change::default());
        let view = catalog.fetch_view().await.unwrap();
        for path in paths {
            change.append(view.describe_upload(&make_deal(1), build_write(path.as_ref()).naming.unwrap()).await);
        }
        let write = catalog.begin_write(Write { guard: Some(view.get_guard()), ..change.into() });
        assert!(catalog.apply_write(&write, None).await.unwrap());
    }
}

/// Lists `d/0`, `d/1` and so on. So many paths need a listing, also if they are unchanged.
fn list_many_paths() -> Vec<String> {
    (0..1000).map(|number| format!("d/{number}")).collect()
}

fn build_change(paths: &[impl AsRef<str>], number: u64) -> Change {
    let mut change = Change::default();
    for path in paths {
        change.set_entry(&Entry::new(path.as_ref().into(), &make_deal(number), Attributes::default(), 0));
    }
    change
}

async fn count_paths(fixture: &Fixture, number: u64) -> usize {
    let view = fixture.open_catalog().fetch_view().await.unwrap();
    list_sizes(&view, "").await.iter().filter(|(_, size)| *size == number).count()
}

#[tokio::test]
async fn entry_that_is_saved_late_replaces_no_later_change() {
    for (is_listing, compaction_count) in [(false, 0), (false, 1), (true, 0), (true, 1), (false, 20), (true, 20)] {
        let fixture = Fixture::new();
        let (killed, reader, writer) = (fixture.open_catalog(), fixture.open_catalog(), fixture.open_catalog());
        write_file(&killed, "b", 1).await;
        let first_entry = fixture.delay_entry(&killed, build_write("d/0"), Some(2)).await;
        let second_entry = fixture.delay_entry(&killed, build_write("b"), Some(3)).await;
        let change = build_change(&list_many_paths()[..if is_listing { 1000 } else { 1 }], 4);
        writer.apply_write(&writer.begin_write(change.into()), None).await.unwrap();
        for _ in 0..compaction_count {
            write_file(&fixture.open_catalog(), "c", 5).await;
            fixture.compact_log().await;
        }
        reader.fetch_view().await.unwrap();
        fixture.save_entry(first_entry).await;
        fixture.save_entry(second_entry).await;
        for _ in 0..2 {
            for view in [reader.fetch_view().await.unwrap(), fixture.open_catalog().fetch_view().await.unwrap()] {
                assert_eq!([list_sizes(&view, "b").await[0].1, list_sizes(&view, "d/0").await[0].1], [3, 4]);
            }
            fixture.compact_log().await;
        }
        assert_eq!(fixture.count_versions(2).await, 1);
    }
}

#[tokio::test]
async fn live_write_follows_a_killed_one_that_is_saved_first() {
    let fixture = Fixture::new();
    let (entry, catalog) =
        (fixture.delay_entry(&fixture.open_catalog(), build_write("a"), Some(1)).await, fixture.open_catalog());
    let write = catalog.begin_write(build_write("a"));
    catalog.get_first_attempt(&write).await;
    fixture.save_entry(entry).await;
    assert!(catalog.apply_write(&write, Some(make_deal(2))).await.unwrap());
    fixture.assert_listing("a=2").await;
    let file = catalog.fetch_view().await.unwrap().find_file(&make_deal(2).file_id).await.unwrap();
    assert_eq!((file.history.len(), file.rejected_versions.len(), fixture.store.0.lock().entries.len()), (1, 0, 3));
}

#[tokio::test(start_paused = true)]
async fn slow_write_yields_to_one_that_began_after_its_deal_was_recorded() {
    let fixture = Fixture::new();
    fixture.store.0.lock().write_delay = Duration::from_secs(9);
    let write_later = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        fixture.store.0.lock().write_delay = Duration::ZERO;
        fixture.store.0.lock().height += 1;
        write_file(&fixture.open_catalog(), "a", 2).await;
    };
    let slow_writer = fixture.open_catalog();
    tokio::join!(write_file(&slow_writer, "a", 1), write_later);
    fixture.assert_listing("a=2").await;
}

#[tokio::test]
async fn write_whose_client_has_left_is_not_repeated() {
    let (fixture, catalog) = {
        let fixture = Fixture::new();
        let catalog = fixture.open_catalog();
        (fixture, catalog)
    };
    let write = catalog.begin_write(build_write("a"));
    catalog.get_first_attempt(&write).await;
    write.stop_retries();
    write_file(&fixture.open_catalog(), "a", 2).await;
    assert!(!catalog.apply_write(&write, Some(make_deal(1))).await.unwrap());
    fixture.assert_listing("a=2").await;
}

#[tokio::test]
async fn resumed_write_replaces_only_what_preceded_it() {
    let fixture = Fixture::new();
    let (crashed, restarted) = (fixture.open_catalog(), fixture.open_catalog());
    write_file(&fixture.open_catalog(), "b", 1).await;
    let [overtaken, spooled, first, second] = ["a", "b", "c", "c"].map(|path| crashed.begin_write(build_write(path)));
    crashed.get_first_attempt(&second).await;
    write_file(&fixture.open_catalog(), "a", 2).await;
    crashed.apply_write(&first, Some(make_deal(3))).await.unwrap();
    for (write, number) in [overtaken, spooled, second].iter().zip(4..) {
        let write = restarted.resume_write(crashed.get_first_attempt(write).await);
        assert_eq!(restarted.apply_write(&write, Some(make_deal(number))).await.unwrap(), number != 4);
    }
    fixture.assert_listing("a=2 b=5 c=6").await;
    assert_eq!(fixture.count_versions(4).await, 1);
}

#[tokio::test]
async fn refused_resumed_write_cancels_the_retry_of_its_first_process() {
    let fixture = Fixture::new();
    let (spooled, killed) = (fixture.spool_upload("a").await, fixture.open_catalog());
    write_file(&fixture.open_catalog(), "a", 1).await;
    let retry = LogEntry { if_version: 1, attempt_nonce: 1, deal: Some(make_deal(2)), ..spooled.clone() };
    let retry = killed.start_entry(&killed.resume_write(spooled.clone()), &retry).unwrap();
    assert!(!fixture.resume_upload(spooled, 2).await);
    fixture.save_entry(retry).await;
    fixture.assert_listing("a=1").await;
}

#[tokio::test]
async fn restored_spool_revives_no_deleted_path() {
    let (fixture, mut deletion) = (Fixture::new(), Change::default());
    let (spooled, catalog) = (fixture.spool_upload("a").await, fixture.open_catalog());
    assert!(fixture.resume_upload(spooled.clone(), 1).await);
    deletion.remove_entry(b"a");
    catalog.apply_write(&catalog.begin_write(deletion.into()), None).await.unwrap();
    fixture.compact_log().await;
    assert!(fixture.resume_upload(spooled, 1).await);
    fixture.assert_listing("").await;
}

#[tokio::test]
async fn write_follows_a_pending_deletion_of_several_paths() {
    let (fixture, mut change) = (Fixture::new(), Change::default());
    let catalog = fixture.open_catalog();
    write_file(&catalog, "b", 1).await;
    [b"a", b"b"].into_iter().for_each(|path| change.remove_entry(path));
    let deletion = catalog.begin_write(change.into());
    write_file(&catalog, "a", 2).await;
    assert!(catalog.apply_write(&deletion, None).await.unwrap());
    fixture.assert_listing("a=2").await;
}

#[tokio::test(start_paused = true)]
async fn abandoned_write_is_superseded_after_a_long_stall() {
    let fixture = Fixture::new();
    let catalog = fixture.open_catalog();
    let entry = fixture.delay_entry(&catalog, build_write("a"), Some(1)).await;
    tokio::time::sleep(Duration::from_secs(600)).await;
    write_file(&catalog, "a", 2).await;
    fixture.save_entry(entry).await;
    fixture.assert_listing("a=2").await;
}

#[tokio::test]
async fn superseded_copy_stays_a_version() {
    let fixture = Fixture::new();
    let catalog = fixture.open_catalog();
    let copy = catalog.begin_write(build_change(&["a"], 1).into());
    write_file(&catalog, "a", 2).await;
    catalog.apply_write(&copy, None).await.unwrap();
    fixture.assert_listing("a=2").await;
    assert_eq!(fixture.count_versions(1).await, 1);
}

#[tokio::test]
async fn resumed_write_follows_the_earlier_requests_of_its_process() {
    for has_guard in [false, true] {
        let (fixture, mut deletion) = (Fixture::new(), Change::default());
        let crashed = fixture.open_catalog();
        for path in ["a", "b"] {
            write_file(&crashed, path, 1).await;
            deletion.remove_entry(path.as_bytes());
        }
        let guard = has_guard.then_some(crashed.fetch_view().await.unwrap().get_guard());
        let earlier = crashed.begin_write(Write { guard, ..deletion.into() });
        let spooled = crashed.get_first_attempt(&crashed.begin_write(build_write("a"))).await;
        assert!(crashed.apply_write(&earlier, None).await.unwrap());
        assert!(fixture.resume_upload(spooled, 2).await);
        fixture.assert_listing("a=2").await;
    }
}

#[tokio::test]
async fn every_process_knows_which_writes_have_succeeded() {
    let fixture = Fixture::new();
    let (catalog, restarted) = (fixture.open_catalog(), fixture.open_catalog());
    write_file(&catalog, "a", 1).await;
    let guard = Some(catalog.fetch_view().await.unwrap().get_guard());
    let [loser, equal_loser] = [(); 2].map(|()| catalog.begin_write(Write { guard, ..build_write("a") }));
    let [first, unsent, superseded, last] = [(); 4].map(|()| catalog.begin_write(build_write("a")));
    for (write, number) in [(&first, 2), (&loser, 1), (&equal_loser, 2), (&last, 3), (&superseded, 4)] {
        catalog.apply_write(write, Some(make_deal(number))).await.unwrap();
    }
    write_file(&restarted, "a", 5).await;
    fixture.assert_listing("a=5").await;
    let view = fixture.open_catalog().fetch_view().await.unwrap();
    let ids = [first, superseded, last, equal_loser, loser, unsent].map(|write| write.get_id());
    let results = futures::future::join_all(ids.map(|id| view.has_successful_write(id))).await;
    assert_eq!(results, [true, true, true, true, false, false]);
}

#[tokio::test]
async fn preemptible_write_fails_if_a_later_conditional_one_applies_first() {
    let fixture = Fixture::new();
    let catalog = fixture.open_catalog();
    let (guard, earlier) =
        (Some(catalog.fetch_view().await.unwrap().get_guard()), catalog.begin_write(build_write("a")));
    earlier.allow_preemption();
    let later = catalog.begin_write_as(catalog.wait_for_writes(b"a", true).await, Write { guard, ..build_write("a") });
    assert!(catalog.apply_write(&later, Some(make_deal(2))).await.unwrap());
    assert!(!catalog.apply_write(&earlier, Some(make_deal(1))).await.unwrap());
    fixture.assert_listing("a=2").await;
}

#[tokio::test]
async fn put_of_unchanged_content_rejects_only_the_earlier_writes_of_its_paths() {
    for paths in [vec!["d/0".into(), "d/1".into()], list_many_paths()] {
        let fixture = Fixture::new();
        fixture.put_files(&paths).await;
        fixture.put_files(&["d/other"]).await;
        let list_history = async || {
            fixture.open_catalog().fetch_view().await.unwrap().find_file(&make_deal(1).file_id).await.unwrap().history
        };
        let (history, killed) = (list_history().await, fixture.open_catalog());
        let spooled = [
            fixture.spool_upload("d/0").await,
            fixture.spool_upload("d/other").await,
            fixture.spool_upload("d/new").await,
        ];
        let guard = Some(killed.fetch_view().await.unwrap().get_guard());
        let late_entry = fixture.delay_entry(&killed, Write { guard, ..build_write("d/1") }, Some(5)).await;
        fixture.put_files(&paths).await;
        fixture.compact_log().await;
        fixture.save_entry(late_entry).await;
        for (spooled, number) in spooled.into_iter().zip(2..) {
            assert_eq!(fixture.resume_upload(spooled, number).await, number != 2);
        }
        assert_eq!((count_paths(&fixture, 1).await, list_history().await), (paths.len(), history));
        assert!(fixture.resume_upload(fixture.spool_upload("d/0").await, 6).await);
    }
}

#[tokio::test]
async fn killed_put_of_a_new_path_does_not_replace_a_later_spooled_upload() {
    let (fixture, directory) = (Fixture::new(), tempfile::tempdir().unwrap());
    add_file(&fixture.open_catalog_in(&directory), "d/new", &make_deal(2)).await;
    fixture.put_files(&["d/a"]).await;
    let spooled = fixture.spool_upload("d/new").await;
    fixture.put_files(&["d/a"]).await;
    fixture.open_catalog_in(&directory).publish_changes().await.unwrap();
    assert!(fixture.resume_upload(spooled, 3).await);
    fixture.assert_listing("d/a=1 d/new=3").await;
}

#[tokio::test]
async fn atomic_write_changes_all_of_its_paths_or_none() {
    for (path_count, is_atomic, is_conditional) in
        [2, 1000].into_iter().flat_map(|count| (0..4).map(move |bits| (count, bits & 1 > 0, bits & 2 > 0)))
    {
        let (fixture, paths) = (Fixture::new(), &list_many_paths()[..path_count]);
        let catalog = fixture.open_catalog();
        let guard = is_conditional.then_some(catalog.fetch_view().await.unwrap().get_guard());
        let write = catalog.begin_write(Write { guard, is_atomic, ..build_change(paths, 1).into() });
        catalog.get_first_attempt(&write).await;
        write_file(&fixture.open_catalog(), "d/1", 2).await;
        assert_eq!(catalog.apply_write(&write, None).await.unwrap(), !is_conditional);
        assert_eq!([b"d/0", b"d/1"].map(|path| write.is_refused(path)), [is_conditional && is_atomic, is_conditional]);
        let expected = if !is_conditional {
            path_count
        } else if is_atomic {
            0
        } else {
            path_count - 1
        };
        for _ in 0..2 {
            assert_eq!((count_paths(&fixture, 1).await, fixture.count_versions(1).await), (expected, path_count));
            fixture.compact_log().await;
        }
    }
}

#[tokio::test]
async fn rejected_version_was_never_current() {
    let fixture = Fixture::new();
    fixture.store.0.lock().deals.extend([1, 2, 3].map(make_deal));
    let (entry, catalog) =
        (fixture.delay_entry(&fixture.open_catalog(), build_write("a"), Some(1)).await, fixture.open_catalog());
    write_file(&catalog, "a", 2).await;
    fixture.save_entry(entry).await;
    write_file(&catalog, "a", 3).await;
    let view = catalog.fetch_view().await.unwrap();
    let time_ms = view.find_file(&make_deal(1).file_id).await.unwrap().rejected_versions[0].modified_at_ms;
    assert_eq!(list_sizes(&view.rewind_tree(&catalog, b"", time_ms).await.unwrap(), "").await, [("a".into(), 2)]);
}

#[tokio::test]
async fn late_rule_overrides_no_later_rule_of_another_path() {
    let (fixture, [mut stop, mut resume]) = (Fixture::new(), <[Change; 2]>::default());
    stop.set_renewal(b"land", false);
    resume.set_renewal(b"land/deeds", true);
    let (entry, catalog) =
        (fixture.delay_entry(&fixture.open_catalog(), stop.into(), None).await, fixture.open_catalog());
    catalog.apply_write(&catalog.begin_write(resume.into()), None).await.unwrap();
    fixture.save_entry(entry).await;
    let rules = catalog.fetch_view().await.unwrap().read_renewal_rules().await;
    assert_eq!(Vec::from_iter(rules.0.into_keys()), [b"land/deeds"]);
}

#[tokio::test]
async fn put_is_not_skipped_while_a_later_entry_is_unreachable() {
    let fixture = Fixture::new();
    fixture.publish_file("a", &make_deal(1)).await;
    write_file(&fixture.open_catalog(), "a", 2).await;
    let entry_id = fixture.store.0.lock().entries[1].leaves.entry.file_id;
    fixture.store.0.lock().unavailable_ids.insert(entry_id);
    fixture.put_files(&["a"]).await;
    fixture.store.0.lock().unavailable_ids.clear();
    fixture.assert_listing("a=1").await;
}

#[tokio::test]
async fn put_is_not_skipped_because_stale_nodes_report_its_earlier_content() {
    let fixture = Fixture::new();
    fixture.publish_file("a", &make_deal(1)).await;
    let stale_state = fixture.store.read_account(&fixture.account, 0).await.unwrap();
    write_file(&fixture.open_catalog(), "a", 2).await;
    fixture.store.0.lock().stale_state = Some(stale_state);
    fixture.put_files(&["a"]).await;
    fixture.assert_listing("a=1").await;
}

#[tokio::test(start_paused = true)]
async fn write_is_not_acknowledged_or_repeated_while_its_result_is_unreachable() {
    let fixture = Fixture::new();
    let catalog = fixture.open_catalog();
    let write = catalog.begin_write(build_write("a"));
    catalog.get_first_attempt(&write).await;
    write_file(&fixture.open_catalog(), "a", 1).await;
    let entry_id = fixture.store.0.lock().entries[0].leaves.entry.file_id;
    fixture.store.0.lock().unavailable_ids.insert(entry_id);
    let mut result = Box::pin(catalog.apply_write(&write, Some(make_deal(2))));
    tokio::time::timeout(Duration::from_secs(60), &mut result).await.unwrap_err();
    assert_eq!(fixture.store.0.lock().entries.len(), 2);
    fixture.store.0.lock().unavailable_ids.clear();
    assert!(result.await.unwrap());
    fixture.assert_listing("a=2").await;
}

#[tokio::test]
async fn named_write_reads_no_checkpoint() {
    let fixture = Fixture::new();
    fixture.publish_file("a", &make_deal(1)).await;
    let byte_count = fixture.store.0.lock().read_byte_count;
    write_file(&fixture.open_catalog(), "a", 2).await;
    assert_eq!(fixture.store.0.lock().read_byte_count, byte_count);
}
