//! Computes the shards of a forming parity group, and stages the operator's own one for sealing.

use std::sync::Arc;
use std::time::Duration;

use tokio_util::sync::CancellationToken;
use zinvault_holder::sealing::WorkClass;
use zinvault_holder::{EncodingTask, Event};
use zinvault_ledger::deal::Deal;
use zinvault_ledger::parity::{SHARD_ACCOUNT_ID, ShardDigest, ShardDigests, compute_shard_size};
use zinvault_seal::Hash;
use zinvault_seal::content::{ContentDigest, ContentHasher};

use super::Sealer;
use crate::run_blocking;
use crate::transfer::Encoder;

impl Sealer {
    /// Cancels the previous encoding. A cancelled one has no event.
    pub fn start_encoding(self: Arc<Self>, task: EncodingTask) -> impl Future<Output = Option<Event>> {
        let cancellation = CancellationToken::new();
        std::mem::replace(&mut *self.encoding_cancellation.lock(), cancellation.clone()).cancel();
        async move {
            let result = cancellation.run_until_cancelled(self.encode_shards(&task)).await?;
            Some(Event::ShardsEncoded { task, result: result.map_err(|error| format!("{error:#}")) })
        }
    }

    async fn encode_shards(&self, task: &EncodingTask) -> anyhow::Result<ShardDigests> {
        let EncodingTask { shard_count, shard_index, sequence, expiry_tick, .. } = *task;
        let (file_id, sha256, size) = (Hash::ZERO, Hash::ZERO, compute_shard_size(&task.members));
        let deal = Deal {
            account_id: SHARD_ACCOUNT_ID,
            file_id,
            sha256,
            size,
            sequence,
            expiry_tick,
            catalog_entry: None,
            reservation: None,
        };
        let state = self.context.chain.get_view().tip.state.clone();
        let encoder = Encoder::from_state(&self.context, &state, &task.members)?;
        // Fetching the members takes CPU outside the pool, here and at their holders, so it pauses for a repair.
        let group = state.forming_groups().iter().find(|group| group.hash == task.group_hash);
        let mut max_pause = Duration::from_millis(group.map_or(0, |it| it.compute_timeout_ms(state.parameters()) / 2));
        drop(state);
        let context = self.context.clone();
        let mut writer = run_blocking(move || context.staging.create_large_file(deal)).await?;
        let (mut stripes, mut hashers) =
            (encoder.stream_stripes(shard_count), Vec::from_iter((0..shard_count).map(|_| ContentHasher::default())));
        while let Some(shards) = futures::TryStreamExt::try_next(&mut stripes).await? {
            let append_stripe = move || {
                hashers.iter_mut().zip(&shards).for_each(|(hasher, bytes)| hasher.update(bytes));
                writer.append(&shards[shard_index]).map(|()| (writer, hashers))
            };
            (writer, hashers) = self.pool.submit_work(WorkClass::Bulk, append_stripe).await?;
            max_pause = max_pause.saturating_sub(self.pool.wait_for_repairs(max_pause).await);
        }
        let context = self.context.clone();
        run_blocking(move || {
            let digests = hashers.into_iter().map(ContentHasher::finalize);
            let digests =
                Vec::from_iter(digests.map(|ContentDigest { file_id, sha256, .. }| ShardDigest { file_id, sha256 }));
            let ShardDigest { file_id, sha256 } = digests[shard_index];
            context.staging.add_large_file(writer.with_deal(Deal { file_id, sha256, ..deal }).verify()?)?;
            Ok(digests)
        })
        .await
    }
}
