//! The file `REPORT.partial`: one JSON line with an audit's parameters, and one for each record so far.
//!
//! It is not synced, since a lost record is only checked again.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Seek, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use serde_json::Value;
use zinvault_fs::{DEFAULT_MODE, commit_file, create_locked_temporary_file, resolve_output_path};

use super::record::{Record, Summary};
use crate::commands::client::report::format_path;

pub struct ProgressFile {
    /// Locked, and opened for appending.
    file: File,
    path: PathBuf,
    report_path: PathBuf,
    last_path: Option<Vec<u8>>,
    pub summary: Summary,
}

impl ProgressFile {
    /// Creates or resumes the progress of the report at `report_path`.
    pub fn open(report_path: &Path, parameters: &Value) -> Result<Self> {
        let report_path =
            resolve_output_path(report_path).with_context(|| format!("cannot write {}", format_path(report_path)))?;
        let path = report_path.with_added_extension("partial");
        let describe_error = format!("cannot use {}", format_path(&path));
        let file = File::options().read(true).append(true).create(true).open(&path).context(describe_error.clone())?;
        file.try_lock().map_err(|_| anyhow!("{describe_error}: another audit is writing it"))?;
        let mut progress = Self { file, path, report_path, last_path: None, summary: Summary::default() };
        progress.recover_records(format!("{parameters}\n").as_bytes()).context(describe_error)?;
        if progress.summary.count_files() > 0 {
            tracing::info!("resuming after the {} files in {:?}", progress.summary.count_files(), progress.path);
        }
        Ok(progress)
    }

    /// Counts the complete records after `header`, and removes all that follows them.
    fn recover_records(&mut self, header: &[u8]) -> Result<()> {
        let (mut reader, mut line) = (BufReader::new(self.file.try_clone()?), Vec::new());
        io::Read::read_to_end(&mut io::Read::take(&mut reader, header.len() as u64), &mut line)?;
        ensure!(header.starts_with(&line), "it is from an audit with other parameters; repeat that one, or delete it");
        (&self.file).write_all(&header[line.len()..])?;
        let mut length = header.len() as u64;
        if line.len() == header.len() {
            line.clear();
            while reader.read_until(b'\n', &mut line)? > 0
                && let Some(Ok(record)) = line.strip_suffix(b"\n").map(serde_json::from_slice)
            {
                self.count_record(&record);
                length += line.len() as u64;
                line.clear();
            }
        }
        Ok(self.file.set_len(length)?)
    }

    fn count_record(&mut self, record: &Record) {
        self.summary.add_record(record);
        if record.file_id.is_some() {
            self.last_path = Some(record.get_path_bytes().unwrap_or_default());
        }
    }

    /// Returns the path of the last file that has a record. It is empty for a file that was named by its id.
    pub fn get_last_path(&self) -> Option<Vec<u8>> {
        self.last_path.clone()
    }

    pub fn append_record(&mut self, record: &Record) -> Result<()> {
        let line = serde_json::to_string(record)? + "\n";
        self.file.write_all(line.as_bytes()).with_context(|| format!("cannot write {}", format_path(&self.path)))?;
        self.count_record(record);
        Ok(())
    }

    /// Reads all records again.
    pub fn read_records(&self) -> Result<impl Iterator<Item = Result<Record>>> {
        (&self.file).rewind()?;
        Ok(BufReader::new(&self.file).lines().skip(1).map(|line| Ok(serde_json::from_str(&line?)?)))
    }

    /// Replaces the report by what `write_report` writes, and then deletes the progress.
    pub fn finish_report(self, write_report: impl FnOnce(&Self, &mut dyn Write) -> Result<()>) -> Result<Summary> {
        let replace_report = || {
            let mut writer = BufWriter::new(create_locked_temporary_file(&self.report_path, DEFAULT_MODE)?);
            write_report(&self, &mut writer)?;
            commit_file(writer.into_inner().map_err(io::IntoInnerError::into_error)?, &self.report_path)?;
            anyhow::Ok(std::fs::remove_file(&self.path)?)
        };
        replace_report().with_context(|| format!("cannot write {}", format_path(&self.report_path)))?;
        Ok(self.summary)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn any_truncation_resumes_after_the_last_complete_record() {
        let (directory, parameters) = (tempfile::tempdir().unwrap(), json!({"full": true}));
        let report_path = directory.path().join("report.csv");
        let build_record = |path: &[u8]| Record {
            path: Some("lossy".into()),
            path_hex: Some(hex::encode(path)),
            file_id: Some(Default::default()),
            ..Record::default()
        };
        let records = [build_record(b"a\xff"), Record::default(), build_record(b"b\n")];
        let mut progress = ProgressFile::open(&report_path, &parameters).unwrap();
        records.iter().for_each(|record| progress.append_record(record).unwrap());
        let open_error = |parameters| format!("{:#}", ProgressFile::open(&report_path, parameters).err().unwrap());
        assert!(open_error(&parameters).contains("another audit is writing it"));
        let (path, bytes) = (progress.path.clone(), std::fs::read(&progress.path).unwrap());
        drop(progress);
        assert!(open_error(&json!({"full": false})).contains("other parameters"));

        for length in 0..=bytes.len() {
            std::fs::write(&path, &bytes[..length]).unwrap();
            let record_count = bytes[..length].iter().filter(|byte| **byte == b'\n').count().saturating_sub(1);
            let mut progress = ProgressFile::open(&report_path, &parameters).unwrap();
            let expected_path = records[..record_count].iter().rev().find_map(Record::get_path_bytes);
            assert_eq!(
                (progress.get_last_path(), progress.summary.catalog_incomplete),
                (expected_path, record_count > 1)
            );
            records[record_count..].iter().for_each(|record| progress.append_record(record).unwrap());
            assert_eq!(progress.read_records().unwrap().collect::<Result<Vec<_>>>().unwrap(), records);
        }
    }
}
