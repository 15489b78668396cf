//! Prints a command's results as text or as JSON lines.

use std::fmt::Display;
use std::io::Write;

use anyhow::{Context, Result};
use serde::Serialize;

/// The output format that the user chose.
#[derive(Debug, Clone, Copy)]
pub struct Output {
    is_json: bool,
}

impl Output {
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
