//! Commits that are resumed by another process, or that meet an incomplete catalog.

use super::super::tree::PROVISIONAL_TIME_FLAG;
use super::log::{HOUR_MS, add_timed_file, write_file};
use super::*;

/// Ends the process of `catalog`, during its commit if `is_frozen` and otherwise before it.
async fn kill_writer(catalog: Catalog, is_frozen: bool) {
    if is_frozen {
        catalog.outbox.freeze_batch().await;
    }
}

/// Copies the outbox logs of `source`, as a backup does.
pub(super) fn copy_outbox(source: &TempDir, target: &TempDir) {
    for entry in source.path().read_dir().unwrap().map(Result::unwrap).filter(|entry| entry.path().is_file()) {
        let path = target.path().join(entry.file_name());
        if !path.exists() {
            std::fs::copy(entry.path(), path).unwrap();
        }
    }
}

/// Adds `records/deed` and a path of its own for the local directory `number`.
async fn add_claimed_files(catalog: &Catalog, number: u64) -> Arc<NameClaim> {
    let (origin, mut change) = (Origin::LocalPath(number), Change::default());
    for path in ["records/deed".into(), format!("records/{number}")] {
        let attributes = Attributes { origin, ..Attributes::default() };
        change.set_entry(&Entry::new(path.into(), &make_deal(number), attributes, PROVISIONAL_TIME_FLAG));
    }
    catalog.apply_change(change).await.unwrap();
    catalog.claim_name(b"records", origin)
}

async fn add_rule(catalog: &Catalog, path: &str, is_renewed: bool, time_ms: u64) {
    let mut change = Change::default();
    change.set_renewal(path.as_bytes(), is_renewed, time_ms);
    catalog.fetch_view().await.unwrap();
    catalog.apply_change(change).await.unwrap();
}

async fn is_renewed(fixture: &Fixture, path: &str) -> bool {
    let rules = fixture.open_catalog().fetch_view().await.unwrap().read_renewal_rules().await;
    let versions = vec![PathVersion { path: path.into(), modified_at_ms: 0 }];
    rules.is_renewed(&ListedFile { versions, ..ListedFile::default() })
}

#[tokio::test]
async fn killed_put_with_a_fast_clock_replaces_only_what_it_has_seen() {
    for (has_log, is_frozen) in [(true, false), (true, true), (false, false), (false, true)] {
        let (fixture, directory) = (Fixture::with_log(has_log), tempfile::tempdir().unwrap());
        let killed = fixture.open_catalog_in(&directory);
        for path in ["a", "b"] {
            fixture.publish_file(path, &make_deal(1)).await;
            killed.fetch_view().await.unwrap();
            add_timed_file(&killed, path, 2, compute_next_time(None) + HOUR_MS).await;
        }
        kill_writer(killed, is_frozen).await;
        write_file(&fixture.open_catalog(), "a", 3).await;
        let resumed = fixture.open_catalog_in(&directory);
        resumed.publish_changes().await.unwrap();
        fixture.assert_listing("a=3 b=2").await;
        let file = resumed.fetch_view().await.unwrap().find_file(&make_deal(2).file_id).await.unwrap();
        assert_eq!(file.history.len(), 2, "the superseded write is an earlier version");
    }
}

#[tokio::test]
async fn renewal_does_not_publish_the_superseded_name_of_a_killed_put() {
    let (fixture, directory) = (Fixture::new(), tempfile::tempdir().unwrap());
    fixture.publish_file("a", &make_deal(1)).await;
    let killed = fixture.open_catalog_in(&directory);
    add_file(&killed, "a", &make_deal(2)).await;
    kill_writer(killed, true).await;
    write_file(&fixture.open_catalog(), "a", 3).await;
    let renewer = fixture.open_catalog_in(&directory);
    let view = renewer.fetch_view().await.unwrap();
    assert_eq!(list_sizes(&view, "").await, [("a".into(), 3)]);
    let renewal = DealEntry { sequence: 1, height: 100, ..make_deal(1) };
    renewer.apply_change(view.describe_renewal(&renewal).await).await.unwrap();
    renewer.publish_changes().await.unwrap();
    fixture.assert_listing("a=3").await;
}

#[tokio::test]
async fn killed_rule_follows_earlier_rules_and_precedes_later_ones() {
    for (is_frozen, is_same_directory) in [(true, false), (true, true), (false, false), (false, true)] {
        let (fixture, directory) = (Fixture::new(), tempfile::tempdir().unwrap());
        let killed = fixture.open_catalog_in(&directory);
        add_rule(&killed, "land/maps", false, compute_next_time(None)).await;
        killed.publish_changes().await.unwrap();
        add_rule(&killed, "land", true, compute_next_time(None) + HOUR_MS).await;
        kill_writer(killed, is_frozen).await;
        let later = if is_same_directory { fixture.open_catalog_in(&directory) } else { fixture.open_catalog() };
        add_rule(&later, "land/deeds", false, compute_next_time(None)).await;
        later.publish_changes().await.unwrap();
        fixture.open_catalog_in(&directory).publish_changes().await.unwrap();
        assert!(is_renewed(&fixture, "land/maps").await);
        assert!(!is_renewed(&fixture, "land/deeds").await);
    }
}

#[tokio::test]
async fn outbox_without_guard_records_replaces_no_value() {
    for is_frozen in [false, true] {
        let (fixture, directory) = (Fixture::new(), tempfile::tempdir().unwrap());
        let (killed, mut change) = (fixture.open_catalog_in(&directory), Change::default());
        for path in ["a", "b"] {
            let time_ms = compute_next_time(None) + HOUR_MS;
            change.set_entry(&Entry::new(path.into(), &make_deal(1), Attributes::default(), time_ms));
        }
        killed.outbox.append_records(change.0, Vec::new()).await.unwrap();
        kill_writer(killed, is_frozen).await;
        write_file(&fixture.open_catalog(), "a", 2).await;
        fixture.open_catalog_in(&directory).publish_changes().await.unwrap();
        fixture.assert_listing("a=2 b=1").await;
    }
}

#[tokio::test]
async fn adopted_changes_wait_for_an_unreachable_entry_and_block_no_other_commit() {
    for is_frozen in [false, true] {
        let (fixture, directory) = (Fixture::new(), tempfile::tempdir().unwrap());
        let killed = fixture.open_catalog_in(&directory);
        for path in ["a", "b"] {
            add_timed_file(&killed, path, 1, compute_next_time(None) + HOUR_MS).await;
        }
        kill_writer(killed, is_frozen).await;
        write_file(&fixture.open_catalog(), "a", 2).await;
        let entry_id = fixture.store.0.lock().entries[0].leaves.entry.file_id;
        fixture.store.0.lock().unavailable_ids.insert(entry_id);
        let resumed = fixture.open_catalog_in(&directory);
        add_file(&resumed, "c", &make_deal(3)).await;
        resumed.publish_changes().await.unwrap();
        drop(resumed);
        fixture.store.0.lock().unavailable_ids.clear();
        assert_eq!(fixture.describe_catalog().await, "a=2 c=3");
        fixture.open_catalog_in(&directory).publish_changes().await.unwrap();
        fixture.assert_listing("a=2 b=1 c=3").await;
    }
}

#[tokio::test(start_paused = true)]
async fn entry_that_is_saved_while_a_resumed_commit_stores_its_files_stays_current() {
    let (fixture, directory) = (Fixture::new(), tempfile::tempdir().unwrap());
    let killed = fixture.open_catalog_in(&directory);
    add_file(&killed, "a", &make_deal(1)).await;
    kill_writer(killed, true).await;
    fixture.store.0.lock().write_delay = Duration::from_secs(1);
    let write_during_commit = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        fixture.store.0.lock().write_delay = Duration::ZERO;
        write_file(&fixture.open_catalog(), "a", 2).await;
    };
    let resumed = fixture.open_catalog_in(&directory);
    tokio::join!(resumed.publish_changes(), write_during_commit).0.unwrap();
    fixture.assert_listing("a=2").await;
}

#[tokio::test(start_paused = true)]
async fn entry_that_is_saved_just_before_a_resumed_commit_is_recorded_stays_current() {
    let (fixture, directory) = (Fixture::new(), tempfile::tempdir().unwrap());
    let killed = fixture.open_catalog_in(&directory);
    for path in ["a", "b"] {
        add_file(&killed, path, &make_deal(1)).await;
    }
    kill_writer(killed, true).await;
    fixture.store.0.lock().submission_delay = Duration::from_secs(2);
    let write_during_submission = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        write_file(&fixture.open_catalog(), "a", 2).await;
    };
    let resumed = fixture.open_catalog_in(&directory);
    tokio::join!(resumed.publish_changes(), write_during_submission).0.unwrap();
    fixture.assert_listing("a=2 b=1").await;
}

#[tokio::test(start_paused = true)]
async fn entry_before_a_resumed_commit_stays_current_after_a_second_kill() {
    for case_index in 0..8 {
        let [is_frozen, is_version3, has_fast_clock] = [1, 2, 4].map(|bit| case_index & bit > 0);
        let (fixture, directory) = (Fixture::new(), tempfile::tempdir().unwrap());
        fixture.store.0.lock().lacks_exclusive_commits = is_version3;
        let killed = fixture.open_catalog_in(&directory);
        for path in ["a", "b"] {
            add_timed_file(&killed, path, 1, compute_next_time(None) + u64::from(has_fast_clock) * HOUR_MS).await;
        }
        kill_writer(killed, is_frozen).await;
        fixture.store.0.lock().submission_delay = Duration::from_secs(2);
        let write_during_submission = async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            write_file(&fixture.open_catalog(), "a", 2).await;
            fixture.store.0.lock().write_delay = Duration::from_secs(10);
        };
        let resumed = fixture.open_catalog_in(&directory);
        let publication = tokio::time::timeout(Duration::from_secs(3), resumed.publish_changes());
        tokio::join!(publication, write_during_submission).0.unwrap_err();
        drop(resumed);
        assert!(fixture.describe_catalog().await.starts_with("a=2"), "case {case_index}");
        fixture.open_catalog_in(&directory).publish_changes().await.unwrap();
        fixture.assert_listing("a=2 b=1").await;
    }
}

#[tokio::test]
async fn restored_outbox_of_a_published_change_serves_and_publishes_no_old_version() {
    for is_frozen in [false, true] {
        let (fixture, directories) = (Fixture::new(), [(); 2].map(|()| tempfile::tempdir().unwrap()));
        let catalog = fixture.open_catalog_in(&directories[0]);
        add_timed_file(&catalog, "a", 1, compute_next_time(None) + HOUR_MS).await;
        if is_frozen {
            catalog.outbox.freeze_batch().await;
        }
        copy_outbox(&directories[0], &directories[1]);
        catalog.publish_changes().await.unwrap();
        write_file(&catalog, "a", 2).await;
        let restored = fixture.open_catalog_in(&directories[1]);
        assert_eq!(list_sizes(&restored.fetch_view().await.unwrap(), "").await, [("a".into(), 2)]);
        restored.publish_changes().await.unwrap();
        fixture.assert_listing("a=2").await;
    }
}

#[tokio::test]
async fn state_guard_fails_only_after_a_later_change_of_its_path() {
    let fixture = Fixture::new();
    let catalog = fixture.open_catalog();
    fixture.publish_file("a", &make_deal(1)).await;
    let view = fixture.open_catalog().fetch_view().await.unwrap();
    write_file(&fixture.open_catalog(), "b", 2).await;
    for (path, is_applied) in [("a", true), ("b", false), ("c", true)] {
        let (_, guard) = view.find_entry_with_state_guard(path.as_bytes()).await;
        let write = Write { guard, ..Naming { path: Some(path.into()), ..Naming::default() }.into() };
        assert_eq!(catalog.apply_write(&catalog.begin_write(write), Some(make_deal(3))).await.unwrap(), is_applied);
    }
    fixture.assert_listing("a=3 b=2 c=3").await;
}

#[tokio::test]
async fn killed_put_does_not_replace_a_later_put_of_the_unchanged_content() {
    for is_frozen in [false, true] {
        let (fixture, directory) = (Fixture::new(), tempfile::tempdir().unwrap());
        fixture.publish_file("a", &make_deal(1)).await;
        let killed = fixture.open_catalog_in(&directory);
        add_file(&killed, "a", &make_deal(2)).await;
        kill_writer(killed, is_frozen).await;
        fixture.publish_file("a", &make_deal(1)).await;
        fixture.open_catalog_in(&directory).publish_changes().await.unwrap();
        fixture.assert_listing("a=1").await;
    }
}

#[tokio::test]
async fn repeated_put_is_free_unless_an_open_intent_covers_its_path() {
    let (fixture, directory) = (Fixture::new(), tempfile::tempdir().unwrap());
    let is_free = async |path| {
        let paid_credits = fixture.store.0.lock().paid_credits;
        fixture.publish_file(path, &make_deal(1)).await;
        fixture.store.0.lock().paid_credits == paid_credits
    };
    for path in ["land/a", "land/b", "land/c", "maps/a"] {
        assert!(!is_free(path).await);
    }
    add_file(&fixture.open_catalog_in(&directory), "land/a", &make_deal(2)).await;
    assert!(is_free("maps/a").await);
    assert_eq!([is_free("land/b").await, is_free("land/b").await], [false, true]);
    fixture.open_catalog_in(&directory).publish_changes().await.unwrap();
    assert!(is_free("land/c").await);
}

#[tokio::test(start_paused = true)]
async fn killed_put_whose_intent_was_not_saved_replaces_nothing() {
    let (fixture, directory) = (Fixture::new(), tempfile::tempdir().unwrap());
    fixture.publish_file("a", &make_deal(1)).await;
    fixture.store.0.lock().write_delay = Duration::from_millis(HOUR_MS);
    add_file(&fixture.open_catalog_in(&directory), "a", &make_deal(2)).await;
    fixture.store.0.lock().write_delay = Duration::ZERO;
    fixture.publish_file("a", &make_deal(1)).await;
    fixture.open_catalog_in(&directory).publish_changes().await.unwrap();
    assert_eq!(fixture.describe_catalog().await, "a=1");
}

#[tokio::test]
async fn put_is_not_skipped_while_a_later_entry_is_unreachable() {
    let fixture = Fixture::new();
    fixture.publish_file("a", &make_deal(1)).await;
    write_file(&fixture.open_catalog(), "a", 2).await;
    let entry_id = fixture.store.0.lock().entries[0].leaves.entry.file_id;
    fixture.store.0.lock().unavailable_ids.insert(entry_id);
    fixture.publish_file("a", &make_deal(1)).await;
    fixture.store.0.lock().unavailable_ids.clear();
    fixture.assert_listing("a=1").await;
}

#[tokio::test]
async fn rotation_while_the_head_is_unreachable_loses_no_name() {
    for has_log in [false, true] {
        let (fixture, new_keyring) = (Fixture::with_log(has_log), Keyring::from_seed(&[2; 32]));
        let head_id = fixture.publish_file("a", &make_deal(1)).await;
        fixture.store.0.lock().unavailable_ids.insert(head_id);
        assert_eq!(fixture.open_catalog().rotate_key(&new_keyring).await.is_ok(), has_log);
        fixture.store.0.lock().unavailable_ids.clear();
        fixture.open_catalog().rotate_key(&new_keyring).await.unwrap();
        let rotated = Fixture { account: AccountKey::new(new_keyring, Some(fixture.account.id)), ..fixture };
        assert_eq!(rotated.describe_catalog().await, "a=1");
    }
}

#[tokio::test]
async fn commit_that_would_hide_another_local_path_lists_none_of_its_names() {
    let fixture = Fixture::new();
    let catalogs = [fixture.open_catalog(), fixture.open_catalog()];
    let mut claims = Vec::new();
    for (catalog, number) in catalogs.iter().zip(1..) {
        claims.push(add_claimed_files(catalog, number).await);
    }
    for catalog in &catalogs {
        catalog.publish_changes().await.unwrap();
    }
    assert_eq!((claims[0].is_revoked(), claims[1].is_revoked()), (false, true));
    fixture.assert_listing("records/1=1 records/deed=1").await;
}

#[tokio::test]
async fn name_that_is_taken_while_the_head_is_unreachable_hides_no_other_local_path() {
    let separate_listing = "records/1=1 records/deed=1 records~2/2=2 records~2/deed=2";
    for (number, expected) in [(1, "records/1=1 records/deed=1"), (2, separate_listing)] {
        let fixture = Fixture::new();
        for number in [1, number] {
            let catalog = fixture.open_catalog();
            let _claim = add_claimed_files(&catalog, number).await;
            catalog.publish_changes().await.unwrap();
            let head_id = catalog.get_local_view().revision_id().unwrap();
            fixture.store.0.lock().unavailable_ids.insert(head_id);
        }
        fixture.store.0.lock().unavailable_ids.clear();
        assert_eq!(fixture.describe_catalog().await, expected);
        fixture.publish_file("z", &make_deal(3)).await;
        assert_eq!(fixture.describe_catalog().await, format!("{expected} z=3"));
    }
}

#[tokio::test(start_paused = true)]
async fn resumed_commit_with_a_refund_pays_once() {
    let (fixture, directory) = (Fixture::new(), tempfile::tempdir().unwrap());
    let (killed, mut refund) = (fixture.open_catalog_in(&directory), Change::default());
    add_file(&killed, "a", &make_deal(1)).await;
    refund.add_refund(&make_deal(2));
    killed.outbox.insert_records(refund.0);
    fixture.store.0.lock().write_delay = Duration::from_secs(1);
    tokio::time::timeout(Duration::from_millis(500), killed.publish_changes()).await.unwrap_err();
    drop(killed);
    let paid_credits = fixture.store.0.lock().paid_credits;
    fixture.open_catalog_in(&directory).publish_changes().await.unwrap();
    assert_eq!(fixture.store.0.lock().paid_credits, paid_credits);
}

#[tokio::test]
async fn put_is_not_skipped_because_stale_nodes_report_its_earlier_content() {
    let fixture = Fixture::new();
    fixture.publish_file("a", &make_deal(1)).await;
    let stale_state = fixture.store.read_account(&fixture.account, 0).await.unwrap();
    write_file(&fixture.open_catalog(), "a", 2).await;
    fixture.store.0.lock().stale_state = Some(stale_state);
    fixture.publish_file("a", &make_deal(1)).await;
    fixture.store.0.lock().stale_state = None;
    fixture.assert_listing("a=1").await;
}

#[tokio::test(start_paused = true)]
async fn put_of_many_roots_waits_for_two_intents_that_cover_them_all() {
    let (fixture, directory) = (Fixture::new(), tempfile::tempdir().unwrap());
    let paths = ["a", "b", "c", "d", "e"];
    for path in paths {
        fixture.publish_file(path, &make_deal(1)).await;
    }
    let (killed, entry_count) = (fixture.open_catalog_in(&directory), fixture.store.0.lock().entries.len());
    let view = killed.fetch_view().await.unwrap();
    for path in paths {
        let (time_ms, mut change) = (compute_next_time(None), Change::default());
        assert!(view.find_entry(path.as_bytes()).await.is_some());
        change.set_entry(&Entry::new(path.into(), &make_deal(2), Attributes::default(), time_ms));
        killed.apply_change(change).await.unwrap();
    }
    assert_eq!(fixture.store.0.lock().entries.len() - entry_count, 2);
    drop((view, killed));
    for path in paths {
        fixture.publish_file(path, &make_deal(1)).await;
    }
    fixture.open_catalog_in(&directory).publish_changes().await.unwrap();
    assert_eq!(fixture.describe_catalog().await, "a=1 b=1 c=1 d=1 e=1");
}

#[tokio::test]
async fn intent_of_a_postponed_change_stays_open() {
    for is_frozen in [false, true] {
        let (fixture, directory) = (Fixture::new(), tempfile::tempdir().unwrap());
        fixture.publish_file("a", &make_deal(1)).await;
        let killed = fixture.open_catalog_in(&directory);
        add_file(&killed, "a", &make_deal(2)).await;
        kill_writer(killed, is_frozen).await;
        write_file(&fixture.open_catalog(), "b", 3).await;
        let entry_id = fixture.store.0.lock().entries.last().unwrap().leaves.entry.file_id;
        fixture.store.0.lock().unavailable_ids.insert(entry_id);
        fixture.open_catalog_in(&directory).publish_changes().await.unwrap();
        fixture.store.0.lock().unavailable_ids.clear();
        fixture.publish_file("a", &make_deal(1)).await;
        fixture.open_catalog_in(&directory).publish_changes().await.unwrap();
        fixture.assert_listing("a=1 b=3").await;
    }
}

#[tokio::test]
async fn resumed_write_recognizes_its_entry_after_an_earlier_guarded_write() {
    let fixture = Fixture::new();
    let (killed, naming) = (fixture.open_catalog(), Naming { path: Some("a".into()), ..Naming::default() });
    let guard = Some(killed.fetch_view().await.unwrap().find_guarded_entry(b"a").await.1);
    let _guarded_write = killed.begin_write(Write { guard, ..naming.clone().into() });
    let write = killed.begin_write(naming.into());
    let expected_entry = killed.start_entry(&write, None).unwrap();
    let resumed = fixture.open_catalog().resume_write(write.to_resumable());
    assert!(resumed.list_original_forms().any(|it| killed.encrypt_entry(it, None).unwrap() == expected_entry));
}
