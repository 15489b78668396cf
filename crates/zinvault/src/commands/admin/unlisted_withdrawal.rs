//! Finds a withdrawal that was paid under protocol version 1. The ledger lacks its reference, and would pay it again.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use zinvault_client::Client;
use zinvault_ledger::codec::hash_value;
use zinvault_ledger::ids::{AccountId, Credits, Height};

use super::{read_json_file, write_json_file};

/// The last submission of a withdrawal.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Attempt {
    amount: Credits,
    nonce: u64,
    /// No earlier block has the record.
    first_height: Height,
    is_applied: bool,
}

/// One reference of one account, with its file in `data_dir` if the configuration has one.
pub struct UnlistedWithdrawal {
    account_id: AccountId,
    reference: String,
    path: Option<PathBuf>,
    attempt: Option<Attempt>,
}

impl UnlistedWithdrawal {
    pub fn load(
        client: &Client,
        data_directory: Option<&Path>,
        account_id: AccountId,
        reference: &str,
    ) -> Result<Self> {
        let id = hash_value("unlisted-withdrawal", &(client.network().id(), account_id, reference));
        let path = data_directory.map(|directory| directory.join("withdrawals").join(format!("{id}.json")));
        let attempt = path.as_deref().filter(|path| path.exists()).map(read_json_file).transpose()?;
        Ok(Self { account_id, reference: reference.to_owned(), path, attempt })
    }

    /// Returns whether a final block has applied the last attempt. `nonce` is the account's current one.
    pub async fn is_applied(&mut self, client: &Client, amount: Credits, nonce: u64) -> Result<bool> {
        let Some(attempt) = self.attempt.filter(|attempt| attempt.nonce < nonce) else { return Ok(false) };
        if !attempt.is_applied {
            let search = client.has_withdrawal_in_blocks(self.account_id, &self.reference, attempt.first_height).await;
            let context = "cannot tell whether an earlier attempt was paid; if the balance shows that it was not, use a new reference";
            if !search.context(context)? {
                return Ok(false);
            }
            self.store_attempt(Attempt { is_applied: true, ..attempt })?;
        }
        let earlier = attempt.amount;
        ensure!(
            earlier == amount,
            "{earlier} credits were withdrawn under this reference; this amount needs a new reference"
        );
        Ok(true)
    }

    /// Like [`Self::is_applied`], for an attempt that this `data_dir` has not recorded.
    pub async fn is_in_recent_blocks(&mut self, client: &Client, amount: Credits, nonce: u64) -> Result<bool> {
        if nonce > 0
            && let Some(found) = client.find_recent_withdrawal(self.account_id, &self.reference).await?
        {
            self.attempt = Some(Attempt { amount: found.1, nonce: 0, first_height: found.0, is_applied: false });
            return self.is_applied(client, amount, nonce).await;
        }
        Ok(false)
    }

    fn store_attempt(&mut self, attempt: Attempt) -> Result<()> {
        self.attempt = Some(attempt);
        let Some((path, directory)) = self.path.as_deref().and_then(|path| Some((path, path.parent()?))) else {
            return Ok(());
        };
        std::fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
        write_json_file(path, &attempt)
    }
}
