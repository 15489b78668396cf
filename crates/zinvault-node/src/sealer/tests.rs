//! Runs copy jobs on real stores, for forks that a test chain builds.

use std::net::TcpListener;

use tokio::sync::mpsc;
use zinvault_consensus::duties::sealing::plan_copy_tasks;
use zinvault_consensus::{ChainBlock, ChainPoint, ChainView};
use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::chunk_proof::ReplicaVersion;
use zinvault_ledger::test_utils::{TestChain, build_genesis, derive_account_id};
use zinvault_seal::Hash;
use zinvault_seal::content::{SEGMENT_CHUNK_COUNT, SEGMENT_LENGTH};

use super::copy_job::{CopyJob, Progress};
use super::plaintext::restore_orphaned_files;
use super::*;
use crate::Node;
use crate::config::NodeConfig;

struct Fixture {
    chain: TestChain,
    volume_id: VolumeId,
    sealer: Arc<Sealer>,
    _resources: (Node, TcpListener, tempfile::TempDir),
}

impl Fixture {
    /// Starts a node that never becomes synced, because all operators' addresses lead to a socket that is never read.
    fn start() -> Self {
        let (directory, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        let mut genesis = build_genesis(Parameters { min_delay_ms: 60_000, ..Parameters::dev() }, 4, 1);
        for founder in &mut genesis.founders {
            founder.profile.p2p_address = listener.local_addr().unwrap().to_string();
        }
        let mut chain = TestChain::from_genesis(genesis);
        chain.run_until(State::is_idle);
        let volume_id = chain.find_writable_volume().unwrap();
        let operator_id = chain.state.get_volume(volume_id).unwrap().holder_ids()[0];

        let config = format!(
            "genesis = 'genesis.json'\nkey_file = 'node.key'\ndata_dir = 'data'\noperator_id = '{operator_id}'\n\
             http_listen = '127.0.0.1:0'\n[p2p]\nlisten = '127.0.0.1:0'\n"
        );
        std::fs::write(directory.path().join("node.toml"), config).unwrap();
        std::fs::write(directory.path().join("genesis.json"), chain.genesis.to_json()).unwrap();
        crate::keys::generate_node_key(&directory.path().join("node.key")).unwrap();
        let node = Node::start(NodeConfig::read_file(&directory.path().join("node.toml")).unwrap()).unwrap();
        let sealer = Sealer::new(node.context(), operator_id).unwrap();
        Self { chain, volume_id, sealer, _resources: (node, listener, directory) }
    }

    /// Stages a file of `size` bytes and returns its deal batch.
    fn stage_upload(&mut self, size: usize) -> VerifiedBatch {
        let content: Vec<u8> = (0..size).map(|offset| (offset % 251) as u8).collect();
        let batch = self.chain.build_upload(derive_account_id(0), self.volume_id, &content);
        let Batch::Deals(deal_batch) = batch.batch() else { panic!("expected a deal batch") };
        let staging = &self.sealer.context.staging;
        let mut writer = staging.create_large_file(deal_batch.deals[0].deal).unwrap();
        writer.append(&content).unwrap();
        staging.add_large_file(writer.verify().unwrap()).unwrap();
        batch
    }

    /// Runs the job for a child of the tip that records `uploads`. Returns its last report and the chunks it sealed.
    async fn seal_fork(&self, uploads: &[&VerifiedBatch], challenge: Hash) -> (Progress, anyhow::Result<u64>) {
        let built = self.chain.build_block(self.chain.run_lottery(), uploads.iter().copied().cloned().collect());
        let block = ChainBlock::new(Arc::new(built.block), built.batches, built.applied);
        let state = block.state().clone();
        let tip = ChainPoint { block: block.to_ref(), signed_header: None, state: state.clone() };
        let node_view = ChainView::clone(&self.sealer.context.chain.get_view());
        let view = Arc::new(ChainView { tip, challenge, recent_blocks: vec![block], ..node_view });
        let task = plan_copy_tasks(&state, &self.sealer.operator_id).remove(0);
        let (progress_sender, mut progress_receiver) = mpsc::channel(64);
        let (sealer, cancellation) = (self.sealer.clone(), Default::default());
        let previous_bytes = sealer.sealed_bytes.get();
        let result = CopyJob { sealer, view, task, is_retry: false, cancellation, progress_sender }.run().await;
        let progress = std::iter::from_fn(|| progress_receiver.try_recv().ok()).last().unwrap();
        self.assert_provable(&progress, challenge);
        (progress, result.map(|_| (self.sealer.sealed_bytes.get() - previous_bytes) / 1024))
    }

    /// Checks the ticket, and the first and last chunk of every file, as the ledger would.
    fn assert_provable(&self, Progress { version, ticket }: &Progress, challenge: Hash) {
        let (deals, ticket) = (version.deals(), ticket.unwrap());
        let prefix = deals.get_prefix(deals.deal_count()).unwrap();
        let recorded =
            ReplicaVersion { replica_root: version.root(), sealed_chunk_count: version.chunk_count(), prefix };
        let mut positions = vec![ticket.position];
        positions.extend(deals.iter_from(0).flat_map(|(_, entry)| [entry.first_chunk, entry.end_chunk() - 1]));
        positions.retain(|position| *position < version.chunk_count());
        let proofs = version.build_chunk_proofs(prefix.deal_count, &positions).unwrap();
        for proof in &proofs {
            proof.verify(&self.sealer.context.network_id, &self.sealer.operator_id, &recorded, 1).unwrap();
        }
        let ticket_count = version.chunk_count().min(self.sealer.parameters().upload_ticket_limit);
        let best_leaf = version.read_sealed(0..ticket_count).unwrap().leaves.into_iter().min().unwrap();
        assert_eq!((proofs[0].chunk.salt, proofs[0].chunk.compute_leaf()), (challenge, best_leaf));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reorg_seals_only_the_segments_with_tickets_again() {
    let mut fixture = Fixture::start();
    let [empty, small, large] = [0, 20_000, 3 * SEGMENT_LENGTH + 1].map(|size| fixture.stage_upload(size));
    let (first, sealed_count) = fixture.seal_fork(&[&empty, &small, &large], Hash([1; 32])).await;
    assert_eq!(sealed_count.unwrap(), first.version.chunk_count());

    let (repeated, sealed_count) = fixture.seal_fork(&[&empty, &small, &large], Hash([1; 32])).await;
    assert_eq!((repeated.version.root(), sealed_count.unwrap()), (first.version.root(), 0));

    // The plaintext of the new tickets has to be decoded from the other fork's version.
    fixture.sealer.context.staging.remove_expired_files(Height::MAX);
    let (reordered, sealed_count) = fixture.seal_fork(&[&large, &small, &empty], Hash([2; 32])).await;
    assert_eq!(
        (reordered.version.chunk_count(), sealed_count.unwrap()),
        (first.version.chunk_count(), SEGMENT_CHUNK_COUNT)
    );

    let (shortened, sealed_count) = fixture.seal_fork(&[&empty, &small], Hash([1; 32])).await;
    assert_eq!((shortened.version.chunk_count(), sealed_count.unwrap()), (21, 0));
    fixture.assert_provable(&first, Hash([1; 32]));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_files_before_a_damaged_staged_file_are_committed() {
    let mut fixture = Fixture::start();
    let damaged = fixture.stage_upload(30_000);
    let staging_directory = fixture.sealer.context.config.data_dir.join("staging");
    let path = std::fs::read_dir(staging_directory).unwrap().next().unwrap().unwrap().path();
    let mut stored_bytes = std::fs::read(&path).unwrap();
    stored_bytes[1000] ^= 1;
    std::fs::write(&path, stored_bytes).unwrap();
    let intact = fixture.stage_upload(SEGMENT_LENGTH);

    let (progress, result) = fixture.seal_fork(&[&intact, &damaged], Hash([1; 32])).await;
    assert!(result.unwrap_err().to_string().contains("corrupt"));
    assert_eq!(progress.version.chunk_count(), SEGMENT_CHUNK_COUNT);
    assert_eq!(fixture.sealer.context.staging.get_staged_bytes(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sealed_file_leaves_staging_and_returns_if_a_reorg_drops_its_deal() {
    let mut fixture = Fixture::start();
    let [kept, dropped] = [1000, 20_000].map(|size| fixture.stage_upload(size));
    let (sealer, volume_id) = (&fixture.sealer, fixture.volume_id);
    let restore_files = |uploads: &[&VerifiedBatch], min_expiry_height| {
        let built = fixture.chain.build_block(fixture.chain.run_lottery(), uploads.iter().copied().cloned().collect());
        let block = ChainBlock::new(Arc::new(built.block), built.batches, built.applied);
        let stored = sealer.context.replicas.get_volume(volume_id).unwrap().unwrap();
        restore_orphaned_files(sealer, stored.versions(), block.state().get_volume(volume_id), min_expiry_height)
            .unwrap();
        sealer.context.staging.get_staged_bytes()
    };
    fixture.seal_fork(&[&dropped, &kept], Hash([1; 32])).await.1.unwrap();
    assert_eq!(restore_files(&[&dropped, &kept], 0), 0);

    let (progress, _) = fixture.seal_fork(&[&kept], Hash([2; 32])).await;
    let expiry_height = fixture.chain.state.height() + 1 + sealer.parameters().deal_lifetime_blocks;
    assert_eq!(restore_files(&[&kept], expiry_height + 1), 0);
    assert_eq!(restore_files(&[&kept], expiry_height), 20_000);

    sealer.context.replicas.retain_versions(volume_id, |version| version.root() == progress.version.root()).unwrap();
    let (progress, result) = fixture.seal_fork(&[&kept, &dropped], Hash([3; 32])).await;
    assert_eq!((progress.version.chunk_count(), result.unwrap()), (21, 21));
}
