//! Drives one [`Upload`] for each arrival, and measures the time to its receipt. It models only the clients' requests.

mod catalogs;
mod deals;
mod follower;
mod gateways;
mod load;
mod transfers;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::Rng;
use zinvault_consensus::{ChainBlock, ChainView};
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::deal::Deal;
use zinvault_ledger::ids::{AccountId, DealId, Height};
use zinvault_upload::{ORDER_REFRESH_AGE_MS, SendPass, Slot, Step, Upload, compute_quorum};

use self::catalogs::Commits;
use self::deals::FinalDeals;
use self::follower::Follower;
use self::gateways::Gateways;
use self::load::Arrival;
pub(crate) use self::load::LAST_FILER_WINDOW_MS;
pub use self::load::Load;
use self::transfers::{Transfer, TransferStage};
use crate::report::Property;
use crate::simulation::Actor;
use crate::world::{NodeIndex, World};

/// Files of one size are equal, so each upload has a range of sequence numbers to itself.
const SEQUENCES_PER_UPLOAD: u32 = 64;
/// A gateway subscribes at the nearest of this many nodes.
const PROBED_NODE_COUNT: usize = 24;
const FOLLOWER_PERIOD_MS: u64 = 1_000;
const FOLLOWER_TOKEN: u64 = 0;
const ARRIVAL_TOKEN: u64 = 1;

/// An index into `Clients::arrivals`.
type UploadIndex = u32;

enum Phase {
    /// A request other than a transfer is under way, or the upload is backing off.
    Querying,
    Sending(Box<SendPass>),
    Waiting {
        is_recorded: bool,
    },
    /// The receipt can be proved once the client's tip and last final block have reached these heights.
    Confirming {
        tip_height: Height,
        finalized_height: Height,
    },
}

struct ActiveUpload {
    machine: Upload,
    gateway_index: usize,
    /// Its position in the client's window, from [`Step::Send`] to the end of the pass.
    slot: Option<Slot>,
    /// The time of the latest [`Task::PassTimeout`] of this phase.
    pass_timeout_ms: Option<u64>,
    deal_id: DealId,
    has_looked_up: bool,
    phase: Phase,
    /// Tasks with a lower token belong to an earlier phase.
    first_token: u64,
}

/// What happens to an upload when a timer fires.
enum Task {
    Step(Step),
    FinishLookup,
    FinishHolderQuery,
    WaitTimeout,
    StartPass,
    PassTimeout,
    Transfer(Transfer, TransferStage),
    FinishReceipt,
}

/// Offers a [`Load`] through independent clients, which reach every running operator.
pub struct Clients {
    /// The load's uploads in order of time, and then the commits that have started.
    arrivals: Vec<Arrival>,
    commits: Commits,
    arrived_count: usize,
    uploads: BTreeMap<UploadIndex, ActiveUpload>,
    /// By timer token.
    tasks: BTreeMap<u64, (UploadIndex, Task)>,
    next_token: u64,
    gateways: Gateways,
    follower: Follower,
    final_deals: FinalDeals,
}

fn draw_client_delay_ms(world: &mut World) -> u64 {
    world.random.random_range(world.config.client_delay_ms.as_ref().unwrap_or(&world.config.link_delay_ms).clone())
}

/// Builds the deal for the file of `size` zeros, without an expiry.
pub(crate) fn build_deal(world: &mut World, account_key: &PublicKey, size: u64, sequence: u32) -> Deal {
    let (digest, account_id) = (world.content.get_file_digest(size), AccountId::from_first_key(account_key));
    Deal {
        account_id,
        file_id: digest.file_id,
        sha256: digest.sha256,
        size,
        sequence,
        expiry_tick: 0,
        catalog_entry: None,
        reservation: None,
    }
}

impl Clients {
    /// Draws all arrivals of `load`, which starts now.
    pub fn new(world: &mut World, load: &Load) -> Self {
        let arrivals = load.draw_arrivals(world);
        world.metrics.pending_upload_count += arrivals.len();
        let operator_ids = world.nodes.iter().filter_map(|node| node.operator_id).collect();
        Self {
            arrivals,
            commits: Commits::default(),
            arrived_count: 0,
            uploads: BTreeMap::new(),
            tasks: BTreeMap::new(),
            next_token: 0,
            gateways: Gateways::new(world.config.parameters.clone(), operator_ids, world.random.random()),
            follower: Follower::default(),
            final_deals: FinalDeals::default(),
        }
    }

    fn register_task(&mut self, index: UploadIndex, build_task: impl FnOnce(u64) -> Task) -> u64 {
        self.tasks.insert(self.next_token, (index, build_task(self.next_token)));
        self.next_token += 1;
        self.next_token - 1
    }

    fn schedule_task(&mut self, world: &mut World, delay_ms: u64, index: UploadIndex, task: Task) {
        world.set_timer(delay_ms, self.register_task(index, |_| task));
    }

    fn enter_phase(&mut self, index: UploadIndex, phase: Phase) -> &mut ActiveUpload {
        let upload = self.uploads.get_mut(&index).expect("only unfinished uploads take steps");
        (upload.phase, upload.first_token, upload.pass_timeout_ms) = (phase, self.next_token, None);
        upload
    }

    fn start_due_uploads(&mut self, world: &mut World) {
        while let Some(arrival) = self.arrivals.get(self.arrived_count).filter(|arrival| !arrival.is_commit) {
            if arrival.time_ms > world.now_ms() {
                return world.set_timer(arrival.time_ms - world.now_ms(), ARRIVAL_TOKEN);
            }
            self.arrived_count += 1;
            world.metrics.started_upload_count += 1;
            self.start_upload(world, self.arrived_count as UploadIndex - 1);
        }
    }

    fn start_due_commits(&mut self, world: &mut World) {
        for commit in self.commits.take_due_commits(world.now_ms()) {
            world.metrics.pending_upload_count += 1;
            self.arrivals.push(commit);
            self.start_upload(world, self.arrivals.len() as UploadIndex - 1);
        }
    }

    fn start_upload(&mut self, world: &mut World, index: UploadIndex) {
        let Arrival { account_key, gateway_index, size, is_commit, .. } = self.arrivals[index as usize];
        let catalog_entry = catalogs::build_entry(world).filter(|_| !is_commit);
        let deal = Deal { catalog_entry, ..build_deal(world, &account_key, size, index * SEQUENCES_PER_UPLOAD) };
        let upload = ActiveUpload {
            machine: Upload::new(deal, false),
            gateway_index,
            slot: None,
            pass_timeout_ms: None,
            deal_id: deal.compute_id(),
            has_looked_up: false,
            phase: Phase::Querying,
            first_token: 0,
        };
        self.uploads.insert(index, upload);
        self.perform_step(world, index, Step::LookUp);
    }

    fn perform_step(&mut self, world: &mut World, index: UploadIndex, step: Step) {
        self.enter_phase(index, Phase::Querying);
        let upload = self.uploads.get_mut(&index).expect("it has entered a phase");
        let gateway_index = upload.gateway_index;
        if let Some(slot) = upload.slot.take_if(|_| !matches!(step, Step::LookUp | Step::Send { .. })) {
            self.gateways.get_context(gateway_index).window.release_slot(slot);
            self.start_waiting_passes(world, gateway_index);
            return self.perform_step(world, index, step);
        }
        match step {
            Step::LookUp => {
                self.gateways.refresh_order(gateway_index, ORDER_REFRESH_AGE_MS);
                upload.machine.start_lookup(self.gateways.get_context(gateway_index));
                // A gateway knows its accounts' deals, so its first look-up needs no request.
                let has_requests = std::mem::replace(&mut upload.has_looked_up, true);
                let request_count = if has_requests { compute_quorum(world.config.operator_count) } else { 0 };
                let round_trip_ms = 2 * (0..request_count).map(|_| draw_client_delay_ms(world)).max().unwrap_or(0);
                self.schedule_task(world, round_trip_ms, index, Task::FinishLookup);
            }
            Step::Send { deal_id } => {
                upload.deal_id = deal_id;
                if upload.slot.is_some() {
                    return self.start_pass(world, index);
                }
                let slot = upload.slot.insert(upload.machine.enqueue_pass(self.gateways.get_context(gateway_index)));
                self.gateways.add_waiting_upload(gateway_index, *slot, index);
                self.start_waiting_passes(world, gateway_index);
            }
            Step::Wait { deal_index } => {
                upload.phase = Phase::Waiting { is_recorded: deal_index.is_some() };
                self.perform_task(world, index, Task::WaitTimeout);
            }
            Step::Verify { .. } => {
                let saved_heights = self.final_deals.list_deals(index).find_map(|(_, deal)| deal.saved_heights);
                let (seal_height, finalized_height) = saved_heights.expect("only a saved deal is verified");
                let tip_height = seal_height + world.config.parameters.confirmation_depth;
                upload.phase = Phase::Confirming { tip_height, finalized_height };
                self.follow_chain(world, index);
            }
            Step::BackOff { delay_ms, .. } => self.schedule_task(world, delay_ms, index, Task::Step(Step::LookUp)),
            Step::Fail(error) => {
                world.report_violation(Property::Progress, format!("the funded upload {index} failed: {error}"));
                self.remove_upload(world, index);
            }
        }
    }

    fn perform_task(&mut self, world: &mut World, index: UploadIndex, task: Task) {
        let upload = self.uploads.get_mut(&index).expect("only unfinished uploads have tasks");
        let (machine, context) = (&mut upload.machine, self.gateways.get_context(upload.gateway_index));
        let step = match task {
            Task::Step(step) => step,
            Task::FinishLookup => machine.handle_lookup(context, self.final_deals.look_up(world, index)),
            Task::FinishHolderQuery => {
                machine.handle_saved_deals(context, &self.final_deals.look_up(world, index).deals)
            }
            Task::WaitTimeout => match machine.handle_timeout(context) {
                Step::Wait { .. } => {
                    let delay_ms = machine.poll_timeout() - world.now_ms();
                    return self.schedule_task(world, delay_ms, index, Task::WaitTimeout);
                }
                step => step,
            },
            Task::StartPass if machine.is_lookup_stale(context) => Step::LookUp,
            Task::StartPass => return self.start_pass(world, index),
            Task::PassTimeout => return self.advance_pass(world, index),
            Task::Transfer(transfer, stage) => return self.advance_transfer(world, index, transfer, stage),
            Task::FinishReceipt => {
                let arrival = self.arrivals[index as usize];
                let latency_ms = Some(world.now_ms() - arrival.time_ms).filter(|_| !arrival.is_commit);
                world.metrics.receipt_latencies_ms.extend(latency_ms);
                world.metrics.timed_latencies_ms.extend(latency_ms.map(|latency_ms| (arrival.time_ms, latency_ms)));
                world.metrics.last_filer_latencies_ms.extend(latency_ms.filter(|_| arrival.is_last_filer));
                self.commits.handle_receipt(world, arrival);
                return self.remove_upload(world, index);
            }
        };
        self.perform_step(world, index, step);
    }

    fn remove_upload(&mut self, world: &mut World, index: UploadIndex) {
        self.uploads.remove(&index);
        world.metrics.pending_upload_count -= 1;
    }

    /// Tells an upload that waits for blocks what the followed view has for it.
    fn follow_chain(&mut self, world: &mut World, index: UploadIndex) {
        let (Some(upload), Some(view)) = (self.uploads.get_mut(&index), &self.follower.view) else { return };
        let chain = self.gateways.chain;
        match &mut upload.phase {
            Phase::Waiting { is_recorded } => {
                let depth_count = if *is_recorded { usize::MAX } else { 1 };
                let mut blocks = view.recent_blocks.iter().rev().take(depth_count);
                let last_depth = blocks.position(|block| block.state().has_recent_deal(&upload.deal_id));
                let context = self.gateways.get_context(upload.gateway_index);
                if last_depth > Some(0) || last_depth.is_none() && upload.machine.has_void_batch(context) {
                    let step = upload.machine.handle_release(context);
                    return self.schedule_after_push(world, index, Task::Step(step));
                }
                let is_on_chain = last_depth.is_some();
                if std::mem::replace(is_recorded, is_on_chain) != is_on_chain {
                    upload.machine.handle_recording(self.gateways.get_context(upload.gateway_index), is_on_chain);
                }
                let saved_heights = self.final_deals.list_deals(index).find_map(|(_, deal)| deal.saved_heights);
                if saved_heights.is_some_and(|(_, outcome_height)| outcome_height <= chain.finalized_height) {
                    self.schedule_after_push(world, index, Task::FinishHolderQuery);
                }
            }
            &mut Phase::Confirming { tip_height, finalized_height }
                if tip_height <= view.get_certified_block().height && finalized_height <= chain.finalized_height =>
            {
                self.schedule_after_push(world, index, Task::FinishReceipt);
            }
            _ => {}
        }
    }

    /// Performs `task` once a near node has pushed the followed view's events and proofs.
    fn schedule_after_push(&mut self, world: &mut World, index: UploadIndex, task: Task) {
        self.enter_phase(index, Phase::Querying);
        let delay_ms = self.draw_announcement_delay_ms(world);
        self.schedule_task(world, delay_ms, index, task);
    }

    fn draw_announcement_delay_ms(&self, world: &mut World) -> u64 {
        let delays_ms = (0..PROBED_NODE_COUNT.min(world.nodes.len())).map(|_| draw_client_delay_ms(world));
        (self.follower.update_ms + delays_ms.min().unwrap_or(0)).saturating_sub(world.now_ms())
    }

    /// Tells the clients that have uploads of the releases in the blocks above `known_height`.
    fn announce_releases(&mut self, world: &mut World, known_height: Height) {
        let blocks = self.follower.view.iter().flat_map(|view| &view.recent_blocks);
        let releases =
            Vec::from_iter(blocks.filter(|it| it.header().height > known_height).flat_map(|block| {
                block.applied.list_releases().map(|(volume_id, _)| (volume_id, block.header().height))
            }));
        if releases.is_empty() {
            return;
        }
        for gateway_index in BTreeSet::from_iter(self.uploads.values().map(|upload| upload.gateway_index)) {
            let context = self.gateways.get_context(gateway_index);
            releases.iter().for_each(|&(volume_id, height)| context.record_release(volume_id, height));
        }
        let sending = self.uploads.iter().filter(|(_, upload)| matches!(upload.phase, Phase::Sending(_)));
        for index in Vec::from_iter(sending.map(|(index, _)| *index)) {
            let delay_ms = self.draw_announcement_delay_ms(world);
            self.schedule_task(world, delay_ms, index, Task::PassTimeout);
        }
    }

    fn update_view(&mut self, world: &mut World) {
        self.gateways.now_ms = world.now_ms();
        if self.follower.update_view(world) {
            let known_height = std::mem::replace(&mut self.gateways.chain, self.follower.get_position()).tip_height;
            self.announce_releases(world, known_height);
            self.gateways.order = self.follower.view.as_ref().map(|view| (&view.tip.state).into()).unwrap_or_default();
            Vec::from_iter(self.uploads.keys().copied()).into_iter().for_each(|index| self.follow_chain(world, index));
        }
    }
}

impl Actor for Clients {
    fn handle_timer(&mut self, world: &mut World, token: u64) {
        self.gateways.now_ms = world.now_ms();
        if self.next_token == 0 || token == ARRIVAL_TOKEN {
            self.next_token = self.next_token.max(ARRIVAL_TOKEN + 1);
            self.start_due_uploads(world);
        }
        if token == FOLLOWER_TOKEN {
            world.set_timer(FOLLOWER_PERIOD_MS, token);
            self.follower.replace_nodes(world);
            self.update_view(world);
            self.start_due_commits(world);
        }
        if let Some((index, task)) = self.tasks.remove(&token)
            && self.uploads.get(&index).is_some_and(|upload| upload.first_token <= token)
        {
            self.perform_task(world, index, task);
        }
        world.upload_results.remove(&token);
    }

    fn handle_view(&mut self, world: &mut World, index: NodeIndex, _: Option<&ChainView>, _: &ChainView) {
        if self.follower.is_following(index) {
            self.update_view(world);
        }
    }

    fn handle_final_block(&mut self, world: &mut World, block: &Arc<ChainBlock>) {
        self.final_deals.apply_block(world, block, &self.arrivals);
    }
}
