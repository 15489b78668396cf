//! Refresh work, and the ways in which a chain could run out of tickets or voters.

use zinvault_ledger::block::TicketKind;
use zinvault_ledger::error::BlockError;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::OperatorAction;
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::*;
use zinvault_ledger::transition::{BlockTemplate, verify_candidate};

use crate::support::*;

fn count_voters_with_tickets(state: &State) -> usize {
    state.child_voters().voters.iter().filter(|voter| !state.list_ticket_ranges(&voter.operator_id).is_empty()).count()
}

/// Saves a file in an open volume, and runs until the founding file's term has ended.
fn outlive_founding_file(parameters: fn(Parameters) -> Parameters) -> TestChain {
    let mut chain = start_chain_with(parameters(Parameters { retention_ms: 60_000, ..build_parameters() }), 4);
    run_for_intervals(&mut chain, 20);
    let (volume_id, _) = save_upload(&mut chain, 3_000);
    chain.run_until(|state| state.timestamp_ms() >= GENESIS_TIMESTAMP_MS + 60_000);
    assert!(get_volume(&chain, volume_id).is_open());
    chain
}

#[test]
fn expiry_of_the_founding_file_halts_version_1_and_not_its_migrated_state() {
    let chain = outlive_founding_file(|parameters| parameters.to_version1());
    assert_eq!([&chain.state, &chain.state.migrate()].map(count_voters_with_tickets), [0, 4]);
}

#[test]
fn chain_outlives_the_founding_file_and_then_every_client_file() {
    let mut chain = outlive_founding_file(|parameters| parameters);
    let has_no_client_file =
        |state: &State| state.list_volumes().all(|it| it.is_founding() || it.prefix.deal_count == 0);
    let blocks = chain.run_until(has_no_client_file);
    assert!(blocks.iter().all(|built| count_voters_with_tickets(&built.applied.state) == 4));
    assert_eq!(get_volume(&chain, 0).count_good_copies(), 3);
    save_upload(&mut chain, 3_000);
    assert!(!has_no_client_file(&chain.state));
}

#[test]
#[should_panic(expected = "known issue: paid junk gives tickets")]
fn paid_random_bytes_give_no_tickets() {
    let mut chain = start_chain_with(build_parameters(), 4);
    let volume_id = chain.find_writable_volume().unwrap();
    let [holder_id, ..] = get_volume(&chain, volume_id).holder_ids();
    let mut junk = [0; 3_000];
    blake3::Hasher::new().finalize_xof().fill(&mut junk);
    let upload = chain.build_upload(derive_account_id(0), volume_id, &junk);
    include_batch(&mut chain, upload);
    chain.produce_block(Vec::new());
    let has_ticket = chain.state.list_ticket_ranges(&holder_id).iter().any(|range| range.volume_id == volume_id);
    assert!(!has_ticket, "known issue: paid junk gives tickets");
}

#[test]
#[should_panic(expected = "known issue: the founding file wins blocks after its term")]
fn no_block_is_won_while_no_paid_file_is_stored() {
    let mut chain = start_chain_with(Parameters { retention_ms: 60_000, ..build_parameters() }, 4);
    chain.run_until(|state| state.timestamp_ms() >= GENESIS_TIMESTAMP_MS + 60_000);
    assert_eq!(count_voters_with_tickets(&chain.state), 0, "known issue: the founding file wins blocks after its term");
}

#[test]
fn outage_of_the_only_file_is_recorded_after_the_term_of_the_founding_file() {
    let mut chain = start_chain_with(Parameters { retention_ms: 300_000, ..build_parameters() }, 10);
    chain.run_until(|state| state.timestamp_ms() >= GENESIS_TIMESTAMP_MS + 200_000);
    let (_, holder_ids) = save_upload(&mut chain, 3_000);
    chain.run_until(|state| state.timestamp_ms() >= GENESIS_TIMESTAMP_MS + 300_000);
    chain.offline_ids.extend(holder_ids);
    let sender_id = chain.state.list_operators().find(|operator| !holder_ids.contains(&operator.id)).unwrap().id;
    chain.run_block(vec![sign_heartbeat_requests(&chain, sender_id, &holder_ids)]);
    assert!(holder_ids.iter().all(|id| get_operator(&chain, *id).must_resume()));
}

#[test]
fn founding_file_gives_no_tickets_from_the_block_after_the_one_that_saves_a_client_file() {
    let mut chain = start_chain_with(build_parameters(), 3);
    let (volume_id, [holder_id, ..]) = record_upload(&mut chain, 3_000);
    chain.run_until(|state| state.get_volume(volume_id).unwrap().saved_prefix.deal_count == 1);
    chain.produce_block(Vec::new());
    for built in run_for_intervals(&mut chain, 100) {
        assert_eq!((built.block.ticket.kind, built.block.ticket.volume_id), (TicketKind::Refresh, volume_id));
    }
    assert!(!get_operator(&chain, holder_id).refresh.unwrap().renews_copy(&chain.state));
}

#[test]
fn voter_that_has_lost_its_window_wins_late_with_the_founding_file_until_it_reports_the_loss() {
    let mut chain = start_chain_with(build_parameters(), 3);
    let (volume_id, [producer_id, ..]) = save_upload(&mut chain, 3_000);
    let parent_witness = chain.witness_tip(0);
    let ticket = chain.state.seal_founding_ticket(&producer_id, chain.compute_challenge(parent_witness)).unwrap();
    let due_ms = chain.state.compute_due_ms(&producer_id, &ticket, 0).unwrap();
    let template = BlockTemplate { parent_witness, timestamp_ms: due_ms, producer_id, ticket, activation: None };

    let timestamp_ms = chain.state.timestamp_ms() + chain.state.parameters().idle_delay_ms;
    let early = chain.build_block(BlockTemplate { timestamp_ms, ..template.clone() }, Vec::new());
    assert_matches!(verify_candidate(&chain.state, &early.block), Err(BlockError::Early { .. }));
    assert!(chain.state.is_fallback_ticket(&producer_id, &template.ticket));

    let replica_root = get_replica(&chain, volume_id, producer_id).version.replica_root;
    let report = chain.sign_operator_action(producer_id, OperatorAction::ReportLoss { volume_id, replica_root });
    chain.produce_block_from(template.clone(), vec![report]);
    chain.produce_block(Vec::new());
    assert!(!chain.state.is_fallback_ticket(&producer_id, &template.ticket));
}

#[test]
fn unrepairable_copies_of_dead_operators_stop_giving_weight() {
    let mut chain = start_chain_with(Parameters { audit_period_ms: 60_000, ..build_parameters() }, 3);
    let (_, [dead_id, live_id, _]) = save_upload(&mut chain, 3_000);
    chain.offline_ids.insert(dead_id);
    chain.run_block(vec![sign_heartbeat_requests(&chain, live_id, &[dead_id])]);
    let founder_weight = chain.state.parameters().compute_founder_weight();
    run_for_intervals(&mut chain, 70);
    assert!(get_weight(&chain.state, dead_id) > founder_weight);
    run_for_intervals(&mut chain, 70);
    assert!(has_copies(&chain.state, dead_id) && get_weight(&chain.state, dead_id) <= founder_weight);
}

#[test]
fn refresh_windows_wrap_and_a_finished_refresh_does_not_end_the_idle() {
    let parameters =
        Parameters { refresh_min_ms: 30_000, refresh_window_chunks: 1, volume_bytes: 4 << 10, ..build_parameters() };
    let mut chain = start_chain_with(parameters, 4);
    let (_, [operator_id, ..]) = save_upload(&mut chain, 4 << 10);
    let job = get_operator(&chain, operator_id).refresh.unwrap();
    let blocks = chain.run_until(|state| job.is_finished(state));
    let positions: Vec<_> = blocks.iter().flat_map(|built| job.get_window(&built.applied.state)).collect();
    assert!(positions.len() > 4 && positions.windows(2).all(|pair| pair[1] == (pair[0] + 1) % 4), "{positions:?}");
    chain.produce_block(Vec::new());
    assert_eq!(get_operator(&chain, operator_id).refresh.unwrap().start_height, chain.state.height());
    assert!(job.renews_copy(&chain.state));

    let (volume, salt) = (get_volume(&chain, job.volume_id).clone(), chain.state.latest_challenge());
    let chunks = (0..4).map(|position| chain.holdings.seal_chunk(&operator_id, volume.id, position, salt)).collect();
    let record = chain.holdings.store_copy(&operator_id, &volume, chunks);
    let batch = chain.sign_seals(operator_id, vec![record]);
    include_batch(&mut chain, batch);
    assert_eq!(get_replica(&chain, volume.id, operator_id).version, record.to_version());
    assert!(chain.state.is_idle());
}
