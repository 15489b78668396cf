//! Tickets, witnesses, due times and header commitments.

use zinvault_ledger::Hash;
use zinvault_ledger::block::TicketKind;
use zinvault_ledger::error::{BatchError, BlockError};
use zinvault_ledger::header::Header;
use zinvault_ledger::lottery::list_witnesses;
use zinvault_ledger::test_utils::{TestChain, derive_account_id, derive_account_keyring, derive_operator_id};
use zinvault_ledger::transition::{BlockTemplate, apply_block};

use crate::support::*;

/// Returns a chain whose tip's parent appended 40 chunks, and a valid template with an upload ticket from them.
fn win_upload_ticket() -> (TestChain, BlockTemplate) {
    let mut chain = start_chain();
    let (_, holder_ids) = record_upload(&mut chain, 40 << 10);
    chain.produce_block(Vec::new());
    let mut templates = holder_ids.into_iter().filter_map(|id| chain.draw_ticket(id, chain.witness_tip(0)));
    let template = templates.find(|template| template.ticket.kind == TicketKind::Upload).unwrap();
    chain.clone().produce_block_from(template.clone(), Vec::new());
    (chain, template)
}

/// Edits a valid template, builds its block and returns the verdict.
fn reject_template(edit: impl FnOnce(&TestChain, &mut BlockTemplate)) -> BlockError {
    let (mut chain, mut template) = win_upload_ticket();
    let seal_batch = chain.record_ticket(&mut template).unwrap();
    edit(&chain, &mut template);
    let built = chain.build_block(template, vec![seal_batch]);
    apply_block(&chain.state, &built.block, &built.batches).unwrap_err()
}

#[test]
fn ticket_from_an_unrecorded_file_is_rejected() {
    let error = reject_template(|_, template| template.ticket.proof.deal.entry.file_id = Hash([1; 32]));
    assert_matches!(error, BlockError::UnrecordedFile { .. });
    assert_matches!(
        reject_template(|_, template| template.ticket.proof.position = 40),
        BlockError::UnrecordedFile { .. }
    );
    assert_matches!(reject_template(|_, template| template.ticket.volume_id = 999), BlockError::UnrecordedFile { .. });
}

#[test]
fn ticket_above_the_upload_limit_is_unlisted() {
    let error = reject_template(|chain, BlockTemplate { producer_id, ticket, .. }| {
        ticket.proof.position = 16;
        ticket.proof.chunk = chain.holdings.seal_chunk(producer_id, ticket.volume_id, 16, ticket.proof.chunk.salt);
    });
    assert_matches!(error, BlockError::UnlistedChunk { position: 16, .. });
}

#[test]
fn ticket_from_another_operators_copy_is_rejected() {
    let error = reject_template(|chain, BlockTemplate { producer_id, ticket, .. }| {
        let other_id =
            get_volume(chain, ticket.volume_id).holder_ids().into_iter().find(|id| id != producer_id).unwrap();
        let proof = &mut ticket.proof;
        proof.chunk = chain.holdings.seal_chunk(&other_id, ticket.volume_id, proof.position, proof.chunk.salt);
    });
    assert_matches!(error, BlockError::ForeignCopy { .. });
}

#[test]
fn ticket_for_another_tip_is_rejected() {
    let error = reject_template(|chain, BlockTemplate { producer_id, ticket, .. }| {
        let old_challenge = chain.state.latest_challenge();
        ticket.proof.chunk =
            chain.holdings.seal_chunk(producer_id, ticket.volume_id, ticket.proof.position, old_challenge);
    });
    assert_matches!(error, BlockError::WrongTip { .. });
}

#[test]
fn ticket_from_unsealed_bytes_is_rejected() {
    assert_matches!(
        reject_template(|_, template| template.ticket.proof.chunk.sealed[9] ^= 1),
        BlockError::NotSealed(_)
    );
}

#[test]
fn early_block_is_rejected() {
    let error = reject_template(|_, template| template.timestamp_ms -= 1);
    assert_matches!(error, BlockError::Early { timestamp_ms, due_ms } if timestamp_ms + 1 == due_ms);
}

#[test]
fn block_needs_the_scheduled_witness_of_its_parent() {
    assert_eq!(reject_template(|_, template| template.parent_witness = None), BlockError::Unwitnessed);
    for rank in [1, 7] {
        let error = reject_template(|_, template| template.parent_witness.as_mut().unwrap().rank = rank);
        assert_matches!(error, BlockError::BadWitness { .. });
    }
}

#[test]
fn upload_ticket_needs_its_seal_record() {
    let error = reject_template(|_, template| template.ticket.proof.replica_path[0] = Hash::ZERO);
    assert_matches!(error, BlockError::TicketNotRecorded { .. });

    let (mut chain, mut template) = win_upload_ticket();
    chain.record_ticket(&mut template);
    let built = chain.build_block(template, Vec::new());
    assert_matches!(apply_block(&chain.state, &built.block, &[]), Err(BlockError::TicketNotRecorded { .. }));
}

#[test]
fn every_header_field_is_checked() {
    let chain = start_chain();
    let built = chain.build_block(chain.run_lottery(), Vec::new());
    let reject_header = |edit: fn(&mut Header)| {
        let (mut block, mut header) = (built.block.clone(), built.block.header().clone());
        let keyring = chain.get_keyring(&header.producer_key);
        edit(&mut header);
        block.signed_header = header.sign(chain.state.network_id(), keyring);
        apply_block(&chain.state, &block, &[]).unwrap_err()
    };
    assert_matches!(reject_header(|header| header.height += 1), BlockError::WrongParent { .. });
    assert_matches!(reject_header(|header| header.parent_hash.0[0] ^= 1), BlockError::WrongParent { .. });
    assert_matches!(reject_header(|header| header.producer_id.0[0] ^= 1), BlockError::UnknownProducer { .. });
    assert_matches!(reject_header(|header| header.producer_key.0[0] ^= 1), BlockError::UnknownProducer { .. });
    assert_matches!(reject_header(|header| header.proofs_root.0[0] ^= 1), BlockError::BodyNotCommitted);
    assert_matches!(reject_header(|header| header.outcome_count += 1), BlockError::WrongOutcomeCount { .. });
    let assert_commitment = |name: &str, edit| {
        assert_matches!(reject_header(edit), BlockError::WrongCommitment { field, .. } if field == name);
    };
    assert_commitment("records_root", |header| header.records_root.0[0] ^= 1);
    assert_commitment("outcomes_root", |header| header.outcomes_root.0[0] ^= 1);
    assert_commitment("state_root", |header| header.state_root.0[0] ^= 1);
    assert_commitment("voter_set_hash", |header| header.voter_set_hash.0[0] ^= 1);
    assert_commitment("next_voter_set_hash", |header| header.next_voter_set_hash.0[0] ^= 1);
    assert_commitment("history_root", |header| header.history_root.0[0] ^= 1);

    let mut block = built.block.clone();
    block.signed_header.signature.0[0] ^= 1;
    assert_matches!(apply_block(&chain.state, &block, &[]), Err(BlockError::BadSignature));
}

#[test]
fn block_with_a_batch_that_does_not_apply_is_rejected() {
    let chain = start_chain();
    let deposit = chain.sign_deposit(derive_account_keyring(0).public_key(), 5, 2);
    let mut block = chain.build_block(chain.run_lottery(), vec![deposit.clone()]).block;
    assert_matches!(apply_block(&chain.state, &block, &[]), Err(BlockError::WrongBatches));

    block.batch_hashes.push(deposit.hash());
    let proofs_root = zinvault_ledger::block::compute_proofs_root(&block.ticket, &block.batch_hashes);
    let keyring = chain.get_keyring(&block.header().producer_key);
    block.signed_header = Header { proofs_root, ..block.header().clone() }.sign(chain.state.network_id(), keyring);
    assert_matches!(
        apply_block(&chain.state, &block, &[deposit.clone(), deposit]),
        Err(BlockError::Batch { index: 1, cause: BatchError::WrongNonce { .. } })
    );
}

#[test]
fn uploads_are_tickets_for_one_block_and_only_for_their_holders() {
    let mut chain = start_chain();
    let (_, holder_ids) = record_upload(&mut chain, 3_000);
    let count_upload_tickets = |chain: &TestChain, operator_id| -> u64 {
        let ranges = chain.state.list_ticket_ranges(&operator_id);
        ranges.iter().filter(|range| range.kind == TicketKind::Upload).map(|range| range.ticket_count()).sum()
    };
    assert_eq!(holder_ids.map(|id| count_upload_tickets(&chain, id)), [0; 3]);
    chain.produce_block(Vec::new());
    for operator_id in (0..7).map(derive_operator_id) {
        assert_eq!(count_upload_tickets(&chain, operator_id), if holder_ids.contains(&operator_id) { 3 } else { 0 });
    }
    chain.offline_ids.extend(holder_ids);
    chain.produce_block(Vec::new());
    assert_eq!(holder_ids.map(|id| count_upload_tickets(&chain, id)), [0; 3]);
}

#[test]
fn each_witness_rank_delays_the_due_time_by_one_timeout_before_version_5() {
    for (version, expected_delay_ms) in [(4, 800), (5, 0)] {
        let mut chain = start_chain_with(build_parameters().to_version(version), 7);
        chain.run_until(|state| state.is_idle());
        let template = chain.run_lottery();
        let compute_due_ms = |rank| chain.state.compute_due_ms(&template.producer_id, &template.ticket, rank).unwrap();
        assert_eq!(chain.state.compute_lottery_start_ms(0), chain.state.timestamp_ms() + 3_000);
        assert!(compute_due_ms(0) >= chain.state.timestamp_ms() + 3_000);
        assert_eq!(compute_due_ms(2), compute_due_ms(0) + expected_delay_ms);
    }
}

/// Three of seven operators get nine times the others' tickets in every block.
#[test]
fn junk_changes_neither_block_shares_nor_the_block_interval() {
    const BLOCK_COUNT: u64 = 600;
    let base = start_chain();
    let volume_id = base.find_writable_volume().unwrap();
    let (mut junk_win_count, mut total_delay_ms) = (0, 0);
    let template = base.run_lottery();
    for seed in 0..BLOCK_COUNT {
        let mut chain = base.clone();
        let batch = chain.build_upload(derive_account_id(0), volume_id, &generate_file(seed, 16 << 10));
        // Each parent gives its child another challenge.
        let parent = BlockTemplate { timestamp_ms: template.timestamp_ms + seed, ..template.clone() };
        chain.adopt_block(&chain.build_block(parent, vec![batch]).applied);
        chain.adopt_block(&chain.build_block(chain.run_lottery(), Vec::new()).applied);
        let winner = chain.run_lottery();
        junk_win_count += u64::from(get_volume(&chain, volume_id).holder_ids().contains(&winner.producer_id));
        total_delay_ms += winner.timestamp_ms - chain.state.timestamp_ms();
    }
    // Each tolerance is four standard deviations.
    assert!(junk_win_count.abs_diff(BLOCK_COUNT * 3 / 7) < 49, "{junk_win_count} wins");
    let pace = base.state.pace();
    let late_percent = 100 * (total_delay_ms - BLOCK_COUNT * pace.min_delay_ms) / (BLOCK_COUNT * pace.lottery_mean_ms);
    assert!(late_percent <= 10, "the mean delay is {late_percent}% of the lottery mean, expected 5%");
}

#[test]
fn witness_schedule_ranks_every_voter_in_proportion_to_weight() {
    let mut voters = TestChain::new(build_parameters(), 3, 0).genesis.build_voter_set();
    voters.voters[1].weight *= 8;
    let mut first_count = 0u32;
    for height in 0..2_000 {
        let mut ids: Vec<_> = list_witnesses(&Hash::ZERO, &voters, height).map(|voter| voter.operator_id).collect();
        first_count += u32::from(ids[0] == voters.voters[1].operator_id);
        ids.sort();
        assert!(ids.len() == 3 && ids.is_sorted_by(|left, right| left < right));
    }
    assert!(first_count.abs_diff(1_600) < 72, "{first_count}");
}
