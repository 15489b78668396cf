//! A deterministic chain with real signatures and proofs, from which all seeds and expected results come.

use std::sync::{Arc, LazyLock};

use zinvault_consensus::{ChainBlock, Snapshot, SnapshotAnchor, StoreWrite};
use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::certificate::{Certificate, PrecommitGroup, VoteKind, compute_vote_digest};
use zinvault_ledger::genesis::Genesis;
use zinvault_ledger::header::WitnessProof;
use zinvault_ledger::ids::Height;
use zinvault_ledger::light::{FinalityProof, TrustedVoters};
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::{AuditDemand, OperatorAction};
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::{TestChain, derive_account_id, derive_operator_id};

pub const OPERATOR_COUNT: usize = 4;
/// The only uploaded file.
pub const CONTENT: &[u8] = &[7; 2_500];
const BLOCK_COUNT: Height = 20;
const DEMAND_HEIGHT: Height = 7;
const UPLOAD_HEIGHT: Height = 8;
const SNAPSHOT_HEIGHT: Height = 16;

pub static FIXTURE: LazyLock<Fixture> = LazyLock::new(Fixture::new);

/// One final block.
pub struct FixtureBlock {
    /// The chain whose tip is the block's parent.
    pub parent: TestChain,
    pub block: Arc<ChainBlock>,
    pub witness: WitnessProof,
    pub proof: Arc<FinalityProof>,
}

pub struct Fixture {
    pub genesis: Genesis,
    pub genesis_state: State,
    /// From height 1 on.
    pub blocks: Vec<FixtureBlock>,
}

impl Fixture {
    fn new() -> Self {
        let parameters = Parameters { epoch_ms: 6_000, refresh_window_chunks: 2, ..Parameters::dev() };
        let mut chain = TestChain::new(parameters, OPERATOR_COUNT, 2);
        let genesis_state = chain.state.clone();
        let add_block = |_| {
            let (parent, batches) = (chain.clone(), build_batches(&mut chain));
            let built = chain.run_block(batches);
            assert_eq!(built.skipped, []);
            let block = ChainBlock::new(Arc::new(built.block), built.batches, built.applied);
            FixtureBlock {
                parent,
                witness: chain.witness_tip(0).unwrap(),
                proof: prove_finality(&chain, &block),
                block,
            }
        };
        let blocks = (0..BLOCK_COUNT).map(add_block).collect();
        Self { genesis: chain.genesis, genesis_state, blocks }
    }

    pub fn get_block(&self, height: Height) -> Option<&FixtureBlock> {
        self.blocks.get(usize::try_from(height.checked_sub(1)?).ok()?)
    }

    pub fn get_tip(&self) -> &FixtureBlock {
        self.blocks.last().unwrap()
    }

    pub fn list_batches(&self) -> impl Iterator<Item = &Batch> {
        self.blocks.iter().flat_map(|entry| &entry.block.batches).map(VerifiedBatch::batch)
    }

    pub fn trust_founders(&self) -> TrustedVoters {
        TrustedVoters::from_genesis(*self.genesis_state.network_id(), self.genesis_state.voters().as_ref().into())
    }

    /// Lists the writes that give a store all blocks and one snapshot.
    pub fn list_store_writes(&self) -> Vec<StoreWrite> {
        let mut writes = Vec::new();
        for FixtureBlock { block, witness, proof, .. } in &self.blocks {
            writes.push(StoreWrite::Finalize { blocks: vec![(block.clone(), *witness)], proof: proof.clone() });
            if block.header().height == SNAPSHOT_HEIGHT {
                let anchor = SnapshotAnchor {
                    signed_header: block.block.signed_header.clone(),
                    witness: *witness,
                    proof: proof.clone(),
                };
                writes.push(StoreWrite::Snapshot(Arc::new(Snapshot { anchor, state: block.state().clone() })));
            }
        }
        writes
    }
}

fn build_batches(chain: &mut TestChain) -> Vec<VerifiedBatch> {
    match chain.state.height() + 1 {
        DEMAND_HEIGHT => {
            let demand = AuditDemand { volume_id: 0, holder_id: derive_operator_id(1), positions: Vec::new() };
            vec![chain.sign_operator_action(derive_operator_id(0), OperatorAction::DemandAudit(demand))]
        }
        UPLOAD_HEIGHT => vec![chain.build_upload(derive_account_id(0), chain.find_writable_volume().unwrap(), CONTENT)],
        _ => Vec::new(),
    }
}

fn prove_finality(chain: &TestChain, block: &ChainBlock) -> Arc<FinalityProof> {
    let (target, voters) = (block.to_ref(), block.state().voters().as_ref());
    let round = target.height;
    let digest =
        compute_vote_digest(chain.state.network_id(), &voters.compute_hash(), round, VoteKind::Precommit, &target);
    let signatures = voters.voters.iter().map(|voter| chain.get_keyring(&voter.signing_key).sign(&digest));
    let groups = vec![PrecommitGroup { target, signatures: (0..).zip(signatures).collect() }];
    let certificate = Certificate { set_id: voters.set_id, round, target, groups, ancestry: Vec::new() };
    Arc::new(FinalityProof { header: block.header().clone(), voters: voters.into(), certificate })
}
