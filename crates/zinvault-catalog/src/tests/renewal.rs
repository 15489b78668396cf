//! The terms of a catalog's own files and entries.

use super::*;
use crate::time::get_current_time_ms;

const DAY_MS: u64 = 24 * 3_600_000;
const TERM_MS: u64 = 100 * DAY_MS;

impl Fixture {
    /// Makes new catalog files and entries expire in `day_count` days, and returns that time.
    pub(super) fn set_remaining_days(&self, day_count: u64) -> u64 {
        let expiry_ms = get_current_time_ms() + day_count * DAY_MS;
        self.store.0.lock().new_term_ms = Some((expiry_ms - TERM_MS, expiry_ms));
        expiry_ms
    }

    pub(super) fn drop_expired_files(&self, time_ms: u64) {
        crate::time::set_current_time_ms(time_ms);
        let state = &mut *self.store.0.lock();
        state.files.retain(|file_id, _| state.file_deals[file_id].expires_at_ms > time_ms);
    }
}

async fn fetch_terms(catalog: &Catalog) -> CatalogTerms {
    catalog.fetch_view().await.unwrap();
    catalog.fetch_terms(get_current_time_ms() + 40 * DAY_MS, TERM_MS).await
}

/// Renews what is due for a whole term, and checks the price against the quote.
pub(super) async fn renew_catalog(fixture: &Fixture, catalog: &Catalog) {
    fixture.set_remaining_days(100);
    let mut terms = fetch_terms(catalog).await;
    let quote = catalog.quote_renewal(&terms, false, Draft::default()).await.unwrap();
    let paid_before = fixture.store.0.lock().paid_credits;
    catalog.renew_own_files(&mut terms, false).await.unwrap();
    catalog.publish_changes().await.unwrap();
    assert_eq!(fixture.store.0.lock().paid_credits - paid_before, quote);
    assert!(!fetch_terms(catalog).await.is_due());
}

pub(super) async fn add_many_files(catalog: &Catalog, expires_at_ms: u64) {
    for number in 100..400 {
        add_file(catalog, &format!("scans/{number}"), &DealEntry { expires_at_ms, ..make_deal(number) }).await;
    }
}

#[tokio::test]
async fn catalog_files_that_a_listed_file_outlives_are_announced_renewed_and_charged() {
    let fixture = Fixture::new();
    let (catalog, expiry_ms) = (fixture.open_catalog(), fixture.set_remaining_days(10));
    add_many_files(&catalog, make_deal(0).expires_at_ms).await;
    catalog.commit_changes().await;
    fixture.publish_file("inline", &make_deal(1)).await;
    fixture.publish_file("head", &make_deal(2)).await;
    let expected = fixture.describe_catalog().await;
    assert_eq!(fetch_terms(&catalog).await.find_first_expiry(u64::MAX), Some(expiry_ms));

    renew_catalog(&fixture, &fixture.open_catalog()).await;
    fixture.drop_expired_files(expiry_ms);
    assert_eq!(fixture.describe_catalog().await, expected);
    assert_eq!(fetch_terms(&catalog).await.find_first_expiry(u64::MAX), None);
    let charged: u64 = catalog.get_local_view().list_charges().await.iter().map(|(_, price)| price).sum();
    assert_eq!(charged, fixture.store.0.lock().paid_credits);
}

#[tokio::test]
async fn catalog_that_outlives_its_files_is_not_due() {
    let fixture = Fixture::new();
    let expires_at_ms = fixture.set_remaining_days(10) - 1;
    fixture.publish_file("a", &DealEntry { expires_at_ms, ..make_deal(1) }).await;
    let terms = fetch_terms(&fixture.open_catalog()).await;
    assert_eq!((terms.is_due(), terms.find_first_expiry(u64::MAX)), (false, None));
}

#[tokio::test]
async fn expiring_log_entry_is_absorbed() {
    let fixture = Fixture::new();
    let (catalog, expiry_ms) = (fixture.open_catalog(), fixture.set_remaining_days(10));
    let write = catalog.begin_write(Naming { path: Some("a".into()), ..Naming::default() }.into());
    catalog.apply_write(&write, Some(make_deal(1))).await.unwrap();
    assert_eq!(fetch_terms(&catalog).await.find_first_expiry(u64::MAX), Some(expiry_ms));
    renew_catalog(&fixture, &catalog).await;
    assert_eq!(catalog.get_local_view().snapshot.ledger_log.locations.len(), 1);
    assert_eq!(fixture.describe_catalog().await, "a=1");
}

#[tokio::test]
async fn expired_catalog_is_restored_from_a_cache() {
    let fixture = Fixture::new();
    let (catalog, expiry_ms) = (fixture.open_catalog(), fixture.set_remaining_days(1));
    add_file(&catalog, "a", &make_deal(1)).await;
    catalog.commit_changes().await;
    fixture.drop_expired_files(expiry_ms);
    assert!(!fixture.describe_catalog().await.contains("a=1"));
    renew_catalog(&fixture, &catalog).await;
    assert_eq!(fixture.describe_catalog().await, "a=1");
}

#[tokio::test(start_paused = true)]
async fn repeated_publication_reuses_no_listing_that_expires_before_a_newer_file() {
    let fixture = Fixture::new();
    let (catalog, expiry_ms) = (fixture.open_catalog(), fixture.set_remaining_days(60));
    add_many_files(&catalog, expiry_ms).await;
    fixture.store.0.lock().write_delay = Duration::from_secs(2);
    tokio::time::timeout(Duration::from_secs(1), catalog.publish_changes()).await.unwrap_err();
    assert_eq!(fixture.store.0.lock().files.len(), 1);

    let expires_at_ms = fixture.set_remaining_days(100);
    fixture.publish_file("deed", &DealEntry { expires_at_ms, ..make_deal(1) }).await;
    catalog.commit_changes().await;
    let expected = fixture.describe_catalog().await;
    fixture.drop_expired_files(expiry_ms);
    assert_eq!(fixture.describe_catalog().await, expected);
}

#[tokio::test(start_paused = true)]
async fn repeated_checkpoint_pays_once_for_a_merged_part_that_outlives_its_records() {
    let fixture = Fixture::new();
    let (catalog, expires_at_ms) = (fixture.open_catalog(), fixture.set_remaining_days(60));
    for number in 100..900 {
        add_file(&catalog, &format!("scans/{number}"), &DealEntry { expires_at_ms, ..make_deal(number) }).await;
        if number % 100 == 99 {
            catalog.publish_changes().await.unwrap();
        }
    }
    let count_files = || fixture.store.0.lock().files.len();
    let first_count = count_files();
    fixture.store.0.lock().write_delay = Duration::from_secs(3_600);
    let wait_for_part_and_head = async {
        while count_files() < first_count + 2 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
    result = catalog.absorb_location(0) => panic!("the checkpoint ended with {result:?}"),
    () = wait_for_part_and_head => {}
    }
    fixture.store.0.lock().write_delay = Duration::ZERO;
    fixture.store.0.lock().height += 1;
    let later_deal = DealEntry { expires_at_ms: fixture.set_remaining_days(100), ..make_deal(1) };
    let write = catalog.begin_write(Naming::default().into());
    catalog.apply_write(&write, Some(later_deal)).await.unwrap();
    catalog.commit_changes().await;
    assert_eq!(fixture.store.0.lock().file_deals.values().filter(|deal| deal.sequence > 0).count(), 0);
}

#[tokio::test]
async fn renewal_does_not_extend_a_path_that_expired_with_an_earlier_term() {
    let (fixture, now_ms) = (Fixture::new(), get_current_time_ms());
    let build_deal = |sequence: u32| {
        let expires_at_ms = now_ms + DAY_MS - 1 + u64::from(sequence) * 30 * DAY_MS;
        DealEntry { sequence, height: sequence.into(), expires_at_ms, ..make_deal(1) }
    };
    let (catalog, first_expiry_ms) = (fixture.open_catalog(), fixture.set_remaining_days(1));
    add_file(&catalog, "inbox", &build_deal(0)).await;
    catalog.commit_changes().await;
    fixture.set_remaining_days(100);
    fixture.publish_file("land", &build_deal(1)).await;
    fixture.drop_expired_files(first_expiry_ms);

    catalog.queue_change(catalog.fetch_view().await.unwrap().describe_renewal(&build_deal(2)).await);
    catalog.commit_changes().await;
    assert_eq!(fixture.describe_catalog().await, "land=1");
}

#[tokio::test]
async fn renewal_for_a_shorter_term_keeps_the_expiry_of_a_path() {
    let (catalog, deal) = (Fixture::new().open_catalog(), make_deal(1));
    add_file(&catalog, "a", &deal).await;
    catalog.commit_changes().await;
    let shorter_deal = DealEntry { sequence: 1, height: 2, expires_at_ms: deal.expires_at_ms - 1, ..deal };
    let change = catalog.get_local_view().describe_renewal(&shorter_deal).await;
    let (_, value) = change.0.iter().find(|(key, _)| key[..] == *b"Na").unwrap();
    assert_eq!(Entry::decode(b"a", value).unwrap().expires_at_ms, Some(deal.expires_at_ms));
}

#[tokio::test]
async fn renewal_is_listed_while_another_entry_is_unreachable() {
    let (fixture, deal) = (Fixture::new(), make_deal(1));
    fixture.publish_file("a", &deal).await;
    super::log::write_file(&fixture.open_catalog(), "b", 2).await;
    let entry_id = fixture.store.0.lock().entries[1].leaves.entry.file_id;
    fixture.store.0.lock().unavailable_ids.insert(entry_id);
    let catalog = fixture.open_catalog();
    let renewal = DealEntry { sequence: 1, height: 9, expires_at_ms: deal.expires_at_ms + DAY_MS, ..deal };
    let view = catalog.fetch_view().await.unwrap();
    catalog.queue_change(view.describe_renewal(&renewal).await);
    assert!(view.check_queried_blocks().is_ok() && view.check_complete().is_err());
    catalog.commit_changes().await;
    let entry = fixture.open_catalog().fetch_view().await.unwrap().find_entry(b"a").await.unwrap();
    assert_eq!(entry.expires_at_ms, Some(renewal.expires_at_ms));
}

#[tokio::test]
async fn stopped_path_keeps_its_files_after_their_expiry() {
    let fixture = Fixture::new();
    let (catalog, expires_at_ms) = (fixture.open_catalog(), fixture.set_remaining_days(1));
    fixture.publish_file("drafts/a", &DealEntry { expires_at_ms, ..make_deal(1) }).await;
    fixture.set_remaining_days(100);
    let mut change = catalog.fetch_view().await.unwrap().copy_versions(b"drafts").await;
    change.set_renewal(b"drafts", false);
    catalog.queue_change(change);
    catalog.commit_changes().await;
    fixture.drop_expired_files(expires_at_ms);
    let view = fixture.open_catalog().fetch_view().await.unwrap();
    assert!(!view.read_renewal_rules().await.is_renewed(&view.find_file(&make_deal(1).file_id).await.unwrap()));
}

#[tokio::test]
async fn path_that_is_written_with_an_old_receipt_gets_the_term_of_the_renewal() {
    let (fixture, deal) = (Fixture::new(), make_deal(1));
    let renewal = DealEntry { sequence: 1, height: 9, expires_at_ms: deal.expires_at_ms + DAY_MS, ..deal };
    fixture.publish_file("a", &renewal).await;
    fixture.publish_file("b", &deal).await;
    let entry = fixture.open_catalog().fetch_view().await.unwrap().find_entry(b"b").await.unwrap();
    assert_eq!(entry.expires_at_ms, Some(renewal.expires_at_ms));
}

#[tokio::test]
async fn expired_commit_does_not_uncover_the_version_that_it_replaced() {
    let fixture = Fixture::new();
    let build_expired_deal = |number| DealEntry { expires_at_ms: number, ..make_deal(number) };
    // The further files put the first run into a tier that the later ones are not merged with.
    let catalog = fixture.open_catalog();
    add_many_files(&catalog, 1).await;
    add_file(&catalog, "order", &build_expired_deal(1)).await;
    catalog.commit_changes().await;
    let expired_id = fixture.publish_file("order", &build_expired_deal(2)).await;
    for number in 3..30 {
        fixture.publish_file("other", &make_deal(number)).await;
        fixture.store.0.lock().files.remove(&expired_id);
        let view = fixture.open_catalog().fetch_view().await.unwrap();
        assert_eq!(list_sizes(&view, "o").await, [("other".into(), number)]);
        view.check_complete().unwrap();
    }
    assert!(catalog.fetch_view().await.unwrap().sources.runs.iter().any(|run| run.is_tombstone()));
}
