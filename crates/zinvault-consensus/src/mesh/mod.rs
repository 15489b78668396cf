//! The near mesh: each node links to its nearest voters, and voters flood what uploads wait for over those links.
//!
//! A chain of short links is often faster than a direct one, and finishes any long hop in little time. The grid and
//! gossip remain as the fallback. See `journal/decisions/near-mesh.md`.

mod flood;
mod health;
mod links;
mod message;
mod probe;
#[cfg(test)]
mod tests;

pub(crate) use self::flood::{FloodQueue, merge_votes};
pub(crate) use self::health::DeliveryHealth;
pub(crate) use self::links::{MeshLinks, RoundContext};
pub use self::message::{Flood, MeshMessage};
pub(crate) use self::probe::is_probe_nonce;
