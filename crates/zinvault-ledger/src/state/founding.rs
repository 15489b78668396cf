//! The state at block 0.

use std::sync::Arc;

use super::{Clock, Constants, Globals, State};
use crate::account::Account;
use crate::genesis::{Genesis, GenesisAccount, GenesisError};
use crate::ids::AccountId;
use crate::operator::Operator;
use crate::transition::open_first_volumes;
use crate::volume::Volume;

/// Founders start their nodes at different moments, so their first seal records get this many deadlines.
const FOUNDING_DEADLINE_FACTOR: u64 = 3;

impl Constants {
    pub(super) fn from_genesis(genesis: &Genesis) -> Arc<Self> {
        Arc::new(Self {
            network_id: genesis.compute_network_id(),
            treasury: genesis.treasury.clone(),
            founding_deals: genesis.list_founding_deals().swap_remove(0),
            founding_content: genesis.founding_file.content.clone(),
            has_complete_balance_totals: genesis.parameters.has_balance_totals(),
        })
    }
}

impl State {
    /// Validates `genesis` and builds the state at block 0.
    pub fn from_genesis(genesis: &Genesis) -> Result<Self, GenesisError> {
        genesis.validate()?;
        let constants = Constants::from_genesis(genesis);
        let founder_count = genesis.founders.len() as u32;
        let globals = Globals {
            protocol_version: genesis.version,
            parameters: Arc::new(genesis.parameters.clone()),
            timestamp_ms: genesis.timestamp_ms,
            recent_challenges: Arc::new([(constants.network_id, 0)].into()),
            clock: Clock {
                refresh_offsets: 0..genesis.parameters.refresh_window_chunks,
                epoch_end_ms: genesis.parameters.epoch_ms,
                ..Clock::default()
            },
            voters: Arc::new(genesis.build_voter_set()),
            volume_count: founder_count,
            registration_count: founder_count,
            supply: genesis.compute_supply().ok_or(GenesisError::SupplyOverflow)?,
            ..Globals::default()
        };
        let (accounts, operators, volumes, recent_ids, index) = Default::default();
        let tip_hash = constants.network_id;
        let mut state = Self { constants, tip_hash, globals, accounts, operators, volumes, recent_ids, index };
        state.add_founders(genesis);
        for &GenesisAccount { key, balance } in &genesis.accounts {
            state.accounts.insert(AccountId::from_first_key(&key), Account { balance, ..Account::new(key) });
        }
        state.add_founding_volumes(genesis);
        Ok(open_first_volumes(state))
    }

    fn add_founders(&mut self, genesis: &Genesis) {
        for (index, founder) in (0..).zip(&genesis.founders) {
            let owner_id = AccountId::from_first_key(&founder.owner_key);
            self.accounts.insert(owner_id, Account::new(founder.owner_key));
            let operator = Operator {
                active_capacity_bytes: founder.profile.capacity_bytes,
                has_founder_weight: true,
                ..Operator::new(index, owner_id, founder.keys, founder.profile.clone(), &genesis.parameters, 0)
                    .with_declaration(&founder.declaration)
            };
            self.operators.insert(operator.id, operator);
        }
    }

    fn add_founding_volumes(&mut self, genesis: &Genesis) {
        for (index, deals) in genesis.list_founding_deals().into_iter().enumerate() {
            let get_holder_id =
                |offset: usize| genesis.founders[(index + offset) % genesis.founders.len()].compute_id();
            let mut volume = Volume::new(deals.volume_id, std::array::from_fn(get_holder_id), 0, 0);
            volume.append_entries(&deals.entries, self);
            volume.closed_height = Some(0);
            for replica in &mut volume.replicas {
                replica.seal_deadline_ms = Some(FOUNDING_DEADLINE_FACTOR * genesis.parameters.deadline_ms());
            }
            self.put_volume(volume);
        }
    }
}
