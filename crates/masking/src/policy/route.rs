//! Route patterns: `METHOD [HOST]/TEMPLATE`.

use shadowtee_capture::Request;

/// One segment of a path template. The order of the variants is their precedence.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PathSegment {
    Literal(String),
    /// `prefix{name}suffix`
    Parameter {
        prefix: String,
        name: String,
        suffix: String,
    },
    /// `{*name}`
    Rest(String),
}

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
        let Some(host) = &self.host else {
            return true;
        };
        let without_port = authority.rsplit_once(':').map_or(authority, |(name, _)| name);
        [authority, without_port].map(str::as_bytes).iter().any(|name| {
            match host.strip_prefix('*') {
                Some(suffix) => name[name.len().saturating_sub(suffix.len())..]
                    .eq_ignore_ascii_case(suffix.as_bytes()),
                None => name.eq_ignore_ascii_case(host.as_bytes()),
            }
        })
    }

    pub fn matches_path(&self, path: &str) -> bool {
        let mut rest = path;
        for segment in &self.segments {
            let Some(text) = rest.strip_prefix('/') else {
                return false;
            };
            match segment {
                PathSegment::Rest(_) => return true,
                PathSegment::Literal(literal) => match text.strip_prefix(literal.as_str()) {
                    Some(after) => rest = after,
                    None => return false,
                },
                PathSegment::Parameter { prefix, suffix, .. } => {
                    let value;
                    (value, rest) = text.split_at(text.find('/').unwrap_or(text.len()));
                    let value = value.strip_prefix(prefix.as_str());
                    if value
                        .and_then(|value| value.strip_suffix(suffix.as_str()))
                        .is_none_or(str::is_empty)
                    {
                        return false;
                    }
                }
            }
        }
        rest.is_empty()
    }
}

fn parse_segment(text: &str) -> Result<PathSegment, &'static str> {
    const FORMAT: &str = "a path segment may have one parameter, written `{name}`";
    let Some((prefix, rest)) = text.split_once('{') else {
        let is_parameter = text.starts_with(':') || text == "*" || text.contains('}');
        return if is_parameter { Err(FORMAT) } else { Ok(PathSegment::Literal(text.into())) };
    };
    let (name, suffix) = rest.split_once('}').filter(|_| !rest.contains('{')).ok_or(FORMAT)?;
    match name.strip_prefix('*') {
        None => Ok(PathSegment::Parameter {
            prefix: prefix.into(),
            name: name.into(),
            suffix: suffix.into(),
        }),
        Some(name) if prefix.is_empty() && suffix.is_empty() => Ok(PathSegment::Rest(name.into())),
        Some(_) => Err("`{*name}` must be a whole segment"),
    }
}
