//! A coalition that pays for its own junk in order to get more sealing work.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use zinvault_consensus::{ChainBlock, Message};
use zinvault_ledger::batch::Batch;
use zinvault_ledger::deal::Deal;
use zinvault_ledger::ids::Credits;
use zinvault_ledger::records::{Acknowledgement, DealBatch, KeyedDeal};
use zinvault_ledger::test_utils::derive_account_keyring;

use super::Coalition;
use crate::actors::build_deal;
use crate::report::Property;
use crate::simulation::Actor;
use crate::world::{World, make_signer, trust_batch};

/// Above the `sequence` of every honest deal.
const FIRST_SEQUENCE: u32 = 1 << 30;
const JUNK_FILE_BYTES: u64 = 4 << 20;
const UPLOAD_INTERVAL_MS: u64 = 2_000;
/// The number of later batches after which a batch is gossiped again, as a replay.
const REPLAY_DISTANCE: usize = 30;

/// Sends junk to the open volume in which it has the most holders. It also submits deals whose bytes it withholds
/// from the honest holders, and replays its old batches.
pub struct JunkUploader {
    coalition: Coalition,
    files_per_batch: u32,
    end_ms: u64,
    next_sequence: u32,
    sent_batches: VecDeque<Arc<Batch>>,
    /// The deals that all three holders acknowledged and that no final block has charged.
    chargeable_sequences: BTreeSet<u32>,
    junk_fees: Credits,
    honest_fees: Credits,
}

impl JunkUploader {
    /// Uploads `bytes_per_second` until the virtual time `end_ms`.
    pub fn new(coalition: Coalition, bytes_per_second: u64, end_ms: u64) -> Self {
        Self {
            coalition,
            files_per_batch: (bytes_per_second * UPLOAD_INTERVAL_MS / 1_000).div_ceil(JUNK_FILE_BYTES) as u32,
            end_ms,
            next_sequence: FIRST_SEQUENCE,
            sent_batches: VecDeque::new(),
            chargeable_sequences: BTreeSet::new(),
            junk_fees: 0,
            honest_fees: 0,
        }
    }

    fn build_batch(&mut self, world: &mut World) -> Option<DealBatch> {
        let view = world.nodes[0].get_synced_view()?.clone();
        let volumes = view.tip.state.list_open_volumes();
        let (volume_id, holders) = volumes
            .map(|volume| (volume.id, volume.holder_ids().map(|holder_id| world.get_operator_index(&holder_id))))
            .max_by_key(|(_, holders)| holders.iter().filter(|&&holder| self.coalition.has_node(holder)).count())?;
        // The first deal is the withheld one.
        let sequences = self.next_sequence..self.next_sequence + self.files_per_batch + 1;
        self.next_sequence = sequences.end;
        let key = derive_account_keyring(0).public_key();
        if !holders.iter().all(|&it| world.can_exchange(holders[0], it) && world.nodes[it].get_synced_view().is_some())
        {
            return None;
        }
        let expiry_tick = view.tip.state.tick() + view.tip.state.parameters().compute_deal_lifetime(0) / 2;
        let deals = sequences.clone().map(|sequence| build_deal(world, &key, JUNK_FILE_BYTES, sequence));
        let deals =
            deals.map(|deal| KeyedDeal { deal: Deal { expiry_tick, ..deal }, signer: make_signer(key) }).collect();
        let acknowledgements = holders.map(|holder| {
            let has_file = |sequence: &u32| *sequence != sequences.start || self.coalition.has_node(holder);
            let accepted: Vec<_> = sequences.clone().map(|sequence| has_file(&sequence)).collect();
            let (now_ms, node) = (world.now_ms(), &mut world.nodes[holder]);
            node.disk.files.staged_deals.extend(sequences.clone().filter(has_file));
            let (operator_id, unix_ms) = (node.operator_id.unwrap_or_default(), node.read_unix_ms(now_ms));
            let unsigned = Acknowledgement::new_unsigned(&view.tip.state, operator_id, &accepted, unix_ms);
            Acknowledgement { signer: make_signer(node.keyring.public_key()), ..unsigned }
        });
        let is_withheld = !holders.iter().all(|&holder| self.coalition.has_node(holder));
        self.chargeable_sequences.extend(sequences.skip(is_withheld.into()));
        Some(DealBatch { volume_id, deals, acknowledgements })
    }

    /// Sums what the members have been paid and will be paid for their copies, and their part of the producers' pool.
    fn compute_income(&self, world: &World, weight_share: f64) -> f64 {
        let state = &world.final_state;
        let members = state.list_operators().filter(|operator| self.coalition.has_operator(world, &operator.id));
        let replicas = state.list_volumes().flat_map(|volume| &volume.replicas);
        let escrows = replicas.filter(|it| self.coalition.has_operator(world, &it.operator_id)).map(|it| it.escrow);
        let income: Credits =
            members.map(|member| member.storage_earnings + member.block_earnings).chain(escrows).sum();
        income as f64 + state.producer_pool() as f64 * weight_share
    }
}

impl Actor for JunkUploader {
    fn handle_timer(&mut self, world: &mut World, token: u64) {
        if world.now_ms() < self.end_ms {
            world.set_timer(UPLOAD_INTERVAL_MS, token);
        }
        if let Some(batch) = self.build_batch(world).map(|batch| trust_batch(Batch::Deals(batch))) {
            self.sent_batches.push_back(batch.to_shared());
            world.call_engine(0, |engine, now_ms| drop(engine.submit_batch(now_ms, batch)));
        }
        if self.sent_batches.len() > REPLAY_DISTANCE
            && let Some(batch) = self.sent_batches.pop_front()
        {
            world.publish_message(0, Message::Batch(batch));
        }
    }

    fn handle_final_block(&mut self, world: &mut World, block: &Arc<ChainBlock>) {
        for entry in block.applied.appended.iter().flat_map(|appended| &appended.entries) {
            if entry.sequence < FIRST_SEQUENCE {
                self.honest_fees += entry.price;
            } else if self.chargeable_sequences.remove(&entry.sequence) {
                self.junk_fees += entry.price;
            } else {
                let description = format!("the withheld or replayed deal {} is recorded", entry.sequence);
                world.report_violation(Property::UsefulWork, description);
            }
        }
    }

    /// Reports the income above an honest share of the honest fees, per credit spent on junk. Below 1, junk loses money.
    fn finish_run(&mut self, world: &mut World) {
        let fair_share = self.coalition.compute_share(world, |operator| operator.active_capacity_bytes);
        let extra_income = self.compute_income(world, fair_share) - fair_share * self.honest_fees as f64;
        world.metrics.extra_figures.insert("junk_return_ratio", extra_income / self.junk_fees.max(1) as f64);
    }
}
