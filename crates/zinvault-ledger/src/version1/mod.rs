//! All that distinguishes protocol version 1 from version 2. A change here splits a running network.

mod audits;
mod extensions;
mod migration;
mod parameters;
mod records;
mod refresh;
mod repair;
pub(crate) mod saving;
mod seals;

pub use self::parameters::Parameters;
