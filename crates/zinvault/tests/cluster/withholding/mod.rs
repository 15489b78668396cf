//! A withheld file reaches its owner and nobody else, through restarts, audits and a repair from parity.

mod outages;
mod outsider;

use std::sync::Arc;

use serde_json::Value;
use tokio::runtime::Runtime;
use zinvault_client::config::ClientConfig;
use zinvault_client::wire::{SegmentRequest, SegmentResponse};
use zinvault_client::{AccountKey, Client, read_genesis};
use zinvault_ledger::batch::Batch;
use zinvault_ledger::chunk_proof::ChunkProof;
use zinvault_ledger::records::{AccountAction, AuditDemand};
use zinvault_node::config::NodeConfig;
use zinvault_store::chain::ChainStore;

use self::outsider::{ALL_ROUTES, Outsider, Target, call_node, fetch_volume, locate_file};
use crate::harness::{
    Devnet, compute_file_id, generate_content, poll_until, run_command, run_failing_command, wait_until,
};
use crate::repair::{REPAIR_DEADLINE_INTERVALS, wait_for_record};

const FILE_CHUNKS: u64 = 250;

fn read_key(devnet: &Devnet, client_index: usize) -> Arc<AccountKey> {
    AccountKey::from_config(&ClientConfig::read_file(&devnet.cluster.clients[client_index].config).unwrap()).unwrap()
}

/// Reads `content` through the gateway, without a token and then with each of the first two clients' tokens.
fn list_read_statuses(devnet: &Devnet, content: &[u8]) -> [u16; 3] {
    [None, Some(0), Some(1)].map(|client_index| {
        let request = devnet.build_get(&format!("/v1/files/{}", compute_file_id(content)));
        let tokens = client_index.iter().map(|&index: &usize| &devnet.cluster.clients[index].token);
        let response = tokens.fold(request, |request, token| request.bearer_auth(token)).send().unwrap();
        let status = response.status().as_u16();
        assert!(status != 200 || response.headers()["cache-control"].to_str().unwrap().ends_with("no-cache"));
        assert!(status != 200 || response.bytes().unwrap() == content);
        status
    })
}

fn save_file_as(devnet: &Devnet, client_index: usize, content: &[u8]) {
    let (path, receipts) = (devnet.get_path("filing.pdf"), devnet.get_path(&format!("receipts-{client_index}")));
    std::fs::write(&path, content).unwrap();
    run_command(&[
        &"put",
        &path,
        &"--receipt-dir",
        &receipts,
        &"--config",
        &devnet.cluster.clients[client_index].config,
    ]);
}

fn issue_order(devnet: &Devnet, kind: &str, client_index: usize, file_id: &str) -> Value {
    let config = &devnet.cluster.clients[client_index].config;
    run_command(&[&kind, &file_id, &"--reason", &"order 17", &"--config", config]).remove(0)
}

fn issue_treasury_order(devnet: &Devnet, kind: &str, file_id: &str) -> Value {
    let (cluster, path) = (&devnet.cluster, devnet.get_path("order.json"));
    let (key, genesis) = (&cluster.treasury_key, &cluster.genesis);
    run_command(&[
        &"treasury",
        &kind,
        &file_id,
        &"--reason=order 18",
        &"--treasury-key",
        key,
        &"--genesis",
        genesis,
        &"--output",
        &path,
    ]);
    run_command(&[&"treasury", &"submit", &path, &"--config", &cluster.clients[3].config]).remove(0)
}

/// Returns once the node has cut its links. If it were paused earlier, it would later read the blocks in its sockets.
fn isolate_node(devnet: &Devnet, node_index: usize) {
    let other_indices = Vec::from_iter((0..devnet.cluster.nodes.len()).filter(|index| *index != node_index));
    devnet.partition_nodes(&[node_index], &other_indices);
    wait_until("the node has no peers", devnet.get_intervals(30), || {
        devnet.get_node_json(node_index, "/v1/status").is_some_and(|status| status["peer_count"] == 0)
    });
}

#[test]
fn cached_file_is_refused_once_its_order_has_returned() {
    let (devnet, content, other_content) =
        (Devnet::start("--operators 4"), generate_content(1, 30_000), generate_content(2, 30_000));
    let file_id = compute_file_id(&content);
    let count_hits = || {
        let status: Value = devnet.build_get("/v1/status").send().unwrap().json().unwrap();
        status["read_cache"]["hit_count"].as_u64().unwrap()
    };
    let wait_for_hit = |content: &[u8]| {
        let first_count = count_hits();
        wait_until("a read is a hit", devnet.get_intervals(30), || {
            assert_eq!(list_read_statuses(&devnet, content), [200; 3]);
            count_hits() > first_count
        });
    };
    // The gateway gets one file from an upload and the other from a holder.
    devnet.save_file(&content);
    save_file_as(&devnet, 1, &other_content);
    for kind in ["withhold", "reinstate", "withhold"] {
        std::thread::scope(|scope| {
            let command = scope.spawn(|| issue_order(&devnet, kind, 0, &file_id));
            while !command.is_finished() {
                list_read_statuses(&devnet, &content);
                std::thread::sleep(std::time::Duration::from_millis(20));
            }
        });
        if kind == "withhold" {
            let first_count = count_hits();
            assert_eq!(list_read_statuses(&devnet, &content), [451, 200, 451]);
            let request = devnet.build_get(&format!("/v1/files/{file_id}")).header("if-none-match", "*");
            assert_eq!((request.send().unwrap().status().as_u16(), count_hits()), (451, first_count));
        } else {
            wait_for_hit(&content);
        }
        wait_for_hit(&other_content);
    }
}

#[test]
fn account_withholds_its_own_deals_and_the_treasury_all() {
    let (mut devnet, content) = (Devnet::start("--operators 5"), generate_content(1, 1_100_000));
    let config_paths = [0, 1].map(|index| devnet.cluster.clients[index].config.clone());
    let (file_id, configs) = (compute_file_id(&content), config_paths.each_ref());
    save_file_as(&devnet, 0, &content);
    assert!(
        run_failing_command(&[&"withhold", &file_id, &"--reason=mine", &"--config", configs[1]])
            .contains("has no deal")
    );
    assert!(run_failing_command(&[&"withhold", &file_id, &"--config", configs[0]]).contains("--reason"));
    assert!(run_failing_command(&[&"reinstate", &file_id, &"--config", configs[0]]).contains("has no order"));
    assert!(run_failing_command(&[&"reinstate", &"0".repeat(64), &"--config", configs[0]]).contains("is reserved"));

    // A holder that is cut off keeps serving the file, as a dishonest one would. It is down during the
    // command, because even a paused node would later read the submitted order from its socket.
    let isolated_index = devnet.list_holders(&devnet.wait_for_receipt(&file_id))[0];
    isolate_node(&devnet, isolated_index);
    let request = SegmentRequest { file_id: file_id.parse().unwrap(), segment_index: 0 };
    std::thread::sleep(devnet.get_intervals(1));
    assert!(matches!(call_node(&devnet, isolated_index, &request), Ok(SegmentResponse::Segment(_))));
    devnet.kill_nodes(&[isolated_index]);
    let order = issue_order(&devnet, "withhold", 0, &file_id);
    devnet.restart_nodes(&[isolated_index]);
    wait_until("the isolated holder serves the file", devnet.get_intervals(60), || {
        matches!(call_node(&devnet, isolated_index, &request), Ok(SegmentResponse::Segment(_)))
    });
    for _ in 0..20 {
        let response = devnet.build_get(&format!("/v1/files/{file_id}")).send().unwrap();
        assert_eq!(response.status(), 451, "{:.300}", response.text().unwrap());
    }
    // The gateway remembers the order when only that holder answers.
    let signal_others =
        |signal| (0..5).filter(|it| *it != isolated_index).for_each(|it| devnet.signal_node(it, signal));
    signal_others(rustix::process::Signal::STOP);
    assert_eq!(devnet.build_get(&format!("/v1/files/{file_id}")).send().unwrap().status(), 503);
    signal_others(rustix::process::Signal::CONT);
    devnet.heal_partition();
    wait_until("the isolated holder answers 451", devnet.get_intervals(60), || {
        call_node(&devnet, isolated_index, &request) == Err(451)
    });
    assert_eq!((&order["is_public"], list_read_statuses(&devnet, &content)), (&false.into(), [451, 200, 451]));
    assert_eq!(issue_order(&devnet, "withhold", 0, &file_id), order);
    let fetch_json = |suffix: &str| {
        devnet.build_get(&format!("/v1/files/{file_id}/{suffix}")).send().unwrap().json::<Value>().unwrap()
    };
    assert_eq!(fetch_json("status")["availability"], "withheld");
    devnet.wait_for_receipt(&file_id);
    let (output, receipts) = (devnet.get_path("copy"), devnet.get_path("receipts-0"));
    assert!(run_failing_command(&[&"get", &file_id, &"-o", &output, &"--config", configs[1]]).contains("order 17"));
    run_command(&[&"get", &file_id, &"-o", &output, &"--config", configs[0]]);
    assert!(std::fs::read(&output).unwrap() == content);
    run_command(&[&"audit", &file_id, &"--config", configs[0]]);
    let renew_files = |selection: &str, option: &str| {
        let lines = run_command(&[&"renew", &selection, &option, &"--receipt-dir", &receipts, &"--config", configs[0]]);
        lines.iter().any(|line| line["file_id"] == file_id)
    };
    assert!(renew_files(&file_id, "--within=20years"), "`renew FILE_ID --within` skipped the withheld file");
    assert_eq!([renew_files("--within=20years", "--force"), renew_files(&file_id, "--force")], [false, true]);
    assert_eq!(list_read_statuses(&devnet, &content), [451, 200, 451]);

    save_file_as(&devnet, 1, &content);
    assert_eq!(list_read_statuses(&devnet, &content), [200; 3]);
    assert_eq!(issue_order(&devnet, "withhold", 0, &file_id)["is_public"], true);
    issue_treasury_order(&devnet, "withhold", &file_id);
    assert_eq!(issue_order(&devnet, "reinstate", 0, &file_id)["is_public"], false);
    save_file_as(&devnet, 2, &content);
    assert_eq!(list_read_statuses(&devnet, &content), [451, 200, 200]);
    assert_eq!(issue_treasury_order(&devnet, "reinstate", &file_id)["is_public"], true);
    wait_until("the file is public", devnet.get_intervals(5), || list_read_statuses(&devnet, &content) == [200; 3]);
    let orders = fetch_json("history")["orders"].take();
    let describe_order =
        |it: &Value| format!("{} {} {}", it["type"], it["account_id"].is_null(), it["reason"]).replace('"', "");
    assert_eq!(
        Vec::from_iter(orders.as_array().unwrap().iter().map(describe_order)),
        ["withhold false order 17", "withhold true order 18", "reinstate false order 17", "reinstate true order 18"]
    );
}

#[test]
fn audit_selects_a_deal_that_its_reader_may_read() {
    let (devnet, content) = (Devnet::start("--operators 4"), generate_content(1, 5000));
    let (file_id, config) = (compute_file_id(&content), &devnet.cluster.clients[0].config);
    (0..2).for_each(|client_index| save_file_as(&devnet, client_index, &content));
    issue_order(&devnet, "withhold", 1, &file_id);
    run_command(&[&"audit", &file_id, &"--config", config]);
}

#[test]
fn owner_restores_from_its_withheld_manifest() {
    let (devnet, content) = (Devnet::start("--operators 4"), generate_content(1, 5000));
    let (config, output) = (&devnet.cluster.clients[0].config, devnet.get_path("restored"));
    save_file_as(&devnet, 0, &content);
    let receipts = devnet.get_path("receipts-0");
    let publication =
        run_command(&[&"publish", &"filing.pdf", &"--receipt-dir", &receipts, &"--config", config]).pop().unwrap();
    let manifest_id = publication["manifest_id"].as_str().unwrap();
    issue_order(&devnet, "withhold", 0, manifest_id);
    // The cache has the manifest.
    std::fs::remove_dir_all(config.with_file_name("client-data")).unwrap();
    run_command(&[
        &"restore",
        &"--manifest",
        &manifest_id,
        &"--output",
        &output,
        &"--receipt-dir",
        &receipts,
        &"--config",
        config,
    ]);
    assert!(std::fs::read(output.join("filing.pdf")).unwrap() == content);
}

/// Has a stranger demand 32 withheld positions of the first holder, and waits until that holder has passed.
fn demand_chunks(devnet: &Devnet, runtime: &Runtime, client: &Client, Target { volume_id, position, .. }: Target) {
    let (key, [holder_id, ..]) = (read_key(devnet, 1), fetch_volume(devnet, volume_id).holder_ids());
    let action =
        AccountAction::DemandAudit(AuditDemand { volume_id, holder_id, positions: (position..).take(32).collect() });
    let nonce = runtime.block_on(client.get_account(key.id)).unwrap().nonce;
    runtime.block_on(client.submit_account_action(&key, nonce, action)).unwrap();
    let (_, opened) =
        wait_for_record(devnet, 0, |it| it["volume_id"] == volume_id && it["demander"]["account"].is_string());
    wait_for_record(devnet, 0, |it| it["type"] == "audit_passed" && it["obligation_id"] == opened["obligation_id"]);
}

/// Stops a node, and returns for each of its final blocks whether that reveals a chunk of `file` or of its shards.
fn find_revealing_blocks(devnet: &Devnet, node_index: usize, file: Target, shard: Target) -> Vec<bool> {
    devnet.kill_nodes(&[node_index]);
    let genesis = read_genesis(&devnet.cluster.genesis).unwrap();
    let directory = NodeConfig::read_file(&devnet.cluster.nodes[node_index].config).unwrap().chain_directory();
    let (store, _) = ChainStore::open(&directory, &genesis, None).unwrap();
    let is_secret = |volume_id, proof: &ChunkProof| {
        [file.volume_id, shard.volume_id, shard.volume_id + 1].contains(&volume_id)
            && (file.position..file.position + FILE_CHUNKS).contains(&proof.position)
    };
    let has_secret = |batch: &Arc<Batch>| {
        let Batch::Operator(signed) = &**batch else { return false };
        let Some(answer) = signed.body.action.as_answer() else { return false };
        answer.samples.iter().chain(&answer.hits).any(|proof| is_secret(answer.volume_id, proof))
    };
    let blocks = (1..).map_while(|height| store.read_block(height).unwrap()).map(|record| record.stored);
    Vec::from_iter(blocks.map(|stored| {
        let ticket = &stored.block.ticket;
        stored.batches.iter().any(has_secret) || is_secret(ticket.volume_id, &ticket.proof)
    }))
}

#[test]
#[ignore = "waits for a term of 90 s to end"]
fn no_block_reveals_the_expired_deal_of_another_account() {
    let devnet = Devnet::start("--operators 4 --set retention_ms=90000 --set volume_age_ms=85000");
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let config = ClientConfig::read_file(&devnet.cluster.clients[1].config).unwrap();
    let client = runtime.block_on(async { Client::from_config(&config) }).unwrap();
    let store_file = |seed, size| {
        let request = zinvault_client::UploadRequest::from_bytes(read_key(&devnet, 1), generate_content(seed, size));
        runtime.block_on(client.upload_unlisted_file(&request)).unwrap()
    };
    let receipt = store_file(1, (FILE_CHUNKS << 10) as usize);
    let (entry, volume_id) = (receipt.entry(), receipt.saved().volume_id);
    let holder_index = devnet.get_holders(&entry.file_id.to_string())[0];
    let file = locate_file(&devnet, holder_index, volume_id, entry.file_id);
    save_file_as(&devnet, 0, &generate_content(1, entry.size as usize));
    issue_order(&devnet, "withhold", 0, &entry.file_id.to_string());
    let wait_for_time = |time_ms| {
        let is_due = || zinvault_client::time::get_current_time_ms() > time_ms;
        wait_until("the term advances", std::time::Duration::from_secs(100), is_due);
    };
    wait_for_time(entry.expires_at_ms - 45_000);
    assert!((2..20).any(|seed| store_file(seed, 100).saved().volume_id == volume_id), "no deal extends the volume");
    wait_for_time(entry.expires_at_ms);
    let expiry_height = devnet.get_tip_height(holder_index) + devnet.cluster.confirmation_depth;
    wait_until("the expiry is final", devnet.get_intervals(60), || devnet.get_tip_height(holder_index) > expiry_height);
    demand_chunks(&devnet, &runtime, &client, file);
    let no_shard = Target { volume_id: 1 << 30, ..file };
    assert!(!find_revealing_blocks(&devnet, holder_index, file, no_shard)[expiry_height as usize..].contains(&true));
}

#[test]
fn no_route_hands_withheld_bytes_to_an_outsider() {
    let mut devnet = Devnet::start(
        "--operators 10 --set volume_bytes=200000 --set parity_group_size=1 \
         --set audit_period_ms=8000 --set audits_per_scan=1",
    );
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let config = ClientConfig::read_file(&devnet.cluster.clients[1].config).unwrap();
    let (client, outsider) =
        (runtime.block_on(async { Client::from_config(&config) }).unwrap(), Outsider::start(&devnet, &runtime));
    let content = generate_content(1, (FILE_CHUNKS << 10) as usize);
    let (holders, file_id) = (devnet.list_holders(&devnet.save_file(&content)), compute_file_id(&content));
    let receipt = runtime.block_on(client.get_receipt(file_id.parse().unwrap(), None)).unwrap();
    let volume_id = receipt.saved().volume_id;
    let file = locate_file(&devnet, holders[0], volume_id, receipt.entry().file_id);
    assert_eq!(outsider.list_open_routes(&devnet, holders[0], file), ALL_ROUTES.into());
    wait_for_record(&devnet, 0, |it| it["type"] == "audit_passed" && it["volume_id"] == volume_id);

    // One holder misses the order.
    devnet.kill_nodes(&holders[..1]);
    let order_height = issue_order(&devnet, "withhold", 0, &file_id)["height"].as_u64().unwrap();
    outsider.assert_no_open_route(&devnet, &holders[..1], file);
    devnet.restart_nodes(&holders[..1]);
    wait_until("the restarted holder answers 451", devnet.get_intervals(60), || {
        let response = call_node(&devnet, holders[0], &SegmentRequest { file_id: file.file_id, segment_index: 0 });
        assert!(!matches!(response, Ok(SegmentResponse::Segment(_))), "the restarted holder serves the file");
        response == Err(451)
    });

    let (owner, stranger) = (read_key(&devnet, 0), read_key(&devnet, 1));
    let impostor = AccountKey::new(stranger.keyring.clone(), Some(owner.id));
    let statuses = [(&owner, 1), (&owner, 2), (&stranger, 1), (&impostor, 1)].map(|(key, receiver)| {
        call_node(&devnet, holders[1], &outsider.sign_read(&devnet, key, holders[receiver], file.file_id)).err()
    });
    assert_eq!(statuses, [None, Some(400), Some(451), Some(400)]);

    let coverage = poll_until(devnet.get_intervals(120), || fetch_volume(&devnet, volume_id).parity.coverage);
    let shard = fetch_volume(&devnet, coverage.expect("no parity covers the volume").group_id);
    let shard_id = shard.parity.shard.unwrap().entry.file_id;
    let shard = Target { file_id: shard_id, volume_id: shard.id, deal_index: 0, ..file };
    outsider.assert_no_open_route(&devnet, &[], shard);
    [file, shard].into_iter().for_each(|target| demand_chunks(&devnet, &runtime, &client, target));
    let last_obligation_id = devnet.list_records().iter().filter_map(|it| it["obligation_id"].as_u64()).max();
    for volume_id in [file.volume_id, shard.volume_id] {
        // A scheduled audit has samples among the withheld chunks.
        wait_for_record(&devnet, 0, |it| {
            let is_new = it["obligation_id"].as_u64() > last_obligation_id;
            it["type"] == "audit_passed" && it["volume_id"] == volume_id && is_new
        });
    }

    let holders = devnet.get_holders(&file_id);
    devnet.kill_nodes(&holders);
    wait_until("three other operators have decoded the file", devnet.get_intervals(REPAIR_DEADLINE_INTERVALS), || {
        devnet.get_holders(&file_id).iter().filter(|index| !holders.contains(index)).count() == 3
    });
    outsider.assert_no_open_route(&devnet, &holders, file);
    assert_eq!(list_read_statuses(&devnet, &content), [451, 200, 451]);

    let revealing_flags = find_revealing_blocks(&devnet, devnet.get_holders(&file_id)[0], file, shard);
    let (before, after) = revealing_flags.split_at((order_height + devnet.cluster.confirmation_depth) as usize);
    assert!(before.contains(&true) && after.len() > 20 && !after.contains(&true), "{before:?} {after:?}");
}
