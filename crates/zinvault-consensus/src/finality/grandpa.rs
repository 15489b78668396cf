//! Drives the `finality-grandpa` voter future by hand.
//!
//! The library decides what to vote for and when a round is complete. It sees no signatures, which are checked
//! before, and its timers are channels that the session fires. Blocks are indices into a tree whose root stands for
//! every block that the certified block excludes, so no history below the certified block is needed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use finality_grandpa::voter::{CommunicationIn, CommunicationOut, Environment, RoundData, Voter};
use finality_grandpa::{Chain, Equivocation, Error, HistoricalVotes, Precommit, Prevote, PrimaryPropose, round};
use futures::channel::{mpsc, oneshot};
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Sink, SinkExt, StreamExt};
use parking_lot::Mutex;
use zinvault_ledger::certificate::{BlockRef, VoteKind};
use zinvault_ledger::voters::VoterSet;

use super::message::VoteBatch;

/// An index into `SharedState::blocks`, which is the library's block hash.
type BlockIndex = usize;
/// The distance from the root, which is the library's block number.
type Depth = u64;
/// The library's signature. Two votes with different ordinals from one voter are an equivocation.
type VoteOrdinal = u8;
type Message = finality_grandpa::Message<BlockIndex, Depth>;
type SignedMessage = finality_grandpa::SignedMessage<BlockIndex, Depth, VoteOrdinal, u16>;
type Votes = HistoricalVotes<BlockIndex, Depth, VoteOrdinal, u16>;
type RoundState = round::State<BlockIndex, Depth>;
type Timer = BoxFuture<'static, Result<(), Error>>;
type DiscardingSink<T> = Box<dyn Sink<T, Error = Error> + Send + Unpin>;
type LibraryVoter = Voter<
    BlockIndex,
    Depth,
    SharedEnvironment,
    stream::Pending<Result<CommunicationIn<BlockIndex, Depth, VoteOrdinal, u16>, Error>>,
    DiscardingSink<CommunicationOut<BlockIndex, Depth, VoteOrdinal, u16>>,
>;

/// The weights in the library's form.
pub(super) type VoterWeights = finality_grandpa::voter_set::VoterSet<u16>;

const ROOT: (BlockIndex, Depth) = (0, 0);
const ANCHOR: (BlockIndex, Depth) = (1, 1);

/// Converts `voters`. Returns `None` if their total weight is zero or overflows.
pub(super) fn build_voter_weights(voters: &VoterSet) -> Option<VoterWeights> {
    VoterWeights::new((0..=u16::MAX).zip(voters.voters.iter().map(|voter| voter.weight)))
}

/// A vote that the library has chosen. It counts only if the session signs it and passes it back.
#[derive(Debug, Clone, Copy)]
pub(super) struct VoteRequest {
    pub round: u64,
    pub kind: VoteKind,
    pub target: BlockRef,
}

struct TreeNode {
    /// `None` for the root.
    block: Option<BlockRef>,
    parent: BlockIndex,
    depth: Depth,
}

#[derive(Default)]
struct SharedState {
    own_index: u16,
    blocks: Vec<TreeNode>,
    round: u64,
    /// The last round in which the library chose a precommit.
    precommitted_round: u64,
    inboxes: BTreeMap<u64, mpsc::UnboundedSender<Vec<SignedMessage>>>,
    prevote_timer: Option<oneshot::Sender<()>>,
    precommit_timer: Option<oneshot::Sender<()>>,
    prevote_query: Option<(BlockIndex, oneshot::Sender<(BlockIndex, Depth)>)>,
    /// The estimate of the last completed round, once the library has reported it.
    estimate: Option<BlockIndex>,
    vote_requests: Vec<VoteRequest>,
}

impl SharedState {
    fn find_block(&self, block: BlockRef) -> Option<(BlockIndex, Depth)> {
        self.blocks.iter().rposition(|node| node.block == Some(block)).map(|index| (index, self.blocks[index].depth))
    }

    /// Returns the block at `index`, with the anchor in place of the root.
    fn get_block(&self, index: BlockIndex) -> Option<BlockRef> {
        self.blocks[index.max(ANCHOR.0)].block
    }
}

struct SharedEnvironment {
    state: Mutex<SharedState>,
}

impl SharedEnvironment {
    fn request_vote(&self, round: u64, kind: VoteKind, index: BlockIndex) -> Result<(), Error> {
        let mut state = self.state.lock();
        if let Some(target) = state.blocks[index].block {
            state.vote_requests.push(VoteRequest { round, kind, target });
        }
        Ok(())
    }
}

fn make_timer(slot: &mut Option<oneshot::Sender<()>>) -> Timer {
    let (sender, receiver) = oneshot::channel();
    *slot = Some(sender);
    // Dropping the sender fires the timer.
    receiver.map(|_| Ok(())).boxed()
}

fn make_discarding_sink<T: Send + 'static>() -> DiscardingSink<T> {
    Box::new(futures::sink::drain().sink_map_err(|never| match never {}))
}

impl Chain<BlockIndex, Depth> for SharedEnvironment {
    fn ancestry(&self, base: BlockIndex, mut block: BlockIndex) -> Result<Vec<BlockIndex>, Error> {
        let state = self.state.lock();
        let mut blocks_between = Vec::new();
        // A parent has a lower index than its children.
        while block > base {
            block = state.blocks[block].parent;
            if block > base {
                blocks_between.push(block);
            }
        }
        if block == base { Ok(blocks_between) } else { Err(Error::NotDescendent) }
    }

    fn is_equal_or_descendent_of(&self, base: BlockIndex, block: BlockIndex) -> bool {
        base == ROOT.0 || self.ancestry(base, block).is_ok()
    }
}

impl Environment<BlockIndex, Depth> for SharedEnvironment {
    type Timer = Timer;
    type BestChain = BoxFuture<'static, Result<Option<(BlockIndex, Depth)>, Error>>;
    type Id = u16;
    type Signature = VoteOrdinal;
    type In = BoxStream<'static, Result<SignedMessage, Error>>;
    type Out = DiscardingSink<Message>;
    type Error = Error;

    fn best_chain_containing(&self, base: BlockIndex) -> Self::BestChain {
        let (sender, receiver) = oneshot::channel();
        let mut state = self.state.lock();
        state.prevote_query = Some((base, sender));
        state.estimate = Some(base);
        receiver.map(|target| Ok(target.ok())).boxed()
    }

    fn round_data(&self, round: u64) -> RoundData<u16, Timer, Self::In, Self::Out> {
        let (sender, receiver) = mpsc::unbounded();
        let mut state = self.state.lock();
        state.round = round;
        state.inboxes.insert(round, sender);
        state.inboxes.retain(|&number, _| number + 1 >= round);
        RoundData {
            voter_id: Some(state.own_index),
            prevote_timer: make_timer(&mut state.prevote_timer),
            precommit_timer: make_timer(&mut state.precommit_timer),
            incoming: receiver.flat_map(stream::iter).map(Ok).boxed(),
            outgoing: make_discarding_sink(),
        }
    }

    fn round_commit_timer(&self) -> Timer {
        futures::future::ok(()).boxed()
    }

    fn proposed(&self, round: u64, proposal: PrimaryPropose<BlockIndex, Depth>) -> Result<(), Error> {
        self.request_vote(round, VoteKind::PrimaryProposal, proposal.target_hash)
    }

    fn prevoted(&self, round: u64, prevote: Prevote<BlockIndex, Depth>) -> Result<(), Error> {
        self.request_vote(round, VoteKind::Prevote, prevote.target_hash)
    }

    fn precommitted(&self, round: u64, precommit: Precommit<BlockIndex, Depth>) -> Result<(), Error> {
        self.state.lock().precommitted_round = round;
        self.request_vote(round, VoteKind::Precommit, precommit.target_hash)
    }

    fn completed(&self, _: u64, state: RoundState, _: (BlockIndex, Depth), _: &Votes) -> Result<(), Error> {
        self.state.lock().estimate = state.estimate.map(|(index, _)| index);
        Ok(())
    }

    fn concluded(&self, _: u64, _: RoundState, _: (BlockIndex, Depth), _: &Votes) -> Result<(), Error> {
        Ok(())
    }

    /// The library's commits count an equivocator for every block, which a light client could not check against
    /// headers. Certificates are built from the vote log instead.
    fn finalize_block(
        &self,
        _: BlockIndex,
        _: Depth,
        _: u64,
        _: finality_grandpa::Commit<BlockIndex, Depth, VoteOrdinal, u16>,
    ) -> Result<(), Error> {
        Ok(())
    }

    // The vote log, which has the signatures, reports equivocations.
    fn prevote_equivocation(&self, _: u64, _: Equivocation<u16, Prevote<BlockIndex, Depth>, VoteOrdinal>) {}

    fn precommit_equivocation(&self, _: u64, _: Equivocation<u16, Precommit<BlockIndex, Depth>, VoteOrdinal>) {}
}

struct WakeFlag(AtomicBool);

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// One instance of the library's voter. Catching up replaces it with a new one.
pub(super) struct GrandpaVoter {
    environment: Arc<SharedEnvironment>,
    /// `None` until [`GrandpaVoter::start_after`].
    future: Option<LibraryVoter>,
    /// The votes counted before the start, which all belong to the last completed round.
    initial_votes: Vec<SignedMessage>,
    wake_flag: Arc<WakeFlag>,
}

impl GrandpaVoter {
    /// Creates a voter that is not started. `anchor` is the certified block.
    pub fn new(own_index: u16, anchor: BlockRef) -> Self {
        let blocks = vec![
            TreeNode { block: None, parent: ROOT.0, depth: ROOT.1 },
            TreeNode { block: Some(anchor), parent: ROOT.0, depth: ANCHOR.1 },
        ];
        let state = Mutex::new(SharedState { own_index, blocks, ..SharedState::default() });
        Self {
            environment: Arc::new(SharedEnvironment { state }),
            future: None,
            initial_votes: Vec::new(),
            wake_flag: Arc::new(WakeFlag(AtomicBool::new(true))),
        }
    }

    /// Starts the round after `last_round`, and returns whether the votes counted so far complete `last_round`.
    ///
    /// If they do not, the library takes the anchor as that round's estimate. The caller must then know that to be
    /// true, or drop this voter.
    pub fn start_after(&mut self, last_round: u64, weights: &VoterWeights) -> bool {
        let votes = std::mem::take(&mut self.initial_votes);
        let has_votes = !votes.is_empty();
        self.environment.state.lock().estimate = (!has_votes).then_some(ANCHOR.0);
        let base = if has_votes { ROOT } else { ANCHOR };
        let channels = (stream::pending(), make_discarding_sink());
        let future = Voter::new(self.environment.clone(), weights.clone(), channels, last_round, votes, base, ROOT);
        let future = self.future.insert(future);
        has_votes && future.voter_state().get().background_rounds.contains_key(&last_round)
    }

    pub fn round(&self) -> u64 {
        self.environment.state.lock().round
    }

    pub fn has_precommitted(&self) -> bool {
        let state = self.environment.state.lock();
        state.precommitted_round == state.round
    }

    /// Returns the block whose descendants this round must vote for, if the library has reported it.
    pub fn get_estimate(&self) -> Option<BlockRef> {
        let state = self.environment.state.lock();
        state.get_block(state.estimate?)
    }

    /// Adds `path`, which is ordered from the highest block down to the child of the known block `base`.
    pub fn insert_path(&mut self, base: BlockRef, path: &[BlockRef]) {
        let mut state = self.environment.state.lock();
        let mut parent = state.find_block(base).unwrap_or(ROOT);
        for &block in path.iter().rev() {
            parent = state.find_block(block).unwrap_or_else(|| {
                state.blocks.push(TreeNode { block: Some(block), parent: parent.0, depth: parent.1 + 1 });
                (state.blocks.len() - 1, parent.1 + 1)
            });
        }
    }

    /// Counts the votes in `batch` from `first_index` on. A target that is not in the tree counts as the root.
    pub fn count_votes(&mut self, batch: &VoteBatch, first_index: usize) {
        let target = self.environment.state.lock().find_block(batch.target).unwrap_or(ROOT);
        self.send_votes(batch, first_index, target, 0);
    }

    /// Counts the voters in `batch` for every block, whatever their targets were.
    ///
    /// The library ignores a vote below its round's base, which may be any block of the tree. So each gets two votes.
    pub fn count_equivocation(&mut self, batch: &VoteBatch) {
        if batch.kind != VoteKind::PrimaryProposal {
            let depths = Vec::from_iter(self.environment.state.lock().blocks.iter().map(|node| node.depth));
            for target in depths.into_iter().enumerate() {
                self.send_votes(batch, 0, target, 1);
                self.send_votes(batch, 0, target, 2);
            }
        }
    }

    fn send_votes(&mut self, batch: &VoteBatch, first_index: usize, target: (BlockIndex, Depth), ordinal: VoteOrdinal) {
        let message = match batch.kind {
            VoteKind::PrimaryProposal => Message::PrimaryPropose(PrimaryPropose::new(target.0, target.1)),
            VoteKind::Lock => return,
            VoteKind::Prevote => Message::Prevote(Prevote::new(target.0, target.1)),
            VoteKind::Precommit => Message::Precommit(Precommit::new(target.0, target.1)),
        };
        let signatures = batch.signatures[first_index..].iter();
        let votes = signatures.map(|&(id, _)| SignedMessage { message: message.clone(), signature: ordinal, id });
        if self.future.is_none() {
            self.initial_votes.extend(votes);
        } else if let Some(inbox) = self.environment.state.lock().inboxes.get(&batch.round)
            // The inbox is closed once the library has no more use for the round.
            && !inbox.is_closed()
        {
            let _ = inbox.unbounded_send(votes.collect());
        }
    }

    /// Lets the library cast its prevote or precommit in the current round.
    pub fn fire_timer(&mut self, kind: VoteKind) {
        let mut state = self.environment.state.lock();
        let timer = if kind == VoteKind::Precommit { &mut state.precommit_timer } else { &mut state.prevote_timer };
        *timer = None;
    }

    /// Returns the block whose best descendant the library is waiting for, in order to prevote.
    pub fn get_prevote_base(&self) -> Option<BlockRef> {
        let state = self.environment.state.lock();
        state.get_block(state.prevote_query.as_ref()?.0)
    }

    /// Answers [`GrandpaVoter::get_prevote_base`] with `target`, which must be in the tree.
    pub fn set_prevote_target(&mut self, target: BlockRef) {
        let mut state = self.environment.state.lock();
        if let Some(target) = state.find_block(target)
            && let Some((_, sender)) = state.prevote_query.take()
        {
            let _ = sender.send(target);
        }
    }

    /// Polls the future until it has nothing to do, and appends the votes that it chose to `vote_requests`.
    /// Returns `false` if nothing has woken it since the last call.
    #[expect(clippy::unreachable, reason = "the voter's environment returns no error")]
    pub fn poll_until_idle(&mut self, vote_requests: &mut Vec<VoteRequest>) -> bool {
        let Some(future) = &mut self.future else { return false };
        let mut was_woken = false;
        while self.wake_flag.0.swap(false, Ordering::Relaxed) {
            was_woken = true;
            let waker = Waker::from(self.wake_flag.clone());
            if let Poll::Ready(result) = future.poll_unpin(&mut Context::from_waker(&waker)) {
                unreachable!("the voter ended with {result:?}, but its environment returns no error");
            }
            vote_requests.append(&mut self.environment.state.lock().vote_requests);
        }
        was_woken
    }
}

#[cfg(test)]
mod tests {
    use zinvault_ledger::crypto::Signature;
    use zinvault_seal::Hash;

    use super::*;

    #[test]
    fn equivocator_completes_a_quorum_in_a_round_whose_base_is_above_the_root() {
        let [anchor, first, second, third] =
            [1, 2, 3, 4].map(|height| BlockRef { height, hash: Hash([height as u8; 32]) });
        let build_votes = |round, kind, target, indices: &[u16]| {
            let signatures = indices.iter().map(|&index| (index, Signature([0; 64]))).collect();
            VoteBatch { set_id: 0, round, kind, target, signatures }
        };
        let (mut voter, mut requests) = (GrandpaVoter::new(0, anchor), Vec::new());
        voter.start_after(0, &VoterWeights::new((0..4).map(|index| (index, 1))).unwrap());
        voter.insert_path(anchor, &[third, second, first]);
        // Round 2 starts before the library has noted that round 1 is final, so only round 3 has a higher base.
        for (round, target, indices) in [(1, first, &[0, 1, 2][..]), (2, second, &[0, 1, 2]), (3, third, &[0, 1])] {
            assert_eq!(voter.round(), round);
            voter.fire_timer(VoteKind::Prevote);
            voter.poll_until_idle(&mut requests);
            voter.set_prevote_target(target);
            voter.fire_timer(VoteKind::Precommit);
            for kind in [VoteKind::Prevote, VoteKind::Precommit] {
                voter.count_votes(&build_votes(round, kind, target, indices), 0);
            }
            voter.poll_until_idle(&mut requests);
        }
        assert!(!voter.has_precommitted());
        voter.count_equivocation(&build_votes(3, VoteKind::Prevote, anchor, &[3]));
        voter.poll_until_idle(&mut requests);
        let last = requests.last().unwrap();
        assert_eq!((last.round, last.kind, last.target), (3, VoteKind::Precommit, third));
    }
}
