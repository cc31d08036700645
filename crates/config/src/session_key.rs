//! `capture.session_key`, which is one source or a list of sources.

use std::fmt;

use serde::de::value::{MapAccessDeserializer, SeqAccessDeserializer};
use serde::de::{Error, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Where a request carries its session key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SessionKey {
    /// The cookie with this name.
    Cookie(String),
    /// The header with this name, in any case.
    Header(String),
    /// This claim of the bearer token in `Authorization`.
    JwtClaim(String),
}

impl SessionKey {
    /// Whether it is a cookie, which a response can set.
    pub fn is_cookie(&self) -> bool {
        matches!(self, Self::Cookie(_))
    }
}

pub(crate) fn serialize<S: Serializer>(
    keys: &[SessionKey],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    match keys {
        [] => serializer.serialize_none(),
        [key] => key.serialize(serializer),
        keys => keys.serialize(serializer),
    }
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<SessionKey>, D::Error> {
    deserializer.deserialize_any(SourceVisitor)
}

struct SourceVisitor;

impl<'de> Visitor<'de> for SourceVisitor {
    type Value = Vec<SessionKey>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a table with `cookie`, `header` or `jwt_claim`, or a list of them")
    }

    fn visit_unit<E: Error>(self) -> Result<Self::Value, E> {
        Ok(Vec::new())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, sources: A) -> Result<Self::Value, A::Error> {
        Vec::deserialize(SeqAccessDeserializer::new(sources))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut source: A) -> Result<Self::Value, A::Error> {
        let key = SessionKey::deserialize(MapAccessDeserializer::new(&mut source))?;
        match source.next_key::<IgnoredAny>()? {
            None => Ok(vec![key]),
            Some(_) => Err(Error::custom(
                "several sources need a list, such as [{ header = \"authorization\" }, { cookie = \"sid\" }]",
            )),
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::CaptureConfig;

    #[test]
    fn one_source_or_a_list_is_parsed_and_written_back() {
        for (text, source_count) in [
            ("", 0),
            ("session_key.cookie = 'sid'", 1),
            ("session_key = [{ header = 'authorization' }, { cookie = 'sid' }]", 2),
        ] {
            let config: CaptureConfig = toml::from_str(text).unwrap();
            assert_eq!(config.session_key.len(), source_count);
            assert_eq!(toml::from_str(&toml::to_string(&config).unwrap()), Ok(config));
        }
        let error = toml::from_str::<CaptureConfig>("session_key = { header = 'a', cookie = 'b' }");
        assert!(error.unwrap_err().message().contains("several sources need a list"));
    }
}
