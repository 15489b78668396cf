//! Reads around bad sectors, so that checksums handle them like any other damage.

use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

pub(crate) const PAGE_LENGTH: u64 = 4096;
const EIO: i32 = 5;

/// Returns whether `error` is what the read of a bad sector yields.
pub fn is_bad_sector(error: &io::Error) -> bool {
    error.raw_os_error() == Some(EIO)
}

/// Fills `buffer` from `offset` of `file`, whose path is `path`. Each page with a bad sector reads as zeros.
///
/// An outage of the whole device also yields `EIO`. That stays an error, because callers discard what looks damaged.
pub fn read_skipping_bad_sectors(path: &Path, file: &impl FileExt, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    read_pages(file, buffer, offset, || probe_device(crate::get_parent_directory(path)))
}

/// A page has a bad sector only if its read fails both before and after a successful `probe`.
fn read_pages(
    file: &impl FileExt,
    buffer: &mut [u8],
    offset: u64,
    probe: impl Fn() -> io::Result<()>,
) -> io::Result<()> {
    if file.read_exact_at(buffer, offset).is_ok() {
        return Ok(());
    }
    let (mut page_offset, mut remaining) = (offset, buffer);
    while !remaining.is_empty() {
        let page_length = ((PAGE_LENGTH - page_offset % PAGE_LENGTH) as usize).min(remaining.len());
        let (page, rest) = remaining.split_at_mut(page_length);
        if file.read_exact_at(page, page_offset).is_err() {
            // A full disk or a read-only directory says nothing about reads.
            probe().or_else(|error| if is_bad_sector(&error) { Err(error) } else { Ok(()) })?;
            match file.read_exact_at(page, page_offset) {
                Err(error) if is_bad_sector(&error) => page.fill(0),
                result => result?,
            }
        }
        (page_offset, remaining) = (page_offset + page_length as u64, rest);
    }
    Ok(())
}

/// Writes, syncs and reads one byte of an unnamed file in `directory`.
pub fn probe_device(directory: &Path) -> io::Result<()> {
    let file = tempfile::tempfile_in(directory)?;
    file.write_all_at(&[1], 0)?;
    crate::sync_data(&file)?;
    file.read_exact_at(&mut [0], 0)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// A file of ones, whose second page fails while `is_failing` holds.
    struct FaultyFile {
        is_failing: Cell<bool>,
    }

    impl FileExt for FaultyFile {
        fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
            if self.is_failing.get() && offset + buffer.len() as u64 > PAGE_LENGTH {
                return Err(io::Error::from_raw_os_error(EIO));
            }
            buffer.fill(1);
            Ok(buffer.len())
        }

        fn write_at(&self, _: &[u8], _: u64) -> io::Result<usize> {
            Err(io::ErrorKind::Unsupported.into())
        }
    }

    #[test]
    fn only_a_page_that_fails_on_a_working_device_reads_as_zeros() {
        let file = FaultyFile { is_failing: Cell::new(true) };
        let read_boundary = |probe: &dyn Fn() -> io::Result<()>| {
            let mut buffer = [9; 2];
            read_pages(&file, &mut buffer, PAGE_LENGTH - 1, probe).ok().map(|()| buffer)
        };
        assert_eq!(read_boundary(&|| Ok(())), Some([1, 0]));
        assert_eq!(read_boundary(&|| Err(io::Error::from_raw_os_error(EIO))), None);
        let end_outage = || {
            file.is_failing.set(false);
            Ok(())
        };
        assert_eq!(read_boundary(&end_outage), Some([1, 1]));
    }
}
