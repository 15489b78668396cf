//! Checks each final block against what the simulated holders really have and really did.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use zinvault_consensus::ChainBlock;
use zinvault_ledger::batch::Batch;
use zinvault_ledger::block::TicketKind;
use zinvault_ledger::chunk_proof::ReplicaVersion;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::{Height, OperatorId, VolumeId};
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::parity::MIN_SHARD_COUNT;
use zinvault_ledger::saved::{RecordedSeal, Saved};
use zinvault_ledger::standby::StandbyStatus;
use zinvault_ledger::state::State;
use zinvault_ledger::volume::{Replica, Volume};
use zinvault_seal::Hash;

use crate::report::Property;
use crate::simulation::Actor;
use crate::world::World;

/// The height of a seal record or a presealed root, the positions that it covers, and whether it is not a made-up root.
type Claim = (Height, Range<u64>, bool);

/// Runs while `World::final_state` is still the state of the block's parent.
#[derive(Default)]
pub(super) struct LedgerCheck {
    /// The roots of the final seal records and preseals, each with its volume, operator and height, and what it covers alone.
    recorded_roots: BTreeMap<(VolumeId, OperatorId, Height, Hash), u64>,
    /// By volume and operator, oldest first.
    claims: BTreeMap<(VolumeId, OperatorId), Vec<Claim>>,
    recorded_deal_count: usize,
    released_deal_count: u32,
    saved_deal_count: u64,
    /// Those that a standby lacked which had been current, and still had time to catch up.
    short_deal_count: u64,
    /// Summed over the saved deals, from their blocks: the blocks to the last seal, and the blocks and time to `Saved`.
    saving_sums: [u64; 3],
    /// The blocks with deals, and those among them that an upload ticket has won.
    upload_block_counts: (u64, u64),
}

impl LedgerCheck {
    /// A receipt needs three distinct operators whose final seal records cover the file. If one of them is honest,
    /// all three must really have sealed it.
    fn check_saved(&self, world: &mut World, saved: &Saved) {
        let [first, second, third] = saved.seals.map(|seal| seal.operator_id);
        let get_node = |seal: &RecordedSeal| &world.nodes[world.get_operator_index(&seal.operator_id)];
        let has_honest_holder = saved.seals.iter().any(|seal| get_node(seal).is_honest);
        let (volume_id, chunk_count) = (saved.volume_id, saved.saved_chunk_count);
        let find_record = |seal: &RecordedSeal| {
            self.recorded_roots.get(&(volume_id, seal.operator_id, seal.height, seal.replica_root))
        };
        let is_whole = |seal: &RecordedSeal| find_record(seal) >= Some(&chunk_count);
        let are_recorded = saved.seals.iter().all(|seal| {
            is_whole(seal)
                || find_record(seal).is_some()
                    && self.count_claimed_chunks(volume_id, seal, has_honest_holder) >= chunk_count
        });
        let are_sealed = saved.seals.iter().all(|seal| match is_whole(seal) {
            true => get_node(seal).sealing_log.has_sealed(volume_id, &seal.replica_root, chunk_count),
            false => get_node(seal).sealing_log.has_sealed_prefix(volume_id, chunk_count),
        });
        if first == second || second == third || first == third || !are_recorded {
            world.report_violation(Property::Receipt, format!("three recorded copies do not back {saved:?}"));
        }
        if has_honest_holder && !are_sealed {
            world.report_violation(Property::Receipt, format!("a holder has not sealed all chunks of {saved:?}"));
        }
    }

    fn record_seal(&mut self, volume_id: VolumeId, operator_id: OperatorId, height: Height, version: &ReplicaVersion) {
        self.recorded_roots.insert((volume_id, operator_id, height, version.replica_root), version.sealed_chunk_count);
        self.claims.entry((volume_id, operator_id)).or_default().push((height, 0..version.sealed_chunk_count, true));
    }

    /// Counts the volume's first chunks that the operator of `seal` has claimed up to the height of `seal`.
    fn count_claimed_chunks(&self, volume_id: VolumeId, seal: &RecordedSeal, requires_truth: bool) -> u64 {
        let claims = self.claims.get(&(volume_id, seal.operator_id)).into_iter().flatten();
        let claims = claims.filter(|(height, _, is_true)| *height <= seal.height && (*is_true || !requires_truth));
        let recorded_count = claims.clone().filter(|it| it.1.start == 0).map(|it| it.1.end).max().unwrap_or(0);
        claims.fold(
            recorded_count,
            |count, (_, positions, _)| if positions.start <= count { count.max(positions.end) } else { count },
        )
    }

    fn measure_saving(&mut self, parent: &State, block: &ChainBlock) {
        let (header, has_deals) = (block.header(), !block.applied.appended.is_empty());
        self.upload_block_counts.0 += u64::from(has_deals);
        self.upload_block_counts.1 += u64::from(has_deals && block.block.ticket.kind == TicketKind::Upload);
        let mut saved_counts = BTreeMap::new();
        for outcome in &block.applied.outcomes {
            let Outcome::Saved(saved) = outcome else { continue };
            let is_short = |it: &Volume| {
                it.list_good_standbys(saved.saved_chunk_count).count() < it.list_following_standbys().count()
            };
            let lacks_standby = block.state().get_volume(saved.volume_id).is_some_and(is_short);
            let start = saved_counts.insert(saved.volume_id, saved.saved_chunk_count).unwrap_or(0);
            let appends = parent.get_volume(saved.volume_id).into_iter().flat_map(|volume| &volume.appends);
            for append in appends.filter(|it| (start..saved.saved_chunk_count).contains(&it.first_chunk)) {
                let (deal_count, duration_ms) =
                    (append.deal_ids.len() as u64, header.timestamp_ms - append.first_recorded_ms);
                let values =
                    [saved.seal_height().saturating_sub(append.height), header.height - append.height, duration_ms];
                self.saved_deal_count += deal_count;
                self.short_deal_count += deal_count * u64::from(lacks_standby);
                self.saving_sums.iter_mut().zip(values).for_each(|(sum, value)| *sum += value * deal_count);
            }
        }
    }

    /// Reads from the batches of `block`, and not from the state, which of its deals each holder has presealed.
    fn record_presealed_claims(&mut self, world: &World, block: &ChainBlock) {
        for appended in &block.applied.appended {
            let mut entries = appended.entries.iter().peekable();
            for batch in block
                .batches
                .iter()
                .filter_map(|it| if let Batch::Deals(batch) = it.batch() { Some(batch) } else { None })
            {
                let is_in_batch = |entry: &&DealEntry| {
                    let mut deals = batch.list_acknowledged_deals();
                    batch.volume_id == appended.volume_id
                        && (entry.is_attached_entry()
                            || deals.any(|it| it.deal.compute_id() == entry.compute_deal_id()))
                };
                let Some(first) = entries.next_if(is_in_batch) else { continue };
                let last = std::iter::from_fn(|| entries.next_if(is_in_batch)).last().unwrap_or(first);
                for holder in &batch.acknowledgements {
                    let sealing_log = &world.nodes[world.get_operator_index(&holder.operator_id)].sealing_log;
                    let build_claim =
                        |root| (first.height, first.first_chunk..last.end_chunk(), sealing_log.has_presealed(&root));
                    self.claims
                        .entry((batch.volume_id, holder.operator_id))
                        .or_default()
                        .extend(holder.presealed_root.map(build_claim));
                }
            }
        }
    }
}

/// A replacement that takes over must really have sealed its copy, unless two dishonest holders have attested it.
fn check_promotion(world: &mut World, state: &State, volume_id: VolumeId, operator_id: &OperatorId) -> Option<()> {
    let get_node = |operator_id: &OperatorId| &world.nodes[world.get_operator_index(operator_id)];
    let holder_ids = world.final_state.get_volume(volume_id)?.holder_ids();
    let version = state.get_volume(volume_id)?.find_replica(operator_id)?.attested().version;
    if holder_ids.iter().filter(|id| !get_node(id).is_honest).count() < 2
        && !get_node(operator_id).sealing_log.has_sealed(volume_id, &version.replica_root, version.sealed_chunk_count)
    {
        world.report_violation(Property::Durability, format!("volume {volume_id} has promoted a faked copy"));
    }
    Some(())
}

/// The block's ticket must be one that an honest sealer derives from the parent's state and the real file bytes.
fn check_ticket(world: &mut World, block: &ChainBlock) {
    let (header, ticket) = (block.header(), &block.block.ticket);
    let expected_tickets =
        world.content.seal_tickets(&world.final_state, header.compute_challenge(), [header.producer_id]);
    let founding_ticket = world.final_state.seal_founding_ticket(&header.producer_id, header.compute_challenge());
    let is_expected = expected_tickets.iter().map(|(_, it)| it).chain(&founding_ticket).any(|expected| {
        expected.proof.chunk == ticket.proof.chunk && expected.proof.deal.entry == ticket.proof.deal.entry
    });
    if !is_expected || ticket.proof.deal.entry.price == 0 {
        let description = format!("the ticket at height {} is not a sealed chunk of a paid file", header.height);
        world.report_violation(Property::UsefulWork, description);
    }
    if (ticket.volume_id as usize) < world.config.operator_count {
        let mut volumes = world.final_state.list_operator_volumes(&header.producer_id);
        let has_client_file = volumes.any(|volume| {
            let mut holders = volume.list_good_copies(volume.saved_prefix.chunk_count);
            !volume.is_founding()
                && volume.saved_prefix.deal_count > 0
                && holders.any(|it| it.operator_id == header.producer_id)
        });
        *world.metrics.extra_figures.entry("avoidable_founding_tickets").or_default() += f64::from(has_client_file);
    }
}

/// What was saved before `state` must still start the volume, and a holder that `state` lists must have all that is saved.
fn check_volume(world: &mut World, state: &State, volume_id: VolumeId) {
    let volume = state.get_volume(volume_id);
    if volume.or(world.final_state.get_volume(volume_id)).is_some_and(Volume::is_shard) {
        return;
    }
    let saved = volume.map(|volume| volume.saved_prefix).unwrap_or_default();
    let earlier = world.final_state.get_volume(volume_id).map(|volume| volume.saved_prefix).unwrap_or_default();
    if earlier.deal_count > 0 && earlier != saved && world.content.list_appends(&saved).all(|it| it.previous != earlier)
    {
        world.report_violation(Property::SavedContent, format!("volume {volume_id} dropped or changed a saved deal"));
    }
    let mut holders =
        volume.iter().flat_map(|volume| &volume.replicas).map(|it| world.get_operator_index(&it.operator_id));
    if saved.deal_count > 0
        && !holders.any(|index| world.nodes[index].disk.files.sealed_prefixes.contains(&saved.deal_root))
    {
        world.report_violation(Property::Durability, format!("no holder has the saved files of volume {volume_id}"));
    }
}

/// A volume's standbys end with this outcome, so all shards must really be stored.
fn check_parity(world: &mut World, state: &State, group_id: VolumeId) {
    let count_copies = |shard: &Volume| {
        let disks = shard.holder_ids().map(|id| &world.nodes[world.get_operator_index(&id)].disk);
        disks.iter().filter(|disk| disk.files.sealed_prefixes.contains(&shard.prefix.deal_root)).count()
    };
    let stored_count = state.list_group_volumes(group_id).filter(|it| it.is_shard() && count_copies(it) > 0).count();
    if stored_count < state.list_group_shard_ids(group_id).len().max(MIN_SHARD_COUNT) {
        world.report_violation(Property::Durability, format!("parity group {group_id} started without a shard"));
    }
}

impl Actor for LedgerCheck {
    /// Counts the copies of the volumes that are full before the first block as sealed, and as recorded at height 0.
    fn handle_timer(&mut self, world: &mut World, _: u64) {
        for volume in world.final_state.clone().list_volumes().filter(|volume| volume.saved_prefix.chunk_count > 0) {
            for &Replica { operator_id, version, .. } in volume.holders() {
                let (index, chunk_count) = (world.get_operator_index(&operator_id), version.sealed_chunk_count);
                self.record_seal(volume.id, operator_id, 0, &version);
                world.nodes[index].sealing_log.record_version(volume.id, version.replica_root, chunk_count);
            }
        }
    }

    fn handle_final_block(&mut self, world: &mut World, block: &Arc<ChainBlock>) {
        let (header, state) = (block.header(), block.state());
        check_ticket(world, block);
        self.record_presealed_claims(world, block);
        self.measure_saving(&world.final_state, block);
        let mut expected_credits = world.final_state.supply();
        for outcome in &block.applied.outcomes {
            match *outcome {
                Outcome::SealRecorded { volume_id, operator_id, version } => {
                    self.record_seal(volume_id, operator_id, header.height, &version);
                }
                Outcome::PresealRecorded { volume_id, operator_id, replica_root, .. } => {
                    self.recorded_roots.insert((volume_id, operator_id, header.height, replica_root), 0);
                }
                Outcome::Saved(ref saved) => self.check_saved(world, saved),
                Outcome::ParityStarted { group_id, .. } => check_parity(world, state, group_id),
                Outcome::Deposited { amount, .. } => expected_credits += amount,
                Outcome::Withdrawn { amount, .. } => expected_credits -= amount,
                Outcome::AuditOpened { demander: Some(_), .. } => {
                    *world.metrics.extra_figures.entry("demands").or_default() += 1.0
                }
                Outcome::HeartbeatRequested { .. } => {
                    *world.metrics.extra_figures.entry("heartbeat_requests").or_default() += 1.0
                }
                Outcome::DealsAppended { .. } => {}
                _ => tracing::debug!("{} final at height {}: {outcome:?}", world.format_time(), header.height),
            }
            match *outcome {
                Outcome::RepairCompleted { volume_id, operator_id, .. } => {
                    check_promotion(world, state, volume_id, &operator_id);
                }
                Outcome::DealsReleased { deal_count, .. } => self.released_deal_count += deal_count,
                Outcome::StandbyChanged { status: StandbyStatus::Lapsed, .. } => {
                    *world.metrics.extra_figures.entry("standby_lapses").or_default() += 1.0
                }
                _ => {}
            }
            if let Some(volume_id) = outcome.volume_id() {
                check_volume(world, state, volume_id);
            }
        }
        let released_ids = BTreeSet::from_iter(block.applied.list_releases().map(|(volume_id, _)| volume_id));
        *world.metrics.extra_figures.entry("released_volumes").or_default() += released_ids.len() as f64;
        self.recorded_deal_count += block.applied.appended.iter().map(|deals| deals.entries.len()).sum::<usize>();
        let credits = state.sum_credits();
        if credits != expected_credits || state.supply() != expected_credits {
            let description = format!("height {} has {credits} credits, expected {expected_credits}", header.height);
            world.report_violation(Property::Credits, description);
        }
        if !world.final_state.is_idle() && header.height > 1 {
            world.metrics.block_intervals_ms.push(header.timestamp_ms - world.final_state.timestamp_ms());
        }
    }

    fn finish_run(&mut self, world: &mut World) {
        let released_share = f64::from(self.released_deal_count) / self.recorded_deal_count.max(1) as f64;
        world.metrics.extra_figures.insert("released_deal_share", released_share);
        let [seal_blocks, saved_blocks, saved_ms] =
            self.saving_sums.map(|sum| sum as f64 / self.saved_deal_count.max(1) as f64);
        let (block_count, upload_ticket_count) = self.upload_block_counts;
        let short_share = self.short_deal_count as f64 / self.saved_deal_count.max(1) as f64;
        world.metrics.set_figure("mean_trailing_standby_share", short_share);
        world.metrics.set_figure("mean_blocks_to_seal", seal_blocks);
        world.metrics.set_figure("mean_blocks_to_saved", saved_blocks);
        world.metrics.set_figure("mean_time_to_saved_s", saved_ms / 1e3);
        world.metrics.set_figure("mean_upload_ticket_share", upload_ticket_count as f64 / block_count.max(1) as f64);
    }
}
