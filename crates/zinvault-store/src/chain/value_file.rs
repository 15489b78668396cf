//! One small value that is replaced durably with a single sync, and with no new disk space unless it grows.

use std::marker::PhantomData;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};

use super::positioned_file::{PositionedFile, encode_frame};
use crate::StoreResult;

/// A slot holds its value twice, so that a flipped bit does not bring back the previous value. The smallest slot is
/// one page, so that a torn write of one slot leaves the others intact.
const MIN_COPY_LENGTH: u64 = 2048;

/// Returns the offset of one of the four copies of `copy_length` bytes. They follow those of all smaller powers of two.
fn get_copy_offset(copy_length: u64, copy_index: u64) -> u64 {
    4 * (copy_length - MIN_COPY_LENGTH) + copy_index * copy_length
}

/// Writes alternate between the two smallest slots that fit the value, and a read takes the intact slot with the highest
/// sequence number.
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
        let frame = encode_frame(&(self.next_sequence, value));
        let copy_length = (frame.len() as u64).next_power_of_two().max(MIN_COPY_LENGTH);
        let slot = [&frame[..], &vec![0; copy_length as usize - frame.len()], &frame].concat();
        self.file.write_bytes(get_copy_offset(copy_length, self.next_sequence % 2 * 2), &slot)?;
        self.file.sync()?;
        self.next_sequence += 1;
        Ok(())
    }
}
