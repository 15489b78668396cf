//! Recognizes Zinvault's own secrets in content that is about to become public.

use std::io::{self, BufReader, Read, Write};

use memchr::memmem;

use crate::config::GatewayConfig;
use crate::wire::{ErrorCode, WireError};
use crate::{ClientError, Content, UploadRequest, run_blocking};

/// A key file's field name in UTF-8 and in UTF-16 of either byte order, and that of a token in `cluster.json`.
const SEED_FIELD_NAMES: [&[u8]; 3] = [b"secret_seed", b"s\0e\0c\0r\0e\0t\0_\0s\0e\0e\0d", b"s3_secret_access_key"];
/// The start of an exported file key, in UTF-8 and UTF-16.
const FILE_KEY_PREFIXES: [&[u8]; 2] = [b"zinvault-file-key-1:", b"f\0i\0l\0e\0-\0k\0e\0y\0-\x001\0:"];
/// The first digits of the keys in the manual's test vectors.
const EXAMPLE_KEY_STARTS: [&[u8]; 2] = [b"26558edc37db45e0", b"cb2c7f6112728647"];
const MIN_KEY_DIGIT_COUNT: usize = 64;
/// The field name and its value lie within this many bytes.
const WINDOW_LENGTH: usize = 512;
/// Content up to this length is also parsed as a gateway's configuration.
const MAX_CONFIG_LENGTH: usize = 64 << 10;
/// A field of each account in a gateway's configuration, in UTF-8 and UTF-16.
const ACCOUNT_FIELD_NAMES: [&[u8]; 2] = [b"key_file", b"k\0e\0y\0_\0f\0i\0l\0e"];
/// In longer content, an account is recognized if its lines lie within this many bytes.
const ACCOUNT_LENGTH: usize = 4 << 10;
/// The token in the manual's example.
const EXAMPLE_TOKEN: &str = "a long random secret";
/// Uploads that start together share their look-ups only if none waits for another thread first.
const MAX_INLINE_SCAN_LENGTH: usize = 1 << 20;

/// Receives content in pieces. It finds a secret at any offset, as in a tar archive, but not in compressed data.
#[derive(Default)]
pub struct SecretScanner {
    /// A private file may contain the keys of other private files.
    is_private: bool,
    /// All content while it could be a configuration file, and later its last [`ACCOUNT_LENGTH`] bytes.
    kept_bytes: Vec<u8>,
    length: usize,
    has_key: bool,
    has_file_key: bool,
    has_account: bool,
}

/// Returns whether the digits of a key follow any of `names`.
fn contains_key(bytes: &[u8], names: &[&[u8]]) -> bool {
    names.iter().any(|name| {
        memmem::find_iter(bytes, name).any(|offset| {
            let text = bytes[offset..].iter().copied().take(WINDOW_LENGTH).skip(name.len()).filter(|&byte| byte != 0);
            let value = text.skip_while(|byte| !byte.is_ascii_alphanumeric());
            let digits = Vec::from_iter(value.take_while(u8::is_ascii_hexdigit));
            digits.len() >= MIN_KEY_DIGIT_COUNT && !EXAMPLE_KEY_STARTS.iter().any(|start| digits.starts_with(start))
        })
    })
}

/// Returns whether `bytes` has the TOML of a gateway's account, as a table or inline.
fn is_account_text(bytes: &[u8]) -> bool {
    let is_significant = |byte: &u8| !b"\0 \t\r".contains(byte);
    let text =
        String::from_utf8_lossy(&Vec::from_iter(bytes.iter().copied().filter(is_significant))).replace('\'', "\"");
    let text = text.replace(&format!("=\"{}\"", EXAMPLE_TOKEN.replace(' ', "")), "");
    // Only the quotes that start a value remain.
    let text = Vec::from_iter(text.split("=\"").map(|part| part.replace('"', ""))).join("=\"");
    let has_fields = |separators: &[char]| {
        ["token", "key_file"].iter().all(|name| separators.iter().any(|it| text.contains(&format!("{it}{name}=\""))))
    };
    text.contains("[[accounts]]") && has_fields(&['\n']) || text.contains("accounts=[") && has_fields(&['{', ','])
}

fn contains_account(bytes: &[u8]) -> bool {
    ACCOUNT_FIELD_NAMES.iter().any(|name| {
        // One check covers all names in a block, which bounds the work for each byte.
        let mut block_indices = Vec::from_iter(memmem::find_iter(bytes, name).map(|offset| offset / ACCOUNT_LENGTH));
        block_indices.dedup();
        block_indices.into_iter().any(|index| {
            let end = bytes.len().min((index + 2) * ACCOUNT_LENGTH);
            is_account_text(&bytes[index.saturating_sub(1) * ACCOUNT_LENGTH..end])
        })
    })
}

impl SecretScanner {
    /// Creates a scanner for content that is encrypted before it is stored if `is_private`.
    pub fn new(is_private: bool) -> Self {
        Self { is_private, ..Self::default() }
    }

    /// Appends `bytes` to the content.
    pub fn scan_bytes(&mut self, bytes: &[u8]) {
        let boundary_start = self.kept_bytes.len().saturating_sub(ACCOUNT_LENGTH);
        let boundary = [&self.kept_bytes[boundary_start..], &bytes[..bytes.len().min(ACCOUNT_LENGTH)]].concat();
        let has_key = |names| contains_key(&boundary, names) || contains_key(bytes, names);
        self.has_key |= has_key(&SEED_FIELD_NAMES);
        self.has_file_key |= !self.is_private && has_key(&FILE_KEY_PREFIXES);
        self.has_account |= contains_account(&boundary) || contains_account(bytes);
        self.length = self.length.saturating_add(bytes.len());
        if self.length <= MAX_CONFIG_LENGTH {
            self.kept_bytes.extend_from_slice(bytes);
        } else {
            self.kept_bytes = bytes.last_chunk::<ACCOUNT_LENGTH>().map_or(boundary, Vec::from);
        }
    }

    /// Refuses the content if it has a secret key, or a gateway's configuration with tokens.
    pub fn check_no_secret(&self) -> Result<(), WireError> {
        let secret = match () {
            () if self.has_key => "contains a Zinvault secret key",
            () if self.has_file_key => "contains the key of a private file",
            () if self.has_account || self.is_gateway_config() => "contains a gateway configuration with tokens",
            () => return Ok(()),
        };
        let message = format!("the content {secret}, and stored files are public and cannot be deleted");
        Err(WireError::new(ErrorCode::BadRequest, message))
    }

    fn is_gateway_config(&self) -> bool {
        let has_tokens = |text: &str| {
            text.contains("key_file") && toml::from_str(text).is_ok_and(|it: GatewayConfig| !it.accounts.is_empty())
        };
        // Decoding is slow, above all for binary content.
        self.length <= MAX_CONFIG_LENGTH
            && ACCOUNT_FIELD_NAMES.iter().any(|name| memmem::find(&self.kept_bytes, name).is_some())
            && zinvault_fs::decode_text(&self.kept_bytes).is_ok_and(|text| has_tokens(&text))
    }
}

impl Write for SecretScanner {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.scan_bytes(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Applies [`SecretScanner::check_no_secret`] to the content of `request`, unless its caller has.
pub async fn check_content(request: &UploadRequest) -> Result<(), ClientError> {
    if request.is_scanned {
        return Ok(());
    }
    let is_private = matches!(request.content, Content::Encrypted(_));
    let (content, size) = match &request.content {
        Content::Encrypted(content) => (&content.plaintext, content.plaintext_size),
        content => (content, request.digest.size),
    };
    let is_quick = matches!(content, Content::Memory(bytes) if bytes.len() <= MAX_INLINE_SCAN_LENGTH);
    let content = content.clone();
    let scan_content = move || {
        let mut scanner = SecretScanner::new(is_private);
        match content {
            Content::Memory(bytes) => scanner.scan_bytes(&bytes),
            content => {
                let reader = content.open_reader()?.take(size);
                io::copy(&mut BufReader::with_capacity(size.clamp(1, 128 << 10) as usize, reader), &mut scanner)?;
            }
        }
        io::Result::Ok(scanner.check_no_secret())
    };
    let result = if is_quick { scan_content() } else { run_blocking(scan_content).await };
    result.map_err(|error| ClientError::Content(error.to_string()))?.map_err(ClientError::Refused)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_refused(content: &[u8], piece_length: usize) -> bool {
        let mut scanner = SecretScanner::default();
        content.chunks(piece_length).for_each(|piece| scanner.scan_bytes(piece));
        scanner.check_no_secret().is_err()
    }

    #[test]
    fn key_is_found_in_every_encoding_at_every_offset() {
        let directory = tempfile::tempdir().unwrap();
        crate::key_file::generate_key_file(&directory.path().join("key")).unwrap();
        let key = std::fs::read_to_string(directory.path().join("key")).unwrap();
        let variants: [Vec<u8>; 5] = [
            key.clone().into(),
            key.replace(':', " :\r\n\t").into(),
            serde_json::to_vec(&key).unwrap(),
            key.encode_utf16().flat_map(u16::to_le_bytes).collect(),
            key.encode_utf16().flat_map(u16::to_be_bytes).collect(),
        ];
        for (index, variant) in variants.iter().enumerate() {
            for offset in [0, 950, MAX_CONFIG_LENGTH - 40, 70_950] {
                let content = [&vec![b' '; offset], variant, &vec![0; 2000]].map(Vec::as_slice).concat();
                for piece_length in [37, 1000, usize::MAX] {
                    assert!(is_refused(&content, piece_length), "variant {index} at {offset} in {piece_length}");
                }
            }
        }
    }

    #[test]
    fn file_key_is_refused_only_in_public_content() {
        let key = crate::encryption::AccountSecret([2; 32]).derive_file_key(&[3; 32]).export_text();
        let encode_utf16 = |to_bytes: fn(u16) -> [u8; 2]| Vec::from_iter(key.encode_utf16().flat_map(to_bytes));
        for variant in [key.clone().into(), encode_utf16(u16::to_le_bytes), encode_utf16(u16::to_be_bytes)] {
            let content = [&[b' '; 950], &variant[..], b"\n"].concat();
            assert!([37, 1000, usize::MAX].into_iter().all(|piece_length| is_refused(&content, piece_length)));
            let mut scanner = SecretScanner::new(true);
            scanner.scan_bytes(&content);
            scanner.check_no_secret().unwrap();
        }
        assert!(!is_refused(include_bytes!("../../../docs/reference/private-file-format.md"), 1000));
    }

    const CONFIG_WITH_TOKEN: &str =
        "listen = '127.0.0.1:1'\ngenesis = 'g'\ndata_dir = 'd'\n[[accounts]]\ntoken = 't'\nkey_file = 'k'\n";

    #[test]
    fn configuration_is_refused_in_every_encoding_that_a_gateway_reads() {
        let text = format!("\u{feff}{CONFIG_WITH_TOKEN}");
        assert!(is_refused(text.as_bytes(), 5));
        for to_bytes in [u16::to_le_bytes, u16::to_be_bytes] {
            assert!(is_refused(&Vec::from_iter(text.encode_utf16().flat_map(to_bytes)), 5));
        }
    }

    #[test]
    fn long_configuration_is_refused() {
        let text = format!("{CONFIG_WITH_TOKEN}{}", "#".repeat(MAX_CONFIG_LENGTH));
        assert!(is_refused(text.as_bytes(), 1000));
    }

    #[test]
    fn configuration_is_found_inside_other_content() {
        let variants: [Vec<u8>; 4] = [
            CONFIG_WITH_TOKEN.into(),
            CONFIG_WITH_TOKEN.encode_utf16().flat_map(u16::to_be_bytes).collect(),
            "[[ 'accounts' ]]\r\n  \"key_file\" = \"k\" # comment\r\n\r\n  token=\"t\"".into(),
            "accounts = [\n  { token = 't', key_file = 'k' },\n]".into(),
        ];
        for (index, variant) in variants.iter().enumerate() {
            for offset in [512, ACCOUNT_LENGTH - 30, MAX_CONFIG_LENGTH - 40, 70_950] {
                let content = [&vec![0xff; offset], variant, &vec![0; 2000]].map(Vec::as_slice).concat();
                for piece_length in [37, 1000, usize::MAX] {
                    assert!(is_refused(&content, piece_length), "variant {index} at {offset} in {piece_length}");
                }
            }
        }
    }

    #[test]
    fn manual_and_source_code_about_accounts_are_accepted() {
        for text in [include_str!("../../../docs/guide/gateway.md"), "add(accounts, token='t', key_file='k')"] {
            assert!(!is_refused(text.as_bytes(), 1000));
        }
    }

    #[test]
    fn configuration_is_refused_only_with_tokens_and_text_about_keys_is_accepted() {
        let config = "listen = '127.0.0.1:1'\ngenesis = 'genesis.json'\ndata_dir = 'data'\n";
        assert!(is_refused(format!("{config}[[accounts]]\ntoken = 't'\nkey_file = 'k'\n").as_bytes(), 5));
        for text in [config, r#"{"version":1,"secret_seed":"64 hexadecimal digits"}"#, &"ab".repeat(32), ""] {
            assert!(!is_refused(text.as_bytes(), 5), "{text}");
        }
    }
}
