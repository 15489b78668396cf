//! One small value that is replaced durably with a single sync and no new disk space.

use std::marker::PhantomData;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};

use super::positioned_file::{PositionedFile, encode_frame};
use crate::{StoreError, StoreResult};

/// One page, so that a torn write of one slot leaves the other intact.
const SLOT_LENGTH: u64 = 4096;
/// A slot holds its value twice, so that a flipped bit does not bring back the previous value.
const COPY_LENGTH: u64 = SLOT_LENGTH / 2;

/// Writes alternate between two slots, and a read takes the intact slot with the higher sequence number.
pub struct ValueFile<T> {
    file: PositionedFile,
    next_sequence: u64,
    value_type: PhantomData<T>,
}

impl<T: BorshSerialize + BorshDeserialize> ValueFile<T> {
    /// Opens or creates the file at `path`, and returns it with its value if it has one.
    pub fn open(path: &Path) -> StoreResult<(Self, Option<T>)> {
        let file = PositionedFile::open_or_create(path)?;
        let offsets = (0..2 * SLOT_LENGTH).step_by(COPY_LENGTH as usize);
        let copies = offsets.map(|offset| file.read_value::<(u64, T)>(offset)).collect::<StoreResult<Vec<_>>>()?;
        let (sequence, value) = copies.into_iter().flatten().max_by_key(|(sequence, _)| *sequence).unzip();
        Ok((Self { file, next_sequence: sequence.map_or(0, |sequence| sequence + 1), value_type: PhantomData }, value))
    }

    /// Durably replaces the value.
    pub fn write_value(&mut self, value: &T) -> StoreResult<()> {
        let frame = encode_frame(&(self.next_sequence, value));
        if frame.len() as u64 > COPY_LENGTH {
            return Err(StoreError::InvalidArgument(format!("value has {} bytes, above {COPY_LENGTH}", frame.len())));
        }
        let slot = [&frame[..], &vec![0; COPY_LENGTH as usize - frame.len()], &frame].concat();
        self.file.write_bytes(self.next_sequence % 2 * SLOT_LENGTH, &slot)?;
        self.file.sync()?;
        self.next_sequence += 1;
        Ok(())
    }
}
