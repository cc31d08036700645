//! Where a request goes, and the few changes that the proxy makes to it.

use std::borrow::Cow;
use std::net::IpAddr;
use std::str::FromStr;

use http::StatusCode;
use http::uri::Authority;
use shadowtee_capture::{BAGGAGE_HEADER, CallContext, Scheme};
use shadowtee_config::ForwardProxyConfig;
use shadowtee_tee::{Direction, ExchangeCopy, must_keep_baggage};

use crate::error::{Refusal, StartError};
use crate::message::{Fields, Request};
use crate::server::Mode;
use crate::worker::Client;

/// An upstream server.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Origin {
    pub scheme: Scheme,
    /// In lower case, without the brackets of an IPv6 address.
    pub host: String,
    pub port: u16,
}

/// `http[s]://HOST[:PORT][/PREFIX]`. The prefix is prepended to each request's target.
#[derive(Clone, Debug)]
pub struct BaseUrl {
    pub(crate) origin: Origin,
    authority: String,
    path_prefix: String,
}

/// Splits an `http` or `https` URL into its scheme, its authority and the rest.
pub(crate) fn split_url(url: &str) -> Option<(Scheme, &str, &str)> {
    let (scheme, location) = url.split_once("://")?;
    let scheme = match scheme.to_ascii_lowercase().as_str() {
        "http" => Scheme::Http,
        "https" => Scheme::Https,
        _ => return None,
    };
    let (authority, rest) = location.split_at(location.find(['/', '?']).unwrap_or(location.len()));
    Some((scheme, authority, rest))
}

impl Origin {
    pub fn parse(scheme: Scheme, authority: &[u8]) -> Option<Self> {
        let authority = Authority::try_from(authority).ok()?;
        let port = match authority.as_str().strip_prefix(authority.host())? {
            "" if scheme == Scheme::Https => 443,
            "" => 80,
            _ => authority.port_u16()?,
        };
        let host = authority.host().trim_matches(['[', ']']).to_ascii_lowercase();
        (!host.is_empty()).then_some(Self { scheme, host, port })
    }

    /// Returns the host without its subdomains, which can name a customer.
    pub fn redact_host(&self) -> String {
        match self.host.rmatch_indices('.').nth(1) {
            Some((index, _)) if self.host.parse::<IpAddr>().is_err() => {
                format!("*{}", &self.host[index..])
            }
            _ => self.host.clone(),
        }
    }
}

impl FromStr for BaseUrl {
    type Err = StartError;

    fn from_str(url: &str) -> Result<Self, StartError> {
        let parse = || {
            let (scheme, authority, path) = split_url(url)?;
            let is_path =
                path.bytes().all(|byte| byte.is_ascii_graphic() && !b"?#".contains(&byte));
            Some(Self {
                origin: Origin::parse(scheme, authority.as_bytes()).filter(|_| is_path)?,
                authority: authority.into(),
                path_prefix: path.trim_end_matches('/').into(),
            })
        };
        parse().ok_or_else(|| StartError::InvalidUpstream(url.into()))
    }
}

/// Whether `host`, in lower case, matches a host name, `*.SUFFIX` or `*` in `patterns`.
pub(crate) fn matches_host(patterns: &[String], host: &str) -> bool {
    patterns.iter().any(|pattern| match pattern.strip_prefix('*') {
        Some(suffix) => host.ends_with(&suffix.to_ascii_lowercase()),
        None => host.eq_ignore_ascii_case(pattern),
    })
}

/// Returns the server that a client of the forward proxy asks for, if it is allowed.
pub(crate) fn select_forward_origin(
    config: &ForwardProxyConfig,
    scheme: Scheme,
    authority: &[u8],
) -> Result<Origin, Refusal> {
    let origin = Origin::parse(scheme, authority)
        .ok_or(Refusal::bad_request("the target's authority is not HOST[:PORT]"))?;
    if config.allowed_hosts.is_empty() || matches_host(&config.allowed_hosts, &origin.host) {
        Ok(origin)
    } else {
        Err(Refusal::new(StatusCode::FORBIDDEN, "the host is not in `forward.allowed_hosts`"))
    }
}

pub(crate) fn select_origin<'a>(
    client: &'a Client,
    request: &Request,
) -> Result<Cow<'a, Origin>, Refusal> {
    match (&client.worker.settings.mode, &client.tunnel_origin) {
        (Mode::Gateway { upstream, .. } | Mode::Recorder(upstream), _) => {
            Ok(Cow::Borrowed(&upstream.origin))
        }
        (Mode::ForwardRecorder(_), Some(origin)) => Ok(Cow::Borrowed(origin)),
        (Mode::ForwardRecorder(config), None) => {
            let scheme = request.scheme.ok_or(Refusal::bad_request(
                "this recorder is a forward proxy; use it through HTTP_PROXY or HTTPS_PROXY",
            ))?;
            select_forward_origin(config, scheme, &request.authority).map(Cow::Owned)
        }
    }
}

/// Turns the request that the client sent into the one that the upstream gets.
pub(crate) fn rewrite_request(client: &Client, copy: &ExchangeCopy, request: &mut Request) {
    let settings = &client.worker.settings;
    rewrite_baggage(copy, settings.is_gateway() && settings.tee.is_some(), request);
    let (Mode::Gateway { upstream, .. } | Mode::Recorder(upstream)) = &settings.mode else {
        return;
    };
    if !settings.is_gateway() || request.authority.is_empty() {
        upstream.authority.as_bytes().clone_into(&mut request.authority);
    }
    if !upstream.path_prefix.is_empty() && request.target.starts_with(b"/") {
        request.target.splice(..0, upstream.path_prefix.bytes());
    }
    if let Mode::Gateway { add_forwarded_headers: true, .. } = settings.mode {
        add_forwarded_headers(client, &mut request.fields);
    }
}

pub(crate) fn rewrite_baggage(copy: &ExchangeCopy, adds_member: bool, request: &mut Request) {
    let direction = if adds_member { Direction::Inbound } else { Direction::Outbound };
    if must_keep_baggage(direction, &request.target, request.fields.iter()) {
        return;
    }
    let fields = &mut request.fields;
    let has_member = |value| CallContext::find_member_value(value).is_some();
    if adds_member || fields.get_all(BAGGAGE_HEADER).any(has_member) {
        let baggage = copy.build_baggage(fields.get_all(BAGGAGE_HEADER));
        fields.remove(BAGGAGE_HEADER.as_bytes());
        if !baggage.is_empty() {
            fields.push(BAGGAGE_HEADER.as_bytes(), &baggage);
        }
    }
}

fn add_forwarded_headers(client: &Client, fields: &mut Fields) {
    let address = client.address.to_canonical().to_string();
    let addresses: Vec<_> = fields.get_all("x-forwarded-for").chain([address.as_bytes()]).collect();
    let addresses = addresses.join(&b", "[..]);
    let protocol = if client.scheme == Scheme::Https { "https" } else { "http" };
    for (name, value) in
        [("x-forwarded-for", &*addresses), ("x-forwarded-proto", protocol.as_bytes())]
    {
        fields.remove(name.as_bytes());
        fields.push(name.as_bytes(), value);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_redacted_host_has_no_subdomain() {
        let hosts = ["a.morwenna.hooks.test", "hooks.test", "192.0.2.1"]
            .map(|host| Origin::parse(Scheme::Http, host.as_bytes()).unwrap().redact_host());
        assert_eq!(hosts, ["*.hooks.test", "hooks.test", "192.0.2.1"]);
    }

    #[test]
    fn parses_base_urls() {
        let url: BaseUrl = "https://[::1]/v1/".parse().unwrap();
        assert_eq!(url.origin, Origin { scheme: Scheme::Https, host: "::1".into(), port: 443 });
        assert_eq!((url.authority.as_str(), url.path_prefix.as_str()), ("[::1]", "/v1"));
        let invalid_urls =
            ["localhost:80", "ftp://a", "http://", "http://a:99999", "http://u:p@a", "http://a/?q"];
        for url in invalid_urls {
            assert!(url.parse::<BaseUrl>().is_err(), "{url}");
        }
    }
}
