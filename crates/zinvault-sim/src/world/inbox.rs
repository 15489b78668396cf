//! The messages that wait for a node's processor.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use rayon::prelude::*;
use zinvault_consensus::{Delivery, Message, PeerId, Response, Verdict};
use zinvault_ledger::batch::{Batch, VerifiedBatch};

use super::backend::count_padding_bytes;
use super::events::Event;
use super::machine::Direction;
use super::transport::describe_message;
use super::{Node, NodeIndex, World, trust_batch};

/// As on a real node, gossiped batches are handled in groups that are at least this far apart.
pub(super) const GROUP_INTERVAL_MS: u64 = 50;
/// With [`crate::config::Detail::Bulk`], nodes handle their messages in parallel at multiples of this time.
pub(super) const PARALLEL_STEP_MS: u64 = 5;
/// Above this, a real node drops the gossiped batches that it has not handled.
const MAX_BATCH_BYTES: u64 = 64 << 20;
/// Gossip tells its mesh not to send further copies of a message above this size, which leaves about three.
const LARGE_MESSAGE_BYTES: u64 = 16 << 10;
const LARGE_MESSAGE_COPY_COUNT: u64 = 3;

/// How a message travels.
pub(super) enum Route {
    Direct,
    /// Hop by hop. It has, for each node, when the first copy arrives, or 0 once it has.
    Gossip(Mutex<Vec<u64>>),
    /// See [`super::bulk`].
    Bulk,
}

/// One message, which all of its receivers share.
pub(super) struct Packet {
    pub origin: NodeIndex,
    pub route: Route,
    pub message: Message,
    /// The length of the real message.
    pub byte_count: u64,
    /// Set for a gossiped batch.
    batch: Option<VerifiedBatch>,
}

impl Packet {
    pub fn new(origin: NodeIndex, route: Route, message: Message) -> Arc<Self> {
        let sum_padding =
            |batches: &[Arc<Batch>]| batches.iter().map(|batch| count_padding_bytes(batch)).sum::<usize>();
        let padding_bytes = match &message {
            Message::Batch(batch) => count_padding_bytes(batch),
            Message::Candidate { batches, .. } | Message::Batches { batches, .. } => sum_padding(batches),
            Message::Response { response, .. } => match response.as_ref() {
                Response::FinalBlocks(blocks) => blocks.iter().map(|block| sum_padding(&block.stored.batches)).sum(),
                _ => 0,
            },
            _ => 0,
        };
        let byte_count = (borsh::object_length(&message).expect("a message is serializable") + padding_bytes) as u64;
        let batch = match (&message, &route) {
            (Message::Batch(batch), Route::Gossip(_) | Route::Bulk) => Some(trust_batch(batch.clone())),
            _ => None,
        };
        Arc::new(Self { origin, route, message, byte_count, batch })
    }
}

/// A packet with the peer from which it came.
pub(super) type Received = (NodeIndex, Arc<Packet>);

/// Each packet has its arrival time.
#[derive(Default)]
pub(super) struct Inbox {
    /// Everything but gossiped batches, which never delay it by more than one group.
    urgent_messages: VecDeque<(u64, Received)>,
    batches: VecDeque<(u64, Received)>,
    batch_bytes: u64,
    next_group_ms: u64,
    /// The time of the one inbox event that is not obsolete.
    wake_ms: Option<u64>,
}

impl Inbox {
    pub fn push_message(&mut self, now_ms: u64, sender: NodeIndex, packet: Arc<Packet>) {
        if packet.batch.is_none() {
            self.urgent_messages.push_back((now_ms, (sender, packet)));
        } else if self.batch_bytes < MAX_BATCH_BYTES {
            self.batch_bytes += packet.byte_count;
            self.batches.push_back((now_ms, (sender, packet)));
        }
    }
}

/// What a node needs to handle its inbox without the world.
#[derive(Clone, Copy)]
struct InboxStep<'a> {
    now_ms: u64,
    peer_ids: &'a [PeerId],
    is_bulk: bool,
}

impl Node {
    /// Charges for the copies of a gossiped message. Each node relays it to all of its `mesh_size` peers but one.
    pub(super) fn charge_relay(&mut self, now_ms: u64, byte_count: u64, mesh_size: usize) {
        let max_count = if byte_count > LARGE_MESSAGE_BYTES { LARGE_MESSAGE_COPY_COUNT } else { u64::MAX };
        let copy_count = (mesh_size.max(2) as u64 - 1).min(max_count);
        self.machine.charge_message(now_ms, Direction::Receive, byte_count, copy_count);
        self.machine.charge_message(now_ms, Direction::Send, byte_count, copy_count);
    }

    pub(super) fn handle_due_timeout(&mut self, now_ms: u64) {
        self.call_engine(now_ms, |engine, clock_ms| {
            if engine.poll_timeout() <= clock_ms {
                engine.handle_timeout(clock_ms);
            }
        });
    }

    /// Returns when the next urgent message and the next batch can be handled.
    fn find_ready_times_ms(&self, is_bulk: bool) -> [Option<u64>; 2] {
        let Some(inbox) = self.process.as_ref().filter(|_| self.is_running()).map(|it| &it.inbox) else {
            return [None; 2];
        };
        let cpu_free_ms = self.machine.get_cpu_free_ms();
        // A batch in bulk is charged to the link only when it is handled.
        let link_free_ms = if is_bulk { self.machine.get_link_free_ms(Direction::Receive) } else { 0 };
        let batch_ms = cpu_free_ms.max(link_free_ms).max(inbox.next_group_ms);
        [inbox.urgent_messages.front().map(|_| cpu_free_ms), inbox.batches.front().map(|_| batch_ms)]
    }

    /// Handles what is ready. Returns the verdicts on the messages that are to be relayed or were rejected.
    fn handle_inbox(&mut self, step: InboxStep, mesh_size: usize) -> Vec<(Received, Verdict)> {
        let InboxStep { now_ms, peer_ids, is_bulk } = step;
        let (mut verdicts, mut group_end_ms) = (Vec::new(), now_ms);
        let step_end_ms = if is_bulk { now_ms + PARALLEL_STEP_MS - 1 } else { now_ms };
        loop {
            let [urgent_ms, batch_ms] = self.find_ready_times_ms(is_bulk);
            let Some(process) = &mut self.process else { return verdicts };
            let inbox = &mut process.inbox;
            let received = (inbox.urgent_messages.pop_front_if(|_| urgent_ms <= Some(step_end_ms)))
                .or_else(|| inbox.batches.pop_front_if(|_| batch_ms <= Some(group_end_ms.max(step_end_ms))));
            let Some((arrival_ms, (sender, packet))) = received else { return verdicts };
            process.engine.record_queue_delay(now_ms, now_ms - arrival_ms);
            if packet.batch.is_some() {
                inbox.batch_bytes -= packet.byte_count;
                group_end_ms = now_ms + GROUP_INTERVAL_MS - 1;
                inbox.next_group_ms = if inbox.batches.is_empty() && !is_bulk { group_end_ms + 1 } else { 0 };
            }
            let delivery = if matches!(packet.route, Route::Direct) { Delivery::Direct } else { Delivery::Gossip };
            let is_filtered = !matches!(packet.route, Route::Bulk) && !(self.inbound_filter)(&packet.message);
            let verdict = self.call_engine(now_ms, |engine, clock_ms| match &packet.batch {
                _ if is_filtered => Verdict::Ignore,
                Some(batch) => engine.handle_gossiped_batch(clock_ms, batch.clone()),
                None => engine.handle_message(clock_ms, peer_ids[sender], delivery, &packet.message),
            });
            tracing::trace!(
                now_ms,
                sender,
                receiver = self.index,
                "{verdict:?} for {}",
                describe_message(&packet.message)
            );
            // In a small network, the checks see the view after each message.
            let is_last = packet.batch.is_none() && !is_bulk;
            match (&packet.route, verdict) {
                (Route::Bulk, _) if packet.batch.is_some() => self.charge_relay(now_ms, packet.byte_count, mesh_size),
                (Route::Bulk, _) | (_, None | Some(Verdict::Ignore)) | (Route::Direct, Some(Verdict::Accept)) => {}
                (_, Some(verdict)) => verdicts.push(((sender, packet), verdict)),
            }
            if is_last {
                return verdicts;
            }
        }
    }
}

impl World {
    pub(super) fn receive_packet(&mut self, receiver: NodeIndex, sender: NodeIndex, packet: Arc<Packet>) {
        let now_ms = self.now_ms();
        let is_duplicate =
            matches!(&packet.route, Route::Gossip(times_ms) if std::mem::take(&mut times_ms.lock()[receiver]) == 0);
        if let Some(process) = self.nodes[receiver].process.as_mut().filter(|_| !is_duplicate) {
            process.inbox.push_message(now_ms, sender, packet);
            self.poll_inbox(receiver);
        }
    }

    pub(super) fn fire_inbox_event(&mut self, index: NodeIndex) {
        let now_ms = self.now_ms();
        if self.nodes[index].process.as_mut().and_then(|it| it.inbox.wake_ms.take_if(|it| *it <= now_ms)).is_some() {
            self.poll_inbox(index);
        }
    }

    /// Has node `index` handle its inbox: at once, or in the next parallel step.
    pub(super) fn poll_inbox(&mut self, index: NodeIndex) {
        let now_ms = self.now_ms();
        if self.bulk_gossip.is_some() {
            if self.ready_nodes.is_empty() {
                self.events.schedule(now_ms.next_multiple_of(PARALLEL_STEP_MS) - now_ms, Event::ParallelStep);
            }
            self.ready_nodes.push(index);
        } else {
            let step = InboxStep { now_ms, peer_ids: &self.peer_ids, is_bulk: false };
            let verdicts = self.nodes[index].handle_inbox(step, 0);
            self.finish_inbox_step(index, verdicts);
        }
    }

    pub(super) fn run_parallel_step(&mut self) {
        let mut is_ready = vec![false; self.nodes.len()];
        self.ready_nodes.drain(..).for_each(|index| is_ready[index] = true);
        let step = InboxStep { now_ms: self.now_ms(), peer_ids: &self.peer_ids, is_bulk: true };
        let nodes: Vec<_> = self.nodes.iter_mut().enumerate().filter(|(index, _)| is_ready[*index]).collect();
        let handle_inbox = |(index, node): (usize, &mut Node)| {
            let verdicts = node.handle_inbox(step, self.network.mesh[index].len());
            node.handle_due_timeout(step.now_ms);
            (index, verdicts)
        };
        let results: Vec<_> = nodes.into_par_iter().with_min_len(2).map(handle_inbox).collect();
        results.into_iter().for_each(|(index, verdicts)| self.finish_inbox_step(index, verdicts));
    }

    fn finish_inbox_step(&mut self, index: NodeIndex, verdicts: Vec<(Received, Verdict)>) {
        self.mark_active(index);
        for ((sender, packet), verdict) in verdicts {
            self.handle_verdict(sender, index, &packet, verdict);
        }
        let now_ms = self.now_ms();
        let ready_ms = self.nodes[index].find_ready_times_ms(self.bulk_gossip.is_some()).into_iter().flatten().min();
        if let Some((ready_ms, process)) = ready_ms.zip(self.nodes[index].process.as_mut())
            && process.inbox.wake_ms.is_none_or(|wake_ms| ready_ms.max(now_ms) < wake_ms)
        {
            process.inbox.wake_ms = Some(ready_ms.max(now_ms));
            self.events.schedule(ready_ms.saturating_sub(now_ms), Event::Inbox { index });
        }
    }
}
