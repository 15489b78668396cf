//! A scripted chain with real signatures and proofs: one volume, a deal at height h, its seals at h + 1 and its
//! `Saved` outcome at h + 3. The block below the tip is final.

use std::collections::HashMap;

use bytes::Bytes;
use zinvault_client::time::get_current_time_ms;
use zinvault_client::wire::StoredEntry;
use zinvault_client::wire::{
    BlockEvents, ChainProofRequest, DealEvent, DealQuery, DealsResponse, SealEvent, StateAnchor, StateRequest,
    StateResponse, StoredDeal,
};
use zinvault_ledger::Hash;
use zinvault_ledger::account::Account;
use zinvault_ledger::catalog_log::{LogLocation, list_entries};
use zinvault_ledger::certificate::{BlockRef, Certificate, PrecommitGroup, VoteKind, compute_vote_digest};
use zinvault_ledger::crypto::Keyring;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::deal::{Deal, DealEntry, DealProof, VolumePrefix};
use zinvault_ledger::genesis::Genesis;
use zinvault_ledger::header::{Header, SignedHeader};
use zinvault_ledger::ids::{FileId, Height, OperatorId};
use zinvault_ledger::light::{ChainProof, FinalityProof, TrustedVoters};
use zinvault_ledger::parity::Coverage;
use zinvault_ledger::saved::{RecordedSeal, Saved, SavedProof};
use zinvault_ledger::signers::{Signer, SignerSet};
use zinvault_ledger::state::{OrderProof, State};
use zinvault_ledger::voters::{get_handover_height, get_set_id};
use zinvault_ledger::withholding::OrderScope;
use zinvault_seal::merkle::MerkleTree;

const CONFIRMATION_DEPTH: u64 = 6;
const EPOCH_LENGTH: u64 = 24;
/// Far shorter than a real ledger's, so that a client which skips the look-up pays twice.
const REPLAY_WINDOW_BLOCKS: u64 = 6;

pub struct Chain {
    pub files: HashMap<FileId, Bytes>,
    pub pool: Vec<Deal>,
    pub entries: Vec<DealEntry>,
    pub events: Vec<BlockEvents>,
    /// The term of new deals.
    pub term_ms: u64,
    /// Gives new blocks this protocol version, and a state in which volume 0 has the deals.
    pub state_version: Option<u8>,
    /// The copies that volume 0 has in that state.
    /// Gives volume 0 a parity group in that state. The operator with this index holds the second shard.
    pub shard_holder_index: Option<usize>,
    /// Gives these keys funded accounts with catalog logs in that state.
    pub account_keys: Vec<PublicKey>,
    /// The state of every block, if the genesis document has accounts.
    pub fixed_state: Option<State>,
    founder_keyrings: Vec<Keyring>,
    volume_states: HashMap<Height, State>,
    /// Gives every voter a new key in each epoch.
    rotates_keys: bool,
    genesis: Genesis,
    /// With `rotates_keys`, a state for each voter set, whose operators have that set's keys and the founders' URLs.
    key_states: HashMap<u64, State>,
    founders: TrustedVoters,
    headers: Vec<SignedHeader>,
    history: MerkleTree,
    deal_tree: MerkleTree,
    saved_by_deal_height: HashMap<Height, Saved>,
}

pub fn make_keyring(key_generation: u64, operator_index: usize) -> Keyring {
    Keyring::from_seed(&zinvault_ledger::codec::hash_value("mock-key", &(key_generation, operator_index)).0)
}

impl Chain {
    pub fn new(genesis: &Genesis, rotates_keys: bool) -> Self {
        let founders = genesis.build_trusted_voters();
        let mut chain = Self {
            genesis: genesis.clone(),
            key_states: HashMap::new(),
            term_ms: 3_600_000,
            state_version: None,
            shard_holder_index: None,
            account_keys: Vec::new(),
            fixed_state: (!genesis.accounts.is_empty()).then(|| State::from_genesis(genesis).unwrap()),
            founder_keyrings: (0..genesis.founders.len()).map(|index| make_keyring(0, index)).collect(),
            volume_states: HashMap::new(),
            files: HashMap::new(),
            pool: Vec::new(),
            entries: Vec::new(),
            events: Vec::new(),
            rotates_keys,
            headers: Vec::new(),
            history: MerkleTree::from_iter([founders.network_id]),
            deal_tree: MerkleTree::default(),
            saved_by_deal_height: HashMap::new(),
            founders,
        };
        (0..if rotates_keys { 3 * EPOCH_LENGTH + 2 } else { 2 }).for_each(|_| chain.add_block());
        chain
    }

    pub fn get_tip(&self) -> BlockRef {
        self.events.last().map_or(self.founders.block, |events| events.block)
    }

    pub fn get_finalized_height(&self) -> Height {
        self.get_tip().height - 1
    }

    fn get_keyring(&self, set_id: u64, operator_index: usize) -> Keyring {
        match self.rotates_keys {
            true => make_keyring(set_id, operator_index),
            false => self.founder_keyrings[operator_index].clone(),
        }
    }

    fn get_operator_id(&self, operator_index: usize) -> OperatorId {
        OperatorId::from_first_key(&self.founders.voters.voters[operator_index].signing_key)
    }

    fn build_voters(&self, set_id: u64) -> SignerSet {
        let voters = self.founders.voters.voters.iter().enumerate();
        let voters =
            voters.map(|(index, voter)| Signer { signing_key: self.get_keyring(set_id, index).public_key(), ..*voter });
        SignerSet { set_id, voters: voters.collect(), ..self.founders.voters }
    }

    fn compute_state_root(&mut self, set_id: u64) -> Hash {
        let build_state = || {
            let mut genesis = self.genesis.clone();
            for (index, founder) in genesis.founders.iter_mut().enumerate() {
                founder.keys = (&make_keyring(set_id, index)).into();
            }
            State::from_genesis(&genesis).unwrap()
        };
        match self.rotates_keys {
            true => self.key_states.entry(set_id).or_insert_with(build_state).compute_root(),
            false => self.fixed_state.as_ref().map_or(Hash::ZERO, State::compute_root),
        }
    }

    /// Proves the operators, if their keys rotate.
    pub fn prove_directory(&self) -> Option<StateResponse> {
        let anchor = self.prove_finality(None);
        let state = self.key_states.get(&anchor.voters.set_id)?;
        let operators = state.list_operators().map(|it| (it.id, state.prove_operator(&it.id))).collect();
        Some(StateResponse { anchor: StateAnchor::New(anchor.into()), accounts: vec![], volumes: vec![], operators })
    }

    fn build_volume_state(&self) -> State {
        let mut state = State::from_genesis(&self.genesis).unwrap();
        let mut volume = state.get_volume(0).unwrap().clone();
        let prefixes = self.saved_by_deal_height.values().map(|saved| saved.prefix);
        volume.prefix = prefixes.max_by_key(|prefix| prefix.deal_count).unwrap_or(volume.prefix);
        volume.saved_prefix = volume.prefix;
        if let Some(operator_index) = self.shard_holder_index {
            let (group_id, mut shard) = (1_000, volume.clone());
            shard.id = group_id + 1;
            shard.replicas[0].operator_id = self.get_operator_id(operator_index);
            zinvault_ledger::test_utils::replace_volume(&mut state, shard);
            volume.parity.coverage =
                Some(Coverage { group_id, deal_count: volume.prefix.deal_count, has_lapsed: false });
        }
        zinvault_ledger::test_utils::replace_volume(&mut state, volume);
        for key in &self.account_keys {
            let (account_id, mut account) = (
                zinvault_ledger::ids::AccountId::from_first_key(key),
                Account { balance: 1 << 40, ..Account::new(*key) },
            );
            for StoredEntry { deal_index, leaves, .. } in self.list_catalog_entries() {
                // The new block saves the deals of three blocks before it.
                if leaves.entry.account_id == account_id && leaves.entry.height + 2 <= self.get_tip().height {
                    let mut location = LogLocation::new(0, deal_index - u32::from(leaves.file.is_some()));
                    location.add_entry(deal_index, &leaves);
                    account.catalog_log.locations.push(location);
                }
            }
            zinvault_ledger::test_utils::replace_account(&mut state, account_id, account);
        }
        state
    }

    pub fn list_catalog_entries(&self) -> impl Iterator<Item = StoredEntry> {
        list_entries((0..).zip(&self.entries)).map(|(deal_index, leaves)| StoredEntry {
            deal_index,
            leaves,
            bytes: self.files[&leaves.entry.file_id].to_vec(),
        })
    }

    /// Returns the state of the final block, if it has accounts.
    pub fn find_account_state(&self) -> Option<&State> {
        self.fixed_state
            .as_ref()
            .or(self.volume_states.get(&self.get_finalized_height()).filter(|_| !self.account_keys.is_empty()))
    }

    /// Proves volumes and operators of the final block, if it was added with `state_version`.
    pub fn prove_entries(&self, request: &StateRequest) -> Option<StateResponse> {
        let state = self.volume_states.get(&self.get_finalized_height())?;
        let volumes = request.volume_ids.iter().map(|&volume_id| state.prove_volume(volume_id)).collect();
        let operators = request.operator_ids.iter().map(|id| (*id, state.prove_operator(id))).collect();
        let anchor = StateAnchor::New(self.prove_finality(None).into());
        let accounts = request
            .account_ids
            .iter()
            .filter(|_| !self.account_keys.is_empty())
            .map(|id| state.prove_account(id))
            .collect();
        Some(StateResponse { anchor, accounts, volumes, operators })
    }

    /// Like [`Self::prove_entries`]. That state has no orders.
    pub fn prove_orders(&self, scopes: &[OrderScope]) -> Option<(StateAnchor, OrderProof)> {
        let proof = self.volume_states.get(&self.get_finalized_height())?.prove_orders(scopes)?;
        Some((StateAnchor::New(self.prove_finality(None).into()), proof))
    }

    pub fn prove_deal(&self, deal_index: u32, prefix: &VolumePrefix) -> Option<DealProof> {
        let path = self.deal_tree.build_path_at(deal_index.into(), prefix.deal_count.into())?;
        Some(DealProof { entry: *self.entries.get(deal_index as usize)?, deal_index, path })
    }

    pub fn add_block(&mut self) {
        let (height, parent_hash) = (self.get_tip().height + 1, self.get_tip().hash);
        let deals = self.record_deals(height);
        let find_saved = |age: u64| self.saved_by_deal_height.get(&height.checked_sub(age)?).copied();
        let seals = find_saved(1).into_iter().flat_map(|saved| saved.seals).map(|seal| SealEvent {
            volume_id: 0,
            operator_id: seal.operator_id,
            sealed_chunk_count: seal.sealed_chunk_count,
        });
        let (seals, saved, set_id) = (seals.collect(), find_saved(3), get_set_id(height, EPOCH_LENGTH));
        let voters = self.build_voters(set_id);
        let mut header = Header {
            height,
            tick: match self.fixed_state {
                Some(_) => height * super::FULL_SIZE_BLOCK_INTERVAL_MS / self.genesis.parameters.time_unit_ms(),
                None => height,
            },
            state_root: self.compute_state_root(set_id),
            parent_hash,
            timestamp_ms: get_current_time_ms(),
            producer_id: self.get_operator_id(0),
            producer_key: voters.voters[0].signing_key,
            outcomes_root: saved.map_or(Hash::ZERO, |saved| saved.compute_leaf()),
            outcome_count: saved.is_some().into(),
            voter_set_hash: voters.compute_hash(),
            next_voter_set_hash: self.build_voters(set_id + 1).compute_hash(),
            history_root: self.history.compute_root(),
            ..Header::default()
        };
        if let Some(version) = self.state_version {
            let state = self.build_volume_state();
            (header.state_root, header.protocol_version) = (state.compute_root(), version);
            self.volume_states.insert(height, state);
        }
        self.history.push(header.compute_hash());
        self.events.push(BlockEvents {
            block: (&header).into(),
            parent_hash,
            deals,
            seals,
            saved: Vec::from_iter(saved),
        });
        self.headers.push(header.sign(&self.founders.network_id, &self.get_keyring(set_id, 0)));
    }

    fn record_deals(&mut self, height: Height) -> Vec<DealEvent> {
        let mut events = Vec::new();
        for deal @ Deal { account_id, file_id, sha256, size, sequence, .. } in std::mem::take(&mut self.pool) {
            let mut recent_entries = self.entries.iter().filter(|entry| entry.height + REPLAY_WINDOW_BLOCKS >= height);
            if recent_entries.any(|entry| entry.file_id == file_id && entry.compute_deal_id() == deal.compute_id()) {
                continue;
            }
            let (first_chunk, recorded_at_ms) =
                (self.entries.last().map_or(0, DealEntry::end_chunk), get_current_time_ms());
            let (price, expires_at_ms) = (10_000 + size, recorded_at_ms + self.term_ms);
            let entry = DealEntry {
                account_id,
                file_id,
                sha256,
                size,
                sequence,
                price,
                first_chunk,
                height,
                recorded_at_ms,
                expires_at_ms,
            };
            let catalog_entry = deal.to_entry_deal().map(|Deal { file_id, size, sequence, .. }| DealEntry {
                file_id,
                size,
                sequence,
                first_chunk: entry.end_chunk(),
                ..entry
            });
            for leaf in [entry].into_iter().chain(catalog_entry) {
                self.deal_tree.push(leaf.compute_leaf());
                self.entries.push(leaf);
            }
            events.push(DealEvent { deal_id: deal.compute_id(), volume_id: 0, end_chunk: entry.end_chunk() });
        }
        if let Some(chunk_count) = events.last().and(self.entries.last()).map(DealEntry::end_chunk) {
            let prefix = VolumePrefix {
                deal_root: self.deal_tree.compute_root(),
                deal_count: self.entries.len() as u32,
                chunk_count,
            };
            let seals = std::array::from_fn(|index| RecordedSeal {
                operator_id: self.get_operator_id(index),
                replica_root: Hash([index as u8; 32]),
                sealed_chunk_count: chunk_count,
                height: height + 1,
            });
            self.saved_by_deal_height
                .insert(height, Saved { volume_id: 0, prefix, saved_chunk_count: chunk_count, seals });
        }
        events
    }

    pub fn list_final_deals(&self, file_id: FileId) -> impl Iterator<Item = (u32, DealEntry)> {
        let is_match = move |entry: &DealEntry| entry.file_id == file_id && entry.height <= self.get_finalized_height();
        (0..).zip(self.entries.iter().copied()).filter(move |(_, entry)| is_match(entry))
    }

    pub fn find_deals(&self, queries: &[DealQuery]) -> DealsResponse {
        let mut response = DealsResponse::default();
        for query in queries {
            let deals = self.list_final_deals(query.file_id);
            let deals = deals.filter(|(_, entry)| query.account_id.is_none_or(|id| id == entry.account_id));
            let deals = deals.flat_map(|(deal_index, entry)| {
                let (saved, outcome_height) = (self.saved_by_deal_height[&entry.height], entry.height + 3);
                if outcome_height > self.get_finalized_height() {
                    return vec![StoredDeal::Pending(entry)];
                }
                let build_proof = |deal_index| self.prove_deal(deal_index, &saved.prefix);
                let saved_proof_index = response.saved_proofs.len() as u32;
                response.saved_proofs.push(SavedProof { saved, outcome_height, outcome_index: 0, path: Vec::new() });
                let deal = StoredDeal::Saved { proof: build_proof(deal_index).unwrap(), saved_proof_index };
                let catalog_entry = build_proof(deal_index + 1).filter(|proof| proof.entry.is_attached_entry());
                [deal].into_iter().chain(catalog_entry.map(StoredDeal::AttachedEntry)).collect()
            });
            response.results.push(Some(deals.collect()));
        }
        response
    }

    pub fn build_state_anchor(&self, known_hash: Hash) -> StateAnchor {
        let header = &self.headers[self.get_finalized_height() as usize - 1].header;
        match header.compute_hash() == known_hash {
            true => StateAnchor::Known(header.clone().into()),
            false => StateAnchor::New(self.prove_finality(None).into()),
        }
    }

    pub fn prove_finality(&self, set_id: Option<u64>) -> FinalityProof {
        let height = get_handover_height(set_id.unwrap_or(u64::MAX), EPOCH_LENGTH).min(self.get_finalized_height());
        self.certify_block(height)
    }

    fn certify_block(&self, height: Height) -> FinalityProof {
        let (header, set_id) = (self.headers[height as usize - 1].header.clone(), get_set_id(height, EPOCH_LENGTH));
        let (target, voters) = (BlockRef::from(&header), self.build_voters(set_id));
        let digest =
            compute_vote_digest(&self.founders.network_id, &voters.compute_hash(), 0, VoteKind::Precommit, &target);
        let voter_count = voters.voters.len();
        let signer_count = if self.fixed_state.is_some() { 2 * voter_count / 3 + 1 } else { voter_count };
        let signatures = (0..signer_count).map(|index| (index as u16, self.get_keyring(set_id, index).sign(&digest)));
        let groups = vec![PrecommitGroup { target, signatures: signatures.collect() }];
        FinalityProof {
            header,
            voters,
            certificate: Certificate { set_id, round: 0, target, groups, ancestry: Vec::new() },
        }
    }

    pub fn prove_burial(&self, request: ChainProofRequest) -> Option<ChainProof> {
        let last_height = request.seal_height + CONFIRMATION_DEPTH;
        let anchor = self.certify_block(last_height.clamp(self.get_finalized_height(), self.get_tip().height));
        let step_count = if self.rotates_keys { anchor.voters.set_id } else { 0 };
        Some(ChainProof {
            trust_steps: (0..step_count).map(|set_id| self.prove_finality(Some(set_id))).collect(),
            next_voters: Some(self.build_voters(anchor.voters.set_id + 1)),
            headers: self.headers.get(request.seal_height as usize - 1..last_height as usize)?.to_vec(),
            history_path: self.history.build_path_at(last_height, anchor.header.height).unwrap_or_default(),
            outcome_block: None,
            anchor,
        })
    }
}
