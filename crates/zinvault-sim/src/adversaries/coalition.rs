//! Operators that share their keys, and the blocks that they can make without their engines.

use std::sync::Arc;

use zinvault_consensus::{ChainBlock, Message};
use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::block::TicketKind;
use zinvault_ledger::codec::hash_value;
use zinvault_ledger::header::WitnessProof;
use zinvault_ledger::ids::OperatorId;
use zinvault_ledger::lottery::list_witnesses;
use zinvault_ledger::operator::Operator;
use zinvault_ledger::records::{SealBatch, SealRecord, Signable};
use zinvault_ledger::state::State;
use zinvault_ledger::transition::{BlockTemplate, build_block};
use zinvault_ledger::volume::Volume;
use zinvault_ledger::voters::{VoterSet, sum_weights};

use crate::simulation::Actor;
use crate::world::commit_to_ticket;
use crate::world::{NodeIndex, World, trust_batch};

/// The operators on nodes `0..member_count`, and the identities that they register.
#[derive(Debug, Clone, Copy)]
pub struct Coalition {
    pub member_count: usize,
    /// The nodes from this index on are the coalition's further identities.
    pub first_identity_index: NodeIndex,
}

/// A block on which the coalition can build.
#[derive(Debug, Clone)]
pub(super) struct Parent {
    pub state: State,
    pub witness: WitnessProof,
}

/// A block that members have both produced and witnessed.
pub(super) struct OwnBlock {
    pub message: Message,
    pub as_parent: Parent,
}

/// Builds a record of the operator's copy of all of `volume`, with a made-up root.
pub(super) fn build_whole_record(volume: &Volume, operator_id: &OperatorId) -> Option<SealRecord> {
    Some(SealRecord {
        volume_id: volume.id,
        prefix: volume.prefix,
        sealed_chunk_count: volume.prefix.chunk_count,
        previous_root: volume.find_replica(operator_id)?.version.replica_root,
        replica_root: hash_value("made-up-root", &volume.prefix),
    })
}

pub(super) fn sign_seal_records(
    world: &World,
    parent: &State,
    operator_id: OperatorId,
    records: Vec<SealRecord>,
) -> VerifiedBatch {
    let batch = SealBatch { operator_id, challenge: parent.latest_challenge(), records, attestations: Vec::new() };
    let keyring = &world.nodes[world.get_operator_index(&operator_id)].keyring;
    trust_batch(Batch::Seals(batch.sign(parent.network_id(), keyring)))
}

impl Coalition {
    /// Takes as many of `operator_count` equal founders as stay within `weight_share`, and at least one.
    pub fn with_weight(operator_count: usize, weight_share: f64) -> Self {
        Self {
            member_count: ((operator_count as f64 * weight_share + 1e-9) as usize).max(1),
            first_identity_index: NodeIndex::MAX,
        }
    }

    /// Returns whether node `index` is a member.
    pub fn has_node(self, index: NodeIndex) -> bool {
        index < self.member_count || index >= self.first_identity_index
    }

    pub(super) fn has_operator(self, world: &World, operator_id: &OperatorId) -> bool {
        self.has_node(world.get_operator_index(operator_id))
    }

    /// Computes the coalition's share of the sum of `get_amount` over the operators of the final state.
    pub(super) fn compute_share(self, world: &World, get_amount: fn(&Operator) -> u64) -> f64 {
        let operators = || world.final_state.list_operators();
        let own_amount: u64 = operators().filter(|it| self.has_operator(world, &it.id)).map(get_amount).sum();
        own_amount as f64 / operators().map(get_amount).sum::<u64>().max(1) as f64
    }

    fn compute_weight_share(self, world: &World, set: &VoterSet) -> f64 {
        let members = set.voters.iter().filter(|voter| self.has_operator(world, &voter.operator_id));
        sum_weights(members) as f64 / set.compute_total_weight() as f64
    }

    /// Finds the lowest rank at which a member witnesses the children of `parent`, and that member.
    pub(super) fn find_best_witness(self, world: &World, parent: &State) -> Option<(u16, NodeIndex)> {
        let witnesses = list_witnesses(parent.network_id(), parent.child_voters(), parent.height() + 1);
        (0..).zip(witnesses.map(|voter| world.get_operator_index(&voter.operator_id))).find(|it| self.has_node(it.1))
    }

    /// Returns the template of the members' best ticket, with its due time as the timestamp.
    pub(super) fn run_lottery(self, world: &World, parent: &Parent) -> Option<BlockTemplate> {
        let templates = self.list_templates(world, parent).into_iter();
        templates.min_by_key(|template| parent.state.evaluate_ticket(&template.producer_id, &template.ticket))
    }

    /// Lists the templates of all the members' tickets.
    pub(super) fn list_templates(self, world: &World, Parent { state, witness }: &Parent) -> Vec<BlockTemplate> {
        let member_ids = world.nodes[..self.member_count].iter().filter_map(|node| node.operator_id);
        let tickets = world.content.seal_tickets(state, witness.compute_challenge(), member_ids).into_iter();
        let templates = tickets.filter_map(|(producer_id, ticket)| {
            let timestamp_ms = state.compute_due_ms(&producer_id, &ticket, witness.rank)?;
            Some(BlockTemplate { parent_witness: Some(*witness), timestamp_ms, producer_id, ticket, activation: None })
        });
        templates.collect()
    }

    /// Builds a block that omits every record but the one that its ticket needs, and witnesses it at the best rank.
    pub(super) fn build_own_block(self, world: &World, parent: &State, template: BlockTemplate) -> Option<OwnBlock> {
        self.build_own_block_with(world, parent, template, Vec::new())
    }

    /// Like [`Self::build_own_block`], with those of `batches` that apply.
    pub(super) fn build_own_block_with(
        self,
        world: &World,
        parent: &State,
        mut template: BlockTemplate,
        mut batches: Vec<VerifiedBatch>,
    ) -> Option<OwnBlock> {
        let operator_id = template.producer_id;
        let keyring = &world.nodes[world.get_operator_index(&operator_id)].keyring;
        if template.ticket.kind == TicketKind::Upload {
            let volume = parent.get_volume(template.ticket.volume_id)?;
            let mut records = vec![build_whole_record(volume, &operator_id)?];
            template.ticket = commit_to_ticket(template.ticket, &mut records)?;
            batches.insert(0, sign_seal_records(world, parent, operator_id, records));
        }
        let built = build_block(parent, template, batches, keyring).ok()?;
        let (rank, witness_index) = self.find_best_witness(world, parent)?;
        let subject = built.block.compute_witness_subject();
        let witness = WitnessProof::new(parent.network_id(), &world.nodes[witness_index].keyring, rank, &subject);
        let message = Message::Block { block: Arc::new(built.block), witness };
        Some(OwnBlock { message, as_parent: Parent { state: built.applied.state, witness } })
    }
}

/// Measures a coalition's share of the final blocks and of the weight.
pub struct ShareMeter {
    coalition: Coalition,
    block_count: u64,
    max_weight_share: f64,
}

impl ShareMeter {
    /// Also marks the members as dishonest, so that the checks do not hold them to the protocol.
    pub fn new(world: &mut World, coalition: Coalition) -> Self {
        world.nodes.iter_mut().enumerate().for_each(|(index, node)| node.is_honest &= !coalition.has_node(index));
        Self { coalition, block_count: 0, max_weight_share: 0.0 }
    }
}

impl Actor for ShareMeter {
    fn handle_final_block(&mut self, world: &mut World, block: &Arc<ChainBlock>) {
        self.block_count += u64::from(self.coalition.has_operator(world, &block.header().producer_id));
        let weight_share = self.coalition.compute_weight_share(world, block.state().voters());
        self.max_weight_share = self.max_weight_share.max(weight_share);
    }

    fn finish_run(&mut self, world: &mut World) {
        let block_share = self.block_count as f64 / world.final_state.height().max(1) as f64;
        let figures = [
            ("attacker_block_share", block_share),
            ("mean_attacker_block_share", block_share),
            ("attacker_weight_share", self.coalition.compute_weight_share(world, world.final_state.voters())),
            ("attacker_max_weight_share", self.max_weight_share),
            ("attacker_sealed_share", self.coalition.compute_share(world, |operator| operator.usage.sealed_bytes)),
        ];
        world.metrics.extra_figures.extend(figures);
    }
}
