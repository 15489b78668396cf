//! The unit of sealing.

/// The length of a chunk in bytes. It equals BLAKE3's leaf length, so every chunk is provable against the file id.
pub const CHUNK_LENGTH: usize = blake3::CHUNK_LEN;

/// One chunk, either sealed or as plaintext padded with zeros.
pub type Chunk = [u8; CHUNK_LENGTH];

/// Returns the number of chunks of a file of `file_size` bytes. An empty file has one.
pub fn count_chunks(file_size: u64) -> u64 {
    file_size.div_ceil(CHUNK_LENGTH as u64).max(1)
}

/// Copies `plaintext` into at least one chunk and pads the last chunk with zeros.
pub fn pad_to_chunks(plaintext: &[u8]) -> Vec<Chunk> {
    let mut chunks = vec![[0; CHUNK_LENGTH]; count_chunks(plaintext.len() as u64) as usize];
    chunks.as_flattened_mut()[..plaintext.len()].copy_from_slice(plaintext);
    chunks
}
