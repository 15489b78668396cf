//! `put` and the gateway behind a slow link.

use std::process::{Command, Stdio};
use std::time::Duration;

use rustix::process::Signal;
use tokio::time::Instant;
use zinvault_devnet::cluster::ProcessInfo;
use zinvault_devnet::processes::{ProcessSet, signal_if_running};

use crate::harness::{Devnet, Uplink, build_command, generate_content, parse_success, wait_until};

/// The last large request may follow the last byte of the files by this long.
const MAX_DELAY_AFTER_FILES: Duration = Duration::from_secs(30);
/// For the `put` of one file of over 100 MB, the limit is this instead.
const MAX_DELAY_AFTER_LARGE_FILE: Duration = Duration::from_secs(90);
/// That request may follow the receipt by this long: the catalog entry needs the receipt, which waits for the sealing.
const MAX_DELAY_AFTER_RECEIPT: Duration = Duration::from_secs(10);

/// Makes a client reach the loopback nodes through `uplink`.
fn list_proxy_variables(uplink: &Uplink) -> [(&'static str, &str); 4] {
    [("http_proxy", &uplink.url), ("HTTP_PROXY", &uplink.url), ("no_proxy", ""), ("NO_PROXY", "")]
}

/// Returns the time of the last receipt.
fn save_with_put(devnet: &Devnet, uplink: &Uplink, contents: &[Vec<u8>]) -> Instant {
    let directory = tempfile::tempdir_in(devnet.get_path("")).unwrap();
    for (index, content) in contents.iter().enumerate() {
        std::fs::write(directory.path().join(format!("{index}.pdf")), content).unwrap();
    }
    let (config, receipt_directory) = (&devnet.cluster.clients[1].config, devnet.get_path("receipts"));
    let mut command: Command =
        build_command(&[&"put", &directory.path(), &"--config", config, &"--receipt-dir", &receipt_directory]);
    let lines = parse_success(command.envs(list_proxy_variables(uplink)).stdin(Stdio::null()).output().unwrap());
    let receipt_paths = Vec::from_iter(lines.iter().filter_map(|line| line["receipt_path"].as_str()));
    assert_eq!(receipt_paths.len(), contents.len());
    let write_times = receipt_paths.iter().map(|path| std::fs::metadata(path).unwrap().modified().unwrap());
    let last_write_time = write_times.max().unwrap();
    Instant::now() - last_write_time.elapsed().unwrap()
}

/// Returns the time of the last receipt.
fn save_with_gateway(devnet: &Devnet, uplink: &Uplink, contents: &[Vec<u8>]) -> Instant {
    let gateway = &devnet.cluster.gateways[0];
    let is_running = || devnet.build_get("/v1/status").send().is_ok();
    signal_if_running(gateway, Signal::KILL).unwrap();
    wait_until("the gateway has stopped", Duration::from_secs(30), || !is_running());
    let variables = list_proxy_variables(uplink).map(|(name, value)| format!("{name}={value}"));
    let command = [&["env".to_owned()][..], &variables, &gateway.command].concat();
    let mut processes = ProcessSet::default();
    processes.start_process(&mut ProcessInfo { command, ..ProcessInfo::clone(gateway) }).unwrap();
    wait_until("the gateway answers", Duration::from_secs(30), is_running);
    let file_ids = Vec::from_iter(contents.iter().map(|content| devnet.start_upload(content)));
    // The look-up of each receipt takes several round trips.
    std::thread::scope(|scope| {
        for chunk in file_ids.chunks(100) {
            scope.spawn(|| chunk.iter().for_each(|file_id| drop(devnet.wait_for_receipt(file_id))));
        }
    });
    Instant::now()
}

/// Saves as many files of `file_size` as the link carries in `duration_s`, first with `put` and then with the gateway.
///
/// Returns the least share of the link's rate at which they were delivered.
fn check_uplink(devnet: &Devnet, link_mbit_s: u64, file_size: u64, duration_s: u64) -> f64 {
    let bytes_per_second = link_mbit_s * 125_000;
    let (uplink, file_count) = (Uplink::start(bytes_per_second), (duration_s * bytes_per_second).div_ceil(file_size));
    let mut min_link_share = f64::MAX;
    for (name, save_files) in
        [("put", save_with_put as fn(&Devnet, &Uplink, &[Vec<u8>]) -> Instant), ("gateway", save_with_gateway)]
    {
        let contents = Vec::from_iter(
            (0..file_count).map(|_| Uplink::mark_payload(generate_content(rand::random(), file_size as usize))),
        );
        let receipt_time = save_files(devnet, &uplink, &contents);
        let (usage, saved_bytes) = (uplink.take_usage(), (file_count * file_size) as f64);
        let (start_time, end_time) = usage.payload_times.unwrap();
        let link_share = saved_bytes / (end_time - start_time).as_secs_f64() / bytes_per_second as f64;
        let sent_ratio = usage.sent_bytes as f64 / saved_bytes;
        let [delay_after_files, delay_after_receipt] =
            [end_time, receipt_time].map(|time| usage.last_large_read_time.unwrap().saturating_duration_since(time));
        let summary = format!(
            "{name}, {link_mbit_s} Mbit/s, {file_count} x {file_size} bytes: {link_share:.3} of the link, \
             {sent_ratio:.3} bytes sent for each saved, {} trailing bytes until {delay_after_files:.1?} after the files \
             and {delay_after_receipt:.1?} after the last receipt",
            usage.trailing_bytes
        );
        println!("{summary}");
        assert!((1.0..=1.1).contains(&sent_ratio), "{summary}");
        assert!((usage.trailing_bytes as f64) < saved_bytes / 100.0, "{summary}");
        // The sealing of several files overlaps their transfer.
        if name == "put" && file_size > 100_000_000 {
            assert!(delay_after_files < MAX_DELAY_AFTER_LARGE_FILE, "{summary}");
            assert!(delay_after_receipt < MAX_DELAY_AFTER_RECEIPT, "{summary}");
        } else {
            assert!(delay_after_files < MAX_DELAY_AFTER_FILES, "{summary}");
        }
        min_link_share = min_link_share.min(link_share);
    }
    min_link_share
}

#[test]
fn files_pass_a_slow_uplink_once() {
    check_uplink(&Devnet::start("--operators 4"), 10, 1_000_000, 10);
}

#[test]
fn file_passes_an_uplink_on_which_no_connection_carries_all_of_it() {
    let (devnet, size) = (Devnet::start("--operators 4"), 12 << 20);
    let uplink = Uplink::start_with_connection_limit(10_000_000, (3 << 20) + 100_000);
    save_with_put(&devnet, &uplink, &[generate_content(1, size)]);
    let sent_bytes = uplink.take_usage().sent_bytes as usize;
    assert!((size..size * 3 / 2).contains(&sent_bytes), "{sent_bytes} bytes were sent for a file of {size}");
}

#[test]
#[ignore = "takes several minutes, and needs 32 cores, 40 GB of disk and a release build"]
fn uploads_use_most_of_every_uplink() {
    std::thread::scope(|scope| {
        let duration_s = 64;
        for link_mbit_s in [1, 10, 100] {
            for file_size in [100_000, 1_000_000, link_mbit_s * 125_000 * duration_s] {
                scope.spawn(move || {
                    let devnet = Devnet::start("--operators 6 --profile production --link-delay-ms 200");
                    assert!(check_uplink(&devnet, link_mbit_s, file_size, duration_s) >= 0.85);
                });
            }
        }
    });
}
