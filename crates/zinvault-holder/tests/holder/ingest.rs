//! An entry holder's admission and batches, against real co-holders.

use std::collections::BTreeMap;

use zinvault_holder::batching::compute_batch_interval_ms;
use zinvault_holder::ingest::{DealOffer, Destination, IngestAction, IngestEvent, OfferRefusal, UploadId};
use zinvault_holder::{Action, Event};
use zinvault_ledger::batch::VerifiedBatch;
use zinvault_ledger::deal::Deal;
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::operator::OperatorProfile;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::{AccountAction, KeyedDeal};
use zinvault_ledger::test_utils::derive_account_id;
use zinvault_ledger::upload_order::UploadVolume;
use zinvault_wire::{ErrorCode, RetryScope, WireError};

use crate::support::{TestHolder, ViewedChain};

struct Fixture {
    viewed: ViewedChain,
    volume_id: VolumeId,
    entry_id: OperatorId,
    entry: TestHolder,
    co_holders: BTreeMap<OperatorId, TestHolder>,
    staging_result: Result<(), WireError>,
    batches: Vec<VerifiedBatch>,
    refusals: Vec<(Vec<UploadId>, ErrorCode)>,
}

impl Fixture {
    fn start() -> Self {
        Self::start_with(Parameters::dev())
    }

    /// The entry holder is that of the first volume.
    fn start_with(parameters: Parameters) -> Self {
        let viewed = ViewedChain::start(parameters, 10);
        let UploadVolume { volume_id, entry_holder_id: entry_id, .. } = viewed.chain.state.list_upload_volumes()[0];
        let mut co_holders = viewed.start_holders();
        let (entry, batches, refusals) = (co_holders.remove(&entry_id).unwrap(), Vec::new(), Vec::new());
        Self { viewed, volume_id, entry_id, entry, co_holders, staging_result: Ok(()), batches, refusals }
    }

    fn build_deal(&mut self, seed: u64, size: u64) -> KeyedDeal {
        let deal = self.viewed.chain.build_deal(derive_account_id(0), &seed.to_le_bytes());
        self.viewed.chain.sign_deal(Deal { size, ..deal })
    }

    fn admit_deal(&mut self, deal: &Deal, is_connected: bool) -> Result<Destination, WireError> {
        let mut ingest = self.entry.holder.access_ingest(self.entry.now_ms);
        ingest.reserve_upload(deal, Some(self.volume_id))?;
        ingest.admit_upload(deal, Some(self.volume_id), |_| is_connected)
    }

    fn admit_new_deal(&mut self, seed: u64, size: u64) -> Result<Destination, Option<RetryScope>> {
        let deal = self.build_deal(seed, size).deal;
        self.admit_deal(&deal, true).map_err(|error| error.retry.map(|retry| retry.scope))
    }

    fn send_upload(&mut self, upload_id: UploadId, is_connected: bool) -> Result<Vec<Action>, WireError> {
        let (deal, volume_id) = (self.build_deal(upload_id, 8), self.volume_id);
        assert_eq!(self.admit_deal(&deal.deal, is_connected)?, Destination::Volume(volume_id));
        let event = IngestEvent::UploadReceived { upload_id, deal, volume_id, is_streamed: false };
        Ok(self.entry.give_events([Event::Ingest(event)]))
    }

    /// Performs `actions` and all that follow from them. An operator that is not in `co_holders` times out.
    fn perform_actions(&mut self, actions: Vec<Action>) {
        let entry_key = self.viewed.chain.state.get_operator(&self.entry_id).unwrap().keys.transport_key;
        let mut events = Vec::new();
        for action in actions {
            match action {
                Action::Ingest(IngestAction::StageUploads { group_id, .. }) => {
                    events.push(IngestEvent::UploadsStaged {
                        group_id,
                        result: self.staging_result.clone().map(|()| None),
                    });
                }
                Action::Ingest(IngestAction::SendOffer { offer, requests, .. }) => {
                    for (offer_id, co_holder) in requests {
                        let acknowledgement = self.co_holders.get_mut(&co_holder.id).map(|co_holder| {
                            let mut ingest = co_holder.holder.access_ingest(co_holder.now_ms);
                            let deal_ids = ingest.reserve_offer(&entry_key, &offer).unwrap();
                            ingest.acknowledge_offer(&offer, &deal_ids, None)
                        });
                        let result = acknowledgement.ok_or(OfferRefusal { is_busy: false, reason: "timeout".into() });
                        // The answers overtake the entry holder's own disk.
                        events.insert(0, IngestEvent::OfferAnswered { offer_id, result });
                    }
                }
                Action::Ingest(IngestAction::AcceptUploads { batch, .. }) | Action::SubmitBatch(batch) => {
                    self.batches.push(batch)
                }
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
fn a_volume_with_a_silent_co_holder_takes_no_uploads_and_is_closed() {
    let mut fixture = Fixture::start();
    assert_eq!(fixture.send_upload(0, false).unwrap_err().code, ErrorCode::NoWritableVolume);
    fixture.co_holders.remove(&fixture.viewed.chain.state.get_volume(fixture.volume_id).unwrap().holder_ids()[1]);
    let mut actions = Vec::new();
    for upload_id in 1..=3 {
        actions.extend(fixture.send_upload(upload_id, true).unwrap());
        fixture.entry.advance_time(200);
    }
    fixture.entry.advance_time(5_000);
    assert_eq!(fixture.admit_new_deal(4, 8), Err(Some(RetryScope::Volume)));
    fixture.perform_actions(actions);
    assert_eq!(fixture.refusals, [3, 2, 1].map(|upload_id| (vec![upload_id], ErrorCode::NoWritableVolume)));
    assert_eq!(fixture.count_recorded_deals(), 0);
    assert!(fixture.viewed.chain.state.get_volume(fixture.volume_id).is_none());
}

#[test]
fn each_co_holder_supplies_one_standby_which_takes_a_bounded_amount_from_holders_only() {
    let mut fixture = Fixture::start();
    let (state, volume_id) = (fixture.viewed.chain.state.clone(), fixture.volume_id);
    let get_key = |id: &OperatorId| state.get_operator(id).unwrap().keys.transport_key;
    let (volume, entry_key) = (state.get_volume(volume_id).unwrap(), get_key(&fixture.entry_id));
    let mut supplied_ids = Vec::new();
    for (id, co_holder) in &mut fixture.co_holders {
        let standbys = co_holder.holder.access_ingest(0).list_supplied_standbys(&entry_key, volume_id);
        assert_eq!(standbys.len(), usize::from(volume.holder_ids().contains(id)));
        supplied_ids.extend(standbys.iter().map(|standby| standby.id));
    }
    assert!(supplied_ids.len() == 2 && volume.list_current_standbys().all(|it| supplied_ids.contains(&it.operator_id)));

    let deals = Vec::from_iter((0..1_000).map(|seed| fixture.build_deal(seed, 1 << 20)));
    let offer = DealOffer { volume_id, tip_height: 0, deals };
    let mut ingest = fixture.co_holders.get_mut(&supplied_ids[0]).unwrap().holder.access_ingest(0);
    assert_eq!(ingest.reserve_standby_copies(&get_key(&supplied_ids[1]), &offer), None);
    let accepted = ingest.reserve_standby_copies(&entry_key, &offer).unwrap();
    assert!(accepted[0] && !accepted[999]);
    assert!(ingest.reserve_upload(&offer.deals[999].deal, None).is_ok());
    assert_eq!(fixture.entry.holder.access_ingest(0).reserve_standby_copies(&entry_key, &offer), None);
}

#[test]
fn a_granted_upload_passes_the_rate_limit_that_later_ones_reach() {
    let mut fixture = Fixture::start();
    let granted = fixture.build_deal(0, 1 << 20).deal;
    let mut ingest = fixture.entry.holder.access_ingest(fixture.entry.now_ms);
    ingest.grant_admission(&granted, Some(fixture.volume_id), |_| true).unwrap();
    assert_eq!((1..100).take_while(|&seed| fixture.admit_new_deal(seed, 1 << 20).is_ok()).count(), 17);
    assert_eq!(fixture.admit_new_deal(100, 8), Err(Some(RetryScope::Volume)));
    assert!(fixture.admit_deal(&granted, true).is_ok());
    fixture.entry.advance_time(100);
    assert!(fixture.admit_new_deal(100, 8).is_ok());
}

#[test]
fn a_full_volume_takes_uploads_for_a_few_blocks_and_then_relays_them() {
    let mut fixture = Fixture::start_with(Parameters { volume_bytes: 1 << 10, ..Parameters::dev() });
    assert_eq!(fixture.viewed.record_upload(1 << 10).0, fixture.volume_id);
    for (block_count, expected) in [(1, Destination::Volume(fixture.volume_id)), (8, Destination::Relay)] {
        (0..block_count).for_each(|_| fixture.viewed.run_block(Vec::new()));
        fixture.entry.give_view(fixture.viewed.build_view());
        assert_eq!(fixture.admit_new_deal(block_count, 8), Ok(expected));
    }
}

#[test]
fn admission_is_closed_only_while_the_node_is_behind() {
    let mut fixture = Fixture::start();
    for (queue_delay_ms, expected) in [(500, Some(Some(RetryScope::Network))), (100, None)] {
        let mut view = fixture.viewed.build_view();
        std::sync::Arc::make_mut(&mut view).queue_delay_ms = queue_delay_ms;
        fixture.entry.give_view(view);
        assert_eq!(fixture.admit_new_deal(0, 8).err(), expected);
    }
}

#[test]
fn nothing_is_acknowledged_that_the_entry_holder_could_not_stage() {
    let disk_error = WireError::new(ErrorCode::NoWritableVolume, "the disk failed");
    let mut fixture = Fixture { staging_result: Err(disk_error), ..Fixture::start() };
    let actions = fixture.send_upload(0, true).unwrap();
    fixture.perform_actions(actions);
    assert_eq!((fixture.batches.len(), fixture.refusals.len()), (0, 1));
}

#[test]
fn late_sealers_refuse_a_heavy_account_before_a_light_one() {
    for (file_count, expected) in [
        (1, [None, None]),
        (5, [Some(RetryScope::Account), None]),
        (7, [Some(RetryScope::Account), Some(RetryScope::Volume)]),
    ] {
        let mut fixture = Fixture::start_with(Parameters { release_blocks: 100, ..Parameters::dev() });
        let (viewed, volume_id) = (&mut fixture.viewed, fixture.volume_id);
        let build_upload = |byte| viewed.chain.build_upload(derive_account_id(0), volume_id, &vec![byte; 1 << 20]);
        let uploads = (0..file_count).map(build_upload).collect();
        viewed.produce_block(uploads);
        // A holder that wins a block with an upload ticket would record its seal, and not be late.
        viewed.chain.offline_ids.extend(viewed.chain.state.get_volume(volume_id).unwrap().holder_ids());
        let late_ms = viewed.chain.state.ledger_time_ms() + 8 * viewed.chain.state.pace().round_trip_ms;
        while viewed.chain.state.ledger_time_ms() < late_ms {
            viewed.produce_block(Vec::new());
            // The last block may come so late that the uploads are no longer recent.
            fixture.entry.give_view(viewed.build_view());
        }
        let scopes = [0, 1].map(|account_index| {
            let deal = Deal { account_id: derive_account_id(account_index), ..fixture.build_deal(0, 8).deal };
            let mut ingest = fixture.entry.holder.access_ingest(fixture.entry.now_ms);
            Some(ingest.admit_upload(&deal, Some(volume_id), |_| true).err()?.retry.unwrap().scope)
        });
        assert_eq!(scopes, expected, "{file_count} files");
    }
}

#[test]
fn file_beyond_the_bonded_capacity_is_refused_before_its_body() {
    let mut fixture = Fixture::start_with(Parameters { volume_bytes: 16 << 10, ..Parameters::dev() });
    let operator = fixture.viewed.chain.state.get_operator(&fixture.entry_id).unwrap().clone();
    let profile = OperatorProfile { capacity_bytes: 512 << 10, ..operator.profile };
    let action = AccountAction::UpdateOperator { operator_id: operator.id, profile };
    fixture.viewed.run_block(vec![fixture.viewed.chain.sign_account_action(operator.owner_id, action)]);
    fixture.entry.give_view(fixture.viewed.build_view());
    let deal = fixture.build_deal(0, 512 << 10).deal;
    assert_eq!(fixture.admit_deal(&deal, true).map_err(|error| error.code), Err(ErrorCode::NoWritableVolume));
    assert!(fixture.admit_new_deal(1, 64 << 10).is_ok());
}

#[test]
fn measured_sealing_wait_refuses_busy_accounts_first() {
    let mut fixture = Fixture::start();
    let destination = Ok(Destination::Volume(fixture.volume_id));
    let limit_ms = (10 * fixture.viewed.chain.state.pace().round_trip_ms).max(3_500);
    let mut admit_after_wait = |seed, limit_percent: u64| {
        let wait_ms = limit_ms * limit_percent / 100;
        fixture.entry.holder.access_ingest(fixture.entry.now_ms).set_sealing_wait(wait_ms);
        fixture.admit_new_deal(seed, 8)
    };
    assert_eq!(admit_after_wait(0, 90), destination);
    assert_eq!(admit_after_wait(1, 90), Err(Some(RetryScope::Account)));
    assert_eq!(admit_after_wait(2, 50), destination);
}
