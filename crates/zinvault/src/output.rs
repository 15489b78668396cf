//! Prints a command's results as text or as JSON lines.

use std::fmt::Display;
use std::io::Write;

use anyhow::{Context, Result};
use serde::Serialize;
use zinvault_client::DeclaredFields;

/// The output format that the user chose.
#[derive(Debug, Clone, Copy)]
pub struct Output {
    is_json: bool,
}

impl Output {
    /// Prints the result of `--check`.
    pub fn print_valid_config(self, path: &std::path::Path) -> anyhow::Result<()> {
        self.print_result(&serde_json::json!({"valid": true}), format_args!("{} is valid.", path.display()))
    }

    /// Selects JSON lines or text.
    pub fn new(is_json: bool) -> Self {
        Self { is_json }
    }

    /// Returns whether `--json` was given.
    pub fn is_json(self) -> bool {
        self.is_json
    }

    /// Prints one result on stdout: `value` under `--json`, otherwise `text`.
    pub fn print_result(self, value: &impl Serialize, text: impl Display) -> Result<()> {
        let line = if self.is_json { serde_json::to_string(value)? } else { text.to_string() };
        writeln!(std::io::stdout().lock(), "{line}").context("cannot write to stdout")
    }
}

/// Formats `error` and its causes on one line. A cause that the message before it already quotes is left out.
pub fn format_error(error: &anyhow::Error) -> String {
    let causes = error.chain().skip(1).map(ToString::to_string);
    causes.fold(error.to_string(), |text, cause| if text.ends_with(&cause) { text } else { format!("{text}: {cause}") })
}

/// Formats the end of an operator's line. The text is quoted, so that it cannot pass for another field.
pub fn format_declaration(DeclaredFields { name, site, region }: &DeclaredFields) -> String {
    let fields = [("name", name), ("site", site), ("region", region)];
    let fields =
        fields.iter().filter_map(|(field, text)| Some(format!("{field} {}", serde_json::json!(text.as_ref()?))));
    let fields = Vec::from_iter(fields).join(", ");
    if fields.is_empty() { fields } else { format!("  declares {fields}") }
}

#[cfg(test)]
mod tests {
    #[test]
    fn each_cause_is_printed_once() {
        let error = anyhow::anyhow!("disk full").context("cannot write: disk full").context("put failed");
        assert_eq!(super::format_error(&error), "put failed: cannot write: disk full");
    }
}
