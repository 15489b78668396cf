//! Tests of engines with real cryptography in virtual time. `zinvault-sim` covers large networks and random faults.

mod bad_blocks;
mod catch_up;
mod clock_steps;
mod conflicting_chains;
mod data_upgrade;
mod decoding;
mod faults;
mod floods;
mod fork_choice;
mod limits;
mod lost_disk;
mod lost_quorum;
mod network;
mod pool;
mod probe;
mod prompt_tickets;
mod quorum_limits;
mod restart_marks;
mod snapshots;
mod stale_batches;
mod upgrade;
mod witnessing;

use std::sync::Arc;

use zinvault_ledger::crypto::Keyring;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::{TestChain, derive_operator_keyring};

use crate::{EngineConfig, PeerId};

const OPERATOR_COUNT: usize = 7;
const CONFIRMATION_DEPTH: u64 = 6;
const WITNESS_TIMEOUT_MS: u64 = 400;

fn start_chain() -> TestChain {
    TestChain::new(
        Parameters {
            min_delay_ms: 800,
            lottery_mean_ms: 200,
            witness_timeout_ms: WITNESS_TIMEOUT_MS,
            epoch_ms: 12_000,
            ..Parameters::dev()
        },
        OPERATOR_COUNT,
        1,
    )
}

fn build_config(chain: &TestChain, keyrings: Vec<Keyring>) -> EngineConfig {
    let genesis_state = State::from_genesis(&chain.genesis).unwrap();
    EngineConfig::new(Arc::new(chain.genesis.clone()), genesis_state, keyrings)
}

fn derive_peer_id(index: usize) -> PeerId {
    derive_operator_keyring(index).transport_public_key()
}
