//! Which chunks are tickets, when a ticket is due, and who witnesses a block.

use std::ops::Range;

use zinvault_seal::Hash;

use crate::block::{TicketKind, TicketProof};
use crate::deal::VolumePrefix;
use crate::error::BlockError;
use crate::header::{WitnessProof, WitnessSubject};
use crate::ids::{Height, NetworkId, OperatorId, VolumeId};
use crate::random::{RandomStream, read_u64};
use crate::state::State;
use crate::ticket_schedule::TicketAppend;
use crate::volume::Volume;
use crate::voters::{Voter, VoterSet};

/// The fractional bits of a logarithm.
const LOG_PRECISION: u32 = 48;
/// The natural logarithm of 2, with 64 fractional bits.
const LN_2: u128 = 0xB172_17F7_D1CF_79AB;

/// Consecutive chunks of one volume that are an operator's tickets.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TicketRange {
    pub kind: TicketKind,
    pub volume_id: VolumeId,
    /// The prefix to which a ticket's deal proof leads.
    pub prefix: VolumePrefix,
    pub positions: Range<u64>,
}

impl TicketRange {
    /// Returns the number of tickets.
    pub fn ticket_count(&self) -> u64 {
        self.positions.end - self.positions.start
    }
}

/// What a ticket is worth. The lower one wins.
///
/// From version 5, the few best tickets are all *prompt*: due without a delay. The witness chooses among them by
/// `score`, so the time to a block hardly depends on the draw.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct TicketDraw {
    /// From the start of the lottery until the ticket is due.
    pub delay_ms: u64,
    /// The score of an operator's best ticket is exponentially distributed, at a rate proportional to its weight.
    pub score: u64,
}

impl TicketDraw {
    /// The mean of the lowest score among all voters.
    pub const MEAN_BEST_SCORE: u64 = 1 << 20;
}

impl State {
    /// Lists the operator's tickets for the tip's child: the chunks of its volumes' newest deals, then its refresh window
    /// or, without one, a chunk of the founding file.
    pub fn list_ticket_ranges(&self, operator_id: &OperatorId) -> Vec<TicketRange> {
        let mut ranges = self.list_scheduled_ranges(operator_id);
        if self.rules().derives_challenge_from_ticket {
            ranges.retain(|range| range.kind != TicketKind::Upload || self.awaits_first_sealing(operator_id, range));
        }
        ranges
    }

    /// Lists the tickets that count for the operator's difficulty. Those that the tip's records have voided are among them.
    fn list_scheduled_ranges(&self, operator_id: &OperatorId) -> Vec<TicketRange> {
        let mut ranges = Vec::new();
        let mut remaining_count = self.parameters().upload_ticket_limit;
        for TicketAppend { volume_id, first_chunk, prefix, .. } in self.list_ticket_appends(operator_id) {
            if remaining_count > 0 {
                let ticket_count = remaining_count.min(prefix.chunk_count - first_chunk);
                remaining_count -= ticket_count;
                let positions = first_chunk..first_chunk + ticket_count;
                ranges.push(TicketRange { kind: TicketKind::Upload, volume_id, prefix, positions });
            }
        }
        if let Some(job) = self.get_operator(operator_id).and_then(|operator| operator.refresh) {
            let (positions, prefix) = (job.get_window(self), job.prefix);
            ranges.push(TicketRange { kind: TicketKind::Refresh, volume_id: job.volume_id, prefix, positions });
        } else if ranges.is_empty() || !self.lacks_founding_copy(operator_id) {
            ranges.extend(self.find_founding_range());
        }
        ranges
    }

    /// Returns whether the deals of `range` are still in their volume, and no record of the holder covers any of them.
    fn awaits_first_sealing(&self, operator_id: &OperatorId, range: &TicketRange) -> bool {
        self.list_unsealed_volumes(operator_id).filter(|volume| volume.id == range.volume_id).any(|volume| {
            let holder = volume.holders().iter().find(|holder| holder.operator_id == *operator_id);
            volume.has_prefix(&range.prefix)
                && holder.is_some_and(|holder| holder.version.sealed_chunk_count <= range.positions.start)
        })
    }

    /// Returns the part of `volume` that its holders seal at this tip. It lacks the deals that yield tickets later.
    pub fn get_upload_target(&self, volume: &Volume) -> VolumePrefix {
        let has_tip_deals = volume.appends.last().is_some_and(|append| append.height == self.height());
        if !self.rules().derives_challenge_from_ticket || self.height() == 0 || !has_tip_deals {
            return volume.prefix;
        }
        // A block has several appends in one volume if it has a large file.
        let earlier = volume.appends.iter().rfind(|append| append.height != self.height());
        earlier.map_or(volume.saved_prefix, |append| append.prefix)
    }

    /// Computes the earliest timestamp of a child that `ticket` wins, when the tip's witness has `witness_rank`.
    ///
    /// Returns `None` if the operator has no weight or no tickets.
    pub fn compute_due_ms(&self, operator_id: &OperatorId, ticket: &TicketProof, witness_rank: u16) -> Option<u64> {
        let delay_ms = self.evaluate_ticket(operator_id, ticket)?.delay_ms;
        Some(self.compute_lottery_start_ms(witness_rank).saturating_add(delay_ms))
    }

    /// Returns `None` if the operator has no weight or no tickets.
    pub fn evaluate_ticket(&self, operator_id: &OperatorId, ticket: &TicketProof) -> Option<TicketDraw> {
        let (voters, is_fallback) = (self.child_voters(), self.is_fallback_ticket(operator_id, ticket));
        let (_, voter) = voters.find_voter(operator_id)?;
        let ticket_count = match is_fallback {
            true => 1,
            false => self.list_scheduled_ranges(operator_id).iter().map(TicketRange::ticket_count).sum(),
        };
        let (variate, total_weight) =
            (compute_exponential_variate(&ticket.compute_ticket()), voters.compute_total_weight());
        let scale_variate = |unit: u64| {
            let mean = u128::from(unit * ticket_count) * u128::from(total_weight) / u128::from(voter.weight);
            u64::try_from(variate.saturating_mul(mean) >> LOG_PRECISION).unwrap_or(u64::MAX)
        };
        let mean_ms = self.pace().lottery_mean_ms;
        let delay_ms = (scale_variate(mean_ms).saturating_sub(self.rules().prompt_ticket_percent * mean_ms / 100))
            .saturating_add(self.compute_fixed_delay_ms(operator_id, is_fallback));
        (ticket_count > 0).then(|| TicketDraw { delay_ms, score: scale_variate(TicketDraw::MEAN_BEST_SCORE) })
    }

    /// Computes the part of a ticket's delay that does not depend on its hash.
    ///
    /// Ledger time stops if one or two small producers win every block. Fallback tickets therefore lose their delay once
    /// half of `deadline_ms` is unconfirmed. If ledger time stops all the same, the recent producers get that delay.
    fn compute_fixed_delay_ms(&self, operator_id: &OperatorId, is_fallback: bool) -> u64 {
        let is_old = |time_ms: u64| time_ms + self.parameters().deadline_ms / 2 <= self.ledger_time_ms();
        let is_delayed = if self.rules().requires_founding_copy && is_old(self.confirmed_time_ms()) {
            let mut producers = self.globals.clock.recent_producers.iter();
            self.ledger_time_ms() >= self.compute_max_ledger_time_ms()
                && producers.any(|(producer_id, time_ms)| producer_id == operator_id && !is_old(*time_ms))
        } else {
            is_fallback
        };
        if is_delayed { self.parameters().idle_delay_ms } else { 0 }
    }

    /// Returns what the tip's witness signs.
    pub fn get_witness_subject(&self) -> WitnessSubject {
        WitnessSubject { block_hash: self.tip_hash(), challenge_seed: self.globals.challenge_seed }
    }

    /// Checks that `proof` witnesses the tip.
    pub fn verify_witness(&self, proof: &WitnessProof) -> Result<(), BlockError> {
        verify_witness(self.network_id(), self.voters(), self.height(), &self.get_witness_subject(), proof)
    }
}

/// Computes -ln(1 - u) with [`LOG_PRECISION`] fractional bits, where u is `ticket` read as a fraction.
fn compute_exponential_variate(ticket: &Hash) -> u128 {
    let complement = (!read_u64(ticket)).max(1);
    let shift = complement.leading_zeros();
    // Each squaring of the mantissa, which lies in [1, 2) with 63 fractional bits, yields one bit of its logarithm.
    let mut mantissa = u128::from(complement << shift);
    let mut mantissa_log = 0;
    for _ in 0..LOG_PRECISION {
        mantissa = (mantissa * mantissa) >> 63;
        let bit = mantissa >> 64;
        mantissa >>= bit;
        mantissa_log = mantissa_log << 1 | bit;
    }
    (((u128::from(shift + 1) << LOG_PRECISION) - mantissa_log) * LN_2) >> 64
}

/// Lists the witnesses for the blocks at `height` by rank: every voter once, drawn in proportion to weight.
pub fn list_witnesses<'a>(
    network_id: &NetworkId,
    voters: &'a VoterSet,
    height: Height,
) -> impl Iterator<Item = &'a Voter> + use<'a> {
    let mut random = RandomStream::new("witness-schedule", &(network_id, height));
    let mut remaining_voters: Vec<_> = voters.voters.iter().collect();
    let mut remaining_weight = voters.compute_total_weight();
    std::iter::from_fn(move || {
        let point = random.draw_below(remaining_weight);
        let mut cumulative_weight = 0u64;
        let index = remaining_voters.iter().position(|voter| {
            cumulative_weight = cumulative_weight.saturating_add(voter.weight);
            point < cumulative_weight
        })?;
        let voter = remaining_voters.remove(index);
        remaining_weight = remaining_weight.saturating_sub(voter.weight);
        Some(voter)
    })
}

/// Checks that `proof` witnesses the block of `subject` at `height`, for which `voters` is responsible.
pub fn verify_witness(
    network_id: &NetworkId,
    voters: &VoterSet,
    height: Height,
    subject: &WitnessSubject,
    proof: &WitnessProof,
) -> Result<(), BlockError> {
    let (input, message) = subject.compute_digests(network_id);
    let witness = list_witnesses(network_id, voters, height).nth(proof.rank.into());
    let is_valid = witness.is_some_and(|witness| witness.vrf_key.verify(&input, &message, &proof.vrf));
    is_valid.then_some(()).ok_or(BlockError::BadWitness { rank: proof.rank, height })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fixed_point_logarithm_is_accurate_and_monotonic() {
        let mut random = RandomStream::new("test", &0u8);
        let mut fractions: Vec<_> = (0..6_400).map(|index| random.draw_below(u64::MAX) >> (index % 64)).collect();
        fractions.sort_unstable();
        let mut previous_variate = 0;
        for fraction in fractions {
            let mut ticket = Hash::ZERO;
            ticket.0[..8].copy_from_slice(&fraction.to_be_bytes());
            let variate = compute_exponential_variate(&ticket);
            let expected = -(-(fraction as f64) / 2f64.powi(64)).ln_1p();
            assert!((variate as f64 / 2f64.powi(48) - expected).abs() < 1e-14 + expected * 1e-11, "{fraction}");
            assert!(variate >= previous_variate);
            previous_variate = variate;
        }
        assert_eq!(compute_exponential_variate(&Hash([255; 32])) >> LOG_PRECISION, 44);
    }
}
