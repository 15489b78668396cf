//! Keeps a slow or stalled reader of a server's log from stopping the server.
//!
//! `tracing-appender` has such a queue, but it drops the newest lines, which explain an exit, and limits no bytes.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// Above this, the oldest lines are dropped.
const MAX_QUEUED_BYTES: usize = 4 << 20;
/// The exit waits for the queued lines until the reader has taken none for this long.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
struct Lines {
    queued: VecDeque<Box<[u8]>>,
    queued_bytes: usize,
    dropped_count: u64,
    is_writing: bool,
}

impl Lines {
    fn pop_line(&mut self) -> Option<Box<[u8]>> {
        self.queued.pop_front().inspect(|line| self.queued_bytes -= line.len())
    }
}

#[derive(Default)]
struct Shared {
    lines: Mutex<Lines>,
    line_added: Condvar,
    line_written: Condvar,
}

/// Takes log lines without blocking. Each call of `write` must have one whole line.
#[derive(Clone)]
pub struct LogQueue(Arc<Shared>);

impl LogQueue {
    /// Queues `line`, which includes its newline.
    pub fn push_line(&self, line: &[u8]) {
        let mut lines = self.0.lines.lock();
        while lines.queued_bytes + line.len() > MAX_QUEUED_BYTES && lines.pop_line().is_some() {
            lines.dropped_count += 1;
        }
        lines.queued_bytes += line.len();
        lines.queued.push_back(line.into());
        self.0.line_added.notify_one();
    }

    fn write_lines(&self, mut output: impl Write) -> ! {
        let mut dropped_count = 0;
        loop {
            let mut lines = self.0.lines.lock();
            lines.is_writing = false;
            self.0.line_written.notify_all();
            self.0.line_added.wait_while(&mut lines, |lines| lines.queued.is_empty());
            let (line, is_drained) = (lines.pop_line().unwrap_or_default(), lines.queued.is_empty());
            dropped_count += std::mem::take(&mut lines.dropped_count);
            lines.is_writing = true;
            drop(lines);
            // A full disk or a closed pipe loses the line, and has no other effect.
            let _ = output.write_all(&line);
            if is_drained && dropped_count > 0 {
                tracing::warn!(line_count = std::mem::take(&mut dropped_count), "dropped log lines for a slow reader");
            }
        }
    }
}

impl Write for LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push_line(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Writes a [`LogQueue`] on a thread of its own. Dropping it waits for the queued lines, while their reader takes any.
pub struct LogWriter(LogQueue);

impl LogWriter {
    /// Starts the thread, which runs until the process exits.
    pub fn start(output: impl Write + Send + 'static) -> io::Result<Self> {
        let queue = LogQueue(Arc::default());
        let shared_queue = queue.clone();
        std::thread::Builder::new().name("log-writer".into()).spawn(move || shared_queue.write_lines(output))?;
        Ok(Self(queue))
    }

    /// Returns a handle that adds lines.
    pub fn clone_queue(&self) -> LogQueue {
        self.0.clone()
    }
}

impl Drop for LogWriter {
    fn drop(&mut self) {
        let Shared { lines, line_written, .. } = &*self.0.0;
        let mut lines = lines.lock();
        while (lines.is_writing || !lines.queued.is_empty())
            && !line_written.wait_for(&mut lines, FLUSH_TIMEOUT).timed_out()
        {}
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn stalled_reader_loses_only_old_lines_and_blocks_no_writer() {
        const LINE_COUNT: usize = 10_000;
        let (reader, pipe) = io::pipe().unwrap();
        let writer = LogWriter::start(pipe).unwrap();
        let queue = writer.clone_queue();
        (0..LINE_COUNT).for_each(|index| queue.push_line(format!("{index:0999}\n").as_bytes()));
        assert!(queue.0.lines.lock().queued_bytes <= MAX_QUEUED_BYTES);

        let read_indices = move || {
            let indices = BufReader::new(reader).lines().map(|line| line.unwrap().parse::<usize>().unwrap());
            Vec::from_iter(indices.take_while(|&index| index < LINE_COUNT - 1))
        };
        let reading = std::thread::spawn(read_indices);
        drop(writer);
        assert!(queue.0.lines.lock().queued.is_empty());
        let (indices, kept_count) = (reading.join().unwrap(), MAX_QUEUED_BYTES / 1_000);
        assert!(indices.is_sorted() && indices.len() < LINE_COUNT / 2);
        assert!(indices.ends_with(&Vec::from_iter(LINE_COUNT - kept_count..LINE_COUNT - 1)));
    }
}
