//! Ledger time, in which deadlines run, and ticks, in which signed records expire.
//!
//! Both follow the blocks' timestamps at any block rate, and stop during a stall. See `journal/decisions/ledger-time.md`.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::State;
use crate::header::Header;
use crate::ids::{Height, OperatorId, Tick};

/// A time is confirmed by the blocks of this many producers, or of fewer that hold more than a third of the weight.
const CONFIRMING_PRODUCER_COUNT: usize = 3;
/// The state knows the ticks of the blocks within this many lifetimes of a deal or a challenge.
const REMEMBERED_LIFETIME_COUNT: u64 = 4;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Clock {
    /// The first height of each recent tick, oldest first.
    pub(crate) tick_starts: Arc<VecDeque<(Height, Tick)>>,
    /// The ledger time since the start of the current tick.
    pub(crate) tick_age_ms: u64,
    /// How far the tip advanced ledger time.
    pub(crate) last_step_ms: u64,
    /// The last distinct producers with the ledger times of their last blocks, newest first.
    pub(crate) recent_producers: Vec<(OperatorId, u64)>,
    pub(crate) confirmed_time_ms: u64,
    /// The first block from this ledger time on fixes the next voter set.
    pub(crate) epoch_end_ms: u64,
    /// Each earlier value of `retention_ms`, after the ledger time at which it was replaced. Oldest first.
    pub(crate) former_retentions: Vec<(u64, u64)>,
    /// The tip's part of all the refresh chunks that an operator has been asked to seal.
    pub(crate) refresh_offsets: Range<u64>,
}

impl State {
    /// Returns the time in which deadlines run. It starts at zero.
    ///
    /// One block advances it by at most `idle_delay_ms`, and to at most three quarters of `deadline_ms` beyond
    /// [`State::confirmed_time_ms`]. So `deadline_ms` never passes without blocks of several producers.
    pub fn ledger_time_ms(&self) -> u64 {
        self.globals.ledger_time_ms
    }

    /// Returns the ledger time that the blocks of several producers have reached, for short deadlines.
    pub fn confirmed_time_ms(&self) -> u64 {
        if self.protocol_version() == 1 { self.ledger_time_ms() } else { self.globals.clock.confirmed_time_ms }
    }

    /// Computes the value at which ledger time stops until a later time is confirmed.
    pub(crate) fn compute_max_ledger_time_ms(&self) -> u64 {
        self.confirmed_time_ms() + self.parameters().deadline_ms * 3 / 4
    }

    /// Returns the timestamp up to which volumes are removed and escrows are released.
    ///
    /// It runs at most a quarter faster than ledger time. After clocks that were ahead are corrected, ledger time has
    /// three quarters of the true rate, so this time runs slower than the true time. After a stall it takes four times
    /// the stall to reach the tip's timestamp.
    pub fn get_expiry_time_ms(&self) -> u64 {
        self.timestamp_ms() - self.globals.expiry_lag_ms
    }

    /// Returns the value that `retention_ms` had at ledger time `time_ms`.
    pub(crate) fn get_retention_at(&self, time_ms: u64) -> u64 {
        let former = self.globals.clock.former_retentions.iter().find(|(end_ms, _)| time_ms <= *end_ms);
        former.map_or(self.parameters().retention_ms, |(_, retention_ms)| *retention_ms)
    }

    /// Returns the tip's tick.
    pub fn tick(&self) -> Tick {
        self.get_tick_at(self.height())
    }

    /// Returns the lowest tick that a child of the tip can have.
    pub fn min_child_tick(&self) -> Tick {
        self.get_tick_at(self.height() + 1)
    }

    /// Returns the tick of the block at `height`. For a future block, or one that is several deal lifetimes old, the
    /// result is a lower bound.
    pub fn get_tick_at(&self, height: Height) -> Tick {
        if self.protocol_version() == 1 {
            return height;
        }
        let start = self.globals.clock.tick_starts.iter().rfind(|(first_height, _)| *first_height <= height);
        start.map_or(0, |(_, tick)| *tick)
    }

    /// Computes the highest tick that a recent block at `height` has on any fork that nodes can adopt.
    pub fn compute_max_tick_at(&self, height: Height) -> Tick {
        if self.protocol_version() == 1 {
            return height;
        }
        let depth = self.parameters().confirmation_depth;
        self.get_tick_at(height.saturating_sub(depth)) + depth * self.parameters().max_ticks_per_block()
    }

    /// Moves the height and all times to the child `header`.
    pub(crate) fn advance_clock(&mut self, header: &Header) {
        let (parameters, was_idle) = (self.globals.parameters.clone(), self.is_idle());
        let time_unit_ms = parameters.time_unit_ms;
        // The slow blocks of a partition without a quorum must not use up the other side's deadlines.
        let busy_step_ms = time_unit_ms + parameters.version1.map_or(time_unit_ms * 4 / 5, |old| old.min_delay_ms);
        let max_step_ms = if was_idle { parameters.idle_delay_ms } else { busy_step_ms.min(parameters.idle_delay_ms) };
        let (start_ms, expiry_time_ms) = (self.ledger_time_ms(), self.get_expiry_time_ms());
        let timestamp_step_ms = header.timestamp_ms.saturating_sub(self.timestamp_ms());
        let end_ms = start_ms + timestamp_step_ms.min(max_step_ms);
        (self.globals.height, self.globals.timestamp_ms) = (header.height, header.timestamp_ms);
        if self.protocol_version() == 1 {
            self.globals.ledger_time_ms = end_ms;
            return;
        }

        self.confirm_time(header.producer_id, end_ms);
        let end_ms = self.compute_max_ledger_time_ms().clamp(start_ms, end_ms);
        if parameters.rules().delays_expiry_after_steps {
            // A clock step looks like a stall, but takes no time.
            let is_discontinuous = timestamp_step_ms > parameters.deadline_ms.max(2 * max_step_ms);
            let max_advance_ms = if is_discontinuous { 0 } else { (end_ms - start_ms) * 5 / 4 };
            self.globals.expiry_lag_ms = header.timestamp_ms.saturating_sub(expiry_time_ms + max_advance_ms);
        }
        let (tick, clock) = (self.tick(), &mut self.globals.clock);
        (self.globals.ledger_time_ms, clock.recent_producers[0].1) = (end_ms, end_ms);
        let previous_step_ms = std::mem::replace(&mut clock.last_step_ms, end_ms - start_ms);

        clock.tick_age_ms += clock.last_step_ms;
        if clock.tick_age_ms >= time_unit_ms {
            let (tick, starts) = (tick + clock.tick_age_ms / time_unit_ms, Arc::make_mut(&mut clock.tick_starts));
            clock.tick_age_ms %= time_unit_ms;
            starts.retain(|(_, old_tick)| old_tick + parameters.count_remembered_ticks() > tick);
            starts.push_back((header.height, tick));
        }

        // A producer that knows the next challenge must not choose the next tickets by its timestamp.
        let step_ms =
            if parameters.rules().derives_challenge_from_ticket { previous_step_ms } else { clock.last_step_ms };
        let chunk_count = (parameters.refresh_window_chunks * step_ms).div_ceil(time_unit_ms);
        let start = clock.refresh_offsets.end;
        clock.refresh_offsets = start..start + chunk_count.clamp(1, parameters.refresh_window_chunks);
        self.clear_min_removal_times();
        if !was_idle {
            self.record_block_interval(timestamp_step_ms);
        }
    }

    /// Records a block of `producer_id` at ledger time `time_ms`.
    fn confirm_time(&mut self, producer_id: OperatorId, time_ms: u64) {
        let (clock, voters) = (&mut self.globals.clock, &self.globals.voters);
        clock.recent_producers.retain(|(operator_id, _)| *operator_id != producer_id);
        clock.recent_producers.insert(0, (producer_id, time_ms));
        clock.recent_producers.truncate(CONFIRMING_PRODUCER_COUNT);
        let mut weight = 0;
        for (producer_count, (operator_id, time_ms)) in (1..).zip(&clock.recent_producers) {
            weight += voters.find_voter(operator_id).map_or(0, |(_, voter)| voter.weight);
            if producer_count == CONFIRMING_PRODUCER_COUNT || weight > voters.compute_total_weight() / 3 {
                clock.confirmed_time_ms = clock.confirmed_time_ms.max(*time_ms);
                return;
            }
        }
    }
}

impl crate::parameters::Parameters {
    pub(crate) fn count_remembered_ticks(&self) -> u64 {
        REMEMBERED_LIFETIME_COUNT * self.to_ticks(self.deal_lifetime_ms.max(self.challenge_lifetime_ms))
    }
}
