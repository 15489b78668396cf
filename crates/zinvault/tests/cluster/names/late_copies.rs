//! S3 requests in the second half of a term, in which a copy renews its source.

use std::time::Duration;

use reqwest::Method;
use reqwest::blocking::RequestBuilder;

use super::s3_client::build_s3_request;
use crate::harness::{Devnet, wait_until};
use crate::records_office::run_as_first_client;

const FILE_SIZE: usize = 200_000;
const FILE_PRICE: u64 = 10_000 + FILE_SIZE as u64;

fn get_status(request: RequestBuilder) -> u16 {
    request.send().unwrap().status().as_u16()
}

fn put_content(devnet: &Devnet, path: &str, body: &[u8]) {
    assert_eq!(get_status(build_s3_request(devnet, 0, Method::PUT, path, body, None)), 200, "{path}");
}

fn build_copy(devnet: &Devnet, source: &str, destination: &str) -> RequestBuilder {
    build_s3_request(devnet, 0, Method::PUT, destination, b"", Some(source))
}

fn get_balance(devnet: &Devnet) -> u64 {
    run_as_first_client(devnet, "balance")[0]["balance"].as_u64().unwrap()
}

/// Stores `records/0` and `records/1`, leaves `balance` credits, and waits until half of their term has passed.
fn start_with_old_objects(balance: u64) -> Devnet {
    let devnet = Devnet::start("--operators 4 --set retention_ms=60000");
    put_content(&devnet, "records", b"");
    std::thread::scope(|scope| {
        scope.spawn(|| put_content(&devnet, "records/0", &vec![0; FILE_SIZE]));
        put_content(&devnet, "records/1", &vec![1; FILE_SIZE]);
    });
    run_as_first_client(&devnet, &format!("withdraw {} --reference most", get_balance(&devnet) - balance));
    wait_until("half of the term has passed", Duration::from_secs(60), || {
        std::thread::sleep(Duration::from_secs(1));
        run_as_first_client(&devnet, "expiries --within 29s").iter().filter(|row| row["path"].is_string()).count() == 2
    });
    devnet
}

#[test]
fn refused_copy_pays_for_no_renewal_and_old_bucket_is_written_again() {
    // This covers the renewal's deal, but not the commit that lists it.
    let balance = FILE_PRICE + 5_000;
    let devnet = &start_with_old_objects(balance);
    assert_eq!((get_status(build_copy(devnet, "records/0", "records/copy")), get_balance(devnet)), (403, balance));
    // The condition is checked before the renewal, which would be refused with 403.
    assert_eq!(get_status(build_copy(devnet, "records/0", "records/1").header("if-none-match", "*")), 412);

    put_content(devnet, "records", b"");
    assert!(get_balance(devnet) < balance, "CreateBucket relied on an entry in the second half of its term");
}

#[test]
fn concurrent_copies_share_a_renewal_and_pay_for_none_that_they_cannot_list() {
    // This covers both deals, but then no commit.
    let devnet = &start_with_old_objects(2 * FILE_PRICE + 5_000);
    let mut statuses = std::thread::scope(|scope| {
        let start_copies = |index| {
            std::thread::sleep(Duration::from_millis(200));
            ["records/0", "records/1"]
                .map(|source| scope.spawn(move || get_status(build_copy(devnet, source, &format!("{source}-{index}")))))
        };
        Vec::from_iter([0, 1, 2, 3, 4, 5].map(start_copies).map(|copies| copies.map(|copy| copy.join().unwrap())))
    });
    statuses.dedup();
    assert!(statuses == [[200, 403]] || statuses == [[403, 200]], "{statuses:?}");
    assert!(get_balance(devnet) > FILE_PRICE / 2);
}

#[test]
fn expired_destination_counts_as_absent() {
    let devnet = &start_with_old_objects(FILE_PRICE);
    wait_until("the destination expires", Duration::from_secs(60), || {
        std::thread::sleep(Duration::from_secs(1));
        get_status(build_s3_request(devnet, 0, Method::HEAD, "records/0", b"", None)) == 404
    });
    put_content(devnet, "records", b"");
    put_content(devnet, "records/new", b"new");
    assert_eq!(get_status(build_copy(devnet, "records/new", "records/0").header("if-none-match", "*")), 200);
}
