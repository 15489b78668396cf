//! A producer that colludes with its witness knows the next challenge while it chooses its block's contents.

use zinvault_ledger::Hash;
use zinvault_ledger::batch::VerifiedBatch;
use zinvault_ledger::block::TicketKind;
use zinvault_ledger::error::BlockError;
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::OperatorAction;
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::{TestChain, derive_account_id};
use zinvault_ledger::transition::{BlockTemplate, verify_candidate};

use crate::support::*;

/// Returns a template of the best refresh ticket, which needs no seal record in its block.
fn draw_refresh_template(chain: &TestChain) -> BlockTemplate {
    let templates = chain.state.list_operators().filter_map(|it| chain.draw_ticket(it.id, chain.witness_tip(0)));
    templates.filter(|it| it.ticket.kind == TicketKind::Refresh).min_by_key(|it| it.timestamp_ms).unwrap()
}

fn fork_chain(chain: &TestChain, template: &BlockTemplate, batches: Vec<VerifiedBatch>) -> TestChain {
    let (mut fork, batch_count) = (chain.clone(), batches.len());
    assert_eq!(fork.produce_block_from(template.clone(), batches).batches.len(), batch_count);
    fork
}

/// Asserts that each operator's best ticket in `variant` is one of its tickets in `plain`, with the same score.
fn assert_no_new_draw(plain: &TestChain, variant: &TestChain) {
    let witness = variant.witness_tip(0);
    assert_eq!(plain.compute_challenge(plain.witness_tip(0)), variant.compute_challenge(witness));
    for operator_id in plain.state.list_operators().map(|operator| operator.id) {
        let [plain_ranges, ranges] = [plain, variant].map(|chain| chain.state.list_ticket_ranges(&operator_id));
        assert!(ranges.iter().all(|range| plain_ranges.contains(range)), "{ranges:?}, expected {plain_ranges:?}");
        if let Some(BlockTemplate { ticket, .. }) = variant.draw_ticket(operator_id, witness) {
            let [expected, draw] = [plain, variant].map(|chain| chain.state.evaluate_ticket(&operator_id, &ticket));
            assert_eq!(draw.unwrap().score, expected.unwrap().score);
        }
    }
}

/// Returns a chain whose tip has added 16 chunks to a volume that its holders refresh.
fn append_to_refreshed_volume() -> (TestChain, VolumeId, [OperatorId; 3]) {
    let parameters = Parameters { time_unit_ms: 10_000, release_ms: 30_000, ..build_parameters() };
    let mut chain = start_chain_with(parameters, 9);
    let (volume_id, holder_ids) = save_upload(&mut chain, 8 << 10);
    let upload = chain.build_upload(derive_account_id(0), volume_id, &generate_file(99, 16 << 10));
    chain.produce_block(vec![upload]);
    (chain, volume_id, holder_ids)
}

/// Asserts that `variant` gives no new draw, and that it has voided the upload tickets that the holder has in `plain`.
fn assert_upload_tickets_are_voided(plain: &TestChain, variant: &TestChain, holder_id: OperatorId) {
    assert_no_new_draw(plain, variant);
    let template = plain.draw_ticket(holder_id, plain.witness_tip(0)).unwrap();
    assert_eq!(template.ticket.kind, TicketKind::Upload);
    let template = BlockTemplate { parent_witness: variant.witness_tip(0), ..template };
    assert_matches!(
        verify_candidate(&variant.state, &variant.build_block(template, Vec::new()).block),
        Err(BlockError::UnlistedChunk { .. } | BlockError::UnrecordedFile { .. })
    );
}

fn find_upload_winner(chain: &TestChain, holder_ids: [OperatorId; 3]) -> OperatorId {
    let draw_kind = |id: &OperatorId| chain.draw_ticket(*id, chain.witness_tip(0)).unwrap().ticket.kind;
    holder_ids.into_iter().find(|id| draw_kind(id) == TicketKind::Upload).unwrap()
}

#[test]
fn early_seal_record_voids_upload_tickets_without_a_new_draw() {
    let (chain, _, holder_ids) = append_to_refreshed_volume();
    let template = draw_refresh_template(&chain);
    let plain = fork_chain(&chain, &template, Vec::new());
    let (holder_id, mut sealer) = (find_upload_winner(&plain, holder_ids), chain.clone());
    let records = sealer.seal_volumes(&holder_id, Hash::ZERO);
    let variant = fork_chain(&sealer, &template, vec![sealer.sign_seals(holder_id, records)]);
    assert_upload_tickets_are_voided(&plain, &variant, holder_id);
}

#[test]
fn release_of_the_parents_deals_voids_upload_tickets_without_a_new_draw() {
    let (chain, volume_id, holder_ids) = append_to_refreshed_volume();
    let (template, timestamp_ms) = (draw_refresh_template(&chain), chain.state.timestamp_ms());
    let action = OperatorAction::ReportFailedSealer { volume_id, sealer_id: holder_ids[0], timestamp_ms };
    let reports = holder_ids[1..].iter().map(|id| chain.sign_operator_action(*id, action.clone())).collect();
    let [plain, variant] = [Vec::new(), reports].map(|batches| fork_chain(&chain, &template, batches));
    assert!(get_volume(&variant, volume_id).is_truncated);
    assert_upload_tickets_are_voided(&plain, &variant, find_upload_winner(&plain, holder_ids));
}

#[test]
fn loss_report_ends_a_refresh_job_only_after_the_next_draw() {
    let (chain, volume_id, [holder_id, ..]) = append_to_refreshed_volume();
    let replica_root = get_replica(&chain, volume_id, holder_id).version.replica_root;
    let report = chain.sign_operator_action(holder_id, OperatorAction::ReportLoss { volume_id, replica_root });
    let template = draw_refresh_template(&chain);
    let [plain, mut variant] = [Vec::new(), vec![report]].map(|batches| fork_chain(&chain, &template, batches));
    assert_no_new_draw(&plain, &variant);
    assert!(get_operator(&variant, holder_id).refresh.is_some());
    variant.produce_block_from(draw_refresh_template(&variant), Vec::new());
    assert_eq!(get_operator(&variant, holder_id).refresh, None);
}

#[test]
fn timestamp_ends_a_refresh_job_only_after_the_next_draw() {
    let mut chain = start_chain_with(Parameters { refresh_min_ms: 30_000, ..build_parameters() }, 4);
    let (_, [holder_id, ..]) = save_upload(&mut chain, 7 << 10);
    let job = get_operator(&chain, holder_id).refresh.unwrap();
    loop {
        chain.mark_busy();
        let early = chain.run_lottery();
        let late = BlockTemplate { timestamp_ms: early.timestamp_ms + 2_000, ..early.clone() };
        let [plain, variant] = [early, late].map(|template| fork_chain(&chain, &template, Vec::new()));
        assert_no_new_draw(&plain, &variant);
        assert!(!job.is_finished(&plain.state), "no timestamp has decided whether the job ends");
        if job.is_finished(&variant.state) {
            return;
        }
        chain = plain;
    }
}

#[test]
fn snapshot_keeps_the_schedule_and_an_upgrade_starts_it_with_work_in_flight() {
    let mut chain = start_chain_with(build_parameters().to_version(4), 7);
    let (volume_id, holder_ids) = record_upload(&mut chain, 3_000);
    chain.activate_next_version();
    let upload = chain.build_upload(derive_account_id(0), volume_id, &generate_file(99, 3_000));
    chain.produce_block(vec![upload]);
    let built = chain.produce_block(Vec::new());
    let restored = State::from_snapshot(&chain.genesis, built.block.header(), &chain.state.encode_snapshot()).unwrap();
    for holder_id in holder_ids {
        let range = restored.list_ticket_ranges(&holder_id).swap_remove(0);
        assert_eq!((range.kind, range.positions), (TicketKind::Upload, 3..6));
    }
    chain.run_until(|state| state.get_volume(volume_id).unwrap().saved_prefix.deal_count == 2);
}

#[test]
fn neither_the_deals_nor_the_timestamp_of_a_block_change_the_tickets_for_its_child() {
    let mut chain = TestChain::new(Parameters { seal_rounds: 1, ..Parameters::production() }, 7, 1);
    let volume_id = chain.find_writable_volume().unwrap();
    let [first, second, third] =
        [1, 2, 3].map(|byte| chain.build_upload(derive_account_id(0), volume_id, &[byte; 400_000]));
    chain.run_block(vec![first]);
    chain.run_until(|state| state.list_operators().any(|operator| operator.refresh.is_some()));
    let holder_id = chain.state.get_volume(volume_id).unwrap().holder_ids()[0];
    chain.produce_block(vec![second]);
    let template = chain.run_lottery();
    let list_ranges = |delay_ms, batches| {
        let variant = BlockTemplate { timestamp_ms: template.timestamp_ms + delay_ms, ..template.clone() };
        chain.build_block(variant, batches).applied.state.list_ticket_ranges(&holder_id)
    };
    let ranges = list_ranges(0, Vec::new());
    assert_eq!(Vec::from_iter(ranges.iter().map(|range| range.kind)), [TicketKind::Upload, TicketKind::Refresh]);
    assert_eq!(list_ranges(2_000, vec![third]), ranges);
}

#[test]
fn upload_target_is_the_prefix_of_the_tickets_although_a_large_file_splits_the_deals_of_the_tip() {
    let mut chain = TestChain::new(Parameters { seal_rounds: 1, ..Parameters::production() }, 7, 1);
    let volume_id = chain.find_writable_volume().unwrap();
    let [first, small, large] =
        [3_000, 4_000, (4 << 20) + 1].map(|size| chain.build_upload(derive_account_id(0), volume_id, &vec![1; size]));
    chain.produce_block(vec![first]);
    chain.produce_block(vec![small, large]);
    let volume = get_volume(&chain, volume_id);
    assert_eq!(volume.appends.len(), 3);
    let range = chain.state.list_ticket_ranges(&volume.holder_ids()[0]).swap_remove(0);
    assert_eq!((range.kind, range.prefix), (TicketKind::Upload, chain.state.get_upload_target(volume)));
}
