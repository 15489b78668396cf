//! Runs the consensus engine.

mod handle;

pub use handle::{ChainHandle, SubmitError};
pub use zinvault_consensus::ChainView;
