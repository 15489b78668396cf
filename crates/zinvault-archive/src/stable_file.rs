//! Hashes a local file only if it is fit to become public: complete, and without a secret.

use std::fs::File;
use std::io::{self, BufReader, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use zinvault_client::time::get_current_time_ms;
use zinvault_client::{FileDigest, FileHasher, FileVersion, SecretScanner};

/// By default, a file counts as complete once it has not changed for this long.
pub(super) const QUIET_PERIOD: Duration = Duration::from_secs(2);

struct Inspection(FileHasher, SecretScanner);

impl Write for Inspection {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.update(bytes);
        self.1.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.1.flush()
    }
}

/// Blocks the thread, for a new file until `quiet_period` has passed.
pub(super) fn hash_stable_file(
    path: &Path,
    quiet_period: Duration,
    is_private: bool,
) -> io::Result<(FileDigest, FileVersion)> {
    let (file, mut inspection) = (File::open(path)?, Inspection(FileHasher::default(), SecretScanner::new(is_private)));
    let metadata = file.metadata()?;
    io::copy(&mut BufReader::with_capacity(64 << 10, file), &mut inspection)?;
    inspection.1.check_no_secret().map_err(io::Error::other)?;

    let age_ms = get_current_time_ms() as i64 - (metadata.ctime() * 1000 + metadata.ctime_nsec() / 1_000_000);
    // A file server's clock may be far ahead, and then says nothing about the age.
    if Duration::from_millis(age_ms.unsigned_abs()) < quiet_period {
        std::thread::sleep(quiet_period - Duration::from_millis(age_ms.max(0).unsigned_abs()));
    }
    let version = FileVersion::from(&metadata);
    if version.is_outdated(path) {
        return Err(io::Error::other("it is still being written; store it when it is complete"));
    }
    Ok((inspection.0.finalize(), version))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_is_refused_while_its_writer_pauses_and_accepted_when_it_is_quiet() {
        let mut file = tempfile::NamedTempFile::new().unwrap();
        let path = file.path().to_owned();
        let hash_thread = std::thread::spawn(move || hash_stable_file(&path, QUIET_PERIOD, false));
        while !hash_thread.is_finished() {
            file.write_all(b"page").unwrap();
            std::thread::sleep(Duration::from_millis(300));
        }
        assert!(hash_thread.join().unwrap().unwrap_err().to_string().contains("still being written"));
        assert_eq!(
            hash_stable_file(file.path(), QUIET_PERIOD, false).unwrap().0,
            FileDigest::from_file(file.path()).unwrap()
        );
    }
}
