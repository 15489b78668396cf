//! Orders that stop or resume the serving of a file, and the positions that they exempt from public proofs.
//!
//! See `docs/guide/withholding.md`.

mod confirmation;
mod custodians;
mod exemption;
mod records;

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_seal::{CHUNK_LENGTH, ChunkRun, unseal_runs};

pub use self::confirmation::{Confirmation, ConfirmedAnswer, Confirmers};
pub use self::exemption::Exemption;
pub use self::records::{DealLocations, MAX_LOCATED_DEALS, Order, OrderKind, WithholdingBatch, WithholdingRecord};
use crate::chunk_proof::{ChunkProof, derive_seal_key};
use crate::ids::{AccountId, Credits, FileId, Height, OperatorId};
use crate::parameters::Parameters;
use crate::state::State;

/// The fee as a multiple of `price_per_file`. Every node keeps an order in memory for ever.
const FEE_FACTOR: u64 = 100;

/// Selects the deals that an order applies to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct OrderScope {
    pub file_id: FileId,
    /// The author, whose deals these are. `None` is the treasury, whose order applies to every account.
    pub account_id: Option<AccountId>,
}

impl OrderScope {
    /// Returns the scope whose next `sequence` is also that of the account's first order for any file.
    ///
    /// A reinstatement in it invalidates those orders, and adds to the state only once for each account.
    pub fn for_cancellations(account_id: AccountId) -> Self {
        Self { file_id: FileId::ZERO, account_id: Some(account_id) }
    }
}

/// An order that a block has applied.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordedOrder {
    pub order: Order,
    pub height: Height,
    pub timestamp_ms: u64,
}

/// Replaces the account of an expired [`LocatedDeal`], to which any account's order applies. No key has this id.
///
/// Its scope for a file keeps the last pair of orders with which an account ended all withholding of that file.
pub(crate) const EXPIRED_ACCOUNT_ID: AccountId = crate::parity::SHARD_ACCOUNT_ID;

/// The chunks of a deal that is withheld, or once was.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct LocatedDeal {
    pub(crate) positions: Range<u64>,
    pub(crate) file_id: FileId,
    pub(crate) account_id: AccountId,
}

/// What the state says about one [`OrderScope`].
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct OrderStatus {
    /// The most recent orders of the scope, oldest first. See [`strip_repetition`].
    pub orders: Vec<RecordedOrder>,
    /// Whether any author withholds the file.
    pub has_withheld_deals: bool,
}

impl OrderStatus {
    /// Returns the order that withholds the scope's deals now.
    pub fn find_active_order(&self) -> Option<&RecordedOrder> {
        strip_repetition(&self.orders).last().filter(|last| last.order.kind == OrderKind::Withhold)
    }
}

/// Computes the `sequence` of the order that follows `orders`.
pub fn compute_next_sequence(orders: &[RecordedOrder]) -> u64 {
    orders.last().map_or(0, |last| last.order.sequence + 1)
}

/// Omits the last of `orders` if it has the kind of the one before it, and therefore has only consumed a `sequence`.
///
/// A first order that reinstates is omitted too. The state keeps no earlier repetitions.
pub fn strip_repetition(orders: &[RecordedOrder]) -> &[RecordedOrder] {
    match orders {
        [.., previous, last] if previous.order.kind == last.order.kind => &orders[..orders.len() - 1],
        [first] if first.order.kind == OrderKind::Reinstate => &[],
        _ => orders,
    }
}

impl Parameters {
    /// Computes what an account pays to withhold a file. It covers the reinstatement too.
    pub fn compute_withholding_fee(&self) -> Credits {
        self.price_per_file.saturating_mul(FEE_FACTOR)
    }
}

impl ChunkProof {
    /// Returns whether the chunk is a sealing of zeros, which replace a withheld chunk's bytes in a ticket.
    pub fn is_blank(&self, state: &State, operator_id: &OperatorId) -> bool {
        let Ok(first_index) = self.get_chunk_index() else { return false };
        let (key, mut chunks) =
            (derive_seal_key(state.network_id(), operator_id, &self.deal.entry), [*self.chunk.sealed]);
        let run = ChunkRun { key, salt: self.chunk.salt, first_index, chunks: &mut chunks };
        unseal_runs(&mut [run], state.parameters().seal_rounds());
        chunks == [[0; CHUNK_LENGTH]] && self.chunk.content_path.is_empty()
    }
}
