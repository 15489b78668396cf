//! An entry holder's batches and retries, against real co-holders.

use std::collections::BTreeMap;

use zinvault_holder::batching::compute_batch_interval_ms;
use zinvault_holder::ingest::{IngestAction, IngestEvent, OfferRefusal, UploadId};
use zinvault_holder::{Action, Event};
use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::ids::OperatorId;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::test_utils::derive_account_id;
use zinvault_wire::{ErrorCode, WireError};

use crate::support::{TestHolder, ViewedChain};

struct Fixture {
    viewed: ViewedChain,
    entry_id: OperatorId,
    entry: TestHolder,
    co_holders: BTreeMap<OperatorId, TestHolder>,
    staging_result: Result<(), WireError>,
    offer_count: usize,
    batches: Vec<VerifiedBatch>,
    refusals: Vec<(Vec<UploadId>, ErrorCode)>,
}

impl Fixture {
    /// The entry holder is the operator with the most open volumes.
    fn start() -> Self {
        let viewed = ViewedChain::start(Parameters::dev(), 10);
        let (state, mut co_holders) = (&viewed.chain.state, viewed.start_holders());
        let count_open_volumes = |id: &OperatorId| state.list_operator_volumes(id).filter(|it| it.is_open()).count();
        let entry_id = co_holders.keys().copied().max_by_key(count_open_volumes).unwrap();
        let (entry, batches, refusals) = (co_holders.remove(&entry_id).unwrap(), Vec::new(), Vec::new());
        Self { viewed, entry_id, entry, co_holders, staging_result: Ok(()), offer_count: 0, batches, refusals }
    }

    fn send_upload(&mut self, upload_id: UploadId, is_connected: bool) -> Result<Vec<Action>, WireError> {
        let volume_id = self.viewed.chain.find_writable_volume().unwrap();
        let batch = self.viewed.chain.build_upload(derive_account_id(0), volume_id, &upload_id.to_le_bytes());
        let Batch::Deals(batch) = batch.batch() else { panic!("expected a deal batch") };
        let (deal, mut ingest) = (batch.deals[0], self.entry.holder.access_ingest(self.entry.now_ms));
        ingest.reserve_upload(&deal.deal)?;
        ingest.check_entry_holder(&deal.deal, |_| is_connected)?;
        Ok(self.entry.give_events([Event::Ingest(IngestEvent::UploadReceived { upload_id, deal })]))
    }

    /// Performs `actions` and all that follow from them. An operator that is not in `co_holders` times out.
    fn perform_actions(&mut self, actions: Vec<Action>) {
        let entry_key = self.viewed.chain.state.get_operator(&self.entry_id).unwrap().keys.transport_key;
        let mut events = Vec::new();
        for action in actions {
            match action {
                Action::Ingest(IngestAction::StageUploads { group_id, .. }) => {
                    events.push(IngestEvent::UploadsStaged { group_id, result: self.staging_result.clone() });
                }
                Action::Ingest(IngestAction::SendOffer { offer, requests, .. }) => {
                    self.offer_count += 1;
                    for (offer_id, co_holder) in requests {
                        let acknowledgement = self.co_holders.get_mut(&co_holder.id).map(|co_holder| {
                            let mut ingest = co_holder.holder.access_ingest(co_holder.now_ms);
                            let deal_ids = ingest.reserve_offer(&entry_key, &offer).unwrap();
                            ingest.acknowledge_offer(&offer, &deal_ids)
                        });
                        let result = acknowledgement.ok_or(OfferRefusal { is_busy: false, reason: "timeout".into() });
                        // The answers overtake the entry holder's own disk.
                        events.insert(0, IngestEvent::OfferAnswered { offer_id, result });
                    }
                }
                Action::Ingest(IngestAction::AcceptUploads { batch, .. }) => self.batches.push(batch),
                Action::Ingest(IngestAction::RefuseUploads { error, upload_ids }) => {
                    self.refusals.push((upload_ids, error.code));
                }
                _ => {}
            }
        }
        if !events.is_empty() {
            let actions = self.entry.give_events(events.into_iter().map(Event::Ingest));
            self.perform_actions(actions);
        }
    }

    /// Verifies the batches, puts them into a block, and returns the number of deals that it records.
    fn count_recorded_deals(&mut self) -> usize {
        let network_id = self.viewed.chain.state.network_id();
        let batches = self.batches.iter().map(|batch| batch.batch().clone().verify(network_id).unwrap()).collect();
        self.viewed.produce_block(batches);
        self.viewed.blocks.last().unwrap().applied.appended.iter().map(|deals| deals.entries.len()).sum()
    }
}

#[test]
fn a_first_upload_does_not_wait_and_those_behind_it_share_a_batch() {
    let mut fixture = Fixture::start();
    for upload_id in 0..5 {
        let actions = fixture.send_upload(upload_id, true).unwrap();
        fixture.perform_actions(actions);
        assert_eq!(fixture.batches.len(), 1);
    }
    let actions = fixture.entry.advance_time(compute_batch_interval_ms(&fixture.viewed.chain.state));
    fixture.perform_actions(actions);
    assert_eq!((fixture.batches.len(), fixture.count_recorded_deals()), (2, 5));
}

#[test]
fn an_upload_moves_to_a_volume_without_the_silent_co_holder() {
    let mut fixture = Fixture::start();
    let actions = fixture.send_upload(0, true).unwrap();
    for action in &actions {
        if let Action::Ingest(IngestAction::SendOffer { requests, .. }) = action {
            fixture.co_holders.remove(&requests[0].1.id);
        }
    }
    fixture.perform_actions(actions);
    assert_eq!((fixture.offer_count, fixture.count_recorded_deals()), (2, 1));
}

#[test]
fn an_upload_is_refused_without_co_holders() {
    let mut fixture = Fixture::start();
    assert_eq!(fixture.send_upload(0, false).unwrap_err().code, ErrorCode::NoWritableVolume);
    fixture.co_holders.clear();
    let actions = fixture.send_upload(1, true).unwrap();
    fixture.perform_actions(actions);
    assert_eq!(fixture.refusals, [(vec![1], ErrorCode::NoWritableVolume)]);
    assert!(fixture.batches.is_empty() && fixture.offer_count <= 3);
}

#[test]
fn nothing_is_acknowledged_that_the_entry_holder_could_not_stage() {
    let disk_error = WireError::new(ErrorCode::NoWritableVolume, "the disk failed");
    let mut fixture = Fixture { staging_result: Err(disk_error), ..Fixture::start() };
    let actions = fixture.send_upload(0, true).unwrap();
    fixture.perform_actions(actions);
    assert_eq!((fixture.batches.len(), fixture.refusals.len()), (0, 1));
}
