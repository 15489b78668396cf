//! Collects floods between two exchanges, so that they share one verification and one message to each link.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use zinvault_ledger::batch::VerifiedBatch;
use zinvault_ledger::certificate::{BlockRef, VoteKind};
use zinvault_seal::Hash;

use super::message::Flood;
use crate::action::PeerId;
use crate::finality::VoteBatch;

/// An exchange is due at once when this many floods wait. With the limit on a message, that bounds their memory.
const MAX_INBOUND_COUNT: usize = 64;
/// The same for their batches and votes.
const MAX_INBOUND_ITEM_COUNT: usize = 8_192;
/// A flood ends with the batch that reaches this length, so that it stays on the stream for short messages.
const TARGET_FLOOD_BYTES: usize = 48 << 10;

type VoteKey = (u64, u64, VoteKind, BlockRef);

fn get_vote_key(votes: &VoteBatch) -> VoteKey {
    (votes.set_id, votes.round, votes.kind, votes.target)
}

/// Joins the batches of equal votes, and keeps the first signature of each voter.
pub(crate) fn merge_votes<'a>(batches: impl Iterator<Item = &'a VoteBatch>) -> Vec<VoteBatch> {
    let mut merged = BTreeMap::new();
    for batch in batches {
        let votes = merged.entry(get_vote_key(batch)).or_insert_with(|| VoteBatch { signatures: Vec::new(), ..*batch });
        votes.signatures.extend_from_slice(&batch.signatures);
    }
    for votes in merged.values_mut() {
        votes.signatures.sort_by_key(|&(index, _)| index);
        votes.signatures.dedup_by_key(|&mut (index, _)| index);
    }
    merged.into_values().collect()
}

/// The verified batches and votes that the links have not been sent.
#[derive(Debug, Default)]
pub(crate) struct NewItems {
    batches: Vec<VerifiedBatch>,
    votes: Vec<VoteBatch>,
}

impl NewItems {
    pub fn count_items(&self) -> usize {
        self.batches.len() + self.votes.iter().map(|votes| votes.signatures.len()).sum::<usize>()
    }

    /// Selects the items that are in none of `floods`.
    pub fn select_missing<'a>(&self, floods: impl Iterator<Item = &'a Flood> + Clone, has_votes: bool) -> Self {
        let hashes: BTreeSet<_> = floods.clone().flat_map(|flood| &flood.batches).map(|(hash, _)| hash).collect();
        let select_votes = |votes: &VoteBatch| {
            let equal =
                floods.clone().flat_map(|flood| &flood.votes).filter(|it| get_vote_key(it) == get_vote_key(votes));
            let mut indices = Vec::from_iter(equal.flat_map(|it| &it.signatures).map(|&(index, _)| index));
            indices.sort_unstable();
            let signatures = votes.signatures.iter().filter(|(index, _)| indices.binary_search(index).is_err());
            Some(VoteBatch { signatures: signatures.copied().collect(), ..*votes })
                .filter(|it| !it.signatures.is_empty())
        };
        Self {
            batches: self.batches.iter().filter(|batch| !hashes.contains(&batch.hash())).cloned().collect(),
            votes: self.votes.iter().filter(|_| has_votes).filter_map(select_votes).collect(),
        }
    }

    pub fn into_floods(self) -> Vec<Flood> {
        let mut floods = Vec::new();
        let (mut flood, mut byte_count) = (Flood { batches: Vec::new(), votes: self.votes }, 0);
        for batch in self.batches {
            flood.batches.push((batch.hash(), batch.to_shared()));
            byte_count += batch.encoded_length();
            if byte_count >= TARGET_FLOOD_BYTES {
                floods.push(std::mem::take(&mut flood));
                byte_count = 0;
            }
        }
        floods.extend((flood != Flood::default()).then_some(flood));
        floods
    }
}

#[derive(Debug, Default)]
pub(crate) struct FloodQueue {
    inbound: Vec<(PeerId, Arc<Flood>)>,
    inbound_item_count: usize,
    new_items: NewItems,
    /// What arrives after a pause does not wait.
    pub next_exchange_ms: u64,
}

impl FloodQueue {
    /// Queues an unverified flood, and returns whether the queue is full.
    pub fn push_inbound(&mut self, peer: PeerId, flood: Arc<Flood>) -> bool {
        self.inbound_item_count +=
            flood.batches.len() + flood.votes.iter().map(|votes| 1 + votes.signatures.len()).sum::<usize>();
        self.inbound.push((peer, flood));
        self.inbound.len() >= MAX_INBOUND_COUNT || self.inbound_item_count >= MAX_INBOUND_ITEM_COUNT
    }

    pub fn get_inbound(&self) -> &[(PeerId, Arc<Flood>)] {
        &self.inbound
    }

    pub fn list_inbound_hashes(&self) -> impl Iterator<Item = &Hash> {
        self.inbound.iter().flat_map(|(_, flood)| &flood.batches).map(|(hash, _)| hash)
    }

    pub fn take_inbound(&mut self) -> Vec<(PeerId, Arc<Flood>)> {
        self.inbound_item_count = 0;
        std::mem::take(&mut self.inbound)
    }

    pub fn push_batch(&mut self, batch: VerifiedBatch) {
        self.new_items.batches.push(batch);
    }

    pub fn push_votes(&mut self, votes: VoteBatch) {
        match self.new_items.votes.iter_mut().find(|queued| get_vote_key(queued) == get_vote_key(&votes)) {
            Some(queued) => queued.signatures.extend(votes.signatures),
            None => self.new_items.votes.push(votes),
        }
    }

    pub fn has_new_batches(&self) -> bool {
        !self.new_items.batches.is_empty()
    }

    pub fn take_new_items(&mut self) -> NewItems {
        std::mem::take(&mut self.new_items)
    }

    /// Returns when the next exchange is due, if there is anything to exchange.
    pub fn poll_timeout(&self) -> Option<u64> {
        let is_empty = self.inbound.is_empty() && self.new_items.batches.is_empty() && self.new_items.votes.is_empty();
        (!is_empty).then_some(self.next_exchange_ms)
    }
}
