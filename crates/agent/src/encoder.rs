//! Stamps, masks and encodes captures.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use bytes::Bytes;
use shadowtee_capture::{DropReason, RawCapture, RecordHeader, SessionHash, Timestamp};
use shadowtee_config::SessionKey;
use shadowtee_log::{ClockEstimate, Stamp, encode_record};
use shadowtee_masking::{CaptureLimits, Key, Masker, Policy};

/// Why a capture has no record.
pub(crate) struct EncodeError {
    pub reason: DropReason,
    /// `METHOD template`, if the masker refused the capture.
    pub route: Option<String>,
}

/// The active masker, and the buffer of its last record.
pub(crate) struct Encoder {
    masker: Masker,
    /// The dictionary, and the last timestamp that may use it.
    dictionary: Option<(Bytes, Timestamp)>,
    record: Vec<u8>,
    max_clock_error: Duration,
    session_key: Vec<SessionKey>,
}

impl Encoder {
    pub fn new(
        key: &Key,
        policy: &Policy,
        max_clock_error: Duration,
        session_key: Vec<SessionKey>,
    ) -> Self {
        Self {
            masker: Masker::new(key, policy),
            dictionary: None,
            record: Vec::new(),
            max_clock_error,
            session_key,
        }
    }

    /// Returns an encoder with the same key and policy, and no dictionary.
    pub fn fork(&self) -> Self {
        Self {
            masker: self.masker.clone(),
            dictionary: None,
            record: Vec::new(),
            session_key: self.session_key.clone(),
            ..*self
        }
    }

    /// Takes over the unclassified fields that `fork` has seen.
    pub fn join(&mut self, fork: &Self) {
        self.masker.merge_unclassified_fields(&fork.masker);
    }

    /// Takes the record that [`Encoder::encode`] returned last.
    pub fn take_record(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.record)
    }

    pub fn masker(&self) -> &Masker {
        &self.masker
    }

    pub fn set_dictionary(&mut self, dictionary: Bytes, expires_at: Timestamp) {
        if let Err(error) = self.masker.set_dictionary(&dictionary) {
            tracing::warn!(%error, "cannot use the compression dictionary");
        }
        self.dictionary = Some((dictionary, expires_at));
    }

    /// Replaces the masker, whose buffers a panic may have left in any state, with a fresh clone.
    fn reset_masker(&mut self) {
        self.masker = self.masker.clone();
        if let Some((dictionary, expires_at)) = self.dictionary.take() {
            self.set_dictionary(dictionary, expires_at);
        }
    }

    pub fn get_stamp(&self, clock: &ClockEstimate) -> Stamp {
        Stamp { fingerprint: self.masker.fingerprint(), timeline: clock.timeline() }
    }

    /// Returns the session that `capture` continues under a new cookie.
    pub fn find_previous_session(&self, capture: &RawCapture) -> Option<SessionHash> {
        shadowtee_tee::find_previous_session(&self.session_key, capture)
    }

    /// Returns the header and the encoding of the masked `capture`.
    pub fn encode(
        &mut self,
        capture: &RawCapture,
        clock: &ClockEstimate,
        limits: CaptureLimits,
    ) -> Result<(RecordHeader, &[u8]), EncodeError> {
        let clock_error = clock.get_error(capture.responded_at);
        if clock_error > self.max_clock_error {
            return Err(EncodeError { reason: DropReason::ClockUnsynced, route: None });
        }
        let timestamp = clock.convert(capture.responded_at);
        if self.dictionary.take_if(|(_, expires_at)| timestamp > *expires_at).is_some() {
            self.reset_masker();
        }
        // A restart would read the same capture again, so a panic must cost only that capture.
        let result = catch_unwind(AssertUnwindSafe(|| {
            let previous_session = self.find_previous_session(capture);
            self.masker.mask_capture_with_limits(capture, timestamp, previous_session, limits)
        }));
        let mut masked = result
            .map_err(|_| {
                let route = Some(self.masker.get_last_route().into());
                self.reset_masker();
                EncodeError { reason: DropReason::Undecodable, route }
            })?
            .map_err(|error| EncodeError { reason: error.reason, route: Some(error.route) })?;
        let clock_error_us = clock_error.as_nanos().div_ceil(1000).try_into().unwrap_or(u32::MAX);
        masked.set_header(RecordHeader { clock_error_us, ..masked.record().header });
        self.record.clear();
        self.record.shrink_to(1 << 16);
        encode_record(&masked, &mut self.record);
        Ok((masked.record().header, &self.record))
    }
}
