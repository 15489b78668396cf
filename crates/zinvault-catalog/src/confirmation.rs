//! Orders a `put` that skips unchanged paths after the earlier writes that are in no view yet.
//!
//! A *confirmation* states that a range of paths was stored again with its current content. It adds no version and
//! changes no time, but a write that began before that `put` replaces none of those paths.
//!
//! Its key is `K`, the length and the bytes of the common prefix of the range's bounds, and the rest of each bound.
//! Every path in the range has that prefix, so a reader needs only the keys of a path's own prefixes.

mod put_paths;

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::codec;
use zinvault_ledger::ids::Height;

pub use put_paths::PutPaths;

use super::records::{CONFIRMATION_SECTION, NAME_SECTION, build_key, decode_value};
use super::tree::{Sources, split_time};
use super::{Change, Entry, Origin, View, compute_next_time};

/// The state at the start of a `put`.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct ObservedState {
    height: Height,
    start_time_ms: u64,
    /// Unset before protocol version 4, when an earlier release may acknowledge a conditional write regardless.
    fails_conditions: bool,
    /// Content with a later time is not confirmed.
    max_time_ms: u64,
}

/// The latest confirmation of a path's current content.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Confirmation {
    pub time_ms: u64,
    /// When its `put` began.
    pub start_time_ms: u64,
    /// The block whose state that `put` read at its start.
    pub observed_height: Height,
    /// Whether an earlier conditional write fails.
    pub fails_conditions: bool,
    /// When the path got that content.
    pub content_time_ms: u64,
}

/// `put` never skips an upload of a gateway or the library, so a range need not exclude it.
fn can_be_confirmed(entry: &Entry) -> bool {
    entry.attributes.origin != Origin::Upload
}

fn build_key_prefix(path_prefix: &[u8]) -> Vec<u8> {
    [&[CONFIRMATION_SECTION][..], &(path_prefix.len() as u32).to_be_bytes(), path_prefix].concat()
}

fn build_range_key(Range { start, end }: Range<&[u8]>) -> Vec<u8> {
    let prefix_length = start.iter().zip(end).take_while(|(left, right)| left == right).count();
    let bounds = codec::encode(&(&start[prefix_length..], &end[prefix_length..]));
    [build_key_prefix(&start[..prefix_length]), bounds].concat()
}

impl Change {
    fn add_confirmation(&mut self, range: Range<&[u8]>, state: ObservedState) {
        self.add_record(build_range_key(range), compute_next_time(None), 0, &state);
    }
}

impl View {
    /// Returns whether some `put` has stored a directory as `name`, and had a local file for each path below it.
    pub async fn has_directory_confirmation(&self, name: &[u8]) -> bool {
        let [start, end] = [b'/', b'/' + 1].map(|byte| [name, &[byte]].concat());
        self.sources.get_value(build_range_key(&start[..]..&end[..])).await.is_some()
    }
}

pub(crate) async fn find_confirmation(sources: &Sources, path: &[u8]) -> Option<Confirmation> {
    let entry =
        Entry::decode(path, &sources.get_value(build_key(NAME_SECTION, path)).await?).filter(can_be_confirmed)?;
    let (mut cursor, mut latest) = (sources.open_cursor(vec![CONFIRMATION_SECTION]), None);
    for prefix_length in 0..=path.len() {
        let (key_prefix, suffix) = (build_key_prefix(&path[..prefix_length]), &path[prefix_length..]);
        cursor.skip_to_key(key_prefix.clone());
        while let Some((key, value)) = cursor.peek_record().await
            && let Some(bounds) = key.strip_prefix(&key_prefix[..])
        {
            if let Ok((start, end)) = codec::decode::<(Vec<u8>, Vec<u8>)>(bounds, bounds.len())
                && let Some((_, ObservedState { height, start_time_ms, fails_conditions, max_time_ms })) =
                    decode_value(&value)
                && (&start[..]..&end[..]).contains(&suffix)
                && entry.modified_at_ms <= max_time_ms
            {
                let (time_ms, content_time_ms) = (split_time(&value).0, entry.modified_at_ms);
                latest = latest.max(Some(Confirmation {
                    time_ms,
                    start_time_ms: start_time_ms.min(time_ms),
                    observed_height: height,
                    fails_conditions,
                    content_time_ms,
                }));
            }
            cursor.read_record().await;
        }
    }
    latest
}
