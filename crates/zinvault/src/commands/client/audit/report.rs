//! Writes an audit's report in constant memory.

use std::io::Write;
use std::path::Path;

use anyhow::Result;
use serde_json::{Value, json};
use zinvault_ledger::ids::REPLICA_COUNT;

use super::premis::write_premis;
use super::progress::ProgressFile;
use super::record::Record;
use crate::commands::client::report::escape_cell;

const FILE_COLUMNS: [&str; 11] = [
    "checked_at",
    "path",
    "sha256",
    "result",
    "cause",
    "file_id",
    "size",
    "full",
    "sample_count",
    "plaintext_sha256",
    "path_hex",
];
/// Each holder has these columns, as `holder1_operator_id`.
const HOLDER_COLUMNS: [&str; 6] = ["operator_id", "result", "cause", "name", "site", "region"];

#[derive(Debug, Clone, Copy, clap::ValueEnum)]
pub enum Format {
    Csv,
    Json,
    /// PREMIS 3.0, in XML.
    Premis,
}

impl Format {
    pub fn from_extension(path: &Path) -> Option<Self> {
        match &*path.extension()?.to_str()?.to_ascii_lowercase() {
            "csv" => Some(Self::Csv),
            "json" => Some(Self::Json),
            "xml" => Some(Self::Premis),
            _ => None,
        }
    }

    pub fn write_report(self, parameters: &Value, progress: &ProgressFile, file: &mut dyn Write) -> Result<()> {
        match self {
            Self::Csv => write_csv(progress.read_records()?, file),
            Self::Json => write_json(parameters, progress, file),
            Self::Premis => write_premis(progress, file),
        }
    }
}

fn write_json(parameters: &Value, progress: &ProgressFile, file: &mut dyn Write) -> Result<()> {
    write!(file, "{{\"parameters\":{parameters},\"summary\":{},\"files\":[", json!(progress.summary))?;
    for (index, record) in progress.read_records()?.enumerate() {
        file.write_all(if index == 0 { b"\n" } else { b",\n" })?;
        serde_json::to_writer(&mut *file, &record?)?;
    }
    Ok(file.write_all(b"\n]}\n")?)
}

fn write_csv(records: impl Iterator<Item = Result<Record>>, file: &mut dyn Write) -> Result<()> {
    let holder_columns = || (0..REPLICA_COUNT).flat_map(|index| HOLDER_COLUMNS.map(|column| (index, column)));
    let holder_titles = holder_columns().map(|(index, column)| format!("holder{}_{column}", index + 1));
    let mut writer = csv::Writer::from_writer(file);
    writer.write_record(FILE_COLUMNS.map(String::from).into_iter().chain(holder_titles))?;
    for record in records {
        let fields = json!(record?);
        let holder_values = holder_columns().map(|(index, column)| &fields["replicas"][index][column]);
        let cells = FILE_COLUMNS.iter().map(|column| &fields[column]).chain(holder_values).map(|value| match value {
            Value::Null => String::new(),
            Value::String(text) => escape_cell(text.clone()),
            value => value.to_string(),
        });
        writer.write_record(cells)?;
    }
    Ok(writer.flush()?)
}
