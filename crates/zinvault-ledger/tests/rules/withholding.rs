//! Orders, their effect on audits and tickets, and the attempts to profit from them.

use std::ops::Range;

use zinvault_ledger::Hash;
use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::block::TicketKind;
use zinvault_ledger::chunk_proof::ChunkProof;
use zinvault_ledger::crypto::Keyring;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::error::{BatchError, BlockError, FormatError};
use zinvault_ledger::ids::{FileId, OperatorId, VolumeId};
use zinvault_ledger::obligation::{Demander, Obligation, Scan};
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::{
    AccountAction, AuditAnswer, AuditDemand, KeyedSignature, OperatorAction, OperatorRecord, Signable,
};
use zinvault_ledger::state::State;
use zinvault_ledger::storage_estimate::MIN_STORED_PPM;
use zinvault_ledger::test_utils::*;
use zinvault_ledger::transition::verify_candidate;
use zinvault_ledger::version::{PROTOCOL_VERSION, ProtocolVersion};
use zinvault_ledger::withholding::OrderKind::{Reinstate, Withhold};
use zinvault_ledger::withholding::*;

use crate::support::*;

/// The chunks of each of the two files in the volume of a [`Fixture`].
const FILE_CHUNKS: u64 = 256;
/// The positions of account 1's file. That of account 0 precedes it.
const SECOND_FILE: Range<u64> = FILE_CHUNKS..2 * FILE_CHUNKS;

const SCAN_COUNT: u64 = 12;

/// Two accounts have saved the same bytes in one volume.
#[derive(Clone)]
struct Fixture {
    chain: TestChain,
    volume_id: VolumeId,
    holder_id: OperatorId,
    file_id: FileId,
}

impl Fixture {
    fn new() -> Self {
        Self::start_at(PROTOCOL_VERSION)
    }

    fn start_at(version: ProtocolVersion) -> Self {
        Self::start_with(version, Parameters { retention_ms: 1 << 22, ..build_parameters() })
    }

    fn start_with_short_terms(version: ProtocolVersion) -> Self {
        let parameters =
            Parameters { retention_ms: 200_000, volume_age_ms: 190_000, volume_bytes: 1 << 20, ..build_parameters() };
        Self::start_with(version, parameters)
    }

    fn start_with(version: ProtocolVersion, parameters: Parameters) -> Self {
        let parameters = Parameters { audit_period_ms: 40_000, audits_per_scan: 1, parity_group_size: 1, ..parameters };
        let mut chain = start_chain_with(parameters.to_version(version), 7);
        let (volume_id, content) =
            (chain.find_writable_volume().unwrap(), generate_file(1, (FILE_CHUNKS << 10) as usize));
        let uploads = [0, 1].map(|index| chain.build_upload(derive_account_id(index), volume_id, &content));
        assert_eq!(chain.produce_block(uploads.into()).skipped, []);
        chain.run_until(State::is_idle);
        let [holder_id, ..] = get_volume(&chain, volume_id).holder_ids();
        Self { chain, volume_id, holder_id, file_id: blake3::hash(&content).into() }
    }

    fn get_entry(&self, deal_index: u64) -> DealEntry {
        let prefix = get_volume(&self.chain, self.volume_id).prefix;
        self.chain.holdings.prove_deal(self.volume_id, deal_index * FILE_CHUNKS, &prefix).entry
    }

    fn list_withheld_flags(&self) -> [bool; 2] {
        [0, 1].map(|deal_index| self.chain.state.is_withheld(&self.get_entry(deal_index)))
    }

    fn build_order(&self, kind: OrderKind, account_index: Option<usize>) -> Order {
        let scope @ OrderScope { file_id, account_id } =
            OrderScope { file_id: self.file_id, account_id: account_index.map(derive_account_id) };
        let sequence = self.chain.state.compute_next_order_sequence(scope);
        Order { kind, file_id, account_id, sequence, reason: "order 17".into() }
    }

    fn sign_record(&self, record: WithholdingRecord, keyrings: &[&Keyring]) -> VerifiedBatch {
        self.chain.verify_batch(record.sign_batch(self.chain.state.network_id(), keyrings))
    }

    fn sign_order(&self, kind: OrderKind, account_index: Option<usize>) -> VerifiedBatch {
        let treasurers = || (0..self.chain.genesis.treasury.threshold as usize).map(derive_treasury_keyring).collect();
        let keyrings: Vec<_> = account_index.map_or_else(treasurers, |index| vec![derive_account_keyring(index)]);
        self.sign_record(WithholdingRecord::Order(self.build_order(kind, account_index)), &Vec::from_iter(&keyrings))
    }

    fn record_order(&mut self, kind: OrderKind, account_index: Option<usize>) -> VerifiedBatch {
        let batch = self.sign_order(kind, account_index);
        include_batch(&mut self.chain, batch.clone());
        batch
    }

    fn sign_locations(&self, deal_index: u64, edit: impl Fn(&mut DealLocations)) -> VerifiedBatch {
        let (volume_id, prefix) = (self.volume_id, get_volume(&self.chain, self.volume_id).prefix);
        let deals = vec![self.chain.holdings.prove_deal(volume_id, deal_index * FILE_CHUNKS, &prefix); 2];
        let mut locations = DealLocations { operator_id: self.holder_id, volume_id, prefix, deals };
        edit(&mut locations);
        self.sign_record(WithholdingRecord::Locations(locations), &[self.chain.get_operator_keyring(&self.holder_id)])
    }

    fn withhold_first_file(&mut self) {
        self.record_order(Withhold, Some(0));
        let batch = self.sign_locations(0, |_| {});
        include_batch(&mut self.chain, batch);
    }

    fn expire_both_deals(&mut self) {
        let expires_at_ms = self.get_entry(1).expires_at_ms;
        self.chain.run_until(|state| state.timestamp_ms() >= expires_at_ms - 100_000);
        let upload = self.chain.build_upload(derive_account_id(0), self.volume_id, b"extends the volume's term");
        include_batch(&mut self.chain, upload);
        self.chain.run_until(|state| state.timestamp_ms() >= expires_at_ms);
    }

    /// Runs until the holder must scan most of both files.
    fn wait_for_scan(&mut self) -> Obligation {
        let holder_id = self.holder_id;
        let find_scan = |state: &State| {
            let mut obligations = state.list_obligations(&holder_id).map(|(_, obligation)| obligation.clone());
            obligations.find(|it| it.scan.as_ref().is_some_and(|scan| scan.chunk_count() >= 2 * FILE_CHUNKS - 100))
        };
        self.chain.run_until(|state| find_scan(state).is_some());
        find_scan(&self.chain.state).unwrap()
    }

    /// Answers like an honest holder that has only `stored_positions`.
    fn build_answer(&self, obligation: &Obligation, stored_positions: Range<u64>) -> AuditAnswer {
        let (exemption, mut narrowed) =
            (self.chain.state.find_audit_exemption(self.volume_id, obligation), obligation.clone());
        narrowed.positions.retain(|position| !exemption.contains(*position));
        narrowed.scan = obligation.scan.as_ref().map(|scan| exemption.narrow_scan(scan));
        self.chain.holdings.build_partial_answer(self.volume_id, &narrowed, |it| stored_positions.contains(&it))
    }

    /// Has `signer_ids` confirm `obligation` without verifying anything.
    fn add_confirmations(
        &self,
        obligation: &Obligation,
        public_part: AuditAnswer,
        signer_ids: &[OperatorId],
    ) -> ConfirmedAnswer {
        let confirmation = Confirmation::new(&self.holder_id, obligation, 1);
        ConfirmedAnswer { public_part, confirmation, signers: self.sign_confirmation(confirmation, signer_ids) }
    }

    fn sign_confirmation(&self, confirmation: Confirmation, signer_ids: &[OperatorId]) -> Vec<KeyedSignature> {
        let sign_as = |id| confirmation.sign(self.chain.state.network_id(), self.chain.get_operator_keyring(id)).signer;
        signer_ids.iter().map(sign_as).collect()
    }

    fn list_confirmer_ids(&self) -> Vec<OperatorId> {
        self.chain.state.list_custodian_ids(self.volume_id).into_iter().filter(|id| *id != self.holder_id).collect()
    }

    fn sign_confirmed_answer(&self, answer: ConfirmedAnswer) -> VerifiedBatch {
        self.chain.sign_operator_action(self.holder_id, OperatorAction::AnswerWithheldAudit(answer.into()))
    }

    fn sign_answer(&self, obligation: &Obligation, public_part: AuditAnswer) -> VerifiedBatch {
        if self.chain.state.protocol_version() < 4 {
            return self.chain.sign_operator_action(self.holder_id, OperatorAction::AnswerAudit(public_part));
        }
        self.sign_confirmed_answer(self.add_confirmations(obligation, public_part, &self.list_confirmer_ids()))
    }

    /// Returns the stored part that the ledger would estimate from `answer`.
    fn measure_answer(&self, obligation: &Obligation, answer: &AuditAnswer) -> Result<u64, BatchError> {
        self.check_batch(&self.sign_answer(obligation, answer.clone()))?;
        let scan = obligation.scan.as_ref().unwrap();
        let highest_hash = answer.hits.iter().map(|hit| scan.hash_chunk(&hit.chunk.sealed)).max().unwrap();
        let exemption = self.chain.state.find_audit_exemption(self.volume_id, obligation);
        Ok(exemption.estimate_stored_ppm(scan, highest_hash, None, self.chain.state.rules()).try_into().unwrap())
    }

    fn check_batch(&self, batch: &VerifiedBatch) -> Result<(), BatchError> {
        self.chain.state.check_batch(batch)
    }
}

#[test]
fn account_withholds_only_its_own_deals_and_the_treasury_all() {
    let mut fixture = Fixture::new();
    let balance = get_balance(&fixture.chain, derive_account_id(0));
    let first_order = fixture.record_order(Withhold, Some(0));
    assert_eq!(fixture.list_withheld_flags(), [true, false]);
    assert_eq!(fixture.check_batch(&fixture.sign_order(Reinstate, Some(1))), Err(BatchError::Stale));
    let check_forgery = |account_index, keyring| {
        let record = WithholdingRecord::Order(fixture.build_order(Withhold, account_index));
        fixture.check_batch(&fixture.sign_record(record, &[&keyring])).unwrap_err()
    };
    assert_matches!(check_forgery(Some(1), derive_account_keyring(0)), BatchError::WrongKey { .. });
    for keyring in [derive_account_keyring(0), derive_treasury_keyring(0)] {
        assert_matches!(check_forgery(None, keyring), BatchError::Format(FormatError::BelowTreasuryThreshold { .. }));
    }

    // Neither author can undo the other's order.
    for (kind, account_index, expected_flags) in [
        (Withhold, None, [true, true]),
        (Reinstate, None, [true, false]),
        (Withhold, None, [true, true]),
        (Reinstate, Some(0), [true, true]),
        (Reinstate, None, [false, false]),
    ] {
        fixture.record_order(kind, account_index);
        assert_eq!(fixture.list_withheld_flags(), expected_flags);
    }
    assert_eq!(fixture.check_batch(&first_order), Err(BatchError::WrongNonce { found: 0, expected: 2 }));
    let remainder = get_balance(&fixture.chain, derive_account_id(0));
    assert_eq!(balance - remainder, 1_000_000);

    let withdrawal = AccountAction::Withdraw { amount: remainder - 999_999, reference: "all".into() };
    let batch = fixture.chain.sign_account_action(derive_account_id(0), withdrawal);
    include_batch(&mut fixture.chain, batch);
    assert_matches!(
        fixture.check_batch(&fixture.sign_order(Withhold, Some(0))),
        Err(BatchError::InsufficientCredits { .. })
    );
    let founding = Fixture { file_id: fixture.chain.genesis.founding_file.file_id, ..fixture.clone() };
    assert_eq!(founding.check_batch(&founding.sign_order(Withhold, None)), Err(BatchError::Stale));
    for reason in [String::new(), "x".repeat(257)] {
        assert!(Order { reason, ..fixture.build_order(Withhold, None) }.validate_format().is_err());
    }
    assert!(matches!(first_order.batch(), Batch::Withholding(_)) && !first_order.batch().is_in_version(2));
}

#[test]
fn repeated_order_only_invalidates_pending_orders() {
    let mut fixture = Fixture::new();
    for (kind, pending_kind) in [(Withhold, Reinstate), (Reinstate, Withhold)] {
        let scope = fixture.build_order(kind, Some(0)).scope();
        fixture.record_order(kind, Some(0));
        let describe_state = |fixture: &Fixture| {
            let orders = strip_repetition(fixture.chain.state.list_orders(scope)).to_vec();
            (orders, fixture.list_withheld_flags(), get_balance(&fixture.chain, derive_account_id(0)))
        };
        let expected = describe_state(&fixture);
        for _ in 0..3 {
            let pending = fixture.sign_order(pending_kind, Some(0));
            fixture.record_order(kind, Some(0));
            assert_matches!(fixture.check_batch(&pending), Err(BatchError::WrongNonce { .. }));
            assert_eq!(describe_state(&fixture), expected);
        }
    }

    let mut fixture = Fixture::start_at(3);
    fixture.record_order(Withhold, Some(0));
    assert_eq!(fixture.check_batch(&fixture.sign_order(Withhold, Some(0))), Err(BatchError::Stale));
    let record = fixture.chain.sign_account_action(derive_account_id(0), AccountAction::ConsumeNonce);
    assert_eq!([1, 2, 3, 4].map(|version| record.batch().is_in_version(version)), [false, false, false, true]);
}

#[test]
fn reinstatement_invalidates_a_pending_first_order() {
    let mut fixture = Fixture::new();
    let (file_id, balance) = (fixture.file_id, get_balance(&fixture.chain, derive_account_id(0)));
    let cancellation_file_id = OrderScope::for_cancellations(derive_account_id(0)).file_id;
    for (account_index, reinstated_file_id) in [(Some(0), cancellation_file_id), (None, file_id)].repeat(2) {
        let pending = fixture.sign_order(Withhold, account_index);
        fixture.file_id = reinstated_file_id;
        let cancellation = fixture.record_order(Reinstate, account_index);
        fixture.file_id = file_id;
        for batch in [pending, cancellation] {
            assert_matches!(fixture.check_batch(&batch), Err(BatchError::WrongNonce { .. }));
        }
    }
    assert!(!fixture.chain.state.was_withheld_since(file_id, derive_account_id(0), 0));
    assert_eq!(get_balance(&fixture.chain, derive_account_id(0)), balance);
    fixture.record_order(Withhold, Some(0));
    assert_eq!(fixture.list_withheld_flags(), [true, false]);
}

#[test]
#[should_panic(expected = "known issue: a repeated treasury order cancels no signed successor")]
fn repeated_treasury_order_invalidates_its_pending_successor() {
    let mut fixture = Fixture::new();
    let repeated = fixture.record_order(Withhold, None);
    let pending = fixture.sign_order(Reinstate, None);
    fixture.chain.produce_block(vec![repeated]);
    assert!(
        fixture.check_batch(&pending).is_err(),
        "known issue: a repeated treasury order cancels no signed successor"
    );
}

#[test]
fn proofs_and_snapshots_can_neither_hide_nor_invent_an_order() {
    let mut fixture = Fixture::new();
    let scopes = [Some(0), Some(1)].map(|account_index| fixture.build_order(Withhold, account_index).scope());
    let old_proof = fixture.chain.state.prove_orders(&scopes).unwrap();
    for kind in [Withhold, Reinstate].repeat(10) {
        fixture.record_order(kind, Some(0));
    }
    fixture.withhold_first_file();
    let header = fixture.chain.run_block(Vec::new()).block.header().clone();
    let state = State::from_snapshot(&fixture.chain.genesis, &header, &fixture.chain.state.encode_snapshot()).unwrap();
    assert!(state.is_located(fixture.volume_id, &fixture.get_entry(0)));

    let [own, other] =
        state.prove_orders(&scopes).unwrap().verify(&header.state_root, &scopes).unwrap().try_into().unwrap();
    assert_eq!((own.orders.len(), own.find_active_order().unwrap().order.sequence), (16, 20));
    assert_eq!(other, OrderStatus { orders: Vec::new(), has_withheld_deals: true });
    assert!(old_proof.verify(&header.state_root, &scopes).is_err());
    assert!(state.prove_orders(&[]).unwrap().verify(&header.state_root, &scopes).is_err());
}

#[test]
fn holder_cannot_exempt_public_chunks() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.check_batch(&fixture.sign_locations(0, |_| {})), Err(BatchError::Stale));
    fixture.record_order(Withhold, Some(0));
    let reject =
        |index, edit: fn(&mut DealLocations)| fixture.check_batch(&fixture.sign_locations(index, edit)).unwrap_err();
    assert_eq!(reject(1, |_| {}), BatchError::Stale);
    assert_matches!(reject(0, |it| it.deals[0].entry.size *= 2), BatchError::Proof(_));
    assert_matches!(reject(1, |it| it.deals[0].entry.account_id = derive_account_id(0)), BatchError::Proof(_));
    assert_matches!(reject(0, |it| it.volume_id = 0), BatchError::UnknownPrefix { .. });
}

#[test]
fn audit_without_withheld_chunks_pays_and_still_measures_the_public_ones() {
    [3, PROTOCOL_VERSION].map(Fixture::start_at).into_iter().for_each(check_public_chunks_are_measured);
}

#[test]
fn one_scan_of_version3_refuses_half_of_the_public_chunks_and_measures_all_of_them() {
    let mut fixture = Fixture::start_at(3);
    let obligation = fixture.wait_for_scan();
    fixture.withhold_first_file();
    let answer = fixture.build_answer(&obligation, SECOND_FILE);
    fixture.record_order(Reinstate, Some(0));
    let batch = fixture.sign_answer(&obligation, answer);
    include_batch(&mut fixture.chain, batch);

    let obligation = fixture.wait_for_scan();
    fixture.record_order(Withhold, Some(0));
    let measure_chunks = |positions| fixture.measure_answer(&obligation, &fixture.build_answer(&obligation, positions));
    assert_matches!(measure_chunks(FILE_CHUNKS..FILE_CHUNKS * 3 / 2), Err(BatchError::WrongHits { .. }));
    assert_matches!(measure_chunks(SECOND_FILE), Ok(900_000..1_100_000));
}

fn check_public_chunks_are_measured(mut fixture: Fixture) {
    let obligation = fixture.wait_for_scan();
    let earlier_answer = OperatorAction::AnswerAudit(fixture.build_answer(&obligation, 0..SECOND_FILE.end));
    let earlier_answer = fixture.chain.sign_operator_action(fixture.holder_id, earlier_answer);
    fixture.withhold_first_file();
    let answer = fixture.build_answer(&obligation, SECOND_FILE);
    assert!(answer.samples.iter().chain(&answer.hits).all(|proof| SECOND_FILE.contains(&proof.position)));
    // Neither order invalidates an answer that is under way.
    assert_eq!(fixture.check_batch(&earlier_answer), Ok(()));
    fixture.record_order(Reinstate, Some(0));
    let batch = fixture.sign_answer(&obligation, answer);
    assert_matches!(&include_batch(&mut fixture.chain, batch)[0], Outcome::AuditPassed { payment: 1.., .. });

    let obligation = fixture.wait_for_scan();
    assert!(fixture.chain.state.find_audit_exemption(fixture.volume_id, &obligation).is_empty());
    fixture.record_order(Withhold, Some(0));
    // One estimate depends on its scan's random key and range, so only a mean has narrow bounds.
    let (mut total_ppm, mut refused_count, mut half_total_ppm, mut expected_total_ppm) = (0, 0, 0, 0);
    for _ in 0..SCAN_COUNT {
        let obligation = fixture.wait_for_scan();
        let scan = obligation.scan.as_ref().unwrap();
        let public_end = scan.positions.end;
        let half_answer = fixture.build_answer(&obligation, FILE_CHUNKS..FILE_CHUNKS.midpoint(public_end));
        let half_result = fixture.measure_answer(&obligation, &half_answer);
        assert_matches!(half_result, Err(BatchError::WrongHits { .. }) | Ok(..MIN_STORED_PPM));
        refused_count += u64::from(half_result.is_err());
        // Only an estimate of over 52% of the public chunks passes the threshold, so the bound is 60% of them.
        let max_ppm = 1_000_000 - 400_000 * (public_end - FILE_CHUNKS) / scan.chunk_count();
        assert!(half_result.iter().all(|ppm| *ppm <= max_ppm), "{half_result:?} exceeds {max_ppm}");
        // Without a threshold, every half answer has an estimate.
        let unlimited = Obligation { scan: Some(Scan { threshold: u64::MAX, ..scan.clone() }), ..obligation.clone() };
        let hits = fixture.build_answer(&unlimited, FILE_CHUNKS..FILE_CHUNKS.midpoint(public_end)).hits;
        let highest_hash = hits.iter().map(|hit| scan.hash_chunk(&hit.chunk.sealed)).max().unwrap();
        let exemption = fixture.chain.state.find_audit_exemption(fixture.volume_id, &obligation);
        half_total_ppm +=
            u64::try_from(exemption.estimate_stored_ppm(scan, highest_hash, None, fixture.chain.state.rules()))
                .unwrap();
        expected_total_ppm += 1_000_000 - 500_000 * (public_end - FILE_CHUNKS) / scan.chunk_count();
        let answer = fixture.build_answer(&obligation, SECOND_FILE);
        total_ppm += fixture.measure_answer(&obligation, &answer).unwrap();
        let batch = fixture.sign_answer(&obligation, answer);
        include_batch(&mut fixture.chain, batch);
    }
    assert_matches!(total_ppm / SCAN_COUNT, 950_000..1_050_000);
    assert_matches!(half_total_ppm.abs_diff(expected_total_ppm) / SCAN_COUNT, ..25_000);
    assert!(refused_count >= SCAN_COUNT * 2 / 3, "refused_count is {refused_count}");
}

#[test]
fn confirmed_answer_measures_the_withheld_chunks() {
    let mut fixture = Fixture::new();
    fixture.withhold_first_file();
    let first_obligation = fixture.wait_for_scan();
    let TestChain { state, holdings, .. } = &fixture.chain;
    let exemption = state.find_audit_exemption(fixture.volume_id, &first_obligation);
    let Range { start, end } = first_obligation.scan.as_ref().unwrap().positions;
    // Averages over scan keys. Without `first_stored_position`, accomplices confirm the lowest possible hash.
    let measure_stored_ppm = |first_stored_position: Option<u64>| {
        let measure_scan = |key_index: u8| {
            let mut obligation = first_obligation.clone();
            let scan = Scan { key: Hash([key_index; 32]), ..obligation.scan.unwrap() };
            obligation.scan = Some(scan.clone());
            let public_hits = fixture.build_answer(&obligation, SECOND_FILE).hits;
            let public_hash = public_hits.iter().map(|hit| scan.hash_chunk(&hit.chunk.sealed)).max().unwrap();
            let complete_hash = first_stored_position.map_or(Ok(1), |first_position| {
                let answer = holdings.build_partial_answer(fixture.volume_id, &obligation, |it| it >= first_position);
                state.confirm_answer(&fixture.holder_id, &obligation, &answer).map(|it| it.highest_hash)
            });
            let stored_ppm =
                exemption.estimate_stored_ppm(&scan, public_hash, Some(complete_hash.ok()?), state.rules());
            Some(u64::try_from(stored_ppm).unwrap())
        };
        let estimates = Vec::from_iter((0..24).filter_map(measure_scan));
        estimates.iter().sum::<u64>() / estimates.len() as u64
    };
    assert_matches!(measure_stored_ppm(Some(0)), 930_000..1_070_000);
    // This holder keeps a quarter of the withheld file, and seals the samples on request.
    let first_position = FILE_CHUNKS * 3 / 4;
    let expected_ppm = 1_000_000 * (end - first_position) / (end - start);
    assert_matches!(measure_stored_ppm(Some(first_position)).abs_diff(expected_ppm), ..70_000);
    assert_matches!(measure_stored_ppm(None), ..1_350_000);
}

#[test]
fn holder_that_drops_withheld_chunks_gets_no_confirmation_and_no_pay() {
    let mut fixture = Fixture::new();
    fixture.withhold_first_file();
    let (obligation, holder_id) = (fixture.wait_for_scan(), fixture.holder_id);
    let (public_part, state) = (fixture.build_answer(&obligation, SECOND_FILE), fixture.chain.state.clone());
    assert_matches!(state.confirm_answer(&holder_id, &obligation, &public_part), Err(BatchError::WrongSamples { .. }));
    let unconfirmed = fixture.chain.sign_operator_action(holder_id, OperatorAction::AnswerAudit(public_part.clone()));
    assert_matches!(fixture.check_batch(&unconfirmed), Err(BatchError::WrongSamples { .. }));

    let confirmer_ids = fixture.list_confirmer_ids();
    let other_ids = Vec::from_iter(state.list_operators().map(|it| it.id).filter(|id| !confirmer_ids.contains(id)));
    let earlier_obligation = Obligation { id: obligation.id - 1, ..obligation.clone() };
    for (confirmed, signer_ids) in [(&obligation, &other_ids), (&earlier_obligation, &confirmer_ids)] {
        let batch =
            fixture.sign_confirmed_answer(fixture.add_confirmations(confirmed, public_part.clone(), signer_ids));
        assert_matches!(fixture.check_batch(&batch), Err(BatchError::TooFewConfirmations { count: 0, .. }));
    }
    let mut forged = fixture.add_confirmations(&obligation, public_part, &confirmer_ids);
    forged.confirmation.highest_hash += 1;
    let action = OperatorAction::AnswerWithheldAudit(forged.into());
    let record = OperatorRecord { operator_id: holder_id, challenge: state.latest_challenge(), action };
    let batch = Batch::Operator(record.sign(state.network_id(), fixture.chain.get_operator_keyring(&holder_id)));
    assert_eq!(batch.verify(state.network_id()).err(), Some(FormatError::BadSignature));
}

#[test]
#[should_panic(expected = "known issue: two fifths of the custodians shield a holder")]
fn holder_that_drops_withheld_chunks_fails_although_half_of_the_custodians_lie() {
    let mut fixture = Fixture::new();
    fixture.withhold_first_file();
    let obligation = fixture.wait_for_scan();
    let (public_part, ids) = (fixture.build_answer(&obligation, SECOND_FILE), fixture.list_confirmer_ids());
    let answer = fixture.add_confirmations(&obligation, public_part, &ids[..ids.len() / 2]);
    let result = fixture.check_batch(&fixture.sign_confirmed_answer(answer));
    assert!(result.is_err(), "known issue: two fifths of the custodians shield a holder");
}

/// A holder without the withheld chunks can send such a record too, so no rule passes both this test and the previous one.
#[test]
fn intact_copy_is_paid_although_half_of_the_custodians_refuse() {
    let mut fixture = Fixture::new();
    fixture.withhold_first_file();
    let obligation = fixture.wait_for_scan();
    let ids = fixture.list_confirmer_ids();
    let Fixture { chain, volume_id, holder_id, .. } = &fixture;
    let complete_answer = chain.holdings.build_partial_answer(*volume_id, &obligation, |_| true);
    let confirmation = chain.state.confirm_answer(holder_id, &obligation, &complete_answer).unwrap();
    let public_part = fixture.build_answer(&obligation, SECOND_FILE);
    let signers = fixture.sign_confirmation(confirmation, &ids[..ids.len() / 2]);
    let batch = fixture.sign_confirmed_answer(ConfirmedAnswer { public_part, confirmation, signers });
    assert_matches!(&include_batch(&mut fixture.chain, batch)[0], Outcome::AuditPassed { payment: 1.., .. });
}

#[test]
fn minority_of_custodians_neither_shields_a_cheater_nor_fails_an_honest_holder() {
    let mut fixture = Fixture::new();
    fixture.withhold_first_file();
    let (obligation, Fixture { volume_id, holder_id, .. }) = (fixture.wait_for_scan(), fixture.clone());
    let demand = Obligation { demander: Some(Demander::Account(derive_account_id(2))), ..obligation.clone() };
    let count_required =
        |state: &State, obligation| state.find_confirmers(volume_id, &holder_id, obligation).required_count;
    let early_state = Fixture::new().chain.state;
    assert_eq!([count_required(&early_state, &obligation), count_required(&early_state, &demand)], [1, 0]);

    // The custodians change from block to block, so the count must hold in the state that has the demand.
    let include_demand = |_| {
        let (mut fork, demand) = (fixture.chain.clone(), AuditDemand { volume_id, holder_id, positions: vec![0] });
        let batch = fork.sign_account_action(derive_account_id(2), AccountAction::DemandAudit(demand));
        include_batch(&mut fork, batch);
        fixture.chain.run_block(Vec::new());
        Some(fork).filter(|fork| fork.state.list_custodian_ids(volume_id).len() > 5)
    };
    fixture.chain = (0..500).find_map(include_demand).expect("the volume never has six custodians");
    let (_, demand) = fixture.chain.state.list_obligations(&holder_id).find(|(_, it)| it.demander.is_some()).unwrap();
    let (public_part, ids) = (fixture.build_answer(demand, SECOND_FILE), fixture.list_confirmer_ids());
    let results = [[ids[0], ids[0]], [ids[0], ids[1]]].map(|signer_ids| {
        fixture.check_batch(&fixture.sign_confirmed_answer(fixture.add_confirmations(
            demand,
            public_part.clone(),
            &signer_ids,
        )))
    });
    assert_eq!(results, [Err(BatchError::TooFewConfirmations { count: 1, required_count: 2 }), Ok(())]);
}

#[test]
fn demand_obtains_public_chunks_but_no_withheld_one() {
    let mut fixture = Fixture::new();
    fixture.withhold_first_file();
    let Fixture { volume_id, holder_id, .. } = fixture;
    let demand = AuditDemand { volume_id, holder_id, positions: Vec::from_iter(FILE_CHUNKS - 16..FILE_CHUNKS + 16) };
    let batch = fixture.chain.sign_account_action(derive_account_id(2), AccountAction::DemandAudit(demand));
    include_batch(&mut fixture.chain, batch);
    let (_, obligation) =
        fixture.chain.state.list_obligations(&holder_id).find(|(_, it)| it.demander.is_some()).unwrap();
    let mut answer = fixture.build_answer(obligation, SECOND_FILE);
    assert!(answer.samples.iter().map(|proof| proof.position).eq(FILE_CHUNKS..FILE_CHUNKS + 16));
    assert_eq!(fixture.check_batch(&fixture.sign_answer(obligation, answer.clone())), Ok(()));
    answer.samples.remove(0);
    assert_matches!(
        fixture.check_batch(&fixture.sign_answer(obligation, answer)),
        Err(BatchError::WrongSamples { .. })
    );
}

#[test]
fn withheld_chunk_has_no_ticket() {
    let mut fixture = Fixture::new();
    let (volume_id, holder_id) = (fixture.volume_id, fixture.holder_id);
    let has_job =
        |state: &State| state.get_operator(&holder_id).unwrap().refresh.is_some_and(|it| it.volume_id == volume_id);
    fixture.chain.run_until(has_job);
    let public_state = fixture.chain.state.clone();
    fixture.record_order(Withhold, None);
    let chain = &fixture.chain;
    let range = chain.state.list_ticket_ranges(&holder_id).pop().unwrap();
    assert_eq!((range.kind, range.volume_id), (TicketKind::Refresh, volume_id));
    for (sealing_state, is_blank) in [(&chain.state, true), (&public_state, false)] {
        let (mut template, position) = (chain.run_lottery(), range.positions.start);
        let salt = template.ticket.proof.chunk.salt;
        let chunk = chain.holdings.seal_ticket(sealing_state, &holder_id, volume_id, position, salt);
        let deal = chain.holdings.prove_deal(volume_id, position, &range.prefix);
        let proof = ChunkProof { position, chunk, deal, replica_path: Vec::new() };
        assert_eq!(proof.is_blank(&chain.state, &holder_id), is_blank);
        (template.ticket.kind, template.ticket.volume_id, template.ticket.proof) = (range.kind, volume_id, proof);
        (template.producer_id, template.timestamp_ms) = (holder_id, template.timestamp_ms + 1_000_000);
        let block = chain.build_block(template, Vec::new()).block;
        assert_matches!(verify_candidate(&chain.state, &block), Err(BlockError::UnlistedChunk { .. }));
    }
}

#[test]
fn withheld_chunk_has_one_blank_ticket_in_version3() {
    let mut fixture = Fixture::start_at(3);
    let (volume_id, holder_id) = (fixture.volume_id, fixture.holder_id);
    fixture
        .chain
        .run_until(|state| state.get_operator(&holder_id).unwrap().refresh.is_some_and(|it| it.volume_id == volume_id));
    let public_state = fixture.chain.state.clone();
    fixture.record_order(Withhold, None);
    let withheld_state = fixture.chain.state.clone();
    // Verifies the holder's ticket, which it seals as if `sealing_state` were the tip.
    let verify_ticket = |chain: &TestChain, sealing_state: &State| {
        let mut template = chain.draw_ticket(holder_id, chain.witness_tip(0)).unwrap();
        assert_eq!((template.ticket.kind, template.ticket.volume_id), (TicketKind::Refresh, volume_id));
        let proof = &mut template.ticket.proof;
        proof.chunk =
            chain.holdings.seal_ticket(sealing_state, &holder_id, volume_id, proof.position, proof.chunk.salt);
        let is_blank = proof.is_blank(&chain.state, &holder_id);
        template.timestamp_ms += 1_000_000;
        verify_candidate(&chain.state, &chain.build_block(template, Vec::new()).block).map(|()| is_blank)
    };
    assert_eq!(verify_ticket(&fixture.chain, &withheld_state), Ok(true));
    assert_matches!(verify_ticket(&fixture.chain, &public_state), Err(BlockError::UnlistedChunk { .. }));
    fixture.record_order(Reinstate, None);
    assert_eq!(verify_ticket(&fixture.chain, &public_state), Ok(false));
    assert_matches!(verify_ticket(&fixture.chain, &withheld_state), Err(BlockError::NotSealed(_)));
}

#[test]
fn shards_are_exempt_where_a_member_is_withheld() {
    let mut fixture = Fixture::new();
    fixture.withhold_first_file();
    fixture.chain.run_until(|state| !state.forming_groups().is_empty());
    let state = protect_closed_volumes(&fixture.chain.state);
    let shard_ids = Vec::from_iter(state.list_volumes().filter(|volume| volume.is_shard()).map(|shard| shard.id));
    assert!(!shard_ids.is_empty());
    for shard_id in shard_ids {
        let exemption = state.find_exemption(shard_id, 0..u64::MAX, state.height());
        assert!(exemption.list_public_ranges(0..SECOND_FILE.end).eq([SECOND_FILE]));
    }
}

#[test]
fn expired_deal_of_another_account_is_withheld() {
    let mut fixture = Fixture::new();
    fixture.withhold_first_file();
    let entry = DealEntry { expires_at_ms: 0, ..fixture.get_entry(1) };
    let is_withheld = fixture.chain.state.is_withheld(&entry);
    assert!(is_withheld);
}

#[test]
fn expired_deal_is_exempt_while_any_account_withholds_its_file() {
    for (version, was_located) in [(3, false), (4, false), (4, true)] {
        let mut fixture = Fixture::start_with_short_terms(version);
        fixture.withhold_first_file();
        if was_located {
            fixture.record_order(Withhold, Some(1));
            let batch = fixture.sign_locations(1, |locations| locations.deals.truncate(1));
            include_batch(&mut fixture.chain, batch);
            fixture.record_order(Reinstate, Some(1));
        }
        let is_exempt = |Fixture { chain, volume_id, .. }: &Fixture| {
            chain.state.find_exemption(*volume_id, SECOND_FILE, chain.state.height()).contains(SECOND_FILE.start)
        };
        assert_eq!((fixture.list_withheld_flags(), is_exempt(&fixture)), ([true, false], false));
        fixture.expire_both_deals();
        assert_eq!(fixture.list_withheld_flags(), [true, version == 4]);
        let batch = fixture.sign_locations(1, |_| {});
        fixture.chain.produce_block(vec![batch]);
        assert_eq!(is_exempt(&fixture), version == 4);
        fixture.record_order(Reinstate, Some(0));
        assert_eq!((fixture.list_withheld_flags(), is_exempt(&fixture)), ([false; 2], false));
    }
}

#[test]
fn reinstatement_keeps_an_answer_without_an_expired_deal_valid() {
    let mut fixture = Fixture::start_with_short_terms(PROTOCOL_VERSION);
    let Fixture { volume_id, holder_id, .. } = fixture;
    fixture.withhold_first_file();
    fixture.expire_both_deals();
    let batch = fixture.sign_locations(1, |_| {});
    include_batch(&mut fixture.chain, batch);
    let demand = AuditDemand { volume_id, holder_id, positions: vec![SECOND_FILE.start] };
    let batch = fixture.chain.sign_account_action(derive_account_id(2), AccountAction::DemandAudit(demand));
    include_batch(&mut fixture.chain, batch);
    let (_, obligation) =
        fixture.chain.state.list_obligations(&holder_id).find(|(_, it)| it.demander.is_some()).unwrap();
    let answer = fixture.sign_answer(obligation, fixture.build_answer(obligation, 0..u64::MAX));
    assert_eq!(fixture.check_batch(&answer), Ok(()));
    for kind in [Reinstate, Reinstate, Withhold, Withhold, Reinstate] {
        fixture.record_order(kind, Some(0));
        assert_eq!(fixture.check_batch(&answer), Ok(()), "after {kind:?}");
    }
    let header = fixture.chain.produce_block(Vec::new()).block.header().clone();
    let state = State::from_snapshot(&fixture.chain.genesis, &header, &fixture.chain.state.encode_snapshot()).unwrap();
    assert_eq!(state.check_batch(&answer), Ok(()));
    assert_eq!(state.list_scopes_withheld_after(0).count(), 0);
}
