//! What an operator concludes from how long each volume's deals have been waiting.

use zinvault_holder::sealing::SealedVersion;
use zinvault_holder::{Action, Event};
use zinvault_ledger::Hash;
use zinvault_ledger::batch::Batch;
use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::SealRecord;
use zinvault_ledger::test_utils::derive_account_id;
use zinvault_ledger::upload_order::UploadVolume;

use crate::support::{TestHolder, ViewedChain, list_batches};

/// A chain that saves no deal, with its first four volumes for filings.
fn start_chain() -> (ViewedChain, Vec<UploadVolume>) {
    let viewed =
        ViewedChain::start(Parameters { time_unit_ms: 10_000, release_ms: 3_600_000, ..Parameters::dev() }, 20);
    let volumes = viewed.chain.state.list_upload_volumes().into_iter().filter(|it| !it.is_bulk).take(4).collect();
    (viewed, volumes)
}

fn record_uploads(viewed: &mut ViewedChain, volumes: &[UploadVolume]) {
    let height = viewed.chain.state.height();
    let build_upload = |it: &UploadVolume| {
        viewed.chain.build_upload(derive_account_id(0), it.volume_id, format!("{height} {}", it.volume_id).as_bytes())
    };
    let uploads = volumes.iter().map(build_upload).collect();
    viewed.produce_block(uploads);
}

fn produce_empty_blocks(viewed: &mut ViewedChain, duration_ms: u64) {
    let end_ms = viewed.chain.state.ledger_time_ms() + duration_ms;
    while viewed.chain.state.ledger_time_ms() < end_ms {
        viewed.produce_block(Vec::new());
    }
}

fn is_refused(viewed: &mut ViewedChain, entry: &mut TestHolder, volume_id: VolumeId) -> bool {
    entry.give_view(viewed.build_view());
    let deal = viewed.chain.build_deal(derive_account_id(0), b"a filing");
    let result = entry.holder.access_ingest(entry.now_ms).admit_upload(&deal, Some(volume_id), |_| true);
    result.is_err_and(|error| error.message.contains("later than the other volumes"))
}

#[test]
fn volume_that_waits_much_longer_than_the_others_refuses_filings_for_some_seconds() {
    for is_only_late_volume in [true, false] {
        let (mut viewed, volumes) = start_chain();
        let mut entry = viewed.start_holders().remove(&volumes[0].entry_holder_id).unwrap();
        record_uploads(&mut viewed, &volumes[..if is_only_late_volume { 1 } else { 4 }]);
        produce_empty_blocks(&mut viewed, 1_500);
        assert!(!is_refused(&mut viewed, &mut entry, volumes[0].volume_id));
        record_uploads(&mut viewed, &volumes[1..]);
        assert_eq!(is_refused(&mut viewed, &mut entry, volumes[0].volume_id), is_only_late_volume);
        // By then all volumes are late.
        produce_empty_blocks(&mut viewed, 4_000);
        assert!(!is_refused(&mut viewed, &mut entry, volumes[0].volume_id));
    }
}

#[test]
fn busy_standby_spaces_its_records_only_if_other_volumes_are_late_too() {
    let has_second_batch = |network_wait_ms| {
        let (mut viewed, volumes) = start_chain();
        record_uploads(&mut viewed, &volumes[1..]);
        produce_empty_blocks(&mut viewed, network_wait_ms);
        let volume_id = volumes[0].volume_id;
        let standby_id = viewed.chain.state.get_volume(volume_id).unwrap().list_sealer_ids().last().unwrap();
        let mut standby = viewed.start_holders().remove(&standby_id).unwrap();
        let mut actions: Vec<Action> = Vec::new();
        for root_byte in [1, 2] {
            record_uploads(&mut viewed, &volumes[..1]);
            let mut view = viewed.build_view();
            std::sync::Arc::make_mut(&mut view).queue_delay_ms = 300;
            actions = standby.give_view(view);
            let chunk_count = viewed.chain.state.get_volume(volume_id).unwrap().prefix.chunk_count;
            let (replica_root, has_deals) = (Hash([root_byte; 32]), std::sync::Arc::new(|_: &_| true));
            let version = SealedVersion { volume_id, replica_root, chunk_count, has_deals, ticket: None };
            actions.extend(standby.give_events([Event::VersionSealed(version)]));
            actions.extend(standby.advance_time(if root_byte == 1 { 0 } else { 1_000 }));
        }
        let is_second = |record: &SealRecord| record.replica_root == Hash([2; 32]);
        list_batches(&actions)
            .iter()
            .any(|it| matches!(it.batch(), Batch::Seals(signed) if signed.body.records.iter().any(is_second)))
    };
    assert_eq!([0, 5_000].map(has_second_batch), [true, false]);
}
