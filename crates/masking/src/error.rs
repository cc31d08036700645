//! Why something cannot be masked.

use shadowtee_capture::DropReason;
use shadowtee_codec::CodecError;

/// Why a capture cannot be masked. It contains no value from the capture.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{reason}: {detail}")]
pub struct MaskError {
    /// `Undecodable`, `MaskingLimit` or `UndeclaredRoute`.
    pub reason: DropReason,
    /// `METHOD template`. Empty for a body or column that is masked alone.
    pub route: String,
    /// What failed.
    pub detail: String,
}

/// Boxed, because the walkers return a result for every value.
pub(crate) type Result<T> = std::result::Result<T, Box<MaskError>>;

impl MaskError {
    pub(crate) fn undecodable(detail: impl Into<String>) -> Box<Self> {
        Box::new(Self {
            reason: DropReason::Undecodable,
            route: String::new(),
            detail: detail.into(),
        })
    }

    /// Adds which body failed: `request` or `response`.
    pub(crate) fn add_body_name(mut self: Box<Self>, name: &str) -> Box<Self> {
        self.detail = format!("{name} body: {}", self.detail);
        self
    }

    pub(crate) fn over_limit(detail: String) -> Box<Self> {
        Box::new(Self { reason: DropReason::MaskingLimit, route: String::new(), detail })
    }
}

impl From<CodecError> for Box<MaskError> {
    fn from(error: CodecError) -> Self {
        match error {
            CodecError::Invalid(_) => MaskError::undecodable(error.to_string()),
            CodecError::OverLimit(_) => MaskError::over_limit(error.to_string()),
        }
    }
}
