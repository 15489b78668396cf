//! One small value that is replaced durably with a single sync, and with no new disk space unless it grows.

use std::marker::PhantomData;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};

use super::positioned_file::{PositionedFile, encode_frame};
use crate::StoreResult;

/// Only earlier releases write copies this short.
const MIN_COPY_LENGTH: u64 = 2048;
/// Each copy fills whole pages, so that its write neither reads a bad sector nor tears another copy.
const PAGE_LENGTH: usize = 4096;

/// Returns the offset of one of the four copies of `copy_length` bytes. They follow those of all smaller powers of two.
fn get_copy_offset(copy_length: u64, copy_index: u64) -> u64 {
    4 * (copy_length - MIN_COPY_LENGTH) + copy_index * copy_length
}

/// Writes alternate between the even and the odd copies of the smallest length that fits the value, so a bad sector does
/// not restore the previous value. A read takes the intact copy with the highest sequence number.
pub struct ValueFile<T> {
    file: PositionedFile,
    next_sequence: u64,
    value_type: PhantomData<T>,
}

impl<T: BorshSerialize + BorshDeserialize> ValueFile<T> {
    /// Opens or creates the file at `path`, and returns it with its value if it has one.
    pub fn open(path: &Path) -> StoreResult<(Self, Option<T>)> {
        let file = PositionedFile::open_or_create(path)?;
        let file_length = file.get_length()?;
        let offsets = (0..)
            .map(|index| get_copy_offset(MIN_COPY_LENGTH << (index / 4), index % 4))
            .take_while(|&offset| offset < file_length);
        let copies = offsets.map(|offset| file.read_value::<(u64, T)>(offset)).collect::<StoreResult<Vec<_>>>()?;
        let (sequence, value) = copies.into_iter().flatten().max_by_key(|(sequence, _)| *sequence).unzip();
        Ok((Self { file, next_sequence: sequence.map_or(0, |sequence| sequence + 1), value_type: PhantomData }, value))
    }

    /// Durably replaces the value.
    pub fn write_value(&mut self, value: &T) -> StoreResult<()> {
        let mut copy = encode_frame(&(self.next_sequence, value));
        copy.resize(copy.len().next_power_of_two().max(PAGE_LENGTH), 0);
        for copy_index in (self.next_sequence % 2..4).step_by(2) {
            self.file.write_bytes(get_copy_offset(copy.len() as u64, copy_index), &copy)?;
        }
        self.file.sync()?;
        self.next_sequence += 1;
        Ok(())
    }
}
