//! The bytes of a log: a file header, then for each append its frames, its contents and its frames again.

use std::path::Path;
use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};

use super::Record;

/// A plain frame whose payload starts with format version 2. Readers of version 1 refuse the file instead of
/// truncating it.
pub(super) static FILE_HEADER: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut header = Vec::new();
    crate::frame::append_frame(&mut header, &[&[FORMAT_VERSION][..], b"zinvault-log"].concat());
    header
});
pub(super) const FORMAT_VERSION: u8 = 2;
/// The encoded length of a [`FrameHeader`].
pub(super) const FRAME_HEADER_LENGTH: usize = 40;
/// The index in a frame that only lets a reader skip the content after it.
pub(super) const NO_RECORD_INDEX: u32 = u32::MAX;

/// Precedes each copy of a payload.
#[derive(Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct FrameHeader {
    /// Depends on the key and the frame's offset, so a reader finds the frame after a damaged one without hashing.
    marker: [u8; 8],
    pub index: u32,
    pub payload_length: u32,
    pub content: std::ops::Range<u64>,
    /// Covers the other fields and the payload.
    checksum: [u8; 8],
}

#[derive(Debug, Clone)]
pub(super) struct FrameKey([u8; 32]);

impl FrameKey {
    pub fn new(path: &Path) -> Self {
        Self(blake3::derive_key("zinvault append log", path.file_name().unwrap_or_default().as_encoded_bytes()))
    }

    pub fn compute_marker(&self, offset: u64) -> [u8; 8] {
        (u64::from_le_bytes(self.0.as_chunks().0[0]) ^ offset).to_le_bytes()
    }

    pub fn build_header(&self, offset: u64, Record { index, payload, content }: &Record) -> FrameHeader {
        let payload_length = u32::try_from(payload.len()).expect("a record's payload is shorter than 4 GiB");
        let fields = [offset, u64::from(*index), content.start, content.end].map(u64::to_le_bytes);
        let hash = blake3::Hasher::new_keyed(&self.0).update(fields.as_flattened()).update(payload).finalize();
        let (marker, checksum) = (self.compute_marker(offset), hash.as_bytes().as_chunks().0[0]);
        FrameHeader { marker, index: *index, payload_length, content: content.clone(), checksum }
    }

    /// Encodes one frame for each of `records`, to be written at `offset`.
    pub fn encode_frames<'a>(&self, offset: u64, records: impl IntoIterator<Item = &'a Record>) -> Vec<u8> {
        let mut frames = Vec::new();
        for record in records {
            let header = self.build_header(offset + frames.len() as u64, record);
            header.serialize(&mut frames).expect("writing to a Vec cannot fail");
            frames.extend_from_slice(&record.payload);
        }
        frames
    }
}
