//! The offered rate of a load test over time.

use std::ops::Range;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use super::workload;

/// A period with a constant rate.
#[derive(Debug, Clone)]
pub struct Phase {
    pub rate_per_minute: u32,
    /// Offsets from the start of the run.
    pub period: Range<Duration>,
}

/// Consecutive phases.
#[derive(Debug, Clone, Default)]
pub struct Schedule {
    pub phases: Vec<Phase>,
}

impl FromStr for Schedule {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        text.split(',').try_fold(Self::default(), |schedule, phase| {
            let (rate, seconds) =
                phase.split_once(':').with_context(|| format!("phase is `{phase}`, expected RATE:SECONDS"))?;
            let seconds = seconds.parse()?;
            ensure!(seconds > 0, "phase `{phase}` lasts 0 seconds");
            Ok(schedule.add_phase(rate.parse()?, seconds))
        })
    }
}

impl Schedule {
    pub fn add_phase(mut self, rate_per_minute: u32, seconds: u32) -> Self {
        let start = self.get_duration();
        self.phases.push(Phase { rate_per_minute, period: start..start + Duration::from_secs(seconds.into()) });
        self
    }

    /// Returns the end of the last phase.
    pub fn get_duration(&self) -> Duration {
        self.phases.last().map_or(Duration::ZERO, |phase| phase.period.end)
    }

    /// Lists the longest periods in which the rate is above zero throughout.
    pub fn list_load_periods(&self) -> Vec<Range<Duration>> {
        let groups = self.phases.split(|phase| phase.rate_per_minute == 0);
        groups.filter_map(|phases| Some(phases.first()?.period.start..phases.last()?.period.end)).collect()
    }

    /// Yields Poisson arrivals at `rate_factor` times the rate of each phase.
    pub fn plan_arrivals(&self, rate_factor: f64) -> Result<impl Iterator<Item = Duration> + use<>> {
        let mut arrivals = Vec::new();
        for phase in &self.phases {
            let Range { start, end } = phase.period;
            let offsets = workload::plan_arrivals(f64::from(phase.rate_per_minute) * rate_factor, end - start)?;
            arrivals.push(offsets.map(move |offset| start + offset));
        }
        Ok(arrivals.into_iter().flatten())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn arrivals_fill_the_load_periods_only() {
        let schedule: Schedule = "6000:10,12000:5,0:20,6000:10".parse().unwrap();
        let periods = schedule.list_load_periods();
        assert_eq!(
            periods,
            [(0, 15), (35, 45)].map(|(start, end)| Duration::from_secs(start)..Duration::from_secs(end))
        );
        let arrivals: Vec<_> = schedule.plan_arrivals(1.0).unwrap().collect();
        let counts = [0, 1].map(|index| arrivals.iter().filter(|offset| periods[index].contains(*offset)).count());
        assert!(arrivals.is_sorted() && counts[0] + counts[1] == arrivals.len());
        assert!((1700..2300).contains(&counts[0]) && (800..1200).contains(&counts[1]), "{counts:?}");
    }

    #[test]
    fn malformed_phases_are_refused() {
        for text in ["", "100", "100:0", "100:5,", "-1:5"] {
            assert!(text.parse::<Schedule>().is_err(), "{text}");
        }
    }
}
