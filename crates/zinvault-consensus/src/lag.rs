//! Measures how far this node and the witnesses have fallen behind. See `journal/overload.md`.

/// The time constant of the moving average.
const SMOOTHING_MS: u64 = 500;
/// A longer wait counts as this, so that the average is back to zero a few seconds after any pause.
const MAX_WAIT_MS: u64 = 10_000;
/// The average is rounded down to a multiple of this, because each change makes a new view.
const RESOLUTION_MS: u64 = 50;

/// The moving average of the time for which inputs wait for the engine.
#[derive(Debug, Default)]
pub(crate) struct QueueDelay {
    average_us: u64,
    sample_ms: u64,
}

impl QueueDelay {
    /// Adds a sample, whose weight grows with the time since the previous one.
    pub fn record_wait(&mut self, now_ms: u64, wait_ms: u64) {
        let weight = now_ms.saturating_sub(self.sample_ms).min(SMOOTHING_MS);
        let sum_us = self.average_us * SMOOTHING_MS + 1_000 * wait_ms.min(MAX_WAIT_MS) * weight;
        (self.average_us, self.sample_ms) = (sum_us / (SMOOTHING_MS + weight), now_ms);
    }

    pub fn get_average_ms(&self) -> u64 {
        self.average_us / 1_000 / RESOLUTION_MS * RESOLUTION_MS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queue_delay_ignores_one_long_wait_and_follows_a_lasting_one_in_both_directions() {
        let (mut delay, mut now_ms) = (QueueDelay::default(), 0);
        let mut run_for = |duration_ms: u64, wait_ms| {
            for _ in 0..duration_ms / 10 {
                now_ms += 10;
                delay.record_wait(now_ms, wait_ms);
            }
            delay.get_average_ms()
        };
        assert_eq!([run_for(1_000, 3), run_for(10, 900), run_for(3_000, 420)], [0, 0, 400]);
        assert_eq!([run_for(10_000, u64::MAX), run_for(3_000, 0)], [MAX_WAIT_MS - RESOLUTION_MS, 0]);
    }
}
