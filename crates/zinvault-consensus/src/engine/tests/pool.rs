//! What the pool admits.

use std::sync::Arc;

use zinvault_ledger::batch::Batch;
use zinvault_ledger::records::{AccountAction, AccountRecord, AuditAnswer, OperatorAction, Signable};
use zinvault_ledger::test_utils::{derive_account_id, derive_account_keyring, derive_operator_id};

use super::probe::Probe;
use super::start_chain;
use crate::{Message, MessageError, Verdict};

#[test]
fn spam_records_cannot_fill_the_pool() {
    let mut chain = start_chain();
    let mut probe = Probe::start(&chain, Vec::new());
    let network_id = *chain.state.network_id();
    let sign_withdrawal = |account_index, amount| {
        let action = AccountAction::Withdraw { amount, reference: "x".repeat(256) };
        let record = AccountRecord { account_id: derive_account_id(account_index), nonce: 0, action };
        record.sign(&network_id, &derive_account_keyring(account_index))
    };
    let mut deliver_record = |signed| probe.deliver_message(&Message::Batch(Arc::new(Batch::Account(signed))));

    let unfunded_account_index = 1;
    assert_eq!(deliver_record(sign_withdrawal(unfunded_account_index, 1)), Verdict::Ignore);
    let mut forged = sign_withdrawal(0, 1);
    forged.body.nonce = 1;
    assert!(matches!(deliver_record(forged), Verdict::Reject(MessageError::Batch(_))));
    // Each of these applies, although a block can take only one.
    let verdicts: Vec<_> = (1..=200).map(|amount| deliver_record(sign_withdrawal(0, amount))).collect();
    assert_eq!((&verdicts[0], &verdicts[199]), (&Verdict::Accept, &Verdict::Ignore));
    assert!(probe.engine.get_pool_usage().byte_count <= 32 << 10);

    let upload = chain.build_upload(derive_account_id(0), chain.find_writable_volume().unwrap(), b"file");
    assert_eq!(probe.deliver_message(&Message::Batch(upload.to_shared())), Verdict::Accept);
    let built = chain.produce_block(vec![upload, chain.verify_batch(Batch::Account(sign_withdrawal(0, 1)))]);
    probe.deliver_block(&chain, &built, 0);
    assert_eq!(probe.engine.get_pool_usage(), Default::default());
}

#[test]
fn spam_answers_displace_neither_deals_nor_the_answers_of_others() {
    let mut chain = start_chain();
    let mut probe = Probe::start(&chain, Vec::new());
    let upload = chain.build_upload(derive_account_id(0), chain.find_writable_volume().unwrap(), b"file");
    let mut proof = chain.run_lottery().ticket.proof;
    let mut deliver_answer = |operator_index, obligation_id, path_length| {
        proof.replica_path = vec![Default::default(); path_length];
        let answer = AuditAnswer { volume_id: u32::MAX, obligation_id, samples: vec![proof.clone()], hits: Vec::new() };
        let batch = chain.sign_operator_action(derive_operator_id(operator_index), OperatorAction::AnswerAudit(answer));
        probe.engine.handle_gossiped_batch(probe.now_ms, batch)
    };
    let verdicts: Vec<_> = (0..70).map(|index| deliver_answer(index % 6, index as u64, 32_000)).collect();
    assert_eq!((&verdicts[60], &verdicts[69]), (&Verdict::Accept, &Verdict::Ignore));
    let verdicts: Vec<_> = (70..80).map(|obligation_id| deliver_answer(0, obligation_id, 4_000)).collect();
    assert_eq!(verdicts[9], Verdict::Ignore);
    assert!((0..64).all(|obligation_id| deliver_answer(6, obligation_id, 4_000) == Verdict::Accept));
    assert_eq!(probe.engine.handle_gossiped_batch(probe.now_ms, upload), Verdict::Accept);
}

#[test]
fn forged_batch_in_a_group_is_rejected_alone() {
    let mut chain = start_chain();
    let mut probe = Probe::start(&chain, Vec::new());
    let volume_id = chain.find_writable_volume().unwrap();
    let mut batches =
        [b"a", b"b", b"c"].map(|file| chain.build_upload(derive_account_id(0), volume_id, file).to_shared());
    let Batch::Deals(forged) = Arc::make_mut(&mut batches[1]) else { panic!("an upload is a batch of deals") };
    forged.acknowledgements[2].signer.signature.0[0] ^= 1;
    let verdicts = probe.engine.handle_gossiped_batches(probe.now_ms, &batches);
    assert!(matches!(verdicts[..], [Verdict::Accept, Verdict::Reject(_), Verdict::Accept]), "{verdicts:?}");
}
