//! The participants of a run, one per file. An adversary is one more [`crate::simulation::Actor`] here.

mod clients;
mod faults;
mod holders;
mod ticket_forger;

pub use self::clients::{Clients, Load};
pub use self::faults::{Fault, RandomFaults, has_spare_weight};
pub use self::holders::Holders;
pub use self::ticket_forger::TicketForger;
