//! Turns the node's best ticket into a candidate when it is due.

use std::sync::Arc;

use zinvault_ledger::batch::Batch;
use zinvault_ledger::certificate::BlockRef;
use zinvault_ledger::error::BlockError;
use zinvault_ledger::header::WitnessProof;
use zinvault_ledger::transition::BlockTemplate;
use zinvault_ledger::voters::Voter;

use super::Engine;
use super::pending::PendingBlock;
use super::tree::TicketOrder;
use crate::backend::Backend;
use crate::chain_block::ChainBlock;
use crate::config::LocalTicket;

const MAX_FRESH_HASH_COUNT: usize = 16;

/// The ticket that the node plays.
#[derive(Debug)]
pub(super) struct Production {
    ticket: LocalTicket,
    parent: BlockRef,
    parent_witness: Option<WitnessProof>,
    producer: Voter,
    order: TicketOrder,
    last_issue_ms: Option<u64>,
}

impl<B: Backend> Engine<B> {
    /// Plays `ticket`, unless it is not for the current tip and challenge or an earlier one is better.
    pub fn submit_ticket(&mut self, now_ms: u64, ticket: LocalTicket) {
        self.handle_input(now_ms, |engine| {
            let Some(production) = engine.plan_production(ticket) else { return };
            let is_better = |known: &Production| known.parent != production.parent || production.order <= known.order;
            if engine.production.as_ref().is_none_or(is_better) {
                let known = engine.production.take().filter(|known| known.parent == production.parent);
                engine.production =
                    Some(Production { last_issue_ms: known.and_then(|known| known.last_issue_ms), ..production });
                engine.wake_now();
            }
        });
    }

    fn plan_production(&self, ticket: LocalTicket) -> Option<Production> {
        let tip = self.tip_node();
        if (ticket.parent_hash, ticket.challenge) != (self.tip.hash, tip.compute_challenge()) {
            return None;
        }
        let producer = self.find_own_voter()?;
        let draw = tip.state().evaluate_ticket(&producer.operator_id, &ticket.proof)?;
        Some(Production {
            ticket,
            parent: self.tip,
            parent_witness: tip.witness,
            producer,
            order: TicketOrder { parent_rank: tip.witness_rank(), draw },
            last_issue_ms: None,
        })
    }

    /// Finds this node among the voters for the tip's children.
    pub(super) fn find_own_voter(&self) -> Option<Voter> {
        let voters = &self.tip_node().state().child_voters().voters;
        voters.iter().find(|voter| self.chain.find_keyring(&voter.signing_key).is_some()).copied()
    }

    /// Returns the time after which a producer builds an unwitnessed candidate again.
    pub(super) fn get_reissue_interval_ms(&self) -> u64 {
        2 * self.get_link_timeout_ms() + self.timing.round_trip_ms
    }

    pub(super) fn produce_candidate(&mut self) {
        let Some(production) = self.production.as_ref().filter(|production| production.parent == self.tip) else {
            return;
        };
        let (order, last_issue_ms) = (production.order, production.last_issue_ms);
        let due_ms = self.tip_node().compute_child_due_ms(self.chain.clock, order, true);
        // Otherwise, the later the tip reaches everybody, the more tickets are overdue and become candidates.
        let min_start_ms =
            self.tip_node().extendable_since_ms.unwrap_or(0).saturating_sub(self.get_pace().witness_timeout_ms);
        let due_ms = due_ms.max(min_start_ms.saturating_add(order.draw.delay_ms));
        if !self.can_extend_tip() || !self.poll_deadline(due_ms) {
            return;
        }
        if last_issue_ms.is_some_and(|issue_ms| !self.poll_elapsed(issue_ms, self.get_reissue_interval_ms())) {
            return;
        }
        if let Some(deferral_end_ms) = self.find_deferral_end_ms(order)
            && !self.poll_deadline(deferral_end_ms)
        {
            return;
        }
        let Some(production) = self.production.take() else { return };
        // Most tickets lose, and their records then travel in a later batch, together with attestations.
        if let Some(seal_batch) = &production.ticket.seal_batch
            && let Err(error) = self.admit_local_batch(seal_batch)
        {
            tracing::debug!(%error, "the seal batch of a ticket does not apply");
        }
        match self.build_candidate(&production) {
            Ok(body) => {
                self.production = Some(Production { last_issue_ms: Some(self.now_ms), ..production });
                self.send_candidate(&body, last_issue_ms.is_none());
                if self.finality.is_abstaining() {
                    self.fresh_hashes.push_front(body.hash);
                    self.fresh_hashes.truncate(MAX_FRESH_HASH_COUNT);
                }
                let mut candidate = PendingBlock::new(self.now_ms, body.block.clone(), &self.pool);
                candidate.applied = Some(body.clone());
                self.insert_candidate(body.to_ref(), candidate);
            }
            // None of the batches that ended the idle delay applies any more.
            Err(BlockError::Early { .. }) if self.tip_node().first_batch_ms.is_some() => {
                self.chain.tree.get_mut(&self.tip).into_iter().for_each(|tip| tip.first_batch_ms = None);
                self.production = Some(production);
                self.wake_now();
            }
            Err(error) => {
                tracing::warn!(%error, height = self.tip.height + 1, "the node's ticket makes no valid block")
            }
        }
    }

    /// Returns whether the node may produce or witness a child of the tip.
    pub(super) fn can_extend_tip(&self) -> bool {
        self.chain.is_synced && self.tip.height < self.chain.tree.cap_height()
    }

    /// A producer yields to a recent, complete candidate of another, so that missing witnesses do not cause a flood.
    /// It does so for a bounded time per tip, because witnesses may be refusing that candidate. With fast
    /// blocks, it yields only to a better ticket, for which the witness waits.
    fn find_deferral_end_ms(&self, order: TicketOrder) -> Option<u64> {
        let is_due = |pending: &PendingBlock| {
            self.compute_candidate_due_ms(pending) <= self.now_ms
                && (!self.has_fast_blocks() || pending.ticket_order < order)
        };
        let is_preferred = self.build_version_filter();
        let rivals = self
            .list_candidates(self.tip)
            .filter(|(_, pending)| pending.is_complete() && is_preferred(pending) && is_due(pending));
        let rival_count = rivals.count() as u64;
        (rival_count > 0).then_some(self.tip_node().first_candidate_ms? + rival_count * self.get_witness_timeout_ms())
    }

    fn build_candidate(&self, production: &Production) -> Result<Arc<ChainBlock>, BlockError> {
        let Production { ticket, parent_witness, producer, .. } = production;
        let template = BlockTemplate {
            parent_witness: *parent_witness,
            timestamp_ms: self.chain.clock.get_unix_ms(),
            producer_id: producer.operator_id,
            ticket: ticket.proof.clone(),
            activation: self.build_activation(),
        };
        // Of two seal records that replace the same root only the first applies, and the newer one covers more.
        let waiting = self.pool.list_waiting().map(|entry| &entry.batch);
        let (seals, others): (Vec<_>, Vec<_>) = waiting.partition(|batch| matches!(batch.batch(), Batch::Seals(_)));
        let batches = ticket.seal_batch.iter().chain(seals.into_iter().rev()).chain(others).cloned().collect();
        let state = self.tip_node().state();
        let keyring = self.chain.find_keyring(&producer.signing_key);
        let keyring = keyring.ok_or(BlockError::UnknownProducer { producer_id: producer.operator_id })?;
        let body = self.chain.backend.build_block(state, template, batches, keyring)?;
        self.chain.backend.verify_candidate(state, &body.block).map(|()| body)
    }
}
