//! The result of one file's audit, and the totals of a run.

use std::ffi::OsStr;
use std::fmt;
use std::os::unix::ffi::OsStrExt;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use zinvault_client::time::{format_timestamp, get_current_time_ms};
use zinvault_client::{AuditVerdict, CopyAudit, DeclaredFields, FileAudit};
use zinvault_ledger::Hash;
use zinvault_ledger::ids::{FileId, OperatorId, REPLICA_COUNT, VolumeId};

use crate::commands::client::report::format_path;
use crate::commands::client::selection::SelectedFile;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FileResult {
    /// All three copies have passed.
    Passed,
    /// A copy has not passed, or the archive lacks the file.
    Failed,
    /// The term has ended, and the archive has dropped the file.
    Expired,
    /// No holder was asked.
    #[default]
    Unchecked,
}

/// One holder's result.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyRecord {
    pub operator_id: OperatorId,
    pub result: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cause: Option<String>,
    pub name: Option<String>,
    pub site: Option<String>,
    pub region: Option<String>,
}

impl CopyRecord {
    pub fn new(copy: &CopyAudit, DeclaredFields { name, site, region }: DeclaredFields) -> Self {
        let (result, cause) = match &copy.verdict {
            AuditVerdict::Passed => ("passed", None),
            AuditVerdict::InvalidProof { cause } => ("invalid_proof", Some(cause.clone())),
            AuditVerdict::NoProof { cause } => ("no_proof", Some(cause.clone())),
        };
        Self { operator_id: copy.operator_id, result: result.into(), cause, name, site, region }
    }
}

impl fmt::Display for CopyRecord {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "operator {}: {}", self.operator_id, self.result.replace('_', " "))?;
        self.cause.iter().try_for_each(|cause| write!(formatter, ": {cause}"))
    }
}

/// One file's result. The record for an incomplete catalog has no file.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// When the check ended, by the local clock.
    pub checked_at: String,
    pub path: Option<String>,
    /// The exact bytes of a path that is not UTF-8.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub path_hex: Option<String>,
    pub file_id: Option<FileId>,
    /// With `sha256`, that of the stored file.
    pub size: Option<u64>,
    pub sha256: Option<Hash>,
    /// What the catalog says about a private file. The audit does not decrypt it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub plaintext_sha256: Option<Hash>,
    pub result: FileResult,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cause: Option<String>,
    /// Whether every byte was requested from each holder.
    pub full: bool,
    pub volume_id: Option<VolumeId>,
    pub chunk_count: Option<u64>,
    pub sample_count: u64,
    pub replicas: Vec<CopyRecord>,
}

impl Record {
    /// Describes `file` as the catalog does.
    pub fn new(file: Option<&SelectedFile>, result: FileResult) -> Self {
        let entry = file.and_then(|file| file.entry.as_ref());
        Self {
            checked_at: format_timestamp(get_current_time_ms()),
            path: entry.map(|entry| String::from_utf8_lossy(&entry.path).into()),
            path_hex: entry.filter(|entry| str::from_utf8(&entry.path).is_err()).map(|entry| hex::encode(&entry.path)),
            file_id: file.map(|file| file.file_id),
            size: entry.map(|entry| entry.digest.size),
            sha256: entry.map(|entry| entry.digest.sha256),
            plaintext_sha256: entry.filter(|entry| entry.is_private()).map(|entry| entry.get_content_digest().sha256),
            result,
            ..Self::default()
        }
    }

    pub fn from_audit(file: &SelectedFile, audit: &FileAudit, replicas: Vec<CopyRecord>) -> Self {
        let (file_id, failure_count) = (audit.file_id, audit.count_failures());
        let describe_failure =
            || format!("{failure_count} of {REPLICA_COUNT} copies of file {file_id} did not pass the audit");
        Self {
            size: Some(audit.size),
            sha256: Some(audit.sha256),
            cause: (failure_count > 0).then(describe_failure),
            full: audit.has_read_all_bytes,
            volume_id: Some(audit.volume_id),
            chunk_count: Some(audit.chunk_count),
            sample_count: audit.sample_count,
            replicas,
            ..Self::new(Some(file), if failure_count == 0 { FileResult::Passed } else { FileResult::Failed })
        }
    }

    pub fn for_incomplete_catalog(error: &anyhow::Error) -> Self {
        let cause = Some(format!("files may be missing from this audit: {error}"));
        Self { cause, ..Self::new(None, FileResult::Unchecked) }
    }

    /// Returns the exact bytes of the path.
    pub fn get_path_bytes(&self) -> Option<Vec<u8>> {
        self.path_hex.as_ref().and_then(|text| hex::decode(text).ok()).or_else(|| self.path.clone().map(Vec::from))
    }

    /// Says what each holder had to supply.
    pub fn describe_method(&self) -> Option<String> {
        let prefix = if self.full { "every byte, and the sealed form of " } else { "" };
        self.chunk_count.map(|count| format!("{prefix}{} of {count} chunks of each copy", self.sample_count))
    }
}

impl fmt::Display for Record {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(path) = self.get_path_bytes() {
            writeln!(formatter, "{}", format_path(OsStr::from_bytes(&path).as_ref()))?;
        }
        self.file_id.iter().try_for_each(|file_id| write!(formatter, "{file_id}: "))?;
        write!(formatter, "{}", self.describe_method().or(self.cause.clone()).unwrap_or_default())?;
        self.replicas.iter().try_for_each(|copy| write!(formatter, "\n  {copy}"))
    }
}

/// The number of records with each result.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct Summary {
    pub passed_count: u64,
    pub failed_count: u64,
    pub expired_count: u64,
    pub unchecked_count: u64,
    /// Set if files may be missing.
    pub catalog_incomplete: bool,
}

impl Summary {
    pub fn add_record(&mut self, record: &Record) {
        match record.result {
            _ if record.file_id.is_none() => self.catalog_incomplete = true,
            FileResult::Passed => self.passed_count += 1,
            FileResult::Failed => self.failed_count += 1,
            FileResult::Expired => self.expired_count += 1,
            FileResult::Unchecked => self.unchecked_count += 1,
        }
    }

    pub fn count_files(&self) -> u64 {
        self.passed_count + self.failed_count + self.expired_count + self.unchecked_count
    }

    pub fn check_no_failures(&self) -> Result<()> {
        ensure!(self.failed_count + self.unchecked_count == 0 && !self.catalog_incomplete, "{self}");
        Ok(())
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { passed_count, failed_count, expired_count, unchecked_count, catalog_incomplete } = self;
        let remark = if *catalog_incomplete { ", and a part of the catalog is unreadable" } else { "" };
        write!(
            formatter,
            "of {} files, {passed_count} passed, {failed_count} failed, {expired_count} have expired and \
             {unchecked_count} could not be checked{remark}",
            self.count_files()
        )
    }
}
