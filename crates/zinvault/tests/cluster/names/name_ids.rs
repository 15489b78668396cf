//! The result of one request's name: `replaces`, and receipt requests with a `name_id`.

use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::Devnet;

/// Returns the `file_id` and the `name_id` of an upload, or the status of its refusal.
pub fn start_named_upload(devnet: &Devnet, query: &[(&str, &str)], content: &[u8]) -> Result<[String; 2], u16> {
    let response = devnet.build_upload(&devnet.cluster.clients[0].token, content).query(query).send().unwrap();
    if response.status() != 202 {
        return Err(response.status().as_u16());
    }
    let body: Value = response.json().unwrap();
    Ok(["file_id", "name_id"].map(|field| body[field].as_str().unwrap().to_owned()))
}

pub fn get_name_status(devnet: &Devnet, gateway_index: usize, [file_id, name_id]: &[String; 2]) -> u16 {
    let base_url = &devnet.cluster.gateways[gateway_index].url;
    let url = format!("{base_url}/v1/files/{file_id}/receipt?name_id={name_id}&wait_ms=60000");
    devnet.http.get(url).send().unwrap().status().as_u16()
}

/// Saves two files under `names` through one gateway. Returns the other gateway's statuses for the second `name_id`:
/// with the first file, for which it is like a failed name, and with its own.
fn get_receipt_statuses(names: [&str; 2]) -> [u16; 2] {
    let devnet = Devnet::start("--operators 4 --gateways 2");
    let ids =
        [0, 1].map(|index| start_named_upload(&devnet, &[("name", names[usize::from(index)])], &[index]).unwrap());
    for upload_ids in &ids {
        assert_eq!(get_name_status(&devnet, 0, upload_ids), 200);
    }
    ids.clone().map(|[file_id, _]| get_name_status(&devnet, 1, &[file_id, ids[1][1].clone()]))
}

#[test]
fn other_gateway_confirms_only_a_listed_name() {
    assert_eq!(get_receipt_statuses(["map", "deed"]), [404, 200]);
}

#[test]
fn earlier_version_does_not_confirm_a_later_name() {
    assert_eq!(get_receipt_statuses(["deed", "deed"]), [404, 200]);
}

#[test]
fn replaces_is_checked_during_an_outage() {
    let devnet = Devnet::start("--operators 4");
    let claim_name = |name, content| start_named_upload(&devnet, &[("name", name), ("replaces", "none")], content);
    assert_eq!(get_name_status(&devnet, 0, &claim_name("deed", b"first").unwrap()), 200);
    (0..4).for_each(|index| devnet.signal_node(index, Signal::STOP));
    // A gateway reuses its last view for half a second.
    std::thread::sleep(Duration::from_secs(1));
    let results = [claim_name("deed", b"second"), claim_name("map", b"third")];
    (0..4).for_each(|index| devnet.signal_node(index, Signal::CONT));
    assert_eq!(results.map(|result| result.map(|ids| get_name_status(&devnet, 0, &ids))), [Err(503), Ok(200)]);
}
