//! A Zinvault client's decisions for one upload, without I/O. The client library and the simulator both drive it.
//!
//! An [`Upload`] answers each input with the next [`Step`]. During [`Step::Send`], a [`SendPass`] decides which
//! operators get the bytes. All uploads of one client share a [`Context`], with its [`Router`] and its [`Window`].

#![cfg_attr(
    not(test),
    deny(
        clippy::arithmetic_side_effects,
        clippy::expect_used,
        clippy::indexing_slicing,
        clippy::panic,
        clippy::unreachable,
        clippy::unwrap_used
    )
)]

mod context;
mod health;
mod liveness;
mod pass;
mod released_volumes;
mod router;
mod upload;
mod volume_loads;
mod window;

pub use self::context::{
    ChainPosition, Context, MAX_LAG_BLOCKS, MAX_ORDER_AGE_MS, ORDER_REFRESH_AGE_MS, compute_quorum,
};
pub use self::health::{LatencyEstimate, NodeHealth};
pub use self::pass::{PassAction, SendPass, TransferError, TransferFailure};
pub use self::router::{Attempts, Router, Selection, Target};
pub use self::upload::{DealStatus, KnownDeal, LookupResult, Step, Upload, UploadError};
pub use self::window::{BACKGROUND_FLOW_ID, DeliveryMark, FlowId, Slot, Window};
