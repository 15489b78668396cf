//! Reading and writing TOML configuration files.

use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;
use zinvault_fs::{OWNER_ONLY_MODE, get_parent_directory, replace_file};

/// Why a configuration file was not read or written.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot read configuration file {path}: {cause}")]
    Read { path: PathBuf, cause: std::io::Error },
    #[error("cannot write configuration file {path}: {cause}")]
    Write { path: PathBuf, cause: std::io::Error },
    #[error("invalid configuration file {path}, line {line_number}: {message}")]
    Invalid { path: PathBuf, line_number: usize, message: String },
    #[error("invalid configuration file {path}: {key} {problem}")]
    InvalidValue { path: PathBuf, key: String, problem: &'static str },
}

/// Parses the TOML file at `path`. An error quotes no value, because any of them may be a misplaced token.
pub fn read_toml_file<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    let text = zinvault_fs::read_text_file(path).map_err(|cause| ConfigError::Read { path: path.to_owned(), cause })?;
    let convert_error = |error: toml::de::Error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line_number = 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
        ConfigError::Invalid { path: path.to_owned(), line_number, message: remove_quoted_input(error.message()) }
    };
    if let Some(key) = find_empty_path("", &toml::Value::Table(text.parse().map_err(convert_error)?)) {
        return Err(ConfigError::InvalidValue { path: path.to_owned(), key, problem: "is empty, expected a path" });
    }
    toml::from_str(&text).map_err(convert_error)
}

/// Removes the input from a message of the form `PROBLEM "INPUT", expected ...`, unless it is a plausible key.
fn remove_quoted_input(message: &str) -> String {
    let expectation_index = message.rfind(", expected ").unwrap_or(message.len());
    let Some((problem, input)) = message[..expectation_index].split_once(['`', '"']) else { return message.into() };
    let is_word = |word: &str| word == "p2p" || word.len() <= 12 && word.bytes().all(|byte| byte.is_ascii_lowercase());
    let is_key = problem.ends_with("field ") && input.trim_end_matches('`').split('_').all(is_word);
    if is_key || problem == "missing field " {
        message.into()
    } else {
        format!("{}{}", problem.trim_end(), &message[expectation_index..])
    }
}

/// Finds a key below `key` that names a path and has an empty value, which would resolve to the file's directory.
fn find_empty_path(key: &str, value: &toml::Value) -> Option<String> {
    let is_path = ["genesis", "checkpoint", "_file", "_dir"].iter().any(|suffix| key.ends_with(suffix));
    match value {
        toml::Value::String(text) if is_path && text.trim().is_empty() => Some(key.trim_start_matches('.').into()),
        toml::Value::Table(table) => {
            table.iter().find_map(|(name, value)| find_empty_path(&format!("{key}.{name}"), value))
        }
        toml::Value::Array(items) => {
            items.iter().enumerate().find_map(|(index, value)| find_empty_path(&format!("{key}[{index}]"), value))
        }
        _ => None,
    }
}

/// Writes `value` to `path` as TOML, atomically and readable by its owner only.
pub fn write_toml_file<T: Serialize>(path: &Path, value: &T) -> Result<(), ConfigError> {
    toml::to_string(value)
        .map_err(std::io::Error::other)
        .and_then(|text| replace_file(path, text.as_bytes(), OWNER_ONLY_MODE))
        .map_err(|cause| ConfigError::Write { path: path.to_owned(), cause })
}

/// Makes each relative path in `paths` relative to the directory of `config_path`.
pub fn resolve_paths<'a>(config_path: &Path, paths: impl IntoIterator<Item = &'a mut PathBuf>) {
    for path in paths {
        if path.starts_with("~") {
            tracing::warn!(?path, ?config_path, "`~` is not expanded: it names a directory beside the configuration");
        }
        *path = get_parent_directory(config_path).join(&path);
    }
}
