//! The parameters of version 2, which have the same names and encoding as the current ones.

use crate::parameters::Parameters;

/// `min_delay_ms`, `lottery_mean_ms` and `witness_timeout_ms` of the production profile.
pub(crate) const PRODUCTION_PACE: [u64; 3] = [500, 250, 500];
/// The same of the dev profile.
pub(crate) const DEV_PACE: [u64; 3] = [200, 100, 200];
/// What version 3 makes of the production profile's `min_delay_ms`.
const MIGRATED_MIN_DELAY_MS: u64 = 125;

impl Parameters {
    /// Returns these parameters for a network that starts at version 2.
    pub fn to_version2(&self) -> Self {
        self.to_version(2)
    }

    /// Returns the parameters with which version 3 starts. A network that has chosen its own pace keeps it.
    pub(super) fn migrate_version2(&self) -> Self {
        let has_default_pace = [self.min_delay_ms, self.lottery_mean_ms, self.witness_timeout_ms] == PRODUCTION_PACE;
        let min_delay_ms = if has_default_pace { MIGRATED_MIN_DELAY_MS } else { self.min_delay_ms };
        Self { min_delay_ms, ..self.to_version(3) }
    }
}
