//! The local files from which nodes and clients start: configuration, keys, genesis and checkpoint.

pub mod key_file;
mod toml_file;
mod trust_files;

pub use toml_file::{ConfigError, read_toml_file, resolve_paths, write_toml_file};
pub use trust_files::{TrustFileError, read_checkpoint, read_genesis, write_checkpoint};
