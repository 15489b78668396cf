//! Notices when batches reach this node only with their blocks, which means that the mesh does not carry them.

/// The share of late batches is judged after this many batches.
const WINDOW_BATCH_COUNT: usize = 64;
/// The mesh has failed if over one in this many is late.
const MAX_LATE_DIVISOR: usize = 4;
/// The fallback lasts this many time units, and twice as long each time that the mesh fails again soon after it.
const MIN_FALLBACK_UNITS: u64 = 3;
const MAX_FALLBACK_UNITS: u64 = 96;

#[derive(Debug, Default)]
pub(crate) struct DeliveryHealth {
    batch_count: usize,
    late_count: usize,
    fallback_ms: u64,
    fallback_end_ms: u64,
}

impl DeliveryHealth {
    /// Records one batch of a new block. `is_late` means that it has not arrived by itself before.
    pub fn record_batch(&mut self, now_ms: u64, time_unit_ms: u64, is_late: bool) {
        self.batch_count += 1;
        self.late_count += usize::from(is_late);
        if self.batch_count < WINDOW_BATCH_COUNT {
            return;
        }
        if self.late_count > WINDOW_BATCH_COUNT / MAX_LATE_DIVISOR {
            if !self.needs_fallback(now_ms) {
                let is_repeated = now_ms < self.fallback_end_ms + self.fallback_ms;
                let doubled_ms = if is_repeated { 2 * self.fallback_ms } else { 0 };
                self.fallback_ms =
                    doubled_ms.clamp(MIN_FALLBACK_UNITS * time_unit_ms, MAX_FALLBACK_UNITS * time_unit_ms);
            }
            self.fallback_end_ms = now_ms + self.fallback_ms;
        }
        (self.batch_count, self.late_count) = (0, 0);
    }

    /// Returns whether the node opens further links, and sends its own batches by the grid and gossip too.
    pub fn needs_fallback(&self, now_ms: u64) -> bool {
        now_ms < self.fallback_end_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fallback_needs_many_late_batches_and_doubles_only_after_a_prompt_relapse() {
        let mut health = DeliveryHealth::default();
        let mut measure_fallback_ms = |now_ms, late_count| {
            (0..WINDOW_BATCH_COUNT).for_each(|index| health.record_batch(now_ms, 10, index < late_count));
            (now_ms..).take_while(|&time_ms| health.needs_fallback(time_ms)).count()
        };
        let durations_ms = [(0, 16), (10, 17), (50, 64), (120, 64), (1_000, 64)];
        assert_eq!(
            durations_ms.map(|(now_ms, late_count)| measure_fallback_ms(now_ms, late_count)),
            [0, 30, 60, 120, 30]
        );
    }
}
