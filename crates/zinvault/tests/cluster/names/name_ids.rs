//! A receipt request with a `name_id` that another gateway has issued.

use serde_json::Value;

use crate::harness::Devnet;

/// Saves two files under `names` through one gateway. Returns the other gateway's statuses for the second `name_id`:
/// with the first file, for which it is like a failed name, and with its own.
fn get_receipt_statuses(names: [&str; 2]) -> [u16; 2] {
    let devnet = Devnet::start("--operators 4 --gateways 2");
    let get_status = |gateway_index: usize, file_id: &str, name_id: &str| {
        let base_url = &devnet.cluster.gateways[gateway_index].url;
        let url = format!("{base_url}/v1/files/{file_id}/receipt?name_id={name_id}&wait_ms=60000");
        devnet.http.get(url).send().unwrap().status().as_u16()
    };
    let ids = [0, 1].map(|index: u8| {
        let request = devnet.build_upload(&devnet.cluster.clients[0].token, &[index]);
        let body: Value = request.query(&[("name", names[usize::from(index)])]).send().unwrap().json().unwrap();
        ["file_id", "name_id"].map(|field| body[field].as_str().unwrap().to_owned())
    });
    for [file_id, name_id] in &ids {
        assert_eq!(get_status(0, file_id, name_id), 200);
    }
    ids.each_ref().map(|[file_id, _]| get_status(1, file_id, &ids[1][1]))
}

#[test]
fn other_gateway_confirms_only_a_listed_name() {
    assert_eq!(get_receipt_statuses(["map", "deed"]), [404, 200]);
}

#[test]
#[should_panic(expected = "known issue: an earlier version confirms a name")]
fn earlier_version_does_not_confirm_a_later_name() {
    assert_eq!(get_receipt_statuses(["deed", "deed"])[0], 404, "known issue: an earlier version confirms a name");
}
