//! Fetches a volume over loopback from honest, damaged and Byzantine holders.

use std::sync::Arc;
use std::time::Duration;

use zinvault_ledger::crypto::Keyring;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::saved::{Saved, SavedProof};
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::TestChain;
use zinvault_ledger::transition::build_saved_proofs;
use zinvault_net::{NetworkConfig, PeerNetwork, Protocol};
use zinvault_seal::Hash;
use zinvault_seal::content::count_segments;
use zinvault_seal::test_data::BOUNDARY_SIZES;
use zinvault_store::replica::test_utils::{SealedFile, open_store, seal_files};
use zinvault_store::replica::{DEFAULT_CACHE_BYTES, ReplicaStore, StoredVersion};

use super::*;

const TIMEOUT: Duration = Duration::from_secs(20);

fn start_network(seed_byte: u8) -> PeerNetwork {
    let config = NetworkConfig {
        max_gossip_bytes_per_second: None,
        topics: Vec::new(),
        network_id: Hash::ZERO,
        listen_address: ([127, 0, 0, 1], 0).into(),
        advertise_address: None,
        founder_addresses: vec!["127.0.0.1:0".into()],
        bootstrap_addresses: Vec::new(),
        max_connection_count: 8,
        time_unit: Duration::from_secs(10),
        faults: None,
    };
    let (network, service) = PeerNetwork::start(config, &Keyring::from_seed(&[seed_byte; 32])).unwrap();
    tokio::spawn(service);
    network
}

fn introduce_peers(network: &PeerNetwork, peers: &[&PeerNetwork]) {
    network.set_addresses(peers.iter().map(|peer| (peer.local_key(), peer.listen_address().to_string())));
}

/// A node that serves `files` as volume 0.
pub(crate) struct TestHolder {
    pub directory: tempfile::TempDir,
    pub network: PeerNetwork,
    pub replicas: Arc<ReplicaStore>,
    pub version: Arc<StoredVersion>,
}

impl TestHolder {
    pub fn start(seed_byte: u8, files: &[SealedFile]) -> Self {
        let (directory, network) = (tempfile::tempdir().unwrap(), start_network(seed_byte));
        let replicas = Arc::new(open_store(directory.path(), DEFAULT_CACHE_BYTES));
        let mut writer = replicas.begin_version(0, None).unwrap();
        files.iter().for_each(|file| file.append_to(&mut writer));
        tokio::spawn(serve_volumes_unchecked(network.clone(), replicas.clone()));
        Self { directory, network, replicas, version: writer.commit().unwrap() }
    }

    pub fn flip_pack_bit(&self, offset: usize) {
        let path = self.directory.path().join("replicas/0.0.pack");
        let mut bytes = std::fs::read(&path).unwrap();
        bytes[offset] ^= 1;
        std::fs::write(path, bytes).unwrap();
    }

    pub fn create_source(&self, peers: &[&PeerNetwork]) -> VolumeSource {
        introduce_peers(&self.network, peers);
        VolumeSource::from_keys(&self.network, 0, peers.iter().map(|peer| peer.local_key()), TIMEOUT)
    }
}

/// Starts a peer that relays the responses of `honest` with their last byte altered.
fn start_byzantine_peer(honest: &PeerNetwork) -> PeerNetwork {
    let (network, honest_key) = (start_network(9), honest.local_key());
    introduce_peers(&network, &[honest]);
    let relay = network.clone();
    tokio::spawn(async move {
        loop {
            let inbound = relay.next_request(Protocol::Replica).await;
            let mut response =
                relay.request(honest_key, Protocol::Replica, inbound.body, TIMEOUT).await.unwrap().to_vec();
            *response.last_mut().unwrap() ^= 1;
            inbound.responder.respond(response);
        }
    });
    network
}

fn list_ranges(version: &StoredVersion) -> impl Iterator<Item = SegmentRange> {
    version.deals().iter_from(0).map(|(deal_index, &entry)| SegmentRange {
        deal_index,
        entry,
        segments: 0..count_segments(entry.size),
        needs_outboard: true,
    })
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_volume_arrives_intact_while_one_holder_lies_and_another_is_damaged() {
    let tiny_files = (0..messages::MAX_ITEM_COUNT as u64 + 5).map(|seed| SealedFile::new(seed, 9, 1));
    let files: Vec<_> = tiny_files.chain(seal_files(&BOUNDARY_SIZES, 1)).collect();
    let (honest, damaged) = (TestHolder::start(1, &files), TestHolder::start(2, &files));
    std::fs::remove_dir_all(damaged.directory.path()).unwrap();
    let (byzantine_peer, repairer) = (start_byzantine_peer(&honest.network), TestHolder::start(3, &[]));
    let source = repairer.create_source(&[&byzantine_peer, &damaged.network, &honest.network]);

    let deals = honest.version.deals();
    let (known, target) = (deals.get_accumulator(3).unwrap(), deals.get_prefix(deals.deal_count()).unwrap());
    let entries = source.fetch_deal_entries(known, target).await.unwrap();
    assert!(entries.iter().eq(deals.iter_from(3).map(|(_, entry)| entry)));

    let keys = crate::file_locator::list_keys(deals.iter_from(0).map(|(_, entry)| entry));
    let digest = zinvault_ledger::file_keys::KeyDigest::default().extend(keys.iter().copied());
    for digest in [None, Some(digest)] {
        assert_eq!(source.fetch_file_keys(target, digest).await.unwrap(), keys);
        assert!(repairer.create_source(&[&byzantine_peer]).fetch_file_keys(target, digest).await.is_err());
    }

    let mut stream = source.fetch_segments(list_ranges(&honest.version));
    for file in &files {
        let mut content = Vec::new();
        for segment_index in 0..count_segments(file.entry.size) {
            let segment = stream.next_segment().await.unwrap().unwrap();
            assert!(segment.outboard.as_ref() == (segment_index == 0).then_some(&file.outboard));
            content.extend(segment.content);
        }
        assert!(content == file.content);
    }
    assert!(stream.next_segment().await.unwrap().is_none());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn batch_arrives_although_each_holder_has_another_damaged_file_in_it() {
    let files = seal_files(&[10 << 10; 20], 1);
    let [first, second] = [1, 2].map(|seed_byte| TestHolder::start(seed_byte, &files));
    first.flip_pack_bit(15 << 10);
    second.flip_pack_bit(25 << 10);
    let source = TestHolder::start(3, &[]).create_source(&[&first.network, &second.network]);
    let mut stream = source.fetch_segments(list_ranges(&first.version));
    for file in &files {
        assert!(stream.next_segment().await.unwrap().unwrap().content == file.content);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn copy_that_has_lost_its_last_deals_yields_the_proof_of_the_others() {
    let files = seal_files(&[100; 7], 1);
    let (repairer, short) = (TestHolder::start(1, &files), TestHolder::start(2, &files[..5]));
    let mut chain = TestChain::new(Parameters::dev(), 3, 0);
    let blocks = chain.run_until(State::is_idle);
    let template = blocks.iter().flat_map(|it| build_saved_proofs(1, &it.applied.outcomes)).next().unwrap();
    let proofs = Vec::from_iter((1..=7).map(|deal_count| {
        let prefix = repairer.version.deals().get_prefix(deal_count).unwrap();
        let saved = Saved { volume_id: 0, prefix, saved_chunk_count: prefix.chunk_count, ..template.saved };
        SavedProof { saved, ..template.clone() }
    }));
    short.replicas.add_saved_proofs(0, 0, &proofs).unwrap();
    let source = repairer.create_source(&[&short.network]);
    let error = source.fetch_deal_entries(Default::default(), proofs[6].saved.prefix).await.unwrap_err();
    assert!(error.is_incomplete_copy());
    assert_eq!(source.list_last_stored_proofs().await, proofs[4..5]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn altered_entries_outboards_and_segments_are_rejected() {
    let honest = TestHolder::start(1, &seal_files(&[1_100_000], 1));
    let (byzantine_peer, repairer) = (start_byzantine_peer(&honest.network), TestHolder::start(3, &[]));
    let (source, deals) = (repairer.create_source(&[&byzantine_peer]), honest.version.deals());
    let ranges = list_ranges(&honest.version).map(|range| SegmentRange { needs_outboard: false, ..range });
    for error in [
        source.fetch_deal_entries(Default::default(), deals.get_prefix(1).unwrap()).await.err(),
        source.fetch_outboard(0, *deals.get(0).unwrap()).await.err(),
        source.fetch_segments(ranges).next_segment().await.err(),
    ] {
        assert!(
            matches!(error, Some(TransferError::AllPeersFailed { last_error: PeerError::Invalid(_), .. })),
            "{error:?}"
        );
    }
}
