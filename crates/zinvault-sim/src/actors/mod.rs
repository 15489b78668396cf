//! The models of honest holders, owners and clients, and random faults.

mod clients;
mod faults;
mod holders;
mod owners;
mod reorgs;

pub use self::clients::{Clients, Load};
pub(crate) use self::clients::{LAST_FILER_WINDOW_MS, Transfer, build_deal};
pub use self::faults::{Fault, RandomFaults, has_spare_weight};
pub use self::holders::Holders;
pub(crate) use self::holders::commit_to_ticket;
pub use self::owners::{MembershipChange, Owners};
pub use self::reorgs::ForcedReorgs;
