//! The model of all clients: open-loop arrivals, acknowledgements, retries and the wait for receipts.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use rand::Rng;
use rand::seq::IteratorRandom;
use rand_distr::{Distribution, Exp1, LogNormal, Zipf};
use zinvault_consensus::ChainBlock;
use zinvault_ledger::batch::Batch;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::deal::Deal;
use zinvault_ledger::ids::{AccountId, Height, REPLICA_COUNT, VolumeId};
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::records::{Acknowledgement, DealBatch, KeyedDeal};
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::derive_account_keyring;

use crate::report::Property;
use crate::simulation::Actor;
use crate::world::{NodeIndex, World, make_signer, trust_batch};

/// The uploads that arrive in one tick go to one volume, in one batch.
const TICK_MS: u64 = 250;
/// The most deals in one batch. After an outage, the rest go to other volumes in later ticks.
const MAX_BATCH_LENGTH: usize = 64;
/// The block intervals after which a client checks whether its deal is recorded, and otherwise sends it again.
const RETRY_INTERVAL_COUNT: u64 = 3;
/// Uploads that arrive within this time before a quiet phase are also reported apart.
pub(crate) const LAST_FILER_WINDOW_MS: u64 = 30_000;

/// The offered load.
#[derive(Debug, Clone)]
pub struct Load {
    /// Consecutive pairs of a duration in milliseconds and a number of uploads a minute.
    pub phases: Vec<(u64, u64)>,
    pub mean_file_bytes: u64,
    /// The uploads that one simulated deal stands for. It has their total size.
    pub uploads_per_deal: u64,
}

impl Load {
    /// Returns the time of the last possible arrival.
    pub fn compute_duration_ms(&self) -> u64 {
        self.phases.iter().map(|(duration_ms, _)| duration_ms).sum()
    }
}

#[derive(Clone, Copy)]
struct Upload {
    arrival_ms: u64,
    account_key: PublicKey,
    size: u64,
    is_last_filer: bool,
    /// Whether a final block has the deal.
    is_recorded: bool,
}

/// An index into `Clients::uploads`, which is also the deal's `sequence`.
type UploadIndex = u32;

/// Uploads on their way to the three holders of a volume. The first holder is the client's entry point.
pub(crate) struct Transfer {
    pub volume_id: VolumeId,
    pub holders: [NodeIndex; REPLICA_COUNT],
    pub deals: Vec<KeyedDeal>,
}

/// Uploads that a final block declares saved, and whose receipts a holder cannot serve yet.
struct SavedGroup {
    holders: [NodeIndex; REPLICA_COUNT],
    seal_height: Height,
    outcome_height: Height,
    uploads: Vec<UploadIndex>,
}

/// Offers a [`Load`] and measures the time to each receipt.
pub struct Clients {
    /// In order of arrival, followed by the repeats of voided deals.
    uploads: Vec<Upload>,
    unarrived_uploads: std::ops::Range<UploadIndex>,
    unsent_uploads: VecDeque<UploadIndex>,
    /// By timer token.
    transfers: BTreeMap<u64, Transfer>,
    transfer_count: u64,
    /// When to check a deal again, and at which node.
    retries: VecDeque<(u64, NodeIndex, Deal)>,
    /// For each volume, the end position and the upload of each final deal that is not saved yet.
    recorded_uploads: BTreeMap<VolumeId, Vec<(u64, UploadIndex)>>,
    saved_groups: Vec<SavedGroup>,
}

/// Draws Poisson arrivals with Zipf-distributed accounts and log-normal sizes.
fn draw_uploads(world: &mut World, load: &Load) -> Vec<Upload> {
    let accounts = Zipf::new(world.config.account_count as f64, 1.0).expect("there is at least one account");
    let mean_bytes = (load.mean_file_bytes * load.uploads_per_deal) as f64;
    let sizes =
        LogNormal::from_mean_cv(mean_bytes, 2.0 / (load.uploads_per_deal as f64).sqrt()).expect("the mean is positive");
    let (mut uploads, mut account_keys, mut end_ms) = (Vec::new(), BTreeMap::new(), world.now_ms());
    for (phase_index, &(duration_ms, uploads_per_minute)) in load.phases.iter().enumerate() {
        let is_before_quiet = load.phases.get(phase_index + 1).is_none_or(|&(_, rate)| rate == 0);
        let mut time_ms = end_ms as f64;
        end_ms += duration_ms;
        loop {
            let gap: f64 = Exp1.sample(&mut world.random);
            time_ms += gap * (60_000 * load.uploads_per_deal) as f64 / uploads_per_minute as f64;
            if time_ms >= end_ms as f64 {
                break;
            }
            let account_index = accounts.sample(&mut world.random) as usize - 1;
            let derive_key = || derive_account_keyring(account_index).public_key();
            uploads.push(Upload {
                arrival_ms: time_ms as u64,
                account_key: *account_keys.entry(account_index).or_insert_with(derive_key),
                // Two sizes per octave keep the number of distinct files small.
                size: ((sizes.sample(&mut world.random).log2() * 2.0).round() / 2.0).exp2() as u64,
                is_last_filer: is_before_quiet && time_ms as u64 + LAST_FILER_WINDOW_MS >= end_ms,
                is_recorded: false,
            });
        }
    }
    uploads
}

fn draw_client_delay_ms(world: &mut World) -> u64 {
    world.random.random_range(world.config.link_delay_ms.clone())
}

/// Returns whether all of `holders` are synced and the first can reach the others.
fn can_acknowledge(world: &World, holders: &[NodeIndex]) -> bool {
    holders
        .iter()
        .all(|&holder| world.can_exchange(holders[0], holder) && world.nodes[holder].get_synced_view().is_some())
}

impl Clients {
    /// Draws all arrivals of `load`, which starts now.
    pub fn new(world: &mut World, load: &Load) -> Self {
        let uploads = draw_uploads(world, load);
        world.metrics.pending_upload_count += uploads.len();
        Self {
            unarrived_uploads: 0..uploads.len() as UploadIndex,
            uploads,
            unsent_uploads: VecDeque::new(),
            transfers: BTreeMap::new(),
            transfer_count: 0,
            retries: VecDeque::new(),
            recorded_uploads: BTreeMap::new(),
            saved_groups: Vec::new(),
        }
    }

    fn queue_due_uploads(&mut self, world: &World) {
        let now_ms = world.now_ms();
        while !self.unarrived_uploads.is_empty()
            && self.uploads[self.unarrived_uploads.start as usize].arrival_ms <= now_ms
        {
            self.unsent_uploads.extend(self.unarrived_uploads.next());
        }
        while let Some((_, node, deal)) = self.retries.pop_front_if(|(due_ms, ..)| *due_ms <= now_ms) {
            if self.uploads[deal.sequence as usize].is_recorded {
                continue;
            }
            match world.nodes[node].get_synced_view() {
                Some(view) if view.tip.state.has_recent_deal(&deal.compute_id()) => {
                    self.schedule_retry(world, node, deal)
                }
                _ => self.unsent_uploads.push_back(deal.sequence),
            }
        }
    }

    fn schedule_retry(&mut self, world: &World, node: NodeIndex, deal: Deal) {
        let due_ms = world.now_ms() + world.config.parameters.intervals_to_ms(RETRY_INTERVAL_COUNT);
        self.retries.push_back((due_ms, node, deal));
    }

    /// Sends the unsent uploads to a random operator, if it has an open volume whose holders it can reach.
    fn start_transfer(&mut self, world: &mut World) -> Option<()> {
        self.unsent_uploads.retain(|&index| !self.uploads[index as usize].is_recorded);
        self.unsent_uploads.front()?;
        let entry = world.random.random_range(0..world.config.list_joiners().end);
        let view = world.nodes[entry].get_synced_view()?.clone();
        let (state, entry_id) = (&view.tip.state, world.nodes[entry].operator_id?);
        let open_volumes = state.list_operator_volumes(&entry_id).filter(|volume| volume.is_open());
        let choices: Vec<_> = open_volumes
            .filter_map(|volume| {
                let mut holders = volume.holder_ids().map(|holder_id| world.get_operator_index(&holder_id));
                holders.sort_by_key(|&holder| holder != entry);
                can_acknowledge(world, &holders).then_some((volume.id, holders))
            })
            .collect();
        let (volume_id, holders) = choices.into_iter().choose(&mut world.random)?;

        let mut deals = Vec::new();
        while deals.len() < MAX_BATCH_LENGTH
            && let Some(sequence) = self.unsent_uploads.pop_front()
        {
            let Upload { account_key, size, .. } = self.uploads[sequence as usize];
            let keyed = build_deal(world, state, account_key, size, sequence);
            self.schedule_retry(world, entry, keyed.deal);
            deals.push(keyed);
        }
        let round_trip_ms = holders.iter().map(|&holder| 2 * world.network.get_delay_ms(entry, holder)).max()?;
        let delay_ms = draw_client_delay_ms(world) + round_trip_ms;
        self.transfer_count += 1;
        self.transfers.insert(self.transfer_count, Transfer { volume_id, holders, deals });
        world.set_timer(delay_ms, self.transfer_count);
        Some(())
    }

    /// Gives up on the uploads whose three holders were destroyed after a seal record and before the receipt. The ledger
    /// keeps such a deal for a holder's return, whereas it voids an unsealed one.
    fn abandon_stranded_uploads(&mut self, world: &mut World, state: &State) {
        let are_destroyed =
            |holders: [NodeIndex; REPLICA_COUNT]| holders.iter().all(|&it| world.nodes[it].is_destroyed);
        let groups = self.saved_groups.extract_if(.., |group| are_destroyed(group.holders));
        let mut stranded_count: usize = groups.map(|group| group.uploads.len()).sum();
        for (&volume_id, uploads) in self.recorded_uploads.iter_mut().filter(|(_, uploads)| !uploads.is_empty()) {
            if let Some(volume) = state.get_volume(volume_id)
                && are_destroyed(volume.holder_ids().map(|holder_id| world.get_operator_index(&holder_id)))
            {
                let is_sealed = |end: u64| volume.holders().iter().any(|it| it.version.sealed_chunk_count >= end);
                stranded_count += uploads.extract_if(.., |(end, _)| is_sealed(*end)).count();
            }
        }
        if stranded_count > 0 {
            world.metrics.pending_upload_count -= stranded_count;
            *world.metrics.extra_figures.entry("stranded_deals").or_default() += stranded_count as f64;
        }
    }

    /// Issues the receipts that the first running holder of their volume can prove.
    fn collect_receipts(&mut self, world: &mut World) {
        let depth = world.config.parameters.confirmation_depth;
        let is_provable = |group: &mut SavedGroup| {
            group.holders.iter().find_map(|&holder| world.nodes[holder].get_synced_view()).is_some_and(|view| {
                view.finalized.block.height >= group.outcome_height
                    && view.tip.block.height >= group.seal_height + depth
            })
        };
        let groups: Vec<_> = self.saved_groups.extract_if(.., is_provable).collect();
        for upload in groups.iter().flat_map(|group| &group.uploads).map(|&index| &self.uploads[index as usize]) {
            // The node announces the block, and the client then asks for its proof.
            let latency_ms = world.now_ms() + 3 * draw_client_delay_ms(world) - upload.arrival_ms;
            world.metrics.receipt_latencies_ms.push(latency_ms);
            world.metrics.pending_upload_count -= 1;
            world.metrics.last_filer_latencies_ms.extend(upload.is_last_filer.then_some(latency_ms));
        }
    }
}

/// Builds the deal for the file of `size` zeros, on top of the tip of `state`.
pub(crate) fn build_deal(
    world: &mut World,
    state: &State,
    account_key: PublicKey,
    size: u64,
    sequence: u32,
) -> KeyedDeal {
    let digest = world.content.get_file_digest(size);
    let account_id = AccountId::from_first_key(&account_key);
    let expiry_tick = state.tick() + state.parameters().compute_deal_lifetime(0) / 2;
    let deal = Deal { account_id, file_id: digest.file_id, sha256: digest.sha256, size, sequence, expiry_tick };
    KeyedDeal { deal, signer: make_signer(account_key) }
}

impl Transfer {
    /// Has the holders store and acknowledge the deals, if they still can.
    pub fn acknowledge_deals(self, world: &mut World) -> Option<DealBatch> {
        let Self { volume_id, holders, deals } = self;
        if !can_acknowledge(world, &holders) {
            return None;
        }
        let clock_ms = (world.final_state.protocol_version() > 1).then_some(0);
        let acknowledgements = holders.map(|holder| {
            let node = &mut world.nodes[holder];
            node.disk.files.staged_deals.extend(deals.iter().map(|keyed| keyed.deal.sequence));
            Acknowledgement {
                operator_id: node.operator_id.unwrap_or_default(),
                clock_ms,
                accepted_bitmap: vec![u8::MAX; deals.len().div_ceil(8)],
                signer: make_signer(node.keyring.public_key()),
            }
        });
        Some(DealBatch { volume_id, deals, acknowledgements })
    }
}

impl Actor for Clients {
    fn handle_timer(&mut self, world: &mut World, token: u64) {
        if let Some(transfer) = self.transfers.remove(&token) {
            let entry = transfer.holders[0];
            if let Some(batch) = transfer.acknowledge_deals(world).map(|batch| trust_batch(Batch::Deals(batch))) {
                world.call_engine(entry, |engine, now_ms| drop(engine.submit_batch(now_ms, batch)));
            }
            return;
        }
        world.set_timer(TICK_MS, 0);
        self.queue_due_uploads(world);
        self.start_transfer(world);
        self.collect_receipts(world);
    }

    fn handle_final_block(&mut self, world: &mut World, block: &Arc<ChainBlock>) {
        for appended in &block.applied.appended {
            for entry in &appended.entries {
                let Some(upload) = self.uploads.get_mut(entry.sequence as usize) else { continue };
                if std::mem::replace(&mut upload.is_recorded, true) {
                    world.report_violation(Property::Credits, format!("deal {} is charged twice", entry.sequence));
                } else {
                    self.recorded_uploads
                        .entry(appended.volume_id)
                        .or_default()
                        .push((entry.end_chunk(), entry.sequence));
                }
            }
        }
        for outcome in &block.applied.outcomes {
            let Some(recorded) = outcome.volume_id().and_then(|id| self.recorded_uploads.get_mut(&id)) else {
                continue;
            };
            match outcome {
                Outcome::Saved(saved) => self.saved_groups.push(SavedGroup {
                    holders: saved.seals.map(|seal| world.get_operator_index(&seal.operator_id)),
                    seal_height: saved.seal_height(),
                    outcome_height: block.header().height,
                    uploads: recorded
                        .extract_if(.., |(end, _)| *end <= saved.saved_chunk_count)
                        .map(|it| it.1)
                        .collect(),
                }),
                Outcome::DealsVoided { prefix, .. } => {
                    for (_, index) in recorded.extract_if(.., |(end, _)| *end > prefix.chunk_count) {
                        self.unsent_uploads.push_back(self.uploads.len() as UploadIndex);
                        self.uploads.push(Upload { is_recorded: false, ..self.uploads[index as usize] });
                    }
                }
                _ => {}
            }
        }
        self.abandon_stranded_uploads(world, block.state());
    }
}
