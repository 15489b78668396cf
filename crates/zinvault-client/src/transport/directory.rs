//! The nodes that a client knows.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use rand::seq::SliceRandom;
use zinvault_config::address::{AddressPolicy, to_host_and_port};
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::ids::OperatorId;
use zinvault_ledger::signers::SignerSet;

use super::{ConnectionPools, Node, clock};
use crate::Network;

/// Calls that any node can answer go to this many operators first, because a new connection costs a round trip.
pub(super) const PREFERRED_OPERATOR_COUNT: usize = 12;
/// One of them is replaced at this interval.
const PREFERENCE_INTERVAL_MS: u64 = 30_000;

/// Each operator's base URL.
pub(crate) type OperatorUrls = BTreeMap<OperatorId, String>;

/// The operators on the ledger, and the nodes from the configuration.
#[derive(Debug)]
pub(crate) struct Directory {
    pools: Arc<ConnectionPools>,
    configured_nodes: Vec<Arc<Node>>,
    operators: RwLock<BTreeMap<OperatorId, Arc<Node>>>,
    /// A voter set has signing keys, but no operator ids.
    ids_by_key: RwLock<BTreeMap<PublicKey, OperatorId>>,
    /// A random sample of the operators, oldest first, and the time of its last change.
    preferred_ids: Mutex<(VecDeque<OperatorId>, u64)>,
}

impl Directory {
    /// Creates a directory that has no operators yet.
    pub fn new(network: &Network, configured_urls: &[String]) -> Self {
        let policy = AddressPolicy::new(
            network.list_founder_urls().values().map(|url| to_host_and_port(url).unwrap_or_default()).collect(),
            configured_urls.iter().filter_map(|url| to_host_and_port(url)).collect(),
        );
        let pools = ConnectionPools::new(network.id(), policy);
        let configured_nodes = configured_urls.iter().map(|url| Node::new(None, url, &pools)).collect();
        let ids_by_key = RwLock::new(network.get_founder_ids_by_key().clone());
        Self { pools, configured_nodes, ids_by_key, operators: RwLock::default(), preferred_ids: Mutex::default() }
    }

    /// Returns the operators' URLs.
    pub fn get_operator_urls(&self) -> OperatorUrls {
        self.operators.read().iter().map(|(id, node)| (*id, node.url.clone())).collect()
    }

    /// Replaces the operators. One whose URL is unchanged keeps its failure record.
    pub fn set_operator_urls(&self, urls: &OperatorUrls) {
        self.pools.set_node_count(urls.len() + self.configured_nodes.len());
        let mut operators = self.operators.write();
        let get_node = |id: &OperatorId, url: &String| match operators.get(id) {
            Some(node) if node.url == *url => node.clone(),
            _ => Node::new(Some(*id), url, &self.pools),
        };
        *operators = urls.iter().map(|(id, url)| (*id, get_node(id, url))).collect();
    }

    /// Replaces the signing keys. A rotated key keeps its operator for as long as it is in `voters`.
    pub fn set_signing_keys(&self, mut new_ids_by_key: BTreeMap<PublicKey, OperatorId>, voters: &SignerSet) {
        let voter_keys = BTreeSet::from_iter(voters.voters.iter().map(|voter| voter.signing_key));
        let mut ids_by_key = self.ids_by_key.write();
        new_ids_by_key.extend(ids_by_key.iter().filter(|(key, _)| voter_keys.contains(key)));
        *ids_by_key = new_ids_by_key;
    }

    /// Returns the weights of those `voters` whose operators are known.
    pub fn attribute_weights(&self, voters: &SignerSet) -> HashMap<OperatorId, u64> {
        let ids_by_key = self.ids_by_key.read();
        let weights = voters.voters.iter().filter_map(|voter| {
            Some((voter.operator_id.or(ids_by_key.get(&voter.signing_key).copied())?, voter.weight))
        });
        weights.collect()
    }

    /// Returns the least number of operators, whatever their weight, that must agree on a statement without a proof.
    pub fn get_quorum(&self) -> usize {
        zinvault_upload::compute_quorum(self.operators.read().len())
    }

    /// Lists the operators in the order in which to try them.
    pub fn list_operators(&self) -> Vec<Arc<Node>> {
        self.sort_by_preference(self.operators.read().values().cloned().collect())
    }

    /// Lists all nodes in the order in which to try them.
    pub fn list_nodes(&self) -> Vec<Arc<Node>> {
        self.sort_by_preference(self.operators.read().values().chain(&self.configured_nodes).cloned().collect())
    }

    /// Lists up to `max_count` nodes with a measured round trip and no recent failure, nearest first.
    ///
    /// The order is stable, so a caller that retries must not rely on these nodes alone.
    pub fn list_nearest_nodes(&self, max_count: usize) -> Vec<Arc<Node>> {
        let operators = self.operators.read();
        let nodes = operators.values().chain(&self.configured_nodes);
        let mut nodes = Vec::from_iter(nodes.filter_map(|node| Some((node.round_trip.get_estimate()?, node))));
        nodes.sort_unstable_by_key(|(round_trip, _)| *round_trip);
        nodes.into_iter().map(|(_, node)| node).filter(|node| !node.is_backing_off()).take(max_count).cloned().collect()
    }

    /// Like [`sort_by_health`], with the preferred operators and the configured nodes first among the healthy ones.
    fn sort_by_preference(&self, mut nodes: Vec<Arc<Node>>) -> Vec<Arc<Node>> {
        nodes.shuffle(&mut rand::rng());
        let (preferred_ids, change_ms) = &mut *self.preferred_ids.lock();
        if clock::read_ms() >= *change_ms + PREFERENCE_INTERVAL_MS {
            *change_ms = clock::read_ms();
            preferred_ids.pop_front();
        }
        for operator_id in nodes.iter().filter_map(|node| node.operator_id) {
            if preferred_ids.len() < PREFERRED_OPERATOR_COUNT && !preferred_ids.contains(&operator_id) {
                preferred_ids.push_back(operator_id);
            }
        }
        let is_preferred = |node: &Node| node.operator_id.is_none_or(|id| preferred_ids.contains(&id));
        let has_choice = nodes.len() > PREFERRED_OPERATOR_COUNT;
        for node in nodes.iter().filter(|node| node.operator_id.is_some()) {
            node.is_preferred.store(has_choice && is_preferred(node), Ordering::Relaxed);
        }
        nodes.sort_by_cached_key(|node| (node.is_backing_off(), !is_preferred(node)));
        nodes
    }

    /// Lists those of `operator_ids` that are known, each once, in the order in which to try them.
    pub fn find_operators<'a>(&self, operator_ids: impl IntoIterator<Item = &'a OperatorId>) -> Vec<Arc<Node>> {
        let operators = self.operators.read();
        let found: BTreeMap<_, _> = operator_ids.into_iter().filter_map(|id| operators.get_key_value(id)).collect();
        sort_by_health(found.into_values().cloned().collect())
    }
}

/// Shuffles `nodes`, and moves those that failed recently to the end.
fn sort_by_health(mut nodes: Vec<Arc<Node>>) -> Vec<Arc<Node>> {
    nodes.shuffle(&mut rand::rng());
    nodes.sort_by_cached_key(|node| node.is_backing_off());
    nodes
}

/// Sorts `nodes` by their round trips. Unmeasured ones follow, and those that failed recently come last.
pub(crate) fn sort_by_latency(mut nodes: Vec<Arc<Node>>) -> Vec<Arc<Node>> {
    nodes.sort_by_cached_key(|node| {
        (node.is_backing_off(), node.round_trip.get_estimate().unwrap_or(Duration::MAX), node.random_rank)
    });
    nodes
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::transport::CallError;

    #[tokio::test(start_paused = true)]
    async fn nodes_are_ranked_by_health_and_then_by_round_trip() {
        let pools = ConnectionPools::new(Default::default(), Default::default());
        let round_trips = [("unmeasured", None), ("far", Some(300)), ("failed", Some(1)), ("near", Some(20))];
        let nodes = round_trips.map(|(url, round_trip_ms)| {
            let node = Node::new(None, url, &pools);
            round_trip_ms.into_iter().for_each(|it| node.round_trip.record_sample(Duration::from_millis(it)));
            node
        });
        (0..8).for_each(|_| nodes[2].record_error(&CallError::Timeout));
        let list_urls = |nodes: Vec<Arc<Node>>| Vec::from_iter(nodes.iter().map(|node| node.url.clone()));
        assert_eq!(list_urls(sort_by_latency(nodes.to_vec())), ["near", "far", "unmeasured", "failed"]);
        let directory = Directory {
            pools,
            configured_nodes: nodes.to_vec(),
            operators: RwLock::default(),
            ids_by_key: RwLock::default(),
            preferred_ids: Mutex::default(),
        };
        assert_eq!(list_urls(directory.list_nearest_nodes(3)), ["near", "far"]);
        assert_eq!(list_urls(directory.list_nearest_nodes(1)), ["near"]);
    }
}
