//! The access log: one JSON object a line. No request waits for its file.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use prometheus_client::metrics::counter::Counter;
use serde::Serialize;
use zinvault_client::config::GatewayConfig;

/// Further lines are dropped.
const MAX_QUEUED_BYTES: usize = 8 << 20;
/// The lines of this time share one write.
const WRITE_INTERVAL: Duration = Duration::from_millis(100);
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Queue {
    lines: String,
    is_closed: bool,
    has_writer: bool,
}

#[derive(Default)]
struct Shared {
    is_enabled: bool,
    queue: Mutex<Queue>,
    changed: Condvar,
    dropped_lines: Counter,
}

pub(crate) struct AccessLog(Arc<Shared>);

/// The file is opened for each write, so another program may rename or delete it.
fn open_file(path: &Path) -> io::Result<File> {
    File::options().append(true).create(true).mode(0o600).open(path)
}

fn append_lines(path: &Path, max_bytes: u64, lines: &str) -> io::Result<()> {
    let is_full = |size: u64| size > 0 && size + lines.len() as u64 > max_bytes;
    if path.symlink_metadata().is_ok_and(|metadata| metadata.is_file() && is_full(metadata.len())) {
        let mut previous_path = path.as_os_str().to_owned();
        previous_path.push(".1");
        std::fs::rename(path, previous_path)?;
    }
    open_file(path)?.write_all(lines.as_bytes())
}

/// JSON leaves these unescaped, but they control terminals, end lines or reverse the direction of text.
fn needs_escape(character: char) -> bool {
    character.is_control() || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

fn format_line(record: &impl Serialize) -> String {
    let mut line = serde_json::to_string(record).expect("a record has only strings and numbers");
    if !line.is_ascii() || line.contains('\x7f') {
        let escape = |it| if needs_escape(it) { format!("\\u{:04x}", u32::from(it)) } else { it.into() };
        line = line.chars().map(escape).collect();
    }
    line + "\n"
}

impl Shared {
    fn write_lines(&self, path: &Path, max_bytes: u64) {
        let (mut has_failed, mut queue) = (false, self.queue.lock());
        while !queue.is_closed || !queue.lines.is_empty() {
            self.changed.wait_while(&mut queue, |queue| queue.lines.is_empty() && !queue.is_closed);
            let (lines, is_closed) = (std::mem::take(&mut queue.lines), queue.is_closed);
            drop(queue);
            let result = if lines.is_empty() { Ok(()) } else { append_lines(path, max_bytes, &lines) };
            if let Err(error) = &result {
                self.dropped_lines.inc_by(lines.lines().count() as u64);
                if !has_failed {
                    tracing::warn!(%error, path = %path.display(), "cannot write the access log");
                }
            }
            has_failed = result.is_err();
            if !is_closed {
                std::thread::sleep(WRITE_INTERVAL);
            }
            queue = self.queue.lock();
        }
        queue.has_writer = false;
        self.changed.notify_all();
    }
}

impl AccessLog {
    pub fn get_path(config: &GatewayConfig) -> PathBuf {
        config.access_log.path.clone().unwrap_or_else(|| config.data_dir.join("access.log"))
    }

    /// Starts the thread that appends to `path`. With a `max_bytes` of 0 it logs nothing.
    pub fn start(path: PathBuf, max_bytes: u64) -> io::Result<Self> {
        let shared = Arc::new(Shared { is_enabled: max_bytes > 0, ..Shared::default() });
        if shared.is_enabled {
            // Opening a pipe would wait for its reader.
            if path.metadata().ok().is_none_or(|metadata| metadata.is_file() || metadata.is_dir()) {
                open_file(&path)?;
            }
            shared.queue.lock().has_writer = true;
            let shared = shared.clone();
            std::thread::Builder::new()
                .name("access-log".into())
                .spawn(move || shared.write_lines(&path, max_bytes))?;
        }
        Ok(Self(shared))
    }

    pub fn get_dropped_lines(&self) -> &Counter {
        &self.0.dropped_lines
    }

    /// Queues a line without waiting.
    pub fn push_record(&self, record: &impl Serialize) {
        if !self.0.is_enabled {
            return;
        }
        let (line, mut queue) = (format_line(record), self.0.queue.lock());
        if queue.lines.len() + line.len() > MAX_QUEUED_BYTES {
            self.0.dropped_lines.inc();
        } else if queue.has_writer {
            queue.lines += &line;
            self.0.changed.notify_all();
        }
    }

    /// Ends the thread, and waits a short time for the queued lines. Blocks the thread.
    pub fn close_log(&self) {
        let mut queue = self.0.queue.lock();
        queue.is_closed = true;
        self.0.changed.notify_all();
        self.0.changed.wait_while_for(&mut queue, |queue| queue.has_writer, FLUSH_TIMEOUT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn user_text_stays_one_printable_line() {
        let text = "a\n\"\u{1b}[2J\u{7f}\u{9b}\u{2028}\u{202e}ü";
        let line = format_line(&text);
        assert!(!line.trim_end().contains(needs_escape) && line.contains('ü'), "{line}");
        assert_eq!(serde_json::from_str::<String>(&line).unwrap(), text);
    }

    #[test]
    fn full_file_replaces_the_previous_one() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("log");
        ["1\n", "2\n", "3\n", "4\n", "5\n"].into_iter().for_each(|line| append_lines(&path, 4, line).unwrap());
        let contents = ["log.1", "log"].map(|name| std::fs::read_to_string(directory.path().join(name)).unwrap());
        assert_eq!(contents, ["3\n4\n", "5\n"]);
    }

    #[test]
    fn stalled_reader_blocks_no_request_and_each_lost_line_is_counted() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("pipe");
        assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
        let (log, text) = (AccessLog::start(path.clone(), 1).unwrap(), "a".repeat(1 << 20));
        (0..20).for_each(|_| log.push_record(&text));
        let kept_count = 20 - log.get_dropped_lines().get() as usize;
        assert!((7..=14).contains(&kept_count), "{kept_count}");
        // A reader that also writes sees no end of the file between two batches.
        let pipe = io::BufReader::new(File::options().read(true).write(true).open(path).unwrap());
        assert!(io::BufRead::lines(pipe).take(kept_count).all(|line| line.unwrap().len() == text.len() + 2));
        assert!(log.0.queue.lock().lines.is_empty());
        log.close_log();
    }
}
