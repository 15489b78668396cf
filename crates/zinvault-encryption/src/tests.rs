use std::ops::Range;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;

const SECRET: AccountSecret = AccountSecret([1; 32]);

fn generate_plaintext(size: u64) -> Vec<u8> {
    Vec::from_iter((0..size).map(|offset| (offset % 251) as u8))
}

fn encrypt_file(secret: &AccountSecret, plaintext: &[u8]) -> (FileKey, Vec<u8>) {
    let key = secret.derive_file_key(blake3::hash(plaintext).as_bytes());
    let cipher = FileCipher::new(&key, plaintext.len() as u64);
    let encrypt_block = |index: u64| {
        let Range { start, end } = cipher.get_plaintext_range(index..index + 1);
        cipher.encrypt_blocks(index..index + 1, &plaintext[start as usize..end as usize]).0
    };
    let file = Vec::from_iter((0..cipher.stored_size().div_ceil(BLOCK_LENGTH as u64)).map(encrypt_block)).concat();
    assert!(cipher.encrypt_blocks(0..u64::MAX, plaintext).0 == file);
    (key, file)
}

fn decrypt_range(key: &FileKey, file: &[u8], range: Range<u64>) -> Result<Vec<u8>, DecryptionError> {
    let trailer = Trailer::parse(file.len() as u64, file).ok_or(DecryptionError::InvalidCiphertext)?;
    let cipher = FileCipher::open(key, &trailer)?;
    let pieces = (0..).step_by(3).zip(file.chunks(3 * BLOCK_LENGTH));
    let parts = pieces.map(|(index, bytes)| cipher.decrypt_blocks(index..index + 3, bytes, range.clone()));
    Ok(parts.collect::<Result<Vec<_>, _>>()?.concat())
}

#[test]
fn sizes_at_every_boundary_round_trip() {
    for boundary in [1, 1008, 65_520, 2 * 65_520, 3 * 65_520, 16 * 65_520, 1 << 20] {
        for size in boundary - 1..=boundary + 1 {
            let plaintext = generate_plaintext(size);
            let (_, file) = encrypt_file(&SECRET, &plaintext);
            assert_eq!(file.len() as u64, compute_stored_size(size));
            let key = SECRET.recover_file_key(&Trailer::parse(file.len() as u64, &file).unwrap()).unwrap();
            assert!(decrypt_range(&key, &file, 0..u64::MAX).unwrap() == plaintext, "{size} bytes");
        }
    }
}

#[test]
fn manual_has_the_test_vectors() {
    for size in [0, 1_048_321] {
        let (key, file) = encrypt_file(&SECRET, &generate_plaintext(size));
        let row = format!("| {size} | {} | `{}` | `{}` |", file.len(), blake3::hash(&file), key.export_text());
        assert!(include_str!("../../../docs/reference/private-file-format.md").contains(&row), "{row}");
    }
}

#[test]
fn other_account_or_content_shares_no_block_or_key() {
    let plaintext = generate_plaintext(200_000);
    let (key, file) = encrypt_file(&SECRET, &plaintext);
    assert!(encrypt_file(&SECRET, &plaintext).1 == file);
    let other_secret = AccountSecret([2; 32]);
    assert!(other_secret.recover_file_key(&Trailer::parse(file.len() as u64, &file).unwrap()).is_none());
    for (other_key, other_file) in
        [encrypt_file(&other_secret, &plaintext), encrypt_file(&SECRET, &plaintext[..199_999])]
    {
        assert_eq!(other_file.len(), file.len());
        let before_magic = ..file.len() - 16;
        assert!(file[before_magic].chunks(8).zip(other_file.chunks(8)).all(|(left, right)| left != right));
        assert_eq!(decrypt_range(&other_key, &file, 0..1), Err(DecryptionError::WrongKey));
        assert_eq!(decrypt_range(&key, &other_file, 0..1), Err(DecryptionError::WrongKey));
    }
}

#[test]
fn altered_reordered_or_truncated_file_is_refused() {
    let (key, file) = encrypt_file(&SECRET, &generate_plaintext(200_000));
    let (body, trailer) = file.split_at(file.len() - TRAILER_LENGTH);
    let mut variants = vec![
        [&body[1 << 16..2 << 16], &body[..1 << 16], &body[2 << 16..], trailer].concat(),
        [&body[..3 << 16], trailer].concat(),
        [&body[..body.len() - 4096], trailer].concat(),
        [body, &[0; 4096], trailer].concat(),
    ];
    for offset in [0, 65_535, 65_536, 199_999, body.len() - 1].into_iter().chain(body.len()..file.len()) {
        variants.push(file.clone());
        variants.last_mut().unwrap()[offset] ^= 1;
    }
    for (index, variant) in variants.iter().enumerate() {
        assert!(decrypt_range(&key, variant, 0..u64::MAX).is_err(), "variant {index}");
    }
}

#[test]
fn tag_hash_changes_with_any_block() {
    let (cipher, mut plaintext) =
        (FileCipher::new(&SECRET.derive_file_key(&[0; 32]), 200_000), generate_plaintext(200_000));
    let mut tags = vec![cipher.encrypt_blocks(0..4, &plaintext).1];
    // The second change equals the first one, in the next block, so an XOR of the tags would miss it.
    for offset in [7, 65_520 + 7, 199_999] {
        plaintext[offset] ^= 1;
        let tag = cipher.encrypt_blocks(0..4, &plaintext).1;
        assert!(!tags.contains(&tag), "offset {offset}");
        tags.push(tag);
    }
}

#[test]
fn key_is_exported_only_on_request() {
    let (key, file) = encrypt_file(&SECRET, b"sealed");
    let text = key.export_text();
    assert_eq!(decrypt_range(&format!(" {text}\r\n").parse().unwrap(), &file, 0..6).unwrap(), b"sealed");
    for invalid_text in [&text[1..], &text[..text.len() - 1], &format!("{text}0"), ""] {
        assert!(invalid_text.parse::<FileKey>().is_err());
    }
    assert_eq!(format!("{key:?} {SECRET:?}"), "FileKey { .. } AccountSecret { .. }");
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn any_range_has_the_plaintext_bytes(size in 0..2_300_000u64, start in 0..2_400_000u64, length in 0..1_200_000u64) {
        let plaintext = generate_plaintext(size);
        let (key, file) = encrypt_file(&SECRET, &plaintext);
        let expected = &plaintext[start.min(size) as usize..(start + length).min(size) as usize];
        prop_assert!(decrypt_range(&key, &file, start..start + length).unwrap() == expected);
    }

    #[test]
    fn stored_size_is_shared_by_a_thousand_sizes_and_adds_little(exponent in 0..46u32, random_bits: u64) {
        let size = random_bits % (2 << exponent);
        let stored_size = compute_stored_size(size);
        prop_assert!(is_possible_stored_size(stored_size) && !is_possible_stored_size(stored_size - 104));
        prop_assert!(size < stored_size && stored_size <= size + size / 16 + 1200);
        let neighbors = size.saturating_sub(1024)..size + 1024;
        prop_assert!(neighbors.filter(|size| compute_stored_size(*size) == stored_size).count() >= 1008);
    }
}
