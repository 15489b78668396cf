//! The recent blocks that the web page plots.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use zinvault_client::Client;
use zinvault_client::wire::BlockActivity;
use zinvault_ledger::ids::Height;

/// One hour at production timing.
const MAX_BLOCK_COUNT: usize = 360;

/// The figures of the final blocks since the gateway started.
#[derive(Default)]
pub(crate) struct ActivityLog(Mutex<BTreeMap<Height, BlockActivity>>);

impl ActivityLog {
    /// Lists the blocks, oldest first.
    pub fn list_blocks(&self) -> Vec<BlockActivity> {
        self.0.lock().values().copied().collect()
    }

    /// Adds each new final block. Never returns.
    pub async fn follow_blocks(&self, client: &Client) {
        loop {
            let position = client.get_chain_position();
            let next_height = self.0.lock().last_key_value().map_or(1, |(height, _)| height + 1);
            let heights = next_height..=position.finalized_height;
            if !heights.is_empty()
                && let Ok(new_blocks) = client.fetch_block_activity(next_height).await
            {
                let mut blocks = self.0.lock();
                let new_blocks = new_blocks.into_iter().filter(|block| heights.contains(&block.height));
                blocks.extend(new_blocks.map(|block| (block.height, block)));
                while blocks.len() > MAX_BLOCK_COUNT {
                    blocks.pop_first();
                }
            }
            client.wait_for_chain_change(position).await;
        }
    }
}
