//! Plain EPoW, the design that Zinvault is compared with.
//!
//! Every hash made while sealing is a ticket against one global target, which ASERT steers from past block times.
//! Nodes follow the chain with the most work, and a file is saved `confirmation_depth` blocks after its seal records.
//! The model has Zinvault's links and gossip, but no ledger. Honest work arrives evenly, which favours the baseline.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::ops::Range;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zinvault_ledger::ids::{Height, REPLICA_COUNT};

use crate::actors::{LAST_FILER_WINDOW_MS, Load};
use crate::config::WorldConfig;
use crate::report::{Metrics, Property};
use crate::world::{NodeIndex, SimulatedNetwork};

const STEP_MS: u64 = 20;
/// The lag behind the schedule, in block intervals, that halves the difficulty.
const HALF_LIFE_INTERVALS: f64 = 24.0;
/// The interval at which an upload's latency is sampled.
const SAMPLE_INTERVAL_MS: usize = 1_000;

/// The work and the faults of one run. Rates are in sealed bytes per second.
#[derive(Debug, Clone, Default)]
pub struct Conditions {
    /// The attacker's operators, which are the first ones.
    pub attacker_count: usize,
    /// What the attacker seals in addition to its share of the uploads.
    pub junk_rate: u64,
    /// The time of a repair, and its rate.
    pub repair: (Range<u64>, u64),
    /// The time during which even and odd nodes are cut off from each other.
    pub partition_ms: Range<u64>,
}

#[derive(Clone, Copy, Default)]
struct Block {
    parent: usize,
    height: Height,
    timestamp_ms: u64,
    total_work: f64,
    producer: NodeIndex,
}

struct Baseline<'a> {
    config: &'a WorldConfig,
    conditions: &'a Conditions,
    network: SimulatedNetwork,
    /// The sealed bytes per block at which the peak load keeps the schedule.
    initial_difficulty: f64,
    blocks: Vec<Block>,
    tips: Vec<usize>,
    /// The time, the receiver and the block of each delivery.
    deliveries: BinaryHeap<Reverse<(u64, NodeIndex, usize)>>,
    buried_blocks: BTreeMap<Height, usize>,
    metrics: Metrics,
}

impl Baseline<'_> {
    fn compute_difficulty(&self, parent: &Block) -> f64 {
        let lag = parent.timestamp_ms as f64 / self.config.parameters.time_unit_ms() as f64 - parent.height as f64;
        self.initial_difficulty * (-lag / HALF_LIFE_INTERVALS).exp2()
    }

    /// Lets a random one of `operators` do all of their sealing for one step.
    fn seal_for_one_step(&mut self, now_ms: u64, operators: Range<NodeIndex>, rate: u64, random: &mut impl Rng) {
        if rate == 0 {
            return;
        }
        let producer = random.random_range(operators);
        let (parent, Block { height, total_work, .. }) = (self.tips[producer], self.blocks[self.tips[producer]]);
        let difficulty = self.compute_difficulty(&self.blocks[parent]);
        if random.random::<f64>() * difficulty >= (rate * STEP_MS / 1_000) as f64 {
            return;
        }
        for (index, delay_ms) in self.network.compute_gossip_delays_ms(producer, 0).into_iter().enumerate() {
            let is_cut_off = self.conditions.partition_ms.contains(&now_ms) && index % 2 != producer % 2;
            let sent_ms = if is_cut_off { self.conditions.partition_ms.end } else { now_ms };
            self.deliveries.push(Reverse((sent_ms + u64::from(delay_ms), index, self.blocks.len())));
        }
        let total_work = total_work + difficulty;
        self.blocks.push(Block { parent, height: height + 1, timestamp_ms: now_ms, total_work, producer });
    }

    fn deliver_blocks(&mut self, now_ms: u64) {
        while let Some(&Reverse((due_ms, index, block))) = self.deliveries.peek()
            && due_ms <= now_ms
        {
            self.deliveries.pop();
            if self.blocks[block].total_work > self.blocks[self.tips[index]].total_work {
                self.adopt_tip(index, block);
            }
        }
    }

    fn find_ancestor(&self, mut block: usize, height: Height) -> usize {
        while self.blocks[block].height > height {
            block = self.blocks[block].parent;
        }
        block
    }

    fn adopt_tip(&mut self, index: NodeIndex, tip: usize) {
        let (mut old_block, mut depth) = (std::mem::replace(&mut self.tips[index], tip), 0);
        while self.find_ancestor(tip, self.blocks[old_block].height) != old_block {
            self.metrics.reorged_heights.insert((self.config.seed, self.blocks[old_block].height));
            (old_block, depth) = (self.blocks[old_block].parent, depth + 1);
        }
        self.metrics.max_reorg_depth = self.metrics.max_reorg_depth.max(depth);
        let height = self.blocks[tip].height.saturating_sub(self.config.parameters.confirmation_depth);
        let buried = self.find_ancestor(tip, height);
        if *self.buried_blocks.entry(height).or_insert(buried) != buried {
            self.metrics
                .record_violation(Property::Agreement, format!("node {index} buried a rival at height {height}"));
        }
    }

    /// Measures the best chain. `busy_periods_ms` are the times at which uploads arrived.
    fn measure_chain(mut self, busy_periods_ms: &[Range<u64>]) -> Metrics {
        let best = self.blocks.iter().max_by(|left, right| left.total_work.total_cmp(&right.total_work));
        let mut chain: Vec<_> =
            std::iter::successors(best, |it| (it.height > 0).then(|| &self.blocks[it.parent])).collect();
        chain.reverse();
        for pair in chain.windows(2).filter(|pair| busy_periods_ms.iter().any(|it| it.contains(&pair[0].timestamp_ms)))
        {
            self.metrics.block_intervals_ms.push(pair[1].timestamp_ms - pair[0].timestamp_ms);
        }
        let mut unserved_count = 0;
        for period_ms in busy_periods_ms {
            for arrival_ms in period_ms.clone().step_by(SAMPLE_INTERVAL_MS) {
                let recorded_ms = arrival_ms + 2 * self.config.link_delay_ms.end();
                let deal_index = chain.partition_point(|block| block.timestamp_ms <= recorded_ms);
                let Some(block) = chain.get(deal_index + 1 + self.config.parameters.confirmation_depth as usize) else {
                    unserved_count += 1;
                    continue;
                };
                let is_last_filer = arrival_ms + LAST_FILER_WINDOW_MS >= period_ms.end;
                self.metrics.receipt_latencies_ms.push(block.timestamp_ms - arrival_ms);
                self.metrics.last_filer_latencies_ms.extend(is_last_filer.then_some(block.timestamp_ms - arrival_ms));
            }
        }
        let sample_count = unserved_count + self.metrics.receipt_latencies_ms.len();
        let attacker_blocks = chain[1..].iter().filter(|block| block.producer < self.conditions.attacker_count);
        self.metrics.block_count = chain.len() as u64 - 1;
        self.metrics.extra_figures.extend([
            ("attacker_block_share", attacker_blocks.count() as f64 / self.metrics.block_count.max(1) as f64),
            ("never_saved_fraction", unserved_count as f64 / sample_count.max(1) as f64),
        ]);
        self.metrics
    }
}

/// Runs plain EPoW under `load`. The difficulty starts out right for the first busy phase, and time starts with it.
pub fn run_baseline(config: &WorldConfig, load: &Load, conditions: &Conditions) -> Metrics {
    let mut random = ChaCha8Rng::seed_from_u64(config.seed);
    let mut network = SimulatedNetwork::new(config, &mut random);
    network.rebuild_overlay(&vec![true; config.node_count], &mut random);
    let to_sealing_rate = |uploads_per_minute| uploads_per_minute * load.mean_file_bytes * REPLICA_COUNT as u64 / 60;
    let phases = load.phases.iter().skip_while(|(_, rate)| *rate == 0);
    let first_rate = phases.clone().next().map_or(1, |&(_, rate)| to_sealing_rate(rate));
    let mut baseline = Baseline {
        config,
        conditions,
        network,
        initial_difficulty: (first_rate * config.parameters.time_unit_ms() / 1_000) as f64,
        blocks: vec![Block::default()],
        tips: vec![0; config.node_count],
        deliveries: BinaryHeap::new(),
        buried_blocks: BTreeMap::new(),
        metrics: Metrics::default(),
    };
    let (mut busy_periods_ms, mut end_ms) = (Vec::new(), 0);
    for &(duration_ms, uploads_per_minute) in phases {
        let period_ms = end_ms..end_ms + duration_ms;
        end_ms = period_ms.end;
        for now_ms in period_ms.clone().step_by(STEP_MS as usize) {
            baseline.deliver_blocks(now_ms);
            let repair_rate = if conditions.repair.0.contains(&now_ms) { conditions.repair.1 } else { 0 };
            let honest_rate = to_sealing_rate(uploads_per_minute) + repair_rate;
            baseline.seal_for_one_step(now_ms, 0..config.operator_count, honest_rate, &mut random);
            baseline.seal_for_one_step(now_ms, 0..conditions.attacker_count, conditions.junk_rate, &mut random);
        }
        busy_periods_ms.extend((uploads_per_minute > 0).then_some(period_ms));
    }
    baseline.measure_chain(&busy_periods_ms).describe_run(config, end_ms)
}
