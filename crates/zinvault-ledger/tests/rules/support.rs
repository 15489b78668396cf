//! Setup and assertions that the test modules share.

use zinvault_ledger::Hash;
use zinvault_ledger::batch::VerifiedBatch;
use zinvault_ledger::ids::{AccountId, Credits, OperatorId, VolumeId};
use zinvault_ledger::operator::Operator;
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::parity::{FormingGroup, ShardDigest, ShardDigests, compute_shard_size};
use zinvault_ledger::records::{AuditDemand, OperatorAction, SealRecord};
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::{TestChain, derive_account_id};
use zinvault_ledger::transition::BuiltBlock;
use zinvault_ledger::volume::{Replica, Volume};
use zinvault_seal::content::hash_content;

/// Asserts that a value matches a pattern, and prints the value if it does not.
macro_rules! assert_matches {
    ($value:expr, $pattern:pat $(if $guard:expr)?) => {
        match $value {
            $pattern $(if $guard)? => {}
            other => panic!("found {other:?}, expected {}", stringify!($pattern $(if $guard)?)),
        }
    };
}
pub(crate) use assert_matches;

/// Returns the dev profile with volumes of 64 chunks and few tickets.
pub fn build_parameters() -> Parameters {
    Parameters {
        min_delay_ms: 800,
        lottery_mean_ms: 200,
        witness_timeout_ms: 400,
        volume_bytes: 64 << 10,
        refresh_window_chunks: 2,
        upload_ticket_limit: 16,
        ..Parameters::dev()
    }
}

/// Returns the parameters of a version 1 network without optional rules.
pub fn disable_optional_rules(parameters: Parameters) -> Parameters {
    zinvault_ledger::version1::Parameters::from(&parameters).disable_optional_rules().to_current()
}

/// Returns an idle chain with four accounts, whose founding copies are sealed.
pub fn start_chain_with(parameters: Parameters, operator_count: usize) -> TestChain {
    let mut chain = TestChain::new(parameters, operator_count, 4);
    chain.run_until(State::is_idle);
    chain
}

pub fn start_chain() -> TestChain {
    start_chain_with(build_parameters(), 7)
}

pub fn generate_file(seed: u64, size: usize) -> Vec<u8> {
    seed.to_le_bytes().into_iter().cycle().take(size).collect()
}

/// Records a new file of account 0 in the next block, and returns its volume and holders.
pub fn record_upload(chain: &mut TestChain, size: usize) -> (VolumeId, [OperatorId; 3]) {
    let volume_id = chain.find_writable_volume().unwrap();
    let batch = chain.build_upload(derive_account_id(0), volume_id, &generate_file(chain.state.height(), size));
    include_batch(chain, batch);
    (volume_id, get_volume(chain, volume_id).holder_ids())
}

/// Like [`record_upload`], and runs until the file is saved and buried.
pub fn save_upload(chain: &mut TestChain, size: usize) -> (VolumeId, [OperatorId; 3]) {
    let upload = record_upload(chain, size);
    chain.run_until(State::is_idle);
    upload
}

/// Builds the record of a copy whose last chunk is not sealed.
pub fn fake_seal(chain: &mut TestChain, volume_id: VolumeId, cheater_id: OperatorId) -> SealRecord {
    let volume = get_volume(chain, volume_id).clone();
    let mut chunks = chain.holdings.extend_copy(&cheater_id, &volume, Hash::ZERO);
    chunks.last_mut().unwrap().sealed.fill(0);
    chain.holdings.store_copy(&cheater_id, &volume, chunks)
}

/// Records a file of five chunks and three seal records, of which the first is faked.
pub fn record_faked_seal(chain: &mut TestChain) -> (VolumeId, [OperatorId; 3]) {
    let (volume_id, holder_ids @ [cheater_id, ..]) = record_upload(chain, 5 << 10);
    chain.offline_ids.insert(cheater_id);
    let record = fake_seal(chain, volume_id, cheater_id);
    chain.run_block(vec![chain.sign_seals(cheater_id, vec![record])]);
    chain.offline_ids.clear();
    (volume_id, holder_ids)
}

/// Produces a block with `batch`, which must apply, and returns the outcomes.
pub fn include_batch(chain: &mut TestChain, batch: VerifiedBatch) -> Vec<Outcome> {
    let built = chain.produce_block(vec![batch]);
    assert_eq!(built.skipped, []);
    built.applied.outcomes
}

pub fn list_outcomes(blocks: &[BuiltBlock]) -> impl Iterator<Item = &Outcome> {
    blocks.iter().flat_map(|built| &built.applied.outcomes)
}

/// Runs blocks for at least `interval_count` block intervals of wall-clock time.
pub fn run_for_intervals(chain: &mut TestChain, interval_count: u64) -> Vec<BuiltBlock> {
    let end_ms = chain.state.timestamp_ms() + chain.state.parameters().intervals_to_ms(interval_count);
    chain.run_until(|state| state.timestamp_ms() >= end_ms)
}

pub fn sign_demand(
    chain: &TestChain,
    demander_id: OperatorId,
    volume_id: VolumeId,
    holder_id: OperatorId,
) -> VerifiedBatch {
    let demand = AuditDemand { volume_id, holder_id, positions: Vec::new() };
    chain.sign_operator_action(demander_id, OperatorAction::DemandAudit(demand))
}

pub fn sign_heartbeat_requests(chain: &TestChain, sender_id: OperatorId, operator_ids: &[OperatorId]) -> VerifiedBatch {
    chain.sign_operator_action(sender_id, OperatorAction::RequestHeartbeats(operator_ids.to_vec()))
}

/// Signs what a checker records when a holder is silent.
pub fn sign_silence_report(
    chain: &TestChain,
    checker_id: OperatorId,
    volume_id: VolumeId,
    holder_id: OperatorId,
) -> VerifiedBatch {
    match chain.state.protocol_version() {
        1 => sign_demand(chain, checker_id, volume_id, holder_id),
        _ => sign_heartbeat_requests(chain, checker_id, &[holder_id]),
    }
}

/// The ledger never sees a shard's bytes, so any content of the right size serves.
fn compute_digests(chain: &mut TestChain, group: &FormingGroup) -> ShardDigests {
    Vec::from_iter((0..group.count_shards()).map(|index| {
        let content = generate_file(u64::MAX - index as u64, compute_shard_size(&group.members) as usize);
        chain.holdings.add_file(&content);
        let digest = hash_content(&content);
        ShardDigest { file_id: digest.file_id, sha256: digest.sha256 }
    }))
}

/// Has each online signer of a forming group sign what `filter` makes of the right digests.
pub fn sign_shards(
    chain: &mut TestChain,
    filter: impl Fn(OperatorId, ShardDigests) -> Option<ShardDigests>,
) -> Vec<VerifiedBatch> {
    let mut batches = Vec::new();
    for group in chain.state.clone().forming_groups() {
        let expected = compute_digests(chain, group);
        let is_online = |id| !chain.offline_ids.contains(id) && chain.state.get_operator(id).is_some();
        for signer in group.signers.iter().filter(|signer| is_online(&signer.operator_id)) {
            let digests = filter(signer.operator_id, expected.clone()).filter(|_| signer.digests.is_none());
            let action = digests.and_then(|digests| OperatorAction::from_shard_digests(group.hash, &digests));
            batches.extend(action.map(|action| chain.sign_operator_action(signer.operator_id, action)));
        }
    }
    batches
}

pub fn get_volume(chain: &TestChain, volume_id: VolumeId) -> &Volume {
    chain.state.get_volume(volume_id).unwrap()
}

pub fn get_replica(chain: &TestChain, volume_id: VolumeId, operator_id: OperatorId) -> &Replica {
    get_volume(chain, volume_id).find_replica(&operator_id).unwrap()
}

pub fn get_operator(chain: &TestChain, operator_id: OperatorId) -> &Operator {
    chain.state.get_operator(&operator_id).unwrap()
}

pub fn get_balance(chain: &TestChain, account_id: AccountId) -> Credits {
    chain.state.get_account(&account_id).unwrap().balance
}

pub fn get_weight(state: &State, operator_id: OperatorId) -> u64 {
    state.voters().find_voter(&operator_id).map_or(0, |(_, voter)| voter.weight)
}

pub fn has_copies(state: &State, operator_id: OperatorId) -> bool {
    state.list_operator_volumes(&operator_id).next().is_some()
}
