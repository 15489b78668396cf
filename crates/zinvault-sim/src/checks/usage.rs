//! Measures the CPU time and the traffic of the nodes, and the growth of the chain.

use std::sync::Arc;

use zinvault_consensus::{Action, ChainBlock, Message};

use crate::simulation::Actor;
use crate::world::{NodeIndex, Usage, World};

const WINDOW_MS: u64 = 20_000;
const RATE_COUNT: usize = 5;

/// The figures of each rate: for the mean node and the busiest node in the median window, and the mean node's peak.
const FIGURE_NAMES: [[&str; 3]; RATE_COUNT] = [
    ["node_cores", "max_node_cores", "peak_node_cores"],
    ["node_received_mbit_s", "max_node_received_mbit_s", "peak_node_received_mbit_s"],
    ["node_sent_mbit_s", "max_node_sent_mbit_s", "peak_node_sent_mbit_s"],
    ["node_messages_per_second", "max_node_messages_per_second", "peak_node_messages_per_second"],
    ["node_signatures_per_second", "max_node_signatures_per_second", "peak_node_signatures_per_second"],
];

/// The usage of every node at one time.
#[derive(Default)]
pub struct UsageSample {
    time_ms: u64,
    usages: Vec<Usage>,
}

impl UsageSample {
    /// Samples all nodes now.
    pub fn new(world: &World) -> Self {
        Self { time_ms: world.now_ms(), usages: world.nodes.iter().map(|node| node.machine.usage).collect() }
    }

    /// Computes the rates of [`FIGURE_NAMES`] until `later`. Each is the nodes' mean and maximum.
    pub fn compute_rates(&self, later: &Self) -> [(f64, f64); RATE_COUNT] {
        let duration_ns = (later.time_ms - self.time_ms).max(1) as f64 * 1e6;
        let readers: [fn(&Usage) -> u64; RATE_COUNT] = [
            |it| it.cpu_ns,
            |it| it.received_bytes * 8_000,
            |it| it.sent_bytes * 8_000,
            |it| it.message_count * 1_000_000_000,
            |it| it.signature_count * 1_000_000_000,
        ];
        readers.map(|read| {
            let rates =
                self.usages.iter().zip(&later.usages).map(|(old, new)| (read(new) - read(old)) as f64 / duration_ns);
            (rates.clone().sum::<f64>() / self.usages.len() as f64, rates.fold(0.0, f64::max))
        })
    }
}

/// Counts only the windows in which uploads arrive.
#[derive(Default)]
pub(super) struct UsageMeter {
    last_sample: UsageSample,
    last_upload_count: usize,
    windows: Vec<[(f64, f64); RATE_COUNT]>,
    chain_bytes: usize,
    /// The batches in the blocks that have become final in the current window.
    batch_count: usize,
    max_window_batch_count: usize,
    pull_count: usize,
}

impl Actor for UsageMeter {
    fn handle_timer(&mut self, world: &mut World, token: u64) {
        world.set_timer(WINDOW_MS, token);
        let previous = std::mem::replace(&mut self.last_sample, UsageSample::new(world));
        self.max_window_batch_count = self.max_window_batch_count.max(std::mem::take(&mut self.batch_count));
        let upload_count = world.metrics.started_upload_count;
        if std::mem::replace(&mut self.last_upload_count, upload_count) < upload_count {
            self.windows.push(previous.compute_rates(&self.last_sample));
            tracing::info!(
                "{} cores, Mbit/s in and out, messages and signatures a second: {:.2?}",
                world.format_time(),
                self.windows.last()
            );
        }
    }

    fn handle_final_block(&mut self, _: &mut World, block: &Arc<ChainBlock>) {
        self.chain_bytes += block.sum_batch_bytes();
        self.batch_count += block.batches.len();
    }

    fn filter_action(&mut self, _: &mut World, _: NodeIndex, action: Action) -> Option<Action> {
        self.pull_count += usize::from(matches!(action, Action::Send { message: Message::GetBatches { .. }, .. }));
        Some(action)
    }

    fn finish_run(&mut self, world: &mut World) {
        let import_count = world.nodes.len() as u64 * world.final_state.height().max(1);
        world.metrics.set_figure("batch_pulls_per_import", self.pull_count as f64 / import_count as f64);
        world.metrics.set_figure("chain_mb", self.chain_bytes as f64 / 1e6);
        let batch_rate = self.max_window_batch_count as f64 * 1e3 / WINDOW_MS as f64;
        world.metrics.set_figure("peak_batches_per_second", batch_rate);
        for (rate_index, names) in FIGURE_NAMES.into_iter().enumerate().filter(|_| !self.windows.is_empty()) {
            let (mut means, mut maxima): (Vec<_>, Vec<_>) = self.windows.iter().map(|it| it[rate_index]).unzip();
            [&mut means, &mut maxima].into_iter().for_each(|rates| rates.sort_by(f64::total_cmp));
            let values = [means[means.len() / 2], maxima[means.len() / 2], means[means.len() - 1]];
            names.into_iter().zip(values).for_each(|(name, value)| world.metrics.set_figure(name, value));
        }
    }
}
