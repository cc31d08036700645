//! Route patterns: `METHOD [HOST]/TEMPLATE`.

use shadowtee_capture::Request;
pub use shadowtee_codec::route::PathSegment;
use shadowtee_codec::route::{match_segments, matches_authority, split_path};

const SEGMENT_FORMAT: &str = "a path segment may have one parameter, written `{name}`";

/// Which requests a route has.
#[derive(Clone, Debug)]
pub struct RoutePattern {
    /// `None` is any method.
    pub method: Option<String>,
    pub host: Option<String>,
    pub template: String,
    pub segments: Vec<PathSegment>,
}

impl RoutePattern {
    /// Parses `text`. The error completes the sentence "the route is invalid, but".
    pub fn parse(text: &str) -> Result<Self, &'static str> {
        const FORMAT: &str = "a route must be `METHOD [HOST]/TEMPLATE`, such as `GET /orders/{id}`";
        let [method, location] = text.split_whitespace().collect::<Vec<_>>()[..] else {
            return Err(FORMAT);
        };
        let location = location.trim_start_matches("https://").trim_start_matches("http://");
        let (host, template) = location.split_at(location.find('/').ok_or(FORMAT)?);
        if template.contains('?') {
            return Err("a template must not have a query; select it with `query.NAME`");
        }
        let segments =
            template[1..].split('/').map(parse_segment).collect::<Result<Vec<_>, _>>()?;
        if segments.iter().rev().skip(1).any(|segment| matches!(segment, PathSegment::Rest(_))) {
            return Err("`{*name}` must be the last segment");
        }
        Ok(Self {
            method: (method != "*").then(|| method.to_ascii_uppercase()),
            host: (!host.is_empty()).then(|| host.to_ascii_lowercase()),
            template: template.into(),
            segments,
        })
    }

    /// Whether the template has a parameter called `expected_name`.
    pub fn has_parameter(&self, expected_name: &str) -> bool {
        self.segments.iter().any(|segment| match segment {
            PathSegment::Literal(_) => false,
            PathSegment::Parameter { name, .. } | PathSegment::Rest(name) => name == expected_name,
        })
    }

    /// Sorts more specific patterns first. Patterns with equal keys match the same requests.
    pub fn get_precedence(&self) -> impl Ord + use<> {
        let rank_segment = |segment: &PathSegment| match segment {
            PathSegment::Literal(literal) => (0, literal.clone()),
            PathSegment::Parameter { prefix, suffix, .. } if prefix.len() + suffix.len() > 0 => {
                (1, format!("{prefix}/{suffix}"))
            }
            PathSegment::Parameter { .. } => (2, String::new()),
            PathSegment::Rest(_) => (3, String::new()),
        };
        let host = self.host.clone().unwrap_or_default();
        (
            (host.is_empty(), host.starts_with('*'), !host.contains(':'), host),
            self.segments.iter().map(rank_segment).collect::<Vec<_>>(),
            (self.method.is_none(), self.method.as_deref() != Some("HEAD"), self.method.clone()),
        )
    }

    pub fn matches_request(&self, request: &Request) -> bool {
        self.matches_path(request.path())
            && self.matches_method(&request.method)
            && self.matches_authority(&request.authority)
    }

    /// A `GET` route also matches `HEAD`.
    pub fn matches_method(&self, method: &str) -> bool {
        self.method.as_deref().is_none_or(|own| own == method || (own, method) == ("GET", "HEAD"))
    }

    /// Whether the host is `localhost` or a loopback address, as that of a recorder is.
    pub fn has_loopback_host(&self) -> bool {
        let authority = self.host.as_deref().unwrap_or_default();
        let host = authority.rsplit_once(':').map_or(authority, |(name, _)| name);
        let address = host.trim_matches(['[', ']']).parse::<std::net::IpAddr>();
        host == "localhost" || address.is_ok_and(|address| address.is_loopback())
    }

    pub fn matches_authority(&self, authority: &str) -> bool {
        self.host.as_ref().is_none_or(|host| matches_authority(host, authority.as_bytes()))
    }

    pub fn matches_path(&self, path: &str) -> bool {
        let segments = path.as_bytes().strip_prefix(b"/").map(split_path);
        segments.and_then(|segments| match_segments(&self.segments, segments)).is_some()
    }
}

fn parse_segment(text: &str) -> Result<PathSegment, &'static str> {
    match PathSegment::parse(text) {
        PathSegment::Parameter { name, .. } if name.starts_with('*') => {
            Err("`{*name}` must be a whole segment")
        }
        PathSegment::Literal(_)
            if text.starts_with(':') || text == "*" || text.contains(['{', '}']) =>
        {
            Err(SEGMENT_FORMAT)
        }
        _ if text.matches('{').count() > 1 => Err(SEGMENT_FORMAT),
        segment => Ok(segment.into_owned()),
    }
}
