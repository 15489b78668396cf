//! Withheld files stay private, and they and their neighbours stay safe, while holders are down or behind.

use rustix::process::Signal;
use zinvault_client::wire::{SegmentRequest, SegmentResponse};

use super::outsider::{Outsider, Target, call_node, fetch_volume, locate_file};
use super::{issue_order, list_read_statuses, save_file_as};
use crate::harness::{Devnet, compute_file_id, generate_content, poll_until, wait_until};

/// Returns the status with which a node answers a public read, or 404 if it has no copy.
fn get_read_status(devnet: &Devnet, node_index: usize, content: &[u8]) -> u16 {
    let request = SegmentRequest { file_id: compute_file_id(content).parse().unwrap(), segment_index: 0 };
    match call_node(devnet, node_index, &request) {
        Ok(SegmentResponse::Segment(_)) => 200,
        Ok(SegmentResponse::NotHeld { .. }) => 404,
        Err(status) => status,
    }
}

#[test]
fn volume_with_a_withheld_file_gets_interim_copies() {
    let devnet = Devnet::start("--operators 5 --set standby_count=0 --set parity_group_size=0");
    let content = generate_content(1, 50_000);
    let holders = devnet.list_holders(&devnet.save_file(&content));
    issue_order(&devnet, "withhold", 0, &compute_file_id(&content));
    devnet.kill_nodes(&holders[1..]);
    wait_until("both other operators have a copy", devnet.get_intervals(120), || {
        (0..5).filter(|index| !holders.contains(index)).all(|index| get_read_status(&devnet, index, &content) == 451)
    });
}

#[test]
fn paused_holder_learns_the_order_before_it_serves_and_a_lone_holder_serves() {
    let (mut devnet, contents) = (Devnet::start("--operators 5"), [1, 2].map(|seed| generate_content(seed, 50_000)));
    let [holders, other_holders] = contents.each_ref().map(|content| devnet.list_holders(&devnet.save_file(content)));
    let holder_index = holders.into_iter().find(|index| other_holders.contains(index)).unwrap();
    devnet.signal_node(holder_index, Signal::STOP);
    issue_order(&devnet, "withhold", 0, &compute_file_id(&contents[0]));
    // These requests are in the socket before the holder can read any block.
    let statuses = std::thread::scope(|scope| {
        let reads = contents.each_ref().map(|content| scope.spawn(|| get_read_status(&devnet, holder_index, content)));
        std::thread::sleep(devnet.get_intervals(1));
        devnet.signal_node(holder_index, Signal::CONT);
        reads.map(|read| read.join().unwrap())
    });
    assert_eq!(statuses, [451, 200]);

    // The holder is alone, and then has one peer, which is not synced either.
    devnet.kill_nodes(&Vec::from_iter(0..5));
    for node_index in [holder_index, (holder_index + 1) % 5] {
        devnet.restart_nodes(&[node_index]);
        let get_status = || Some(get_read_status(&devnet, holder_index, &contents[1])).filter(|status| *status != 0);
        assert_eq!(poll_until(devnet.get_intervals(60), get_status), Some(200));
    }
}

#[test]
fn group_with_a_lost_withheld_volume_reveals_nothing_and_serves_its_public_files() {
    let mut devnet = Devnet::start("--operators 13 --set volume_bytes=200000 --set parity_wait_ms=3000");
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let outsider = Outsider::start(&devnet, &runtime);
    let get_volume_id = |receipt: &serde_json::Value| receipt["volume_id"].as_u64().unwrap() as u32;
    let get_group_id = |receipt: &_| Some(fetch_volume(&devnet, get_volume_id(receipt)).parity.coverage?.group_id);
    // A group needs four closed volumes of one size, and no three with the same holders, so four files may not suffice.
    let mut files = Vec::new();
    let save_group = |seed: u64| {
        let contents = (4 * seed..4 * seed + 4).map(|seed| generate_content(seed, 250_000));
        files.extend(contents.map(|content| (devnet.save_file(&content), content)));
        poll_until(devnet.get_intervals(40), || {
            let mut indices_by_group = std::collections::BTreeMap::new();
            files.iter().enumerate().find_map(|(index, (receipt, _))| {
                let group_id = get_group_id(receipt)?;
                Some((group_id, [indices_by_group.insert(group_id, index)?, index]))
            })
        })
    };
    let (group_id, pair) = (0..3).find_map(save_group).expect("no group has two of the files");
    let (receipts, contents): (Vec<_>, Vec<_>) = pair.map(|index| files[index].clone()).into_iter().unzip();
    let shard = fetch_volume(&devnet, group_id);
    let (holders, file_id) = (devnet.list_holders(&receipts[0]), compute_file_id(&contents[0]));
    let file = locate_file(&devnet, holders[0], get_volume_id(&receipts[0]), file_id.parse().unwrap());
    let shard =
        Target { file_id: shard.parity.shard.unwrap().entry.file_id, volume_id: shard.id, deal_index: 0, ..file };
    wait_until("the standbys have ended", devnet.get_intervals(90), || devnet.get_standbys(&file_id).is_empty());

    // No holder is left to tell the ledger where the file lies.
    devnet.kill_nodes(&holders);
    super::issue_treasury_order(&devnet, "withhold", &file_id);
    let live_indices = Vec::from_iter((0..13).filter(|index| !holders.contains(index)));
    wait_until("no node hands out the shard's chunk", devnet.get_intervals(10), || {
        live_indices.iter().all(|&index| outsider.list_open_routes(&devnet, index, shard).is_empty())
    });
    outsider.assert_no_open_route(&devnet, &holders, file);

    devnet.restart_nodes(&holders);
    wait_until("the holders are back", devnet.get_intervals(60), || {
        holders.iter().all(|&index| get_read_status(&devnet, index, &contents[0]) == 451)
    });
    devnet.kill_nodes(&devnet.list_holders(&receipts[1]));
    assert_eq!(list_read_statuses(&devnet, &contents[1]), [200; 3]);
}

#[test]
#[should_panic(expected = "known issue: a holder that reaches no operator serves a withheld file")]
fn holder_without_peers_withholds_the_file() {
    let (mut devnet, content) = (Devnet::start("--operators 5"), generate_content(1, 50_000));
    let holder_index = devnet.list_holders(&devnet.save_file(&content))[0];
    devnet.kill_nodes(&[holder_index]);
    issue_order(&devnet, "withhold", 0, &compute_file_id(&content));
    devnet.kill_nodes(&Vec::from_iter((0..5).filter(|&index| index != holder_index)));
    devnet.restart_nodes(&[holder_index]);
    let get_status = || Some(get_read_status(&devnet, holder_index, &content)).filter(|it| [200, 451].contains(it));
    let status = poll_until(devnet.get_intervals(60), get_status).expect("the holder neither serves nor withholds");
    assert_ne!(status, 200, "known issue: a holder that reaches no operator serves a withheld file");
}

#[test]
fn owner_reads_a_withheld_file_from_parity() {
    let devnet =
        Devnet::start("--operators 10 --set volume_bytes=200000 --set parity_group_size=1 --set standby_count=0");
    let content = generate_content(1, 250_000);
    let (holders, file_id) = (devnet.list_holders(&devnet.save_file(&content)), compute_file_id(&content));
    wait_until("the parity is final", devnet.get_intervals(120), || {
        devnet.get_file_status(&file_id)["protection"] == "parity"
    });
    issue_order(&devnet, "withhold", 0, &file_id);
    devnet.kill_nodes(&holders);
    let request = devnet.build_get(&format!("/v1/files/{file_id}")).bearer_auth(&devnet.cluster.clients[0].token);
    let response = request.send().unwrap();
    assert_eq!(response.status(), 200);
    assert!(response.bytes().unwrap() == content);
    assert_eq!(devnet.build_get(&format!("/v1/files/{file_id}")).send().unwrap().status(), 451);
}

#[test]
fn gateway_without_the_ledger_refuses_only_files_that_were_last_withheld() {
    let (mut devnet, contents) = (Devnet::start("--operators 4"), [1, 2, 3].map(|seed| generate_content(seed, 2000)));
    let [reinstated, shared, withheld] = &contents;
    let holder_lists = contents.each_ref().map(|content| devnet.list_holders(&devnet.save_file(content)));
    for (content, expected_status) in [(reinstated, 451), (shared, 200), (withheld, 200)] {
        if expected_status == 200 {
            save_file_as(&devnet, 1, content);
        }
        issue_order(&devnet, "withhold", 0, &compute_file_id(content));
        assert_eq!(list_read_statuses(&devnet, content)[0], expected_status);
    }
    // No read follows these orders while the ledger answers.
    issue_order(&devnet, "reinstate", 0, &compute_file_id(reinstated));
    issue_order(&devnet, "withhold", 1, &compute_file_id(withheld));
    std::thread::sleep(devnet.get_intervals(10));
    let holder_index = holder_lists[0]
        .iter()
        .copied()
        .find(|&index| [shared, withheld].map(|it| get_read_status(&devnet, index, it)) == [200, 451]);
    devnet.kill_nodes(&[0, 1, 2, 3]);
    devnet.restart_nodes(&[holder_index.unwrap()]);
    wait_until("the gateway serves both public files", devnet.get_intervals(120), || {
        let statuses = contents
            .each_ref()
            .map(|content| devnet.build_uncached_read(&compute_file_id(content)).send().unwrap().status().as_u16());
        assert_ne!(statuses[2], 200);
        // A 451 would be the holder's answer, not the gateway's own refusal.
        statuses == [200, 200, 503]
    });
}

#[test]
fn gateway_without_the_ledger_serves_a_withheld_file_only_to_its_owner() {
    let (mut devnet, content) = (Devnet::start("--operators 4"), generate_content(1, 2000));
    let (holder_index, file_id) = (devnet.list_holders(&devnet.save_file(&content))[0], compute_file_id(&content));
    issue_order(&devnet, "withhold", 0, &file_id);
    // The owner does not read the file while the ledger answers.
    assert_eq!(devnet.build_get(&format!("/v1/files/{file_id}")).send().unwrap().status(), 451);
    std::thread::sleep(devnet.get_intervals(10));
    devnet.kill_nodes(&[0, 1, 2, 3]);
    devnet.restart_nodes(&[holder_index]);
    wait_until("the gateway serves the owner", devnet.get_intervals(60), || {
        let [public_status, owner_status, other_status] = list_read_statuses(&devnet, &content);
        assert_eq!([public_status, other_status], [503; 2]);
        owner_status == 200
    });
}
