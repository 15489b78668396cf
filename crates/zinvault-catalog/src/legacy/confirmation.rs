//! A *confirmation* states that `put` has stored a range of paths again with their current content. No legacy write
//! that began before that `put` replaces them.
//!
//! Its key is `K`, the length and the bytes of the common prefix of the range's bounds, and the rest of each bound.
//! Every path in the range has that prefix, so a reader needs only the keys of a path's own prefixes.

use borsh::BorshDeserialize;
use zinvault_ledger::codec;
use zinvault_ledger::ids::Height;

use crate::records::{NAME_SECTION, build_key, decode_value};
use crate::tree::{Sources, split_time};
use crate::{Entry, Origin, View};

pub(super) const CONFIRMATION_SECTION: u8 = b'K';

/// The state at the start of a `put`.
#[derive(BorshDeserialize)]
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

fn build_key_prefix(path_prefix: &[u8]) -> Vec<u8> {
    [&[CONFIRMATION_SECTION][..], &(path_prefix.len() as u32).to_be_bytes(), path_prefix].concat()
}

impl View {
    /// Returns whether one confirmation covers all paths below `name`, and `entry` is no later than it.
    pub async fn is_confirmed_with_directory(&self, entry: &Entry, name: &[u8]) -> bool {
        let key = [build_key_prefix(name), codec::encode(&(&b"/"[..], &b"0"[..]))].concat();
        self.sources.get_value(key).await.is_some_and(|value| entry.modified_at_ms <= split_time(&value).0)
    }
}

pub(crate) async fn find_confirmation(sources: &Sources, path: &[u8]) -> Option<Confirmation> {
    let entry = Entry::decode(path, &sources.get_value(build_key(NAME_SECTION, path)).await?)
        .filter(|entry| entry.attributes.origin != Origin::Upload)?;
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
