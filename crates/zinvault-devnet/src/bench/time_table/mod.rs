//! Where the time of a load test went: in the uploads' stages, in the spread of blocks, and on the hosts.

mod text;

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Serialize;

use super::failure::FailureReport;
use super::host_usage::{CPU_STATES, ProcessUsage, ThreadLoad};
use super::migration::MigrationReport;
use super::node_report::round_figure;
use super::samples::{HostSamples, UploadSample};
use super::saving_path::SavingReport;
use super::stages::list_stage_names;
use super::statistics::Violations;

/// The one-way delays between nodes that no upload can avoid: one for the seal records, 14 for the k + 1 witnessed
/// blocks, and two for the votes. The file and the proof each cross a client's link.
const MIN_LINK_DELAY_COUNT: f64 = 17.0;
const MIN_CLIENT_DELAY_COUNT: f64 = 2.0;

/// The figures of all hosts whose samples were given.
#[derive(Serialize)]
pub struct TimeTable {
    host_count: usize,
    /// Of the whole run, like `refused`.
    pub uploads: u64,
    refused: u64,
    /// The filings of the period that have a verified receipt.
    pub receipts: usize,
    /// The unavoidable one-way delays at their mean, without detours or processing.
    limit_s: f64,
    /// The filings whose receipts arrived in the period.
    saved_mb_s: f64,
    /// The wait of the accounts that sent at most half of the mean number of filings.
    light_accounts: StageRow,
    /// Those accounts' filings in the whole run, and the ones that were still refused after their last retry.
    light_uploads: usize,
    light_abandoned: usize,
    /// The first is the whole wait.
    stages: Vec<StageRow>,
    mean_size: f64,
    /// That of the slowest 1% of the uploads.
    slowest_mean_size: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    migration: Option<MigrationReport>,
    bundle_count: usize,
    /// A stage ends with that of the slowest file, and `proof` includes the upload of the names. Empty without bundles.
    bundle_stages: Vec<StageRow>,
    saving: Option<SavingReport>,
    blocks: Option<BlockSpread>,
    /// The shares of the CPU time of the hosts that run nodes.
    cpu_shares: Vec<(&'static str, f64)>,
    max_host_busy_share: f64,
    max_host_sent_mbit_s: f64,
    max_host_written_mb_s: f64,
    nodes: ProcessGroup,
    gateways: ProcessGroup,
    #[serde(flatten)]
    pub failure: FailureReport,
    #[serde(flatten)]
    pub violations: Violations,
}

/// The distribution of one stage's duration.
#[derive(Debug, PartialEq, Serialize)]
pub struct StageRow {
    stage: &'static str,
    p50_s: f64,
    p90_s: f64,
    p99_s: f64,
    max_s: f64,
    mean_s: f64,
    /// The stage's mean among the slowest 1% of the uploads, which shows why they were slow.
    slowest_mean_s: f64,
}

/// The final blocks of the period. Times count from the block's first adoption, on the hosts' own clocks.
#[derive(Debug, PartialEq, Serialize)]
struct BlockSpread {
    block_count: usize,
    mean_interval_s: f64,
    /// For the median block: until half, 90% and all of the nodes had adopted it.
    adopted_s: [f64; 3],
    finalized_s: [f64; 3],
    /// For the last 1% of the nodes to adopt each block: how busy their hosts were.
    last_nodes_host_busy_share: f64,
    /// For the same nodes: the mean number of their threads that waited for a CPU.
    last_nodes_waiting_threads: f64,
}

#[derive(Serialize)]
struct ProcessGroup {
    process_count: usize,
    /// Summed over the processes, by thread name.
    threads: BTreeMap<String, ThreadLoad>,
    mean_cores: f64,
    max_cores: f64,
    mean_waiting_threads: f64,
    median_memory_mib: f64,
    max_memory_mib: f64,
}

/// Values in ascending order. Every figure of an empty series is 0.
struct Series(Vec<f64>);

impl FromIterator<f64> for Series {
    fn from_iter<I: IntoIterator<Item = f64>>(values: I) -> Self {
        let mut values = Vec::from_iter(values);
        values.sort_unstable_by(f64::total_cmp);
        Self(values)
    }
}

impl Series {
    /// Returns the least value that `fraction` of the values do not exceed.
    fn get_quantile(&self, fraction: f64) -> f64 {
        let rank = (fraction * self.0.len() as f64).ceil() as usize;
        self.0.get(rank.saturating_sub(1)).copied().map_or(0.0, round_figure)
    }
}

pub fn compute_mean(values: impl Iterator<Item = f64>) -> f64 {
    let (count, sum) = values.fold((0, 0.0), |(count, sum), value| (count + 1, sum + value));
    round_figure(sum / f64::from(count.max(1)))
}

/// Returns the last hundredth of `items`, rounded up.
pub fn get_last_percent<T>(items: &[T]) -> &[T] {
    &items[items.len() - items.len().div_ceil(100)..]
}

pub fn to_seconds(milliseconds: u64) -> f64 {
    milliseconds as f64 / 1e3
}

fn sum_threads(process: &ProcessUsage) -> ThreadLoad {
    let mut total = ThreadLoad::default();
    process.threads.values().for_each(|&load| total += load);
    total
}

/// Lists the `uploads` that were scheduled in `period_ms`, in the order of their waits.
pub fn list_uploads<'a>(
    uploads: impl Iterator<Item = &'a UploadSample>,
    period_ms: &Range<u64>,
) -> Vec<&'a UploadSample> {
    let mut uploads = Vec::from_iter(uploads.filter(|upload| period_ms.contains(&upload.send_ms)));
    uploads.sort_unstable_by_key(|upload| upload.wait_ms);
    uploads
}

/// Lists the whole wait and then each stage of `uploads`, which are in the order of their waits.
pub fn list_stage_rows(uploads: &[&UploadSample]) -> Vec<StageRow> {
    let stage_rows = list_stage_names()
        .enumerate()
        .map(|(index, stage)| StageRow::new(stage, uploads, |upload| upload.stage_ms.map(|stage_ms| stage_ms[index])));
    [StageRow::new("receipt", uploads, |upload| Some(upload.wait_ms))].into_iter().chain(stage_rows).collect()
}

/// Computes the files a minute and the MB a second of the `uploads` whose receipts arrived in `period_ms`.
pub fn compute_saved_rates<'a>(uploads: impl Iterator<Item = &'a UploadSample>, period_ms: &Range<u64>) -> (f64, f64) {
    let sizes = Vec::from_iter(uploads.filter(|it| period_ms.contains(&it.get_receipt_ms())).map(|it| it.size as f64));
    let duration_s = to_seconds((period_ms.end - period_ms.start).max(1));
    ((sizes.len() as f64 * 60.0 / duration_s).round(), round_figure(sizes.iter().sum::<f64>() / 1e6 / duration_s))
}

impl TimeTable {
    /// Covers the uploads that were scheduled, and the blocks that were made, in `period_ms`.
    ///
    /// The hosts' figures always cover the whole load. Two final blocks at one height are a violation.
    pub fn new(hosts: &[HostSamples], period_ms: &Range<u64>) -> Self {
        let all_uploads = || hosts.iter().flat_map(|host| &host.uploads);
        let uploads = list_uploads(all_uploads(), period_ms);
        let bundles = list_uploads(hosts.iter().flat_map(|host| &host.bundles), period_ms);
        let mut upload_counts = BTreeMap::<usize, usize>::new();
        let abandoned_indices = || hosts.iter().flat_map(|host| host.abandoned_client_indices.iter().copied());
        let offered_indices = || all_uploads().map(|upload| upload.client_index).chain(abandoned_indices());
        offered_indices().for_each(|index| *upload_counts.entry(index).or_default() += 1);
        let max_light_count = offered_indices().count().div_ceil(2 * upload_counts.len().max(1));
        let is_light = |client_index: &usize| upload_counts[client_index] <= max_light_count;
        let light_uploads = uploads.iter().copied().filter(|it| is_light(&it.client_index));
        let compute_mean_size =
            |uploads: &[&UploadSample]| compute_mean(uploads.iter().map(|it| it.size as f64)).round();
        let usages = || hosts.iter().map(|host| &host.usage);
        let sum_ticks = |index: usize| -> u64 {
            usages().filter(|usage| !usage.nodes.is_empty()).map(|usage| usage.cpu_ticks[index]).sum()
        };
        let tick_count = (0..CPU_STATES.len()).map(sum_ticks).sum::<u64>().max(1) as f64;
        let compute_share = |index| (CPU_STATES[index], round_figure(sum_ticks(index) as f64 / tick_count));
        let mut violations = Violations::default();
        hosts.iter().for_each(|host| violations.merge_violations(&host.violations));
        let limit_ms = hosts.first().map_or(0.0, |host| {
            MIN_LINK_DELAY_COUNT * host.link_delay_ms.get_mean_ms()
                + MIN_CLIENT_DELAY_COUNT * host.client_delay_ms.get_mean_ms()
        });
        Self {
            host_count: hosts.len(),
            uploads: hosts.iter().map(|host| host.upload_count).sum(),
            refused: hosts.iter().map(|host| host.refusal_count).sum(),
            receipts: uploads.len(),
            limit_s: limit_ms / 1e3,
            saved_mb_s: compute_saved_rates(all_uploads(), period_ms).1,
            light_accounts: StageRow::new("receipt, light accounts", &Vec::from_iter(light_uploads), |it| {
                Some(it.wait_ms)
            }),
            light_uploads: offered_indices().filter(is_light).count(),
            light_abandoned: abandoned_indices().filter(is_light).count(),
            stages: list_stage_rows(&uploads),
            migration: MigrationReport::new(hosts, period_ms),
            bundle_count: bundles.len(),
            bundle_stages: if bundles.is_empty() { Vec::new() } else { list_stage_rows(&bundles) },
            mean_size: compute_mean_size(&uploads),
            slowest_mean_size: compute_mean_size(get_last_percent(&uploads)),
            saving: SavingReport::new(hosts, &uploads),
            blocks: BlockSpread::new(hosts, period_ms, &mut violations),
            cpu_shares: (0..CPU_STATES.len()).map(compute_share).collect(),
            max_host_busy_share: Series::from_iter(usages().map(|usage| usage.get_busy_share())).get_quantile(1.0),
            max_host_sent_mbit_s: Series::from_iter(usages().map(|usage| usage.sent_mbit_s)).get_quantile(1.0),
            max_host_written_mb_s: Series::from_iter(usages().map(|usage| usage.written_mb_s)).get_quantile(1.0),
            nodes: ProcessGroup::new(usages().flat_map(|usage| usage.nodes.values()).collect()),
            gateways: ProcessGroup::new(usages().flat_map(|usage| &usage.gateways).collect()),
            failure: FailureReport::new(hosts),
            violations,
        }
    }
}

impl StageRow {
    /// `uploads` are in the order of their waits.
    fn new(stage: &'static str, uploads: &[&UploadSample], select: impl Fn(&UploadSample) -> Option<u64>) -> Self {
        let get_seconds = |upload: &&UploadSample| select(upload).map(to_seconds);
        let series: Series = uploads.iter().filter_map(get_seconds).collect();
        let [p50_s, p90_s, p99_s, max_s] = [0.5, 0.9, 0.99, 1.0].map(|fraction| series.get_quantile(fraction));
        let slowest_mean_s = compute_mean(get_last_percent(uploads).iter().filter_map(get_seconds));
        Self { stage, p50_s, p90_s, p99_s, max_s, mean_s: compute_mean(series.0.into_iter()), slowest_mean_s }
    }
}

impl BlockSpread {
    fn new(hosts: &[HostSamples], period_ms: &Range<u64>, violations: &mut Violations) -> Option<Self> {
        let mut blocks = BTreeMap::new();
        for block in hosts.iter().flat_map(|host| &host.blocks) {
            let (hash, arrivals) = blocks.entry(block.height).or_insert((block.hash, Vec::new()));
            if *hash != block.hash {
                let description = format!("blocks {hash} and {} are both final at height {}", block.hash, block.height);
                violations.record_violation(description);
            }
            arrivals.extend(block.arrivals.iter().copied());
        }
        let mut blocks: Vec<_> = blocks.into_values().map(|(_, arrivals)| arrivals).collect();
        blocks.iter_mut().for_each(|arrivals| arrivals.sort_unstable_by_key(|&(_, adopted_ms, _)| adopted_ms));
        blocks.retain(|arrivals| arrivals.first().is_some_and(|(_, adopted_ms, _)| period_ms.contains(adopted_ms)));
        let span_ms = blocks.last()?[0].1.saturating_sub(blocks[0][0].1);
        let compute_spread = |select: fn(&(usize, u64, u64)) -> u64| {
            [0.5, 0.9, 1.0].map(|fraction| {
                let delays = blocks.iter().map(|arrivals| {
                    let delays =
                        arrivals.iter().map(|arrival| to_seconds(select(arrival).saturating_sub(arrivals[0].1)));
                    Series::from_iter(delays).get_quantile(fraction)
                });
                Series::from_iter(delays).get_quantile(0.5)
            })
        };
        let node_loads: BTreeMap<_, _> = (hosts.iter().map(|host| &host.usage))
            .flat_map(|usage| {
                usage.nodes.iter().map(|(index, node)| (index, (usage.get_busy_share(), sum_threads(node))))
            })
            .collect();
        let last_arrivals = blocks.iter().flat_map(|arrivals| get_last_percent(arrivals));
        let last_loads: Vec<_> = last_arrivals.filter_map(|(index, ..)| node_loads.get(index)).collect();
        Some(Self {
            block_count: blocks.len(),
            mean_interval_s: round_figure(to_seconds(span_ms) / (blocks.len() - 1).max(1) as f64),
            adopted_s: compute_spread(|&(_, adopted_ms, _)| adopted_ms),
            finalized_s: compute_spread(|&(.., finalized_ms)| finalized_ms),
            last_nodes_host_busy_share: compute_mean(last_loads.iter().map(|(busy_share, _)| *busy_share)),
            last_nodes_waiting_threads: compute_mean(last_loads.iter().map(|(_, load)| load.waiting)),
        })
    }
}

impl ProcessGroup {
    fn new(processes: Vec<&ProcessUsage>) -> Self {
        let mut threads = BTreeMap::<_, ThreadLoad>::new();
        for (name, &load) in processes.iter().flat_map(|process| &process.threads) {
            *threads.entry(name.clone()).or_default() += load;
        }
        let loads = || processes.iter().map(|process| sum_threads(process));
        let memory: Series = processes.iter().map(|process| process.max_memory_mib as f64).collect();
        Self {
            process_count: processes.len(),
            threads,
            mean_cores: compute_mean(loads().map(|load| load.running)),
            max_cores: Series::from_iter(loads().map(|load| load.running)).get_quantile(1.0),
            mean_waiting_threads: compute_mean(loads().map(|load| load.waiting)),
            median_memory_mib: memory.get_quantile(0.5),
            max_memory_mib: memory.get_quantile(1.0),
        }
    }
}

#[cfg(test)]
mod tests {
    use zinvault_ledger::Hash;

    use super::*;
    use crate::bench::samples::{BlockSample, STAGE_COUNT};

    fn build_block(height: u64, hash_byte: u8, arrivals: &[(usize, u64, u64)]) -> BlockSample {
        BlockSample { height, hash: Hash([hash_byte; 32]), arrivals: arrivals.to_vec() }
    }

    #[test]
    fn quantiles_cover_the_uploads_of_all_hosts_in_the_period() {
        let build_host = |waits_ms: Range<u64>| {
            let uploads = waits_ms.map(|wait_ms| {
                let mut stage_ms = [0; STAGE_COUNT];
                (stage_ms[0], stage_ms[2]) = (1, wait_ms - 1);
                UploadSample {
                    send_ms: wait_ms,
                    wait_ms,
                    client_index: 0,
                    size: wait_ms as usize,
                    stage_ms: Some(stage_ms),
                    ..UploadSample::default()
                }
            });
            HostSamples { uploads: uploads.collect(), link_delay_ms: "200".parse().unwrap(), ..HostSamples::default() }
        };
        let table = TimeTable::new(&[build_host(901..2000), build_host(1..901)], &(0..1001));
        let (stage, mean_s, slowest_mean_s) = ("receipt", 0.5005, 0.9955);
        let expected = StageRow { stage, p50_s: 0.5, p90_s: 0.9, p99_s: 0.99, max_s: 1.0, mean_s, slowest_mean_s };
        assert_eq!((table.receipts, &table.stages[0], table.limit_s), (1000, &expected, 1.7));
        assert_eq!((table.stages[3].stage, table.stages[3].slowest_mean_s), ("transfer", 0.9945));
        assert_eq!(table.slowest_mean_size, 996.0);
    }

    #[test]
    fn block_times_count_from_the_first_node_on_any_host() {
        let hosts = [
            vec![build_block(1, 1, &[(0, 300, 1100), (1, 200, 1000)]), build_block(2, 2, &[(0, 800, 1600)])],
            vec![build_block(1, 1, &[(2, 100, 900), (3, 700, 1500)]), build_block(2, 2, &[(2, 600, 1400)])],
        ];
        let hosts = hosts.map(|blocks| HostSamples { blocks, ..HostSamples::default() });
        let blocks = TimeTable::new(&hosts, &(0..500)).blocks.unwrap();
        assert_eq!((blocks.block_count, blocks.adopted_s, blocks.finalized_s), (1, [0.1, 0.6, 0.6], [0.9, 1.4, 1.4]));
        assert_eq!(TimeTable::new(&hosts, &(0..1000)).blocks.unwrap().mean_interval_s, 0.5);
    }

    #[test]
    fn different_final_blocks_on_two_hosts_are_a_violation() {
        let hosts = [1, 2]
            .map(|hash_byte| HostSamples { blocks: vec![build_block(5, hash_byte, &[])], ..HostSamples::default() });
        let error = TimeTable::new(&hosts, &(0..1)).violations.require_none().unwrap_err();
        assert!(error.to_string().contains("both final at height 5"), "{error}");
    }
}
