//! A `put` of unchanged content, and the writes that began before it but reach the catalog after it.

use super::log::build_write;
use super::write_order::advance_clock;
use super::*;

fn build_local_naming(path: &str) -> Naming {
    Naming { path: Some(path.into()), attributes: Attributes { origin: Origin::LocalPath(1), ..Attributes::default() } }
}

impl Fixture {
    /// Stores file 1 at `paths` as `put` does, from a new process.
    pub(super) async fn put_files(&self, root: &str, paths: &[&str]) {
        self.put_files_around(root, paths, || ()).await;
    }

    /// Like [`Fixture::put_files`], and runs `operation` before the confirmation.
    async fn put_files_around<T>(&self, root: &str, paths: &[&str], operation: impl FnOnce() -> T) -> T {
        advance_clock();
        let catalog = self.open_catalog();
        let (view, mut put_paths) = (catalog.fetch_view().await.unwrap(), PutPaths::new(&catalog));
        for path in paths {
            let change = view.describe_upload(&make_deal(1), build_local_naming(path)).await;
            put_paths.add_file(path.as_bytes(), make_deal(1).file_id, &change);
            catalog.apply_change(change).await.unwrap();
        }
        advance_clock();
        let result = operation();
        advance_clock();
        catalog.confirm_paths(&put_paths, &[root.into()]).await.unwrap();
        catalog.publish_changes().await.unwrap();
        advance_clock();
        result
    }

    fn spool_upload(&self, path: &str) -> StampedWrite {
        advance_clock();
        self.open_catalog().begin_write(build_write(path)).to_resumable()
    }

    async fn resume_upload(&self, spooled: StampedWrite, number: u64) {
        let gateway = self.open_catalog();
        gateway.apply_write(&gateway.resume_write(spooled), Some(make_deal(number))).await.unwrap();
    }

    async fn list_versions(&self, number: u64) -> Vec<PathVersion> {
        self.open_catalog().fetch_view().await.unwrap().find_file(&make_deal(number).file_id).await.unwrap().history
    }
}

#[tokio::test]
async fn spooled_upload_does_not_replace_a_later_put_of_the_unchanged_content() {
    for has_log in [true, false] {
        let fixture = Fixture::with_log(has_log);
        fixture.put_files("a", &["a"]).await;
        let (spooled, versions) = (fixture.spool_upload("a"), fixture.list_versions(1).await);
        fixture.put_files("a", &["a"]).await;
        fixture.resume_upload(spooled, 2).await;
        fixture.assert_listing("a=1").await;
        assert_eq!(fixture.list_versions(1).await, versions);
        assert!(fixture.list_versions(2).await[0].modified_at_ms < versions[0].modified_at_ms);
        fixture.resume_upload(fixture.spool_upload("a"), 3).await;
        fixture.assert_listing("a=3").await;
    }
}

#[tokio::test]
async fn put_of_a_directory_confirms_only_its_own_files() {
    let fixture = Fixture::new();
    fixture.put_files("d/", &["d/a", "d/b", "d/bb", "d/c", "d/e"]).await;
    fixture.put_files("d0", &["d0"]).await;
    let spooled = ["d/a", "d/b", "d/bb", "d/d", "d/d", "d/e", "d0"].map(|path| fixture.spool_upload(path));
    fixture.put_files("d/", &["d/a", "d/bb", "d/c", "d/e", "d/f"]).await;
    for (write, number) in spooled.into_iter().zip(2..) {
        fixture.resume_upload(write, number).await;
    }
    fixture.assert_listing("d/a=1 d/b=3 d/bb=1 d/c=1 d/d=6 d/e=1 d/f=1 d0=8").await;
}

#[tokio::test]
async fn entry_in_flight_does_not_replace_a_later_put_of_the_unchanged_content() {
    for is_put in [true, false] {
        let fixture = Fixture::new();
        let writer = fixture.open_catalog();
        let begin_write = async || {
            let view = writer.fetch_view().await.unwrap();
            let guard = match is_put {
                true => view.find_entry_with_state_guard(b"a").await.1,
                false => Some(view.find_guarded_entry(b"a").await.1),
            };
            writer.begin_write(Write {
                guard,
                accepted_at_ms: is_put.then(|| compute_next_time(None)),
                ..build_write("a")
            })
        };
        fixture.put_files("a", &["a"]).await;
        let earlier_write = begin_write().await;
        fixture.put_files("a", &["a"]).await;
        assert!(!writer.apply_write(&earlier_write, Some(make_deal(2))).await.unwrap());
        fixture.assert_listing("a=1").await;
        assert!(writer.apply_write(&begin_write().await, Some(make_deal(3))).await.unwrap());
        fixture.assert_listing("a=3").await;
    }
}

#[tokio::test]
async fn entry_that_is_saved_late_does_not_replace_a_later_put_of_the_unchanged_content() {
    for (paths, expected) in [(&["d/a"][..], "d/a=1"), (&["d/a", "d/b"], "d/a=1 d/b=1")] {
        let fixture = Fixture::new();
        let killed = fixture.open_catalog();
        fixture.put_files("d/", &["d/a"]).await;
        let entry = fixture.record_entry(&killed, &killed.begin_write(build_write("d/a")), 2);
        fixture.put_files("d/", paths).await;
        fixture.compact_log().await;
        fixture.save_entry(entry);
        fixture.assert_listing(expected).await;
        assert_eq!(fixture.count_versions(2).await, 1);
    }
}

#[tokio::test]
async fn killed_put_without_a_log_replaces_only_an_earlier_put_of_the_unchanged_content() {
    let (fixture, directory) = (Fixture::with_log(false), tempfile::tempdir().unwrap());
    for _ in 0..2 {
        fixture.put_files("d/", &["d/a", "d/b"]).await;
    }
    let killed = fixture.open_catalog_in(&directory);
    for path in ["d/a", "d/b"] {
        add_file(&killed, path, &make_deal(2)).await;
    }
    drop(killed);
    fixture.put_files("d/", &["d/a"]).await;
    fixture.open_catalog_in(&directory).publish_changes().await.unwrap();
    fixture.assert_listing("d/a=1 d/b=2").await;
}

#[tokio::test]
async fn write_that_begins_during_a_put_replaces_its_unchanged_content() {
    let fixture = Fixture::new();
    let (gateway, paths) = (fixture.open_catalog(), ["d/a", "d/b"]);
    fixture.put_files("d/", &paths).await;
    let begin_writes =
        || (fixture.spool_upload("d/a"), fixture.record_entry(&gateway, &gateway.begin_write(build_write("d/b")), 3));
    let (spooled, entry) = fixture.put_files_around("d/", &paths, begin_writes).await;
    fixture.resume_upload(spooled, 2).await;
    fixture.save_entry(entry);
    fixture.assert_listing("d/a=2 d/b=3").await;
}

#[tokio::test]
async fn confirmation_fails_no_condition_before_protocol_version_4() {
    let fixture = Fixture::new();
    fixture.store.0.lock().lacks_exclusive_commits = true;
    fixture.put_files("a", &["a"]).await;
    let gateway = fixture.open_catalog();
    let guard = Some(gateway.fetch_view().await.unwrap().find_guarded_entry(b"a").await.1);
    let write = gateway.begin_write(Write { guard, ..build_write("a") });
    fixture.put_files("a", &["a"]).await;
    assert!(gateway.apply_write(&write, Some(make_deal(2))).await.unwrap());
    fixture.assert_listing("a=2").await;
}

/// Lists the catalog after a killed `put` of the new path `d/new` and a later spooled upload to it have both resumed.
async fn resume_killed_put_and_later_upload(confirmed_root: &str) -> String {
    let (fixture, directory) = (Fixture::new(), tempfile::tempdir().unwrap());
    let killed = fixture.open_catalog_in(&directory);
    let change = killed.fetch_view().await.unwrap().describe_upload(&make_deal(2), build_local_naming("d/new")).await;
    killed.apply_change(change).await.unwrap();
    drop(killed);
    fixture.put_files("d/a", &["d/a"]).await;
    let spooled = fixture.spool_upload("d/new");
    fixture.put_files(confirmed_root, &["d/a"]).await;
    fixture.open_catalog_in(&directory).publish_changes().await.unwrap();
    fixture.resume_upload(spooled, 3).await;
    fixture.describe_catalog().await
}

#[tokio::test]
#[should_panic(expected = "known issue: a confirmation covers the unpublished path of a killed put")]
async fn killed_put_of_a_new_path_does_not_replace_a_later_spooled_upload() {
    assert_eq!(resume_killed_put_and_later_upload("d/a").await, "d/a=1 d/new=3");
    let listing = resume_killed_put_and_later_upload("d/").await;
    assert_eq!(listing, "d/a=1 d/new=3", "known issue: a confirmation covers the unpublished path of a killed put");
}

#[tokio::test]
async fn adopted_confirmation_discards_no_upload_that_began_after_the_kill() {
    // Without a log, a confirmation waits in the outbox.
    let (fixture, directory) = (Fixture::with_log(false), tempfile::tempdir().unwrap());
    fixture.put_files("a", &["a"]).await;
    let killed = fixture.open_catalog_in(&directory);
    killed.fetch_view().await.unwrap();
    let mut paths = PutPaths::new(&killed);
    paths.add_file(b"a", make_deal(1).file_id, &Change::default());
    killed.confirm_paths(&paths, &["a".into()]).await.unwrap();
    assert_eq!(killed.count_unpublished_records(), 1);
    killed.outbox.freeze_batch().await;
    drop(killed);
    fixture.store.0.lock().lacks_log = false;
    let spooled = fixture.spool_upload("a");
    advance_clock();
    fixture.open_catalog_in(&directory).publish_changes().await.unwrap();
    fixture.resume_upload(spooled, 2).await;
    fixture.assert_listing("a=2").await;
}
