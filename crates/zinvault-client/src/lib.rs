//! Uploads, verified reads and receipt verification, for programs that trust no operator.

pub mod atomic_file;
pub mod config;
pub mod key_file;
pub mod wire;
