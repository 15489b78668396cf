//! Checks each final block against what the simulated holders really have and really did.

use std::collections::BTreeMap;
use std::sync::Arc;

use zinvault_consensus::ChainBlock;
use zinvault_ledger::ids::{Height, OperatorId, VolumeId};
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::parity::SHARD_COUNT;
use zinvault_ledger::saved::Saved;
use zinvault_ledger::state::State;
use zinvault_ledger::volume::{Replica, Volume};

use crate::report::Property;
use crate::simulation::Actor;
use crate::world::World;

/// Runs while `World::final_state` is still the state of the block's parent.
#[derive(Default)]
pub(super) struct LedgerCheck {
    /// The longest sealed chunk count among the final seal records, by volume, operator and height.
    sealed_counts: BTreeMap<(VolumeId, OperatorId, Height), u64>,
    recorded_deal_count: usize,
    released_deal_count: u32,
}

impl LedgerCheck {
    /// A receipt needs three distinct operators whose final seal records cover the file. If one of them is honest,
    /// all three must really have sealed it.
    fn check_saved(&self, world: &mut World, saved: &Saved) {
        let [first, second, third] = saved.seals.map(|seal| seal.operator_id);
        let are_recorded = saved.seals.iter().all(|seal| {
            let sealed_count = self.sealed_counts.get(&(saved.volume_id, seal.operator_id, seal.height));
            sealed_count.is_some_and(|&count| count >= saved.saved_chunk_count)
        });
        if first == second || second == third || first == third || !are_recorded {
            world.report_violation(Property::Receipt, format!("three recorded copies do not back {saved:?}"));
        }
        let holders =
            saved.seals.map(|seal| (&world.nodes[world.get_operator_index(&seal.operator_id)], seal.replica_root));
        if holders.iter().any(|(node, _)| node.is_honest)
            && !holders
                .iter()
                .all(|(node, root)| node.sealing_log.has_sealed(saved.volume_id, root, saved.saved_chunk_count))
        {
            world.report_violation(Property::Receipt, format!("a holder has not sealed all chunks of {saved:?}"));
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

/// A volume's standbys end with this outcome, so both shards must really be stored.
fn check_parity(world: &mut World, state: &State, group_id: VolumeId) {
    let count_copies = |shard: &Volume| {
        let disks = shard.holder_ids().map(|id| &world.nodes[world.get_operator_index(&id)].disk);
        disks.iter().filter(|disk| disk.files.sealed_prefixes.contains(&shard.prefix.deal_root)).count()
    };
    if state.list_group_volumes(group_id).filter(|it| it.is_shard() && count_copies(it) > 0).count() < SHARD_COUNT {
        world.report_violation(Property::Durability, format!("parity group {group_id} started without a shard"));
    }
}

impl Actor for LedgerCheck {
    /// Counts the copies of the volumes that are full before the first block as sealed, and as recorded at height 0.
    fn handle_timer(&mut self, world: &mut World, _: u64) {
        for volume in world.final_state.clone().list_volumes().filter(|volume| volume.saved_prefix.chunk_count > 0) {
            for &Replica { operator_id, version, .. } in volume.holders() {
                let (index, chunk_count) = (world.get_operator_index(&operator_id), version.sealed_chunk_count);
                self.sealed_counts.insert((volume.id, operator_id, 0), chunk_count);
                world.nodes[index].sealing_log.record_version(volume.id, version.replica_root, chunk_count);
            }
        }
    }

    fn handle_final_block(&mut self, world: &mut World, block: &Arc<ChainBlock>) {
        let (header, state) = (block.header(), block.state());
        check_ticket(world, block);
        let mut expected_credits = world.final_state.supply();
        for outcome in &block.applied.outcomes {
            match *outcome {
                Outcome::SealRecorded { volume_id, operator_id, version } => {
                    let count = self.sealed_counts.entry((volume_id, operator_id, header.height)).or_default();
                    *count = version.sealed_chunk_count.max(*count);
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
                _ => {}
            }
            if let Some(volume_id) = outcome.volume_id() {
                check_volume(world, state, volume_id);
            }
        }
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
    }
}
