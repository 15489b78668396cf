//! Which input of `Saved` came last for each upload, from the traces of its volume's sealers.
//!
//! Times are those of the hosts' own clocks. A block counts from its first adoption by a sealer of the volume.

use std::collections::BTreeMap;
use std::fmt::{Display, Formatter, Result};

use serde::{Deserialize, Serialize};
use zinvault_ledger::ids::{REPLICA_COUNT, VolumeId};
use zinvault_node::SavingStep;

use super::samples::{HostSamples, UploadSample};
use super::time_table::{compute_mean, get_last_percent, to_seconds};

/// The rows that name a volume and a sealer.
const MAX_EPISODE_COUNT: usize = 12;
/// The parts of the time from the deal's block to `Saved`, for the last input.
const SEGMENT_NAMES: [&str; 5] = ["adoption", "storing", "check", "slot and block", "further wait"];

/// The events of one node for one step of one copy.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SavingSeries {
    pub volume_id: VolumeId,
    pub step: SavingStep,
    pub sealer_index: usize,
    pub tracer_index: usize,
    /// The milliseconds from the start of the run, and the chunks that the step then covered. Both increase.
    pub points: Vec<(u64, u64)>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum Input {
    HolderRecord,
    HolderAttestation,
    StandbyAttestation,
    StandbyRecord,
    /// `Saved` came without the record of a standby, after waiting for it.
    StandbyTimeout,
}

/// The last input of one upload.
#[derive(Debug, Clone, Copy, PartialEq)]
struct SavingPath {
    input: Input,
    sealer_index: usize,
    /// The later of the two holders whose checks counted.
    attester_index: Option<usize>,
    segments_ms: [u64; SEGMENT_NAMES.len()],
}

/// The times at which each tracer saw each step of each sealer cover one upload.
struct Timeline(BTreeMap<(SavingStep, usize), Vec<(u64, usize)>>);

impl Timeline {
    fn new(series: &[&SavingSeries], end_chunk: u64) -> Self {
        let mut times = BTreeMap::<_, Vec<_>>::new();
        for SavingSeries { step, sealer_index, tracer_index, points, .. } in series {
            let index = points.partition_point(|(_, chunk_count)| *chunk_count < end_chunk);
            let time = points.get(index).map(|(time_ms, _)| (*time_ms, *tracer_index));
            times.entry((*step, *sealer_index)).or_default().extend(time);
        }
        times.values_mut().for_each(|times| times.sort_unstable());
        Self(times)
    }

    fn find_time_ms(&self, step: SavingStep, sealer_index: usize) -> Option<u64> {
        Some(self.0.get(&(step, sealer_index))?.first()?.0)
    }

    /// Lists the sealers that have ever passed `step`, with the time at which it covered the upload.
    fn list_sealers(&self, step: SavingStep) -> impl Iterator<Item = (usize, Option<u64>)> {
        self.0.range((step, 0)..(step, usize::MAX)).map(|(key, times)| (key.1, times.first().map(|time| time.0)))
    }

    fn find_first_time(&self, step: SavingStep) -> Option<(u64, usize)> {
        self.list_sealers(step).filter_map(|(sealer_index, time_ms)| Some((time_ms?, sealer_index))).min()
    }

    /// Among the inputs of one block, the last is the one that was ready last.
    fn find_path(&self) -> Option<SavingPath> {
        use SavingStep::*;

        let (start_ms, saved_ms) = (self.find_first_time(Adopted)?.0, self.find_first_time(Saved)?.0);
        let list_inputs = |step, input| {
            self.list_sealers(step).filter_map(move |(sealer_index, time_ms)| Some((time_ms?, input, sealer_index)))
        };
        let inputs = (list_inputs(HolderAttested, Input::HolderAttestation))
            .chain(list_inputs(StandbyAttested, Input::StandbyAttestation).min())
            .chain(list_inputs(StandbyRecorded, Input::StandbyRecord))
            .filter(|(time_ms, ..)| *time_ms <= saved_ms);
        let describe_input = |(recorded_ms, mut input, sealer_index): (u64, Input, usize)| {
            let checks = self.0.get(&(Checked, sealer_index));
            let mut check = checks.and_then(|it| it.get(REPLICA_COUNT - 2)).filter(|_| input < Input::StandbyRecord);
            if input == Input::HolderAttestation && self.find_time_ms(HolderRecorded, sealer_index) >= Some(recorded_ms)
            {
                (input, check) = (Input::HolderRecord, None);
            }
            let [adopted_ms, stored_ms] = [Adopted, Stored].map(|step| self.find_time_ms(step, sealer_index));
            let ends_ms = [adopted_ms.or(Some(saved_ms)), stored_ms.or(Some(saved_ms)), check.map(|it| it.0)];
            let mut previous_ms = start_ms;
            let mut end_segment = |end_ms: u64| {
                let start_ms = previous_ms;
                previous_ms = end_ms.min(saved_ms).max(start_ms);
                previous_ms - start_ms
            };
            let [adoption_ms, storing_ms, check_ms] = ends_ms.map(|end_ms| end_segment(end_ms.unwrap_or(0)));
            let segments_ms = [adoption_ms, storing_ms, check_ms, end_segment(recorded_ms), end_segment(saved_ms)];
            let path = SavingPath { input, sealer_index, attester_index: check.map(|it| it.1), segments_ms };
            ((recorded_ms, adoption_ms + storing_ms + check_ms), path)
        };
        let ((last_ms, _), path) = inputs.map(describe_input).max_by_key(|(key, _)| *key)?;
        let late_standbys =
            self.list_sealers(StandbyRecorded).filter(|(_, time_ms)| time_ms.is_none_or(|it| it > saved_ms));
        // A standby that has left the volume never covers the upload, so one that does so later comes first.
        let late_standby = late_standbys.min_by_key(|(_, time_ms)| time_ms.unwrap_or(u64::MAX));
        Some(match late_standby.filter(|_| last_ms < saved_ms) {
            Some((sealer_index, _)) => describe_input((saved_ms, Input::StandbyTimeout, sealer_index)).1,
            None => path,
        })
    }
}

/// The uploads that share a last input.
#[derive(Debug, PartialEq, Serialize)]
struct InputRow {
    label: String,
    upload_count: usize,
    mean_segments_s: [f64; SEGMENT_NAMES.len()],
}

impl InputRow {
    fn new(label: String, paths: &[(&UploadSample, SavingPath)]) -> Self {
        let compute_segment = |index: usize| compute_mean(paths.iter().map(|it| to_seconds(it.1.segments_ms[index])));
        Self { label, upload_count: paths.len(), mean_segments_s: std::array::from_fn(compute_segment) }
    }
}

/// What the uploads of a period waited for between their deals' blocks and `Saved`.
#[derive(Serialize)]
pub struct SavingReport {
    all: Vec<InputRow>,
    /// The slowest 1% by their whole wait.
    slowest: Vec<InputRow>,
    /// The same uploads by volume and late sealer, the most frequent first.
    episodes: Vec<InputRow>,
}

type Groups<'a, K> = BTreeMap<K, Vec<(&'a UploadSample, SavingPath)>>;

impl SavingReport {
    /// `uploads` are in the order of their waits. Returns `None` if none of them has a complete trace.
    pub fn new(hosts: &[HostSamples], uploads: &[&UploadSample]) -> Option<Self> {
        let mut volumes = BTreeMap::<_, Vec<_>>::new();
        for series in hosts.iter().flat_map(|host| &host.saving_series) {
            volumes.entry(series.volume_id).or_default().push(series);
        }
        let find_path = |it: &UploadSample| Timeline::new(volumes.get(&it.volume_id)?, it.end_chunk).find_path();
        let paths = Vec::from_iter(uploads.iter().filter_map(|upload| Some((*upload, find_path(upload)?))));
        let list_input_rows = |paths: &[(&UploadSample, SavingPath)]| {
            let mut groups = Groups::new();
            paths.iter().for_each(|it| groups.entry(it.1.input).or_default().push(*it));
            Vec::from_iter(groups.iter().map(|(input, paths)| InputRow::new(format!("{input:?}"), paths)))
        };
        let mut groups = Groups::new();
        for &(upload, path) in get_last_percent(&paths) {
            let key = (upload.volume_id, path.input, path.sealer_index, path.attester_index);
            groups.entry(key).or_default().push((upload, path));
        }
        let describe_node = |node_index: usize| {
            let usage = hosts.iter().map(|host| &host.usage).find(|usage| usage.nodes.contains_key(&node_index));
            format!("node {node_index} ({:.0}% stolen)", usage.map_or(0.0, |usage| usage.get_stolen_share() * 100.0))
        };
        let mut episodes =
            Vec::from_iter(groups.iter().map(|(&(volume_id, input, sealer_index, attester_index), paths)| {
                let send_times_s = || paths.iter().map(|(upload, _)| upload.send_ms / 1000);
                let (first_s, last_s) = (send_times_s().min().unwrap_or(0), send_times_s().max().unwrap_or(0));
                let attester = attester_index.map(|index| format!(" by {}", describe_node(index))).unwrap_or_default();
                let sealer = describe_node(sealer_index);
                InputRow::new(
                    format!("{input:?} of {sealer}{attester}, volume {volume_id}, {first_s} to {last_s} s"),
                    paths,
                )
            }));
        episodes.sort_by_key(|row| std::cmp::Reverse(row.upload_count));
        episodes.truncate(MAX_EPISODE_COUNT);
        let (all, slowest) = (list_input_rows(&paths), list_input_rows(get_last_percent(&paths)));
        (!paths.is_empty()).then_some(Self { all, slowest, episodes })
    }
}

impl Display for SavingReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        writeln!(formatter, "\n| last input of `Saved`, mean seconds | uploads | {} |", SEGMENT_NAMES.join(" | "))?;
        writeln!(formatter, "|{}", " --- |".repeat(2 + SEGMENT_NAMES.len()))?;
        for (prefix, rows) in [("", &self.all), ("slowest 1%: ", &self.slowest), ("of those: ", &self.episodes)] {
            for InputRow { label, upload_count, mean_segments_s } in rows {
                let cells = mean_segments_s.map(|seconds| format!("{seconds:.2}")).join(" | ");
                writeln!(formatter, "| {prefix}{label} | {upload_count} | {cells} |")?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use SavingStep::*;

    use super::*;

    /// Holders 0 to 2 and standbys 3 and 4 are prompt, but for `changes`: a step, a sealer, a tracer and a time.
    fn find_path(changes: &[(SavingStep, usize, usize, u64)]) -> SavingPath {
        let mut times = BTreeMap::from([((Saved, 0, 0), 1800)]);
        for sealer in 0..5 {
            let steps = if sealer < 3 { [HolderRecorded, HolderAttested] } else { [StandbyRecorded, StandbyAttested] };
            times.extend([((Adopted, sealer, sealer), 1000), ((Stored, sealer, sealer), 1100)]);
            times.extend([((steps[0], sealer, 0), 1500), ((steps[1], sealer, 0), 1800)]);
            times.extend((0..3).filter(|tracer| *tracer != sealer).map(|tracer| ((Checked, sealer, tracer), 1400)));
        }
        times.extend(changes.iter().map(|&(step, sealer, tracer, time_ms)| ((step, sealer, tracer), time_ms)));
        let series =
            Vec::from_iter(times.into_iter().map(|((step, sealer_index, tracer_index), time_ms)| SavingSeries {
                volume_id: 1,
                step,
                sealer_index,
                tracer_index,
                points: vec![(0, 9), (time_ms, 10), (9000, 20)],
            }));
        Timeline::new(&Vec::from_iter(&series), 10).find_path().unwrap()
    }

    #[test]
    fn late_check_names_the_holder_and_its_attester() {
        let path = find_path(&[(Checked, 1, 2, 2500), (HolderAttested, 1, 0, 2800), (Saved, 0, 0, 2800)]);
        let (input, segments_ms) = (Input::HolderAttestation, [0, 100, 1400, 300, 0]);
        assert_eq!(path, SavingPath { input, sealer_index: 1, attester_index: Some(2), segments_ms });
    }

    #[test]
    fn late_standby_is_named_whether_or_not_its_record_precedes_the_timeout() {
        for (saved_ms, input, segments_ms) in
            [(5000, Input::StandbyRecord, [200, 3400, 0, 400, 0]), (4300, Input::StandbyTimeout, [200, 3100, 0, 0, 0])]
        {
            let late_steps = [(Adopted, 4, 4, 1200), (Stored, 4, 4, 4600), (StandbyRecorded, 4, 0, 5000)];
            let path =
                find_path(&[&late_steps[..], &[(StandbyAttested, 4, 0, 5500), (Saved, 0, 0, saved_ms)]].concat());
            assert_eq!(path, SavingPath { input, sealer_index: 4, attester_index: None, segments_ms });
        }
    }
}
