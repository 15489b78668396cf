//! S3 copies in the second half of their source's term, which renew it.

use std::time::Duration;

use reqwest::Method;

use super::s3_client::build_s3_request;
use crate::harness::{Devnet, wait_until};
use crate::records_office::run_as_first_client;

#[test]
fn refused_copy_pays_for_no_renewal() {
    let devnet = &Devnet::start("--operators 4 --set retention_ms=60000");
    let build_put = |path, body, source| build_s3_request(devnet, 0, Method::PUT, path, body, source);
    for (path, body) in [("records", &b""[..]), ("records/deed", b"deed")] {
        build_put(path, body, None).send().unwrap().error_for_status().unwrap();
    }
    let get_balance = || run_as_first_client(devnet, "balance")[0]["balance"].as_u64().unwrap();
    // This covers the renewal's deal, but not the commit that lists it.
    let balance = 15_000;
    run_as_first_client(devnet, &format!("withdraw {} --reference most", get_balance() - balance));
    wait_until("half of the term has passed", Duration::from_secs(60), || {
        std::thread::sleep(Duration::from_secs(1));
        run_as_first_client(devnet, "expiries --within 29s").iter().any(|row| row["path"] == "records/deed")
    });

    let build_copy = || build_put("records/copy", b"", Some("records/deed"));
    assert_eq!((build_copy().send().unwrap().status().as_u16(), get_balance()), (403, balance));
    // The condition is checked before the renewal, which would be refused with 403.
    assert_eq!(build_copy().header("if-match", "\"0\"").send().unwrap().status(), 404);
}
