//! An operator's part in audits: which replicas to check, when a failure deserves a demand, and what to answer.
//!
//! `docs/protocol/audits.md` gives the timing and the odds.

mod answers;
mod escalation;
mod inventory;
mod spot_checks;
mod standby_checks;

pub(crate) use self::answers::Answers;
pub(crate) use self::inventory::Inventory;
pub(crate) use self::spot_checks::SpotChecks;
pub use self::spot_checks::{CheckFailure, SpotCheck, SpotCheckKind};
pub(crate) use self::standby_checks::StandbyChecks;
