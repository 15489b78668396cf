//! The parameters of version 2, which have the same names and encoding as the current ones.

use crate::parameters::Parameters;

/// `min_delay_ms`, `lottery_mean_ms` and `witness_timeout_ms` of the production profile.
pub(crate) const PRODUCTION_PACE: [u64; 3] = [500, 250, 500];
/// The same of the dev profile.
pub(crate) const DEV_PACE: [u64; 3] = [200, 100, 200];

impl Parameters {
    /// Returns these parameters for a network that starts at version 2.
    pub fn to_version2(&self) -> Self {
        Self { version1: None, is_version2: true, ..self.clone() }
    }
}
