//! Runs copy jobs on real stores, for forks that a test chain builds.

use bytes::Bytes;
use zinvault_holder::attestation::{PresealCheck, PresealEvidence};
use zinvault_holder::sealing::SealerRole;
use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::chunk_proof::ReplicaVersion;
use zinvault_ledger::preseal::PRESEALING_SALT;
use zinvault_seal::Hash;
use zinvault_seal::content::{SEGMENT_CHUNK_COUNT, SEGMENT_LENGTH, count_segments};
use zinvault_store::staging::VerifiedSmallFile;

use super::plaintext::restore_orphaned_files;
use super::sealing_job::Progress;
use super::test_utils::SealerFixture;
use super::*;

fn start_fixture() -> SealerFixture {
    SealerFixture::start(Parameters { min_delay_ms: 60_000, ..Parameters::dev() }, 4)
}

impl SealerFixture {
    /// Stages a file of `size` bytes and returns its deal batch.
    fn stage_upload(&mut self, size: usize) -> VerifiedBatch {
        self.stage_content(&(0..size).map(|offset| (offset % 251) as u8).collect::<Vec<_>>())
    }

    /// Runs the job for a child of the tip that records `uploads`. Returns its last report and the chunks it sealed.
    async fn seal_fork(&self, uploads: &[&VerifiedBatch], challenge: Hash) -> (Progress, anyhow::Result<u64>) {
        let previous_bytes = self.sealer.sealed_bytes.get();
        let (progress, result) = self.run_sealing_job(self.build_view(uploads, challenge)).await;
        let progress = progress.unwrap();
        self.assert_provable(&progress, challenge);
        (progress, result.map(|_| (self.sealer.sealed_bytes.get() - previous_bytes) / 1024))
    }

    /// Checks the ticket, and the first and last chunk of every file, as the ledger would.
    fn assert_provable(&self, Progress { version, ticket }: &Progress, challenge: Hash) {
        let (deals, ticket) = (version.deals(), ticket.unwrap());
        let prefix = deals.get_prefix(deals.deal_count()).unwrap();
        let recorded =
            ReplicaVersion { replica_root: version.root(), sealed_chunk_count: version.chunk_count(), prefix };
        let mut positions = vec![ticket.position];
        positions.extend(deals.iter_from(0).flat_map(|(_, entry)| [entry.first_chunk, entry.end_chunk() - 1]));
        positions.retain(|position| *position < version.chunk_count());
        let proofs = version.build_chunk_proofs(prefix.deal_count, &positions).unwrap();
        for proof in &proofs {
            proof.verify(&self.sealer.context.network_id, &self.sealer.operator_id, &recorded, 1).unwrap();
        }
        let ticket_count = version.chunk_count().min(self.sealer.parameters().upload_ticket_limit);
        let best_leaf = version.read_sealed(0..ticket_count).unwrap().leaves.into_iter().min().unwrap();
        assert_eq!((proofs[0].chunk.salt, proofs[0].chunk.compute_leaf()), (challenge, best_leaf));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reorg_seals_only_the_segments_with_tickets_again() {
    let mut fixture = start_fixture();
    let [empty, small, large] = [0, 20_000, 3 * SEGMENT_LENGTH + 1].map(|size| fixture.stage_upload(size));
    let (first, sealed_count) = fixture.seal_fork(&[&empty, &small, &large], Hash([1; 32])).await;
    assert_eq!(sealed_count.unwrap(), first.version.chunk_count());

    let (repeated, sealed_count) = fixture.seal_fork(&[&empty, &small, &large], Hash([1; 32])).await;
    assert_eq!((repeated.version.root(), sealed_count.unwrap()), (first.version.root(), 0));

    // The plaintext of the new tickets has to be decoded from the other fork's version.
    fixture.sealer.context.staging.remove_expired_files(Height::MAX);
    let (reordered, sealed_count) = fixture.seal_fork(&[&large, &small, &empty], Hash([2; 32])).await;
    assert_eq!(
        (reordered.version.chunk_count(), sealed_count.unwrap()),
        (first.version.chunk_count(), SEGMENT_CHUNK_COUNT)
    );

    let (shortened, sealed_count) = fixture.seal_fork(&[&empty, &small], Hash([1; 32])).await;
    assert_eq!((shortened.version.chunk_count(), sealed_count.unwrap()), (21, 0));
    fixture.assert_provable(&first, Hash([1; 32]));
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_pieces_with_tickets_are_sealed_after_the_block() {
    let mut fixture = start_fixture();
    let (mut uploads, mut files) = (Vec::new(), Vec::new());
    for size in [0, 20_000, 2 * SEGMENT_LENGTH + 1, 300_000, 5_000, 1] {
        let content = Bytes::from_iter((0..size).map(|offset| (offset % 251) as u8));
        let upload = fixture.stage_content(&content);
        let Batch::Deals(batch) = upload.batch() else { panic!("expected a deal batch") };
        files.extend((size != 5_000).then(|| VerifiedSmallFile::new(batch.deals[0].deal, content).unwrap()));
        uploads.push(upload);
    }
    fixture.sealer.preseal_small_files(SealerRole::Holder, 0, &files);
    fixture.sealer.wait_for_presealing().await;
    let roots = vec![fixture.sealer.build_presealed_root(fixture.volume_id, &files).await.unwrap()];
    let challenge = Hash([1; 32]);
    let (Progress { version, .. }, sealed_count) = fixture.seal_fork(&Vec::from_iter(&uploads), challenge).await;
    // The 512 tickets end in the third file's fourth piece, and the file of five chunks was not presealed.
    assert_eq!(sealed_count.unwrap(), 1 + 20 + 4 * 128 + 5);
    assert!((0..512).all(|position| version.get_salt(position) == Some(challenge)));
    assert_eq!(version.get_salt(1 + 20 + 4 * 128), Some(PRESEALING_SALT));
    for (deal_index, entry) in version.deals().iter_from(0) {
        (0..count_segments(entry.size)).for_each(|index| drop(version.read_segment(deal_index, index).unwrap()));
    }

    // The root proves every file that was presealed, including the chunks that have since become tickets.
    let sealer = &fixture.sealer;
    let is_confirmed = |(_, entry): (u32, &DealEntry)| {
        let proofs = version.build_chunk_proofs(6, &[entry.first_chunk, entry.end_chunk() - 1]).unwrap();
        let paths = sealer.build_preseal_paths(&roots, &proofs);
        let (network_id, holder_id) = (&sealer.context.network_id, &sealer.operator_id);
        let preseal =
            PresealCheck { id: Hash::ZERO, positions: entry.first_chunk..entry.end_chunk(), roots: roots.clone() };
        PresealEvidence { network_id, holder_id, seal_rounds: 1, proofs: &proofs, paths: &paths }
            .confirms_preseal(&preseal)
    };
    assert_eq!(Vec::from_iter(version.deals().iter_from(0).map(is_confirmed)), [true, true, true, true, false, true]);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_files_before_a_damaged_staged_file_are_committed() {
    let mut fixture = start_fixture();
    let damaged = fixture.stage_upload(30_000);
    let staging_directory = fixture.sealer.context.config.data_dir.join("staging");
    let path = std::fs::read_dir(staging_directory).unwrap().next().unwrap().unwrap().path();
    let mut stored_bytes = std::fs::read(&path).unwrap();
    stored_bytes[1000] ^= 1;
    std::fs::write(&path, stored_bytes).unwrap();
    let intact = fixture.stage_upload(SEGMENT_LENGTH);

    let (progress, result) = fixture.seal_fork(&[&intact, &damaged], Hash([1; 32])).await;
    assert!(result.unwrap_err().to_string().contains("corrupt"));
    assert_eq!(progress.version.chunk_count(), SEGMENT_CHUNK_COUNT);
    assert_eq!(fixture.sealer.context.staging.get_staged_bytes(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sealed_file_leaves_staging_and_returns_if_a_reorg_drops_its_deal() {
    let mut fixture = start_fixture();
    let [kept, dropped] = [1000, 20_000].map(|size| fixture.stage_upload(size));
    let (sealer, volume_id) = (&fixture.sealer, fixture.volume_id);
    let restore_files = |uploads: &[&VerifiedBatch], min_expiry_tick| {
        let view = fixture.build_view(uploads, Hash::ZERO);
        let stored = sealer.context.replicas.get_volume(volume_id).unwrap().unwrap();
        restore_orphaned_files(sealer, stored.versions(), view.tip.state.get_volume(volume_id), min_expiry_tick)
            .unwrap();
        sealer.context.staging.get_staged_bytes()
    };
    fixture.seal_fork(&[&dropped, &kept], Hash([1; 32])).await.1.unwrap();
    assert_eq!(restore_files(&[&dropped, &kept], 0), 0);

    let (progress, _) = fixture.seal_fork(&[&kept], Hash([2; 32])).await;
    let expiry_tick = sealer.context.chain.get_view().tip.state.compute_max_tick_at(fixture.chain.state.height() + 1)
        + sealer.parameters().compute_deal_lifetime(0);
    assert_eq!(restore_files(&[&kept], expiry_tick + 1), 0);
    assert_eq!(restore_files(&[&kept], expiry_tick), 20_000);

    sealer.context.replicas.retain_versions(volume_id, |version| version.root() == progress.version.root()).unwrap();
    let (progress, result) = fixture.seal_fork(&[&kept, &dropped], Hash([3; 32])).await;
    assert_eq!((progress.version.chunk_count(), result.unwrap()), (21, 21));
}
