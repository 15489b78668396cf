//! Group commit for small files: the writes that arrive while one group is written form the next group.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use zinvault_fs::{FileWrite, write_file_group};

/// Bounds the open files of a writer.
pub(super) const MAX_GROUP_LENGTH: usize = 256;

type Request = (FileWrite, oneshot::Sender<io::Result<()>>);

#[derive(Default)]
struct Queue {
    requests: VecDeque<Request>,
    has_writer_thread: bool,
}

/// Uses one blocking thread while it has requests. Its callers bound the queue by limiting their concurrent writes.
#[derive(Clone, Default)]
pub(super) struct GroupWriter(Arc<Mutex<Queue>>);

impl GroupWriter {
    /// Returns once the file is durable. An idle writer starts at once.
    pub async fn write_file(&self, write: FileWrite) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel();
        let has_writer_thread = {
            let mut queue = self.0.lock();
            queue.requests.push_back((write, sender));
            std::mem::replace(&mut queue.has_writer_thread, true)
        };
        if !has_writer_thread {
            let writer = self.clone();
            tokio::task::spawn_blocking(move || writer.drain_queue());
        }
        receiver.await.map_err(|_| io::Error::other("the writer thread has stopped"))?
    }

    fn drain_queue(&self) {
        while let Some(group) = self.take_group() {
            let (writes, senders): (Vec<_>, Vec<_>) = group.into_iter().unzip();
            for (sender, result) in senders.into_iter().zip(write_file_group(&writes)) {
                // The caller may have been cancelled.
                let _ = sender.send(result);
            }
        }
    }

    /// After `None`, the next request starts another thread.
    fn take_group(&self) -> Option<Vec<Request>> {
        let mut queue = self.0.lock();
        let length = queue.requests.len().min(zinvault_config::fit_to_file_limit(MAX_GROUP_LENGTH, 8));
        queue.has_writer_thread = length > 0;
        queue.has_writer_thread.then(|| queue.requests.drain(..length).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn each_caller_gets_its_own_result_across_groups() {
        let (directory, writer) = (tempfile::tempdir().unwrap(), GroupWriter::default());
        let write_file = |index: usize| {
            let path = directory.path().join(index.to_string());
            writer.write_file(FileWrite { path, content: Vec::new(), may_replace: false, modified_time: None })
        };
        let (existing_index, file_count) = (7, MAX_GROUP_LENGTH + 50);
        write_file(existing_index).await.unwrap();
        for (index, result) in futures::future::join_all((0..file_count).map(write_file)).await.iter().enumerate() {
            assert_eq!(result.is_err(), index == existing_index, "file {index}: {result:?}");
        }
        assert_eq!(directory.path().read_dir().unwrap().count(), file_count);
    }
}
