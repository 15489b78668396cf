//! The time that an upload spends in each stage, and its form in a `Server-Timing` header.

use std::time::{Duration, Instant};

use super::Progress;

/// The response header that carries [`StageDurations`].
pub const SERVER_TIMING_HEADER: &str = "server-timing";

/// One of the consecutive parts of the time from the start of an upload to its verified receipt.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    /// Until the content is on the uploader's own disk.
    Spool,
    /// Until the search for an earlier deal has ended.
    Lookup,
    /// Until three holders have acknowledged the bytes.
    Transfer,
    /// Until the client has seen the deal in a block.
    DealBlock,
    /// Until the client has seen the block that counts three copies.
    SavedBlock,
    /// Until the client has seen k blocks above the last seal record.
    Confirmation,
    /// Until the certificate and the proofs have arrived and are verified.
    Proof,
}

impl Stage {
    /// The names of the stages, in order.
    pub const NAMES: [&str; 7] = ["spool", "lookup", "transfer", "deal_block", "saved_block", "confirmation", "proof"];

    /// Returns the last stage that has ended at `progress`.
    pub(crate) fn from_progress(progress: Progress) -> Option<Self> {
        match progress {
            Progress::Sending => None,
            Progress::Sent => Some(Self::Transfer),
            Progress::Recorded | Progress::Sealed { .. } => Some(Self::DealBlock),
            Progress::Buried { depth, confirmation_depth } if depth < confirmation_depth => Some(Self::SavedBlock),
            Progress::Buried { .. } => Some(Self::Confirmation),
        }
    }
}

/// The duration of each [`Stage`] of one upload, in milliseconds.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct StageDurations([u32; Stage::NAMES.len()]);

impl StageDurations {
    /// Lists the durations in the order of [`Stage::NAMES`].
    pub fn to_array(self) -> [Duration; Stage::NAMES.len()] {
        self.0.map(|duration_ms| Duration::from_millis(duration_ms.into()))
    }

    /// Formats the value of a [`SERVER_TIMING_HEADER`].
    pub fn to_header(self) -> String {
        let metrics = Stage::NAMES.iter().zip(self.0).map(|(name, duration_ms)| format!("{name};dur={duration_ms}"));
        metrics.collect::<Vec<_>>().join(", ")
    }

    /// Parses the result of [`Self::to_header`]. It ignores the metrics that a proxy has added.
    pub fn parse_header(header: &str) -> Option<Self> {
        let mut durations = Self::default();
        for (name, duration_ms) in Stage::NAMES.iter().zip(&mut durations.0) {
            let value = header.split(',').find_map(|metric| metric.trim().strip_prefix(name)?.strip_prefix(";dur="));
            *duration_ms = value?.parse().ok()?;
        }
        Some(durations)
    }
}

/// Measures [`StageDurations`]. Each stage ends once, so the time of a resend counts toward the stage that needed it.
#[derive(Debug, Clone, Copy)]
pub struct StageTimer {
    start_time: Instant,
    finished_count: usize,
    durations: StageDurations,
}

impl StageTimer {
    /// Starts the first stage now.
    pub fn start() -> Self {
        Self { start_time: Instant::now(), finished_count: 0, durations: StageDurations::default() }
    }

    /// Ends `stage` and all earlier stages now, unless they have ended.
    pub fn finish_stage(&mut self, stage: Stage) {
        self.finish_stage_after(stage, self.start_time.elapsed());
    }

    fn finish_stage_after(&mut self, stage: Stage, elapsed: Duration) {
        if self.finished_count <= stage as usize {
            let elapsed_ms = u32::try_from(elapsed.as_millis()).unwrap_or(u32::MAX);
            self.durations.0[self.finished_count] = elapsed_ms - self.durations.0.iter().sum::<u32>();
            self.finished_count = stage as usize + 1;
        }
    }

    /// Returns the durations. That of an unfinished stage is zero.
    pub fn get_durations(&self) -> StageDurations {
        self.durations
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn durations_add_up_to_the_total_despite_repeated_and_skipped_stages() {
        use Stage::*;

        let mut timer = StageTimer::start();
        for (stage, elapsed_ms) in [(Spool, 5), (Lookup, 20), (Transfer, 300), (Lookup, 900), (SavedBlock, 2000)] {
            timer.finish_stage_after(stage, Duration::from_millis(elapsed_ms));
        }
        timer.finish_stage_after(Proof, Duration::from_millis(6000));
        timer.finish_stage_after(Proof, Duration::from_millis(7000));
        assert_eq!(timer.get_durations(), StageDurations([5, 15, 280, 1700, 0, 4000, 0]));
    }

    #[test]
    fn header_is_parsed_among_other_metrics() {
        let durations = StageDurations([1, 2, 3, 4, 5, 6, 7]);
        let header = format!("proxy;dur=0.5,{}", durations.to_header());
        assert_eq!(StageDurations::parse_header(&header), Some(durations));
        assert_eq!(StageDurations::parse_header("spool;dur=1"), None);
    }
}
