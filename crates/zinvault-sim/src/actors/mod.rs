//! The models of honest owners and clients, and random faults.

mod clients;
mod faults;
mod owners;
mod reorgs;
mod upgrades;

pub use self::clients::{Clients, Load};
pub(crate) use self::clients::{LAST_FILER_WINDOW_MS, build_deal};
pub use self::faults::{Fault, RandomFaults, has_spare_weight};
pub use self::owners::{MembershipChange, Owners};
pub use self::reorgs::ForcedReorgs;
pub use self::upgrades::RollingUpgrade;
