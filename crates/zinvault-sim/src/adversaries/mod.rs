//! Misbehaving operators, one kind of misbehaviour per actor. Their engines do everything else honestly.

mod coalition;
mod delay_liar;
mod dishonest_holders;
mod dishonest_signers;
mod double_signer;
mod flood_dropper;
mod grinder;
mod junk_uploader;
mod old_keys;
mod private_chain;
mod saboteurs;
mod silent_voters;
mod ticket_forger;

pub use self::coalition::{Coalition, ShareMeter};
pub use self::delay_liar::DelayLiar;
pub use self::dishonest_holders::{DishonestHolders, HolderStrategy};
pub use self::dishonest_signers::DishonestSigners;
pub use self::double_signer::DoubleSigner;
pub use self::flood_dropper::FloodDropper;
pub use self::grinder::Grinder;
pub use self::junk_uploader::JunkUploader;
pub use self::old_keys::OldKeyFork;
pub use self::private_chain::PrivateChain;
pub use self::saboteurs::Saboteurs;
pub use self::silent_voters::SilentVoters;
pub use self::ticket_forger::TicketForger;
