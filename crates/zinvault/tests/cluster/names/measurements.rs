//! Prints what names cost in time and credits. `docs/reference/performance.md` has the results.

use std::time::{Duration, Instant};

use reqwest::Method;

use super::recorder::{BUCKET, Recorder};
use super::s3_client::build_s3_request;
use crate::harness::{Devnet, generate_content};

const DOCUMENT_SIZE: usize = 32_000;

fn describe_durations(mut durations: Vec<Duration>) -> String {
    durations.sort();
    let mean = durations.iter().sum::<Duration>() / durations.len() as u32;
    format!(
        "mean {mean:.2?}, median {:.2?}, max {:.2?}",
        durations[durations.len() / 2],
        durations[durations.len() - 1]
    )
}

#[test]
#[ignore = "a measurement"]
fn measure_time_to_acknowledgement_and_to_another_gateway() {
    let devnet = &Devnet::start("--operators 5 --gateways 2 --clients 1 --profile production --link-delay-ms 200");
    let (recorder, mut durations) = (Recorder::new(devnet), [(); 3].map(|()| Vec::new()));
    for number in 0..8 {
        let (text, start_time) = (format!("{number:DOCUMENT_SIZE$}"), Instant::now());
        let request = devnet.http.post(format!("{}/v1/files", devnet.cluster.gateways[0].url));
        let request =
            request.bearer_auth(&devnet.cluster.clients[0].token).body(generate_content(number, DOCUMENT_SIZE));
        std::thread::scope(|scope| {
            let receipt_thread = scope.spawn(|| request.send()?.error_for_status().map(|_| start_time.elapsed()));
            let s3_thread =
                scope.spawn(|| (recorder.write_key(0, "key", Some(text.clone()), None), start_time.elapsed()));
            while recorder.read_key(1, "key").flatten().is_none_or(|(found, _)| found != text) {
                std::thread::sleep(Duration::from_millis(50));
            }
            let (visible_duration, (status, s3_duration)) = (start_time.elapsed(), s3_thread.join().unwrap());
            assert_eq!(status, Some(200));
            durations[0].push(receipt_thread.join().unwrap().unwrap());
            durations[1].push(s3_duration);
            durations[2].push(visible_duration.saturating_sub(s3_duration));
        });
    }
    let [receipt, s3, visibility] = durations.map(describe_durations);
    println!("receipt: {receipt}\nS3 200: {s3}\nfrom the 200 to a current read on another gateway: {visibility}");
}

#[test]
#[ignore = "a measurement"]
fn measure_price_and_commits_of_documents_filed_one_at_a_time() {
    const DOCUMENT_COUNT: u64 = 135;
    let devnet = &Devnet::start("--operators 5 --clients 1");
    let (_recorder, first_balance) = (Recorder::new(devnet), devnet.get_balance());
    for number in 0..DOCUMENT_COUNT {
        let (path, content) = (format!("{BUCKET}/2027/case-{number:06}.pdf"), generate_content(number, DOCUMENT_SIZE));
        build_s3_request(devnet, 0, Method::PUT, &path, &content, None).send().unwrap().error_for_status().unwrap();
    }
    let network = zinvault_client::Network::read_genesis_file(&devnet.cluster.genesis).unwrap();
    let file_price = DOCUMENT_COUNT * network.compute_price(DOCUMENT_SIZE as u64);
    let share = 100.0 * (first_balance - devnet.get_balance() - file_price) as f64 / file_price as f64;
    let commit_count = devnet.list_records().iter().filter(|record| record["type"] == "manifest").count();
    println!("{DOCUMENT_COUNT} documents: {commit_count} commits; names add {share:.2}% to their price");
}
