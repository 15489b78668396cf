//! Random faults of the network, of processes, of clocks and of disks.

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::IndexedRandom;
use zinvault_ledger::voters::sum_weights;

use crate::simulation::Actor;
use crate::world::{Disk, NodeIndex, World};

const MAX_CLOCK_OFFSET_MS: i64 = 90_000;
/// Three copies survive the loss of this many disks.
const MAX_DAMAGED_NODE_COUNT: usize = 2;

/// A kind of fault.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    /// Splits the nodes into two or three sides, sometimes in one direction only.
    Partition,
    /// Loses, delays and reorders messages.
    LossyLinks,
    /// Ends both of the above.
    Heal,
    /// Cuts one node's power, sometimes between two of its actions.
    PowerLoss,
    /// Cuts every node's power.
    NetworkPowerLoss,
    Pause,
    ClockSkew,
    /// Restarts a node on an earlier copy of its disk.
    OldDisk,
    /// Restarts a node on an empty disk, sometimes without its signing mark.
    EmptyDisk,
}

/// Returns whether `nodes` hold at most about a quarter of the weight, now and in the next voter set. The margin to a third
/// allows for weight that moves meanwhile. A permanent loss must also be spare once lapsing weight is gone.
pub fn has_spare_weight(world: &World, nodes: &[NodeIndex], is_permanent: bool) -> bool {
    world.final_state.next_voters().into_iter().chain([world.final_state.voters()]).all(|set| {
        let voters = set.voters.iter().filter(|voter| nodes.contains(&world.get_operator_index(&voter.operator_id)));
        // A founder whose founding copies have all been replaced is about to lose its starting weight.
        let lasting_voters = set.voters.iter().filter(|voter| {
            !is_permanent
                || world
                    .final_state
                    .get_operator(&voter.operator_id)
                    .is_some_and(|operator| operator.usage.founding_copy_count > 0)
        });
        sum_weights(voters) * 100 <= sum_weights(lasting_voters) * 26
    })
}

/// Injects faults of the given kinds for a while, and then ends them all.
pub struct RandomFaults {
    kinds: &'static [Fault],
    mean_gap_ms: u64,
    end_ms: u64,
    /// The operators that have lost data.
    damaged_nodes: Vec<NodeIndex>,
    backups: BTreeMap<NodeIndex, Disk>,
}

impl RandomFaults {
    /// Draws one of `kinds` about every `mean_gap_ms`, until the virtual time `end_ms`.
    pub fn new(kinds: &'static [Fault], mean_gap_ms: u64, end_ms: u64) -> Self {
        Self { kinds, mean_gap_ms, end_ms, damaged_nodes: Vec::new(), backups: BTreeMap::new() }
    }

    fn inject_fault(&mut self, world: &mut World, fault: Fault) {
        let node_count = world.nodes.len();
        let index = world.random.random_range(0..node_count);
        match fault {
            Fault::Partition => {
                let (majority_share, last_side) =
                    (world.random.random_range(0.3..0.9), world.random.random_range(1..=2));
                let mut draw_side = |_| {
                    if world.random.random_bool(majority_share) { 0 } else { world.random.random_range(1..=last_side) }
                };
                let sides = (0..node_count).map(&mut draw_side).collect();
                let is_one_way = world.random.random_bool(0.2);
                world.partition_network(sides, is_one_way);
            }
            Fault::LossyLinks => {
                world.network.loss_probability = world.random.random_range(0.0..0.4);
                world.network.jitter_ms = world.random.random_range(0..6_000);
                tracing::info!("{} loss {:.2}", world.format_time(), world.network.loss_probability);
            }
            Fault::Heal => world.heal_network(),
            Fault::PowerLoss => {
                if world.random.random() {
                    world.stop_node(index);
                } else {
                    let action_count = world.random.random_range(0..20);
                    world.stop_node_after(index, Some(action_count));
                }
                self.schedule_start(world, index);
            }
            Fault::NetworkPowerLoss => (0..node_count).for_each(|index| {
                world.stop_node(index);
                self.schedule_start(world, index);
            }),
            Fault::Pause => {
                world.pause_node(index);
                self.schedule_start(world, index);
            }
            Fault::ClockSkew => {
                let offset_ms = world.random.random_range(-MAX_CLOCK_OFFSET_MS..=MAX_CLOCK_OFFSET_MS);
                let scale_shift = world.random.random_range(0..8);
                world.set_clock_offset(index, offset_ms >> scale_shift);
            }
            Fault::OldDisk => match self.backups.pop_first() {
                Some((index, backup)) => self.replace_disk(world, index, backup),
                None => drop(self.backups.insert(index, world.nodes[index].disk.clone())),
            },
            Fault::EmptyDisk => self.replace_disk(world, index, Disk::default()),
        }
    }

    fn replace_disk(&mut self, world: &mut World, index: NodeIndex, disk: Disk) {
        if world.nodes[index].operator_id.is_some() {
            let mut damaged_nodes = self.damaged_nodes.clone();
            damaged_nodes.retain(|&damaged| damaged != index);
            damaged_nodes.push(index);
            if damaged_nodes.len() > MAX_DAMAGED_NODE_COUNT || !has_spare_weight(world, &damaged_nodes, false) {
                return;
            }
            self.damaged_nodes = damaged_nodes;
        }
        world.stop_node(index);
        let loses_mark = world.random.random_bool(0.25);
        tracing::info!("{} node {index} gets another disk, and loses its mark: {loses_mark}", world.format_time());
        world.nodes[index].disk = disk;
        world.nodes[index].mark.take_if(|_| loses_mark);
        self.schedule_start(world, index);
    }

    fn schedule_start(&self, world: &mut World, index: NodeIndex) {
        let downtime_ms = world.random.random_range(0..8 * self.mean_gap_ms) >> world.random.random_range(0..8);
        world.set_timer(downtime_ms.min(self.end_ms - world.now_ms()), index as u64 + 1);
    }
}

impl Actor for RandomFaults {
    fn handle_timer(&mut self, world: &mut World, token: u64) {
        if let Some(index) = (token as usize).checked_sub(1) {
            world.stop_node_after(index, None);
            world.start_node(index);
        } else if world.now_ms() < self.end_ms {
            if let Some(&fault) = self.kinds.choose(&mut world.random) {
                self.inject_fault(world, fault);
            }
            let gap_ms = world.random.random_range(0..2 * self.mean_gap_ms);
            world.set_timer(gap_ms.min(self.end_ms - world.now_ms()), 0);
        } else {
            world.heal_network();
            (0..world.nodes.len()).for_each(|index| world.set_clock_offset(index, 0));
        }
    }
}
