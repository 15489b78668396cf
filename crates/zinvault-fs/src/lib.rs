//! The file operations that clients, gateways and nodes share: durable writes, logs, locks and text input.

pub mod append_log;
mod atomic;
mod background_sync;
mod backup;
mod bad_sector;
mod directory;
pub mod frame;
mod group;
mod lock;
mod own_files;
mod sync;
mod text;
pub mod version1;

pub use atomic::{
    DEFAULT_MODE, OWNER_ONLY_MODE, commit_file, create_locked_temporary_file, create_new_file, create_temporary_file,
    list_abandoned_files, publish_new_file, remove_temporary_files, replace_file, replace_single_writer_file,
    resolve_output_path, stream_single_writer_file,
};
pub use background_sync::BackgroundSync;
pub use backup::{restore_from_backup, write_backup};
pub use bad_sector::{is_bad_sector, probe_device, read_skipping_bad_sectors};
pub use directory::{create_directory, create_leaf_directory, find_mount_point, get_parent_directory, sync_directory};
pub use group::{FileWrite, write_file_group};
pub use lock::{lock_directory, lock_path};
pub use own_files::{DAMAGED_EXTENSION, is_random_name, list_own_files, parse_padded_number, set_damaged_file_aside};
pub use sync::{set_emulated_sync_delay, sync_all, sync_data};
pub use text::{decode_text, read_text, read_text_file};
