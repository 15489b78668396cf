//! Performs the holder's sealing actions. Each returns the event that the holder expects.

use std::sync::Arc;

use anyhow::Context;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use zinvault_consensus::ChainView;
use zinvault_holder::Event;
use zinvault_holder::sealing::{SealedVersion, SealingTask, TicketOffer};
use zinvault_ledger::chunk_proof::{ChunkProof, ReplicaVersion};
use zinvault_ledger::deal::VolumePrefix;
use zinvault_ledger::ids::VolumeId;
use zinvault_seal::Hash;
use zinvault_store::StoreResult;
use zinvault_store::replica::StoredVersion;

use super::sealing_job::{Progress, SealingJob};
use super::{Sealer, refresh};
use crate::run_blocking;
use crate::withholding::{Access, Reader};

impl From<Progress> for SealedVersion {
    fn from(Progress { version, ticket }: Progress) -> Self {
        Self {
            volume_id: version.volume_id(),
            replica_root: version.root(),
            chunk_count: version.chunk_count(),
            has_deals: Arc::new(move |prefix| version.deals().starts_with(prefix)),
            ticket,
        }
    }
}

impl Sealer {
    pub fn start_task(
        self: Arc<Self>,
        task: SealingTask,
        view: Arc<ChainView>,
        is_retry: bool,
        progress_sender: mpsc::Sender<Progress>,
    ) -> impl Future<Output = Event> {
        let (volume_id, cancellation, start_time) = (task.volume_id, CancellationToken::new(), Instant::now());
        self.cancellations.lock().insert(volume_id, cancellation.clone());
        let job = SealingJob { sealer: self.clone(), view, task, is_retry, cancellation, progress_sender };
        async move {
            let result = job.run().await.map_err(|error| format!("{error:#}"));
            self.cancellations.lock().remove(&volume_id);
            if result.as_ref().is_ok_and(|&upload_bytes| upload_bytes > 0) {
                self.sealing_seconds.observe(start_time.elapsed().as_secs_f64());
            }
            Event::SealingFinished { volume_id, result: result.map(drop) }
        }
    }

    pub fn cancel_task(&self, volume_id: VolumeId) {
        if let Some(cancellation) = self.cancellations.lock().get(&volume_id) {
            cancellation.cancel();
        }
    }

    /// Waits until a stored version has all of `prefix`.
    pub async fn wait_for_version(&self, volume_id: VolumeId, prefix: VolumePrefix) -> StoreResult<Arc<StoredVersion>> {
        loop {
            let (progress, replicas) = (self.commit_progress.notified(), self.context.replicas.clone());
            let volume = run_blocking(move || replicas.get_volume(volume_id)).await?;
            match volume.as_ref().and_then(|volume| volume.find_version_with(&prefix)) {
                Some(version) if version.chunk_count() >= prefix.chunk_count => return Ok(version.clone()),
                _ => progress.await,
            }
        }
    }

    pub async fn offer_ticket(self: Arc<Self>, offer: TicketOffer) {
        run_blocking(move || match self.prove_ticket(&offer) {
            Ok(proof)
                if Access::new(&self.context, Reader::Public).check_proof(offer.record.volume_id, &proof).is_err() => {}
            Ok(proof) => self.context.chain.submit_ticket(offer.into_ticket(proof)),
            Err(error) => tracing::warn!(%error, volume_id = offer.record.volume_id, "cannot prove an upload ticket"),
        })
        .await;
    }

    fn prove_ticket(&self, offer: &TicketOffer) -> anyhow::Result<ChunkProof> {
        let version = self.context.replicas.find_version(offer.record.volume_id, &offer.record.to_version())?;
        let version = version.context("the ticket's version is no longer stored")?;
        Ok(version.build_chunk_proofs(offer.deal_count, &[offer.position])?.remove(0))
    }

    pub async fn seal_refresh_window(self: Arc<Self>, view: Arc<ChainView>) -> Option<Event> {
        let challenge = view.challenge;
        let error = run_blocking(move || refresh::seal_window(&self, &view)).await.err()?;
        tracing::debug!("cannot seal the refresh window: {error:#}");
        Some(Event::RefreshWindowFailed { challenge })
    }

    pub async fn finish_refresh(self: Arc<Self>, volume_id: VolumeId, recorded: ReplicaVersion, salt: Hash) -> Event {
        let result = refresh::finish_refresh(self, volume_id, recorded, salt).await;
        let result = result.map(|version| Progress { version, ticket: None }.into());
        Event::RefreshFinished { volume_id, result: result.map_err(|error| format!("{error:#}")) }
    }
}
