//! The time that sealing and repair take, and the seal records and tickets that result.

use std::collections::BTreeMap;
use std::convert::Infallible;

use zinvault_consensus::LocalTicket;
use zinvault_holder::sealing::{build_seal_record, plan_copy_tasks};
use zinvault_ledger::batch::Batch;
use zinvault_ledger::block::{TicketKind, TicketProof};
use zinvault_ledger::codec::hash_value;
use zinvault_ledger::deal::VolumePrefix;
use zinvault_ledger::ids::{CHUNK_BYTES, VolumeId};
use zinvault_ledger::records::{SealBatch, SealRecord};
use zinvault_ledger::volume::Volume;
use zinvault_seal::{Hash, merkle};

use super::HolderContext;
use super::tickets::TicketCache;
use crate::world::{Content, HolderFiles};

/// The bytes per millisecond at which an operator serves repairs, which is 1 Gbit/s.
const UPLINK_BYTES_PER_MS: u64 = 125_000;
/// The part of an operator's sealing rate that uploads get while it repairs.
const UPLOAD_SHARE_PERCENT: u64 = 50;
/// The part of that rate that repair gets on average, which is 43 MB/s of the declared 48 MiB/s.
const REPAIR_SHARE_PERCENT: u64 = 85;
/// The time that the `fsync` of a copy takes.
const SYNC_DURATION_MS: u64 = 10;

/// For each operator, the time until which its uplink is taken by repairs.
pub(super) struct Uplinks(Vec<u64>);

impl Uplinks {
    pub fn new(operator_count: usize) -> Self {
        Self(vec![0; operator_count])
    }
}

/// The extension of one copy to `prefix`.
struct Job {
    volume_id: VolumeId,
    prefix: VolumePrefix,
    end_ms: u64,
    /// Whether the bytes come from a peer. Such jobs run one at a time, beside the uploads.
    is_repair: bool,
}

/// One operator's sealing.
#[derive(Default)]
pub(super) struct Sealer {
    jobs: Vec<Job>,
    /// The chunk count of each record submitted for the current tip and challenge.
    submitted_counts: BTreeMap<VolumeId, u64>,
    is_ticket_submitted: bool,
}

/// Returns the bytes of `prefix` that `files` has not sealed, and whether it has all of them in plain form.
fn measure_missing_bytes(content: &Content, files: &HolderFiles, prefix: &VolumePrefix) -> (u64, bool) {
    let (mut base, mut is_staged) = (*prefix, true);
    for append in
        content.list_appends(prefix).take_while(|append| !files.sealed_prefixes.contains(&append.prefix.deal_root))
    {
        base = append.previous;
        is_staged &=
            append.entries.iter().all(|entry| entry.height == 0 || files.staged_deals.contains(&entry.sequence));
    }
    if base.chunk_count == 0 || files.sealed_prefixes.contains(&base.deal_root) {
        ((prefix.chunk_count - base.chunk_count) * CHUNK_BYTES, is_staged)
    } else {
        (prefix.chunk_count * CHUNK_BYTES, false)
    }
}

impl Sealer {
    pub fn start_round(&mut self) {
        self.submitted_counts.clear();
        self.is_ticket_submitted = false;
    }

    /// Finishes the jobs that are due and starts new ones. Returns the durations of the new ones.
    pub fn advance_jobs(&mut self, context: &mut HolderContext, uplinks: &mut Uplinks) -> Vec<u64> {
        let now_ms = context.world.now_ms();
        for job in self.jobs.extract_if(.., |job| job.end_ms <= now_ms) {
            let earlier_roots = context.world.content.list_appends(&job.prefix).map(|append| append.previous.deal_root);
            let sealed_prefixes = &mut context.world.nodes[context.index].disk.files.sealed_prefixes;
            std::iter::once(job.prefix.deal_root).chain(earlier_roots).all(|root| sealed_prefixes.insert(root));
        }
        let state = &context.view.tip.state;
        let mut durations_ms = Vec::new();
        for volume in
            plan_copy_tasks(state, &context.operator_id).iter().filter_map(|task| state.get_volume(task.volume_id))
        {
            if self.jobs.iter().all(|job| job.volume_id != volume.id)
                && let Some(job) = self.plan_job(context, uplinks, volume)
            {
                durations_ms.push(job.end_ms - now_ms);
                self.jobs.push(job);
            }
        }
        durations_ms
    }

    fn plan_job(&self, context: &HolderContext, uplinks: &mut Uplinks, volume: &Volume) -> Option<Job> {
        let HolderContext { world, index, operator_id, view } = context;
        let measure_at =
            |index: usize| measure_missing_bytes(&world.content, &world.nodes[index].disk.files, &volume.prefix);
        let (byte_count, is_staged) = measure_at(*index);
        let is_repairing = self.jobs.iter().any(|job| job.is_repair);
        if byte_count == 0 || (is_repairing && !is_staged) {
            return None;
        }
        let sealing_rate = view.tip.state.get_operator(operator_id)?.profile.sealing_rate;
        let compute_sealing_ms =
            |share_percent| byte_count * 100_000 / (sealing_rate * share_percent) + SYNC_DURATION_MS;
        let end_ms = if is_staged {
            let start_ms = self.jobs.iter().filter(|job| !job.is_repair).map(|job| job.end_ms).max();
            start_ms.unwrap_or(world.now_ms())
                + compute_sealing_ms(if is_repairing { UPLOAD_SHARE_PERCENT } else { 100 })
        } else {
            let peers = volume.replicas.iter().map(|replica| world.get_operator_index(&replica.operator_id));
            let sources = peers.filter(|&peer| world.can_exchange(*index, peer) && measure_at(peer).1);
            let source = sources.min_by_key(|&peer| uplinks.0[peer])?;
            uplinks.0[source] = uplinks.0[source].max(world.now_ms()) + byte_count / UPLINK_BYTES_PER_MS;
            let sealed_ms = world.now_ms() + compute_sealing_ms(REPAIR_SHARE_PERCENT);
            sealed_ms.max(uplinks.0[source]) + 2 * world.network.get_delay_ms(*index, source)
        };
        Some(Job { volume_id: volume.id, prefix: volume.prefix, end_ms, is_repair: !is_staged })
    }

    /// Submits the seal records that the ledger lacks, and the ticket, once the tip's uploads are sealed.
    pub fn submit_results(&mut self, context: &mut HolderContext, tickets: &mut TicketCache) {
        if self.jobs.iter().any(|job| !job.is_repair) {
            return;
        }
        let HolderContext { operator_id, view, .. } = *context;
        let volumes = view.tip.state.list_unsealed_volumes(&operator_id);
        let mut records: Vec<_> = volumes.filter_map(|volume| find_new_record(context, volume)).collect();
        records.retain(|record| {
            self.submitted_counts.insert(record.volume_id, record.sealed_chunk_count) != Some(record.sealed_chunk_count)
        });
        let is_ticket_due = !std::mem::replace(&mut self.is_ticket_submitted, true);
        let ticket =
            is_ticket_due.then(|| tickets.get_best_ticket(&context.world.content, view, &operator_id)).flatten();
        let ticket = ticket.and_then(|ticket| commit_to_ticket(ticket, &mut records));
        let seal_batch = (!records.is_empty()).then(|| {
            let batch = SealBatch { operator_id, challenge: view.tip.state.latest_challenge(), records };
            context.submit_batch(Batch::Seals(context.sign_record(batch)))
        });
        if let Some(proof) = ticket {
            let seal_batch = seal_batch.filter(|_| proof.kind == TicketKind::Upload);
            let ticket = LocalTicket { parent_hash: view.tip.block.hash, challenge: view.challenge, proof, seal_batch };
            context.world.call_engine(context.index, |engine, now_ms| engine.submit_ticket(now_ms, ticket));
        }
    }
}

/// Builds the record of the longest sealed prefix of `volume`, if that is longer than the recorded copy.
fn find_new_record(context: &HolderContext, volume: &Volume) -> Option<SealRecord> {
    let recorded = volume.find_replica(&context.operator_id)?.version;
    let sealed_prefixes = &context.world.nodes[context.index].disk.files.sealed_prefixes;
    let mut prefixes = volume.appends.iter().rev().map(|append| append.prefix).chain([volume.saved_prefix]);
    let prefix = prefixes.find(|prefix| sealed_prefixes.contains(&prefix.deal_root))?;
    let replica_root = hash_value("simulated-replica", &(context.operator_id, prefix));
    build_seal_record(volume, &context.operator_id, replica_root, prefix.chunk_count, |known| *known == prefix)
        .filter(|record| record.sealed_chunk_count > recorded.sealed_chunk_count)
}

/// Makes the record of an upload ticket's volume commit to the ticket, in a tree whose other nodes are zero.
pub(crate) fn commit_to_ticket(mut ticket: TicketProof, records: &mut [SealRecord]) -> Option<TicketProof> {
    if ticket.kind == TicketKind::Upload {
        let record = records.iter_mut().find(|record| record.volume_id == ticket.volume_id)?;
        let (position, leaf_count) = (ticket.proof.position, record.sealed_chunk_count);
        let Ok(path) =
            merkle::build_path(position.min(leaf_count - 1), leaf_count, |_| Ok::<_, Infallible>(Hash::ZERO));
        record.replica_root = merkle::compute_path_root(ticket.compute_ticket(), position, leaf_count, &path)?;
        ticket.proof.replica_path = path;
    }
    Some(ticket)
}
