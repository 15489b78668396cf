//! An operator's part in audits: which copies to check, when a failure deserves a demand, and what to send again.
//!
//! The host performs the checks and reads the disk. `docs/audits.md` gives the timing and the odds.

mod outbox;
mod spot_checks;
#[cfg(test)]
mod tests;

pub use outbox::AuditOutbox;
pub use spot_checks::{SpotCheck, SpotCheckKind, SpotCheckPlanner};
