//! Decides when enough operators have made a statement that has no proof, such as that a file is unknown.

use std::collections::HashMap;
use std::sync::Arc;

use zinvault_ledger::ids::OperatorId;

use super::LightClient;
use crate::transport::{CallError, Hedge, Node};

/// One spare operator is asked for each this many that are needed, so that the slowest ones delay nothing.
const OPERATORS_PER_SPARE: usize = 8;

/// A quorum has over a third of the checkpoint's weight, so it includes an honest operator. It also cannot be cut off
/// while the other operators finalize blocks.
#[derive(PartialEq, Eq)]
pub(crate) struct Quorum {
    weights: HashMap<OperatorId, u64>,
    total_weight: u64,
    min_operator_count: usize,
}

impl Quorum {
    fn get_weight(&self, node: &Node) -> u64 {
        node.operator_id.and_then(|id| self.weights.get(&id).copied()).unwrap_or(0)
    }

    /// Returns the length of the shortest prefix of the distinct `nodes` that is a quorum.
    fn find_prefix_length<'a>(&self, nodes: impl IntoIterator<Item = &'a Arc<Node>>) -> Option<usize> {
        let mut weight = 0u64;
        (1..).zip(nodes).find_map(|(count, node)| {
            weight = weight.saturating_add(self.get_weight(node));
            // After a restart, the directory still lists the lost operators, so the survivors may be too few.
            let can_finalize = 3 * u128::from(weight) > 2 * u128::from(self.total_weight);
            (can_finalize || count >= self.min_operator_count && weight > self.total_weight / 3).then_some(count)
        })
    }

    /// Lists the operators' weights, and under `None` that of the voters whose operators are unknown.
    pub fn list_weights(&self) -> Vec<(Option<OperatorId>, u64)> {
        let unknown_weight = self.total_weight.saturating_sub(self.weights.values().sum());
        self.weights.iter().map(|(id, weight)| (Some(*id), *weight)).chain([(None, unknown_weight)]).collect()
    }

    /// Counts the calls that the heaviest operators need for a quorum, with their spares.
    pub fn count_min_calls(&self) -> usize {
        let mut weights = Vec::from_iter(self.weights.values().copied());
        weights.sort_unstable();
        let previous_sums =
            weights.iter().rev().scan(0u64, |sum, weight| Some(std::mem::replace(sum, sum.saturating_add(*weight))));
        let call_count = previous_sums.take_while(|&sum| sum <= self.total_weight / 3).count();
        call_count + call_count / OPERATORS_PER_SPARE
    }

    /// Returns whether the distinct `nodes` are a quorum.
    pub fn is_reached<'a>(&self, nodes: impl IntoIterator<Item = &'a Arc<Node>>) -> bool {
        self.find_prefix_length(nodes).is_some()
    }
}

impl std::fmt::Display for Quorum {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} operators or more with over a third of the weight", self.min_operator_count)
    }
}

impl LightClient {
    /// Builds the quorum from the checkpoint and the known signing keys.
    pub fn build_quorum(&self) -> Quorum {
        let voters = &self.get_checkpoint().voters;
        Quorum {
            weights: self.directory.attribute_weights(voters),
            total_weight: voters.compute_total_weight(),
            min_operator_count: self.directory.get_quorum(),
        }
    }

    /// Like [`Self::build_quorum`], but first refreshes a directory that lacks the keys of a third of the weight.
    pub async fn resolve_quorum(&self) -> Quorum {
        let quorum = self.build_quorum();
        if quorum.total_weight - quorum.weights.values().sum::<u64>() <= quorum.total_weight / 3 {
            return quorum;
        }
        self.refresh_directory_briefly().await;
        self.build_quorum()
    }

    /// Starts `call_node` on enough operators for `quorum`. The others replace those that fail.
    pub fn hedge_across_quorum<'a, T, C, F>(&'a self, quorum: &Quorum, call_node: C) -> Hedge<'a, T, C>
    where
        C: Fn(Arc<Node>) -> F,
        F: Future<Output = Result<T, CallError>> + Send + 'a,
    {
        let mut nodes = self.directory.list_operators();
        nodes.sort_by_cached_key(|node| (node.is_backing_off(), quorum.get_weight(node) == 0));
        if quorum.find_prefix_length(&nodes) != Some(quorum.min_operator_count) {
            // The heaviest operators need the fewest requests, and a stable order reuses their connections.
            nodes.sort_by_cached_key(|node| {
                let weight_class = std::cmp::Reverse(quorum.get_weight(node).checked_ilog2());
                (node.is_backing_off(), weight_class, node.random_rank)
            });
        }
        let call_count = quorum.find_prefix_length(&nodes).unwrap_or(quorum.min_operator_count);
        let mut hedge = Hedge::new(nodes, &self.query_delay, call_node);
        hedge.start_calls(call_count + call_count / OPERATORS_PER_SPARE);
        hedge
    }
}

impl<'a, T, C, F> Hedge<'a, T, C>
where
    C: Fn(Arc<Node>) -> F,
    F: Future<Output = Result<T, CallError>> + Send + 'a,
{
    /// Collects responses until they reach `quorum` or no node is left. Also returns whether they reach it.
    pub async fn wait_for_quorum(&mut self, quorum: &Quorum) -> (Vec<(Arc<Node>, T)>, bool) {
        let mut responses: Vec<(Arc<Node>, T)> = Vec::new();
        while let Some(response) = self.wait_for_response().await {
            responses.push(response);
            if quorum.is_reached(responses.iter().map(|(node, _)| node)) {
                return (responses, true);
            }
        }
        (responses, false)
    }
}
