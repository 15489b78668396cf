//! A socket that adds its traffic to the network's statistics.

use std::collections::VecDeque;
use std::io::{self, Read};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll};

use futures::{AsyncRead, AsyncWrite};

use crate::network::Shared;

pub(crate) struct CountedStream<S> {
    pub inner: S,
    /// Bytes that were read and put back.
    pub unread_bytes: VecDeque<u8>,
    pub shared: Arc<Shared>,
}

fn count_bytes(result: Poll<io::Result<usize>>, counter: &AtomicU64) -> Poll<io::Result<usize>> {
    if let Poll::Ready(Ok(length)) = result {
        counter.fetch_add(length as u64, Ordering::Relaxed);
    }
    result
}

impl<S: AsyncRead + Unpin> AsyncRead for CountedStream<S> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        if !self.unread_bytes.is_empty() {
            return Poll::Ready(self.unread_bytes.read(buffer));
        }
        count_bytes(Pin::new(&mut self.inner).poll_read(context, buffer), &self.shared.statistics.received_bytes)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for CountedStream<S> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &[u8]) -> Poll<io::Result<usize>> {
        count_bytes(Pin::new(&mut self.inner).poll_write(context, buffer), &self.shared.statistics.sent_bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_flush(context)
    }

    fn poll_close(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_close(context)
    }
}
