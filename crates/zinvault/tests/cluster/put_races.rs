//! A `put` of one file that overlaps another writer's change of its path.

use std::io::Write;
use std::net::TcpStream;
use std::time::{Duration, SystemTime};

use rustix::process::Signal;
use zinvault_archive::{Archive, PutOptions, PutProgress, PutSummary};
use zinvault_client::config::ClientConfig;
use zinvault_client::{AccountKey, Client, Progress};
use zinvault_devnet::processes::signal_if_running;

use crate::harness::{Devnet, compute_file_id, stop_between_writes, wait_until};
use crate::names::name_ids::{get_name_status, start_named_upload};
use crate::records_office::{run_as_first_client, write_file};

/// What happens to the `put` once its deal is recorded.
#[derive(Clone, Copy, PartialEq)]
enum Fault {
    None,
    Kill,
    FileChange,
    /// Happens earlier: the file grows once it is hashed, and before it is sent.
    EarlyAppend,
}

/// Stores the file `name`. `write_concurrently` runs after the catalog has been read, and before anything is sent.
#[tokio::main(flavor = "current_thread")]
async fn put_file(
    devnet: &Devnet,
    name: &str,
    fault: Fault,
    write_concurrently: impl FnOnce() + Send,
) -> Option<PutSummary> {
    let config = ClientConfig::read_file(&devnet.cluster.clients[0].config).unwrap();
    let (client, account) = (Client::from_config(&config).unwrap(), AccountKey::from_config(&config).unwrap());
    let archive = Archive::new(client, account, &devnet.get_path("library-receipts"));
    let timeout = devnet.get_intervals(240);
    let options = PutOptions {
        validated_files: Default::default(),
        quiet_period: Duration::from_secs(2),
        store_manifest: true,
        root_name: None,
        timeout,
        excluded_paths: Vec::new(),
        privacy: Default::default(),
    };
    let (paths, progress) = ([devnet.get_path(name)], PutProgress::default());
    let inject_fault = async {
        while progress.get_counts().file_count == 0 {
            tokio::task::yield_now().await;
        }
        // This blocks the runtime's only thread, and with it the `put`.
        std::thread::scope(|scope| scope.spawn(write_concurrently).join().unwrap());
        if fault == Fault::EarlyAppend {
            while progress.get_counts().counts_by_stage.is_empty() {
                tokio::task::yield_now().await;
            }
            std::fs::File::options().append(true).open(&paths[0]).unwrap().write_all(b" appended").unwrap();
        }
        while progress.get_counts().counts_by_stage.keys().all(|&stage| stage < Progress::Recorded) {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        if fault == Fault::FileChange {
            std::fs::File::open(&paths[0]).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        }
        if fault != Fault::Kill {
            std::future::pending::<()>().await;
        }
    };
    tokio::select! {
        biased;
        () = inject_fault => None,
        summary = archive.put_paths(&paths, &options, &progress, |_| {}) => Some(summary.unwrap()),
    }
}

fn list_file_ids(devnet: &Devnet, arguments: &str) -> Vec<String> {
    let rows = run_as_first_client(devnet, arguments);
    rows.iter().filter_map(|row| row["file_id"].as_str().map(String::from)).collect()
}

fn check_concurrent_write(devnet: &Devnet, name: &str, fault: Fault) {
    let other_content = format!("other {name}");
    write_file(&devnet.get_path(name), name.as_bytes());
    let summary = put_file(devnet, name, fault, || {
        let request = devnet.build_upload(&devnet.cluster.clients[0].token, other_content.as_bytes());
        request.query(&[("name", name)]).send().unwrap().error_for_status().unwrap();
        let other_id = compute_file_id(other_content.as_bytes());
        let is_listed = || list_file_ids(devnet, "ls").contains(&other_id);
        wait_until("the upload is listed", devnet.get_intervals(240), is_listed);
    });
    assert_eq!(summary.map(|it| it.failed_count), (fault != Fault::Kill).then_some(0));
    let file_id = compute_file_id(name.as_bytes());
    let is_saved = || list_file_ids(devnet, "ls --versions").contains(&file_id);
    wait_until("the entry of the put is saved", devnet.get_intervals(240), is_saved);
    let expected = if fault != Fault::Kill { file_id } else { compute_file_id(other_content.as_bytes()) };
    assert_eq!(list_file_ids(devnet, &format!("ls {name}")), [expected], "{name}");
}

#[test]
fn only_a_successful_put_replaces_a_concurrent_write() {
    let devnet = &Devnet::start("--operators 4");
    std::thread::scope(|scope| {
        for (name, fault) in [("saved", Fault::None), ("killed", Fault::Kill), ("changed", Fault::FileChange)] {
            scope.spawn(move || check_concurrent_write(devnet, name, fault));
        }
    });
}

#[test]
fn put_of_unchanged_content_outlasts_earlier_uploads() {
    let mut devnet = Devnet::start("--operators 4");
    let start_upload =
        |devnet: &Devnet, content| start_named_upload(devnet, &[("name", "land/deed")], content).unwrap();
    write_file(&devnet.get_path("land/deed"), b"deed");
    run_as_first_client(&devnet, "put land");
    let listing = run_as_first_client(&devnet, "ls");

    let spool_upload = |devnet: &mut Devnet, content| {
        (0..4).for_each(|index| devnet.signal_node(index, Signal::STOP));
        let ids = start_upload(devnet, content);
        stop_between_writes(&[&devnet.cluster.gateways[0]]);
        // A node that merely resumes would read whatever the gateway has already sent from its socket.
        devnet.kill_nodes(&[0, 1, 2, 3]);
        devnet.restart_nodes(&[0, 1, 2, 3]);
        wait_until("the nodes are synced", devnet.get_intervals(60), || {
            (0..4).all(|index| devnet.get_node_json(index, "/v1/status").is_some_and(|it| it["synced"] == true))
        });
        ids
    };
    let ids = spool_upload(&mut devnet, b"spooled");
    run_as_first_client(&devnet, "put land");
    devnet.crash_and_restart_gateway();
    assert_eq!(get_name_status(&devnet, 0, &ids), 409);
    assert_eq!(run_as_first_client(&devnet, "ls"), listing);

    // This one begins before the `put`, and is saved between its first read and its entry.
    let ids = spool_upload(&mut devnet, b"delayed");
    let resume_upload = || {
        signal_if_running(&devnet.cluster.gateways[0], Signal::CONT).unwrap();
        assert_eq!(get_name_status(&devnet, 0, &ids), 200);
    };
    assert_eq!(put_file(&devnet, "land", Fault::None, resume_upload).unwrap().replaced_count, 1);
    assert_eq!(list_file_ids(&devnet, "ls"), [compute_file_id(b"deed")]);

    // A `put` takes effect at its entry, so it also replaces an upload that is saved while it runs.
    let save_later_upload = || {
        devnet.save_file(b"a later block");
        assert_eq!(get_name_status(&devnet, 0, &start_upload(&devnet, b"later")), 200);
    };
    assert_eq!(put_file(&devnet, "land", Fault::None, save_later_upload).unwrap().replaced_count, 1);
    assert_eq!(list_file_ids(&devnet, "ls land"), [compute_file_id(b"deed")]);
}

#[test]
fn failed_put_keeps_the_directory_or_the_file_of_its_name() {
    let devnet = Devnet::start("--operators 4");
    write_file(&devnet.get_path("scans/page"), b"page");
    write_file(&devnet.get_path("index"), b"index");
    run_as_first_client(&devnet, "put index scans");
    std::fs::remove_dir_all(devnet.get_path("scans")).unwrap();
    for name in ["index", "scans"] {
        write_file(&devnet.get_path(name), format!("new {name}").as_bytes());
        assert_eq!(put_file(&devnet, name, Fault::EarlyAppend, || {}).unwrap().failed_count, 1);
    }
    assert_eq!(list_file_ids(&devnet, "ls"), [compute_file_id(b"index"), compute_file_id(b"page")]);
}

#[test]
fn upload_that_an_unchanged_put_supersedes_reports_a_concurrent_write() {
    let devnet = Devnet::start("--operators 4");
    write_file(&devnet.get_path("deed"), b"deed");
    run_as_first_client(&devnet, "put deed");
    let (gateway, old_id) = (&devnet.cluster.gateways[0], compute_file_id(b"deed"));
    let mut stream = TcpStream::connect(gateway.url.trim_start_matches("http://")).unwrap();
    let header = format!(
        "POST /v1/files?name=deed&replaces={old_id} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {}\r\n\
         Content-Length: 3\r\nExpect: 100-continue\r\nConnection: close\r\n\r\n",
        devnet.cluster.clients[0].token
    );
    stream.write_all(header.as_bytes()).unwrap();
    // The gateway sends `100 Continue` after it has evaluated `replaces`.
    stream.peek(&mut [0]).unwrap();
    run_as_first_client(&devnet, "put deed");
    stream.write_all(b"new").unwrap();
    let response = std::io::read_to_string(stream).unwrap();
    assert!(response.contains("409 Conflict") && response.contains("a concurrent write"), "{response}");
    assert_eq!(list_file_ids(&devnet, "ls"), [old_id]);
}

#[test]
fn put_of_a_file_that_grows_before_it_is_sent_costs_nothing() {
    let devnet = Devnet::start("--operators 4");
    let get_balance = || run_as_first_client(&devnet, "balance")[0]["balance"].clone();
    let balance = get_balance();
    // The client buffers the first file, and streams the second.
    for size in [100, 5 << 20] {
        write_file(&devnet.get_path("log"), &vec![1; size]);
        assert_eq!(put_file(&devnet, "log", Fault::EarlyAppend, || {}).unwrap().failed_count, 1);
        assert_eq!(get_balance(), balance, "size {size}");
    }
}
