//! Signs a candidate when the node's rank is due.

use zinvault_ledger::batch::VerifiedBatch;
use zinvault_ledger::crypto::Keyring;
use zinvault_ledger::header::WitnessProof;
use zinvault_ledger::ids::Height;
use zinvault_ledger::lottery::{TicketDraw, list_witnesses};
use zinvault_ledger::pace::DistantVoters;
use zinvault_ledger::parameters::PARTS_PER_MILLION;
use zinvault_ledger::state::State;
use zinvault_ledger::transition::ANSWER_RESERVE_BYTES;
use zinvault_ledger::voters::VoterSet;

use super::Engine;
use super::chain::Chain;
use crate::backend::Backend;
use crate::chain_block::ChainBlock;
use crate::message::Message;

/// A witness waits for distant voters at a share of the heights that is this multiple of their share of the weight.
/// So a false report costs the chain about as much time as the same weight's silence in its turns as witness.
const DISTANT_WAIT_FACTOR: f64 = 1.8;
const MAX_DISTANT_WAIT_SHARE: f64 = 0.18;

impl<B: Backend> Chain<B> {
    /// Finds the node among the first `rank_count` witnesses of `height`.
    pub(super) fn find_witness_rank(
        &self,
        voters: &VoterSet,
        height: Height,
        rank_count: usize,
    ) -> Option<(u16, &Keyring)> {
        let mut ranked_witnesses =
            (0..=u16::MAX).zip(list_witnesses(self.network_id(), voters, height)).take(rank_count);
        ranked_witnesses.find_map(|(rank, voter)| Some((rank, self.find_keyring(&voter.signing_key)?)))
    }

    /// Returns whether the rank of `witness` at `height` is this node's.
    pub(super) fn is_own_witness(&self, voters: &VoterSet, height: Height, witness: &WitnessProof) -> bool {
        let own_rank = self.find_witness_rank(voters, height, usize::from(witness.rank) + 1);
        own_rank.is_some_and(|(rank, _)| rank == witness.rank)
    }
}

impl<B: Backend> Engine<B> {
    pub(super) fn witness_candidate(&mut self) {
        let Some((rank, keyring, sign_ms)) = self.poll_own_rank() else { return };
        let max_age_ms = self.timing.clock_tolerance_ms + self.get_reissue_interval_ms();
        let (clock, is_preferred) = (self.chain.clock, self.build_version_filter());
        let mut candidates: Vec<_> = (self.list_candidates(self.tip))
            .filter(|(_, candidate)| is_preferred(candidate))
            .filter(|(_, candidate)| {
                !candidate.is_refused && candidate.timestamp_ms() + max_age_ms >= clock.get_unix_ms()
            })
            .map(|(key, candidate)| {
                let order = self.has_fast_blocks().then_some(candidate.ticket_order);
                let wait_end_ms = order.and_then(|order| self.find_distant_wait_end_ms(order.draw));
                let due_ms = self.compute_candidate_due_ms(candidate).max(wait_end_ms.unwrap_or(0));
                (order, due_ms, *key, candidate.is_complete())
            })
            .collect();
        candidates.sort_unstable();
        for (_, due_ms, key, is_complete) in candidates {
            if !is_complete {
                self.pull_block(&key);
            } else if self.poll_deadline(sign_ms.max(due_ms))
                && let Some(body) = self.apply_pending_block(&key)
                && !self.refuse_if_censoring(&body)
            {
                let witness =
                    WitnessProof::new(self.chain.network_id(), &keyring, rank, &body.block.compute_witness_subject());
                return self.publish_witness(&body, witness);
            }
        }
    }

    /// Returns the node's rank for the tip's child, its keys and its time to sign, if that is at most one timeout away.
    fn poll_own_rank(&mut self) -> Option<(u16, Keyring, u64)> {
        let (tip, height) = (self.tip_node(), self.tip.height + 1);
        let may_have_signed =
            tip.has_signed_child || height <= self.mark.lost_witness_height || self.finality.is_abstaining();
        if may_have_signed || !self.can_extend_tip() {
            return None;
        }
        let timeout_ms = self.get_witness_timeout_ms();
        let first_ms = tip.first_candidate_ms?.max(self.find_collection_end_ms()?);
        // The first witness may get the tip a hop later than this node.
        let start_ms = first_ms.max(tip.extendable_since_ms? + tip.pace.link_delay_ms);
        let next_rank = self.now_ms.saturating_sub(start_ms) / timeout_ms + 1;
        let rank_count = next_rank as usize + 1 + tip.absent_ranks.count_ranks();
        let own_rank = self.chain.find_witness_rank(tip.state().child_voters(), height, rank_count);
        let compute_sign_ms = |rank| match tip.absent_ranks.count_timeouts(rank) {
            0 => first_ms,
            timeout_count => start_ms + timeout_count * timeout_ms,
        };
        let own_rank = own_rank.map(|(rank, keyring)| (rank, keyring.clone(), compute_sign_ms(rank)));
        self.poll_deadline(start_ms + next_rank * timeout_ms);
        own_rank
    }

    /// Finds the time until which the first witness waits for a better candidate. A lottery that starts after the tip's
    /// arrival needs less, because all producers then have the tip.
    fn find_collection_end_ms(&self) -> Option<u64> {
        let (tip, window_ms) = (self.tip_node(), self.get_collection_window_ms());
        let start_ms = if window_ms > 0 { tip.compute_prompt_due_ms(self.chain.clock, true) } else { 0 };
        Some((tip.extendable_since_ms? + window_ms).max(start_ms + window_ms / 2))
    }

    /// Finds the time until which a witness waits for distant voters before it signs a ticket with `draw`.
    ///
    /// Their candidates miss the collection window. The higher the best known score, the likelier one of them has a
    /// better ticket, so waiting at those heights returns the most blocks for its time. See `journal/decisions/distant-operators.md`.
    fn find_distant_wait_end_ms(&self, draw: TicketDraw) -> Option<u64> {
        let (tip, score) = (self.tip_node(), draw.score as f64 / TicketDraw::MEAN_BEST_SCORE as f64);
        // This share of the heights has a best score that is at least as high.
        let height_share = Some((-score).exp()).filter(|&share| share < MAX_DISTANT_WAIT_SHARE)?;
        let DistantVoters { link_delay_ms, weight_ppm } = tip.state().find_distant_voters()?;
        let is_waited_for = height_share < DISTANT_WAIT_FACTOR * weight_ppm as f64 / PARTS_PER_MILLION as f64;
        is_waited_for.then_some(tip.extendable_since_ms? + 2 * link_delay_ms)
    }

    /// Refuses `candidate` if it leaves an obligation open whose deadline is near and whose answer has long been
    /// gossiped. The producer is sent those answers, in case it lacks them.
    ///
    /// An omission is excused if answers that are as urgent fill the block's reserve. Otherwise no candidate would pass
    /// once the urgent answers exceed a block, and ledger time would never reach their deadlines.
    ///
    /// The same holds for an answer that applies to the parent but that a block's time or earlier records make invalid.
    /// Whatever the cause, an answer that no producer has included for two idle intervals no longer stops the chain.
    fn refuse_if_censoring(&mut self, candidate: &ChainBlock) -> bool {
        let start_ms = self.tip_node().first_candidate_ms.max(self.tip_node().extendable_since_ms);
        if start_ms.is_some_and(|start_ms| self.now_ms >= start_ms + 2 * self.timing.idle_interval_ms) {
            return false;
        }
        let (parent, state) = (self.tip_node().state(), candidate.state());
        let near_end_ms = state.ledger_time_ms() + 2 * self.timing.idle_interval_ms + 1;
        let excused_ms = find_reserve_end_ms(parent, &candidate.batches).unwrap_or(u64::MAX);
        let near_deadlines_ms = parent.ledger_time_ms()..near_end_ms.min(excused_ms);
        let omitted_answers: Vec<VerifiedBatch> = (self.pool.list_waiting())
            .filter(|entry| entry.arrival_ms + self.timing.clock_tolerance_ms <= self.now_ms)
            .map(|entry| &entry.batch)
            .filter(|batch| {
                state
                    .find_answer_deadline_ms(batch.batch())
                    .is_some_and(|deadline_ms| near_deadlines_ms.contains(&deadline_ms))
            })
            .filter(|batch| !candidate.block.batch_hashes.contains(&batch.hash()))
            .filter(|batch| [parent, state].iter().all(|state| self.chain.backend.check_batch(state, batch).is_ok()))
            .cloned()
            .collect();
        let Some(pending) = self.pending_blocks.get_mut(&candidate.to_ref()).filter(|_| !omitted_answers.is_empty())
        else {
            return false;
        };
        pending.is_refused = true;
        let producer_id = candidate.header().producer_id;
        tracing::warn!(%producer_id, answer_count = omitted_answers.len(), "refused a candidate that omits audit answers");
        if let Some(producer) = state.get_operator(&producer_id) {
            for answer in omitted_answers {
                self.send_message(producer.keys.transport_key, Message::Batch(answer.to_shared()));
            }
        }
        true
    }

    /// The block and the mark are durable before the proof leaves.
    fn publish_witness(&mut self, body: &ChainBlock, witness: WitnessProof) {
        if let (Some(pending), Some(parent)) =
            (self.pending_blocks.get_mut(&body.to_ref()), self.chain.tree.get_mut(&self.tip))
        {
            (pending.witness, pending.is_block_relayed) = (Some(witness), true);
            pending.mark_flooded();
            parent.has_signed_child = true;
        }
        self.import_pending_blocks();
        self.mark.witness_height = self.mark.witness_height.max(body.header().height);
        self.persist_mark();
        self.send_block(body, witness);
        self.wake_now();
    }
}

/// Finds the earliest deadline up to which the answers in `batches` fill [`ANSWER_RESERVE_BYTES`].
fn find_reserve_end_ms(parent: &State, batches: &[VerifiedBatch]) -> Option<u64> {
    let mut answers: Vec<_> = (batches.iter())
        .filter_map(|batch| Some((parent.find_answer_deadline_ms(batch.batch())?, batch.encoded_length())))
        .collect();
    answers.sort_unstable();
    let mut answer_bytes = 0;
    answers.into_iter().find_map(|(deadline_ms, length)| {
        answer_bytes += length;
        (answer_bytes >= ANSWER_RESERVE_BYTES).then_some(deadline_ms)
    })
}
