//! Uploads that are under way when a holder or a standby freezes wait for no timeout of the ledger.

use std::time::Duration;

use rustix::process::Signal;

use crate::harness::{Devnet, generate_content};

const UPLOAD_COUNT: u64 = 60;

/// Without the holders' reports, a recorded deal would wait an hour for its release.
#[test]
fn uploads_get_receipts_and_are_charged_once_although_a_holder_and_a_standby_freeze() {
    let devnet = Devnet::start("--operators 10 --set release_ms=3600000");
    let first_balance = devnet.get_balance();
    let mut receipts = vec![devnet.save_file(&generate_content(UPLOAD_COUNT, 10_000))];
    let frozen_holder = devnet.list_holders(&receipts[0])[1];
    let frozen_standby = devnet.get_standbys(receipts[0]["file_id"].as_str().unwrap())[0];
    let file_ids = Vec::from_iter((0..UPLOAD_COUNT).map(|seed| {
        if seed == UPLOAD_COUNT / 2 {
            [frozen_holder, frozen_standby].into_iter().for_each(|index| devnet.signal_node(index, Signal::STOP));
        }
        std::thread::sleep(Duration::from_millis(20));
        devnet.start_upload(&generate_content(seed, 10_000))
    }));
    receipts.extend(file_ids.iter().map(|file_id| devnet.wait_for_receipt(file_id)));
    assert!(!devnet.list_holders(receipts.last().unwrap()).contains(&frozen_holder));

    // The charges are read from the blocks of the first node that answers, which must not be one that catches up.
    devnet.kill_nodes(&[frozen_holder, frozen_standby]);
    devnet.assert_charged(first_balance, receipts.iter().map(|receipt| receipt["price"].as_u64().unwrap()).sum());
}
