//! What a node's processor and network link cost. `journal/decisions/simulator-costs.md` derives the constants from real nodes.

use crate::config::WorldConfig;

/// The CPU time to send or to receive one copy of a message: framing, system calls and thread wake-ups.
const MESSAGE_CPU_NS: u64 = 25_000;
/// The CPU time for each byte of it: encryption, copies, hashing and storage.
const BYTE_CPU_NS: u64 = 15;
/// The CPU time for each byte of a file, which is not decoded.
const FILE_BYTE_CPU_NS: u64 = 3;
/// The CPU time of one `fdatasync`, in the kernel.
const SYNC_CPU_NS: u64 = 150_000;
/// The time that it takes.
const SYNC_DURATION_NS: u64 = 2_000_000;
/// The framing of one message.
const MESSAGE_OVERHEAD_BYTES: u64 = 100;
const NS_PER_MS: u64 = 1_000_000;

/// What a node has used since the start of the run. Sealing and the bytes of repairs are not included.
#[derive(Debug, Clone, Copy, Default)]
pub struct Usage {
    pub cpu_ns: u64,
    pub sent_bytes: u64,
    pub received_bytes: u64,
    /// The copies of the engines' messages, sent and received.
    pub message_count: u64,
    pub signature_count: u64,
}

#[derive(Debug, Clone, Copy)]
pub(super) enum Direction {
    Send,
    Receive,
}

/// Each resource is a first-in, first-out queue, kept as the time at which it becomes free.
#[derive(Debug, Clone)]
pub struct Machine {
    pub usage: Usage,
    pub link_mbit_s: u64,
    /// The CPU that follows the ledger, in thousandths of a core.
    pub millicores: u64,
    cpu_free_ns: u64,
    /// By [`Direction`].
    message_link_free_ns: [u64; 2],
    /// Files travel on streams of their own, so messages do not wait behind them.
    file_link_free_ns: [u64; 2],
}

/// Appends work of `duration_ns` to a queue, not before `start_ns`, and returns the time at which it ends.
fn enqueue_work(free_ns: &mut u64, start_ns: u64, duration_ns: u64) -> u64 {
    *free_ns = start_ns.max(*free_ns) + duration_ns;
    *free_ns / NS_PER_MS
}

impl Machine {
    pub(super) fn new(config: &WorldConfig) -> Self {
        let (WorldConfig { link_mbit_s, millicores, .. }, usage) = (config.clone(), Usage::default());
        Self { usage, link_mbit_s, millicores, cpu_free_ns: 0, message_link_free_ns: [0; 2], file_link_free_ns: [0; 2] }
    }

    /// Occupies the processor. The node handles and sends no message until it is free again.
    pub fn charge_cpu(&mut self, now_ms: u64, cpu_ns: u64) {
        self.usage.cpu_ns += cpu_ns;
        enqueue_work(&mut self.cpu_free_ns, now_ms * NS_PER_MS, cpu_ns * 1_000 / self.millicores);
    }

    /// Charges for syncing `file_count` files in turn. The node's later messages leave after that.
    pub(super) fn charge_syncs(&mut self, now_ms: u64, file_count: u64) {
        self.charge_cpu(now_ms, file_count * SYNC_CPU_NS);
        let link_free_ns = &mut self.message_link_free_ns[Direction::Send as usize];
        enqueue_work(link_free_ns, self.cpu_free_ns, file_count * SYNC_DURATION_NS);
    }

    pub(super) fn get_cpu_free_ms(&self) -> u64 {
        self.cpu_free_ns / NS_PER_MS
    }

    pub(super) fn get_link_free_ms(&self, direction: Direction) -> u64 {
        self.message_link_free_ns[direction as usize] / NS_PER_MS
    }

    /// Charges for `copy_count` copies of a message, and returns the time at which the last has passed the link.
    pub(super) fn charge_message(
        &mut self,
        now_ms: u64,
        direction: Direction,
        byte_count: u64,
        copy_count: u64,
    ) -> u64 {
        self.usage.message_count += copy_count;
        self.charge_cpu(now_ms, copy_count * (MESSAGE_CPU_NS + byte_count * BYTE_CPU_NS));
        let start_ns = if matches!(direction, Direction::Send) { self.cpu_free_ns } else { now_ms * NS_PER_MS };
        let duration_ns = self.count_bytes(direction, copy_count * (byte_count + MESSAGE_OVERHEAD_BYTES));
        enqueue_work(&mut self.message_link_free_ns[direction as usize], start_ns, duration_ns)
    }

    /// Charges for bytes of files or proofs, and returns the time at which they have passed the link.
    pub(super) fn charge_file_bytes(&mut self, now_ms: u64, direction: Direction, byte_count: u64) -> u64 {
        // These are handled on other threads, which do not delay the engine.
        self.usage.cpu_ns += MESSAGE_CPU_NS + byte_count * FILE_BYTE_CPU_NS;
        let duration_ns = self.count_bytes(direction, byte_count + MESSAGE_OVERHEAD_BYTES);
        enqueue_work(&mut self.file_link_free_ns[direction as usize], now_ms * NS_PER_MS, duration_ns)
    }

    /// Returns the time that the bytes take on the link.
    fn count_bytes(&mut self, direction: Direction, byte_count: u64) -> u64 {
        match direction {
            Direction::Send => self.usage.sent_bytes += byte_count,
            Direction::Receive => self.usage.received_bytes += byte_count,
        }
        byte_count * 8_000 / self.link_mbit_s
    }
}
