//! What nodes and clients start from: configuration, keys, genesis, checkpoint, allowed addresses and process limits.

pub mod address;
mod file_limit;
pub mod key_file;
pub mod parameters;
mod resolver;
mod toml_file;
mod trust_files;

pub use file_limit::fit_to_file_limit;
pub use toml_file::{ConfigError, read_toml_file, resolve_paths, write_toml_file};
pub use trust_files::{TrustFileError, read_checkpoint, read_genesis, write_checkpoint};
