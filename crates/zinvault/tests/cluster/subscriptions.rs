//! Real nodes push receipts. A gateway would hide their failure, since it falls back on the holders.

use reqwest::StatusCode;
use zinvault_client::Network;
use zinvault_client::receipt::{Receipt, SharedProof, VolumeProof};
use zinvault_client::wire::{MAX_BATCH_LENGTH, ProofPosition, ReceiptsRequest, ReceiptsResponse, Request};
use zinvault_ledger::light::ChainProof;
use zinvault_ledger::{Hash, codec};

use crate::harness::{Devnet, generate_content};

fn send_request(devnet: &Devnet, request: &ReceiptsRequest) -> Result<ReceiptsResponse, StatusCode> {
    let url = format!("{}{}", devnet.cluster.nodes.last().unwrap().process.url, ReceiptsRequest::PATH);
    let response = devnet.http.post(url).body(codec::encode(request)).send().unwrap();
    let bytes = response.error_for_status().map_err(|error| error.status().unwrap())?.bytes().unwrap();
    Ok(codec::decode(&bytes, bytes.len()).unwrap())
}

#[test]
fn observer_pushes_each_receipt_once_and_omits_a_known_voter_set() {
    let devnet = Devnet::start("--operators 4 --observers 1");
    let network = Network::read_genesis_file(&devnet.cluster.genesis).unwrap();
    let mut request = ReceiptsRequest {
        account_ids: vec![devnet.cluster.clients[0].account_id; 2],
        known_position: ProofPosition::default(),
        known_voter_set_hash: Hash::ZERO,
        trusted_set_id: 0,
    };
    let mut known_voters = None;
    for seed in 0..3 {
        let (expected, mut group) = std::thread::scope(|scope| {
            let upload = scope.spawn(|| devnet.save_file(&generate_content(seed, 1_000)));
            let poll_group = |_| {
                // The observer may still be catching up.
                let response =
                    send_request(&devnet, &request).inspect_err(|_| std::thread::sleep(network.time_unit())).ok()?;
                request.known_position = response.position;
                assert!(response.groups.len() <= 1, "{} groups", response.groups.len());
                response.groups.into_iter().next()
            };
            let group = (0..200).find_map(poll_group).expect("the observer has pushed no receipt");
            (upload.join().unwrap(), group)
        });
        let mut proof: ChainProof = codec::decode(&group.partial_chain_proof, usize::MAX).unwrap();
        assert_eq!(group.voters.is_none(), proof.anchor.header.voter_set_hash == request.known_voter_set_hash);
        known_voters = group.voters.or(known_voters);
        (proof.anchor.voters, proof.trust_steps) = (known_voters.clone().unwrap(), group.trust_steps.unwrap());
        request.known_voter_set_hash = proof.anchor.header.voter_set_hash;

        let chain = SharedProof::verify(&proof, network.founders(), network.confirmation_depth()).unwrap();
        let mut outcome = group.outcomes.pop().unwrap();
        let (deal, volume) = (outcome.deals.pop().unwrap(), VolumeProof::verify(outcome.proof, chain.into()).unwrap());
        assert!(group.outcomes.is_empty() && outcome.deals.is_empty() && deal.catalog_entry.is_some());
        let summary = Receipt::new(deal.proof, volume).unwrap().to_summary();
        assert_eq!((&summary["deal_id"], &summary["block_hash"]), (&expected["deal_id"], &expected["block_hash"]));
    }
    assert!((0..4).filter_map(|index| devnet.get_counter(index, "pushed_receipts")).sum::<u64>() >= 3);

    request.account_ids.resize(MAX_BATCH_LENGTH + 1, Default::default());
    assert_eq!(send_request(&devnet, &request), Err(StatusCode::BAD_REQUEST));
}
