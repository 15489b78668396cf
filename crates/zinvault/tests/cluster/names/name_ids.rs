//! The result of one request's name: `replaces`, and receipt requests with a `name_id`.

use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Devnet, wait_until};
use crate::records_office::run_as_first_client;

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

/// Lets two gateways accept `replaces=none` for one name. Returns the network and the file id of the failed write.
fn race_conditional_writes() -> (Devnet, String) {
    let devnet = Devnet::start("--operators 4 --gateways 2");
    let (gateways, token) = (&devnet.cluster.gateways, &devnet.cluster.clients[0].token);
    for gateway in gateways {
        let list_files = || devnet.http.get(format!("{}/v1/account/files", gateway.url)).bearer_auth(token).send();
        wait_until("the gateway has read the catalog", devnet.get_intervals(60), || {
            list_files().unwrap().status() == 200
        });
    }
    (0..4).for_each(|index| devnet.signal_node(index, Signal::STOP));
    let ids = [0, 1].map(|index| {
        let url = format!("{}/v1/files?wait=false&name=deeds/plot&replaces=none", gateways[index].url);
        let body: Value =
            devnet.http.post(url).bearer_auth(token).body(index.to_string()).send().unwrap().json().unwrap();
        ["file_id", "name_id"].map(|field| body[field].as_str().unwrap().to_owned())
    });
    (0..4).for_each(|index| devnet.signal_node(index, Signal::CONT));
    let failed_index = match [0, 1].map(|index| get_name_status(&devnet, index, &ids[index])) {
        [409, 200] => 0,
        [200, 409] => 1,
        statuses => panic!("the names have the statuses {statuses:?}, expected 200 and 409"),
    };
    (devnet, ids[failed_index][0].clone())
}

#[test]
#[should_panic(expected = "known issue: a failed conditional write is charged")]
fn conditional_write_that_loses_a_race_costs_nothing() {
    let (devnet, file_id) = race_conditional_writes();
    let has_deal = |row: &Value| row["file_id"] == file_id && row["deals"][0].is_object();
    assert!(
        !run_as_first_client(&devnet, "ls --versions").iter().any(has_deal),
        "known issue: a failed conditional write is charged"
    );
}

#[test]

fn stopped_path_covers_the_file_of_a_failed_conditional_write() {
    let (devnet, file_id) = race_conditional_writes();
    run_as_first_client(&devnet, "renew --stop deeds");
    let rows = run_as_first_client(&devnet, "ls --versions");
    let row = rows.iter().find(|row| row["file_id"] == file_id).unwrap();
    assert_eq!(row["renew"], false);
}
