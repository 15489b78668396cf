//! The recent blocks that the web page plots, and the reason if no further ones come.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use zinvault_client::Client;
use zinvault_client::wire::BlockActivity;
use zinvault_ledger::ids::Height;

/// One hour at production timing.
const MAX_BLOCK_COUNT: usize = 360;

/// The figures of the final blocks since the gateway started.
#[derive(Default)]
pub(crate) struct ActivityLog {
    blocks: Mutex<BTreeMap<Height, BlockActivity>>,
    pause_reason: Mutex<Option<String>>,
}

impl ActivityLog {
    /// Lists the blocks, oldest first.
    pub fn list_blocks(&self) -> Vec<BlockActivity> {
        self.blocks.lock().values().copied().collect()
    }

    /// Returns why the chain does not advance, if that is so.
    pub fn get_pause_reason(&self) -> Option<String> {
        self.pause_reason.lock().clone()
    }

    /// Keeps the pause reason current while the chain does not advance. Never returns.
    async fn survey_operators(&self, client: &Client) {
        let interval = 2 * Duration::from_millis(client.network().parameters().idle_interval_ms());
        let mut delay =
            if client.get_chain_position().finalized_height == 0 { Duration::from_secs(1) } else { interval };
        loop {
            tokio::time::sleep(std::mem::replace(&mut delay, interval)).await;
            let status = Box::pin(client.get_network_status()).await;
            let reason = status.map_or_else(|error| Some(error.to_string()), |status| status.pause_reason);
            *self.pause_reason.lock() = reason.inspect(|reason| tracing::warn!(%reason, "receipts are paused"));
        }
    }

    /// Adds each new final block. Never returns.
    pub async fn follow_blocks(&self, client: &Client) {
        loop {
            let position = client.get_chain_position();
            let next_height = self.blocks.lock().last_key_value().map_or(1, |(height, _)| height + 1);
            let heights = next_height..=position.tip_height;
            if !heights.is_empty()
                && let Ok(new_blocks) = client.fetch_block_activity(next_height).await
            {
                let mut blocks = self.blocks.lock();
                let new_blocks = new_blocks.into_iter().filter(|block| heights.contains(&block.height));
                blocks.extend(new_blocks.map(|block| (block.height, block)));
                while blocks.len() > MAX_BLOCK_COUNT {
                    blocks.pop_first();
                }
            }
            // Nodes keep 2k final blocks, which take longer than this.
            tokio::time::sleep(client.network().time_unit() / 5).await;
            tokio::select! {
                () = client.wait_for_chain_change(position) => *self.pause_reason.lock() = None,
                () = self.survey_operators(client) => {}
            }
        }
    }
}
