//! Reads logs of format version 1, which are plain [frames](crate::frame) without a second copy.

use crate::append_log::Integrity;
use crate::frame::{FRAME_HEADER_LENGTH, read_frame};

/// Correction hashes a frame once for each of its bits. In a longer frame, only the header is corrected.
const MAX_CORRECTED_LENGTH: usize = 8 << 10;

/// Returns what `decode` makes of `bytes`, if necessary with one bit among their first `length` bytes inverted.
/// Raises `integrity` in that case.
pub fn decode_with_correction<T>(
    bytes: &mut [u8],
    length: usize,
    integrity: &mut Integrity,
    decode: impl Fn(&[u8]) -> Option<T>,
) -> Option<T> {
    decode(bytes).or_else(|| {
        let corrected = (0..8 * length.min(bytes.len())).find_map(|bit_index| {
            bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            let value = decode(bytes);
            bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            value
        });
        corrected.inspect(|_| *integrity = Integrity::Degraded.max(*integrity))
    })
}

/// Returns the payload of the frame at the start of `bytes`, if it is intact.
pub fn decode_frame(mut bytes: &[u8]) -> Option<Vec<u8>> {
    let max_payload_length = bytes.len().checked_sub(FRAME_HEADER_LENGTH)?;
    read_frame(&mut bytes, max_payload_length).ok()?
}

/// Returns the payloads of a log's frames. A frame with more than one flipped bit is skipped.
pub fn decode_log(mut bytes: &mut [u8]) -> (Vec<Vec<u8>>, Integrity) {
    let (mut payloads, mut integrity, mut has_gap) = (Vec::new(), Integrity::Intact, false);
    while !bytes.is_empty() {
        let stated_length = bytes.first_chunk().map_or(0, |length| u32::from_le_bytes(*length) as usize);
        let is_unwritten = bytes.iter().take(FRAME_HEADER_LENGTH).all(|&byte| byte == 0);
        let corrected_length = match stated_length {
            _ if is_unwritten => 0,
            ..=MAX_CORRECTED_LENGTH => FRAME_HEADER_LENGTH + stated_length,
            _ => FRAME_HEADER_LENGTH,
        };
        let payload = decode_with_correction(bytes, corrected_length, &mut integrity, decode_frame);
        has_gap |= payload.is_none();
        if has_gap {
            integrity = integrity.max(if payload.is_some() { Integrity::RecordsLost } else { Integrity::TornTail });
        }
        let frame_length = bytes.len().min(FRAME_HEADER_LENGTH + payload.as_ref().map_or(stated_length, Vec::len));
        bytes = &mut bytes[frame_length..];
        payloads.extend(payload);
    }
    (payloads, integrity)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_flipped_bit_is_corrected_and_two_cost_one_frame() {
        let (payloads, mut log) = (vec![vec![1; 9], vec![2; 300], vec![3]], Vec::new());
        payloads.iter().for_each(|payload| crate::frame::append_frame(&mut log, payload));
        for index in 0..log.len() {
            let mut damaged = log.clone();
            damaged[index] ^= 1 << (index % 8);
            assert_eq!(decode_log(&mut damaged), (payloads.clone(), Integrity::Degraded));
        }
        log[FRAME_HEADER_LENGTH] ^= 3;
        assert_eq!(decode_log(&mut log), (payloads[1..].to_vec(), Integrity::RecordsLost));
    }
}
