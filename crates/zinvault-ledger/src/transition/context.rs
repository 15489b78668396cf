//! A block in the middle of being applied. The sibling modules add the rules as methods.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use zinvault_seal::{Hash, merkle};

use super::AppliedBlock;
use crate::activation::Activation;
use crate::batch::{Batch, VerifiedBatch};
use crate::block::{MAX_BLOCK_BATCHES, MAX_BODY_LENGTH, TicketProof, commit_to_activation, compute_proofs_root};
use crate::crypto::PublicKey;
use crate::error::{BatchError, ensure};
use crate::header::Header;
use crate::ids::{Height, OperatorId, VolumeId};
use crate::operator::Operator;
use crate::outcome::{AppendedDeals, Outcome};
use crate::parameters::Parameters;
use crate::state::{NewIds, State};
use crate::volume::Volume;

/// How much of a block's limits its batches use.
#[derive(Clone, Copy, Default)]
struct BodySize {
    batch_count: usize,
    byte_count: usize,
    deal_count: usize,
}

pub(crate) struct Transition<'a> {
    pub(crate) parent: &'a State,
    pub(crate) parameters: &'a Parameters,
    /// Its height, times and latest challenge are already those of the new block.
    pub(crate) state: State,
    pub(crate) outcomes: Vec<Outcome>,
    pub(crate) appended: BTreeMap<VolumeId, AppendedDeals>,
    pub(crate) new_ids: NewIds,
    /// Set while a batch is checked for a future block, so that `state` has the parent's timestamp.
    pub(crate) is_timestamp_unknown: bool,
    /// The volumes to reconcile at the end of the block.
    pub(crate) dirty_volume_ids: BTreeSet<VolumeId>,
    /// The silent operators of a mass failure, which assignment avoids.
    pub(crate) unresponsive_ids: BTreeSet<OperatorId>,
    pub(super) dominant_domains: std::cell::OnceCell<super::placement::DominantDomains>,
    body_size: BodySize,
}

impl<'a> Transition<'a> {
    pub(crate) fn new(parent: &'a State) -> Self {
        let (outcomes, appended, new_ids, is_timestamp_unknown, dirty_volume_ids, unresponsive_ids, body_size) =
            Default::default();
        let (parameters, state) = (parent.parameters(), parent.clone());
        Self {
            parent,
            parameters,
            state,
            outcomes,
            appended,
            new_ids,
            is_timestamp_unknown,
            dirty_volume_ids,
            unresponsive_ids,
            dominant_domains: Default::default(),
            body_size,
        }
    }

    /// Advances to the block of `header`, whose commitments are not read.
    pub(crate) fn begin_block(parent: &'a State, header: &Header) -> Self {
        let mut transition = Self::new(parent);
        let globals = &mut transition.state.globals;
        globals.history.push(parent.tip_hash());
        Arc::make_mut(&mut globals.recent_challenges).push_front((header.compute_challenge(), header.height));
        if parent.is_handover() {
            (globals.voters, globals.next_voters, globals.handover_height) =
                (parent.child_voters().clone(), None, None);
        }
        // Otherwise a producer would gain from ending each idle delay with a batch that only it knows.
        if transition.is_version1() || !parent.is_idle() || header.timestamp_ms >= parent.compute_lottery_start_ms(0) {
            transition.pay_producer(&header.producer_id);
        }
        transition.state.advance_clock(header);
        transition.state.advance_ticket_schedule();
        if parent.get_operator(&header.producer_id).is_some() {
            transition.record_activity(&header.producer_id);
        }
        transition
    }

    /// Applies `batch`, or returns an error and changes nothing.
    pub(crate) fn apply_batch(&mut self, batch: &VerifiedBatch) -> Result<(), BatchError> {
        let version = self.state.protocol_version();
        ensure!(batch.batch().is_in_version(version), BatchError::WrongVersion { version });
        let mut size = self.body_size;
        size.batch_count += 1;
        size.byte_count = size.byte_count.saturating_add(batch.encoded_length());
        size.deal_count += if let Batch::Deals(deals) = batch.batch() { deals.deals.len() } else { 0 };
        let fits = size.batch_count <= MAX_BLOCK_BATCHES
            && size.byte_count <= MAX_BODY_LENGTH
            && size.deal_count as u64 <= self.parameters.max_block_deals;
        ensure!(fits, BatchError::BlockFull);
        match batch.batch() {
            Batch::Deals(deals) => self.apply_deal_batch(deals),
            Batch::Seals(signed) => self.apply_seal_batch(signed),
            Batch::Operator(signed) => self.apply_operator_record(signed, batch.is_answer_trusted),
            Batch::Account(signed) => self.apply_account_record(signed),
            Batch::Deposit(signed) => self.apply_deposit(signed),
            Batch::Withholding(batch) => self.apply_withholding(batch),
        }?;
        self.body_size = size;
        Ok(())
    }

    /// Runs the end of the block, and returns `header` with its commitments filled in.
    pub(crate) fn finish_block(
        mut self,
        header: Header,
        ticket: &TicketProof,
        activation: Option<&Activation>,
        batches: &[VerifiedBatch],
    ) -> (Header, AppliedBlock) {
        self.advance_moves();
        self.advance_rate_drills();
        self.update_volume_queue();
        let short_volume_ids = self.reconcile_volumes();
        self.assign_copies(short_volume_ids);
        self.advance_operators();
        self.prepare_next_epoch();
        if self.is_tick_start() {
            self.state.update_archive_limit();
        }
        self.expire_challenges();
        self.state.update_pace();
        self.state.schedule_upload_tickets(self.appended.keys().copied());
        self.state.globals.challenge_seed = ticket.compute_challenge_seed(&header);
        self.advance_proposals();

        self.state.count_history_events(&mut self.outcomes);
        self.store_saved_proofs();
        debug_assert!(!self.is_version1() || self.outcomes.iter().all(Outcome::is_in_version1));
        let Self { mut state, outcomes, appended, new_ids, .. } = self;
        state.recent_ids.advance(state.min_child_tick(), new_ids);
        if state.protocol_version() > 1 && state.tick() > state.get_tick_at(state.height() - 1) {
            state.recent_ids.compact(state.min_child_tick());
        }
        let batch_hashes: Vec<_> = batches.iter().map(VerifiedBatch::hash).collect();
        let record_leaves = batches.iter().map(VerifiedBatch::record_leaf);
        let header = Header {
            records_root: merkle::compute_root([ticket.compute_record_leaf()].into_iter().chain(record_leaves)),
            proofs_root: commit_to_activation(compute_proofs_root(ticket, &batch_hashes), activation),
            outcomes_root: merkle::compute_root(outcomes.iter().map(Outcome::compute_leaf)),
            outcome_count: outcomes.len() as u32,
            state_root: state.compute_root(),
            voter_set_hash: state.voters().compute_hash(),
            next_voter_set_hash: state.next_voters().map_or(Hash::ZERO, |voters| voters.compute_hash()),
            history_root: state.history().compute_root(),
            tick: state.tick(),
            set_id: if state.protocol_version() == 1 { 0 } else { state.voters().set_id },
            handover_height: state.globals.handover_height,
            ..header
        };
        state.tip_hash = header.compute_hash();
        state.pack_idle_volumes();
        (header, AppliedBlock { state, outcomes, appended: appended.into_values().collect() })
    }

    /// However slow blocks are, a record must survive the deepest reorg and then still have time to enter a block.
    fn expire_challenges(&mut self) {
        let min_count = if self.is_version1() { 0 } else { 2 * self.parameters.confirmation_depth as usize };
        let (state, lifetime) = (&self.state, self.parameters.to_ticks(self.parameters.challenge_lifetime_ms));
        let is_live = |(_, height): &(Hash, Height)| state.get_tick_at(*height) + lifetime > state.tick();
        let live_count = state.globals.recent_challenges.partition_point(is_live);
        Arc::make_mut(&mut self.state.globals.recent_challenges).truncate(live_count.max(min_count));
    }

    /// Returns whether the block follows the rules in [`crate::version1`].
    pub(crate) fn is_version1(&self) -> bool {
        self.state.protocol_version() == 1
    }

    pub(crate) fn height(&self) -> Height {
        self.state.height()
    }

    /// Returns the ledger time of the new block.
    pub(crate) fn now_ms(&self) -> u64 {
        self.state.ledger_time_ms()
    }

    /// Keeps the chain at full pace until this block is buried.
    pub(crate) fn require_burial(&mut self) {
        self.state.globals.last_work_height = self.height();
    }

    /// Returns an operator that a volume names or that was just looked up.
    #[expect(clippy::expect_used, reason = "an inconsistent state must stop the node")]
    pub(crate) fn get_operator(&self, operator_id: &OperatorId) -> &Operator {
        self.state.get_operator(operator_id).expect("an operator is removed only when no volume names it")
    }

    /// See [`Transition::get_operator`].
    #[expect(clippy::expect_used, reason = "an inconsistent state must stop the node")]
    pub(crate) fn get_operator_mut(&mut self, operator_id: &OperatorId) -> &mut Operator {
        self.state.operators.get_mut(*operator_id).expect("an operator is removed only when no volume names it")
    }

    /// Checks that `key` is the operator's current signing key.
    pub(crate) fn authenticate_operator(&self, operator_id: OperatorId, key: PublicKey) -> Result<(), BatchError> {
        let operator = self.state.get_operator(&operator_id).ok_or(BatchError::UnknownOperator { operator_id })?;
        ensure!(operator.keys.signing_key == key, BatchError::WrongKey { key });
        Ok(())
    }

    /// Returns the height of the tip that the signer of `challenge` had seen.
    pub(crate) fn get_signing_height(&self, challenge: Hash) -> Result<Height, BatchError> {
        self.state.find_challenge_height(&challenge).ok_or(BatchError::UnknownChallenge { challenge })
    }

    /// Returns a copy of the volume to edit and pass to [`Transition::store_volume`].
    pub(crate) fn load_volume(&self, volume_id: VolumeId) -> Result<Volume, BatchError> {
        self.state.get_volume(volume_id).cloned().ok_or(BatchError::UnknownVolume { volume_id })
    }

    pub(crate) fn store_volume(&mut self, volume: Volume) {
        self.dirty_volume_ids.insert(volume.id);
        self.state.put_volume(volume);
    }
}
