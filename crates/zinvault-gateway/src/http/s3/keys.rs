//! Converts between keys and catalog paths. `put` stores paths that are not UTF-8, which a key cannot express.

/// An invalid byte of a path appears as the character this far above it, in a private use area.
const ESCAPE_OFFSET: u32 = 0x10_FE00;

/// Returns the key for `bytes`, which is a path without its bucket.
pub(super) fn encode_key(bytes: &[u8]) -> String {
    let mut key = String::with_capacity(bytes.len());
    for chunk in bytes.utf8_chunks() {
        key += chunk.valid();
        key.extend(chunk.invalid().iter().filter_map(|&byte| char::from_u32(ESCAPE_OFFSET + u32::from(byte))));
    }
    key
}

/// Reverses [`encode_key`]. A key that it cannot return stands for its own bytes.
fn decode_key(key: &str) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(key.len());
    for character in key.chars() {
        match u8::try_from(u32::from(character).wrapping_sub(ESCAPE_OFFSET)) {
            Ok(byte @ 0x80..) => bytes.push(byte),
            _ => bytes.extend(character.encode_utf8(&mut [0; 4]).bytes()),
        }
    }
    if encode_key(&bytes) == key { bytes } else { key.into() }
}

pub(super) fn build_path(bucket: &str, key: &str) -> Vec<u8> {
    [bucket.as_bytes(), b"/", &decode_key(key)].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_path_has_a_key_and_no_two_keys_share_a_path() {
        for path in [&b"M\xfcller"[..], b"M\xf6ller", "Müller".as_bytes(), b"\xc3", b"\xf0\x9f/\xff"] {
            assert_eq!(decode_key(&encode_key(path)), path);
        }
        for key in ["ü", "\u{10fec3}\u{10febc}", "\u{10fe41}", "\u{10fefc}", "\u{10ffff}"] {
            assert_eq!(encode_key(&decode_key(key)), key);
        }
    }
}
