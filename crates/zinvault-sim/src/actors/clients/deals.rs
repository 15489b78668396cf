//! What final blocks say about the clients' deals, and how operators answer look-ups for them.

use std::collections::BTreeMap;

use zinvault_consensus::ChainBlock;
use zinvault_ledger::ids::{Height, VolumeId};
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::test_utils::GENESIS_TIMESTAMP_MS;
use zinvault_upload::{DealStatus, KnownDeal, LookupResult, compute_quorum};

use super::{Arrival, SEQUENCES_PER_UPLOAD, UploadIndex};
use crate::report::{Property, to_seconds};
use crate::world::{Node, World};

/// The holders that must agree that a volume has no live deal.
const ABSENCE_QUORUM: usize = 2;

pub(super) struct FinalDeal {
    pub volume_id: VolumeId,
    pub end_chunk: u64,
    pub status: DealStatus,
    recorded_at_ms: u64,
    /// Once it is saved, the heights of its last seal record and of the outcome.
    pub saved_heights: Option<(Height, Height)>,
}

impl FinalDeal {
    pub fn list_holders<'a>(&self, world: &'a World) -> impl Iterator<Item = &'a Node> + use<'a> {
        let holder_ids = world.final_state.get_volume(self.volume_id).into_iter().flat_map(|it| it.holder_ids());
        holder_ids.map(|holder_id| &world.nodes[world.get_operator_index(&holder_id)])
    }
}

#[derive(Default)]
pub(super) struct FinalDeals {
    /// By sequence.
    deals: BTreeMap<u32, FinalDeal>,
    /// The sequences of each volume's pending deals.
    pending_sequences: BTreeMap<VolumeId, Vec<u32>>,
    /// The first recorded time of each released deal, by sequence.
    first_recorded_ms: BTreeMap<u32, u64>,
}

fn raise_figure(world: &mut World, name: &'static str, duration_ms: u64) {
    let figure = world.metrics.extra_figures.entry(name).or_default();
    *figure = figure.max(to_seconds(duration_ms));
}

impl FinalDeals {
    pub fn list_deals(&self, index: UploadIndex) -> impl Iterator<Item = (&u32, &FinalDeal)> {
        self.deals.range(index * SEQUENCES_PER_UPLOAD..(index + 1) * SEQUENCES_PER_UPLOAD)
    }

    /// Records the deals of `block` that belong to `arrivals`, and their outcomes.
    pub fn apply_block(&mut self, world: &mut World, block: &ChainBlock, arrivals: &[Arrival]) {
        let end_sequence = arrivals.len() as u32 * SEQUENCES_PER_UPLOAD;
        for appended in &block.applied.appended {
            for entry in appended.entries.iter().filter(|entry| entry.sequence < end_sequence) {
                let earlier_deals = self.list_deals(entry.sequence / SEQUENCES_PER_UPLOAD);
                if earlier_deals.map(|(_, deal)| deal.status).any(|status| status != DealStatus::Ended) {
                    world.report_violation(Property::Credits, format!("deal {} is charged twice", entry.sequence));
                }
                let (volume_id, end_chunk) = (appended.volume_id, entry.end_chunk());
                let recorded_at_ms = entry.recorded_at_ms;
                if let Some(first_ms) = self.first_recorded_ms.get(&entry.sequence) {
                    raise_figure(world, "max_lost_filing_time_s", recorded_at_ms.saturating_sub(*first_ms));
                }
                let deal = FinalDeal {
                    volume_id,
                    end_chunk,
                    recorded_at_ms,
                    status: DealStatus::Pending,
                    saved_heights: None,
                };
                self.deals.insert(entry.sequence, deal);
                self.pending_sequences.entry(volume_id).or_default().push(entry.sequence);
            }
        }
        for outcome in &block.applied.outcomes {
            let Some(sequences) = outcome.volume_id().and_then(|id| self.pending_sequences.get_mut(&id)) else {
                continue;
            };
            sequences.retain(|sequence| {
                let Some(deal) = self.deals.get_mut(sequence) else { return false };
                match outcome {
                    Outcome::Saved(saved) if deal.end_chunk <= saved.saved_chunk_count => {
                        deal.status = DealStatus::Saved;
                        deal.saved_heights = Some((saved.seal_height(), block.header().height));
                        let holders = saved.seals.map(|seal| &world.nodes[world.get_operator_index(&seal.operator_id)]);
                        if holders.iter().filter(|node| node.is_honest).count() >= 2 {
                            let upload_ms =
                                GENESIS_TIMESTAMP_MS + arrivals[(sequence / SEQUENCES_PER_UPLOAD) as usize].time_ms;
                            raise_figure(
                                world,
                                "max_receipt_backdating_s",
                                upload_ms.saturating_sub(deal.recorded_at_ms),
                            );
                        }
                    }
                    Outcome::DealsReleased { prefix, .. } if deal.end_chunk > prefix.chunk_count => {
                        self.first_recorded_ms.entry(*sequence).or_insert(deal.recorded_at_ms);
                        self.deals.remove(sequence);
                        return false;
                    }
                    _ => {}
                }
                deal.status == DealStatus::Pending
            });
        }
    }

    /// Answers a look-up with what the synced operators know.
    pub fn look_up(&self, world: &World, index: UploadIndex) -> LookupResult {
        let is_synced = |node: &&Node| node.get_synced_view().is_some();
        let quorum = compute_quorum(world.config.operator_count);
        let index_count = world.nodes[..world.config.list_joiners().end].iter().filter(is_synced).take(quorum).count();
        let index_error = (index_count < quorum).then(|| "too few indexes answer".to_owned());
        let mut result = LookupResult { index_error, ..LookupResult::default() };
        for (&sequence, deal) in self.list_deals(index) {
            let holder_quorum = match deal.status {
                DealStatus::Ended => ABSENCE_QUORUM,
                DealStatus::Pending => 1,
                // Any node proves a recently saved deal from its blocks.
                DealStatus::Saved | DealStatus::Unreadable => usize::from(index_count == 0),
            };
            if deal.list_holders(world).filter(is_synced).count() >= holder_quorum {
                result.deals.push(KnownDeal { sequence, status: deal.status, expires_at_ms: 0 });
            } else if world.final_state.get_volume(deal.volume_id).is_some() {
                result.holder_error = Some("too few holders answer".to_owned());
            }
        }
        result
    }
}
