//! Runs a node's copy jobs on real stores, for blocks that a test chain builds. Tests and benchmarks share it.

use std::net::TcpListener;
use std::sync::Arc;

use tempfile::TempDir;
use tokio::sync::mpsc;
use zinvault_consensus::{ChainBlock, ChainPoint, ChainView};
use zinvault_holder::sealing::plan_sealing_tasks;
use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::{TestChain, build_genesis, derive_account_id};
use zinvault_net::{NetworkConfig, PeerNetwork};
use zinvault_seal::Hash;
use zinvault_store::replica::{ReplicaStore, StoredVersion};

use super::Sealer;
use super::sealing_job::{Progress, SealingJob};
use crate::Node;
use crate::config::NodeConfig;
use crate::holder_driver::create_holder;
use crate::node::build_network_config;
use crate::transfer::serve_volumes_unchecked;

/// One holder of an empty volume.
pub struct SealerFixture {
    pub(crate) chain: TestChain,
    pub volume_id: VolumeId,
    pub(super) sealer: Arc<Sealer>,
    _resources: (Node, TcpListener, TempDir),
}

impl SealerFixture {
    /// Starts a node that never becomes synced, because all operators' addresses lead to a socket that is never read.
    pub fn start(parameters: Parameters, sealing_thread_count: usize) -> Self {
        let (directory, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        let mut genesis = build_genesis(parameters, 4, 1);
        for founder in &mut genesis.founders {
            founder.profile.p2p_address = listener.local_addr().unwrap().to_string();
        }
        let mut chain = TestChain::from_genesis(genesis);
        chain.run_until(State::is_idle);
        let volume_id = chain.find_writable_volume().unwrap();
        let operator_id = chain.state.get_volume(volume_id).unwrap().holder_ids()[0];

        let config = format!(
            "genesis = 'genesis.json'\nkey_file = 'node.key'\ndata_dir = 'data'\noperator_id = '{operator_id}'\n\
             http_listen = '127.0.0.1:0'\n[p2p]\nlisten = '127.0.0.1:0'\n[threads]\nsealing = {sealing_thread_count}\n\
             [storage]\nretained_block_count = 1\n"
        );
        std::fs::write(directory.path().join("node.toml"), config).unwrap();
        std::fs::write(directory.path().join("genesis.json"), chain.genesis.to_json()).unwrap();
        crate::keys::generate_node_key(&directory.path().join("node.key")).unwrap();
        let node = Node::start(NodeConfig::read_file(&directory.path().join("node.toml")).unwrap()).unwrap();
        let sealer = Sealer::new(node.context(), operator_id, create_holder(node.context(), operator_id)).unwrap();
        Self { chain, volume_id, sealer, _resources: (node, listener, directory) }
    }

    #[cfg(test)]
    pub(crate) fn get_context(&self) -> &Arc<crate::NodeContext> {
        &self.sealer.context
    }

    /// Returns the deal batch of `content` without staging it, so that a job has to fetch it as in a repair.
    pub fn build_upload(&mut self, content: &[u8]) -> VerifiedBatch {
        self.chain.build_upload(derive_account_id(0), self.volume_id, content)
    }

    /// Stages `content` and returns its deal batch.
    pub fn stage_content(&mut self, content: &[u8]) -> VerifiedBatch {
        let batch = self.build_upload(content);
        let Batch::Deals(deal_batch) = batch.batch() else { panic!("expected a deal batch") };
        let staging = &self.sealer.context.staging;
        let mut writer = staging.create_large_file(deal_batch.deals[0].deal).unwrap();
        writer.append(content).unwrap();
        staging.add_large_file(writer.verify().unwrap()).unwrap();
        batch
    }

    /// Has the volume's two other holders serve `replicas` over loopback, and waits until they are connected.
    pub async fn start_co_holders(&self, replicas: &Arc<ReplicaStore>) -> Vec<PeerNetwork> {
        let (context, mut networks) = (&self.sealer.context, Vec::new());
        for holder_id in &self.chain.state.get_volume(self.volume_id).unwrap().holder_ids()[1..] {
            let network = self.start_peer(self.chain.get_operator_keyring(holder_id)).await;
            context
                .spawn_service("co-holder volume server", serve_volumes_unchecked(network.clone(), replicas.clone()));
            networks.push(network);
        }
        networks
    }

    /// Starts a peer with `keyring`, and returns once it is connected to the node.
    pub async fn start_peer(&self, keyring: &zinvault_ledger::crypto::Keyring) -> PeerNetwork {
        let context = &self.sealer.context;
        let config = build_network_config(&context.config, &context.genesis, context.network_id);
        let config = NetworkConfig { topics: Vec::new(), ..config };
        let (network, service) = PeerNetwork::start(config, keyring).unwrap();
        context.spawn_service("peer network", async {
            service.await;
            Ok(())
        });
        network.set_addresses([(context.network.local_key(), context.network.listen_address().to_string())]);
        while !context.network.is_connected(&network.local_key()) {
            network.connect(context.network.local_key());
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
        network
    }

    /// Builds the view at which holders seal `uploads`: a child of the chain's tip records them, and has one child.
    pub fn build_view(&self, uploads: &[&VerifiedBatch], challenge: Hash) -> Arc<ChainView> {
        let mut chain = self.chain.clone();
        let blocks = [uploads.iter().copied().cloned().collect(), Vec::new()].map(|batches| {
            let built = chain.build_block(chain.run_lottery(), batches);
            chain.adopt_block(&built.applied);
            ChainBlock::new(Arc::new(built.block), built.batches, built.applied)
        });
        let [_, block] = &blocks;
        let tip = ChainPoint { block: block.to_ref(), signed_header: None, state: block.state().clone() };
        let node_view = ChainView::clone(&self.sealer.context.chain.get_view());
        Arc::new(ChainView { tip, challenge, recent_blocks: blocks.into(), ..node_view })
    }

    /// Runs the job that `view` assigns, and returns the durable version.
    pub async fn seal_volume(&self, view: Arc<ChainView>) -> Arc<StoredVersion> {
        let (progress, result) = self.run_sealing_job(view).await;
        result.unwrap();
        progress.unwrap().version
    }

    /// Runs the job that `view` assigns, and returns its last report with its result.
    pub(super) async fn run_sealing_job(&self, view: Arc<ChainView>) -> (Option<Progress>, anyhow::Result<u64>) {
        let task = plan_sealing_tasks(&view.tip.state, &self.sealer.operator_id).remove(0);
        let (progress_sender, mut progress_receiver) = mpsc::channel(1);
        let (sealer, cancellation) = (self.sealer.clone(), Default::default());
        let receive_last_report = async {
            let mut last_report = None;
            while let Some(progress) = progress_receiver.recv().await {
                last_report = Some(progress);
            }
            last_report
        };
        let job = SealingJob { sealer, view, task, is_retry: false, cancellation, progress_sender };
        tokio::join!(receive_last_report, job.run())
    }
}
