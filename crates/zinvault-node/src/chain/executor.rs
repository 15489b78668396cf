//! Performs the engine's actions in order, and publishes each view after the writes that precede it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::sync::{mpsc, watch};
use zinvault_consensus::{Action, ChainView, SigningMark, Snapshot, StoreWrite, UnsyncedReason};
use zinvault_ledger::codec;
use zinvault_store::chain::ValueFile;
use zinvault_store::{StoreResult, durable};

use super::sender::MessageSender;
use super::serve::RequestQueue;
use crate::metrics::Histogram;
use crate::{NodeContext, run_blocking};

/// Outputs that wait for the disk. When it is full, the engine waits too.
const OUTPUT_QUEUE_LENGTH: usize = 256;
const DISK_FULL_RETRY_DELAY: Duration = Duration::from_millis(500);

/// What the engine produced for one input.
pub(super) struct EngineOutput {
    pub actions: Vec<Action>,
    pub view: Option<Arc<ChainView>>,
}

pub(super) struct Executor {
    context: Arc<NodeContext>,
    mark_file: ValueFile<SigningMark>,
    sender: MessageSender,
    requests: RequestQueue,
    snapshots: watch::Sender<Option<Arc<Snapshot>>>,
    sync_seconds: Histogram,
}

impl Executor {
    /// Starts the executor's thread, which ends when the returned sender is dropped.
    pub fn spawn(context: &Arc<NodeContext>, mark_file: ValueFile<SigningMark>) -> Result<mpsc::Sender<EngineOutput>> {
        let (snapshots, snapshot_receiver) = watch::channel(None);
        context.spawn_service("snapshot-writer", write_snapshots(context.clone(), snapshot_receiver));
        let sync_seconds = context.metrics.register_histogram("chain_sync_seconds", "Disk wait before a signature");
        let executor = Self {
            context: context.clone(),
            mark_file,
            sender: MessageSender::new(context.network.clone()),
            requests: RequestQueue::spawn(context),
            snapshots,
            sync_seconds,
        };
        let (sender, outputs) = mpsc::channel(OUTPUT_QUEUE_LENGTH);
        context.spawn_thread("chain-executor", move || executor.run(outputs))?;
        Ok(sender)
    }

    fn run(mut self, mut receiver: mpsc::Receiver<EngineOutput>) -> Result<()> {
        let mut outputs = Vec::new();
        while receiver.blocking_recv_many(&mut outputs, OUTPUT_QUEUE_LENGTH) > 0 {
            let view = outputs.iter_mut().rev().find_map(|output| output.view.take());
            let actions = group_commits(outputs.drain(..).flat_map(|output| output.actions));
            actions.into_iter().try_for_each(|action| self.perform_action(action))?;
            if let Some(view) = view {
                self.context.chain.views.send_replace(view);
            }
        }
        Ok(self.context.chain_store.sync()?)
    }

    fn perform_action(&mut self, action: Action) -> StoreResult<()> {
        let NodeContext { network, chain_store, config, .. } = &*self.context;
        match action {
            Action::Send { peer, message } => self.sender.send_message(peer, message),
            Action::Relay { peers, message } => self.sender.relay_message(&peers, &message),
            Action::Penalize { peer, error } => {
                tracing::warn!(%peer, %error, "rejected a message");
                network.report_misbehavior(peer);
            }
            Action::Publish(message) => self.sender.publish_message(&message),
            Action::Connect(peer) => network.connect(peer),
            Action::Serve { peer, request } => self.requests.push_request(peer, request),
            Action::Persist(StoreWrite::Snapshot(snapshot)) => drop(self.snapshots.send_replace(Some(snapshot))),
            Action::Persist(write) => retry_while_disk_is_full(&self.context, || chain_store.apply_write(&write))?,
            Action::PersistMark(mark) => {
                let started_at = Instant::now();
                chain_store.sync()?;
                retry_while_disk_is_full(&self.context, || self.mark_file.write_value(&mark))?;
                self.sync_seconds.observe(started_at.elapsed().as_secs_f64());
            }
            Action::ReportEquivocation(votes) => tracing::warn!(?votes, "a voter signed contradicting votes"),
            Action::Halt(conflict) => {
                let path = config.data_dir.join(super::CONFLICT_FILE_NAME);
                tracing::error!(evidence = %path.display(), "halted: two certificates finalize different chains");
                retry_while_disk_is_full(&self.context, || durable::replace_file(&path, &codec::encode(&conflict)))?;
            }
        }
        Ok(())
    }
}

/// Keeps only the last mark, which covers the earlier ones. Every write moves before it, and every other action that
/// followed any mark moves after it.
fn group_commits(actions: impl IntoIterator<Item = Action>) -> Vec<Action> {
    let (mut ordered_actions, mut last_mark, mut deferred_actions) = (Vec::new(), None, Vec::new());
    for action in actions {
        match action {
            Action::PersistMark(_) => last_mark = Some(action),
            Action::Persist(_) => ordered_actions.push(action),
            _ if last_mark.is_some() => deferred_actions.push(action),
            _ => ordered_actions.push(action),
        }
    }
    ordered_actions.extend(last_mark.into_iter().chain(deferred_actions));
    ordered_actions
}

/// Repeats `write` after each step of freeing space. With nothing left to free, the node stops following the chain
/// and reports itself as not synced until there is space again. It still serves its files.
fn retry_while_disk_is_full(context: &NodeContext, mut write: impl FnMut() -> StoreResult<()>) -> StoreResult<()> {
    let mut suspended_view = None;
    loop {
        let error = match write() {
            Err(error) if error.is_disk_full() && !context.shutdown.is_cancelled() => error,
            result => {
                if let Some(view) = suspended_view {
                    context.chain.views.send_replace(view);
                }
                return result;
            }
        };
        if context.chain_store.free_space()? {
            continue;
        }
        suspended_view.get_or_insert_with(|| {
            tracing::error!(%error, "the chain cannot advance until the disk has free space");
            let mut view = ChainView::clone(&context.chain.get_view());
            view.unsynced_reason = Some(UnsyncedReason::DiskFull);
            context.chain.views.send_replace(Arc::new(view))
        });
        std::thread::sleep(DISK_FULL_RETRY_DELAY);
    }
}

async fn write_snapshots(
    context: Arc<NodeContext>,
    mut snapshots: watch::Receiver<Option<Arc<Snapshot>>>,
) -> Result<()> {
    while snapshots.changed().await.is_ok() {
        let Some(snapshot) = snapshots.borrow_and_update().clone() else { continue };
        let store = context.chain_store.clone();
        match run_blocking(move || store.apply_write(&StoreWrite::Snapshot(snapshot))).await {
            // The previous snapshot and the blocks above it still restore the chain.
            Err(error) if error.is_disk_full() => tracing::warn!(%error, "skipped a snapshot"),
            result => result?,
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use zinvault_consensus::JournalRecord;
    use zinvault_ledger::crypto::PublicKey;

    use super::*;

    #[test]
    fn no_send_overtakes_the_mark_or_the_writes_before_it() {
        let make_mark = |sequence| SigningMark { sequence, ..SigningMark::default() };
        let make_write = |sequence| {
            Action::Persist(StoreWrite::Journal(JournalRecord::Signer { mark: make_mark(sequence), rounds: None }))
        };
        let make_sync = |sequence| Action::PersistMark(make_mark(sequence));
        let make_send = |index| Action::Connect(PublicKey([index; 32]));
        let actions =
            [make_send(0), make_write(1), make_sync(1), make_send(1), make_write(2), make_sync(2), make_send(2)];
        let expected = [make_send(0), make_write(1), make_write(2), make_sync(2), make_send(1), make_send(2)];
        assert_eq!(format!("{:?}", group_commits(actions)), format!("{expected:?}"));
    }
}
