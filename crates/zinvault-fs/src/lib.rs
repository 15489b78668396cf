//! The file operations that clients, gateways and nodes share: durable writes, locks and text input.

mod atomic;
mod directory;
mod group;
mod lock;
mod text;

pub use atomic::{
    DEFAULT_MODE, OWNER_ONLY_MODE, commit_file, create_new_file, create_temporary_file, publish_new_file, replace_file,
    replace_single_writer_file,
};
pub use directory::{create_directory, get_parent_directory, sync_directory};
pub use group::{FileWrite, write_file_group};
pub use lock::{lock_directory, lock_path};
pub use text::{decode_text, read_text, read_text_file};
