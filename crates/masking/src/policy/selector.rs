//! Selectors: the paths by which rules name fields.

/// One step of a selector.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Segment {
    Key(String),
    /// `*`
    AnyKey,
    /// `**`
    AnyDepth,
}

impl Segment {
    /// The key, or `*` for either wildcard.
    pub fn as_key(&self) -> &str {
        if let Self::Key(key) = self { key } else { "*" }
    }
}

/// Parses `text`. The error completes the sentence "the selector is invalid, but".
pub fn parse_selector(text: &str) -> Result<Vec<Segment>, &'static str> {
    let mut segments = Vec::new();
    let mut rest = text.trim();
    loop {
        let segment;
        if let Some(quoted) = rest.strip_prefix('"') {
            let (key, after) = quoted.split_once('"').ok_or("its quote must be closed")?;
            (segment, rest) = (Segment::Key(key.into()), after);
        } else {
            let (key, after) = rest.split_at(rest.find(['.', '[']).unwrap_or(rest.len()));
            rest = after;
            segment = match key {
                "" => return Err("a key must not be empty"),
                "*" => Segment::AnyKey,
                "**" if segments.contains(&Segment::AnyDepth) => {
                    return Err("`**` may appear once");
                }
                "**" => Segment::AnyDepth,
                _ if key.contains('*') => return Err("`*` must be a whole key, or be quoted"),
                _ => Segment::Key(key.into()),
            };
        }
        segments.push(segment);
        while let Some(after) = rest.strip_prefix("[]").or_else(|| rest.strip_prefix("[*]")) {
            rest = after;
        }
        if rest.is_empty() {
            return Ok(segments);
        }
        rest = rest.strip_prefix('.').ok_or("keys must be joined by dots, as in `items[].id`")?;
    }
}

/// Writes `keys` as a selector, quoting where needed. A key `*` is the wildcard.
pub fn format_selector<'a>(keys: impl IntoIterator<Item = &'a str>) -> String {
    let format_key = |key: &str| match key {
        _ if key.contains('"') => "*".to_owned(),
        "*" => key.to_owned(),
        _ if key.is_empty() || key.contains(['.', '[', '*', ' ']) => format!("\"{key}\""),
        _ => key.to_owned(),
    };
    keys.into_iter().map(format_key).collect::<Vec<_>>().join(".")
}

/// Whether `segments` match `keys`, or only their beginning if `allows_descendants`.
pub fn is_match(segments: &[Segment], keys: &[String], allows_descendants: bool) -> bool {
    let is_rest_match = |rest, skipped: usize| is_match(rest, &keys[skipped..], allows_descendants);
    match segments.split_first() {
        None => keys.is_empty() || allows_descendants,
        Some((Segment::AnyDepth, rest)) => (0..=keys.len()).any(|count| is_rest_match(rest, count)),
        Some((Segment::AnyKey, rest)) => !keys.is_empty() && is_rest_match(rest, 1),
        Some((Segment::Key(key), rest)) => keys.first() == Some(key) && is_rest_match(rest, 1),
    }
}
