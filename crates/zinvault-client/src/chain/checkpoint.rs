//! The checkpoint: the newest final block that the client has verified, with its voter set.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use zinvault_ledger::certificate::BlockRef;
use zinvault_ledger::ids::{Height, Tick};
use zinvault_ledger::light::{ChainProofError, FinalityProof, TrustedVoters};

use super::LightClient;
use crate::transport::{CallError, Hedge, Node, OperatorUrls};
use crate::wire::{ErrorCode, FinalityRequest, TipRequest, WireError};
use crate::{ClientError, Network, SetupError};
use zinvault_config::write_checkpoint;
use zinvault_fs::{DEFAULT_MODE, replace_file};

const CHECKPOINT_FILE_NAME: &str = "checkpoint.json";
const OPERATORS_FILE_NAME: &str = "operators.json";
/// Bounds the proofs that one node can make the client fetch on the way to one anchor.
const MAX_BISECTION_STEPS: usize = 512;
const FIRST_UPDATE_TIMEOUT: Duration = Duration::from_secs(2);

/// Reads a checkpoint file of `network`.
pub fn read_checkpoint(path: &Path, network: &Network) -> Result<TrustedVoters, SetupError> {
    Ok(zinvault_config::read_checkpoint(path, network.id())?.with_restart_sets(&network.founders().restart_set_hashes))
}

impl LightClient {
    /// Returns the checkpoint.
    pub fn get_checkpoint(&self) -> Arc<TrustedVoters> {
        self.checkpoint.lock().clone()
    }

    /// Returns the height of the checkpoint.
    pub fn get_finalized_height(&self) -> Height {
        self.checkpoint.lock().block.height
    }

    /// Returns the height and the tick of the checkpoint, or `None` until a node has confirmed a stored one.
    pub fn get_final_position(&self) -> Option<(Height, Tick)> {
        let checkpoint = self.checkpoint.lock();
        let height = checkpoint.block.height;
        Some((height, if height == 0 { 0 } else { (*self.final_tick.lock())? }))
    }

    /// Verifies `anchor`, and adopts it if it is newer than the checkpoint.
    pub async fn verify_anchor(&self, node: &Node, anchor: &FinalityProof) -> Result<(), CallError> {
        let trusted = self.verify_certified(node, anchor).await?;
        let mut checkpoint = self.checkpoint.lock();
        if anchor.header.height >= checkpoint.block.height {
            *self.final_tick.lock() = Some(anchor.header.tick);
        }
        if trusted.block.height > checkpoint.block.height {
            *checkpoint = Arc::new(trusted);
            *self.checkpoint_time.lock() = Some(Instant::now());
        }
        drop(checkpoint);
        self.publish_status();
        Ok(())
    }

    /// Verifies `anchor`, which need not be final, and returns the checkpoint that it would give.
    ///
    /// If the voters have changed too much since the checkpoint, `node` supplies proofs of the sets in between.
    pub(super) async fn verify_certified(
        &self,
        node: &Node,
        anchor: &FinalityProof,
    ) -> Result<TrustedVoters, CallError> {
        let mut trusted = TrustedVoters::clone(&self.get_checkpoint());
        let mut intermediate_proofs = Vec::new();
        for _ in 0..MAX_BISECTION_STEPS {
            let proof = intermediate_proofs.last().unwrap_or(anchor);
            let result = trusted.verify_finality_with(proof, |checks| self.verified_votes.verify_votes(checks));
            let set_id = match result.inspect(|()| trusted.trust_verified(proof)) {
                Ok(()) if intermediate_proofs.pop().is_some() => continue,
                Ok(()) => return Ok(trusted),
                // For adjacent sets this selects the trusted set, whose handover block announces its successor.
                Err(ChainProofError::UntrustedVoters { set_id, trusted_set_id }) if set_id > trusted_set_id => {
                    trusted_set_id.midpoint(set_id)
                }
                Err(error) => return Err(CallError::from_invalid(error)),
            };
            intermediate_proofs.push(node.send_request(&FinalityRequest { set_id: Some(set_id) }).await?);
            if intermediate_proofs.len() > u64::BITS as usize {
                break;
            }
        }
        Err(CallError::Invalid(format!("no proofs lead from the checkpoint to voter set {}", anchor.voters.set_id)))
    }

    /// Advances the checkpoint to the newest final block that a quorum of nodes knows. Fails if none answers.
    pub async fn update_checkpoint(&self) -> Result<(), ClientError> {
        let mut hedge = self.hedge_across_nodes(|node| async move {
            self.verify_anchor(&node, &node.send_request(&FinalityRequest { set_id: None }).await?).await
        });
        let quorum = self.directory.get_quorum();
        hedge.start_calls(quorum);
        for response_count in 0..quorum {
            if hedge.wait_for_response().await.is_none() && response_count == 0 {
                return Err(hedge.build_error("a finality proof"));
            }
        }
        Ok(())
    }

    /// Fails unless a quorum of operators has confirmed the checkpoint within a time unit. A few nodes that are cut off
    /// have valid proofs of an old state, which would hide an account's later changes.
    pub async fn confirm_checkpoint(&self) -> Result<(), ClientError> {
        let mut confirmation_time = self.confirmation_time.lock().await;
        if confirmation_time.is_some_and(|time| time.elapsed() < self.network.time_unit()) {
            return Ok(());
        }
        if self.ask_quorum_for_finality().await.is_err() {
            // The operators may have moved.
            self.refresh_directory_briefly().await;
            self.ask_quorum_for_finality().await?;
        }
        *confirmation_time = Some(Instant::now());
        Ok(())
    }

    async fn ask_quorum_for_finality(&self) -> Result<(), ClientError> {
        // The weights of a stored checkpoint may be long out of date.
        self.get_known_final_block().await;
        let quorum = self.resolve_quorum().await;
        let mut hedge = self.hedge_across_quorum(&quorum, |node| async move {
            let tip = node.send_request(&TipRequest::default()).await?;
            if !tip.is_synced {
                return Err(CallError::Refused(WireError::new(ErrorCode::Syncing, "the node is catching up")));
            }
            self.fetch_finality(&node, tip.finalized_height).await
        });
        let (_, is_reached) = hedge.wait_for_quorum(&quorum).await;
        is_reached.then_some(()).ok_or_else(|| hedge.build_error(&format!("the last final block from {quorum}")))
    }

    /// Returns the checkpoint's block, which may be one time unit old. The first call updates the checkpoint, since a
    /// client that has just started would otherwise accept state as old as its last run.
    pub async fn get_known_final_block(&self) -> BlockRef {
        let update =
            async || drop(tokio::time::timeout(FIRST_UPDATE_TIMEOUT, Box::pin(self.update_checkpoint())).await);
        self.first_checkpoint_update.get_or_init(update).await;
        self.checkpoint.lock().block
    }

    /// Returns the block against which the age of an answer is judged, after verifying the reported final height.
    pub async fn get_recent_final_block(&self) -> BlockRef {
        let first_reported_height = self.status.borrow().reported_final_height;
        let get_target_height = || self.status.borrow().reported_final_height.min(first_reported_height);
        if self.get_known_final_block().await.height < first_reported_height {
            let update = async {
                let _guard = self.finality_fetch_lock.lock().await;
                let height = get_target_height();
                if self.get_finalized_height() < height {
                    let call_node = |node: Arc<Node>| async move { self.request_finality(&node, height).await };
                    let hedge = Hedge::new(self.list_followed_nodes(), &self.query_delay, call_node);
                    drop(hedge.get_first_response("a finality proof").await);
                }
            };
            let timeout = FIRST_UPDATE_TIMEOUT.max(self.network.time_unit() / 2);
            drop(tokio::time::timeout(timeout, Box::pin(update)).await);
        }
        self.checkpoint.lock().block
    }

    /// Advances the checkpoint to at least `finalized_height`, which `node` claims to have.
    pub(super) async fn fetch_finality(&self, node: &Node, finalized_height: Height) -> Result<(), CallError> {
        // The timeout keeps a frozen node, which holds the lock, from delaying the others.
        let _guard = tokio::time::timeout(self.network.time_unit() / 10, self.finality_fetch_lock.lock()).await;
        if self.get_final_position().is_none_or(|(height, _)| height < finalized_height) {
            self.request_finality(node, finalized_height).await?;
        }
        Ok(())
    }

    /// Adopts the last final block of `node`, and fails if that is below `min_height`.
    async fn request_finality(&self, node: &Node, min_height: Height) -> Result<(), CallError> {
        let proof = node.send_request(&FinalityRequest { set_id: None }).await?;
        self.verify_anchor(node, &proof).await?;
        let message = || format!("the final height is {}, expected at least {min_height}", proof.header.height);
        (proof.header.height >= min_height)
            .then_some(())
            .ok_or_else(|| CallError::Refused(WireError::new(ErrorCode::Syncing, message())))
    }

    /// Loads the checkpoint and the directory. Both can be fetched again, so unusable files are ignored.
    pub(super) fn load_data_directory(&self) {
        let mut operator_urls = self.network.list_founder_urls();
        if let Some(directory) = self.data_directory.as_ref().filter(|path| path.join(CHECKPOINT_FILE_NAME).exists()) {
            zinvault_fs::restore_from_backup(&directory.join(CHECKPOINT_FILE_NAME));
            match read_checkpoint(&directory.join(CHECKPOINT_FILE_NAME), &self.network) {
                Ok(checkpoint) => {
                    *self.checkpoint.lock() = Arc::new(checkpoint);
                    let content = std::fs::read(directory.join(OPERATORS_FILE_NAME)).unwrap_or_default();
                    operator_urls.extend(serde_json::from_slice::<OperatorUrls>(&content).unwrap_or_default());
                }
                Err(error) => tracing::warn!(%error, "verifying from genesis"),
            }
        }
        self.directory.set_operator_urls(&operator_urls);
    }

    /// Stores the checkpoint and the directory for the next run.
    pub async fn save_data_directory(&self) {
        let Some(directory) = self.data_directory.clone() else { return };
        let (checkpoint, operator_urls) = (self.get_checkpoint(), self.directory.get_operator_urls());
        let result = tokio::task::spawn_blocking(move || {
            replace_file(&directory.join(OPERATORS_FILE_NAME), &serde_json::to_vec(&operator_urls)?, DEFAULT_MODE)?;
            write_checkpoint(&directory.join(CHECKPOINT_FILE_NAME), &checkpoint)?;
            zinvault_fs::write_backup(&directory.join(CHECKPOINT_FILE_NAME))
        });
        if let Ok(Err(error)) = result.await {
            tracing::warn!(%error, data_dir = ?self.data_directory, "cannot store the checkpoint");
        }
    }
}
