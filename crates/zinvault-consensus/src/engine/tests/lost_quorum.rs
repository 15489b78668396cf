//! The restart from the last final block after three of seven operators are permanently lost.

use zinvault_ledger::test_utils::derive_operator_id;

use super::network::{ALL_NODES, Network, OBSERVER};
use crate::{MemoryStore, PauseReason, Restart, RestoreError};

const SURVIVORS: std::ops::Range<usize> = 3..ALL_NODES.end;

#[test]
fn survivors_continue_from_the_last_final_block_and_old_proofs_stay_valid() {
    let mut network = Network::start();
    let volume_id = network.upload_file(0);
    network.wait_until_saved(ALL_NODES, volume_id);
    // One survivor misses the last final blocks, and has to reach the base before it can take part.
    network.stop_nodes([3]);
    network.wait_until_final(4..ALL_NODES.end, 8);
    network.stop_nodes(0..3);
    network.wait_for_views(4..ALL_NODES.end, |view| matches!(view.pause_reason, Some(PauseReason::NoQuorum { .. })));
    let old_proof = network.get_view(4).finality_proof.clone().unwrap();
    let base = old_proof.certificate.target;

    let restart = Restart { base, lost_operators: (0..3).map(derive_operator_id).collect() };
    network.nodes.iter_mut().for_each(|node| node.config.restarts.push(restart.clone()));
    for index in SURVIVORS.rev() {
        network.start_nodes([index]);
        network.run_for(5_000);
    }
    network.wait_until_final(SURVIVORS, base.height + 1);
    let new_proof = network.get_view(3).finality_proof.clone().unwrap();
    let mut trusted = network.chain.genesis.build_trusted_voters();
    for proof in [&old_proof, &new_proof, &old_proof] {
        trusted.advance_to(proof).unwrap();
    }

    // Both the replay of a store and the download into an empty one cross the base.
    network.nodes[OBSERVER].store = MemoryStore::default();
    network.nodes[4].store = MemoryStore::default();
    network.start_nodes(SURVIVORS);
    network.wait_for_views(SURVIVORS, |view| {
        let state = &view.finalized.state;
        let volume = state.get_volume(volume_id).unwrap();
        let is_repaired = volume.count_good_copies() == 3
            && !volume.holder_ids().iter().any(|id| restart.lost_operators.contains(id));
        is_repaired && volume.saved_prefix.deal_count == 1 && state.voters().set_id >= 2
    });
}

#[test]
fn base_below_the_last_final_block_is_refused() {
    let mut network = Network::start();
    network.wait_until_final(ALL_NODES, 1);
    let base = network.get_view(3).finalized.block;
    network.wait_until_final(ALL_NODES, base.height + 1);
    network.nodes[3].config.restarts.push(Restart { base, lost_operators: vec![derive_operator_id(0)] });
    assert!(matches!(network.restore_engine(3), Err(RestoreError::WrongRestartBase { .. })));
}
