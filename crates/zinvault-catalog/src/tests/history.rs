//! Earlier states and expiry.

use super::*;
use crate::time::get_current_time_ms;

#[tokio::test]
async fn rewound_view_has_the_version_of_each_time() {
    let (fixture, mut change) = (Fixture::new(), Change::default());
    fixture.store.0.lock().deals.extend([1, 2, 4].map(make_deal));
    for (path, number, time_ms) in [("a", 1, 10), ("a", 2, 20), ("a", 1, 40), ("a", 3, 50), ("a", 4, 60), ("ab", 5, 1)]
    {
        change.set_entry(&Entry::new(path.into(), &make_deal(number), Attributes::default(), time_ms));
    }
    [30, 70].into_iter().for_each(|time_ms| change.remove_entry(b"a", time_ms));
    change.add_record(b"Nversion2".into(), 80, 0, &None::<()>);
    let catalog = fixture.open_catalog();
    catalog.apply_change(change).await.unwrap();
    let view = catalog.fetch_view().await.unwrap();
    assert_eq!(Vec::from_iter(view.list_deletions().await.iter().map(|it| it.modified_at_ms)), [30, 70, 80]);
    let sizes = [None, Some(1), Some(2), None, Some(1), None, Some(4), None];
    for time_ms in 0..80 {
        let expected = Vec::from_iter(sizes[time_ms as usize / 10].map(|size| ("a".to_owned(), size)));
        assert_eq!(
            list_sizes(&view.rewind_tree(&catalog, b"a", time_ms).await.unwrap(), "").await,
            expected,
            "{time_ms}"
        );
    }
    fixture.store.0.lock().unavailable_ids.insert(make_deal(2).file_id);
    assert!(view.rewind_tree(&catalog, b"a", 20).await.is_err());
}

#[tokio::test]
async fn manifest_entries_get_the_terms_of_their_deals() {
    let (fixture, deal) = (Fixture::new(), DealEntry { recorded_at_ms: 1 << 40, ..make_deal(2) });
    fixture.publish_manifest(&[("dropped", 1), ("stored", 2), ("unreachable", 3)]).await;
    fixture.publish_file("version3", &make_deal(4)).await;
    fixture.store.0.lock().deals.push(deal);
    fixture.store.0.lock().unavailable_ids.insert(make_deal(3).file_id);
    let view = fixture.open_catalog().fetch_view().await.unwrap().with_manifest_terms();
    let mut cursor = view.list_entries(b"");
    for expected in [true, false, false, false] {
        assert_eq!(cursor.read_entry().await.unwrap().is_expired(get_current_time_ms()), expected);
    }
    let entry = view.find_entry(b"stored").await.unwrap();
    assert_eq!((entry.modified_at_ms, entry.expires_at_ms), (deal.recorded_at_ms, Some(deal.expires_at_ms)));
}

#[tokio::test]
async fn expired_catalog_differs_from_an_unused_account() {
    let fixture = Fixture::new();
    let is_expired = async || fixture.open_catalog().fetch_view().await.unwrap().check_unexpired().await.is_err();
    assert!(!is_expired().await);
    fixture.publish_file("a", &make_deal(1)).await;
    assert!(!is_expired().await);
    fixture.store.0.lock().files.clear();
    assert!(is_expired().await);
    fixture.publish_file("b", &make_deal(2)).await;
    assert!(!is_expired().await);
}

#[tokio::test]
async fn content_that_returns_to_its_path_before_version_3_keeps_its_first_time() {
    let fixture = Fixture::with_log(false);
    fixture.store.0.lock().deals.extend([1, 2, 3].map(make_deal));
    let (catalog, versions) = (fixture.open_catalog(), [(1, 10), (2, 20), (3, 30), (2, 40)]);
    for (number, time_ms) in versions {
        super::log::add_timed_file(&catalog, "deed", number, time_ms).await;
        catalog.publish_changes().await.unwrap();
    }
    fixture.store.0.lock().lacks_log = false;
    let view = fixture.open_catalog().fetch_view().await.unwrap();
    for (number, time_ms) in versions {
        assert_eq!(
            list_sizes(&view.rewind_tree(&catalog, b"", time_ms + 5).await.unwrap(), "").await,
            [("deed".into(), number)]
        );
    }
    assert_eq!(view.find_file(&make_deal(2).file_id).await.unwrap().history.len(), 2);
}

#[tokio::test]
async fn head_that_is_not_found_early_in_its_term_makes_the_view_incomplete() {
    let fixture = Fixture::new();
    fixture.store.0.lock().min_term_ms = 3_600_000;
    let head_id = fixture.publish_file("a", &make_deal(1)).await;
    super::log::write_file(&fixture.open_catalog(), "b", 2).await;
    fixture.store.0.lock().files.remove(&head_id);
    assert_eq!(fixture.describe_catalog().await, "b=2!");
}

#[tokio::test]
async fn overwritten_deletion_of_version_2_is_found_in_earlier_heads_or_reported() {
    let fixture = Fixture::with_log(false);
    fixture.store.0.lock().deals.extend([1, 2].map(make_deal));
    let (catalog, mut deletion) = (fixture.open_catalog(), Change::default());
    super::log::add_timed_file(&catalog, "deed", 1, 10).await;
    catalog.publish_changes().await.unwrap();
    deletion.add_record(b"Ndeed".into(), 20, 0, &None::<()>);
    catalog.apply_change(deletion).await.unwrap();
    catalog.publish_changes().await.unwrap();
    let deleting_head_id = catalog.get_local_view().revision_id().unwrap();
    super::log::add_timed_file(&catalog, "deed", 2, 30).await;
    catalog.publish_changes().await.unwrap();
    fixture.store.0.lock().lacks_log = false;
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

#[tokio::test]
async fn unnamed_put_gets_a_path_only_if_its_bytes_have_none() {
    let (fixture, unnamed_path) = (Fixture::new(), format!("unnamed/{}", make_deal(1).file_id));
    let catalog = fixture.open_catalog();
    for number in [1, 2] {
        fixture.publish_file("draft", &make_deal(number)).await;
    }
    for (number, has_path) in [(2, true), (1, false), (1, true)] {
        let change = catalog.fetch_view().await.unwrap().describe_upload(&make_deal(number), Naming::default()).await;
        assert_eq!(change.is_empty(), has_path, "file {number}");
        catalog.apply_change(change).await.unwrap();
        catalog.publish_changes().await.unwrap();
    }
    assert_eq!(fixture.describe_catalog().await, format!("draft=2 {unnamed_path}=1"));
}
