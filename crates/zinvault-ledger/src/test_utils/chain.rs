//! A chain of valid blocks with really sealed tickets.

use std::collections::{BTreeMap, BTreeSet};

use zinvault_seal::Hash;

use super::{Holdings, build_genesis, derive_account_keyring, derive_operator_keyring, derive_owner_keyring};
use crate::account::Account;
use crate::activation::{Activation, Readiness};
use crate::batch::VerifiedBatch;
use crate::block::{TicketKind, TicketProof};
use crate::chunk_proof::ChunkProof;
use crate::crypto::{Keyring, PublicKey};
use crate::genesis::Genesis;
use crate::header::WitnessProof;
use crate::ids::OperatorId;
use crate::lottery::list_witnesses;
use crate::outcome::AppendedDeals;
use crate::parameters::Parameters;
use crate::records::Signable;
use crate::state::State;
use crate::transition::{AppliedBlock, BlockTemplate, BuiltBlock, apply_block, build_block};

/// Plays every participant of one network, and panics on misuse. A clone is a fork.
#[derive(Clone)]
pub struct TestChain {
    pub genesis: Genesis,
    /// The state after the tip.
    pub state: State,
    pub holdings: Holdings,
    /// The operators that produce no blocks and send no records.
    pub offline_ids: BTreeSet<OperatorId>,
    /// The operators whose seal records the test supplies. They attest, but send nothing else and produce no blocks.
    pub non_sealer_ids: BTreeSet<OperatorId>,
    /// The operators that perform every duty except attesting.
    pub non_attester_ids: BTreeSet<OperatorId>,
    /// The least time between fast blocks, as a percentage of the pace's round trip. It starts at 100.
    pub block_round_trip_percent: u64,
    keyrings: BTreeMap<PublicKey, Keyring>,
}

impl TestChain {
    /// Starts at block 0 of [`build_genesis`].
    pub fn new(parameters: Parameters, operator_count: usize, account_count: usize) -> Self {
        Self::from_genesis(build_genesis(parameters, operator_count, account_count))
    }

    /// Starts at block 0 of an edited result of [`build_genesis`].
    pub fn from_genesis(genesis: Genesis) -> Self {
        let founder_indices = 0..genesis.founders.len();
        let keyrings = (founder_indices
            .flat_map(|index| [derive_operator_keyring(index), derive_owner_keyring(index)]))
        .chain((0..genesis.accounts.len()).map(derive_account_keyring));
        Self {
            state: State::from_genesis(&genesis).expect("the genesis document is valid"),
            holdings: Holdings::new(&genesis),
            offline_ids: BTreeSet::new(),
            non_sealer_ids: BTreeSet::new(),
            non_attester_ids: BTreeSet::new(),
            block_round_trip_percent: 100,
            keyrings: keyrings.map(|keyring| (keyring.public_key(), keyring)).collect(),
            genesis,
        }
    }

    /// Lets the chain sign with a key that is not in the genesis document.
    pub fn add_keyring(&mut self, keyring: Keyring) {
        self.keyrings.insert(keyring.public_key(), keyring);
    }

    /// Returns the secret keys of `key`.
    pub fn get_keyring(&self, key: &PublicKey) -> &Keyring {
        &self.keyrings[key]
    }

    /// Witnesses the tip at `rank`. Block 0 has no witness.
    pub fn witness_tip(&self, rank: u16) -> Option<WitnessProof> {
        let state = &self.state;
        let witness = list_witnesses(state.network_id(), state.voters(), state.height()).nth(rank.into())?;
        let keyring = self.get_keyring(&witness.signing_key);
        (state.height() > 0).then(|| WitnessProof::new(state.network_id(), keyring, rank, &state.get_witness_subject()))
    }

    /// Computes the challenge that `witness` yields on the tip.
    pub fn compute_challenge(&self, witness: Option<WitnessProof>) -> Hash {
        witness.map_or(self.state.tip_hash(), |witness| witness.compute_challenge())
    }

    /// Seals the operator's tickets and returns a template with the best one, stamped with its due time.
    ///
    /// An upload ticket lacks its replica path, which [`TestChain::record_ticket`] adds.
    pub fn draw_ticket(&self, producer_id: OperatorId, parent_witness: Option<WitnessProof>) -> Option<BlockTemplate> {
        let (challenge, ranges) = (self.compute_challenge(parent_witness), self.state.list_ticket_ranges(&producer_id));
        let (range, position, chunk) = (ranges.iter())
            .flat_map(|range| range.positions.clone().map(move |position| (range, position)))
            .filter(|(range, position)| {
                let get_entry = || self.holdings.prove_deal(range.volume_id, *position, &range.prefix).entry;
                !self.state.has_orders()
                    || self.state.rules().has_blank_tickets
                    || !self.state.is_withheld(&get_entry())
            })
            .map(|(range, position)| {
                (
                    range,
                    position,
                    self.holdings.seal_ticket(&self.state, &producer_id, range.volume_id, position, challenge),
                )
            })
            .min_by_key(|(.., chunk)| chunk.compute_leaf())?;
        let witness_rank = parent_witness.map_or(0, |witness| witness.rank);
        let deal = self.holdings.prove_deal(range.volume_id, position, &range.prefix);
        let proof = ChunkProof { position, chunk, deal, replica_path: Vec::new() };
        let ticket = TicketProof { kind: range.kind, volume_id: range.volume_id, proof };
        let timestamp_ms = self.state.compute_due_ms(&producer_id, &ticket, witness_rank)?;
        Some(BlockTemplate { parent_witness, timestamp_ms, producer_id, ticket, activation: None })
    }

    /// Returns the template of the online operator that has the best ticket under the witness of rank 0.
    pub fn run_lottery(&self) -> BlockTemplate {
        let witness = self.witness_tip(0);
        let templates = self.list_online_ids().into_iter().filter_map(|id| self.draw_ticket(id, witness));
        let best = templates.min_by_key(|template| self.state.evaluate_ticket(&template.producer_id, &template.ticket));
        best.expect("an online voter has a ticket")
    }

    /// Completes an upload ticket and returns the seal batch that its block must contain.
    pub fn record_ticket(&mut self, template: &mut BlockTemplate) -> Option<VerifiedBatch> {
        let ticket = Some(&mut template.ticket).filter(|ticket| ticket.kind == TicketKind::Upload)?;
        let records = self.seal_volumes(&template.producer_id, ticket.proof.chunk.salt);
        let version = records.iter().find(|record| record.volume_id == ticket.volume_id)?.to_version();
        // The deal proof leads to the prefix of the ticket's range, which may be shorter than the version's.
        let deal = ticket.proof.deal.clone();
        ticket.proof =
            ChunkProof { deal, ..self.holdings.prove_chunk(ticket.volume_id, &version, ticket.proof.position) };
        Some(self.sign_seals(template.producer_id, records))
    }

    /// Builds a child of the tip from `template` as it is, without checking it or moving the tip.
    pub fn build_block(&self, template: BlockTemplate, batches: Vec<VerifiedBatch>) -> BuiltBlock {
        let (_, voter) = self.state.child_voters().find_voter(&template.producer_id).expect("the producer is a voter");
        build_block(&self.state, template, batches, self.get_keyring(&voter.signing_key))
            .expect("the key is the voter's")
    }

    /// Makes the tip count as a block with work, so that its child has no idle delay.
    pub fn mark_busy(&mut self) {
        self.state.globals.last_work_height = self.state.height();
    }

    /// Makes a child the tip.
    pub fn adopt_block(&mut self, applied: &AppliedBlock) {
        self.holdings.add_deals(&applied.appended);
        let new_ids = self.state.next_volume_id()..applied.state.next_volume_id();
        for volume in new_ids.filter_map(|volume_id| applied.state.get_volume(volume_id)) {
            if let Some(shard) = &volume.parity.shard {
                let (volume_id, entries, prefix) = (volume.id, vec![shard.entry], volume.prefix);
                self.holdings.add_deals(&[AppendedDeals { volume_id, first_deal_index: 0, entries, prefix }]);
            }
        }
        let compute_opening_balance =
            |account: &Account| i128::from(account.balance) - account.balance_totals.compute_sum();
        for (account_id, account) in applied.state.accounts.iter().filter(|_| applied.state.rules().has_balance_totals)
        {
            let expected = self.state.get_account(account_id).map_or(0, compute_opening_balance);
            assert_eq!(compute_opening_balance(account), expected, "a change of a balance has no cause");
        }
        self.state = applied.state.clone();
        assert_eq!(self.state.sum_credits(), self.state.supply(), "credits are not conserved");
        assert_counts_match_volumes(&self.state);
    }

    /// Extends the chain by a verified block from `template`, with those of `batches` that apply.
    pub fn produce_block_from(&mut self, mut template: BlockTemplate, batches: Vec<VerifiedBatch>) -> BuiltBlock {
        let batches = self.record_ticket(&mut template).into_iter().chain(batches).collect();
        let built = self.build_block(template, batches);
        self.adopt_block(
            &apply_block(&self.state, &built.block, &built.batches)
                .unwrap_or_else(|error| panic!("the built block is invalid: {error}; it skips {:?}", built.skipped)),
        );
        built
    }

    /// Returns the winner's template. With fast blocks, it is stamped at least `block_round_trip_percent` after the tip.
    fn plan_next_block(&self) -> BlockTemplate {
        let (template, state) = (self.run_lottery(), &self.state);
        let min_timestamp_ms = state.timestamp_ms() + state.compute_min_wait_ms(self.block_round_trip_percent) / 100;
        BlockTemplate { timestamp_ms: template.timestamp_ms.max(min_timestamp_ms), ..template }
    }

    /// Extends the chain by the lottery winner's block. A winner with an upload ticket adds its own seal records.
    pub fn produce_block(&mut self, batches: Vec<VerifiedBatch>) -> BuiltBlock {
        self.produce_block_from(self.plan_next_block(), batches)
    }

    /// Like [`TestChain::produce_block`], and every online operator also seals, attests, answers and resumes.
    pub fn run_block(&mut self, mut batches: Vec<VerifiedBatch>) -> BuiltBlock {
        let template = self.plan_next_block();
        for operator_id in self.list_online_ids() {
            batches.extend(self.perform_duties(operator_id, template.ticket.proof.chunk.salt));
        }
        let operator_ids = self.state.list_operators().map(|operator| operator.id);
        for operator_id in
            operator_ids.filter(|id| !self.offline_ids.contains(id) && !self.non_attester_ids.contains(id))
        {
            batches.extend(self.attest_versions(operator_id, &batches));
        }
        self.produce_block_from(template, batches)
    }

    /// Calls [`TestChain::run_block`] until `predicate` holds, and returns the blocks.
    #[track_caller]
    pub fn run_until(&mut self, predicate: impl Fn(&State) -> bool) -> Vec<BuiltBlock> {
        const MAX_BLOCK_COUNT: usize = 5_000;

        let mut blocks = Vec::new();
        while !predicate(&self.state) {
            assert!(blocks.len() < MAX_BLOCK_COUNT, "the predicate is false after {MAX_BLOCK_COUNT} blocks");
            blocks.push(self.run_block(Vec::new()));
        }
        blocks
    }

    /// Signs the readiness of every voter of the tip's child for the next version.
    pub fn sign_activation(&self, not_before_ms: u64) -> Activation {
        let readiness = Readiness { version: self.state.protocol_version() + 1, not_before_ms };
        let keys: BTreeSet<_> = self.state.child_voters().voters.iter().map(|voter| voter.signing_key).collect();
        Activation {
            statements: keys.iter().map(|key| readiness.sign(self.state.network_id(), self.get_keyring(key))).collect(),
        }
    }

    /// Runs to the next handover, and extends the chain by the first block of the next version.
    pub fn activate_next_version(&mut self) -> BuiltBlock {
        self.run_until(State::is_handover);
        let template = BlockTemplate { activation: Some(self.sign_activation(0).into()), ..self.run_lottery() };
        self.produce_block_from(template, Vec::new())
    }

    fn list_online_ids(&self) -> Vec<OperatorId> {
        let operator_ids = self.state.list_operators().map(|operator| operator.id);
        operator_ids.filter(|id| !self.offline_ids.contains(id) && !self.non_sealer_ids.contains(id)).collect()
    }
}

/// Compares the counts that `state` maintains incrementally with a pass over its volumes.
fn assert_counts_match_volumes(state: &State) {
    let short_volumes = state.list_busy_volumes().filter(|volume| !volume.has_three_holders_or_substitutes());
    assert_eq!(state.count_short_volumes(), short_volumes.count() as u64);
    let saved_volumes = state.list_busy_volumes().filter(|volume| volume.saved_prefix.deal_count > 0);
    let degraded_volumes =
        saved_volumes.filter(|it| it.count_good_copies() + it.list_substitutes().count() < crate::ids::REPLICA_COUNT);
    assert_eq!(state.count_degraded_volumes(), degraded_volumes.count() as u64);
    let appends = state.list_busy_volumes().filter_map(|volume| volume.appends.first());
    assert_eq!(state.find_oldest_unsaved_time_ms(), appends.map(|append| append.ledger_time_ms).min());
}
