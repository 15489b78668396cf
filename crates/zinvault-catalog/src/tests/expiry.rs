//! Writes and merges in a catalog of which a part has expired.

use super::log::{build_write, write_file};
use super::*;
use crate::time::{get_current_time_ms, set_current_time_ms};

const DAY_MS: u64 = 24 * 3_600_000;
const TERM_MS: u64 = 100 * DAY_MS;

impl Fixture {
    /// Advances the clock by `day_count` days, and drops the files that have expired by then.
    fn advance_days(&self, day_count: u64) {
        let (now_ms, state) = (get_current_time_ms() + day_count * DAY_MS, &mut *self.store.0.lock());
        set_current_time_ms(now_ms);
        (state.new_term_ms, state.min_term_ms) = (Some((now_ms, now_ms + TERM_MS)), TERM_MS);
        state.files.retain(|file_id, _| state.file_deals[file_id].expires_at_ms > now_ms);
    }
}

fn build_new_deal(number: u64) -> DealEntry {
    DealEntry { expires_at_ms: get_current_time_ms() + TERM_MS, ..make_deal(number) }
}

#[tokio::test]
async fn cached_expired_name_does_not_fail_a_guard() {
    for (is_committed, has_later_commit) in [(true, true), (true, false), (false, false)] {
        let fixture = Fixture::new();
        fixture.advance_days(0);
        match is_committed {
            true => drop(fixture.publish_file("a", &build_new_deal(1)).await),
            false => write_file(&fixture.open_catalog(), "a", 1).await,
        }
        let client = fixture.open_catalog();
        assert!(client.fetch_view().await.unwrap().find_entry(b"a").await.is_some());
        fixture.advance_days(90);
        if has_later_commit {
            fixture.publish_file("b", &build_new_deal(2)).await;
        }
        fixture.advance_days(20);
        let (gateway, mut spooled_writes) = (fixture.open_catalog(), Vec::new());
        for _ in 0..2 {
            let view = gateway.fetch_view().await.unwrap();
            let (entry, guard) = (view.find_entry(b"a").await, view.get_guard());
            assert_eq!(entry, None);
            spooled_writes.push(
                gateway.get_first_attempt(&gateway.begin_write(Write { guard: Some(guard), ..build_write("a") })).await,
            );

            fixture.advance_days(1);
            write_file(&gateway, "c", 3).await;
        }
        for (write, number) in spooled_writes.into_iter().zip(4..) {
            let is_applied = gateway.apply_write(&gateway.resume_write(write), Some(make_deal(number))).await.unwrap();
            assert_eq!(is_applied, number == 4);
        }
        assert_eq!(list_sizes(&client.fetch_view().await.unwrap(), "a").await, [("a".into(), 4)]);
    }
}

#[tokio::test]
async fn merge_keeps_the_hidden_name_that_replaced_a_live_version() {
    let fixture = Fixture::new();
    fixture.advance_days(0);
    let (first_deal, catalog) = (build_new_deal(1), fixture.open_catalog());
    fixture.publish_file("order", &first_deal).await;
    fixture.advance_days(30);
    // The further files put this run into a tier that the others are not merged with.
    for number in 100..400 {
        add_file(&catalog, &format!("scans/{number}"), &build_new_deal(number)).await;
    }
    add_file(&catalog, "order", &build_new_deal(2)).await;
    catalog.commit_changes().await;
    catalog.apply_write(&catalog.begin_write(build_write("order")), Some(first_deal)).await.unwrap();
    fixture.advance_days(80);
    for number in 3..30 {
        fixture.publish_file("other", &build_new_deal(number)).await;
        let view = fixture.open_catalog().fetch_view().await.unwrap();
        assert_ne!(view.find_entry(b"order").await.map(|entry| entry.digest.size), Some(2));
    }
    assert!(catalog.fetch_view().await.unwrap().sources.runs.iter().any(|run| run.is_tombstone()));
}

#[tokio::test]
async fn unchanged_put_does_not_hide_the_expiry_of_the_catalog() {
    let fixture = Fixture::new();
    let is_expired = async || fixture.open_catalog().fetch_view().await.unwrap().check_unexpired().await.is_err();
    for day_count in [0, 30] {
        fixture.advance_days(day_count);
        fixture.put_files(&["a"]).await;
    }
    assert!(!is_expired().await);
    fixture.advance_days(80);
    assert!(is_expired().await);
    write_file(&fixture.open_catalog(), "b", 2).await;
    assert!(!is_expired().await);
}

/// Stores the files 1, 2, 3 and 4 at `order`, at the returned times. Only the commit of file 2 has expired, and the
/// bytes of file 1 have a new deal.
async fn store_versions_around_an_expired_commit(fixture: &Fixture) -> Vec<u64> {
    let (mut times, mut head_ids) = (Vec::new(), Vec::new());
    for (number, day_count) in [(1, 0), (2, 10), (3, 80), (4, 1)] {
        fixture.advance_days(day_count);
        times.push(get_current_time_ms());
        head_ids.push(fixture.publish_file("order", &build_new_deal(number)).await);
    }
    fixture.store.0.lock().file_deals.get_mut(&head_ids[0]).unwrap().expires_at_ms += TERM_MS;
    fixture.advance_days(30);
    fixture.store.0.lock().deals.extend([1, 3, 4].map(build_new_deal));
    assert!(!fixture.store.0.lock().files.contains_key(&head_ids[1]));
    times
}

#[tokio::test]
async fn earlier_state_lacks_a_version_that_an_expired_commit_may_have_replaced() {
    let fixture = Fixture::new();
    let (times, catalog) = (store_versions_around_an_expired_commit(&fixture).await, fixture.open_catalog());
    let view = catalog.fetch_view().await.unwrap();
    assert!(view.has_expired_part().await);
    for (time_ms, expected) in times[1..].iter().zip([None, Some(3), Some(4)]) {
        let earlier_view = view.rewind_tree(&catalog, b"", time_ms + 1000).await.unwrap();
        assert_eq!(earlier_view.find_entry(b"order").await.map(|entry| entry.digest.size), expected);
    }
}

#[tokio::test]
async fn earlier_state_has_a_version_beyond_its_first_term_while_the_catalog_is_stored() {
    let (fixture, deal) = (Fixture::new(), DealEntry { expires_at_ms: 1, ..make_deal(1) });
    let (catalog, time_ms) = (fixture.open_catalog(), get_current_time_ms() + DAY_MS);
    fixture.publish_file("order", &deal).await;
    fixture.advance_days(2);
    fixture.publish_file("order", &build_new_deal(2)).await;
    fixture.store.0.lock().deals.push(build_new_deal(1));
    let view = catalog.fetch_view().await.unwrap();
    assert!(!view.has_expired_part().await);
    assert_eq!(list_sizes(&view.rewind_tree(&catalog, b"", time_ms).await.unwrap(), "").await, [("order".into(), 1)]);
}

#[tokio::test]
#[should_panic(expected = "known issue: the versions of an expired commit are missing")]
async fn version_of_an_expired_commit_stays_listed() {
    let fixture = Fixture::new();
    store_versions_around_an_expired_commit(&fixture).await;
    let view = fixture.open_catalog().fetch_view().await.unwrap();
    assert!(view.find_file(&make_deal(1).file_id).await.is_some());
    let file = view.find_file(&make_deal(2).file_id).await;
    assert!(file.is_some(), "known issue: the versions of an expired commit are missing");
}

#[tokio::test]
async fn key_rotation_does_not_hide_the_expiry_of_the_catalog() {
    // The rotation precedes or follows the expiry on day 100, and absorbs an entry that only keeps a path.
    for rotation_day in [50, 110] {
        let (fixture, new_keyring) = (Fixture::new(), Keyring::from_seed(&[2; 32]));
        fixture.advance_days(0);
        fixture.publish_file("a", &build_new_deal(1)).await;
        fixture.advance_days(rotation_day);
        let catalog = fixture.open_catalog();
        catalog.fetch_view().await.unwrap();
        let mut change = Change::default();
        change.keep_path(b"d/a");
        catalog.queue_change(change);
        catalog.rotate_key(&new_keyring).await.unwrap();
        let fixture = Fixture { account: AccountKey::new(new_keyring, Some(fixture.account.id)), ..fixture };
        let is_expired = async || fixture.open_catalog().fetch_view().await.unwrap().check_unexpired().await.is_err();
        assert_eq!(is_expired().await, rotation_day > 100);
        fixture.advance_days(120 - rotation_day);
        assert!(is_expired().await, "rotation_day {rotation_day}");
        fixture.publish_file("b", &build_new_deal(2)).await;
        assert!(!is_expired().await);
    }
}
