//! A chain of real blocks, with one holder for each operator.

use std::collections::BTreeMap;
use std::sync::Arc;

use zinvault_consensus::{ChainBlock, ChainPoint, ChainView, Engine, EngineConfig, RealBackend};
use zinvault_holder::ingest::{IngestAction, IngestEvent, ProbeResult};
use zinvault_holder::{Action, Event, Holder, HolderConfig};
use zinvault_ledger::batch::VerifiedBatch;
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::{TestChain, derive_account_id};
use zinvault_ledger::transition::BuiltBlock;

/// The depth at which a block of [`ViewedChain`] is final.
const FINALITY_DEPTH: usize = 3;

/// A [`TestChain`] that keeps its blocks. A clone is a fork.
#[derive(Clone)]
pub struct ViewedChain {
    pub chain: TestChain,
    pub blocks: Vec<Arc<ChainBlock>>,
    genesis_view: Arc<ChainView>,
}

impl ViewedChain {
    /// Runs a new chain until it is idle.
    pub fn start(parameters: Parameters, operator_count: usize) -> Self {
        let parameters = Parameters { refresh_window_chunks: 2, upload_ticket_limit: 2, ..parameters };
        let mut chain = TestChain::new(parameters, operator_count, 1);
        let config = EngineConfig::new(Arc::new(chain.genesis.clone()), chain.state.clone(), Vec::new());
        let genesis_view = Engine::new(0, config, RealBackend, Default::default(), None).unwrap().poll_view().unwrap();
        let blocks = chain.run_until(State::is_idle).into_iter().map(convert_block).collect();
        Self { chain, blocks, genesis_view }
    }

    /// See [`TestChain::produce_block`].
    pub fn produce_block(&mut self, batches: Vec<VerifiedBatch>) {
        self.blocks.push(convert_block(self.chain.produce_block(batches)));
    }

    /// See [`TestChain::run_block`].
    pub fn run_block(&mut self, batches: Vec<VerifiedBatch>) {
        self.blocks.push(convert_block(self.chain.run_block(batches)));
    }

    /// Records a file of `size` bytes, and returns its volume and holders.
    pub fn record_upload(&mut self, size: usize) -> (VolumeId, [OperatorId; 3]) {
        let volume_id = self.chain.find_writable_volume().unwrap();
        let upload = self.chain.build_upload(derive_account_id(0), volume_id, &vec![7; size]);
        self.produce_block(vec![upload]);
        (volume_id, self.chain.state.get_volume(volume_id).unwrap().holder_ids())
    }

    pub fn build_view(&self) -> Arc<ChainView> {
        let build_point = |depth: usize| {
            let block = &self.blocks[self.blocks.len() - 1 - depth];
            ChainPoint { block: block.to_ref(), signed_header: None, state: block.state().clone() }
        };
        Arc::new(ChainView {
            peer_progress: Default::default(),
            unsynced_reason: None,
            tip: build_point(0),
            challenge: self.chain.compute_challenge(self.chain.witness_tip(0)),
            finalized: build_point(FINALITY_DEPTH),
            recent_blocks: self.blocks.clone(),
            ..ChainView::clone(&self.genesis_view)
        })
    }

    /// Starts the holder of each operator. Their clocks show the tip's timestamp.
    pub fn start_holders(&self) -> BTreeMap<OperatorId, TestHolder> {
        let (view, now_ms) = (self.build_view(), self.chain.state.timestamp_ms());
        let start_holder = |operator_id: OperatorId| {
            let signer = Box::new(self.chain.get_operator_keyring(&operator_id).clone());
            let config = HolderConfig { operator_id, signer, secret_seed: operator_id.0 };
            let mut holder = Holder::new(now_ms, config, view.clone());
            holder.handle_event(now_ms, Event::DiskMeasured { free_bytes: 1 << 50 });
            (operator_id, TestHolder { holder, now_ms, answers_probes: true })
        };
        self.chain.state.list_operators().map(|operator| start_holder(operator.id)).collect()
    }
}

fn convert_block(built: BuiltBlock) -> Arc<ChainBlock> {
    ChainBlock::new(Arc::new(built.block), built.batches, built.applied)
}

/// A holder with its clock. Each input returns the resulting actions.
pub struct TestHolder {
    pub holder: Holder,
    pub now_ms: u64,
    /// Whether its co-holders answer its probes at once.
    pub answers_probes: bool,
}

impl TestHolder {
    pub fn give_view(&mut self, view: Arc<ChainView>) -> Vec<Action> {
        self.now_ms = self.now_ms.max(view.tip.state.timestamp_ms());
        self.holder.handle_view(self.now_ms, self.now_ms, view);
        self.take_actions()
    }

    pub fn give_events(&mut self, events: impl IntoIterator<Item = Event>) -> Vec<Action> {
        events.into_iter().for_each(|event| self.holder.handle_event(self.now_ms, event));
        self.take_actions()
    }

    /// Fires the holder's timeouts for `duration_ms`.
    pub fn advance_time(&mut self, duration_ms: u64) -> Vec<Action> {
        let (end_ms, mut actions) = (self.now_ms + duration_ms, self.take_actions());
        while self.holder.poll_timeout() <= end_ms {
            self.holder.handle_timeout(self.holder.poll_timeout());
            actions.extend(self.take_actions());
        }
        self.now_ms = end_ms;
        actions
    }

    pub fn take_actions(&mut self) -> Vec<Action> {
        let mut actions = Vec::new();
        while let Some(action) = self.holder.poll_action() {
            match action {
                Action::Ingest(IngestAction::ProbeHolder { operator_id, .. }) if self.answers_probes => {
                    let event = IngestEvent::HolderProbed { operator_id, result: ProbeResult::Answered(None) };
                    self.holder.handle_event(self.now_ms, Event::Ingest(event));
                }
                action => actions.push(action),
            }
        }
        actions
    }
}

pub fn list_batches(actions: &[Action]) -> Vec<VerifiedBatch> {
    let find_batch = |action: &Action| if let Action::SubmitBatch(batch) = action { Some(batch.clone()) } else { None };
    actions.iter().filter_map(find_batch).collect()
}
