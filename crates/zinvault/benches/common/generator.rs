//! Plays 600 operators and 9,000 accounts, and signs everything that they would.
//!
//! Files are one chunk long, which changes no record's size. One operator seals its copies and produces every block;
//! the others sign made-up replica roots. Made-up copies cannot answer scheduled audits, so those are off, and answers
//! of the real size and rate name unknown obligations: the node checks their signatures, pools them and relays them.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use zinvault_client::time::get_current_time_ms;
use zinvault_consensus::finality::VoteBatch;
use zinvault_consensus::{ChainBlock, Snapshot, SnapshotAnchor, StoreWrite};
use zinvault_holder::batching::compute_batch_interval_ms;
use zinvault_ledger::Hash;
use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::certificate::{BlockRef, Certificate, PrecommitGroup, VoteKind, compute_vote_digest};
use zinvault_ledger::genesis::Genesis;
use zinvault_ledger::header::{SignedHeader, WitnessProof};
use zinvault_ledger::light::FinalityProof;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::{AuditAnswer, KeyedDeal, OperatorAction, SealRecord};
use zinvault_ledger::state::State;
use zinvault_ledger::storage_estimate::compute_required_hit_count;
use zinvault_ledger::test_utils::{self, TestChain, derive_operator_id};
use zinvault_ledger::transition::{BlockTemplate, BuiltBlock};
use zinvault_store::chain::ChainStore;

pub const OPERATOR_COUNT: usize = 600;
const ACCOUNT_COUNT: usize = 9_000;
const VOLUME_COUNT: usize = 40_000;
/// The hashes in a chunk proof's paths: 9 in a 280 KB file, 12 among a volume's deals and 20 in its replica.
const PROOF_PATH_LENGTH: usize = 41;
/// The uploads of one block at 2,000 a minute.
pub const AVERAGE_DEAL_COUNT: usize = 333;
/// The most blocks that lie above a node's latest snapshot.
pub const BLOCKS_ABOVE_SNAPSHOT: u64 = 63;
/// A lone producer's tickets are due late, so the chain starts early enough to keep all timestamps in the past.
const GENESIS_AGE_MS: u64 = 365 * 86_400_000;

/// What a node keeps of the blocks up to its snapshot.
pub struct PrunedChain {
    pub headers: Vec<SignedHeader>,
    proofs: Vec<Arc<FinalityProof>>,
    pub snapshot: Arc<Snapshot>,
}

impl PrunedChain {
    pub fn write_to(&self, store: &ChainStore) -> Result<()> {
        self.headers.iter().try_for_each(|header| store.write_old_header(header))?;
        self.proofs.iter().try_for_each(|proof| store.write_old_proof(proof))?;
        Ok(store.apply_write(&StoreWrite::InstallSnapshot(self.snapshot.clone()))?)
    }
}

pub struct Generator {
    pub chain: TestChain,
    rng: StdRng,
    last_handover_height: u64,
}

impl Generator {
    pub fn new() -> Self {
        Self::with_state(
            |genesis| test_utils::build_state_with_full_volumes(genesis, VOLUME_COUNT),
            Parameters::production(),
            |_| None,
        )
    }

    /// Starts from the result of `build_state`.
    /// `find_address` gives the address of each reachable operator, by its index.
    pub fn with_state(
        build_state: impl FnOnce(&Genesis) -> State,
        parameters: Parameters,
        find_address: impl Fn(usize) -> Option<SocketAddr>,
    ) -> Self {
        // The pruned blocks are 1 ms apart, and an epoch keeps its number of blocks.
        let epoch_ms = parameters.epoch_ms / parameters.time_unit_ms();
        let parameters = Parameters { epoch_ms, audit_period_ms: 1 << 38, refresh_min_ms: 1 << 38, ..parameters };
        let mut genesis = test_utils::build_genesis(parameters, OPERATOR_COUNT, ACCOUNT_COUNT);
        genesis.timestamp_ms = get_current_time_ms() - GENESIS_AGE_MS;
        // An address without a port is never resolved or dialed.
        for (index, founder) in genesis.founders.iter_mut().enumerate() {
            founder.profile.p2p_address = find_address(index).map_or("none".to_owned(), |address| address.to_string());
        }
        let mut chain = TestChain::from_genesis(genesis);
        chain.state = build_state(&chain.genesis);
        Self::from_chain(chain)
    }

    /// Continues `chain`, which has had no handover.
    pub fn from_chain(chain: TestChain) -> Self {
        Self { chain, rng: StdRng::seed_from_u64(1), last_handover_height: 0 }
    }

    /// Writes what a pruned node holds of a chain of `block_count` blocks, just before its next snapshot.
    pub fn write_chain_store(&mut self, directory: &Path, block_count: u64) -> Result<()> {
        let (store, _) = ChainStore::open(directory, &self.chain.genesis, None)?;
        self.write_pruned_blocks(&store, block_count - BLOCKS_ABOVE_SNAPSHOT)?;
        for _ in 0..BLOCKS_ABOVE_SNAPSHOT {
            let block = self.produce_block(AVERAGE_DEAL_COUNT);
            self.finalize_tip(&store, block)?;
        }
        Ok(store.sync()?)
    }

    /// Extends the chain by empty blocks up to `snapshot_height`, and writes their headers and proofs and a snapshot.
    pub fn write_pruned_blocks(&mut self, store: &ChainStore, snapshot_height: u64) -> Result<()> {
        self.build_pruned_chain(&self.draw_ticket(), snapshot_height).write_to(store)
    }

    /// Extends the chain by empty blocks up to `snapshot_height`. Nobody sees more of a pruned block than its header, so
    /// all of them carry the ticket of `template`.
    pub fn build_pruned_chain(&mut self, template: &BlockTemplate, snapshot_height: u64) -> PrunedChain {
        let (mut headers, mut proofs) = (Vec::new(), Vec::new());
        loop {
            let (parent_witness, timestamp_ms) = (self.chain.witness_tip(0), self.chain.state.timestamp_ms() + 1);
            let template = BlockTemplate { parent_witness, timestamp_ms, ..template.clone() };
            let block = self.adopt_block(self.chain.build_block(template, Vec::new()));
            headers.push(block.block.signed_header.clone());
            if block.state().height() >= snapshot_height {
                let (signed_header, proof) = (block.block.signed_header.clone(), self.certify_tip(&block));
                let anchor = SnapshotAnchor { signed_header, witness: self.witness_tip(), proof };
                let snapshot = Arc::new(Snapshot { anchor, state: block.state().clone() });
                return PrunedChain { headers, proofs, snapshot };
            }
            proofs.extend(block.state().is_handover().then(|| self.certify_tip(&block)));
        }
    }

    /// Writes the tip `block` as final.
    pub fn finalize_tip(&self, store: &ChainStore, block: Arc<ChainBlock>) -> Result<()> {
        let proof = self.certify_tip(&block);
        Ok(store.apply_write(&StoreWrite::Finalize { blocks: vec![(block, self.witness_tip())], proof })?)
    }

    /// Extends the chain by a valid block with `deal_count` new deals and the seal records for the previous ones.
    pub fn produce_block(&mut self, deal_count: usize) -> Arc<ChainBlock> {
        let deal_batches = self.sign_deals(deal_count);
        let block = self.produce_block_with(deal_batches);
        assert_eq!(block.applied.appended.iter().map(|deals| deals.entries.len()).sum::<usize>(), deal_count);
        block
    }

    /// Does [`Self::produce_block`] with the deals of `deal_batches`.
    pub fn produce_block_with(&mut self, deal_batches: Vec<VerifiedBatch>) -> Arc<ChainBlock> {
        let mut template = self.draw_ticket();
        let mut batches = match self.chain.record_ticket(&mut template) {
            Some(seal_batch) => vec![seal_batch],
            None => self.chain.perform_duties(template.producer_id, template.ticket.proof.chunk.salt),
        };
        batches.extend(self.sign_other_seals(&template));
        batches.extend(deal_batches);
        let built = self.chain.build_block(template, batches);
        assert_eq!(built.skipped.first(), None);
        self.adopt_block(built)
    }

    fn draw_ticket(&self) -> BlockTemplate {
        self.chain.draw_ticket(derive_operator_id(1), self.chain.witness_tip(0)).expect("a founder has tickets")
    }

    fn adopt_block(&mut self, built: BuiltBlock) -> Arc<ChainBlock> {
        self.chain.holdings.add_deals(&built.applied.appended);
        if self.chain.state.is_handover() {
            self.last_handover_height = self.chain.state.height();
        }
        self.chain.state = built.applied.state.clone();
        ChainBlock::new(Arc::new(built.block), built.batches, built.applied)
    }

    fn sign_other_seals(&mut self, template: &BlockTemplate) -> Vec<VerifiedBatch> {
        let mut batches = Vec::new();
        for operator in self.chain.state.list_operators().filter(|operator| operator.id != template.producer_id) {
            let records: Vec<_> = (self.chain.state.list_unsealed_volumes(&operator.id))
                .map(|volume| SealRecord {
                    volume_id: volume.id,
                    prefix: volume.prefix,
                    sealed_chunk_count: volume.prefix.chunk_count,
                    previous_root: volume.find_replica(&operator.id).expect("it is a holder").version.replica_root,
                    replica_root: Hash(self.rng.random()),
                })
                .collect();
            batches.extend((!records.is_empty()).then(|| self.chain.sign_seals(operator.id, records)));
        }
        batches
    }

    /// Signs a deal for a new file, by a random account.
    pub fn sign_random_deal(&mut self) -> KeyedDeal {
        let account_key = self.chain.genesis.accounts[self.rng.random_range(0..ACCOUNT_COUNT)].key;
        let account_id = zinvault_ledger::ids::AccountId::from_first_key(&account_key);
        let deal = self.chain.build_deal(account_id, &self.rng.random::<[u8; 32]>());
        self.chain.sign_deal(deal)
    }

    /// Spreads uploads evenly over operators and time, which gives the most batches.
    pub fn sign_deals(&mut self, deal_count: usize) -> Vec<VerifiedBatch> {
        let batch_slot_count =
            self.chain.genesis.parameters.time_unit_ms() / compute_batch_interval_ms(&self.chain.state);
        let mut deals_by_batch = BTreeMap::<_, Vec<_>>::new();
        for _ in 0..deal_count {
            let batch_key = (self.rng.random_range(0..batch_slot_count), self.rng.random_range(0..OPERATOR_COUNT));
            deals_by_batch.entry(batch_key).or_default().push(self.sign_random_deal());
        }
        let volume_ids: Vec<_> = self.chain.state.list_open_volumes().map(|volume| volume.id).collect();
        (deals_by_batch.into_iter())
            .map(|((_, operator_index), deals)| {
                self.chain.acknowledge_deals(volume_ids[operator_index % volume_ids.len()], deals)
            })
            .map(|batch| VerifiedBatch::assume_verified(Batch::Deals(batch)))
            .collect()
    }

    /// Signs as many answers as production's scheduled audits need in one block, each as large as a real one.
    pub fn sign_audit_answers(&mut self, tip: &ChainBlock) -> Vec<VerifiedBatch> {
        let parameters = Parameters::production();
        // An audited run starts inside a copy, so it touches one more than it covers.
        let answers_per_period = 3 * VOLUME_COUNT / parameters.audits_per_scan as usize + OPERATOR_COUNT;
        let mut proof = tip.block.ticket.proof.clone();
        proof.deal.path.clear();
        proof.replica_path = vec![Hash::ZERO; PROOF_PATH_LENGTH];
        let sign_answer = |_| {
            let volume_id = self.rng.random_range(0..VOLUME_COUNT) as u32;
            let holder_id = self.chain.state.get_volume(volume_id).expect("the volume exists").holder_ids()[0];
            let answer = AuditAnswer {
                volume_id,
                obligation_id: u64::MAX,
                samples: vec![proof.clone(); parameters.audit_sample_count as usize],
                hits: vec![proof.clone(); compute_required_hit_count(1 << 20, 9 << 20, parameters.rules()) as usize],
            };
            self.chain.sign_operator_action(holder_id, OperatorAction::AnswerAudit(answer))
        };
        (0..answers_per_period.div_ceil((parameters.audit_period_ms / parameters.time_unit_ms()) as usize))
            .map(sign_answer)
            .collect()
    }

    pub fn witness_tip(&self) -> WitnessProof {
        self.chain.witness_tip(0).expect("the tip is above genesis")
    }

    /// Signs votes for the tip, by the last `voter_count` voters.
    pub fn sign_votes(&self, kind: VoteKind, round: u64, voter_count: usize) -> VoteBatch {
        let (state, voters) = (&self.chain.state, self.chain.state.voters());
        let target = BlockRef { height: state.height(), hash: state.tip_hash() };
        let digest = compute_vote_digest(state.network_id(), &voters.compute_hash(), round, kind, &target);
        let signatures = (0..).zip(&voters.voters).skip(voters.voters.len() - voter_count);
        let signatures =
            signatures.map(|(index, voter)| (index, self.chain.get_keyring(&voter.signing_key).sign(&digest)));
        VoteBatch { set_id: voters.set_id, round, kind, target, signatures: signatures.collect() }
    }

    /// Returns the round that finalizes the tip, at one round for each block.
    pub fn get_round(&self) -> u64 {
        self.chain.state.height() - self.last_handover_height
    }

    /// Builds the proof of the tip `block`, with a few more signers than a quorum.
    pub fn certify_tip(&self, block: &ChainBlock) -> Arc<FinalityProof> {
        let VoteBatch { set_id, round, target, signatures, .. } = self.sign_votes(
            VoteKind::Precommit,
            self.get_round(),
            (self.chain.state.voters().voters.len() * 68).div_ceil(100),
        );
        let groups = vec![PrecommitGroup { target, signatures }];
        let certificate = Certificate { set_id, round, target, groups, ancestry: Vec::new() };
        Arc::new(FinalityProof {
            header: block.header().clone(),
            voters: block.state().voters().as_ref().into(),
            certificate,
        })
    }
}
