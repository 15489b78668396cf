//! Feeds messages, local inputs, peer changes and the time to the engine.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::mpsc;
use zinvault_consensus::{Action, Delivery, Engine, Message, Verdict};
use zinvault_ledger::codec::DecodeError;
use zinvault_ledger::crypto::PublicKey;
use zinvault_net::{self as net, GossipValidation, InboundMessage, Topic};

use super::clock::EngineClock;
use super::executor::EngineOutput;
use super::inputs::{InputQueues, Turn};
use super::sender::{MessageSender, can_overtake_writes, get_topic};
use crate::NodeContext;
use crate::chain_handle::LocalInput;
use crate::metrics::{Counter, Histogram};

/// How often in a time unit the engine learns of changes among the responsive peers.
const PEER_POLLS_PER_INTERVAL: u32 = 20;

pub(super) struct Driver {
    context: Arc<NodeContext>,
    engine: Engine,
    clock: EngineClock,
    inputs: InputQueues,
    sender: MessageSender,
    outputs: mpsc::Sender<EngineOutput>,
    /// The peers that the engine knows as connected.
    peers: BTreeSet<PublicKey>,
    /// They are reported together, so that a group is relayed together.
    verdicts: Vec<(GossipValidation, net::Verdict)>,
    input_seconds: Histogram,
    queue_seconds: Histogram,
    gossiped_batch_count: Counter,
}

impl Driver {
    pub fn new(
        context: &Arc<NodeContext>,
        engine: Engine,
        clock: EngineClock,
        local_inputs: mpsc::Receiver<LocalInput>,
        outputs: mpsc::Sender<EngineOutput>,
    ) -> Self {
        let metrics = &context.metrics;
        Self {
            context: context.clone(),
            engine,
            clock,
            inputs: InputQueues::new(context.network.clone(), local_inputs, context.time_unit()),
            sender: MessageSender::new(context.network.clone()),
            outputs,
            peers: BTreeSet::new(),
            verdicts: Vec::new(),
            input_seconds: metrics
                .register_histogram("engine_input_seconds", "Engine time for the inputs that were ready"),
            queue_seconds: metrics.register_histogram("engine_queue_seconds", "Wait of those inputs for the engine"),
            gossiped_batch_count: metrics.register_counter("gossiped_batches", "Batches that gossip has delivered"),
        }
    }

    pub async fn run(mut self) -> anyhow::Result<()> {
        let (shutdown, mut peer_poll_time) = (self.context.shutdown.clone(), Instant::now());
        // A stopped executor reports its own error.
        while !self.outputs.is_closed() {
            if peer_poll_time <= Instant::now() {
                peer_poll_time = Instant::now() + self.context.time_unit() / PEER_POLLS_PER_INTERVAL;
                self.report_peer_changes(self.clock.read_ms());
            }
            self.flush_output().await;
            let (now, now_ms) = (Instant::now(), self.clock.read_ms());
            let to_instant = |time_ms: u64| now + Duration::from_millis(time_ms.saturating_sub(now_ms));
            let deadline = peer_poll_time.min(to_instant(self.engine.poll_timeout()));
            let turn = self.inputs.take_turn(deadline.into(), to_instant(self.engine.get_next_exchange_ms()).into());
            let Some(turn) = shutdown.run_until_cancelled(turn).await else { break };
            let started_at = Instant::now();
            self.handle_turn(turn).await;
            self.input_seconds.observe(started_at.elapsed().as_secs_f64());
        }
        Ok(())
    }

    async fn handle_turn(&mut self, turn: Turn) {
        let now_ms = self.clock.read_ms();
        let measure_wait = |message: &InboundMessage| (message.peer, message.received_at.elapsed().as_millis() as u64);
        let overdue_ms = now_ms.saturating_sub(self.engine.get_next_exchange_ms());
        let flood_waits_ms =
            turn.floods.iter().map(measure_wait).map(|(peer, wait_ms)| (peer, wait_ms.min(overdue_ms)));
        let waits_ms = turn.messages.iter().map(|(_, message)| measure_wait(message)).chain(flood_waits_ms);
        let wait_ms = self.engine.combine_message_waits(now_ms, waits_ms);
        self.queue_seconds.observe(Duration::from_millis(wait_ms).as_secs_f64());
        self.engine.record_queue_delay(now_ms, wait_ms);
        if let Some(offset_ms) = self.clock.poll_unix_offset() {
            self.engine.set_unix_offset(offset_ms);
        }
        turn.floods.into_iter().for_each(|flood| self.handle_message(self.clock.read_ms(), None, flood));
        let mut batch_messages = Vec::new();
        for (topic, message) in turn.messages {
            match topic {
                Some(Topic::Batches) => batch_messages.push(message),
                Some(Topic::Votes) => self.handle_message(self.clock.read_ms(), topic, message),
                _ => {
                    self.handle_message(self.clock.read_ms(), topic, message);
                    self.flush_output().await;
                }
            }
        }
        if !turn.local_inputs.is_empty() {
            turn.local_inputs.into_iter().for_each(|input| self.handle_local_input(self.clock.read_ms(), input));
            self.flush_output().await;
        }
        if !batch_messages.is_empty() {
            self.handle_batches(batch_messages);
        }
        // The second pass applies a block that the first has completed and forwarded.
        for _ in 0..2 {
            let now_ms = self.clock.read_ms();
            if self.engine.poll_timeout() <= now_ms {
                self.engine.handle_timeout(now_ms);
                self.flush_output().await;
            }
        }
    }

    /// Reports the verdicts, sends what need not wait for the disk, and passes the rest to the executor.
    async fn flush_output(&mut self) {
        self.verdicts.drain(..).for_each(|(validation, verdict)| validation.report(verdict));
        let mut output = EngineOutput { actions: Vec::new(), view: self.engine.poll_view() };
        while let Some(action) = self.engine.poll_action() {
            match action {
                Action::Send { peer, message } if can_overtake_writes(&message) => {
                    self.sender.send_message(peer, message)
                }
                Action::Publish(message) if can_overtake_writes(&message) => self.sender.publish_message(&message),
                Action::Relay { peers, message } => self.sender.relay_message(&peers, &message),
                other => output.actions.push(other),
            }
        }
        if !output.actions.is_empty() || output.view.is_some() {
            drop(self.outputs.send(output).await);
        }
    }

    fn handle_local_input(&mut self, now_ms: u64, input: LocalInput) {
        match input {
            LocalInput::Batch(batch, reply) => match (self.engine.submit_batch(now_ms, batch), reply) {
                (result, Some(reply)) => drop(reply.send(result)),
                (Err(error), None) => tracing::debug!(%error, "a local batch does not apply"),
                (Ok(()), None) => {}
            },
            LocalInput::Ticket(ticket) => self.engine.submit_ticket(now_ms, *ticket),
        }
    }

    fn handle_batches(&mut self, messages: Vec<InboundMessage>) {
        let (mut batches, mut validations) = (Vec::new(), Vec::new());
        for InboundMessage { body, validation, .. } in messages {
            match (Message::decode(&body), validation) {
                (Ok(Message::Batch(batch)), Some(validation)) => {
                    batches.push(batch);
                    validations.push(validation);
                }
                (_, validation) => self.verdicts.extend(validation.zip(Some(net::Verdict::Reject))),
            }
        }
        self.gossiped_batch_count.inc_by(batches.len() as u64);
        let verdicts = self.engine.handle_gossiped_batches(self.clock.read_ms(), &batches);
        self.verdicts.extend(validations.into_iter().zip(verdicts.iter().map(convert_verdict)));
    }

    fn handle_message(&mut self, now_ms: u64, topic: Option<Topic>, inbound: InboundMessage) {
        let InboundMessage { peer, body, validation, .. } = inbound;
        let message = Message::decode(&body);
        if let Err(DecodeError::Protocol(error)) = message {
            return self.engine.handle_unsupported_version(now_ms, error);
        }
        let message = message.ok().filter(|message| topic.is_none() || get_topic(message) == topic);
        let delivery = if topic.is_some() { Delivery::Gossip } else { Delivery::Direct };
        // A new peer's first message precedes the next poll.
        if !self.peers.contains(&peer) && self.context.network.is_connected(&peer) {
            self.report_peer_changes(now_ms);
        }
        let verdict = message.map(|message| self.engine.handle_message(now_ms, peer, delivery, &message));
        match &verdict {
            Some(Verdict::Reject(error)) => tracing::warn!(%peer, %error, "rejected a message"),
            None => tracing::warn!(%peer, ?topic, "rejected a message that is malformed or on the wrong topic"),
            Some(Verdict::Accept | Verdict::Ignore) => {}
        }
        match (verdict.as_ref().map_or(net::Verdict::Reject, convert_verdict), validation) {
            (verdict, Some(validation)) => self.verdicts.push((validation, verdict)),
            (net::Verdict::Reject, None) => self.context.network.report_misbehavior(peer),
            (net::Verdict::Accept | net::Verdict::Ignore, None) => {}
        }
    }

    fn report_peer_changes(&mut self, now_ms: u64) {
        let peers: BTreeSet<_> = self.context.network.list_peers().into_iter().collect();
        self.peers.difference(&peers).for_each(|&peer| self.engine.handle_peer_disconnected(now_ms, peer));
        peers.difference(&self.peers).for_each(|&peer| self.engine.handle_peer_connected(now_ms, peer));
        self.peers = peers;
    }
}

fn convert_verdict(verdict: &Verdict) -> net::Verdict {
    match verdict {
        Verdict::Accept => net::Verdict::Accept,
        Verdict::Ignore => net::Verdict::Ignore,
        Verdict::Reject(_) => net::Verdict::Reject,
    }
}
