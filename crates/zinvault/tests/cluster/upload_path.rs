//! What an operator does with uploads: refusals, failover, and the removal of data that finality replaces.

use std::path::PathBuf;

use rustix::process::Signal;
use zinvault_client::wire::{
    DEAL_HEADER, DEAL_OFFSET_HEADER, EARLY_UPLOAD_PATH, ErrorBody, ErrorCode, RESUMPTION_HEADER, Request, Resumption,
    UPLOAD_PATH, UploadOffsetRequest, UploadOrderRequest, VOLUME_HEADER, encode_deal_header, encode_resumption_header,
};
use zinvault_client::{FileDigest, Network, key_file, wire};
use zinvault_ledger::deal::{Deal, SignedDeal};
use zinvault_ledger::upload_order::{UploadVolume, VolumeRole};
use zinvault_ledger::{Hash, codec};

use crate::harness::{Devnet, generate_content, list_files, poll_until, wait_until};

fn build_deal(devnet: &Devnet, content: &[u8]) -> Deal {
    let FileDigest { file_id, sha256, size } = FileDigest::from_bytes(content);
    let tip_tick = devnet.get_node_json(0, "/v1/status").unwrap()["tip_tick"].as_u64().unwrap();
    let (account_id, expiry_tick) = (devnet.cluster.clients[0].account_id, tip_tick + 30);
    Deal { account_id, file_id, sha256, size, sequence: 0, expiry_tick, catalog_entry: None, reservation: None }
}

fn sign_deal(devnet: &Devnet, client_index: usize, deal: Deal) -> SignedDeal {
    let keyring = key_file::read_key_file(&devnet.cluster.clients[client_index].config.with_extension("key")).unwrap();
    deal.sign(&Network::read_genesis_file(&devnet.cluster.genesis).unwrap().id(), &keyring)
}

fn send_to_node(devnet: &Devnet, node_index: usize, deal: &SignedDeal, content: &[u8]) -> Result<(), ErrorCode> {
    let request = devnet.http.post(format!("{}{UPLOAD_PATH}", devnet.cluster.nodes[node_index].process.url));
    let response = request.header(DEAL_HEADER, encode_deal_header(deal)).body(content.to_vec()).send().unwrap();
    if response.status().is_success() { Ok(()) } else { Err(response.json::<ErrorBody>().unwrap().error.code) }
}

/// Tries the nodes in turn, and returns the first answer of one that has a writable volume.
fn send_to_network(devnet: &Devnet, deal: &SignedDeal, content: &[u8]) -> Result<(), ErrorCode> {
    let mut node_indices = (0..devnet.cluster.nodes.len()).cycle();
    let result = poll_until(devnet.get_intervals(30), || {
        let result = send_to_node(devnet, node_indices.next()?, deal, content);
        (!matches!(result, Err(ErrorCode::NoWritableVolume | ErrorCode::Syncing))).then_some(result)
    });
    result.expect("no operator has a writable volume")
}

#[test]
fn operators_refuse_bad_deals_and_charge_a_repeated_deal_once() {
    let devnet = Devnet::start("--operators 4");
    wait_until("tick 0 has ended on every node", devnet.get_intervals(30), || {
        (0..4).all(|index| devnet.get_node_json(index, "/v1/status").unwrap()["tip_tick"].as_u64() > Some(0))
    });
    let balance = devnet.get_balance();
    let (content, large_content) = (generate_content(1, 50_000), generate_content(2, 3_000_000));
    let (deal, large_deal) = (build_deal(&devnet, &content), build_deal(&devnet, &large_content));
    for (signer_index, deal, body, expected) in [
        (1, deal, &content[..], ErrorCode::BadSignature),
        (0, deal, &content[1..], ErrorCode::DigestMismatch),
        (0, Deal { file_id: Hash::ZERO, ..deal }, &content, ErrorCode::DigestMismatch),
        (0, Deal { sha256: Hash::ZERO, ..large_deal }, &large_content, ErrorCode::DigestMismatch),
        (0, Deal { expiry_tick: 0, ..deal }, &content, ErrorCode::BadExpiry),
        (0, Deal { expiry_tick: 10_000, ..deal }, &content, ErrorCode::BadExpiry),
        (0, Deal { size: u64::MAX, ..deal }, &content, ErrorCode::FileTooLarge),
        (0, Deal { account_id: Default::default(), ..deal }, &content, ErrorCode::InsufficientBalance),
    ] {
        assert_eq!(send_to_network(&devnet, &sign_deal(&devnet, signer_index, deal), body), Err(expected), "{deal:?}");
    }

    let signed_deal = sign_deal(&devnet, 0, deal);
    let build_body = |content: &[u8], deal: &SignedDeal| [content, &codec::encode(deal)].concat();
    for (offset, body, expected) in [
        ("50000", build_body(&content, &sign_deal(&devnet, 1, deal)), ErrorCode::BadSignature),
        ("50000", content.clone(), ErrorCode::BadRequest),
        ("49999", build_body(&content[1..], &signed_deal), ErrorCode::BadRequest),
        ("99999", build_body(&content, &signed_deal), ErrorCode::BadRequest),
        ("-1", build_body(&content, &signed_deal), ErrorCode::BadRequest),
    ] {
        let request = devnet.http.post(format!("{}{EARLY_UPLOAD_PATH}", devnet.cluster.nodes[0].process.url));
        let response = request.header(DEAL_OFFSET_HEADER, offset).body(body).send().unwrap();
        assert_eq!(response.json::<ErrorBody>().unwrap().error.code, expected, "offset {offset}");
    }
    let results = [0, 1, 2, 3, 0].map(|node_index| send_to_node(&devnet, node_index, &signed_deal, &content));
    assert!(results.contains(&Ok(())), "{results:?}");
    let is_recorded = || send_to_network(&devnet, &signed_deal, &content) == Err(ErrorCode::AlreadyRecorded);
    wait_until("the deal is recorded", devnet.get_intervals(30), is_recorded);
    // A later file of the same size has the same price, and its receipt shows that the first charge is final.
    let price = devnet.save_file(&generate_content(3, content.len()))["price"].as_u64().unwrap();
    devnet.assert_charged(balance, 2 * price);
}

#[test]
fn small_uploads_share_requests_and_each_has_its_own_result() {
    let devnet = Devnet::start("--operators 4");
    let send_group = |uploads: Vec<(SignedDeal, Vec<u8>)>| {
        let request = devnet.http.post(format!("{}{}", devnet.cluster.nodes[0].process.url, wire::UPLOAD_GROUP_PATH));
        let response = request.body(codec::encode(&wire::UploadGroup(uploads))).send().unwrap();
        if !response.status().is_success() {
            return Err(response.json::<ErrorBody>().unwrap().error.code);
        }
        let errors = response.json::<Vec<Option<wire::WireError>>>().unwrap();
        Ok(Vec::from_iter(errors.into_iter().map(|error| error.map(|error| error.code))))
    };
    let build_upload = |seed, signer_index| {
        let content = generate_content(seed, 1_000);
        (sign_deal(&devnet, signer_index, build_deal(&devnet, &content)), content)
    };
    let (deal, _) = build_upload(1, 0);
    for uploads in [Vec::new(), vec![(deal, vec![0; 999])], vec![build_upload(1, 0); wire::MAX_GROUPED_UPLOADS + 1]] {
        assert_eq!(send_group(uploads), Err(ErrorCode::BadRequest));
    }
    let mut seeds = 2..;
    wait_until("a group has one accepted upload between two refused ones", devnet.get_intervals(60), || {
        let (deal, _) = build_upload(1, 0);
        let uploads = vec![build_upload(0, 1), build_upload(seeds.next().unwrap(), 0), (deal, vec![0; 1_000])];
        send_group(uploads) == Ok(vec![Some(ErrorCode::BadSignature), None, Some(ErrorCode::DigestMismatch)])
    });
}

fn call_node<R: Request>(devnet: &Devnet, url: &str, request: &R) -> R::Response {
    let response = devnet.http.post(format!("{url}{}", R::PATH)).body(codec::encode(request)).send().unwrap();
    codec::decode(&response.error_for_status().unwrap().bytes().unwrap(), R::MAX_RESPONSE_LENGTH).unwrap()
}

#[test]
fn large_file_is_sealed_everywhere_while_it_arrives_and_resumes_only_under_its_token() {
    const MIB: usize = 1 << 20;
    let devnet = Devnet::start("--operators 5");
    let is_usable = |volume: &UploadVolume| volume.is_bulk && volume.role == VolumeRole::Active;
    let find_volume = || {
        call_node(&devnet, &devnet.cluster.nodes[0].process.url, &UploadOrderRequest)
            .volumes
            .into_iter()
            .find(is_usable)
    };
    let volume = poll_until(devnet.get_intervals(30), find_volume).unwrap();
    let entry_holder = devnet.cluster.nodes.iter().find(|it| it.operator_id == Some(volume.entry_holder_id)).unwrap();
    let (url, content) = (&entry_holder.process.url, generate_content(1, 9 * MIB + 1));
    let deal = sign_deal(&devnet, 0, build_deal(&devnet, &content));
    let send_body = |token: Hash, offset: usize, body: reqwest::blocking::Body| {
        let resumption = encode_resumption_header(&Resumption { token, offset: offset as u64 });
        let request = devnet.http.post(format!("{url}{UPLOAD_PATH}")).header(VOLUME_HEADER, volume.volume_id);
        let request = request.header(DEAL_HEADER, encode_deal_header(&deal)).header(RESUMPTION_HEADER, resumption);
        let response = request.body(body).send().unwrap();
        if response.status().is_success() { Ok(()) } else { Err(response.json::<ErrorBody>().unwrap().error.code) }
    };
    let fetch_offset = |token| call_node(&devnet, url, &UploadOffsetRequest { deal_id: deal.deal.compute_id(), token });
    let (token, other_token) = (Hash([1; 32]), Hash([2; 32]));
    let list_counts = |name| Vec::from_iter((0..5).map(|index| devnet.get_counter(index, name).unwrap() as usize));
    let first_counts = list_counts("sealed_bytes");

    // The body ends early, so the request fails, and the whole segments before its end stay.
    assert_eq!(send_body(token, 0, content[..6 * MIB + 5].to_vec().into()), Err(ErrorCode::DigestMismatch));
    assert_eq!([token, other_token].map(fetch_offset), [6 * MIB as u64, 0]);
    wait_until("every node has sealed the segments so far", devnet.get_intervals(60), || {
        list_counts("sealed_bytes").iter().zip(&first_counts).all(|(count, first_count)| count - first_count >= 6 * MIB)
    });
    for (token, offset, expected) in [
        (other_token, 6 * MIB, ErrorCode::Unavailable),
        (token, 7 * MIB, ErrorCode::Unavailable),
        (token, 6 * MIB - 1, ErrorCode::Unavailable),
        (token, 10 * MIB, ErrorCode::BadRequest),
    ] {
        let body = if offset < content.len() { vec![0; 10] } else { Vec::new() };
        assert_eq!(send_body(token, offset, body.into()), Err(expected), "offset {offset}");
    }
    assert_eq!(send_body(token, 6 * MIB, content[6 * MIB..].to_vec().into()), Ok(()));
    wait_until("three nodes have stored their presealed segments", devnet.get_intervals(60), || {
        list_counts("presealed_bytes").iter().filter(|count| **count >= 5 * MIB).count() >= 3
    });
    devnet.wait_for_receipt(&devnet.start_upload(&content));
    devnet.assert_readable(&content);

    // Wrong bytes are passed on and sealed too, but never staged or stored.
    let content = generate_content(2, 9 * MIB);
    let deal = sign_deal(&devnet, 0, build_deal(&devnet, &content));
    let request = devnet.http.post(format!("{url}{UPLOAD_PATH}")).header(VOLUME_HEADER, volume.volume_id);
    let response = request.header(DEAL_HEADER, encode_deal_header(&deal)).body(vec![0; content.len()]).send().unwrap();
    assert_eq!(response.json::<ErrorBody>().unwrap().error.code, ErrorCode::DigestMismatch);
    let is_partial = |path: &PathBuf| path.extension().is_some_and(|extension| extension == "partial");
    wait_until("no node has a partial file", devnet.get_intervals(60), || {
        !devnet.cluster.nodes.iter().any(|node| list_files(&node.data_dir.join("staging")).iter().any(is_partial))
    });
    devnet.save_file(&content);
    devnet.assert_readable(&content);
}

#[test]
fn uploads_avoid_the_volumes_of_a_frozen_operator() {
    let devnet = Devnet::start("--operators 7");
    devnet.signal_node(3, Signal::STOP);
    let file_ids: Vec<_> = (0..20)
        .map(|seed| devnet.start_upload(&generate_content(seed, if seed < 3 { 3_000_000 } else { 5000 })))
        .collect();
    for file_id in &file_ids {
        assert!(!devnet.list_holders(&devnet.wait_for_receipt(file_id)).contains(&3));
    }
    devnet.signal_node(3, Signal::CONT);
}

#[test]
fn plaintext_and_refreshed_copies_are_deleted_once_their_successors_are_final() {
    let devnet = Devnet::start(
        "--operators 4 --set volume_bytes=65536 --set refresh_min_blocks=4 --set challenge_lifetime_blocks=8",
    );
    let content = generate_content(1, 100_000);
    let holder = devnet.list_holders(&devnet.save_file(&content))[0];
    let node = &devnet.cluster.nodes[holder];
    let has_no_plaintext = || list_files(&node.data_dir.join("staging")).is_empty();
    wait_until("the staging directory is empty", devnet.get_intervals(150), has_no_plaintext);

    let first_packs = list_files(&node.replica_dir);
    wait_until("a refresh has replaced a pack", devnet.get_intervals(150), || {
        devnet.assert_readable(&content);
        first_packs.iter().any(|path| !path.exists())
    });
    let blocks = (1..).map_while(|height| devnet.get_node_json(holder, &format!("/v1/blocks/{height}")));
    let records: Vec<_> = blocks.flat_map(|block| block["records"].as_array().unwrap().clone()).collect();
    let mut sealed_copies = std::collections::HashSet::new();
    let mut seals = records.iter().filter(|record| record["type"] == "seal" && record["is_preseal"] != true);
    assert!(
        seals.any(|seal| !sealed_copies.insert((&seal["volume_id"], &seal["operator_id"]))),
        "no refresh is recorded"
    );
    assert_eq!(records.iter().find(|record| record["type"] == "copy_suspended"), None);
}

#[test]
fn segments_arrive_on_several_connections_and_bad_ones_save_nothing() {
    const MIB: usize = 1 << 20;
    let devnet = Devnet::start("--operators 4 --client-delay-ms 40-40");
    let (url, content, token) = (&devnet.cluster.nodes[0].process.url, generate_content(1, 5 * MIB + 1), Hash([1; 32]));
    let (deal, balance) = (sign_deal(&devnet, 0, build_deal(&devnet, &content)), devnet.get_balance());
    let send_request = |request: reqwest::blocking::RequestBuilder| match request.send().unwrap() {
        response if response.status().is_success() => Ok(()),
        response => Err(response.json::<ErrorBody>().unwrap().error.code),
    };
    let send_deal = || {
        let request = devnet.http.post(format!("{url}{}", wire::PARALLEL_UPLOAD_PATH));
        let resumption = encode_resumption_header(&Resumption { token, offset: 0 });
        send_request(request.header(DEAL_HEADER, encode_deal_header(&deal)).header(RESUMPTION_HEADER, resumption))
    };
    let send_segments = |token, segments: &[(u64, &[u8])]| {
        let upload = wire::encode_upload_header(&UploadOffsetRequest { deal_id: deal.deal.compute_id(), token });
        let body = segments.iter().map(|(index, bytes)| [&index.to_le_bytes(), *bytes].concat());
        let request = devnet.http.post(format!("{url}{}", wire::UPLOAD_SEGMENTS_PATH));
        send_request(request.header(wire::UPLOAD_HEADER, upload).body(Vec::from_iter(body.flatten())))
    };
    let segments = Vec::from_iter((0..).zip(content.chunks(MIB)));
    std::thread::scope(|scope| {
        let upload = scope.spawn(send_deal);
        assert_eq!(send_segments(token, &segments[..5]), Ok(()));
        for (token, index, expected) in [
            (Hash([2; 32]), 5, ErrorCode::Unavailable),
            (token, 6, ErrorCode::BadRequest),
            (token, u64::MAX, ErrorCode::BadRequest),
            (token, 4, ErrorCode::BadRequest),
            (token, 5, ErrorCode::DigestMismatch),
        ] {
            assert_eq!(send_segments(token, &[(index, &[!content[5 * MIB]])]), Err(expected), "segment {index}");
        }
        assert_eq!(upload.join().unwrap(), Err(ErrorCode::Unavailable));
    });
    std::thread::scope(|scope| {
        let upload = scope.spawn(send_deal);
        assert_eq!([&segments[3..], &segments[..3]].map(|segments| send_segments(token, segments)), [Ok(()); 2]);
        assert_eq!(upload.join().unwrap(), Ok(()));
    });

    // The gateway's round trip of 80 ms gives this file three connections.
    let large_content = generate_content(2, 13 * MIB + 7);
    let receipts = [&content, &large_content].map(|content| devnet.save_file(content));
    let segment_requests = (0..4).map(|index| devnet.get_counter(index, "segment_requests").unwrap());
    assert!(segment_requests.sum::<u64>() >= 7 + 2);
    devnet.assert_charged(balance, receipts.iter().map(|receipt| receipt["price"].as_u64().unwrap()).sum());
}
