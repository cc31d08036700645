//! Describes what one execution of a request did.

use std::sync::Arc;
use std::time::Duration;

use shadowtee_capture::*;
use shadowtee_diff::{CallAnswer, Effect, Observation, ObservedCall, StoreWrite};

/// What one side did.
#[derive(Clone)]
pub struct Behavior {
    pub outcome: Outcome,
    /// Each call, and the status that production got for it.
    pub calls: Vec<(Request, u16)>,
    refusals: Vec<String>,
    pub rows: Vec<RowChange>,
    pub writes: Vec<StoreWrite>,
    pub latency: Duration,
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
        writes: Vec::new(),
        latency: Duration::ZERO,
    };
    behavior.with_header("content-type", content_type)
}

pub fn respond_ok(body: &str) -> Behavior {
    respond(200, body)
}

/// Responds with one member, whose `value` is JSON.
pub fn respond_with_field(name: &str, value: impl std::fmt::Display) -> Behavior {
    respond_ok(&format!(r#"{{"{name}":{value}}}"#))
}

/// Responds with one member, whose value is the string `text`.
pub fn respond_with_text(name: &str, text: &str) -> Behavior {
    respond_with_field(name, format_args!("\"{text}\""))
}

/// `(table, old row, new row)`, as in [`Behavior::with_row`].
pub type Change<'a> = (&'a str, &'a str, &'a str);

pub fn write(changes: &[Change]) -> Behavior {
    changes.iter().fold(respond_ok("{}"), |side, (table, old_row, new_row)| {
        side.with_row(table, old_row, new_row)
    })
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

    /// Adds a header to the last call.
    pub fn with_call_header(mut self, name: &str, value: &str) -> Self {
        self.calls.last_mut().unwrap().0.headers.push(name, value.as_bytes());
        self
    }

    pub fn with_refusal(mut self, destination: &str) -> Self {
        self.refusals.push(destination.into());
        self
    }

    /// Adds a change. Each row is `column=value,...`, or empty if it does not exist. `id` is a
    /// generated key, whose sequence starts at 1,000,000,000 or 16,000, `*_id` a foreign key and `*_at` a
    /// timestamp. A column `*_code` is text whatever its value, and `*_json` is `jsonb`.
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
                _ if name.ends_with("_code") => "text".into(),
                _ if name.ends_with("_json") => "jsonb".into(),
                Ok(_) => "numeric".into(),
                _ if name.ends_with("_at") => "timestamp with time zone".into(),
                _ => "text".into(),
            },
            default_value: (name == "version").then(|| Some("1".into())),
            is_key: name == "id",
            is_generated: name == "id",
            is_sequence_value: name == "id"
                && value
                    .parse()
                    .is_ok_and(|id: u64| id >= 1_000_000_000 || (16_000..32_768).contains(&id)),
            is_foreign_key: name.ends_with("_id"),
            referenced_table: name.strip_suffix("_id").map(|name| format!("{name}s")),
            ..ColumnSchema::default()
        };
        let columns = columns.iter().map(to_column).collect();
        let to_values =
            |pairs: Vec<(String, String)>| pairs.into_iter().map(|pair| Some(pair.1)).collect();
        self.rows.push(RowChange {
            table: Arc::new(TableSchema {
                schema: "public".into(),
                name: table.into(),
                columns,
                partition_name: None,
                has_unenforced_constraint: false,
            }),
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

    /// Answers each call with the next unused recording whose path has the same first segment.
    pub fn observe(&self, recordings: &[Capture]) -> Observation {
        let mut unused: Vec<_> = recordings.iter().enumerate().collect();
        let calls = self.calls.iter().map(|(request, _)| {
            let index = unused.iter().position(|(_, call)| {
                call.exchange.request.path().split('/').nth(1) == request.path().split('/').nth(1)
            });
            let default = match (request.path().starts_with("/stub/"), &*request.method) {
                (true, "GET") => CallAnswer::Shared,
                (true, _) => CallAnswer::StubbedWrite,
                (false, _) => CallAnswer::Unanswered,
            };
            let answer =
                index.map_or(default, |index| CallAnswer::Recording(unused.remove(index).0));
            Effect::Call(ObservedCall { request: request.clone(), answer })
        });
        let refusals = self.refusals.iter().cloned().map(Effect::Refusal);
        let transaction = (!self.rows.is_empty()).then(|| Effect::Transaction(self.rows.clone()));
        let writes = self.writes.iter().map(|write| Effect::Write(write.clone().into()));
        let effects = calls.chain(refusals).chain(transaction).chain(writes).collect();
        Observation { outcome: self.outcome.clone(), latency: self.latency, effects }
    }
}
