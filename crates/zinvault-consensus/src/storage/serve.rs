//! Answers peers' requests from a chain store.

use std::sync::Arc;

use zinvault_ledger::ids::Height;
use zinvault_ledger::light::FinalityProof;

use super::FinalBlock;
use crate::message::{Message, Request, Response, SnapshotInfo, TARGET_MESSAGE_LENGTH};

/// Bounds the time that the receiver of one response spends applying blocks.
const MAX_RESPONSE_BLOCK_COUNT: u64 = 128;

/// Read access to a chain store. Each method returns `None` for data that the store does not have.
pub trait ChainReader {
    type Error;

    /// Reads the final block at `height`.
    fn read_final_block(&self, height: Height) -> Result<Option<FinalBlock>, Self::Error>;

    /// Reads the proof of the highest final block of voter set `set_id`, or of any set for [`crate::LATEST_SET_ID`].
    fn read_finality_proof(&self, set_id: u64) -> Result<Option<Arc<FinalityProof>>, Self::Error>;

    /// Describes the latest snapshot.
    fn read_snapshot_info(&self) -> Result<Option<SnapshotInfo>, Self::Error>;

    /// Reads `max_length` bytes, or as many as remain, from `offset` of the encoded state of the snapshot at `height`.
    fn read_snapshot_bytes(
        &self,
        height: Height,
        offset: u64,
        max_length: usize,
    ) -> Result<Option<Vec<u8>>, Self::Error>;
}

/// Builds the message that answers `request`.
pub fn serve_request<R: ChainReader>(reader: &R, request: Request) -> Result<Message, R::Error> {
    let response = match request {
        Request::FinalBlocks { height, first_batch_index } => {
            let blocks = read_final_blocks(reader, height, first_batch_index.into())?;
            (!blocks.is_empty()).then_some(Response::FinalBlocks(blocks))
        }
        Request::FinalityProof { set_id } => reader.read_finality_proof(set_id)?.map(Response::FinalityProof),
        Request::SnapshotInfo => reader.read_snapshot_info()?.map(|info| Response::SnapshotInfo(Box::new(info))),
        Request::SnapshotBytes { height, offset } => {
            reader.read_snapshot_bytes(height, offset, TARGET_MESSAGE_LENGTH)?.map(Response::SnapshotBytes)
        }
    };
    Ok(Message::Response { request, response: Arc::new(response.unwrap_or(Response::Unavailable)) })
}

fn read_final_blocks<R: ChainReader>(
    reader: &R,
    first_height: Height,
    mut first_batch_index: usize,
) -> Result<Vec<FinalBlock>, R::Error> {
    let mut blocks = Vec::new();
    let mut length = 0;
    for height in first_height..first_height.saturating_add(MAX_RESPONSE_BLOCK_COUNT) {
        let Some(mut block) = reader.read_final_block(height)? else { break };
        let batches = std::mem::take(&mut block.stored.batches);
        length += borsh::object_length(&block).unwrap_or(TARGET_MESSAGE_LENGTH);
        for batch in batches.into_iter().skip(std::mem::take(&mut first_batch_index)) {
            length += borsh::object_length(&batch).unwrap_or(TARGET_MESSAGE_LENGTH);
            block.stored.batches.push(batch);
            if length >= TARGET_MESSAGE_LENGTH {
                break;
            }
        }
        blocks.push(block);
        if length >= TARGET_MESSAGE_LENGTH {
            break;
        }
    }
    Ok(blocks)
}
