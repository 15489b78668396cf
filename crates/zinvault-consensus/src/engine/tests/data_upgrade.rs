//! Stopped nodes of protocol versions 1 to 3 agree on a base, and continue from it.

use std::sync::Arc;

use zinvault_ledger::certificate::{BlockRef, Certificate, PrecommitGroup, VoteKind, compute_vote_digest};
use zinvault_ledger::data_upgrade::UpgradeApproval;
use zinvault_ledger::header::WitnessProof;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::{Signable, Signed};
use zinvault_ledger::test_utils::{TestChain, derive_account_id, derive_operator_keyring};
use zinvault_ledger::version::{MIN_LIVE_VERSION, is_live};

use super::OPERATOR_COUNT;
use super::network::{ALL_NODES, OBSERVER, TestNetwork};
use crate::engine::finalize::build_finality_proof;
use crate::finality::VoteMark;
use crate::*;

type WitnessedBlock = (Arc<ChainBlock>, WitnessProof);

/// A network whose stores are written as an earlier release would have.
struct OldNetwork {
    network: TestNetwork,
    chain: TestChain,
    /// From height 1.
    blocks: Vec<WitnessedBlock>,
}

fn produce_block(chain: &mut TestChain) -> WitnessedBlock {
    let built = chain.run_block(Vec::new());
    (ChainBlock::new(built.block.into(), built.batches, built.applied), chain.witness_tip(0).unwrap())
}

impl OldNetwork {
    fn new(version: u8) -> Self {
        let parameters = Parameters { epoch_ms: 12_000, ..Parameters::dev() };
        let parameters = if version == 1 { parameters.to_version1() } else { parameters.to_version(version) };
        let chain = TestChain::new(parameters, OPERATOR_COUNT, 1);
        let mut network = TestNetwork::start_from_chain(chain.clone());
        network.stop_nodes(ALL_NODES);
        network.nodes.iter_mut().for_each(|node| node.config.upgrade_notice_ms = Some(u64::MAX));
        Self { network, chain, blocks: Vec::new() }
    }

    fn extend_chain(&mut self, block_count: usize) {
        self.blocks.extend((0..block_count).map(|_| produce_block(&mut self.chain)));
    }

    /// Returns the height of the first handover above `min_height`, and extends the chain beyond it.
    fn find_handover(&mut self, min_height: u64) -> usize {
        while self.chain.state.height() <= min_height || !self.chain.state.is_handover() {
            self.extend_chain(1);
        }
        self.extend_chain(8);
        self.blocks.len() - 8
    }

    fn certify_block(&self, block: &ChainBlock) -> Certificate {
        let (voters, target) = (block.state().voters(), block.to_ref());
        let digest =
            compute_vote_digest(block.state().network_id(), &voters.compute_hash(), 1, VoteKind::Precommit, &target);
        let signatures = voters.voters.iter().map(|voter| self.chain.get_keyring(&voter.signing_key).sign(&digest));
        let groups = vec![PrecommitGroup { target, signatures: (0..).zip(signatures).collect() }];
        Certificate { set_id: voters.set_id, round: 1, target, groups, ancestry: Vec::new() }
    }

    /// Replaces a node's store and mark. It has precommitted the last of `later_blocks`, or else its last final block.
    fn store_chain(&mut self, index: usize, final_height: usize, later_blocks: &[WitnessedBlock]) {
        let mut store = MemoryStore::default();
        for (block, witness) in &self.blocks[..final_height] {
            let proof = build_finality_proof(block, &self.certify_block(block));
            store.apply_write(StoreWrite::Finalize { blocks: vec![(block.clone(), *witness)], proof: proof.clone() });
            if block.header().height == 10 {
                let anchor =
                    SnapshotAnchor { signed_header: block.block.signed_header.clone(), witness: *witness, proof };
                store.apply_write(StoreWrite::Snapshot(Snapshot { anchor, state: block.state().clone() }.into()));
            }
        }
        for (block, witness) in later_blocks {
            store.apply_write(StoreWrite::Journal(JournalRecord::Block(block.to_stored(*witness))));
        }
        let (target, _) = later_blocks.last().unwrap_or(&self.blocks[final_height - 1]);
        let vote = VoteMark::from_precommit(target.state().voters().set_id, 9, target.to_ref());
        let (witness_height, finalized_height) = (target.header().height + 2, final_height as u64);
        let mark = SigningMark { sequence: 1, vote, witness_height, finalized_height, ..SigningMark::default() };
        (self.network.nodes[index].store, self.network.nodes[index].mark) = (store, Some(mark));
    }

    fn store_main_chain(&mut self, index: usize, final_height: usize, precommit_height: usize) {
        let later_blocks = self.blocks[final_height..precommit_height].to_vec();
        self.store_chain(index, final_height, &later_blocks);
    }

    fn open_node(&self, index: usize) -> StoppedChain {
        let node = &self.network.nodes[index];
        StoppedChain::new(node.config.clone(), node.store.load_chain(), node.mark.clone()).unwrap()
    }

    fn approve_plan(&self, index: usize, plan: &UpgradePlan) -> Result<Vec<Signed<UpgradeApproval>>, PlanError> {
        let chain = self.open_node(index);
        chain.approve_plan(&chain.verify_plan(plan)?)
    }

    fn list_writes(
        &self,
        index: usize,
        plan: &UpgradePlan,
        approvals: &[Signed<UpgradeApproval>],
    ) -> Result<UpgradeWrites, PlanError> {
        let chain = self.open_node(index);
        chain.list_writes(&chain.verify_plan(plan)?, approvals)
    }

    /// Starts again after each write, as after a kill.
    fn apply_plan(&mut self, index: usize, plan: &UpgradePlan, approvals: &[Signed<UpgradeApproval>]) {
        loop {
            let UpgradeWrites { writes, restart, .. } = self.list_writes(index, plan, approvals).unwrap();
            let node = &mut self.network.nodes[index];
            if writes.iter().all(|write| matches!(write, StoreWrite::Journal(_))) {
                writes.into_iter().for_each(|write| node.store.apply_write(write));
                return node.config.restarts.push(restart);
            }
            node.store.apply_write(writes[0].clone());
        }
    }

    fn sign_approvals(&self, plan: &UpgradePlan, indices: std::ops::Range<usize>) -> Vec<Signed<UpgradeApproval>> {
        let approval = UpgradeApproval { base: plan.find_base().unwrap() };
        indices.map(|index| approval.sign(self.chain.state.network_id(), &derive_operator_keyring(index))).collect()
    }
}

/// The offsets of the last final block and of the base are relative to a handover.
fn migrate_network(version: u8, final_offset: isize, base_offset: isize) {
    let mut old = OldNetwork::new(version);
    let handover_height = old.find_handover(20);
    let [final_height, base_height] = [final_offset, base_offset].map(|it| handover_height.strict_add_signed(it));
    old.store_main_chain(0, final_height, base_height);
    // Node 1 is below the plan's snapshot, and node 2 has a certificate that the plan lacks.
    old.store_main_chain(1, 3, 4);
    old.store_main_chain(2, base_height.min(final_height + 1), base_height);
    (3..OPERATOR_COUNT).for_each(|index| old.store_main_chain(index, final_height - index + 3, final_height));
    let plan = old.open_node(0).own_plan;
    let base = old.blocks[base_height - 1].0.clone();
    assert_eq!(plan.find_base(), Some(base.to_ref()));
    let approvals = Vec::from_iter((0..6).flat_map(|index| old.approve_plan(index, &plan).unwrap()));
    (0..OPERATOR_COUNT).for_each(|index| old.apply_plan(index, &plan, &approvals));

    let OldNetwork { mut network, chain, .. } = old;
    let founders = chain.genesis.build_trusted_voters();
    (network.now_ms, network.chain) = (base.header().timestamp_ms + 3_600_000, chain);
    // The quorum needs the nodes that lagged.
    network.start_nodes(1..6);
    network.wait_until_final(1..6, base.header().height + 1);
    network.start_nodes(ALL_NODES);
    let volume_id = network.get_view(1).finalized.state.list_open_volumes().next().unwrap().id;
    network.chain.state = network.get_view(1).finalized.state.clone();
    let batch = network.chain.build_upload(derive_account_id(0), volume_id, b"file");
    network.drive_node(1, |engine, now_ms| engine.submit_batch(now_ms, batch).unwrap());
    network.wait_until_saved(ALL_NODES, volume_id);
    network.wait_for_views(ALL_NODES, |view| view.finalized.state.voters().set_id > base.state().child_voters().set_id);

    let child = network.nodes[1].store.read_final_block(base.header().height + 1).unwrap().unwrap();
    assert_eq!(child.stored.block.header().parent_hash, base.hash);
    assert_eq!(child.stored.block.header().protocol_version, MIN_LIVE_VERSION);
    let proof = network.get_view(OBSERVER).finality_proof.clone().unwrap();
    let checkpoint = network.nodes[0].config.trust_voters_of(base.state());
    assert_eq!([founders, checkpoint].map(|trusted| trusted.verify_finality(&proof)), [Ok(()), Ok(())]);
    assert_eq!(network.rejections, []);
}

#[test]
fn network_continues_from_a_base_before_at_and_after_a_handover() {
    std::thread::scope(|scope| {
        for version in 1..MIN_LIVE_VERSION {
            for (final_offset, base_offset) in [(-9, -9), (-9, -3), (-2, 0), (0, 0), (-1, 2), (2, 3)] {
                scope.spawn(move || migrate_network(version, final_offset, base_offset));
            }
        }
    });
}

#[test]
fn base_below_a_possibly_certified_block_gets_too_few_approvals() {
    let mut old = OldNetwork::new(3);
    old.extend_chain(14);
    // Nodes 0 to 4 have certified block 13. Nodes 0 and 1 hide that, and sign anything.
    (2..5).for_each(|index| old.store_main_chain(index, 12, 13));
    (5..7).for_each(|index| old.store_main_chain(index, 12, 12));
    let (plan, block) = (old.open_node(5).own_plan, old.blocks[12].0.to_ref());
    (2..5).for_each(|index| assert_eq!(old.approve_plan(index, &plan), Err(PlanError::PrecommitDropped { block })));

    let mut approvals = old.sign_approvals(&plan, 0..2);
    approvals.extend((5..7).flat_map(|index| old.approve_plan(index, &plan).unwrap()));
    approvals.extend(approvals.clone());
    approvals.extend(old.sign_approvals(&plan, OPERATOR_COUNT..20));
    let other_approvals = old.sign_approvals(&old.open_node(2).own_plan, 2..5);
    approvals
        .extend(other_approvals.iter().map(|signed| Signed { body: approvals[0].body, ..*signed }).collect::<Vec<_>>());
    approvals.extend(other_approvals);
    assert!(matches!(old.list_writes(5, &plan, &approvals).err(), Some(PlanError::InsufficientApprovals { .. })));

    old.store_main_chain(2, 13, 13);
    let error = old.list_writes(2, &plan, &old.sign_approvals(&plan, 0..7)).err();
    assert_eq!(error, Some(PlanError::FinalBlockDropped { block }));
    old.network.nodes[5].mark = None;
    assert_eq!(old.approve_plan(5, &plan), Err(PlanError::UnknownVotes));
}

#[test]
fn precommit_on_another_fork_blocks_an_approval_unless_a_certificate_excludes_that_fork() {
    let mut old = OldNetwork::new(2);
    old.extend_chain(12);
    let mut fork = old.chain.clone();
    old.extend_chain(3);
    fork.offline_ids.insert(old.blocks[12].0.header().producer_id);
    let fork_blocks = [(); 2].map(|()| produce_block(&mut fork));
    old.store_chain(1, 12, &fork_blocks);
    old.store_main_chain(0, 12, 15);
    let block = fork_blocks[1].0.to_ref();
    assert_eq!(old.approve_plan(1, &old.open_node(0).own_plan), Err(PlanError::PrecommitDropped { block }));
    old.store_main_chain(0, 13, 15);
    assert!(old.approve_plan(1, &old.open_node(0).own_plan).is_ok());
}

#[test]
fn forged_plans_are_refused() {
    let mut old = OldNetwork::new(3);
    old.extend_chain(20);
    old.store_main_chain(0, 12, 14);
    old.store_main_chain(1, 3, 3);
    let plan = old.open_node(0).own_plan;
    let excess_blocks = Vec::from_iter(old.blocks[14..].iter().map(|(block, witness)| block.to_stored(*witness)));
    let forgeries: [&dyn Fn(&mut UpgradePlan); 7] = [
        &|plan| *plan.snapshot.as_mut().unwrap().1.last_mut().unwrap() ^= 1,
        &|plan| plan.snapshot.as_mut().unwrap().0.witness.rank = 1,
        &|plan| plan.final_blocks[1].certificate = None,
        &|plan| plan.final_blocks[1].certificate = plan.final_blocks[0].certificate.clone(),
        &|plan| plan.later_blocks[1].witness.rank = 1,
        &|plan| drop(plan.later_blocks.remove(0)),
        &|plan| plan.later_blocks.extend(excess_blocks.clone()),
    ];
    for (index, forge_plan) in forgeries.into_iter().enumerate() {
        let mut forged = plan.clone();
        forge_plan(&mut forged);
        assert!(matches!(old.approve_plan(1, &forged), Err(PlanError::InvalidChain { .. })), "forgery {index}");
    }

    // The plan's voters hold no weight in the set that the node trusts.
    let mut checkpoint = old.chain.genesis.build_trusted_voters();
    checkpoint.block = BlockRef { height: 4, ..checkpoint.block };
    checkpoint.voters.voters.iter_mut().for_each(|voter| voter.signing_key = derive_operator_keyring(99).public_key());
    old.network.nodes[1].config.checkpoint = Some(checkpoint);
    assert_eq!(old.approve_plan(1, &plan), Err(PlanError::UntrustedVoters));
}

#[test]
fn nodes_with_only_an_old_genesis_neither_sync_nor_sign() {
    let mut network = OldNetwork::new(3).network;
    network.start_nodes(ALL_NODES);
    network.run_for(60_000);
    for (index, node) in network.nodes.iter().enumerate() {
        let view = network.get_view(index);
        assert!(!view.is_synced() && view.tip.block.height == 0 && !is_live(view.tip.state.protocol_version()));
        assert_eq!(node.mark, Some(SigningMark::default()));
    }
}
