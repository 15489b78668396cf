//! The constants of one network, from its genesis document.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use zinvault_config::read_genesis;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::genesis::Genesis;
use zinvault_ledger::ids::{AccountId, Credits, NetworkId, OperatorId};
use zinvault_ledger::light::TrustedVoters;
use zinvault_ledger::parameters::Parameters;

use crate::SetupError;
use crate::receipt::ReceiptVerifier;
use crate::transport::OperatorUrls;
use crate::wire::{ErrorCode, WireError};

/// What a client trusts without proof. Clones share it.
#[derive(Debug, Clone)]
pub struct Network {
    parameters: Arc<Parameters>,
    current_parameters: Arc<parking_lot::RwLock<Parameters>>,
    founders: Arc<TrustedVoters>,
    founder_urls: Arc<OperatorUrls>,
    founder_ids_by_key: Arc<BTreeMap<PublicKey, OperatorId>>,
    genesis_balances: Arc<BTreeMap<AccountId, Credits>>,
    genesis_time_ms: u64,
}

impl From<&Genesis> for Network {
    fn from(genesis: &Genesis) -> Self {
        let founder_urls = genesis.founders.iter().map(|founder| (founder.compute_id(), founder.profile.url.clone()));
        let balances =
            genesis.accounts.iter().map(|account| (AccountId::from_first_key(&account.key), account.balance));
        let founder_ids = genesis.founders.iter().map(|founder| (founder.keys.signing_key, founder.compute_id()));
        Self {
            founder_ids_by_key: Arc::new(founder_ids.collect()),
            genesis_balances: Arc::new(balances.collect()),
            genesis_time_ms: genesis.timestamp_ms,
            parameters: Arc::new(genesis.parameters.clone()),
            current_parameters: Arc::new(genesis.parameters.clone().into()),
            founders: Arc::new(genesis.build_trusted_voters()),
            founder_urls: Arc::new(founder_urls.collect()),
        }
    }
}

impl Network {
    /// Reads the genesis document at `path`.
    pub fn read_genesis_file(path: &Path) -> Result<Self, SetupError> {
        Ok(Self::from(&read_genesis(path)?))
    }

    /// Returns the network id.
    pub fn id(&self) -> NetworkId {
        self.founders.network_id
    }

    /// Returns the parameters of the genesis document. [`crate::Client::fetch_parameters`] gives the current ones.
    pub fn parameters(&self) -> &Parameters {
        &self.parameters
    }

    /// Returns the first voter set.
    pub fn founders(&self) -> &TrustedVoters {
        &self.founders
    }

    /// Returns k.
    pub fn confirmation_depth(&self) -> u64 {
        self.parameters.confirmation_depth
    }

    /// Returns the mean time between blocks while there is work.
    pub fn time_unit(&self) -> Duration {
        Duration::from_millis(self.parameters.time_unit_ms())
    }

    /// Computes the price of a deal for a file of `size` bytes. It is never zero.
    ///
    /// It uses the prices as of the client's last read of an account or of the parameters.
    pub fn compute_price(&self, size: u64) -> Credits {
        self.current_parameters.read().compute_price(size)
    }

    pub fn get_current_parameters(&self) -> Parameters {
        self.current_parameters.read().clone()
    }

    /// Like [`Network::compute_price`], for a catalog entry.
    pub fn compute_entry_price(&self, size: u64, is_attached: bool) -> Credits {
        self.current_parameters.read().compute_entry_price(size, is_attached)
    }

    pub fn get_genesis_balance(&self, account_id: &AccountId) -> Credits {
        self.genesis_balances.get(account_id).copied().unwrap_or(0)
    }

    pub(crate) fn get_genesis_time_ms(&self) -> u64 {
        self.genesis_time_ms
    }

    pub(crate) fn set_prices(&self, parameters: &Parameters) {
        self.current_parameters.write().clone_from(parameters);
    }

    /// Fails if a file of `size` bytes is too large to store.
    pub fn check_file_size(&self, size: u64) -> Result<(), WireError> {
        let max_size = self.parameters.max_file_bytes;
        if size > max_size {
            let message = format!("the file is too large: its size of {size} bytes exceeds the limit of {max_size}");
            return Err(WireError::new(ErrorCode::FileTooLarge, message));
        }
        Ok(())
    }

    /// Creates a receipt verifier that trusts the founders.
    pub fn create_verifier(&self) -> ReceiptVerifier {
        ReceiptVerifier::new(self.founders().clone(), self.confirmation_depth())
    }

    pub(crate) fn get_founder_ids_by_key(&self) -> &BTreeMap<PublicKey, OperatorId> {
        &self.founder_ids_by_key
    }

    pub(crate) fn list_founder_urls(&self) -> OperatorUrls {
        OperatorUrls::clone(&self.founder_urls)
    }
}
