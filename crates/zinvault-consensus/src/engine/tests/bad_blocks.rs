//! An observer, which has never seen a file's bytes, rejects each kind of bad block with its own error.

use std::sync::Arc;

use zinvault_ledger::block::{TicketKind, TicketProof};
use zinvault_ledger::error::BlockError;
use zinvault_ledger::header::WitnessProof;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::test_utils::{TestChain, derive_account_id};
use zinvault_ledger::transition::BlockTemplate;
use zinvault_seal::Hash;

use super::OPERATOR_COUNT;
use super::probe::{Probe, build_candidate_message, get_block_ref, witness_block};
use crate::{Message, MessageError, Verdict};

const UPLOAD_TICKET_LIMIT: u64 = 16;

/// Returns a chain and an observer whose tip's parent records an upload, and a valid template with a ticket from that upload.
fn win_upload_ticket() -> (TestChain, Probe, BlockTemplate) {
    let mut chain =
        TestChain::new(Parameters { upload_ticket_limit: UPLOAD_TICKET_LIMIT, ..Parameters::dev() }, OPERATOR_COUNT, 1);
    let mut probe = Probe::start(&chain, Vec::new());
    let volume_id = chain.find_writable_volume().unwrap();
    let upload = chain.build_upload(derive_account_id(0), volume_id, &[7; 20 << 10]);
    probe.deliver_message(&Message::Batch(upload.to_shared()));
    let built = chain.produce_block(vec![upload]);
    probe.deliver_block(&chain, &built, 0);
    let built = chain.produce_block(Vec::new());
    probe.deliver_block(&chain, &built, 0);
    let holder_ids = chain.state.get_volume(volume_id).unwrap().holder_ids();
    let mut templates = holder_ids.into_iter().filter_map(|id| chain.draw_ticket(id, chain.witness_tip(0)));
    let template = templates.find(|template| template.ticket.kind == TicketKind::Upload).unwrap();
    (chain, probe, template)
}

#[test]
fn each_bad_ticket_has_its_own_error() {
    let (mut chain, mut probe, mut valid) = win_upload_ticket();
    let seal_batch = chain.record_ticket(&mut valid).unwrap();
    probe.deliver_message(&Message::Batch(seal_batch.to_shared()));
    let (producer_id, TicketProof { volume_id, proof, .. }) = (valid.producer_id, valid.ticket.clone());
    let (position, salt) = (proof.position, proof.chunk.salt);
    let mut reject_block = |edit: &dyn Fn(&mut BlockTemplate)| {
        let mut template = valid.clone();
        edit(&mut template);
        let built = chain.build_block(template, vec![seal_batch.clone()]);
        let verdict = probe.deliver_block(&chain, &built, 0);
        assert_eq!(probe.deliver_message(&build_candidate_message(&built)), verdict);
        assert_eq!(probe.get_tip().height, 2);
        let Verdict::Reject(MessageError::Block(error)) = verdict else { panic!("the verdict is {verdict:?}") };
        error
    };

    let error = reject_block(&|template| template.ticket.proof.deal.entry.file_id = Hash([1; 32]));
    assert!(matches!(error, BlockError::UnrecordedFile { .. }), "{error}");
    let error = reject_block(&|template| template.ticket.proof.chunk.sealed.fill(7));
    assert!(matches!(error, BlockError::NotSealed(_)), "{error}");
    let error = reject_block(&|template| template.timestamp_ms -= 1);
    assert!(matches!(error, BlockError::Early { .. }), "{error}");
    assert_eq!(reject_block(&|template| template.parent_witness = None), BlockError::Unwitnessed);

    let holder_ids = chain.state.get_volume(volume_id).unwrap().holder_ids();
    let operator_id = holder_ids.into_iter().find(|id| *id != producer_id).unwrap();
    let old_salt = chain.state.latest_challenge();
    for (sealer_id, position, salt, expected) in [
        (
            producer_id,
            UPLOAD_TICKET_LIMIT,
            salt,
            BlockError::UnlistedChunk { volume_id, position: UPLOAD_TICKET_LIMIT },
        ),
        (operator_id, position, salt, BlockError::ForeignCopy { operator_id }),
        (producer_id, position, old_salt, BlockError::WrongTip { salt: old_salt, challenge: salt }),
    ] {
        let error = reject_block(&|template| {
            template.ticket.proof.position = position;
            template.ticket.proof.chunk = chain.holdings.seal_chunk(&sealer_id, volume_id, position, salt);
        });
        assert_eq!(error, expected);
    }

    let built = chain.build_block(valid, vec![seal_batch]);
    assert_eq!(probe.deliver_block(&chain, &built, 0), Verdict::Accept);
    assert_eq!(probe.get_tip(), get_block_ref(&built));
}

#[test]
fn block_without_its_own_witness_is_not_adopted() {
    let (mut chain, mut probe, template) = win_upload_ticket();
    let built = chain.produce_block_from(template, Vec::new());
    probe.advance_to(built.block.header().timestamp_ms);
    assert_eq!(probe.deliver_message(&build_candidate_message(&built)), Verdict::Accept);
    let witness = WitnessProof { rank: 0, ..witness_block(&chain, &built, 1) };
    let verdict = probe.deliver_message(&Message::Block { block: Arc::new(built.block), witness });
    assert_eq!(verdict, Verdict::Reject(BlockError::BadWitness { rank: 0, height: 3 }.into()));
    probe.advance_to(probe.now_ms + 60_000);
    assert_eq!(probe.get_tip().height, 2);
}

#[test]
fn block_without_the_seal_record_of_its_ticket_is_not_adopted() {
    let (mut chain, mut probe, mut template) = win_upload_ticket();
    chain.record_ticket(&mut template);
    let built = chain.build_block(template, Vec::new());
    probe.deliver_block(&chain, &built, 0);
    assert_eq!(probe.get_tip().height, 2);
    assert_eq!(probe.deliver_block(&chain, &built, 0), Verdict::Ignore);
}
