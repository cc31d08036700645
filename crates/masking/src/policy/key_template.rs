//! The template of a `[redis."TEMPLATE"]` section, such as `cart:{customer_id}`.

use std::ops::Range;

use regex::Regex;

#[derive(Debug)]
pub struct KeyTemplate {
    pub text: String,
    parameters: Vec<String>,
    regex: Regex,
    /// The text outside the parameters. A template with more of it wins.
    pub literal_text: String,
}

impl KeyTemplate {
    /// `{name}` matches text without a colon, and `{*name}` any text. `{{` and `}}` are literal braces.
    pub fn parse(text: &str) -> Result<Self, &'static str> {
        const SYNTAX: &str =
            "a parameter must be {name} or {*name}; write {{ or }} for a literal brace";
        let (mut pattern, mut parameters) = (String::from("(?s)^"), Vec::new());
        let (mut rest, mut literal_text) = (text, String::new());
        while let Some(character) = rest.chars().next() {
            let is_escaped = rest.starts_with("{{") || rest.starts_with("}}");
            if is_escaped || !matches!(character, '{' | '}') {
                pattern += &regex::escape(&character.to_string());
                literal_text.push(character);
                rest = &rest[character.len_utf8() + usize::from(is_escaped)..];
                continue;
            }
            let (name, suffix) =
                rest.strip_prefix('{').and_then(|it| it.split_once('}')).ok_or(SYNTAX)?;
            pattern += if name.starts_with('*') { "(.+)" } else { "([^:]+)" };
            let name = name.strip_prefix('*').unwrap_or(name);
            if name.is_empty()
                || !name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_')
            {
                return Err(SYNTAX);
            }
            parameters.push(name.into());
            rest = suffix;
        }
        let regex = Regex::new(&(pattern + "$")).map_err(|_| "it is too long")?;
        Ok(Self { text: text.into(), parameters, regex, literal_text })
    }

    pub fn has_parameter(&self, name: &str) -> bool {
        self.parameters.iter().any(|parameter| parameter == name)
    }

    /// Returns the name and the range of each parameter in `key`, or `None` if it does not match.
    pub fn match_key(&self, key: &str) -> Option<Vec<(&str, Range<usize>)>> {
        let captures = self.regex.captures(key)?;
        let ranges = captures.iter().skip(1).flatten().map(|found| found.range());
        Some(self.parameters.iter().map(String::as_str).zip(ranges).collect())
    }
}
