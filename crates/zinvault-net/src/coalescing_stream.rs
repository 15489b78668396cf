//! Joins the frames that Yamux writes in one poll into one Noise message, system call and TCP segment.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use futures::{AsyncRead, AsyncWrite};
use libp2p::core::upgrade::{InboundConnectionUpgrade, OutboundConnectionUpgrade, UpgradeInfo};

/// Yamux flushes after every frame, but keeps writing while a flush is pending. So the first flush after a write
/// yields, and only one with no write since then reaches `inner`. No timer is involved.
pub(crate) struct CoalescingStream<S> {
    inner: S,
    has_recent_write: bool,
}

impl<S> CoalescingStream<S> {
    fn new(inner: S) -> Self {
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

/// A multiplexer that runs on a [`CoalescingStream`].
#[derive(Clone)]
pub(crate) struct CoalescingUpgrade<U>(pub U);

impl<U: UpgradeInfo> UpgradeInfo for CoalescingUpgrade<U> {
    type Info = U::Info;
    type InfoIter = U::InfoIter;

    fn protocol_info(&self) -> Self::InfoIter {
        self.0.protocol_info()
    }
}

impl<S, U: InboundConnectionUpgrade<CoalescingStream<S>>> InboundConnectionUpgrade<S> for CoalescingUpgrade<U> {
    type Output = U::Output;
    type Error = U::Error;
    type Future = U::Future;

    fn upgrade_inbound(self, stream: S, info: Self::Info) -> Self::Future {
        self.0.upgrade_inbound(CoalescingStream::new(stream), info)
    }
}

impl<S, U: OutboundConnectionUpgrade<CoalescingStream<S>>> OutboundConnectionUpgrade<S> for CoalescingUpgrade<U> {
    type Output = U::Output;
    type Error = U::Error;
    type Future = U::Future;

    fn upgrade_outbound(self, stream: S, info: Self::Info) -> Self::Future {
        self.0.upgrade_outbound(CoalescingStream::new(stream), info)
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
