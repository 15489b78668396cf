//! A client's own check of a file's sealed copies: random chunks, verified against each holder's recorded root,
//! and on request every byte.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::Serialize;
use zinvault_ledger::Hash;
use zinvault_ledger::batch::MAX_DEMAND_POSITIONS;
use zinvault_ledger::chunk_proof::{ChunkProof, ReplicaVersion};
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::{AccountId, FileId, OperatorId, REPLICA_COUNT, VolumeId};

use crate::read::AuditedHolder;
use crate::receipt::Receipt;
use crate::transport::CallError;
use crate::wire::ChunkProofRequest;
use crate::{AccountKey, Client, ClientError};

/// A holder retires a version once a newer one is final, so a request for a growing volume may come too late.
const MAX_VERSION_RETRY_COUNT: usize = 4;
/// About the length of a chunk with its proofs.
const PROOF_LENGTH: u64 = 2 << 10;

/// What each holder must supply.
#[derive(Debug, Clone, Copy)]
pub struct AuditScope {
    /// The random chunks whose sealed form it must prove. That shows that the copy is its own.
    pub sample_count: u64,
    /// Whether it must also send the whole file.
    pub reads_all_bytes: bool,
}

/// The verdict on one copy.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
#[serde(tag = "result", rename_all = "snake_case")]
pub enum AuditVerdict {
    Passed,
    /// The holder sent something other than the sealed chunks.
    InvalidProof {
        cause: String,
    },
    /// The holder is unreachable, or cannot read the chunks.
    NoProof {
        cause: String,
    },
}

impl From<CallError> for AuditVerdict {
    fn from(error: CallError) -> Self {
        match error {
            CallError::Invalid(cause) => Self::InvalidProof { cause },
            error => Self::NoProof { cause: error.to_string() },
        }
    }
}

/// The check of one holder.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct CopyAudit {
    pub operator_id: OperatorId,
    #[serde(flatten)]
    pub verdict: AuditVerdict,
}

/// The check of all holders of one deal.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct FileAudit {
    pub file_id: FileId,
    pub size: u64,
    pub sha256: Hash,
    pub has_read_all_bytes: bool,
    pub volume_id: VolumeId,
    pub chunk_count: u64,
    /// The number of distinct chunks requested from each holder.
    pub sample_count: u64,
    pub replicas: Vec<CopyAudit>,
}

impl FileAudit {
    /// Counts the copies, of three, that did not pass.
    pub fn count_failures(&self) -> usize {
        REPLICA_COUNT - self.replicas.iter().filter(|copy| copy.verdict == AuditVerdict::Passed).count()
    }
}

impl Client {
    /// Checks each holder's copy of the latest deal that `reader` may read.
    pub async fn audit_file(
        &self,
        file_id: FileId,
        account_id: Option<AccountId>,
        AuditScope { sample_count, reads_all_bytes }: AuditScope,
        reader: Option<&Arc<AccountKey>>,
    ) -> Result<FileAudit, ClientError> {
        let receipt = self.find_auditable_receipt(file_id, account_id, reader.map(|reader| reader.id)).await?;
        let (entry, volume_id) = (receipt.entry(), receipt.saved().volume_id);
        let volume = self.state.volumes.run_query(volume_id).await?.ok_or(ClientError::NotFound { file_id })?;
        let (chunk_count, sample_count) = (entry.chunk_count(), sample_count.clamp(1, entry.chunk_count()));
        let copies = volume.list_auditable_copies(entry.first_chunk..entry.end_chunk());
        // A volume is large, and many audits may be waiting.
        drop(volume);
        let audit_copy = async |(operator_id, version)| {
            let holder = &self.resolve_holder(operator_id).await?;
            let positions = draw_positions(entry, sample_count);
            self.check_samples(holder, volume_id, (operator_id, version), &positions, reader.map(|it| &**it)).await?;
            if reads_all_bytes {
                Box::pin(self.check_whole_copy(holder, volume_id, entry, reader)).await?;
            }
            Ok::<_, AuditVerdict>(AuditVerdict::Passed)
        };
        let results = join_all(copies.iter().copied().map(audit_copy)).await;
        let describe_copy = |((operator_id, _), result): (_, Result<_, _>)| CopyAudit {
            operator_id,
            verdict: result.unwrap_or_else(|verdict| verdict),
        };
        let (DealEntry { size, sha256, .. }, replicas) =
            (*entry, copies.into_iter().zip(results).map(describe_copy).collect());
        Ok(FileAudit {
            file_id,
            size,
            sha256,
            has_read_all_bytes: reads_all_bytes,
            volume_id,
            chunk_count,
            sample_count,
            replicas,
        })
    }

    /// Holders prove a withheld deal only to its account, and their refusal must not count as a failed audit.
    async fn find_auditable_receipt(
        &self,
        file_id: FileId,
        account_id: Option<AccountId>,
        reader_id: Option<AccountId>,
    ) -> Result<Receipt, ClientError> {
        let find_order = |owner_id| async move {
            if reader_id == Some(owner_id) { Ok(None) } else { self.find_active_order(file_id, owner_id).await }
        };
        let latest_receipt = self.get_latest_receipt(file_id, account_id).await?;
        let Some(order) = find_order(latest_receipt.entry().account_id).await? else { return Ok(latest_receipt) };
        for receipt in self.list_receipts(file_id, account_id).await?.into_iter().rev() {
            if find_order(receipt.entry().account_id).await?.is_none() {
                return Ok(receipt);
            }
        }
        Err(order.build_read_error())
    }

    async fn check_samples(
        &self,
        holder: &AuditedHolder,
        volume_id: VolumeId,
        (operator_id, mut version): (OperatorId, ReplicaVersion),
        positions: &[u64],
        reader: Option<&AccountKey>,
    ) -> Result<(), AuditVerdict> {
        let mut result = self.check_chunks(holder, volume_id, operator_id, version, positions, reader).await;
        for _ in 0..MAX_VERSION_RETRY_COUNT {
            let Err(AuditVerdict::NoProof { .. }) = result else { break };
            let Ok(Some(volume)) = self.state.volumes.run_query(volume_id).await else { break };
            let current = volume.find_replica(&operator_id).filter(|current| current.is_holder());
            let Some(current) = current.filter(|current| current.version != version) else { break };
            version = current.version;
            result = self.check_chunks(holder, volume_id, operator_id, version, positions, reader).await;
        }
        result
    }

    async fn check_chunks(
        &self,
        holder: &AuditedHolder,
        volume_id: VolumeId,
        operator_id: OperatorId,
        version: ReplicaVersion,
        positions: &[u64],
        reader: Option<&AccountKey>,
    ) -> Result<(), AuditVerdict> {
        let (network_id, seal_rounds) = (self.network().id(), self.network().parameters().seal_rounds());
        for positions in positions.chunks(MAX_DEMAND_POSITIONS) {
            let request = ChunkProofRequest { volume_id, version, positions: positions.to_vec() };
            let call_node = || Box::pin(holder.node.send_read_request(self, &request, reader, Duration::ZERO));
            let (proofs, _permit): (Vec<ChunkProof>, _) =
                self.run_holder_call(holder, PROOF_LENGTH * positions.len() as u64, call_node).await?;
            if !proofs.iter().map(|proof| &proof.position).eq(positions) {
                return Err(AuditVerdict::InvalidProof {
                    cause: format!("the proofs are not those of positions {positions:?}"),
                });
            }
            for proof in proofs {
                proof.verify(&network_id, &operator_id, &version, seal_rounds).map_err(CallError::from_invalid)?;
            }
        }
        Ok(())
    }
}

/// Draws distinct positions of the file. They are sorted, so that neighbors share the holder's disk reads.
fn draw_positions(entry: &DealEntry, sample_count: u64) -> Vec<u64> {
    let indices = rand::seq::index::sample(&mut rand::rng(), entry.chunk_count() as usize, sample_count as usize);
    let mut positions: Vec<_> = indices.into_iter().map(|index| entry.first_chunk + index as u64).collect();
    positions.sort_unstable();
    positions
}
