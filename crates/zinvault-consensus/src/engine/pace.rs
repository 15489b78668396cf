//! Adapts the timers to measured delays: the pace through reports to the ledger, and the witness timeout locally.

use zinvault_ledger::batch::Batch;
use zinvault_ledger::pace::Pace;
use zinvault_ledger::records::{OperatorAction, OperatorRecord, Signable};

use super::Engine;
use crate::action::PeerId;
use crate::backend::Backend;
use crate::message::Message;

const WITNESS_LATENCY_FACTOR: u64 = 3;
/// A candidate and its block pass about four queues, and other nodes may lag more than this one.
const QUEUE_DELAY_FACTOR: u64 = 8;

/// A witness collects candidates for this percentage of a vote step.
const COLLECTION_PERCENT: u64 = 75;
/// A prompt candidate crosses the network twice: as the tip's challenge, and on its way to the witness.
const PROMPT_WINDOW_VOTE_STEPS: u64 = 2;
/// The first witness may get a candidate a crossing later than the next rank, and its block takes another.
const WITNESS_TIMEOUT_VOTE_STEPS: u64 = 3;

/// Such a batch does not end the idle delay, because links with jitter produce reports continuously.
pub(super) fn is_delay_report(batch: &Batch) -> bool {
    matches!(batch, Batch::Operator(record) if matches!(record.body.action, OperatorAction::ReportLinkDelay { .. }))
}

impl<B: Backend> Engine<B> {
    pub(super) fn get_pace(&self) -> Pace {
        self.tip_node().state().pace()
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
        (self.get_vote_step_ms() * COLLECTION_PERCENT / 100).min(self.get_pace().witness_timeout_ms / 2)
    }

    /// Returns how long this node waits for a prompt candidate before it produces or signs a late one, unless the pace
    /// has a longer window.
    pub(super) fn get_prompt_window_ms(&self) -> u64 {
        (PROMPT_WINDOW_VOTE_STEPS * self.get_vote_step_ms()).min(self.get_witness_timeout_ms())
    }

    /// Returns the typical vote step, or zero without fast blocks.
    fn get_vote_step_ms(&self) -> u64 {
        if self.has_fast_blocks() { self.vote_step.get_typical_ms() } else { 0 }
    }

    /// Returns how long this node waits for each witness rank. It is longer than the pace's timeout while this node or
    /// the witnesses lag, so that lag makes no forks.
    pub(super) fn get_witness_timeout_ms(&self) -> u64 {
        let timeout_ms = self.get_pace().witness_timeout_ms;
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
