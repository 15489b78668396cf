//! Text files that users edit, copy or send: configurations, genesis files, keys, checkpoints and receipts.

use std::borrow::Cow;
use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

/// Bounds the memory used for a path that names the wrong file, such as a scan in place of a configuration.
const MAX_TEXT_FILE_LENGTH: usize = 64 << 20;

/// Decodes UTF-8, or UTF-16 with a byte order mark. The result has no byte order mark.
pub fn decode_text(bytes: &[u8]) -> io::Result<Cow<'_, str>> {
    let (text, encoding, has_errors) = encoding_rs::UTF_8.decode(bytes);
    if has_errors {
        let line_index = text.lines().take_while(|line| !line.contains(char::REPLACEMENT_CHARACTER)).count();
        let message = format!("line {} is not valid {}; save the file as UTF-8", line_index + 1, encoding.name());
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok(text)
}

/// Reads and decodes all of `reader`, which must have at most `max_length` bytes.
pub fn read_text(reader: impl Read, max_length: usize) -> io::Result<String> {
    let mut bytes = Vec::new();
    if reader.take(max_length as u64 + 1).read_to_end(&mut bytes)? > max_length {
        let message = format!("the file exceeds the limit of {max_length} bytes");
        return Err(io::Error::new(io::ErrorKind::FileTooLarge, message));
    }
    decode_text(&bytes).map(Cow::into_owned)
}

/// Reads and decodes the file at `path`.
pub fn read_text_file(path: &Path) -> io::Result<String> {
    read_text(File::open(path)?, MAX_TEXT_FILE_LENGTH)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn byte_order_mark_selects_the_encoding() {
        for bytes in [&b"\xc3\xa9"[..], b"\xef\xbb\xbf\xc3\xa9", b"\xff\xfe\xe9\x00", b"\xfe\xff\x00\xe9"] {
            assert_eq!(read_text(bytes, bytes.len()).unwrap(), "\u{e9}");
            assert_eq!(read_text(bytes, bytes.len() - 1).unwrap_err().kind(), io::ErrorKind::FileTooLarge);
        }
    }

    #[test]
    fn invalid_byte_is_reported_with_its_line() {
        let message = decode_text(b"a\r\ncaf\xe9\r\n").unwrap_err().to_string();
        assert!(message.starts_with("line 2 is not valid UTF-8"), "{message}");
    }
}
