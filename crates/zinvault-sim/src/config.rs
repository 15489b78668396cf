//! The settings of one simulated network.

use std::ops::{Range, RangeInclusive};

use zinvault_ledger::parameters::{PARTS_PER_MILLION, Parameters};

/// Networks with more nodes than this use [`Detail::Bulk`].
const MAX_EXACT_NODE_COUNT: usize = 100;

/// How much of the network is simulated node by node.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Detail {
    /// Every message travels hop by hop, and each node has its own chain store.
    Exact,
    /// Votes and batches arrive in periodic groups, and all nodes share one chain store.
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
    /// Sealed volumes that exist before the first block.
    pub full_volume_count: usize,
    /// Each pair of nodes gets a fixed one-way delay from this range.
    pub link_delay_ms: RangeInclusive<u64>,
    /// Final blocks between state snapshots.
    pub snapshot_interval: u64,
    /// Final blocks that a chain store keeps. A node that is further behind needs a snapshot.
    pub retained_block_count: u64,
    pub detail: Detail,
    pub parameters: Parameters,
}

impl WorldConfig {
    /// Returns a network with production timing and link delays of 0 to 2 s.
    pub fn new(seed: u64, node_count: usize, operator_count: usize) -> Self {
        // An operator's odds do not depend on its number of tickets, so a few really sealed ones stand for all.
        let parameters = Parameters { upload_ticket_limit: 2, refresh_window_chunks: 1, ..Parameters::production() };
        Self {
            seed,
            operator_count,
            joiner_count: 0,
            node_count,
            account_count: 9 * node_count,
            full_volume_count: 0,
            link_delay_ms: 0..=2_000,
            snapshot_interval: 16,
            retained_block_count: 32,
            detail: if node_count > MAX_EXACT_NODE_COUNT { Detail::Bulk } else { Detail::Exact },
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

    /// Lists the nodes that can register as operators.
    pub fn list_joiners(&self) -> Range<usize> {
        self.operator_count..self.operator_count + self.joiner_count
    }
}
