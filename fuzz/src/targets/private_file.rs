//! Private files and their exported keys.

use zinvault_encryption::{AccountSecret, FileCipher, FileKey, Trailer};

use super::Case;

const SECRET: AccountSecret = AccountSecret([1; 32]);
const SEED_SIZES: [usize; 3] = [0, 1500, 66_000];

fn generate_plaintext(size: usize) -> Vec<u8> {
    Vec::from_iter((0..size).map(|offset| (offset % 251) as u8))
}

fn encrypt_file(plaintext: &[u8]) -> (FileKey, Vec<u8>) {
    let key = SECRET.derive_file_key(blake3::hash(plaintext).as_bytes());
    let (file, _) = FileCipher::new(&key, plaintext.len() as u64).encrypt_blocks(0..u64::MAX, plaintext);
    (key, file)
}

pub fn list_cases() -> [Case; 3] {
    let build_seed =
        |size| [&[0, 0, 0, 0, 255, 255, 255, 255], &encrypt_file(&generate_plaintext(size)).1[..]].concat();
    [
        Case::new(SEED_SIZES.map(build_seed), check_file),
        Case::new([[&[1, 0, 0, 0, 9, 0, 0, 0], &b"plaintext"[..]].concat()], check_round_trip),
        Case::new([encrypt_file(b"").0.export_text().into_bytes()], check_key),
    ]
}

/// The first eight bytes are a range's start and end.
fn split_range(input: &[u8]) -> Option<(std::ops::Range<u64>, &[u8])> {
    let (start, rest) = input.split_first_chunk()?;
    let (end, rest) = rest.split_first_chunk()?;
    Some((u32::from_le_bytes(*start).into()..u32::from_le_bytes(*end).into(), rest))
}

fn decrypt_range(file: &[u8], range: std::ops::Range<u64>) -> Option<Vec<u8>> {
    let trailer = Trailer::parse(file.len() as u64, file)?;
    let cipher = FileCipher::open(&SECRET.recover_file_key(&trailer)?, &trailer).ok()?;
    cipher.decrypt_blocks(0..u64::MAX, file, range).ok()
}

fn select_range(plaintext: &[u8], range: std::ops::Range<u64>) -> &[u8] {
    plaintext.get(range.start as usize..plaintext.len().min(range.end as usize)).unwrap_or_default()
}

/// Whatever decrypts is that range of a seed's plaintext.
fn check_file(input: &[u8]) -> bool {
    let Some((range, file)) = split_range(input) else { return false };
    let Some(bytes) = decrypt_range(file, range.clone()) else { return false };
    assert!(SEED_SIZES.iter().any(|size| select_range(&generate_plaintext(*size), range.clone()) == bytes));
    true
}

fn check_round_trip(input: &[u8]) -> bool {
    let Some((range, plaintext)) = split_range(input) else { return false };
    assert_eq!(decrypt_range(&encrypt_file(plaintext).1, range.clone()).unwrap(), select_range(plaintext, range));
    true
}

fn check_key(input: &[u8]) -> bool {
    let text = String::from_utf8_lossy(input);
    text.parse::<FileKey>().inspect(|key| assert_eq!(key.export_text(), text.trim().to_lowercase())).is_ok()
}
