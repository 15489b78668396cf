//! Reads around bad sectors, so that checksums handle them like any other damage.

use std::io;
use std::os::unix::fs::FileExt;

pub(crate) const PAGE_LENGTH: u64 = 4096;
const EIO: i32 = 5;

/// Returns whether `error` is what the read of a bad sector yields.
pub fn is_bad_sector(error: &io::Error) -> bool {
    error.raw_os_error() == Some(EIO)
}

/// Fills `buffer` from `offset`, which is a multiple of 4 KiB. Each page with a bad sector reads as zeros.
pub fn read_skipping_bad_sectors(file: &impl FileExt, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    if file.read_exact_at(buffer, offset).is_ok() {
        return Ok(());
    }
    for (page_index, page) in (0..).zip(buffer.chunks_mut(PAGE_LENGTH as usize)) {
        match file.read_exact_at(page, offset + page_index * PAGE_LENGTH) {
            Err(error) if is_bad_sector(&error) => page.fill(0),
            result => result?,
        }
    }
    Ok(())
}
