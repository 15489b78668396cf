//! A temporary file that is open only during a write, so that slow uploads do not use up the file descriptors.

use std::fs::File;
use std::io::{self, Seek, SeekFrom, Write};

use tempfile::{NamedTempFile, TempPath};

/// Dropping it deletes the file. Every method blocks the thread.
pub(crate) struct GrowingFile {
    path: TempPath,
    position: u64,
}

impl GrowingFile {
    /// Closes `file`. Writing continues at its position, which may lie beyond its end.
    pub fn new(mut file: NamedTempFile) -> io::Result<Self> {
        Ok(Self { position: file.stream_position()?, path: file.into_temp_path() })
    }

    fn open_at_position(&self) -> io::Result<File> {
        let mut file = File::options().read(true).write(true).open(&self.path)?;
        file.seek(SeekFrom::Start(self.position)).map(|_| file)
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.open_at_position()?.write_all(bytes).map(|()| self.position += bytes.len() as u64)
    }

    pub fn into_open_file(self) -> io::Result<NamedTempFile> {
        Ok(NamedTempFile::from_parts(self.open_at_position()?, self.path))
    }
}
