//! Collects the body of a call, within the limits on its size.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use http_body_util::BodyExt;
use hyper::body::Incoming;

use super::worker_link::{BytePermit, WorkerLink};

const MAX_BODY_BYTES: usize = 64 << 20;

pub(super) struct BodyReader {
    body: Incoming,
    worker: Arc<WorkerLink>,
    /// `None` once the body is too large. The rest is still read, so that the client gets to read
    /// the refusal.
    received: Option<(BytesMut, Option<BytePermit>)>,
    is_aborted: bool,
}

impl BodyReader {
    pub fn new(body: Incoming, worker: Arc<WorkerLink>) -> Self {
        Self { body, worker, received: Some(Default::default()), is_aborted: false }
    }

    /// Reads until the body ends, and returns true, or until the client aborts it or nothing has
    /// arrived for `idle_timeout`.
    pub async fn read_until_idle(&mut self, idle_timeout: Option<Duration>) -> bool {
        self.read_until(idle_timeout, |_| false).await
    }

    /// Like [`Self::read_until_idle`], but also returns true once `is_sufficient` accepts what has arrived.
    pub async fn read_until(
        &mut self,
        idle_timeout: Option<Duration>,
        is_sufficient: impl Fn(&[u8]) -> bool,
    ) -> bool {
        while !self.is_aborted {
            if self.received.as_ref().is_some_and(|(bytes, _)| is_sufficient(bytes)) {
                return true;
            }
            let frame = match idle_timeout {
                Some(timeout) => tokio::time::timeout(timeout, self.body.frame()).await,
                None => Ok(self.body.frame().await),
            };
            let Ok(Some(frame)) = frame else { return frame.is_ok() };
            self.is_aborted = frame.is_err();
            let Ok(Ok(data)) = frame.map(|frame| frame.into_data()) else { continue };
            self.received = self.received.take().and_then(|(mut bytes, previous_permit)| {
                let mut permit = self.worker.try_reserve_body_bytes(data.len())?;
                previous_permit
                    .into_iter()
                    .for_each(|previous_permit| permit.merge(previous_permit));
                bytes.extend_from_slice(&data);
                (bytes.len() <= MAX_BODY_BYTES).then_some((bytes, Some(permit)))
            });
        }
        false
    }

    /// Whether the client closed the call before the end of its body.
    pub fn is_aborted(&self) -> bool {
        self.is_aborted
    }

    pub fn is_empty(&self) -> bool {
        self.received.as_ref().is_some_and(|(bytes, _)| bytes.is_empty())
    }

    /// Returns a copy of what has arrived, unless it is too large.
    pub fn copy_bytes(&self) -> Option<(Bytes, Option<BytePermit>)> {
        let (bytes, _) = self.received.as_ref()?;
        let permit = self.worker.try_reserve_body_bytes(bytes.len())?;
        Some((Bytes::copy_from_slice(bytes), Some(permit)))
    }

    /// Returns what has arrived, unless it is too large.
    pub fn into_bytes(self) -> Option<(Bytes, Option<BytePermit>)> {
        self.received.map(|(bytes, permit)| (bytes.freeze(), permit))
    }
}
