//! Random records, failures and reorgs. After every block, credits are conserved, derived sums are right, and a node
//! that starts from a snapshot computes the same block.

use rand::prelude::*;
use zinvault_ledger::Hash;
use zinvault_ledger::batch::VerifiedBatch;
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::{AccountAction, AuditDemand, BadChunkReport, OperatorAction, ProvenKeys};
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::*;
use zinvault_ledger::transition::execute_block;
use zinvault_ledger::volume::{Replica, ReplicaStatus};

use crate::support::*;

const ACCOUNT_COUNT: usize = 4;
const OPERATOR_COUNT: usize = 9;

fn draw_batch(chain: &mut TestChain, random: &mut StdRng) -> Option<VerifiedBatch> {
    let account_index = random.random_range(0..ACCOUNT_COUNT);
    let account_id = derive_account_id(account_index);
    let operator = chain.state.list_operators().choose(random)?.clone();
    let volume = chain.state.list_volumes().choose(random)?.clone();
    let replica = volume.replicas.choose(random)?;
    let (volume_id, holder_id, replica_root) = (volume.id, replica.operator_id, replica.version.replica_root);
    let amount = random.random_range(0..INITIAL_BALANCE / 2);
    Some(match random.random_range(0..126) {
        choice @ 0..40 => {
            let has_root = [choice < 20 && chain.state.rules().has_preseals; 3];
            chain.build_presealed_upload(account_id, volume_id, &vec![0; random.random_range(0..3_000)], has_root)
        }
        40..46 => {
            chain.sign_deposit(derive_account_keyring(account_index).public_key(), amount, random.random_range(1..4))
        }
        46..54 => {
            chain.sign_account_action(account_id, AccountAction::Withdraw { amount, reference: amount.to_string() })
        }
        54..66 => sign_demand(chain, operator.id, volume_id, holder_id),
        66..72 => {
            let demand = AuditDemand { volume_id, holder_id, positions: Vec::new() };
            chain.sign_account_action(account_id, AccountAction::DemandAudit(demand))
        }
        72..79 => chain.sign_operator_action(holder_id, OperatorAction::ReportLoss { volume_id, replica_root }),
        79..83 => chain.sign_operator_action(operator.id, OperatorAction::SetDiskFull(random.random_bool(0.3))),
        83..86 => {
            let keyring = derive_operator_keyring(random.random_range(6..12));
            let keys = ProvenKeys::new(chain.state.network_id(), &keyring, &account_id);
            chain.add_keyring(keyring);
            chain.sign_account_action(account_id, AccountAction::RegisterOperator { keys, profile: build_profile(0) })
        }
        100..110 => sign_heartbeat_requests(chain, derive_operator_id(0), &[holder_id]),
        110..116 => {
            let standby_id = volume.standbys.copies.choose(random)?.operator_id;
            chain.sign_operator_action(holder_id, OperatorAction::ReportStandby { volume_id, standby_id })
        }
        116..126 => {
            let (sealer_id, timestamp_ms) = (volume.list_sealer_ids().choose(random)?, chain.state.timestamp_ms());
            let action = OperatorAction::ReportFailedSealer { volume_id, sealer_id, timestamp_ms };
            chain.sign_operator_action(holder_id, action)
        }
        // Operator 0 stays honest and online, so that there is always a producer.
        _ if [operator.id, holder_id].contains(&derive_operator_id(0)) => return None,
        86 => chain.sign_account_action(operator.owner_id, AccountAction::ExitOperator { operator_id: operator.id }),
        87..90 => {
            let mut chunks = chain.holdings.extend_copy(&holder_id, &volume, Hash::ZERO);
            chunks.first_mut()?.sealed.fill(0);
            let record = chain.holdings.store_copy(&holder_id, &volume, chunks);
            chain.sign_seals(holder_id, vec![record])
        }
        _ => {
            // No producer includes the proof of its own fraud.
            let report = Box::new(find_bad_chunk(chain).filter(|it| it.holder_id != chain.run_lottery().producer_id)?);
            let version = get_replica(chain, report.volume_id, report.holder_id).version;
            chain.sign_operator_action(operator.id, OperatorAction::ReportFraud { version, report })
        }
    })
}

fn find_bad_chunk(chain: &TestChain) -> Option<BadChunkReport> {
    let volumes = chain.state.list_volumes().filter(|volume| !volume.is_founding() && !volume.is_shard());
    let copies =
        volumes.flat_map(|volume| volume.replicas.iter().map(|copy| (volume.id, copy.operator_id, copy.version)));
    copies.filter(|(.., version)| version.sealed_chunk_count > 0).find_map(|(volume_id, holder_id, version)| {
        let proof = chain.holdings.prove_chunk(volume_id, &version, 0);
        let (replica_root, plaintext) = (version.replica_root, vec![0; proof.deal.entry.size.min(1_024) as usize]);
        (*proof.chunk.sealed == [0; 1_024]).then_some(BadChunkReport {
            volume_id,
            holder_id,
            replica_root,
            proof,
            plaintext,
        })
    })
}

fn assert_consistent(state: &State) {
    for operator in state.list_operators() {
        let copies: Vec<_> = state.list_volumes().filter_map(|volume| volume.find_replica(&operator.id)).collect();
        let sealed_counts = state.list_volumes().filter_map(|volume| {
            let holder = volume.find_replica(&operator.id).filter(|copy| copy.is_holder() && !volume.is_shard())?;
            Some(holder.attested_chunk_count().min(volume.saved_prefix.chunk_count))
        });
        let sealed_bytes: u64 = sealed_counts.map(|count| state.parameters().compute_counted_bytes(count)).sum();
        assert_eq!(operator.usage.sealed_bytes, sealed_bytes);
        assert_eq!(state.list_operator_volumes(&operator.id).count(), copies.len());
    }
    for volume in state.list_volumes() {
        // Beyond one replacement for each outgoing holder, two may be spares and two may have stalled.
        assert!(volume.repairers().len() <= if volume.count_outgoing_holders() == 0 { 0 } else { 3 + 4 });
        for (index, replica) in volume.replicas.iter().enumerate() {
            assert_eq!(replica.status == ReplicaStatus::Repairing, index >= 3);
            assert!(volume.replicas[..index].iter().all(|earlier| earlier.operator_id != replica.operator_id));
            let is_complete = volume.is_fully_attested(replica) || volume.has_releasable_deals();
            assert!(is_complete || replica.seal_deadline_ms.is_some() || replica.fault.is_some(), "{volume:?}");
        }
    }
}

/// Starts at version 1, has a deal voided there, and upgrades to the current version.
fn start_upgraded_chain(parameters: &Parameters) -> (TestChain, Vec<Outcome>) {
    let mut chain = start_chain_with(parameters.to_version1(), OPERATOR_COUNT);
    let (volume_id, holder_ids) = record_upload(&mut chain, 100);
    chain.non_sealer_ids.extend(holder_ids);
    chain.non_attester_ids.extend(holder_ids);
    let mut outcomes = Vec::new();
    while chain.state.get_volume(volume_id).is_some() {
        outcomes.extend(chain.produce_block(Vec::new()).applied.outcomes);
    }
    (chain.non_sealer_ids, chain.non_attester_ids) = Default::default();
    while chain.state.protocol_version() < parameters.protocol_version() {
        chain.activate_next_version();
    }
    (chain, outcomes)
}

/// Runs until parity covers a new volume, and returns the loss reports of all holders of its first shard.
fn prepare_shard_loss(chain: &mut TestChain) -> Vec<VerifiedBatch> {
    chain.run_until(State::is_idle);
    let (member_id, _) = save_upload(chain, chain.state.parameters().volume_bytes as usize);
    let find_coverage = |_| {
        let batches = sign_shards(chain, |_, digests| Some(digests));
        chain.run_block(batches);
        get_volume(chain, member_id).parity.coverage
    };
    let volume_id = (0..200).find_map(find_coverage).expect("parity never covers the volume").group_id;
    let sign_report = |holder: &Replica| {
        let action = OperatorAction::ReportLoss { volume_id, replica_root: holder.version.replica_root };
        chain.sign_operator_action(holder.operator_id, action)
    };
    get_volume(chain, volume_id).holders().iter().map(sign_report).collect()
}

/// Returns the outcomes of all blocks, reverted ones included. With `loses_shard`, the first random block ends a parity
/// group, which random records alone rarely do.
fn run_random_chain(seed: u64, loses_shard: bool) -> Vec<Outcome> {
    println!("seed {seed}, loses_shard {loses_shard}");
    let parameters = Parameters {
        volume_bytes: 4_096,
        refresh_window_chunks: 1,
        epoch_ms: 8_000,
        deadline_ms: 4_000,
        grace_ms: 2_000,
        release_blocks: 4,
        audit_period_ms: 20_000,
        unbonding_ms: 3_000,
        volume_age_ms: 30_000,
        retention_ms: 90_000,
        parity_group_size: 1 + seed % 2,
        ..build_parameters()
    };
    let mut random = StdRng::seed_from_u64(seed);
    let (mut chain, mut outcomes) = match seed % 3 {
        2 => start_upgraded_chain(&parameters),
        _ => (TestChain::new(parameters, OPERATOR_COUNT, ACCOUNT_COUNT), Vec::new()),
    };
    let mut loss_reports = if loses_shard { prepare_shard_loss(&mut chain) } else { Vec::new() };
    let mut ancestors = Vec::new();
    let mut restored_state = chain.state.clone();
    // The first uploads expire before the end.
    let end_ms = chain.state.timestamp_ms() + chain.state.parameters().retention_ms * 3 / 2;
    while chain.state.timestamp_ms() < end_ms {
        if random.random_bool(0.05) && ancestors.len() > 6 {
            (chain, restored_state) = ancestors.split_off(ancestors.len() - random.random_range(1..=6)).remove(0);
        }
        ancestors.push((chain.clone(), restored_state.clone()));
        if random.random_bool(0.12) {
            let offline_share = *[0.0, 0.4, 0.8].choose(&mut random).unwrap();
            chain.offline_ids = (1..12).filter(|_| random.random_bool(offline_share)).map(derive_operator_id).collect();
        }
        let mut batches = sign_shards(&mut chain, |_, digests| Some(digests));
        batches.append(&mut loss_reports);
        batches.extend((0..5).filter_map(|_| draw_batch(&mut chain, &mut random)));
        let is_sealing_stalled = (40..48).contains(&chain.state.height());
        let built = if is_sealing_stalled { chain.produce_block(batches) } else { chain.run_block(batches) };

        let expected_sum =
            built.applied.outcomes.iter().fold(restored_state.sum_credits(), |sum, outcome| match outcome {
                Outcome::Deposited { amount, .. } => sum + amount,
                Outcome::Withdrawn { amount, .. } => sum - amount,
                _ => sum,
            });
        assert_eq!(chain.state.sum_credits(), expected_sum);
        assert_consistent(&chain.state);
        execute_block(&restored_state, &built.block, &built.batches).unwrap();
        restored_state =
            State::from_snapshot(&chain.genesis, built.block.header(), &chain.state.encode_snapshot()).unwrap();
        outcomes.extend(built.applied.outcomes);
    }
    outcomes
}

/// `ZINVAULT_TEST_SEEDS` raises the number of seeds.
#[test]
fn credits_are_conserved_across_random_records_and_reorgs() {
    let seed_count = std::env::var("ZINVAULT_TEST_SEEDS").map_or(6, |text| text.parse().unwrap());
    let runs = (0..seed_count).map(|seed| run_random_chain(seed, false)).chain([run_random_chain(0, true)]);
    let variants: std::collections::HashSet<_> =
        runs.flatten().map(|outcome| std::mem::discriminant(&outcome)).collect();
    let decode_variant = |tag| borsh::BorshDeserialize::deserialize(&mut &[&[tag][..], &[0; 1_024]].concat()[..]).ok();
    for outcome in (0..=u8::MAX).filter_map(decode_variant) {
        assert!(variants.contains(&std::mem::discriminant::<Outcome>(&outcome)), "no run reaches {outcome:?}");
    }
}
