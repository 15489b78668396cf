//! The price of a commit of many parts that is interrupted and resumed.

use super::log::{HOUR_MS, add_timed_file};
use super::*;

const PATH_COUNT: usize = 300;

/// Adds [`PATH_COUNT`] paths below `root_name`, with a clock that is `clock_error_ms` ahead.
async fn add_paths(catalog: &Catalog, root_name: &str, clock_error_ms: u64) {
    catalog.fetch_view().await.unwrap();
    let add_path = async |number| {
        add_timed_file(catalog, &format!("{root_name}/{number}"), number, compute_next_time(None) + clock_error_ms)
            .await;
    };
    futures::future::join_all((1..=PATH_COUNT as u64).map(add_path)).await;
}

/// Ends the process of `catalog` once its commit has paid for all its parts, and resumes the commit from `directory`.
///
/// Returns the number of files that the second process pays for.
async fn count_resumed_files(fixture: &Fixture, catalog: Catalog, directory: &TempDir) -> usize {
    let count_files = || fixture.store.0.lock().files.len();
    fixture.store.0.lock().submission_delay = Duration::from_secs(2);
    tokio::time::timeout(Duration::from_secs(1), catalog.publish_changes()).await.unwrap_err();
    drop(catalog);
    let file_count = count_files();
    assert!(file_count > 3, "the commit has {file_count} files, expected several parts");
    fixture.open_catalog_in(directory).publish_changes().await.unwrap();
    assert_eq!(list_sizes(&fixture.open_catalog().fetch_view().await.unwrap(), "a/").await.len(), PATH_COUNT);
    count_files() - file_count
}

#[tokio::test(start_paused = true)]
async fn resumed_commit_pays_for_no_part_again() {
    for (has_log, has_earlier_kill) in [(true, false), (false, false), (true, true), (false, true)] {
        let (fixture, directory) = (Fixture::with_log(has_log), tempfile::tempdir().unwrap());
        if has_earlier_kill {
            add_paths(&fixture.open_catalog_in(&directory), "a", 0).await;
        }
        let catalog = fixture.open_catalog_in(&directory);
        add_paths(&catalog, if has_earlier_kill { "b" } else { "a" }, 0).await;
        let file_count = count_resumed_files(&fixture, catalog, &directory).await;
        assert_eq!(file_count, 0, "has_log {has_log}, has_earlier_kill {has_earlier_kill}");
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a resumed commit with other times pays for its parts again")]
async fn backdated_commit_of_a_fast_clock_pays_for_no_part_again() {
    let (fixture, directory) = (Fixture::new(), tempfile::tempdir().unwrap());
    fixture.store.0.lock().lacks_exclusive_commits = true;
    let catalog = fixture.open_catalog_in(&directory);
    add_paths(&catalog, "a", HOUR_MS).await;
    // The second head absorbs a new entry.
    let part_count = count_resumed_files(&fixture, catalog, &directory).await - 1;
    assert_eq!(part_count, 0, "known issue: a resumed commit with other times pays for its parts again");
}
