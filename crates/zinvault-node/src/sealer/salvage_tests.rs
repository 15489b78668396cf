//! Repairs of a volume whose only source has one damaged file.

use std::path::PathBuf;
use std::sync::Arc;

use zinvault_consensus::ChainView;
use zinvault_holder::sealing::{SealingTask, TaskKind, plan_sealing_tasks};
use zinvault_seal::Hash;
use zinvault_store::replica::StoredVersion;

use super::Parameters;
use super::sealing_job::SealingJob;
use super::test_utils::SealerFixture;

const FILE_SIZE: usize = 100 << 10;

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

    /// Runs a repeated attempt at the repair, and returns the version that it offers for a seal record.
    async fn run_repair(&self) -> Option<Arc<StoredVersion>> {
        let (sealer, view) = (self.replacement.sealer.clone(), self.view.clone());
        let task = plan_sealing_tasks(&view.tip.state, &sealer.operator_id).remove(0);
        let task = SealingTask { kind: TaskKind::Repair { priority: 0 }, ticket_positions: 0..0, ..task };
        let (progress_sender, mut receiver) = tokio::sync::mpsc::channel(16);
        let job = SealingJob { sealer, view, task, is_retry: true, cancellation: Default::default(), progress_sender };
        println!("repair result: {:?}", job.run().await);
        std::iter::from_fn(|| receiver.try_recv().ok()).last().map(|progress| progress.version)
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
#[should_panic(expected = "known issue: copies of a volume with a lost file are not recorded")]
async fn files_after_a_damaged_one_get_a_seal_record() {
    let recorded = DamagedVolume::start().await.run_repair().await;
    assert!(
        recorded.is_some_and(|it| it.read_segment(2, 0).is_ok()),
        "known issue: copies of a volume with a lost file are not recorded"
    );
}
