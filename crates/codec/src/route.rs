//! Route templates, and the one matcher for the policy, `[capture]` and the interceptor.

/// One segment of a path template, whose text is `T`. The order of the variants is their precedence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PathSegment<T = String> {
    /// Matches itself.
    Literal(T),
    /// `prefix{name}suffix`. It matches an empty value only if it has no name.
    Parameter {
        /// The literal text before the value.
        prefix: T,
        /// The name.
        name: T,
        /// The literal text after the value.
        suffix: T,
    },
    /// `{*name}`: one or more segments.
    Rest(T),
}

impl<'t> PathSegment<&'t str> {
    /// Parses one segment of a template. Text that is not a parameter is a literal.
    #[inline]
    pub fn parse(text: &'t str) -> Self {
        let parts =
            text.split_once('{').and_then(|(prefix, rest)| Some((prefix, rest.split_once('}')?)));
        match parts {
            Some(("", (name, ""))) if name.starts_with('*') => Self::Rest(&name[1..]),
            Some((prefix, (name, suffix))) => Self::Parameter { prefix, name, suffix },
            None => Self::Literal(text),
        }
    }

    /// Copies the text.
    pub fn into_owned(self) -> PathSegment {
        match self {
            Self::Literal(text) => PathSegment::Literal(text.into()),
            Self::Parameter { prefix, name, suffix } => PathSegment::Parameter {
                prefix: prefix.into(),
                name: name.into(),
                suffix: suffix.into(),
            },
            Self::Rest(name) => PathSegment::Rest(name.into()),
        }
    }
}

/// Returns the number of literal bytes in `template` if the segments of `path` match it.
#[inline]
pub fn match_segments<'p, T: AsRef<str>>(
    template: impl IntoIterator<Item = impl std::borrow::Borrow<PathSegment<T>>>,
    mut path: impl Iterator<Item = &'p [u8]>,
) -> Option<usize> {
    let mut literal_count = 0;
    for segment in template {
        let text = path.next()?;
        literal_count += match segment.borrow() {
            PathSegment::Literal(literal) => {
                (literal.as_ref().as_bytes() == text).then_some(text.len())?
            }
            PathSegment::Parameter { prefix, name, suffix } => {
                let value = text.strip_prefix(prefix.as_ref().as_bytes())?;
                let value = value.strip_suffix(suffix.as_ref().as_bytes())?;
                (!value.is_empty() || name.as_ref().is_empty())
                    .then_some(text.len() - value.len())?
            }
            PathSegment::Rest(_) => return Some(literal_count),
        };
    }
    path.next().is_none().then_some(literal_count)
}

/// Splits `path` at each `/`.
#[inline]
pub fn split_path(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    path.split(|&byte| byte == b'/')
}

/// Like [`match_segments`], for a `template` that has not been parsed.
pub fn match_template(template: &str, path: &str) -> Option<usize> {
    match_segments(template.split('/').map(PathSegment::parse), split_path(path.as_bytes()))
}

/// Whether `authority` matches `pattern` in any letter case. A pattern without a port matches every
/// port, and `*.example.test` matches subdomains.
#[inline]
pub fn matches_authority(pattern: &str, authority: &[u8]) -> bool {
    let host = &authority[..memchr::memrchr(b':', authority).unwrap_or(authority.len())];
    [authority, host].iter().any(|name| match pattern.strip_prefix('*') {
        Some(suffix) => {
            name[name.len().saturating_sub(suffix.len())..].eq_ignore_ascii_case(suffix.as_bytes())
        }
        None => name.eq_ignore_ascii_case(pattern.as_bytes()),
    })
}
