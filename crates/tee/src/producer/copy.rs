//! The copy of one exchange, written as the exchange streams.

use std::num::NonZeroU64;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use shadowtee_capture::{
    CallContext, DropReason, Failure, IneligibleReason, MonotonicTime, SessionHash,
};
use shadowtee_codec::RpcFormat;

use super::baggage::{Member, Skip, build_baggage};
use super::cookie::SessionCookie;
use super::open_copies::{OpenStream, get_eviction_reason};
use super::ring::{Chain, RingFull};
use super::session::find_request_session;
use super::tee::Shared;
use crate::frame::{FrameKind, MAX_SUMMARY_BYTES, MIN_PAUSE, Origin, PAUSE_FIELD, Summary};
use crate::{Direction, DroppedRequest, RequestHead, read_monotonic_clock};

const SWITCHING_PROTOCOLS: u16 = 101;

/// Receives the parts of one exchange. The default value ignores them.
///
/// The copy is published when both the request and the response have ended. Dropping it earlier
/// counts it as `Aborted`. No method blocks or unwinds.
#[derive(Default)]
pub struct ExchangeCopy {
    member: Option<Member>,
    writer: Option<Writer>,
    outcome: Option<CopyOutcome>,
    /// The response may set the session cookie even if the exchange is not copied.
    cookie: Option<SessionCookie>,
}

/// What became of an exchange at the tee.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyOutcome {
    /// The copy is in the ring.
    Published,
    /// The exchange was not eligible.
    Ineligible(IneligibleReason),
    /// The copy was dropped.
    Dropped(DropReason),
}

impl From<Skip> for CopyOutcome {
    fn from(skip: Skip) -> Self {
        match skip {
            Skip::Ineligible(reason) => Self::Ineligible(reason),
            Skip::Dropped(reason) => Self::Dropped(reason),
        }
    }
}

struct Writer {
    shared: Arc<Shared>,
    direction: Direction,
    /// Parked between calls, under `token`.
    chain: Chain,
    token: NonZeroU64,
    /// The start of `chain`, with the request line and the authority.
    route_prefix: Chain,
    summary: Summary,
    /// The response may still create the session, so the exchange is neither sampled nor counted.
    is_provisional: bool,
    /// The response may still switch protocols, or be the host's own, so the exchange is not counted.
    is_undecided: bool,
    /// Whether the session is sampled and not shed.
    admission: Result<(), Skip>,
    /// What the request body and the response body may still add.
    body_budgets: [u64; 2],
    /// Whether it is a gRPC, gRPC-Web or Connect call, and so may be a stream.
    is_rpc: bool,
    /// When the last part of a call's response body arrived, and the longest pause so far, in nanoseconds.
    body_received_at: u64,
    longest_pause: u64,
    has_request_ended: bool,
    has_response_ended: bool,
}

/// Why a writer stops.
enum Stop {
    Published,
    /// The exchange has already been counted.
    Skipped(Skip),
    Dropped(DropReason),
}

impl From<RingFull> for Stop {
    fn from(_: RingFull) -> Self {
        Self::Dropped(DropReason::RingFull)
    }
}

impl ExchangeCopy {
    pub(super) fn start<'a, H>(
        shared: &Arc<Shared>,
        direction: Direction,
        head: &RequestHead<'a, H>,
        is_unrouted: bool,
    ) -> Self
    where
        H: Iterator<Item = (&'a [u8], &'a [u8])> + Clone,
    {
        let mut cookie = None;
        let create_writer = || {
            let mut writer = Writer::create(shared, direction, head, &mut cookie)?;
            writer.is_undecided = (head.is_upgrade || is_unrouted) && writer.admission.is_ok();
            Ok(writer)
        };
        let admission = catch_unwind(AssertUnwindSafe(create_writer))
            .unwrap_or(Err(Skip::Dropped(DropReason::TeePanic)));
        let decision = match &admission {
            Ok(writer) if !writer.is_counted() => Ok(()),
            Ok(writer) => writer.admit(),
            Err(skip) => {
                // Other requests of the session may be copied, and the shadow would lack this one.
                let is_gap = matches!(
                    skip,
                    Skip::Dropped(_) | Skip::Ineligible(IneligibleReason::KillSwitch)
                );
                if direction == Direction::Inbound && is_gap {
                    shared.ring.segment.header().drops.count_untraced();
                }
                shared.count_decision(direction, Err(*skip))
            }
        };
        match decision.and(admission) {
            Ok(writer) => Self {
                member: writer.get_context().map(Ok),
                writer: Some(writer),
                outcome: None,
                cookie,
            },
            Err(skip) => {
                let member = (direction == Direction::Inbound).then_some(Err(skip));
                Self { member, writer: None, outcome: Some(skip.into()), cookie }
            }
        }
    }

    /// Records the request's head, for a copy from [`Tee::start_copy_without_head`]. Call it once,
    /// before the response head or a failure.
    ///
    /// [`Tee::start_copy_without_head`]: crate::Tee::start_copy_without_head
    #[inline]
    pub fn set_request_head<'a, H>(&mut self, head: RequestHead<'a, H>)
    where
        H: Iterator<Item = (&'a [u8], &'a [u8])>,
    {
        self.update(|writer| {
            writer.write(FrameKind::RequestLine, head.method, head.target)?;
            writer.write(FrameKind::Authority, b"", head.authority)?;
            writer.route_prefix = writer.chain;
            if writer.summary.is_oversized {
                return writer.publish_oversized();
            }
            writer.write_fields(FrameKind::RequestHeader, head.headers)
        });
    }

    /// Whether the host must call [`Self::set_response_head`], also for an exchange that is not
    /// being copied.
    #[inline]
    pub fn needs_response_head(&self) -> bool {
        self.is_active() || self.cookie.is_some()
    }

    /// Whether the exchange is still being copied.
    #[inline]
    pub fn is_active(&self) -> bool {
        self.writer.is_some()
    }

    /// What became of the exchange, once it is no longer being copied.
    pub fn outcome(&self) -> Option<CopyOutcome> {
        self.outcome
    }

    /// Given the values of the request's `baggage` headers, returns the one value to forward in
    /// their place. If it is empty, forward none.
    ///
    /// Any member with shadowtee's key is removed. An inbound request gets a new one.
    pub fn build_baggage<'a>(&self, header_values: impl Iterator<Item = &'a [u8]>) -> Vec<u8> {
        build_baggage(self.member, header_values)
    }

    /// Gives a user's request a new ID before it is sent again, so that the calls of its earlier
    /// execution are not its own. Returns whether [`Self::build_baggage`] has changed.
    pub fn renew_id(&mut self) -> bool {
        let Some(writer) = self.writer.as_mut().filter(|it| it.direction == Direction::Inbound)
        else {
            return false;
        };
        writer.renew_id();
        self.member = writer.get_context().map(Ok);
        true
    }

    /// Appends to the request body.
    #[inline]
    pub fn push_request_body(&mut self, bytes: &[u8]) {
        self.update(|writer| writer.write_body(FrameKind::RequestBody, bytes));
    }

    /// Marks the request as complete.
    #[inline]
    pub fn end_request(&mut self) {
        self.update(|writer| {
            // The agent then sees which part of the response preceded the end.
            if writer.is_rpc && writer.summary.status.is_ok() && !writer.has_response_ended {
                writer.write(FrameKind::RequestBody, b"", b"")?;
            }
            writer.has_request_ended = true;
            writer.publish_if_complete()
        });
    }

    /// Records the final response head and stamps the capture. Call it before the caller can see
    /// the response, so that the session's next request gets a later timestamp. Status 101 makes
    /// an exchange that offered an upgrade ineligible.
    #[inline]
    pub fn set_response_head<'a>(
        &mut self,
        status: u16,
        headers: impl Iterator<Item = (&'a [u8], &'a [u8])> + Clone,
    ) {
        let cookie = self.cookie.take();
        let follow_cookie = || cookie.as_ref()?.follow_response(headers.clone());
        let next_session = catch_unwind(AssertUnwindSafe(follow_cookie)).ok().flatten();
        let mut is_in_next_session = false;
        self.update(|writer| {
            if writer.is_undecided && status == SWITCHING_PROTOCOLS {
                return Err(writer.skip(IneligibleReason::Upgrade));
            }
            writer.summary.responded_at = read_monotonic_clock().0;
            writer.summary.status = Ok(status);
            if let (Origin::Inbound { session, .. }, Some(next_session)) =
                (&mut writer.summary.origin, next_session)
            {
                (*session, is_in_next_session) = (next_session.0.to_le_bytes(), true);
            }
            writer.settle_provisional()?;
            writer.write_fields(FrameKind::ResponseHeader, headers)
        });
        if let Some((cookie, next_session)) = cookie.zip(next_session) {
            cookie.report_missing_requests(next_session, is_in_next_session);
        }
    }

    /// Appends to the response body.
    #[inline]
    pub fn push_response_body(&mut self, bytes: &[u8]) {
        self.update(|writer| {
            writer.record_pause()?;
            writer.write_body(FrameKind::ResponseBody, bytes)
        });
    }

    /// Appends the response's trailer fields.
    pub fn push_response_trailers<'a>(
        &mut self,
        trailers: impl Iterator<Item = (&'a [u8], &'a [u8])>,
    ) {
        self.update(|writer| writer.write_fields(FrameKind::ResponseTrailer, trailers));
    }

    /// Marks the response as complete.
    #[inline]
    pub fn end_response(&mut self) {
        self.update(|writer| {
            writer.record_pause()?;
            writer.has_response_ended = true;
            writer.publish_if_complete()
        });
    }

    /// Records that the upstream gave no complete response. An outbound call keeps as much of its
    /// response as has arrived, because the service may have acted on it.
    ///
    /// The copy is dropped as `Aborted` if its request is incomplete, or if it is an inbound
    /// request that production never received, whose replay would add writes that production lacks.
    pub fn fail(&mut self, failure: Failure) {
        self.update(|writer| {
            writer.publish_answered_stream()?;
            let is_unreceived =
                writer.direction == Direction::Inbound && failure == Failure::ConnectFailed;
            if is_unreceived || !writer.has_request_ended {
                return Err(Stop::Dropped(DropReason::Aborted));
            }
            let (summary, now) = (&mut writer.summary, read_monotonic_clock().0);
            match (summary.status, writer.direction) {
                (Err(_), _) => (summary.status, summary.responded_at) = (Err(failure), now),
                (Ok(_), Direction::Inbound) => summary.status = Err(failure),
                (Ok(_), Direction::Outbound) => {
                    summary.interruption = Some((failure, now - summary.responded_at));
                }
            }
            writer.has_response_ended = true;
            writer.publish_if_complete()
        });
    }

    /// Records that the caller stopped waiting. An outbound call fails with a timeout. An inbound
    /// request is dropped as `Aborted`, because its response has no end to compare.
    pub fn cancel(&mut self) {
        match self.writer.as_ref().map(|writer| writer.direction) {
            Some(Direction::Outbound) => self.fail(Failure::Timeout),
            _ => self.update(|writer| {
                writer.publish_answered_stream()?;
                Err(Stop::Dropped(DropReason::Aborted))
            }),
        }
    }

    /// Makes a copy from [`Tee::start_unrouted_copy`] ineligible, because the host has answered the
    /// request itself. It does nothing to any other copy.
    ///
    /// [`Tee::start_unrouted_copy`]: crate::Tee::start_unrouted_copy
    pub fn exclude_unrouted(&mut self) {
        self.update(|writer| match writer.is_undecided {
            true => Err(writer.skip(IneligibleReason::RouteFilter)),
            false => Ok(()),
        });
    }

    /// Drops the copy as `TeePanic`. For a host that caught a panic in its own glue code.
    pub fn discard_after_panic(&mut self) {
        self.update(|_| Err(Stop::Dropped(DropReason::TeePanic)));
    }

    #[inline]
    fn update(&mut self, operation: impl FnOnce(&mut Writer) -> Result<(), Stop>) {
        let Some(writer) = &mut self.writer else { return };
        if !writer.shared.open_copies.unpark_chain(&writer.chain, writer.token) {
            writer.chain = Chain::EMPTY;
            let reason = get_eviction_reason(writer.summary.started_at, read_monotonic_clock());
            let is_counted = writer.get_open_stream().is_some();
            return self.stop(if is_counted {
                Stop::Skipped(Skip::Dropped(reason))
            } else {
                RingFull.into()
            });
        }
        let result = catch_unwind(AssertUnwindSafe(|| operation(writer)));
        match result.unwrap_or(Err(Stop::Dropped(DropReason::TeePanic))) {
            Ok(()) => {
                let Writer { shared, chain, token, summary, .. } = &*writer;
                let stream = writer.get_open_stream();
                shared.open_copies.park_chain(chain, *token, summary.started_at, stream);
            }
            Err(stop) => self.stop(stop),
        }
    }

    fn stop(&mut self, stop: Stop) {
        let Some(mut writer) = self.writer.take() else { return };
        self.outcome = Some(match writer.settle_provisional().err().unwrap_or(stop) {
            Stop::Published => CopyOutcome::Published,
            Stop::Skipped(skip) => skip.into(),
            Stop::Dropped(reason) => {
                writer.report_drop();
                let header = writer.shared.ring.segment.header();
                header.counters[writer.direction as usize].count_dropped(reason);
                CopyOutcome::Dropped(reason)
            }
        });
        writer.shared.ring.discard(writer.chain);
    }
}

impl Drop for ExchangeCopy {
    #[inline]
    fn drop(&mut self) {
        self.update(|_| Err(Stop::Dropped(DropReason::Aborted)));
    }
}

/// Whether an exchange that asks for an upgrade is an ordinary one if the server declines.
///
/// An inbound request gets its call context before the response, and its capture has no `Upgrade`
/// field. So it qualifies only if it offers `h2c` or TLS, as some clients do on ordinary requests.
fn can_replay_without_upgrade<'a, H>(direction: Direction, head: &RequestHead<'a, H>) -> bool
where
    H: Iterator<Item = (&'a [u8], &'a [u8])> + Clone,
{
    let requests_other_protocol = head.headers.clone().any(|(name, value)| {
        name.eq_ignore_ascii_case(b"sec-websocket-key")
            || (name.eq_ignore_ascii_case(b"upgrade")
                && !value.split(|&byte| byte == b',').all(is_http_transport))
    });
    head.method != b"CONNECT" && (direction == Direction::Outbound || !requests_other_protocol)
}

/// Whether `protocol`, an element of an `Upgrade` field, only changes how HTTP is transported.
fn is_http_transport(protocol: &[u8]) -> bool {
    let name = protocol.trim_ascii().split(|&byte| byte == b'/').next().unwrap_or_default();
    ["h2c", "tls", "http"].iter().any(|known| name.eq_ignore_ascii_case(known.as_bytes()))
}

fn build_inbound_origin(session: SessionHash) -> Origin {
    Origin::Inbound { session: session.0.to_le_bytes(), call_slot: session.slot() }
}

impl Writer {
    /// Applies the rules, and sets `cookie` as [`ExchangeCopy::cookie`] describes. Counts nothing.
    fn create<'a, H>(
        shared: &Arc<Shared>,
        direction: Direction,
        head: &RequestHead<'a, H>,
        cookie: &mut Option<SessionCookie>,
    ) -> Result<Self, Skip>
    where
        H: Iterator<Item = (&'a [u8], &'a [u8])> + Clone,
    {
        let rules = shared.rules.load();
        let is_disabled = rules.as_ref().is_some_and(|rules| !rules.is_enabled);
        if is_disabled || shared.is_disabled_locally.load(Relaxed) {
            return Err(Skip::Ineligible(IneligibleReason::KillSwitch));
        }
        if head.is_upgrade && !can_replay_without_upgrade(direction, head) {
            return Err(Skip::Ineligible(IneligibleReason::Upgrade));
        }
        let rules = rules.as_ref().ok_or(Skip::Dropped(DropReason::NoLease))?;
        let (id, token) = shared.allocate_id();
        let started_at = read_monotonic_clock().0;
        let (mut is_provisional, mut admission) = (false, Ok(()));
        let origin = if direction == Direction::Outbound {
            rules.classify_call(head)?
        } else {
            let (mut session, key_count) =
                find_request_session(&rules.session_key, head.headers.clone());
            let has_cookie_key = key_count > 0;
            let eligibility = rules.check_route(head);
            // At a `sample_ratio` of 0, no response can create a sampled session.
            is_provisional = has_cookie_key
                && session.is_none()
                && eligibility.is_ok()
                && rules.sample_ratio > 0.0;
            if has_cookie_key && (session.is_some() || is_provisional) {
                let started_at = MonotonicTime(started_at);
                session = cookie
                    .insert(SessionCookie::new(shared, session, key_count, started_at))
                    .session;
            }
            eligibility?;
            let session = session.unwrap_or_else(|| SessionHash::from_key(&id.0));
            if !is_provisional {
                admission = rules.check_session(session, shared.get_shed_ratio(session));
                // A shed request gets a writer, which reports its session.
                if let Err(skip @ Skip::Ineligible(_)) = admission {
                    return Err(skip);
                }
            }
            build_inbound_origin(session)
        };
        let (scheme, status) = (head.scheme, Err(Failure::Reset));
        Ok(Self {
            shared: Arc::clone(shared),
            direction,
            chain: Chain::EMPTY,
            token,
            route_prefix: Chain::EMPTY,
            summary: Summary {
                id,
                origin,
                scheme,
                started_at,
                responded_at: started_at,
                status,
                interruption: None,
                is_oversized: false,
            },
            is_provisional,
            is_undecided: false,
            admission,
            body_budgets: [rules.max_body_bytes; 2],
            is_rpc: head.headers.clone().any(|(name, value)| {
                name.eq_ignore_ascii_case(b"content-type")
                    && RpcFormat::from_content_type(value).is_some()
            }),
            body_received_at: 0,
            longest_pause: MIN_PAUSE.as_nanos() as u64,
            has_request_ended: false,
            has_response_ended: false,
        })
    }

    fn get_context(&self) -> Option<CallContext> {
        let Origin::Inbound { call_slot, .. } = self.summary.origin else { return None };
        Some(CallContext { parent: self.summary.id, slot: call_slot })
    }

    fn renew_id(&mut self) {
        let is_own_session = self.get_shared_session().is_none();
        self.summary.id = self.shared.allocate_id().0;
        if is_own_session {
            self.summary.origin = build_inbound_origin(SessionHash::from_key(&self.summary.id.0));
        }
    }

    #[inline]
    fn is_counted(&self) -> bool {
        !self.is_provisional && !self.is_undecided
    }

    /// Counts an exchange that is not counted yet. A provisional one is sampled by the session that
    /// it now has.
    fn settle_provisional(&mut self) -> Result<(), Stop> {
        if self.is_counted() {
            return Ok(());
        }
        self.is_undecided = false;
        if std::mem::take(&mut self.is_provisional)
            && let Origin::Inbound { session, .. } = self.summary.origin
        {
            let session = SessionHash(u128::from_le_bytes(session));
            self.admission = match &*self.shared.rules.load() {
                Some(rules) => rules.check_session(session, self.shared.get_shed_ratio(session)),
                None => Err(Skip::Dropped(DropReason::NoLease)),
            };
        }
        self.admit().map_err(Stop::Skipped)
    }

    /// Counts an undecided exchange as ineligible.
    fn skip(&mut self, reason: IneligibleReason) -> Stop {
        let skip = Skip::Ineligible(reason);
        (self.is_provisional, self.is_undecided) = (false, false);
        let _ = self.shared.count_decision(self.direction, Err(skip));
        Stop::Skipped(skip)
    }

    /// Counts the exchange, and returns the final decision.
    #[inline]
    fn admit(&self) -> Result<(), Skip> {
        let decision = self.shared.count_decision(self.direction, self.admission);
        if let Err(Skip::Dropped(_)) = decision {
            self.report_drop();
        }
        decision
    }

    /// Returns the session of an inbound request, unless the request is its own session.
    fn get_shared_session(&self) -> Option<SessionHash> {
        let Origin::Inbound { session, .. } = self.summary.origin else { return None };
        let session = SessionHash(u128::from_le_bytes(session));
        (session != SessionHash::from_key(&self.summary.id.0)).then_some(session)
    }

    /// Only its owner can count the drop of an exchange that is not counted yet.
    #[inline]
    fn get_open_stream(&self) -> Option<OpenStream> {
        (self.is_rpc && self.is_counted())
            .then(|| OpenStream { direction: self.direction, session: self.get_shared_session() })
    }

    /// Tells the agent that the session lacks this request.
    fn report_drop(&self) {
        if let Some(session) = self.get_shared_session() {
            let started_at = MonotonicTime(self.summary.started_at);
            self.shared.ring.segment.header().drops.push(DroppedRequest { session, started_at });
        }
    }

    #[inline]
    fn write(&mut self, kind: FrameKind, name: &[u8], value: &[u8]) -> Result<(), Stop> {
        Ok(self.shared.ring.write_frame(&mut self.chain, kind, name, value)?)
    }

    #[inline]
    fn write_fields<'a>(
        &mut self,
        kind: FrameKind,
        mut fields: impl Iterator<Item = (&'a [u8], &'a [u8])>,
    ) -> Result<(), Stop> {
        fields.try_for_each(|(name, value)| self.write(kind, name, value))
    }

    /// Records the time since the previous part of a call's response, if no earlier pause was longer.
    #[inline]
    fn record_pause(&mut self) -> Result<(), Stop> {
        if self.direction == Direction::Inbound {
            return Ok(());
        }
        let now = read_monotonic_clock().0;
        let previous_time = std::mem::replace(&mut self.body_received_at, now);
        let pause = now.saturating_sub(previous_time.max(self.summary.responded_at));
        if pause <= self.longest_pause {
            return Ok(());
        }
        self.longest_pause = pause;
        self.write(FrameKind::ResponseHeader, PAUSE_FIELD.as_bytes(), &pause.to_le_bytes())
    }

    fn write_body(&mut self, kind: FrameKind, bytes: &[u8]) -> Result<(), Stop> {
        let budget = &mut self.body_budgets[usize::from(kind == FrameKind::ResponseBody)];
        let Some(remaining) = budget.checked_sub(bytes.len() as u64) else {
            return self.publish_oversized();
        };
        *budget = remaining;
        self.write(kind, b"", bytes)
    }

    /// Leaves the drop to the agent, which has the policy and so can count it under its route.
    #[cold]
    fn publish_oversized(&mut self) -> Result<(), Stop> {
        self.shared.ring.truncate(&mut self.chain, self.route_prefix);
        self.summary.is_oversized = true;
        if self.route_prefix.is_empty() {
            // `set_request_head` publishes the copy, and no more of the body is written until then.
            self.body_budgets = [0; 2];
            return Ok(());
        }
        (self.has_request_ended, self.has_response_ended) = (true, true);
        self.publish_if_complete()
    }

    /// A server's status ends a stream, so a client that has it need not end its request.
    fn publish_answered_stream(&mut self) -> Result<(), Stop> {
        self.has_request_ended |= self.is_rpc && self.has_response_ended;
        self.publish_if_complete()
    }

    fn publish_if_complete(&mut self) -> Result<(), Stop> {
        if !(self.has_request_ended && self.has_response_ended) {
            return Ok(());
        }
        self.settle_provisional()?;
        let mut buffer = [0; MAX_SUMMARY_BYTES];
        let summary = postcard::to_slice(&self.summary, &mut buffer).map_err(|_| RingFull)?;
        self.write(FrameKind::Summary, b"", summary)?;
        self.shared.ring.publish(std::mem::replace(&mut self.chain, Chain::EMPTY), self.direction);
        Err(Stop::Published)
    }
}
