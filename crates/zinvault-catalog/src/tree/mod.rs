//! An encrypted, log-structured merge tree whose files are ordinary stored files.
//!
//! Of two values for one key, the greater byte string wins. Merging is thus commutative and idempotent: runs have no
//! order, and a record may be written any number of times.

mod block;
mod commit;
mod cursor;
mod head;
mod listing;
mod reader;
mod table;
mod time;

use bytes::Bytes;

pub(super) use block::{BlockPointer, Secret};
pub(super) use commit::{Commit, CommitFile};
pub(super) use cursor::{Cursor, Sources};
pub(super) use head::{Charge, Head, LogRange, Run, RunOrder, UnreadFile};
pub(super) use listing::{Listing, build_listing};
pub(super) use reader::BlockReader;
pub(super) use table::Table;
pub(super) use time::{RunTime, UNASSIGNED_TIME, replace_time, split_time};

/// A key and its value.
pub(super) type Record = (Bytes, Bytes);

/// Returns the lowest key above `key`.
pub(super) fn get_next_key(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}
