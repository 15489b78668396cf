//! The settings of one simulated network.

use std::ops::{Range, RangeInclusive};

use zinvault_ledger::parameters::{PARTS_PER_MILLION, Parameters};
use zinvault_links::{Endpoint, LinkDelays, LinkModel};

/// Networks with more nodes than this use [`Detail::Bulk`].
const MAX_EXACT_NODE_COUNT: usize = 100;

/// How much of the network is simulated node by node.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Detail {
    /// Every message travels hop by hop, and each node has its own chain store.
    Exact,
    /// Gossiped votes and batches take precomputed paths, nodes run in parallel, and all share one chain store.
    Bulk,
}

/// Everything that determines a [`crate::world::World`].
#[derive(Debug, Clone)]
pub struct WorldConfig {
    pub seed: u64,
    /// Nodes `0..operator_count` are the founders.
    pub operator_count: usize,
    /// The nodes after the founders that can register as operators. The rest are observers.
    pub joiner_count: usize,
    pub node_count: usize,
    pub account_count: usize,
    /// Whether each upload comes from a new client, which knows nothing of earlier failures.
    pub has_one_shot_clients: bool,
    /// Sealed volumes that exist before the first block.
    pub full_volume_count: usize,
    /// The bytes a second that each founder declares.
    pub declared_sealing_rate: u64,
    /// The part of that rate which its node reaches.
    pub sealing_percent: u64,
    /// The sites that the founders declare in turn, if any.
    pub site_count: Option<usize>,
    /// Overrides the rate of the scenarios that run at peak load.
    pub peak_uploads_per_minute: Option<u64>,
    /// The mean size of their files.
    pub mean_file_bytes: u64,
    /// Each pair of nodes gets a fixed one-way delay from this range.
    pub link_delay_ms: RangeInclusive<u64>,
    pub link_model: LinkModel,
    /// The range between a client and a node. With `None`, it is `link_delay_ms`.
    pub client_delay_ms: Option<RangeInclusive<u64>>,
    /// The bandwidth of each node, in each direction.
    pub link_mbit_s: u64,
    /// The first receive window of a stream between holders. With `None`, no window limits a transfer.
    pub initial_window_bytes: Option<u64>,
    /// The CPU with which each node follows the ledger, in thousandths of a core. Sealing has its own.
    pub millicores: u64,
    /// Final blocks between state snapshots.
    pub snapshot_interval: u64,
    /// Final blocks that a chain store keeps. A node that is further behind needs a snapshot.
    pub retained_block_count: u64,
    /// Whether clients name their files and commit their catalogs, as gateways do.
    pub has_catalog_traffic: bool,
    pub detail: Detail,
    /// The notice period of the next protocol version. The default outlasts every scenario.
    pub upgrade_notice_ms: u64,
    pub parameters: Parameters,
}

impl WorldConfig {
    /// Returns a network with production timing and link delays of 0 to 2 s.
    pub fn new(seed: u64, node_count: usize, operator_count: usize) -> Self {
        // An operator's odds do not depend on its number of tickets, so a few really sealed ones stand for all.
        // The time that sealing takes is modelled, so it does not depend on the rounds either.
        let parameters =
            Parameters { upload_ticket_limit: 2, refresh_window_chunks: 1, seal_rounds: 1, ..Parameters::production() };
        Self {
            seed,
            operator_count,
            joiner_count: 0,
            node_count,
            account_count: 9 * node_count,
            has_one_shot_clients: false,
            full_volume_count: 0,
            declared_sealing_rate: zinvault_ledger::test_utils::build_profile(0).sealing_rate,
            sealing_percent: 100,
            site_count: None,
            peak_uploads_per_minute: None,
            mean_file_bytes: 280_000,
            link_delay_ms: 0..=2_000,
            link_model: LinkModel::Independent,
            client_delay_ms: None,
            link_mbit_s: 1_000,
            initial_window_bytes: None,
            millicores: 1_000,
            has_catalog_traffic: false,
            snapshot_interval: 16,
            retained_block_count: 32,
            detail: if node_count > MAX_EXACT_NODE_COUNT { Detail::Bulk } else { Detail::Exact },
            upgrade_notice_ms: 1 << 40,
            parameters,
        }
    }

    /// Adds `joiner_count` nodes that can register as operators, and lets their capacity become active at once.
    pub fn add_joiners(&mut self, joiner_count: usize) {
        self.joiner_count += joiner_count;
        self.node_count += joiner_count;
        self.account_count = self.account_count.max(self.node_count);
        self.parameters.capacity_growth_ppm = 10 * PARTS_PER_MILLION;
    }

    /// Computes the one-way delay between the nodes `first` and `second`.
    pub fn compute_link_delay_ms(&self, first: usize, second: usize) -> u64 {
        let (min_ms, max_ms) = self.link_delay_ms.clone().into_inner();
        let delays = LinkDelays { model: self.link_model, seed: self.seed, min_ms, max_ms };
        delays.compute_delay_ms(Endpoint::Node(first as u32), Endpoint::Node(second as u32))
    }

    /// Lists the nodes that can register as operators.
    pub fn list_joiners(&self) -> Range<usize> {
        self.operator_count..self.operator_count + self.joiner_count
    }
}
