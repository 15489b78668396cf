//! Every deposit and withdrawal since version 2, with proofs that a list of them is complete.
//!
//! They are in the state because blocks are pruned, while the treasury and each account must always find all of them.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use zinvault_seal::Hash;

use super::commitment::ParametersProof;
use super::merkle_map::{MapKey, MapProof, MerkleMap};
use super::{State, StateRootMismatch};
use crate::codec::hash_value;
use crate::error::ensure;
use crate::ids::{AccountId, Credits, Height};

/// The most transfers in one proof.
const TRANSFER_PAGE_LENGTH: usize = 256;

/// The number of earlier transfers on the network.
pub type TransferIndex = u64;

impl MapKey for TransferIndex {
    const PART_INDEX: usize = 3;

    fn to_bytes(self) -> impl AsRef<[u8]> {
        self.to_be_bytes()
    }
}

/// Whether credits entered or left the ledger.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum TransferKind {
    Deposit { sequence: u64 },
    Withdrawal,
}

/// One deposit or withdrawal.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Transfer {
    pub index: TransferIndex,
    #[serde(flatten)]
    pub kind: TransferKind,
    pub account_id: AccountId,
    pub amount: Credits,
    pub reference: String,
    pub height: Height,
    pub timestamp_ms: u64,
    /// The same account's transfer before this one.
    #[serde(skip)]
    pub previous_index: Option<TransferIndex>,
}

/// What the next deposit and the next transfer will be numbered.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct TransferCounters {
    pub next_deposit_sequence: u64,
    pub next_transfer_index: TransferIndex,
}

/// Where a list of transfers starts, and how it continues.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum TransferCursor {
    /// This transfer and all later ones.
    Network(TransferIndex),
    /// This transfer and the earlier ones of its account, newest first.
    Account(TransferIndex),
}

impl TransferCursor {
    /// Returns the index of the first transfer.
    pub fn index(self) -> TransferIndex {
        let (Self::Network(index) | Self::Account(index)) = self;
        index
    }

    /// Returns the cursor after `transfer`, or `None` at the end of an account's list.
    pub fn advance_past(self, transfer: &Transfer) -> Option<Self> {
        match self {
            Self::Network(_) => transfer.index.checked_add(1).map(Self::Network),
            Self::Account(_) => transfer.previous_index.map(Self::Account),
        }
    }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct TransferList {
    pub(crate) count: u64,
    pub(crate) entries: MerkleMap<TransferIndex, Transfer>,
}

/// Proves the counters and one page of transfers.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct TransferProof {
    /// Proves the hash of the globals.
    globals_proof: ParametersProof,
    pub(super) base_hash: Hash,
    counters: TransferCounters,
    map_root: Hash,
    entries: Vec<MapProof<TransferIndex, Transfer>>,
}

fn hash_with_transfers(base_hash: Hash, counters: TransferCounters, map_root: Hash) -> Hash {
    hash_value("state-transfers", &(base_hash, counters, map_root))
}

impl TransferProof {
    /// Returns the counters under `state_root`, and the whole page that starts at `cursor`.
    pub fn verify(
        &self,
        state_root: &Hash,
        cursor: TransferCursor,
    ) -> Result<(TransferCounters, Vec<Transfer>), StateRootMismatch> {
        self.globals_proof.verify(state_root)?;
        let found = hash_with_transfers(self.base_hash, self.counters, self.map_root);
        let expected = self.globals_proof.root_parts[TransferIndex::PART_INDEX];
        ensure!(found == expected, StateRootMismatch { found, expected });
        let (mut next_cursor, mut transfers) = (Some(cursor), Vec::new());
        while let Some(cursor) = next_cursor.filter(|cursor| cursor.index() < self.counters.next_transfer_index)
            && transfers.len() < TRANSFER_PAGE_LENGTH
        {
            let entry = self.entries.get(transfers.len());
            let (found, transfer) = entry.map(|proof| proof.evaluate(cursor.index())).unwrap_or_default();
            let transfer = transfer
                .filter(|_| found == self.map_root)
                .ok_or(StateRootMismatch { found, expected: self.map_root })?;
            next_cursor = cursor.advance_past(transfer);
            transfers.push(transfer.clone());
        }
        Ok((self.counters, transfers))
    }
}

impl State {
    /// Lists the transfers from `cursor` on.
    pub fn list_transfers(&self, cursor: TransferCursor) -> impl Iterator<Item = &Transfer> {
        let entries = &self.globals.transfers.entries;
        std::iter::successors(entries.get(cursor.index()), move |transfer| {
            entries.get(cursor.advance_past(transfer)?.index())
        })
    }

    /// Proves the page that starts at `cursor`. Version 1 has no list of transfers.
    pub fn prove_transfers(&self, cursor: TransferCursor) -> Option<TransferProof> {
        let (version, entries) = (self.protocol_version(), &self.globals.transfers.entries);
        let page = self.list_transfers(cursor).take(TRANSFER_PAGE_LENGTH);
        Some(TransferProof {
            globals_proof: self.prove_parameters()?,
            base_hash: self.hash_base_globals(),
            counters: self.get_transfer_counters(),
            map_root: entries.compute_root(version),
            entries: page.map(|transfer| entries.build_proof(version, transfer.index)).collect(),
        })
    }

    pub(super) fn hash_globals(&self) -> Hash {
        let (version, base_hash) = (self.protocol_version(), self.hash_base_globals());
        if version == 1 {
            return base_hash;
        }
        hash_with_transfers(
            base_hash,
            self.get_transfer_counters(),
            self.globals.transfers.entries.compute_root(version),
        )
    }

    fn get_transfer_counters(&self) -> TransferCounters {
        TransferCounters {
            next_deposit_sequence: self.next_deposit_sequence(),
            next_transfer_index: self.globals.transfers.count,
        }
    }
}
