//! A byte stream that shares its node's emulated link rate with the node's other connections.

use std::io;
use std::num::NonZeroU64;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::{AsyncRead, AsyncWrite};
use parking_lot::Mutex;
use tokio::time::{Instant, Sleep};

/// A connection transfers this long before the next one has its turn.
const TURN_DURATION: Duration = Duration::from_millis(2);
const MIN_TURN_LENGTH: usize = 1500;
/// An idle link accumulates this much time, which makes up for timers that fire late.
const MAX_BURST_DURATION: Duration = Duration::from_millis(10);

/// A node's access link. It has the same rate in each direction.
#[derive(Default)]
pub(super) struct AccessLink {
    /// Zero for no limit.
    bytes_per_second: AtomicU64,
    /// When each direction has carried all bytes so far.
    idle_times: [Mutex<Option<Instant>>; 2],
}

#[derive(Clone, Copy)]
enum Direction {
    Inbound,
    Outbound,
}

impl AccessLink {
    pub fn set_rate(&self, bytes_per_second: Option<NonZeroU64>) {
        self.bytes_per_second.store(bytes_per_second.map_or(0, NonZeroU64::get), Ordering::Relaxed);
    }

    /// Occupies `direction` for `duration` after its earlier bytes, and returns when that ends.
    fn reserve_time(&self, direction: Direction, duration: Duration) -> Instant {
        let (mut idle_time, now) = (self.idle_times[direction as usize].lock(), Instant::now());
        let start = idle_time.map_or(now, |time| time.max(now - MAX_BURST_DURATION));
        *idle_time.insert(start + duration)
    }
}

/// After each read or write, pauses that direction until the link has carried the bytes. Connections thus take turns.
pub(crate) struct PacedStream<S> {
    inner: S,
    link: Arc<AccessLink>,
    pauses: [Option<Pin<Box<Sleep>>>; 2],
}

impl<S: Unpin> PacedStream<S> {
    pub(super) fn new(inner: S, link: Arc<AccessLink>) -> Self {
        Self { inner, link, pauses: [None, None] }
    }

    /// Calls `transfer` with the length that it may transfer, which is at most `length`.
    fn poll_transfer(
        &mut self,
        context: &mut Context<'_>,
        direction: Direction,
        length: usize,
        transfer: impl FnOnce(Pin<&mut S>, &mut Context<'_>, usize) -> Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        let rate = self.link.bytes_per_second.load(Ordering::Relaxed) as f64;
        if rate == 0.0 {
            return transfer(Pin::new(&mut self.inner), context, length);
        }
        let pause = &mut self.pauses[direction as usize];
        if let Some(sleep) = pause {
            ready!(sleep.as_mut().poll(context));
        }
        let turn_length = ((rate * TURN_DURATION.as_secs_f64()) as usize).max(MIN_TURN_LENGTH);
        let length = ready!(transfer(Pin::new(&mut self.inner), context, length.min(turn_length)))?;
        let end = self.link.reserve_time(direction, Duration::from_secs_f64(length as f64 / rate));
        *pause = (end > Instant::now()).then(|| Box::pin(tokio::time::sleep_until(end)));
        Poll::Ready(Ok(length))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for PacedStream<S> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        self.poll_transfer(context, Direction::Inbound, buffer.len(), |inner, context, length| {
            inner.poll_read(context, &mut buffer[..length])
        })
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for PacedStream<S> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_transfer(context, Direction::Outbound, buffer.len(), |inner, context, length| {
            inner.poll_write(context, &buffer[..length])
        })
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_flush(context)
    }

    fn poll_close(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_close(context)
    }
}

#[cfg(test)]
mod tests {
    use futures::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn connections_share_each_direction_equally_until_the_limit_is_lifted() {
        let link = Arc::new(AccessLink::default());
        link.set_rate(NonZeroU64::new(1_000_000));
        let started_at = Instant::now();
        let write_bytes = async |length| {
            PacedStream::new(futures::io::sink(), link.clone()).write_all(&vec![0; length]).await.unwrap();
            started_at.elapsed().as_secs_f64().round()
        };
        let read_bytes = async |length| {
            PacedStream::new(futures::io::repeat(0), link.clone()).read_exact(&mut vec![0; length]).await.unwrap();
            started_at.elapsed().as_secs_f64().round()
        };
        let durations_s = tokio::join!(write_bytes(1_000_000), write_bytes(3_000_000), read_bytes(3_000_000));
        assert_eq!(durations_s, (2.0, 4.0, 3.0));
        link.set_rate(None);
        assert_eq!(write_bytes(9_000_000).await, 4.0);
    }
}
