//! When a witness signs, and when a producer issues its candidate.

use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::block::MAX_BODY_LENGTH;
use zinvault_ledger::ids::Height;
use zinvault_ledger::lottery::list_witnesses;
use zinvault_ledger::records::{AccountAction, AuditAnswer, AuditDemand, OperatorAction};
use zinvault_ledger::test_utils::{
    TestChain, derive_account_id, derive_operator_id, derive_operator_keyring, trust_audit_answer,
};
use zinvault_ledger::transition::{ANSWER_RESERVE_BYTES, BuiltBlock};
use zinvault_seal::Hash;

use super::probe::{Probe, build_candidate_message, build_delayed_block, witness_block};
use super::{OPERATOR_COUNT, WITNESS_TIMEOUT_MS, start_chain};
use crate::{Action, JournalRecord, LocalTicket, Message, StoreWrite, Verdict};

/// Starts the engine of the witness of `rank` at `height`, which the voters of the tip's child must cover.
pub(super) fn start_witness(chain: &TestChain, height: Height, rank: usize) -> Probe {
    let voter = list_witnesses(chain.state.network_id(), chain.state.child_voters(), height).nth(rank).unwrap();
    Probe::start(chain, vec![chain.get_keyring(&voter.signing_key).clone()])
}

/// Returns the blocks for which a proof has left, and checks that the block and the mark were durable before.
pub(super) fn take_witnessed_hashes(probe: &mut Probe) -> Vec<Hash> {
    let (mut journal_hashes, mut durable_hashes, mut witnessed_hashes) = (Vec::new(), Vec::new(), Vec::new());
    let mut marked_height = 0;
    for action in probe.take_actions() {
        match action {
            Action::Persist(StoreWrite::Journal(JournalRecord::Block(stored))) => {
                journal_hashes.push(stored.block.compute_hash())
            }
            Action::PersistMark(mark) => {
                (durable_hashes, marked_height) = (journal_hashes.clone(), mark.witness_height)
            }
            Action::Publish(Message::Block { block, .. })
            | Action::Send { message: Message::Block { block, .. }, .. } => {
                assert!(durable_hashes.contains(&block.compute_hash()) && marked_height >= block.header().height);
                witnessed_hashes.push(block.compute_hash());
            }
            _ => {}
        }
    }
    witnessed_hashes.dedup();
    witnessed_hashes
}

fn deliver_candidate(probe: &mut Probe, built: &BuiltBlock) -> Verdict {
    probe.advance_to(built.block.header().timestamp_ms);
    probe.deliver_message(&build_candidate_message(built))
}

#[test]
fn witness_signs_one_candidate_when_its_rank_is_due() {
    let chain = start_chain();
    let mut probe = start_witness(&chain, 1, 2);
    let first = build_delayed_block(&chain, 0);
    deliver_candidate(&mut probe, &first);
    probe.advance_to(probe.now_ms + 2 * WITNESS_TIMEOUT_MS - 1);
    assert_eq!(take_witnessed_hashes(&mut probe), []);
    probe.advance_to(probe.now_ms + 1);
    assert_eq!(take_witnessed_hashes(&mut probe), [first.block.compute_hash()]);

    deliver_candidate(&mut probe, &build_delayed_block(&chain, 1_000));
    probe.advance_to(probe.now_ms + 10_000);
    assert_eq!(take_witnessed_hashes(&mut probe), []);
}

#[test]
fn lagging_witness_waits_longer_for_the_rank_before_it() {
    let chain = start_chain();
    let mut probe = start_witness(&chain, 1, 1);
    let built = build_delayed_block(&chain, 0);
    deliver_candidate(&mut probe, &built);
    probe.engine.record_queue_delay(probe.now_ms, 100);
    assert_eq!(probe.engine.build_view().queue_delay_ms, 50);
    probe.advance_to(probe.now_ms + 2 * WITNESS_TIMEOUT_MS - 1);
    assert_eq!(take_witnessed_hashes(&mut probe), []);
    probe.advance_to(probe.now_ms + 1);
    assert_eq!(take_witnessed_hashes(&mut probe), [built.block.compute_hash()]);
}

#[test]
fn candidate_that_overtakes_its_parent_is_signed_when_the_parent_arrives() {
    let mut chain = start_chain();
    let mut probe = start_witness(&chain, 2, 0);
    let parent = chain.produce_block(Vec::new());
    let child = build_delayed_block(&chain, 0);
    assert_eq!(deliver_candidate(&mut probe, &child), Verdict::Ignore);
    let is_own_rank =
        |rank| probe.engine.chain.is_own_witness(chain.state.voters(), 1, &witness_block(&chain, &parent, rank));
    let rank = u16::from(is_own_rank(0));
    probe.deliver_block(&chain, &parent, rank);
    probe.advance_to(probe.now_ms + WITNESS_TIMEOUT_MS);
    assert_eq!(take_witnessed_hashes(&mut probe), [child.block.compute_hash()]);
}

#[test]
fn restored_postdated_block_of_another_witness_does_not_prevent_signing() {
    let chain = start_chain();
    let mut probe = start_witness(&chain, 1, 0);
    let postdated = build_delayed_block(&chain, 86_400_000);
    let witness = witness_block(&chain, &postdated, 3);
    probe.deliver_message(&Message::Block { block: postdated.block.into(), witness });
    probe.restart_with_journal(usize::MAX);
    let built = build_delayed_block(&chain, 0);
    deliver_candidate(&mut probe, &built);
    assert_eq!(take_witnessed_hashes(&mut probe), [built.block.compute_hash()]);
}

#[test]
fn signature_that_only_the_journal_has_is_marked_before_any_message_leaves() {
    let chain = start_chain();
    // The process dies after the block's record, or after the signer's record that follows it.
    for record_count in [1, 2] {
        let mut probe = start_witness(&chain, 1, 0);
        deliver_candidate(&mut probe, &build_delayed_block(&chain, 0));
        probe.restart_with_journal(record_count);
        let actions = probe.take_actions();
        assert!(
            matches!(&actions[..], [Action::Persist(_), Action::PersistMark(mark), ..] if mark.witness_height == 1)
        );
        assert!(probe.engine.chain.tree.root().has_signed_child);
    }
}

#[test]
fn witness_does_not_sign_after_a_lower_rank_has() {
    let chain = start_chain();
    let mut probe = start_witness(&chain, 1, 1);
    let built = build_delayed_block(&chain, 0);
    deliver_candidate(&mut probe, &built);
    probe.deliver_block(&chain, &built, 0);
    probe.advance_to(probe.now_ms + 10_000);
    assert_eq!(take_witnessed_hashes(&mut probe), []);
}

#[test]
fn witness_refuses_distant_timestamps_and_signs_no_candidate_before_its_timestamp() {
    let chain = start_chain();
    let mut probe = start_witness(&chain, 1, 0);
    let [backdated, early, postdated] = [0, 10_000, 20_000].map(|delay_ms| build_delayed_block(&chain, delay_ms));
    probe.advance_to(early.block.header().timestamp_ms - 300);
    let verdicts = [&backdated, &postdated, &early].map(|built| probe.deliver_message(&build_candidate_message(built)));
    assert_eq!(verdicts, [Verdict::Ignore, Verdict::Ignore, Verdict::Accept]);
    probe.advance_to(probe.now_ms + 299);
    assert_eq!(take_witnessed_hashes(&mut probe), []);
    probe.advance_to(probe.now_ms + 1);
    assert_eq!(take_witnessed_hashes(&mut probe), [early.block.compute_hash()]);
}

#[test]
fn postdated_candidate_does_not_make_a_producer_yield() {
    let chain = start_chain();
    let mut templates: Vec<_> =
        (0..OPERATOR_COUNT).map(|index| (index, chain.draw_ticket(derive_operator_id(index), None).unwrap())).collect();
    templates.sort_by_key(|(_, template)| template.timestamp_ms);
    let ((index, winner), (_, runner_up)) = (templates[0].clone(), templates[1].clone());
    let mut probe = Probe::start(&chain, vec![derive_operator_keyring(index)]);
    let parent_hash = chain.state.tip_hash();
    probe.engine.submit_ticket(
        probe.now_ms,
        LocalTicket { parent_hash, challenge: parent_hash, proof: winner.ticket, seal_batch: None },
    );
    probe.advance_to(winner.timestamp_ms - 1);
    assert_eq!(
        probe.deliver_message(&build_candidate_message(&chain.build_block(runner_up, Vec::new()))),
        Verdict::Accept
    );
    let is_candidate = |action: &Action| matches!(action, Action::Publish(Message::Candidate { .. }));
    assert!(!probe.take_actions().iter().any(is_candidate));
    probe.advance_to(winner.timestamp_ms);
    assert!(probe.take_actions().iter().any(is_candidate));
}

/// Produces empty blocks until the deadline of `answer` is near.
fn approach_deadline(chain: &mut TestChain, answer: &VerifiedBatch) -> Vec<BuiltBlock> {
    let deadline_ms = chain.state.find_answer_deadline_ms(answer.batch()).unwrap();
    let end_ms = deadline_ms - 2 * chain.genesis.parameters.idle_interval_ms();
    std::iter::from_fn(|| (chain.state.ledger_time_ms() < end_ms).then(|| chain.produce_block(Vec::new()))).collect()
}

/// Starts the first witness of the next block, with all of `blocks` final.
pub(super) fn start_witness_above(chain: &TestChain, blocks: &[BuiltBlock]) -> Probe {
    let mut probe = start_witness(chain, chain.state.height() + 1, 0);
    // The blocks below carry proofs that the test made with this witness's key.
    probe.engine.mark.witness_height = chain.state.height();
    for built in blocks {
        built.batches.iter().for_each(|batch| drop(probe.deliver_message(&Message::Batch(batch.to_shared()))));
        probe.deliver_block(chain, built, 0);
        probe.deliver_certificate(chain, built);
    }
    probe
}

#[test]
fn witness_refuses_a_candidate_that_omits_a_long_gossiped_answer_near_its_deadline() {
    let mut chain = start_chain();
    let (account_id, volume_id) = (derive_account_id(0), chain.find_writable_volume().unwrap());
    let upload = chain.build_upload(account_id, volume_id, b"a court filing");
    let mut blocks = vec![chain.run_block(vec![upload])];
    blocks.extend(chain.run_until(|state| state.get_volume(volume_id).unwrap().saved_prefix.deal_count == 1));
    let [holder_id, ..] = chain.state.get_volume(volume_id).unwrap().holder_ids();
    let demand = AccountAction::DemandAudit(AuditDemand { volume_id, holder_id, positions: Vec::new() });
    blocks.push(chain.produce_block(vec![chain.sign_account_action(account_id, demand)]));
    let answer = chain.perform_duties(holder_id, Hash::ZERO).remove(0);
    blocks.extend(approach_deadline(&mut chain, &answer));

    for (gossip_age_ms, is_refused) in [(0, false), (2_000, true)] {
        let mut probe = start_witness_above(&chain, &blocks);
        let censoring = build_delayed_block(&chain, 2_000);
        probe.advance_to(censoring.block.header().timestamp_ms - gossip_age_ms);
        assert_eq!(probe.deliver_message(&Message::Batch(answer.to_shared())), Verdict::Accept);
        deliver_candidate(&mut probe, &censoring);
        let mut template = chain.run_lottery();
        template.timestamp_ms = probe.now_ms + WITNESS_TIMEOUT_MS;
        let complete = chain.build_block(template, vec![answer.clone()]);
        deliver_candidate(&mut probe, &complete);
        let expected = if is_refused { complete } else { censoring };
        assert_eq!(take_witnessed_hashes(&mut probe), [expected.block.compute_hash()]);
    }

    // An answer that no producer includes must not stop the chain.
    let mut probe = start_witness_above(&chain, &blocks);
    probe.advance_to(chain.run_lottery().timestamp_ms);
    probe.deliver_message(&Message::Batch(answer.to_shared()));
    for (stall_ms, expected_count) in [(0, 0), (2 * chain.genesis.parameters.idle_interval_ms(), 1)] {
        deliver_candidate(&mut probe, &build_delayed_block(&chain, 2_000 + stall_ms));
        assert_eq!(take_witnessed_hashes(&mut probe).len(), expected_count);
    }
}

#[test]
fn urgent_answers_above_the_block_limit_stop_neither_deals_nor_the_witness() {
    let mut chain = start_chain();
    let mut blocks = vec![chain.run_block(Vec::new()), chain.run_block(Vec::new())];
    let operator_ids: Vec<_> = (0..OPERATOR_COUNT).map(derive_operator_id).collect();
    let mut demands = Vec::new();
    for &holder_id in &operator_ids {
        for volume in chain.state.list_operator_volumes(&holder_id) {
            let demand =
                OperatorAction::DemandAudit(AuditDemand { volume_id: volume.id, holder_id, positions: Vec::new() });
            let demander_ids = operator_ids.iter().filter(|&&id| id != holder_id);
            demands.extend(demander_ids.map(|&id| chain.sign_operator_action(id, demand.clone())));
        }
    }
    blocks.push(chain.produce_block(demands));
    let mut padded_proof = blocks[0].block.ticket.proof.clone();
    padded_proof.replica_path = vec![Hash::ZERO; 31_000];
    let mut answers = Vec::new();
    for holder_id in &operator_ids {
        for (volume_id, obligation) in chain.state.list_obligations(holder_id).take(6) {
            let answer = AuditAnswer {
                volume_id,
                obligation_id: obligation.id,
                samples: vec![padded_proof.clone()],
                hits: Vec::new(),
            };
            answers
                .push(trust_audit_answer(chain.sign_operator_action(*holder_id, OperatorAction::AnswerAudit(answer))));
        }
    }
    let answer_length = answers[0].encoded_length();
    assert!(answers.len() * answer_length > MAX_BODY_LENGTH);
    blocks.extend(approach_deadline(&mut chain, &answers[0]));
    // Repeated deals are skipped. They make the batches larger than the room that answers alone would leave.
    let uploads = [b"first", b"other"].map(|content| {
        let deal = chain.build_deal(derive_account_id(0), content);
        let batch = chain.acknowledge_deals(chain.find_writable_volume().unwrap(), vec![chain.sign_deal(deal); 4_000]);
        VerifiedBatch::assume_verified(Batch::Deals(batch))
    });
    assert!(2 * uploads[0].encoded_length() > answer_length);

    let mut probe = start_witness_above(&chain, &blocks);
    let mut template = chain.run_lottery();
    probe.advance_to(template.timestamp_ms);
    template.timestamp_ms += 2_000;
    let other_record = chain.sign_operator_action(operator_ids[0], OperatorAction::SetDiskFull(true));
    let batches: Vec<_> = [other_record.clone()].into_iter().chain(answers).chain(uploads.clone()).collect();
    batches.iter().for_each(|batch| drop(probe.engine.handle_gossiped_batch(probe.now_ms, batch.clone())));
    let candidate = chain.build_block(template, batches);
    let other_index = candidate.batches.iter().position(|batch| *batch == other_record).unwrap();
    assert!(other_index * answer_length >= ANSWER_RESERVE_BYTES);
    assert!(!candidate.skipped.is_empty() && uploads.iter().all(|upload| candidate.batches.contains(upload)));
    deliver_candidate(&mut probe, &candidate);
    assert_eq!(take_witnessed_hashes(&mut probe), [candidate.block.compute_hash()]);
}
