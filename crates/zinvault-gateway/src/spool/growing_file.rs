//! A temporary file that is open only during a write, so that slow uploads do not use up the file descriptors.

use std::fs::File;
use std::io::{self, Seek, SeekFrom, Write};

use tempfile::{NamedTempFile, TempPath};
use zinvault_fs::BackgroundSync;

/// Dropping it deletes the file. Every method blocks the thread.
pub(crate) struct GrowingFile {
    path: TempPath,
    position: u64,
    background_sync: Option<BackgroundSync>,
}

impl GrowingFile {
    /// Closes `file`. Writing continues at its position, which may lie beyond its end.
    pub fn new(mut file: NamedTempFile) -> io::Result<Self> {
        Ok(Self { position: file.stream_position()?, path: file.into_temp_path(), background_sync: None })
    }

    /// Makes later bytes reach the disk while further ones arrive, so that a final sync has little left to do.
    pub fn enable_background_sync(&mut self) {
        self.background_sync.get_or_insert_default();
    }

    fn open_at_position(&self) -> io::Result<File> {
        let mut file = File::options().read(true).write(true).open(&self.path)?;
        file.seek(SeekFrom::Start(self.position)).map(|_| file)
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        let mut file = self.open_at_position()?;
        file.write_all(bytes)?;
        self.position += bytes.len() as u64;
        self.background_sync.as_mut().map_or(Ok(()), |sync| sync.record_write(&file, bytes.len()))
    }

    /// Fails if a background sync has failed.
    pub fn into_open_file(mut self) -> io::Result<NamedTempFile> {
        self.background_sync.as_mut().map_or(Ok(()), BackgroundSync::join_sync)?;
        Ok(NamedTempFile::from_parts(self.open_at_position()?, self.path))
    }
}
