//! One value with its length and checksum, for files in which a reader knows each value's offset.

use std::io::{self, Read};

const CHECKSUM_LENGTH: usize = 8;

/// The bytes that [`append_frame`] puts before a payload: its length and its checksum.
pub const FRAME_HEADER_LENGTH: usize = 4 + CHECKSUM_LENGTH;

/// Appends `payload`, which must be shorter than 4 GiB, to `buffer` as one frame.
pub fn append_frame(buffer: &mut Vec<u8>, payload: &[u8]) {
    let length = u32::try_from(payload.len()).expect("a frame's payload is shorter than 4 GiB");
    buffer.extend_from_slice(&length.to_le_bytes());
    buffer.extend_from_slice(&blake3::hash(payload).as_bytes()[..CHECKSUM_LENGTH]);
    buffer.extend_from_slice(payload);
}

/// Reads the payload of the next frame.
///
/// Returns `None` at the end of the input, and at a frame that is truncated, is longer than `max_payload_length` or
/// fails its checksum.
pub fn read_frame(reader: &mut impl Read, max_payload_length: usize) -> io::Result<Option<Vec<u8>>> {
    let mut header = [0; FRAME_HEADER_LENGTH];
    match reader.read_exact(&mut header) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(None),
        other => other?,
    }
    let length = u32::from_le_bytes([header[0], header[1], header[2], header[3]]) as usize;
    if length > max_payload_length {
        return Ok(None);
    }
    let mut payload = Vec::with_capacity(length.min(1 << 20));
    reader.take(length as u64).read_to_end(&mut payload)?;
    let is_intact = payload.len() == length && blake3::hash(&payload).as_bytes()[..CHECKSUM_LENGTH] == header[4..];
    Ok(is_intact.then_some(payload))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn truncated_or_altered_frames_are_not_returned() {
        let mut log = Vec::new();
        append_frame(&mut log, b"payload");
        assert_eq!(read_frame(&mut &log[..], 7).unwrap().unwrap(), b"payload");
        assert_eq!(read_frame(&mut &log[..], 6).unwrap(), None);
        assert_eq!(read_frame(&mut &[0; 64][..], 7).unwrap(), None);
        for index in 0..log.len() {
            assert_eq!(read_frame(&mut &log[..index], 7).unwrap(), None);
            let mut altered = log.clone();
            altered[index] ^= 1;
            assert_eq!(read_frame(&mut &altered[..], usize::MAX).unwrap(), None);
        }
    }
}
