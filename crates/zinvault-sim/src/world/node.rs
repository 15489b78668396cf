//! One simulated node, and the faults that act on it.

use std::collections::BTreeMap;
use std::sync::Arc;

use zinvault_consensus::{ChainView, Engine, EngineConfig, Message, PeerId, SigningMark};
use zinvault_ledger::crypto::Keyring;
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::light::TrustedVoters;
use zinvault_ledger::test_utils::{GENESIS_TIMESTAMP_MS, derive_operator_keyring};

use super::disk::Disk;
use super::events::Event;
use super::holder::HolderProcess;
use super::inbox::Inbox;
use super::machine::Machine;
use super::sealing_log::SealingLog;
use super::{NodeIndex, SimBackend, World};
use crate::config::WorldConfig;
use crate::report::Property;

/// What a node has in memory.
pub(super) struct Process {
    pub engine: Engine<SimBackend>,
    /// A clone of the engine's backend.
    backend: SimBackend,
    pub inbox: Inbox,
    pub view: Option<Arc<ChainView>>,
    /// `None` on an observer, and before the first view.
    pub holder: Option<HolderProcess>,
    /// The peers that the engine has been told are connected.
    pub connected_peers: Vec<NodeIndex>,
    /// The time of the one timeout event that is not obsolete.
    pub timeout_ms: Option<u64>,
    /// While the process is paused, the events that it has not handled.
    pub deferred_events: Option<Vec<Event>>,
    /// The number of actions that it performs before it loses power.
    pub remaining_action_count: Option<u32>,
}

/// A machine, with its keys, its disk and perhaps a running engine.
pub struct Node {
    pub index: NodeIndex,
    pub machine: Machine,
    pub keyring: Keyring,
    pub peer_id: PeerId,
    /// `None` on an observer.
    pub operator_id: Option<OperatorId>,
    /// The checks hold only honest nodes to the protocol.
    pub is_honest: bool,
    /// Whether a mass failure has removed the machine for good.
    pub is_destroyed: bool,
    /// Returns whether a message is passed to the engine. Votes and batches in bulk bypass it.
    pub inbound_filter: fn(&Message) -> bool,
    pub disk: Disk,
    pub sealing_log: SealingLog,
    /// The signing mark, which lies beside the keys and thus survives the loss of `disk`.
    pub mark: Option<SigningMark>,
    /// The `chain.checkpoint` setting for the next start.
    pub checkpoint: Option<TrustedVoters>,
    /// The bytes a second that the machine seals, whatever its operator declares.
    pub sealing_rate: u64,
    /// The part of its sealed chunks that the machine keeps. It seals the others again when they are sampled.
    pub stored_percent: u64,
    /// Whether replacements can fetch files from it.
    pub serves_repairs: bool,
    /// The repairs that fetch from this node, by fetching node and volume, each with the time at which it lapses.
    pub(super) served_fetches: BTreeMap<(NodeIndex, VolumeId), u64>,
    /// The same for the jobs for which the node decodes stripes.
    pub(super) served_decodings: BTreeMap<(NodeIndex, VolumeId), u64>,
    clock_offset_ms: i64,
    pub(super) process: Option<Process>,
}

impl Node {
    pub(super) fn new(index: NodeIndex, config: &WorldConfig) -> Self {
        let is_operator = index < config.list_joiners().end;
        let keyring = derive_operator_keyring(index);
        Self {
            index,
            machine: Machine::new(config),
            peer_id: keyring.transport_public_key(),
            operator_id: is_operator.then(|| OperatorId::from_first_key(&keyring.public_key())),
            keyring,
            is_honest: true,
            is_destroyed: false,
            inbound_filter: |_| true,
            sealing_log: SealingLog::default(),
            disk: Disk::default(),
            mark: Some(SigningMark::default()),
            checkpoint: None,
            sealing_rate: config.declared_sealing_rate * config.sealing_percent / 100,
            stored_percent: 100,
            serves_repairs: true,
            served_fetches: BTreeMap::new(),
            served_decodings: BTreeMap::new(),
            clock_offset_ms: 0,
            process: None,
        }
    }

    /// Returns the node's monotonic clock at the virtual time `now_ms`.
    pub fn read_clock_ms(&self, now_ms: u64) -> u64 {
        GENESIS_TIMESTAMP_MS + now_ms
    }

    /// Returns the node's Unix clock at the virtual time `now_ms`.
    pub fn read_unix_ms(&self, now_ms: u64) -> u64 {
        self.read_clock_ms(now_ms).saturating_add_signed(self.clock_offset_ms)
    }

    /// Returns whether the process exists and is not paused.
    pub fn is_running(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.deferred_events.is_none())
    }

    /// Returns whether the process exists and is frozen.
    pub fn is_paused(&self) -> bool {
        self.process.is_some() && !self.is_running()
    }

    /// Returns the last view of a running node.
    pub fn get_view(&self) -> Option<&Arc<ChainView>> {
        self.process.as_ref().filter(|_| self.is_running())?.view.as_ref()
    }

    /// Returns the last view of a running node that has caught up.
    pub fn get_synced_view(&self) -> Option<&Arc<ChainView>> {
        self.get_view().filter(|view| view.is_synced())
    }

    /// Gives an input to the engine, with the node's clock, and charges for its work. `None` if it is not running.
    pub(super) fn call_engine<T>(
        &mut self,
        now_ms: u64,
        give_input: impl FnOnce(&mut Engine<SimBackend>, u64) -> T,
    ) -> Option<T> {
        let _span = tracing::debug_span!("node", index = self.index, time_ms = now_ms).entered();
        let clock_ms = self.read_clock_ms(now_ms);
        let process = self.process.as_mut().filter(|process| process.deferred_events.is_none())?;
        let result = give_input(&mut process.engine, clock_ms);
        self.machine.charge_cpu(now_ms, process.backend.take_cpu_ns());
        self.machine.usage.signature_count += process.backend.take_signature_count();
        Some(result)
    }
}

impl World {
    /// Starts node `index` from its disk, or resumes it if it is paused.
    pub fn start_node(&mut self, index: NodeIndex) {
        if self.nodes[index].is_running() {
            return;
        }
        tracing::info!("{} node {index} starts", self.format_time());
        if let Some(process) = &mut self.nodes[index].process {
            process.deferred_events.take().into_iter().flatten().for_each(|event| self.events.schedule(0, event));
            self.poll_inbox(index);
        } else {
            self.nodes[index].process = self.restore_process(index);
        }
        self.mark_active(index);
        self.schedule_overlay_update();
    }

    fn restore_process(&mut self, index: NodeIndex) -> Option<Process> {
        let node = &self.nodes[index];
        let keyrings = node.operator_id.iter().map(|_| node.keyring.clone()).collect();
        let config = EngineConfig {
            snapshot_interval: self.config.snapshot_interval,
            checkpoint: node.checkpoint.clone(),
            upgrade_notice_ms: Some(self.config.upgrade_notice_ms),
            ..EngineConfig::new(self.genesis.clone(), self.genesis_state.clone(), keyrings)
        };
        let stored_chain = self.shared_disk.as_ref().unwrap_or(&node.disk).chain_store().load_chain();
        let (clock_ms, backend) = (node.read_clock_ms(self.now_ms()), self.backend.clone_for_node());
        let mut engine = Engine::new(clock_ms, config, backend.clone(), stored_chain, node.mark.clone())
            .inspect_err(|error| {
                self.report_violation(Property::Validity, format!("node {index} cannot start: {error}"))
            })
            .ok()?;
        engine.set_unix_offset(self.nodes[index].clock_offset_ms);
        Some(Process {
            engine,
            backend,
            inbox: Inbox::default(),
            view: None,
            holder: None,
            connected_peers: Vec::new(),
            timeout_ms: None,
            deferred_events: None,
            remaining_action_count: None,
        })
    }

    /// Cuts the power of node `index`, which loses its memory and its unsynced writes.
    pub fn stop_node(&mut self, index: NodeIndex) {
        if self.nodes[index].process.take().is_some() {
            tracing::info!("{} node {index} loses power", self.format_time());
            self.nodes[index].disk.lose_power(&mut self.random);
            self.schedule_overlay_update();
        }
    }

    /// Cuts the power of node `index` after its next `action_count` actions, which may split a write from its message.
    pub fn stop_node_after(&mut self, index: NodeIndex, action_count: Option<u32>) {
        if let Some(process) = &mut self.nodes[index].process {
            process.remaining_action_count = action_count;
        }
    }

    /// Freezes node `index` until [`World::start_node`]. Messages for it queue up meanwhile.
    pub fn pause_node(&mut self, index: NodeIndex) {
        tracing::info!("{} node {index} is paused", self.format_time());
        if let Some(process) = &mut self.nodes[index].process {
            process.deferred_events.get_or_insert_default();
            self.schedule_overlay_update();
        }
    }

    /// Steps the Unix clock of node `index` to `offset_ms` from the true time.
    pub fn set_clock_offset(&mut self, index: NodeIndex, offset_ms: i64) {
        if std::mem::replace(&mut self.nodes[index].clock_offset_ms, offset_ms) != offset_ms {
            tracing::info!("{} node {index} has a clock offset of {offset_ms} ms", self.format_time());
            if let Some(process) = &mut self.nodes[index].process {
                process.engine.set_unix_offset(offset_ms);
            }
            self.mark_active(index);
        }
    }
}
