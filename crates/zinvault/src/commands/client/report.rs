//! Prints one line for each file of a command, and counts the failures.

use std::fmt::Display;
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use zinvault_archive::{FileReport, StoredFile};
use zinvault_client::time::format_timestamp;

use crate::output::Output;

/// Names `path` in a JSON object. A path that is not UTF-8 also has its exact bytes in `path_hex`.
pub fn describe_path(path: &Path) -> Value {
    match path.to_str() {
        Some(text) => json!({"path": text}),
        None => json!({"path": path.to_string_lossy(), "path_hex": hex::encode(path.as_os_str().as_bytes())}),
    }
}

/// Formats `path` on one line, quoted and escaped if it has control characters or is not UTF-8.
pub fn format_path(path: &Path) -> String {
    path.to_str().filter(|text| !text.contains(char::is_control)).map_or_else(|| format!("{path:?}"), str::to_owned)
}

/// Keeps a spreadsheet from evaluating `text` as a formula, also one that splits cells at semicolons or tabs.
pub fn escape_cell(text: String) -> String {
    let escape_part = |part: &str| {
        if part.trim_start().starts_with(['=', '+', '-', '@']) { format!("'{part}") } else { part.to_owned() }
    };
    text.split_inclusive([';', '\t', '\r', '\n']).map(escape_part).collect()
}

/// Prints one line on stderr. A full disk there must not stop work that is already paid for.
pub fn print_message(message: impl Display) {
    let _ = writeln!(std::io::stderr(), "{message}");
}

/// Returns the fields of both JSON objects.
pub fn merge_fields(mut object: Value, other_object: Value) -> Value {
    if let (Some(fields), Value::Object(other_fields)) = (object.as_object_mut(), other_object) {
        fields.extend(other_fields);
    }
    object
}

/// Reports the files of one command. A failure goes to stderr, and under `--json` to stdout too.
pub struct Reporter {
    output: Output,
    failed_count: AtomicU64,
}

impl Reporter {
    pub fn new(output: Output) -> Self {
        Self { output, failed_count: AtomicU64::new(0) }
    }

    /// Reports a local file.
    pub fn report_file(&self, FileReport { path, result }: FileReport) {
        match result {
            Ok(stored) => self.report_receipt(describe_path(&path), format_path(&path), &stored),
            Err(error) => self.report_failure(describe_path(&path), format_path(&path), error),
        }
    }

    /// Reports a saved receipt, with the further fields of `subject` or the text `description`.
    pub fn report_receipt(&self, subject: Value, description: impl Display, stored: &StoredFile) {
        let entry = stored.receipt.entry();
        let fields = json!({
            "file_id": entry.file_id,
            "size": entry.size,
            "price": entry.price,
            "expires_at": format_timestamp(entry.expires_at_ms),
            "receipt_path": stored.receipt_path.to_string_lossy(),
        });
        // A closed stdout must not stop work that is already paid for.
        let _ =
            self.output.print_result(&merge_fields(subject, fields), format_args!("{}  {description}", entry.file_id));
    }

    /// Reports a failure of the file that `subject` and `name` identify.
    pub fn report_failure(&self, subject: Value, name: impl Display, error: impl Display) {
        self.failed_count.fetch_add(1, Ordering::Relaxed);
        print_message(format_args!("error: {name}: {error}"));
        if self.output.is_json() {
            let _ = self.output.print_result(&merge_fields(subject, json!({"error": error.to_string()})), "");
        }
    }

    /// Fails if any file has failed.
    pub fn check_no_failures(&self) -> Result<()> {
        let failed_count = self.failed_count.load(Ordering::Relaxed);
        ensure!(failed_count == 0, "{failed_count} of the files failed; each is named above");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn formula_is_escaped_after_every_separator() {
        for (text, expected) in
            [(" =1", "' =1"), ("a;=1+1;b", "a;'=1+1;b"), ("a\t@b\n-c", "a\t'@b\n'-c"), ("a-b;c", "a-b;c")]
        {
            assert_eq!(escape_cell(text.into()), expected);
        }
    }
}
