//! A write to a store that production's capture does not have, such as a published message.

use std::borrow::Cow;

use bytes::Bytes;
use shadowtee_masking::decode_content;

use crate::identifier::is_identifier_key;

/// A longer target is cut in a label.
const MAX_TARGET_BYTES: usize = 256;

/// One operation that changed a store other than the database. Only the control's is a reference.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoreWrite {
    /// The store's name in the configuration.
    pub source: String,
    /// One word, such as `produce` or `hset`.
    pub operation: Cow<'static, str>,
    /// What was written, such as a topic or a key. It may contain identifiers.
    pub target: String,
    /// The entry inside `target`. It is compared verbatim.
    pub key: Option<Bytes>,
    /// The order of writes counts if their source, target, key and this number are equal. It stands
    /// for a partition or an email's recipients, and is compared itself only between equal keys.
    pub order_group: u64,
    /// The other parts by name, such as `headers` and `value`. A write without any changed nothing,
    /// and is not compared.
    pub parts: Vec<(Cow<'static, str>, WriteValue)>,
    /// Whether it is a command that removed nothing from the copy. It might have from production's store.
    pub is_no_op: bool,
}

/// A part of a [`StoreWrite`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WriteValue {
    /// No value, as in a tombstone.
    Null,
    /// A decimal number.
    Number(String),
    /// Bytes that the body codecs decode. Without a `content_type`, the content selects the format.
    Content {
        /// The media type.
        content_type: Option<String>,
        /// The encoded value.
        bytes: Bytes,
    },
    /// Bytes that identify something, such as a set's member, so that their formatting counts.
    Verbatim(Bytes),
    /// Values whose order counts.
    List(Vec<WriteValue>),
    /// Values by name, in any order.
    Map(Vec<(String, WriteValue)>),
    /// A map in which the names that propagate a trace are not compared.
    Headers(Vec<(String, WriteValue)>),
}

impl From<Bytes> for WriteValue {
    fn from(bytes: Bytes) -> Self {
        Self::from_content(None, bytes)
    }
}

impl WriteValue {
    /// Compressed `bytes` become a map from the name of the compression to their content.
    pub fn from_content(content_type: Option<String>, bytes: Bytes) -> Self {
        let coding = match bytes[..] {
            [0x1f, 0x8b, 8, ..] => "gzip",
            [0x28, 0xb5, 0x2f, 0xfd, ..] => "zstd",
            [0x78, 0x01 | 0x5e | 0x9c | 0xda, ..] => "deflate",
            _ => return Self::Content { content_type, bytes },
        };
        match decode_content(&bytes, coding).map(Cow::into_owned) {
            Ok(content) => {
                let content = Self::Content { content_type, bytes: content.into() };
                Self::Map(vec![(format!("({coding})"), content)])
            }
            Err(_) => Self::Content { content_type, bytes },
        }
    }

    fn visit_contents<'a>(&'a self, visit: &mut impl FnMut(&'a [u8])) {
        match self {
            Self::Null => {}
            Self::Number(text) => visit(text.as_bytes()),
            Self::Content { bytes, .. } | Self::Verbatim(bytes) => visit(bytes),
            Self::List(elements) => elements.iter().for_each(|value| value.visit_contents(visit)),
            Self::Map(members) | Self::Headers(members) => {
                for (name, value) in members {
                    visit(name.as_bytes());
                    value.visit_contents(visit);
                }
            }
        }
    }
}

impl StoreWrite {
    /// Stands for the end of the service's process, which no capture has either.
    pub fn from_crash() -> Self {
        Self {
            source: "service".into(),
            operation: "exit".into(),
            target: "process".into(),
            key: None,
            order_group: 0,
            parts: vec![("status".into(), WriteValue::Null)],
            is_no_op: false,
        }
    }

    /// Returns `SOURCE OPERATION TARGET`, with `{}` for each identifier in the target.
    pub fn format_label(&self) -> String {
        let is_separator =
            |character: char| !character.is_alphanumeric() && !matches!(character, '-' | '@');
        let mut label = [&self.source.replace(' ', "_"), " ", &self.operation, " "].concat();
        let target = &self.target[..self.target.floor_char_boundary(MAX_TARGET_BYTES)];
        for segment in target.split_inclusive(is_separator) {
            let (word, separator) = segment.split_at(segment.trim_end_matches(is_separator).len());
            let is_identifier = is_identifier_key(word) || word.split('-').any(is_identifier_key);
            label.push_str(if is_identifier { "{}" } else { word });
            label.push_str(if separator == " " { "_" } else { separator });
        }
        label
    }

    /// Returns the bytes of the target, the key, and every name and value inside the parts.
    pub fn list_contents(&self) -> Vec<&[u8]> {
        let mut contents = vec![self.target.as_bytes(), self.key.as_deref().unwrap_or_default()];
        for (_, value) in &self.parts {
            value.visit_contents(&mut |bytes| contents.push(bytes));
        }
        contents
    }

    /// Returns about how many bytes of memory it holds.
    pub fn estimate_size(&self) -> usize {
        let contents = self.list_contents().into_iter();
        size_of::<Self>()
            + contents.map(|bytes| size_of::<WriteValue>() + bytes.len()).sum::<usize>()
    }
}
