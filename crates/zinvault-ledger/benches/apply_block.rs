//! Measures the ledger at full size: 600 operators, 40,000 volumes, 9,000 accounts and up to 35,000 deals a block.
//!
//! Times are the thread's CPU time. Batches are unsigned and name random roots, because a record pool verifies
//! signatures before a block arrives and applying a block reads no file.

use cpu_time::ThreadTime;
use zinvault_ledger::attestation::Attestation;
use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::codec::hash_value;
use zinvault_ledger::crypto::{PublicKey, Signature};
use zinvault_ledger::deal::Deal;
use zinvault_ledger::genesis::Genesis;
use zinvault_ledger::ids::{AccountId, OperatorId};
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::{Acknowledgement, DealBatch, KeyedDeal, KeyedSignature, SealBatch, SealRecord, Signed};
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::{TestChain, build_state_with_full_volumes, derive_account_id, derive_operator_id};
use zinvault_ledger::transition::{BlockTemplate, BuiltBlock, verify_candidate};
use zinvault_ledger::volume::Volume;

const OPERATOR_COUNT: usize = 600;

fn measure_ms<T>(operation: impl FnOnce() -> T) -> (T, f64) {
    let start = ThreadTime::now();
    let result = std::hint::black_box(operation());
    (result, start.elapsed().as_secs_f64() * 1e3)
}

fn report_times(name: &str, run_count: usize, run: impl FnMut() -> f64) {
    let mut times_ms: Vec<_> = std::iter::repeat_with(run).take(run_count).collect();
    times_ms.sort_by(f64::total_cmp);
    println!(
        "{name:<44} median {:9.3} ms, maximum {:9.3} ms of {run_count}",
        times_ms[run_count / 2],
        times_ms[run_count - 1]
    );
}

fn omit_signature(key: PublicKey) -> KeyedSignature {
    KeyedSignature { key, signature: Signature::ZERO }
}

fn omit_operator_signature(state: &State, operator_id: &OperatorId) -> KeyedSignature {
    omit_signature(state.get_operator(operator_id).unwrap().keys.signing_key)
}

fn build_deal_batch(state: &State, genesis: &Genesis, volume: &Volume, deal_count: usize) -> Batch {
    let build_deal = |index: usize| {
        let file_id = hash_value("bench-file", &(state.height(), volume.id, index as u64));
        let account_index = usize::from(u16::from_le_bytes([file_id.0[0], file_id.0[1]])) % genesis.accounts.len();
        let key = genesis.accounts[account_index].key;
        let (account_id, expiry_tick) = (AccountId::from_first_key(&key), state.tick() + 10);
        let deal = Deal {
            account_id,
            file_id,
            sha256: file_id,
            size: 280_000,
            sequence: 0,
            expiry_tick,
            catalog_entry: None,
            reservation: None,
        };
        KeyedDeal { deal, signer: omit_signature(key) }
    };
    let acknowledgements = volume.holder_ids().map(|operator_id| Acknowledgement {
        clock_ms: Some(0),
        presealed_root: None,
        operator_id,
        accepted_bitmap: vec![u8::MAX; deal_count.div_ceil(8)],
        signer: omit_operator_signature(state, &operator_id),
    });
    Batch::Deals(DealBatch { volume_id: volume.id, deals: (0..deal_count).map(build_deal).collect(), acknowledgements })
}

fn build_seal_batch(state: &State, operator_id: OperatorId) -> Batch {
    let build_record = |volume: &Volume| SealRecord {
        volume_id: volume.id,
        prefix: volume.prefix,
        sealed_chunk_count: volume.prefix.chunk_count,
        previous_root: volume.find_replica(&operator_id).unwrap().version.replica_root,
        replica_root: volume.prefix.deal_root,
    };
    let records = state.list_unsealed_volumes(&operator_id).map(build_record).collect();
    let attestations = state.list_unsealed_volumes(&operator_id).flat_map(|volume| {
        let version = build_record(volume).to_version();
        let co_holders = volume.holders().iter().filter(|holder| holder.operator_id != operator_id);
        co_holders.map(move |holder| Attestation {
            volume_id: volume.id,
            version_id: version.compute_id(&holder.operator_id),
        })
    });
    let mut attestations: Vec<_> = attestations.collect();
    attestations.sort();
    let body = SealBatch { operator_id, challenge: state.latest_challenge(), records, attestations };
    Batch::Seals(Signed { body, signer: omit_operator_signature(state, &operator_id) })
}

/// Applies a block with `deal_count` deals on 500 volumes and the seal records and attestations for the block before.
fn measure_block(chain: &mut TestChain, templates: &[BlockTemplate], deal_count: usize) -> (BuiltBlock, f64) {
    const VOLUME_COUNT: usize = 500;

    let state = &chain.state;
    let batches = (state.list_open_volumes().take(deal_count.min(VOLUME_COUNT)))
        .map(|volume| build_deal_batch(state, &chain.genesis, volume, deal_count / VOLUME_COUNT))
        .chain(state.list_operators().map(|operator| build_seal_batch(state, operator.id)))
        .map(VerifiedBatch::assume_verified)
        .collect();
    let (timestamp_ms, parent_witness) = (state.timestamp_ms() + 10_000, chain.witness_tip(0));
    let template =
        BlockTemplate { timestamp_ms, parent_witness, ..templates[state.height() as usize % templates.len()].clone() };
    let (built, time_ms) = measure_ms(|| chain.build_block(template, batches));
    assert_eq!(built.applied.appended.iter().map(|deals| deals.entries.len()).sum::<usize>(), deal_count);
    chain.state = built.applied.state.clone();
    assert_eq!(chain.state.sum_credits(), chain.state.supply());
    (built, time_ms)
}

fn main() {
    // The generated volumes have no bytes with which to answer scheduled audits.
    let parameters = Parameters { audit_period_ms: 1 << 38, ..Parameters::production() };
    let mut chain = TestChain::new(parameters, OPERATOR_COUNT, 9_000);
    // Ledger time advances only while several operators produce blocks.
    let templates = [0, 1, 2].map(|index| chain.draw_ticket(derive_operator_id(index), None).unwrap());
    let block = chain.build_block(templates[0].clone(), Vec::new()).block;
    report_times("verify a header and its ticket", 101, || {
        measure_ms(|| verify_candidate(&chain.state, &block).unwrap()).1
    });

    let deals: Vec<_> = (0..64).map(|index| chain.build_deal(derive_account_id(index), b"file")).collect();
    let batch = Batch::Deals(chain.acknowledge_deals(0, deals.into_iter().map(|deal| chain.sign_deal(deal)).collect()));
    report_times("verify a batch of 64 deals", 21, || measure_ms(|| chain.verify_batch(batch.clone())).1);

    chain.state = build_state_with_full_volumes(&chain.genesis, 40_000);
    report_times("clone the state", 101, || measure_ms(|| chain.state.clone()).1);
    report_times("prove a volume", 101, || measure_ms(|| chain.state.prove_volume(7)).1);
    for (deal_count, block_count) in [(0, 21), (3_500, 101), (35_000, 101)] {
        let name = format!("apply a block of {deal_count} deals");
        report_times(&name, block_count, || measure_block(&mut chain, &templates, deal_count).1);
    }

    let idle_block = (0..100).map(|_| measure_block(&mut chain, &templates, 0).0).reduce(|_, next| next).unwrap().block;
    let snapshot = chain.state.encode_snapshot();
    report_times(&format!("encode a snapshot of {} bytes", snapshot.len()), 3, || {
        measure_ms(|| chain.state.encode_snapshot()).1
    });
    report_times("decode and verify the snapshot", 3, || {
        measure_ms(|| State::from_snapshot(&chain.genesis, idle_block.header(), &snapshot).unwrap()).1
    });

    let lost_ids: Vec<_> = (1..=OPERATOR_COUNT / 10).map(derive_operator_id).collect();
    let failed_state = chain.state.remove_lost_operators(&lost_ids).unwrap();
    report_times("assign the repairs for 60 lost operators", 3, || {
        chain.state = failed_state.clone();
        measure_block(&mut chain, &templates, 0).1
    });
    let survivors = chain.state.list_operators().filter(|operator| !operator.is_suspended);
    let mut backlogs_gib: Vec<_> = survivors.map(|operator| operator.usage.backlog_bytes >> 30).collect();
    backlogs_gib.sort_unstable();
    println!("repair backlog per survivor: {} to {} GiB", backlogs_gib[0], backlogs_gib[backlogs_gib.len() - 1]);
}
