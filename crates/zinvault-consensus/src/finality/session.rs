//! This node's voting in one voter set: when the library's timers fire, what is signed, and catching up.

use std::sync::Arc;

use zinvault_ledger::certificate::{BlockRef, Certificate, VoteKind};
use zinvault_ledger::voters::VoterSet;
use zinvault_seal::Hash;

use super::ancestry::{Ancestry, Relation};
use super::certificates::Certification;
use super::grandpa::{GrandpaVoter, VoteRequest, VoterWeights, build_voter_weights};
use super::interface::{Context, FinalityHost};
use super::mark::{MarkedVote, SigningGuard};
use super::rounds::Rounds;

/// The wait for a proposal or for more prevotes starts at the link delay bound divided by this.
const FIRST_WAIT_DIVISOR: u64 = 4;
/// It doubles with each round without a certificate, up to this many step timeouts.
const MAX_WAIT_FACTOR: u64 = 4;
/// With fast blocks, a voter pauses between its precommit and its next prevote, which bounds the CPU time of rounds.
/// The pause has this length for each voter, and at most the link delay bound divided by [`MAX_PAUSE_DIVISOR`].
const PAUSE_MS_PER_VOTER: u64 = 2;
const MAX_PAUSE_DIVISOR: u64 = 10;

/// The state of one of the library's two timers in the current round.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum StepTimer {
    /// Its precondition does not hold yet.
    Unset,
    DueAt(u64),
    Fired,
}

impl StepTimer {
    /// Moves the deadline to `due_ms` if that is earlier.
    fn schedule(&mut self, due_ms: u64) {
        *self = match *self {
            Self::Unset => Self::DueAt(due_ms),
            Self::DueAt(earlier_ms) => Self::DueAt(earlier_ms.min(due_ms)),
            Self::Fired => Self::Fired,
        };
    }

    fn get_deadline(self) -> Option<u64> {
        if let Self::DueAt(due_ms) = self { Some(due_ms) } else { None }
    }
}

/// The voting of a member of one voter set.
pub(super) struct Session {
    pub rounds: Rounds,
    /// The last round in which a quorum precommitted one block. Further votes of it change nothing.
    pub decided_round: u64,
    /// The round in which the certified block last changed.
    progress_round: u64,
    last_certificate: Option<Arc<Certificate>>,
    own_index: u16,
    weights: VoterWeights,
    voter: GrandpaVoter,
    prevote_timer: StepTimer,
    precommit_timer: StepTimer,
    /// The time before which this node starts no round for a new block.
    pause_end_ms: u64,
    /// Votes that the library chose and that wait for their block or for the node to catch up.
    unsigned_votes: Vec<VoteRequest>,
}

impl Session {
    /// Starts round 1.
    pub fn new(voters: &Arc<VoterSet>, own_index: u16, certified: BlockRef) -> Option<Self> {
        let weights = build_voter_weights(voters)?;
        let mut voter = GrandpaVoter::new(own_index, certified);
        voter.start_after(0, &weights);
        let rounds = Rounds::new(voters.clone());
        Some(Self {
            decided_round: 0,
            progress_round: 0,
            last_certificate: None,
            rounds,
            own_index,
            weights,
            voter,
            prevote_timer: StepTimer::Unset,
            precommit_timer: StepTimer::Unset,
            pause_end_ms: 0,
            unsigned_votes: Vec::new(),
        })
    }

    pub fn handle_certification(&mut self, certification: &Certification) {
        self.voter.insert_path(certification.previous, &certification.path);
        self.progress_round = self.rounds.current_round;
    }

    /// Stores the precommits of `certificate`, and returns `false` if they are those of the last call.
    pub fn insert_certificate(
        &mut self,
        context: &mut Context,
        ancestry: &mut Ancestry,
        certificate: &Arc<Certificate>,
    ) -> bool {
        if self.last_certificate.as_ref().is_some_and(|last| Arc::ptr_eq(last, certificate)) {
            return false;
        }
        self.last_certificate = Some(certificate.clone());
        self.rounds.insert_certificate(context, certificate);
        if certificate.round > self.rounds.current_round {
            self.catch_up(context.host, ancestry);
        }
        true
    }

    /// Returns whether a vote of this node waits for the block `hash`.
    pub fn has_unsigned_vote(&self, hash: &Hash) -> bool {
        self.unsigned_votes.iter().any(|vote| vote.target.hash == *hash)
    }

    /// Returns the last round's estimate if it is above the certified block.
    pub fn get_estimate(&self, host: &dyn FinalityHost, ancestry: &mut Ancestry) -> Option<BlockRef> {
        let estimate = clamp_to_certified(host, ancestry, self.voter.get_estimate()?);
        (estimate != ancestry.certified()).then_some(estimate)
    }

    /// Moves to the round after the highest one whose votes complete it. This costs a count of all those votes.
    pub fn catch_up(&mut self, host: &dyn FinalityHost, ancestry: &mut Ancestry) {
        let quorum_weight = self.rounds.quorum_weight;
        let mut logs = self.rounds.logs.range_mut(self.rounds.current_round..).rev();
        let voter = logs.find_map(|(&round, log)| {
            if [VoteKind::Prevote, VoteKind::Precommit].iter().any(|&kind| log.get_step(kind).weight() < quorum_weight)
            {
                return None;
            }
            let mut voter = GrandpaVoter::new(self.own_index, ancestry.certified());
            log.reset_counts();
            log.count_new_votes(host, ancestry, &mut voter, quorum_weight);
            log.reset_counts();
            voter.start_after(round, &self.weights).then_some(voter)
        });
        if let Some(voter) = voter {
            self.replace_voter(voter);
        }
        self.skip_decided_round(ancestry.certified());
        self.rounds.prune_logs();
    }

    /// Moves past a round in which a quorum precommitted the certified block itself.
    fn skip_decided_round(&mut self, certified: BlockRef) {
        let mut logs = self.rounds.logs.range(self.rounds.current_round..);
        if let Some((&round, _)) = logs.rfind(|(_, log)| log.is_decided_at(certified, self.rounds.quorum_weight)) {
            let mut voter = GrandpaVoter::new(self.own_index, certified);
            voter.start_after(round, &self.weights);
            self.decided_round = round;
            self.replace_voter(voter);
        }
    }

    fn replace_voter(&mut self, voter: GrandpaVoter) {
        self.voter = voter;
        self.follow_library_round();
    }

    fn follow_library_round(&mut self) {
        let round = self.voter.round();
        if round != self.rounds.current_round {
            self.rounds.current_round = round;
            self.rounds.prune_logs();
            (self.prevote_timer, self.precommit_timer) = (StepTimer::Unset, StepTimer::Unset);
            self.unsigned_votes.retain(|vote| vote.round + 1 >= round);
        }
    }

    /// Gives the library new votes and due timers until it has nothing to do.
    pub fn run_voter(&mut self, context: &Context, ancestry: &mut Ancestry) {
        self.skip_decided_round(ancestry.certified());
        loop {
            let round = self.rounds.current_round;
            // After this node's precommit, more votes change nothing until a quorum has precommitted.
            let is_count_deferred = self.precommit_timer == StepTimer::Fired
                && self.voter.has_precommitted()
                && self.rounds.get_current_weight(VoteKind::Precommit) < self.rounds.quorum_weight;
            if !is_count_deferred {
                for (_, log) in self.rounds.logs.range_mut(round - 1..=round) {
                    log.count_new_votes(context.host, ancestry, &mut self.voter, self.rounds.quorum_weight);
                }
            }
            self.update_timers(context, ancestry);
            self.choose_prevote(context.host, ancestry);
            if !self.voter.poll_until_idle(&mut self.unsigned_votes) {
                return;
            }
            self.follow_library_round();
        }
    }

    fn update_timers(&mut self, context: &Context, ancestry: &mut Ancestry) {
        let (host, certified) = (context.host, ancestry.certified());
        let progress_round = self.progress_round.max(self.rounds.certified_round);
        let failed_round_count = self.rounds.current_round.saturating_sub(progress_round + 1);
        let wait_ms = ((context.config.delay_bound_ms.div_ceil(FIRST_WAIT_DIVISOR)) << failed_round_count.min(16))
            .min(MAX_WAIT_FACTOR * context.step_timeout_ms);
        if self.prevote_timer != StepTimer::Fired && host.is_synced() {
            if self.voter.get_estimate().is_none() || self.get_estimate(host, ancestry).is_some() {
                // Voters may differ on the estimate, so after a failed round the primary's proposal gets time to arrive.
                self.prevote_timer.schedule(
                    context.now_ms + if failed_round_count > 0 { wait_ms.min(context.step_timeout_ms) } else { 0 },
                );
            } else if host.find_best_descendant(&certified) != certified {
                self.prevote_timer.schedule(context.now_ms.max(self.pause_end_ms));
            }
        }
        if self.precommit_timer != StepTimer::Fired
            && let Some(log) = self.rounds.logs.get(&self.rounds.current_round)
            && let Some(block) =
                log.get_step(VoteKind::Prevote).find_quorum_block(host, ancestry, self.rounds.quorum_weight, true)
        {
            let due_ms = context.now_ms + if block == certified { wait_ms } else { 0 };
            self.precommit_timer.schedule(due_ms);
            self.prevote_timer.schedule(due_ms);
        }
        let timers = [(&mut self.prevote_timer, VoteKind::Prevote), (&mut self.precommit_timer, VoteKind::Precommit)];
        for (timer, kind) in timers {
            if timer.get_deadline().is_some_and(|due_ms| due_ms <= context.now_ms) {
                *timer = StepTimer::Fired;
                self.voter.fire_timer(kind);
                if kind == VoteKind::Precommit && self.rounds.voters.rules().has_fast_blocks {
                    let pause_ms = PAUSE_MS_PER_VOTER * self.rounds.voters.voters.len() as u64;
                    self.pause_end_ms =
                        context.now_ms + pause_ms.min(context.config.delay_bound_ms / MAX_PAUSE_DIVISOR);
                }
            }
        }
    }

    /// Answers the library's query with the best descendant of its base, up to the handover block.
    fn choose_prevote(&mut self, host: &dyn FinalityHost, ancestry: &mut Ancestry) {
        let Some(base) = self.voter.get_prevote_base() else { return };
        let base = clamp_to_certified(host, ancestry, base);
        if ancestry.is_available(host, &base)
            && let Relation::Descendant(path) = ancestry.relate(host, host.find_best_descendant(&base))
        {
            self.voter.insert_path(ancestry.certified(), &path);
            let handover_height = host.get_handover_height(self.rounds.voters.set_id);
            let target = path.into_iter().find(|block| block.height <= handover_height);
            self.voter.set_prevote_target(target.unwrap_or(base));
        }
    }

    /// Takes the next vote that the library chose, that `guard` allows and whose block the host has.
    pub fn take_signable_vote(
        &mut self,
        host: &dyn FinalityHost,
        ancestry: &mut Ancestry,
        guard: &SigningGuard,
    ) -> Option<MarkedVote> {
        let set_id = self.rounds.voters.set_id;
        self.unsigned_votes.retain(|vote| {
            vote.round >= self.rounds.certified_round
                && guard.is_step_open((set_id, vote.round), vote.kind)
                && ancestry.relate(host, vote.target) != Relation::Excluded
        });
        let index = self.unsigned_votes.iter().position(|vote| ancestry.is_available(host, &vote.target))?;
        let VoteRequest { round, kind, target } = self.unsigned_votes.remove(index);
        Some(MarkedVote { round_id: (set_id, round), kind, target })
    }

    pub fn poll_timeout(&self) -> Option<u64> {
        [self.prevote_timer, self.precommit_timer].into_iter().filter_map(StepTimer::get_deadline).min()
    }
}

/// Returns `block` if it descends from the certified block, and otherwise the certified block.
fn clamp_to_certified(host: &dyn FinalityHost, ancestry: &mut Ancestry, block: BlockRef) -> BlockRef {
    match ancestry.relate(host, block) {
        Relation::Descendant(_) => block,
        // The library knows only blocks whose headers down to the certified block are kept.
        Relation::Excluded | Relation::Unknown => ancestry.certified(),
    }
}
