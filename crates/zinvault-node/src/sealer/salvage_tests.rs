//! Repairs of a volume whose only source has one damaged file.

use std::path::PathBuf;
use std::sync::Arc;

use zinvault_consensus::ChainView;
use zinvault_holder::sealing::{SealingTask, TaskKind};
use zinvault_ledger::records::OperatorAction;
use zinvault_ledger::salvage::PrefixProof;
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::{TestChain, derive_account_id, protect_closed_volumes};
use zinvault_seal::Hash;
use zinvault_store::replica::StoredVersion;

use super::salvage::build_salvage_record;
use super::sealing_job::SealingJob;
use super::test_utils::SealerFixture;
use super::{Parameters, Sealer};

const FILE_SIZE: usize = 100 << 10;

/// Runs a repeated attempt at a repair, and returns the version that it offers for a seal record.
async fn run_repair(fixture: &SealerFixture, view: Arc<ChainView>) -> Option<Arc<StoredVersion>> {
    let (sealer, volume_id) = (fixture.sealer.clone(), fixture.volume_id);
    let target = view.tip.state.get_volume(volume_id).unwrap().prefix;
    let task = SealingTask { volume_id, kind: TaskKind::Repair { priority: 0 }, target, ticket_positions: 0..0 };
    let (progress_sender, mut receiver) = tokio::sync::mpsc::channel(16);
    let job = SealingJob { sealer, view, task, is_retry: true, cancellation: Default::default(), progress_sender };
    println!("repair result: {:?}", job.run().await);
    std::iter::from_fn(|| receiver.try_recv().ok()).last().map(|progress| progress.version)
}

struct DamagedVolume {
    replacement: SealerFixture,
    view: Arc<ChainView>,
    pack_path: PathBuf,
    _source: SealerFixture,
}

impl DamagedVolume {
    /// The volume has three files, each filled with its index. The second is damaged.
    async fn start() -> Self {
        let parameters = Parameters { min_delay_ms: 60_000, ..Parameters::dev() };
        let [mut source, mut replacement] = [(); 2].map(|()| SealerFixture::start(parameters.clone(), 1));
        let uploads = [0, 1, 2].map(|index| source.stage_content(&vec![index; FILE_SIZE]));
        source.seal_volume(source.build_view(&uploads.each_ref(), Hash([1; 32]))).await;
        let uploads = [0, 1, 2].map(|index| replacement.build_upload(&vec![index; FILE_SIZE]));
        let view = replacement.build_view(&uploads.each_ref(), Hash([1; 32]));
        replacement.start_co_holders(&source.sealer.context.replicas).await;
        let entries = std::fs::read_dir(source.sealer.context.config.data_dir.join("replicas")).unwrap();
        let pack_path =
            entries.map(|it| it.unwrap().path()).find(|it| it.extension() == Some("pack".as_ref())).unwrap();
        let volume = Self { replacement, view, pack_path, _source: source };
        volume.flip_bit();
        volume
    }

    fn flip_bit(&self) {
        let mut bytes = std::fs::read(&self.pack_path).unwrap();
        bytes[FILE_SIZE * 3 / 2] ^= 1;
        std::fs::write(&self.pack_path, bytes).unwrap();
    }

    async fn run_repair(&self) -> Option<Arc<StoredVersion>> {
        run_repair(&self.replacement, self.view.clone()).await
    }

    fn list_readable_files(&self) -> Vec<u8> {
        let stored = self.replacement.sealer.context.replicas.get_volume(self.replacement.volume_id).unwrap();
        let Some(version) = stored.and_then(|it| it.versions().last().cloned()) else { return Vec::new() };
        let read_file =
            |index: u8| version.read_segment(index.into(), 0).map(|it| assert!(it.content == vec![index; FILE_SIZE]));
        (0..3).filter(|index| read_file(*index).is_ok()).collect()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn files_after_a_damaged_one_are_copied_and_the_gap_is_filled_later() {
    let volume = DamagedVolume::start().await;
    assert!(volume.run_repair().await.is_none_or(|version| !version.has_gaps()));
    assert_eq!(volume.list_readable_files(), [0, 2]);

    volume.flip_bit();
    assert!(!volume.run_repair().await.unwrap().has_gaps());
    assert_eq!(volume.list_readable_files(), [0, 1, 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn salvage_record_has_only_the_damaged_file_as_a_gap_and_proves_the_others() {
    let volume = DamagedVolume::start().await;
    volume.run_repair().await;
    let (Sealer { context, operator_id, .. }, volume_id) = (&*volume.replacement.sealer, volume.replacement.volume_id);
    let (stored, state) = (context.replicas.get_volume(volume_id).unwrap().unwrap(), &volume.view.tip.state);
    let record = build_salvage_record(&stored, state.get_volume(volume_id).unwrap().prefix).unwrap();
    assert_eq!(record.gaps, vec![100..200; 1]);
    for proof in stored.find_version(&record.version).unwrap().build_chunk_proofs(3, &[0, 99, 200, 299]).unwrap() {
        proof.verify(state.network_id(), operator_id, &record.version, state.parameters().seal_rounds()).unwrap();
    }
}

/// A source with only the first file stands in for the decoder of the volume's parity group.
#[tokio::test(flavor = "multi_thread")]
async fn files_that_parity_covers_are_copied_and_recorded_after_the_loss_of_a_late_upload() {
    let [mut source, mut replacement] =
        [(); 2].map(|()| SealerFixture::start(Parameters { min_delay_ms: 60_000, ..Parameters::dev() }, 1));
    let parameters = Parameters { volume_bytes: 4 << 10, parity_group_size: 3, standby_count: 0, ..Parameters::dev() };
    let mut chain = TestChain::new(Parameters { deal_lifetime_ms: 400_000, ..parameters }, 12, 1);
    chain.run_until(State::is_idle);
    let volume_id = chain.find_writable_volume().unwrap();
    (source.chain, source.volume_id) = (chain.clone(), volume_id);
    let upload = source.stage_content(&[0; 4 << 10]);
    run_repair(&source, source.build_view(&[&upload], Hash([1; 32]))).await.unwrap();

    let save_file = |chain: &mut TestChain, volume_id, content: &[u8]| {
        let upload = chain.build_upload(derive_account_id(0), volume_id, content);
        chain.produce_block(vec![upload]);
        chain.run_until(State::is_idle);
    };
    for byte in 0..3 {
        let member_id = chain.find_writable_volume().unwrap();
        save_file(&mut chain, member_id, &[byte; 4 << 10]);
    }
    chain.run_until(|state| !state.forming_groups().is_empty());
    chain.state = protect_closed_volumes(&chain.state);
    save_file(&mut chain, volume_id, &vec![4; (1 << 20) + 1]);
    let holder = chain.state.get_volume(volume_id).unwrap().holders()[0].clone();
    let loss = OperatorAction::ReportLoss { volume_id, replica_root: holder.version.replica_root };
    chain.produce_block(vec![chain.sign_operator_action(holder.operator_id, loss)]);

    (replacement.chain, replacement.volume_id) = (chain.clone(), volume_id);
    replacement.start_co_holders(&source.sealer.context.replicas).await;
    run_repair(&replacement, replacement.build_view(&[], Hash([1; 32]))).await;
    let stored = replacement.sealer.context.replicas.get_volume(volume_id).unwrap().expect("nothing was copied");
    assert_eq!(stored.versions().last().unwrap().read_segment(0, 0).unwrap().content, [0; 4 << 10]);
    let mut record = build_salvage_record(&stored, chain.state.find_parity_prefix(volume_id).unwrap()).unwrap();
    let repairer_id = chain.state.get_volume(volume_id).unwrap().repairers()[0].operator_id;
    for is_valid in [true, false] {
        let action = OperatorAction::RecordSalvage {
            record: record.clone().into(),
            prefix_proof: Some(PrefixProof::ParityGroup),
        };
        assert_eq!(chain.state.check_batch(&chain.sign_operator_action(repairer_id, action)).is_ok(), is_valid);
        record.version.prefix.deal_root = Hash::ZERO;
    }
}
