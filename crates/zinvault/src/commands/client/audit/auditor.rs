//! Audits one file, and adds what the catalog and the ledger say about it and its holders.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::OnceCell;
use zinvault_client::time::get_current_time_ms;
use zinvault_client::{AccountKey, AuditScope, Client, ClientError, DeclaredFields};
use zinvault_ledger::ids::{AccountId, OperatorId};

use super::record::{CopyRecord, FileResult, Record};
use crate::commands::client::selection::SelectedFile;

/// A file counts as unchecked after this many look-ups that too few operators have answered.
const MAX_ATTEMPT_COUNT: usize = 3;

pub struct Auditor {
    client: Arc<Client>,
    reader: Option<Arc<AccountKey>>,
    account_id: Option<AccountId>,
    scope: AuditScope,
    declarations: Mutex<HashMap<OperatorId, Arc<OnceCell<DeclaredFields>>>>,
}

impl Auditor {
    /// `account_id` selects the deals. By default, a path has those of `reader`, and a file id those of any account.
    pub fn new(
        client: Arc<Client>,
        reader: Option<Arc<AccountKey>>,
        account_id: Option<AccountId>,
        scope: AuditScope,
    ) -> Self {
        Self { client, reader, account_id, scope, declarations: Default::default() }
    }

    async fn fetch_declaration(&self, operator_id: OperatorId) -> Result<DeclaredFields, ClientError> {
        let declaration = self.declarations.lock().entry(operator_id).or_default().clone();
        let fetch_fields = async || {
            let operator = self.client.get_operator(operator_id).await?;
            Ok(operator.map(|operator| (&operator.declaration).into()).unwrap_or_default())
        };
        declaration.get_or_try_init(fetch_fields).await.cloned()
    }

    /// Fails if the file's holders cannot be determined.
    pub async fn audit_file(&self, file: &SelectedFile) -> Result<Record, ClientError> {
        let own_id = self.reader.as_ref().filter(|_| file.entry.is_some()).map(|reader| reader.id);
        let audit = self.client.audit_file(file.file_id, self.account_id.or(own_id), self.scope, self.reader.as_ref());
        let audit = audit.await?;
        let mut replicas = Vec::new();
        for copy in &audit.replicas {
            replicas.push(CopyRecord::new(copy, self.fetch_declaration(copy.operator_id).await?));
        }
        Ok(Record::from_audit(file, &audit, replicas))
    }

    /// Like [`Auditor::audit_file`], but fails only if no node answers, since that is no result of this file.
    pub async fn build_record(self: Arc<Self>, file: SelectedFile) -> Result<Record, ClientError> {
        let mut attempt_count = 1;
        let error = loop {
            match self.audit_file(&file).await {
                Ok(record) => return Ok(record),
                Err(ClientError::Unavailable(_)) if attempt_count < MAX_ATTEMPT_COUNT => attempt_count += 1,
                Err(error) => break error,
            }
            tokio::time::sleep(self.client.network().time_unit()).await;
        };
        let is_expired = file.entry.as_ref().is_some_and(|entry| entry.is_expired(get_current_time_ms()));
        let result = match error {
            ClientError::NotFound { .. } if is_expired => FileResult::Expired,
            ClientError::NotFound { .. } => FileResult::Failed,
            ClientError::Unavailable(_) => self.client.check_reachable().await.map(|()| FileResult::Unchecked)?,
            _ => FileResult::Unchecked,
        };
        Ok(Record { cause: Some(error.to_string()), ..Record::new(Some(&file), result) })
    }
}
