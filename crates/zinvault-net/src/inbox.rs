//! A bounded queue that serves its senders in turn.

use std::collections::{HashMap, VecDeque};

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use zinvault_ledger::crypto::PublicKey;

use crate::MAX_BODY_LENGTH;

/// Added to each item's length, so that the byte limits also bound the item count.
const ITEM_OVERHEAD_BYTES: usize = 1024;
/// A peer's further items are dropped above this.
const MAX_PEER_BYTES: usize = 4 * MAX_BODY_LENGTH;
/// Above this, only peers below an equal share may add items.
const MAX_TOTAL_BYTES: usize = 8 * MAX_BODY_LENGTH;

/// Keeps each peer's items in order, and alternates between peers.
pub(crate) struct Inbox<T> {
    queues: Mutex<Queues<T>>,
    item_count: Semaphore,
}

struct Queues<T> {
    by_peer: HashMap<PublicKey, PeerQueue<T>>,
    /// The keys of `by_peer`, next to be served first.
    service_order: VecDeque<PublicKey>,
    byte_count: usize,
}

struct PeerQueue<T> {
    items: VecDeque<(usize, T)>,
    byte_count: usize,
}

impl<T> Default for Inbox<T> {
    fn default() -> Self {
        let queues = Queues { by_peer: HashMap::new(), service_order: VecDeque::new(), byte_count: 0 };
        Self { queues: Mutex::new(queues), item_count: Semaphore::new(0) }
    }
}

impl<T> Inbox<T> {
    /// Adds an item of `length` bytes. Returns false, and drops it, if `peer` has used up its share.
    pub fn push(&self, peer: PublicKey, length: usize, item: T) -> bool {
        let cost = length + ITEM_OVERHEAD_BYTES;
        let mut queues = self.queues.lock();
        let is_full = queues.byte_count + cost > MAX_TOTAL_BYTES;
        let share = if is_full { MAX_TOTAL_BYTES / (queues.by_peer.len() + 1) } else { MAX_PEER_BYTES };
        let used_bytes = queues.by_peer.get(&peer).map_or(0, |queue| queue.byte_count);
        if used_bytes + cost > share {
            return false;
        }
        if used_bytes == 0 {
            queues.service_order.push_back(peer);
        }
        queues.byte_count += cost;
        let queue = queues.by_peer.entry(peer).or_insert_with(|| PeerQueue { items: VecDeque::new(), byte_count: 0 });
        queue.byte_count += cost;
        queue.items.push_back((cost, item));
        self.item_count.add_permits(1);
        true
    }

    /// Waits for the next item. Cancellation loses nothing.
    pub async fn pop(&self) -> T {
        self.item_count.acquire().await.expect("the semaphore is never closed").forget();
        self.queues.lock().pop().expect("each permit stands for one queued item")
    }
}

impl<T> Queues<T> {
    fn pop(&mut self) -> Option<T> {
        let peer = self.service_order.pop_front()?;
        let queue = self.by_peer.get_mut(&peer)?;
        let (cost, item) = queue.items.pop_front()?;
        queue.byte_count -= cost;
        self.byte_count -= cost;
        if queue.items.is_empty() {
            self.by_peer.remove(&peer);
        } else {
            self.service_order.push_back(peer);
        }
        Some(item)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn flooding_peers_neither_exclude_nor_starve_another() {
        let inbox = Inbox::default();
        for index in 0..3 {
            let accepted_count = (0..1000).filter(|_| inbox.push(PublicKey([index; 32]), 1 << 20, index)).count();
            assert!((1..32).contains(&accepted_count));
        }
        assert!(inbox.push(PublicKey([9; 32]), 1 << 20, 9));
        for expected in [0, 1, 2, 9, 0, 1, 2, 0] {
            assert_eq!(inbox.pop().await, expected);
        }
    }
}
