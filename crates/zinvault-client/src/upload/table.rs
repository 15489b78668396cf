//! The state of all pending deals, as a function of block events. No I/O.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use tokio::sync::oneshot;
use zinvault_ledger::ids::{AccountId, DealId, Height, OperatorId, REPLICA_COUNT, VolumeId};

use super::stages::Stage;
use super::{Progress, ProgressObserver};
use crate::wire::{BlockEvents, MAX_BATCH_LENGTH, SealEvent};

/// Where a recorded deal lies.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct DealPosition {
    pub volume_id: VolumeId,
    pub end_chunk: u64,
    /// The block that recorded the deal.
    pub height: Height,
}

/// A `Saved` outcome, reduced to what is needed to fetch its receipts.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct SavedEvent {
    pub volume_id: VolumeId,
    pub operator_ids: [OperatorId; REPLICA_COUNT],
    pub outcome_height: Height,
    pub seal_height: Height,
    saved_chunk_count: u64,
}

/// Why an upload's task is woken.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Wakeup {
    /// An outcome that is final, or soon will be, covers the deal.
    Saved(Arc<SavedEvent>),
    /// A block has recorded the deal, or a reorg has dropped it.
    RecordingChanged { is_recorded: bool },
    /// A block has released the deal, so operators will accept it again.
    Released,
}

/// One pending deal.
pub(super) struct TrackedDeal {
    pub deal_id: DealId,
    pub account_id: AccountId,
    pub position: Option<DealPosition>,
    /// The position that a release has ended, with the release's height. A reorg restores it.
    released_position: Option<(DealPosition, Height)>,
    /// What the upload's task was last told.
    pub is_reported_as_recorded: bool,
    pub waker: Option<oneshot::Sender<Wakeup>>,
    observer: Option<Arc<dyn ProgressObserver>>,
    progress: Progress,
}

impl TrackedDeal {
    /// Creates a deal that has not been sent.
    pub fn new(deal_id: DealId, account_id: AccountId, observer: Option<Arc<dyn ProgressObserver>>) -> Self {
        let progress = Progress::Sending;
        Self {
            deal_id,
            account_id,
            position: None,
            released_position: None,
            is_reported_as_recorded: false,
            waker: None,
            observer,
            progress,
        }
    }

    /// Reports `progress` to the observer if it is a change.
    pub fn set_progress(&mut self, progress: Progress) {
        if std::mem::replace(&mut self.progress, progress) != progress
            && let Some(observer) = &self.observer
        {
            observer.report_progress(progress);
            Stage::from_progress(progress).into_iter().for_each(|stage| observer.report_finished_stage(stage));
        }
    }

    /// Tells the observer that `stage` has ended.
    pub fn report_finished_stage(&self, stage: Stage) {
        self.observer.iter().for_each(|observer| observer.report_finished_stage(stage));
    }
}

/// A volume's recent seal records, with their heights, and outcomes. Both are in block order.
#[derive(Default)]
struct VolumeEvents {
    seals: Vec<(Height, SealEvent)>,
    outcomes: Vec<Arc<SavedEvent>>,
}

impl VolumeEvents {
    fn find_release(&self, position: &DealPosition) -> Option<Height> {
        self.seals.iter().find(|(_, seal)| seal.releases_deal(position.end_chunk)).map(|(height, _)| *height)
    }

    /// Counts the holders whose seals cover `end_chunk`.
    fn count_seals(&self, end_chunk: u64) -> usize {
        let seals = self.seals.iter().filter(|(_, seal)| seal.sealed_chunk_count >= end_chunk);
        HashSet::<_>::from_iter(seals.map(|(_, seal)| seal.operator_id)).len().min(REPLICA_COUNT)
    }
}

/// Pending deals, by registration number, and the recent events of every volume.
pub(super) struct DealTable {
    pub deals: HashMap<u64, Box<TrackedDeal>>,
    confirmation_depth: u64,
    volumes: HashMap<VolumeId, VolumeEvents>,
    /// The deals recorded since the last call of [`DealTable::update_deals`].
    new_positions: HashMap<DealId, DealPosition>,
    /// The volumes released since then, with the heights of those blocks.
    new_releases: Vec<(VolumeId, Height)>,
}

impl DealTable {
    /// Creates an empty table.
    pub fn new(confirmation_depth: u64) -> Self {
        let (deals, volumes, new_positions, new_releases) = Default::default();
        Self { deals, confirmation_depth, volumes, new_positions, new_releases }
    }

    /// Lists the accounts that have pending deals, or returns `None` if they do not fit in a request.
    pub fn list_accounts(&self) -> Option<Vec<AccountId>> {
        let mut account_ids = HashSet::new();
        for deal in self.deals.values() {
            if account_ids.insert(deal.account_id) && account_ids.len() > MAX_BATCH_LENGTH / 8 {
                return None;
            }
        }
        Some(account_ids.into_iter().collect())
    }

    /// Adds the events of the next block.
    pub fn apply_block(&mut self, events: BlockEvents) {
        let height = events.block.height;
        for deal in events.deals {
            let position = DealPosition { volume_id: deal.volume_id, end_chunk: deal.end_chunk, height };
            self.new_positions.insert(deal.deal_id, position);
        }
        for seal in events.seals {
            self.new_releases.extend(seal.is_release().then_some((seal.volume_id, height)));
            self.volumes.entry(seal.volume_id).or_default().seals.push((height, seal));
        }
        for saved in events.saved {
            self.volumes.entry(saved.volume_id).or_default().outcomes.push(Arc::new(SavedEvent {
                volume_id: saved.volume_id,
                operator_ids: saved.seals.map(|seal| seal.operator_id),
                outcome_height: height,
                seal_height: saved.seal_height(),
                saved_chunk_count: saved.saved_chunk_count,
            }));
        }
    }

    /// Removes the events of the blocks from `first_height` on.
    pub fn revert_blocks(&mut self, first_height: Height) {
        self.retain_events(|height| height < first_height);
        self.new_positions.retain(|_, position| position.height < first_height);
        self.new_releases.retain(|(_, height)| *height < first_height);
        for deal in self.deals.values_mut() {
            deal.position.take_if(|position| position.height >= first_height);
            let restored = deal.released_position.take_if(|(_, release_height)| *release_height >= first_height);
            deal.position = restored.map(|(position, _)| position).or(deal.position);
        }
    }

    fn retain_events(&mut self, keep_height: impl Fn(Height) -> bool) {
        self.volumes.retain(|_, volume| {
            volume.seals.retain(|(height, _)| keep_height(*height));
            volume.outcomes.retain(|outcome| keep_height(outcome.outcome_height));
            !volume.seals.is_empty() || !volume.outcomes.is_empty()
        });
    }

    /// Updates every deal's progress in one pass, and wakes the tasks whose deals were recorded, dropped or saved.
    /// Returns the volumes released since the last call.
    pub fn update_deals(&mut self, tip_height: Height, finalized_height: Height) -> Vec<(VolumeId, Height)> {
        let confirmation_depth = self.confirmation_depth;
        self.retain_events(|height| height + 2 * confirmation_depth >= finalized_height);
        let new_positions = std::mem::take(&mut self.new_positions);
        let no_events = VolumeEvents::default();
        for deal in self.deals.values_mut() {
            let new_position = new_positions.get(&deal.deal_id).copied();
            deal.position = deal.position.or(new_position);
            if let Some(position) = deal.position
                && let Some(height) = self.volumes.get(&position.volume_id).and_then(|it| it.find_release(&position))
            {
                // Another batch with the same deal may have been waiting.
                let next_position = new_position.filter(|new_position| *new_position != position);
                // An upload that is not waiting finds that its batch is void.
                drop(deal.waker.take_if(|_| next_position.is_none()).map(|waker| waker.send(Wakeup::Released)));
                (deal.position, deal.released_position) = (next_position, Some((position, height)));
                deal.set_progress(Progress::Sending);
            }
            let mut final_outcome = None;
            if let Some(DealPosition { volume_id, end_chunk, .. }) = deal.position {
                let volume = self.volumes.get(&volume_id).unwrap_or(&no_events);
                let outcome = volume.outcomes.iter().find(|outcome| outcome.saved_chunk_count >= end_chunk);
                deal.set_progress(match outcome.ok_or_else(|| volume.count_seals(end_chunk)) {
                    Ok(outcome) => Progress::Buried {
                        depth: tip_height.saturating_sub(outcome.seal_height).min(confirmation_depth) as u16,
                        confirmation_depth: confirmation_depth as u16,
                    },
                    Err(0) => Progress::Recorded,
                    Err(replica_count) => Progress::Sealed { replica_count: replica_count as u8 },
                });
                final_outcome = outcome.filter(|outcome| outcome.outcome_height <= finalized_height);
            }
            let is_recorded = deal.position.is_some();
            if (final_outcome.is_some() || is_recorded != deal.is_reported_as_recorded)
                && let Some(waker) = deal.waker.take()
                && waker
                    .send(final_outcome.cloned().map_or(Wakeup::RecordingChanged { is_recorded }, Wakeup::Saved))
                    .is_ok()
            {
                deal.is_reported_as_recorded = is_recorded;
            }
        }
        std::mem::take(&mut self.new_releases)
    }
}

#[cfg(test)]
mod tests {
    use zinvault_ledger::Hash;
    use zinvault_ledger::certificate::BlockRef;
    use zinvault_ledger::saved::{RecordedSeal, Saved};

    use super::*;
    use crate::wire::DealEvent;

    const DEAL: DealEvent = DealEvent { deal_id: DealId([1; 32]), volume_id: 7, end_chunk: 10 };

    fn make_block(height: Height) -> BlockEvents {
        BlockEvents { block: BlockRef { height, hash: Hash::ZERO }, ..BlockEvents::default() }
    }

    fn make_seal(operator_index: u8, sealed_chunk_count: u64) -> SealEvent {
        SealEvent { volume_id: 7, operator_id: OperatorId([operator_index; 32]), sealed_chunk_count }
    }

    /// Returns a table whose one deal is recorded at height 1.
    fn make_table() -> (DealTable, oneshot::Receiver<Wakeup>) {
        let (mut table, (sender, receiver)) = (DealTable::new(6), oneshot::channel());
        let deal = TrackedDeal {
            waker: Some(sender),
            is_reported_as_recorded: true,
            ..TrackedDeal::new(DEAL.deal_id, AccountId::ZERO, None)
        };
        table.deals.insert(0, Box::new(deal));
        table.apply_block(BlockEvents { deals: vec![DEAL], ..make_block(1) });
        table.update_deals(1, 0);
        (table, receiver)
    }

    #[test]
    fn deal_advances_through_every_stage_and_wakes_at_finality() {
        let (mut table, mut receiver) = make_table();
        assert_eq!(table.deals[&0].progress, Progress::Recorded);

        let seals = vec![make_seal(1, 10), make_seal(1, 12), make_seal(2, 10), make_seal(3, 9)];
        table.apply_block(BlockEvents { seals, ..make_block(2) });
        table.update_deals(2, 1);
        assert_eq!(table.deals[&0].progress, Progress::Sealed { replica_count: 2 });

        let seals = [1, 2, 3].map(|index| RecordedSeal {
            operator_id: OperatorId([index; 32]),
            replica_root: Hash::ZERO,
            sealed_chunk_count: 10,
            height: 3,
        });
        let saved = Saved { volume_id: 7, prefix: Default::default(), saved_chunk_count: 10, seals };
        table.apply_block(BlockEvents { saved: vec![saved], ..make_block(5) });
        table.update_deals(5, 4);
        assert_eq!(table.deals[&0].progress, Progress::Buried { depth: 2, confirmation_depth: 6 });
        assert!(receiver.try_recv().is_err());

        table.update_deals(6, 5);
        assert!(matches!(receiver.try_recv(), Ok(Wakeup::Saved(outcome)) if outcome.outcome_height == 5));
    }

    #[test]
    fn deal_dropped_by_a_reorg_is_reported() {
        let (mut table, mut receiver) = make_table();
        table.update_deals(3, 0);
        assert!(receiver.try_recv().is_err());
        table.revert_blocks(1);
        table.update_deals(3, 0);
        assert_eq!(receiver.try_recv(), Ok(Wakeup::RecordingChanged { is_recorded: false }));
    }

    #[test]
    fn release_wakes_the_upload_at_once_and_a_reorg_restores_its_position() {
        let (mut table, _) = make_table();
        let (position, (sender, mut receiver)) = (table.deals[&0].position, oneshot::channel());
        let deal = table.deals.get_mut(&0).unwrap();
        (deal.waker, deal.is_reported_as_recorded) = (Some(sender), true);
        table.apply_block(BlockEvents { seals: vec![SealEvent::from_release(7, 9)], ..make_block(2) });
        assert_eq!(table.update_deals(2, 0), [(7, 2)]);
        assert_eq!((receiver.try_recv(), table.deals[&0].position), (Ok(Wakeup::Released), None));
        table.revert_blocks(2);
        assert_eq!(table.deals[&0].position, position);
    }
}
