//! A byte stream whose reads lag by a fixed delay and stall while the link is cut.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures::{AsyncRead, AsyncWrite};
use tokio::time::{Instant, Sleep};

use super::{FaultInjector, PARTITION_POLL_INTERVAL};

/// The most bytes in flight on one link. At a delay of 2 s it still allows 128 MB/s.
const MAX_BUFFERED_BYTES: usize = 256 << 20;

pub(crate) struct DelayedStream<S> {
    inner: S,
    injector: Arc<FaultInjector>,
    peer_index: u32,
    delay: Duration,
    /// Received bytes with their delivery time. An empty segment is the end of the stream.
    segments: VecDeque<(Instant, Bytes)>,
    buffered_bytes: usize,
    timer: Pin<Box<Sleep>>,
}

impl<S: AsyncRead + Unpin> DelayedStream<S> {
    pub(super) fn new(inner: S, injector: Arc<FaultInjector>, peer_index: u32) -> Self {
        let delay = injector.config.compute_link_delay(peer_index);
        let timer = Box::pin(tokio::time::sleep(Duration::ZERO));
        Self { inner, injector, peer_index, delay, segments: VecDeque::new(), buffered_bytes: 0, timer }
    }

    /// Moves all available bytes into `segments`, so that each is stamped on arrival.
    fn receive_segments(&mut self, context: &mut Context<'_>, scratch: &mut [u8]) {
        while self.buffered_bytes < MAX_BUFFERED_BYTES
            && self.segments.back().is_none_or(|(_, segment)| !segment.is_empty())
            && let Poll::Ready(result) = Pin::new(&mut self.inner).poll_read(context, scratch)
        {
            let length = result.unwrap_or(0);
            self.buffered_bytes += length;
            self.segments.push_back((Instant::now() + self.delay, Bytes::copy_from_slice(&scratch[..length])));
        }
    }

    fn poll_deadline(&mut self, context: &mut Context<'_>, deadline: Instant) -> Poll<()> {
        if self.timer.deadline() != deadline {
            self.timer.as_mut().reset(deadline);
        }
        self.timer.as_mut().poll(context)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for DelayedStream<S> {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        while this.injector.is_cut_from(this.peer_index) {
            ready!(this.poll_deadline(context, Instant::now() + PARTITION_POLL_INTERVAL));
        }
        if this.delay.is_zero() || buffer.is_empty() {
            return Pin::new(&mut this.inner).poll_read(context, buffer);
        }
        this.receive_segments(context, buffer);
        let Some(&(delivery_time, _)) = this.segments.front() else {
            return Poll::Pending;
        };
        if delivery_time > Instant::now() {
            ready!(this.poll_deadline(context, delivery_time));
        }
        let segment = &mut this.segments[0].1;
        let length = segment.len().min(buffer.len());
        segment.copy_to_slice(&mut buffer[..length]);
        if length > 0 && segment.is_empty() {
            this.segments.pop_front();
        }
        this.buffered_bytes -= length;
        Poll::Ready(Ok(length))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for DelayedStream<S> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.inner).poll_write(context, buffer)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_flush(context)
    }

    fn poll_close(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_close(context)
    }
}
