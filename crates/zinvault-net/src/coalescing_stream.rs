//! Joins the frames that Yamux writes in one poll into one Noise message, system call and TCP segment.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use futures::{AsyncRead, AsyncWrite};

/// Yamux flushes after every frame, but keeps writing while a flush is pending. So the first flush after a write
/// yields, and only one with no write since then reaches `inner`. No timer is involved.
pub(crate) struct CoalescingStream<S> {
    inner: S,
    has_recent_write: bool,
}

impl<S> CoalescingStream<S> {
    pub fn new(inner: S) -> Self {
        Self { inner, has_recent_write: false }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for CoalescingStream<S> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.inner).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for CoalescingStream<S> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &[u8]) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.inner).poll_write(context, buffer);
        self.has_recent_write = result.is_ready();
        result
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if std::mem::take(&mut self.has_recent_write) {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        Pin::new(&mut self.inner).poll_flush(context)
    }

    fn poll_close(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_close(context)
    }
}

#[cfg(test)]
mod tests {
    use futures::io::BufWriter;
    use futures::{AsyncWriteExt, FutureExt};

    use super::*;

    #[tokio::test]
    async fn flush_is_deferred_while_writes_follow_and_completes_without_further_input() {
        let mut stream = CoalescingStream::new(BufWriter::new(Vec::new()));
        for byte in 1..=3 {
            stream.write_all(&[byte]).await.unwrap();
            assert!(stream.flush().now_or_never().is_none());
        }
        assert!(stream.inner.get_ref().is_empty());
        stream.write_all(&[4]).await.unwrap();
        stream.flush().await.unwrap();
        assert_eq!(stream.inner.get_ref(), &[1, 2, 3, 4]);
    }
}
