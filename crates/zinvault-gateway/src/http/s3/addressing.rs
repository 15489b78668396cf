//! Decides whether the bucket of a request is in its host name (virtual-host style) or in its path.

use std::net::Ipv4Addr;

use s3s::host::{S3Host, VirtualHost};
use s3s::{S3Result, s3_error};

#[derive(Debug, PartialEq, Eq)]
enum Style {
    Path,
    VirtualHost { bucket: String },
    Unknown,
}

/// The configured host names of the S3 API. IP addresses and names of one label need no configuration.
#[derive(Clone)]
pub(crate) struct Domains(Vec<String>);

/// Removes the port and the root label, and converts to lower case.
fn normalize_host(host: &str) -> String {
    host.split(':').next().unwrap_or_default().trim_end_matches('.').to_ascii_lowercase()
}

/// Lists each way to read `name` as `BUCKET.DOMAIN`, the longest domain first.
fn list_splits(name: &str) -> impl Iterator<Item = (&str, &str)> {
    name.match_indices('.').map(|(index, _)| (&name[..index], &name[index + 1..]))
}

impl Domains {
    /// Fails with the first of `names` that is not `HOST` or `HOST:PORT`.
    pub fn new(names: &[String]) -> Result<Self, String> {
        let is_label = |label: &str| {
            !label.is_empty() && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
        };
        match names.iter().find(|name| name.contains('/') || !normalize_host(name).split('.').all(is_label)) {
            Some(name) => Err(name.clone()),
            None => Ok(Self(names.iter().map(|name| normalize_host(name)).collect())),
        }
    }

    fn find_style(&self, name: &str) -> Style {
        let is_domain = |name: &str| {
            name == "localhost" || name.parse::<Ipv4Addr>().is_ok() || self.0.iter().any(|domain| domain == name)
        };
        match list_splits(name).find(|(_, domain)| is_domain(domain)) {
            _ if is_domain(name) || !name.contains('.') => Style::Path,
            Some((bucket, _)) => Style::VirtualHost { bucket: bucket.to_owned() },
            None => Style::Unknown,
        }
    }

    /// Lists the buckets that `host` may name although the request is read in path style.
    pub(super) fn list_possible_buckets(&self, host: &str) -> Vec<String> {
        let name = normalize_host(host);
        match self.find_style(&name) {
            Style::Unknown => list_splits(&name).map(|(bucket, _)| bucket.to_owned()).collect(),
            Style::Path | Style::VirtualHost { .. } => Vec::new(),
        }
    }
}

impl S3Host for Domains {
    fn parse_host_header<'a>(&'a self, host: &'a str) -> S3Result<VirtualHost<'a>> {
        const MAX_NAME_LENGTH: usize = 253;
        let name = normalize_host(host);
        if name.len() > MAX_NAME_LENGTH {
            return Err(s3_error!(InvalidRequest, "the host name exceeds {MAX_NAME_LENGTH} bytes"));
        }
        match self.find_style(&name) {
            Style::VirtualHost { bucket } => Ok(VirtualHost::new(host).with_bucket(bucket)),
            Style::Unknown if !self.0.is_empty() => {
                Err(s3_error!(InvalidRequest, "the host {name} is not in the gateway's s3_domains"))
            }
            Style::Path | Style::Unknown => Ok(VirtualHost::new(host)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bucket_precedes_the_longest_matching_domain() {
        let domains = Domains::new(&["Office.example:8081".into(), "s3.office.example".into()]).unwrap();
        for (host, expected_bucket) in [
            ("s3.office.example", None),
            ("deeds.2027.S3.office.example.:443", Some("deeds.2027")),
            ("deeds.office.example", Some("deeds")),
            ("deeds.localhost:1", Some("deeds")),
            ("deeds.127.0.0.1:1", Some("deeds")),
            ("127.0.0.1:1", None),
            ("[::ffff:127.0.0.1]:1", None),
            ("gateway", None),
        ] {
            assert_eq!(domains.parse_host_header(host).unwrap().bucket(), expected_bucket, "{host}");
        }
        assert!(domains.parse_host_header("deeds.other-office.example").is_err());
    }

    #[test]
    fn urls_and_wildcards_are_no_domains() {
        for name in ["https://office.example", "*.office.example", ""] {
            assert!(Domains::new(&[name.into()]).is_err(), "{name}");
        }
    }
}
