//! Mock operators on loopback ports, which share one scripted chain and can each be told to misbehave.

#![allow(dead_code, reason = "the client's and the gateway's tests each use a part")]

mod chain;
mod early_uploads;
mod full_size;
mod operator;
mod subscriptions;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};

use parking_lot::Mutex;
use tokio::net::TcpListener;
use zinvault_client::{Client, Network};
use zinvault_ledger::genesis::{Founder, FoundingFile, Genesis, GenesisAccount, Treasury};
use zinvault_ledger::ids::FileId;
use zinvault_ledger::operator::OperatorProfile;
use zinvault_ledger::parameters::Parameters;

use chain::{Chain, make_keyring};
pub use operator::Behavior;
pub use subscriptions::{PushBehavior, PushCounts};

pub const OPERATOR_COUNT: usize = 7;
/// The operators with these indices hold every file.
pub const HOLDERS: std::ops::Range<usize> = 0..3;

const BLOCK_INTERVAL_MS: u64 = 50;
const FULL_SIZE_BLOCK_INTERVAL_MS: u64 = 450;

pub struct MockNetwork {
    pub genesis: Genesis,
    pub chain: Mutex<Chain>,
    /// Counts look-ups and requests for deals and chain proofs.
    pub query_count: AtomicUsize,
    pub event_request_count: AtomicUsize,
    pub finality_request_count: AtomicUsize,
    pub order_request_count: AtomicUsize,
    /// Counts the bytes of files that holders have sent.
    pub sent_file_bytes: AtomicUsize,
    /// Whether the operators have the route of a `ReadRequest`.
    pub has_read_route: AtomicBool,
    /// No block is added while it is set.
    pub is_paused: AtomicBool,
    /// Blocks are added only up to this height, which an honest operator raises to the one that a subscription awaits.
    max_height: AtomicU64,
    pub lookup_count: AtomicUsize,
    /// Look-ups wait while it is locked for writing.
    pub lookup_gate: tokio::sync::RwLock<()>,
    /// The files of the last look-up that has asked for each file.
    pub lookup_batches: Mutex<HashMap<FileId, Arc<[FileId]>>>,
    pub early_uploads: early_uploads::EarlyUploads,
    pub push_counts: PushCounts,
    behaviors: Mutex<Vec<Behavior>>,
    push_behaviors: Mutex<Vec<Option<PushBehavior>>>,
    block_signal: tokio::sync::Notify,
}

impl MockNetwork {
    /// Starts honest operators, which stop with the test's runtime.
    pub async fn start() -> Arc<Self> {
        Self::start_with_key_rotation(false).await
    }

    /// With `rotates_keys`, the chain starts in its fourth epoch and no two voter sets share a key.
    pub async fn start_with_key_rotation(rotates_keys: bool) -> Arc<Self> {
        Self::start_with(rotates_keys, BLOCK_INTERVAL_MS).await
    }

    pub async fn start_with(rotates_keys: bool, time_unit_ms: u64) -> Arc<Self> {
        Self::start_operators(OPERATOR_COUNT, rotates_keys, time_unit_ms).await
    }

    pub async fn start_operators(operator_count: usize, rotates_keys: bool, time_unit_ms: u64) -> Arc<Self> {
        Self::start_with_account(operator_count, rotates_keys, time_unit_ms, None).await
    }

    /// Starts a network with production's pace, whose state has `account` and whose certificates have only a quorum.
    pub async fn start_full_size(operator_count: usize, account: GenesisAccount) -> Arc<Self> {
        Self::start_with_account(operator_count, false, 10_000, Some(account)).await
    }

    async fn start_with_account(
        operator_count: usize,
        rotates_keys: bool,
        time_unit_ms: u64,
        account: Option<GenesisAccount>,
    ) -> Arc<Self> {
        let mut listeners = Vec::new();
        for _ in 0..operator_count {
            listeners.push(TcpListener::bind("127.0.0.1:0").await.unwrap());
        }
        let genesis = Genesis { accounts: Vec::from_iter(account), ..make_genesis(&listeners, time_unit_ms) };
        let network = Arc::new(Self {
            chain: Mutex::new(Chain::new(&genesis, rotates_keys)),
            genesis,
            query_count: AtomicUsize::new(0),
            event_request_count: AtomicUsize::new(0),
            finality_request_count: AtomicUsize::new(0),
            order_request_count: AtomicUsize::new(0),
            sent_file_bytes: AtomicUsize::new(0),
            has_read_route: AtomicBool::new(false),
            is_paused: AtomicBool::new(false),
            max_height: AtomicU64::new(u64::MAX),
            behaviors: Mutex::new(vec![Behavior::Honest; operator_count]),
            lookup_count: AtomicUsize::new(0),
            lookup_gate: Default::default(),
            lookup_batches: Default::default(),
            early_uploads: Default::default(),
            push_counts: PushCounts::default(),
            push_behaviors: Mutex::new(vec![None; operator_count]),
            block_signal: tokio::sync::Notify::new(),
        });
        for (index, listener) in listeners.into_iter().enumerate() {
            let router = operator::build_router(network.clone(), index);
            let router = router.merge(subscriptions::build_router(network.clone(), index));
            let router = router.merge(early_uploads::build_router(network.clone()));
            let router = router.merge(full_size::build_router(network.clone()));
            tokio::spawn(axum::serve(listener, router).into_future());
        }
        tokio::spawn(network.clone().produce_blocks());
        network
    }

    async fn produce_blocks(self: Arc<Self>) {
        let interval_ms =
            if self.genesis.accounts.is_empty() { BLOCK_INTERVAL_MS } else { FULL_SIZE_BLOCK_INTERVAL_MS };
        loop {
            tokio::time::sleep(std::time::Duration::from_millis(interval_ms)).await;
            let tip_height = self.chain.lock().get_tip().height;
            if !self.is_paused.load(Ordering::SeqCst) && tip_height < self.max_height.load(Ordering::SeqCst) {
                self.chain.lock().add_block();
            }
            self.block_signal.notify_waiters();
        }
    }

    pub fn set_behavior(&self, operator_indices: impl IntoIterator<Item = usize>, behavior: Behavior) {
        operator_indices.into_iter().for_each(|index| self.behaviors.lock()[index] = behavior);
    }

    /// Adds each further block only once a client has subscribed to its receipts at an honest operator. A subscription
    /// does not get the receipts of earlier blocks, so a client that is late would otherwise need a holder.
    pub fn pace_blocks_by_subscriptions(&self) {
        self.max_height.store(0, Ordering::SeqCst);
    }

    pub fn set_push_behavior(&self, operator_indices: impl IntoIterator<Item = usize>, behavior: PushBehavior) {
        operator_indices.into_iter().for_each(|index| self.push_behaviors.lock()[index] = Some(behavior));
    }

    /// Replaces the chain by one of the same voters and length, which has no deals.
    pub fn replace_chain(&self) {
        let (mut chain, mut new_chain) = (self.chain.lock(), Chain::new(&self.genesis, false));
        while new_chain.get_tip().height < chain.get_tip().height {
            new_chain.add_block();
        }
        *chain = new_chain;
    }

    pub fn start_client(&self) -> Arc<Client> {
        Client::start(Network::from(&self.genesis), &[], None).unwrap()
    }

    /// Counts the deals that were charged.
    pub fn count_deals(&self) -> usize {
        self.chain.lock().entries.iter().filter(|entry| !entry.is_catalog_entry()).count()
    }
}

fn make_genesis(listeners: &[TcpListener], time_unit_ms: u64) -> Genesis {
    let make_founder = |(index, listener): (usize, &TcpListener)| {
        let (keyring, address) = (make_keyring(0, index), listener.local_addr().unwrap());
        let profile = OperatorProfile {
            p2p_address: address.to_string(),
            url: format!("http://{address}"),
            capacity_bytes: 1 << 30,
            sealing_rate: 1 << 20,
        };
        Founder { owner_key: keyring.public_key(), keys: (&keyring).into(), profile, declaration: Default::default() }
    };
    Genesis {
        version: zinvault_ledger::version::PROTOCOL_VERSION,
        timestamp_ms: 0,
        restart_set_hashes: Vec::new(),
        parameters: Parameters { max_file_bytes: 8 << 20, ..Parameters::dev().scale_durations(time_unit_ms) },
        founding_file: FoundingFile::new("mock network"),
        treasury: Treasury { keys: vec![make_keyring(0, 0).public_key()], threshold: 1 },
        founders: listeners.iter().enumerate().map(make_founder).collect(),
        accounts: Vec::new(),
    }
}
