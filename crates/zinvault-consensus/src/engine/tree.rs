//! The valid, witnessed blocks from the last final block up, and the choice among their forks.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use zinvault_ledger::block::Block;
use zinvault_ledger::certificate::BlockRef;
use zinvault_ledger::header::{Header, WitnessProof};
use zinvault_ledger::lottery::TicketDraw;
use zinvault_ledger::pace::Pace;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::state::State;
use zinvault_seal::Hash;

use super::clock::Clock;
use crate::chain_block::ChainBlock;
use crate::storage::Snapshot;
use crate::view::ChainPoint;

/// A block with a late ticket is held back for this many witness timeouts after a prompt candidate has arrived.
const LATE_BLOCK_HOLD_RANK_COUNT: u64 = 4;

/// Orders the tickets for the children of one block. The lower one wins.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct TicketOrder {
    /// The rank of the parent's witness under whose challenge the ticket is sealed.
    pub parent_rank: u16,
    pub draw: TicketDraw,
}

/// The first witness ranks of one height that are not waited for, one bit each.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct AbsentRanks(u8);

impl FromIterator<bool> for AbsentRanks {
    fn from_iter<T: IntoIterator<Item = bool>>(flags: T) -> Self {
        Self((0..u8::BITS).zip(flags).map(|(rank, is_absent)| u8::from(is_absent) << rank).sum())
    }
}

impl AbsentRanks {
    /// Counts the witness timeouts before `rank` may sign. An absent one that signs after all waits for one more, so
    /// that it does not race the next rank.
    pub fn count_timeouts(self, rank: u16) -> u64 {
        let is_absent = |rank: u16| self.0.unbounded_shr(rank.into()) & 1 == 1;
        let absent_count = (0..rank.min(u8::BITS as u16)).filter(|&lower| is_absent(lower)).count() as u64;
        u64::from(rank) - absent_count + u64::from(is_absent(rank))
    }

    /// Returns the lowest rank that is not absent.
    pub fn get_first_present_rank(self) -> usize {
        self.0.trailing_ones() as usize
    }

    pub fn count_ranks(self) -> usize {
        self.0.count_ones() as usize
    }
}

/// One block of the tree.
#[derive(Debug)]
pub(crate) struct TreeNode {
    pub point: ChainPoint,
    /// `None` only in a root that is genesis or comes from a snapshot.
    pub body: Option<Arc<ChainBlock>>,
    /// The known proof of the lowest rank. `None` only at genesis.
    pub witness: Option<WitnessProof>,
    /// The local time from which the block was both known and below the cap. `None` while it is at the cap.
    pub extendable_since_ms: Option<u64>,
    /// The local time from which the lottery counts, if the block has been at the cap or its child is spaced out.
    pub resume_ms: Option<u64>,
    /// The local time from which a batch for a child was known.
    pub first_batch_ms: Option<u64>,
    /// The local time from which a candidate child was both known and due.
    pub first_candidate_ms: Option<u64>,
    /// The same for a candidate whose ticket is not late.
    pub first_prompt_candidate_ms: Option<u64>,
    /// The best candidate child that this node has forwarded over the mesh.
    pub best_flooded_order: Option<TicketOrder>,
    /// For each witness rank, how often this node has forwarded a witnessed child over the mesh.
    pub flood_counts: BTreeMap<u16, usize>,
    /// The block's own ticket. It is the default in the first root.
    pub ticket_order: TicketOrder,
    /// The lottery's durations on this node. See [`super::Engine::compute_route_pace`].
    pub pace: Pace,
    /// How long this node waits for a prompt candidate child, if that is longer than the pace's window.
    pub prompt_window_ms: u64,
    /// The children's witnesses that had stopped voting when the block arrived.
    pub absent_ranks: AbsentRanks,
    /// The local time at which gossip brought the block, if it did.
    pub gossip_arrival_ms: Option<u64>,
    /// Whether this node may have witnessed a child.
    pub has_signed_child: bool,
}

impl TreeNode {
    pub fn new(point: ChainPoint, witness: Option<WitnessProof>) -> Self {
        Self {
            pace: point.state.pace(),
            point,
            body: None,
            witness,
            extendable_since_ms: None,
            resume_ms: None,
            first_batch_ms: None,
            first_candidate_ms: None,
            first_prompt_candidate_ms: None,
            best_flooded_order: None,
            flood_counts: BTreeMap::new(),
            prompt_window_ms: 0,
            absent_ranks: AbsentRanks::default(),
            ticket_order: TicketOrder::default(),
            gossip_arrival_ms: None,
            has_signed_child: false,
        }
    }

    pub fn from_block(body: Arc<ChainBlock>, witness: WitnessProof) -> Self {
        let signed_header = Some(body.block.signed_header.clone());
        let point = ChainPoint { block: body.to_ref(), signed_header, state: body.state().clone() };
        Self { body: Some(body), ..Self::new(point, Some(witness)) }
    }

    pub fn from_snapshot(snapshot: &Snapshot) -> Self {
        let Snapshot { anchor, state } = snapshot.clone();
        let block = anchor.proof.certificate.target;
        Self::new(ChainPoint { block, signed_header: Some(anchor.signed_header), state }, Some(anchor.witness))
    }

    pub fn block(&self) -> BlockRef {
        self.point.block
    }

    pub fn header(&self) -> Option<&Header> {
        self.point.signed_header.as_ref().map(|signed| &signed.header)
    }

    pub fn state(&self) -> &State {
        &self.point.state
    }

    pub fn witness_rank(&self) -> u16 {
        self.witness.map_or(0, |witness| witness.rank)
    }

    /// Computes the salt of the tickets for a child.
    pub fn compute_challenge(&self) -> Hash {
        self.witness.map_or(self.block().hash, |witness| witness.compute_challenge())
    }

    /// Computes the order of the verified child `block`.
    pub fn compute_ticket_order(&self, block: &Block) -> TicketOrder {
        let header = block.header();
        let draw = self.state().evaluate_ticket(&header.producer_id, &block.ticket).unwrap_or_default();
        TicketOrder { parent_rank: header.parent_witness.map_or(0, |witness| witness.rank), draw }
    }

    /// Returns whether a child's ticket counts only if no prompt ticket appears.
    ///
    /// This bounds the tickets among which a dishonest witness can choose, however long the next rank waits for it.
    pub fn is_ticket_late(&self, order: TicketOrder) -> bool {
        self.state().rules().has_fast_blocks && (order.draw.delay_ms > 0 || order.parent_rank > self.witness_rank())
    }

    /// Computes the local time from which the prompt tickets for a child are due.
    pub fn compute_prompt_due_ms(&self, clock: Clock, has_batches: bool) -> u64 {
        let order = TicketOrder { parent_rank: self.witness_rank(), draw: TicketDraw::default() };
        self.compute_child_due_ms(clock, order, has_batches)
    }

    /// Computes the local time at which a child is due whose ticket has `order`.
    ///
    /// After a wait at the cap or for a batch, every ticket is overdue by its timestamp. The delays then count from the
    /// end of the wait, so that the best ticket still wins and not all voters produce at once.
    pub fn compute_child_due_ms(&self, clock: Clock, order: TicketOrder, has_batches: bool) -> u64 {
        let (state, ticket_delay_ms) = (self.state(), order.draw.delay_ms);
        let ledger_start_ms = state.compute_lottery_start_ms(order.parent_rank);
        let to_due_ms = |start_ms: u64| clock.to_monotonic_ms(start_ms.saturating_add(ticket_delay_ms));
        let mut due_ms = to_due_ms(ledger_start_ms);
        if let Some(first_batch_ms) = self.first_batch_ms.filter(|_| has_batches) {
            let min_due_ms = to_due_ms(ledger_start_ms - state.idle_exemption_ms());
            due_ms = first_batch_ms.saturating_add(ticket_delay_ms).clamp(min_due_ms, due_ms);
        }
        if self.is_ticket_late(order) {
            let start_ms = self.compute_prompt_due_ms(clock, has_batches).max(self.extendable_since_ms.unwrap_or(0));
            due_ms = due_ms.max(start_ms.saturating_add(self.prompt_window_ms.max(self.pace.prompt_window_ms)));
        }
        due_ms.max(self.resume_ms.unwrap_or(0).saturating_add(ticket_delay_ms))
    }

    /// Computes the local time from which the verified child `block` counts as a candidate. Sending it early gains nothing.
    pub fn compute_candidate_due_ms(&self, clock: Clock, block: &Block, order: TicketOrder) -> u64 {
        let due_ms = self.compute_child_due_ms(clock, order, !block.batch_hashes.is_empty());
        due_ms.max(clock.to_monotonic_ms(block.header().timestamp_ms))
    }

    pub fn to_witnessed_body(&self) -> Option<(Arc<ChainBlock>, WitnessProof)> {
        self.body.clone().zip(self.witness)
    }
}

/// The result of fork choice.
pub(crate) struct ForkChoice {
    pub tip: BlockRef,
    /// When the first block that is held back becomes eligible.
    pub next_release_ms: Option<u64>,
}

/// The last final block and its descendants, none of which is more than `confirmation_depth` above it.
#[derive(Debug)]
pub(crate) struct BlockTree {
    root: BlockRef,
    /// Ordered by height, so a parent precedes its children.
    nodes: BTreeMap<BlockRef, TreeNode>,
    confirmation_depth: u64,
}

/// Names the parent of `header`.
pub(crate) fn get_parent_ref(header: &Header) -> BlockRef {
    BlockRef { height: header.height.saturating_sub(1), hash: header.parent_hash }
}

impl BlockTree {
    pub fn new(now_ms: u64, root: TreeNode, parameters: &Parameters) -> Self {
        let mut tree =
            Self { root: root.block(), nodes: BTreeMap::new(), confirmation_depth: parameters.confirmation_depth };
        tree.insert_node(now_ms, root);
        tree
    }

    pub fn root(&self) -> &TreeNode {
        &self.nodes[&self.root]
    }

    /// Returns the greatest height that the tree may hold.
    pub fn cap_height(&self) -> u64 {
        self.root.height + self.confirmation_depth
    }

    pub fn get(&self, block: &BlockRef) -> Option<&TreeNode> {
        self.nodes.get(block)
    }

    pub fn get_mut(&mut self, block: &BlockRef) -> Option<&mut TreeNode> {
        self.nodes.get_mut(block)
    }

    pub fn find_by_hash(&self, hash: &Hash) -> Option<&TreeNode> {
        self.nodes.iter().find(|(block, _)| block.hash == *hash).map(|(_, node)| node)
    }

    pub fn list_timestamps_ms(&self) -> impl Iterator<Item = u64> {
        self.nodes.values().map(|node| node.state().timestamp_ms())
    }

    /// Counts the blocks at `height` whose best witness has `rank`.
    pub fn count_witnessed(&self, height: u64, rank: u16) -> usize {
        self.nodes.values().filter(|node| node.block().height == height && node.witness_rank() == rank).count()
    }

    /// Adds a node whose parent is in the tree.
    pub fn insert_node(&mut self, now_ms: u64, mut node: TreeNode) {
        let (height, cap_height) = (node.block().height, self.cap_height());
        assert!(height <= cap_height, "block height {height} is above the cap {cap_height}");
        node.extendable_since_ms = (height < cap_height).then_some(now_ms);
        if let Some(body) = &node.body
            && let Some(parent) = self.get(&get_parent_ref(body.header()))
        {
            node.ticket_order = parent.compute_ticket_order(&body.block);
        }
        self.nodes.insert(node.block(), node);
    }

    /// Lists `block` and its ancestors down to the root.
    pub fn list_ancestors<'a>(&'a self, block: &BlockRef) -> impl Iterator<Item = &'a TreeNode> + use<'a> {
        std::iter::successors(self.get(block), |node| self.get(&get_parent_ref(node.header()?)))
    }

    /// Lists the blocks above the root up to `block`, lowest first.
    pub fn list_branch(&self, block: &BlockRef) -> Vec<(Arc<ChainBlock>, WitnessProof)> {
        let ancestors = self.list_ancestors(block).filter(|node| node.block() != self.root);
        let mut branch: Vec<_> = ancestors.filter_map(TreeNode::to_witnessed_body).collect();
        branch.reverse();
        branch
    }

    /// Makes `block` the root, and drops every block that does not descend from it.
    pub fn advance_root(&mut self, now_ms: u64, block: BlockRef) {
        self.root = block;
        for (key, mut node) in std::mem::take(&mut self.nodes) {
            if key == block || node.header().is_some_and(|header| self.nodes.contains_key(&get_parent_ref(header))) {
                if node.extendable_since_ms.is_none() {
                    (node.extendable_since_ms, node.resume_ms) = (Some(now_ms), node.resume_ms.max(Some(now_ms)));
                }
                self.nodes.insert(key, node);
            }
        }
    }

    /// Starts every lottery that is spaced out.
    pub fn resume_lotteries(&mut self, now_ms: u64) {
        self.nodes.values_mut().for_each(|node| node.resume_ms = node.resume_ms.min(Some(now_ms)));
    }

    /// Chooses the highest descendant of `base` that is not held back. A prompt ticket breaks a tie, then the lower
    /// witness rank, then the lower challenge.
    pub fn choose_tip(&self, clock: Clock, base: &BlockRef) -> ForkChoice {
        let now_ms = clock.now_ms;
        let mut choice = ForkChoice { tip: *base, next_release_ms: None };
        let Some(mut best) = self.get(base) else { return choice };
        // At the cap, voters that break a tie differently never agree. So it reads nothing that only this node knows.
        let get_priority = |node: &TreeNode| {
            let is_late = node.state().rules().has_fast_blocks && node.ticket_order.draw.delay_ms > 0;
            (node.block().height, Reverse((is_late, node.witness_rank(), node.compute_challenge())))
        };
        // For each eligible block, the time from which the rank timers of its children count.
        let mut start_times_ms = BTreeMap::from([(*base, best.extendable_since_ms.unwrap_or(now_ms))]);
        for (block, node) in self.nodes.range(base..) {
            let Some(header) = node.header() else { continue };
            let parent = get_parent_ref(header);
            let Some(&start_ms) = start_times_ms.get(&parent) else { continue };
            let release_ms =
                compute_release_ms(clock, start_ms, &self.nodes[&parent], node, || self.has_timely_child(node));
            if release_ms > now_ms {
                choice.next_release_ms = Some(release_ms.min(choice.next_release_ms.unwrap_or(u64::MAX)));
                continue;
            }
            start_times_ms.insert(*block, release_ms.max(node.extendable_since_ms.unwrap_or(now_ms)));
            if block.height > best.block().height || get_priority(node) > get_priority(best) {
                best = node;
            }
        }
        ForkChoice { tip: best.block(), ..choice }
    }

    /// Returns whether the first present witness of the next height has signed a child of `parent`.
    fn has_timely_child(&self, parent: &TreeNode) -> bool {
        let mut children = self.nodes.values().filter(|node| node.header().map(get_parent_ref) == Some(parent.block()));
        children.any(|child| parent.absent_ranks.count_timeouts(child.witness_rank()) == 0)
    }
}

/// A block is held back for as long as honest witnesses of its rank would have waited here, and while its timestamp is
/// ahead of the local clock. Skipping the parent's best witness counts as further ranks.
///
/// A block with a late ticket also waits until the next ranks could have signed a prompt candidate. That ends
/// once it `is_extended`, or the nodes that got the block before the candidate would stay on another fork.
fn compute_release_ms(
    clock: Clock,
    start_ms: u64,
    parent: &TreeNode,
    node: &TreeNode,
    is_extended: impl Fn() -> bool,
) -> u64 {
    let timeout_ms = parent.pace.witness_timeout_ms;
    let used_witness = node.header().and_then(|header| header.parent_witness);
    let skipped_rank_count = used_witness.map_or(0, |used| used.rank.saturating_sub(parent.witness_rank()));
    let rank_release_ms = start_ms
        + (parent.absent_ranks.count_timeouts(node.witness_rank()) + u64::from(skipped_rank_count)) * timeout_ms;
    let ticket_release_ms = match parent.first_prompt_candidate_ms {
        _ if !parent.is_ticket_late(node.ticket_order) || is_extended() => 0,
        Some(candidate_ms) => candidate_ms.max(start_ms) + LATE_BLOCK_HOLD_RANK_COUNT * timeout_ms,
        None => start_ms + parent.pace.prompt_window_ms,
    };
    let timestamp_ms = clock.to_monotonic_ms(node.state().timestamp_ms());
    rank_release_ms.max(ticket_release_ms).max(timestamp_ms.saturating_sub(timeout_ms))
}
