//! The TOML configuration of the client commands and of the gateway.
//!
//! An unknown key is an error. A relative path is relative to the directory of the configuration file.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use zinvault_ledger::ids::{AccountId, FileId};

pub use zinvault_config::{ConfigError, read_toml_file, resolve_paths, write_toml_file};

/// Reports the entries of `nodes` that can never answer. They are no error, because the other nodes may suffice.
fn warn_about_node_urls(urls: &[String]) {
    let is_usable = |url: &str| url.trim() == url && url::Url::parse(url).is_ok_and(|url| url.scheme() == "http");
    for index in (0..urls.len()).filter(|&index| !is_usable(&urls[index])) {
        tracing::warn!("nodes[{index}] is unusable; expected http://HOST:PORT");
    }
}

/// Refuses a prefix that no path has, since the files that it was meant for would be public.
fn check_encrypt_prefixes(path: &Path, key: String, prefixes: &[String]) -> Result<(), ConfigError> {
    let is_pattern = |prefix: &String| {
        let has_start = ["/", "./"].iter().any(|start| prefix.starts_with(start));
        has_start || prefix.trim() != prefix || ["*", "//", "\\", "/,"].iter().any(|part| prefix.contains(part))
    };
    let problem = "has a leading `/` or `./`, white space at an end, or one of `//`, `/,`, `\\` and `*`; \
                   expected the start of one catalog path, such as \"sealed/\"";
    if prefixes.iter().any(is_pattern) {
        Err(ConfigError::InvalidValue { path: path.to_owned(), key, problem })
    } else {
        Ok(())
    }
}

/// What `--config` names for the client commands.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientConfig {
    /// The network's genesis file.
    pub genesis: PathBuf,
    /// The account's key file. Reads need none.
    pub key_file: Option<PathBuf>,
    /// Needed only after a key rotation. By default the id is derived from the key.
    pub account_id: Option<AccountId>,
    /// Base URLs of nodes to ask for the operator directory, beside the founders in the genesis file.
    #[serde(default)]
    pub nodes: Vec<String>,
    /// Keeps the latest checkpoint and the operator directory between runs. Without it, each run starts from genesis.
    pub data_dir: Option<PathBuf>,
    /// `put` encrypts every file whose path in the catalog starts with one of these.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub encrypt_prefixes: Vec<String>,
}

impl ClientConfig {
    /// Reads the file at `path`.
    pub fn read_file(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = read_toml_file(path)?;
        resolve_paths(path, config.key_file.iter_mut().chain(&mut config.data_dir).chain([&mut config.genesis]));
        warn_about_node_urls(&config.nodes);
        check_encrypt_prefixes(path, "encrypt_prefixes".into(), &config.encrypt_prefixes).map(|()| config)
    }
}

/// What `zinvault gateway --config` names.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayConfig {
    /// The address of the HTTP API.
    pub listen: SocketAddr,
    /// The address of the S3 API, which is off without one.
    pub s3_listen: Option<SocketAddr>,
    /// The host names of the S3 API. A request to `BUCKET.NAME` addresses that bucket.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub s3_domains: Vec<String>,
    /// Serves `/metrics` in place of `listen`, with those of accounts and tokens, and the health checks. It has no TLS.
    pub private_listen: Option<SocketAddr>,
    #[serde(default, skip_serializing_if = "AccessLogConfig::is_default")]
    pub access_log: AccessLogConfig,
    /// Makes both APIs speak HTTPS only.
    pub tls: Option<TlsConfig>,
    /// The network's genesis file.
    pub genesis: PathBuf,
    /// Holds pending uploads, the latest checkpoint and the operator directory.
    pub data_dir: PathBuf,
    /// See [`ClientConfig::nodes`].
    #[serde(default)]
    pub nodes: Vec<String>,
    /// Makes the gateway pay for a new term for its accounts' files shortly before they expire.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub auto_renew: bool,
    #[serde(default)]
    pub limits: GatewayLimits,
    /// The paying accounts. A gateway without any serves reads only.
    #[serde(default)]
    pub accounts: Vec<GatewayAccount>,
    /// The public collections.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sites: Vec<SiteConfig>,
}

impl GatewayConfig {
    /// Reads the file at `path`.
    pub fn read_file(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = read_toml_file(path)?;
        let key_files = config.accounts.iter_mut().map(|account| &mut account.key_file);
        let tls_files = config.tls.iter_mut().flat_map(|tls| [&mut tls.certificate_file, &mut tls.key_file]);
        let files = key_files.chain(tls_files).chain(&mut config.access_log.path);
        resolve_paths(path, files.chain([&mut config.genesis, &mut config.data_dir]));
        warn_about_node_urls(&config.nodes);
        for (index, GatewayAccount { token, key_file, encrypt_prefixes, .. }) in config.accounts.iter().enumerate() {
            check_encrypt_prefixes(path, format!("accounts[{index}].encrypt_prefixes"), encrypt_prefixes)?;
            // The error about the missing key file would print the token.
            if !key_file.exists() && zinvault_fs::get_parent_directory(path).join(token).is_file() {
                let (key, problem) = (format!("accounts[{index}]"), "has the values of token and key_file swapped");
                return Err(ConfigError::InvalidValue { path: path.to_owned(), key, problem });
            }
            if token.trim() != token || !token.bytes().all(|byte| byte.is_ascii_graphic() || byte == b' ') {
                tracing::warn!(
                    "accounts[{index}].token must be printable ASCII without outer spaces to match a request"
                );
            }
        }
        Ok(config)
    }
}

/// A directory of an account's catalog, or of a published manifest, that anybody may read by path.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteConfig {
    /// The `NAME` of `/v1/sites/NAME/PATH`.
    pub name: String,
    /// One of the gateway's accounts. Either this or `manifest_id` is set.
    pub account_id: Option<AccountId>,
    pub manifest_id: Option<FileId>,
    /// The directory, which an account's site must state. The empty one has every path.
    pub prefix: Option<String>,
    /// The seconds for which HTTP caches need not revalidate, and thus miss a withholding order.
    #[serde(default)]
    pub cache_max_age: u32,
    /// The origins whose scripts may read the site, or `*`.
    #[serde(default)]
    pub cors_origins: Vec<String>,
}

/// Where a gateway logs its requests.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct AccessLogConfig {
    /// By default `access.log` in `data_dir`.
    pub path: Option<PathBuf>,
    /// A file of this size is renamed to `PATH.1`, which replaces the previous one. With 0, nothing is logged.
    pub max_bytes: u64,
}

impl Default for AccessLogConfig {
    fn default() -> Self {
        Self { path: None, max_bytes: 64 << 20 }
    }
}

impl AccessLogConfig {
    fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// A gateway's certificate and its private key, in PEM format.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    /// The gateway's certificate, followed by any intermediate ones.
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
}

/// An account of a gateway, and the token that selects it: as a bearer token, or as an S3 secret access key.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayAccount {
    pub token: String,
    pub key_file: PathBuf,
    /// See [`ClientConfig::account_id`].
    pub account_id: Option<AccountId>,
    /// The access key id of `token`. An account's first token has the account's id by default.
    pub s3_access_key_id: Option<String>,
    /// Every upload of the account whose path starts with one of these is encrypted, whatever its token is.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub encrypt_prefixes: Vec<String>,
}

impl std::fmt::Debug for GatewayAccount {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("GatewayAccount").field("key_file", &self.key_file).finish_non_exhaustive()
    }
}

/// The bounds above which a gateway refuses uploads.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct GatewayLimits {
    /// Uploads that have no receipt yet.
    pub max_pending_uploads: usize,
    /// Uploads that three holders have not acknowledged yet.
    pub max_unsent_uploads: usize,
    /// The longest wait for its transfer that an upload is accepted with, once 64 or more wait, or 16 with 16 MiB.
    pub max_send_wait_ms: u64,
    /// Bytes of pending uploads in `data_dir`.
    pub max_spool_bytes: u64,
    /// Bytes of files that are kept in memory for reads. With 0, every read goes to the holders.
    pub max_cache_bytes: u64,
    /// How long a gateway that is told to stop finishes requests and uploads. By default six time units.
    pub max_stop_wait_ms: Option<u64>,
}

impl Default for GatewayLimits {
    fn default() -> Self {
        Self {
            max_pending_uploads: 400_000,
            max_unsent_uploads: 8_192,
            max_send_wait_ms: 10_000,
            max_spool_bytes: 64 << 30,
            max_cache_bytes: 512 << 20,
            max_stop_wait_ms: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gateway_config_round_trips_with_resolved_paths() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("gateway.toml");
        let config = GatewayConfig {
            sites: Vec::new(),
            listen: "127.0.0.1:0".parse().unwrap(),
            s3_listen: None,
            s3_domains: Vec::new(),
            private_listen: None,
            access_log: Default::default(),
            auto_renew: false,
            tls: None,
            genesis: "/etc/zinvault/genesis.json".into(),
            data_dir: "data".into(),
            nodes: Vec::new(),
            limits: GatewayLimits::default(),
            accounts: vec![GatewayAccount {
                token: "secret".into(),
                key_file: "a.key".into(),
                account_id: None,
                s3_access_key_id: None,
                encrypt_prefixes: Vec::new(),
            }],
        };
        write_toml_file(&path, &config).unwrap();
        let loaded = GatewayConfig::read_file(&path).unwrap();
        assert_eq!(loaded.genesis, config.genesis);
        assert_eq!(loaded.accounts[0].key_file, directory.path().join("a.key"));
        assert!(!format!("{loaded:?}").contains("secret"));
    }

    fn read_gateway_error(text: &str) -> String {
        let file = tempfile::NamedTempFile::new().unwrap();
        let text = text.replace("EXISTING_PATH", file.path().to_str().unwrap());
        std::fs::write(file.path(), format!("listen = '127.0.0.1:0'\ngenesis = 'g'\ndata_dir = 'd'\n{text}")).unwrap();
        GatewayConfig::read_file(file.path()).unwrap_err().to_string()
    }

    #[test]
    fn misplaced_token_is_not_printed() {
        for text in [
            "accounts = '7654321'",
            "accounts = ['x, expected 7654321']",
            "[[accounts]]\ntoken = 7654321",
            "[[accounts]]\ntoken = 765432176543217654321",
            "[[accounts]]\ntoken = x7654321",
            "[[accounts]]\ntoken = '7654321",
            "[[accounts]]\nx7654321 = 'a.key'",
            "[[accounts]]\naccount_id = '7654321'",
            "[[accounts]]\ntoken = 'EXISTING_PATH'\nkey_file = '7654321'",
            "[limits]\nmax_spool_bytes = '7654321'",
        ] {
            let message = read_gateway_error(text);
            assert!(!message.contains("7654321"), "{message}");
        }
    }

    #[test]
    fn prefix_that_would_match_no_path_is_refused() {
        for prefix in ["/sealed/", "./sealed", "sealed/*", "s3://sealed/", "sealed\\", "sealed/ ", "b/, c/"] {
            let text = format!("[[accounts]]\ntoken = 't'\nkey_file = 'k'\nencrypt_prefixes = ['a/', '{prefix}']");
            assert!(read_gateway_error(&text).contains("accounts[0].encrypt_prefixes has a"), "{prefix}");
        }
    }

    #[test]
    fn empty_path_is_named() {
        let message = read_gateway_error("[[accounts]]\ntoken = 't'\nkey_file = ''");
        assert!(message.ends_with(": accounts[0].key_file is empty, expected a path"), "{message}");
    }

    #[test]
    fn unknown_key_is_named_without_its_value() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(file.path(), "genesis = 'genesis.json'\ntokn = 'secret'\n").unwrap();
        let message = ClientConfig::read_file(file.path()).unwrap_err().to_string();
        assert!(message.contains("line 2") && message.contains("tokn") && !message.contains("secret"), "{message}");
    }
}
