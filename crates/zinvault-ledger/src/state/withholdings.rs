//! The orders and the located deals in the state, with proofs of the orders.

use std::collections::BTreeSet;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_seal::Hash;

use super::merkle_map::{MapKey, MapProof, MapValue, MerkleMap};
use super::{State, StateRootMismatch, TransferCursor, TransferIndex, TransferProof};
use crate::codec::hash_value;
use crate::deal::DealEntry;
use crate::error::ensure;
use crate::ids::{AccountId, FileId, Height, VolumeId};
use crate::parity::SHARD_ACCOUNT_ID;
use crate::volume::Volume;
use crate::withholding::{
    EXPIRED_ACCOUNT_ID, LocatedDeal, OrderKind, OrderScope, OrderStatus, RecordedOrder, compute_next_sequence,
    strip_repetition,
};

/// Selects no transfers.
const EMPTY_CURSOR: TransferCursor = TransferCursor::Network(TransferIndex::MAX);

impl MapKey for Hash {
    const PART_INDEX: usize = TransferIndex::PART_INDEX;

    fn to_bytes(self) -> impl AsRef<[u8]> {
        self.0
    }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Withholdings {
    /// The number of scopes in which each file is withheld. It is never zero.
    pub(crate) scope_counts: MerkleMap<FileId, u64>,
    /// The recent orders under each [`OrderScope::compute_key`], oldest first.
    pub(crate) orders: MerkleMap<Hash, Vec<RecordedOrder>>,
    /// In order of position. They stay until their volume and its shards are removed.
    pub(crate) located_deals: MerkleMap<VolumeId, Vec<LocatedDeal>>,
}

impl OrderScope {
    pub(crate) fn compute_key(&self) -> Hash {
        hash_value("order-scope", self)
    }
}

/// The hash of the other globals, and the roots of the three maps.
type HashParts = [Hash; 4];

fn hash_parts(parts: &HashParts) -> Hash {
    hash_value("state-withholdings", parts)
}

/// Proves the [`OrderStatus`] of some scopes.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct OrderProof {
    /// Proves the hash of `parts`.
    globals_proof: TransferProof,
    pub(super) parts: HashParts,
    scope_counts: Vec<MapProof<FileId, u64>>,
    orders: Vec<MapProof<Hash, Vec<RecordedOrder>>>,
}

fn verify_entry<V: MapValue>(
    proof: Option<&MapProof<Hash, V>>,
    key: Hash,
    expected: Hash,
) -> Result<Option<&V>, StateRootMismatch> {
    let (found, value) = proof.map(|proof| proof.evaluate(key)).unwrap_or_default();
    (found == expected).then_some(value).ok_or(StateRootMismatch { found, expected })
}

impl OrderProof {
    /// Returns the status of each of `scopes` in the state under `state_root`.
    pub fn verify(&self, state_root: &Hash, scopes: &[OrderScope]) -> Result<Vec<OrderStatus>, StateRootMismatch> {
        self.globals_proof.verify(state_root, EMPTY_CURSOR)?;
        let (found, expected) = (hash_parts(&self.parts), self.globals_proof.base_hash);
        ensure!(found == expected, StateRootMismatch { found, expected });
        let [_, counts_root, orders_root, _] = self.parts;
        let verify_scope = |(index, scope): (usize, &OrderScope)| {
            let scope_count = verify_entry(self.scope_counts.get(index), scope.file_id, counts_root)?;
            let orders = verify_entry(self.orders.get(index), scope.compute_key(), orders_root)?;
            Ok(OrderStatus { orders: orders.cloned().unwrap_or_default(), has_withheld_deals: scope_count.is_some() })
        };
        scopes.iter().enumerate().map(verify_scope).collect()
    }

    /// Returns a hash of all files with withheld deals, or zero if there is none. Only [`Self::verify`] makes this reliable.
    pub fn get_withheld_root(&self) -> Hash {
        let [_, counts_root, _, _] = self.parts;
        counts_root
    }

    /// Returns whether the state has an order in any scope. Only [`Self::verify`] makes this reliable.
    pub fn has_orders(&self) -> bool {
        let [_, _, orders_root, _] = self.parts;
        orders_root != Hash::ZERO
    }
}

impl State {
    /// Lists the recent orders of `scope`, oldest first.
    pub fn list_orders(&self, scope: OrderScope) -> &[RecordedOrder] {
        self.globals.withholdings.orders.get(scope.compute_key()).map_or(&[], Vec::as_slice)
    }

    /// Computes the `sequence` that the next order in `scope` must have. See [`OrderScope::for_cancellations`].
    pub fn compute_next_order_sequence(&self, scope: OrderScope) -> u64 {
        compute_next_sequence(match (self.list_orders(scope), scope.account_id) {
            ([], Some(account_id)) if self.rules().cancels_pending_records => {
                self.list_orders(OrderScope::for_cancellations(account_id))
            }
            (orders, _) => orders,
        })
    }

    /// Returns whether any order has ever been recorded.
    pub fn has_orders(&self) -> bool {
        self.globals.withholdings.orders.compute_root(self.protocol_version()) != Hash::ZERO
    }

    /// Returns whether any account or the treasury withholds the file.
    pub fn has_withheld_deals(&self, file_id: FileId) -> bool {
        self.globals.withholdings.scope_counts.get(file_id).is_some()
    }

    /// Returns whether [`Self::has_withheld_deals`] held after any block from `min_height` on.
    ///
    /// It misses an account's order that was reinstated before protocol version 4.
    pub fn had_withheld_deals_since(&self, file_id: FileId, min_height: Height) -> bool {
        self.has_withheld_deals(file_id) || self.was_withheld_since(file_id, EXPIRED_ACCOUNT_ID, min_height)
    }

    /// Returns whether the deal's account or the treasury withholds its file, or any account once the deal has expired.
    pub fn is_withheld(&self, entry: &DealEntry) -> bool {
        self.has_withheld_deals(entry.file_id)
            && (self.is_expired(entry) || self.was_withheld_since(entry.file_id, entry.account_id, self.height()))
    }

    /// Returns whether every order for the deal's file applies to it. Shards and catalog entries are not files.
    fn is_expired(&self, entry: &DealEntry) -> bool {
        self.rules().withholds_expired_deals
            && entry.expires_at_ms <= self.timestamp_ms()
            && entry.account_id != SHARD_ACCOUNT_ID
            && !entry.is_attached_entry()
    }

    /// Builds the record that makes the positions of the withheld `entry` exempt.
    pub(crate) fn build_located_deal(&self, entry: &DealEntry) -> LocatedDeal {
        let DealEntry { file_id, account_id, .. } = *entry;
        let is_foreign_order = self.is_expired(entry) && !self.was_withheld_since(file_id, account_id, self.height());
        let account_id = if is_foreign_order { EXPIRED_ACCOUNT_ID } else { account_id };
        LocatedDeal { positions: entry.first_chunk..entry.end_chunk(), file_id, account_id }
    }

    /// Returns whether `deal` was withheld after any block from `min_height` on.
    pub(crate) fn is_exempt(&self, deal: &LocatedDeal, min_height: Height) -> bool {
        let is_expired = deal.account_id == EXPIRED_ACCOUNT_ID && self.rules().withholds_expired_deals;
        is_expired && self.had_withheld_deals_since(deal.file_id, min_height)
            || self.was_withheld_since(deal.file_id, deal.account_id, min_height)
    }

    /// Returns whether the account or the treasury withheld the file after any block from `min_height` on.
    pub fn was_withheld_since(&self, file_id: FileId, account_id: AccountId, min_height: Height) -> bool {
        let get_last_order = |account_id| strip_repetition(self.list_orders(OrderScope { file_id, account_id })).last();
        let mut last_orders = [None, Some(account_id)].into_iter().filter_map(get_last_order);
        self.has_orders() && last_orders.any(|last| last.order.kind == OrderKind::Withhold || last.height > min_height)
    }

    /// Lists the files whose orders differ from those in `other`, or all files with orders if there is no `other`.
    pub fn list_ordered_files(&self, other: Option<&Self>) -> BTreeSet<FileId> {
        let other_orders = other.map(|other| other.globals.withholdings.orders.clone()).unwrap_or_default();
        let mut file_ids = BTreeSet::new();
        let collect_id = |orders: &Vec<RecordedOrder>| file_ids.extend(orders.last().map(|last| last.order.file_id));
        self.globals.withholdings.orders.visit_changes(&other_orders, collect_id);
        file_ids
    }

    /// Lists the scopes that an order above `height` withholds now. It visits every scope.
    pub fn list_scopes_withheld_after(&self, height: Height) -> impl Iterator<Item = OrderScope> {
        let last_orders = self.globals.withholdings.orders.values().filter_map(|orders| orders.last());
        let new_orders = last_orders.filter(move |last| last.height > height && last.order.kind == OrderKind::Withhold);
        new_orders.map(|last| last.order.scope())
    }

    /// Returns whether the state has the positions of `entry`, a withheld deal of that volume.
    pub fn is_located(&self, volume_id: VolumeId, entry: &DealEntry) -> bool {
        self.is_located_in(self, volume_id, entry)
    }

    /// Returns whether `ancestor` already has the location that this state needs for `entry`.
    pub fn is_located_in(&self, ancestor: &Self, volume_id: VolumeId, entry: &DealEntry) -> bool {
        let LocatedDeal { positions, account_id, .. } = self.build_located_deal(entry);
        let mut deals = ancestor.list_located_deals(volume_id, positions).iter();
        deals.any(|deal| [account_id, EXPIRED_ACCOUNT_ID].contains(&deal.account_id))
    }

    pub(crate) fn list_located_deals(&self, volume_id: VolumeId, positions: Range<u64>) -> &[LocatedDeal] {
        let deals = self.globals.withholdings.located_deals.get(volume_id).map_or(&[][..], Vec::as_slice);
        let deals = &deals[deals.partition_point(|deal| deal.positions.end <= positions.start)..];
        &deals[..deals.partition_point(|deal| deal.positions.start < positions.end)]
    }

    /// Forgets the deals of `removed` or, if it is a shard, of its removed members, unless a shard still encodes them.
    pub(super) fn remove_located_deals(&mut self, removed: &Volume) {
        let members = removed.parity.shard.iter().flat_map(|shard| &shard.members);
        let is_encoded = removed.list_group_ids().any(|group_id| self.get_volume(group_id).is_some());
        for volume_id in members.map(|member| member.volume_id).chain([removed.id]) {
            if !is_encoded && self.get_volume(volume_id).is_none() {
                self.globals.withholdings.located_deals.remove(volume_id);
            }
        }
    }

    /// Proves the status of `scopes`. Returns `None` in a version without withholding.
    pub fn prove_orders(&self, scopes: &[OrderScope]) -> Option<OrderProof> {
        let (version, Withholdings { scope_counts, orders, .. }) =
            (self.protocol_version(), &self.globals.withholdings);
        Some(OrderProof {
            globals_proof: self.prove_transfers(EMPTY_CURSOR).filter(|_| self.rules().has_withholding)?,
            parts: self.list_hash_parts(self.hash_plain_globals()),
            scope_counts: scopes.iter().map(|scope| scope_counts.build_proof(version, scope.file_id)).collect(),
            orders: scopes.iter().map(|scope| orders.build_proof(version, scope.compute_key())).collect(),
        })
    }

    /// Hashes the globals without the transfers.
    pub(super) fn hash_base_globals(&self) -> Hash {
        let plain_hash = self.hash_plain_globals();
        if self.rules().has_withholding { hash_parts(&self.list_hash_parts(plain_hash)) } else { plain_hash }
    }

    fn list_hash_parts(&self, plain_hash: Hash) -> HashParts {
        let Withholdings { scope_counts, orders, located_deals } = &self.globals.withholdings;
        let version = self.protocol_version();
        [
            plain_hash,
            scope_counts.compute_root(version),
            orders.compute_root(version),
            located_deals.compute_root(version),
        ]
    }
}
