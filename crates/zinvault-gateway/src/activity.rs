//! The recent blocks that the web page plots, and the reason if no further ones come.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};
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

    /// Keeps the pause reason current while no block becomes final. Never returns.
    ///
    /// A survey asks every operator, so between the routine ones it needs a hint from a followed node.
    async fn survey_operators(&self, client: &Client) {
        let time_unit = client.network().time_unit();
        let interval = 2 * Duration::from_millis(client.network().parameters().idle_interval_ms());
        let has_final_block = client.get_chain_position().finalized_height > 0;
        let mut survey_time = Instant::now() + if has_final_block { interval } else { Duration::from_secs(1) };
        let mut hint_delay = time_unit;
        loop {
            let wait_for_hint = async {
                sleep(hint_delay).await;
                while self.get_pause_reason().is_some() || !client.has_pause_hint().await {
                    sleep(time_unit / 4).await;
                }
            };
            if timeout_at(survey_time, wait_for_hint).await.is_ok() {
                // The other nodes may notice the pause later, or the hint is false.
                hint_delay = if hint_delay == time_unit { time_unit / 4 } else { hint_delay * 3 };
            }
            let status = Box::pin(client.get_network_status()).await;
            let reason = status.map_or_else(|error| Some(error.to_string()), |status| status.pause_reason);
            *self.pause_reason.lock() = reason.inspect(|reason| tracing::warn!(%reason, "receipts are paused"));
            survey_time = Instant::now() + interval;
        }
    }

    /// Follows the chain. Never returns.
    pub async fn follow_blocks(&self, client: &Client) {
        let explain_pauses = async {
            loop {
                // A tip can change during a partition, as the client follows nodes on either side.
                tokio::select! {
                    () = client.wait_for_final_block() => *self.pause_reason.lock() = None,
                    () = self.survey_operators(client) => {}
                }
            }
        };
        tokio::join!(explain_pauses, self.add_final_blocks(client));
    }

    /// Adds each new final block. Never returns.
    async fn add_final_blocks(&self, client: &Client) {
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
            sleep(client.network().time_unit() / 5).await;
            client.wait_for_chain_change(position).await;
        }
    }
}
