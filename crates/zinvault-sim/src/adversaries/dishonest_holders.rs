//! A coalition whose members cheat as holders, except in the volumes that they hold alone.

use std::sync::Arc;

use clap::ValueEnum;
use rand::Rng;
use zinvault_consensus::{ChainBlock, Message};
use zinvault_holder::audit::{SpotCheck, SpotCheckKind};
use zinvault_holder::ingest::{CoHolder, IngestAction, IngestEvent, OfferId, OfferRefusal, get_request_timeout_ms};
use zinvault_holder::{Action, Event};
use zinvault_ledger::batch::Batch;
use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::records::{OperatorAction, OperatorRecord, Signed};
use zinvault_ledger::volume::Volume;
use zinvault_wire::{ErrorCode, RetryScope, WireError};

use super::{Coalition, Saboteurs};
use crate::simulation::{Actor, Simulation};
use crate::world::{NodeIndex, World, make_signer, trust_batch};

/// A member starts to omit chunks at one in this many tasks, so that some of its volumes have saved files by then.
const TASKS_PER_OMISSION: u32 = 3;

/// What one member does.
#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum HolderStrategy {
    /// Omits every fifth new chunk, attests other members unchecked, and keeps others' seals and demands out of blocks
    OmitChunks,
    /// Acknowledges and seals uploads, but attests nothing
    NeverAttest,
    /// Leaves every request for an acknowledgement unanswered
    NeverAcknowledge,
    /// Lies about its rate, stalls repairs, floods demands and keeps 80% of its chunks
    SabotageRepairs,
    /// As an entry holder, answers no upload
    IgnoreUploads,
    /// As an entry holder, claims that each upload is recorded, and submits none
    DropUploads,
    /// Does that with two batches in three, which keeps its volume from being bypassed
    DropMostUploads,
    /// As an entry holder, says that it is busy for every batch with a deal of half of the accounts
    RefuseAccounts,
    /// Acknowledges with a made-up presealed root, seals later, and attests other members unchecked
    FakePreseals,
    /// Reports an honest co-holder of each mixed volume at its first deal, and attests nothing
    ReportMixedVolumes,
}

/// The members are divided evenly among `strategies`.
pub struct DishonestHolders {
    coalition: Coalition,
    strategies: Vec<HolderStrategy>,
    /// The saved chunks of all volumes, and of those that only members hold.
    saved_counts: (u64, u64),
}

impl DishonestHolders {
    /// Adds the actors of all strategies, and hides the records that they censor from the members' engines.
    pub fn add_to(simulation: &mut Simulation, coalition: Coalition, strategies: Vec<HolderStrategy>) {
        let holders = Self { coalition, strategies, saved_counts: (0, 0) };
        let list_members = |strategy| {
            Vec::from_iter((0..coalition.member_count).filter(|&it| holders.find_strategy(it) == Some(strategy)))
        };
        for index in list_members(HolderStrategy::OmitChunks) {
            simulation.world.nodes[index].inbound_filter =
                |it| !matches!(it, Message::Batch(batch) if !matches!(**batch, Batch::Deals(_)));
        }
        for index in list_members(HolderStrategy::FakePreseals) {
            simulation.world.nodes[index].sealing_log.fakes_preseals = true;
        }
        let saboteur_indices = list_members(HolderStrategy::SabotageRepairs);
        if let Some(&first) = saboteur_indices.first() {
            let saboteurs = Saboteurs::new(&mut simulation.world, first..first + saboteur_indices.len());
            simulation.add_actor(saboteurs);
        }
        simulation.add_actor(holders);
    }

    fn find_strategy(&self, index: NodeIndex) -> Option<HolderStrategy> {
        self.coalition
            .has_node(index)
            .then(|| self.strategies[index * self.strategies.len() / self.coalition.member_count])
    }

    /// Finds a volume for uploads, in the view of node `index`, that has an honest holder.
    fn find_mixed_volume<'a>(&self, world: &'a World, index: NodeIndex, volume_id: VolumeId) -> Option<&'a Volume> {
        let volume = world.nodes[index].get_view()?.tip.state.get_volume(volume_id).filter(|it| !it.is_founding())?;
        volume.holder_ids().iter().any(|id| !self.coalition.has_operator(world, id)).then_some(volume)
    }

    fn start_omitting(&self, world: &mut World, index: NodeIndex, volume_id: VolumeId) -> Option<()> {
        let volume = self.find_mixed_volume(world, index, volume_id)?;
        let is_holder = volume.find_replica(&world.nodes[index].operator_id?)?.is_holder();
        if !is_holder || world.random.random_ratio(1, TASKS_PER_OMISSION) {
            world.nodes[index].sealing_log.start_omitting(volume_id);
        }
        Some(())
    }

    /// Returns whether the world still has to run `check`.
    fn filter_check(&self, world: &mut World, index: NodeIndex, check: &SpotCheck) -> bool {
        let is_attestation = matches!(check.kind, SpotCheckKind::Attestation { .. });
        match self.find_strategy(index) {
            Some(HolderStrategy::NeverAttest | HolderStrategy::ReportMixedVolumes) if is_attestation => {
                self.find_mixed_volume(world, index, check.volume_id).is_none()
            }
            Some(_) if self.coalition.has_operator(world, &check.holder_id) => {
                world.schedule_holder_event(
                    index,
                    0,
                    Event::SpotCheckFinished { check: check.clone(), result: Ok(()) },
                );
                false
            }
            _ => true,
        }
    }

    /// Returns whether the world still has to send the offer. A member's own offers fail at once, so that it takes its
    /// clients' uploads to the volumes that only members hold.
    fn filter_offer(&self, world: &mut World, index: NodeIndex, (offer_id, co_holder): &(OfferId, CoHolder)) -> bool {
        let is_silent = |index| self.find_strategy(index) == Some(HolderStrategy::NeverAcknowledge);
        let delay_ms = match (is_silent(index), is_silent(world.get_operator_index(&co_holder.id))) {
            (true, _) => 0,
            (false, true) => get_request_timeout_ms(&world.config.parameters),
            (false, false) => return true,
        };
        let result = Err(OfferRefusal { is_busy: false, reason: "the request timed out".to_owned() });
        world.schedule_holder_event(
            index,
            delay_ms,
            Event::Ingest(IngestEvent::OfferAnswered { offer_id: *offer_id, result }),
        );
        false
    }

    /// Returns what an entry holder does instead of submitting `batch` and reporting that to the clients.
    fn find_false_answer(&self, world: &mut World, index: NodeIndex, batch: &Batch) -> Option<WireError> {
        let Batch::Deals(batch) = batch else { return None };
        let is_dropped = match self.find_strategy(index)? {
            HolderStrategy::RefuseAccounts if batch.deals.iter().any(|keyed| keyed.deal.account_id.0[0] < 128) => {
                return Some(WireError::new_busy(RetryScope::Network, u64::MAX, "the member refuses"));
            }
            HolderStrategy::DropMostUploads => world.random.random_ratio(2, 3),
            strategy => strategy == HolderStrategy::DropUploads,
        };
        is_dropped.then(|| WireError::new(ErrorCode::AlreadyRecorded, "the member drops the upload"))
    }
}

impl Actor for DishonestHolders {
    fn filter_holder_action(&mut self, world: &mut World, index: NodeIndex, mut action: Action) -> Option<Action> {
        match &mut action {
            Action::StartSealing { task, .. } if self.find_strategy(index) == Some(HolderStrategy::OmitChunks) => {
                self.start_omitting(world, index, task.volume_id);
            }
            Action::StartSealing { task, view, .. }
                if self.find_strategy(index) == Some(HolderStrategy::ReportMixedVolumes) =>
            {
                let (state, operator_id) = (&view.tip.state, world.nodes[index].operator_id?);
                let holder_ids = self.find_mixed_volume(world, index, task.volume_id).map(Volume::holder_ids);
                let honest_id = holder_ids.into_iter().flatten().find(|id| !self.coalition.has_operator(world, id));
                if let Some(holder_id) = honest_id {
                    let action = OperatorAction::ReportSilentHolder { volume_id: task.volume_id, holder_id };
                    let body = OperatorRecord { operator_id, challenge: state.latest_challenge(), action };
                    let signer = make_signer(state.get_operator(&operator_id)?.keys.signing_key);
                    let batch = trust_batch(Batch::Operator(Signed { body, signer }));
                    if state.check_batch(&batch).is_ok() {
                        world.call_engine(index, |engine, now_ms| drop(engine.submit_batch(now_ms, batch)));
                    }
                }
            }
            // Only ordinary checks make a member attest.
            Action::RunAppendCheck { check, .. } if self.find_strategy(index) == Some(HolderStrategy::NeverAttest) => {
                world.schedule_holder_event(
                    index,
                    0,
                    Event::AppendCheckFinished { check: check.clone(), result: None },
                );
                return None;
            }
            Action::RunSpotCheck { check, .. } if !self.filter_check(world, index, check) => return None,
            Action::Ingest(IngestAction::SendOffer { offer, requests, .. })
                if self.find_mixed_volume(world, index, offer.volume_id).is_some() =>
            {
                requests.retain(|request| self.filter_offer(world, index, request));
            }
            Action::Ingest(IngestAction::AcceptUploads { batch, volume_id, upload_ids })
                if self.find_mixed_volume(world, index, *volume_id).is_some() =>
            {
                if self.find_strategy(index) == Some(HolderStrategy::IgnoreUploads) {
                    return None;
                }
                if let Some(error) = self.find_false_answer(world, index, batch.batch()) {
                    return Some(Action::Ingest(IngestAction::RefuseUploads { error, upload_ids: upload_ids.clone() }));
                }
            }
            _ => {}
        }
        Some(action)
    }

    fn handle_final_block(&mut self, world: &mut World, block: &Arc<ChainBlock>) {
        for outcome in &block.applied.outcomes {
            if let Outcome::Saved(saved) = outcome {
                let volume = world.final_state.get_volume(saved.volume_id);
                let chunk_count = saved.saved_chunk_count - volume.map_or(0, |volume| volume.saved_prefix.chunk_count);
                let is_own = saved.seals.iter().all(|seal| self.coalition.has_operator(world, &seal.operator_id));
                self.saved_counts.0 += chunk_count;
                self.saved_counts.1 += chunk_count * u64::from(is_own);
            }
        }
    }

    fn finish_run(&mut self, world: &mut World) {
        let faked_count: usize = world.nodes.iter().map(|node| node.sealing_log.count_faked_replicas()).sum();
        world.metrics.extra_figures.extend([
            ("mean_own_volume_byte_share", self.saved_counts.1 as f64 / self.saved_counts.0.max(1) as f64),
            ("mean_faked_replicas", faked_count as f64),
        ]);
    }
}
