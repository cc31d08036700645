//! The patterns in `[capture]`'s lists of routes.

use std::str::FromStr;

use shadowtee_codec::route::{PathSegment, match_segments, matches_authority, split_path};

/// `[METHOD ][HOST[:PORT]]/PATH`, such as `POST /carts/{id}/items` or `auth.example.com/oauth/*`.
///
/// In the path, `{name}` matches one segment and a final `*` matches any number, including none.
/// Empty segments and the query are ignored. A host without a port matches every port.
#[derive(Clone, Debug)]
pub struct RoutePattern {
    method: Option<String>,
    authority: Option<String>,
    segments: Vec<PathSegment>,
    is_prefix: bool,
}

impl FromStr for RoutePattern {
    /// Completes the sentence "key K has the value V, but".
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (method, location) = text.split_once(' ').map_or((None, text), |(a, b)| (Some(a), b));
        let is_method =
            |name: &str| !name.is_empty() && name.bytes().all(|b| b.is_ascii_uppercase());
        if !method.is_none_or(is_method) {
            return Err("the method before the space must be in upper case");
        }
        if !location.bytes().all(|byte| byte.is_ascii_graphic() && !b"?#\"\\".contains(&byte)) {
            return Err("the path must be percent-encoded and have no query");
        }
        let (authority, path) = (location.split_once('/'))
            .filter(|_| !location.contains("://"))
            .ok_or("it must have the form `[METHOD ][HOST]/PATH`, such as `GET /orders/{id}`")?;
        let mut segments: Vec<_> = path.split('/').filter(|segment| !segment.is_empty()).collect();
        let is_prefix = segments.pop_if(|last| *last == "*").is_some();
        let is_parameter = |segment: &str| segment.starts_with('{') && segment.ends_with('}');
        let is_valid = |segment: &&str| is_parameter(segment) || !segment.contains(['{', '}']);
        if authority.contains('*') || !segments.iter().all(|s| is_valid(s) && !s.contains('*')) {
            return Err("`{name}` must be a whole segment, and `*` the whole last segment");
        }
        Ok(Self {
            method: method.map(String::from),
            authority: (!authority.is_empty()).then(|| authority.into()),
            segments: segments.iter().map(|text| parse_segment(text)).collect(),
            is_prefix,
        })
    }
}

/// `:name` and `<name>`, as web frameworks write a parameter, mean `{name}`.
fn parse_segment(text: &str) -> PathSegment {
    let name = text.strip_prefix(':').or_else(|| text.strip_prefix('<')?.strip_suffix('>'));
    let text = name.map_or(text.into(), |name| format!("{{{name}}}"));
    PathSegment::parse(&text).into_owned()
}

impl RoutePattern {
    /// Whether a request matches. `target` is its path and query.
    pub fn matches(&self, method: &[u8], authority: &[u8], target: &[u8]) -> bool {
        let path = target.split(|&byte| byte == b'?').next().unwrap_or(target);
        let segment_count = if self.is_prefix { self.segments.len() } else { usize::MAX };
        let segments = split_path(path).filter(|segment| !segment.is_empty()).take(segment_count);
        self.method.as_ref().is_none_or(|expected| expected.as_bytes() == method)
            && self.authority.as_ref().is_none_or(|pattern| matches_authority(pattern, authority))
            && match_segments(&self.segments, segments).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn matches_method_authority_and_path() {
        let cases = [
            ("/carts/{id}/items", true),
            ("/carts/:id/items", true),
            ("/carts/<int:id>/items", true),
            ("POST /carts/*", true),
            ("/carts/7/items/*", true),
            ("/*", true),
            ("SHOP.test/carts/*", true),
            ("shop.test:8080/*", true),
            ("GET /carts/*", false),
            ("/carts/{id}", false),
            ("/carts/{id}/items/{item}", false),
            ("/cart/*", false),
            ("shop.tes/*", false),
            ("shop.test:80/*", false),
        ];
        for (text, expected) in cases {
            let pattern: RoutePattern = text.parse().unwrap();
            let actual = pattern.matches(b"POST", b"shop.test:8080", b"/carts/7/items/?next=/a");
            assert_eq!(actual, expected, "{text}");
        }
    }

    #[test]
    fn rejects_patterns_that_could_never_match_as_intended() {
        let texts =
            ["", "carts", "get /a", "/a?b=1", "/a*", "/*/a", "/a{id}", "http://a/b", "*.a/b"];
        for text in texts {
            assert!(text.parse::<RoutePattern>().is_err(), "{text}");
        }
    }
}
