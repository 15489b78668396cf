//! Which addresses a process contacts on another party's word.
//!
//! Operators choose their own addresses, and peers pass on further ones. Neither may direct a connection into the
//! private network of the process that reads them.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::LazyLock;
use std::time::Duration;

use futures::future::join_all;
use ipnet::IpNet;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};
use url::Url;

use crate::resolver::Resolver;

const LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);
/// How long the resolved addresses of the founders and the configured nodes are used.
const RESOLUTION_LIFETIME: Duration = Duration::from_secs(10);

/// The ranges in which the nodes of a private network may listen. Link-local addresses are not among them.
static PRIVATE_RANGES: LazyLock<Vec<IpNet>> = LazyLock::new(|| {
    parse_ranges("10.0.0.0/8 100.64.0.0/10 127.0.0.0/8 172.16.0.0/12 192.168.0.0/16 198.18.0.0/15 ::1/128 fc00::/7")
});
/// Unspecified, link-local, multicast and reserved addresses.
static SPECIAL_RANGES: LazyLock<Vec<IpNet>> = LazyLock::new(|| {
    parse_ranges("0.0.0.0/8 169.254.0.0/16 192.0.0.0/24 224.0.0.0/3 ::/3 2001::/32 4000::/2 8000::/1")
});

fn parse_ranges(ranges: &str) -> Vec<IpNet> {
    ranges.split(' ').map(|range| range.parse().expect("the constant is in CIDR notation")).collect()
}

/// Returns the IPv4 address inside a mapped, NAT64 or 6to4 address, or else `address`.
fn unwrap_address(address: IpAddr) -> IpAddr {
    let IpAddr::V6(ipv6_address) = address else { return address };
    match ipv6_address.segments() {
        [0x64, 0xff9b, 0, 0, 0, 0, high, low] | [0x2002, high, low, ..] => {
            Ipv4Addr::from(u32::from(high) << 16 | u32::from(low)).into()
        }
        _ => address.to_canonical(),
    }
}

fn is_in_ranges(address: IpAddr, ranges: &[IpNet]) -> bool {
    ranges.iter().any(|range| range.contains(&unwrap_address(address)))
}

fn is_public(address: IpAddr) -> bool {
    !is_in_ranges(address, &PRIVATE_RANGES) && !is_in_ranges(address, &SPECIAL_RANGES)
}

fn to_subnet(address: IpAddr, ipv4_prefix_length: u8) -> IpNet {
    let address = unwrap_address(address);
    IpNet::new_assert(address, if address.is_ipv4() { ipv4_prefix_length } else { 64 }).trunc()
}

/// Returns what limits on inbound connections count as one source: an IPv4 address, or an IPv6 /64.
pub fn to_source(address: IpAddr) -> IpAddr {
    to_subnet(address, 32).addr()
}

/// Parses an operator's URL, which has a scheme, a host, optionally a port, and nothing else.
pub fn parse_operator_url(text: &str) -> Result<Url, String> {
    let is_origin = |url: &Url| url.scheme() == "http" && url.as_str() == url.origin().ascii_serialization() + "/";
    Url::parse(text).ok().filter(is_origin).ok_or_else(|| format!("URL {text:?} is not of the form http://HOST[:PORT]"))
}

/// Returns the `host:port` of `url`.
pub fn to_host_and_port(url: &str) -> Option<String> {
    let url = Url::parse(url).ok()?;
    Some(format!("{}:{}", url.host_str()?, url.port_or_known_default()?))
}

/// Allows public addresses, the subnets of the configured nodes, and all private ranges if the founders are private.
#[derive(Debug, Default)]
pub struct AddressPolicy {
    founder_addresses: Vec<String>,
    configured_addresses: Vec<String>,
    resolver: Resolver,
    /// The allowed ranges that are not public, and when they expire.
    allowed_ranges: Mutex<Option<(Vec<IpNet>, Instant)>>,
}

impl AddressPolicy {
    /// Creates the policy for the `host:port` addresses in a genesis document and in the local configuration.
    pub fn new(founder_addresses: Vec<String>, configured_addresses: Vec<String>) -> Self {
        Self { founder_addresses, configured_addresses, ..Self::default() }
    }

    /// Resolves `host_and_port` to its allowed addresses. Fails with `PermissionDenied` if it has only others.
    pub async fn resolve_address(&self, host_and_port: &str) -> io::Result<Vec<SocketAddr>> {
        let mut allowed_addresses = Vec::new();
        for address in self.resolver.resolve_address(host_and_port).await? {
            if self.is_allowed(address.ip()).await {
                allowed_addresses.push(address);
            }
        }
        if allowed_addresses.is_empty() {
            let message = format!(
                "{host_and_port} is not a public address, and neither the founders nor a configured node are in its network"
            );
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
        }
        Ok(allowed_addresses)
    }

    async fn is_allowed(&self, address: IpAddr) -> bool {
        if is_public(address) {
            return true;
        }
        let mut allowed_ranges = self.allowed_ranges.lock().await;
        let is_listed = |ranges: &Option<(Vec<_>, _)>| ranges.as_ref().is_some_and(|it| is_in_ranges(address, &it.0));
        if !is_listed(&allowed_ranges) && allowed_ranges.as_ref().is_none_or(|(_, expiry)| *expiry <= Instant::now()) {
            *allowed_ranges = Some((self.list_allowed_ranges().await, Instant::now() + RESOLUTION_LIFETIME));
        }
        is_listed(&allowed_ranges)
    }

    async fn list_allowed_ranges(&self) -> Vec<IpNet> {
        let literals = self.founder_addresses.iter().filter_map(|address| address.parse::<SocketAddr>().ok());
        let mut addresses: Vec<_> = literals.map(|address| address.ip()).filter(|&ip| !is_public(ip)).collect();
        // A founder controls what its name resolves to, so names count only as a majority.
        let is_private_network = !addresses.is_empty()
            || 2 * resolve_private_hosts(&self.resolver, &self.founder_addresses).await.len()
                > self.founder_addresses.len();
        addresses.extend(resolve_private_hosts(&self.resolver, &self.configured_addresses).await.concat());
        let subnets = addresses.into_iter().map(|address| to_subnet(address, 24));
        subnets.chain(PRIVATE_RANGES.iter().copied().filter(|_| is_private_network)).collect()
    }
}

/// Lists the addresses that are not public, for each of `hosts` that has any.
async fn resolve_private_hosts(resolver: &Resolver, hosts: &[String]) -> Vec<Vec<IpAddr>> {
    let results = join_all(hosts.iter().map(|host| timeout(LOOKUP_TIMEOUT, resolver.resolve_address(host)))).await;
    let resolved_hosts = results.into_iter().flatten().flatten();
    resolved_hosts
        .map(|addresses| addresses.iter().map(|address| address.ip()).filter(|&ip| !is_public(ip)).collect::<Vec<_>>())
        .filter(|addresses| !addresses.is_empty())
        .collect()
}

/// These tests classify literal addresses and open no socket.
#[cfg(test)]
mod tests {
    use super::*;

    async fn check_policy(founders: &str, configured: &str, allowed_addresses: &str, refused_addresses: &str) {
        let split_list = |list: &str| list.split_whitespace().map(String::from).collect::<Vec<_>>();
        let policy = AddressPolicy::new(split_list(founders), split_list(configured));
        for (addresses, expected) in [(allowed_addresses, true), (refused_addresses, false)] {
            for address in split_list(addresses) {
                assert_eq!(policy.is_allowed(address.parse().unwrap()).await, expected, "{address} under {founders}");
            }
        }
    }

    #[tokio::test]
    async fn public_network_refuses_every_notation_of_an_internal_address() {
        let refused = "0.0.0.0 10.1.2.3 100.64.0.1 127.0.0.2 169.254.1.1 172.31.0.1 192.168.0.1 224.0.0.1 \
                       255.255.255.255 :: ::1 ::10.0.0.1 ::ffff:127.0.0.1 64:ff9b::10.0.0.1 2002:c0a8:1:: fd00::1 \
                       fe80::1 ff02::1";
        check_policy("203.0.113.1:1", "", "203.0.113.9 172.32.0.1 2001:db8::1 64:ff9b::203.0.113.9", refused).await;
    }

    #[tokio::test]
    async fn private_founders_allow_private_ranges_and_a_configured_node_allows_its_subnet() {
        check_policy("127.0.0.1:1", "", "127.0.0.1 10.0.0.1 ::1", "169.254.1.1 fe80::1 0.0.0.0").await;
        check_policy("203.0.113.1:1", "10.0.0.1:1", "10.0.0.200", "10.0.1.1 127.0.0.1").await;
        check_policy("localhost:1 localhost:2 203.0.113.1:1", "", "127.0.0.1", "").await;
        check_policy("localhost:1 203.0.113.1:1", "", "", "127.0.0.1").await;
    }

    #[test]
    fn operator_url_has_only_scheme_host_and_port() {
        for url in ["http://host", "http://Host:80/", "http://[::1]:9000"] {
            assert!(parse_operator_url(url).is_ok(), "{url}");
        }
        for url in
            ["http://host/a#", "http://host#", "http://host?", "http://host\\a", "http://a@host", "ftp://host", ""]
        {
            assert!(parse_operator_url(url).is_err(), "{url}");
        }
        assert_eq!(to_host_and_port("http://0x7f.1").unwrap(), "127.0.0.1:80");
    }

    #[test]
    fn source_is_an_ipv4_address_or_an_ipv6_prefix() {
        let format_source = |address: &str| to_source(address.parse().unwrap()).to_string();
        assert_eq!(format_source("::ffff:203.0.113.9"), "203.0.113.9");
        assert_eq!(format_source("2001:db8:1:2:3::4"), "2001:db8:1:2::");
    }
}
