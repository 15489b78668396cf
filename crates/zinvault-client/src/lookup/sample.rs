//! Shows that no index lists a new file, with a secret random sample of the operators instead of a third of them.
//!
//! Like a quorum, a sample is evidence that over a third of the weight would give the answer, which includes an honest
//! operator. A silent member is not replaced, so a client that reaches only liars gets no evidence. An upload whose
//! file the sample does not clear asks a quorum. See `journal/decisions/sampled-lookup.md`.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use tokio::time::{Instant, timeout_at};
use zinvault_ledger::ids::{FileId, Height, OperatorId};

use crate::chain::{LightClient, Quorum};
use crate::transport::{Batcher, Node, QueryBatch};
use crate::wire::LookupRequest;

/// Each draw selects an operator by weight. One that is drawn twice counts twice.
const DRAW_COUNT: usize = 120;
/// A third of the weight gets this many draws with a probability below 2^-55, and four fifths in 99 of 100 samples.
const REQUIRED_DRAW_COUNT: usize = 86;
/// The oldest draw is replaced after this fraction of the time unit. So most connections are reused, and an observer
/// who learns the sample has 60 time units to corrupt it.
const REDRAW_DIVISOR: u32 = 2;
/// A client sends about 1,000 look-ups a second at most.
const BATCH_INTERVAL: Duration = Duration::from_millis(110);
/// The sample is given up after twice the hedge delay, or at least after this time, which covers new connections.
const MIN_TIMEOUT: Duration = Duration::from_millis(1_500);
/// After too few answers, uploads ask a quorum at once for this many time units.
const PAUSE_TIME_UNITS: u32 = 3;

#[derive(Default)]
struct Sample {
    /// Oldest first. `None` is a voter whose operator is unknown.
    draws: VecDeque<Option<OperatorId>>,
    redraw_time: Option<Instant>,
    pause_end_time: Option<Instant>,
}

impl Sample {
    /// Replaces the draws that are due, and counts those of each operator.
    fn update_draws(
        &mut self,
        weights: &[(Option<OperatorId>, u64)],
        interval: Duration,
    ) -> BTreeMap<OperatorId, usize> {
        let (now, redraw_time) = (Instant::now(), self.redraw_time.get_or_insert_with(Instant::now));
        let due_count = (now.duration_since(*redraw_time).div_duration_f64(interval) as usize).min(self.draws.len());
        if due_count > 0 {
            *redraw_time = now;
            self.draws.drain(..due_count);
        }
        if self.draws.len() < DRAW_COUNT
            && let Ok(distribution) = WeightedIndex::new(weights.iter().map(|(_, weight)| u128::from(*weight)))
        {
            self.draws.resize_with(DRAW_COUNT, || weights[distribution.sample(&mut rand::rng())].0);
        }
        let mut draw_counts = BTreeMap::new();
        self.draws.iter().flatten().for_each(|operator_id| *draw_counts.entry(*operator_id).or_default() += 1);
        draw_counts
    }
}

pub(super) struct SampledIndex {
    light_client: Arc<LightClient>,
    batcher: Batcher<(FileId, Height), bool>,
}

impl SampledIndex {
    /// Spawns the batching task.
    pub fn spawn(light_client: &Arc<LightClient>) -> Self {
        let (shared_client, sample) = (light_client.clone(), Arc::new(Mutex::new(Sample::default())));
        // A task of its own outlives the results, and is bounded by its timeout.
        let start_batch = move |batch| {
            tokio::spawn(query_sample(shared_client.clone(), sample.clone(), batch));
            std::future::ready(())
        };
        Self {
            light_client: light_client.clone(),
            batcher: Batcher::spawn_with_interval(|| BATCH_INTERVAL, start_batch),
        }
    }

    /// Returns `true` only if an honest operator that has indexed `min_height` lists no volume for `file_id`.
    pub async fn is_file_absent(&self, file_id: FileId, min_height: Height) -> bool {
        let may_save_requests = self.light_client.get_checkpoint().voters.voters.len() > 2 * DRAW_COUNT;
        may_save_requests && self.batcher.run_query((file_id, min_height)).await.unwrap_or(false)
    }
}

/// Lists the nodes of the sample with their draws, or none if a quorum is no larger.
fn select_nodes(light_client: &LightClient, sample: &Mutex<Sample>, quorum: &Quorum) -> Vec<(Arc<Node>, usize)> {
    let mut sample = sample.lock();
    let draw_counts = sample.update_draws(&quorum.list_weights(), light_client.network.time_unit() / REDRAW_DIVISOR);
    if sample.pause_end_time.is_some_and(|time| Instant::now() < time) || quorum.count_min_calls() <= draw_counts.len()
    {
        return Vec::new();
    }
    let nodes = light_client.directory.find_operators(draw_counts.keys());
    nodes.into_iter().filter_map(|node| Some((node.clone(), draw_counts[&node.operator_id?]))).collect()
}

/// Answers `true` for each absent file. It drops the other senders.
async fn query_sample(
    light_client: Arc<LightClient>,
    sample: Arc<Mutex<Sample>>,
    batch: QueryBatch<(FileId, Height), bool>,
) {
    let nodes = select_nodes(&light_client, &sample, &light_client.resolve_quorum().await);
    let request = &LookupRequest { file_ids: batch.iter().map(|((file_id, _), _)| *file_id).collect() };
    let min_height = batch.iter().map(|((_, min_height), _)| *min_height).max().unwrap_or(0);
    // Each file's sender, and the draws that have reported it absent.
    let mut files = Vec::from_iter(batch.into_iter().map(|(_, sender)| (Some(sender), 0)));
    let (mut open_count, mut answered_count) = (nodes.iter().map(|(_, draw_count)| draw_count).sum::<usize>(), 0);
    let call_node = async |(node, draw_count): &(Arc<Node>, usize)| {
        let response = node.send_request(request).await.inspect_err(|error| node.record_error(error)).ok();
        let response =
            response.filter(|it| it.indexed_height >= min_height && it.files.len() == request.file_ids.len());
        (response.inspect(|_| node.record_success()), *draw_count)
    };
    let mut calls = FuturesUnordered::from_iter(nodes.iter().map(call_node));
    let deadline = Instant::now() + MIN_TIMEOUT.max(2 * light_client.query_delay.get_delay());
    // The slowest calls run on after the results, because dropping a call closes its connection.
    while let Ok(Some((response, draw_count))) = timeout_at(deadline, calls.next()).await {
        open_count -= draw_count;
        answered_count += response.as_ref().map_or(0, |_| draw_count);
        for (file_index, (sender, absence_count)) in files.iter_mut().enumerate() {
            if response.as_ref().is_some_and(|response| response.files[file_index].is_empty()) {
                *absence_count += draw_count;
            }
            let is_absent = *absence_count >= REQUIRED_DRAW_COUNT;
            if let Some(sender) = sender.take_if(|_| is_absent || *absence_count + open_count < REQUIRED_DRAW_COUNT) {
                let _ = sender.send(Ok(is_absent));
            }
        }
    }
    if !nodes.is_empty() && answered_count < REQUIRED_DRAW_COUNT {
        sample.lock().pause_end_time = Some(Instant::now() + PAUSE_TIME_UNITS * light_client.network.time_unit());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Computes the probability that operators with `share` of the weight get the required draws.
    fn compute_success_probability(share: f64) -> f64 {
        let count_subsets =
            |size: usize| (1..=size).map(|it| (DRAW_COUNT + 1 - it) as f64 / it as f64).product::<f64>();
        let compute_term = |count: usize| {
            count_subsets(count) * share.powi(count as i32) * (1.0 - share).powi((DRAW_COUNT - count) as i32)
        };
        (REQUIRED_DRAW_COUNT..=DRAW_COUNT).map(compute_term).sum()
    }

    #[test]
    fn sample_has_the_stated_error_probabilities() {
        assert!(compute_success_probability(1.0 / 3.0) < 2f64.powi(-55));
        assert!(compute_success_probability(0.8) > 0.989);
    }

    #[tokio::test(start_paused = true)]
    async fn draws_follow_the_weights_and_are_replaced_oldest_first() {
        let [old_id, new_id, weightless_id] = [1, 2, 3].map(|index| OperatorId([index; 32]));
        let (mut sample, interval) = (Sample::default(), Duration::from_secs(5));
        let counts = sample.update_draws(&[(Some(old_id), u64::MAX), (Some(weightless_id), 0)], interval);
        assert_eq!(counts, [(old_id, DRAW_COUNT)].into());
        tokio::time::advance(10 * interval).await;
        assert_eq!(
            sample.update_draws(&[(Some(new_id), 1)], interval),
            [(old_id, DRAW_COUNT - 10), (new_id, 10)].into()
        );
        // The draws of unknown voters can give no answer.
        tokio::time::advance((DRAW_COUNT as u32 - 10) * interval).await;
        assert_eq!(sample.update_draws(&[(None, 1)], interval), [(new_id, 10)].into());
    }
}
