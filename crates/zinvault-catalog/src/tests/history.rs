//! Earlier states and expiry.

use super::*;
use crate::time::get_current_time_ms;

#[tokio::test]
async fn rewound_view_has_the_version_of_each_time() {
    let (fixture, mut change) = (Fixture::new(), Change::default());
    fixture.store.0.lock().deals.extend([1, 2, 4].map(make_deal));
    for (path, number, time_ms) in [("a", 1, 10), ("a", 2, 20), ("a", 1, 40), ("a", 3, 50), ("a", 4, 60), ("ab", 5, 1)]
    {
        change.repeat_entry(&Entry::new(path.into(), &make_deal(number), Attributes::default(), time_ms));
    }
    [30, 70].into_iter().for_each(|time_ms| change.add_deletion(b"a", time_ms, None));
    change.add_record(b"Nversion2".into(), 80, 0, &None::<()>);
    let catalog = fixture.open_catalog();
    catalog.queue_change(change);
    catalog.commit_changes().await;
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
    fixture.store.0.lock().entries[0].leaves.entry.expires_at_ms = 0;
    assert!(is_expired().await);
    fixture.publish_file("b", &make_deal(2)).await;
    assert!(!is_expired().await);
}

#[tokio::test]
async fn head_that_is_not_found_early_in_its_term_makes_the_view_incomplete() {
    let fixture = Fixture::new();
    fixture.store.0.lock().min_term_ms = 3_600_000;
    let head_id = fixture.publish_file("a", &make_deal(1)).await;
    super::log::write_file(&fixture.open_catalog(), "b", 2).await;
    fixture.store.0.lock().files.remove(&head_id);
    assert_eq!(fixture.describe_catalog().await, "a=1 b=2!");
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
        catalog.queue_change(change);
        catalog.commit_changes().await;
    }
    assert_eq!(fixture.describe_catalog().await, format!("draft=2 {unnamed_path}=1"));
}

#[tokio::test]
async fn revision_shows_the_state_after_its_write() {
    let fixture = Fixture::new();
    fixture.store.0.lock().deals.extend([1, 2].map(make_deal));
    let catalog = fixture.open_catalog();
    for number in [1, 2, 2] {
        let naming = super::log::build_write("deeds/a").naming.unwrap();
        let mut change = catalog.fetch_view().await.unwrap().describe_upload(&make_deal(number), naming).await;
        change.add_revision();
        catalog.queue_change(change);
        catalog.commit_changes().await;
    }
    let revisions = catalog.list_revisions(&catalog.get_local_view()).await.unwrap();
    assert_eq!(revisions.len(), 2);
    for (revision, number) in revisions.into_iter().zip([2, 1]) {
        assert_eq!((revision.root_names, revision.changed_path_count), (vec![b"deeds".into()], 1));
        assert_eq!(
            list_sizes(&catalog.fetch_revision_view(revision.file_id).await.unwrap(), "").await,
            [("deeds/a".into(), number)]
        );
    }
}
