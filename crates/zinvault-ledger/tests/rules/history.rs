//! The counts that prove a volume's history complete.

use zinvault_ledger::history::build_history_proofs;
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::parameters::Parameters;

use crate::support::*;

#[test]
fn keeper_that_omits_any_run_of_proofs_leaves_a_gap_around_each_omitted_event() {
    let parameters = build_parameters();
    let parameters = Parameters { audit_period_ms: 8 * parameters.time_unit_ms, audits_per_scan: 1, ..parameters };
    let mut chain = zinvault_ledger::test_utils::TestChain::new(parameters, 7, 4);
    let blocks = chain.run_until(|state| state.list_volumes().any(|volume| volume.history.event_count > 20));
    let volume = chain.state.list_volumes().max_by_key(|volume| volume.history.event_count).unwrap();
    let proofs: Vec<_> = (blocks.iter())
        .flat_map(|it| build_history_proofs(it.block.header().height, &it.applied.outcomes, |id| id == volume.id))
        .map(|(_, proof)| proof)
        .collect();
    assert_eq!(volume.history.find_gaps(&proofs), []);
    for (start, end) in (0..proofs.len()).flat_map(|start| (start + 1..=proofs.len()).map(move |end| (start, end))) {
        let gaps = volume.history.find_gaps(proofs[..start].iter().chain(&proofs[end..]));
        let events = proofs[start..end].iter().filter(|it| !matches!(it.outcome, Outcome::HistoryCounted { .. }));
        let heights = Vec::from_iter(events.map(|proof| proof.position.height));
        assert_eq!(gaps.iter().map(|gap| gap.missing_count).sum::<u64>(), heights.len() as u64);
        for gap in &gaps {
            let covered = heights.iter().filter(|height| (gap.first_height..=gap.last_height).contains(height));
            assert_eq!(covered.count() as u64, gap.missing_count, "{gap:?} for the heights {heights:?}");
        }
    }
    let [gap] = volume.history.find_gaps(&proofs[1..])[..] else { panic!("expected one gap") };
    assert!(gap.last_height < volume.history.last_height, "{gap:?} spans the whole history");
}

#[test]
fn last_outcome_of_a_removed_volume_counts_all_its_events() {
    let mut chain = start_chain_with(Parameters { retention_ms: 200_000, ..build_parameters() }, 7);
    let volume_id = chain.find_writable_volume().unwrap();
    let earlier_count = get_volume(&chain, volume_id).history.event_count;
    let upload = chain.build_upload(zinvault_ledger::test_utils::derive_account_id(0), volume_id, b"deed");
    let mut blocks = vec![chain.produce_block(vec![upload])];
    blocks.extend(chain.run_until(|state| state.get_volume(volume_id).is_none()));
    let proofs: Vec<_> = (blocks.iter())
        .flat_map(|it| build_history_proofs(it.block.header().height, &it.applied.outcomes, |id| id == volume_id))
        .map(|(_, proof)| proof)
        .collect();
    let count = proofs.last().unwrap().get_final_count().unwrap();
    for omitted_count in [0, 1] {
        let missing_count: u64 = count.find_gaps(&proofs[omitted_count..]).iter().map(|gap| gap.missing_count).sum();
        assert_eq!(missing_count, earlier_count + omitted_count as u64);
    }
}
