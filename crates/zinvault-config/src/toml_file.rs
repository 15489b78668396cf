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
}

/// Parses the TOML file at `path`. An error does not quote the offending line, which may hold a token.
pub fn read_toml_file<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    let text = zinvault_fs::read_text_file(path).map_err(|cause| ConfigError::Read { path: path.to_owned(), cause })?;
    toml::from_str(&text).map_err(|error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line_number = 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
        ConfigError::Invalid { path: path.to_owned(), line_number, message: error.message().to_owned() }
    })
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
