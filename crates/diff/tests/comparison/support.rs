//! Builds sessions from short descriptions.

use std::sync::Arc;
use std::time::Duration;

use shadowtee_capture::*;
use shadowtee_config::CompareConfig;
use shadowtee_diff::*;
use shadowtee_masking::{Direction, Key, Masker, Policy};
use shadowtee_verdict::{Comparison, Disposition, VerdictKind};

/// The timestamp of every capture.
pub const CAPTURE_TIME: &str = "2027-01-07T12:00:00Z";

/// What one side did.
#[derive(Clone)]
pub struct Behavior {
    pub outcome: Outcome,
    /// Each call, and the status that production got for it.
    calls: Vec<(Request, u16)>,
    refusals: Vec<String>,
    pub rows: Vec<RowChange>,
    ambiguous_tables: Vec<Arc<TableSchema>>,
}

/// A recorded call with this status has the header `Stripe-Should-Retry: true`.
pub const SHOULD_RETRY_STATUS: u16 = 424;

pub fn respond(status: u16, body: &str) -> Behavior {
    let content_type = if body.starts_with(['{', '[']) { "application/json" } else { "text/html" };
    build_behavior(status, content_type, body)
}

pub fn respond_with_type(content_type: &str, body: &str) -> Behavior {
    build_behavior(200, content_type, body)
}

fn build_behavior(status: u16, content_type: &str, body: &str) -> Behavior {
    let response = Response { status, body: body.to_owned().into(), ..Response::default() };
    let outcome = Outcome::Response(response);
    let behavior = Behavior {
        outcome,
        calls: Vec::new(),
        refusals: Vec::new(),
        rows: Vec::new(),
        ambiguous_tables: Vec::new(),
    };
    behavior.with_header("content-type", content_type)
}

pub fn respond_ok(body: &str) -> Behavior {
    respond(200, body)
}

pub fn fail(failure: Failure) -> Behavior {
    Behavior { outcome: Outcome::Failure(failure), ..respond_ok("") }
}

/// Builds a request from `METHOD target`.
pub fn build_request(line: &str, body: &str) -> Request {
    let (method, target) = line.split_once(' ').unwrap();
    let content_type = if body.starts_with('{') {
        "application/json"
    } else {
        "application/x-www-form-urlencoded"
    };
    Request {
        method: method.into(),
        authority: "pay.test".into(),
        target: target.into(),
        headers: Headers::from_iter([("content-type", content_type)]),
        body: body.to_owned().into(),
        ..Request::default()
    }
}

impl Behavior {
    pub fn with_header(mut self, name: &str, value: &str) -> Self {
        if let Outcome::Response(response) = &mut self.outcome {
            response.headers.push(name, value.as_bytes());
        }
        self
    }

    pub fn with_call(self, line: &str, body: &str) -> Self {
        self.with_attempt(line, body, "", 200)
    }

    pub fn with_attempt(
        mut self,
        line: &str,
        body: &str,
        idempotency_key: &str,
        status: u16,
    ) -> Self {
        let mut request = build_request(line, body);
        if !idempotency_key.is_empty() {
            request.headers.push("idempotency-key", idempotency_key.as_bytes());
        }
        self.calls.push((request, status));
        self
    }

    pub fn with_refusal(mut self, destination: &str) -> Self {
        self.refusals.push(destination.into());
        self
    }

    /// Adds a change. Each row is `column=value,...`, or empty if it does not exist. `id` is a
    /// generated key, `*_id` a foreign key and `*_at` a timestamp.
    pub fn with_row(mut self, table: &str, old_row: &str, new_row: &str) -> Self {
        let split = |row: &str| -> Vec<(String, String)> {
            let pairs = row.split(',').filter_map(|pair| pair.split_once('='));
            pairs.map(|(name, value)| (name.into(), value.into())).collect()
        };
        let (old_pairs, new_pairs) = (split(old_row), split(new_row));
        let columns = if new_pairs.is_empty() { &old_pairs } else { &new_pairs };
        let to_column = |(name, value): &(String, String)| ColumnSchema {
            name: name.clone(),
            type_name: match value.parse::<f64>() {
                Ok(_) => "numeric".into(),
                _ if name.ends_with("_at") => "timestamp with time zone".into(),
                _ => "text".into(),
            },
            is_key: name == "id",
            is_generated: name == "id",
            is_foreign_key: name.ends_with("_id"),
        };
        let columns = columns.iter().map(to_column).collect();
        let to_values =
            |pairs: Vec<(String, String)>| pairs.into_iter().map(|pair| Some(pair.1)).collect();
        self.rows.push(RowChange {
            table: Arc::new(TableSchema { schema: "public".into(), name: table.into(), columns }),
            operation: match (old_row, new_row) {
                ("", _) => RowOperation::Insert,
                (_, "") => RowOperation::Delete,
                _ => RowOperation::Update,
            },
            old_values: to_values(old_pairs),
            new_values: to_values(new_pairs),
        });
        self
    }

    /// Says that further changes of the table that was written last exceeded the size limit.
    pub fn with_omitted_rows(mut self) -> Self {
        let table = self.rows.last().unwrap().table.clone();
        self.rows.push(RowChange::without_values(table, RowOperation::Omitted));
        self
    }

    /// Marks the change that was added last as one that may be another request's.
    pub fn with_ambiguous_row(mut self) -> Self {
        self.ambiguous_tables.extend(self.rows.last().map(|row| row.table.clone()));
        self
    }

    /// Answers each call with the next unused recording whose path has the same first segment.
    fn observe(&self, recordings: &[Capture]) -> Effects {
        let mut unused: Vec<_> = recordings.iter().enumerate().collect();
        let calls = self.calls.iter().map(|(request, _)| {
            let index = unused.iter().position(|(_, call)| {
                call.exchange.request.path().split('/').nth(1) == request.path().split('/').nth(1)
            });
            let answer = index.map_or(CallAnswer::Unanswered, |index| {
                CallAnswer::Recording(unused.remove(index).0)
            });
            ObservedCall { request: request.clone(), answer }
        });
        Effects {
            calls: calls.collect(),
            refusals: self.refusals.clone(),
            rows: Some(self.rows.clone()),
            ambiguous_tables: self.ambiguous_tables.clone(),
        }
    }
}

pub struct Session {
    pub comparator: Comparator,
    pub state: SessionState,
    pub masker: Option<Masker>,
    pub caveats: Caveats,
    pub has_control: bool,
    pub concurrent_rows: Vec<RowChange>,
    /// What the last request held during its call window.
    pub pending_byte_count: usize,
}

impl Session {
    pub fn new() -> Self {
        Self::with_rules("")
    }

    /// `rules` is the content of `[compare]`.
    pub fn with_rules(rules: &str) -> Self {
        let config: CompareConfig = toml::from_str(rules).unwrap();
        let comparator = Comparator::new(&config, Arc::new(NoMasking));
        Self {
            comparator,
            state: Default::default(),
            masker: None,
            caveats: Caveats::default(),
            has_control: true,
            concurrent_rows: Vec::new(),
            pending_byte_count: 0,
        }
    }

    /// Production's side is masked under `policy`.
    pub fn with_policy(policy: &str) -> Self {
        let masker = Masker::new(&Key::from_bytes([7; 32]), &Policy::parse(policy).unwrap());
        let comparator = Comparator::new(&CompareConfig::default(), Arc::new(masker.clone()));
        Self { comparator, masker: Some(masker), ..Self::new() }
    }

    fn build_capture(&mut self, direction: Direction, mut exchange: Exchange) -> Capture {
        let is_parameter =
            |segment: &str| segment.starts_with(|character: char| character.is_ascii_digit());
        let segments = exchange.request.path().split('/');
        let mut route = segments
            .map(|segment| if is_parameter(segment) { "{}" } else { segment })
            .collect::<Vec<_>>()
            .join("/");
        if let Some(masker) = &mut self.masker {
            if masker.policy().is_declared(direction, &exchange.request) {
                route = masker.policy().get_route_template(direction, &exchange.request);
            }
            exchange = masker.mask_exchange(direction, &exchange).unwrap();
        }
        let kind =
            CaptureKind::Inbound { session: SessionId::default(), call_slot: Slot::default() };
        let timestamp = CAPTURE_TIME.parse().unwrap();
        let header = RecordHeader {
            timestamp,
            clock_error_us: 0,
            id: CaptureId::default(),
            slot: Slot::default(),
            kind,
        };
        Capture { header, route, latency: Duration::ZERO, exchange }
    }

    pub fn rewrite(&mut self, request: Request) -> Sides<Request> {
        let capture = self.build_capture(
            Direction::Inbound,
            Exchange { request, outcome: respond_ok("").outcome },
        );
        self.comparator.rewrite_request(&mut self.state, &capture)
    }

    /// Compares the request `METHOD target`, for production, the control and the candidate.
    pub fn compare(&mut self, line: &str, sides: [Behavior; 3]) -> Comparison {
        self.compare_request(build_request(line, ""), sides)
    }

    pub fn compare_request(
        &mut self,
        request: Request,
        [production, control, candidate]: [Behavior; 3],
    ) -> Comparison {
        let exchange = Exchange { request, outcome: production.outcome };
        let capture = self.build_capture(Direction::Inbound, exchange);
        let to_recording = |(request, status)| {
            let mut answer = respond(status, "{}");
            if status == SHOULD_RETRY_STATUS {
                answer = answer.with_header("stripe-should-retry", "true");
            }
            self.build_capture(Direction::Outbound, Exchange { request, outcome: answer.outcome })
        };
        let calls: Vec<_> = production.calls.into_iter().map(to_recording).collect();
        let effects = [&candidate, &control].map(|side| side.observe(&calls));
        let [candidate, control] =
            [(candidate, &effects[0]), (control, &effects[1])].map(|(side, effects)| Reply {
                outcome: side.outcome,
                latency: Duration::ZERO,
                calls: &effects.calls,
            });
        let control = self.has_control.then_some(control);
        let exchange = capture.exchange.clone();
        let mut pending = self.comparator.compare_responses(
            &mut self.state,
            Production { capture, calls },
            candidate,
            control,
        );
        self.comparator.release_messages(&mut pending);
        self.pending_byte_count = pending.byte_count();
        pending.restore_messages(&effects, || Ok::<_, ()>(exchange)).unwrap();
        self.comparator.finish(
            &mut self.state,
            pending,
            &effects[0],
            self.has_control.then_some(&effects[1]),
            self.concurrent_rows.iter(),
            self.caveats,
        )
    }

    /// Returns the verdict, then each difference as `field kind`, with its cause after `<-`.
    pub fn describe(&mut self, line: &str, sides: [Behavior; 3]) -> String {
        let verdict = self.compare(line, sides).verdict;
        let mut parts = vec![match verdict.kind {
            VerdictKind::Inconclusive(reason) => reason.to_string(),
            kind => kind.as_str().into(),
        }];
        for difference in verdict.differences {
            let note = match (&difference.disposition, difference.cause) {
                (Disposition::Accepted(_), _) => " (accepted)".into(),
                (Disposition::Unattributed(_), _) => " (unattributed)".into(),
                (_, cause) => cause.map(|cause| format!(" <- {}", cause.field)).unwrap_or_default(),
            };
            parts.push(format!("{} {}{note}", difference.field, difference.kind));
        }
        parts.join("; ")
    }
}

/// Asserts the description of a `GET` with these bodies in a new session.
#[track_caller]
pub fn assert_bodies(bodies: [&str; 3], expected: &str) {
    assert_eq!(Session::new().describe("GET /a", bodies.map(respond_ok)), expected, "{bodies:?}");
}

/// Like [`assert_bodies`], for the JSON values of one field.
#[track_caller]
pub fn assert_field(name: &str, values: [&str; 3], expected: &str) {
    let bodies = values.map(|value| format!("{{\"{name}\":{value}}}"));
    assert_bodies(bodies.each_ref().map(String::as_str), expected);
}
