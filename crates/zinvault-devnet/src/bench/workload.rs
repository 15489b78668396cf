//! Draws the arrival times, sizes, accounts and contents of a load test.

use std::time::Duration;

use anyhow::Result;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Exp, LogNormal, Zipf};

/// With this spread the median file is a third of the mean, and one file in a thousand is 33 times the mean.
const SIZE_LOG_DEVIATION: f64 = 1.5;
const ZIPF_EXPONENT: f64 = 1.0;

/// One file to upload. Its content is generated again whenever it is needed, so the generator stores none.
#[derive(Debug, Clone, Copy)]
pub struct PlannedUpload {
    /// The scheduled send, from the start of the run.
    pub offset: Duration,
    pub client_index: usize,
    pub gateway_index: usize,
    pub size: usize,
    pub content_seed: [u8; 32],
}

impl PlannedUpload {
    /// Generates the file's bytes.
    pub fn generate_content(&self) -> Vec<u8> {
        let mut content = vec![0; self.size];
        blake3::Hasher::new_keyed(&self.content_seed).finalize_xof().fill(&mut content);
        content
    }
}

/// Yields the arrival times of a Poisson process with `rate_per_minute` until `duration`.
pub fn plan_arrivals(rate_per_minute: f64, duration: Duration) -> Result<impl Iterator<Item = Duration>> {
    let gap = Exp::new(rate_per_minute / 60.0)?;
    let offsets = ChaCha8Rng::from_os_rng().sample_iter(gap).scan(0.0, |offset_s, gap_s| {
        *offset_s += gap_s;
        Duration::try_from_secs_f64(*offset_s).ok()
    });
    Ok(offsets.take_while(move |offset| *offset < duration))
}

/// Gives each of `arrivals` a log-normal size, a Zipf-distributed account and new random content.
pub fn plan_uploads(
    arrivals: impl Iterator<Item = Duration>,
    mean_size: u64,
    client_count: usize,
    gateway_count: usize,
) -> Result<impl Iterator<Item = PlannedUpload>> {
    // Shorter files could repeat by chance, and a repeated file's receipt is instant.
    const MIN_SIZE: usize = 16;
    let size = LogNormal::new((mean_size as f64).ln() - SIZE_LOG_DEVIATION.powi(2) / 2.0, SIZE_LOG_DEVIATION)?;
    let mut rng = ChaCha8Rng::from_os_rng();
    Ok(arrivals.map(move |offset| PlannedUpload {
        offset,
        client_index: draw_zipf_index(&mut rng, client_count),
        gateway_index: rng.random_range(0..gateway_count),
        size: (rng.sample(size) as usize).max(MIN_SIZE),
        content_seed: rng.random(),
    }))
}

/// Draws an index below `count`, the low ones far more often. Returns 0 if `count` is 0.
pub fn draw_zipf_index(rng: &mut impl Rng, count: usize) -> usize {
    Zipf::new(count as f64, ZIPF_EXPONENT).map_or(0, |zipf| (rng.sample(zipf) as usize).min(count) - 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn workload_has_the_requested_rate_mean_size_and_skew() {
        let arrivals = plan_arrivals(200_000.0, Duration::from_secs(60)).unwrap();
        let uploads: Vec<_> = plan_uploads(arrivals, 32_000, 9_000, 2).unwrap().collect();
        assert!((195_000..205_000).contains(&uploads.len()));
        let mean_size = uploads.iter().map(|upload| upload.size).sum::<usize>() / uploads.len();
        assert!((29_000..36_000).contains(&mean_size), "{mean_size}");
        assert!(uploads.iter().any(|upload| upload.size > 1_000_000));
        assert!(uploads.iter().filter(|upload| upload.client_index == 0).count() > uploads.len() / 12);
        assert!(uploads.iter().all(|upload| upload.client_index < 9_000));
    }

    #[test]
    fn zero_rate_plans_nothing() {
        assert_eq!(plan_arrivals(0.0, Duration::from_secs(60)).unwrap().count(), 0);
    }
}
