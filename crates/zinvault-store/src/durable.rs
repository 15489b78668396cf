//! File operations that fail with a [`crate::StoreError`], and checksummed frames for append-only logs.

use std::fs;
use std::io::{self, Read};
use std::path::Path;

use crate::{IoContext, StoreResult};

const CHECKSUM_LENGTH: usize = 8;

/// The bytes that [`append_frame`] puts before a payload: its length and its checksum.
pub const FRAME_HEADER_LENGTH: usize = 4 + CHECKSUM_LENGTH;

/// Makes the entries of the directory at `path` durable.
pub fn sync_directory(path: &Path) -> StoreResult<()> {
    zinvault_fs::sync_directory(path).with_path("sync directory", path)
}

/// Makes the creation, renaming or removal of `path` durable.
pub fn sync_parent_directory(path: &Path) -> StoreResult<()> {
    sync_directory(zinvault_fs::get_parent_directory(path))
}

/// Durably creates the directory at `path` and its missing ancestors.
pub fn create_directory(path: &Path) -> StoreResult<()> {
    zinvault_fs::create_directory(path).with_path("create directory", path)
}

/// Durably replaces the content of `path`. After a crash the file has either its old or its new content.
pub fn replace_file(path: &Path, content: &[u8]) -> StoreResult<()> {
    zinvault_fs::replace_single_writer_file(path, content).with_path("replace", path)
}

/// Reads the whole file at `path`, or returns `None` if it does not exist.
pub fn read_optional_file(path: &Path) -> StoreResult<Option<Vec<u8>>> {
    ignore_not_found(fs::read(path)).with_path("read", path)
}

/// Removes the file at `path` if it exists. The removal is not yet durable.
pub fn remove_optional_file(path: &Path) -> StoreResult<()> {
    ignore_not_found(fs::remove_file(path)).map(drop).with_path("remove", path)
}

/// Turns the error for a missing file into `None`.
pub fn ignore_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

/// Returns the bytes that this process may still write to the file system that holds `path`.
pub fn get_available_bytes(path: &Path) -> StoreResult<u64> {
    let statistics = rustix::fs::statvfs(path).map_err(io::Error::from).with_path("get the free space of", path)?;
    Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
}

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
/// fails its checksum, as the last frame of a log may be after a crash.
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

    #[test]
    fn replaced_file_has_the_new_content() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("a/b/value");
        assert_eq!(read_optional_file(&path).unwrap(), None);
        create_directory(path.parent().unwrap()).unwrap();
        replace_file(&path, b"old").unwrap();
        replace_file(&path, b"new").unwrap();
        assert_eq!(read_optional_file(&path).unwrap().unwrap(), b"new");
    }
}
