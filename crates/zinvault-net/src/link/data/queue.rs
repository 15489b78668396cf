//! The frames that wait for a data connection.

use std::collections::VecDeque;

use super::FrameKind;
use crate::link::frame::{FrameSender, QueuedFrame};

pub(super) struct DataFrame {
    pub kind: FrameKind,
    pub frame: QueuedFrame,
    /// The stream of the control connection that takes the frame if no data connection can be opened.
    pub fallback: FrameSender,
}

/// Serves the kind that has had the fewest bytes written, so each kind gets an equal share. The frames' permits bound it.
#[derive(Default)]
pub(super) struct FairQueue {
    /// The kinds that have frames.
    kinds: Vec<KindQueue>,
    /// The `served_bytes` at which the last frame was served. A kind that was idle starts here, without a credit.
    virtual_time: u64,
    byte_count: usize,
}

struct KindQueue {
    kind: FrameKind,
    served_bytes: u64,
    frames: VecDeque<DataFrame>,
}

impl FairQueue {
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn push(&mut self, frame: DataFrame) {
        self.byte_count += frame.frame.body.len();
        match self.kinds.iter_mut().find(|queue| queue.kind == frame.kind) {
            Some(queue) => queue.frames.push_back(frame),
            None => {
                self.kinds.push(KindQueue { kind: frame.kind, served_bytes: self.virtual_time, frames: [frame].into() })
            }
        }
    }

    pub fn pop(&mut self) -> Option<DataFrame> {
        let waiting_kinds = self.kinds.iter_mut().filter(|queue| !queue.frames.is_empty());
        let queue = waiting_kinds.min_by_key(|queue| queue.served_bytes)?;
        let frame = queue.frames.pop_front()?;
        self.virtual_time = queue.served_bytes;
        queue.served_bytes += frame.frame.body.len() as u64;
        self.byte_count -= frame.frame.body.len();
        // An empty kind stays until the others have caught up, or one frame at a time would always be served first.
        self.kinds.retain(|queue| !queue.frames.is_empty() || queue.served_bytes > self.virtual_time);
        Some(frame)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Protocol;
    use crate::link::frame::FrameOutbox;

    #[tokio::test]
    async fn kinds_share_bytes_equally_whatever_their_frame_length_and_arrival() {
        let (outbox, _frames) = FrameOutbox::new();
        let mut queue = FairQueue::default();
        let (long_kind, short_kind) = (FrameKind::Response(Protocol::Replica), FrameKind::Request(Protocol::Ingest));
        let push_frames = async |queue: &mut FairQueue, kind, length: usize, count: u64| {
            for tag in 0..count {
                let frame = outbox.reserve_frame(tag, vec![0; length].into()).await;
                queue.push(DataFrame { kind, frame, fallback: outbox.frames.clone() });
            }
        };
        push_frames(&mut queue, long_kind, 3000, 5).await;
        (0..2).for_each(|_| drop(queue.pop()));
        push_frames(&mut queue, short_kind, 1000, 7).await;
        assert_eq!(queue.get_byte_count(), 16_000);
        let order =
            Vec::from_iter(std::iter::from_fn(|| queue.pop()).map(|it| (it.frame.body.len() / 1000, it.frame.tag)));
        assert_eq!(order, [(1, 0), (1, 1), (1, 2), (3, 2), (1, 3), (1, 4), (1, 5), (3, 3), (1, 6), (3, 4)]);
        assert_eq!(queue.get_byte_count(), 0);
    }
}
