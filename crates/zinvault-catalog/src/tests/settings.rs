//! A renewal rule or a bucket does not outlive the change that overrides it.

use super::renewal::{add_many_files, renew_catalog};
use super::*;

/// Publishes a rule for `path`, and creates the bucket `drafts` or deletes it.
async fn publish_settings(catalog: &Catalog, path: &str, is_renewed: bool, has_bucket: bool) {
    let mut change = Change::default();
    change.set_renewal(path.as_bytes(), is_renewed);
    change.set_bucket("drafts", has_bucket);
    catalog.queue_change(change);
    catalog.commit_changes().await;
}

async fn assert_overrides_hold(fixture: &Fixture) {
    let view = fixture.open_catalog().fetch_view().await.unwrap();
    let file = view.find_file(&make_deal(1).file_id).await.unwrap();
    let has_bucket = view.read_buckets(b"").await.values().any(|bucket| bucket.is_enabled);
    assert_eq!((view.read_renewal_rules().await.is_renewed(&file), has_bucket), (true, false));
    view.check_complete().unwrap();
}

#[tokio::test]
async fn renewed_catalog_file_revives_no_stop_rule_or_bucket() {
    let fixture = Fixture::new();
    let catalog = fixture.open_catalog();
    fixture.set_remaining_days(10);
    publish_settings(&catalog, "cases/17", false, true).await;
    let override_expiry_ms = fixture.set_remaining_days(60);
    publish_settings(&catalog, "cases", true, false).await;
    fixture.set_remaining_days(100);
    fixture.publish_file("cases/17/deed", &make_deal(1)).await;

    renew_catalog(&fixture, &catalog).await;
    fixture.drop_expired_files(override_expiry_ms);
    assert_overrides_hold(&fixture).await;
}

#[tokio::test]
async fn merge_revives_no_stop_rule_or_bucket() {
    let fixture = Fixture::new();
    let (catalog, override_expiry_ms) = (fixture.open_catalog(), fixture.set_remaining_days(10));
    // The files put the first run into a tier that the second is not merged with.
    add_many_files(&catalog, 1).await;
    publish_settings(&catalog, "cases/17", false, true).await;
    publish_settings(&catalog, "cases", true, false).await;
    let expires_at_ms = fixture.set_remaining_days(100);
    for offset_ms in (0..8).rev() {
        add_many_files(&catalog, expires_at_ms - offset_ms).await;
        add_file(&catalog, "cases/17/deed", &make_deal(1)).await;
        catalog.commit_changes().await;
    }
    let large_run_count = catalog.get_local_view().sources.runs.iter().filter(|run| run.byte_count > 8192).count();
    assert_eq!(large_run_count, 2, "the first eight large runs must be merged");

    fixture.drop_expired_files(override_expiry_ms);
    assert_overrides_hold(&fixture).await;
}
