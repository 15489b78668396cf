//! The offered load: open-loop arrivals with skewed accounts and sizes.

use std::collections::BTreeMap;

use rand_distr::{Distribution, Exp1, LogNormal, Zipf};
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::test_utils::derive_account_keyring;

use crate::world::World;

/// Uploads that arrive within this time before a quiet phase are also reported apart.
pub(crate) const LAST_FILER_WINDOW_MS: u64 = 30_000;

/// The offered load.
#[derive(Debug, Clone)]
pub struct Load {
    /// Consecutive pairs of a duration in milliseconds and a number of uploads a minute.
    pub phases: Vec<(u64, u64)>,
    pub mean_file_bytes: u64,
}

#[derive(Clone, Copy)]
pub(super) struct Arrival {
    pub time_ms: u64,
    pub account_key: PublicKey,
    /// Each account has a client of its own, or else each upload.
    pub gateway_index: usize,
    pub size: u64,
    pub is_last_filer: bool,
    /// Whether it is a catalog's file, which is not part of the load.
    pub is_commit: bool,
}

impl Load {
    /// Returns the time of the last possible arrival.
    pub fn compute_duration_ms(&self) -> u64 {
        self.phases.iter().map(|(duration_ms, _)| duration_ms).sum()
    }

    /// Draws Poisson arrivals from now on, with Zipf-distributed accounts and log-normal sizes.
    pub(super) fn draw_arrivals(&self, world: &mut World) -> Vec<Arrival> {
        let accounts = Zipf::new(world.config.account_count as f64, 1.0).expect("there is at least one account");
        let sizes = LogNormal::from_mean_cv(self.mean_file_bytes as f64, 2.0).expect("the mean is positive");
        let (mut arrivals, mut account_keys, mut end_ms) = (Vec::new(), BTreeMap::new(), world.now_ms());
        for (phase_index, &(duration_ms, uploads_per_minute)) in self.phases.iter().enumerate() {
            let is_before_quiet = self.phases.get(phase_index + 1).is_none_or(|&(_, rate)| rate == 0);
            let mut time_ms = end_ms as f64;
            end_ms += duration_ms;
            loop {
                let gap: f64 = Exp1.sample(&mut world.random);
                time_ms += gap * 60_000.0 / uploads_per_minute as f64;
                if time_ms >= end_ms as f64 {
                    break;
                }
                let account_index = accounts.sample(&mut world.random) as usize - 1;
                let derive_key = || derive_account_keyring(account_index).public_key();
                arrivals.push(Arrival {
                    time_ms: time_ms as u64,
                    account_key: *account_keys.entry(account_index).or_insert_with(derive_key),
                    gateway_index: if world.config.has_one_shot_clients { arrivals.len() } else { account_index },
                    // Two sizes per octave keep the number of distinct files small.
                    size: ((sizes.sample(&mut world.random).log2() * 2.0).round() / 2.0).exp2() as u64,
                    is_last_filer: is_before_quiet && time_ms as u64 + LAST_FILER_WINDOW_MS >= end_ms,
                    is_commit: false,
                });
            }
        }
        arrivals
    }
}
