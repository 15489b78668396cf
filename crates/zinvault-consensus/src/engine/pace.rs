//! Adapts the timers to measured delays: the pace through reports to the ledger, and the witness timeout locally.

use zinvault_ledger::batch::Batch;
use zinvault_ledger::pace::Pace;
use zinvault_ledger::records::{OperatorAction, OperatorRecord, Signable};
use zinvault_ledger::state::State;

use super::Engine;
use crate::action::PeerId;
use crate::backend::Backend;
use crate::finality::compute_gossip_bound_ms;
use crate::message::Message;

const WITNESS_LATENCY_FACTOR: u64 = 3;
/// A candidate and its block pass about four queues, and other nodes may lag more than this one.
const QUEUE_DELAY_FACTOR: u64 = 8;

/// A witness collects candidates for half a vote step, and up to this much more for upload tickets, which take longer.
const MAX_SEALING_ALLOWANCE_MS: u64 = 20;
/// A prompt candidate crosses the network twice: as the tip's challenge, and on its way to the witness.
const PROMPT_WINDOW_VOTE_STEPS: u64 = 2;
/// The first witness may get a candidate a crossing later than the next rank, and its block takes another.
const WITNESS_TIMEOUT_VOTE_STEPS: u64 = 3;
/// The fastest routes count as links with this percentage of a vote step as their delay.
const ROUTE_DELAY_PERCENT: u64 = 150;
/// During conflict waits, blocks are this many round trips apart: enough for a transfer, or for seals and attestations.
const SPACING_ROUND_TRIP_COUNT: u64 = 4;

/// Such a batch does not end the idle delay, because links with jitter produce reports continuously.
pub(super) fn is_delay_report(batch: &Batch) -> bool {
    matches!(batch, Batch::Operator(record) if matches!(record.body.action, OperatorAction::ReportLinkDelay { .. }))
}

impl<B: Backend> Engine<B> {
    pub(super) fn get_pace(&self) -> Pace {
        self.tip_node().state().pace()
    }

    /// Computes the pace for the lottery on `state`'s tip. Where the mesh finds routes that are much faster than the
    /// direct links, it follows those. It is never faster than the parameters' own.
    pub(super) fn compute_route_pace(&self, state: &State) -> Pace {
        let (pace, parameters) = (state.pace(), state.parameters());
        let route_delay_ms = match self.get_vote_step_ms() {
            0 => return pace,
            step_ms => (step_ms * ROUTE_DELAY_PERCENT / 100).max(parameters.lottery_mean_ms * 2 / 3),
        };
        Pace::new(parameters, route_delay_ms.min(pace.link_delay_ms))
    }

    /// Returns how long the lottery on a new block pauses while blocks become final only by the conflict wait.
    ///
    /// Only k blocks fit into each wait. At full pace they would pass before a deal's seals are recorded, and its
    /// receipt would take a further wait. See `journal/decisions/conflict-wait-spacing.md`.
    pub(super) fn get_block_spacing_ms(&self) -> u64 {
        let is_waiting = self.finality_proof.as_ref().is_some_and(|proof| !proof.certificate.is_lock_quorum());
        if !is_waiting || !self.has_fast_blocks() {
            return 0;
        }
        let (state, parameters) = (self.tip_node().state(), self.chain.parameters());
        let wait_ms = 2 * compute_gossip_bound_ms(parameters.delay_bound_ms, state.voters().voters.len());
        (SPACING_ROUND_TRIP_COUNT * state.pace().round_trip_ms).min(wait_ms / parameters.confirmation_depth)
    }

    /// Returns whether witnesses choose among the prompt tickets for the tip's child.
    pub(super) fn has_fast_blocks(&self) -> bool {
        self.tip_node().state().rules().has_fast_blocks
    }

    /// Returns how long after the tip's arrival the first witness waits for better candidates.
    ///
    /// This sets the block rate. It follows the time in which two thirds of the weight reach this node, which a minority
    /// can move only within the range of the others' delays.
    pub(super) fn get_collection_window_ms(&self) -> u64 {
        let step_ms = self.get_vote_step_ms();
        (step_ms / 2 + (step_ms / 4).min(MAX_SEALING_ALLOWANCE_MS)).min(self.tip_node().pace.witness_timeout_ms / 2)
    }

    /// Returns how long this node waits for a prompt candidate before it produces or signs a late one, unless the pace
    /// has a longer window.
    pub(super) fn get_prompt_window_ms(&self) -> u64 {
        (PROMPT_WINDOW_VOTE_STEPS * self.get_vote_step_ms()).min(self.get_witness_timeout_ms())
    }

    /// Returns the typical vote step, or zero without fast blocks.
    pub(super) fn get_vote_step_ms(&self) -> u64 {
        if self.has_fast_blocks() { self.vote_step.get_typical_ms() } else { 0 }
    }

    /// Returns how long this node waits for each witness rank.
    pub(super) fn get_witness_timeout_ms(&self) -> u64 {
        self.stretch_timeout_ms(self.tip_node().pace.witness_timeout_ms)
    }

    /// Returns the same for messages that take direct links or gossip instead of the mesh.
    pub(super) fn get_link_timeout_ms(&self) -> u64 {
        self.stretch_timeout_ms(self.get_pace().witness_timeout_ms)
    }

    /// Lengthens `timeout_ms` while this node or the witnesses lag, so that lag makes no forks.
    fn stretch_timeout_ms(&self, timeout_ms: u64) -> u64 {
        let stretched_ms = timeout_ms
            .max(WITNESS_LATENCY_FACTOR * self.witness_latency.typical_ms)
            .max(WITNESS_TIMEOUT_VOTE_STEPS * self.get_vote_step_ms())
            + QUEUE_DELAY_FACTOR * self.chain.queue_delay.get_average_ms();
        stretched_ms.min(timeout_ms + 2 * self.timing.round_trip_ms)
    }

    pub(super) fn probe_link_delay(&mut self) {
        if !self.chain.is_synced || !self.poll_deadline(self.delay_probe.next_round_ms) {
            return;
        }
        self.delay_probe.next_round_ms = self.now_ms + self.timing.status_interval_ms;
        if self.find_own_voter().is_some() {
            for (peer, nonce) in self.delay_probe.start_round(self.now_ms, &self.peers.voter_weights.by_peer) {
                self.send_message(peer, Message::Ping { nonce });
            }
        }
    }

    pub(super) fn receive_pong(&mut self, peer: PeerId, nonce: u64) {
        self.mesh_links.handle_legacy_reply(self.now_ms, &peer, nonce);
        self.delay_probe.handle_reply(self.now_ms, peer, nonce);
        if self.now_ms >= self.delay_probe.next_report_ms
            && let Some(batch) = self.sign_delay_report()
            && let Ok(batch) = self.verify_batch(&batch.into())
            && self.admit_local_batch(&batch).is_ok()
        {
            self.delay_probe.next_report_ms = self.now_ms + self.timing.time_unit_ms;
        }
    }

    /// Signs a report if the measured delay differs from the recorded one by over a sixth of the pace's round trip.
    fn sign_delay_report(&self) -> Option<Batch> {
        let (state, voter) = (self.tip_node().state(), self.find_own_voter()?);
        let measured_ms = self.delay_probe.compute_median_delay_ms()?.min(state.parameters().delay_bound_ms);
        let reported_ms = state.get_reported_link_delay_ms(&voter.operator_id);
        if reported_ms.is_some_and(|reported_ms| reported_ms.abs_diff(measured_ms) <= state.pace().round_trip_ms / 6) {
            return None;
        }
        let action = OperatorAction::ReportLinkDelay { link_delay_ms: measured_ms.try_into().ok()? };
        let record = OperatorRecord { operator_id: voter.operator_id, challenge: state.latest_challenge(), action };
        Some(Batch::Operator(record.sign(state.network_id(), self.chain.find_keyring(&voter.signing_key)?)))
    }
}
