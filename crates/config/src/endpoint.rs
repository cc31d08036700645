//! Network destinations as the configuration names them.

use std::fmt;
use std::net::IpAddr;

use serde::{Deserialize, Serialize};
use shadowtee_capture::Scheme;

/// A host and a TCP port.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Endpoint {
    /// A lower-case hostname without a trailing dot, or an IP address without brackets.
    pub host: String,
    /// The port, which is not 0.
    pub port: u16,
}

impl Endpoint {
    /// Parses `HOST:PORT`. If `default_port` is given, `HOST` alone is accepted too.
    pub fn parse(text: &str, default_port: Option<u16>) -> Option<Self> {
        let (host, port) = match text.rsplit_once(':') {
            Some((host, port)) if !text.ends_with(']') => (host, port.parse().ok()?),
            _ => (text, default_port?),
        };
        let host = match host.strip_prefix('[') {
            Some(rest) => rest.strip_suffix(']')?.parse::<std::net::Ipv6Addr>().ok()?.to_string(),
            None => Self::normalize_hostname(host)?,
        };
        (port != 0).then_some(Self { host, port })
    }

    /// Returns `name` in lower case without a trailing dot, or `None` if it is not a hostname.
    pub fn normalize_hostname(name: &str) -> Option<String> {
        let name = name.strip_suffix('.').unwrap_or(name);
        let is_label = |label: &str| {
            (1..=63).contains(&label.len())
                && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
        };
        (name.len() <= 253 && name.split('.').all(is_label)).then(|| name.to_ascii_lowercase())
    }
}

impl From<std::net::SocketAddr> for Endpoint {
    fn from(address: std::net::SocketAddr) -> Self {
        Self { host: address.ip().to_canonical().to_string(), port: address.port() }
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.host.parse() {
            Ok(IpAddr::V6(address)) => write!(formatter, "[{address}]:{}", self.port),
            _ => write!(formatter, "{}:{}", self.host, self.port),
        }
    }
}

/// The scheme, host and port of a URL.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Origin {
    /// `http` or `https`.
    pub scheme: Scheme,
    /// The host and the port, which is explicit.
    pub endpoint: Endpoint,
}

impl Origin {
    /// Combines `scheme` with `HOST` or `HOST:PORT`.
    pub fn from_authority(scheme: Scheme, authority: &str) -> Option<Self> {
        let default_port = if scheme == Scheme::Https { 443 } else { 80 };
        Some(Self { scheme, endpoint: Endpoint::parse(authority, Some(default_port))? })
    }

    /// Splits an `http` or `https` URL into its origin and the rest, which is empty or starts
    /// with `/`.
    pub fn split_url(url: &str) -> Option<(Self, &str)> {
        let (scheme, rest) = match url.split_once("://")? {
            (scheme, rest) if scheme.eq_ignore_ascii_case("http") => (Scheme::Http, rest),
            (scheme, rest) if scheme.eq_ignore_ascii_case("https") => (Scheme::Https, rest),
            _ => return None,
        };
        let (authority, path) = rest.split_at(rest.find('/').unwrap_or(rest.len()));
        Some((Self::from_authority(scheme, authority)?, path))
    }

    /// Parses a URL that has no path.
    pub fn parse(url: &str) -> Option<Self> {
        Self::split_url(url).filter(|(_, path)| path.len() <= 1).map(|(origin, _)| origin)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equivalent_spellings_of_an_origin_are_equal() {
        let expected = Origin::parse("https://api.pay.test").unwrap();
        for url in ["HTTPS://API.pay.test:443", "https://api.pay.test./"] {
            assert_eq!(Origin::parse(url).as_ref(), Some(&expected), "{url}");
        }
        let ipv6_origin = Origin::parse("http://[2001:DB8:0::1]").unwrap();
        assert_eq!(ipv6_origin.endpoint.to_string(), "[2001:db8::1]:80");
    }

    #[test]
    fn rejects_malformed_origins() {
        let urls = [
            "api.pay.test",
            "ftp://pay.test",
            "http://pay.test/v1",
            "http://pay.test:0",
            "http://pay.test:65536",
            "http://",
            "http://a b",
            "http://*.pay.test",
            "http://user@pay.test",
            "http://2001:db8::1",
        ];
        for url in urls {
            assert_eq!(Origin::parse(url), None, "{url}");
        }
    }
}
