//! How requests and responses become bytes.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A message could not be encoded or decoded.
#[derive(Debug, thiserror::Error)]
pub enum CodecError {
    /// The postcard encoding is invalid.
    #[error(transparent)]
    Postcard(#[from] postcard::Error),
    /// The message is shorter or longer than its content declares.
    #[error("the message length does not match its content")]
    Length,
    /// The error of a custom [`Message`] implementation.
    #[error(transparent)]
    Other(Box<dyn std::error::Error + Send + Sync>),
}

/// A request or a response. Every serde type is one, encoded with postcard, so it must not use
/// `flatten`, `untagged`, `tag` or `skip_serializing_if`.
pub trait Message: Sized + Send + 'static {
    /// Appends the encoding to `chunks`.
    fn encode(&self, chunks: &mut Vec<Bytes>) -> Result<(), CodecError>;

    /// Decodes the concatenation of the chunks that [`Message::encode`] produced.
    fn decode(bytes: Bytes) -> Result<Self, CodecError>;
}

impl<T: Serialize + DeserializeOwned + Send + 'static> Message for T {
    fn encode(&self, chunks: &mut Vec<Bytes>) -> Result<(), CodecError> {
        chunks.push(postcard::to_stdvec(self)?.into());
        Ok(())
    }

    fn decode(bytes: Bytes) -> Result<Self, CodecError> {
        match postcard::take_from_bytes(&bytes)? {
            (message, []) => Ok(message),
            _ => Err(CodecError::Length),
        }
    }
}

/// A small serde header and bulk payloads that are sent and received without being copied. The
/// received payloads share one allocation.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WithPayloads<Header> {
    /// Encoded with postcard.
    pub header: Header,
    /// Sent verbatim.
    pub payloads: Vec<Bytes>,
}

impl<Header: Serialize + DeserializeOwned + Send + 'static> Message for WithPayloads<Header> {
    fn encode(&self, chunks: &mut Vec<Bytes>) -> Result<(), CodecError> {
        let lengths: Vec<usize> = self.payloads.iter().map(Bytes::len).collect();
        chunks.push(postcard::to_stdvec(&(&self.header, lengths))?.into());
        chunks.extend(self.payloads.iter().cloned());
        Ok(())
    }

    fn decode(bytes: Bytes) -> Result<Self, CodecError> {
        let ((header, lengths), rest) = postcard::take_from_bytes::<(Header, Vec<usize>)>(&bytes)?;
        let mut rest = bytes.slice(bytes.len() - rest.len()..);
        let payloads = lengths
            .into_iter()
            .map(|length| (length <= rest.len()).then(|| rest.split_to(length)))
            .collect::<Option<Vec<_>>>();
        match payloads {
            Some(payloads) if rest.is_empty() => Ok(Self { header, payloads }),
            _ => Err(CodecError::Length),
        }
    }
}
