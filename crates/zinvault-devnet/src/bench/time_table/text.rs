//! The Markdown form of a [`TimeTable`].

use std::fmt::{Display, Formatter, Result};

use super::{BlockSpread, MigrationReport, ProcessGroup, StageRow, TimeTable};

/// Threads with a smaller part of their group's CPU time get no row.
const MIN_THREAD_SHARE: f64 = 0.01;

impl Display for TimeTable {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        let Self { receipts, uploads, refused, limit_s, mean_size, slowest_mean_size, host_count, .. } = self;
        let violation_count = self.violations.count;
        writeln!(
            formatter,
            "{receipts} receipts in the period; {uploads} uploads, {refused} refusals and {violation_count} violations in the run."
        )?;
        writeln!(
            formatter,
            "The limit is {limit_s:.2} s. The mean file has {mean_size} bytes, and that of the slowest 1% {slowest_mean_size}. Filings were saved at {:.1} MB/s.\n",
            self.saved_mb_s
        )?;
        write_stages(formatter, "stage", self.stages.iter().chain([&self.light_accounts]))?;
        if let Self { light_uploads, light_abandoned: light_abandoned @ 1.., .. } = self {
            writeln!(
                formatter,
                "\nLight accounts gave up {light_abandoned} of {light_uploads} uploads after refusals."
            )?;
        }
        self.saving.iter().try_for_each(|saving| saving.fmt(formatter))?;
        self.migration.iter().try_for_each(|migration| write_migration(formatter, migration))?;
        if self.bundle_count > 0 {
            writeln!(formatter)?;
            write_stages(formatter, &format!("stage of {} bundles", self.bundle_count), self.bundle_stages.iter())?;
        }
        self.blocks.iter().try_for_each(|blocks| write_blocks(formatter, blocks))?;
        let shares = self.cpu_shares.iter().map(|(state, share)| format!("{state} {:.0}%", share * 100.0));
        writeln!(formatter, "\nCPU time of the nodes' hosts: {}.", Vec::from_iter(shares).join(", "))?;
        writeln!(
            formatter,
            "Of {host_count} hosts, the most that one did: {:.0}% busy, {:.0} Mbit/s sent, {:.0} MB/s written.",
            self.max_host_busy_share * 100.0,
            self.max_host_sent_mbit_s,
            self.max_host_written_mb_s
        )?;
        write_processes(formatter, "nodes", &self.nodes)?;
        write_processes(formatter, "gateways", &self.gateways)?;
        self.failure.fmt(formatter)
    }
}

fn write_stages<'a>(formatter: &mut Formatter<'_>, title: &str, rows: impl Iterator<Item = &'a StageRow>) -> Result {
    writeln!(formatter, "| {title}, in seconds | p50 | p90 | p99 | slowest | mean | mean of the slowest 1% |")?;
    writeln!(formatter, "|{}", " --- |".repeat(7))?;
    for StageRow { stage, p50_s, p90_s, p99_s, max_s, mean_s, slowest_mean_s } in rows {
        let cells = [p50_s, p90_s, p99_s, max_s, mean_s, slowest_mean_s].map(|seconds| format!("{seconds:.2}"));
        writeln!(formatter, "| {stage} | {} |", cells.join(" | "))?;
    }
    Ok(())
}

fn write_migration(formatter: &mut Formatter<'_>, migration: &MigrationReport) -> Result {
    let MigrationReport { receipts, refused, saved_per_minute, saved_mb_s, overall_mb_s, stages } = migration;
    writeln!(
        formatter,
        "\nThe migration had {receipts} receipts for the period and {refused} refusals in the run. It saved \
         {saved_per_minute} files a minute and {saved_mb_s:.1} MB/s in the period, and {overall_mb_s:.1} MB/s overall.\n"
    )?;
    write_stages(formatter, "stage of the migration", stages.iter())
}

fn write_blocks(formatter: &mut Formatter<'_>, blocks: &BlockSpread) -> Result {
    let BlockSpread { block_count, mean_interval_s, last_nodes_waiting_threads, .. } = blocks;
    writeln!(
        formatter,
        "\n| the median of {block_count} blocks, {mean_interval_s:.2} s apart | half of the nodes | 90% | the last |"
    )?;
    writeln!(formatter, "|{}", " --- |".repeat(4))?;
    for (label, [half_s, most_s, last_s]) in [("adopted", blocks.adopted_s), ("final", blocks.finalized_s)] {
        writeln!(formatter, "| {label}, seconds after the first adoption | {half_s:.2} | {most_s:.2} | {last_s:.2} |")?;
    }
    writeln!(
        formatter,
        "\nThe last 1% to adopt a block were on hosts that were {:.0}% busy, and had {last_nodes_waiting_threads:.2} threads waiting for a CPU.",
        blocks.last_nodes_host_busy_share * 100.0
    )
}

fn write_processes(formatter: &mut Formatter<'_>, kind: &str, group: &ProcessGroup) -> Result {
    let ProcessGroup { process_count, mean_cores, max_cores, mean_waiting_threads, .. } = *group;
    if process_count == 0 {
        return Ok(());
    }
    writeln!(formatter, "\n| threads of {process_count} {kind} | running | waiting for a CPU |\n| --- | --- | --- |")?;
    let min_cores = MIN_THREAD_SHARE * mean_cores * process_count as f64;
    for (name, load) in group.threads.iter().filter(|(_, load)| load.running >= min_cores) {
        writeln!(formatter, "| `{name}` | {:.2} | {:.2} |", load.running, load.waiting)?;
    }
    writeln!(formatter, "| the mean process | {mean_cores:.3} | {mean_waiting_threads:.3} |")?;
    writeln!(
        formatter,
        "\nThe busiest used {max_cores:.2} cores. The median had {} MiB, and the largest {} MiB.",
        group.median_memory_mib, group.max_memory_mib
    )
}
