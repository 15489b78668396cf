//! Accounts: their keys, their proven state, and the records that they sign beside deals.

mod transfers;
mod unlisted_withdrawals;

use std::path::Path;
use std::sync::Arc;

use serde::Serialize;
use zinvault_ledger::account::Account;
use zinvault_ledger::batch::Batch;
use zinvault_ledger::crypto::{Keyring, PublicKey};
use zinvault_ledger::ids::{AccountId, Credits, FileId, Height, OperatorId};
use zinvault_ledger::operator::Operator;
use zinvault_ledger::records::{AccountAction, AccountRecord, Signable};

use crate::chain::MAX_STATE_LAG_BLOCKS;
use crate::config::ClientConfig;
use crate::encryption::AccountSecret;
use crate::key_file::read_account_key_file;
use crate::transport::CallError;
use crate::wire::{ErrorCode, KeyOwnerRequest, SubmitRequest, WireError};
use crate::{ChainPosition, Client, ClientError, SetupError};

/// A record goes to this many operators, so that one cannot suppress it. As many must refuse it for it to fail.
const SUBMISSION_COUNT: usize = 2;
/// The number of blocks within which a valid record in the pools is expected to be applied.
const POOL_DRAIN_BLOCKS: u64 = 3;

/// An account's id with its current secret key.
#[derive(Debug)]
pub struct AccountKey {
    pub id: AccountId,
    pub keyring: Keyring,
    /// Those that the key file has. The catalog has them too.
    pub former_secrets: Vec<AccountSecret>,
}

impl AccountKey {
    /// `account_id` is needed only if `keyring` is not the account's first key.
    pub fn new(keyring: Keyring, account_id: Option<AccountId>) -> Arc<Self> {
        Self::with_former_secrets(keyring, account_id, Vec::new())
    }

    fn with_former_secrets(
        keyring: Keyring,
        account_id: Option<AccountId>,
        former_secrets: Vec<AccountSecret>,
    ) -> Arc<Self> {
        let id = account_id.unwrap_or_else(|| AccountId::from_first_key(&keyring.public_key()));
        Arc::new(Self { id, keyring, former_secrets })
    }

    /// Like [`AccountKey::new`], with the key file at `path`.
    pub fn read_file(path: &Path, account_id: Option<AccountId>) -> Result<Arc<Self>, SetupError> {
        let (keyring, secrets) = read_account_key_file(path)?;
        Ok(Self::with_former_secrets(keyring, account_id, secrets.into_iter().map(|it| AccountSecret(it.0)).collect()))
    }

    /// Creates the key of an account that does not exist, which reads as the public does.
    pub fn generate_anonymous() -> Arc<Self> {
        Self::new(Keyring::from_seed(&rand::random()), None)
    }

    /// Reads the key file that `config` names.
    pub fn from_config(config: &ClientConfig) -> Result<Arc<Self>, SetupError> {
        Self::read_file(config.key_file.as_ref().ok_or(SetupError::MissingKey)?, config.account_id)
    }
}

/// An account as of a recent final block. One that has had no deposit yet has a balance of zero.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct AccountStatus {
    pub account_id: AccountId,
    pub balance: Credits,
    /// The nonce of the account's next record. Deals use none.
    pub nonce: u64,
    /// The account's newest manifest.
    pub manifest_id: Option<FileId>,
}

impl Client {
    /// Reads an operator's proven entry in the ledger state.
    pub async fn get_operator(&self, operator_id: OperatorId) -> Result<Option<Operator>, ClientError> {
        self.light_client.fetch_operator(operator_id).await
    }

    /// Reads the proven entries of all operators, in order of registration.
    ///
    /// No proof shows that the list is complete, but a node cannot omit an operator of the client's directory.
    pub async fn list_operators(&self) -> Result<Vec<Operator>, ClientError> {
        self.light_client.refresh_directory().await?;
        let known_ids = self.light_client.directory.get_operator_urls().into_keys().take(crate::wire::MAX_BATCH_LENGTH);
        let mut operators =
            Vec::from_iter(self.light_client.fetch_operators(known_ids.collect(), true).await?.into_values());
        operators.sort_unstable_by_key(|operator| operator.registration_index);
        Ok(operators)
    }

    /// Lets later reads of accounts succeed without a quorum of operators, so that they may return an old state.
    ///
    /// An operator needs this to record its new URL while too few others are reachable at theirs.
    pub fn allow_unconfirmed_accounts(&self) {
        self.light_client.allows_unconfirmed_accounts.store(true, std::sync::atomic::Ordering::Relaxed);
    }

    /// Reads an account's proven entry in the ledger state.
    pub async fn get_account_entry(&self, account_id: AccountId) -> Result<Option<Account>, ClientError> {
        Ok(self.state.accounts.run_query(account_id).await?.1)
    }

    /// Like [`Client::get_account_entry`], but fails if the id is not that of the key's account, as after a rotation.
    ///
    /// `None` is a new account that has had no deposit yet.
    pub async fn check_account_id(&self, account: &AccountKey) -> Result<Option<Account>, ClientError> {
        let (id, key) = (account.id, account.keyring.public_key());
        if let Some(entry) = self.get_account_entry(id).await? {
            return Ok(Some(entry));
        }
        let message = match self.find_key_owner(key).await?.filter(|&owner_id| owner_id != id) {
            Some(owner_id) => format!("key_file is a key of account {owner_id}; set account_id = \"{owner_id}\""),
            None if id != AccountId::from_first_key(&key) => format!("account_id {id} is not on the ledger"),
            None => return Ok(None),
        };
        Err(ClientError::Refused(WireError::new(ErrorCode::BadSignature, message)))
    }

    /// Finds the account that has, or recently had, `key`. An account is proven, but `None` is only the word of nodes.
    pub async fn find_key_owner(&self, key: PublicKey) -> Result<Option<AccountId>, ClientError> {
        let request = &KeyOwnerRequest { key };
        let mut hedge = self.light_client.hedge_across_nodes(|node| async move { node.send_request(request).await });
        for _ in 0..SUBMISSION_COUNT {
            if let Some((_, Some(owner_id))) = hedge.wait_for_response().await
                && self.get_account_entry(owner_id).await?.is_some_and(|account| account.has_used_key(&key))
            {
                return Ok(Some(owner_id));
            }
        }
        Ok(None)
    }

    /// Summarizes an account from proven ledger state.
    pub async fn get_account(&self, account_id: AccountId) -> Result<AccountStatus, ClientError> {
        let account = self.get_account_entry(account_id).await?;
        let (balance, nonce, manifest_id) = account.map(|it| (it.balance, it.nonce, it.manifest)).unwrap_or_default();
        Ok(AccountStatus { account_id, balance, nonce, manifest_id })
    }

    /// Hands a signed record to operators. Only the ledger state shows whether a block then applies it.
    pub async fn submit_batch(&self, batch: Batch) -> Result<(), ClientError> {
        let request = &SubmitRequest { batch };
        let mut hedge = self.light_client.hedge_across_nodes(|node| async move { node.send_request(request).await });
        let (mut accepted_count, mut refused_count) = (0, 0);
        while accepted_count < SUBMISSION_COUNT
            && let Some((_, result)) = hedge.wait_for_result().await
        {
            match result {
                Ok(()) => accepted_count += 1,
                Err(CallError::Refused(refusal))
                    if refusal.code.to_status() == ErrorCode::InvalidRecord.to_status() =>
                {
                    refused_count += 1;
                    if refused_count == SUBMISSION_COUNT {
                        return if accepted_count > 0 { Ok(()) } else { Err(ClientError::Refused(refusal)) };
                    }
                }
                Err(_) => {}
            }
        }
        if accepted_count > 0 { Ok(()) } else { Err(hedge.build_error("the record accepted")) }
    }

    /// Submits `action` under `nonce`, again after each block, until a final block has used that nonce.
    ///
    /// Returns the account after that block. Another process with the same key may have used the nonce first.
    pub async fn submit_account_action(
        &self,
        account: &AccountKey,
        nonce: u64,
        action: AccountAction,
    ) -> Result<AccountStatus, ClientError> {
        let record =
            AccountRecord { account_id: account.id, nonce, action }.sign(&self.network().id(), &account.keyring);
        let fetch_result = || async { Ok(Some(self.get_account(account.id).await?).filter(|it| it.nonce > nonce)) };
        let status = self.submit_until_final(Batch::Account(record), fetch_result).await?;
        self.wait_until_state_is_visible().await;
        Ok(status)
    }

    /// Submits `batch`, again after each block, until `fetch_result` finds a value in the final state.
    pub(crate) async fn submit_until_final<T, F: Future<Output = Result<Option<T>, ClientError>>>(
        &self,
        batch: Batch,
        fetch_result: impl Fn() -> F,
    ) -> Result<T, ClientError> {
        // A record is also refused once a block that is not yet final has applied it, so a refusal must outlast those.
        let mut refusal_deadline_height = None;
        loop {
            let position = (&self.light_client.get_status().await?).into();
            let submission = match fetch_result().await {
                Ok(Some(result)) => return Ok(result),
                Ok(None) => self.submit_batch(batch.clone()).await,
                Err(error) => Err(error),
            };
            let ChainPosition { finalized_height, .. } = position;
            let deadline_height = finalized_height + 2 * self.network().confirmation_depth();
            match submission {
                Ok(()) => refusal_deadline_height = None,
                Err(error @ ClientError::Refused(_)) => {
                    if finalized_height >= *refusal_deadline_height.get_or_insert(deadline_height) {
                        return Err(error);
                    }
                }
                Err(error) => self.report_delay(&error),
            }
            self.wait_for_chain_change(position).await;
        }
    }

    /// Ensures that no pending record of `account` with `nonce`, such as a killed process's, takes effect afterwards.
    ///
    /// That record may be applied first, so the caller must read the state again.
    pub async fn consume_nonce(&self, account: &AccountKey, nonce: u64) -> Result<(), ClientError> {
        self.submit_account_action(account, nonce, AccountAction::ConsumeNonce).await.map(drop)
    }

    /// Waits until the state shows the records that are in pools now, unless several producers in a row omit them.
    pub(crate) async fn wait_for_pending_records(&self) -> Result<(), ClientError> {
        self.wait_until_block_is_visible(self.fetch_tip_height().await? + POOL_DRAIN_BLOCKS).await;
        Ok(())
    }

    async fn fetch_tip_height(&self) -> Result<Height, ClientError> {
        Ok(self.light_client.fetch_status(self.light_client.get_status().await?).await.tip_height)
    }

    /// Waits until every read of the state shows the effects of the blocks that any node has now.
    pub async fn wait_until_tip_is_visible(&self) -> Result<(), ClientError> {
        self.wait_until_block_is_visible(self.fetch_tip_height().await?).await;
        Ok(())
    }

    /// Waits until no read of the state can return an older one than this client has seen.
    pub async fn wait_until_state_is_visible(&self) {
        self.wait_until_block_is_visible(self.light_client.get_finalized_height()).await;
    }

    async fn wait_until_block_is_visible(&self, block_height: Height) {
        let height = block_height + MAX_STATE_LAG_BLOCKS;
        self.light_client.wait_for_status(|status| status.reported_final_height >= height).await;
        self.light_client.get_recent_final_block().await;
        self.light_client.wait_for_status(|status| status.finalized_height >= height).await;
    }
}
