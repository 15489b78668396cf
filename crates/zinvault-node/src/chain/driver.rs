//! Feeds messages, local inputs, peer changes and the time to the engine.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use tokio::sync::mpsc;
use tokio::time::MissedTickBehavior;
use zinvault_consensus::finality::FinalityMessage;
use zinvault_consensus::{Action, Delivery, Engine, Message, Verdict};
use zinvault_ledger::codec::DecodeError;
use zinvault_ledger::crypto::PublicKey;
use zinvault_net::{self as net, GossipValidation, InboundMessage, Topic};

use super::clock::EngineClock;
use super::executor::{EngineOutput, get_topic};
use super::gossip_groups::stream_groups;
use super::verifier::GossipedBatch;
use crate::NodeContext;
use crate::chain_handle::LocalInput;
use crate::metrics::Histogram;

/// How often in a time unit the engine learns of changes among the responsive peers.
const PEER_POLLS_PER_INTERVAL: u32 = 20;

enum Input {
    /// The topic is `None` for a direct message.
    Message(Option<Topic>, InboundMessage),
    Votes(Vec<InboundMessage>),
    Batches(Vec<GossipedBatch>),
    Local(LocalInput),
    PeerPoll,
    Timeout,
}

pub(super) struct Driver {
    context: Arc<NodeContext>,
    engine: Engine,
    clock: EngineClock,
    local_inputs: mpsc::Receiver<LocalInput>,
    gossiped_batches: mpsc::Receiver<Vec<GossipedBatch>>,
    outputs: mpsc::Sender<EngineOutput>,
    /// The peers that the engine knows as connected.
    peers: BTreeSet<PublicKey>,
    /// The verdicts on the current input. They are reported together, so that a group is relayed together.
    verdicts: Vec<(GossipValidation, net::Verdict)>,
    input_seconds: Histogram,
}

impl Driver {
    pub fn new(
        context: &Arc<NodeContext>,
        engine: Engine,
        clock: EngineClock,
        local_inputs: mpsc::Receiver<LocalInput>,
        gossiped_batches: mpsc::Receiver<Vec<GossipedBatch>>,
        outputs: mpsc::Sender<EngineOutput>,
    ) -> Self {
        let input_seconds = context.metrics.register_histogram("engine_input_seconds", "Engine time for one input");
        Self {
            context: context.clone(),
            engine,
            clock,
            local_inputs,
            gossiped_batches,
            outputs,
            peers: BTreeSet::new(),
            verdicts: Vec::new(),
            input_seconds,
        }
    }

    pub async fn run(mut self) -> anyhow::Result<()> {
        let context = self.context.clone();
        let network = &context.network;
        let mut peer_timer = tokio::time::interval(context.time_unit() / PEER_POLLS_PER_INTERVAL);
        peer_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut vote_groups = std::pin::pin!(stream_groups(&context, Topic::Votes));
        loop {
            let mut output = EngineOutput { actions: Vec::new(), view: self.engine.poll_view() };
            while let Some(action) = self.engine.poll_action() {
                match action {
                    // These carry no signature of this node, so they need not wait for its disk.
                    Action::Send { peer, message: message @ Message::Finality(FinalityMessage::RelayedVotes(_)) } => {
                        network.send(peer, message.encode());
                    }
                    other => output.actions.push(other),
                }
            }
            if (!output.actions.is_empty() || output.view.is_some()) && self.outputs.send(output).await.is_err() {
                // The executor has stopped, and reports its own error.
                return Ok(());
            }
            let timeout = Duration::from_millis(self.engine.poll_timeout().saturating_sub(self.clock.read_ms()));
            // Ready sources are chosen at random, so a flood on one of them cannot starve another.
            let input = tokio::select! {
                () = context.shutdown.cancelled() => return Ok(()),
                message = network.next_direct_message() => Input::Message(None, message),
                message = network.next_gossip(Topic::Blocks) => Input::Message(Some(Topic::Blocks), message),
                message = network.next_gossip(Topic::Readiness) => Input::Message(Some(Topic::Readiness), message),
                Some(messages) = vote_groups.next() => Input::Votes(messages),
                Some(batches) = self.gossiped_batches.recv() => Input::Batches(batches),
                Some(input) = self.local_inputs.recv() => Input::Local(input),
                _ = peer_timer.tick() => Input::PeerPoll,
                () = tokio::time::sleep(timeout) => Input::Timeout,
            };
            let started_at = Instant::now();
            self.handle_input(self.clock.read_ms(), input);
            self.input_seconds.observe(started_at.elapsed().as_secs_f64());
        }
    }

    fn handle_input(&mut self, now_ms: u64, input: Input) {
        if let Some(offset_ms) = self.clock.poll_unix_offset() {
            self.engine.set_unix_offset(offset_ms);
        }
        match input {
            Input::Message(topic, message) => self.handle_message(now_ms, topic, message),
            Input::Votes(messages) => {
                messages.into_iter().for_each(|message| self.handle_message(now_ms, Some(Topic::Votes), message));
            }
            Input::Batches(batches) => {
                for (batch, validation) in batches {
                    self.verdicts
                        .push((validation, convert_verdict(&self.engine.handle_gossiped_batch(now_ms, batch))));
                }
            }
            Input::Local(LocalInput::Batch(batch, reply)) => match (self.engine.submit_batch(now_ms, batch), reply) {
                (result, Some(reply)) => drop(reply.send(result)),
                (Err(error), None) => tracing::debug!(%error, "a local batch does not apply"),
                (Ok(()), None) => {}
            },
            Input::Local(LocalInput::Ticket(ticket)) => self.engine.submit_ticket(now_ms, *ticket),
            Input::PeerPoll => self.report_peer_changes(now_ms),
            Input::Timeout => {}
        }
        self.verdicts.drain(..).for_each(|(validation, verdict)| validation.report(verdict));
        if self.engine.poll_timeout() <= now_ms {
            self.engine.handle_timeout(now_ms);
        }
    }

    fn handle_message(&mut self, now_ms: u64, topic: Option<Topic>, inbound: InboundMessage) {
        let InboundMessage { peer, body, validation } = inbound;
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
