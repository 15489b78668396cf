//! Keys, genesis documents and chains for tests and simulations. The keys are public knowledge.

mod aged;
mod chain;
mod holdings;
mod model;
mod parity;
mod records;
mod stored_archive;

use zinvault_seal::merkle::Accumulator;

pub use self::aged::build_aged_state;
pub use self::chain::TestChain;
pub use self::holdings::Holdings;
pub use self::model::ModelNetwork;
pub use self::parity::{derive_shard_digests, protect_closed_volumes};
pub use self::stored_archive::{STORED_ARCHIVE_HEIGHT, SealedCopy, plan_stored_archive};
use crate::batch::VerifiedBatch;
use crate::chunk_proof::ReplicaVersion;
use crate::codec::hash_value;
use crate::crypto::Keyring;
use crate::deal::VolumePrefix;
use crate::declaration::Declaration;
use crate::genesis::{Founder, FoundingFile, Genesis, GenesisAccount, Treasury};
use crate::ids::{AccountId, CHUNK_BYTES, Credits, OperatorId, Tick};
use crate::operator::OperatorProfile;
use crate::parameters::Parameters;
use crate::state::State;
use crate::transition::open_first_volumes;
use crate::volume::Volume;

/// The balance of each account in [`build_genesis`].
pub const INITIAL_BALANCE: Credits = 1 << 48;
/// The timestamp in [`build_genesis`].
pub const GENESIS_TIMESTAMP_MS: u64 = 1_800_000_000_000;

fn derive_keyring(role: &str, index: usize) -> Keyring {
    Keyring::from_seed(&hash_value("test-seed", &(role, index as u64)).0)
}

/// Derives the keys of an operator's node.
pub fn derive_operator_keyring(index: usize) -> Keyring {
    derive_keyring("operator", index)
}

/// Derives the key of a founder's owner.
pub fn derive_owner_keyring(index: usize) -> Keyring {
    derive_keyring("owner", index)
}

/// Derives the key of a funded account.
pub fn derive_account_keyring(index: usize) -> Keyring {
    derive_keyring("account", index)
}

/// Derives one of the three treasury keys, of which two must sign.
pub fn derive_treasury_keyring(index: usize) -> Keyring {
    derive_keyring("treasury", index)
}

/// Derives the id that belongs to [`derive_operator_keyring`].
pub fn derive_operator_id(index: usize) -> OperatorId {
    OperatorId::from_first_key(&derive_operator_keyring(index).public_key())
}

/// Derives the id that belongs to [`derive_account_keyring`].
pub fn derive_account_id(index: usize) -> AccountId {
    AccountId::from_first_key(&derive_account_keyring(index).public_key())
}

/// Builds a profile with 1 TiB of capacity, 48 MiB/s of sealing and addresses that resolve nowhere.
pub fn build_profile(index: usize) -> OperatorProfile {
    OperatorProfile {
        p2p_address: format!("operator-{index}.invalid:1"),
        url: format!("http://operator-{index}.invalid"),
        capacity_bytes: 1 << 40,
        sealing_rate: 48 << 20,
    }
}

/// Builds a declaration of the site with `site_index`.
pub fn build_declaration(site_index: usize) -> Declaration {
    Declaration { name: "An operator".to_owned(), site: format!("site-{site_index}"), region: "Somewhere".to_owned() }
}

/// Puts founder `i` into site `i % site_count`, unless the genesis document's version has no sites.
pub fn declare_sites(genesis: &mut Genesis, site_count: usize) {
    if genesis.parameters.rules().spreads_copies {
        (0..).zip(&mut genesis.founders).for_each(|(index, it)| it.declaration = build_declaration(index % site_count));
    }
}

/// Builds a valid genesis document from the derived keys.
pub fn build_genesis(parameters: Parameters, operator_count: usize, account_count: usize) -> Genesis {
    let build_founder = |index| Founder {
        owner_key: derive_owner_keyring(index).public_key(),
        keys: (&derive_operator_keyring(index)).into(),
        profile: build_profile(index),
        declaration: Default::default(),
    };
    let build_account =
        |index| GenesisAccount { key: derive_account_keyring(index).public_key(), balance: INITIAL_BALANCE };
    Genesis {
        version: parameters.protocol_version(),
        timestamp_ms: GENESIS_TIMESTAMP_MS,
        restart_set_hashes: Vec::new(),
        parameters,
        founding_file: FoundingFile::new("The charter of a test network.\n".repeat(100)),
        treasury: Treasury {
            keys: (0..3).map(|index| derive_treasury_keyring(index).public_key()).collect(),
            threshold: 2,
        },
        founders: (0..operator_count).map(build_founder).collect(),
        accounts: (0..account_count).map(build_account).collect(),
    }
}

/// Builds a state at height 0 that also has `volume_count` full, sealed volumes, assigned by the real rules.
///
/// Their roots are random, so audit answers need a stand-in, and refresh jobs seal the founding deal in their place.
pub fn build_state_with_full_volumes(genesis: &Genesis, volume_count: usize) -> State {
    // Assignment takes most of the time.
    build_state_with_assigned_volumes(genesis, volume_count, 40_000)
}

/// Does [`build_state_with_full_volumes`]. The volumes after the first `max_assigned_count` repeat their holders.
pub fn build_state_with_assigned_volumes(genesis: &Genesis, volume_count: usize, max_assigned_count: usize) -> State {
    const MEAN_FILE_BYTES: u64 = 400_000;

    let state = State::from_genesis(genesis).expect("the genesis document is valid");
    let volume_bytes = genesis.parameters.volume_bytes;
    let (deal_count, chunk_count) = (volume_bytes.div_ceil(MEAN_FILE_BYTES), volume_bytes / CHUNK_BYTES);
    let mut state = close_open_volumes(state, volume_count.min(max_assigned_count), |volume, _| {
        let get_node = |_| Ok::<_, std::convert::Infallible>(hash_value("test-deals", &volume.id));
        let Ok(accumulator) = Accumulator::from_nodes(deal_count, get_node);
        volume.prefix =
            VolumePrefix { deal_root: accumulator.compute_root(), deal_count: deal_count as u32, chunk_count };
        volume.accumulator = accumulator;
        volume.expires_at_ms = genesis.timestamp_ms + genesis.parameters.retention_ms;
    });
    let full_volumes = state.list_volumes().filter(|volume| !volume.is_founding() && volume.prefix.deal_count > 0);
    let templates = Vec::from_iter(full_volumes.cloned());
    for template in templates.iter().cycle().take(volume_count.saturating_sub(max_assigned_count)) {
        state.put_volume(Volume { id: state.next_volume_id(), ..template.clone() });
        state.globals.volume_count += 1;
    }
    let prefix = state.constants.founding_deals.prefix;
    for founder in &genesis.founders {
        if let Some(job) = state.operators.get_mut(founder.compute_id()).and_then(|it| it.refresh.as_mut()) {
            job.end_tick = Tick::MAX;
            if job.volume_id as usize >= genesis.founders.len() {
                job.prefix = prefix;
            }
        }
    }
    state
}

/// Closes `volume_count` volumes, as they open, with the deals that `add_deals` gives them and with random roots.
fn close_open_volumes(mut state: State, volume_count: usize, add_deals: impl Fn(&mut Volume, &State)) -> State {
    let mut remaining_count = volume_count;
    while remaining_count > 0 {
        let open_volumes: Vec<_> = state.list_open_volumes().take(remaining_count).cloned().collect();
        assert!(!open_volumes.is_empty(), "the founders lack capacity for {remaining_count} more volumes");
        remaining_count -= open_volumes.len();
        for mut volume in open_volumes {
            add_deals(&mut volume, &state);
            let prefix = volume.prefix;
            (volume.saved_prefix, volume.closed_height) = (prefix, Some(1));
            for replica in &mut volume.replicas {
                let replica_root = hash_value("test-replica", &(volume.id, replica.operator_id));
                replica.version = ReplicaVersion { replica_root, sealed_chunk_count: prefix.chunk_count, prefix };
            }
            state.put_volume(volume);
        }
        state = open_first_volumes(state);
    }
    state
}

/// Lists the obligations that a scheduled audit of the operator would open at the tip of `state`.
pub fn list_scheduled_obligations(state: &State, operator_id: OperatorId) -> Vec<crate::obligation::Obligation> {
    let mut transition = crate::transition::Transition::new(state);
    transition.open_scheduled_audit(&operator_id);
    transition.state.list_obligations(&operator_id).map(|(_, obligation)| obligation.clone()).collect()
}

/// Replaces a volume of `state` without regard to the rules.
pub fn replace_volume(state: &mut State, volume: Volume) {
    state.put_volume(volume);
}

/// Lets an audit answer apply without its chunk proofs, for a simulation that stores no sealed bytes. The `position` of
/// its first hit stands for the highest keyed hash.
pub fn trust_audit_answer(mut batch: VerifiedBatch) -> VerifiedBatch {
    batch.is_answer_trusted = true;
    batch
}

/// Makes `batch` count for `padding_length` more bytes in blocks and pools, in place of omitted chunk proofs.
pub fn pad_batch(mut batch: VerifiedBatch, padding_length: usize) -> VerifiedBatch {
    batch.encoded_length += padding_length;
    batch
}

/// Replaces an account of `state` without regard to the rules.
pub fn replace_account(state: &mut State, account_id: AccountId, account: crate::account::Account) {
    state.accounts.insert(account_id, account);
}
